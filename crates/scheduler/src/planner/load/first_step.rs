//! The time from when a decode worker has a sequence's blocks and memory to its first token.

use kvfleet_protocol::WorkerProfile;

use super::speed::{PrefillSpeed, Slowdown};

/// A real engine also loads the blocks and computes the prompt's tail. One learned factor covers the load
/// and the engine's own overhead (journal/first-token-on-vllm.md).
#[derive(Clone, Debug)]
pub struct FirstStepCost {
    block_tokens: u32,
    /// Nominal, because a decode worker reports no prefill work.
    tail_speed: PrefillSpeed,
    slowdown: Slowdown,
}

impl FirstStepCost {
    /// Returns `None` for an engine whose first step is like any other.
    pub fn new(profile: &WorkerProfile, block_tokens: u32, window_seconds: f64) -> Option<Self> {
        profile.engine.decodes_tail.then(|| Self {
            block_tokens,
            tail_speed: PrefillSpeed::new(
                profile.prefill_tokens_per_second,
                profile.prefill_context_tokens,
                window_seconds,
            ),
            slowdown: Slowdown::new(window_seconds),
        })
    }

    /// `batch_seconds` is the time of the batch's steps up to that token.
    pub fn predict_seconds(&self, prompt_tokens: u32, batch_seconds: f64) -> f64 {
        self.compute_nominal_seconds(prompt_tokens, batch_seconds) * self.slowdown.get_factor()
    }

    pub fn record_measurement(&mut self, prompt_tokens: u32, batch_seconds: f64, seconds: f64) {
        let nominal_seconds = self.compute_nominal_seconds(prompt_tokens, batch_seconds);
        self.slowdown.record_work(seconds, nominal_seconds);
    }

    fn compute_nominal_seconds(&self, prompt_tokens: u32, batch_seconds: f64) -> f64 {
        let tail_tokens = prompt_tokens % self.block_tokens;
        batch_seconds + (self.tail_speed).predict_seconds(tail_tokens.into(), prompt_tokens.into())
    }
}
