//! Unusable workers that still serve the gateways that reach no others, as in the smaller of two racks
//! that have lost each other.
//!
//! While such a gateway sends requests, they count as [`Severity::Intermittent`]. Plans can then use
//! them, but they get almost no homes, and still explain the failed fetches of their peers.

use std::collections::{BTreeMap, BTreeSet};

use kvfleet_protocol::{NodeId, PlanRequest, Role};

use super::{HANDOFF_ROLES, is_active_in_role, is_usable_in_role};
use crate::health::evidence::{FetchOutcome, MAX_SLOT_COUNT, Slot};
use crate::workers::{Severity, WorkerTable};
use crate::{DeploymentIndex, WorkerIndex};

#[derive(Default)]
pub(super) struct FallbackWorkers {
    /// The slot of the last good handoff of each pair that has an unusable worker.
    working_pairs: BTreeMap<[WorkerIndex; 2], Slot>,
    /// The slot of the last request that needed each enabled worker.
    enabled_workers: BTreeMap<WorkerIndex, Slot>,
}

fn is_handoff(workers: &WorkerTable, ends: [WorkerIndex; 2]) -> bool {
    (0..2).all(|end| is_active_in_role(workers, ends[end], HANDOFF_ROLES[end]))
}

impl FallbackWorkers {
    pub fn is_enabled(&self, worker: WorkerIndex) -> bool {
        self.enabled_workers.contains_key(&worker)
    }

    /// Returns whether any request may use `worker` in `role`.
    pub fn is_unrestricted(&self, workers: &WorkerTable, worker: WorkerIndex, role: Role) -> bool {
        is_usable_in_role(workers, worker, role) && !self.is_enabled(worker)
    }

    pub fn find_working_pair(&self, worker: WorkerIndex) -> Option<[WorkerIndex; 2]> {
        (self.working_pairs.keys().copied()).find(|ends| ends.contains(&worker))
    }

    /// Call it for each fetch that is no handoff between unrestricted workers.
    pub fn record_fetch(
        &mut self,
        slot: Slot,
        ends: [WorkerIndex; 2],
        outcome: FetchOutcome,
        workers: &WorkerTable,
    ) {
        if outcome == FetchOutcome::Failed {
            self.working_pairs.remove(&ends);
        } else if !outcome.is_bad() && is_handoff(workers, ends) {
            self.working_pairs.insert(ends, slot);
        }
    }

    /// Call it when `worker` recovers or leaves the fleet.
    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.enabled_workers.remove(&worker);
        self.working_pairs.retain(|ends, _| !ends.contains(&worker));
    }

    pub fn remove_expired(&mut self, slot: Slot, workers: &mut WorkerTable) {
        let is_expired = |last_slot: Slot| last_slot + MAX_SLOT_COUNT <= slot;
        (self.working_pairs)
            .retain(|&ends, last_slot| !is_expired(*last_slot) && is_handoff(workers, ends));
        self.enabled_workers.retain(|&worker, last_slot| {
            if is_expired(*last_slot) {
                workers.set_severity(worker, Severity::Unusable);
            }
            !is_expired(*last_slot)
        });
    }

    /// Enables the working pairs that the gateway of `request` reaches, if it reaches no unrestricted
    /// worker of some role. Returns the enabled workers that `request` must not use.
    pub fn select_workers(
        &mut self,
        slot: Slot,
        request: &PlanRequest,
        deployment: DeploymentIndex,
        workers: &mut WorkerTable,
    ) -> Vec<NodeId> {
        // Gateways send `excluded_workers` sorted.
        let is_reachable = |worker: WorkerIndex| {
            workers[worker].deployment == deployment
                && (request.excluded_workers.binary_search(&workers[worker].id)).is_err()
        };
        let has_role = |role| {
            (workers.iter()).any(|(worker, _)| {
                self.is_unrestricted(workers, worker, role) && is_reachable(worker)
            })
        };
        let mut selected = BTreeSet::new();
        if !self.working_pairs.is_empty() && !HANDOFF_ROLES.into_iter().all(has_role) {
            let pairs = self.working_pairs.keys().copied();
            selected.extend(
                pairs
                    .filter(|ends| ends.iter().copied().all(is_reachable))
                    .flatten(),
            );
        }
        for &worker in &selected {
            let state = &workers[worker];
            if self.is_enabled(worker) || state.is_active() && !state.can_serve_fetches() {
                self.enabled_workers.insert(worker, slot);
                workers.set_severity(worker, Severity::Intermittent);
            }
        }
        let excluded = (self.enabled_workers.keys()).filter(|worker| !selected.contains(worker));
        excluded.map(|&worker| workers[worker].id).collect()
    }
}
