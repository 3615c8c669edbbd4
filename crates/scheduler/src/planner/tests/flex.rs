//! The order and the shares of flex requests.

use std::num::NonZeroU16;

use kvfleet_protocol::{AttemptUpdate, Precedence};

use super::*;

const PROMPT_TOKENS: u32 = 8000;

fn create_flex_request(harness: &mut Harness, tenant: u64, weight: u16) -> PlanRequest {
    PlanRequest {
        precedence: Precedence::Flex,
        tenant: TenantId(tenant),
        tenant_weight: NonZeroU16::new(weight),
        ..harness.create_request(harness.request_count, PROMPT_TOKENS)
    }
}

#[test]
fn the_deadline_does_not_order_flex_work_on_a_worker() {
    let [first, second] = [60, 3600].map(|seconds| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut request = create_flex_request(&mut harness, 0, 1);
        request.deadline_after = Duration::from_secs(seconds);
        harness.plan(&request).unwrap().prefill[0].due_after
    });
    assert_eq!(first, second);
}

/// Two tenants poll one prefill worker independently for 60 s, as from different gateways. No worker has
/// room for a prompt of the second if `is_second_blocked`. Returns the share of the worker that each gets.
fn measure_shares(weights: [u16; 2], is_second_blocked: bool) -> [f64; 2] {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let step_tokens = (harness.prefill_tokens_per_second / 100.0) as u64;
    let (mut report, mut shares) = (WorkerReport::default(), [0.0; 2]);
    report.load.spare_decode_tokens = 1_000_000;
    for step in 0..6000 {
        harness.advance_time(Duration::from_millis(10));
        let queued_tokens = &mut report.load.flex.prefill_tokens;
        *queued_tokens = queued_tokens.saturating_sub(step_tokens);
        (0..2).for_each(|worker| harness.send_report(worker, Duration::ZERO, &report));
        report.updates.clear();
        for index in [step % 2, 1 - step % 2] {
            let mut request = create_flex_request(&mut harness, index as u64, weights[index]);
            if index == 1 && is_second_blocked {
                request.prompt_tokens = 990_000;
            }
            if harness.plan(&request).is_ok() {
                let attempt = request.attempt;
                report.updates.push(AttemptUpdate::FlexReserved { attempt });
                report.load.flex.prefill_tokens += u64::from(PROMPT_TOKENS);
                shares[index] += f64::from(PROMPT_TOKENS) / (6000 * step_tokens) as f64;
            }
        }
    }
    shares
}

#[test]
fn weights_hold_across_gateways() {
    let [heavy, light] = measure_shares([3, 1], false);
    assert!(heavy + light > 0.99, "{heavy}, {light}");
    assert!((2.7..3.3).contains(&(heavy / light)), "{heavy}, {light}");
}

#[test]
fn a_tenant_gets_the_share_that_another_cannot_use() {
    let [light, heavy] = measure_shares([1, 9], true);
    assert!(light > 0.99 && heavy == 0.0, "{light}, {heavy}");
}

#[test]
fn a_withdrawn_request_is_no_demand() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let sum_demand = |harness: &Harness| -> f64 {
        let totals = harness.planner.deployments[0].policy.get_demand_totals();
        totals.offered.as_flattened().iter().sum()
    };
    let request = harness.create_request(0, PROMPT_TOKENS);
    harness.plan(&request).unwrap();
    assert!(sum_demand(&harness) > 0.0);
    harness.execute_task(PlannerTask::WithdrawDemand(request.attempt.request));
    assert_eq!(sum_demand(&harness), 0.0);
}

#[test]
fn a_refusal_for_memory_names_the_longest_prompt_that_fits_without_flex_sequences() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let request = harness.create_request(99, PROMPT_TOKENS);
    harness.plan(&request).unwrap();
    let [without_flex, with_flex, with_room] = [(300_000, 0), (200_000, 100_000), (1_000_000, 0)]
        .map(|(spare_tokens, flex_tokens)| {
            let mut report = WorkerReport::default();
            report.load.spare_decode_tokens = spare_tokens;
            report.load.flex.running_tokens = flex_tokens;
            // No prefill worker has spare capacity.
            report.load.flex.prefill_tokens = 1_000_000;
            (0..2).for_each(|worker| harness.send_report(worker, Duration::ZERO, &report));
            let mut request = create_flex_request(&mut harness, 0, 1);
            request.prompt_tokens = 200_000;
            let decision = harness.decide_request(&request);
            assert_eq!(decision.result.err(), Some(RefusalReason::NoSpareCapacity));
            decision.explanation.flex_hints.max_prompt_tokens
        });
    assert!(
        matches!(without_flex, Some(80_000..100_000)),
        "{without_flex:?}"
    );
    assert_eq!((with_flex, with_room), (without_flex, None));
}

/// Known issue: only a prompt's own gateway keeps shorter ones back.
#[test]
#[should_panic(expected = "a shorter prompt has taken the memory")]
fn a_long_prompt_keeps_the_memory_that_frees_up_from_shorter_ones() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut report = WorkerReport::default();
    report.load.spare_decode_tokens = 250_000;
    report.load.flex.running_tokens = 3_000_000;
    for _ in 0..1000 {
        harness.advance_time(Duration::from_millis(10));
        (0..2).for_each(|worker| harness.send_report(worker, Duration::ZERO, &report));
        let mut request = create_flex_request(&mut harness, 0, 1);
        request.prompt_tokens = 200_000;
        harness.plan(&request).unwrap_err();
    }
    let request = create_flex_request(&mut harness, 0, 1);
    assert!(
        harness.plan(&request).is_err(),
        "a shorter prompt has taken the memory"
    );
}
