//! Connections, and the life cycle of a worker: joining, active, suspended, removed.
//!
//! Suspension is local to this scheduler. Gateways hear only of removal, and keep a worker while
//! any scheduler lists it.

use std::sync::Arc;

use kvfleet_protocol::{
    MembershipUpdate, Message, NetworkCommand, NodeId, NodeInfo, Role, Timestamp,
};

use super::Scheduler;
use super::readiness::FleetCounts;
use super::reports::ReportStream;
use crate::WorkerIndex;
use crate::prefetch::prefetch_value;
use crate::table::hash_identifier;
use crate::telemetry::{USAGE_WINDOW, UsageMeter};

pub(super) struct Worker {
    pub id: NodeId,
    pub name: Arc<str>,
    pub role: Role,
    pub incarnation: u64,
    pub is_connected: bool,
    /// The planner may use it.
    pub is_active: bool,
    pub is_draining: bool,
    /// Present from the first report on, as is the planner's record of the worker.
    pub meter: Option<Box<UsageMeter>>,
    /// Outside `meter`, which most reports then need not load.
    pub metered_at: Timestamp,
    /// The scheduler's running time at the last report, or at the connection.
    pub last_seen_at: Timestamp,
    pub stream: ReportStream,
}

impl Worker {
    pub fn prefetch_meter(&self, now: Timestamp) {
        if now >= self.metered_at + USAGE_WINDOW
            && let Some(meter) = &self.meter
        {
            prefetch_value(&**meter);
        }
    }
}

impl Scheduler {
    pub(super) fn find_worker(&self, id: NodeId) -> Option<WorkerIndex> {
        let is_match = |&index: &WorkerIndex| self.workers[index as usize].id == id;
        (self.worker_indices.find(hash_identifier(id), is_match)).copied()
    }

    pub(super) fn handle_connection(&mut self, peer: &NodeInfo) {
        // An address can return as another process, even with another role.
        if let Some(index) = self.find_worker(peer.id) {
            let worker = &mut self.workers[index as usize];
            if (worker.role, worker.incarnation) == (peer.role, peer.incarnation) {
                worker.is_connected = true;
                worker.last_seen_at = self.running_time;
                worker.stream = ReportStream::default();
                return;
            }
            self.remove_worker(index, !peer.role.is_worker());
        }
        match peer.role {
            Role::Gateway => self.add_gateway(peer),
            Role::Prefill | Role::Decode => self.add_worker(peer),
            Role::Scheduler => {}
        }
    }

    pub(super) fn handle_disconnection(&mut self, now: Timestamp, peer: NodeId) {
        self.gateway_names.remove(&peer);
        if let Some(index) = self.find_worker(peer) {
            self.workers[index as usize].is_connected = false;
            self.suspend_worker(now, index, "disconnected");
            // The next connection starts a new stream, which sends every extent again.
            self.backlog.discard(index);
            self.index.write().remove_worker(index);
            self.has_garbage = true;
        }
    }

    /// Suspends and removes silent workers, and counts the active ones.
    pub(super) fn check_workers(&mut self, now: Timestamp) -> FleetCounts {
        let mut counts = FleetCounts::default();
        let mut silent_workers = Vec::new();
        for (index, worker) in &self.workers {
            let index = index as WorkerIndex;
            let silence = self.running_time - worker.last_seen_at;
            if silence > self.config.scheduler.worker_removal_timeout
                || worker.is_active && silence > self.config.scheduler.worker_timeout
            {
                silent_workers.push(index);
            } else if worker.is_active {
                counts.prefill_count += u32::from(worker.role == Role::Prefill);
                counts.decode_count += u32::from(worker.role == Role::Decode);
                counts.indexed_count += u32::from(worker.stream.is_indexed);
            }
        }
        for index in silent_workers {
            let worker = &self.workers[index as usize];
            if worker.is_active {
                self.suspend_worker(now, index, "silent");
            } else {
                tracing::info!(worker = ?worker.name, "removing a worker");
                // If the worker still runs, it reconnects and starts a new stream.
                self.outputs.push_back(NetworkCommand::Reset(worker.id));
                self.remove_worker(index, true);
            }
        }
        counts
    }

    pub(super) fn activate_worker(&mut self, now: Timestamp, index: WorkerIndex) {
        self.workers[index as usize].is_active = true;
        self.index.write().set_suspended(index, false);
        self.planner.set_suspended(now, index, false);
    }

    pub(super) fn suspend_worker(
        &mut self,
        now: Timestamp,
        index: WorkerIndex,
        cause: &'static str,
    ) {
        let worker = &mut self.workers[index as usize];
        if std::mem::take(&mut worker.is_active) {
            tracing::info!(worker = ?worker.name, cause, "suspending a worker");
            self.totals.suspension_count += 1;
            self.index.write().set_suspended(index, true);
            self.planner.set_suspended(now, index, true);
        }
    }

    fn add_gateway(&mut self, peer: &NodeInfo) {
        self.gateway_names.insert(peer.id, peer.name.clone());
        let update = MembershipUpdate {
            added: self.workers.iter().map(|(_, worker)| worker.id).collect(),
            removed: Vec::new(),
        };
        self.send(peer.id, Message::Membership(update));
        let heartbeat = self.readiness.heartbeat;
        self.send(peer.id, Message::SchedulerHeartbeat(heartbeat));
    }

    fn add_worker(&mut self, peer: &NodeInfo) {
        let index = self.workers.insert(Worker {
            id: peer.id,
            name: peer.name.as_str().into(),
            role: peer.role,
            incarnation: peer.incarnation,
            is_connected: true,
            is_active: false,
            is_draining: false,
            meter: None,
            metered_at: Timestamp::ZERO,
            last_seen_at: self.running_time,
            stream: ReportStream::default(),
        });
        self.worker_indices
            .insert(hash_identifier(peer.id), index as WorkerIndex);
        self.send_to_gateways(Message::Membership(MembershipUpdate {
            added: vec![peer.id],
            removed: Vec::new(),
        }));
    }

    fn remove_worker(&mut self, index: WorkerIndex, should_notify_gateways: bool) {
        let worker = self.workers.remove(index as usize);
        self.worker_indices
            .remove(hash_identifier(worker.id), |&other| other == index);
        self.backlog.discard(index);
        self.index.write().remove_worker(index);
        self.has_garbage = true;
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
