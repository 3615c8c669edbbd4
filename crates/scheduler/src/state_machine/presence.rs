//! Records in the traffic rules which versions have left. One that has only lost its workers keeps the
//! vocabulary of its model's name, however long its outage lasts.

use kvfleet_protocol::{DeploymentId, NetworkEvent, Timestamp};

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

    /// Returns the present versions of which only lost workers remain, if `event` connects a worker of another
    /// label. That worker may replace the last of them.
    pub(super) fn list_replaceable_versions(
        &self,
        now: Timestamp,
        event: &NetworkEvent,
    ) -> Vec<(String, DeploymentId)> {
        let peer_label = match event {
            NetworkEvent::Connected { peer, .. } if peer.role.is_worker() => {
                peer.deployment.to_string()
            }
            _ => return Vec::new(),
        };
        let (rules, deployments) = (&self.traffic_rules, self.fleet.get_deployments());
        let has_workers = |id| {
            (deployments.find_index(id)).is_some_and(|index| deployments[index].worker_count > 0)
        };
        (rules.iter_bound_labels())
            .filter_map(|label| Some((label, rules.get_label_owner(label)?)))
            .filter(|&(label, id)| {
                *label != peer_label
                    && rules.is_present(id)
                    && !has_workers(id)
                    && self.has_lost_worker_of(now, label)
            })
            .map(|(label, id)| (label.clone(), id))
            .collect()
    }

    /// Takes the result of [`Self::list_replaceable_versions`] from before the connection.
    pub(super) fn record_replaced_versions(
        &mut self,
        now: Timestamp,
        versions: Vec<(String, DeploymentId)>,
    ) {
        for (label, id) in versions {
            if !self.has_lost_worker_of(now, &label) {
                self.set_presence(id, false);
            }
        }
    }

    fn has_lost_worker_of(&self, now: Timestamp, label: &str) -> bool {
        self.telemetry.departures.has_lost_worker_of(now, label)
            || self.telemetry.earlier_nodes.has_lost_worker_of(label)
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
