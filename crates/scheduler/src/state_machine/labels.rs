//! The traffic rules, and their binding of each label to one set of weights and settings.
//!
//! Invariant: a worker in the fleet is of its label's owner, or of the scheduler's own `[model]`.

use std::time::Duration;

use kvfleet_protocol::{DeploymentId, Message, NetworkCommand, NodeInfo, Timestamp, TrafficRules};

use super::Scheduler;

impl Scheduler {
    /// `origin` is the Unix time of `Timestamp::ZERO`. It orders the bindings of different schedulers.
    pub fn set_clock_origin(&mut self, origin: Duration) {
        self.clock_origin = origin;
    }

    pub fn get_traffic_rules(&self) -> &TrafficRules {
        &self.traffic_rules
    }

    /// Applies the newer of `rules`, and passes them on through the gateways.
    pub fn merge_traffic_rules(&mut self, rules: &TrafficRules) {
        if !self.traffic_rules.merge_rules(rules) {
            return;
        }
        let own_id = self.get_own_id();
        let mut conflicting_workers = Vec::new();
        for (worker, state) in self.fleet.get_workers().iter() {
            let entry = &self.fleet.get_deployments()[state.deployment];
            if entry.id != own_id
                && self.traffic_rules.get_label_owner(&entry.label) != Some(entry.id)
            {
                conflicting_workers.push((worker, state.id));
            }
        }
        // Only a new connection binds a released label, because an old one may be that of a stopped worker.
        for (worker, id) in conflicting_workers {
            self.outputs.push_back(NetworkCommand::Reset(id));
            self.remove_worker(worker);
        }
        self.send_to_gateways(Message::TrafficRules(self.traffic_rules.clone().into()));
    }

    /// Binds the label of `peer` to its weights and settings. Fails if it is bound to others.
    pub(super) fn claim_label(&mut self, now: Timestamp, peer: &NodeInfo) -> Result<(), String> {
        let (label, id) = (peer.deployment.to_string(), peer.deployment.get_id());
        let owner = self.traffic_rules.get_label_owner(&label);
        if owner == Some(id) {
            return Ok(());
        }
        let mut rules = self.traffic_rules.clone();
        let unix_milliseconds = (self.clock_origin + (now - Timestamp::ZERO)).as_millis() as u64;
        if owner.is_some() {
            if id != self.get_own_id() {
                return Err(format!(
                    "the [model] section of {} differs from that of the first worker of {label}. Other weights or settings \
                     need another model.version, or `kvfleet traffic {label} --release-label` once its workers have stopped",
                    peer.name
                ));
            }
            // The operator has restarted this scheduler with the new weights under the old label.
            rules.release_label(&label, unix_milliseconds);
        }
        rules.bind_label(&label, id, unix_milliseconds);
        self.merge_traffic_rules(&rules);
        Ok(())
    }

    fn get_own_id(&self) -> DeploymentId {
        self.config.get_deployment().get_id()
    }
}
