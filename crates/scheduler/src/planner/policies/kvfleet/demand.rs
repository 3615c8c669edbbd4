//! The offered demand for each resource, by tenant and class of request.

use kvfleet_protocol::{PlanRequest, TenantId};
use rustc_hash::FxHashMap;

use super::weights::TenantWeights;
use crate::planner::ShedCause;

/// The rates are refreshed this many times in one averaging window.
const REFRESHES_PER_WINDOW: f64 = 8.0;
/// A refresh visits every tenant, so refreshes are at least this far apart for each.
const REFRESH_SECONDS_PER_TENANT: f64 = 1e-3;
/// Clients choose priorities freely. A tenant's further classes count with its next worse class.
const MAX_CLASSES_PER_TENANT: usize = 128;
/// A class is forgotten once its last request has decayed to this weight.
const NEGLIGIBLE_WEIGHT: f64 = 0.01;

/// The share of a class's longest prompt that is remembered at each further request.
const PROMPT_LENGTH_RETENTION: f64 = 0.9;

/// The resources that admission shares out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    PrefillTime,
    PrefillIngress,
    DecodeMemory,
    DecodeIngress,
}

impl Resource {
    pub const ALL: [Self; 4] = [
        Self::PrefillTime,
        Self::PrefillIngress,
        Self::DecodeMemory,
        Self::DecodeIngress,
    ];
}

/// One value for each of `Resource::ALL`.
pub type PerResource<T = f64> = [T; Resource::ALL.len()];

/// Within a tenant, a lower class is admitted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    pub priority: i64,
    /// Its cost is not negligible, and prompts and answers of these lengths have had their share of
    /// the recent admissions.
    pub is_deferrable: bool,
    /// Grows with the logarithm of its use of scarce resources over its value.
    pub cost_class: i8,
}

#[derive(Clone, Copy, Debug)]
struct ClassDemand {
    class: Class,
    rate: PerResource,
    cost_since_refresh: PerResource,
    /// The weight of its last request.
    last_weight: f64,
    /// The length of its longest recent prompt.
    prompt_tokens: f64,
}

/// Where a request stands among all offered demand, as a number of busy workers.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    /// The demand that weighted max-min fairness admits before this request.
    pub request: f64,
    /// The same for the last request of its tenant.
    pub tenant: f64,
    /// The same for the first request of its tenant and priority.
    priority: f64,
    /// The part of `request` that is its own tenant's.
    within_tenant: f64,
}

impl Rank {
    /// Returns why a request ranks beyond `capacity`.
    pub fn find_shed_cause(&self, capacity: f64) -> ShedCause {
        if self.priority > capacity {
            ShedCause::Priority
        } else if self.within_tenant <= capacity {
            ShedCause::TenantShare
        } else {
            ShedCause::Cost
        }
    }
}

/// The demand of some classes for decode memory. It includes the requests since the last refresh,
/// because a burst can fill the memory before the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryDemand {
    /// As a number of full workers.
    pub rate: f64,
    /// The sum of each class's rate times its prompt length.
    pub weighted_tokens: f64,
    pub max_prompt_tokens: f64,
}

