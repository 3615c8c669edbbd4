//! Prefill, earliest due first, among the requests that hold every earlier block.
//!
//! One completion computes all of a request's blocks, and returns them after each of vLLM's steps. The
//! tokens after the last full block are left to the decode engine. vLLM serves completions in the order
//! of their arrival, so it gets only enough work to fill its next step, and a completion that would delay
//! a more urgent request is cancelled. vLLM's prefix cache keeps what that one has computed.

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_protocol::{Block, BlockRange, Reservation, Timestamp};
use slotmap::SparseSecondaryMap;

use super::{Completion, CompletionId, Job, Outbox};
use crate::engine::{EngineEvent, PrefillId, PrefillInput, PrefillWork, Rejection};
use crate::priority::Priority;
use crate::range_set::RangeSet;

struct PrefillRequest {
    reservation: Arc<Reservation>,
    priority: Priority,
    /// The leading blocks that the worker holds or the engine has computed.
    prefix: Vec<Block>,
    /// The assigned blocks after `prefix`.
    assigned: RangeSet,
}

struct RunningCompletion {
    number: u64,
    id: PrefillId,
    /// Those that vLLM has not returned yet.
    blocks: BlockRange,
    has_returned_blocks: bool,
    /// The worker has a `ChunkStarted` without its `ChunkFinished`.
    has_open_chunk: bool,
}

pub(super) struct PrefillQueue {
    block_tokens: u32,
    /// What vLLM computes in one step.
    step_blocks: usize,
    requests: SparseSecondaryMap<PrefillId, PrefillRequest>,
    /// In the order of their starts. Each has its request in `requests`.
    running: Vec<RunningCompletion>,
    completion_count: u64,
    /// The work since `charged_at`. A step's blocks come in a burst, so only a step's worth of them
    /// shows the speed.
    uncharged_work: PrefillWork,
    charged_at: Timestamp,
}

impl PrefillQueue {
    pub fn new(config: &Config) -> Self {
        let block_tokens = config.model.block_tokens;
        Self {
            block_tokens,
            step_blocks: (config.worker.prefill_chunk_tokens / block_tokens).max(1) as usize,
            requests: SparseSecondaryMap::new(),
            running: Vec::new(),
            completion_count: 0,
            uncharged_work: PrefillWork::default(),
            charged_at: Timestamp::ZERO,
        }
    }

    pub fn submit_request(
        &mut self,
        id: PrefillId,
        input: PrefillInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Block>,
        outbox: &mut Outbox,
    ) {
        let Some(entry) = self.requests.entry(id) else {
            return;
        };
        let request = entry.or_insert_with(|| {
            if input.tail_tokens > 0 {
                outbox.load.prefill_tokens += u64::from(input.tail_tokens);
                outbox.events.push_back(EngineEvent::ChunkFinished {
                    id,
                    blocks: 0..0,
                    tail_tokens: input.tail_tokens,
                });
            }
            PrefillRequest {
                reservation: input.reservation.clone(),
                priority: input.priority,
                prefix: Vec::new(),
                assigned: RangeSet::default(),
            }
        });
        let prefix_count = request.prefix.len() as u32;
        let first_missing = (input.missing.intersect_range(prefix_count..u32::MAX)).get_start();
        let held_count = first_missing.unwrap_or(prefix_count);
        if held_count > prefix_count {
            request.prefix.extend(read_blocks(prefix_count..held_count));
        }
        request.assigned = input.assigned.intersect_range(held_count..u32::MAX);
        request.priority = input.priority;
    }

    pub fn cancel_request(&mut self, id: PrefillId, outbox: &mut Outbox) {
        self.requests.remove(id);
        for completion in self
            .running
            .extract_if(.., |completion| completion.id == id)
        {
            (outbox.jobs).push_back(Job::Cancel(CompletionId::Prefill(completion.number)));
        }
    }

    pub fn schedule_completions(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.running.is_empty() {
            (self.uncharged_work, self.charged_at) = (PrefillWork::default(), now);
        }
        while let Some((priority, id, blocks)) = self.find_next_request() {
            self.preempt_completions(priority, outbox);
            if !self.can_start_completion(blocks.len()) {
                break;
            }
            self.start_completion(id, blocks, outbox);
        }
        let mut earlier_count = 0;
        for completion in &mut self.running {
            let (start, count) = (
                completion.blocks.start,
                completion.blocks.len().min(self.step_blocks),
            );
            if earlier_count < self.step_blocks
                && !std::mem::replace(&mut completion.has_open_chunk, true)
            {
                outbox.events.push_back(EngineEvent::ChunkStarted {
                    id: completion.id,
                    blocks: start..start + count as u32,
                    started_at: now,
                });
            }
            earlier_count += count;
        }
    }

