//! What admission has learned of the engine's speed and of the lengths of answers.

use std::time::Duration;

use kvfleet_protocol::{Role, WorkerLoad};

use crate::engine::{ComputeCost, EngineLoad, PrefillWork};

/// The mean answer length that is assumed before any answer has ended.
const PRIOR_OUTPUT_TOKENS: f64 = 512.0;
/// The mean answer length follows about this many recent answers.
const OUTPUT_LENGTH_WINDOW: f64 = 64.0;
/// The compute time over which a measurement of speed loses a factor of e in weight.
const SPEED_WINDOW_SECONDS: f64 = 2.0;
/// The weight of the nominal speed, as a compute time.
const PRIOR_SPEED_SECONDS: f64 = 0.02;
/// One measurement counts as at most this many times its expected value.
const MAX_OUTLIER_FACTOR: f64 = 4.0;

/// The ratio of measured compute time to the nominal time of the same work.
struct Slowdown {
    factor: f64,
    weight_seconds: f64,
}

impl Slowdown {
    const NOMINAL: Self = Self {
        factor: 1.0,
        weight_seconds: PRIOR_SPEED_SECONDS,
    };

    fn record_work(&mut self, measured: Duration, nominal: Duration) {
        if !nominal.is_zero() {
            let factor = (measured.div_duration_f64(nominal)).min(self.factor * MAX_OUTLIER_FACTOR);
            let seconds = nominal.as_secs_f64();
            self.weight_seconds =
                self.weight_seconds / (1.0 + seconds / SPEED_WINDOW_SECONDS) + seconds;
            self.factor += (factor - self.factor) * seconds / self.weight_seconds;
        }
    }
}

pub(super) struct Estimator {
    nominal: ComputeCost,
    prefill_slowdown: Slowdown,
    decode_slowdown: Slowdown,
    /// The load at the last measurement.
    measured: EngineLoad,
    /// The role whose estimate a probe has lowered, if no work has followed.
    probed_role: Option<Role>,
    mean_output_tokens: f64,
    /// The weight of `mean_output_tokens`, in answers.
    answer_count: f64,
}

impl Estimator {
    pub fn new(nominal: ComputeCost) -> Self {
        Self {
            nominal,
            prefill_slowdown: Slowdown::NOMINAL,
            decode_slowdown: Slowdown::NOMINAL,
            measured: EngineLoad::default(),
            probed_role: None,
            mean_output_tokens: PRIOR_OUTPUT_TOKENS,
            answer_count: 1.0,
        }
    }

    pub fn get_prefill_cost(&self) -> ComputeCost {
        self.nominal.multiply_by(self.prefill_slowdown.factor)
    }

    pub fn get_decode_cost(&self) -> ComputeCost {
        self.nominal.multiply_by(self.decode_slowdown.factor)
    }

    pub fn get_mean_output_tokens(&self) -> f64 {
        self.mean_output_tokens
    }

    pub fn record_finished_answer(&mut self, output_tokens: u32) {
        let tokens = f64::from(output_tokens).min(self.mean_output_tokens * MAX_OUTLIER_FACTOR);
        self.answer_count = (self.answer_count + 1.0).min(OUTPUT_LENGTH_WINDOW);
        self.mean_output_tokens += (tokens - self.mean_output_tokens) / self.answer_count;
    }

    /// A probe is short and includes the fixed cost of a request, so it can only lower an estimate.
    pub fn record_probe(&mut self, role: Role, factor: f64) {
        let slowdown = match role {
            Role::Prefill => &mut self.prefill_slowdown,
            _ => &mut self.decode_slowdown,
        };
        tracing::debug!(factor, estimate = slowdown.factor, "probed the engine");
        let factor = factor.max(1.0);
        if factor < slowdown.factor {
            *slowdown = Slowdown {
                factor,
                ..Slowdown::NOMINAL
            };
            self.probed_role = Some(role);
        }
    }

    pub fn fill_load(&self, role: Role, load: &mut WorkerLoad) {
        load.engine_slowdown = match role {
            Role::Prefill => self.prefill_slowdown.factor,
            _ => self.decode_slowdown.factor,
        } as f32;
        load.is_engine_probed = self.probed_role == Some(role);
    }

    /// Learns from the work since the last call.
    pub fn record_load(&mut self, load: EngineLoad) {
        let previous = std::mem::replace(&mut self.measured, load);
        let prefill = PrefillWork {
            tokens: load.charged_prefill.tokens - previous.charged_prefill.tokens,
            context_products: (load.charged_prefill.context_products)
                .wrapping_sub(previous.charged_prefill.context_products),
        };
        let (slowdown, nominal_time) = match load.decode_steps - previous.decode_steps {
            0 => (
                &mut self.prefill_slowdown,
                self.nominal.get_prefill_time(prefill),
            ),
            step_count => (
                &mut self.decode_slowdown,
                self.nominal.get_decode_time(
                    step_count,
                    load.decode_context_token_steps - previous.decode_context_token_steps,
                ),
            ),
        };
        let busy_time = load.busy_time - previous.busy_time;
        slowdown.record_work(busy_time, nominal_time);
        self.probed_role.take_if(|_| !busy_time.is_zero());
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;

    use super::*;
    use crate::engine::EngineProfile;

    #[test]
    fn a_probe_only_lowers_the_estimate_and_is_reported_until_the_next_work() {
        let nominal = EngineProfile::from_config(&Config::default()).cost;
        let (mut estimator, mut load) = (Estimator::new(nominal), EngineLoad::default());
        let mut run_slow_second = |estimator: &mut Estimator| {
            load.charged_prefill.tokens += 16_000;
            load.busy_time += Duration::from_secs(1);
            estimator.record_load(load);
        };
        let get_report = |estimator: &Estimator| {
            let mut load = WorkerLoad::default();
            estimator.fill_load(Role::Prefill, &mut load);
            (load.engine_slowdown.round(), load.is_engine_probed)
        };
        (0..40).for_each(|_| run_slow_second(&mut estimator));
        for (factor, expected) in [
            (30.0, (10.0, false)),
            (4.0, (4.0, true)),
            (0.1, (1.0, true)),
        ] {
            estimator.record_probe(Role::Prefill, factor);
            assert_eq!(get_report(&estimator), expected);
        }
        run_slow_second(&mut estimator);
        assert!(!get_report(&estimator).1);
    }

    #[test]
    fn learns_the_speed_and_the_output_length() {
        let nominal = EngineProfile::from_config(&Config::default()).cost;
        let (mut estimator, mut load) = (Estimator::new(nominal), EngineLoad::default());
        for _ in 0..500 {
            load.decode_steps += 5;
            load.busy_time += 3 * nominal.get_decode_time(5, 0);
            estimator.record_load(load);
            estimator.record_finished_answer(100);
        }
        let factor = estimator.get_decode_cost().step_base_seconds / nominal.step_base_seconds;
        assert!((factor - 3.0).abs() < 0.01, "{factor}");
        assert!((estimator.get_mean_output_tokens() - 100.0).abs() < 3.0);
        assert_eq!(estimator.get_prefill_cost(), nominal);
    }
}
