//! A scheduler's copy of the log, and what of it is on its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use kvfleet_protocol::{
    CacheScope, ClusterState, DeletionLog, DirectoryStart, LogBounds, LogSegment, LogVersion,
    RosterEntry, StartReplacement, Timestamp, TrafficRules, WorkerId,
};
use kvfleet_store::{LogMetadata, LogWrite, SavedLog};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::witness::CleanStop;

/// A record outlives the retention time by at most one in this many parts of it.
const CHECKPOINT_COUNT: u32 = 16;
/// Spreads a truncation over ticks, so that it delays no decision here or on a follower.
const MAX_TRUNCATED_RECORDS_PER_TICK: u64 = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SchedulerMetadata {
    pub(super) state: ClusterState,
    accepted_version: LogVersion,
    /// `None` in a write that leaves them as they are.
    checkpoints: Option<VecDeque<LogVersion>>,
    /// The latest one, which later processes may have outdated.
    #[serde(default)]
    clean_stop: Option<CleanStop>,
    /// A copy, so that a backup of the log has all of a scheduler's state. Empty in most writes.
    #[serde(default, skip_serializing_if = "TrafficRules::is_empty")]
    traffic_rules: TrafficRules,
}

impl SchedulerMetadata {
    pub fn get_traffic_rules(&self) -> &TrafficRules {
        &self.traffic_rules
    }

    pub fn has_cluster(&self) -> bool {
        !self.state.origins.is_empty()
    }

    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }
}

/// Returns a key for the `losses` or `restarts` of a [`ClusterState`].
/// Equal evidence needs only one confirmation.
pub(super) fn compute_loss_key(evidence: impl Hash) -> u64 {
    FxBuildHasher.hash_one(evidence)
}

impl LogMetadata for SchedulerMetadata {
    fn apply_change(&mut self, change: &Self) -> bool {
        self.state.merge(&change.state);
        self.accepted_version.merge(&change.accepted_version);
        self.traffic_rules.merge_rules(&change.traffic_rules);
        if change.checkpoints.is_some() {
            self.checkpoints.clone_from(&change.checkpoints);
        }
        if change.clean_stop.is_some() {
            self.clean_stop.clone_from(&change.clean_stop);
        }
        true
    }
}

pub(super) struct LogStorage {
    /// Names this process in versions.
    issuer: u64,
    log: DeletionLog,
    state: ClusterState,
    /// The records that a majority has saved. Followers receive no others.
    accepted_version: LogVersion,
    /// Counts the changes of `state`.
    revision: u64,
    /// The revision that last changed each roster entry.
    entry_revisions: BTreeMap<WorkerId, u64>,
    /// The same pairs, in the order of the revisions.
    changed_entries: BTreeSet<(u64, WorkerId)>,
    /// Values of `accepted_version` at equal intervals of running time, the oldest first.
    checkpoints: VecDeque<LogVersion>,
    /// The records to drop: those that have expired here, and those that a follower has dropped.
    truncation_target: LogVersion,
    checkpoint_interval: Duration,
    next_checkpoint_at: Timestamp,
    written_bounds: LogBounds,
    written_revision: u64,
    has_new_checkpoint: bool,
    /// The one on the disk at the start.
    clean_stop: Option<CleanStop>,
    /// The rules for the next write.
    new_traffic_rules: TrafficRules,
    /// The last write that was taken has rules.
    has_taken_rules: bool,
    is_dirty: bool,
}

impl LogStorage {
    pub fn new(
        issuer: u64,
        now: Timestamp,
        retention: Duration,
        saved: SavedLog<SchedulerMetadata>,
    ) -> Self {
        let SavedLog { log, metadata } = saved;
        let checkpoint_interval = retention / CHECKPOINT_COUNT;
        Self {
            issuer,
            written_bounds: log.get_bounds().clone(),
            log,
            accepted_version: metadata.accepted_version,
            revision: 1,
            clean_stop: metadata.clean_stop,
            entry_revisions: metadata.state.roster.keys().map(|&id| (id, 1)).collect(),
            changed_entries: metadata.state.roster.keys().map(|&id| (1, id)).collect(),
            state: metadata.state,
            checkpoints: metadata.checkpoints.unwrap_or_default(),
            truncation_target: LogVersion::default(),
            checkpoint_interval,
            next_checkpoint_at: now + checkpoint_interval,
            written_revision: 1,
            has_new_checkpoint: false,
            new_traffic_rules: TrafficRules::default(),
            has_taken_rules: false,
            is_dirty: false,
        }
    }

    pub fn get_issuer(&self) -> u64 {
        self.issuer
    }

    pub fn get_log(&self) -> &DeletionLog {
        &self.log
    }

    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_accepted_version(&self) -> &LogVersion {
        &self.accepted_version
    }

    /// Returns whether there are changes that no write has taken.
    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    pub fn get_clean_stop(&self) -> Option<&CleanStop> {
        self.clean_stop.as_ref()
    }

    pub fn add_traffic_rules(&mut self, rules: &TrafficRules) {
        self.is_dirty |= self.new_traffic_rules.merge_rules(rules);
    }

    /// `is_writing` says that the last write that was taken is not durable yet.
    pub fn has_unsaved_rules(&self, is_writing: bool) -> bool {
        !self.new_traffic_rules.is_empty() || (self.has_taken_rules && is_writing)
    }

    pub fn append_record(&mut self, scope: CacheScope) {
        self.log.append(self.issuer, scope);
        self.is_dirty = true;
    }

