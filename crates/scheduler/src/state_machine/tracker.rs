//! Follows the workers: applies their connections, reports and silence to the worker table, and
//! keeps the index and the health monitor in step with it. The planner and the pool follow through
//! the tasks that it queues.
//!
//! Suspension is local to this scheduler. Gateways hear only of removal, and keep a worker while
//! any scheduler lists it.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    DeploymentId, Distance, INITIAL_SNAPSHOT_BLOCKS, Message, NetworkCommand, NodeId, NodeInfo,
    PlanRequest, RemoteSource, Role, Timestamp, WorkerReport,
};
use rustc_hash::FxHashMap;

use super::Outputs;
use super::index_feed::IndexFeed;
use super::monitoring::Telemetry;
use super::report_stream::{ReportStream, StreamSettings};
use super::session::Session;
use super::silence::{SilenceLimit, SilenceMonitor};
use crate::health::{GatewayExclusions, HealthAction, HealthMonitor, SharedLinkEstimate};
use crate::index::{SharedIndex, StreamEvents};
use crate::planner::{Decision, LocatedRequest, PlannerTask};
use crate::prefetch::{PrefetchStage, prefetch_value};
use crate::status::Totals;
use crate::topology::AreaIndex;
use crate::workers::{DeploymentTable, Suspension, WorkerMap, WorkerTable};
use crate::{DeploymentIndex, WorkerIndex};

/// Beyond this backlog of one worker, a resync is cheaper than catching up.
const MAX_QUEUED_EVENTS: usize = 200_000;
/// The snapshot credit of all workers together. Without a limit, a fleet's snapshots arrive faster
/// than they apply, and the backlog outgrows the index.
const FLEET_SNAPSHOT_CREDIT_BLOCKS: u32 = 4 << 20;
/// The most snapshot blocks that one report of one worker carries.
const MAX_SNAPSHOT_CREDIT_BLOCKS: u32 = 16_384;
/// Covers the time until a worker that is to be decommissioned reports that it drains.
const DEPARTURE_RESERVATION_TIME: Duration = Duration::from_secs(30);

pub(super) struct FleetTracker {
    deployments: DeploymentTable,
    workers: WorkerTable,
    sessions: WorkerMap<Session>,
    silence: SilenceMonitor,
    index_feed: IndexFeed,
    tasks: Vec<PlannerTask>,
    health: HealthMonitor,
    gateway_zones: FxHashMap<NodeId, AreaIndex>,
}

impl FleetTracker {
    pub fn new(config: &Config, seed: u64, now: Timestamp) -> Self {
        Self {
            deployments: DeploymentTable::new(&config.get_deployment()),
            workers: WorkerTable::default(),
            sessions: WorkerMap::default(),
            silence: SilenceMonitor::new(&config.scheduler),
            index_feed: IndexFeed::new(config.pool.get_min_stripe_blocks(), now),
            tasks: Vec::new(),
            health: HealthMonitor::new(seed),
            gateway_zones: FxHashMap::default(),
        }
    }

    pub fn get_workers(&self) -> &WorkerTable {
        &self.workers
    }

    pub fn get_deployments(&self) -> &DeploymentTable {
        &self.deployments
    }

    pub fn add_gateway(&mut self, gateway: &NodeInfo) {
        self.remove_gateway(gateway.id);
        let location = self.workers.topology.add_location(&gateway.location);
        self.gateway_zones.insert(gateway.id, location.zone);
    }

    pub fn remove_gateway(&mut self, gateway: NodeId) {
        self.get_gateway_exclusions_mut().remove_gateway(gateway);
        self.gateway_zones.remove(&gateway);
    }

    pub fn are_pools_partitioned(&self) -> bool {
        self.health.reachability.are_pools_partitioned()
    }

    pub fn is_deployment_partitioned(&self, deployment: DeploymentIndex) -> bool {
        (self.health.reachability).is_deployment_partitioned(deployment)
    }

