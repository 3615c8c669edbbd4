use kvfleet_protocol::{AttemptUpdate, EngineCapabilities};
use rand::{Rng, SeedableRng};

use super::*;
use crate::planner::PlannerRng;

#[test]
fn idle_fleet_refuses_no_prompt_length() {
    for name in [
        PolicyName::Kvfleet,
        PolicyName::Mooncake,
        PolicyName::LocalCache,
    ] {
        for (prefill_count, decode_count) in [(1, 1), (2, 3), (8, 12)] {
            for prompt_tokens in (1..1_048_000).step_by(7919) {
                let result =
                    Harness::new(name, prefill_count, decode_count).plan_document(1, prompt_tokens);
                assert!(
                    result.is_ok(),
                    "{name:?}, {prefill_count} prefill workers, {prompt_tokens} tokens: {result:?}"
                );
            }
        }
    }
}

#[test]
fn deadline_is_too_short_only_for_tokens_that_are_certain() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = harness.create_request(1, 1000);
    request.deadline_after = Duration::from_secs(1);
    assert!(harness.plan(&request).is_ok());
    request.limits.min_tokens = 100;
    assert_eq!(harness.plan(&request), Err(RefusalReason::DeadlineTooShort));
}

#[test]
fn idle_fleet_admits_every_deadline_that_it_can_meet() {
    // Prefill, on both workers for the long prompt, its transfer, and a step for each token.
    for (prompt_tokens, max_tokens, needed_milliseconds) in
        [(600, 1, 17), (600, 100, 1206), (160_000, 1, 610)]
    {
        let plan_with_deadline = |milliseconds| {
            let mut harness = Harness::new(PolicyName::Kvfleet, 2, 3);
            let mut request = harness.create_request(1, prompt_tokens);
            (request.limits.max_tokens, request.limits.min_tokens) = (max_tokens, max_tokens);
            request.deadline_after = Duration::from_millis(milliseconds);
            harness.plan(&request).err()
        };
        for spare_milliseconds in 0..120 {
            let deadline = needed_milliseconds + spare_milliseconds;
            assert_eq!(plan_with_deadline(deadline), None, "{deadline} ms");
        }
        let refusals: Vec<_> = (1..needed_milliseconds)
            .filter_map(plan_with_deadline)
            .collect();
        assert!(refusals.len() as u64 >= needed_milliseconds * 9 / 10 - 1);
        assert!(
            refusals
                .iter()
                .all(|&reason| reason == RefusalReason::DeadlineTooShort)
        );
    }
}

#[test]
fn full_fleet_defers_a_stalled_request_and_places_a_credited_one() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let refusal = (0..10).find_map(|document| harness.plan_document(document, 80_000).err());
    assert_eq!(refusal, Some(RefusalReason::PrefillOverload));
    harness.report_decode_tokens(1, 3_990_000);
    assert_eq!(
        harness.plan_document(20, 10_000),
        Err(RefusalReason::DecodeOverload)
    );
    let request = PlanRequest {
        is_admitted: true,
        ..harness.create_request(21, 80_000)
    };
    assert_eq!(harness.plan(&request), Err(RefusalReason::PrefillOverload));
    let request = PlanRequest {
        is_credited: true,
        ..request
    };
    assert!(harness.plan(&request).is_ok());
}

#[test]
fn stalled_requests_leave_prefill_time_to_new_ones() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 20, 100);
    // Of new and of stalled requests, in each 2.5 s.
    let mut admitted_counts = [[0.0; 2]; 6];
    for tick in 0..15_000_u32 {
        harness.advance_time(Duration::from_millis(1));
        harness.send_report(20 + tick % 100, Duration::ZERO, &WorkerReport::default());
        // Stalled requests retry nine times as often as new ones arrive.
        let is_resumed = tick % 10 > 0;
        let request = PlanRequest {
            is_admitted: is_resumed,
            ..harness.create_request(tick.into(), 60_000)
        };
        let is_admitted = harness.plan(&request).is_ok();
        admitted_counts[tick as usize / 2500][usize::from(is_resumed)] += f64::from(is_admitted);
    }
    let new_shares = admitted_counts.map(|[new, stalled]| new / (new + stalled));
    assert!(
        (0.25..0.45).contains(&new_shares[1]) && (0.92..0.98).contains(&new_shares[4]),
        "{admitted_counts:?}"
    );
}

