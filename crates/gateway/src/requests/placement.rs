//! From a plan request to a started attempt: hedging and reservations.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_model::extend_prompt;
use kvfleet_protocol::{
    AttemptId, Message, NodeId, OutputLimits, Plan, PlanReply, PlanRequest, RefusalReason,
    RejectionReason, RequestVersion, Reservation, Timestamp,
};
use smallvec::SmallVec;

use super::attempt::{Participant, Placement};
use super::request::{Admission, Phase, PromptState};
use super::{Failure, Refusal, RequestManager};

/// The wait when only excluded workers could serve: one that is merely slow may answer meanwhile.
const EXCLUSION_RETRY_DELAY: Duration = Duration::from_millis(6);
/// Attempts that follow each other without a backoff, which is also the limit before admission.
const MAX_IMMEDIATE_ATTEMPTS: u32 = 4;
/// The backoffs that double the wait for a plan or for reservations. It then exceeds the default
/// `worker_timeout`.
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
/// The least time-to-first-token budget of an admitted request that is planned again.
const RESUMED_FIRST_TOKEN_BUDGET: Duration = Duration::from_millis(500);
/// An overdue plan may use this share of the first-token budget. Its scheduler did not know how long
/// the request had waited, and may not have read the latest reports.
const OVERDUE_PLAN_BUDGET_SHARE: f64 = 0.92;
/// Added to the plan's `first_token_limit`, so that a live worker's own abort comes first.
const FIRST_TOKEN_SLACK: Duration = Duration::from_millis(250);

impl<C> RequestManager<C> {
    /// Starts the next attempt of a request that has no live one.
    pub(super) fn request_plan(&mut self, now: Timestamp, slot: usize) {
        match self.is_behind_flex_queue(slot) && !self.needs_flex_version(slot) {
            true => self.defer_flex_request(
                now,
                slot,
                Refusal::Scheduler(RefusalReason::NoSpareCapacity),
            ),
            false => self.send_plan_request(now, slot),
        }
    }

    pub(super) fn send_plan_request(&mut self, now: Timestamp, slot: usize) {
        self.check_epoch(slot);
        let targets = self.get_targets(slot);
        let has_preempted_answer = self.has_preempted_answer(slot);
        let request = &mut self.requests[slot];
        let submission = &request.submission;
        let prompt = if request.output.is_empty() {
            submission.prompt.clone()
        } else {
            let prompt =
                extend_prompt(&submission.prompt, &request.output, submission.block_tokens);
            Arc::new(prompt)
        };
        request.attempt.id.number += 1;
        request.attempt.is_awaiting_engine_report = false;
        request.attempt.offset = request.output.len() as u32;
        request.history.unplaced_attempt_count += 1;
        request.attempt.asked_at = now;
        let mut first_token_budget = (submission.arrived_at + targets.first_token) - now;
        first_token_budget = first_token_budget.saturating_sub(self.round_trip.predict_stall(now));
        // A flex request can always be deferred, so to a scheduler each of its attempts is a new request.
        let is_admitted = request.is_admitted() && !request.is_flex();
        if request.is_flex() {
            first_token_budget = targets.first_token;
        } else if is_admitted {
            first_token_budget = first_token_budget.max(RESUMED_FIRST_TOKEN_BUDGET);
        }
        let plan_request = PlanRequest {
            attempt: request.attempt.id,
            deployment: submission.deployment,
            tenant: submission.scope.tenant,
            salt: prompt.owner.scope.salt,
            deletion_epoch: prompt.owner.epoch,
            log_position: prompt.log_position.clone(),
            tenant_weight: self.tenant_weights.get(&submission.scope.tenant).copied(),
            priority: submission.priority,
            precedence: request.precedence,
            chain: prompt.chain.clone(),
            estimate_chain: match &request.prompt_state {
                PromptState::Exact { estimate_chain } => estimate_chain.clone(),
                PromptState::Estimated { .. } => None,
            },
            assumed_cached_blocks: match request.prompt_state {
                PromptState::Estimated {
                    cached_prefix: Some(prefix),
                } => Some(prefix.token_count / submission.block_tokens),
                _ => None,
            },
            prompt_tokens: prompt.get_token_count(submission.block_tokens),
            limits: submission
                .limits
                .subtract_tokens(request.attempt.offset)
                .apply_stop_condition(submission.has_stop_condition),
            cache_hints: prompt.cache_hints,
            first_token_budget,
            deadline_after: request.get_failure_time() - now,
            is_admitted,
            is_credited: is_admitted && request.history.started_attempt_count == 0,
            has_preempted_answer,
            round_trip: self.round_trip.get_mean(),
            excluded_workers: self.workers.get_excluded_workers().clone(),
            new_excluded_workers: None,
            busy_workers: request.history.avoided_workers.to_vec(),
            other_versions: Vec::from_iter(submission.other_versions.iter().map(|other| {
                RequestVersion {
                    deployment: other.deployment,
                    chain: other.prompt.chain.clone(),
                    prompt_tokens: other.prompt.get_token_count(other.block_tokens),
                }
            })),
        };
        request.attempt.placement = Some(Box::new(Placement {
            prompt,
            is_estimate: request.is_estimate(),
            plan_request: Arc::new(plan_request),
            asked_schedulers: SmallVec::new(),
            booking_schedulers: SmallVec::new(),
            has_timed_out: false,
            plan: None,
            reported_tokens: 0,
            progress: Vec::new(),
            is_counted: false,
        }));
        if !self.ask_next_scheduler(now, slot) {
            self.handle_refusal(now, slot, Refusal::Unavailable);
        }
    }