    pub fn get_session(&self, worker: WorkerIndex) -> &Session {
        &self.sessions[worker]
    }

    /// Returns false if `worker` is the last of its role and deployment that takes requests and is not about to
    /// leave. Otherwise it counts as about to leave.
    pub fn reserve_departure(&mut self, now: Timestamp, worker: WorkerIndex) -> bool {
        let own_state = &self.workers[worker];
        let can_leave = !own_state.is_active()
            || self.workers.iter().any(|(other, state)| {
                other != worker
                    && state.role == own_state.role
                    && state.deployment == own_state.deployment
                    && state.can_take_attempts()
                    && self.sessions[other].leaving_until <= now
            });
        if can_leave {
            self.sessions[worker].leaving_until = now + DEPARTURE_RESERVATION_TIME;
        }
        can_leave
    }

    pub fn has_serving_worker(&self, deployment: DeploymentIndex) -> bool {
        [Role::Prefill, Role::Decode].into_iter().any(|role| {
            let counts = self.workers.get_role_counts(deployment, role);
            counts.active > counts.draining
        })
    }

    /// Returns whether another deployment with the same model name has a serving worker.
    pub fn has_other_version(&self, deployment: DeploymentIndex) -> bool {
        let name = &self.deployments[deployment].deployment.name;
        self.deployments.iter().any(|(index, other)| {
            index != deployment && other.deployment.name == *name && self.has_serving_worker(index)
        })
    }

    /// Returns the workers of one pool that take attempts, each with whether its drain is deferred.
    pub fn iter_leaving_states(
        &self,
        deployment: DeploymentIndex,
        role: Role,
    ) -> impl Iterator<Item = bool> {
        (self.workers.iter())
            .filter(move |(_, state)| (state.deployment, state.role) == (deployment, role))
            .filter(|(_, state)| state.can_take_attempts())
            .map(|(worker, _)| self.sessions[worker].is_leaving)
    }

    pub fn get_index(&self) -> &SharedIndex {
        self.index_feed.get_index()
    }

