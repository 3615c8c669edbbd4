//! The baseline policies: `mooncake`, `local-cache` and `least-loaded`.
//!
//! All three have FIFO queues, keep their copies under LRU in both tiers, hand the whole prompt
//! from the prefill worker to the least loaded decode worker, and reserve nothing.

use std::time::Duration;

use kvfleet_protocol::{
    Assignment, BlockRange, FetchStep, Plan, RefusalReason, Retention, Role, Tier,
};
use rand::Rng;
use smallvec::{SmallVec, smallvec};

use crate::WorkerIndex;
use crate::average::DecayingRate;
use crate::planner::context::{PlanContext, Source};
use crate::planner::{Explanation, PlannerRng, Policy, convert_to_duration};

/// The first entries of the ranking that are compared, because their speeds may differ.
const LEAST_LOADED_CANDIDATES: usize = 4;
/// A prompt whose compute exceeds this share of the first-token target gets that time added.
const LONG_PROMPT_TARGET_SHARE: f64 = 0.85;
/// How long a copy that is not a home stays in DRAM before homes may displace it.
const REPLICA_RETENTION_TIME: Duration = Duration::from_secs(1);
/// Resumed requests may always take this share of the prefill pool, averaged over the window.
const RESUMED_SHARE: f64 = 0.1;
const RESUMED_WINDOW_SECONDS: f64 = 30.0;
/// Beyond that share, they join only a queue that is shorter than this share of the first-token target.
const RESUMED_QUEUE_TARGET_SHARE: f64 = 0.05;
/// They then also wait while more than this share of the decode memory is committed.
const RESUMED_MEMORY_SHARE: f64 = 0.7;
/// A resumed request is urgent unless a long answer would end this long before its deadline.
const MIN_DEFERRAL_SLACK_SECONDS: f64 = 15.0;
/// The length of that answer, as a multiple of the mean.
const LONG_ANSWER_FACTOR: f64 = 3.0;
/// Urgent requests go before new ones up to this share, which is about 8 s of the whole pool.
const URGENT_SHARE: f64 = 0.25;
/// They join a queue of up to this many first-token targets. A job cannot leave its queue, so a longer
/// one would not use the workers that return after the fault.
const MAX_URGENT_QUEUE_TARGETS: f64 = 1.5;
/// Beyond `URGENT_SHARE`, their prefill must end within this share of the first-token target, which
/// leaves the rest to new requests.
const URGENT_PREFILL_TARGET_SHARE: f64 = 0.5;

/// Mooncake's Algorithm 1: the least predicted sum of queue, transfer and compute time, with
/// prediction-based early rejection. An infinite threshold never fetches, which is `local-cache`.
pub struct CacheAwarePolicy {
    balancing_threshold: f64,
    deduplicate_ssd_writes: bool,
    /// The share of the prefill pool that resumed requests have recently taken.
    resumed_share: DecayingRate,
    /// Until this time, an idle prefill worker is no spare capacity, because a new request was refused.
    contention_end_time: f64,
}

/// The shortest prefill queue, with no cache awareness and no admission control.
pub struct LeastLoadedPolicy;

#[derive(Clone, Copy)]
struct Prefix {
    worker: WorkerIndex,
    block_count: u32,
    ssd_block_count: u32,
}

/// A source and the blocks that it sends.
type Fetch = (WorkerIndex, BlockRange);

struct PrefillChoice {
    worker: WorkerIndex,
    fetches: SmallVec<[Fetch; 2]>,
    cached_blocks: u32,
    seconds: f64,
}

fn find_prefix(context: &PlanContext, worker: WorkerIndex) -> Prefix {
    let local = context.get_local_blocks(worker);
    let block_count = local.get_prefix_length();
    let ssd_block_count = block_count - local.count_blocks(&(0..block_count), Some(Tier::Dram));
    Prefix {
        worker,
        block_count,
        ssd_block_count,
    }
}

fn predict_ssd_seconds(context: &PlanContext, prefix: Prefix) -> f64 {
    if prefix.ssd_block_count == 0 {
        return 0.0;
    }
    let ssd = &context.fleet[prefix.worker].ssd;
    ssd.get_free_time(context.now) - context.now
        + f64::from(prefix.ssd_block_count) * ssd.convert_to_seconds(context.block_bytes)
}

