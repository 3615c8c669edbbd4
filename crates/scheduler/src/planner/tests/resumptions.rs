//! Interrupted answers on a busy prefill pool.

use super::*;

fn create_resumption(harness: &mut Harness, document: u64, prompt_tokens: u32) -> PlanRequest {
    PlanRequest {
        is_admitted: true,
        ..harness.create_request(document, prompt_tokens)
    }
}

/// Returns a harness in which each prefill worker has a short queue.
fn create_busy_harness() -> Harness {
    let mut harness = Harness::new(PolicyName::Kvfleet, 20, 100);
    for document in 0..40 {
        harness.plan_document(document, 10_000).unwrap();
    }
    harness
}

/// Returns the plans of cold resumptions up to the first deferral.
fn exhaust_budget(harness: &mut Harness) -> Vec<(PlanRequest, Arc<Plan>)> {
    Vec::from_iter((1000..).map_while(|document| {
        let request = create_resumption(harness, document, 60_000);
        harness.plan(&request).ok().map(|plan| (request, plan))
    }))
}

#[test]
fn a_deferral_by_the_budget_makes_no_search() {
    let mut harness = create_busy_harness();
    assert!(!exhaust_budget(&mut harness).is_empty());
    let request = create_resumption(&mut harness, 100, 60_000);
    let decision = harness.decide_request(&request);
    assert_eq!(decision.result, Err(RefusalReason::PrefillOverload));
    // Every search computes a budget.
    assert_eq!(decision.explanation.first_token_budget_seconds, 0.0);
    let cached_request = create_resumption(&mut harness, 1000, 60_000);
    assert!(harness.plan(&cached_request).is_ok());
}

#[test]
fn a_resumption_that_cannot_meet_its_deadline_fails_instead_of_a_deferral() {
    let mut harness = create_busy_harness();
    let (mut request, _) = exhaust_budget(&mut harness).remove(0);
    request.chain = harness.create_request(100, 60_000).chain;
    request.deadline_after = Duration::from_millis(10);
    assert_eq!(harness.plan(&request), Err(RefusalReason::DeadlineTooShort));
}

#[test]
fn shared_plans_are_charged_to_the_budget() {
    let mut standby = create_busy_harness();
    for (request, plan) in exhaust_budget(&mut create_busy_harness()) {
        standby.share_plan(&request, &plan);
    }
    standby.request_count = 10_000;
    let request = create_resumption(&mut standby, 100, 60_000);
    assert_eq!(standby.plan(&request), Err(RefusalReason::PrefillOverload));
}

#[test]
fn a_backlog_neither_fills_an_ssds_queue_nor_computes_its_blocks() {
    let mut harness = create_busy_harness();
    exhaust_budget(&mut harness);
    // The prefill workers become idle, so computing would be faster than reading.
    harness.advance_time(Duration::from_millis(1500));
    let results = Vec::from_iter((100..120).map(|document| {
        let request = create_resumption(&mut harness, document, 60 * 512);
        harness.store_blocks(50, &request, 0..60, Tier::Ssd);
        harness.plan(&request).map(|plan| plan.cached_blocks)
    }));
    assert_eq!(results[..3], [Ok(60); 3]);
    assert_eq!(results[3..], [Err(RefusalReason::PrefillOverload); 17]);
}

#[test]
fn a_long_resumption_is_split_in_overload_instead_of_a_deferral() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 20, 100);
    // Long prompts have their share of the admissions, and short ones overload the pool.
    for document in 0..30 {
        harness.plan_document(document, 140_000).unwrap();
    }
    for document in 30..2000 {
        let _ = harness.plan_document(document, 10_000);
    }
    harness.advance_time(Duration::from_millis(300));
    let request = create_resumption(&mut harness, 5000, 230_000);
    assert!(harness.plan(&request).unwrap().prefill.len() > 1);
}

#[test]
fn a_backlog_leaves_dram_for_the_pins_of_new_requests() {
    let mut config = create_config(PolicyName::Kvfleet);
    // A worker's DRAM holds 1.4 million tokens.
    config.hardware.dram_capacity.0 /= 10;
    let mut harness = Harness::with_config(&config, 4, 1);
    let mut token_count = 60_000 * exhaust_budget(&mut harness).len() as u32;
    for document in 0..100 {
        let request = create_resumption(&mut harness, document, 40 * 512);
        harness.store_blocks(document as u32 % 4, &request, 0..40, Tier::Ssd);
        token_count += u32::from(harness.plan(&request).is_ok()) * request.prompt_tokens;
    }
    assert!((700_000..800_000).contains(&token_count), "{token_count}");
}
