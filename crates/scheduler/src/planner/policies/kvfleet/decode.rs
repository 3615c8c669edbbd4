//! Chooses the decode worker. See journal/cost-model.md.

use kvfleet_protocol::{Role, TenantId};
use smallvec::SmallVec;

use super::admission::UNCONTENDED_MEMORY_SHARE;
use super::candidate::{
    CandidateList, MAX_SCANNED_WORKERS, Search, extend_candidates, find_cheapest, find_holders,
};
use super::cost::{Device, Prices, price_pins, price_utilization};
use super::paths::{Destination, DomainHoldings};
use super::pipeline::Segment;
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::TAIL_PROBABILITY;
use crate::planner::load::{
    AnswerLength, BookedSequence, HORIZON_STEPS, SAFE_DEVIATIONS, Sharing, get_certain_tokens,
};
use crate::topology::LocationIndex;

/// The pool packs its sequences once no worker has capacity for this many of the longest recent
/// prompts. Until then, even batches give the most throughput.
const PACKING_PROMPT_COUNT: f64 = 1.5;
/// The share of the longest prompt's length that is remembered at each further request.
const LONGEST_PROMPT_RETENTION: f64 = 0.9995;

/// The cost of a stream from another zone than its gateway's, as a share of the first-token target.
const REMOTE_ZONE_TARGET_SHARE: f64 = 0.05;

/// A deadline within this many first-token targets goes before other tenants' shares and before
/// interrupted answers. A later one could keep them from its worker for hours.
pub const NEAR_DEADLINE_TARGETS: f64 = 15.0;

/// What a request needs from the decode pool.
pub struct DecodeWork {
    /// The expected sum of its context over its steps, as far as memory is forecast.
    pub token_steps: f64,
    /// The expected number of those steps.
    pub step_count: f64,
    /// The output that it is unlikely to exceed.
    pub tail_tokens: f64,
    /// The output for which its deadline must leave time.
    pub required_tokens: u32,
}

impl DecodeWork {
    pub fn new(context: &PlanContext) -> Self {
        let (request, lengths) = (context.request, &context.fleet.output_lengths);
        let step_count = lengths
            .predict_mean_tokens(request.limits)
            .min(HORIZON_STEPS);
        Self {
            token_steps: (f64::from(request.prompt_tokens) + step_count / 2.0) * step_count,
            step_count,
            required_tokens: lengths.predict_required_tokens(request),
            tail_tokens: lengths.predict_tail_tokens(request.limits, TAIL_PROBABILITY.into()),
        }
    }

    /// Returns the latest first token after which `required_tokens` meet the deadline.
    pub fn get_first_token_limit(&self, context: &PlanContext, step_seconds: f64) -> f64 {
        context.request.deadline_after.as_secs_f64()
            - f64::from(self.required_tokens.saturating_sub(1)) * step_seconds
    }
}

#[derive(Clone, Copy, Debug)]
pub struct DecodeChoice {
    pub worker: WorkerIndex,
    pub received_blocks: u32,
    /// When it has the blocks.
    pub block_time: f64,
    /// When it is expected to have the memory too.
    pub start_time: f64,
    /// The same, or beyond the budget if the worker would start it early and slow its batch.
    pub safe_start_time: f64,
    /// At its start, or the mean over its required tokens if that is longer and the deadline is tight.
    pub step_seconds: f64,
    /// From the start to the first token.
    pub first_step_seconds: f64,
    /// With these steps, a long answer would miss its deadline.
    pub is_too_slow: bool,
    /// The tenant that holds the memory which the sequence lacks, with very long answers.
    pub dominant_tenant: Option<TenantId>,
    /// It would slow the batch so much that an admitted sequence is predicted to miss its deadline.
    delays_others: bool,
    /// The same for a sequence's required tokens, and nothing entitles it to that.
    pub is_inadmissible: bool,
    /// It is inadmissible only because of other tenants, although its own is within its share of the worker.
    pub is_share_denied: bool,
    cost: f64,
}

impl DecodeChoice {
    /// Returns whether the sequence has its blocks before it has memory or a slot.
    pub fn is_queued(&self) -> bool {
        self.safe_start_time > self.block_time
    }

