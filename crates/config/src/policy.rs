//! The `[policy]` section: placement and admission.

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyName {
    Kvfleet,
    Mooncake,
    LocalCache,
    LeastLoaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SplitMode {
    Adaptive,
    /// For engines that cannot split. Off because it more than doubles the p99 time to first token.
    /// See journal/split-prefill.md.
    Never,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyConfig {
    /// The scheduling policy: `kvfleet`, `mooncake`, `local-cache` or `least-loaded`.
    pub name: PolicyName,
    /// `mooncake` fetches when the best prefix is this many times the local one.
    pub balancing_threshold: f64,
    /// Whether `mooncake` writes a prefix to SSD once, instead of on every worker that used it.
    pub deduplicate_ssd_writes: bool,
    /// Whether `kvfleet` splits a prompt over several prefill workers: `adaptive` (where the latency
    /// gained outweighs the compute and link time) or `never`.
    pub split_mode: SplitMode,
}

impl Default for PolicyConfig {
    fn default() -> Self {
        Self {
            name: PolicyName::Kvfleet,
            balancing_threshold: 1.0,
            deduplicate_ssd_writes: true,
            split_mode: SplitMode::Adaptive,
        }
    }
}

impl PolicyConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.balancing_threshold >= 1.0,
            "policy.balancing_threshold",
            self.balancing_threshold,
            "at least 1",
        )
    }
}
