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
    admit_submission(harness, submission)
}

/// `document` selects the prompt.
fn create_upload(harness: &Harness, id: u64, document: u32) -> Submission {
    let tokens = [document; PROMPT_TOKENS as usize];
    Submission {
        scope: CacheScope::new("acme", None),
        prompt: build_prompt(Namespace::default(), &tokens, 512).into(),
        ..harness.create_submission(RequestId(id))
    }
}

fn admit_submission(harness: &mut Harness, submission: Submission) -> Observed {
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

#[test]
fn a_cached_prompt_that_fits_is_admitted_after_refused_uploads() {
    let mut harness = create_gateway(1, [0, 1600, 0, 0]);
    assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    for id in 2..6 {
        let upload = create_upload(&harness, id, id as u32);
        assert_eq!(
            admit_submission(&mut harness, upload),
            create_refusal(RateKind::UncachedTokens)
        );
    }
    harness.cached_blocks = 1;
    assert_eq!(admit_choice(&mut harness, 6, 0), Observed::Admitted);
}

#[test]
fn a_flood_of_different_uploads_causes_few_plan_requests() {
    let mut harness = create_gateway(1, [0, 1600, 0, 0]);
    assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    harness.commands.clear();
    for id in 2..100 {
        let upload = create_upload(&harness, id, id as u32);
        assert_eq!(
            admit_submission(&mut harness, upload),
            create_refusal(RateKind::UncachedTokens)
        );
    }
    let recipients = harness.find_recipients(|message| matches!(message, Message::PlanRequest(_)));
    assert_eq!(recipients.len(), 8);
}

#[test]
fn a_resumed_stream_pays_for_the_tokens_that_its_client_lacks() {
    let background = LeaseKind::Background {
        tenant: "acme".into(),
        response_id: "resp".into(),
    };
    let (running, finished) = (
        AnswerState::Running { offset: 0 },
        AnswerState::Finished(FinishReason::Stop),
    );
    // The client has 2 of the lease's 15 tokens, and `max_tokens` is 20.
    for (kind, state, expected_charge) in [
        (LeaseKind::ResumableChoice, running, 18),
        (LeaseKind::ResumableChoice, finished, 13),
        (background, running, 0),
    ] {
        let mut harness = create_gateway(1, [0, 0, 0, 100]);
        let terms = LeaseTerms {
            stream: StreamKey([1; 16]),
            kind,
        };
        let submission = Submission {
            lease: Some(terms.clone()),
            ..create_upload(&harness, REQUEST.0, 0)
        };
        let lease = Lease {
            terms,
            fencing_token: 1,
            prompt: None,
            limits: submission.limits,
            cached_tokens: 0,
            granted_lifetime: Default::default(),
            tokens: vec![1; 15],
            deltas: Vec::new(),
        };
        let condition = AttachCondition::HasPrefix(StreamPosition::from_tokens(&[1; 2]));
        (harness.manager).attach_stream(harness.now, submission, condition, ());
        let attachment = Attachment {
            lease,
            state,
            deadline_after: Duration::from_secs(20),
        };
        harness.receive(
            get_decode(0),
            LeaseMessage::Attached(get_attempt(0), Some(attachment)).into(),
        );
        assert_eq!(harness.events[0], Observed::Admitted);
        let refusal = create_refusal(RateKind::OutputTokens);
        for (id, max_tokens, expected) in [
            (1, 100 - expected_charge, Observed::Admitted),
            (2, 1, refusal),
        ] {
            let mut submission = create_upload(&harness, id, 0);
            submission.limits = OutputLimits {
                max_tokens,
                min_tokens: 0,
                ignore_eos: true,
            };
            assert_eq!(
                admit_submission(&mut harness, submission),
                expected,
                "{state:?}, {expected_charge}"
            );
        }
    }
}

/// Known issue: a flex request is not checked again when it leaves its queue.
#[test]
#[should_panic(expected = "1024 cached tokens started")]
fn queued_flex_requests_keep_the_cached_token_limit() {
    let mut harness = create_gateway(1, [0, 0, 600, 0]);
    harness.cached_blocks = 1;
    let credit = AdmissionCredit {
        prefill_tokens: 1_000_000,
        decode_tokens: 1_000_000,
        valid_for: AdmissionCredit::LIFETIME,
        ..Default::default()
    };
    harness.receive(get_scheduler(0), Message::Credit(credit.into()));
    for id in [1, 2] {
        let submission = Submission {
            service_tier: ServiceTier::Flex,
            ..create_upload(&harness, id, 0)
        };
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        let attempt = harness.get_last_plan_request().1.attempt;
        harness.receive_refusal(0, attempt, RefusalReason::NoSpareCapacity);
    }
    for _ in 0..100 {
        harness.advance_milliseconds(1);
        harness.accept_attempt(harness.get_last_plan_request().1.attempt, 0);
    }
    let started =
        std::collections::BTreeSet::from_iter(harness.commands.iter().filter_map(|command| {
            match command {
                NetworkCommand::Send(_, Message::Start(attempt, ..)) => Some(attempt.request),
                _ => None,
            }
        }));
    assert!(
        started.len() <= 1,
        "{} cached tokens started",
        started.len() * 512
    );
}

/// Known issue: the remaining time of an update starts when it is read.
#[test]
#[should_panic(expected = "an expired charge counts")]
fn a_pause_does_not_extend_the_window() {
    let [mut writer, mut reader] = [1, 2].map(|seed| create_gateway(seed, [1, 0, 0, 0]));
    assert_eq!(admit_choice(&mut writer, 1, 0), Observed::Admitted);
    reader.now += Duration::from_secs(20);
    for command in writer.commands {
        if let NetworkCommand::Send(scheduler, message @ Message::RateUpdates(_)) = command {
            reader.receive(scheduler, message);
        }
    }
    reader.advance_milliseconds(43_000);
    reader.receive_heartbeat(0, true);
    assert_ne!(
        admit_choice(&mut reader, 2, 0),
        create_refusal(RateKind::Requests),
        "an expired charge counts"
    );
}
