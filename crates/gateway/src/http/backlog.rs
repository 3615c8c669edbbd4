//! Applies the refusal cutoff to requests that queue for an HTTP thread, before their bodies are
//! parsed. See `journal/gateway-overload.md` and `journal/gateway-pauses.md`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use crate::requests::{REFUSAL_CUTOFF, REFUSAL_TIME_LIMIT};

/// A shorter wait is no sign of a queue. It is also the longest wait in overload, where a queue as
/// long as the cutoff would leave no request the time for a plan.
const MIN_QUEUE_WAIT: Duration = Duration::from_millis(5);
/// A queue that lasts longer than this is overload: a burst would reach the cutoff.
const MAX_BURST_TIME: Duration = REFUSAL_CUTOFF.saturating_sub(MIN_QUEUE_WAIT);
/// An overload ends once no request has queued for this long.
const OVERLOAD_HOLD_TIME: Duration = Duration::from_millis(100);
/// A thread that takes no request for this long has stalled or was idle, so its next queue is new.
const MIN_STALL_TIME: Duration = Duration::from_millis(20);
/// On a thread with idle time, a standing queue starts an overload only if work causes this much of a wait.
const MIN_OVERLOAD_WORK_WAIT: Duration = Duration::from_millis(15);
/// The most CPU time between two requests that counts as work. A virtual machine's kernel may charge
/// its host's pauses and page faults to the running thread.
const MAX_STEP_TIME: Duration = Duration::from_millis(10);
/// The time constant of a thread's idle share.
const IDLE_WINDOW: Duration = Duration::from_millis(200);
/// A thread with a smaller idle share is saturated, whether by work or by a lack of CPU time.
const MIN_IDLE_SHARE: f64 = 0.125;

thread_local! {
    static BACKLOG: RefCell<Backlog> = RefCell::new(Backlog::new(Instant::now()));
}

/// Call it when the calling thread starts or stops waiting for work.
pub(super) fn set_thread_idle(is_idle: bool) {
    BACKLOG.with_borrow_mut(|backlog| backlog.idle_share.set_idle(Instant::now(), is_idle));
}

/// Returns whether to refuse a request whose headers have waited `wait` for the calling thread. Call it
/// for every request. `is_exempt` says whether another tenant has caused a standing queue.
pub(super) fn should_shed_request(
    now: Instant,
    wait: Duration,
    has_credit: bool,
    is_exempt: impl FnOnce() -> bool,
) -> bool {
    let cpu_time = read_thread_cpu_time();
    BACKLOG
        .with_borrow_mut(|backlog| backlog.should_shed(now, cpu_time, wait, has_credit, is_exempt))
}

fn read_thread_cpu_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: the pointer is valid for the call. With this clock, the call cannot fail.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// A moving average of the time in which a thread has nothing to do.
struct IdleShare {
    share: f64,
    is_idle: bool,
    updated_at: Instant,
}

impl IdleShare {
    fn set_idle(&mut self, now: Instant, is_idle: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let target = f64::from(std::mem::replace(&mut self.is_idle, is_idle));
        self.share =
            target + (self.share - target) * (-elapsed.div_duration_f64(IDLE_WINDOW)).exp();
    }
}

