//! The `kvfleet` policy: the cheapest plan that meets the request's budget.
//! `docs/internals/scheduling.md` describes it.

mod admission;
mod assignments;
mod budget;
mod candidate;
mod cost;
mod counted_costs;
mod decode;
mod demand;
mod flex;
mod paths;
mod pipeline;
mod prefill;
mod reception;
mod recomputation;
mod retry_forecast;
mod routes;
mod split;
mod stalled;
mod weights;

use kvfleet_config::{Config, SplitMode};
use kvfleet_protocol::{BlockRange, Plan, RefusalReason, RequestId, Role, TenantId, Tier};
use smallvec::SmallVec;

use crate::planner::context::PlanContext;
use crate::planner::links::LinkIndex;
use crate::planner::load::{FleetView, get_certain_tokens};
use crate::planner::{DemandTotals, Explanation, PlannerRng, Policy, convert_to_duration};
use crate::prices::PriceForecast;
use crate::topology::LocationIndex;
use admission::{Admission, Bottleneck, LinkAdmission, RequestDemand};
use assignments::{create_assignment, create_prefill_assignments};
use budget::{Budget, compute_due_time};
use candidate::{CandidateList, Search};
use cost::{Device, PlanHistory, Prices, price_shared_link};
use decode::{DecodeChoice, DecodePlacer, DecodeWork};
use demand::Resource;
use paths::{Destination, DomainHoldings, PathUsage};
use prefill::{Candidates, PrefillPlacer};
use routes::{Route, Router, Routes, count_routed_blocks, iter_deliveries};

use pipeline::{Pipeline, Segment};

/// A prompt that computes for longer than this share of the first-token target cannot also wait in the
/// queues of an overloaded pool, unless it is split.
const MAX_UNSPLIT_TARGET_SHARE: f64 = 0.75;

pub struct KvfleetPolicy {
    can_split: bool,
    admission: Admission,
    link_admission: LinkAdmission,
    history: PlanHistory,
    router: Router,
    decode_placer: DecodePlacer,
    /// The last tenant that other tenants' deadlines kept from its share, and until when that counts.
    underserved_tenant: Option<(TenantId, f64)>,
}

/// What one decision has found before it places the request.
struct Options {
    prefill: Candidates,
    decode: CandidateList,
    /// The estimated cost of the sequence on each of `decode`. Empty in a flat fleet.
    decode_costs: SmallVec<[f64; 16]>,
    work: DecodeWork,
    holdings: DomainHoldings,
    /// The domain that `routes` suit best.
    home: LocationIndex,
    routes: Routes,
    budget: Budget,
    prices: Prices,
    search: Search,
    has_urgent_priority: bool,
    /// The part of a queued job's spare time that the request may not use.
    reserved_seconds: f64,
}

/// The workers and sources of a plan that has not been checked yet.
struct Draft {
    pipeline: Pipeline,
    routes: Routes,
    decode: DecodeChoice,
    decode_routes: Routes,
}

impl Draft {
    /// Returns the blocks that the plan puts on each shared link.
    fn sum_path_usage(&self, context: &PlanContext) -> PathUsage {
        let (mut usage, mut previous) = (PathUsage::default(), None::<&Segment>);
        if context.links.is_flat() {
            return usage;
        }
        let mut add_blocks = |source, reader, blocks: BlockRange| {
            let ends = [source, context.get_location(reader)];
            if ends[0] != ends[1] {
                let local_blocks =
                    (context.get_local_blocks(reader)).count_blocks(&blocks, Some(Tier::Dram));
                usage.add_transfer(ends, blocks.len() as u32 - local_blocks);
            }
        };
        for segment in &self.pipeline.segments {
            let first_block = previous.map_or(0, |previous| previous.block_count);
            if let Some(previous) = previous.replace(segment) {
                add_blocks(
                    context.get_location(previous.worker),
                    segment.worker,
                    0..first_block,
                );
            }
            for Route {
                location, blocks, ..
            } in &self.routes
            {
                let part = blocks.start.max(first_block)..blocks.end.min(segment.block_count);
                add_blocks(*location, segment.worker, part);
            }
        }
        for route in &self.decode_routes {
            add_blocks(route.location, self.decode.worker, route.blocks.clone());
        }
        usage
    }
}

