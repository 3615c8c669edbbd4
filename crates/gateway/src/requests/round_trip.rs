//! The time that schedulers and workers take to reply.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// On a steady network, a reply that is this much later than the mean is worth asking another
/// node for.
const MIN_REPLY_LATENESS: Duration = Duration::from_millis(11);
/// Below `MAX_PLACEMENT_AGE`, so that a silent node is still noticed.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(25);
/// The least part of the admission window in which an attempt is worth starting.
pub(super) const MIN_PLACEMENT_TIME: Duration = Duration::from_millis(3);
/// From arrival. It leaves 20 of a refusal's 50 ms for being scheduled and for delivery.
const MAX_PLACEMENT_AGE: Duration = Duration::from_millis(30);
/// A fast network still has the scheduling delays of its machines.
const MIN_PLACEMENT_TIMEOUT: Duration = Duration::from_millis(25);
const SMOOTHING_DIVISOR: u32 = 16;

/// A smoothed mean and mean deviation, as in TCP. With fixed timeouts, a slow network makes the
/// gateway abandon attempts that are about to succeed, and the retries slow it further.
pub(super) struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

impl Default for RoundTripEstimate {
    /// Until there are samples, the network counts as unsteady.
    fn default() -> Self {
        Self {
            mean: Duration::ZERO,
            deviation: Duration::from_millis(4),
        }
    }
}

impl RoundTripEstimate {
    pub fn add_sample(&mut self, sample: Duration) {
        let smooth = |old: Duration, new| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        let sample = sample.min(MAX_REPLY_TIMEOUT);
        self.deviation = smooth(self.deviation, sample.abs_diff(self.mean));
        self.mean = smooth(self.mean, sample);
    }

    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    pub fn get_reply_timeout(&self) -> Duration {
        (self.mean + MIN_REPLY_LATENESS.max(self.deviation * 4)).min(MAX_REPLY_TIMEOUT)
    }

    /// Returns when a request that is submitted `now` stops waiting for its plan and reservations.
    /// Up to `MAX_PLACEMENT_AGE`, that is enough for one silent node and an attempt without it.
    pub fn get_placement_end(&self, now: Timestamp, arrived_at: Timestamp) -> Timestamp {
        let latest_end = (arrived_at + MAX_PLACEMENT_AGE).max(now + MIN_PLACEMENT_TIME * 2);
        let timeout = self.get_reply_timeout() + self.get_placement_time();
        latest_end.min(now + timeout.max(MIN_PLACEMENT_TIMEOUT))
    }

    /// Returns the least time in which another plan and its reservations are worth trying.
    pub fn get_placement_time(&self) -> Duration {
        (self.mean * 2).max(MIN_PLACEMENT_TIME)
    }
}
