//! The simulator's model of domain uplinks and zone links.

mod common;

use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_bench::WorkloadOptions;
use kvfleet_config::{Config, PolicyName};
use kvfleet_sim::{DomainRouting, Scenario, Topology, check_fault_run};

/// Returns 8+12 workers in two zones of two domains, with a policy that ignores their locations.
fn create_zoned_scenario(seconds: u64, faults: &[&str]) -> Scenario {
    let mut scenario = create_scenario(8, seconds, faults);
    scenario.topology.locations.zones = Some(2);
    scenario.topology.locations.domain_size = Some(5);
    scenario.config.policy.name = PolicyName::LeastLoaded;
    scenario.config.model.mean_output_tokens = 10;
    scenario.workload.load = 0.2;
    scenario.has_real_payloads = false;
    scenario
}

#[test]
fn the_history_with_congested_links_does_not_depend_on_the_threads() {
    let run_on_threads = |thread_count| {
        let mut scenario = create_zoned_scenario(2, &["500ms:pause:decode-1:600ms"]);
        scenario.network.latency = Duration::from_millis(4);
        scenario.network.latency_jitter = Duration::from_millis(1);
        scenario.network.report_delay = Duration::from_millis(20);
        (scenario.workload.load, scenario.network.zone_link_share) = (0.8, 0.02);
        scenario.config.model.bytes_per_token = 64;
        scenario.thread_count = thread_count;
        let report = run_scenario(&scenario);
        (
            report.figures["history_digest"],
            report.usage.unwrap().shared_links,
        )
    };
    let expected = run_on_threads(1);
    assert!(
        expected
            .1
            .busiest_zone_link
            .as_ref()
            .unwrap()
            .max_utilization
            > 0.5,
        "{expected:?}"
    );
    assert_eq!(run_on_threads(2), expected);
    assert_eq!(run_on_threads(5), expected);
}

#[test]
fn a_zone_link_carries_at_most_its_share_of_the_link_rates() {
    let measure_zone_link = |zone_link_share, faults: &[&str]| {
        let mut scenario = create_zoned_scenario(20, faults);
        scenario.network.zone_link_share = zone_link_share;
        let report = run_scenario(&scenario);
        let profile = report.plan.hardware.scale_to(&report.plan.model);
        let max_bytes = 20.0 * 20.0 * zone_link_share * profile.link_bytes_per_second.unwrap();
        let links = report.usage.unwrap().shared_links;
        assert!(links.cross_domain_bytes > links.cross_zone_bytes);
        links.cross_zone_bytes.unwrap() as f64 / max_bytes
    };
    let narrow_utilization = measure_zone_link(0.0025, &[]);
    assert!(
        (0.6..1.05).contains(&narrow_utilization),
        "{narrow_utilization}"
    );
    let wide_utilization = measure_zone_link(0.2, &[]);
    assert!(
        (0.02..0.2).contains(&wide_utilization),
        "{wide_utilization}"
    );
    let slowed_utilization = measure_zone_link(0.2, &["0s:slow-uplink=1%:zone-1:20s"]);
    assert!(
        (0.005..0.0105).contains(&slowed_utilization),
        "{slowed_utilization}"
    );
}

#[test]
fn the_fleet_recovers_from_the_loss_and_the_isolation_of_a_domain_and_a_zone() {
    let mut scenario = create_zoned_scenario(
        36,
        &[
            "1s:power-loss:domain-1:3s",
            "5s:partition:domain-2:3s",
            "9s:power-loss:zone-0:4s",
            "15s:partition:zone-1:4s",
        ],
    );
    scenario.config.policy.name = PolicyName::Kvfleet;
    scenario.network.zone_link_share = 0.5;
    // Answers are short, so the faults of one run may interrupt none.
    let mut failure_count = 0.0;
    for _ in 0..3 {
        let report = run_scenario(&scenario);
        check_fault_run(&scenario, &report).unwrap();
        failure_count += report.figures["worker_failures"];
        scenario.workload.seed += 1;
    }
    assert!(failure_count > 0.0);
}

#[test]
fn independent_domains_reuse_their_sessions_blocks_without_their_uplinks() {
    let mut scenario = create_zoned_scenario(20, &[]);
    (scenario.topology.schedulers, scenario.topology.gateways) = (4, 4);
    scenario.config.policy.name = PolicyName::Mooncake;
    scenario.domain_routing = Some(DomainRouting::Hash);
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    assert_eq!(report.cross_domain_bytes_per_prompt_byte, Some(0.0));
    assert!(
        report.total.hit_ratio > 0.95 * report.reference_hit_ratio,
        "{report}"
    );
    assert!(report.total.good_share > 0.97, "{report}");
}

#[test]
fn the_default_policy_keeps_its_blocks_off_narrow_links_and_survives_a_slow_uplink() {
    let mut scenario = create_scenario(16, 12, &["6s:slow-uplink=25%:domain-1:6s"]);
    scenario.topology.locations.zones = Some(2);
    scenario.topology.locations.domain_size = Some(10);
    scenario.has_real_payloads = false;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    assert!(
        report.total.good_share >= 0.99
            && report.total.hit_ratio > 0.95 * report.reference_hit_ratio
            && report.cross_domain_bytes_per_prompt_byte.unwrap() <= 0.25
            && report.cross_zone_bytes_per_prompt_byte.unwrap() <= 0.03,
        "{report}"
    );
}

#[test]
fn a_fleet_with_saturated_zone_links_refuses_the_requests_that_would_be_late() {
    check_admitted_requests(5, 500);
}

/// A known issue: see README.md. Each latency gives another history.
mod a_fleet_whose_zone_links_carry_few_blocks_a_second_refuses_the_requests_that_would_be_late {
    #[test]
    #[should_panic(expected = "admitted requests are late")]
    fn latency_400_microseconds() {
        super::check_admitted_requests(11, 400);
    }

    #[test]
    #[should_panic(expected = "admitted requests are late")]
    fn latency_500_microseconds() {
        super::check_admitted_requests(11, 500);
    }

    #[test]
    #[should_panic(expected = "admitted requests are late")]
    fn latency_600_microseconds() {
        super::check_admitted_requests(11, 600);
    }

    #[test]
    #[should_panic(expected = "admitted requests are late")]
    fn latency_700_microseconds() {
        super::check_admitted_requests(11, 700);
    }

    #[test]
    #[should_panic(expected = "admitted requests are late")]
    fn latency_800_microseconds() {
        super::check_admitted_requests(11, 800);
    }
}

fn check_admitted_requests(seed: u64, latency_micros: u64) {
    let workload = WorkloadOptions {
        workload: clap::ValueEnum::from_str("random", false).unwrap(),
        seed,
        load: 0.9,
        warm_up: Some(Duration::from_secs(40)),
        duration: Some(Duration::from_secs(30)),
        ..WorkloadOptions::default()
    };
    let fleet = workload.get_drawn_fleet().unwrap();
    let [flat_share, zoned_share] = [None, Some(3)].map(|zones| {
        let mut topology = Topology::new(3, 3, fleet.prefill_workers, fleet.decode_workers);
        topology.locations.zones = zones;
        let mut scenario = Scenario::new(Config::default(), workload.clone(), topology);
        scenario.network.latency = Duration::from_micros(latency_micros);
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        let counts = report.total.counts;
        counts.good as f64 / counts.admitted as f64
    });
    assert!(
        flat_share >= 0.97 && zoned_share >= 0.4,
        "good share of admitted requests: {flat_share} on a flat network, {zoned_share} in zones"
    );
    assert!(
        zoned_share >= 0.97,
        "admitted requests are late: {zoned_share} are good"
    );
}
