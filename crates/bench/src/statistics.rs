//! Streaming statistics of a group of requests.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::{Outcome, RequestRecord};

/// Returns `part / total`, or 0 if `total` is 0.
pub(crate) fn compute_share(part: u64, total: u64) -> f64 {
    part as f64 / total.max(1) as f64
}

/// In seconds, to three significant digits. `None` is infinite, or absent if `count` is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

pub(crate) struct LatencyHistogram {
    microseconds: Histogram<u32>,
    infinite_count: u64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self {
            microseconds: Histogram::new(3).expect("3 significant digits are valid"),
            infinite_count: 0,
        }
    }
}

impl LatencyHistogram {
    pub fn add_seconds(&mut self, seconds: f64) {
        if !seconds.is_finite() || self.microseconds.record((seconds * 1e6) as u64).is_err() {
            self.infinite_count += 1;
        }
    }

    /// Returns the value at `quantile` of the finite values and `infinite_count` infinite ones.
    fn find_quantile(&self, quantile: f64, infinite_count: u64) -> Option<f64> {
        let finite_count = self.microseconds.len();
        let rank = (quantile * (finite_count + infinite_count) as f64)
            .ceil()
            .max(1.0);
        (rank <= finite_count as f64).then(|| {
            self.microseconds
                .value_at_quantile((rank - 0.5) / finite_count as f64) as f64
                / 1e6
        })
    }

    fn summarize_values(&self, infinite_count: u64) -> LatencySummary {
        LatencySummary {
            count: self.microseconds.len() + infinite_count,
            p50: self.find_quantile(0.5, infinite_count),
            p99: self.find_quantile(0.99, infinite_count),
            max: self.find_quantile(1.0, infinite_count),
        }
    }

    pub fn create_summary(&self) -> LatencySummary {
        self.summarize_values(self.infinite_count)
    }

    /// Returns pairs of a quantile and its finite value, denser towards the tail.
    pub fn create_curve(&self) -> Vec<(f64, f64)> {
        (1..=80)
            .map(|step| 1.0 - 10f64.powf(f64::from(-step) / 20.0))
            .map_while(|quantile| {
                Some((quantile, self.find_quantile(quantile, self.infinite_count)?))
            })
            .collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub offered: u64,
    pub admitted: u64,
    pub completed: u64,
    pub refused: u64,
    pub good: u64,
    /// All retries of these requests.
    #[serde(default)]
    pub retries: u64,
    pub offered_input_tokens: u64,
    pub good_input_tokens: u64,
    /// This and the next two cover completed requests.
    pub completed_input_tokens: u64,
    pub cached_tokens: u64,
    pub reference_cached_tokens: u64,
}

impl RequestCounts {
    pub(crate) fn add_record(&mut self, record: &RequestRecord, is_good: bool) {
        let prompt_tokens = u64::from(record.prompt_tokens);
        self.offered += 1;
        self.retries += u64::from(record.count_retries());
        self.offered_input_tokens += prompt_tokens;
        self.admitted += u64::from(record.is_admitted());
        self.refused += u64::from(record.outcome == Some(Outcome::Refused));
        if record.is_completed() {
            self.completed += 1;
            self.completed_input_tokens += prompt_tokens;
            self.cached_tokens += u64::from(record.cached_tokens);
            self.reference_cached_tokens += u64::from(record.reference_cached_tokens);
        }
        if is_good {
            self.good += 1;
            self.good_input_tokens += prompt_tokens;
        }
    }

    /// Returns the requests that neither completed nor were refused.
    pub fn get_failed_count(&self) -> u64 {
        self.offered - self.completed - self.refused
    }

    pub fn get_good_share(&self) -> f64 {
        compute_share(self.good, self.offered)
    }

    pub fn get_hit_ratio(&self) -> f64 {
        compute_share(self.cached_tokens, self.completed_input_tokens)
    }

    pub fn get_reference_hit_ratio(&self) -> f64 {
        compute_share(self.reference_cached_tokens, self.completed_input_tokens)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupReport {
    #[serde(flatten)]
    pub counts: RequestCounts,
    pub good_share: f64,
    pub hit_ratio: f64,
    /// Over all offered requests: one that did not complete counts as infinite.
    pub ttft: LatencySummary,
    /// Over completed requests, which is the figure for overload runs.
    pub completed_ttft: LatencySummary,
}

#[derive(Default)]
pub(crate) struct GroupStatistics {
    pub counts: RequestCounts,
    pub ttft: LatencyHistogram,
}

impl GroupStatistics {
    pub fn add_record(&mut self, record: &RequestRecord, is_good: bool) {
        self.counts.add_record(record, is_good);
        self.ttft.add_seconds(record.get_first_token_latency());
    }

    pub fn create_report(&self) -> GroupReport {
        GroupReport {
            counts: self.counts,
            good_share: self.counts.get_good_share(),
            hit_ratio: self.counts.get_hit_ratio(),
            ttft: self.ttft.create_summary(),
            completed_ttft: self.ttft.summarize_values(0),
        }
    }
}
