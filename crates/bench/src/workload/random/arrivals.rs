//! The arrival process of a `random` workload. Its mean rate over the scored time is the load.

use std::f64::consts::TAU;
use std::fmt;

use rand::Rng;
use rand_distr::{Exp1, StandardNormal};

use super::sample_log_uniform;
use crate::workload::schedule::RateCycle;

#[derive(Clone, Copy, Debug)]
pub(super) enum ArrivalProcess {
    Poisson,
    Sine {
        period: f64,
        amplitude: f64,
    },
    /// The rate is `factor` times as high for `share` of each period.
    Square {
        period: f64,
        share: f64,
        factor: f64,
    },
    /// Log-normal gaps, which cluster the arrivals.
    HeavyTailedGaps {
        sigma: f64,
    },
    /// Episodes with Pareto durations and log-normal rates.
    HeavyTailedEpisodes {
        min_seconds: f64,
        sigma: f64,
    },
}

impl ArrivalProcess {
    pub fn draw(random: &mut impl Rng) -> Self {
        let period = sample_log_uniform(random, 3.0, 100.0);
        match random.random_range(0..10_u32) {
            0..4 => Self::Poisson,
            4 => Self::Sine {
                period,
                amplitude: random.random_range(0.1..0.8),
            },
            5..7 => Self::Square {
                period,
                share: random.random_range(0.05..0.5),
                factor: sample_log_uniform(random, 1.3, 4.0),
            },
            7..9 => Self::HeavyTailedGaps {
                sigma: random.random_range(1.0..2.0),
            },
            _ => Self::HeavyTailedEpisodes {
                min_seconds: sample_log_uniform(random, 0.2, 3.0),
                sigma: random.random_range(0.2..0.8),
            },
        }
    }

    /// Returns a gap with a mean of 1.
    pub fn sample_gap(self, random: &mut impl Rng) -> f64 {
        match self {
            Self::HeavyTailedGaps { sigma } => {
                (sigma * random.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp()
            }
            _ => random.sample(Exp1),
        }
    }

    /// Returns a cycle whose period divides `scored_seconds`.
    pub fn create_cycle(self, scored_seconds: f64, random: &mut impl Rng) -> RateCycle {
        let round_period =
            |period: f64| scored_seconds / (scored_seconds / period).round().max(1.0);
        match self {
            Self::Poisson | Self::HeavyTailedGaps { .. } => RateCycle::new_constant(),
            Self::Sine { period, amplitude } => {
                let angles = (0..32).map(|step| f64::from(step) / 32.0 * TAU);
                let phases = angles.map(|angle| (1.0, 1.0 + amplitude * angle.sin()));
                RateCycle::new_normalized(phases.collect(), round_period(period))
            }
            Self::Square {
                period,
                share,
                factor,
            } => RateCycle::new_normalized(
                vec![(1.0 - share, 1.0), (share, factor)],
                round_period(period),
            ),
            Self::HeavyTailedEpisodes { min_seconds, sigma } => {
                let (mut phases, mut total_seconds) = (Vec::new(), 0.0);
                while total_seconds < scored_seconds {
                    let seconds = min_seconds * (1.0 - random.random::<f64>()).powf(-1.0 / 1.3);
                    let seconds = seconds.min(scored_seconds / 4.0);
                    phases.push((
                        seconds,
                        (sigma * random.sample::<f64, _>(StandardNormal)).exp(),
                    ));
                    total_seconds += seconds;
                }
                RateCycle::new_normalized(phases, scored_seconds)
            }
        }
    }
}

impl fmt::Display for ArrivalProcess {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Poisson => write!(formatter, "Poisson"),
            Self::Sine { period, amplitude } => write!(
                formatter,
                "sine, period {period:.0} s, amplitude {:.0}%",
                amplitude * 100.0
            ),
            Self::Square {
                period,
                share,
                factor,
            } => write!(
                formatter,
                "{factor:.1} times the rate for {:.1} s in every {period:.0}",
                share * period
            ),
            Self::HeavyTailedGaps { sigma } => {
                write!(formatter, "log-normal gaps, sigma {sigma:.1}")
            }
            Self::HeavyTailedEpisodes { min_seconds, sigma } => write!(
                formatter,
                "episodes of {min_seconds:.1} s or more at log-normal rates, sigma {sigma:.1}"
            ),
        }
    }
}
