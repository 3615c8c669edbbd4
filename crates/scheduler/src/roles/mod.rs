//! Divides elastic workers between the prefill and the decode pool. `docs/elastic-roles.md`
//! describes it.
//!
//! Each second, the [`RoleManager`] estimates the demand, finds the fleet's most important imbalance,
//! and proposes its switches once it has lasted. Only an empty pool does not wait. Every wait is a
//! multiple of the switch time, because that is the cost of a wrong decision.

mod areas;
mod balance;
mod decode_memory;
mod demand;
mod early_migration;
mod estimate;
mod estimator;
mod forecast;
mod log;
mod outage;
mod proposals;
#[cfg(test)]
mod tests;
mod view;

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    NodeId, PlanRequest, RefusalReason, Role, RoleProposal, RoleStatus, Timestamp,
};

use crate::status::RoleSummary;
use balance::{Cause, Imbalance, divide_workers};
pub use demand::{DecodeUsage, DemandMeter};
use early_migration::EarlyMigration;
pub use estimate::Observation;
use estimate::{DemandEstimate, POOLS, PerPool, RECENT_WEIGHT};
use estimator::DemandEstimator;
pub use log::SwitchLog;
use outage::{Outage, Refill};
use proposals::Proposals;
use view::FleetView;
pub use view::PoolMember;

/// The time between two observations.
const CONTROL_INTERVAL: Duration = Duration::from_secs(1);
/// The prefill pool's share of a fleet whose demand is unknown.
const DEFAULT_PREFILL_SHARE: f64 = 0.4;
/// An imbalance must last for this many switch times, since a switch cannot undo a shorter one.
/// Silent workers often return within it.
const HOLD_SWITCH_TIMES: f64 = 0.4;
/// A worker that is gone for this long is replaced, however long a switch takes.
const MAX_HOLD_TIME: Duration = Duration::from_secs(20);
/// A change of demand can be a burst until it has lasted this many hold times.
const BURST_HOLD_TIMES: f64 = 7.5;
/// A pool whose utilization exceeds this gives no worker to a pool below it. An estimate that asks
/// for one is wrong, as before the first answers have shown their length.
const SATURATED_UTILIZATION: f64 = 0.9;

pub struct RoleManager {
    estimator: DemandEstimator,
    estimate: Option<DemandEstimate>,
    early_migration: EarlyMigration,
    outage: Outage,
    proposals: Proposals,
    hold_time: Duration,
    burst_time: Duration,
    last_observed_at: Timestamp,
    utilizations: PerPool,
    /// The present imbalance, and its first observation.
    imbalance: Option<(Cause, Timestamp)>,
    /// One `burst_time` after the last refusal that no switch has followed.
    refusing_until: Timestamp,
    /// One `burst_time` after a worker last left or joined.
    recovering_until: Timestamp,
    worker_count: usize,
    max_worker_count: usize,
    is_refilling_pool: bool,
    pub summary: RoleSummary,
}

impl RoleManager {
    pub fn new(config: &Config, now: Timestamp) -> Self {
        let hold_time = (config.hardware.role_switch_time.mul_f64(HOLD_SWITCH_TIMES))
            .clamp(CONTROL_INTERVAL, MAX_HOLD_TIME);
        Self {
            estimator: DemandEstimator::new(config),
            estimate: None,
            early_migration: EarlyMigration::new(config),
            outage: Outage::new(config),
            proposals: Proposals::new(config.roles.migrate_after),
            hold_time,
            burst_time: hold_time.mul_f64(BURST_HOLD_TIMES),
            last_observed_at: now,
            utilizations: [0.0; 2],
            imbalance: None,
            refusing_until: now,
            recovering_until: now,
            worker_count: 0,
            max_worker_count: 0,
            is_refilling_pool: false,
            summary: RoleSummary::default(),
        }
    }

    pub fn record_shared_plan(&mut self) {
        self.estimator.counts.shared += 1.0;
    }

    pub fn record_decision(&mut self, request: &PlanRequest, refusal: Option<RefusalReason>) {
        use RefusalReason::{DecodeOverload, OverFairShare, PrefillOverload};
        let counts = &mut self.estimator.counts;
        // A resumed request asks again until it is placed, and is no recurring demand.
        if request.is_resumed() {
            counts.resumed += f64::from(refusal.is_none());
            return;
        }
        counts.decided += 1.0;
        match refusal {
            Some(PrefillOverload) => {
                counts.refused_by_pool[0] += 1.0;
                self.early_migration.record_refusal();
            }
            Some(DecodeOverload) => counts.refused_by_pool[1] += 1.0,
            Some(OverFairShare) => {}
            _ => return,
        }
        counts.refused += 1.0;
    }

