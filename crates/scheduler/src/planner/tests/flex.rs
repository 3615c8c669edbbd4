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
