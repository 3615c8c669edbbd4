//! The tenants' limits for each minute, as one more step of admission. See `journal/rate-limits.md`.
//!
//! Each gateway decides from its own replica of the ledger. Near a limit or in a burst, a scheduler's
//! receipt, which travels beside the reservations, also orders its charges with those of the others. A
//! request is charged when its plan says what is cached, which precedes its reservations. Its output
//! is charged as a prediction for the next window, which follows the answer until that ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use kvfleet_config::TenantConfig;
use kvfleet_protocol::{
    AttemptId, Message, NetworkCommand, NodeId, RATE_WINDOW, RateAmounts, RateEntryKey, RateKind,
    RateLedger, RateUpdate, RequestId, TenantId, Timestamp, pack_rate_updates,
};

use super::answer_lengths::AnswerLengths;
use super::request::{Phase, Request};
use super::table::QueuedEvent;
use super::{Failure, REFUSAL_CUTOFF, Refusal, RequestManager, Submission};

/// The longest time until the other gateways learn of a charge, and between two predictions.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A gateway reports at once, and asks for a receipt, when it has charged this fraction of what remains. In a
/// burst, each gateway can admit that much after the others have used the limit up, so 13 stay within 5%.
const UNREPORTED_DIVISOR: u64 = 256;
/// The prediction of an answer's length is repeated after this many tokens.
const PREDICTION_STEP_TOKENS: u32 = 16;
/// The fraction of an output limit that is kept for the answers that outgrow their predictions.
const OUTPUT_MARGIN_DIVISOR: u64 = 40;
/// How long a prompt that did not fit keeps its repeats from asking for a plan.
const PROMPT_REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
/// After this many within that time, the tenant's other prompts are assumed to need as much as the last.
/// That can refuse one that fits, but bounds what a flood adds to the schedulers' demand.
const MAX_REFUSED_PROMPTS: usize = 8;
const CACHED: usize = RateKind::CachedTokens as usize;
const OUTPUT: usize = RateKind::OutputTokens as usize;

/// One limit of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RateStatus {
    pub kind: RateKind,
    pub limit: u64,
    pub remaining: u64,
    /// The time until the whole limit is available.
    pub reset_after: Duration,
}

/// A prompt whose plan needed more of the limit `kind` than remained.
struct RefusedPrompt {
    last_prefix_hash: [u8; 32],
    prompt_tokens: u32,
    kind: RateKind,
    required_tokens: u64,
    refused_at: Timestamp,
}

#[derive(Default)]
struct TenantState {
    limits: [Option<NonZeroU64>; RateKind::ALL.len()],
    unreported: RateAmounts,
    /// Until then the replica may lack a burst at other gateways, so each charge gets a receipt.
    contended_until: Timestamp,
    answer_lengths: AnswerLengths,
    /// That of the answer that was measured last.
    tokens_per_second: Option<f64>,
    /// The last `MAX_REFUSED_PROMPTS`, the newest first.
    refused_prompts: VecDeque<RefusedPrompt>,
    /// Until then its waiting flex requests lack cached tokens, and new ones are refused.
    flex_paused_until: Timestamp,
}

impl TenantState {
    fn iter_limits(&self) -> impl Iterator<Item = (RateKind, u64)> + use<> {
        (RateKind::ALL.into_iter().zip(self.limits))
            .filter_map(|(kind, limit)| Some((kind, limit?.get())))
    }

    /// Returns the recent refusal that stands in for the plan of `submission`.
    fn find_refused_prompt(
        &self,
        now: Timestamp,
        submission: &Submission,
    ) -> Option<&RefusedPrompt> {
        let mut recent = (self.refused_prompts.iter())
            .take_while(|refused| now - refused.refused_at < PROMPT_REFUSAL_LIFETIME);
        if recent.clone().count() == MAX_REFUSED_PROMPTS {
            return recent.next();
        }
        recent.find(|refused| {
            refused.last_prefix_hash == submission.prompt.last_prefix_hash
                && refused.prompt_tokens == submission.count_prompt_tokens()
        })
    }

