//! The `kvfleet` policy. `docs/scheduling.md` describes it.

mod budget;
mod decode;
mod demand;
mod fetch;
mod prefill;
mod shedding;
mod split;

use kvfleet_config::{PolicyConfig, QueueOrder, Shedding, SplitMode};
use kvfleet_protocol::{Assignment, FetchStep, Plan, RefusalReason, Retention, Role, TenantId};
use rand::Rng;
use smallvec::smallvec;

use crate::WorkerIndex;
use crate::planner::context::{MESSAGE_DELAY_SECONDS, PlanContext};
use crate::planner::load::{Fleet, predict_final_tokens};
use crate::planner::{Explanation, OfferedDemand, PlannerRng, Policy, convert_to_duration};
use budget::Budget;
use decode::{DecodeChoice, DecodePlacer, DecodeWork};
use demand::{Class, DECODE_POOL, PREFILL_POOL};
use fetch::{Route, Router, Routes, append_fetch_steps, count_routed_blocks};
use prefill::{EarliestWorkers, PrefillWork, Segment, Segments};
use shedding::{Arrival, Shedder};

const HOLDER_CANDIDATES: usize = 3;
/// The prefill pressure rises from 0 to 1 while the shortest queue grows by this share of the
/// first-token target.
const WAIT_RANGE_SHARE: f64 = 0.2;
/// Few workers need longer queues to stay busy through bursts, so the range starts at this share
/// over the worker count, or at the maximum...
const FREE_WAIT_SHARE: f64 = 3.0;
const MAX_FREE_WAIT_SHARE: f64 = 0.4;
/// ...and is wider by this share over the worker count.
const EXTRA_WAIT_RANGE_SHARE: f64 = 0.5;
/// The decode pressure rises from 0 to 1 between these forecast occupancies.
const DECODE_PRESSURE_RANGE: (f64, f64) = (0.955, 1.01);
/// A range is computed again only if its fetch would take this share of the first-token target...
const SLOW_FETCH_SHARE: f64 = 0.25;
/// ...and computing takes at most this share of the fetch's time.
const RECOMPUTE_GAIN_SHARE: f64 = 0.8;
/// A prompt is split for latency only if it computes this many times the shortest queue's wait,
/// so that the overhead shrinks as queues grow.
const SPLIT_WAIT_FACTOR: f64 = 2.5;
/// A split must cut the prefill latency to this share.
const SPLIT_GAIN_SHARE: f64 = 0.9;
/// The accepted probability that an answer outlasts its deadline.
const DEADLINE_MISS_PROBABILITY: f64 = 0.005;

pub struct KvfleetPolicy {
    config: PolicyConfig,
    shedder: Shedder,
    router: Router,
    decode_placer: DecodePlacer,
}

impl KvfleetPolicy {
    pub fn new(config: &PolicyConfig) -> Self {
        Self {
            config: config.clone(),
            shedder: Shedder::default(),
            router: Router::default(),
            decode_placer: DecodePlacer::default(),
        }
    }