impl MemoryDemand {
    pub fn add_demand(self, other: Self) -> Self {
        Self {
            rate: self.rate + other.rate,
            weighted_tokens: self.weighted_tokens + other.weighted_tokens,
            max_prompt_tokens: self.max_prompt_tokens.max(other.max_prompt_tokens),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct TenantRate {
    rate_per_weight: f64,
    /// These sums include the tenants before this one.
    rate_sum: f64,
    weight_sum: f64,
}

#[derive(Debug, Default)]
pub struct DemandTable {
    /// Each tenant's classes, in order.
    tenants: FxHashMap<TenantId, Vec<ClassDemand>>,
    pub weights: TenantWeights,
    /// In ascending order of `rate_per_weight`.
    sorted_rates: PerResource<Vec<TenantRate>>,
    refresh_time: f64,
    window_seconds: f64,
    /// The cost in decode memory of all requests since `refresh_time`.
    memory_cost_since_refresh: f64,
    /// The last result of `sum_memory_within_shares`, and when it expires.
    memory_within_shares: (MemoryDemand, f64),
}

fn sum_rates(classes: &[ClassDemand], resource: Resource) -> f64 {
    classes
        .iter()
        .map(|demand| demand.rate[resource as usize])
        .sum()
}

impl DemandTable {
    /// `cost` is in worker-seconds. Rates are averages over `window_seconds`.
    pub fn record_request(
        &mut self,
        now: f64,
        window_seconds: f64,
        request: &PlanRequest,
        class: Class,
        cost: PerResource,
    ) {
        let (tenant, prompt_tokens) = (request.tenant, request.prompt_tokens);
        self.window_seconds = window_seconds;
        let interval = (self.tenants.len() as f64 * REFRESH_SECONDS_PER_TENANT)
            .max(window_seconds / REFRESHES_PER_WINDOW);
        if now - self.refresh_time >= interval {
            self.refresh_rates(now);
        }
        self.memory_cost_since_refresh += cost[Resource::DecodeMemory as usize];
        let classes = self.tenants.entry(tenant).or_default();
        let position = match classes.binary_search_by_key(&class, |demand| demand.class) {
            Ok(position) => position,
            Err(position) if classes.len() == MAX_CLASSES_PER_TENANT => {
                position.min(classes.len() - 1)
            }
            Err(position) => {
                let demand = ClassDemand {
                    class,
                    rate: PerResource::default(),
                    cost_since_refresh: PerResource::default(),
                    last_weight: 1.0,
                    prompt_tokens: 0.0,
                };
                classes.insert(position, demand);
                position
            }
        };
        let demand = &mut classes[position];
        demand.last_weight = 1.0;
        demand.prompt_tokens =
            (demand.prompt_tokens * PROMPT_LENGTH_RETENTION).max(prompt_tokens.into());
        for (sum, cost) in demand.cost_since_refresh.iter_mut().zip(cost) {
            *sum += cost;
        }
        self.weights.set_configured(tenant, request.tenant_weight);
    }

    /// `draw`, uniform in `0..1`, places the request within its class.
    pub fn get_rank(&self, resource: Resource, tenant: TenantId, class: Class, draw: f64) -> Rank {
        let classes = self.tenants.get(&tenant).map_or(&[][..], |classes| classes);
        let position = (classes.partition_point(|demand| demand.class < class))
            .min(classes.len().saturating_sub(1));
        let class_rate =
            (classes.get(position)).map_or(0.0, |demand| demand.rate[resource as usize]);
        let earlier_rate = sum_rates(&classes[..position], resource) + draw * class_rate;
        let priority_index =
            classes.partition_point(|demand| demand.class.priority < class.priority);
        Rank {
            priority: self.sum_capped_rates(
                resource,
                tenant,
                sum_rates(&classes[..priority_index], resource),
            ),
            within_tenant: earlier_rate,
            request: self.sum_capped_rates(resource, tenant, earlier_rate),
            tenant: self.sum_capped_rates(resource, tenant, sum_rates(classes, resource)),
        }
    }

    /// Returns [`Rank::request`] for the last request of `tenant` with `priority`.
    pub fn get_priority_rank(&self, resource: Resource, tenant: TenantId, priority: i64) -> f64 {
        let classes = self.tenants.get(&tenant).map_or(&[][..], |classes| classes);
        let end = classes.partition_point(|demand| demand.class.priority <= priority);
        self.sum_capped_rates(resource, tenant, sum_rates(&classes[..end], resource))
    }

    /// Returns whether another tenant has under `ratio` times the prefill demand of `tenant`, for their weights.
    pub fn has_smaller_tenant(&mut self, now: f64, tenant: TenantId, ratio: f64) -> bool {
        let (resource, tenant_count) = (Resource::PrefillTime, self.tenants.len());
        // One very long prompt makes the window, and so the time between refreshes, many times longer.
        if tenant_count > 1
            && now - self.refresh_time >= tenant_count as f64 * REFRESH_SECONDS_PER_TENANT
        {
            self.refresh_rates(now);
        }
        let (Some(classes), Some(smallest)) = (
            self.tenants.get(&tenant),
            self.sorted_rates[resource as usize].first(),
        ) else {
            return false;
        };
        smallest.rate_per_weight
            < ratio * sum_rates(classes, resource) / self.weights.get_weight(tenant)
    }

    /// Returns the demand of all tenants, as a number of busy workers.
    pub fn get_total_rate(&self, now: f64, resource: Resource) -> f64 {
        // Only requests cause refreshes, so the rates of an idle fleet decay here.
        let idle_windows = (now - self.refresh_time) / self.window_seconds - 1.0;
        self.sum_all_rates(resource) * (-idle_windows.max(0.0)).exp()
    }

    /// Returns [`MemoryDemand::rate`] for all tenants.
    pub fn get_total_memory_rate(&self) -> f64 {
        self.sum_all_rates(Resource::DecodeMemory)
            + self.memory_cost_since_refresh / self.window_seconds
    }

    /// Returns the tenants whose demand does not fit their fair share of `capacity`.
    pub fn iter_tenants_over_share(
        &self,
        resource: Resource,
        capacity: f64,
    ) -> impl Iterator<Item = TenantId> {
        (self.tenants.iter())
            .filter(move |&(&tenant, classes)| {
                self.sum_capped_rates(resource, tenant, sum_rates(classes, resource)) > capacity
            })
            .map(|(&tenant, _)| tenant)
    }

    /// Returns the demand of those of a tenant's priorities that `is_included` accepts, unless it is
    /// over the tenant's fair share of `capacity`.
    pub fn find_memory_within_share(
        &self,
        tenant: TenantId,
        capacity: f64,
        is_included: impl Fn(i64) -> bool,
    ) -> Option<MemoryDemand> {
        let (resource, classes) = (Resource::DecodeMemory, self.tenants.get(&tenant)?);
        let included = classes
            .iter()
            .filter(|demand| is_included(demand.class.priority));
        let demands = included.map(|demand| {
            let rate = demand.rate[resource as usize]
                + demand.cost_since_refresh[resource as usize] / self.window_seconds;
            MemoryDemand {
                rate,
                weighted_tokens: rate * demand.prompt_tokens,
                max_prompt_tokens: demand.prompt_tokens,
            }
        });
        let sum = demands.fold(MemoryDemand::default(), MemoryDemand::add_demand);
        (self
            .sum_capped_rates(resource, tenant, sum.rate)
            .max(sum.rate)
            <= capacity)
            .then_some(sum)
    }

    /// Returns the demand of all tenants that are within their fair shares of `capacity`.
    pub fn sum_memory_within_shares(&mut self, now: f64, capacity: f64) -> MemoryDemand {
        if now >= self.memory_within_shares.1 {
            let sum = (self.tenants.keys())
                .filter_map(|&tenant| self.find_memory_within_share(tenant, capacity, |_| true))
                .fold(MemoryDemand::default(), MemoryDemand::add_demand);
            self.memory_within_shares = (
                sum,
                now + self.tenants.len() as f64 * REFRESH_SECONDS_PER_TENANT,
            );
        }
        self.memory_within_shares.0
    }

    fn sum_all_rates(&self, resource: Resource) -> f64 {
        (self.sorted_rates[resource as usize].last()).map_or(0.0, |last| last.rate_sum)
    }

    /// Returns the total demand if no tenant could have more for its weight than `tenant` has with `cap`.
    fn sum_capped_rates(&self, resource: Resource, tenant: TenantId, cap: f64) -> f64 {
        let (rates, cap) = (
            &self.sorted_rates[resource as usize],
            cap / self.weights.get_weight(tenant),
        );
        let position = rates.partition_point(|rate| rate.rate_per_weight <= cap);
        let (lower_rate, lower_weight) =
            (rates[..position].last()).map_or((0.0, 0.0), |last| (last.rate_sum, last.weight_sum));
        lower_rate + cap * (rates.last().map_or(0.0, |last| last.weight_sum) - lower_weight)
    }

    fn refresh_rates(&mut self, now: f64) {
        let elapsed = now - std::mem::replace(&mut self.refresh_time, now);
        self.memory_cost_since_refresh = 0.0;
        let retained = (-elapsed / self.window_seconds).exp();
        self.tenants.retain(|_, classes| {
            classes.retain_mut(|demand| {
                for (rate, cost) in demand.rate.iter_mut().zip(&mut demand.cost_since_refresh) {
                    *rate = *rate * retained + std::mem::take(cost) / elapsed * (1.0 - retained);
                }
                demand.last_weight *= retained;
                demand.last_weight > NEGLIGIBLE_WEIGHT
            });
            !classes.is_empty()
        });
        (self.weights).correct_weights(retained, |tenant| self.tenants.contains_key(&tenant));
        for resource in Resource::ALL {
            let mut rates = std::mem::take(&mut self.sorted_rates[resource as usize]);
            rates.clear();
            rates.extend(self.tenants.iter().map(|(&tenant, classes)| {
                let (rate, weight) = (
                    sum_rates(classes, resource),
                    self.weights.get_weight(tenant),
                );
                TenantRate {
                    rate_per_weight: rate / weight,
                    rate_sum: rate,
                    weight_sum: weight,
                }
            }));
            rates.sort_unstable_by(|first, second| {
                first.rate_per_weight.total_cmp(&second.rate_per_weight)
            });
            for index in 1..rates.len() {
                rates[index].rate_sum += rates[index - 1].rate_sum;
                rates[index].weight_sum += rates[index - 1].weight_sum;
            }
            self.sorted_rates[resource as usize] = rates;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns why the last of `demands` is shed from 10 workers. Each is a tenant, a priority and
    /// a number of busy workers.
    fn find_last_shed_cause(demands: &[(u8, i64, f64)]) -> ShedCause {
        let create_class = |priority| Class {
            priority,
            is_deferrable: true,
            cost_class: 0,
        };
        let mut table = DemandTable::default();
        for second in 1..20 {
            for &(tenant, priority, workers) in demands {
                let request = PlanRequest {
                    tenant: TenantId(tenant.into()),
                    ..PlanRequest::default()
                };
                let cost = Resource::ALL.map(|_| workers);
                table.record_request(second.into(), 1.0, &request, create_class(priority), cost);
            }
        }
        let (tenant, priority, _) = demands[demands.len() - 1];
        let (tenant, class) = (TenantId(tenant.into()), create_class(priority));
        let rank = table.get_rank(Resource::PrefillTime, tenant, class, 0.9);
        assert!(rank.request > 10.0);
        rank.find_shed_cause(10.0)
    }

    #[test]
    fn a_shed_request_has_one_cause() {
        assert_eq!(find_last_shed_cause(&[(0, 0, 20.0)]), ShedCause::Cost);
        assert_eq!(
            find_last_shed_cause(&[(0, 0, 4.0), (1, 0, 9.0)]),
            ShedCause::TenantShare
        );
        assert_eq!(
            find_last_shed_cause(&[(0, 0, 4.0), (1, 0, 7.0), (1, 5, 1.0)]),
            ShedCause::Priority
        );
    }
}
