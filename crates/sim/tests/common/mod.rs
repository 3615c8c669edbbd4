//! Scenarios that several test files share.

use std::time::Duration;

use kvfleet_bench::{Report, WorkloadOptions};
use kvfleet_config::Config;
use kvfleet_sim::{Scenario, Topology, run_simulation};

pub fn run_scenario(scenario: &Scenario) -> Report {
    run_simulation(scenario, &|| {}).unwrap()
}

/// Returns a cluster with three schedulers and two gateways, at load 0.8 for `seconds`.
pub fn create_scenario(prefill_workers: u32, seconds: u64, faults: &[&str]) -> Scenario {
    let topology = Topology {
        schedulers: 3,
        gateways: 2,
        prefill_workers,
        decode_workers: prefill_workers * 3 / 2,
        elastic_workers: 0,
        locations: Default::default(),
    };
    let workload = WorkloadOptions {
        load: 0.8,
        duration: Some(Duration::from_secs(seconds)),
        ..WorkloadOptions::default()
    };
    let mut config = Config::default();
    config.model.bytes_per_token = 1;
    let mut scenario = Scenario::new(config, workload, topology);
    scenario.faults = faults.iter().map(|text| text.parse().unwrap()).collect();
    scenario.has_real_payloads = true;
    scenario
}
