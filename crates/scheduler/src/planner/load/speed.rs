//! A worker's speed, learned from its reports.

/// The busy time over which old measurements lose a factor of e in weight.
const WINDOW_SECONDS: f64 = 2.0;
/// The weight of the nominal speed, as a busy time.
const PRIOR_SECONDS: f64 = 0.02;
/// Keeps the sums over the fleet finite, whatever a worker reports.
const MAX_FACTOR: f64 = 1000.0;
/// One measurement counts as at most this many times the expected time.
const MAX_OUTLIER_FACTOR: f64 = 4.0;

/// The ratio of measured time to the time that the worker's profile predicts for the same work.
#[derive(Clone, Copy, Debug)]
pub struct Slowdown {
    measured_seconds: f64,
    nominal_seconds: f64,
}

impl Default for Slowdown {
    fn default() -> Self {
        Self {
            measured_seconds: PRIOR_SECONDS,
            nominal_seconds: PRIOR_SECONDS,
        }
    }
}

impl Slowdown {
    pub fn get_factor(&self) -> f64 {
        (self.measured_seconds / self.nominal_seconds).clamp(1.0 / MAX_FACTOR, MAX_FACTOR)
    }

    pub fn record_work(&mut self, measured_seconds: f64, nominal_seconds: f64) {
        // The nominal time sets the decay, so that one long pause is soon outweighed.
        let retained = 1.0 / (1.0 + nominal_seconds / WINDOW_SECONDS);
        let measured_seconds =
            measured_seconds.min(nominal_seconds * self.get_factor() * MAX_OUTLIER_FACTOR);
        self.measured_seconds = self.measured_seconds * retained + measured_seconds;
        self.nominal_seconds = self.nominal_seconds * retained + nominal_seconds;
    }
}