/// Includes the backlog of the holder's link.
fn predict_fetch_seconds(context: &PlanContext, holder: Prefix, block_count: u32) -> f64 {
    let egress = &context.fleet[holder.worker].egress;
    let link_seconds = egress.get_free_time(context.now) - context.now
        + f64::from(block_count) * egress.convert_to_seconds(context.block_bytes);
    let ssd_block_count = holder.ssd_block_count.min(block_count);
    link_seconds.max(predict_ssd_seconds(
        context,
        Prefix {
            ssd_block_count,
            ..holder
        },
    ))
}

impl CacheAwarePolicy {
    pub fn new(balancing_threshold: f64, deduplicate_ssd_writes: bool) -> Self {
        Self {
            balancing_threshold,
            deduplicate_ssd_writes,
            resumed_share: DecayingRate::new(RESUMED_WINDOW_SECONDS),
            contention_end_time: 0.0,
        }
    }

    /// Defers a resumed request of a large backlog. In FIFO queues, that backlog would keep every new
    /// request out until all of it is computed.
    fn check_resumed_request(
        &mut self,
        context: &PlanContext,
        prefill: &PrefillChoice,
    ) -> Result<(), RefusalReason> {
        let (now, fleet, request) = (context.now, context.fleet, context.request);
        let queue_seconds = fleet[prefill.worker].prefill.get_free_time(now) - now;
        let mean_tokens = fleet.output_lengths.predict_mean_tokens(request.limits);
        let decode_seconds = (LONG_ANSWER_FACTOR * mean_tokens)
            .min(request.limits.max_tokens.into())
            * (fleet[select_decode(context)?].decode).predict_full_step_seconds();
        let slack_seconds = request.deadline_after.as_secs_f64() - prefill.seconds - decode_seconds;
        let (target, share) = (
            context.first_token_target,
            self.resumed_share.predict_rate(now, 0.0),
        );
        let has_queue = queue_seconds > target * RESUMED_QUEUE_TARGET_SHARE;
        let is_deferred = if slack_seconds > MIN_DEFERRAL_SLACK_SECONDS {
            has_queue
                || now < self.contention_end_time
                || fleet.totals.decode_committed_tokens
                    > fleet.totals.decode_capacity_tokens * RESUMED_MEMORY_SHARE
        } else if share > URGENT_SHARE {
            has_queue && prefill.seconds > target * URGENT_PREFILL_TARGET_SHARE
        } else {
            queue_seconds > target * MAX_URGENT_QUEUE_TARGETS
        };
        if share > RESUMED_SHARE && is_deferred {
            return Err(RefusalReason::PrefillOverload);
        }
        let pool_seconds = context.predict_compute_seconds(prefill.worker, prefill.cached_blocks)
            / fleet.count_workers(Role::Prefill);
        self.resumed_share.add_amount(now, pool_seconds);
        Ok(())
    }

    fn evaluate_prefill(
        &self,
        context: &PlanContext,
        local: Prefix,
        best: Option<Prefix>,
    ) -> PrefillChoice {
        let holder = best.filter(|best| {
            self.balancing_threshold.is_finite()
                && f64::from(best.block_count)
                    > f64::from(local.block_count) * self.balancing_threshold
        });
        let prefix_length = holder.unwrap_or(local).block_count;
        let mut fetches = SmallVec::from_iter(
            holder.map(|holder| (holder.worker, local.block_count..prefix_length)),
        );
        if self.deduplicate_ssd_writes && best.is_none_or(|best| best.block_count <= prefix_length)
        {
            // The few blocks that later requests appended have their homes elsewhere.
            fetches.extend(iter_continuations(
                &context.sources.sources,
                prefix_length,
                |_| true,
            ));
        }
        let cached_blocks = fetches
            .last()
            .map_or(prefix_length, |(_, blocks): &Fetch| blocks.end);
        let fetch_seconds = holder.map_or(0.0, |holder| {
            predict_fetch_seconds(context, holder, prefix_length - local.block_count)
        });
        let queue = &context.fleet[local.worker].prefill;
        PrefillChoice {
            worker: local.worker,
            fetches,
            cached_blocks,
            seconds: queue.get_free_time(context.now) - context.now
                + fetch_seconds.max(predict_ssd_seconds(context, local))
                + context.predict_compute_seconds(local.worker, cached_blocks),
        }
    }

