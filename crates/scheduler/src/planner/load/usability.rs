//! The share of its usual work that a worker gets.

/// A worker that was unusable restarts with this weight.
const SLOW_START_WEIGHT: f64 = 1.0 / 32.0;
/// The time in which a weight that is below its target doubles.
const DOUBLING_SECONDS: f64 = 1.0;

/// A weight from 0 to 1 that falls at once and rises exponentially.
#[derive(Clone, Copy, Debug)]
pub struct Usability {
    weight: f64,
    target_weight: f64,
    update_time: f64,
}

impl Default for Usability {
    fn default() -> Self {
        Self {
            weight: 1.0,
            target_weight: 1.0,
            update_time: 0.0,
        }
    }
}

impl Usability {
    pub fn get_weight(&self) -> f64 {
        self.weight
    }

    pub fn set_target(&mut self, now: f64, target_weight: f64) {
        self.advance_slow_start(now);
        self.target_weight = target_weight.clamp(0.0, 1.0);
        self.weight = self.weight.max(SLOW_START_WEIGHT).min(self.target_weight);
    }

    pub fn advance_slow_start(&mut self, now: f64) {
        let elapsed_seconds = now - std::mem::replace(&mut self.update_time, now);
        if self.weight < self.target_weight {
            let growth = (elapsed_seconds / DOUBLING_SECONDS).exp2();
            self.weight = (self.weight * growth).min(self.target_weight);
        }
    }
}
