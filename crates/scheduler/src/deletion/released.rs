//! Workers and directories of release 0.2.0, which kept deletions and the roster only on workers.
//!
//! Any one of those directories may have the only copy of an accepted deletion.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kvfleet_protocol::{
    ClusterId, ClusterState, DataDirectory, DeletionMessage, LogBatch, LogVersion, NetworkCommand,
    NodeId, ReleasedRecord, ReleasedSegment, RosterEntry, WorkerId, WorkerLogState,
};

use super::replica::Replica;
use super::storage::LogStorage;

/// Removes a roster entry of release 0.2.0. No directory that joins later has a higher generation.
const REPLACED_GENERATION: u32 = u32::MAX / 2;
/// A worker of that release saves no cluster id, so it gets a *cluster record*: the removal from
/// its roster of a name that consists of this prefix and the id. No node waits for a removed name.
const CLUSTER_RECORD_PREFIX: &str = "deletion log ";
/// All logs use this issuer, so a directory keeps the cluster record of the first one.
const CLUSTER_RECORD_ISSUER: u64 = u64::MAX;

#[derive(Default)]
struct ReleasedWorker {
    version: LogVersion,
    /// It has been sent a complete batch, after which it reports its blocks and gets work.
    is_admitted: bool,
    /// The id in the cluster record of its last batch.
    sent_cluster: Option<ClusterId>,
}

/// The connected workers that still run that release. They cannot apply this log.
#[derive(Default)]
pub(super) struct ReleasedWorkers {
    workers: BTreeMap<NodeId, ReleasedWorker>,
    /// The records that any such worker has had.
    known_version: LogVersion,
    /// The names of all that have been connected.
    seen_names: BTreeSet<Arc<str>>,
    /// One of them has brought its roster. That of a stopped worker lacks those that joined later.
    has_current_roster: bool,
    /// The result of the last [`Self::check_conversion`].
    pub is_awaiting_conversion: bool,
}

impl ReleasedWorkers {
    pub fn set_version(&mut self, id: NodeId, name: &Arc<str>, version: &LogVersion) {
        self.seen_names.insert(name.clone());
        let worker = self.workers.entry(id).or_default();
        worker.version.merge(version);
        // A worker needs no cluster record to be admitted.
        worker.version.raise_index(CLUSTER_RECORD_ISSUER, 1);
        self.known_version.merge(version);
    }

    pub fn record_roster_source(&mut self, name: &str) {
        self.has_current_roster |= self.seen_names.contains(name);
    }

    pub fn is_conversion_complete(&self) -> bool {
        self.has_current_roster && !self.is_awaiting_conversion
    }

    pub fn remove_worker(&mut self, id: NodeId) {
        self.workers.remove(&id);
    }

    /// Admits the workers that have every known deletion, and disconnects those that no longer do.
    pub fn admit_current_workers(
        &mut self,
        replica: &Replica,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        let storage = &replica.storage;
        // Before the first round has completed, a crash can discard the id.
        let cluster = (storage.get_state().get_cluster_id()).filter(|_| replica.is_complete(1));
        for (&id, worker) in &mut self.workers {
            let is_current = worker.version.includes(&self.known_version)
                && worker.version.includes(storage.get_log().get_version());
            match (
                std::mem::replace(&mut worker.is_admitted, is_current),
                is_current,
            ) {
                (was_admitted, true) if !was_admitted || worker.sent_cluster != cluster => {
                    worker.sent_cluster = cluster;
                    let batch = LogBatch {
                        is_complete: true,
                        released_segments: Vec::from_iter(cluster.map(create_cluster_record)),
                        ..LogBatch::default()
                    };
                    outputs.push_back(DeletionMessage::Records(batch).into_command(id));
                }
                (true, false) => outputs.push_back(NetworkCommand::Reset(id)),
                _ => {}
            }
        }
    }

    /// Finds out whether an unconverted directory may still bring deletions. An operator who
    /// confirms the roster gives up on those of the absent ones.
    pub fn check_conversion(&mut self, replica: &Replica) {
        let state = replica.storage.get_state();
        self.is_awaiting_conversion = match replica.has_disk() {
            true => state.is_roster_unconfirmed() && iter_unconverted_names(state).next().is_some(),
            false => !self.workers.is_empty(),
        };
    }
}

fn create_cluster_record(ClusterId(id): ClusterId) -> ReleasedSegment {
    ReleasedSegment {
        issuer: CLUSTER_RECORD_ISSUER,
        first_index: 0,
        records: vec![ReleasedRecord::Roster {
            worker_name: format!("{CLUSTER_RECORD_PREFIX}{id}").into(),
            generation: 1,
        }],
    }
}

/// Removes the cluster record from the roster that `worker` brings, and returns its id.
pub(super) fn take_cluster_record(worker: &mut WorkerLogState) -> Option<ClusterId> {
    let parse_id = |name: &str| name.strip_prefix(CLUSTER_RECORD_PREFIX)?.parse().ok();
    let mut entries = worker.released_roster.iter().enumerate();
    let (index, id) = entries.find_map(|(index, (name, _))| Some((index, parse_id(name)?)))?;
    worker.released_roster.remove(index);
    Some(ClusterId(id))
}

/// Yields the members that are known only by their names in release 0.2.0.
pub(super) fn iter_unconverted_names(state: &ClusterState) -> impl Iterator<Item = &str> {
    (state.roster.iter())
        .filter(|&(&id, entry)| {
            entry.is_member() && id == WorkerId::from_released_name(&entry.name)
        })
        .map(|(_, entry)| &*entry.name)
}

/// Adds the roster that the worker `name` brings. That roster does not say which workers had a
/// directory, so a worker without one replaces its namesake. An empty directory replaces none,
/// because the old one may still hold blocks.
pub(super) fn adopt_released_roster(
    name: &Arc<str>,
    worker: &mut WorkerLogState,
    storage: &mut LogStorage,
) {
    for (name, generation) in std::mem::take(&mut worker.released_roster) {
        let id = WorkerId::from_released_name(&name);
        storage.merge_roster_entry(id, RosterEntry::new(name, generation));
    }
    if worker.directory == DataDirectory::Absent {
        replace_released_entry(name, storage);
    }
}

/// Removes the entry of release 0.2.0 for `name`, and returns whether that has changed the roster.
pub(super) fn replace_released_entry(name: &Arc<str>, storage: &mut LogStorage) -> bool {
    let (id, revision) = (WorkerId::from_released_name(name), storage.get_revision());
    storage.merge_roster_entry(id, RosterEntry::new(name.clone(), REPLACED_GENERATION));
    // After a downgrade, the entry has a higher generation.
    storage.remove_from_roster(id);
    storage.get_revision() != revision
}
