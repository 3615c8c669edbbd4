//! Feeds the workers' extent events into the index, a bounded slice at a time.

use std::collections::VecDeque;

use kvfleet_protocol::{ExtentEvent, Timestamp};

use crate::WorkerIndex;
use crate::index::{BlockIndex, SharedIndex, StreamEvents};
use crate::workers::WorkerMap;

/// The most events of one slice of the backlog, which takes about 100 us.
const SLICE_EVENTS: usize = 128;
/// The work of one garbage collection slice, which takes about 100 us.
const GARBAGE_SLICE_WORK: u32 = 16_384;

pub(super) struct IndexFeed {
    index: SharedIndex,
    /// Events of indexed streams that are not applied to `index` yet.
    live_events: Vec<StreamEvents>,
    /// The events of the other streams. Snapshot credit keeps each worker's part of it short.
    backlog: VecDeque<StreamEvents>,
    /// The number of each worker's stream, and its count of events in `backlog`.
    streams: WorkerMap<(u64, usize)>,
    queued_event_count: usize,
    /// Set whenever the index retires a stream, so that `poll_timeout` needs no lock.
    has_garbage: bool,
    next_collection_at: Timestamp,
}

impl IndexFeed {
    pub fn new(stripe_blocks: u32, now: Timestamp) -> Self {
        Self {
            index: SharedIndex::new(BlockIndex::new(stripe_blocks)),
            live_events: Vec::new(),
            backlog: VecDeque::new(),
            streams: WorkerMap::default(),
            queued_event_count: 0,
            has_garbage: false,
            next_collection_at: now,
        }
    }

    pub fn get_index(&self) -> &SharedIndex {
        &self.index
    }

    pub fn get_queued_event_count(&self) -> usize {
        self.queued_event_count
    }

    pub fn count_queued_events(&self, worker: WorkerIndex) -> usize {
        self.streams.get(worker).map_or(0, |stream| stream.1)
    }

    /// Replaces the worker's entries by an empty stream.
    pub fn start_stream(&mut self, worker: WorkerIndex) {
        self.has_garbage = true;
        (self.streams).insert(worker, (self.index.write().add_worker(worker), 0));
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.streams.remove(worker);
        self.has_garbage = true;
        self.index.write().remove_worker(worker);
    }

    /// Queues `events` behind the backlog, unless their stream `is_indexed`.
    pub fn submit_events(
        &mut self,
        worker: WorkerIndex,
        is_indexed: bool,
        events: Vec<ExtentEvent>,
    ) {
        let (stream_number, queued_count) = &mut self.streams[worker];
        let create_entry = |events| StreamEvents {
            worker,
            stream_number: *stream_number,
            events,
        };
        if is_indexed {
            return (self.live_events).extend((!events.is_empty()).then(|| create_entry(events)));
        }
        *queued_count += events.len();
        self.queued_event_count += events.len();
        let mut events = events.into_iter();
        while events.len() > 0 {
            let slice = events.by_ref().take(SLICE_EVENTS).collect();
            self.backlog.push_back(create_entry(slice));
        }
    }

    /// The caller must apply them to the index, in order.
    pub fn take_live_events(&mut self) -> Vec<StreamEvents> {
        std::mem::take(&mut self.live_events)
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if let Some(slice) = self.backlog.pop_front() {
            self.queued_event_count -= slice.events.len();
            let stream = self.streams.get_mut(slice.worker);
            if let Some(stream) = stream.filter(|stream| stream.0 == slice.stream_number) {
                stream.1 -= slice.events.len();
            }
            self.index.apply_events([slice]);
        }
        if self.has_garbage && now >= self.next_collection_at {
            let mut index = self.index.write();
            index.collect_garbage(GARBAGE_SLICE_WORK);
            self.has_garbage = index.has_garbage();
            self.next_collection_at = now + crate::SLICE_INTERVAL;
        }
    }

    /// While the backlog has events, the timeout has passed.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        match self.queued_event_count {
            0 => self.has_garbage.then_some(self.next_collection_at),
            _ => Some(Timestamp::ZERO),
        }
    }
}
