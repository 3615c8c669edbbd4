//! Flex requests use the spare capacity, and other requests do not notice them.

mod common;

use std::num::NonZeroU16;
use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_bench::{LoadStep, Report};
use kvfleet_sim::{FLEX_SEEDS, Scenario, check_fault_run, generate_scenario};

fn create_tenant_scenario(
    prefill_workers: u32,
    seconds: u64,
    load: f64,
    tenants: &[&str],
) -> Scenario {
    let mut scenario = create_scenario(prefill_workers, seconds, &[]);
    scenario.has_real_payloads = false;
    scenario.workload.load = load;
    scenario.workload.warm_up = Some(Duration::from_secs(20));
    scenario.workload.tenants = Vec::from_iter(tenants.iter().map(|text| text.parse().unwrap()));
    // Shortens the queue that is served after the last arrival.
    scenario.config.requests.flex_timeout = Duration::ZERO;
    scenario
}

fn run_checked(scenario: &Scenario) -> Report {
    let report = run_scenario(scenario);
    report.require_no_violations().unwrap();
    report
}

#[test]
fn flex_requests_fill_the_fleet_and_write_no_ssd() {
    let mut scenario = create_tenant_scenario(4, 40, 2.0, &["chat:1", "batch:9:flex"]);
    let mixed = run_checked(&scenario);
    let flex = mixed.flex.as_ref().unwrap();
    assert_eq!(mixed.total.good_share, 1.0);
    assert_eq!(flex.requests.counts.good, flex.requests.counts.admitted);
    assert!(flex.fleet_ceiling_share > 0.9, "{flex:?}");
    assert!(mixed.wasted_prefill_share < Some(0.03));
    assert!(mixed.drive_writes_per_day > Some(0.0));

    scenario.workload.tenants.remove(0);
    assert_eq!(run_checked(&scenario).drive_writes_per_day, Some(0.0));
}

#[test]
fn flex_sequences_yield_decode_memory_when_the_other_load_rises() {
    let mut scenario = create_tenant_scenario(4, 30, 1.0, &["chat:1", "batch:4:flex"]);
    // Flex requests alone can then fill the decode workers.
    scenario.config.hardware.prefill_tokens_per_second *= 4.0;
    scenario.workload.load_steps = vec![LoadStep {
        at: Duration::from_secs(30),
        load: 4.0,
    }];
    let report = run_checked(&scenario);
    assert_eq!(report.total.good_share, 1.0);
    assert!(report.figures["flex_preemptions"] > 10.0);
    assert!(report.wasted_prefill_share < Some(0.03));
}

#[test]
fn tenants_get_tokens_in_proportion_to_their_weights() {
    // The flex requests of the scored time start up to a minute later, so they need a longer one.
    for (tenants, seconds) in [
        (["heavy:1", "light:1"], 80),
        (["heavy:1:flex", "light:1:flex"], 300),
    ] {
        let mut scenario = create_tenant_scenario(8, seconds, 3.0, &tenants);
        scenario.workload.warm_up = Some(Duration::from_secs(50));
        scenario
            .config
            .tenants
            .entry("heavy".into())
            .or_default()
            .weight = NonZeroU16::new(3);
        let report = run_checked(&scenario);
        let [heavy, light] =
            [0, 1].map(|index| report.by_tenant[index].report.counts.good_input_tokens as f64);
        assert!(
            (2.7..3.3).contains(&(heavy / light)),
            "{tenants:?}: {}",
            heavy / light
        );
    }
}

#[test]
fn weights_hold_in_the_first_minute_of_an_overload() {
    let mut scenario = create_tenant_scenario(8, 40, 3.0, &["heavy:1", "light:1"]);
    let tenants = &mut scenario.config.tenants;
    tenants.entry("heavy".into()).or_default().weight = NonZeroU16::new(3);
    let report = run_checked(&scenario);
    let [heavy, light] =
        [0, 1].map(|index| report.by_tenant[index].report.counts.good_input_tokens as f64);
    assert!((2.7..3.3).contains(&(heavy / light)), "{}", heavy / light);
}

#[test]
fn flex_sequences_with_shared_prefixes_exceed_the_throughput_of_unshared_batches() {
    let mut scenario = create_tenant_scenario(4, 10, 2.0, &["chat:1", "batch:9:flex"]);
    scenario.config.hardware.prefill_tokens_per_second *= 2.0;
    let windows = run_checked(&scenario).usage.unwrap().windows;
    let peak_share = (windows.iter().map(|window| window.decode_busy_share)).fold(0.0, f64::max);
    assert!(peak_share > 1.05, "{peak_share}");
}

#[test]
fn an_urgent_priority_overtakes_in_overload() {
    let report = run_checked(&create_tenant_scenario(
        8,
        80,
        2.0,
        &["chat:1", "chat:9:100"],
    ));
    let [urgent, other] = [0, 1].map(|index| report.by_tenant[index].report.completed_ttft.p99);
    assert!(
        urgent.unwrap() < 1.4 && other > Some(1.4),
        "{urgent:?}, {other:?}"
    );
}

#[test]
fn fault_seeds_with_flex_requests_pass() {
    for seed in FLEX_SEEDS.take(4) {
        let scenario = generate_scenario(seed);
        let report = run_scenario(&scenario);
        assert!(report.flex.is_some());
        check_fault_run(&scenario, &report)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
