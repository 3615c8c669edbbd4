//! A fleet with spare capacity serves a request, whatever came before it.

use kvfleet_protocol::RateEstimates;
use rand::{Rng, SeedableRng};

use super::decode_admission::create_cached_request;
use super::*;
use crate::planner::PlannerRng;

/// Every worker reports that it has no work, and links at `link_share` of the nominal rate.
pub(super) fn report_idle_workers(harness: &mut Harness, link_share: f64) {
    let config = Config::default();
    let profile = config.hardware.scale_to(&config.model);
    let link_rate = (profile.link_bytes_per_second.unwrap() * link_share) as u64;
    let mut report = WorkerReport::default();
    report.load.rates = Some(RateEstimates {
        egress: link_rate,
        ingress: link_rate,
        ssd_read: profile.ssd_read_bytes_per_second.unwrap() as u64,
    });
    for worker in 0..harness.workers.get_count() as WorkerIndex {
        harness.send_report(worker, Duration::ZERO, &report);
    }
}

#[test]
fn long_prompt_on_ssd_is_planned_beside_a_short_request() {
    for prompt_tokens in (100_000..=1_000_000).step_by(20_000) {
        for (is_admitted, ssd_slowdown) in [(true, 1.0), (true, 4.0), (false, 1.0), (false, 4.0)] {
            let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
            harness.planner.fleet[0].ssd.seconds_per_byte *= ssd_slowdown;
            harness.plan_document(1, 100).unwrap();
            let mut request = harness.create_request(2, prompt_tokens);
            request.is_admitted = is_admitted;
            harness.store_blocks(0, &request, 0..prompt_tokens / 512, Tier::Ssd);
            let refusal = harness.plan(&request).err();
            assert_eq!(
                refusal, None,
                "{prompt_tokens}, {is_admitted}, {ssd_slowdown}"
            );
        }
    }
}

#[test]
fn stalled_prompt_that_takes_almost_the_target_is_planned_beside_a_short_request() {
    for prompt_tokens in (300_000..330_000).step_by(1000) {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        harness.planner.fleet[1].nominal_link_seconds = 0.0;
        harness.plan_document(1, 100).unwrap();
        let mut request = harness.create_request(2, prompt_tokens);
        request.is_admitted = true;
        assert_eq!(harness.plan(&request).err(), None, "{prompt_tokens}");
    }
}

#[test]
fn simultaneous_readers_of_a_long_document_share_its_computation() {
    for prompt_tokens in (400_000..=1_000_000).step_by(50_000) {
        let mut harness = Harness::new(PolicyName::Kvfleet, 2, 3);
        harness.plan_document(1, prompt_tokens).unwrap();
        for _ in 0..3 {
            harness.advance_time(Duration::from_millis(100));
            let result = harness.plan_document(1, prompt_tokens);
            assert_eq!(
                result.map(|plan| plan.cached_blocks),
                Ok(prompt_tokens / 512)
            );
        }
    }
}

#[test]
fn a_slow_link_admits_no_impossible_deadline_until_it_is_measured_again() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let admitted = (0..202).filter(|&second| {
        report_idle_workers(&mut harness, if second < 200 { 0.016 } else { 1.0 });
        let mut request = harness.create_request(second, 300_000);
        request.deadline_after = Duration::from_secs(10);
        let is_admitted = harness.plan(&request).is_ok();
        harness.execute_task(PlannerTask::Cancel(request.attempt));
        harness.advance_time(Duration::from_secs(1));
        is_admitted
    });
    assert_eq!(Vec::from_iter(admitted), [200, 201]);
}

#[test]
fn cancelled_plans_free_their_link_time() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let predictions = Vec::from_iter((0..10).map(|document| {
        let request = harness.create_request(document, 800_000);
        let plan = harness.plan(&request).unwrap();
        harness.execute_task(PlannerTask::Cancel(request.attempt));
        plan.predicted_first_token_after
    }));
    assert_eq!(predictions, [predictions[0]; 10]);
}

