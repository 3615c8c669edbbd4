//! The file that holds a [`WearHistory`]: its XXH3-64 checksum, then MessagePack.

use std::io::{self, Write};
use std::path::Path;

use twox_hash::XxHash3_64;

use crate::regular_file::{open_regular_file, read_regular_file};
use crate::wear::WearHistory;

const FILE_NAME: &str = "kvfleet-v1.wear";

/// Returns `None` if the file is missing or damaged.
pub(super) fn read_history(directory: &Path) -> Option<WearHistory> {
    let path = Some(directory.join(FILE_NAME)).filter(|path| path.exists())?;
    let bytes = read_regular_file(&path).ok()?;
    let (checksum, payload) = bytes.split_first_chunk()?;
    (u64::from_le_bytes(*checksum) == XxHash3_64::oneshot(payload))
        .then(|| rmp_serde::from_slice(payload).ok())?
}

/// Concurrent writes can reach the disk in any order, and each may bring a history.
#[derive(Default)]
pub(super) struct WearFile {
    /// The highest [`WearHistory::save_number`] that this process has written.
    save_number: u64,
}

impl WearFile {
    /// Overwrites the file in place, which needs no free space, unless it has a later history.
    /// Returns the written bytes.
    pub fn write_history(&mut self, directory: &Path, history: &WearHistory) -> io::Result<u64> {
        if history.save_number < self.save_number {
            return Ok(0);
        }
        let payload = rmp_serde::to_vec(history).map_err(io::Error::other)?;
        let bytes = [&XxHash3_64::oneshot(&payload).to_le_bytes()[..], &payload].concat();
        let mut file = open_regular_file(&directory.join(FILE_NAME))?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_data()?;
        self.save_number = history.save_number;
        Ok(bytes.len() as u64)
    }
}
