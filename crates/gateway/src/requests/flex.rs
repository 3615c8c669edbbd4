//! A flex request without workers: its admission to a [`super::flex_queue::FlexQueue`], and its turns.

use std::time::Duration;

use kvfleet_protocol::{FlexHints, RefusalReason, StreamKey, Timestamp};

use super::flex_queue::{QueueEntry, QueueKey};
use super::request::{Phase, Request};
use super::{Failure, Refusal, RequestManager};

/// A request is admitted if it is predicted to wait for at most this part of its timeout. It fails if it has
/// not started when only this part is left, so the spare capacity can fall to a third without a failure.
const TIMEOUT_DIVISOR: u32 = 4;
/// Waiting flex requests take at most this part of `gateway.max_connections`. Their tenants share half of it,
/// which leaves room for further tenants.
pub(super) const CONNECTION_DIVISOR: usize = 4;

impl<C> Request<C> {
    pub fn is_flex(&self) -> bool {
        self.submission.service_tier.is_flex()
    }

    fn get_queue_key(&self) -> QueueKey {
        QueueKey {
            is_new: self.history.started_attempt_count == 0,
            priority: self.submission.priority,
            arrived_at: self.submission.arrived_at,
            id: self.submission.id,
        }
    }
}

impl<C> RequestManager<C> {
    fn create_queue_entry(&self, slot: usize) -> QueueEntry {
        let submission = &self.requests[slot].submission;
        let (tenant, chain) = (submission.scope.tenant, &submission.prompt.chain);
        QueueEntry {
            tenant,
            weight: self
                .tenant_weights
                .get(&tenant)
                .map_or(1, |weight| weight.get())
                .into(),
            tokens: submission.count_prompt_tokens().into(),
            prefix: (chain.len().checked_ilog2())
                .map(|bits| chain[(1 << bits) - 1].to_head_fingerprint()),
        }
    }

    /// Returns whether the request is a flex request that must not overtake waiting ones.
    pub(super) fn is_behind_flex_queue(&self, slot: usize) -> bool {
        self.requests[slot].is_flex()
            && (self.requests[slot].is_admitted() || self.is_ready())
            && (self.flex_queues.get(&self.select_default_version(slot)))
                .is_some_and(|queue| !queue.is_empty())
    }

    /// Returns whether only a scheduler can tell which version's queue the request belongs in.
    pub(super) fn needs_flex_version(&self, slot: usize) -> bool {
        let request = &self.requests[slot];
        request.is_flex()
            && !request.submission.other_versions.is_empty()
            && request.flex_version.is_none()
    }

    /// Returns [`kvfleet_protocol::PlanRequest::has_preempted_answer`].
    pub(super) fn has_preempted_answer(&self, slot: usize) -> bool {
        let request = &self.requests[slot];
        request.is_flex()
            && request.is_admitted()
            && (request.history.started_attempt_count > 0
                || (self.flex_queues.get(&request.submission.deployment))
                    .is_some_and(|queue| queue.has_preempted_request()))
    }

    /// Queues a flex request that got no workers for `refusal`, or refuses a new one if the queue is too long.
    pub(super) fn defer_flex_request(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        self.abandon_attempt(now, slot);
        let is_too_long = refusal == Refusal::Scheduler(RefusalReason::DecodeOverload);
        if !self.requests[slot].is_admitted() {
            let deployment = self.select_default_version(slot);
            self.requests[slot].submission.select_version(deployment);
            if is_too_long || !self.has_flex_capacity(now, slot) {
                return self.refuse_request(
                    now,
                    slot,
                    Refusal::Scheduler(RefusalReason::NoSpareCapacity),
                );
            }
            if !self.charge_rate_limits(now, slot, None) {
                return;
            }
            self.admit_request(now, slot);
        }
        if is_too_long {
            // A shorter request may fit, so this one leaves the queue for its backoff.
            return self.retry_after_refusal(now, slot, refusal);
        }
        let entry = self.create_queue_entry(slot);
        let request = &mut self.requests[slot];
        request.history.avoided_workers.clear();
        request.history.unplaced_attempt_count = 0;
        let (key, submission) = (request.get_queue_key(), &request.submission);
        let queue = self.flex_queues.entry(submission.deployment).or_default();
        queue.insert(now, entry, key);
        let latest_start_at = match key.is_new {
            true => request.get_failure_time() - submission.timeout / TIMEOUT_DIVISOR,
            false => Timestamp::MAX,
        };
        (self.requests).enter_phase(now, slot, Phase::Deferred, latest_start_at);
    }

