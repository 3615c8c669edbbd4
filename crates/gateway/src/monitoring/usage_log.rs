//! Writes usage records on a thread of its own, so that a stalled or full volume does not stop serving.
//! See `journal/usage-and-traces.md`.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Context;
use kvfleet_protocol::UsageRecord;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

use super::usage_file::{UsageDirectory, UsageFile, find_line_start};
use super::usage_sync::{SyncQueue, count_lines};

const MAX_QUEUED_RECORDS: usize = 1 << 16;
const MAX_BATCH_RECORDS: usize = 256;
/// No answer waits for a write that has taken this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(200);
/// The time between two attempts of a write that fails.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How often an idle writer checks whether a mount hides its files, or a sync has failed.
const MOUNT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a gateway that exits waits for its last records.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The sender is dropped once the kernel has the record.
type QueuedRecord = Box<(UsageRecord, oneshot::Sender<()>)>;

#[derive(Default)]
struct WriterState {
    unwritten_count: AtomicUsize,
    /// The records of a running rewrite. They have their own limit, and leave the queue's capacity to new records.
    rewriting_count: AtomicUsize,
    /// Present during a write.
    write_started_at: Mutex<Option<Instant>>,
}

fn is_volume_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}

pub(crate) struct UsageLog {
    pub gateway_name: String,
    /// `None` ends the threads.
    queue: Sender<Option<QueuedRecord>>,
    state: Arc<WriterState>,
    syncs: Arc<SyncQueue>,
    /// Disconnects after the last sync.
    thread_end: Mutex<Receiver<()>>,
    dropped_records: Counter,
}

impl UsageLog {
    /// `location` is the value of `gateway.usage_log`.
    pub fn open(
        location: &str,
        gateway_name: &str,
        dropped_records: Counter,
    ) -> anyhow::Result<Self> {
        let mut directory = (location != "-").then(|| UsageDirectory::new(location.into()));
        let file = match directory
            .as_mut()
            .map(UsageDirectory::create_file)
            .transpose()
        {
            // Unlike a wrong path, this can pass, and records wait for that.
            Err(error) if is_volume_full(&error) => None,
            result => {
                result.with_context(|| format!("cannot write to gateway.usage_log {location}"))?
            }
        };
        let (queue, records) = mpsc::channel();
        let syncs = Arc::new(SyncQueue::new(dropped_records.clone()));
        let (end_sender, thread_end) = mpsc::channel();
        let state = Arc::<WriterState>::default();
        let mut output = Output {
            directory,
            file,
            syncs: syncs.clone(),
            state: state.clone(),
        };
        let build_thread = |name: &str| std::thread::Builder::new().name(name.into());
        build_thread("usage").spawn(move || {
            output.write_records(&records);
            drop(end_sender);
        })?;
        let thread_syncs = syncs.clone();
        build_thread("usage-sync").spawn(move || thread_syncs.sync_files())?;
        Ok(Self {
            gateway_name: gateway_name.to_owned(),
            queue,
            state,
            syncs,
            thread_end: thread_end.into(),
            dropped_records,
        })
    }

    /// Queues `record` at once. The future ends when the record would outlive a kill of the process, or
    /// when the volume counts as stalled.
    pub fn append_record(&self, record: UsageRecord) -> impl Future<Output = ()> + use<> {
        let (sender, write_end) = oneshot::channel();
        if self.state.unwritten_count.load(Relaxed) < MAX_QUEUED_RECORDS {
            self.state.unwritten_count.fetch_add(1, Relaxed);
            _ = self.queue.send(Some(Box::new((record, sender))));
        } else if self.dropped_records.inc() == 0 {
            tracing::error!(
                "dropping usage records: {MAX_QUEUED_RECORDS} wait for gateway.usage_log"
            );
        }
        let started_at = (self.state.write_started_at.lock()).unwrap_or_else(Instant::now);
        async move {
            _ = tokio::time::timeout_at((started_at + STALL_THRESHOLD).into(), write_end).await
        }
    }

    /// Blocks until the queued records are written and synced, for at most [`CLOSE_TIMEOUT`].
    pub fn close(&self) {
        _ = self.queue.send(None);
        if self.thread_end.lock().recv_timeout(CLOSE_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
            let record_count = self.state.unwritten_count.load(Relaxed)
                + self.state.rewriting_count.load(Relaxed)
                + self.syncs.count_pending_records();
            self.dropped_records.inc_by(record_count as u64);
            tracing::error!(
                record_count,
                "exiting before gateway.usage_log has taken and synced every record"
            );
        }
    }
}

struct Output {
    /// `None` for standard output.
    directory: Option<UsageDirectory>,
    file: Option<Arc<UsageFile>>,
    syncs: Arc<SyncQueue>,
    state: Arc<WriterState>,
}

impl Output {
    /// Writes a part of `lines` from `offset` on, and advances that. A line that is unfinished in one file
    /// starts again in the next, and readers skip the unfinished one.
    fn write_part(&mut self, lines: &[u8], offset: &mut usize) -> io::Result<()> {
        let Some(directory) = &mut self.directory else {
            *offset += rustix::io::write(io::stdout(), &lines[*offset..])?;
            return Ok(());
        };
        // A collected file frees its space only when it is closed.
        if self.file.take_if(|file| !file.is_current()).is_some() {
            *offset = find_line_start(&lines[..*offset]);
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(directory.create_file()?),
        };
        let byte_count = file.write_bytes(&lines[*offset..])?;
        // A file that was collected during a stalled write may lack these bytes. A repeated record is harmless.
        if file.is_in_place() {
            let start = find_line_start(&lines[..*offset]);
            *offset += byte_count;
            (self.syncs).add_lines(file, &lines[start..find_line_start(&lines[..*offset])]);
        }
        Ok(())
    }

