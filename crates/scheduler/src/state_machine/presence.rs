//! Records in the traffic rules which versions have left. One that has only lost its workers keeps the
//! vocabulary of its model's name, however long its outage lasts.

use kvfleet_protocol::{DeploymentId, NetworkEvent, Timestamp};

use super::Scheduler;
use crate::WorkerIndex;

impl Scheduler {
    /// Precedes the list of deployments that shows the change to the gateways.
    pub(super) fn update_presences(&mut self, now: Timestamp) {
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
                && !self.has_lost_worker_of(now, &entry.label)
            {
                changes.push((entry.id, false));
            }
        }
        for (id, is_present) in changes {
            self.set_presence(id, is_present);
        }
    }

    /// Returns the labels of the present versions that the node which `event` connects does not run. It replaces one of
    /// their workers only if it has that worker's name: addresses are reused, and the worker may return at another.
    pub(super) fn list_retained_labels(&self, event: &NetworkEvent) -> Vec<String> {
        let NetworkEvent::Connected { peer, .. } = event else {
            return Vec::new();
        };
        let peer_label = peer.role.is_worker().then(|| peer.deployment.to_string());
        let rules = &self.traffic_rules;
        (rules.iter_bound_labels())
            .filter(|&label| Some(label) != peer_label.as_ref())
            .filter(|label| {
                rules
                    .get_label_owner(label)
                    .is_some_and(|id| rules.is_present(id))
            })
            .cloned()
            .collect()
    }

    /// Returns the versions among `retained_labels` of which only lost workers remain. The connecting node may replace
    /// the last of them.
    pub(super) fn list_replaceable_versions(
        &self,
        now: Timestamp,
        retained_labels: &[String],
    ) -> Vec<(String, DeploymentId)> {
        let deployments = self.fleet.get_deployments();
        let has_workers = |id| {
            (deployments.find_index(id)).is_some_and(|index| deployments[index].worker_count > 0)
        };
        (retained_labels.iter())
            .filter_map(|label| Some((label, self.traffic_rules.get_label_owner(label)?)))
            .filter(|&(label, id)| !has_workers(id) && self.has_lost_worker_of(now, label))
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
            || self
                .telemetry
                .earlier_nodes
                .has_lost_worker_of(self.get_unix_time(now), label)
    }

    /// Returns the deployment of `worker` if it has no other worker, not even a lost one.
    pub(super) fn find_sole_deployment(
        &self,
        now: Timestamp,
        worker: WorkerIndex,
    ) -> Option<DeploymentId> {
        let entry = &self.fleet.get_deployments()[self.fleet.get_workers()[worker].deployment];
        (entry.worker_count == 1 && !self.has_lost_worker_of(now, &entry.label)).then_some(entry.id)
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
