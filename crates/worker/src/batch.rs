//! The running sequences of a decode worker.
//!
//! The engine generates tokens ahead in jobs, and each step releases one of them for every
//! sequence. So a step costs O(1), unless a sequence starts, ends or needs more tokens.

use kvfleet_model::Sequence;
use kvfleet_protocol::{AttemptId, FinishReason, OutputLimits, Timestamp, TokenBatch, TokenRun};

use crate::gateways::GatewayId;
use crate::job::Generation;

/// More tokens are generated when this few are left.
pub(crate) const REFILL_TOKENS: u32 = 32;
/// Memory that is kept free for each running sequence to grow into.
const HEADROOM_TOKENS: u32 = 256;

pub(crate) struct RunningSequence {
    pub attempt: AttemptId,
    pub gateway: GatewayId,
    /// The worker's step count when the sequence joined.
    pub first_step: u64,
    pub prompt_tokens: u32,
    pub limits: OutputLimits,
    pub deadline_at: Timestamp,
    pub sent_count: u32,
    /// Generated tokens, from output index `tokens_offset`.
    pub tokens: Vec<u32>,
    pub tokens_offset: u32,
    /// Belongs to the last of `tokens`.
    pub finish_reason: Option<FinishReason>,
    /// `None` while a job has it.
    pub model_state: Option<Box<Sequence>>,
}

impl RunningSequence {
    pub fn get_output_tokens(&self, step_count: u64) -> u32 {
        (step_count - self.first_step) as u32
    }

    pub fn get_generated_count(&self) -> u32 {
        self.tokens_offset + self.tokens.len() as u32
    }

    pub fn get_context_tokens(&self, step_count: u64) -> u64 {
        u64::from(self.prompt_tokens) + u64::from(self.get_output_tokens(step_count))
    }

    /// Returns the step count at which the sequence has its next event: first token, refill or end.
    pub fn get_event_step(&self) -> u64 {
        let output_tokens = if self.sent_count == 0 {
            1
        } else if self.finish_reason.is_none() && self.model_state.is_some() {
            self.get_generated_count().saturating_sub(REFILL_TOKENS)
        } else {
            self.get_generated_count()
        };
        self.first_step + u64::from(output_tokens)
    }

    /// Moves the released and unsent tokens to `batch`. The finish reason goes with the last token.
    pub fn write_tokens(&mut self, step_count: u64, batch: &mut TokenBatch) {
        let output_tokens = self.get_output_tokens(step_count);
        if output_tokens == self.sent_count {
            return;
        }
        let unsent = (self.sent_count - self.tokens_offset) as usize
            ..(output_tokens - self.tokens_offset) as usize;
        batch.runs.push(TokenRun {
            attempt: self.attempt,
            offset: self.sent_count,
            token_count: unsent.len() as u32,
            finish_reason: self
                .finish_reason
                .filter(|_| unsent.end == self.tokens.len()),
        });
        batch.tokens.extend_from_slice(&self.tokens[unsent]);
        self.sent_count = output_tokens;
    }

    pub fn append_generation(&mut self, generation: Generation) {
        self.tokens
            .drain(..(self.sent_count - self.tokens_offset) as usize);
        self.tokens_offset = self.sent_count;
        self.tokens.extend(generation.tokens);
        self.finish_reason = generation.finish_reason;
        self.model_state = Some(generation.sequence);
    }
}

pub(crate) fn get_headroom_tokens(limits: OutputLimits) -> u64 {
    u64::from(limits.max_tokens.min(HEADROOM_TOKENS))
}

#[derive(Default)]
pub(crate) struct Batch {
    pub sequences: Vec<RunningSequence>,
    /// Prompt and output tokens of all sequences.
    pub context_tokens: u64,
    pub headroom_tokens: u64,
    /// No sequence has an event before this step count.
    pub next_event_step: u64,
    /// A sequence has used all its generated tokens, so the next step waits for a job.
    pub is_starved: bool,
    pub next_flush_at: Timestamp,
}

impl Batch {
    pub fn insert(&mut self, sequence: RunningSequence) {
        self.context_tokens += u64::from(sequence.prompt_tokens);
        self.headroom_tokens += get_headroom_tokens(sequence.limits);
        self.next_event_step = self.next_event_step.min(sequence.get_event_step());
        self.sequences.push(sequence);
    }

    pub fn remove(&mut self, index: usize, step_count: u64) -> RunningSequence {
        let sequence = self.sequences.swap_remove(index);
        self.context_tokens -= sequence.get_context_tokens(step_count);
        self.headroom_tokens -= get_headroom_tokens(sequence.limits);
        sequence
    }

    pub fn find_index(&self, attempt: AttemptId) -> Option<usize> {
        self.sequences
            .iter()
            .position(|sequence| sequence.attempt == attempt)
    }

    pub fn find_expired(&self, now: Timestamp) -> Vec<AttemptId> {
        let expired = self
            .sequences
            .iter()
            .filter(|sequence| sequence.deadline_at <= now);
        expired.map(|sequence| sequence.attempt).collect()
    }

    pub fn get_earliest_deadline(&self) -> Timestamp {
        self.sequences
            .iter()
            .map(|sequence| sequence.deadline_at)
            .min()
            .unwrap_or(Timestamp::MAX)
    }
}
