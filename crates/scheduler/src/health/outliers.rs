//! Finds the worker whose fetches are worst, relative to the other workers'.

use std::collections::VecDeque;

use super::evidence::{Evidence, MAX_SLOT_COUNT, Slot, Summary, compute_outlier_score};
use super::stalls::StallLog;
use crate::WorkerIndex;
use crate::workers::{Severity, WorkerTable};

/// The slots in which a worker that fails most fetches stands out.
pub(super) const SHORT_WINDOW_SLOTS: u64 = 10;
/// The score from which a worker is an outlier, plus the logarithm of the fleet's size. Chance then
/// makes any of the workers an outlier once in 20,000 evaluations.
const MIN_OUTLIER_SCORE: f64 = 10.0;
/// The score from which a worker is probed, to settle the question sooner.
const MIN_SUSPECT_SCORE: f64 = 4.0;
/// The share of bad fetches that any worker may have, however good the others are.
const MIN_EXPECTED_BAD_RATIO: f64 = 0.005;
/// The share of bad fetches from which peers cannot use a worker at all.
const MIN_UNUSABLE_BAD_RATIO: f64 = 0.3;
/// Bad fetches within fewer slots than this can come from one pause, which has already ended.
const MIN_BAD_SPAN_SLOTS: u64 = 5;
/// Bad fetches in fewer slots than this can come from a few lost packets.
const MIN_BAD_SLOT_COUNT: u64 = 4;

impl Severity {
    pub(super) fn get_window_slots(self) -> u64 {
        match self {
            Self::Intermittent => MAX_SLOT_COUNT,
            Self::Unusable => SHORT_WINDOW_SLOTS,
        }
    }

    /// Over the long window, the bad fetches of one slot count as one.
    fn count_bad_events(self, summary: &Summary) -> u64 {
        match self {
            Self::Intermittent => summary.bad_slot_count,
            Self::Unusable => summary.get_bad_count(),
        }
    }
}

/// The fetches of all healthy workers, each once for each end.
#[derive(Default)]
pub(super) struct FleetEvidence {
    /// Holds no bad fetches.
    pub totals: Evidence,
    /// Oldest first: the slot, the two workers, and whether the first had none before in that slot.
    pub bad_fetches: VecDeque<(Slot, [WorkerIndex; 2], bool)>,
}

impl FleetEvidence {
    /// Leaves out the bad fetches that a stall, or a degraded or suspended worker, explains.
    pub fn compute_baseline(
        &mut self,
        slot: Slot,
        severity: Severity,
        workers: &WorkerTable,
        stalls: &StallLog,
    ) -> Baseline {
        let expired_count =
            (self.bad_fetches).partition_point(|bad| bad.0 + MAX_SLOT_COUNT <= slot);
        self.bad_fetches.drain(..expired_count);
        let slot_count = severity.get_window_slots();
        let summary = self.totals.summarize(slot, slot_count, |_| false);
        let bad_events = (self.bad_fetches.iter().rev())
            .take_while(|bad| bad.0 + slot_count > slot)
            .filter(|bad| bad.2 || severity == Severity::Unusable)
            .filter(|bad| bad.1.iter().all(|&worker| workers.is_healthy(worker)))
            .filter(|bad| !stalls.explains_fetch(bad.0, bad.1));
        Baseline {
            worker_count: workers.sum_counts(|counts| counts.healthy).into(),
            fetch_count: summary.get_fetch_count(),
            bad_count: bad_events.count() as u64,
            byte_count: summary.byte_counts.iter().sum(),
        }
    }
}

/// Sums over the healthy workers.
#[derive(Clone, Copy, Default)]
pub(super) struct Baseline {
    worker_count: u64,
    fetch_count: u64,
    bad_count: u64,
    byte_count: u64,
}

impl Baseline {
    pub fn get_bad_ratio(&self) -> f64 {
        self.bad_count as f64 / self.fetch_count.max(1) as f64
    }

    /// Returns the bytes of one direction of one worker's link.
    pub fn get_mean_byte_count(&self) -> u64 {
        self.byte_count / (2 * self.worker_count).max(1)
    }

    /// Returns the bad ratio of the fetches that a worker took no part in. Each fetch is in the sums
    /// twice, once for each end.
    fn get_expected_ratio(&self, own_bad_count: u64, own_fetch_count: u64) -> f64 {
        let bad_count = self.bad_count.saturating_sub(2 * own_bad_count);
        let fetch_count = self.fetch_count.saturating_sub(2 * own_fetch_count);
        (bad_count as f64 / fetch_count.max(1) as f64).max(MIN_EXPECTED_BAD_RATIO)
    }
}

/// A worker whose fetches are worse than chance explains.
pub(super) struct Suspect {
    pub worker: WorkerIndex,
    pub score: f64,
    /// The evidence suffices to act on.
    pub is_outlier: bool,
    pub summary: Summary,
}

/// Returns `None` if chance explains the worker's bad fetches.
pub(super) fn assess_worker(
    severity: Severity,
    worker: WorkerIndex,
    summary: Summary,
    baseline: &Baseline,
) -> Option<Suspect> {
    let (bad_count, count) = (
        severity.count_bad_events(&summary),
        summary.get_fetch_count(),
    );
    let expected_ratio = baseline.get_expected_ratio(bad_count, count);
    let score = compute_outlier_score(bad_count, count, expected_ratio);
    let is_frequent = bad_count as f64 >= MIN_UNUSABLE_BAD_RATIO * count as f64;
    (score >= MIN_SUSPECT_SCORE).then_some(Suspect {
        worker,
        score,
        is_outlier: score >= MIN_OUTLIER_SCORE + (baseline.worker_count as f64).ln()
            && summary.has_several_bad_peers
            && summary.bad_span_slots >= MIN_BAD_SPAN_SLOTS
            && summary.bad_slot_count >= MIN_BAD_SLOT_COUNT
            && (is_frequent || severity == Severity::Intermittent),
        summary,
    })
}
