//! The state that a connection shares with its requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use kvfleet_transport::{QuotaCharge, QuotaError, TenantQuota};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::socket::SocketActivity;
use crate::monitoring::{CountGuard, GuardCount};

pub(super) struct ConnectionState {
    pub socket: Arc<SocketActivity>,
    /// Once cancelled, the connection finishes its requests and closes.
    pub closing: CancellationToken,
    /// All connections share them. See [`Self::acquire_linger_permit`].
    linger_permits: Arc<Semaphore>,
    /// Counts the connection against `gateway.max_connections`.
    permit: OnceLock<QuotaCharge>,
    has_tenant: AtomicBool,
    has_request: AtomicBool,
    /// A request has started since the last `take_activity`.
    has_new_request: AtomicBool,
    /// Requests between their headers and the end of their response.
    open_requests: GuardCount,
    /// The request bodies that may still be read.
    pub open_bodies: GuardCount,
    /// Uploads that go on after their response.
    pub discarded_bodies: GuardCount,
}

impl ConnectionState {
    pub fn new(linger_permits: Arc<Semaphore>, closing: CancellationToken) -> Self {
        Self {
            socket: Arc::default(),
            closing,
            linger_permits,
            permit: OnceLock::new(),
            has_tenant: AtomicBool::new(false),
            has_request: AtomicBool::new(false),
            has_new_request: AtomicBool::new(false),
            open_requests: GuardCount::default(),
            open_bodies: GuardCount::default(),
            discarded_bodies: GuardCount::default(),
        }
    }

    /// Charges the connection to `tenant` for the rest of its life, unless it is charged already.
    pub fn acquire_permit(&self, quota: &TenantQuota, tenant: &str) -> Result<(), QuotaError> {
        self.has_tenant.store(true, Ordering::Relaxed);
        if !self.has_permit() {
            let _ = self.permit.set(quota.acquire_unit(tenant)?);
        }
        Ok(())
    }

    /// A client whose tenant is removed could otherwise keep its permit with requests that need no key.
    pub fn close_if_tenant_removed(&self) {
        if self
            .permit
            .get()
            .is_some_and(QuotaCharge::is_tenant_removed)
        {
            self.closing.cancel();
        }
    }

    pub fn has_permit(&self) -> bool {
        self.permit.get().is_some()
    }

    /// An HTTP/2 stream that no tenant is charged for needs this permit to wait for its client.
    pub fn acquire_linger_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.linger_permits.clone().try_acquire_owned().ok()
    }

    pub fn has_request(&self) -> bool {
        self.has_request.load(Ordering::Relaxed)
    }

    /// The request counts as open until the result is dropped.
    pub fn count_request(&self) -> CountGuard {
        self.has_request.store(true, Ordering::Relaxed);
        self.has_new_request.store(true, Ordering::Relaxed);
        self.open_requests.create_guard()
    }

    /// Returns whether the connection is in use, or was since the last call. An HTTP/2 ping is no
    /// use, and a client without an API key cannot delay a drain.
    pub fn take_activity(&self) -> bool {
        let has_new_request = self.has_new_request.swap(false, Ordering::Relaxed);
        let has_written = self.socket.take_has_written();
        if self.closing.is_cancelled() && !self.has_tenant.load(Ordering::Relaxed) {
            false
        } else if self.socket.is_write_blocked() {
            has_written
        } else {
            has_new_request
                || self.open_requests.get_count() + self.discarded_bodies.get_count() > 0
        }
    }
}
