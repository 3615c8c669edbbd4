//! Replicates hot prefixes ahead of demand, and drops their copies when they are cold.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, BlockOwner, Chain, FetchStep, NodeId, PlanRequest, Retention, Tier, Timestamp,
};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};

use super::demand::Demand;
use super::homes::ChainRange;
use super::{CopyContext, HOT_SURPLUS_KEEP_FOR, Pool};
use crate::WorkerIndex;
use crate::index::BlockIndex;
use crate::workers::WorkerTable;

/// A prefix is hot from this many recent requests, if they would also fill `LINK_SHARE_PER_COPY`.
const MIN_RECENT_REQUESTS: f64 = 8.0;
/// The fraction of its holder's link that one copy should need.
const LINK_SHARE_PER_COPY: f64 = 0.25;
const MAX_ORDERS_PER_ROUND: usize = 128;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// The time between checks of a prefix that has enough copies.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An ordered copy counts for this long without appearing in the index.
const ORDER_TIMEOUT: Duration = Duration::from_secs(1);
/// A prefix is cold once it has not been hot for this long.
const COOLING_TIME: Duration = Duration::from_secs(10);
/// Pinned copies survive a drop, so drops repeat at this interval until `DROP_TIMEOUT`.
const DROP_INTERVAL: Duration = Duration::from_secs(5);
const DROP_TIMEOUT: Duration = Duration::from_secs(120);

struct HotPrefix {
    chain: Chain,
    owner: BlockOwner,
    block_bytes: f64,
    target_copy_count: u32,
    transfer_time: Duration,
    last_hot_at: Timestamp,
    /// This scheduler planned the last request, so it is the one that orders replicas.
    is_planned_here: bool,
    ordered_copies: Vec<(WorkerIndex, Timestamp)>,
}

pub(super) struct Replicator {
    /// By the prefix's last key. Each has one entry in `checks`.
    prefixes: FxHashMap<BlockKey, HotPrefix>,
    checks: BinaryHeap<Reverse<(Timestamp, BlockKey)>>,
    rng: Xoshiro256PlusPlus,
}

