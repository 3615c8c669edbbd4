//! Turns one worker's counters into its usage during the last second.

use std::time::Duration;

use kvfleet_protocol::{Role, WorkerCounters, WorkerProfile, WorkerReport};

use crate::status::{USAGE_WINDOW, WorkerUsage};

pub(crate) struct UsageMeter {
    pub role: Role,
    pub profile: WorkerProfile,
    window_start: WorkerCounters,
    pinned_dram_ratio: f32,
    pub usage: WorkerUsage,
}

impl UsageMeter {
    pub fn new(role: Role, profile: &WorkerProfile, report: &WorkerReport) -> Self {
        let mut meter = Self {
            role,
            profile: profile.clone(),
            window_start: report.counters,
            pinned_dram_ratio: 0.0,
            usage: WorkerUsage::default(),
        };
        meter.end_window(USAGE_WINDOW, report);
        meter
    }

    /// Returns the share of the worker's highest throughput that it had in the last window, or of
    /// its incoming link or its pinned DRAM if that is more.
    pub fn estimate_utilization(&self) -> f64 {
        let mut ratio = f64::from(self.usage.load_ratio);
        if self.role == Role::Decode && ratio > 0.0 {
            // A smaller batch takes quicker steps.
            let profile = &self.profile;
            let base_seconds = profile.decode_step_base.as_secs_f64();
            let batch_seconds =
                profile.decode_memory_tokens as f64 * profile.decode_step_seconds_per_token;
            ratio *= (base_seconds + batch_seconds) / (base_seconds + batch_seconds * ratio);
        }
        ratio.max(self.usage.ingress_ratio.max(self.pinned_dram_ratio).into())
    }

    /// Returns the blocks that requests read from SSDs during a window that this report ends.
    pub fn end_window(&mut self, elapsed: Duration, report: &WorkerReport) -> u32 {
        let (load, end) = (&report.load, &report.counters);
        let start = std::mem::replace(&mut self.window_start, *end);
        let get_ratio = |amount: f64, limit: f64| match limit > 0.0 {
            true => (amount / limit).min(1.0) as f32,
            false => 0.0,
        };
        let rates = load.rates.unwrap_or_default();
        let get_link_ratio = |end: u64, start, rate: u64| {
            get_ratio(
                end.saturating_sub(start) as f64,
                rate as f64 * elapsed.as_secs_f64(),
            )
        };
        self.pinned_dram_ratio = get_ratio(
            load.dram_pinned_bytes as f64,
            self.profile.dram_bytes as f64,
        );
        let busy_time = end.busy_time.saturating_sub(start.busy_time);
        self.usage = WorkerUsage {
            load_ratio: match self.role {
                Role::Decode => get_ratio(
                    load.running_context_tokens as f64,
                    self.profile.decode_memory_tokens as f64,
                ),
                _ => get_ratio(busy_time.as_secs_f64(), elapsed.as_secs_f64()),
            },
            egress_ratio: get_link_ratio(end.sent_bytes, start.sent_bytes, rates.egress),
            ingress_ratio: get_link_ratio(end.received_bytes, start.received_bytes, rates.ingress),
            queued_prefill_tokens: (load.prefill_queue.iter())
                .map(|queued| u64::from(queued.remaining_tokens))
                .sum(),
            running_sequences: load.running_sequences,
            dram_used_bytes: load.dram_used_bytes,
            dram_capacity_bytes: self.profile.dram_bytes,
            ssd_used_bytes: load.ssd_used_bytes,
            ssd_capacity_bytes: load.ssd_usable_bytes,
            ssd_drive_writes_per_day: load.ssd_drive_writes_per_day,
        };
        let count_hits = |counters: &WorkerCounters| {
            (counters.ssd_hit_blocks).saturating_add(counters.remote_ssd_hit_blocks)
        };
        count_hits(end).saturating_sub(count_hits(&start)) as u32
    }
}
