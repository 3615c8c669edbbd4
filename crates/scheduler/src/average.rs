//! Averages that forget old samples.

use std::cell::Cell;
use std::collections::VecDeque;

/// An amount per second.
#[derive(Clone, Debug)]
pub struct DecayingRate {
    /// The time in which an amount loses a factor of e in weight.
    window_seconds: f64,
    amount: f64,
    update_time: f64,
    /// The time of the last prediction, and what is left of `amount` then. One decision prices a
    /// link up to hundreds of times.
    decayed_amount: Cell<(f64, f64)>,
}

impl DecayingRate {
    pub fn new(window_seconds: f64) -> Self {
        Self {
            window_seconds,
            amount: 0.0,
            update_time: 0.0,
            decayed_amount: Cell::default(),
        }
    }

    pub fn add_amount(&mut self, now: f64, amount: f64) {
        self.amount = self.predict_rate(now, amount) * self.window_seconds;
        self.update_time = now;
        self.decayed_amount.set((now, self.amount));
    }

    /// Returns the rate if `amount` were added.
    pub fn predict_rate(&self, now: f64, amount: f64) -> f64 {
        if self.decayed_amount.get().0 != now {
            self.decay_amount(now);
        }
        (self.decayed_amount.get().1 + amount) / self.window_seconds
    }

    #[inline(never)]
    fn decay_amount(&self, now: f64) {
        let retained = ((self.update_time - now).min(0.0) / self.window_seconds).exp();
        self.decayed_amount.set((now, self.amount * retained));
    }
}

/// A sample's weight falls by a factor of e over this many further samples.
const WINDOW_SAMPLES: f64 = 256.0;

/// The first two moments of the recent samples.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentSamples {
    weight: f64,
    sum: f64,
    squared_sum: f64,
}

impl RecentSamples {
    pub fn add_sample(&mut self, value: f64) {
        let retained = 1.0 - 1.0 / WINDOW_SAMPLES;
        self.weight = self.weight * retained + 1.0;
        self.sum = self.sum * retained + value;
        self.squared_sum = self.squared_sum * retained + value * value;
    }

    /// Returns `None` before the first sample.
    pub fn get_mean(&self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }

    /// Returns the mean with each sample weighted by its own value, or 0 if all were 0.
    pub fn get_size_biased_mean(&self) -> f64 {
        self.squared_sum / self.sum.max(f64::MIN_POSITIVE)
    }
}

const MEDIAN_WINDOW_SAMPLES: usize = 31;

/// The lower median of the last samples.
#[derive(Clone, Debug)]
pub struct RecentMedian {
    samples: VecDeque<f64>,
    median: f64,
}

impl RecentMedian {
    /// `prior` is the first sample, so one outlier is never the median.
    pub fn new(prior: f64) -> Self {
        Self {
            samples: [prior].into(),
            median: prior,
        }
    }

    pub fn add_sample(&mut self, value: f64) {
        self.samples.push_front(value);
        self.samples.truncate(MEDIAN_WINDOW_SAMPLES);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable_by(f64::total_cmp);
        self.median = sorted[(sorted.len() - 1) / 2];
    }

    pub fn get_median(&self) -> f64 {
        self.median
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prediction_does_not_depend_on_earlier_ones() {
        let mut rate = DecayingRate::new(2.0);
        rate.add_amount(1.0, 8.0);
        let decayed_rate = 4.0 * (-1.0_f64).exp();
        assert_eq!(rate.predict_rate(3.0, 0.0), decayed_rate);
        assert_eq!(rate.predict_rate(1.0, 2.0), 5.0);
        assert_eq!(rate.predict_rate(3.0, 0.0), decayed_rate);
        rate.add_amount(3.0, 2.0);
        assert_eq!(rate.predict_rate(3.0, 0.0), decayed_rate + 1.0);
    }
}
