//! Chunked prefill, earliest due first.

use std::time::Duration;

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{AbortReason, AttemptUpdate, BlockRange, Message, QueuedPrefill, Timestamp};

use crate::job::Work;
use crate::limiter::Priority;
use crate::prefix::find_shared_blocks;
use crate::range_set::RangeSet;
use crate::task::{Attempt, Purpose, Task, TaskId};
use crate::{Engine, Output, Worker};

/// The most chunks that run without a timer. More than fit in two ticks at the default speed.
const MAX_TIMERLESS_CHUNKS: u32 = 16;

/// The compute of one prefill task.
#[derive(Default)]
pub(crate) struct PrefillWork {
    /// The tokens to compute as estimated at the reservation, until the task has its sources.
    estimated_tokens: Option<u32>,
    /// Claimed blocks whose compute time has not begun.
    uncharged: RangeSet,
    uncharged_tail_tokens: u32,
    /// Blocks whose compute time is spent. They are finished once every earlier block is held.
    charged: RangeSet,
    /// Finished blocks whose bytes an engine job is producing.
    materializing: RangeSet,
    runnable_at: Timestamp,
    computed_tokens: u32,
    /// The task's priority when it was detached from its attempt.
    detached_priority: Option<Priority>,
    pub is_finished: bool,
}

impl PrefillWork {
    /// `absent` are the blocks that the worker neither holds nor expects.
    pub fn estimate_tokens(&mut self, attempt: &Attempt, mut absent: RangeSet, block_tokens: u32) {
        for step in attempt
            .get_assignment()
            .fetches
            .iter()
            .filter(|step| !step.sources.is_empty())
        {
            absent.remove(step.blocks.clone());
        }
        if is_last_segment(attempt) {
            self.uncharged_tail_tokens = attempt.prompt.tail.len() as u32;
        }
        self.estimated_tokens =
            Some(absent.count_blocks() * block_tokens + self.uncharged_tail_tokens);
    }

    pub fn add_blocks(&mut self, now: Timestamp, blocks: &RangeSet) {
        self.uncharged.insert_all(blocks);
        self.runnable_at = now;
    }

    pub fn remove_blocks(&mut self, blocks: BlockRange) {
        self.uncharged.remove(blocks.clone());
        self.charged.remove(blocks.clone());
        self.materializing.remove(blocks);
    }

    /// Returns since when the work has waited for its first chunk.
    pub fn get_queued_time(&self) -> Option<Timestamp> {
        (self.computed_tokens == 0 && self.is_runnable()).then_some(self.runnable_at)
    }

    fn is_runnable(&self) -> bool {
        self.estimated_tokens.is_none()
            && (self.uncharged_tail_tokens > 0 || !self.uncharged.is_empty())
    }

    /// Includes the split overhead.
    pub fn get_remaining_tokens(&self, attempt: &Attempt, block_tokens: u32) -> u32 {
        let uncharged_tokens =
            self.uncharged.count_blocks() * block_tokens + self.uncharged_tail_tokens;
        add_split_overhead(
            attempt,
            self.estimated_tokens.unwrap_or(0).max(uncharged_tokens),
        )
    }
}

fn is_last_segment(attempt: &Attempt) -> bool {
    attempt
        .segment_index
        .is_some_and(|index| index + 1 == attempt.plan.prefill.len())
}

fn add_split_overhead(attempt: &Attempt, tokens: u32) -> u32 {
    if attempt.plan.prefill.len() > 1 {
        (f64::from(tokens) * SPLIT_OVERHEAD).round() as u32
    } else {
        tokens
    }
}

struct Chunk {
    task: TaskId,
    blocks: BlockRange,
    tokens: u32,
    charged_tokens: u32,
}

#[derive(Default)]
pub(crate) struct PrefillQueue {
    /// The unfinished tasks, in service order.
    pub order: Vec<(Priority, TaskId)>,
    running: Option<Chunk>,
    /// The task of the current or the last chunk.
    last_task: Option<TaskId>,
    /// False only if no task is runnable.
    pub may_have_work: bool,
}

impl PrefillQueue {
    pub fn insert_task(&mut self, task: TaskId, priority: Priority) {
        let index = self.order.partition_point(|entry| entry.0 <= priority);
        self.order.insert(index, (priority, task));
    }

    /// Returns whether the task was queued.
    pub fn remove_task(&mut self, task: TaskId) -> bool {
        let index = self.order.iter().position(|entry| entry.1 == task);
        index.map(|index| self.order.remove(index)).is_some()
    }

    pub fn reorder_task(&mut self, task: TaskId, priority: Priority) {
        if self.remove_task(task) {
            self.insert_task(task, priority);
        }
    }
}

pub(crate) fn get_prefill_parts(task: &Task) -> (&Attempt, &PrefillWork) {
    match &task.purpose {
        Purpose::Prefill(attempt, work) => (attempt, work),
        _ => unreachable!("the prefill queue holds only prefill tasks"),
    }
}

