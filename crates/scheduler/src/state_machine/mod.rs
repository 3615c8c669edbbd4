//! The scheduler's state machine: membership, the index and the planner, without I/O.

mod backlog;
mod gateways;
mod handover;
mod index_feed;
mod inspection;
mod monitoring;
mod plan_queue;
mod pool_queries;
mod readiness;
mod report_stream;
mod roles;
mod session;
mod silence;
mod tracker;
mod validation;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    MembershipUpdate, Message, NetworkCommand, NetworkEvent, NodeId, NodeInfo, Plan, PlanReply,
    PlanRequest, PoolAnswer, PoolOrder, PoolQuery, RefusalReason, Role, Timestamp, WorkerReport,
};
use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::deletion::{DeletionService, DurableLog};
use crate::index::{ChainLookup, LiveEvents, SharedIndex};
use crate::planner::Headroom;
use crate::prefetch::PrefetchStage;
use gateways::GatewayTable;
use handover::HandoverRelay;
use monitoring::Telemetry;
pub(crate) use plan_queue::Disposition;
use plan_queue::{PlanQueue, QueuedRequest};
use readiness::Readiness;
use report_stream::{StreamSettings, select_report_interval};
use roles::RoleObserver;
use silence::SilenceLimit;
use tracker::FleetTracker;

/// The time between checks of workers' silence and of readiness.
const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The longest time between two heartbeats to a gateway.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The most workers that a joining worker connects to ahead of use. It dials others on demand.
const MAX_PRECONNECTED_WORKERS: usize = 1024;

type Outputs = VecDeque<NetworkCommand>;

pub struct Scheduler {
    config: Config,
    fleet: FleetTracker,
    gateways: GatewayTable,
    plan_queue: PlanQueue,
    deletions: DeletionService,
    handovers: HandoverRelay,
    roles: RoleObserver,
    readiness: Readiness,
    stream_settings: StreamSettings,
    telemetry: Telemetry,
    /// A buffer for pool queries.
    lookup: ChainLookup,
    outputs: Outputs,
    last_tick_at: Timestamp,
    last_planned_at: Timestamp,
    next_heartbeat_at: Timestamp,
}

