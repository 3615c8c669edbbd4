//! Scheduler choice, reservations and refusals.

use super::*;

fn is_start(message: &Message) -> bool {
    matches!(message, Message::Start(..))
}

#[test]
fn starts_only_after_every_reservation_is_accepted() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.receive(
        get_prefill(0),
        Message::ReserveReply(get_attempt(1), Ok(())),
    );
    assert_eq!(harness.find_recipients(is_start), []);
    assert_eq!(harness.events, []);
    harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), Ok(())));
    assert_eq!(harness.events, [Observed::Admitted]);
    assert_eq!(
        harness.find_recipients(is_start),
        [get_decode(0), get_prefill(0)]
    );
    let standbys = harness.find_recipients(|message| matches!(message, Message::PlanShared(..)));
    assert_eq!(standbys, [get_scheduler(1), get_scheduler(2)]);
}

#[test]
fn shares_plans_in_batches_but_before_their_cancellation() {
    let mut harness = Harness::new();
    let admit_request = |harness: &mut Harness, id| {
        harness.submit(RequestId(id));
        let attempt = harness.get_last_plan_request().1.attempt;
        harness.accept_attempt(attempt, 0);
    };
    let list_standby_messages = |harness: &Harness| -> Vec<_> {
        let messages = harness.commands.iter().filter_map(|command| match command {
            NetworkCommand::Send(peer, _) if *peer != get_scheduler(1) => None,
            NetworkCommand::Send(_, Message::PlanShared(request, _)) => {
                Some(("shared", request.attempt.request.0))
            }
            NetworkCommand::Send(_, Message::PlanCancelled(attempt)) => {
                Some(("cancelled", attempt.request.0))
            }
            _ => None,
        });
        messages.collect()
    };
    for id in 1..=3 {
        admit_request(&mut harness, id);
    }
    harness.advance_milliseconds(19);
    assert_eq!(list_standby_messages(&harness), [("shared", 1)]);
    harness.advance_milliseconds(1);
    assert_eq!(
        list_standby_messages(&harness)[1..],
        [("shared", 2), ("shared", 3)]
    );
    admit_request(&mut harness, 4);
    harness.manager.cancel(harness.now, RequestId(4));
    harness.collect_outputs();
    assert_eq!(
        list_standby_messages(&harness)[3..],
        [("shared", 4), ("cancelled", 4)]
    );
}

#[test]
fn hedges_cancels_the_loser_and_demotes_it_until_it_replies() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.advance_milliseconds(15);
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(0));
    harness.advance_milliseconds(1);
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(1));
    harness.receive_plan(1, get_attempt(1), 0);
    let losers = harness.find_recipients(|message| matches!(message, Message::PlanCancelled(_)));
    assert_eq!(losers, [get_scheduler(0)]);

    harness.receive_heartbeat(0, true);
    harness.submit(RequestId(8));
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(1));

    harness.receive_plan(0, get_attempt(1), 1);
    let reserved = harness.find_recipients(|message| matches!(message, Message::Reserve(_)));
    assert_eq!(reserved, [get_decode(0), get_prefill(0)]);
    harness.submit(RequestId(9));
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(0));
}

#[test]
fn prefers_a_complete_index_and_a_whole_fleet_to_rank() {
    let mut harness = Harness::new();
    harness.receive_heartbeat(0, false);
    harness.submit(REQUEST);
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(1));
    let heartbeat = SchedulerHeartbeat {
        is_ready: true,
        is_index_complete: true,
        active_worker_count: 3,
        gateway_count: 0,
        lacks_rules: false,
    };
    harness.receive(get_scheduler(1), Message::SchedulerHeartbeat(heartbeat));
    harness.submit(RequestId(8));
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(2));
}

#[test]
fn refuses_in_time_when_every_scheduler_is_silent() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.advance_milliseconds(100);
    assert_eq!(harness.events, [Observed::Refused(Refusal::Unavailable)]);
    assert!(harness.last_event_at.as_secs_f64() <= 0.045);
    harness.assert_idle();
}

#[test]
fn refuses_at_once_while_every_scheduler_has_an_overdue_reply() {
    let mut harness = Harness::new();
    for request in (1..=4).map(RequestId) {
        harness.submit(request);
        harness.advance_milliseconds(50);
    }
    harness.events.clear();
    harness.submit(REQUEST);
    assert_eq!(harness.events, [Observed::Refused(Refusal::Unavailable)]);

    harness.receive_refusal(2, get_attempt(1), RefusalReason::Unavailable);
    harness.submit(RequestId(8));
    let (scheduler, request) = harness.get_last_plan_request();
    assert_eq!(
        (scheduler, request.attempt.request),
        (get_scheduler(2), RequestId(8))
    );
}

