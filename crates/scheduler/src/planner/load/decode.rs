//! A decode worker's memory and step time: reported sequences and the bookings made since.

use kvfleet_protocol::{AttemptId, AttemptUpdate, OutputLimits, WorkerProfile, WorkerReport};

use super::UNCLAIMED_TIMEOUT_SECONDS;
use super::attempt_map::AttemptMap;
use super::output_lengths::{OutputLengths, get_certain_tokens};
use super::speed::Slowdown;

/// The share of the token interval target that a predicted step may take. The rest covers jitter.
const STEP_TARGET_SHARE: f64 = 0.9;
/// The number of steps between visits of all running sequences, to record their tokens.
const RECORDING_STEPS: u64 = 32;

#[derive(Clone, Copy, Debug)]
struct Sequence {
    prompt_tokens: u32,
    /// The prompt and the predicted output.
    final_tokens: u32,
    limits: OutputLimits,
    start_step: Option<u64>,
    /// The output tokens that the distribution of lengths has counted.
    recorded_tokens: u32,
}

#[derive(Clone, Copy, Debug)]
struct UnreportedSequence {
    attempt: AttemptId,
    final_tokens: u32,
    booking_time: f64,
}

/// The memory that running sequences will free, as a random variable.
#[derive(Clone, Copy, Debug, Default)]
pub struct FreedTokens {
    pub mean: f64,
    pub variance: f64,
}

#[derive(Clone, Debug, Default)]
pub struct DecodeLoad {
    pub memory_tokens: f64,
    step_base_seconds: f64,
    step_seconds_per_token: f64,
    step_target_seconds: f64,
    slowdown: Slowdown,
    sequences: AttemptMap<Sequence>,
    /// The sum of `final_tokens` over `sequences`.
    final_tokens: u64,
    unreported_sequences: Vec<UnreportedSequence>,
    /// The sum of `final_tokens` over `unreported_sequences`.
    unreported_tokens: u64,
    /// The context of running and reserved sequences.
    reported_tokens: u64,
    reported_steps: u64,
    /// The step at which the running sequences' tokens were last recorded.
    recorded_steps: u64,
    report_time: f64,
}

impl DecodeLoad {
    pub fn new(profile: &WorkerProfile, token_interval_target: f64) -> Self {
        Self {
            memory_tokens: profile.decode_memory_tokens as f64,
            step_base_seconds: profile.decode_step_base.as_secs_f64(),
            step_seconds_per_token: profile.decode_step_seconds_per_token,
            step_target_seconds: token_interval_target * STEP_TARGET_SHARE,
            ..Self::default()
        }
    }

    fn get_slowdown(&self) -> f64 {
        self.slowdown.get_factor()
    }

    pub fn get_sequence_count(&self) -> usize {
        self.sequences.len() + self.unreported_sequences.len()
    }

    /// Returns the context that the worker holds or will hold if no sequence ends early.
    pub fn get_committed_tokens(&self) -> f64 {
        self.reported_tokens.max(self.final_tokens) as f64 + self.unreported_tokens as f64
    }

    /// Returns the most context that fits the memory and meets the token interval target.
    pub fn get_capacity_tokens(&self) -> f64 {
        let spare_seconds = self.step_target_seconds / self.get_slowdown() - self.step_base_seconds;
        // The floor keeps a worker that cannot meet the target at all in use, and measured.
        (spare_seconds / self.step_seconds_per_token)
            .min(self.memory_tokens)
            .max(self.memory_tokens / 16.0)
    }

    pub fn get_free_tokens(&self) -> f64 {
        self.get_capacity_tokens() - self.get_committed_tokens()
    }

    pub fn predict_step_seconds(&self, context_tokens: f64) -> f64 {
        let context_tokens = context_tokens.min(self.memory_tokens);
        (self.step_base_seconds + self.step_seconds_per_token * context_tokens)
            * self.get_slowdown()
    }

    /// Returns the number of steps between the last report and `time`.
    pub fn predict_step_count(&self, time: f64) -> f64 {
        (time - self.report_time).max(0.0) / self.predict_step_seconds(self.get_committed_tokens())
    }

