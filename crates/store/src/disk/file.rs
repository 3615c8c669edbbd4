//! The SSD tier on real files.
//!
//! Blocks are not synced: after a crash or a power loss a record may describe other bytes, even of
//! another owner. The store therefore scrubs a disk that was not closed. An erasure that confirms a
//! deletion is synced.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use kvfleet_protocol::{Block, DataDirectory, DirectoryStart, Timestamp};
use rustix::fs::fstatvfs;
use rustix::io::ReadWriteFlags;

use super::clean_stop;
use super::format::parse_file_name;
use super::migration::{migrate_version_1, remove_version_1_files};
use super::recovery::RecoveredDisk;
use super::reserve::{VolumeSpace, is_out_of_space, retry_with_freed_space};
use super::slot_files::{LARGE_BLOCK_BYTES, SlotFiles};
use super::starts::StartFile;
use super::wear_file::{self, WearFile};
use crate::log::{LogFile, LogIdentity, open_worker_log};
use crate::options::RECORD_BYTES;
use crate::regular_file::get_error_kind;
use crate::ssd_space::{PAGE_BYTES, SizedSlots};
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

/// Returns false if a job failed for lack of space, memory or file descriptors, which passes.
pub fn is_drive_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, Interrupted, OutOfMemory, ResourceBusy};
    !is_out_of_space(error)
        && !matches!(
            get_error_kind(error),
            FileTooLarge | Interrupted | OutOfMemory | ResourceBusy
        )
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

/// Fails if `directory` was removed, unmounted or replaced since [`lock_directory`] returned `lock`.
pub fn check_locked_directory(lock: &File, directory: &Path) -> io::Result<()> {
    let (locked, named) = (lock.metadata()?, directory.metadata()?);
    match (locked.dev(), locked.ino()) == (named.dev(), named.ino()) {
        true => Ok(()),
        false => Err(io::Error::other(
            "--data-dir names another directory than at the start",
        )),
    }
}

