//! Groups the workers' statuses by zone and by domain.

use std::collections::BTreeMap;

use kvfleet_protocol::{Location, Role};

use crate::status::{AreaStatus, PoolStatus, WorkerStatus};

/// Returns each zone followed by its domains, or nothing if no worker has a location.
pub fn summarize_areas(workers: &[WorkerStatus]) -> Vec<AreaStatus> {
    if (workers.iter()).all(|worker| worker.location == Location::default()) {
        return Vec::new();
    }
    let mut members = BTreeMap::<_, Vec<_>>::new();
    for worker in workers {
        for domain in [None, Some(&worker.location.domain)] {
            let key = (&worker.location.zone, domain);
            members.entry(key).or_default().push(worker);
        }
    }
    let areas = members
        .into_iter()
        .map(|((zone, domain), workers)| AreaStatus {
            zone: zone.clone(),
            domain: domain.cloned(),
            prefill: PoolStatus::new(workers.iter().copied(), Role::Prefill),
            decode: PoolStatus::new(workers, Role::Decode),
        });
    areas.collect()
}