    fn shed_load(
        &mut self,
        context: &PlanContext,
        wait_seconds: f64,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        let (request, fleet) = (context.request, context.fleet);
        let (low_occupancy, high_occupancy) = DECODE_PRESSURE_RANGE;
        let worker_count = fleet.prefill_ranking.get_worker_count() as f64;
        let free_wait_share = (FREE_WAIT_SHARE / worker_count).min(MAX_FREE_WAIT_SHARE);
        let pressure = [
            (wait_seconds / context.first_token_target - free_wait_share)
                / (WAIT_RANGE_SHARE + EXTRA_WAIT_RANGE_SHARE / worker_count),
            (self.decode_placer.forecast_occupancy(context) - low_occupancy)
                / (high_occupancy - low_occupancy),
        ];
        explanation.prefill_pressure = pressure[PREFILL_POOL].max(0.0) as f32;
        explanation.decode_pressure = pressure[DECODE_POOL].max(0.0) as f32;
        // A request that a worker rejected has been counted and has passed before.
        if request.is_resumed || !request.busy_workers.is_empty() {
            return Ok(());
        }
        let output_tokens = fleet.output_lengths.predict_mean_tokens(request.limits);
        let computed_tokens = context.count_uncached_tokens(explanation.cached_blocks);
        let arrival = Arrival {
            tenant: request.tenant,
            class: Class {
                priority: request.priority,
                is_new_session: computed_tokens * 2.0 > f64::from(request.prompt_tokens),
            },
            cost: [
                computed_tokens,
                (f64::from(request.prompt_tokens) + output_tokens / 2.0) * output_tokens,
            ],
            capacity: [
                fleet.totals.prefill_tokens_per_second,
                fleet.totals.decode_token_steps_per_second,
            ],
            pressure,
            draw: rng.random(),
        };
        self.shedder.record_arrival(context.now, &arrival);
        match self.config.shedding {
            Shedding::Fair => self.shedder.check_arrival(&arrival, explanation),
            Shedding::Infeasible => Ok(()),
        }
    }

    /// While decode limits admission, prefill has idle workers whatever the offered demand.
    fn is_prefill_overloaded(&self, context: &PlanContext, earliest: &EarliestWorkers) -> bool {
        self.shedder.is_overloaded(PREFILL_POOL) && !earliest.are_all_idle(context)
    }

    /// Drops the routes whose blocks are better computed again.
    fn drop_slow_routes(
        &self,
        context: &PlanContext,
        earliest: &EarliestWorkers,
        budget: &Budget,
        routes: &mut Routes,
    ) {
        let queue = &context.fleet[earliest.workers[0]].prefill;
        let latest_time = budget.get_latest_prefill_time(context.now);
        let target_time =
            latest_time.min(context.now + context.first_token_target * SLOW_FETCH_SHARE);
        let is_prefill_scarce = self.is_prefill_overloaded(context, earliest)
            || earliest.get_wait_seconds(context) > 0.0;
        let mut cached_blocks = count_routed_blocks(&*routes);
        routes.retain(|route| {
            // Blocks in flight are being computed once for all of their readers.
            let accepted_time = if route.is_in_flight || is_prefill_scarce {
                latest_time
            } else {
                target_time
            };
            let remaining_blocks = cached_blocks - route.blocks.len() as u32;
            let compute_time = queue.get_free_time(context.now)
                + context.count_uncached_tokens(remaining_blocks) * queue.get_seconds_per_token();
            let is_faster = compute_time - context.now
                < (route.finish_time - context.now) * RECOMPUTE_GAIN_SHARE
                || (compute_time..route.finish_time).contains(&latest_time);
            let is_fetched = route.finish_time <= accepted_time || !is_faster;
            if !is_fetched {
                cached_blocks = remaining_blocks;
            }
            is_fetched
        });
    }

    fn place_prefill(
        &self,
        context: &PlanContext,
        earliest: &EarliestWorkers,
        work: &PrefillWork,
    ) -> Segments {
        let now = context.now;
        let single = prefill::select_worker(context, &self.config, work, earliest);
        let target_time = work
            .latest_finish_time
            .min(now + self.config.split_target.as_secs_f64());
        let compute_seconds =
            work.computed_tokens * context.fleet[single.worker].prefill.get_seconds_per_token();
        let is_needed = single.finish_time > work.latest_finish_time || context.request.is_resumed;
        let is_affordable = match self.config.split_mode {
            SplitMode::Adaptive => {
                is_needed
                    || (!self.is_prefill_overloaded(context, earliest)
                        && compute_seconds > earliest.get_wait_seconds(context) * SPLIT_WAIT_FACTOR)
            }
            SplitMode::Always => true,
            SplitMode::Never => false,
        };
        if single.finish_time > target_time
            && is_affordable
            && let Some(segments) =
                split::split_prompt(context, work, &earliest.workers, target_time)
            && segments[segments.len() - 1].finish_time - now
                < (single.finish_time - now) * if is_needed { 1.0 } else { SPLIT_GAIN_SHARE }
        {
            return segments;
        }
        smallvec![single]
    }

