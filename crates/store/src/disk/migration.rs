//! Converts a directory of SSD format 1, which had one slot size, in place.
//!
//! The payloads do not move. Renaming the data file commits the conversion, so a crash before that
//! repeats it and a crash after that only leaves the old record file to remove.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use kvfleet_protocol::Timestamp;

use super::format::{
    decode_version_1_record, encode_record, format_data_file_name, format_record_file_name,
};
use super::scan::read_records;
use crate::options::RECORD_BYTES;
use crate::regular_file::open_regular_file;

const RECORD_FILE_NAME: &str = "kvfleet-v1.records";
pub(super) const DATA_FILE_NAME: &str = "kvfleet-v1.blocks";

/// Format 1 has no times, so the blocks count as used just before `now`, in the order written.
/// Files of another block size stay until [`remove_version_1_files`], as `block_bytes` may be a mistake.
pub(super) fn migrate_version_1(
    directory: &Path,
    block_bytes: u32,
    now: Timestamp,
) -> io::Result<()> {
    let (record_path, data_path) = (
        directory.join(RECORD_FILE_NAME),
        directory.join(DATA_FILE_NAME),
    );
    if data_path.try_exists()? {
        let old_file = open_regular_file(&record_path)?;
        let records = read_records(&old_file, u32::MAX, |bytes, slot| {
            decode_version_1_record(bytes, block_bytes, slot)
        });
        if records.is_empty() {
            return Ok(());
        }
        let sequence_numbers = records.iter().map(|(_, old)| old.record.sequence_number);
        let last_sequence_number = sequence_numbers.max().unwrap_or(0);
        let new_file = open_regular_file(&directory.join(format_record_file_name(block_bytes)))?;
        new_file.set_len(0)?;
        let (mut writer, mut bytes, mut next_slot) = (BufWriter::new(&new_file), Vec::new(), 0);
        for (slot, mut payload) in records {
            let later_write_count = last_sequence_number - payload.record.sequence_number;
            payload.record.last_use = now - Duration::from_nanos(later_write_count);
            bytes.clear();
            bytes.resize((slot - next_slot) as usize * RECORD_BYTES, 0);
            encode_record(&payload, block_bytes, slot, &mut bytes);
            writer.write_all(&bytes)?;
            next_slot = slot + 1;
        }
        writer.flush()?;
        new_file.sync_data()?;
        fs::rename(
            data_path,
            directory.join(format_data_file_name(block_bytes)),
        )?;
        fs::File::open(directory)?.sync_all()?;
    }
    remove_version_1_files(directory)
}

pub(super) fn remove_version_1_files(directory: &Path) -> io::Result<()> {
    for path in [DATA_FILE_NAME, RECORD_FILE_NAME].map(|name| directory.join(name)) {
        if path.try_exists()? {
            fs::remove_file(path)?;
            fs::File::open(directory)?.sync_all()?;
        }
    }
    Ok(())
}
