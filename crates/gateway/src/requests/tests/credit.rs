//! Admission on credit.

use super::*;

const REFUSED: Observed = Observed::Refused(Refusal::Unavailable);

pub(super) fn grant_credit(
    harness: &mut Harness,
    rank: u16,
    request_count: u32,
    shed_tenants: &[TenantId],
) {
    let credit = AdmissionCredit {
        prefill_context_tokens: 0,
        worker_tokens_per_second: 0,
        deployment: Default::default(),
        prefill_tokens: u64::from(request_count * PROMPT_TOKENS),
        decode_tokens: u64::MAX,
        shed_tenants: shed_tenants.to_vec(),
        valid_for: AdmissionCredit::LIFETIME,
    };
    harness.receive(get_scheduler(rank), Message::Credit(Box::new(credit)));
}

/// Returns the events of a request that no scheduler answers for 40 ms.
fn submit_unanswered(harness: &mut Harness, id: u32) -> Vec<Observed> {
    harness.submit(RequestId(id.into()));
    harness.advance_milliseconds(40);
    std::mem::take(&mut harness.events)
}

#[test]
fn a_late_plan_serves_a_request_that_was_admitted_on_credit() {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 1, &[]);
    harness.submit(REQUEST);
    harness.advance_milliseconds(90);
    assert_eq!(harness.events, [Observed::Admitted]);
    harness.accept_attempt(get_attempt(1), 0);
    let started = harness.find_recipients(|message| matches!(message, Message::Start(..)));
    assert_eq!(started, [get_decode(0), get_prefill(0)]);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn a_refusal_is_final_before_the_cutoff_but_not_after_admission() {
    for delay in [5, 50] {
        let mut harness = Harness::new();
        grant_credit(&mut harness, 0, 1, &[]);
        harness.submit(REQUEST);
        harness.advance_milliseconds(delay);
        harness.receive_refusal(0, get_attempt(1), RefusalReason::OverFairShare);
        if delay == 5 {
            assert!(matches!(harness.events[..], [Observed::Refused(_)]));
        } else {
            assert_eq!(harness.events, [Observed::Admitted]);
            let request = harness.get_last_plan_request().1;
            assert!(request.attempt.number == 2 && request.is_credited && request.is_admitted);
        }
    }
}

#[test]
fn a_new_grant_does_not_forgive_requests_that_have_no_plan() {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 1, &[]);
    assert_eq!(submit_unanswered(&mut harness, 7), [Observed::Admitted]);
    for rank in 0..3 {
        harness.receive_refusal(rank, get_attempt(9), RefusalReason::Unavailable);
    }
    grant_credit(&mut harness, 0, 1, &[]);
    assert!(!harness.manager.get_status(harness.now).has_credit);
    harness.accept_attempt(get_attempt(1), 0);
    assert!(!harness.manager.get_status(harness.now).has_credit);
    grant_credit(&mut harness, 0, 1, &[]);
    assert!(harness.manager.get_status(harness.now).has_credit);
}

#[test]
fn credit_expires_although_grants_arrive_through_a_one_way_partition() {
    let mut harness = Harness::new();
    for id in 0..20 {
        for rank in 0..3 {
            grant_credit(&mut harness, rank, 100, &[]);
        }
        let arrived_at = harness.now.as_secs_f64();
        let events = submit_unanswered(&mut harness, id);
        assert!(arrived_at > 0.3 || events == [Observed::Admitted]);
        assert!(arrived_at < 0.5 || events == [REFUSED], "{arrived_at}");
    }
}

