//! Repeats alone the batches that were too slow in parallel.
//!
//! Both ends time a batch as if it had the link to itself. So on a slow link, parallel batches can
//! all fail although the link is fast enough for each.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use kvfleet_protocol::NodeId;
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;

/// A batch that still moves bytes at this age shows a slow link. A silent worker's batch does not.
const SLOW_BATCH_AGE: Duration = Duration::from_millis(500);
/// The link explains the failure of that worker's batches that start up to this much later.
const CONGESTION_WINDOW: Duration = Duration::from_secs(1);
/// Retries delay all other batches, so none starts for this long after one has failed.
const RETRY_BACKOFF: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct CongestionControl {
    /// Shared by first attempts, and exclusive for a retry.
    link: RwLock<()>,
    last_slow_progress: Mutex<HashMap<NodeId, Instant>>,
    last_failed_retry: Mutex<Option<Instant>>,
    /// The sum of the timeouts of the abandoned attempts, whose bytes may still occupy the link.
    drain_time: Mutex<Duration>,
}

impl CongestionControl {
    /// Runs `attempt` within `timeout`. If `is_bulk`, it may wait for retries and have one itself.
    pub async fn run_batch<T>(
        &self,
        worker: NodeId,
        timeout: Duration,
        is_bulk: bool,
        mut attempt: impl AsyncFnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        if !is_bulk {
            return run_with_timeout(timeout, attempt()).await;
        }
        let shared_link = self.link.read().await;
        let start = Instant::now();
        let result = {
            let mut future = pin!(attempt());
            // Before the timeout, only the batch's socket wakes this task.
            let observed_future = poll_fn(|context| {
                if (SLOW_BATCH_AGE..timeout).contains(&start.elapsed()) {
                    self.last_slow_progress
                        .lock()
                        .insert(worker, Instant::now());
                }
                future.as_mut().poll(context)
            });
            run_with_timeout(timeout, observed_future).await
        };
        drop(shared_link);
        let is_backing_off =
            || (self.last_failed_retry.lock()).is_some_and(|time| time.elapsed() < RETRY_BACKOFF);
        let is_congested = (self.last_slow_progress.lock().get(&worker))
            .is_some_and(|&time| start < time + CONGESTION_WINDOW);
        if result.is_ok() || start.elapsed() < SLOW_BATCH_AGE || !is_congested || is_backing_off() {
            return result;
        }
        *self.drain_time.lock() += timeout;
        let _exclusive_link = self.link.write().await;
        let drain_time = std::mem::take(&mut *self.drain_time.lock());
        if is_backing_off() {
            return result;
        }
        (run_with_timeout(timeout + drain_time, attempt()).await)
            .inspect_err(|_| *self.last_failed_retry.lock() = Some(Instant::now()))
    }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let create_error = |_| {
        io::Error::new(
            io::ErrorKind::TimedOut,
            format!("no answer within {timeout:?}"),
        )
    };
    (tokio::time::timeout(timeout, future).await).map_err(create_error)?
}
