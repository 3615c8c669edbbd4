//! The time that schedulers and workers take to reply.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// On a steady network, a reply that is this much later than the mean is worth asking another
/// node for.
const MIN_REPLY_LATENESS: Duration = Duration::from_millis(11);
/// Variation alone raises the reply timeout no higher than this, so that a silent node is still
/// noticed before the refusal cutoff.
const MAX_UNSTEADY_REPLY_TIMEOUT: Duration = Duration::from_millis(25);
/// The least part of the admission window in which an attempt is worth starting.
pub(super) const MIN_PLACEMENT_TIME: Duration = Duration::from_millis(3);
/// The refusal cutoff, from arrival. It leaves 20 of a refusal's 50 ms for being scheduled and for
/// delivery.
const MAX_PLACEMENT_AGE: Duration = Duration::from_millis(30);
/// The least wait for a plan and its reservations. A fast network still has the scheduling delays
/// of its machines.
const MIN_PLACEMENT_TIMEOUT: Duration = Duration::from_millis(25);
/// The least wait for a reply on behalf of an admitted request.
const MIN_ADMITTED_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// The inverse of a new sample's weight.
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
    /// A sample counts only up to twice the reply timeout, so that one stall moves the estimate
    /// little and a lasting change is still followed.
    pub fn add_sample(&mut self, sample: Duration) {
        let smooth = |old: Duration, new| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        let sample = sample.min(2 * self.get_reply_timeout());
        self.deviation = smooth(self.deviation, sample.abs_diff(self.mean));
        self.mean = smooth(self.mean, sample);
    }

    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    pub fn get_reply_timeout(&self) -> Duration {
        let unsteady_timeout = (self.mean + self.deviation * 4).min(MAX_UNSTEADY_REPLY_TIMEOUT);
        unsteady_timeout.max(self.mean + MIN_REPLY_LATENESS)
    }

    /// An admitted request has no cutoff, so it waits out a stall.
    pub fn get_admitted_reply_timeout(&self) -> Duration {
        MIN_ADMITTED_REPLY_TIMEOUT.max(3 * self.get_reply_timeout())
    }

    /// Returns when a request that is submitted `now` stops waiting for its plan and reservations.
    /// Up to `MAX_PLACEMENT_AGE`, that is enough for one silent node and an attempt without it. It
    /// is later only where no plan could have arrived by then.
    pub fn get_placement_end(&self, now: Timestamp, arrived_at: Timestamp) -> Timestamp {
        let first_plan_at = now + self.mean.max(MIN_PLACEMENT_TIME) + MIN_PLACEMENT_TIME;
        let latest_end = (arrived_at + MAX_PLACEMENT_AGE).max(first_plan_at);
        let timeout = self.get_reply_timeout() + self.get_placement_time();
        latest_end.min(now + timeout.max(MIN_PLACEMENT_TIMEOUT))
    }

    /// Returns the least time in which another plan and its reservations are worth trying.
    pub fn get_placement_time(&self) -> Duration {
        (self.mean * 2).max(MIN_PLACEMENT_TIME)
    }
}
