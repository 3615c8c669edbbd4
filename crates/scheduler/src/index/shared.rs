//! The index behind a lock, so that one thread can apply events while others read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use kvfleet_protocol::ExtentEvent;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;

use super::BlockIndex;
use crate::WorkerIndex;
use crate::prefetch::PrefetchStage;

/// Holds the write lock for about 4 us.
const EVENTS_PER_LOCK: usize = 8;
/// About 100 us. A longer wait means that the holder is not running.
const MAX_SPIN_COUNT: u32 = 4000;

/// Consecutive events of one worker.
pub(crate) struct StreamEvents {
    pub worker: WorkerIndex,
    /// From [`BlockIndex::add_worker`]. The events are ignored if that stream has ended.
    pub stream_number: u64,
    pub events: Vec<ExtentEvent>,
}

/// Clones share the index.
///
/// Threads hold the lock for less time than a wake-up takes, so they spin before they block.
#[derive(Clone)]
pub(crate) struct SharedIndex(Arc<IndexLock>);

struct IndexLock {
    index: RwLock<BlockIndex>,
    /// Readers yield to these, because a burst of decisions leaves no gap.
    spinning_writer_count: AtomicU32,
}

fn spin_until_some<T>(poll: impl Fn() -> Option<T>) -> Option<T> {
    (0..MAX_SPIN_COUNT).find_map(|_| {
        poll().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

impl SharedIndex {
    pub fn new(index: BlockIndex) -> Self {
        Self(Arc::new(IndexLock {
            index: RwLock::new(index),
            spinning_writer_count: AtomicU32::new(0),
        }))
    }

    /// A thread must not hold two guards at once.
    pub fn read(&self) -> RwLockReadGuard<'_, BlockIndex> {
        let try_read = || match self.0.spinning_writer_count.load(Ordering::Relaxed) {
            0 => self.0.index.try_read(),
            _ => None,
        };
        spin_until_some(try_read).unwrap_or_else(|| self.0.index.read())
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, BlockIndex> {
        self.0.spinning_writer_count.fetch_add(1, Ordering::Relaxed);
        let guard = spin_until_some(|| self.0.index.try_write());
        self.0.spinning_writer_count.fetch_sub(1, Ordering::Relaxed);
        guard.unwrap_or_else(|| self.0.index.write())
    }

    /// Applies `reports` in order. The cache misses are taken under the read lock.
    pub fn apply_events(&self, reports: impl IntoIterator<Item = StreamEvents>) {
        let mut events = reports.into_iter().flat_map(|report| {
            let stream = (report.worker, report.stream_number);
            report.events.into_iter().map(move |event| (stream, event))
        });
        let mut batch = SmallVec::<[_; EVENTS_PER_LOCK]>::new();
        loop {
            batch.extend(events.by_ref().take(EVENTS_PER_LOCK));
            if batch.is_empty() {
                break;
            }
            let index = self.read();
            for stage in PrefetchStage::ALL {
                (batch.iter()).for_each(|(_, event)| index.prefetch_event(stage, event));
            }
            drop(index);
            let mut index = self.write();
            for ((worker, stream_number), event) in batch.drain(..) {
                if index.get_stream_number(worker) == Some(stream_number) {
                    index.apply_event(worker, event);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::Tier;

    use super::*;

    fn create_report(stream_number: u64, heads: std::ops::Range<u64>) -> StreamEvents {
        let create_event = |head| ExtentEvent::Stored {
            tier: Tier::Dram,
            head,
            root: head as u32,
            first_index: 0,
            offset: 0,
            fingerprints: vec![head as u32],
            is_home: true,
            has_lifetime: false,
        };
        StreamEvents {
            worker: 0,
            stream_number,
            events: heads.map(create_event).collect(),
        }
    }

    #[test]
    fn events_of_an_ended_stream_are_ignored_while_another_thread_reads() {
        let index = SharedIndex::new(BlockIndex::default());
        let [ended, current] = [(); 2].map(|()| index.write().add_worker(0));
        let reports = vec![
            create_report(ended, 0..50),
            create_report(current, 50..5000),
        ];
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| index.apply_events(reports));
            while !writer.is_finished() {
                let size = index.read().get_size();
                assert_eq!(size.block_count, size.run_count);
            }
        });
        assert_eq!(index.read().get_size().block_count, 4950);
    }
}
