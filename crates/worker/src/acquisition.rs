//! Brings a task's missing blocks into DRAM.
//!
//! Each missing block is claimed by one task, which takes it from the first source that has not
//! failed. An arriving block goes to every task and serve that waits for it, whoever claimed it.

use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, BlockRange, Chain, NodeId, PoolOrder, Retention, Tier, Timestamp,
};

use crate::limiter::Priority;
use crate::prefix::find_shared_blocks;
use crate::range_set::RangeSet;
use crate::serve::Origin;
use crate::ssd::SsdReader;
use crate::task::{Purpose, Task, TaskId};
use crate::{Engine, Worker};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// Copy orders beyond this many unfinished ones are dropped.
const MAX_COPY_TASKS: u32 = 64;

impl<E: Engine> Worker<E> {
    /// Pins the task's blocks that the store holds, and returns those that are only on SSD.
    pub(crate) fn pin_stored_blocks(&mut self, now: Timestamp, task: &mut Task) -> RangeSet {
        let mut on_ssd = RangeSet::default();
        for range in task.missing.clone().iter() {
            for location in self.store.pin(now, &task.chain, range, &mut task.pin) {
                match location.tier {
                    Tier::Dram => task.missing.remove(location.blocks),
                    Tier::Ssd => on_ssd.insert(location.blocks),
                }
            }
        }
        on_ssd
    }

    /// Returns the part of `blocks` that no task on this worker will bring into DRAM.
    pub(crate) fn find_unexpected_blocks(&self, chain: &Chain, blocks: &RangeSet) -> RangeSet {
        let mut unexpected = blocks.clone();
        for other_id in self.acquiring.find_related(chain) {
            let other = &self.tasks[other_id];
            unexpected.remove_all(
                &other
                    .missing
                    .intersect_range(find_shared_blocks(chain, &other.chain)),
            );
        }
        unexpected
    }

    /// Reserves DRAM for `block_count` blocks, and returns whether it was available.
    pub(crate) fn reserve_dram(
        &mut self,
        now: Timestamp,
        task: &mut Task,
        block_count: u32,
    ) -> bool {
        let byte_count = self.settings.get_byte_count(block_count);
        self.store
            .reserve(now, byte_count, &mut task.reserved_bytes)
            .is_ok()
    }

    pub(crate) fn insert_task(&mut self, task: Task) -> TaskId {
        self.next_expiry_at = self.next_expiry_at.min(task.expires_at);
        let task_id = self.tasks.insert(task);
        let task = &self.tasks[task_id];
        if !task.missing.is_empty() {
            self.acquiring.insert(&task.chain, task_id);
        }
        task_id
    }

    /// Frees all that the task holds. Tasks and serves that waited for it find other sources.
    pub(crate) fn remove_task(&mut self, now: Timestamp, task_id: TaskId) {
        self.close_fetches(task_id, |_| true);
        let task = self.tasks.remove(task_id).expect("the task is live");
        if !task.missing.is_empty() {
            self.acquiring.remove(task_id);
            self.ingress.cancel(now, |arrival| arrival.task == task_id);
            self.notify_waiters_of_loss(&task.chain);
        }
        match task.purpose {
            Purpose::Prefill(..) => _ = self.prefill.remove_task(task_id),
            Purpose::Decode(ref attempt, _) => self.decode.remove_task(task_id, attempt),
            Purpose::Copy(_) => self.copy_task_count -= 1,
        }
        self.store.unpin(now, task.pin);
        self.store.release(task.reserved_bytes);
        self.cancel_ssd_reads(now, SsdReader::Task(task_id), &task.ssd_reads);
    }

    /// Tells the tasks and serves of `chain` that a task no longer brings in some blocks.
    pub(crate) fn notify_waiters_of_loss(&mut self, chain: &Chain) {
        for task_id in self.acquiring.find_related(chain) {
            self.tasks[task_id].needs_sources = true;
            self.queue_task_update(task_id);
        }
        self.queue_awaiting_serve_updates(chain);
    }

    pub(crate) fn queue_task_update(&mut self, task_id: TaskId) {
        if !std::mem::replace(&mut self.tasks[task_id].is_update_queued, true) {
            self.task_updates.push_back(task_id);
        }
    }

    pub(crate) fn update_task(&mut self, now: Timestamp, task_id: TaskId) {
        let Some(task) = self.tasks.get_mut(task_id) else {
            return;
        };
        task.is_update_queued = false;
        if task.started_at.is_none() {
            return;
        }
        if std::mem::take(&mut task.needs_sources) && !self.assign_sources(now, task_id) {
            return self.abort_task(now, task_id, AbortReason::BlocksUnavailable);
        }
        self.queue_task_ssd_reads(now, task_id);
        let task = &self.tasks[task_id];
        match task.purpose {
            Purpose::Prefill(..) => self.update_prefill_task(now, task_id),
            Purpose::Decode(..) => self.update_decode_task(now, task_id),
            Purpose::Copy(_) if task.missing.is_empty() => {
                self.apply_retention(now, task_id);
                self.remove_task(now, task_id);
            }
            Purpose::Copy(_) => {}
        }
    }

