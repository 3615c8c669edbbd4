//! A decode worker's memory over its next steps.

use kvfleet_protocol::OutputLimits;

use super::output_lengths::{FORECAST_STEPS, OutputLengths, POINT_COUNT, get_certain_tokens};
use crate::prefetch::prefetch_value;

/// A sequence's memory is forecast, and its deadline checked, up to the length that it exceeds with this
/// probability.
pub const TAIL_PROBABILITY: f32 = 0.005;

/// These points cover about 75 steps, within which most sequences start.
const NEAR_POINT_COUNT: usize = 16;

/// One value for each of `FORECAST_STEPS`.
pub type PointValues = [f32; POINT_COUNT];

/// One sequence, with steps counted from the forecast's origin.
#[derive(Clone, Copy, Debug)]
pub struct SequenceShape {
    pub prompt_tokens: u32,
    pub limits: OutputLimits,
    /// Negative for a running sequence.
    pub start_step: f32,
}

impl SequenceShape {
    /// Returns the probability that the sequence is not running.
    pub fn predict_absences(&self, lengths: &OutputLengths) -> PointValues {
        self.predict_presences(lengths)
            .map(|presence| 1.0 - presence)
    }

    /// Returns the probability that the sequence is running, or 0 if that is below `TAIL_PROBABILITY`.
    #[inline(always)]
    fn predict_presences(&self, lengths: &OutputLengths) -> PointValues {
        let certain_end = (self.start_step + get_certain_tokens(self.limits) as f32).max(0.0);
        let end = self.start_step + self.limits.max_tokens as f32;
        let survival = lengths.get_survival_curve((certain_end - self.start_step) as u32);
        let mut presences = [0.0; POINT_COUNT];
        if certain_end != 0.0 {
            self.interpolate_presences(survival, [certain_end, end], &mut presences);
            return presences;
        }
        for point in 0..POINT_COUNT {
            let is_present = (FORECAST_STEPS[point] < end) & (survival[point] >= TAIL_PROBABILITY);
            presences[point] = if is_present { survival[point] } else { 0.0 };
        }
        presences
    }

    /// Fills the zeroed `presences` for a sequence that cannot end before the step `certain_end`.
    fn interpolate_presences(
        &self,
        survival: &PointValues,
        [certain_end, end]: [f32; 2],
        presences: &mut PointValues,
    ) {
        let (mut lower, mut is_first) = (0, self.start_step > 0.0);
        for (presence, &step) in presences.iter_mut().zip(&FORECAST_STEPS) {
            if step < self.start_step {
                continue;
            }
            let exposed_steps = step - certain_end;
            // A sequence that starts and ends between two points counts at the second.
            let probability = if std::mem::take(&mut is_first) {
                1.0
            } else if step >= end {
                return;
            } else if exposed_steps <= 0.0 {
                1.0
            } else {
                while FORECAST_STEPS[lower + 1] < exposed_steps {
                    lower += 1;
                }
                let share = (exposed_steps - FORECAST_STEPS[lower])
                    / (FORECAST_STEPS[lower + 1] - FORECAST_STEPS[lower]);
                survival[lower] + (survival[lower + 1] - survival[lower]) * share
            };
            if probability < TAIL_PROBABILITY {
                return;
            }
            *presence = probability;
        }
    }
}

/// Adds `weight` times the context of `shape` beyond `shared_tokens`, and returns the largest such context.
/// A report rebuilds a forecast from dozens of sequences, so the loops cover all points without a branch,
/// and the CPU's features select the width of their vectors. Every width gives the same sums.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add_own_context(
    forecast: &mut MemoryForecast,
    shape: &SequenceShape,
    shared_tokens: &PointValues,
    lengths: &OutputLengths,
    weight: f32,
) -> f32 {
    let presences = shape.predict_presences(lengths);
    // The bits of a positive float have its order, and those of a negative one are negative.
    let mut max_bits = 0;
    for point in 0..POINT_COUNT {
        let tokens = shape.prompt_tokens as f32 + FORECAST_STEPS[point] - shape.start_step;
        let own_tokens = tokens - shared_tokens[point];
        let own_tokens = if presences[point] > 0.0 {
            own_tokens
        } else {
            0.0
        };
        max_bits = own_tokens.to_bits().cast_signed().max(max_bits);
        forecast.add_tokens(point, weight * own_tokens, presences[point]);
    }
    f32::from_bits(max_bits.cast_unsigned())
}

