//! The state of the drives, and the loss of one.

use kvfleet_protocol::{DirectoryStart, Payload, Timestamp};

use super::Store;
use crate::drives::{DriveIndex, DriveStatus};
use crate::extent::SsdState;
use crate::table::ExtentRange;

impl<P: Payload> Store<P> {
    /// Drops the drive's blocks and stops waiting for its jobs, which may still be returned.
    ///
    /// The last drive is never lost, because its roster entry also stands for the DRAM tier. Its
    /// jobs are retried instead.
    pub fn lose_drive(&mut self, drive: DriveIndex) {
        if self.is_drive_lost(drive) || self.count_working_drives() == 1 {
            return;
        }
        self.drives.all[drive].is_lost = true;
        self.purge.forget_drive(drive);
        let class_indices = self.ssd_space.lose_drive(drive);
        for id in self.list_extent_ids() {
            let lost_ranges = Vec::from_iter(
                (self.table.get(id).iter_spans())
                    .filter(|(_, span)| {
                        span.is_on_ssd() && class_indices.contains(&span.slot_class_index)
                    })
                    .map(|(blocks, _)| ExtentRange { id, blocks }),
            );
            for extent_range in &lost_ranges {
                self.change_spans(extent_range, |span| {
                    (span.ssd, span.needs_scrub) = (SsdState::Damaged, false)
                });
            }
            self.normalize_extent(id);
        }
    }

    /// For the end of a drain, when every write should have ended. All working drives share each
    /// revision and erasure, so a stalled one would cost the others their last revision and their clean
    /// stop. Does nothing if all are stalled.
    pub fn lose_stalled_drives(&mut self, now: Timestamp) {
        let stalled_drives =
            Vec::from_iter(self.drives.iter_working().filter_map(|(index, drive)| {
                (drive.write_count > 0 || self.purge.is_erasure_stalled(now, index))
                    .then_some(index)
            }));
        if stalled_drives.len() < self.count_working_drives() as usize {
            (stalled_drives.into_iter()).for_each(|drive| self.lose_drive(drive));
        }
    }

    /// Returns what a lost drive should try to save once its jobs have ended, so that no earlier copy
    /// replaces it on the roster. A running erasure may have the revision after the announced one.
    /// An exit waits for [`Self::finish_final_start`].
    pub fn begin_final_start(&mut self, drive: DriveIndex) -> Option<DirectoryStart> {
        self.drives.all[drive].is_saving_final_start = true;
        let revision = self.get_start_revision().saturating_add(2);
        (self.drives.all[drive].starts.last()).map(|&start| DirectoryStart { revision, ..start })
    }

    /// `saved` is `None` after a failure. An unsaved revision would keep the drive's return from
    /// replacing its entry.
    pub fn finish_final_start(&mut self, drive: DriveIndex, saved: Option<DirectoryStart>) {
        let drive = &mut self.drives.all[drive];
        drive.is_saving_final_start = false;
        drive.final_revision = saved.map(|start| start.revision);
    }

    /// Yields the start of each lost drive that was open, with the revision that
    /// [`Self::finish_final_start`] has received, or else 0.
    pub fn iter_final_starts(&self) -> impl Iterator<Item = DirectoryStart> {
        let lost_drives = self.drives.all.iter().filter(|drive| drive.is_lost);
        lost_drives.filter_map(|drive| {
            Some(DirectoryStart {
                revision: drive.final_revision.unwrap_or(0),
                ..*drive.starts.last()?
            })
        })
    }

    pub fn is_drive_lost(&self, drive: DriveIndex) -> bool {
        self.drives.all[drive].is_lost
    }

    pub fn count_working_drives(&self) -> u32 {
        self.drives.iter_working().count() as u32
    }

    pub fn get_drive_used_bytes(&self, drive: DriveIndex) -> u64 {
        self.ssd_space.get_drive_used_bytes(drive)
    }

    pub fn iter_drive_statuses(&self, now: Timestamp) -> impl Iterator<Item = DriveStatus> {
        let capacity_bytes = self.options.get_drive_bytes().max(1) as f64;
        (self.drives.all.iter().enumerate()).map(move |(index, drive)| DriveStatus {
            used_bytes: self.get_drive_used_bytes(index),
            drive_writes_per_day: drive.wear.measure_daily_bytes(now) / capacity_bytes,
        })
    }
}
