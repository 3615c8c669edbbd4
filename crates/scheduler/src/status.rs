//! The JSON that a scheduler serves at `/status`, for `kvfleet status` and the live page.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::PolicyName;
use kvfleet_protocol::{Location, LocationName, OutcomeTotals, Role, TrafficSummary};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::deletion::DeletionStatus;
use crate::index::IndexSize;

/// The period that a figure of current usage covers.
pub(crate) const USAGE_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SchedulerStatus {
    /// Of the scheduler that answers.
    pub name: String,
    pub verdict: Verdict,
    pub targets: Targets,
    pub policy: PolicyName,
    pub uptime_seconds: f64,
    pub overview: Overview,
    /// The connected ones of `gateways`.
    pub gateway_names: Vec<String>,
    pub gateways: Vec<GatewayStatus>,
    /// As the gateways see them.
    pub other_schedulers: Vec<PeerSchedulerStatus>,
    pub workers: Vec<WorkerStatus>,
    /// Those that have workers or a fixed share, sorted by label.
    #[serde(default)]
    pub deployments: Vec<DeploymentStatus>,
    /// Sorted by name. Empty while all workers are in one domain.
    #[serde(default)]
    pub links: Vec<SharedLinkStatus>,
    #[serde(default)]
    pub deletions: DeletionStatus,
    /// The recent ones, the newest first.
    #[serde(default)]
    pub role_switches: Vec<RoleSwitchStatus>,
    /// Each zone, followed by its domains. Empty if no worker has a location.
    pub areas: Vec<AreaStatus>,
    /// The most requested first.
    pub hot_prefixes: Vec<HotPrefix>,
    /// The last 15 s.
    pub recent_traffic: TrafficSample,
    /// The most frequent first.
    pub refusals: Vec<RefusalCount>,
    /// One sample for each second, the newest last.
    pub history: Vec<TrafficSample>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeploymentStatus {
    /// `name@version`.
    pub label: String,
    /// It has workers, but no version of its model can take requests.
    pub is_model_unavailable: bool,
    /// Of its model's new sessions, while no version is busy.
    pub share: f32,
    /// As set by `kvfleet traffic`.
    pub fixed_share: Option<f32>,
    /// The active ones.
    pub prefill_worker_count: u32,
    pub decode_worker_count: u32,
    pub needed_worker_count: u32,
    /// The last 15 s. A refusal counts against the version that should have served the request.
    pub recent_traffic: TrafficSample,
    /// Since this scheduler learned of the deployment.
    pub totals: TrafficSummary,
}

/// A domain's uplink, or without `domain` a zone's link to the other zones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedLinkStatus {
    pub zone: LocationName,
    pub domain: Option<LocationName>,
    pub outbound: LinkUsage,
    pub inbound: LinkUsage,
}

/// One direction of a shared link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkUsage {
    /// The rate with which the scheduler plans.
    pub bytes_per_second: u64,
    /// False while that rate is only assumed, because no transfer has come near it.
    pub is_measured: bool,
    /// Nearly all fetches over it fail, so no plan uses it.
    pub is_cut: bool,
    /// The share of that rate which blocks have used in about the last second.
    pub utilization: f32,
}

/// The pools' sizes against the demand. The counts cover active workers that do not drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleSummary {
    pub elastic_worker_count: u32,
    pub switching_worker_count: u32,
    /// For the offered demand, with a margin for the latency targets. 0 in an idle fleet.
    pub needed_prefill_workers: u32,
    pub needed_decode_workers: u32,
    /// The best division of the present workers, or the present one in an idle fleet.
    pub recommended_prefill_workers: u32,
    pub recommended_decode_workers: u32,
    /// The workers' total time in switches, emptying included, since the scheduler started.
    pub switching_seconds: u64,
}

