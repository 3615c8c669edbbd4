//! The `[transport]` section: connections between nodes.

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// The size of a worker's pool of idle fetch connections. While it is full, a small fetch from
    /// any other peer uses its connection once.
    pub max_idle_connections: usize,
    /// Workers send blocks of 64 KiB or more without copying them. It applies without TLS.
    pub zero_copy: bool,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            max_idle_connections: 64,
            zero_copy: true,
        }
    }
}

impl TransportConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.max_idle_connections > 0,
            "transport.max_idle_connections",
            self.max_idle_connections,
            "positive",
        )
    }
}
