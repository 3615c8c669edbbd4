//! The highest throughput that one direction of a link has had recently, with or without a backlog.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// Several times the burst of a token bucket.
const INTERVAL: Duration = Duration::from_millis(20);
/// The peak falls by a factor of e in this time, because the link may have become slower.
const DECAY_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PeakThroughput {
    interval_started_at: Timestamp,
    interval_bytes: u64,
    /// Of the earlier intervals, decayed up to `interval_started_at`.
    bytes_per_second: f64,
}

impl PeakThroughput {
    /// Bytes count only if they are known to have crossed the link within one interval. That excludes
    /// those that were issued at their delivery, because no message had announced them.
    #[inline]
    pub fn record_delivery(&mut self, now: Timestamp, issued_at: Timestamp, byte_count: u64) {
        if issued_at == now || now - issued_at > INTERVAL {
            return;
        }
        if now >= self.interval_started_at + INTERVAL {
            self.bytes_per_second = self.compute_rate(now);
            (self.interval_started_at, self.interval_bytes) = (now, 0);
        }
        self.interval_bytes += byte_count;
    }

    pub fn compute_rate(&self, now: Timestamp) -> f64 {
        let interval_rate = self.interval_bytes as f64 / INTERVAL.as_secs_f64();
        let age = now - self.interval_started_at;
        self.bytes_per_second.max(interval_rate) * (-age.div_duration_f64(DECAY_TIME)).exp()
    }
}
