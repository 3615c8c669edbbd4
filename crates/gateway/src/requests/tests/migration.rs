//! Token relay, worker failures and terminal outcomes.

use super::*;

/// Returns a gateway that has relayed six tokens, which complete the prompt's second block.
fn start_streaming() -> Harness {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    harness.receive_tokens(0, get_attempt(1), 0, &[1, 2, 3, 4, 5, 6], false);
    harness.events.clear();
    harness
}

fn get_attempt_number(harness: &Harness) -> u32 {
    harness.get_last_plan_request().1.attempt.number
}

#[test]
fn migrates_off_a_paused_worker_and_drops_its_late_tokens() {
    let mut harness = start_streaming();
    harness
        .live_workers
        .retain(|&worker| worker != get_decode(0));
    harness.advance_milliseconds(340);
    assert_eq!(get_attempt_number(&harness), 1);
    harness.advance_milliseconds(40);
    let request = harness.get_last_plan_request().1;
    assert_eq!(request.chain, create_prompt(&[1, 2, 3, 4, 5, 6]).chain);
    assert_eq!(request.prompt_tokens, PROMPT_TOKENS + 6);
    assert_eq!(
        (request.limits.max_tokens, request.limits.min_tokens),
        (14, 2)
    );
    assert_eq!(*request.excluded_workers, [get_decode(0)]);
    assert_eq!(request.new_excluded_workers, Some([get_decode(0)].into()));
    assert!(request.is_admitted);

    harness.prefill_attempt(get_attempt(2), 1);
    harness.connect(get_decode(0), None);
    harness.receive_tokens(0, get_attempt(1), 6, &[7, 8], true);
    harness.receive_tokens(1, get_attempt(2), 0, &[7], false);
    harness.receive_tokens(1, get_attempt(2), 1, &[8], true);
    harness.receive_tokens(1, get_attempt(2), 2, &[9], true);
    let completed = Observed::Completed {
        tokens: vec![8],
        cached_tokens: PROMPT_TOKENS - 100,
    };
    assert_eq!(harness.events, [Observed::Tokens(vec![7]), completed]);
    harness.assert_idle();
}

#[test]
fn cached_tokens_count_neither_the_answer_nor_a_token_twice() {
    for (computed_tokens, expected_count) in [(0, 100), (106, 100), (514, 508)] {
        let mut harness = start_streaming();
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        let attempt = get_attempt(2);
        harness.accept_attempt(attempt, 1);
        let message = Message::PrefillFinished {
            attempt,
            computed_tokens,
        };
        harness.receive(get_prefill(1), message);
        harness.receive_tokens(1, attempt, 0, &[7], true);
        let completed = Observed::Completed {
            tokens: vec![7],
            cached_tokens: PROMPT_TOKENS - expected_count,
        };
        assert_eq!(harness.events, [completed]);
    }
}

#[test]
fn leaves_a_silent_prefill_worker_after_the_worker_timeout() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.accept_attempt(get_attempt(1), 0);
    harness.live_workers = vec![get_decode(0)];
    harness.advance_milliseconds(340);
    assert_eq!(get_attempt_number(&harness), 1);
    harness.advance_milliseconds(40);
    assert_eq!(get_attempt_number(&harness), 2);
}

#[test]
fn its_own_pause_is_not_a_worker_failure() {
    let mut harness = start_streaming();
    harness.live_workers.clear();
    harness.now += Duration::from_secs(5);
    harness.advance_milliseconds(200);
    harness.receive_tokens(0, get_attempt(1), 6, &[7], true);
    assert_eq!(get_attempt_number(&harness), 1);
    assert!(matches!(harness.events[..], [Observed::Completed { .. }]));
}

#[test]
fn leaves_a_worker_that_sends_heartbeats_but_no_tokens() {
    let mut harness = start_streaming();
    harness.advance_milliseconds(990);
    assert_eq!(get_attempt_number(&harness), 1);
    harness.advance_milliseconds(20);
    assert_eq!(get_attempt_number(&harness), 2);
}

