//! Predicts and prices the transfers of a plan that cross shared links.

use std::cell::LazyCell;

use smallvec::SmallVec;

use super::candidate::{Candidate, find_cheapest};
use super::cost::{Prices, price_path, price_shared_link};
use super::pipeline::Segment;
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::links::{LinkIndex, iter_path};
use crate::topology::LocationIndex;

/// The blocks that a plan has put on each shared link so far.
#[derive(Default)]
pub struct PathUsage(SmallVec<[(LinkIndex, u32); 8]>);

impl PathUsage {
    /// Returns when `block_count` further blocks can have arrived over the shared links from `source` to
    /// `reader`, and their cost there. Both are 0 within a domain.
    #[inline]
    pub fn predict_transfer(
        &self,
        context: &PlanContext,
        ends: [LocationIndex; 2],
        block_count: u32,
    ) -> (f64, f64) {
        match ends[0] == ends[1] {
            true => (0.0, 0.0),
            false => self.predict_remote_transfer(context, ends, block_count),
        }
    }

    #[inline(never)]
    fn predict_remote_transfer(
        &self,
        context: &PlanContext,
        [source, reader]: [LocationIndex; 2],
        block_count: u32,
    ) -> (f64, f64) {
        iter_path(source, reader).fold((0.0, 0.0), |(time, cost), link| {
            let entry = self.0.iter().find(|entry| entry.0 == link);
            let start = entry.map_or(0, |entry| entry.1);
            let blocks = start..start + block_count;
            let link_time = (context.links[link].calendar)
                .predict_finish_time(context.get_fetch_time(), context.count_bytes(blocks.end));
            (
                time.max(link_time + context.delays.hop_seconds),
                cost + price_shared_link(context, link, blocks),
            )
        })
    }

    pub fn iter_links(&self) -> impl Iterator<Item = (LinkIndex, u32)> {
        self.0.iter().copied().filter(|entry| entry.1 > 0)
    }

    #[inline]
    pub fn add_transfer(&mut self, ends: [LocationIndex; 2], block_count: u32) {
        if ends[0] != ends[1] {
            self.add_remote_transfer(ends, block_count);
        }
    }

    #[inline(never)]
    fn add_remote_transfer(&mut self, [source, reader]: [LocationIndex; 2], block_count: u32) {
        for link in iter_path(source, reader) {
            match self.0.iter_mut().find(|entry| entry.0 == link) {
                Some(entry) => entry.1 += block_count,
                None => self.0.push((link, block_count)),
            }
        }
    }
}

/// How many blocks of a chain each domain holds or is booked to hold.
#[derive(Clone, Debug, Default)]
pub struct DomainHoldings {
    /// Each with the end of its last counted range.
    domains: SmallVec<[(LocationIndex, u32, u32); 4]>,
}

impl DomainHoldings {
    pub fn new(context: &PlanContext) -> Self {
        let mut sources = SmallVec::<[_; 16]>::from_iter(
            context
                .sources
                .sources
                .iter()
                .take_while(|_| !context.links.is_flat()),
        );
        sources.sort_by_key(|source| source.blocks.start);
        let mut domains = SmallVec::<[(LocationIndex, u32, u32); 4]>::new();
        for source in sources {
            let location = context.get_location(source.worker);
            match domains.iter_mut().find(|entry| entry.0 == location) {
                Some((_, block_count, end)) => {
                    *block_count += source
                        .blocks
                        .end
                        .saturating_sub(source.blocks.start.max(*end));
                    *end = source.blocks.end.max(*end);
                }
                None => domains.push((location, source.blocks.len() as u32, source.blocks.end)),
            }
        }
        domains.sort_by_key(|entry| std::cmp::Reverse(entry.1));
        Self { domains }
    }

    /// Returns the domain that holds the most. A flat fleet has none.
    pub fn get_largest(&self) -> Option<LocationIndex> {
        self.domains.first().map(|entry| entry.0)
    }

    pub fn has_several_domains(&self) -> bool {
        self.domains.len() > 1
    }

