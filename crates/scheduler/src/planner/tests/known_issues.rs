//! Decisions that are still wrong. Each test asserts the right behavior, and is expected to fail.

use super::decode_admission::{count_admitted, create_cached_request};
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

/// Known issue: another tenant's share of a decode worker goes before an admitted request's deadline.
#[test]
#[should_panic(expected = "the first answer misses its deadline")]
fn another_tenant_does_not_slow_an_answer_past_its_deadline() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = create_cached_request(&mut harness, 0, 2000, 1000);
    request.deadline_after = Duration::from_secs(14);
    harness.plan(&request).unwrap();
    let count = count_admitted(&mut harness, |_| 1, 100_000);
    assert!(count <= 39, "{count} prompts exceed the decode memory");
    assert!(count <= 12, "the first answer misses its deadline");
}

/// Known issue: refusals protect only the tokens that an answer is certain to have.
#[test]
#[should_panic(expected = "at 7000 ms")]
fn a_deadline_protects_the_predicted_length_of_an_answer_that_may_end_early() {
    for (deadline_milliseconds, expected) in [(7000, 1..=20), (60_000, 38..=39)] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut request = create_cached_request(&mut harness, 0, 2000, 1000);
        request.limits.ignore_eos = false;
        request.deadline_after = Duration::from_millis(deadline_milliseconds);
        harness.plan(&request).unwrap();
        let count = count_admitted(&mut harness, |_| 0, 100_000);
        assert!((1..=39).contains(&count), "{count} prompts were admitted");
        assert!(
            expected.contains(&count),
            "{count} at {deadline_milliseconds} ms"
        );
    }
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
