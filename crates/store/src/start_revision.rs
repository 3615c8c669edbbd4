//! When a store raises the [`kvfleet_protocol::DirectoryStart::revision`] of its process.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// The shortest time between two revisions for writes. Each costs a sync and a message to each scheduler.
const REVISION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StartRevision {
    /// Rises only once it is saved, so that the start after a crash replaces this one. The
    /// exception is a worker whose copy has replaced it, which may not be able to save yet.
    pub announced: u64,
    /// Blocks were written since the last revision began.
    pub has_new_writes: bool,
    /// The next revision does not wait for a write or the interval.
    pub is_requested: bool,
    /// The process will exit, so a revision follows its last write at once.
    pub is_draining: bool,
    /// No write begins. The exit may not wait for the running ones, so a revision follows each.
    pub has_ended_demotions: bool,
    next_revision_at: Timestamp,
}

impl StartRevision {
    /// Returns whether an exit must wait for the next revision.
    pub fn is_pending(&self) -> bool {
        self.is_requested || (self.is_draining && self.has_new_writes)
    }

    /// Returns the revision to save, if one is due.
    pub fn poll_revision(&mut self, now: Timestamp, is_writing: bool) -> Option<u64> {
        let is_due = (self.is_pending() && (!is_writing || self.has_ended_demotions))
            || (self.has_new_writes && now >= self.next_revision_at);
        is_due.then(|| {
            (self.is_requested, self.has_new_writes) = (false, false);
            self.next_revision_at = now + REVISION_INTERVAL;
            self.announced.saturating_add(1)
        })
    }

    pub fn finish_revision(&mut self, revision: u64, is_saved: bool) {
        match is_saved {
            true => self.announced = self.announced.max(revision),
            // A failing disk must not delay the exit.
            false => (self.has_new_writes, self.is_draining) = (true, false),
        }
    }
}
