//! Requests that offer several versions.

use kvfleet_protocol::{Deployment, DeploymentId, DeploymentState, RejectionReason};

use super::*;

/// Submits `REQUEST` for the default version, for which the harness plans, and for another with all of the share and credit. Returns the other.
fn submit_two_versions(harness: &mut Harness) -> DeploymentId {
    submit_with_other_version(harness, harness.create_submission(REQUEST))
}

fn submit_with_other_version(harness: &mut Harness, mut submission: Submission) -> DeploymentId {
    let deployment = Deployment {
        version: Some("other".to_owned()),
        ..Deployment::default()
    };
    let id = deployment.get_id();
    let state = DeploymentState {
        decode_memories: Vec::new(),
        lacks_prefix_sharing: false,
        deployment,
        is_ready: true,
        has_workers: true,
        share: 1.0,
        max_context_tokens: 0,
    };
    let credit = AdmissionCredit {
        deployment: id,
        prefill_tokens: u64::MAX,
        decode_tokens: u64::MAX,
        valid_for: AdmissionCredit::LIFETIME,
        ..AdmissionCredit::default()
    };
    harness.receive(get_scheduler(0), Message::Deployments([state].into()));
    harness.receive(get_scheduler(0), Message::Credit(credit.into()));
    submission.other_versions.push(PromptVersion {
        deployment: id,
        block_tokens: submission.block_tokens,
        prompt: submission.prompt.clone(),
    });
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    id
}

fn get_admitted_version(harness: &Harness) -> DeploymentId {
    assert_eq!(harness.events, [Observed::Admitted]);
    let requests = &harness.manager.requests;
    requests[requests.find_slot(REQUEST).unwrap()]
        .submission
        .deployment
}

#[test]
fn a_request_that_is_admitted_on_credit_gets_the_version_of_its_late_plan() {
    let mut harness = Harness::new();
    let credited_version = submit_two_versions(&mut harness);
    harness.advance_milliseconds(40);
    assert_eq!(harness.manager.get_counters().credited_count, 1);
    assert_eq!(harness.events, []);
    harness.accept_attempt(get_attempt(1), 0);
    let expected = DeploymentId::default();
    assert_eq!(get_admitted_version(&harness), expected);
    let versions = harness.commands.iter().filter_map(|command| match command {
        NetworkCommand::Send(_, Message::Reserve(reservation)) => Some(reservation.deployment),
        NetworkCommand::Send(_, Message::Start(_, deployment)) => Some(*deployment),
        _ => None,
    });
    assert_eq!(Vec::from_iter(versions), [expected; 4]);
    assert!(!harness.manager.credits[&credited_version].has_unsettled_charge());
}

#[test]
fn a_request_that_is_admitted_on_credit_offers_every_version_until_it_fails() {
    let mut harness = Harness::new();
    submit_two_versions(&mut harness);
    harness.advance_milliseconds(40);
    harness.receive_refusal(0, get_attempt(1), RefusalReason::PrefillOverload);
    let (_, request) = harness.get_last_plan_request();
    assert!(request.is_admitted && request.other_versions.len() == 1);
    harness.advance_milliseconds(11_000);
    let failure = Observed::Failed(Failure::RetriesExhausted);
    assert_eq!(harness.events, [Observed::Admitted, failure]);
}

#[test]
fn a_background_response_takes_the_credited_version_and_waits_if_every_scheduler_is_lost() {
    let mut harness = Harness::new();
    let mut submission = harness.create_submission(REQUEST);
    submission.expects_background_lease = true;
    let credited_version = submit_with_other_version(&mut harness, submission);
    for milliseconds in [1000, 11_000] {
        harness.advance_milliseconds(milliseconds);
        assert_eq!(get_admitted_version(&harness), credited_version);
    }
}

#[test]
fn a_background_response_takes_the_credited_version_if_the_schedulers_have_no_plan() {
    for reason in [RefusalReason::Unavailable, RefusalReason::PrefillOverload] {
        let mut harness = Harness::new();
        let mut submission = harness.create_submission(REQUEST);
        submission.expects_background_lease = true;
        let credited_version = submit_with_other_version(&mut harness, submission);
        harness.advance_milliseconds(40);
        for elapsed_ms in 40..2000 {
            assert!(elapsed_ms >= 1000 || harness.events.is_empty());
            harness.receive_heartbeat(0, true);
            harness.receive_heartbeat(1, true);
            for command in std::mem::take(&mut harness.commands) {
                if let NetworkCommand::Send(peer, Message::PlanRequest(request)) = command {
                    let rank = u16::from(peer != get_scheduler(0));
                    harness.receive_refusal(rank, request.attempt, reason);
                }
            }
            harness.advance_milliseconds(1);
        }
        assert_eq!(get_admitted_version(&harness), credited_version);
    }
}

#[test]
fn a_plan_for_another_version_than_the_announced_one_is_not_accepted() {
    let mut harness = Harness::new();
    let other_version = submit_two_versions(&mut harness);
    // The request is admitted with the version of this plan, whose workers do not reply.
    harness.receive_plan(0, get_attempt(1), 0);
    harness.advance_milliseconds(40);
    let attempt = harness.get_last_plan_request().1.attempt;
    assert_eq!(get_admitted_version(&harness), DeploymentId::default());
    let slot = harness.manager.requests.find_slot(attempt.request).unwrap();
    assert!(!harness.manager.accept_version(slot, other_version));
}

