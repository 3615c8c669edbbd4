//! The rate of one direction of a link, from its throughput while it has a backlog.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{NodeId, Timestamp};
use smallvec::SmallVec;

use super::throughput::PeakThroughput;

/// A sample covers this much time, or the bytes that the estimate moves in it.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(40);
/// It also covers this many window times, because deliveries may bunch by up to one.
const MIN_SAMPLE_WINDOWS: u32 = 4;
const MAX_SAMPLE_COUNT: usize = 16;
/// A slow peer's samples cannot displace all others.
const MAX_SAMPLES_PER_PEER: usize = 4;
/// A sample expires after this many later ones, whatever their peers.
const MAX_SAMPLE_AGE: u64 = 64;
/// The estimate's rank among the samples. Most errors are on the low side, because the other end of
/// a flow may have been its bottleneck.
const ESTIMATE_QUANTILE: f64 = 0.6;
/// The rate has changed if this many consecutive samples, not all with one peer, differ from the
/// estimate by this factor in one direction. The samples before them are then dropped.
const CHANGE_SAMPLE_COUNT: usize = 3;
const MIN_CHANGE_FACTOR: f64 = 1.5;
/// From this rate on, transfers take a large part of a core or more, and a sample shows what other work
/// has left of the cores and the memory bus. Backlogs form when that is least, so samples are too low.
const MIN_CPU_BOUND_BYTES_PER_SECOND: f64 = 1e9;
/// Such an estimate is at least this share of the highest of the last `MAX_SAMPLE_COUNT` samples. Where
/// the link is the limit, no sample is that far above the estimate.
const MIN_PEAK_SHARE: f64 = 0.8;
/// A backlog is ignored if this link has just been this many times as fast, since its peers are slow.
const SLOW_PEER_FACTOR: f64 = 3.0;
/// Without a full window, bytes count if their delivery takes this many times as long as their
/// issue.
const MIN_DISPERSION: f64 = 1.25;
/// A backlog that has formed no queue after this time is measured too, since the estimate is too low.
const MAX_BURST_TIME: Duration = Duration::from_millis(30);
/// Deliveries that were held up and then came together count as this share of the time of their issue.
const MIN_ISSUE_TIME_SHARE: f64 = 0.7;
/// The samples are obsolete if the link delivers this many times the estimate for this long, which
/// no burst explains.
const OBSOLETE_ESTIMATE_FACTOR: f64 = 2.0;
const OBSOLETE_ESTIMATE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub peer: NodeId,
    pub byte_count: u64,
    /// When the bytes were sent or granted.
    pub issued_at: Timestamp,
    pub delivered_at: Timestamp,
    /// The link time of a full window.
    pub window_time: Duration,
}

