//! The workers that a scheduler has removed, which stay listed for operators.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{NodeInfo, Timestamp};

use crate::status::{WorkerCondition, WorkerStatus};

/// How long a node that has not returned stays listed.
pub(super) const DEPARTURE_RETENTION: Duration = Duration::from_hours(24);
/// Beyond this number, the worker that left first is forgotten.
const MAX_DEPARTURE_COUNT: usize = 10_000;
/// After a pause, a scheduler can read a dead node's buffered reports this long after a newer connection.
const MAX_REORDERING_TIME: Duration = Duration::from_millis(250);

/// Returns whether a node that connected at `first_seen_at` can have started after the end of one whose
/// last report was read at `last_seen_at`.
pub(crate) fn can_be_successor(first_seen_at: Timestamp, last_seen_at: Timestamp) -> bool {
    last_seen_at - first_seen_at <= MAX_REORDERING_TIME
}

/// Each worker's last status and its time, the oldest first.
#[derive(Default)]
pub(crate) struct Departures(VecDeque<(WorkerStatus, Timestamp)>);

impl Departures {
    pub fn record_removal(&mut self, now: Timestamp, mut status: WorkerStatus) {
        if status.condition != WorkerCondition::Stopped {
            status.condition = WorkerCondition::Lost;
        }
        if self.0.len() == MAX_DEPARTURE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((status, now));
    }

    /// Returns whether a departed worker has both the name and the address of `peer`.
    pub fn contains(&self, peer: &NodeInfo) -> bool {
        (self.0.iter())
            .any(|(status, _)| status.address == peer.id.to_address() && *status.name == peer.name)
    }

    pub fn contains_name(&self, name: &str) -> bool {
        self.0.iter().any(|(status, _)| *status.name == *name)
    }

    pub fn has_lost_worker_of(&self, now: Timestamp, label: &str) -> bool {
        self.0.iter().any(|(status, removed_at)| {
            status.deployment == label
                && status.condition == WorkerCondition::Lost
                && now - *removed_at < DEPARTURE_RETENTION
        })
    }

    /// A worker can return under its name at another address, or the other way round. At its previous
    /// address it replaces only that entry, because names need not be unique. A worker whose label is among
    /// `retained_labels` returns only under its name.
    pub fn record_connection(
        &mut self,
        peer: &NodeInfo,
        is_address_new: bool,
        is_name_known: bool,
        retained_labels: &[String],
    ) {
        (self.0).retain(|(status, _)| {
            let has_same_address = status.address == peer.id.to_address();
            let is_replaced = match *status.name == peer.name {
                true => has_same_address || is_address_new,
                false => {
                    has_same_address
                        && !is_name_known
                        && !retained_labels.contains(&status.deployment)
                }
            };
            !is_replaced
        });
    }

    pub fn iter_workers(&self, now: Timestamp) -> impl Iterator<Item = WorkerStatus> {
        let retained =
            (self.0.iter()).filter(move |&&(_, removed_at)| now - removed_at < DEPARTURE_RETENTION);
        retained.map(move |(status, removed_at)| WorkerStatus {
            absent_seconds: Some(
                status.absent_seconds.unwrap_or(0.0) + (now - *removed_at).as_secs_f64(),
            ),
            ..status.clone()
        })
    }
}
