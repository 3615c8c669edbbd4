//! The SSD tier on real files.
//!
//! Blocks are not synced: after a power loss a record may describe other bytes, which fails the
//! payload's checksum and costs a recomputation. An erasure that confirms a deletion is synced.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use kvfleet_protocol::{Block, DataDirectory, Timestamp};
use rustix::io::ReadWriteFlags;

use super::format::parse_file_name;
use super::log_file::LogFile;
use super::migration::migrate_version_1;
use super::recovery::{RecoveredDisk, rebuild_extents};
use super::slot_files::{LARGE_BLOCK_BYTES, SlotFiles};
use super::worker_log::{LogIdentity, open_worker_log, read_or_create_id};
use crate::ssd_space::SizedSlots;
use crate::{SsdErasure, SsdRead, SsdWrite, StoreOptions};

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("data directory {} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error("cannot use data directory {}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
}

impl DiskError {
    pub fn from_io(directory: &Path, source: io::Error) -> Self {
        let path = directory.to_owned();
        Self::Io { path, source }
    }
}

/// Creates and locks a data directory. The lock lasts as long as the returned file.
pub fn lock_directory(directory: &Path) -> Result<File, DiskError> {
    let convert_error = |source| DiskError::from_io(directory, source);
    let file = std::fs::create_dir_all(directory)
        .and_then(|()| File::open(directory))
        .map_err(convert_error)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => DiskError::Locked(directory.to_owned()),
        TryLockError::Error(source) => convert_error(source),
    })?;
    Ok(file)
}

/// Executes SSD jobs with blocking I/O, from any number of threads. It touches only its own files
/// in its directory.
pub struct FileDisk {
    directory: PathBuf,
    /// Holds the lock on `directory`.
    _directory_lock: File,
    options: StoreOptions,
    files_by_slot_bytes: Mutex<BTreeMap<u32, Arc<SlotFiles>>>,
    log_file: Mutex<LogFile<LogIdentity>>,
    next_sequence_number: AtomicU64,
}

impl FileDisk {
    /// Creates and locks `directory`, converts the files of an earlier format, and returns what
    /// they hold. `now` and the store's other times must continue those of earlier runs.
    pub fn open(
        directory: &Path,
        options: StoreOptions,
        now: Timestamp,
    ) -> Result<(Self, RecoveredDisk), DiskError> {
        Self::recover(directory, lock_directory(directory)?, options, now)
            .map_err(|source| DiskError::from_io(directory, source))
    }

    fn recover(
        directory: &Path,
        directory_lock: File,
        options: StoreOptions,
        now: Timestamp,
    ) -> io::Result<(Self, RecoveredDisk)> {
        migrate_version_1(directory, options.block_bytes as u32, now)?;
        let (log_file, saved) = open_worker_log(directory)?;
        let mut slot_sizes = BTreeSet::from([options.block_bytes as u32]);
        for entry in std::fs::read_dir(directory)? {
            slot_sizes.extend(entry?.file_name().to_str().and_then(parse_file_name));
        }
        let (mut files_by_slot_bytes, mut records) = (BTreeMap::new(), Vec::new());
        let mut written_slots = Vec::new();
        for slot_bytes in slot_sizes {
            let files = SlotFiles::open(directory, slot_bytes, &options)?;
            let slots = 0..files.recover_records(&mut records)?;
            written_slots.push(SizedSlots { slot_bytes, slots });
            files_by_slot_bytes.insert(slot_bytes, Arc::new(files));
        }
        let sequence_numbers = records.iter().map(|slot| slot.record.sequence_number);
        let disk = Self {
            directory: directory.to_owned(),
            _directory_lock: directory_lock,
            options,
            files_by_slot_bytes: files_by_slot_bytes.into(),
            log_file: log_file.into(),
            next_sequence_number: sequence_numbers.max().unwrap_or(0).wrapping_add(1).into(),
        };
        let recovered = RecoveredDisk {
            extents: rebuild_extents(records),
            written_slots,
            saved,
            directory: DataDirectory::Open(read_or_create_id(directory)?),
        };
        Ok((disk, recovered))
    }

    /// Returns the job's blocks up to the first that cannot be read or fails its checksum.
    ///
    /// `allocate` returns a buffer of exactly the given length. A large block bypasses the page
    /// cache if its buffer is aligned to 4,096 bytes.
    pub fn read<B>(&self, job: &SsdRead, allocate: impl FnMut(usize) -> B) -> Vec<Block>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let files = self.get_or_open_files(job.slot_bytes);
        let blocks = files.map(|files| files.read(job, allocate, ReadWriteFlags::empty()));
        blocks.unwrap_or_default()
    }

    /// Returns all of a small job's blocks if the page cache holds them. Never waits for the device.
    pub fn read_cached(&self, job: &SsdRead) -> Option<Vec<Block>> {
        if job.get_byte_count() >= LARGE_BLOCK_BYTES as u64 {
            return None;
        }
        let files = (self
            .files_by_slot_bytes
            .try_lock()
            .ok()?
            .get(&job.slot_bytes)?)
        .clone();
        Some(files.read(job, |length| vec![0; length], ReadWriteFlags::NOWAIT))
            .filter(|blocks| blocks.len() == job.keys.len())
    }

    pub fn write(&self, job: &SsdWrite<Block>) -> io::Result<()> {
        let sequence_number = self.next_sequence_number.fetch_add(1, Ordering::Relaxed);
        (self.get_or_open_files(job.slot_bytes)?).write(job, sequence_number)
    }

    pub fn erase(&self, job: &SsdErasure) -> io::Result<()> {
        for SizedSlots { slot_bytes, slots } in &job.slots {
            self.get_or_open_files(*slot_bytes)?.erase(slots)?;
        }
        if let Some(write) = &job.log_write {
            // Earlier erasures and writes were not synced, and may have replaced covered blocks.
            let files = self
                .files_by_slot_bytes
                .lock()
                .expect("no holder panics")
                .clone();
            files.values().try_for_each(|files| files.sync())?;
            (self.log_file.lock().expect("no holder panics")).append(write)?;
        }
        Ok(())
    }

    fn get_or_open_files(&self, slot_bytes: u32) -> io::Result<Arc<SlotFiles>> {
        let mut files = self.files_by_slot_bytes.lock().expect("no holder panics");
        Ok(match files.entry(slot_bytes) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                let files = SlotFiles::open(&self.directory, slot_bytes, &self.options)?;
                entry.insert(Arc::new(files)).clone()
            }
        })
    }
}
