//! A version whose workers are being replaced.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

use super::MAX_UNCONTENDED_LOAD;
use crate::planner::control::DeploymentUsage;

/// A rollout that has replaced no worker for this long is paused.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(300);
/// Nearly all answers end within this time. It bounds the delay that one long answer adds to a rollout.
const SHORT_DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// For answers that would fail. An orchestrator's grace period usually ends first.
const FINAL_DRAIN_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct ShrinkDetector {
    worker_count: u32,
    shrinks_until: Timestamp,
}

impl ShrinkDetector {
    pub fn record_worker_count(&mut self, now: Timestamp, worker_count: u32) {
        if worker_count != self.worker_count {
            let has_shrunk = worker_count < self.worker_count;
            self.shrinks_until = now + PAUSE_TIMEOUT * u32::from(has_shrunk);
            self.worker_count = worker_count;
        }
    }

    pub fn is_shrinking(&self, now: Timestamp) -> bool {
        now < self.shrinks_until
    }
}

/// Returns how long a draining worker keeps its answers, which can move only within their version.
/// `usage` is that of the version's other workers, and `has_spare_workers` says that each role has two.
pub fn select_drain_timeout(usage: Option<DeploymentUsage>, has_spare_workers: bool) -> Duration {
    match usage {
        None => FINAL_DRAIN_TIMEOUT,
        Some(usage) if has_spare_workers && usage.decode_memory_share < MAX_UNCONTENDED_LOAD => {
            Duration::ZERO
        }
        Some(_) => SHORT_DRAIN_TIMEOUT,
    }
}
