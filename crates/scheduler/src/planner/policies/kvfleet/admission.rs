//! Decides who yields when demand exceeds a resource for longer than the first-token target absorbs.
//!
//! Until then only infeasible requests are refused. After it, a proportional controller holds each
//! resource's backlog at a level at which long prompts still fit. Bookings move the backlog at once,
//! so the loop has no delay and does not oscillate. See journal/cost-model.md.

mod precedence;
mod shared_links;

use std::time::Duration;

use kvfleet_protocol::{
    MAX_RETRY_AFTER, PlanRequest, Precedence, RefusalReason, RequestId, Role, TenantId, Timestamp,
};
use rand::Rng;

use super::cost::price_utilization;
use super::counted_costs::CountedCosts;
use super::demand::{Class, DemandTable, PerResource, Resource};
use super::retry_forecast::RetryForecast;
use super::stalled::StalledBudget;
use crate::average::{DecayingRate, RecentSamples};
use crate::planner::context::PlanContext;
use crate::planner::load::FleetView;
use crate::planner::{DemandTotals, Explanation, PlannerRng, ShedCause};
pub use shared_links::{Bottleneck, LinkAdmission};

/// Beyond the first-token target, an excess of this many typical requests still counts as a burst.
const BURST_REQUESTS: f64 = 8.0;
/// In sustained overload, a queue is held at this share of the first-token target, plus
/// `BURST_REQUESTS` halves of a typical request.
pub const OVERLOAD_QUEUE_SHARE: f64 = 0.2;
/// A tenant over its share has credit while a queue is below this share of the first-token target.
/// By default that lasts for two grants, and leaves most of the credit to other tenants.
const CREDIT_QUEUE_SHARE: f64 = 0.1;
/// In sustained overload, this share of the decode memory stays available, plus a typical prompt.
const OVERLOAD_FREE_MEMORY_SHARE: f64 = 0.02;
/// Decode memory is uncontended while this share of it is available. Past demand then sheds nothing.
pub const UNCONTENDED_MEMORY_SHARE: f64 = 0.5;
/// Demand over its share leaves this many standard deviations of the other demand's memory available.
/// It takes memory whenever the other demand is lowest, so the reserve spans from there to the peak.
const MEMORY_RESERVE_DEVIATIONS: f64 = 5.0;
/// The largest such reserve, as a share of the decode memory.
const MAX_MEMORY_RESERVE_SHARE: f64 = 0.1;
/// A small pool's reserve may instead hold this many of the longest protected prompts, up to twice that share.
const MAX_RESERVED_PROMPTS: f64 = 8.0;
/// In overload, fair shares of the decode memory cover at most this share of the averaged demand.
const OVERLOAD_COVERED_SHARE: f64 = 0.9;
/// Demand is averaged over the service time of this many typical requests.
const DEMAND_WINDOW_REQUESTS: f64 = 80.0;
/// Shedding spares the demand that ranks within this share of the capacity, at any backlog.
const MIN_ADMITTED_RANK: f64 = 0.85;
/// Bounds the number of classes into which cost and value sort one tenant's requests.
const MAX_COST_CLASS: i8 = 12;
/// The value of serving a request besides its cached tokens, as a share of the mean prompt length.
const BASE_REQUEST_VALUE: f64 = 0.5;
/// A length of prompt or answer goes first while its admitted share is below this share of the overall one.
const MIN_LENGTH_SHARE: f64 = 0.65;
/// Requests that cost less than this share of the mean do not yield to such a length. It would take
/// many of their refusals to admit one other request.
const NEGLIGIBLE_RELATIVE_COST: f64 = 0.25;
/// The largest deficit of admissions that a length can have.
const MAX_ADMISSION_DEFICIT: f64 = 4.0;
/// A length with a larger deficit lacks its share. A rare length has no surplus, and so goes first.
const MAX_DEFICIT_WITH_SHARE: f64 = -0.5;
/// The largest surplus. Admissions before a burst count towards the share during it.
const MAX_ADMISSION_SURPLUS: f64 = 16.0;
/// While other requests are being refused, one with an extended budget needs a mean prefill queue
/// below this share of the first-token target. See journal/random-losses.md.
const EXTENDED_QUEUE_SHARE: f64 = 0.25;
/// The least mean of `Admission::refusal_balance` that counts. It is about half of one recent refusal.
const MIN_REFUSAL_BALANCE: f64 = 0.002;
/// At this multiple of the capacity, the demand of worse priorities or larger tenants yields instead.
const CLEAR_OVERLOAD_FACTOR: f64 = 1.25;
/// The largest demand that the spare time of a queue can serve, relative to that of the tenant which fills it.
const SMALL_TENANT_RATIO: f64 = OVERLOAD_QUEUE_SHARE;
/// A standby that gets only hedges counts on this share of the fleet, so its averages stay valid for a failover.
const MIN_PLANNED_SHARE: f64 = 0.2;

