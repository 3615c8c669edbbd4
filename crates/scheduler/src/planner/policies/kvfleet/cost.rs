//! The cost of a plan: its own latency, plus the latency that its use of each resource adds to
//! other requests. All costs are in seconds. See journal/cost-model.md.

use kvfleet_protocol::Role;

use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::{Calendar, RecentSamples};

/// The price of a second of an idle link, SSD or decode worker.
const IDLE_PRICE: f64 = 0.2;
/// The utilization at which a resource's price has risen by 1.
const UNIT_PRICE_UTILIZATION: f64 = 0.5;
/// The prefill price treats a pool with less idle time than this share as having this much.
const MIN_IDLE_SHARE: f64 = 0.02;

/// Returns the price of a second of a resource.
pub fn price_utilization(utilization: f64) -> f64 {
    IDLE_PRICE + (utilization / UNIT_PRICE_UTILIZATION).powi(3)
}

/// Returns the cost of moving `block_count` blocks through `device`.
pub fn price_transfer(device: &Calendar, now: f64, block_count: u32) -> f64 {
    if block_count == 0 {
        return 0.0;
    }
    // The price at the middle of the transfer stands for its mean.
    let utilization = device.predict_utilization(now, block_count / 2);
    device.convert_to_seconds(block_count) * price_utilization(utilization)
}

/// Returns the cost of pinning `block_count` more blocks on `worker`. It is negligible until the
/// worker would reject the reservation.
pub fn price_pins(context: &PlanContext, worker: WorkerIndex, block_count: u32) -> f64 {
    let pinned_share = (context.fleet[worker].pins).predict_share(context.now, block_count);
    pinned_share.powi(8) * context.first_token_target
}

/// What recent plans show of the traffic.
#[derive(Debug, Default)]
pub struct PlanHistory {
    latencies: RecentSamples,
    prefill_waits: RecentSamples,
}

impl PlanHistory {
    pub fn record_plan(&mut self, latency_seconds: f64, wait_seconds: f64) {
        self.latencies.add_sample(latency_seconds);
        self.prefill_waits.add_sample(wait_seconds);
    }
}

/// The prices that are the same on every worker, for one decision.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    now: f64,
    /// The latency of a typical slow request. Beyond it, a second costs more than twice as much.
    typical_seconds: f64,
    /// A later first token misses the request's budget.
    pub latest_time: f64,
    /// The price of a second of prefill.
    pub compute: f64,
}

impl Prices {
    /// `wait_seconds` is the length of the shortest prefill queue.
    pub fn new(
        context: &PlanContext,
        history: &PlanHistory,
        wait_seconds: f64,
        latest_time: f64,
    ) -> Self {
        let (now, fleet) = (context.now, context.fleet);
        let typical_seconds = match history.latencies.get_mean() {
            Some(_) => history.latencies.get_size_biased_mean(),
            None => context.first_token_target,
        };
        // Extra work delays every arrival until the queues are empty, which takes their length
        // over the pool's idle share.
        let utilization =
            fleet.prefill_usage.predict_rate(now, 0.0) / fleet.count_workers(Role::Prefill);
        let wait_seconds = wait_seconds.max(history.prefill_waits.get_mean().unwrap_or(0.0));
        let busy_seconds = wait_seconds / (1.0 - utilization).max(MIN_IDLE_SHARE);
        Self {
            now,
            typical_seconds,
            latest_time,
            // The floor keeps an idle pool from computing again what it could fetch nearly as soon.
            compute: price_utilization(utilization).max(1.0) + busy_seconds / typical_seconds,
        }
    }

    /// Returns the cost of a first token at `time`. It is convex, so that spare capacity goes to
    /// the slowest requests, and a time that misses the budget costs more than any that meets it.
    pub fn price_first_token(&self, time: f64) -> f64 {
        let seconds = time - self.now;
        let cost = seconds + seconds * seconds / (2.0 * self.typical_seconds);
        match time > self.latest_time {
            true => cost * 1e6,
            false => cost,
        }
    }

    /// Returns the cost of delaying a request that is predicted to take `latency_seconds`.
    pub fn price_delay(&self, latency_seconds: f64, delay_seconds: f64) -> f64 {
        delay_seconds * (1.0 + (latency_seconds + delay_seconds / 2.0) / self.typical_seconds)
    }
}
