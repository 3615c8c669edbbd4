//! Continuous batching under a hard memory limit.
//!
//! A step costs O(1), unless a sequence starts, ends, completes a block or needs more tokens.

use std::sync::Arc;

use kvfleet_model::{GROWTH_MEMORY_DIVISOR, PrefixSet, Sequence};
use kvfleet_protocol::{BlockRange, OutputLimits, Prompt, Timestamp};
use slotmap::SecondaryMap;

use super::job::{Generation, Outbox, Work};
use super::sequence::{REFILL_TOKENS, RunningSequence};
use crate::engine::{DecodeId, DecodeInput, EngineEvent, EngineLoad, EngineProfile};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// Fewer bytes than this are digested with the last block, and more while the transfer runs.
const MIN_DIGEST_BYTES: u64 = 1 << 20;
/// The tokens of one generation job.
const GENERATION_TOKENS: u32 = 1024;
/// The tokens of one generation job with blocks of `MIN_DIGEST_BYTES` or more, each of which would
/// delay the first token.
const LARGE_BLOCK_GENERATION_TOKENS: u32 = 2 * REFILL_TOKENS;
/// The device memory that is kept free for each running sequence to grow into.
const HEADROOM_TOKENS: u32 = 256;

/// A sequence that is not in the batch yet.
struct WaitingSequence {
    prompt: Arc<Prompt>,
    limits: OutputLimits,
    priority: Priority,
    is_activated: bool,
    /// Blocks that have been handed to digest jobs.
    submitted: RangeSet,
    digests: Vec<u64>,
    digest_count: u32,
    stage: Stage,
}

enum Stage {
    Digesting,
    Generating,
    Generated(Generation),
    /// In the queue for device memory.
    Ready(Generation),
}

pub(super) struct DecodeBatch {
    block_tokens: u32,
    block_bytes: u64,
    memory_tokens: u64,
    waiting: SecondaryMap<DecodeId, WaitingSequence>,
    /// In the order in which they join the batch.
    ready: Vec<(Priority, DecodeId)>,
    running: Vec<RunningSequence>,
    /// Prompt and output tokens of the running sequences.
    context_tokens: u64,
    /// The prompts of `running`.
    prefixes: PrefixSet<DecodeId>,
    headroom_tokens: u64,
    step_count: u64,
    context_token_steps: u64,
    output_tokens: u64,
    /// No sequence has an event before this step count.
    next_event_step: u64,
    /// A sequence has used all its generated tokens, so the next step waits for a job.
    is_starved: bool,
    /// The worker knows that the next step is short of memory, and has freed none.
    is_shortage_reported: bool,
    /// When the last sequence or tokens became ready. No step starts before this time.
    runnable_at: Timestamp,
}

impl DecodeBatch {
    pub fn new(profile: &EngineProfile) -> Self {
        Self {
            block_tokens: profile.block_tokens,
            block_bytes: profile.block_bytes,
            memory_tokens: profile.memory_tokens,
            waiting: SecondaryMap::new(),
            ready: Vec::new(),
            running: Vec::new(),
            context_tokens: 0,
            prefixes: PrefixSet::new(profile.block_tokens, profile.capabilities.shares_prefixes),
            headroom_tokens: 0,
            step_count: 0,
            context_token_steps: 0,
            output_tokens: 0,
            next_event_step: 0,
            is_starved: false,
            is_shortage_reported: false,
            runnable_at: Timestamp::ZERO,
        }
    }

    pub fn fill_load(&self, load: &mut EngineLoad) {
        load.running_sequences = self.running.len() as u32;
        load.running_context_tokens = self.context_tokens;
        load.decode_steps = self.step_count;
        load.decode_context_token_steps = self.context_token_steps;
        load.output_tokens = self.output_tokens;
    }

    /// A step attends to `context_tokens`, but a shared block takes memory once.
    fn get_resident_tokens(&self) -> u64 {
        self.context_tokens - self.prefixes.get_shared_tokens()
    }

    pub fn submit_sequence<P>(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<P>,
        outbox: &mut Outbox<P>,
    ) {
        let Some(entry) = self.waiting.entry(id) else {
            return;
        };
        let sequence = entry.or_insert_with(|| WaitingSequence {
            prompt: input.reservation.prompt.clone(),
            limits: input.reservation.limits,
            priority: input.priority,
            is_activated: false,
            submitted: RangeSet::default(),
            digests: Vec::new(),
            digest_count: 0,
            stage: Stage::Digesting,
        });
        (sequence.priority, sequence.is_activated) = (input.priority, input.is_activated);
        let mut held = RangeSet::from(0..sequence.prompt.get_block_count());
        held.remove_all(input.missing);
        held.remove_all(&sequence.submitted);
        if input.missing.is_empty()
            || u64::from(held.count_blocks()) * self.block_bytes >= MIN_DIGEST_BYTES
        {
            sequence.submitted.insert_all(&held);
            for range in held.iter() {
                outbox.push_block_jobs(input.priority, range, |range| Work::Digest {
                    id,
                    prompt: sequence.prompt.clone(),
                    first_index: range.start,
                    blocks: read_blocks(range),
                });
            }
        }
        self.advance_stage(now, id, outbox);
    }

