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

#[derive(Clone, Copy)]
enum Order {
    /// A scheduler exempts an answer from its budget once the deadline is near.
    EarliestDeadline,
    /// Finds the cached prompts behind long ones.
    LongestWait,
    /// Uses the capacity that is too small for the others.
    ShortestPrompt,
}

/// The orders of successive turns. The first two each have over one in [`TURNS_PER_PLACEMENT`], so that
/// its placements alone raise the rate.
const ORDERS: [Order; 5] = [
    Order::EarliestDeadline,
    Order::LongestWait,
    Order::ShortestPrompt,
    Order::EarliestDeadline,
    Order::LongestWait,
];

struct QueueEntry {
    /// Its key in `by_arrival`.
    arrival_key: (bool, u64),
    deadline: Timestamp,
    prompt_tokens: u32,
    queued_at: Timestamp,
}

#[derive(Default)]
pub(super) struct ResumptionQueue {
    entries: FxHashMap<RequestId, QueueEntry>,
    /// By whether the request has been refused since its last attempt started, and then by `insertion_count`.
    by_arrival: BTreeMap<(bool, u64), RequestId>,
    by_deadline: BTreeSet<(Timestamp, RequestId)>,
    by_length: BTreeSet<(u32, RequestId)>,
    insertion_count: u64,
    /// The index in [`ORDERS`] of the last turn.
    order_index: usize,
    /// When the queue has [`MAX_TURN_COUNT`] turns again.
    refilled_at: Timestamp,
    /// When a request found no scheduler or no worker, if none has been placed or deferred since.
    unavailable_since: Option<Timestamp>,
    pub last_turn_at: Timestamp,
}

impl ResumptionQueue {
    pub fn insert(
        &mut self,
        now: Timestamp,
        id: RequestId,
        deadline: Timestamp,
        prompt_tokens: u32,
        is_refused: bool,
    ) {
        self.insertion_count += 1;
        let entry = QueueEntry {
            arrival_key: (is_refused, self.insertion_count),
            deadline,
            prompt_tokens,
            queued_at: now,
        };
        self.by_arrival.insert(entry.arrival_key, id);
        self.by_deadline.insert((deadline, id));
        self.by_length.insert((prompt_tokens, id));
        self.entries.insert(id, entry);
    }

    /// Returns when the request was inserted.
    pub fn remove(&mut self, id: RequestId) -> Option<Timestamp> {
        let entry = self.entries.remove(&id)?;
        self.by_arrival.remove(&entry.arrival_key);
        self.by_deadline.remove(&(entry.deadline, id));
        self.by_length.remove(&(entry.prompt_tokens, id));
        Some(entry.queued_at)
    }

    /// Returns the earliest time of the next turn, or `None` if no request waits.
    pub fn find_turn_time(&self) -> Option<Timestamp> {
        (!self.entries.is_empty()).then(|| self.refilled_at - PROBE_INTERVAL * (MAX_TURN_COUNT - 1))
    }

    /// Spends a turn. Returns its request, and for how long that has waited while the fleet was available.
    /// Requests that have not been refused go first.
    pub fn take_turn(&mut self, now: Timestamp) -> Option<(RequestId, Duration)> {
        let (&(is_refused, _), &first_id) = self.by_arrival.first_key_value()?;
        self.order_index = (self.order_index + 1) % ORDERS.len();
        let id = match ORDERS[self.order_index] {
            Order::EarliestDeadline if is_refused => self.by_deadline.first()?.1,
            Order::ShortestPrompt if is_refused => self.by_length.first()?.1,
            _ => first_id,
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
