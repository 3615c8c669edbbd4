//! The gauges of the deletion log.

use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::inspector::Inspector;
use crate::deletion::DeletionStatus;

/// A sample visits every worker on the decision thread, so a larger fleet is sampled less often.
const SAMPLE_INTERVAL_PER_WORKER: Duration = Duration::from_millis(2);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

type GetValue = fn(&DeletionStatus) -> u64;

const GAUGES: [(&str, &str, GetValue); 6] = [
    (
        "deletions_available",
        "1 if this scheduler accepts deletions",
        |status| status.obstacle.is_none().into(),
    ),
    (
        "pending_deletions",
        "Accepted deletions that some worker has not confirmed",
        |status| status.totals.pending_count,
    ),
    (
        "unconfirmed_workers",
        "Workers that have not confirmed every accepted deletion",
        |status| status.unconfirmed_workers.len() as u64,
    ),
    (
        "unverified_workers",
        "Connected workers that wait for the deletion log before they use their disks",
        |status| status.totals.unverified_worker_count,
    ),
    (
        "roster_unconfirmed",
        "1 while deletions stay pending until an operator runs `kvfleet confirm-roster`",
        |status| status.is_roster_unconfirmed.into(),
    ),
    (
        "deletion_log_records",
        "Deletions that the log retains",
        |status| status.totals.retained_count,
    ),
];

/// Registers the gauges, and updates them in a task until the decision loop ends.
pub(super) fn register_deletion_metrics(registry: &mut Registry, inspector: Inspector) {
    let gauges = GAUGES.map(|(name, help, get_value)| {
        let gauge: Gauge = Gauge::default();
        registry.register(format!("kvfleet_scheduler_{name}"), help, gauge.clone());
        (gauge, get_value)
    });
    tokio::spawn(async move {
        let get_status =
            || inspector.access_scheduler(|scheduler, _| scheduler.get_deletions().get_status());
        while let Ok(status) = get_status().await {
            for (gauge, get_value) in &gauges {
                gauge.set(get_value(&status) as i64);
            }
            let interval = SAMPLE_INTERVAL_PER_WORKER * status.roster.len() as u32;
            tokio::time::sleep(interval.max(MIN_SAMPLE_INTERVAL)).await;
        }
    });
}