    /// Returns the latest start that is certain to give a first token by `first_token_time`. The sequence
    /// waits for half a step on average, and for a whole one at most.
    pub fn get_latest_start_time(&self, first_token_time: f64) -> f64 {
        first_token_time - self.first_step_seconds - self.step_seconds / 2.0
    }

    /// Returns whether it preempts a tenant or risks a deadline.
    pub fn is_fallback(&self) -> bool {
        self.is_too_slow || self.delays_others || self.dominant_tenant.is_some()
    }
}

#[derive(Debug, Default)]
pub struct DecodePlacer {
    longest_prompt_tokens: f64,
    is_packing: bool,
}

impl DecodePlacer {
    /// Returns the workers that hold the most of the prompt, have the most free memory, or were drawn at
    /// random, and in a nearly full pool those that the prompt fits most tightly.
    pub fn find_candidates(
        &mut self,
        context: &PlanContext,
        search: Search,
        slow_link_seconds: f64,
    ) -> CandidateList {
        let (fleet, prompt_tokens) = (context.fleet, f64::from(context.request.prompt_tokens));
        self.longest_prompt_tokens =
            (self.longest_prompt_tokens * LONGEST_PROMPT_RETENTION).max(prompt_tokens);
        let ranked_count = search.get_ranked_count();
        let mut workers =
            SmallVec::<[_; 16]>::from_iter(find_holders(context, Role::Decode).take(ranked_count));
        let mut least_loaded = context.iter_least_loaded(Role::Decode).peekable();
        self.is_packing = least_loaded.peek().is_some_and(|&worker| {
            fleet[worker].available_tokens < self.longest_prompt_tokens * PACKING_PROMPT_COUNT
        });
        // The least loaded worker is a candidate at any link speed.
        workers.extend(least_loaded.peek().copied());
        let has_fast_link = |&worker: &WorkerIndex| {
            fleet[worker]
                .ingress
                .convert_to_seconds(context.block_bytes)
                <= slow_link_seconds
        };
        let scanned = least_loaded.take(MAX_SCANNED_WORKERS).filter(has_fast_link);
        workers.extend(context.select_one_per_domain(scanned).take(ranked_count));
        workers.extend(
            context
                .iter_sampled(Role::Decode)
                .take(search.get_sampled_count()),
        );
        if self.is_packing {
            let fits = fleet.iter_decode_fits(prompt_tokens);
            let fits = fits.filter(|&worker| context.is_candidate(worker, Role::Decode));
            workers.extend(fits.take(ranked_count));
        }
        workers.retain(|worker| fleet[*worker].decode.memory_tokens > prompt_tokens);
        let mut candidates = CandidateList::new();
        extend_candidates(&mut candidates, context, workers);
        candidates
    }

    /// Adds such workers of the domain and the zone of `home`, and the least loaded worker near each
    /// of the `prefill` candidates.
    pub fn add_near_candidates(
        &self,
        candidates: &mut CandidateList,
        context: &PlanContext,
        search: Search,
        home: LocationIndex,
        prefill: &CandidateList,
    ) {
        let (fleet, prompt_tokens) = (context.fleet, f64::from(context.request.prompt_tokens));
        let iter_least_loaded = |area| context.iter_least_loaded_in(Role::Decode, area);
        let count = search.get_ranked_count();
        let mut workers = SmallVec::<[_; 16]>::new();
        for (area, count) in context.list_near_areas(Role::Decode, home, count) {
            workers.extend(iter_least_loaded(area).take(count));
        }
        if self.is_packing {
            let fits = fleet.iter_decode_fits_in(home.domain, prompt_tokens);
            workers.extend(
                fits.filter(|&worker| context.is_candidate(worker, Role::Decode))
                    .take(count),
            );
        }
        for location in prefill
            .iter()
            .map(|candidate| context.get_location(candidate.worker))
        {
            if location != home {
                workers.extend(
                    location
                        .get_areas()
                        .into_iter()
                        .flat_map(iter_least_loaded)
                        .next(),
                );
            }
        }
        workers.retain(|worker| fleet[*worker].decode.memory_tokens > prompt_tokens);
        extend_candidates(candidates, context, workers);
        for candidate in candidates.iter().take_while(|_| search.is_wide()) {
            fleet[candidate.worker].decode.prefetch_first_points();
        }
    }

