//! Records in the traffic rules which versions have left. One that has only lost its workers keeps the
//! vocabulary of its model's name, however long its outage lasts.

use kvfleet_protocol::DeploymentId;

use super::Scheduler;
use crate::WorkerIndex;

impl Scheduler {
    /// Precedes the list of deployments that shows the change to the gateways.
    pub(super) fn update_presences(&mut self) {
        let (deployments, workers) = (self.fleet.get_deployments(), self.fleet.get_workers());
        let mut changes = Vec::new();
        for (index, entry) in deployments.iter() {
            let Some(control) = self.controls.get_mut(&entry.id) else {
                continue;
            };
            let is_serving = self.fleet.has_serving_worker(index);
            // Only a change is written, so that a scheduler with an old view undoes no departure.
            let is_present = is_serving && self.fleet.has_other_version(index);
            let was_present = std::mem::replace(&mut control.was_present, is_present);
            // A suspended worker has the state of its last report.
            let have_all_drained = || {
                (workers
                    .iter()
                    .filter(|(_, state)| state.deployment == index))
                .all(|(_, state)| state.is_draining && !state.has_engine_failed)
            };
            if is_present && !was_present {
                changes.push((entry.id, true));
            } else if !is_serving
                && entry.worker_count > 0
                && self.traffic_rules.is_present(entry.id)
                && have_all_drained()
            {
                changes.push((entry.id, false));
            }
        }
        for (id, is_present) in changes {
            self.set_presence(id, is_present);
        }
    }

    /// Returns the deployment of `worker` if it has no other worker.
    pub(super) fn find_sole_deployment(&self, worker: WorkerIndex) -> Option<DeploymentId> {
        let entry = &self.fleet.get_deployments()[self.fleet.get_workers()[worker].deployment];
        (entry.worker_count == 1).then_some(entry.id)
    }

    pub(super) fn set_presence(&mut self, id: DeploymentId, is_present: bool) {
        if is_present || self.traffic_rules.is_present(id) {
            let mut rules = self.traffic_rules.clone();
            rules.set_presence(id, is_present);
            self.apply_rules(&rules);
            self.advance_rules();
        }
    }
}
