//! Makes the workers' tiers one pool: homes for each block, and replicas of hot prefixes.
//!
//! The planner chooses a request's workers and sources. This module decides how long they keep
//! their copies, and orders copies and removals outside any request. Orders are hints: a lost or
//! repeated one costs a recomputation or a transfer.

mod copies;
mod demand;
mod homes;
mod layout;
mod lifetimes;
mod placement;
mod repair;
mod storage;
mod stripe;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::{BlockOrder, Config};
use kvfleet_protocol::{
    AttemptId, BlockKey, BlockOwner, BlockRange, Chain, ChainHistory, FetchStep, NodeId, Plan,
    PlanRequest, PoolOrder, Retention, Timestamp, WorkerProfile, WorkerReport,
};
use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::index::{BlockIndex, ChainLookup};
use crate::prices::PriceForecast;
use crate::table::{ShardedTable, hash_identifier};
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::{WorkerState, WorkerTable};
use copies::Replicator;
use demand::DemandTracker;
use homes::{HomeDirectory, Stripes};
use layout::LayoutSelector;
use lifetimes::{LifetimeQuotas, prefer_lifetime_homes};
use placement::Placement;
use repair::RepairScan;

use crate::chain_history::HistoryTable;
use stripe::{Stripe, StripeState};

/// Participants keep their copies until the homes have theirs and the index lists them.
const SURPLUS_KEEP_FOR: Duration = Duration::from_secs(2);
const HOT_SURPLUS_KEEP_FOR: Duration = Duration::from_secs(15);
/// Longer than nearly every answer takes to decode. A prewarm keeps its copy in DRAM as long.
const MIGRATION_COPY_KEEP_FOR: Duration = Duration::from_secs(30);

/// The orders that a plan causes if it is admitted.
struct PreparedPlan {
    attempt: AttemptId,
    expires_at: Timestamp,
    block_bytes: f64,
    chain: Chain,
    owner: BlockOwner,
    history: ChainHistory,
    /// False under LRU, and for a resumed request, which is no further turn.
    is_counted_turn: bool,
    stripes: Stripes,
    /// Each with the number of `sources` that it tries.
    copies: SmallVec<[(WorkerIndex, BlockRange, Retention, usize); 8]>,
    sources: SmallVec<[NodeId; 2]>,
    first_token_after: Duration,
    first_token_limit: Duration,
}

/// The fields of [`PoolOrder::Copy`] that all orders for one chain share.
#[derive(Clone, Copy, Default)]
struct CopyContext {
    owner: BlockOwner,
    idle_for: Duration,
    ready_after: Duration,
    history: ChainHistory,
}

#[derive(Default)]
struct OrderQueue(VecDeque<(WorkerIndex, PoolOrder)>);

impl OrderQueue {
    fn push_copy(
        &mut self,
        worker: WorkerIndex,
        chain: &Chain,
        block_bytes: f64,
        step: FetchStep,
        retention: Retention,
        context: CopyContext,
    ) {
        // The orders for one chain are queued together, with one owner and idle time.
        for (queued_worker, order) in self.0.iter_mut().rev() {
            match order {
                PoolOrder::Copy {
                    chain: queued_chain,
                    further_steps,
                    retention: queued_retention,
                    ..
                } if Chain::ptr_eq(queued_chain, chain) => {
                    if (*queued_worker, *queued_retention) == (worker, retention) {
                        return further_steps.push(step);
                    }
                }
                _ => break,
            }
        }
        let order = PoolOrder::Copy {
            chain: chain.clone(),
            step,
            further_steps: Vec::new(),
            block_bytes: block_bytes as u64,
            retention,
            owner: context.owner,
            idle_for: context.idle_for,
            ready_after: context.ready_after,
            history: context.history,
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
    layouts: LayoutSelector,
    demand: DemandTracker,
    histories: HistoryTable,
    has_learned_order: bool,
    lifetimes: LifetimeQuotas,
    replicator: Replicator,
    repair: RepairScan,
    /// By the hash of the attempt.
    prepared_plans: ShardedTable<Option<Box<PreparedPlan>>, 4>,
    orders: OrderQueue,
    lookup: ChainLookup,
}

impl Pool {
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            placement: Placement::new(),
            layouts: LayoutSelector::new(&config.pool),
            homes: HomeDirectory::new(&config.pool),
            demand: DemandTracker::default(),
            histories: HistoryTable::default(),
            has_learned_order: [config.get_eviction_order(), config.get_admission_order()]
                .contains(&BlockOrder::Learned),
            lifetimes: LifetimeQuotas::new(config),
            replicator: Replicator::new(seed),
            repair: RepairScan::default(),
            prepared_plans: ShardedTable::default(),
            orders: OrderQueue::default(),
            lookup: ChainLookup::default(),
        }
    }

