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
mod feasibility;
mod flex;
mod options;
mod paths;
mod pipeline;
mod prefill;
mod reception;
mod recomputation;
mod resumption;
mod retry_forecast;
mod routes;
mod split;
mod stalled;
mod weights;

use kvfleet_config::{Config, SplitMode};
use kvfleet_protocol::{Plan, PlanRequest, RefusalReason, RequestId, Role, TenantId};

use crate::planner::context::PlanContext;
use crate::planner::load::FleetView;
use crate::planner::{DemandTotals, Explanation, PlannerRng, Policy, convert_to_duration};
use crate::prices::PriceForecast;
use admission::{Admission, Bottleneck, LinkAdmission};
use assignments::{create_assignment, create_prefill_assignments};
use budget::{Budget, compute_due_time};
use candidate::{CandidateList, Search};
use cost::{Device, PlanHistory, Prices};
use decode::{DecodeChoice, DecodePlacer, DecodeWork};
use demand::Resource;
use paths::DomainHoldings;
use prefill::{Candidates, PrefillPlacer, find_preferred_domain};
use routes::{Router, Routes, count_routed_blocks, iter_deliveries};

use pipeline::Pipeline;

use options::{Draft, Options};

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
        let home =
            (holdings.get_largest()).or_else(|| find_preferred_domain(context, egress_seconds));
        let prefill = Candidates::find(context, search, home, egress_seconds)
            .ok_or(RefusalReason::PrefillOverload)?;
        let mut decode = self
            .decode_placer
            .find_candidates(context, search, ingress_seconds);
        let home = home.unwrap_or(context.get_location(prefill.earliest));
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
        let is_queue_long =
            budget.is_extended || prefill.get_wait_seconds(context) > context.first_token_target;
        let is_outranked = is_outranked || self.admission.must_leave_slack(context, is_queue_long);
        // It leaves as much of its budget to those before it as shedding lets the queues grow.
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
    /// whose length lacks its share, or that is stalled and would be deferred again.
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
                || context.is_stalled()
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
        if (self.admission.stalled_budget).must_read_ssd(context, options.work.step_count)
            && options.routes.iter().any(|route| route.is_from_ssd)
        {
            return best;
        }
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
        let slow_time = options.get_slow_time(context, &decode);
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
                explanation.ssd_blocks > 0,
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
            in_flight_blocks: (context.sources)
                .count_uncomputed_blocks(explanation.cached_blocks, explanation.in_flight_blocks)
                .try_into()
                .ok(),
            history: Default::default(),
            lifetime_copies: Vec::new(),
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
        if context.is_stalled() {
            return self.plan_stalled_request(context, rng, explanation);
        }
        let search = match context.is_backlogged {
            true => Search::Minimal,
            false => Search::Narrow,
        };
        let (request, mut options) = (context.request, self.find_options(context, search)?);
        explanation.cached_blocks = count_routed_blocks(&options.routes);
        explanation.first_token_budget_seconds = options.budget.target_seconds as f32;
        options.remove_remote_candidates(context);
        let unsplit = options.place_unsplit(context, &self.router);
        let demand = options.measure_demand(context, unsplit.get_last_segment());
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

    fn record_shared_plan(
        &mut self,
        now: f64,
        fleet: FleetView,
        request: &PlanRequest,
        plan: &Plan,
    ) {
        if !request.is_resumed() {
            self.admission.record_shared_request(now);
        } else if let Some(earliest) = fleet.prefill_ranking.iter().next() {
            self.charge_stalled_plan(now, fleet, earliest, request, plan);
        }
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
