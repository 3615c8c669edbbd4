//! Expiry, and the erasure of removed blocks from the disk.

use kvfleet_protocol::{Payload, Timestamp};

use super::Store;
use crate::extent::{DramState, SsdState};
use crate::jobs::SsdErasure;
use crate::queues::Queue;
use crate::ssd_space::{SizedSlots, SsdSpace};
use crate::table::ExtentId;

/// A scan for idle blocks reads every extent, so there are at most this many in one
/// `max_idle_age`. A block may outlive that age by the same fraction of it.
const SCANS_PER_IDLE_AGE: u32 = 100;

impl<P: Payload> Store<P> {
    /// Removes the unpinned blocks that are transient, or have been idle for `max_idle_age`. The
    /// first call also corrects the times of a disk whose clock was ahead.
    pub fn expire_blocks(&mut self, now: Timestamp) {
        self.end_lifetimes(now);
        while self.accounting.transient_bytes > 0
            && let Some(surplus) = self.peek_queue(Queue::Surplus)
            && surplus.time == Timestamp::ZERO
        {
            self.update_spans(&surplus.extent_range, |span| span.dram = DramState::Absent);
        }
        if now < self.next_idle_scan_at {
            return;
        }
        let max_idle_age = self.options.max_idle_age;
        // A time that far ahead is damaged, and would otherwise be renewed by every restart.
        let is_expired = |last_use: Timestamp| (now - last_use).max(last_use - now) >= max_idle_age;
        let mut oldest_use = now;
        self.unindexed_slots.retain_mut(|unindexed| {
            if is_expired(unindexed.last_use) {
                (self.ssd_space).free(unindexed.class_index, unindexed.slots.clone());
                self.purge.request_erasure();
                return false;
            }
            unindexed.last_use = unindexed.last_use.min(now);
            oldest_use = oldest_use.min(unindexed.last_use);
            true
        });
        let mut changed_ids = Vec::new();
        for (id, extent) in &self.table.extents {
            let mut is_changed = false;
            for span in extent.spans.iter().filter(|span| !span.is_vacant()) {
                is_changed |= is_expired(span.last_use) || span.last_use > now;
                oldest_use = oldest_use.min(span.last_use);
            }
            changed_ids.extend(is_changed.then_some(id as ExtentId));
        }
        for id in changed_ids {
            self.update_spans(&self.table.get_whole_range(id), |span| {
                if is_expired(span.last_use) {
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

    /// Returns the next job of an erasure, which has at most one for each drive.
    /// Demotion pauses until all are passed to [`Self::finish_erasure`].
    pub fn begin_erasure(&mut self, now: Timestamp) -> Option<SsdErasure> {
        for id in self.purge.take_overdue_ids(now) {
            self.update_spans(&self.table.get_whole_range(id), |span| {
                if span.is_on_ssd() {
                    (span.ssd, span.needs_scrub) = (SsdState::Damaged, false);
                }
            });
        }
        let list_slots = |space: &SsdSpace, id: ExtentId, drive, state| {
            let Some(extent) = self.table.extents.get(id as usize) else {
                return Vec::new();
            };
            (extent.iter_spans())
                .filter(|(_, span)| {
                    span.ssd == state && space.get_drive(span.slot_class_index) == drive
                })
                .map(|(blocks, span)| {
                    let slots = SizedSlots {
                        slot_bytes: space.get_slot_bytes(span.slot_class_index),
                        slots: span.get_slot(blocks.start)..span.get_slot(blocks.end),
                    };
                    (slots, extent.owner)
                })
                .collect()
        };
        (self.purge).begin_erasure(now, &mut self.ssd_space, &mut self.drives, list_slots)
    }

    pub fn finish_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        (self.purge).finish_erasure(now, &mut self.ssd_space, &mut self.drives, job, is_executed);
    }
}
