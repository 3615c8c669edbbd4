//! The queue of flex requests.

use super::*;

const NO_SPARE_CAPACITY: Observed =
    Observed::Refused(Refusal::Scheduler(RefusalReason::NoSpareCapacity));

/// Returns a gateway whose credit stands for `tokens_per_second` of spare capacity.
fn create_harness(tokens_per_second: u64) -> Harness {
    let mut config = Config::default();
    config.worker.stream_interval = Duration::ZERO;
    config.tenants.entry("heavy".into()).or_default().weight = NonZeroU16::new(3);
    let mut harness = Harness::with_config(&config);
    let credit = AdmissionCredit {
        prefill_tokens: tokens_per_second,
        decode_tokens: tokens_per_second,
        valid_for: AdmissionCredit::LIFETIME,
        ..Default::default()
    };
    harness.receive(get_scheduler(0), Message::Credit(credit.into()));
    harness
}

/// The scheduler defers request 0, so the later ones find a queue. `document` selects the prompt.
fn submit_flex(harness: &mut Harness, id: u64, tenant: &str, priority: i64, document: u64) {
    let tokens = [document as u32; PROMPT_TOKENS as usize];
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        scope: CacheScope::new(tenant, None),
        priority,
        prompt: build_prompt(Namespace::default(), &tokens, 512).into(),
        ..harness.create_submission(RequestId(id))
    };
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    if id == 0 {
        let attempt = harness.get_last_plan_request().1.attempt;
        harness.receive_refusal(0, attempt, RefusalReason::NoSpareCapacity);
    }
}

/// Answers plan requests until `count` have plans, with capacity for one at each poll. Returns their ids.
fn start_requests(harness: &mut Harness, count: usize) -> Vec<u64> {
    let mut ids = Vec::new();
    while ids.len() < count {
        harness.commands.clear();
        while list_plan_requests(harness).is_empty() {
            harness.advance_milliseconds(1);
        }
        let attempt = list_plan_requests(harness)[0];
        harness.commands.clear();
        harness.accept_attempt(attempt, 0);
        ids.push(attempt.request.0);
        defer_requests(harness);
    }
    ids
}

fn list_plan_requests(harness: &Harness) -> Vec<AttemptId> {
    Vec::from_iter(harness.commands.iter().filter_map(|command| match command {
        NetworkCommand::Send(_, Message::PlanRequest(request)) => Some(request.attempt),
        _ => None,
    }))
}

fn defer_requests(harness: &mut Harness) {
    let attempts = list_plan_requests(harness);
    harness.commands.clear();
    for attempt in attempts {
        harness.receive_refusal(0, attempt, RefusalReason::NoSpareCapacity);
    }
}

#[test]
fn requests_start_by_priority_then_with_their_prefix_then_by_arrival() {
    let mut harness = create_harness(1_000_000);
    for (id, priority, document) in [
        (0, 0, 0),
        (1, 0, 1),
        (2, 5, 0),
        (3, 0, 0),
        (4, -1, 4),
        (5, 0, 5),
    ] {
        submit_flex(&mut harness, id, "batch", priority, document);
    }
    assert_eq!(harness.events, vec![Observed::Admitted; 6]);
    assert_eq!(start_requests(&mut harness, 6), [4, 0, 3, 1, 5, 2]);
}

#[test]
fn tenants_start_in_proportion_to_their_weights() {
    let mut harness = create_harness(1_000_000);
    for id in 0..80 {
        submit_flex(
            &mut harness,
            id,
            ["light", "heavy"][id as usize / 40],
            0,
            id,
        );
    }
    let ids = start_requests(&mut harness, 40);
    assert_eq!(ids.iter().filter(|&&id| id >= 40).count(), 30);
}

