//! The record file and the data file of one slot size.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Deref;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use kvfleet_protocol::Block;
use nix::libc;
use nix::sys::uio::pwritev;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::{ReadWriteFlags, preadv2};

use super::format::{
    PayloadRecord, RECORD_BYTES, decode_record, encode_record, format_data_file_name,
    format_record_file_name,
};
use super::open::{build_open_options, open_regular_file, read_records};
use super::recovery::{WrittenSlot, link_records};
use crate::slots::SlotRange;
use crate::ssd_space::count_slots;
use crate::{SsdRead, SsdWrite, StoreOptions};

/// Blocks of at least this size are read into a buffer each and bypass the page cache.
pub(super) const LARGE_BLOCK_BYTES: usize = 64 << 10;
/// The step by which the data file of large model blocks grows.
const PREALLOCATION_BYTES: u64 = 1 << 30;
/// The most bytes in one system call, unless a single block is larger.
const MAX_BATCH_BYTES: usize = 16 << 20;
/// Half of `IOV_MAX`, as a block may be followed by its padding.
const MAX_BATCH_BLOCKS: usize = 512;
/// What `O_DIRECT` requires of addresses, lengths and offsets.
const DIRECT_ALIGNMENT: usize = 4096;
/// A read renews a record's last use at most this many times in one `max_idle_age`.
const RENEWALS_PER_IDLE_AGE: u32 = 16;

pub(super) struct SlotFiles {
    record_file: File,
    data_file: File,
    /// `data_file` with `O_DIRECT`, where the slot size and the file system allow it.
    direct_file: Option<File>,
    slot_bytes: usize,
    slot_count: u32,
    /// The length of the data file, if it is preallocated.
    allocated_bytes: Option<Mutex<u64>>,
    renewal_interval: Duration,
}

impl SlotFiles {
    /// Opens or creates both files, and shortens them to the capacity.
    pub fn open(directory: &Path, slot_bytes: u32, options: &StoreOptions) -> io::Result<Self> {
        let slot_count = count_slots(options.ssd_bytes, slot_bytes);
        let open_slots = |path: &Path, bytes_per_slot: u64| {
            let file = open_regular_file(path)?;
            let (length, max_length) = (
                file.metadata()?.len(),
                u64::from(slot_count) * bytes_per_slot,
            );
            if length > max_length {
                file.set_len(max_length)?;
            }
            io::Result::Ok((file, length.min(max_length)))
        };
        let record_path = directory.join(format_record_file_name(slot_bytes));
        let data_path = directory.join(format_data_file_name(slot_bytes));
        let (record_file, _) = open_slots(&record_path, RECORD_BYTES as u64)?;
        let (data_file, data_bytes) = open_slots(&data_path, slot_bytes.into())?;
        let is_model_size = u64::from(slot_bytes) == options.block_bytes;
        let slot_bytes = slot_bytes as usize;
        let is_direct =
            slot_bytes >= LARGE_BLOCK_BYTES && slot_bytes.is_multiple_of(DIRECT_ALIGNMENT);
        let direct_file = is_direct
            .then(|| build_open_options(libc::O_DIRECT).open(&data_path).ok())
            .flatten();
        Ok(Self {
            allocated_bytes: (is_model_size && direct_file.is_some()).then(|| data_bytes.into()),
            record_file,
            data_file,
            direct_file,
            slot_bytes,
            slot_count,
            renewal_interval: options.max_idle_age / RENEWALS_PER_IDLE_AGE,
        })
    }

    /// Appends the valid records to `slots`, and returns the number of slots that may hold bytes.
    pub fn recover_records(&self, slots: &mut Vec<WrittenSlot>) -> io::Result<u32> {
        let slot_bytes = self.slot_bytes as u32;
        let data_bytes = self.data_file.metadata()?.len();
        let whole_slot_count = (data_bytes / u64::from(slot_bytes)) as u32;
        let records = read_records(&self.record_file, whole_slot_count, |bytes, slot| {
            decode_record(bytes, slot_bytes, slot)
        });
        slots.extend(records.into_iter().map(|(slot, payload)| WrittenSlot {
            slot_bytes,
            slot,
            record: payload.record,
        }));
        let record_count = (self.record_file.metadata()?.len()).div_ceil(RECORD_BYTES as u64);
        Ok(data_bytes.div_ceil(slot_bytes.into()).max(record_count) as u32)
    }