    /// Gives every unclaimed missing block a source. Returns false if a decode task has a block
    /// that no source is left for.
    fn assign_sources(&mut self, now: Timestamp, task_id: TaskId) -> bool {
        let task = &self.tasks[task_id];
        let mut unassigned = task.missing.clone();
        unassigned.remove_all(&task.claimed);
        if unassigned.is_empty() {
            return true;
        }
        self.share_claims(task_id, &mut unassigned);

        for step_index in 0..self.tasks[task_id].get_fetch_steps().len() {
            let step = self.tasks[task_id].get_fetch_steps()[step_index].clone();
            let mut blocks = unassigned.take_range(step.blocks);
            for source in step.sources {
                self.claim_from_source(now, task_id, source, &mut blocks);
            }
            unassigned.insert_all(&blocks);
        }
        self.claim_from_source(now, task_id, self.settings.id, &mut unassigned);
        if unassigned.is_empty() {
            return true;
        }

        let task = &mut self.tasks[task_id];
        match &mut task.purpose {
            Purpose::Prefill(_, work) => {
                task.claimed.insert_all(&unassigned);
                work.add_blocks(now, &unassigned);
                // Only new compute is deferred. Otherwise priorities only rise, so inheritance terminates.
                self.defer_disruptive_prefill(now, task_id);
                true
            }
            Purpose::Decode(attempt, _) => {
                // The last segment's worker pins every block until the first token.
                if let Some(source) = attempt.plan.prefill.last().map(|segment| segment.worker) {
                    self.claim_from_source(now, task_id, source, &mut unassigned);
                }
                unassigned.is_empty()
            }
            Purpose::Copy(_) => {
                self.abandon_blocks(task_id, &unassigned);
                true
            }
        }
    }

    /// Stops waiting for `blocks`.
    pub(crate) fn abandon_blocks(&mut self, task_id: TaskId, blocks: &RangeSet) {
        let task = &mut self.tasks[task_id];
        blocks.iter().for_each(|range| task.remove_missing(range));
        let chain = task.chain.clone();
        self.finish_acquisition_if_complete(task_id);
        self.notify_waiters_of_loss(&chain);
    }

    /// Removes from `unassigned` the blocks that other tasks have claimed, and those of earlier
    /// reservations, whose `Start` this task's has overtaken. Those tasks inherit its priority.
    fn share_claims(&mut self, task_id: TaskId, unassigned: &mut RangeSet) {
        let task = &self.tasks[task_id];
        let (chain, priority) = (task.chain.clone(), task.priority);
        let is_activated = matches!(&task.purpose, Purpose::Decode(_, work) if work.is_activated);
        let mut is_earlier = true;
        for other_id in self.acquiring.find_related(&chain) {
            is_earlier &= other_id != task_id;
            let other = &mut self.tasks[other_id];
            // An activated sequence's blocks all exist, so it does not wait for another prefill.
            let awaits_prefill =
                matches!(&other.purpose, Purpose::Decode(_, work) if !work.is_activated);
            if other_id == task_id || (is_activated && awaits_prefill) {
                continue;
            }
            let claimed = if is_earlier && other.started_at.is_none() {
                &other.missing
            } else {
                &other.claimed
            };
            let claimed = claimed.intersect_range(find_shared_blocks(&chain, &other.chain));
            if unassigned.intersect(&claimed).is_empty() {
                continue;
            }
            if other.priority.is_background && !priority.is_background {
                // The source serves a stream at the priority that it was opened with.
                other.priority = priority;
                self.close_fetches(other_id, |_| true);
                self.queue_task_update(other_id);
            } else if priority < other.priority {
                other.priority = priority;
                other.needs_sources = true;
                self.prefill.reorder_task(other_id, priority);
                self.queue_task_update(other_id);
            }
            unassigned.remove_all(&claimed);
        }
    }

    /// Claims the part of `blocks` that `source` may deliver, and leaves the rest in `blocks`.
    fn claim_from_source(
        &mut self,
        now: Timestamp,
        task_id: TaskId,
        source: NodeId,
        blocks: &mut RangeSet,
    ) {
        if blocks.is_empty() {
            return;
        }
        let task = &mut self.tasks[task_id];
        let mut candidates = blocks.clone();
        for (_, range) in task
            .failed_sources
            .iter()
            .filter(|failure| failure.0 == source)
        {
            candidates.remove(range.clone());
        }
        if source != self.settings.id {
            task.claimed.insert_all(&candidates);
            blocks.remove_all(&candidates);
            // Bytes in flight count against DRAM. If it is full, their insertion aborts the task.
            let claimed_bytes = self.settings.get_byte_count(task.claimed.count_blocks());
            if let Some(shortfall) = claimed_bytes
                .checked_sub(task.reserved_bytes.get_byte_count())
                .filter(|&bytes| bytes > 0)
            {
                _ = self.store.reserve(now, shortfall, &mut task.reserved_bytes);
            }
            return candidates
                .iter()
                .for_each(|range| self.open_fetches(now, task_id, source, range));
        }
        for range in candidates.iter() {
            // A block in DRAM is never missing, so every location is on SSD.
            for location in self.store.locate(&task.chain, range) {
                task.claimed.insert(location.blocks.clone());
                task.ssd_reads.pending.insert(location.blocks.clone());
                blocks.remove(location.blocks);
            }
        }
    }

