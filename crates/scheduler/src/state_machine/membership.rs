//! Adds and removes the gateways and workers that connect.

use kvfleet_protocol::{
    MembershipUpdate, Message, NetworkCommand, NodeId, NodeInfo, Role, Timestamp,
};

use super::{Scheduler, inspection, validation};
use crate::WorkerIndex;

/// The most workers of its domain that a joining worker connects to ahead of use.
const MAX_PRECONNECTED_WORKERS: usize = 1024;

impl Scheduler {
    pub(super) fn handle_connection(
        &mut self,
        now: Timestamp,
        peer: &NodeInfo,
        retained_labels: &[String],
    ) {
        let known_worker = self.fleet.get_workers().find_index(peer.id);
        // An address that the worker has left for another is new when it moves back.
        let previous = (known_worker.filter(|&worker| !self.has_successor(worker)))
            .map(|worker| self.fleet.get_session(worker))
            .filter(|session| *session.name == peer.name);
        let is_address_new = previous.is_none() && !self.telemetry.departures.contains(peer);
        let first_seen_at = previous.map_or(is_address_new.then_some(now), |session| {
            session.first_seen_at
        });
        self.update_departures(now, peer, is_address_new, retained_labels);
        let replaced_version = (known_worker
            .and_then(|worker| self.find_sole_deployment(now, worker)))
        .filter(|&id| peer.role.is_worker() && id != peer.deployment.get_id());
        // An address can return as another process, even with another role.
        match known_worker {
            Some(worker) if !peer.role.is_worker() => self.remove_worker(worker),
            Some(worker) if self.fleet.get_session(worker).incarnation == peer.incarnation => {
                return self.fleet.handle_reconnection(worker);
            }
            Some(worker) => self.fleet.remove_worker(worker, &mut self.telemetry),
            None => {}
        }
        if let Some(id) = replaced_version {
            self.set_presence(id, false);
        }
        match peer.role {
            Role::Gateway => self.add_gateway(now, peer),
            Role::Prefill | Role::Decode | Role::Auto => self.add_worker(now, peer, first_seen_at),
            Role::Scheduler => {}
        }
    }

    /// A worker with an unknown name can be the last worker at its address, renamed. A known one
    /// cannot, so the worker whose address it takes stays listed. So does one with a label among `retained_labels`.
    fn update_departures(
        &mut self,
        now: Timestamp,
        peer: &NodeInfo,
        is_address_new: bool,
        retained_labels: &[String],
    ) {
        let workers = self.fleet.get_workers();
        let has_peer_name = |worker| *self.fleet.get_session(worker).name == peer.name;
        let is_name_known = peer.role.is_worker()
            && (self.telemetry.departures.contains_name(&peer.name)
                || workers.iter().any(|(worker, _)| has_peer_name(worker)));
        if peer.role.is_worker() {
            (self.telemetry.departures).record_connection(
                peer,
                is_address_new,
                is_name_known,
                retained_labels,
            );
        }
        if let Some(worker) = workers.find_index(peer.id)
            && (is_name_known
                || retained_labels
                    .contains(&self.fleet.get_deployments()[workers[worker].deployment].label))
            && !has_peer_name(worker)
            && !self.has_successor(worker)
        {
            let status = inspection::get_worker_status(now, &self.fleet, worker);
            self.telemetry.departures.record_removal(now, status);
            // The departure replaces the entries at its earlier addresses, which lose their successor.
            let session = self.fleet.get_session(worker);
            let predecessors = Vec::from_iter(workers.iter().filter_map(|(other, entry)| {
                (other != worker && session.is_successor_of(self.fleet.get_session(other)))
                    .then_some((other, entry.id))
            }));
            for (other, id) in predecessors {
                self.outputs.push_back(NetworkCommand::Reset(id));
                self.remove_worker(other);
            }
        }
    }

    pub(super) fn has_successor(&self, worker: WorkerIndex) -> bool {
        let session = self.fleet.get_session(worker);
        (self.fleet.get_workers().iter()).any(|(other, _)| {
            other != worker && self.fleet.get_session(other).is_successor_of(session)
        })
    }

    pub(super) fn handle_disconnection(&mut self, peer: NodeId) {
        self.gateways.remove(peer);
        self.rate_relay.remove_gateway(peer);
        self.refused_workers.remove(&peer);
        self.fleet.remove_gateway(peer);
        if let Some(worker) = self.fleet.get_workers().find_index(peer) {
            self.fleet.handle_disconnection(worker);
            (self.handovers).decline_lost_offers(self.fleet.get_workers(), &mut self.outputs);
        }
    }

    fn add_gateway(&mut self, now: Timestamp, peer: &NodeInfo) {
        self.gateways.insert(peer.id);
        self.fleet.add_gateway(peer);
        let update = MembershipUpdate {
            added: self
                .fleet
                .get_workers()
                .iter()
                .map(|entry| entry.1.id)
                .collect(),
            removed: Vec::new(),
        };
        self.send(peer.id, Message::Membership(update));
        self.send(
            peer.id,
            Message::Deployments(self.deployment_states.clone()),
        );
        if !self.traffic_rules.is_empty() {
            self.send(
                peer.id,
                Message::TrafficRules(self.traffic_rules.clone().into()),
            );
        }
        for message in self.rate_relay.ledger.create_snapshot(now) {
            self.send(peer.id, message);
        }
        let mut heartbeat = self.readiness.heartbeat;
        heartbeat.lacks_rules = self.lacks_rules();
        self.send(peer.id, Message::SchedulerHeartbeat(heartbeat));
    }

    fn add_worker(&mut self, now: Timestamp, peer: &NodeInfo, first_seen_at: Option<Timestamp>) {
        if let Err(reason) = validation::validate_deployment(&peer.deployment)
            .and_then(|()| self.claim_label(now, peer))
        {
            tracing::warn!(worker = ?peer.name, reason, "refusing a worker");
            self.refused_workers.insert(peer.id, now);
            return self.send(peer.id, Message::JoinRefused(reason.into()));
        }
        // Without TLS, a handshake shares its round trip with the first fetch.
        if self.config.security.certificate_directory.is_some() {
            let neighbors = (self.fleet.get_workers().iter())
                .filter(|entry| self.fleet.get_session(entry.0).location == peer.location);
            let mut workers = Vec::from_iter(neighbors.map(|entry| entry.1.id));
            workers.drain(..workers.len().saturating_sub(MAX_PRECONNECTED_WORKERS));
            self.send(peer.id, Message::Preconnect { workers });
        }
        self.fleet.add_worker(now, peer, first_seen_at);
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: vec![peer.id],
            removed: Vec::new(),
        }));
    }

    pub(super) fn remove_worker(&mut self, worker: WorkerIndex) {
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: Vec::new(),
            removed: vec![self.fleet.get_workers()[worker].id],
        }));
        self.fleet.remove_worker(worker, &mut self.telemetry);
    }
}