    /// Returns what must remain of the output limit for an answer of `predicted_length`.
    fn add_output_margin(&self, submission: &Submission, predicted_length: u64) -> u64 {
        match self.limits[OUTPUT].map(NonZeroU64::get) {
            Some(limit) if predicted_length < submission.limits.max_tokens.into() => {
                limit.min(predicted_length + limit / OUTPUT_MARGIN_DIVISOR)
            }
            _ => predicted_length,
        }
    }

    /// Returns the predicted length of the answer of `request` after `horizon`.
    fn predict_length<C>(&self, request: &Request<C>, horizon: Duration) -> u32 {
        let (limits, token_count) = (request.submission.limits, request.output.len() as u32);
        let Some(limit) = self.limits[OUTPUT] else {
            return token_count;
        };
        let speed = self.tokens_per_second.unwrap_or(f64::MAX);
        let reachable_count = (speed * horizon.as_secs_f64())
            .ceil()
            .min(limit.get() as f64) as u32;
        let end = (limits.max_tokens).min(token_count.saturating_add(reachable_count));
        match limits.ignore_eos {
            true => end,
            false => (self.answer_lengths)
                .predict_length(token_count.max(limits.min_tokens).min(end), end),
        }
    }
}

/// What an open request has been charged.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    key: RateEntryKey,
    charged_at: Timestamp,
    /// What it has added to the entry `key`.
    amounts: RateAmounts,
    /// The output tokens that earlier entries have paid for.
    paid_tokens: u32,
    /// The output tokens that the tenant's `answer_lengths` includes.
    counted_tokens: u32,
    /// Of a flex request that has waited: the entry of its admission, and what that has of the request and
    /// its uncached tokens. `amounts` then lacks these.
    admission: Option<(RateEntryKey, RateAmounts)>,
}

/// The check of an attempt's charge that a scheduler's receipt will repeat.
struct AwaitedReceipt {
    attempt: AttemptId,
    /// The one whose receipt ends the wait. That of the plan's scheduler can only refuse.
    scheduler: NodeId,
    /// What the request needs of the limits, which can differ from its charge.
    required: RateAmounts,
    /// Only the receipt is missing for admission.
    is_reserved: bool,
}

#[derive(Default)]
pub(super) struct RateLimiter {
    writer_id: u64,
    ledger: RateLedger,
    /// Those that have a limit.
    tenants: BTreeMap<TenantId, TenantState>,
    charges: BTreeMap<(TenantId, RequestId), Charge>,
    receipts: BTreeMap<RequestId, AwaitedReceipt>,
    unreported_entries: BTreeSet<(TenantId, RateEntryKey)>,
    /// This gateway's entries whose expiry it has yet to announce, the oldest first.
    own_entries: BTreeSet<(RateEntryKey, TenantId)>,
    is_report_urgent: bool,
    /// Present while there are charges or unreported entries.
    next_report_at: Option<Timestamp>,
}

impl RateLimiter {
    pub fn new(writer_id: u64, tenants: &BTreeMap<String, TenantConfig>) -> Self {
        let mut limiter = Self {
            writer_id,
            ..Self::default()
        };
        limiter.set_limits(tenants);
        limiter
    }

    pub fn set_limits(&mut self, tenants: &BTreeMap<String, TenantConfig>) {
        let mut old_states = std::mem::take(&mut self.tenants);
        for (name, config) in tenants {
            let tenant = TenantId::from_name(name);
            let state = TenantState {
                limits: config.get_rate_limits(),
                ..old_states.remove(&tenant).unwrap_or_default()
            };
            if state.iter_limits().next().is_some() {
                self.tenants.insert(tenant, state);
            }
        }
    }

    pub fn merge_updates(&mut self, now: Timestamp, updates: &[RateUpdate]) {
        self.ledger.merge_updates(now, updates);
    }

    pub fn create_snapshot(
        &self,
        now: Timestamp,
        scheduler: NodeId,
    ) -> impl Iterator<Item = NetworkCommand> + use<> {
        (self.ledger.create_snapshot(now).into_iter())
            .map(move |message| NetworkCommand::Send(scheduler, message))
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        (self
            .next_report_at
            .into_iter()
            .chain(self.find_next_expiry()))
        .min()
    }

    /// An entry takes charges for one second, and lasts for a window after the last.
    fn find_next_expiry(&self) -> Option<Timestamp> {
        let &(RateEntryKey(_, second), _) = self.own_entries.first()?;
        Some(Timestamp::ZERO + Duration::from_secs(u64::from(second) + 1) + RATE_WINDOW)
    }

