//! One connected worker or gateway: what it has of the log, and the stages of its verification.

use std::sync::Arc;

use kvfleet_protocol::{
    ClusterId, ClusterState, DataDirectory, FollowerState, LogBatch, LogBounds, LogVersion, NodeId,
    NodeInfo, RosterEntry, WorkerId, WorkerLogState,
};

use super::replica::Replica;
use super::storage::{LogStorage, compute_loss_key};

/// A join raises a roster entry's generation to a multiple of this. The generations up to the next
/// multiple are for restoring the entry while the same process is connected. Only the process's own
/// decommissioning sets the last of them.
const GENERATIONS_PER_JOIN: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verification {
    /// Waits for a round that reads what was accepted before the follower connected.
    Reading {
        round: u64,
    },
    /// The follower has records that the log lacks.
    Pulling,
    /// Waits for a round that writes what was read, and the worker's roster entry.
    Writing {
        round: u64,
        generation: u32,
    },
    /// Waits for matching lists of schedulers, for a replaced worker's next revision, or for
    /// [`Follower::is_awaiting_conversion`] to end.
    Deferred,
    Finished {
        generation: u32,
    },
}

impl Verification {
    pub fn get_round(self) -> Option<u64> {
        match self {
            Self::Reading { round } | Self::Writing { round, .. } => Some(round),
            Self::Pulling | Self::Deferred | Self::Finished { .. } => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Follower {
    pub name: Arc<str>,
    is_worker: bool,
    /// See [`RosterEntry::departed_process`].
    process_hash: u64,
    /// A worker without a directory has joined under the same name since this one's last state.
    pub has_later_name_conflict: bool,
    /// Keeps two running workers without directories from sharing the roster entry of their name.
    address_id: Option<WorkerId>,
    /// The earlier starts of the directories with which the worker has connected.
    pub earlier_ids: Vec<WorkerId>,
    /// `None` before its first message.
    pub state: Option<FollowerState>,
    pub verification: Option<Verification>,
    /// Its cluster, version and roster version when the verification began. Later it may be ahead
    /// of the read.
    pub position_before_read: (Option<ClusterId>, LogVersion, LogVersion),
    /// It has been sent the last batch of its verification.
    pub is_verified: bool,
    /// Its last batch was not complete.
    pub is_behind: bool,
    /// The worker gets the order to decommission in reply to its next state.
    pub is_decommission_requested: bool,
    /// An operator waits for this decommissioned worker to remove its entry, whichever generation that has.
    pub is_removal_requested: bool,
    has_first_batch: bool,
    /// The revision in its last [`kvfleet_protocol::DeletionMessage::Replaced`].
    sent_replacement: Option<u64>,
    /// The joins in the roster version of its last batch.
    sent_join_count: u64,
    /// Its version at the last [`Self::check_lost_records`], if the log lacked a part of that.
    unmatched_version: Option<LogVersion>,
}

impl Follower {
    pub fn new(info: &NodeInfo) -> Self {
        Self {
            name: info.name.as_str().into(),
            is_worker: info.role.is_worker(),
            process_hash: compute_loss_key((info.id, info.incarnation)),
            ..Self::default()
        }
    }

    pub fn get_worker_state(&self) -> Option<&WorkerLogState> {
        self.state.as_ref()?.worker.as_ref()
    }

    /// Returns `None` for a gateway, and before a worker's first message.
    pub fn get_worker_id(&self) -> Option<WorkerId> {
        self.state.as_ref().filter(|_| self.is_worker)?;
        Some(match self.get_worker_state().map(|state| state.directory) {
            Some(DataDirectory::Open(id)) => id,
            _ => self
                .address_id
                .unwrap_or_else(|| WorkerId::from_name(&self.name)),
        })
    }

    /// Yields [`Self::get_worker_id`], and the ids of the worker's other directories.
    pub fn iter_roster_ids(&self) -> impl Iterator<Item = WorkerId> {
        let other_ids = self
            .get_worker_state()
            .into_iter()
            .flat_map(|state| &state.other_directories);
        self.get_worker_id().into_iter().chain(other_ids.copied())
    }

    fn iter_entries<'a>(
        &'a self,
        state: &'a ClusterState,
    ) -> impl Iterator<Item = &'a RosterEntry> {
        self.iter_roster_ids()
            .filter_map(|id| state.roster.get(&id))
    }

    pub fn has_no_directory(&self) -> bool {
        (self.get_worker_state()).is_some_and(|state| state.directory == DataDirectory::Absent)
    }

    /// Sets `address_id` if the worker runs beside a same-name process, or the roster says that it has.
    pub fn update_address_id(
        &mut self,
        address: NodeId,
        has_name_conflict: bool,
        state: &ClusterState,
    ) {
        if self.has_no_directory() && self.address_id.is_none() {
            let id = WorkerId::from_name(&format!("{} {address}", self.name));
            if has_name_conflict || state.roster.get(&id).is_some_and(RosterEntry::is_member) {
                self.address_id = Some(id);
            }
        }
    }

    pub fn is_decommissioned(&self) -> bool {
        (self.get_worker_state()).is_some_and(|state| state.is_decommissioned)
    }

    /// Returns whether the worker's blocks stay hidden until an operator confirms the roster. Release
    /// 0.2.0 kept deletions only on workers, so any of its directories may have the only copy of one.
    pub fn is_awaiting_conversion(&self, replica: &Replica) -> bool {
        (self.get_worker_state()).is_some_and(|state| state.is_converted)
            && (!replica.has_disk() || replica.storage.get_state().is_roster_unconfirmed())
    }

    /// Returns whether the worker has left the roster since it joined. Its connection may be a
    /// silent one of a process that has exited, so it says nothing about a later join.
    pub fn has_left_roster(&self, cluster_state: &ClusterState) -> bool {
        let is_removed = || {
            let cluster = cluster_state.get_cluster_id();
            let state = (self.state.as_ref()).filter(|state| state.cluster == cluster)?;
            let generation = state.worker.as_ref()?.verified_generation?;

            // A replaced worker counts while it is connected, because it may yet raise its revision.
            Some(self.iter_entries(cluster_state).any(|entry| {
                !entry.is_member() && !entry.is_replaced() && entry.generation > generation
            }))
        };
        self.is_decommissioned() || is_removed() == Some(true)
    }

    /// Returns the revision at which a later start has replaced this worker. Only a higher revision
    /// shows that it still runs, because any other state may be a delayed message.
    pub fn find_replacement(&self, state: &ClusterState) -> Option<u64> {
        let entries = self.iter_entries(state).filter(|entry| entry.is_replaced());
        entries
            .filter_map(|entry| Some(entry.replacement?.revision))
            .max()
    }

    /// Like [`Self::find_replacement`], but returns each revision once.
    pub fn take_replacement(&mut self, state: &ClusterState) -> Option<u64> {
        let revision = self.find_replacement(state)?;
        (self.sent_replacement.replace(revision) != Some(revision)).then_some(revision)
    }

    pub fn iter_lost_ids(&self) -> impl Iterator<Item = WorkerId> {
        (self.get_worker_state().into_iter())
            .flat_map(|state| &state.lost_starts)
            .map(|start| start.id)
    }

    pub fn save_start_revision(&self, storage: &mut LogStorage) {
        let start_revision = self
            .get_worker_state()
            .map_or(0, |state| state.start_revision);
        let lost_starts =
            (self.get_worker_state().into_iter()).flat_map(|state| &state.lost_starts);
        let revisions = (self.iter_roster_ids().map(|id| (id, start_revision)))
            .chain(lost_starts.map(|start| (start.id, start.revision)));
        for (id, start_revision) in revisions {
            if (storage.get_state().roster.get(&id))
                .is_some_and(|entry| entry.start_revision < start_revision)
            {
                let entry = RosterEntry {
                    start_revision,
                    ..RosterEntry::new(self.name.clone(), 0)
                };
                storage.merge_roster_entry(id, entry);
            }
        }
    }

    pub fn can_join(&self, replica: &Replica) -> bool {
        !self.has_conflicting_list(replica)
            && self.find_replacement(replica.storage.get_state()).is_none()
    }

    /// Returns whether the follower is outside this log's cluster, and lists so many schedulers that
    /// the others could keep a second log. It would then alternate between the two.
    pub fn has_conflicting_list(&self, replica: &Replica) -> bool {
        self.state.as_ref().is_some_and(|state| {
            replica.is_listed_minority(state.scheduler_count)
                && (state.cluster.is_none()
                    || state.cluster != replica.storage.get_state().get_cluster_id())
        })
    }

    /// Returns whether the log still lacks records that this verified worker had at the last call.
    pub fn check_lost_records(&mut self, storage: &LogStorage) -> bool {
        let is_missing = |version: &LogVersion| !storage.get_log().get_version().includes(version);
        let version = (self.state.as_ref())
            .filter(|state| self.is_worker && self.is_verified && state.cluster.is_some())
            .map(|state| &state.bounds.end)
            .filter(|version| is_missing(version));
        std::mem::replace(&mut self.unmatched_version, version.cloned())
            .is_some_and(|previous| self.is_verified && is_missing(&previous))
    }

    /// Returns whether the follower has records of `cluster`, or of any if that is `None`, beyond
    /// `version`.
    pub fn is_ahead_of(&self, cluster: Option<ClusterId>, version: &LogVersion) -> bool {
        self.state.as_ref().is_some_and(|state| {
            cluster
                .zip(state.cluster)
                .is_none_or(|(own, other)| own == other)
                && !version.includes(&state.bounds.end)
        })
    }

    /// Makes the next batch due even if it is empty, because the follower answers with its state.
    pub fn request_state(&mut self) {
        self.has_first_batch = false;
    }

    pub fn has_unusable_directory(&self) -> bool {
        (self.get_worker_state()).is_some_and(|state| state.directory == DataDirectory::Unusable)
    }

    /// Returns the records of `cluster` that a worker has confirmed or a gateway has received.
    pub fn get_confirmed_version(&self, cluster: Option<ClusterId>) -> Option<&LogVersion> {
        let state = (self.state.as_ref()).filter(|state| state.cluster == cluster)?;
        match &state.worker {
            Some(worker) => Some(&worker.confirmed_version),
            None => Some(&state.bounds.end),
        }
    }

    /// Returns the next batch, if the follower may be sent one and lacks anything.
    pub fn take_batch(&mut self, replica: &Replica) -> Option<LogBatch> {
        let storage = &replica.storage;
        let state = self.state.as_mut().filter(|state| state.requests_batch)?;
        let mut cluster = storage.get_state().get_cluster_id();
        let verified_generation = match self.verification {
            Some(Verification::Finished { generation }) => Some(generation),
            _ => None,
        };
        let version = storage.get_accepted_version();
        let empty_bounds = LogBounds::default();
        let known = match (state.cluster, verified_generation) {
            _ if state.cluster == cluster => &state.bounds,
            // Before the first record, the cluster's id may not be saved.
            (None, None) if version.count_records() == 0 => return None,
            // A worker joins the cluster only after the log has adopted what it brings. Until then
            // it needs the records for what it caches in DRAM.
            (None, None) if self.is_worker => {
                cluster = None;
                &state.bounds
            }
            (None, _) => &state.bounds,
            (Some(_), Some(_)) => &empty_bounds,
            (Some(_), None) => return None,
        };
        let segments = (storage.get_log()).list_segments(known, version, LogBatch::MAX_RECORDS);
        let join_count = replica.get_accepted_roster_version().count_records();
        let has_new_join = std::mem::replace(&mut self.sent_join_count, join_count) != join_count;
        let is_due = !std::mem::replace(&mut self.has_first_batch, true)
            || has_new_join
            || (verified_generation.is_some() && !self.is_verified);
        if segments.is_empty() && !is_due {
            return None;
        }
        let mut bounds = known.clone();
        bounds.advance(&segments);
        let is_complete = bounds.end.includes(version);
        self.is_verified |= is_complete && verified_generation.is_some();
        (self.is_behind, state.requests_batch) = (!is_complete, false);
        Some(LogBatch {
            cluster,
            segments,
            version: version.clone(),
            is_complete,
            verified_generation,
            roster_version: replica.get_accepted_roster_version().clone(),
        })
    }

    pub fn save_confirmed_count(&self, storage: &mut LogStorage) {
        let Some(version) = self.get_confirmed_version(storage.get_state().get_cluster_id()) else {
            return;
        };
        for id in self.iter_roster_ids() {
            let Some(entry) = storage.get_state().roster.get(&id) else {
                continue;
            };
            let entry = RosterEntry {
                confirmed_count: version.count_records(),
                confirmed_version: version.clone(),
                // A count of 0 needs no limit, and so no change of the entry.
                is_count_limited: version.count_records() > 0,
                ..entry.clone()
            };
            storage.merge_roster_entry(id, entry);
        }
    }

    /// Makes the roster say whether this worker may hold blocks.
    pub fn update_roster(&self, storage: &mut LogStorage) {
        self.iter_roster_ids()
            .for_each(|id| self.update_entry(id, storage));
    }

    fn update_entry(&self, id: WorkerId, storage: &mut LogStorage) {
        let entry = storage.get_state().roster.get(&id);
        let current_generation = entry.map_or(0, |entry| entry.generation);
        // Two processes without directories can share an id and a generation, so neither's removal is final.
        let final_generation = (self.get_worker_state())
            .filter(|state| matches!(state.directory, DataDirectory::Open(_)))
            .and_then(|state| state.verified_generation)
            .map(compute_last_generation);
        let generation = match self.get_worker_state() {
            // A scheduler that has a removal from a peer first can restore the entry, which this
            // undoes. It cannot undo the join of a later process on the same directory.
            Some(state) if state.is_decommissioned => final_generation.or_else(|| {
                let verified = state.verified_generation?;
                Some(current_generation.clamp(verified, compute_last_generation(verified)) | 1)
            }),
            // This state precedes the decommissioning, whose own state may never arrive here.
            _ if final_generation == Some(current_generation) || self.has_departed(entry) => None,
            _ if entry.is_some_and(RosterEntry::is_member) => None,
            _ if entry.is_some_and(RosterEntry::is_replaced) => {
                return self.save_start_revision(storage);
            }
            Some(state) if state.verified_generation.is_some() => {
                // An operator's next removal must not look final.
                let restored = (current_generation | 1).saturating_add(1);
                Some(match restored | 1 == compute_last_generation(restored) {
                    true => compute_next_generation(entry),
                    false => restored,
                })
            }
            _ => Some(compute_next_generation(entry)),
        };
        if let Some(generation) = generation {
            let has_left = self.has_no_directory() && self.is_decommissioned();
            let entry = RosterEntry {
                departed_process: has_left.then_some(self.process_hash),
                ..RosterEntry::new(self.name.clone(), generation)
            };
            storage.merge_roster_entry(id, entry);
        }
    }

    /// Returns whether this process has told any scheduler that it leaves.
    fn has_departed(&self, entry: Option<&RosterEntry>) -> bool {
        entry.is_some_and(|entry| entry.departed_process == Some(self.process_hash))
    }

    /// A scheduler without a disk knows nothing of what a durable log has accepted.
    pub fn is_verifiable(&self, replica: &Replica) -> bool {
        replica.has_disk() || (self.state.as_ref()).is_none_or(|state| state.cluster.is_none())
    }

    /// Returns the stage of a follower that is not verifiable. The scheduler still needs its records,
    /// because workers refuse a put whose scope has another epoch than their logs.
    pub fn continue_unverified_pull(&self, replica: &Replica) -> Option<Verification> {
        (self.is_ahead_of(None, replica.storage.get_log().get_version()))
            .then_some(Verification::Pulling)
    }

    /// Returns the stage that follows a completed read.
    pub fn continue_verification(&self, replica: &mut Replica) -> Verification {
        let storage = &mut replica.storage;
        let cluster = storage.get_state().get_cluster_id();
        let (own_cluster, own_version, own_roster_version) = &self.position_before_read;
        if *own_cluster == cluster
            && !storage
                .get_state()
                .roster_version
                .includes(own_roster_version)
        {
            tracing::warn!(node = ?self.name, "the deletion log has lost roster entries");
            storage.merge_state(&ClusterState {
                losses: [(compute_loss_key(own_roster_version), false)].into(),
                roster_version: own_roster_version.clone(),
                ..ClusterState::default()
            });
        }
        let outvoted_clusters =
            (self.get_worker_state().into_iter()).flat_map(|state| &state.outvoted_clusters);
        for &ClusterId(loss) in
            (own_cluster.iter().chain(outvoted_clusters)).filter(|&&id| Some(id) != cluster)
        {
            tracing::warn!(node = ?self.name, "a node has followed another deletion log");
            storage.record_loss(loss, false);
        }
        if own_cluster.is_none_or(|id| Some(id) == cluster)
            && !storage.get_log().get_version().includes(own_version)
        {
            if own_cluster.is_some() {
                tracing::warn!(node = ?self.name, "the deletion log has lost accepted records");
                storage.record_loss(own_version.count_records(), false);
            }
            return Verification::Pulling;
        }
        // A join gives all directories of a worker one generation.
        let entry = self
            .iter_entries(storage.get_state())
            .max_by_key(|entry| entry.generation);
        let mut generation = entry.map_or(0, |entry| entry.generation & !1);
        if (self.get_worker_state())
            .is_some_and(|state| state.verified_generation.is_none() && !state.is_decommissioned)
            && !self.has_departed(entry)
        {
            generation = compute_next_generation(entry);
            for id in self.iter_roster_ids() {
                storage.merge_roster_entry(id, RosterEntry::new(self.name.clone(), generation));
            }
        }
        if self.has_no_directory() && self.is_decommissioned() && !self.is_removal_requested {
            // The entry may be that of a later process under the same name, which this one must not remove.
            generation = (self.get_worker_state())
                .and_then(|state| state.verified_generation)
                .unwrap_or(0);
        }
        let round = replica.request_round();
        Verification::Writing { round, generation }
    }
}

/// Returns the generation of a worker that joins.
fn compute_next_generation(entry: Option<&RosterEntry>) -> u32 {
    entry.map_or(0, |entry| {
        compute_last_generation(entry.generation).saturating_add(1)
    })
}

/// Returns the last generation of the join that `generation` belongs to.
fn compute_last_generation(generation: u32) -> u32 {
    generation | (GENERATIONS_PER_JOIN - 1)
}
