//! Sheds requests while they queue for the HTTP threads. See `journal/gateway-overload.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A shorter wait is no sign of a queue.
const MIN_QUEUE_WAIT: Duration = Duration::from_millis(5);
/// The mean wait at which the HTTP threads count as overloaded.
const OVERLOAD_WAIT: Duration = Duration::from_millis(4);
/// The number of recent requests in that mean. A shorter burst is served up to `MAX_WAIT`.
const MEAN_REQUEST_COUNT: u32 = 512;
/// The mean restarts after this long without a queue, so that one burst does not shed the next.
const MEAN_RESET_TIME: Duration = Duration::from_millis(100);
/// A request that has waited longer is refused at once, since admission would most likely be late.
const MAX_WAIT: Duration = Duration::from_millis(28);

/// With credit, a queue that is younger than this is a burst, and its requests may be admitted late.
/// Shedding that starts after a longer time would itself be late.
const MAX_BURST_TIME: Duration = Duration::from_millis(50);
/// Within this time of the last shed request, a new queue is the same overload and not a burst.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);

/// A thread that has taken no request for this long, while one waited, has stalled.
const MIN_STALL_TIME: Duration = Duration::from_millis(20);

thread_local! {
    /// When this thread last took a request, and when its last stall ended.
    static THREAD_PROGRESS: Cell<Option<(Instant, Option<Instant>)>> = const { Cell::new(None) };
}

/// Returns the part of a request's `wait` that is after the calling thread's last stall. Only that
/// part shows a queue. Call it for every request.
pub(super) fn measure_wait_since_stall(now: Instant, wait: Duration) -> Duration {
    let progress = THREAD_PROGRESS.get();
    let gap = progress.map_or(Duration::MAX, |(taken_at, _)| now - taken_at);
    let resumed_at = match gap.min(wait) >= MIN_STALL_TIME {
        true => Some(now),
        false => progress.and_then(|(_, resumed_at)| resumed_at),
    };
    THREAD_PROGRESS.set(Some((now, resumed_at)));
    resumed_at.map_or(wait, |resumed_at| wait.min(now - resumed_at))
}

/// Sheds requests before their bodies are parsed while a standing queue exists.
#[derive(Default)]
pub(super) struct BacklogMonitor {
    history: Mutex<WaitHistory>,
}

#[derive(Default)]
struct WaitHistory {
    mean_wait: Duration,
    /// The last time that a request had waited `MIN_QUEUE_WAIT` or more.
    last_queued_at: Option<Instant>,
    /// The first such time since a request waited less.
    queued_since: Option<Instant>,
    last_shed_at: Option<Instant>,
}

impl BacklogMonitor {
    /// Records the `wait` of a request's headers, and returns whether to refuse the request.
    pub fn record_and_check(&self, now: Instant, wait: Duration, has_credit: bool) -> bool {
        let mut history = self.history.lock();
        history.mean_wait = history.mean_wait * (MEAN_REQUEST_COUNT - 1) / MEAN_REQUEST_COUNT;
        if wait < MIN_QUEUE_WAIT {
            history.queued_since = None;
            return false;
        }
        let previous_at = history.last_queued_at.replace(now);
        if previous_at.is_some_and(|previous_at| now - previous_at > MEAN_RESET_TIME) {
            (history.mean_wait, history.queued_since) = (Duration::ZERO, None);
        }
        history.mean_wait += wait.min(MAX_WAIT) / MEAN_REQUEST_COUNT;
        let is_burst = now - *history.queued_since.get_or_insert(now) < MAX_BURST_TIME
            && (history.last_shed_at).is_none_or(|shed_at| now - shed_at > OVERLOAD_MEMORY);
        let is_shed =
            !(has_credit && is_burst) && (wait > MAX_WAIT || history.mean_wait > OVERLOAD_WAIT);
        if is_shed {
            history.last_shed_at = Some(now);
        }
        is_shed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_no_queue_but_the_time_after_it_is() {
        let start = Instant::now();
        for (now, wait, expected) in [
            (0, 1, 1),
            // A stall from 10 to 80 ms, and then the requests that arrived during it.
            (80, 70, 0),
            (81, 40, 1),
            (95, 30, 15),
            (110, 40, 30),
            // The thread is busy, and its queue grows.
            (125, 42, 42),
            // It was idle.
            (500, 6, 6),
        ] {
            let [now, wait] = [now, wait].map(Duration::from_millis);
            let actual = measure_wait_since_stall(start + now, wait);
            assert_eq!(actual.as_millis(), expected, "at {now:?}");
        }
    }

    #[test]
    fn credit_spares_a_burst_but_not_a_standing_queue() {
        let (monitor, start) = (BacklogMonitor::default(), Instant::now());
        for (now, wait, is_shed) in [
            (0, 30, false),
            (40, 45, false),
            (45, 1, false),
            (60, 30, false),
            (115, 30, true),
            // Shedding has emptied the queue, but the overload goes on.
            (120, 1, false),
            (150, 30, true),
            (2000, 30, false),
        ] {
            let [now, wait] = [now, wait].map(Duration::from_millis);
            assert_eq!(
                monitor.record_and_check(start + now, wait, true),
                is_shed,
                "at {now:?}"
            );
        }
    }

    #[test]
    fn sheds_late_requests_and_those_in_a_standing_queue() {
        let (monitor, now) = (BacklogMonitor::default(), Instant::now());
        assert!(monitor.record_and_check(now, Duration::from_secs(10), false));
        let decisions: Vec<_> = (0..500)
            .map(|_| monitor.record_and_check(now, 2 * OVERLOAD_WAIT, false))
            .collect();
        assert!(!decisions[300] && decisions[499]);
        assert!(!monitor.record_and_check(now, Duration::ZERO, false));
        assert!(monitor.record_and_check(now + MEAN_RESET_TIME, 2 * OVERLOAD_WAIT, false));
        assert!(!monitor.record_and_check(now + 3 * MEAN_RESET_TIME, 2 * OVERLOAD_WAIT, false));
    }
}
