//! The record file and the data file of one slot size.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, RwLock};
use std::time::Duration;

use bytes::Bytes;
use kvfleet_protocol::{Block, BlockOwner};
use nix::libc;
use nix::sys::uio::pwritev;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::{ReadWriteFlags, preadv2};

use super::format::{
    PayloadRecord, decode_record, encode_record, format_data_file_name, format_record_file_name,
};
use super::recovery::{WrittenSlot, link_records};
use super::reserve::VolumeSpace;
use super::scan::read_records;
use crate::options::RECORD_BYTES;
use crate::regular_file::{build_open_options, open_regular_file};
use crate::slots::SlotRange;
use crate::ssd_space::{FILE_END_SLOT, PAGE_BYTES, count_slots};
use crate::{SsdRead, SsdWrite, StoreOptions};

/// Blocks of at least this size bypass the page cache.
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
    /// The end of the data file that no write has reached, while the file grows by preallocation.
    preallocated: Mutex<Option<Range<u64>>>,
    /// Keeps reads from seeing a record whose checksummed fields are being rewritten.
    record_lock: RwLock<()>,
    renewal_interval: Duration,
    written_record_bytes: AtomicU64,
    has_sync_failed: AtomicBool,
}

impl SlotFiles {
    /// Opens or creates both files. They may have slots beyond a capacity that was lowered.
    pub fn open(directory: &Path, slot_bytes: u32, options: &StoreOptions) -> io::Result<Self> {
        let slot_count = count_slots(options.ssd_bytes, slot_bytes);
        let record_path = directory.join(format_record_file_name(slot_bytes));
        let data_path = directory.join(format_data_file_name(slot_bytes));
        let record_file = open_regular_file(&record_path)?;
        let data_file = open_regular_file(&data_path)?;
        let data_bytes = data_file.metadata()?.len();
        let is_model_size = u64::from(slot_bytes) == options.block_bytes;
        let slot_bytes = slot_bytes as usize;
        let is_direct =
            slot_bytes >= LARGE_BLOCK_BYTES && slot_bytes.is_multiple_of(DIRECT_ALIGNMENT);
        let direct_file = is_direct
            .then(|| build_open_options(libc::O_DIRECT).open(&data_path).ok())
            .flatten();
        Ok(Self {
            preallocated: Mutex::new(
                (is_model_size && direct_file.is_some()).then_some(data_bytes..data_bytes),
            ),
            record_lock: RwLock::default(),
            written_record_bytes: 0.into(),
            has_sync_failed: false.into(),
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
        let whole_slot_count = count_slots(data_bytes, slot_bytes);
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
    ) -> Vec<Option<Block>>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let records_guard = match flags.contains(ReadWriteFlags::NOWAIT) {
            true => self.record_lock.try_read().ok(),
            false => self.record_lock.read().ok(),
        };
        if records_guard.is_none() {
            return Vec::new();
        }
        let slots = job.first_slot..job.first_slot + job.keys.len() as u32;
        let records = self.read_slot_records(&slots, flags);
        if let Some(used_at) = job.used_at
            && (records.iter().flatten())
                .any(|old| used_at - old.record.last_use > self.renewal_interval)
        {
            if flags.contains(ReadWriteFlags::NOWAIT) {
                return Vec::new();
            }
            // After a failure the blocks only expire sooner at the next start.
            _ = self.modify_records(
                job.first_slot,
                &records,
                |PayloadRecord { record, .. }| {
                    record.last_use = record.last_use.max(used_at);
                },
            );
        }
        drop(records_guard);
        let payloads = self
            .split_batches(&job.keys[..records.len()], job.first_slot)
            .flat_map(|(keys, offset)| self.read_batch(keys.len(), offset, &mut allocate, flags));
        (payloads.zip(records).zip(&job.keys))
            .map(|((mut bytes, record), &key)| {
                let record = record?;
                // A torn write can leave the bytes of another block in the padding alone.
                let padding = bytes.get(record.length as usize..)?;
                let is_padding_zero = padding.iter().fold(0, |union, byte| union | byte) == 0;
                bytes.truncate(record.length as usize);
                Some(Block::from_plaintext(bytes, record.checksum))
                    .filter(|block| is_padding_zero && block.verify_checksum(key))
            })
            .collect()
    }

    /// Rewrites the valid `records`, which start at `first_slot`, with `modify` applied.
    fn modify_records(
        &self,
        mut first_slot: u32,
        records: &[Option<PayloadRecord>],
        modify: impl Fn(&mut PayloadRecord),
    ) -> io::Result<()> {
        for run in records.split(Option::is_none) {
            let mut modified = Vec::from_iter(run.iter().flatten().copied());
            modified.iter_mut().for_each(&modify);
            self.update_records(first_slot, modified.into_iter())?;
            first_slot += run.len() as u32 + 1;
        }
        Ok(())
    }

    /// Returns the record of each of `slots` if it is valid, or nothing if they cannot be read.
    fn read_slot_records(
        &self,
        slots: &SlotRange,
        flags: ReadWriteFlags,
    ) -> Vec<Option<PayloadRecord>> {
        let mut bytes = vec![[0; RECORD_BYTES]; slots.len()];
        let offset = u64::from(slots.start) * RECORD_BYTES as u64;
        let buffer = &mut [IoSliceMut::new(bytes.as_flattened_mut())];
        if preadv2(&self.record_file, buffer, offset, flags) != Ok(slots.len() * RECORD_BYTES) {
            return Vec::new();
        }
        (bytes.iter().zip(slots.clone()))
            .map(|(bytes, slot)| decode_record(bytes, self.slot_bytes as u32, slot))
            .collect()
    }

    /// Writes `owner` into the valid records of `slots`, and raises their sequence numbers to
    /// `min_sequence_number`.
    pub fn save_owner(
        &self,
        slots: &SlotRange,
        owner: BlockOwner,
        min_sequence_number: u64,
    ) -> io::Result<()> {
        let _records_guard = self.record_lock.write().expect("no holder panics");
        let records = self.read_slot_records(slots, ReadWriteFlags::empty());
        self.modify_records(slots.start, &records, |PayloadRecord { record, .. }| {
            record.owner = Some(owner);
            record.sequence_number = record.sequence_number.max(min_sequence_number);
        })
    }

    /// Fails if the job would take a part of the volume's reserve.
    pub fn write(
        &self,
        job: &SsdWrite<Block>,
        sequence_number: u64,
        is_aborted: &AtomicBool,
    ) -> io::Result<()> {
        let slots = job.first_slot..job.first_slot + job.keys.len() as u32;
        let allocatable_bytes =
            VolumeSpace::from(fstatvfs(&self.data_file)?).get_allocatable_bytes();
        let new_bytes = self.count_new_bytes(job);
        if new_bytes > allocatable_bytes {
            let message = format!(
                "the write needs {new_bytes} bytes, but the volume has {allocatable_bytes} beyond its reserve"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        self.preallocate_slots(slots.end, allocatable_bytes);
        // A partial write would keep the volume's last bytes, which the other files need.
        (self.write_slots(job, sequence_number, is_aborted)).inspect_err(|_| _ = self.erase(&slots))
    }

    /// Returns the most space that the volume must allocate for `job`.
    fn count_new_bytes(&self, job: &SsdWrite<Block>) -> u64 {
        if job.empty_slot_count == 0 {
            return 0;
        }
        let start = u64::from(job.first_slot) * self.slot_bytes as u64;
        let preallocated = (self.preallocated.lock().expect("no holder panics")).clone();
        let preallocated_bytes = preallocated.map_or(0, |offsets| {
            (offsets.end.min(start + job.byte_count)).saturating_sub(offsets.start.max(start))
        });
        // Each end of the range, in each of the two files, may take a further page.
        let rounding_bytes = 4 * u64::from(PAGE_BYTES);
        (u64::from(job.empty_slot_count) * (self.slot_bytes + RECORD_BYTES) as u64 + rounding_bytes)
            .saturating_sub(preallocated_bytes)
    }

    fn write_slots(
        &self,
        job: &SsdWrite<Block>,
        sequence_number: u64,
        is_aborted: &AtomicBool,
    ) -> io::Result<()> {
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
            if is_aborted.load(Ordering::Relaxed) {
                return Err(io::Error::new(
                    io::ErrorKind::Interrupted,
                    "the write has outlasted worker.drain_timeout",
                ));
            }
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
            match slots.end {
                FILE_END_SLOT if offset < file.metadata()?.len() => file.set_len(offset)?,
                FILE_END_SLOT => {}
                _ => fallocate(file, flags, offset, slots.len() as u64 * bytes_per_slot)?,
            }
        }
        Ok(())
    }

    /// Returns the bytes of the records that were updated since the last call. The store counts those of a write.
    pub fn take_record_bytes(&self) -> u64 {
        self.written_record_bytes.swap(0, Ordering::Relaxed)
    }

    /// Makes the earlier writes and erasures durable. No write may run meanwhile.
    ///
    /// Linux reports a failed writeback once and then treats its pages as clean, so any slot may still
    /// have earlier bytes on the device. The call after a failed one therefore erases all slots.
    pub fn sync(&self) -> io::Result<()> {
        if self.has_sync_failed.load(Ordering::Relaxed) {
            self.erase(&(0..FILE_END_SLOT))?;
        }
        let result = (self.record_file.sync_all()).and_then(|()| self.data_file.sync_all());
        (self.has_sync_failed).store(result.is_err(), Ordering::Relaxed);
        result
    }

    /// Makes later reads see the device, whose bytes differ from the cached ones after a failed writeback.
    pub fn drop_clean_pages(&self) -> io::Result<()> {
        fadvise(&self.record_file, 0, None, Advice::DontNeed)?;
        Ok(fadvise(&self.data_file, 0, None, Advice::DontNeed)?)
    }

    fn update_records(
        &self,
        first_slot: u32,
        records: impl ExactSizeIterator<Item = PayloadRecord>,
    ) -> io::Result<()> {
        let byte_count = (records.len() * RECORD_BYTES) as u64;
        (self.written_record_bytes).fetch_add(byte_count, Ordering::Relaxed);
        self.write_records(first_slot, records)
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
    /// time. A step takes at most half of the volume's allocatable space.
    fn preallocate_slots(&self, slot_count: u32, allocatable_bytes: u64) {
        let slot_bytes = self.slot_bytes as u64;
        let required_bytes = u64::from(slot_count) * slot_bytes;
        // Held during the call, or concurrent writes would overtake it and extend the file.
        let mut guard = self.preallocated.lock().expect("no holder panics");
        let Some(preallocated) = &mut *guard else {
            return;
        };
        let start = preallocated.end;
        if start < required_bytes {
            let end = (required_bytes.next_multiple_of(PREALLOCATION_BYTES))
                .min(u64::from(self.slot_count) * slot_bytes)
                .min(start + allocatable_bytes / 2);
            // If this fails, the write that follows reports why.
            _ = fallocate(&self.data_file, FallocateFlags::empty(), start, end - start);
            preallocated.end = end.max(required_bytes);
        }
        preallocated.start = preallocated.start.max(required_bytes);
    }

    /// Frees the preallocated space that no write has reached. The file then grows by its writes.
    pub fn end_preallocation(&self) -> io::Result<()> {
        let mut guard = self.preallocated.lock().expect("no holder panics");
        match guard.take().filter(|offsets| !offsets.is_empty()) {
            Some(offsets) => self.data_file.set_len(offsets.start),
            None => Ok(()),
        }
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
        // A shared buffer would keep the bytes of removed blocks in memory, and uncharged.
        let lengths = std::iter::repeat_n(self.slot_bytes, block_count);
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
        buffers.into_iter().map(Bytes::from_owner).collect()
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

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;

    use super::*;

    #[test]
    fn a_sync_after_a_failed_one_leaves_no_overwritten_bytes() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Config::default());
        let options = StoreOptions::new(&config.hardware.scale_to(&config.model), &config);
        let mut files = SlotFiles::open(directory.path(), 4096, &options).unwrap();
        let read_data = || std::fs::read(directory.path().join(format_data_file_name(4096)));
        files.data_file.write_all_at(&[1; 4096], 0).unwrap();
        files.sync().unwrap();
        files.sync().unwrap();
        assert_eq!(read_data().unwrap(), [1; 4096]);

        // Like a failed writeback, this file discards a write and fails its sync.
        let failing_file = File::options().write(true).open("/dev/null").unwrap();
        let data_file = std::mem::replace(&mut files.data_file, failing_file);
        files.data_file.write_all_at(&[2; 4096], 0).unwrap();
        files.sync().unwrap_err();
        files.data_file = data_file;
        files.sync().unwrap();
        assert!(!read_data().unwrap().contains(&1));

        files.data_file.write_all_at(&[3; 4096], 0).unwrap();
        files.sync().unwrap();
        assert_eq!(read_data().unwrap(), [3; 4096]);
    }
}
