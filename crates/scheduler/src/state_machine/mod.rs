//! The scheduler's state machine: membership, the index and the planner, without I/O.

mod backlog;
mod inspection;
mod membership;
mod pool_queries;
mod readiness;
mod reports;
mod validation;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Message, NetworkCommand, NetworkEvent, NodeId, PlanReply, PlanRequest, PoolOrder,
    RefusalReason, Timestamp,
};
use slab::Slab;

use crate::WorkerIndex;
use crate::index::{BlockIndex, ChainLookup, LiveEvents, SharedIndex};
use crate::planner::Planner;
use crate::status::Totals;
use crate::table::ShardedTable;
use crate::telemetry::{DecisionLog, PlanState, PrefixSampler, TrafficHistory};
use backlog::EventBacklog;
use membership::Worker;
use readiness::Readiness;

/// The time between checks of workers' silence and of readiness.
const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A longer gap between two ticks means that this process did not run. Reports may be waiting in
/// its sockets, so the excess does not count as any worker's silence.
const MAX_TICK_GAP: Duration = Duration::from_millis(50);
/// While reports queue up for this process, its workers' silence counts this many times slower.
const BACKLOG_SILENCE_DIVISOR: u32 = 8;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// About 100 us of sweeping.
const GARBAGE_SLICE_WORK: u32 = 16_384;
const GARBAGE_SLICE_INTERVAL: Duration = Duration::from_millis(1);

pub struct Scheduler {
    config: Config,
    index: SharedIndex,
    /// Not applied to `index` yet.
    live_events: Vec<LiveEvents>,
    lookup: ChainLookup,
    backlog: EventBacklog,
    planner: Planner,
    readiness: Readiness,
    /// Keyed by [`WorkerIndex`].
    workers: Slab<Worker>,
    /// By the hash of the [`NodeId`].
    worker_indices: ShardedTable<WorkerIndex, 2>,
    gateway_names: BTreeMap<NodeId, String>,
    outputs: VecDeque<NetworkCommand>,
    /// The time for which this process has run, as of `last_tick_at`.
    running_time: Timestamp,
    last_tick_at: Timestamp,
    last_planned_at: Timestamp,
    is_input_backlogged: bool,
    next_heartbeat_at: Timestamp,
    /// Set whenever the index retires a stream, so that `poll_timeout` needs no lock.
    has_garbage: bool,
    next_collection_at: Timestamp,
    started_at: Timestamp,
    totals: Totals,
    decisions: DecisionLog,
    prefix_sampler: PrefixSampler,
    traffic: TrafficHistory,
}

impl Scheduler {
    pub fn new(config: &Config, seed: u64, now: Timestamp) -> Self {
        Self {
            config: config.clone(),
            lookup: ChainLookup::default(),
            index: SharedIndex::new(BlockIndex::new(config.pool.stripe_blocks)),
            live_events: Vec::new(),
            backlog: EventBacklog::default(),
            planner: Planner::new(config, seed),
            readiness: Readiness::default(),
            workers: Slab::new(),
            worker_indices: ShardedTable::default(),
            gateway_names: BTreeMap::new(),
            outputs: VecDeque::new(),
            running_time: Timestamp::ZERO,
            last_tick_at: now,
            last_planned_at: now,
            is_input_backlogged: false,
            next_heartbeat_at: now,
            has_garbage: false,
            next_collection_at: now,
            started_at: now,
            totals: Totals::default(),
            decisions: DecisionLog::new(config.scheduler.decision_history, now),
            prefix_sampler: PrefixSampler::default(),
            traffic: TrafficHistory::new(now),
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        self.handle_network_events(now, &mut [event]);
        self.index.apply_live_events(&mut self.live_events);
    }

    /// Handles `events` in order, and faster than one by one. They stay allocated, so that a driver
    /// can free them on another thread. The driver must also apply `take_live_events`.
    pub(crate) fn handle_network_events(&mut self, now: Timestamp, events: &mut [NetworkEvent]) {
        self.prefetch_reports(now, events);
        events
            .iter_mut()
            .for_each(|event| self.dispatch_event(now, event));
    }

    pub(crate) fn get_config(&self) -> &Config {
        &self.config
    }

    pub(crate) fn get_index(&self) -> &SharedIndex {
        &self.index
    }

    pub(crate) fn take_live_events(&mut self, destination: &mut Vec<LiveEvents>) {
        destination.append(&mut self.live_events);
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
            NetworkEvent::Disconnected(peer) => self.handle_disconnection(now, *peer),
            NetworkEvent::Received(peer, Message::Report(report)) => {
                if let Some(worker) = self.find_worker(*peer) {
                    self.handle_report(now, worker, report);
                }
            }
            NetworkEvent::Received(peer, message) => {
                if self.gateway_names.contains_key(peer) {
                    self.handle_gateway_message(now, *peer, message);
                }
            }
        }
    }

