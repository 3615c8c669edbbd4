//! A file without data beside the log, which reveals that the directory was copied or restored.
//!
//! Its name has its own birth time, which no copy keeps, that of its directory, which no hard link
//! keeps, and the number of changes in the log: joins and deletions. A restore over the existing
//! files thus creates an earlier marker again, or leaves a later one.
//! After a restore that number starts lower, so the name also depends on the log's `restore_id`.
//! A hard link keeps an earlier name, so a marker with several links also has that number as its length.
//! A change time would not do, because `chown` sets it, which Kubernetes runs at each mount.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use kvfleet_store::open_regular_file;

const FILE_PREFIX: &str = "kvfleet-v3.marker-";
const TEMPORARY_FILE_NAME: &str = "kvfleet-v3.marker.tmp";

pub(super) struct Marker {
    path: PathBuf,
    /// At most the changes that the log has saved.
    change_count: u64,
    /// That of the log.
    restore_id: Option<u64>,
}

impl Marker {
    pub fn list_markers(directory: &Path, restore_id: Option<u64>) -> io::Result<Vec<Self>> {
        let mut markers = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let change_count = (path.file_name().and_then(|name| name.to_str()))
                .and_then(|name| name.strip_prefix(FILE_PREFIX)?.split_once('.'))
                .and_then(|(_, digits)| digits.parse().ok());
            markers.extend(change_count.map(|change_count| Self {
                path,
                change_count,
                restore_id,
            }));
        }
        Ok(markers)
    }

    /// Durably replaces all markers in `directory`.
    pub fn create(
        directory: &Path,
        change_count: u64,
        restore_id: Option<u64>,
    ) -> io::Result<Self> {
        for marker in Self::list_markers(directory, restore_id)? {
            fs::remove_file(marker.path)?;
        }
        let temporary_path = directory.join(TEMPORARY_FILE_NAME);
        open_regular_file(&temporary_path)?.sync_all()?;
        let path = compute_path(&temporary_path, change_count, restore_id)?;
        fs::rename(temporary_path, &path)?;
        File::open(directory)?.sync_all()?;
        Ok(Self {
            path,
            change_count,
            restore_id,
        })
    }

    /// Durably adds a marker that is never valid.
    pub fn invalidate_directory(directory: &Path) -> io::Result<()> {
        open_regular_file(&directory.join(format!("{FILE_PREFIX}restored.0")))?;
        File::open(directory)?.sync_all()
    }

    /// Returns whether the file is no copy, and a log with `change_count` changes is not behind it.
    pub fn is_valid(&self, change_count: u64) -> io::Result<bool> {
        Ok(self.change_count <= change_count
            && fs::symlink_metadata(&self.path)?.len() <= change_count
            && compute_path(&self.path, self.change_count, self.restore_id)? == self.path)
    }

    /// The log must have saved `change_count` changes, so that a crash leaves a valid marker.
    pub fn raise_change_count(&mut self, change_count: u64) -> io::Result<()> {
        self.change_count = self.change_count.max(change_count);
        let path = self.path.with_extension(self.change_count.to_string());
        match fs::rename(&self.path, &path) {
            Ok(()) => self.path = path,
            // Like the log, a marker that was removed from a running scheduler is written again.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                *self = Self::create(
                    &path.with_file_name("."),
                    self.change_count,
                    self.restore_id,
                )?;
            }
            Err(error) => return Err(error),
        }
        if fs::symlink_metadata(&self.path)?.nlink() > 1 {
            open_regular_file(&self.path)?.set_len(self.change_count)?;
        }
        Ok(())
    }
}

/// Returns the path that makes the file at `path` a valid marker.
fn compute_path(path: &Path, change_count: u64, restore_id: Option<u64>) -> io::Result<PathBuf> {
    let file = read_identity(path)? ^ u128::from(restore_id.unwrap_or(0));
    let directory = read_identity(&path.with_file_name("."))?;
    let name = format!("{FILE_PREFIX}{file:x}-{directory:x}.{change_count}");
    Ok(path.with_file_name(name))
}

fn read_identity(path: &Path) -> io::Result<u128> {
    let metadata = fs::symlink_metadata(path)?;
    // An inode number can be reused or change at a mount, but some file systems have no birth time.
    let identity = metadata.created().map_or(metadata.ino().into(), |time| {
        (time.duration_since(UNIX_EPOCH).unwrap_or_default()).as_nanos()
    });
    Ok(identity)
}
