//! Measures an SSD's writes over the last day, and plans when to spend a budget of them.
//!
//! A hit is worth most when prefill is scarce, which is when demand is highest. So the budget goes to
//! the intervals whose forecast demand exceeds a threshold: the lowest at which a repeat of the last
//! day would stay within the budget. See journal/wear-budget.md.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use crate::StoreOptions;
use crate::bisection::find_least_value;

const INTERVALS_PER_DAY: usize = 96;
/// The intervals that any 24 hours can overlap. Their writes together are within the budget.
const WINDOW_INTERVALS: usize = INTERVALS_PER_DAY + 1;
/// The bytes written for each of the first bytes of demand above the threshold.
const WRITES_PER_EXCESS_BYTE: f64 = 0.3;
/// A write yields its hits over the next hours, so writes follow the demand of this many intervals later.
const LEAD_INTERVALS: f64 = 4.0;
/// The trend of the demand is measured over this many intervals.
const TREND_INTERVALS: usize = 8;
/// An interval's writes are spread evenly, and may be ahead of that by this share of it.
const PACING_LEAD: f64 = 0.05;
/// Blocks with a lifetime get at least this share of the mean rate, and so cannot spend the peak's writes at night.
const LIFETIME_WRITE_SHARE: f64 = 0.25;
/// The history is saved this many times for each budget.
const SAVES_PER_BUDGET: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WritePriority {
    Normal,
    /// Has [`LIFETIME_WRITE_SHARE`] where the plan has less.
    Lifetime,
    /// Ignores the plan.
    Drain,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Interval {
    written_bytes: f64,
    /// New home copies. Writing more than these gains nothing.
    new_bytes: f64,
    /// This drive's share of the prompts offered to the fleet or, without any, `new_bytes` and hits.
    /// Those alone would feed back: a worker that writes more gets more homes and hits.
    demand_bytes: f64,
}

/// The part of a [`WearBudget`] that a disk saves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WearHistory {
    /// Up to [`INTERVALS_PER_DAY`], the oldest first.
    finished: VecDeque<Interval>,
    current: Interval,
    /// The start of `current` by the directory's clock. `None` before the first tick.
    start_nanoseconds: Option<u64>,
    /// Orders the histories that one process saves.
    #[serde(skip)]
    pub save_number: u64,
}

pub(crate) struct WearBudget {
    interval_duration: Duration,
    daily_bytes: Option<u64>,
    history: WearHistory,
    /// What the budget leaves for the current interval.
    available_bytes: f64,
    /// The part of that which the interval should use.
    planned_bytes: f64,
    /// Bytes that the saved history counts as written, and that are not yet.
    presaved_bytes: u64,
    /// What schedulers have sent in the current interval. See [`Interval::demand_bytes`].
    fleet_demand_bytes: u64,
}

impl WearBudget {
    pub fn new(options: &StoreOptions, history: WearHistory) -> Self {
        let mut budget = Self {
            interval_duration: options.wear_period / INTERVALS_PER_DAY as u32,
            daily_bytes: options.wear_budget_bytes,
            history,
            available_bytes: 0.0,
            planned_bytes: 0.0,
            presaved_bytes: 0,
            fleet_demand_bytes: 0,
        };
        budget.plan_interval();
        budget
    }

    pub fn advance_time(&mut self, now: Timestamp) {
        let history = &mut self.history;
        let window = self.interval_duration * WINDOW_INTERVALS as u32;
        let mut started_at =
            (history.start_nanoseconds.map_or(now, Timestamp)).clamp(now - window, now);
        let is_interval_finished = now - started_at >= self.interval_duration;
        if is_interval_finished && self.fleet_demand_bytes > 0 {
            history.current.demand_bytes = std::mem::take(&mut self.fleet_demand_bytes) as f64;
        }
        while now - started_at >= self.interval_duration {
            started_at += self.interval_duration;
            (history.finished).push_back(std::mem::take(&mut history.current));
        }
        history.start_nanoseconds = Some(started_at.0);
        if is_interval_finished {
            (history.finished).drain(..history.finished.len().saturating_sub(INTERVALS_PER_DAY));
            self.plan_interval();
        }
    }

    pub fn record_demand(&mut self, new_bytes: u64, hit_bytes: u64) {
        self.history.current.new_bytes += new_bytes as f64;
        self.history.current.demand_bytes += (new_bytes + hit_bytes) as f64;
    }

    pub fn record_fleet_demand(&mut self, byte_count: u64) {
        self.fleet_demand_bytes = self.fleet_demand_bytes.saturating_add(byte_count);
    }

    pub fn record_write(&mut self, byte_count: u64) {
        self.history.current.written_bytes += byte_count as f64;
        self.presaved_bytes = self.presaved_bytes.saturating_sub(byte_count);
    }

