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

/// Deadlines are rounded up to this, so that close ones share a wake-up.
const RESOLUTION_NANOSECONDS: u64 = 1_000_000;
/// Bounds a deadline, so that it fits a `timespec`.
const MAX_DELAY: Duration = Duration::from_secs(1 << 30);

struct Descriptor(TimerFd);

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

pub(super) struct Timer {
    descriptor: AsyncFd<Descriptor>,
    clock: Clock,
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
        Ok(Self {
            descriptor,
            clock,
            deadline: None,
        })
    }

    pub fn set_deadline(&mut self, deadline: Timestamp) {
        let deadline = Timestamp(
            deadline
                .0
                .checked_next_multiple_of(RESOLUTION_NANOSECONDS)
                .unwrap_or(u64::MAX),
        );
        if self.deadline.replace(deadline) != Some(deadline) {
            // A zero delay would disarm the timer.
            let delay = (deadline - self.clock.now()).clamp(Duration::from_nanos(1), MAX_DELAY);
            let expiration = Expiration::OneShot(delay.into());
            let result = self
                .descriptor
                .get_ref()
                .0
                .set(expiration, TimerSetTimeFlags::empty());
            result.expect("the descriptor and the delay are valid");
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
