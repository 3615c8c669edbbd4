//! Standard error behind a bounded queue. A full volume, a closed pipe or a reader that has stopped
//! costs log lines, and never stops or delays the thread that logs.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

const MAX_QUEUED_LINES: usize = 8192;
/// How long a process that exits waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    /// Dropping the sender reports that the earlier lines are written.
    Flush(Sender<()>),
}

static QUEUE: OnceLock<SyncSender<Entry>> = OnceLock::new();
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Each write is one line, and never fails. Writes are direct until [`start_log_thread`].
pub struct LogOutput;

impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_accepted = match QUEUE.get() {
            Some(queue) => queue.try_send(Entry::Line(line.into())).is_ok(),
            None => io::stderr().write_all(line).is_ok(),
        };
        DROPPED_LINE_COUNT.fetch_add(u64::from(!is_accepted), Ordering::Relaxed);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Replaces `eprintln!`, which panics if the write fails.
pub fn write_log_line(line: impl Display) {
    let _ = LogOutput.write_all(format!("{line}\n").as_bytes());
}

pub fn start_log_thread() {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINES);
    (std::thread::Builder::new().name("log".into()))
        .spawn(|| write_entries(receiver))
        .expect("a process can start its first thread");
    QUEUE.get_or_init(|| sender);
    // The default hook would block on a full pipe, and the abort would lose the queued lines.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        write_log_line(format_args!("thread '{name}' {panic}\n{backtrace}"));
        flush_log();
    }));
}

/// Waits for the queued lines, for at most `FLUSH_TIMEOUT`.
pub fn flush_log() {
    let (sender, receiver) = mpsc::channel();
    if (QUEUE.get()).is_some_and(|queue| queue.try_send(Entry::Flush(sender)).is_ok()) {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

fn write_entries(entries: Receiver<Entry>) {
    for entry in entries {
        match entry {
            Entry::Flush(sender) => drop(sender),
            Entry::Line(line) if io::stderr().write_all(&line).is_err() => {
                DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
            }
            Entry::Line(_) => match DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed) {
                0 => {}
                line_count => tracing::warn!(line_count, "standard error did not accept log lines"),
            },
        }
    }
}