/// Returns a report of `count` sequences of `tenant` that have run for `step_count` steps.
pub(super) fn create_batch_report(
    tenant: u64,
    count: u32,
    prompt_tokens: u32,
    max_tokens: u32,
    step_count: u64,
) -> WorkerReport {
    let limits = OutputLimits {
        max_tokens,
        min_tokens: 0,
        ignore_eos: true,
    };
    let mut report = WorkerReport::default();
    report.counters.decode_steps = step_count;
    // Without busy time, the worker would seem infinitely fast.
    report.counters.busy_time = Duration::from_millis(12 * step_count);
    for number in 0..count {
        let attempt = AttemptId {
            request: RequestId(u64::MAX),
            number,
        };
        report.updates.extend([
            AttemptUpdate::Reserved {
                tenant: TenantId(tenant),
                attempt,
                prompt_tokens,
                limits,
            },
            AttemptUpdate::DecodeStarted {
                attempt,
                at_step: 0,
            },
        ]);
    }
    report
}

#[test]
fn very_long_answers_block_memory_only_as_they_grow_and_then_yield() {
    let plan_after_steps = |step_count, tenant| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        harness.send_report(
            1,
            Duration::ZERO,
            &create_batch_report(7, 5, 20, 995_000, step_count),
        );
        let request = PlanRequest {
            tenant: TenantId(tenant),
            ..harness.create_request(1, 200_000)
        };
        harness.plan(&request).map(|plan| plan.preempted_tenant)
    };
    assert_eq!(plan_after_steps(100, 0), Ok(None));
    assert_eq!(plan_after_steps(790_000, 0), Ok(Some(TenantId(7))));
    assert_eq!(
        plan_after_steps(790_000, 7),
        Err(RefusalReason::OverFairShare)
    );
}

/// Returns one prefill worker and one decode worker, which has `engine` and has sent `report`.
fn create_decode_harness(engine: EngineCapabilities, report: &WorkerReport) -> Harness {
    let (mut harness, config) = (Harness::new(PolicyName::Kvfleet, 1, 0), Config::default());
    let mut profile = config.hardware.scale_to(&config.model);
    profile.engine = engine;
    harness.add_worker(Role::Decode, &profile);
    harness.send_report(1, Duration::ZERO, report);
    harness
}

#[test]
fn full_memory_is_an_overload_without_preemption_or_another_tenant() {
    let report = create_batch_report(7, 5, 20, 995_000, 790_000);
    for (engine, tenant, is_admitted) in [
        (EngineCapabilities::default(), 0, false),
        (EngineCapabilities::SIMULATED, 7, true),
    ] {
        let mut harness = create_decode_harness(engine, &report);
        let request = PlanRequest {
            tenant: TenantId(tenant),
            is_admitted,
            ..harness.create_request(1, 200_000)
        };
        assert_eq!(harness.plan(&request), Err(RefusalReason::DecodeOverload));
    }
}

#[test]
fn sequence_is_admitted_only_if_a_slot_of_the_batch_frees_in_time() {
    let engine = EngineCapabilities {
        max_sequences: Some(8),
        ..Default::default()
    };
    for (running_count, max_tokens, expected_count) in [(8, 1000, 0), (5, 1000, 3), (8, 10, 8)] {
        let report = create_batch_report(0, running_count, 20, max_tokens, 0);
        let mut harness = create_decode_harness(engine, &report);
        let admitted = (0..20).filter(|&document| {
            let mut request = harness.create_request(document, 100);
            request.limits.min_tokens = 1000;
            harness.plan(&request).is_ok()
        });
        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn sequence_is_refused_if_the_batch_would_outgrow_the_memory_during_its_answer() {
    let is_admitted = |max_tokens| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        harness.send_report(
            1,
            Duration::ZERO,
            &create_batch_report(0, 1000, 100, 5000, 0),
        );
        let mut request = harness.create_request(1, 1000);
        (request.limits.max_tokens, request.limits.ignore_eos) = (max_tokens, true);
        request.deadline_after = Duration::from_secs(1000);
        harness.plan(&request).is_ok()
    };
    assert!(is_admitted(1000));
    assert!(!is_admitted(5000));
}

#[test]
fn burst_that_fits_the_target_is_served_whole() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 40, 60);
    // 1.5 s of the pool's time.
    for document in 0..160 {
        assert!(
            harness.plan_document(document, 60_000).is_ok(),
            "{document}"
        );
    }
}

#[test]
fn forecast_counts_on_sequences_that_end_in_time() {
    let is_admitted = |max_tokens| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let report = create_batch_report(0, 39, 100_000, max_tokens, 0);
        harness.send_report(1, Duration::ZERO, &report);
        harness.plan_document(1, 150_000).is_ok()
    };
    assert!(is_admitted(30));
    assert!(!is_admitted(300));
}