    /// Does a bounded amount of work. While index events are queued, the next timeout has passed.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.last_tick_at + TICK_INTERVAL {
            self.handle_tick(now);
        }
        if self.planner.poll_timeout().is_some_and(|due| due <= now) {
            self.planner.handle_timeout(now, &self.index.read());
        }
        self.backlog.apply_slice(&self.index);
        if self.has_garbage && now >= self.next_collection_at {
            let mut index = self.index.write();
            index.collect_garbage(GARBAGE_SLICE_WORK);
            self.has_garbage = index.has_garbage();
            self.next_collection_at = now + GARBAGE_SLICE_INTERVAL;
        }
    }

    /// A driver sets this while it cannot keep up with reports. Suspending their senders would
    /// turn its own overload into refusals and repair work.
    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.is_input_backlogged = is_backlogged;
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = [
            Some(self.last_tick_at + TICK_INTERVAL),
            self.planner.poll_timeout(),
            (self.backlog.get_event_count() > 0).then_some(self.last_tick_at),
            self.has_garbage.then_some(self.next_collection_at),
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
        match *message {
            Message::PlanRequest(ref request) => self.handle_plan_request(now, gateway, request),
            Message::PlanAdmitted(attempt) => {
                self.planner.handle_admitted(now, attempt);
                self.decisions
                    .record_plan_state(attempt, PlanState::Admitted);
            }
            Message::PlanShared(ref request, ref plan) => {
                self.planner
                    .handle_shared(now, request, plan, &self.index.read());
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
        self.decisions.prefetch_next_record();
        let (result, explanation) = if self.readiness.heartbeat.is_ready {
            let decision = self.planner.plan(now, request, &self.index.read());
            (decision.result, Some(decision.explanation))
        } else {
            (Err(RefusalReason::Unavailable), None)
        };
        let plan = result.as_deref().map_err(|&reason| reason);
        tracing::debug!(request_id = %request.attempt.request, attempt = request.attempt.number, ?plan, ?explanation, "decided");
        self.decisions
            .record_decision(now, request, plan, explanation);
        if plan.is_ok() {
            self.traffic.current.planned_tokens += u64::from(request.prompt_tokens);
        }
        self.prefix_sampler.record_chain(now, &request.chain);
        let attempt = request.attempt;
        self.send(gateway, Message::PlanReply(PlanReply { attempt, result }));
    }

    fn handle_tick(&mut self, now: Timestamp) {
        let divisor = if self.is_input_backlogged {
            BACKLOG_SILENCE_DIVISOR
        } else {
            1
        };
        self.running_time += (now - self.last_tick_at).min(MAX_TICK_GAP) / divisor;
        self.last_tick_at = now;
        self.traffic.handle_tick(now);
        let counts = self.check_workers(now);
        if self.readiness.update(now, counts) || now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.send_to_gateways(Message::SchedulerHeartbeat(self.readiness.heartbeat));
        }
    }

    fn send(&mut self, peer: NodeId, message: Message) {
        self.outputs.push_back(NetworkCommand::Send(peer, message));
    }

    fn send_to_gateways(&mut self, message: Message) {
        let gateways = self.gateway_names.keys();
        self.outputs
            .extend(gateways.map(|&gateway| NetworkCommand::Send(gateway, message.clone())));
    }
}
