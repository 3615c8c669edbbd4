//! A scheduler's data directory.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use kvfleet_protocol::SchedulerNames;
use kvfleet_store::{DiskError, LogFile, LogWrite, SavedLog, lock_directory};

use super::SchedulerMetadata;

const FILE_NAME: &str = "kvfleet-v3.log";

pub struct LogDirectory {
    file: LogFile<SchedulerMetadata>,
    _lock: File,
}

impl LogDirectory {
    /// Creates and locks `directory`, and returns the log in it.
    pub fn open(directory: &Path) -> Result<(Self, SavedLog<SchedulerMetadata>), DiskError> {
        let _lock = lock_directory(directory)?;
        let (file, saved) = LogFile::open(directory.join(FILE_NAME))
            .map_err(|source| DiskError::from_io(directory, source))?;
        Ok((Self { file, _lock }, saved))
    }

    pub fn save_write(&mut self, write: &LogWrite<SchedulerMetadata>) -> io::Result<()> {
        self.file.append(write)
    }
}

/// Makes `names` the members of the log of a stopped cluster, if a `removed` directory has a log.
/// Every `kept` directory gets the union of all logs, and only then are the `removed` logs deleted.
pub fn merge_log_directories(
    kept: &[PathBuf],
    removed: &[PathBuf],
    names: SchedulerNames,
) -> Result<(), DiskError> {
    let removed = Vec::from_iter(removed.iter().filter(|path| path.join(FILE_NAME).exists()));
    if removed.is_empty() {
        return Ok(());
    }
    let mut merged = SavedLog::<SchedulerMetadata>::default();
    for path in removed.iter().copied().chain(kept) {
        merged.apply_write(&LogDirectory::open(path)?.1.into_write());
    }
    if merged.metadata.has_cluster() {
        let state = &mut merged.metadata.state;
        state.memberships = [state.create_membership(names)].into();
    }
    let write = merged.into_write();
    for path in kept {
        (LogDirectory::open(path)?.0.save_write(&write))
            .map_err(|source| DiskError::from_io(path, source))?;
    }
    removed.into_iter().try_for_each(|path| {
        std::fs::remove_file(path.join(FILE_NAME))
            .map_err(|source| DiskError::from_io(path, source))
    })
}
