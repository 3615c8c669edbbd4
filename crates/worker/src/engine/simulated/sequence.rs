//! One running sequence. A job generates its tokens ahead, and each step releases one of them.

use std::sync::Arc;

use kvfleet_model::{Sequence, extend_prompt};
use kvfleet_protocol::{FinishReason, Prompt};

use super::job::{Generation, Outbox, Work};
use crate::engine::DecodeId;
use crate::priority::Priority;

/// More tokens are generated when this few are left.
pub(super) const REFILL_TOKENS: u32 = 32;

/// Token indices count from the start of the answer.
pub(super) struct RunningSequence {
    pub id: DecodeId,
    /// The engine's step count when the sequence joined.
    first_step: u64,
    prompt_tokens: u32,
    /// The tokens that the worker has taken.
    taken_count: u32,
    /// Generated tokens, from the index `tokens_offset`.
    tokens: Vec<u32>,
    tokens_offset: u32,
    /// The output length at which the next block is complete.
    block_end: u32,
    /// The prompt, and the answer up to its last complete block.
    hashed_prefix: Arc<Prompt>,
    /// Belongs to the last of `tokens`.
    finish_reason: Option<FinishReason>,
    /// `None` while a job has it.
    model_state: Option<Box<Sequence>>,
    /// The device memory that is kept free for the sequence to grow into.
    pub headroom_tokens: u64,
}

impl RunningSequence {
    pub fn new(
        id: DecodeId,
        first_step: u64,
        prompt: Arc<Prompt>,
        block_tokens: u32,
        headroom_tokens: u64,
        generation: Generation,
    ) -> Self {
        Self {
            id,
            first_step,
            prompt_tokens: prompt.get_token_count(block_tokens),
            taken_count: 0,
            tokens: generation.tokens,
            tokens_offset: 0,
            block_end: block_tokens - prompt.tail.len() as u32,
            hashed_prefix: prompt,
            finish_reason: generation.finish_reason,
            model_state: Some(generation.sequence),
            headroom_tokens,
        }
    }

    fn get_output_tokens(&self, step_count: u64) -> u32 {
        (step_count - self.first_step) as u32
    }

    fn get_generated_count(&self) -> u32 {
        self.tokens_offset + self.tokens.len() as u32
    }

    pub fn get_context_tokens(&self, step_count: u64) -> u64 {
        u64::from(self.prompt_tokens) + u64::from(self.get_output_tokens(step_count))
    }

    pub fn is_first_token_pending(&self) -> bool {
        self.taken_count == 0
    }

    /// Returns whether every generated token has been released.
    pub fn is_exhausted(&self, step_count: u64) -> bool {
        self.get_output_tokens(step_count) == self.get_generated_count()
    }

    pub fn get_finish_reason(&self, step_count: u64) -> Option<FinishReason> {
        self.finish_reason.filter(|_| self.is_exhausted(step_count))
    }

    /// Returns the step count of the next first token, complete block, refill or end.
    pub fn get_event_step(&self) -> u64 {
        let output_tokens = if self.taken_count == 0 {
            1
        } else if self.finish_reason.is_none() && self.model_state.is_some() {
            self.get_generated_count().saturating_sub(REFILL_TOKENS)
        } else {
            self.get_generated_count()
        };
        self.first_step + u64::from(output_tokens.min(self.block_end))
    }

    /// Returns the released tokens that no earlier call has returned.
    #[inline]
    pub fn take_tokens(&mut self, step_count: u64) -> &[u32] {
        let end = self.get_output_tokens(step_count);
        let start = std::mem::replace(&mut self.taken_count, end);
        &self.tokens[(start - self.tokens_offset) as usize..(end - self.tokens_offset) as usize]
    }

    /// Starts to produce the block that the last released token has completed, if any.
    pub fn publish_complete_block<P>(
        &mut self,
        step_count: u64,
        block_tokens: u32,
        outbox: &mut Outbox<P>,
    ) {
        if self.get_output_tokens(step_count) < self.block_end {
            return;
        }
        let new_count = block_tokens - self.hashed_prefix.tail.len() as u32;
        let end = (self.block_end - self.tokens_offset) as usize;
        let new_tokens = &self.tokens[end - new_count as usize..end];
        let prompt = Arc::new(extend_prompt(&self.hashed_prefix, new_tokens, block_tokens));
        let blocks = self.hashed_prefix.get_block_count()..prompt.get_block_count();
        self.hashed_prefix = prompt.clone();
        // Tokens that are both hashed and taken are no longer needed.
        let unneeded_count = self.taken_count.min(self.block_end) - self.tokens_offset;
        self.tokens.drain(..unneeded_count as usize);
        self.tokens_offset += unneeded_count;
        self.block_end += block_tokens;
        let id = None;
        outbox.push_job(Priority::HIGHEST, 1, Work::Compute { id, prompt, blocks });
    }

    /// Returns the model state and its context length, if more tokens must be generated.
    pub fn take_state_for_refill(&mut self, step_count: u64) -> Option<(Box<Sequence>, u32)> {
        let generated_count = self.get_generated_count();
        let is_due = self.finish_reason.is_none()
            && generated_count - self.get_output_tokens(step_count) <= REFILL_TOKENS;
        let state = self.model_state.take_if(|_| is_due)?;
        Some((state, self.prompt_tokens + generated_count))
    }

    pub fn append_generation(&mut self, generation: Generation) {
        self.tokens.extend(generation.tokens);
        self.finish_reason = generation.finish_reason;
        self.model_state = Some(generation.sequence);
    }
}
