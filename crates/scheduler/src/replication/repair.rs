//! Promotes surplus copies when a home disappears.
//!
//! Only recently used chains have surplus copies, so only they are checked. Any other chain gets
//! a new home from its next request.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{BlockOwner, Chain, FetchStep, Retention, Timestamp};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::homes::ChainRange;
use super::stripe::{Stripe, StripeState};
use super::{CopyContext, Pool};
use crate::WorkerIndex;
use crate::index::BlockIndex;

const MAX_RECENT_CHAINS: usize = 8192;
/// Bounds one slice to about 100 us.
const MAX_CHAINS_PER_SLICE: usize = 1024;
const MAX_LOOKUPS_PER_SLICE: usize = 16;

struct RecentChain {
    chain: Chain,
    owner: BlockOwner,
    block_bytes: f64,
    used_at: Timestamp,
    homes: SmallVec<[WorkerIndex; 10]>,
}

#[derive(Default)]
pub(super) struct RepairScan {
    /// Oldest first.
    recent_chains: VecDeque<RecentChain>,
    lost_workers: FxHashSet<WorkerIndex>,
    /// The scan runs from the newest chain, whose copies are the most likely to exist.
    unchecked_count: usize,
    next_slice_at: Option<Timestamp>,
}

impl RepairScan {
    pub fn record_chain(
        &mut self,
        now: Timestamp,
        chain: Chain,
        owner: BlockOwner,
        block_bytes: f64,
        stripes: &[Stripe],
    ) {
        if self.recent_chains.len() == MAX_RECENT_CHAINS {
            self.recent_chains.pop_front();
            self.unchecked_count = self.unchecked_count.saturating_sub(1);
        }
        let homes = stripes.iter().map(|stripe| stripe.worker).collect();
        self.recent_chains.push_back(RecentChain {
            chain,
            owner,
            block_bytes,
            used_at: now,
            homes,
        });
    }

    pub fn record_loss(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.lost_workers.insert(worker);
        self.unchecked_count = self.recent_chains.len();
        self.next_slice_at.get_or_insert(now);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_slice_at
    }

    /// Advances the scan by one slice, and returns the positions of the chains that had a home on
    /// a lost worker.
    fn find_affected_chains(&mut self, now: Timestamp) -> Vec<usize> {
        let mut chains = Vec::new();
        if self.next_slice_at.is_none_or(|due_at| now < due_at) {
            return chains;
        }
        let slice_start = self.unchecked_count.saturating_sub(MAX_CHAINS_PER_SLICE);
        while self.unchecked_count > slice_start && chains.len() < MAX_LOOKUPS_PER_SLICE {
            self.unchecked_count -= 1;
            let homes = &self.recent_chains[self.unchecked_count].homes;
            if homes.iter().any(|home| self.lost_workers.contains(home)) {
                chains.push(self.unchecked_count);
            }
        }
        self.next_slice_at = (self.unchecked_count > 0).then_some(now + crate::SLICE_INTERVAL);
        if self.unchecked_count == 0 {
            self.lost_workers.clear();
        }
        chains
    }
}

impl Pool {
    pub(super) fn repair_next_chains(&mut self, now: Timestamp, index: &BlockIndex) {
        for position in self.repair.find_affected_chains(now) {
            let chain = self.repair.recent_chains[position].chain.clone();
            let RecentChain {
                owner,
                block_bytes,
                used_at,
                ..
            } = self.repair.recent_chains[position];
            index.find_holdings(&chain, now.0, &mut self.lookup);
            let stripes = self.select_homes(now, &chain);
            self.repair.recent_chains[position].homes =
                stripes.iter().map(|stripe| stripe.worker).collect();
            for stripe in stripes
                .into_iter()
                .filter(|stripe| stripe.state == StripeState::New)
            {
                self.homes
                    .record_order(now, Duration::ZERO, &chain, &stripe);
                let step = FetchStep {
                    blocks: stripe.blocks,
                    sources: SmallVec::new(),
                };
                self.orders.push_copy(
                    stripe.worker,
                    &chain,
                    block_bytes,
                    step,
                    Retention::Home,
                    CopyContext {
                        owner,
                        idle_for: now - used_at,
                        ..CopyContext::default()
                    },
                );
            }
        }
    }

    /// Returns the chain's homes, and as new ones the surplus copies of the blocks that have none.
    fn select_homes(&self, now: Timestamp, chain: &Chain) -> Vec<Stripe> {
        let mut stripes = Vec::new();
        self.homes
            .visit_ranges(now, chain, &self.lookup, &self.placement, |range| {
                let blocks = match range {
                    ChainRange::Assigned(stripe) => {
                        stripes.push(stripe.clone());
                        return stripe.blocks.end;
                    }
                    ChainRange::Unassigned(blocks) => blocks,
                };
                let holder = (self.lookup.get_holdings().iter())
                    .filter(|holding| holding.blocks.contains(&blocks.start))
                    .filter(|holding| self.placement.accepts_copies(holding.worker))
                    .max_by_key(|holding| holding.blocks.end);
                let end = holder.map_or(blocks.end, |holding| holding.blocks.end.min(blocks.end));
                stripes.extend(holder.map(|holding| Stripe {
                    blocks: blocks.start..end,
                    worker: holding.worker,
                    state: StripeState::New,
                }));
                end
            });
        stripes
    }
}
