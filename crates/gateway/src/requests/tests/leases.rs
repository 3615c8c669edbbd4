//! Probes, fences, and what an attached request keeps of the one that began its answer.

use super::*;

const STREAM: StreamKey = StreamKey([1; 16]);

/// Attaches `submission` to a stopped answer of one token on the first decode worker.
fn attach_stopped_answer(harness: &mut Harness, submission: Submission, engine_failure_score: u32) {
    let mut attachment = request_attachment(harness, submission);
    attachment.lease.engine_failure_score = engine_failure_score;
    let message = LeaseMessage::Attached(get_attempt(0), Some(attachment));
    harness.receive(get_decode(0), message.into());
}

/// Returns the worker's reply, which has 20 s left.
fn request_attachment(harness: &mut Harness, mut submission: Submission) -> Attachment {
    let terms = LeaseTerms {
        stream: STREAM,
        kind: LeaseKind::ResumableChoice,
        request_digest: Some(5),
    };
    submission.lease = Some(terms.clone());
    let attachment = Attachment {
        lease: Lease {
            terms,
            fencing_token: 1,
            prompt: None,
            limits: submission.limits,
            cached_tokens: 0,
            granted_lifetime: Default::default(),
            engine_failure_score: 0,
            max_deadline_error: Duration::ZERO,
            tokens: vec![9],
            deltas: Vec::new(),
        },
        state: AnswerState::Stopped,
        deadline_after: Duration::from_secs(20),
    };
    let (now, position) = (harness.now, StreamPosition::default());
    let timeout = submission.timeout;
    (harness.manager).attach_probed_stream(
        now,
        submission,
        (get_decode(0), 0),
        position,
        timeout,
        (),
    );
    attachment
}

/// Returns the result of a probe to which the connected workers reply that they know `fencing_token`.
fn probe_absent_lease(harness: &mut Harness, round: u64, fencing_token: u32) -> ProbeResult {
    let query = LeaseQuery {
        request: REQUEST,
        stream: STREAM,
        condition: AttachCondition::HasPrefix(StreamPosition::default()),
        skips_prefill: false,
        skips_saving: false,
        can_repeat_save: true,
        request_digest: None,
    };
    harness.manager.probe_lease(harness.now, query);
    harness.advance_milliseconds(20);
    for worker in Vec::from_iter(harness.manager.workers.iter_connected_workers()) {
        let message = LeaseMessage::Found {
            round,
            matches: Vec::new(),
            fencing_tokens: vec![(REQUEST, fencing_token)],
        };
        harness.receive(worker, message.into());
    }
    harness.manager.poll_probe_result().unwrap().1
}

#[test]
fn a_starting_gateway_reports_no_absence_until_it_has_reached_every_worker() {
    let mut harness = Harness::new();
    harness.manager = RequestManager::new(&Config::default(), 1);
    let workers = Vec::from_iter((0..20).map(get_decode));
    harness.connect(get_scheduler(0), Some(0));
    let heartbeat = SchedulerHeartbeat {
        is_ready: true,
        is_index_complete: true,
        active_worker_count: 20,
        gateway_count: 0,
        lacks_rules: false,
    };
    harness.receive(get_scheduler(0), Message::SchedulerHeartbeat(heartbeat));
    harness.receive_membership(0, workers.clone(), Vec::new());
    for &worker in &workers[1..] {
        harness.connect(worker, None);
    }
    assert!(harness.manager.is_ready());
    assert_eq!(
        probe_absent_lease(&mut harness, 1, 0).presence,
        LeasePresence::Unknown
    );
    harness.connect(workers[0], None);
    let expected = ProbeResult {
        presence: LeasePresence::Absent,
        fencing_token: 3,
    };
    assert_eq!(probe_absent_lease(&mut harness, 2, 3), expected);
}

#[test]
fn a_worker_that_connects_again_gets_the_fences_that_still_hold() {
    for (delay_ms, expected) in [(50, vec![get_decode(0)]), (150, Vec::new())] {
        let mut harness = Harness::new();
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        let fence = StreamFence {
            stream: STREAM,
            fencing_token: 1,
            duration: Duration::from_millis(100),
        };
        harness.manager.broadcast_fence(harness.now, fence);
        harness.advance_milliseconds(delay_ms);
        harness.commands.clear();
        harness.connect(get_decode(0), None);
        assert_eq!(
            harness.find_recipients(|message| matches!(message, Message::Lease(_))),
            expected
        );
    }
}

#[test]
fn an_attached_flex_request_is_planned_as_flex_and_in_its_epoch() {
    let mut harness = Harness::new();
    let submission = Submission {
        service_tier: ServiceTier::Flex,
        ..harness.create_submission(REQUEST)
    };
    attach_stopped_answer(&mut harness, submission, 0);
    let (_, request) = harness.get_last_plan_request();
    assert_eq!(request.precedence, Precedence::Flex);
    assert!(request.log_position.is_some());
}

