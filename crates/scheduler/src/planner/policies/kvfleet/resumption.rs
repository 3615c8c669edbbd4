//! Plans or defers a stalled request. Most of a large backlog is deferred, so the budget is checked
//! before any search. See journal/recovery-backlog.md.

use kvfleet_protocol::{Plan, PlanRequest, RefusalReason, Role};

use super::KvfleetPolicy;
use super::candidate::Search;
use super::cost::Device;
use super::decode::DecodeWork;
use super::prefill::find_earliest_worker;
use super::stalled::StalledDemand;
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::FleetView;
use crate::planner::{Explanation, PlannerRng};

/// Returns the time in which the whole prefill pool computes `request` but for `cached_blocks`.
/// `worker` stands for the pool in the cost of a long context.
fn predict_pool_seconds(
    fleet: FleetView,
    worker: WorkerIndex,
    request: &PlanRequest,
    cached_blocks: u32,
) -> f64 {
    let (speed, prompt_tokens) = (
        &fleet[worker].prefill.speed,
        f64::from(request.prompt_tokens),
    );
    let tokens = prompt_tokens - f64::from(cached_blocks) * f64::from(fleet.block_tokens);
    speed.predict_seconds(tokens.max(1.0), prompt_tokens)
        / speed.get_seconds_per_token(0.0)
        / fleet.totals.prefill_tokens_per_second
}

impl KvfleetPolicy {
    pub(super) fn plan_stalled_request(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let (now, request, fleet) = (context.now, context.request, context.fleet);
        let slow_link_seconds = (self.history).get_slow_link_seconds(Role::Prefill, Device::Egress);
        let prefill = find_earliest_worker(context, slow_link_seconds)
            .ok_or(RefusalReason::PrefillOverload)?;
        let decode = (context.iter_least_loaded(Role::Decode).next())
            .ok_or(RefusalReason::DecodeOverload)?;
        explanation.cached_blocks = self.router.divide_chain(context);
        let compute_seconds = fleet.count_workers(Role::Prefill)
            * predict_pool_seconds(fleet, prefill, request, explanation.cached_blocks);
        let wait_seconds = fleet[prefill].prefill.get_free_time(now) - now;
        let output_tokens = DecodeWork::new(context).step_count;
        let decode_seconds = output_tokens * context.predict_idle_step_seconds(decode);
        let demand = StalledDemand {
            compute_seconds,
            wait_seconds,
            output_tokens,
            is_predicted_late: wait_seconds + compute_seconds + decode_seconds
                > request.deadline_after.as_secs_f64(),
        };
        if let Err(reason) = (self.admission.stalled_budget).check_request(context, &demand) {
            if demand.is_predicted_late {
                // It fails now if no worker can meet its deadline.
                self.find_options(context, Search::Minimal)?;
            }
            return Err(reason);
        }
        let mut options = self.find_options(context, Search::Wide)?;
        explanation.first_token_budget_seconds = options.budget.target_seconds as f32;
        let ssd_queue_seconds = (options.routes.iter().filter(|route| route.is_from_ssd))
            .map(|route| fleet[route.source].ssd.get_backlog_seconds(now))
            .fold(0.0, f64::max);
        (self.admission.stalled_budget).check_ssd_queue(context, &demand, ssd_queue_seconds)?;
        let unsplit = options.place_unsplit(context, &self.router);
        let plan = self.place_request(context, &mut options, unsplit, rng, explanation)?;
        self.charge_stalled_plan(now, fleet, prefill, request, &plan);
        Ok(plan)
    }

    /// `earliest` is the first free prefill worker, before `plan` is booked.
    pub(super) fn charge_stalled_plan(
        &mut self,
        now: f64,
        fleet: FleetView,
        earliest: WorkerIndex,
        request: &PlanRequest,
        plan: &Plan,
    ) {
        let budget = &mut self.admission.stalled_budget;
        let wait_seconds = fleet[earliest].prefill.get_free_time(now) - now;
        budget.observe_fleet(now, fleet);
        if budget.record_plan(now, request.attempt.request)
            && budget.is_contended(now, fleet, wait_seconds)
        {
            let pool_seconds = predict_pool_seconds(fleet, earliest, request, plan.cached_blocks);
            budget.charge_seconds(now, pool_seconds);
        }
    }
}