/// The backlog that a resource would have if every request were admitted.
#[derive(Clone, Copy, Debug, Default)]
struct ExcessDemand {
    seconds: f64,
    update_time: f64,
    /// Each request's cost over the resource's capacity.
    costs: RecentSamples,
}

impl ExcessDemand {
    /// Returns the most excess that counts as a burst.
    fn get_burst_seconds(&self, target: f64) -> f64 {
        target + BURST_REQUESTS * self.costs.get_size_biased_mean()
    }

    fn get_seconds(&self, now: f64) -> f64 {
        (self.seconds - (now - self.update_time)).max(0.0)
    }

    /// Returns 0 for a burst, and up to 1 for sustained overload.
    fn get_overload(&self, now: f64, target: f64) -> f64 {
        (self.get_seconds(now) / self.get_burst_seconds(target) - 1.0).clamp(0.0, 1.0)
    }

    fn record_request(&mut self, now: f64, target: f64, cost_seconds: f64) {
        self.costs.add_sample(cost_seconds);
        self.seconds =
            (self.get_seconds(now) + cost_seconds).min(2.0 * self.get_burst_seconds(target));
        self.update_time = now;
    }
}

/// What one request would use.
pub struct RequestDemand {
    /// In worker-seconds.
    pub cost: PerResource,
    pub cached_tokens: f64,
    /// The predicted length of the answer.
    pub output_tokens: f64,
    pub has_extended_budget: bool,
    /// The length of the shortest prefill queue.
    pub wait_seconds: f64,
}

/// A refused estimate is never tokenized, so no prompt corrects its cost. The prefix that it shares with
/// the estimate of an admitted prompt counts as cached.
fn predict_refused_cost(context: &PlanContext, demand: &RequestDemand) -> PerResource {
    let now = Timestamp::ZERO + Duration::from_secs_f64(context.now);
    let known_blocks = (context.estimates).count_known_blocks(now, &context.request.chain);
    let planned_tokens = (f64::from(context.request.prompt_tokens) - demand.cached_tokens).max(1.0);
    let mut cost = demand.cost;
    cost[Resource::PrefillTime as usize] *=
        (context.count_uncached_tokens(known_blocks) / planned_tokens).min(1.0);
    cost
}

#[derive(Debug)]
pub struct Admission {
    target: f64,
    /// Of first attempts.
    demand: DemandTable,
    /// Of first attempts and retries. It divides the capacity that retries use among the tenants.
    attempt_demand: DemandTable,
    pub totals: DemandTotals,
    counted_costs: CountedCosts,
    excess: PerResource<ExcessDemand>,
    pub stalled_budget: StalledBudget,
    retry_forecast: RetryForecast,
    /// The share of the fleet that admitted retries use.
    retry_share: DecayingRate,
    /// The new requests that this scheduler judges, and those that other schedulers have placed.
    own_requests: DecayingRate,
    shared_requests: DecayingRate,
    prompt_lengths: RecentSamples,
    /// 1 for each admitted request and 0 for each refused one.
    outcomes: RecentSamples,
    /// -1 for each refused request with an extended budget, 1 for any other refused one, otherwise 0.
    refusal_balance: RecentSamples,
    /// By each of `get_length_classes`.
    admission_deficits: [[f64; u32::BITS as usize]; 2],
}

fn get_role(resource: Resource) -> Role {
    match resource {
        Resource::PrefillTime | Resource::PrefillIngress => Role::Prefill,
        Resource::DecodeMemory | Resource::DecodeIngress => Role::Decode,
    }
}

fn is_memory_contended(fleet: FleetView) -> bool {
    let totals = &fleet.totals;
    totals.decode_available_tokens < totals.decode_capacity_tokens * UNCONTENDED_MEMORY_SHARE
}

fn get_length_class(token_count: u32) -> usize {
    token_count.max(1).ilog2() as usize
}

/// Returns the classes of the lengths of the prompt and of the answer.
fn get_length_classes(context: &PlanContext, demand: &RequestDemand) -> [usize; 2] {
    [context.request.prompt_tokens, demand.output_tokens as u32].map(get_length_class)
}

