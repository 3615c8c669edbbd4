//! Exchanges the traffic rules with the other schedulers. See `journal/traffic-rule-order.md`.
//!
//! Every message carries all of its sender's rules. So a *round* that a majority has answered has read
//! every rule that a majority had saved before, and one that a majority has saved is in every later read.

use std::collections::BTreeMap;

use kvfleet_protocol::{
    Message, NetworkCommand, NetworkEvent, NodeId, Role, RuleSync, TrafficRules,
};

use super::Outputs;

/// One connection to a scheduler, which may be this one.
#[derive(Default)]
struct Peer {
    is_listed: bool,
    /// The peer's latest round, and the revision of the rules with which this scheduler has answered it.
    request: (u64, u64),
    /// The peer's latest round whose rules this scheduler has saved.
    saved_request: u64,
    /// The latest round of this scheduler that the peer has answered, and that it has saved.
    answered_round: u64,
    saved_round: u64,
    /// The last message's `round`, `answered_round` and `saved_round`.
    sent_rounds: [u64; 3],
}

#[derive(Default)]
pub(super) struct RuleReplica {
    peers: BTreeMap<NodeId, Peer>,
    /// With up to 1, every round is complete at once. A scheduler without a disk has 0.
    pub listed_count: usize,
    round: u64,
    /// Counts the changes of the rules.
    revision: u64,
    saved_revision: u64,
}

impl RuleReplica {
    /// Returns whether `event` was about a scheduler.
    pub fn observe_connection(&mut self, event: &NetworkEvent) -> bool {
        match event {
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            } if peer.role == Role::Scheduler => {
                let entry = Peer {
                    is_listed: scheduler_rank.is_some(),
                    ..Peer::default()
                };
                self.peers.insert(peer.id, entry);
                self.start_round();
                true
            }
            NetworkEvent::Disconnected(peer) => self.peers.remove(peer).is_some(),
            _ => false,
        }
    }

    pub fn has_peer(&self, id: NodeId) -> bool {
        self.peers.contains_key(&id)
    }

    /// The caller has merged the rules of `sync`.
    pub fn handle_sync(&mut self, sender: NodeId, sync: &RuleSync) {
        if let Some(peer) = self.peers.get_mut(&sender) {
            (peer.answered_round, peer.saved_round) = (sync.answered_round, sync.saved_round);
            if sync.round > peer.request.0 {
                peer.request = (sync.round, self.revision);
            }
        }
    }

    pub fn start_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    pub fn record_change(&mut self) {
        self.revision += 1;
        self.start_round();
    }

    /// Returns the revision of the present rules, unless they are saved.
    pub fn find_unsaved_revision(&self) -> Option<u64> {
        Some(self.revision).filter(|&revision| revision > self.saved_revision)
    }

    pub fn record_save(&mut self, revision: u64) {
        self.saved_revision = revision;
    }

    pub fn is_answered(&self, round: u64) -> bool {
        self.has_majority(|peer| peer.answered_round >= round)
    }

    pub fn is_saved(&self, round: u64) -> bool {
        self.has_majority(|peer| peer.saved_round >= round)
    }

    fn has_majority(&self, has_answered: impl Fn(&Peer) -> bool) -> bool {
        let peers = (self.peers.values()).filter(|peer| peer.is_listed && has_answered(peer));
        self.listed_count <= 1 || 2 * peers.count() > self.listed_count
    }

    /// Rounds start on the connections that this scheduler has dialed, and are answered on the others.
    pub fn send_syncs(&mut self, rules: &TrafficRules, outputs: &mut Outputs) {
        for (&id, peer) in &mut self.peers {
            if self.saved_revision >= peer.request.1 {
                peer.saved_request = peer.request.0;
            }
            let round = match peer.is_listed && self.listed_count > 1 {
                true => self.round,
                false => 0,
            };
            let rounds = [round, peer.request.0, peer.saved_request];
            if std::mem::replace(&mut peer.sent_rounds, rounds) != rounds {
                let sync = RuleSync {
                    rules: rules.clone(),
                    round,
                    answered_round: peer.request.0,
                    saved_round: peer.saved_request,
                };
                outputs.push_back(NetworkCommand::Send(id, Message::RuleSync(sync.into())));
            }
        }
    }
}
