//! The distribution of output lengths, learned from running and ended sequences.

use std::cell::Cell;
use std::ops::Range;

use kvfleet_protocol::{OutputLimits, PlanRequest};

use super::CHANGE_DEVIATIONS;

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
/// Estimates are refreshed after this many ends, or the tokens of this many mean sequences.
const SEQUENCES_PER_REFRESH: f64 = 32.0;
/// The weight that the counts keep at each refresh, so that about the last 4,000 sequences count.
const RETAINED_WEIGHT: f64 = 0.992;
/// The same weight for the comparison of observed and predicted ends: about the last 300 sequences.
const RECENT_RETAINED_WEIGHT: f64 = 0.9;
/// The most weight that the counts then keep, so that the new traffic outweighs any history in seconds.
const MAX_CHANGE_RETAINED_WEIGHT: f64 = 0.2;
/// The history that a change leaves, as a number of ends. With less, the prior causes any error.
const MIN_HISTORY_WEIGHT: f64 = 2.0 * PRIOR_END_COUNT;
/// A bucket whose own recent ends are within this many standard deviations keeps its counts.
const CONFIRMED_DEVIATIONS: f64 = 1.5;
/// An answer is admitted if it is at most this likely to outlast its deadline.
const MAX_OVERRUN_PROBABILITY: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    end_count: f64,
    /// Generated tokens after which a sequence could have ended.
    exposed_tokens: f64,
    /// The probability that a sequence ends at one token.
    hazard: f64,
    /// The exposed tokens of the sequences that ended naturally, counted at their ends. It keeps an
    /// end from outliving the tokens before it when the counts are discounted.
    ended_tokens: f64,
    /// `end_count`, `exposed_tokens` and `ended_tokens` at the last refresh. Only these are discounted,
    /// or traffic that contradicts the prior would never accumulate.
    previous_counts: [f64; 3],
    recent: RecentEnds,
}

#[derive(Clone, Copy, Debug, Default)]
struct RecentEnds {
    observed_count: f64,
    /// What the hazards predicted for the same tokens.
    predicted_count: f64,
}

impl RecentEnds {
    /// The square root of a Poisson count has a standard deviation of one half.
    fn compute_deviations(self) -> f64 {
        2.0 * (self.observed_count.sqrt() - self.predicted_count.sqrt()).abs()
    }

    fn compute_retained_weight(self) -> f64 {
        let ratio = self.observed_count / self.predicted_count;
        match self.compute_deviations() > CHANGE_DEVIATIONS {
            true => ratio.min(ratio.recip()).min(MAX_CHANGE_RETAINED_WEIGHT),
            false => RETAINED_WEIGHT,
        }
    }

    fn is_prediction_confirmed(self) -> bool {
        self.predicted_count >= PRIOR_END_COUNT && self.compute_deviations() < CONFIRMED_DEVIATIONS
    }
}

/// A piecewise-constant hazard. Sequences that still run, or that a limit or a cancellation
/// cuts, count as censored. Without them, a new scheduler would see only the short answers.
#[derive(Clone, Debug)]
pub struct OutputLengths {
    buckets: [Bucket; BUCKET_COUNT],
    /// For a sequence in the middle of each bucket: the probability that it runs for each of
    /// `FORECAST_STEPS` more.
    survival_curves: [[f32; POINT_COUNT]; BUCKET_COUNT],
    /// The last result of `predict_mean_tokens` since the refresh. A decision and its booking both need it.
    mean_tokens: Cell<Option<(OutputLimits, f64)>>,
    tokens_until_refresh: f64,
    ends_until_refresh: f64,
    /// Observed answers outweigh the prior. Until then, a predicted length refuses no request.
    pub is_learned: bool,
}

fn find_bucket(token_count: u32) -> usize {
    ((u64::from(token_count) + 1).ilog2() as usize).min(BUCKET_COUNT - 1)
}

fn get_bucket_start(bucket: usize) -> u32 {
    (1 << bucket) - 1
}