/// The context of all sequences at each of `FORECAST_STEPS`, as a random variable.
#[derive(Clone, Debug)]
pub struct MemoryForecast {
    /// The sum of the sequences' longest contexts, which no point exceeds.
    peak_tokens: f32,
    means: [f32; POINT_COUNT],
    variances: [f32; POINT_COUNT],
    /// If no sequence ends before its limit.
    maximums: [f32; POINT_COUNT],
}

impl MemoryForecast {
    /// `constant_tokens` are occupied at every step.
    pub fn new(constant_tokens: f32) -> Self {
        Self {
            peak_tokens: constant_tokens,
            means: [constant_tokens; POINT_COUNT],
            variances: [0.0; POINT_COUNT],
            maximums: [constant_tokens; POINT_COUNT],
        }
    }

    pub fn prefetch_first_points(&self) {
        prefetch_value(&self.peak_tokens);
        for values in [&self.means, &self.variances, &self.maximums] {
            prefetch_value(&values[..NEAR_POINT_COUNT]);
        }
    }

    /// A `weight` of -1 reverses one of 1, except for any change of `lengths` in between.
    pub fn add_sequence(&mut self, shape: &SequenceShape, lengths: &OutputLengths, weight: f32) {
        let max_tokens = add_own_context(self, shape, &[0.0; POINT_COUNT], lengths, weight);
        self.peak_tokens += weight * max_tokens;
    }

    /// The same for a sequence of which other sequences hold `shared_tokens`.
    pub fn add_reader(
        &mut self,
        shape: &SequenceShape,
        shared_tokens: &PointValues,
        lengths: &OutputLengths,
        weight: f32,
    ) {
        let max_tokens = add_own_context(self, shape, shared_tokens, lengths, weight);
        // A removal can find fewer readers than the addition did, so it leaves this upper bound.
        self.peak_tokens += weight.max(0.0) * max_tokens;
    }

    /// Adds `tokens` that are resident except with the probabilities `absences`.
    pub fn add_prefix(&mut self, tokens: f32, absences: &PointValues) {
        for (point, &absence) in absences.iter().enumerate() {
            self.add_tokens(
                point,
                if absence < 1.0 { tokens } else { 0.0 },
                1.0 - absence,
            );
        }
        self.peak_tokens += tokens;
    }

    /// Returns the first point at or after `step`, or else the last one.
    pub fn find_point(step: f32) -> usize {
        (FORECAST_STEPS.partition_point(|&point| point < step)).min(POINT_COUNT - 1)
    }

    #[inline(always)]
    fn add_tokens(&mut self, point: usize, tokens: f32, probability: f32) {
        self.means[point] += probability * tokens;
        self.variances[point] += probability * (1.0 - probability) * tokens * tokens.abs();
        self.maximums[point] += tokens;
    }

    /// Returns the occupancy at `point` that is `deviations` standard deviations above its mean.
    fn get_bound(&self, point: usize, deviations: f32) -> f32 {
        let bound = self.means[point] + deviations * self.variances[point].max(0.0).sqrt();
        bound.min(self.maximums[point]).max(0.0)
    }

    /// Returns the bound at any `step`, by interpolation.
    pub fn predict_tokens(&self, step: f32, deviations: f32) -> f32 {
        let upper =
            (FORECAST_STEPS.partition_point(|&point| point <= step)).clamp(1, POINT_COUNT - 1);
        let share = (step - FORECAST_STEPS[upper - 1])
            / (FORECAST_STEPS[upper] - FORECAST_STEPS[upper - 1]);
        let lower_bound = self.get_bound(upper - 1, deviations);
        lower_bound + (self.get_bound(upper, deviations) - lower_bound) * share.clamp(0.0, 1.0)
    }