    /// Returns whether a scheduler was left to ask.
    pub(super) fn ask_next_scheduler(&mut self, now: Timestamp, slot: usize) -> bool {
        // With credit, a request can wait for a scheduler's stall to end. Retries only probe.
        let can_wait = match self.requests[slot].is_admitted() {
            true => self.requests[slot].attempt.id.number == 1,
            false => self.can_wait_on_credit(now, slot),
        };
        let link_timeout = (self.requests[slot].attempt.placement.as_mut()).and_then(|placement| {
            (self.schedulers).ask_next_scheduler(now, placement, can_wait, &mut self.commands)
        });
        if let Some(link_timeout) = link_timeout {
            // `round_trip` includes the workers' replies, whose delay must not postpone a hedge.
            let timeout_at = now + link_timeout.min(self.round_trip.get_reply_timeout());
            (self.requests).enter_phase(now, slot, Phase::Planning, timeout_at);
        }
        link_timeout.is_some()
    }

    /// Returns how long an admitted request waits for its plan or its reservations. The wait grows with
    /// `backoff_count`, because only a reply within it lets the estimate follow a long round trip.
    pub(super) fn get_attempt_reply_timeout(&self, backoff_count: u32) -> Duration {
        let factor = 1 << backoff_count.min(MAX_TIMEOUT_DOUBLINGS);
        self.round_trip.get_admitted_reply_timeout() * factor
    }

    /// Returns until when the request waits for a noisy scheduler instead of asking a standby, if it does.
    /// A new request takes its credit first, so that the wait cannot end in a refusal.
    fn extend_planning(&mut self, now: Timestamp, slot: usize) -> Option<Timestamp> {
        let request = &self.requests[slot];
        // Credit admits to the default version, which may lack the session's blocks.
        let needs_credit = !request.is_admitted();
        if needs_credit
            && !(request.submission.other_versions.is_empty() && self.can_wait_on_credit(now, slot))
        {
            return None;
        }
        let asked_at = request.attempt.asked_at;
        let times = [asked_at, asked_at + self.round_trip.get_reply_timeout()];
        let placement = request.attempt.placement.as_ref()?;
        let timeout_at = self
            .schedulers
            .extend_reply_timeout(now, times, placement)?;
        if needs_credit {
            self.charge_credit(now, slot);
        }
        Some(timeout_at)
    }

