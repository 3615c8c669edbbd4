//! The time that schedulers and workers take to reply.

use std::time::Duration;

/// On a fast network, a reply that is this late is worth asking another node for.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(15);
/// Below the admission window, so that a silent node is still noticed.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(35);
/// The least part of the admission window in which an attempt is worth starting.
pub(super) const MIN_PLACEMENT_TIME: Duration = Duration::from_millis(3);
const SMOOTHING_DIVISOR: u32 = 16;

/// A smoothed mean and mean deviation, as in TCP. With fixed timeouts, a slow network makes the
/// gateway abandon attempts that are about to succeed, and the retries slow it further.
#[derive(Default)]
pub(super) struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

impl RoundTripEstimate {
    pub fn add_sample(&mut self, sample: Duration) {
        let smooth = |old: Duration, new| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        let sample = sample.min(MAX_REPLY_TIMEOUT);
        self.deviation = smooth(self.deviation, sample.abs_diff(self.mean));
        self.mean = smooth(self.mean, sample);
    }

    pub fn get_reply_timeout(&self) -> Duration {
        (self.mean + self.deviation * 4).clamp(MIN_REPLY_TIMEOUT, MAX_REPLY_TIMEOUT)
    }

    /// Returns the least time in which another plan and its reservations are worth trying.
    pub fn get_placement_time(&self) -> Duration {
        (self.mean * 2).max(MIN_PLACEMENT_TIME)
    }
}
