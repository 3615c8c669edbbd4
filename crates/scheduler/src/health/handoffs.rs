//! Finds a partition between the prefill pool and the decode pool. It affects all workers alike, so
//! none of them is an outlier.

use super::evidence::{BadFetch, Evidence, FetchEnd, FetchOutcome, Slot};
use crate::WorkerIndex;

const WINDOW_SLOTS: u64 = 20;
/// With this share of failed handoffs, about half of the requests would exhaust their attempts.
const MIN_PARTITION_FAILED_SHARE: f64 = 0.9;
/// Fewer failures can come from one broken pair.
const MIN_PARTITION_FAILURES: u64 = 10;
/// Failures within fewer slots can come from one pause.
const MIN_PARTITION_SPAN_SLOTS: u64 = 10;

/// The fetches of decode workers from prefill workers.
#[derive(Default)]
pub(super) struct HandoffMonitor {
    evidence: Evidence,
    pub is_partitioned: bool,
}

impl HandoffMonitor {
    pub fn record_fetch(&mut self, slot: Slot, source: WorkerIndex, outcome: FetchOutcome) {
        let end = FetchEnd::Reader;
        self.evidence.record_fetch(slot, end, outcome, 0);
        if outcome == FetchOutcome::Failed {
            self.evidence.record_bad_fetch(BadFetch {
                slot,
                peer: source,
                end,
                is_failed: true,
            });
        }
    }

    /// Updates `is_partitioned`. Returns whether a random pair should be probed: to tell a partition
    /// from a few broken pairs, and to see its end while no request runs.
    pub fn evaluate_slot(&mut self, slot: Slot) -> bool {
        let summary = self.evidence.summarize(slot, WINDOW_SLOTS, |_| false);
        let min_failed_count = MIN_PARTITION_FAILED_SHARE * summary.get_fetch_count() as f64;
        if (summary.failed_count as f64) < min_failed_count {
            if self.is_partitioned {
                tracing::info!("the decode workers reach the prefill workers again");
                *self = Self::default();
            }
            return false;
        }
        if !self.is_partitioned
            && summary.failed_count >= MIN_PARTITION_FAILURES
            && summary.bad_span_slots >= MIN_PARTITION_SPAN_SLOTS
        {
            tracing::warn!(
                failed_count = summary.failed_count,
                "the decode workers cannot fetch from the prefill workers, so requests are refused"
            );
            self.is_partitioned = true;
        }
        self.is_partitioned || summary.failed_count > 0
    }
}
