//! What a policy sees of one request.

use kvfleet_protocol::{BlockRange, NodeId, PlanRequest, Role, Tier};
use parking_lot::RwLockReadGuard;
use smallvec::SmallVec;

use super::LocatedRequest;
use super::bookings::Bookings;
use super::links::SharedLinks;
use super::load::{Fleet, FleetView, get_certain_tokens};
use super::versions::EstimateHistory;
use crate::WorkerIndex;
use crate::index::{BlockIndex, SharedIndex};
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::WorkerState;

/// A decision can compare this many random workers of each role.
pub const SAMPLED_WORKERS_PER_ROLE: usize = 3;

/// The delays between a decision and its first token that are not work.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// One way.
    pub message_seconds: f64,
    /// From a block's arrival at one worker to its arrival at the next.
    pub hop_seconds: f64,
}

impl Delays {
    /// `forwarding_seconds` is the link time of one slice of a transfer.
    pub fn new(request: &PlanRequest, forwarding_seconds: f64) -> Self {
        let message_seconds = request.round_trip.as_secs_f64() / 2.0;
        Self {
            message_seconds,
            hop_seconds: message_seconds + forwarding_seconds,
        }
    }

    /// The plan travels to the gateway, and its reservations to the workers.
    pub fn get_reservation_seconds(self) -> f64 {
        2.0 * self.message_seconds
    }

    /// The workers' replies follow, and then the order to start.
    pub fn get_start_seconds(self) -> f64 {
        4.0 * self.message_seconds
    }

    /// From the end of prefill until decode may start: through the link, and through the gateway.
    pub fn get_activation_seconds(self) -> f64 {
        self.hop_seconds.max(2.0 * self.message_seconds)
    }

    /// Returns all delays of a plan with one prefill worker, up to the token's arrival at the gateway.
    pub fn get_total_seconds(self) -> f64 {
        self.get_start_seconds() + self.get_activation_seconds() + self.message_seconds
    }
}

/// A worker that holds blocks of the chain, or is booked to.
#[derive(Clone, Debug)]
pub struct Source {
    pub worker: WorkerIndex,
    pub blocks: BlockRange,
    pub tier: Tier,
    pub is_home: bool,
    /// For blocks in flight: when the worker will have them.
    pub ready_time: Option<f64>,
    /// For blocks in flight: their plan uses a shared link.
    pub is_imported: bool,
}

/// The holdings of one worker.
#[derive(Clone, Debug, Default)]
pub struct LocalBlocks {
    /// Sorted by their first block.
    ranges: SmallVec<[(BlockRange, Tier); 4]>,
}

impl LocalBlocks {
    /// Counts the held blocks of `blocks`, in `tier` or with `None` in any tier.
    pub fn count_blocks(&self, blocks: &BlockRange, tier: Option<Tier>) -> u32 {
        let (mut position, mut count) = (blocks.start, 0);
        for (range, range_tier) in &self.ranges {
            let end = range.end.min(blocks.end);
            if tier.is_none_or(|tier| tier == *range_tier) && end > position {
                count += end.saturating_sub(range.start.max(position));
                position = end;
            }
        }
        count
    }

    /// Returns the number of blocks that are held from block 0 without a hole.
    pub fn get_prefix_length(&self) -> u32 {
        let extend = |end: u32, (range, _): &(BlockRange, Tier)| {
            if range.start <= end {
                end.max(range.end)
            } else {
                end
            }
        };
        self.ranges.iter().fold(0, extend)
    }
}

/// The workers from which one request can get blocks.
pub struct ChainSources<'a> {
    located: &'a LocatedRequest,
    /// The usable holdings, then the blocks in flight.
    pub sources: Vec<Source>,
    first_in_flight: usize,
    /// Has the `get_worker_bit` of each source. Most candidates are none, and need no search.
    worker_bits: u64,
    /// Present if the lookup has left holdings out.
    index: Option<RwLockReadGuard<'a, BlockIndex>>,
}

fn get_worker_bit(worker: WorkerIndex) -> u64 {
    1 << (worker % u64::BITS)
}

