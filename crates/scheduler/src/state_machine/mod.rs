//! The scheduler's state machine: membership, the index and the planner, without I/O.
//!
//! An input passes three stages: the fleet tracker turns it into planner tasks, the planner executes
//! those, and `complete_tasks` applies them to the pool and replies. [`Scheduler::handle_network_event`]
//! runs all three at once. A driver can instead run the second on another thread.

mod deployments;
mod gateways;
mod handover;
mod index_feed;
mod inspection;
mod labels;
mod lookups;
mod membership;
mod monitoring;
mod plan_queue;
mod pool_queries;
mod presence;
mod rate_relay;
mod readiness;
mod report_stream;
mod roles;
mod rollout_order;
mod rule_replica;
mod session;
mod silence;
mod tracker;
mod validation;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, PolicyName};
use kvfleet_protocol::{
    CacheScope, DeploymentId, DeploymentState, FlexHints, Message, NetworkCommand, NetworkEvent,
    NodeId, Plan, PlanReply, PlanRequest, PoolAnswer, PoolQuery, PoolScope, Precedence,
    RefusalReason, RoleAuthority, ScopeAnswer, TenantId, Timestamp, TrafficRules, WorkerReport,
    pack_rate_updates,
};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::deletion::{DeletionService, DurableLog};
use crate::index::{SharedIndex, StreamEvents};
use crate::planner::versions::EstimateHistory;
use crate::planner::{Decision, Explanation, Headroom, Planner, PlannerTask};
use crate::prefetch::PrefetchStage;
use crate::replication::Pool;
use deployments::DeploymentControl;
use gateways::GatewayTable;
use handover::HandoverRelay;
use monitoring::Telemetry;
pub(crate) use plan_queue::{Disposition, RequestClass};
use plan_queue::{PlanQueue, QueuedRequest};
use rate_relay::RateRelay;
use readiness::Readiness;
use report_stream::{StreamSettings, select_report_interval};
use rule_replica::RuleReplica;
use tracker::FleetTracker;

/// The time between checks of workers' silence and of readiness.
const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The longest time between two heartbeats to a gateway.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

type Outputs = VecDeque<NetworkCommand>;

pub struct Scheduler {
    config: Config,
    fleet: FleetTracker,
    /// A driver may execute tasks on another thread, so only ticks and inspections lock it here.
    planner: Arc<Mutex<Planner>>,
    pool: Pool,
    gateways: GatewayTable,
    /// When each was refused. It is disconnected later, so that it tries again.
    refused_workers: BTreeMap<NodeId, Timestamp>,
    plan_queue: PlanQueue,
    deletions: DeletionService,
    handovers: HandoverRelay,
    controls: BTreeMap<DeploymentId, DeploymentControl>,
    /// The [`WorkerReport::expected_role_counts`] since the last tick.
    reported_role_counts: BTreeMap<DeploymentId, [u32; 2]>,
    /// As last sent to the gateways.
    deployment_states: Arc<[DeploymentState]>,
    traffic_rules: TrafficRules,
    rule_replica: RuleReplica,
    /// The rules have come from the disk or from another node, or a majority has none.
    has_learned_rules: bool,
    /// A round, and the rules to merge once a majority has saved it.
    binding_confirmation: Option<(u64, TrafficRules)>,
    /// The Unix time of [`Timestamp::ZERO`].
    clock_origin: Duration,
    rate_relay: RateRelay,
    estimates: EstimateHistory,
    readiness: Readiness,
    stream_settings: StreamSettings,
    telemetry: Telemetry,
    outputs: Outputs,
    last_tick_at: Timestamp,
    last_planned_at: Timestamp,
    next_heartbeat_at: Timestamp,
}

