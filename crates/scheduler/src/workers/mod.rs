//! The one record of which workers this scheduler may use, and why.
//!
//! Plans, homes, health and readiness all read this table. Structures that are derived from it, such
//! as the planner's rankings, follow it through [`WorkerTable::poll_change`]. See
//! `journal/worker-eligibility.md`.

mod deployments;
mod map;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Index;

use kvfleet_protocol::{Location, NodeId, Role, Timestamp};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::prefetch::prefetch_value;
use crate::topology::{AreaIndex, LocationIndex, Topology};
use crate::{DeploymentIndex, WorkerIndex};
pub use deployments::DeploymentTable;
pub use map::WorkerMap;

/// A recovered worker's weight doubles each second for this long, so it starts at 1/32.
const SLOW_START_SECONDS: f64 = 5.0;
/// The weight of a worker with an intermittent fault: a source, but almost never a candidate.
const INTERMITTENT_WEIGHT: f64 = 1e-3;

/// Why a worker is not used at all. Its blocks stay indexed, but lookups omit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspension {
    Disconnected,
    /// Its stream of reports has not started, or has a gap.
    Unsynchronized,
    /// It has not reported for `scheduler.worker_timeout`.
    Silent,
    /// It reports, but every gateway excludes it.
    Unreachable,
}

/// How badly a worker's fetches stand out from those of the other workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// Some fetches are bad, as with packet loss. Its blocks are still worth fetching.
    Intermittent,
    Unusable,
}

/// Kept small, because a decision reads the states of dozens of workers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WorkerState {
    pub id: NodeId,
    pub location: LocationIndex,
    pub deployment: DeploymentIndex,
    /// `Auto` until an elastic worker has its first role. Such a worker is in neither pool.
    pub role: Role,
    pub suspension: Option<Suspension>,
    degradation: Option<Severity>,
    /// In seconds on the scheduler's clock.
    slow_start_end: f64,
    pub is_draining: bool,
    /// The cause of `is_draining`, for display only.
    pub has_engine_failed: bool,
    /// It is changing its role, or waits for its first one.
    pub is_switching: bool,
    /// All of its extents are in the index.
    pub is_indexed: bool,
    /// The read rate of a slow SSD, in percent of the nominal rate. The worker stays in use.
    pub slow_ssd_percent: Option<u8>,
    /// The most tokens of one request that it can hold in `role`.
    pub max_context_tokens: u32,
}

impl WorkerState {
    pub fn is_active(&self) -> bool {
        self.suspension.is_none()
    }

    pub fn is_connected(&self) -> bool {
        self.suspension != Some(Suspension::Disconnected)
    }

    pub fn is_healthy(&self) -> bool {
        self.is_active() && self.degradation.is_none()
    }

    pub fn can_serve_fetches(&self) -> bool {
        self.is_active() && self.degradation != Some(Severity::Unusable)
    }

    pub fn can_take_copies(&self) -> bool {
        self.can_serve_fetches() && !self.is_draining
    }

    pub fn can_take_attempts(&self) -> bool {
        self.can_take_copies() && !self.is_switching
    }

    /// Returns the share of decisions in which the worker is a candidate, from 0 to 1. It also
    /// scales the worker's share of new homes.
    pub fn get_weight(&self, now: f64) -> f64 {
        match self.degradation {
            None if now >= self.slow_start_end => 1.0,
            None => (now - self.slow_start_end).exp2(),
            Some(Severity::Intermittent) => INTERMITTENT_WEIGHT,
            Some(Severity::Unusable) => 0.0,
        }
    }
}

/// The workers of one role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoleCounts {
    pub suspended: u32,
    pub active: u32,
    /// Of `active`.
    pub healthy: u32,
    /// Of `active`.
    pub indexed: u32,
    /// Of `active`.
    pub draining: u32,
    /// Those that are degraded or have a slow SSD.
    pub impaired: u32,
}