    /// With `NOWAIT`, returns nothing if the records' last use is due for renewal.
    pub fn read<B>(
        &self,
        job: &SsdRead,
        mut allocate: impl FnMut(usize) -> B,
        flags: ReadWriteFlags,
    ) -> Vec<Block>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let mut record_bytes = vec![[0; RECORD_BYTES]; job.keys.len()];
        let record_offset = u64::from(job.first_slot) * RECORD_BYTES as u64;
        let record_buffer = &mut [IoSliceMut::new(record_bytes.as_flattened_mut())];
        let result = preadv2(&self.record_file, record_buffer, record_offset, flags);
        if result != Ok(job.keys.len() * RECORD_BYTES) {
            return Vec::new();
        }
        let mut records: Vec<_> = (record_bytes.iter().zip(job.first_slot..))
            .map_while(|(bytes, slot)| decode_record(bytes, self.slot_bytes as u32, slot))
            .collect();
        if let Some(used_at) = job.used_at
            && (records.iter()).any(|old| used_at - old.record.last_use > self.renewal_interval)
        {
            if flags.contains(ReadWriteFlags::NOWAIT) {
                return Vec::new();
            }
            (records.iter_mut()).for_each(|old| old.record.last_use = used_at);
            // After a failure the blocks only expire sooner at the next start.
            _ = self.write_records(job.first_slot, records.iter().copied());
        }
        let payloads = self
            .split_batches(&job.keys, job.first_slot)
            .flat_map(|(keys, offset)| self.read_batch(keys.len(), offset, &mut allocate, flags));
        (payloads.zip(records).zip(&job.keys))
            .map_while(
                |(
                    (
                        mut bytes,
                        PayloadRecord {
                            checksum, length, ..
                        },
                    ),
                    &key,
                )| {
                    bytes.truncate(length as usize);
                    Some(Block::from_plaintext(bytes, checksum))
                        .filter(|block| block.verify_checksum(key))
                },
            )
            .collect()
    }

    pub fn write(&self, job: &SsdWrite<Block>, sequence_number: u64) -> io::Result<()> {
        let slots = job.first_slot..job.first_slot + job.keys.len() as u32;
        self.preallocate_slots(slots.end)?;
        // A partial write would keep the volume's last bytes, which the other files need.
        (self.write_slots(job, sequence_number)).inspect_err(|_| _ = self.erase(&slots))
    }

    fn write_slots(&self, job: &SsdWrite<Block>, sequence_number: u64) -> io::Result<()> {
        // Padding overwrites the end of a longer value, which no later erasure would reach.
        let get_padding_bytes = |block: &Block| self.slot_bytes - block.bytes.len();
        let padding = vec![
            0;
            job.payloads
                .iter()
                .map(get_padding_bytes)
                .max()
                .unwrap_or(0)
        ];
        for (blocks, offset) in self.split_batches(&job.payloads, job.first_slot) {
            let slices: Vec<_> = (blocks.iter())
                .flat_map(|block| [&block.bytes, &padding[..get_padding_bytes(block)]])
                .filter(|bytes| !bytes.is_empty())
                .map(IoSlice::new)
                .collect();
            let file = self.select_data_file(&slices);
            if pwritev(file, &slices, offset)? < blocks.len() * self.slot_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        let records = link_records(job.build_first_record(sequence_number), &job.keys);
        let records = (records.zip(&job.payloads)).map(|(record, block)| PayloadRecord {
            record,
            checksum: block.checksum,
            length: block.bytes.len() as u32,
        });
        self.write_records(job.first_slot, records)
    }

    /// Replaces the records and payloads of `slots` with holes.
    pub fn erase(&self, slots: &SlotRange) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for (file, bytes_per_slot) in [
            (&self.record_file, RECORD_BYTES as u64),
            (&self.data_file, self.slot_bytes as u64),
        ] {
            let offset = u64::from(slots.start) * bytes_per_slot;
            fallocate(file, flags, offset, slots.len() as u64 * bytes_per_slot)?;
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.record_file.sync_all()?;
        self.data_file.sync_all()
    }

    fn write_records(
        &self,
        first_slot: u32,
        records: impl Iterator<Item = PayloadRecord>,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (record, slot) in records.zip(first_slot..) {
            encode_record(&record, self.slot_bytes as u32, slot, &mut bytes);
        }
        (self.record_file).write_all_at(&bytes, u64::from(first_slot) * RECORD_BYTES as u64)
    }

    /// Allocates the data file in large steps, because direct writes that extend a file run one at a
    /// time. A step takes at most half of the volume's free space, so that records can be written.
    fn preallocate_slots(&self, slot_count: u32) -> io::Result<()> {
        let Some(allocated_bytes) = &self.allocated_bytes else {
            return Ok(());
        };
        let slot_bytes = self.slot_bytes as u64;
        let required_bytes = u64::from(slot_count) * slot_bytes;
        // Held during the call, or concurrent writes would overtake it and extend the file.
        let mut allocated_bytes = allocated_bytes.lock().expect("no holder panics");
        let start = *allocated_bytes;
        if start < required_bytes {
            let volume = fstatvfs(&self.data_file)?;
            let end = (required_bytes.next_multiple_of(PREALLOCATION_BYTES))
                .min(u64::from(self.slot_count) * slot_bytes)
                .min(start + volume.f_bavail * volume.f_frsize / 2);
            // If this fails, the write that follows reports why.
            _ = fallocate(&self.data_file, FallocateFlags::empty(), start, end - start);
            *allocated_bytes = end.max(required_bytes);
        }
        Ok(())
    }

    /// Splits a job's `items`, one for each block, into the parts for one system call, each with its
    /// offset in the data file.
    fn split_batches<'a, T>(
        &self,
        items: &'a [T],
        first_slot: u32,
    ) -> impl Iterator<Item = (&'a [T], i64)> {
        let batch_blocks = (MAX_BATCH_BYTES / self.slot_bytes).clamp(1, MAX_BATCH_BLOCKS);
        let first_offset = i64::from(first_slot) * self.slot_bytes as i64;
        items
            .chunks(batch_blocks)
            .zip((first_offset..).step_by(batch_blocks * self.slot_bytes))
    }

    /// Returns `block_count` payloads, which are unverified.
    fn read_batch<B>(
        &self,
        block_count: usize,
        offset: i64,
        allocate: impl FnMut(usize) -> B,
        flags: ReadWriteFlags,
    ) -> Vec<Bytes>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let buffer_blocks = if self.slot_bytes >= LARGE_BLOCK_BYTES {
            1
        } else {
            block_count
        };
        let lengths =
            std::iter::repeat_n(buffer_blocks * self.slot_bytes, block_count / buffer_blocks);
        let mut buffers: Vec<B> = lengths.map(allocate).collect();
        let mut slices: Vec<_> = buffers
            .iter_mut()
            .map(|buffer| IoSliceMut::new(buffer.as_mut()))
            .collect();
        // Whatever a failed or short read leaves in the buffers fails its checksum.
        _ = preadv2(
            self.select_data_file(&slices),
            &mut slices,
            offset as u64,
            flags,
        );
        let split_buffer =
            |mut bytes: Bytes| (0..buffer_blocks).map(move |_| bytes.split_to(self.slot_bytes));
        buffers
            .into_iter()
            .map(Bytes::from_owner)
            .flat_map(split_buffer)
            .collect()
    }

    fn select_data_file(&self, buffers: &[impl Deref<Target = [u8]>]) -> &File {
        let is_aligned = |buffer: &[u8]| {
            (buffer.as_ptr().addr() | buffer.len()).is_multiple_of(DIRECT_ALIGNMENT)
        };
        let direct_file = self.direct_file.as_ref();
        direct_file
            .filter(|_| buffers.iter().all(|buffer| is_aligned(buffer)))
            .unwrap_or(&self.data_file)
    }
}