    pub(super) fn handle_planning_timeout(&mut self, now: Timestamp, slot: usize) {
        if self.requests[slot].attempt.is_resuming {
            return self.handle_resumption_timeout(now, slot);
        }
        if let Some(timeout_at) = self.extend_planning(now, slot) {
            return (self.requests).enter_phase(now, slot, Phase::Planning, timeout_at);
        }
        let request = &self.requests[slot];
        let is_admitted = request.is_admitted();
        // After an outage of nearby schedulers, a longer wait would only delay the next attempt.
        let backoff_count = match self.schedulers.has_distant_scheduler() {
            true => request.history.backoff_count,
            false => 0,
        };
        let reply_due_at = request.attempt.asked_at + self.get_attempt_reply_timeout(backoff_count);
        let attempt = &mut self.requests[slot].attempt;
        if let Some(placement) = &mut attempt.placement {
            placement.has_timed_out = true;
            (self.schedulers).record_overdue_replies(now, attempt.asked_at, placement);
        }
        if self.retry_budget.can_speculate() && self.ask_next_scheduler(now, slot) {
            self.retry_budget.record_speculation();
            self.counters.hedge_count += 1;
        } else if !is_admitted {
            (self.requests).enter_phase(now, slot, Phase::Planning, Timestamp::MAX);
        } else if now < reply_due_at {
            (self.requests).enter_phase(now, slot, Phase::Planning, reply_due_at);
        } else {
            self.handle_refusal(now, slot, Refusal::Unavailable);
        }
    }

    pub(super) fn handle_plan_reply(
        &mut self,
        now: Timestamp,
        scheduler: NodeId,
        reply: PlanReply,
    ) {
        // The booking behind a reply that comes too late has already been cancelled.
        let Some(slot) = self.requests.find_attempt(reply.attempt, Phase::Planning) else {
            return;
        };
        let request = &mut self.requests[slot];
        let is_admitted = request.is_admitted();
        let Some(placement) = &mut request.attempt.placement else {
            return;
        };
        // The wait of a resumption does not predict that of a new request.
        let is_sample = !request.attempt.is_resuming;
        let is_overdue =
            is_sample && now - request.attempt.asked_at > self.round_trip.get_reply_timeout();
        if is_sample && placement.asked_schedulers.first() == Some(&scheduler) {
            self.round_trip.add_sample(now - request.attempt.asked_at);
            if placement.has_timed_out
                && !is_admitted
                && reply.result != Err(RefusalReason::Unavailable)
            {
                self.schedulers.discount_overdue_reply(scheduler);
            }
        }
        placement.booking_schedulers.retain(|id| *id != scheduler);
        let budget = placement.plan_request.first_token_budget;
        if is_overdue {
            (self.round_trip).record_stall(now, now - request.attempt.asked_at, budget);
        }
        let narrow_fits = budget.mul_f64(OVERDUE_PLAN_BUDGET_SHARE)..budget;
        if !matches!(reply.result, Err(RefusalReason::Unavailable)) {
            let asked = &placement.plan_request;
            self.client_retries.end_outage(asked.deployment);
            if !asked.is_admitted
                && let Some(credit) = self.credits.get_mut(&asked.deployment)
            {
                credit.record_decision(asked.tenant, asked.precedence, reply.result.is_err());
            }
        }
        // These two refusals precede the choice of a version.
        if !matches!(
            reply.result,
            Err(RefusalReason::Unavailable | RefusalReason::SchedulerOverload)
        ) {
            request.history.decided_version = Some(reply.deployment);
        }
        let is_flex = request.submission.service_tier.is_flex();
        match reply.result {
            Ok(plan)
                if is_overdue
                    && !is_flex
                    && !is_admitted
                    && narrow_fits.contains(&plan.predicted_first_token_after) =>
            {
                placement.booking_schedulers.push(scheduler);
                self.refuse_request(
                    now,
                    slot,
                    Refusal::Scheduler(RefusalReason::PrefillOverload),
                );
            }
            Ok(plan) => {
                self.schedulers
                    .cancel_bookings(placement, &mut self.commands);
                placement.booking_schedulers.push(scheduler);
                if !self.accept_version(slot, reply.deployment) {
                    return self.retry_placement(now, slot);
                }
                if self.needs_flex_version(slot) {
                    self.requests[slot].flex_version = Some(reply.deployment);
                    if self.is_behind_flex_queue(slot) {
                        let refusal = Refusal::Scheduler(RefusalReason::NoSpareCapacity);
                        return self.defer_flex_request(now, slot, refusal);
                    }
                }
                self.settle_credit(slot);
                self.end_resumption_planning(slot);
                if self.charge_rate_limits(now, slot, Some(plan.cached_blocks)) {
                    if is_flex {
                        self.record_flex_decision(now, slot, None, reply.flex_hints);
                    }
                    self.reserve_workers(now, slot, plan);
                }
            }
            Err(RefusalReason::Unavailable) => {
                let is_reply_expected = !placement.booking_schedulers.is_empty();
                if !self.ask_next_scheduler(now, slot) && !is_reply_expected {
                    self.handle_refusal(now, slot, Refusal::Unavailable);
                }
            }
            Err(reason) if is_flex => {
                self.record_flex_decision(now, slot, Some(reason), reply.flex_hints);
                self.handle_refusal(now, slot, Refusal::Scheduler(reason));
            }
            // The scheduler did not know that the request has been admitted on credit since.
            Err(_) if is_admitted && !placement.plan_request.is_admitted => {
                self.abandon_attempt(now, slot);
                self.request_plan(now, slot);
            }
            Err(reason) => match reply.retry_after_ms.filter(|_| !is_admitted) {
                Some(milliseconds) => {
                    self.client_retries
                        .record_shedding(now, &request.submission);
                    let forecast = Duration::from_millis(milliseconds.get().into());
                    self.refuse_with_forecast(now, slot, Refusal::Scheduler(reason), forecast);
                }
                None => self.handle_refusal(now, slot, Refusal::Scheduler(reason)),
            },
        }
    }