/// Executes SSD jobs with blocking I/O, from any number of threads. It touches only its own files
/// in its directory.
pub struct FileDisk {
    directory: PathBuf,
    /// Holds the lock on `directory`.
    directory_lock: File,
    options: StoreOptions,
    files_by_slot_bytes: Mutex<BTreeMap<u32, Arc<SlotFiles>>>,
    log_file: Mutex<LogFile<LogIdentity>>,
    start_file: Mutex<StartFile>,
    wear_file: Mutex<WearFile>,
    is_log_out_of_space: AtomicBool,
    are_writes_aborted: AtomicBool,
    /// See [`Self::take_metadata_bytes`].
    metadata_bytes: AtomicU64,
    /// [`LogIdentity::first_sequence_number`].
    first_sequence_number: u64,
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
        let directory_lock = lock_directory(directory)?;
        let recover = || Self::recover(directory, directory_lock.try_clone()?, options, now);
        retry_with_freed_space(directory, recover)
            .map_err(|source| DiskError::from_io(directory, source))
    }

    fn recover(
        directory: &Path,
        directory_lock: File,
        options: StoreOptions,
        now: Timestamp,
    ) -> io::Result<(Self, RecoveredDisk)> {
        let was_closed = clean_stop::take_marker(directory)?;
        migrate_version_1(directory, options.block_bytes as u32, now)?;
        let (log_file, mut saved) = open_worker_log(directory)?;
        let mut slot_sizes = BTreeSet::from([options.block_bytes as u32]);
        for entry in std::fs::read_dir(directory)? {
            slot_sizes.extend(entry?.file_name().to_str().and_then(parse_file_name));
        }
        let (mut files_by_slot_bytes, mut records) = (BTreeMap::new(), Vec::new());
        let mut written_slots = Vec::new();
        for slot_bytes in slot_sizes {
            let files = SlotFiles::open(directory, slot_bytes, &options)?;
            if !was_closed {
                files.drop_clean_pages()?;
            }
            let slots = 0..files.recover_records(&mut records)?;
            written_slots.push(SizedSlots { slot_bytes, slots });
            files_by_slot_bytes.insert(slot_bytes, Arc::new(files));
        }
        let sequence_numbers = records.iter().map(|slot| slot.record.sequence_number);
        let next_sequence_number = sequence_numbers.max().unwrap_or(0).wrapping_add(1);
        let saved_number = &mut saved.metadata.first_sequence_number;

        // The store's first round saves this, after it has erased the covered extents.
        let first_sequence_number = *saved_number.get_or_insert(next_sequence_number);
        let start_file = StartFile::create(directory, &mut saved.metadata)?;
        let worker_id = start_file.start.id;
        let disk = Self {
            directory: directory.to_owned(),
            directory_lock,
            options,
            files_by_slot_bytes: files_by_slot_bytes.into(),
            log_file: log_file.into(),
            start_file: start_file.into(),
            wear_file: Mutex::default(),
            is_log_out_of_space: false.into(),
            are_writes_aborted: false.into(),
            metadata_bytes: 0.into(),
            first_sequence_number,
            next_sequence_number: next_sequence_number.max(first_sequence_number).into(),
        };
        let recovered = RecoveredDisk {
            records,
            written_slots,
            wear_history: wear_file::read_history(directory).unwrap_or_default(),
            record_bytes: RECORD_BYTES as u64,
            needs_scrub: !was_closed,
            directory: DataDirectory::Open(worker_id),
            saved,
        };
        Ok((disk, recovered))
    }

    /// Returns the job's blocks, with `None` for each that fails its checksum. The list is empty if
    /// the slots' records cannot be read.
    ///
    /// `allocate` returns a buffer of exactly the given length. A large block bypasses the page
    /// cache if its buffer is aligned to 4,096 bytes.
    pub fn read<B>(&self, job: &SsdRead, allocate: impl FnMut(usize) -> B) -> Vec<Option<Block>>
    where
        B: AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
    {
        let files = self.get_or_open_files(job.slot_bytes);
        let blocks = files.map(|files| files.read(job, allocate, ReadWriteFlags::empty()));
        blocks.unwrap_or_default()
    }

    /// Returns all of a small job's blocks if the page cache holds them. Never waits for the device.
    pub fn read_cached(&self, job: &SsdRead) -> Option<Vec<Option<Block>>> {
        // Each read of a scrub starts the next, so a cached tier would hold the caller until its end.
        if job.used_at.is_none() || job.get_byte_count() >= LARGE_BLOCK_BYTES as u64 {
            return None;
        }
        let files = (self
            .files_by_slot_bytes
            .try_lock()
            .ok()?
            .get(&job.slot_bytes)?)
        .clone();
        Some(files.read(job, |length| vec![0; length], ReadWriteFlags::NOWAIT))
            .filter(|blocks| blocks.iter().flatten().count() == job.keys.len())
    }

    pub fn write(&self, job: &SsdWrite<Block>) -> io::Result<()> {
        if u64::from(job.slot_bytes) != self.options.block_bytes {
            // The store does not count preallocated space, and gives other sizes the whole capacity.
            self.end_preallocation()?;
        }
        if let Some(history) = &job.wear_history {
            let mut wear_file = self.wear_file.lock().expect("no holder panics");
            self.count_metadata_write(wear_file.write_history(&self.directory, history)?);
        }
        let sequence_number = self.next_sequence_number.fetch_add(1, Ordering::Relaxed);
        (self.get_or_open_files(job.slot_bytes)?).write(
            job,
            sequence_number,
            &self.are_writes_aborted,
        )
    }

    /// Makes every running and later write fail before its next system call, and erase what it has written.
    pub fn abort_writes(&self) {
        self.are_writes_aborted.store(true, Ordering::Relaxed);
    }

    pub fn erase(&self, job: &SsdErasure) -> io::Result<()> {
        for SizedSlots { slot_bytes, slots } in job.iter_erased_slots() {
            self.get_or_open_files(*slot_bytes)?.erase(slots)?;
            self.count_metadata_write(1);
        }
        for (SizedSlots { slot_bytes, slots }, owner) in &job.revealed_owners {
            self.get_or_open_files(*slot_bytes)?.save_owner(
                slots,
                *owner,
                self.first_sequence_number,
            )?;
        }
        if let Some(start) = job.start {
            self.save_revision(start)?;
        }
        if let Some(write) = &job.log_write {
            remove_version_1_files(&self.directory)?;
            // Earlier erasures and writes were not synced, and may have replaced covered blocks.
            self.sync_slot_files()?;
            let result = (self.log_file.lock().expect("no holder panics")).append(write);
            let is_log_out_of_space = result.as_ref().is_err_and(is_out_of_space);
            (self.is_log_out_of_space).store(is_log_out_of_space, Ordering::Relaxed);
            result?;
            self.count_metadata_write(1);
        }
        Ok(())
    }

    pub fn save_revision(&self, start: DirectoryStart) -> io::Result<()> {
        (self.start_file.lock().expect("no holder panics"))
            .save_revision(&self.directory_lock, start)
    }

    /// Spares the next start its scrub, and lets a copy replace this one. The store must [be consistent](crate::Store::is_disk_consistent),
    /// and no job may follow.
    pub fn close(&self) -> io::Result<()> {
        self.sync_slot_files()?;
        clean_stop::write_marker(&self.directory)?;
        (self.start_file.lock().expect("no holder panics")).remove_open_marker(&self.directory_lock)
    }

    /// Returns the bytes that the store must evict to restore the reserve of the volume, after
    /// freeing any preallocated space.
    pub fn measure_volume_shortfall(&self) -> io::Result<u64> {
        let measure_space = || fstatvfs(&self.directory_lock).map(VolumeSpace::from);
        // The log may exceed the reserve, or a quota that the volume does not report.
        let is_log_out_of_space = self.is_log_out_of_space.swap(false, Ordering::Relaxed);
        if is_log_out_of_space || measure_space()?.get_allocatable_bytes() == 0 {
            self.end_preallocation()?;
        }
        let space = measure_space()?;
        Ok(match is_log_out_of_space {
            true => space.reserve_bytes,
            false => space.reserve_bytes.saturating_sub(space.available_bytes),
        })
    }

    /// Fails if the directory was removed, unmounted or replaced.
    pub fn check_directory(&self) -> io::Result<()> {
        check_locked_directory(&self.directory_lock, &self.directory)
    }

    /// Returns the bytes other than payloads and their first records that were written since the last call. A hole and an
    /// append to the log count as one page each. Never waits for the device.
    pub fn take_metadata_bytes(&self) -> u64 {
        let record_bytes = (self.files_by_slot_bytes.try_lock()).map_or(0, |files| {
            files
                .values()
                .map(|files| files.take_record_bytes())
                .sum::<u64>()
        });
        record_bytes + self.metadata_bytes.swap(0, Ordering::Relaxed)
    }

    fn count_metadata_write(&self, byte_count: u64) {
        (self.metadata_bytes).fetch_add(
            byte_count.next_multiple_of(PAGE_BYTES.into()),
            Ordering::Relaxed,
        );
    }

    fn end_preallocation(&self) -> io::Result<()> {
        (self.get_or_open_files(self.options.block_bytes as u32)?).end_preallocation()
    }

    fn sync_slot_files(&self) -> io::Result<()> {
        let files = (self.files_by_slot_bytes.lock().expect("no holder panics")).clone();
        files.values().try_for_each(|files| files.sync())
    }

    fn get_or_open_files(&self, slot_bytes: u32) -> io::Result<Arc<SlotFiles>> {
        let mut files = self.files_by_slot_bytes.lock().expect("no holder panics");
        Ok(match files.entry(slot_bytes) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                // The roster would not know of blocks in another directory.
                self.check_directory()?;
                let files = SlotFiles::open(&self.directory, slot_bytes, &self.options)?;
                entry.insert(Arc::new(files)).clone()
            }
        })
    }
}