impl Options {
    /// Removes the candidates in other domains whose lower load cannot pay for leaving `home`.
    fn remove_remote_candidates(&mut self, context: &PlanContext) {
        let (home, near) = (self.home, self.prefill.earliest_near);
        let is_home = |worker| context.get_location(worker) == home;
        let home_costs = (self.decode.iter().zip(&self.decode_costs))
            .filter_map(|(candidate, &cost)| is_home(candidate.worker).then_some(cost));
        let Some(home_cost) = home_costs.reduce(f64::min).filter(|_| is_home(near)) else {
            return;
        };
        let cached_blocks = count_routed_blocks(&self.routes);
        let compute_seconds = context.predict_compute_seconds(near, cached_blocks);
        let recomputation_cost =
            (context.predict_compute_seconds(near, 0) - compute_seconds) * self.prices.compute;
        let price_move = |location| {
            (self
                .holdings
                .price_import(context, location, cached_blocks, cached_blocks))
            .min(recomputation_cost)
        };
        let wait_seconds = context.fleet[near].prefill.get_free_time(context.now) - context.now;
        let queue_cost = self.prices.price_delay(compute_seconds, wait_seconds);
        let mut kept_locations = SmallVec::<[_; 8]>::from_elem(home, 1);
        // The first candidate holds the most, and stays.
        for index in (1..self.decode.len()).rev() {
            let location = context.get_location(self.decode[index].worker);
            let max_gain = home_cost + queue_cost - self.decode_costs[index];
            let price_handoff = || {
                let mut prefill = self.prefill.list.iter();
                let is_remote = prefill.all(|other| context.get_location(other.worker) != location);
                let block_count =
                    u32::from(is_remote) * (context.get_block_count() - cached_blocks);
                price_shared_link(
                    context,
                    LinkIndex::entering(location.domain),
                    0..block_count,
                )
            };
            if location == home
                || max_gain > 0.0 && price_move(location) + price_handoff() < max_gain
            {
                kept_locations.push(location);
            } else {
                self.decode.remove(index);
                self.decode_costs.remove(index);
            }
        }
        self.prefill.list.retain(|candidate| {
            let location = context.get_location(candidate.worker);
            kept_locations.contains(&location) || price_move(location) <= queue_cost
        });
    }

    fn create_placer<'a>(
        &'a self,
        context: &'a PlanContext,
        routes: &'a Routes,
    ) -> PrefillPlacer<'a> {
        let link_times = self.decode.iter().map(|candidate| {
            (context.fleet[candidate.worker].ingress).predict_finish_time(
                context.get_fetch_time(),
                context.count_bytes(candidate.missing_blocks),
            )
        });
        // The first decode candidate holds the most.
        let relayed = (routes.iter().filter(|route| route.is_from_ssd)).map(|route| {
            route.blocks.len() as u32 - self.decode[0].local.count_blocks(&route.blocks, None)
        });
        let cached_blocks = count_routed_blocks(&self.routes);
        let destinations = self
            .decode_costs
            .iter()
            .zip(&self.decode)
            .map(|(&cost, candidate)| {
                (
                    Destination::new(context, &self.holdings, candidate, cached_blocks),
                    cost,
                )
            });
        PrefillPlacer {
            destinations: destinations.collect(),
            context,
            prices: &self.prices,
            routes,
            decode_link_time: link_times.fold(f64::INFINITY, f64::min),
            relayed_blocks: relayed.sum(),
            is_urgent: self.search == Search::Urgent,
            reserved_seconds: self.reserved_seconds,
        }
    }

    /// If the cheapest worker is in another domain, the routes change to the sources that suit that one.
    fn place_unsplit(&mut self, context: &PlanContext, router: &Router) -> Pipeline {
        for candidate in &self.decode {
            context.fleet[candidate.worker].decode.prefetch_arrays();
        }
        let pipeline = (self.create_placer(context, &self.routes)).place_unsplit(&self.prefill);
        let worker = pipeline.get_last_segment().worker;
        context.fleet.prefetch_participant(worker);
        let location = context.get_location(worker);
        if location == self.home || !self.holdings.has_several_domains() {
            return pipeline;
        }
        self.home = location;
        self.routes = router.route_prefill_blocks(context, &self.prices, Some(worker), location);
        (self.create_placer(context, &self.routes)).place_unsplit(&self.prefill)
    }

    /// Returns what the request would use, in seconds of workers of the mean speed.
    fn measure_demand(&self, context: &PlanContext, unsplit: &Segment) -> RequestDemand {
        let (fleet, totals) = (context.fleet, &context.fleet.totals);
        let (prefill, cached_blocks) = (&fleet[unsplit.worker], count_routed_blocks(&self.routes));
        let weighted_tokens = context.predict_compute_seconds(unsplit.worker, cached_blocks)
            / prefill.prefill.speed.get_seconds_per_token(0.0);
        let decode_link_seconds = (self.decode.iter()).map(|candidate| {
            fleet[candidate.worker]
                .ingress
                .convert_to_seconds(context.count_bytes(candidate.missing_blocks))
        });
        let decode_seconds =
            self.work.step_count * context.predict_idle_step_seconds(self.decode[0].worker);
        RequestDemand {
            cost: [
                weighted_tokens * fleet.count_workers(Role::Prefill)
                    / totals.prefill_tokens_per_second,
                prefill
                    .ingress
                    .convert_to_seconds(context.count_bytes(unsplit.received_blocks)),
                self.work.token_steps * fleet.count_workers(Role::Decode)
                    / totals.decode_token_steps_per_second,
                decode_link_seconds.fold(f64::INFINITY, f64::min),
            ],
            cached_tokens: f64::from(cached_blocks) * f64::from(context.block_tokens),
            output_tokens: self.work.step_count,
            has_extended_budget: self.budget.is_extended,
            is_predicted_late: unsplit.ready_time - context.now + decode_seconds
                > context.request.deadline_after.as_secs_f64(),
            wait_seconds: self.prefill.get_wait_seconds(context),
        }
    }
}

