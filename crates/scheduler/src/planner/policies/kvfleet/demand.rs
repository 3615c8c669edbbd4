//! The offered demand for each pool, by tenant, priority and kind of request.

use kvfleet_protocol::TenantId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Bounds the time over which an arrival loses a factor of e in weight.
const MIN_WINDOW_SECONDS: f64 = 0.4;
const MAX_WINDOW_SECONDS: f64 = 5.0;
const REFRESH_SECONDS: f64 = 0.1;
/// A refresh visits every tenant, so it is rarer when there are many.
const REFRESH_SECONDS_PER_TENANT: f64 = 1e-3;
/// Clients choose priorities freely. Further ones count with the next worse class.
const MAX_CLASSES_PER_TENANT: usize = 16;
/// A class is forgotten this long after its last request.
const IDLE_CLASS_SECONDS: f64 = 4.0 * MAX_WINDOW_SECONDS;

/// One value for each pool: prefill tokens, and decode context tokens times steps.
pub type PerPool = [f64; 2];
pub const PREFILL_POOL: usize = 0;
pub const DECODE_POOL: usize = 1;

/// Within a tenant, a lower class is admitted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    pub priority: i64,
    pub is_new_session: bool,
}

#[derive(Clone, Copy, Debug)]
struct ClassDemand {
    class: Class,
    rate: PerPool,
    cost_since_refresh: PerPool,
    last_request_time: f64,
}

/// Where a request stands among all offered demand, in demand per second.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    /// The demand that max-min fairness admits before this request.
    pub request: f64,
    /// The same for the last request of its tenant.
    pub tenant: f64,
}

#[derive(Debug, Default)]
pub struct DemandTable {
    /// Each tenant's classes, in order.
    tenants: FxHashMap<TenantId, SmallVec<[ClassDemand; 2]>>,
    /// For each pool: the tenants' rates in ascending order, each with the sum of the lower ones.
    sorted_rates: [Vec<(f64, f64)>; 2],
    refresh_time: f64,
}

fn sum_rates(classes: &[ClassDemand], pool: usize) -> f64 {
    classes.iter().map(|demand| demand.rate[pool]).sum()
}

impl DemandTable {
    /// `window_seconds` is the time in which the fleet serves enough requests for a steady estimate.
    pub fn record_request(
        &mut self,
        now: f64,
        window_seconds: f64,
        tenant: TenantId,
        class: Class,
        cost: PerPool,
    ) {
        let interval = (self.tenants.len() as f64 * REFRESH_SECONDS_PER_TENANT)
            .clamp(REFRESH_SECONDS, MAX_WINDOW_SECONDS);
        if now - self.refresh_time >= interval {
            self.refresh_rates(
                now,
                window_seconds.clamp(MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS),
            );
        }
        let classes = self.tenants.entry(tenant).or_default();
        let position = match classes.binary_search_by_key(&class, |demand| demand.class) {
            Ok(position) => position,
            Err(position) if classes.len() == MAX_CLASSES_PER_TENANT => {
                position.min(classes.len() - 1)
            }
            Err(position) => {
                let demand = ClassDemand {
                    class,
                    rate: [0.0; 2],
                    cost_since_refresh: [0.0; 2],
                    last_request_time: now,
                };
                classes.insert(position, demand);
                position
            }
        };
        let demand = &mut classes[position];
        demand.last_request_time = now;
        for (sum, cost) in demand.cost_since_refresh.iter_mut().zip(cost) {
            *sum += cost;
        }
    }

    /// `draw`, uniform in `0..1`, places the request within its class whatever its length.
    pub fn get_rank(&self, pool: usize, tenant: TenantId, class: Class, draw: f64) -> Rank {
        let classes = self.tenants.get(&tenant).map_or(&[][..], |classes| classes);
        let position = classes
            .partition_point(|demand| demand.class < class)
            .min(classes.len().saturating_sub(1));
        let class_rate = classes
            .get(position)
            .map_or(0.0, |demand| demand.rate[pool]);
        Rank {
            request: self.sum_capped_rates(
                pool,
                sum_rates(&classes[..position], pool) + draw * class_rate,
            ),
            tenant: self.sum_capped_rates(pool, sum_rates(classes, pool)),
        }
    }

    pub fn get_total_rates(&self, now: f64) -> PerPool {
        let retained = (-(now - self.refresh_time) / MAX_WINDOW_SECONDS).exp();
        [PREFILL_POOL, DECODE_POOL].map(|pool| self.sum_capped_rates(pool, f64::MAX) * retained)
    }

    pub fn iter_tenants_over_share(
        &self,
        pool: usize,
        capacity: f64,
    ) -> impl Iterator<Item = TenantId> {
        (self.tenants.iter())
            .filter(move |(_, classes)| {
                self.sum_capped_rates(pool, sum_rates(classes, pool)) > capacity
            })
            .map(|(&tenant, _)| tenant)
    }

    /// Returns the total demand if no tenant could have more than `cap`.
    fn sum_capped_rates(&self, pool: usize, cap: f64) -> f64 {
        let rates = &self.sorted_rates[pool];
        let position = rates.partition_point(|&(rate, _)| rate <= cap);
        let lower_sum = rates[..position]
            .last()
            .map_or(0.0, |(rate, sum)| rate + sum);
        lower_sum + cap * (rates.len() - position) as f64
    }

    fn refresh_rates(&mut self, now: f64, window_seconds: f64) {
        let elapsed = now - self.refresh_time;
        let retained = (-elapsed / window_seconds).exp();
        self.refresh_time = now;
        self.tenants.retain(|_, classes| {
            classes.retain(|demand| {
                for (rate, cost) in demand.rate.iter_mut().zip(&mut demand.cost_since_refresh) {
                    *rate = *rate * retained + std::mem::take(cost) / elapsed * (1.0 - retained);
                }
                now - demand.last_request_time < IDLE_CLASS_SECONDS
            });
            !classes.is_empty()
        });
        for (pool, rates) in self.sorted_rates.iter_mut().enumerate() {
            rates.clear();
            rates.extend(
                self.tenants
                    .values()
                    .map(|classes| (sum_rates(classes, pool), 0.0)),
            );
            rates.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
            let mut sum = 0.0;
            for (rate, lower_sum) in rates {
                *lower_sum = sum;
                sum += *rate;
            }
        }
    }
}
