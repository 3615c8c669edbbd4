//! Source selection: which worker sends each range of the chain.

use std::ops::Range;

use kvfleet_protocol::{BlockRange, Tier};
use smallvec::SmallVec;

use super::cost::{Device, Prices};
use super::paths::PathUsage;
use super::pipeline::Pipeline;
use crate::WorkerIndex;
use crate::chain::visit_subranges;
use crate::planner::context::{PlanContext, Source};
use crate::topology::LocationIndex;

/// A range with few holders is cut into routes of this share of the chain, so that a part of it can
/// take another source or be computed.
const ROUTES_PER_CHAIN: u32 = 6;
/// No range of up to this many blocks is cut.
const MAX_UNCUT_BLOCKS: u32 = 24;
/// Among more holders than this, one is nearly always free.
const MAX_CUT_RANGE_SOURCES: usize = 4;

/// A range of blocks that one source sends.
#[derive(Clone, Debug)]
pub struct Route {
    pub blocks: BlockRange,
    pub source: WorkerIndex,
    /// That of `source`.
    pub location: LocationIndex,
    pub fallback: Option<WorkerIndex>,
    /// When the source has read the blocks.
    pub read_time: f64,
    /// When another worker of its domain has received them.
    pub finish_time: f64,
    /// The cost of the source's SSD time.
    pub read_cost: f64,
    /// The cost of the source's link time.
    pub link_cost: f64,
    pub is_from_ssd: bool,
    pub is_in_flight: bool,
}

impl Route {
    /// Returns when `reader` has the blocks, and their cost at the source.
    pub fn predict_delivery(&self, reader: WorkerIndex) -> (f64, f64) {
        match self.source == reader {
            true => (self.read_time, self.read_cost),
            false => (self.finish_time, self.read_cost + self.link_cost),
        }
    }
}

pub type Routes = SmallVec<[Route; 16]>;

pub fn count_routed_blocks<'a>(routes: impl IntoIterator<Item = &'a Route>) -> u32 {
    routes
        .into_iter()
        .map(|route| route.blocks.len() as u32)
        .sum()
}

/// Returns the number of blocks that `routes` cover from block 0 without a gap.
pub fn count_leading_blocks(routes: &[Route]) -> u32 {
    routes
        .iter()
        .fold(0, |end, route| match route.blocks.start == end {
            true => route.blocks.end,
            false => end,
        })
}

/// A route as far as the link of one reader.
#[derive(Clone, Copy)]
pub struct Delivery<'a> {
    pub route: &'a Route,
    pub time: f64,
    /// The cost on the shared links.
    pub path_cost: f64,
}

pub fn iter_deliveries<'a>(
    context: &'a PlanContext,
    routes: &'a [Route],
    reader: WorkerIndex,
) -> impl Iterator<Item = Delivery<'a>> {
    let (mut paths, location) = (PathUsage::default(), context.get_location(reader));
    routes.iter().map(move |route| {
        let (ends, block_count) = ([route.location, location], route.blocks.len() as u32);
        let (time, path_cost) = paths.predict_transfer(context, ends, block_count);
        paths.add_transfer(ends, block_count);
        Delivery {
            route,
            time: (time.max(route.finish_time))
                .max(context.get_path_free_time(route.location, reader)),
            path_cost,
        }
    })
}

/// What a plan has taken from one worker so far.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    link_blocks: u32,
    ssd_blocks: u32,
}

/// The routes of one reader while they are being selected.
struct RouteBuilder<'a> {
    context: &'a PlanContext<'a>,
    prices: &'a Prices,
    /// The worker that reads its own SSD without a link.
    reader: Option<WorkerIndex>,
    /// Where the blocks go.
    location: LocationIndex,
    paths: PathUsage,
    /// A route that ends before this time does not delay the reader.
    horizon_time: f64,
    usages: SmallVec<[(WorkerIndex, Usage); 16]>,
    routes: Routes,
}

impl<'a> RouteBuilder<'a> {
    fn new(
        context: &'a PlanContext,
        prices: &'a Prices,
        reader: Option<WorkerIndex>,
        location: LocationIndex,
    ) -> Self {
        Self {
            context,
            prices,
            reader,
            location,
            paths: PathUsage::default(),
            horizon_time: context.get_fetch_time(),
            usages: SmallVec::new(),
            routes: Routes::new(),
        }
    }

    fn get_usage(&self, worker: WorkerIndex) -> Usage {
        let entry = self.usages.iter().find(|entry| entry.0 == worker);
        entry.map_or_else(Usage::default, |entry| entry.1)
    }

