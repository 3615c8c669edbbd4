//! A tenant's rate limits, across gateways and under faults.

mod common;

use std::num::NonZeroU64;
use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_bench::ViolationKind;
use kvfleet_config::TenantConfig;
use kvfleet_sim::{PlantedBug, Scenario};

/// The demand is about twice each limit.
const LIMITS: [(&str, u64); 4] = [
    ("requests", 500),
    ("uncached_tokens", 8_000_000),
    ("cached_tokens", 12_000_000),
    ("output_tokens", 200_000),
];

fn create_limited_scenario(key: &str, seconds: u64, faults: &[&str]) -> Scenario {
    let mut scenario = create_scenario(4, seconds, faults);
    let mut config = TenantConfig::default();
    [
        config.requests_per_minute,
        config.uncached_tokens_per_minute,
        config.cached_tokens_per_minute,
        config.output_tokens_per_minute,
    ] = LIMITS.map(|(name, limit)| NonZeroU64::new(limit).filter(|_| name == key));
    scenario.config.tenants.insert("default".into(), config);
    scenario.config.worker.stream_interval = Duration::from_millis(100);
    (scenario.workload.load, scenario.workload.warm_up) = (0.6, Some(Duration::ZERO));
    (scenario.topology.gateways, scenario.has_real_payloads) = (3, false);
    scenario.has_stream_leases = true;
    scenario
}

#[test]
fn each_limit_is_reached_and_kept_while_schedulers_and_gateways_restart() {
    let seeds = std::env::var("RATE_LIMIT_SEEDS").map_or(1, |text| text.parse().unwrap());
    let faults = [
        "10s:kill:scheduler-0:20s",
        "50s:kill:gateway-0:1s",
        "110s:kill:gateways:1s",
        "170s:kill:schedulers:1s",
    ];
    for seed in 0..seeds {
        for (key, _) in LIMITS {
            let mut scenario = create_limited_scenario(key, 300, &faults);
            scenario.workload.seed += seed;
            let report = run_scenario(&scenario);
            report.require_no_violations().unwrap();
            let [mean, peak] = ["mean", "peak"]
                .map(|name| report.figures[&format!("{key}_per_minute_{name}_permille")]);
            println!("seed {seed}, {key}: mean {mean}, peak {peak}");
            assert!(mean >= 950.0 && mean.max(peak) <= 1050.0);
        }
    }
}

#[test]
fn the_checker_detects_gateways_that_do_not_share_their_charges() {
    let mut scenario = create_limited_scenario("requests", 45, &[]);
    scenario.planted_bug = Some(PlantedBug::DropRateUpdates);
    let violations = run_scenario(&scenario).check.violations.0;
    assert_eq!(
        Vec::from_iter(violations.into_keys()),
        [ViolationKind::RateLimit]
    );
}