impl Scheduler {
    /// `seed` must differ from that of every other process.
    pub fn new(config: &Config, seed: u64, now: Timestamp, log: Option<DurableLog>) -> Self {
        let planner = Planner::new(config, seed);
        Self {
            config: config.clone(),
            estimates: planner.versions.estimates.clone(),
            planner: Arc::new(planner.into()),
            fleet: FleetTracker::new(config, seed, now),
            pool: Pool::new(config, !seed),
            gateways: GatewayTable::default(),
            refused_workers: BTreeMap::new(),
            plan_queue: PlanQueue::default(),
            deletions: DeletionService::new(config, seed, now, log),
            handovers: HandoverRelay::default(),
            controls: BTreeMap::new(),
            reported_role_counts: BTreeMap::new(),
            deployment_states: Arc::default(),
            traffic_rules: TrafficRules::default(),
            rule_replica: RuleReplica::default(),
            has_learned_rules: false,
            binding_confirmation: None,
            clock_origin: Duration::ZERO,
            rate_relay: RateRelay::default(),
            readiness: Readiness::default(),
            stream_settings: StreamSettings::default(),
            telemetry: Telemetry::new(config, now),
            outputs: VecDeque::new(),
            last_tick_at: now,
            last_planned_at: now,
            next_heartbeat_at: now,
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        self.start_event(now, event);
        self.start_next_request(now, RequestClass::New);
        self.start_next_request(now, RequestClass::Resumption);
        self.finish_input(now);
    }

    /// Does a bounded amount of work. While index events are queued, the next timeout has passed.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.start_timeout(now);
        self.finish_input(now);
    }

    /// Does what a driver that calls the `start_` methods does on other threads.
    fn finish_input(&mut self, now: Timestamp) {
        let (mut tasks, events) = self.take_work();
        self.get_index().apply_events(events);
        self.planner
            .lock()
            .execute_tasks(&mut tasks, self.get_index(), &|| now);
        self.complete_tasks(now, tasks);
    }

    /// Returns the tasks for the planner and the events for the index. Each must keep its order.
    pub(crate) fn take_work(&mut self) -> (Vec<PlannerTask>, Vec<StreamEvents>) {
        (self.fleet.take_tasks(), self.fleet.take_live_events())
    }

    /// Starts loading what the reports among `events` read, so that their cache misses overlap.
    pub(crate) fn prefetch_reports(&self, events: &[NetworkEvent]) {
        let reports =
            SmallVec::<[_; 32]>::from_iter(events.iter().filter_map(|event| match event {
                NetworkEvent::Received(peer, Message::Report(report)) => {
                    Some((self.fleet.get_workers().find_index(*peer)?, &**report))
                }
                _ => None,
            }));
        for stage in PrefetchStage::ALL {
            (reports.iter())
                .for_each(|&(worker, report)| self.fleet.prefetch_report(stage, worker, report));
        }
    }

    /// Takes the oldest queued plan request of `class`, if there is one, and returns what becomes of it.
    pub(crate) fn start_next_request(
        &mut self,
        now: Timestamp,
        class: RequestClass,
    ) -> Option<Disposition> {
        let (queued, mut disposition) = self.plan_queue.pop(now, class)?;
        let (gateway, request) = (queued.gateway, queued.request);
        if disposition == Disposition::Decide && !self.readiness.heartbeat.is_ready {
            disposition = Disposition::Refuse(RefusalReason::Unavailable);
        }
        if disposition == Disposition::Decide {
            let needs_version = request.has_preempted_answer
                || request.is_admitted && request.other_versions.is_empty();
            let is_closed = |id| {
                !needs_version
                    && self
                        .controls
                        .get(&id)
                        .is_some_and(|control| control.is_closed)
            };
            match self
                .fleet
                .create_decision(queued.received_at, gateway, &request, is_closed)
            {
                Some(decision) => {
                    (self.fleet).queue_task(PlannerTask::Decide(gateway, decision.into()))
                }
                None => disposition = Disposition::Refuse(RefusalReason::Unavailable),
            }
        }
        match disposition {
            Disposition::Decide => {}
            Disposition::Refuse(reason) => {
                self.record_decision(now, &request, Err(reason), None);
                self.send_reply(
                    gateway,
                    &request,
                    None,
                    Err(reason),
                    0.0,
                    FlexHints::default(),
                );
            }
            // Nothing is recorded. The reply only shows the gateway that this scheduler runs.
            Disposition::Expire => self.send_reply(
                gateway,
                &request,
                None,
                Err(RefusalReason::Unavailable),
                0.0,
                FlexHints::default(),
            ),
        }
        Some(disposition)
    }

