//! The answer of `/health`.

use std::sync::atomic::{AtomicBool, Ordering};

use http::StatusCode;
use prometheus_client::metrics::gauge::Gauge;
use tokio_util::sync::CancellationToken;

use crate::error::ApiError;
use crate::requests::Refusal;

pub(crate) struct Health {
    ready: Gauge,
    shutdown: CancellationToken,
    is_withdrawn: AtomicBool,
}

impl Health {
    pub fn new(ready: Gauge, shutdown: CancellationToken) -> Self {
        Self {
            ready,
            shutdown,
            is_withdrawn: AtomicBool::new(false),
        }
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
        } else if self.ready.get() == 0 {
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
