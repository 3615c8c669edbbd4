//! Replicates the log among the schedulers, without a leader. journal/deletion-log.md has the proof.
//!
//! A peer answers a *round* once it has saved all that this scheduler had at the round's start, and
//! has sent all that it has itself. So a round that a recovered majority has answered both writes this
//! log to a majority and reads everything that was accepted before it began.
//! A process is *recovered* once it has all that earlier processes of its name have saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kvfleet_protocol::{
    ClusterState, DeletionMessage, LogBatch, LogBounds, LogMembership, LogVersion, NetworkCommand,
    NodeId, NodeInfo, ReplicaProgress, ReplicaSync, SchedulerNames,
};
use kvfleet_store::LogWrite;

use super::storage::{LogStorage, SchedulerMetadata, compute_loss_key};
use super::witness::{CleanStop, PeerIncarnations};

/// The rounds of one scheduler, on their way through this one's disk.
#[derive(Clone, Copy, Default)]
struct RoundProgress {
    requested: u64,
    saving: u64,
    saved: u64,
}

/// One connection to another scheduler. Two that list each other have two.
#[derive(Default)]
struct Peer {
    name: Arc<str>,
    incarnation: u64,
    /// The records that the peer has or has been sent. `None` before its first message.
    bounds: Option<LogBounds>,
    progress: ReplicaProgress,
    rounds: RoundProgress,
    sent_revision: u64,
    sent_progress: Option<ReplicaProgress>,
    /// It has been sent a full batch in this tick.
    is_throttled: bool,
    /// In this tick, it has been sent a message for a change of the state alone. Further changes wait
    /// for the next message, or a fleet that restarts would cost dozens of messages for each worker.
    has_sent_state_change: bool,
}

pub(super) struct Replica {
    pub storage: LogStorage,
    name: Arc<str>,
    incarnation: u64,
    /// Without a disk there are no peers, and every round is complete at once.
    has_disk: bool,
    peers: BTreeMap<NodeId, Peer>,
    /// The witness of a stop without connections: the recovered peer that has answered last.
    disconnected_peer: Option<Peer>,
    /// The connected schedulers of the configured list, this one included.
    listed_peers: BTreeMap<NodeId, Arc<str>>,
    listed_count: usize,
    /// Exceeds `listed_count` while several listed addresses lead to one scheduler.
    address_count: usize,
    is_recovered: bool,
    /// This process has the log of a recovered same-name process, so its own disk does not matter.
    has_inherited_log: bool,
    incarnations: PeerIncarnations,
    /// The peers' processes that have sent a message since this scheduler's last same-name peer left.
    witnessed_processes: BTreeSet<(Arc<str>, u64)>,
    is_writing: bool,
    is_round_requested: bool,
    rounds: RoundProgress,
    /// The log at the start of the latest round.
    round_version: LogVersion,
    /// The roster at the start of the latest round.
    round_roster_version: LogVersion,
    accepted_roster_version: LogVersion,
    completed_round: u64,
    /// A round that waits for the answers of all members, and the log at its start.
    replication_round: (u64, LogVersion),
    /// The records that every member has saved.
    replicated_version: LogVersion,
    /// The rounds that have started and completed under the present memberships.
    stable_round_count: u32,
    /// A revision of the state, and a round that writes it.
    state_round: (u64, u64),
    /// The round that saves the log which this process has created, or 0.
    creation_round: u64,
}

impl Replica {
    pub fn new(storage: LogStorage, name: Arc<str>, incarnation: u64, has_disk: bool) -> Self {
        Self {
            storage,
            name,
            incarnation,
            has_disk,
            peers: BTreeMap::new(),
            disconnected_peer: None,
            listed_peers: BTreeMap::new(),
            listed_count: 0,
            address_count: 0,
            is_recovered: false,
            has_inherited_log: false,
            incarnations: PeerIncarnations::default(),
            witnessed_processes: BTreeSet::new(),
            is_writing: false,
            is_round_requested: true,
            rounds: RoundProgress::default(),
            round_version: LogVersion::default(),
            round_roster_version: LogVersion::default(),
            accepted_roster_version: LogVersion::default(),
            completed_round: 0,
            replication_round: (0, LogVersion::default()),
            replicated_version: LogVersion::default(),
            stable_round_count: 0,
            state_round: (0, 0),
            creation_round: 0,
        }
    }

