//! The capacity search and fleet sizing.

use std::time::Duration;

use kvfleet_bench::{FleetSize, Report, WorkloadOptions};
use kvfleet_config::Config;
use kvfleet_sim::{
    FaultTrigger, Objective, Scenario, Search, Topology, estimate_busy_workers, run_simulation,
};

const OBJECTIVE: Objective = Objective {
    min_good: 0.97,
    min_good_by_length: 0.0,
    max_ttft: None,
};

fn run_scenario(scenario: &Scenario) -> anyhow::Result<Report> {
    run_simulation(scenario, &|| {})
}

const SEARCH: Search = Search {
    objective: &OBJECTIVE,
    run: &run_scenario,
    core_count: 2,
    thread_count: None,
};

fn is_met(report: &Report) -> bool {
    OBJECTIVE.list_misses(report).is_empty()
}

fn create_scenario(prefill_workers: u32, rate: Option<f64>) -> Scenario {
    let topology = Topology {
        schedulers: 1,
        gateways: 1,
        prefill_workers,
        decode_workers: prefill_workers,
        elastic_workers: 0,
        locations: Default::default(),
    };
    let workload = WorkloadOptions {
        rate,
        warm_up: Some(Duration::from_secs(5)),
        duration: Some(Duration::from_secs(15)),
        ..WorkloadOptions::default()
    };
    let mut config = Config::default();
    config.model.mean_output_tokens = 100;
    Scenario::new(config, workload, topology)
}

#[test]
fn the_capacity_meets_the_objective_and_a_higher_load_does_not() {
    let mut scenario = create_scenario(3, None);
    let report = SEARCH.find_capacity(&scenario).unwrap();
    assert!(is_met(&report));
    scenario.workload.load = 1.3 * report.plan.load.unwrap();
    assert!(!is_met(&run_scenario(&scenario).unwrap()));
}

#[test]
fn the_capacity_search_scales_the_load_steps() {
    let mut scenario = create_scenario(1, None);
    scenario.workload.load = 0.25;
    scenario.workload.load_steps = vec!["10s:4".parse().unwrap()];
    let run = &|scenario: &Scenario| {
        let workload = &scenario.workload;
        assert_eq!(workload.load_steps[0].load, 16.0 * workload.load);
        run_scenario(scenario)
    };
    let report = Search { run, ..SEARCH }.find_capacity(&scenario).unwrap();
    assert!(report.plan.load.unwrap() < 0.25);
}

#[test]
fn the_fleet_meets_the_objective_on_two_seeds_and_each_smaller_one_names_its_miss() {
    let mut scenario = create_scenario(1, Some(30.0));
    let report = SEARCH.find_fleet(&scenario).unwrap();
    let (fleet, trials) = (report.plan.fleet, report.search.unwrap().trials);
    scenario.topology.prefill_workers = fleet.prefill_workers;
    scenario.topology.decode_workers = fleet.decode_workers;
    for seed in [1, 2] {
        scenario.workload.seed = seed;
        assert!(is_met(&run_scenario(&scenario).unwrap()));
    }
    let smaller_fleet = FleetSize {
        prefill_workers: fleet.prefill_workers - 1,
        ..fleet
    };
    let mut failures = trials.iter().filter(|trial| trial.good_share < 0.97);
    assert!(
        failures
            .clone()
            .all(|trial| trial.misses[0].starts_with("--min-good: "))
    );
    assert!(failures.any(
        |trial| trial.fleet.prefill_workers >= smaller_fleet.prefill_workers
            && trial.fleet.decode_workers >= smaller_fleet.decode_workers
    ));
}

/// Returns a report for `scenario` that passes if `is_passing`, from a run of a moment.
fn create_report(scenario: &Scenario, is_passing: bool) -> anyhow::Result<Report> {
    let mut short_scenario = create_scenario(1, Some(1.0));
    short_scenario.workload.seed = scenario.workload.seed;
    let mut report = run_scenario(&short_scenario)?;
    report.plan.fleet.prefill_workers = scenario.topology.prefill_workers;
    report.plan.fleet.decode_workers = scenario.topology.decode_workers;
    report.total.good_share = f64::from(is_passing);
    Ok(report)
}

