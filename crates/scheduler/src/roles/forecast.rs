//! Forecasts each pool's demand for the time at which a switch that starts now would end.
//!
//! The mix is fitted with a line over the longest recent window that agrees with all shorter ones.
//! A steady mix is so averaged over minutes, a drift is extrapolated, and a step is followed within
//! seconds. A change of load at a constant mix changes nothing. See journal/elastic-roles.md.

use std::collections::VecDeque;
use std::iter::successors;
use std::time::Duration;

use super::controller::{DemandEstimate, Observation, PerPool, RoleController};

/// The longest window, in seconds.
const HISTORY_LENGTH: usize = 600;
/// The shortest window is the square root of the switch time and of this, in seconds.
const REFERENCE_WINDOW_SECONDS: f64 = 10.0;
/// A shorter window shows no trend that could be told from a step, in seconds.
const MIN_TREND_WINDOW: usize = 60;
/// Only a trend over this many seconds causes a switch ahead of a shortage.
const MIN_DRIFT_WINDOW: f64 = 100.0;
/// The time that a worker typically takes to empty, in seconds.
const EMPTYING_SECONDS: f64 = 10.0;
/// Noise is measured between blocks of this many seconds. Bursts correlate shorter blocks.
const NOISE_BLOCK_LENGTH: usize = 20;
/// Noise is at least that of Poisson arrivals that each take a worker for this many seconds.
const MIN_NOISE_REQUEST_SECONDS: f64 = 0.5;
/// A shorter window disagrees with a fit beyond this many standard deviations.
const CHANGE_DEVIATIONS: f64 = 3.0;
/// A slope within this many standard deviations counts as 0.
const TREND_DEVIATIONS: f64 = 2.5;
/// A trend is at most this multiple of the slope in each half of its window. A step shows in only one.
const MAX_HALF_SLOPE_RATIO: f64 = 2.0;
/// The median of the absolute value of a standard normal variable.
const NORMAL_MEDIAN_DEVIATION: f64 = 0.6745;
/// The tolerance of a forecast, in standard deviations.
const TOLERANCE_DEVIATIONS: f64 = 2.0;
/// The total demand is the highest of its means over these windows, each less its noise, in seconds.
const TOTAL_WINDOWS: [usize; 3] = [12, 36, 120];
/// Below this many busy workers the fleet is idle.
const MIN_BUSY_WORKERS: f64 = 0.01;

pub struct ForecastController {
    min_window: usize,
    lead_seconds: f64,
    /// The offered demand of each second, the newest first.
    history: VecDeque<PerPool>,
}

/// A line through the prefill demand that a constant mix does not explain.
struct MixFit {
    length: f64,
    mean_total: f64,
    share: f64,
    /// In workers per second.
    slope: f64,
    /// The standard deviation of one second's residual, in workers.
    noise: f64,
}

fn compute_mean(samples: &[PerPool], get_value: impl Fn(&PerPool) -> f64) -> f64 {
    samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
}

fn compute_mean_total(samples: &[PerPool]) -> f64 {
    compute_mean(samples, |[prefill, decode]| prefill + decode)
}

fn compute_share(samples: &[PerPool]) -> f64 {
    compute_mean(samples, |[prefill, _]| *prefill)
        / compute_mean_total(samples).max(f64::MIN_POSITIVE)
}

fn compute_residual([prefill, decode]: &PerPool, share: f64) -> f64 {
    prefill - share * (prefill + decode)
}

/// Returns the standard deviation of white noise with the same second differences between blocks as
/// `samples`. A drift does not affect it, and a step affects only a few of its terms.
fn measure_noise(samples: &[PerPool]) -> f64 {
    let share = compute_share(samples);
    let means: Vec<f64> = (samples.chunks_exact(NOISE_BLOCK_LENGTH))
        .map(|block| compute_mean(block, |sample| compute_residual(sample, share)))
        .collect();
    // The newest block is left out, so that a change does not hide itself.
    let differences = means
        .windows(3)
        .skip(1)
        .map(|means| (means[0] - 2.0 * means[1] + means[2]).abs());
    let mut differences: Vec<f64> = differences.collect();
    differences.sort_by(f64::total_cmp);
    let median = differences.get(differences.len() / 2).unwrap_or(&0.0);
    median / NORMAL_MEDIAN_DEVIATION * (NOISE_BLOCK_LENGTH as f64 / 6.0).sqrt()
}

