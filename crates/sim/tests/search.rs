//! The capacity search and fleet sizing.

use std::time::Duration;

use kvfleet_bench::{Report, WorkloadOptions};
use kvfleet_config::Config;
use kvfleet_sim::{Objective, Scenario, Topology, find_capacity, find_fleet, run_simulation};

const OBJECTIVE: Objective = Objective {
    min_good: 0.97,
    min_good_by_length: 0.0,
    max_ttft: None,
};

fn run_scenario(scenario: &Scenario) -> anyhow::Result<Report> {
    run_simulation(scenario, &|| {})
}

fn create_scenario(prefill_workers: u32, rate: Option<f64>) -> Scenario {
    let topology = Topology {
        schedulers: 1,
        gateways: 1,
        prefill_workers,
        decode_workers: prefill_workers,
    };
    let workload = WorkloadOptions {
        rate,
        duration: Some(Duration::from_secs(15)),
        ..WorkloadOptions::default()
    };
    let mut config = Config::default();
    config.worker.stream_interval = Duration::from_millis(100);
    config.model.mean_output_tokens = 100;
    Scenario::new(config, workload, topology)
}

#[test]
fn the_capacity_meets_the_objective_and_a_higher_load_does_not() {
    let mut scenario = create_scenario(3, None);
    let report = find_capacity(&scenario, &OBJECTIVE, &run_scenario).unwrap();
    assert!(OBJECTIVE.is_met(&report));
    scenario.workload.load = 1.3 * report.plan.load.unwrap();
    assert!(!OBJECTIVE.is_met(&run_scenario(&scenario).unwrap()));
}

#[test]
fn the_capacity_search_scales_the_load_steps() {
    let mut scenario = create_scenario(1, None);
    scenario.workload.load = 0.25;
    scenario.workload.load_steps = vec!["5s:4".parse().unwrap()];
    let run_checked = |scenario: &Scenario| {
        let workload = &scenario.workload;
        assert_eq!(workload.load_steps[0].load, 16.0 * workload.load);
        run_scenario(scenario)
    };
    let report = find_capacity(&scenario, &OBJECTIVE, &run_checked).unwrap();
    assert!(report.plan.load.unwrap() < 0.25);
}

#[test]
fn the_fleet_meets_the_objective_and_a_smaller_one_does_not() {
    let mut scenario = create_scenario(1, Some(30.0));
    let report = find_fleet(&scenario, &OBJECTIVE, &run_scenario).unwrap();
    assert!(OBJECTIVE.is_met(&report));
    let fleet = report.plan.fleet;
    (
        scenario.topology.prefill_workers,
        scenario.topology.decode_workers,
    ) = (fleet.prefill_workers - 1, fleet.decode_workers);
    assert!(!OBJECTIVE.is_met(&run_scenario(&scenario).unwrap()));
}

#[test]
fn sizing_needs_an_absolute_rate() {
    let error = find_fleet(&create_scenario(1, None), &OBJECTIVE, &run_scenario).unwrap_err();
    assert!(error.to_string().contains("--rate"), "{error}");
}

#[test]
fn sizing_gives_up_on_an_objective_that_no_fleet_meets() {
    let objective = Objective {
        max_ttft: Some(Duration::from_millis(1)),
        ..OBJECTIVE
    };
    let error = find_fleet(&create_scenario(8, Some(5.0)), &objective, &run_scenario).unwrap_err();
    assert!(
        error.to_string().contains("more workers do not help"),
        "{error}"
    );
}