    pub fn has_disk(&self) -> bool {
        self.has_disk
    }

    pub fn get_accepted_roster_version(&self) -> &LogVersion {
        &self.accepted_roster_version
    }

    pub fn get_replicated_version(&self) -> &LogVersion {
        &self.replicated_version
    }

    /// Returns whether this scheduler's list is too short to be a majority of `scheduler_count`.
    pub fn is_listed_minority(&self, scheduler_count: usize) -> bool {
        self.has_disk && (1..=scheduler_count / 2).contains(&self.listed_count)
    }

    pub fn set_listed_count(&mut self, listed_count: usize) {
        self.listed_count = listed_count;
    }

    pub fn set_address_count(&mut self, address_count: usize) {
        self.address_count = address_count;
    }

    pub fn add_peer(&mut self, info: &NodeInfo, is_listed: bool) {
        let name: Arc<str> = info.name.as_str().into();
        let is_self = name == self.name && info.incarnation == self.incarnation;
        if !self.has_disk {
            return;
        }
        // A same-name process is this member at its old or new address. It needs the log, but is no listed peer.
        if is_listed && (is_self || name != self.name) {
            self.listed_peers.insert(info.id, name.clone());
        }
        if !is_self {
            (self.incarnations).record_connection(name.clone(), info.incarnation);
            if name == self.name {
                self.witnessed_processes.clear();
            }
            let peer = Peer {
                name,
                incarnation: info.incarnation,
                ..Peer::default()
            };
            self.peers.insert(info.id, peer);
            // The answers so far may include one of this peer's last process, whose disk is gone.
            self.restart_round();
        }
    }

    pub fn remove_peer(&mut self, id: NodeId) {
        let peer = (self.peers.remove(&id))
            .filter(|peer| peer.progress.is_recovered && peer.name != self.name);
        let candidates = self.disconnected_peer.take().into_iter().chain(peer);
        self.disconnected_peer = candidates.max_by_key(|peer| peer.progress.answered_round);
        self.listed_peers.remove(&id);
    }

    /// A same-name process without a connection may still run while the list has an address for it.
    fn has_same_name_peer_left(&self) -> bool {
        self.incarnations.has_name(&self.name)
            && self.peers.values().all(|peer| peer.name != self.name)
            && (self.get_only_membership())
                .is_some_and(|entry| entry.names.len() == self.listed_count)
    }

    pub fn handle_sync(&mut self, sender: NodeId, sync: &ReplicaSync) {
        let has_same_name_peer_left = self.has_same_name_peer_left();
        let Some(peer) = self.peers.get_mut(&sender) else {
            return;
        };
        if has_same_name_peer_left {
            (self.witnessed_processes).insert((peer.name.clone(), peer.incarnation));
        }
        peer.bounds.get_or_insert_default().merge(&sync.bounds);
        self.storage.merge_segments(&sync.segments);
        if let Some(progress) = &sync.progress {
            (peer.progress, peer.rounds.requested) = (progress.clone(), progress.round);
            self.storage.accept_records(&progress.accepted_version);
            self.has_inherited_log |= progress.is_recovered && peer.name == self.name;
            self.replicated_version.merge(&progress.replicated_version);
            (self.accepted_roster_version).merge(&progress.accepted_roster_version);
        }
        self.merge_state(&sync.state);
    }

    /// Returns the number of a round that starts after this call.
    pub fn request_round(&mut self) -> u64 {
        self.is_round_requested = true;
        self.rounds.requested + 1
    }

    pub fn get_latest_round(&self) -> u64 {
        self.rounds.requested
    }

    pub fn is_complete(&self, round: u64) -> bool {
        self.completed_round >= round
    }

