//! The arrival rate as a step function of time. Times are in seconds.

use std::time::Duration;

use super::LoadStep;

/// Factors of the rate that repeat for ever.
#[derive(Clone, Debug)]
pub(super) struct RateCycle {
    /// Pairs of a duration and a factor. Never empty.
    pub phases: Vec<(f64, f64)>,
}

impl RateCycle {
    pub fn new_constant() -> Self {
        Self {
            phases: vec![(f64::INFINITY, 1.0)],
        }
    }

    /// Scales `phases` to a cycle of `period` seconds whose mean factor is 1.
    pub fn new_normalized(mut phases: Vec<(f64, f64)>, period: f64) -> Self {
        let total: f64 = phases.iter().map(|(duration, _)| duration).sum();
        let area: f64 = phases
            .iter()
            .map(|(duration, factor)| duration * factor)
            .sum();
        for (duration, factor) in &mut phases {
            *duration *= period / total;
            *factor *= total / area;
        }
        Self { phases }
    }
}

/// Turns gaps with a mean of 1 into arrival times.
pub(super) struct ArrivalClock {
    now: f64,
    /// Before the cycle's factor.
    rate: f64,
    /// The time and the new rate of each later load step, the next one last.
    rate_steps: Vec<(f64, f64)>,
    cycle: RateCycle,
    phase_index: usize,
    phase_end: f64,
}

impl ArrivalClock {
    pub fn new(load: f64, steps: &[LoadStep], rate_at_full_load: f64, cycle: RateCycle) -> Self {
        let mut rate_steps: Vec<(f64, f64)> = (steps.iter())
            .map(|step| (step.at.as_secs_f64(), step.load * rate_at_full_load))
            .collect();
        rate_steps.sort_by(|first, second| second.0.total_cmp(&first.0));
        Self {
            now: 0.0,
            rate: load * rate_at_full_load,
            rate_steps,
            phase_index: 0,
            phase_end: cycle.phases[0].0,
            cycle,
        }
    }

    pub fn get_seconds(&self) -> f64 {
        self.now
    }

    /// Returns the next arrival's time, or `None` if the rate stays 0. When the rate changes
    /// during `gap`, `continue_gap` maps what is left of it to the gap from there on.
    pub fn advance_time(
        &mut self,
        mut gap: f64,
        mut continue_gap: impl FnMut(f64) -> f64,
    ) -> Option<Duration> {
        loop {
            let step_at = self.rate_steps.last().map_or(f64::INFINITY, |step| step.0);
            if self.rate == 0.0 && step_at.is_infinite() {
                return None;
            }
            let rate = self.rate * self.cycle.phases[self.phase_index].1;
            let (next, change_at) = (self.now + gap / rate, step_at.min(self.phase_end));
            if next < change_at {
                self.now = next;
                return Duration::try_from_secs_f64(next).ok();
            }
            gap = continue_gap((gap - (change_at - self.now) * rate).max(0.0));
            self.now = change_at;
            if step_at <= self.phase_end {
                self.rate = self.rate_steps.pop()?.1;
            } else {
                self.phase_index = (self.phase_index + 1) % self.cycle.phases.len();
                self.phase_end += self.cycle.phases[self.phase_index].0;
            }
        }
    }
}
