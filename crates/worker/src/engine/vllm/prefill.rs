//! Chunked prefill, earliest due first, among the requests that hold every earlier block.
//!
//! A chunk is a completion whose prompt ends with the chunk. vLLM finds the earlier chunks in its own
//! prefix cache. The tokens after the last full block are left to the decode engine.

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_protocol::{Block, BlockRange, Reservation, Timestamp};
use slotmap::SparseSecondaryMap;

use super::{Completion, CompletionId, Job, Outbox};
use crate::engine::{EngineEvent, PrefillId, PrefillInput, PrefillWork};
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

struct Chunk {
    number: u64,
    id: PrefillId,
    blocks: BlockRange,
    segment_count: usize,
    started_at: Timestamp,
}

pub(super) struct PrefillQueue {
    block_tokens: u32,
    chunk_blocks: u32,
    requests: SparseSecondaryMap<PrefillId, PrefillRequest>,
    /// It outlives its request, because vLLM cannot interrupt a forward pass.
    running: Option<Chunk>,
    chunk_count: u64,
}

impl PrefillQueue {
    pub fn new(config: &Config) -> Self {
        let block_tokens = config.model.block_tokens;
        Self {
            block_tokens,
            chunk_blocks: (config.worker.prefill_chunk_tokens / block_tokens).max(1),
            requests: SparseSecondaryMap::new(),
            running: None,
            chunk_count: 0,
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

    pub fn cancel_request(&mut self, id: PrefillId) {
        self.requests.remove(id);
    }

    pub fn start_chunk(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.running.is_some() {
            return;
        }
        let runnable = self.requests.iter().filter_map(|(id, request)| {
            let blocks = request.assigned.get_front(self.chunk_blocks)?;
            (blocks.start as usize == request.prefix.len()).then_some((id, request, blocks))
        });
        let Some((id, request, blocks)) =
            runnable.min_by_key(|(id, request, _)| (request.priority, *id))
        else {
            return;
        };
        self.chunk_count += 1;
        outbox.jobs.push_back(Job::Start(Completion {
            id: CompletionId::Chunk(self.chunk_count),
            reservation: request.reservation.clone(),
            stored_blocks: request.prefix.clone(),
            chunk_block_count: blocks.len() as u32,
        }));
        outbox.events.push_back(EngineEvent::ChunkStarted {
            id,
            blocks: blocks.clone(),
            started_at: now,
        });
        self.running = Some(Chunk {
            number: self.chunk_count,
            id,
            blocks,
            segment_count: request.reservation.plan.prefill.len(),
            started_at: now,
        });
    }

    pub fn finish_chunk(
        &mut self,
        now: Timestamp,
        number: u64,
        blocks: Vec<Block>,
        outbox: &mut Outbox,
    ) {
        let Some(chunk) = self.running.take_if(|chunk| chunk.number == number) else {
            return;
        };
        let mut work = PrefillWork::default();
        work.add_blocks(chunk.blocks.clone(), self.block_tokens);
        let (charged, load) = (
            work.add_split_overhead(chunk.segment_count),
            &mut outbox.load,
        );
        load.busy_time += now - chunk.started_at;
        load.prefill_tokens += work.tokens;
        load.charged_prefill.tokens += charged.tokens;
        load.charged_prefill.context_products =
            (load.charged_prefill.context_products).wrapping_add(charged.context_products);
        let (id, first_index) = (chunk.id, chunk.blocks.start);
        if let Some(request) = self.requests.get_mut(id) {
            // Some of the blocks may have arrived from elsewhere in the meantime.
            let held_count = request.prefix.len() - first_index as usize;
            request
                .prefix
                .extend(blocks.iter().skip(held_count).cloned());
            request.assigned.remove(chunk.blocks.clone());
            outbox.events.extend([
                EngineEvent::ChunkFinished {
                    id,
                    blocks: chunk.blocks,
                    tail_tokens: 0,
                },
                EngineEvent::PromptBlocks {
                    id,
                    first_index,
                    blocks,
                },
            ]);
        }
    }

    pub fn fail_chunk(&mut self, number: u64, outbox: &mut Outbox) {
        if let Some(chunk) = self.running.take_if(|chunk| chunk.number == number)
            && self.requests.remove(chunk.id).is_some()
        {
            outbox
                .events
                .push_back(EngineEvent::PrefillFailed(chunk.id));
        }
    }

    /// Stops waiting for the chunk of an engine that has failed.
    pub fn abandon_chunk(&mut self, outbox: &mut Outbox) {
        if let Some(number) = self.running.as_ref().map(|chunk| chunk.number) {
            outbox
                .jobs
                .push_back(Job::Cancel(CompletionId::Chunk(number)));
            self.fail_chunk(number, outbox);
        }
    }
}