    /// Returns whether a majority has saved the present state, and starts to save it otherwise.
    pub fn poll_state_saved(&mut self) -> bool {
        if self.state_round.0 != self.storage.get_revision() {
            self.state_round = (self.storage.get_revision(), self.request_round());
        }
        self.is_complete(self.state_round.1)
    }

    /// Returns the members that have not answered `round`. With 0, those that are not connected.
    pub fn list_missing_members(&self, round: u64) -> Vec<String> {
        let memberships = self.storage.get_state().memberships.iter();
        let names = SchedulerNames::from_iter(memberships.flat_map(|entry| entry.names.clone()));
        let missing = (names.iter()).filter(|name| self.find_answer(name, round).is_none());
        missing.map(ToString::to_string).collect()
    }

    /// Returns why no round can complete, if none can.
    pub fn describe_obstacle(&self) -> Option<String> {
        if !self.has_disk {
            return Some("a scheduler runs without --data-dir".to_owned());
        }
        if self.is_recovered && self.has_majorities(0) {
            return None;
        }
        let missing_names = self.list_missing_members(1).join(", ");
        Some(match (missing_names.is_empty(), self.is_recovered) {
            (false, _) if self.find_agreed_names().is_some() => format!(
                "the new list of schedulers needs the logs of {missing_names}; if those are lost, \
                 run `kvfleet confirm-roster`"
            ),
            (false, true) => {
                format!("too few schedulers are ready; no answer from {missing_names}")
            }
            (false, false) => {
                format!("a restarted scheduler waits for the logs of {missing_names}")
            }
            (true, _) => "the schedulers have not exchanged their logs; all must run, each with \
                          --data-dir, a name of its own and the same list of schedulers"
                .to_owned(),
        })
    }

    /// Makes the listed schedulers the members without a majority of the old ones, whose disks an
    /// operator has declared lost. Does nothing until all listed ones have sent their logs.
    pub fn force_membership(&mut self) {
        let Some(names) = self.find_agreed_names() else {
            return;
        };
        let state = self.storage.get_state();
        if state.memberships.iter().any(|entry| entry.names != names) {
            self.merge_memberships([state.create_membership(names)]);
        }
    }

    /// Creates the log if no listed scheduler has one. Only the first by name does, so that they
    /// do not create several.
    pub fn create_cluster(&mut self) {
        let origin = self.storage.get_issuer();
        if self.storage.get_state().origins.is_empty()
            && let Some(names) = self.find_agreed_names()
            && names.first() == Some(&self.name)
        {
            tracing::info!(?names, "creating the deletion log");
            self.merge_state(&ClusterState {
                origins: [origin].into(),
                losses: [(ClusterState::get_creation_key(origin), false)].into(),
                memberships: [self.storage.get_state().create_membership(names)].into(),
                ..ClusterState::default()
            });
            self.creation_round = self.rounds.requested;
        }
    }

