//! One of the kinds of traffic that a `random` workload mixes.

use std::fmt;

use kvfleet_protocol::OutputLimits;
use rand::Rng;
use rand_distr::{StandardNormal, Zipf};

use super::sample_log_uniform;

pub(super) const MAX_PROMPT_TOKENS: u32 = 1_000_000;
/// The highest `max_tokens`.
pub(super) const MAX_OUTPUT_LIMIT: u32 = 32_768;
const MAX_OUTPUT_TOKENS: u32 = 10_000;

/// A clipped log-normal distribution of token counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct LengthDistribution {
    pub median: f64,
    sigma: f64,
    bounds: (u32, u32),
}

impl LengthDistribution {
    /// Draws a median from the range `medians`, and a sigma from the range `sigmas`.
    fn draw(
        random: &mut impl Rng,
        medians: (f64, f64),
        sigmas: (f64, f64),
        bounds: (u32, u32),
    ) -> Self {
        Self {
            median: sample_log_uniform(random, medians.0, medians.1),
            sigma: random.random_range(sigmas.0..sigmas.1),
            bounds,
        }
    }

    pub fn sample_tokens(&self, random: &mut impl Rng) -> u32 {
        let deviation: f64 = random.sample(StandardNormal);
        let tokens = (self.median * (self.sigma * deviation).exp()).round() as u32;
        tokens.clamp(self.bounds.0, self.bounds.1)
    }
}

impl fmt::Display for LengthDistribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0} (sigma {:.1})", self.median, self.sigma)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Sessions {
    pub follow_up_share: f64,
    /// The tokens that a follow-up appends.
    pub growth: LengthDistribution,
    /// At load 1.
    pub median_think_seconds: f64,
    /// The share of follow-ups whose parent can be extended again.
    pub branch_share: f64,
    /// A session ends when its next prompt would be longer.
    pub max_prompt_tokens: u32,
}

/// What the first prompts of different sessions have in common.
#[derive(Clone, Debug)]
pub(super) enum Sharing {
    None,
    Library {
        share: f64,
        document_count: f64,
        ranks: Zipf<f64>,
    },
    /// One prefix of the median prompt length, which another replaces after each lifetime.
    HotPrefix {
        share: f64,
        lifetime_seconds: f64,
    },
}

/// A mixture of two distributions, which are equal unless the lengths are bimodal.
#[derive(Clone, Debug)]
struct OutputLengths {
    common: LengthDistribution,
    rare: LengthDistribution,
    rare_share: f64,
}

#[derive(Clone, Debug)]
enum Outputs {
    /// The model ends the answer, after a geometric number of tokens.
    Natural { max_tokens: u32 },
    /// `max_tokens` is the length, with `ignore_eos`.
    Exact(OutputLengths),
    /// `min_tokens` is the drawn length, the model ends the answer after it, and `max_tokens` is
    /// far higher.
    Minimum(OutputLengths, u32),
}

#[derive(Clone, Debug)]
pub(super) struct Application {
    /// Its share of the arrivals, before normalization.
    pub weight: f64,
    pub prompts: LengthDistribution,
    /// The tokens that a reader appends to a shared prefix.
    pub questions: LengthDistribution,
    pub sessions: Option<Sessions>,
    pub sharing: Sharing,
    outputs: Outputs,
}

impl Application {
    pub fn draw(random: &mut impl Rng, mean_output_tokens: u32) -> Self {
        let prompt_bounds = (100, MAX_PROMPT_TOKENS);
        let prompts = LengthDistribution::draw(random, (150.0, 4e5), (0.1, 1.3), prompt_bounds);
        Self {
            weight: sample_log_uniform(random, 0.05, 1.0),
            prompts,
            questions: LengthDistribution::draw(random, (20.0, 2e3), (0.1, 1.0), (10, 10_000)),
            sessions: (random.random_bool(0.75)).then(|| draw_sessions(random, prompts.median)),
            sharing: draw_sharing(random),
            outputs: draw_outputs(random, mean_output_tokens),
        }
    }

    pub fn sample_limits(&self, random: &mut impl Rng) -> OutputLimits {
        let mut sample_length =
            |lengths: &OutputLengths| match random.random_bool(lengths.rare_share) {
                true => lengths.rare.sample_tokens(random),
                false => lengths.common.sample_tokens(random),
            };
        let (max_tokens, min_tokens) = match &self.outputs {
            Outputs::Natural { max_tokens } => (*max_tokens, 0),
            Outputs::Exact(lengths) => (sample_length(lengths), 0),
            Outputs::Minimum(lengths, max_tokens) => (*max_tokens, sample_length(lengths)),
        };
        OutputLimits {
            max_tokens,
            min_tokens,
            ignore_eos: matches!(self.outputs, Outputs::Exact(_)),
        }
    }
}

