//! Saves the deletion log on a thread of its own, so that no decision waits for the disk.

use std::sync::mpsc;
use std::time::Duration;

use kvfleet_protocol::Clock;
use kvfleet_store::LogWrite;

use super::inspector::{Inspection, Inspector};
use crate::Scheduler;
use crate::deletion::{LogDirectory, SchedulerMetadata};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A stop whose last write takes longer is equivalent to a crash.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// Unbounded, but the state machine has one write outstanding at most.
pub(super) type LogWriter = mpsc::Sender<LogWrite<SchedulerMetadata>>;

/// The thread ends with the decision loop.
pub(super) fn spawn_log_writer(
    mut directory: LogDirectory,
    inspector: Inspector,
) -> std::io::Result<LogWriter> {
    let (writer, writes) = mpsc::channel();
    let inspections = inspector.inspections;
    let save_writes = move || {
        for write in writes {
            while let Err(error) = directory.save_write(&write) {
                tracing::error!(%error, "cannot save the deletion log");
                std::thread::sleep(RETRY_DELAY);
                if inspections.is_closed() {
                    return;
                }
            }
            _ = inspections.blocking_send(Box::new(|scheduler, now| {
                scheduler.get_deletions_mut().finish_write(now);
            }));
        }
    };
    (std::thread::Builder::new().name("log".to_owned())).spawn(save_writes)?;
    Ok(writer)
}

/// Saves the outstanding write, and then the final one.
pub(super) async fn close_log(
    writer: LogWriter,
    scheduler: &mut Scheduler,
    inspections: &mut tokio::sync::mpsc::Receiver<Inspection>,
    clock: Clock,
) {
    let mut wait_for_write = async |scheduler: &mut Scheduler| {
        while scheduler.get_deletions().is_writing()
            && let Some(inspect) = inspections.recv().await
        {
            inspect(scheduler, clock.now());
        }
    };
    let save_writes = async {
        wait_for_write(scheduler).await;
        if let Some(write) = scheduler.get_deletions_mut().take_final_write() {
            _ = writer.send(write);
            wait_for_write(scheduler).await;
        }
    };
    _ = tokio::time::timeout(CLOSE_TIMEOUT, save_writes).await;
}
