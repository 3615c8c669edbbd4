//! Finds the worker whose fetches are worst, relative to the other workers'.

use super::evidence::{MAX_SLOT_COUNT, Summary, compute_outlier_score};
use crate::WorkerIndex;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Severity {
    /// Some fetches are bad, as with packet loss. Its blocks are still worth fetching.
    Intermittent,
    Unusable,
}

impl Severity {
    pub fn get_window_slots(self) -> u64 {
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

/// Sums over the workers that are in use.
#[derive(Clone, Copy, Default)]
pub(super) struct Baseline {
    worker_count: u64,
    fetch_count: u64,
    bad_count: u64,
    byte_count: u64,
}

impl Baseline {
    pub fn compute(severity: Severity, summaries: &[(WorkerIndex, Summary)]) -> Self {
        let mut baseline = Self::default();
        for (_, summary) in summaries {
            baseline.worker_count += 1;
            baseline.fetch_count += summary.get_fetch_count();
            baseline.bad_count += severity.count_bad_events(summary);
            baseline.byte_count += summary.byte_counts.iter().sum::<u64>();
        }
        baseline
    }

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

/// Returns the suspects among `summaries`, the worst first.
pub(super) fn find_suspects(
    severity: Severity,
    summaries: &[(WorkerIndex, Summary)],
    baseline: &Baseline,
) -> Vec<Suspect> {
    let assess_worker = |&(worker, summary): &(WorkerIndex, Summary)| {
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
    };
    let mut suspects: Vec<_> = summaries.iter().filter_map(assess_worker).collect();
    suspects.sort_by(|left, right| right.score.total_cmp(&left.score));
    suspects
}
