//! The outcomes that a gateway reports to the schedulers, for their live page.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, LatencyTargets, Timestamp, TrafficSummary};

use super::request::Request;
use super::table::QueuedEvent;
use super::{Failure, Refusal, RequestManager};

/// The longest time from an outcome to the summary that has it.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// A request with a longer gap between two chunks is not good.
const MAX_GOOD_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OutcomeSummary {
    summaries: BTreeMap<DeploymentId, TrafficSummary>,
    /// `None` while `summaries` is empty.
    due_at: Option<Timestamp>,
    /// Since the gateway's start, for the deployments that schedulers list.
    refused_counts: BTreeMap<DeploymentId, u64>,
}

impl<C> RequestManager<C> {
    pub(super) fn summarize_outcome(&mut self, now: Timestamp, slot: usize, event: &QueuedEvent) {
        let request = &self.requests[slot];
        match event {
            // The summary is of the latency targets, and the request has none.
            _ if request.is_flex() => {}
            QueuedEvent::Completed(..) => {
                let targets = self.get_targets(slot);
                self.summary.record_completion(now, request, targets);
            }
            // The client has caused these.
            QueuedEvent::Failed(Failure::Superseded | Failure::Revoked)
            | QueuedEvent::Refused(Refusal::RateLimit(_), _) => {}
            QueuedEvent::Failed(_) => {
                (self.summary).record_failure(now, request.submission.deployment)
            }
            QueuedEvent::Refused(..) => {
                let deployment = (request.history.decided_version)
                    .unwrap_or_else(|| self.select_default_version(slot));
                let counts = &mut self.summary.refused_counts;
                if !counts.contains_key(&deployment) {
                    counts.retain(|id, _| self.deployment_ids.contains(id));
                }
                *counts.entry(deployment).or_default() += 1;
            }
            _ => {}
        }
    }

    /// Returns the value of [`kvfleet_protocol::GatewayReport::refused_counts_by_deployment`].
    pub fn get_refused_counts(&self) -> &BTreeMap<DeploymentId, u64> {
        &self.summary.refused_counts
    }
}

impl OutcomeSummary {
    fn record_completion<C>(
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

    fn record_failure(&mut self, now: Timestamp, deployment: DeploymentId) {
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