    /// Returns the time since the last observation, if the next is due.
    pub fn poll_observation(&self, now: Timestamp) -> Option<Duration> {
        Some(now - self.last_observed_at).filter(|&elapsed| elapsed >= CONTROL_INTERVAL)
    }

    /// Returns whether this scheduler has decided more of the recent requests than the others.
    pub fn has_plan_majority(&self) -> bool {
        self.estimator.has_plan_majority()
    }

    /// Returns whether a pool has no serving worker, and one is switching to it or is about to.
    pub fn is_refilling_pool(&self) -> bool {
        self.is_refilling_pool
    }

    /// Returns how much longer the refill of an empty pool can be deferred.
    pub fn get_max_deferral(&self) -> Duration {
        self.outage.get_remaining_deferral()
    }

    /// Returns the proposals to send. A scheduler that does not plan only assigns new workers and
    /// refills an empty pool.
    pub fn propose_roles(
        &mut self,
        now: Timestamp,
        observation: Observation,
        is_planning: bool,
        members: &[PoolMember],
    ) -> Vec<(NodeId, RoleProposal)> {
        let view = &mut self.proposals.start_round(now, members);
        // While a fleet starts, its pools fill in any order.
        let has_grown = members.len() > self.max_worker_count;
        self.record_observation(now, observation, view);
        let is_standby = self.estimator.is_standby();
        self.summarize_fleet(self.estimate.filter(|_| !is_standby), members);

        self.assign_new_workers(view);
        // A rollout may stop the refilled worker next, and no other could resume the interrupted answers.
        if observation.has_fallback && self.outage.has_running_answers(view) {
            (self.is_refilling_pool, self.imbalance) = (false, None);
            return self.proposals.finish_round(None);
        }
        let refill = self.outage.select_refill(view).filter(|_| !has_grown);
        self.is_refilling_pool = refill.is_some();
        if let (Some(Refill::Worker(index)), Some(pool)) = (refill, self.outage.pool)
            && !members[index].is_switching_engine()
            && !view.has_proposal[index]
        {
            (self.proposals).propose_role(view, index, pool, &balance::describe_outage(pool));
        }
        self.review_decode_switches(view, refill);
        let imbalance = self.find_imbalance(now, view, is_planning && !is_standby);
        tracing::debug!(?now, is_standby, estimate = ?self.estimate, utilizations = ?self.utilizations, "estimated the demand");
        self.correct_imbalance(now, view, imbalance.filter(|_| !has_grown));
        self.proposals.finish_round(self.outage.pool)
    }

    fn record_observation(&mut self, now: Timestamp, observation: Observation, view: &FleetView) {
        let elapsed = now - std::mem::replace(&mut self.last_observed_at, now);
        (self.outage).record_observation(view, elapsed, observation.is_idle);
        for (pool, count) in view.count_serving_workers().into_iter().enumerate() {
            let sample = observation.busy_workers[pool] / count.max(1) as f64;
            self.utilizations[pool] += (sample.min(1.0) - self.utilizations[pool]) * RECENT_WEIGHT;
        }
        if (view.members.iter()).any(|member| member.status.switch.is_some()) {
            self.refusing_until = now;
        } else if self.estimator.counts.refused > 0.0 {
            self.refusing_until = now + self.burst_time;
        }
        let count = view.members.len();
        if count != self.worker_count && self.worker_count > 0 {
            self.recovering_until = now + self.burst_time;
        }
        (self.worker_count, self.max_worker_count) = (count, self.max_worker_count.max(count));
        // A fleet that lacks a pool gets no requests, so it keeps its estimate from before the outage.
        if self.outage.pool.is_none() {
            self.estimate = self
                .estimator
                .estimate_demand(observation, view.count_serving_workers());
        }
    }

    fn compute_targets(&self, view: &FleetView) -> PerPool<usize> {
        let share = self
            .estimate
            .map(|estimate| estimate.compute_prefill_share());
        divide_workers(view.members.len(), share.unwrap_or(DEFAULT_PREFILL_SHARE))
    }

    fn assign_new_workers(&mut self, view: &mut FleetView) {
        let (targets, mut counts) = (self.compute_targets(view), view.count_by_area());
        for (index, member) in view.members.iter().enumerate() {
            if view.roles[index] == Role::Auto {
                let pool = counts.select_pool(member.location, targets);
                counts.add_worker(member.location, pool);
                self.proposals.propose_role(view, index, pool, "new worker");
            }
        }
    }