    /// Returns how many bytes of a write of `byte_count` may begin now.
    pub fn limit_write(&self, now: Timestamp, byte_count: u64, priority: WritePriority) -> u64 {
        let Some(daily_bytes) = self.daily_bytes else {
            return byte_count;
        };
        let paced_share = (self.get_progress(now) + PACING_LEAD).min(1.0);
        let (limit, share) = match priority {
            WritePriority::Normal => (self.planned_bytes, paced_share),
            WritePriority::Lifetime => {
                let min_bytes = LIFETIME_WRITE_SHARE * daily_bytes as f64 / WINDOW_INTERVALS as f64;
                (
                    self.planned_bytes.max(min_bytes).min(self.available_bytes),
                    paced_share,
                )
            }
            WritePriority::Drain => (self.available_bytes, 1.0),
        };
        match (limit * share - self.history.current.written_bytes) as u64 {
            // Waiting for the whole write keeps its blocks in consecutive slots.
            allowed_bytes if allowed_bytes < byte_count && share < 1.0 => 0,
            allowed_bytes => allowed_bytes.min(byte_count),
        }
    }

    /// Returns a history that must be saved before the recorded writes are executed, unless the
    /// saved one counts them. It counts the next writes too, so that a crash forgets none.
    pub fn take_unsaved_history(&mut self) -> Option<Box<WearHistory>> {
        let daily_bytes = self.daily_bytes.filter(|_| self.presaved_bytes == 0)?;
        self.presaved_bytes = daily_bytes / SAVES_PER_BUDGET;
        self.history.save_number += 1;
        let mut history = Box::new(self.history.clone());
        history.current.written_bytes += self.presaved_bytes as f64;
        Some(history)
    }

    /// Returns the bytes written in the last day, extrapolated from at least one interval.
    pub fn measure_daily_bytes(&self, now: Timestamp) -> f64 {
        let interval_count = self.history.finished.len() as f64 + self.get_progress(now);
        (self.sum_finished_writes() + self.history.current.written_bytes) * INTERVALS_PER_DAY as f64
            / interval_count.max(1.0)
    }

    fn get_progress(&self, now: Timestamp) -> f64 {
        (now - self.history.start_nanoseconds.map_or(now, Timestamp))
            .div_duration_f64(self.interval_duration)
    }

    fn sum_finished_writes(&self) -> f64 {
        (self
            .history
            .finished
            .iter()
            .map(|interval| interval.written_bytes))
        .sum()
    }

    fn plan_interval(&mut self) {
        let Some(daily_bytes) = self.daily_bytes else {
            return;
        };
        let finished = &self.history.finished;
        let mean_bytes = daily_bytes as f64 / WINDOW_INTERVALS as f64;
        // Each interval before the history counts as having used the mean, so losing it gains nothing.
        self.available_bytes =
            mean_bytes * (finished.len() + 1) as f64 - self.sum_finished_writes();
        let forecasts = forecast_demand(finished);
        let threshold = match finished.len() {
            INTERVALS_PER_DAY => find_threshold(&forecasts, |writes| {
                // Each interval of the last day returns its writes to the budget as it leaves the window.
                let mut available_bytes = self.available_bytes;
                (writes.iter().cycle().skip(writes.len() - 1).zip(finished)).all(
                    |(bytes, leaving)| {
                        let is_within_budget = *bytes <= available_bytes.max(0.0);
                        available_bytes += leaving.written_bytes - bytes;
                        is_within_budget
                    },
                )
            }),
            count => find_threshold(&forecasts, |writes| {
                writes.iter().sum::<f64>() <= mean_bytes * count as f64
            }),
        };
        self.planned_bytes = (forecasts.last().zip(threshold))
            .map_or(f64::INFINITY, |(last, threshold)| {
                last.plan_writes(threshold)
            })
            .min(self.available_bytes);
    }
}

impl Interval {
    /// Admission writes the most valuable blocks first, so each further hit takes more writes.
    fn plan_writes(&self, threshold: f64) -> f64 {
        let excess_bytes = (self.demand_bytes - threshold).max(0.0);
        let excess_share = (excess_bytes / self.demand_bytes.max(1.0)).min(1.0);
        excess_bytes * (WRITES_PER_EXCESS_BYTE + excess_share)
    }
}

/// Returns `intervals`, each with the demand that its trend predicted for [`LEAD_INTERVALS`] later.
fn forecast_demand(intervals: &VecDeque<Interval>) -> Vec<Interval> {
    let smooth_demand = |index: usize| {
        (intervals[index].demand_bytes).midpoint(intervals[index.saturating_sub(1)].demand_bytes)
    };
    let forecast_interval = |(index, interval): (usize, &Interval)| {
        let change = smooth_demand(index) - smooth_demand(index.saturating_sub(TREND_INTERVALS));
        Interval {
            demand_bytes: smooth_demand(index) + change * LEAD_INTERVALS / TREND_INTERVALS as f64,
            ..*interval
        }
    };
    intervals
        .iter()
        .enumerate()
        .map(forecast_interval)
        .collect()
}

/// Returns the least threshold at which the writes of `intervals` are `is_feasible`, or `None` if all are.
fn find_threshold(intervals: &[Interval], is_feasible: impl Fn(&[f64]) -> bool) -> Option<f64> {
    let is_within_budget = |threshold| {
        let writes = (intervals.iter())
            .map(|interval| interval.plan_writes(threshold).min(interval.new_bytes));
        is_feasible(&Vec::from_iter(writes))
    };
    let high = (intervals.iter().map(|interval| interval.demand_bytes)).fold(0.0, f64::max);
    let low = -high / WRITES_PER_EXCESS_BYTE;
    (!is_within_budget(low)).then(|| find_least_value(low..high, is_within_budget))
}
