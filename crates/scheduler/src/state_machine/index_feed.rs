//! Feeds the workers' extent events into the index, a bounded slice at a time.

use std::time::Duration;

use kvfleet_protocol::{ExtentEvent, Timestamp};

use super::backlog::EventBacklog;
use crate::WorkerIndex;
use crate::index::{BlockIndex, LiveEvents, SharedIndex};

/// The work of one garbage collection slice, which takes about 100 us.
const GARBAGE_SLICE_WORK: u32 = 16_384;
/// The least time between two garbage collection slices.
const GARBAGE_SLICE_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct IndexFeed {
    index: SharedIndex,
    /// Events of indexed streams that are not applied to `index` yet.
    live_events: Vec<LiveEvents>,
    backlog: EventBacklog,
    /// Set whenever the index retires a stream, so that `poll_timeout` needs no lock.
    has_garbage: bool,
    next_collection_at: Timestamp,
}

impl IndexFeed {
    pub fn new(stripe_blocks: u32, now: Timestamp) -> Self {
        Self {
            index: SharedIndex::new(BlockIndex::new(stripe_blocks)),
            live_events: Vec::new(),
            backlog: EventBacklog::default(),
            has_garbage: false,
            next_collection_at: now,
        }
    }

    pub fn get_index(&self) -> &SharedIndex {
        &self.index
    }

    pub fn get_backlog(&self) -> &EventBacklog {
        &self.backlog
    }

    /// Replaces the worker's entries by an empty stream, and returns that stream's number.
    pub fn start_stream(&mut self, worker: WorkerIndex) -> u64 {
        self.backlog.discard(worker);
        self.has_garbage = true;
        self.index.write().add_worker(worker)
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.backlog.discard(worker);
        self.has_garbage = true;
        self.index.write().remove_worker(worker);
    }

    /// Queues `events` behind the backlog. With `live_stream_number`, they bypass it.
    pub fn submit_events(
        &mut self,
        worker: WorkerIndex,
        live_stream_number: Option<u64>,
        events: Vec<ExtentEvent>,
    ) {
        match live_stream_number {
            _ if events.is_empty() => {}
            Some(stream_number) => self.live_events.push(LiveEvents {
                worker,
                stream_number,
                events,
            }),
            None => self.backlog.submit(worker, events),
        }
    }

    pub fn apply_live_events(&mut self) {
        self.index.apply_live_events(&mut self.live_events);
    }

    pub fn take_live_events(&mut self, destination: &mut Vec<LiveEvents>) {
        destination.append(&mut self.live_events);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.backlog.apply_slice(&self.index);
        if self.has_garbage && now >= self.next_collection_at {
            let mut index = self.index.write();
            index.collect_garbage(GARBAGE_SLICE_WORK);
            self.has_garbage = index.has_garbage();
            self.next_collection_at = now + GARBAGE_SLICE_INTERVAL;
        }
    }

    /// While the backlog has events, the timeout has passed.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        match self.backlog.get_event_count() {
            0 => self.has_garbage.then_some(self.next_collection_at),
            _ => Some(Timestamp::ZERO),
        }
    }
}
