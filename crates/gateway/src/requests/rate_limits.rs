//! The tenants' limits for each minute, as one more step of admission. See `journal/rate-limits.md`.
//!
//! Each gateway decides from its own replica of the ledger. Near a limit or in a burst, a scheduler's
//! receipt, which travels beside the reservations, also orders its charges with those of the others. A
//! request is charged when its plan says what is cached, which precedes its reservations. Its output
//! is charged as a prediction for the next window, which follows the answer until that ends.
//!
//! Invariant: whichever request has an answer pays for the tokens that it receives and holds the prediction
//! of the rest. A request that ends gives its prediction up, and so does a gateway that stops reporting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use kvfleet_config::TenantConfig;
use kvfleet_protocol::{
    AnswerState, AttemptId, LeaseKind, MAX_RATE_UPDATE_DELAY, Message, NetworkCommand, NodeId,
    RATE_PREDICTION_LIFETIME, RATE_WINDOW, RateAmounts, RateEntryKey, RateKind, RateLedger,
    RateUpdate, RequestId, TenantId, Timestamp, pack_rate_updates,
};

use super::answer_lengths::AnswerLengths;
use super::output_exposure::{AnswerExposure, OutputExposure};
use super::request::{Phase, Request};
use super::schedulers::HEARTBEAT_TIMEOUT;
use super::table::QueuedEvent;
use super::{REFUSAL_CUTOFF, Refusal, RequestManager, Resumption, Submission};