    /// Returns the cost of the sequence on `worker`, before its blocks are placed. Only a wide `search`
    /// forecasts the batch.
    pub fn estimate_cost(
        &self,
        context: &PlanContext,
        prices: &Prices,
        work: &DecodeWork,
        worker: WorkerIndex,
        search: Search,
    ) -> f64 {
        if search.is_wide() {
            let block_time = context.get_fetch_time();
            return self
                .evaluate_worker(context, prices, work, (worker, 0), block_time)
                .cost;
        }
        let view = &context.fleet[worker];
        let (request, lengths) = (context.request, &context.fleet.output_lengths);
        let sharing = (view.decode).predict_sharing(&request.chain, context.now, lengths);
        let available_tokens =
            (view.available_tokens + sharing.start_tokens).min(view.step_headroom_tokens);
        let missing_tokens = (f64::from(request.prompt_tokens) - available_tokens).max(0.0);
        // A full worker replaces its sequences in about the time of this one.
        let wait_seconds = missing_tokens / view.decode.get_capacity_tokens()
            * work.step_count
            * view.decode.predict_full_step_seconds();
        self.price_memory(context, work, worker, sharing)
            + price_remote_zone(context, worker)
            + prices.price_delay(0.0, SAFE_DEVIATIONS * wait_seconds)
    }

    /// Own tokens take memory and step time, and are priced by the scarcer. Shared ones take only step time.
    fn price_memory(
        &self,
        context: &PlanContext,
        work: &DecodeWork,
        worker: WorkerIndex,
        sharing: Sharing,
    ) -> f64 {
        let view = &context.fleet[worker];
        let capacity_tokens = view.decode.get_capacity_tokens();
        let free_share = (view.available_tokens / capacity_tokens).max(0.0);
        let step_utilization =
            1.0 - view.step_headroom_tokens / view.decode.get_step_limit_tokens();
        let worker_seconds =
            work.token_steps * view.decode.predict_step_seconds(capacity_tokens) / capacity_tokens;
        let price = |utilization| worker_seconds * price_utilization(utilization);
        let (own_cost, shared_cost) = match self.is_packing {
            // The tightest fit keeps the largest gaps for long prompts.
            true => (
                free_share * context.first_token_target,
                price(step_utilization) - price(1.0),
            ),
            false => (
                price(step_utilization.max(1.0 - free_share)),
                price(step_utilization),
            ),
        };
        let shared_share = sharing.mean_tokens * work.step_count / work.token_steps.max(1.0);
        own_cost + shared_share * (shared_cost - own_cost)
    }

    /// Returns the cheapest of `candidates` for the blocks of the `last` prefill segment.
    pub fn select_worker(
        &self,
        context: &PlanContext,
        prices: &Prices,
        work: &DecodeWork,
        holdings: &DomainHoldings,
        candidates: &CandidateList,
        last: &Segment,
    ) -> DecodeChoice {
        let (source, cached_blocks) = (
            context.get_location(last.worker),
            context.get_block_count() - last.new_blocks,
        );
        let min_block_time = last.ready_time + context.delays.get_activation_seconds();
        let is_near = |index: usize| context.get_location(candidates[index].worker) == source;
        let evaluate_candidate = |index: usize, max_cost| {
            let candidate = &candidates[index];
            let (worker, received_blocks) = (candidate.worker, candidate.missing_blocks);
            let destination = Destination::new(context, holdings, candidate, cached_blocks);
            // The prefill worker stands for whichever sources will send the blocks.
            let transfer_cost =
                prices.price_transfer(&context.fleet[last.worker], Device::Egress, received_blocks)
                    + destination.price_paths(context, source, last.new_blocks);
            let view = &context.fleet[worker];
            // Without a shared prefix, no further term of `evaluate_worker` is negative.
            if destination.location != source
                && transfer_cost
                    + prices.price_first_token(min_block_time)
                    + self.price_memory(context, work, worker, Sharing::default())
                    > max_cost
                && (view.decode.find_shared_prefix(&context.request.chain)).is_none()
            {
                return None;
            }
            let link_time = last.predict_handoff(context, &view.ingress, received_blocks);
            let path_time = last
                .predict_path_handoff(context, destination.location, last.new_blocks)
                .max(context.get_path_free_time(source, worker));
            let block_time = (link_time.max(min_block_time))
                .max(candidate.arrival_time)
                .max(path_time);
            let mut choice =
                self.evaluate_worker(context, prices, work, (worker, received_blocks), block_time);
            choice.cost += transfer_cost;
            Some((choice.cost, choice))
        };
        let cheapest = find_cheapest(candidates.len(), is_near, evaluate_candidate);
        cheapest.expect("the caller has a candidate").1
    }

