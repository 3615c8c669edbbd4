//! The silence after which a worker that streams tokens counts as failed.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// The timeout, as a multiple of the longest recent gap.
const GAP_FACTOR: u32 = 3;
/// The least timeout, as a share of `requests.worker_timeout`. With the defaults it exceeds
/// `worker.heartbeat_interval`, so a worker that runs but has no token to send is not silent.
const MIN_TIMEOUT_SHARE: f64 = 0.6;
/// A gap is remembered for one to two of these.
const PERIOD: Duration = Duration::from_secs(15);

/// The longest recent gap between two token runs of any stream. A decode worker sends tokens far
/// more often than heartbeats, so its failure shows early. Gaps on an overloaded machine or network,
/// or a stream interval, raise the timeout to `requests.worker_timeout`.
#[derive(Default)]
pub(super) struct TokenGaps {
    current_max: Duration,
    previous_max: Duration,
    period_ends_at: Timestamp,
}

impl TokenGaps {
    #[inline]
    pub fn record_gap(&mut self, gap: Duration) {
        self.current_max = self.current_max.max(gap);
    }

    pub fn compute_timeout(&mut self, now: Timestamp, worker_timeout: Duration) -> Duration {
        if now >= self.period_ends_at {
            self.period_ends_at = now + PERIOD;
            self.previous_max = std::mem::take(&mut self.current_max);
        }
        (self.current_max.max(self.previous_max) * GAP_FACTOR)
            .clamp(worker_timeout.mul_f64(MIN_TIMEOUT_SHARE), worker_timeout)
    }
}
