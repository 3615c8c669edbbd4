//! Rate limits, at one gateway and between two.

use std::num::NonZeroU64;

use kvfleet_config::TenantConfig;

use super::*;

pub(super) fn create_gateway(seed: u64, limits: RateAmounts) -> Harness {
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
pub(super) fn create_upload(harness: &Harness, id: u64, document: u32) -> Submission {
    let tokens = [document; PROMPT_TOKENS as usize];
    Submission {
        scope: CacheScope::new("acme", None),
        prompt: build_prompt(Namespace::default(), &tokens, 512).into(),
        ..harness.create_submission(RequestId(id))
    }
}

pub(super) fn admit_submission(harness: &mut Harness, submission: Submission) -> Observed {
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

pub(super) fn create_refusal(kind: RateKind) -> Observed {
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
fn a_restarted_background_response_pays_neither_for_its_request_nor_for_its_prompt() {
    for service_tier in [ServiceTier::default(), ServiceTier::Flex] {
        let mut harness = create_gateway(1, [1, 1500, 0, 0]);
        let submission = Submission {
            service_tier,
            resumption: Some(Resumption::Restarted(None)),
            ..create_upload(&harness, 7, 7)
        };
        assert_eq!(
            admit_submission(&mut harness, submission),
            Observed::Admitted
        );
        // The charge follows the plan.
        harness.accept_attempt(harness.get_last_plan_request().1.attempt, 0);
        assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    }
}

#[test]
fn a_restarted_flex_response_pays_for_its_cached_tokens() {
    let mut harness = create_gateway(1, [0, 0, 600, 0]);
    harness.cached_blocks = 1;
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        resumption: Some(Resumption::Restarted(None)),
        ..create_upload(&harness, 7, 7)
    };
    admit_submission(&mut harness, submission);
    harness.accept_attempt(harness.get_last_plan_request().1.attempt, 0);
    assert_eq!(
        admit_choice(&mut harness, 1, 0),
        create_refusal(RateKind::CachedTokens)
    );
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
            None => harness.advance_milliseconds(31),
        }
        let starts = harness.find_recipients(|message| matches!(message, Message::Start(..)));
        assert_eq!(starts.is_empty(), expected != Observed::Admitted);
        assert_eq!(harness.events, [expected]);
    }
}

