//! Fits the client connections into the process's file descriptors. Without a descriptor, a new
//! connection would wait in the listener's backlog, and get neither a 429 nor `/health`.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

/// The connections to workers, schedulers and the admin port get a third of the descriptors, up to
/// this many, or more if the workers need them.
const MAX_CLUSTER_DESCRIPTORS: usize = 2048;
/// Health checks and the connections that get a 429 keep a quarter of the rest, up to this many.
const MAX_REFUSAL_DESCRIPTORS: usize = 1024;

/// For the connections to schedulers and the admin port, beyond those of the gateway's start.
const SPARE_CLUSTER_DESCRIPTORS: usize = 8;

/// How long absent workers keep their descriptors. A gateway cannot tell a scale-down from a partition.
const WORKER_RESERVE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
struct WorkerReserve {
    count: usize,
    /// Since when the worker count has been below `count`, and its maximum since then.
    decrease: Option<(Instant, usize)>,
}

impl WorkerReserve {
    fn update_count(&mut self, now: Instant, worker_count: usize) -> usize {
        // A gateway without any worker is cut off, and has no use for more clients.
        if worker_count >= self.count || worker_count == 0 {
            (self.count, self.decrease) = (self.count.max(worker_count), None);
            return self.count;
        }
        let (started_at, max_count) = self.decrease.get_or_insert((now, worker_count));
        *max_count = worker_count.max(*max_count);
        if now - *started_at >= WORKER_RESERVE_TIMEOUT {
            self.count = *max_count;
            self.decrease = (worker_count < self.count).then_some((now, worker_count));
        }
        self.count
    }
}

pub(super) struct DescriptorLimit {
    limit: usize,
    /// The descriptors that are neither for clients nor for workers.
    fixed_count: usize,
    max_connections: usize,
    /// The total of the connection quota. It includes `withheld_permit_count`.
    pub permit_count: Arc<AtomicI64>,
    /// The permits whose descriptors the workers have taken.
    withheld_permit_count: AtomicI64,
    worker_reserve: Mutex<WorkerReserve>,
}

impl DescriptorLimit {
    /// Call it once the gateway's threads and listeners exist.
    pub fn new(max_connections: usize) -> Self {
        let open_count = std::fs::read_dir("/proc/self/fd").map_or(0, Iterator::count);
        let limit = Self {
            limit: (getrlimit(Resource::Nofile).current).map_or(usize::MAX, |limit| limit as usize),
            fixed_count: open_count + SPARE_CLUSTER_DESCRIPTORS,
            max_connections,
            permit_count: Arc::default(),
            withheld_permit_count: AtomicI64::new(0),
            worker_reserve: Mutex::default(),
        };
        let max_count = limit.count_permits(0);
        if max_connections > max_count {
            tracing::warn!(
                "gateway.max_connections is {max_connections}, but the file descriptor limit (RLIMIT_NOFILE) allows only {max_count} client connections"
            );
        }
        limit
    }

    /// Returns the highest recent count, because clients would keep the descriptors of absent workers.
    pub fn record_worker_count(&self, count: usize) -> usize {
        (self.worker_reserve.lock()).update_count(Instant::now(), count)
    }

    /// Returns the most open client connections, those beyond `gateway.max_connections` included.
    pub fn count_client_descriptors(&self, worker_count: usize) -> usize {
        let reserved_count = (self.limit / 3).min(MAX_CLUSTER_DESCRIPTORS);
        (self.limit).saturating_sub(reserved_count.max(self.fixed_count + worker_count))
    }

    /// Returns `max_connections`, lowered so that descriptors remain for the connections beyond it.
    pub fn count_permits(&self, worker_count: usize) -> usize {
        let descriptor_count = self.count_client_descriptors(worker_count);
        let refusal_count = (descriptor_count / 4).min(MAX_REFUSAL_DESCRIPTORS);
        self.max_connections.min(descriptor_count - refusal_count)
    }

    /// Lowers the connection quota from `count_permits(0)` to `count_permits(worker_count)`.
    pub fn withhold_permits(&self, worker_count: usize) {
        let count = (self.count_permits(0) - self.count_permits(worker_count)) as i64;
        let old_count = self.withheld_permit_count.swap(count, Ordering::Relaxed);
        self.permit_count
            .fetch_add(count - old_count, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_transport::TenantQuota;

    use super::*;

    #[test]
    fn absent_workers_keep_their_descriptors() {
        let limit = DescriptorLimit::new(16_384);
        let counts = [50, 0, 60].map(|count| limit.record_worker_count(count));
        assert_eq!(counts, [50, 50, 60]);
    }

    #[test]
    fn the_reserve_shrinks_only_after_a_lasting_decrease() {
        let (mut reserve, start_time) = (WorkerReserve::default(), Instant::now());
        for (seconds, worker_count, expected) in [
            (0, 50, 50),
            // A partition from every worker, and a short one from some.
            (1, 0, 50),
            (1000, 0, 50),
            (1001, 10, 50),
            (1300, 10, 50),
            (1301, 50, 50),
            // A scale-down in two steps.
            (2000, 20, 50),
            (2299, 4, 50),
            (2300, 4, 20),
            (2600, 4, 4),
            (2601, 30, 30),
        ] {
            let now = start_time + Duration::from_secs(seconds);
            assert_eq!(
                reserve.update_count(now, worker_count),
                expected,
                "at {seconds} s"
            );
        }
    }

    #[test]
    #[should_panic(expected = "the response store has only")]
    fn known_issue_many_workers_leave_descriptors_for_the_response_store() {
        let limit = DescriptorLimit {
            limit: 1024,
            fixed_count: 60,
            ..DescriptorLimit::new(16_384)
        };
        let spare_count =
            1024 - limit.count_client_descriptors(600) - 600 - (60 - SPARE_CLUSTER_DESCRIPTORS);
        assert!(
            spare_count >= 128,
            "the response store has only {spare_count} descriptors for its 128 operations"
        );
    }

    #[test]
    fn workers_beyond_their_reserve_take_descriptors_from_the_clients() {
        let limit = DescriptorLimit {
            limit: 1024,
            fixed_count: 60,
            ..DescriptorLimit::new(16_384)
        };
        let quota = TenantQuota::new(limit.count_permits(0), &[], limit.permit_count.clone());
        for (worker_count, descriptor_count, permit_count) in [
            (4, 683, 513),
            (600, 364, 273),
            (2000, 0, 0),
            (281, 683, 513),
        ] {
            limit.withhold_permits(worker_count);
            let permits = Vec::from_iter(std::iter::from_fn(|| quota.acquire_unit("").ok()));
            assert_eq!(
                limit.count_client_descriptors(worker_count),
                descriptor_count
            );
            assert!((permit_count..=permit_count.max(64)).contains(&permits.len()));
        }
    }
}