    /// Returns a function that sums the bound over the steps before its argument.
    pub fn integrate_tokens(&self, deviations: f32) -> impl Fn(f64) -> f64 {
        let bounds: [f64; POINT_COUNT] =
            std::array::from_fn(|point| self.get_bound(point, deviations).into());
        let sum_from_point = move |point: usize, step: f64| {
            let tokens = bounds[point].midpoint(bounds[(point + 1).min(POINT_COUNT - 1)]);
            tokens * (step - f64::from(FORECAST_STEPS[point]))
        };
        let mut sums = [0.0; POINT_COUNT];
        for point in 1..POINT_COUNT {
            sums[point] = sums[point - 1] + sum_from_point(point - 1, FORECAST_STEPS[point].into());
        }
        move |step| {
            let point = FORECAST_STEPS[1..].partition_point(|&point| f64::from(point) <= step);
            sums[point] + sum_from_point(point, step)
        }
    }

    /// Returns the highest bound from `first_step` on.
    pub fn predict_peak_tokens(&self, first_step: f32, deviations: f32) -> f32 {
        // Bounds are not negative, so their bits have their order. A maximum of integers is vectorized.
        let bits = (0..POINT_COUNT).map(|point| {
            let bound = self.get_bound(point, deviations);
            i32::from(FORECAST_STEPS[point] > first_step) * bound.to_bits().cast_signed()
        });
        let peak_tokens = f32::from_bits(bits.fold(0, i32::max).cast_unsigned());
        peak_tokens.max(self.predict_tokens(first_step, deviations))
    }

    /// Returns the first step from `shape.start_step` at which a sequence can start, so that the
    /// bound stays within `capacity_tokens` for the next `run_steps`.
    pub fn find_start_step(
        &self,
        shape: &SequenceShape,
        run_steps: f32,
        capacity_tokens: f32,
        deviations: f32,
    ) -> f32 {
        let free_tokens = capacity_tokens - shape.prompt_tokens as f32;
        if self.peak_tokens + run_steps <= free_tokens {
            return shape.start_step;
        }
        let mut start_step = shape.start_step;
        let mut previous_step = start_step;
        let mut previous_excess = self.predict_tokens(start_step, deviations) - free_tokens;
        for (point, &step) in FORECAST_STEPS.iter().enumerate() {
            if step <= shape.start_step {
                continue;
            }
            let excess = self.get_bound(point, deviations) - free_tokens;
            if previous_excess > 0.0 {
                let share = previous_excess / (previous_excess - excess.min(0.0));
                start_step = previous_step + (step - previous_step) * share;
            }
            if step > start_step + run_steps {
                return start_step;
            }
            (previous_step, previous_excess) = (step, excess + step - start_step);
        }
        match previous_excess > 0.0 {
            true => previous_step,
            false => start_step,
        }
    }
}

/// Returns the first step from `first_step` at which fewer than `max_sequences` of `shapes` run, if
/// their number is `deviations` standard deviations above its mean.
pub fn find_free_slot_step(
    shapes: impl Iterator<Item = SequenceShape>,
    lengths: &OutputLengths,
    max_sequences: u32,
    first_step: f32,
    deviations: f32,
) -> f32 {
    // A slot is forecast like one token of memory that does not grow.
    let (mut slots, mut last_start_step) = (MemoryForecast::new(0.0), first_step);
    for shape in shapes {
        for (point, presence) in shape.predict_presences(lengths).into_iter().enumerate() {
            slots.add_tokens(point, f32::from(presence > 0.0), presence);
        }
        last_start_step = last_start_step.max(shape.start_step);
    }
    // The engine starts sequences in order, and a sequence counts from the point after its start.
    let first_point = FORECAST_STEPS.partition_point(|&step| step < last_start_step);
    let has_free_slot =
        |&point: &usize| slots.get_bound(point, deviations) + 1.0 <= max_sequences as f32;
    match (first_point..POINT_COUNT).find(has_free_slot) {
        Some(point) if point == first_point => last_start_step,
        point => FORECAST_STEPS[point.unwrap_or(POINT_COUNT - 1)].max(last_start_step),
    }
}
