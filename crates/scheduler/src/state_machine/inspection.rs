//! What the admin port and the checks read from the scheduler, and ask of it.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{
    LookupBody, LookupFinding, RequestId, Role, SchedulerState, Tier, Timestamp,
};

use super::Scheduler;
use super::tracker::FleetTracker;
use crate::WorkerIndex;
use crate::deletion::DeletionService;
use crate::index::ChainLookup;
use crate::status::{
    GatewayStatus, HotPrefix, Overview, RefusalCount, SchedulerStatus, SharedLinkStatus, Targets,
    Totals, Verdict, WorkerCondition, WorkerCounts, WorkerStatus, WorkerUsage,
};
use crate::telemetry::{
    DecisionRecord, EarlierNodes, LookupReply, NodeRecord, apply_verdict, summarize_areas,
};
use crate::workers::{Suspension, WorkerState};

/// The share of requests that must be good.
const TARGET_GOOD_RATIO: f32 = 0.99;

fn get_condition(state: &WorkerState, is_degraded: bool) -> WorkerCondition {
    let is_stopping = state.is_draining && !state.has_engine_failed;
    match state.suspension {
        Some(Suspension::Disconnected) if is_stopping => WorkerCondition::Stopped,
        Some(Suspension::Disconnected) => WorkerCondition::Disconnected,
        Some(_) => WorkerCondition::Suspended,
        None if is_stopping => WorkerCondition::Draining,
        None if is_degraded => WorkerCondition::Degraded,
        None if !state.is_indexed => WorkerCondition::Syncing,
        None => WorkerCondition::Active,
    }
}

pub(super) fn get_worker_status(
    now: Timestamp,
    fleet: &FleetTracker,
    worker: WorkerIndex,
) -> WorkerStatus {
    let (state, session) = (&fleet.get_workers()[worker], fleet.get_session(worker));
    let degradation = match state.has_engine_failed {
        true => Some("its engine is unavailable".to_owned()),
        false => fleet.get_workers().describe_degradation(worker),
    };
    let mut status = WorkerStatus {
        name: session.name.clone(),
        address: state.id.to_address(),
        location: session.location.clone(),
        role: state.role,
        deployment: fleet.get_deployments()[state.deployment].label.clone(),
        next_role: (session.role_status.switch.as_ref()).map(|switch| switch.target),
        condition: get_condition(state, degradation.is_some()),
        degradation: (state.suspension == Some(Suspension::Unreachable))
            .then(|| "no gateway reaches its advertised address".to_owned()),
        is_excluded: !state.can_take_attempts(),
        absent_seconds: None,
        report_age_seconds: 0.0,
        usage: WorkerUsage::default(),
    };
    if state.is_active() {
        status.degradation = degradation;
        status.report_age_seconds = session.stream.get_report_age().as_secs_f32();
        status.usage = (session.meter.as_ref()).map_or(status.usage, |meter| meter.usage);
    } else {
        // `metered_at` is at most a second before the last report.
        status.absent_seconds = Some((now - session.metered_at).as_secs_f64());
    }
    status
}

impl Scheduler {
    pub fn get_state(&self) -> SchedulerState {
        // The planner may wait for the index, so it is never locked while the index is.
        let booking_count = self.planner.lock().get_booking_count();
        let (fleet, index) = (&self.fleet, self.get_index().read());
        let connected = fleet
            .get_workers()
            .iter()
            .filter(|(_, state)| state.is_connected());
        SchedulerState {
            booking_count,
            index: connected
                .map(|(worker, _)| {
                    (
                        fleet.get_session(worker).name.to_string(),
                        index.get_digest(worker),
                    )
                })
                .collect(),
        }
    }

    fn list_shared_links(&self, now: Timestamp) -> Vec<SharedLinkStatus> {
        let (planner, areas) = (
            self.planner.lock(),
            self.fleet.get_workers().topology.iter_areas(),
        );
        Vec::from_iter(areas.filter_map(|(area, name)| {
            let ([outbound, inbound], (zone, domain)) =
                (planner.get_link_usage(now, area)?, name.clone());
            Some(SharedLinkStatus {
                zone,
                domain,
                outbound,
                inbound,
            })
        }))
    }

    pub fn get_deletions(&self) -> &DeletionService {
        &self.deletions
    }

