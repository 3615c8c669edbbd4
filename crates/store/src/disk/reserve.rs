//! The free space that the SSD tier leaves on its volume, for the deletion logs and other files.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{StatVfs, statvfs};

use super::format::{format_data_file_name, parse_file_name};
use super::migration;
use super::scan::list_files;
use crate::regular_file::open_regular_file;

/// The reserve is one part in this many of the volume, within the following bounds.
const RESERVE_DIVISOR: u64 = 64;
const MIN_RESERVE_BYTES: u64 = 64 << 10;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

pub(super) struct VolumeSpace {
    pub available_bytes: u64,
    pub reserve_bytes: u64,
}

impl From<StatVfs> for VolumeSpace {
    fn from(volume: StatVfs) -> Self {
        let total_bytes = volume.f_blocks.saturating_mul(volume.f_frsize);
        Self {
            // A file system without a size limit reports no blocks.
            available_bytes: match total_bytes {
                0 => u64::MAX,
                _ => volume.f_bavail.saturating_mul(volume.f_frsize),
            },
            reserve_bytes: (total_bytes / RESERVE_DIVISOR)
                .clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES),
        }
    }
}

impl VolumeSpace {
    /// Returns the free bytes beyond the reserve.
    pub fn get_allocatable_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.reserve_bytes)
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

/// Repeats `open` while it fails for lack of space, and frees blocks before each repetition.
/// No store exists yet that could choose them, so they are the last of the largest data file.
pub(super) fn retry_with_freed_space<T>(
    directory: &Path,
    mut open: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if is_out_of_space(&error) && truncate_largest_file(directory)? => {}
            result => return result,
        }
    }
}

/// Returns false if no truncation can help.
fn truncate_largest_file(directory: &Path) -> io::Result<bool> {
    let volume = statvfs(directory)?;
    let has_free_inode = volume.f_files == 0 || volume.f_favail > 0;
    let is_data_file = |name: &str| {
        name == migration::DATA_FILE_NAME
            || parse_file_name(name).is_some_and(|size| name == format_data_file_name(size))
    };
    let largest = (list_files(directory, is_data_file)?.into_iter())
        .filter(|(_, file)| has_free_inode && file.len() > 0)
        .max_by_key(|(_, file)| file.blocks());
    let Some((path, file)) = largest else {
        return Ok(false);
    };
    let reserve_bytes = VolumeSpace::from(volume).reserve_bytes;
    open_regular_file(&path)?.set_len(file.len().saturating_sub(reserve_bytes))?;
    Ok(true)
}