    /// Returns the limit that keeps `amounts` waiting longest, and that wait.
    fn find_exceeded_limit(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        amounts: RateAmounts,
    ) -> Option<(RateKind, Duration)> {
        let state = self.tenants.get(&tenant)?;
        let totals = self.ledger.get_totals(now, tenant);
        let waits = state.iter_limits().filter_map(|(kind, limit)| {
            let amount = amounts[kind as usize];
            let wait = match limit.checked_sub(amount) {
                _ if amount == 0 => return None,
                Some(target) if totals[kind as usize] <= target => return None,
                // The open answers are charged `max_tokens`, and may return most of that soon.
                Some(_)
                    if kind == RateKind::OutputTokens
                        && !state.answer_lengths.has_seen_end()
                        && (self.charges.range((tenant, RequestId(0))..).next())
                            .is_some_and(|(key, _)| key.0 == tenant) =>
                {
                    Duration::ZERO
                }
                Some(target) => self.ledger.find_wait(now, tenant, kind, target),
                None => RATE_WINDOW,
            };
            Some((kind, wait))
        });
        waits.max_by_key(|&(_, wait)| wait)
    }

    /// Returns how long a waiting flex request must stay in its queue, if its plan has more `cached_tokens` than
    /// remain. Its admission has checked the other limits. A prompt above the whole limit waits for all of that.
    fn delay_flex_start(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        cached_tokens: u64,
    ) -> Option<Duration> {
        let limit = self.tenants.get(&tenant)?.limits[CACHED]?.get();
        let (_, wait) =
            self.find_exceeded_limit(now, tenant, [0, 0, cached_tokens.min(limit), 0])?;
        self.tenants.get_mut(&tenant)?.flex_paused_until = now + wait;
        Some(wait)
    }

    fn create_charge(&mut self, now: Timestamp, tenant: TenantId, amounts: RateAmounts) -> Charge {
        let key = RateEntryKey(self.writer_id, (now - Timestamp::ZERO).as_secs() as u32);
        self.ledger.add_amounts(now, tenant, key, amounts);
        self.own_entries.insert((key, tenant));
        self.mark_unreported(now, tenant, key, amounts);
        Charge {
            key,
            charged_at: now,
            amounts,
            paid_tokens: 0,
            counted_tokens: 0,
            admission: None,
        }
    }

    fn correct_charge(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        charge: &mut Charge,
        amounts: RateAmounts,
    ) {
        let old = std::mem::replace(&mut charge.amounts, amounts);
        self.correct_entry(now, tenant, charge.key, [old, amounts]);
    }

    fn correct_entry(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        key: RateEntryKey,
        [old, new]: [RateAmounts; 2],
    ) {
        if old != new {
            self.ledger.replace_amounts(now, tenant, key, [old, new]);
            let changes = std::array::from_fn(|index| old[index].abs_diff(new[index]));
            self.mark_unreported(now, tenant, key, changes);
        }
    }

    /// Makes `charge` cover the answer up to `length` tokens.
    fn correct_output(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        charge: &mut Charge,
        length: u32,
    ) {
        let mut amounts = charge.amounts;
        amounts[OUTPUT] = length.saturating_sub(charge.paid_tokens).into();
        self.correct_charge(now, tenant, charge, amounts);
    }

    fn mark_unreported(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        key: RateEntryKey,
        amounts: RateAmounts,
    ) {
        self.unreported_entries.insert((tenant, key));
        self.next_report_at.get_or_insert(now + REPORT_INTERVAL);
        let Some(state) = self.tenants.get_mut(&tenant) else {
            return;
        };
        let totals = self.ledger.get_totals(now, tenant);
        for (kind, limit) in state.iter_limits() {
            let index = kind as usize;
            state.unreported[index] += amounts[index];
            self.is_report_urgent |=
                state.unreported[index] > limit.saturating_sub(totals[index]) / UNREPORTED_DIVISOR;
        }
    }

