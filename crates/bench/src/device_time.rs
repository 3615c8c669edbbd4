//! The time that idle devices need for tokens, which both records and the ceiling use.

use kvfleet_model::HardwareProfile;

/// Ranges of prompts, with what determines their compute time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PromptTokens {
    pub count: f64,
    /// The sum of each token's index in its prompt.
    index_sum: f64,
}

impl PromptTokens {
    pub fn add_range(&mut self, start: u32, end: u32) {
        let count = f64::from(end.saturating_sub(start));
        self.count += count;
        self.index_sum += count * (f64::from(start) + (count - 1.0) / 2.0);
    }

    /// Returns the time that one prefill worker takes to compute them.
    pub fn compute_seconds(&self, hardware: &HardwareProfile) -> f64 {
        let attention_tokens = match hardware.prefill_context_tokens {
            0 => 0.0,
            context_tokens => self.index_sum / f64::from(context_tokens),
        };
        (self.count + attention_tokens) / hardware.prefill_tokens_per_second
    }
}

/// Returns the tokens that a device with `byte_rate` transfers in a second.
pub(crate) fn get_token_rate(hardware: &HardwareProfile, byte_rate: bytesize::ByteSize) -> f64 {
    byte_rate.as_u64() as f64 / f64::from(hardware.full_bytes_per_token)
}

/// Returns the time of a step that attends to `batch_tokens`.
pub(crate) fn compute_step_seconds(hardware: &HardwareProfile, batch_tokens: f64) -> f64 {
    hardware.decode_step_base.as_secs_f64()
        + batch_tokens * hardware.decode_step_nanoseconds_per_token * 1e-9
}
