//! Syncs usage files on a thread of its own, so that a slow sync delays no write, and keeps the written
//! records until then, so that those of a failed sync can be written again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;

use super::usage_file::UsageFile;

/// The longest time from a write to the start of its sync, unless an earlier sync still runs.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Further records are still written, and count as dropped only if their sync fails.
const MAX_RETAINED_RECORDS: usize = 1 << 16;
/// Each rewrite leaves a file, so the delay doubles up to this while no sync succeeds.
const MAX_REWRITE_DELAY: Duration = Duration::from_secs(60);

pub(super) fn count_lines(lines: &[u8]) -> usize {
    memchr::memchr_iter(b'\n', lines).count()
}

/// The records of one file that one sync covers.
struct SyncBatch {
    file: Arc<UsageFile>,
    retained_lines: Vec<u8>,
    unretained_count: usize,
}

#[derive(Default)]
struct SyncState {
    batches: Vec<SyncBatch>,
    /// The records of `batches` and of the running sync.
    unsynced_count: usize,
    /// The lines of `batches`, of the running sync and of `failed_lines`.
    retained_count: usize,
    failed_lines: Vec<u8>,
    /// Present while `failed_lines` is not empty.
    rewrite_at: Option<Instant>,
    rewrite_delay: Duration,
    /// Ends the delays of syncs and rewrites.
    is_closing: bool,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct SyncQueue {
    state: Mutex<SyncState>,
    state_change: Condvar,
    dropped_records: Counter,
}

impl SyncQueue {
    pub fn new(dropped_records: Counter) -> Self {
        Self {
            dropped_records,
            ..Self::default()
        }
    }

    /// `lines` are complete, and have been written to `file`.
    pub fn add_lines(&self, file: &Arc<UsageFile>, lines: &[u8]) {
        let record_count = count_lines(lines);
        let state = &mut *self.state.lock();
        if !(state.batches.last()).is_some_and(|batch| Arc::ptr_eq(&batch.file, file)) {
            state.batches.push(SyncBatch {
                file: file.clone(),
                retained_lines: Vec::new(),
                unretained_count: 0,
            });
            self.state_change.notify_all();
        }
        let batch = state.batches.last_mut().expect("`file` has a batch");
        state.unsynced_count += record_count;
        let retained_count = record_count.min(MAX_RETAINED_RECORDS - state.retained_count);
        let last_newline = memchr::memchr_iter(b'\n', lines)
            .take(retained_count)
            .last();
        (batch.retained_lines).extend(&lines[..last_newline.map_or(0, |index| index + 1)]);
        batch.unretained_count += record_count - retained_count;
        state.retained_count += retained_count;
    }

    /// Returns the lines of failed syncs once their rewrite is due.
    pub fn take_failed_lines(&self) -> Option<Vec<u8>> {
        let state = &mut *self.state.lock();
        (state.rewrite_at).take_if(|time| state.is_closing || *time <= Instant::now())?;
        state.retained_count -= count_lines(&state.failed_lines);
        Some(std::mem::take(&mut state.failed_lines))
    }

    /// Returns the number of written records that are not known to be durable.
    pub fn count_pending_records(&self) -> usize {
        let state = self.state.lock();
        state.unsynced_count + count_lines(&state.failed_lines)
    }

    /// Waits for the sync of every record. Returns false if some need a rewrite, and otherwise ends [`Self::sync_files`].
    pub fn try_close(&self) -> bool {
        let mut state = self.state.lock();
        state.is_closing = true;
        self.state_change.notify_all();
        (self.state_change).wait_while(&mut state, |state| state.unsynced_count > 0);
        state.is_closed = state.failed_lines.is_empty();
        self.state_change.notify_all();
        state.is_closed
    }

