//! Signs of a restore in the times of a log file and its directory, where the marker has none.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The most by which two times differ that one system call sets.
const TIME_RESOLUTION: Duration = Duration::from_millis(20);

/// Returns whether the file's content is older than the file, as after `cp -a`, `rsync -a` or `tar`.
pub(super) fn is_unmodified_copy(log: &Metadata) -> io::Result<bool> {
    let modified_at = log.modified()?;
    Ok((log.created()).is_ok_and(|created_at| created_at > modified_at + TIME_RESOLUTION))
}

/// Returns whether the log was read and `directory` was renamed since a scheduler last opened or
/// wrote the log. A copy may then have run under the directory's name.
pub(super) fn is_read_and_renamed(directory: &Path, log: &Metadata) -> io::Result<bool> {
    let parent = fs::metadata(directory.join(".."))?;
    let directory = fs::metadata(directory)?;
    let used_at = log.modified()?.max(directory.modified()?);
    let changed_at = get_change_time(&directory);
    let (read_at, parent_modified_at) = (log.accessed()?, parent.modified()?);
    // A mount point cannot be renamed.
    if read_at <= log.modified()? || changed_at <= used_at || parent.dev() != directory.dev() {
        return Ok(false);
    }
    // A rename sets `changed_at` and `parent_modified_at` together. `chown` and `chmod` set only the
    // first, and with `-R` also the log's change time. Another entry of the parent sets only the
    // second. If the two differ, the earlier one can be a return from a copy only if it follows the read.
    let is_simultaneous =
        parent_modified_at.max(changed_at) <= parent_modified_at.min(changed_at) + TIME_RESOLUTION;
    let is_rename_last_change = get_change_time(log) <= used_at
        && (is_simultaneous || read_at <= changed_at && changed_at <= parent_modified_at);
    let is_rename_earlier_change = read_at < parent_modified_at && parent_modified_at < changed_at;
    Ok(is_rename_last_change || is_rename_earlier_change)
}

fn get_change_time(metadata: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}
