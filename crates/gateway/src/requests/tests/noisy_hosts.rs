//! Schedulers, workers and gateways that stall for some milliseconds, and have not failed.

use super::credit::grant_credit;
use super::*;

const REFUSED: Observed = Observed::Refused(Refusal::Unavailable);

/// Completes a request that the first scheduler plans after `plan_delay` ms, and the workers accept after
/// `worker_delay` ms more.
fn complete_request(harness: &mut Harness, id: u64, plan_delay: u32, worker_delay: u32) {
    let request = RequestId(id);
    let attempt = AttemptId { request, number: 1 };
    harness.submit(request);
    harness.advance_milliseconds(plan_delay);
    harness.receive_plan(0, attempt, 0);
    harness.advance_milliseconds(worker_delay);
    for worker in [get_prefill(0), get_decode(0)] {
        harness.receive(worker, Message::ReserveReply(attempt, Ok(())));
    }
    harness.manager.cancel(harness.now, request);
    for rank in 0..3 {
        harness.receive_refusal(rank, attempt, RefusalReason::Unavailable);
        harness.receive_heartbeat(rank, true);
    }
}

/// Returns a gateway whose reply timeout is about 12 ms, with credit for `credit_count` requests. With
/// `is_noisy`, the first scheduler has just stalled for 20 ms.
fn create_gateway(is_noisy: bool, credit_count: u32) -> Harness {
    let mut harness = Harness::new();
    (100..130).for_each(|id| complete_request(&mut harness, id, 0, 0));
    if is_noisy {
        complete_request(&mut harness, 130, 20, 0);
    }
    grant_credit(&mut harness, 0, credit_count, &[]);
    harness.commands.clear();
    harness.events.clear();
    harness
}

fn list_asked_ranks(harness: &Harness) -> Vec<u16> {
    let schedulers = harness.find_recipients(|message| matches!(message, Message::PlanRequest(_)));
    Vec::from_iter(schedulers.iter().map(|id| id.to_address().port() - 1))
}

#[test]
fn requests_with_credit_wait_for_a_noisy_scheduler() {
    let mut harness = create_gateway(true, 9);
    for id in [7, 8] {
        harness.submit(RequestId(id));
        harness.advance_milliseconds(25);
    }
    harness.accept_attempt(get_attempt(1), 0);
    assert_eq!(list_asked_ranks(&harness), [0, 0]);
    assert_eq!(harness.events, [Observed::Admitted]);
    let started = harness.find_recipients(|message| matches!(message, Message::Start(..)));
    assert_eq!(started.len(), 2);
}

#[test]
fn a_scheduler_without_recent_stalls_gets_no_longer_timeout() {
    let mut formerly_noisy = create_gateway(true, 9);
    formerly_noisy.advance_milliseconds(5000);
    (0..3).for_each(|rank| formerly_noisy.receive_heartbeat(rank, true));
    grant_credit(&mut formerly_noisy, 0, 9, &[]);
    for mut harness in [create_gateway(false, 9), formerly_noisy] {
        harness.submit(REQUEST);
        harness.advance_milliseconds(14);
        assert_eq!(list_asked_ranks(&harness), [0, 1]);
    }
}

#[test]
fn a_pause_of_a_noisy_scheduler_refuses_nothing() {
    let mut harness = create_gateway(true, 1);
    harness.submit(REQUEST);
    harness.submit(RequestId(8));
    harness.advance_milliseconds(14);
    // The first request has taken the credit.
    assert_eq!(list_asked_ranks(&harness), [0, 0, 1]);
    harness.receive_plan(1, harness.get_last_plan_request().1.attempt, 0);
    harness.advance_milliseconds(50);
    let (scheduler, request) = harness.get_last_plan_request();
    assert_eq!(
        (scheduler, request.attempt),
        (get_scheduler(1), get_attempt(1))
    );
    assert_eq!(harness.events, [Observed::Admitted, Observed::Admitted]);
}

#[test]
fn a_stalled_scheduler_gets_the_plans_that_a_standby_makes_meanwhile() {
    let mut harness = create_gateway(true, 0);
    harness.submit(REQUEST);
    harness.advance_milliseconds(14);
    harness.receive_plan(1, get_attempt(1), 0);
    harness.accept_attempt(get_attempt(1), 0);
    harness.advance_milliseconds(20);
    let recipients = harness.find_recipients(|message| matches!(message, Message::PlanShared(..)));
    assert_eq!(recipients, [get_scheduler(0), get_scheduler(2)]);
}