    pub fn merge_segments(&mut self, segments: &[LogSegment]) {
        let previous_bounds = self.log.get_bounds().clone();
        for segment in segments {
            self.log.merge(segment);
        }
        self.is_dirty |= previous_bounds != *self.log.get_bounds();
        self.accepted_version.merge(&self.log.get_bounds().start);
    }

    /// `version` must be within the log.
    pub fn accept_records(&mut self, version: &LogVersion) {
        self.is_dirty |= !self.accepted_version.includes(version);
        self.accepted_version.merge(version);
    }

    pub fn merge_state(&mut self, change: &ClusterState) {
        if let Some(changed_ids) = self.state.merge(change) {
            self.revision += 1;
            for id in changed_ids {
                if let Some(old_revision) = self.entry_revisions.remove(&id) {
                    self.changed_entries.remove(&(old_revision, id));
                }
                if self.state.roster.contains_key(&id) {
                    self.entry_revisions.insert(id, self.revision);
                    self.changed_entries.insert((self.revision, id));
                }
            }
            self.is_dirty = true;
        }
    }

    pub fn merge_roster_entry(&mut self, id: WorkerId, entry: RosterEntry) {
        let previous = self.state.roster.get(&id);
        let entry = entry.compute_union(previous);
        if previous != Some(&entry) {
            if entry.is_member() && !previous.is_some_and(RosterEntry::is_member) {
                self.raise_roster_version();
            }
            self.merge_state(&ClusterState {
                roster: [(id, entry)].into(),
                ..ClusterState::default()
            });
        }
    }

    fn raise_roster_version(&mut self) {
        let mut change = ClusterState::default();
        let index = self.state.roster_version.get_index(self.issuer) + 1;
        change.roster_version.raise_index(self.issuer, index);
        self.merge_state(&change);
    }

    /// Removes the entry of `start`. The start that replaces it must join in the same write.
    pub fn replace_start(&mut self, start: DirectoryStart) {
        let previous = (self.state.roster.get(&start.id)).and_then(|entry| entry.replacement);
        if previous.is_none_or(|previous| previous.revision < start.revision) {
            let mut entry = RosterEntry::new("".into(), 0);
            entry.replacement = Some(StartReplacement {
                revision: start.revision,
                join_count: self.state.roster_version.count_records(),
            });
            self.merge_roster_entry(start.id, entry);
        }
    }

    pub fn remove_from_roster(&mut self, id: WorkerId) {
        if let Some(entry) = self.state.roster.get(&id) {
            let entry = RosterEntry::new(entry.name.clone(), entry.generation | 1);
            self.merge_roster_entry(id, entry);
        }
    }

    pub fn record_loss(&mut self, loss: u64, is_confirmed: bool) {
        self.merge_state(&ClusterState {
            losses: [(loss, is_confirmed)].into(),
            ..ClusterState::default()
        });
    }

    pub fn record_restarts(&mut self, keys: impl IntoIterator<Item = u64>, is_confirmed: bool) {
        self.merge_state(&ClusterState {
            restarts: keys.into_iter().map(|key| (key, is_confirmed)).collect(),
            ..ClusterState::default()
        });
    }

    /// Returns a part of the state that has all changes after `revision`.
    pub fn get_state_change(&self, revision: u64) -> ClusterState {
        if revision == self.revision {
            return ClusterState::default();
        }
        let changes = self.changed_entries.range((revision + 1, WorkerId(0))..);
        ClusterState {
            roster: changes
                .map(|(_, id)| (*id, self.state.roster[id].clone()))
                .collect(),
            ..self.state.copy_without_roster()
        }
    }

    /// Has [`Self::truncate_log`] drop the records before `start`. A salt's epoch depends on the
    /// retained records, so a restored log must drop those that its followers have dropped.
    pub fn request_truncation(&mut self, start: &LogVersion) {
        self.truncation_target.merge(start);
    }

    /// Drops the requested records, and those that were accepted over a retention time ago.
    pub fn truncate_log(&mut self, now: Timestamp) {
        if now >= self.next_checkpoint_at {
            self.next_checkpoint_at = now + self.checkpoint_interval;
            if self.log.count_retained_records() > 0 {
                if self.checkpoints.len() > CHECKPOINT_COUNT as usize {
                    self.checkpoints.pop_front();
                }
                self.checkpoints.push_back(self.accepted_version.clone());
                (self.has_new_checkpoint, self.is_dirty) = (true, true);
            }
        }
        if self.checkpoints.len() > CHECKPOINT_COUNT as usize {
            self.truncation_target.merge(&self.checkpoints[0]);
        }
        if !(self.log.get_bounds().start).includes(&self.truncation_target) {
            let retained_count = self.log.count_retained_records();
            (self.log).truncate(&self.truncation_target, MAX_TRUNCATED_RECORDS_PER_TICK);
            self.accepted_version.merge(&self.log.get_bounds().start);
            self.is_dirty |= retained_count != self.log.count_retained_records();
        }
    }

    pub fn take_write(&mut self, clean_stop: Option<CleanStop>) -> LogWrite<SchedulerMetadata> {
        let has_new_checkpoint = std::mem::take(&mut self.has_new_checkpoint);
        self.has_taken_rules = !self.new_traffic_rules.is_empty();
        let metadata = SchedulerMetadata {
            traffic_rules: std::mem::take(&mut self.new_traffic_rules),
            state: self.get_state_change(self.written_revision),
            accepted_version: self.accepted_version.clone(),
            checkpoints: has_new_checkpoint.then(|| self.checkpoints.clone()),
            clean_stop,
        };
        let write = LogWrite::new(&self.log, &self.written_bounds, metadata);
        self.written_bounds = self.log.get_bounds().clone();
        (self.written_revision, self.is_dirty) = (self.revision, false);
        write
    }
}
