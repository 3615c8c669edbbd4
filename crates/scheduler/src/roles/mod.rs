//! Divides elastic workers between the prefill and the decode pool. `docs/elastic-roles.md`
//! describes it.
//!
//! A controller estimates the demand, and the [`RoleManager`] turns that into proposals.

mod areas;
mod balance;
mod controller;
mod decode_memory;
mod demand;
mod early_migration;
mod estimator;
mod feedback;
mod forecast;
mod log;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    NodeId, PlanRequest, RefusalReason, Role, RoleProposal, RoleStatus, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::planner::control::DecodeOccupancy;
use crate::status::RoleSummary;
use crate::topology::LocationIndex;
use areas::AreaCounts;
use balance::{Shortage, divide_workers, find_shortage};
pub use controller::Observation;
use controller::{DemandEstimate, POOLS, PerPool};
use decode_memory::{START_MARGIN, count_removable_workers, predict_memory_wait_seconds};
pub use demand::{DecodeUsage, DemandMeter};
use early_migration::EarlyMigration;
use estimator::DemandEstimator;
pub use log::SwitchLog;

/// The time between two observations.
const CONTROL_INTERVAL: Duration = Duration::from_secs(1);
/// The prefill pool's share of a fleet whose demand is unknown.
const DEFAULT_PREFILL_SHARE: f64 = 0.4;
/// A proposal counts as accepted for this long, until a report shows that.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A worker that ignored a proposal follows another scheduler, so others go first for this long.
const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// An imbalance must last for this share of the switch time, since a switch cannot undo a shorter
/// one. Silent workers often return within it.
const HOLD_SWITCH_TIME_SHARE: f64 = 0.4;
/// A worker that is gone for this long is replaced, however long a switch takes.
const MAX_HOLD_TIME: Duration = Duration::from_secs(20);

/// A pool is reduced to one worker only for an imbalance that has lasted this long. Any fault of
/// that worker is an outage, and estimates from a few seconds of a small fleet are often wrong.
const LAST_SPARE_HOLD_TIME: Duration = Duration::from_secs(30);

/// The weight of one observation in the pools' average utilizations.
const UTILIZATION_WEIGHT: f64 = 0.2;
/// A pool whose utilization exceeds this, and the other's by `UTILIZATION_GAP`, gives up no worker.
/// An estimate that asks for one is wrong, as before the first answers have shown their length.
const SATURATED_UTILIZATION: f64 = 0.9;
const UTILIZATION_GAP: f64 = 0.1;

/// The time that donors give their sequences to finish falls from `roles.migrate_after` to zero as the
/// short pool's demand rises from its size to this multiple of it.
const CRITICAL_DEMAND_RATIO: f64 = 2.0;

/// A worker that is active and does not drain.
pub struct PoolMember<'a> {
    pub id: NodeId,
    pub location: LocationIndex,
    pub status: &'a RoleStatus,
    /// Grows with the work that it would have to finish or migrate.
    pub load: f64,
    pub is_healthy: bool,
    pub occupancy: DecodeOccupancy,
}

impl PoolMember<'_> {
    /// Returns whether its switch has passed the point at which it could be shortened or cancelled.
    fn is_switching_engine(&self) -> bool {
        (self.status.switch.as_ref()).is_some_and(|switch| switch.is_empty)
    }
}

struct SentProposal {
    epoch: u64,
    role: Role,
    sent_at: Timestamp,
}