    pub fn get_queued_event_count(&self) -> usize {
        self.index_feed.get_queued_event_count()
    }

    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.silence.is_input_backlogged = is_backlogged;
    }

    pub fn take_live_events(&mut self) -> Vec<StreamEvents> {
        self.index_feed.take_live_events()
    }

    pub fn get_gateway_exclusions(&self) -> &GatewayExclusions {
        &self.health.reachability.gateways
    }

    pub fn get_gateway_exclusions_mut(&mut self) -> &mut GatewayExclusions {
        &mut self.health.reachability.gateways
    }

    /// Returns `request`, which has just arrived, with the workers that `gateway` excludes.
    pub fn receive_request(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        mut request: Arc<PlanRequest>,
    ) -> Arc<PlanRequest> {
        let gateways = &mut self.health.reachability.gateways;
        if let Some(workers) = &request.new_excluded_workers {
            gateways.set_excluded_workers(now, gateway, workers.clone());
        }
        let excluded = gateways.record_request(now, gateway, self.workers.get_count());
        if !(excluded.is_empty() && request.excluded_workers.is_empty()) {
            Arc::make_mut(&mut request).excluded_workers = excluded.clone();
        }
        request
    }

    /// Returns `None` if no worker has the request's deployment.
    pub fn locate_request(
        &mut self,
        received_at: Timestamp,
        gateway: NodeId,
        request: Arc<PlanRequest>,
    ) -> Option<LocatedRequest> {
        let deployment = self.deployments.find_index(request.deployment)?;
        let excluded = (self.health.reachability).exclude_workers(
            gateway,
            &request,
            deployment,
            &mut self.workers,
        );
        self.apply_changes();
        let assumed_blocks = request
            .assumed_cached_blocks
            .map(|count| count.min(request.chain.len() as u32));
        let mut located = LocatedRequest::new(
            request,
            deployment,
            received_at,
            excluded,
            &self.get_index().read(),
        );
        located.gateway_zone = self.gateway_zones.get(&gateway).copied();
        if let Some(block_count) = assumed_blocks {
            located.lookup.assume_prefix(block_count);
        }
        Some(located)
    }

    /// Returns the decision among those versions of `request` that have workers, can hand it off,
    /// and are not `is_closed`.
    pub fn create_decision(
        &mut self,
        received_at: Timestamp,
        gateway: NodeId,
        request: &Arc<PlanRequest>,
        is_closed: impl Fn(DeploymentId) -> bool,
    ) -> Option<Decision> {
        let mut locate_version = |version: Arc<PlanRequest>| {
            let deployment = self.deployments.find_index(version.deployment)?;
            // A prompt without a full block needs no transfer between the pools. An admitted request
            // goes on, so that its prefill does not compete with new requests when the partition ends.
            let lacks_handoff = self.is_deployment_partitioned(deployment)
                && !version.is_admitted
                && !version.chain.is_empty();
            match lacks_handoff || is_closed(version.deployment) {
                true => None,
                false => self.locate_request(received_at, gateway, version),
            }
        };
        if request.other_versions.is_empty() {
            return locate_version(request.clone()).map(Decision::new);
        }
        let mut versions =
            (request.iter_versions()).filter_map(|version| locate_version(version.into()));
        let mut decision = Decision::new(versions.next()?);
        decision.other_versions.extend(versions);
        Some(decision)
    }

    pub fn queue_task(&mut self, task: PlannerTask) {
        self.tasks.push(task);
    }

    pub fn take_tasks(&mut self) -> Vec<PlannerTask> {
        std::mem::take(&mut self.tasks)
    }

    /// Returns the next worker that has been silent for `scheduler.worker_removal_timeout`.
    pub fn poll_lost_worker(&mut self) -> Option<WorkerIndex> {
        self.silence.poll_exceeded(SilenceLimit::Removal)
    }

    /// No known worker may have the address of `peer`.
    pub fn add_worker(
        &mut self,
        now: Timestamp,
        peer: &NodeInfo,
        first_seen_at: Option<Timestamp>,
    ) {
        (self.get_gateway_exclusions_mut()).record_worker_start(now, peer.id);
        let deployment = self
            .deployments
            .find_index(peer.deployment.get_id())
            .unwrap_or_else(|| {
                let index = self.deployments.insert(&peer.deployment);
                self.queue_task(PlannerTask::AddDeployment(
                    index,
                    peer.deployment.clone().into(),
                ));
                index
            });
        self.deployments.add_worker(deployment);
        let session = Session::new(now, peer, first_seen_at);
        let worker = (self.workers).insert(peer.id, deployment, peer.role, &peer.location);
        self.sessions.insert(worker, session);
        self.silence.record_message(worker);
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex, telemetry: &mut Telemetry) {
        telemetry
            .switch_log
            .remove_worker(&self.sessions[worker].name);
        self.suspend_worker(worker, Suspension::Disconnected);
        let deployment = self.workers[worker].deployment;
        self.deployments.remove_worker(deployment);
        self.workers.remove(worker);
        self.sessions.remove(worker);
        self.silence.remove_worker(worker);
        self.health.remove_worker(worker);
        self.index_feed.remove_worker(worker);
        self.tasks.push(PlannerTask::RemoveWorker(worker));
        self.update_settings(deployment);
    }

    /// The settings that are no part of a deployment's id are those of its youngest worker, so a rolling
    /// restart changes them. Index 0 keeps those of the scheduler's config.
    fn update_settings(&mut self, index: DeploymentIndex) {
        if index == 0 {
            return;
        }
        let members = (self.workers.iter()).filter(|(_, state)| state.deployment == index);
        let youngest = members
            .map(|(worker, _)| &self.sessions[worker])
            .filter_map(|session| Some((session.start_seconds?, &session.deployment)))
            .max_by(|first, second| first.0.total_cmp(&second.0));
        if let Some((_, deployment)) = youngest
            && self.deployments.replace_settings(index, deployment)
        {
            tracing::info!(%deployment, targets = ?deployment.targets, "the latency targets have changed");
            (self.tasks).push(PlannerTask::SetTargets(index, deployment.clone()));
        }
    }

    /// The same process has connected again, and will start a new stream.
    pub fn handle_reconnection(&mut self, worker: WorkerIndex) {
        self.sessions[worker].stream = ReportStream::default();
        self.silence.record_message(worker);
        self.suspend_worker(worker, Suspension::Unsynchronized);
    }

    pub fn handle_disconnection(&mut self, worker: WorkerIndex) {
        self.suspend_worker(worker, Suspension::Disconnected);
        // The next connection starts a new stream, which sends every extent again.
        self.index_feed.remove_worker(worker);
    }

    /// Starts loading what `handle_report` reads. In a large fleet, none of it is in the cache.
    pub fn prefetch_report(
        &self,
        stage: PrefetchStage,
        worker: WorkerIndex,
        report: &WorkerReport,
    ) {
        match stage {
            PrefetchStage::First => {
                prefetch_value(report);
                self.sessions.prefetch_record(worker);
                self.health.prefetch_worker(worker);
                self.workers.prefetch_state(worker);
            }
            PrefetchStage::Second => prefetch_value(&report.fetches[..]),
            PrefetchStage::Third => (report.fetches.iter())
                .filter_map(|sample| self.workers.find_index(sample.source))
                .for_each(|source| {
                    self.health.prefetch_worker(source);
                    self.workers.prefetch_state(source);
                }),
            PrefetchStage::Fourth => {}
        }
    }

    pub fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        mut report: Box<WorkerReport>,
        settings: StreamSettings,
        telemetry: &mut Telemetry,
        outputs: &mut Outputs,
    ) {
        let id = self.workers[worker].id;
        let mut send = |message| outputs.push_back(NetworkCommand::Send(id, message));
        self.silence.record_message(worker);
        self.start_new_stream(now, worker, &report);
        let session = &mut self.sessions[worker];
        (session.last_seen_at, session.is_leaving) = (now, report.load.is_leaving);
        let queued_event_count = self.index_feed.count_queued_events(worker);
        if !session.stream.is_next(&report) || queued_event_count > MAX_QUEUED_EVENTS {
            if session.stream.abandon(now) {
                telemetry.totals.resync_count += 1;
                send(Message::Resync);
            }
            // Attempt updates are missing as well as events, so the worker gets no work meanwhile.
            return self.suspend_worker(worker, Suspension::Unsynchronized);
        }
        session
            .stream
            .accept_report(now, &report, queued_event_count == 0);
        session.stream.send_due_ping(now, settings, &mut send);
        if !report.is_snapshot_complete && queued_event_count == 0 {
            let share = FLEET_SNAPSHOT_CREDIT_BLOCKS / self.workers.get_count() as u32;
            let block_count = share.clamp(INITIAL_SNAPSHOT_BLOCKS, MAX_SNAPSHOT_CREDIT_BLOCKS);
            send(Message::SnapshotCredit(block_count));
        }
        if let Some(status) = report.role.as_deref() {
            (telemetry.switch_log).record_status(now, &session.name, &session.role_status, status);
            session.role_status.clone_from(status);
        }
        let block_tokens = self.deployments[self.workers[worker].deployment]
            .deployment
            .block_tokens;
        telemetry.record_report(
            &report,
            u64::from(session.record_usage(now, &report)) * u64::from(block_tokens),
        );
        let events = std::mem::take(&mut report.events);
        (self.index_feed).submit_events(worker, session.stream.is_indexed(), events);
        let written_at = now - session.stream.get_report_age();
        let old_state = self.workers[worker];
        self.update_state(now, worker, &report);
        self.count_remote_bytes(worker, &report, &mut telemetry.totals);
        // A report that changes the role can end attempts of the old one, so its load applies first.
        let can_skip = self.silence.is_input_backlogged && self.workers[worker] == old_state;
        if (self.sessions[worker].stream).coalesce_report(&mut report, can_skip) {
            self.queue_task(PlannerTask::ApplyReport(worker, written_at, report));
        }
        self.apply_changes();
    }

    fn count_remote_bytes(&self, reader: WorkerIndex, report: &WorkerReport, totals: &mut Totals) {
        for sample in &report.fetches {
            let Some(source) = self.workers.find_index(sample.source) else {
                continue;
            };
            let distance =
                (self.workers[reader].location).get_distance(self.workers[source].location);
            let count_bytes =
                |is_counted: bool| u64::from(is_counted) * u64::from(sample.byte_count);
            totals.cross_domain_bytes += count_bytes(distance != Distance::SameDomain);
            totals.cross_zone_bytes += count_bytes(distance == Distance::OtherZone);
        }
    }

    fn update_state(&mut self, now: Timestamp, worker: WorkerIndex, report: &WorkerReport) {
        let is_unreachable =
            (self.get_gateway_exclusions()).is_unreachable(now, self.workers[worker].id);
        if is_unreachable && self.workers[worker].is_active() {
            self.suspend_worker(worker, Suspension::Unreachable);
        }
        let session = &self.sessions[worker];
        self.workers.update_state(worker, |state| {
            state.suspension = is_unreachable.then_some(Suspension::Unreachable);
            state.role = session.role_status.role;
            state.is_switching = !session.role_status.can_take_work();
            state.is_draining = report.load.is_draining;
            state.has_engine_failed = report.load.has_engine_failed;
            state.is_indexed = session.stream.is_indexed();
            state.slow_ssd_percent = session.get_slow_ssd_percent(report);
            state.max_context_tokens = session.get_max_context_tokens();
        });
        let link_rate =
            (session.meter.as_ref()).and_then(|meter| meter.profile.link_bytes_per_second);
        (self.health.slow_devices).record_load(now, worker, &report.load, link_rate);
        for sample in &report.fetches {
            (self.health).record_fetch(now, worker, sample, &self.workers);
        }
    }

    /// An obsolete estimate of a slow engine or link may have caused the refusal.
    pub fn record_refusal(&mut self, now: Timestamp) {
        self.health.slow_devices.record_refusal(now);
    }

    pub fn record_slow_links(&mut self, now: Timestamp, links: &[SharedLinkEstimate]) {
        self.health.slow_devices.record_shared_links(now, links);
    }

    /// If `report` is the first of a stream, replaces all that was known of the worker.
    fn start_new_stream(&mut self, now: Timestamp, worker: WorkerIndex, report: &WorkerReport) {
        let (0, Some(profile)) = (report.sequence_number, &report.profile) else {
            return;
        };
        self.suspend_worker(worker, Suspension::Unsynchronized);
        let mut state = self.workers[worker];
        if self.sessions[worker].start_seconds.is_none() {
            let start_seconds = now.as_secs_f64() - report.uptime.as_secs_f64();
            (self.deployments).record_worker_start(state.deployment, start_seconds);
            self.sessions[worker].start_seconds = Some(start_seconds);
            self.update_settings(state.deployment);
        }
        let session = &mut self.sessions[worker];
        session.set_profile(
            now,
            &self.deployments[state.deployment].deployment,
            profile,
            report,
        );
        session.stream.restart();
        self.index_feed.start_stream(worker);
        state.role = (report.role.as_ref()).map_or(state.role, |status| status.role);
        let profile = Box::new(profile.clone());
        self.queue_task(PlannerTask::AddWorker(worker, state, profile));
        self.health.add_worker(worker);
    }

    /// Suspends silent workers, and degrades or restores others. Returns the number of overdue
    /// workers if they are the majority, and otherwise 0.
    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        tick_gap: Duration,
        outputs: &mut Outputs,
    ) -> u32 {
        self.silence.advance_time(tick_gap);
        while let Some(worker) = self.silence.poll_exceeded(SilenceLimit::Suspension) {
            if self.workers[worker].is_active() {
                self.suspend_worker(worker, Suspension::Silent);
                self.health.record_silence(now, worker);
            }
        }
        for action in self.health.handle_tick(now, &mut self.workers) {
            match action {
                HealthAction::LogDegradation(index) => {
                    let evidence = self.workers.describe_degradation(index);
                    tracing::warn!(worker = ?self.sessions[index].name, evidence, "a worker is degraded");
                }
                HealthAction::LogRecovery(index) => {
                    tracing::info!(worker = ?self.sessions[index].name, "a degraded worker has recovered");
                }
                HealthAction::SetAreaCut { area, is_cut } => {
                    let name = self.workers.topology.describe_area(area);
                    match is_cut {
                        true => tracing::warn!(
                            "fetches to and from {name} fail, so plans avoid its link"
                        ),
                        false => tracing::info!("fetches to and from {name} succeed again"),
                    }
                    self.tasks.push(PlannerTask::SetAreaCut(area, is_cut));
                }
                HealthAction::ProbeEngine(worker) => {
                    let id = self.workers[worker].id;
                    outputs.push_back(NetworkCommand::Send(id, Message::ProbeEngine));
                }
                HealthAction::ProbeLink { reader, source } => {
                    let [reader, source] = [reader, source].map(|index| self.workers[index].id);
                    outputs.push_back(NetworkCommand::Send(reader, Message::ProbeLink { source }));
                }
                HealthAction::ProbePath {
                    reader,
                    source,
                    bytes_per_second,
                } => {
                    let [reader, source] = [reader, source].map(|index| &self.workers[index]);
                    let probe = Message::ProbePath(Box::new(RemoteSource {
                        worker: source.id,
                        distance: source.location.get_distance(reader.location),
                        bytes_per_second,
                    }));
                    outputs.push_back(NetworkCommand::Send(reader.id, probe));
                }
                HealthAction::Probe { reader, source } => {
                    let [reader, source] = [reader, source].map(|index| &self.workers[index]);
                    let probe = Message::Probe {
                        source: source.id,
                        is_remote: source.location != reader.location,
                    };
                    outputs.push_back(NetworkCommand::Send(reader.id, probe));
                }
            }
        }
        self.apply_changes();
        let overdue = self
            .silence
            .iter_overdue()
            .map(|worker| &self.workers[worker]);
        let overdue = overdue.filter(|state| state.is_active() && state.role != Role::Auto);
        let overdue_count = overdue.count() as u32;
        self.silence.is_majority_overdue =
            2 * overdue_count > self.workers.sum_pool_counts(|counts| counts.active);
        overdue_count * u32::from(self.silence.is_majority_overdue)
    }

    /// Does a bounded amount of work.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.index_feed.handle_timeout(now);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.index_feed.poll_timeout()
    }

    fn suspend_worker(&mut self, worker: WorkerIndex, cause: Suspension) {
        if self.workers[worker].is_active() {
            tracing::info!(worker = ?self.sessions[worker].name, ?cause, "suspending a worker");
        }
        (self.workers).update_state(worker, |state| state.suspension = Some(cause));
        self.apply_changes();
    }

    /// Updates the filter of index lookups and the planner's rankings, which derive from the table.
    fn apply_changes(&mut self) {
        while let Some(worker) = self.workers.poll_change() {
            let state = &self.workers[worker];
            (self.index_feed.get_index().write()).set_suspended(worker, !state.is_active());
            self.tasks.push(PlannerTask::ApplyState(worker, *state));
        }
    }
}
