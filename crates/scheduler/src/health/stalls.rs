//! The times at which workers did not report. A stall fails the fetches at its start and delays those
//! at its end, which looks like a lasting fault of the link. See journal/bugs/stalls-degrade-workers.md.

use std::collections::BTreeMap;
use std::ops::Range;

use super::COMMON_CAUSE_SHARE;
use super::evidence::{MAX_SLOT_COUNT, Slot};
use crate::WorkerIndex;
use crate::workers::WorkerTable;

/// A stall's bad fetches are reported within this many slots before and after the suspension.
const MARGIN_SLOTS: u64 = 5;

#[derive(Default)]
pub(super) struct StallLog {
    /// Each worker's stalls within the last [`MAX_SLOT_COUNT`] slots, oldest first. No list is empty.
    stalls: BTreeMap<WorkerIndex, Vec<Range<Slot>>>,
    is_fleet_stalling: bool,
}

impl StallLog {
    pub fn record_suspension(&mut self, slot: Slot, worker: WorkerIndex) {
        let slots = slot.saturating_sub(MARGIN_SLOTS)..slot + MARGIN_SLOTS + 1;
        self.stalls.entry(worker).or_default().push(slots);
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.stalls.remove(&worker);
    }

    /// Extends the stalls that continue, and removes the expired ones. Call it once in each slot.
    pub fn update_stalls(&mut self, slot: Slot, workers: &WorkerTable) {
        let mut resumed_count = 0;
        self.stalls.retain(|&worker, stalls| {
            stalls.retain(|slots| slots.end + MAX_SLOT_COUNT > slot);
            match stalls.last_mut() {
                Some(_) if workers[worker].is_active() => resumed_count += 1,
                Some(slots) if slots.contains(&slot) => slots.end = slot + MARGIN_SLOTS + 1,
                _ => {}
            }
            !stalls.is_empty()
        });
        let active_count = workers.sum_counts(|counts| counts.active);
        self.is_fleet_stalling =
            f64::from(resumed_count) > (COMMON_CAUSE_SHARE * f64::from(active_count)).max(1.0);
    }

    /// Returns whether a stall of one of `ends` explains a bad fetch that was reported in `slot`. A worker
    /// that stalls repeatedly while the fleet does not is an outlier, so its bad fetches count.
    pub fn explains_fetch(&self, slot: Slot, ends: [WorkerIndex; 2]) -> bool {
        (ends.iter().filter_map(|worker| self.stalls.get(worker)))
            .filter(|stalls| stalls.len() == 1 || self.is_fleet_stalling)
            .any(|stalls| stalls.iter().any(|slots| slots.contains(&slot)))
    }
}
