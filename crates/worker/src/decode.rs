//! Continuous-batching decode under a hard memory limit.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::Sequence;
use kvfleet_protocol::{
    AbortReason, AttemptId, AttemptUpdate, FinishReason, RejectionReason, Timestamp,
};

use crate::attempts::AttemptEntry;
use crate::batch::{REFILL_TOKENS, RunningSequence, get_headroom_tokens};
use crate::job::{Generation, Work};
use crate::limiter::Priority;
use crate::range_set::RangeSet;
use crate::task::{Attempt, Purpose, TaskId};
use crate::{Engine, Worker};

/// Fewer bytes than this are digested with the last block, and more while the transfer runs.
const MIN_DIGEST_BYTES: u64 = 1 << 20;
/// Tokens of one generation job. With blocks of `MIN_DIGEST_BYTES` or more a job is short, since
/// each completed block would delay the first token.
const GENERATION_TOKENS: u32 = 1024;
const LARGE_BLOCK_GENERATION_TOKENS: u32 = 2 * REFILL_TOKENS;
/// The weight of one finished sequence in the mean output length.
const OUTPUT_LENGTH_WEIGHT: f64 = 1.0 / 64.0;

/// The preparation of one sequence.
#[derive(Default)]
pub(crate) struct DecodeWork {
    pub is_activated: bool,
    /// Blocks that have been handed to digest jobs.
    submitted: RangeSet,
    digests: Vec<u64>,
    digest_count: u32,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Digesting,
    Generating,
    Generated(Generation),
    /// In the queue for decode memory.
    Ready(Generation),
}

/// The sequences that do not run yet.
pub(crate) struct DecodeQueue {
    /// In the order in which they join the batch.
    ready: Vec<(Priority, TaskId)>,
    pub reserved_tokens: u64,
    mean_output_tokens: f64,
    /// When the last sequence or tokens became ready. No step starts before this time.
    runnable_at: Timestamp,
    stream_interval: Duration,
}

impl DecodeQueue {
    pub fn new(config: &Config) -> Self {
        Self {
            ready: Vec::new(),
            reserved_tokens: 0,
            mean_output_tokens: config.model.mean_output_tokens.into(),
            runnable_at: Timestamp::ZERO,
            stream_interval: config.worker.stream_interval,
        }
    }

    pub fn has_ready_tasks(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn add_reservation(&mut self, prompt_tokens: u32) {
        self.reserved_tokens += u64::from(prompt_tokens);
    }

    pub fn remove_task(&mut self, task: TaskId, attempt: &Attempt) {
        self.ready.retain(|entry| entry.1 != task);
        self.reserved_tokens -= u64::from(attempt.prompt_tokens);
    }
}

impl<E: Engine> Worker<E> {
    /// Reservations may exceed the memory by what running sequences are expected to free before
    /// the new one is late. An idle worker takes any prompt that fits.
    pub(crate) fn check_decode_admission(
        &self,
        now: Timestamp,
        attempt: &Attempt,
        is_checked: bool,
    ) -> Result<(), RejectionReason> {
        let memory_tokens = self.settings.profile.decode_memory_tokens;
        let prompt_tokens = u64::from(attempt.prompt_tokens);
        if prompt_tokens >= memory_tokens {
            return Err(RejectionReason::OutOfMemory);
        }
        let committed_tokens = self.batch.context_tokens + self.decode.reserved_tokens;
        if !is_checked || committed_tokens == 0 {
            return Ok(());
        }
        let demand_tokens = committed_tokens + prompt_tokens;
        let step_time = self
            .accelerator
            .estimate_step_time(demand_tokens.min(memory_tokens));
        if step_time > self.settings.token_interval_target {
            return Err(RejectionReason::WouldBeLate);
        }
        let step_count = (attempt.late_at - now).div_duration_f64(step_time);
        let freed_share = (step_count / self.decode.mean_output_tokens).min(1.0);
        let freed_tokens = (committed_tokens.min(memory_tokens) as f64 * freed_share) as u64;
        if demand_tokens > memory_tokens + freed_tokens {
            return Err(RejectionReason::OutOfMemory);
        }
        Ok(())
    }

