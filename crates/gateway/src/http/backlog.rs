//! Applies the refusal cutoff to requests that queue for an HTTP thread, before their bodies are
//! parsed. See `journal/gateway-overload.md`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use crate::requests::REFUSAL_CUTOFF;

/// A shorter wait is no sign of a queue. It is also the longest wait in overload, where a queue as
/// long as the cutoff would leave no request the time for a plan.
const MIN_QUEUE_WAIT: Duration = Duration::from_millis(5);
/// A queue that lasts longer than this is overload: a burst would reach the cutoff.
const MAX_BURST_TIME: Duration = REFUSAL_CUTOFF.saturating_sub(MIN_QUEUE_WAIT);
/// An overload ends once no request has queued for this long.
const OVERLOAD_HOLD_TIME: Duration = Duration::from_millis(100);
/// A thread that takes no request for this long has stalled or was idle, so its next queue is new.
const MIN_STALL_TIME: Duration = Duration::from_millis(20);

thread_local! {
    static BACKLOG: RefCell<Backlog> = RefCell::new(Backlog::new(Instant::now()));
}

/// Returns whether to refuse a request whose headers have waited `wait` for the calling thread. Call it
/// for every request. `is_exempt` says whether another tenant has caused a standing queue.
pub(super) fn should_shed_request(
    now: Instant,
    wait: Duration,
    has_credit: bool,
    is_exempt: impl FnOnce() -> bool,
) -> bool {
    // Credit can admit a request after the cutoff.
    BACKLOG.with_borrow_mut(|backlog| backlog.record_wait(now, wait)) && !is_exempt()
        || wait >= MAX_BURST_TIME && !has_credit
}

struct Backlog {
    last_request_at: Instant,
    queue_started_at: Instant,
    overloaded_until: Instant,
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self {
            last_request_at: now,
            queue_started_at: now,
            overloaded_until: now,
        }
    }

    /// Returns whether the request is part of a standing queue.
    fn record_wait(&mut self, now: Instant, wait: Duration) -> bool {
        let gap = now - std::mem::replace(&mut self.last_request_at, now);
        if wait < MIN_QUEUE_WAIT || gap >= MIN_STALL_TIME {
            // The time of a stall is not part of the queue's age.
            self.queue_started_at = if wait < MIN_STALL_TIME {
                now - wait
            } else {
                now
            };
        }
        let queue_age = now - self.queue_started_at;
        // A request that is much older than the queue waited for a stall.
        let is_standing = (MIN_QUEUE_WAIT..queue_age + MIN_STALL_TIME).contains(&wait)
            && (now < self.overloaded_until || queue_age >= MAX_BURST_TIME);
        if is_standing {
            self.overloaded_until = now + OVERLOAD_HOLD_TIME;
        }
        is_standing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the time and the wait of each request in milliseconds, and returns the times of those shed.
    fn list_shed_times(requests: &[(u64, u64)], has_credit: bool) -> Vec<u64> {
        let start = Instant::now();
        BACKLOG.set(Backlog::new(start));
        let is_shed = |&&(time, wait): &&(u64, u64)| {
            let [time, wait] = [time, wait].map(Duration::from_millis);
            should_shed_request(start + time, wait, has_credit, || false)
        };
        requests
            .iter()
            .filter(is_shed)
            .map(|request| request.0)
            .collect()
    }

    #[test]
    fn a_request_that_a_stall_has_made_late_needs_credit() {
        let requests = [
            (0, 1),
            (80, 70),
            (81, 40),
            (95, 24),
            (110, 60),
            (170, 90),
            (185, 20),
        ];
        assert!(list_shed_times(&requests, true).is_empty());
        assert_eq!(list_shed_times(&requests, false), [80, 81, 110, 170]);
    }

    #[test]
    fn a_standing_queue_is_shed_until_the_overload_has_ended() {
        let requests = [
            (15, 8),
            (30, 8),
            (45, 8),
            (60, 8),
            (61, 1),
            (150, 8),
            (2000, 8),
        ];
        for has_credit in [false, true] {
            assert_eq!(list_shed_times(&requests, has_credit), [30, 45, 60, 150]);
        }
    }

    #[test]
    fn a_standing_queue_sheds_no_exempt_request() {
        list_shed_times(&[(15, 8), (30, 8)], false);
        let now = BACKLOG.with_borrow(|backlog| backlog.last_request_at);
        for is_exempt in [true, false] {
            assert_eq!(
                should_shed_request(now, MIN_QUEUE_WAIT, false, || is_exempt),
                !is_exempt
            );
        }
    }
}
