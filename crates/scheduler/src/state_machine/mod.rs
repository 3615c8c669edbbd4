//! The scheduler's state machine: membership, the index and the planner, without I/O.

mod backlog;
mod decommission;
mod gateways;
mod health;
mod index_feed;
mod inspection;
mod log_relay;
mod membership;
mod monitoring;
mod pool_queries;
mod reachability;
mod readiness;
mod report_stream;
mod reports;
mod roles;
mod silence;
mod validation;
mod workers;

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Message, NetworkCommand, NetworkEvent, NodeId, PlanReply, PlanRequest, PoolOrder,
    RefusalReason, Timestamp,
};

use crate::health::HealthMonitor;
use crate::index::{ChainLookup, LiveEvents, SharedIndex};
use crate::planner::{Headroom, Planner};
use crate::roles::{DemandMeter, RoleManager, SwitchLog};
use crate::status::Totals;
use crate::telemetry::{
    DecisionLog, Departures, GatewayMonitor, Lookups, PlanState, PrefixSampler, TrafficHistory,
};
use gateways::GatewayTable;
use index_feed::IndexFeed;
use log_relay::LogRelay;
use reachability::Reachability;
use readiness::Readiness;
use silence::SilenceClock;
use workers::WorkerTable;

/// The time between checks of workers' silence and of readiness.
const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The longest time between two heartbeats to a gateway.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Scheduler {
    config: Config,
    workers: WorkerTable,
    gateways: GatewayTable,
    index_feed: IndexFeed,
    planner: Planner,
    log_relay: LogRelay,
    health: HealthMonitor,
    roles: RoleManager,
    demand_meter: DemandMeter,
    switch_log: SwitchLog,
    readiness: Readiness,
    reachability: Reachability,
    silence_clock: SilenceClock,
    /// A buffer for pool queries.
    lookup: ChainLookup,
    outputs: VecDeque<NetworkCommand>,
    last_tick_at: Timestamp,
    last_planned_at: Timestamp,
    next_heartbeat_at: Timestamp,
    started_at: Timestamp,
    totals: Totals,
    decisions: DecisionLog,
    prefix_sampler: PrefixSampler,
    traffic: TrafficHistory,
    gateway_monitor: GatewayMonitor,
    departures: Departures,
    lookups: Lookups,
}

