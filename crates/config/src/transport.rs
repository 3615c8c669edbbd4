//! The `[transport]` section: connections between nodes.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// Workers send blocks of 64 KiB or more without copying them. It applies without TLS.
    pub zero_copy: bool,
    /// A worker's threads for large transfers yield the CPU to other threads. On a dedicated pool
    /// machine that large transfers saturate, this cuts the p99 of small ones from 12 ms to 3 ms. It
    /// is off because large transfers fall to a third beside other busy programs
    /// (`journal/small-transfers.md`).
    pub deprioritize_bulk: bool,
    /// With blocks of 64 KiB or more, a starting worker touches the memory for this many tokens,
    /// up to its DRAM capacity, so that its first transfers take no page faults. It stops after
    /// 20 s, or when less than a quarter of the machine's memory is available.
    pub prefault_tokens: u64,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            zero_copy: true,
            deprioritize_bulk: false,
            prefault_tokens: 120_000,
        }
    }
}
