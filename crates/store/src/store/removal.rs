//! Deletion and expiry: removes blocks from both tiers, and their bytes from the disk.

use kvfleet_protocol::{
    BlockKey, BlockOwner, DeletionLog, LogSegment, LogVersion, Payload, Timestamp,
};

use super::Store;
use crate::extent::Span;
use crate::jobs::SsdErasure;
use crate::table::ExtentId;

/// A scan for idle blocks reads every extent, so there are at most this many in one
/// `max_idle_age`. A block may outlive that age by the same fraction of it.
const SCANS_PER_IDLE_AGE: u32 = 100;

impl<P: Payload> Store<P> {
    pub fn get_deletion_log(&self) -> &DeletionLog {
        self.purge.get_log()
    }

    /// Returns the version of the log whose covered blocks have left both tiers and the disk.
    pub fn get_confirmed_version(&self) -> &LogVersion {
        self.purge.get_confirmed_version()
    }

    /// Adds records to the log. They take effect in [`Self::apply_deletions`].
    pub fn merge_log_segments(&mut self, segments: &[LogSegment]) {
        self.purge.merge_segments(segments);
    }

    /// Withdraws the covered blocks from events and snapshots, and removes those without a pin.
    pub fn apply_deletions(&mut self) {
        if self.purge.take_stale_coverage() {
            let extents = self.table.extents.iter();
            let changed_ids: Vec<_> = extents
                .filter(|(_, extent)| {
                    extent.is_covered != self.purge.get_log().is_covered(extent.owner)
                })
                .map(|(id, _)| id as ExtentId)
                .collect();
            for id in changed_ids {
                self.update_coverage(id);
                self.normalize_extent(id);
            }
        }
        for id in Vec::from_iter(self.purge.get_covered_ids().iter().copied()) {
            self.update_spans(&self.table.get_whole_range(id), Span::remove_unless_pinned);
        }
        self.purge.start_round();
    }

    /// Returns whether any of the held blocks of `chain` is covered, and only waits for its pins.
    pub fn has_covered_blocks(&self, chain: &[BlockKey]) -> bool {
        !self.purge.get_covered_ids().is_empty()
            && (self.table.find_extent_ranges(chain, u32::MAX).iter())
                .any(|extent_range| self.table.get(extent_range.id).is_covered)
    }

    /// Removes the unpinned blocks that have been idle for `max_idle_age`. The first call also
    /// corrects the times of a disk whose clock was ahead.
    pub fn expire_blocks(&mut self, now: Timestamp) {
        if now < self.next_idle_scan_at {
            return;
        }
        let max_idle_age = self.options.max_idle_age;
        // A time that far ahead is damaged, and would otherwise be renewed by every restart.
        let is_expired =
            |span: &Span| (now - span.last_use).max(span.last_use - now) >= max_idle_age;
        let mut oldest_use = now;
        let mut changed_ids = Vec::new();
        for (id, extent) in &self.table.extents {
            let mut is_changed = false;
            for span in extent.spans.iter().filter(|span| !span.is_vacant()) {
                is_changed |= is_expired(span) || span.last_use > now;
                oldest_use = oldest_use.min(span.last_use);
            }
            changed_ids.extend(is_changed.then_some(id as ExtentId));
        }
        for id in changed_ids {
            self.update_spans(&self.table.get_whole_range(id), |span| {
                if is_expired(span) {
                    span.remove_unless_pinned();
                }
                span.last_use = span.last_use.min(now);
            });
            self.purge.request_erasure();
        }
        self.idle_scan_allowed_at = now + max_idle_age / SCANS_PER_IDLE_AGE;
        self.next_idle_scan_at = Timestamp::MAX;
        self.schedule_idle_scan(oldest_use);
    }

    /// Schedules a scan for when a block that was last used at `used_at` expires.
    pub(super) fn schedule_idle_scan(&mut self, used_at: Timestamp) {
        let scan_at = (used_at + self.options.max_idle_age).max(self.idle_scan_allowed_at);
        self.next_idle_scan_at = self.next_idle_scan_at.min(scan_at);
    }

    /// Returns whether removed blocks, as opposed to evicted ones, are still on the disk.
    pub fn is_erasure_pending(&self) -> bool {
        self.purge.is_erasure_pending(&self.ssd_space)
    }

    /// Starts an erasure if one is due.
    /// Demotion pauses until it is passed to [`Self::finish_erasure`].
    pub fn begin_erasure(&mut self, now: Timestamp) -> Option<SsdErasure> {
        self.purge.begin_erasure(now, &mut self.ssd_space)
    }

    pub fn finish_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        (self.purge).finish_erasure(now, &mut self.ssd_space, job, is_executed);
    }

    /// Gives the extent an owner, which a key determines, so a use by a request reveals it.
    pub(super) fn set_owner(&mut self, id: ExtentId, owner: Option<BlockOwner>) {
        let extent = self.table.get_mut(id);
        self.queues.remove_extent(id, &mut extent.queue_positions);
        extent.owner = owner;
        self.update_coverage(id);
    }

    /// Compares the extent's owner with the log. `normalize_extent` must follow.
    fn update_coverage(&mut self, id: ExtentId) {
        let extent = self.table.get_mut(id);
        extent.is_covered = self.purge.get_log().is_covered(extent.owner);
        self.changes.record_change(id, extent);
        match extent.is_covered {
            true => self.purge.add_covered_extent(id),
            false => self.purge.forget_extent(id),
        }
    }
}
