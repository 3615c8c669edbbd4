//! The `[scheduler]` section: membership, the record of decisions and polling.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerConfig {
    /// The schedulers as `"HOST:PORT"`, in rank order. Unless it is empty, it replaces
    /// `--schedulers`. SIGHUP reloads it. `kvfleet up` ignores it at start.
    pub addresses: Vec<String>,
    /// The time without a report after which a worker is suspended: it gets no work until it
    /// reports again.
    #[serde(with = "kvfleet_model::duration")]
    pub worker_timeout: Duration,
    /// The time without a report after which a worker and its index entries are removed.
    #[serde(with = "kvfleet_model::duration")]
    pub worker_removal_timeout: Duration,
    /// How many recent decisions `/requests/<id>` can explain.
    pub decision_history: usize,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            addresses: Vec::new(),
            worker_timeout: Duration::from_millis(400),
            worker_removal_timeout: Duration::from_secs(30),
            decision_history: 65_536,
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
        )?;
        require(
            self.worker_removal_timeout >= self.worker_timeout,
            "scheduler.worker_removal_timeout",
            self.worker_removal_timeout,
            "at least scheduler.worker_timeout",
        )?;
        require(
            (1..=1_000_000).contains(&self.decision_history),
            "scheduler.decision_history",
            self.decision_history,
            "between 1 and 1000000",
        )
    }
}
