//! The workers that a scheduler knows, by index and by address.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use kvfleet_protocol::{NodeId, NodeInfo, Role, RoleStatus, Timestamp};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::report_stream::ReportStream;
use crate::WorkerIndex;
use crate::telemetry::UsageMeter;

pub(super) struct Worker {
    pub id: NodeId,
    pub name: Arc<str>,
    /// The pool that the planner has it in. Reports set it.
    pub role: Role,
    /// As last reported.
    pub role_status: RoleStatus,
    pub incarnation: u64,
    pub is_connected: bool,
    /// The planner may use it.
    pub is_active: bool,
    pub is_draining: bool,
    /// The most tokens of one request that it can hold as a prefill worker and as a decode worker.
    pub max_context_tokens: [u32; 2],
    /// Present from the first report on, as is the planner's record of the worker.
    pub meter: Option<UsageMeter>,
    /// The start of the current window of `meter`.
    pub metered_at: Timestamp,
    /// The time of the [`super::silence::SilenceClock`] at the last report, or at the connection.
    pub last_seen_at: Timestamp,
    pub stream: ReportStream,
}

#[derive(Default)]
pub(super) struct WorkerTable {
    workers: Slab<Worker>,
    indices: FxHashMap<NodeId, WorkerIndex>,
}

impl WorkerTable {
    /// Adds a connected worker that has not reported yet.
    pub fn insert(&mut self, peer: &NodeInfo, last_seen_at: Timestamp) {
        let index = self.workers.insert(Worker {
            id: peer.id,
            name: peer.name.as_str().into(),
            role: peer.role,
            role_status: RoleStatus::from_fixed_role(peer.role),
            incarnation: peer.incarnation,
            is_connected: true,
            is_active: false,
            is_draining: false,
            max_context_tokens: [0; 2],
            meter: None,
            metered_at: Timestamp::ZERO,
            last_seen_at,
            stream: ReportStream::default(),
        });
        self.indices.insert(peer.id, index as WorkerIndex);
    }

    pub fn remove(&mut self, index: WorkerIndex) -> Worker {
        let worker = self.workers.remove(index as usize);
        self.indices.remove(&worker.id);
        worker
    }

    pub fn find_index(&self, id: NodeId) -> Option<WorkerIndex> {
        self.indices.get(&id).copied()
    }

    pub fn get_count(&self) -> usize {
        self.workers.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerIndex, &Worker)> {
        (self.workers.iter()).map(|(index, worker)| (index as WorkerIndex, worker))
    }
}

impl Index<WorkerIndex> for WorkerTable {
    type Output = Worker;

    fn index(&self, index: WorkerIndex) -> &Worker {
        &self.workers[index as usize]
    }
}

impl IndexMut<WorkerIndex> for WorkerTable {
    fn index_mut(&mut self, index: WorkerIndex) -> &mut Worker {
        &mut self.workers[index as usize]
    }
}
