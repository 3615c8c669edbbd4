//! An admitted request that has lost its attempt: migration, backoff and the retry budget.

use std::time::Duration;

use kvfleet_protocol::{AbortReason, AttemptId, Backoff, NodeId, RefusalReason, Timestamp};
use rand::Rng;

use super::request::Phase;
use super::resumption_queue::{QueueEntry, TURNS_PER_PLACEMENT};
use super::{Failure, Refusal, RequestManager};

/// Consecutive started attempts that yield no token before the request fails. Their backoffs total
/// 6.3 s, which must outlast the DRAM pins of the prefills that caused an `OutOfMemory` abort.
const MAX_STARTS_WITHOUT_TOKEN: u32 = 8;
/// The wait from the second started attempt that yields no token on, so that reports can correct
/// the scheduler's view before the attempts run out.
const RESTART_BACKOFF: Backoff = Backoff {
    min: Duration::from_millis(100),
    max: Duration::from_millis(3200),
};
/// The wait after an attempt that got no plan or no reservations.
const REFUSAL_BACKOFF: Backoff = Backoff {
    min: Duration::from_millis(20),
    max: Duration::from_millis(500),
};
/// How long an admitted request may stay without workers, unless a scheduler defers it or refills a pool.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// A background response that is refused this long after its arrival takes the version whose credit admitted it.
const VERSION_CHOICE_TIMEOUT: Duration = Duration::from_secs(1);
/// An engine that fails before an attempt has this many tokens adds 2 to the request's
/// `engine_failure_score`, and a later failure adds 1.
const EARLY_FAILURE_TOKENS: usize = 16;
/// The score at which a request fails. One that crashes every engine at once stops after two, and
/// the streams that were running on the first of them survive both.
const MAX_ENGINE_FAILURE_SCORE: u32 = 4;
/// A prefill engine's failure also ends the handoff, which the decode worker may report first. The
/// next attempt waits this long, so that a request that crashed the engine does not reach another.
const ENGINE_REPORT_TIMEOUT: Duration = Duration::from_millis(100);
/// A resumption waits this long for its plan. A scheduler drops a plan request that is older.
const RESUMPTION_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

impl<C> RequestManager<C> {
    /// Moves the worker's requests, the oldest first.
    pub(super) fn handle_worker_lost(&mut self, now: Timestamp, worker: NodeId) {
        let mut slots = self
            .workers
            .handle_disconnection(worker, &mut self.commands);
        if !slots.is_empty() {
            self.counters.worker_failure_count += 1;
            tracing::warn!(%worker, request_count = slots.len(), "worker lost");
        }
        slots.sort_unstable_by_key(|&slot| self.requests[slot].submission.arrived_at);
        for slot in slots {
            self.handle_participant_lost(now, slot, worker, true);
        }
    }

    pub(super) fn handle_aborted(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        reason: AbortReason,
    ) {
        let Some(slot) = self.requests.find_slot(attempt.request) else {
            return;
        };
        let request = &mut self.requests[slot];
        if request.attempt.id != attempt {
            return;
        }
        tracing::debug!(request_id = %attempt.request, %worker, ?reason, "attempt aborted");
        request.attempt.is_awaiting_engine_report |= reason == AbortReason::BlocksUnavailable
            && request.attempt.has_pending_participant()
            && request.submission.prompt.engine_input.is_some();
        match reason {
            AbortReason::OutOfMemory | AbortReason::Draining => {
                request.history.avoided_workers.push(worker)
            }
            // Either end of the handoff may be partitioned from other workers while it looks healthy
            // to the scheduler, so successive attempts avoid each end in turn.
            AbortReason::BlocksUnavailable if request.history.starts_without_token % 2 == 1 => {
                let prefill_workers = request.attempt.participants.iter().skip(1);
                request
                    .history
                    .avoided_workers
                    .extend(prefill_workers.map(|entry| entry.worker));
            }
            AbortReason::BlocksUnavailable => request.history.avoided_workers = vec![worker],
            // Without a task on that engine, the request had no part in its failure.
            AbortReason::EngineFailed
                if request.has_engine_task(worker) || request.attempt.is_awaiting_engine_report =>
            {
                let token_count = request.output.len() - request.attempt.offset as usize;
                request.history.engine_failure_score +=
                    1 + u32::from(token_count < EARLY_FAILURE_TOKENS);
                request.history.avoided_workers.push(worker);
                if request.history.engine_failure_score >= MAX_ENGINE_FAILURE_SCORE {
                    return self.fail_request(now, slot, Failure::EngineFailed);
                }
            }
            AbortReason::CrashedEngine => {
                return self.fail_request(now, slot, Failure::EngineFailed);
            }
            AbortReason::ObsoleteEpoch => self.assign_random_epoch(slot),
            AbortReason::Preempted => {
                request.history.starts_without_token = 0;
                self.counters.preemption_count += 1;
            }
            AbortReason::EngineFailed
            | AbortReason::TooLate
            | AbortReason::WrongDeployment
            | AbortReason::Expired => {}
        }
        self.handle_participant_lost(now, slot, worker, reason.stops_prefill());
    }

