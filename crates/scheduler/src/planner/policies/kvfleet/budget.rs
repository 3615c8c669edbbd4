//! The time by which a request needs its first token.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{MAX_PREFILL_SEGMENTS, RefusalReason, Role};

use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::PLANNED_LINK_SHARE;

/// Later requests may delay a plan by this share of the first-token target.
const SLACK_SHARE: f64 = 0.04;
/// A stalled request's work is due at this share of its predicted time, so that it overtakes other
/// work on links and SSDs.
const STALLED_DUE_SHARE: f64 = 0.3;
/// A prompt is long if one worker computes it for over this share of the first-token target.
const LONG_PROMPT_TARGET_SHARE: f64 = 0.5;

pub struct Budget {
    /// With a later first token, the request misses its target.
    pub target_seconds: f64,
    /// The same, less the margin for errors of prediction.
    pub safe_seconds: f64,
    /// With a later first token, the answer cannot meet its deadline.
    pub limit_seconds: f64,
    /// Its own compute and handoff are too long for the first-token target even on an idle fleet.
    pub is_extended: bool,
}

impl Budget {
    /// `prefill` and `decode` stand for their pools. Fails if not even an idle fleet would meet the
    /// deadline. The cached blocks need `supply_seconds` to be read from SSD or finished by other requests.
    /// `step_seconds` is that of the fastest decode candidate, with no other sequence.
    pub fn compute(
        context: &PlanContext,
        [prefill, decode]: [WorkerIndex; 2],
        step_seconds: f64,
        cached_blocks: u32,
        supply_seconds: f64,
        can_split: bool,
    ) -> Result<Self, RefusalReason> {
        let (request, fleet) = (context.request, context.fleet);
        let cold_seconds = context.predict_compute_seconds(prefill, 0);
        let is_long = cold_seconds > context.first_token_target * LONG_PROMPT_TARGET_SHARE;
        // Only a long prompt's budget depends on the number of workers that can hold it.
        let worker_count = match is_long {
            true => (fleet.prefill_ranking.iter())
                .filter(|&worker| fleet[worker].can_hold_request(request))
                .take(MAX_PREFILL_SEGMENTS)
                .count() as f64,
            false => fleet.count_workers(Role::Prefill),
        };
        let segment_count = worker_count.min(MAX_PREFILL_SEGMENTS as f64);
        let speedup = (f64::from(can_split) * segment_count / SPLIT_OVERHEAD).max(1.0);
        let compute_seconds = context.predict_compute_seconds(prefill, cached_blocks) / speedup;
        let decode = &fleet[decode];
        let limit_seconds = context.get_first_token_limit(step_seconds);
        if compute_seconds + step_seconds > limit_seconds && !request.is_credited {
            return Err(RefusalReason::DeadlineTooShort);
        }
        // Clients know only the nominal link rate, and noise in the measured one must not extend a
        // budget. The measured time counts alone, because the handoff overlaps the compute.
        let block_count = context.get_block_count();
        let add_handoff = |seconds: f64| {
            (seconds + f64::from(block_count) * decode.nominal_link_seconds).max(
                decode
                    .ingress
                    .convert_to_seconds(context.count_bytes(block_count))
                    * PLANNED_LINK_SHARE,
            )
        };
        let is_extended = add_handoff(compute_seconds) > context.first_token_target;
        // Cached blocks can be computed again, so they never give a longer budget than a cold prompt has.
        let unavoidable_seconds = add_handoff(
            supply_seconds
                .min(cold_seconds / speedup)
                .max(compute_seconds),
        );
        // A stalled request cannot be refused. Without an extension, shorter ones would fill the queues
        // beyond what a long one can wait for, and defer it until its deadline.
        let is_added =
            context.is_stalled() && is_long || unavoidable_seconds > context.first_token_target;
        let base_seconds = match context.is_stalled() {
            true => context.first_token_target,
            false => request
                .first_token_budget
                .saturating_sub(request.round_trip)
                .as_secs_f64(),
        };
        let target_seconds = base_seconds + f64::from(is_added) * unavoidable_seconds;
        Ok(Self {
            target_seconds,
            safe_seconds: target_seconds - context.margin_seconds,
            limit_seconds,
            is_extended,
        })
    }

    /// Returns the latest first token that placement aims for.
    pub fn get_latest_time(&self, now: f64) -> f64 {
        now + self.safe_seconds.min(self.limit_seconds)
    }

    /// Returns the delay that later requests may add to a first token at `first_token_time`.
    pub fn get_slack_seconds(&self, context: &PlanContext, first_token_time: f64) -> f64 {
        let spare_seconds = (self.get_latest_time(context.now) - first_token_time).max(0.0);
        spare_seconds.min(context.first_token_target * SLACK_SHARE)
    }
}

/// Returns the due time of work that is predicted to end at `ready_time`.
pub fn compute_due_time(context: &PlanContext, ready_time: f64, slack_seconds: f64) -> f64 {
    match context.is_stalled() {
        true => context.now + (ready_time - context.now) * STALLED_DUE_SHARE,
        false => ready_time + slack_seconds,
    }
}
