//! Answers to pool clients: where blocks are, and where new ones go.

use kvfleet_protocol::{BlockRange, FetchStep, NodeId, PoolAnswer, PoolQuery};
use smallvec::SmallVec;

use super::tracker::FleetTracker;
use crate::chain::{append_fetch_step, visit_subranges};
use crate::index::{ChainLookup, Holding};
use crate::replication::Pool;
use crate::topology::AreaIndex;
use crate::workers::WorkerTable;

type Sources = SmallVec<[NodeId; 2]>;

/// The stripes between any index of a long chain and twice that index.
const STRIPES_PER_DOUBLING: u32 = 16;

/// Ignores the blocks of the workers for which `is_holder` is false. `seed` must differ between queries.
pub(super) fn answer_pool_query(
    fleet: &FleetTracker,
    pool: &Pool,
    query: &PoolQuery,
    is_holder: impl Fn(NodeId) -> bool,
    stripe_blocks: u32,
    seed: u64,
) -> PoolAnswer {
    let (PoolQuery::Locate {
        chain, location, ..
    }
    | PoolQuery::Place {
        chain, location, ..
    }) = query
    else {
        return None;
    };
    let (mut lookup, mut steps) = (ChainLookup::default(), Vec::new());
    (fleet.get_index().read()).find_holdings(chain, seed, &mut lookup);
    let holdings = (lookup.get_holdings().iter())
        .filter(|holding| is_holder(fleet.get_workers()[holding.worker].id))
        .map(|holding| (holding, holding.blocks.clone()));
    let (workers, block_count) = (fleet.get_workers(), chain.len() as u32);
    let areas = workers.topology.find_areas(location);
    let PoolQuery::Place { blocks, .. } = query else {
        visit_subranges(holdings, 0..block_count, |blocks, covering| {
            if !covering.is_empty() {
                let sources = select_sources(workers, covering, &areas, seed);
                append_fetch_step(&mut steps, FetchStep { blocks, sources });
            }
        });
        return Some(steps);
    };
    let blocks = blocks.start..blocks.end.min(block_count);
    visit_subranges(holdings, blocks, |mut subrange, covering| {
        let home = covering.iter().find_map(|(holding, _)| {
            (holding.is_home && !workers[holding.worker].is_draining).then_some(holding.worker)
        });
        while !subrange.is_empty() {
            let stripe = find_stripe(subrange.start, stripe_blocks);
            let end = subrange.end.min(stripe.end);
            let worker = home.or_else(|| pool.select_home(chain[stripe.start as usize], &areas));
            let sources = Sources::from_iter(worker.and_then(|home| workers.get_active_id(home)));
            let blocks = std::mem::replace(&mut subrange.start, end)..end;
            append_fetch_step(&mut steps, FetchStep { blocks, sources });
        }
    });
    (steps.iter().all(|step| !step.sources.is_empty())).then_some(steps)
}

/// A client's request for a stripe carries all earlier keys, so stripes of equal length would make
/// the cost of a call quadratic in the length of its chain.
fn find_stripe(block_index: u32, stripe_blocks: u32) -> BlockRange {
    let factor = (block_index / stripe_blocks / STRIPES_PER_DOUBLING).max(1);
    let length = stripe_blocks << factor.ilog2();
    let start = block_index - block_index % length;
    start..start.saturating_add(length)
}

/// Prefers the client's `areas`, and then DRAM. Successive queries start at different replicas.
fn select_sources(
    workers: &WorkerTable,
    holdings: &mut [(&Holding, u32)],
    areas: &[AreaIndex],
    seed: u64,
) -> Sources {
    holdings.sort_by_key(|(holding, _)| holding.worker);
    holdings.rotate_left(seed as usize % holdings.len());
    holdings.sort_by_key(|(holding, _)| {
        let own_areas = workers[holding.worker].location.get_areas();
        (
            areas
                .iter()
                .filter(|area| !own_areas.contains(area))
                .count(),
            holding.tier,
        )
    });
    let mut sources = Sources::new();
    for (holding, _) in holdings {
        let id = workers[holding.worker].id;
        if sources.len() < sources.inline_size() && !sources.contains(&id) {
            sources.push(id);
        }
    }
    sources
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::{Location, Role, Tier};

    use super::*;

    #[test]
    fn the_keys_that_requests_for_all_stripes_carry_are_linear_in_the_chain_length() {
        let (mut block_count, mut key_count) = (0, 0);
        while block_count < kvfleet_protocol::MAX_POOL_KEYS as u32 {
            let stripe = find_stripe(block_count, 24);
            assert_eq!(stripe.start, block_count);
            assert_eq!(find_stripe(stripe.end - 1, 24), stripe);
            assert!(stripe.len() as u32 <= 24.max(block_count / 16));
            (block_count, key_count) = (stripe.end, key_count + stripe.end);
            assert!(key_count <= 32 * block_count);
        }
    }

    #[test]
    fn a_client_reads_from_its_domain_and_then_from_its_zone() {
        let locations = [["b", "1"], ["a", "2"], ["a", "1"]].map(|names| {
            let [zone, domain] = names.map(|name| name.parse().unwrap());
            Location { zone, domain }
        });
        let mut workers = WorkerTable::default();
        let holdings = Vec::from_iter(locations.iter().zip(0..).map(|(location, port)| Holding {
            worker: workers.insert((0, 0, port).into(), 0, Role::Decode, location),
            blocks: 0..1,
            tier: Tier::Dram,
            is_home: true,
            has_lifetime: false,
        }));
        let areas = workers.topology.find_areas(&locations[2]);
        for seed in 0..3 {
            let mut covering = Vec::from_iter(holdings.iter().map(|holding| (holding, 1)));
            assert_eq!(
                *select_sources(&workers, &mut covering, &areas, seed),
                [2, 1].map(|worker| workers[worker].id)
            );
        }
    }
}