    pub(crate) fn update_decode_task(&mut self, now: Timestamp, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let Purpose::Decode(attempt, work) = &mut task.purpose else {
            return;
        };
        let block_count = attempt.prompt.get_block_count();
        match std::mem::take(&mut work.stage) {
            Stage::Digesting if work.digest_count == block_count => {
                work.stage = Stage::Generating;
                let digests = std::mem::take(&mut work.digests);
                let sequence = Box::new(Sequence::new(&attempt.prompt, digests, attempt.limits));
                let (attempt_id, prompt_tokens) = (attempt.id, attempt.prompt_tokens);
                self.issue_generation(attempt_id, sequence, prompt_tokens);
                self.apply_retention(now, task_id);
            }
            Stage::Digesting => {
                let held_count =
                    block_count - task.missing.count_blocks() - work.submitted.count_blocks();
                if !task.missing.is_empty()
                    && self.settings.get_byte_count(held_count) < MIN_DIGEST_BYTES
                {
                    return;
                }
                let mut held = RangeSet::from(0..block_count);
                held.remove_all(&task.missing);
                held.remove_all(&work.submitted);
                work.submitted.insert_all(&held);
                while let Some(range) = held.get_front(self.settings.job_blocks) {
                    held.remove(range.clone());
                    let byte_count = self.settings.get_byte_count(range.len() as u32);
                    let job = Work::Digest {
                        task: task_id,
                        prompt: attempt.prompt.clone(),
                        first_index: range.start,
                        blocks: self.store.get_blocks(&task.chain, range),
                    };
                    self.outputs.push_back(job.into_output(byte_count));
                }
            }
            Stage::Generated(generation) if work.is_activated => {
                work.stage = Stage::Ready(generation);
                let index = self
                    .decode
                    .ready
                    .partition_point(|entry| entry.0 <= task.priority);
                self.decode.ready.insert(index, (task.priority, task_id));
                self.decode.runnable_at = now;
            }
            stage => work.stage = stage,
        }
    }

    pub(crate) fn store_digests(&mut self, task_id: TaskId, first_index: u32, digests: Vec<u64>) {
        let Some(Purpose::Decode(attempt, work)) =
            self.tasks.get_mut(task_id).map(|task| &mut task.purpose)
        else {
            return;
        };
        work.digest_count += digests.len() as u32;
        if digests.len() == attempt.prompt.chain.len() {
            work.digests = digests;
        } else {
            work.digests.resize(attempt.prompt.chain.len(), 0);
            work.digests[first_index as usize..][..digests.len()].copy_from_slice(&digests);
        }
        self.queue_task_update(task_id);
    }

    /// `context_tokens` counts the prompt and every token that `sequence` has generated.
    fn issue_generation(
        &mut self,
        attempt: AttemptId,
        sequence: Box<Sequence>,
        context_tokens: u32,
    ) {
        let block_tokens = self.settings.block_tokens;
        let token_count = if self.settings.block_bytes < MIN_DIGEST_BYTES {
            GENERATION_TOKENS
        } else {
            LARGE_BLOCK_GENERATION_TOKENS
        };
        let byte_count = self
            .settings
            .get_byte_count((context_tokens % block_tokens + token_count) / block_tokens);
        self.outputs.push_back(
            Work::Generate {
                attempt,
                sequence,
                token_count,
            }
            .into_output(byte_count),
        );
    }

    pub(crate) fn store_generation(
        &mut self,
        now: Timestamp,
        attempt_id: AttemptId,
        generation: Generation,
    ) {
        match self.attempts.get(&attempt_id) {
            Some(&AttemptEntry {
                task: Some(task_id),
                ..
            }) => {
                if let Purpose::Decode(_, work) = &mut self.tasks[task_id].purpose {
                    work.stage = Stage::Generated(generation);
                    self.queue_task_update(task_id);
                }
            }
            Some(_) => {
                if let Some(index) = self.batch.find_index(attempt_id) {
                    self.batch.sequences[index].append_generation(generation);
                    self.decode.runnable_at = now;
                    self.process_sequence_events(now);
                }
            }
            None => {}
        }
    }

    /// Takes the sequence out of the batch, and returns its output length.
    pub(crate) fn remove_sequence(
        &mut self,
        now: Timestamp,
        attempt_id: AttemptId,
        sends_tokens: bool,
    ) -> u32 {
        let step_count = self.counters.decode_steps;
        let Some(index) = self.batch.find_index(attempt_id) else {
            return 0;
        };
        let mut sequence = self.batch.remove(index, step_count);
        if sends_tokens {
            sequence.write_tokens(
                step_count,
                &mut self.gateways.entries[sequence.gateway].batch,
            );
            self.gateways.send_token_batches(now, &mut self.outputs);
        }
        if self.batch.is_starved {
            self.process_sequence_events(now);
        }
        sequence.get_output_tokens(step_count)
    }

    pub(crate) fn start_decode_step(&mut self, now: Timestamp) {
        let memory_tokens = self.settings.profile.decode_memory_tokens;
        while let Some(&(_, task_id)) = self.decode.ready.first()
            && let Some(attempt) = self.tasks[task_id].get_attempt()
            && (self.batch.sequences.is_empty()
                || self.batch.context_tokens
                    + self.batch.headroom_tokens
                    + u64::from(attempt.prompt_tokens)
                    + get_headroom_tokens(attempt.limits)
                    <= memory_tokens)
        {
            self.join_batch(now, task_id);
        }
        // Waiting would free nothing, so the sequence that is cheapest to move continues elsewhere.
        while self.batch.context_tokens + self.batch.sequences.len() as u64 > memory_tokens
            && let Some(smallest) = self
                .batch
                .sequences
                .iter()
                .min_by_key(|sequence| sequence.get_context_tokens(self.counters.decode_steps))
        {
            self.end_attempt(now, smallest.attempt, Some(AbortReason::OutOfMemory));
        }
        if !self.batch.sequences.is_empty() {
            self.accelerator.start_work(
                now,
                self.decode.runnable_at,
                self.accelerator
                    .estimate_step_time(self.batch.context_tokens),
            );
        }
    }

