//! The precedence and the delays of clients' retries.

use std::num::NonZeroU16;

use kvfleet_protocol::Precedence::{self, FirstAttempt, Retry};

use super::credit::grant_credit;
use super::*;

/// Returns the plan request of a new submission, or `None` if the gateway decided alone.
fn submit_changed(harness: &mut Harness, change: fn(&mut Submission)) -> Option<Arc<PlanRequest>> {
    let mut submission = harness.create_submission(REQUEST);
    submission.retry_count = None;
    change(&mut submission);
    harness.commands.clear();
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    let schedulers = harness.find_recipients(|message| matches!(message, Message::PlanRequest(_)));
    (!schedulers.is_empty()).then(|| harness.get_last_plan_request().1)
}

/// Returns the precedence of a request that the scheduler then refuses as infeasible.
fn refuse_changed(harness: &mut Harness, change: fn(&mut Submission)) -> Precedence {
    let request = submit_changed(harness, change).unwrap();
    harness.receive_refusal(0, request.attempt, RefusalReason::PrefillOverload);
    request.precedence
}

#[test]
fn a_retry_has_a_count_or_repeats_a_refused_prompt_of_its_tenant() {
    let harness = &mut Harness::new();
    assert_eq!(
        refuse_changed(harness, |new| new.retry_count = Some(1)),
        Retry
    );
    assert_eq!(refuse_changed(harness, |_| {}), FirstAttempt);
    assert_eq!(refuse_changed(harness, |_| {}), Retry);
    let first_attempts: [fn(&mut Submission); 5] = [
        |new| new.retry_count = Some(0),
        |new| new.scope.tenant = TenantId(9),
        |new| Arc::make_mut(&mut new.prompt).tail.push(1),
        |new| new.resumption = Some(Resumption::WithToken(None)),
        |new| (new.retry_count, new.resumption) = (Some(1), Some(Resumption::WithToken(None))),
    ];
    for (index, change) in first_attempts.into_iter().enumerate() {
        assert_eq!(refuse_changed(harness, change), FirstAttempt, "{index}");
    }
}

#[test]
fn a_refused_prompt_is_forgotten_at_its_admission_or_after_a_minute() {
    for is_admitted in [true, false] {
        let harness = &mut Harness::new();
        refuse_changed(harness, |_| {});
        if is_admitted {
            submit_changed(harness, |_| {});
            harness.accept_attempt(get_attempt(1), 0);
            harness.manager.cancel(harness.now, REQUEST);
        } else {
            harness.now += Duration::from_secs(62);
        }
        assert_eq!(refuse_changed(harness, |_| {}), FirstAttempt);
    }
}

#[test]
fn an_early_repeat_needs_no_plan_request_while_the_scheduler_sheds() {
    let harness = &mut Harness::new();
    let request = submit_changed(harness, |_| {}).unwrap();
    let reply = PlanReply {
        attempt: request.attempt,
        deployment: request.deployment,
        result: Err(RefusalReason::OverFairShare),
        retry_after_ms: NonZeroU16::new(7000),
        flex_hints: Default::default(),
    };
    harness.receive(get_scheduler(0), Message::PlanReply(reply));
    let delay = harness.last_retry_after;
    assert!((7250..=8000).contains(&delay.as_millis()), "{delay:?}");
    harness.advance_milliseconds(10);
    assert_eq!(submit_changed(harness, |_| {}), None);
    assert_eq!(harness.last_retry_after, delay - Duration::from_millis(10));
    harness.advance_milliseconds(10);
    assert!(submit_changed(harness, |_| {}).is_some());
}

#[test]
fn the_retry_delay_grows_with_an_outage_up_to_a_minute_and_ends_with_it() {
    let harness = &mut Harness::new();
    let measure_delay = |harness: &mut Harness| {
        harness.submit(REQUEST);
        for rank in 0..3 {
            harness.receive_refusal(rank, get_attempt(1), RefusalReason::Unavailable);
        }
        harness.last_retry_after.as_secs_f64()
    };
    for max_seconds in [1.0, 20.0, 40.0, 60.0, 60.0, 60.0] {
        let seconds = measure_delay(harness);
        assert!(
            (max_seconds / 4.0..=max_seconds).contains(&seconds),
            "{seconds}"
        );
        harness.now += Duration::from_secs(10);
    }
    refuse_changed(harness, |_| {});
    assert!(measure_delay(harness) <= 1.0);
}

#[test]
fn retries_leave_half_of_the_credit_to_first_attempts() {
    let harness = &mut Harness::new();
    grant_credit(harness, 0, 4, &[]);
    for (first_id, retry_count) in [(0, 1), (10, 0)] {
        harness.events.clear();
        for id in first_id..first_id + 4 {
            let mut submission = harness.create_submission(RequestId(id));
            submission.retry_count = Some(retry_count);
            harness.manager.submit(harness.now, submission, ());
        }
        harness.advance_milliseconds(40);
        let admitted = (harness.events.iter()).filter(|event| **event == Observed::Admitted);
        assert_eq!(admitted.count(), 2, "retry count {retry_count}");
    }
}

fn select_other_model(submission: &mut Submission) {
    let deployment = Deployment {
        name: "other".to_owned(),
        ..Deployment::default()
    };
    submission.deployment = deployment.get_id();
}

#[test]
fn a_prompt_that_one_model_has_shed_is_a_first_attempt_for_another() {
    let harness = &mut Harness::new();
    let request = submit_changed(harness, |_| {}).unwrap();
    let reply = PlanReply {
        attempt: request.attempt,
        deployment: request.deployment,
        result: Err(RefusalReason::OverFairShare),
        retry_after_ms: NonZeroU16::new(7000),
        flex_hints: Default::default(),
    };
    harness.receive(get_scheduler(0), Message::PlanReply(reply));
    assert_eq!(refuse_changed(harness, select_other_model), FirstAttempt);
    // That model sheds nothing, so even an early repeat gets a plan request.
    assert_eq!(refuse_changed(harness, select_other_model), Retry);
}

#[test]
fn each_model_has_its_own_outage() {
    let harness = &mut Harness::new();
    let measure_delay = |harness: &mut Harness, change| {
        let attempt = submit_changed(harness, change).unwrap().attempt;
        (0..3).for_each(|rank| harness.receive_refusal(rank, attempt, RefusalReason::Unavailable));
        harness.last_retry_after.as_secs_f64()
    };
    measure_delay(harness, select_other_model);
    harness.now += Duration::from_secs(30);
    assert!(measure_delay(harness, |_| {}) <= 1.0);
    refuse_changed(harness, |_| {});
    assert!(measure_delay(harness, select_other_model) >= 15.0);
}
