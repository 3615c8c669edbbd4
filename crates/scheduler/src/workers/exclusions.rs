//! The workers that gateways do not reach, as plan requests list them.
//!
//! No plan uses the blocks of a worker that no gateway reaches, as with a wrong `--advertise`. No
//! fetch fails, so health measurement sees nothing, and only these lists keep new homes off it.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{NodeId, Timestamp};
use rustc_hash::FxHashMap;

/// A worker is unreachable once every plan request has excluded it for this long. Without plan
/// requests, that evidence expires after the same time.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway that excludes this share of the fleet or more is itself at fault.
const MAX_EXCLUDED_SHARE: f64 = 0.25;

/// The workers that one request excludes, and since when every request has excluded each. That is
/// `Timestamp::MAX` if only faulty gateways have.
#[derive(Clone, Default)]
pub struct ExcludedWorkers(Arc<FxHashMap<NodeId, Timestamp>>);

impl ExcludedWorkers {
    pub fn contains(&self, worker: NodeId) -> bool {
        self.0.contains_key(&worker)
    }

    /// Excludes `workers` for this request only.
    pub fn add_workers(&mut self, workers: Vec<NodeId>) {
        for worker in workers {
            Arc::make_mut(&mut self.0).insert(worker, Timestamp::MAX);
        }
    }
}

#[derive(Default)]
pub(super) struct Exclusions {
    /// That of the last request. Most requests repeat it.
    list: Vec<NodeId>,
    /// The gateway of the last request is not at fault.
    is_trusted: bool,
    excluded: ExcludedWorkers,
    /// The last request of a gateway that is not at fault.
    last_request_at: Timestamp,
}

impl Exclusions {
    pub fn record_request(
        &mut self,
        now: Timestamp,
        excluded: &[NodeId],
        worker_count: usize,
    ) -> ExcludedWorkers {
        let is_trusted = (excluded.len() as f64) < MAX_EXCLUDED_SHARE * worker_count as f64;
        let mut start = Timestamp::MAX;
        if is_trusted {
            (start, self.last_request_at) = (now, now);
        }
        if std::mem::replace(&mut self.is_trusted, is_trusted) != is_trusted
            || self.list != excluded
        {
            excluded.clone_into(&mut self.list);
            let get_start = |id| (self.excluded.0.get(id)).map_or(start, |&old| start.min(old));
            self.excluded.0 = Arc::new(excluded.iter().map(|id| (*id, get_start(id))).collect());
        }
        self.excluded.clone()
    }

    /// For a new process at the address `worker`. Gateways excluded that address while it was down.
    pub fn forget_worker(&mut self, worker: NodeId) {
        if self.excluded.contains(worker) {
            self.list.retain(|&id| id != worker);
            Arc::make_mut(&mut self.excluded.0).remove(&worker);
        }
    }

    pub fn is_unreachable(&self, now: Timestamp, worker: NodeId) -> bool {
        now - self.last_request_at < EXCLUSION_TIMEOUT
            && (self.excluded.0.get(&worker))
                .is_some_and(|&since| self.last_request_at - since >= EXCLUSION_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::Role;

    use super::*;
    use crate::workers::WorkerTable;

    #[test]
    fn a_restarted_worker_is_not_unreachable_for_the_time_that_it_was_down() {
        let (mut workers, ids) = (
            WorkerTable::default(),
            [1, 2, 3, 4, 5].map(|port| (0, 0, port).into()),
        );
        let [worker, ..] = ids.map(|id| workers.insert(id, Role::Decode));
        let now = Timestamp::ZERO + EXCLUSION_TIMEOUT;
        for time in [Timestamp::ZERO, now] {
            workers.record_exclusions(time, &ids[..1]);
        }
        assert!(workers.is_unreachable(now, worker));
        workers.remove(worker);
        let worker = workers.insert(ids[0], Role::Decode);
        assert!(workers.record_exclusions(now, &ids[..1]).contains(ids[0]));
        assert!(!workers.is_unreachable(now, worker));
    }
}
