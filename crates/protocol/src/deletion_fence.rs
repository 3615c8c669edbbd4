//! Fences work that took its epoch from an earlier state of the deletion log.
//!
//! An epoch alone cannot do that: a salt's epoch returns to its old value when the log truncates
//! the salt's record, and every epoch does when the log is lost. So work carries the position at
//! which it took its epoch, and each node that it reaches compares that with its own log.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{BlockOwner, CacheScope, ClusterId, DeletionLog, LogBounds};

/// The records that a node's log had at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogPosition {
    /// `None` until the node has met a durable log.
    pub cluster: Option<ClusterId>,
    pub bounds: LogBounds,
}

impl LogPosition {
    /// Returns a hash that differs between two positions if `scope` has the same epoch at both
    /// although it was deleted between them.
    pub fn hash_dropped_records(&self, scope: CacheScope) -> u64 {
        hash_dropped_records(self.cluster, &self.bounds, scope)
    }
}

fn hash_dropped_records(cluster: Option<ClusterId>, bounds: &LogBounds, scope: CacheScope) -> u64 {
    // The truncated deletions of a whole tenant stay in its epoch.
    let indices = bounds.start.iter_indices().filter(|_| scope.salt != 0);
    indices.fold(cluster.map_or(0, |id| id.0), |hash, (issuer, index)| {
        XxHash3_64::oneshot([hash, issuer, index].map(u64::to_le_bytes).as_flattened())
    })
}

/// A node's log, and the cluster that it is from.
#[derive(Clone, Copy)]
pub struct LogView<'a> {
    pub cluster: Option<ClusterId>,
    pub log: &'a DeletionLog,
}

impl LogView<'_> {
    pub fn get_position(self) -> LogPosition {
        LogPosition {
            cluster: self.cluster,
            bounds: self.log.get_bounds().clone(),
        }
    }

    /// Returns a value that changes with each deletion of `scope`, and never returns. That of a
    /// salt also changes with each truncation.
    pub fn get_epoch_token(self, scope: CacheScope) -> u64 {
        hash_dropped_records(self.cluster, self.log.get_bounds(), scope) ^ self.log.get_epoch(scope)
    }

    /// Returns whether a deletion that `position` lacks may cover `owner`, which was current there.
    pub fn is_obsolete(self, owner: BlockOwner, position: &LogPosition) -> bool {
        let (bounds, known) = (self.log.get_bounds(), &position.bounds.end);
        (self.cluster.zip(position.cluster)).is_some_and(|(own, other)| own != other)
            || (owner.scope.salt != 0 && !known.includes(&bounds.start))
            || (self.log.is_covered(Some(owner)) && !known.includes(&bounds.end))
    }

    /// Applies this log's truncations to a pool scope, whose `owner` was current at `position`. It
    /// changes nothing if a truncated record may have followed the scope and covered it, so such a
    /// scope stays obsolete. The keys of requests contain their epoch, so this is not for them.
    pub fn advance_scope(self, owner: &mut BlockOwner, position: &mut LogPosition) {
        let start = &self.log.get_bounds().start;
        if self.cluster == position.cluster
            && !position.bounds.start.includes(start)
            && let Some(epoch) = self.log.advance_epoch(*owner, &position.bounds)
        {
            owner.epoch = epoch;
            position.bounds.start.merge(start);
            position.bounds.end.merge(start);
        }
    }

    /// Returns whether the keys of `owner` may name deleted blocks on this node, because `position`
    /// has truncated a record of the salt that this log lacks or still retains.
    pub fn lacks_truncation(self, owner: BlockOwner, position: &LogPosition) -> bool {
        let (bounds, start) = (self.log.get_bounds(), &position.bounds.start);
        owner.scope.salt != 0
            && !bounds.start.includes(start)
            && (!bounds.end.includes(start) || self.log.is_covered(Some(owner)))
    }
}
