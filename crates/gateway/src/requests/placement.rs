//! From a plan request to a started attempt: hedging, reservations, admission and retries.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_model::extend_prompt;
use kvfleet_protocol::{
    AttemptId, Message, NodeId, Plan, PlanReply, PlanRequest, RefusalReason, RejectionReason,
    Reservation, Timestamp,
};
use smallvec::SmallVec;

use super::request::{Participant, Phase, Placement};
use super::retry::RetryCause;
use super::{Failure, QueuedEvent, Refusal, RequestManager};

/// The wait when only excluded workers could serve: one that is merely slow may answer meanwhile.
const EXCLUSION_RETRY_DELAY: Duration = Duration::from_millis(6);
/// The wait for the last scheduler or for the workers, for a request that is already admitted.
const RESUMED_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// Attempts that follow each other without a backoff, which is also the limit before admission.
const MAX_IMMEDIATE_ATTEMPTS: u32 = 4;
/// How long an admitted request may stay without workers.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time-to-first-token budget of an admitted request that is planned again.
const RESUMED_FIRST_TOKEN_BUDGET: Duration = Duration::from_millis(500);
/// Added to the plan's `first_token_limit`, so that a live worker's own abort comes first.
const FIRST_TOKEN_SLACK: Duration = Duration::from_millis(250);

impl<C> RequestManager<C> {
    /// Starts the next attempt of a request that has no live one.
    pub(super) fn request_plan(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        let submission = &request.submission;
        let prompt = if request.output.is_empty() {
            submission.prompt.clone()
        } else {
            let prompt = extend_prompt(&submission.prompt, &request.output, self.block_tokens);
            Arc::new(prompt)
        };
        request.attempt.number += 1;
        request.attempt_offset = request.output.len() as u32;
        request.unplaced_attempt_count += 1;
        request.asked_at = now;
        let mut first_token_budget = (submission.arrived_at + self.config.first_token_target) - now;
        if request.is_admitted {
            first_token_budget = first_token_budget.max(RESUMED_FIRST_TOKEN_BUDGET);
        }
        let plan_request = PlanRequest {
            attempt: request.attempt,
            tenant: submission.tenant,
            salt: prompt.owner.scope.salt,
            deletion_epoch: prompt.owner.epoch,
            priority: submission.priority,
            chain: prompt.chain.clone(),
            prompt_tokens: prompt.get_token_count(self.block_tokens),
            limits: submission.limits.subtract_tokens(request.attempt_offset),
            first_token_budget,
            deadline_after: request.get_failure_time() - now,
            is_resumed: request.is_admitted,
            is_credited: false,
            round_trip: self.round_trip.get_mean(),
            excluded_workers: self.excluded_workers.clone(),
            busy_workers: request.busy_workers.to_vec(),
        };
        request.placement = Some(Box::new(Placement {
            prompt,
            is_estimate: request.is_estimate,
            plan_request: Arc::new(plan_request),
            asked_schedulers: SmallVec::new(),
            booking_schedulers: SmallVec::new(),
            plan: None,
        }));
        if !self.ask_next_scheduler(now, slot) {
            self.handle_refusal(now, slot, Refusal::Unavailable);
        }
    }

    /// Returns whether a scheduler was left to ask.
    fn ask_next_scheduler(&mut self, now: Timestamp, slot: usize) -> bool {
        let Some(placement) = &mut self.requests[slot].placement else {
            return false;
        };
        let Some(scheduler) = self.schedulers.select(now, &placement.asked_schedulers) else {
            return false;
        };
        if let Some(link) = self.schedulers.get_mut(scheduler) {
            link.last_asked_at = now;
        }
        placement.asked_schedulers.push(scheduler);
        placement.booking_schedulers.push(scheduler);
        let message = Message::PlanRequest(placement.plan_request.clone());
        self.send_to_scheduler(scheduler, message);
        self.enter_phase(
            now,
            slot,
            Phase::Planning,
            now + self.round_trip.get_reply_timeout(),
        );
        true
    }

