//! Checks a plan against its request's latency target and deadline.

use kvfleet_protocol::RefusalReason;

use super::KvfleetPolicy;
use super::decode::DecodeChoice;
use super::demand::Resource;
use super::options::Options;
use crate::planner::context::PlanContext;
use crate::planner::load::get_certain_tokens;

impl KvfleetPolicy {
    /// Fails unless the plan meets the request's targets.
    pub(super) fn check_plan(
        &self,
        context: &PlanContext,
        options: &Options,
        decode: &DecodeChoice,
    ) -> Result<(), RefusalReason> {
        let (now, request, budget) = (context.now, context.request, &options.budget);
        let is_decode_idle = context.fleet[decode.worker].decode.get_sequence_count() == 0;
        // No later plan would be faster, so only the deadline can refuse such a request.
        let is_fleet_idle = context.booking_count == 0 && is_decode_idle;
        let latest_start_time = decode.get_latest_start_time(now + budget.safe_seconds);
        if request.is_credited {
            // It cannot be refused, so the gateway repeats a plan request that gets an error.
            return match decode.is_inadmissible {
                true => Err(RefusalReason::DecodeOverload),
                false => Ok(()),
            };
        } else if decode.block_time > latest_start_time && !is_fleet_idle {
            return Err(RefusalReason::PrefillOverload);
        }
        if decode.safe_start_time > latest_start_time.max(decode.block_time) {
            return Err(match decode.dominant_tenant {
                Some(_) => RefusalReason::OverFairShare,
                None => RefusalReason::DecodeOverload,
            });
        }
        if decode.is_inadmissible {
            return Err(RefusalReason::DecodeOverload);
        } else if context.is_stalled() {
            return Ok(());
        }
        let first_token_seconds = decode.start_time + decode.first_step_seconds - now;
        // In overload, a request that is likely to miss its deadline is refused in favor of one that is not.
        let is_too_slow = first_token_seconds
            > options
                .work
                .get_first_token_limit(context, decode.step_seconds)
            || decode.is_too_slow && self.admission.is_overloaded(now, Resource::DecodeMemory);
        // A client that sets a short timeout may expect a short answer, but cannot foresee slow transfers.
        // So each second that those add reserves one for the answer, up to the time of a long one.
        let transfer_seconds = first_token_seconds
            - context.predict_compute_seconds(options.prefill.earliest, 0)
            - context.first_token_target;
        let uncertain_tokens =
            options.work.tail_tokens - f64::from(get_certain_tokens(request.limits));
        let reserve_seconds = transfer_seconds.min(uncertain_tokens * decode.step_seconds);
        let limit_seconds = budget.limit_seconds - reserve_seconds.max(0.0);
        let work_seconds = first_token_seconds - context.delays.get_total_seconds();
        // The budget's limit may be that of a faster worker, which has no room.
        let idle_limit_seconds =
            context.get_first_token_limit(context.predict_idle_step_seconds(decode.worker));
        let load = &context.fleet[decode.worker].decode;
        let misses_deadline =
            |step_seconds| work_seconds > options.work.get_first_token_limit(context, step_seconds);
        // Admitted deadlines hold against other tenants, so shares are restored by admitting no more.
        let withholds_share = (self.underserved_tenant)
            .is_some_and(|(tenant, end_time)| tenant != request.tenant && now < end_time)
            && misses_deadline(load.predict_step_seconds(load.get_capacity_tokens() / 2.0));
        // The answer may be shorter than most, and on an idle worker it displaces nothing.
        if work_seconds > limit_seconds
            || !is_decode_idle
                && misses_deadline(context.predict_idle_step_seconds(decode.worker))
                && work_seconds <= idle_limit_seconds
        {
            Err(RefusalReason::DeadlineTooShort)
        } else if withholds_share {
            Err(RefusalReason::OverFairShare)
        } else if is_too_slow && !is_decode_idle || work_seconds > idle_limit_seconds {
            Err(RefusalReason::DecodeOverload)
        } else {
            Ok(())
        }
    }
}
