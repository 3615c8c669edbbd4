//! The reading side of fetch streams.

use std::time::Duration;

use kvfleet_protocol::{BlockRange, FetchReply, FetchRequest, NodeId, Role, Tier, Timestamp};

use crate::range_set::RangeSet;
use crate::serve::Origin;
use crate::task::TaskId;
use crate::{Engine, FetchId, Output, Worker};

/// A source that sends nothing for this long has failed. A live one sends every 120 ms at least.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a decode task's last source, whose failure costs a new plan.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_millis(400);
/// The same for a copy between workers, whose source sends every 600 ms at least.
const BACKGROUND_SOURCE_TIMEOUT: Duration = Duration::from_millis(800);
/// One TCP stream moves a few GB/s, so a range is split into streams of at least this size.
const MIN_STREAM_BYTES: u64 = 32 << 20;
const MAX_PARALLEL_STREAMS: u64 = 8;

pub(crate) struct Fetch {
    task: TaskId,
    pub source: NodeId,
    pub unanswered: RangeSet,
    /// The source's last `Pending` value.
    pub hop_count: u32,
    last_received_at: Timestamp,
    /// The start of the interval over which the source's throughput is measured.
    measured_since: Timestamp,
    measured_blocks: u32,
}

/// Verified blocks that wait for the ingress limiter.
pub(crate) struct Arrival<P> {
    pub task: TaskId,
    first_index: u32,
    blocks: Vec<P>,
    byte_count: u64,
    tier: Tier,
}