impl KvfleetPolicy {
    pub fn new(config: &Config) -> Self {
        Self {
            can_split: config.policy.split_mode == SplitMode::Adaptive,
            admission: Admission::new(config.requests.first_token_target.as_secs_f64()),
            link_admission: LinkAdmission::default(),
            history: PlanHistory::default(),
            router: Router::default(),
            decode_placer: DecodePlacer::default(),
            underserved_tenant: None,
        }
    }

    fn find_options(
        &mut self,
        context: &PlanContext,
        search: Search,
    ) -> Result<Options, RefusalReason> {
        let [egress_seconds, ingress_seconds] = [
            (Role::Prefill, Device::Egress),
            (Role::Decode, Device::Ingress),
        ]
        .map(|(role, device)| self.history.get_slow_link_seconds(role, device));
        let holdings = DomainHoldings::new(context);
        let prefill = Candidates::find(context, search, holdings.get_largest(), egress_seconds)
            .ok_or(RefusalReason::PrefillOverload)?;
        let mut decode = self
            .decode_placer
            .find_candidates(context, search, ingress_seconds);
        let home = (holdings.get_largest()).unwrap_or(context.get_location(prefill.earliest));
        if !context.links.is_flat() {
            (self.decode_placer).add_near_candidates(
                &mut decode,
                context,
                search,
                home,
                &prefill.list,
            );
        }
        decode::add_fast_candidates(&mut decode, context, search, prefill.earliest);
        let first = decode.first().ok_or(RefusalReason::DecodeOverload)?;
        // A slow link does not stand for its pool.
        let decode_worker = (decode.iter().map(|candidate| candidate.worker))
            .find(|&worker| {
                context.fleet[worker]
                    .ingress
                    .convert_to_seconds(context.block_bytes)
                    <= ingress_seconds
            })
            .unwrap_or(first.worker);
        let cached_blocks = self.router.divide_chain(context);
        let workers = [prefill.earliest, decode_worker];
        let supply_seconds = self.router.predict_supply_seconds(context);
        let min_step_seconds = (decode.iter())
            .map(|candidate| context.predict_idle_step_seconds(candidate.worker))
            .fold(f64::INFINITY, f64::min);
        let mut budget = Budget::compute(
            context,
            workers,
            min_step_seconds,
            cached_blocks,
            supply_seconds,
            self.can_split,
        )?;
        let (has_urgent_priority, is_outranked) =
            self.admission.compare_with_urgent_priority(context);
        // It leaves as much of its budget to the urgent priority as shedding lets the queues grow.
        let reserved_seconds =
            f64::from(is_outranked) * context.first_token_target * admission::OVERLOAD_QUEUE_SHARE;
        budget.safe_seconds -= reserved_seconds;
        let step_seconds = context.fleet[decode_worker]
            .decode
            .predict_full_step_seconds();
        let mut prices = Prices::new(
            context,
            &self.history,
            prefill.get_wait_seconds(context),
            budget.get_latest_time(context.now),
            1.5 * step_seconds + context.delays.message_seconds,
        );

        if has_urgent_priority {
            // Its compute delays only worse priorities.
            prices.compute = 1.0;
        }
        for candidate in prefill.list.iter().chain(&decode) {
            context.fleet.prefetch_candidate_arrays(candidate.worker);
        }
        let holder = (prefill.holder).filter(|&worker| context.get_location(worker) == home);
        let routes = self
            .router
            .route_prefill_blocks(context, &prices, holder, home);
        let work = DecodeWork::new(context);
        let decode_costs =
            (decode.iter().take_while(|_| !context.links.is_flat())).map(|candidate| {
                (self.decode_placer).estimate_cost(
                    context,
                    &prices,
                    &work,
                    candidate.worker,
                    search,
                )
            });
        Ok(Options {
            search,
            has_urgent_priority,
            reserved_seconds,
            prices,
            decode_costs: decode_costs.collect(),
            work,
            holdings,
            home,
            prefill,
            decode,
            routes,
            budget,
        })
    }

