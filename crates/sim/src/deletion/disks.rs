//! The workers' disks that a 200 must cover, attached or not.
//!
//! A disk whose latest start is also in the history of another disk that has started since is a
//! backup of that one, and outside the promise. All other disks have diverged.

use kvfleet_protocol::{PlaceholderBlock, Timestamp};
use kvfleet_store::MemoryDisk;

use crate::NodeIndex;

#[derive(Clone, Default)]
pub(super) struct DiskHistory {
    /// The incarnations of its worker that were verified on it, or on the disk that it is a copy of.
    /// One appears again for each recorded write that separates the disk from its earlier copies.
    pub incarnations: Vec<u32>,
    /// `MAX` from when a copy is put in until a scheduler has verified it.
    pub current_since: Timestamp,
}

impl DiskHistory {
    /// Returns the history of a copy that is made now, while `running_incarnation` may use the disk.
    pub fn create_copy(&self, running_incarnation: Option<u32>) -> Self {
        let mut incarnations = self.incarnations.clone();
        incarnations
            .extend(running_incarnation.filter(|last| self.incarnations.last() != Some(last)));
        Self {
            incarnations,
            current_since: Timestamp::MAX,
        }
    }

    pub fn record_verification(&mut self, now: Timestamp, incarnation: u32) {
        self.current_since = self.current_since.min(now);
        if self.incarnations.last() != Some(&incarnation) {
            self.incarnations.push(incarnation);
        }
    }

    pub fn record_divergence(&mut self) {
        self.incarnations.extend(self.incarnations.last().copied());
    }

    pub fn is_backup_of(&self, other: &Self) -> bool {
        other.incarnations.starts_with(&self.incarnations)
    }
}

/// A disk that was taken out of its worker, and that no operator has declared destroyed.
pub(super) struct DetachedDisk {
    pub node: NodeIndex,
    pub history: DiskHistory,
    pub disk: MemoryDisk<PlaceholderBlock>,
}
