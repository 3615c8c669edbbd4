//! Bounds the output that a tenant's open answers can generate beyond their predictions.
//!
//! An answer's exposure is the most that it can generate in a window, minus its prediction. A burst is admitted
//! before any of its answers can correct the predictions, so only the sum of its exposures bounds its output.
//! That sum may grow like a congestion window, as answers end near their predictions.

use super::answer_lengths::AVERAGED_ANSWER_COUNT;

/// The bound is at most this multiple of the exposure at which predictions have held. A prediction holds if
/// the answer is at most this multiple of it.
const GROWTH_FACTOR: u64 = 2;

/// One answer's part in an [`OutputExposure`].
#[derive(Clone, Copy, Default)]
pub(super) struct AnswerExposure {
    token_count: u64,
    predicted_length: u64,
    /// The tenant's exposure just after this answer was added.
    tenant_tokens: u64,
}

#[derive(Default)]
pub(super) struct OutputExposure {
    open_tokens: u64,
    confirmed_tokens: f64,
}

impl OutputExposure {
    /// Returns whether an answer with an exposure of `token_count` may start. `get_min_bound` returns the
    /// exposure that needs no confirmation.
    pub fn can_add(&self, token_count: u64, get_min_bound: impl FnOnce() -> u64) -> bool {
        let total = self.open_tokens + token_count;
        token_count == 0
            || self.open_tokens == 0
            || total as f64 <= self.confirmed_tokens
            || total <= get_min_bound()
    }

    pub fn add_answer(&mut self, token_count: u64, predicted_length: u64) -> AnswerExposure {
        self.open_tokens += token_count;
        AnswerExposure {
            token_count,
            predicted_length,
            tenant_tokens: self.open_tokens,
        }
    }

    /// Removes `token_count` of the exposure of `answer`.
    pub fn reduce_answer(&mut self, answer: &mut AnswerExposure, token_count: u64) {
        let token_count = token_count.min(answer.token_count);
        answer.token_count -= token_count;
        self.open_tokens = self.open_tokens.saturating_sub(token_count);
    }

    /// `length` is present if the answer has completed.
    pub fn remove_answer(&mut self, answer: AnswerExposure, length: Option<u32>) {
        if let Some(length) = length {
            self.confirmed_tokens *= 1.0 - 1.0 / AVERAGED_ANSWER_COUNT;
            if u64::from(length) <= GROWTH_FACTOR * answer.predicted_length {
                let max_bound = GROWTH_FACTOR * self.open_tokens.max(answer.tenant_tokens);
                let bound = self.confirmed_tokens + (GROWTH_FACTOR * answer.token_count) as f64;
                self.confirmed_tokens = bound.min(max_bound as f64).max(self.confirmed_tokens);
            }
        }
        // A reload may have removed the tenant's limits in between.
        self.open_tokens = self.open_tokens.saturating_sub(answer.token_count);
    }
}