#[test]
fn the_first_charge_of_a_burst_is_refused_by_a_receipt_that_arrives_before_the_cutoff() {
    let mut harness = create_gateway(1, [100, 0, 0, 0]);
    let submission = create_upload(&harness, REQUEST.0, 0);
    harness.manager.submit(harness.now, submission, ());
    harness.accept_attempt(get_attempt(1), 0);
    harness.advance_milliseconds(25);
    let receipt = Message::RateReceipt(get_attempt(1), [101, 0, 0, 0].into());
    harness.receive(get_scheduler(0), receipt);
    assert_eq!(harness.events, [create_refusal(RateKind::Requests)]);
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

#[test]
fn a_receipt_of_the_plan_scheduler_refuses_only_in_the_absence_of_the_first() {
    let refusal = create_refusal(RateKind::Requests);
    for (has_first_receipt, expected) in [(true, Observed::Admitted), (false, refusal)] {
        let (mut harness, attempt) = (create_gateway(1, [10, 0, 0, 0]), get_attempt(1));
        let submission = create_upload(&harness, REQUEST.0, 0);
        harness.manager.submit(harness.now, submission, ());
        harness.receive_plan(1, attempt, 0);
        for worker in [get_prefill(0), get_decode(0)] {
            harness.receive(worker, Message::ReserveReply(attempt, Ok(())));
        }
        let create_receipt = |total| Message::RateReceipt(attempt, [total, 0, 0, 0].into());
        harness.receive(get_scheduler(1), create_receipt(11));
        match has_first_receipt {
            true => harness.receive(get_scheduler(0), create_receipt(10)),
            false => harness.advance_milliseconds(31),
        }
        assert_eq!(harness.events, [expected]);
    }
}

#[test]
fn a_gateway_without_receipts_admits_only_its_share_of_a_twentieth_of_the_limit() {
    for (gateway_count, has_plans, expected_count) in [
        (1, true, 100),
        (2, true, 5),
        (20, true, 1),
        (1, false, 100),
        (2, false, 5),
    ] {
        let mut harness = create_gateway(1, [200, 0, 0, 0]);
        let heartbeat = SchedulerHeartbeat {
            is_ready: true,
            is_index_complete: true,
            active_worker_count: 4,
            gateway_count,
            lacks_rules: false,
        };
        harness.receive(get_scheduler(0), Message::SchedulerHeartbeat(heartbeat));
        let credit = AdmissionCredit {
            prefill_tokens: 1_000_000,
            decode_tokens: 1_000_000,
            valid_for: AdmissionCredit::LIFETIME,
            ..Default::default()
        };
        harness.receive(get_scheduler(0), Message::Credit(credit.into()));
        for id in 0..100 {
            let submission = create_upload(&harness, id, 0);
            harness.manager.submit(harness.now, submission, ());
            harness.collect_outputs();
            if has_plans {
                harness.accept_attempt(harness.get_last_plan_request().1.attempt, 0);
            }
        }
        harness.advance_milliseconds(31);
        let counts =
            [Observed::Admitted, Observed::Refused(Refusal::Unavailable)].map(|expected| {
                harness
                    .events
                    .iter()
                    .filter(|&event| *event == expected)
                    .count()
            });
        assert_eq!(
            counts,
            [expected_count, 100 - expected_count],
            "{gateway_count}, {has_plans}"
        );
    }
}

#[test]
fn a_gateway_assumes_another_if_its_schedulers_report_no_count() {
    let mut harness = Harness::new();
    harness.receive_heartbeat(0, true);
    assert_eq!(harness.manager.get_status(harness.now).gateway_count, 2);
}

#[test]
fn prompts_on_credit_count_as_uncached_while_their_receipts_are_late() {
    let prompt_tokens = u64::from(create_upload(&Harness::new(), 0, 0).count_prompt_tokens());
    let mut harness = create_gateway(1, [0, 10 * prompt_tokens, 0, 0]);
    super::credit::grant_credit(&mut harness, 0, 100, &[]);
    for id in 0..20 {
        let submission = create_upload(&harness, id, 0);
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
    }
    harness.advance_milliseconds(31);
    let admissions = (harness.events.iter()).filter(|&event| *event == Observed::Admitted);
    assert_eq!(admissions.count(), 1);
}

#[test]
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
        harness.advance_milliseconds(31);
        harness.events[0].clone()
    });
    assert!(
        events.iter().any(|event| *event != Observed::Admitted),
        "both gateways admitted"
    );
}

