//! The fleet's recent goodput, latency and hit ratio, from gateways' summaries.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{Timestamp, TrafficSummary};

use crate::status::TrafficSample;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_COUNT: usize = 300;
/// A sample covers this many intervals. Gateways send summaries on their own clocks, so one
/// interval can hold none or two of a gateway's.
const SMOOTHED_INTERVAL_COUNT: usize = 5;

#[derive(Clone, Copy, Default)]
pub(crate) struct TrafficInterval {
    duration: Duration,
    pub summary: TrafficSummary,
    pub ssd_hit_tokens: u64,
    /// The divisor of `ssd_hit_tokens`. The summary counts a prompt seconds later, when it ends.
    pub planned_tokens: u64,
}

pub(crate) struct TrafficHistory {
    pub current: TrafficInterval,
    current_started_at: Timestamp,
    recent_intervals: VecDeque<TrafficInterval>,
    pub samples: VecDeque<TrafficSample>,
}

impl TrafficHistory {
    pub fn new(now: Timestamp) -> Self {
        Self {
            current: TrafficInterval::default(),
            current_started_at: now,
            recent_intervals: VecDeque::new(),
            samples: VecDeque::new(),
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        self.current.duration = now - self.current_started_at;
        if self.current.duration < SAMPLE_INTERVAL {
            return;
        }
        self.current_started_at = now;
        if self.recent_intervals.len() == SMOOTHED_INTERVAL_COUNT {
            self.recent_intervals.pop_front();
        }
        self.recent_intervals
            .push_back(std::mem::take(&mut self.current));
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(self.create_sample());
    }

    fn create_sample(&self) -> TrafficSample {
        let mut total = TrafficInterval::default();
        for interval in &self.recent_intervals {
            total.duration += interval.duration;
            total.summary.add_summary(&interval.summary);
            total.ssd_hit_tokens += interval.ssd_hit_tokens;
            total.planned_tokens += interval.planned_tokens;
        }
        let summary = total.summary;
        let get_rate = |count: u64| count as f32 / total.duration.as_secs_f32();
        let get_quantile = |quantile| Some(summary.estimate_first_token_quantile(quantile)? as f32);
        let divide = |part: u64, whole: u64| (whole > 0).then(|| part as f32 / whole as f32);
        let hit_ratio = divide(summary.cached_tokens, summary.prompt_tokens);
        let ssd_hit_ratio = divide(total.ssd_hit_tokens, total.planned_tokens).unwrap_or(0.0);
        TrafficSample {
            completed_rate: get_rate(summary.completed_count),
            good_rate: get_rate(summary.good_count),
            refused_rate: get_rate(summary.refused_count),
            failed_rate: get_rate(summary.failed_count),
            first_token_p50_seconds: get_quantile(0.5),
            first_token_p99_seconds: get_quantile(0.99),
            hit_ratio,
            ssd_hit_ratio: hit_ratio.map(|ratio| ratio.min(ssd_hit_ratio)),
        }
    }
}