impl Replicator {
    pub fn new(seed: u64) -> Self {
        Self {
            prefixes: FxHashMap::default(),
            checks: BinaryHeap::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Returns whether the prefix of `request` that `demand` describes is hot.
    pub fn observe_demand(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        demand: &Demand,
        is_planned_here: bool,
    ) -> bool {
        let target_copy_count = (demand.forecast_link_count / LINK_SHARE_PER_COPY).ceil() as u32;
        if demand.recent_request_count < MIN_RECENT_REQUESTS || target_copy_count <= 1 {
            return false;
        }
        let keys = &request.chain[..demand.block_count as usize];
        let key = keys[keys.len() - 1];
        let prefix = self.prefixes.entry(key).or_insert_with(|| {
            self.checks.push(Reverse((now, key)));
            HotPrefix {
                chain: keys.into(),
                owner: request.get_owner(),
                block_bytes: demand.block_bytes,
                target_copy_count,
                transfer_time: demand.transfer_time,
                last_hot_at: now,
                is_planned_here,
                ordered_copies: Vec::new(),
            }
        });
        prefix.target_copy_count = target_copy_count;
        prefix.last_hot_at = now;
        prefix.is_planned_here = is_planned_here;
        true
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.checks.peek().map(|&Reverse((due_at, _))| due_at)
    }
}

impl Pool {
    /// Returns `None` unless the prefix that ends at `key` is hot.
    pub fn get_target_copy_count(&self, now: Timestamp, key: BlockKey) -> Option<u32> {
        let prefix = self.replicator.prefixes.get(&key)?;
        (now < prefix.last_hot_at + COOLING_TIME).then_some(prefix.target_copy_count)
    }

    pub(super) fn check_next_hot_prefix(
        &mut self,
        now: Timestamp,
        index: &BlockIndex,
        workers: &WorkerTable,
    ) {
        let replicator = &mut self.replicator;
        if replicator.poll_timeout().is_none_or(|due_at| now < due_at) {
            return;
        }
        let key = replicator.checks.pop().map(|Reverse((_, key))| key);
        let Some((key, mut prefix)) = key.and_then(|key| replicator.prefixes.remove_entry(&key))
        else {
            return;
        };
        index.find_holdings(&prefix.chain, replicator.rng.random(), &mut self.lookup);
        let idle_time = now - prefix.last_hot_at;
        let next_check_after = if idle_time < COOLING_TIME {
            self.order_replicas(now, &mut prefix, index, workers)
        } else if idle_time < DROP_TIMEOUT && self.order_drops(&prefix.chain, index, workers) {
            DROP_INTERVAL
        } else {
            return;
        };
        self.replicator
            .checks
            .push(Reverse((now + next_check_after, key)));
        self.replicator.prefixes.insert(key, prefix);
    }

    /// Orders one round of copies, at most one from each holder, so that their number doubles.
    /// Returns the time until the next round.
    fn order_replicas(
        &mut self,
        now: Timestamp,
        prefix: &mut HotPrefix,
        index: &BlockIndex,
        workers: &WorkerTable,
    ) -> Duration {
        let block_count = prefix.chain.len() as u32;
        let mut holders = FxHashSet::<NodeId>::default();
        // The home of the last block has only its stripe; other holders have the whole prefix.
        let mut sources = Vec::new();
        index.visit_block_holders(&self.lookup, block_count - 1, |worker, tier, is_home| {
            if let Some(id) = workers.get_active_id(worker).filter(|_| tier == Tier::Dram) {
                holders.insert(id);
                sources.extend((!is_home).then_some(id));
            }
        });
        prefix
            .ordered_copies
            .retain(|&(_, ordered_at)| now < ordered_at + ORDER_TIMEOUT);
        for &(worker, _) in &prefix.ordered_copies {
            let id = workers.get_active_id(worker);
            sources.extend(id.filter(|&id| holders.insert(id)));
        }
        let missing_count = (prefix.target_copy_count as usize).saturating_sub(holders.len());
        if missing_count == 0
            || !prefix.is_planned_here
            || now > prefix.last_hot_at + CHECK_INTERVAL
        {
            return CHECK_INTERVAL;
        }

        let mut home_steps = Vec::new();
        self.homes
            .visit_ranges(now, &prefix.chain, &self.lookup, &self.placement, |range| {
                let (blocks, home) = match range {
                    ChainRange::Assigned(stripe) => {
                        (stripe.blocks, workers.get_active_id(stripe.worker))
                    }
                    ChainRange::Unassigned(blocks) => (blocks, None),
                };
                let end = blocks.end;
                home_steps.push(FetchStep {
                    blocks,
                    sources: SmallVec::from_iter(home),
                });
                end
            });
        sources.shuffle(&mut self.replicator.rng);
        let retention = Retention::Surplus {
            keep_for: HOT_SURPLUS_KEEP_FOR,
        };
        for _ in 0..missing_count
            .min(sources.len().max(1))
            .min(MAX_ORDERS_PER_ROUND)
        {
            let key = self.replicator.rng.random();
            // Only requests take a prefix to another domain, when that is worth its price.
            let source = sources.pop();
            let sender = source.or_else(|| {
                home_steps
                    .iter()
                    .find_map(|step| step.sources.first().copied())
            });
            let find_domain = |id| self.placement.get_domain(workers.find_index(id)?);
            let domain = sender.and_then(find_domain);
            let Some(worker) = self.placement.select_worker(key, domain, |worker| {
                workers
                    .get_active_id(worker)
                    .is_some_and(|id| !holders.contains(&id))
            }) else {
                sources.retain(|&other| find_domain(other) != domain);
                if sources.is_empty() {
                    return CHECK_INTERVAL;
                }
                continue;
            };
            holders.extend(workers.get_active_id(worker));
            prefix.ordered_copies.push((worker, now));
            let steps = match source {
                Some(source) => vec![FetchStep {
                    blocks: 0..block_count,
                    sources: smallvec![source],
                }],
                None => home_steps.clone(),
            };
            for step in steps {
                self.orders.push_copy(
                    worker,
                    &prefix.chain,
                    prefix.block_bytes,
                    step,
                    retention,
                    CopyContext {
                        owner: prefix.owner,
                        idle_for: now - prefix.last_hot_at,
                        ..CopyContext::default()
                    },
                );
            }
            if sources.is_empty() {
                break;
            }
        }
        prefix.transfer_time.max(MIN_ROUND_INTERVAL)
    }

    /// Orders the removal of every surplus copy and of duplicate homes, and returns whether there
    /// were any. Every scheduler does this, so it does not depend on which one is active.
    fn order_drops(&mut self, chain: &Chain, index: &BlockIndex, workers: &WorkerTable) -> bool {
        let order_count = self.orders.0.len();
        let block_count = chain.len() as u32;
        let mut surplus_holders = Vec::new();
        for block_index in [0, block_count - 1] {
            index.visit_block_holders(&self.lookup, block_index, |worker, _, is_home| {
                surplus_holders.extend((!is_home).then_some(worker));
            });
        }
        surplus_holders.sort_unstable();
        surplus_holders.dedup();
        for worker in surplus_holders {
            self.orders.push_drop(worker, chain, 0..block_count, false);
        }
        // Of two homes, one that is not draining stays, and then the lower id, so that schedulers agree.
        let get_rank = |worker| {
            let id = workers.get_active_id(worker)?;
            Some((!self.placement.accepts_copies(worker), id))
        };
        let homes = self
            .lookup
            .get_holdings()
            .iter()
            .filter(|holding| holding.is_home);
        for home in homes.clone() {
            let rank = get_rank(home.worker);
            for other in homes.clone() {
                let blocks = home.blocks.start.max(other.blocks.start)
                    ..home.blocks.end.min(other.blocks.end);
                let other_rank = get_rank(other.worker);
                if !blocks.is_empty() && other_rank.is_some() && other_rank < rank {
                    self.orders.push_drop(home.worker, chain, blocks, true);
                }
            }
        }
        self.orders.0.len() > order_count
    }
}
