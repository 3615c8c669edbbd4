//! The outcomes that a gateway reports to the schedulers, for their live page.

use std::time::Duration;

use kvfleet_config::RequestsConfig;
use kvfleet_protocol::{Timestamp, TrafficSummary};

use super::request::Request;

/// The longest time from an outcome to the summary that has it.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// A request with a longer gap between two chunks is not good.
const MAX_GOOD_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OutcomeSummary {
    summary: TrafficSummary,
    /// `None` while `summary` is empty.
    due_at: Option<Timestamp>,
}

impl OutcomeSummary {
    pub fn record_completion<C>(
        &mut self,
        now: Timestamp,
        request: &Request<C>,
        targets: &RequestsConfig,
        block_tokens: u32,
    ) {
        let first_token_after = request.delivery.first_at - request.submission.arrived_at;
        let interval_count = request.output.len() as u32 - 1;
        let is_good = first_token_after <= targets.first_token_target
            && request.delivery.last_at - request.delivery.first_at
                <= targets.token_interval_target * interval_count
            && request.delivery.max_gap <= MAX_GOOD_GAP;
        self.summary.record_first_token(first_token_after);
        self.summary.record_completion(
            request.submission.prompt.get_token_count(block_tokens),
            request.get_cached_tokens(block_tokens),
            is_good,
        );
        self.due_at.get_or_insert(now + SUMMARY_INTERVAL);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.due_at
    }

    pub fn take_due_summary(&mut self, now: Timestamp) -> Option<TrafficSummary> {
        self.due_at.take_if(|due_at| *due_at <= now)?;
        Some(std::mem::take(&mut self.summary))
    }
}
