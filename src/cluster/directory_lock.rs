//! `cluster.lock`, on which the process that runs a local cluster holds an exclusive lock.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::Context;

const FILE_NAME: &str = "cluster.lock";

/// The lock lasts until the file is dropped.
pub fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = File::create(directory.join(FILE_NAME))?;
    loop {
        match file.try_lock() {
            // Only a cluster's lock is exclusive. A shared one is a probe, which ends at once.
            Err(TryLockError::WouldBlock) => anyhow::ensure!(
                !is_directory_locked(directory)?,
                "another cluster uses {}; choose another --state-dir",
                directory.display()
            ),
            result => return Ok(result.map(|()| file)?),
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

pub fn is_directory_locked(directory: &Path) -> anyhow::Result<bool> {
    let path = directory.join(FILE_NAME);
    let file = File::open(&path)
        .with_context(|| format!("no running cluster: cannot read {}", path.display()))?;
    match file.try_lock_shared() {
        Err(TryLockError::WouldBlock) => Ok(true),
        result => Ok(result.map(|()| false)?),
    }
}