pub struct RoleManager {
    estimator: DemandEstimator,
    estimate: Option<DemandEstimate>,
    migrate_after: Duration,
    early_migration: EarlyMigration,
    switch_time: Duration,
    hold_time: Duration,
    last_observed_at: Timestamp,
    utilizations: PerPool,
    proposals: FxHashMap<NodeId, SentProposal>,
    /// The pool that lacks workers, and since when.
    shortage: Option<(usize, Timestamp)>,
    /// Since when two zones have had opposite surpluses in a balanced fleet.
    zones_unbalanced_since: Option<Timestamp>,
    max_worker_count: usize,
    /// The pool that had no serving worker at the last observation.
    empty_pool: Option<usize>,
    /// The first observation at which `empty_pool` was empty, less `unconfirmed_outage_time`.
    empty_since: Timestamp,
    /// The length of the prefill pool's last outage, until a request confirms its end. Only requests show
    /// that gateways cannot reach a pool, so a second without one must not restart a deferral.
    unconfirmed_outage_time: Duration,
    is_refilling_pool: bool,
    /// The worker whose switch ends the outage of `empty_pool`.
    refill_worker: Option<NodeId>,
    /// The pool that last lost all of its workers, until it gives a worker back.
    refilled_pool: Option<usize>,
    pub summary: RoleSummary,
}

fn count_serving_workers(members: &[PoolMember], pool: usize) -> usize {
    (members.iter())
        .filter(|member| member.status.role == POOLS[pool] && member.status.can_take_work())
        .count()
}

impl RoleManager {
    pub fn new(config: &Config, now: Timestamp) -> Self {
        let switch_time = config.hardware.role_switch_time;
        Self {
            estimator: DemandEstimator::new(config),
            estimate: None,
            migrate_after: config.roles.migrate_after,
            early_migration: EarlyMigration::new(config),
            switch_time,
            hold_time: switch_time
                .mul_f64(HOLD_SWITCH_TIME_SHARE)
                .min(MAX_HOLD_TIME),
            last_observed_at: now,
            utilizations: [0.0; 2],
            proposals: FxHashMap::default(),
            shortage: None,
            zones_unbalanced_since: None,
            max_worker_count: 0,
            empty_pool: None,
            empty_since: now,
            unconfirmed_outage_time: Duration::ZERO,
            is_refilling_pool: false,
            refill_worker: None,
            refilled_pool: None,
            summary: RoleSummary::default(),
        }
    }

    pub fn record_shared_plan(&mut self) {
        self.estimator.counts.shared += 1.0;
    }

    pub fn record_decision(&mut self, request: &PlanRequest, refusal: Option<RefusalReason>) {
        // A resumed request asks again until it is placed, and is no recurring demand.
        if !request.is_resumed() {
            self.estimator.counts.record_decision(refusal);
            if refusal == Some(RefusalReason::PrefillOverload) {
                self.early_migration.record_refusal();
            }
        }
    }

