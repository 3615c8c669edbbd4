//! The gateway's state machine: admission, token relay, migration and the one terminal outcome.

mod interface;

use kvfleet_config::Config;
use kvfleet_protocol::{GatewayState, NetworkEvent, RequestId, Timestamp};

pub use interface::*;

/// Owns every open request. `C` is the driver's per-request context.
pub struct RequestManager<C> {
    contexts: Vec<C>,
}

impl<C> RequestManager<C> {
    pub fn new(_config: &Config, _seed: u64) -> Self {
        Self {
            contexts: Vec::new(),
        }
    }
    pub fn submit(&mut self, _now: Timestamp, _submission: Submission, context: C) {
        self.contexts.push(context);
    }
    pub fn cancel(&mut self, _now: Timestamp, _id: RequestId) {}
    pub fn start_drain(&mut self) {}
    pub fn handle_network_event(&mut self, _now: Timestamp, _event: NetworkEvent) {}
    pub fn handle_timeout(&mut self, _now: Timestamp) {}
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
    pub fn poll_output(&mut self) -> Option<Output<'_, C>> {
        None
    }
    pub fn is_ready(&self) -> bool {
        false
    }
    pub fn get_state(&self) -> GatewayState {
        GatewayState::default()
    }
    pub fn get_counters(&self) -> RequestCounters {
        RequestCounters::default()
    }
}
