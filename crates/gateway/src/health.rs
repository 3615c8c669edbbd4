//! What a gateway tells its load balancer.

use prometheus_client::metrics::gauge::Gauge;
use tokio_util::sync::CancellationToken;

use crate::requests::Refusal;

pub(crate) struct Health {
    ready: Gauge,
    shutdown: CancellationToken,
}

impl Health {
    pub fn new(ready: Gauge, shutdown: CancellationToken) -> Self {
        Self { ready, shutdown }
    }

    pub fn is_draining(&self) -> bool {
        self.shutdown.is_cancelled()
    }

    pub fn check_health(&self) -> Result<(), Refusal> {
        match (self.is_draining(), self.ready.get() == 1) {
            (true, _) => Err(Refusal::Draining),
            (false, false) => Err(Refusal::Unavailable),
            (false, true) => Ok(()),
        }
    }
}
