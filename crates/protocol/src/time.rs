//! The clock value that state machines receive.

use std::ops::{Add, AddAssign, Sub};
use std::time::{Duration, Instant};

/// Nanoseconds on one node's monotonic or virtual clock. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub fn as_secs_f64(self) -> f64 {
        self.0 as f64 * 1e-9
    }
}

fn convert_to_nanoseconds(duration: Duration) -> u64 {
    let whole_seconds = duration.as_secs().saturating_mul(1_000_000_000);
    whole_seconds.saturating_add(duration.subsec_nanos().into())
}

impl Add<Duration> for Timestamp {
    type Output = Self;
    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(convert_to_nanoseconds(duration)))
    }
}

impl AddAssign<Duration> for Timestamp {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;
    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(convert_to_nanoseconds(duration)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Converts between the operating system's monotonic clock and [`Timestamp`]. For drivers only.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
    origin_timestamp: Timestamp,
}

impl Clock {
    pub fn start() -> Self {
        Self::start_at(Timestamp::ZERO)
    }

    pub fn start_at(origin_timestamp: Timestamp) -> Self {
        Self {
            origin: Instant::now(),
            origin_timestamp,
        }
    }

    pub fn now(&self) -> Timestamp {
        self.to_timestamp(Instant::now())
    }

    pub fn to_timestamp(&self, instant: Instant) -> Timestamp {
        self.origin_timestamp + instant.saturating_duration_since(self.origin)
    }

    pub fn to_instant(&self, timestamp: Timestamp) -> Instant {
        self.origin + (timestamp - self.origin_timestamp)
    }
}
