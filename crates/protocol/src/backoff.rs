//! Delays between retries. The caller supplies the randomness, so state machines can use them.

use std::time::Duration;

/// Exponential backoff with jitter.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub min: Duration,
    pub max: Duration,
}

impl Backoff {
    /// Returns the delay after `retry_count` earlier retries: `min`, doubled for each, up to `max`.
    /// `jitter`, from 0 to 1, shortens it by up to half.
    pub fn compute_delay(self, retry_count: u32, jitter: f64) -> Duration {
        let delay = self.min.saturating_mul(2u32.saturating_pow(retry_count));
        delay.min(self.max).mul_f64(1.0 - jitter / 2.0)
    }
}

/// The times at which a node dials one peer, on sockets and in the simulator alike.
#[derive(Clone, Copy, Debug, Default)]
pub struct RedialSchedule {
    retry_count: u32,
}

impl RedialSchedule {
    /// Bounds the connect and the handshake. A fresh attempt replaces the kernel's SYN backoff.
    pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
    const BACKOFF: Backoff = Backoff {
        min: Duration::from_millis(20),
        max: Duration::from_millis(500),
    };

    /// A connection has ended `lifetime` after its attempt started. A short one counts as a
    /// failure, so that a peer that closes every connection is not dialed in a tight loop.
    pub fn record_connection(&mut self, lifetime: Duration) {
        if lifetime > Self::BACKOFF.max {
            self.retry_count = 0;
        }
    }

    /// Returns the time from the start of the last attempt to the start of the next.
    pub fn take_interval(&mut self, jitter: f64) -> Duration {
        let interval = Self::BACKOFF.compute_delay(self.retry_count, jitter);
        self.retry_count = self.retry_count.saturating_add(1);
        interval
    }

    pub fn is_at_max_interval(&self) -> bool {
        Self::BACKOFF.compute_delay(self.retry_count, 0.0) == Self::BACKOFF.max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_double_up_to_the_limit_and_only_a_lasting_connection_resets_them() {
        let mut schedule = RedialSchedule::default();
        let intervals = [(); 7].map(|()| schedule.take_interval(0.0).as_millis());
        assert_eq!(intervals, [20, 40, 80, 160, 320, 500, 500]);
        schedule.record_connection(Duration::from_millis(5));
        assert_eq!(schedule.take_interval(1.0).as_millis(), 250);
        schedule.record_connection(Duration::from_secs(1));
        assert_eq!(schedule.take_interval(0.0).as_millis(), 20);
        let backoff = RedialSchedule::BACKOFF;
        assert_eq!(backoff.compute_delay(u32::MAX, 0.0), backoff.max);
    }
}
