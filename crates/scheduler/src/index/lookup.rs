//! Finds the extents that hold blocks of a chain.

use kvfleet_protocol::{BlockKey, BlockRange, Tier};
use smallvec::SmallVec;

use super::BlockIndex;
use super::run::{CopyClass, Holder, NO_RUN, RunId};
use crate::WorkerIndex;
use crate::prefetch::prefetch_element;
use crate::table::mix_bits;

/// The most holdings that a lookup lists for one run and one of: surplus copies in DRAM, home
/// copies in DRAM, SSD copies.
pub const SAMPLED_HOLDERS_PER_CLASS: usize = 8;

/// Holds the stripes of a long document without an allocation.
type PerExtent<T> = SmallVec<[T; 12]>;

/// The part of one extent that matches a chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub worker: WorkerIndex,
    pub blocks: BlockRange,
    pub tier: Tier,
    pub is_home: bool,
    pub has_lifetime: bool,
}

#[derive(Clone, Copy, Debug)]
struct MatchedRun {
    run: RunId,
    /// The matching branch. Holders that continue there are listed with that run.
    next_run: RunId,
    /// That of `run`, whose slot another run may take later.
    key: u64,
    extent_start: u32,
    run_start: u32,
    block_count: u32,
}

impl MatchedRun {
    #[inline]
    fn is_last_run_of(&self, holder: Holder) -> bool {
        self.next_run == NO_RUN || holder.next_run != self.next_run
    }

    #[inline]
    fn get_end(&self, holder: Holder) -> u32 {
        self.run_start + self.block_count.min(holder.get_block_count() as u32)
    }

    #[inline]
    fn create_holding(&self, worker: WorkerIndex, holder: Holder) -> Holding {
        Holding {
            worker,
            blocks: self.extent_start..self.get_end(holder),
            tier: holder.get_class().get_tier(),
            is_home: holder.get_class().is_home(),
            has_lifetime: holder.get_state().has_lifetime,
        }
    }
}

/// The result of [`BlockIndex::find_holdings`]. Later changes of the index only make it outdated.
#[derive(Clone, Debug, Default)]
pub struct ChainLookup {
    /// Sorted by `extent_start`.
    runs: PerExtent<MatchedRun>,
    holdings: PerExtent<Holding>,
    is_sampled: bool,
}

impl ChainLookup {
    /// Returns holdings in order of their first block. Every block that an active worker holds is
    /// in at least one for each tier and retention that it has.
    pub fn get_holdings(&self) -> &[Holding] {
        &self.holdings
    }

    /// Lets each holder of the first block hold the first `block_count`, and drops all other holdings.
    pub fn assume_prefix(&mut self, block_count: u32) {
        self.runs.clear();
        self.is_sampled = false;
        self.holdings.retain(|holding| {
            holding.blocks.end = block_count;
            holding.blocks.start == 0 && block_count > 0
        });
    }

    /// Returns whether `get_holdings` may omit some.
    pub fn is_sampled(&self) -> bool {
        self.is_sampled
    }
}

impl BlockIndex {
    /// Finds the extents of active workers that hold blocks of `chain`, also after holes. Of many
    /// holders it lists the longest, and `sample_seed` selects among equals.
    #[inline]
    pub fn find_holdings(&self, chain: &[BlockKey], sample_seed: u64, lookup: &mut ChainLookup) {
        lookup.runs.clear();
        lookup.holdings.clear();
        lookup.is_sampled = false;
        let Some(root) = chain.first() else {
            return;
        };
        let head_mask = self.table.get_head_mask(root.to_fingerprint());
        if head_mask != 0 {
            self.match_heads(chain, head_mask, sample_seed, lookup);
        }
    }

    fn match_heads(
        &self,
        chain: &[BlockKey],
        head_mask: u64,
        sample_seed: u64,
        lookup: &mut ChainLookup,
    ) {
        // Several passes, so that the cache misses of each overlap.
        let mut heads = PerExtent::new();
        for base in (0..chain.len()).step_by(self.head_period.0 as usize) {
            let mut mask = head_mask;
            while mask != 0 {
                let start = base + mask.trailing_zeros() as usize;
                mask &= mask - 1;
                if let Some(key) = chain.get(start) {
                    self.table.prefetch_slot(key.to_head_fingerprint());
                    heads.push((start, key.to_head_fingerprint()));
                }
            }
        }
        heads.retain(|&mut (_, head)| self.table.prefetch_run(head).is_some());
        for (start, head) in heads {
            if let Some(run) = self.table.find_run(head) {
                self.match_path(chain, start, run, &mut lookup.runs);
            }
        }
        for matched in &lookup.runs {
            let holders = self.table.runs[matched.run].holders.iter();
            for holder in holders.take(SAMPLED_HOLDERS_PER_CLASS) {
                prefetch_element(&self.owner_states, holder.get_owner() as usize);
            }
        }
        for matched in &lookup.runs {
            lookup.is_sampled |=
                self.table.runs[matched.run].holders.len() > SAMPLED_HOLDERS_PER_CLASS;
            self.sample_holders(matched, sample_seed, &mut lookup.holdings);
        }
    }

