//! The delays that a window must cover to keep its link busy: round trips, and late timers.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// The longest time between two measurements of the round trip while the rate is measured.
pub(super) const ROUND_TRIP_INTERVAL: Duration = Duration::from_millis(250);
/// A window covers this many mean round trips, so that it can grow where they are long.
const ROUND_TRIP_FACTOR: f64 = 1.25;
/// Whatever the mean, a window covers at most this many least round trips plus this many quanta.
/// Round trips include the queues of other links, so longer windows would lengthen them without bound.
const LEAST_ROUND_TRIP_FACTOR: f64 = 1.5;
const MAX_COVERED_QUANTA: f64 = 3.0;
/// The least round trip rises by this share of the elapsed time, so that it follows a changed path.
const LEAST_ROUND_TRIP_DRIFT: f64 = 0.002;
/// The longest first round trip that counts in full.
const MAX_FIRST_ROUND_TRIP: Duration = Duration::from_millis(50);
/// The weight of one measurement in a mean. Rare round trips weigh up to four times as much.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// A timer's lateness counts from its resolution, and up to what suggests a pause.
const COUNTED_LATENESS: std::ops::Range<Duration> =
    Duration::from_millis(1)..Duration::from_millis(20);

#[derive(Default)]
pub(super) struct LatencyEstimator {
    /// A mean, not a minimum. A window below the mean round trip would lower the measured rate,
    /// and with it the next window.
    round_trip_seconds: f64,
    least_round_trip: Option<Duration>,
    round_trip_count: u32,
    measured_at: Timestamp,
    lateness_seconds: f64,
}

impl LatencyEstimator {
    pub fn get_round_trip_seconds(&self) -> f64 {
        self.round_trip_seconds
    }

    /// Returns the link time that a window needs for its round trips.
    pub fn get_covered_seconds(&self, quantum_seconds: f64) -> f64 {
        let least_seconds = self.least_round_trip.unwrap_or_default().as_secs_f64();
        (ROUND_TRIP_FACTOR * self.round_trip_seconds)
            .min(LEAST_ROUND_TRIP_FACTOR * least_seconds + MAX_COVERED_QUANTA * quantum_seconds)
    }

    /// Returns the mean time that this process waits for a core.
    pub fn get_lateness_seconds(&self) -> f64 {
        self.lateness_seconds
    }

    /// At most twice `window_time` counts, so that one retransmission or pause cannot multiply the window.
    pub fn record_round_trip(&mut self, now: Timestamp, elapsed: Duration, window_time: Duration) {
        let limit = match self.round_trip_count {
            0 => MAX_FIRST_ROUND_TRIP,
            _ => 2 * window_time,
        };
        self.round_trip_count = self.round_trip_count.saturating_add(1);
        let error = elapsed.min(limit).as_secs_f64() - self.round_trip_seconds;
        let interval = now - std::mem::replace(&mut self.measured_at, now);
        let drifted = self.least_round_trip.map_or(limit, |least| {
            least + interval.mul_f64(LEAST_ROUND_TRIP_DRIFT)
        });
        self.least_round_trip = Some(elapsed.min(drifted));
        let weight =
            SAMPLE_WEIGHT * (4.0 * interval.div_duration_f64(ROUND_TRIP_INTERVAL)).clamp(1.0, 4.0);
        self.round_trip_seconds += weight.max(1.0 / f64::from(self.round_trip_count)) * error;
    }

    /// `lateness` is how late the tick's timer was.
    pub fn record_lateness(&mut self, lateness: Duration) {
        let counted = (lateness.min(COUNTED_LATENESS.end)).saturating_sub(COUNTED_LATENESS.start);
        self.lateness_seconds += SAMPLE_WEIGHT * (counted.as_secs_f64() - self.lateness_seconds);
    }
}
