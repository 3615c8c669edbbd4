//! Source selection: which worker sends each range of the chain.

use kvfleet_protocol::{BlockRange, FetchStep, Tier};
use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::chain::append_fetch_step;
use crate::planner::context::{PlanContext, Source};
use crate::planner::load::Channel;

/// The link load at which a second of link time costs as much as a second of latency.
const NOMINAL_LINK_LOAD: f64 = 0.45;
/// The delay that forwarding adds. It also keeps the trees of readers shallow.
const HOP_SECONDS: f64 = 0.012;
/// A booked SSD queue is this much longer in fact, because more urgent reads overtake.
const SSD_WAIT_FACTOR: f64 = 1.5;
/// The cost of one more fetch stream.
const STREAM_COST_SECONDS: f64 = 0.004;
/// The cost of the risk that a surplus copy has been evicted since the last report.
const SURPLUS_COST_SECONDS: f64 = 0.002;

/// Returns the cost of moving `block_count` blocks over `link`, in seconds of latency.
/// It rises steeply with the load, so links fill evenly.
pub fn price_link_time(link: &Channel, now: f64, block_count: u32) -> f64 {
    if block_count == 0 {
        return 0.0;
    }
    price_seconds(
        f64::from(block_count) * link.seconds_per_block,
        link.get_load(now),
    )
}

/// Returns the cost of pinning `block_count` more blocks on a worker, in seconds of latency. It is
/// negligible until the worker would reject the reservation.
pub fn price_pins(context: &PlanContext, worker: WorkerIndex, block_count: u32) -> f64 {
    context.fleet[worker]
        .pins
        .predict_share(context.now, block_count)
        .powi(8)
        * context.first_token_target
}

fn price_seconds(seconds: f64, load: f64) -> f64 {
    // A long transfer is spread over several windows.
    seconds * ((load + seconds.min(NOMINAL_LINK_LOAD / 2.0)) / NOMINAL_LINK_LOAD).powi(4)
}

/// A range of blocks that one source sends.
#[derive(Clone, Debug)]
pub struct Route {
    pub blocks: BlockRange,
    pub source: WorkerIndex,
    pub fallback: Option<WorkerIndex>,
    pub finish_time: f64,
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

/// A source's state, which includes what the plan has taken from it so far.
#[derive(Clone, Debug)]
struct Sender {
    worker: WorkerIndex,
    blocks: BlockRange,
    is_home: bool,
    is_in_flight: bool,
    link_seconds_per_block: f64,
    link_free_time: f64,
    link_load: f64,
    /// The free time and the seconds per block of the SSD, if the blocks are there.
    ssd: Option<(f64, f64)>,
    /// When the last block arrives at the sender.
    ready_time: f64,
    /// For blocks in flight: when the sender's earlier readers have them.
    forward_free_time: f64,
}

impl Sender {
    fn new(context: &PlanContext, source: &Source) -> Self {
        let (now, view) = (context.now, &context.fleet[source.worker]);
        Self {
            worker: source.worker,
            blocks: source.blocks.clone(),
            is_home: source.is_home,
            is_in_flight: source.ready_time.is_some(),
            link_seconds_per_block: view.egress.seconds_per_block,
            link_free_time: view.egress.get_free_time(now),
            link_load: view.egress.get_load(now),
            ssd: (source.tier == Tier::Ssd).then(|| {
                (
                    now + (view.ssd.get_free_time(now) - now) * SSD_WAIT_FACTOR,
                    view.ssd.seconds_per_block,
                )
            }),
            ready_time: source.ready_time.unwrap_or(now - HOP_SECONDS),
            forward_free_time: source.ready_time.map_or(0.0, |_| view.forward_free_time),
        }
    }

    fn predict_finish_time(&self, block_count: f64) -> f64 {
        let link_seconds = block_count * self.link_seconds_per_block;
        let ssd_time = self.ssd.map_or(0.0, |(free_time, seconds_per_block)| {
            free_time + block_count * seconds_per_block
        });
        let forward_time =
            (self.ready_time + HOP_SECONDS).max(self.forward_free_time + link_seconds);
        (self.link_free_time + link_seconds)
            .max(ssd_time)
            .max(forward_time)
    }

    fn compute_cost(&self, block_count: f64) -> f64 {
        let ssd_seconds = self.ssd.map_or(0.0, |(_, seconds_per_block)| {
            block_count * seconds_per_block
        });
        self.predict_finish_time(block_count)
            + price_seconds(block_count * self.link_seconds_per_block, self.link_load)
            + ssd_seconds
            + if self.is_home {
                0.0
            } else {
                SURPLUS_COST_SECONDS
            }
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
        self.senders.extend(
            context
                .sources
                .sources
                .iter()
                .map(|source| Sender::new(context, source)),
        );
        self.select_routes(None)
    }

