//! Admission against the memory and the step time that admitted sequences need.

use kvfleet_protocol::{AttemptUpdate, Precedence};
use rand::{Rng, SeedableRng};

use super::admission::create_batch_report;
use super::*;
use crate::planner::PlannerRng;

/// Returns a request for exactly `output_tokens`, with a document of its own that is in the DRAM of every worker.
pub(super) fn create_cached_request(
    harness: &mut Harness,
    tenant: u64,
    prompt_tokens: u32,
    output_tokens: u32,
) -> PlanRequest {
    let mut request = harness.create_request(!harness.request_count, prompt_tokens);
    for worker in 0..harness.workers.get_count() as WorkerIndex {
        harness.store_blocks(worker, &request, 0..prompt_tokens / 512, Tier::Dram);
    }
    request.tenant = TenantId(tenant);
    (request.limits.max_tokens, request.limits.ignore_eos) = (output_tokens, true);
    request
}

pub(super) fn create_reserved_update(request: &PlanRequest) -> AttemptUpdate {
    AttemptUpdate::Reserved {
        attempt: request.attempt,
        tenant: request.tenant,
        prompt_tokens: request.prompt_tokens,
        limits: request.limits,
    }
}

fn report_reservation(harness: &mut Harness, request: &PlanRequest) {
    let mut report = WorkerReport::default();
    report.updates.push(create_reserved_update(request));
    harness.send_report(1, Duration::ZERO, &report);
}

/// Returns how many of 100 simultaneous requests are admitted.
pub(super) fn count_admitted(
    harness: &mut Harness,
    get_tenant: impl Fn(u64) -> u64,
    prompt_tokens: u32,
) -> usize {
    let admitted = (0..100).filter(|&index| {
        let request = create_cached_request(harness, get_tenant(index), prompt_tokens, 400);
        harness.plan(&request).is_ok()
    });
    admitted.count()
}

#[test]
fn preemption_admits_only_what_fits_the_memory() {
    for tenant_count in [1, 100] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let report = create_batch_report(1000, 1, 250_000, 30_000, 100);
        harness.send_report(1, Duration::ZERO, &report);
        let count = count_admitted(&mut harness, |index| index % tenant_count, 200_000);
        assert!(
            (18..=19).contains(&count),
            "{count} of {tenant_count} tenants"
        );
    }
}

#[test]
fn later_requests_slow_a_batch_only_as_far_as_its_deadlines_allow() {
    // The 2 s to spare cover 400 steps of 12 prompts.
    for (tenant, is_standby, expected) in
        [(0, false, 10..=12), (0, true, 10..=12), (1, false, 10..=12)]
    {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut request = create_cached_request(&mut harness, 0, 2000, 1000);
        request.deadline_after = Duration::from_secs(14);
        let plan = harness.plan(&request).unwrap();
        if is_standby {
            harness = Harness::new(PolicyName::Kvfleet, 1, 1);
            harness.request_count = 1;
            report_reservation(&mut harness, &request);
            harness.share_plan(&request, &plan);
        }
        let count = count_admitted(&mut harness, |_| tenant, 100_000);
        assert!(expected.contains(&count), "{count} of tenant {tenant}");
    }
}

/// Returns 1+1 workers with one answer whose deadline allows a batch of 12 prompts of 100,000 tokens.
fn start_tight_answer() -> Harness {
    start_answer(1000, Duration::from_secs(14))
}

/// The same with a deadline that is too distant to go before other tenants and interrupted answers.
fn start_long_tight_answer() -> Harness {
    start_answer(5000, Duration::from_millis(62_200))
}

fn start_answer(output_tokens: u32, deadline: Duration) -> Harness {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = create_cached_request(&mut harness, 0, 2000, output_tokens);
    request.deadline_after = deadline;
    harness.plan(&request).unwrap();
    harness
}

/// Admits an answer of `min_tokens` to 1,000 tokens, and returns its plan.
fn start_uncertain_answer(harness: &mut Harness, min_tokens: u32, deadline: Duration) -> Arc<Plan> {
    let mut request = create_cached_request(harness, 0, 2000, 1000);
    (request.limits.min_tokens, request.limits.ignore_eos) = (min_tokens, false);
    request.deadline_after = deadline;
    harness.plan(&request).unwrap()
}