    /// Predicts and prices a sequence whose blocks are on the candidate at `block_time`.
    pub fn evaluate_worker(
        &self,
        context: &PlanContext,
        prices: &Prices,
        work: &DecodeWork,
        (worker, received_blocks): (WorkerIndex, u32),
        block_time: f64,
    ) -> DecodeChoice {
        #[cfg(test)]
        crate::planner::tests::search_effort::DECODE_FORECAST_COUNT
            .with(|count| count.update(|count| count + 1));
        let (request, view) = (context.request, &context.fleet[worker]);
        let (decode, prompt_tokens) = (&view.decode, f64::from(request.prompt_tokens));
        let lengths = &context.fleet.output_lengths;
        let sequence = BookedSequence {
            tenant: request.tenant,
            prompt_tokens: request.prompt_tokens,
            limits: request.limits,
            start_time: decode.predict_slot_time(block_time, lengths, SAFE_DEVIATIONS),
            required_tokens: work.required_tokens,
            deadline_time: context.now + request.deadline_after.as_secs_f64(),
        };
        let sharing = decode.predict_sharing(&request.chain, sequence.start_time, lengths);
        let predict_start_time = |preempted_tenant| {
            decode.predict_start_time(
                &sequence,
                sharing.start_tokens,
                work.tail_tokens,
                preempted_tenant,
                lengths,
            )
        };
        let latest_start_time =
            block_time.max(prices.latest_time - 2.0 * decode.predict_full_step_seconds());
        let mut safe_start_time = predict_start_time(None);
        let mut dominant_tenant = (safe_start_time > latest_start_time)
            .then(|| find_dominant_tenant(context, worker))
            .flatten();
        if dominant_tenant.is_some_and(|tenant| tenant != request.tenant) {
            // The forecast includes the earlier plans that count on the same preemption.
            match predict_start_time(dominant_tenant) {
                time if time <= latest_start_time => safe_start_time = time,
                _ => dominant_tenant = None,
            }
        }
        // Without sharing, the capacity covers the step limit too.
        let has_sharing = sharing.start_tokens + decode.get_shared_tokens() > 0.0;
        let mut is_step_limited = decode.get_capacity_tokens() < decode.memory_tokens;
        if has_sharing && dominant_tenant.is_none() {
            let time = decode.predict_step_limit_time(&sequence, work.tail_tokens);
            is_step_limited |= time > safe_start_time;
            safe_start_time = safe_start_time.max(time);
        }
        let start_time = safe_start_time;
        let started = BookedSequence {
            start_time,
            ..sequence
        };
        let list_delayed =
            |length| decode.list_delayed_sequences(&started, work.step_count, length);
        let delayed = list_delayed(AnswerLength::Required);
        let delays_others =
            !delayed.is_empty() || !list_delayed(AnswerLength::Predicted).is_empty();
        let delayed_tenants = Vec::from_iter(delayed.iter().map(|other| other.tenant));
        let is_within_share = delayed.is_empty()
            || !delayed_tenants.contains(&request.tenant)
                && !is_over_memory_share(context, worker, &delayed_tenants);
        let near_time = context.now + NEAR_DEADLINE_TARGETS * context.first_token_target;
        let has_capacity = is_within_share && has_failover_capacity(context, worker, sharing);
        let is_inadmissible = !has_capacity && !request.is_admitted
            || delayed.iter().any(|other| {
                // An admitted request is deferred only if its deadline allows the wait.
                other.deadline_time <= near_time
                    && (!request.is_admitted
                        || other.deadline_time
                            + work.tail_tokens * decode.predict_full_step_seconds()
                            < sequence.deadline_time)
            });
        // A worker that its step time limits does not make a sequence wait for memory.
        if safe_start_time > block_time && is_step_limited {
            safe_start_time = safe_start_time.max(block_time + 2.0 * context.first_token_target);
        }
        let batch_tokens = decode.predict_batch_tokens(start_time);
        let mut step_seconds = decode.predict_step_seconds(batch_tokens + prompt_tokens);
        let first_step_seconds =
            decode.predict_first_step_seconds(request.prompt_tokens, start_time, step_seconds);
        let misses_deadline = |step_seconds| {
            start_time + first_step_seconds - context.now
                > work.get_first_token_limit(context, step_seconds)
        };
        if misses_deadline(decode.predict_step_seconds(f64::INFINITY)) {
            step_seconds =
                step_seconds.max(decode.predict_mean_step_seconds(&started, work.required_tokens));
        }
        let is_infeasible = is_inadmissible || misses_deadline(step_seconds);
        let decode_seconds = sequence.deadline_time - start_time;
        let overrun_share =
            (step_seconds * work.tail_tokens / decode_seconds.max(step_seconds) - 1.0).max(0.0);

        DecodeChoice {
            worker,
            received_blocks,
            block_time,
            start_time,
            safe_start_time,
            step_seconds,
            first_step_seconds,
            dominant_tenant,
            delays_others,
            is_inadmissible,
            is_share_denied: is_inadmissible && is_within_share,
            is_too_slow: overrun_share > 0.0,
            cost: prices.price_first_token(safe_start_time + first_step_seconds)
                + self.price_memory(context, work, worker, sharing)
                + price_remote_zone(context, worker)
                // A preemption is the last resort, short of a refusal.
                + f64::from(dominant_tenant.is_some() || delays_others) * prices.price_delay(0.0, 2.0 * context.first_token_target)
                + f64::from(is_infeasible) * prices.price_first_token(prices.latest_time.max(context.now) + context.first_token_target)
                + price_flex_sequences(context, work, worker) + overrun_share * context.first_token_target
                + prices.price_transfer(view, Device::Ingress, received_blocks)
                + price_pins(context, worker, received_blocks),
        }
    }
}