    /// Returns the time since the last observation, if the next is due.
    pub fn poll_observation(&self, now: Timestamp) -> Option<Duration> {
        Some(now - self.last_observed_at).filter(|&elapsed| elapsed >= CONTROL_INTERVAL)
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
        self.last_observed_at = now;
        self.proposals
            .retain(|_, proposal| now - proposal.sent_at < PROPOSAL_RETRY_INTERVAL);
        self.record_utilizations(&observation, members);
        // A fleet that lacks a pool gets no requests, so it keeps its estimate from before the outage.
        if (0..2).all(|pool| count_serving_workers(members, pool) > 0) {
            self.estimate = self.estimator.estimate_demand(observation);
        }
        let estimate = self.estimate;
        let is_standby = self.estimator.is_standby();
        self.summarize_fleet(estimate.filter(|_| !is_standby), members);
        let share = estimate.map_or(DEFAULT_PREFILL_SHARE, |estimate| {
            estimate.compute_prefill_share()
        });
        let targets = divide_workers(members.len(), share);
        let mut area_counts = self.predict_area_counts(now, members);
        let mut proposals = Vec::new();
        for member in members {
            if self.predict_role(now, member) == Role::Auto {
                let pool = area_counts.select_pool(member.location, targets);
                area_counts.add_worker(member.location, pool);
                let shortage = Shortage {
                    pool,
                    worker_count: 1,
                    demand_ratio: 1.0,
                    reason: "new worker".to_owned(),
                };
                proposals.push(self.create_proposal(now, member, &shortage));
            }
        }
        // While a fleet starts, its pools fill in any order.
        let has_grown = members.len() > self.max_worker_count;
        self.max_worker_count = self.max_worker_count.max(members.len());
        proposals.extend(self.refill_empty_pool(now, members, has_grown));
        if self.empty_pool.is_none() && !observation.is_idle {
            self.unconfirmed_outage_time = Duration::ZERO;
        }
        proposals.extend(self.retain_decode_workers(now, members));
        proposals.extend(self.propose_early_migrations(now, members));
        let counts = self.predict_counts(now, members);
        if self.summary.switching_worker_count > 0 {
            // Those refusals have been acted on.
            self.estimator.clear_refusals();
        }
        let shortage = find_shortage(
            estimate.filter(|_| is_planning && !is_standby),
            self.estimator.is_refusing(),
            self.empty_pool,
            self.refilled_pool,
            counts,
            targets,
        );
        let shortage = shortage.filter(|&Shortage { pool, .. }| {
            let min_utilization =
                SATURATED_UTILIZATION.max(self.utilizations[pool] + UTILIZATION_GAP);
            self.empty_pool == Some(pool) || self.utilizations[1 - pool] < min_utilization
        });
        let previous = self.shortage.take().filter(|_| !has_grown);
        let is_stable = is_planning
            && !is_standby
            && shortage.is_none()
            && self.summary.switching_worker_count == 0;
        proposals.extend(self.balance_zones(now, members, is_stable));
        let Some(shortage @ Shortage { pool, .. }) = shortage else {
            return proposals;
        };
        let since = previous
            .filter(|&(other, _)| other == pool)
            .map_or(now, |(_, since)| since);
        self.shortage = Some((pool, since));
        if now > since && now - since >= self.hold_time {
            // A worker that refilled a pool is no spare of it, if it has left its own pool without one.
            let reverses_refill = self.refilled_pool == Some(1 - pool) && counts[pool] == 1;
            let should_keep_spare = self.empty_pool != Some(pool)
                && !reverses_refill
                && now - since < LAST_SPARE_HOLD_TIME;
            let worker_count = shortage
                .worker_count
                .min(counts[1 - pool].saturating_sub(1 + usize::from(should_keep_spare)));
            let mut donors = self.select_donors(now, members, 1 - pool, worker_count);
            self.limit_decode_donors(now, members, &mut donors);
            self.refilled_pool
                .take_if(|refilled| *refilled != pool && !donors.is_empty());
            for member in donors {
                proposals.push(self.create_proposal(now, member, &shortage));
            }
        }
        proposals
    }

