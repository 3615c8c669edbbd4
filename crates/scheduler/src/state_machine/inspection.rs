//! Read-only views of the scheduler, for the admin port and for checks.

use std::collections::BTreeMap;

use kvfleet_protocol::{RequestId, Role, SchedulerState, Tier, Timestamp};

use super::Scheduler;
use super::workers::Worker;
use crate::WorkerIndex;
use crate::index::ChainLookup;
use crate::status::{
    GatewayStatus, HotPrefix, Overview, RefusalCount, RosterState, SchedulerStatus, Targets,
    Verdict, WorkerCondition, WorkerStatus, WorkerUsage,
};
use crate::telemetry::{DecisionRecord, compute_verdict};

/// The share of requests that must be good.
const TARGET_GOOD_RATIO: f32 = 0.99;

impl Worker {
    fn get_condition(&self, is_degraded: bool) -> WorkerCondition {
        if !self.is_connected && self.is_draining {
            WorkerCondition::Stopped
        } else if !self.is_connected {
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
}

impl Scheduler {
    pub(super) fn get_worker_status(&self, now: Timestamp, index: WorkerIndex) -> WorkerStatus {
        let (worker, degradation) = (
            &self.workers[index],
            self.health.describe_degradation(index),
        );
        let is_unreachable =
            worker.is_connected && self.reachability.is_unreachable(now, worker.id);
        let degradation = degradation.or_else(|| {
            is_unreachable.then(|| "no gateway reaches its advertised address".to_owned())
        });
        let mut status = WorkerStatus {
            name: worker.name.clone(),
            address: worker.id.to_address(),
            role: worker.role,
            next_role: (worker.role_status.switch.as_ref()).map(|switch| switch.target),
            condition: worker.get_condition(degradation.is_some()),
            degradation: None,
            absent_seconds: None,
            report_age_seconds: 0.0,
            usage: WorkerUsage::default(),
        };
        if status.condition.is_available() {
            status.degradation = degradation;
            status.report_age_seconds = worker.stream.get_report_age().as_secs_f32();
            status.usage = (worker.meter.as_ref()).map_or(status.usage, |meter| meter.usage);
        } else {
            // The silence clock is slow while most workers are silent. `metered_at` is real time,
            // and at most a second before the last report.
            let silence = match worker.meter {
                Some(_) => now - worker.metered_at,
                None => self.silence_clock.get_time() - worker.last_seen_at,
            };
            status.absent_seconds = Some(silence.as_secs_f64());
        }
        status
    }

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
            prediction_errors: self.planner.get_prediction_errors(),
            is_ready: self.readiness.heartbeat.is_ready,
            is_index_complete: self.readiness.heartbeat.is_index_complete,
            peer_worker_count: self.readiness.get_peer_worker_count(),
            gateway_count: self.gateways.iter_names().len() as u32,
            booking_count: self.planner.get_booking_count(),
            queued_event_count: self.index_feed.get_backlog().get_event_count() as u64,
            index: self.get_index().read().get_size(),
            roles: self.roles.summary,
            role_switch_count: self.switch_log.switch_count,
            totals: self.totals,
            ..Overview::default()
        };
        for (index, worker) in self.workers.iter() {
            overview.degraded_worker_count +=
                u32::from(self.health.describe_degradation(index).is_some());
            let counts = match worker.role {
                Role::Prefill => &mut overview.prefill_workers,
                _ => &mut overview.decode_workers,
            };
            counts.active += u32::from(worker.is_active);
            counts.suspended += u32::from(!worker.is_active);
        }
        overview
    }

    /// The name is left empty, for the driver.
    pub fn get_status(&self, now: Timestamp) -> SchedulerStatus {
        let gateways = self.gateway_monitor.list_gateways(now);
        let (mut recent_traffic, refusal_rates) = self.traffic.summarize_recent_traffic();
        if !self.gateway_monitor.has_current_report(now) {
            // The requests that clients now fail to send are counted nowhere.
            recent_traffic.good_ratio = None;
            recent_traffic.first_token_p50_seconds = None;
            recent_traffic.first_token_p99_seconds = None;
        }
        let workers = (self.workers.iter()).map(|(index, _)| self.get_worker_status(now, index));
        let workers = workers
            .chain(self.departures.iter_workers(now))
            .filter(|worker| {
                worker.condition.is_available()
                    || self.get_roster_state(&worker.name) != RosterState::Decommissioned
            });
        let requests = &self.config.requests;
        let mut status = SchedulerStatus {
            name: String::new(),
            verdict: Verdict::default(),
            targets: Targets {
                good_ratio: TARGET_GOOD_RATIO,
                first_token_seconds: requests.first_token_target.as_secs_f32(),
                token_interval_seconds: requests.token_interval_target.as_secs_f32(),
            },
            policy: self.config.policy.name,
            uptime_seconds: (now - self.started_at).as_secs_f64(),
            overview: self.get_overview(),
            gateway_names: self.gateways.iter_names().cloned().collect(),
            refusals: count_refusals(&gateways, &refusal_rates),
            gateways,
            other_schedulers: self.gateway_monitor.list_schedulers(now),
            workers: workers.collect(),
            role_switches: self.switch_log.list_switches(now),
            hot_prefixes: self.find_hot_prefixes(now),
            recent_traffic,
            history: self.traffic.samples.iter().copied().collect(),
        };
        status.verdict = compute_verdict(&status);
        status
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

fn count_refusals(gateways: &[GatewayStatus], rates: &BTreeMap<String, f32>) -> Vec<RefusalCount> {
    let mut totals = BTreeMap::<_, u64>::new();
    for (reason, &count) in gateways
        .iter()
        .flat_map(|gateway| &gateway.outcomes.refused_counts)
    {
        let total = totals.entry(reason).or_default();
        *total = total.saturating_add(count);
    }
    let mut refusals: Vec<_> = (totals.into_iter())
        .map(|(reason, total_count)| RefusalCount {
            reason: reason.clone(),
            recent_rate: rates.get(reason).copied().unwrap_or(0.0),
            total_count,
        })
        .collect();
    refusals.sort_by_key(|refusal| std::cmp::Reverse(refusal.total_count));
    refusals
}
