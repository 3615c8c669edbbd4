//! The decision on a new request. It is admitted by its workers' acceptance or, if the refusal cutoff
//! comes first, on its plan or on credit. Otherwise it is refused. See `journal/admission-credit.md`.

use std::time::Duration;

use kvfleet_protocol::{AdmissionCredit, RefusalReason, Timestamp};

use super::request::{Admission, Phase, PromptState, Request};
use super::round_trip::{MAX_REFUSAL_CUTOFF, MIN_PLACEMENT_TIME};
use super::table::QueuedEvent;
use super::{REFUSAL_CUTOFF, Refusal, RequestManager, Resumption, Submission};

/// An estimate is planned again after this time. Workers and schedulers drop an attempt that has not
/// started after 1 s.
const ESTIMATE_RENEWAL_INTERVAL: Duration = Duration::from_millis(750);
/// The promised time of a refusal.
pub(crate) const REFUSAL_TIME_LIMIT: Duration = Duration::from_millis(50);
/// A timer that fires this late shows a stall of the gateway.
const MIN_STALL: Duration = Duration::from_millis(3);
/// The longest wait for a plan after such a stall.
const MAX_STALL_EXTENSION: Duration = Duration::from_millis(10);

impl<C> RequestManager<C> {
    pub(super) fn open_request(
        &mut self,
        now: Timestamp,
        mut submission: Submission,
        prompt_state: PromptState,
        context: C,
    ) {
        submission.assign_choice_seed();
        let arrived_at = submission.arrived_at;
        let scheduler_cutoff = self.schedulers.find_refusal_cutoff(now).unwrap_or_default();
        let admission = Admission::Pending {
            cutoff_at: arrived_at + self.round_trip.get_refusal_cutoff().max(scheduler_cutoff),
            refusal: match now - arrived_at > REFUSAL_CUTOFF * 2 / 3 {
                true => Refusal::GatewayOverload,
                false => Refusal::Unavailable,
            },
            has_had_plan: false,
            is_extended: false,
        };
        let mut request = Request::new(submission, prompt_state, admission, context);
        let (retries, fingerprint) = (&self.client_retries, request.fingerprint);
        request.precedence = retries.classify_request(now, &request.submission, fingerprint);
        let remaining_delay = retries.find_remaining_delay(now, &request.submission, fingerprint);
        let earliest_admission = now + MIN_PLACEMENT_TIME;
        let is_deadline_too_short = earliest_admission > request.get_failure_time();
        let is_past_cutoff = earliest_admission > request.get_expiry_time();
        let slot = self.requests.insert(request);
        self.assign_epoch(slot);
        self.retry_budget.record_new_request();
        let has_reservation = self.release_choice_reservation(now, slot);
        if let Some(Resumption::Resubmitted(_) | Resumption::Restarted(_)) =
            self.requests[slot].submission.resumption
        {
            let deployment = self.select_default_version(slot);
            self.requests[slot].submission.select_version(deployment);
            self.admit_request(now, slot);
            if has_reservation {
                // Until its plan, other requests could take the reserved output.
                self.charge_rate_limits(now, slot, None);
            }
            self.requests[slot].history.unplaced_since = now;
            self.request_plan(now, slot);
        } else if is_deadline_too_short {
            self.refuse_request(
                now,
                slot,
                Refusal::Scheduler(RefusalReason::DeadlineTooShort),
            );
        } else if self.refuse_before_plan(now, slot) {
        } else if let Some(delay) = remaining_delay {
            let refusal = Refusal::Scheduler(RefusalReason::OverFairShare);
            self.finish_request(now, slot, QueuedEvent::Refused(refusal, delay));
        } else if is_past_cutoff && !self.restart_cutoff(now, slot) {
            self.handle_cutoff(now, slot);
        } else {
            self.request_plan(now, slot);
        }
    }

    /// A request that a stall has made too late for a timely refusal loses nothing by asking a scheduler. The
    /// retry budget keeps a saturated gateway from asking for all. Returns whether the request has a new cutoff.
    fn restart_cutoff(&mut self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        let age = now - request.submission.arrived_at;
        if !(REFUSAL_TIME_LIMIT..AdmissionCredit::MAX_STALL).contains(&age)
            || request.is_flex()
            || self.can_use_credit(now, slot)
            || !self.retry_budget.can_replace_plan()
        {
            return false;
        }
        self.retry_budget.record_speculation();
        if let Admission::Pending { cutoff_at, .. } = &mut self.requests[slot].admission {
            *cutoff_at = now + self.round_trip.get_refusal_cutoff();
        }
        true
    }