    pub(super) fn handle_planning_timeout(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        let (is_admitted, asked_at) = (request.is_admitted, request.asked_at);
        if let Some(placement) = &request.placement {
            for &scheduler in &placement.booking_schedulers {
                if let Some(link) = self.schedulers.get_mut(scheduler) {
                    link.reply_overdue_since.get_or_insert(now);
                }
            }
        }
        let reply_due_at = asked_at + RESUMED_REPLY_TIMEOUT;
        if self.ask_next_scheduler(now, slot) {
            self.counters.hedge_count += 1;
        } else if !is_admitted {
            self.enter_phase(now, slot, Phase::Planning, Timestamp::MAX);
        } else if now < reply_due_at {
            self.enter_phase(now, slot, Phase::Planning, reply_due_at);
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
        let Some(slot) = self.find_attempt(reply.attempt, Phase::Planning) else {
            return;
        };
        let request = &mut self.requests[slot];
        let Some(placement) = &mut request.placement else {
            return;
        };
        if placement.asked_schedulers.first() == Some(&scheduler) {
            self.round_trip.add_sample(now - request.asked_at);
        }
        placement.booking_schedulers.retain(|id| *id != scheduler);
        match reply.result {
            Ok(plan) => {
                self.cancel_bookings(slot);
                self.reserve_workers(now, slot, scheduler, plan);
            }
            Err(RefusalReason::Unavailable) => {
                let is_reply_expected = !placement.booking_schedulers.is_empty();
                if !self.ask_next_scheduler(now, slot) && !is_reply_expected {
                    self.handle_refusal(now, slot, Refusal::Unavailable);
                }
            }
            Err(reason) => self.handle_refusal(now, slot, Refusal::Scheduler(reason)),
        }
    }

    /// A scheduler never sheds an admitted request, so on the small side of a partition it queues
    /// them all on a few workers, where they would stay after healing. Such a request waits here
    /// instead, and accepts a slower plan the longer it has waited.
    fn is_plan_too_slow(&self, now: Timestamp, slot: usize, plan: &Plan) -> bool {
        let request = &self.requests[slot];
        let waited = now - request.unplaced_since;
        !request.output.is_empty()
            && waited < RECOVERY_TIMEOUT
            && plan.predicted_first_token_after > self.config.first_token_target + waited / 4
    }

    fn reserve_workers(&mut self, now: Timestamp, slot: usize, scheduler: NodeId, plan: Arc<Plan>) {
        let assignments = std::iter::once(&plan.decode).chain(&plan.prefill);
        let workers = assignments.map(|assignment| assignment.worker);
        let is_usable = workers.clone().all(|worker| self.is_worker_usable(worker));
        let is_too_slow = self.is_plan_too_slow(now, slot, &plan);
        let request = &mut self.requests[slot];
        let deadline_after = request.get_failure_time() - now;
        let Some(placement) = &mut request.placement else {
            return;
        };
        placement.booking_schedulers.push(scheduler);
        if is_too_slow {
            return self.handle_refusal(now, slot, Refusal::WorkersBusy);
        }
        if !is_usable {
            return self.retry_placement(now, slot);
        }
        placement.plan = Some(plan.clone());
        request.asked_at = now;
        let reservation = Reservation {
            attempt: request.attempt,
            tenant: placement.plan_request.tenant,
            prompt: placement.prompt.clone(),
            plan: plan.clone(),
            limits: placement.plan_request.limits,
            deadline_after,
            is_resumed: request.is_admitted,
        };
        let timeout_at = if request.is_admitted {
            now + RESUMED_REPLY_TIMEOUT
        } else {
            now + self.round_trip.get_reply_timeout()
        };
        for worker in workers {
            self.requests[slot].participants.push(Participant {
                worker,
                is_pending: true,
            });
            self.attach_worker(now, worker, slot);
            self.send_to_worker(now, worker, Message::Reserve(Box::new(reservation.clone())));
        }
        self.enter_phase(now, slot, Phase::Reserving, timeout_at);
    }

    pub(super) fn handle_reservation_timeout(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        let is_too_late_to_retry =
            now + self.round_trip.get_placement_time() > request.get_expiry_time();
        let pending = request.participants.iter().filter(|entry| entry.is_pending);
        for worker in pending.map(|entry| entry.worker).collect::<Vec<_>>() {
            self.counters.failed_reservation_count += 1;
            self.set_excluded(worker, true);
        }
        if is_too_late_to_retry {
            self.enter_phase(now, slot, Phase::Reserving, Timestamp::MAX);
        } else {
            self.retry_placement(now, slot);
        }
    }

    pub(super) fn handle_reserve_reply(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        result: Result<(), RejectionReason>,
    ) {
        self.record_reservation_reply(now, worker);
        let Some(slot) = self.find_attempt(attempt, Phase::Reserving) else {
            return;
        };
        let request = &mut self.requests[slot];
        let Some(index) = request.find_participant(worker) else {
            return;
        };
        request.participants[index].is_pending = false;
        if let Err(reason) = result {
            tracing::debug!(request_id = %attempt.request, %worker, ?reason, "reservation rejected");
            self.counters.failed_reservation_count += 1;
            request.busy_workers.push(worker);
            request.refusal = Refusal::WorkersBusy;
            self.retry_placement(now, slot);
        } else if now >= request.get_start_limit() {
            self.expire_request(now, slot);
        } else if !request.has_pending_participant() {
            self.handle_reservations_accepted(now, slot);
        }
    }

    fn handle_reservations_accepted(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        self.round_trip.add_sample(now - request.asked_at);
        if self.admit_request(now, slot) {
            self.start_attempt(now, slot);
        }
    }

    /// Returns whether a new request whose wait has ended lacks only the workers' replies, with no
    /// sign of an overload or of this gateway being cut off from the workers.
    pub(super) fn can_admit_on_plan(&self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        request.phase == Phase::Reserving
            && now < request.get_start_limit()
            && request.busy_workers.is_empty()
            && self.is_ready()
    }

    /// Admits on the scheduler's booking. The attempt still starts only once every worker accepts.
    pub(super) fn admit_on_plan(&mut self, now: Timestamp, slot: usize) {
        if self.admit_request(now, slot) {
            let timeout_at = self.requests[slot].asked_at + RESUMED_REPLY_TIMEOUT;
            self.enter_phase(now, slot, Phase::Reserving, timeout_at);
        }
    }

    /// Admits the request unless it is admitted. Returns whether its attempt goes on, which one
    /// for an estimate does not.
    fn admit_request(&mut self, now: Timestamp, slot: usize) -> bool {
        let request = &mut self.requests[slot];
        request.unplaced_attempt_count = 0;
        let is_estimate = request.placement.as_ref().is_some_and(|p| p.is_estimate);
        if !std::mem::replace(&mut request.is_admitted, true) {
            let after = now - request.submission.arrived_at;
            self.push_event(slot, QueuedEvent::Admitted(after));
        }
        if is_estimate {
            self.abandon_attempt(now, slot);
            self.resume_with_prompt(now, slot);
        }
        !is_estimate
    }

    /// Plans a request that was admitted on an estimate, or waits for its prompt.
    pub(super) fn resume_with_prompt(&mut self, now: Timestamp, slot: usize) {
        if self.requests[slot].is_estimate {
            self.enter_phase(now, slot, Phase::Waiting, Timestamp::MAX);
        } else {
            self.requests[slot].unplaced_since = now;
            self.request_plan(now, slot);
        }
    }

    fn start_attempt(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        let attempt = request.attempt;
        let Some(placement) = &mut request.placement else {
            return;
        };
        let Some(plan) = placement.plan.clone() else {
            return;
        };
        request.started_attempt_count += 1;
        request.starts_without_token += 1;
        for index in 0..request.participants.len() {
            let participant = &mut self.requests[slot].participants[index];
            participant.is_pending = index > 0;
            let worker = participant.worker;
            self.send_to_worker(now, worker, Message::Start(attempt));
        }
        self.announce_plan(now, slot, &plan);
        let timeout_at = now + plan.first_token_limit + FIRST_TOKEN_SLACK;
        self.enter_phase(now, slot, Phase::Prefilling, timeout_at);
    }

    /// Frees all that the live attempt holds on schedulers and workers.
    pub(super) fn abandon_attempt(&mut self, now: Timestamp, slot: usize) {
        self.cancel_bookings(slot);
        self.release_participants(now, slot, 0);
        self.requests[slot].placement = None;
        self.requests[slot].phase = Phase::Waiting;
    }

    pub(super) fn release_participants(&mut self, now: Timestamp, slot: usize, kept_count: usize) {
        let attempt = self.requests[slot].attempt;
        while self.requests[slot].participants.len() > kept_count
            && let Some(Participant { worker, .. }) = self.requests[slot].participants.pop()
        {
            self.send_to_worker(now, worker, Message::Release(attempt));
            self.detach_worker(worker, slot);
        }
    }

    /// Replaces an attempt whose workers did not all accept.
    pub(super) fn retry_placement(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        if request.unplaced_attempt_count < MAX_IMMEDIATE_ATTEMPTS
            && now + self.round_trip.get_placement_time() <= request.get_expiry_time()
        {
            self.abandon_attempt(now, slot);
            self.request_plan(now, slot);
        } else {
            self.handle_refusal(now, slot, request.refusal);
        }
    }

    /// Refuses a new request. An admitted one retries after a backoff, for a bounded time.
    fn handle_refusal(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        let request = &self.requests[slot];
        if !request.is_admitted {
            let retry_at = now + EXCLUSION_RETRY_DELAY;
            let refusal = if refusal != Refusal::Unavailable {
                refusal
            } else if request.busy_workers.is_empty()
                && retry_at + self.round_trip.get_placement_time() <= request.get_expiry_time()
                && self.has_slow_worker(now)
            {
                self.abandon_attempt(now, slot);
                return self.enter_phase(now, slot, Phase::Waiting, retry_at);
            } else {
                // A scheduler also finds no worker once every candidate has rejected the request.
                request.refusal
            };
            self.finish_request(now, slot, QueuedEvent::Refused(refusal));
        } else if refusal == Refusal::Scheduler(RefusalReason::DeadlineTooShort) {
            self.finish_request(now, slot, QueuedEvent::Failed(Failure::DeadlineExceeded));
        } else if now - request.unplaced_since >= RECOVERY_TIMEOUT {
            self.finish_request(now, slot, QueuedEvent::Failed(Failure::RetriesExhausted));
        } else {
            self.requests[slot].busy_workers.clear();
            self.abandon_attempt(now, slot);
            self.schedule_retry(now, slot, RetryCause::Refusal);
        }
    }
}
