//! The cached tokens that a request reports after its prefill has failed.

use super::*;

/// Completes the request with `attempt`, which computes `computed_tokens`, and returns its cached tokens.
fn complete_with_hit(harness: &mut Harness, attempt: AttemptId, computed_tokens: u32) -> u32 {
    harness.cached_blocks = 1;
    harness.accept_attempt(attempt, 1);
    let message = Message::PrefillFinished {
        attempt,
        computed_tokens,
    };
    harness.receive(get_prefill(1), message);
    harness.receive_tokens(1, attempt, 0, &[9], true);
    match harness.events.last() {
        Some(&Observed::Completed { cached_tokens, .. }) => cached_tokens,
        event => panic!("the last event is {event:?}"),
    }
}

#[test]
fn only_the_progress_of_a_stopped_prefill_counts_as_computed() {
    let abort =
        |reason| NetworkEvent::Received(get_prefill(0), Message::Aborted(get_attempt(1), reason));
    let disconnection = || NetworkEvent::Disconnected(get_prefill(0));
    for (started_tokens, silence_ms, event, expected) in [
        (Some(100), 0, disconnection(), 412),
        (Some(100), 0, abort(AbortReason::EngineFailed), 412),
        // It may have computed a block since its report.
        (Some(100), 15, disconnection(), 0),
        (None, 0, disconnection(), 0),
        // These prefills continue for the next attempt.
        (Some(100), 0, abort(AbortReason::TooLate), 0),
        (Some(100), 0, NetworkEvent::Disconnected(get_decode(0)), 0),
    ] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        harness.accept_attempt(get_attempt(1), 0);
        if let Some(started_tokens) = started_tokens {
            let progress = PrefillProgress {
                attempt: get_attempt(1),
                started_tokens,
                time_per_block: Duration::from_millis(10),
                is_final: false,
            };
            let batch = TokenBatch {
                prefills: vec![progress],
                ..TokenBatch::default()
            };
            harness.receive(get_prefill(0), Message::Tokens(batch));
        }
        harness
            .live_workers
            .retain(|&worker| worker != get_prefill(0));
        harness.advance_milliseconds(silence_ms);
        let description = format!("{started_tokens:?}, {silence_ms} ms, {event:?}");
        harness.handle_event(event);
        let cached_tokens = complete_with_hit(&mut harness, get_attempt(2), PROMPT_TOKENS - 512);
        assert_eq!(cached_tokens, expected, "{description}");
    }
}

#[test]
fn the_last_prompt_token_is_never_cached() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    assert_eq!(
        complete_with_hit(&mut harness, get_attempt(1), 0),
        PROMPT_TOKENS - 1
    );
}

#[test]
fn a_lease_has_the_hits_that_its_plan_did_not_expect() {
    let mut harness = Harness::new();
    let submission = Submission {
        lease: Some(LeaseTerms {
            stream: StreamKey([1; 16]),
            kind: LeaseKind::Resumable,
            request_digest: None,
        }),
        ..harness.create_submission(REQUEST)
    };
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    harness.accept_attempt(get_attempt(1), 0);
    let message = Message::PrefillFinished {
        attempt: get_attempt(1),
        computed_tokens: PROMPT_TOKENS - 512,
    };
    harness.receive(get_prefill(0), message);
    let find_cached_tokens = |command: &NetworkCommand| match command {
        NetworkCommand::Send(_, Message::Lease(message)) => match &**message {
            LeaseMessage::Open(_, lease) => Some(lease.cached_tokens),
            _ => None,
        },
        _ => None,
    };
    let cached_tokens = harness.commands.iter().find_map(find_cached_tokens);
    assert_eq!(cached_tokens, Some(512));
}

#[test]
fn a_released_prefill_counts_only_until_it_has_stopped() {
    for (worker_index, expected) in [(0, 412), (1, 0)] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        harness.accept_attempt(get_attempt(1), 0);
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        let batch = TokenBatch {
            prefills: vec![PrefillProgress {
                attempt: get_attempt(1),
                started_tokens: 100,
                time_per_block: Duration::from_millis(10),
                is_final: true,
            }],
            ..TokenBatch::default()
        };
        harness.receive(get_prefill(worker_index), Message::Tokens(batch));
        let cached_tokens = complete_with_hit(&mut harness, get_attempt(2), PROMPT_TOKENS - 512);
        assert_eq!(cached_tokens, expected);
    }
}

/// Returns the cached tokens of one of two choices whose prefill stops after 100 tokens, and whose retry hits.
fn count_cached_tokens_of_choice(event: NetworkEvent, is_final: bool) -> u32 {
    let mut harness = Harness::new();
    let submission = Submission {
        choice_count: 2,
        ..harness.create_submission(REQUEST)
    };
    harness.manager.submit(harness.now, submission, ());
    harness.collect_outputs();
    harness.accept_attempt(get_attempt(1), 0);
    let batch = TokenBatch {
        prefills: vec![PrefillProgress {
            attempt: get_attempt(1),
            started_tokens: 100,
            time_per_block: Duration::from_millis(10),
            is_final,
        }],
        ..TokenBatch::default()
    };
    let mut events = [
        NetworkEvent::Received(get_prefill(0), Message::Tokens(batch)),
        event,
    ];
    events.rotate_left(is_final.into());
    (events.into_iter()).for_each(|event| harness.handle_event(event));
    complete_with_hit(&mut harness, get_attempt(2), PROMPT_TOKENS - 512)
}

