//! Finds the session of a prompt that is not tokenized yet. Its estimate has keys of its own, which no
//! worker stores, so the index cannot.

use std::sync::Arc;

use kvfleet_protocol::{BlockKey, PlanRequest, Timestamp};
use parking_lot::Mutex;

use crate::chain_history::HistoryTable;

/// An estimate's keys depend on the text up to about this many tokens after their blocks.
const UNSTABLE_TAIL_TOKENS: usize = 2048;

/// The estimates of recent requests. Their keys differ between versions. The decision thread writes, and
/// the planner reads.
#[derive(Clone, Default)]
pub struct EstimateHistory(Arc<Mutex<HistoryTable>>);

impl EstimateHistory {
    pub fn record_request(&self, now: Timestamp, request: &PlanRequest) {
        let Some(chain) = &request.estimate_chain else {
            return;
        };
        let tail_count =
            (UNSTABLE_TAIL_TOKENS * chain.len()).div_ceil(request.prompt_tokens as usize);
        let (mut table, chain) = (
            self.0.lock(),
            &chain[..chain.len() - tail_count.min(chain.len() / 2)],
        );
        let history = table.find_history(now, chain);
        table.record_request(now, chain, history);
    }

    /// Returns the length of a prefix of `chain` that an earlier estimate had.
    pub fn count_known_blocks(&self, now: Timestamp, chain: &[BlockKey]) -> u32 {
        self.0.lock().find_history(now, chain).reused_block_count
    }
}
