//! Follows the workers: applies their connections, reports and silence to the worker table, and
//! keeps the index, the planner, the pool and the health monitor in step with it.
//!
//! Suspension is local to this scheduler. Gateways hear only of removal, and keep a worker while
//! any scheduler lists it.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::{
    INITIAL_SNAPSHOT_BLOCKS, Message, NetworkCommand, NodeInfo, Role, Timestamp, WorkerReport,
};

use super::Outputs;
use super::index_feed::IndexFeed;
use super::monitoring::Telemetry;
use super::report_stream::{ReportStream, StreamSettings};
use super::session::Session;
use super::silence::{SilenceLimit, SilenceMonitor};
use crate::WorkerIndex;
use crate::health::{HealthAction, HealthMonitor};
use crate::planner::Planner;
use crate::prefetch::{PrefetchStage, prefetch_value};
use crate::replication::Pool;
use crate::workers::{Suspension, WorkerMap, WorkerTable};

/// Beyond this backlog of one worker, a resync is cheaper than catching up.
const MAX_QUEUED_EVENTS: usize = 200_000;
/// The snapshot credit of all workers together. Without a limit, a fleet's snapshots arrive faster
/// than they apply, and the backlog outgrows the index.
const FLEET_SNAPSHOT_CREDIT_BLOCKS: u32 = 4 << 20;
/// The most snapshot blocks that one report of one worker carries.
const MAX_SNAPSHOT_CREDIT_BLOCKS: u32 = 16_384;

pub(super) struct FleetTracker {
    model: ModelConfig,
    pub workers: WorkerTable,
    pub sessions: WorkerMap<Session>,
    pub silence: SilenceMonitor,
    pub index_feed: IndexFeed,
    pub planner: Planner,
    pub pool: Pool,
    health: HealthMonitor,
}

impl FleetTracker {
    pub fn new(config: &Config, seed: u64, now: Timestamp) -> Self {
        Self {
            model: config.model.clone(),
            workers: WorkerTable::default(),
            sessions: WorkerMap::default(),
            silence: SilenceMonitor::new(&config.scheduler),
            index_feed: IndexFeed::new(config.pool.stripe_blocks, now),
            planner: Planner::new(config, seed),
            pool: Pool::new(config, !seed),
            health: HealthMonitor::new(seed),
        }
    }

    /// No known worker may have the address of `peer`.
    pub fn add_worker(&mut self, now: Timestamp, peer: &NodeInfo) {
        let worker = self.workers.insert(peer.id, peer.role);
        self.sessions.insert(worker, Session::new(now, peer));
        self.silence.record_message(worker);
    }

    pub fn remove_worker(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        telemetry: &mut Telemetry,
    ) {
        telemetry
            .switch_log
            .remove_worker(&self.sessions[worker].name);
        self.suspend_worker(now, worker, Suspension::Disconnected);
        self.workers.remove(worker);
        self.sessions.remove(worker);
        self.silence.remove_worker(worker);
        self.health.remove_worker(worker);
        self.index_feed.remove_worker(worker);
        self.planner.remove_worker(worker);
    }

    /// The same process has connected again, and will start a new stream.
    pub fn handle_reconnection(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.sessions[worker].stream = ReportStream::default();
        self.silence.record_message(worker);
        self.suspend_worker(now, worker, Suspension::Unsynchronized);
    }

    pub fn handle_disconnection(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.suspend_worker(now, worker, Suspension::Disconnected);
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
        (self.planner).prefetch_report(stage, worker, report);
        match stage {
            PrefetchStage::First => {
                prefetch_value(report);
                self.sessions.prefetch_record(worker);
                self.health.prefetch_worker(worker);
                self.workers.prefetch_state(worker);
            }
            PrefetchStage::Second => {
                prefetch_value(&report.fetches[..]);
                prefetch_value(&report.updates[..]);
                prefetch_value(&report.load.prefill_queue[..]);
            }
            PrefetchStage::Third => (report.fetches.iter())
                .filter_map(|sample| self.workers.find_index(sample.source))
                .for_each(|source| {
                    self.health.prefetch_worker(source);
                    self.workers.prefetch_state(source);
                }),
        }
    }