    /// A request that has tokens was valid for an earlier engine. Its rejection is then a fault of
    /// this engine, which the `Aborted` that follows reports.
    pub(super) fn handle_engine_rejection(
        &mut self,
        now: Timestamp,
        attempt: AttemptId,
        cause: Box<str>,
    ) {
        if let Some(slot) = self.requests.find_attempt(attempt, Phase::Prefilling)
            && self.requests[slot].output.is_empty()
        {
            self.fail_request(now, slot, Failure::EngineRejected(cause));
        }
    }

    /// Without `has_stopped`, a prefill on `worker` may continue for other requests.
    fn handle_participant_lost(
        &mut self,
        now: Timestamp,
        slot: usize,
        worker: NodeId,
        has_stopped: bool,
    ) {
        let request = &mut self.requests[slot];
        let Some(index) = request.attempt.find_participant(worker) else {
            return;
        };
        let is_pending = request.attempt.participants.remove(index).is_pending;
        if is_pending && request.phase == Phase::Prefilling {
            request.count_unreported_prefill(has_stopped.then_some((worker, now)));
        }
        let phase = request.phase;
        self.workers
            .detach_request(worker, slot, &mut self.commands);
        // A prefill worker that has finished is only a source. If its blocks are still needed,
        // the reader computes them or aborts.
        if matches!(phase, Phase::Reserving | Phase::AwaitingPrompt) {
            self.retry_placement(now, slot);
        } else if index == 0 || is_pending {
            self.migrate_request(now, slot);
        }
    }

    /// Abandons a started attempt and continues from the prompt plus the tokens already relayed.
    pub(super) fn migrate_request(&mut self, now: Timestamp, slot: usize) {
        if self.requests[slot].attempt.has_pending_participant() {
            self.requests[slot].count_unreported_prefill(None);
        }
        self.abandon_attempt(now, slot);
        let request = &mut self.requests[slot];
        if now >= request.get_failure_time() {
            self.fail_request(now, slot, Failure::DeadlineExceeded);
        } else if request.history.starts_without_token >= MAX_STARTS_WITHOUT_TOKEN {
            self.fail_request(now, slot, Failure::RetriesExhausted);
        } else {
            (
                request.history.unplaced_since,
                request.history.backoff_count,
                request.history.is_refused,
            ) = (now, 0, false);
            self.counters.migration_count += 1;
            let mut backoff = (request.history.starts_without_token.checked_sub(2))
                .map_or(Duration::ZERO, |count| {
                    RESTART_BACKOFF.compute_delay(count, 0.0)
                });
            if request.attempt.is_awaiting_engine_report {
                backoff = backoff.max(ENGINE_REPORT_TIMEOUT);
            }
            self.schedule_retry(now, slot, backoff);
        }
    }

    /// Retries an admitted request whose attempt got no workers, or fails it.
    pub(super) fn retry_after_refusal(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        let request = &self.requests[slot];
        let (is_resuming, deployment) =
            (request.attempt.is_resuming, request.submission.deployment);
        let is_available = refusal != Refusal::Unavailable;
        // A busy scheduler has not looked at the request.
        let is_new_refusal = refusal != Refusal::Scheduler(RefusalReason::SchedulerOverload)
            && !std::mem::replace(&mut self.requests[slot].history.is_refused, true);
        self.apply_refusal_backoff(now, slot, refusal);
        if is_resuming {
            let queue = self.retry_budget.get_queue(deployment);
            queue.record_availability(now, is_available);
            // A first deferral and a failure cost no turn. Each happens only once to a request.
            let has_failed = self.requests[slot].phase == Phase::Finished;
            queue.add_turns(u32::from(is_available && is_new_refusal || has_failed));
        }
    }