    /// Returns the cost of bringing to the domain of `reader` those of `cached_blocks` that it lacks,
    /// but at most `max_blocks`.
    pub fn price_import(
        &self,
        context: &PlanContext,
        reader: LocationIndex,
        cached_blocks: u32,
        max_blocks: u32,
    ) -> f64 {
        let own = self.domains.iter().find(|entry| entry.0 == reader);
        let block_count = cached_blocks
            .saturating_sub(own.map_or(0, |entry| entry.1))
            .min(max_blocks);
        (self
            .domains
            .iter()
            .filter(|entry| entry.0 != reader && block_count > 0))
        .min_by_key(|entry| (2 * entry.1 < block_count, entry.0.get_distance(reader)))
        .map_or(0.0, |entry| {
            price_path(context, [entry.0, reader], block_count)
        })
    }
}

/// A decode candidate as the end of a plan's paths.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    pub worker: WorkerIndex,
    pub location: LocationIndex,
    /// The cached blocks that it lacks, and their cost on the shared links from their holders.
    cached_blocks: u32,
    import_cost: f64,
}

impl Destination {
    /// The plan computes all but `cached_blocks` blocks of the chain.
    pub fn new(
        context: &PlanContext,
        holdings: &DomainHoldings,
        candidate: &Candidate,
        cached_blocks: u32,
    ) -> Self {
        let location = context.get_location(candidate.worker);
        let missing_blocks =
            (candidate.missing_blocks + cached_blocks).saturating_sub(context.get_block_count());
        Self {
            worker: candidate.worker,
            location,
            cached_blocks: missing_blocks,
            import_cost: holdings.price_import(context, location, cached_blocks, missing_blocks),
        }
    }

    /// Returns the cost on the shared links if the last prefill worker is at `prefill` and has `new_blocks`.
    pub fn price_paths(
        &self,
        context: &PlanContext,
        prefill: LocationIndex,
        new_blocks: u32,
    ) -> f64 {
        #[cfg(test)]
        crate::planner::tests::search_effort::PATH_PRICE_COUNT
            .with(|count| count.update(|count| count + 1));
        self.price_handoff(new_blocks, |block_count| {
            price_path(context, [prefill, self.location], block_count)
        })
    }

    /// The same if `price_blocks` gives the cost of a number of blocks from the last prefill worker.
    fn price_handoff(&self, new_blocks: u32, price_blocks: impl Fn(u32) -> f64) -> f64 {
        let cost = price_blocks(new_blocks) + self.import_cost;
        match self.import_cost > 0.0 {
            true => cost.min(price_blocks(new_blocks + self.cached_blocks)),
            false => cost,
        }
    }
}

/// Returns the cost and the location of the cheapest of `destinations` for the blocks of `last`. Each
/// comes with the cost of the sequence there.
pub fn select_destination(
    context: &PlanContext,
    prices: &Prices,
    destinations: &[(Destination, f64)],
    last: &Segment,
) -> Option<(f64, LocationIndex)> {
    let location = context.get_location(last.worker);
    // Every path to another domain starts with this uplink, so it gives a lower bound.
    let price_uplink = |block_count| {
        price_shared_link(context, LinkIndex::leaving(location.domain), 0..block_count)
    };
    let uplink_cost = LazyCell::new(|| price_uplink(last.new_blocks));
    let is_near = |index: usize| destinations[index].0.location == location;
    find_cheapest(destinations.len(), is_near, |index, max_cost| {
        let (destination, mut cost) = destinations[index];
        if cost > max_cost
            || !is_near(index)
                && (cost + *uplink_cost > max_cost
                    || cost + destination.price_handoff(last.new_blocks, price_uplink) > max_cost)
        {
            return None;
        }
        cost += destination.price_paths(context, location, last.new_blocks);
        // A decode worker with a backlog from other domains cannot take this handoff any sooner.
        let free_time = context.get_path_free_time(location, destination.worker);
        if free_time > last.ready_time {
            cost += prices.price_first_token(free_time) - prices.price_first_token(last.ready_time);
        }
        Some((cost, destination.location))
    })
}
