//! Admits a request that only an old estimate of a slow link would refuse. Links are measured by
//! their transfers, so refusing every request would keep that estimate after the link has recovered.

use super::decode::DecodeChoice;
use super::prefill::Segment;
use crate::planner::context::PlanContext;
use crate::planner::load::compute_estimate_lifetime;

/// The least time between probes, in first-token targets.
const PROBE_INTERVAL_TARGETS: f64 = 5.0;
/// A link is slow if it takes this many times its nominal time.
const SLOW_LINK_FACTOR: f64 = 2.0;
/// A link must also delay the request by this share of the first-token target to be probed.
const MIN_DELAY_TARGET_SHARE: f64 = 0.05;

#[derive(Debug, Default)]
pub struct LinkProbe {
    next_probe_time: f64,
}

impl LinkProbe {
    /// Returns `decode` as if its slower link had recovered, if a probe of that link is due.
    pub fn predict_recovered_choice(
        &self,
        context: &PlanContext,
        last: &Segment,
        mut decode: DecodeChoice,
    ) -> Option<DecodeChoice> {
        let (now, target) = (context.now, context.first_token_target);
        let (sender, receiver) = (&context.fleet[last.worker], &context.fleet[decode.worker]);
        let (view, link) = match sender.egress.seconds_per_byte > receiver.ingress.seconds_per_byte
        {
            true => (sender, &sender.egress),
            false => (receiver, &receiver.ingress),
        };
        let nominal_seconds = f64::from(decode.received_blocks) * view.nominal_link_seconds;
        let delay_seconds = (link.convert_to_seconds(context.count_bytes(decode.received_blocks))
            - nominal_seconds)
            .min(decode.block_time - last.ready_time);
        // A queue at either end delays the handoff even if the slower link has recovered.
        let backlog_seconds =
            (sender.egress.get_backlog_seconds(now)).max(receiver.ingress.get_backlog_seconds(now));
        let is_due = now >= self.next_probe_time
            && now
                >= link.rate_change_time
                    + compute_estimate_lifetime(target, link.confirmation_count)
            && link.convert_to_seconds(context.block_bytes)
                > SLOW_LINK_FACTOR * view.nominal_link_seconds
            && delay_seconds > MIN_DELAY_TARGET_SHARE * target
            && backlog_seconds < MIN_DELAY_TARGET_SHARE * target
            && decode.safe_start_time <= decode.block_time;
        // The request must fit at any rate that does not count as slow, or it could fail on a healthy link.
        let recovered_seconds = SLOW_LINK_FACTOR * nominal_seconds;
        let time =
            last.ready_time.max(now + recovered_seconds) + context.delays.get_activation_seconds();
        (decode.block_time, decode.start_time, decode.safe_start_time) = (time, time, time);
        is_due.then_some(decode)
    }

    pub fn record_probe(&mut self, context: &PlanContext) {
        self.next_probe_time = context.now + PROBE_INTERVAL_TARGETS * context.first_token_target;
    }
}
