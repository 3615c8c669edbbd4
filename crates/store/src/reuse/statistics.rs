//! Estimates each class's probability of a reuse at each age.

use std::array::from_fn;
use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::Timestamp;

use super::{BIN_COUNT, ByAge, ByClass, CLASS_USE_COUNTS, get_bin_start};

/// Each update multiplies the weight of earlier observations by this.
const DECAY: f64 = 1.0 - 1.0 / 128.0;
const MAX_SNAPSHOTS: usize = 512;
/// Rates are measured over this many updates.
const RATE_SNAPSHOTS: usize = 8;
/// A class needs about this many reuses to show that it differs from the others.
const SHRINKAGE_REUSES: f64 = 8.0;
/// The prior probabilities count as observations of this share of the capacity.
const PRIOR_CAPACITY_SHARE: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct ReuseStatistics {
    /// The bytes of all periods so far.
    started_bytes: ByClass<f64>,
    /// `started_bytes` at each update, the oldest first.
    snapshots: VecDeque<(Timestamp, ByClass<f64>)>,
    /// For each bin, `started_bytes` of the periods that had reached its end by the last update.
    counted_bytes: [ByClass<f64>; BIN_COUNT],
    /// The decayed bytes of those periods. A younger period may still be reused in the bin.
    observed_bytes: ByClass<ByAge>,
    reused_bytes: ByClass<ByAge>,
    /// For all classes together: the decayed sum of each reuse's bytes times its age.
    reused_byte_seconds: ByAge,
    /// The decayed sum of the squares of the reuses' sizes.
    squared_reused_bytes: f64,
}

impl ReuseStatistics {
    pub fn add_periods(&mut self, class: usize, byte_count: f64) {
        self.started_bytes[class] += byte_count;
    }

    pub fn add_reuse(&mut self, class: usize, age: Duration, byte_count: f64) {
        let later_bins = (1..BIN_COUNT).take_while(|&bin| get_bin_start(bin) <= age);
        let bin = later_bins.count();
        self.reused_bytes[class][bin] += byte_count;
        self.reused_byte_seconds[bin] += byte_count * age.as_secs_f64();
        self.squared_reused_bytes += byte_count * byte_count;
    }

    pub fn advance_time(&mut self, now: Timestamp) {
        if self.snapshots.len() == MAX_SNAPSHOTS {
            self.snapshots.pop_front();
        }
        self.snapshots.push_back((now, self.started_bytes));
        self.squared_reused_bytes *= DECAY;
        for bin in 0..BIN_COUNT {
            self.reused_byte_seconds[bin] *= DECAY;
            let started_bytes = self.interpolate_started_bytes(now - get_bin_start(bin + 1));
            let counted_bytes = std::mem::replace(&mut self.counted_bytes[bin], started_bytes);
            for (class, observed) in self.observed_bytes.iter_mut().enumerate() {
                observed[bin] =
                    (observed[bin] * DECAY + started_bytes[class] - counted_bytes[class]).max(0.0);
                self.reused_bytes[class][bin] *= DECAY;
            }
        }
    }

    fn interpolate_started_bytes(&self, time: Timestamp) -> ByClass<f64> {
        let index = self
            .snapshots
            .partition_point(|&(at, _)| at < time)
            .min(self.snapshots.len() - 1);
        let [(start, earlier), (end, later)] =
            [index.saturating_sub(1), index].map(|index| self.snapshots[index]);
        let share = (time - start).div_duration_f64(end - start).min(1.0);
        from_fn(|class| earlier[class] + share * (later[class] - earlier[class]))
    }

    /// Returns the mean age of the reuses in each bin, or NaN for a bin without any.
    pub fn measure_reuse_ages(&self) -> ByAge {
        from_fn(|bin| {
            let byte_count: f64 = self.reused_bytes.iter().map(|bins| bins[bin]).sum();
            self.reused_byte_seconds[bin] / byte_count
        })
    }

    /// Returns the bytes of the periods that start in a second.
    pub fn measure_rates(&self) -> ByClass<f64> {
        let last_index = self.snapshots.len() - 1;
        let (start, earlier) = self.snapshots[last_index.saturating_sub(RATE_SNAPSHOTS)];
        let seconds = (self.snapshots[last_index].0 - start)
            .as_secs_f64()
            .max(1e-3);
        from_fn(|class| (self.started_bytes[class] - earlier[class]).max(0.0) / seconds)
    }

    /// Each class starts from the distribution of all classes, scaled to its own number of reuses.
    /// Where it has few observations, a prior hazard that grows with its use count is added.
    pub fn estimate_probabilities(&self, capacity_bytes: f64) -> ByClass<ByAge> {
        let sum_classes =
            |bytes: &ByClass<ByAge>, bin: usize| bytes.iter().map(|bins| bins[bin]).sum::<f64>();
        let pooled: ByAge = from_fn(|bin| {
            let reused_bytes = sum_classes(&self.reused_bytes, bin);
            reused_bytes
                / sum_classes(&self.observed_bytes, bin)
                    .max(reused_bytes + capacity_bytes * PRIOR_CAPACITY_SHARE + 1.0)
        });
        let total_bytes: f64 = self.reused_bytes.as_flattened().iter().sum();
        let shrinkage_bytes =
            1.0 + SHRINKAGE_REUSES * self.squared_reused_bytes / total_bytes.max(1.0);
        let shrink_ratio =
            |actual: f64, expected: f64| (actual + shrinkage_bytes) / (expected + shrinkage_bytes);
        from_fn(|class| {
            let (observed, reused) = (&self.observed_bytes[class], &self.reused_bytes[class]);
            let expected: ByAge = from_fn(|bin| observed[bin].max(reused[bin]) * pooled[bin]);
            let scale = shrink_ratio(reused.iter().sum(), expected.iter().sum());
            let use_count = f64::from(CLASS_USE_COUNTS[class / 2]);
            let prior = (use_count + 1.0) / (use_count + 3.0) / BIN_COUNT as f64;
            let mut remainder = 1.0_f64;
            from_fn(|bin| {
                let learned =
                    pooled[bin] * scale * shrink_ratio(reused[bin], expected[bin] * scale);
                let prior_weight =
                    1.0 / (1.0 + observed[bin] / (1.0 + capacity_bytes * PRIOR_CAPACITY_SHARE));
                let probability = remainder.min(learned + remainder * prior * prior_weight);
                remainder -= probability;
                probability
            })
        })
    }
}