#[test]
fn a_request_that_was_lost_with_its_connection_does_not_disable_the_scheduler() {
    let mut harness = Harness::new();
    harness.submit(RequestId(1));
    for rank in 0..3 {
        harness.handle_event(NetworkEvent::Disconnected(get_scheduler(rank)));
    }
    harness.connect(get_scheduler(0), Some(0));
    harness.receive_heartbeat(0, true);
    harness.advance_milliseconds(300);
    harness.events.clear();
    harness.submit(REQUEST);
    harness.accept_attempt(get_attempt(1), 0);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn waits_for_a_slow_worker_but_not_for_a_disconnected_one() {
    for is_disconnected in [false, true] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        harness.receive_plan(0, get_attempt(1), 0);
        harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), Ok(())));
        match is_disconnected {
            true => harness.handle_event(NetworkEvent::Disconnected(get_prefill(0))),
            false => harness.advance_milliseconds(15),
        }
        for rank in 0..3 {
            harness.receive_refusal(rank, get_attempt(2), RefusalReason::Unavailable);
        }
        let expected = is_disconnected.then_some(Observed::Refused(Refusal::Unavailable));
        assert_eq!(harness.events, expected.as_slice());
    }
}

/// Returns a gateway whose request got its plan after 20 ms, and no reply from a worker by 30 ms.
fn wait_with_plan(prepare: impl FnOnce(&mut Harness)) -> Harness {
    let mut harness = Harness::new();
    prepare(&mut harness);
    harness.advance_milliseconds(20);
    let (scheduler, request) = harness.get_last_plan_request();
    harness.receive_plan(scheduler.to_address().port() - 1, request.attempt, 0);
    harness.advance_milliseconds(10);
    harness
}

#[test]
fn admits_on_a_plan_but_starts_only_after_the_workers_accept() {
    let mut harness = wait_with_plan(|harness| harness.submit(REQUEST));
    assert_eq!(harness.events, [Observed::Admitted]);
    harness.advance_milliseconds(50);
    assert_eq!(harness.find_recipients(is_start), []);
    for worker in [get_prefill(0), get_decode(0)] {
        harness.receive(worker, Message::ReserveReply(get_attempt(1), Ok(())));
    }
    assert_eq!(harness.find_recipients(is_start).len(), 2);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn a_request_admitted_on_a_plan_moves_after_silence_or_a_rejection() {
    for is_rejected in [false, true] {
        let mut harness = wait_with_plan(|harness| harness.submit(REQUEST));
        let rejection = Message::ReserveReply(get_attempt(1), Err(RejectionReason::WouldBeLate));
        match is_rejected {
            true => harness.receive(get_prefill(0), rejection),
            false => harness.advance_milliseconds(90),
        }
        let (scheduler, request) = harness.get_last_plan_request();
        assert_eq!(
            (request.attempt, request.is_admitted),
            (get_attempt(2), true)
        );
        harness.receive_plan(scheduler.to_address().port() - 1, request.attempt, 1);
        for worker in [get_prefill(1), get_decode(1)] {
            harness.receive(worker, Message::ReserveReply(request.attempt, Ok(())));
        }
        assert_eq!(
            harness.find_recipients(is_start),
            [get_decode(1), get_prefill(1)]
        );
        assert_eq!(harness.events, [Observed::Admitted]);
    }
}

#[test]
fn a_plan_does_not_admit_after_a_rejection_or_while_half_the_workers_are_unreachable() {
    let rejected = wait_with_plan(|harness| {
        harness.submit(REQUEST);
        harness.receive_plan(0, get_attempt(1), 1);
        let rejection = Message::ReserveReply(get_attempt(1), Err(RejectionReason::WouldBeLate));
        harness.receive(get_prefill(1), rejection);
    });
    assert_eq!(rejected.events, [Observed::Refused(Refusal::WorkersBusy)]);
    let cut_off = wait_with_plan(|harness| {
        harness.handle_event(NetworkEvent::Disconnected(get_decode(1)));
        harness.handle_event(NetworkEvent::Disconnected(get_prefill(1)));
        harness.submit(REQUEST);
    });
    assert_eq!(cut_off.events, [Observed::Refused(Refusal::Unavailable)]);
}

#[test]
fn an_estimate_that_is_admitted_on_a_plan_releases_its_workers_for_its_prompt() {
    let mut harness = wait_with_plan(|harness| {
        let submission = harness.create_submission(REQUEST);
        (harness.manager).submit_estimate(harness.now, submission, 9000, ());
        harness.collect_outputs();
    });
    assert_eq!(harness.events, [Observed::Admitted]);
    let is_release = |message: &Message| matches!(message, Message::Release(_));
    assert_eq!(harness.find_recipients(is_release), []);
    harness.provide_prompt(Duration::from_secs(20));
    let released = harness.find_recipients(is_release);
    assert_eq!(released, [get_prefill(0), get_decode(0)]);
}

/// Returns a gateway whose round trips took no time.
fn create_fast_network() -> Harness {
    let mut harness = Harness::new();
    for request in (100..110).map(RequestId) {
        harness.submit(request);
        harness.accept_attempt(AttemptId { request, number: 1 }, 0);
        harness.manager.cancel(harness.now, request);
    }
    harness.collect_outputs();
    harness.events.clear();
    harness
}

#[test]
fn a_fast_network_stops_waiting_at_the_cutoff() {
    let mut harness = create_fast_network();
    harness.submit(REQUEST);
    harness.advance_milliseconds(100);
    assert_eq!(harness.events, [Observed::Refused(Refusal::Unavailable)]);
    assert_eq!(harness.last_event_at, Timestamp(30_000_000));
}

#[test]
fn unavailable_moves_on_but_any_other_refusal_is_final() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.receive_refusal(0, get_attempt(1), RefusalReason::Unavailable);
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(1));
    harness.receive_refusal(1, get_attempt(1), RefusalReason::DecodeOverload);
    let expected = Refusal::Scheduler(RefusalReason::DecodeOverload);
    assert_eq!(harness.events, [Observed::Refused(expected)]);
}

