//! The work that a batch has left, and the time that its deadlines leave to spare.

use super::{DecodeLoad, HORIZON_STEPS, Sequence};

impl DecodeLoad {
    fn predict_remaining_steps(&self, sequence: &Sequence) -> f64 {
        let output_tokens = sequence.count_output_tokens(self.reported_steps);
        let predicted_tokens = sequence.final_tokens - sequence.booking.prompt_tokens;
        f64::from(predicted_tokens.saturating_sub(output_tokens.unwrap_or(0)))
    }

    /// Returns the worker-seconds that the running and booked sequences still need, in full batches.
    pub fn predict_remaining_work_seconds(&self) -> f64 {
        let token_steps = self.iter_sequences().map(|sequence| {
            let step_count = self.predict_remaining_steps(sequence).min(HORIZON_STEPS);
            (f64::from(sequence.booking.prompt_tokens) + step_count / 2.0) * step_count
        });
        token_steps.sum::<f64>() * self.predict_full_step_seconds()
            / self.get_full_batch_tokens().max(1.0)
    }

    /// Returns the longest pause after which every running sequence still meets its deadline, if the pause
    /// starts after `delay_seconds`.
    pub fn predict_deadline_slack_seconds(&self, delay_seconds: f64) -> f64 {
        let step_seconds = self.predict_step_seconds(self.running_tokens as f64);
        (self.sequences.values())
            .filter(|sequence| sequence.start_step.is_some())
            .filter_map(|sequence| {
                let run_seconds = self.predict_remaining_steps(sequence) * step_seconds;
                (run_seconds >= delay_seconds)
                    .then_some(sequence.booking.deadline_time - self.report_time - run_seconds)
            })
            .fold(f64::INFINITY, f64::min)
    }
}