impl Admission {
    pub fn new(first_token_target: f64) -> Self {
        Self {
            target: first_token_target,
            demand: DemandTable::default(),
            attempt_demand: DemandTable::default(),
            totals: DemandTotals::default(),
            counted_costs: CountedCosts::default(),
            excess: PerResource::default(),
            stalled_budget: StalledBudget::new(first_token_target),
            retry_forecast: RetryForecast::default(),
            retry_share: DecayingRate::new(MAX_RETRY_AFTER.as_secs_f64() / 4.0),
            own_requests: DecayingRate::new(first_token_target),
            shared_requests: DecayingRate::new(first_token_target),
            prompt_lengths: RecentSamples::default(),
            outcomes: RecentSamples::default(),
            refusal_balance: RecentSamples::default(),
            admission_deficits: Default::default(),
        }
    }

    pub fn is_overloaded(&self, now: f64, resource: Resource) -> bool {
        self.excess[resource as usize].get_overload(now, self.target) > 0.0
    }

    /// Returns whether prompts of the request's length have their share of the admissions.
    pub fn has_prompt_length_share(&self, context: &PlanContext) -> bool {
        let class = get_length_class(context.request.prompt_tokens);
        self.admission_deficits[0][class] <= MAX_DEFICIT_WITH_SHARE
    }

    /// Returns the tenants that may not use credit. Demand includes refused requests, so a resource
    /// can be overloaded and idle at once, as where every plan is late and only credit admits.
    pub fn list_shed_tenants(&self, now: f64, fleet: FleetView) -> Vec<TenantId> {
        let overloaded = (Resource::ALL.into_iter()).filter(|&resource| {
            self.is_overloaded(now, resource) && !self.has_spare_capacity(now, fleet, resource)
        });
        let tenants = overloaded.flat_map(|resource| {
            (self.demand).iter_tenants_over_share(resource, self.get_capacity(now, fleet, resource))
        });
        let mut tenants = Vec::from_iter(tenants);
        tenants.sort_unstable_by_key(|tenant| tenant.0);
        tenants.dedup();
        tenants
    }

    /// Returns whether `resource` has room for credited requests beyond what protects other tenants.
    fn has_spare_capacity(&self, now: f64, fleet: FleetView, resource: Resource) -> bool {
        let (role, seconds) = (get_role(resource), self.target * CREDIT_QUEUE_SHARE);
        match resource {
            Resource::PrefillTime => fleet.predict_idle_prefill_tokens(now, seconds) >= 1.0,
            Resource::DecodeMemory => {
                let reserve_tokens = fleet.totals.decode_capacity_tokens * MAX_MEMORY_RESERVE_SHARE;
                fleet.totals.decode_available_tokens > 2.0 * reserve_tokens
            }
            Resource::PrefillIngress | Resource::DecodeIngress => {
                let backlogs = (fleet.get_ranking(role).iter())
                    .map(|worker| fleet[worker].ingress.get_backlog_seconds(now));
                backlogs.sum::<f64>() < seconds * fleet.count_workers(role)
            }
        }
    }

    /// Counts a first attempt. Refuses it if the demand that outranks it fills an overloaded resource.
    fn check_first_attempt(
        &mut self,
        context: &PlanContext,
        demand: &RequestDemand,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        let (now, request) = (context.now, context.request);
        let [prompt_class, output_class] = get_length_classes(context, demand);
        let deficit =
            self.admission_deficits[0][prompt_class].max(self.admission_deficits[1][output_class]);
        let has_share = deficit <= MAX_DEFICIT_WITH_SHARE;
        let (relative_cost, cost_class) = self.classify_cost(context, demand);
        let class = Class {
            priority: request.priority,
            is_deferrable: has_share && relative_cost > NEGLIGIBLE_RELATIVE_COST,
            cost_class,
        };
        self.stalled_budget.observe_fleet(now, context.fleet);
        self.record_request(context, class, demand.cost);
        if demand.has_extended_budget && has_share && self.would_displace_others(context, class) {
            return Err(RefusalReason::PrefillOverload);
        }
        let draw = rng.random();
        for resource in Resource::ALL {
            let overload = self.excess[resource as usize].get_overload(now, self.target);
            if overload == 0.0 {
                continue;
            }
            let capacity = self.get_capacity(now, context.fleet, resource);
            let pressure = self.measure_pressure(context, resource, demand.wait_seconds, overload);
            let (pool_pressure, reason) = match get_role(resource) {
                Role::Prefill => (
                    &mut explanation.prefill_pressure,
                    RefusalReason::PrefillOverload,
                ),
                _ => (
                    &mut explanation.decode_pressure,
                    RefusalReason::DecodeOverload,
                ),
            };
            *pool_pressure = pool_pressure.max(pressure as f32);
            let rank = self.demand.get_rank(resource, request.tenant, class, draw);
            // The other schedulers' refusals are unknown, so `capacity` is too high while they plan.
            let min_rank = MIN_ADMITTED_RANK * self.get_planned_share(now);
            let admitted_rank = pressure.powi(-2).clamp(min_rank, f32::MAX.into());
            explanation.demand_rank = (rank.request / capacity) as f32;
            explanation.admitted_rank = admitted_rank as f32;
            if rank.tenant > capacity && rank.request > admitted_rank * capacity {
                if rank.request <= capacity {
                    return Err(reason);
                }
                explanation.shed_cause = Some(rank.find_shed_cause(capacity));
                return Err(RefusalReason::OverFairShare);
            }
        }
        self.check_memory_reserve(context, Precedence::FirstAttempt, explanation)
    }

