//! The fleet's recent goodput, latency and hit ratio, from gateways' summaries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{OutcomeTotals, RATE_LIMIT_CODE, RefusalReason, Timestamp, TrafficSummary};

use crate::status::{TrafficSample, USAGE_WINDOW};

const SAMPLE_COUNT: usize = 300;
/// A sample covers this many intervals. Gateways send summaries on their own clocks, so one
/// interval can hold none or two of a gateway's.
const SMOOTHED_INTERVAL_COUNT: usize = 5;
/// The verdict covers this many intervals.
const RECENT_INTERVAL_COUNT: usize = 15;

#[derive(Default)]
pub(crate) struct TrafficInterval {
    duration: Duration,
    pub summary: TrafficSummary,
    failed_count: u64,
    refused_counts: BTreeMap<String, u64>,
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

    /// Counts the difference between two reports of one gateway.
    pub fn record_outcomes(&mut self, previous: &OutcomeTotals, totals: &OutcomeTotals) {
        let add_count = |sum: &mut u64, total: u64, earlier| {
            *sum = sum.saturating_add(total.saturating_sub(earlier))
        };
        add_count(
            &mut self.current.failed_count,
            totals.failed_count,
            previous.failed_count,
        );
        for (reason, &total) in &totals.refused_counts {
            let earlier = previous.refused_counts.get(reason).copied().unwrap_or(0);
            add_count(
                self.current
                    .refused_counts
                    .entry(reason.clone())
                    .or_default(),
                total,
                earlier,
            );
        }
    }

    /// Counts refusals that miss a target, and whose codes are unknown.
    pub fn record_refusals(&mut self, request_count: u64) {
        let count = self
            .current
            .refused_counts
            .entry(String::new())
            .or_default();
        *count = count.saturating_add(request_count);
    }

    /// Counts requests as failed.
    pub fn record_lost_requests(&mut self, request_count: u64) {
        self.current.failed_count = self.current.failed_count.saturating_add(request_count);
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        self.current.duration = now - self.current_started_at;
        if self.current.duration < USAGE_WINDOW {
            return;
        }
        self.current_started_at = now;
        if self.recent_intervals.len() == RECENT_INTERVAL_COUNT {
            self.recent_intervals.pop_front();
        }
        self.recent_intervals
            .push_back(std::mem::take(&mut self.current));
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples
            .push_back(self.sum_intervals(SMOOTHED_INTERVAL_COUNT).to_sample());
    }

    /// Returns the traffic that the verdict covers, and its rate of refusals by reason.
    pub fn summarize_recent_traffic(&self) -> (TrafficSample, BTreeMap<String, f32>) {
        let total = self.sum_intervals(RECENT_INTERVAL_COUNT);
        let rates = (total.refused_counts.iter())
            .map(|(reason, &count)| (reason.clone(), total.get_rate(count)));
        (total.to_sample(), rates.collect())
    }

    fn sum_intervals(&self, interval_count: usize) -> TrafficInterval {
        let mut total = TrafficInterval::default();
        for interval in self.recent_intervals.iter().rev().take(interval_count) {
            total.duration += interval.duration;
            total.summary.add_summary(&interval.summary);
            total.failed_count = total.failed_count.saturating_add(interval.failed_count);
            for (reason, &count) in &interval.refused_counts {
                let sum = total.refused_counts.entry(reason.clone()).or_default();
                *sum = sum.saturating_add(count);
            }
            total.ssd_hit_tokens += interval.ssd_hit_tokens;
            total.planned_tokens += interval.planned_tokens;
        }
        total
    }
}

impl TrafficInterval {
    fn get_rate(&self, count: u64) -> f32 {
        count as f32 / self.duration.max(USAGE_WINDOW).as_secs_f32()
    }

    fn to_sample(&self) -> TrafficSample {
        let summary = self.summary;
        // A tenant that exceeds its limits is no fault of the fleet, and flex requests have no targets.
        let excluded_codes = [RATE_LIMIT_CODE, RefusalReason::NoSpareCapacity.as_str()];
        let refused_count = (self.refused_counts.iter())
            .filter_map(|(reason, &count)| {
                (!excluded_codes.contains(&reason.as_str())).then_some(count)
            })
            .fold(0, u64::saturating_add);
        let ended_count = (summary.completed_count.saturating_add(refused_count))
            .saturating_add(self.failed_count);
        let get_quantile = |quantile| Some(summary.estimate_first_token_quantile(quantile)? as f32);
        let divide = |part: u64, whole: u64| (whole > 0).then(|| part as f32 / whole as f32);
        let hit_ratio = divide(summary.cached_tokens, summary.prompt_tokens);
        let ssd_hit_ratio = divide(self.ssd_hit_tokens, self.planned_tokens).unwrap_or(0.0);
        TrafficSample {
            completed_rate: self.get_rate(summary.completed_count),
            good_rate: self.get_rate(summary.good_count),
            refused_rate: self.get_rate(refused_count),
            failed_rate: self.get_rate(self.failed_count),
            good_ratio: divide(summary.good_count, ended_count),
            first_token_p50_seconds: get_quantile(0.5),
            first_token_p99_seconds: get_quantile(0.99),
            hit_ratio,
            ssd_hit_ratio: hit_ratio.map(|ratio| ratio.min(ssd_hit_ratio)),
        }
    }
}
