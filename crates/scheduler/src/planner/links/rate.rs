//! Learns the rate of one direction of a shared link from the deliveries of all of its readers.
//!
//! The deliveries add up to the link's throughput in each short interval. If most of them were limited
//! by their path, the link was saturated, and that throughput is its rate. Otherwise it is a lower bound.

use std::ops::Range;

/// Shorter than most transfers, and longer than the error in the time of a report.
const INTERVAL_SECONDS: f64 = 0.02;
/// An interval is evaluated after this many further ones, when every reader has reported it.
const OPEN_INTERVAL_COUNT: u64 = 50;
/// The weight of one interval in which the link was never idle.
const SAMPLE_WEIGHT: f64 = 0.125;
/// An unsaturated link is taken to be at most this busy, and a saturated one limits at least this share of its bytes.
const SATURATION_SHARE: f64 = 0.75;

/// What one delivery, or all in one interval, show of a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub byte_count: f64,
    /// Of `byte_count`, those that some link of their path limited.
    pub limited_bytes: f64,
    /// Of `limited_bytes`, those that another link explains.
    pub explained_bytes: f64,
}

#[derive(Clone, Debug)]
pub struct RateEstimator {
    /// By their index modulo the length, each with the sum of its deliveries' durations.
    intervals: [(Traffic, f64); OPEN_INTERVAL_COUNT as usize],
    first_open_index: u64,
    /// In bytes per second. `None` until a delivery has contradicted the prior.
    pub rate: Option<f64>,
    /// The recent share of bytes that some link of their path limited.
    pub limited_share: f64,
    /// The recent throughput while the link was in use.
    mean_throughput: f64,
    /// The total time of the saturated intervals. The prior counts as one.
    saturated_seconds: f64,
}

impl Default for RateEstimator {
    fn default() -> Self {
        Self {
            intervals: [Default::default(); _],
            first_open_index: 0,
            rate: None,
            limited_share: 0.0,
            mean_throughput: 0.0,
            saturated_seconds: INTERVAL_SECONDS,
        }
    }
}

fn to_interval_index(time: f64) -> u64 {
    (time / INTERVAL_SECONDS) as u64
}

impl RateEstimator {
    /// Spreads `traffic` evenly over `times`, which must not be empty, and ignores its part outside the open intervals.
    pub fn record_traffic(&mut self, times: Range<f64>, traffic: Traffic) {
        let end_index =
            (to_interval_index(times.end) + 1).min(self.first_open_index + OPEN_INTERVAL_COUNT);
        for index in to_interval_index(times.start).max(self.first_open_index)..end_index {
            let start = index as f64 * INTERVAL_SECONDS;
            let seconds =
                (times.end.min(start + INTERVAL_SECONDS) - times.start.max(start)).max(0.0);
            let share = seconds / (times.end - times.start);
            let (sum, busy_seconds) = &mut self.intervals[(index % OPEN_INTERVAL_COUNT) as usize];
            *busy_seconds += seconds;
            sum.byte_count += share * traffic.byte_count;
            sum.limited_bytes += share * traffic.limited_bytes;
            sum.explained_bytes += share * traffic.explained_bytes;
        }
    }

    /// Evaluates the oldest intervals, so that the one of `now` is open.
    pub fn advance_time(&mut self, now: f64, prior_rate: f64) {
        let end_index = (to_interval_index(now) + 1).saturating_sub(OPEN_INTERVAL_COUNT);
        let indices = self.first_open_index..end_index;
        if indices.is_empty() {
            return;
        }
        self.first_open_index = end_index;
        for index in indices.take(OPEN_INTERVAL_COUNT as usize) {
            let (traffic, busy_seconds) =
                std::mem::take(&mut self.intervals[(index % OPEN_INTERVAL_COUNT) as usize]);
            if traffic.byte_count > 0.0 {
                self.add_sample(traffic, busy_seconds.min(INTERVAL_SECONDS), prior_rate);
            }
        }
    }

    fn add_sample(&mut self, traffic: Traffic, busy_seconds: f64, prior_rate: f64) {
        let Traffic {
            byte_count,
            limited_bytes,
            explained_bytes,
        } = traffic;
        let mut weight = SAMPLE_WEIGHT * busy_seconds / INTERVAL_SECONDS;
        self.limited_share += weight * (limited_bytes / byte_count - self.limited_share);
        let (rate, throughput) = (self.rate.unwrap_or(prior_rate), byte_count / busy_seconds);
        self.mean_throughput += weight * (throughput - self.mean_throughput);
        // Without headroom, plans would never offer the link more than its estimate.
        let lower_bound = throughput.max(self.mean_throughput / SATURATION_SHARE);
        let sample = if limited_bytes - explained_bytes
            > SATURATION_SHARE * (byte_count - explained_bytes)
        {
            self.saturated_seconds += busy_seconds;
            weight = weight.max(busy_seconds / self.saturated_seconds);
            throughput
        } else if lower_bound > rate {
            lower_bound
        } else {
            return;
        };
        // A geometric mean, because the prior may be wrong by orders of magnitude.
        self.rate = Some(rate * (sample / rate).powf(weight));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIOR_RATE: f64 = 1000.0;

    /// In each 100 ms of `seconds`, `reader_count` readers together receive `rate` for 60 ms.
    fn run_readers(
        estimator: &mut RateEstimator,
        seconds: Range<u32>,
        reader_count: u32,
        rate: f64,
        [limited_share, explained_share]: [f64; 2],
    ) {
        for step in seconds.start * 10..seconds.end * 10 {
            let (start, byte_count) =
                (f64::from(step) * 0.1, rate * 0.06 / f64::from(reader_count));
            estimator.advance_time(start + 0.3, PRIOR_RATE);
            for _ in 0..reader_count {
                let traffic = Traffic {
                    byte_count,
                    limited_bytes: limited_share * byte_count,
                    explained_bytes: explained_share * byte_count,
                };
                estimator.record_traffic(start..start + 0.06, traffic);
            }
        }
    }

    #[test]
    fn the_rate_is_the_sum_over_concurrent_limited_readers_and_follows_changes() {
        let mut estimator = RateEstimator::default();
        for (seconds, reader_count, expected) in
            [(0..4, 1, 80.0), (4..8, 5, 20.0), (8..12, 3, 4000.0)]
        {
            run_readers(&mut estimator, seconds, reader_count, expected, [1.0, 0.0]);
            let rate = estimator.rate.unwrap();
            assert!(
                (rate / expected - 1.0).abs() < 0.03,
                "{rate} is not {expected}"
            );
        }
    }

    #[test]
    fn traffic_that_this_link_does_not_limit_only_raises_the_rate() {
        let mut estimator = RateEstimator::default();
        run_readers(&mut estimator, 0..4, 2, 100.0, [0.0, 0.0]);
        run_readers(&mut estimator, 4..8, 2, 100.0, [1.0, 1.0]);
        assert_eq!(estimator.rate, None);
        run_readers(&mut estimator, 8..12, 2, 3000.0, [0.0, 0.0]);
        assert!(estimator.rate > Some(3000.0));
    }

    #[test]
    fn the_rate_of_an_unused_link_does_not_change() {
        let mut estimator = RateEstimator::default();
        run_readers(&mut estimator, 0..4, 1, 10.0, [1.0, 0.0]);
        run_readers(&mut estimator, 4..3000, 0, 0.0, [0.0, 0.0]);
        assert!((9.0..11.0).contains(&estimator.rate.unwrap()));
    }
}