impl Delivery {
    fn get_sample_time(&self) -> Duration {
        MIN_SAMPLE_TIME.max(MIN_SAMPLE_WINDOWS * self.window_time)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BacklogEvidence {
    FullWindow,
    /// This may also come from a queue at the peer, while this link has few bytes to move.
    Latency,
}

/// The deliveries after `first`, between which the link was never idle.
struct Backlog {
    first: Delivery,
    last: Delivery,
    byte_count: u64,
    /// The part of those that came from a full window.
    full_window_bytes: u64,
    /// A token bucket passes the start of a backlog above the link's rate, so that is not measured.
    is_measured: bool,
}

impl Backlog {
    fn new(first: Delivery, is_measured: bool) -> Self {
        Self {
            first,
            last: first,
            byte_count: 0,
            full_window_bytes: 0,
            is_measured,
        }
    }

    /// Returns whether the bytes were offered faster than they were delivered.
    fn is_link_limited(&self) -> bool {
        let issue_time = self.last.issued_at - self.first.issued_at;
        2 * self.full_window_bytes >= self.byte_count
            || issue_time.mul_f64(MIN_DISPERSION) <= self.get_duration()
    }

    fn is_peer_limited(&self, peak: &PeakThroughput) -> bool {
        let peak_bytes =
            peak.compute_rate(self.last.delivered_at) * self.get_duration().as_secs_f64();
        SLOW_PEER_FACTOR * (self.byte_count as f64) < peak_bytes
    }

    fn get_duration(&self) -> Duration {
        (self.last.delivered_at - self.first.delivered_at)
            .max((self.last.issued_at - self.first.issued_at).mul_f64(MIN_ISSUE_TIME_SHARE))
    }
}

struct Sample {
    sequence_number: u64,
    peer: Option<NodeId>,
    bytes_per_second: f64,
}

pub(super) struct RateEstimator {
    bytes_per_second: f64,
    initial_bytes_per_second: f64,
    /// The start of the current `OBSOLETE_ESTIMATE_INTERVAL`, and the bytes issued and delivered in it.
    interval_started_at: Timestamp,
    interval_bytes: u64,
    /// Oldest first. The initial rate is a sample without a peer.
    samples: VecDeque<Sample>,
    /// The last samples, dropped ones included, by their sequence number modulo the length.
    recent_rates: [f32; MAX_SAMPLE_COUNT],
    throughput: PeakThroughput,
    backlog: Option<Backlog>,
    // Of the unfinished sample.
    byte_count: u64,
    elapsed: Duration,
}

impl RateEstimator {
    pub fn new(bytes_per_second: f64) -> Self {
        let initial = Sample {
            sequence_number: 0,
            peer: None,
            bytes_per_second,
        };
        let mut recent_rates = [0.0; MAX_SAMPLE_COUNT];
        recent_rates[0] = bytes_per_second as f32;
        Self {
            bytes_per_second,
            initial_bytes_per_second: bytes_per_second,
            interval_started_at: Timestamp::ZERO,
            interval_bytes: 0,
            samples: [initial].into(),
            recent_rates,
            throughput: PeakThroughput::default(),
            backlog: None,
            byte_count: 0,
            elapsed: Duration::ZERO,
        }
    }

    #[inline]
    pub fn get_rate(&self) -> f64 {
        self.bytes_per_second
    }

    /// Call it for every delivery, whether or not the link is being measured.
    #[inline]
    pub fn record_delivery(&mut self, delivery: &Delivery) {
        self.discard_obsolete_samples(delivery);
        (self.throughput).record_delivery(
            delivery.delivered_at,
            delivery.issued_at,
            delivery.byte_count,
        );
    }

    /// A link that has recovered may never have a backlog, and so gives no sample that would replace
    /// the slow ones.
    fn discard_obsolete_samples(&mut self, delivery: &Delivery) {
        if delivery.delivered_at > self.interval_started_at + OBSOLETE_ESTIMATE_INTERVAL {
            (self.interval_started_at, self.interval_bytes) = (delivery.delivered_at, 0);
        } else if delivery.issued_at > self.interval_started_at {
            self.interval_bytes += delivery.byte_count;
        }
        let rate = self.interval_bytes as f64 / OBSOLETE_ESTIMATE_INTERVAL.as_secs_f64();
        if rate.min(self.initial_bytes_per_second)
            > OBSOLETE_ESTIMATE_FACTOR * self.bytes_per_second
        {
            *self = Self::new(self.initial_bytes_per_second);
        }
    }

    /// The link was busy from the previous delivery to this one. Returns the sample that this completes.
    pub fn extend_backlog(
        &mut self,
        delivery: Delivery,
        evidence: BacklogEvidence,
        was_queued: bool,
    ) -> Option<f64> {
        let Some(mut backlog) = self.backlog.take() else {
            return self.restart_backlog(delivery, Duration::ZERO);
        };
        (backlog.last, backlog.byte_count) = (delivery, backlog.byte_count + delivery.byte_count);
        backlog.full_window_bytes +=
            u64::from(evidence == BacklogEvidence::FullWindow) * delivery.byte_count;
        let duration = match backlog.is_measured {
            true => delivery.get_sample_time(),
            false => MAX_BURST_TIME,
        };
        if (backlog.is_measured || !was_queued)
            && !self.covers_duration(backlog.byte_count, backlog.get_duration(), duration)
        {
            self.backlog = Some(backlog);
            return None;
        }
        self.backlog = Some(Backlog::new(delivery, true));
        self.record_backlog(&backlog, Duration::ZERO)
    }

    /// Like [`Self::extend_backlog`] if the link may have been idle. The backlog before
    /// counts only if it lasted `min_duration`.
    pub fn restart_backlog(&mut self, delivery: Delivery, min_duration: Duration) -> Option<f64> {
        let backlog = self.backlog.replace(Backlog::new(delivery, false))?;
        self.record_backlog(&backlog, min_duration)
    }

    pub fn discard_backlog(&mut self) {
        self.backlog = None;
    }

    fn covers_duration(&self, byte_count: u64, elapsed: Duration, duration: Duration) -> bool {
        elapsed >= duration || byte_count as f64 >= self.bytes_per_second * duration.as_secs_f64()
    }

    fn record_backlog(&mut self, backlog: &Backlog, min_duration: Duration) -> Option<f64> {
        if !backlog.is_measured
            || !backlog.is_link_limited()
            || backlog.is_peer_limited(&self.throughput)
            || !self.covers_duration(backlog.byte_count, backlog.get_duration(), min_duration)
        {
            return None;
        }
        self.byte_count += backlog.byte_count;
        self.elapsed += backlog.get_duration();
        if self.elapsed.is_zero()
            || !self.covers_duration(
                self.byte_count,
                self.elapsed,
                backlog.last.get_sample_time(),
            )
        {
            return None;
        }
        let sample = std::mem::take(&mut self.byte_count) as f64
            / std::mem::take(&mut self.elapsed).as_secs_f64();
        self.add_sample(Some(backlog.last.peer), sample);
        // Earlier bytes may have crossed the link before it became slow.
        self.interval_bytes = 0;
        Some(sample)
    }

    fn add_sample(&mut self, peer: Option<NodeId>, bytes_per_second: f64) {
        let samples = &mut self.samples;
        let sequence_number = samples.back().map_or(0, |last| last.sequence_number + 1);
        samples.retain(|sample| sample.sequence_number + MAX_SAMPLE_AGE > sequence_number);
        let mut peer_indices = (0..samples.len()).filter(|&index| samples[index].peer == peer);
        if let Some(index) = peer_indices.nth_back(MAX_SAMPLES_PER_PEER - 1) {
            samples.remove(index);
        } else if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(Sample {
            sequence_number,
            peer,
            bytes_per_second,
        });
        let older_count = samples.len().saturating_sub(CHANGE_SAMPLE_COUNT);
        let recent = || samples.range(older_count..);
        let get_ratio = |sample: &Sample| sample.bytes_per_second / self.bytes_per_second;
        if recent().any(|sample| sample.peer != peer)
            && (recent().all(|sample| get_ratio(sample) >= MIN_CHANGE_FACTOR)
                || recent().all(|sample| get_ratio(sample) <= 1.0 / MIN_CHANGE_FACTOR))
        {
            samples.drain(..older_count);
        }
        let mut rates: SmallVec<[f64; MAX_SAMPLE_COUNT]> = samples
            .iter()
            .map(|sample| sample.bytes_per_second)
            .collect();
        let index = (ESTIMATE_QUANTILE * rates.len() as f64) as usize;
        self.bytes_per_second = *rates.select_nth_unstable_by(index, f64::total_cmp).1;
        self.recent_rates[sequence_number as usize % MAX_SAMPLE_COUNT] = bytes_per_second as f32;
        if self.bytes_per_second >= MIN_CPU_BOUND_BYTES_PER_SECOND {
            let peak_rate = self.recent_rates.into_iter().fold(0.0, f32::max);
            self.bytes_per_second =
                (self.bytes_per_second).max(MIN_PEAK_SHARE * f64::from(peak_rate));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    /// Adds samples of `unit` times each of `rates`, from two peers in turn. Returns the estimate in `unit`.
    fn add_samples(estimator: &mut RateEstimator, unit: f64, rates: &[f64]) -> f64 {
        for (port, rate) in [1, 2].into_iter().cycle().zip(rates) {
            let peer = SocketAddr::from(([127, 0, 0, 1], port)).into();
            estimator.add_sample(Some(peer), rate * unit);
        }
        (estimator.get_rate() / unit).round()
    }

    fn create_delivery(now: Timestamp, latency: Duration) -> Delivery {
        Delivery {
            peer: SocketAddr::from(([127, 0, 0, 1], 1)).into(),
            byte_count: 1000,
            issued_at: now - latency,
            delivered_at: now,
            window_time: Duration::from_millis(5),
        }
    }

    /// Delivers 1,000 bytes `count` times, one `interval` apart. Returns the number of samples.
    fn deliver_bytes(
        estimator: &mut RateEstimator,
        now: &mut Timestamp,
        interval: Duration,
        count: u32,
    ) -> usize {
        let samples = (0..count).filter_map(|_| {
            *now += interval;
            let delivery = create_delivery(*now, 5 * interval);
            estimator.record_delivery(&delivery);
            estimator.extend_backlog(delivery, BacklogEvidence::FullWindow, true)
        });
        samples.count()
    }

    #[test]
    fn slow_backlog_counts_only_when_no_recent_transfer_was_fast() {
        let (estimator, now) = (&mut RateEstimator::new(1e6), &mut Timestamp(1 << 30));
        let [fast, slow] = [1, 50].map(Duration::from_millis);
        for _ in 0..10 {
            deliver_bytes(estimator, now, fast, 10);
            estimator.discard_backlog();
            assert_eq!(deliver_bytes(estimator, now, slow, 10), 0);
            estimator.discard_backlog();
        }
        deliver_bytes(estimator, now, slow, 20);
        assert_eq!(estimator.get_rate().round(), 20_000.0);
    }

    #[test]
    fn throughput_without_a_backlog_discards_a_far_lower_estimate() {
        for (milliseconds, expected) in [(30, 20_000.0), (10, 1e6)] {
            let (estimator, now) = (&mut RateEstimator::new(1e6), &mut Timestamp(1 << 30));
            deliver_bytes(estimator, now, Duration::from_millis(50), 20);
            for _ in 0..100 {
                *now += Duration::from_millis(milliseconds);
                estimator.record_delivery(&create_delivery(*now, Duration::from_millis(1)));
            }
            assert_eq!(estimator.get_rate().round(), expected);
        }
    }

    #[test]
    fn short_slowdown_lowers_only_an_estimate_that_cores_cannot_explain() {
        for (unit, expected) in [(1e9, 16.0), (1e6, 4.0)] {
            let estimator = &mut RateEstimator::new(50.0 * unit);
            assert_eq!(add_samples(estimator, unit, &[20.0; 16]), 20.0);
            assert_eq!(add_samples(estimator, unit, &[4.0; 6]), expected);
            assert_eq!(add_samples(estimator, unit, &[4.0; 10]), 4.0);
        }
    }
}
