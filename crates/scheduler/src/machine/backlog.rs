//! Extent events that wait to be applied to the index.

use std::collections::VecDeque;

use kvfleet_protocol::ExtentEvent;

use crate::WorkerIndex;
use crate::index::BlockIndex;

/// The most events that one call applies, which takes about 50 us at full size.
const SLICE_EVENTS: usize = 128;

#[derive(Default)]
struct WorkerQueue {
    batches: VecDeque<std::vec::IntoIter<ExtentEvent>>,
    event_count: usize,
    is_scheduled: bool,
}

/// Keeps each worker's events in order, and serves workers round-robin, so that one worker's
/// snapshot does not delay the live events of the others.
#[derive(Default)]
pub(super) struct EventBacklog {
    queues: Vec<WorkerQueue>,
    scheduled_workers: VecDeque<WorkerIndex>,
    event_count: usize,
}

impl EventBacklog {
    /// Applies one slice of the worker's events at once, and queues the rest.
    pub fn submit(
        &mut self,
        worker: WorkerIndex,
        events: Vec<ExtentEvent>,
        index: &mut BlockIndex,
    ) {
        if events.is_empty() {
            return;
        }
        if self.queues.len() <= worker as usize {
            self.queues
                .resize_with(worker as usize + 1, WorkerQueue::default);
        }
        let queue = &mut self.queues[worker as usize];
        queue.event_count += events.len();
        self.event_count += events.len();
        queue.batches.push_back(events.into_iter());
        self.apply_worker_slice(worker, index);
    }

    pub fn apply_slice(&mut self, index: &mut BlockIndex) {
        if let Some(worker) = self.scheduled_workers.pop_front() {
            self.queues[worker as usize].is_scheduled = false;
            self.apply_worker_slice(worker, index);
        }
    }

    fn apply_worker_slice(&mut self, worker: WorkerIndex, index: &mut BlockIndex) {
        let queue = &mut self.queues[worker as usize];
        let mut applied_count = 0;
        while applied_count < SLICE_EVENTS
            && let Some(batch) = queue.batches.front_mut()
        {
            for event in batch.by_ref().take(SLICE_EVENTS - applied_count) {
                index.apply_event(worker, &event);
                applied_count += 1;
            }
            if batch.len() == 0 {
                queue.batches.pop_front();
            }
        }
        queue.event_count -= applied_count;
        self.event_count -= applied_count;
        if queue.event_count > 0 && !queue.is_scheduled {
            queue.is_scheduled = true;
            self.scheduled_workers.push_back(worker);
        }
    }

    pub fn discard(&mut self, worker: WorkerIndex) {
        if let Some(queue) = self.queues.get_mut(worker as usize) {
            self.event_count -= std::mem::take(&mut queue.event_count);
            queue.batches.clear();
        }
    }

    pub fn get_event_count(&self) -> usize {
        self.event_count
    }

    pub fn get_worker_event_count(&self, worker: WorkerIndex) -> usize {
        self.queues
            .get(worker as usize)
            .map_or(0, |queue| queue.event_count)
    }
}
