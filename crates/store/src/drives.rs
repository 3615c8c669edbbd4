//! What a store tracks for each of its drives, apart from their slots.

use kvfleet_protocol::{DirectoryStart, LogBounds, Timestamp};

use crate::StoreOptions;
use crate::disk::RecoveredDisk;
use crate::wear::WearBudget;

/// The position of a drive among a worker's data directories. It is never saved.
pub type DriveIndex = usize;

#[derive(Clone, Copy, Debug)]
pub struct DriveStatus {
    pub used_bytes: u64,
    pub drive_writes_per_day: f64,
}

pub(crate) struct Drive {
    /// It gets no further job, and the worker confirms no deletion for it.
    pub is_lost: bool,
    /// The revision that it has saved after its loss, and so after its last write.
    pub final_revision: Option<u64>,
    pub is_saving_final_start: bool,
    /// [`crate::LogIdentity::starts`].
    pub starts: Vec<DirectoryStart>,
    /// [`crate::LogIdentity::first_sequence_number`].
    pub first_sequence_number: Option<u64>,
    /// What the drive has of the store's deletion log.
    pub saved_bounds: LogBounds,
    /// Unfinished writes. Their slots may hold covered bytes until they end.
    pub write_count: u32,
    pub write_retry_at: Timestamp,
    /// Until then, nothing is evicted to make space on this drive in particular.
    pub eviction_retry_at: Timestamp,
    pub quarantine_ends_at: Option<Timestamp>,
    pub wear: WearBudget,
    /// [`RecoveredDisk::record_bytes`].
    pub record_bytes: u64,
}

/// Invariant: at least one drive is not lost.
pub(crate) struct Drives {
    pub all: Vec<Drive>,
    /// Writes go to the drives in turn, so that a chain can be read from all of them at once.
    last_written: DriveIndex,
    max_outstanding_writes: u32,
}

impl Drives {
    pub fn new(options: &StoreOptions, disks: &[RecoveredDisk]) -> Self {
        let create_drive = |disk @ RecoveredDisk { saved, .. }: &RecoveredDisk| Drive {
            is_lost: false,
            final_revision: None,
            is_saving_final_start: false,
            starts: saved.metadata.starts.clone(),
            first_sequence_number: saved.metadata.first_sequence_number,
            saved_bounds: saved.log.get_bounds().clone(),
            write_count: 0,
            write_retry_at: Timestamp::ZERO,
            eviction_retry_at: Timestamp::ZERO,
            quarantine_ends_at: None,
            wear: WearBudget::new(options, disk.wear_history.clone()),
            record_bytes: disk.record_bytes,
        };
        Self {
            all: disks.iter().map(create_drive).collect(),
            last_written: 0,
            max_outstanding_writes: options.max_outstanding_writes,
        }
    }

    pub fn iter_working(&self) -> impl Iterator<Item = (DriveIndex, &Drive)> {
        self.all
            .iter()
            .enumerate()
            .filter(|(_, drive)| !drive.is_lost)
    }

    /// Yields the drives that can begin a write, the next in turn first.
    pub fn iter_writable(&self, now: Timestamp) -> impl Iterator<Item = (DriveIndex, &Drive)> {
        (1..=self.all.len())
            .map(|offset| (self.last_written + offset) % self.all.len())
            .map(|index| (index, &self.all[index]))
            .filter(move |(_, drive)| {
                !drive.is_lost
                    && now >= drive.write_retry_at
                    && drive.write_count < self.max_outstanding_writes
            })
    }

    pub fn is_writing(&self) -> bool {
        self.iter_working().any(|(_, drive)| drive.write_count > 0)
    }

    /// Returns false for a worker without an open data directory.
    pub fn has_starts(&self) -> bool {
        self.iter_working()
            .any(|(_, drive)| !drive.starts.is_empty())
    }

    pub fn record_write_start(&mut self, index: DriveIndex, slot_count: u32, slot_bytes: u32) {
        self.last_written = index;
        let drive = &mut self.all[index];
        drive.write_count += 1;
        let byte_count = u64::from(slot_count) * (u64::from(slot_bytes) + drive.record_bytes);
        drive.wear.record_write(byte_count);
    }

    /// Gives each drive's wear budget an equal part of the demand.
    pub fn record_demand(&mut self, new_bytes: u64, hit_bytes: u64) {
        let drive_count = self.iter_working().count() as u64;
        for drive in &mut self.all {
            (drive.wear).record_demand(new_bytes / drive_count, hit_bytes / drive_count);
        }
    }
}