#[test]
fn a_request_is_refused_if_its_predicted_wait_exceeds_a_quarter_of_its_timeout() {
    // In 5 s, this starts two and a half prompts.
    let mut harness = create_harness(u64::from(PROMPT_TOKENS) / 2);
    (0..4).for_each(|id| submit_flex(&mut harness, id, "batch", 0, id));
    assert_eq!(harness.events[2..], [Observed::Admitted, NO_SPARE_CAPACITY]);
    submit_flex(&mut harness, 4, "batch", -1, 4);
    // A shared prefix doubles the limit.
    (5..8).for_each(|id| submit_flex(&mut harness, id, "batch", 0, 0));
    submit_flex(&mut harness, 8, "other", 0, 8);
    let is_admitted = Vec::from_iter(
        harness.events[4..]
            .iter()
            .map(|event| *event == Observed::Admitted),
    );
    assert_eq!(is_admitted, [true, true, true, false, true]);
}

#[test]
fn a_request_that_has_not_started_fails_after_three_quarters_of_its_timeout() {
    let mut harness = create_harness(0);
    submit_flex(&mut harness, 0, "batch", 0, 0);
    while harness.events.len() == 1 {
        harness.advance_milliseconds(1);
        defer_requests(&mut harness);
    }
    assert_eq!(
        harness.events[1],
        Observed::Failed(Failure::DeadlineExceeded)
    );
    assert_eq!(
        harness.last_event_at - Timestamp::ZERO,
        Duration::from_millis(14_901)
    );
    harness.assert_idle();
}

#[test]
fn preemptions_use_up_no_attempts() {
    let mut harness = create_harness(0);
    submit_flex(&mut harness, 0, "batch", 0, 0);
    harness.advance_milliseconds(10);
    for _ in 0..20 {
        let request = harness.get_last_plan_request().1;
        assert!(!request.is_admitted && request.precedence == Precedence::Flex);
        harness.prefill_attempt(request.attempt, 0);
        harness.receive(
            get_decode(0),
            Message::Aborted(request.attempt, AbortReason::Preempted),
        );
        assert_ne!(harness.get_last_plan_request().1.attempt, request.attempt);
    }
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn a_tenant_that_sends_one_request_at_a_time_is_charged_for_each() {
    let mut harness = create_harness(1_000_000);
    (0..40).for_each(|id| submit_flex(&mut harness, id, "heavy", 0, id));
    let mut light_id = 100;
    submit_flex(&mut harness, light_id, "light", 0, light_id);
    for _ in 0..40 {
        if start_requests(&mut harness, 1) == [light_id] {
            light_id += 1;
            submit_flex(&mut harness, light_id, "light", 0, light_id);
        }
    }
    assert_eq!(light_id - 100, 10);
}

fn submit_flex_with_length(harness: &mut Harness, id: u64, tenant: &str, token_count: usize) {
    let tokens = vec![id as u32; token_count];
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        scope: CacheScope::new(tenant, None),
        prompt: build_prompt(Namespace::default(), &tokens, 512).into(),
        ..harness.create_submission(RequestId(id))
    };
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
}

/// Plans the requests whose ids are at least `min_id` for `milliseconds`, and defers the others.
/// Returns the ids of the planned ones.
fn start_requests_from(harness: &mut Harness, min_id: u64, milliseconds: u32) -> Vec<u64> {
    let mut ids = Vec::new();
    for _ in 0..milliseconds {
        harness.advance_milliseconds(1);
        while let attempts @ [_, ..] = &list_plan_requests(harness)[..] {
            harness.commands.clear();
            for &attempt in attempts {
                if attempt.request.0 < min_id {
                    harness.receive_refusal(0, attempt, RefusalReason::NoSpareCapacity);
                } else if !ids.contains(&attempt.request.0) {
                    harness.accept_attempt(attempt, 0);
                    ids.push(attempt.request.0);
                }
            }
        }
    }
    ids
}