    fn write_lines(&mut self, lines: &[u8]) {
        *self.state.write_started_at.lock() = Some(Instant::now());
        let (mut offset, mut has_failed) = (0, false);
        while offset < lines.len() {
            if let Err(error) = self.write_part(lines, &mut offset) {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::error!(%error, "cannot write to gateway.usage_log; records wait in memory");
                }
                // The error may last as long as the descriptor. An empty file stays, or each attempt would add one.
                if !is_volume_full(&error) && self.file.take_if(|file| !file.is_empty()).is_some() {
                    offset = find_line_start(&lines[..offset]);
                }
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        *self.state.write_started_at.lock() = None;
    }

    /// Copies a chunk of the files that a mount hides, and returns whether there was one. It goes to the
    /// current file, because the operator may have collected the past hours.
    fn copy_hidden_lines(&mut self) -> io::Result<bool> {
        let Some(directory) = &mut self.directory else {
            return Ok(false);
        };
        // These calls can stall like a write.
        *self.state.write_started_at.lock() = Some(Instant::now());
        if directory.release_directory_if_replaced() {
            self.file = None;
        }
        let lines = directory.read_hidden_lines();
        *self.state.write_started_at.lock() = None;
        Ok(lines?.map(|lines| self.write_lines(&lines)).is_some())
    }

    /// Repeats the records of failed syncs in another file. Readers merge a record that the first file has kept.
    fn rewrite_failed_lines(&mut self) {
        if let Some(lines) = self.syncs.take_failed_lines() {
            self.file.take_if(|file| file.has_sync_failed());
            (self.state.rewriting_count).store(count_lines(&lines), Relaxed);
            self.write_lines(&lines);
            self.state.rewriting_count.store(0, Relaxed);
        }
    }

    fn write_records(&mut self, records: &Receiver<Option<QueuedRecord>>) {
        let (mut lines, mut is_open, mut has_copy_failed) = (Vec::new(), true, false);
        let mut has_close_failed = false;
        loop {
            self.rewrite_failed_lines();
            let is_copying = self.copy_hidden_lines().unwrap_or_else(|error| {
                if !std::mem::replace(&mut has_copy_failed, true) {
                    tracing::error!(%error, "cannot read a hidden file of gateway.usage_log");
                }
                false
            });
            let timeout = match (is_copying, is_open) {
                (true, _) => Duration::ZERO,
                (false, true) => MOUNT_CHECK_INTERVAL,
                (false, false) if self.syncs.try_close() => return,
                (false, false) => {
                    // The first attempt is immediate, because the volume may have returned long ago.
                    if std::mem::replace(&mut has_close_failed, true) {
                        std::thread::sleep(RETRY_INTERVAL);
                    }
                    Duration::ZERO
                }
            };
            let first = match records.recv_timeout(timeout) {
                Err(RecvTimeoutError::Timeout) => continue,
                result => result.ok().flatten(),
            };
            let queued = std::iter::once(first).chain(records.try_iter());
            let batch = Vec::from_iter(queued.take(MAX_BATCH_RECORDS));
            is_open &= batch.iter().all(Option::is_some);
            for queued in batch.iter().flatten() {
                serde_json::to_writer(&mut lines, &queued.0).expect("the fields are plain data");
                lines.push(b'\n');
            }
            self.write_lines(&lines);
            lines.clear();
            (self.state.unwritten_count).fetch_sub(batch.iter().flatten().count(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_waits_for_its_record_unless_the_write_is_stalled() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("usage");
        let log = UsageLog::open(path.to_str().unwrap(), "gateway", Counter::default()).unwrap();
        // No file can be created below a file.
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::write(&path, "").unwrap();
        let started_at = Instant::now();
        log.append_record(UsageRecord::default()).await;
        assert!(started_at.elapsed() >= STALL_THRESHOLD);

        std::fs::remove_file(&path).unwrap();
        log.close();
        let file = path.read_dir().unwrap().next().unwrap().unwrap();
        assert_eq!(
            std::fs::read_to_string(file.path())
                .unwrap()
                .lines()
                .count(),
            1
        );
    }

    #[test]
    fn a_rewrite_does_not_drop_new_records() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("usage");
        let log = UsageLog::open(path.to_str().unwrap(), "gateway", Counter::default()).unwrap();
        // The rewrite cannot end while `path` is a regular file.
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::write(&path, "").unwrap();
        (log.syncs).set_failed_lines(b"a\n".repeat(MAX_QUEUED_RECORDS));
        while log.syncs.count_pending_records() > 0 || log.state.write_started_at.lock().is_none() {
            std::thread::sleep(Duration::from_millis(10));
        }
        drop(log.append_record(UsageRecord::default()));
        assert_eq!(log.dropped_records.get(), 0);

        std::fs::remove_file(&path).unwrap();
        log.close();
    }

    #[test]
    fn a_line_that_is_unfinished_in_a_collected_file_starts_again_in_a_new_one() {
        let directory = tempfile::tempdir().unwrap();
        let list_files = || Vec::from_iter(directory.path().read_dir().unwrap().flatten());
        let mut output = Output {
            directory: Some(UsageDirectory::new(directory.path().into())),
            file: None,
            syncs: Arc::default(),
            state: Arc::default(),
        };
        let (lines, mut offset) = (b"first\nsecond\n", 0);
        output.write_part(&lines[..9], &mut offset).unwrap();
        std::fs::remove_file(list_files()[0].path()).unwrap();
        output.write_part(lines, &mut offset).unwrap();
        assert_eq!(std::fs::read(list_files()[0].path()).unwrap(), b"second\n");
    }
}
