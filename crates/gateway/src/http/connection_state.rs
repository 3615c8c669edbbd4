//! The state that a connection shares with its requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::socket::SocketActivity;
use crate::monitoring::{CountGuard, GuardCount};

pub(super) struct ConnectionState {
    pub socket: Arc<SocketActivity>,
    /// Once cancelled, the connection finishes its requests and closes.
    pub closing: CancellationToken,
    /// One for each of `gateway.max_connections`.
    permits: Arc<Semaphore>,
    permit: OnceLock<OwnedSemaphorePermit>,
    has_request: AtomicBool,
    /// Requests that wait for their status line.
    unanswered_requests: GuardCount,
}

impl ConnectionState {
    pub fn new(permits: Arc<Semaphore>, closing: CancellationToken) -> Self {
        Self {
            socket: Arc::default(),
            closing,
            permits,
            permit: OnceLock::new(),
            has_request: AtomicBool::new(false),
            unanswered_requests: GuardCount::default(),
        }
    }

    /// Returns whether the connection is within `gateway.max_connections`, which it then stays.
    pub fn acquire_permit(&self) -> bool {
        if self.permit.get().is_none()
            && let Ok(permit) = self.permits.clone().try_acquire_owned()
        {
            let _ = self.permit.set(permit);
        }
        self.permit.get().is_some()
    }

    pub fn has_request(&self) -> bool {
        self.has_request.load(Ordering::Relaxed)
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.unanswered_requests.get_count() > 0
    }

    /// The request counts as unanswered until the result is dropped.
    pub fn count_request(&self) -> CountGuard {
        self.has_request.store(true, Ordering::Relaxed);
        self.unanswered_requests.create_guard()
    }
}
