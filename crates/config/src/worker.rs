//! The `[worker]` section: batching, reports and transfers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, require};

/// The resolution of a worker's failure detection and expiry.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A shorter `heartbeat_interval` does not make ticks more frequent.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2);
/// The most bytes of one reply on a fetch stream, unless one block is larger.
const MAX_SLICE_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerConfig {
    /// The time between the chunks of a stream, apart from its first and last. Zero sends each decode
    /// step at once, which takes about four times the chunks and turns `requests.stream_reserve` off.
    /// If it exceeds the interval of the periodic checks, 50 ms by default, it is rounded down to a
    /// multiple of that.
    #[serde(with = "kvfleet_model::duration")]
    pub stream_interval: Duration,
    /// The time between reports to a scheduler, which may ask for a longer one in a large fleet.
    #[serde(with = "kvfleet_model::duration")]
    pub report_interval: Duration,
    /// The longest silence towards a gateway that has attempts on the worker.
    #[serde(with = "kvfleet_model::duration")]
    pub heartbeat_interval: Duration,
    /// The most tokens that prefill computes without a queue decision. A vLLM worker takes it from its
    /// engine's `--max-num-batched-tokens`.
    pub prefill_chunk_tokens: u32,
    /// The link time of one slice of a transfer. Longer slices need fewer messages, but delay tokens
    /// and urgent transfers for longer, and add their time to each hop of a forwarded block.
    #[serde(with = "kvfleet_model::duration")]
    pub transfer_quantum: Duration,
    /// An engine that has work and shows no progress for this long, plus four times the work's
    /// expected time, is hung. Its requests move to other workers, until it responds again.
    #[serde(with = "kvfleet_model::duration")]
    pub engine_timeout: Duration,
    /// After a role switch, an elastic worker accepts no other for this long, unless a pool is empty.
    #[serde(with = "kvfleet_model::duration")]
    pub min_role_time: Duration,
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
            stream_interval: Duration::from_millis(100),
            report_interval: Duration::from_millis(50),
            heartbeat_interval: Duration::from_millis(175),
            prefill_chunk_tokens: 2048,
            transfer_quantum: Duration::from_millis(5),
            engine_timeout: Duration::from_secs(5),
            min_role_time: Duration::from_secs(20),
            drain_timeout: Duration::from_secs(5),
            jitter: 0.0,
        }
    }
}

impl WorkerConfig {
    pub fn get_ticks_per_report(&self) -> u32 {
        let max_interval =
            MAX_TICK_INTERVAL.min(self.heartbeat_interval.max(MIN_HEARTBEAT_INTERVAL) / 2);
        (self.report_interval.as_nanos()).div_ceil(max_interval.as_nanos()) as u32
    }

    /// Returns the time between a worker's periodic checks, which divides `report_interval`.
    pub fn get_tick_interval(&self) -> Duration {
        self.report_interval / self.get_ticks_per_report()
    }

    /// Returns zero if `stream_interval` is shorter than a tick, so that decode steps send the tokens.
    pub fn get_ticks_per_flush(&self) -> u64 {
        (self.stream_interval.as_nanos() / self.get_tick_interval().as_nanos()) as u64
    }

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
            !self.engine_timeout.is_zero(),
            "worker.engine_timeout",
            self.engine_timeout,
            "positive",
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

impl Config {
    /// Returns the size of a reply to a reader that sends no grants.
    pub fn get_unpaced_slice_bytes(&self) -> u64 {
        let seconds = self.worker.transfer_quantum.as_secs_f64();
        let emulated_rate = self.hardware.scale_to(&self.model).link_bytes_per_second;
        (emulated_rate.map_or(u64::MAX, |rate| (rate * seconds) as u64)).min(MAX_SLICE_BYTES)
    }
}
