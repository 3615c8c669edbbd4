//! The state machine's timer.
//!
//! Tokio's timer wheel wakes its thread every 64 ms to move entries between levels, and once more
//! for each deadline that is moved earlier. A `timerfd` wakes it only at the deadline, which
//! matters with 1,000 workers on a machine (journal/worker-driver.md).

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kvfleet_protocol::{Clock, Timestamp};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Deadlines are rounded up to a multiple of this on the system's clock, so that close ones share a
/// wake-up, and those of different processes share an interrupt. `worker.wake_interval` rounds further.
const RESOLUTION_NANOSECONDS: u64 = 1_000_000;
/// Bounds a deadline, so that it fits a `timespec`.
const MAX_DEADLINE: Timestamp = Timestamp(1 << 60);

/// When a worker's timer expires, for the thread that runs the worker.
#[derive(Clone, Debug, Default)]
pub struct NextWake {
    system_nanoseconds: Arc<AtomicU64>,
}

impl NextWake {
    /// Blocks until the timer expires, if that is within `wake_interval`. Called before a runtime
    /// parks, this makes the messages of that time share the timer's wake-up.
    pub fn sleep_if_within(&self, wake_interval: Duration) {
        if let Some(remaining) = self.get_time_within(wake_interval, read_system_clock()) {
            std::thread::sleep(remaining);
        }
    }

    fn get_time_within(&self, wake_interval: Duration, now_nanoseconds: u64) -> Option<Duration> {
        let expiry = self.system_nanoseconds.load(Ordering::Relaxed);
        let remaining = Duration::from_nanos(expiry.checked_sub(now_nanoseconds)?);
        (remaining <= wake_interval).then_some(remaining)
    }
}

fn read_system_clock() -> u64 {
    let time = nix::time::ClockId::CLOCK_MONOTONIC.now();
    Duration::from(time.expect("the monotonic clock exists")).as_nanos() as u64
}

/// The times on the system's clock at which a timer can expire.
struct Grid {
    period_nanoseconds: u64,
    /// Differs between workers, so that they do not all wake at once.
    phase_nanoseconds: u64,
}

impl Grid {
    fn new(wake_interval: Duration, seed: u64) -> Self {
        let step_count = (wake_interval.as_nanos() as u64 / RESOLUTION_NANOSECONDS).max(1);
        Self {
            period_nanoseconds: step_count * RESOLUTION_NANOSECONDS,
            phase_nanoseconds: seed % step_count * RESOLUTION_NANOSECONDS,
        }
    }

    fn round_up(&self, system_time: u64) -> u64 {
        (system_time + self.phase_nanoseconds).next_multiple_of(self.period_nanoseconds)
            - self.phase_nanoseconds
    }
}

struct Descriptor(TimerFd);

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

pub(super) struct Timer {
    descriptor: AsyncFd<Descriptor>,
    clock: Clock,
    /// The system's monotonic time at `Timestamp::ZERO`. It errs late, so no expiry is early.
    origin_nanoseconds: u64,
    grid: Grid,
    next_wake: NextWake,
    /// `None` once it has expired.
    deadline: Option<Timestamp>,
}

impl Timer {
    pub fn new(
        clock: Clock,
        wake_interval: Duration,
        seed: u64,
        next_wake: NextWake,
    ) -> io::Result<Self> {
        let timer = TimerFd::new(
            ClockId::CLOCK_MONOTONIC,
            TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC,
        )?;
        // SAFETY: `Descriptor` owns its file descriptor and never replaces it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(Descriptor(timer), Interest::READABLE) }?;
        let now = clock.now();
        Ok(Self {
            descriptor,
            clock,
            origin_nanoseconds: read_system_clock() - now.0,
            grid: Grid::new(wake_interval, seed),
            next_wake,
            deadline: None,
        })
    }

    pub fn set_deadline(&mut self, deadline: Timestamp) {
        let system_time = self
            .grid
            .round_up(self.origin_nanoseconds + deadline.min(MAX_DEADLINE).0);
        let deadline = Timestamp(system_time - self.origin_nanoseconds);
        if self.deadline.replace(deadline) != Some(deadline) {
            (self.next_wake.system_nanoseconds).store(system_time, Ordering::Relaxed);
            let expiration = Expiration::OneShot(Duration::from_nanos(system_time).into());
            let timer = &self.descriptor.get_ref().0;
            let result = timer.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
            result.expect("the descriptor and the deadline are valid");
        }
    }

    /// Returns the time since the deadline, once it has passed.
    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<Duration> {
        loop {
            let now = self.clock.now();
            if let Some(deadline) = self.deadline.take_if(|deadline| *deadline <= now) {
                return Poll::Ready(now - deadline);
            }
            // Each expiry is a new edge, so the descriptor needs no read.
            let readiness = ready!(self.descriptor.poll_read_ready(context));
            readiness
                .expect("the runtime outlives its tasks")
                .clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAKE_INTERVAL: Duration = Duration::from_millis(4);

    #[test]
    fn a_deadline_is_never_early_and_less_than_one_interval_late() {
        let round_up = |seed, time| Grid::new(WAKE_INTERVAL, seed).round_up(time);
        for time in (0..20_000_000).step_by(250_000) {
            for seed in 0..4 {
                assert!((time..time + 4_000_000).contains(&round_up(seed, time)));
            }
        }
        let expiries = [0, 1, 2, 3].map(|seed| round_up(seed, 8_000_001) / 1_000_000);
        assert_eq!(expiries, [12, 11, 10, 9]);
        assert_eq!(Grid::new(Duration::ZERO, 3).round_up(8_000_001), 9_000_000);
    }

    #[tokio::test]
    async fn the_thread_sleeps_only_for_a_timer_within_the_interval() {
        let (clock, next_wake) = (Clock::start(), NextWake::default());
        let mut timer = Timer::new(clock, WAKE_INTERVAL, 0, next_wake.clone()).unwrap();
        timer.set_deadline(Timestamp(1_000_000_000));
        let expiry = timer.origin_nanoseconds + timer.deadline.unwrap().0;
        let get_time = |now| next_wake.get_time_within(WAKE_INTERVAL, now);
        assert_eq!(get_time(expiry - 4_000_001), None);
        assert_eq!(get_time(expiry - 4_000_000), Some(WAKE_INTERVAL));
        assert_eq!(get_time(expiry + 1), None);
    }
}