    /// Exchanges the roles of two workers whose zones have opposite surpluses, as after failures. The
    /// pools keep their sizes, so this waits until the fleet `is_stable`.
    fn balance_zones(
        &mut self,
        now: Timestamp,
        members: &[PoolMember],
        is_stable: bool,
    ) -> Vec<(NodeId, RoleProposal)> {
        let since = self.zones_unbalanced_since.take().unwrap_or(now);
        let counts = self.predict_area_counts(now, members);
        let has_surplus = |pool| {
            members
                .iter()
                .any(|member| counts.has_zone_surplus(member.location, pool))
        };
        if !is_stable || !(0..2).all(has_surplus) {
            return Vec::new();
        } else if now - since < MAX_HOLD_TIME {
            self.zones_unbalanced_since = Some(since);
            return Vec::new();
        }
        let mut donors = Vec::from_iter((0..2).flat_map(|pool| {
            (self.select_donors(now, members, pool, 1).pop())
                .filter(|donor| counts.has_zone_surplus(donor.location, pool))
        }));
        self.limit_decode_donors(now, members, &mut donors);
        let pair = <[_; 2]>::try_from(donors).into_iter().flatten();
        Vec::from_iter(pair.zip([1, 0]).map(|(member, pool)| {
            let shortage = Shortage {
                pool,
                worker_count: 1,
                demand_ratio: 1.0,
                reason: format!("its zone lacks {} workers", POOLS[pool].as_str()),
            };
            self.create_proposal(now, member, &shortage)
        }))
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
    pub fn get_max_deferral(&self, now: Timestamp) -> Duration {
        self.migrate_after.saturating_sub(now - self.empty_since)
    }

    /// Ends an outage as early as possible: a pool that has no serving worker at two observations gets
    /// one without the hold time. Its own workers may return, so any others follow only after that.
    ///
    /// That worker switches even if some of its sequences then wait for memory, because otherwise every
    /// request that needs a prefill would wait. Only their deadlines can defer the switch.
    fn refill_empty_pool(
        &mut self,
        now: Timestamp,
        members: &[PoolMember],
        has_grown: bool,
    ) -> Option<(NodeId, RoleProposal)> {
        let previous_pool = self.empty_pool;
        self.empty_pool = (0..2).find(|&pool| count_serving_workers(members, pool) == 0);
        (self.is_refilling_pool, self.refill_worker) = (false, None);
        if self.empty_pool != previous_pool {
            if previous_pool == Some(0) {
                self.unconfirmed_outage_time = now - self.empty_since;
            }
            self.empty_since = now - self.unconfirmed_outage_time;
        }
        let pool = (self.empty_pool).filter(|&pool| previous_pool == Some(pool) && !has_grown)?;
        let incoming = (members.iter())
            .filter(|member| self.predict_role(now, member) == POOLS[pool])
            .max_by_key(|member| member.is_switching_engine());
        let donors = self.select_donors(now, members, 1 - pool, usize::MAX);
        let member = incoming.or_else(|| {
            (donors.iter())
                .find(|donor| self.can_move_sequences(now, members, donor))
                .or_else(|| {
                    (donors.iter()).find(|donor| !self.should_defer_refill(now, members, donor))
                })
                .copied()
        });
        if member.is_none() && !donors.is_empty() {
            // Gateways keep their admitted requests while the switch is deferred.
            self.is_refilling_pool = true;
            return None;
        }
        self.refilled_pool = Some(pool);
        // A worker whose engine is changing to the other role becomes a donor when it has finished.
        let has_future_donor = members.iter().any(PoolMember::is_switching_engine)
            && self.predict_counts(now, members)[1 - pool] > 1;
        self.is_refilling_pool = member.is_some() || has_future_donor;
        let member = member?;
        self.refill_worker = Some(member.id);
        (!member.is_switching_engine() && self.find_proposal(member).is_none())
            .then(|| self.create_proposal(now, member, &Shortage::from_empty_pool(pool, 1)))
    }

    /// Returns whether `donor`, whose sequences do not fit on the other workers, keeps them for now,
    /// because a wait for memory would outlast a deadline.
    ///
    /// No request is served meanwhile. So the refill is deferred for at most `migrate_after`, and beyond
    /// one switch time, in which the lost workers may return, only if that saves the sequences.
    fn should_defer_refill(
        &self,
        now: Timestamp,
        members: &[PoolMember],
        donor: &PoolMember,
    ) -> bool {
        let (_, mut receivers) = self.partition_decode_workers(now, members);
        receivers.retain(|member| member.id != donor.id);
        let wait_seconds = predict_memory_wait_seconds(&receivers);
        // A sequence resumes through a prefill worker, so it also waits for the switch.
        let pause_seconds = wait_seconds + self.switch_time.as_secs_f64();
        // Each second of deferral takes one off the wait, and without a wait the sequences fit.
        let compute_deferral_seconds =
            |slack_seconds: f64| (pause_seconds - slack_seconds).min(wait_seconds);
        let (occupancy, max_deferral) = (donor.occupancy, self.get_max_deferral(now));
        compute_deferral_seconds(occupancy.deadline_slack_seconds) > 0.0
            && !max_deferral.is_zero()
            && (now - self.empty_since < self.switch_time
                || compute_deferral_seconds(occupancy.deferred_slack_seconds)
                    <= max_deferral.as_secs_f64())
    }

    /// Returns whether the decode workers that stay have memory for the sequences of `donor`.
    fn can_move_sequences(
        &self,
        now: Timestamp,
        members: &[PoolMember],
        donor: &PoolMember,
    ) -> bool {
        let (_, mut workers) = self.partition_decode_workers(now, members);
        workers.retain(|member| member.id != donor.id);
        workers.insert(0, donor);
        donor.status.role != Role::Decode || count_removable_workers(&workers, 1, 0.0) == 1
    }

    /// Returns the decode workers that are leaving their pool, and those that stay.
    fn partition_decode_workers<'a>(
        &self,
        now: Timestamp,
        members: &'a [PoolMember<'a>],
    ) -> (Vec<&'a PoolMember<'a>>, Vec<&'a PoolMember<'a>>) {
        (members.iter())
            .filter(|member| member.status.role == Role::Decode && !member.is_switching_engine())
            .partition(|member| self.predict_role(now, member) != Role::Decode)
    }

    /// Removes the decode workers from `donors` whose sequences would have no destination. The demand
    /// estimate covers only new requests, and says nothing of the answers that already run.
    fn limit_decode_donors<'a>(
        &self,
        now: Timestamp,
        members: &'a [PoolMember<'a>],
        donors: &mut Vec<&'a PoolMember<'a>>,
    ) {
        let (mut workers, mut remaining) = self.partition_decode_workers(now, members);
        let leaving_count = workers.len();
        let donor_ids: FxHashSet<_> = donors.iter().map(|member| member.id).collect();
        remaining.retain(|member| !donor_ids.contains(&member.id));
        workers.extend(donors.extract_if(.., |member| member.status.role == Role::Decode));
        let max_count = workers.len();
        workers.extend(remaining);
        let count = count_removable_workers(&workers, max_count, START_MARGIN);
        donors.extend(workers.into_iter().take(count).skip(leaving_count));
    }

    /// Cancels the switches of decode workers whose sequences no longer fit on the others, which have
    /// admitted requests or have failed since. The switch of `refill_worker` is exempt.
    fn retain_decode_workers(
        &mut self,
        now: Timestamp,
        members: &[PoolMember],
    ) -> Vec<(NodeId, RoleProposal)> {
        let (mut workers, remaining) = self.partition_decode_workers(now, members);
        workers.sort_by(|first, second| first.load.total_cmp(&second.load));
        let is_exempt = |member: &&PoolMember| Some(member.id) == self.refill_worker;
        workers.sort_by_key(|member| !is_exempt(member));
        let exempt_count = workers.partition_point(is_exempt);
        let leaving_count = workers.len();
        workers.extend(remaining);
        let count = count_removable_workers(&workers, leaving_count, 0.0).max(exempt_count);
        let shortage = Shortage {
            pool: 1,
            worker_count: leaving_count - count,
            demand_ratio: 1.0,
            reason: "the other decode workers have no memory for its sequences".to_owned(),
        };
        (workers[count..leaving_count].iter())
            .filter(|member| member.status.switch.is_some())
            .map(|member| self.create_proposal(now, member, &shortage))
            .collect()
    }

    /// Repeats the proposals of the switches that should no longer wait, with a `migrate_after` of zero.
    /// A repetition keeps the worker's epoch and has no answer, so it is not recorded in `proposals`.
    fn propose_early_migrations(
        &mut self,
        now: Timestamp,
        members: &[PoolMember],
    ) -> Vec<(NodeId, RoleProposal)> {
        let (mut leaving, remaining) = self.partition_decode_workers(now, members);
        // If both pools are overloaded, an earlier switch admits no more, and can no longer be cancelled.
        let has_decode_capacity = (self.estimate)
            .is_some_and(|estimate| estimate.busy_workers[1] <= remaining.len() as f64);
        // An unanswered proposal starts or cancels the switch.
        leaving.retain(|member| has_decode_capacity && self.find_proposal(member).is_none());
        (self.early_migration.select_workers(leaving).into_iter())
            .filter_map(|member| {
                let switch = member.status.switch.as_ref()?;
                let proposal = RoleProposal {
                    epoch: member.status.epoch,
                    role: switch.target,
                    migrate_after: Duration::ZERO,
                    is_pool_empty: false,
                    reason: switch.reason.clone(),
                };
                Some((member.id, proposal))
            })
            .collect()
    }

    fn predict_counts(&self, now: Timestamp, members: &[PoolMember]) -> PerPool<usize> {
        POOLS.map(|role| {
            let roles = members.iter().map(|member| self.predict_role(now, member));
            roles.filter(|&predicted| predicted == role).count()
        })
    }

    fn predict_area_counts(&self, now: Timestamp, members: &[PoolMember]) -> AreaCounts {
        let mut counts = AreaCounts::default();
        for member in members {
            let role = self.predict_role(now, member);
            if let Some(pool) = POOLS.iter().position(|&other| other == role) {
                counts.add_worker(member.location, pool);
            }
        }
        counts
    }

    fn record_utilizations(&mut self, observation: &Observation, members: &[PoolMember]) {
        for (pool, utilization) in self.utilizations.iter_mut().enumerate() {
            let count = count_serving_workers(members, pool);
            let sample = observation.busy_workers[pool] / count.max(1) as f64;
            *utilization += (sample.min(1.0) - *utilization) * UTILIZATION_WEIGHT;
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

    /// Returns the proposal that `member` has not answered.
    fn find_proposal(&self, member: &PoolMember) -> Option<&SentProposal> {
        self.proposals
            .get(&member.id)
            .filter(|proposal| proposal.epoch == member.status.epoch)
    }

    /// Returns the role of `member` after its pending switch.
    fn predict_role(&self, now: Timestamp, member: &PoolMember) -> Role {
        match (&member.status.switch, self.find_proposal(member)) {
            (Some(switch), _) => switch.target,
            (None, Some(proposal)) if now - proposal.sent_at < PROPOSAL_TIMEOUT => proposal.role,
            _ => member.status.role,
        }
    }

    /// Returns up to `count` of the least loaded workers of `pool`, and leaves it one that serves.
    /// Those that are still emptying on their way to it go first, since they only cancel their switch.
    fn select_donors<'a>(
        &self,
        now: Timestamp,
        members: &'a [PoolMember<'a>],
        pool: usize,
        count: usize,
    ) -> Vec<&'a PoolMember<'a>> {
        let mut donors: Vec<_> = (members.iter())
            .filter(|member| self.predict_role(now, member) == POOLS[pool])
            .collect();
        let is_urgent = self.empty_pool == Some(1 - pool);
        // No request starts before an empty pool is refilled, and an earlier switch ends before that.
        let serving_count = (donors.iter())
            .filter(|member| {
                member.status.role == POOLS[pool] || is_urgent && member.is_switching_engine()
            })
            .count();
        donors.retain(|member| {
            member.status.is_elastic
                && (member.status.accepts_after.is_zero() || is_urgent)
                && !member.is_switching_engine()
                && self.find_proposal(member).is_none()
        });
        let get_cost = |member: &PoolMember| (member.status.switch.is_none(), member.load);
        donors.sort_by(|first, second| {
            get_cost(first)
                .partial_cmp(&get_cost(second))
                .unwrap_or(Ordering::Equal)
        });
        let emptying_count = donors.partition_point(|member| member.status.switch.is_some());
        (self.predict_area_counts(now, members)).sort_donors(&mut donors[emptying_count..], pool);
        let count = count.min((emptying_count + serving_count).saturating_sub(1));
        donors.truncate(count);
        donors
    }

    fn create_proposal(
        &mut self,
        now: Timestamp,
        member: &PoolMember,
        shortage: &Shortage,
    ) -> (NodeId, RoleProposal) {
        let (epoch, role) = (member.status.epoch, POOLS[shortage.pool]);
        let wait_share = ((CRITICAL_DEMAND_RATIO - shortage.demand_ratio)
            / (CRITICAL_DEMAND_RATIO - 1.0))
            .clamp(0.0, 1.0);
        self.proposals.insert(
            member.id,
            SentProposal {
                epoch,
                role,
                sent_at: now,
            },
        );
        (
            member.id,
            RoleProposal {
                epoch,
                role,
                migrate_after: self.migrate_after.mul_f64(wait_share),
                is_pool_empty: self.empty_pool == Some(shortage.pool),
                reason: shortage.reason.clone(),
            },
        )
    }
}