    /// Repeats the prediction for an open answer, and moves it to a new entry when its own expires.
    fn follow_answer<C>(&mut self, now: Timestamp, request: &Request<C>) {
        let (tenant, id) = (request.submission.scope.tenant, request.submission.id);
        let Some((state, &(mut charge))) = self
            .tenants
            .get_mut(&tenant)
            .zip(self.charges.get(&(tenant, id)))
        else {
            return;
        };
        let token_count = request.output.len() as u32;
        let horizon = charge.charged_at + RATE_WINDOW - now;
        if token_count < charge.counted_tokens + PREDICTION_STEP_TOKENS && !horizon.is_zero() {
            return;
        }
        let counted_tokens = std::mem::replace(&mut charge.counted_tokens, token_count);
        state
            .answer_lengths
            .record_tokens(counted_tokens, token_count);
        if request.delivery.token_count >= PREDICTION_STEP_TOKENS as usize
            && !request.lease.is_attached
        {
            state.tokens_per_second =
                Some(f64::from(token_count) / (now - request.delivery.first_at).as_secs_f64());
        }
        if horizon.is_zero() {
            let amount = state.predict_length(request, RATE_WINDOW) - token_count;
            charge = Charge {
                paid_tokens: token_count,
                counted_tokens: token_count,
                admission: charge.admission,
                ..self.create_charge(now, tenant, [0, 0, 0, amount.into()])
            };
        } else {
            let length = state.predict_length(request, horizon);
            self.correct_output(now, tenant, &mut charge, length);
        }
        self.charges.insert((tenant, id), charge);
    }

    fn take_report(&mut self, now: Timestamp) -> Vec<Message> {
        self.is_report_urgent = false;
        let mut updates = Vec::new();
        for (tenant, key) in std::mem::take(&mut self.unreported_entries) {
            updates.extend(self.ledger.find_update(now, tenant, key));
            if let Some(state) = self.tenants.get_mut(&tenant) {
                state.unreported = RateAmounts::default();
            }
        }
        while self
            .find_next_expiry()
            .is_some_and(|expires_at| expires_at <= now)
            && let Some((key, tenant)) = self.own_entries.pop_first()
        {
            updates.push(RateUpdate::create_expiry(tenant, key));
        }
        pack_rate_updates(&updates).collect()
    }
}

impl<C> RequestManager<C> {
    /// Refuses a new request that would not fit whatever its plan says, so that it adds nothing to
    /// the schedulers' demand. Returns whether it did.
    pub(super) fn refuse_before_plan(&mut self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        let (submission, tenant) = (&request.submission, request.submission.scope.tenant);
        let Some(state) = self.rate_limiter.tenants.get(&tenant) else {
            return false;
        };
        let is_first_choice = submission.choice_index == 0;
        let mut amounts = [
            is_first_choice.into(),
            0,
            0,
            state.add_output_margin(
                submission,
                state.predict_length(request, RATE_WINDOW).into(),
            ),
        ];
        if is_first_choice && let Some(refused) = state.find_refused_prompt(now, submission) {
            amounts[refused.kind as usize] =
                (refused.required_tokens).min(submission.count_prompt_tokens().into());
        }
        // The earlier choices of the response need as much as this one.
        let response_tokens = amounts[OUTPUT]
            + u64::from(submission.choice_index)
                * u64::from(state.predict_length(request, RATE_WINDOW));
        let can_fit = state.limits[OUTPUT].is_none_or(|limit| response_tokens <= limit.get());
        let exceeded = match request.is_flex() && now < state.flex_paused_until {
            true => Some((RateKind::CachedTokens, state.flex_paused_until - now)),
            false => self.rate_limiter.find_exceeded_limit(now, tenant, amounts),
        };
        let exceeded =
            exceeded.map(|(kind, wait)| (kind, if can_fit { wait } else { RATE_WINDOW }));
        if let Some((kind, wait)) = exceeded {
            self.refuse_with_forecast(now, slot, Refusal::RateLimit(kind), wait);
        }
        exceeded.is_some()
    }