    /// Workers that hold nothing differ only in their queues, so the holders and the first
    /// entries of the ranking contain the optimum of a full scan.
    fn select_prefill(&self, context: &PlanContext, rng: &mut PlannerRng) -> Option<PrefillChoice> {
        let mut holders = SmallVec::<[Prefix; 16]>::new();
        for source in context
            .sources
            .sources
            .iter()
            .take_while(|source| source.blocks.start == 0)
        {
            if holders.iter().all(|holder| holder.worker != source.worker) {
                holders.push(find_prefix(context, source.worker));
            }
        }
        let rotation = rng.random_range(0..holders.len().max(1));
        holders.rotate_left(rotation);
        let best = holders.iter().copied().max_by(|first, second| {
            let predict =
                |holder: &Prefix| predict_fetch_seconds(context, *holder, holder.block_count);
            first
                .block_count
                .cmp(&second.block_count)
                .then_with(|| predict(second).total_cmp(&predict(first)))
        });
        let least_loaded = context
            .iter_least_loaded(Role::Prefill)
            .take(LEAST_LOADED_CANDIDATES);
        holders
            .iter()
            .copied()
            .filter(|holder| context.is_candidate(holder.worker, Role::Prefill))
            .chain(least_loaded.map(|worker| find_prefix(context, worker)))
            .map(|local| self.evaluate_prefill(context, local, best))
            .min_by(|first, second| first.seconds.total_cmp(&second.seconds))
    }
}

impl Policy for CacheAwarePolicy {
    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let prefill = self
            .select_prefill(context, rng)
            .ok_or(RefusalReason::PrefillOverload)?;
        let mut plan = build_plan(context, &prefill, explanation)?;
        if self.deduplicate_ssd_writes {
            keep_one_home(context, &mut plan, rng);
        }
        let request = context.request;
        if request.is_resumed() {
            self.check_resumed_request(context, &prefill)?;
        }
        if request.is_admitted {
            return Ok(plan);
        }

        let predicted_seconds = plan.predicted_first_token_after.as_secs_f64();
        let compute_seconds =
            context.predict_compute_seconds(prefill.worker, prefill.cached_blocks);
        let is_long = compute_seconds > context.first_token_target * LONG_PROMPT_TARGET_SHARE;
        let budget =
            request.first_token_budget.as_secs_f64() + f64::from(is_long) * compute_seconds;
        explanation.first_token_budget_seconds = budget as f32;
        if predicted_seconds > budget {
            self.contention_end_time = context.now + context.first_token_target;
            return Err(RefusalReason::PrefillOverload);
        }

        // Early rejection assumes one duration for all sequences. It counts every booked sequence,
        // less those that have ended since the last report. Also subtracting those that end during
        // this prefill lowers the baseline's goodput (journal/design-review-scheduler.md).
        let totals = &context.fleet.totals;
        let decode = &context.fleet[select_decode(context)?].decode;
        let mean_tokens = context
            .fleet
            .output_lengths
            .predict_mean_tokens(request.limits);
        let ended_share = (decode.predict_step_count(context.now) / mean_tokens).min(0.1);
        let prompt_tokens = f64::from(request.prompt_tokens);
        let load = (totals.decode_committed_tokens * (1.0 - ended_share) + prompt_tokens)
            / totals.decode_capacity_tokens;
        explanation.decode_pressure = load as f32;
        let has_capacity =
            decode.get_free_tokens() + decode.get_committed_tokens() * ended_share >= prompt_tokens;
        if decode.get_sequence_count() > 0 && (load > 1.0 || !has_capacity) {
            return Err(RefusalReason::DecodeOverload);
        }
        Ok(plan)
    }
}

impl Policy for LeastLoadedPolicy {
    fn plan(
        &mut self,
        context: &PlanContext,
        _: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let worker = context
            .iter_least_loaded(Role::Prefill)
            .next()
            .ok_or(RefusalReason::PrefillOverload)?;
        let queue = &context.fleet[worker].prefill;
        let compute_seconds = context.predict_compute_seconds(worker, 0);
        let prefill = PrefillChoice {
            worker,
            fetches: SmallVec::new(),
            cached_blocks: 0,
            seconds: queue.get_free_time(context.now) - context.now + compute_seconds,
        };
        let mut plan = build_plan(context, &prefill, explanation)?;
        // A queue that may grow up to the deadline computes only prompts whose answers then time out,
        // and never recovers. So a request leaves it once an answer of the mean length would be late.
        let (request, fleet) = (context.request, context.fleet);
        let decode_seconds = fleet.output_lengths.predict_mean_tokens(request.limits)
            * (fleet[select_decode(context)?].decode).predict_full_step_seconds();
        let limit_seconds = (request.deadline_after.as_secs_f64() - decode_seconds)
            .max(compute_seconds + context.first_token_target);
        plan.first_token_limit = convert_to_duration(limit_seconds).min(request.deadline_after);
        Ok(plan)
    }
}