#[test]
fn a_short_deadline_of_an_answer_that_may_end_early_refuses_nothing_before_lengths_are_learned() {
    for deadline in (2..40).map(|index| Duration::from_millis(250 * index)) {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        start_uncertain_answer(&mut harness, 0, deadline);
        let count = count_admitted(&mut harness, |_| 0, 100_000);
        assert!(count >= 38, "{count} at {deadline:?}");
    }
}

#[test]
fn a_deadline_protects_min_tokens_even_if_the_predicted_length_cannot_meet_it() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    start_uncertain_answer(&mut harness, 400, Duration::from_millis(5600));
    let count = count_admitted(&mut harness, |_| 0, 100_000);
    assert!((1..=12).contains(&count), "{count}");
}

#[test]
fn placement_avoids_a_worker_whose_answer_would_miss_its_predicted_length() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 2);
    let plan = start_uncertain_answer(&mut harness, 0, Duration::from_secs(6));
    let colocated = (0..36).filter(|_| {
        let request = create_cached_request(&mut harness, 0, 100_000, 400);
        harness.plan(&request).unwrap().decode.worker == plan.decode.worker
    });
    let count = colocated.count();
    assert!(count <= 10, "{count}");
}

#[test]
fn light_tenants_do_not_shrink_the_share_that_a_tight_deadline_leaves() {
    let mut harness = start_long_tight_answer();
    for tenant in 2..10 {
        let request = create_cached_request(&mut harness, tenant, 2000, 1000);
        harness.plan(&request).unwrap();
    }
    let count = count_admitted(&mut harness, |_| 1, 20_000);
    assert!(count >= 99, "{count}");
}

#[test]
fn interrupted_answers_do_not_yield_to_a_distant_tight_deadline() {
    let mut harness = start_long_tight_answer();
    for index in 0..20 {
        let mut request = create_cached_request(&mut harness, 0, 100_000, 400);
        request.is_admitted = true;
        assert_eq!(harness.plan(&request).err(), None, "answer {index}");
    }
}

/// Known issue: another tenant's share of a decode worker goes before a distant deadline.
#[test]
#[should_panic(expected = "the first answer misses its deadline")]
fn another_tenant_does_not_slow_an_answer_past_a_distant_deadline() {
    let [own_count, other_count] =
        [0, 1].map(|tenant| count_admitted(&mut start_long_tight_answer(), |_| tenant, 100_000));
    assert!(own_count <= 13, "{own_count}");
    assert!(other_count <= 13, "the first answer misses its deadline");
}

/// Known issue: only a plan has the deadline, and a worker's report does not.
#[test]
#[should_panic(expected = "the first answer misses its deadline")]
fn a_scheduler_protects_a_deadline_that_was_admitted_before_its_start() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = create_cached_request(&mut harness, 0, 2000, 1000);
    request.deadline_after = Duration::from_secs(14);
    report_reservation(&mut harness, &request);
    let count = count_admitted(&mut harness, |_| 0, 100_000);
    assert!(count <= 12, "the first answer misses its deadline");
}

#[test]
fn credit_covers_only_the_context_that_a_tight_deadline_allows() {
    let harness = start_tight_answer();
    let tokens = harness.planner.get_headroom(harness.now, 0).decode_tokens;
    assert!((400_000..1_200_000).contains(&tokens), "{tokens}");
}

#[test]
fn credited_requests_are_deferred_until_a_near_tight_deadline_has_passed() {
    // With the shorter deadline, the wait would make the credited requests fail instead.
    for (deadline_seconds, expected) in [(112, 10..=12), (20, 20..=20)] {
        let mut harness = start_tight_answer();
        let planned = (0..20).filter(|_| {
            let mut request = create_cached_request(&mut harness, 0, 100_000, 400);
            (request.is_admitted, request.is_credited) = (true, true);
            request.deadline_after = Duration::from_secs(deadline_seconds);
            harness.plan(&request).is_ok()
        });
        let count = planned.count();
        assert!(
            expected.contains(&count),
            "{count} with {deadline_seconds} s"
        );
    }
}

#[test]
fn a_tight_deadline_does_not_make_free_memory_count_as_contended() {
    let tokens = start_tight_answer().planner.fleet[1].available_tokens;
    assert!(tokens > 3e6, "{tokens}");
}