    pub fn poll_write(&mut self) -> Option<LogWrite<SchedulerMetadata>> {
        if self.is_writing || !self.has_disk || !self.storage.is_dirty() {
            return None;
        }
        self.is_writing = true;
        self.update_rounds(|rounds| rounds.saving = rounds.requested);
        Some(self.storage.take_write(None))
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    pub fn take_final_write(&mut self) -> Option<LogWrite<SchedulerMetadata>> {
        let membership = (self.get_only_membership()).filter(|entry| {
            self.is_recovered && !self.is_writing && entry.names.contains(&self.name)
        })?;
        let is_member =
            |peer: &&Peer| peer.name != self.name && membership.names.contains(&peer.name);
        // The connection of a dead peer can stay open, but its answers fall behind.
        let witness = (self.peers.values().filter(is_member))
            .max_by_key(|peer| (peer.progress.is_recovered, peer.progress.answered_round))
            .or(self.disconnected_peer.as_ref().filter(is_member))?;
        let clean_stop = CleanStop {
            incarnation: self.incarnation,
            membership: membership.clone(),
            witness_name: witness.name.clone(),
            witness_incarnation: witness.incarnation,
        };
        self.is_writing = true;
        Some(self.storage.take_write(Some(clean_stop)))
    }

    pub fn finish_write(&mut self) {
        self.is_writing = false;
        self.update_rounds(|rounds| rounds.saved = rounds.saving);
    }

    pub fn handle_tick(&mut self) {
        for peer in self.peers.values_mut() {
            (peer.is_throttled, peer.has_sent_state_change) = (false, false);
        }
        self.change_membership();
        // The issuer of a record may have failed before it could accept it.
        if self.storage.get_accepted_version() != self.storage.get_log().get_version() {
            self.request_round();
        }
    }

    /// Starts and completes rounds.
    pub fn advance_rounds(&mut self) {
        loop {
            if self.is_round_requested && self.is_complete(self.rounds.requested) {
                self.start_round();
            }
            if !self.is_writing && !self.storage.is_dirty() {
                self.update_rounds(|rounds| rounds.saved = rounds.requested);
            }
            if !self.complete_round() {
                break;
            }
        }
    }

    /// Rounds can follow each other faster than the slowest member answers, so this waits for one
    /// round at a time.
    pub fn advance_replication(&mut self) {
        while self.is_recovered && !self.replicated_version.includes(&self.round_version) {
            let (round, version) = &self.replication_round;
            let mut memberships = self.storage.get_state().memberships.iter();
            if !memberships.all(|entry| self.have_all_answered(&entry.names, *round)) {
                return;
            }
            self.replicated_version.merge(version);
            self.replication_round = (self.rounds.requested, self.round_version.clone());
        }
    }

    fn update_rounds(&mut self, update: impl Fn(&mut RoundProgress)) {
        let peer_rounds = self.peers.values_mut().map(|peer| &mut peer.rounds);
        peer_rounds.chain([&mut self.rounds]).for_each(update);
    }

    fn start_round(&mut self) {
        self.is_round_requested = false;
        self.rounds.requested += 1;
        self.round_version = self.storage.get_log().get_version().clone();
        self.round_roster_version = self.storage.get_state().roster_version.clone();
    }

    /// Discards the answers to the open round, if there is one.
    fn restart_round(&mut self) {
        if !self.is_complete(self.rounds.requested) {
            self.start_round();
        }
    }

    fn complete_round(&mut self) -> bool {
        let round = self.rounds.requested;
        if self.is_complete(round) {
            return false;
        }
        self.is_recovered = self.is_recovered || self.is_clean_stop_witnessed(round);
        if !self.is_recovered && self.can_recover(round) {
            self.record_majority_restart(round);
            self.is_recovered = true;
        }
        if self.has_disk && !(self.is_recovered && self.has_majorities(round)) {
            return false;
        }
        self.completed_round = round;
        self.stable_round_count = self.stable_round_count.saturating_add(1);
        self.storage.accept_records(&self.round_version);
        (self.accepted_roster_version).merge(&self.round_roster_version);
        true
    }

    /// Records the members that are not recovered in `round`, if they are a majority. Each may have an
    /// old disk, and a write may have reached only those.
    fn record_majority_restart(&mut self, round: u64) {
        // A peer's other connection may still have its progress from before it was recovered.
        let peers = (self.peers.values())
            .filter(|peer| peer.name != self.name && peer.progress.answered_round >= round)
            .filter(|peer| self.find_answer(&peer.name, round) == Some(false));
        let incarnations: BTreeMap<_, _> = peers
            .map(|peer| (&peer.name, peer.incarnation))
            .chain((!self.has_inherited_log).then_some((&self.name, self.incarnation)))
            .collect();
        let mut memberships = self.storage.get_state().memberships.iter();
        if memberships.any(|LogMembership { names, .. }| {
            2 * names
                .iter()
                .filter(|name| incarnations.contains_key(name))
                .count()
                > names.len()
        }) {
            tracing::info!(names = ?incarnations.keys(), "most schedulers have started at once");
            (self.storage).record_restarts(incarnations.into_iter().map(compute_loss_key), false);
        }
    }

    /// Returns whether the scheduler is recovered, if it has answered `round`.
    fn find_answer(&self, name: &str, round: u64) -> Option<bool> {
        if name == &*self.name {
            // Either of two processes with one name may be the one that stays.
            let mut same_name_peers = self.peers.values().filter(|peer| peer.name == self.name);
            let is_saved = self.rounds.saved >= round
                && same_name_peers.all(|peer| peer.progress.answered_round >= round);
            return is_saved.then_some(self.is_recovered);
        }
        (self.peers.values())
            .filter(|peer| &*peer.name == name && peer.progress.answered_round >= round)
            .map(|peer| peer.progress.is_recovered)
            .max()
    }

    fn have_all_answered(&self, names: &SchedulerNames, round: u64) -> bool {
        (names.iter()).all(|name| self.find_answer(name, round).is_some())
    }

    fn has_majority(&self, names: &SchedulerNames, round: u64) -> bool {
        let recovered = (names.iter()).filter(|name| self.find_answer(name, round) == Some(true));
        2 * recovered.count() > names.len()
    }

    fn has_majorities(&self, round: u64) -> bool {
        let mut memberships = self.storage.get_state().memberships.iter();
        memberships.all(|membership| self.has_majority(&membership.names, round))
    }

    /// This scheduler's disk may be old, so only all members together are sure to have what it has
    /// once saved. The membership on that disk may be old too, which the listed schedulers reveal.
    fn can_recover(&self, round: u64) -> bool {
        let memberships = &self.storage.get_state().memberships;
        !memberships.is_empty()
            && (self.find_listed_names()).is_some_and(|names| self.have_all_answered(&names, round))
            && memberships.iter().all(|LogMembership { names, .. }| {
                !names.contains(&self.name) && self.has_majority(names, round)
                    || self.have_all_answered(names, round)
            })
    }

    /// See [`super::witness`]. The majority would reveal a change of the members.
    fn is_clean_stop_witnessed(&self, round: u64) -> bool {
        let Some(stop) = self.storage.get_clean_stop() else {
            return false;
        };
        let names = &stop.membership.names;
        let recovered_peers =
            (names.iter()).filter(|name| self.find_answer(name, round) == Some(true));
        self.get_only_membership() == Some(&stop.membership)
            && 2 * (recovered_peers.count() + 1) > names.len()
            && self.peers.values().any(|peer| {
                (&peer.name, peer.incarnation) == (&stop.witness_name, stop.witness_incarnation)
                    && peer.progress.previous_incarnation == Some(stop.incarnation)
            })
    }

    fn get_only_membership(&self) -> Option<&LogMembership> {
        let memberships = &self.storage.get_state().memberships;
        memberships.first().filter(|_| memberships.len() == 1)
    }

    fn find_listed_names(&self) -> Option<SchedulerNames> {
        let names: SchedulerNames = self.listed_peers.values().cloned().collect();
        // A duplicate may be a member's stale DNS record, so it never justifies a removal.
        let mut memberships = self.storage.get_state().memberships.iter();
        let may_hide_member = self.listed_count < self.address_count
            && memberships.any(|entry| !entry.names.is_subset(&names));
        (!names.is_empty() && names.len() == self.listed_count && !may_hide_member).then_some(names)
    }

    /// Returns the listed schedulers if they include this one, all have that list, and all have
    /// sent their logs.
    fn find_agreed_names(&self) -> Option<SchedulerNames> {
        let names = self.find_listed_names()?;
        let mut peers = (self.listed_peers.keys()).filter_map(|id| self.peers.get(id));
        // A recovered scheduler's rounds follow each other faster than its slowest peer answers.
        let round = if self.is_recovered {
            1
        } else {
            self.rounds.requested
        };
        let is_agreed = names.contains(&self.name)
            && peers.all(|peer| peer.progress.listed_names.as_ref() == Some(&names))
            && self.have_all_answered(&names, round);
        is_agreed.then_some(names)
    }

    /// A change takes two rounds. The first tells the old majority and reads its records, and the
    /// second writes those to the new majority.
    fn change_membership(&mut self) {
        let state = self.storage.get_state();
        let Some(last) = state.memberships.last().filter(|_| self.is_recovered) else {
            return;
        };
        if let Some(names) = self
            .find_agreed_names()
            .filter(|names| *names != last.names && self.is_listed_by_majorities(names))
            // New members that are not recovered yet would count as restarted ones.
            .filter(|names| self.has_majority(names, 1))
        {
            tracing::info!(?names, "changing the members of the deletion log");
            let mut memberships = state.memberships.clone();
            memberships.insert(state.create_membership(names));
            self.merge_memberships(memberships);
        } else if state.memberships.len() > 1 {
            if self.stable_round_count >= 2 {
                self.merge_memberships([last.clone()]);
            }
            self.request_round();
        }
    }

    /// Without this condition, one scheduler that lists only itself would remove all others.
    fn is_listed_by_majorities(&self, names: &SchedulerNames) -> bool {
        let has_list = |name: &&Arc<str>| {
            names.contains(*name)
                || self.peers.values().any(|peer| {
                    peer.name == **name && peer.progress.listed_names.as_ref() == Some(names)
                })
        };
        let mut memberships = self.storage.get_state().memberships.iter();
        memberships.all(|entry| 2 * entry.names.iter().filter(has_list).count() > entry.names.len())
    }

    fn merge_memberships(&mut self, memberships: impl IntoIterator<Item = LogMembership>) {
        self.merge_state(&ClusterState {
            memberships: memberships.into_iter().collect(),
            ..ClusterState::default()
        });
    }

    fn merge_state(&mut self, change: &ClusterState) {
        let previous = self.storage.get_state().memberships.clone();
        self.storage.merge_state(change);
        if previous != self.storage.get_state().memberships {
            self.stable_round_count = 0;
            self.start_round();
        }
    }

    /// Sends each peer what is new.
    pub fn send_syncs(&mut self, outputs: &mut VecDeque<NetworkCommand>) {
        // A peer would keep an unsaved log beyond a crash, and the next process would create another.
        if self.rounds.saved < self.creation_round {
            return;
        }
        let (listed_names, storage) = (self.find_listed_names(), &self.storage);
        let log = storage.get_log();
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.is_throttled) {
            let (mut segments, mut progress) = (Vec::new(), None);
            if let Some(bounds) = &mut peer.bounds {
                segments = log.list_segments(bounds, log.get_version(), LogBatch::MAX_RECORDS);
                bounds.advance(&segments);
                peer.is_throttled = !bounds.end.includes(log.get_version());
                progress = (!peer.is_throttled).then(|| ReplicaProgress {
                    round: self.rounds.requested,
                    answered_round: peer.rounds.saved,
                    is_recovered: self.is_recovered,
                    accepted_version: storage.get_accepted_version().clone(),
                    replicated_version: self.replicated_version.clone(),
                    accepted_roster_version: self.accepted_roster_version.clone(),
                    // A same-name process may have answered other processes in this one's place.
                    previous_incarnation: (self.incarnations)
                        .find_predecessor(&peer.name, peer.incarnation)
                        .filter(|&incarnation| {
                            !self.incarnations.has_name(&self.name)
                                || (self.witnessed_processes)
                                    .contains(&(peer.name.clone(), incarnation))
                        }),
                    listed_names: listed_names.clone(),
                });
            }
            if !segments.is_empty()
                || progress != peer.sent_progress
                || peer.sent_revision != storage.get_revision()
                    && !std::mem::replace(&mut peer.has_sent_state_change, true)
            {
                let revision = std::mem::replace(&mut peer.sent_revision, storage.get_revision());
                peer.sent_progress.clone_from(&progress);
                let sync = ReplicaSync {
                    state: storage.get_state_change(revision),
                    bounds: log.get_bounds().clone(),
                    segments,
                    progress,
                };
                outputs.push_back(DeletionMessage::Sync(sync).into_command(id));
            }
        }
    }
}
