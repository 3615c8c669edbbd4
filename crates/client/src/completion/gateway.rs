//! One gateway as the client sees it: its pooled connections and its liveness.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use http::Method;
use http_body_util::{BodyExt, Limited};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::connection::{Connection, Endpoint};
use super::response::MAX_MESSAGE_BYTES;

/// The silence timeout in probe intervals.
const SILENT_INTERVAL_COUNT: u32 = 5;
/// Shorter than a gateway's own idle timeout, so that a request does not race its close.
const MAX_IDLE_TIME: Duration = Duration::from_secs(30);

pub(super) struct Gateway {
    pub endpoint: Endpoint,
    /// Idle HTTP/1.1 connections or shared HTTP/2 ones, with the time of their last use.
    pooled_connections: Mutex<VecDeque<(Instant, Connection)>>,
    /// Held while an HTTP/2 connection opens, so that concurrent requests share it.
    connect_lock: tokio::sync::Mutex<()>,
    is_healthy: AtomicBool,
    has_received: AtomicBool,
    /// Cancelled and replaced when the gateway goes silent. Each open attempt holds a reference.
    silence: Mutex<Arc<CancellationToken>>,
}

impl Gateway {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            pooled_connections: Mutex::default(),
            connect_lock: Default::default(),
            is_healthy: AtomicBool::new(true),
            has_received: AtomicBool::new(false),
            silence: Mutex::default(),
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.is_healthy.load(Ordering::Relaxed)
    }

    /// Makes new attempts prefer other gateways until a probe succeeds.
    pub fn mark_unhealthy(&self) {
        self.is_healthy.store(false, Ordering::Relaxed);
    }

    /// Any byte from the gateway shows that it runs, however slow its probes are.
    pub fn mark_received(&self) {
        self.has_received.store(true, Ordering::Relaxed);
    }

    pub fn get_silence_token(&self) -> Arc<CancellationToken> {
        self.silence.lock().clone()
    }

    fn take_pooled_connection(&self) -> Option<Connection> {
        let mut connections = self.pooled_connections.lock();
        let index = connections
            .iter()
            .rposition(|(_, connection)| connection.is_ready())?;
        let (used_at, connection) = &mut connections[index];
        *used_at = Instant::now();
        connection
            .share_socket()
            .or_else(|| Some(connections.remove(index)?.1))
    }

    pub async fn take_connection(&self) -> anyhow::Result<Connection> {
        let _guard = match self.endpoint.is_http2 {
            true => Some(self.connect_lock.lock().await),
            false => None,
        };
        if let Some(connection) = self.take_pooled_connection() {
            return Ok(connection);
        }
        let connection = self.endpoint.open_connection().await?;
        if let Some(shared) = connection.share_socket() {
            self.pooled_connections
                .lock()
                .push_back((Instant::now(), shared));
        }
        Ok(connection)
    }

    /// `connection` has delivered its whole response.
    pub fn return_connection(&self, connection: Connection) {
        if !self.endpoint.is_http2 {
            self.pooled_connections
                .lock()
                .push_back((Instant::now(), connection));
        }
    }

    async fn probe_health(&self) -> anyhow::Result<bool> {
        let mut connection = self.take_connection().await?;
        let request = self.endpoint.start_request(Method::GET, "/health");
        let (response, _) = connection.send_request(request, Vec::new()).await?;
        let is_healthy = response.status().is_success();
        if Limited::new(response.into_body(), MAX_MESSAGE_BYTES)
            .collect()
            .await
            .is_ok()
        {
            self.return_connection(connection);
        }
        Ok(is_healthy)
    }

    /// Returns once a probe has a reply, or has failed while no attempt is open. A gateway that
    /// drains refuses connections, so a failed probe must not restart the count of its silence.
    async fn probe_until_reply(&self, interval: Duration) {
        loop {
            match self.probe_health().await {
                Ok(is_healthy) => return self.is_healthy.store(is_healthy, Ordering::Relaxed),
                Err(_) => self.mark_unhealthy(),
            }
            if Arc::strong_count(&self.silence.lock()) == 1 {
                return;
            }
            sleep(interval).await;
        }
    }

    /// Counts intervals, not elapsed time, so that a pause of this process is not taken for the
    /// gateway's.
    async fn wait_for_silence(&self, interval: Duration) {
        let mut silent_count = 0;
        self.has_received.store(false, Ordering::Relaxed);
        while silent_count < SILENT_INTERVAL_COUNT {
            sleep(interval).await;
            let has_received = self.has_received.swap(false, Ordering::Relaxed);
            silent_count = if has_received { 0 } else { silent_count + 1 };
        }
    }

    /// Probes `/health` forever. A paused or partitioned gateway keeps its sockets open, so only
    /// an unanswered probe tells it from one that holds a response until the first token.
    pub async fn monitor_health(self: Arc<Self>, silence_timeout: Duration) {
        let interval = silence_timeout / SILENT_INTERVAL_COUNT;
        loop {
            tokio::select! {
                biased;
                () = self.probe_until_reply(interval) => {}
                () = self.wait_for_silence(interval) => {
                    self.mark_unhealthy();
                    self.pooled_connections.lock().clear();
                    std::mem::take(&mut *self.silence.lock()).cancel();
                }
            }
            (self.pooled_connections.lock()).retain(|(since, connection)| {
                since.elapsed() < MAX_IDLE_TIME && !connection.is_closed()
            });
            sleep(interval).await;
        }
    }
}