#[test]
fn cancelled_reservation_frees_its_memory_before_the_next_report() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let request = create_cached_request(&mut harness, 0, 900_000, 400);
    harness.plan(&request).unwrap();
    report_reservation(&mut harness, &request);
    harness.execute_task(PlannerTask::Cancel(request.attempt));
    assert_eq!(count_admitted(&mut harness, |_| 0, 200_000), 19);
}

/// Runs three decode workers for 135 s under four times their load, beside one request a second of
/// `tenant` and `priority`. Returns the refused share of the latter, and the final share of memory in use.
fn measure_light_demand(tenant: u64, priority: i64) -> (f64, f64) {
    measure_light_prompts(
        Harness::new(PolicyName::Kvfleet, 1, 3),
        tenant,
        priority,
        60_000,
        0.028,
        Precedence::FirstAttempt,
    )
}

/// A light request of `light_tokens` arrives with `light_probability` in each step of 28 ms.
fn measure_light_prompts(
    mut harness: Harness,
    tenant: u64,
    priority: i64,
    light_tokens: u32,
    light_probability: f64,
    heavy_precedence: Precedence,
) -> (f64, f64) {
    let mut rng = PlannerRng::seed_from_u64(1);
    let (mut running, mut outcomes) = (Vec::new(), Vec::new());
    for step in 1..4800 {
        harness.advance_time(Duration::from_millis(28));
        let mut reports = [(); 3].map(|()| create_batch_report(0, 0, 0, 0, step));
        for (probability, output_tokens, is_light) in [
            (0.42, 1400..1600, false),
            (light_probability, 50..150, true),
        ] {
            if !rng.random_bool(probability) {
                continue;
            }
            let output_tokens = rng.random_range(output_tokens);
            let prompt_tokens = if is_light { light_tokens } else { 60_000 };
            let mut request = create_cached_request(&mut harness, 0, prompt_tokens, output_tokens);
            if is_light {
                (request.tenant, request.priority) = (TenantId(tenant), priority);
            } else {
                request.precedence = heavy_precedence;
            }
            let (result, attempt) = (harness.plan(&request), request.attempt);
            outcomes.extend(is_light.then_some(f64::from(result.is_err())));
            if let Ok(plan) = result {
                let index = get_index(plan.decode.worker) as usize - 1;
                let start = AttemptUpdate::DecodeStarted {
                    attempt,
                    at_step: step,
                };
                reports[index]
                    .updates
                    .extend([create_reserved_update(&request), start]);
                running.push((
                    step + u64::from(output_tokens),
                    index,
                    attempt,
                    output_tokens,
                ));
            }
        }
        for (_, index, attempt, output_tokens) in running.extract_if(.., |entry| entry.0 == step) {
            let end = AttemptUpdate::Ended {
                attempt,
                output_tokens,
                is_end_of_sequence: false,
            };
            reports[index].updates.push(end);
        }
        for (worker, report) in (1..).zip(&reports) {
            harness.send_report(worker, Duration::ZERO, report);
        }
    }
    let memory_share = (1..=3).map(|worker| harness.get_summary(worker).decode_memory_share / 3.0);
    (
        outcomes.iter().sum::<f64>() / outcomes.len() as f64,
        memory_share.sum(),
    )
}

#[test]
fn decode_overload_leaves_memory_to_a_light_tenant_and_to_a_better_priority() {
    for (tenant, priority) in [(1, 0), (0, -1)] {
        let (refused_share, memory_share) = measure_light_demand(tenant, priority);
        assert!(
            refused_share < 0.02 && memory_share > 0.85,
            "tenant {tenant}: {refused_share} refused, {memory_share} of the memory in use"
        );
    }
}

#[test]
fn a_light_tenant_with_long_prompts_is_served_in_decode_overload() {
    for prompt_tokens in [60_000, 300_000] {
        for probability in [0.0028, 0.0056, 0.014] {
            let harness = Harness::new(PolicyName::Kvfleet, 1, 3);
            let (refused_share, _) = measure_light_prompts(
                harness,
                1,
                0,
                prompt_tokens,
                probability,
                Precedence::FirstAttempt,
            );
            assert_eq!(
                refused_share, 0.0,
                "light prompts of {prompt_tokens} tokens were refused at probability {probability}"
            );
        }
    }
}

