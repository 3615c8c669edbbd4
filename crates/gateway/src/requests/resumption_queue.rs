//! The interrupted answers of one deployment that wait for their turn to request a plan. Placements earn
//! the turns, so the rate of plan requests does not grow with the backlog. See `journal/resumption-pacing.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{RequestId, Timestamp};
use rustc_hash::FxHashMap;

/// The time that earns one turn, which is all that a backlog gets while nothing is placed.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The most turns that accumulate. They cover the first four retries of a full decode worker's streams.
pub(super) const MAX_TURN_COUNT: u32 = 256;
/// The turns that a placement earns. The rate grows while more than one turn in this many is placed.
pub(super) const TURNS_PER_PLACEMENT: u32 = 3;

struct QueueEntry {
    /// Its key in `by_arrival`.
    arrival_key: (bool, u64),
    deadline: Timestamp,
    queued_at: Timestamp,
}

#[derive(Default)]
pub(super) struct ResumptionQueue {
    entries: FxHashMap<RequestId, QueueEntry>,
    /// By whether the request has been refused since its last attempt started, and then by `insertion_count`.
    by_arrival: BTreeMap<(bool, u64), RequestId>,
    by_deadline: BTreeSet<(Timestamp, RequestId)>,
    insertion_count: u64,
    is_deadline_turn: bool,
    /// When the queue has [`MAX_TURN_COUNT`] turns again.
    refilled_at: Timestamp,
    /// When a request found no scheduler or no worker, if none has been placed or deferred since.
    unavailable_since: Option<Timestamp>,
    pub last_turn_at: Timestamp,
}

impl ResumptionQueue {
    pub fn insert(&mut self, now: Timestamp, id: RequestId, deadline: Timestamp, is_refused: bool) {
        self.insertion_count += 1;
        let entry = QueueEntry {
            arrival_key: (is_refused, self.insertion_count),
            deadline,
            queued_at: now,
        };
        self.by_arrival.insert(entry.arrival_key, id);
        self.by_deadline.insert((deadline, id));
        self.entries.insert(id, entry);
    }

    /// Returns when the request was inserted.
    pub fn remove(&mut self, id: RequestId) -> Option<Timestamp> {
        let entry = self.entries.remove(&id)?;
        self.by_arrival.remove(&entry.arrival_key);
        self.by_deadline.remove(&(entry.deadline, id));
        Some(entry.queued_at)
    }

    /// Returns the earliest time of the next turn, or `None` if no request waits.
    pub fn find_turn_time(&self) -> Option<Timestamp> {
        (!self.entries.is_empty()).then(|| self.refilled_at - PROBE_INTERVAL * (MAX_TURN_COUNT - 1))
    }

    /// Spends a turn. Returns its request, and for how long that has waited while the fleet was available.
    ///
    /// Requests that have not been refused go first. The others alternate between the earliest deadline,
    /// which a scheduler exempts from its budget once it is near, and the longest wait, so that long
    /// prompts do not block cached ones.
    pub fn take_turn(&mut self, now: Timestamp) -> Option<(RequestId, Duration)> {
        let (&(is_refused, _), &first_id) = self.by_arrival.first_key_value()?;
        self.is_deadline_turn = is_refused && !self.is_deadline_turn;
        let id = match self.is_deadline_turn {
            true => self.by_deadline.first()?.1,
            false => first_id,
        };
        (self.refilled_at, self.last_turn_at) = (self.refilled_at.max(now) + PROBE_INTERVAL, now);
        let queued_at = self.remove(id)?;
        Some((id, self.unavailable_since.unwrap_or(now) - queued_at))
    }

    pub fn add_turns(&mut self, turn_count: u32) {
        self.refilled_at = self.refilled_at - PROBE_INTERVAL * turn_count;
    }

    /// `is_available` says whether a turn has ended in a placement or a deferral.
    pub fn record_availability(&mut self, now: Timestamp, is_available: bool) {
        self.unavailable_since = (!is_available).then(|| self.unavailable_since.unwrap_or(now));
    }
}
