//! Admission when a handoff takes a large part of the request's deadline.

use super::idle_fleet::report_idle_workers;
use super::*;

/// A handoff of 300,000 tokens takes about 30 s at this share of the nominal rate.
const SLOW_LINK_SHARE: f64 = 0.008;

fn create_slow_fleet() -> Harness {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    report_idle_workers(&mut harness, SLOW_LINK_SHARE);
    harness
}

#[test]
fn a_slow_handoff_must_leave_time_for_the_answer() {
    for (max_tokens, deadline_seconds, expected) in [
        (2048, 33, Some(RefusalReason::DeadlineTooShort)),
        (16, 33, None),
        (2048, 70, None),
    ] {
        let mut harness = create_slow_fleet();
        let mut request = harness.create_request(1, 300_000);
        request.limits.max_tokens = max_tokens;
        request.deadline_after = Duration::from_secs(deadline_seconds);
        assert_eq!(
            harness.plan(&request).err(),
            expected,
            "{max_tokens} tokens in {deadline_seconds} s"
        );
    }
}

#[test]
fn a_report_that_omits_uncomputed_blocks_leaves_their_handoff_booked() {
    let mut harness = create_slow_fleet();
    harness.plan_document(1, 300_000).unwrap();
    harness.advance_time(Duration::from_secs(1));
    report_idle_workers(&mut harness, SLOW_LINK_SHARE);
    let seconds = (harness.planner.fleet[1].ingress).get_backlog_seconds(harness.now.as_secs_f64());
    assert!(seconds > 25.0, "{seconds} s are booked");
}