/// Returns the bucket and the length of each part of `tokens` that is in one bucket.
fn split_by_bucket(tokens: Range<u32>) -> impl Iterator<Item = (usize, f64)> {
    (find_bucket(tokens.start)..=find_bucket(tokens.end)).map(move |bucket| {
        let start = get_bucket_start(bucket).max(tokens.start);
        let end = get_bucket_start(bucket + 1).min(tokens.end);
        (bucket, f64::from(end.saturating_sub(start)))
    })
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
            mean_tokens: Cell::default(),
            tokens_until_refresh: 0.0,
            ends_until_refresh: 0.0,
            is_learned: false,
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
        let first_possible_end = get_certain_tokens(limits).saturating_sub(1);
        let first_exposed = tokens.start.max(first_possible_end);
        if limits.ignore_eos || tokens.end == 0 {
            return;
        }
        for (index, token_count) in split_by_bucket(first_exposed..tokens.end) {
            let bucket = &mut self.buckets[index];
            bucket.exposed_tokens += token_count;
            bucket.recent.predicted_count += bucket.hazard * token_count;
        }
        if is_end_of_sequence {
            for (index, token_count) in split_by_bucket(first_possible_end..tokens.end) {
                self.buckets[index].ended_tokens += token_count;
            }
            let bucket = &mut self.buckets[find_bucket(tokens.end - 1)];
            bucket.end_count += 1.0;
            bucket.recent.observed_count += 1.0;
            self.ends_until_refresh -= 1.0;
        }
        self.tokens_until_refresh -= f64::from(tokens.end.saturating_sub(first_exposed));
        if self.tokens_until_refresh < 0.0 || self.ends_until_refresh <= 0.0 {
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
        } else if let Some((_, tokens)) = self.mean_tokens.get().filter(|last| last.0 == limits) {
            return tokens;
        }
        let (mut survival, mut further_tokens) = (1.0, 0.0);
        for (hazard, token_count) in self.iter_hazards(certain_tokens..limits.max_tokens) {
            let ended_share = survival * -(-hazard * token_count).exp_m1();
            further_tokens += ended_share / hazard;
            survival -= ended_share;
        }
        let tokens = (f64::from(certain_tokens) + further_tokens).min(f64::from(limits.max_tokens));
        self.mean_tokens.set(Some((limits, tokens)));
        tokens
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

    /// Returns the length for which a deadline must leave time. Resumed requests have lost time, so their
    /// predicted lengths would demand nearly empty batches.
    pub fn predict_required_tokens(&self, request: &PlanRequest) -> u32 {
        let limits = request.limits;
        match self.is_learned && !request.is_resumed() {
            true => self.predict_tail_tokens(limits, MAX_OVERRUN_PROBABILITY) as u32,
            false => get_certain_tokens(limits),
        }
    }

    /// Returns the hazard and the length of each part of `tokens` that is in one bucket.
    fn iter_hazards(&self, tokens: Range<u32>) -> impl Iterator<Item = (f64, f64)> {
        split_by_bucket(tokens)
            .map(|(index, token_count)| (self.buckets[index].hazard, token_count))
    }

    fn sum_buckets(&self, get_value: fn(&Bucket) -> f64) -> f64 {
        self.buckets.iter().map(get_value).sum()
    }

    /// Ages the counts. Those that the recent ends contradict lose most of their weight.
    fn discount_counts(&mut self) {
        let recent = RecentEnds {
            observed_count: self.sum_buckets(|bucket| bucket.recent.observed_count),
            predicted_count: self.sum_buckets(|bucket| bucket.recent.predicted_count),
        };
        // Old tokens cause too few predicted ends, and old ends cause too many.
        let history_weight = match recent.observed_count > recent.predicted_count {
            true => self.sum_buckets(|bucket| bucket.previous_counts[1]) / PRIOR_MEAN_TOKENS,
            false => self.sum_buckets(|bucket| bucket.previous_counts[0]),
        };
        let min_weight = (MIN_HISTORY_WEIGHT / history_weight.max(1.0)).min(RETAINED_WEIGHT);
        for bucket in &mut self.buckets {
            // Where almost no answer has ended, only the prior predicts too many ends. Discounting would strengthen it.
            let is_prior_too_high = bucket.previous_counts[0] < PRIOR_END_COUNT
                && bucket.recent.observed_count < bucket.recent.predicted_count;
            let own_weight = match is_prior_too_high {
                true => RETAINED_WEIGHT,
                false => bucket.recent.compute_retained_weight(),
            };
            let weight = match bucket.recent.is_prediction_confirmed() {
                true => own_weight,
                false => own_weight.min(recent.compute_retained_weight()),
            };
            let counts = [
                &mut bucket.end_count,
                &mut bucket.exposed_tokens,
                &mut bucket.ended_tokens,
            ];
            for (count, previous) in counts.into_iter().zip(&mut bucket.previous_counts) {
                *count -= (1.0 - weight.max(min_weight)) * *previous;
                *previous = *count;
            }
            bucket.recent.observed_count *= weight.min(RECENT_RETAINED_WEIGHT);
            bucket.recent.predicted_count *= weight.min(RECENT_RETAINED_WEIGHT);
        }
    }

    fn refresh_estimates(&mut self) {
        self.discount_counts();
        self.mean_tokens.take();
        let get_exposure = |bucket: &Bucket| bucket.exposed_tokens.max(bucket.ended_tokens);
        let end_count = self.sum_buckets(|bucket| bucket.end_count);
        let exposed_tokens = self.sum_buckets(get_exposure);
        let mean_tokens =
            (exposed_tokens + PRIOR_END_COUNT * PRIOR_MEAN_TOKENS) / (end_count + PRIOR_END_COUNT);
        // The mean grows without limit while no answer ends.
        self.tokens_until_refresh = (SEQUENCES_PER_REFRESH * mean_tokens).min(HORIZON_STEPS);
        self.is_learned |= end_count >= SEQUENCES_PER_REFRESH;
        // Estimates from few ends are refreshed when those have doubled.
        self.ends_until_refresh = end_count.clamp(MIN_HISTORY_WEIGHT, SEQUENCES_PER_REFRESH);
        for bucket in &mut self.buckets {
            bucket.hazard = (bucket.end_count + PRIOR_END_COUNT)
                / (get_exposure(bucket) + PRIOR_END_COUNT * mean_tokens);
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const LIMITS: OutputLimits = OutputLimits {
        max_tokens: 2048,
        min_tokens: 0,
        ignore_eos: false,
    };

    /// Records `count` answers of exponentially distributed length, and returns the predicted mean.
    fn record_answers(lengths: &mut OutputLengths, seed: u64, count: u32, mean_tokens: f64) -> f64 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for _ in 0..count {
            let length = (-mean_tokens * random.random::<f64>().ln()).ceil() as u32;
            let tokens = 0..length.min(LIMITS.max_tokens);
            lengths.record_tokens(LIMITS, tokens, length <= LIMITS.max_tokens);
        }
        lengths.predict_mean_tokens(LIMITS)
    }

    #[test]
    fn the_estimate_follows_a_change_of_traffic_within_600_answers() {
        for (old_count, old_mean) in [(400, 1e9), (20_000, 1e9), (20_000, 1500.0), (20_000, 10.0)] {
            let mut lengths = OutputLengths::default();
            record_answers(&mut lengths, 1, old_count, old_mean);
            let mean = record_answers(&mut lengths, 2, 600, 400.0);
            assert!(
                (320.0..500.0).contains(&mean),
                "{old_count} of {old_mean}: {mean}"
            );
        }
    }

    #[test]
    fn traffic_that_is_far_from_the_prior_is_learned() {
        for (mean_tokens, expected) in [(2.0, 2.0..5.0), (18.0, 15.0..25.0), (1e9, 2000.0..2049.0)]
        {
            for old_count in [0, 4000] {
                let mut lengths = OutputLengths::default();
                record_answers(&mut lengths, 1, old_count, 400.0);
                let mean = record_answers(&mut lengths, 2, 2000, mean_tokens);
                assert!(expected.contains(&mean), "after {old_count}: {mean}");
            }
        }
    }

    #[test]
    fn a_history_without_ends_is_replaced_within_120_answers() {
        let mut lengths = OutputLengths::default();
        record_answers(&mut lengths, 1, 400, 1e9);
        let mean = record_answers(&mut lengths, 2, 120, 400.0);
        assert!((250.0..650.0).contains(&mean), "{mean}");
    }

    #[test]
    fn long_answers_that_end_together_do_not_predict_short_ones() {
        let mut lengths = OutputLengths::default();
        record_answers(&mut lengths, 1, 4000, 400.0);
        for end in (30..=1500).step_by(30) {
            (0..400).for_each(|_| lengths.record_tokens(LIMITS, end - 30..end, end == 1500));
        }
        let mean = lengths.predict_mean_tokens(LIMITS);
        assert!(mean > 400.0, "{mean}");
    }

    #[test]
    fn a_burst_of_short_answers_does_not_shorten_the_running_ones() {
        let mut lengths = OutputLengths::default();
        record_answers(&mut lengths, 0, 4000, 400.0);
        let expected = *lengths.get_survival_curve(600);
        for seed in 1..100 {
            record_answers(&mut lengths, seed, 1, 400.0);
            (0..5).for_each(|_| lengths.record_tokens(LIMITS, 0..10, true));
            let mut pairs = lengths.get_survival_curve(600).iter().zip(expected);
            assert!(
                pairs.all(|(survival, expected)| *survival > expected - 0.15),
                "seed {seed}"
            );
        }
    }

    #[test]
    fn at_most_about_a_tenth_of_the_answers_exceed_the_required_length() {
        let distributions: [fn(f64) -> f64; 4] = [
            |draw| -400.0 * draw.ln(),
            |draw| 20.0 / draw,
            |draw| 100.0 + 200.0 * draw,
            |draw| {
                if draw < 0.7 {
                    30.0 * draw
                } else {
                    1500.0 * draw
                }
            },
        ];
        let request = PlanRequest {
            limits: LIMITS,
            ..PlanRequest::default()
        };
        for (index, compute_length) in distributions.into_iter().enumerate() {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
            let (mut lengths, mut overrun_count) = (OutputLengths::default(), 0);
            assert_eq!(lengths.predict_required_tokens(&request), 1);
            for _ in 0..10_000 {
                let length = compute_length(random.random()).ceil() as u32;
                let tokens = 0..length.min(LIMITS.max_tokens);
                overrun_count += u32::from(
                    lengths.is_learned && tokens.end > lengths.predict_required_tokens(&request),
                );
                lengths.record_tokens(LIMITS, tokens, length <= LIMITS.max_tokens);
            }
            assert!(
                (300..1200).contains(&overrun_count),
                "{index}: {overrun_count}"
            );
        }
    }

    #[test]
    fn the_estimate_of_steady_traffic_is_stable() {
        let mut lengths = OutputLengths::default();
        record_answers(&mut lengths, 0, 4000, 400.0);
        for seed in 1..1000 {
            let mean = record_answers(&mut lengths, seed, 100, 400.0);
            assert!((375.0..425.0).contains(&mean), "seed {seed}: {mean}");
        }
    }
}
