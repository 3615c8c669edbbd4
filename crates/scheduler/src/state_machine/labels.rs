//! The traffic rules, and their binding of each label to one set of weights and settings.
//!
//! Invariant: a worker in the fleet is of its label's owner, or of the scheduler's own `[model]`.

use std::time::Duration;

use kvfleet_protocol::{
    DeploymentId, Message, NetworkCommand, NodeId, NodeInfo, RuleSync, Timestamp, TrafficRules,
};

use super::Scheduler;

impl Scheduler {
    /// `origin` is the Unix time of `Timestamp::ZERO`. It orders the bindings of different schedulers.
    pub fn set_clock_origin(&mut self, origin: Duration) {
        self.clock_origin = origin;
    }

    pub fn get_traffic_rules(&self) -> &TrafficRules {
        &self.traffic_rules
    }

    /// Sets the length of the list of schedulers that the driver dials, whose majority confirms rules.
    pub fn set_listed_count(&mut self, listed_count: usize) {
        if std::mem::replace(&mut self.rule_replica.listed_count, listed_count) != listed_count {
            self.advance_rules();
        }
    }

    /// Applies the newer of `rules`, and passes them on to the schedulers and the gateways.
    pub fn merge_traffic_rules(&mut self, rules: &TrafficRules) {
        if self.apply_rules(rules) {
            self.record_learned_rules();
            self.advance_rules();
        }
    }

    pub(super) fn handle_rule_sync(&mut self, sender: NodeId, sync: &RuleSync) {
        if !self.rule_replica.has_peer(sender) {
            return;
        }
        let has_changed = self.apply_rules(&sync.rules);
        self.rule_replica.handle_sync(sender, sync);
        if has_changed || self.rule_replica.is_answered(1) {
            self.record_learned_rules();
        }
        self.advance_rules();
    }

    /// See [`kvfleet_protocol::SchedulerHeartbeat::lacks_rules`].
    pub(super) fn lacks_rules(&self) -> bool {
        !self.has_learned_rules && !self.rule_replica.is_answered(1)
    }

    /// The workers that were refused until now reconnect.
    fn record_learned_rules(&mut self) {
        if !std::mem::replace(&mut self.has_learned_rules, true) {
            let workers = std::mem::take(&mut self.refused_workers).into_keys();
            self.outputs.extend(workers.map(NetworkCommand::Reset));
            // The first write to a new response store waits for this heartbeat.
            if self.rule_replica.listed_count > 1 {
                self.next_heartbeat_at = Timestamp::ZERO;
            }
        }
    }

    pub(crate) fn start_rule_round(&mut self) -> u64 {
        let round = self.rule_replica.start_round();
        self.advance_rules();
        round
    }

    pub(crate) fn have_rules_been_read(&self, round: u64) -> bool {
        self.rule_replica.is_answered(round)
    }

    pub(crate) fn have_rules_been_saved(&self, round: u64) -> bool {
        self.rule_replica.is_saved(round) && self.rule_replica.find_unsaved_revision().is_none()
    }

    /// Also returns the revision for [`Self::record_rule_save`].
    pub(crate) fn copy_unsaved_rules(&self) -> Option<(u64, TrafficRules)> {
        let revision = self.rule_replica.find_unsaved_revision()?;
        Some((revision, self.traffic_rules.clone()))
    }

    pub(crate) fn record_rule_save(&mut self, revision: u64) {
        self.rule_replica.record_save(revision);
        self.advance_rules();
    }

    /// Confirms the bindings that a majority has saved, and sends the other schedulers what is new.
    pub(super) fn advance_rules(&mut self) {
        loop {
            if self.binding_confirmation.is_none() {
                self.binding_confirmation = (self.traffic_rules.confirm_bindings())
                    .map(|rules| (self.rule_replica.start_round(), rules));
            }
            let confirmation = (self.binding_confirmation)
                .take_if(|(round, _)| self.rule_replica.is_saved(*round));
            match confirmation {
                Some((_, rules)) => _ = self.apply_rules(&rules),
                None => break,
            }
        }
        (self.rule_replica).send_syncs(&self.traffic_rules, &mut self.outputs);
    }

    /// Returns whether `rules` had anything new.
    pub(super) fn apply_rules(&mut self, rules: &TrafficRules) -> bool {
        if !self.traffic_rules.merge_rules(rules) {
            return false;
        }
        self.rule_replica.record_change();
        // A provisional binding that has lost must not be confirmed.
        self.binding_confirmation = None;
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
        true
    }

    /// Binds the label of `peer` to its weights and settings. Fails if it is bound to others.
    pub(super) fn claim_label(&mut self, now: Timestamp, peer: &NodeInfo) -> Result<(), String> {
        let (label, id) = (peer.deployment.to_string(), peer.deployment.get_id());
        let owner = self.traffic_rules.get_label_owner(&label);
        if owner == Some(id) {
            return Ok(());
        }
        if self.lacks_rules() && id != self.get_own_id() {
            return Err(format!(
                "this scheduler has no saved label bindings, and binds {label} only once a majority of the schedulers has answered"
            ));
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
        self.apply_rules(&rules);
        self.advance_rules();
        Ok(())
    }

    fn get_own_id(&self) -> DeploymentId {
        self.config.get_deployment().get_id()
    }
}
