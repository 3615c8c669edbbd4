//! The interrupted answers of one deployment that wait for their turn to request a plan. Placements earn
//! the turns, so the rate of plan requests does not grow with the backlog. See `journal/resumption-pacing.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use kvfleet_protocol::{RequestId, TenantId, Timestamp};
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

/// The orders of a tenant's turns. The first two each have over one in [`TURNS_PER_PLACEMENT`], so that
/// its placements alone raise the rate.
const ORDERS: [Order; 5] = [
    Order::EarliestDeadline,
    Order::LongestWait,
    Order::ShortestPrompt,
    Order::EarliestDeadline,
    Order::LongestWait,
];

pub(super) struct QueueEntry {
    pub tenant: TenantId,
    pub deadline: Timestamp,
    pub prompt_tokens: u32,
    /// It has been refused since its last attempt started.
    pub is_refused: bool,
    pub queued_at: Timestamp,
}

/// The refused requests of one tenant.
#[derive(Default)]
struct TenantQueue {
    by_arrival: BTreeSet<(u64, RequestId)>,
    by_deadline: BTreeSet<(Timestamp, RequestId)>,
    by_length: BTreeSet<(u32, RequestId)>,
    /// The index in [`ORDERS`] of the last turn.
    order_index: usize,
}

impl TenantQueue {
    fn select_request(&mut self) -> Option<RequestId> {
        self.order_index = (self.order_index + 1) % ORDERS.len();
        Some(match ORDERS[self.order_index] {
            Order::EarliestDeadline => self.by_deadline.first()?.1,
            Order::LongestWait => self.by_arrival.first()?.1,
            Order::ShortestPrompt => self.by_length.first()?.1,
        })
    }
}

#[derive(Default)]
pub(super) struct ResumptionQueue {
    /// Each with the `insertion_count` at its insertion.
    entries: FxHashMap<RequestId, (u64, QueueEntry)>,
    unrefused_requests: BTreeSet<(u64, RequestId)>,
    /// Those with a refused request.
    tenants: BTreeMap<TenantId, TenantQueue>,
    /// The last of `tenants` that had a turn.
    last_tenant: TenantId,
    insertion_count: u64,
    /// When the queue has [`MAX_TURN_COUNT`] turns again.
    refilled_at: Timestamp,
    /// When a request found no scheduler or no worker, if none has been placed or deferred since.
    unavailable_since: Option<Timestamp>,
    pub last_turn_at: Timestamp,
}

impl ResumptionQueue {
    pub fn insert(&mut self, id: RequestId, entry: QueueEntry) {
        self.insertion_count += 1;
        if entry.is_refused {
            let queue = self.tenants.entry(entry.tenant).or_default();
            queue.by_arrival.insert((self.insertion_count, id));
            queue.by_deadline.insert((entry.deadline, id));
            queue.by_length.insert((entry.prompt_tokens, id));
        } else {
            self.unrefused_requests.insert((self.insertion_count, id));
        }
        self.entries.insert(id, (self.insertion_count, entry));
    }

    /// Returns when the request was inserted.
    pub fn remove(&mut self, id: RequestId) -> Option<Timestamp> {
        let (number, entry) = self.entries.remove(&id)?;
        self.unrefused_requests.remove(&(number, id));
        if let Some(queue) = self.tenants.get_mut(&entry.tenant) {
            queue.by_arrival.remove(&(number, id));
            queue.by_deadline.remove(&(entry.deadline, id));
            queue.by_length.remove(&(entry.prompt_tokens, id));
            if queue.by_arrival.is_empty() {
                self.tenants.remove(&entry.tenant);
            }
        }
        Some(entry.queued_at)
    }

    /// Returns the earliest time of the next turn, or `None` if no request waits.
    pub fn find_turn_time(&self) -> Option<Timestamp> {
        (!self.entries.is_empty()).then(|| self.refilled_at - PROBE_INTERVAL * (MAX_TURN_COUNT - 1))
    }

    /// Spends a turn. Returns its request, and for how long that has waited while the fleet was available.
    /// Requests that have not been refused go first. The other turns rotate among the tenants.
    pub fn take_turn(&mut self, now: Timestamp) -> Option<(RequestId, Duration)> {
        let id = match self.unrefused_requests.first() {
            Some(&(_, id)) => id,
            None => {
                let later_tenants = self.tenants.range((Excluded(self.last_tenant), Unbounded));
                self.last_tenant = *later_tenants.chain(&self.tenants).next()?.0;
                self.tenants.get_mut(&self.last_tenant)?.select_request()?
            }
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
