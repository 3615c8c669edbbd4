//! Expected failures for the README's known issues that need a whole fleet.
//!
//! Each test first checks a run or a period without its trigger, with another message than the expected one.

mod common;

use std::ops::Range;
use std::time::Duration;

use common::create_scenario;
use kvfleet_bench::{LoadStep, Report};
use kvfleet_sim::Scenario;

fn create_load_scenario(
    prefill_workers: u32,
    seconds: u64,
    load: f64,
    faults: &[&str],
) -> Scenario {
    let mut scenario = create_scenario(prefill_workers, seconds, faults);
    (scenario.has_real_payloads, scenario.workload.load) = (false, load);
    scenario.config.worker.stream_interval = Duration::from_millis(100);
    scenario
}

fn create_tenant_scenario(seconds: u64, load: f64, tenants: &[&str]) -> Scenario {
    let mut scenario = create_load_scenario(4, seconds, load, &[]);
    scenario.workload.warm_up = Some(Duration::from_secs(20));
    scenario.workload.tenants = Vec::from_iter(tenants.iter().map(|text| text.parse().unwrap()));
    // Shortens the queue that is served after the last arrival.
    scenario.config.requests.flex_timeout = Duration::ZERO;
    scenario
}

fn run_checked_scenario(scenario: &Scenario) -> Report {
    let report = common::run_scenario(scenario);
    report.require_no_violations().unwrap();
    report
}

/// Returns the share of good requests among the arrivals of `seconds`.
fn compute_good_share(report: &Report, seconds: Range<usize>) -> f64 {
    let counts = report.by_second[seconds].iter().map(|second| second.counts);
    let good_count: u64 = counts.clone().map(|counts| counts.good).sum();
    good_count as f64 / counts.map(|counts| counts.offered).sum::<u64>() as f64
}

/// Known issue: interrupted answers take the prefill that the surviving workers have for new requests.
#[test]
#[should_panic(expected = "are good just after the zone's loss")]
fn new_requests_get_the_capacity_of_the_surviving_zones_at_once() {
    let mut scenario = create_load_scenario(12, 65, 1.0, &["30s:power-loss:zone-1:35s"]);
    (
        scenario.topology.locations.zones,
        scenario.topology.gateways,
    ) = (Some(3), 3);
    let report = run_checked_scenario(&scenario);
    let [first_share, later_share] =
        [30..40, 45..65].map(|seconds| compute_good_share(&report, seconds));
    assert!(later_share > 0.75, "later_share is {later_share}");
    assert!(
        first_share > later_share - 0.05,
        "{first_share} of the arrivals are good just after the zone's loss, and {later_share} later"
    );
}

/// Known issue: the misses come while the old version has few workers. See `journal/rollouts.md`.
#[test]
#[should_panic(expected = "are good near the rollout's end")]
fn an_elastic_rollout_keeps_99_percent_of_the_requests_good() {
    let mut scenario = create_load_scenario(4, 200, 0.9, &[]);
    (
        scenario.topology.elastic_workers,
        scenario.workload.short_run,
    ) = (10, true);
    scenario.workload.warm_up = Some(Duration::ZERO);
    assert!(run_checked_scenario(&scenario).total.good_share >= 0.99);
    scenario.workload.deployments.rollout = "20s:180s".parse().ok();
    let share = compute_good_share(&run_checked_scenario(&scenario), 140..200);
    assert!(
        share >= 0.99,
        "{share} of the arrivals are good near the rollout's end"
    );
}

/// Known issue: fewer short deadlines are met on a fleet that flex requests fill.
#[test]
#[should_panic(expected = "are good beside flex requests")]
fn flex_requests_do_not_affect_requests_with_short_deadlines() {
    // Both runs have the same rate of other requests, but not the same arrivals, so one seed is too noisy.
    let compute_mean_share = |load, tenants: &[&str]| {
        let shares = [1, 2, 3].map(|seed| {
            let mut scenario = create_tenant_scenario(120, load, tenants);
            (scenario.workload.short_deadlines, scenario.workload.seed) = (0.2, seed);
            run_checked_scenario(&scenario).total.good_share
        });
        shares.iter().sum::<f64>() / shares.len() as f64
    };
    let expected_share = compute_mean_share(0.2, &["chat:1"]);
    assert!(expected_share > 0.93, "expected_share is {expected_share}");
    let share = compute_mean_share(2.0, &["chat:1", "batch:9:flex"]);
    assert!(
        share > expected_share - 0.005,
        "{share} of the other requests are good beside flex requests, and {expected_share} without"
    );
}

/// Known issue: DRAM limits the blocks that waiting flex requests may pin. See `journal/flex-tier.md`.
#[test]
#[should_panic(expected = "of a fleet with a tenth of the DRAM")]
fn flex_requests_fill_a_fleet_with_little_dram() {
    let compute_busy_share = |dram_divisor| {
        let mut scenario = create_tenant_scenario(40, 2.0, &["chat:1", "batch:9:flex"]);
        scenario.config.hardware.dram_capacity.0 /= dram_divisor;
        let report = run_checked_scenario(&scenario);
        report.flex.unwrap().fleet_ceiling_share
    };
    assert!(compute_busy_share(1) > 0.88);
    let share = compute_busy_share(10);
    assert!(
        share > 0.88,
        "requests fill {share} of a fleet with a tenth of the DRAM"
    );
}

/// Known issue: follow-ups compute their lost documents again, which overloads the few prefill workers.
#[test]
#[should_panic(expected = "are good after the fault")]
fn two_prefill_workers_recover_from_a_fault_during_an_overload() {
    let compute_later_share = |faults| {
        let mut scenario = create_load_scenario(2, 90, 2.0, faults);
        scenario.workload.load_steps = vec![LoadStep {
            at: Duration::from_secs(40),
            load: 0.6,
        }];
        compute_good_share(&run_checked_scenario(&scenario), 50..90)
    };
    let expected_share = compute_later_share(&[]);
    assert!(expected_share > 0.9, "expected_share is {expected_share}");
    let share = compute_later_share(&["30s:kill-empty-disk:workers:10s"]);
    assert!(
        share > expected_share - 0.05,
        "{share} of the arrivals are good after the fault, and {expected_share} without it"
    );
}

/// Known issue: credit does not cover these pauses at the rated load. The scheduler has no standby, because a
/// simulated one answers in time.
#[test]
#[should_panic(expected = "were refused during the scheduler's pauses")]
fn pauses_of_the_scheduler_at_rated_load_refuse_no_request() {
    let count_refusals = |faults| {
        let mut scenario = create_load_scenario(8, 50, 1.0, faults);
        scenario.topology.schedulers = 1;
        run_checked_scenario(&scenario).total.counts.refused
    };
    assert_eq!(count_refusals(&[]), 0);
    let refused_count = count_refusals(&["30s:stalls=300ms/1s:scheduler-0:20s"]);
    assert!(
        refused_count == 0,
        "{refused_count} requests were refused during the scheduler's pauses"
    );
}