    /// Charges a request that has not started, in place of any earlier charge. `cached_blocks` is that
    /// of its plan, if it has one. Returns `false` if it has refused the request, or has deferred a flex one.
    pub(super) fn charge_rate_limits(
        &mut self,
        now: Timestamp,
        slot: usize,
        cached_blocks: Option<u32>,
    ) -> bool {
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (submission, tenant) = (&request.submission, request.submission.scope.tenant);
        if request.history.started_attempt_count > 0 {
            return true;
        }
        limiter.receipts.remove(&submission.id);
        let prompt_tokens = u64::from(submission.count_prompt_tokens());
        let cached_tokens = prompt_tokens.min(u64::from(
            cached_blocks.unwrap_or(0) * submission.block_tokens,
        ));
        let mut admission = None;
        if let Some(mut charge) = limiter.charges.remove(&(tenant, submission.id)) {
            limiter.correct_charge(now, tenant, &mut charge, RateAmounts::default());
            admission = charge.admission;
            limiter.charges.insert((tenant, submission.id), charge);
        }
        if request.is_flex()
            && request.is_admitted()
            && submission.choice_index == 0
            && let Some(wait) = limiter.delay_flex_start(now, tenant, cached_tokens)
        {
            self.pause_flex_tenant(now, slot, wait);
            return false;
        }
        limiter.charges.remove(&(tenant, submission.id));
        let Some(state) = limiter.tenants.get(&tenant) else {
            return true;
        };
        let output_tokens = state.predict_length(request, RATE_WINDOW).into();
        let mut amounts = match submission.choice_index {
            0 => [
                1,
                prompt_tokens - cached_tokens,
                cached_tokens,
                output_tokens,
            ],
            _ => [0, 0, 0, output_tokens],
        };
        let mut required = amounts;
        required[OUTPUT] = state.add_output_margin(submission, output_tokens);
        if cached_blocks.is_none() || request.is_estimate() || request.has_obsolete_estimate() {
            // What is cached is unknown, so the prompt only needs limits that are not used up.
            required[RateKind::UncachedTokens as usize..OUTPUT].fill(amounts[0]);
        }
        if !request.is_admitted()
            && let Some((kind, wait)) = limiter.find_exceeded_limit(now, tenant, required)
        {
            if let RateKind::UncachedTokens | RateKind::CachedTokens = kind
                && let Some(state) = limiter.tenants.get_mut(&tenant)
                && state.limits[kind as usize] >= NonZeroU64::new(required[kind as usize])
            {
                state.refused_prompts.truncate(MAX_REFUSED_PROMPTS - 1);
                state.refused_prompts.push_front(RefusedPrompt {
                    last_prefix_hash: submission.prompt.last_prefix_hash,
                    prompt_tokens: submission.count_prompt_tokens(),
                    kind,
                    required_tokens: required[kind as usize],
                    refused_at: now,
                });
            }
            self.refuse_with_forecast(now, slot, Refusal::RateLimit(kind), wait);
            return false;
        }
        // What a waiting flex request has paid at its admission does not count in a later window again.
        let paid_amounts = [amounts[0], amounts[1], 0, 0];
        if let Some((key, old)) = &mut admission {
            limiter.correct_entry(now, tenant, *key, [*old, paid_amounts]);
            *old = paid_amounts;
            amounts[..CACHED].fill(0);
        }
        let mut charge = Charge {
            admission,
            ..limiter.create_charge(now, tenant, amounts)
        };
        if request.is_flex() && cached_blocks.is_none() {
            charge.admission = Some((charge.key, paid_amounts));
            charge.amounts[..CACHED].fill(0);
        }
        limiter.charges.insert((tenant, submission.id), charge);
        let state = limiter
            .tenants
            .get_mut(&tenant)
            .expect("the tenant has limits");
        if limiter.is_report_urgent {
            state.contended_until = now + REFUSAL_CUTOFF;
        } else if now >= state.contended_until {
            return true;
        }
        let attempt = request.attempt.id;
        let scheduler = (request.attempt.placement.as_ref())
            .filter(|_| cached_blocks.is_some() && !request.is_admitted())
            .and_then(|placement| placement.booking_schedulers.last().copied());
        self.send_rate_report(now);
        if let Some(plan_scheduler) = scheduler {
            let scheduler = self
                .schedulers
                .find_first_live(now)
                .unwrap_or(plan_scheduler);
            let receipt = AwaitedReceipt {
                attempt,
                scheduler,
                required,
                is_reserved: false,
            };
            self.rate_limiter.receipts.insert(attempt.request, receipt);
            let queries = BTreeSet::from([scheduler, plan_scheduler])
                .into_iter()
                .map(|peer| NetworkCommand::Send(peer, Message::RateQuery(attempt, tenant)));
            self.commands.extend(queries);
        }
        true
    }