    /// Returns the most urgent request that could start, and the blocks to compute.
    fn find_next_request(&self) -> Option<(Priority, PrefillId, BlockRange)> {
        let runnable = self.requests.iter().filter_map(|(id, request)| {
            let blocks = request.assigned.iter().next()?;
            let is_waiting = self.running.iter().all(|completion| completion.id != id);
            (is_waiting && blocks.start as usize == request.prefix.len()).then_some((
                request.priority,
                id,
                blocks,
            ))
        });
        runnable.min_by_key(|&(priority, id, _)| (priority, id))
    }

    /// Cancels the completions after `priority` that need more than the current step.
    fn preempt_completions(&mut self, priority: Priority, outbox: &mut Outbox) {
        let mut block_count = 0;
        for completion in self.running.extract_if(.., |completion| {
            block_count += completion.blocks.len();
            block_count > self.step_blocks && self.requests[completion.id].priority > priority
        }) {
            // The worker cannot finish a request while its chunk is open.
            outbox.events.push_back(EngineEvent::ChunkFinished {
                id: completion.id,
                blocks: 0..0,
                tail_tokens: 0,
            });
            (outbox.jobs).push_back(Job::Cancel(CompletionId::Prefill(completion.number)));
        }
    }

    fn can_start_completion(&self, block_count: usize) -> bool {
        let queued_count: usize = self
            .running
            .iter()
            .map(|completion| completion.blocks.len())
            .sum();
        // A long completion could pass one that is still loading, and keep vLLM to itself until its end.
        queued_count <= self.step_blocks
            && (block_count <= self.step_blocks
                || self
                    .running
                    .iter()
                    .all(|completion| completion.has_returned_blocks))
    }

    fn start_completion(&mut self, id: PrefillId, blocks: BlockRange, outbox: &mut Outbox) {
        let request = &self.requests[id];
        self.completion_count += 1;
        outbox.jobs.push_back(Job::Start(Completion {
            id: CompletionId::Prefill(self.completion_count),
            reservation: request.reservation.clone(),
            stored_blocks: request.prefix.clone(),
            prefill_block_count: blocks.len() as u32,
        }));
        self.running.push(RunningCompletion {
            number: self.completion_count,
            id,
            blocks,
            has_returned_blocks: false,
            has_open_chunk: false,
        });
    }

    /// Takes the next block of the completion `number`.
    pub fn append_block(&mut self, now: Timestamp, number: u64, block: Block, outbox: &mut Outbox) {
        let Some(completion) = self
            .running
            .iter_mut()
            .find(|completion| completion.number == number)
        else {
            return;
        };
        let (id, index) = (completion.id, completion.blocks.start);
        completion.blocks.start += 1;
        (completion.has_returned_blocks, completion.has_open_chunk) = (true, false);
        self.running
            .retain(|completion| !completion.blocks.is_empty());

        let request = &mut self.requests[id];
        // The block may have arrived from elsewhere in the meantime.
        if request.prefix.len() == index as usize {
            request.prefix.push(block.clone());
        }
        request.assigned.remove(index..index + 1);
        outbox.events.extend([
            EngineEvent::ChunkFinished {
                id,
                blocks: index..index + 1,
                tail_tokens: 0,
            },
            EngineEvent::PromptBlocks {
                id,
                first_index: index,
                blocks: vec![block],
            },
        ]);
        let mut work = PrefillWork::default();
        work.add_blocks(index..index + 1, self.block_tokens);
        outbox.load.prefill_tokens += work.tokens;
        (self.uncharged_work)
            .add_work(work.add_split_overhead(request.reservation.plan.prefill.len()));
        if self.running.is_empty()
            || self.uncharged_work.tokens >= self.step_blocks as u64 * work.tokens
        {
            outbox.load.busy_time += now - std::mem::replace(&mut self.charged_at, now);
            (outbox.load.charged_prefill).add_work(std::mem::take(&mut self.uncharged_work));
        }
    }

    pub fn fail_completion(&mut self, number: u64, rejection: Rejection, outbox: &mut Outbox) {
        for RunningCompletion { id, .. } in self
            .running
            .extract_if(.., |completion| completion.number == number)
        {
            self.requests.remove(id);
            let rejection = rejection.clone();
            outbox
                .events
                .push_back(EngineEvent::PrefillFailed { id, rejection });
        }
    }
}