    /// A split costs compute, and pins the prompt on several workers. An overloaded pool with no idle
    /// worker pays for that with refusals, so it splits only a prompt that is too long for one worker,
    /// or whose length lacks its share.
    fn should_try_split(
        &self,
        context: &PlanContext,
        options: &Options,
        unsplit: &Pipeline,
    ) -> bool {
        let is_saturated = (self.admission).is_overloaded(context.now, Resource::PrefillTime)
            && options.prefill.get_wait_seconds(context) > 0.0
            && !options.has_urgent_priority;
        let is_needed = || {
            let worker = unsplit.get_last_segment().worker;
            let compute_seconds =
                context.predict_compute_seconds(worker, count_routed_blocks(&options.routes));
            compute_seconds > context.first_token_target * MAX_UNSPLIT_TARGET_SHARE
                || !self.admission.has_prompt_length_share(context)
        };
        self.can_split && !context.is_flex && (!is_saturated || unsplit.is_late && is_needed())
    }

    /// Returns the cheapest of `unsplit`, its splits, and the same with slow sources replaced by
    /// compute.
    fn place_prefill(
        &self,
        context: &PlanContext,
        options: &Options,
        unsplit: Pipeline,
    ) -> (Pipeline, Routes) {
        let improve = |placer: &PrefillPlacer, unsplit| match self
            .should_try_split(context, options, &unsplit)
        {
            true => placer.place_split(&options.prefill, unsplit),
            false => unsplit,
        };
        let placer = options.create_placer(context, &options.routes);
        let mut best = (improve(&placer, unsplit), options.routes.clone());
        // A request that leaves its blocks, or may have to, can compute them in place of a transfer.
        let (home, destination) = (options.holdings.get_largest(), best.0.destination);
        let remote_worker = (options.prefill.list.iter())
            .take_while(|_| destination != home || options.search.is_wide())
            .map(|candidate| {
                (
                    candidate.worker,
                    Some(context.get_location(candidate.worker)),
                )
            })
            .filter(|entry| home.is_some() && entry.1 != home)
            .min_by_key(|entry| entry.1 != destination);
        let workers = [options.prefill.earliest_near]
            .into_iter()
            .chain(remote_worker.map(|entry| entry.0));
        for routes in workers
            .flat_map(|worker| recomputation::iter_recomputations(&placer, worker, self.can_split))
        {
            let placer = options.create_placer(context, &routes);
            let pipeline = improve(&placer, placer.place_unsplit(&options.prefill));
            if pipeline.cost < best.0.cost {
                best = (pipeline, routes);
            }
        }
        best
    }

