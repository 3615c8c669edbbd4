//! Chunked prefill, earliest due first.
//!
//! Compute overlaps the fetches of earlier blocks, as with layer-wise loading. A computed block is
//! finished, and published, once the worker holds every earlier block.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{BlockRange, Prompt, Timestamp};
use slotmap::SecondaryMap;

use super::job::{Outbox, Work};
use crate::engine::{EngineEvent, EngineLoad, PrefillId, PrefillInput, PrefillWork};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// The most blocks that a link is assumed to send in the compute time of one.
const MAX_LINK_SPEEDUP: u64 = 8;
/// The most bytes that wait to be published together.
const MAX_BATCH_BYTES: u64 = 4 << 20;

struct PrefillRequest {
    prompt: Arc<Prompt>,
    segment_count: usize,
    priority: Priority,
    is_detached: bool,
    missing: RangeSet,
    /// Assigned blocks whose chunk has not started.
    unstarted: RangeSet,
    /// Blocks of started and finished chunks.
    started: RangeSet,
    unstarted_tail_tokens: u32,
    is_tail_started: bool,
    /// Blocks whose compute time is spent, and that are not published.
    computed: RangeSet,
    /// Blocks that have been handed to jobs.
    published: RangeSet,
    runnable_at: Timestamp,
}

impl PrefillRequest {
    fn is_runnable(&self) -> bool {
        self.unstarted_tail_tokens > 0 || !self.unstarted.is_empty()
    }
}

struct Chunk {
    id: PrefillId,
    blocks: BlockRange,
    tail_tokens: u32,
    charged: PrefillWork,
}

pub(super) struct PrefillQueue {
    block_tokens: u32,
    chunk_blocks: u32,
    block_bytes: u64,
    block_time: Duration,
    transfer_quantum: Duration,
    /// The blocks that the link sends in `transfer_quantum`.
    batch_blocks: u32,
    /// The link sends this many blocks in the compute time of one, or more.
    link_speedup: u32,
    requests: SecondaryMap<PrefillId, PrefillRequest>,
    /// The runnable requests, in service order.
    order: Vec<(Priority, PrefillId)>,
    running: Option<Chunk>,
    /// The request of the current or the last chunk.
    last_id: Option<PrefillId>,
    computed_tokens: u64,
    charged: PrefillWork,
}

impl PrefillQueue {
    pub fn new(config: &Config) -> Self {
        let (block_tokens, block_bytes) =
            (config.model.block_tokens, config.model.get_block_bytes());
        let block_time = Duration::from_secs_f64(
            f64::from(block_tokens) / config.hardware.prefill_tokens_per_second,
        );
        Self {
            block_tokens,
            chunk_blocks: (config.worker.prefill_chunk_tokens / block_tokens).max(1),
            block_bytes,
            block_time,
            transfer_quantum: config.worker.transfer_quantum,
            batch_blocks: 0,
            link_speedup: 0,
            requests: SecondaryMap::new(),
            order: Vec::new(),
            running: None,
            last_id: None,
            computed_tokens: 0,
            charged: PrefillWork::default(),
        }
    }

    pub fn set_link_rate(&mut self, bytes_per_second: u64) {
        let count_bytes = |time: Duration| (bytes_per_second as f64 * time.as_secs_f64()) as u64;
        let batch_bytes = count_bytes(self.transfer_quantum).min(MAX_BATCH_BYTES);
        self.batch_blocks = (batch_bytes / self.block_bytes) as u32;
        self.link_speedup =
            (count_bytes(self.block_time) / self.block_bytes).min(MAX_LINK_SPEEDUP) as u32;
    }

    pub fn fill_load(&self, load: &mut EngineLoad) {
        load.prefill_tokens = self.computed_tokens;
        load.charged_prefill = self.charged;
    }

    pub fn submit_request<P>(
        &mut self,
        now: Timestamp,
        id: PrefillId,
        input: PrefillInput<'_>,
        outbox: &mut Outbox<P>,
    ) {
        let Some(entry) = self.requests.entry(id) else {
            return;
        };
        let request = entry.or_insert_with(|| PrefillRequest {
            prompt: input.reservation.prompt.clone(),
            segment_count: input.reservation.plan.prefill.len(),
            priority: input.priority,
            is_detached: false,
            missing: RangeSet::default(),
            unstarted: RangeSet::default(),
            started: RangeSet::default(),
            unstarted_tail_tokens: 0,
            is_tail_started: false,
            computed: RangeSet::default(),
            published: RangeSet::default(),
            runnable_at: now,
        });
        let previous = request.is_runnable().then_some(request.priority);
        let mut unstarted = input.assigned.clone();
        unstarted.remove_all(&request.started);
        if unstarted.count_blocks() > request.unstarted.count_blocks() {
            request.runnable_at = now;
        }
        request.unstarted = unstarted;
        if !request.is_tail_started {
            request.unstarted_tail_tokens = input.tail_tokens;
        }
        request.missing.clone_from(input.missing);
        request.computed = request.computed.intersect(input.missing);
        (request.priority, request.is_detached) = (input.priority, input.is_detached);
        let current = request.is_runnable().then_some(request.priority);
        if current != previous {
            self.order.retain(|entry| entry.1 != id);
            if let Some(priority) = current {
                let index = self.order.partition_point(|entry| entry.0 <= priority);
                self.order.insert(index, (priority, id));
            }
        }
        self.publish_blocks(id, outbox);
    }