    fn place_decode(
        &mut self,
        context: &PlanContext,
        budget: &Budget,
        holders: &[WorkerIndex],
        ready_time: f64,
        rng: &mut PlannerRng,
    ) -> Result<DecodeChoice, RefusalReason> {
        let (now, request, fleet) = (context.now, context.request, context.fleet);
        let tail_tokens = fleet
            .output_lengths
            .predict_tail_tokens(request.limits, DEADLINE_MISS_PROBABILITY);
        let decode_seconds =
            request.deadline_after.as_secs_f64() - (ready_time - now) - budget.handoff_seconds;
        let work = DecodeWork {
            holders,
            final_tokens: f64::from(predict_final_tokens(
                request.prompt_tokens,
                request.limits,
                &fleet.output_lengths,
            )),
            ready_time,
            latest_start_time: budget
                .get_latest_prefill_time(now)
                .min(now + context.first_token_target),
            max_step_seconds: (decode_seconds / tail_tokens).max(1e-6),
        };
        let choice = self
            .decode_placer
            .select_worker(context, &self.config, &work, rng)
            .ok_or(RefusalReason::DecodeOverload)?;
        // In overload, a request that is likely to outlast its deadline yields to one that is not.
        let is_too_slow =
            choice.step_seconds > work.max_step_seconds && self.shedder.is_overloaded(DECODE_POOL);
        if !request.is_resumed && (!choice.has_room || is_too_slow) {
            return Err(RefusalReason::DecodeOverload);
        }
        Ok(choice)
    }

    fn create_assignment(
        &self,
        context: &PlanContext,
        worker: WorkerIndex,
        block_count: u32,
        fetches: Vec<FetchStep>,
        due_time: f64,
    ) -> Assignment {
        let due_seconds = if self.config.queue_order == QueueOrder::Fifo {
            0.0
        } else {
            due_time - context.now
        };
        // The pool sets the retention.
        Assignment {
            worker: context.fleet.name_worker(worker),
            block_count,
            fetches,
            retention: Retention::Home,
            home_ranges: Vec::new(),
            due_after: convert_to_duration(due_seconds),
        }
    }

    fn create_prefill_assignments(
        &self,
        context: &PlanContext,
        segments: &[Segment],
        routes: &[Route],
    ) -> Vec<Assignment> {
        let create_assignment = |(position, segment): (usize, &Segment)| {
            let previous = segments[..position].last();
            let mut fetches = Vec::from_iter(previous.map(|previous| FetchStep {
                blocks: 0..previous.block_count,
                sources: smallvec![context.fleet[previous.worker].id],
            }));
            let first_block = previous.map_or(0, |previous| previous.block_count);
            append_fetch_steps(
                context,
                segment.worker,
                routes,
                first_block..segment.block_count,
                &mut fetches,
            );
            self.create_assignment(
                context,
                segment.worker,
                segment.block_count,
                fetches,
                segment.due_time,
            )
        };
        segments.iter().enumerate().map(create_assignment).collect()
    }
}

impl Policy for KvfleetPolicy {
    fn get_offered_demand(&self, now: f64, fleet: &Fleet) -> OfferedDemand {
        let [prefill, decode] = self.shedder.demand.get_total_rates(now);
        let totals = &fleet.totals;
        let count_workers = |role, rate: f64, capacity: f64| match capacity > 0.0 {
            true => rate / capacity * fleet.get_ranking(role).get_worker_count() as f64,
            false => 0.0,
        };
        OfferedDemand {
            prefill_workers: count_workers(
                Role::Prefill,
                prefill,
                totals.prefill_tokens_per_second,
            ),
            decode_workers: count_workers(
                Role::Decode,
                decode,
                totals.decode_token_steps_per_second,
            ),
        }
    }

