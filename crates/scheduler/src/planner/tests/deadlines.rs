//! A request's own deadline, against the step times of the decode workers.

use super::decode_admission::create_cached_request;
use super::*;

/// Returns an uncached request for exactly `output_tokens` within `deadline_seconds`.
fn create_tight_request(
    harness: &mut Harness,
    output_tokens: u32,
    deadline_seconds: u64,
) -> PlanRequest {
    let mut request = harness.create_request(100, 1024);
    (request.limits.max_tokens, request.limits.ignore_eos) = (output_tokens, true);
    request.deadline_after = Duration::from_secs(deadline_seconds);
    request
}

/// Returns a fleet whose decode worker 1 has steps of 12 ms, and `slow_count` later ones of 28 ms.
fn create_mixed_fleet(slow_count: u32) -> Harness {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut config = Config::default();
    config.hardware.decode_step_base = Duration::from_millis(28);
    harness.add_workers(&config, 0, slow_count);
    harness
}

#[test]
fn slow_decode_workers_do_not_decide_a_deadline_that_another_meets() {
    for (slow_count, deadline_seconds) in [(1, 20), (100, 20), (100, 13)] {
        for is_admitted in [false, true] {
            let mut harness = create_mixed_fleet(slow_count);
            harness.report_decode_tokens(1, 10_000);
            let mut request = create_tight_request(&mut harness, 1000, deadline_seconds);
            request.is_admitted = is_admitted;
            harness.store_blocks(2, &request, 0..2, Tier::Dram);
            let worker = harness
                .plan(&request)
                .map(|plan| get_index(plan.decode.worker));
            assert_eq!(
                worker,
                Ok(1),
                "{slow_count}, {deadline_seconds} s, {is_admitted}"
            );
        }
    }
}

#[test]
fn an_idle_slow_worker_gets_no_request_that_only_a_full_one_could_finish() {
    let mut harness = create_mixed_fleet(1);
    harness.report_decode_tokens(1, 4_000_000);
    let mut request = create_cached_request(&mut harness, 0, 100_000, 1000);
    request.deadline_after = Duration::from_secs(20);
    assert_eq!(
        harness.plan(&request).err(),
        Some(RefusalReason::DecodeOverload)
    );
}

#[test]
fn a_deadline_is_checked_against_booked_sequences_that_start_later() {
    for (deadline_seconds, expected) in [(9, Some(RefusalReason::DecodeOverload)), (15, None)] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 2, 1);
        for _ in 0..10 {
            let mut request = harness.create_request(1, 300_000);
            (request.limits.max_tokens, request.limits.ignore_eos) = (600, true);
            harness.plan(&request).unwrap();
        }
        let request = create_tight_request(&mut harness, 500, deadline_seconds);
        assert_eq!(harness.plan(&request).err(), expected);
    }
}

#[test]
fn a_deadline_is_checked_against_the_growth_of_its_own_context() {
    let mut config = Config::default();
    config.hardware.decode_step_nanoseconds_per_token = 20_000.0;
    // The steps take 42 s, or 32 s at the context of the first.
    for (deadline_seconds, expected) in [(38, Some(RefusalReason::DeadlineTooShort)), (44, None)] {
        let mut harness = Harness::with_config(&config, 1, 1);
        let request = create_tight_request(&mut harness, 1000, deadline_seconds);
        assert_eq!(harness.plan(&request).err(), expected);
    }
}
