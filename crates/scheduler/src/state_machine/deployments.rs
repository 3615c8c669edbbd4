//! What a scheduler decides for each deployment: its workers' roles and its share of the traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    DeploymentState, GatewayReport, LatencyTargets, Message, NodeId, PlanRequest, Role,
    RoleAuthority, Timestamp, TrafficSummary,
};

use super::Scheduler;
use super::roles::RoleObserver;
use super::rollout_order::{ROLES, RoleDepartures};
use super::tracker::FleetTracker;
use crate::planner::versions::{
    ShrinkDetector, VersionInput, VersionShare, compute_shares, is_routed_by_load,
    select_drain_timeout,
};
use crate::status::DeploymentStatus;
use crate::telemetry::TrafficHistory;
use crate::workers::WorkerState;
use crate::{DeploymentIndex, WorkerIndex};

/// Exceeds the longest backoff of a gateway between two plan requests for one answer.
const WAITING_ANSWER_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct DeploymentControl {
    pub roles: RoleObserver,
    /// Those of `roles`.
    targets: Option<LatencyTargets>,
    pub authority: RoleAuthority,
    pub min_drain_timeout: Duration,
    /// Until then, an admitted answer is taken to wait for workers.
    answers_wait_until: Timestamp,
    /// Answers wait, and the model has another version.
    defers_drains: bool,
    /// Every worker of a role has a deferred drain, so only the waiting answers get plans.
    pub is_closed: bool,
    /// At the last tick, it served beside another version.
    pub was_present: bool,
    shrink_detector: ShrinkDetector,
    /// For each of [`ROLES`].
    pub role_departures: [RoleDepartures; 2],
    pub last_planned_at: Timestamp,
    pub traffic: TrafficHistory,
    totals: TrafficSummary,
}

impl DeploymentControl {
    pub fn record_refusal(&mut self, now: Timestamp, request: &PlanRequest) {
        // A request with other versions does not depend on this one.
        if (request.is_admitted || request.has_preempted_answer)
            && request.other_versions.is_empty()
        {
            self.answers_wait_until = now + WAITING_ANSWER_LIFETIME;
        }
    }

    /// A leaving worker may drain as soon as another one of its role stays.
    pub fn is_drain_deferred(&self, fleet: &FleetTracker, worker: WorkerIndex) -> bool {
        let state = &fleet.get_workers()[worker];
        self.defers_drains
            && (!fleet.get_session(worker).is_leaving
                || state.is_switching
                || (fleet.iter_leaving_states(state.deployment, state.role))
                    .all(|is_leaving| is_leaving))
    }

    pub fn get_expected_role_counts(&self) -> Option<[u32; 2]> {
        let counts = (self.role_departures).map(|departures| departures.get_expected_count());
        Some(counts).filter(|counts| *counts != [0; 2])
    }
}

impl Scheduler {
    /// Returns whether new requests of the deployment can get plans.
    pub(super) fn is_deployment_open(&self, index: DeploymentIndex) -> bool {
        let control = self.controls.get(&self.fleet.get_deployments()[index].id);
        self.is_deployment_ready(index) && control.is_none_or(|control| !control.is_closed)
    }

    pub(super) fn is_deployment_ready(&self, index: DeploymentIndex) -> bool {
        self.readiness.heartbeat.is_ready && self.fleet.get_workers().has_both_roles(index)
    }

