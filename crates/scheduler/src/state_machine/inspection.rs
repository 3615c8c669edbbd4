//! Read-only views of the scheduler, for the admin port and for checks.

use kvfleet_protocol::{RequestId, Role, SchedulerState, Tier, Timestamp};

use super::Scheduler;
use super::workers::Worker;
use crate::index::ChainLookup;
use crate::status::{HotPrefix, Overview, SchedulerStatus, WorkerCondition, WorkerStatus};
use crate::telemetry::DecisionRecord;

impl Worker {
    fn get_condition(&self, is_degraded: bool) -> WorkerCondition {
        if !self.is_connected {
            WorkerCondition::Disconnected
        } else if !self.is_active {
            WorkerCondition::Suspended
        } else if self.is_draining {
            WorkerCondition::Draining
        } else if is_degraded {
            WorkerCondition::Degraded
        } else if !self.stream.is_indexed() {
            WorkerCondition::Syncing
        } else {
            WorkerCondition::Active
        }
    }

    fn get_status(&self, degradation: Option<String>) -> WorkerStatus {
        WorkerStatus {
            name: self.name.clone(),
            address: self.id.to_address(),
            role: self.role,
            condition: self.get_condition(degradation.is_some()),
            degradation,
            report_age_seconds: self.stream.get_report_age().as_secs_f32(),
            usage: self
                .meter
                .as_ref()
                .map(|meter| meter.usage)
                .unwrap_or_default(),
        }
    }
}

impl Scheduler {
    pub fn get_state(&self) -> SchedulerState {
        let connected = self
            .workers
            .iter()
            .filter(|(_, worker)| worker.is_connected);
        SchedulerState {
            booking_count: self.planner.get_booking_count(),
            index: connected
                .map(|(index, worker)| {
                    let digest = self.get_index().read().get_digest(index);
                    (worker.name.to_string(), digest)
                })
                .collect(),
        }
    }

    pub fn get_overview(&self) -> Overview {
        let mut overview = Overview {
            is_ready: self.readiness.heartbeat.is_ready,
            is_index_complete: self.readiness.heartbeat.is_index_complete,
            gateway_count: self.gateways.iter_names().len() as u32,
            booking_count: self.planner.get_booking_count(),
            queued_event_count: self.index_feed.get_backlog().get_event_count() as u64,
            index: self.get_index().read().get_size(),
            totals: self.totals,
            ..Overview::default()
        };
        for (_, worker) in self.workers.iter() {
            let counts = match worker.role {
                Role::Prefill => &mut overview.prefill_workers,
                _ => &mut overview.decode_workers,
            };
            counts.active += u32::from(worker.is_active);
            counts.suspended += u32::from(!worker.is_active);
        }
        overview
    }

    pub fn get_status(&self, now: Timestamp) -> SchedulerStatus {
        SchedulerStatus {
            policy: self.config.policy.name,
            uptime_seconds: (now - self.started_at).as_secs_f64(),
            overview: self.get_overview(),
            gateway_names: self.gateways.iter_names().cloned().collect(),
            workers: self
                .workers
                .iter()
                .map(|(index, worker)| worker.get_status(self.health.describe_degradation(index)))
                .collect(),
            hot_prefixes: self.find_hot_prefixes(now),
            history: self.traffic.samples.iter().copied().collect(),
        }
    }

    /// Returns this scheduler's recorded decisions about `request`, the oldest first.
    pub fn find_decisions(&self, request: RequestId) -> Vec<DecisionRecord> {
        self.decisions.find_decisions(request)
    }

    fn find_hot_prefixes(&self, now: Timestamp) -> Vec<HotPrefix> {
        let mut lookup = ChainLookup::default();
        let mut hot_prefixes = Vec::new();
        for (prefix, request_ratio) in self.prefix_sampler.find_hot_prefixes(now) {
            let last_index = prefix.len() - 1;
            let fingerprint = prefix[last_index].to_fingerprint();
            let mut hot_prefix = HotPrefix {
                id: format!("{fingerprint:08x}"),
                token_count: prefix.len() as u64 * u64::from(self.config.model.block_tokens),
                request_ratio,
                dram_replica_count: 0,
                ssd_replica_count: 0,
                target_replica_count: self.planner.get_target_copy_count(now, prefix[last_index]),
            };
            let index = self.get_index().read();
            index.find_holdings(prefix, 0, &mut lookup);
            index.visit_block_holders(&lookup, last_index as u32, |_, tier, _| match tier {
                Tier::Dram => hot_prefix.dram_replica_count += 1,
                Tier::Ssd => hot_prefix.ssd_replica_count += 1,
            });
            hot_prefixes.push(hot_prefix);
        }
        hot_prefixes
    }
}