    /// Returns the decode worker and the sources of its blocks.
    fn place_decode(
        &mut self,
        context: &PlanContext,
        options: &Options,
        pipeline: &Pipeline,
        routes: &Routes,
    ) -> (DecodeChoice, Routes) {
        let cheapest = self.select_decode(context, options, &options.decode, pipeline, routes);
        if !cheapest.0.is_queued() {
            return cheapest;
        }
        // A fetch can cost each request more than its wait for a full holder. But only one request
        // pays for the fetch, and without it the waits never end.
        let mut underused = options.decode.clone();
        underused.retain(|candidate| {
            candidate.worker != cheapest.0.worker && decode::is_underused(context, candidate.worker)
        });
        (!underused.is_empty())
            .then(|| self.select_decode(context, options, &underused, pipeline, routes))
            .filter(|(choice, _)| {
                !choice.is_queued()
                    && !choice.is_fallback()
                    && choice.start_time + choice.first_step_seconds <= options.prices.latest_time
            })
            .unwrap_or(cheapest)
    }

    /// Returns the cheapest of `candidates` and the sources of its blocks.
    fn select_decode(
        &mut self,
        context: &PlanContext,
        options: &Options,
        candidates: &CandidateList,
        pipeline: &Pipeline,
        routes: &Routes,
    ) -> (DecodeChoice, Routes) {
        let (prices, work, last) = (&options.prices, &options.work, pipeline.get_last_segment());
        let mut choice = (self.decode_placer).select_worker(
            context,
            prices,
            work,
            &options.holdings,
            candidates,
            last,
        );
        context.fleet.prefetch_participant(choice.worker);
        let routes =
            (self.router).route_decode_blocks(context, prices, choice.worker, pipeline, routes);
        let relayed_blocks =
            count_routed_blocks(routes.iter().filter(|route| route.source == last.worker));
        let handoff_time =
            last.predict_handoff(context, &context.fleet[last.worker].egress, relayed_blocks);
        let block_time = iter_deliveries(context, &routes, choice.worker)
            .map(|delivery| match delivery.route.source == choice.worker {
                true => delivery.route.read_time,
                false => delivery.time,
            })
            .fold(handoff_time, f64::max);
        if block_time > choice.block_time {
            let candidate = (choice.worker, choice.received_blocks);
            choice =
                (self.decode_placer).evaluate_worker(context, prices, work, candidate, block_time);
        }
        (choice, routes)
    }

    /// Fails unless the plan meets the request's targets.
    fn check_plan(
        &self,
        context: &PlanContext,
        options: &Options,
        decode: &DecodeChoice,
    ) -> Result<(), RefusalReason> {
        let (now, request, budget) = (context.now, context.request, &options.budget);
        let is_decode_idle = context.fleet[decode.worker].decode.get_sequence_count() == 0;
        // No later plan would be faster, so only the deadline can refuse such a request.
        let is_fleet_idle = context.booking_count == 0 && is_decode_idle;
        // The sequence waits for half a step on average, and for a whole one at most.
        let latest_start_time =
            now + budget.safe_seconds - decode.first_step_seconds - decode.step_seconds / 2.0;
        if request.is_credited {
            // It cannot be refused, so the gateway repeats a plan request that gets an error.
            return match decode.is_inadmissible {
                true => Err(RefusalReason::DecodeOverload),
                false => Ok(()),
            };
        } else if decode.block_time > latest_start_time && !is_fleet_idle {
            return Err(RefusalReason::PrefillOverload);
        }
        if decode.safe_start_time > latest_start_time.max(decode.block_time) {
            return Err(match decode.dominant_tenant {
                Some(_) => RefusalReason::OverFairShare,
                None => RefusalReason::DecodeOverload,
            });
        }
        if decode.is_inadmissible {
            return Err(RefusalReason::DecodeOverload);
        } else if context.is_stalled() {
            return Ok(());
        }
        let first_token_seconds = decode.start_time + decode.first_step_seconds - now;
        // In overload, a request that is likely to miss its deadline is refused in favor of one that is not.
        let is_too_slow = first_token_seconds
            > options
                .work
                .get_first_token_limit(context, decode.step_seconds)
            || decode.is_too_slow && self.admission.is_overloaded(now, Resource::DecodeMemory);
        // A client that sets a short timeout may expect a short answer, but cannot foresee slow transfers.
        // So each second that those add reserves one for the answer, up to the time of a long one.
        let transfer_seconds = first_token_seconds
            - context.predict_compute_seconds(options.prefill.earliest, 0)
            - context.first_token_target;
        let uncertain_tokens =
            options.work.tail_tokens - f64::from(get_certain_tokens(request.limits));
        let reserve_seconds = transfer_seconds.min(uncertain_tokens * decode.step_seconds);
        let limit_seconds = budget.limit_seconds - reserve_seconds.max(0.0);
        let work_seconds = first_token_seconds - context.delays.get_total_seconds();
        // The budget's limit may be that of a faster worker, which has no room.
        let idle_limit_seconds =
            context.get_first_token_limit(context.predict_idle_step_seconds(decode.worker));
        let load = &context.fleet[decode.worker].decode;
        let misses_deadline =
            |step_seconds| work_seconds > options.work.get_first_token_limit(context, step_seconds);
        // Admitted deadlines hold against other tenants, so shares are restored by admitting no more.
        let withholds_share = (self.underserved_tenant)
            .is_some_and(|(tenant, end_time)| tenant != request.tenant && now < end_time)
            && misses_deadline(load.predict_step_seconds(load.get_capacity_tokens() / 2.0));
        // The answer may be shorter than most, and on an idle worker it displaces nothing.
        if work_seconds > limit_seconds
            || !is_decode_idle
                && misses_deadline(context.predict_idle_step_seconds(decode.worker))
                && work_seconds <= idle_limit_seconds
        {
            Err(RefusalReason::DeadlineTooShort)
        } else if withholds_share {
            Err(RefusalReason::OverFairShare)
        } else if is_too_slow && !is_decode_idle || work_seconds > idle_limit_seconds {
            Err(RefusalReason::DecodeOverload)
        } else {
            Ok(())
        }
    }

