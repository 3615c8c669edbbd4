//! Requests that are admitted on an estimate, until their prompts arrive.

use super::*;

fn admit_estimate() -> Harness {
    let mut harness = Harness::new();
    let submission = harness.create_submission(REQUEST);
    (harness.manager).submit_estimate(harness.now, submission, 9000, ());
    harness.accept_attempt(get_attempt(1), 0);
    assert_eq!(harness.events, [Observed::Admitted]);
    harness
}

#[test]
fn an_estimate_stays_booked_and_is_renewed_before_its_reservations_expire() {
    let mut harness = admit_estimate();
    for number in 2..5 {
        harness.commands.clear();
        harness.advance_milliseconds(749);
        let is_release =
            |message: &Message| matches!(message, Message::Release(_) | Message::PlanCancelled(_));
        assert_eq!(harness.find_recipients(is_release), []);
        harness.advance_milliseconds(1);
        assert_eq!(harness.find_recipients(is_release).len(), 3);
        let request = harness.get_last_plan_request().1;
        assert_eq!(request.attempt, get_attempt(number));
        assert_eq!((request.prompt_tokens, request.is_credited), (9000, true));
        harness.accept_attempt(request.attempt, 0);
        assert_eq!(
            harness.find_recipients(|message| matches!(message, Message::Start(..))),
            []
        );
    }
}

#[test]
fn a_prompt_replaces_an_estimate_that_is_moving_from_a_lost_worker() {
    let mut harness = admit_estimate();
    harness.handle_event(NetworkEvent::Disconnected(get_prefill(0)));
    harness.receive_plan(0, get_attempt(2), 1);
    harness.provide_prompt(Duration::from_secs(20));
    harness.accept_attempt(get_attempt(3), 1);
    for expected in [
        Message::Release(get_attempt(2)),
        Message::Start(get_attempt(3), Default::default()),
    ] {
        assert_eq!(
            harness
                .find_recipients(|message| *message == expected)
                .len(),
            2
        );
    }
}

#[test]
fn a_prompt_replaces_the_timeout_of_its_estimate() {
    for timeout in [15, 100].map(Duration::from_secs) {
        let mut harness = admit_estimate();
        harness.provide_prompt(timeout);
        let deadline_after = harness.get_last_plan_request().1.deadline_after;
        assert_eq!(deadline_after, timeout - Duration::from_millis(100));
    }
}

#[test]
fn the_plan_request_of_a_prompt_has_the_chain_of_its_estimate() {
    let mut harness = admit_estimate();
    let expected = harness.get_last_plan_request().1.chain.clone();
    harness.provide_prompt(Duration::from_secs(20));
    let request = harness.get_last_plan_request().1;
    assert_ne!(request.chain, expected);
    assert_eq!(request.estimate_chain, Some(expected));
}
