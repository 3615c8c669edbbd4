//! Finds out whether a worker has the lease of an answer, without taking the answer from its gateway.

use std::collections::{BTreeSet, VecDeque};

use kvfleet_protocol::{LeaseQuery, RequestId, Timestamp};

use super::RequestManager;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeasePresence {
    Present,
    /// No worker that replied within `requests.worker_timeout` has it.
    Absent,
    /// This gateway reaches too little of the fleet to tell.
    Unknown,
}

#[derive(Default)]
pub(super) struct LeaseProbes {
    open_ids: BTreeSet<RequestId>,
    results: VecDeque<(RequestId, LeasePresence)>,
}

impl<C> RequestManager<C> {
    /// `query.request` must differ from the id of every request and open probe.
    /// [`Self::poll_probe_result`] returns it with the result.
    pub fn probe_lease(&mut self, now: Timestamp, query: LeaseQuery) {
        if self.workers.get_connected_count() == 0 {
            return (self.lease_probes.results).push_back((query.request, LeasePresence::Unknown));
        }
        self.lease_probes.open_ids.insert(query.request);
        self.lease_search.queue_query(query);
        self.send_lease_batch(now);
    }

    pub fn poll_probe_result(&mut self) -> Option<(RequestId, LeasePresence)> {
        self.lease_probes.results.pop_front()
    }

    /// Does nothing unless `id` is that of an open probe.
    pub(super) fn finish_probe(&mut self, id: RequestId, is_found: bool) {
        if self.lease_probes.open_ids.remove(&id) {
            let presence = match is_found {
                true => LeasePresence::Present,
                false if self.is_ready() => LeasePresence::Absent,
                false => LeasePresence::Unknown,
            };
            self.lease_probes.results.push_back((id, presence));
        }
    }
}