/// One kind of request in `measure_admitted_shares`.
#[derive(Clone, Copy)]
struct Stream {
    tenant: u64,
    priority: i64,
    prompt_tokens: u32,
    /// As a share of the prefill capacity.
    load: f64,
}

/// Offers cold prompts to 100 prefill workers for 30 s, and returns each stream's admitted share in
/// the last 20 s. Answers are one token long, so decode is not the bottleneck.
fn measure_admitted_shares<const N: usize>(streams: [Stream; N]) -> [f64; N] {
    measure_shares_at_schedulers(1, streams)
}

/// The same, with each request planned by a random one of the schedulers, and shared with the others.
fn measure_shares_at_schedulers<const N: usize>(
    scheduler_count: usize,
    streams: [Stream; N],
) -> [f64; N] {
    const TICK_SECONDS: f64 = 0.0005;
    let mut harnesses =
        Vec::from_iter((0..scheduler_count).map(|_| Harness::new(PolicyName::Kvfleet, 100, 100)));
    let mut scheduler_rng = PlannerRng::seed_from_u64(2);
    let mut rng = PlannerRng::seed_from_u64(1);
    let mut counts = [(0.0, 0.0); N];
    for tick in 0..60_000 {
        for harness in &mut harnesses {
            harness.advance_time(Duration::from_secs_f64(TICK_SECONDS));
            harness.send_report(100 + tick % 100, Duration::ZERO, &WorkerReport::default());
        }
        for (stream, (offered, admitted)) in streams.iter().zip(&mut counts) {
            if !rng.random_bool(
                stream.load * 100.0 * 160_000.0 / f64::from(stream.prompt_tokens) * TICK_SECONDS,
            ) {
                continue;
            }
            let mut request = harnesses[0].create_request(rng.random(), stream.prompt_tokens);
            (request.tenant, request.priority, request.limits.max_tokens) =
                (TenantId(stream.tenant), stream.priority, 1);
            let author = scheduler_rng.random_range(0..scheduler_count);
            let result = harnesses[author].plan(&request);
            if let Ok(plan) = &result {
                for index in (0..scheduler_count).filter(|&index| index != author) {
                    harnesses[index].share_plan(&request, plan);
                }
            }
            if tick >= 20_000 {
                *offered += 1.0;
                *admitted += f64::from(result.is_ok());
            }
        }
    }
    counts.map(|(offered, admitted)| admitted / offered)
}

const STREAM: Stream = Stream {
    tenant: 0,
    priority: 0,
    prompt_tokens: 60_000,
    load: 1.0,
};

#[test]
fn nothing_is_shed_below_capacity() {
    assert_eq!(
        measure_admitted_shares([Stream {
            load: 0.92,
            ..STREAM
        }]),
        [1.0]
    );
}

#[test]
fn schedulers_that_divide_the_requests_shed_like_one() {
    let [light, heavy] = [(0, 0.3), (1, 1.2)].map(|(tenant, load)| Stream {
        tenant,
        load,
        ..STREAM
    });
    let shares = measure_shares_at_schedulers(3, [light, heavy]);
    assert!(shares[0] > 0.99, "{shares:?}");
    assert_close(0.3 * shares[0] + 1.2 * shares[1], 1.0, 0.04);
    let below_capacity = Stream {
        load: 0.92,
        ..STREAM
    };
    assert_eq!(measure_shares_at_schedulers(3, [below_capacity]), [1.0]);
}

#[test]
fn long_prompts_keep_a_share_and_the_pool_is_full() {
    let [short, long] = measure_admitted_shares([
        Stream {
            prompt_tokens: 20_000,
            ..STREAM
        },
        Stream {
            prompt_tokens: 200_000,
            ..STREAM
        },
    ]);
    let overall = (10.0 * short + long) / 11.0;
    assert!(long > overall / 2.0, "{long} against {overall}");
    assert_close(short + long, 1.0, 0.04);
}

#[test]
fn tenants_get_max_min_fair_shares_whatever_their_priority() {
    let [small, large, largest] = measure_admitted_shares([
        Stream {
            load: 0.2,
            ..STREAM
        },
        Stream {
            tenant: 1,
            ..STREAM
        },
        Stream {
            tenant: 2,
            priority: -5,
            load: 4.0,
            ..STREAM
        },
    ]);
    assert_eq!(small, 1.0);
    assert_close(large, 0.4, 0.04);
    assert_close(largest, 0.1, 0.01);
}