    /// Forecasts what the running sequences free between the last report and `time`.
    pub fn forecast_freed_tokens(&self, time: f64, lengths: &OutputLengths) -> FreedTokens {
        let step_count = self.predict_step_count(time);
        let mut freed = FreedTokens::default();
        for sequence in self.sequences.values() {
            let Some(start_step) = sequence.start_step else {
                continue;
            };
            let output_tokens = self.reported_steps.saturating_sub(start_step) as u32;
            let end_tokens = f64::from(output_tokens) + step_count;
            let end_probability = if end_tokens >= f64::from(sequence.limits.max_tokens) {
                1.0
            } else {
                let uncertain_tokens = end_tokens - f64::from(get_certain_tokens(sequence.limits));
                let exposure =
                    uncertain_tokens.clamp(0.0, step_count) * lengths.get_hazard(output_tokens);
                exposure / (1.0 + exposure)
            };
            let tokens = f64::from(sequence.prompt_tokens);
            freed.mean += end_probability * tokens;
            freed.variance += end_probability * (1.0 - end_probability) * tokens * tokens;
        }
        freed
    }

    pub fn book_sequence(&mut self, now: f64, attempt: AttemptId, final_tokens: u32) {
        if !self.sequences.contains_key(attempt) {
            self.unreported_tokens += u64::from(final_tokens);
            self.unreported_sequences.push(UnreportedSequence {
                attempt,
                final_tokens,
                booking_time: now,
            });
        }
    }

    pub fn cancel_sequence(&mut self, attempt: AttemptId) {
        self.retain_unreported(|sequence| sequence.attempt != attempt);
    }

    pub fn record_work(&mut self, busy_seconds: f64, step_count: u64, context_token_steps: u64) {
        let nominal_seconds = step_count as f64 * self.step_base_seconds
            + context_token_steps as f64 * self.step_seconds_per_token;
        self.slowdown.record_work(busy_seconds, nominal_seconds);
    }

    pub fn reconcile_report(
        &mut self,
        report_time: f64,
        report: &WorkerReport,
        lengths: &mut OutputLengths,
    ) {
        self.report_time = report_time;
        self.reported_steps = report.counters.decode_steps;
        self.reported_tokens = (report.load.running_context_tokens)
            .saturating_add(report.load.reserved_context_tokens);
        for update in &report.updates {
            match *update {
                AttemptUpdate::Reserved {
                    attempt,
                    prompt_tokens,
                    limits,
                    ..
                } => {
                    let final_tokens = predict_final_tokens(prompt_tokens, limits, lengths);
                    let sequence = Sequence {
                        prompt_tokens,
                        final_tokens,
                        limits,
                        start_step: None,
                        recorded_tokens: 0,
                    };
                    let replaced = self.sequences.insert(attempt, sequence);
                    self.final_tokens += u64::from(final_tokens);
                    self.final_tokens -= replaced.map_or(0, |old| u64::from(old.final_tokens));
                    self.cancel_sequence(attempt);
                }
                AttemptUpdate::DecodeStarted { attempt, at_step } => {
                    if let Some(sequence) = self.sequences.get_mut(attempt) {
                        sequence.start_step = Some(at_step);
                    }
                }
                AttemptUpdate::Ended {
                    attempt,
                    output_tokens,
                    is_end_of_sequence,
                } => {
                    if let Some(sequence) = self.sequences.remove(attempt) {
                        self.final_tokens -= u64::from(sequence.final_tokens);
                        lengths.record_tokens(
                            sequence.limits,
                            sequence.recorded_tokens..output_tokens,
                            is_end_of_sequence,
                        );
                    }
                }
                AttemptUpdate::PrefillFinished { .. } => {}
            }
        }
        if self.reported_steps.abs_diff(self.recorded_steps) >= RECORDING_STEPS {
            self.record_running_tokens(lengths);
        }
        self.retain_unreported(|sequence| {
            report_time - sequence.booking_time < UNCLAIMED_TIMEOUT_SECONDS
        });
    }

    fn record_running_tokens(&mut self, lengths: &mut OutputLengths) {
        self.recorded_steps = self.reported_steps;
        for sequence in self.sequences.values_mut() {
            if let Some(start_step) = sequence.start_step {
                let output_tokens = self.reported_steps.saturating_sub(start_step) as u32;
                lengths.record_tokens(
                    sequence.limits,
                    sequence.recorded_tokens..output_tokens,
                    false,
                );
                sequence.recorded_tokens = output_tokens;
            }
        }
    }

    fn retain_unreported(&mut self, is_retained: impl Fn(&UnreportedSequence) -> bool) {
        self.unreported_sequences.retain(is_retained);
        let sequences = self.unreported_sequences.iter();
        self.unreported_tokens = sequences
            .map(|sequence| u64::from(sequence.final_tokens))
            .sum();
    }
}

/// Returns the expected context of a sequence when it ends.
pub fn predict_final_tokens(
    prompt_tokens: u32,
    limits: OutputLimits,
    lengths: &OutputLengths,
) -> u32 {
    prompt_tokens.saturating_add(lengths.predict_mean_tokens(limits) as u32)
}
