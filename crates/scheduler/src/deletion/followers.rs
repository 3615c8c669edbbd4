//! Sends the accepted records to workers and gateways, verifies each new connection, and keeps the
//! workers on the roster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    ClusterId, ClusterState, DataDirectory, DeletionMessage, FollowerState, LogBatch, LogBounds,
    NetworkCommand, NodeId, NodeInfo, RosterEntry, Timestamp, WorkerId, WorkerLogState,
};

use super::follower::{Follower, Verification};
use super::replica::Replica;
use super::storage::LogStorage;

/// The pause between two pushes to all followers is this long for each, which bounds the messages
/// that a stream of deletions costs.
const PUSH_INTERVAL_PER_FOLLOWER: Duration = Duration::from_micros(250);
const MIN_PUSH_INTERVAL: Duration = Duration::from_millis(100);
/// How long one worker may take to send records. Asking one at a time keeps a fleet with equal
/// logs of release 0.2.0 from sending them all.
const PULL_TIMEOUT: Duration = Duration::from_millis(500);
/// The records that all followers together get in one tick, give or take a batch.
const MAX_RECORDS_PER_TICK: usize = 1 << 17;
/// Removes a roster entry of release 0.2.0. No directory that joins later has a higher generation.
const REPLACED_GENERATION: u32 = u32::MAX / 2;

#[derive(Default)]
pub(super) struct Followers {
    followers: BTreeMap<NodeId, Follower>,
    /// The followers whose verification waits for a round, with that round.
    round_waits: BTreeSet<(u64, NodeId)>,
    pulled_ids: VecDeque<NodeId>,
    next_pull_at: Timestamp,
    /// The followers whose next batch does not wait for the next push to all.
    due_ids: VecDeque<NodeId>,
    sent_record_count: usize,
    next_push_at: Timestamp,
    /// A follower has asked for a batch since the last push to all.
    has_new_request: bool,
    pushed_bounds: LogBounds,
    checked_revision: u64,
    checked_cluster: Option<ClusterId>,
}

