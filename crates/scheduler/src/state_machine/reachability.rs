//! Workers that report to the scheduler but that no gateway reaches, as with a wrong `--advertise`.
//! No plan may use their blocks, so no fetch fails and health sees nothing, while new homes go there.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{NodeId, Timestamp};

/// A worker is unreachable once every plan request has excluded it for this long. Without plan
/// requests, that evidence expires after the same time.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway that excludes this share of the fleet or more is itself at fault.
const MAX_EXCLUDED_SHARE: f64 = 0.25;

#[derive(Default)]
pub(super) struct Reachability {
    /// Since when every plan request has excluded each worker.
    excluded_since: BTreeMap<NodeId, Timestamp>,
    last_request_at: Timestamp,
}

impl Reachability {
    pub fn record_request(&mut self, now: Timestamp, excluded: &[NodeId], worker_count: usize) {
        if excluded.len() as f64 >= MAX_EXCLUDED_SHARE * worker_count as f64 {
            return;
        }
        let since = |id| self.excluded_since.get(id).copied().unwrap_or(now);
        self.excluded_since = excluded.iter().map(|id| (*id, since(id))).collect();
        self.last_request_at = now;
    }

    pub fn is_unreachable(&self, now: Timestamp, worker: NodeId) -> bool {
        now - self.last_request_at < EXCLUSION_TIMEOUT
            && (self.excluded_since.get(&worker))
                .is_some_and(|&since| self.last_request_at - since >= EXCLUSION_TIMEOUT)
    }
}
