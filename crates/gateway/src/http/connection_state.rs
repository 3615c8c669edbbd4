//! The state that a connection shares with its requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use prometheus_client::metrics::gauge::Gauge;

use super::socket::SocketActivity;
use crate::metrics::GaugeGuard;

/// What a request needs to know about its connection.
#[derive(Default)]
pub(super) struct ConnectionState {
    /// The connection is beyond `gateway.max_connections`.
    pub is_excess: bool,
    pub socket: Arc<SocketActivity>,
    has_request: AtomicBool,
    /// Requests that wait for their status line.
    unanswered_requests: Gauge,
}

impl ConnectionState {
    pub fn new(is_excess: bool) -> Self {
        Self {
            is_excess,
            ..Self::default()
        }
    }

    pub fn has_request(&self) -> bool {
        self.has_request.load(Ordering::Relaxed)
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.unanswered_requests.get() > 0
    }

    /// The request counts as unanswered until the result is dropped.
    pub fn count_request(&self) -> GaugeGuard {
        self.has_request.store(true, Ordering::Relaxed);
        GaugeGuard::new(&self.unanswered_requests)
    }
}
