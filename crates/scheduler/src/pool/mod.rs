//! Makes the workers' tiers one pool: one home for each block, and replicas of hot prefixes.
//!
//! The planner chooses a request's workers and sources. This module decides how long they keep
//! their copies, and orders copies and removals outside any request. Orders are hints: a lost or
//! repeated one costs a recomputation or a transfer.

mod demand;
mod expiring_map;
mod homes;
mod placement;
mod repair;
mod replication;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AttemptId, BlockRange, Chain, FetchStep, NodeId, Plan, PlanRequest, PoolOrder, Retention,
    Timestamp, WorkerLoad, WorkerProfile,
};
use smallvec::{SmallVec, smallvec};

use crate::WorkerIndex;
use crate::index::{BlockIndex, ChainLookup};
use demand::DemandTracker;
use expiring_map::ExpiringMap;
use homes::{HomeDirectory, Stripe, StripeState, Stripes};
use placement::Placement;
use repair::RepairScan;
use replication::Replicator;

/// Participants keep their copies until the homes have theirs and the index lists them.
const SURPLUS_KEEP_FOR: Duration = Duration::from_secs(2);
const HOT_SURPLUS_KEEP_FOR: Duration = Duration::from_secs(15);
/// Longer than nearly every answer takes to decode.
const MIGRATION_COPY_KEEP_FOR: Duration = Duration::from_secs(30);
/// Far longer than a gateway takes to admit or cancel a plan.
const PREPARED_PLAN_TIMEOUT: Duration = Duration::from_secs(1);

/// The orders that a plan causes if it is admitted.
struct PreparedPlan {
    chain: Chain,
    stripes: Stripes,
    orders: SmallVec<[(WorkerIndex, FetchStep, Retention); 3]>,
    first_token_after: Duration,
}

#[derive(Default)]
struct OrderQueue(VecDeque<(WorkerIndex, PoolOrder)>);

impl OrderQueue {
    fn push_copy(
        &mut self,
        worker: WorkerIndex,
        chain: &Chain,
        step: FetchStep,
        retention: Retention,
    ) {
        let order = PoolOrder::Copy {
            chain: chain.clone(),
            step,
            retention,
        };
        self.0.push_back((worker, order));
    }

    fn push_drop(
        &mut self,
        worker: WorkerIndex,
        chain: &Chain,
        blocks: BlockRange,
        includes_home: bool,
    ) {
        let order = PoolOrder::Drop {
            chain: chain.clone(),
            blocks,
            includes_home,
        };
        self.0.push_back((worker, order));
    }
}

pub struct Pool {
    placement: Placement,
    homes: HomeDirectory,
    demand: DemandTracker,
    replicator: Replicator,
    repair: RepairScan,
    prepared_plans: ExpiringMap<AttemptId, PreparedPlan>,
    orders: OrderQueue,
    lookup: ChainLookup,
}

