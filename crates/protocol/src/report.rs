//! What workers tell schedulers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, ExtentEvent, FetchSample, OutputLimits, PathDelivery, RoleStatus, TenantId,
};

/// A worker's capacities and nominal speeds, in scaled bytes. Speeds are only the scheduler's
/// prior until reports measure them. A rate of `None` is unlimited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerProfile {
    pub dram_bytes: u64,
    pub ssd_bytes: u64,
    pub decode_memory_tokens: u64,
    pub prefill_tokens_per_second: f64,
    /// The context at which a prompt token takes twice as long as the first, or 0 for none.
    pub prefill_context_tokens: u32,
    pub decode_step_base: Duration,
    pub decode_step_seconds_per_token: f64,
    pub link_bytes_per_second: Option<f64>,
    pub ssd_read_bytes_per_second: Option<f64>,
    pub ssd_write_bytes_per_second: Option<f64>,
    pub engine: EngineCapabilities,
}

/// What a worker's engine can do. Planners assume nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EngineCapabilities {
    /// The most sequences in a batch. Further ones wait, even if the memory has space for them.
    pub max_sequences: Option<u32>,
    /// It frees memory for a waiting sequence as [`crate::Plan::preempted_tenant`] asks.
    pub can_preempt: bool,
    /// It computes a prompt's tokens after the last full block in its first decode step, not in prefill.
    pub decodes_tail: bool,
    /// A more urgent prompt waits for a prefill step of up to this many tokens. With 0, plans ignore the wait.
    pub prefill_step_tokens: u32,
    /// A full prompt block that several running sequences share is resident once.
    pub shares_prefixes: bool,
}

impl EngineCapabilities {
    pub const SIMULATED: Self = Self {
        max_sequences: None,
        can_preempt: true,
        decodes_tail: false,
        prefill_step_tokens: 0,
        shares_prefixes: true,
    };
}

/// A hit is marginal if its block was idle for over this share of the age at which its worker evicts.
pub const MARGINAL_AGE_SHARE: f64 = 0.7;

/// Totals since the worker started. Bytes count block payload only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerCounters {
    /// Without the split overhead.
    pub prefill_tokens: u64,
    /// With the split overhead: over `busy_time`, this is the prefill speed.
    pub prefill_charged_tokens: u64,
    /// The sum, over the charged tokens, of the number of tokens before each. It wraps around.
    pub prefill_context_token_products: u64,
    /// Time spent in prefill chunks or decode steps.
    pub busy_time: Duration,
    pub decode_steps: u64,
    /// The sum, over decode steps, of the context tokens in the batch.
    pub decode_context_token_steps: u64,
    pub output_tokens: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub ssd_read_bytes: u64,
    pub ssd_written_bytes: u64,
    pub evicted_dram_blocks: u64,
    pub evicted_ssd_blocks: u64,
    /// Home copies that left DRAM before the SSD had written them.
    pub unwritten_evicted_bytes: u64,
    /// Hits that a somewhat smaller cache would have missed: see [`MARGINAL_AGE_SHARE`].
    pub marginal_hit_bytes: u64,
    /// Prompt blocks of requests, by where this worker found them.
    pub dram_hit_blocks: u64,
    pub ssd_hit_blocks: u64,
    pub remote_dram_hit_blocks: u64,
    pub remote_ssd_hit_blocks: u64,
    pub checksum_failures: u64,
    pub failed_fetches: u64,
    /// The time for which the disk had a read outstanding.
    pub disk_read_time: Duration,
}

/// Unfinished compute of one attempt on a prefill worker.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueuedPrefill {
    pub attempt: AttemptId,
    /// With the split overhead.
    pub remaining_tokens: u32,
    /// Zero when overdue.
    pub due_after: Duration,
}

/// What a worker has measured of its devices, in bytes per second. It is in every report, so its
/// keys are short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateEstimates {
    #[serde(rename = "e")]
    pub egress: u64,
    #[serde(rename = "i")]
    pub ingress: u64,
    #[serde(rename = "s")]
    pub ssd_read: u64,
}

/// The flex attempts on a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FlexLoad {
    /// Unfinished compute.
    pub prefill_tokens: u64,
    /// The prompts of the attempts that pin their blocks in DRAM.
    pub pinned_tokens: u64,
    /// Their part of [`WorkerLoad::running_context_tokens`].
    pub running_tokens: u64,
}

