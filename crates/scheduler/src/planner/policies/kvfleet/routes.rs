//! Source selection: which worker sends each range of the chain.

use kvfleet_protocol::{BlockRange, MAX_PREFILL_SEGMENTS, Role, Tier};
use smallvec::SmallVec;

use super::cost::price_transfer;
use super::prefill::{Pipeline, PrefillPlacer};
use crate::WorkerIndex;
use crate::planner::context::{PlanContext, Source};

/// A range of blocks that one source sends.
#[derive(Clone, Debug)]
pub struct Route {
    pub blocks: BlockRange,
    pub source: WorkerIndex,
    pub fallback: Option<WorkerIndex>,
    pub finish_time: f64,
    /// The cost of the source's link and SSD time.
    pub cost: f64,
    pub is_from_ssd: bool,
    pub is_in_flight: bool,
}

pub type Routes = SmallVec<[Route; 16]>;

pub fn count_routed_blocks<'a>(routes: impl IntoIterator<Item = &'a Route>) -> u32 {
    routes
        .into_iter()
        .map(|route| route.blocks.len() as u32)
        .sum()
}

/// Returns subsets of the placer's routes, without the slowest ones, that may be cheaper because
/// `worker`, alone or in a split, computes those blocks sooner.
pub fn iter_recomputations(
    placer: &PrefillPlacer,
    worker: WorkerIndex,
    can_split: bool,
) -> impl Iterator<Item = Routes> {
    let (context, routes) = (placer.context, placer.routes);
    let start_time = context.fleet[worker]
        .prefill
        .get_free_time(context.get_start_time());
    let segment_count =
        (context.fleet.count_workers(Role::Prefill)).min(MAX_PREFILL_SEGMENTS as f64);
    let mut slowest_first = SmallVec::<[_; 16]>::from_iter(routes);
    slowest_first
        .sort_unstable_by(|first, second| second.finish_time.total_cmp(&first.finish_time));
    let find_cutoff_time = |speedup: f64| {
        let (mut cached_blocks, mut saved_cost) = (count_routed_blocks(routes), 0.0);
        let mut best = (f64::INFINITY, f64::INFINITY);
        for index in 0..=slowest_first.len() {
            let route = slowest_first.get(index);
            let fetch_time = route.map_or(context.now, |route| route.finish_time);
            let compute_seconds = context.predict_compute_seconds(worker, cached_blocks);
            let compute_time = start_time + compute_seconds / speedup;
            let cost = placer.price_latency(fetch_time.max(compute_time))
                + compute_seconds * placer.prices.compute
                - saved_cost;
            if cost < best.0 {
                best = (
                    cost,
                    if index == 0 {
                        f64::INFINITY
                    } else {
                        fetch_time
                    },
                );
            }
            // Blocks in flight are being computed once for all of their readers.
            let Some(route) =
                route.filter(|route| !route.is_in_flight || placer.is_too_late(fetch_time))
            else {
                break;
            };
            cached_blocks -= route.blocks.len() as u32;
            saved_cost += route.cost;
        }
        best.1
    };
    let mut cutoff_times = SmallVec::<[f64; 2]>::from_elem(find_cutoff_time(1.0), 1);
    cutoff_times.extend(can_split.then(|| find_cutoff_time(segment_count)));
    cutoff_times.dedup();
    (cutoff_times.into_iter().filter(|time| time.is_finite())).map(move |time| {
        Routes::from_iter(
            routes
                .iter()
                .filter(|route| route.finish_time <= time)
                .cloned(),
        )
    })
}

/// A source, with what the plan has taken from it so far.
#[derive(Clone, Debug)]
struct Sender {
    source: Source,
    /// The plan's own prefill worker has these blocks at this time, and forwards them as they come.
    supply_time: f64,
    link_blocks: u32,
    ssd_blocks: u32,
}

impl Sender {
    fn new(source: Source, supply_time: f64) -> Self {
        Self {
            source,
            supply_time,
            link_blocks: 0,
            ssd_blocks: 0,
        }
    }

