//! Writes usage records on a thread of its own, so that a slow or full volume delays no request.
//! See `journal/usage-and-traces.md`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use anyhow::Context;
use kvfleet_protocol::UsageRecord;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

const MAX_QUEUED_RECORDS: usize = 1 << 16;
const MAX_BATCH_RECORDS: usize = 256;
/// The time between two `fsync` calls, and between two attempts of a write that fails.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// How long a gateway that exits waits for its last records.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct UsageLog {
    pub gateway_name: String,
    /// `None` ends the thread.
    queue: SyncSender<Option<Box<UsageRecord>>>,
    /// Disconnects when the thread ends.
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
        let mut output = Output {
            directory: (location != "-").then(|| location.into()),
            process_id: rand::random(),
            file: None,
        };
        (output.open_current_file())
            .with_context(|| format!("cannot write to gateway.usage_log {location}"))?;
        let (queue, records) = mpsc::sync_channel(MAX_QUEUED_RECORDS);
        let (end_sender, thread_end) = mpsc::channel();
        std::thread::Builder::new()
            .name("usage".into())
            .spawn(move || {
                output.write_records(&records);
                drop(end_sender);
            })?;
        Ok(Self {
            gateway_name: gateway_name.to_owned(),
            queue,
            thread_end: thread_end.into(),
            dropped_records,
        })
    }

    pub fn append_record(&self, record: UsageRecord) {
        if self.queue.try_send(Some(record.into())).is_err() && self.dropped_records.inc() == 0 {
            tracing::error!(
                "dropping usage records: {MAX_QUEUED_RECORDS} wait for gateway.usage_log"
            );
        }
    }

    /// Blocks until the queued records are written, for at most [`CLOSE_TIMEOUT`].
    pub fn close(&self) {
        _ = self.queue.try_send(None);
        if self.thread_end.lock().recv_timeout(CLOSE_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
            tracing::error!("exiting before gateway.usage_log has taken every record");
        }
    }
}

struct Output {
    /// `None` for standard output.
    directory: Option<PathBuf>,
    /// Random, so that no process appends to a line that a killed one has left unfinished.
    process_id: u64,
    file: Option<(PathBuf, File)>,
}

impl Output {
    fn open_current_file(&mut self) -> io::Result<()> {
        let Some(directory) = &self.directory else {
            return Ok(());
        };
        let hour = jiff::Timestamp::now().strftime("%Y-%m-%dT%H");
        let path = directory.join(format!("{hour}-{:016x}.jsonl", self.process_id));
        if self
            .file
            .as_ref()
            .is_none_or(|(old_path, _)| *old_path != path)
        {
            self.sync_file();
            fs::create_dir_all(directory)?;
            let file = File::options().create(true).append(true).open(&path)?;
            File::open(directory)?.sync_all()?;
            self.file = Some((path, file));
        }
        Ok(())
    }

    fn sync_file(&self) {
        if let Some(Err(error)) = self.file.as_ref().map(|(_, file)| file.sync_data()) {
            tracing::error!(%error, "cannot sync gateway.usage_log");
        }
    }

    fn write_part(&mut self, bytes: &[u8], is_first_part: bool) -> io::Result<usize> {
        if is_first_part {
            self.open_current_file()?;
        }
        match &mut self.file {
            Some((_, file)) => file.write(bytes),
            None => Ok(rustix::io::write(io::stdout(), bytes)?),
        }
    }

    /// After an error it continues at the first unwritten byte, so that no line is torn or repeated.
    fn write_lines(&mut self, lines: &[u8]) {
        let (mut offset, mut has_failed) = (0, false);
        while offset < lines.len() {
            match self.write_part(&lines[offset..], offset == 0) {
                Ok(byte_count) => offset += byte_count,
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::error!(%error, "cannot write to gateway.usage_log; records wait in memory");
                    }
                    std::thread::sleep(SYNC_INTERVAL);
                }
            }
        }
    }

    fn write_records(&mut self, records: &Receiver<Option<Box<UsageRecord>>>) {
        let (mut lines, mut is_open) = (Vec::new(), true);
        let mut sync_at: Option<Instant> = None;
        while is_open {
            let timeout = sync_at.map_or(Duration::MAX, |at| at - Instant::now());
            let first = match records.recv_timeout(timeout) {
                Err(RecvTimeoutError::Timeout) => None,
                result => Some(result.unwrap_or(None)),
            };
            for record in first
                .into_iter()
                .chain(records.try_iter())
                .take(MAX_BATCH_RECORDS)
            {
                let Some(record) = record else {
                    is_open = false;
                    break;
                };
                serde_json::to_writer(&mut lines, &record).expect("the fields are plain data");
                lines.push(b'\n');
                sync_at.get_or_insert_with(|| Instant::now() + SYNC_INTERVAL);
            }
            self.write_lines(&lines);
            lines.clear();
            if sync_at
                .take_if(|at| !is_open || *at <= Instant::now())
                .is_some()
            {
                self.sync_file();
            }
        }
    }
}