#[test]
fn late_replies_that_precede_those_of_standbys_do_not_demote_a_scheduler() {
    let mut harness = create_gateway(false, 0);
    for id in 200..500 {
        harness.commands.clear();
        complete_request(&mut harness, id, if id % 6 == 0 { 28 } else { 0 }, 0);
        assert_eq!(list_asked_ranks(&harness)[0], 0, "request {id}");
    }
}

#[test]
fn a_request_whose_plan_is_replaced_for_a_late_worker_is_neither_refused_nor_counted_again() {
    let mut harness = create_gateway(false, 0);
    harness.submit(REQUEST);
    harness.receive_plan(0, get_attempt(1), 0);
    harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), Ok(())));
    harness.advance_milliseconds(40);
    assert_eq!(harness.events, [Observed::Admitted]);
    let request = harness.get_last_plan_request().1;
    assert_eq!(request.attempt, get_attempt(2));
    assert_eq!(request.busy_workers, [get_prefill(0)]);
}

#[test]
fn late_workers_do_not_spend_the_budget_for_hedges() {
    let mut harness = create_gateway(false, 0);
    (200..300).for_each(|id| complete_request(&mut harness, id, 0, 14));
    assert_eq!(harness.manager.get_counters().hedge_count, 0);
    (0..20).for_each(|id| harness.submit(RequestId(id)));
    harness.advance_milliseconds(14);
    assert_eq!(harness.manager.get_counters().hedge_count, 20);
}

/// Raises the reply timeout beyond the cutoff, with schedulers that reply after `plan_delay` ms.
fn create_gateway_with_slow_workers(plan_delay: u32) -> Harness {
    let mut harness = create_gateway(false, 0);
    for _ in 0..200 {
        (harness.manager.round_trip).add_sample(Duration::from_millis(50));
    }
    for id in 200..240 {
        complete_request(&mut harness, id, plan_delay, 50);
    }
    harness.commands.clear();
    harness.events.clear();
    harness
}

#[test]
fn slow_workers_do_not_postpone_a_hedge() {
    let mut harness = create_gateway_with_slow_workers(0);
    harness.submit(REQUEST);
    harness.advance_milliseconds(14);
    assert_eq!(list_asked_ranks(&harness), [0, 1]);
}

#[test]
fn a_scheduler_that_misses_the_cutoff_is_overdue_although_no_hedge_was_due() {
    let mut harness = create_gateway_with_slow_workers(36);
    harness.submit(REQUEST);
    harness.advance_milliseconds(41);
    assert_eq!(harness.events, [REFUSED]);
    harness.submit(RequestId(8));
    assert_eq!(list_asked_ranks(&harness), [0, 1]);
}

#[test]
fn a_stalled_gateway_waits_for_a_plan_in_transit_unless_that_risks_a_timely_refusal() {
    for (stall, expected) in [
        (20, Observed::Admitted),
        (33, Observed::Admitted),
        (44, REFUSED),
        (60, Observed::Admitted),
    ] {
        let mut harness = create_gateway(false, 0);
        harness.submit(REQUEST);
        harness.now += Duration::from_millis(stall);
        harness.advance_milliseconds(2);
        harness.submit(RequestId(8));
        let ranks = list_asked_ranks(&harness);
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(harness.events, [expected], "a stall of {stall} ms");
        assert_eq!(ranks, [0, 0], "a stall of {stall} ms");
    }
}

#[test]
fn repeated_stalls_postpone_a_refusal_only_once() {
    let mut harness = create_gateway(false, 0);
    harness.submit(REQUEST);
    for _ in 0..2 {
        harness.now += Duration::from_millis(60);
        harness.advance_milliseconds(1);
    }
    assert_eq!(harness.events, [REFUSED]);
}

#[test]
fn a_gateway_whose_host_delays_every_reply_also_waits_for_a_noisy_scheduler() {
    let mut harness = create_gateway(false, 0);
    (200..240).for_each(|id| complete_request(&mut harness, id, 16, 0));
    complete_request(&mut harness, 240, 29, 0);
    grant_credit(&mut harness, 0, 9, &[]);
    harness.commands.clear();
    harness.submit(REQUEST);
    harness.advance_milliseconds(60);
    assert_eq!(list_asked_ranks(&harness), [0]);
}