    /// Returns whether an attempt that its workers have accepted must wait, which it does until its refusal cutoff.
    pub(super) fn wait_for_rate_receipt(&mut self, now: Timestamp, slot: usize) -> bool {
        let request = &self.requests[slot];
        let Some(receipt) = (self.rate_limiter.receipts.get_mut(&request.submission.id))
            .filter(|_| !request.is_admitted())
        else {
            return false;
        };
        receipt.is_reserved = true;
        let timeout_at = request.get_expiry_time();
        (self.requests).enter_phase(now, slot, Phase::Reserving, timeout_at);
        true
    }

    /// Continues a request in [`Phase::Reserving`] that has waited only for its receipt. Returns whether it had.
    pub(super) fn end_rate_receipt_wait(&mut self, now: Timestamp, slot: usize) -> bool {
        let attempt = self.requests[slot].attempt.id;
        let receipts = &mut self.rate_limiter.receipts;
        let has_waited = (receipts.get(&attempt.request))
            .is_some_and(|receipt| receipt.attempt == attempt && receipt.is_reserved);
        if has_waited {
            receipts.remove(&attempt.request);
            self.finish_reservation(now, slot);
        }
        has_waited
    }

    /// `totals` include the charge of `attempt`.
    pub(super) fn handle_rate_receipt(
        &mut self,
        now: Timestamp,
        scheduler: NodeId,
        attempt: AttemptId,
        totals: RateAmounts,
    ) {
        let Some(slot) = self.requests.find_attempt(attempt, Phase::Reserving) else {
            return;
        };
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let tenant = request.submission.scope.tenant;
        let parts = (limiter.receipts.get(&attempt.request))
            .zip(limiter.charges.get(&(tenant, attempt.request)))
            .zip(limiter.tenants.get(&tenant))
            .filter(|_| !request.is_admitted());
        let exceeded = parts.and_then(|((receipt, charge), state)| {
            state.iter_limits().find(|&(kind, limit)| {
                let (index, required) = (kind as usize, receipt.required[kind as usize]);
                required > 0
                    && totals[index].saturating_sub(charge.amounts[index]) + required > limit
            })
        });
        if let Some((kind, _)) = exceeded {
            // The replica still has the request's own charge.
            let wait = limiter.find_exceeded_limit(
                now,
                tenant,
                std::array::from_fn(|index| (index == kind as usize).into()),
            );
            let wait = wait.map_or(Duration::ZERO, |(_, wait)| wait);
            self.refuse_with_forecast(now, slot, Refusal::RateLimit(kind), wait);
        } else if now >= request.get_failure_time() {
            self.handle_request_timer(now, slot);
        } else if (limiter.receipts.get(&attempt.request))
            .is_some_and(|receipt| receipt.scheduler == scheduler)
            && !self.end_rate_receipt_wait(now, slot)
        {
            self.rate_limiter.receipts.remove(&attempt.request);
        }
    }

    /// The gateway that began an attached answer has charged its prompt, and at least the `received_tokens`
    /// that its client has. It has refunded the rest if the client disconnected. A background response
    /// outlives its connection, so its prediction is still charged.
    pub(super) fn resume_rate_charge(&mut self, now: Timestamp, slot: usize, received_tokens: u32) {
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (submission, tenant) = (&request.submission, request.submission.scope.tenant);
        if let Some(state) = limiter.tenants.get(&tenant) {
            let length = state.predict_length(request, RATE_WINDOW);
            let paid_tokens = match submission.is_background() {
                true => length,
                false => received_tokens,
            };
            let amount = length.saturating_sub(paid_tokens);
            let charge = Charge {
                paid_tokens,
                counted_tokens: request.output.len() as u32,
                ..limiter.create_charge(now, tenant, [0, 0, 0, amount.into()])
            };
            limiter.charges.insert((tenant, submission.id), charge);
            self.send_urgent_rate_report(now);
        }
        self.record_rate_statuses(now, slot);
    }