    fn list_shed_tenants(&self, _: f64, fleet: &Fleet) -> Vec<TenantId> {
        let totals = &fleet.totals;
        let capacity = [
            totals.prefill_tokens_per_second,
            totals.decode_token_steps_per_second,
        ];
        let pools = (0..2).filter(|&pool| self.shedder.is_overloaded(pool));
        pools
            .flat_map(|pool| {
                self.shedder
                    .demand
                    .iter_tenants_over_share(pool, capacity[pool])
            })
            .collect()
    }

    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let (now, request) = (context.now, context.request);
        let earliest = EarliestWorkers::find(context).ok_or(RefusalReason::PrefillOverload)?;
        let least_loaded = context
            .iter_least_loaded(Role::Decode)
            .next()
            .ok_or(RefusalReason::DecodeOverload)?;
        let [prefill_holders, decode_holders] =
            [Role::Prefill, Role::Decode].map(|role| context.find_holders(role, HOLDER_CANDIDATES));
        let mut routes = self.router.route_prefill_blocks(context);
        explanation.cached_blocks = count_routed_blocks(&routes);
        let budget = Budget::compute(context, &earliest, least_loaded, &routes)?;
        explanation.first_token_budget_seconds = budget.first_token_seconds as f32;
        self.shed_load(
            context,
            earliest.get_wait_seconds(context),
            rng,
            explanation,
        )?;

        self.drop_slow_routes(context, &earliest, &budget, &mut routes);
        explanation.cached_blocks = count_routed_blocks(&routes);
        explanation.ssd_blocks =
            count_routed_blocks(routes.iter().filter(|route| route.is_from_ssd));
        explanation.in_flight_blocks =
            count_routed_blocks(routes.iter().filter(|route| route.is_in_flight));
        let work = PrefillWork {
            routes: &routes,
            holders: &prefill_holders,
            fetched_blocks: explanation.cached_blocks,
            fetch_time: routes
                .iter()
                .map(|route| route.finish_time)
                .fold(now, f64::max),
            computed_tokens: context.count_uncached_tokens(explanation.cached_blocks),
            latest_finish_time: budget.get_latest_prefill_time(now),
        };
        let segments = self.place_prefill(context, &earliest, &work);
        let last = segments[segments.len() - 1];
        explanation.predicted_first_token_seconds =
            (last.finish_time - now + budget.handoff_seconds) as f32;
        if last.finish_time - now > budget.target_seconds && !request.is_resumed {
            return Err(RefusalReason::PrefillOverload);
        }

        let decode = self.place_decode(context, &budget, &decode_holders, last.finish_time, rng)?;
        let decode_routes = self.router.route_decode_blocks(
            context,
            decode.worker,
            last.worker,
            &routes,
            last.finish_time,
        );
        let ready_time = decode_routes
            .iter()
            .map(|route| route.finish_time)
            .fold(last.finish_time.max(decode.link_time), f64::max);
        let predicted_seconds =
            ready_time - now + 2.0 * decode.step_seconds + MESSAGE_DELAY_SECONDS;
        explanation.predicted_first_token_seconds = predicted_seconds as f32;
        if !request.is_resumed {
            budget.check_plan(context, &decode, last.finish_time, predicted_seconds)?;
        }

        let block_count = context.get_block_count();
        let mut decode_fetches = Vec::new();
        append_fetch_steps(
            context,
            decode.worker,
            &decode_routes,
            0..block_count,
            &mut decode_fetches,
        );
        Ok(Plan {
            prefill: self.create_prefill_assignments(context, &segments, &routes),
            decode: self.create_assignment(
                context,
                decode.worker,
                block_count,
                decode_fetches,
                ready_time,
            ),
            cached_blocks: explanation.cached_blocks,
            is_admission_checked: true,
            preempted_tenant: None,
            predicted_first_token_after: convert_to_duration(predicted_seconds),
            first_token_limit: convert_to_duration(budget.limit_seconds),
        })
    }
}
