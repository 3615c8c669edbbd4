//! A scheduler's data directory.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use kvfleet_protocol::SchedulerNames;
use kvfleet_store::{
    DiskError, LogFile, LogWrite, SavedLog, check_locked_directory, lock_directory,
};

use super::storage::{SchedulerMetadata, compute_loss_key};

const FILE_NAME: &str = "kvfleet-v3.log";

pub struct LogDirectory {
    file: LogFile<SchedulerMetadata>,
    path: PathBuf,
    lock: File,
}

impl LogDirectory {
    /// Creates and locks `directory`, and returns the log in it, which may be an old one.
    pub fn open(directory: &Path) -> Result<(Self, SavedLog<SchedulerMetadata>), DiskError> {
        let lock = lock_directory(directory)?;
        let (file, saved) = LogFile::open(directory.join(FILE_NAME))
            .map_err(|source| DiskError::from_io(directory, source))?;
        let path = directory.to_owned();
        Ok((Self { file, path, lock }, saved))
    }

    pub fn save_write(&mut self, write: &LogWrite<SchedulerMetadata>) -> io::Result<()> {
        // The return of a detached volume would hide a write to its mount point.
        check_locked_directory(&self.lock, &self.path)?;
        self.file.append(write)?;
        check_locked_directory(&self.lock, &self.path)
    }
}

/// Makes `names` the members of the log of a stopped cluster, if it has other members or a `removed`
/// directory has a log. Each directory has its scheduler's name. Every `kept` one gets the union of
/// all logs, and only then are the `removed` logs deleted.
pub fn merge_log_directories(
    kept: &[PathBuf],
    removed: &[PathBuf],
    names: SchedulerNames,
) -> Result<(), DiskError> {
    let has_file = |path: &&PathBuf| path.join(FILE_NAME).exists();
    let removed = Vec::from_iter(removed.iter().filter(has_file));
    let mut merged = SavedLog::<SchedulerMetadata>::default();
    let mut log_paths = Vec::new();
    for path in removed.iter().copied().chain(kept.iter().filter(has_file)) {
        let (_, saved) = LogDirectory::open(path)?;
        log_paths.extend(saved.metadata.has_cluster().then_some(path));
        merged.apply_write(&saved.into_write());
    }
    let state = &mut merged.metadata.state;
    if removed.is_empty() && (state.memberships.iter()).all(|entry| entry.names.is_subset(&names)) {
        return Ok(());
    }
    if let Some(first) = state.memberships.first() {
        let lost_names = (first.names.iter())
            .filter(|&name| !log_paths.iter().any(|path| path.ends_with(&**name)));
        if 2 * lost_names.count() > first.names.len() {
            state
                .losses
                .insert(compute_loss_key((&state.origins, first.generation)), false);
        }
        state.memberships = [state.create_membership(names)].into();
    }
    let write = merged.into_write();
    for path in kept {
        let (mut directory, _) = LogDirectory::open(path)?;
        (directory.save_write(&write)).map_err(|source| DiskError::from_io(path, source))?;
    }
    removed.into_iter().try_for_each(|path| {
        std::fs::remove_file(path.join(FILE_NAME))
            .map_err(|source| DiskError::from_io(path, source))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_fails_while_the_volume_is_detached() {
        let [mount_point, volume] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut directory, saved) = LogDirectory::open(mount_point.path()).unwrap();
        let write = saved.into_write();
        std::fs::rename(&mount_point, &volume).unwrap();
        std::fs::create_dir(&mount_point).unwrap();
        directory.save_write(&write).unwrap_err();
        std::fs::rename(&volume, &mount_point).unwrap();
        directory.save_write(&write).unwrap();
    }
}