#[test]
fn never_relays_a_run_with_a_gap_an_overlap_or_too_many_tokens() {
    for (offset, token_count) in [(7, 1), (5, 2), (6, 15), (6, 0)] {
        let mut harness = start_streaming();
        harness.receive_tokens(0, get_attempt(1), offset, &vec![9; token_count], true);
        assert_eq!(harness.events, []);
        assert_eq!(get_attempt_number(&harness), 2);
    }
}

#[test]
fn losing_a_prefill_worker_matters_only_before_it_has_finished() {
    for (is_finished, expected_number) in [(false, 2), (true, 1)] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        if is_finished {
            harness.prefill_attempt(get_attempt(1), 0);
        } else {
            harness.accept_attempt(get_attempt(1), 0);
        }
        harness.handle_event(NetworkEvent::Disconnected(get_prefill(0)));
        assert_eq!(get_attempt_number(&harness), expected_number);
    }
}

#[test]
fn a_stream_finishes_with_every_scheduler_down() {
    let mut harness = start_streaming();
    for rank in 0..3 {
        harness.handle_event(NetworkEvent::Disconnected(get_scheduler(rank)));
    }
    harness.submit(RequestId(8));
    harness.receive_tokens(0, get_attempt(1), 6, &[7], true);
    assert!(matches!(
        harness.events[..],
        [
            Observed::Refused(Refusal::Unavailable),
            Observed::Completed { .. }
        ]
    ));
}

#[test]
fn retries_are_spaced_and_only_a_deferred_request_waits_until_its_deadline() {
    for (reason, expected, seconds) in [
        (
            RefusalReason::Unavailable,
            Failure::RetriesExhausted,
            10.0..11.0,
        ),
        (
            RefusalReason::DecodeOverload,
            Failure::DeadlineExceeded,
            19.0..20.0,
        ),
        (
            RefusalReason::OverFairShare,
            Failure::RetriesExhausted,
            10.0..11.0,
        ),
    ] {
        let mut harness = start_streaming();
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        while harness.events.is_empty() {
            let (scheduler, request) = harness.get_last_plan_request();
            harness.receive_refusal(scheduler.to_address().port() - 1, request.attempt, reason);
            harness.advance_milliseconds(1);
        }
        assert_eq!(harness.events, [Observed::Failed(expected)]);
        assert!(seconds.contains(&harness.last_event_at.as_secs_f64()));
        assert!(f64::from(get_attempt_number(&harness)) < 10.0 + 3.0 * seconds.end);
        harness.assert_idle();
    }
}

#[test]
fn a_stream_waits_for_a_pool_that_is_being_refilled() {
    let mut harness = start_streaming();
    for rank in 0..3 {
        let unready = Message::SchedulerHeartbeat(SchedulerHeartbeat::default());
        harness.receive(get_scheduler(rank), unready);
    }
    harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    for _ in 0..15 {
        harness.advance_milliseconds(1000);
        harness.receive(get_scheduler(0), Message::PoolRefilling);
    }
    harness.receive_heartbeat(0, true);
    harness.advance_milliseconds(600);
    assert_eq!(harness.events, []);
    assert!(get_attempt_number(&harness) > 1);
}

#[test]
fn fails_after_a_bounded_number_of_starts_without_a_token() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    for attempt in (1..10).map(get_attempt) {
        harness.accept_attempt(attempt, 0);
        harness.receive(
            get_decode(0),
            Message::Aborted(attempt, AbortReason::BlocksUnavailable),
        );
        if (2..8).contains(&attempt.number) {
            assert_eq!(get_attempt_number(&harness), attempt.number);
            harness.advance_milliseconds(25 << attempt.number);
        }
    }
    assert_eq!(
        harness.events,
        [
            Observed::Admitted,
            Observed::Failed(Failure::RetriesExhausted)
        ]
    );
}