    /// Cancels the switches of decode workers whose sequences no longer fit on the others, apart from
    /// that of `refill`, and ends the wait of those that should migrate their sequences now.
    fn review_decode_switches(&mut self, view: &mut FleetView, refill: Option<Refill>) {
        let mut leaving = view.list_leaving_decode_workers();
        let is_refill = |&index: &usize| refill == Some(Refill::Worker(index));
        leaving.sort_by_key(|index| !is_refill(index));
        let count =
            (view.count_movable_workers(&leaving, 0.0)).max(leaving.partition_point(is_refill));
        for index in leaving.split_off(count) {
            if view.members[index].status.switch.is_some() {
                let reason = "the other decode workers have no memory for its sequences";
                self.proposals.propose_role(view, index, 1, reason);
            }
        }
        // If both pools are overloaded, an earlier switch admits no more, and can no longer be cancelled.
        let has_decode_capacity = (self.estimate).is_some_and(|estimate| {
            estimate.busy_workers[1] <= view.list_receivers(&[]).len() as f64
        });
        leaving.retain(|&index| has_decode_capacity && !view.has_proposal[index]);
        if leaving.is_empty() && self.imbalance.is_none() {
            self.early_migration.clear_refusals();
        }
        for index in self.early_migration.select_workers(view, leaving) {
            self.proposals.propose_migration(&view.members[index]);
        }
    }

    /// Returns the size to which a burst may reduce a pool. Any fault of a pool's only worker is an
    /// outage, but an imbalance that follows a change of the fleet is no burst.
    fn get_min_pool_size(&self, now: Timestamp) -> usize {
        1 + usize::from(now >= self.recovering_until)
    }

    /// Returns the most important imbalance that some worker can correct.
    fn find_imbalance(
        &self,
        now: Timestamp,
        view: &FleetView,
        is_active: bool,
    ) -> Option<Imbalance> {
        let limit = |imbalance: Imbalance| imbalance.limit_to_decode_memory(view);
        let estimate = self.estimate.filter(|_| is_active);
        if let Some(pool) = self.outage.pool {
            let target = self.compute_targets(view)[pool];
            return limit(balance::size_empty_pool(view, pool, estimate, target));
        } else if !is_active {
            return None;
        }
        let find_pool_shortage = || {
            let (is_refusing, min_size) = (now < self.refusing_until, self.get_min_pool_size(now));
            let is_saturated = self.utilizations.map(|share| share > SATURATED_UTILIZATION);
            balance::find_pool_shortage(view, estimate?, is_refusing, min_size).filter(|shortage| {
                !matches!(shortage.cause, Cause::Pool(pool) if is_saturated[1 - pool] && !is_saturated[pool])
            })
        };
        let is_settled = self.summary.switching_worker_count == 0;
        (balance::find_missing_zone_role(view).and_then(limit))
            .or_else(|| limit(find_pool_shortage()?))
            .or_else(|| limit(balance::find_zone_surpluses(view).filter(|_| is_settled)?))
    }

    /// Proposes the switches of `imbalance` if it has lasted long enough.
    fn correct_imbalance(
        &mut self,
        now: Timestamp,
        view: &mut FleetView,
        imbalance: Option<Imbalance>,
    ) {
        let previous = self.imbalance.take();
        let Some(Imbalance {
            cause,
            mut donors,
            reason,
        }) = imbalance
        else {
            return;
        };
        let since = (previous.filter(|entry| entry.0 == cause)).map_or(now, |entry| entry.1);
        self.imbalance = Some((cause, since));
        let max_count = match cause {
            _ if now - since < self.hold_time => 0,
            _ if now - since >= self.burst_time || self.outage.pool.is_some() => usize::MAX,
            Cause::Pool(pool) => {
                view.count_workers()[1 - pool].saturating_sub(self.get_min_pool_size(since))
            }
            Cause::MissingZoneRole => usize::MAX,
            Cause::ZoneSurplus => 0,
        };
        donors.truncate(max_count);
        for index in donors {
            let pool = usize::from(view.roles[index] == POOLS[0]);
            self.proposals.propose_role(view, index, pool, &reason);
        }
    }

    fn summarize_fleet(&mut self, estimate: Option<DemandEstimate>, members: &[PoolMember]) {
        let count_members = |is_counted: &dyn Fn(&RoleStatus) -> bool| {
            members
                .iter()
                .filter(|member| is_counted(member.status))
                .count() as u32
        };
        let needed = estimate.map_or([0.0; 2], |estimate| estimate.compute_needed_workers());
        let recommended = match estimate {
            Some(estimate) => divide_workers(members.len(), estimate.compute_prefill_share())
                .map(|count| count as u32),
            None => POOLS.map(|role| count_members(&|status| status.role == role)),
        };
        let switching_count = count_members(&|status| status.switch.is_some());
        self.summary = RoleSummary {
            elastic_worker_count: count_members(&|status| status.is_elastic),
            switching_worker_count: switching_count,
            needed_prefill_workers: needed[0].ceil() as u32,
            needed_decode_workers: needed[1].ceil() as u32,
            recommended_prefill_workers: recommended[0],
            recommended_decode_workers: recommended[1],
            switching_seconds: self.summary.switching_seconds + u64::from(switching_count),
        };
    }
}
