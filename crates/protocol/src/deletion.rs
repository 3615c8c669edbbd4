//! How the deletion log travels from schedulers to their followers, the workers and gateways, and
//! how a gateway adds to it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CacheScope, ClusterId, DirectoryStart, LogBounds, LogSegment, LogVersion, Message,
    NetworkCommand, NodeId, ReplicaSync, TenantId, WorkerId,
};

/// The longest time for which a scheduler waits for the confirmations of one deletion. A worker
/// confirms once its running requests have unpinned the covered blocks and it has erased them.
pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// What an operator must do while [`Confirmations::is_roster_unconfirmed`].
pub const CONFIRM_ROSTER_ACTION: &str =
    "Start every worker that still has its data directory, then run `kvfleet confirm-roster`.";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeletionMessage {
    /// From a follower, on connecting, after each batch and after a change.
    State(FollowerState),
    /// From a scheduler, or from a follower in reply to `Pull`. A gateway sends a worker one without
    /// records to announce its version, and one with records in reply to `Pull`.
    Records(LogBatch),
    /// From a scheduler that lacks records of a follower, or a worker that lacks records of a gateway,
    /// with the bounds of its own log.
    Pull(LogBounds),
    /// From a gateway, with an id that the reply repeats.
    Request(u64, DeletionRequest),
    Reply(u64, DeletionReply),
    /// To a worker whose roster entry a copy of its directory has replaced, with the copy's revision.
    Replaced(u64),
    /// Between schedulers.
    Sync(ReplicaSync),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FollowerState {
    /// `None` until the follower has met a durable log.
    pub cluster: Option<ClusterId>,
    pub bounds: LogBounds,
    /// Lets the scheduler send one batch. The first state and the one after each batch do.
    pub requests_batch: bool,
    pub worker: Option<WorkerLogState>,
    /// The union of the [`LogBatch::roster_version`]s of `cluster`.
    pub roster_version: LogVersion,
    /// The length of the follower's list of schedulers, or 0 if it is unknown.
    pub scheduler_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerLogState {
    /// The first data directory that works.
    pub directory: DataDirectory,
    /// The others. Each has its own roster entry, and the fields below hold for all.
    pub other_directories: Vec<WorkerId>,
    /// The directories that the worker no longer uses. Their entries count as absent.
    pub lost_directory_count: u32,
    /// Those of them that were open, with the revision saved after their last write, or else 0.
    pub lost_starts: Vec<DirectoryStart>,
    /// Before the verification: the clusters other than [`FollowerState::cluster`] of some directories.
    pub outvoted_clusters: Vec<ClusterId>,
    /// In the first state: the earlier starts of the working directories.
    pub earlier_starts: Vec<DirectoryStart>,
    /// The [`DirectoryStart::revision`] of this start.
    pub start_revision: u64,
    /// The highest [`LogBatch::verified_generation`] since the worker started or rejoined.
    pub verified_generation: Option<u32>,
    /// The records whose covered blocks have left this worker and its disk.
    pub confirmed_version: LogVersion,
    /// The blocks that the deletions of each scope have covered since the last state.
    pub erased_block_counts: Vec<(CacheScope, u64)>,
    /// Its last attempt to erase blocks or save its log has failed.
    pub has_disk_error: bool,
    /// The worker holds no block and takes no more.
    pub is_decommissioned: bool,
    /// In the first state: the names and generations in a directory of release 0.2.0.
    pub released_roster: Vec<(Arc<str>, u32)>,
    /// The directory is from release 0.2.0, and no cluster has adopted it.
    pub is_converted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataDirectory {
    #[default]
    Absent,
    /// The worker cannot open it, so it may hold any block.
    Unusable,
    Open(WorkerId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogBatch {
    pub cluster: Option<ClusterId>,
    pub segments: Vec<LogSegment>,
    /// The records that the sender has for the receiver.
    pub version: LogVersion,
    /// The segments reach `version`.
    pub is_complete: bool,
    /// Present if `version` has every deletion that was accepted before the receiver connected.
    /// For a worker, it is the generation under which a majority has it on the roster.
    pub verified_generation: Option<u32>,
    /// The [`crate::ClusterState::roster_version`] that a majority has saved.
    pub roster_version: LogVersion,
}

/// What a follower does with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchAction {
    Ignore,
    Merge,
    /// It discards its log, which is another cluster's, and then merges the batch.
    Replace,
}

impl LogBatch {
    /// The most records in one batch, which a follower merges in about a millisecond.
    pub const MAX_RECORDS: usize = 4096;

    pub fn count_records(&self) -> usize {
        self.segments
            .iter()
            .map(|segment| segment.scopes.len())
            .sum()
    }

    /// `cluster` is the follower's.
    pub fn select_action(&self, cluster: Option<ClusterId>) -> BatchAction {
        if cluster.is_none() || cluster == self.cluster {
            BatchAction::Merge
        } else if self.cluster.is_some() && self.verified_generation.is_some() {
            BatchAction::Replace
        } else {
            BatchAction::Ignore
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionRequest {
    /// Asks whether the scheduler reaches a majority.
    Probe,
    Delete(CacheScope),
    /// Asks which nodes have not confirmed the tenant's earlier deletions.
    GetStatus(TenantId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionReply {
    /// To a probe.
    Ready,
    /// With the cause, for the client.
    Unavailable(String),
    Accepted(Confirmations),
}

/// How far a deletion that a majority of schedulers has saved has spread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Confirmations {
    pub confirmed_worker_count: usize,
    /// These may still hold covered blocks, and remove them before they rejoin.
    pub unconfirmed_workers: Vec<String>,
    pub unconfirmed_schedulers: Vec<String>,
    /// The log is new or may have lost entries, so workers that are not listed may hold covered blocks.
    pub is_roster_unconfirmed: bool,
    /// A block counts once for each worker that held it.
    pub erased_block_count: u64,
}

impl Confirmations {
    pub fn is_complete(&self) -> bool {
        self.unconfirmed_workers.is_empty()
            && self.unconfirmed_schedulers.is_empty()
            && !self.is_roster_unconfirmed
    }

    /// Returns the next step of an operator toward completing the deletion, if it is pending.
    pub fn get_required_action(&self) -> Option<&'static str> {
        if self.is_roster_unconfirmed {
            return Some(CONFIRM_ROSTER_ACTION);
        }
        (!self.is_complete()).then_some("If the unconfirmed nodes stay listed, run `kvfleet status`, which says what each needs.")
    }
}

impl DeletionMessage {
    pub fn into_command(self, receiver: NodeId) -> NetworkCommand {
        NetworkCommand::Send(receiver, Message::Deletion(Box::new(self)))
    }
}
