//! The order of unfinished prefill requests, and the rules that keep accepted work on time.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

use crate::engine::PrefillId;
use crate::priority::Priority;

/// What the order needs to know of a request.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub duration: Duration,
    pub late_at: Timestamp,
}

impl Demand {
    /// Returns whether work that would end at `finish_at` is on time, but not after `delay`.
    fn is_made_late(self, finish_at: Timestamp, delay: Duration) -> bool {
        !self.duration.is_zero() && finish_at <= self.late_at && finish_at + delay > self.late_at
    }
}

/// In service order.
#[derive(Default)]
pub(super) struct PrefillOrder(Vec<(Priority, PrefillId)>);

impl PrefillOrder {
    pub fn iter(&self) -> impl Iterator<Item = (Priority, PrefillId)> {
        self.0.iter().copied()
    }

    fn find_index(&self, priority: Priority) -> usize {
        self.0.partition_point(|entry| entry.0 <= priority)
    }

    pub fn insert(&mut self, priority: Priority, id: PrefillId) {
        self.0.insert(self.find_index(priority), (priority, id));
    }

    pub fn remove(&mut self, id: PrefillId) {
        self.0.retain(|entry| entry.1 != id);
    }

    /// Returns whether a new request would be on time, and would make no other late. An idle
    /// worker takes any. `shared` lists the compute of other requests that the new one waits for,
    /// which inherits its priority.
    pub fn can_admit(
        &self,
        now: Timestamp,
        priority: Priority,
        new: Demand,
        shared: &[(PrefillId, Duration)],
        get_demand: impl Fn(PrefillId) -> Demand,
    ) -> bool {
        let (earlier, later) = self.0.split_at(self.find_index(priority));
        let get_shared_time = |id| {
            let entry = shared.iter().find(|entry| entry.0 == id);
            entry.map_or(Duration::ZERO, |entry| entry.1)
        };
        let queue_time: Duration = earlier
            .iter()
            .map(|entry| get_demand(entry.1).duration)
            .sum();
        let inherited_time: Duration = later.iter().map(|entry| get_shared_time(entry.1)).sum();
        let mut delay = new.duration + inherited_time;
        if !queue_time.is_zero() && now + queue_time + delay > new.late_at {
            return false;
        }
        let mut finish_at = now + queue_time;
        !later.iter().any(|&(_, id)| {
            let demand = get_demand(id);
            finish_at += demand.duration;
            delay -= get_shared_time(id);
            demand.is_made_late(finish_at, delay)
        })
    }

    /// Returns the earliest priority from `target` at which compute of length `delay` makes no
    /// request late. Requests after `limit` already wait for that compute.
    pub fn find_earliest_safe_priority(
        &self,
        now: Timestamp,
        target: Priority,
        limit: Option<Priority>,
        delay: Duration,
        get_demand: impl Fn(PrefillId) -> Demand,
    ) -> Priority {
        let end = limit.map_or(self.0.len(), |limit| self.find_index(limit));
        let (mut earliest, mut finish_at) = (target, now);
        for &(priority, id) in &self.0[..end] {
            let demand = get_demand(id);
            finish_at += demand.duration;
            if priority > target && demand.is_made_late(finish_at, delay) {
                earliest = priority;
                earliest.due_at += Duration::from_nanos(1);
            }
        }
        limit.map_or(earliest, |limit| earliest.min(limit))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Known issue: each admission sums the whole queue, so a worker's CPU time grows with the square of its rate of
    /// tiny jobs. The count stands for that time.
    #[test]
    #[should_panic(expected = "an admission has visited")]
    fn an_admission_visits_few_of_the_queued_requests() {
        let (now, target) = (Timestamp::ZERO, Duration::from_secs(2));
        let (mut order, priority) = (PrefillOrder::default(), Priority::new(now, Some(target)));
        let mut ids = slotmap::SlotMap::with_key();
        (0..8000).for_each(|_| order.insert(priority, ids.insert(())));
        let demand = Demand {
            duration: Duration::from_micros(100),
            late_at: now + target,
        };
        let visit_count = Cell::new(0);
        assert!(order.can_admit(now, priority, demand, &[], |_| {
            visit_count.update(|count| count + 1);
            demand
        }));
        let visit_count = visit_count.get();
        assert!(
            visit_count < 1000,
            "an admission has visited {visit_count} requests"
        );
    }
}
