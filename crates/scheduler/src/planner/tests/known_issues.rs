//! Decisions that are still wrong. Each test asserts the right behavior, and is expected to fail.

use super::*;

/// Known issue: a backlog of interrupted answers that takes over 8 s then yields to new requests.
#[test]
#[should_panic(expected = "interrupted answers were deferred")]
fn a_large_backlog_of_interrupted_answers_goes_before_new_requests() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    // They take 15 s of prefill.
    let mut backlog = Vec::from_iter((0..40).map(|index| harness.create_request(index, 60_000)));
    for step in 0..100 {
        harness.advance_time(Duration::from_millis(250));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        backlog.retain_mut(|request| {
            request.is_admitted = true;
            request.deadline_after = Duration::from_millis(30_000 - 250 * step);
            harness.plan(request).is_err()
        });
        let _ = harness.plan_document(100 + step, 45_000);
    }
    assert!(backlog.len() < 20, "under 8 s of the backlog were planned");
    assert_eq!(backlog.len(), 0, "interrupted answers were deferred");
}
