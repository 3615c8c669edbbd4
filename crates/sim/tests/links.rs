//! Goodput on links that are slower than the configuration says.

mod common;

use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_sim::Scenario;

fn create_slow_link_scenario(bytes_per_second: u64) -> Scenario {
    let mut scenario = create_scenario(2, 300, &[]);
    (scenario.has_real_payloads, scenario.workload.load) = (false, 0.05);
    scenario.config.hardware.link_rate.0 = bytes_per_second;
    scenario
}

#[test]
fn plans_follow_a_fall_of_every_link_to_a_quarter() {
    const START_SECOND: usize = 5;
    const ADAPTATION_SECONDS: usize = 10;
    for latency in [Duration::from_micros(200), Duration::from_millis(2)] {
        let fault = format!("{START_SECOND}s:slow-link=25%:workers:30s");
        let mut scenario = create_scenario(8, 35, &[&fault]);
        (scenario.has_real_payloads, scenario.network.latency) = (false, latency);
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert_eq!(report.total.counts.get_failed_count(), 0, "{latency:?}");
        assert!(report.admitted_good_share >= 0.97, "{latency:?}");
        let seconds = &report.by_second[START_SECOND + ADAPTATION_SECONDS..];
        let offered: u64 = seconds.iter().map(|second| second.counts.offered).sum();
        let good: u64 = seconds.iter().map(|second| second.counts.good).sum();
        assert!(
            1000 * good >= 995 * offered,
            "{latency:?}: {good} of {offered}"
        );
    }
}

#[test]
fn no_admitted_request_fails_on_links_of_30_megabytes_per_second() {
    let scenario = create_slow_link_scenario(30_000_000);
    let failed_count = run_scenario(&scenario).total.counts.get_failed_count();
    assert_eq!(failed_count, 0, "admitted requests failed");
}

#[test]
fn links_of_125_megabytes_per_second_move_no_request() {
    let scenario = create_slow_link_scenario(125_000_000);
    let report = run_scenario(&scenario);
    assert_eq!(report.total.counts.get_failed_count(), 0);
    assert_eq!(report.figures["migrations"], 0.0);
}

#[test]
fn a_handoff_fills_a_link_on_which_a_block_takes_longer_than_a_heartbeat() {
    let mut scenario = create_scenario(2, 60, &[]);
    (scenario.has_real_payloads, scenario.workload.load) = (false, 0.0);
    (scenario.workload.burst, scenario.workload.burst_tokens) = (1, 40_000);
    scenario.config.hardware.link_rate.0 = 30_000_000;
    let ttft = run_scenario(&scenario).total.completed_ttft;
    // The 78 blocks take 47.7 s of simulated time on the link.
    assert!(ttft.max.unwrap() < 52.0, "{ttft:?}");
}

#[test]
fn no_handoff_on_links_of_30_megabytes_per_second_outlasts_its_deadline() {
    for seed in 1..=20 {
        let mut scenario = create_slow_link_scenario(30_000_000);
        scenario.workload.seed = seed;
        let failed_count = run_scenario(&scenario).total.counts.get_failed_count();
        assert_eq!(failed_count, 0, "admitted requests failed");
    }
}