/// Returns the holdings that continue a prefix of `block_count` blocks, each as far as possible.
fn iter_continuations(
    sources: &[Source],
    mut block_count: u32,
    is_usable: fn(&Source) -> bool,
) -> impl Iterator<Item = Fetch> {
    std::iter::from_fn(move || {
        let continuing = sources
            .iter()
            .filter(|source| is_usable(source) && source.blocks.contains(&block_count));
        let source = continuing.max_by_key(|source| source.blocks.end)?;
        let start = std::mem::replace(&mut block_count, source.blocks.end);
        Some((source.worker, start..block_count))
    })
}

/// Every copy is kept in DRAM, but only blocks without a home may go to SSD, on one worker.
/// Writing every copy exceeds the SSDs' rate, which loses blocks at random.
fn keep_one_home(context: &PlanContext, plan: &mut Plan, rng: &mut PlannerRng) {
    let homes = iter_continuations(&context.sources.sources, 0, |source| source.is_home);
    let unassigned_blocks =
        homes.last().map_or(0, |(_, blocks)| blocks.end)..context.get_block_count();
    let prefill_count = context.fleet.prefill_ranking.get_worker_count();
    let is_home_on_prefill = rng
        .random_range(0..prefill_count + context.fleet.decode_ranking.get_worker_count())
        < prefill_count;
    for (assignment, is_home) in [
        (&mut plan.prefill[0], is_home_on_prefill),
        (&mut plan.decode, !is_home_on_prefill),
    ] {
        assignment.retention = Retention::Surplus {
            keep_for: REPLICA_RETENTION_TIME,
        };
        if is_home && !unassigned_blocks.is_empty() {
            assignment.home_ranges.push(unassigned_blocks.clone());
        }
    }
}

fn select_decode(context: &PlanContext) -> Result<WorkerIndex, RefusalReason> {
    context
        .iter_least_loaded(Role::Decode)
        .next()
        .ok_or(RefusalReason::DecodeOverload)
}

fn build_plan(
    context: &PlanContext,
    prefill: &PrefillChoice,
    explanation: &mut Explanation,
) -> Result<Plan, RefusalReason> {
    let fleet = context.fleet;
    let block_count = context.get_block_count();
    let create_assignment = |worker: WorkerIndex, fetches: &[Fetch]| Assignment {
        worker: fleet[worker].state.id,
        block_count,
        fetches: fetches
            .iter()
            .map(|(source, blocks)| FetchStep {
                blocks: blocks.clone(),
                sources: smallvec![fleet[*source].state.id],
            })
            .collect(),
        retention: Retention::Home,
        remote_sources: Vec::new(),
        home_ranges: Vec::new(),
        ready_after: convert_to_duration(prefill.seconds),
        due_after: Duration::ZERO,
    };
    let decode_worker = select_decode(context)?;
    let decode = &fleet[decode_worker].decode;
    let step_seconds = decode.predict_step_seconds(decode.get_attended_tokens());
    let predicted_seconds =
        prefill.seconds + 2.0 * step_seconds + context.delays.get_total_seconds();
    explanation.cached_blocks = prefill.cached_blocks;
    explanation.predicted_first_token_seconds = predicted_seconds as f32;
    Ok(Plan {
        prefill: vec![create_assignment(prefill.worker, &prefill.fetches)],
        decode: create_assignment(
            decode_worker,
            (block_count > 0)
                .then_some((prefill.worker, 0..block_count))
                .as_slice(),
        ),
        cached_blocks: prefill.cached_blocks,
        in_flight_blocks: None,
        history: Default::default(),
        lifetime_copies: Vec::new(),
        service_tier: Default::default(),
        is_admission_checked: false,
        preempted_tenant: None,
        predicted_first_token_after: convert_to_duration(predicted_seconds),
        first_token_limit: context.request.deadline_after,
    })
}