    /// Takes the tasks that the planner has executed, in order.
    pub(crate) fn complete_tasks(&mut self, now: Timestamp, tasks: Vec<PlannerTask>) {
        for task in tasks {
            let pool = &mut self.pool;
            match task {
                PlannerTask::AddWorker(worker, state, profile) => {
                    pool.add_worker(worker, state.location, &profile)
                }
                PlannerTask::ApplyState(worker, state) if !state.is_active() => {
                    pool.handle_suspension(now, worker)
                }
                PlannerTask::ApplyReport(worker, _, report) => {
                    if let Some(state) = self.fleet.get_workers().get(worker) {
                        pool.handle_report(now, worker, &report, state);
                    }
                }
                PlannerTask::Decide(gateway, decision) => {
                    self.complete_decision(now, gateway, decision)
                }
                PlannerTask::BookShared(located, plan)
                    if self.config.policy.name == PolicyName::Kvfleet
                        && !plan.service_tier.is_flex() =>
                {
                    if let Some(deployment) = self
                        .fleet
                        .get_deployments()
                        .find_deployment(located.request.deployment)
                    {
                        let (request, workers) = (&located.request, self.fleet.get_workers());
                        let block_bytes = deployment.get_block_bytes() as f64;
                        pool.handle_shared(now, request, &located.lookup, block_bytes);
                        pool.order_lifetime_copies(request, &plan, workers, block_bytes);
                    }
                }
                PlannerTask::Admit(attempt) => pool.handle_admitted(now, attempt),
                PlannerTask::Cancel(attempt) => pool.handle_cancelled(attempt),
                PlannerTask::AddDeployment(..)
                | PlannerTask::SetTargets(..)
                | PlannerTask::RemoveWorker(_)
                | PlannerTask::SetAreaCut(..)
                | PlannerTask::ApplyState(..)
                | PlannerTask::WithdrawDemand(_)
                | PlannerTask::BookShared(..) => {}
            }
        }
    }

    fn complete_decision(&mut self, now: Timestamp, gateway: NodeId, mut decision: Box<Decision>) {
        let (request, lookup) = (&decision.located.request, &decision.located.lookup);
        if let Some(prices) = &decision.prices
            && self.config.hardware.ssd_drive_writes_per_day.is_some()
            && request.attempt.number == 1
            && request.precedence == Precedence::FirstAttempt
        {
            let settings = &mut self.stream_settings;
            let byte_count = request.chain.len() as u64 * prices.block_bytes as u64;
            settings.demand_bytes += byte_count / u64::from(settings.active_worker_count.max(1));
        }
        if let (Ok(plan), Some(prices)) = (&mut decision.result, &decision.prices)
            && !plan.service_tier.is_flex()
        {
            (self.pool).prepare_plan(now, request, lookup, prices, self.fleet.get_workers(), plan);
        }
        let plan = decision.result.as_ref().map_err(|&reason| reason);
        self.record_decision(now, request, plan, Some(decision.explanation));
        let retry_after_seconds = decision.explanation.retry_after_seconds;
        self.send_reply(
            gateway,
            request,
            decision.refused_version,
            decision.result.map(Arc::new),
            retry_after_seconds,
            decision.explanation.flex_hints,
        );
    }

    fn record_decision(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        plan: Result<&Plan, RefusalReason>,
        explanation: Option<Explanation>,
    ) {
        self.last_planned_at = now;
        if plan.is_err()
            && let Some(control) = self.controls.get_mut(&request.deployment)
        {
            control.record_refusal(now, request);
        }
        if request.precedence == Precedence::Flex {
            // A gateway repeats the request until it has a plan. It is no demand for any role.
            if plan.is_ok() || request.attempt.number == 1 {
                (self.telemetry).record_decision(now, request, plan, explanation);
            }
            return;
        }
        if plan.is_err() {
            self.fleet.record_refusal(now);
        }
        (self.telemetry).record_decision(now, request, plan, explanation);
        if let Some(control) = self.controls.get_mut(&request.deployment) {
            control.last_planned_at = now;
            control.roles.manager.record_decision(request, plan.err());
        }
    }

    fn send_reply(
        &mut self,
        gateway: NodeId,
        request: &PlanRequest,
        refused_version: Option<DeploymentId>,
        result: Result<Arc<Plan>, RefusalReason>,
        retry_after_seconds: f32,
        flex_hints: FlexHints,
    ) {
        let (attempt, deployment) = (
            request.attempt,
            refused_version.unwrap_or(request.deployment),
        );
        self.send(
            gateway,
            Message::PlanReply(PlanReply {
                attempt,
                deployment,
                result,
                retry_after_ms: NonZeroU16::new((retry_after_seconds * 1e3).ceil() as u16),
                flex_hints,
            }),
        );
        self.gateways.grant_credit(gateway, &mut self.outputs);
    }

