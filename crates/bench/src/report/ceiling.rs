//! The highest rate at which the fleet could serve the offered mix, from the cost model.

use serde::{Deserialize, Serialize};

use crate::{RequestRecord, RunPlan};

/// The limits with an unlimited cache, no split overhead and full decode batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ceiling {
    pub prefill_requests_per_second: f64,
    pub decode_requests_per_second: f64,
    /// At the lower of the two request rates.
    pub input_tokens_per_second: f64,
}

/// The work that the offered requests need, whether they were served or not.
#[derive(Default)]
pub(super) struct Demand {
    request_count: f64,
    input_tokens: f64,
    prefill_tokens: f64,
    /// The expected sum of the context length over a request's decode steps.
    context_token_steps: f64,
}

impl Demand {
    pub fn add_record(&mut self, record: &RequestRecord, mean_output_tokens: u32) {
        let max_tokens = f64::from(record.max_tokens);
        // The expected number of steps, and the expected sum of the output length over them.
        let (step_count, output_token_steps) = if record.ignore_eos {
            (max_tokens, max_tokens * (max_tokens - 1.0) / 2.0)
        } else {
            let mean = f64::from(mean_output_tokens);
            let truncated_share = (1.0 - 1.0 / mean).powf(max_tokens);
            let step_count = mean * (1.0 - truncated_share);
            (
                step_count,
                (mean - 1.0) * step_count - mean * max_tokens * truncated_share,
            )
        };
        self.request_count += 1.0;
        self.input_tokens += f64::from(record.prompt_tokens);
        self.prefill_tokens +=
            f64::from(record.prompt_tokens.saturating_sub(record.reusable_tokens));
        self.context_token_steps +=
            f64::from(record.prompt_tokens) * step_count + output_token_steps;
    }

    pub fn compute_ceiling(&self, plan: &RunPlan) -> Ceiling {
        if self.request_count == 0.0 {
            return Ceiling::default();
        }
        let prefill_rate =
            f64::from(plan.fleet.prefill_workers) * plan.hardware.prefill_tokens_per_second;
        let decode_rate = compute_decode_capacity(plan);
        let prefill_limit = prefill_rate * self.request_count / self.prefill_tokens;
        let decode_limit = decode_rate * self.request_count / self.context_token_steps;
        Ceiling {
            prefill_requests_per_second: prefill_limit,
            decode_requests_per_second: decode_limit,
            input_tokens_per_second: prefill_limit.min(decode_limit) * self.input_tokens
                / self.request_count,
        }
    }
}

/// Returns the fleet's context token steps in a second with full batches.
pub(super) fn compute_decode_capacity(plan: &RunPlan) -> f64 {
    let hardware = &plan.hardware;
    let batch_tokens = hardware.decode_memory_tokens as f64;
    let step_seconds = hardware.decode_step_base.as_secs_f64()
        + batch_tokens * hardware.decode_step_nanoseconds_per_token * 1e-9;
    f64::from(plan.fleet.decode_workers) * batch_tokens / step_seconds
}