    fn apply_refusal_backoff(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        let are_schedulers_lost =
            (self.schedulers).are_all_lost(now, self.workers.grace_period.ends_at);
        // The id of a background response needs a version, and a plan may not arrive before the deadline.
        let submission = &self.requests[slot].submission;
        if submission.is_background()
            && (are_schedulers_lost || now - submission.arrived_at >= VERSION_CHOICE_TIMEOUT)
        {
            self.announce_admission(now, slot);
        }
        let request = &mut self.requests[slot];
        match refusal {
            // No work is lost with a request that has not started, and its client can retry elsewhere.
            _ if request.history.started_attempt_count == 0
                && !request.submission.is_background()
                && are_schedulers_lost =>
            {
                return self.fail_request(now, slot, Failure::RetriesExhausted);
            }
            Refusal::Scheduler(RefusalReason::DeadlineTooShort) => {
                return self.fail_request(now, slot, Failure::DeadlineExceeded);
            }
            // The scheduler has workers, and defers the request until they have room. A preempted
            // stream whose tenant stays over its share could wait for hours, so it times out.
            Refusal::Scheduler(reason) if reason != RefusalReason::OverFairShare => {
                request.history.unplaced_since = now
            }
            _ if request.waits_until_deadline() => {}
            _ if now
                - request
                    .history
                    .unplaced_since
                    .max(self.last_refill_notice_at)
                >= RECOVERY_TIMEOUT =>
            {
                let failure = match request.is_flex() && request.history.started_attempt_count == 0
                {
                    true => Failure::NeverStarted,
                    false => Failure::RetriesExhausted,
                };
                return self.fail_request(now, slot, failure);
            }
            _ => {}
        }
        request.history.avoided_workers.clear();
        let backoff =
            REFUSAL_BACKOFF.compute_delay(request.history.backoff_count, self.random.random());
        request.history.backoff_count += 1;
        self.abandon_attempt(now, slot);
        self.schedule_retry(now, slot, backoff);
    }

    fn schedule_retry(&mut self, now: Timestamp, slot: usize, backoff: Duration) {
        match backoff {
            Duration::ZERO => self.start_next_attempt(now, slot),
            delay => (self.requests).enter_phase(now, slot, Phase::Waiting, now + delay),
        }
    }

    /// A request that has lost a started attempt waits for its turn in the retry budget.
    pub(super) fn start_next_attempt(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        // A flex request would hold its turn until its first token, however long it yields.
        if request.history.started_attempt_count == 0 || request.is_flex() {
            return self.request_plan(now, slot);
        }
        let submission = &request.submission;
        let entry = QueueEntry {
            tenant: submission.scope.tenant,
            deadline: request.get_failure_time(),
            prompt_tokens: submission.count_prompt_tokens(),
            is_refused: request.history.is_refused,
            queued_at: now,
        };
        (self.retry_budget.get_queue(submission.deployment)).insert(submission.id, entry);
        (self.requests).enter_phase(now, slot, Phase::Queued, Timestamp::MAX);
    }

    #[inline]
    pub(super) fn resume_queued_requests(&mut self, now: Timestamp) {
        self.start_flex_turns(now);
        while let Some((id, wait)) =
            (self.retry_budget).start_resumption(now, self.requests.get_open_count())
        {
            let slot =
                (self.requests.find_slot(id)).expect("a request leaves its queue when it ends");
            let request = &mut self.requests[slot];
            request.phase = Phase::Waiting;
            // A wait for a turn counts towards the recovery timeout only during an outage.
            request.history.unplaced_since += wait;
            (
                request.attempt.is_resuming,
                request.attempt.is_planning_resumption,
            ) = (true, true);
            self.request_plan(now, slot);
        }
    }

    /// A scheduler may serve resumptions after new requests, so a late plan is no reason to ask another.
    /// A resumption moves on only once the schedulers that have it answer nothing.
    pub(super) fn handle_resumption_timeout(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        let Some(placement) = &request.attempt.placement else {
            return;
        };
        let asked_at = request.attempt.asked_at;
        let mut timeout = self.get_attempt_reply_timeout(request.history.backoff_count);
        if (self.schedulers).check_progress(now, asked_at, timeout, placement) {
            timeout = RESUMPTION_REPLY_TIMEOUT;
        } else if self.ask_next_scheduler(now, slot) {
            self.counters.hedge_count += 1;
            return;
        }
        if now < asked_at + timeout {
            let check_at = now + self.round_trip.get_reply_timeout();
            (self.requests).enter_phase(now, slot, Phase::Planning, check_at);
        } else {
            self.retry_after_refusal(now, slot, Refusal::Unavailable);
        }
    }

    pub(super) fn end_resumption_planning(&mut self, slot: usize) {
        if std::mem::take(&mut self.requests[slot].attempt.is_planning_resumption) {
            self.retry_budget.end_planning();
        }
    }

    /// Workers have accepted the live attempt.
    pub(super) fn record_resumption_placement(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        if request.attempt.is_resuming {
            let queue = self.retry_budget.get_queue(request.submission.deployment);
            queue.record_availability(now, true);
            queue.add_turns(TURNS_PER_PLACEMENT);
        }
    }

    /// Takes the request out of the retry budget and its queues.
    pub(super) fn end_resumption(&mut self, slot: usize) {
        self.end_resumption_planning(slot);
        let request = &mut self.requests[slot];
        if std::mem::take(&mut request.attempt.is_resuming) {
            self.retry_budget.end_resumption();
        } else if request.phase == Phase::Queued {
            let submission = &request.submission;
            (self.retry_budget.get_queue(submission.deployment)).remove(submission.id);
        }
    }
}