    /// Returns an admitted flex request to its queue, where its tenant gets no turn for `duration`.
    pub(super) fn pause_flex_tenant(&mut self, now: Timestamp, slot: usize, duration: Duration) {
        let refusal = Refusal::Scheduler(RefusalReason::NoSpareCapacity);
        self.defer_flex_request(now, slot, refusal);
        let submission = &self.requests[slot].submission;
        let queue = self.flex_queues.entry(submission.deployment).or_default();
        queue.pause_tenant(now, submission.scope.tenant, duration);
    }

    /// Fails the waiting request of `stream`, if this gateway has it. It has no lease that a fence could end.
    pub(super) fn revoke_waiting_request(&mut self, now: Timestamp, stream: StreamKey) {
        let slot = (self.flex_queues.values().flat_map(|queue| queue.iter_ids()))
            .filter_map(|id| self.requests.find_slot(id))
            .find(|&slot| self.requests[slot].get_stream() == Some(stream));
        if let Some(slot) = slot {
            self.fail_request(now, slot, Failure::Revoked);
        }
    }

    pub(super) fn count_waiting_flex_requests(&self) -> usize {
        self.flex_queues
            .values()
            .map(|queue| queue.count_requests())
            .sum()
    }

    fn has_flex_capacity(&self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        let submission = &request.submission;
        // Credit is this gateway's share of the capacity that is idle within half of the first-token target.
        let credit_tokens = (self.credits.get(&submission.deployment))
            .map_or(0, |credit| credit.get_granted_tokens());
        let prior_rate =
            2.0 * credit_tokens as f64 / self.get_targets(slot).first_token.as_secs_f64();
        now < request.get_failure_time() - submission.timeout / TIMEOUT_DIVISOR
            && self.count_waiting_flex_requests() < self.max_waiting_flex_requests
            && (self.flex_queues.get(&submission.deployment)).is_none_or(|queue| {
                queue.has_capacity(
                    self.create_queue_entry(slot),
                    submission.priority,
                    submission.timeout / TIMEOUT_DIVISOR,
                    self.max_waiting_flex_requests / 2,
                    prior_rate,
                )
            })
    }

    pub(super) fn leave_flex_queue(&mut self, slot: usize) {
        let request = &self.requests[slot];
        if request.phase == Phase::Deferred
            && let Some(queue) = self.flex_queues.get_mut(&request.submission.deployment)
        {
            queue.remove(request.submission.scope.tenant, request.get_queue_key());
        }
    }

    /// A scheduler has planned the flex request, or has refused it for `refusal_reason`.
    pub(super) fn record_flex_decision(
        &mut self,
        now: Timestamp,
        slot: usize,
        refusal_reason: Option<RefusalReason>,
        hints: FlexHints,
    ) {
        // Such a request has had no turn in a queue.
        if refusal_reason.is_some() && !self.requests[slot].submission.other_versions.is_empty() {
            self.requests[slot].flex_version = hints.session_deployment;
            return;
        }
        let (request, entry) = (&self.requests[slot], self.create_queue_entry(slot));
        if let Some(queue) = self.flex_queues.get_mut(&request.submission.deployment) {
            queue.decided_at = now;
            match refusal_reason {
                None => queue.record_plan(now, entry, request.get_queue_key()),
                Some(RefusalReason::NoSpareCapacity) => {
                    queue.record_refusal(now, entry.tokens, hints.max_prompt_tokens)
                }
                Some(RefusalReason::OverFairShare) => {
                    queue.pause_tenant(now, entry.tenant, Duration::ZERO)
                }
                Some(_) => {}
            }
        }
    }

    #[inline]
    pub(super) fn start_flex_turns(&mut self, now: Timestamp) {
        while let Some((id, decided_at)) = (self.flex_queues.values_mut())
            .find_map(|queue| Some((queue.take_turn(now)?, queue.decided_at)))
        {
            let slot = self
                .requests
                .find_slot(id)
                .expect("a request leaves its queue when it ends");
            self.abandon_attempt(now, slot);
            // Its wait counts towards the recovery timeout only while no scheduler decides.
            let history = &mut self.requests[slot].history;
            history.unplaced_since = history.unplaced_since.max(decided_at);
            self.send_plan_request(now, slot);
        }
    }
}