impl<'a> ChainSources<'a> {
    pub fn new(located: &'a LocatedRequest, fleet: &Fleet, index: &'a SharedIndex) -> Self {
        let holdings = located.lookup.get_holdings();
        let mut found = Self {
            located,
            sources: Vec::with_capacity(holdings.len()),
            first_in_flight: 0,
            worker_bits: 0,
            index: located.lookup.is_sampled().then(|| index.read()),
        };
        for holding in holdings {
            if found.is_usable(&fleet[holding.worker].state) {
                found.add_source(Source {
                    worker: holding.worker,
                    blocks: holding.blocks.clone(),
                    tier: holding.tier,
                    is_home: holding.is_home,
                    ready_time: None,
                    is_imported: false,
                });
            }
        }
        found.first_in_flight = found.sources.len();
        found
    }

    fn add_source(&mut self, source: Source) {
        self.worker_bits |= get_worker_bit(source.worker);
        self.sources.push(source);
    }

    /// Returns whether the request may fetch from the worker of `state`.
    pub fn is_usable(&self, state: &WorkerState) -> bool {
        state.can_serve_fetches() && !self.located.excluded.contains(state.id)
    }

    pub fn add_in_flight_blocks(&mut self, fleet: &Fleet, bookings: &Bookings) {
        let request = &self.located.request;
        bookings.visit_overlapping(&request.chain, |booking, common_blocks| {
            // An earlier attempt of this request is being released.
            if booking.attempt.request == request.attempt.request || common_blocks == 0 {
                return;
            }
            // The last segment and the decode worker get the whole chain, except the decode worker of a prewarm.
            let holders = booking.participants.iter().rev().take(2);
            for participant in holders.skip(booking.is_prewarm.into()) {
                let view = &fleet[participant.worker];
                if view.generation == participant.generation && self.is_usable(&view.state) {
                    self.add_source(Source {
                        worker: participant.worker,
                        blocks: 0..common_blocks.min(participant.block_count),
                        tier: Tier::Dram,
                        is_home: false,
                        ready_time: Some(participant.ready_time),
                        is_imported: !booking.shared_links.is_empty(),
                    });
                }
            }
        });
    }

    /// The views of the chain's sources are in the cache, unlike the table of all workers.
    pub fn find_worker(&self, fleet: &Fleet, id: NodeId) -> Option<WorkerIndex> {
        let mut workers = self.sources.iter().map(|source| source.worker);
        (workers.find(|&worker| fleet[worker].state.id == id)).or_else(|| fleet.find_index(id))
    }

    /// Visits the holders of block `block_index`, unless `sources` has all holders.
    pub fn visit_all_holders(&self, block_index: u32, mut visit: impl FnMut(WorkerIndex)) {
        if let Some(index) = &self.index {
            index.visit_block_holders(&self.located.lookup, block_index, |worker, _, _| {
                visit(worker)
            });
        }
    }

    pub fn get_in_flight_sources(&self) -> &[Source] {
        &self.sources[self.first_in_flight..]
    }

    /// Returns how many of the `in_flight_blocks` among the first `cached_blocks` may not be computed yet. A booking
    /// can also be the source of stored blocks, which its request fetches.
    pub fn count_uncomputed_blocks(&self, cached_blocks: u32, in_flight_blocks: u32) -> u32 {
        if in_flight_blocks == 0 {
            return 0;
        }
        let stored = (self.sources.iter()).filter(|source| source.ready_time.is_none());
        let mut ranges =
            SmallVec::from_iter(stored.map(|source| (source.blocks.clone(), source.tier)));
        ranges.sort_unstable_by_key(|(blocks, _): &(BlockRange, Tier)| blocks.start);
        let stored_blocks = LocalBlocks { ranges }.get_prefix_length();
        in_flight_blocks.min(cached_blocks.saturating_sub(stored_blocks))
    }

    /// Returns what `worker` holds or is booked to hold.
    pub fn get_local_blocks(&self, worker: WorkerIndex) -> LocalBlocks {
        self.collect_blocks(worker, self.get_in_flight_sources())
    }

    /// Returns what `worker` holds.
    pub fn get_stored_blocks(&self, worker: WorkerIndex) -> LocalBlocks {
        self.collect_blocks(worker, &[])
    }