    pub fn cancel_request(&mut self, id: PrefillId) {
        self.requests.remove(id);
        self.order.retain(|entry| entry.1 != id);
    }

    /// Publishing waits for a full batch, as long as the link can catch up before the last block.
    fn is_publishing_due(&self, computed_blocks: u32, unstarted_blocks: u32) -> bool {
        let next_blocks = computed_blocks + self.chunk_blocks;
        next_blocks > self.batch_blocks
            || next_blocks > unstarted_blocks.saturating_mul(self.link_speedup) / 2
    }

    fn publish_blocks<P>(&mut self, id: PrefillId, outbox: &mut Outbox<P>) {
        let Some(request) = self
            .requests
            .get(id)
            .filter(|request| !request.computed.is_empty())
        else {
            return;
        };
        let is_due = request.is_detached
            || self.last_id != Some(id)
            || self.is_publishing_due(
                request.computed.count_blocks(),
                request.unstarted.count_blocks(),
            );
        if !is_due {
            return;
        }
        let request = &mut self.requests[id];
        let mut unfinished = request.missing.clone();
        unfinished.remove_all(&request.computed);
        unfinished.remove_all(&request.published);
        let finished = (request.computed).take_range(0..unfinished.get_start().unwrap_or(u32::MAX));
        request.published.insert_all(&finished);
        for range in finished.iter() {
            outbox.push_block_jobs(request.priority, range, |blocks| Work::Compute {
                id: Some(id),
                prompt: request.prompt.clone(),
                blocks,
            });
        }
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        !self.order.is_empty()
    }

    #[inline]
    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Starts a chunk of the first request. `start_work` takes its work and its earliest start,
    /// and returns its start.
    pub fn start_chunk<P>(
        &mut self,
        start_work: impl FnOnce(PrefillWork, Timestamp) -> Timestamp,
        outbox: &mut Outbox<P>,
    ) {
        let id = self.order[0].1;
        let request = &mut self.requests[id];
        let blocks = (request.unstarted.get_front(self.chunk_blocks)).unwrap_or_default();
        request.unstarted.remove(blocks.clone());
        request.started.insert(blocks.clone());
        let mut tail_tokens = 0;
        if request.unstarted.is_empty() && (blocks.len() as u32) < self.chunk_blocks {
            tail_tokens = std::mem::take(&mut request.unstarted_tail_tokens);
            request.is_tail_started = true;
        }
        if !request.is_runnable() {
            self.order.remove(0);
        }
        let mut work = PrefillWork::default();
        work.add_blocks(blocks.clone(), self.block_tokens);
        work.add_tokens(
            request.prompt.get_block_count() * self.block_tokens,
            tail_tokens,
        );
        let charged = work.add_split_overhead(request.segment_count);
        let started_at = start_work(charged, request.runnable_at);
        (outbox.events).push_back(EngineEvent::ChunkStarted {
            id,
            blocks: blocks.clone(),
            started_at,
        });
        self.running = Some(Chunk {
            id,
            blocks,
            tail_tokens,
            charged,
        });
        if let Some(preempted) = self.last_id.replace(id).filter(|&last| last != id) {
            self.publish_blocks(preempted, outbox);
        }
    }

    pub fn finish_chunk<P>(&mut self, outbox: &mut Outbox<P>) {
        let Some(Chunk {
            id,
            blocks,
            tail_tokens,
            charged,
        }) = self.running.take()
        else {
            return;
        };
        self.computed_tokens += u64::from(blocks.len() as u32 * self.block_tokens + tail_tokens);
        self.charged.tokens += charged.tokens;
        self.charged.context_products =
            (self.charged.context_products).wrapping_add(charged.context_products);
        if let Some(request) = self.requests.get_mut(id) {
            (request.computed).insert_all(&request.missing.intersect_range(blocks.clone()));
            outbox.events.push_back(EngineEvent::ChunkFinished {
                id,
                blocks,
                tail_tokens,
            });
            self.publish_blocks(id, outbox);
        }
    }

    /// Returns the work of the full chunks that follow the current one in the same request, up to
    /// the first whose end publishes blocks.
    pub fn list_timerless_chunks(&self) -> impl Iterator<Item = PrefillWork> {
        let continued = (self.running.as_ref())
            .filter(|chunk| self.order.first().is_some_and(|first| first.1 == chunk.id))
            .map(|chunk| (chunk, &self.requests[chunk.id]))
            .filter(|(_, request)| !request.is_detached);
        continued.into_iter().flat_map(move |(chunk, request)| {
            let lacks_earlier_blocks = request.missing.get_start()
                < request.computed.get_start().or(Some(chunk.blocks.start));
            let computed_blocks = request.computed.count_blocks() + chunk.blocks.len() as u32;
            let unstarted_blocks = request.unstarted.count_blocks();
            let next = request.unstarted.get_front(u32::MAX).unwrap_or_default();
            (0..next.len() as u32 / self.chunk_blocks)
                .map(|index| index * self.chunk_blocks)
                .take_while(move |offset| {
                    lacks_earlier_blocks
                        || !self
                            .is_publishing_due(computed_blocks + offset, unstarted_blocks - offset)
                })
                .map(move |offset| {
                    let (mut work, start) = (PrefillWork::default(), next.start + offset);
                    work.add_blocks(start..start + self.chunk_blocks, self.block_tokens);
                    work.add_split_overhead(request.segment_count)
                })
        })
    }
}
