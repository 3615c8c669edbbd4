//! Lists the files of a data directory, and reads their records at startup.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use super::format::PayloadRecord;

/// Returns the entries of `directory` whose names pass `is_selected`.
pub(super) fn list_files(
    directory: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> io::Result<BTreeMap<PathBuf, Metadata>> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_selected) {
            files.insert(entry.path(), entry.metadata()?);
        }
    }
    Ok(files)
}

/// Returns the valid records of the first `slot_count` slots, up to the first read error.
pub(super) fn read_records<const BYTES: usize>(
    file: &File,
    slot_count: u32,
    decode: impl Fn(&[u8; BYTES], u32) -> Option<PayloadRecord>,
) -> Vec<(u32, PayloadRecord)> {
    let mut reader = BufReader::with_capacity(64 << 10, file);
    let mut records = Vec::new();
    let mut bytes = [0; BYTES];
    for slot in 0..slot_count {
        if reader.read_exact(&mut bytes).is_err() {
            break;
        }
        records.extend(decode(&bytes, slot).map(|record| (slot, record)));
    }
    records
}