    fn get_usage_mut(&mut self, worker: WorkerIndex) -> &mut Usage {
        let index = self.usages.iter().position(|entry| entry.0 == worker);
        let index = index.unwrap_or_else(|| {
            self.usages.push((worker, Usage::default()));
            self.usages.len() - 1
        });
        &mut self.usages[index].1
    }

    fn record_usage(&mut self, route: &Route, is_sent: bool) {
        let (usage, block_count) = (self.get_usage_mut(route.source), route.blocks.len() as u32);
        usage.link_blocks += u32::from(is_sent) * block_count;
        usage.ssd_blocks += u32::from(route.is_from_ssd) * block_count;
    }

    /// Returns the route of `blocks` from `source`, which has the last of them at `supply_time`.
    fn predict_route(&self, source: &Source, blocks: &BlockRange, supply_time: f64) -> Route {
        let (context, view) = (self.context, &self.context.fleet[source.worker]);
        let (usage, block_count) = (self.get_usage(source.worker), blocks.len() as u32);
        let (mut release_time, mut read_time, mut read_cost) =
            (context.get_fetch_time(), supply_time, 0.0);
        if let Some(ready_time) = source.ready_time {
            release_time = release_time.max(
                ready_time
                    - view
                        .egress
                        .convert_to_seconds(context.count_bytes(block_count)),
            );
            read_time = ready_time;
        } else if source.tier == Tier::Ssd {
            let ssd_blocks = usage.ssd_blocks..usage.ssd_blocks + block_count;
            read_time = view
                .ssd
                .predict_finish_time(release_time, context.count_bytes(ssd_blocks.end));
            release_time = read_time
                - view
                    .ssd
                    .convert_to_seconds(context.count_bytes(ssd_blocks.end));
            read_cost = self.prices.price_blocks(view, Device::Ssd, ssd_blocks);
        }
        let link_blocks = usage.link_blocks..usage.link_blocks + block_count;
        let link_time =
            (view.egress).predict_finish_time(release_time, context.count_bytes(link_blocks.end));
        Route {
            blocks: blocks.clone(),
            source: source.worker,
            location: view.state.location,
            fallback: None,
            read_time,
            finish_time: link_time.max(read_time) + context.delays.hop_seconds,
            read_cost,
            link_cost: self.prices.price_blocks(view, Device::Egress, link_blocks),
            is_from_ssd: source.tier == Tier::Ssd,
            is_in_flight: source.ready_time.is_some(),
        }
    }

    /// Returns when the reader has the blocks of `route`, and their cost on both workers and between them.
    fn predict_arrival(&self, route: &Route, ingress_cost: f64) -> (f64, f64) {
        match route.is_from_ssd && Some(route.source) == self.reader {
            true => (route.read_time, route.read_cost),
            false => {
                let ends = [route.location, self.location];
                let (time, cost) =
                    self.paths
                        .predict_transfer(self.context, ends, route.blocks.len() as u32);
                (
                    route.finish_time.max(time),
                    route.read_cost + route.link_cost + ingress_cost + cost,
                )
            }
        }
    }

    /// Appends the cheapest route of `blocks`. Each of `sources` comes with its supply time.
    fn append_cheapest_route<'b>(
        &mut self,
        blocks: &BlockRange,
        sources: impl Iterator<Item = (&'b Source, f64)>,
    ) {
        let (context, prices) = (self.context, self.prices);
        let previous = (self.routes.last())
            .filter(|route| route.blocks.end == blocks.start)
            .map(|route| route.source);
        let ingress_cost = self.reader.map_or(0.0, |reader| {
            prices.price_transfer(&context.fleet[reader], Device::Ingress, blocks.len() as u32)
        });
        let mut best: Option<(f64, f64, Route)> = None;
        let mut options = SmallVec::<[(f64, &Source); 24]>::new();
        for (source, supply_time) in sources {
            let route = self.predict_route(source, blocks, supply_time);
            let (time, cost) = self.predict_arrival(&route, ingress_cost);
            // A further stream costs messages, and a surplus copy may have been evicted.
            let risk =
                f64::from(Some(source.worker) != previous) + f64::from(!source.is_home) / 2.0;
            let cost = cost
                + prices.price_handoff(time.max(self.horizon_time) + context.delays.hop_seconds)
                + risk * context.delays.hop_seconds;
            options.push((cost, source));
            if best.as_ref().is_none_or(|best| cost < best.0) {
                best = Some((cost, time, route));
            }
        }
        let Some((_, time, mut route)) = best else {
            return;
        };
        // A home is the copy least likely to be gone as well.
        route.fallback = (options.iter())
            .filter(|option| option.1.worker != route.source)
            .min_by(|first, second| {
                (second.1.is_home.cmp(&first.1.is_home)).then(first.0.total_cmp(&second.0))
            })
            .map(|option| option.1.worker);
        self.horizon_time = self.horizon_time.max(time);
        self.record_usage(
            &route,
            !route.is_from_ssd || Some(route.source) != self.reader,
        );
        (self.paths).add_transfer([route.location, self.location], blocks.len() as u32);
        self.append_route(route);
    }