/// Adds the least loaded workers whose engines meet the request's deadline, or else the fastest one, if a
/// candidate is too slow for it. Slow workers get less work, so they would fill the list.
pub fn add_fast_candidates(
    candidates: &mut CandidateList,
    context: &PlanContext,
    search: Search,
    prefill_worker: WorkerIndex,
) {
    if get_certain_tokens(context.request.limits) <= 1 {
        return;
    }
    let first_token_seconds =
        context.first_token_target + context.predict_compute_seconds(prefill_worker, 0);
    let get_limit =
        |worker| context.get_first_token_limit(context.predict_idle_step_seconds(worker));
    let is_fast = |worker: &WorkerIndex| get_limit(*worker) >= first_token_seconds;
    if candidates
        .iter()
        .all(|candidate| is_fast(&candidate.worker))
    {
        return;
    }
    let prompt_tokens = f64::from(context.request.prompt_tokens);
    let iter_workers = || {
        (context.iter_least_loaded(Role::Decode))
            .filter(|&worker| context.fleet[worker].decode.memory_tokens > prompt_tokens)
    };
    let mut workers = SmallVec::<[_; 8]>::from_iter(
        iter_workers()
            .filter(is_fast)
            .take(search.get_ranked_count()),
    );
    if workers.is_empty() {
        // Of equally fast workers, `min_by` returns the least loaded.
        workers.extend(
            iter_workers().min_by(|&first, &second| get_limit(second).total_cmp(&get_limit(first))),
        );
    }
    extend_candidates(candidates, context, workers);
}

/// Returns whether the other workers have the step time for the shared context of `worker`, should it fail.
/// A batch within the memory's size needs no such margin, and a sole worker cannot have it. Only the tenants
/// over their share of the worker are refused for it.
fn has_failover_capacity(context: &PlanContext, worker: WorkerIndex, sharing: Sharing) -> bool {
    let (fleet, view) = (context.fleet, &context.fleet[worker]);
    let shared_tokens = view.decode.get_shared_tokens() + sharing.start_tokens;
    let attended_tokens =
        view.decode.get_attended_tokens() + f64::from(context.request.prompt_tokens);
    sharing.start_tokens == 0.0
        || attended_tokens <= view.decode.memory_tokens
        || fleet.count_workers(Role::Decode) <= 1.0
        || shared_tokens <= fleet.totals.decode_step_headroom_tokens - view.step_headroom_tokens
        || !is_over_memory_share(context, worker, &[])
}

