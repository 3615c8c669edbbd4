//! Measures an SSD's writes over the last day, and plans when to spend a budget of them.
//!
//! A hit is worth most when prefill is scarce, which is when demand is highest. So the budget goes to
//! the intervals whose demand exceeds a threshold, chosen so that the last day's demand would have
//! used it up. See journal/wear-budget.md.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use crate::StoreOptions;
use crate::bisection::find_least_value;

const INTERVALS_PER_DAY: usize = 96;
/// The intervals that any 24 hours can overlap. Their writes together are within the budget.
const WINDOW_INTERVALS: usize = INTERVALS_PER_DAY + 1;
/// The bytes written for each byte of demand above the threshold.
const WRITES_PER_EXCESS_BYTE: f64 = 0.5;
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
    /// Those, and hits.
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
        let threshold = find_threshold(finished, mean_bytes * finished.len() as f64);
        self.planned_bytes = (finished.back().zip(threshold))
            .map_or(f64::INFINITY, |(last, threshold)| {
                last.plan_writes(threshold)
            })
            .min(self.available_bytes);
    }
}

impl Interval {
    fn plan_writes(&self, threshold: f64) -> f64 {
        WRITES_PER_EXCESS_BYTE * (self.demand_bytes - threshold).max(0.0)
    }
}

/// Returns the threshold at which `intervals` write `total_bytes`, or `None` if they need less.
fn find_threshold(intervals: &VecDeque<Interval>, total_bytes: f64) -> Option<f64> {
    let is_within_budget = |threshold| {
        let writes = (intervals.iter())
            .map(|interval| interval.plan_writes(threshold).min(interval.new_bytes));
        writes.sum::<f64>() <= total_bytes
    };
    let high = (intervals.iter().map(|interval| interval.demand_bytes)).fold(0.0, f64::max);
    let low = -high / WRITES_PER_EXCESS_BYTE;
    (!is_within_budget(low)).then(|| find_least_value(low..high, is_within_budget))
}
