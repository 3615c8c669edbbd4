//! The plan requests of many interrupted answers.

use std::collections::BTreeSet;

use super::*;
use crate::requests::resumption_queue::{MAX_TURN_COUNT, PROBE_INTERVAL, TURNS_PER_PLACEMENT};
use crate::requests::retry::MAX_PLANNING_COUNT;

const DEFERRAL: Option<RefusalReason> = Some(RefusalReason::PrefillOverload);

/// A gateway that has lost the decode worker of all its answers.
struct Backlog {
    harness: Harness,
    /// The plan requests to the first scheduler that it has answered.
    request_count: u32,
    placed_ids: BTreeSet<u64>,
}

impl Backlog {
    /// Answer `id` has a timeout of `get_timeout_seconds(id)`.
    fn new(answer_count: u64, get_timeout_seconds: impl Fn(u64) -> u64) -> Self {
        Self::with_submissions(answer_count, |submission| {
            submission.timeout = Duration::from_secs(get_timeout_seconds(submission.id.0))
        })
    }

    fn with_submissions(answer_count: u64, edit_submission: impl Fn(&mut Submission)) -> Self {
        let mut harness = Harness::new();
        for request in (0..answer_count).map(RequestId) {
            let mut submission = harness.create_submission(request);
            edit_submission(&mut submission);
            harness.manager.submit(harness.now, submission, ());
            let attempt = AttemptId { request, number: 1 };
            harness.prefill_attempt(attempt, 0);
            harness.receive_tokens(0, attempt, 0, &[1], false);
        }
        harness.commands.clear();
        harness.events.clear();
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        Self {
            harness,
            request_count: 0,
            placed_ids: BTreeSet::new(),
        }
    }

    /// Answers each plan request after 1 ms, with the refusal of `decide` or else a plan that completes.
    fn serve_requests(
        &mut self,
        milliseconds: u32,
        mut decide: impl FnMut(Timestamp, &PlanRequest) -> Option<RefusalReason>,
    ) {
        let harness = &mut self.harness;
        for _ in 0..milliseconds {
            let commands = std::mem::take(&mut harness.commands);
            harness.advance_milliseconds(1);
            (0..3).for_each(|rank| harness.receive_heartbeat(rank, true));
            for command in commands {
                let NetworkCommand::Send(peer, Message::PlanRequest(request)) = command else {
                    continue;
                };
                let (rank, attempt) = (peer.to_address().port() - 1, request.attempt);
                self.request_count += u32::from(rank == 0);
                if let Some(reason) = decide(harness.now, &request) {
                    harness.receive_refusal(rank, attempt, reason);
                } else {
                    harness.prefill_attempt(attempt, 1);
                    harness.receive_tokens(1, attempt, 0, &[2], true);
                    self.placed_ids.insert(attempt.request.0);
                }
            }
        }
    }

    fn count_failures(&self) -> usize {
        let events = self.harness.events.iter();
        events
            .filter(|event| matches!(event, Observed::Failed(_)))
            .count()
    }

    fn list_asked_schedulers(&self) -> Vec<NodeId> {
        (self.harness).find_recipients(|message| matches!(message, Message::PlanRequest(_)))
    }
}

fn count_probes(seconds: u32) -> u32 {
    MAX_TURN_COUNT + seconds * 1000 / PROBE_INTERVAL.as_millis() as u32
}

#[test]
fn plan_requests_follow_the_placements_and_not_the_backlog() {
    let mut backlog = Backlog::new(2000, |_| 600);
    let mut next_plan_at = Timestamp::ZERO;
    // The scheduler has capacity for one answer every 10 ms.
    backlog.serve_requests(21_000, |now, _| match now >= next_plan_at {
        true => {
            next_plan_at += Duration::from_millis(10);
            None
        }
        false => DEFERRAL,
    });
    assert_eq!(backlog.placed_ids.len(), 2000);
    let max_count = 2000 * (1 + TURNS_PER_PLACEMENT) + count_probes(21);
    assert!(
        backlog.request_count <= max_count,
        "{}",
        backlog.request_count
    );
    backlog.harness.assert_idle();
}

#[test]
fn an_outage_costs_only_probes_and_the_backlog_follows_its_end() {
    for reason in [RefusalReason::Unavailable, RefusalReason::SchedulerOverload] {
        let mut backlog = Backlog::new(2000, |_| 600);
        backlog.serve_requests(5000, |_, _| Some(reason));
        assert!(backlog.request_count <= count_probes(5), "{reason:?}");
        backlog.serve_requests(600, |_, _| None);
        assert_eq!(backlog.placed_ids.len(), 2000, "{reason:?}");
    }
}

#[test]
fn every_answer_fails_soon_after_the_recovery_timeout_of_an_outage() {
    let mut backlog = Backlog::new(2000, |_| 600);
    backlog.serve_requests(9900, |_, _| Some(RefusalReason::Unavailable));
    assert_eq!(backlog.count_failures(), 0);
    backlog.serve_requests(1500, |_, _| Some(RefusalReason::Unavailable));
    assert_eq!(backlog.count_failures(), 2000);
}

