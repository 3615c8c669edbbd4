//! Repeats alone the batches that were too slow in parallel.
//!
//! Both ends time a batch as if it had the link to itself. So on a slow link, parallel batches can
//! all fail although the link is fast enough for each.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use kvfleet_protocol::NodeId;
use kvfleet_transport::{Connector, HandshakeRequest};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;

/// A batch that still moves bytes at this age shows a slow link. A silent worker's batch does not.
const SLOW_BATCH_AGE: Duration = Duration::from_millis(500);
/// The link explains the failure of that worker's batches that start up to this much later.
const CONGESTION_WINDOW: Duration = Duration::from_secs(1);
/// Retries delay the other batches of slow workers, so none starts for this long after one has failed.
const RETRY_BACKOFF: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct CongestionControl {
    connector: Connector,
    handshake: HandshakeRequest,
    probe_timeout: Duration,
    /// Shared by first attempts, and exclusive for a retry.
    link: RwLock<()>,
    /// When each worker last moved bytes of a slow batch, or answered a probe.
    last_slow_progress: Mutex<HashMap<NodeId, Instant>>,
    last_failed_retry: Mutex<Option<Instant>>,
    /// The sum of the timeouts of the abandoned attempts, whose bytes may still occupy the link.
    drain_time: Mutex<Duration>,
}

impl CongestionControl {
    pub fn new(connector: Connector, handshake: HandshakeRequest, probe_timeout: Duration) -> Self {
        Self {
            connector,
            handshake,
            probe_timeout,
            link: RwLock::default(),
            last_slow_progress: Mutex::default(),
            last_failed_retry: Mutex::default(),
            drain_time: Mutex::default(),
        }
    }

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
        let shared_link = match self.has_recent_progress(worker, CONGESTION_WINDOW) {
            true => Some(self.link.read().await),
            // Nothing shows that this worker's batches use the slow link.
            false => self.link.try_read().ok(),
        };
        let start = Instant::now();
        let result = {
            let mut future = pin!(attempt());
            // Before the timeout, only the batch's socket wakes this task.
            let observed_future = poll_fn(|context| {
                if (SLOW_BATCH_AGE..timeout).contains(&start.elapsed()) {
                    self.record_progress(worker);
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
        if !self.probe_worker(worker).await {
            return result;
        }
        let retry = async {
            *self.drain_time.lock() += timeout;
            let _exclusive_link = self.link.write().await;
            let drain_time = std::mem::take(&mut *self.drain_time.lock());
            if is_backing_off() {
                return None;
            }
            let result = run_with_timeout(timeout + drain_time, attempt()).await;
            Some(result.inspect_err(|_| *self.last_failed_retry.lock() = Some(Instant::now())))
        };
        // A retry may move no bytes while the link drains, so only probes show that its worker runs.
        let probes = async {
            tokio::time::sleep(PROBE_INTERVAL).await;
            while self.has_recent_progress(worker, PROBE_INTERVAL)
                || self.probe_worker(worker).await
            {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        };
        match select(pin!(retry), pin!(probes)).await {
            Either::Left((Some(retry_result), _)) => retry_result,
            _ => result,
        }
    }

    /// Returns whether `worker` answers a handshake, or makes other progress meanwhile. The answer
    /// to a request would wait for the worker's queued replies.
    async fn probe_worker(&self, worker: NodeId) -> bool {
        let probe = async {
            let mut connection =
                (self.connector.connect(worker.to_address(), &self.handshake)).await?;
            connection.read_handshake_response().await
        };
        if run_with_timeout(self.probe_timeout, probe).await.is_ok() {
            self.record_progress(worker);
        }
        self.has_recent_progress(worker, self.probe_timeout)
    }

    fn record_progress(&self, worker: NodeId) {
        (self.last_slow_progress.lock()).insert(worker, Instant::now());
    }

    fn has_recent_progress(&self, worker: NodeId, max_age: Duration) -> bool {
        (self.last_slow_progress.lock().get(&worker)).is_some_and(|time| time.elapsed() < max_age)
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
