//! Turns the probabilities of reuse into retention times and an order of admission.

use std::array::from_fn;
use std::ops::Range;
use std::time::Duration;

use super::{BIN_COUNT, ByAge, ByClass, CLASS_COUNT, get_bin_start};
use crate::bisection::find_least_value;

/// The later uses of a block that count toward the value of writing it.
const HORIZON_USES: usize = 16;
/// A use that DRAM alone would serve counts this much, because the write frees that DRAM for others.
const DRAM_HIT_WEIGHT: f64 = 0.5;
/// Steps whose hit densities are within this factor of the threshold keep some of their blocks. So noise
/// does not make one of two similar classes evict the other.
const DENSITY_MARGIN: f64 = 2.0;
/// Multiplies the mean ages of reuses. An underestimate would keep more of a loop than fits, and lose all of it.
const REUSE_AGE_MARGIN: f64 = 1.1;

#[derive(Clone, Copy, Default)]
pub(super) struct ClassValue {
    /// For each bin, the share of the blocks that is kept through it, in 256ths.
    kept_shares: [u16; BIN_COUNT],
    pub admission_rank: u8,
}

impl ClassValue {
    /// The lowest `hash` is kept longest at each use, so a loop keeps hitting the same blocks.
    pub fn count_kept_bins(&self, hash: u8) -> u8 {
        self.kept_shares
            .partition_point(|&share| share > hash.into()) as u8
    }
}

/// Keeping a class's blocks through `bins`.
struct Step {
    class: usize,
    bins: Range<usize>,
    /// For each byte of the class: its hits, and its time in the store.
    hits: f64,
    seconds: f64,
}

impl Step {
    fn get_hit_density(&self) -> f64 {
        self.hits / self.seconds.max(f64::MIN_POSITIVE)
    }

    fn get_kept_share(&self, log_threshold: f64) -> f64 {
        (0.5 + (self.get_hit_density().ln() - log_threshold) / DENSITY_MARGIN.ln() / 2.0)
            .clamp(0.0, 1.0)
    }
}

/// Fills `capacity_bytes` with the steps that give the most hits for their bytes and time.
pub(super) fn compute_values(
    probabilities: &ByClass<ByAge>,
    reuse_ages: &ByAge,
    rates: &ByClass<f64>,
    capacity_bytes: f64,
    dram_age: Duration,
) -> ByClass<ClassValue> {
    let gains = predict_write_gains(probabilities, dram_age);
    let mut values = gains.map(|gain| ClassValue {
        admission_rank: gains.iter().filter(|&&other| other > gain).count() as u8,
        ..ClassValue::default()
    });
    let steps = Vec::from_iter(
        (0..CLASS_COUNT).flat_map(|class| list_steps(class, &probabilities[class], reuse_ages)),
    );
    let log_threshold = find_least_value(-40.0..5.0, |log_threshold| {
        let byte_counts = (steps.iter())
            .map(|step| rates[step.class] * step.seconds * step.get_kept_share(log_threshold));
        byte_counts.sum::<f64>() <= capacity_bytes
    });
    for step in steps {
        let share = (256.0 * step.get_kept_share(log_threshold)) as u16;
        values[step.class].kept_shares[step.bins].fill(share);
    }
    values
}

/// Returns steps of falling hit density. A bin that is denser than those before it is one step with them.
fn list_steps(class: usize, probabilities: &ByAge, reuse_ages: &ByAge) -> Vec<Step> {
    let (mut steps, mut idle_share) = (Vec::<Step>::new(), 1.0_f64);
    for (bin, &hits) in probabilities.iter().enumerate() {
        let [start, end] = [bin, bin + 1].map(|bin| get_bin_start(bin).as_secs_f64());
        // `min` turns the NaN of a bin without reuses into `end`.
        let reuse_age = (reuse_ages[bin] * REUSE_AGE_MARGIN).min(end);
        let seconds = (idle_share - hits).max(0.0) * (end - start) + hits * (reuse_age - start);
        let mut step = Step {
            class,
            bins: bin..bin + 1,
            hits,
            seconds,
        };
        while let Some(previous) =
            steps.pop_if(|previous| previous.get_hit_density() <= step.get_hit_density())
        {
            step.bins.start = previous.bins.start;
            step.hits += previous.hits;
            step.seconds += previous.seconds;
        }
        steps.push(step);
        idle_share -= hits;
    }
    steps
}

/// Returns the hits that writing a block gains.
fn predict_write_gains(probabilities: &ByClass<ByAge>, dram_age: Duration) -> ByClass<f64> {
    let first_bin = (1..BIN_COUNT)
        .take_while(|&bin| get_bin_start(bin) <= dram_age)
        .count();
    (0..HORIZON_USES).fold([0.0; CLASS_COUNT], |later_gains, _| {
        from_fn(|class| {
            let sum_from = |bin: usize| probabilities[class][bin..].iter().sum::<f64>();
            let next_class = ((class | 1) + 2).min(CLASS_COUNT - 1);
            let (late_share, total_share) = (sum_from(first_bin), sum_from(0));
            late_share
                + DRAM_HIT_WEIGHT * (total_share - late_share)
                + total_share * later_gains[next_class]
        })
    })
}
