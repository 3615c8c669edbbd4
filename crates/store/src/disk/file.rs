//! The SSD tier on real files.
//!
//! Nothing is synced: after a power loss a record may describe other bytes, which fails the
//! payload's checksum and costs a recomputation.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, BufReader, IoSlice, IoSliceMut, Read};
use std::ops::Deref;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use kvfleet_protocol::Block;
use nix::libc;
use nix::sys::uio::pwritev;
use rustix::io::{ReadWriteFlags, preadv2};

use super::format::{DATA_FILE_NAME, RECORD_BYTES, RECORD_FILE_NAME, decode_record, encode_record};
use super::recovery::{RecoveredExtent, SlotRecord, link_records, rebuild_extents};
use crate::{SsdRead, SsdWrite, StoreOptions};

/// Blocks of at least this size are read into a buffer each and bypass the page cache.
const LARGE_BLOCK_BYTES: usize = 64 << 10;
const PREALLOCATION_BYTES: u64 = 1 << 30;
const MAX_BATCH_BYTES: usize = 16 << 20;
/// `IOV_MAX`.
const MAX_BATCH_BLOCKS: usize = 1024;
const DIRECT_ALIGNMENT: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("data directory {} is in use by another worker", .0.display())]
    Locked(PathBuf),
    #[error("cannot use {}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
}

/// Executes SSD jobs with blocking I/O, from any number of threads. It touches only its own two
/// files in its directory.
pub struct FileDisk {
    _directory_lock: File,
    record_file: File,
    data_file: File,
    /// `data_file` with `O_DIRECT`, where the block size and the file system allow it.
    direct_file: Option<File>,
    block_bytes: usize,
    max_data_bytes: u64,
    allocated_bytes: Mutex<u64>,
    next_sequence_number: AtomicU64,
}

