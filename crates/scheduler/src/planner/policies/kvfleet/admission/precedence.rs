//! Orders new requests by their [`Precedence`]. See journal/client-retries.md.
//!
//! Only first attempts count as demand, so no later precedence causes their shedding. Each later one
//! is admitted up to a lower backlog than the one before it, which leaves the rest to that one.
//! Between tenants and priorities, a retry is judged by the demand of all attempts.

use kvfleet_protocol::{Precedence, RefusalReason};

use super::super::demand::{Class, PerResource, Resource};
use super::{Admission, NEGLIGIBLE_RELATIVE_COST, RequestDemand};
use crate::planner::context::PlanContext;
use crate::planner::{Explanation, PlannerRng, ShedCause};

/// Retries that use less than this share of the fleet rank as first attempts, so they do not starve.
const MIN_RETRY_SHARE: f64 = 0.02;
/// Leaves first attempts over half of the first-token target, and over 1% of the decode memory.
const MAX_RETRY_PRESSURE: f64 = 1.2;
/// Splitting all prompts of this share of the prefill pool costs the others 3% of it.
const MAX_URGENT_SHARE: f64 = 0.3;

/// Returns the [`Admission::measure_pressure`] up to which a resource has spare capacity for
/// `precedence`, or `None` if that is shed by its rank instead.
fn get_max_pressure(precedence: Precedence) -> Option<f64> {
    match precedence {
        Precedence::FirstAttempt => None,
        Precedence::Retry => Some(MAX_RETRY_PRESSURE),
        Precedence::Flex => Some(1.0),
    }
}

impl Admission {
    /// Returns the precedence with which the request is judged. Tenants' shares and priorities go
    /// before the order of attempts.
    pub fn select_precedence(&self, context: &PlanContext) -> Precedence {
        let is_promoted = match context.request.precedence {
            Precedence::FirstAttempt | Precedence::Flex => false,
            Precedence::Retry => {
                self.retry_share.predict_rate(context.now, 0.0) < MIN_RETRY_SHARE
                    || self.outranks_overload(context)
            }
        };
        match is_promoted {
            true => Precedence::FirstAttempt,
            false => context.request.precedence,
        }
    }

    /// Returns whether the attempts exceed the fleet, but all of the request's tenant and priority fit.
    fn outranks_overload(&self, context: &PlanContext) -> bool {
        let (now, request) = (context.now, context.request);
        let mut is_overloaded = false;
        for resource in Resource::ALL {
            let capacity = self.get_capacity(now, context.fleet, resource);
            if self
                .attempt_demand
                .get_priority_rank(resource, request.tenant, request.priority)
                > capacity
            {
                return false;
            }
            is_overloaded |= self.attempt_demand.get_total_rate(now, resource) > capacity;
        }
        is_overloaded
    }

    /// Returns whether the request has an urgent priority, and whether one of its tenant goes before it. A priority is
    /// urgent if it needs only a small part of an overloaded prefill pool, and its tenant has a worse one.
    pub fn compare_with_urgent_priority(&self, context: &PlanContext) -> (bool, bool) {
        let (now, request, resource) = (context.now, context.request, Resource::PrefillTime);
        if context.is_flex || context.is_stalled() || !self.is_overloaded(now, resource) {
            return (false, false);
        }
        let max_rank = self.get_capacity(now, context.fleet, resource) * MAX_URGENT_SHARE;
        let [earlier_rank, own_rank, tenant_rank] = [
            request.priority.saturating_sub(1),
            request.priority,
            i64::MAX,
        ]
        .map(|priority| (self.demand).get_priority_rank(resource, request.tenant, priority));
        let is_urgent = own_rank < max_rank.min(tenant_rank);
        (
            is_urgent,
            !is_urgent && earlier_rank > 0.0 && earlier_rank < max_rank.min(own_rank),
        )
    }

    /// Refuses a new request if the demand that goes before it leaves no room.
    pub fn check_new_request(
        &mut self,
        context: &PlanContext,
        demand: &RequestDemand,
        precedence: Precedence,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        if precedence != Precedence::Flex {
            self.record_attempt(context, demand);
        }
        let Some(max_pressure) = get_max_pressure(precedence) else {
            return self.check_first_attempt(context, demand, rng, explanation);
        };
        // Of a resource that first attempts overload, only idle time is spare. But refusing a cached
        // prompt frees no prefill time, and leaves decode memory unused.
        let costs = self.convert_to_pool_seconds(context, demand);
        let has_capacity = |resource| {
            let excess = &self.excess[resource as usize];
            let is_negligible = resource == Resource::PrefillTime
                && Some(costs[resource as usize] / NEGLIGIBLE_RELATIVE_COST)
                    < excess.costs.get_mean();
            let overload =
                f64::from(!is_negligible) * excess.get_overload(context.now, self.target);
            self.measure_pressure(context, resource, demand.wait_seconds, 1.0)
                <= max_pressure * (1.0 - overload)
        };
        if !self.stalled_budget.has_backlog(context.now)
            && Resource::ALL.into_iter().all(has_capacity)
        {
            return match precedence {
                Precedence::Retry => self.check_memory_reserve(context, precedence, explanation),
                // Workers preempt a flex sequence for its memory.
                _ => Ok(()),
            };
        }
        explanation.shed_cause = Some(ShedCause::Precedence);
        Err(RefusalReason::OverFairShare)
    }

    fn record_attempt(&mut self, context: &PlanContext, demand: &RequestDemand) {
        self.own_requests.add_amount(context.now, 1.0);
        let (request, window_seconds) = (context.request, self.compute_demand_window());
        let class = Class {
            priority: request.priority,
            is_deferrable: true,
            cost_class: 0,
        };
        self.attempt_demand.record_request(
            context.now,
            window_seconds,
            request,
            class,
            demand.cost,
        );
    }

    /// Returns the seconds after which a shed request should be retried.
    pub fn book_retry(&mut self, context: &PlanContext, demand: &RequestDemand) -> f64 {
        let cost = self.convert_to_pool_seconds(context, demand);
        self.retry_forecast.book_retry(context.now, cost)
    }

    /// Counts an admitted request under its own precedence, whichever it was judged with.
    pub(super) fn record_usage(&mut self, context: &PlanContext, demand: &RequestDemand) {
        let (now, cost) = (context.now, self.convert_to_pool_seconds(context, demand));
        match context.request.precedence {
            Precedence::FirstAttempt => self.retry_forecast.record_first_attempt(now, cost),
            Precedence::Flex => {}
            Precedence::Retry => {
                (self.retry_share).add_amount(now, cost.into_iter().fold(0.0, f64::max))
            }
        }
    }

    fn convert_to_pool_seconds(
        &self,
        context: &PlanContext,
        demand: &RequestDemand,
    ) -> PerResource {
        Resource::ALL.map(|resource| {
            demand.cost[resource as usize] / self.get_capacity(context.now, context.fleet, resource)
        })
    }
}