/// Returns the least-squares slope of the residuals, in workers per second.
fn compute_slope(samples: &[PerPool]) -> f64 {
    let (length, share) = (samples.len() as f64, compute_share(samples));
    let products = (samples.iter().enumerate())
        .map(|(age, sample)| ((length - 1.0) / 2.0 - age as f64) * compute_residual(sample, share));
    products.sum::<f64>() * 12.0 / length.powi(3)
}

/// Returns the slope if it is significant and no step, else 0.
fn find_trend(samples: &[PerPool], noise: f64) -> f64 {
    let slope = compute_slope(samples);
    let deviation = noise * (12.0 / (samples.len() as f64).powi(3)).sqrt();
    if samples.len() < MIN_TREND_WINDOW || slope.abs() <= TREND_DEVIATIONS * deviation {
        return 0.0;
    }
    let halves = samples.split_at(samples.len() / 2);
    let ratio = (compute_slope(halves.0) / slope).min(compute_slope(halves.1) / slope);
    slope * (ratio * MAX_HALF_SLOPE_RATIO).clamp(0.0, 1.0)
}

impl MixFit {
    fn new(samples: &[PerPool], measured_noise: f64) -> Self {
        let (length, share) = (samples.len() as f64, compute_share(samples));
        let mean_total = compute_mean_total(samples);
        let min_variance = share * (1.0 - share) * mean_total * MIN_NOISE_REQUEST_SECONDS;
        let noise = measured_noise.max(min_variance.sqrt());
        Self {
            length,
            mean_total,
            share,
            slope: find_trend(samples, noise),
            noise,
        }
    }

    /// `recent_samples` are the newest of those that were fitted.
    fn is_consistent(&self, recent_samples: &[PerPool]) -> bool {
        let length = recent_samples.len() as f64;
        let residual = compute_mean(recent_samples, |sample| {
            compute_residual(sample, self.share)
        });
        let error = residual - self.slope * (self.length - length) / 2.0;
        error.abs() <= CHANGE_DEVIATIONS * self.noise / length.sqrt()
    }

    fn predict_share(&self, lead_seconds: f64) -> f64 {
        let seconds = self.length / 2.0 + lead_seconds.min(self.length);
        (self.share + self.slope * seconds / self.mean_total).clamp(0.0, 1.0)
    }
}

impl ForecastController {
    pub fn new(switch_time: Duration) -> Self {
        let switch_seconds = switch_time.as_secs_f64();
        let min_window = (switch_seconds.max(1.0) * REFERENCE_WINDOW_SECONDS).sqrt() as usize;
        Self {
            min_window: min_window.min(HISTORY_LENGTH),
            lead_seconds: switch_seconds + EMPTYING_SECONDS,
            history: VecDeque::new(),
        }
    }
}

impl RoleController for ForecastController {
    fn estimate_demand(&mut self, observation: &Observation) -> Option<DemandEstimate> {
        self.history.truncate(HISTORY_LENGTH - 1);
        self.history.push_front(observation.offered_workers);
        let samples = &*self.history.make_contiguous();
        let totals = TOTAL_WINDOWS.map(|length| {
            let length = length.min(samples.len());
            let mean = compute_mean_total(&samples[..length]);
            mean - (mean * MIN_NOISE_REQUEST_SECONDS / length as f64)
                .sqrt()
                .min(mean / 2.0)
        });
        let total = totals.into_iter().fold(0.0, f64::max);
        if total < MIN_BUSY_WORKERS {
            self.history.clear();
            return None;
        }
        let lengths: Vec<usize> = successors(Some(self.min_window), |length| {
            Some(length + length.div_ceil(2))
        })
        .take_while(|&length| length <= samples.len())
        .collect();
        let noise = measure_noise(samples);
        let fit = (lengths.iter().enumerate().rev()).find_map(|(index, &length)| {
            let fit = MixFit::new(&samples[..length], noise);
            let is_consistent = |&length: &usize| fit.is_consistent(&samples[..length]);
            (fit.mean_total >= MIN_BUSY_WORKERS && lengths[..index].iter().all(is_consistent))
                .then_some(fit)
        })?;
        let share = fit.predict_share(self.lead_seconds);
        Some(DemandEstimate {
            busy_workers: [share * total, (1.0 - share) * total],
            is_drifting: fit.slope != 0.0 && fit.length >= MIN_DRIFT_WINDOW,
            share_tolerance: TOLERANCE_DEVIATIONS * fit.noise / fit.length.sqrt() / fit.mean_total,
        })
    }
}