impl<E: Engine> Worker<E> {
    pub fn handle_fetch_reply(
        &mut self,
        now: Timestamp,
        fetch_id: FetchId,
        reply: FetchReply<E::Payload>,
    ) {
        self.replay_accelerator_work(now);
        let Some(fetch) = self.fetches.get_mut(fetch_id) else {
            return;
        };
        fetch.last_received_at = now;
        let task_id = fetch.task;
        match reply {
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
            } => {
                let range = first_index..first_index.saturating_add(blocks.len() as u32);
                if !fetch.unanswered.contains_range(&range) {
                    return self.handle_fetch_closed(now, fetch_id);
                }
                fetch.unanswered.remove(range);
                fetch.measured_blocks += blocks.len() as u32;
                let byte_count = self.count_payload_bytes(&blocks);
                let arrival = Arrival {
                    task: task_id,
                    first_index,
                    blocks,
                    byte_count,
                    tier,
                };
                self.ingress.push_streamed(
                    now,
                    Timestamp::ZERO,
                    self.tasks[task_id].priority,
                    byte_count,
                    arrival,
                );
            }
            FetchReply::Missing(range) => {
                let blocks = fetch.unanswered.take_range(range);
                self.tasks[task_id].record_failure(fetch.source, &blocks);
                self.counters.failed_fetches += 1;
                self.queue_task_update(task_id);
            }
            FetchReply::Pending { hop_count } => {
                if self.settings.role == Role::Prefill && hop_count >= self.settings.max_hop_count {
                    return self.handle_fetch_closed(now, fetch_id);
                }
                if hop_count < fetch.hop_count {
                    // A worker upstream has changed its source, so the measurement restarts.
                    (fetch.measured_since, fetch.measured_blocks) = (now, 0);
                }
                if std::mem::replace(&mut fetch.hop_count, hop_count) != hop_count {
                    self.queue_awaiting_serve_updates(&self.tasks[task_id].chain.clone());
                }
            }
        }
        if self.fetches[fetch_id].unanswered.is_empty() {
            self.fetches.remove(fetch_id);
            self.tasks[task_id].fetches.retain(|id| *id != fetch_id);
        }
        self.run_pending_work(now);
    }

    /// The stream has failed, or has ended with unanswered blocks.
    pub fn handle_fetch_closed(&mut self, now: Timestamp, fetch_id: FetchId) {
        self.replay_accelerator_work(now);
        if self.fetches.contains_key(fetch_id) {
            self.fail_fetch(fetch_id);
            self.run_pending_work(now);
        }
    }

    /// Counts a block that failed its checksum, and fails the stream.
    pub fn handle_fetch_corrupted(&mut self, now: Timestamp, fetch_id: FetchId) {
        self.counters.checksum_failures += 1;
        self.handle_fetch_closed(now, fetch_id);
    }

    /// Part of a large block has arrived, so the source is not silent.
    pub fn handle_fetch_progress(&mut self, now: Timestamp, fetch_id: FetchId) {
        if let Some(fetch) = self.fetches.get_mut(fetch_id) {
            fetch.last_received_at = now;
        }
    }

    /// Returns whether the driver may leave the stream's replies in its socket until all have
    /// arrived, which saves a wake-up for each slice. It must then report progress after each tick,
    /// and read as soon as a tick passes without a new block.
    ///
    /// This holds if the worker coalesces its output, no other request waits for the blocks,
    /// and the source's throughput is not being measured.
    pub fn can_defer_reads(&self, fetch_id: FetchId) -> bool {
        let Some(fetch) = self.fetches.get(fetch_id) else {
            return false;
        };
        let task = &self.tasks[fetch.task];
        self.settings.ticks_per_flush > 0
            && (task.is_last_source(fetch.source) || task.get_attempt().is_none())
            && self.acquiring.find_related(&task.chain).len() == 1
            && (self.awaiting_serves.find_related(&task.chain).into_iter())
                .all(|serve_id| self.serves[serve_id].priority.is_background)
    }

    pub(crate) fn has_foreground_fetches(&self) -> bool {
        let mut tasks = self.acquiring.iter().map(|task_id| &self.tasks[task_id]);
        tasks.any(|task| !task.priority.is_background && !task.fetches.is_empty())
    }

    pub(crate) fn open_fetches(
        &mut self,
        now: Timestamp,
        task_id: TaskId,
        source: NodeId,
        blocks: BlockRange,
    ) {
        let block_count = blocks.end - blocks.start;
        let stream_count = (self.settings.get_byte_count(block_count) / MIN_STREAM_BYTES)
            .clamp(1, MAX_PARALLEL_STREAMS);
        let stream_blocks = block_count.div_ceil(stream_count as u32);
        let task = &mut self.tasks[task_id];
        for start in blocks.clone().step_by(stream_blocks as usize) {
            let blocks = start..blocks.end.min(start + stream_blocks);
            let fetch = self.fetches.insert(Fetch {
                task: task_id,
                source,
                unanswered: blocks.clone().into(),
                hop_count: 0,
                last_received_at: now,
                measured_since: now,
                measured_blocks: 0,
            });
            task.fetches.push(fetch);
            let request = FetchRequest {
                chain: task.chain.clone(),
                blocks,
                due_after: task.priority.get_due_after(now),
            };
            self.outputs.push_back(Output::OpenFetch {
                fetch,
                source,
                request,
            });
        }
        let chain = task.chain.clone();
        self.queue_awaiting_serve_updates(&chain);
    }

    /// Closes the task's streams for which `is_selected` holds, and releases their claims.
    pub(crate) fn close_fetches(&mut self, task_id: TaskId, is_selected: impl Fn(FetchId) -> bool) {
        let task = &mut self.tasks[task_id];
        for fetch_id in std::mem::take(&mut task.fetches) {
            if !is_selected(fetch_id) {
                task.fetches.push(fetch_id);
            } else if let Some(fetch) = self.fetches.remove(fetch_id) {
                task.release_claim(&fetch.unanswered);
                self.outputs.push_back(Output::CloseFetch(fetch_id));
            }
        }
    }

    fn fail_fetch(&mut self, fetch_id: FetchId) {
        let fetch = &self.fetches[fetch_id];
        let task_id = fetch.task;
        let task = &mut self.tasks[task_id];
        let request_id = task
            .get_attempt()
            .map(|attempt| tracing::field::display(attempt.id.request));
        tracing::debug!(request_id, source = %fetch.source, blocks = ?fetch.unanswered, "fetch failed");
        task.record_failure(fetch.source, &fetch.unanswered);
        self.counters.failed_fetches += 1;
        self.close_fetches(task_id, |id| id == fetch_id);
        self.queue_awaiting_serve_updates(&self.tasks[task_id].chain.clone());
        self.queue_task_update(task_id);
    }

    pub(crate) fn accept_arrival(&mut self, now: Timestamp, arrival: Arrival<E::Payload>) {
        self.counters.received_bytes += arrival.byte_count;
        if self
            .tasks
            .get(arrival.task)
            .is_some_and(|task| task.get_attempt().is_some())
        {
            *match arrival.tier {
                Tier::Dram => &mut self.counters.remote_dram_hit_blocks,
                Tier::Ssd => &mut self.counters.remote_ssd_hit_blocks,
            } += arrival.blocks.len() as u64;
        }
        self.store_task_blocks(
            now,
            arrival.task,
            arrival.first_index,
            &arrival.blocks,
            Origin::Forwarded,
        );
    }

    /// Fails the streams of silent and far too slow sources. `pause` is the time for which this
    /// process has not run, which does not count against them.
    pub(crate) fn check_fetches(&mut self, now: Timestamp, pause: Duration) {
        let mut failed = Vec::new();
        let queue_time = self.estimate_queue_time(usize::MAX);
        for (fetch_id, fetch) in &mut self.fetches {
            fetch.last_received_at = now.min(fetch.last_received_at + pause);
            fetch.measured_since = now.min(fetch.measured_since + pause);
            let task = &self.tasks[fetch.task];
            let is_last_source = task.is_last_source(fetch.source);
            let timeout = if is_last_source {
                LAST_SOURCE_TIMEOUT
            } else if task.priority.is_background {
                BACKGROUND_SOURCE_TIMEOUT
            } else {
                SOURCE_TIMEOUT
            };
            if now - fetch.last_received_at >= timeout {
                failed.push(fetch_id);
                continue;
            }
            if is_last_source || task.get_attempt().is_none() {
                continue;
            }
            // An overdue source gets as long as recomputation would take, queue included, and must
            // deliver a third of the blocks in that time. A worker nearer to the cause decides first,
            // and the next tick sees what one decision has added to the queue.
            if now <= task.priority.due_at {
                (fetch.measured_since, fetch.measured_blocks) = (now, 0);
                continue;
            }
            let block_count = fetch.unanswered.count_blocks() + fetch.measured_blocks;
            let tokens = block_count.saturating_mul(self.settings.block_tokens);
            let interval = self
                .accelerator
                .estimate_prefill_time(tokens)
                .max(SOURCE_TIMEOUT)
                + SOURCE_TIMEOUT.saturating_mul(fetch.hop_count)
                + queue_time;
            if now - fetch.measured_since >= interval && failed.is_empty() {
                if 3 * fetch.measured_blocks < block_count {
                    failed.push(fetch_id);
                }
                (fetch.measured_since, fetch.measured_blocks) = (now, 0);
            }
        }
        failed
            .into_iter()
            .for_each(|fetch_id| self.fail_fetch(fetch_id));
    }
}