#[derive(Default)]
pub struct WorkerTable {
    states: Slab<WorkerState>,
    indices: FxHashMap<NodeId, WorkerIndex>,
    /// For each degraded worker, in words.
    evidence: BTreeMap<WorkerIndex, String>,
    area_members: BTreeSet<(AreaIndex, WorkerIndex)>,
    counts: BTreeMap<(DeploymentIndex, Role), RoleCounts>,
    context_limits: BTreeSet<(DeploymentIndex, Role, u32, WorkerIndex)>,
    changes: VecDeque<WorkerIndex>,
    pub suspension_count: u64,
    pub topology: Topology,
    /// Exceeds the index of every worker.
    pub index_limit: WorkerIndex,
}

impl Index<WorkerIndex> for WorkerTable {
    type Output = WorkerState;

    fn index(&self, worker: WorkerIndex) -> &WorkerState {
        &self.states[worker as usize]
    }
}

impl WorkerTable {
    /// Adds a worker that has not reported yet.
    pub fn insert(
        &mut self,
        id: NodeId,
        deployment: DeploymentIndex,
        role: Role,
        location: &Location,
    ) -> WorkerIndex {
        let worker = self.states.insert(WorkerState {
            id,
            location: self.topology.add_location(location),
            deployment,
            role,
            suspension: Some(Suspension::Unsynchronized),
            degradation: None,
            slow_start_end: 0.0,
            is_draining: false,
            has_engine_failed: false,
            is_switching: role == Role::Auto,
            is_indexed: false,
            slow_ssd_percent: None,
            max_context_tokens: 0,
        }) as WorkerIndex;
        self.indices.insert(id, worker);
        self.index_limit = self.index_limit.max(worker + 1);
        (self.area_members).extend(self[worker].location.get_areas().map(|area| (area, worker)));
        self.add_to_totals(worker, 1);
        worker
    }

    pub fn remove(&mut self, worker: WorkerIndex) {
        self.add_to_totals(worker, -1);
        for area in self[worker].location.get_areas() {
            self.area_members.remove(&(area, worker));
        }
        self.evidence.remove(&worker);
        self.changes.retain(|&changed| changed != worker);
        self.indices.remove(&self.states.remove(worker as usize).id);
    }

    pub fn update_state(&mut self, worker: WorkerIndex, change: impl FnOnce(&mut WorkerState)) {
        let mut state = self[worker];
        change(&mut state);
        if state != self[worker] {
            self.suspension_count += u64::from(self[worker].is_active() && !state.is_active());
            self.add_to_totals(worker, -1);
            self.states[worker as usize] = state;
            self.add_to_totals(worker, 1);
            self.changes.push_back(worker);
        }
    }

    pub fn degrade_worker(&mut self, worker: WorkerIndex, severity: Severity, evidence: String) {
        self.evidence.insert(worker, evidence);
        self.set_severity(worker, severity);
    }

    /// `worker` must be degraded.
    pub fn set_severity(&mut self, worker: WorkerIndex, severity: Severity) {
        self.update_state(worker, |state| state.degradation = Some(severity));
    }

    /// Ends a degradation, and begins a slow start.
    pub fn restore_worker(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.evidence.remove(&worker);
        self.update_state(worker, |state| {
            state.degradation = None;
            state.slow_start_end = now.as_secs_f64() + SLOW_START_SECONDS;
        });
    }

    /// Returns the next worker whose state has changed.
    pub fn poll_change(&mut self) -> Option<WorkerIndex> {
        self.changes.pop_front()
    }

    /// `worker` need not exist.
    pub fn is_healthy(&self, worker: WorkerIndex) -> bool {
        self.get(worker).is_some_and(WorkerState::is_healthy)
    }

    /// Returns the evidence against a worker that is degraded or has a slow SSD.
    pub fn describe_degradation(&self, worker: WorkerIndex) -> Option<String> {
        self.evidence.get(&worker).cloned().or_else(|| {
            let percent = self[worker].slow_ssd_percent?;
            Some(format!("its SSD reads at {percent}% of the nominal rate"))
        })
    }

    pub fn get(&self, worker: WorkerIndex) -> Option<&WorkerState> {
        self.states.get(worker as usize)
    }

    pub fn prefetch_state(&self, worker: WorkerIndex) {
        prefetch_value(&self[worker]);
    }

    pub fn get_active_id(&self, worker: WorkerIndex) -> Option<NodeId> {
        Some(self.get(worker).filter(|state| state.is_active())?.id)
    }