impl Scheduler {
    /// `seed` must differ from that of every other process.
    pub fn new(config: &Config, seed: u64, now: Timestamp, log: Option<DurableLog>) -> Self {
        Self {
            config: config.clone(),
            fleet: FleetTracker::new(config, seed, now),
            gateways: GatewayTable::default(),
            plan_queue: PlanQueue::default(),
            deletions: DeletionService::new(config, seed, now, log),
            handovers: HandoverRelay::default(),
            roles: RoleObserver::new(config, now),
            readiness: Readiness::default(),
            stream_settings: StreamSettings::default(),
            telemetry: Telemetry::new(config, now),
            lookup: ChainLookup::default(),
            outputs: VecDeque::new(),
            last_tick_at: now,
            last_planned_at: now,
            next_heartbeat_at: now,
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, mut event: NetworkEvent) {
        self.dispatch_event(now, &mut event);
        self.fleet.index_feed.apply_live_events();
        self.answer_next_request(now);
    }

    /// Handles `events` in order. They stay allocated, so that a driver can free them on another
    /// thread. The driver must also apply `take_live_events` and call `answer_next_request`.
    pub(crate) fn handle_network_events(&mut self, now: Timestamp, events: &mut [NetworkEvent]) {
        let reports =
            SmallVec::<[_; 32]>::from_iter(events.iter().filter_map(|event| match event {
                NetworkEvent::Received(peer, Message::Report(report)) => {
                    Some((self.fleet.workers.find_index(*peer)?, &**report))
                }
                _ => None,
            }));
        for stage in PrefetchStage::ALL {
            (reports.iter())
                .for_each(|&(worker, report)| self.fleet.prefetch_report(stage, worker, report));
        }
        drop(reports);
        for event in events {
            self.dispatch_event(now, event);
        }
    }

    /// Answers the oldest queued plan request, if there is one. Returns what became of it, and the
    /// refusal in the reply.
    pub(crate) fn answer_next_request(
        &mut self,
        now: Timestamp,
    ) -> Option<(Disposition, Option<RefusalReason>)> {
        let (queued, disposition) = self.plan_queue.pop(now)?;
        let result = match disposition {
            // Nothing is recorded. The reply only shows the gateway that this scheduler runs.
            Disposition::Expire => Err(RefusalReason::Unavailable),
            _ => self.decide_request(now, &queued.request, disposition),
        };
        let (attempt, refusal) = (queued.request.attempt, result.as_ref().err().copied());
        self.send(
            queued.gateway,
            Message::PlanReply(PlanReply { attempt, result }),
        );
        self.outputs
            .extend(self.gateways.grant_credit(queued.gateway));
        Some((disposition, refusal))
    }

    fn decide_request(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        disposition: Disposition,
    ) -> Result<Arc<Plan>, RefusalReason> {
        self.last_planned_at = now;
        let (result, explanation) = if disposition == Disposition::Shed {
            (Err(RefusalReason::SchedulerOverload), None)
        } else if !self.readiness.heartbeat.is_ready {
            (Err(RefusalReason::Unavailable), None)
        } else {
            let FleetTracker {
                planner,
                workers,
                pool,
                index_feed,
                ..
            } = &mut self.fleet;
            let decision =
                planner.plan(now, request, &index_feed.get_index().read(), workers, pool);
            (decision.result, Some(decision.explanation))
        };
        let plan = result.as_deref().map_err(|&reason| reason);
        self.telemetry
            .record_decision(now, request, plan, explanation);
        self.roles.manager.record_decision(request, plan.err());
        result
    }

    pub fn handle_pool_query(&mut self, query: &PoolQuery) -> PoolAnswer {
        if !self.readiness.heartbeat.is_ready {
            return None;
        }
        self.telemetry.totals.pool_query_count += 1;
        let seed = self.telemetry.totals.pool_query_count;
        let stripe_blocks = self.config.pool.stripe_blocks;
        pool_queries::answer_pool_query(&self.fleet, query, stripe_blocks, seed, &mut self.lookup)
    }

    /// Does a bounded amount of work. While index events are queued, the next timeout has passed.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.last_tick_at + TICK_INTERVAL {
            self.handle_tick(now);
        }
        self.fleet.handle_timeout(now);
    }

    /// A driver sets this while it cannot keep up with reports. Suspending their senders would
    /// turn its own overload into refusals and repair work.
    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.fleet.silence.is_input_backlogged = is_backlogged;
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let tick_at = self.last_tick_at + TICK_INTERVAL;
        self.fleet.poll_timeout().into_iter().chain([tick_at]).min()
    }

    pub fn poll_output(&mut self) -> Option<NetworkCommand> {
        let output = (self.outputs.pop_front()).or_else(|| self.deletions.poll_command());
        output.or_else(|| {
            let (worker, order) = self.poll_order()?;
            Some(NetworkCommand::Send(
                worker,
                Message::PoolOrder(order.into()),
            ))
        })
    }

    /// Returns the outputs that are orders, for a driver that boxes them on another thread.
    pub(crate) fn poll_order(&mut self) -> Option<(NodeId, PoolOrder)> {
        loop {
            let (worker, order) = self.fleet.pool.poll_order()?;
            if let Some(id) = self.fleet.workers.get_active_id(worker) {
                self.telemetry.totals.pool_order_count += 1;
                return Some((id, order));
            }
        }
    }

    pub(crate) fn get_index(&self) -> &SharedIndex {
        self.fleet.index_feed.get_index()
    }

    pub(crate) fn take_live_events(&mut self, destination: &mut Vec<LiveEvents>) {
        self.fleet.index_feed.take_live_events(destination);
    }

    fn dispatch_event(&mut self, now: Timestamp, event: &mut NetworkEvent) {
        if let NetworkEvent::Received(peer, message) = event
            && let Err(error) = validation::validate_message(message, &self.config.model)
        {
            tracing::warn!(%peer, error, "closing the connection of a peer with an invalid message");
            return self.outputs.push_back(NetworkCommand::Reset(*peer));
        }
        self.telemetry.observe_connection(now, event);
        self.deletions.handle_event(now, event);
        match event {
            NetworkEvent::Connected { peer, .. } => self.handle_connection(now, peer),
            NetworkEvent::SchedulerRankChanged { .. } => {}
            NetworkEvent::Disconnected(peer) => self.handle_disconnection(now, *peer),
            NetworkEvent::Received(peer, Message::Report(report)) => {
                self.handle_report(now, *peer, report)
            }
            NetworkEvent::Received(peer, Message::Handover(message)) => {
                let command = (self.handovers).route_message(&self.fleet.workers, *peer, message);
                self.outputs.extend(command);
            }
            NetworkEvent::Received(peer, message) => {
                if self.gateways.contains(*peer) {
                    self.handle_gateway_message(now, *peer, message);
                }
            }
        }
    }

    fn handle_connection(&mut self, now: Timestamp, peer: &NodeInfo) {
        // An address can return as another process, even with another role.
        match self.fleet.workers.find_index(peer.id) {
            Some(worker) if !peer.role.is_worker() => self.remove_worker(now, worker),
            Some(worker) if self.fleet.sessions[worker].incarnation == peer.incarnation => {
                return self.fleet.handle_reconnection(now, worker);
            }
            Some(worker) => self.fleet.remove_worker(now, worker, &mut self.telemetry),
            None => {}
        }
        match peer.role {
            Role::Gateway => self.add_gateway(peer),
            Role::Prefill | Role::Decode | Role::Auto => self.add_worker(now, peer),
            Role::Scheduler => {}
        }
    }

    fn handle_disconnection(&mut self, now: Timestamp, peer: NodeId) {
        self.gateways.remove(peer);
        if let Some(worker) = self.fleet.workers.find_index(peer) {
            self.fleet.handle_disconnection(now, worker);
            (self.handovers).decline_lost_offers(&self.fleet.workers, &mut self.outputs);
        }
    }

    fn add_gateway(&mut self, peer: &NodeInfo) {
        self.gateways.insert(peer);
        let update = MembershipUpdate {
            added: self.fleet.workers.iter().map(|entry| entry.1.id).collect(),
            removed: Vec::new(),
        };
        self.send(peer.id, Message::Membership(update));
        let heartbeat = self.readiness.heartbeat;
        self.send(peer.id, Message::SchedulerHeartbeat(heartbeat));
    }

    fn add_worker(&mut self, now: Timestamp, peer: &NodeInfo) {
        // Without TLS, a handshake shares its round trip with the first fetch.
        if self.config.security.certificate_directory.is_some() {
            let known = &self.fleet.workers;
            let skipped_count = known.get_count().saturating_sub(MAX_PRECONNECTED_WORKERS);
            let workers = Vec::from_iter(known.iter().skip(skipped_count).map(|entry| entry.1.id));
            self.send(peer.id, Message::Preconnect { workers });
        }
        self.fleet.add_worker(now, peer);
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: vec![peer.id],
            removed: Vec::new(),
        }));
    }

    fn remove_worker(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: Vec::new(),
            removed: vec![self.fleet.workers[worker].id],
        }));
        self.fleet.remove_worker(now, worker, &mut self.telemetry);
    }

    fn handle_report(&mut self, now: Timestamp, peer: NodeId, report: &mut WorkerReport) {
        let Self {
            fleet,
            telemetry,
            outputs,
            ..
        } = self;
        if let Some(worker) = fleet.workers.find_index(peer)
            && fleet.workers[worker].is_connected()
        {
            if report.profile.is_some() && fleet.sessions[worker].meter.is_none() {
                self.readiness.record_join(now);
            }
            (self.readiness).record_peer_worker_count(report.peer_worker_count);
            let settings = self.stream_settings;
            fleet.handle_report(now, worker, report, settings, telemetry, outputs);
        }
    }

    fn handle_gateway_message(&mut self, now: Timestamp, gateway: NodeId, message: &Message) {
        let fleet = &mut self.fleet;
        match *message {
            Message::PlanRequest(ref request) => self.plan_queue.push(QueuedRequest {
                gateway,
                request: request.clone(),
                received_at: now,
            }),
            Message::PlanAdmitted(attempt) => {
                fleet.planner.handle_admitted(attempt);
                fleet.pool.handle_admitted(now, attempt);
            }
            Message::PlanShared(ref request, ref plan) => {
                self.roles.manager.record_shared_plan();
                let (index, pool) = (fleet.index_feed.get_index().read(), &mut fleet.pool);
                (fleet.planner).handle_shared(now, request, plan, &index, &mut fleet.workers, pool);
            }
            Message::PlanCancelled(attempt) => {
                self.plan_queue.cancel_attempt(attempt);
                fleet.planner.release_booking(now, attempt);
                fleet.pool.handle_cancelled(attempt);
            }
            _ => {}
        }
        (self.telemetry).handle_gateway_message(now, gateway, message, fleet, &mut self.outputs);
    }

    fn handle_tick(&mut self, now: Timestamp) {
        let tick_gap = now - std::mem::replace(&mut self.last_tick_at, now);
        self.telemetry.traffic.handle_tick(now);
        self.deletions.handle_tick(now);
        let quiet_count = self.fleet.handle_tick(now, tick_gap, &mut self.outputs);
        while let Some(worker) = self.fleet.silence.poll_exceeded(SilenceLimit::Removal) {
            let status = inspection::get_worker_status(now, &self.fleet, worker);
            tracing::info!(worker = ?status.name, "removing a worker");
            // If the worker still runs, it reconnects and starts a new stream.
            (self.outputs).push_back(NetworkCommand::Reset(self.fleet.workers[worker].id));
            self.telemetry.departures.record_removal(now, status);
            self.remove_worker(now, worker);
        }
        (self.handovers).decline_lost_offers(&self.fleet.workers, &mut self.outputs);
        let (fleet, readiness) = (&self.fleet, &mut self.readiness);
        (self.roles).handle_tick(
            now,
            self.last_planned_at,
            fleet,
            &self.gateways,
            &mut self.outputs,
        );
        let has_readiness_changed = readiness.update_heartbeat(now, &fleet.workers, quiet_count);
        self.stream_settings = StreamSettings {
            report_interval: select_report_interval(
                fleet.workers.get_count(),
                self.config.scheduler.worker_timeout,
                now - self.last_planned_at,
            ),
            active_worker_count: readiness.heartbeat.active_worker_count,
        };
        // A saturated scheduler could not place the requests that its credit admits.
        let can_grant_credit = readiness.heartbeat.is_ready
            && !fleet.silence.is_majority_quiet
            && !self.plan_queue.is_shedding(now);
        self.gateways.set_headroom(match can_grant_credit {
            true => fleet.planner.get_headroom(now),
            false => Headroom::default(),
        });
        if has_readiness_changed || now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.send_to_gateways(Message::SchedulerHeartbeat(self.readiness.heartbeat));
            self.outputs.extend(self.gateways.grant_all_credits());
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