#[test]
fn a_light_tenant_is_served_before_the_averaged_demand_shows_the_overload() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 3);
    // Its compute time lengthens the averaging window to minutes.
    harness.plan_document(1, 500_000).unwrap();
    harness.advance_time(Duration::from_secs(10));
    let (refused_share, _) =
        measure_light_prompts(harness, 1, 0, 300_000, 0.0056, Precedence::FirstAttempt);
    assert_eq!(refused_share, 0.0);
}

#[test]
fn retries_leave_the_memory_reserve_to_another_tenant() {
    let harness = Harness::new(PolicyName::Kvfleet, 1, 3);
    let (refused_share, memory_share) =
        measure_light_prompts(harness, 1, 0, 300_000, 0.014, Precedence::Retry);
    assert_eq!(refused_share, 0.0);
    assert!(memory_share > 0.7, "{memory_share}");
}

#[test]
fn a_tight_deadline_holds_if_later_answers_are_twice_as_long_as_predicted() {
    let mut harness = start_tight_answer();
    let admitted = (0..100).filter(|_| {
        let mut request = create_cached_request(&mut harness, 0, 20_000, 2048);
        request.limits.ignore_eos = false;
        harness.plan(&request).is_ok()
    });
    // With a mean of 1,000 tokens for the prior's 500, an answer shares 63% of the 1,000 steps.
    let mean_tokens = admitted.count() as f64 * 0.632 * 20_400.0;
    assert!(mean_tokens < 500_000.0, "{mean_tokens}");
}

#[test]
fn an_interrupted_answer_yields_to_a_near_deadline_only_if_it_can_wait() {
    for (deadline_seconds, expected) in [(112, 10..=12), (20, 20..=20)] {
        let mut harness = start_tight_answer();
        let planned = (0..20).filter(|_| {
            let mut request = create_cached_request(&mut harness, 0, 100_000, 400);
            (request.is_admitted, request.deadline_after) =
                (true, Duration::from_secs(deadline_seconds));
            harness.plan(&request).is_ok()
        });
        let count = planned.count();
        assert!(expected.contains(&count), "{count} at {deadline_seconds} s");
    }
}

#[test]
fn tight_deadlines_are_refused_while_they_keep_another_tenant_from_its_share() {
    for (tenant, expected) in [(0, None), (1, Some(RefusalReason::OverFairShare))] {
        let mut harness = start_tight_answer();
        let request = create_cached_request(&mut harness, tenant, 900_000, 1000);
        assert_eq!(
            harness.plan(&request).err(),
            Some(RefusalReason::DecodeOverload)
        );
        let mut request = create_cached_request(&mut harness, 0, 2000, 200);
        request.deadline_after = Duration::from_millis(3800);
        assert_eq!(harness.plan(&request).err(), expected);
    }
}

/// Returns 1+1 workers that have seen answers with a mean of 200 tokens, of which a tenth exceed 460.
fn learn_lengths() -> Harness {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut rng = PlannerRng::seed_from_u64(1);
    harness.planner.fleet.update_worker(0.0, 1, |_, lengths| {
        for _ in 0..4000 {
            let length = (-200.0 * rng.random::<f64>().ln()).ceil() as u32;
            lengths.record_tokens(LIMITS, 0..length, true);
        }
    });
    harness
}

#[test]
fn a_deadline_protects_the_predicted_length_of_an_answer_that_may_end_early() {
    for (deadline_seconds, expected) in [(7, 1..=20), (60, 38..=39)] {
        let mut harness = learn_lengths();
        start_uncertain_answer(&mut harness, 0, Duration::from_secs(deadline_seconds));
        let count = count_admitted(&mut harness, |_| 0, 100_000);
        assert!(expected.contains(&count), "{count} at {deadline_seconds} s");
    }
}

#[test]
fn only_an_idle_worker_takes_an_answer_that_is_likely_to_miss_its_deadline() {
    for (is_idle, deadline_seconds, expected) in [
        (true, 4, None),
        (false, 4, Some(RefusalReason::DeadlineTooShort)),
        (false, 7, None),
    ] {
        let mut harness = learn_lengths();
        if !is_idle {
            harness.plan_document(1, 2000).unwrap();
        }
        let mut request = harness.create_request(2, 2000);
        request.deadline_after = Duration::from_secs(deadline_seconds);
        assert_eq!(harness.plan(&request).err(), expected);
    }
}
