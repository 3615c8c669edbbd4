//! The deletion log on disk: entries that are only appended. Integers are little-endian.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | length of the fields below, without the checksum |
//! | 8 | issuer |
//! | 4 | index among the issuer's records |
//! | 1 | 0 for a deletion, 1 for a change of the roster |
//! | 16 | a deletion's tenant and salt |
//! | 4 + n | or a change's generation and worker name |
//! | 8 | XXH3-64 of the fields |
//!
//! Reading stops at the first invalid entry. The schedulers send the remaining records again.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};
use kvfleet_protocol::{CacheScope, DeletionLog, LogRecord, LogSegment, RosterChange, TenantId};
use twox_hash::XxHash3_64;

use super::open::open_regular_file;

pub(super) const LOG_FILE_NAME: &str = "kvfleet-v2.deletions";

pub(super) struct LogFile {
    file: File,
    /// The end of the last valid entry.
    length: u64,
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<(Self, DeletionLog)> {
        let mut file = open_regular_file(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (mut log, mut remaining) = (DeletionLog::default(), bytes.as_slice());
        while let Some((segment, rest)) = decode_entry(remaining) {
            log.merge(&segment);
            remaining = rest;
        }
        let length = (bytes.len() - remaining.len()) as u64;
        Ok((Self { file, length }, log))
    }

    /// Appends `segments` durably.
    pub fn append(&mut self, segments: &[LogSegment]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for segment in segments {
            for (record, index) in segment.records.iter().zip(segment.first_index..) {
                encode_entry(segment.issuer, index, record, &mut bytes);
            }
        }
        self.file.write_all_at(&bytes, self.length)?;
        self.file.sync_data()?;
        self.length += bytes.len() as u64;
        Ok(())
    }
}

fn encode_entry(issuer: u64, index: u32, record: &LogRecord, output: &mut Vec<u8>) {
    let mut fields = Vec::new();
    fields.put_u64_le(issuer);
    fields.put_u32_le(index);
    match record {
        LogRecord::Deletion(scope) => {
            fields.put_u8(0);
            fields.put_u64_le(scope.tenant.0);
            fields.put_u64_le(scope.salt);
        }
        LogRecord::Roster(change) => {
            fields.put_u8(1);
            fields.put_u32_le(change.generation);
            fields.put_slice(change.worker_name.as_bytes());
        }
    }
    output.put_u32_le(fields.len() as u32);
    output.put_slice(&fields);
    output.put_u64_le(XxHash3_64::oneshot(&fields));
}

/// Returns the first entry of `bytes`, and the bytes after it.
fn decode_entry(mut bytes: &[u8]) -> Option<(LogSegment, &[u8])> {
    let length = bytes.try_get_u32_le().ok()?;
    let (mut fields, mut rest) = bytes.split_at_checked(length as usize)?;
    if rest.try_get_u64_le().ok()? != XxHash3_64::oneshot(fields) {
        return None;
    }
    let (issuer, first_index) = (fields.try_get_u64_le().ok()?, fields.try_get_u32_le().ok()?);
    let record = match fields.try_get_u8().ok()? {
        0 => LogRecord::Deletion(CacheScope {
            tenant: TenantId(fields.try_get_u64_le().ok()?),
            salt: fields.try_get_u64_le().ok()?,
        }),
        1 => LogRecord::Roster(RosterChange {
            generation: fields.try_get_u32_le().ok()?,
            worker_name: str::from_utf8(fields).ok()?.into(),
        }),
        _ => return None,
    };
    let segment = LogSegment {
        issuer,
        first_index,
        records: vec![record],
    };
    Some((segment, rest))
}