    /// A timer that fires late shows that the gateway has stalled, so the plan may be waiting in a socket or in
    /// its host. This gives a new request time for it, once, unless that could make a timely refusal late.
    /// Returns whether it has.
    pub(super) fn extend_after_stall(&mut self, now: Timestamp, slot: usize) -> bool {
        let request = &mut self.requests[slot];
        let due_at = request.phase_ends_at.min(request.get_expiry_time());
        let (arrived_at, failure_at) = (request.submission.arrived_at, request.get_failure_time());
        let Admission::Pending {
            cutoff_at,
            is_extended,
            ..
        } = &mut request.admission
        else {
            return false;
        };
        let mut ends_at = (now
            + self
                .round_trip
                .get_placement_time()
                .min(MAX_STALL_EXTENSION))
        .min(failure_at);
        if now - arrived_at <= REFUSAL_TIME_LIMIT {
            ends_at = ends_at.min(arrived_at + MAX_REFUSAL_CUTOFF);
        }
        if *is_extended
            || request.phase != Phase::Planning
            || now - due_at < MIN_STALL
            || ends_at <= now
        {
            return false;
        }
        (*cutoff_at, *is_extended) = (ends_at.max(*cutoff_at), true);
        (self.requests).enter_phase(now, slot, Phase::Planning, ends_at);
        true
    }

    /// Decides on a request that is not admitted, and can wait no longer for its live attempt.
    pub(super) fn handle_cutoff(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        let (phase, asked_at) = (request.phase, request.attempt.asked_at);
        // A rejection is a sign of overload that the scheduler's booking has missed.
        let is_booked = matches!(
            request.admission,
            Admission::Pending {
                has_had_plan: true,
                ..
            }
        ) && request.get_refusal() != Refusal::WorkersBusy
            && now < request.get_failure_time()
            && self.is_ready();
        if !is_booked && request.is_flex() && self.is_ready() {
            return self.defer_flex_request(
                now,
                slot,
                Refusal::Scheduler(RefusalReason::NoSpareCapacity),
            );
        } else if !is_booked && !self.can_use_credit(now, slot) {
            // A long round trip can put the reply timeout beyond the cutoff. A stall of the gateway itself
            // says nothing about the scheduler.
            if let Some(placement) = &request.attempt.placement
                && (phase, placement.has_timed_out) == (Phase::Planning, false)
                && now - asked_at > REFUSAL_CUTOFF * 2 / 3
                && now - request.get_expiry_time() < MIN_STALL
            {
                (self.schedulers).record_overdue_replies(now, asked_at, placement);
            }
            return self.refuse_request(now, slot, self.requests[slot].get_refusal());
        }
        if !is_booked && !self.charge_rate_limits(now, slot, None)
            || self.refuse_without_receipt(now, slot)
        {
            return;
        }
        if !is_booked {
            self.counters.credited_count += 1;
            self.charge_credit(now, slot);
        }
        // Only a scheduler knows the session's version, and whether the credited one still has workers.
        let has_versions = !self.requests[slot].submission.other_versions.is_empty();
        match has_versions && !is_booked && phase != Phase::Reserving {
            true => self.admit_for_any_version(now, slot),
            false => self.admit_request(now, slot),
        }
        if self.end_rate_receipt_wait(now, slot) {
            return;
        } else if self.requests[slot].has_obsolete_estimate() {
            return self.replace_estimate(now, slot);
        }
        let timeout_at = match phase {
            Phase::Planning => self.requests[slot]
                .phase_ends_at
                .min(now + self.round_trip.get_reply_timeout()),
            Phase::Reserving => asked_at + self.round_trip.get_admitted_reply_timeout(),
            _ => return self.request_plan(now, slot),
        };
        self.requests.enter_phase(now, slot, phase, timeout_at);
    }