    fn reserve_workers(&mut self, now: Timestamp, slot: usize, plan: Arc<Plan>) {
        let assignments = std::iter::once(&plan.decode).chain(&plan.prefill);
        let workers = assignments.map(|assignment| assignment.worker);
        let unusable_worker = workers
            .clone()
            .find(|&worker| !self.workers.is_usable(worker));
        let request = &mut self.requests[slot];
        request.set_has_had_plan(true);
        let deadline_after = request.get_failure_time() - now;
        let Some(placement) = &mut request.attempt.placement else {
            return;
        };
        if let Some(worker) = unusable_worker {
            return self.replace_plan(now, slot, &[worker]);
        }
        placement.plan = Some(plan.clone());
        request.attempt.asked_at = now;
        let reservation = Reservation {
            attempt: request.attempt.id,
            deployment: placement.plan_request.deployment,
            tenant: placement.plan_request.tenant,
            prompt: placement.prompt.clone(),
            plan: plan.clone(),
            limits: OutputLimits {
                ignore_eos: request.submission.limits.ignore_eos,
                ..placement.plan_request.limits
            },
            has_stop_condition: request.submission.has_stop_condition,
            deadline_after,
            // A worker would count the assumed blocks as work, since their keys are random.
            is_admitted: placement.plan_request.assumed_cached_blocks.is_some()
                || request.is_admitted(),
        };
        let timeout_at = if request.is_admitted() {
            let backoff_count = request.history.backoff_count;
            now + self.get_attempt_reply_timeout(backoff_count)
        } else {
            now + self.round_trip.get_reply_timeout()
        };
        for worker in workers {
            self.requests[slot].attempt.participants.push(Participant {
                worker,
                is_pending: true,
            });
            self.workers.attach_request(now, worker, slot);
            self.send_to_worker(now, worker, Message::Reserve(Box::new(reservation.clone())));
        }
        self.requests
            .enter_phase(now, slot, Phase::Reserving, timeout_at);
    }

