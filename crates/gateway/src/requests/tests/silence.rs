//! Failures of many workers at once: relative suspicion, readiness and the retry budget.

use super::*;

/// Starts `count` streams on the decode worker of `worker_index`.
fn start_streams(harness: &mut Harness, worker_index: u16, count: u16) {
    for number in 0..count {
        let request = RequestId((worker_index * 1000 + number).into());
        let attempt = AttemptId { request, number: 1 };
        harness.submit(request);
        harness.prefill_attempt(attempt, worker_index);
        harness.receive_tokens(worker_index, attempt, 0, &[1], false);
    }
}

/// Returns a gateway that has attempts on all four workers.
fn load_every_worker() -> Harness {
    let mut harness = Harness::new();
    for worker_index in 0..2 {
        start_streams(&mut harness, worker_index, 1);
        let request = RequestId((5000 + worker_index).into());
        harness.submit(request);
        harness.accept_attempt(AttemptId { request, number: 1 }, worker_index);
    }
    harness
}

#[test]
fn a_silence_of_most_workers_moves_nothing_until_it_has_lasted() {
    let mut harness = load_every_worker();
    harness.live_workers.clear();
    harness.advance_milliseconds(2000);
    assert_eq!(harness.manager.get_counters().migration_count, 0);
    harness.advance_milliseconds(600);
    assert_eq!(harness.manager.get_counters().migration_count, 4);
}

#[test]
fn requests_stay_on_a_silent_fleet_while_no_scheduler_has_other_workers() {
    let mut harness = load_every_worker();
    harness.live_workers.clear();
    for rank in 0..3 {
        let unready = Message::SchedulerHeartbeat(SchedulerHeartbeat::default());
        harness.receive(get_scheduler(rank), unready);
    }
    harness.advance_milliseconds(10_000);
    assert_eq!(harness.manager.get_counters().migration_count, 0);
    harness.advance_milliseconds(700);
    assert_eq!(harness.manager.get_counters().migration_count, 4);
}

#[test]
fn a_worker_that_stays_silent_when_the_others_return_is_left() {
    let mut harness = load_every_worker();
    harness.live_workers.clear();
    harness.advance_milliseconds(400);
    harness.live_workers = vec![get_prefill(0), get_prefill(1), get_decode(1)];
    harness.advance_milliseconds(290);
    assert_eq!(harness.manager.get_counters().worker_failure_count, 0);
    harness.advance_milliseconds(100);
    assert_eq!(harness.manager.get_counters().worker_failure_count, 1);
}

#[test]
fn a_gateway_whose_reservations_nobody_answers_is_not_ready() {
    let mut harness = load_every_worker();
    harness.live_workers.clear();
    harness.submit(REQUEST);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.advance_milliseconds(450);
    assert!(harness.manager.is_ready());
    harness.advance_milliseconds(100);
    assert!(!harness.manager.is_ready());
    harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), Ok(())));
    assert!(harness.manager.is_ready());
}

#[test]
fn a_gateway_is_ready_while_it_reaches_most_workers() {
    let mut harness = Harness::new();
    harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    assert!(harness.manager.is_ready());
    harness.handle_event(NetworkEvent::Disconnected(get_prefill(0)));
    assert!(!harness.manager.is_ready());
}

#[test]
fn a_fifth_of_the_open_requests_resume_at_a_time() {
    let mut harness = Harness::new();
    start_streams(&mut harness, 0, 500);
    harness.commands.clear();
    harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    let is_plan_request = |message: &Message| matches!(message, Message::PlanRequest(_));
    assert_eq!(harness.find_recipients(is_plan_request).len(), 64);
    let attempt = harness.get_last_plan_request().1.attempt;
    harness.prefill_attempt(attempt, 1);
    // Each plan lets another request ask, until the limit is reached.
    for _ in 0..100 {
        harness.receive_plan(0, harness.get_last_plan_request().1.attempt, 1);
    }
    assert_eq!(harness.find_recipients(is_plan_request).len(), 100);
    harness.receive_tokens(1, attempt, 0, &[2], false);
    assert_eq!(harness.find_recipients(is_plan_request).len(), 101);
}

#[test]
fn hedges_stop_when_their_budget_is_spent() {
    let mut harness = Harness::new();
    for request in (0..300).map(RequestId) {
        harness.submit(request);
    }
    harness.advance_milliseconds(40);
    assert_eq!(harness.manager.get_counters().hedge_count, 50);
}

/// Known issue: a gateway cannot tell a worker that lacks CPU from a failed one.
#[test]
#[should_panic(expected = "a stall of 350 ms moved the requests")]
fn a_worker_that_stalls_for_350_milliseconds_keeps_its_requests() {
    for stall_milliseconds in [250, 350] {
        let mut harness = load_every_worker();
        harness.live_workers.retain(|id| *id != get_decode(0));
        // The stall starts 40 ms after the worker's last heartbeat.
        harness.advance_milliseconds(40 + stall_milliseconds);
        harness.live_workers = list_workers();
        harness.advance_milliseconds(10);
        assert_eq!(
            harness.manager.get_counters().migration_count,
            0,
            "a stall of {stall_milliseconds} ms moved the requests"
        );
    }
}