    /// Refuses a request that is over its tenant's share, if it would take the decode memory that
    /// other tenants or better priorities need within theirs. Unlike a queue, memory cannot be overtaken.
    fn check_memory_reserve(
        &mut self,
        context: &PlanContext,
        precedence: Precedence,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        let (request, totals) = (context.request, &context.fleet.totals);
        let (tenant, worker_count) = (request.tenant, context.fleet.count_workers(Role::Decode));
        let is_overloaded = self.is_overloaded(context.now, Resource::DecodeMemory);
        let demand = match precedence {
            Precedence::FirstAttempt => &mut self.demand,
            Precedence::Retry | Precedence::Flex => &mut self.attempt_demand,
        };
        // The averages can lag an overload by longer than the memory takes to fill. Their proportions do not.
        let capacity = match is_overloaded {
            true => worker_count.min(demand.get_total_memory_rate() * OVERLOAD_COVERED_SHARE),
            false => worker_count,
        };
        if !is_memory_contended(context.fleet)
            || demand
                .find_memory_within_share(tenant, capacity, |other| other <= request.priority)
                .is_some()
        {
            return Ok(());
        }
        let own = demand
            .find_memory_within_share(tenant, capacity, |other| other < request.priority)
            .unwrap_or_default();
        let others = demand.sum_memory_within_shares(context.now, capacity);
        let protected = own.add_demand(others);
        let variance = protected.weighted_tokens * totals.decode_capacity_tokens / worker_count;
        // On average, half a prompt's room on each worker is too small a gap to use.
        let gap_tokens = protected.max_prompt_tokens * (1.0 + worker_count / 2.0);
        let max_tokens = totals.decode_capacity_tokens * MAX_MEMORY_RESERVE_SHARE;
        let max_tokens = (protected.max_prompt_tokens * MAX_RESERVED_PROMPTS)
            .min(2.0 * max_tokens)
            .max(max_tokens);
        let reserve_tokens =
            (MEMORY_RESERVE_DEVIATIONS * variance.sqrt() + gap_tokens).min(max_tokens);
        let remaining_tokens = totals.decode_headroom_tokens - f64::from(request.prompt_tokens);
        if remaining_tokens.max(0.0) >= reserve_tokens {
            return Ok(());
        }
        explanation.shed_cause = Some(match own.rate > others.rate {
            true => ShedCause::Priority,
            false => ShedCause::TenantShare,
        });
        Err(RefusalReason::OverFairShare)
    }

    /// Returns whether a request of `class` with an extended budget is likely to cause several refusals.
    /// It can wait longer than others, so it would fill the queues beyond what they can wait for.
    fn would_displace_others(&self, context: &PlanContext, class: Class) -> bool {
        let (now, fleet, resource) = (context.now, context.fleet, Resource::PrefillTime);
        let capacity = self.get_capacity(now, fleet, resource);
        let rank = (self.demand).get_rank(resource, context.request.tenant, class, 1.0);
        let outranks_overload = rank.request <= capacity
            && self.demand.get_total_rate(now, resource) > capacity * CLEAR_OVERLOAD_FACTOR;
        let idle_share = fleet.predict_idle_prefill_tokens(now, self.target)
            / (fleet.totals.prefill_tokens_per_second * self.target);
        self.refusal_balance.get_mean() > Some(MIN_REFUSAL_BALANCE)
            && idle_share < 1.0 - EXTENDED_QUEUE_SHARE
            && !outranks_overload
    }