impl FileDisk {
    /// Creates and locks `directory`, and returns the extents that its files hold.
    pub fn open(
        directory: &Path,
        options: StoreOptions,
    ) -> Result<(Self, Vec<RecoveredExtent>), DiskError> {
        let create_error_mapper = |path: &Path| {
            let path = path.to_owned();
            |source| DiskError::Io { path, source }
        };
        let directory_lock = std::fs::create_dir_all(directory)
            .and_then(|()| File::open(directory))
            .map_err(create_error_mapper(directory))?;
        directory_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DiskError::Locked(directory.to_owned()),
            TryLockError::Error(source) => create_error_mapper(directory)(source),
        })?;
        let slot_count = options.get_slot_count();
        let open_slots = |name: &str, slot_bytes: u64| {
            let path = directory.join(name);
            open_bounded_file(&path, u64::from(slot_count) * slot_bytes)
                .map_err(create_error_mapper(&path))
        };
        let (record_file, _) = open_slots(RECORD_FILE_NAME, RECORD_BYTES as u64)?;
        let (data_file, data_bytes) = open_slots(DATA_FILE_NAME, options.block_bytes)?;
        let block_bytes = options.block_bytes as usize;
        let is_direct =
            block_bytes >= LARGE_BLOCK_BYTES && block_bytes.is_multiple_of(DIRECT_ALIGNMENT);
        let direct_file = is_direct
            .then(|| open_direct_file(&directory.join(DATA_FILE_NAME)))
            .flatten();
        let written_slot_count = (data_bytes / options.block_bytes) as u32;
        let records = read_records(&record_file, options.block_bytes, written_slot_count);
        let sequence_numbers = records.iter().map(|(_, record)| record.sequence_number);
        let disk = Self {
            _directory_lock: directory_lock,
            record_file,
            data_file,
            direct_file,
            block_bytes,
            max_data_bytes: u64::from(slot_count) * options.block_bytes,
            allocated_bytes: data_bytes.into(),
            next_sequence_number: sequence_numbers.max().unwrap_or(0).wrapping_add(1).into(),
        };
        Ok((disk, rebuild_extents(records)))
    }

    /// Returns the job's blocks up to the first that cannot be read or fails its checksum.
    ///
    /// `allocate` returns a buffer of exactly the given length. A large block bypasses the page
    /// cache if its buffer is aligned to 4,096 bytes.
    pub fn read<B>(&self, job: &SsdRead, allocate: impl FnMut(usize) -> B) -> Vec<Block>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        self.read_with_flags(job, allocate, ReadWriteFlags::empty())
    }

    /// Returns all of a small job's blocks if the page cache holds them. Never waits for the device.
    pub fn read_cached(&self, job: &SsdRead) -> Option<Vec<Block>> {
        let is_small = job.get_byte_count() < LARGE_BLOCK_BYTES as u64;
        is_small
            .then(|| self.read_with_flags(job, |length| vec![0; length], ReadWriteFlags::NOWAIT))
            .filter(|blocks| blocks.len() == job.keys.len())
    }

    fn read_with_flags<B>(
        &self,
        job: &SsdRead,
        mut allocate: impl FnMut(usize) -> B,
        flags: ReadWriteFlags,
    ) -> Vec<Block>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let mut blocks = Vec::with_capacity(job.keys.len());
        let mut records = vec![[0; RECORD_BYTES]; job.keys.len()];
        let record_offset = u64::from(job.first_slot) * RECORD_BYTES as u64;
        let record_buffer = &mut [IoSliceMut::new(records.as_flattened_mut())];
        let result = preadv2(&self.record_file, record_buffer, record_offset, flags);
        if result != Ok(job.keys.len() * RECORD_BYTES) {
            return blocks;
        }
        let payloads = self
            .split_batches(&job.keys, job.first_slot)
            .flat_map(|(keys, offset)| self.read_batch(keys.len(), offset, &mut allocate, flags));
        let slots = job.keys.iter().zip(&records).zip(job.first_slot..);
        blocks.extend(
            payloads
                .zip(slots)
                .map_while(|(bytes, ((&key, record), slot))| {
                    let (_, checksum) = decode_record(record, self.block_bytes as u64, slot)?;
                    Some(Block { bytes, checksum }).filter(|block| block.verify_checksum(key))
                }),
        );
        blocks
    }

    pub fn write(&self, job: &SsdWrite<Block>) -> io::Result<()> {
        if self.direct_file.is_some() {
            self.preallocate_slots(job.first_slot + job.keys.len() as u32);
        }
        for (blocks, offset) in self.split_batches(&job.payloads, job.first_slot) {
            let slices: Vec<_> = blocks
                .iter()
                .map(|block| IoSlice::new(&block.bytes))
                .collect();
            let file = self.select_data_file(&slices);
            if pwritev(file, &slices, offset)? < blocks.len() * self.block_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        let sequence_number = self.next_sequence_number.fetch_add(1, Ordering::Relaxed);
        let mut records = Vec::with_capacity(job.keys.len() * RECORD_BYTES);
        let blocks = job.payloads.iter().zip(job.first_slot..);
        let first_record = job.build_first_record(sequence_number);
        for (record, (block, slot)) in link_records(first_record, &job.keys).zip(blocks) {
            let block_bytes = self.block_bytes as u64;
            encode_record(&record, block.checksum, block_bytes, slot, &mut records);
        }
        let record_offset = u64::from(job.first_slot) * RECORD_BYTES as u64;
        self.record_file.write_all_at(&records, record_offset)
    }

    /// Allocates the data file in large steps, because direct writes that extend a file run one at a
    /// time. If this fails, the write that follows reports why.
    fn preallocate_slots(&self, slot_count: u32) {
        let required_bytes = u64::from(slot_count) * self.block_bytes as u64;
        let end = required_bytes
            .next_multiple_of(PREALLOCATION_BYTES)
            .min(self.max_data_bytes);
        // Held during the call, or concurrent writes would overtake it and extend the file.
        let mut allocated_bytes = self.allocated_bytes.lock().expect("no holder panics");
        let start = *allocated_bytes;
        *allocated_bytes = start.max(end);
        if start < end {
            #[cfg(target_os = "linux")]
            let _ = nix::fcntl::fallocate(
                &self.data_file,
                nix::fcntl::FallocateFlags::empty(),
                start as i64,
                (end - start) as i64,
            );
        }
    }

    /// Splits a job's `items`, one for each block, into the parts for one system call, each with its
    /// offset in the data file.
    fn split_batches<'a, T>(
        &self,
        items: &'a [T],
        first_slot: u32,
    ) -> impl Iterator<Item = (&'a [T], i64)> {
        let batch_blocks = (MAX_BATCH_BYTES / self.block_bytes).clamp(1, MAX_BATCH_BLOCKS);
        let first_offset = i64::from(first_slot) * self.block_bytes as i64;
        items
            .chunks(batch_blocks)
            .zip((first_offset..).step_by(batch_blocks * self.block_bytes))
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
        let buffer_blocks = if self.block_bytes >= LARGE_BLOCK_BYTES {
            1
        } else {
            block_count
        };
        let lengths = std::iter::repeat_n(
            buffer_blocks * self.block_bytes,
            block_count / buffer_blocks,
        );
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
            |mut bytes: Bytes| (0..buffer_blocks).map(move |_| bytes.split_to(self.block_bytes));
        buffers
            .into_iter()
            .map(Bytes::from_owner)
            .flat_map(split_buffer)
            .collect()
    }

    fn select_data_file(&self, buffers: &[impl Deref<Target = [u8]>]) -> &File {
        let is_aligned = |buffer: &[u8]| buffer.as_ptr().addr().is_multiple_of(DIRECT_ALIGNMENT);
        let direct_file = self.direct_file.as_ref();
        direct_file
            .filter(|_| buffers.iter().all(|buffer| is_aligned(buffer)))
            .unwrap_or(&self.data_file)
    }
}

/// Never follows a symbolic link, whose target is not ours to overwrite.
fn build_open_options(extra_flags: i32) -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options.custom_flags(libc::O_NOFOLLOW | extra_flags);
    options
}

/// Opens or creates a regular file, shortens it to `max_bytes`, and returns it with its length.
fn open_bounded_file(path: &Path, max_bytes: u64) -> io::Result<(File, u64)> {
    let file = build_open_options(0).create(true).open(path)?;
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    if metadata.len() > max_bytes {
        file.set_len(max_bytes)?;
    }
    Ok((file, metadata.len().min(max_bytes)))
}

#[cfg(target_os = "linux")]
fn open_direct_file(path: &Path) -> Option<File> {
    build_open_options(libc::O_DIRECT).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct_file(_path: &Path) -> Option<File> {
    None
}

/// Returns the valid records of the first `slot_count` slots, up to the first read error.
fn read_records(file: &File, block_bytes: u64, slot_count: u32) -> Vec<(u32, SlotRecord)> {
    let mut reader = BufReader::with_capacity(64 << 10, file);
    let mut records = Vec::new();
    let mut bytes = [0; RECORD_BYTES];
    for slot in 0..slot_count {
        if reader.read_exact(&mut bytes).is_err() {
            break;
        }
        records.extend(decode_record(&bytes, block_bytes, slot).map(|(record, _)| (slot, record)));
    }
    records
}