    fn append_route(&mut self, route: Route) {
        let max_blocks = get_max_route_blocks(self.context);
        match self.routes.last_mut() {
            Some(last)
                if last.blocks.end == route.blocks.start
                    && route.blocks.end - last.blocks.start <= max_blocks
                    && (last.source, last.is_from_ssd, last.fallback)
                        == (route.source, route.is_from_ssd, route.fallback) =>
            {
                last.blocks.end = route.blocks.end;
                last.read_time = last.read_time.max(route.read_time);
                last.finish_time = last.finish_time.max(route.finish_time);
                last.read_cost += route.read_cost;
                last.link_cost += route.link_cost;
                last.is_in_flight |= route.is_in_flight;
            }
            _ => self.routes.push(route),
        }
    }
}

fn get_max_route_blocks(context: &PlanContext) -> u32 {
    (context.get_block_count() / ROUTES_PER_CHAIN).max(MAX_UNCUT_BLOCKS)
}

/// Selects sources for the readers of one plan. Reusing one avoids allocation.
#[derive(Debug, Default)]
pub struct Router {
    /// They cover the chain. Each comes with the part of `source_indices` that lists its sources.
    ranges: Vec<(BlockRange, Range<usize>)>,
    source_indices: Vec<usize>,
}

impl Router {
    /// Divides the chain into ranges whose blocks have the same sources. Returns the number of
    /// blocks that some worker holds or is booked to hold.
    pub fn divide_chain(&mut self, context: &PlanContext) -> u32 {
        let sources = &context.sources.sources;
        self.ranges.clear();
        self.source_indices.clear();
        let ranges = sources.iter().map(|source| source.blocks.clone());
        let mut ranges = SmallVec::<[_; 16]>::from_iter(ranges.enumerate());
        ranges.sort_by_key(|(_, blocks)| blocks.start);
        let (chain_blocks, mut cached_blocks) = (0..context.get_block_count(), 0);
        visit_subranges(ranges.into_iter(), chain_blocks, |blocks, covering| {
            let (mut start, end) = (blocks.start, blocks.end);
            let indices = self.source_indices.len()..self.source_indices.len() + covering.len();
            (self.source_indices).extend(covering.iter().map(|&(index, _)| index));
            cached_blocks += u32::from(!indices.is_empty()) * (end - start);
            let is_cut = (1..=MAX_CUT_RANGE_SOURCES).contains(&indices.len())
                && (covering.iter()).all(|&(index, _)| sources[index].ready_time.is_none());
            let part_count = match is_cut {
                true => (end - start).div_ceil(get_max_route_blocks(context)),
                false => 1,
            };
            for remaining_count in (1..=part_count).rev() {
                let part_end = start + (end - start) / remaining_count;
                let blocks = std::mem::replace(&mut start, part_end)..part_end;
                self.ranges.push((blocks, indices.clone()));
            }
        });
        cached_blocks
    }

