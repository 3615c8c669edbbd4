//! The retry budget. When much fails at once, repeating every request only adds load.

use std::collections::VecDeque;

use kvfleet_protocol::RequestId;

/// Speculative attempts, as a share of new requests; and requests that resume at a time, as a
/// share of the open ones.
pub(super) const RETRY_SHARE: f64 = 0.2;
/// The speculative attempts that a gateway can save up for one fault.
const MAX_SPECULATION_BALANCE: f64 = 50.0;
/// This many requests may always resume at a time, which covers the streams of a full decode worker.
const MIN_RESUMING_LIMIT: usize = 64;

/// Limits two kinds of retry. A speculative attempt repeats a new request because a node is slow to
/// answer. A resuming request has lost a started attempt, and counts from its next plan request to
/// its next token.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// What is missing of a full balance.
    speculation_deficit: f64,
    resuming_count: usize,
    waiting_requests: VecDeque<RequestId>,
}

impl RetryBudget {
    pub fn record_new_request(&mut self) {
        self.speculation_deficit = (self.speculation_deficit - RETRY_SHARE).max(0.0);
    }

    pub fn can_speculate(&self) -> bool {
        self.speculation_deficit + 1.0 <= MAX_SPECULATION_BALANCE
    }

    pub fn record_speculation(&mut self) {
        self.speculation_deficit += 1.0;
    }

    pub fn queue_resumption(&mut self, id: RequestId) {
        self.waiting_requests.push_back(id);
    }

    /// Returns the next request that may resume, and counts it until [`Self::end_resumption`].
    pub fn start_resumption(&mut self, open_count: usize) -> Option<RequestId> {
        let limit = MIN_RESUMING_LIMIT.max((open_count as f64 * RETRY_SHARE) as usize);
        if self.resuming_count >= limit {
            return None;
        }
        let id = self.waiting_requests.pop_front()?;
        self.resuming_count += 1;
        Some(id)
    }

    pub fn end_resumption(&mut self) {
        self.resuming_count -= 1;
    }
}
