//! Compares the workers' stores and disks with the answers that deletions got.
//!
//! It knows nothing of epochs: a deletion covers the documents of its scope that were
//! stored, and the requests that were admitted, before it was sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use kvfleet_gateway::requests::DeletionOutcome;
use kvfleet_protocol::{BlockKey, CacheScope, LogVersion, PlaceholderBlock, Role, Timestamp};

use super::Cluster;
use super::contents::{get_content_id, is_scope_covered, is_served, list_content_ids};
use super::drive_history::DetachedDrives;
use super::requests::Requests;
use super::restarts::SchedulerRestarts;
use super::restores::RevertedDeletions;
use crate::NodeIndex;
use crate::drives::Drive;
use crate::worker::SimulatedWorker;

/// The disks are checked at each 200, and this often for blocks that return.
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct DeletionCounts {
    pub fault_count: u64,
    /// The deletions that got a 200.
    pub complete_count: u64,
    /// The deletions that got a 202.
    pub pending_count: u64,
    /// The documents that those have covered.
    pub document_count: u64,
    pub completed_request_count: u64,
}

#[derive(Clone)]
pub(super) struct OpenDeletion {
    sent_at: Timestamp,
    pub keys: BTreeSet<BlockKey>,
    pub request_indices: BTreeSet<usize>,
    scope: CacheScope,
    /// The issuer and index of each record of `scope` that was first saved while this was open.
    pub records: Vec<(u64, u64)>,
    /// [`Checker::has_majority_restarted`] at some time since `sent_at`.
    has_majority_restarted: bool,
    /// The schedulers that have saved no record since `sent_at`, with the versions on their disks.
    unchanged_logs: BTreeMap<NodeIndex, LogVersion>,
}

#[derive(Default)]
struct WorkerHistory {
    incarnation: u32,
    /// The deleted documents at the last time that the worker had no scheduler.
    deleted_count_while_away: usize,
    /// The worker has restarted or rejoined since this many documents were deleted.
    hidden_count: usize,
}

#[derive(Default)]
pub(super) struct Checker {
    pub counts: DeletionCounts,
    pub detached_drives: Vec<DetachedDrives>,
    /// At some time, most schedulers have lost their disks or were restored from a backup.
    pub is_log_lost: bool,
    /// A log or an answer has reported a loss, although a majority kept its disks.
    pub has_lost_record: bool,
    pub reverted_deletions: RevertedDeletions,
    /// The time of the oldest backup that a majority was restored to.
    oldest_backup_at: Option<Timestamp>,
    restarts: SchedulerRestarts,
    /// The last result of [`SchedulerRestarts::check_majority`].
    has_majority_restarted: bool,
    /// The records that any scheduler has saved.
    saved_version: LogVersion,
    /// The deletions that got a 200 or a 202, with its time.
    accepted_deletions: Vec<(Timestamp, OpenDeletion)>,
    documents: BTreeMap<BlockKey, CacheScope>,
    open_deletions: BTreeMap<usize, OpenDeletion>,
    /// The documents that a 200 or a 202 covers, with the time of that answer, in that order.
    deleted_keys: Vec<(Timestamp, BlockKey)>,
    /// The deletions that got a 200, with its time.
    complete_deletions: Vec<(Timestamp, OpenDeletion)>,
    next_disk_check_at: Timestamp,
    pub requests: Requests,
    workers: BTreeMap<NodeIndex, WorkerHistory>,
    /// The schedulers that have been in every list.
    permanent_schedulers: Vec<NodeIndex>,
    last_complete_sent_at: Option<Timestamp>,
}

/// Returns whether the disk has a sign of a loss, confirmed or not, beyond one for each log's creation.
fn has_recorded_loss(cluster: &Cluster, scheduler: NodeIndex) -> bool {
    let state = cluster.get_node(scheduler).saved_log.metadata.get_state();
    state.losses.len() > state.origins.len()
}

fn get_saved_version(cluster: &Cluster, scheduler: NodeIndex) -> &LogVersion {
    cluster.get_node(scheduler).saved_log.log.get_version()
}

impl Checker {
    pub fn new(cluster: &Cluster) -> Self {
        let workers = cluster.setup.scenario.topology.get_workers();
        Self {
            workers: workers
                .map(|node| (node, WorkerHistory::default()))
                .collect(),
            permanent_schedulers: cluster
                .setup
                .scenario
                .topology
                .get_nodes(Role::Scheduler)
                .collect(),
            ..Self::default()
        }
    }

    pub fn record_document(&mut self, key: BlockKey, scope: CacheScope) {
        self.documents.insert(key, scope);
    }

    /// Returns the document unless an answer that no restore has reverted covers it.
    pub fn find_undeleted_document(&self, key: BlockKey) -> Option<(BlockKey, CacheScope)> {
        (self.deleted_keys.iter().all(|&(_, other)| other != key))
            .then(|| (key, self.documents[&key]))
    }

    pub fn list_served_documents(
        &self,
        worker: &SimulatedWorker<PlaceholderBlock>,
    ) -> Vec<(BlockKey, CacheScope)> {
        let documents = self.documents.iter().map(|(&key, &scope)| (key, scope));
        documents
            .filter(|&(key, _)| is_served(worker, key))
            .collect()
    }