/// Returns the cost of a stream from `worker` to a gateway in another zone. The loss of either zone
/// interrupts it, and so does a cut between them.
fn price_remote_zone(context: &PlanContext, worker: WorkerIndex) -> f64 {
    let is_remote =
        (context.preferred_zone).is_some_and(|zone| zone != context.get_location(worker).zone);
    f64::from(is_remote) * REMOTE_ZONE_TARGET_SHARE * context.first_token_target
}

/// Returns what the flex sequences on `worker` add to the cost of a new sequence.
fn price_flex_sequences(context: &PlanContext, work: &DecodeWork, worker: WorkerIndex) -> f64 {
    let view = &context.fleet[worker];
    if view.flex.load.is_empty() {
        return 0.0;
    }
    let spare_tokens = context.get_spare_decode_tokens(worker).max(0.0);
    if context.is_flex {
        let capacity_tokens = view.decode.get_capacity_tokens();
        let worker_seconds =
            work.token_steps * view.decode.predict_full_step_seconds() / capacity_tokens;
        return worker_seconds * price_utilization(1.0 - (spare_tokens / capacity_tokens).min(1.0));
    }
    // A preempted sequence crosses a link to another decode worker.
    let preempted_tokens = (f64::from(context.request.prompt_tokens) - spare_tokens).max(0.0);
    (view.egress).convert_to_seconds(
        preempted_tokens / f64::from(context.block_tokens) * context.block_bytes,
    )
}

pub fn is_underused(context: &PlanContext, worker: WorkerIndex) -> bool {
    let view = &context.fleet[worker];
    view.available_tokens > view.decode.get_capacity_tokens() * UNCONTENDED_MEMORY_SHARE
}

/// Returns whether the request's tenant would hold over its max-min share of the memory of `worker`.
/// Otherwise it is not refused for the tight deadlines of `delayed_tenants`. Those could reserve the whole
/// worker, so together they count as one tenant with unlimited demand.
fn is_over_memory_share(
    context: &PlanContext,
    worker: WorkerIndex,
    delayed_tenants: &[TenantId],
) -> bool {
    let (request, decode) = (context.request, &context.fleet[worker].decode);
    let mut sums = decode.sum_tokens_by_tenant();
    let own_tokens =
        sums.remove(&request.tenant).unwrap_or_default().0 + f64::from(request.prompt_tokens);
    for tenant in delayed_tenants {
        sums.remove(tenant);
    }
    let other_tokens: f64 = sums.values().map(|sum| sum.0.min(own_tokens)).sum();
    2.0 * own_tokens + other_tokens > decode.get_capacity_tokens()
}

/// Returns the tenant whose very long answers hold the most memory of `worker`, if they hold more
/// than the request's tenant would with the request. Refusals do not free such memory for hours.
fn find_dominant_tenant(context: &PlanContext, worker: WorkerIndex) -> Option<TenantId> {
    let (request, decode) = (context.request, &context.fleet[worker].decode);
    if !decode.has_long_running_sequence || !decode.engine.can_preempt {
        return None;
    }
    let sums = decode.sum_tokens_by_tenant();
    // An admitted request competes only with its own tenant here, so it waits for memory.
    if request.is_resumed() && sums.keys().all(|&tenant| tenant == request.tenant) {
        return None;
    }
    let (&tenant, &(_, long_running_tokens)) =
        (sums.iter()).max_by(|first, second| first.1.1.total_cmp(&second.1.1))?;
    let own_tokens = match tenant == request.tenant {
        true => decode.get_capacity_tokens() / 2.0,
        false => {
            sums.get(&request.tenant).map_or(0.0, |sum| sum.0) + f64::from(request.prompt_tokens)
        }
    };
    (long_running_tokens > own_tokens).then_some(tenant)
}