#[test]
fn prompts_that_do_not_fit_delay_shorter_ones_of_another_tenant_for_only_a_second() {
    for tenants in [["a", "b", "c"], ["b", "c", "a"], ["c", "a", "b"]] {
        let mut harness = create_harness(1_000_000);
        for (id, tenant, token_count) in [(0, 0, 8000), (1, 1, 3000), (2, 2, 1000), (3, 2, 1000)] {
            submit_flex_with_length(&mut harness, id, tenants[tenant], token_count);
            defer_requests(&mut harness);
        }
        let mut ids = start_requests_from(&mut harness, 2, 900);
        assert!(!ids.contains(&3), "{tenants:?}: {ids:?}");
        ids.extend(start_requests_from(&mut harness, 2, 150));
        assert_eq!(ids, [2, 3], "{tenants:?}");
        // The long prompts still start as soon as they fit.
        let mut ids = start_requests_from(&mut harness, 0, 10);
        ids.sort();
        assert_eq!(ids, [0, 1], "{tenants:?}");
    }
}

#[test]
fn a_tenant_over_its_share_of_the_fleet_passes_its_turn_to_the_next() {
    let mut harness = create_harness(1_000_000);
    submit_flex(&mut harness, 0, "heavy", 0, 0);
    submit_flex(&mut harness, 1, "light", 0, 1);
    harness.advance_milliseconds(10);
    let first = harness.get_last_plan_request().1.attempt;
    harness.receive_refusal(0, first, RefusalReason::OverFairShare);
    let second = harness.get_last_plan_request().1.attempt;
    assert_eq!(first.request.0 + second.request.0, 1);
}

#[test]
fn a_backlog_is_divided_among_the_versions_by_their_shares() {
    let mut harness = create_harness(0);
    let states = [("v1", 0.75), ("v2", 0.25), ("v3", 0.0)].map(|(version, share)| {
        kvfleet_protocol::DeploymentState {
            decode_memories: Vec::new(),
            lacks_prefix_sharing: false,
            deployment: kvfleet_protocol::Deployment {
                version: Some(version.into()),
                ..Default::default()
            },
            is_ready: true,
            has_workers: true,
            share,
            max_context_tokens: 0,
        }
    });
    let ids = states.each_ref().map(|state| state.deployment.get_id());
    harness.receive(get_scheduler(0), Message::Deployments(states.into()));
    for id in 0..400 {
        let mut submission = harness.create_submission(RequestId(id));
        (submission.service_tier, submission.deployment) = (ServiceTier::Flex, ids[2]);
        submission.scope = CacheScope::new(&id.to_string(), None);
        submission.other_versions =
            Vec::from_iter(ids[..2].iter().map(|&deployment| PromptVersion {
                deployment,
                block_tokens: submission.block_tokens,
                prompt: submission.prompt.clone(),
            }));
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        defer_requests(&mut harness);
    }
    let counts =
        ids.map(|id| (harness.manager.flex_queues.get(&id)).map_or(0, FlexQueue::count_requests));
    assert!(matches!(counts, [270..=330, 70..=130, 0]), "{counts:?}");
}

#[test]
fn a_resubmitted_request_is_not_refused_and_keeps_its_position() {
    let mut harness = create_harness(0);
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        scope: CacheScope::new("batch", None),
        resumption: Some(Resumption::Resubmitted(None)),
        ..harness.create_submission(RequestId(7))
    };
    harness.advance_milliseconds(100);
    submit_flex(&mut harness, 0, "batch", 0, 0);
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    assert_eq!(harness.events, vec![Observed::Admitted; 2]);
    assert_eq!(start_requests(&mut harness, 2), [7, 0]);
}

#[test]
fn plan_requests_report_a_preempted_answer_that_waits_behind_another_tenant() {
    let mut harness = create_harness(1_000_000);
    (0..8).for_each(|id| submit_flex(&mut harness, id, ["a", "b"][id as usize % 2], 0, id));
    harness.advance_milliseconds(10);
    let request = harness.get_last_plan_request().1;
    assert!(!request.has_preempted_answer);
    harness.commands.clear();
    harness.prefill_attempt(request.attempt, 0);
    harness.receive_tokens(0, request.attempt, 0, &[1], false);
    let message = Message::Aborted(request.attempt, AbortReason::Preempted);
    defer_requests(&mut harness);
    harness.receive(get_decode(0), message);
    for _ in 0..100 {
        defer_requests(&mut harness);
        harness.advance_milliseconds(10);
        let head = harness.get_last_plan_request().1;
        assert!(head.has_preempted_answer && head.tenant != request.tenant);
    }
}