#[test]
fn plans_use_only_workers_that_can_hold_the_prompt() {
    for prompt_tokens in (60_000..1_000_000).step_by(70_000) {
        let mut harness = Harness::new(PolicyName::Kvfleet, 20, 20);
        let large_workers = [7, 31];
        for worker in (0..40).filter(|worker| !large_workers.contains(worker)) {
            harness.update_state(worker, |state| state.max_context_tokens = 55_807);
        }
        harness.plan_document(1, 100).unwrap();
        let plan = harness.plan_document(2, prompt_tokens).unwrap();
        let assignments = plan.prefill.iter().chain([&plan.decode]);
        let workers = assignments.map(|assignment| get_index(assignment.worker));
        assert_eq!(Vec::from_iter(workers), large_workers);
    }
}

/// Offers phases of random overload, with cancellations, slow links and suspended workers.
fn run_random_history(harness: &mut Harness, rng: &mut PlannerRng) {
    for _ in 0..rng.random_range(1..4) {
        let worker = rng.random_range(0..harness.workers.get_count() as WorkerIndex);
        let suspension = rng.random_bool(0.3).then_some(Suspension::Silent);
        harness.update_state(worker, |state| state.suspension = suspension);
        let link_share = if rng.random_bool(0.3) { 0.02 } else { 1.0 };
        let (prompt_tokens, output_tokens) =
            (1000 << rng.random_range(0..=10), rng.random_range(1..2000));
        let (cached_share, interval) = (
            rng.random(),
            Duration::from_millis(rng.random_range(1..100)),
        );
        for _ in 0..300 {
            harness.advance_time(interval);
            report_idle_workers(harness, link_share);
            let mut request = match rng.random_bool(cached_share) {
                true => create_cached_request(harness, 0, prompt_tokens, output_tokens),
                false => harness.create_request(rng.random(), prompt_tokens),
            };
            (request.tenant, request.priority) =
                (TenantId(rng.random_range(0..2)), rng.random_range(0..2));
            if harness.plan(&request).is_ok() {
                harness.execute_task(PlannerTask::Cancel(request.attempt));
            }
        }
        harness.update_state(worker, |state| state.suspension = None);
    }
}

#[test]
fn healed_and_idle_fleet_admits_every_valid_request_after_any_history() {
    for seed in 0..200 {
        let mut rng = PlannerRng::seed_from_u64(seed);
        let mut harness = Harness::new(
            PolicyName::Kvfleet,
            rng.random_range(1..4),
            rng.random_range(1..4),
        );
        run_random_history(&mut harness, &mut rng);
        for _ in 0..20 {
            harness.advance_time(Duration::from_millis(100));
            report_idle_workers(&mut harness, 1.0);
            let prompt_tokens = 1e6_f64.powf(rng.random()) as u32;
            let mut request = harness.create_request(rng.random(), prompt_tokens);
            (request.tenant, request.priority) =
                (TenantId(rng.random_range(0..3)), rng.random_range(0..3));
            (request.limits.max_tokens, request.deadline_after) =
                (16, Duration::from_millis(10_800));
            assert_eq!(harness.plan(&request).err(), None, "seed {seed}");
            harness.execute_task(PlannerTask::Cancel(request.attempt));
        }
    }
}

#[test]
fn a_slow_engine_admits_no_impossible_deadline_until_a_probe_shows_its_recovery() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut report = WorkerReport::default();
    for _ in 0..60 {
        harness.advance_time(Duration::from_secs(1));
        report.counters.busy_time += Duration::from_secs(1);
        report.counters.prefill_charged_tokens += 16_000;
        harness.send_report(0, Duration::ZERO, &report);
    }
    for (slowdown, is_probed, expected) in
        [(10.0, false, false), (8.0, true, false), (1.1, true, true)]
    {
        (report.load.engine_slowdown, report.load.is_engine_probed) = (slowdown, is_probed);
        harness.advance_time(Duration::from_secs(3600));
        harness.send_report(0, Duration::ZERO, &report);
        let mut request = harness.create_request(1, 300_000);
        request.deadline_after = Duration::from_secs(10);
        assert_eq!(
            harness.plan(&request).is_ok(),
            expected,
            "slowdown {slowdown}"
        );
    }
}

