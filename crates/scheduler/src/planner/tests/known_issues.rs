//! Decisions that are still wrong. Each test asserts the right behavior, and is expected to fail.

use super::decode_admission::create_cached_request;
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

/// Known issue: the text of a refused estimate is never tokenized, so no prompt corrects its demand.
#[test]
#[should_panic(expected = "the refused estimate of a cached text counts as")]
fn a_refused_estimate_of_a_cached_text_adds_no_uncached_demand() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let get_offered_seconds =
        |harness: &Harness| harness.planner.get_demand_totals(0).offered[0][0];
    let prompt = create_cached_request(&mut harness, 0, 100_000, 4);
    let is_overloaded = (1..1000).any(|index| harness.plan_document(index, 100_000).is_err());
    assert!(is_overloaded);
    let initial_seconds = get_offered_seconds(&harness);
    let mut estimate = harness.create_request(1000, 100_000);
    estimate.attempt = prompt.attempt;
    assert!(harness.plan(&estimate).is_err());
    // Uncached, the text takes 0.625 s.
    let seconds = get_offered_seconds(&harness) - initial_seconds;
    assert!(
        seconds < 0.0625,
        "the refused estimate of a cached text counts as {seconds} s of prefill"
    );
}
