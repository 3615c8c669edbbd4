//! Load shedding: a proportional controller for each pool, over the pool's booked backlog.
//!
//! Bookings move the backlog at once, so the loop has no delay and does not oscillate. The
//! decision never depends on the request's own length. See journal/admission.md.

use kvfleet_protocol::{RefusalReason, TenantId};

use super::demand::{Class, DECODE_POOL, DemandTable, PREFILL_POOL, PerPool};
use crate::planner::Explanation;

/// The share of a pool's capacity above which demand accumulates as excess.
const SUSTAINABLE_SHARE: f64 = 0.98;
/// A pool is overloaded when its excess is this many seconds of its capacity...
const MIN_EXCESS_SECONDS: f64 = 0.2;
/// ...and this many typical requests, which a random burst in a small fleet does not reach.
const MIN_EXCESS_REQUESTS: f64 = 40.0;
/// The most excess that is remembered, as a multiple of the threshold.
const MAX_EXCESS_FACTOR: f64 = 1.5;
const COST_SMOOTHING: f64 = 0.002;
/// A tenant whose whole demand ranks within this share of the capacity is never shed.
const PROTECTED_RANK: f64 = 0.95;
/// Up to this rank it is not shed while the backlog is below its limit, which absorbs the excess.
const TOLERATED_RANK: f64 = 1.1;
/// The demand is averaged over the service time of this many typical requests.
const DEMAND_WINDOW_REQUESTS: f64 = 80.0;

/// Distinguishes sustained overload from a burst by the backlog that full admission would cause.
#[derive(Clone, Copy, Debug, Default)]
struct OverloadDetector {
    excess_seconds: f64,
    update_time: f64,
    mean_cost: f64,
    mean_squared_cost: f64,
    /// The time in which the whole pool serves a request of the cost-weighted mean size.
    typical_seconds: f64,
    is_overloaded: bool,
}

impl OverloadDetector {
    fn record_request(&mut self, now: f64, cost: f64, capacity: f64) {
        self.mean_cost += (cost - self.mean_cost) * COST_SMOOTHING;
        self.mean_squared_cost += (cost * cost - self.mean_squared_cost) * COST_SMOOTHING;
        self.typical_seconds = self.mean_squared_cost / self.mean_cost / capacity;
        let threshold = (MIN_EXCESS_REQUESTS * self.typical_seconds).max(MIN_EXCESS_SECONDS);
        let remaining_seconds =
            (self.excess_seconds - (now - self.update_time) * SUSTAINABLE_SHARE).max(0.0);
        self.excess_seconds =
            (remaining_seconds + cost / capacity).min(threshold * MAX_EXCESS_FACTOR);
        self.update_time = now;
        self.is_overloaded = self.excess_seconds > threshold;
    }
}

/// One request, and the state of the pools when it arrives.
pub struct Arrival {
    pub tenant: TenantId,
    pub class: Class,
    pub cost: PerPool,
    /// Per second, in the units of `cost`.
    pub capacity: PerPool,
    /// The backlog: 0 while there is room, 0.5 at the set point and 1 at the limit.
    pub pressure: PerPool,
    /// Uniform in `0..1`.
    pub draw: f64,
}

#[derive(Debug, Default)]
pub struct Shedder {
    pub demand: DemandTable,
    detectors: [OverloadDetector; 2],
}

impl Shedder {
    pub fn is_overloaded(&self, pool: usize) -> bool {
        self.detectors[pool].is_overloaded
    }

    pub fn record_arrival(&mut self, now: f64, arrival: &Arrival) {
        let typical_seconds = self.detectors[PREFILL_POOL]
            .typical_seconds
            .max(self.detectors[DECODE_POOL].typical_seconds);
        self.demand.record_request(
            now,
            DEMAND_WINDOW_REQUESTS * typical_seconds,
            arrival.tenant,
            arrival.class,
            arrival.cost,
        );
        for (pool, detector) in self.detectors.iter_mut().enumerate() {
            detector.record_request(now, arrival.cost[pool], arrival.capacity[pool]);
        }
    }

    /// Refuses the request if the demand that outranks it fills what a pool can take now.
    pub fn check_arrival(
        &self,
        arrival: &Arrival,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        for (pool, overload) in [
            (PREFILL_POOL, RefusalReason::PrefillOverload),
            (DECODE_POOL, RefusalReason::DecodeOverload),
        ] {
            let (pressure, capacity) = (arrival.pressure[pool], arrival.capacity[pool]);
            if !self.is_overloaded(pool) || pressure <= 0.0 {
                continue;
            }
            let rank = self
                .demand
                .get_rank(pool, arrival.tenant, arrival.class, arrival.draw);
            // Exactly the capacity at the set point, unlimited at 0 and nothing at 1.
            let admitted_rank = ((1.0 - pressure).max(0.0) / pressure).sqrt();
            explanation.demand_rank = (rank.request / capacity) as f32;
            explanation.admitted_rank = admitted_rank as f32;
            let protected_rank = if pressure < 1.0 {
                TOLERATED_RANK
            } else {
                PROTECTED_RANK
            };
            if rank.tenant > protected_rank * capacity && rank.request > admitted_rank * capacity {
                return Err(if rank.request > capacity {
                    RefusalReason::OverFairShare
                } else {
                    overload
                });
            }
        }
        Ok(())
    }
}
