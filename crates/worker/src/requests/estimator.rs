//! What admission has learned of the engine's speed and of the lengths of answers.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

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
/// An engine is slow beyond this multiple of its nominal time.
const SLOW_ENGINE_FACTOR: f64 = 2.0;
/// A slow engine's estimate expires after this many first-token targets without work. A scheduler
/// waits longer before it plans with the nominal speed.
const SPEED_EXPIRY_TARGETS: u32 = 4;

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
    /// The busy time at the last call of `expire_slow_speeds`, and since when it is unchanged.
    idle_start: (Duration, Timestamp),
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
            idle_start: (Duration::ZERO, Timestamp::ZERO),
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

    /// Only work measures the engine, so aborts of late requests would keep an estimate after a recovery.
    pub fn expire_slow_speeds(&mut self, now: Timestamp, first_token_target: Duration) {
        let (busy_time, idle_since) = self.idle_start;
        if busy_time != self.measured.busy_time {
            self.idle_start = (self.measured.busy_time, now);
        } else if now - idle_since >= first_token_target.saturating_mul(SPEED_EXPIRY_TARGETS) {
            for slowdown in [&mut self.prefill_slowdown, &mut self.decode_slowdown] {
                if slowdown.factor > SLOW_ENGINE_FACTOR {
                    *slowdown = Slowdown::NOMINAL;
                }
            }
        }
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
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;

    use super::*;
    use crate::engine::EngineProfile;

    #[test]
    fn the_estimate_of_a_slow_engine_expires_only_without_work() {
        let nominal = EngineProfile::from_config(&Config::default()).cost;
        let (mut estimator, mut load) = (Estimator::new(nominal), EngineLoad::default());
        for second in 1..=40 {
            if second <= 20 {
                load.charged_prefill.tokens += 16_000;
                load.busy_time += Duration::from_secs(1);
            }
            estimator.record_load(load);
            let now = Timestamp::ZERO + Duration::from_secs(second);
            estimator.expire_slow_speeds(now, Duration::from_secs(2));
            assert_eq!(
                estimator.get_prefill_cost() == nominal,
                second >= 28,
                "at {second} s"
            );
        }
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