    pub fn record_deletion(&mut self, cluster: &Cluster, id: usize, deleted: CacheScope) {
        let keys = (self.documents.iter())
            .filter_map(|(&key, &scope)| is_scope_covered(deleted, scope).then_some(key))
            .collect();
        let schedulers = self.permanent_schedulers.iter();
        let mut deletion = OpenDeletion {
            sent_at: cluster.now,
            scope: deleted,
            records: Vec::new(),
            has_majority_restarted: self.has_majority_restarted,
            keys,
            request_indices: self.requests.list_covered_requests(cluster, deleted),
            unchanged_logs: schedulers
                .map(|&node| (node, get_saved_version(cluster, node).clone()))
                .collect(),
        };
        for recovered in self.reverted_deletions.iter_recovered_deletions() {
            deletion.keys.extend(&recovered.keys);
            deletion.request_indices.extend(&recovered.request_indices);
        }
        self.open_deletions.insert(id, deletion);
    }

    /// Follows a restore of backups from `copied_at` or later. [`RevertedDeletions`] takes over the
    /// later deletions that no listed scheduler's disk has kept.
    pub fn record_restored_log(&mut self, cluster: &Cluster, copied_at: Timestamp) {
        // A backup that follows a restore may precede the recovery from it.
        let copied_at = self.oldest_backup_at.unwrap_or(copied_at).min(copied_at);
        self.oldest_backup_at = Some(copied_at);
        let mut kept_version = LogVersion::default();
        for node in cluster.setup.scenario.topology.get_nodes(Role::Scheduler) {
            if !cluster.unlisted_schedulers.contains(&node) {
                kept_version.merge(get_saved_version(cluster, node));
            }
        }
        let is_reverted = |(answered_at, deletion): &(Timestamp, OpenDeletion)| {
            *answered_at > copied_at
                && (deletion.records.iter())
                    .any(|&(issuer, index)| index >= kept_version.get_index(issuer))
        };
        let accepted = (self.accepted_deletions)
            .extract_if(.., |entry| is_reverted(entry))
            .map(|(_, deletion)| deletion);
        let open = std::mem::take(&mut self.open_deletions).into_values();
        (self.reverted_deletions).record_restore(copied_at, accepted.chain(open));
        self.complete_deletions.retain(|entry| !is_reverted(entry));
        let is_kept = |&(answered_at, key): &(Timestamp, BlockKey)| {
            (self.accepted_deletions.iter())
                .any(|(time, deletion)| *time == answered_at && deletion.keys.contains(&key))
        };
        for history in self.workers.values_mut() {
            for count in [
                &mut history.hidden_count,
                &mut history.deleted_count_while_away,
            ] {
                *count = self.deleted_keys[..*count]
                    .iter()
                    .filter(|entry| is_kept(entry))
                    .count();
            }
        }
        self.deleted_keys.retain(is_kept);
    }

    /// Puts drives into their worker, and keeps checking those that they replace.
    pub fn attach_drives(&mut self, cluster: &mut Cluster, mut detached: DetachedDrives) {
        let attached = &mut cluster.get_node_mut(detached.node).drives;
        std::mem::swap(attached, &mut detached.drives);
        attached.set_full(false);
        attached.repair_drives();
        self.detached_drives.push(detached);
        for drive in (self.detached_drives.iter_mut()).flat_map(|detached| &mut detached.drives.0) {
            if attached
                .0
                .iter()
                .any(|other| drive.history.is_backup_of(&other.history))
            {
                drive.history.current_since = Timestamp::MAX;
            }
        }
    }

    pub fn has_completed_since(&self, time: Timestamp) -> bool {
        self.last_complete_sent_at >= Some(time)
    }

    pub fn check_promises(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        self.read_scheduler_disks(cluster);
        (self.reverted_deletions).check_workers(cluster, &mut self.requests)?;
        self.counts.completed_request_count += self.requests.check_responses(cluster)?;
        self.check_stores(cluster)?;
        let mut schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
        self.has_lost_record |=
            !self.is_log_lost && schedulers.any(|node| has_recorded_loss(cluster, node));
        (self.permanent_schedulers).retain(|node| !cluster.unlisted_schedulers.contains(node));
        self.has_majority_restarted = self.restarts.check_majority(cluster);
        for deletion in self.open_deletions.values_mut() {
            deletion.has_majority_restarted |= self.has_majority_restarted;
            (deletion.unchanged_logs).retain(|&node, version| {
                self.permanent_schedulers.contains(&node)
                    && version.includes(get_saved_version(cluster, node))
            });
        }
        let is_answered = |&id: &usize, _: &mut _| cluster.deletions[id].1.is_some();
        for (id, deletion) in Vec::from_iter(self.open_deletions.extract_if(.., is_answered)) {
            tracing::debug!(time = cluster.now.as_secs_f64(), outcome = ?cluster.deletions[id]);
            let Some(DeletionOutcome::Accepted(confirmations)) = &cluster.deletions[id].1 else {
                continue;
            };
            self.has_lost_record |= confirmations.is_roster_unconfirmed
                && !deletion.has_majority_restarted
                && !self.is_log_lost;
            self.accepted_deletions
                .push((cluster.now, deletion.clone()));
            if confirmations.is_complete() {
                self.counts.complete_count += 1;
                self.last_complete_sent_at = self.last_complete_sent_at.max(Some(deletion.sent_at));
                ensure!(
                    deletion.unchanged_logs.is_empty(),
                    "a deletion got a 200, but a scheduler has not saved it"
                );
                (deletion.request_indices.iter())
                    .for_each(|&index| self.requests.record_deletion(cluster.now, index));
            } else {
                self.counts.pending_count += 1;
            }
            for &key in &deletion.keys {
                if self.find_undeleted_document(key).is_some() {
                    self.deleted_keys.push((cluster.now, key));
                    self.counts.document_count += 1;
                }
            }
            if confirmations.is_complete() {
                self.complete_deletions.push((cluster.now, deletion));
                self.next_disk_check_at = cluster.now;
            }
        }
        if cluster.now >= self.next_disk_check_at {
            self.next_disk_check_at = cluster.now + DISK_CHECK_INTERVAL;
            self.check_disks(cluster)?;
            self.check_memory(cluster)?;
        }
        Ok(())
    }