#[test]
fn an_attached_request_keeps_its_engine_failures() {
    for (score, is_failed) in [(0, false), (2, true)] {
        let mut harness = Harness::new();
        let submission = harness.create_submission(REQUEST);
        attach_stopped_answer(&mut harness, submission, score);
        harness.prefill_attempt(get_attempt(1), 0);
        harness.receive(
            get_decode(0),
            Message::Aborted(get_attempt(1), AbortReason::EngineFailed),
        );
        assert_eq!(
            harness
                .events
                .contains(&Observed::Failed(Failure::EngineFailed)),
            is_failed
        );
    }
}

#[test]
fn an_answer_that_continues_on_another_worker_drops_its_former_lease() {
    for (worker_index, expected) in [(0, Vec::new()), (1, vec![get_decode(0)])] {
        let mut harness = Harness::new();
        let submission = harness.create_submission(REQUEST);
        attach_stopped_answer(&mut harness, submission, 0);
        harness.prefill_attempt(get_attempt(1), worker_index);
        let notice = Message::LeaseMoved(get_attempt(0), STREAM);
        assert_eq!(
            harness.find_recipients(|message| *message == notice),
            expected
        );
    }
}

#[test]
fn a_wall_clock_selects_the_deadline_of_an_attachment_only_within_the_pauses() {
    for (worker_pause_seconds, gateway_pause_seconds, timeout_seconds, expected_seconds) in [
        (5, 0, 17, 17),
        (0, 2, 20, 20),
        // A fast clock and a slow one.
        (5, 0, 3, 15),
        (0, 0, 3, 20),
        (5, 0, 60, 20),
    ] {
        let mut harness = Harness::new();
        let submission = Submission {
            timeout: Duration::from_secs(timeout_seconds),
            ..harness.create_submission(REQUEST)
        };
        let mut attachment = request_attachment(&mut harness, submission);
        attachment.lease.max_deadline_error = Duration::from_secs(worker_pause_seconds);
        harness.now += Duration::from_secs(gateway_pause_seconds);
        let message = LeaseMessage::Attached(get_attempt(0), Some(attachment));
        harness.receive(get_decode(0), message.into());
        let slot = harness.manager.requests.find_slot(REQUEST).unwrap();
        let timeout = harness.manager.requests[slot].submission.timeout;
        assert_eq!(timeout, Duration::from_secs(expected_seconds));
    }
}

#[test]
fn a_background_response_without_a_plan_saves_the_cached_tokens_of_its_first_attempt() {
    for has_timely_plan in [false, true] {
        let mut harness = Harness::new();
        credit::grant_credit(&mut harness, 0, 1, &[]);
        harness.cached_blocks = 1;
        let mut submission = harness.create_submission(REQUEST);
        let terms = LeaseTerms {
            stream: STREAM,
            kind: LeaseKind::Background {
                tenant: Default::default(),
                response_id: Default::default(),
            },
            request_digest: None,
        };
        submission.lease = Some(terms.clone());
        let (limits, timeout) = (submission.limits, submission.timeout);
        harness.manager.submit_held(harness.now, submission, ());
        harness.advance_milliseconds(if has_timely_plan { 1 } else { 50 });
        harness.accept_attempt(get_attempt(1), 0);
        (harness.manager).release_hold(harness.now, REQUEST, limits, timeout);
        let expected = (!has_timely_plan).then_some(LeaseTask::SaveCachedTokens(terms, 512));
        assert_eq!(harness.manager.poll_lease_task(), expected);
    }
}

#[test]
fn a_choice_without_a_seed_is_sampled_alike_by_each_request_of_its_stream() {
    let find_seed = |stream, kind, seed, is_estimate| {
        let mut harness = Harness::new();
        let mut submission = harness.create_submission(REQUEST);
        let mut input = kvfleet_protocol::EngineInput::default();
        input.sampling.seed = seed;
        let mut prompt = submission.prompt.clone();
        Arc::make_mut(&mut prompt).engine_input = Some(input.into());
        submission.lease = Some(LeaseTerms {
            stream,
            kind,
            request_digest: None,
        });
        let (manager, now) = (&mut harness.manager, harness.now);
        if is_estimate {
            let (limits, timeout) = (submission.limits, submission.timeout);
            manager.submit_follow_up(now, submission, PROMPT_TOKENS, None, ());
            manager.provide_prompt(now, REQUEST, prompt, limits, timeout);
        } else {
            let replacement = Replacement {
                fencing_token: 1,
                max_cached_tokens: None,
            };
            let submission = Submission {
                prompt,
                ..submission
            };
            manager.submit_replacement(now, submission, replacement, ());
        }
        let request = &manager.requests[manager.requests.find_slot(REQUEST).unwrap()];
        let input = request.submission.prompt.engine_input.as_ref();
        input.unwrap().sampling.seed
    };
    let find_choice_seed = |stream, seed, is_estimate| {
        find_seed(stream, LeaseKind::ResumableChoice, seed, is_estimate)
    };
    let seed = find_choice_seed(STREAM, None, true);
    assert!(seed.is_some(), "the choice has no seed");
    assert_eq!(find_choice_seed(STREAM, None, false), seed);
    assert_ne!(find_choice_seed(StreamKey([2; 16]), None, false), seed);
    assert_eq!(find_choice_seed(STREAM, Some(7), false), Some(7));
    assert_eq!(find_seed(STREAM, LeaseKind::Resumable, None, false), None);
}