    /// Only a scheduler can tell whether a tight deadline can be met, so credit needs one that the
    /// latency targets cover, and that allows for the prefill of the whole prompt.
    pub(super) fn can_use_credit(&self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        let (targets, submission) = (self.get_targets(slot), &request.submission);
        let decode_time = (targets.token_interval).saturating_mul(submission.limits.max_tokens);
        self.credits
            .get(&self.select_default_version(slot))
            .is_some_and(|credit| {
                let prefill_time = credit.predict_prefill_time(submission.count_prompt_tokens());
                (request.credit_tokens > 0
                    || credit.can_admit(now, submission.scope.tenant, request.precedence))
                    && now + targets.first_token.max(prefill_time) + decode_time
                        <= request.get_failure_time()
            })
            && !request.is_flex()
            && self.is_ready()
    }

    /// Returns whether the request may rely on credit instead of a standby. A shed tenant's may not, because
    /// a scheduler should choose which of its requests are refused.
    pub(super) fn can_wait_on_credit(&self, now: Timestamp, slot: usize) -> bool {
        let tenant = self.requests[slot].submission.scope.tenant;
        self.can_use_credit(now, slot)
            && (self.credits.get(&self.select_default_version(slot)))
                .is_some_and(|credit| !credit.is_shed(tenant))
    }

    /// Charges the request's prompt, unless it has been charged.
    pub(super) fn charge_credit(&mut self, now: Timestamp, slot: usize) {
        let deployment = self.select_default_version(slot);
        let request = &mut self.requests[slot];
        if request.credit_tokens == 0 {
            request.submission.select_version(deployment);
            request.is_credited = true;
            let credit = self.credits.entry(deployment).or_default();
            let prompt_tokens = request.submission.count_prompt_tokens();
            for _ in 0..=request.submission.count_dependent_choices() {
                request.credit_tokens += u64::from(credit.charge_prompt(now, prompt_tokens));
            }
        }
    }

    pub(super) fn settle_credit(&mut self, slot: usize) {
        let request = &mut self.requests[slot];
        if let Some(credit) = self.credits.get_mut(&request.submission.deployment) {
            credit.settle_charge(std::mem::take(&mut request.credit_tokens));
        }
    }

    /// Admits the request unless it is admitted, and fixes its version.
    pub(super) fn admit_request(&mut self, now: Timestamp, slot: usize) {
        self.admit_for_any_version(now, slot);
        self.announce_admission(now, slot);
    }

    fn admit_for_any_version(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        request.history.unplaced_attempt_count = 0;
        if !request.is_admitted() {
            request.admission = Admission::Admitted;
            request.unannounced_admission = Some(now - request.submission.arrived_at);
            if let Some(fingerprint) = request.fingerprint {
                self.client_retries.record_admission(fingerprint);
            }
        }
    }

    /// Fixes the version of an admitted request, unless it is fixed.
    pub(super) fn announce_admission(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        if let Some(after) = request.unannounced_admission.take() {
            request.submission.other_versions = Vec::new();
            self.record_rate_statuses(now, slot);
            self.requests.push_event(slot, QueuedEvent::Admitted(after));
        }
    }

    /// Keeps the booking and the reservations of an estimate until its prompt arrives, so that the
    /// same capacity admits no other request.
    pub(super) fn hold_estimate(&mut self, now: Timestamp, slot: usize) {
        self.requests[slot].history.unplaced_since = now;
        let renewal_at = now + ESTIMATE_RENEWAL_INTERVAL;
        (self.requests).enter_phase(now, slot, Phase::AwaitingPrompt, renewal_at);
    }

    /// Replaces the attempt of an admitted estimate. The scheduler gets the plan request directly
    /// after the cancellation.
    pub(super) fn replace_estimate(&mut self, now: Timestamp, slot: usize) {
        self.abandon_attempt(now, slot);
        self.requests[slot].history.unplaced_since = now;
        self.request_plan(now, slot);
    }

    pub(super) fn refuse_request(&mut self, now: Timestamp, slot: usize, refusal: Refusal) {
        self.refuse_with_forecast(now, slot, refusal, Duration::ZERO);
    }

    /// `forecast` is the time until there is room for the request.
    pub(super) fn refuse_with_forecast(
        &mut self,
        now: Timestamp,
        slot: usize,
        refusal: Refusal,
        forecast: Duration,
    ) {
        if refusal == Refusal::Unavailable {
            self.record_unavailable_request(slot);
        }
        let request = &self.requests[slot];
        let (deployment, fingerprint) = (request.submission.deployment, request.fingerprint);
        let delay =
            (self.client_retries).record_refusal(now, deployment, fingerprint, refusal, forecast);
        self.finish_request(now, slot, QueuedEvent::Refused(refusal, delay));
    }
}
