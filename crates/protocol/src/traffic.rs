//! What gateways tell schedulers about outcomes, for display only.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DeploymentId;

const BUCKET_COUNT: usize = 32;
const FIRST_BUCKET_SECONDS: f64 = 0.01;
const BUCKETS_PER_DOUBLING: f64 = 3.0;

/// The admitted requests of one gateway and deployment since its previous summary, or a sum of such summaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TrafficSummary {
    pub deployment: DeploymentId,
    /// Admitted requests that did not complete.
    pub failed_count: u64,
    pub completed_count: u64,
    /// Completed within the latency targets.
    pub good_count: u64,
    /// Of completed requests.
    pub prompt_tokens: u64,
    pub cached_tokens: u64,
    /// Bucket `i` counts times to first token up to 10 ms x 2^(i/3); the last has no limit.
    first_token_counts: [u32; BUCKET_COUNT],
    max_first_token_time: Duration,
}

fn find_bucket_index(time: Duration) -> usize {
    let doublings = (time.as_secs_f64() / FIRST_BUCKET_SECONDS).log2();
    ((doublings * BUCKETS_PER_DOUBLING).ceil() as usize).min(BUCKET_COUNT - 1)
}

impl TrafficSummary {
    pub fn record_first_token(&mut self, after: Duration) {
        self.first_token_counts[find_bucket_index(after)] += 1;
        self.max_first_token_time = self.max_first_token_time.max(after);
    }

    pub fn record_completion(&mut self, prompt_tokens: u32, cached_tokens: u32, is_good: bool) {
        self.completed_count += 1;
        self.good_count += u64::from(is_good);
        self.prompt_tokens += u64::from(prompt_tokens);
        self.cached_tokens += u64::from(cached_tokens);
    }

    pub fn add_summary(&mut self, other: &Self) {
        self.completed_count = self.completed_count.saturating_add(other.completed_count);
        self.failed_count = self.failed_count.saturating_add(other.failed_count);
        self.good_count = self.good_count.saturating_add(other.good_count);
        self.prompt_tokens = self.prompt_tokens.saturating_add(other.prompt_tokens);
        self.cached_tokens = self.cached_tokens.saturating_add(other.cached_tokens);
        self.max_first_token_time = self.max_first_token_time.max(other.max_first_token_time);
        for (count, other) in std::iter::zip(&mut self.first_token_counts, other.first_token_counts)
        {
            *count = count.saturating_add(other);
        }
    }

    /// Interpolates a quantile of the time to first token, in seconds, within its bucket. It never
    /// exceeds the slowest request's time.
    pub fn estimate_first_token_quantile(&self, quantile: f64) -> Option<f64> {
        let counts = self.first_token_counts.map(f64::from);
        let mut rank = quantile * counts.iter().sum::<f64>();
        for (bucket, count) in counts.into_iter().enumerate() {
            if count > 0.0 && rank <= count {
                let position = bucket as f64 - 1.0 + rank / count;
                let estimate = FIRST_BUCKET_SECONDS * (position / BUCKETS_PER_DOUBLING).exp2();
                return Some(
                    match find_bucket_index(self.max_first_token_time) == bucket {
                        true => estimate.min(self.max_first_token_time.as_secs_f64()),
                        false => estimate,
                    },
                );
            }
            rank -= count;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_quantile_exceeds_the_slowest_request() {
        for time in [2, 11, 330, 1300].map(Duration::from_millis) {
            let (mut summary, mut total) = (TrafficSummary::default(), TrafficSummary::default());
            summary.record_first_token(time);
            total.add_summary(&summary);
            assert_eq!(
                total.estimate_first_token_quantile(0.99),
                Some(time.as_secs_f64())
            );
        }
    }

    #[test]
    fn quantiles_of_merged_summaries_are_close_to_the_exact_ones() {
        let mut total = TrafficSummary::default();
        assert_eq!(total.estimate_first_token_quantile(0.5), None);
        for milliseconds in 0..2000 {
            let mut summary = TrafficSummary::default();
            summary.record_first_token(Duration::from_millis(milliseconds));
            total.add_summary(&summary);
        }
        for quantile in [0.1, 0.5, 0.99] {
            let estimate = total.estimate_first_token_quantile(quantile).unwrap();
            assert!(
                (estimate / (2.0 * quantile) - 1.0).abs() < 0.05,
                "{estimate}"
            );
        }
    }
}
