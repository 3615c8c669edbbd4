//! Sends the accepted records to workers and gateways, verifies each new connection, and keeps the
//! workers on the roster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    ClusterId, ClusterState, DataDirectory, DeletionMessage, FollowerState, LogBatch, LogBounds,
    LogView, NetworkCommand, NodeId, NodeInfo, RosterEntry, Timestamp, WorkerId, WorkerLogState,
};

use super::follower::{Follower, Verification};
use super::replica::Replica;
use super::storage::{LogStorage, compute_loss_key};

/// The pause between two pushes to all followers is this long for each, which bounds the messages
/// that a stream of deletions costs.
const PUSH_INTERVAL_PER_FOLLOWER: Duration = Duration::from_micros(250);
const MIN_PUSH_INTERVAL: Duration = Duration::from_millis(100);
/// How long one worker may take to send records. Asking one at a time keeps a fleet with equal
/// logs from sending them all.
const PULL_TIMEOUT: Duration = Duration::from_millis(500);
/// The records that all followers together get in one tick, give or take a batch.
const MAX_RECORDS_PER_TICK: usize = 1 << 17;
/// Removes a roster entry of release 0.2.0. No directory that joins later has a higher generation.
const CONVERTED_GENERATION: u32 = u32::MAX / 2;

/// The lost directories of one name for which no roster entry has been found.
#[derive(Default)]
struct LostDirectoryCounts {
    with_id: usize,
    without_id: usize,
}

#[derive(Default)]
pub(super) struct Followers {
    followers: BTreeMap<NodeId, Follower>,
    /// The followers whose verification waits for a round, with that round.
    round_waits: BTreeSet<(u64, NodeId)>,
    pulled_ids: VecDeque<NodeId>,
    next_pull_at: Timestamp,
    deferred_ids: BTreeSet<NodeId>,
    /// Includes each follower with records that this scheduler does not know as accepted.
    ahead_ids: BTreeSet<NodeId>,
    /// The followers whose next batch does not wait for the next push to all.
    due_ids: VecDeque<NodeId>,
    sent_record_count: usize,
    next_push_at: Timestamp,
    /// A follower has asked for a batch since the last push to all.
    has_new_request: bool,
    pushed_bounds: LogBounds,
    pushed_join_count: u64,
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

    /// Returns whether a follower has a record that `view` lacks.
    pub fn is_any_ahead_of(&self, view: LogView<'_>) -> bool {
        (self
            .ahead_ids
            .iter()
            .filter_map(|id| self.followers.get(id)))
        .any(|follower| follower.is_ahead_of(view.cluster, view.log.get_version()))
    }

