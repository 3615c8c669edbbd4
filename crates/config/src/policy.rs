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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyConfig {
    /// The scheduling policy.
    pub name: PolicyName,
    /// `mooncake` fetches when the best prefix is this many times the local one.
    pub balancing_threshold: f64,
}

impl Default for PolicyConfig {
    fn default() -> Self {
        Self {
            name: PolicyName::Mooncake,
            balancing_threshold: 1.0,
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
