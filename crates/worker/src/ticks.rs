//! The periodic timer that checks timeouts, flushes tokens and sends reports.

use std::time::Duration;

use kvfleet_config::WorkerConfig;
use kvfleet_model::mix;
use kvfleet_protocol::Timestamp;

/// A tick that is this late means that the process was paused.
pub(crate) const PAUSE_THRESHOLD: Duration = Duration::from_millis(50);

pub(crate) struct Ticks {
    interval: Duration,
    /// Zero if decode steps send the tokens.
    ticks_per_flush: u64,
    next_at: Timestamp,
    next_index: u64,
    /// [`Self::take_pause`] has returned the pause up to this time.
    pause_reported_until: Timestamp,
}

impl Ticks {
    /// `seed` sets the phase, so that workers do not all report at once.
    pub fn new(now: Timestamp, config: &WorkerConfig, seed: u64) -> Self {
        let interval = config.get_tick_interval();
        Self {
            interval,
            ticks_per_flush: config.get_ticks_per_flush(),
            next_at: Timestamp(now.0 + mix(seed) % interval.as_nanos() as u64),
            next_index: 0,
            pause_reported_until: Timestamp::ZERO,
        }
    }

    #[inline]
    pub fn get_next_time(&self) -> Timestamp {
        self.next_at
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    pub fn is_flush_tick(&self, index: u64) -> bool {
        self.ticks_per_flush > 0 && index.is_multiple_of(self.ticks_per_flush)
    }

    /// Returns the time for which the process has not run, if that is long and not yet returned.
    #[inline]
    pub fn take_pause(&mut self, now: Timestamp) -> Option<Duration> {
        (now > self.next_at + PAUSE_THRESHOLD).then(|| {
            now - self
                .next_at
                .max(std::mem::replace(&mut self.pause_reported_until, now))
        })
    }

    /// Passes the due tick, and with `skips_next` the one after it. Returns how late it is.
    pub fn advance(&mut self, now: Timestamp, skips_next: bool) -> Duration {
        let (lateness, tick_count) = (now - self.next_at, 1 + u32::from(skips_next));
        self.next_index += u64::from(tick_count);
        self.next_at = (self.next_at + tick_count * self.interval).max(now + self.interval / 2);
        lateness
    }
}