fn refuse_with_hints(harness: &mut Harness, attempt: AttemptId, flex_hints: FlexHints) {
    let reply = PlanReply {
        attempt,
        deployment: Default::default(),
        result: Err(RefusalReason::NoSpareCapacity),
        retry_after_ms: None,
        flex_hints,
    };
    harness.receive(get_scheduler(0), Message::PlanReply(reply));
}

/// Request 0 has 8,000 tokens and is refused for 3 s. Returns the later ones that start meanwhile.
fn list_bypassing_requests(max_prompt_tokens: u32) -> Vec<u64> {
    let mut harness = create_harness(1_000_000);
    let hints = FlexHints {
        max_prompt_tokens: Some(max_prompt_tokens),
        ..FlexHints::default()
    };
    submit_flex_with_length(&mut harness, 0, "a", 8000);
    defer_requests(&mut harness);
    let mut ids = Vec::new();
    for millisecond in 0..3000 {
        if millisecond == 1505 {
            submit_flex_with_length(&mut harness, 4, "a", 6000);
        } else if millisecond == 105 {
            for (id, tenant, token_count) in [(1, "a", 1000), (2, "b", 6000), (3, "b", 1000)] {
                submit_flex_with_length(&mut harness, id, tenant, token_count);
            }
        }
        harness.advance_milliseconds(1);
        while let attempts @ [_, ..] = &list_plan_requests(&harness)[..] {
            harness.commands.clear();
            for &attempt in attempts {
                if attempt.request.0 == 0 {
                    refuse_with_hints(&mut harness, attempt, hints);
                } else if !ids.contains(&attempt.request.0) {
                    harness.accept_attempt(attempt, 0);
                    ids.push(attempt.request.0);
                }
            }
        }
    }
    ids.sort();
    ids
}

#[test]
fn a_prompt_that_cannot_fit_blocks_no_prompt_that_can() {
    assert_eq!(list_bypassing_requests(7000), [1, 2, 3, 4]);
}

#[test]
fn no_prompt_bypasses_one_that_waits_for_flex_sequences_to_end() {
    // The other tenant may have the first turn, which is its share.
    let ids = list_bypassing_requests(9000);
    assert!(ids.iter().all(|&id| id == 2), "{ids:?}");
}

#[test]
fn a_session_waits_in_the_queue_of_its_version() {
    let mut harness = create_harness(1_000_000);
    submit_flex(&mut harness, 0, "batch", 0, 0);
    let other = Deployment {
        version: Some("other".into()),
        ..Default::default()
    };
    let ids = [DeploymentId::default(), other.get_id()];
    for (id, is_planned) in [(1, false), (2, true)] {
        let mut submission = harness.create_submission(RequestId(id));
        submission.service_tier = ServiceTier::Flex;
        submission.other_versions.push(PromptVersion {
            deployment: ids[1],
            block_tokens: submission.block_tokens,
            prompt: submission.prompt.clone(),
        });
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        let attempt = harness.get_last_plan_request().1.attempt;
        assert_eq!(attempt.request.0, id);
        let hints = FlexHints {
            session_deployment: Some(ids[1]),
            ..FlexHints::default()
        };
        match is_planned {
            true => harness.receive_plan(0, attempt, 0),
            false => refuse_with_hints(&mut harness, attempt, hints),
        }
    }
    // The planned request has not overtaken request 0.
    let counts = ids.map(|id| harness.manager.flex_queues[&id].count_requests());
    assert_eq!(counts, [2, 1]);
}