impl Scheduler {
    /// `seed` must differ from that of every other process.
    pub fn new(config: &Config, seed: u64, now: Timestamp) -> Self {
        Self {
            config: config.clone(),
            workers: WorkerTable::default(),
            gateways: GatewayTable::default(),
            index_feed: IndexFeed::new(config.pool.stripe_blocks, now),
            planner: Planner::new(config, seed),
            health: HealthMonitor::new(seed),
            log_relay: LogRelay::new(seed),
            roles: RoleManager::new(config, now),
            demand_meter: DemandMeter::default(),
            switch_log: SwitchLog::default(),
            readiness: Readiness::default(),
            reachability: Reachability::default(),
            silence_clock: SilenceClock::default(),
            lookup: ChainLookup::default(),
            outputs: VecDeque::new(),
            last_tick_at: now,
            last_planned_at: now,
            next_heartbeat_at: now,
            started_at: now,
            totals: Totals::default(),
            decisions: DecisionLog::new(config.scheduler.decision_history, now),
            prefix_sampler: PrefixSampler::default(),
            traffic: TrafficHistory::new(now),
            gateway_monitor: GatewayMonitor::default(),
            departures: Departures::default(),
            lookups: Lookups::default(),
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        self.handle_network_events(now, &mut [event]);
        self.index_feed.apply_live_events();
    }

    /// Handles `events` in order. They stay allocated, so that a driver
    /// can free them on another thread. The driver must also apply `take_live_events`.
    pub(crate) fn handle_network_events(&mut self, now: Timestamp, events: &mut [NetworkEvent]) {
        events
            .iter_mut()
            .for_each(|event| self.dispatch_event(now, event));
    }

    pub(crate) fn get_index(&self) -> &SharedIndex {
        self.index_feed.get_index()
    }

    pub(crate) fn take_live_events(&mut self, destination: &mut Vec<LiveEvents>) {
        self.index_feed.take_live_events(destination);
    }

    fn dispatch_event(&mut self, now: Timestamp, event: &mut NetworkEvent) {
        if let NetworkEvent::Received(peer, message) = event
            && let Err(error) = validation::validate_message(message, &self.config.model)
        {
            tracing::warn!(%peer, error, "closing the connection of a peer with an invalid message");
            return self.outputs.push_back(NetworkCommand::Reset(*peer));
        }
        match event {
            NetworkEvent::Connected { peer, .. } => self.handle_connection(peer),
            NetworkEvent::SchedulerRankChanged { .. } => {}
            NetworkEvent::Disconnected(peer) => self.handle_disconnection(now, *peer),
            NetworkEvent::Received(peer, Message::Report(report)) => {
                if let Some(worker) = self.workers.find_index(*peer) {
                    self.handle_report(now, worker, report);
                }
            }
            NetworkEvent::Received(peer, Message::Deletion(message)) => {
                (self.log_relay).handle_message(now, *peer, message, &mut self.outputs);
            }
            NetworkEvent::Received(peer, Message::Handover(message)) => {
                self.relay_handover(*peer, message)
            }
            NetworkEvent::Received(peer, message) => {
                if self.gateways.contains(*peer) {
                    self.handle_gateway_message(now, *peer, message);
                }
            }
        }
        self.observe_event(now, event);
    }

    /// Does a bounded amount of work. While index events are queued, the next timeout has passed.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.last_tick_at + TICK_INTERVAL {
            self.handle_tick(now);
        }
        if self.planner.poll_timeout().is_some_and(|due| due <= now) {
            self.planner
                .handle_timeout(now, &self.index_feed.get_index().read());
        }
        self.index_feed.handle_timeout(now);
    }

    /// A driver sets this while it cannot keep up with reports. Suspending their senders would
    /// turn its own overload into refusals and repair work.
    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.silence_clock.set_input_backlogged(is_backlogged);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = [
            Some(self.last_tick_at + TICK_INTERVAL),
            self.planner.poll_timeout(),
            self.index_feed.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_output(&mut self) -> Option<NetworkCommand> {
        self.outputs.pop_front().or_else(|| {
            let (worker, order) = self.poll_order()?;
            Some(NetworkCommand::Send(
                worker,
                Message::PoolOrder(Box::new(order)),
            ))
        })
    }

    /// Returns the outputs that are orders, for a driver that boxes them on another thread.
    pub(crate) fn poll_order(&mut self) -> Option<(NodeId, PoolOrder)> {
        let order = self.planner.poll_order()?;
        self.totals.pool_order_count += 1;
        Some(order)
    }

    fn handle_gateway_message(&mut self, now: Timestamp, gateway: NodeId, message: &Message) {
        if let Message::PlanRequest(request) | Message::PlanShared(request, _) = message {
            (self.reachability).record_request(
                now,
                &request.excluded_workers,
                self.workers.get_count(),
            );
        }
        match *message {
            Message::PlanRequest(ref request) => self.handle_plan_request(now, gateway, request),
            Message::PlanAdmitted(attempt) => {
                self.planner.handle_admitted(now, attempt);
                self.decisions
                    .record_plan_state(attempt, PlanState::Admitted);
            }
            Message::PlanShared(ref request, ref plan) => {
                self.roles.record_shared_plan();
                self.planner
                    .handle_shared(now, request, plan, &self.index_feed.get_index().read());
                self.traffic.current.planned_tokens += u64::from(request.prompt_tokens);
                self.prefix_sampler.record_chain(now, &request.chain);
            }
            Message::PlanCancelled(attempt) => {
                self.planner.handle_cancelled(now, attempt);
                self.decisions
                    .record_plan_state(attempt, PlanState::Cancelled);
            }
            Message::TrafficSummary(ref summary) => {
                let good_count = &mut self.totals.good_request_count;
                *good_count = good_count.wrapping_add(summary.good_count);
                self.traffic.current.summary.add_summary(summary);
            }
            _ => {}
        }
    }

    fn handle_plan_request(&mut self, now: Timestamp, gateway: NodeId, request: &PlanRequest) {
        self.last_planned_at = now;
        let (result, explanation) = if self.readiness.heartbeat.is_ready {
            let decision = self
                .planner
                .plan(now, request, &self.index_feed.get_index().read());
            (decision.result, Some(decision.explanation))
        } else {
            (Err(RefusalReason::Unavailable), None)
        };
        let plan = result.as_deref().map_err(|&reason| reason);
        tracing::debug!(request_id = %request.attempt.request, attempt = request.attempt.number, ?plan, ?explanation, "decided");
        self.decisions
            .record_decision(now, request, plan, explanation);
        self.roles.record_decision(request, plan.err());
        if plan.is_ok() {
            self.traffic.current.planned_tokens += u64::from(request.prompt_tokens);
        }
        self.prefix_sampler.record_chain(now, &request.chain);
        let attempt = request.attempt;
        self.send(gateway, Message::PlanReply(PlanReply { attempt, result }));
        self.outputs.extend(self.gateways.grant_credit(gateway));
    }

    fn handle_tick(&mut self, now: Timestamp) {
        self.silence_clock.advance(now - self.last_tick_at);
        self.last_tick_at = now;
        self.traffic.handle_tick(now);
        self.log_relay.handle_tick(now, &mut self.outputs);
        let counts = self.check_workers(now);
        self.check_health(now);
        self.check_roles(now);
        let has_readiness_changed = self.readiness.update(now, counts);
        let is_load_known =
            self.readiness.heartbeat.is_ready && !self.silence_clock.is_majority_quiet();
        self.gateways.set_headroom(match is_load_known {
            true => self.planner.get_headroom(now),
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
