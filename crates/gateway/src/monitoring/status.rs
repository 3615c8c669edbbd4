//! The state that a gateway's threads share. Admission, `/health` and the gauges all read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use http::StatusCode;
use kvfleet_protocol::DeploymentState;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::error::ApiError;
use crate::requests::{ManagerStatus, Refusal};

/// The number of live [`CountGuard`]s.
#[derive(Debug, Default)]
pub(crate) struct GuardCount(CountGuard);

pub(crate) type CountGuard = Arc<()>;

impl GuardCount {
    pub fn create_guard(&self) -> CountGuard {
        self.0.clone()
    }

    pub fn get_count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

#[derive(Debug, Default)]
pub(crate) struct GatewayStatus {
    /// Written by the driver after each of its turns.
    pub manager: Mutex<ManagerStatus>,
    /// The same.
    pub deployments: Mutex<Arc<[DeploymentState]>>,
    pub connections: GuardCount,
    /// Completion requests between their headers and the end of their response.
    pub active_requests: GuardCount,
    /// Those of `active_requests` that a drain leaves to other gateways.
    pub waiting_responses: GuardCount,
    /// What is charged to `gateway.body_memory_limit`.
    pub body_bytes: Arc<AtomicI64>,
    shutdown: CancellationToken,
    is_withdrawn: AtomicBool,
}

impl GatewayStatus {
    pub fn new(shutdown: CancellationToken) -> Arc<Self> {
        Arc::new(Self {
            shutdown,
            ..Self::default()
        })
    }

    pub fn get_manager_status(&self) -> ManagerStatus {
        *self.manager.lock()
    }

    pub fn is_draining(&self) -> bool {
        self.shutdown.is_cancelled()
    }

    /// Returns whether the gateway still serves, but asks clients to use the others.
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }

    pub(super) fn set_withdrawn(&self, is_withdrawn: bool) {
        if self.is_withdrawn.swap(is_withdrawn, Ordering::Relaxed) != is_withdrawn {
            match is_withdrawn {
                true => {
                    tracing::warn!("failing /health: this gateway refuses what the others serve")
                }
                false => tracing::info!("passing /health again"),
            }
        }
    }

    pub fn check_health(&self) -> Result<(), ApiError> {
        let (refusal, message) = if self.is_draining() {
            (Refusal::Draining, "this gateway is shutting down")
        } else if !self.get_manager_status().is_ready {
            (
                Refusal::Unavailable,
                "this gateway reaches no ready scheduler, or too few workers",
            )
        } else if self.is_withdrawn() {
            (
                Refusal::GatewayOverload,
                "this gateway cannot keep up, and the other gateways can",
            )
        } else {
            return Ok(());
        };
        Err(ApiError {
            status: StatusCode::SERVICE_UNAVAILABLE,
            message: message.to_owned(),
            ..refusal.into()
        })
    }
}