    /// Returns the scope of a pool client's request that starts now.
    pub fn get_pool_scope(&self, scope: CacheScope) -> Option<PoolScope> {
        let view = self.deletions.get_log_view();
        let can_answer =
            self.readiness.can_answer_pool_queries && !self.deletions.is_behind_followers();
        can_answer.then(|| PoolScope {
            salt: scope.salt,
            epoch: view.log.get_epoch(scope),
            position: view.get_position(),
        })
    }

    pub fn answer_scope_query(
        &self,
        now: Timestamp,
        scope: CacheScope,
        mut workers: Vec<NodeId>,
    ) -> Option<ScopeAnswer> {
        workers.retain(|&worker| self.deletions.lacks_deletion(worker, scope));
        Some(ScopeAnswer {
            scope: self.get_pool_scope(scope)?,
            deletion_age: self.deletions.get_deletion_age(now, scope),
            lagging_workers: workers,
        })
    }

    pub fn handle_pool_query(&mut self, tenant: TenantId, query: &PoolQuery) -> PoolAnswer {
        if !self.readiness.can_answer_pool_queries {
            return None;
        }
        self.telemetry.totals.pool_query_count += 1;
        let seed = self.telemetry.totals.pool_query_count;
        let stripe_blocks = self.config.pool.get_min_stripe_blocks();
        let is_holder = |worker| match *query {
            PoolQuery::Locate { salt, .. } => !self
                .deletions
                .lacks_deletion(worker, CacheScope { tenant, salt }),
            _ => true,
        };
        let mut steps = pool_queries::answer_pool_query(
            &self.fleet,
            &self.pool,
            query,
            is_holder,
            stripe_blocks,
            seed,
        )?;
        // A worker that lacks the deletion would accept the put.
        if let PoolQuery::Place {
            scope: Some(scope), ..
        } = query
            && self.deletions.is_scope_obsolete(tenant, scope)
        {
            steps.truncate(1);
            let blocks = &mut steps.first_mut()?.blocks;
            blocks.end = blocks.start;
        }
        Some(steps)
    }

    pub(crate) fn start_timeout(&mut self, now: Timestamp) {
        if now >= self.last_tick_at + TICK_INTERVAL {
            self.handle_tick(now);
        }
        if self.pool.poll_timeout().is_some_and(|due| due <= now) {
            let index = self.fleet.get_index().read();
            (self.pool).handle_timeout(now, &index, self.fleet.get_workers());
        }
        self.fleet.handle_timeout(now);
    }

