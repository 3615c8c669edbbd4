//! Finds a total or partial partition between the prefill pool and the decode pool. It affects so many
//! workers that none of them is an outlier.

use kvfleet_protocol::{NodeId, PlanRequest};

use super::components::HandoffGraph;
use super::evidence::{BadFetch, Evidence, FetchEnd, FetchOutcome, Slot};
use crate::WorkerIndex;
use crate::workers::WorkerTable;

const WINDOW_SLOTS: u64 = 20;
/// With this share of failed handoffs, about half of the requests would exhaust their attempts.
const MIN_PARTITION_FAILED_SHARE: f64 = 0.9;
/// From this share of failed handoffs, retries that avoid one worker at a time are not enough.
const MIN_PARTIAL_FAILED_SHARE: f64 = 0.2;
/// Fewer failures can come from one broken pair.
const MIN_PARTITION_FAILURES: u64 = 10;
/// Failures within fewer slots can come from one pause.
const MIN_PARTITION_SPAN_SLOTS: u64 = 10;

/// The fetches of decode workers from prefill workers.
#[derive(Default)]
pub(super) struct HandoffMonitor {
    evidence: Evidence,
    pub is_partitioned: bool,
    /// Lasts until no fetch in the window has failed, because plans then avoid the broken pairs.
    is_partially_partitioned: bool,
    /// Present while a fetch in the window has failed.
    graph: Option<HandoffGraph>,
}

impl HandoffMonitor {
    pub fn record_fetch(
        &mut self,
        slot: Slot,
        [source, reader]: [WorkerIndex; 2],
        outcome: FetchOutcome,
    ) {
        let end = FetchEnd::Reader;
        self.evidence.record_fetch(slot, end, outcome, 0);
        if outcome == FetchOutcome::Failed {
            self.evidence.record_bad_fetch(BadFetch {
                slot,
                peer: source,
                end,
                is_failed: true,
            });
            self.graph.get_or_insert_default();
        }
        if let Some(graph) = &mut self.graph {
            graph.record_fetch(slot, [source, reader], outcome != FetchOutcome::Failed);
        }
    }

    /// Returns the workers that a partial partition keeps out of the plan for `request`.
    pub fn list_excluded_workers(&self, request: &PlanRequest) -> Vec<NodeId> {
        (self.graph.as_ref())
            .filter(|_| self.is_partially_partitioned && !request.chain.is_empty())
            .map_or_else(Vec::new, |graph| graph.list_excluded_workers(request))
    }

    /// Updates the verdicts. Returns whether a random pair should be probed: to tell a partition
    /// from a few broken pairs, and to see its end while no request runs.
    pub fn evaluate_slot(&mut self, slot: Slot, workers: &WorkerTable) -> bool {
        let summary = self.evidence.summarize(slot, WINDOW_SLOTS, |_| false);
        let is_persistent = summary.failed_count >= MIN_PARTITION_FAILURES
            && summary.bad_span_slots >= MIN_PARTITION_SPAN_SLOTS;
        self.is_partially_partitioned |= is_persistent
            && summary.failed_count as f64
                >= MIN_PARTIAL_FAILED_SHARE * summary.get_fetch_count() as f64;
        if summary.failed_count == 0 {
            (self.graph, self.is_partially_partitioned) = (None, false);
        }
        if let Some(graph) = &mut self.graph {
            graph.remove_obsolete_edges(slot, workers);
            if self.is_partially_partitioned {
                graph.update_components(workers);
            }
        }
        let min_failed_count = MIN_PARTITION_FAILED_SHARE * summary.get_fetch_count() as f64;
        if (summary.failed_count as f64) < min_failed_count {
            if self.is_partitioned {
                tracing::info!("the decode workers reach the prefill workers again");
                *self = Self::default();
            }
            return self.is_partially_partitioned;
        }
        if !self.is_partitioned && is_persistent {
            tracing::warn!(
                failed_count = summary.failed_count,
                "the decode workers cannot fetch from the prefill workers, so requests are refused"
            );
            self.is_partitioned = true;
        }
        self.is_partitioned || summary.failed_count > 0
    }
}