#[test]
fn credit_needs_the_preferred_scheduler_a_tenant_within_its_share_and_a_loose_deadline() {
    let mut from_standby = Harness::new();
    grant_credit(&mut from_standby, 1, 9, &[]);
    assert_eq!(submit_unanswered(&mut from_standby, 1), [REFUSED]);

    let mut disconnected = Harness::new();
    grant_credit(&mut disconnected, 0, 9, &[]);
    disconnected.handle_event(NetworkEvent::Disconnected(get_scheduler(0)));
    assert_eq!(submit_unanswered(&mut disconnected, 1), [REFUSED]);

    let mut shed = Harness::new();
    grant_credit(&mut shed, 0, 9, &[TenantId::default()]);
    assert_eq!(submit_unanswered(&mut shed, 1), [REFUSED]);

    let mut tight = Harness::new();
    grant_credit(&mut tight, 0, 9, &[]);
    let mut submission = tight.create_submission(REQUEST);
    submission.timeout = Duration::from_secs(2);
    tight.manager.submit(tight.now, submission, ());
    tight.advance_milliseconds(40);
    assert_eq!(tight.events, [REFUSED]);
}

/// Submits two requests after a stall, with credit for one.
fn submit_after_stall(stall_milliseconds: u64) -> Harness {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 1, &[]);
    let submissions = [REQUEST, RequestId(8)].map(|id| harness.create_submission(id));
    harness.now += Duration::from_millis(stall_milliseconds);
    for submission in submissions {
        harness.manager.submit(harness.now, submission, ());
    }
    harness.collect_outputs();
    harness
}