    fn collect_blocks(&self, worker: WorkerIndex, in_flight: &[Source]) -> LocalBlocks {
        let mut ranges = SmallVec::new();
        let stored = &self.sources[..self.first_in_flight];
        if self.worker_bits & get_worker_bit(worker) != 0 {
            for sources in [in_flight, if self.index.is_some() { &[] } else { stored }] {
                for source in sources.iter().filter(|source| source.worker == worker) {
                    ranges.push((source.blocks.clone(), source.tier));
                }
            }
        }
        if let Some(index) = &self.index {
            index.visit_worker_holdings(&self.located.lookup, worker, |holding| {
                ranges.push((holding.blocks, holding.tier))
            });
        }
        LocalBlocks { ranges }
    }
}

pub struct PlanContext<'a> {
    pub now: f64,
    pub request: &'a PlanRequest,
    pub block_tokens: u32,
    pub block_bytes: f64,
    pub first_token_target: f64,
    pub delays: Delays,
    /// Only workers with spare capacity are candidates.
    pub is_flex: bool,
    /// The tenant is ahead of other flex tenants, and gets only the capacity that they leave.
    pub is_over_flex_share: bool,
    /// The part of the first-token budget that a plan leaves for the error of its prediction.
    pub margin_seconds: f64,
    /// The deployment's plans that have not started to decode.
    pub booking_count: usize,
    /// Requests are queueing for the planner.
    pub is_backlogged: bool,
    pub fleet: FleetView<'a>,
    pub links: &'a SharedLinks,
    /// The gateway's zone, if the decode worker should be in it.
    pub preferred_zone: Option<AreaIndex>,
    pub sources: &'a ChainSources<'a>,
    pub estimates: &'a EstimateHistory,
    pub sampled_workers: &'a [WorkerIndex],
    /// A worker is a candidate only if its weight exceeds this.
    pub min_weight: f64,
}