#[test]
fn credit_does_not_change_the_version_of_a_request_that_is_reserving_workers() {
    let mut harness = Harness::new();
    submit_two_versions(&mut harness);
    credit::grant_credit(&mut harness, 0, 1, &[]);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.receive(
        get_decode(0),
        Message::ReserveReply(get_attempt(1), Err(RejectionReason::WouldBeLate)),
    );
    harness.advance_milliseconds(28);
    harness.receive_plan(0, get_attempt(2), 1);
    harness.advance_milliseconds(15);
    assert_eq!(get_admitted_version(&harness), DeploymentId::default());
}

#[test]
fn only_the_version_of_the_previous_turn_has_a_follow_ups_cached_prefix() {
    let mut harness = Harness::new();
    let mut submission = harness.create_submission(REQUEST);
    let other = Deployment {
        version: Some("v2".into()),
        ..Deployment::default()
    }
    .get_id();
    submission.other_versions.push(PromptVersion {
        deployment: other,
        block_tokens: submission.block_tokens,
        prompt: submission.prompt.clone(),
    });
    let prefix = CachedPrefix {
        deployment_tag: other.to_tag(),
        first_key: BlockKey([7; 16]),
        token_count: PROMPT_TOKENS,
    };
    (harness.manager).submit_follow_up(harness.now, submission, PROMPT_TOKENS, Some(prefix), ());
    harness.collect_outputs();
    let (_, request) = harness.get_last_plan_request();
    assert_ne!(request.chain[0], prefix.first_key);
    assert_eq!(request.other_versions[0].chain[0], prefix.first_key);
}

#[test]
fn a_refusal_counts_against_the_version_that_should_have_served_it() {
    for (reason, is_version_decided) in [
        (RefusalReason::PrefillOverload, true),
        (RefusalReason::SchedulerOverload, false),
    ] {
        let mut harness = Harness::new();
        let version_with_share = submit_two_versions(&mut harness);
        // The reply names the default version.
        harness.receive_refusal(0, get_attempt(1), reason);
        let expected = match is_version_decided {
            true => DeploymentId::default(),
            false => version_with_share,
        };
        assert_eq!(
            *harness.manager.get_refused_counts(),
            [(expected, 1)].into()
        );
    }
}

/// Without a receipt, a gateway admits only its share of `output_limit`. That of this one is all of it.
fn create_sole_gateway(output_limit: u64) -> Harness {
    let mut harness = rate_limits::create_gateway(1, [0, 0, 0, output_limit]);
    let heartbeat = SchedulerHeartbeat {
        is_ready: true,
        is_index_complete: true,
        active_worker_count: 4,
        gateway_count: 1,
        lacks_rules: false,
    };
    harness.receive(get_scheduler(0), Message::SchedulerHeartbeat(heartbeat));
    harness
}

#[test]
fn the_first_choice_of_several_versions_needs_the_output_limit_and_credit_of_all() {
    for (choice_count, is_refused) in [(3, false), (4, true)] {
        let mut harness = create_sole_gateway(300);
        let mut submission = rate_limits::create_upload(&harness, REQUEST.0, 1);
        (submission.limits.max_tokens, submission.limits.ignore_eos) = (100, true);
        submission.choice_count = choice_count;
        submit_with_other_version(&mut harness, submission);
        harness.advance_milliseconds(40);
        if is_refused {
            let refusal = rate_limits::create_refusal(RateKind::OutputTokens);
            assert_eq!(harness.events, [refusal]);
        } else {
            let requests = &harness.manager.requests;
            let credit_tokens = requests[requests.find_slot(REQUEST).unwrap()].credit_tokens;
            assert_eq!(credit_tokens, u64::from(choice_count * PROMPT_TOKENS));
        }
    }
}

#[test]
fn the_output_of_all_choices_stays_charged_from_the_admission_of_the_first() {
    for resumption in [None, Some(Resumption::Resubmitted(None))] {
        let mut harness = create_sole_gateway(400);
        let create_choice = |harness: &Harness, id, max_tokens| {
            let mut submission = rate_limits::create_upload(harness, id, 1);
            (submission.limits.max_tokens, submission.limits.ignore_eos) = (max_tokens, true);
            Arc::make_mut(&mut submission.prompt).request_nonce = 7;
            submission
        };
        let mut first_choice = create_choice(&harness, REQUEST.0, 100);
        first_choice.choice_count = 3;
        submit_with_other_version(&mut harness, first_choice);
        harness.advance_milliseconds(40);
        let assert_refused = |harness: &mut Harness, id| {
            let event = rate_limits::admit_submission(harness, create_choice(harness, id, 101));
            assert_eq!(event, rate_limits::create_refusal(RateKind::OutputTokens));
            assert!(harness.last_retry_after > RATE_WINDOW / 2);
        };
        assert_refused(&mut harness, 100);
        harness.accept_attempt(get_attempt(1), 0);
        for choice_index in [1, 2] {
            assert_refused(&mut harness, 100 + u64::from(choice_index));
            let choice = Submission {
                choice_index,
                choice_count: 3,
                resumption,
                ..create_choice(&harness, 200 + u64::from(choice_index), 100)
            };
            assert_eq!(
                rate_limits::admit_submission(&mut harness, choice),
                Observed::Admitted
            );
        }
        assert_refused(&mut harness, 103);
        let last_request = create_choice(&harness, 104, 100);
        assert_eq!(
            rate_limits::admit_submission(&mut harness, last_request),
            Observed::Admitted
        );
    }
}

#[test]
fn an_admission_says_whether_credit_covers_the_later_choices() {
    for (delay_ms, expected) in [(0, false), (40, true)] {
        let mut harness = Harness::new();
        submit_two_versions(&mut harness);
        harness.advance_milliseconds(delay_ms);
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(harness.events, [Observed::Admitted]);
        assert_eq!(harness.is_credited, expected);
    }
}