impl std::iter::Sum for RoleSummary {
    fn sum<I: Iterator<Item = Self>>(summaries: I) -> Self {
        summaries.fold(Self::default(), |total, next| Self {
            elastic_worker_count: total.elastic_worker_count + next.elastic_worker_count,
            switching_worker_count: total.switching_worker_count + next.switching_worker_count,
            needed_prefill_workers: total.needed_prefill_workers + next.needed_prefill_workers,
            needed_decode_workers: total.needed_decode_workers + next.needed_decode_workers,
            recommended_prefill_workers: total.recommended_prefill_workers
                + next.recommended_prefill_workers,
            recommended_decode_workers: total.recommended_decode_workers
                + next.recommended_decode_workers,
            switching_seconds: total.switching_seconds + next.switching_seconds,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleSwitchStatus {
    pub worker: Arc<str>,
    /// The new role.
    pub role: Role,
    pub reason: String,
    /// The time since its start.
    pub age_seconds: f64,
    /// Absent while it is in progress.
    pub duration_seconds: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub severity: Severity,
    pub summary: String,
    /// Sentences, the most severe first.
    pub problems: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    /// Nothing is impaired, and no request has ended recently.
    #[default]
    Idle,
    Good,
    Warning,
    Critical,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Targets {
    pub good_ratio: f32,
    pub first_token_seconds: f32,
    pub token_interval_seconds: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusalCount {
    /// The `error.code`.
    pub reason: String,
    /// Per second, over the period of `recent_traffic`.
    pub recent_rate: f32,
    /// The sum over the listed gateways, each since its start.
    pub total_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum GatewayCondition {
    Active,
    /// It refuses requests for causes of its own, but stays in its load balancer.
    Overloaded,
    /// It is overloaded, and fails `/health`.
    Withdrawn,
    /// It reaches no ready scheduler, or too few workers.
    Unready,
    Draining,
    /// Connected, but without a recent report.
    Silent,
    /// It disconnected after it began to drain.
    Stopped,
    Lost,
}

impl GatewayCondition {
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Active | Self::Overloaded | Self::Withdrawn)
    }
}

/// A gateway without a current report has no current figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayStatus {
    pub name: String,
    pub address: SocketAddr,
    #[serde(flatten)]
    pub location: Location,
    pub condition: GatewayCondition,
    /// The time since the last report, if that is not current.
    pub absent_seconds: Option<f64>,
    pub active_request_count: Option<u64>,
    pub connected_worker_count: Option<u64>,
    pub outcomes: OutcomeTotals,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum SchedulerCondition {
    Ready,
    /// It can plan, but its index lacks workers or their blocks.
    Incomplete,
    Unready,
    /// No gateway reaches it.
    Lost,
    /// No gateway reports.
    Unknown,
}

impl SchedulerCondition {
    pub fn from_flags(is_ready: bool, is_index_complete: bool) -> Self {
        match (is_ready, is_index_complete) {
            (false, _) => Self::Unready,
            (true, false) => Self::Incomplete,
            (true, true) => Self::Ready,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerSchedulerStatus {
    /// Its address, if no gateway has reached it.
    pub name: String,
    pub address: String,
    pub condition: SchedulerCondition,
    /// The time since a gateway reached it, if none does now.
    pub absent_seconds: Option<f64>,
    pub active_worker_count: Option<u32>,
}

/// The figures whose size does not depend on the fleet's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub is_ready: bool,
    pub is_index_complete: bool,
    /// The decode workers cannot fetch from the prefill workers.
    #[serde(default)]
    pub are_pools_partitioned: bool,
    pub prefill_workers: WorkerCounts,
    pub decode_workers: WorkerCounts,
    /// The most active workers that another scheduler has.
    pub peer_worker_count: u32,
    pub degraded_worker_count: u32,
    pub gateway_count: u32,
    pub booking_count: u64,
    pub queued_event_count: u64,
    #[serde(default)]
    pub roles: RoleSummary,
    /// Since the scheduler started.
    #[serde(default)]
    pub role_switch_count: u64,
    pub index: IndexSize,
    #[serde(default)]
    pub prediction_errors: PredictionErrors,
    pub totals: Totals,
}

/// A histogram of the first tokens' times less their predictions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PredictionErrors {
    /// The errors up to each of `UPPER_BOUNDS` and above the one before, then those above all.
    pub counts: [u64; PredictionErrors::UPPER_BOUNDS.len() + 1],
    pub sum_seconds: f64,
}

impl PredictionErrors {
    /// In seconds. A negative error is an early token.
    pub const UPPER_BOUNDS: [f64; 12] = [
        -5.0, -1.0, -0.2, -0.05, -0.01, 0.01, 0.05, 0.1, 0.2, 0.5, 1.0, 5.0,
    ];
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
    /// The bytes that workers fetched from other domains, including those of other zones.
    pub cross_domain_bytes: u64,
    pub cross_zone_bytes: u64,
    /// From the summaries of all gateways.
    pub good_request_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum WorkerCondition {
    Active,
    /// Active, but its extents are not all in the index yet.
    Syncing,
    Draining,
    /// It reports, but its peers cannot use it, its SSD is slow or its engine is unavailable.
    Degraded,
    Suspended,
    Disconnected,
    /// It disconnected after it began to drain.
    Stopped,
    /// Absent for longer than `scheduler.worker_removal_timeout`.
    Lost,
}

impl WorkerCondition {
    pub fn is_available(self) -> bool {
        !matches!(
            self,
            Self::Suspended | Self::Disconnected | Self::Stopped | Self::Lost
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: Arc<str>,
    pub address: SocketAddr,
    #[serde(flatten)]
    pub location: Location,
    pub role: Role,
    /// `name@version`.
    #[serde(default)]
    pub deployment: String,
    /// The role that an elastic worker is switching to.
    #[serde(default)]
    pub next_role: Option<Role>,
    pub condition: WorkerCondition,
    /// The evidence against a degraded worker, in words.
    #[serde(default)]
    pub degradation: Option<String>,
    /// The scheduler plans no request on it, for any cause.
    #[serde(default)]
    pub is_excluded: bool,
    /// The time since the last report of a worker that is not available. Its figures are zero.
    pub absent_seconds: Option<f64>,
    pub report_age_seconds: f32,
    pub usage: WorkerUsage,
}

impl WorkerStatus {
    pub fn can_take_requests(&self) -> bool {
        self.condition.is_available() && !self.is_excluded
    }
}

/// A domain, or without `domain` a whole zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AreaStatus {
    pub zone: LocationName,
    pub domain: Option<LocationName>,
    pub prefill: PoolStatus,
    pub decode: PoolStatus,
}

/// The workers of one role, except those that were stopped.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PoolStatus {
    pub worker_count: u32,
    /// Those that take requests and are not degraded.
    pub available_count: u32,
    /// Over those that report.
    pub mean_load_ratio: f32,
}

impl PoolStatus {
    pub fn new<'a>(workers: impl IntoIterator<Item = &'a WorkerStatus>, role: Role) -> Self {
        let (mut pool, mut reporting_count, mut load_sum) = (Self::default(), 0, 0.0);
        for worker in workers {
            if worker.role == role && worker.condition != WorkerCondition::Stopped {
                let is_degraded = worker.condition == WorkerCondition::Degraded;
                pool.worker_count += 1;
                pool.available_count += u32::from(worker.can_take_requests() && !is_degraded);
                reporting_count += u32::from(worker.condition.is_available());
                load_sum += worker.usage.load_ratio;
            }
        }
        pool.mean_load_ratio = load_sum / reporting_count.max(1) as f32;
        pool
    }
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
    /// Over the last day.
    pub ssd_drive_writes_per_day: f32,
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

/// The whole fleet's traffic. Rates are per second, and hit ratios are shares of prompt tokens. A
/// figure is absent if no request contributed to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficSample {
    pub completed_rate: f32,
    pub good_rate: f32,
    pub refused_rate: f32,
    pub failed_rate: f32,
    /// Good requests over completed, refused and failed ones.
    pub good_ratio: Option<f32>,
    pub first_token_p50_seconds: Option<f32>,
    pub first_token_p99_seconds: Option<f32>,
    pub hit_ratio: Option<f32>,
    /// The part of `hit_ratio` that was read from an SSD; the rest came from DRAM.
    pub ssd_hit_ratio: Option<f32>,
}
