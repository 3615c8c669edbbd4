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

/// Known issue: a decode worker that misses the token interval target gets at most a sixteenth of its memory.
#[test]
#[should_panic(expected = "a choice is refused")]
fn an_idle_and_slow_decode_worker_gets_all_choices_that_fit_its_memory() {
    let mut config = create_config(PolicyName::Kvfleet);
    config.hardware.decode_step_base = Duration::from_millis(80);
    config.hardware.decode_memory_tokens = 40_000;
    let mut harness = Harness::with_config(&config, 1, 1);
    let mut plan_choice = || {
        let mut request = harness.create_request(1, 10_000);
        request.limits.max_tokens = 2;
        harness.plan(&request)
    };
    plan_choice().unwrap();
    assert!((1..4).all(|_| plan_choice().is_ok()), "a choice is refused");
}