    /// Visits every holding of `worker`, sampled or not, in order of its first block.
    pub fn visit_worker_holdings(
        &self,
        lookup: &ChainLookup,
        worker: WorkerIndex,
        mut visit: impl FnMut(Holding),
    ) {
        let owner = self.get_owner(worker);
        let Some(owner) = owner.filter(|&owner| self.get_active_worker(owner).is_some()) else {
            return;
        };
        for matched in self.iter_remaining_runs(lookup) {
            let run = &self.table.runs[matched.run];
            for tier in [Tier::Dram, Tier::Ssd] {
                if let Some(position) = run.find_holder(tier, owner)
                    && matched.is_last_run_of(run.holders[position])
                {
                    visit(matched.create_holding(worker, run.holders[position]));
                }
            }
        }
    }

    /// Visits the worker, tier and home flag of every copy of block `block_index`.
    pub fn visit_block_holders(
        &self,
        lookup: &ChainLookup,
        block_index: u32,
        mut visit: impl FnMut(WorkerIndex, Tier, bool),
    ) {
        for matched in self.iter_remaining_runs(lookup) {
            let blocks = matched.run_start..matched.run_start + matched.block_count;
            if !blocks.contains(&block_index) {
                continue;
            }
            for &holder in &self.table.runs[matched.run].holders {
                if block_index < matched.get_end(holder)
                    && let Some(worker) = self.get_active_worker(holder.get_owner())
                {
                    let class = holder.get_class();
                    visit(worker, class.get_tier(), class.is_home());
                }
            }
        }
    }

    fn iter_remaining_runs(&self, lookup: &ChainLookup) -> impl Iterator<Item = MatchedRun> {
        let runs = lookup.runs.iter().copied();
        runs.filter(|matched| self.table.runs[matched.run].key == matched.key)
    }

    /// Follows `chain` from block `start` through run `id` and its branches.
    fn match_path(
        &self,
        chain: &[BlockKey],
        start: usize,
        id: RunId,
        runs: &mut PerExtent<MatchedRun>,
    ) {
        let (mut id, mut run_start) = (id, start);
        while id != NO_RUN {
            let run = &self.table.runs[id];
            let block_count = run.count_matching_blocks(&chain[run_start..]);
            if block_count == 0 {
                return;
            }
            let next_run = chain
                .get(run_start + block_count)
                .filter(|_| run.may_have_branch())
                .and_then(|key| {
                    let branch_key = run.get_branch_key(block_count, key.to_fingerprint());
                    self.table.find_run(branch_key)
                })
                .unwrap_or(NO_RUN);
            runs.push(MatchedRun {
                run: id,
                key: run.key,
                next_run,
                extent_start: start as u32,
                run_start: run_start as u32,
                block_count: block_count as u32,
            });
            (id, run_start) = (next_run, run_start + block_count);
        }
    }

    fn sample_holders(&self, matched: &MatchedRun, seed: u64, holdings: &mut PerExtent<Holding>) {
        let run = &self.table.runs[matched.run];
        let create_holding = |&holder: &Holder| {
            let worker = self.get_active_worker(holder.get_owner())?;
            (matched.is_last_run_of(holder)).then(|| matched.create_holding(worker, holder))
        };
        if run.holders.len() <= SAMPLED_HOLDERS_PER_CLASS {
            holdings.extend(run.holders.iter().filter_map(create_holding));
            return;
        }
        let matched_end = matched.run_start + matched.block_count;
        for class in CopyClass::ALL {
            let holders = &run.holders[run.get_class_range(class)];
            let rotation = mix_bits(seed) as usize % holders.len().max(1);
            let first = holdings.len();
            // Once the sample is full: the position and the end of its shortest holding.
            let mut shortest = (0, 0);
            for holder in holders[rotation..].iter().chain(&holders[..rotation]) {
                if matched.get_end(*holder) <= shortest.1 {
                    continue;
                }
                let Some(holding) = create_holding(holder) else {
                    continue;
                };
                if holdings.len() < first + SAMPLED_HOLDERS_PER_CLASS {
                    holdings.push(holding);
                } else {
                    holdings[shortest.0] = holding;
                }
                if holdings.len() == first + SAMPLED_HOLDERS_PER_CLASS {
                    shortest = (first..holdings.len())
                        .map(|position| (position, holdings[position].blocks.end))
                        .min_by_key(|&(_, end)| end)
                        .unwrap_or(shortest);
                    if shortest.1 == matched_end {
                        break;
                    }
                }
            }
        }
    }
}