    /// The sequence's KV is in decode memory from here on, so its blocks are unpinned.
    fn join_batch(&mut self, now: Timestamp, task_id: TaskId) {
        let Purpose::Decode(attempt, work) = &mut self.tasks[task_id].purpose else {
            unreachable!("only decode tasks are ready")
        };
        let (Stage::Ready(generation), Some(entry)) = (
            std::mem::take(&mut work.stage),
            self.attempts.get_mut(&attempt.id),
        ) else {
            unreachable!("a ready task has its tokens and its attempt")
        };
        entry.task = None;
        let first_step = self.counters.decode_steps;
        self.reporter.record_update(AttemptUpdate::DecodeStarted {
            attempt: attempt.id,
            at_step: first_step,
        });
        self.next_expiry_at = self.next_expiry_at.min(attempt.deadline_at);
        self.batch.insert(RunningSequence {
            attempt: attempt.id,
            gateway: entry.gateway,
            first_step,
            prompt_tokens: attempt.prompt_tokens,
            limits: attempt.limits,
            deadline_at: attempt.deadline_at,
            sent_count: 0,
            tokens: generation.tokens,
            tokens_offset: 0,
            finish_reason: generation.finish_reason,
            model_state: Some(generation.sequence),
        });
        self.remove_task(now, task_id);
    }

    pub(crate) fn finish_decode_step(&mut self, now: Timestamp) {
        let batch = &mut self.batch;
        self.counters.decode_steps += 1;
        self.counters.decode_context_token_steps += batch.context_tokens;
        self.counters.output_tokens += batch.sequences.len() as u64;
        batch.context_tokens += batch.sequences.len() as u64;
        if self.settings.ticks_per_flush == 0 && now >= batch.next_flush_at {
            batch.next_flush_at = now + self.decode.stream_interval;
            self.flush_tokens(now);
        }
        if self.counters.decode_steps >= self.batch.next_event_step {
            self.process_sequence_events(now);
        }
    }

    pub(crate) fn flush_tokens(&mut self, now: Timestamp) {
        if self.batch.sequences.is_empty() {
            return;
        }
        for sequence in &mut self.batch.sequences {
            sequence.write_tokens(
                self.counters.decode_steps,
                &mut self.gateways.entries[sequence.gateway].batch,
            );
        }
        self.gateways.send_token_batches(now, &mut self.outputs);
    }

    /// Returns the nominal times of the steps after the current one, up to the first whose end
    /// has an output.
    pub(crate) fn list_timerless_steps(&self) -> impl Iterator<Item = Duration> {
        let is_timerless = self.settings.ticks_per_flush > 0
            && self.decode.ready.is_empty()
            && !self.batch.sequences.is_empty();
        let step_count = if is_timerless {
            self.batch
                .next_event_step
                .saturating_sub(self.counters.decode_steps + 1)
        } else {
            0
        };
        let sequence_count = self.batch.sequences.len() as u64;
        (1..=step_count).map(move |step| {
            self.accelerator
                .estimate_step_time(self.batch.context_tokens + step * sequence_count)
        })
    }

    /// Sends first and last tokens, ends finished sequences, and generates more tokens.
    fn process_sequence_events(&mut self, now: Timestamp) {
        let step_count = self.counters.decode_steps;
        (self.batch.next_event_step, self.batch.is_starved) = (u64::MAX, false);
        for index in (0..self.batch.sequences.len()).rev() {
            let sequence = &mut self.batch.sequences[index];
            if sequence.get_event_step() <= step_count {
                let output_tokens = sequence.get_output_tokens(step_count);
                let unreleased_count = sequence.get_generated_count() - output_tokens;
                let finish_reason = sequence.finish_reason.filter(|_| unreleased_count == 0);
                if sequence.sent_count == 0 || finish_reason.is_some() {
                    sequence.write_tokens(
                        step_count,
                        &mut self.gateways.entries[sequence.gateway].batch,
                    );
                }
                if let Some(finish_reason) = finish_reason {
                    let attempt_id = self.batch.remove(index, step_count).attempt;
                    self.decode.mean_output_tokens += (f64::from(output_tokens)
                        - self.decode.mean_output_tokens)
                        * OUTPUT_LENGTH_WEIGHT;
                    self.unregister_attempt(
                        attempt_id,
                        output_tokens,
                        finish_reason == FinishReason::Stop,
                    );
                    continue;
                }
                self.batch.is_starved |= unreleased_count == 0;
                if sequence.finish_reason.is_none()
                    && unreleased_count <= REFILL_TOKENS
                    && let Some(model_state) = sequence.model_state.take()
                {
                    let (attempt_id, context_tokens) = (
                        sequence.attempt,
                        sequence.prompt_tokens + sequence.get_generated_count(),
                    );
                    self.issue_generation(attempt_id, model_state, context_tokens);
                }
            }
            self.batch.next_event_step = self
                .batch
                .next_event_step
                .min(self.batch.sequences[index].get_event_step());
        }
        self.gateways.send_token_batches(now, &mut self.outputs);
    }
}