    /// Stores verified blocks that the task has fetched, read or computed.
    pub(crate) fn store_task_blocks(
        &mut self,
        now: Timestamp,
        task_id: TaskId,
        first_index: u32,
        blocks: &[E::Payload],
        origin: Origin,
    ) {
        let Some(task) = self.tasks.get_mut(task_id) else {
            return;
        };
        let chain = task.chain.clone();
        match self.store.insert(
            now,
            &chain,
            first_index,
            blocks,
            task.retention,
            &mut task.reserved_bytes,
        ) {
            Ok(()) => self.distribute_blocks(
                now,
                &chain,
                first_index..first_index + blocks.len() as u32,
                origin,
            ),
            Err(_) => self.abort_task(now, task_id, AbortReason::OutOfMemory),
        }
    }

    /// Pins `blocks`, which have just entered DRAM, for every task and serve that waits for them.
    pub(crate) fn distribute_blocks(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        blocks: BlockRange,
        origin: Origin,
    ) {
        for task_id in self.acquiring.find_related(chain) {
            let task = &mut self.tasks[task_id];
            let shared_end = find_shared_blocks(chain, &task.chain).end;
            let arrived = task
                .missing
                .intersect_range(blocks.start..blocks.end.min(shared_end));
            if arrived.is_empty() {
                continue;
            }
            for range in arrived.iter() {
                self.store.pin(now, chain, range.clone(), &mut task.pin);
                task.remove_missing(range);
            }
            self.finish_acquisition_if_complete(task_id);
            self.queue_task_update(task_id);
        }
        self.forward_blocks(now, chain, blocks, origin);
    }

    fn finish_acquisition_if_complete(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        if task.missing.is_empty() {
            self.store.release(std::mem::take(&mut task.reserved_bytes));
            self.acquiring.remove(task_id);
            self.close_fetches(task_id, |_| true);
        }
    }

    /// Keeps the task's blocks under its `retention`, including those that it did not insert itself.
    pub(crate) fn apply_retention(&mut self, now: Timestamp, task_id: TaskId) {
        let task = &self.tasks[task_id];
        let (blocks, home_ranges) = match &task.purpose {
            Purpose::Prefill(attempt, _) | Purpose::Decode(attempt, _) => {
                let assignment = attempt.get_assignment();
                (0..assignment.block_count, assignment.home_ranges.as_slice())
            }
            Purpose::Copy(step) => (step.blocks.clone(), [].as_slice()),
        };
        self.store.retain(now, &task.chain, blocks, task.retention);
        for range in home_ranges {
            self.store
                .retain(now, &task.chain, range.clone(), Retention::Home);
        }
    }

    pub(crate) fn handle_pool_order(&mut self, now: Timestamp, order: PoolOrder) {
        match order {
            PoolOrder::Drop {
                chain,
                blocks,
                includes_home,
            } if is_within_chain(&blocks, &chain) => {
                self.store.remove(&chain, blocks, includes_home);
            }
            PoolOrder::Copy {
                chain,
                step,
                retention,
            } if is_within_chain(&step.blocks, &chain) => {
                self.store
                    .retain(now, &chain, step.blocks.clone(), retention);
                if step.sources.is_empty()
                    || self.drain.is_some()
                    || self.copy_task_count >= MAX_COPY_TASKS
                {
                    return;
                }
                let reads_own_ssd = step.sources.contains(&self.settings.id);
                let mut task = Task::new(
                    chain,
                    step.blocks.clone(),
                    Priority::new(now, None),
                    now + COPY_TIMEOUT,
                    retention,
                    Purpose::Copy(step),
                );
                task.started_at = Some(now);
                let on_ssd = self.pin_stored_blocks(now, &mut task);
                if retention == Retention::Home && !reads_own_ssd {
                    task.missing.remove_all(&on_ssd);
                }
                let unexpected = self.find_unexpected_blocks(&task.chain, &task.missing);
                if !self.reserve_dram(now, &mut task, unexpected.count_blocks()) {
                    task.missing = RangeSet::default();
                }
                self.copy_task_count += 1;
                let task_id = self.insert_task(task);
                self.queue_task_update(task_id);
            }
            _ => tracing::warn!("ignored a pool order whose blocks are outside its chain"),
        }
    }
}

pub(crate) fn is_within_chain(blocks: &BlockRange, chain: &Chain) -> bool {
    blocks.start <= blocks.end && blocks.end as usize <= chain.len()
}