#[test]
fn replans_around_a_silent_worker_inside_the_window() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), Ok(())));
    harness.advance_milliseconds(15);
    assert_eq!(
        *harness.get_last_plan_request().1.excluded_workers,
        [get_prefill(0)]
    );
    let released = harness.find_recipients(|message| *message == Message::Release(get_attempt(1)));
    assert_eq!(released, [get_prefill(0), get_decode(0)]);
    harness.accept_attempt(get_attempt(2), 1);
    assert_eq!(harness.events, [Observed::Admitted]);

    // Its heartbeats still arrive, so only the missing reply shows the one-way partition.
    harness.advance_milliseconds(400);
    let is_reset =
        |command: &_| matches!(command, NetworkCommand::Reset(id) if *id == get_prefill(0));
    assert!(harness.commands.iter().any(is_reset));
}

#[test]
fn refuses_after_repeated_rejections_without_starting() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    for number in 1..10 {
        let rejection = Err(RejectionReason::WouldBeLate);
        harness.receive_plan(0, get_attempt(number), 0);
        harness.receive(
            get_prefill(0),
            Message::ReserveReply(get_attempt(number), rejection),
        );
    }
    assert_eq!(harness.events, [Observed::Refused(Refusal::WorkersBusy)]);
    assert_eq!(harness.find_recipients(is_start), []);
}

#[test]
fn a_plan_that_waited_for_a_stalled_gateway_admits_after_the_window() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.now += Duration::from_millis(80);
    harness.accept_attempt(get_attempt(1), 0);
    assert_eq!(harness.events, [Observed::Admitted]);
    assert_eq!(harness.find_recipients(is_start).len(), 2);
}