    pub fn add_worker(
        &mut self,
        worker: WorkerIndex,
        location: LocationIndex,
        profile: &WorkerProfile,
    ) {
        self.placement.add_worker(worker, location, profile);
        self.lifetimes.add_worker(worker, profile);
        self.demand.record_link_rate(profile.link_bytes_per_second);
    }

    /// Replaces the homes of a worker that was active and is now suspended.
    pub fn handle_suspension(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.repair.record_loss(now, worker);
        self.placement.clear_weight(worker);
    }

    /// Selects in the first of `areas` that takes copies, or else in the fleet. Depends on its arguments alone,
    /// so that concurrent and successive puts of one stripe go to one worker before any report has mentioned it.
    pub fn select_home(&self, first_key: BlockKey, areas: &[AreaIndex]) -> Option<WorkerIndex> {
        let key = first_key.to_head_fingerprint();
        (areas.iter().copied().map(Some).chain([None]))
            .find_map(|area| self.placement.select_worker(key, area, |_| true))
    }

    pub fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        report: &WorkerReport,
        state: &WorkerState,
    ) {
        self.lifetimes.handle_load(worker, &report.load);
        (self.demand).record_link_rate(report.load.rates.map(|rates| rates.egress as f64));
        self.placement
            .handle_report(now.as_secs_f64(), worker, report, state);
    }

    /// Sets the retention of the plan's assignments. `lookup` is that of the request's chain.
    pub fn prepare_plan(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        lookup: &ChainLookup,
        prices: &PriceForecast,
        workers: &WorkerTable,
        plan: &mut Plan,
    ) {
        let assignments = [&plan.prefill[plan.prefill.len() - 1], &plan.decode];
        let [Some(prefill), Some(decode)] = assignments.map(|part| workers.find_index(part.worker))
        else {
            // A worker was removed after the decision, so its reservation will fail.
            return;
        };
        // The decode worker of a prewarm gets no block.
        let is_prewarm = request.cache_hints.is_prewarm;
        let participants = [prefill, if is_prewarm { prefill } else { decode }];
        let sources = list_copy_sources(request, plan);
        let demand = self
            .demand
            .record_request(now, &request.chain, lookup, prices.block_bytes);
        let is_hot = self.replicator.observe_demand(now, request, &demand, true);
        let keep_for = if is_prewarm {
            MIGRATION_COPY_KEEP_FOR
        } else if is_hot {
            HOT_SURPLUS_KEEP_FOR
        } else {
            SURPLUS_KEEP_FOR
        };
        for assignment in plan.prefill.iter_mut().chain([&mut plan.decode]) {
            assignment.retention = Retention::Surplus { keep_for };
            assignment.home_ranges.clear();
        }
        let mut stripes =
            self.assign_homes(now, request, lookup, demand.is_branch, participants, prices);
        if is_prewarm {
            stripes.retain(|stripe| stripe.state != StripeState::Duplicate);
        }
        if request.cache_hints.lifetime.is_some() {
            stripes = prefer_lifetime_homes(stripes, lookup);
        }
        self.handle_cancelled(request.attempt);
        let history = self.find_history(now, request);
        let lifetime = (self.lifetimes).grant_lifetime(
            now,
            request,
            prices.block_bytes as u64,
            (&stripes, lookup),
            plan.predicted_first_token_after,
        );
        plan.history = ChainHistory {
            lifetime,
            ..history.unwrap_or_default()
        };
        let granted_end = lifetime.map_or(0, |lifetime| lifetime.block_count);
        let (mut copies, mut needs_sources) = (SmallVec::new(), false);
        for Stripe {
            blocks,
            worker,
            state,
        } in &stripes
        {
            let Some(home) = workers.get_active_id(*worker) else {
                continue;
            };
            // The index may be stale, so the home of a granted block gets sources too.
            let needs_order = matches!(state, StripeState::New | StripeState::Duplicate)
                || blocks.start < granted_end;
            match state {
                _ if needs_order && !keep_as_home(plan, is_prewarm, home, blocks) => {
                    copies.push((*worker, blocks.clone(), Retention::Home, sources.len()));
                    if blocks.start < granted_end {
                        plan.lifetime_copies.push((home, blocks.clone()));
                        needs_sources |= !matches!(state, StripeState::Stored(_));
                    }
                }
                // A home that is not read, because other copies are, would otherwise be evicted.
                StripeState::Stored(_) if demand.is_refresh_due && !is_read_by_plan(plan, home) => {
                    copies.push((*worker, blocks.clone(), Retention::Home, 0));
                }
                _ => {}
            }
            // A migration needs a copy that does not fail with the decode worker.
            if home == plan.decode.worker
                && !is_hot
                && !is_prewarm
                && *state != StripeState::Duplicate
            {
                let keep_for = request.deadline_after.min(MIGRATION_COPY_KEEP_FOR);
                copies.push((prefill, blocks.clone(), Retention::Surplus { keep_for }, 1));
            }
        }
        if needs_sources {
            // A home repeats a failed copy of granted blocks, so a full DRAM tier must evict other copies first.
            let keep_for = MIGRATION_COPY_KEEP_FOR;
            for assignment in plan
                .prefill
                .last_mut()
                .into_iter()
                .chain([&mut plan.decode])
            {
                assignment.retention = Retention::Surplus { keep_for };
            }
        }
        let prepared = Box::new(PreparedPlan {
            attempt: request.attempt,
            expires_at: now + crate::PLAN_TIMEOUT,
            block_bytes: prices.block_bytes,
            chain: request.chain.clone(),
            owner: request.get_owner(),
            history: plan.history,
            is_counted_turn: history.is_some(),
            stripes,
            copies,
            sources,
            first_token_after: plan.predicted_first_token_after,
            first_token_limit: plan.first_token_limit,
        });
        self.prepared_plans.insert_expiring(
            hash_identifier(request.attempt),
            Some(prepared),
            |other| other.as_ref().is_none_or(|other| other.expires_at < now),
        );
    }

    /// Returns the homes of the request's chain, with the cheapest layout for blocks that have none.
    fn assign_homes(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        lookup: &ChainLookup,
        is_branch: bool,
        participants: [WorkerIndex; 2],
        prices: &PriceForecast,
    ) -> Stripes {
        let (placement, seconds) = (&self.placement, now.as_secs_f64());
        let select_layout = |block_count| {
            let quotes = participants.map(|worker| {
                (placement.accepts_copies(worker)).then(|| {
                    placement
                        .storage
                        .quote_worker(seconds, worker, prices.block_bytes)
                })
            });
            let predict_losses =
                |kept_blocks| quotes.map(|quote| Some(quote?.predict_loss(kept_blocks)));
            let chain_blocks = request.chain.len() as u32;
            let layout =
                (self.layouts).select_layout(prices, block_count, chain_blocks, predict_losses);
            (layout, participants)
        };
        let stripes = (self.homes).assign_stripes(
            now,
            request,
            lookup,
            (is_branch, self.homes.get_stripe_blocks(prices.block_tokens)),
            placement,
            select_layout,
        );
        let domain = placement.get_domain(participants[1]);
        if let Some(worker) = placement.select_worker(request.attempt.request.0, domain, |_| true) {
            let loss = placement
                .storage
                .quote_worker(seconds, worker, prices.block_bytes)
                .predict_loss(0);
            self.layouts.record_request(prices, &stripes, loss);
        }
        stripes
    }

    fn find_history(&self, now: Timestamp, request: &PlanRequest) -> Option<ChainHistory> {
        (self.has_learned_order && !request.is_resumed())
            .then(|| self.histories.find_history(now, &request.chain))
    }

    fn take_prepared_plan(&mut self, attempt: AttemptId) -> Option<Box<PreparedPlan>> {
        self.prepared_plans
            .remove(hash_identifier(attempt), |other| {
                other.as_ref().is_some_and(|other| other.attempt == attempt)
            })?
    }

    /// Every worker accepted the plan, so they now expect the blocks that homes will fetch.
    pub fn handle_admitted(&mut self, now: Timestamp, attempt: AttemptId) {
        let Some(prepared) = self.take_prepared_plan(attempt) else {
            return;
        };
        for &(worker, ref blocks, retention, source_count) in &prepared.copies {
            let step = FetchStep {
                blocks: blocks.clone(),
                sources: SmallVec::from_slice(&prepared.sources[..source_count]),
            };
            self.orders.push_copy(
                worker,
                &prepared.chain,
                prepared.block_bytes,
                step,
                retention,
                CopyContext {
                    owner: prepared.owner,
                    idle_for: Duration::ZERO,
                    ready_after: prepared.first_token_limit,
                    history: prepared.history,
                },
            );
        }
        if prepared.is_counted_turn {
            (self.histories).record_request(now, &prepared.chain, prepared.history);
        }
        for stripe in &prepared.stripes {
            if stripe.state == StripeState::New {
                (self.homes).record_order(now, prepared.first_token_after, &prepared.chain, stripe);
            }
            if matches!(stripe.state, StripeState::New | StripeState::Duplicate) {
                let byte_count = stripe.blocks.len() as f64 * prepared.block_bytes;
                (self.placement.storage).record_homes(now.as_secs_f64(), stripe.worker, byte_count);
            }
        }
        self.repair.record_chain(
            now,
            prepared.chain,
            prepared.owner,
            prepared.block_bytes,
            &prepared.stripes,
        );
    }

    pub fn handle_cancelled(&mut self, attempt: AttemptId) {
        if let Some(prepared) = self.take_prepared_plan(attempt) {
            self.lifetimes.cancel_grant(attempt, &prepared.stripes);
        }
    }

    /// Another scheduler's plan. That scheduler orders its copies; this one only follows the
    /// demand, so that it can take over and can drop cold copies.
    pub fn handle_shared(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        lookup: &ChainLookup,
        block_bytes: f64,
    ) {
        if let Some(history) = self.find_history(now, request) {
            self.histories.record_request(now, &request.chain, history);
        }
        if self.take_prepared_plan(request.attempt).is_none() {
            let demand = self
                .demand
                .record_request(now, &request.chain, lookup, block_bytes);
            self.replicator.observe_demand(now, request, &demand, false);
        }
    }

    /// Repeats the orders that another scheduler's grant depends on, because that scheduler may have
    /// failed before the admission.
    pub fn order_lifetime_copies(
        &mut self,
        request: &PlanRequest,
        plan: &Plan,
        workers: &WorkerTable,
        block_bytes: f64,
    ) {
        for (home, blocks) in &plan.lifetime_copies {
            let Some(worker) = workers.find_index(*home) else {
                continue;
            };
            let step = FetchStep {
                blocks: blocks.clone(),
                sources: list_copy_sources(request, plan),
            };
            let context = CopyContext {
                owner: request.get_owner(),
                idle_for: Duration::ZERO,
                ready_after: plan.first_token_limit,
                history: plan.history,
            };
            (self.orders).push_copy(
                worker,
                &request.chain,
                block_bytes,
                step,
                Retention::Home,
                context,
            );
        }
    }

    /// Does a bounded amount of work.
    pub fn handle_timeout(&mut self, now: Timestamp, index: &BlockIndex, workers: &WorkerTable) {
        self.check_next_hot_prefix(now, index, workers);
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

/// Returns the decode worker, whose egress is idle, and then the last prefill worker, whose egress
/// carries handoffs. The decode worker of a prewarm gets no block.
fn list_copy_sources(request: &PlanRequest, plan: &Plan) -> SmallVec<[NodeId; 2]> {
    let assignments = [&plan.decode].into_iter().chain(plan.prefill.last());
    (assignments.skip(request.cache_hints.is_prewarm.into()))
        .map(|assignment| assignment.worker)
        .collect()
}

/// Returns whether `home` is a participant that obtains all of `blocks`, and marks them if so.
fn keep_as_home(plan: &mut Plan, is_prewarm: bool, home: NodeId, blocks: &BlockRange) -> bool {
    (plan.prefill.iter_mut())
        .chain((!is_prewarm).then_some(&mut plan.decode))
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