impl FlexLoad {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A worker's load when it wrote the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerLoad {
    /// It takes no requests.
    pub is_draining: bool,
    /// The only cause of `is_draining` is that its engine is unavailable.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_engine_failed: bool,
    /// It is to exit, and still takes requests because of [`crate::Message::DeferDrain`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// Reserved and started attempts, in service order.
    pub prefill_queue: Vec<QueuedPrefill>,
    pub running_sequences: u32,
    pub running_context_tokens: u64,
    /// Prompt tokens of reserved sequences that do not run yet.
    pub reserved_context_tokens: u64,
    /// The part of the last two that needs no memory, because another of those sequences has the blocks.
    pub shared_context_tokens: u64,
    /// `prefill_queue`, `reserved_context_tokens` and the backlogs exclude these attempts.
    #[serde(skip_serializing_if = "FlexLoad::is_empty")]
    pub flex: FlexLoad,
    /// The context that further sequences can have before a flex sequence must yield.
    pub spare_decode_tokens: u64,
    pub egress_backlog_bytes: u64,
    pub ingress_backlog_bytes: u64,
    /// The time that those of them from other domains need, at the rate that the worker gets on their paths.
    #[serde(skip_serializing_if = "Duration::is_zero")]
    pub path_backlog: Duration,
    pub ssd_read_backlog_bytes: u64,
    pub rates: Option<RateEstimates>,
    /// The engine's measured time over its nominal time, for the work of the worker's role.
    pub engine_slowdown: f32,
    /// A probe has lowered `engine_slowdown`, and no work has followed it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_engine_probed: bool,
    /// Home bytes in DRAM that have no SSD copy.
    pub dram_dirty_bytes: u64,
    pub dram_used_bytes: u64,
    pub dram_home_bytes: u64,
    pub dram_flex_bytes: u64,
    pub dram_pinned_bytes: u64,
    pub ssd_used_bytes: u64,
    /// What the SSD tier can hold now: less than the profile's after disk errors.
    pub ssd_usable_bytes: u64,
    /// The writes of the last day, over the profile's SSD capacity.
    pub ssd_drive_writes_per_day: f32,
    /// The time since the last use of the home copy that the worker would lose next.
    pub oldest_home_age: Duration,
    /// Absent while no block has a lifetime.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lifetimes: Option<Box<LifetimeUsage>>,
}

/// A worker's home copies that have a [`crate::CacheLifetime`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LifetimeUsage {
    pub total_bytes: u64,
    /// Those without an SSD copy.
    pub unwritten_bytes: u64,
    /// The tenants with the most bytes.
    pub tenant_bytes: Vec<(TenantId, u64)>,
    /// The most bytes of any other tenant.
    pub max_unlisted_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptUpdate {
    Reserved {
        attempt: AttemptId,
        tenant: TenantId,
        prompt_tokens: u32,
        limits: OutputLimits,
    },
    /// In place of `Reserved`, for a flex attempt.
    FlexReserved { attempt: AttemptId },
    /// The sequence joined the batch when the worker's `decode_steps` was `at_step`.
    DecodeStarted { attempt: AttemptId, at_step: u64 },
    /// The engine had capacity for the sequence, and took `duration` from its blocks to its first token.
    /// Only engines with [`EngineCapabilities::decodes_tail`] send this.
    FirstStepMeasured {
        attempt: AttemptId,
        duration: Duration,
    },
    /// The prefill worker holds every block of its assignment and has computed its part.
    PrefillFinished { attempt: AttemptId },
    /// The attempt holds nothing on this worker any more. Without `is_end_of_sequence`,
    /// `output_tokens` is only a lower bound of the natural length.
    Ended {
        attempt: AttemptId,
        output_tokens: u32,
        is_end_of_sequence: bool,
    },
}

impl AttemptUpdate {
    pub fn get_attempt(&self) -> AttemptId {
        let (Self::Reserved { attempt, .. }
        | Self::FlexReserved { attempt }
        | Self::DecodeStarted { attempt, .. }
        | Self::FirstStepMeasured { attempt, .. }
        | Self::PrefillFinished { attempt }
        | Self::Ended { attempt, .. }) = *self;
        attempt
    }
}

/// A scheduler's own clock value, returned to it so that it can compute a report's age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PingEcho {
    pub value: u64,
    pub held_for: Duration,
}

/// Sent to each scheduler at a fixed interval, so it is also the worker's heartbeat.
///
/// A stream of reports starts on each new connection and after each `Resync`. Its first report has
/// sequence number 0 and a `profile`, and replaces all that the scheduler knew of the worker:
/// `updates` replays the live attempts. Stored extents follow in bounded slices, mixed with live
/// events, so the scheduler ignores an event that continues an extent that it does not have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerReport {
    pub sequence_number: u64,
    pub profile: Option<WorkerProfile>,
    /// The age of the worker's process, in the first report of a stream.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub uptime: Duration,
    /// Those of the last [`crate::Message::FleetSize`] of a ready scheduler, in the first report of a stream.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_role_counts: Option<[u32; 2]>,
    /// In each report of an elastic worker, and in the first of any other.
    pub role: Option<Box<RoleStatus>>,
    /// Every extent has been sent on this stream.
    pub is_snapshot_complete: bool,
    /// The most active workers that another scheduler has recently told this worker it has.
    pub peer_worker_count: u32,
    pub echo: Option<PingEcho>,
    pub load: WorkerLoad,
    pub counters: WorkerCounters,
    #[serde(deserialize_with = "crate::known_variants::skip_unknown_variants")]
    pub updates: Vec<AttemptUpdate>,
    #[serde(deserialize_with = "crate::known_variants::skip_unknown_variants")]
    pub events: Vec<ExtentEvent>,
    pub fetches: Vec<FetchSample>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path_deliveries: Vec<PathDelivery>,
}