    /// Returns routes for the whole chain to `decode`. The last prefill worker has every block by
    /// `prefill_time`, but holders send directly where that is cheaper.
    pub fn route_decode_blocks(
        &mut self,
        context: &PlanContext,
        decode: WorkerIndex,
        last_prefill: WorkerIndex,
        prefill_routes: &[Route],
        prefill_time: f64,
    ) -> Routes {
        // Blocks on an SSD are read once, and come through the prefill worker.
        self.senders.retain(|sender| {
            sender.ssd.is_none()
                || (sender.worker == decode
                    && prefill_routes.iter().any(|route| {
                        route.is_from_ssd
                            && route.source == decode
                            && sender.blocks.contains(&route.blocks.start)
                    }))
        });
        let source = Source {
            worker: last_prefill,
            blocks: 0..context.get_block_count(),
            tier: Tier::Dram,
            is_home: true,
            ready_time: None,
        };
        let forwarder = Sender {
            ready_time: prefill_time,
            ..Sender::new(context, &source)
        };
        for route in prefill_routes {
            self.senders.push(Sender {
                blocks: route.blocks.clone(),
                ready_time: route.finish_time,
                forward_free_time: if route.is_in_flight {
                    context.fleet[last_prefill].forward_free_time
                } else {
                    0.0
                },
                ..forwarder.clone()
            });
        }
        self.senders.push(forwarder);
        self.select_routes(Some(decode))
    }

    /// `reader`, if it is known, takes its own blocks first.
    fn select_routes(&mut self, reader: Option<WorkerIndex>) -> Routes {
        let positions = self.senders.iter().enumerate().rev();
        self.upcoming.clear();
        self.upcoming.extend(
            positions
                .map(|(position, sender)| u64::from(sender.blocks.start) << 32 | position as u64),
        );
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
            let Some(route) = self.select_route(blocks, previous, reader) else {
                continue;
            };
            self.book_route(&route, reader);
            match routes.last_mut() {
                Some(last)
                    if previous == Some(route.source)
                        && (last.is_from_ssd, last.fallback)
                            == (route.is_from_ssd, route.fallback) =>
                {
                    last.blocks.end = route.blocks.end;
                    last.finish_time = last.finish_time.max(route.finish_time);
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
        let get_end = |&sender: &usize| self.senders[sender].blocks.end;
        self.covering.retain(|sender| get_end(sender) > start);
        let ends = self.covering.iter().map(get_end);
        ends.chain(self.upcoming.last().map(get_start)).min()
    }

    fn select_route(
        &self,
        blocks: BlockRange,
        previous: Option<WorkerIndex>,
        reader: Option<WorkerIndex>,
    ) -> Option<Route> {
        let block_count = blocks.len() as f64;
        let costs: SmallVec<[(f64, &Sender); 24]> = self
            .covering
            .iter()
            .map(|&sender| &self.senders[sender])
            .map(|sender| {
                let cost = if Some(sender.worker) == reader {
                    f64::NEG_INFINITY
                } else if Some(sender.worker) == previous {
                    sender.compute_cost(block_count)
                } else {
                    sender.compute_cost(block_count) + STREAM_COST_SECONDS
                };
                (cost, sender)
            })
            .collect();
        let (_, best) = costs
            .iter()
            .min_by(|first, second| first.0.total_cmp(&second.0))?;
        // A home is the copy least likely to be gone as well.
        let fallback = costs
            .iter()
            .filter(|(_, sender)| sender.worker != best.worker)
            .min_by(|first, second| {
                second
                    .1
                    .is_home
                    .cmp(&first.1.is_home)
                    .then(first.0.total_cmp(&second.0))
            });
        let is_local = Some(best.worker) == reader;
        Some(Route {
            blocks,
            source: best.worker,
            fallback: fallback.map(|(_, sender)| sender.worker),
            finish_time: if is_local {
                best.ready_time
            } else {
                best.predict_finish_time(block_count)
            },
            is_from_ssd: best.ssd.is_some(),
            is_in_flight: best.is_in_flight,
        })
    }

    fn book_route(&mut self, route: &Route, reader: Option<WorkerIndex>) {
        let block_count = route.blocks.len() as f64;
        for sender in self
            .senders
            .iter_mut()
            .filter(|sender| sender.worker == route.source && Some(sender.worker) != reader)
        {
            sender.link_free_time += block_count * sender.link_seconds_per_block;
            sender.link_load += block_count * sender.link_seconds_per_block;
            if let Some((free_time, seconds_per_block)) =
                sender.ssd.as_mut().filter(|_| route.is_from_ssd)
            {
                *free_time += block_count * *seconds_per_block;
            }
        }
    }
}

/// Appends the steps with which `reader` fetches the parts of `routes` that are within `blocks`.
pub fn append_fetch_steps(
    context: &PlanContext,
    reader: WorkerIndex,
    routes: &[Route],
    blocks: BlockRange,
    steps: &mut Vec<FetchStep>,
) {
    steps.reserve(routes.len());
    for route in routes {
        let blocks = route.blocks.start.max(blocks.start)..route.blocks.end.min(blocks.end);
        // As a source, the reader's own id means its SSD. Its DRAM needs no step.
        let source = Some(route.source).filter(|&source| source != reader || route.is_from_ssd);
        let sources = source
            .into_iter()
            .chain(route.fallback.filter(|&fallback| fallback != reader));
        let sources: SmallVec<_> = sources
            .map(|source| context.fleet.name_worker(source))
            .collect();
        if blocks.is_empty() || sources.is_empty() {
            continue;
        }
        append_fetch_step(steps, FetchStep { blocks, sources });
    }
}
