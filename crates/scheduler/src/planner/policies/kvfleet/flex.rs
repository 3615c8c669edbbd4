//! Plans flex requests: the ordinary search, among the workers that have spare capacity. Such a request
//! is no demand, and changes no price. See journal/flex-tier.md.

use kvfleet_protocol::{
    FLEX_DUE_AFTER, Plan, Precedence, RefusalReason, Retention, Role, ServiceTier,
};

use super::admission::Bottleneck;
use super::assignments::{create_assignment, create_prefill_assignments};
use super::candidate::Search;
use super::decode::is_underused;
use super::routes::count_routed_blocks;
use super::{Draft, KvfleetPolicy};
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::{Explanation, PlannerRng, convert_to_duration};

/// Returns why the flex request has no worker. It keeps its position in its gateway's queue, unless its length
/// is the cause: it would not fit even without flex sequences, although a worker is half empty.
fn explain_refusal(context: &PlanContext, reason: RefusalReason) -> RefusalReason {
    let is_too_long = |worker: WorkerIndex| {
        is_underused(context, worker)
            && context.fleet[worker].decode.get_free_tokens()
                < f64::from(context.request.prompt_tokens)
    };
    match reason {
        RefusalReason::DecodeOverload
            if (context.fleet.get_ranking(Role::Decode).iter().next()).is_some_and(is_too_long) =>
        {
            reason
        }
        RefusalReason::DecodeOverload
        | RefusalReason::PrefillOverload
        | RefusalReason::OverFairShare => match context.is_over_flex_share {
            true => RefusalReason::OverFairShare,
            false => RefusalReason::NoSpareCapacity,
        },
        _ => reason,
    }
}

impl KvfleetPolicy {
    pub(super) fn plan_flex_request(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        // Flex prompts must not make the placer keep room for their length.
        let placer = std::mem::take(&mut self.decode_placer);
        let result = self.place_flex_request(context, rng, explanation);
        self.decode_placer = placer;
        let result = result.map_err(|reason| explain_refusal(context, reason));
        if let Err(RefusalReason::NoSpareCapacity) = result {
            explanation.flex_hints.max_prompt_tokens = context.predict_max_flex_tokens();
        }
        result
    }

    fn place_flex_request(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let mut options = self.find_options(context, Search::Wide)?;
        let pipeline = options.place_unsplit(context, &self.router);
        let demand = options.measure_demand(context, pipeline.get_last_segment());
        (self.admission).check_new_request(context, &demand, Precedence::Flex, rng, explanation)?;
        let (pipeline, routes) = self.place_prefill(context, &options, pipeline);
        let (decode, decode_routes) =
            self.select_decode(context, &options, &options.decode, &pipeline, &routes);
        let draft = Draft {
            pipeline,
            routes,
            decode,
            decode_routes,
        };
        let [source, reader] = [draft.pipeline.get_last_segment().worker, decode.worker]
            .map(|worker| context.get_location(worker));
        if context.links.is_path_cut(source, reader) && decode.received_blocks > 0
            || Bottleneck::find(context, &draft.sum_path_usage(context))
                .is_some_and(|link| !link.has_spare_capacity(context))
        {
            return Err(RefusalReason::NoSpareCapacity);
        }
        explanation.cached_blocks = count_routed_blocks(&draft.routes);
        let blocks = 0..context.get_block_count();
        let mut plan = Plan {
            prefill: create_prefill_assignments(
                context,
                &draft.pipeline.segments,
                &draft.routes,
                0.0,
            ),
            decode: create_assignment(
                context,
                decode.worker,
                &draft.decode_routes,
                blocks,
                [decode.block_time; 2],
            ),
            cached_blocks: explanation.cached_blocks,
            in_flight_blocks: (context.sources)
                .count_uncomputed_blocks(
                    explanation.cached_blocks,
                    count_routed_blocks(draft.routes.iter().filter(|route| route.is_in_flight)),
                )
                .try_into()
                .ok(),
            history: Default::default(),
            lifetime_copies: Vec::new(),
            service_tier: ServiceTier::Flex,
            is_admission_checked: true,
            preempted_tenant: None,
            predicted_first_token_after: convert_to_duration(
                decode.block_time + decode.first_step_seconds - context.now,
            ),
            first_token_limit: convert_to_duration(options.budget.limit_seconds),
        };
        for assignment in plan.prefill.iter_mut().chain([&mut plan.decode]) {
            (assignment.retention, assignment.due_after) = (Retention::Flex, FLEX_DUE_AFTER);
        }
        Ok(plan)
    }
}
