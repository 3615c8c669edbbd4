//! Follows the deletions that a restored backup may lack. One is exempt only while no disk has its record.

use std::collections::BTreeSet;

use anyhow::ensure;
use kvfleet_protocol::{DeletionLog, PlaceholderBlock, Role, Timestamp};
use kvfleet_store::MemoryDisk;

use super::Cluster;
use super::checker::OpenDeletion;
use super::contents::{get_content_id, is_served, list_content_ids};
use super::requests::Requests;
use crate::NodeIndex;

struct RevertedDeletion {
    deletion: OpenDeletion,
    /// The time of the backup, until the deletion's requests are exempt from the check of hits.
    copied_at: Option<Timestamp>,
    /// Since when every listed scheduler has had the record again.
    recovered_at: Option<Timestamp>,
}

impl RevertedDeletion {
    fn is_recorded(&self, log: &DeletionLog) -> bool {
        let mut records = self.deletion.records.iter();
        records.any(|&(issuer, index)| log.get_version().get_index(issuer) > index)
    }

    fn iter_recording_workers(&self, cluster: &Cluster) -> impl Iterator<Item = NodeIndex> {
        (cluster.setup.scenario.topology.get_workers())
            .filter(|&node| self.iter_recording_disks(cluster, node).next().is_some())
    }

    fn iter_recording_disks<'a>(
        &self,
        cluster: &'a Cluster,
        node: NodeIndex,
    ) -> impl Iterator<Item = &'a MemoryDisk<PlaceholderBlock>> {
        (cluster.get_node(node).drives.0.iter())
            .filter(|drive| !drive.has_failed && self.is_recorded(drive.disk.get_deletion_log()))
            .map(|drive| &drive.disk)
    }
}

#[derive(Default)]
pub(super) struct RevertedDeletions(Vec<RevertedDeletion>);

impl RevertedDeletions {
    pub fn record_restore(
        &mut self,
        copied_at: Timestamp,
        deletions: impl Iterator<Item = OpenDeletion>,
    ) {
        (self.0.iter_mut()).for_each(|reverted| reverted.recovered_at = None);
        self.0.extend(deletions.map(|deletion| RevertedDeletion {
            deletion,
            copied_at: Some(copied_at),
            recovered_at: None,
        }));
    }

    pub fn iter_deletions(&self) -> impl Iterator<Item = &OpenDeletion> {
        self.0.iter().map(|reverted| &reverted.deletion)
    }

    /// Yields the deletions that are in the log again, so that the answer to a new one covers them.
    pub fn iter_recovered_deletions(&self) -> impl Iterator<Item = &OpenDeletion> {
        (self.0.iter()).filter_map(|reverted| reverted.recovered_at.and(Some(&reverted.deletion)))
    }

    /// Returns since when the schedulers have had each of the records that a worker's disk has.
    pub fn find_recovery_time(&self, cluster: &Cluster) -> Option<Timestamp> {
        (self.0.iter())
            .filter(|reverted| reverted.iter_recording_workers(cluster).next().is_some())
            .try_fold(Timestamp::ZERO, |time, reverted| {
                Some(time.max(reverted.recovered_at?))
            })
    }

    /// A worker whose disk has a deletion's record neither stores nor serves a covered block.
    pub fn check_workers(
        &mut self,
        cluster: &Cluster,
        requests: &mut Requests,
    ) -> anyhow::Result<()> {
        let topology = cluster.setup.scenario.topology;
        for reverted in &mut self.0 {
            let deletion = &reverted.deletion;
            for node in reverted.iter_recording_workers(cluster) {
                let host = cluster.get_node(node);
                let stored_ids = BTreeSet::from_iter(
                    reverted
                        .iter_recording_disks(cluster, node)
                        .flat_map(list_content_ids),
                );
                let request_keys = (deletion.request_indices.iter())
                    .flat_map(|&index| requests.iter_own_keys(index));
                ensure!(
                    !request_keys
                        .chain(deletion.keys.iter().copied())
                        .any(|key| { stored_ids.contains(&get_content_id(key)) })
                        && !host.get_worker().is_some_and(|worker| {
                            deletion.keys.iter().any(|&key| is_served(worker, key))
                        }),
                    "after a restore, {} has a block whose deletion its disk records",
                    host.name
                );
            }
            if reverted.iter_recording_workers(cluster).count() < topology.get_workers().len()
                && let Some(copied_at) = reverted.copied_at.take()
            {
                requests.forget_deletions_after(copied_at, &reverted.deletion.request_indices);
            }
            if (topology.get_nodes(Role::Scheduler))
                .filter(|node| !cluster.unlisted_schedulers.contains(node))
                .all(|node| reverted.is_recorded(&cluster.get_node(node).saved_log.log))
            {
                reverted.recovered_at.get_or_insert(cluster.now);
            }
        }
        Ok(())
    }
}
