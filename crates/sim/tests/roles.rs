//! Elastic workers follow the scheduler that has the best view of the fleet.

mod common;

use common::{create_scenario, run_scenario};
use kvfleet_bench::Report;

fn run_elastic_fleet(load: f64, faults: &[&str]) -> Report {
    let mut scenario = create_scenario(8, 80, faults);
    scenario.topology.elastic_workers = 20;
    scenario.has_real_payloads = false;
    scenario.workload.load = load;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    report
}

fn count_refusals(report: &Report, first_second: usize) -> u64 {
    let seconds = report.by_second[first_second..].iter();
    seconds.map(|second| second.counts.refused).sum()
}

#[test]
fn workers_switch_while_the_gateways_are_cut_off_from_the_first_scheduler() {
    let faults = [
        "1s:partition:scheduler-0/gateways:100s",
        "10s:kill:worker-0..6:100s",
    ];
    assert_eq!(count_refusals(&run_elastic_fleet(0.45, &faults), 60), 0);
}

#[test]
fn a_scheduler_that_is_cut_off_from_one_pool_does_not_shrink_the_other() {
    let faults = ["20s:partition:scheduler-0/worker-8..20:100s"];
    assert_eq!(count_refusals(&run_elastic_fleet(0.7, &faults), 25), 0);
}

#[test]
fn a_pool_that_only_standby_schedulers_reach_is_refilled() {
    let faults = ["20s:partition:scheduler-0+gateways/worker-8..20:100s"];
    let report = run_elastic_fleet(0.05, &faults);
    assert_eq!(count_refusals(&report, 40), 0);
    assert_eq!(report.total.counts.get_failed_count(), 0);
}

/// The admitted mix follows each switch, and a controller that follows it in turn never settles.
#[test]
fn a_well_divided_fleet_keeps_its_roles_at_three_times_its_load() {
    let mut scenario = create_scenario(4, 400, &[]);
    scenario.topology.elastic_workers = 10;
    scenario.has_real_payloads = false;
    (scenario.workload.load, scenario.workload.short_run) = (3.0, true);
    scenario.workload.warm_up = Some(std::time::Duration::ZERO);
    let switch_count = run_scenario(&scenario).figures["role_switches"];
    assert!(switch_count <= 2.0, "{switch_count} switches");
}
