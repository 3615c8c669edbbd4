//! The marker of a directory whose records all describe the bytes in their slots.
//!
//! It holds a digest of the slot files' birth and modification times. So it is not valid for a copy
//! of the directory, or for files that a release without the marker has written since. It omits
//! the change times, which Kubernetes sets with `chown` at each mount.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, hash::Hash, hash::Hasher};

use twox_hash::XxHash3_64;

use super::format::parse_file_name;
use super::scan::list_files;
use crate::regular_file::{open_regular_file, read_regular_file};

const FILE_NAME: &str = "kvfleet-v2.clean";

fn compute_digest(directory: &Path) -> io::Result<[u8; 8]> {
    let mut hasher = XxHash3_64::default();
    for (_, file) in list_files(directory, |name| parse_file_name(name).is_some())? {
        (
            file.ino(),
            file.len(),
            file.created().ok(),
            file.modified()?,
        )
            .hash(&mut hasher);
    }
    Ok(hasher.finish().to_le_bytes())
}

/// The slot files must be synced. The marker is not, because its loss costs only a scrub.
pub(super) fn write_marker(directory: &Path) -> io::Result<()> {
    open_regular_file(&directory.join(FILE_NAME))?.write_all(&compute_digest(directory)?)
}

/// Removes the marker durably, and returns whether it was valid.
pub(super) fn take_marker(directory: &Path) -> io::Result<bool> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists()? {
        return Ok(false);
    }
    let is_valid = read_regular_file(&path)? == compute_digest(directory)?;
    fs::remove_file(path)?;
    fs::File::open(directory)?.sync_all()?;
    Ok(is_valid)
}
