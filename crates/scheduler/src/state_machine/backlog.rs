//! The events of streams whose snapshots are not in the index yet.

use std::collections::VecDeque;

use kvfleet_protocol::ExtentEvent;

use crate::WorkerIndex;
use crate::index::SharedIndex;

/// The most events that one call applies, which takes about 50 us at full size.
const SLICE_EVENTS: usize = 128;

#[derive(Default)]
struct WorkerQueue {
    batches: VecDeque<std::vec::IntoIter<ExtentEvent>>,
    event_count: usize,
    is_scheduled: bool,
}

/// Keeps each worker's events in order, and serves workers round-robin, so that one large
/// snapshot does not delay the others.
#[derive(Default)]
pub(super) struct EventBacklog {
    queues: Vec<WorkerQueue>,
    scheduled_workers: VecDeque<WorkerIndex>,
    event_count: usize,
}

impl EventBacklog {
    pub fn submit(&mut self, worker: WorkerIndex, events: Vec<ExtentEvent>) {
        if self.queues.len() <= worker as usize {
            self.queues
                .resize_with(worker as usize + 1, WorkerQueue::default);
        }
        let queue = &mut self.queues[worker as usize];
        queue.event_count += events.len();
        self.event_count += events.len();
        queue.batches.push_back(events.into_iter());
        if !std::mem::replace(&mut queue.is_scheduled, true) {
            self.scheduled_workers.push_back(worker);
        }
    }

    pub fn apply_slice(&mut self, index: &SharedIndex) {
        let Some(worker) = self.scheduled_workers.pop_front() else {
            return;
        };
        let queue = &mut self.queues[worker as usize];
        let mut applied_count = 0;
        while applied_count < SLICE_EVENTS
            && let Some(batch) = queue.batches.front_mut()
        {
            let count = batch.len().min(SLICE_EVENTS - applied_count);
            index
                .write()
                .apply_events(worker, &batch.as_slice()[..count]);
            batch.by_ref().take(count).for_each(drop);
            applied_count += count;
            if batch.len() == 0 {
                queue.batches.pop_front();
            }
        }
        queue.event_count -= applied_count;
        self.event_count -= applied_count;
        queue.is_scheduled = queue.event_count > 0;
        if queue.is_scheduled {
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