    /// Returns whether the request must leave spare time to a much smaller tenant. With `is_queue_long`, only
    /// overtaking admits that tenant. Shedding does not protect it, since a few long prompts count as a burst.
    pub fn must_leave_slack(&mut self, context: &PlanContext, is_queue_long: bool) -> bool {
        let (now, tenant) = (context.now, context.request.tenant);
        is_queue_long
            && !context.is_flex
            && !context.is_stalled()
            && (self.demand).has_smaller_tenant(now, tenant, SMALL_TENANT_RATIO)
    }

    /// Records whether a request that `check_new_request` counted was admitted in the end.
    pub fn record_outcome(
        &mut self,
        context: &PlanContext,
        demand: &RequestDemand,
        precedence: Precedence,
        is_admitted: bool,
    ) {
        let request = context.request;
        (self.demand.weights).record_outcome(request.tenant, request.prompt_tokens, is_admitted);
        self.subtract_estimated_cost(request);
        // Refused retries would count one request's demand many times.
        if is_admitted {
            self.add_cost(demand.cost, true);
        } else if precedence == Precedence::FirstAttempt {
            self.add_cost(predict_refused_cost(context, demand), false);
        }
        if is_admitted && request.estimate_chain.is_none() {
            (self.counted_costs).insert(request.attempt.request, demand.cost);
        }
        if is_admitted {
            self.record_usage(context, demand);
        }
        if precedence > Precedence::FirstAttempt {
            return;
        }
        if !is_admitted && demand.wait_seconds > 0.0 {
            self.stalled_budget.record_refusal(context.now);
        }
        self.outcomes.add_sample(is_admitted.into());
        let sign = if demand.has_extended_budget {
            -1.0
        } else {
            1.0
        };
        self.refusal_balance
            .add_sample(sign * f64::from(!is_admitted));
        let due_share = self.outcomes.get_mean().unwrap_or(1.0) * MIN_LENGTH_SHARE;
        for (deficits, class) in
            (self.admission_deficits.iter_mut()).zip(get_length_classes(context, demand))
        {
            deficits[class] = (deficits[class] + due_share - f64::from(is_admitted))
                .clamp(-MAX_ADMISSION_SURPLUS, MAX_ADMISSION_DEFICIT);
        }
    }

    /// Corrects `totals` for an admitted request that was counted as an estimate.
    pub fn replace_estimated_cost(&mut self, request: &PlanRequest, demand: &RequestDemand) {
        if self.subtract_estimated_cost(request) {
            self.add_cost(demand.cost, true);
        }
    }

    /// Returns whether `totals` included the cost of the request's estimate, which no stored block matches.
    fn subtract_estimated_cost(&mut self, request: &PlanRequest) -> bool {
        request.estimate_chain.is_some() && self.subtract_counted_cost(request.attempt.request)
    }

    /// Returns whether `totals` included the cost of `request`.
    pub fn subtract_counted_cost(&mut self, request: RequestId) -> bool {
        let cost = self.counted_costs.remove(request);
        if let Some(cost) = cost {
            self.add_cost(cost.map(|seconds| -seconds), true);
        }
        cost.is_some()
    }

    fn add_cost(&mut self, cost: PerResource, is_admitted: bool) {
        for (index, seconds) in cost.into_iter().enumerate() {
            self.totals.offered.as_flattened_mut()[index] += seconds;
            self.totals.admitted.as_flattened_mut()[index] += seconds * f64::from(is_admitted);
        }
    }

