//! Requests that engines reject or fail under.

use super::*;

fn fail_engine(harness: &mut Harness, worker: NodeId, attempt_number: u32) {
    let message = Message::Aborted(get_attempt(attempt_number), AbortReason::EngineFailed);
    harness.receive(worker, message);
}

fn reject_attempt(harness: &mut Harness, worker: NodeId, attempt_number: u32) {
    let (attempt, cause) = (get_attempt(attempt_number), "too many stop ids".into());
    harness.receive(worker, Message::EngineRejected { attempt, cause });
    fail_engine(harness, worker, attempt_number);
}

#[test]
fn a_request_that_crashes_engines_reaches_only_two() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.accept_attempt(get_attempt(1), 0);
    fail_engine(&mut harness, get_prefill(0), 1);
    harness.prefill_attempt(get_attempt(2), 1);
    fail_engine(&mut harness, get_decode(1), 2);
    harness.advance_milliseconds(1000);
    assert_eq!(
        harness.events[1..],
        [Observed::Failed(Failure::EngineFailed)]
    );
    assert_eq!(harness.get_last_plan_request().1.attempt.number, 2);
    harness.assert_idle();
}

#[test]
fn a_prefill_engines_failure_counts_if_the_decode_worker_aborts_first() {
    for (reason, attempt_count) in [
        (Some(AbortReason::CrashedEngine), 1),
        (Some(AbortReason::EngineFailed), 2),
        (None, 2),
    ] {
        let mut harness = Harness::new();
        let mut submission = harness.create_submission(REQUEST);
        Arc::make_mut(&mut submission.prompt).engine_input = Some(Default::default());
        harness.manager.submit(harness.now, submission, ());
        for (number, index) in (1..=attempt_count).zip(0..) {
            let attempt = get_attempt(number);
            harness.accept_attempt(attempt, index);
            let message = Message::Aborted(attempt, AbortReason::BlocksUnavailable);
            harness.receive(get_decode(index), message);
            harness.advance_milliseconds(50);
            if let Some(reason) = reason {
                harness.receive(get_prefill(index), Message::Aborted(attempt, reason));
            }
            harness.advance_milliseconds(51);
        }
        let failure = Observed::Failed(Failure::EngineFailed);
        assert_eq!(harness.events.contains(&failure), reason.is_some());
        let expected_number = attempt_count + u32::from(reason.is_none());
        let number = harness.get_last_plan_request().1.attempt.number;
        assert_eq!(number, expected_number, "{reason:?}");
    }
}

#[test]
fn a_running_stream_survives_two_engine_failures_but_not_four() {
    for (token_counts, is_failed) in [(&[16, 1][..], false), (&[16; 3], false), (&[16; 4], true)] {
        let mut harness = Harness::new();
        let mut submission = harness.create_submission(REQUEST);
        submission.limits.max_tokens = 100;
        harness.manager.submit(harness.now, submission, ());
        for (number, &token_count) in (1..).zip(token_counts) {
            harness.prefill_attempt(get_attempt(number), 0);
            harness.receive_tokens(0, get_attempt(number), 0, &vec![9; token_count], false);
            fail_engine(&mut harness, get_decode(0), number);
        }
        let failure = Observed::Failed(Failure::EngineFailed);
        assert_eq!(
            harness.events.contains(&failure),
            is_failed,
            "{token_counts:?}"
        );
    }
}

#[test]
fn the_failure_of_an_engine_that_never_ran_the_request_does_not_count() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    for number in 1..=2 {
        harness.accept_attempt(get_attempt(number), 0);
        fail_engine(&mut harness, get_decode(0), number);
    }
    harness.advance_milliseconds(101);
    assert_eq!(harness.events, [Observed::Admitted]);
    assert_eq!(harness.get_last_plan_request().1.attempt.number, 3);
}

#[test]
fn a_rejection_ends_the_request_with_a_400_that_has_the_cause() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    reject_attempt(&mut harness, get_decode(0), 1);
    assert_eq!(harness.get_last_plan_request().1.attempt.number, 1);
    let [Observed::Admitted, Observed::Failed(failure)] = &harness.events[..] else {
        panic!("unexpected events: {:?}", harness.events);
    };
    let error = crate::error::ApiError::from(failure.clone());
    assert_eq!(error.status, 400);
    assert!(error.message.ends_with("too many stop ids"));
    let body = crate::api::Api::Chat.format_error(&error);
    assert_eq!(body["error"]["retryable"], false);
}

#[test]
fn a_rejection_after_the_first_token_moves_the_stream() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    harness.receive_tokens(0, get_attempt(1), 0, &[1], false);
    harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    harness.prefill_attempt(get_attempt(2), 1);
    reject_attempt(&mut harness, get_decode(1), 2);
    assert_eq!(harness.events[1..], [Observed::Tokens(vec![1])]);
    assert_eq!(harness.get_last_plan_request().1.attempt.number, 3);
}

#[test]
fn unsupported_sampling_fails_a_request_before_its_admission() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    let (scheduler, request) = harness.get_last_plan_request();
    harness.receive_plan(scheduler.to_address().port() - 1, request.attempt, 0);
    let rejection = Err(RejectionReason::UnsupportedSampling);
    harness.receive(
        get_decode(0),
        Message::ReserveReply(get_attempt(1), rejection),
    );
    assert!(matches!(
        harness.events[..],
        [Observed::Failed(Failure::EngineRejected(_))]
    ));
    harness.assert_idle();
}
