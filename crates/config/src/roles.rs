//! The `[roles]` section: how schedulers divide elastic workers between the pools.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RoleControllerName {
    #[default]
    Forecast,
    /// Needs no cost model, so use it if an engine's profile is far from its real speed. Off because
    /// it follows a drifting mix later and switches more often. See journal/elastic-roles.md.
    Feedback,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RolesConfig {
    /// What sizes the pools: `forecast` (the offered demand) or `feedback` (utilization, queues and
    /// refusals). Policies other than `kvfleet` always use `feedback`.
    pub controller: RoleControllerName,
    /// How long a decode worker that changes its role lets its sequences finish before it migrates
    /// the rest. The wait ends once the prefill pool has refused more requests than it would move. `0s`
    /// always migrates, which shortens a switch, but can delay a stream for seconds.
    #[serde(with = "kvfleet_model::duration")]
    pub migrate_after: Duration,
}

impl Default for RolesConfig {
    fn default() -> Self {
        Self {
            controller: RoleControllerName::default(),
            migrate_after: Duration::from_secs(60),
        }
    }
}

impl RolesConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.migrate_after <= Duration::from_secs(24 * 60 * 60),
            "roles.migrate_after",
            self.migrate_after,
            "at most 24h",
        )
    }
}
