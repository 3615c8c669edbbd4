//! A priority queue that drains at the rate of a link or an SSD.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::Timestamp;

use crate::priority::Priority;

/// The most credit that an idle limiter accumulates.
pub(super) const BURST: Duration = Duration::from_millis(5);

/// On a saturated limiter, one item in this many is a background one.
const BACKGROUND_PERIOD: u32 = 16;

struct Entry<T> {
    due_at: Timestamp,
    /// Time on the device before this is not spent on the item.
    earliest_start: Timestamp,
    byte_count: u64,
    item: T,
}

/// An item leaves once all of its bytes are paid for, so the output is never more than [`BURST`]
/// ahead of a device of that rate, whatever the item's size.
pub(super) struct Limiter<T> {
    /// Zero is unlimited.
    nanoseconds_per_byte: f64,
    /// The device's time up to here is spent on items that have left, or was idle.
    paid_until: Timestamp,
    ready_at: Timestamp,
    foreground: VecDeque<Entry<T>>,
    background: VecDeque<Entry<T>>,
    foreground_bytes: u64,
    consecutive_foreground_count: u32,
}

impl<T> Limiter<T> {
    pub fn new(bytes_per_second: Option<f64>) -> Self {
        Self {
            nanoseconds_per_byte: bytes_per_second.map_or(0.0, |rate| 1e9 / rate),
            paid_until: Timestamp::ZERO,
            ready_at: Timestamp::MAX,
            foreground: VecDeque::new(),
            background: VecDeque::new(),
            foreground_bytes: 0,
            consecutive_foreground_count: 0,
        }
    }

    /// Returns when `pop_ready` will yield an item, or `Timestamp::MAX` with an empty queue.
    #[inline]
    pub fn get_ready_time(&self) -> Timestamp {
        self.ready_at
    }

    pub fn get_foreground_bytes(&self) -> u64 {
        self.foreground_bytes
    }

    pub fn push(&mut self, now: Timestamp, priority: Priority, byte_count: u64, item: T) {
        self.push_streamed(now, now, priority, byte_count, item);
    }

    /// Like `push` for an item that has just taken its whole length to arrive from another device,
    /// and that this one would have been forwarding since `requested_at` at the earliest. This
    /// matters only for items longer than [`BURST`].
    pub fn push_streamed(
        &mut self,
        now: Timestamp,
        requested_at: Timestamp,
        priority: Priority,
        byte_count: u64,
        item: T,
    ) {
        let earliest_start = (now - self.get_cost(byte_count).max(BURST)).max(requested_at - BURST);
        if self.ready_at == Timestamp::MAX {
            self.paid_until = self.paid_until.max(earliest_start);
        }
        let queue = if priority.is_background {
            &mut self.background
        } else {
            self.foreground_bytes += byte_count;
            &mut self.foreground
        };
        let due_at = priority.due_at;
        let index = queue.partition_point(|entry| entry.due_at <= due_at);
        queue.insert(
            index,
            Entry {
                due_at,
                earliest_start,
                byte_count,
                item,
            },
        );
        self.update_ready_time();
    }

    #[inline]
    pub fn pop_ready(&mut self, now: Timestamp) -> Option<T> {
        if now < self.ready_at {
            return None;
        }
        let entry = if self.is_background_next() {
            self.consecutive_foreground_count = 0;
            self.background.pop_front()?
        } else {
            let entry = self.foreground.pop_front()?;
            self.consecutive_foreground_count += u32::from(!self.background.is_empty());
            self.foreground_bytes -= entry.byte_count;
            entry
        };
        // A late timer loses no throughput, and a pause gains no more than the burst.
        let pause = (now - BURST) - self.ready_at;
        self.paid_until = if self.foreground.is_empty() && self.background.is_empty() {
            self.ready_at + pause
        } else {
            // An item that this one has overtaken keeps the time that it had paid.
            self.paid_until + self.get_cost(entry.byte_count) + pause
        };
        self.update_ready_time();
        Some(entry.item)
    }