    pub(super) fn handle_reservation_timeout(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        if self.workers.is_fleet_silent(request.attempt.asked_at) {
            // Other workers would reply no sooner, and excluding them all would refuse every request.
            let timeout_at = now + self.round_trip.get_admitted_reply_timeout();
            return (self.requests).enter_phase(now, slot, Phase::Reserving, timeout_at);
        }
        let is_speculative = !request.is_admitted();
        let has_other_workers =
            self.workers.get_responsive_count() > request.attempt.participants.len();
        if is_speculative && !(has_other_workers && self.retry_budget.can_replace_plan()) {
            return (self.requests).enter_phase(now, slot, Phase::Reserving, Timestamp::MAX);
        }
        let pending = request
            .attempt
            .participants
            .iter()
            .filter(|entry| entry.is_pending);
        let late_workers = Vec::from_iter(pending.map(|entry| entry.worker));
        for &worker in &late_workers {
            self.counters.failed_reservation_count += 1;
            self.workers.mark_overdue(worker);
        }
        if is_speculative {
            self.retry_budget.record_speculation();
        }
        match self.has_time_to_retry(now, slot) {
            true => self.replace_plan(now, slot, &late_workers),
            false => (self.requests).enter_phase(now, slot, Phase::Reserving, Timestamp::MAX),
        }
    }

    /// Replaces a plan whose `workers` are excluded. A new request names them as busy too, so that
    /// the scheduler does not count its demand again.
    fn replace_plan(&mut self, now: Timestamp, slot: usize, workers: &[NodeId]) {
        let request = &mut self.requests[slot];
        if !request.is_admitted() {
            request.history.avoided_workers.extend(workers);
        }
        self.retry_placement(now, slot);
    }

    /// Returns whether a new attempt could be placed before the request's cutoff or deadline.
    fn has_time_to_retry(&self, start_at: Timestamp, slot: usize) -> bool {
        start_at + self.round_trip.get_placement_time() <= self.requests[slot].get_expiry_time()
    }

    pub(super) fn handle_reserve_reply(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        result: Result<(), RejectionReason>,
    ) {
        self.workers.record_reservation_reply(now, worker);
        let Some(slot) = self.requests.find_attempt(attempt, Phase::Reserving) else {
            return;
        };
        let request = &mut self.requests[slot];
        let Some(index) = request.attempt.find_participant(worker) else {
            return;
        };
        request.attempt.participants[index].is_pending = false;
        if result == Err(RejectionReason::ObsoleteEpoch) {
            self.assign_random_epoch(slot);
            self.retry_placement(now, slot);
        } else if result == Err(RejectionReason::UnsupportedSampling) && request.output.is_empty() {
            let cause = "`min_p` and `logit_bias` are not supported with speculative decoding";
            self.fail_request(now, slot, Failure::EngineRejected(cause.into()));
        } else if let Err(reason) = result {
            tracing::debug!(request_id = %attempt.request, %worker, ?reason, "reservation rejected");
            self.counters.failed_reservation_count += 1;
            request.history.avoided_workers.push(worker);
            if let Admission::Pending { refusal, .. } = &mut request.admission {
                *refusal = Refusal::WorkersBusy;
            }
            // Waiting for a busy worker does not count as being without workers.
            if matches!(
                reason,
                RejectionReason::OutOfMemory | RejectionReason::WouldBeLate
            ) {
                request.history.unplaced_since = now;
            }
            self.retry_placement(now, slot);
        } else if now >= request.get_failure_time() {
            self.handle_request_timer(now, slot);
        } else if !request.attempt.has_pending_participant() {
            request.lease.reservation_round_trip = now - request.attempt.asked_at;
            self.round_trip.add_sample(now - request.attempt.asked_at);
            if !self.wait_for_rate_receipt(now, slot) {
                self.finish_reservation(now, slot);
            }
        }
    }

    /// Every worker has accepted the attempt.
    pub(super) fn finish_reservation(&mut self, now: Timestamp, slot: usize) {
        self.admit_request(now, slot);
        self.record_resumption_placement(now, slot);
        if self.requests[slot].is_estimate() || self.requests[slot].is_held {
            self.hold_estimate(now, slot);
        } else if self.requests[slot].has_obsolete_estimate() {
            self.replace_estimate(now, slot);
        } else {
            self.start_attempt(now, slot);
        }
    }