    pub fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        report: &mut WorkerReport,
        settings: StreamSettings,
        telemetry: &mut Telemetry,
        outputs: &mut Outputs,
    ) {
        let id = self.workers[worker].id;
        let mut send = |message| outputs.push_back(NetworkCommand::Send(id, message));
        self.silence.record_message(worker);
        self.start_new_stream(now, worker, report);
        let session = &mut self.sessions[worker];
        let queued_event_count = self.index_feed.get_backlog().get_worker_event_count(worker);
        if !session.stream.is_next(report) || queued_event_count > MAX_QUEUED_EVENTS {
            if session.stream.abandon(now) {
                telemetry.totals.resync_count += 1;
                send(Message::Resync);
            }
            // Attempt updates are missing as well as events, so the worker gets no work meanwhile.
            return self.suspend_worker(now, worker, Suspension::Unsynchronized);
        }
        session
            .stream
            .accept_report(now, report, queued_event_count == 0);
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
        telemetry.record_report(report, session.record_usage(now, report));
        let events = std::mem::take(&mut report.events);
        (self.index_feed).submit_events(worker, session.stream.get_live_number(), events);
        // A report that changes the role can end attempts of the old one, so its load applies first.
        (self.planner).handle_report(now, worker, session.stream.get_report_age(), report);
        self.update_state(now, worker, report);
        (self.pool).handle_report(now, worker, report, &self.workers[worker]);
    }

    fn update_state(&mut self, now: Timestamp, worker: WorkerIndex, report: &WorkerReport) {
        let is_unreachable = self.workers.is_unreachable(now, worker);
        if is_unreachable {
            self.suspend_worker(now, worker, Suspension::Unreachable);
        }
        let session = &self.sessions[worker];
        self.workers.update_state(worker, |state| {
            state.suspension = state.suspension.filter(|_| is_unreachable);
            state.role = session.role_status.role;
            state.is_switching = !session.role_status.can_take_work();
            state.is_draining = report.load.is_draining;
            state.has_engine_failed = report.load.has_engine_failed;
            state.is_indexed = session.stream.is_indexed();
            state.slow_ssd_percent = session.get_slow_ssd_percent(report);
            state.max_context_tokens = session.get_max_context_tokens();
        });
        for sample in &report.fetches {
            (self.health).record_fetch(now, worker, sample, &self.workers);
        }
        self.apply_changes(now);
    }

    /// If `report` is the first of a stream, replaces all that was known of the worker.
    fn start_new_stream(&mut self, now: Timestamp, worker: WorkerIndex, report: &WorkerReport) {
        let (0, Some(profile)) = (report.sequence_number, &report.profile) else {
            return;
        };
        self.suspend_worker(now, worker, Suspension::Unsynchronized);
        let (session, state) = (&mut self.sessions[worker], &self.workers[worker]);
        session.set_profile(now, &self.model, profile, report);
        session.stream.restart(self.index_feed.start_stream(worker));
        let role = report
            .role
            .as_ref()
            .map_or(state.role, |status| status.role);
        self.planner
            .add_worker(now, worker, state.id, role, profile);
        self.pool.add_worker(worker, profile);
        self.health.add_worker(worker);
    }

    /// Suspends silent workers, and degrades or restores others. Returns the number of quiet
    /// workers if they are the majority, and otherwise 0.
    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        tick_gap: Duration,
        outputs: &mut Outputs,
    ) -> u32 {
        self.planner.remove_expired_bookings(now);
        self.silence.advance_time(tick_gap);
        while let Some(worker) = self.silence.poll_exceeded(SilenceLimit::Suspension) {
            if self.workers[worker].is_active() {
                self.suspend_worker(now, worker, Suspension::Silent);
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
                HealthAction::Probe { reader, source } => {
                    let [reader, source] = [reader, source].map(|index| self.workers[index].id);
                    outputs.push_back(NetworkCommand::Send(reader, Message::Probe { source }));
                }
            }
        }
        self.apply_changes(now);
        let quiet = self
            .silence
            .iter_quiet()
            .map(|worker| &self.workers[worker]);
        let quiet = quiet.filter(|state| state.is_active() && state.role != Role::Auto);
        let quiet_count = quiet.count() as u32;
        let counts = [Role::Prefill, Role::Decode].map(|role| self.workers.get_role_counts(role));
        self.silence.is_majority_quiet = 2 * quiet_count > counts[0].active + counts[1].active;
        quiet_count * u32::from(self.silence.is_majority_quiet)
    }

    /// Does a bounded amount of work.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.pool.poll_timeout().is_some_and(|due| due <= now) {
            (self.pool).handle_timeout(now, &self.index_feed.get_index().read(), &self.workers);
        }
        self.index_feed.handle_timeout(now);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timeouts = [self.pool.poll_timeout(), self.index_feed.poll_timeout()];
        timeouts.into_iter().flatten().min()
    }

    fn suspend_worker(&mut self, now: Timestamp, worker: WorkerIndex, cause: Suspension) {
        if self.workers[worker].is_active() {
            tracing::info!(worker = ?self.sessions[worker].name, ?cause, "suspending a worker");
            self.pool.handle_suspension(now, worker);
        }
        (self.workers).update_state(worker, |state| state.suspension = Some(cause));
        self.apply_changes(now);
    }

    /// Updates the filter of index lookups and the planner's rankings, which derive from the table.
    fn apply_changes(&mut self, now: Timestamp) {
        while let Some(worker) = self.workers.poll_change() {
            let state = &self.workers[worker];
            (self.index_feed.get_index().write()).set_suspended(worker, !state.is_active());
            self.planner.apply_state(now, worker, state);
        }
    }
}
