//! Finds out whether a worker has the lease of an answer, without taking the answer from its gateway.

use std::collections::{BTreeMap, VecDeque};

use kvfleet_protocol::{LeaseQuery, NodeId, RequestId, Timestamp};

use super::RequestManager;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LeasePresence {
    /// On this worker.
    Present(NodeId),
    /// No worker that replied within `requests.worker_timeout` has it.
    Absent,
    /// This gateway reaches too little of the fleet to tell.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProbeResult {
    pub presence: LeasePresence,
    /// The highest of the stream that a worker has reported.
    pub fencing_token: u32,
}

#[derive(Default)]
pub(super) struct LeaseProbes {
    /// Each with its result if no worker reports the lease.
    open_probes: BTreeMap<RequestId, ProbeResult>,
    results: VecDeque<(RequestId, ProbeResult)>,
}

impl<C> RequestManager<C> {
    /// `query.request` must differ from the id of every request and open probe.
    /// [`Self::poll_probe_result`] returns it with the result.
    pub fn probe_lease(&mut self, now: Timestamp, query: LeaseQuery) {
        let mut result = ProbeResult::default();
        if self.workers.get_connected_count() == 0 {
            return (self.lease_probes.results).push_back((query.request, result));
        } else if self.is_ready() && self.readiness.has_reached_fleet() {
            result.presence = LeasePresence::Absent;
        }
        self.lease_probes.open_probes.insert(query.request, result);
        self.lease_search.queue_query(query);
        self.send_lease_batch(now);
    }

    pub fn poll_probe_result(&mut self) -> Option<(RequestId, ProbeResult)> {
        self.lease_probes.results.pop_front()
    }

    /// Does nothing unless `id` is that of an open probe.
    pub(super) fn record_probed_token(&mut self, id: RequestId, fencing_token: u32) {
        if let Some(result) = self.lease_probes.open_probes.get_mut(&id) {
            result.fencing_token = result.fencing_token.max(fencing_token);
        }
    }

    /// `worker` has the lease. Does nothing unless `id` is that of an open probe.
    pub(super) fn finish_probe(&mut self, id: RequestId, worker: Option<NodeId>) {
        if let Some(mut result) = self.lease_probes.open_probes.remove(&id) {
            result.presence = match worker {
                Some(worker) => LeasePresence::Present(worker),
                None if self.is_ready() => result.presence,
                None => LeasePresence::Unknown,
            };
            self.lease_probes.results.push_back((id, result));
        }
    }
}