#[test]
fn a_tenant_with_very_long_prompts_leaves_room_for_a_small_one() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 2, 3);
    let (mut long_count, mut refused_count) = (0, 0);
    for tick in 0..3000 {
        harness.advance_time(Duration::from_millis(10));
        harness.send_report(2 + tick % 3, Duration::ZERO, &WorkerReport::default());
        let streams = [(0, 1_000_000, 100), (0, 10_000, 3), (1, 2_000, 10)];
        for (index, (tenant, prompt_tokens, interval)) in (0..).zip(streams) {
            if tick % interval == 0 {
                let mut request = harness.create_request(3 * tick as u64 + index, prompt_tokens);
                (request.tenant, request.limits.max_tokens) = (TenantId(tenant), 1);
                let is_admitted = harness.plan(&request).is_ok();
                long_count += u32::from(index == 0 && is_admitted);
                refused_count += u32::from(tenant == 1 && !is_admitted);
            }
        }
    }
    assert!(long_count > 0);
    assert!(refused_count <= 3, "{refused_count} of 300 were refused");
}

#[test]
fn lower_priority_value_is_admitted_first_within_a_tenant() {
    let [first, second] = measure_admitted_shares([
        Stream {
            priority: -1,
            load: 0.5,
            ..STREAM
        },
        STREAM,
    ]);
    assert!(first > 0.995, "{first}");
    assert_close(second, 0.5, 0.04);
}

#[test]
fn sequences_that_a_new_scheduler_finds_running_do_not_lengthen_its_predictions() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let limits = OutputLimits {
        max_tokens: 100_000,
        min_tokens: 0,
        ignore_eos: false,
    };
    let mut report = create_batch_report(7, 60, 1000, 0, 400);
    let config = Config::default();
    report.profile = Some(config.hardware.scale_to(&config.model));
    for update in &mut report.updates {
        if let AttemptUpdate::Reserved {
            limits: sequence_limits,
            ..
        } = update
        {
            *sequence_limits = limits;
        }
    }
    harness.send_report(1, Duration::ZERO, &report);
    let mean_tokens = harness
        .planner
        .fleet
        .get_view(0)
        .output_lengths
        .predict_mean_tokens(limits);
    assert!(mean_tokens < 510.0, "{mean_tokens}");
}

#[test]
fn cheap_requests_do_not_yield_to_a_length_that_lacks_its_share() {
    let [short, long] = measure_admitted_shares([
        Stream {
            prompt_tokens: 2000,
            load: 0.1,
            ..STREAM
        },
        Stream {
            prompt_tokens: 200_000,
            load: 2.0,
            ..STREAM
        },
    ]);
    assert!(short > 0.99 && long > 0.4, "{short} and {long}");
}

#[test]
fn requests_that_would_be_refused_use_the_spare_time_of_a_queued_prompt() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 2);
    // It takes 5 s of its budget of 7.6 s, and each later prompt takes 0.5 s.
    harness.plan_document(0, 800_000).unwrap();
    let admitted = (1..9).filter(|&document| {
        harness.advance_time(Duration::from_millis(500));
        harness.plan_document(document, 80_000).is_ok()
    });
    assert_eq!(Vec::from_iter(admitted), [1, 2, 3, 4]);
}

#[test]
fn extended_budget_joins_long_queues_only_while_no_other_request_is_refused() {
    let is_admitted_after_burst = |burst_count| {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 4);
        // These give the length its share.
        for document in 0..2 {
            harness.plan_document(document, 800_000).unwrap();
            harness.advance_time(Duration::from_secs(100));
        }
        for document in 0..burst_count {
            assert_eq!(
                harness.plan_document(10 + document, 80_000).is_ok(),
                document < 3
            );
        }
        harness.plan_document(2, 800_000).is_ok()
    };
    assert!(is_admitted_after_burst(3));
    assert!(!is_admitted_after_burst(4));
}

#[test]
fn interrupted_answer_near_its_deadline_goes_before_a_new_request() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    for document in 0..20 {
        harness.advance_time(Duration::from_secs(1));
        harness.send_report(1, Duration::ZERO, &WorkerReport::default());
        harness.plan_document(100 + document, 40_000).unwrap();
        let mut request = harness.create_request(document, 60_000);
        (request.is_admitted, request.deadline_after) = (true, Duration::from_secs(2));
        assert!(
            harness.plan(&request).is_ok(),
            "the interrupted answer was deferred"
        );
    }
}