    /// Yields the connected workers that have not left the roster.
    pub fn iter_members<'a>(
        &'a self,
        state: &'a ClusterState,
    ) -> impl Iterator<Item = (NodeId, &'a Follower)> {
        self.iter().filter(|(_, follower)| {
            follower.get_worker_id().is_some() && !follower.has_left_roster(state)
        })
    }

    /// Returns the roster's members other than those of [`Self::iter_members`].
    pub fn list_absent_members(&self, state: &ClusterState) -> BTreeSet<WorkerId> {
        let entries = state.roster.iter();
        let members = entries.filter_map(|(&id, entry)| entry.is_member().then_some(id));
        let mut ids = BTreeSet::from_iter(members);
        for id in (self.iter_members(state)).flat_map(|(_, follower)| follower.iter_roster_ids()) {
            ids.remove(&id);
        }
        ids
    }

    /// Yields the name and the id of each lost directory that a connected worker has opened, and
    /// whose current start the roster lacks.
    pub fn iter_unlisted_starts<'a>(
        &'a self,
        state: &'a ClusterState,
    ) -> impl Iterator<Item = (&'a Arc<str>, WorkerId)> {
        (self.iter_members(state))
            .flat_map(|(_, follower)| follower.iter_lost_ids().map(|id| (&follower.name, id)))
            .filter(|&(name, id)| (state.roster.get(&id)).is_none_or(|entry| entry.name != *name))
    }

    /// Yields a connected worker's name for each of its lost directories that the roster has no entry
    /// for, as after the loss of the log. Where the worker could not read an id, an absent member of
    /// its name stands for the directory, or an entry of [`iter_declaration_ids`].
    pub fn iter_unlisted_directories<'a>(
        &'a self,
        state: &'a ClusterState,
    ) -> impl Iterator<Item = &'a Arc<str>> {
        let mut lost_counts = BTreeMap::<_, LostDirectoryCounts>::new();
        for (_, follower) in self.iter_members(state) {
            if let Some(count @ 1..) =
                (follower.get_worker_state()).map(|state| state.lost_directory_count)
            {
                lost_counts.entry(&follower.name).or_default().without_id +=
                    (count as usize).saturating_sub(follower.iter_lost_ids().count());
            }
        }
        if !lost_counts.is_empty() {
            for (name, _) in self.iter_unlisted_starts(state) {
                lost_counts.entry(name).or_default().with_id += 1;
            }
            let known_ids = BTreeSet::from_iter(self.followers.values().flat_map(|follower| {
                let has_lost_directory = lost_counts.contains_key(&follower.name);
                let earlier_ids = (follower.earlier_ids.iter()).filter(move |_| has_lost_directory);
                (follower.iter_roster_ids().chain(earlier_ids.copied()))
                    .chain(follower.iter_lost_ids())
            }));
            for (id, entry) in &state.roster {
                if let Some(counts) = lost_counts.get_mut(&entry.name)
                    && entry.is_member()
                    && !known_ids.contains(id)
                {
                    // It may be an earlier start, and keeps deletions pending.
                    let count = match counts.with_id > 0 {
                        true => &mut counts.with_id,
                        false => &mut counts.without_id,
                    };
                    *count = count.saturating_sub(1);
                }
            }
        }
        (lost_counts.into_iter()).flat_map(|(name, counts)| {
            let declared_ids = iter_declaration_ids(name, state).take(counts.without_id);
            let declared_count = declared_ids
                .filter(|id| state.roster.contains_key(id))
                .count();
            std::iter::repeat_n(name, counts.with_id + counts.without_id - declared_count)
        })
    }

    pub fn add_follower(&mut self, info: &NodeInfo) {
        self.followers.insert(info.id, Follower::new(info));
    }

    pub fn remove_follower(&mut self, id: NodeId, storage: &mut LogStorage) {
        self.set_verification(id, None);
        if let Some(follower) = self.followers.remove(&id) {
            follower.save_start_revision(storage);
            follower.save_confirmed_count(storage);
        }
    }

    pub fn handle_state(&mut self, sender: NodeId, state: &FollowerState, replica: &mut Replica) {
        let Some(follower) = self.followers.get_mut(&sender) else {
            return;
        };
        let mut state = state.clone();
        if let Some(worker) = &mut state.worker {
            if (follower.get_worker_state()).is_some_and(|previous| {
                previous.lost_directory_count != worker.lost_directory_count
            }) {
                // For the lost directory, this is a disconnection.
                follower.save_start_revision(&mut replica.storage);
                follower.save_confirmed_count(&mut replica.storage);
            }
            adopt_released_roster(&follower.name, worker, &mut replica.storage);
            for start in std::mem::take(&mut worker.earlier_starts) {
                follower.earlier_ids.push(start.id);
                replica.storage.replace_start(start);
            }
        }
        if state.cluster == replica.storage.get_state().get_cluster_id() {
            replica.storage.request_truncation(&state.bounds.start);
        }
        let previous = follower.state.take();
        state.requests_batch |= previous.as_ref().is_some_and(|state| state.requests_batch);
        let (log, cluster_state) = (replica.storage.get_log(), replica.storage.get_state());
        let has_unverified_log = previous.as_ref().is_some_and(|previous| {
            // A worker that changes to this cluster may have had its log on a minority of its drives.
            let is_ahead = previous.cluster.is_some()
                && !(log.get_version().includes(&state.bounds.end)
                    && cluster_state.roster_version.includes(&state.roster_version));
            previous.cluster != state.cluster
                && (state.cluster != cluster_state.get_cluster_id() || is_ahead)
        });
        follower.state = Some(state);
        self.ahead_ids.insert(sender);
        // A same-name process usually replaces a dead process. This state shows that both run.
        let has_name_conflict = std::mem::take(&mut follower.has_later_name_conflict);
        follower.update_address_id(sender, has_name_conflict, replica.storage.get_state());
        let joined_name =
            (previous.is_none() && follower.has_no_directory()).then(|| follower.name.clone());
        follower.update_roster(&mut replica.storage);
        if !follower.is_verifiable(replica) {
            let verification = follower.continue_unverified_pull(replica);
            if verification != follower.verification {
                self.set_verification(sender, verification);
            }
        } else if previous.is_none() || has_unverified_log {
            self.start_verification(sender, replica);
        } else if !follower.is_verified || follower.is_behind {
            self.due_ids.push_back(sender);
        }
        self.has_new_request = true;
        if let Some(name) = joined_name {
            for (&id, follower) in &mut self.followers {
                if id != sender && follower.name == name {
                    follower.has_later_name_conflict = true;
                    follower.request_state();
                    self.due_ids.push_back(id);
                }
            }
        }
    }

    /// Asks the worker for its state. An order in a paused worker's socket would take effect after
    /// the command has failed, so only an answer on this connection releases it.
    pub fn request_decommission(&mut self, id: NodeId) {
        if let Some(follower) = self.followers.get_mut(&id) {
            follower.is_decommission_requested = true;
            follower.request_state();
            self.due_ids.push_back(id);
        }
    }

    pub fn take_decommission_request(&mut self, id: NodeId) -> bool {
        (self.followers.get_mut(&id))
            .is_some_and(|follower| std::mem::take(&mut follower.is_decommission_requested))
    }

    pub fn save_confirmed_count(&self, id: NodeId, storage: &mut LogStorage) {
        if let Some(follower) = self.followers.get(&id) {
            follower.save_confirmed_count(storage);
        }
    }

    pub fn save_start_revisions(&self, storage: &mut LogStorage) {
        (self.followers.values()).for_each(|follower| follower.save_start_revision(storage));
    }

    pub fn handle_records(&mut self, sender: NodeId, batch: &LogBatch, replica: &mut Replica) {
        if self.pulled_ids.contains(&sender) {
            replica.storage.merge_segments(&batch.segments);
            if !replica.has_disk() {
                // No verification follows, whose round would accept the records.
                replica.request_round();
            }
            self.next_pull_at = Timestamp::ZERO;
        }
    }

    pub fn handle_tick(&mut self, replica: &mut Replica) {
        self.sent_record_count = 0;
        let cluster = replica.storage.get_state().get_cluster_id();
        self.ahead_ids.retain(|id| {
            (self.followers.get(id)).is_some_and(|follower| {
                follower.is_ahead_of(cluster, replica.storage.get_accepted_version())
            })
        });
        if self.checked_revision != replica.storage.get_revision() {
            self.update_roster(&mut replica.storage);
            self.checked_revision = replica.storage.get_revision();
        }
        let deferred_ids = self.deferred_ids.iter().copied();
        for id in Vec::from_iter(deferred_ids.filter(|id| !self.is_deferred(id, replica))) {
            self.start_verification(id, replica);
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
                _ if !follower.can_join(replica) => Verification::Deferred,
                Some(Verification::Writing { .. }) if follower.is_awaiting_conversion(replica) => {
                    Verification::Deferred
                }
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
            let verification = match follower {
                None => continue,
                Some(entry) if entry.is_verifiable(replica) => {
                    Some(entry.continue_verification(replica))
                }
                Some(entry) => entry.continue_unverified_pull(replica),
            };
            self.set_verification(id, verification);
            if verification == Some(Verification::Pulling) {
                self.next_pull_at = now + PULL_TIMEOUT;
                let bounds = replica.storage.get_log().get_bounds().clone();
                outputs.push_back(DeletionMessage::Pull(bounds).into_command(id));
            }
        }
    }

    pub fn send_batches(
        &mut self,
        now: Timestamp,
        replica: &Replica,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        let storage = &replica.storage;
        if now >= self.next_push_at && self.due_ids.is_empty() {
            let bounds = LogBounds {
                start: storage.get_log().get_bounds().start.clone(),
                end: storage.get_accepted_version().clone(),
            };
            let join_count = replica.get_accepted_roster_version().count_records();
            let has_new_join =
                std::mem::replace(&mut self.pushed_join_count, join_count) != join_count;
            if std::mem::take(&mut self.has_new_request)
                || has_new_join
                || bounds != self.pushed_bounds
            {
                let interval = PUSH_INTERVAL_PER_FOLLOWER * self.followers.len() as u32;
                self.next_push_at = now + interval.max(MIN_PUSH_INTERVAL);
                self.pushed_bounds = bounds;
                self.due_ids.extend(self.followers.keys());
            }
        }
        while self.sent_record_count < MAX_RECORDS_PER_TICK
            && let Some(id) = self.due_ids.pop_front()
        {
            let Some(follower) = self.followers.get_mut(&id) else {
                continue;
            };
            if let Some(generation) = follower.take_replacement(storage.get_state()) {
                outputs.push_back(DeletionMessage::Replaced(generation).into_command(id));
            }
            if let Some(batch) = follower.take_batch(replica) {
                self.sent_record_count += batch.count_records();
                outputs.push_back(DeletionMessage::Records(batch).into_command(id));
            }
        }
    }

    /// Verifies a decommissioned worker again, which tells it the generation to remove.
    pub fn repeat_verification(&mut self, id: NodeId, replica: &mut Replica) {
        if let Some(follower) = self.followers.get_mut(&id)
            && follower.is_verified
        {
            follower.is_removal_requested = true;
            self.start_verification(id, replica);
        }
    }

    /// After a restore, a gateway can relay a lost record to verified workers, and stop before
    /// a scheduler has pulled it.
    pub fn reverify_workers_with_lost_records(&mut self, replica: &mut Replica) {
        let ids = (self.followers.iter_mut()).filter_map(|(&id, follower)| {
            follower.check_lost_records(&replica.storage).then_some(id)
        });
        for id in Vec::from_iter(ids) {
            self.start_verification(id, replica);
        }
    }

    /// Returns whether the follower's verification cannot finish yet.
    fn is_deferred(&self, id: &NodeId, replica: &Replica) -> bool {
        let follower = &self.followers[id];
        !follower.can_join(replica) || follower.is_awaiting_conversion(replica)
    }

    fn start_verification(&mut self, id: NodeId, replica: &mut Replica) {
        if let Some(follower) = self.followers.get_mut(&id)
            && let Some(FollowerState {
                cluster,
                bounds,
                roster_version,
                ..
            }) = &follower.state
        {
            follower.position_before_read = (*cluster, bounds.end.clone(), roster_version.clone());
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
        follower.is_removal_requested &=
            !matches!(verification, Some(Verification::Finished { .. }));
        self.due_ids.push_back(id);
        self.deferred_ids.remove(&id);
        if let Some(round) = verification.and_then(Verification::get_round) {
            self.round_waits.insert((round, id));
        } else if verification == Some(Verification::Pulling) {
            self.pulled_ids.push_back(id);
        } else if verification == Some(Verification::Deferred) {
            self.deferred_ids.insert(id);
        }
    }

    /// Restores the entries of connected workers that were declared absent. Removes the entry of
    /// a worker without a directory once one with a directory has joined under its name.
    fn update_roster(&mut self, storage: &mut LogStorage) {
        for (&id, follower) in &mut self.followers {
            follower.update_address_id(id, false, storage.get_state());
            if !follower.is_decommissioned() && follower.has_left_roster(storage.get_state()) {
                // The worker may have announced its exit to the other schedulers only, so only a
                // new state restores its entry.
                follower.request_state();
                self.due_ids.push_back(id);
            } else if follower.find_replacement(storage.get_state()).is_some() {
                self.due_ids.push_back(id);
            } else {
                follower.update_roster(storage);
            }
        }
        let mut replaced_ids = BTreeSet::new();
        for (_, follower) in self.iter_members(storage.get_state()) {
            let name_id = WorkerId::from_name(&follower.name);
            let entry = storage.get_state().roster.get(&name_id);
            if entry.is_some_and(RosterEntry::is_member) {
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

/// Yields the ids of the entries which say that an operator has erased lost directories of the worker
/// `name`. They change with each possible rollback of the roster, after which a directory without an
/// id may be one that has joined since the declaration. All schedulers compute the same ids.
pub(super) fn iter_declaration_ids(
    name: &str,
    state: &ClusterState,
) -> impl Iterator<Item = WorkerId> + use<> {
    let rollback_keys = Vec::from_iter(state.losses.keys().chain(state.restarts.keys()));
    let prefix = format!("{name} lost directory {}", compute_loss_key(rollback_keys));
    (0..).map(move |index| WorkerId::from_name(&format!("{prefix} {index}")))
}

/// Adds the roster of release 0.2.0 that the worker `name` brings, which has only names. A worker
/// with a converted directory or with none replaces the entry of its name. An empty directory
/// replaces none, because the old one may still hold blocks.
fn adopt_released_roster(name: &Arc<str>, worker: &mut WorkerLogState, storage: &mut LogStorage) {
    let mut generations = std::mem::take(&mut worker.released_roster);
    if worker.is_converted || worker.directory == DataDirectory::Absent {
        generations.push((name.clone(), CONVERTED_GENERATION));
    }
    for (name, generation) in generations {
        let id = WorkerId::from_released_name(&name);
        storage.merge_roster_entry(id, RosterEntry::new(name, generation));
    }
}