    pub fn get_deletions_mut(&mut self) -> &mut DeletionService {
        &mut self.deletions
    }

    /// Orders concurrent decommissions. Returns false if this one would leave a role without workers.
    pub fn reserve_decommission(&mut self, now: Timestamp, worker_name: &str) -> bool {
        (self.deletions.find_connected_worker(worker_name))
            .and_then(|id| self.fleet.get_workers().find_index(id))
            .is_none_or(|worker| self.fleet.reserve_departure(now, worker))
    }

    /// Asks a connected worker to hand over its blocks and leave. Repeating this has no effect.
    pub fn decommission_worker(&mut self, worker_name: &str) {
        self.deletions.decommission_worker(worker_name);
    }

    pub fn get_overview(&self) -> Overview {
        let (fleet, planner) = (&self.fleet, self.planner.lock());
        let count_workers = |role| WorkerCounts {
            active: fleet
                .get_workers()
                .sum_role_counts(role, |counts| counts.active),
            suspended: fleet
                .get_workers()
                .sum_role_counts(role, |counts| counts.suspended),
        };
        Overview {
            prediction_errors: planner.get_prediction_errors(),
            is_ready: self.readiness.heartbeat.is_ready,
            is_index_complete: self.readiness.heartbeat.is_index_complete,
            are_pools_partitioned: fleet.are_pools_partitioned(),
            peer_worker_count: self.readiness.get_peer_worker_count(),
            gateway_count: self.telemetry.gateway_monitor.iter_connected().count() as u32,
            prefill_workers: count_workers(Role::Prefill),
            decode_workers: count_workers(Role::Decode),
            degraded_worker_count: fleet.get_workers().sum_counts(|counts| counts.impaired),
            booking_count: planner.get_booking_count(),
            queued_event_count: fleet.get_queued_event_count() as u64,
            index: self.get_index().read().get_size(),
            roles: self
                .controls
                .values()
                .map(|control| control.roles.manager.summary)
                .sum(),
            role_switch_count: self.telemetry.switch_log.switch_count,
            totals: Totals {
                suspension_count: fleet.get_workers().suspension_count,
                ..self.telemetry.totals
            },
        }
    }

    /// The name is left empty, for the driver.
    pub fn get_status(&self, now: Timestamp) -> SchedulerStatus {
        let (gateways, workers) = self.list_nodes(now);
        let (mut recent_traffic, refusal_rates) = self.telemetry.traffic.summarize_recent_traffic();
        if !self.telemetry.gateway_monitor.has_current_report(now) {
            // The requests that clients now fail to send are counted nowhere.
            recent_traffic.good_ratio = None;
            recent_traffic.first_token_p50_seconds = None;
            recent_traffic.first_token_p99_seconds = None;
        }
        let connected = self.telemetry.gateway_monitor.iter_connected();
        let requests = &self.config.requests;
        let mut status = SchedulerStatus {
            name: String::new(),
            verdict: Verdict::default(),
            deletions: self.deletions.get_status(),
            targets: Targets {
                good_ratio: TARGET_GOOD_RATIO,
                first_token_seconds: requests.first_token_target.as_secs_f32(),
                token_interval_seconds: requests.token_interval_target.as_secs_f32(),
            },
            policy: self.config.policy.name,
            uptime_seconds: (now - self.telemetry.started_at).as_secs_f64(),
            overview: self.get_overview(),
            gateway_names: connected.map(|(_, name)| name.to_owned()).collect(),
            refusals: count_refusals(&gateways, &refusal_rates),
            gateways,
            areas: summarize_areas(&workers),
            other_schedulers: self.telemetry.gateway_monitor.list_schedulers(now),
            workers,
            deployments: self.list_deployments(),
            role_switches: self.telemetry.switch_log.list_switches(now),
            links: self.list_shared_links(now),
            hot_prefixes: self.find_hot_prefixes(now),
            recent_traffic,
            history: self.telemetry.traffic.samples.iter().copied().collect(),
        };
        apply_verdict(&mut status);
        status
    }

    pub(super) fn get_unix_time(&self, now: Timestamp) -> Duration {
        self.clock_origin + (now - Timestamp::ZERO)
    }

