//! The answers that vLLM generates. It batches them itself, so its steps are inferred from their tokens.

use kvfleet_config::Config;
use kvfleet_model::PrefixSet;
use kvfleet_protocol::{Block, BlockRange, Chain, FinishReason, Timestamp};
use slotmap::SparseSecondaryMap;

use super::{Completion, CompletionId, Job, Outbox};
use crate::engine::{DecodeId, DecodeInput, EngineEvent, Rejection};

struct Sequence {
    context_tokens: u64,
    /// `None` if it had to wait for memory or a slot, which schedulers predict separately.
    started_at: Option<Timestamp>,
    /// The step of its last token, or `None` before its first.
    step: Option<u64>,
    untaken_tokens: Vec<u32>,
}

pub(super) struct DecodeBatch {
    block_tokens: u32,
    memory_blocks: u64,
    max_sequences: u32,
    sequences: SparseSecondaryMap<DecodeId, Sequence>,
    prefixes: PrefixSet<DecodeId>,
    step_started_at: Timestamp,
}

impl DecodeBatch {
    pub fn new(config: &Config, max_sequences: u32) -> Self {
        let block_tokens = config.model.block_tokens;
        Self {
            block_tokens,
            memory_blocks: config.hardware.decode_memory_tokens / u64::from(block_tokens),
            max_sequences,
            sequences: SparseSecondaryMap::new(),
            prefixes: PrefixSet::new(block_tokens, config.hardware.decode_prefix_sharing),
            step_started_at: Timestamp::ZERO,
        }
    }

    pub fn submit_sequence(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Block>,
        outbox: &mut Outbox,
    ) {
        if !input.is_activated || !input.missing.is_empty() || self.sequences.contains_key(id) {
            return;
        }
        let prompt = &input.reservation.prompt;
        let context_tokens = prompt.get_token_count(self.block_tokens).into();
        let sequence = Sequence {
            context_tokens,
            started_at: self
                .has_memory_for(&prompt.chain, context_tokens)
                .then_some(now),
            step: None,
            untaken_tokens: Vec::new(),
        };
        self.sequences.insert(id, sequence);
        let completion = Completion {
            id: CompletionId::Answer(id),
            reservation: input.reservation.clone(),
            stored_blocks: read_blocks(0..prompt.get_block_count()),
            prefill_block_count: 0,
        };
        self.prefixes.insert(id, &prompt.chain);
        outbox.jobs.push_back(Job::Start(completion));
    }

    fn has_memory_for(&self, chain: &Chain, context_tokens: u64) -> bool {
        let shared_tokens =
            self.prefixes.get_shared_tokens() + u64::from(self.prefixes.count_shared_tokens(chain));
        let block_count: u64 = (self.sequences.values())
            .map(|sequence| sequence.context_tokens)
            .chain([context_tokens])
            .map(|tokens| tokens.div_ceil(self.block_tokens.into()))
            .sum();
        block_count <= self.memory_blocks + shared_tokens / u64::from(self.block_tokens)
            && self.sequences.len() < self.max_sequences as usize
    }

    pub fn append_tokens(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        tokens: Vec<u32>,
        finish_reason: Option<FinishReason>,
        outbox: &mut Outbox,
    ) {
        let Some(sequence) = self.sequences.get_mut(id) else {
            return;
        };
        let (token_count, load) = (tokens.len() as u64, &mut outbox.load);
        let is_first = sequence.step.is_none();
        if is_first {
            if load.running_sequences == 0 {
                self.step_started_at = now;
            }
            load.running_sequences += 1;
            load.running_context_tokens += sequence.context_tokens;
            let at_step = load.decode_steps;
            outbox
                .events
                .push_back(EngineEvent::DecodeStarted { id, at_step });
            if let Some(started_at) = sequence.started_at {
                let duration = now - started_at;
                (outbox.events).push_back(EngineEvent::FirstStepMeasured { id, duration });
            }
        }
        let step = sequence
            .step
            .map_or(load.decode_steps, |step| step + token_count);
        if step > load.decode_steps {
            load.decode_context_token_steps +=
                (step - load.decode_steps) * load.running_context_tokens;
            load.decode_steps = step;
            load.busy_time += now - std::mem::replace(&mut self.step_started_at, now);
        }
        load.output_tokens += token_count;
        load.running_context_tokens += token_count;
        sequence.context_tokens += token_count;
        sequence.step = Some(step);
        sequence.untaken_tokens.extend(tokens);
        let tokens = match finish_reason {
            Some(_) => self.remove_sequence(id, outbox).unwrap_or_default(),
            None if is_first => std::mem::take(&mut sequence.untaken_tokens),
            None => return outbox.events.push_back(EngineEvent::StepFinished),
        };
        outbox.events.push_back(EngineEvent::Tokens {
            id,
            tokens,
            finish_reason,
        });
    }

    pub fn take_tokens(&mut self, mut visit: impl FnMut(DecodeId, &[u32])) {
        for (id, sequence) in &mut self.sequences {
            if !sequence.untaken_tokens.is_empty() {
                visit(id, &sequence.untaken_tokens);
                sequence.untaken_tokens.clear();
            }
        }
    }

    pub fn fail_sequence(&mut self, id: DecodeId, rejection: Rejection, outbox: &mut Outbox) {
        if let Some(tokens) = self.remove_sequence(id, outbox) {
            outbox.events.push_back(EngineEvent::DecodeFailed {
                id,
                tokens,
                rejection,
            });
        }
    }

    pub fn cancel_sequence(&mut self, id: DecodeId, outbox: &mut Outbox) -> Vec<u32> {
        let Some(tokens) = self.remove_sequence(id, outbox) else {
            return Vec::new();
        };
        outbox.jobs.push_back(Job::Cancel(CompletionId::Answer(id)));
        // The worker ignores the queued tokens, so later ones would leave a gap.
        let has_queued_tokens = (outbox.events.iter())
            .any(|event| matches!(event, EngineEvent::Tokens { id: other, .. } if *other == id));
        if has_queued_tokens {
            Vec::new()
        } else {
            tokens
        }
    }

    /// Returns the untaken tokens.
    fn remove_sequence(&mut self, id: DecodeId, outbox: &mut Outbox) -> Option<Vec<u32>> {
        let sequence = self.sequences.remove(id)?;
        self.prefixes.remove(id);
        if sequence.step.is_some() {
            outbox.load.running_sequences -= 1;
            outbox.load.running_context_tokens -= sequence.context_tokens;
        }
        Some(sequence.untaken_tokens)
    }
}
