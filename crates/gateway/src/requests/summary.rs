//! The outcomes that a gateway reports to the schedulers, for their live page.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, LatencyTargets, Timestamp, TrafficSummary};

use super::request::Request;

/// The longest time from an outcome to the summary that has it.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// A request with a longer gap between two chunks is not good.
const MAX_GOOD_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OutcomeSummary {
    summaries: BTreeMap<DeploymentId, TrafficSummary>,
    /// `None` while `summaries` is empty.
    due_at: Option<Timestamp>,
}

impl OutcomeSummary {
    pub fn record_completion<C>(
        &mut self,
        now: Timestamp,
        request: &Request<C>,
        targets: LatencyTargets,
    ) {
        let first_token_after = request.delivery.first_at - request.submission.arrived_at;
        let interval_count = request.output.len().saturating_sub(1) as u32;
        let is_good = first_token_after <= targets.first_token
            && request.delivery.last_at - request.delivery.first_at
                <= targets.token_interval * interval_count
            && request.delivery.max_gap <= MAX_GOOD_GAP;
        let summary = self.get_summary_mut(now, request.submission.deployment);
        summary.record_first_token(first_token_after);
        summary.record_completion(
            request.submission.count_prompt_tokens(),
            request.get_cached_tokens(),
            is_good,
        );
    }

    pub fn record_failure(&mut self, now: Timestamp, deployment: DeploymentId) {
        self.get_summary_mut(now, deployment).failed_count += 1;
    }

    fn get_summary_mut(&mut self, now: Timestamp, deployment: DeploymentId) -> &mut TrafficSummary {
        self.due_at.get_or_insert(now + SUMMARY_INTERVAL);
        let summary = self.summaries.entry(deployment).or_default();
        summary.deployment = deployment;
        summary
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.due_at
    }

    pub fn take_due_summary(&mut self, now: Timestamp) -> Option<TrafficSummary> {
        self.due_at.filter(|&due_at| due_at <= now)?;
        let (_, summary) = self.summaries.pop_first()?;
        self.due_at.take_if(|_| self.summaries.is_empty());
        Some(summary)
    }
}