    /// Removes and returns the items for which `is_cancelled` holds.
    pub fn cancel(&mut self, now: Timestamp, is_cancelled: impl Fn(&T) -> bool) -> Vec<T> {
        if self
            .get_next()
            .is_some_and(|entry| is_cancelled(&entry.item))
        {
            self.paid_until = self.paid_until.max(now - BURST);
        }
        let mut cancelled = Vec::new();
        for queue in [&mut self.foreground, &mut self.background] {
            for entry in std::mem::take(queue) {
                if is_cancelled(&entry.item) {
                    cancelled.push(entry.item);
                } else {
                    queue.push_back(entry);
                }
            }
        }
        self.foreground_bytes = self.foreground.iter().map(|entry| entry.byte_count).sum();
        self.update_ready_time();
        cancelled
    }

    fn is_background_next(&self) -> bool {
        !self.background.is_empty()
            && (self.foreground.is_empty()
                || self.consecutive_foreground_count + 1 >= BACKGROUND_PERIOD)
    }

    fn get_next(&self) -> Option<&Entry<T>> {
        if self.is_background_next() {
            self.background.front()
        } else {
            self.foreground.front()
        }
    }

    fn get_cost(&self, byte_count: u64) -> Duration {
        Duration::from_nanos((byte_count as f64 * self.nanoseconds_per_byte) as u64)
    }

    fn update_ready_time(&mut self) {
        self.ready_at = self.get_next().map_or(Timestamp::MAX, |entry| {
            self.paid_until.max(entry.earliest_start) + self.get_cost(entry.byte_count)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1_000_000_000);
    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns a limiter of 1,000 bytes per millisecond with `item_count` items of 4 ms each.
    fn create_backlog(item_count: u32) -> Limiter<u32> {
        let mut limiter = Limiter::new(Some(1e6));
        for item in 0..item_count {
            limiter.push(
                START,
                Priority::new(START, Some(Duration::from_secs(1))),
                4000,
                item,
            );
        }
        limiter
    }

    #[test]
    fn late_timers_lose_no_throughput() {
        let mut limiter = create_backlog(100);
        let mut now = START;
        while limiter.get_ready_time() != Timestamp::MAX {
            now = now.max(limiter.get_ready_time() + MILLISECOND);
            assert!(limiter.pop_ready(now).is_some());
        }
        assert_eq!(now - START, 400 * MILLISECOND - BURST + MILLISECOND);
    }

    #[test]
    fn pause_gains_one_burst_at_most() {
        let mut limiter = create_backlog(100);
        let now = START + Duration::from_secs(10);
        assert_eq!(std::iter::from_fn(|| limiter.pop_ready(now)).count(), 2);
    }

    #[test]
    fn earliest_due_goes_first_and_background_is_not_starved() {
        let mut limiter = create_backlog(100);
        limiter.push(START, Priority::new(START, None), 4000, 1000);
        limiter.push(START, Priority::new(START, Some(MILLISECOND)), 4000, 2000);
        let order: Vec<_> = (0..102)
            .filter_map(|_| limiter.pop_ready(limiter.get_ready_time()))
            .collect();
        assert_eq!(order[..3], [2000, 0, 1]);
        assert_eq!(order[BACKGROUND_PERIOD as usize - 1], 1000);
    }

    #[test]
    fn overtaking_item_pays_its_own_time_and_the_other_keeps_its_progress() {
        let mut limiter = Limiter::new(Some(1e6));
        limiter.push(
            START,
            Priority::new(START, Some(Duration::from_secs(1))),
            40_000,
            0,
        );
        let now = START + 30 * MILLISECOND;
        limiter.push(now, Priority::new(now, Some(MILLISECOND)), 20_000, 1);
        for (item, expected_milliseconds) in [(1, 45), (0, 55)] {
            let ready_at = limiter.get_ready_time();
            assert_eq!(ready_at - START, expected_milliseconds * MILLISECOND);
            assert_eq!(limiter.pop_ready(ready_at), Some(item));
        }
    }
}