/// Known issue: only schedulers relay charges, and no node stores them.
#[test]
#[should_panic(expected = "both gateways admitted")]
fn gateways_without_a_common_scheduler_share_a_limit() {
    let events = [1, 2].map(|seed| admit_choice(&mut create_gateway(seed, [1, 0, 0, 0]), 1, 0));
    assert_ne!(
        events,
        [Observed::Admitted, Observed::Admitted],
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

fn check_cached_prompts_beside_uploads(interval_milliseconds: u32) {
    let mut harness = create_gateway(1, [0, 1600, 0, 0]);
    assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    for id in 2..18 {
        harness.advance_milliseconds(interval_milliseconds);
        (0..3).for_each(|rank| harness.receive_heartbeat(rank, true));
        let upload = create_upload(&harness, id, id as u32);
        assert_eq!(
            admit_submission(&mut harness, upload),
            create_refusal(RateKind::UncachedTokens)
        );
    }
    harness.cached_blocks = 1;
    assert_eq!(
        admit_choice(&mut harness, 20, 0),
        Observed::Admitted,
        "a cached prompt was refused"
    );
}

#[test]
fn a_cached_prompt_that_fits_is_admitted_beside_80_refused_uploads_a_second() {
    check_cached_prompts_beside_uploads(12);
}

/// Known issue: only a plan says what is cached, and a flood gets few plans.
#[test]
#[should_panic(expected = "a cached prompt was refused")]
fn a_cached_prompt_that_fits_is_admitted_during_a_flood_of_uploads() {
    check_cached_prompts_beside_uploads(1);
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
        (background, running, 5),
    ] {
        let mut harness = create_gateway(1, [0, 0, 0, 100]);
        let terms = LeaseTerms {
            stream: StreamKey([1; 16]),
            kind,
            request_digest: None,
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
            engine_failure_score: 0,
            max_deadline_error: Default::default(),
            tokens: vec![1; 15],
            deltas: Vec::new(),
        };
        let condition = AttachCondition::HasPrefix(StreamPosition::from_tokens(&[1; 2]));
        (harness.manager).attach_stream(harness.now, submission, condition, Duration::MAX, ());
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

/// Admits two flex requests to the queue of a gateway with `limits`.
fn queue_flex_requests(limits: RateAmounts) -> Harness {
    let mut harness = create_gateway(1, limits);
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
            timeout: Duration::from_secs(600),
            ..create_upload(&harness, id, 0)
        };
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        let attempt = harness.get_last_plan_request().1.attempt;
        harness.receive_refusal(0, attempt, RefusalReason::NoSpareCapacity);
    }
    assert_eq!(harness.events, vec![Observed::Admitted; 2]);
    harness
}

/// Plans or defers every plan request for `milliseconds`, and completes the started answers. Returns their number.
fn serve_flex_requests(harness: &mut Harness, milliseconds: u32, has_capacity: bool) -> usize {
    let mut started_count = 0;
    for _ in 0..milliseconds {
        harness.advance_milliseconds(1);
        for command in std::mem::take(&mut harness.commands) {
            match command {
                NetworkCommand::Send(_, Message::PlanRequest(request)) => match has_capacity {
                    true => harness.accept_attempt(request.attempt, 0),
                    false => {
                        harness.receive_refusal(0, request.attempt, RefusalReason::NoSpareCapacity)
                    }
                },
                NetworkCommand::Send(worker, Message::Start(attempt, ..))
                    if worker == get_decode(0) =>
                {
                    harness.receive_tokens(0, attempt, 0, &[1], true);
                    started_count += 1;
                }
                _ => {}
            }
        }
    }
    started_count
}

#[test]
fn queued_flex_requests_keep_the_cached_token_limit() {
    let mut harness = queue_flex_requests([0, 0, 600, 0]);
    harness.cached_blocks = 1;
    assert_eq!(serve_flex_requests(&mut harness, 59_000, true), 1);
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        ..create_upload(&harness, 3, 0)
    };
    assert_eq!(
        admit_submission(&mut harness, submission),
        create_refusal(RateKind::CachedTokens)
    );
    assert_eq!(serve_flex_requests(&mut harness, 2_000, true), 1);
}

#[test]
fn a_queued_flex_request_is_charged_once() {
    let mut harness = queue_flex_requests([2, 2 * u64::from(PROMPT_TOKENS), 0, 0]);
    serve_flex_requests(&mut harness, 30_000, false);
    assert_eq!(serve_flex_requests(&mut harness, 100, true), 2);
    assert_eq!(
        admit_choice(&mut harness, 3, 0),
        create_refusal(RateKind::Requests)
    );
    harness.advance_milliseconds(31_000);
    assert_eq!(admit_choice(&mut harness, 4, 0), Observed::Admitted);
}

#[test]
fn a_cancelled_flex_request_that_never_started_is_refunded() {
    let mut harness = queue_flex_requests([2, 0, 0, 0]);
    harness.manager.cancel(harness.now, RequestId(2));
    assert_eq!(admit_choice(&mut harness, 3, 0), Observed::Admitted);
}

#[test]
fn a_pause_does_not_extend_the_window() {
    check_window_after_pause(Some(0));
}

#[test]
fn another_replica_announces_the_expiries_of_a_stopped_gateway() {
    check_window_after_pause(Some(1));
}