    pub(super) fn update_controls(&mut self, now: Timestamp) {
        let deployments = self.fleet.get_deployments();
        self.controls
            .retain(|&id, _| deployments.find_index(id).is_some());
        for (index, entry) in deployments.iter() {
            let is_ready = self.is_deployment_ready(index);
            let create_observer =
                || RoleObserver::new(&self.config.apply_targets(&entry.deployment), index, now);
            let control = self
                .controls
                .entry(entry.id)
                .or_insert_with(|| DeploymentControl {
                    roles: create_observer(),
                    targets: entry.deployment.targets,
                    authority: RoleAuthority::default(),
                    min_drain_timeout: Duration::ZERO,
                    answers_wait_until: Timestamp::ZERO,
                    defers_drains: false,
                    is_closed: false,
                    was_present: false,
                    shrink_detector: ShrinkDetector::default(),
                    role_departures: Default::default(),
                    last_planned_at: now,
                    traffic: TrafficHistory::new(now),
                    totals: TrafficSummary::default(),
                });
            // The planner's demand totals restart with new targets, and the observer reads their differences.
            if control.targets != entry.deployment.targets {
                (control.roles, control.targets) = (create_observer(), entry.deployment.targets);
            }
            // A deployment that has left and returned since the last tick can have another index.
            control.roles.deployment = index;
            control.traffic.handle_tick(now);
            (control.shrink_detector).record_worker_count(now, entry.worker_count);
            let reported_counts = self.reported_role_counts.remove(&entry.id);
            for (departures, full_count) in
                (control.role_departures.iter_mut()).zip(reported_counts.unwrap_or_default())
            {
                departures.restore_expected_count(now, full_count);
            }
            for (departures, role) in control.role_departures.iter_mut().zip(ROLES) {
                let counts = self.fleet.get_workers().get_role_counts(index, role);
                departures.record_counts(now, counts.active - counts.draining, counts.draining);
            }
            control.roles.handle_tick(
                now,
                control.last_planned_at,
                &self.planner,
                &self.fleet,
                &self.gateways,
                &mut self.outputs,
            );
            control.authority = control
                .roles
                .get_authority(now, control.last_planned_at, is_ready);
        }
    }

    pub(super) fn record_summary(&mut self, summary: &TrafficSummary) {
        if let Some(control) = self.controls.get_mut(&summary.deployment) {
            control.totals.add_summary(summary);
            control.traffic.current.summary.add_summary(summary);
            control.traffic.record_lost_requests(summary.failed_count);
        }
    }

    /// A report has totals, so the first one of a connection adds nothing.
    pub(super) fn record_gateway_report(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        report: &GatewayReport,
    ) {
        let monitor = &mut self.telemetry.gateway_monitor;
        let Some(previous) = monitor.record_report(now, gateway, report, &mut self.outputs) else {
            return;
        };
        (self.telemetry.traffic).record_outcomes(&previous.outcomes, &report.outcomes);
        for (id, total) in &report.refused_counts_by_deployment {
            if let Some(control) = self.controls.get_mut(id) {
                let earlier = previous.refused_counts_by_deployment.get(id);
                (control.traffic).record_refusals(total.saturating_sub(*earlier.unwrap_or(&0)));
            }
        }
    }

    pub fn list_deployments(&self) -> Vec<DeploymentStatus> {
        let create_status = |label: &String| DeploymentStatus {
            label: label.clone(),
            fixed_share: self
                .traffic_rules
                .get_fixed_share(label)
                .map(|share| share as f32),
            ..DeploymentStatus::default()
        };
        let (deployments, states) = (self.fleet.get_deployments(), &self.deployment_states);
        let mut statuses = Vec::from_iter(states.iter().filter_map(|state| {
            let id = state.deployment.get_id();
            let (index, control) = (deployments.find_index(id)?, self.controls.get(&id)?);
            let [prefill_worker_count, decode_worker_count] = [Role::Prefill, Role::Decode]
                .map(|role| self.fleet.get_workers().get_role_counts(index, role).active);
            let roles = control.roles.manager.summary;
            Some(DeploymentStatus {
                is_model_unavailable: prefill_worker_count + decode_worker_count > 0
                    && !states.iter().any(|other| {
                        other.share > 0.0 && other.deployment.name == state.deployment.name
                    }),
                share: state.share,
                prefill_worker_count,
                decode_worker_count,
                needed_worker_count: roles.needed_prefill_workers + roles.needed_decode_workers,
                recent_traffic: control.traffic.summarize_recent_traffic().0,
                totals: control.totals,
                ..create_status(&deployments[index].label)
            })
        }));
        statuses.extend(
            self.traffic_rules
                .iter_share_labels()
                .map(create_status)
                .filter(|status| status.fixed_share.is_some()),
        );
        // A label can also be that of a rule, or of disconnected workers with other weights.
        statuses.sort_by_cached_key(|status| {
            (
                status.label.clone(),
                status.prefill_worker_count + status.decode_worker_count == 0,
            )
        });
        statuses.dedup_by(|status, previous| status.label == previous.label);
        statuses
    }