    pub fn store_digests<P>(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        first_index: u32,
        digests: Vec<u64>,
        outbox: &mut Outbox<P>,
    ) {
        let Some(sequence) = self.waiting.get_mut(id) else {
            return;
        };
        sequence.digest_count += digests.len() as u32;
        if digests.len() == sequence.prompt.chain.len() {
            sequence.digests = digests;
        } else {
            sequence.digests.resize(sequence.prompt.chain.len(), 0);
            sequence.digests[first_index as usize..][..digests.len()].copy_from_slice(&digests);
        }
        self.advance_stage(now, id, outbox);
    }

    pub fn store_generation<P>(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        generation: Generation,
        outbox: &mut Outbox<P>,
    ) {
        if let Some(sequence) = self.waiting.get_mut(id) {
            sequence.stage = Stage::Generated(generation);
            self.advance_stage(now, id, outbox);
        } else if let Some(index) = self.find_running(id) {
            self.running[index].append_generation(generation);
            self.runnable_at = now;
            self.process_sequence_events(outbox);
        }
    }

    fn advance_stage<P>(&mut self, now: Timestamp, id: DecodeId, outbox: &mut Outbox<P>) {
        let sequence = &mut self.waiting[id];
        match std::mem::replace(&mut sequence.stage, Stage::Generating) {
            Stage::Digesting if sequence.digest_count == sequence.prompt.get_block_count() => {
                let digests = std::mem::take(&mut sequence.digests);
                let state = Box::new(Sequence::new(&sequence.prompt, digests, sequence.limits));
                let context_tokens = sequence.prompt.get_token_count(self.block_tokens);
                self.issue_generation(id, state, context_tokens, outbox);
            }
            Stage::Generated(generation) if sequence.is_activated => {
                sequence.stage = Stage::Ready(generation);
                let priority = sequence.priority;
                let index = self.ready.partition_point(|entry| entry.0 <= priority);
                self.ready.insert(index, (priority, id));
                self.runnable_at = now;
            }
            stage => sequence.stage = stage,
        }
    }

    /// `context_tokens` counts the prompt and every token that `sequence` has generated.
    fn issue_generation<P>(
        &self,
        id: DecodeId,
        sequence: Box<Sequence>,
        context_tokens: u32,
        outbox: &mut Outbox<P>,
    ) {
        let token_count = if self.block_bytes < MIN_DIGEST_BYTES {
            GENERATION_TOKENS
        } else {
            LARGE_BLOCK_GENERATION_TOKENS
        };
        let block_count = (context_tokens % self.block_tokens + token_count) / self.block_tokens;
        let work = Work::Generate {
            id,
            sequence,
            token_count,
        };
        outbox.push_job(Priority::HIGHEST, block_count, work);
    }

    /// Returns the tokens that the worker has not taken.
    pub fn cancel_sequence<P>(&mut self, id: DecodeId, outbox: &mut Outbox<P>) -> Vec<u32> {
        if self.waiting.remove(id).is_some() {
            self.ready.retain(|entry| entry.1 != id);
            return Vec::new();
        }
        let Some(index) = self.find_running(id) else {
            return Vec::new();
        };
        let mut tokens = self.remove_running(index);
        self.is_shortage_reported = false;
        let is_own = |event: &_| matches!(event, EngineEvent::Tokens { id: own, .. } if *own == id);
        if outbox.events.iter().any(is_own) {
            tokens.clear();
        }
        if self.is_starved {
            self.process_sequence_events(outbox);
        }
        tokens
    }

    fn find_running(&self, id: DecodeId) -> Option<usize> {
        self.running.iter().position(|sequence| sequence.id == id)
    }

    /// Returns the tokens that the worker has not taken.
    fn remove_running(&mut self, index: usize) -> Vec<u32> {
        let mut sequence = self.running.swap_remove(index);
        self.context_tokens -= sequence.get_context_tokens(self.step_count);
        self.prefixes.remove(sequence.id);
        self.headroom_tokens -= sequence.headroom_tokens;
        sequence.take_tokens(self.step_count).to_vec()
    }

    pub fn take_tokens(&mut self, mut visit: impl FnMut(DecodeId, &[u32])) {
        for sequence in &mut self.running {
            let id = sequence.id;
            match sequence.take_tokens(self.step_count) {
                [] => {}
                tokens => visit(id, tokens),
            }
        }
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        !self.is_starved && (!self.running.is_empty() || !self.ready.is_empty())
    }