impl Pool {
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            placement: Placement::default(),
            homes: HomeDirectory::new(config.pool.stripe_blocks),
            demand: DemandTracker::new(config.model.get_block_bytes()),
            replicator: Replicator::new(seed),
            repair: RepairScan::default(),
            prepared_plans: ExpiringMap::new(PREPARED_PLAN_TIMEOUT),
            orders: OrderQueue::default(),
            lookup: ChainLookup::default(),
        }
    }

    /// Also for a worker that starts a new stream of reports, which may have lost its blocks.
    pub fn add_worker(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        id: NodeId,
        profile: &WorkerProfile,
    ) {
        self.remove_worker(now, worker);
        self.placement.add_worker(worker, id, profile);
        self.demand.set_link_rate(profile.link_bytes_per_second);
    }

    pub fn remove_worker(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.set_suspended(now, worker, true);
    }

    pub fn set_suspended(&mut self, now: Timestamp, worker: WorkerIndex, is_suspended: bool) {
        if is_suspended && self.placement.get_active_id(worker).is_some() {
            self.repair.record_loss(now, worker);
        }
        self.placement.set_active(worker, !is_suspended);
    }

    pub fn handle_load(&mut self, worker: WorkerIndex, load: &WorkerLoad) {
        self.placement.update_load(worker, load);
    }

    /// Sets the retention of the plan's assignments. `lookup` is that of the request's chain.
    pub fn prepare_plan(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        lookup: &ChainLookup,
        plan: &mut Plan,
    ) {
        let demand = self.demand.record_request(now, &request.chain, lookup);
        let is_hot = self
            .replicator
            .observe_demand(now, &request.chain, &demand, true);
        let keep_for = if is_hot {
            HOT_SURPLUS_KEEP_FOR
        } else {
            SURPLUS_KEEP_FOR
        };
        for assignment in plan.prefill.iter_mut().chain([&mut plan.decode]) {
            assignment.retention = Retention::Surplus { keep_for };
            assignment.home_ranges.clear();
        }
        let stripes =
            self.homes
                .assign_stripes(now, request, lookup, demand.is_branch, &self.placement);
        let mut prepared = PreparedPlan {
            chain: request.chain.clone(),
            stripes,
            orders: SmallVec::new(),
            first_token_after: plan.predicted_first_token_after,
        };
        for Stripe {
            blocks,
            worker,
            state,
        } in &prepared.stripes
        {
            let Some(home) = self.placement.get_active_id(*worker) else {
                continue;
            };
            let build_step = |sources| FetchStep {
                blocks: blocks.clone(),
                sources,
            };
            match state {
                StripeState::New if !keep_as_home(plan, home, blocks) => {
                    // The decode worker's egress is idle, while the prefill worker's carries handoffs.
                    let last_prefill = plan.prefill.last().map(|assignment| assignment.worker);
                    let sources = [plan.decode.worker]
                        .into_iter()
                        .chain(last_prefill)
                        .collect();
                    prepared
                        .orders
                        .push((*worker, build_step(sources), Retention::Home));
                }
                // A home that is not read, because other copies are, would otherwise be evicted.
                StripeState::Stored if demand.is_refresh_due && !is_read_by_plan(plan, home) => {
                    prepared
                        .orders
                        .push((*worker, build_step(smallvec![]), Retention::Home));
                }
                _ => {}
            }
            // A migration needs a copy that does not fail with the decode worker.
            if home == plan.decode.worker
                && !is_hot
                && let Some(backup) = self
                    .placement
                    .select_worker(request.attempt.request.0, |id| id != home)
            {
                let keep_for = request.deadline_after.min(MIGRATION_COPY_KEEP_FOR);
                let retention = Retention::Surplus { keep_for };
                prepared
                    .orders
                    .push((backup, build_step(smallvec![home]), retention));
            }
        }
        self.prepared_plans.insert(now, request.attempt, prepared);
    }

    /// Every worker accepted the plan, so they now expect the blocks that homes will fetch.
    pub fn handle_admitted(&mut self, now: Timestamp, attempt: AttemptId) {
        let Some(prepared) = self.prepared_plans.remove(&attempt) else {
            return;
        };
        for (worker, step, retention) in prepared.orders {
            self.orders
                .push_copy(worker, &prepared.chain, step, retention);
        }
        for stripe in prepared
            .stripes
            .iter()
            .filter(|stripe| stripe.state == StripeState::New)
        {
            self.homes
                .record_order(now, prepared.first_token_after, &prepared.chain, stripe);
        }
        self.repair.record_chain(prepared.chain, &prepared.stripes);
    }

    pub fn handle_cancelled(&mut self, attempt: AttemptId) {
        self.prepared_plans.remove(&attempt);
    }

    /// Another scheduler's plan. That scheduler orders its copies; this one only follows the
    /// demand, so that it can take over and can drop cold copies.
    pub fn handle_shared(&mut self, now: Timestamp, request: &PlanRequest, lookup: &ChainLookup) {
        if self.prepared_plans.remove(&request.attempt).is_none() {
            let demand = self.demand.record_request(now, &request.chain, lookup);
            self.replicator
                .observe_demand(now, &request.chain, &demand, false);
        }
    }

    /// Does a bounded amount of work.
    pub fn handle_timeout(&mut self, now: Timestamp, index: &BlockIndex) {
        self.check_next_hot_prefix(now, index);
        self.repair_next_chains(now, index);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = [self.replicator.poll_timeout(), self.repair.poll_timeout()];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_order(&mut self) -> Option<(WorkerIndex, PoolOrder)> {
        self.orders.0.pop_front()
    }
}

/// Returns whether `home` is a participant that obtains all of `blocks`, and marks them if so.
fn keep_as_home(plan: &mut Plan, home: NodeId, blocks: &BlockRange) -> bool {
    let mut assignments = plan.prefill.iter_mut().chain([&mut plan.decode]);
    assignments
        .find(|assignment| assignment.worker == home && blocks.end <= assignment.block_count)
        .map(|assignment| assignment.home_ranges.push(blocks.clone()))
        .is_some()
}

fn is_read_by_plan(plan: &Plan, worker: NodeId) -> bool {
    plan.prefill.iter().chain([&plan.decode]).any(|assignment| {
        let mut steps = assignment.fetches.iter();
        assignment.worker == worker || steps.any(|step| step.sources.first() == Some(&worker))
    })
}