#[test]
fn fails_early_enough_for_the_error_to_arrive_before_the_deadline() {
    let mut harness = Harness::new();
    let mut submission = harness.create_submission(REQUEST);
    submission.timeout = Duration::from_secs(1);
    harness.manager.submit(harness.now, submission, ());
    harness.accept_attempt(get_attempt(1), 0);
    harness.advance_milliseconds(2000);
    assert_eq!(
        harness.events[1..],
        [Observed::Failed(Failure::DeadlineExceeded)]
    );
    assert_eq!(harness.last_event_at, Timestamp(975_000_000));
    let released = harness.find_recipients(|message| matches!(message, Message::Release(_)));
    assert_eq!(released.len(), 2);
}

#[test]
fn cancel_releases_the_worker_and_discards_queued_events() {
    let mut harness = start_streaming();
    harness.commands.clear();
    let run = TokenRun {
        attempt: get_attempt(1),
        offset: 6,
        token_count: 1,
        finish_reason: None,
    };
    let message = Message::Tokens(TokenBatch {
        prefills: Vec::new(),
        runs: vec![run],
        tokens: vec![7],
    });
    let event = NetworkEvent::Received(get_decode(0), message);
    harness.manager.handle_network_event(harness.now, event);
    harness.manager.cancel(harness.now, REQUEST);
    harness.advance_milliseconds(1);
    assert_eq!(harness.events, []);
    let released = harness.find_recipients(|message| matches!(message, Message::Release(_)));
    assert_eq!(released, [get_decode(0)]);
    harness.assert_idle();
}

#[test]
fn the_summary_counts_an_answer_with_a_long_gap_as_completed_but_not_good() {
    for (gap, expected_good_count) in [(100, 1), (260, 0)] {
        let mut harness = start_streaming();
        harness.advance_milliseconds(gap);
        harness.receive_tokens(0, get_attempt(1), 6, &[7], true);
        harness.advance_milliseconds(900);
        harness.receive_heartbeat(0, true);
        harness.advance_milliseconds(100);
        let is_expected = |message: &Message| {
            matches!(message, Message::TrafficSummary(summary)
                if summary.completed_count == 1 && summary.good_count == expected_good_count)
        };
        assert_eq!(harness.find_recipients(is_expected), [get_scheduler(0)]);
    }
}

#[test]
fn failed_handoffs_avoid_the_prefill_worker_and_then_the_decode_worker() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    for (number, expected) in [(1, get_prefill(0)), (2, get_decode(0))] {
        harness.accept_attempt(get_attempt(number), 0);
        let abort = Message::Aborted(get_attempt(number), AbortReason::BlocksUnavailable);
        harness.receive(get_decode(0), abort);
        harness.advance_milliseconds(100 * (number - 1));
        assert_eq!(harness.get_last_plan_request().1.busy_workers, [expected]);
    }
}

#[test]
fn blocks_of_an_abandoned_prefill_do_not_count_as_cached() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.accept_attempt(get_attempt(1), 0);
    harness.handle_event(NetworkEvent::Disconnected(get_prefill(0)));
    harness.prefill_attempt(get_attempt(2), 1);
    harness.receive_tokens(1, get_attempt(2), 0, &[7], true);
    assert!(matches!(
        harness.events[1..],
        [Observed::Completed {
            cached_tokens: 0,
            ..
        }]
    ));
}

#[test]
fn rejections_by_busy_workers_do_not_exhaust_the_retries() {
    for (reason, expected) in [
        (RejectionReason::OutOfMemory, Failure::DeadlineExceeded),
        (RejectionReason::Draining, Failure::RetriesExhausted),
    ] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        harness.accept_attempt(get_attempt(1), 0);
        harness.receive(
            get_decode(0),
            Message::Aborted(get_attempt(1), AbortReason::OutOfMemory),
        );
        while harness.events.len() == 1 {
            let attempt = harness.get_last_plan_request().1.attempt;
            harness.receive_plan(0, attempt, 1);
            harness.receive(get_prefill(1), Message::ReserveReply(attempt, Ok(())));
            harness.receive(get_decode(1), Message::ReserveReply(attempt, Err(reason)));
            harness.advance_milliseconds(1);
        }
        assert_eq!(harness.events[1], Observed::Failed(expected));
    }
}