impl PlanContext<'_> {
    pub fn get_block_count(&self) -> u32 {
        self.request.chain.len() as u32
    }

    pub fn count_bytes(&self, block_count: u32) -> f64 {
        f64::from(block_count) * self.block_bytes
    }

    /// Returns the tokens to compute if `cached_blocks` blocks need not be.
    pub fn count_uncached_tokens(&self, cached_blocks: u32) -> f64 {
        let cached_tokens = f64::from(cached_blocks) * f64::from(self.block_tokens);
        (f64::from(self.request.prompt_tokens) - cached_tokens).max(1.0)
    }

    /// Returns the unsplit prefill time on `worker` if `cached_blocks` blocks need none.
    pub fn predict_compute_seconds(&self, worker: WorkerIndex, cached_blocks: u32) -> f64 {
        let tokens = self.count_uncached_tokens(cached_blocks);
        (self.fleet[worker].prefill.speed)
            .predict_seconds(tokens, self.request.prompt_tokens.into())
    }

    /// Returns when the workers of a plan begin.
    pub fn get_start_time(&self) -> f64 {
        self.now + self.delays.get_start_seconds()
    }

    /// Returns when a source can send its first block.
    pub fn get_fetch_time(&self) -> f64 {
        self.get_start_time() + self.delays.message_seconds
    }

    /// Returns whether the request continues after a failure, and so has a stalled stream.
    pub fn is_stalled(&self) -> bool {
        self.request.is_resumed()
    }

    pub fn get_local_blocks(&self, worker: WorkerIndex) -> LocalBlocks {
        self.sources.get_local_blocks(worker)
    }

    /// Returns when `worker` has received the blocks that other requests are bringing to it.
    pub fn predict_arrival_time(&self, worker: WorkerIndex) -> f64 {
        let in_flight = self.sources.get_in_flight_sources().iter();
        let awaited = in_flight
            .filter(|source| source.worker == worker)
            .filter(|source| {
                let stored = self.sources.get_stored_blocks(worker);
                stored.count_blocks(&source.blocks, Some(Tier::Dram)) < source.blocks.end
            });
        let view = &self.fleet[worker];
        let arrival_times = awaited.filter_map(|source| match source.is_imported {
            true => Some(source.ready_time?.max(view.path_free_time)),
            // That request may be ready much later, once it has computed blocks of its own.
            false => Some(
                source.ready_time?.min(
                    view.path_free_time
                        .max(self.now + view.ingress.get_backlog_seconds(self.now)),
                ),
            ),
        });
        arrival_times.reduce(f64::max).unwrap_or(self.now)
    }

    /// Returns the earliest time at which `reader` can have a further block from `source`.
    pub fn get_path_free_time(&self, source: LocationIndex, reader: WorkerIndex) -> f64 {
        let view = &self.fleet[reader];
        f64::from(source != view.state.location) * view.path_free_time
    }

    /// Returns whether `worker` may take part in this attempt in `role`.
    pub fn is_candidate(&self, worker: WorkerIndex, role: Role) -> bool {
        let state = &self.fleet[worker].state;
        state.role == role
            && state.deployment == self.sources.located.deployment
            && state.can_take_attempts()
            && state.get_weight(self.now) > self.min_weight
            && self.sources.is_usable(state)
            && !self.request.busy_workers.contains(&state.id)
            && self.fleet[worker].can_hold_request(self.request)
            && (!self.is_flex || self.has_spare_capacity(worker))
    }

    /// Returns the candidates of `role`, the least loaded first.
    pub fn iter_least_loaded(&self, role: Role) -> impl Iterator<Item = WorkerIndex> {
        self.fleet
            .get_ranking(role)
            .iter()
            .filter(move |&worker| self.is_candidate(worker, role))
    }

    /// The same within `area`. In a flat fleet there are none, since they would only repeat those.
    pub fn iter_least_loaded_in(
        &self,
        role: Role,
        area: AreaIndex,
    ) -> impl Iterator<Item = WorkerIndex> {
        (self.fleet.get_ranking(role).iter_area(area))
            .take_while(|_| !self.links.is_flat())
            .filter(move |&worker| self.is_candidate(worker, role))
    }

    /// Returns the areas of `location`, each with the number of its workers of `role` to compare. The
    /// zone gets half of `count`, and at least one if the domain has no candidate.
    pub fn list_near_areas(
        &self,
        role: Role,
        location: LocationIndex,
        count: usize,
    ) -> [(AreaIndex, usize); 2] {
        let zone_count = match count / 2 {
            0 => usize::from(
                self.iter_least_loaded_in(role, location.domain)
                    .next()
                    .is_none(),
            ),
            zone_count => zone_count,
        };
        [(location.domain, count), (location.zone, zone_count)]
    }

    /// Skips those of `workers` whose domain has had one. Otherwise the idle workers behind one slow
    /// uplink would fill every list.
    pub fn select_one_per_domain(
        &self,
        workers: impl Iterator<Item = WorkerIndex>,
    ) -> impl Iterator<Item = WorkerIndex> {
        let mut domains = SmallVec::<[AreaIndex; 8]>::new();
        workers.filter(move |&worker| {
            let domain = self.get_location(worker).domain;
            let is_first = !domains.contains(&domain);
            domains.extend(is_first.then_some(domain));
            is_first || self.links.is_flat()
        })
    }

    pub fn get_location(&self, worker: WorkerIndex) -> LocationIndex {
        self.fleet[worker].state.location
    }

    /// Returns random candidates of `role`.
    pub fn iter_sampled(&self, role: Role) -> impl Iterator<Item = WorkerIndex> {
        let workers = self.sampled_workers.iter().copied();
        workers.filter(move |&worker| self.is_candidate(worker, role))
    }

    /// Returns the mean step time of the request's certain tokens, if it runs alone on `worker`.
    pub fn predict_idle_step_seconds(&self, worker: WorkerIndex) -> f64 {
        let output_tokens = f64::from(get_certain_tokens(self.request.limits));
        (self.fleet[worker].decode)
            .predict_step_seconds(f64::from(self.request.prompt_tokens) + output_tokens / 2.0)
    }

    /// Returns the latest first token after which the shortest allowed answer meets the deadline.
    pub fn get_first_token_limit(&self, step_seconds: f64) -> f64 {
        let further_tokens = get_certain_tokens(self.request.limits).saturating_sub(1);
        self.request.deadline_after.as_secs_f64() - f64::from(further_tokens) * step_seconds
    }
}
