//! The distribution of output lengths, learned from running and ended sequences.

use std::ops::Range;

use kvfleet_protocol::OutputLimits;

/// The number of future steps at which decode memory is forecast.
pub const POINT_COUNT: usize = 64;
/// Those steps: 2 apart at first, and then each about an eighth later than the one before.
pub const FORECAST_STEPS: [f32; POINT_COUNT] = {
    let mut steps = [0.0; POINT_COUNT];
    let mut point = 1;
    while point < POINT_COUNT {
        steps[point] = steps[point - 1] * 1.12 + 2.0;
        point += 1;
    }
    steps
};
/// The last step that is forecast, about 21,000.
pub const HORIZON_STEPS: f64 = FORECAST_STEPS[POINT_COUNT - 1] as f64;

/// Bucket `b` covers the output tokens after the first `2^b - 1`, up to `2^(b+1) - 1`.
const BUCKET_COUNT: usize = 22;
/// The mean output length that is assumed before any answer has ended.
const PRIOR_MEAN_TOKENS: f64 = 500.0;
/// The weight of a prior hazard, as a number of ends.
const PRIOR_END_COUNT: f64 = 4.0;
/// Estimates are refreshed after the tokens of this many mean sequences.
const SEQUENCES_PER_REFRESH: f64 = 32.0;
/// The weight that the counts keep at each refresh, so that about the last 4,000 sequences count.
const RETAINED_WEIGHT: f64 = 0.992;

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    end_count: f64,
    /// Generated tokens after which a sequence could have ended.
    exposed_tokens: f64,
    /// The probability that a sequence ends at one token.
    hazard: f64,
}

/// A piecewise-constant hazard. Sequences that still run, or that a limit or a cancellation
/// cuts, count as censored. Without them, a new scheduler would see only the short answers.
#[derive(Clone, Debug)]
pub struct OutputLengths {
    buckets: [Bucket; BUCKET_COUNT],
    /// For a sequence in the middle of each bucket: the probability that it runs for each of
    /// `FORECAST_STEPS` more.
    survival_curves: [[f32; POINT_COUNT]; BUCKET_COUNT],
    tokens_until_refresh: f64,
}

fn find_bucket(token_count: u32) -> usize {
    ((u64::from(token_count) + 1).ilog2() as usize).min(BUCKET_COUNT - 1)
}

fn get_bucket_start(bucket: usize) -> u32 {
    (1 << bucket) - 1
}

/// Returns the number of tokens that an answer has at least.
pub fn get_certain_tokens(limits: OutputLimits) -> u32 {
    if limits.ignore_eos {
        limits.max_tokens
    } else {
        limits.min_tokens.max(1).min(limits.max_tokens)
    }
}

impl Default for OutputLengths {
    fn default() -> Self {
        let mut lengths = Self {
            buckets: Default::default(),
            survival_curves: [[0.0; POINT_COUNT]; BUCKET_COUNT],
            tokens_until_refresh: 0.0,
        };
        lengths.refresh_estimates();
        lengths
    }
}

impl OutputLengths {
    /// Records that a sequence generated `tokens`, and whether it ended naturally at the last.
    pub fn record_tokens(
        &mut self,
        limits: OutputLimits,
        tokens: Range<u32>,
        is_end_of_sequence: bool,
    ) {
        let first_exposed = tokens
            .start
            .max(get_certain_tokens(limits).saturating_sub(1));
        if limits.ignore_eos || tokens.end == 0 {
            return;
        }
        let last_bucket = find_bucket(tokens.end - 1);
        for bucket in find_bucket(first_exposed)..=last_bucket {
            let start = get_bucket_start(bucket).max(first_exposed);
            let end = get_bucket_start(bucket + 1).min(tokens.end);
            self.buckets[bucket].exposed_tokens += f64::from(end.saturating_sub(start));
        }
        self.buckets[last_bucket].end_count += f64::from(is_end_of_sequence);
        self.tokens_until_refresh -= f64::from(tokens.end.saturating_sub(first_exposed));
        if self.tokens_until_refresh < 0.0 {
            self.refresh_estimates();
        }
    }

    /// Returns the probability that a sequence with `output_tokens` runs for each of
    /// `FORECAST_STEPS` more, if no limit applies.
    pub fn get_survival_curve(&self, output_tokens: u32) -> &[f32; POINT_COUNT] {
        &self.survival_curves[find_bucket(output_tokens)]
    }

    pub fn predict_mean_tokens(&self, limits: OutputLimits) -> f64 {
        let certain_tokens = get_certain_tokens(limits);
        if certain_tokens == limits.max_tokens {
            return f64::from(certain_tokens);
        }
        let (mut survival, mut further_tokens) = (1.0, 0.0);
        for (hazard, token_count) in self.iter_hazards(certain_tokens..limits.max_tokens) {
            let ended_share = survival * -(-hazard * token_count).exp_m1();
            further_tokens += ended_share / hazard;
            survival -= ended_share;
        }
        (f64::from(certain_tokens) + further_tokens).min(f64::from(limits.max_tokens))
    }

    /// Returns the length that an answer exceeds with at most `probability`.
    pub fn predict_tail_tokens(&self, limits: OutputLimits, probability: f64) -> f64 {
        let certain_tokens = get_certain_tokens(limits);
        let (mut tokens, mut exposure) = (f64::from(certain_tokens), -probability.ln());
        for (hazard, token_count) in self.iter_hazards(certain_tokens..limits.max_tokens) {
            tokens += token_count.min(exposure / hazard);
            exposure = (exposure - hazard * token_count).max(0.0);
        }
        tokens
    }

    /// Returns the hazard and the length of each part of `tokens` that is in one bucket.
    fn iter_hazards(&self, tokens: Range<u32>) -> impl Iterator<Item = (f64, f64)> {
        (find_bucket(tokens.start)..=find_bucket(tokens.end)).map(move |bucket| {
            let start = get_bucket_start(bucket).max(tokens.start);
            let end = get_bucket_start(bucket + 1).min(tokens.end);
            (
                self.buckets[bucket].hazard,
                f64::from(end.saturating_sub(start)),
            )
        })
    }

    fn refresh_estimates(&mut self) {
        let end_count: f64 = self.buckets.iter().map(|bucket| bucket.end_count).sum();
        let exposed_tokens: f64 = self
            .buckets
            .iter()
            .map(|bucket| bucket.exposed_tokens)
            .sum();
        let mean_tokens =
            (exposed_tokens + PRIOR_END_COUNT * PRIOR_MEAN_TOKENS) / (end_count + PRIOR_END_COUNT);
        self.tokens_until_refresh = SEQUENCES_PER_REFRESH * mean_tokens;
        for bucket in &mut self.buckets {
            bucket.hazard = (bucket.end_count + PRIOR_END_COUNT)
                / (bucket.exposed_tokens + PRIOR_END_COUNT * mean_tokens);
            bucket.end_count *= RETAINED_WEIGHT;
            bucket.exposed_tokens *= RETAINED_WEIGHT;
        }
        for bucket in 0..BUCKET_COUNT {
            let first_token = get_bucket_start(bucket) * 3 / 2;
            let (mut start, mut exposure) = (first_token, 0.0);
            self.survival_curves[bucket] = FORECAST_STEPS.map(|step| {
                let end = first_token + step as u32;
                let hazards = self.iter_hazards(std::mem::replace(&mut start, end)..end);
                exposure += hazards.map(|(hazard, count)| hazard * count).sum::<f64>();
                (-exposure as f32).exp()
            });
        }
    }
}
