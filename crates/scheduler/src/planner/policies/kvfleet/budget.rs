//! The times by which a request's stages must end.

use kvfleet_protocol::RefusalReason;

use super::decode::DecodeChoice;
use super::fetch::{Route, count_routed_blocks};
use super::prefill::EarliestWorkers;
use super::split;
use crate::WorkerIndex;
use crate::planner::context::{MESSAGE_DELAY_SECONDS, PlanContext};

/// The share of the first-token budget that a plan leaves for errors of its prediction.
const MARGIN_SHARE: f64 = 0.04;

pub struct Budget {
    /// The lesser of `target_seconds` and `limit_seconds`, which placement aims for.
    pub first_token_seconds: f64,
    /// With a later first token, the request misses the first-token target.
    pub target_seconds: f64,
    /// From the end of prefill to the first token, on a full decode worker.
    pub handoff_seconds: f64,
    /// With a later first token, the answer cannot meet its deadline.
    pub limit_seconds: f64,
}

impl Budget {
    /// Fails if not even an idle fleet would meet the deadline.
    pub fn compute(
        context: &PlanContext,
        earliest: &EarliestWorkers,
        decode: WorkerIndex,
        routes: &[Route],
    ) -> Result<Self, RefusalReason> {
        let (request, view) = (context.request, &context.fleet[earliest.workers[0]]);
        let computed_tokens = context.count_uncached_tokens(count_routed_blocks(routes));
        let decode = &context.fleet[decode].decode;
        let idle_step_seconds = decode.predict_step_seconds(f64::from(request.prompt_tokens));
        let limit_seconds = context.get_first_token_limit(idle_step_seconds);
        let mut prefill_seconds = computed_tokens * view.prefill.get_seconds_per_token();
        if prefill_seconds > context.first_token_target.min(limit_seconds) / 2.0
            && let Some(split_seconds) = split::predict_idle_seconds(
                context,
                earliest.workers[0],
                earliest.workers.len(),
                computed_tokens,
            )
        {
            prefill_seconds = prefill_seconds.min(split_seconds);
        }
        if prefill_seconds + idle_step_seconds > limit_seconds {
            return Err(RefusalReason::DeadlineTooShort);
        }
        let read_seconds = |route: &Route| {
            route.blocks.len() as f64 * context.fleet[route.source].ssd.seconds_per_block
        };
        let ssd_seconds = routes
            .iter()
            .filter(|route| route.is_from_ssd)
            .map(read_seconds)
            .fold(0.0, f64::max);
        let link_seconds = f64::from(context.get_block_count()) * view.egress.seconds_per_block;
        let budget_seconds = context.get_first_token_budget(
            prefill_seconds.max(link_seconds).max(ssd_seconds) + 2.0 * idle_step_seconds,
        );
        let target_seconds = budget_seconds * (1.0 - MARGIN_SHARE);
        Ok(Self {
            first_token_seconds: target_seconds.min(limit_seconds),
            target_seconds,
            handoff_seconds: 2.0 * decode.predict_step_seconds(decode.get_capacity_tokens())
                + MESSAGE_DELAY_SECONDS,
            limit_seconds,
        })
    }

    /// Checks a plan whose prefill ends at `prefill_time`, and whose first token is predicted after
    /// `predicted_seconds`.
    pub fn check_plan(
        &self,
        context: &PlanContext,
        decode: &DecodeChoice,
        prefill_time: f64,
        predicted_seconds: f64,
    ) -> Result<(), RefusalReason> {
        // The prediction allows for a running step and for messages that queue. An idle worker
        // has neither.
        let is_idle = context.fleet[decode.worker].decode.get_sequence_count() == 0;
        let first_token_seconds = match is_idle {
            true => prefill_time.max(decode.link_time) - context.now + decode.step_seconds,
            false => predicted_seconds,
        };
        if predicted_seconds > self.target_seconds {
            Err(RefusalReason::PrefillOverload)
        } else if first_token_seconds > self.limit_seconds {
            Err(RefusalReason::DeadlineTooShort)
        } else if !is_idle && predicted_seconds > context.get_first_token_limit(decode.step_seconds)
        {
            Err(RefusalReason::DecodeOverload)
        } else {
            Ok(())
        }
    }

    pub fn get_latest_prefill_time(&self, now: f64) -> f64 {
        now + self.first_token_seconds - self.handoff_seconds
    }
}
