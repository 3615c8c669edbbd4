//! Connections, and the life cycle of a worker: joining, active, suspended, removed.
//!
//! Suspension is local to this scheduler. Gateways hear only of removal, and keep a worker while
//! any scheduler lists it.

use kvfleet_protocol::{
    MembershipUpdate, Message, NetworkCommand, NodeId, NodeInfo, Role, Timestamp,
};

use super::Scheduler;
use super::readiness::FleetCounts;
use super::report_stream::ReportStream;
use crate::WorkerIndex;

/// The most workers that a joining worker connects to ahead of use. It dials others on demand.
const MAX_PRECONNECTED_WORKERS: usize = 1024;
/// A worker is quiet after this share of `scheduler.worker_timeout`. A standby asks for a report
/// each half of it.
const QUIET_TIMEOUT_SHARE: f64 = 0.6;

impl Scheduler {
    pub(super) fn handle_connection(&mut self, peer: &NodeInfo) {
        self.log_relay.add_peer(peer);
        // An address can return as another process, even with another role.
        if let Some(index) = self.workers.find_index(peer.id) {
            let worker = &mut self.workers[index];
            if peer.role.is_worker() && worker.incarnation == peer.incarnation {
                worker.is_connected = true;
                worker.last_seen_at = self.silence_clock.get_time();
                worker.stream = ReportStream::default();
                return;
            }
            self.remove_worker(index, !peer.role.is_worker());
        }
        match peer.role {
            Role::Gateway => self.add_gateway(peer),
            Role::Prefill | Role::Decode | Role::Auto => self.add_worker(peer),
            Role::Scheduler => {}
        }
    }

    pub(super) fn handle_disconnection(&mut self, now: Timestamp, peer: NodeId) {
        self.gateways.remove(peer);
        self.log_relay.remove_peer(peer);
        if let Some(index) = self.workers.find_index(peer) {
            self.workers[index].is_connected = false;
            self.suspend_worker(now, index, "disconnected");
            // The next connection starts a new stream, which sends every extent again.
            self.index_feed.remove_worker(index);
        }
    }

    /// Suspends and removes silent workers, and counts the active ones.
    pub(super) fn check_workers(&mut self, now: Timestamp) -> FleetCounts {
        let mut counts = FleetCounts::default();
        let mut silent_workers = Vec::new();
        let quiet_time = (self.config.scheduler.worker_timeout).mul_f64(QUIET_TIMEOUT_SHARE);
        let mut quiet_count = 0;
        for (index, worker) in self.workers.iter() {
            let silence = self.silence_clock.get_time() - worker.last_seen_at;
            let role_index = usize::from(worker.role == Role::Decode);
            let max_tokens = &mut counts.max_context_tokens[role_index];
            *max_tokens = worker.max_context_tokens[role_index].max(*max_tokens);
            if silence > self.config.scheduler.worker_removal_timeout
                || worker.is_active && silence > self.config.scheduler.worker_timeout
            {
                silent_workers.push(index);
            } else if worker.is_active {
                quiet_count += u32::from(silence > quiet_time && worker.role != Role::Auto);
                counts.prefill_count += u32::from(worker.role == Role::Prefill);
                counts.decode_count += u32::from(worker.role == Role::Decode);
                counts.indexed_count += u32::from(worker.stream.is_indexed());
            }
        }
        if 2 * quiet_count > counts.prefill_count + counts.decode_count {
            counts.quiet_count = quiet_count;
        }
        (self.silence_clock).set_majority_quiet(counts.quiet_count > 0);
        for index in silent_workers {
            let worker = &self.workers[index];
            if worker.is_active {
                self.suspend_worker(now, index, "silent");
            } else {
                tracing::info!(worker = ?worker.name, "removing a worker");
                // If the worker still runs, it reconnects and starts a new stream.
                self.outputs.push_back(NetworkCommand::Reset(worker.id));
                self.departures
                    .record_removal(now, self.get_worker_status(now, index));
                self.remove_worker(index, true);
            }
        }
        counts
    }

    pub(super) fn activate_worker(&mut self, now: Timestamp, index: WorkerIndex) {
        self.workers[index].is_active = true;
        self.get_index().write().set_suspended(index, false);
        self.planner.set_suspended(now, index, false);
    }

    pub(super) fn suspend_worker(
        &mut self,
        now: Timestamp,
        index: WorkerIndex,
        cause: &'static str,
    ) {
        let worker = &mut self.workers[index];
        if std::mem::take(&mut worker.is_active) {
            tracing::info!(worker = ?worker.name, cause, "suspending a worker");
            self.totals.suspension_count += 1;
            self.get_index().write().set_suspended(index, true);
            self.planner.set_suspended(now, index, true);
            self.health.suspend_worker(index);
        }
    }

    fn add_gateway(&mut self, peer: &NodeInfo) {
        self.gateways.insert(peer);
        let update = MembershipUpdate {
            added: self.workers.iter().map(|(_, worker)| worker.id).collect(),
            removed: Vec::new(),
        };
        self.send(peer.id, Message::Membership(update));
        let heartbeat = self.readiness.heartbeat;
        self.send(peer.id, Message::SchedulerHeartbeat(heartbeat));
    }

    fn add_worker(&mut self, peer: &NodeInfo) {
        // Without TLS, a handshake shares its round trip with the first fetch.
        if self.config.security.certificate_directory.is_some() {
            let skipped_count = self
                .workers
                .get_count()
                .saturating_sub(MAX_PRECONNECTED_WORKERS);
            let workers = self.workers.iter().skip(skipped_count);
            let workers = workers.map(|(_, worker)| worker.id).collect();
            self.send(peer.id, Message::Preconnect { workers });
        }
        self.workers.insert(peer, self.silence_clock.get_time());
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: vec![peer.id],
            removed: Vec::new(),
        }));
    }

    fn remove_worker(&mut self, index: WorkerIndex, should_notify_gateways: bool) {
        let worker = self.workers.remove(index);
        self.switch_log.remove_worker(&worker.name);
        self.health.remove_worker(index);
        self.index_feed.remove_worker(index);
        if worker.meter.is_some() {
            self.planner.remove_worker(index);
        }
        if should_notify_gateways {
            self.send_to_gateways(Message::Membership(MembershipUpdate {
                added: Vec::new(),
                removed: vec![worker.id],
            }));
        }
    }
}