#[test]
fn an_estimate_shares_the_computation_of_a_prompt_that_had_the_same_estimate() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 2, 3);
    let estimate = harness.create_request(1, 470_000);
    let mut prompt = harness.create_request(2, 464_000);
    prompt.estimate_chain = Some(estimate.chain.clone());
    harness.plan(&prompt).unwrap();
    harness.advance_time(Duration::from_millis(100));
    assert_eq!(
        harness.plan_document(3, 470_000).err(),
        Some(RefusalReason::PrefillOverload)
    );
    let cached_blocks = harness.plan(&estimate).map(|plan| plan.cached_blocks);
    assert_eq!(cached_blocks, Ok(464_000 / 512));
}

#[test]
fn a_refused_estimate_of_a_cached_text_adds_no_uncached_demand() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let get_offered_seconds =
        |harness: &Harness| harness.planner.get_demand_totals(0).offered[0][0];
    let mut prompt = create_cached_request(&mut harness, 0, 100_000, 4);
    let estimates = [1000, 1001].map(|document| harness.create_request(document, 100_000));
    prompt.estimate_chain = Some(estimates[0].chain.clone());
    (harness.planner.versions.estimates).record_request(harness.now, &prompt);
    let is_overloaded = (1..1000).any(|index| harness.plan_document(index, 100_000).is_err());
    assert!(is_overloaded);
    let [cached_seconds, new_seconds] = estimates.map(|estimate| {
        let initial_seconds = get_offered_seconds(&harness);
        assert!(harness.plan(&estimate).is_err());
        get_offered_seconds(&harness) - initial_seconds
    });
    // Uncached, a text takes 0.625 s.
    assert!(
        cached_seconds < 0.0625 && new_seconds > 0.6,
        "{cached_seconds} s and {new_seconds} s"
    );
}

#[test]
fn a_cached_prompt_replaces_the_prefill_demand_of_its_estimate() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut prompt = create_cached_request(&mut harness, 0, 100_000, 4);
    let mut estimate = harness.create_request(999, 100_000);
    estimate.attempt = prompt.attempt;
    harness.plan(&estimate).unwrap();
    let estimated_seconds = harness.planner.get_demand_totals(0).offered[0][0];
    prompt.attempt.number += 1;
    (prompt.is_admitted, prompt.is_credited) = (true, true);
    prompt.estimate_chain = Some(estimate.chain);
    assert!(harness.plan(&prompt).unwrap().cached_blocks > 190);
    let seconds = harness.planner.get_demand_totals(0).offered[0][0];
    assert!(
        seconds <= estimated_seconds / 10.0,
        "the cached text counts as {seconds} s of prefill"
    );
}

#[test]
fn a_text_counts_once_although_its_estimate_and_its_prompt_are_planned_repeatedly() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = harness.create_request(1, 160_000);
    let prompt = harness.create_request(2, 80_000);
    for (number, expected_seconds) in [(1, 1.0), (2, 1.0), (3, 0.5), (4, 0.5)] {
        request.attempt.number = number;
        (request.is_admitted, request.is_credited) = (number > 1, number > 1);
        if number == 3 {
            request.estimate_chain = Some(request.chain);
            (request.chain, request.prompt_tokens) = (prompt.chain.clone(), prompt.prompt_tokens);
        }
        harness.plan(&request).unwrap();
        harness.execute_task(PlannerTask::Cancel(request.attempt));
        let totals = harness.planner.get_demand_totals(0);
        assert_eq!(totals.offered, totals.admitted);
        assert!(
            (totals.offered[0][0] - expected_seconds).abs() < 0.01,
            "attempt {number}: {totals:?}"
        );
    }
}
