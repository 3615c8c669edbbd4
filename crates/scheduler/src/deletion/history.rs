//! When the latest records reached this scheduler.

use std::collections::VecDeque;

use kvfleet_protocol::{CacheScope, DeletionLog, LogVersion, Timestamp};

const MAX_CHANGE_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct LogHistory {
    version: LogVersion,
    /// The version before each change and the change's time, oldest first. The first entry also
    /// has the records of all earlier changes.
    changes: VecDeque<(LogVersion, Timestamp)>,
}

impl LogHistory {
    pub fn record_version(&mut self, now: Timestamp, version: &LogVersion) {
        if self.version == *version {
            return;
        }
        let previous_version = std::mem::replace(&mut self.version, version.clone());
        self.changes.push_back((previous_version, now));
        if self.changes.len() > MAX_CHANGE_COUNT {
            self.changes.pop_front();
            self.changes[0].0 = LogVersion::default();
        }
    }

    /// Returns a time by which `log` had every record that may cover `scope`, if there is one.
    pub fn find_deletion_time(&self, log: &DeletionLog, scope: CacheScope) -> Option<Timestamp> {
        let count =
            (self.changes).partition_point(|(version, _)| log.has_record_after(version, scope));
        Some(self.changes[count.checked_sub(1)?].1)
    }
}