    fn iter_ranges<'a>(
        &'a self,
        context: &'a PlanContext,
    ) -> impl Iterator<Item = (&'a BlockRange, impl Iterator<Item = &'a Source> + Clone)> {
        self.ranges.iter().map(|(blocks, indices)| {
            let indices = self.source_indices[indices.clone()].iter();
            (
                blocks,
                indices.map(|&index| &context.sources.sources[index]),
            )
        })
    }

    /// Returns how long idle workers need to have every cached block in some worker's DRAM.
    pub fn predict_supply_seconds(&self, context: &PlanContext) -> f64 {
        let mut read_times = SmallVec::<[(WorkerIndex, f64); 8]>::new();
        let mut supply_seconds = 0.0_f64;
        for (blocks, sources) in self.iter_ranges(context) {
            let options = sources.map(|source| match (source.ready_time, source.tier) {
                (Some(ready_time), _) => (ready_time - context.now, None),
                (None, Tier::Dram) => (0.0, None),
                (None, Tier::Ssd) => {
                    let earlier = read_times.iter().rfind(|entry| entry.0 == source.worker);
                    let seconds = context.fleet[source.worker]
                        .ssd
                        .convert_to_seconds(context.count_bytes(blocks.len() as u32));
                    (
                        earlier.map_or(0.0, |entry| entry.1) + seconds,
                        Some(source.worker),
                    )
                }
            });
            if let Some((seconds, reader)) =
                options.min_by(|first, second| first.0.total_cmp(&second.0))
            {
                supply_seconds = supply_seconds.max(seconds);
                read_times.extend(reader.map(|worker| (worker, seconds)));
            }
        }
        supply_seconds
    }

    /// Returns a route for every block that has a source. They serve any prefill worker, and suit
    /// those at `location` best, of which `holder` is one.
    pub fn route_prefill_blocks(
        &self,
        context: &PlanContext,
        prices: &Prices,
        holder: Option<WorkerIndex>,
        location: LocationIndex,
    ) -> Routes {
        let mut builder = RouteBuilder::new(context, prices, holder, location);
        for (blocks, sources) in self.iter_ranges(context) {
            builder.append_cheapest_route(blocks, sources.map(|source| (source, context.now)));
        }
        builder.routes
    }

    /// Returns routes for the whole chain to `decode`. The last prefill worker gets every block, but
    /// holders send directly, and `decode` reads its own SSD, where that is cheaper.
    pub fn route_decode_blocks(
        &self,
        context: &PlanContext,
        prices: &Prices,
        decode: WorkerIndex,
        pipeline: &Pipeline,
        prefill_routes: &[Route],
    ) -> Routes {
        let (first, last) = (&pipeline.segments[0], pipeline.get_last_segment());
        let location = context.get_location(decode);
        let get_distance = |worker| context.get_location(worker).get_distance(location);
        let mut builder = RouteBuilder::new(context, prices, Some(decode), location);
        builder.horizon_time = last.ready_time;
        for route in prefill_routes {
            builder.record_usage(
                route,
                first.received_blocks > 0 && route.source != first.worker,
            );
        }
        for segment in &pipeline.segments[..pipeline.segments.len() - 1] {
            builder.get_usage_mut(segment.worker).link_blocks += segment.block_count;
        }
        let relay = Source {
            worker: last.worker,
            blocks: 0..context.get_block_count(),
            tier: Tier::Dram,
            is_home: true,
            ready_time: None,
            is_imported: false,
        };
        let mut prefill_routes = prefill_routes.iter().peekable();
        for (blocks, sources) in self.iter_ranges(context) {
            while (prefill_routes.next_if(|route| route.blocks.end <= blocks.start)).is_some() {}
            let route = (prefill_routes.peek()).filter(|route| route.blocks.start <= blocks.start);
            // One read of the decode worker's SSD serves both workers.
            let shared_read = route.filter(|route| route.is_from_ssd && route.source == decode);
            let local = (sources.clone())
                .find(|source| source.worker == decode && source.tier == Tier::Dram);
            let local_time = local.map(|source| source.ready_time.unwrap_or(context.now));
            if let Some(time) = local_time.or(shared_read.map(|route| route.read_time)) {
                builder.horizon_time = builder.horizon_time.max(time);
                builder.append_route(Route {
                    blocks: blocks.clone(),
                    source: decode,
                    location,
                    fallback: None,
                    read_time: time,
                    finish_time: time,
                    read_cost: 0.0,
                    link_cost: 0.0,
                    is_from_ssd: local.is_none(),
                    is_in_flight: false,
                });
                continue;
            }
            let relay_time = (route.filter(|_| pipeline.segments.len() == 1))
                .map_or(f64::INFINITY, |route| route.predict_delivery(last.worker).0)
                .min(last.ready_time);
            // Other workers' SSDs are read once, and their blocks come through the prefill worker,
            // unless that is a detour.
            let direct = sources.filter(|source| {
                source.tier == Tier::Dram
                    || source.worker == decode
                    || get_distance(source.worker) < get_distance(last.worker)
            });
            let is_relay_needed = direct.clone().all(|source| source.worker != last.worker);
            let direct = direct.map(|source| (source, context.now));
            let relayed = is_relay_needed.then_some((&relay, relay_time));
            builder.append_cheapest_route(blocks, direct.chain(relayed));
        }
        builder.routes
    }
}
