//! Rate limits, at one gateway and between two.

use std::num::NonZeroU64;

use kvfleet_config::TenantConfig;

use super::*;

fn create_gateway(seed: u64, limits: RateAmounts) -> Harness {
    let mut config = TenantConfig::default();
    [
        config.requests_per_minute,
        config.uncached_tokens_per_minute,
        config.cached_tokens_per_minute,
        config.output_tokens_per_minute,
    ] = limits.map(NonZeroU64::new);
    let mut harness = Harness::new();
    harness.manager.rate_limiter = RateLimiter::new(seed, &[("acme".into(), config)].into());
    harness
}

/// Submits a choice, and plans and reserves it if the gateway asks for a plan. Returns its first event.
fn admit_choice(harness: &mut Harness, id: u64, choice_index: u32) -> Observed {
    let submission = Submission {
        scope: CacheScope::new("acme", None),
        choice_index,
        ..harness.create_submission(RequestId(id))
    };
    harness.events.clear();
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    if harness.events.is_empty() {
        let attempt = harness.get_last_plan_request().1.attempt;
        harness.accept_attempt(attempt, 0);
        harness.receive(
            get_scheduler(0),
            Message::RateReceipt(attempt, Box::default()),
        );
    }
    harness.events[0].clone()
}

fn create_refusal(kind: RateKind) -> Observed {
    Observed::Refused(Refusal::RateLimit(kind))
}

#[test]
fn a_prompt_that_does_not_fit_reaches_no_worker_and_its_booking_is_cancelled() {
    let mut harness = create_gateway(1, [0, 1500, 0, 0]);
    assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    harness.commands.clear();
    for id in [2, 3] {
        assert_eq!(
            admit_choice(&mut harness, id, 0),
            create_refusal(RateKind::UncachedTokens)
        );
    }
    let count = |is_match: fn(&Message) -> bool| harness.find_recipients(is_match).len();
    assert_eq!(count(|message| matches!(message, Message::Reserve(_))), 0);
    assert_eq!(
        count(|message| matches!(message, Message::PlanRequest(_))),
        1
    );
    assert_eq!(
        count(|message| matches!(message, Message::PlanCancelled(_))),
        1
    );
    assert_eq!(harness.last_retry_after, RATE_WINDOW);
}

#[test]
fn further_choices_pay_only_for_their_output_and_a_short_answer_is_refunded() {
    let mut harness = create_gateway(1, [1, 1500, 0, 45]);
    assert_eq!(admit_choice(&mut harness, REQUEST.0, 0), Observed::Admitted);
    assert_eq!(
        admit_choice(&mut harness, 5, 0),
        create_refusal(RateKind::Requests)
    );
    assert_eq!(admit_choice(&mut harness, 2, 1), Observed::Admitted);
    assert_eq!(
        admit_choice(&mut harness, 3, 2),
        create_refusal(RateKind::OutputTokens)
    );
    harness.receive_tokens(0, get_attempt(1), 0, &[1, 2, 3], true);
    assert_eq!(admit_choice(&mut harness, 4, 2), Observed::Admitted);
}

#[test]
fn a_request_that_never_starts_is_refunded() {
    let mut harness = create_gateway(1, [1, 0, 0, 0]);
    let submission = Submission {
        scope: CacheScope::new("acme", None),
        ..harness.create_submission(REQUEST)
    };
    harness.manager.submit(harness.now, submission, ());
    harness.receive_plan(0, get_attempt(1), 0);
    assert_eq!(
        admit_choice(&mut harness, 2, 0),
        create_refusal(RateKind::Requests)
    );
    harness.manager.cancel(harness.now, REQUEST);
    assert_eq!(admit_choice(&mut harness, 3, 0), Observed::Admitted);
}

#[test]
fn a_burst_gets_the_whole_limit_and_no_more_however_it_is_spread_over_gateways() {
    for period in [2, 10, 1000] {
        let mut gateways = [1, 2].map(|seed| create_gateway(seed, [200, 0, 0, 0]));
        let mut admitted_count = 0;
        // No timer fires, so only urgent reports are sent.
        for id in 1..=400 {
            let index = usize::from(id % period == 0);
            admitted_count +=
                u32::from(admit_choice(&mut gateways[index], id, 0) == Observed::Admitted);
            for command in std::mem::take(&mut gateways[index].commands) {
                if let NetworkCommand::Send(scheduler, message @ Message::RateUpdates(_)) = command
                {
                    gateways[1 - index].receive(scheduler, message);
                }
            }
        }
        assert!(
            (200..=206).contains(&admitted_count),
            "{admitted_count} with period {period}"
        );
    }
}

#[test]
fn a_receipt_orders_concurrent_charges_and_a_lost_one_only_delays_admission() {
    let refusal = create_refusal(RateKind::Requests);
    for (total, expected) in [
        (Some(10), Observed::Admitted),
        (Some(11), refusal),
        (None, Observed::Admitted),
    ] {
        let mut harness = create_gateway(1, [10, 0, 0, 0]);
        let submission = Submission {
            scope: CacheScope::new("acme", None),
            ..harness.create_submission(REQUEST)
        };
        harness.manager.submit(harness.now, submission, ());
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(harness.events, []);
        match total {
            Some(total) => harness.receive(
                get_scheduler(0),
                Message::RateReceipt(get_attempt(1), [total, 0, 0, 0].into()),
            ),
            None => harness.advance_milliseconds(29),
        }
        let starts = harness.find_recipients(|message| matches!(message, Message::Start(..)));
        assert_eq!(starts.is_empty(), expected != Observed::Admitted);
        assert_eq!(harness.events, [expected]);
    }
}

#[test]
fn gateways_that_plan_with_different_schedulers_wait_for_the_same_receipt() {
    let mut harness = create_gateway(1, [10, 0, 0, 0]);
    let (attempt, scope) = (get_attempt(1), CacheScope::new("acme", None));
    let submission = harness.create_submission(REQUEST);
    (harness.manager).submit(
        harness.now,
        Submission {
            scope,
            ..submission
        },
        (),
    );
    harness.receive_plan(1, attempt, 0);
    for worker in [get_prefill(0), get_decode(0)] {
        harness.receive(worker, Message::ReserveReply(attempt, Ok(())));
    }
    let queried = harness.find_recipients(|message| matches!(message, Message::RateQuery(..)));
    assert_eq!(queried, [get_scheduler(0), get_scheduler(1)]);
    for (rank, total) in [(1, 1), (0, 11)] {
        harness.receive(
            get_scheduler(rank),
            Message::RateReceipt(attempt, [total, 0, 0, 0].into()),
        );
    }
    assert_eq!(harness.events, [create_refusal(RateKind::Requests)]);
}

/// Known issue: a gateway that hears nothing of the others in time admits by its own replica.
#[test]
#[should_panic(expected = "both gateways admitted")]
fn a_limit_holds_while_receipts_and_updates_are_late() {
    let events = [1, 2].map(|seed| {
        let mut harness = create_gateway(seed, [1, 0, 0, 0]);
        let (submission, scope) = (
            harness.create_submission(REQUEST),
            CacheScope::new("acme", None),
        );
        (harness.manager).submit(
            harness.now,
            Submission {
                scope,
                ..submission
            },
            (),
        );
        harness.accept_attempt(get_attempt(1), 0);
        harness.advance_milliseconds(29);
        harness.events[0].clone()
    });
    assert!(
        events.iter().any(|event| *event != Observed::Admitted),
        "both gateways admitted"
    );
}
