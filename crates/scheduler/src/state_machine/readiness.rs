//! Whether gateways should send plan requests to this scheduler, and pool clients their queries.

use std::time::Duration;

use kvfleet_protocol::{SchedulerHeartbeat, Timestamp};

use crate::workers::WorkerTable;

/// A starting scheduler takes the fleet as known once no worker has joined for this time...
const JOIN_DEBOUNCE_PERIOD: Duration = Duration::from_millis(150);
/// ...or this long after the first one joined, in case workers keep restarting.
const MAX_JOIN_PERIOD: Duration = Duration::from_secs(2);

/// The other schedulers' count of workers is the largest in the last one or two such windows.
const PEER_COUNT_WINDOW: Duration = Duration::from_secs(1);
/// How long a complete index may lack a tenth of that count. After workers fail, the count is
/// outdated for less than this.
const MAX_SHORTFALL_TIME: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Readiness {
    first_join_at: Option<Timestamp>,
    last_join_at: Timestamp,
    is_fleet_known: bool,
    /// In the previous window and in the current one.
    peer_worker_counts: [u32; 2],
    window_started_at: Timestamp,
    /// The last time that this scheduler had nine tenths of the other schedulers' count.
    last_covered_at: Timestamp,
    pub heartbeat: SchedulerHeartbeat,
    pub can_answer_pool_queries: bool,
}

impl Readiness {
    pub fn record_join(&mut self, now: Timestamp) {
        self.first_join_at.get_or_insert(now);
        self.last_join_at = now;
    }

    pub fn record_peer_worker_count(&mut self, count: u32) {
        self.peer_worker_counts[1] = self.peer_worker_counts[1].max(count);
    }

    /// Returns the most active workers that another scheduler has, as workers report it.
    pub fn get_peer_worker_count(&self) -> u32 {
        self.peer_worker_counts[0].max(self.peer_worker_counts[1])
    }

    /// Returns whether `active_count` is all of the fleet, or enough to stay complete.
    fn check_coverage(&mut self, now: Timestamp, active_count: u32) -> bool {
        if now - self.window_started_at >= PEER_COUNT_WINDOW {
            self.window_started_at = now;
            self.peer_worker_counts = [self.peer_worker_counts[1], 0];
        }
        let peer_count = u64::from(self.get_peer_worker_count());
        let has_percent = |percent| u64::from(active_count) * 100 >= peer_count * percent;
        if has_percent(90) {
            self.last_covered_at = now;
        }
        match self.heartbeat.is_index_complete {
            true => now - self.last_covered_at < MAX_SHORTFALL_TIME,
            false => has_percent(98),
        }
    }

    /// Returns whether the heartbeat changed. `overdue_count` workers are spared suspension because
    /// most are silent. They are left out, so that gateways prefer a scheduler that hears them.
    pub fn update_heartbeat(
        &mut self,
        now: Timestamp,
        workers: &WorkerTable,
        overdue_count: u32,
    ) -> bool {
        self.is_fleet_known |= self.first_join_at.is_some_and(|first_join_at| {
            now - self.last_join_at >= JOIN_DEBOUNCE_PERIOD
                || now - first_join_at >= MAX_JOIN_PERIOD
        });
        let active_worker_count = workers.sum_pool_counts(|counts| counts.active);
        // Some worker of a large fleet is always resyncing. The two thresholds keep gateways from
        // alternating between replicas, which would each know half of the bookings late.
        let required_percent = match self.heartbeat.is_index_complete {
            true => 60,
            false => 98,
        };
        let is_ready = self.is_fleet_known && workers.has_ready_deployment();
        let is_fleet_covered = self.check_coverage(now, active_worker_count);
        // Pool clients need no particular role. They should still leave a scheduler that is cut off
        // from a role that another one reaches.
        self.can_answer_pool_queries = is_ready
            || self.is_fleet_known
                && active_worker_count > 0
                && now - self.last_covered_at < MAX_SHORTFALL_TIME;
        let heartbeat = SchedulerHeartbeat {
            is_ready,
            is_index_complete: is_ready
                && is_fleet_covered
                && workers.sum_pool_counts(|counts| counts.indexed) * 100
                    >= active_worker_count * required_percent,
            active_worker_count: active_worker_count.saturating_sub(overdue_count),
            ..self.heartbeat
        };
        std::mem::replace(&mut self.heartbeat, heartbeat) != heartbeat
    }
}