impl<E: Engine> Worker<E> {
    /// Keeps a started task going for the other workers that wait for its blocks, without its
    /// attempt. Returns false for any other task.
    pub(crate) fn detach_prefill_task(&mut self, task_id: TaskId) -> bool {
        let task = &mut self.tasks[task_id];
        let Purpose::Prefill(attempt, work) = &mut task.purpose else {
            return false;
        };
        if task.started_at.is_none() || task.missing.is_empty() {
            return false;
        }
        attempt.gateway = None;
        work.detached_priority = Some(task.priority);
        work.uncharged_tail_tokens = 0;
        task.expires_at = attempt.deadline_at;
        self.queue_task_update(task_id);
        true
    }

    pub(crate) fn update_prefill_task(&mut self, now: Timestamp, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let Purpose::Prefill(attempt, work) = &mut task.purpose else {
            return;
        };
        if work.estimated_tokens.take().is_some() {
            work.runnable_at = now;
            if is_last_segment(attempt) && attempt.gateway.is_some() && !work.is_runnable() {
                // A request computes at least one token.
                work.uncharged_tail_tokens = 1;
            }
        }
        self.prefill.may_have_work |= work.is_runnable();

        let charged_blocks = work.charged.count_blocks();
        let is_publishing_due = self
            .settings
            .is_publishing_due(charged_blocks, work.uncharged.count_blocks())
            || self.prefill.last_task != Some(task_id)
            || attempt.gateway.is_none();
        if charged_blocks > 0 && is_publishing_due {
            let mut unfinished = task.missing.clone();
            unfinished.remove_all(&work.charged);
            unfinished.remove_all(&work.materializing);
            let mut finished = work
                .charged
                .take_range(0..unfinished.get_start().unwrap_or(u32::MAX));
            work.materializing.insert_all(&finished);
            while let Some(blocks) = finished.get_front(self.settings.job_blocks) {
                finished.remove(blocks.clone());
                let byte_count = self.settings.get_byte_count(blocks.len() as u32);
                let job = Work::Compute {
                    task: task_id,
                    prompt: attempt.prompt.clone(),
                    blocks,
                };
                self.outputs.push_back(job.into_output(byte_count));
            }
        }

        let Some(gateway) = attempt.gateway else {
            self.update_detached_priority(task_id);
            return self.trim_detached_task(now, task_id);
        };
        let is_running = self
            .prefill
            .running
            .as_ref()
            .is_some_and(|chunk| chunk.task == task_id);
        if task.missing.is_empty() && !(work.is_finished || work.is_runnable() || is_running) {
            work.is_finished = true;
            task.expires_at = attempt.deadline_at;
            let message = Message::PrefillFinished {
                attempt: attempt.id,
                computed_tokens: work.computed_tokens.min(attempt.prompt_tokens),
            };
            self.reporter.record_update(AttemptUpdate::PrefillFinished {
                attempt: attempt.id,
            });
            self.prefill.remove_task(task_id);
            self.apply_retention(now, task_id);
            self.send_to_gateway(now, gateway, message);
        }
    }

    /// A detached task keeps an inherited priority only while the task that gave it waits. The
    /// rest of its blocks may be for a paused reader, and must not delay resumed requests.
    fn update_detached_priority(&mut self, task_id: TaskId) {
        let task = &self.tasks[task_id];
        let is_waiting = |other: &&Task| {
            let shared =
                (other.missing).intersect_range(find_shared_blocks(&task.chain, &other.chain));
            !shared.intersect(&task.missing).is_empty()
        };
        let related = self.acquiring.find_related(&task.chain);
        let others = related.into_iter().filter(|&id| id != task_id);
        let waiters = others.map(|id| &self.tasks[id]).filter(is_waiting);
        let priority = (waiters.map(|waiter| waiter.priority))
            .chain(get_prefill_parts(task).1.detached_priority)
            .min();
        if let Some(priority) = priority.filter(|&priority| priority > task.priority) {
            self.tasks[task_id].priority = priority;
            self.prefill.reorder_task(task_id, priority);
        }
    }

    /// Keeps only the blocks that are finished, and those up to the last that a worker awaits.
    fn trim_detached_task(&mut self, now: Timestamp, task_id: TaskId) {
        let task = &self.tasks[task_id];
        let awaited = self
            .find_awaited_blocks(&task.chain)
            .intersect(&task.missing);
        let mut unneeded = task
            .missing
            .intersect_range(awaited.get_end().unwrap_or(0)..u32::MAX);
        unneeded.remove_all(&get_prefill_parts(task).1.materializing);
        if unneeded == task.missing {
            self.remove_task(now, task_id);
        } else if !unneeded.is_empty() {
            self.abandon_blocks(task_id, &unneeded);
        }
    }

    fn find_runnable_task(&self) -> Option<TaskId> {
        let mut queued = self.prefill.order.iter().map(|entry| entry.1);
        queued.find(|&id| get_prefill_parts(&self.tasks[id]).1.is_runnable())
    }

