//! `random` spans its stated ranges, and does not change.

use std::collections::HashMap;

use kvfleet_bench::{RunPlan, ScheduledRequest, Workload, WorkloadName, WorkloadOptions};
use kvfleet_config::Config;
use kvfleet_model::mix;

fn create_workload(seed: u64, load: f64) -> Workload {
    let options = WorkloadOptions {
        workload: WorkloadName::Random,
        seed,
        load,
        ..WorkloadOptions::default()
    };
    let mut config = Config::default();
    options.adjust_config(&mut config);
    Workload::new(&options, &config, options.get_drawn_fleet().unwrap()).unwrap()
}

fn compute_ceiling(workload: Workload) -> f64 {
    let RunPlan {
        hardware, fleet, ..
    } = workload.get_plan().clone();
    workload
        .measure_demand()
        .compute_whole_prompt_ceiling(&hardware, fleet)
        .requests_per_second
}

/// Figures that were reported for a seed are void if this digest changes.
#[test]
fn the_generator_and_the_ceiling_are_frozen() {
    let mut digest = 0;
    let mut add_values = |values: &[u64]| {
        digest = values
            .iter()
            .fold(digest, |digest, value| mix(digest ^ value));
    };
    for seed in 0..12 {
        let workload = create_workload(seed, 0.95);
        let plan = workload.get_plan();
        add_values(&[
            plan.fleet.prefill_workers.into(),
            plan.fleet.decode_workers.into(),
            plan.hardware.link_rate.as_u64() / 1_000_000,
            plan.model.mean_output_tokens.into(),
            plan.scored_time.start.as_secs(),
            plan.scored_time.end.as_secs(),
        ]);
        for arrival in workload.take(2000) {
            add_values(&[
                arrival.at.as_millis() as u64,
                arrival.tenant_index.into(),
                arrival.prompt.get_token_count().into(),
                arrival.prompt.segments[0].content_id,
                arrival.limits.max_tokens.into(),
                arrival.limits.min_tokens.into(),
            ]);
        }
        add_values(&[(compute_ceiling(create_workload(seed, 0.95)) * 100.0) as u64]);
    }
    assert_eq!(digest, 16_309_916_513_198_508_626);
}

#[test]
fn the_load_is_a_share_of_the_ceiling() {
    for seed in 0..12 {
        let workload = create_workload(seed, 1.0);
        let scored_time = workload.get_plan().scored_time.clone();
        let count = workload
            .filter(|arrival| scored_time.contains(&arrival.at))
            .count() as f64;
        let rate = count / (scored_time.end - scored_time.start).as_secs_f64();
        let ceiling = compute_ceiling(create_workload(seed, 1.0));
        assert!(ceiling < 3050.0, "seed {seed}: {ceiling}");
        assert!(
            (rate / ceiling - 1.0).abs() < 0.1,
            "seed {seed}: {rate} against {ceiling}"
        );
    }
}

#[test]
fn every_load_replays_the_same_requests() {
    let list_prompts = |load| {
        let arrivals = create_workload(3, load).take(1000);
        arrivals
            .map(|arrival| (arrival.prompt, arrival.limits))
            .collect::<Vec<_>>()
    };
    assert_eq!(list_prompts(0.7), list_prompts(3.0));
}

#[test]
fn the_seeds_span_the_stated_ranges() {
    let (mut plans, mut arrivals) = (Vec::new(), Vec::new());
    for seed in 0..40 {
        let workload = create_workload(seed, 1.0);
        plans.push(workload.get_plan().clone());
        arrivals.extend(workload.take(3000));
    }
    let assert_range = |mut values: Vec<u64>, outer: [u64; 2], inner: [u64; 2]| {
        values.sort_unstable();
        let (min, max) = (values[0], values[values.len() - 1]);
        assert!(
            outer[0] <= min && min <= inner[0] && inner[1] <= max && max <= outer[1],
            "{min} to {max}"
        );
    };
    let list_plans = |get: fn(&RunPlan) -> u64| plans.iter().map(get).collect();
    let list_arrivals =
        |get: fn(&ScheduledRequest) -> u32| arrivals.iter().map(get).map(u64::from).collect();
    assert_range(
        list_plans(|plan| plan.fleet.get_worker_count().into()),
        [5, 200],
        [6, 120],
    );
    assert_range(
        list_plans(|plan| plan.tenants.len() as u64),
        [1, 100],
        [1, 50],
    );
    assert_range(
        list_plans(|plan| plan.hardware.link_rate.as_u64() >> 30),
        [11, 187],
        [15, 150],
    );
    assert_range(
        list_arrivals(|arrival| arrival.prompt.get_token_count()),
        [100, 1_000_000],
        [100, 990_000],
    );
    assert_range(
        list_arrivals(|arrival| arrival.limits.max_tokens),
        [1, 32_768],
        [1, 10_000],
    );
}

#[test]
fn reusable_tokens_are_the_blocks_that_the_tenant_sent_before() {
    for seed in 0..12 {
        let mut sent_blocks = HashMap::new();
        for arrival in create_workload(seed, 1.0).take(1000) {
            let prompt = arrival
                .prompt
                .build_synthetic_prompt(Default::default(), 512);
            let keys = prompt
                .block_seeds
                .iter()
                .map(|&block| (arrival.tenant_index, block));
            let hit_count = keys
                .filter(|&key| sent_blocks.insert(key, ()).is_some())
                .count();
            let expected = (hit_count as u32 * 512).min(arrival.prompt.get_token_count() - 1);
            assert_eq!(
                arrival.reusable_tokens, expected,
                "seed {seed}: {arrival:?}"
            );
        }
    }
}