#[test]
fn a_gateway_corrects_the_expiries_of_a_scheduler_that_was_paused() {
    let (mut writer, mut ledger) = (create_gateway(1, [1, 0, 0, 0]), RateLedger::default());
    let mut relay_updates = |writer: &mut Harness| {
        for command in std::mem::take(&mut writer.commands) {
            if let NetworkCommand::Send(_, Message::RateUpdates(updates)) = command {
                ledger.merge_updates(writer.now, &updates);
            }
        }
    };
    assert_eq!(admit_choice(&mut writer, 1, 0), Observed::Admitted);
    writer.manager.cancel(writer.now, RequestId(1));
    writer.advance_milliseconds(20_000);
    relay_updates(&mut writer);
    writer.receive_heartbeat(0, true);
    writer.advance_milliseconds(1);
    relay_updates(&mut writer);
    let count_requests = |seconds| {
        let now = Timestamp::ZERO + Duration::from_secs(seconds);
        ledger.get_totals(now, TenantId::from_name("acme"))[0]
    };
    assert_eq!([59, 61].map(count_requests), [1, 0]);
}

/// Known issue: no node knows when an entry expires if its writer has stopped before any other has read it.
#[test]
#[should_panic(expected = "an expired charge counts")]
fn a_pause_does_not_extend_the_window_of_a_stopped_gateway() {
    check_window_after_pause(None);
}

/// `running_index` selects the node that runs until the expiry: the writer, or a replica that has not paused.
fn check_window_after_pause(running_index: Option<usize>) {
    let [mut writer, mut replica, mut reader] =
        [1, 2, 3].map(|seed| create_gateway(seed, [1, 0, 0, 0]));
    let relay_updates = |writer: &Harness, reader: &mut Harness| {
        for command in &writer.commands {
            if let NetworkCommand::Send(scheduler, message @ Message::RateUpdates(_)) = command {
                reader.receive(*scheduler, message.clone());
            }
        }
    };
    assert_eq!(admit_choice(&mut writer, 1, 0), Observed::Admitted);
    writer.manager.cancel(writer.now, RequestId(1));
    relay_updates(&writer, &mut replica);
    reader.now += Duration::from_secs(20);
    relay_updates(&writer, &mut reader);
    reader.advance_milliseconds(43_000);
    if let Some(index) = running_index {
        let node = &mut [writer, replica][index];
        node.commands.clear();
        node.advance_milliseconds(63_000);
        relay_updates(node, &mut reader);
    }
    reader.receive_heartbeat(0, true);
    assert_eq!(
        admit_choice(&mut reader, 2, 0),
        Observed::Admitted,
        "an expired charge counts"
    );
}

#[test]
fn choices_that_exceed_the_whole_output_limit_are_told_to_wait_for_a_window() {
    let mut harness = create_gateway(1, [0, 0, 0, 30]);
    assert_eq!(admit_choice(&mut harness, 1, 0), Observed::Admitted);
    assert_eq!(
        admit_choice(&mut harness, 2, 1),
        create_refusal(RateKind::OutputTokens)
    );
    assert_eq!(harness.last_retry_after, RATE_WINDOW);
}

#[test]
fn a_prompt_above_the_whole_limit_is_withdrawn_from_the_demand() {
    let mut harness = create_gateway(1, [0, 100, 0, 0]);
    assert_eq!(
        admit_choice(&mut harness, 1, 0),
        create_refusal(RateKind::UncachedTokens)
    );
    let recipients = harness
        .find_recipients(|message| matches!(message, Message::DemandWithdrawn(RequestId(1))));
    assert_eq!(recipients, [get_scheduler(0)]);
}

/// Known issue: with one version, each choice is charged alone.
#[test]
#[should_panic(expected = "both responses are refused")]
fn one_of_two_simultaneous_responses_gets_an_output_limit_that_fits_only_one() {
    let mut harness = create_gateway(1, [0, 0, 0, 400]);
    let mut is_admitted = [true; 2];
    for (choice_index, response_index) in (0..3).flat_map(|index| [(index, 0), (index, 1)]) {
        let id = 100 + u64::from(2 * choice_index + response_index);
        let mut submission = create_upload(&harness, id, response_index);
        Arc::make_mut(&mut submission.prompt).request_nonce = 1 + u64::from(response_index);
        (submission.choice_index, submission.choice_count) = (choice_index, 3);
        (submission.limits.max_tokens, submission.limits.ignore_eos) = (100, true);
        let is_admitted = &mut is_admitted[response_index as usize];
        *is_admitted =
            *is_admitted && admit_submission(&mut harness, submission) == Observed::Admitted;
    }
    assert!(is_admitted.contains(&true), "both responses are refused");
}