    /// Returns the nominal times of the full chunks that follow the current one in the same task,
    /// up to the first whose end publishes blocks.
    pub(crate) fn list_timerless_chunks(&self) -> impl Iterator<Item = Duration> {
        let (mut chunk_count, mut duration) = (0, Duration::ZERO);
        if let Some(chunk) = &self.prefill.running
            && self.find_runnable_task() == Some(chunk.task)
        {
            let task = &self.tasks[chunk.task];
            let (attempt, work) = get_prefill_parts(task);
            let chunk_blocks = self.settings.chunk_blocks;
            duration = self.accelerator.estimate_prefill_time(add_split_overhead(
                attempt,
                chunk_blocks * self.settings.block_tokens,
            ));
            let lacks_earlier_blocks =
                task.missing.get_start() < work.charged.get_start().or(Some(chunk.blocks.start));
            let charged_blocks = work.charged.count_blocks() + chunk.blocks.len() as u32;
            let uncharged_blocks = work.uncharged.count_blocks();
            let full_chunk_count = work
                .uncharged
                .get_front(u32::MAX)
                .map_or(0, |range| range.len() as u32 / chunk_blocks);
            let is_timerless = |index: &u32| {
                let blocks = index * chunk_blocks;
                attempt.gateway.is_some()
                    && (lacks_earlier_blocks
                        || !self
                            .settings
                            .is_publishing_due(charged_blocks + blocks, uncharged_blocks - blocks))
            };
            chunk_count = (0..full_chunk_count.min(MAX_TIMERLESS_CHUNKS))
                .take_while(is_timerless)
                .count();
        }
        std::iter::repeat_n(duration, chunk_count)
    }

    /// Starts a chunk of the first runnable task, or aborts that task if it can no longer finish
    /// in time.
    pub(crate) fn start_prefill_chunk(&mut self, now: Timestamp) {
        let block_tokens = self.settings.block_tokens;
        let Some(task_id) = self.find_runnable_task() else {
            self.prefill.may_have_work = false;
            return;
        };
        let Purpose::Prefill(attempt, work) = &mut self.tasks[task_id].purpose else {
            return;
        };
        let remaining_time = self
            .accelerator
            .estimate_prefill_time(work.get_remaining_tokens(attempt, block_tokens));
        if attempt.gateway.is_some() && now + remaining_time > attempt.first_token_limit_at {
            return self.abort_task(now, task_id, AbortReason::TooLate);
        }

        let blocks = work
            .uncharged
            .get_front(self.settings.chunk_blocks)
            .unwrap_or_default();
        work.uncharged.remove(blocks.clone());
        let mut tokens = blocks.len() as u32 * block_tokens;
        if work.uncharged.is_empty() && (blocks.len() as u32) < self.settings.chunk_blocks {
            tokens += std::mem::take(&mut work.uncharged_tail_tokens);
        }
        if work.computed_tokens == 0 {
            self.outputs.push_back(Output::PrefillStarted(attempt.id));
        }
        work.computed_tokens += tokens;
        let charged_tokens = add_split_overhead(attempt, tokens);
        let duration = self.accelerator.estimate_prefill_time(charged_tokens);
        self.accelerator.start_work(now, work.runnable_at, duration);
        self.prefill.running = Some(Chunk {
            task: task_id,
            blocks,
            tokens,
            charged_tokens,
        });
        if let Some(preempted) = self
            .prefill
            .last_task
            .replace(task_id)
            .filter(|&id| id != task_id && self.tasks.contains_key(id))
        {
            self.queue_task_update(preempted);
        }
    }

    pub(crate) fn finish_prefill_chunk(&mut self) {
        let Some(chunk) = self.prefill.running.take() else {
            return;
        };
        self.counters.prefill_tokens += u64::from(chunk.tokens);
        self.counters.prefill_charged_tokens += u64::from(chunk.charged_tokens);
        if let Some(Task {
            missing,
            purpose: Purpose::Prefill(_, work),
            ..
        }) = self.tasks.get_mut(chunk.task)
        {
            work.charged
                .insert_all(&missing.intersect_range(chunk.blocks));
            self.queue_task_update(chunk.task);
        }
    }

    pub(crate) fn list_queued_prefills(&self, now: Timestamp) -> Vec<QueuedPrefill> {
        let describe_task = |&(priority, task_id): &(Priority, TaskId)| {
            let (attempt, work) = get_prefill_parts(&self.tasks[task_id]);
            let running = self
                .prefill
                .running
                .as_ref()
                .filter(|chunk| chunk.task == task_id);
            let running_tokens = running.map_or(0, |chunk| {
                self.accelerator
                    .estimate_remaining_tokens(now)
                    .min(chunk.charged_tokens)
            });
            QueuedPrefill {
                attempt: attempt.id,
                remaining_tokens: work.get_remaining_tokens(attempt, self.settings.block_tokens)
                    + running_tokens,
                due_after: priority.due_at - now,
            }
        };
        self.prefill.order.iter().map(describe_task).collect()
    }
}