    /// Returns the cheapest plan, after a wider search if that of `options` is slow. `options` are then
    /// those of the last search.
    fn search_plans(
        &mut self,
        context: &PlanContext,
        options: &mut Options,
        unsplit: Pipeline,
    ) -> Result<Draft, RefusalReason> {
        let (pipeline, routes) = self.place_prefill(context, options, unsplit);
        let (decode, decode_routes) = self.place_decode(context, options, &pipeline, &routes);
        // The prefill workers were chosen for an estimate of the decode workers' costs.
        let is_expected = options.holdings.get_largest().is_none_or(|home| {
            pipeline.destination != Some(home) || context.get_location(decode.worker) == home
        });
        let slow_time = context.now.midpoint(options.prices.latest_time);
        if options.search.is_wide()
            || decode.safe_start_time <= slow_time && !decode.is_fallback() && is_expected
        {
            return Ok(Draft {
                pipeline,
                routes,
                decode,
                decode_routes,
            });
        }
        let search = match options.prices.is_too_late(decode.block_time) {
            true => Search::Urgent,
            false => Search::Wide,
        };
        *options = self.find_options(context, search)?;
        let unsplit = options.place_unsplit(context, &self.router);
        self.search_plans(context, options, unsplit)
    }

    fn place_request(
        &mut self,
        context: &PlanContext,
        options: &mut Options,
        unsplit: Pipeline,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let draft = self.search_plans(context, options, unsplit)?;
        let bottleneck = Bottleneck::find(context, &draft.sum_path_usage(context));
        let Draft {
            pipeline,
            routes,
            decode,
            decode_routes,
        } = draft;
        let workers = [pipeline.get_last_segment().worker, decode.worker];
        let [source, reader] = workers.map(|worker| context.get_location(worker));
        if context.links.is_path_cut(source, reader) && decode.received_blocks > 0 {
            return Err(RefusalReason::Unavailable);
        }
        explanation.cached_blocks = count_routed_blocks(&routes);
        explanation.ssd_blocks =
            count_routed_blocks(routes.iter().filter(|route| route.is_from_ssd));
        explanation.in_flight_blocks =
            count_routed_blocks(routes.iter().filter(|route| route.is_in_flight));
        let first_token_time = decode.start_time + decode.first_step_seconds;
        let predicted_seconds = first_token_time - context.now;
        explanation.predicted_first_token_seconds = predicted_seconds as f32;
        if decode.is_share_denied {
            self.underserved_tenant = Some((
                context.request.tenant,
                context.now + context.first_token_target,
            ));
        }
        let request = context.request;
        if let Some(bottleneck) = bottleneck.filter(|_| !context.is_stalled()) {
            if request.is_credited {
                LinkAdmission::check_credited_request(context, bottleneck)?;
            } else if request.busy_workers.is_empty() {
                (self.link_admission).check_new_request(context, bottleneck, rng, explanation)?;
            }
        }
        self.check_plan(context, options, &decode)?;
        let pins = (pipeline.segments.iter())
            .map(|segment| (segment.worker, segment.block_count))
            .chain([(decode.worker, decode.received_blocks)]);
        if context.is_stalled()
            && (self.admission.stalled_budget).would_fill_dram(
                context,
                options.work.step_count,
                pins,
            )
        {
            return Err(RefusalReason::PrefillOverload);
        }
        if let Some(bottleneck) = bottleneck.filter(|_| context.is_stalled()) {
            (self.link_admission).check_stalled_request(
                context,
                bottleneck,
                options.work.step_count,
            )?;
        }

        let wait_seconds = options.prefill.get_wait_seconds(context);
        (self.history).record_plan(
            context,
            &options.prices,
            predicted_seconds,
            wait_seconds,
            workers,
        );
        let limit_seconds = options
            .work
            .get_first_token_limit(context, decode.step_seconds);
        explanation.first_token_limit_seconds = Some(limit_seconds as f32);
        let spare_seconds = (limit_seconds - context.margin_seconds - predicted_seconds).max(0.0);
        let slack_seconds = options
            .budget
            .get_slack_seconds(context, first_token_time)
            .min(spare_seconds);
        let times = [
            decode.start_time,
            compute_due_time(context, decode.start_time, slack_seconds),
        ];
        let blocks = 0..context.get_block_count();
        Ok(Plan {
            prefill: create_prefill_assignments(
                context,
                &pipeline.segments,
                &routes,
                slack_seconds,
            ),
            decode: create_assignment(context, decode.worker, &decode_routes, blocks, times),
            cached_blocks: explanation.cached_blocks,
            history: Default::default(),
            service_tier: Default::default(),
            is_admission_checked: true,
            preempted_tenant: (decode.dominant_tenant)
                .filter(|&tenant| tenant != context.request.tenant),
            predicted_first_token_after: convert_to_duration(predicted_seconds),
            first_token_limit: convert_to_duration(options.budget.limit_seconds),
        })
    }
}