struct Backlog {
    last_request_at: Instant,
    queue_started_at: Instant,
    overloaded_until: Instant,
    idle_share: IdleShare,
    latest_arrival: Instant,
    /// The thread's CPU time at `last_request_at`.
    cpu_time: Duration,
    /// What the last request would have waited if the thread had never lost its core.
    work_wait: Duration,
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self {
            last_request_at: now,
            queue_started_at: now,
            overloaded_until: now,
            idle_share: IdleShare {
                share: 1.0,
                is_idle: false,
                updated_at: now,
            },
            latest_arrival: now,
            cpu_time: Duration::ZERO,
            work_wait: Duration::ZERO,
        }
    }

    fn should_shed(
        &mut self,
        now: Instant,
        cpu_time: Duration,
        wait: Duration,
        has_credit: bool,
        is_exempt: impl FnOnce() -> bool,
    ) -> bool {
        let is_overloaded = self.record_request(now, cpu_time, wait);
        // Credit can admit a request after the cutoff. So can a scheduler, once a refusal would be late anyway.
        let can_be_admitted = wait < MAX_BURST_TIME
            || has_credit
            || wait >= REFUSAL_TIME_LIMIT
                && self.has_idle_time()
                && self.work_wait < MIN_OVERLOAD_WORK_WAIT;
        is_overloaded && !is_exempt() || !can_be_admitted
    }

    fn has_idle_time(&self) -> bool {
        self.idle_share.share >= MIN_IDLE_SHARE
    }

    /// Returns whether the request is part of an overload. A thread with idle time catches up after
    /// a pause, so only the wait that its own work causes counts there.
    fn record_request(&mut self, now: Instant, cpu_time: Duration, wait: Duration) -> bool {
        self.update_work_wait(now, cpu_time, wait);
        let is_standing = self.record_wait(now, wait);
        self.idle_share.set_idle(now, false);
        let min_work_wait = match now < self.overloaded_until {
            true => MIN_QUEUE_WAIT,
            false => MIN_OVERLOAD_WORK_WAIT,
        };
        let is_overloaded =
            is_standing && (!self.has_idle_time() || self.work_wait >= min_work_wait);
        if is_overloaded {
            self.overloaded_until = now + OVERLOAD_HOLD_TIME;
        }
        is_overloaded
    }

    /// Lindley's recursion, with CPU time as the service time.
    fn update_work_wait(&mut self, now: Instant, cpu_time: Duration, wait: Duration) {
        let work = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        // Several connections are not read in the order of arrival.
        let arrival_gap = (now - wait).saturating_duration_since(self.latest_arrival);
        self.latest_arrival += arrival_gap;
        self.work_wait = (self.work_wait + work.min(MAX_STEP_TIME))
            .saturating_sub(arrival_gap)
            .min(wait);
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
        (MIN_QUEUE_WAIT..queue_age + MIN_STALL_TIME).contains(&wait)
            && (now < self.overloaded_until || queue_age >= MAX_BURST_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the time and the wait of each request in milliseconds, and returns the times of those that
    /// a thread without idle time sheds.
    fn list_shed_times(requests: &[(u64, u64)], has_credit: bool, is_exempt: bool) -> Vec<u64> {
        let start = Instant::now();
        let mut backlog = Backlog::new(start);
        backlog.idle_share.share = 0.0;
        let is_shed = |&&(time, wait): &&(u64, u64)| {
            let [time, wait] = [time, wait].map(Duration::from_millis);
            backlog.should_shed(start + time, time, wait, has_credit, || is_exempt)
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
        assert!(list_shed_times(&requests, true, false).is_empty());
        assert_eq!(list_shed_times(&requests, false, false), [80, 81, 110, 170]);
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
            assert_eq!(
                list_shed_times(&requests, has_credit, false),
                [30, 45, 60, 150]
            );
        }
    }

    #[test]
    fn a_standing_queue_sheds_no_exempt_request() {
        assert_eq!(list_shed_times(&[(15, 8), (30, 8)], false, false), [30]);
        assert!(list_shed_times(&[(15, 8), (30, 8)], false, true).is_empty());
    }

    #[test]
    fn without_credit_a_thread_with_idle_time_refuses_after_a_pause_only_while_that_is_timely() {
        let start = Instant::now();
        let mut backlog = Backlog::new(start);
        let decisions = [(80, 70), (81, 55), (82, 40), (83, 20)].map(|(time, wait)| {
            let [time, wait] = [time, wait].map(Duration::from_millis);
            backlog.should_shed(start + time, Duration::ZERO, wait, false, || false)
        });
        assert_eq!(decisions, [false, false, true, false]);
    }

    const TICK: Duration = Duration::from_micros(100);
    const SERVICE_TICKS: u32 = 8;

    /// Runs a thread with credit for 4 s. A request takes `SERVICE_TICKS`, or one tick if it is shed.
    /// `is_paused` receives the time in milliseconds. Returns the time and the wait of each shed request.
    fn simulate_thread(
        arrival_interval_ticks: u32,
        is_paused: impl Fn(u32) -> bool,
    ) -> Vec<(Duration, Duration)> {
        let start = Instant::now();
        let (mut backlog, mut shed_requests) = (Backlog::new(start), Vec::new());
        let (mut next_arrival_tick, mut remaining_ticks) = (0, 0);
        let mut cpu_time = Duration::ZERO;
        for tick in (0..40_000).filter(|tick| !is_paused(tick / 10)) {
            let now = start + TICK * tick;
            let is_idle = remaining_ticks == 0 && tick < next_arrival_tick;
            backlog.idle_share.set_idle(now, is_idle);
            if is_idle {
                continue;
            } else if remaining_ticks == 0 {
                let wait = TICK * (tick - next_arrival_tick);
                next_arrival_tick += arrival_interval_ticks;
                remaining_ticks = SERVICE_TICKS;
                if backlog.should_shed(now, cpu_time, wait, true, || false) {
                    shed_requests.push((TICK * tick, wait));
                    remaining_ticks = 1;
                }
            }
            remaining_ticks -= 1;
            cpu_time += TICK;
        }
        shed_requests
    }

    #[test]
    fn a_thread_with_idle_time_sheds_nothing_after_pauses() {
        let schedules: [fn(u32) -> bool; 3] = [
            |time| time % 200 < 60 && time % 20 < 18,
            |time| time % 60 < 18,
            |time| time % 1000 >= 800,
        ];
        for is_paused in schedules {
            assert_eq!(simulate_thread(3 * SERVICE_TICKS, is_paused), []);
        }
    }

    #[test]
    fn a_thread_with_too_much_work_sheds_the_excess_before_the_cutoff() {
        for interval_ticks in [2, 4, 7] {
            let shed_requests = simulate_thread(interval_ticks, |_| false);
            assert!(shed_requests.iter().all(|(_, wait)| *wait < REFUSAL_CUTOFF));
            let excess_count =
                40_000 * (SERVICE_TICKS - interval_ticks) / (interval_ticks * (SERVICE_TICKS - 1));
            assert!(shed_requests.len().abs_diff(excess_count as usize) < 50);
        }
    }

    #[test]
    fn a_thread_with_too_little_cpu_time_sheds_before_the_cutoff_once_it_has_no_idle_time() {
        let mut shed_requests = simulate_thread(2 * SERVICE_TICKS, |time| time % 4 != 0);
        shed_requests.retain(|(time, _)| *time > Duration::from_secs(1));
        assert!(shed_requests.len() > 500);
        assert!(shed_requests.iter().all(|(_, wait)| *wait < REFUSAL_CUTOFF));
    }
}