#[test]
fn an_estimate_is_admitted_but_only_the_real_prompt_starts() {
    let mut harness = Harness::new();
    let submission = harness.create_submission(REQUEST);
    harness
        .manager
        .submit_estimate(harness.now, submission.clone(), 900_000, ());
    harness.collect_outputs();
    assert_eq!(harness.get_last_plan_request().1.prompt_tokens, 900_000);
    harness.accept_attempt(get_attempt(1), 0);
    harness.advance_milliseconds(300);
    assert_eq!(harness.events, [Observed::Admitted]);
    assert_eq!(harness.find_recipients(is_start), []);

    harness.manager.provide_prompt(
        harness.now,
        REQUEST,
        submission.prompt,
        submission.limits,
        submission.timeout,
    );
    harness.collect_outputs();
    let request = harness.get_last_plan_request().1;
    assert_eq!(
        (request.prompt_tokens, request.is_admitted),
        (PROMPT_TOKENS, true)
    );
    harness.accept_attempt(get_attempt(2), 0);
    assert_eq!(harness.find_recipients(is_start).len(), 2);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn forgets_a_worker_only_when_it_is_unlisted_and_has_no_attempts() {
    let mut harness = Harness::new();
    let is_forgotten = |harness: &Harness| {
        let is_match =
            |command: &_| matches!(command, NetworkCommand::Forget(id) if *id == get_decode(0));
        harness.commands.iter().any(is_match)
    };
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    for rank in 0..3 {
        harness.receive_membership(rank, Vec::new(), vec![get_decode(0)]);
    }
    assert!(!is_forgotten(&harness));
    harness.receive_tokens(0, get_attempt(1), 0, &[1], true);
    assert!(is_forgotten(&harness));
}

#[test]
fn a_slow_network_admits_on_the_first_attempt_once_its_round_trip_is_known() {
    let mut harness = Harness::new();
    for request in (0..30).map(RequestId) {
        harness.events.clear();
        harness.submit(request);
        let attempt = AttemptId { request, number: 1 };
        harness.advance_milliseconds(17);
        harness.receive_plan(0, attempt, 0);
        harness.advance_milliseconds(17);
        for worker in [get_prefill(0), get_decode(0)] {
            harness.receive(worker, Message::ReserveReply(attempt, Ok(())));
        }
        if request.0 >= 10 {
            assert_eq!(harness.events, [Observed::Admitted], "request {request}");
        }
        harness.manager.cancel(harness.now, request);
        harness.collect_outputs();
    }
}

#[test]
fn a_plan_that_barely_meets_the_target_is_refused_if_it_is_overdue() {
    let refusal = Observed::Refused(Refusal::Scheduler(RefusalReason::PrefillOverload));
    for (delay, expected) in [(5, Observed::Admitted), (20, refusal)] {
        let mut config = Config::default();
        config.requests.first_token_target = Duration::from_millis(105);
        let mut harness = Harness::with_config(&config);
        harness.submit(REQUEST);
        harness.advance_milliseconds(delay);
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(harness.events, [expected]);
    }
}

#[test]
fn keeps_a_plan_whose_slow_workers_are_the_only_ones() {
    let mut harness = Harness::new();
    let heartbeat = SchedulerHeartbeat {
        is_ready: true,
        active_worker_count: 2,
        ..SchedulerHeartbeat::default()
    };
    for rank in 0..3 {
        harness.receive_membership(rank, Vec::new(), vec![get_prefill(1), get_decode(1)]);
        harness.receive(get_scheduler(rank), Message::SchedulerHeartbeat(heartbeat));
    }
    harness.submit(REQUEST);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.advance_milliseconds(40);
    assert_eq!(harness.events, [Observed::Admitted]);
}

#[test]
fn a_plan_request_lost_with_its_connection_does_not_demote_the_restarted_scheduler() {
    let mut harness = Harness::new();
    harness.submit(REQUEST);
    harness.handle_event(NetworkEvent::Disconnected(get_scheduler(0)));
    harness.advance_milliseconds(1);
    harness.connect(get_scheduler(0), Some(0));
    harness.receive_heartbeat(0, true);
    harness.advance_milliseconds(15);
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(1));
    harness.receive_plan(1, get_attempt(1), 0);

    harness.submit(RequestId(REQUEST.0 + 1));
    assert_eq!(harness.get_last_plan_request().0, get_scheduler(0));
}

#[test]
fn a_stop_condition_makes_the_planned_length_uncertain_despite_ignore_eos() {
    for has_stop_condition in [false, true] {
        let mut harness = Harness::new();
        let mut submission = harness.create_submission(REQUEST);
        (submission.limits.ignore_eos, submission.has_stop_condition) = (true, has_stop_condition);
        harness.manager.submit(harness.now, submission, ());
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(
            harness.get_last_plan_request().1.limits.ignore_eos,
            !has_stop_condition
        );
        let workers = harness.find_recipients(|message| {
            matches!(message, Message::Reserve(reservation)
                if reservation.limits.ignore_eos && reservation.has_stop_condition == has_stop_condition)
        });
        assert_eq!(workers.len(), 2);
    }
}
