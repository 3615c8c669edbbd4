//! Detects that a gateway refuses requests for causes of its own. See
//! `journal/gateway-withdrawal.md`.

use std::time::Duration;

use kvfleet_protocol::{OutcomeTotals, Timestamp};

use crate::requests::Refusal;

/// An interval is bad if such refusals are at least one in this many outcomes.
const BAD_SHARE_DIVISOR: u64 = 100;
/// The bad intervals among the last 8 that mean overload. One stall can touch two.
const BAD_INTERVAL_COUNT: u32 = 3;
/// How long an overload is taken to last, since a gateway without traffic cannot see it end.
const HOLD_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct OverloadDetector {
    outcome_count: u64,
    local_refusal_count: u64,
    /// One bit for each interval, the newest lowest.
    bad_intervals: u8,
    overloaded_until: Timestamp,
}

impl OverloadDetector {
    /// `unreachable_count` is [`crate::requests::RequestManager::get_unreachable_count`]. No gateway could
    /// serve the other requests that are refused as unavailable.
    pub fn end_interval(&mut self, now: Timestamp, totals: &OutcomeTotals, unreachable_count: u64) {
        let outcome_count =
            totals.completed_count + totals.failed_count + totals.get_refused_count();
        let overload_count = totals.refused_counts.get(Refusal::GatewayOverload.as_str());
        let local_refusal_count = overload_count.unwrap_or(&0) + unreachable_count;
        let is_bad = (local_refusal_count - self.local_refusal_count) * BAD_SHARE_DIVISOR
            > outcome_count - self.outcome_count;
        (self.outcome_count, self.local_refusal_count) = (outcome_count, local_refusal_count);
        self.bad_intervals = self.bad_intervals << 1 | u8::from(is_bad);
        if is_bad && self.bad_intervals.count_ones() >= BAD_INTERVAL_COUNT {
            self.overloaded_until = now + HOLD_TIME;
        }
    }

    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the intervals of 500 ms with overload, for 1,000 completions in each. The `reason`
    /// "unreachable" stands for the `unavailable` refusals that another gateway may not have.
    fn find_overloaded_intervals(reason: &str, refused_counts: &[u64]) -> Vec<usize> {
        let (mut detector, mut totals) = (OverloadDetector::default(), OutcomeTotals::default());
        let mut now = Timestamp::ZERO;
        let is_overloaded = |&index: &usize| {
            now += Duration::from_millis(500);
            totals.completed_count += 1000;
            *totals.refused_counts.entry(reason.into()).or_default() +=
                refused_counts.get(index).unwrap_or(&0);
            let unreachable_count = totals.refused_counts.get("unreachable").unwrap_or(&0);
            detector.end_interval(now, &totals, *unreachable_count);
            detector.is_overloaded(now)
        };
        (0..40).filter(is_overloaded).collect()
    }

    #[test]
    fn only_repeated_local_refusals_are_overload_and_it_ends_after_the_hold_time() {
        assert_eq!(
            find_overloaded_intervals("gateway_overload", &[20, 0, 20, 0, 20]),
            Vec::from_iter(4..24)
        );
        assert_eq!(
            find_overloaded_intervals("unreachable", &[20; 3]),
            Vec::from_iter(2..22)
        );
        assert!(find_overloaded_intervals("gateway_overload", &[5000, 5000]).is_empty());
        assert!(find_overloaded_intervals("gateway_overload", &[5; 40]).is_empty());
        assert!(find_overloaded_intervals("unavailable", &[5000; 40]).is_empty());
        assert!(find_overloaded_intervals("prefill_overload", &[5000; 40]).is_empty());
    }
}
