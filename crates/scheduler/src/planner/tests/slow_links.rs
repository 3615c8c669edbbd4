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

#[test]
fn a_probe_does_not_ignore_the_queue_at_the_faster_end() {
    for (backlog_blocks, expected) in [(0, None), (100_000, Some(RefusalReason::DeadlineTooShort))]
    {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        harness.planner.fleet[1].ingress.seconds_per_byte /= SLOW_LINK_SHARE;
        let mut report = WorkerReport::default();
        report.load.egress_backlog_bytes =
            backlog_blocks * harness.planner.fleet.get_view(0).block_bytes;
        harness.send_report(0, Duration::ZERO, &report);
        let mut request = harness.create_request(1, 300_000);
        request.deadline_after = Duration::from_secs(10);
        assert_eq!(harness.plan(&request).err(), expected);
    }
}

#[test]
fn probes_of_a_link_that_stays_slow_back_off() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut link_share = SLOW_LINK_SHARE;
    let admitted = (0..240).filter(|&second| {
        report_idle_workers(&mut harness, link_share);
        let mut request = harness.create_request(second, 300_000);
        request.deadline_after = Duration::from_secs(10);
        let is_admitted = harness.plan(&request).is_ok();
        if is_admitted {
            harness.execute_task(PlannerTask::Cancel(request.attempt));
            link_share *= 0.99;
            report_idle_workers(&mut harness, link_share);
        }
        harness.advance_time(Duration::from_secs(1));
        is_admitted
    });
    assert_eq!(Vec::from_iter(admitted), [10, 30, 70, 150, 230]);
}