fn draw_sessions(random: &mut impl Rng, median_prompt_tokens: f64) -> Sessions {
    let growth = LengthDistribution::draw(random, (10.0, 2e5), (0.1, 1.0), (10, 200_000));
    let limit = [128_000, 256_000, MAX_PROMPT_TOKENS][random.random_range(0..3_u32) as usize];
    let three_turn_tokens = (median_prompt_tokens + 2.0 * growth.median) as u32;
    Sessions {
        follow_up_share: random.random_range(0.2..0.95),
        growth,
        median_think_seconds: sample_log_uniform(random, 3.0, 300.0),
        branch_share: f64::from(random.random_bool(0.35)) * random.random_range(0.05..0.5),
        max_prompt_tokens: if three_turn_tokens < limit {
            limit
        } else {
            MAX_PROMPT_TOKENS
        },
    }
}

fn draw_sharing(random: &mut impl Rng) -> Sharing {
    let share = random.random_range(0.1..1.0);
    match random.random_range(0..10_u32) {
        0..4 => Sharing::None,
        4..7 => {
            let document_count = sample_log_uniform(random, 10.0, 1e5).round();
            let ranks = Zipf::new(document_count, random.random_range(0.6..1.5));
            Sharing::Library {
                share,
                document_count,
                ranks: ranks.expect("document_count and the exponent are positive"),
            }
        }
        _ => Sharing::HotPrefix {
            share,
            lifetime_seconds: sample_log_uniform(random, 5.0, 300.0),
        },
    }
}

fn draw_outputs(random: &mut impl Rng, mean_output_tokens: u32) -> Outputs {
    let kind = random.random_range(0..3_u32);
    let mut draw =
        |medians, sigmas| LengthDistribution::draw(random, medians, sigmas, (1, MAX_OUTPUT_TOKENS));
    let (common, rare) = match kind {
        0 => (draw((1.0, 5000.0), (0.05, 0.5)), None),
        1 => (draw((5.0, 1000.0), (1.0, 2.0)), None),
        _ => (
            draw((1.0, 200.0), (0.1, 0.6)),
            Some(draw((500.0, 8000.0), (0.1, 0.6))),
        ),
    };
    let lengths = OutputLengths {
        common,
        rare: rare.unwrap_or(common),
        rare_share: f64::from(rare.is_some()) * sample_log_uniform(random, 0.02, 0.5),
    };
    let natural_limit = f64::from(mean_output_tokens) * sample_log_uniform(random, 3.0, 200.0);
    match random.random_range(0..5_u32) {
        0..2 => Outputs::Natural {
            max_tokens: (natural_limit as u32).min(MAX_OUTPUT_LIMIT),
        },
        2..4 => Outputs::Exact(lengths),
        _ => Outputs::Minimum(lengths, random.random_range(16_384..=MAX_OUTPUT_LIMIT)),
    }
}

impl fmt::Display for OutputLengths {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.common)?;
        if self.rare_share > 0.0 {
            write!(
                formatter,
                " or, for {:.0}%, {}",
                self.rare_share * 100.0,
                self.rare
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Application {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "prompts {}", self.prompts)?;
        if let Some(sessions) = &self.sessions {
            write!(
                formatter,
                "; {:.0}% follow-ups add {} after {:.0} s, {:.0}% branch",
                sessions.follow_up_share * 100.0,
                sessions.growth,
                sessions.median_think_seconds,
                sessions.branch_share * 100.0
            )?;
        }
        match self.sharing {
            Sharing::None => Ok(()),
            Sharing::Library {
                share,
                document_count,
                ..
            } => write!(
                formatter,
                "; {:.0}% from a library of {document_count}",
                share * 100.0
            ),
            Sharing::HotPrefix {
                share,
                lifetime_seconds,
            } => write!(
                formatter,
                "; {:.0}% on a hot prefix that lasts {lifetime_seconds:.0} s",
                share * 100.0
            ),
        }?;
        match &self.outputs {
            Outputs::Natural { max_tokens } => {
                write!(formatter, "; natural outputs, max_tokens {max_tokens}")
            }
            Outputs::Exact(lengths) => write!(formatter, "; exact outputs {lengths}"),
            Outputs::Minimum(lengths, max_tokens) => {
                write!(formatter, "; min_tokens {lengths}, max_tokens {max_tokens}")
            }
        }
    }
}
