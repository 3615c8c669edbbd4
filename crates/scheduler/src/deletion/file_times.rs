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

/// Returns whether the log was read and `directory` may have been renamed since a scheduler last
/// opened or wrote the log. A copy may then have run under the directory's name.
pub(super) fn is_read_and_renamed(directory: &Path, log: &Metadata) -> io::Result<bool> {
    let parent = fs::metadata(directory.join(".."))?;
    let directory = fs::metadata(directory)?;
    let used_at = log.modified()?.max(directory.modified()?);
    // A rename sets both times, and a mount point cannot be renamed. The order of the times proves
    // nothing, because a later `chown`, backup or new entry of the parent renews any of them.
    let may_be_renamed = get_change_time(&directory) > used_at
        && parent.modified()? > used_at
        && parent.dev() == directory.dev();
    Ok(may_be_renamed && log.accessed()? > log.modified()?)
}

fn get_change_time(metadata: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}
