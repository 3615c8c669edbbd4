//! The distribution of output lengths, learned from running and ended sequences.

use std::ops::Range;

use kvfleet_protocol::OutputLimits;

/// Bucket `b` covers the output tokens after the first `2^b - 1`, up to `2^(b+1) - 1`.
const BUCKET_COUNT: usize = 22;
const PRIOR_MEAN_TOKENS: f64 = 500.0;
/// The weight of a prior hazard, as a number of ends.
const PRIOR_END_COUNT: f64 = 4.0;
/// Estimates are refreshed after the tokens of this many mean sequences.
const SEQUENCES_PER_REFRESH: f64 = 32.0;
/// Applied at each refresh, so that about the last 4,000 sequences count.
const RETAINED_WEIGHT: f64 = 0.992;

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    end_count: f64,
    /// Generated tokens after which a sequence could have ended.
    exposed_tokens: f64,
    /// The probability that a sequence ends at one token.
    hazard: f64,
    /// The probability that a sequence reaches this bucket.
    survival: f64,
    /// The mean length if every sequence were cut at the start of this bucket.
    truncated_mean: f64,
}

/// A piecewise-constant hazard. Sequences that still run, or that a limit or a cancellation
/// cuts, count as censored. Without them, a new scheduler would see only the short answers.
#[derive(Clone, Debug)]
pub struct OutputLengths {
    buckets: [Bucket; BUCKET_COUNT],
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

    /// Returns the probability that a sequence with `output_tokens` ends at its next token.
    pub fn get_hazard(&self, output_tokens: u32) -> f64 {
        self.buckets[find_bucket(output_tokens)].hazard
    }

    pub fn predict_mean_tokens(&self, limits: OutputLimits) -> f64 {
        let certain_tokens = get_certain_tokens(limits);
        if certain_tokens == limits.max_tokens {
            return f64::from(certain_tokens);
        }
        let (survival, mean_at_start) = self.evaluate_at(certain_tokens);
        let (_, mean_at_end) = self.evaluate_at(limits.max_tokens);
        let further_tokens = (mean_at_end - mean_at_start) / survival.max(1e-9);
        (f64::from(certain_tokens) + further_tokens).min(f64::from(limits.max_tokens))
    }

    /// Returns the length that an answer exceeds with at most `probability`.
    pub fn predict_tail_tokens(&self, limits: OutputLimits, probability: f64) -> f64 {
        let position = self
            .buckets
            .partition_point(|bucket| bucket.survival > probability)
            .max(1)
            - 1;
        let bucket = &self.buckets[position];
        let tokens = f64::from(get_bucket_start(position))
            + (bucket.survival / probability).ln() / bucket.hazard;
        (f64::from(get_certain_tokens(limits)) + tokens).min(f64::from(limits.max_tokens))
    }

    /// Returns the survival and the truncated mean at `token_count`.
    fn evaluate_at(&self, token_count: u32) -> (f64, f64) {
        let position = find_bucket(token_count);
        self.buckets[position].extrapolate(token_count - get_bucket_start(position))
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
        let (mut survival, mut truncated_mean) = (1.0, 0.0);
        for (position, bucket) in self.buckets.iter_mut().enumerate() {
            bucket.hazard = (bucket.end_count + PRIOR_END_COUNT)
                / (bucket.exposed_tokens + PRIOR_END_COUNT * mean_tokens);
            (bucket.survival, bucket.truncated_mean) = (survival, truncated_mean);
            (survival, truncated_mean) = bucket.extrapolate(1 << position);
            bucket.end_count *= RETAINED_WEIGHT;
            bucket.exposed_tokens *= RETAINED_WEIGHT;
        }
    }
}

impl Bucket {
    /// Returns the survival and the truncated mean `token_count` tokens into the bucket.
    fn extrapolate(&self, token_count: u32) -> (f64, f64) {
        let survival = self.survival * (-self.hazard * f64::from(token_count)).exp();
        (
            survival,
            self.truncated_mean + (self.survival - survival) / self.hazard,
        )
    }
}