    /// Returns when a reader has `block_count` more blocks from this sender, and their cost.
    fn predict_transfer(&self, context: &PlanContext, block_count: u32) -> (f64, f64) {
        let (now, view) = (context.now, &context.fleet[self.source.worker]);
        let price_further = |device, taken_blocks| {
            price_transfer(device, now, taken_blocks + block_count)
                - price_transfer(device, now, taken_blocks)
        };
        let link_blocks = self.link_blocks + block_count;
        let mut release_time = context.get_fetch_time();
        if let Some(ready_time) = self.source.ready_time {
            release_time =
                release_time.max(ready_time - view.egress.convert_to_seconds(block_count));
        }
        let mut time =
            (view.egress.predict_finish_time(release_time, link_blocks)).max(self.supply_time);
        let mut cost = price_further(&view.egress, self.link_blocks);
        if self.source.tier == Tier::Ssd {
            time = time.max(
                view.ssd
                    .predict_finish_time(release_time, self.ssd_blocks + block_count),
            );
            cost += price_further(&view.ssd, self.ssd_blocks);
        }
        (time + context.delays.hop_seconds, cost)
    }
}

/// Selects sources for the readers of one plan. Reusing one avoids allocation.
#[derive(Debug, Default)]
pub struct Router {
    senders: Vec<Sender>,
    /// Each sender's first block in the high half and its position in the low half, descending.
    /// A sender leaves this list when it joins `covering`.
    upcoming: Vec<u64>,
    /// The positions of the senders that hold the range that is being routed.
    covering: Vec<usize>,
}

impl Router {
    /// Returns a route for every block that some worker holds or is booked to hold.
    pub fn route_prefill_blocks(&mut self, context: &PlanContext) -> Routes {
        self.senders.clear();
        let sources = context.sources.sources.iter();
        (self.senders).extend(sources.map(|source| Sender::new(source.clone(), 0.0)));
        self.select_routes(context, None)
    }

    /// Returns routes for the whole chain to `decode`. The last prefill worker gets every block, but
    /// holders send directly where that is cheaper.
    pub fn route_decode_blocks(
        &mut self,
        context: &PlanContext,
        decode: WorkerIndex,
        pipeline: &Pipeline,
        prefill_routes: &[Route],
    ) -> Routes {
        // Blocks on an SSD are read once, and come through the prefill worker.
        self.senders.retain(|Sender { source, .. }| {
            let is_read = |route: &Route| {
                route.is_from_ssd
                    && route.source == decode
                    && source.blocks.contains(&route.blocks.start)
            };
            source.tier == Tier::Dram
                || source.worker == decode && prefill_routes.iter().any(is_read)
        });
        let (first, last) = (&pipeline.segments[0], pipeline.get_last_segment());
        if first.received_blocks == 0 {
            self.senders
                .iter_mut()
                .for_each(|sender| sender.link_blocks = 0);
        }
        for segment in &pipeline.segments[..pipeline.segments.len() - 1] {
            self.take_blocks(segment.worker, segment.block_count, false);
        }
        let create_relay = |blocks, supply_time| {
            let source = Source {
                worker: last.worker,
                blocks,
                tier: Tier::Dram,
                is_home: true,
                ready_time: None,
            };
            Sender::new(source, supply_time)
        };
        if pipeline.segments.len() == 1 {
            let relays = prefill_routes.iter();
            (self.senders).extend(relays.map(|route| {
                create_relay(route.blocks.clone(), route.finish_time.min(last.ready_time))
            }));
        }
        (self.senders).push(create_relay(0..context.get_block_count(), last.ready_time));
        self.select_routes(context, Some(decode))
    }

