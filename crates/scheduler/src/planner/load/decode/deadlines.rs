//! The limit that the deadlines of a batch's sequences put on its context, and so on its step time.

use super::{BookedSequence, DecodeLoad, SAFE_DEVIATIONS, Sequence};

/// A sequence that is predicted to need this multiple of its remaining time fails with any further load.
const MAX_RECOVERABLE_OVERRUN: f64 = 1.05;
/// The share of the context that a deadline allows which a batch may have.
const DEADLINE_CONTEXT_SHARE: f64 = 0.9;
/// A missed deadline fails a request, and the forecast's variance omits the error of the learned lengths.
const DEADLINE_DEVIATIONS: f64 = 2.0 * SAFE_DEVIATIONS;

/// The length that an answer must reach by its deadline.
#[derive(Clone, Copy)]
pub enum AnswerLength {
    /// What admission requires: the minimum of its limits, or a length that few answers exceed.
    Required,
    /// The mean of the fleet's answers within its limits. The actual length can be far shorter.
    Predicted,
}

/// The steps that a sequence needs before its deadline.
struct RemainingSteps {
    /// Counted from the forecast's step 0.
    first_step: f64,
    step_count: f64,
    max_step_seconds: f64,
    /// The mean context of the batch that meets `max_step_seconds`, less a margin.
    max_tokens: f64,
}

impl DecodeLoad {
    /// Returns `None` if the sequence has reached `length`, or is late even in an empty batch.
    fn find_remaining_steps(
        &self,
        sequence: &Sequence,
        length: AnswerLength,
    ) -> Option<RemainingSteps> {
        let booking = &sequence.booking;
        let (output_tokens, time) = match sequence.count_output_tokens(self.reported_steps) {
            Some(output_tokens) => (output_tokens, self.report_time),
            None => (0, booking.start_time.max(self.report_time)),
        };
        let required_tokens = match length {
            AnswerLength::Required => booking.required_tokens,
            AnswerLength::Predicted => sequence.final_tokens - booking.prompt_tokens,
        };
        let step_count = f64::from(required_tokens.saturating_sub(output_tokens));
        let max_step_seconds = (booking.deadline_time - time) / step_count;
        let spare_seconds = max_step_seconds / self.slowdown.get_factor() - self.step_base_seconds;
        (step_count > 1.0 && spare_seconds > 0.0).then(|| RemainingSteps {
            first_step: self.convert_to_step(time).into(),
            step_count,
            max_step_seconds,
            max_tokens: DEADLINE_CONTEXT_SHARE * spare_seconds / self.step_seconds_per_token,
        })
    }

    /// Returns the lowest `max_tokens` that either length of `sequence` allows the batch.
    fn compute_sequence_limit(&self, sequence: &Sequence) -> f64 {
        [AnswerLength::Required, AnswerLength::Predicted]
            .into_iter()
            .filter_map(|length| Some(self.find_remaining_steps(sequence, length)?.max_tokens))
            .fold(f64::INFINITY, f64::min)
    }

    pub(super) fn compute_deadline_limit(&self) -> f64 {
        (self.iter_sequences())
            .map(|sequence| self.compute_sequence_limit(sequence))
            .fold(f64::INFINITY, f64::min)
    }

    pub(super) fn lower_deadline_limit(&mut self, sequence: &Sequence) {
        let max_tokens = self.compute_sequence_limit(sequence);
        self.deadline_limit_tokens = self.deadline_limit_tokens.min(max_tokens);
    }

    /// Returns the part of `step_headroom_tokens` with which every sequence still meets its deadline.
    pub fn limit_headroom_by_deadlines(&self, step_headroom_tokens: f64) -> f64 {
        step_headroom_tokens - (self.get_step_limit_tokens() - self.deadline_limit_tokens).max(0.0)
    }

    /// Returns the mean step time over `output_tokens` of `new`, during which contexts grow and booked
    /// sequences start.
    pub fn predict_mean_step_seconds(&self, new: &BookedSequence, output_tokens: u32) -> f64 {
        let step_count = f64::from(output_tokens.max(1));
        let mut tokens = f64::from(new.prompt_tokens) + step_count / 2.0;
        // The forecast keeps ended sequences until it is rebuilt.
        if self.get_sequence_count() > 0 {
            let sum = self.forecast.integrate_tokens(0.0);
            let first_step = f64::from(self.convert_to_step(new.start_time));
            tokens += (sum(first_step + step_count) - sum(first_step)) / step_count;
        }
        self.predict_step_seconds(tokens)
    }

    /// Returns each sequence that would not reach `length` by its deadline if `new` ran for `run_steps`.
    pub fn list_delayed_sequences(
        &self,
        new: &BookedSequence,
        run_steps: f64,
        length: AnswerLength,
    ) -> Vec<BookedSequence> {
        if self.deadline_limit_tokens >= self.get_full_batch_tokens() {
            return Vec::new();
        }
        let sums = [0.0, DEADLINE_DEVIATIONS as f32]
            .map(|deviations| self.forecast.integrate_tokens(deviations));
        let is_delayed = |steps: RemainingSteps| {
            let end_step = steps.first_step + steps.step_count;
            let [mean_tokens, safe_tokens] = (sums.each_ref())
                .map(|sum| (sum(end_step) - sum(steps.first_step)) / steps.step_count);
            let start_step = f64::from(self.convert_to_step(new.start_time));
            let shared_steps =
                end_step.min(start_step + run_steps) - start_step.max(steps.first_step);
            let added_tokens = (f64::from(new.prompt_tokens) + shared_steps / 2.0) * shared_steps
                / steps.step_count;
            shared_steps > 0.0
                && (safe_tokens + added_tokens).min(self.get_full_batch_tokens()) > steps.max_tokens
                && self.predict_step_seconds(mean_tokens)
                    <= steps.max_step_seconds * MAX_RECOVERABLE_OVERRUN
        };
        (self.iter_sequences())
            .filter(|sequence| {
                self.find_remaining_steps(sequence, length)
                    .is_some_and(is_delayed)
            })
            .map(|sequence| sequence.booking)
            .collect()
    }
}