    pub(super) fn start_attempt(&mut self, now: Timestamp, slot: usize) {
        if self.defer_start_for_claim(now, slot) {
            return;
        }
        let request = &mut self.requests[slot];
        let (attempt, deployment) = (request.attempt.id, request.submission.deployment);
        let Some(placement) = &mut request.attempt.placement else {
            return;
        };
        let Some(plan) = placement.plan.clone() else {
            return;
        };
        if !request.output.is_empty() {
            let token_count = placement.count_planned_tokens(request.submission.block_tokens);
            self.counters.resumed_prefill_tokens += u64::from(token_count);
        }
        request.history.started_attempt_count += 1;
        request.history.starts_without_token += 1;
        for index in 0..request.attempt.participants.len() {
            let participant = &mut self.requests[slot].attempt.participants[index];
            participant.is_pending = index > 0;
            let worker = participant.worker;
            self.send_to_worker(now, worker, Message::Start(attempt, deployment));
        }
        self.open_lease(now, slot, false);
        self.announce_cache_usage(slot);
        if let Some(placement) = &mut self.requests[slot].attempt.placement {
            (self.schedulers).announce_plan(now, placement, &plan, &mut self.commands);
        }
        let timeout_at = now + plan.first_token_limit + FIRST_TOKEN_SLACK;
        self.requests
            .enter_phase(now, slot, Phase::Prefilling, timeout_at);
    }

    /// Frees all that the live attempt holds on schedulers and workers.
    pub(super) fn abandon_attempt(&mut self, now: Timestamp, slot: usize) {
        self.leave_flex_queue(slot);
        if let Some(mut placement) = self.requests[slot].attempt.placement.take() {
            self.schedulers
                .cancel_bookings(&mut placement, &mut self.commands);
        }
        self.release_participants(now, slot, 0);
        self.end_resumption(slot);
        self.requests[slot].phase = Phase::Waiting;
    }

    pub(super) fn release_participants(&mut self, now: Timestamp, slot: usize, kept_count: usize) {
        let attempt = self.requests[slot].attempt.id;
        while self.requests[slot].attempt.participants.len() > kept_count
            && let Some(Participant { worker, .. }) = self.requests[slot].attempt.participants.pop()
        {
            self.send_to_worker(now, worker, Message::Release(attempt));
            self.workers
                .detach_request(worker, slot, &mut self.commands);
        }
    }

    /// Replaces an attempt whose workers did not all accept.
    pub(super) fn retry_placement(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        if request.history.unplaced_attempt_count >= MAX_IMMEDIATE_ATTEMPTS {
            return self.handle_refusal(now, slot, request.get_refusal());
        }
        let is_at_cutoff = !request.is_admitted() && !self.has_time_to_retry(now, slot);
        self.abandon_attempt(now, slot);
        match is_at_cutoff {
            true => self.handle_cutoff(now, slot),
            false => self.start_next_attempt(now, slot),
        }
    }

    /// Ends an attempt that got no workers. Only an admitted request outlives a final refusal.
    fn handle_refusal(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        let request = &self.requests[slot];
        let retry_at = now + EXCLUSION_RETRY_DELAY;
        if request.is_flex()
            && refusal.is_overload()
            && refusal != Refusal::Scheduler(RefusalReason::DeadlineTooShort)
        {
            self.defer_flex_request(now, slot, refusal);
        } else if request.is_admitted() {
            self.retry_after_refusal(now, slot, refusal);
        } else if refusal != Refusal::Unavailable {
            self.refuse_request(now, slot, refusal);
        } else if request.get_refusal() != Refusal::WorkersBusy && self.workers.has_slow_worker(now)
        {
            self.abandon_attempt(now, slot);
            self.requests[slot].history.avoided_workers.clear();
            self.requests[slot].set_has_had_plan(false);
            match self.has_time_to_retry(retry_at, slot) {
                true => (self.requests).enter_phase(now, slot, Phase::Waiting, retry_at),
                false => self.handle_cutoff(now, slot),
            }
        } else {
            // A scheduler also finds no worker once every candidate has rejected the request.
            self.refuse_request(now, slot, request.get_refusal());
        }
    }
}
