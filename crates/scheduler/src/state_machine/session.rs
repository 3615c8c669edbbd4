//! What a scheduler keeps of one worker's process and reports, besides its state in the table.

use std::sync::Arc;

use kvfleet_protocol::{
    Deployment, Location, NodeInfo, Role, RoleStatus, Timestamp, WorkerProfile, WorkerReport,
};

use super::report_stream::ReportStream;
use crate::status::USAGE_WINDOW;
use crate::telemetry::{UsageMeter, can_be_successor};

/// An SSD below this percentage of its nominal read rate is shown as degraded.
const MAX_SLOW_SSD_PERCENT: f64 = 50.0;

pub(super) struct Session {
    pub name: Arc<str>,
    pub location: Location,
    pub incarnation: u64,
    /// As this process declares it.
    pub deployment: Box<Deployment>,
    /// The start of the process on the scheduler's clock, from the first report on.
    pub start_seconds: Option<f64>,
    /// When its name first connected from its address. `None` if it has returned there after a removal.
    pub first_seen_at: Option<Timestamp>,
    /// The time of the last report, or of the connection.
    pub last_seen_at: Timestamp,
    /// As last reported.
    pub role_status: RoleStatus,
    pub stream: ReportStream,
    /// Present from the first report on.
    pub meter: Option<UsageMeter>,
    /// The start of the current window of `meter`, or the time of the connection.
    pub metered_at: Timestamp,
    /// Until then, it counts as decommissioned although it may not report that yet.
    pub leaving_until: Timestamp,
    /// It reports a deferred drain.
    pub is_leaving: bool,
    /// The most tokens of one request that its DRAM can hold.
    dram_tokens: u64,
}

impl Session {
    pub fn new(now: Timestamp, peer: &NodeInfo, first_seen_at: Option<Timestamp>) -> Self {
        Self {
            name: peer.name.as_str().into(),
            location: peer.location.clone(),
            incarnation: peer.incarnation,
            deployment: peer.deployment.clone().into(),
            start_seconds: None,
            first_seen_at,
            last_seen_at: now,
            role_status: RoleStatus::from_fixed_role(peer.role),
            stream: ReportStream::default(),
            meter: None,
            metered_at: now,
            leaving_until: Timestamp::ZERO,
            is_leaving: false,
            dram_tokens: 0,
        }
    }

    /// Returns whether this can be the worker of `absent` at another address. Two workers that ran at
    /// the same time are distinct, whatever their names.
    pub fn is_successor_of(&self, absent: &Self) -> bool {
        (self.first_seen_at).is_some_and(|time| can_be_successor(time, absent.last_seen_at))
            && self.name == absent.name
    }

    /// `report` is the first of a stream.
    pub fn set_profile(
        &mut self,
        now: Timestamp,
        deployment: &Deployment,
        profile: &WorkerProfile,
        report: &WorkerReport,
    ) {
        let block_count = profile.dram_bytes / deployment.get_block_bytes();
        // The tokens after the last full block take no DRAM.
        self.dram_tokens = (block_count + 1).saturating_mul(deployment.block_tokens.into()) - 1;
        let role = report.role.as_deref().unwrap_or(&self.role_status).role;
        self.meter = Some(UsageMeter::new(role, profile, report));
        self.metered_at = now;
    }

    pub fn get_slow_ssd_percent(&self, report: &WorkerReport) -> Option<u8> {
        let nominal_rate = self.meter.as_ref()?.profile.ssd_read_bytes_per_second?;
        let percent = 100.0 * report.load.rates?.ssd_read as f64 / nominal_rate;
        (percent < MAX_SLOW_SSD_PERCENT).then(|| percent.round() as u8)
    }

    pub fn get_decode_memory_tokens(&self) -> Option<u64> {
        Some(self.meter.as_ref()?.profile.decode_memory_tokens)
    }

    pub fn has_prefix_sharing(&self) -> Option<bool> {
        Some(self.meter.as_ref()?.profile.engine.shares_prefixes)
    }

    pub fn get_max_context_tokens(&self) -> u32 {
        let token_count = match (self.role_status.role, &self.meter) {
            (Role::Prefill, _) => self.dram_tokens,
            (Role::Decode, Some(meter)) => self.dram_tokens.min(meter.profile.decode_memory_tokens),
            _ => 0,
        };
        token_count.try_into().unwrap_or(u32::MAX)
    }

    /// Returns the blocks that prefill read from SSDs, if `report` ends a window of the meter.
    pub fn record_usage(&mut self, now: Timestamp, report: &WorkerReport) -> u32 {
        let elapsed = now - self.metered_at;
        let Some(meter) = self.meter.as_mut().filter(|_| elapsed >= USAGE_WINDOW) else {
            return 0;
        };
        (self.metered_at, meter.role) = (now, self.role_status.role);
        meter.end_window(elapsed, report) * u32::from(meter.role == Role::Prefill)
    }
}
