//! A worker's speed, learned from its reports.

use super::CHANGE_DEVIATIONS;

/// The weight of the nominal speed, as a share of the averaging window.
const PRIOR_WINDOW_SHARE: f64 = 0.01;
/// Keeps the sums over the fleet finite, whatever a worker reports.
const MAX_FACTOR: f64 = 1000.0;
/// One measurement counts as at most this many times the expected time.
const MAX_OUTLIER_FACTOR: f64 = 4.0;
/// A report's weight in the fit of the context term falls by a factor of e over this many reports.
const FIT_WINDOW_REPORTS: f64 = 1024.0;

/// The ratio of measured time to the time that the worker's profile predicts for the same work.
#[derive(Clone, Copy, Debug)]
pub struct Slowdown {
    /// The busy time over which old measurements lose a factor of e in weight.
    window_seconds: f64,
    measured_seconds: f64,
    nominal_seconds: f64,
}

impl Slowdown {
    pub fn new(window_seconds: f64) -> Self {
        Self {
            window_seconds,
            measured_seconds: window_seconds * PRIOR_WINDOW_SHARE,
            nominal_seconds: window_seconds * PRIOR_WINDOW_SHARE,
        }
    }

    pub fn get_factor(&self) -> f64 {
        (self.measured_seconds / self.nominal_seconds).clamp(1.0 / MAX_FACTOR, MAX_FACTOR)
    }

    /// Replaces an estimate above `factor`, which a probe of the idle engine has measured.
    pub fn record_probe(&mut self, factor: f64) {
        if factor >= 1.0 && factor < self.get_factor() {
            *self = Self::new(self.window_seconds);
            self.measured_seconds *= factor;
        }
    }

    /// Returns the part of `measured_seconds` that counts.
    pub fn record_work(&mut self, measured_seconds: f64, nominal_seconds: f64) -> f64 {
        // The nominal time sets the decay, so that one long pause is soon outweighed.
        let retained = 1.0 / (1.0 + nominal_seconds / self.window_seconds);
        let measured_seconds =
            measured_seconds.min(nominal_seconds * self.get_factor() * MAX_OUTLIER_FACTOR);
        self.measured_seconds = self.measured_seconds * retained + measured_seconds;
        self.nominal_seconds = self.nominal_seconds * retained + nominal_seconds;
        measured_seconds
    }
}

/// A least-squares line through the time of a token against the context before it.
#[derive(Clone, Copy, Debug, Default)]
struct ContextFit {
    /// The sum of the samples' squared weights.
    squared_weights: f64,
    /// Sums over the tokens of 1, context, time, context², context × time and time².
    sums: [f64; 6],
}

impl ContextFit {
    fn add_sample(&mut self, tokens: f64, context: f64, seconds: f64) {
        let retained = 1.0 - 1.0 / FIT_WINDOW_REPORTS;
        let terms = [
            1.0,
            context,
            seconds,
            context * context,
            context * seconds,
            seconds * seconds,
        ];
        for (sum, term) in self.sums.iter_mut().zip(terms) {
            *sum = *sum * retained + tokens * term;
        }
        self.squared_weights = self.squared_weights * retained * retained + tokens * tokens;
    }

    /// Returns the slope over the intercept, unless `prior_growth` explains the samples as well.
    fn estimate_growth(&self, prior_growth: f64) -> Option<f64> {
        let [
            _,
            context,
            seconds,
            context_squared,
            product,
            seconds_squared,
        ] = self.sums.map(|sum| sum / self.sums[0]);
        let variance = context_squared - context * context;
        let slope = (product - context * seconds) / variance;
        let intercept = seconds - slope * context;
        let residual = (seconds_squared - seconds * seconds - slope * slope * variance).max(0.0);
        // The effective sample size: many reports of a few tokens each are little evidence.
        let sample_count = self.sums[0] * self.sums[0] / self.squared_weights;
        // A line fits a few samples by chance, so these do not count.
        let free_count = sample_count - CHANGE_DEVIATIONS.powi(2);
        let standard_error = (residual / variance / free_count).sqrt();
        let difference = (slope - prior_growth * intercept).abs();
        let is_significant = free_count > 0.0 && difference > CHANGE_DEVIATIONS * standard_error;
        (variance > 1.0 && intercept > 0.0 && is_significant).then(|| (slope / intercept).max(0.0))
    }
}

/// The prefill time of a token, which grows linearly with the context before it.
#[derive(Clone, Copy, Debug)]
pub struct PrefillSpeed {
    nominal_seconds_per_token: f64,
    /// The share of the first token's time that each context token adds.
    pub(super) growth: f64,
    nominal_growth: f64,
    fit: ContextFit,
    pub(super) slowdown: Slowdown,
}

impl PrefillSpeed {
    /// At a context of `doubling_tokens`, a token takes twice as long as the first. 0 means never.
    pub fn new(tokens_per_second: f64, doubling_tokens: u32, window_seconds: f64) -> Self {
        let growth = match doubling_tokens {
            0 => 0.0,
            tokens => 1.0 / f64::from(tokens),
        };
        Self {
            nominal_seconds_per_token: 1.0 / tokens_per_second,
            growth,
            nominal_growth: growth,
            fit: ContextFit::default(),
            slowdown: Slowdown::new(window_seconds),
        }
    }

    /// Returns the time of a token that follows `context_tokens` others.
    pub fn get_seconds_per_token(&self, context_tokens: f64) -> f64 {
        self.nominal_seconds_per_token
            * self.slowdown.get_factor()
            * (1.0 + self.growth * context_tokens)
    }

    /// Returns the time of the last `tokens` of a context of `end_tokens`.
    pub fn predict_seconds(&self, tokens: f64, end_tokens: f64) -> f64 {
        tokens * self.get_seconds_per_token((end_tokens - tokens / 2.0).max(tokens / 2.0))
    }

    /// `context_products` is the sum, over `tokens`, of the context before each.
    pub fn record_work(&mut self, busy_seconds: f64, tokens: u64, context_products: u64) {
        if tokens == 0 {
            return;
        }
        let (tokens, context) = (tokens as f64, context_products as f64 / tokens as f64);
        let base_seconds = tokens * self.nominal_seconds_per_token;
        let old_factor = 1.0 + self.growth * context;
        let seconds = (self.slowdown).record_work(busy_seconds, base_seconds * old_factor);
        self.fit.add_sample(tokens, context, seconds / base_seconds);
        self.growth = (self.fit.estimate_growth(self.nominal_growth))
            .map_or(self.nominal_growth, |growth| growth.min(1.0));
    }
}
