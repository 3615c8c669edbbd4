//! The state machine's timer.
//!
//! Tokio's timer wheel wakes its thread every 64 ms to move entries between levels, and once more
//! for each deadline that is moved earlier. A `timerfd` wakes it only at the deadline, which
//! matters with 1,000 workers on a machine (journal/worker-driver.md).

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kvfleet_protocol::{Clock, Timestamp};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Deadlines are rounded up to a multiple of this on the system's clock, so that close ones share a
/// wake-up, and those of different processes share an interrupt.
const RESOLUTION_NANOSECONDS: u64 = 1_000_000;
/// Bounds a deadline's distance from the start, so that it fits a `timespec`.
const MAX_DEADLINE_NANOSECONDS: u64 = 1 << 60;

fn read_system_clock() -> u64 {
    let time = nix::time::ClockId::CLOCK_MONOTONIC.now();
    Duration::from(time.expect("the monotonic clock exists")).as_nanos() as u64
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
    origin: Timestamp,
    /// The system's monotonic time at `origin`. It errs late, so no expiry is early.
    origin_nanoseconds: u64,
    /// `None` once it has expired.
    deadline: Option<Timestamp>,
}

impl Timer {
    pub fn new(clock: Clock) -> io::Result<Self> {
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
            origin: now,
            origin_nanoseconds: read_system_clock(),
            deadline: None,
        })
    }

    pub fn set_deadline(&mut self, deadline: Timestamp) {
        let offset = (deadline.0.saturating_sub(self.origin.0)).min(MAX_DEADLINE_NANOSECONDS);
        let system_time =
            (self.origin_nanoseconds + offset).next_multiple_of(RESOLUTION_NANOSECONDS);
        let deadline = Timestamp(self.origin.0 + (system_time - self.origin_nanoseconds));
        if self.deadline.replace(deadline) != Some(deadline) {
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