#[test]
fn a_fleet_that_fails_on_the_second_seed_is_not_the_answer() {
    let run = &|scenario: &Scenario| {
        let Topology {
            prefill_workers,
            decode_workers,
            ..
        } = scenario.topology;
        let min_decode_workers = if scenario.workload.seed == 1 { 2 } else { 4 };
        create_report(
            scenario,
            prefill_workers >= 5 && decode_workers >= min_decode_workers,
        )
    };
    let report = Search { run, ..SEARCH }
        .find_fleet(&create_scenario(1, Some(30.0)))
        .unwrap();
    let fleet = report.plan.fleet;
    assert_eq!((fleet.prefill_workers, fleet.decode_workers), (5, 4));
}

#[test]
fn the_answer_has_the_drives_that_stay_within_their_rating() {
    let run = &|scenario: &Scenario| {
        let mut report = create_report(scenario, true)?;
        let wear = &mut report.usage.as_mut().unwrap().drive_writes_per_day;
        wear.as_mut().unwrap().max = 10.0;
        Ok(report)
    };
    let mut scenario = create_scenario(1, Some(2.0));
    scenario.config.hardware.ssd_count = 2;
    for (budget, expected) in [
        (None, "of 3 needs hardware.ssd_count=7"),
        (Some(10.0), "of 10 needs hardware.ssd_count=2"),
    ] {
        scenario.config.hardware.ssd_drive_writes_per_day = budget;
        let report = Search { run, ..SEARCH }.find_fleet(&scenario).unwrap();
        let answer = report.search.unwrap().answer.unwrap();
        assert!(answer.ends_with(expected), "{answer}");
    }
}

#[test]
fn runs_warm_up_by_default_and_scripted_times_follow_the_warm_up() {
    let mut scenario = create_scenario(1, Some(2.0));
    scenario.workload.warm_up = None;
    scenario.faults = vec!["5s:pause:decode-0".parse().unwrap()];
    let run = &|scenario: &Scenario| {
        assert_eq!(scenario.workload.warm_up, Some(Duration::from_secs(1200)));
        assert_eq!(
            scenario.faults[0].trigger,
            FaultTrigger::Time(Duration::from_secs(1205))
        );
        create_report(scenario, true)
    };
    assert!(is_met(
        &Search { run, ..SEARCH }.find_fleet(&scenario).unwrap()
    ));
}

#[test]
fn a_large_fleet_is_sized_on_a_model_and_confirmed_at_full_size() {
    let run = &|scenario: &Scenario| {
        let min_prefill_workers = scenario.workload.rate.unwrap() / 7.0;
        create_report(
            scenario,
            f64::from(scenario.topology.prefill_workers) >= min_prefill_workers,
        )
    };
    let report = Search { run, ..SEARCH }
        .find_fleet(&create_scenario(1, Some(2800.0)))
        .unwrap();
    assert!(
        (400..420).contains(&report.plan.fleet.prefill_workers),
        "{:?}",
        report.plan.fleet
    );
    let trials = report.search.unwrap().trials;
    let confirmations = trials
        .iter()
        .filter(|trial| trial.fleet == report.plan.fleet);
    assert_eq!(
        confirmations
            .map(|trial| (trial.seed, trial.is_scale_model))
            .collect::<Vec<_>>(),
        [(1, false)]
    );
}

#[test]
fn a_large_fleet_that_passes_near_its_ceiling_needs_no_model() {
    let scenario = create_scenario(1, Some(2800.0));
    let run = &|scenario: &Scenario| create_report(scenario, true);
    let report = Search { run, ..SEARCH }.find_fleet(&scenario).unwrap();
    let [estimate, _] = estimate_busy_workers(&scenario).unwrap();
    let headroom = f64::from(report.plan.fleet.prefill_workers) / estimate;
    assert!((1.0..1.05).contains(&headroom), "{headroom}");
    assert_eq!(report.search.unwrap().trials.len(), 1);
}

#[test]
fn sizing_needs_an_absolute_rate() {
    let error = SEARCH.find_fleet(&create_scenario(1, None)).unwrap_err();
    assert!(error.to_string().contains("--rate"), "{error}");
}

#[test]
fn a_search_without_an_answer_reports_what_it_tried() {
    let objective = &Objective {
        max_ttft: Some(Duration::from_millis(1)),
        ..OBJECTIVE
    };
    let report = Search {
        objective,
        ..SEARCH
    }
    .find_fleet(&create_scenario(8, Some(5.0)))
    .unwrap();
    let search = report.search.unwrap();
    assert_eq!(search.answer, None);
    assert!(
        search
            .trials
            .iter()
            .all(|trial| trial.misses.last().unwrap().starts_with("--max-ttft"))
    );
    assert!(report.plan.fleet.prefill_workers >= 16);
}