impl Followers {
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Follower)> {
        self.followers.iter().map(|(&id, follower)| (id, follower))
    }

    pub fn get_state(&self, id: NodeId) -> Option<&FollowerState> {
        self.followers.get(&id)?.state.as_ref()
    }

    pub fn add_follower(&mut self, info: &NodeInfo) {
        self.followers.insert(info.id, Follower::new(info));
    }

    pub fn remove_follower(&mut self, id: NodeId, storage: &mut LogStorage) {
        self.set_verification(id, None);
        if let Some(follower) = self.followers.remove(&id) {
            follower.save_confirmed_count(storage);
        }
    }

    pub fn handle_state(
        &mut self,
        sender: NodeId,
        state: &FollowerState,
        replica: &mut Replica,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        let Some(follower) = self.followers.get_mut(&sender) else {
            return;
        };
        let mut state = state.clone();
        if let Some(worker) = &mut state.worker {
            adopt_released_roster(&follower.name, worker, &mut replica.storage);
        }
        let previous = follower.state.take();
        state.requests_batch |= previous.as_ref().is_some_and(|state| state.requests_batch);
        // A scheduler without a disk knows nothing of what a durable log has accepted.
        let can_verify = replica.has_disk() || state.cluster.is_none();
        let has_left_cluster = (previous.as_ref())
            .is_some_and(|previous| previous.cluster != state.cluster)
            && state.cluster != replica.storage.get_state().get_cluster_id();
        follower.state = Some(state);
        follower.update_roster(&mut replica.storage);
        if follower.is_previous_release() {
            // Such a worker reports only after a complete batch.
            let batch = LogBatch {
                is_complete: true,
                ..LogBatch::default()
            };
            outputs.push_back(DeletionMessage::Records(batch).into_command(sender));
        } else if !can_verify {
            self.set_verification(sender, None);
        } else if previous.is_none() || has_left_cluster {
            self.start_verification(sender, replica);
        } else if !follower.is_verified || follower.is_behind {
            self.due_ids.push_back(sender);
        }
        self.has_new_request = true;
    }

    pub fn save_confirmed_count(&self, id: NodeId, storage: &mut LogStorage) {
        if let Some(follower) = self.followers.get(&id) {
            follower.save_confirmed_count(storage);
        }
    }

    pub fn handle_records(&mut self, sender: NodeId, batch: &LogBatch, replica: &mut Replica) {
        if self.pulled_ids.contains(&sender) {
            replica.storage.merge_segments(&batch.segments);
            self.next_pull_at = Timestamp::ZERO;
        }
    }

    pub fn handle_tick(&mut self, replica: &mut Replica) {
        self.sent_record_count = 0;
        if self.checked_revision != replica.storage.get_revision() {
            self.update_roster(&mut replica.storage);
            self.checked_revision = replica.storage.get_revision();
        }
    }

    /// Continues the verifications that can go on.
    pub fn advance_verifications(
        &mut self,
        now: Timestamp,
        replica: &mut Replica,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        let cluster = replica.storage.get_state().get_cluster_id();
        if std::mem::replace(&mut self.checked_cluster, cluster) != cluster {
            let verified = (self.iter()).filter(|(_, follower)| follower.verification.is_some());
            for id in Vec::from_iter(verified.map(|(id, _)| id)) {
                self.start_verification(id, replica);
            }
        }
        while let Some(&(round, id)) = self.round_waits.first()
            && replica.is_complete(round)
        {
            let follower = &self.followers[&id];
            let verification = match follower.verification {
                Some(Verification::Writing { generation, .. }) => {
                    Verification::Finished { generation }
                }
                _ => follower.continue_verification(replica),
            };
            self.set_verification(id, Some(verification));
        }
        while now >= self.next_pull_at
            && let Some(id) = self.pulled_ids.pop_front()
        {
            let follower = self.followers.get(&id);
            let follower =
                follower.filter(|entry| entry.verification == Some(Verification::Pulling));
            let Some(verification) = follower.map(|entry| entry.continue_verification(replica))
            else {
                continue;
            };
            self.set_verification(id, Some(verification));
            if verification == Verification::Pulling {
                self.next_pull_at = now + PULL_TIMEOUT;
                let bounds = replica.storage.get_log().get_bounds().clone();
                outputs.push_back(DeletionMessage::Pull(bounds).into_command(id));
            }
        }
    }

    pub fn send_batches(
        &mut self,
        now: Timestamp,
        storage: &LogStorage,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        if now >= self.next_push_at && self.due_ids.is_empty() {
            let bounds = LogBounds {
                start: storage.get_log().get_bounds().start.clone(),
                end: storage.get_accepted_version().clone(),
            };
            if std::mem::take(&mut self.has_new_request) || bounds != self.pushed_bounds {
                let interval = PUSH_INTERVAL_PER_FOLLOWER * self.followers.len() as u32;
                self.next_push_at = now + interval.max(MIN_PUSH_INTERVAL);
                self.pushed_bounds = bounds;
                self.due_ids.extend(self.followers.keys());
            }
        }
        while self.sent_record_count < MAX_RECORDS_PER_TICK
            && let Some(id) = self.due_ids.pop_front()
        {
            let follower = self.followers.get_mut(&id);
            if let Some(batch) = follower.and_then(|follower| follower.take_batch(storage)) {
                self.sent_record_count += batch.count_records();
                outputs.push_back(DeletionMessage::Records(batch).into_command(id));
            }
        }
    }

    /// Verifies a decommissioned worker again, which tells it the generation to remove.
    pub fn repeat_verification(&mut self, id: NodeId, replica: &mut Replica) {
        if self
            .followers
            .get(&id)
            .is_some_and(|entry| entry.is_verified)
        {
            self.start_verification(id, replica);
        }
    }

    fn start_verification(&mut self, id: NodeId, replica: &mut Replica) {
        if let Some(follower) = self.followers.get_mut(&id)
            && let Some(FollowerState {
                cluster,
                bounds: Some(bounds),
                ..
            }) = &follower.state
        {
            follower.position_before_read = (*cluster, bounds.end.clone());
        }
        let round = replica.request_round();
        self.set_verification(id, Some(Verification::Reading { round }));
    }

    fn set_verification(&mut self, id: NodeId, verification: Option<Verification>) {
        let Some(follower) = self.followers.get_mut(&id) else {
            return;
        };
        if let Some(round) = follower.verification.and_then(Verification::get_round) {
            self.round_waits.remove(&(round, id));
        }
        (follower.verification, follower.is_verified) = (verification, false);
        self.due_ids.push_back(id);
        if let Some(round) = verification.and_then(Verification::get_round) {
            self.round_waits.insert((round, id));
        } else if verification == Some(Verification::Pulling) {
            self.pulled_ids.push_back(id);
        }
    }

    /// Restores the entries of connected workers that were declared absent. Removes the entry of
    /// a worker without a directory once one with a directory has joined under its name.
    fn update_roster(&self, storage: &mut LogStorage) {
        let mut replaced_ids = BTreeSet::new();
        for follower in self.followers.values() {
            follower.update_roster(storage);
            let name_id = WorkerId::from_name(&follower.name);
            let entry = storage.get_state().roster.get(&name_id);
            if follower.get_worker_id().is_some() && entry.is_some_and(RosterEntry::is_member) {
                replaced_ids.insert(name_id);
            }
        }
        for id in self.followers.values().filter_map(Follower::get_worker_id) {
            replaced_ids.remove(&id);
        }
        replaced_ids
            .into_iter()
            .for_each(|id| storage.remove_from_roster(id));
    }
}

/// Adds the roster of release 0.2.0 that the worker `name` brings, and removes the entry that it
/// replaces. An empty directory replaces none, because the old one may still hold blocks. That
/// roster does not say which workers had a directory, so a worker without one replaces its namesake.
fn adopt_released_roster(name: &Arc<str>, worker: &mut WorkerLogState, storage: &mut LogStorage) {
    let generations = std::mem::take(&mut worker.released_roster);
    if !generations.is_empty() {
        let entries = (generations.into_iter()).map(|(name, generation)| {
            (
                WorkerId::from_released_name(&name),
                RosterEntry::new(name, generation),
            )
        });
        storage.merge_state(&ClusterState {
            roster: entries.collect(),
            ..ClusterState::default()
        });
    }
    if worker.is_converted || worker.directory == DataDirectory::Absent {
        let id = WorkerId::from_released_name(name);
        storage.merge_roster_entry(id, RosterEntry::new(name.clone(), REPLACED_GENERATION));
        // After a downgrade, the entry has a higher generation.
        storage.remove_from_roster(id);
    }
}