    fn read_scheduler_disks(&mut self, cluster: &Cluster) {
        for node in cluster.setup.scenario.topology.get_nodes(Role::Scheduler) {
            let log = &cluster.get_node(node).saved_log.log;
            for (issuer, index, scope) in log.iter_records() {
                if index >= self.saved_version.get_index(issuer) {
                    (self.open_deletions.values_mut())
                        .filter(|deletion| deletion.scope == scope)
                        .for_each(|deletion| deletion.records.push((issuer, index)));
                }
            }
            self.saved_version.merge(log.get_version());
        }
    }

    /// After a 200 or a 202, a worker that has restarted or rejoined serves no covered block.
    fn check_stores(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        let schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
        for (&node, history) in &mut self.workers {
            let (now, host) = (cluster.now, cluster.get_node_mut(node));
            if std::mem::replace(&mut history.incarnation, host.incarnation) != host.incarnation {
                history.hidden_count = self.deleted_keys.len();
            }
            if (host.links.iter().take(schedulers.end)).any(|link| link.is_connected) {
                history.hidden_count = history.hidden_count.max(history.deleted_count_while_away);
            } else {
                history.deleted_count_while_away = self.deleted_keys.len();
            }
            if host
                .get_worker()
                .is_some_and(|worker| worker.get_store().is_verified())
            {
                for drive in host.drives.0.iter_mut().filter(|drive| !drive.has_failed) {
                    drive.history.record_verification(now);
                }
            }
            let mut hidden_keys =
                (self.deleted_keys[..history.hidden_count].iter()).map(|(_, key)| key);
            ensure!(
                !host
                    .get_worker()
                    .is_some_and(|worker| hidden_keys.any(|&key| is_served(worker, key))),
                "{} serves a deleted document",
                host.name
            );
        }
        Ok(())
    }

    /// From a 200 on, no worker has a covered document in DRAM, even if no scheduler knows that worker.
    fn check_memory(&self, cluster: &Cluster) -> anyhow::Result<()> {
        for &node in self.workers.keys() {
            let host = cluster.get_node(node);
            let mut keys = (self.complete_deletions.iter())
                .filter(|(_, deletion)| {
                    host.drives
                        .0
                        .iter()
                        .all(|drive| drive.history.current_since <= deletion.sent_at)
                })
                .flat_map(|(_, deletion)| &deletion.keys);
            ensure!(
                !(host.get_worker()).is_some_and(|worker| keys.any(|&key| is_served(worker, key))),
                "a deletion got a 200, but {} has a covered document in DRAM",
                host.name
            );
        }
        Ok(())
    }

    /// From a 200 on, no covered block is on a disk that has been current since the deletion was sent.
    fn check_disks(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let attached = self
            .workers
            .keys()
            .map(|&node| (node, &cluster.get_node(node).drives));
        let detached = self
            .detached_drives
            .iter()
            .map(|detached| (detached.node, &detached.drives));
        let drives = (attached.chain(detached))
            .flat_map(|(node, drives)| drives.0.iter().map(move |drive| (node, drive)));
        for (node, Drive { disk, history, .. }) in drives {
            let stored_ids = list_content_ids(disk);
            let is_stored = |key| stored_ids.contains(&get_content_id(key));
            let deletions = self.complete_deletions.iter().map(|(_, deletion)| deletion);
            for deletion in deletions.filter(|deletion| history.current_since <= deletion.sent_at) {
                let name = &cluster.get_node(node).name;
                ensure!(
                    !deletion.keys.iter().copied().any(is_stored),
                    "a deletion got a 200, but a disk of {name} has a covered document"
                );
                for &index in &deletion.request_indices {
                    ensure!(
                        !self.requests.iter_own_keys(index).any(is_stored),
                        "a deletion got a 200, but a disk of {name} has a block of the covered request {index}"
                    );
                }
            }
        }
        Ok(())
    }
}