    /// A driver sets this while it cannot keep up with reports. Suspending their senders would
    /// turn its own overload into refusals and repair work. The planner then gets half of the reports.
    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.fleet.set_input_backlogged(is_backlogged);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let tick_at = self.last_tick_at + TICK_INTERVAL;
        let timeouts = [self.fleet.poll_timeout(), self.pool.poll_timeout()];
        timeouts.into_iter().flatten().chain([tick_at]).min()
    }

    pub fn poll_output(&mut self) -> Option<NetworkCommand> {
        let mut output = (self.outputs.pop_front()).or_else(|| self.deletions.poll_command());
        while output.is_none() {
            let (worker, order) = self.pool.poll_order()?;
            output = self.fleet.get_workers().get_active_id(worker).map(|id| {
                self.telemetry.totals.pool_order_count += 1;
                NetworkCommand::Send(id, Message::PoolOrder(order.into()))
            });
        }
        output
    }

    pub(crate) fn get_index(&self) -> &SharedIndex {
        self.fleet.get_index()
    }

    pub(crate) fn get_planner(&self) -> &Arc<Mutex<Planner>> {
        &self.planner
    }

    pub(crate) fn start_event(&mut self, now: Timestamp, event: NetworkEvent) {
        if let NetworkEvent::Received(peer, message) = &event
            && let Err(error) = validation::validate_message(message, self.fleet.get_deployments())
        {
            tracing::warn!(%peer, error, "closing the connection of a peer with an invalid message");
            return self.outputs.push_back(NetworkCommand::Reset(*peer));
        }
        let retained_labels = self.list_retained_labels(&event);
        let replaceable_versions = self.list_replaceable_versions(now, &retained_labels);
        self.telemetry
            .observe_connection(now, &event, &retained_labels);
        self.deletions.handle_event(now, &event);
        if self.rule_replica.observe_connection(&event) {
            self.advance_rules();
        }
        match event {
            NetworkEvent::Connected { peer, .. } => {
                self.handle_connection(now, &peer, &retained_labels);
                self.record_replaced_versions(now, replaceable_versions);
            }
            NetworkEvent::SchedulerRankChanged { .. } => {}
            NetworkEvent::Disconnected(peer) => self.handle_disconnection(peer),
            NetworkEvent::Received(peer, Message::Report(report)) => {
                self.handle_report(now, peer, report)
            }
            NetworkEvent::Received(peer, Message::RuleSync(sync)) => {
                self.handle_rule_sync(peer, &sync)
            }
            NetworkEvent::Received(peer, Message::Handover(message)) => {
                let command =
                    (self.handovers).route_message(self.fleet.get_workers(), peer, &message);
                self.outputs.extend(command);
            }
            NetworkEvent::Received(peer, message) => {
                if self.gateways.contains(peer) {
                    self.handle_gateway_message(now, peer, message);
                }
            }
        }
    }

    fn handle_report(&mut self, now: Timestamp, peer: NodeId, report: Box<WorkerReport>) {
        let (fleet, telemetry) = (&mut self.fleet, &mut self.telemetry);
        if let Some(worker) = fleet.get_workers().find_index(peer)
            && fleet.get_workers()[worker].is_connected()
        {
            if report.profile.is_some() && fleet.get_session(worker).meter.is_none() {
                self.readiness.record_join(now);
            }
            (self.readiness).record_peer_worker_count(report.peer_worker_count);
            let deployment = fleet.get_deployments()[fleet.get_workers()[worker].deployment].id;
            let control = self.controls.get(&deployment);
            (self.reported_role_counts).extend(
                report
                    .expected_role_counts
                    .map(|counts| (deployment, counts)),
            );
            let settings = StreamSettings {
                defers_drain: control
                    .is_some_and(|control| control.is_drain_deferred(fleet, worker)),
                expected_role_counts: control.and_then(DeploymentControl::get_expected_role_counts),
                min_drain_timeout: control
                    .map_or(Duration::ZERO, |control| control.min_drain_timeout),
                authority: control.map_or_else(RoleAuthority::default, |control| control.authority),
                awaits_other_role: rollout_order::awaits_other_role(
                    now,
                    fleet,
                    &self.controls,
                    worker,
                ),
                ..self.stream_settings
            };
            fleet.handle_report(now, worker, report, settings, telemetry, &mut self.outputs);
        }
    }

    fn handle_gateway_message(&mut self, now: Timestamp, gateway: NodeId, message: Message) {
        if let Message::GatewayReport(report) = &message {
            return self.record_gateway_report(now, gateway, report);
        }
        let fleet = &mut self.fleet;
        (self.telemetry).handle_gateway_message(now, gateway, &message, fleet, &mut self.outputs);
        match message {
            Message::PlanRequest(request) => {
                self.estimates.record_request(now, &request);
                let request = fleet.receive_request(now, gateway, request);
                match self.deletions.is_obsolete(&request) {
                    true => self.send(gateway, Message::ObsoleteEpoch(request.attempt)),
                    false => self.plan_queue.push(QueuedRequest {
                        gateway,
                        request,
                        received_at: now,
                    }),
                }
            }
            Message::PlanAdmitted(attempt) => fleet.queue_task(PlannerTask::Admit(attempt)),
            Message::PlanShared(request, plan) => {
                if let Some(control) = self.controls.get_mut(&request.deployment) {
                    control.roles.manager.record_shared_plan();
                }
                self.estimates.record_request(now, &request);
                let request = fleet.receive_request(now, gateway, request);
                if let Some(located) = fleet.locate_request(now, gateway, request) {
                    fleet.queue_task(PlannerTask::BookShared(located.into(), plan));
                }
            }
            Message::TrafficSummary(summary) => self.record_summary(&summary),
            Message::TrafficRules(rules) => self.merge_traffic_rules(&rules),
            Message::RateQuery(attempt, tenant) => {
                let totals = self.rate_relay.create_receipt(now, gateway, tenant);
                self.send(gateway, Message::RateReceipt(attempt, totals.into()));
            }
            Message::RateUpdates(updates) => {
                let new_updates = self.rate_relay.merge_updates(now, gateway, &updates);
                pack_rate_updates(&new_updates).for_each(|message| self.send_to_gateways(message));
            }
            Message::DemandWithdrawn(request) => {
                fleet.queue_task(PlannerTask::WithdrawDemand(request))
            }
            Message::PlanCancelled(attempt) => {
                self.plan_queue.cancel_attempt(attempt);
                fleet.queue_task(PlannerTask::Cancel(attempt));
            }
            _ => {}
        }
    }

    fn handle_tick(&mut self, now: Timestamp) {
        let tick_gap = now - std::mem::replace(&mut self.last_tick_at, now);
        self.telemetry.handle_tick(now);
        self.deletions.handle_tick(now);
        let expired = self.refused_workers.extract_if(.., |_, refused_at| {
            now - *refused_at > self.config.scheduler.worker_timeout
        });
        self.outputs
            .extend(expired.map(|entry| NetworkCommand::Reset(entry.0)));
        let overdue_count = self.fleet.handle_tick(now, tick_gap, &mut self.outputs);
        while let Some(worker) = self.fleet.poll_lost_worker() {
            let status = inspection::get_worker_status(now, &self.fleet, worker);
            tracing::info!(worker = ?status.name, "removing a worker");
            // If the worker still runs, it reconnects and starts a new stream.
            (self.outputs).push_back(NetworkCommand::Reset(self.fleet.get_workers()[worker].id));
            // The worker may have returned at another address before its old entry timed out.
            let has_returned = self.has_successor(worker);
            let replaced_version = self
                .find_sole_deployment(now, worker)
                .filter(|_| has_returned);
            self.remove_worker(worker);
            if let Some(id) = replaced_version {
                self.set_presence(id, false);
            }
            if !has_returned {
                self.telemetry.departures.record_removal(now, status);
            }
        }
        (self.handovers).decline_lost_offers(self.fleet.get_workers(), &mut self.outputs);
        let has_readiness_changed =
            self.readiness
                .update_heartbeat(now, self.fleet.get_workers(), overdue_count);
        let mut planner = self.planner.lock();
        planner.handle_tick(now);
        (self.fleet).record_slow_links(now, &planner.list_slow_links());
        drop(planner);
        self.update_controls(now);
        self.update_presences(now);
        self.update_shares(now);
        let (fleet, readiness) = (&self.fleet, &self.readiness);
        self.stream_settings = StreamSettings {
            report_interval: select_report_interval(
                fleet.get_workers().get_count(),
                self.config.scheduler.worker_timeout,
                now - self.last_planned_at,
            ),
            active_worker_count: readiness.heartbeat.active_worker_count,
            gateway_count: self.gateways.get_count(),
            demand_bytes: self.stream_settings.demand_bytes,
            ..StreamSettings::default()
        };
        // A saturated scheduler could not place the requests that its credit admits.
        let can_grant_credit =
            readiness.heartbeat.is_ready && overdue_count == 0 && !self.plan_queue.is_shedding(now);
        let planner = self.planner.lock();
        let headrooms = fleet.get_deployments().iter().map(|(index, entry)| {
            match can_grant_credit
                && self.is_deployment_open(index)
                && !fleet.is_deployment_partitioned(index)
            {
                true => (entry.id, planner.get_headroom(now, index)),
                false => (entry.id, Headroom::default()),
            }
        });
        self.gateways.set_headroom(headrooms.collect());
        drop(planner);
        if has_readiness_changed || now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
            let mut heartbeat = self.readiness.heartbeat;
            heartbeat.gateway_count = self.gateways.get_count() as u32;
            heartbeat.lacks_rules = self.lacks_rules();
            self.send_to_gateways(Message::SchedulerHeartbeat(heartbeat));
            let expiries = self.rate_relay.ledger.take_overdue_expiries(now);
            pack_rate_updates(&expiries).for_each(|message| self.send_to_gateways(message));
            self.gateways.grant_all_credits(&mut self.outputs);
        }
    }

    fn send(&mut self, peer: NodeId, message: Message) {
        self.outputs.push_back(NetworkCommand::Send(peer, message));
    }

    fn send_to_gateways(&mut self, message: Message) {
        self.outputs
            .extend(self.gateways.broadcast_message(message));
    }
}
