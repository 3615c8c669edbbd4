//! Decisions that are still wrong. Each test asserts the right behavior, and is expected to fail.

use super::decode_admission::{count_admitted, create_cached_request};
use super::*;

/// Known issue: a backlog of interrupted answers yields to new requests until their deadlines.
#[test]
#[should_panic(expected = "the interrupted answer was deferred")]
fn interrupted_answer_near_its_deadline_goes_before_a_new_request() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    for document in 0..20 {
        harness.advance_time(Duration::from_secs(1));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        harness.plan_document(100 + document, 40_000).unwrap();
        let mut request = harness.create_request(document, 60_000);
        (request.is_admitted, request.deadline_after) = (true, Duration::from_secs(2));
        assert!(
            harness.plan(&request).is_ok(),
            "the interrupted answer was deferred"
        );
    }
}

/// Known issue: another tenant's share of a decode worker goes before an admitted request's deadline.
#[test]
#[should_panic(expected = "the first answer misses its deadline")]
fn another_tenant_does_not_slow_an_answer_past_its_deadline() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = create_cached_request(&mut harness, 0, 2000, 1000);
    request.deadline_after = Duration::from_secs(14);
    harness.plan(&request).unwrap();
    let count = count_admitted(&mut harness, |_| 1, 100_000);
    assert!(count <= 12, "the first answer misses its deadline");
}

/// Known issue: only work measures an engine, so refusals keep the estimate of one that has recovered.
#[test]
#[should_panic(expected = "DeadlineTooShort")]
fn old_estimate_of_a_slow_engine_refuses_no_request() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut report = WorkerReport::default();
    for _ in 0..60 {
        harness.advance_time(Duration::from_secs(1));
        report.counters.busy_time += Duration::from_secs(1);
        report.counters.prefill_charged_tokens += 16_000;
        harness.send_report(0, Duration::ZERO, &report);
    }
    harness.advance_time(Duration::from_secs(3600));
    harness.send_report(0, Duration::ZERO, &report);
    let mut request = harness.create_request(1, 300_000);
    request.deadline_after = Duration::from_secs(10);
    harness.plan(&request).unwrap();
}
