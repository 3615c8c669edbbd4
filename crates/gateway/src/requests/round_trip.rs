//! The time that schedulers and workers take to reply.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

use super::REFUSAL_CUTOFF;

/// On a steady network, a reply that is this much later than the mean is overdue.
const MIN_REPLY_LATENESS: Duration = Duration::from_millis(11);
/// Variation alone raises the reply timeout no higher than this, so that a silent node is still
/// noticed before the refusal cutoff.
const MAX_UNSTEADY_REPLY_TIMEOUT: Duration = Duration::from_millis(25);
/// The least time before the cutoff that a new attempt needs.
pub(super) const MIN_PLACEMENT_TIME: Duration = Duration::from_millis(3);
/// A round trip that leaves no plan time to arrive extends [`REFUSAL_CUTOFF`] up to this.
pub(crate) const MAX_REFUSAL_CUTOFF: Duration = Duration::from_millis(40);
/// The least wait for a reply on behalf of an admitted request.
const MIN_ADMITTED_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// The inverse of a new sample's weight.
const SMOOTHING_DIVISOR: u32 = 16;
/// This many consecutive samples below half of the mean show that a long delay has ended.
const SHORT_SAMPLE_COUNT: u32 = 3;

/// A smoothed mean and mean deviation, as in TCP. With fixed timeouts, a slow network makes the
/// gateway abandon attempts that are about to succeed, and the retries slow it further.
pub(super) struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
    /// The count and the longest of the latest consecutive samples below half of a mean that exceeds the cutoff.
    short_samples: (u32, Duration),
    /// The longest recent wait for an overdue plan, beyond the mean, and when it stops counting.
    stall: (Duration, Timestamp),
}

impl Default for RoundTripEstimate {
    /// Until there are samples, the network counts as unsteady.
    fn default() -> Self {
        Self {
            mean: Duration::ZERO,
            deviation: Duration::from_millis(4),
            short_samples: (0, Duration::ZERO),
            stall: (Duration::ZERO, Timestamp::ZERO),
        }
    }
}

impl RoundTripEstimate {
    /// A sample counts only up to twice the reply timeout, so that one stall moves the estimate
    /// little and a persistent change is still followed.
    pub fn add_sample(&mut self, sample: Duration) {
        let smooth = |old: Duration, new| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        let sample = sample.min(2 * self.get_reply_timeout());
        self.deviation = smooth(self.deviation, sample.abs_diff(self.mean));
        self.mean = smooth(self.mean, sample);
    }

    /// For a peer that is avoided while its mean is long, and so gets too few samples to lower that.
    /// Returns whether `sample` shows that such a delay has ended.
    pub fn add_sparse_sample(&mut self, sample: Duration) -> bool {
        let (count, longest) = std::mem::take(&mut self.short_samples);
        let is_short = self.exceeds_refusal_cutoff() && sample < self.mean / 2;
        let has_delay_ended = is_short && count + 1 == SHORT_SAMPLE_COUNT;
        if has_delay_ended {
            self.mean = longest.max(sample);
        } else if is_short {
            self.short_samples = (count + 1, longest.max(sample));
        }
        self.add_sample(sample);
        has_delay_ended
    }

    pub fn record_stall(&mut self, now: Timestamp, wait: Duration, lifetime: Duration) {
        let length = wait.saturating_sub(self.mean);
        if length >= self.predict_stall(now) {
            self.stall = (length, now + lifetime);
        }
    }

    /// Returns how long a plan request may wait before its scheduler runs, which that scheduler cannot see.
    pub fn predict_stall(&self, now: Timestamp) -> Duration {
        match now < self.stall.1 {
            true => self.stall.0,
            false => Duration::ZERO,
        }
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

    pub fn get_refusal_cutoff(&self) -> Duration {
        self.get_required_cutoff().max(REFUSAL_CUTOFF)
    }

    /// Returns the cutoff that this round trip needs, which may be less than [`REFUSAL_CUTOFF`].
    pub fn get_required_cutoff(&self) -> Duration {
        (self.mean + 2 * MIN_PLACEMENT_TIME).min(MAX_REFUSAL_CUTOFF)
    }

    /// One stall does not raise the mean this far, because its sample is limited.
    pub fn is_distant(&self) -> bool {
        self.mean > MIN_REPLY_LATENESS
    }

    pub fn exceeds_max_cutoff(&self) -> bool {
        self.mean >= MAX_REFUSAL_CUTOFF
    }

    pub fn exceeds_refusal_cutoff(&self) -> bool {
        self.get_required_cutoff() > REFUSAL_CUTOFF
    }

    /// Round trips that fit [`REFUSAL_CUTOFF`] count as equal.
    pub fn is_longer_than(&self, other: &Self) -> bool {
        self.mean > other.mean && self.exceeds_refusal_cutoff()
    }

    /// Returns the least time that another plan and its reservations need.
    pub fn get_placement_time(&self) -> Duration {
        (self.mean * 2).max(MIN_PLACEMENT_TIME)
    }
}
