//! Decides who yields on a saturated uplink or zone link. See journal/shared-links.md.
//!
//! Such a link has no priorities, so each further transfer delays the booked ones, and only a short
//! backlog keeps their predictions true. A request's use of it is known only after its placement.

use kvfleet_protocol::RefusalReason;
use rand::Rng;
use rustc_hash::FxHashMap;

use super::super::demand::{Class, DemandTable, Resource};
use super::super::paths::PathUsage;
use super::super::stalled::StalledBudget;
use super::{MAX_COST_CLASS, OVERLOAD_QUEUE_SHARE};
use crate::planner::context::PlanContext;
use crate::planner::links::LinkIndex;
use crate::planner::{Explanation, PlannerRng};

/// The column of [`LinkAdmission::demand`] that is read. All hold seconds of a shared link.
const RESOURCE: Resource = Resource::DecodeIngress;

/// The shared link of a plan with the longest backlog, including the plan's own transfers.
#[derive(Clone, Copy)]
pub struct Bottleneck {
    link: LinkIndex,
    backlog_seconds: f64,
    own_seconds: f64,
}

impl Bottleneck {
    /// Returns `None` for a plan that stays in one domain.
    pub fn find(context: &PlanContext, usage: &PathUsage) -> Option<Self> {
        let links = usage.iter_links().map(|(link, block_count)| {
            let calendar = &context.links[link].calendar;
            Self {
                link,
                backlog_seconds: calendar.get_backlog_seconds(context.now),
                own_seconds: calendar.convert_to_seconds(context.count_bytes(block_count)),
            }
        });
        let sum_seconds = |entry: &Self| entry.backlog_seconds + entry.own_seconds;
        links.max_by(|first, second| sum_seconds(first).total_cmp(&sum_seconds(second)))
    }

    /// Returns whether flex requests may use the link. It has no priorities, so they leave it mostly idle.
    pub fn has_spare_capacity(&self, context: &PlanContext) -> bool {
        self.backlog_seconds == 0.0
            && (context.links[self.link].calendar).predict_utilization(context.now, 0.0)
                < OVERLOAD_QUEUE_SHARE
    }

    /// Returns the backlog over the level at which shedding starts. That is half of a worker's queue in
    /// overload, and at the whole nearly every request is shed.
    fn get_pressure(&self, context: &PlanContext) -> f64 {
        self.backlog_seconds / (context.first_token_target * OVERLOAD_QUEUE_SHARE / 2.0)
    }
}

#[derive(Debug, Default)]
pub struct LinkAdmission {
    /// The demand of new requests for their bottlenecks.
    demand: DemandTable,

    stalled_budgets: FxHashMap<LinkIndex, StalledBudget>,
}

impl LinkAdmission {
    /// Counts a new request. As the backlog of `bottleneck` grows, only a smaller part of the
    /// demand is admitted, in the order of tenant share, priority and link time.
    pub fn check_new_request(
        &mut self,
        context: &PlanContext,
        bottleneck: Bottleneck,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<(), RefusalReason> {
        let (now, request, target) = (context.now, context.request, context.first_token_target);
        let class = Class {
            priority: request.priority,
            is_deferrable: true,
            cost_class: (bottleneck.own_seconds.log2().floor() as i8)
                .clamp(-MAX_COST_CLASS, MAX_COST_CLASS),
        };
        let cost = Resource::ALL.map(|_| bottleneck.own_seconds);
        (self.demand).record_request(now, target, request, class, cost);
        // Later transfers will share the link too. They may take as long as the booked ones, and
        // further ones arrive during the plan's own.
        let utilization = context.links[bottleneck.link]
            .calendar
            .predict_utilization(now, 0.0);
        let latest_seconds = f64::from(explanation.predicted_first_token_seconds)
            + context.margin_seconds
            + bottleneck.backlog_seconds
            + bottleneck.own_seconds * utilization.min(1.0);
        if bottleneck.backlog_seconds > 0.0
            && latest_seconds > explanation.first_token_budget_seconds.into()
        {
            return Err(RefusalReason::PrefillOverload);
        }
        let pressure = bottleneck.get_pressure(context);
        if pressure <= 1.0 {
            return Ok(());
        }
        let total_rate = self.demand.get_total_rate(now, RESOURCE);
        let admitted_rate = total_rate * pressure.powi(-4);
        let rank = self
            .demand
            .get_rank(RESOURCE, request.tenant, class, rng.random());
        if rank.request <= admitted_rate {
            return Ok(());
        }
        explanation.demand_rank = (rank.request / total_rate) as f32;
        explanation.admitted_rank = (admitted_rate / total_rate) as f32;
        explanation.shed_cause = Some(rank.find_shed_cause(admitted_rate));
        Err(RefusalReason::OverFairShare)
    }

    /// Defers a stalled request that would delay new ones on `bottleneck`, unless that link's budget
    /// covers it. The request has `output_tokens` to go.
    pub fn check_stalled_request(
        &mut self,
        context: &PlanContext,
        bottleneck: Bottleneck,
        output_tokens: f64,
    ) -> Result<(), RefusalReason> {
        if bottleneck.get_pressure(context) <= 1.0
            || bottleneck.own_seconds <= context.delays.hop_seconds
        {
            return Ok(());
        }
        let budget = (self.stalled_budgets.entry(bottleneck.link))
            .or_insert_with(|| StalledBudget::new(context.first_token_target));
        if !budget.check_exemption(context, output_tokens) && !budget.has_balance(context.now) {
            return Err(RefusalReason::PrefillOverload);
        }
        if budget.record_plan(context.now, context.request.attempt.request) {
            budget.charge_seconds(context.now, bottleneck.own_seconds);
        }
        Ok(())
    }

    /// Defers a credited request while the backlog of `bottleneck` alone exceeds the first-token
    /// target. No other check limits its plan, and a later one may not need the link.
    pub fn check_credited_request(
        context: &PlanContext,
        bottleneck: Bottleneck,
    ) -> Result<(), RefusalReason> {
        match bottleneck.backlog_seconds > context.first_token_target {
            true => Err(RefusalReason::PrefillOverload),
            false => Ok(()),
        }
    }
}