#[test]
fn blocks_that_another_choice_may_have_computed_are_not_cached() {
    for (worker, is_final) in [(get_prefill(0), false), (get_decode(0), true)] {
        let event = NetworkEvent::Disconnected(worker);
        assert_eq!(count_cached_tokens_of_choice(event, is_final), 0);
    }
}

#[test]
fn blocks_in_flight_that_a_choice_may_have_computed_are_not_cached() {
    const PROMPT_LENGTH: u32 = 4 * 512 + 1;
    // Without `computed_tokens`, the first attempt is lost during its prefill.
    for (choice_count, computed_tokens, expected) in [
        (2, None, 512),
        (2, Some(513), 512),
        (2, Some(1), 2048),
        (1, None, 2048),
        (1, Some(513), 1536),
    ] {
        let mut harness = Harness::new();
        let submission = Submission {
            choice_count,
            prompt: build_prompt(Namespace::default(), &[7; PROMPT_LENGTH as usize], 512).into(),
            ..harness.create_submission(REQUEST)
        };
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        (harness.cached_blocks, harness.in_flight_blocks) = (4, 3);
        let (mut attempt, mut worker_index) = (get_attempt(1), 0);
        harness.accept_attempt(attempt, worker_index);
        if computed_tokens.is_none() {
            harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
            (attempt, worker_index, harness.in_flight_blocks) = (get_attempt(2), 1, 0);
            harness.accept_attempt(attempt, worker_index);
        }
        let message = Message::PrefillFinished {
            attempt,
            computed_tokens: computed_tokens.unwrap_or(1),
        };
        harness.receive(get_prefill(worker_index), message);
        harness.receive_tokens(worker_index, attempt, 0, &[9], true);
        let event = harness.events.last().unwrap();
        assert!(
            matches!(event, &Observed::Completed { cached_tokens, .. } if cached_tokens == expected),
            "{choice_count} choices, {computed_tokens:?}: {event:?}"
        );
    }
}

#[test]
fn choices_count_only_the_blocks_in_flight_that_they_have_computed() {
    const PROMPT_LENGTH: u32 = 6 * 512 + 1;
    // Both plans expect one stored block, and five from other prefills.
    for (computed_blocks, expected_blocks) in [
        ([0, 0], [6, 6]),
        ([1, 0], [5, 5]),
        ([0, 1], [6, 5]),
        ([1, 2], [5, 3]),
        ([2, 3], [4, 1]),
        // Each has computed all five, on its own worker.
        ([5, 5], [1, 1]),
    ] {
        let mut harness = Harness::new();
        (harness.cached_blocks, harness.in_flight_blocks) = (6, 5);
        let attempts = [0, 1].map(|choice_index| {
            let id = RequestId(REQUEST.0 + u64::from(choice_index));
            let prompt = Prompt {
                request_nonce: 7,
                ..build_prompt(Namespace::default(), &[7; PROMPT_LENGTH as usize], 512)
            };
            let submission = Submission {
                choice_index,
                choice_count: 2,
                prompt: prompt.into(),
                ..harness.create_submission(id)
            };
            harness.manager.submit(harness.now, submission, ());
            harness.collect_outputs();
            let attempt = AttemptId {
                request: id,
                ..get_attempt(1)
            };
            harness.accept_attempt(attempt, 0);
            attempt
        });
        for (index, attempt) in attempts.into_iter().enumerate() {
            harness.prefill_cached_tokens.clear();
            let message = Message::PrefillFinished {
                attempt,
                computed_tokens: computed_blocks[index] * 512 + 1,
            };
            harness.receive(get_prefill(0), message);
            harness.receive_tokens(0, attempt, 0, &[9], true);
            let (event, expected) = (harness.events.last().unwrap(), expected_blocks[index] * 512);
            assert!(
                matches!(event, &Observed::Completed { cached_tokens, .. } if cached_tokens == expected),
                "choice {index} of {computed_blocks:?}: {event:?}"
            );
            // Until it reports, the second choice may have computed all other blocks in flight.
            let pending_count = (index == 0 && computed_blocks[0] > 0).then_some(512);
            let expected_counts = Vec::from_iter(pending_count.into_iter().chain([expected]));
            assert_eq!(harness.prefill_cached_tokens, expected_counts);
        }
        assert!(harness.manager.requests.is_empty());
    }
}

#[test]
fn one_of_several_choices_reports_its_prefill_before_its_first_token() {
    for (choice_count, expected) in [(1, &[][..]), (2, &[0, PROMPT_TOKENS - 100])] {
        let mut harness = Harness::new();
        let submission = Submission {
            choice_count,
            ..harness.create_submission(REQUEST)
        };
        harness.manager.submit(harness.now, submission, ());
        harness.collect_outputs();
        harness.prefill_attempt(get_attempt(1), 0);
        assert_eq!(harness.prefill_cached_tokens, expected);
    }
}

/// Known issue: a choice cannot tell another request's blocks from those of its own response.
#[test]
#[should_panic(expected = "the hit is billed as uncached")]
fn a_hit_after_an_abandoned_prefill_counts_with_several_choices() {
    let event = NetworkEvent::Disconnected(get_prefill(0));
    let cached_tokens = count_cached_tokens_of_choice(event, false);
    assert_eq!(cached_tokens, 412, "the hit is billed as uncached");
}
