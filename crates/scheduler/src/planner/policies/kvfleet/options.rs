//! The candidates of one decision, and a plan among them that has not been checked yet.

use kvfleet_protocol::{BlockRange, Role, Tier};
use smallvec::SmallVec;

use super::admission::RequestDemand;
use super::budget::Budget;
use super::candidate::{CandidateList, Search};
use super::cost::{Prices, price_shared_link};
use super::decode::{DecodeChoice, DecodeWork};
use super::paths::{Destination, DomainHoldings, PathUsage};
use super::pipeline::{Pipeline, Segment};
use super::prefill::{Candidates, PrefillPlacer};
use super::routes::{Route, Router, Routes, count_routed_blocks};
use crate::planner::context::PlanContext;
use crate::planner::links::LinkIndex;
use crate::topology::LocationIndex;

/// What one decision has found before it places the request.
pub(super) struct Options {
    pub prefill: Candidates,
    pub decode: CandidateList,
    /// The estimated cost of the sequence on each of `decode`. Empty in a flat fleet.
    pub decode_costs: SmallVec<[f64; 16]>,
    pub work: DecodeWork,
    pub holdings: DomainHoldings,
    /// The domain that `routes` suit best.
    pub home: LocationIndex,
    pub routes: Routes,
    pub budget: Budget,
    pub prices: Prices,
    pub search: Search,
    pub has_urgent_priority: bool,
    /// The part of a queued job's spare time that the request may not use.
    pub reserved_seconds: f64,
}

impl Options {
    /// Removes the candidates in other domains whose lower load cannot pay for leaving `home`.
    pub fn remove_remote_candidates(&mut self, context: &PlanContext) {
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

    pub fn create_placer<'a>(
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
    pub fn place_unsplit(&mut self, context: &PlanContext, router: &Router) -> Pipeline {
        for candidate in &self.decode {
            context.fleet[candidate.worker]
                .decode
                .prefetch_first_points();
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

    /// Returns the latest start of `decode` that needs no wider search. No search avoids the shortest
    /// prefill queue, so a planner that is behind discounts that wait, unless the plan would be refused.
    pub fn get_slow_time(&self, context: &PlanContext, decode: &DecodeChoice) -> f64 {
        let slow_time = context.now.midpoint(self.prices.latest_time);
        match context.is_backlogged {
            true => (slow_time + self.prefill.get_wait_seconds(context))
                .min(decode.get_latest_start_time(self.prices.latest_time)),
            false => slow_time,
        }
    }

    /// Returns what the request would use, in seconds of workers of the mean speed.
    pub fn measure_demand(&self, context: &PlanContext, unsplit: &Segment) -> RequestDemand {
        let (fleet, totals) = (context.fleet, &context.fleet.totals);
        let (prefill, cached_blocks) = (&fleet[unsplit.worker], count_routed_blocks(&self.routes));
        let weighted_tokens = context.predict_compute_seconds(unsplit.worker, cached_blocks)
            / prefill.prefill.speed.get_seconds_per_token(0.0);
        let decode_link_seconds = (self.decode.iter()).map(|candidate| {
            fleet[candidate.worker]
                .ingress
                .convert_to_seconds(context.count_bytes(candidate.missing_blocks))
        });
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
            wait_seconds: self.prefill.get_wait_seconds(context),
        }
    }
}

/// The workers and sources of a plan that has not been checked yet.
pub(super) struct Draft {
    pub pipeline: Pipeline,
    pub routes: Routes,
    pub decode: DecodeChoice,
    pub decode_routes: Routes,
}

impl Draft {
    /// Returns the blocks that the plan puts on each shared link.
    pub fn sum_path_usage(&self, context: &PlanContext) -> PathUsage {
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
