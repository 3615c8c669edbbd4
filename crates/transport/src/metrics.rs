//! Counters of control connections.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(crate) struct ControlMetrics {
    pub connections: Gauge,
    pub shared_fetch_connections: Gauge,
    pub disconnects: Counter,
    pub send_overflows: Counter,
    pub dropped_messages: Counter,
    pub handshake_failures: Counter,
}

impl ControlMetrics {
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "kvfleet_control_connections",
            "Open control connections",
            self.connections.clone(),
        );
        registry.register(
            "kvfleet_control_disconnects",
            "Control connections that ended",
            self.disconnects.clone(),
        );
        registry.register(
            "kvfleet_control_send_overflows",
            "Peers disconnected because their send queue was full",
            self.send_overflows.clone(),
        );
        registry.register(
            "kvfleet_control_dropped_messages",
            "Pool orders and other hints that were dropped because their connection was backlogged",
            self.dropped_messages.clone(),
        );
        registry.register(
            "kvfleet_handshake_failures",
            "Incoming connections that failed TLS, the version check, authentication or the pool connection limit",
            self.handshake_failures.clone(),
        );
    }
}
