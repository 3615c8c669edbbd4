//! Compares the workers' stores and disks with the answers that deletions got.
//!
//! It knows nothing of epochs or logs: a deletion covers the documents of its scope that were
//! stored before it was sent.

use std::collections::BTreeMap;

use anyhow::ensure;
use kvfleet_gateway::requests::DeletionOutcome;
use kvfleet_protocol::{BlockKey, CacheScope, LogVersion, PlaceholderBlock, Role, Timestamp};
use kvfleet_store::MemoryDisk;

use super::Cluster;
use crate::NodeIndex;
use crate::worker::SimulatedWorker;

#[derive(Clone, Copy, Debug, Default)]
pub struct DeletionCounts {
    pub fault_count: u64,
    /// The deletions that got a 200.
    pub complete_count: u64,
    /// The deletions that got a 202.
    pub pending_count: u64,
    /// The documents that those have covered.
    pub document_count: u64,
}

struct OpenDeletion {
    sent_at: Timestamp,
    keys: Vec<BlockKey>,
    /// The schedulers that have saved no record since `sent_at`, with the versions on their disks.
    unchanged_logs: BTreeMap<NodeIndex, LogVersion>,
}

#[derive(Clone, Copy, Default)]
struct WorkerHistory {
    incarnation: u32,
    /// The deleted documents at the last time that the worker had no scheduler.
    deleted_count_while_away: usize,
    /// The worker has restarted or rejoined since this many documents were deleted.
    hidden_count: usize,
    /// `MAX` from when an old disk is put in until a scheduler has verified it.
    disk_current_since: Timestamp,
}

#[derive(Default)]
pub(super) struct Checker {
    pub counts: DeletionCounts,
    /// Disks that were taken out of their workers, and that no operator has declared destroyed.
    pub detached_disks: Vec<(NodeIndex, MemoryDisk<PlaceholderBlock>)>,
    /// Every scheduler has lost its disk, so a 200 says nothing of the workers that have not rejoined.
    pub is_log_lost: bool,
    /// A node has had records that the schedulers lacked, although a majority kept its disks.
    pub has_lost_record: bool,
    documents: BTreeMap<BlockKey, CacheScope>,
    open_deletions: BTreeMap<usize, OpenDeletion>,
    /// The documents that a 200 or a 202 covers, in the order of the answers.
    deleted_keys: Vec<BlockKey>,
    /// The documents of which only a lost log could tell whether they are deleted.
    untraceable_keys: Vec<BlockKey>,
    workers: BTreeMap<NodeIndex, WorkerHistory>,
    /// The schedulers that have been in every list.
    permanent_schedulers: Vec<NodeIndex>,
    last_complete_sent_at: Option<Timestamp>,
}

fn is_served(worker: &SimulatedWorker<PlaceholderBlock>, key: BlockKey) -> bool {
    !worker.get_store().locate(&[key], 0..1).is_empty()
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
            .filter_map(|(&key, &scope)| deleted.covers(scope).then_some(key))
            .collect();
        let schedulers = self.permanent_schedulers.iter();
        let deletion = OpenDeletion {
            sent_at: cluster.now,
            keys,
            unchanged_logs: schedulers
                .map(|&node| (node, get_saved_version(cluster, node).clone()))
                .collect(),
        };
        self.open_deletions.insert(id, deletion);
    }

    /// A worker that has never joined the lost log cannot know that its DRAM is from that time.
    pub fn record_lost_log(&mut self, cluster: &Cluster) {
        self.is_log_lost = true;
        let workers = (self.workers.keys()).filter_map(|&node| cluster.get_node(node).get_worker());
        for store in workers.map(SimulatedWorker::get_store) {
            let keys = (self.documents.keys()).filter(|&&key| {
                store.get_identity().cluster.is_none() && !store.get_blocks(&[key], 0..1).is_empty()
            });
            self.untraceable_keys.extend(keys);
        }
    }

    pub fn record_old_disk(&mut self, node: NodeIndex) {
        self.workers.entry(node).or_default().disk_current_since = Timestamp::MAX;
    }

    /// Returns whether the worker's disk was current when each open deletion was sent.
    pub fn is_disk_current(&self, now: Timestamp, node: NodeIndex) -> bool {
        let oldest = self.open_deletions.values().next();
        self.workers[&node].disk_current_since <= oldest.map_or(now, |deletion| deletion.sent_at)
    }

    pub fn has_completed_since(&self, time: Timestamp) -> bool {
        self.last_complete_sent_at >= Some(time)
    }

    pub fn check_promises(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        self.check_stores(cluster)?;
        let mut schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
        self.has_lost_record |= !self.is_log_lost
            && schedulers.any(|node| {
                cluster
                    .get_node(node)
                    .saved_log
                    .metadata
                    .has_unconfirmed_loss()
            });
        (self.permanent_schedulers).retain(|node| !cluster.unlisted_schedulers.contains(node));
        for deletion in self.open_deletions.values_mut() {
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
            if confirmations.is_complete() {
                self.counts.complete_count += 1;
                self.last_complete_sent_at = self.last_complete_sent_at.max(Some(deletion.sent_at));
                ensure!(
                    deletion.unchanged_logs.is_empty(),
                    "a deletion got a 200, but a scheduler has not saved it"
                );
                self.check_disks(cluster, &deletion)?;
            } else {
                self.counts.pending_count += 1;
            }
            for key in deletion.keys {
                if !self.deleted_keys.contains(&key) {
                    self.deleted_keys.push(key);
                    self.counts.document_count += 1;
                }
            }
        }
        Ok(())
    }

    /// After a 200 or a 202, a worker that has restarted or rejoined serves no covered block.
    fn check_stores(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
        for (&node, history) in &mut self.workers {
            let host = cluster.get_node(node);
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
                history.disk_current_since = history.disk_current_since.min(cluster.now);
            }
            let mut hidden_keys = (self.deleted_keys[..history.hidden_count].iter())
                .filter(|key| !self.untraceable_keys.contains(key));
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

    /// After a 200, no covered block is on a current disk.
    fn check_disks(&self, cluster: &Cluster, deletion: &OpenDeletion) -> anyhow::Result<()> {
        let attached = (self.workers.iter())
            .filter(|(_, history)| history.disk_current_since <= deletion.sent_at)
            .map(|(&node, _)| (node, &cluster.get_node(node).disk));
        let detached = self.detached_disks.iter().map(|(node, disk)| (*node, disk));
        for (node, disk) in attached.chain(detached).filter(|_| !self.is_log_lost) {
            ensure!(
                !disk.list_keys().any(|key| deletion.keys.contains(key)),
                "a deletion got a 200, but a disk of {} has a covered document",
                cluster.get_node(node).name
            );
        }
        Ok(())
    }
}
