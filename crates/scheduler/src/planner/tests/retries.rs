//! Retries get spare capacity, a minimum share, and a delay that follows the backlog.

use kvfleet_protocol::Precedence;

use super::*;

/// Offers one prefill worker `first_load` in first attempts of tenant 0 and `retry_load` in retries, for
/// 100 s. Returns the admitted load of each over the second half.
fn measure_admitted_loads(
    first_load: f64,
    retry_load: f64,
    tenant: u64,
    priority: i64,
) -> [f64; 2] {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let (mut balances, mut admitted_loads) = ([0.0; 2], [0.0; 2]);
    for step in 0..2000 {
        harness.advance_time(Duration::from_millis(50));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        for (index, load) in [(1, retry_load), (0, first_load)] {
            balances[index] += load;
            while balances[index] >= 1.0 {
                balances[index] -= 1.0;
                // It computes for one step.
                let mut request = harness.create_request(harness.request_count, 8000);
                if index == 1 {
                    (request.precedence, request.tenant, request.priority) =
                        (Precedence::Retry, TenantId(tenant), priority);
                }
                admitted_loads[index] +=
                    f64::from(harness.plan(&request).is_ok() && step >= 1000) / 1000.0;
            }
        }
    }
    admitted_loads
}

#[test]
fn retries_fill_the_spare_capacity_and_displace_no_first_attempt() {
    let [first_load, retry_load] = measure_admitted_loads(0.8, 2.0, 0, 0);
    assert!(
        first_load > 0.795 && retry_load > 0.18,
        "{first_load}, {retry_load}"
    );
}

/// Offers one prefill worker a load of 0.5 in new prompts, beside a backlog of refused ones that return
/// with `precedence`. Returns how many new ones are refused after the first 10 s.
fn count_displaced_prompts(precedence: Precedence) -> u32 {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut backlog = std::collections::VecDeque::from_iter((0..1000).filter(|&document| {
        let request = harness.create_request(document, 8000);
        harness.plan(&request).is_err()
    }));
    let mut refused_count = 0;
    for step in 0..600 {
        harness.advance_time(Duration::from_millis(50));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        for _ in 0..2 {
            let document = backlog.pop_front().unwrap();
            let mut request = harness.create_request(document, 8000);
            request.precedence = precedence;
            backlog.extend(harness.plan(&request).is_err().then_some(document));
        }
        if step % 2 == 0 {
            let request = harness.create_request(1000 + step, 8000);
            refused_count += u32::from(harness.plan(&request).is_err() && step >= 200);
        }
    }
    refused_count
}

/// Known issue: without the client's header, only the gateway that refused a prompt marks its retry.
#[test]
#[should_panic(expected = "unmarked retries have displaced")]
fn retries_that_their_gateway_does_not_recognize_displace_no_first_attempt() {
    let [marked_count, unmarked_count] =
        [Precedence::Retry, Precedence::FirstAttempt].map(count_displaced_prompts);
    assert!(marked_count <= 10, "{marked_count}");
    assert!(
        unmarked_count <= 10,
        "unmarked retries have displaced {unmarked_count} of 200 first attempts"
    );
}

#[test]
fn retries_keep_a_minimum_share_in_overload() {
    let [first_load, retry_load] = measure_admitted_loads(2.0, 2.0, 0, 0);
    assert!(
        first_load > 0.95 && retry_load > 0.015,
        "{first_load}, {retry_load}"
    );
}

#[test]
fn a_light_tenant_or_a_better_priority_retries_ahead_of_an_overload() {
    for (tenant, priority) in [(1, 0), (0, -1)] {
        let [_, retry_load] = measure_admitted_loads(2.0, 0.2, tenant, priority);
        assert!(retry_load > 0.195, "tenant {tenant}: {retry_load}");
    }
}

#[test]
fn a_light_tenant_retries_ahead_of_the_retries_of_another() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut refused_count = 0;
    for step in 0..1000 {
        harness.advance_time(Duration::from_millis(50));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        for tenant in [0, 0, 0].into_iter().chain((step % 10 == 0).then_some(1)) {
            let mut request = harness.create_request(harness.request_count, 8000);
            (request.precedence, request.tenant) = (Precedence::Retry, TenantId(tenant));
            let is_refused = harness.plan(&request).is_err();
            // The averaged demand needs a few seconds to show the overload.
            refused_count += u32::from(is_refused && tenant == 1 && step >= 100);
        }
    }
    assert_eq!(refused_count, 0);
}

#[test]
fn the_retry_delay_grows_with_the_backlog_and_ends_with_it() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    for _ in 0..2 {
        harness.advance_time(Duration::from_secs(60));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        let delays = Vec::from_iter((0..2000).filter_map(|_| {
            let mut request = harness.create_request(harness.request_count, 8000);
            request.precedence = Precedence::Retry;
            Some(
                harness
                    .decide_request(&request)
                    .explanation
                    .retry_after_seconds,
            )
            .filter(|&seconds| seconds > 0.0)
        }));
        // The first 400 need 20 s of prefill.
        assert!(
            delays[0] <= 1.0 && (15.0..25.0).contains(&delays[400]),
            "{}",
            delays[400]
        );
        assert!(delays.iter().all(|&seconds| seconds <= 59.0));
    }
}

#[test]
fn flex_requests_are_no_demand_and_delay_no_plan() {
    let [alone, with_flex] = [0, 20].map(|flex_count| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut results = Vec::new();
        for index in 0..flex_count {
            let mut request = harness.create_request(100 + index, 50_000);
            request.precedence = Precedence::Flex;
            results.push(
                harness
                    .plan(&request)
                    .map(|plan| plan.service_tier.is_flex()),
            );
        }
        results.dedup();
        let expected = [Ok(true), Err(RefusalReason::NoSpareCapacity)];
        assert_eq!(results, expected[..expected.len().min(flex_count as usize)]);
        let request = harness.create_request(0, 50_000);
        let plan = harness.plan(&request).unwrap();
        (
            plan.predicted_first_token_after,
            harness.planner.get_demand_totals(0),
        )
    });
    assert_eq!(alone, with_flex);
}