    pub fn find_index(&self, id: NodeId) -> Option<WorkerIndex> {
        self.indices.get(&id).copied()
    }

    pub fn get_count(&self) -> usize {
        self.states.len()
    }

    /// Returns a number that exceeds the index of every worker.
    pub fn get_index_limit(&self) -> WorkerIndex {
        (self.states.iter().next_back()).map_or(0, |(index, _)| index as WorkerIndex + 1)
    }

    pub fn get_role_counts(&self, deployment: DeploymentIndex, role: Role) -> RoleCounts {
        self.counts
            .get(&(deployment, role))
            .copied()
            .unwrap_or_default()
    }

    pub fn has_both_roles(&self, deployment: DeploymentIndex) -> bool {
        [Role::Prefill, Role::Decode]
            .iter()
            .all(|&role| self.get_role_counts(deployment, role).active > 0)
    }

    pub fn has_ready_deployment(&self) -> bool {
        self.counts.keys().any(|key| self.has_both_roles(key.0))
    }

    /// Returns the sum of one count of `role` over all deployments.
    pub fn sum_role_counts(&self, role: Role, select: fn(&RoleCounts) -> u32) -> u32 {
        let entries = self.counts.iter().filter(|entry| entry.0.1 == role);
        entries.map(|entry| select(entry.1)).sum()
    }

    /// The same over the prefill and the decode workers.
    pub fn sum_pool_counts(&self, select: fn(&RoleCounts) -> u32) -> u32 {
        self.sum_role_counts(Role::Prefill, select) + self.sum_role_counts(Role::Decode, select)
    }

    /// Returns the sum of one count over all roles.
    pub fn sum_counts(&self, select: fn(&RoleCounts) -> u32) -> u32 {
        self.counts.values().map(select).sum()
    }

    /// Suspended workers count, so that a request is not invalid while its only worker is away.
    pub fn get_max_context_tokens(&self, deployment: DeploymentIndex, role: Role) -> u32 {
        let range = (deployment, role, 0, 0)..=(deployment, role, u32::MAX, WorkerIndex::MAX);
        (self.context_limits.range(range).next_back()).map_or(0, |limit| limit.2)
    }

    /// Yields the workers of `role`, suspended ones included, the one with the longest context first.
    pub fn iter_largest(
        &self,
        deployment: DeploymentIndex,
        role: Role,
    ) -> impl Iterator<Item = WorkerIndex> {
        let range = (deployment, role, 1, 0)..=(deployment, role, u32::MAX, WorkerIndex::MAX);
        self.context_limits.range(range).rev().map(|limit| limit.3)
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerIndex, &WorkerState)> {
        (self.states.iter()).map(|(worker, state)| (worker as WorkerIndex, state))
    }

    pub fn iter_area(&self, area: AreaIndex) -> impl Iterator<Item = WorkerIndex> {
        let members = (area, 0)..=(area, WorkerIndex::MAX);
        self.area_members.range(members).map(|entry| entry.1)
    }

    pub fn iter_degraded(&self) -> impl Iterator<Item = (WorkerIndex, Severity)> {
        (self.evidence.keys()).filter_map(|&worker| Some((worker, self[worker].degradation?)))
    }

    /// `sign` is 1 or -1.
    fn add_to_totals(&mut self, worker: WorkerIndex, sign: i32) {
        let state = self[worker];
        let counts = self
            .counts
            .entry((state.deployment, state.role))
            .or_default();
        let is_impaired = state.degradation.is_some() || state.slow_ssd_percent.is_some();
        for (count, is_counted) in [
            (&mut counts.suspended, !state.is_active()),
            (&mut counts.active, state.is_active()),
            (&mut counts.healthy, state.is_healthy()),
            (&mut counts.indexed, state.is_active() && state.is_indexed),
            (&mut counts.draining, state.is_active() && state.is_draining),
            (&mut counts.impaired, is_impaired),
        ] {
            *count = count.wrapping_add_signed(sign * i32::from(is_counted));
        }
        let limit = (
            state.deployment,
            state.role,
            state.max_context_tokens,
            worker,
        );
        match sign > 0 {
            true => self.context_limits.insert(limit),
            false => self.context_limits.remove(&limit),
        };
    }
}
