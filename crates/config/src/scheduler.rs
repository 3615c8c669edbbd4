//! The `[scheduler]` section: membership and the index.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerConfig {
    /// The time without a report after which a worker gets no work.
    #[serde(with = "humantime_serde")]
    pub worker_timeout: Duration,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            worker_timeout: Duration::from_millis(400),
        }
    }
}

impl SchedulerConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            !self.worker_timeout.is_zero(),
            "scheduler.worker_timeout",
            self.worker_timeout,
            "positive",
        )
    }
}