    /// `reader`, if it is known, takes its own blocks first.
    fn select_routes(&mut self, context: &PlanContext, reader: Option<WorkerIndex>) -> Routes {
        let positions = self.senders.iter().enumerate().rev();
        self.upcoming.clear();
        self.upcoming.extend(positions.map(|(position, sender)| {
            u64::from(sender.source.blocks.start) << 32 | position as u64
        }));
        self.upcoming
            .sort_unstable_by(|first, second| second.cmp(first));
        self.covering.clear();
        let mut routes = Routes::new();
        let mut start = 0;
        while let Some(end) = self.advance_to_block(start) {
            let blocks = std::mem::replace(&mut start, end)..end;
            let previous = routes
                .last()
                .filter(|route| route.blocks.end == blocks.start)
                .map(|route| route.source);
            let Some(route) = self.select_route(context, blocks, previous, reader) else {
                continue;
            };
            if Some(route.source) != reader {
                self.take_blocks(route.source, route.blocks.len() as u32, route.is_from_ssd);
            }
            match routes.last_mut() {
                Some(last)
                    if previous == Some(route.source)
                        && (last.is_from_ssd, last.fallback)
                            == (route.is_from_ssd, route.fallback) =>
                {
                    last.blocks.end = route.blocks.end;
                    last.finish_time = last.finish_time.max(route.finish_time);
                    last.cost += route.cost;
                    last.is_in_flight |= route.is_in_flight;
                }
                _ => routes.push(route),
            }
        }
        routes
    }

    /// Updates `covering` for block `start`. Returns the next block at which it changes.
    fn advance_to_block(&mut self, start: u32) -> Option<u32> {
        let get_start = |entry: &u64| (entry >> 32) as u32;
        while let Some(entry) = self.upcoming.pop_if(|entry| get_start(entry) <= start) {
            self.covering.push(entry as u32 as usize);
        }
        let get_end = |&sender: &usize| self.senders[sender].source.blocks.end;
        self.covering.retain(|sender| get_end(sender) > start);
        let ends = self.covering.iter().map(get_end);
        ends.chain(self.upcoming.last().map(get_start)).min()
    }

    fn select_route(
        &self,
        context: &PlanContext,
        blocks: BlockRange,
        previous: Option<WorkerIndex>,
        reader: Option<WorkerIndex>,
    ) -> Option<Route> {
        let evaluate_sender = |&position: &usize| {
            let sender = &self.senders[position];
            let source = &sender.source;
            if Some(source.worker) == reader {
                return (
                    f64::NEG_INFINITY,
                    source,
                    (source.ready_time.unwrap_or(context.now), 0.0),
                );
            }
            let (time, cost) = sender.predict_transfer(context, blocks.len() as u32);
            // A further stream costs messages, and a surplus copy may have been evicted.
            let risk =
                f64::from(Some(source.worker) != previous) + f64::from(!source.is_home) / 2.0;
            (
                time + cost + risk * context.delays.hop_seconds,
                source,
                (time, cost),
            )
        };
        let options = SmallVec::<[_; 24]>::from_iter(self.covering.iter().map(evaluate_sender));
        let &(_, best, (finish_time, cost)) =
            (options.iter()).min_by(|first, second| first.0.total_cmp(&second.0))?;
        // A home is the copy least likely to be gone as well.
        let fallback = (options
            .iter()
            .filter(|option| option.1.worker != best.worker))
        .min_by(|first, second| {
            (second.1.is_home.cmp(&first.1.is_home)).then(first.0.total_cmp(&second.0))
        });
        Some(Route {
            blocks,
            source: best.worker,
            fallback: fallback.map(|option| option.1.worker),
            finish_time,
            cost,
            is_from_ssd: best.tier == Tier::Ssd,
            is_in_flight: best.ready_time.is_some(),
        })
    }

    fn take_blocks(&mut self, worker: WorkerIndex, block_count: u32, is_from_ssd: bool) {
        for sender in (self.senders.iter_mut()).filter(|sender| sender.source.worker == worker) {
            sender.link_blocks += block_count;
            sender.ssd_blocks += u32::from(is_from_ssd) * block_count;
        }
    }
}
