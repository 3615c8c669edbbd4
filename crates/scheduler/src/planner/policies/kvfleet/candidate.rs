//! The workers that a decision considers, with what they hold of the prompt.

use kvfleet_protocol::{BlockRange, MAX_PREFILL_SEGMENTS, Role, Tier};
use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::planner::context::{LocalBlocks, PlanContext, SAMPLED_WORKERS_PER_ROLE};

/// The most entries of a ranking that are examined, stragglers included.
pub const MAX_SCANNED_WORKERS: usize = 48;

/// How much a decision considers. It widens its search only while its best plan is slow, because
/// its time goes mostly to loading each candidate's state from memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// For a planner that is behind its requests.
    Minimal,
    Narrow,
    Wide,
    /// As `Wide`, for a request that would be refused. It delays queued jobs beyond their promises.
    Urgent,
}

impl Search {
    pub fn is_wide(self) -> bool {
        matches!(self, Self::Wide | Self::Urgent)
    }

    /// Returns how many of the best workers by one criterion are candidates.
    pub fn get_ranked_count(self) -> usize {
        match self {
            Self::Minimal => 1,
            Self::Narrow => 2,
            Self::Wide | Self::Urgent => MAX_PREFILL_SEGMENTS,
        }
    }

    /// Returns how many random workers of each role are candidates.
    pub fn get_sampled_count(self) -> usize {
        match self {
            Self::Minimal => 0,
            Self::Narrow => 1,
            Self::Wide | Self::Urgent => SAMPLED_WORKERS_PER_ROLE,
        }
    }
}

#[derive(Clone)]
pub struct Candidate {
    pub worker: WorkerIndex,
    pub local: LocalBlocks,
    /// The blocks that it has in no tier.
    pub missing_blocks: u32,
    /// When it has all of `local`.
    pub arrival_time: f64,
}

impl Candidate {
    pub fn count_absent_from_dram(&self, blocks: BlockRange) -> u32 {
        blocks.len() as u32 - self.local.count_blocks(&blocks, Some(Tier::Dram))
    }

    /// Returns when the requests that bring blocks of the prompt to this worker are ready.
    pub fn get_ready_time(&self, context: &PlanContext) -> f64 {
        let in_flight = context.sources.get_in_flight_sources().iter();
        (in_flight.filter(|source| source.worker == self.worker))
            .filter_map(|source| source.ready_time)
            .fold(context.now, f64::max)
    }
}

pub type CandidateList = SmallVec<[Candidate; 8]>;

/// Appends those of `workers` that `list` does not have yet.
pub fn extend_candidates(
    list: &mut CandidateList,
    context: &PlanContext,
    workers: impl IntoIterator<Item = WorkerIndex>,
) {
    let blocks = 0..context.get_block_count();
    for worker in workers {
        if list.iter().all(|other| other.worker != worker) {
            context.fleet.prefetch_candidate(worker);
            let local = context.get_local_blocks(worker);
            list.push(Candidate {
                worker,
                missing_blocks: blocks.end - local.count_blocks(&blocks, None),
                local,
                arrival_time: context.predict_arrival_time(worker),
            });
        }
    }
}

/// Returns the lowest cost that `evaluate` gives for an index below `count`, with its value. Of equal
/// costs, the lowest index wins. `evaluate` also gets the lowest cost so far, and may return `None` if
/// its own is higher. The indices that satisfy `is_promising` go first, so that most others can.
pub fn find_cheapest<T>(
    count: usize,
    is_promising: impl Fn(usize) -> bool,
    mut evaluate: impl FnMut(usize, f64) -> Option<(f64, T)>,
) -> Option<(f64, T)> {
    let (mut best, mut best_index) = (None::<(f64, T)>, 0);
    for position in 0..2 * count {
        let index = position.checked_sub(count).unwrap_or(position);
        if is_promising(index) != (position < count) {
            continue;
        }
        let max_cost = best.as_ref().map_or(f64::INFINITY, |best| best.0);
        if let Some(option) = evaluate(index, max_cost)
            && (best.is_none() || (option.0, index) < (max_cost, best_index))
        {
            (best, best_index) = (Some(option), index);
        }
    }
    best
}

/// Returns the candidates of `role` that hold the most of the prompt, the largest holder first. A
/// block in DRAM counts half as much again as one on SSD.
pub fn find_holders(context: &PlanContext, role: Role) -> impl Iterator<Item = WorkerIndex> {
    // Each worker's blocks on SSD, in DRAM and in flight, which may be the same ones.
    let mut holders = SmallVec::<[(WorkerIndex, [usize; 3]); 24]>::new();
    for source in &context.sources.sources {
        if context.fleet[source.worker].state.role != role {
            continue;
        }
        let index = holders.iter().position(|holder| holder.0 == source.worker);
        let index = index.unwrap_or_else(|| {
            holders.push((source.worker, [0; 3]));
            holders.len() - 1
        });
        let [ssd_blocks, dram_blocks, in_flight_blocks] = &mut holders[index].1;
        match (source.tier, source.ready_time) {
            (Tier::Ssd, _) => *ssd_blocks += source.blocks.len(),
            (Tier::Dram, None) => *dram_blocks += source.blocks.len(),
            (Tier::Dram, Some(_)) => *in_flight_blocks = source.blocks.len().max(*in_flight_blocks),
        }
    }
    holders.sort_by_key(|&(_, [ssd_blocks, dram_blocks, in_flight_blocks])| {
        let dram_blocks = dram_blocks.max(in_flight_blocks);
        std::cmp::Reverse(2 * ssd_blocks.max(dram_blocks) + dram_blocks)
    });
    (holders.into_iter().map(|holder| holder.0))
        .filter(move |&worker| context.is_candidate(worker, role))
}

#[cfg(test)]
mod tests {
    use kvfleet_model::mix;

    use super::*;

    #[test]
    fn bounds_and_order_do_not_change_the_cheapest_index() {
        for seed in 0..1000 {
            let get_cost = |index: usize| (mix(seed << 8 | index as u64) % 4) as f64;
            let count = seed as usize % 9;
            let cheapest = find_cheapest(
                count,
                |index| mix(!seed) >> index & 1 == 1,
                |index, max_cost| (get_cost(index) <= max_cost).then_some((get_cost(index), index)),
            );
            let expected = (0..count).min_by_key(|&index| get_cost(index) as u8);
            assert_eq!(cheapest.map(|entry| entry.1), expected);
        }
    }
}