    /// Replaces the prediction by the answer's length. A request that never started pays nothing.
    pub(super) fn settle_rate_charge(&mut self, now: Timestamp, slot: usize, event: &QueuedEvent) {
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (submission, tenant) = (&request.submission, request.submission.scope.tenant);
        if let Some(mut charge) = limiter.charges.remove(&(tenant, submission.id)) {
            limiter.receipts.remove(&submission.id);
            let token_count = request.output.len() as u32;
            match event {
                _ if request.history.started_attempt_count == 0 => {
                    limiter.correct_charge(now, tenant, &mut charge, RateAmounts::default());
                    if let Some((key, amounts)) = charge.admission {
                        limiter.correct_entry(now, tenant, key, [amounts, RateAmounts::default()]);
                    }
                }
                // The gateway that continues the answer relies on this charge.
                QueuedEvent::Failed(Failure::Superseded) if submission.is_background() => {}
                _ => limiter.correct_output(now, tenant, &mut charge, token_count),
            }
            if let Some(TenantState { answer_lengths, .. }) = limiter.tenants.get_mut(&tenant) {
                answer_lengths.record_tokens(charge.counted_tokens, token_count);
                if let QueuedEvent::Completed(..) = event {
                    let is_natural = (1..submission.limits.max_tokens).contains(&token_count);
                    answer_lengths.record_answer(is_natural.then_some(token_count));
                }
            }
            self.requests[slot].settled_charge = Some(Box::new(charge));
            self.send_urgent_rate_report(now);
        }
        if let QueuedEvent::Refused(refusal, _) = event {
            self.record_rate_statuses(now, slot);
            let request = &self.requests[slot];
            if let (Refusal::RateLimit(_), Some(placement)) = (refusal, &request.attempt.placement)
            {
                let message = Message::DemandWithdrawn(request.submission.id);
                let send = |&scheduler| NetworkCommand::Send(scheduler, message.clone());
                self.commands
                    .extend(placement.booking_schedulers.iter().map(send));
            }
        }
    }

    /// Charges the request whose outcome [`Self::poll_output`] has just returned only for the first
    /// `token_count` tokens. A stop condition has discarded the others.
    pub fn refund_discarded_tokens(&mut self, now: Timestamp, token_count: u32) {
        if let Some(request) = self.requests.find_delivered_request()
            && let Some(mut charge) = request.settled_charge.take()
        {
            let tenant = request.submission.scope.tenant;
            (self.rate_limiter).correct_output(now, tenant, &mut charge, token_count);
        }
    }

    /// Sets what the request's next event tells its client of the tenant's limits.
    pub(super) fn record_rate_statuses(&mut self, now: Timestamp, slot: usize) {
        let (limiter, request) = (&mut self.rate_limiter, &mut self.requests[slot]);
        let tenant = request.submission.scope.tenant;
        request.rate_statuses = limiter.tenants.get(&tenant).map(|state| {
            let totals = limiter.ledger.get_totals(now, tenant);
            let statuses = state.iter_limits().map(|(kind, limit)| RateStatus {
                kind,
                limit,
                remaining: limit.saturating_sub(totals[kind as usize]),
                reset_after: limiter.ledger.find_wait(now, tenant, kind, 0),
            });
            statuses.collect()
        });
    }

    pub(super) fn send_due_rate_report(&mut self, now: Timestamp) {
        let limiter = &mut self.rate_limiter;
        if limiter.poll_timeout().is_none_or(|due_at| now < due_at) {
            return;
        }
        for (_, id) in Vec::from_iter(limiter.charges.keys().copied()) {
            if let Some(slot) = self.requests.find_slot(id) {
                limiter.follow_answer(now, &self.requests[slot]);
            }
        }
        limiter.next_report_at = (!limiter.charges.is_empty()).then_some(now + REPORT_INTERVAL);
        self.send_rate_report(now);
    }

    fn send_urgent_rate_report(&mut self, now: Timestamp) {
        if self.rate_limiter.is_report_urgent {
            self.send_rate_report(now);
        }
    }

    /// A silent scheduler gets it too, since no later report repeats it.
    fn send_rate_report(&mut self, now: Timestamp) {
        for message in self.rate_limiter.take_report(now) {
            let send = |scheduler| NetworkCommand::Send(scheduler, message.clone());
            self.commands.extend(self.schedulers.iter_ids().map(send));
        }
    }
}