impl Policy for KvfleetPolicy {
    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        if context.is_flex {
            return self.plan_flex_request(context, rng, explanation);
        }
        let search = match context.is_stalled() {
            true => Search::Wide,
            false if context.is_backlogged => Search::Minimal,
            false => Search::Narrow,
        };
        let (request, mut options) = (context.request, self.find_options(context, search)?);
        explanation.cached_blocks = count_routed_blocks(&options.routes);
        explanation.first_token_budget_seconds = options.budget.target_seconds as f32;
        if !search.is_wide() {
            options.remove_remote_candidates(context);
        }
        let unsplit = options.place_unsplit(context, &self.router);
        let demand = options.measure_demand(context, unsplit.get_last_segment());
        if context.is_stalled() {
            self.admission.check_stalled_request(context, &demand)?;
            let plan = self.place_request(context, &mut options, unsplit, rng, explanation)?;
            (self.admission).record_stalled_request(context, &demand);
            return Ok(plan);
        }
        // A request that a worker rejected has been counted, and has passed before.
        if !request.busy_workers.is_empty() || request.is_credited && request.attempt.number > 1 {
            self.admission.replace_estimated_cost(request, &demand);
            return self.place_request(context, &mut options, unsplit, rng, explanation);
        }
        let precedence = self.admission.select_precedence(context);
        let result = match (self.admission).check_new_request(
            context,
            &demand,
            precedence,
            rng,
            explanation,
        ) {
            Err(reason) if !request.is_credited => {
                explanation.retry_after_seconds =
                    self.admission.book_retry(context, &demand) as f32;
                Err(reason)
            }
            _ => self.place_request(context, &mut options, unsplit, rng, explanation),
        };
        (self.admission).record_outcome(context, &demand, precedence, result.is_ok());
        result
    }

    fn forecast_prices(&self) -> Option<PriceForecast> {
        self.history.forecast_prices()
    }

    fn get_demand_totals(&self) -> DemandTotals {
        self.admission.totals
    }

    fn withdraw_demand(&mut self, request: RequestId) {
        self.admission.subtract_counted_cost(request);
    }

    fn list_shed_tenants(&self, now: f64, fleet: FleetView) -> Vec<TenantId> {
        self.admission.list_shed_tenants(now, fleet)
    }
}