    /// Forms the next batch. Returns its context tokens and the earliest start of its step, unless
    /// it is empty or the worker must first hear of a shortage.
    pub fn start_step<P>(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox<P>,
    ) -> Option<(u64, Timestamp)> {
        let mut index = 0;
        // A sequence that does not fit holds back the later ones only until those are due.
        while let Some(&(priority, id)) = self.ready.get(index)
            && (index == 0 || priority.due_at <= now)
        {
            let sequence = &self.waiting[id];
            let prompt_tokens = u64::from(sequence.prompt.get_token_count(self.block_tokens));
            let headroom_tokens = u64::from(sequence.limits.max_tokens.min(HEADROOM_TOKENS));
            let needed_tokens = self.get_resident_tokens() + prompt_tokens
                - u64::from(self.prefixes.count_shared_tokens(&sequence.prompt.chain))
                + (self.headroom_tokens + headroom_tokens)
                    .min(self.memory_tokens / GROWTH_MEMORY_DIVISOR);
            if !self.running.is_empty() && needed_tokens > self.memory_tokens {
                index += 1;
                continue;
            }
            self.ready.remove(index);
            let Some(WaitingSequence {
                prompt,
                stage: Stage::Ready(generation),
                ..
            }) = self.waiting.remove(id)
            else {
                unreachable!("a sequence in the ready queue has its tokens")
            };
            let at_step = self.step_count;
            self.prefixes.insert(id, &prompt.chain);
            let sequence = RunningSequence::new(
                id,
                at_step,
                prompt,
                self.block_tokens,
                headroom_tokens,
                generation,
            );
            self.context_tokens += prompt_tokens;
            self.headroom_tokens += headroom_tokens;
            self.next_event_step = self.next_event_step.min(sequence.get_event_step());
            self.running.push(sequence);
            (outbox.events).push_back(EngineEvent::DecodeStarted { id, at_step });
        }
        let is_batch_too_large =
            self.get_resident_tokens() + self.running.len() as u64 > self.memory_tokens;
        if is_batch_too_large || !(self.ready.is_empty() || self.is_shortage_reported) {
            self.is_shortage_reported = true;
            outbox
                .events
                .push_back(EngineEvent::MemoryShort { is_batch_too_large });
            return None;
        }
        self.is_shortage_reported = false;
        (!self.running.is_empty()).then_some((self.context_tokens, self.runnable_at))
    }

    #[inline]
    pub fn finish_step<P>(&mut self, outbox: &mut Outbox<P>) {
        self.step_count += 1;
        self.context_token_steps += self.context_tokens;
        self.output_tokens += self.running.len() as u64;
        self.context_tokens += self.running.len() as u64;
        if self.step_count >= self.next_event_step {
            self.process_sequence_events(outbox);
        }
    }

    /// Returns the context tokens of the steps after the current one, up to the first whose end
    /// has an event.
    pub fn list_timerless_steps(&self) -> impl Iterator<Item = u64> {
        let sequence_count = self.running.len() as u64;
        let step_count = if self.ready.is_empty() && sequence_count > 0 {
            let steps_that_fit = self
                .memory_tokens
                .saturating_sub(self.get_resident_tokens())
                / sequence_count;
            (self.next_event_step.saturating_sub(self.step_count + 1))
                .min(steps_that_fit.saturating_sub(1))
        } else {
            0
        };
        (1..=step_count).map(move |step| self.context_tokens + step * sequence_count)
    }

    fn process_sequence_events<P>(&mut self, outbox: &mut Outbox<P>) {
        let step_count = self.step_count;
        (self.next_event_step, self.is_starved) = (u64::MAX, false);
        for index in (0..self.running.len()).rev() {
            let sequence = &mut self.running[index];
            if sequence.get_event_step() <= step_count {
                sequence.publish_complete_block(step_count, self.block_tokens, outbox);
                let (id, finish_reason) = (sequence.id, sequence.get_finish_reason(step_count));
                if sequence.is_first_token_pending() || finish_reason.is_some() {
                    outbox.events.push_back(EngineEvent::Tokens {
                        id,
                        tokens: sequence.take_tokens(step_count).to_vec(),
                        finish_reason,
                    });
                }
                if finish_reason.is_some() {
                    self.remove_running(index);
                    continue;
                }
                self.is_starved |= sequence.is_exhausted(step_count);
                if let Some((state, context_tokens)) = sequence.take_state_for_refill(step_count) {
                    self.issue_generation(id, state, context_tokens, outbox);
                }
            }
            let event_step = self.running[index].get_event_step();
            self.next_event_step = self.next_event_step.min(event_step);
        }
    }
}
