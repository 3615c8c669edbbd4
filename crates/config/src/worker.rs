//! The `[worker]` section: batching, reports and transfers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerConfig {
    /// Coalesces the tokens after the first; zero sends each decode step.
    #[serde(with = "kvfleet_model::duration")]
    pub stream_interval: Duration,
    /// The time between reports to a scheduler, which may ask for a longer one in a large fleet.
    #[serde(with = "kvfleet_model::duration")]
    pub report_interval: Duration,
    /// The longest silence towards a gateway that has attempts on the worker.
    #[serde(with = "kvfleet_model::duration")]
    pub heartbeat_interval: Duration,
    /// The most tokens that prefill computes without a queue decision.
    pub prefill_chunk_tokens: u32,
    /// The link time of one slice of a transfer. Larger slices make large simulations faster, at
    /// nearly the same transfer times, but on real sockets they are bursts above the link rate.
    #[serde(with = "kvfleet_model::duration")]
    pub transfer_quantum: Duration,
    /// A worker rounds its timers up to this interval, and leaves messages unread while a timer is
    /// that near. At 4ms it saves a fifth of the wake-ups. It delays each message by up to the
    /// interval, so set it only where workers are short of CPU (journal/thousand-processes.md).
    #[serde(with = "kvfleet_model::duration")]
    pub wake_interval: Duration,
    /// On SIGTERM, how long a worker finishes requests and writes home copies to SSD before it
    /// hands the remaining requests over to other workers.
    #[serde(with = "kvfleet_model::duration")]
    pub drain_timeout: Duration,
    /// For tests: each compute delay varies uniformly by up to this fraction.
    pub jitter: f64,
}

impl Default for WorkerConfig {
    fn default() -> Self {
        Self {
            stream_interval: Duration::ZERO,
            report_interval: Duration::from_millis(50),
            heartbeat_interval: Duration::from_millis(175),
            prefill_chunk_tokens: 2048,
            transfer_quantum: Duration::from_millis(5),
            wake_interval: Duration::ZERO,
            drain_timeout: Duration::from_secs(5),
            jitter: 0.0,
        }
    }
}

impl WorkerConfig {
    /// With a longer interval, two slices of a transfer would leave together and exceed the burst.
    pub const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(4);

    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            !self.report_interval.is_zero(),
            "worker.report_interval",
            self.report_interval,
            "positive",
        )?;
        require(
            !self.heartbeat_interval.is_zero(),
            "worker.heartbeat_interval",
            self.heartbeat_interval,
            "positive",
        )?;
        require(
            self.transfer_quantum <= Duration::from_millis(100),
            "worker.transfer_quantum",
            self.transfer_quantum,
            "at most 100ms",
        )?;
        require(
            self.wake_interval <= Self::MAX_WAKE_INTERVAL,
            "worker.wake_interval",
            self.wake_interval,
            "at most 4ms",
        )?;
        require(
            self.prefill_chunk_tokens > 0,
            "worker.prefill_chunk_tokens",
            self.prefill_chunk_tokens,
            "positive",
        )?;
        require(
            (0.0..1.0).contains(&self.jitter),
            "worker.jitter",
            self.jitter,
            "at least 0 and below 1",
        )
    }
}
