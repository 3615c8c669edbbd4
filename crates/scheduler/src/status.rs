//! The JSON that a scheduler serves at `/status`, for `kvfleet status` and the live page.

use std::sync::Arc;

use kvfleet_config::PolicyName;
use kvfleet_protocol::Role;
use serde::{Deserialize, Serialize};

use crate::index::IndexSize;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SchedulerStatus {
    pub policy: PolicyName,
    pub uptime_seconds: f64,
    pub overview: Overview,
    pub gateway_names: Vec<String>,
    pub workers: Vec<WorkerStatus>,
    /// The most requested first.
    pub hot_prefixes: Vec<HotPrefix>,
    /// One sample for each second, the newest last.
    pub history: Vec<TrafficSample>,
}

/// The figures whose size does not depend on the fleet's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub is_ready: bool,
    pub is_index_complete: bool,
    pub prefill_workers: WorkerCounts,
    pub decode_workers: WorkerCounts,
    pub gateway_count: u32,
    pub booking_count: u64,
    pub queued_event_count: u64,
    pub index: IndexSize,
    pub totals: Totals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerCounts {
    pub active: u32,
    /// Silent, disconnected or waiting for a resync.
    pub suspended: u32,
}

/// Counts since the scheduler started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub report_count: u64,
    pub event_count: u64,
    pub resync_count: u64,
    pub suspension_count: u64,
    pub pool_order_count: u64,
    pub pool_query_count: u64,
    /// From the summaries of all gateways.
    pub good_request_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkerCondition {
    Active,
    /// Active, but its extents are not all in the index yet.
    Syncing,
    Draining,
    /// It reports, but its peers cannot use it or its SSD is slow.
    Degraded,
    Suspended,
    Disconnected,
}

impl WorkerCondition {
    pub fn is_available(self) -> bool {
        !matches!(self, Self::Suspended | Self::Disconnected)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: Arc<str>,
    pub address: std::net::SocketAddr,
    pub role: Role,
    pub condition: WorkerCondition,
    /// The evidence against a degraded worker, in words.
    #[serde(default)]
    pub degradation: Option<String>,
    pub report_age_seconds: f32,
    pub usage: WorkerUsage,
}

/// A worker's load during the last second. Ratios run from 0 to 1, and bytes are scaled bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerUsage {
    /// A prefill worker's busy time. A decode worker is busy with any batch at all, so its load
    /// is the share of its decode memory that running sequences use.
    pub load_ratio: f32,
    /// Zero when the link has no limit.
    pub egress_ratio: f32,
    pub ingress_ratio: f32,
    pub queued_prefill_tokens: u64,
    pub running_sequences: u32,
    pub dram_used_bytes: u64,
    pub dram_capacity_bytes: u64,
    pub ssd_used_bytes: u64,
    pub ssd_capacity_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotPrefix {
    /// The start of its last block's key, in hexadecimal.
    pub id: String,
    pub token_count: u64,
    /// The share of recent requests that start with it.
    pub request_ratio: f32,
    /// Copies of its last block.
    pub dram_replica_count: u32,
    pub ssd_replica_count: u32,
    /// The DRAM copies that the pool is aiming for, while it replicates the prefix.
    pub target_replica_count: Option<u32>,
}

/// The whole fleet's traffic. Rates are per second, and ratios are shares of prompt tokens. A
/// figure is absent if no request contributed to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficSample {
    pub completed_rate: f32,
    pub good_rate: f32,
    pub refused_rate: f32,
    pub failed_rate: f32,
    pub first_token_p50_seconds: Option<f32>,
    pub first_token_p99_seconds: Option<f32>,
    pub hit_ratio: Option<f32>,
    /// The part of `hit_ratio` that was read from an SSD; the rest came from DRAM.
    pub ssd_hit_ratio: Option<f32>,
}

/// Whether a worker must confirm deletions, as one scheduler sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RosterState {
    Unknown,
    Connected,
    Absent,
    Decommissioned,
}