#[test]
fn a_gateway_that_stalled_past_the_cutoff_admits_only_within_its_credit() {
    let mut harness = submit_after_stall(100);
    assert_eq!(harness.events, [Observed::Admitted]);
    let requests = harness.commands.iter().filter_map(|command| match command {
        NetworkCommand::Send(_, Message::PlanRequest(request)) => Some((
            request.attempt.request,
            request.is_credited,
            request.is_admitted,
        )),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(requests),
        [(REQUEST, true, true), (RequestId(8), false, false)]
    );
    // A refusal is late already, so the second request gets a new cutoff of 30 ms.
    harness.advance_milliseconds(29);
    assert_eq!(harness.events, [Observed::Admitted]);
    harness.advance_milliseconds(1);
    let refusal = Observed::Refused(Refusal::GatewayOverload);
    assert_eq!(harness.events, [Observed::Admitted, refusal]);
}

#[test]
fn a_stalled_gateway_refuses_beyond_its_credit_at_once_while_a_refusal_is_timely() {
    let harness = submit_after_stall(40);
    let refusal = Observed::Refused(Refusal::GatewayOverload);
    assert_eq!(harness.events, [Observed::Admitted, refusal]);
    assert!(harness.get_last_plan_request().1.is_credited);
}

#[test]
fn without_credit_only_requests_that_are_too_late_for_a_refusal_ask_a_scheduler() {
    for (stall_milliseconds, asking_count) in [(40, 0), (60, 32), (500, 0)] {
        let mut harness = Harness::new();
        let submissions =
            Vec::from_iter((7..47).map(|id| harness.create_submission(RequestId(id))));
        harness.now += Duration::from_millis(stall_milliseconds);
        for submission in submissions {
            harness.manager.submit(harness.now, submission, ());
        }
        harness.collect_outputs();
        let refusals = (asking_count..40).map(|_| Observed::Refused(Refusal::GatewayOverload));
        assert_eq!(harness.events, Vec::from_iter(refusals));
    }
}

#[test]
fn a_request_that_is_too_late_for_a_refusal_is_admitted_by_its_workers() {
    let mut harness = Harness::new();
    let submission = harness.create_submission(REQUEST);
    harness.now += Duration::from_millis(60);
    harness.manager.submit(harness.now, submission, ());
    harness.advance_milliseconds(5);
    harness.accept_attempt(get_attempt(1), 0);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn credit_outlasts_a_stall_that_starts_just_before_the_next_grant() {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 9, &[]);
    harness.advance_milliseconds(100);
    let submission = harness.create_submission(REQUEST);
    harness.now += Duration::from_millis(399);
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn a_credited_request_fails_within_a_second_if_every_scheduler_has_died() {
    for is_disconnected in [false, true] {
        let mut harness = Harness::new();
        grant_credit(&mut harness, 0, 1, &[]);
        assert_eq!(submit_unanswered(&mut harness, 7), [Observed::Admitted]);
        for rank in (0..3).filter(|_| is_disconnected) {
            harness.handle_event(NetworkEvent::Disconnected(get_scheduler(rank)));
        }
        harness.advance_milliseconds(if is_disconnected { 100 } else { 960 });
        assert_eq!(
            harness.events,
            [Observed::Failed(Failure::RetriesExhausted)]
        );
    }
}

/// Known issue: credit outlasts its scheduler, because a gateway cannot tell its death from a stall.
#[test]
#[should_panic(expected = "an admitted request has failed")]
fn a_request_that_follows_the_death_of_every_scheduler_is_refused_or_waits() {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 1, &[]);
    harness.advance_milliseconds(300);
    harness.submit(REQUEST);
    harness.advance_milliseconds(2000);
    assert!(
        matches!(
            harness.events[..],
            [Observed::Admitted | Observed::Refused(_)]
        ),
        "an admitted request has failed: {:?}",
        harness.events
    );
}

#[test]
fn a_credited_request_outlasts_the_longest_stall_that_credit_covers() {
    let mut harness = Harness::new();
    grant_credit(&mut harness, 0, 1, &[]);
    harness.advance_milliseconds(100);
    harness.submit(REQUEST);
    harness.advance_milliseconds(400);
    assert_eq!(harness.events, [Observed::Admitted]);
}

/// Known issue: a request that arrives while its gateway is paused is decided only after the pause.
#[test]
#[should_panic(expected = "refused after 200ms")]
fn a_paused_gateway_without_credit_refuses_nothing_after_50_milliseconds() {
    let mut harness = Harness::new();
    let submission = harness.create_submission(REQUEST);
    let arrived_at = submission.arrived_at;
    harness.now += Duration::from_millis(200);
    harness.manager.submit(harness.now, submission, ());
    harness.receive_refusal(0, get_attempt(1), RefusalReason::PrefillOverload);
    let is_refused = matches!(harness.events[..], [Observed::Refused(_)]);
    let latency = harness.last_event_at - arrived_at;
    assert!(
        !is_refused || latency <= Duration::from_millis(50),
        "refused after {latency:?}"
    );
}

#[test]
fn a_shed_tenant_has_half_of_the_credit_while_few_of_its_requests_are_refused() {
    for (refusal_interval, expected_count) in [(10, 2), (2, 0)] {
        let mut harness = Harness::new();
        for request in (100..200).map(RequestId) {
            grant_credit(&mut harness, 0, 4, &[TenantId::default()]);
            harness.submit(request);
            let attempt = AttemptId { request, number: 1 };
            match request.0 % refusal_interval {
                0 => harness.receive_refusal(0, attempt, RefusalReason::OverFairShare),
                _ => harness.accept_attempt(attempt, 0),
            }
            harness.manager.cancel(harness.now, request);
        }
        (0..4).for_each(|id| harness.submit(RequestId(id)));
        harness.advance_milliseconds(40);
        let counters = harness.manager.get_counters();
        assert_eq!(counters.credited_count, expected_count);
        assert!(counters.hedge_count >= 4);
    }
}

#[test]
fn credit_needs_a_deadline_that_allows_for_the_prefill_of_the_whole_prompt() {
    for (prefill_seconds, expected) in [(10, Observed::Admitted), (30, REFUSED)] {
        let mut harness = Harness::new();
        let credit = AdmissionCredit {
            prefill_tokens: u64::MAX,
            worker_tokens_per_second: u64::from(PROMPT_TOKENS) / prefill_seconds,
            decode_tokens: u64::MAX,
            valid_for: AdmissionCredit::LIFETIME,
            ..AdmissionCredit::default()
        };
        harness.receive(get_scheduler(0), Message::Credit(Box::new(credit)));
        let mut submission = harness.create_submission(REQUEST);
        submission.timeout = Duration::from_secs(20);
        harness.manager.submit(harness.now, submission, ());
        harness.advance_milliseconds(40);
        assert_eq!(harness.events, [expected]);
    }
}