    /// Ranks a request by its use of the scarce resources over its value. While prefill is overloaded,
    /// cached tokens have the most value: refusing their session wastes the compute that it has had. The
    /// use counts by its square root, since this turn's size says little of the later turns'.
    /// Returns the use over the mean use, and the class.
    fn classify_cost(&self, context: &PlanContext, demand: &RequestDemand) -> (f64, i8) {
        // While the decode memory limits the admissions, the offered demand for prefill says nothing of
        // its scarcity. A short queue then shows time that would be lost, and whose documents later
        // turns would have to compute.
        let prefill_scarcity = match self.is_overloaded(context.now, Resource::DecodeMemory) {
            true => (demand.wait_seconds / (self.target * OVERLOAD_QUEUE_SHARE)).clamp(0.0, 1.0),
            false => 1.0,
        };
        let (mut weighted_cost, mut weighted_mean) = (0.0, 0.0);
        for resource in Resource::ALL {
            let capacity = self.get_capacity(context.now, context.fleet, resource);
            let utilization = self.demand.get_total_rate(context.now, resource) / capacity;
            let (mut price, index) = (price_utilization(utilization.min(1.0)), resource as usize);
            if get_role(resource) == Role::Prefill {
                price *= prefill_scarcity;
            }
            weighted_cost += price * demand.cost[index] / capacity;
            weighted_mean += price * self.excess[index].costs.get_mean().unwrap_or(0.0);
        }
        let prefill_overload = prefill_scarcity
            * self.excess[Resource::PrefillTime as usize].get_overload(context.now, self.target);
        let mean_tokens = self.prompt_lengths.get_mean().unwrap_or(f64::INFINITY);
        let value = BASE_REQUEST_VALUE + prefill_overload * demand.cached_tokens / mean_tokens;
        let relative_cost = weighted_cost / weighted_mean;
        let class = (relative_cost / (value * value)).log2().floor() as i8;
        (relative_cost, class.clamp(-MAX_COST_CLASS, MAX_COST_CLASS))
    }

    fn record_request(&mut self, context: &PlanContext, class: Class, cost: PerResource) {
        let (now, request) = (context.now, context.request);
        self.prompt_lengths.add_sample(request.prompt_tokens.into());
        for resource in Resource::ALL {
            let cost_seconds =
                cost[resource as usize] / self.get_capacity(now, context.fleet, resource);
            self.excess[resource as usize].record_request(now, self.target, cost_seconds);
        }
        let window_seconds = self.compute_demand_window();
        (self.demand).record_request(now, window_seconds, request, class, cost);
    }

    /// Returns the seconds over which demand is averaged.
    fn compute_demand_window(&self) -> f64 {
        let costs = (self.excess.iter()).map(|excess| excess.costs.get_size_biased_mean());
        self.target * OVERLOAD_QUEUE_SHARE + DEMAND_WINDOW_REQUESTS * costs.fold(0.0, f64::max)
    }

    /// Counts a new request that another scheduler has placed.
    pub fn record_shared_request(&mut self, now: f64) {
        self.shared_requests.add_amount(now, 1.0);
    }

    /// Returns this scheduler's share of the new requests. It counts its own refusals, so that shedding
    /// does not lower the share and cause more shedding.
    fn get_planned_share(&self, now: f64) -> f64 {
        let own_rate = self.own_requests.predict_rate(now, 1.0);
        (own_rate / (own_rate + self.shared_requests.predict_rate(now, 0.0))).max(MIN_PLANNED_SHARE)
    }

    /// Returns the workers that `resource` has for this scheduler's new requests. Gateways can divide
    /// an overload among the schedulers, each of which then sees less demand than the fleet's capacity.
    fn get_capacity(&self, now: f64, fleet: FleetView, resource: Resource) -> f64 {
        let worker_count = fleet.count_workers(get_role(resource));
        let stalled_share =
            f64::from(resource == Resource::PrefillTime) * self.stalled_budget.get_used_share(now);
        worker_count * (1.0 - stalled_share) * self.get_planned_share(now)
    }

    /// Returns the backlog of a resource over the level at which it is held at `overload`, from 0 to 1.
    fn measure_pressure(
        &self,
        context: &PlanContext,
        resource: Resource,
        wait_seconds: f64,
        overload: f64,
    ) -> f64 {
        let (now, fleet, excess) = (context.now, context.fleet, &self.excess[resource as usize]);
        let queue_seconds = match resource {
            Resource::PrefillTime => wait_seconds,
            Resource::DecodeMemory if !is_memory_contended(fleet) => 0.0,
            Resource::DecodeMemory => {
                let kept_tokens = fleet.totals.decode_capacity_tokens * OVERLOAD_FREE_MEMORY_SHARE
                    + self.prompt_lengths.get_size_biased_mean();
                return (overload * kept_tokens / fleet.totals.decode_available_tokens.max(1.0))
                    .sqrt();
            }
            _ => {
                let backlogs = (context.iter_sampled(get_role(resource)))
                    .map(|worker| fleet[worker].ingress.get_backlog_seconds(now));
                backlogs.reduce(f64::min).unwrap_or(0.0)
            }
        };
        let spare_seconds = BURST_REQUESTS / 2.0 * excess.costs.get_size_biased_mean();
        let held_seconds =
            (self.target * OVERLOAD_QUEUE_SHARE + spare_seconds).min(self.target / 2.0);
        queue_seconds / (self.target + (held_seconds - self.target) * overload)
    }
}
