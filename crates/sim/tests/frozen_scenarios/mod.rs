//! Loads the scenarios of `scenarios.toml`.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::{Args, FromArgMatches};
use kvfleet_bench::WorkloadOptions;
use kvfleet_config::Config;
use kvfleet_sim::{Scenario, Topology};
use serde::Deserialize;

const COMMON_WORKLOAD_FLAGS: &str =
    "--short-run --warm-up 0s --duration 32s --load-steps 12s:0.4 --hot-start 3s --hot-end 12s";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FrozenScenario {
    schedulers: u32,
    gateways: u32,
    prefill_workers: u32,
    decode_workers: u32,
    elastic_workers: u32,
    zones: Option<u32>,
    oversubscription: Option<f64>,
    zone_link_share: Option<f64>,
    workload: String,
    #[serde(with = "kvfleet_model::duration")]
    latency: Duration,
    #[serde(with = "kvfleet_model::duration")]
    latency_jitter: Duration,
    #[serde(with = "kvfleet_model::duration")]
    report_delay: Duration,
    #[serde(with = "kvfleet_model::duration")]
    max_job_delay: Duration,
    straggler_share: f64,
    estimate_share: f64,
    disconnect_share: f64,
    has_cache_policies: bool,
    config: Config,
    faults: Vec<String>,
}

pub fn load_scenario(seed: u64) -> Scenario {
    let mut scenarios: BTreeMap<String, FrozenScenario> =
        toml::from_str(include_str!("scenarios.toml")).unwrap();
    let frozen = scenarios.remove(&seed.to_string()).unwrap();
    let topology = Topology {
        elastic_workers: frozen.elastic_workers,
        ..Topology::new(
            frozen.schedulers,
            frozen.gateways,
            frozen.prefill_workers,
            frozen.decode_workers,
        )
    };
    let command_line = format!(
        "simulate {COMMON_WORKLOAD_FLAGS} --seed {seed} {}",
        frozen.workload
    );
    let matches = WorkloadOptions::augment_args(clap::Command::default())
        .get_matches_from(command_line.split(' '));
    let workload = WorkloadOptions::from_arg_matches(&matches).unwrap();
    let mut scenario = Scenario {
        straggler_share: frozen.straggler_share,
        straggler_speed: 0.7,
        faults: (frozen.faults.iter())
            .map(|text| text.parse().unwrap())
            .collect(),
        has_real_payloads: true,
        max_job_delay: frozen.max_job_delay,
        estimate_share: frozen.estimate_share,
        disconnect_share: frozen.disconnect_share,
        has_cache_policies: frozen.has_cache_policies,
        ..Scenario::new(frozen.config, workload, topology)
    };
    scenario.topology.locations.zones = frozen.zones;
    let network = &mut scenario.network;
    network.oversubscription = frozen.oversubscription.unwrap_or(network.oversubscription);
    network.zone_link_share = frozen.zone_link_share.unwrap_or(network.zone_link_share);
    network.latency = frozen.latency;
    network.latency_jitter = frozen.latency_jitter;
    network.report_delay = frozen.report_delay;
    scenario
}
