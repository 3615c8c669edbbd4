//! A deletion log on disk, for workers and schedulers. Each entry is one [`LogWrite`].
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | length of the payload, little-endian |
//! | n | payload: MessagePack with named fields |
//! | 8 | XXH3-64 of the payload, little-endian |
//!
//! Reading stops at the first invalid entry, so a damaged file is an old one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use kvfleet_protocol::{DeletionLog, LogBounds, LogSegment};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::regular_file::{open_regular_file, read_regular_file};

/// The size of an encoded record with a salt.
const RECORD_BYTES: u64 = 19;
/// A file is compacted when it has this many bytes more than twice its content.
const COMPACTION_SLACK_BYTES: u64 = 64 << 10;

/// A log as it is on disk. `M` is what its node saves with it.
#[derive(Clone, Debug, Default)]
pub struct SavedLog<M> {
    pub log: DeletionLog,
    pub metadata: M,
}

pub trait LogMetadata: Clone + Default + Serialize + DeserializeOwned {
    /// Applies the metadata of a write. Returns false if the earlier records no longer apply.
    fn apply_change(&mut self, change: &Self) -> bool;
}

/// An atomic change of a [`SavedLog`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogWrite<M> {
    segments: Vec<LogSegment>,
    /// The records that the log holds after this write.
    retained_count: u64,
    metadata: M,
}

impl<M> LogWrite<M> {
    /// Returns the write that brings a saved log with `saved_bounds` up to `log`.
    pub fn new(log: &DeletionLog, saved_bounds: &LogBounds, metadata: M) -> Self {
        Self {
            segments: log.list_segments_after(saved_bounds),
            retained_count: log.count_retained_records(),
            metadata,
        }
    }

    pub fn get_metadata(&self) -> &M {
        &self.metadata
    }
}

impl<M: LogMetadata> SavedLog<M> {
    pub fn apply_write(&mut self, write: &LogWrite<M>) {
        if !self.metadata.apply_change(&write.metadata) {
            self.log = DeletionLog::default();
        }
        for segment in &write.segments {
            self.log.merge(segment);
        }
    }

    /// Returns the write that recreates this log.
    pub fn into_write(self) -> LogWrite<M> {
        LogWrite::new(&self.log, &LogBounds::default(), self.metadata)
    }
}

/// The caller must hold the lock of the file's directory.
pub struct LogFile<M> {
    path: PathBuf,
    /// The file's valid entries. A compaction reads these, so it repairs a damaged file.
    entries: Vec<u8>,
    /// The bytes other than records in the last compacted file.
    metadata_bytes: u64,
    metadata: PhantomData<M>,
}

impl<M: LogMetadata> LogFile<M> {
    /// Opens or creates the file, and returns its content.
    pub fn open(path: PathBuf) -> io::Result<(Self, SavedLog<M>)> {
        let mut entries = read_regular_file(&path)?;
        let (saved, length) = decode_log(&entries)?;
        entries.truncate(length);
        // Entries after a damaged one must not reappear behind a later write of the same length.
        let file = open_regular_file(&path)?;
        file.set_len(length as u64)?;
        // The last process may have ended between a write and its sync.
        file.sync_data()?;
        sync_parent(&path)?;
        let log_file = Self {
            path,
            entries,
            metadata_bytes: 0,
            metadata: PhantomData,
        };
        Ok((log_file, saved))
    }

    /// Appends `write` durably. After an error, the same write or one that includes it must follow.
    pub fn append(&mut self, write: &LogWrite<M>) -> io::Result<()> {
        let (file, entry) = (open_regular_file(&self.path)?, encode_entry(write)?);
        let length = self.entries.len() as u64;
        let record_bytes = write.retained_count * RECORD_BYTES;
        let max_length = 2 * (record_bytes + self.metadata_bytes) + COMPACTION_SLACK_BYTES;
        // Another length follows a failed write, or a removal or truncation of the file.
        if file.metadata()?.len() != length || length + entry.len() as u64 > max_length {
            self.compact(write)?;
            self.metadata_bytes = (self.entries.len() as u64).saturating_sub(record_bytes);
        } else {
            file.write_all_at(&entry, length)?;
            file.sync_data()?;
            self.entries.extend(entry);
        }
        Ok(())
    }

    /// Replaces the file with one that has a single entry, which includes `write`.
    fn compact(&mut self, write: &LogWrite<M>) -> io::Result<()> {
        let (mut saved, _) = decode_log(&self.entries)?;
        saved.apply_write(write);
        let entry = encode_entry(&saved.into_write())?;
        let temporary_path = self.path.with_added_extension("tmp");
        let mut file = open_regular_file(&temporary_path)?;
        file.set_len(0)?;
        file.write_all(&entry)?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.path)?;
        sync_parent(&self.path)?;
        self.entries = entry;
        Ok(())
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Returns the content of the valid entries, and their length.
pub(super) fn decode_log<M: LogMetadata>(bytes: &[u8]) -> io::Result<(SavedLog<M>, usize)> {
    let (mut saved, mut remaining) = (SavedLog::default(), bytes);
    while let Some(payload) = take_entry(&mut remaining) {
        saved.apply_write(&rmp_serde::from_slice(payload).map_err(io::Error::other)?);
    }
    Ok((saved, bytes.len() - remaining.len()))
}

fn encode_entry<M: Serialize>(write: &LogWrite<M>) -> io::Result<Vec<u8>> {
    let payload = rmp_serde::to_vec_named(write).map_err(io::Error::other)?;
    let mut entry = Vec::new();
    entry.put_u32_le(payload.len().try_into().map_err(io::Error::other)?);
    entry.put_slice(&payload);
    entry.put_u64_le(XxHash3_64::oneshot(&payload));
    Ok(entry)
}

/// Removes the first entry from `bytes` and returns its payload, if it is valid.
pub(super) fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (payload, mut rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (rest.try_get_u64_le().ok()? == XxHash3_64::oneshot(payload)).then(|| {
        *bytes = rest;
        payload
    })
}
