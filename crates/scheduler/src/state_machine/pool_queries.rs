//! Answers to pool clients: where blocks are, and where new ones go.

use kvfleet_protocol::{BlockKey, BlockRange, FetchStep, NodeId, PoolAnswer, PoolQuery};
use smallvec::{SmallVec, smallvec};

use super::tracker::FleetTracker;
use crate::chain::append_fetch_step;
use crate::index::{ChainLookup, Holding};
use crate::replication::Pool;

type Sources = SmallVec<[NodeId; 2]>;

/// Splits `blocks` at every boundary of the sorted `holdings`, and visits each subrange with the
/// holdings that cover it.
fn visit_subranges(
    holdings: &[Holding],
    blocks: BlockRange,
    mut visit: impl FnMut(BlockRange, &mut [&Holding]),
) {
    let mut upcoming = holdings.iter().peekable();
    let mut covering = Vec::new();
    let mut start = blocks.start;
    while start < blocks.end {
        covering.extend(std::iter::from_fn(|| {
            upcoming.next_if(|holding| holding.blocks.start <= start)
        }));
        covering.retain(|holding| holding.blocks.end > start);
        let next_start = upcoming.peek().map(|holding| holding.blocks.start);
        let ends = covering.iter().map(|holding| holding.blocks.end);
        let end = ends.chain(next_start).fold(blocks.end, u32::min);
        visit(start..end, &mut covering);
        start = end;
    }
}

/// `seed` must differ between queries.
pub(super) fn answer_pool_query(
    fleet: &FleetTracker,
    pool: &Pool,
    query: &PoolQuery,
    stripe_blocks: u32,
    seed: u64,
) -> PoolAnswer {
    let lookup = &mut ChainLookup::default();
    let (PoolQuery::Locate { chain } | PoolQuery::Place { chain, .. }) = query;
    (fleet.get_index().read()).find_holdings(chain, seed, lookup);
    match query {
        PoolQuery::Locate { .. } => Some(locate_blocks(fleet, lookup, chain.len() as u32, seed)),
        PoolQuery::Place { blocks, .. } => {
            place_blocks(fleet, pool, lookup, chain, blocks.clone(), stripe_blocks)
        }
    }
}

fn locate_blocks(
    fleet: &FleetTracker,
    lookup: &ChainLookup,
    block_count: u32,
    seed: u64,
) -> Vec<FetchStep> {
    let mut steps = Vec::new();
    visit_subranges(lookup.get_holdings(), 0..block_count, |blocks, holdings| {
        if holdings.is_empty() {
            return;
        }
        // Successive queries start at different replicas.
        holdings.sort_by_key(|holding| holding.worker);
        holdings.rotate_left(seed as usize % holdings.len());
        holdings.sort_by_key(|holding| holding.tier);
        let mut sources = Sources::new();
        for holding in holdings {
            let id = fleet.get_workers()[holding.worker].id;
            if sources.len() < sources.inline_size() && !sources.contains(&id) {
                sources.push(id);
            }
        }
        append_fetch_step(&mut steps, FetchStep { blocks, sources });
    });
    steps
}

fn place_blocks(
    fleet: &FleetTracker,
    pool: &Pool,
    lookup: &ChainLookup,
    chain: &[BlockKey],
    blocks: BlockRange,
    stripe_blocks: u32,
) -> PoolAnswer {
    let blocks = blocks.start..blocks.end.min(chain.len() as u32);
    let mut steps = Vec::new();
    let mut is_complete = true;
    visit_subranges(lookup.get_holdings(), blocks, |mut subrange, holdings| {
        let home = holdings.iter().find_map(|holding| {
            (holding.is_home && !fleet.get_workers()[holding.worker].is_draining)
                .then_some(holding.worker)
        });
        while !subrange.is_empty() {
            let stripe_start = subrange.start - subrange.start % stripe_blocks;
            let end = subrange.end.min(stripe_start.saturating_add(stripe_blocks));
            let worker = home.or_else(|| pool.select_home(chain[stripe_start as usize]));
            match worker.and_then(|worker| fleet.get_workers().get_active_id(worker)) {
                Some(id) => {
                    let (blocks, sources) = (subrange.start..end, smallvec![id]);
                    append_fetch_step(&mut steps, FetchStep { blocks, sources });
                }
                None => is_complete = false,
            }
            subrange.start = end;
        }
    });
    is_complete.then_some(steps)
}
