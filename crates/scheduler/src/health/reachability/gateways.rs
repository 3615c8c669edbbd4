//! The workers that each gateway does not reach.
//!
//! No plan uses the blocks of a worker that no gateway reaches, as with a wrong `--advertise`. No
//! fetch fails, so only these lists keep new homes off it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::health::COMMON_CAUSE_SHARE;
use kvfleet_protocol::{NodeId, Timestamp};
use rustc_hash::FxHashMap;

/// A worker is unreachable once every plan request has excluded it for this long. A gateway that sends
/// no request for the same time gives no evidence.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(2);

/// When a gateway began to exclude a worker.
#[derive(Clone, Copy)]
pub(super) struct ExclusionTime {
    first_request_at: Timestamp,
    previous_request_at: Option<Timestamp>,
}

pub(super) type ExclusionTimes = Arc<FxHashMap<NodeId, ExclusionTime>>;

#[derive(Default)]
struct Gateway {
    /// Sorted.
    excluded_workers: Arc<[NodeId]>,
    exclusion_times: ExclusionTimes,
    /// `None` while it is at fault.
    trusted_since: Option<Timestamp>,
    last_request_at: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct GatewayExclusions(BTreeMap<NodeId, Gateway>);

impl GatewayExclusions {
    pub fn set_excluded_workers(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        workers: Arc<[NodeId]>,
    ) {
        let gateway = self.0.entry(gateway).or_default();
        let time = ExclusionTime {
            first_request_at: now,
            previous_request_at: gateway.last_request_at,
        };
        let get_start = |id| gateway.exclusion_times.get(id).copied().unwrap_or(time);
        gateway.exclusion_times = Arc::new(workers.iter().map(|id| (*id, get_start(id))).collect());
        gateway.excluded_workers = workers;
    }

    /// Call it when the connection of `gateway` ends or is replaced.
    pub fn remove_gateway(&mut self, gateway: NodeId) {
        self.0.remove(&gateway);
    }

    /// Call it for the requests that any scheduler plans. Returns the workers that the request excludes.
    pub fn record_request(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        worker_count: usize,
    ) -> &Arc<[NodeId]> {
        let gateway = self.0.entry(gateway).or_default();
        let is_trusted =
            (gateway.excluded_workers.len() as f64) < COMMON_CAUSE_SHARE * worker_count as f64;
        gateway.trusted_since = is_trusted.then(|| gateway.trusted_since.unwrap_or(now));
        gateway.last_request_at = Some(now);
        &gateway.excluded_workers
    }

    /// For a new process at the address `worker`. Gateways excluded that address while it was down.
    pub fn record_worker_start(&mut self, now: Timestamp, worker: NodeId) {
        for gateway in self.0.values_mut() {
            if gateway.exclusion_times.contains_key(&worker) {
                Arc::make_mut(&mut gateway.exclusion_times)
                    .entry(worker)
                    .and_modify(|time| time.first_request_at = now);
            }
        }
    }

    pub(super) fn get_exclusion_times(&self, gateway: NodeId) -> Option<ExclusionTimes> {
        let times = &self.0.get(&gateway)?.exclusion_times;
        (!times.is_empty()).then(|| times.clone())
    }

    fn iter_requesting(&self, since: Timestamp) -> impl Iterator<Item = &Gateway> {
        (self.0.values()).filter(move |gateway| gateway.last_request_at > Some(since))
    }

    pub fn has_requests(&self, since: Timestamp) -> bool {
        self.iter_requesting(since).next().is_some()
    }

    /// Returns whether there were requests after `since`, and all of them excluded `worker`.
    pub fn is_excluded_by_all(&self, since: Timestamp, worker: NodeId) -> bool {
        (self.iter_requesting(since)).all(|gateway| {
            (gateway.exclusion_times.get(&worker))
                .is_some_and(|time| time.previous_request_at <= Some(since))
        }) && self.has_requests(since)
    }

    /// Returns whether the gateways have all excluded `worker` for long enough to suspend it.
    pub fn is_unreachable(&self, now: Timestamp, worker: NodeId) -> bool {
        let since = now - EXCLUSION_TIMEOUT;
        self.is_excluded_by_all(since, worker)
            && self.iter_requesting(since).any(|gateway| {
                gateway.trusted_since.is_some_and(|time| {
                    gateway.last_request_at
                        >= Some(
                            time.max(gateway.exclusion_times[&worker].first_request_at)
                                + EXCLUSION_TIMEOUT,
                        )
                })
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_unreachable_until_it_restarts_or_one_gateway_reaches_it() {
        let [worker, gateway, other_gateway] = [1, 2, 3].map(|port| (0, 0, port).into());
        let (mut exclusions, now) = (
            GatewayExclusions::default(),
            Timestamp::ZERO + EXCLUSION_TIMEOUT,
        );
        exclusions.set_excluded_workers(Timestamp::ZERO, gateway, [worker].into());
        for time in [Timestamp::ZERO, now] {
            exclusions.record_request(time, gateway, 5);
            assert_eq!(exclusions.is_unreachable(time, worker), time == now);
        }
        assert!(exclusions.record_request(now, other_gateway, 5).is_empty());
        assert!(!exclusions.is_unreachable(now, worker));
        exclusions.remove_gateway(other_gateway);
        assert!(exclusions.is_unreachable(now, worker));
        exclusions.record_worker_start(now, worker);
        assert_eq!(**exclusions.record_request(now, gateway, 5), [worker]);
        assert!(!exclusions.is_unreachable(now, worker));
    }
}