/// The longest time until the other gateways learn of a charge, and between two predictions.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// An open answer moves to a new entry this long before its own expires, so that every replica has that in time.
const RENEWAL_MARGIN: Duration = REPORT_INTERVAL.saturating_mul(2);
/// An unchanged prediction is reported again after this time.
const PREDICTION_REFRESH_INTERVAL: Duration = RATE_PREDICTION_LIFETIME.checked_div(4).unwrap();
/// A gateway reports at once, and asks for a receipt, when it has charged this fraction of what remains. In a
/// burst, each gateway can admit that much after the others have used the limit up, so 13 stay within 5%.
const UNREPORTED_DIVISOR: u64 = 256;
/// While their receipts are late, all gateways together admit this fraction of a limit, or one request each.
const UNCONFIRMED_DIVISOR: u64 = 20;
/// A gateway can do so again after this time, which is when it asks another scheduler in place of a silent one.
const UNCONFIRMED_INTERVAL: Duration = HEARTBEAT_TIMEOUT;
/// The longest wait of a stopped choice for its receipt. No refusal cutoff applies to an attachment.
const RESTART_RECEIPT_TIMEOUT: Duration = Duration::from_millis(250);
/// The prediction of an answer's length is repeated after this many tokens.
const PREDICTION_STEP_TOKENS: u32 = 16;
/// The fraction of an output limit that is kept for the answers that outgrow their predictions.
const OUTPUT_MARGIN_DIVISOR: u64 = 40;
/// How long a prompt that did not fit keeps its repeats from asking for a plan.
const PROMPT_REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
/// After this many within [`FLOOD_INTERVAL`], the tenant's other prompts are assumed to need as much as the last.
/// That can refuse one that fits, but bounds a flood's plan requests to 100 a second.
const MAX_REFUSED_PROMPTS: usize = 8;
const FLOOD_INTERVAL: Duration = Duration::from_millis(80);
const UNCACHED: usize = RateKind::UncachedTokens as usize;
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
    /// What was admitted without its receipt, and when that stops counting.
    unconfirmed: (RateAmounts, Timestamp),
    answer_lengths: AnswerLengths,
    /// The longest answer that `max_tokens` has ended.
    max_cut_length: u32,
    exposure: OutputExposure,
    /// When the latest answer whose length is not fixed was charged.
    uncertain_charge_at: Timestamp,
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
        if (self.refused_prompts.get(MAX_REFUSED_PROMPTS - 1))
            .is_some_and(|oldest| now - oldest.refused_at < FLOOD_INTERVAL)
        {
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

    /// Returns the most tokens that an answer is charged for `horizon`.
    fn count_reachable_tokens(&self, horizon: Duration) -> u32 {
        let speed = self.tokens_per_second.unwrap_or(f64::MAX);
        let limit = self.limits[OUTPUT].map_or(0, NonZeroU64::get);
        (speed * horizon.as_secs_f64()).ceil().min(limit as f64) as u32
    }

    /// Returns the greatest length of the answer of `request` after `horizon`.
    fn find_max_length<C>(&self, request: &Request<C>, horizon: Duration) -> u32 {
        let token_count = request.output.len() as u32;
        let end = token_count.saturating_add(self.count_reachable_tokens(horizon));
        end.min(request.submission.limits.max_tokens)
            .max(token_count)
    }

    /// Returns the predicted length of the answer of `request` after `horizon`.
    fn predict_length<C>(&self, request: &Request<C>, horizon: Duration) -> u32 {
        let (limits, token_count) = (request.submission.limits, request.output.len() as u32);
        let end = self.find_max_length(request, horizon);
        match limits.ignore_eos {
            true => end,
            false => (self.answer_lengths)
                .predict_length(token_count.max(limits.min_tokens).min(end), end),
        }
    }

    /// Returns how far the answer of `request` can exceed `predicted_length` within a window. That of a flex request
    /// does not count: it can wait for minutes, and would exclude the tenant's other requests meanwhile.
    fn count_exposed_tokens<C>(&self, request: &Request<C>, predicted_length: u64) -> u64 {
        if request.is_flex() {
            return 0;
        }
        u64::from(self.find_max_length(request, RATE_WINDOW)).saturating_sub(predicted_length)
    }

    /// Returns the predicted rest of an attached answer. All choices of an admitted response must fit again,
    /// even if this gateway has measured nothing and so predicts `max_tokens`. They then divide what
    /// `used_tokens` leaves of the limit.
    fn predict_attached_rest<C>(&self, request: &Request<C>, used_tokens: u64) -> u32 {
        let rest = self.predict_length(request, RATE_WINDOW) - request.output.len() as u32;
        let limit = self.limits[OUTPUT].map_or(0, NonZeroU64::get);
        let choice_count = u64::from(request.submission.choice_count);
        match self.tokens_per_second {
            _ if u64::from(rest) <= limit / choice_count => rest,
            Some(_) => (limit / choice_count) as u32,
            None => (limit.saturating_sub(used_tokens) / choice_count) as u32,
        }
    }

    fn measure_speed<C>(&mut self, now: Timestamp, request: &Request<C>, charge: &Charge) {
        if request.delivery.token_count
            >= charge.attached_tokens as usize + PREDICTION_STEP_TOKENS as usize
        {
            let token_count = request.output.len() as u32 - charge.attached_tokens;
            self.tokens_per_second =
                Some(f64::from(token_count) / (now - request.delivery.first_at).as_secs_f64());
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
    /// What it has added to the prediction entry of `key`. That is absent if no limit would read it.
    predicted: Option<RateAmounts>,
    /// The output tokens that earlier entries have paid for.
    paid_tokens: u32,
    /// The output tokens that the tenant's `answer_lengths` includes.
    counted_tokens: u32,
    /// The output tokens that came with the request's attachment.
    attached_tokens: u32,
    /// The answer cannot end before this length.
    min_length: u32,
    /// The choices of its [`ChoiceReservation`], whose output `predicted` includes.
    reserved_count: u64,
    exposure: AnswerExposure,
    /// Of a flex request that has waited: the entry of its admission, and what that has of the request and
    /// its uncached tokens. `amounts` then lacks these.
    admission: Option<(RateEntryKey, RateAmounts)>,
}

type ChargeMap = BTreeMap<(TenantId, RequestId), Charge>;

impl Charge {
    /// Returns its part of [`RateLedger::get_totals`].
    fn get_total(&self, kind: RateKind) -> u64 {
        let predicted = self.predicted.filter(|_| kind == RateKind::OutputTokens);
        self.amounts[kind as usize] + predicted.map_or(0, |amounts| amounts[OUTPUT])
    }
}

fn get_min_length(submission: &Submission) -> u32 {
    match submission.limits.ignore_eos {
        _ if submission.has_stop_condition => 0,
        true => submission.limits.max_tokens,
        false => submission.limits.min_tokens,
    }
}

/// The check of an attempt's charge that a scheduler's receipt will repeat.
struct AwaitedReceipt {
    attempt: AttemptId,
    /// The one whose receipt decides.
    scheduler: Option<NodeId>,
    /// The limit that the receipt of the plan's scheduler exceeds. That may have ordered the charges differently,
    /// so it counts only in the absence of the other.
    exceeded_kind: Option<RateKind>,
    /// What the request needs of the limits, which can differ from its charge.
    required: RateAmounts,
    /// Only the receipt is missing for admission.
    is_reserved: bool,
}

/// The part of a first choice's charge that is for the choices which wait for its version. Its admission may cover them.
struct ChoiceReservation {
    first_choice: RequestId,
    /// The choices that have not been submitted.
    choice_count: u64,
    /// The predicted output of each.
    output_tokens: u64,
    /// The exposure of each.
    exposed_tokens: u64,
}

#[derive(Default)]
pub(super) struct RateLimiter {
    writer_id: u64,
    ledger: RateLedger,
    /// Those that have a limit.
    tenants: BTreeMap<TenantId, TenantState>,
    charges: ChargeMap,
    receipts: BTreeMap<RequestId, AwaitedReceipt>,
    /// By their `response_nonce`.
    choice_reservations: BTreeMap<u64, ChoiceReservation>,
    unreported_entries: BTreeSet<(TenantId, RateEntryKey)>,
    /// This gateway's entries whose expiry it has yet to announce, the oldest first.
    own_entries: BTreeSet<(RateEntryKey, TenantId)>,
    is_report_urgent: bool,
    /// Present while there are charges or unreported entries.
    next_report_at: Option<Timestamp>,
    next_refresh_at: Timestamp,
}

/// Returns the predicted output of the tenant's open answers that lies beyond `min_length` and their own.
fn count_refundable_tokens(charges: &ChargeMap, tenant: TenantId, min_length: u32) -> u64 {
    let count_tokens = |(_, charge): (_, &Charge)| {
        let length = u64::from(charge.paid_tokens) + charge.get_total(RateKind::OutputTokens);
        let certain_length = min_length.max(charge.min_length).max(charge.counted_tokens);
        length.saturating_sub((1 + charge.reserved_count) * u64::from(certain_length))
    };
    iter_tenant_charges(charges, tenant).map(count_tokens).sum()
}

fn iter_tenant_charges(
    charges: &ChargeMap,
    tenant: TenantId,
) -> impl Iterator<Item = (RequestId, &Charge)> {
    (charges.range((tenant, RequestId(0))..=(tenant, RequestId(u64::MAX))))
        .map(|(&(_, id), charge)| (id, charge))
}

fn add_amounts(first: RateAmounts, second: RateAmounts) -> RateAmounts {
    std::array::from_fn(|index| first[index] + second[index])
}

fn compute_differences([old, new]: [RateAmounts; 2]) -> RateAmounts {
    std::array::from_fn(|index| old[index].abs_diff(new[index]))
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

    /// A scheduler has sent a message after `silence`. If it was paused, it has read this gateway's updates late.
    pub fn handle_scheduler_silence(&mut self, now: Timestamp, silence: Duration) {
        if silence > MAX_RATE_UPDATE_DELAY && !self.own_entries.is_empty() {
            let entries = self.own_entries.iter().map(|&(key, tenant)| (tenant, key));
            self.unreported_entries.extend(entries);
            self.next_report_at = Some(now);
        }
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
                Some(target) => {
                    let wait = self.ledger.find_wait(now, tenant, kind, target);
                    // Until an answer has ended by itself, the open ones are charged `max_tokens`. If their
                    // refunds can suffice, they are expected to run for as long again as they have.
                    let can_fit_earlier = kind == RateKind::OutputTokens
                        && !state.answer_lengths.has_seen_end()
                        && totals[OUTPUT] - target
                            <= count_refundable_tokens(&self.charges, tenant, state.max_cut_length);
                    match can_fit_earlier {
                        true => wait.min(now - state.uncertain_charge_at),
                        false => wait,
                    }
                }
                None => RATE_WINDOW,
            };
            Some((kind, wait))
        });
        waits.max_by_key(|&(_, wait)| wait)
    }

    /// Returns the wait of a new response whose answer would take the tenant's exposure beyond its bound.
    /// The gateways that serve the tenant divide one output limit of exposure that needs no confirmation.
    fn find_excess_exposure<C>(
        &mut self,
        now: Timestamp,
        request: &Request<C>,
        predicted_length: u64,
    ) -> Option<(RateKind, Duration)> {
        let tenant = request.submission.scope.tenant;
        let state = self.tenants.get(&tenant)?;
        let limit = state.limits[OUTPUT]?.get();
        let get_share = || limit / self.ledger.count_writers(now, tenant).max(1) as u64;
        let token_count = state.count_exposed_tokens(request, predicted_length);
        (request.submission.choice_index == 0 && !state.exposure.can_add(token_count, get_share))
            .then(|| (RateKind::OutputTokens, now - state.uncertain_charge_at))
    }

    /// Prompts that may be cached exclude only each other, and only until their plans.
    fn find_excess_estimates(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
    ) -> Option<(RateKind, Duration)> {
        let limit = self.tenants.get(&tenant)?.limits[UNCACHED]?.get();
        let used_tokens = self.ledger.get_totals(now, tenant)[UNCACHED];
        (used_tokens.saturating_add(self.ledger.get_estimated_tokens(now, tenant)) >= limit)
            .then_some((RateKind::UncachedTokens, Duration::ZERO))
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

    fn create_charge(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        amounts: RateAmounts,
        predicted: RateAmounts,
    ) -> Charge {
        let key = RateEntryKey(self.writer_id, (now - Timestamp::ZERO).as_secs() as u32);
        let has_predictions = (self.tenants.get(&tenant))
            .is_some_and(|state| state.limits[OUTPUT].is_some() || predicted[UNCACHED] > 0);
        self.ledger.add_amounts(now, tenant, key, amounts);
        if has_predictions {
            (self.ledger).add_amounts(now, tenant, key.to_prediction_key(), predicted);
            (self.unreported_entries).insert((tenant, key.to_prediction_key()));
        }
        self.own_entries.insert((key, tenant));
        self.mark_unreported(now, tenant, key, add_amounts(amounts, predicted));
        Charge {
            key,
            charged_at: now,
            amounts,
            predicted: has_predictions.then_some(predicted),
            paid_tokens: 0,
            counted_tokens: 0,
            attached_tokens: 0,
            min_length: 0,
            reserved_count: 0,
            exposure: AnswerExposure::default(),
            admission: None,
        }
    }

    fn correct_charge(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        charge: &mut Charge,
        [amounts, predicted]: [RateAmounts; 2],
    ) {
        let old = std::mem::replace(&mut charge.amounts, amounts);
        let Some(old_predicted) = (charge.predicted.as_mut())
            .map(|old_predicted| std::mem::replace(old_predicted, predicted))
        else {
            return self.correct_entry(now, tenant, charge.key, [old, amounts]);
        };
        let changes = [
            (charge.key, [old, amounts]),
            (charge.key.to_prediction_key(), [old_predicted, predicted]),
        ];
        for (key, change) in changes.into_iter().filter(|(_, [old, new])| old != new) {
            self.ledger.replace_amounts(now, tenant, key, change);
            self.mark_unreported(now, tenant, key, RateAmounts::default());
        }
        // Tokens that only move between the two entries make no report urgent.
        let sums = [
            add_amounts(old, old_predicted),
            add_amounts(amounts, predicted),
        ];
        if sums[0] != sums[1] {
            self.mark_unreported(now, tenant, charge.key, compute_differences(sums));
        }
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
            self.mark_unreported(now, tenant, key, compute_differences([old, new]));
        }
    }

    /// Makes `charge` cover the answer's `token_count` tokens, and a prediction up to `length`.
    fn correct_output(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        charge: &mut Charge,
        [token_count, length]: [u32; 2],
    ) {
        let (mut amounts, mut predicted) = (charge.amounts, charge.predicted.unwrap_or_default());
        amounts[OUTPUT] = token_count.saturating_sub(charge.paid_tokens).into();
        predicted[OUTPUT] = length.saturating_sub(token_count).into();
        self.correct_charge(now, tenant, charge, [amounts, predicted]);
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

    /// Repeats the prediction for an open answer, and moves it to a new entry before its own expires.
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
        let is_expiring = horizon <= RENEWAL_MARGIN;
        if token_count < charge.counted_tokens + PREDICTION_STEP_TOKENS && !is_expiring {
            return;
        }
        let counted_tokens = std::mem::replace(&mut charge.counted_tokens, token_count);
        state
            .answer_lengths
            .record_tokens(counted_tokens, token_count);
        state.measure_speed(now, request, &charge);
        if is_expiring {
            let amount = state.predict_length(request, RATE_WINDOW) - token_count;
            // One report has both changes, so no replica counts the answer twice or not at all.
            self.correct_output(now, tenant, &mut charge, [0, 0]);
            let renewal = self.create_charge(now, tenant, [0; 4], [0, 0, 0, amount.into()]);
            (charge.key, charge.charged_at) = (renewal.key, now);
            (charge.amounts, charge.predicted) = (renewal.amounts, renewal.predicted);
            charge.paid_tokens = token_count;
        } else {
            let length = state.predict_length(request, horizon);
            self.correct_output(now, tenant, &mut charge, [token_count, length]);
        }
        self.charges.insert((tenant, id), charge);
    }

    /// Gives the entries of open predictions a new version, which shows the replicas that this gateway runs.
    fn refresh_predictions(&mut self, now: Timestamp) {
        if now < self.next_refresh_at {
            return;
        }
        self.next_refresh_at = now + PREDICTION_REFRESH_INTERVAL;
        for (&(tenant, _), charge) in &self.charges {
            let key = charge.key.to_prediction_key();
            if charge.predicted.is_some_and(|amounts| amounts != [0; 4])
                && self.unreported_entries.insert((tenant, key))
            {
                (self.ledger).replace_amounts(now, tenant, key, Default::default());
            }
        }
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
        let output_tokens = state.predict_length(request, RATE_WINDOW).into();
        let mut amounts = [
            is_first_choice.into(),
            0,
            0,
            state.add_output_margin(submission, output_tokens)
                + u64::from(submission.count_dependent_choices()) * output_tokens,
        ];
        if is_first_choice && let Some(refused) = state.find_refused_prompt(now, submission) {
            amounts[refused.kind as usize] =
                (refused.required_tokens).min(submission.count_prompt_tokens().into());
        }
        // The earlier choices of the response need as much as this one.
        let response_tokens = amounts[OUTPUT] + u64::from(submission.choice_index) * output_tokens;
        let can_fit = state.limits[OUTPUT].is_none_or(|limit| response_tokens <= limit.get());
        let exceeded = match request.is_flex() && now < state.flex_paused_until {
            true => Some((RateKind::CachedTokens, state.flex_paused_until - now)),
            false => (self.rate_limiter.find_exceeded_limit(now, tenant, amounts))
                .or_else(|| (self.rate_limiter).find_excess_exposure(now, request, output_tokens)),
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
            limiter.correct_charge(now, tenant, &mut charge, Default::default());
            if let Some(state) = limiter.tenants.get_mut(&tenant) {
                (state.exposure).remove_answer(std::mem::take(&mut charge.exposure), None);
            }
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
        let is_prompt_paid = matches!(submission.resumption, Some(Resumption::Restarted(_)));
        let mut amounts = match submission.choice_index {
            0 if !is_prompt_paid => [
                1,
                prompt_tokens - cached_tokens,
                cached_tokens,
                output_tokens,
            ],
            // A flex request pays its cached tokens at its start, which its first gateway may not have reached.
            0 if request.is_flex() => [0, 0, cached_tokens, output_tokens],
            _ => [0, 0, 0, output_tokens],
        };
        let mut required = amounts;
        let nonce = request.response_nonce;
        let reserved_count = match request.is_admitted() {
            true => (limiter.choice_reservations.get(&nonce))
                .filter(|reservation| reservation.first_choice == submission.id)
                .map_or(0, |reservation| reservation.choice_count),
            false => submission.count_dependent_choices().into(),
        };
        amounts[OUTPUT] += reserved_count * output_tokens;
        required[OUTPUT] =
            state.add_output_margin(submission, output_tokens) + reserved_count * output_tokens;
        let is_estimated =
            cached_blocks.is_none() || request.is_estimate() || request.has_obsolete_estimate();
        if is_estimated {
            // What is cached is unknown, so the prompt only needs limits that are not used up.
            required[UNCACHED..OUTPUT].fill(amounts[0]);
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
        if !request.is_admitted()
            && let Some((kind, wait)) = (is_estimated && submission.choice_index == 0)
                .then(|| limiter.find_excess_estimates(now, tenant))
                .flatten()
                .or_else(|| limiter.find_excess_exposure(now, request, output_tokens))
        {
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
        let is_waiting = request.is_flex() && cached_blocks.is_none();
        let mut predicted = [0, 0, 0, std::mem::take(&mut amounts[OUTPUT])];
        if is_estimated && !is_waiting {
            predicted[UNCACHED] = std::mem::take(&mut amounts[UNCACHED]);
        }
        let mut charge = Charge {
            admission,
            reserved_count,
            min_length: get_min_length(submission),
            ..limiter.create_charge(now, tenant, amounts, predicted)
        };
        if is_waiting {
            charge.admission = Some((charge.key, paid_amounts));
            charge.amounts[..CACHED].fill(0);
        }
        let state = limiter
            .tenants
            .get_mut(&tenant)
            .expect("the tenant has limits");
        let exposed_tokens = state.count_exposed_tokens(request, output_tokens);
        charge.exposure =
            (state.exposure).add_answer((1 + reserved_count) * exposed_tokens, output_tokens);
        if reserved_count > 0 {
            let reservation = ChoiceReservation {
                first_choice: submission.id,
                choice_count: reserved_count,
                output_tokens,
                exposed_tokens,
            };
            limiter.choice_reservations.insert(nonce, reservation);
        }
        if charge.min_length < submission.limits.max_tokens {
            state.uncertain_charge_at = now;
        }
        limiter.charges.insert((tenant, submission.id), charge);
        if limiter.is_report_urgent {
            state.contended_until = now + REFUSAL_CUTOFF;
        } else if now >= state.contended_until {
            return true;
        }
        let attempt = request.attempt.id;
        let plan_scheduler = (request.attempt.placement.as_ref())
            .filter(|_| cached_blocks.is_some())
            .and_then(|placement| placement.booking_schedulers.last().copied());
        let needs_receipt = !request.is_admitted() && !is_waiting;
        self.send_rate_report(now);
        if needs_receipt {
            // A request without a plan is at its cutoff, and has no time to ask.
            let scheduler = plan_scheduler.map(|plan_scheduler| {
                self.schedulers
                    .find_first_live(now)
                    .unwrap_or(plan_scheduler)
            });
            let receipt = AwaitedReceipt {
                attempt,
                scheduler,
                exceeded_kind: None,
                required,
                is_reserved: false,
            };
            self.rate_limiter.receipts.insert(attempt.request, receipt);
            let queries = BTreeSet::from_iter(scheduler.into_iter().chain(plan_scheduler))
                .into_iter()
                .map(|peer| NetworkCommand::Send(peer, Message::RateQuery(attempt, tenant)));
            self.commands.extend(queries);
        }
        true
    }

    /// Refunds what the first choice of a response has been charged for the new choice in `slot`. Returns whether
    /// there was such a reservation.
    pub(super) fn release_choice_reservation(&mut self, now: Timestamp, slot: usize) -> bool {
        let (limiter, submission) = (&mut self.rate_limiter, &self.requests[slot].submission);
        let (tenant, nonce) = (submission.scope.tenant, self.requests[slot].response_nonce);
        let Some(reservation) = (limiter.choice_reservations.get_mut(&nonce))
            .filter(|reservation| submission.choice_index > 0 && reservation.choice_count > 0)
        else {
            return false;
        };
        reservation.choice_count -= 1;
        let key = (tenant, reservation.first_choice);
        if let Some(mut charge) = limiter.charges.remove(&key) {
            charge.reserved_count = reservation.choice_count;
            if let Some(state) = limiter.tenants.get_mut(&tenant) {
                (state.exposure).reduce_answer(&mut charge.exposure, reservation.exposed_tokens);
            }
            let (amounts, mut predicted) = (charge.amounts, charge.predicted.unwrap_or_default());
            predicted[OUTPUT] = predicted[OUTPUT].saturating_sub(reservation.output_tokens);
            limiter.correct_charge(now, tenant, &mut charge, [amounts, predicted]);
            limiter.charges.insert(key, charge);
        }
        true
    }

    /// Decides on a request that has reached its cutoff without its receipt. Every other gateway may be doing the
    /// same, so it must fit into this one's share. Returns whether it has refused the request.
    pub(super) fn refuse_without_receipt(&mut self, now: Timestamp, slot: usize) -> bool {
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (id, tenant) = (request.submission.id, request.submission.scope.tenant);
        let Some(((receipt, charge), state)) = (limiter.receipts.get(&id))
            .zip(limiter.charges.get(&(tenant, id)))
            .zip(limiter.tenants.get_mut(&tenant))
        else {
            return false;
        };
        if let Some(kind) = receipt.exceeded_kind {
            self.refuse_for_receipt(now, slot, kind);
            return true;
        }
        let gateway_count = u64::from(self.schedulers.estimate_gateway_count());
        let totals = limiter.ledger.get_totals(now, tenant);
        if now >= state.unconfirmed.1 {
            state.unconfirmed = (RateAmounts::default(), now + UNCONFIRMED_INTERVAL);
        }
        // A prompt without a plan may turn out to be uncached.
        let amounts = add_amounts(charge.amounts, charge.predicted.unwrap_or_default());
        let fits_share = |(kind, limit): (RateKind, u64)| {
            let (amount, unconfirmed) =
                (amounts[kind as usize], state.unconfirmed.0[kind as usize]);
            let other_total = totals[kind as usize].saturating_sub(charge.get_total(kind));
            let remainder = limit.saturating_sub(other_total);
            let is_small = (unconfirmed + amount) * gateway_count <= limit / UNCONFIRMED_DIVISOR;
            amount * gateway_count <= remainder && (unconfirmed == 0 || is_small)
        };
        // The first choice decides for its response.
        let is_refused = gateway_count > 1
            && request.submission.choice_index == 0
            && !state.iter_limits().all(fits_share);
        if is_refused {
            self.refuse_request(now, slot, Refusal::Unavailable);
        } else {
            state.unconfirmed.0 = add_amounts(state.unconfirmed.0, amounts);
        }
        is_refused
    }

    fn refuse_for_receipt(&mut self, now: Timestamp, slot: usize, kind: RateKind) {
        let (limiter, submission) = (&mut self.rate_limiter, &self.requests[slot].submission);
        let (id, tenant) = (submission.id, submission.scope.tenant);
        let mut required = RateAmounts::default();
        required[kind as usize] = limiter.receipts[&id].required[kind as usize];
        // The wait is that of a request without a charge of its own.
        if let Some(mut charge) = limiter.charges.remove(&(tenant, id)) {
            limiter.correct_charge(now, tenant, &mut charge, Default::default());
            limiter.charges.insert((tenant, id), charge);
        }
        let exceeded = limiter.find_exceeded_limit(now, tenant, required);
        let wait = exceeded.map_or(Duration::ZERO, |(_, wait)| wait);
        self.refuse_with_forecast(now, slot, Refusal::RateLimit(kind), wait);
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

    /// `totals` include the charge of `attempt`, and count estimates as uncached.
    pub(super) fn handle_rate_receipt(
        &mut self,
        now: Timestamp,
        scheduler: NodeId,
        attempt: AttemptId,
        mut totals: RateAmounts,
    ) {
        let restarting_slot = self.requests.find_attempt(attempt, Phase::AwaitingReceipt);
        let Some(slot) = restarting_slot.or(self.requests.find_attempt(attempt, Phase::Reserving))
        else {
            return;
        };
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let tenant = request.submission.scope.tenant;
        let parts = (limiter.receipts.get(&attempt.request))
            .zip(limiter.charges.get(&(tenant, attempt.request)))
            .zip(limiter.tenants.get(&tenant))
            .filter(|_| !request.is_admitted() || restarting_slot.is_some());
        let exceeded = parts.and_then(|((receipt, charge), state)| {
            totals[UNCACHED] = match charge.predicted.unwrap_or_default()[UNCACHED] {
                // Estimates exclude only each other. The scheduler has relayed every charge in `totals`
                // before the receipt, so the replica bounds the sum of the others.
                0 => totals[UNCACHED].min(limiter.ledger.get_totals(now, tenant)[UNCACHED]),
                estimated_tokens => totals[UNCACHED].saturating_sub(estimated_tokens),
            };
            state.iter_limits().find(|&(kind, limit)| {
                let (index, required) = (kind as usize, receipt.required[kind as usize]);
                required > 0
                    && totals[index].saturating_sub(charge.get_total(kind)) + required > limit
            })
        });
        let Some(receipt) = limiter.receipts.get_mut(&attempt.request) else {
            return;
        };
        if receipt.scheduler != Some(scheduler) {
            receipt.exceeded_kind = exceeded.map(|(kind, _)| kind);
        } else if let Some((kind, _)) = exceeded {
            self.refuse_for_receipt(now, slot, kind);
        } else if now >= request.get_failure_time() {
            self.handle_request_timer(now, slot);
        } else if restarting_slot.is_some() {
            self.end_restart_wait(now, slot);
        } else if !self.end_rate_receipt_wait(now, slot) {
            self.rate_limiter.receipts.remove(&attempt.request);
        }
    }

    /// Charges the rest of an attached answer, and its tokens beyond the `received_tokens` that its client has. A
    /// background response has been charged for all its tokens. Returns `false` if it has refused the request, or that
    /// must wait for a receipt.
    pub(super) fn resume_rate_charge(
        &mut self,
        now: Timestamp,
        slot: usize,
        received_tokens: u32,
        answer_state: AnswerState,
    ) -> bool {
        let tenant = self.requests[slot].submission.scope.tenant;
        let used_tokens = self.rate_limiter.ledger.get_totals(now, tenant)[OUTPUT];
        let required = (answer_state == AnswerState::Stopped)
            .then(|| self.find_restart_amounts(slot, used_tokens))
            .flatten();
        if let Some(required) = required
            && let Some((kind, wait)) = self.rate_limiter.find_exceeded_limit(now, tenant, required)
        {
            self.refuse_with_forecast(now, slot, Refusal::RateLimit(kind), wait);
            return false;
        }
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (submission, attempt) = (&request.submission, request.attempt.id);
        if let Some(state) = limiter.tenants.get(&tenant) {
            let token_count = request.output.len() as u32;
            let paid_tokens = match submission.is_background() {
                true => token_count,
                false => received_tokens,
            };
            let amounts = [0, 0, 0, token_count.saturating_sub(paid_tokens).into()];
            let remaining_count = state.predict_attached_rest(request, used_tokens);
            let charge = Charge {
                paid_tokens,
                counted_tokens: token_count,
                attached_tokens: token_count,
                min_length: get_min_length(submission),
                ..limiter.create_charge(now, tenant, amounts, [0, 0, 0, remaining_count.into()])
            };
            limiter.charges.insert((tenant, submission.id), charge);
        }
        // Other gateways may be restarting the tenant's choices too.
        let receipt = (required.zip(self.schedulers.find_first_live(now)))
            .filter(|_| self.rate_limiter.is_report_urgent);
        self.send_urgent_rate_report(now);
        let Some((required, scheduler)) = receipt else {
            return true;
        };
        let receipt = AwaitedReceipt {
            attempt,
            scheduler: Some(scheduler),
            exceeded_kind: None,
            required,
            is_reserved: false,
        };
        self.rate_limiter.receipts.insert(attempt.request, receipt);
        (self.commands).push_back(NetworkCommand::Send(
            scheduler,
            Message::RateQuery(attempt, tenant),
        ));
        (self.requests).enter_phase(
            now,
            slot,
            Phase::AwaitingReceipt,
            now + RESTART_RECEIPT_TIMEOUT,
        );
        false
    }

    /// Continues a request in [`Phase::AwaitingReceipt`].
    pub(super) fn end_restart_wait(&mut self, now: Timestamp, slot: usize) {
        (self.rate_limiter.receipts).remove(&self.requests[slot].submission.id);
        self.announce_attachment(now, slot, AnswerState::Stopped);
        self.migrate_request(now, slot);
    }

    /// Returns what a stopped answer needs of the limits, if anything. A client can stop a choice at will, which
    /// refunds its prediction, so its rest must fit again.
    fn find_restart_amounts(&self, slot: usize, used_tokens: u64) -> Option<RateAmounts> {
        let (limiter, request) = (&self.rate_limiter, &self.requests[slot]);
        let tenant = request.submission.scope.tenant;
        let terms = (request.submission.lease.as_ref())
            .filter(|terms| terms.kind == LeaseKind::ResumableChoice)?;
        let state = limiter.tenants.get(&tenant)?;
        let remaining_count = state.predict_attached_rest(request, used_tokens);
        // The margin covers the tokens that the client lacks of the earlier choices, which are charged twice.
        let margin = state.limits[OUTPUT]?.get() / OUTPUT_MARGIN_DIVISOR;
        // The attachment of a running choice makes its former gateway stop the others.
        let has_running_choice = iter_tenant_charges(&limiter.charges, tenant)
            .filter_map(|(id, _)| Some(&self.requests[self.requests.find_slot(id)?]))
            .filter(|other| other.phase == Phase::Streaming)
            .filter_map(|other| other.submission.lease.as_ref()?.request_digest)
            .any(|digest| Some(digest) == terms.request_digest);
        (!has_running_choice).then_some([
            0,
            0,
            0,
            u64::from(remaining_count).saturating_sub(margin).max(1),
        ])
    }

    /// Replaces the prediction by the answer's length. A request that never started pays nothing.
    pub(super) fn settle_rate_charge(&mut self, now: Timestamp, slot: usize, event: &QueuedEvent) {
        let (limiter, request) = (&mut self.rate_limiter, &self.requests[slot]);
        let (submission, tenant) = (&request.submission, request.submission.scope.tenant);
        let nonce = request.response_nonce;
        if (limiter.choice_reservations.get(&nonce))
            .is_some_and(|reservation| reservation.first_choice == submission.id)
        {
            limiter.choice_reservations.remove(&nonce);
        }
        if let Some(mut charge) = limiter.charges.remove(&(tenant, submission.id)) {
            limiter.receipts.remove(&submission.id);
            let token_count = request.output.len() as u32;
            if let Some(state) = limiter.tenants.get_mut(&tenant) {
                (state.answer_lengths).record_tokens(charge.counted_tokens, token_count);
                let length = matches!(event, QueuedEvent::Completed(..)).then_some(token_count);
                state.exposure.remove_answer(charge.exposure, length);
                if length.is_some() {
                    let is_natural = (1..submission.limits.max_tokens).contains(&token_count);
                    (state.answer_lengths).record_answer(is_natural.then_some(token_count));
                    if !is_natural {
                        state.max_cut_length = state.max_cut_length.max(token_count);
                    }
                }
            }
            let mut amounts = charge.amounts;
            amounts[OUTPUT] = token_count.saturating_sub(charge.paid_tokens).into();
            if request.history.started_attempt_count == 0
                || matches!(event, QueuedEvent::Refused(..))
            {
                amounts = RateAmounts::default();
                if let Some((key, paid_amounts)) = charge.admission {
                    limiter.correct_entry(now, tenant, key, [paid_amounts, amounts]);
                }
            }
            limiter.correct_charge(now, tenant, &mut charge, [amounts, RateAmounts::default()]);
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
            (self.rate_limiter).correct_output(now, tenant, &mut charge, [token_count; 2]);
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
        // A scheduler that was paused needs them for its receipts.
        let expiries = self.rate_limiter.ledger.take_overdue_expiries(now);
        self.send_to_all_schedulers(pack_rate_updates(&expiries));
        let limiter = &mut self.rate_limiter;
        if limiter.poll_timeout().is_none_or(|due_at| now < due_at) {
            return;
        }
        for (_, id) in Vec::from_iter(limiter.charges.keys().copied()) {
            if let Some(slot) = self.requests.find_slot(id) {
                limiter.follow_answer(now, &self.requests[slot]);
            }
        }
        limiter.refresh_predictions(now);
        limiter.next_report_at = (!limiter.charges.is_empty()).then_some(now + REPORT_INTERVAL);
        self.send_rate_report(now);
    }

    fn send_urgent_rate_report(&mut self, now: Timestamp) {
        if self.rate_limiter.is_report_urgent {
            self.send_rate_report(now);
        }
    }

    fn send_rate_report(&mut self, now: Timestamp) {
        let messages = self.rate_limiter.take_report(now);
        self.send_to_all_schedulers(messages);
    }

    /// A silent scheduler gets them too, since no later report repeats them.
    fn send_to_all_schedulers(&mut self, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            let send = |scheduler| NetworkCommand::Send(scheduler, message.clone());
            self.commands.extend(self.schedulers.iter_ids().map(send));
        }
    }
}