#[test]
fn the_wait_for_a_turn_does_not_count_towards_the_recovery_timeout() {
    let mut backlog = Backlog::new(2000, |_| 600);
    backlog.serve_requests(30_000, |_, _| DEFERRAL);
    backlog.serve_requests(2000, |_, _| Some(RefusalReason::Unavailable));
    assert_eq!(backlog.count_failures(), 0);
}

#[test]
fn deferred_prompts_do_not_delay_a_few_cached_ones() {
    let mut backlog = Backlog::new(2000, |_| 600);
    let defer_most =
        |_, request: &PlanRequest| DEFERRAL.filter(|_| request.attempt.request.0 % 100 != 99);
    backlog.serve_requests(100, defer_most);
    assert_eq!(backlog.placed_ids.len(), 20);
}

#[test]
fn answers_near_their_deadline_get_a_turn_although_a_large_backlog_is_deferred() {
    let mut backlog = Backlog::new(2000, |id| if id % 10 == 9 { 20 } else { 600 });
    backlog.serve_requests(17_000, |_, request| {
        DEFERRAL.filter(|_| request.deadline_after > Duration::from_secs(5))
    });
    assert_eq!(backlog.placed_ids.len(), 200);
}

#[test]
fn deferred_answers_with_the_earliest_deadlines_do_not_block_the_others() {
    let mut backlog = Backlog::new(400, |id| 100 + id);
    backlog.serve_requests(2000, |_, _| DEFERRAL);
    backlog.serve_requests(8000, |_, request| {
        DEFERRAL.filter(|_| request.attempt.request.0 < 100)
    });
    assert_eq!(backlog.placed_ids.len(), 300);
}

#[test]
fn the_answers_of_one_worker_ask_at_once_and_further_ones_after_a_reply() {
    let mut backlog = Backlog::new(100, |_| 600);
    assert_eq!(backlog.list_asked_schedulers().len(), MAX_PLANNING_COUNT);
    backlog.serve_requests(2, |_, _| None);
    assert_eq!(backlog.placed_ids.len(), 100);
}

#[test]
fn a_resumption_waits_for_a_scheduler_that_answers_other_requests() {
    let mut backlog = Backlog::new(1, |_| 600);
    for _ in 0..18 {
        backlog.harness.advance_milliseconds(50);
        (backlog.harness).receive_refusal(0, get_attempt(1), RefusalReason::PrefillOverload);
    }
    assert_eq!(backlog.list_asked_schedulers(), [get_scheduler(0)]);
    backlog.serve_requests(1, |_, _| None);
    assert_eq!(backlog.placed_ids.len(), 1);
}

#[test]
fn a_resumption_leaves_a_scheduler_that_is_disconnected_or_answers_nothing() {
    for (is_disconnected, milliseconds) in [(true, 16), (false, 120)] {
        let mut backlog = Backlog::new(1, |_| 600);
        if is_disconnected {
            (backlog.harness).handle_event(NetworkEvent::Disconnected(get_scheduler(0)));
        }
        backlog.harness.advance_milliseconds(milliseconds);
        assert_eq!(
            backlog.list_asked_schedulers()[..2],
            [0, 1].map(get_scheduler)
        );
    }
}

#[test]
fn a_cancelled_answer_leaves_the_queue() {
    let mut backlog = Backlog::new(200, |_| 600);
    for id in (0..200).step_by(2) {
        (backlog.harness.manager).cancel(backlog.harness.now, RequestId(id));
    }
    backlog.serve_requests(10, |_, _| None);
    backlog.harness.assert_idle();
}

#[test]
fn short_prompts_get_the_capacity_that_is_too_small_for_a_large_backlog() {
    let mut backlog = Backlog::with_submissions(2000, |submission| {
        if submission.id.0 % 200 != 199 {
            submission.prompt = Arc::new(create_prompt(&[0; 100]));
        }
    });
    backlog.serve_requests(2000, |_, _| DEFERRAL);
    backlog.serve_requests(1500, |_, request| {
        DEFERRAL.filter(|_| request.prompt_tokens > PROMPT_TOKENS + 1)
    });
    assert_eq!(backlog.placed_ids.len(), 10);
}

#[test]
fn the_deferred_backlog_of_one_tenant_does_not_delay_another_tenant() {
    let small_tenant = TenantId::from_name("small");
    let mut backlog = Backlog::with_submissions(1230, |submission| {
        submission.timeout = Duration::from_secs(600);
        if submission.id.0 % 41 == 40 {
            submission.scope.tenant = small_tenant;
        }
    });
    backlog.serve_requests(2000, |_, _| DEFERRAL);
    backlog.serve_requests(500, |_, request| {
        DEFERRAL.filter(|_| request.tenant != small_tenant)
    });
    assert_eq!(backlog.placed_ids.len(), 30);
}
