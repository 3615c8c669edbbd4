//! The workers' drives that a 200 must cover, attached or not.
//!
//! A drive whose latest start is also in the history of another drive that has started since is a
//! backup of that one, and outside the promise. All other drives have diverged.

use kvfleet_protocol::{PlaceholderBlock, Timestamp, WorkerId};

use crate::NodeIndex;
use crate::drives::Drives;

#[derive(Clone, Default)]
pub(crate) struct DriveHistory {
    /// Its first start, which all of its copies share.
    pub origin: Option<WorkerId>,
    last_start: Option<WorkerId>,
    /// The starts that were verified on it, or on the drive that it is a copy of.
    /// One appears again for each recorded write that separates the drive from its earlier copies.
    starts: Vec<WorkerId>,
    /// `MAX` from when a copy is put in until a scheduler has verified it.
    pub current_since: Timestamp,
}

impl DriveHistory {
    pub fn record_start(&mut self, id: WorkerId) {
        self.origin.get_or_insert(id);
        self.last_start = Some(id);
    }

    /// Makes this the history of a copy that is made now.
    pub fn record_copy(&mut self, is_worker_running: bool) {
        if is_worker_running {
            self.record_verification(Timestamp::MAX);
        }
        self.current_since = Timestamp::MAX;
    }

    pub fn record_verification(&mut self, now: Timestamp) {
        self.current_since = self.current_since.min(now);
        if self.starts.last() != self.last_start.as_ref() {
            self.starts.extend(self.last_start);
        }
    }

    pub fn record_divergence(&mut self) {
        self.starts.extend(self.starts.last().copied());
    }

    pub fn is_backup_of(&self, other: &Self) -> bool {
        other.starts.starts_with(&self.starts)
    }
}

/// Drives that were taken out of their worker, and that no operator has declared destroyed.
pub(super) struct DetachedDrives {
    pub node: NodeIndex,
    pub drives: Drives<PlaceholderBlock>,
}