    /// Includes the absent nodes.
    fn list_nodes(&self, now: Timestamp) -> (Vec<GatewayStatus>, Vec<WorkerStatus>) {
        let (earlier_nodes, unix_time) = (&self.telemetry.earlier_nodes, self.get_unix_time(now));
        let mut gateways = self.telemetry.gateway_monitor.list_gateways(now);
        gateways.extend(earlier_nodes.iter_gateways(unix_time));
        let mut workers = self.list_current_workers(now);
        workers.extend(self.telemetry.departures.iter_workers(now));
        workers.extend(earlier_nodes.iter_workers(unix_time));
        let decommissioned_names = self.deletions.list_decommissioned_names();
        workers.retain(|worker| {
            worker.condition.is_available() || !decommissioned_names.contains(&*worker.name)
        });
        (gateways, workers)
    }

    /// Returns what the next process needs for [`Self::restore_nodes`], or `None` while the earlier records are more complete.
    pub fn list_node_records(&self, now: Timestamp) -> Option<Vec<NodeRecord>> {
        let unix_time = self.get_unix_time(now);
        if self.telemetry.earlier_nodes.is_awaiting_nodes(unix_time) {
            return None;
        }
        let (gateways, workers) = self.list_nodes(now);
        let gateways = (gateways.iter()).map(|status| NodeRecord::from_gateway(unix_time, status));
        let workers = (workers.iter()).map(|status| NodeRecord::from_worker(unix_time, status));
        Some(gateways.chain(workers).collect())
    }

    /// Call it before the first connection.
    pub fn restore_nodes(&mut self, now: Timestamp, records: Vec<NodeRecord>) {
        self.telemetry.earlier_nodes = EarlierNodes::new(self.get_unix_time(now), records);
    }

    /// Omits the old entry of a worker that has returned at another address.
    fn list_current_workers(&self, now: Timestamp) -> Vec<WorkerStatus> {
        let fleet = &self.fleet;
        let mut sessions_by_name = BTreeMap::<_, Vec<_>>::new();
        for (index, _) in (fleet.get_workers().iter()).filter(|(_, state)| state.is_active()) {
            let session = fleet.get_session(index);
            sessions_by_name
                .entry(&session.name)
                .or_default()
                .push(session);
        }
        let statuses = fleet.get_workers().iter().filter_map(|(index, state)| {
            let session = fleet.get_session(index);
            let has_returned = !state.is_active()
                && (sessions_by_name.get(&session.name).into_iter().flatten())
                    .any(|other| other.is_successor_of(session));
            (!has_returned).then(|| get_worker_status(now, fleet, index))
        });
        statuses.collect()
    }

    /// Returns this scheduler's recorded decisions about `request`, the oldest first.
    pub fn find_decisions(&self, request: RequestId) -> Vec<DecisionRecord> {
        self.telemetry.decisions.find_decisions(request)
    }

    pub(crate) fn describe_decisions(&self, requests: &[RequestId]) -> Vec<LookupFinding> {
        self.telemetry.describe_decisions(requests, &self.fleet)
    }

    /// Asks other nodes about requests. Returns the number for [`Self::get_lookup_replies`].
    pub(crate) fn start_lookup(&mut self, now: Timestamp, question: &LookupBody) -> u64 {
        self.telemetry
            .start_lookup(now, question, &mut self.outputs)
    }

    pub(crate) fn get_lookup_replies(&self, number: u64) -> Option<Vec<LookupReply>> {
        self.telemetry.lookups.get_replies(number)
    }

    fn find_hot_prefixes(&self, now: Timestamp) -> Vec<HotPrefix> {
        let mut lookup = ChainLookup::default();
        let mut hot_prefixes = Vec::new();
        for (prefix, request_ratio) in self.telemetry.prefix_sampler.find_hot_prefixes(now) {
            let last_index = prefix.len() - 1;
            let fingerprint = prefix[last_index].to_fingerprint();
            let deployment = self.telemetry.prefix_sampler.find_deployment(prefix);
            let mut hot_prefix = HotPrefix {
                id: format!("{fingerprint:08x}"),
                token_count: prefix.len() as u64
                    * u64::from(self.fleet.get_deployments().get_block_tokens(deployment)),
                request_ratio,
                dram_replica_count: 0,
                ssd_replica_count: 0,
                target_replica_count: self.pool.get_target_copy_count(now, prefix[last_index]),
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