    /// Gives the planner and the gateways the present shares.
    pub(super) fn update_shares(&mut self, now: Timestamp) {
        let (deployments, workers) = (self.fleet.get_deployments(), self.fleet.get_workers());
        let mut planner = self.planner.lock();
        let mut models = BTreeMap::<&str, (Vec<_>, Vec<_>)>::new();
        let (mut shares, mut all_inputs) = (Vec::new(), Vec::new());
        for (index, entry) in deployments.iter() {
            shares.resize(index as usize + 1, VersionShare::default());
            let is_closed = (self.controls.get(&entry.id)).is_some_and(|control| control.is_closed);
            if let Some(usage) = planner.get_usage(now, index).filter(|_| !is_closed) {
                let input = VersionInput {
                    fixed_share: self.traffic_rules.get_fixed_share(&entry.label),
                    capacities: usage.capacities,
                    grown_at: entry.grown_at,
                    is_shrinking: (self.controls.get(&entry.id))
                        .is_some_and(|control| control.shrink_detector.is_shrinking(now)),
                };
                models
                    .entry(&entry.deployment.name)
                    .or_default()
                    .extend([(index, input)]);
                all_inputs.push((index, input));
            }
        }
        for (indices, inputs) in models.values() {
            for (&index, share) in indices.iter().zip(compute_shares(inputs.iter().copied())) {
                shares[index as usize] = share;
            }
        }
        for (index, entry) in deployments.iter() {
            // Neither shares nor growth tell which version an operator replaces next.
            let has_other_version = self.fleet.has_other_version(index);
            let count_available = |role| {
                let is_available = |state: &WorkerState| {
                    (state.deployment, state.role) == (index, role) && state.can_take_attempts()
                };
                let available = workers.iter().filter(|(_, state)| is_available(state));
                available.take(2).count()
            };
            if let Some(control) = self.controls.get_mut(&entry.id) {
                control.roles.is_routed_by_load = (models.get(&*entry.deployment.name))
                    .is_some_and(|(_, inputs)| is_routed_by_load(inputs));
                let has_waiting_answers = now < control.answers_wait_until;
                control.defers_drains = has_other_version && has_waiting_answers;
                // It stays closed after the last answer has resumed, until its workers drain.
                control.is_closed = (control.defers_drains || control.is_closed)
                    && ROLES.into_iter().any(|role| {
                        let states = self.fleet.iter_leaving_states(index, role);
                        states.min() == Some(true)
                    });
                control.roles.has_fallback = !has_waiting_answers
                    && (models.get(&*entry.deployment.name))
                        .is_some_and(|(indices, _)| indices.iter().any(|&other| other != index));
                control.min_drain_timeout = match has_other_version {
                    true => select_drain_timeout(
                        planner.get_usage(now, index),
                        count_available(Role::Prefill).min(count_available(Role::Decode)) > 1,
                    ),
                    false => Duration::ZERO,
                };
            }
        }
        planner.versions.set_inputs(&all_inputs);
        drop(planner);
        let entries = deployments
            .iter()
            .filter(|(_, entry)| entry.worker_count > 0);
        let states = Arc::from_iter(entries.map(|(index, entry)| {
            let iter_decode_sessions = || {
                (workers.iter_largest(index, Role::Decode))
                    .take(kvfleet_protocol::MAX_CHOICE_COUNT as usize)
                    .map(|worker| self.fleet.get_session(worker))
            };
            DeploymentState {
                deployment: entry.deployment.clone(),
                is_ready: self.is_deployment_open(index),
                has_workers: ([Role::Prefill, Role::Decode].into_iter())
                    .any(|role| workers.get_role_counts(index, role).active > 0),
                // Measured capacities vary with each report, and each change is a message to every gateway.
                share: (shares[index as usize].fraction * 1e3).round() as f32 / 1e3,
                max_context_tokens: workers
                    .get_max_context_tokens(index, Role::Prefill)
                    .min(workers.get_max_context_tokens(index, Role::Decode)),
                decode_memories: iter_decode_sessions()
                    .filter_map(|session| session.get_decode_memory_tokens())
                    .collect(),
                lacks_prefix_sharing: iter_decode_sessions()
                    .filter_map(|session| session.has_prefix_sharing())
                    .max()
                    == Some(false),
            }
        }));
        if states != self.deployment_states {
            self.deployment_states = Arc::clone(&states);
            self.send_to_gateways(Message::Deployments(states));
        }
    }
}
