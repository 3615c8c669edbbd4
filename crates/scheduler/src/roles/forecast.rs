//! Forecasts each pool's demand for the time at which a switch that starts now would end.
//!
//! The mix is fitted with a line over the longest recent window that agrees with all shorter ones.
//! A steady mix is so averaged over minutes, a drift is extrapolated, and a step is followed within
//! seconds. A change of load at a constant mix changes nothing. See journal/elastic-roles.md.

use std::collections::VecDeque;
use std::iter::successors;
use std::time::Duration;

use super::estimate::{DemandEstimate, PerPool};

/// The longest window, in seconds.
const HISTORY_LENGTH: usize = 180;
/// The time that a worker typically takes to empty, in seconds.
const EMPTYING_SECONDS: f64 = 10.0;
/// Noise is at least that of Poisson arrivals that each take a worker for this many seconds.
const MIN_NOISE_REQUEST_SECONDS: f64 = 0.5;
/// A change, a slope or an imbalance within this many standard deviations counts as noise.
const SIGNIFICANT_DEVIATIONS: f64 = 2.0;

pub struct Forecast {
    /// The shortest window, in seconds. It grows with the cost of a wrong switch.
    pub min_window: usize,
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

/// Returns the standard deviation of white noise with the same successive differences as `samples`.
/// A drift does not affect it, and a step affects only one of its terms.
fn measure_noise(samples: &[PerPool]) -> f64 {
    let share = compute_share(samples);
    let squares = (samples.windows(2)).map(|pair| {
        (compute_residual(&pair[0], share) - compute_residual(&pair[1], share)).powi(2)
    });
    (squares.sum::<f64>() / (2 * samples.len()) as f64).sqrt()
}

/// Returns the least-squares slope of the residuals, in workers per second.
fn compute_slope(samples: &[PerPool]) -> f64 {
    let (length, share) = (samples.len() as f64, compute_share(samples));
    let products = (samples.iter().enumerate())
        .map(|(age, sample)| ((length - 1.0) / 2.0 - age as f64) * compute_residual(sample, share));
    products.sum::<f64>() * 12.0 / length.powi(3)
}

/// Returns a significant slope as far as both halves of `samples` show it. A step shows in only one.
fn find_trend(samples: &[PerPool], noise: f64) -> f64 {
    let slope = compute_slope(samples);
    let deviation = noise * (12.0 / (samples.len() as f64).powi(3)).sqrt();
    if slope.abs() <= SIGNIFICANT_DEVIATIONS * deviation {
        return 0.0;
    }
    let halves = samples.split_at(samples.len() / 2);
    let ratio = (compute_slope(halves.0) / slope).min(compute_slope(halves.1) / slope);
    slope * ratio.clamp(0.0, 1.0)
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
        error.abs() <= SIGNIFICANT_DEVIATIONS * self.noise / length.sqrt()
    }

    fn predict_share(&self, lead_seconds: f64) -> f64 {
        let seconds = self.length / 2.0 + lead_seconds.min(self.length);
        (self.share + self.slope * seconds / self.mean_total).clamp(0.0, 1.0)
    }
}

impl Forecast {
    pub fn new(switch_time: Duration) -> Self {
        let switch_seconds = switch_time.as_secs_f64();
        let min_window = (switch_seconds.max(1.0) * EMPTYING_SECONDS).sqrt() as usize;
        Self {
            min_window: min_window.min(HISTORY_LENGTH),
            lead_seconds: switch_seconds + EMPTYING_SECONDS,
            history: VecDeque::new(),
        }
    }

    /// Takes the demand of one second. Returns `None` while the history is too short or has no demand.
    ///
    /// If `is_routed_by_load`, only the longest window is fitted. A step of the mix is then the routing's
    /// reaction to a full pool, and a switch that followed it would reverse it. See journal/rollouts.md.
    pub fn add_sample(
        &mut self,
        sample: PerPool,
        worker_count: usize,
        is_routed_by_load: bool,
    ) -> Option<DemandEstimate> {
        self.history.truncate(HISTORY_LENGTH - 1);
        self.history.push_front(sample);
        // The idle time before the first request is no evidence of its mix.
        while self
            .history
            .pop_back_if(|oldest| *oldest == [0.0; 2])
            .is_some()
        {}
        let samples = &*self.history.make_contiguous();
        let lengths: Vec<usize> = successors(Some(self.min_window), |length| {
            Some(length + length.div_ceil(2))
        })
        .take_while(|&length| length <= samples.len())
        .collect();
        // In overload, the mix is that of the admitted requests, which follows the queues and each switch
        // for tens of seconds. Successive differences miss that noise, which grows with the refused share.
        let overload_factor = compute_mean_total(samples) / worker_count.max(1) as f64;
        let noise = measure_noise(samples) * overload_factor.max(1.0).sqrt();
        let fit = (lengths.iter().enumerate().rev()).find_map(|(index, &length)| {
            let fit = MixFit::new(&samples[..length], noise);
            let is_consistent = |&length: &usize| fit.is_consistent(&samples[..length]);
            let is_usable = is_routed_by_load || lengths[..index].iter().all(is_consistent);
            (fit.mean_total > 0.0 && is_usable).then_some(fit)
        })?;
        // The highest mean of any window, less its noise, rises with a burst and outlasts a lull.
        let totals = lengths.iter().map(|&length| {
            let mean = compute_mean_total(&samples[..length]);
            let deviation = (mean * MIN_NOISE_REQUEST_SECONDS / length as f64).sqrt();
            mean - deviation.min(mean / 2.0)
        });
        let total = totals.fold(0.0, f64::max);
        let share = fit.predict_share(self.lead_seconds);
        let compute_pool_mean = |pool: usize, length: usize| {
            compute_mean(&samples[..length.min(samples.len())], |sample| sample[pool])
        };
        let peak_workers = [0, 1].map(|pool| {
            let means = lengths
                .iter()
                .map(|&length| compute_pool_mean(pool, length));
            means.fold(0.0, f64::max)
        });
        // A fall of one pool's demand changes the mix, but is no demand for the other pool. So a pool's
        // demand is forecast to grow by no more than it has grown within the time that the forecast spans.
        let base_length = 2 * (fit.length + self.lead_seconds) as usize;
        let busy_workers = [(0, share), (1, 1.0 - share)].map(|(pool, share)| {
            let growth = (peak_workers[pool] - compute_pool_mean(pool, base_length)).max(0.0);
            (share * total).min(peak_workers[pool] + growth)
        });
        Some(DemandEstimate {
            busy_workers,
            peak_workers,
            share_tolerance: SIGNIFICANT_DEVIATIONS * fit.noise
                / fit.length.sqrt()
                / fit.mean_total,
        })
    }
}