    pub fn sync_files(&self) {
        loop {
            let mut state = self.state.lock();
            (self.state_change).wait_while(&mut state, |state| {
                state.batches.is_empty() && !state.is_closed
            });
            if state.is_closed {
                return;
            }
            (self.state_change).wait_while_for(
                &mut state,
                |state| !state.is_closing,
                SYNC_INTERVAL,
            );
            let batches = std::mem::take(&mut state.batches);
            drop(state);
            for batch in batches {
                self.sync_batch(&batch);
            }
        }
    }

    fn sync_batch(&self, batch: &SyncBatch) {
        let has_succeeded = batch.file.sync_file();
        self.finish_batch(batch, has_succeeded && !batch.file.has_sync_failed());
        // The volume has recovered, and only the rewrite makes the writer replace a failed file.
        if has_succeeded && let Some(rewrite_at) = &mut self.state.lock().rewrite_at {
            *rewrite_at = Instant::now();
        }
    }

    fn finish_batch(&self, batch: &SyncBatch, is_synced: bool) {
        let retained_count = count_lines(&batch.retained_lines);
        let state = &mut *self.state.lock();
        state.unsynced_count -= retained_count + batch.unretained_count;
        if is_synced {
            state.retained_count -= retained_count;
            state.rewrite_delay = Duration::ZERO;
        } else {
            self.dropped_records.inc_by(batch.unretained_count as u64);
            state.failed_lines.extend(&batch.retained_lines);
            if retained_count > 0 && state.rewrite_at.is_none() {
                state.rewrite_at = Some(Instant::now() + state.rewrite_delay);
                state.rewrite_delay =
                    (2 * state.rewrite_delay).clamp(SYNC_INTERVAL, MAX_REWRITE_DELAY);
            }
        }
        self.state_change.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::super::usage_file::UsageDirectory;
    use super::*;

    impl SyncQueue {
        /// The rewrite of `lines` is due immediately.
        pub fn set_failed_lines(&self, lines: Vec<u8>) {
            let mut state = self.state.lock();
            state.retained_count += count_lines(&lines);
            state.failed_lines = lines;
            state.rewrite_at = Some(Instant::now());
        }
    }

    #[test]
    fn a_successful_sync_ends_the_rewrite_delay() {
        let directory = tempfile::tempdir().unwrap();
        let file = UsageDirectory::new(directory.path().into())
            .create_file()
            .unwrap();
        file.set_sync_failed();
        let queue = SyncQueue::default();
        queue.set_failed_lines(b"a\n".into());
        queue.state.lock().rewrite_at = Some(Instant::now() + Duration::from_secs(3600));
        queue.add_lines(&file, b"b\n");
        let batch = queue.state.lock().batches.pop().unwrap();
        queue.sync_batch(&batch);
        assert!(file.has_sync_failed());
        assert_eq!(queue.take_failed_lines().unwrap(), b"a\nb\n");
    }

    #[test]
    fn records_beyond_the_limit_are_not_retained_and_count_as_dropped_only_after_a_failed_sync() {
        let directory = tempfile::tempdir().unwrap();
        let file = UsageDirectory::new(directory.path().into())
            .create_file()
            .unwrap();
        let queue = SyncQueue::default();
        for (is_synced, dropped_count) in [(true, 0), (false, 5)] {
            queue.add_lines(&file, &b"a\n".repeat(MAX_RETAINED_RECORDS + 2));
            queue.add_lines(&file, &b"b\n".repeat(3));
            assert_eq!(queue.count_pending_records(), MAX_RETAINED_RECORDS + 5);
            let batch = queue.state.lock().batches.pop().unwrap();
            queue.finish_batch(&batch, is_synced);
            assert_eq!(queue.dropped_records.get(), dropped_count);
            let expected = (!is_synced).then(|| b"a\n".repeat(MAX_RETAINED_RECORDS));
            assert!(queue.take_failed_lines() == expected);
            assert_eq!(queue.count_pending_records(), 0);
            assert_eq!(queue.state.lock().retained_count, 0);
        }
    }
}
