//! Fault seeds whose fleets have zones and do not recover. See `journal/shared-links.md`.

use kvfleet_sim::{check_fault_run, generate_scenario, run_simulation};

fn check_seed(seed: u64) {
    let scenario = generate_scenario(seed);
    let report = run_simulation(&scenario, &|| {}).unwrap();
    check_fault_run(&scenario, &report).unwrap();
}

/// The handoffs of credited requests must not saturate a zone's link.
#[test]
fn six_elastic_workers_in_two_zones_recover_from_faults() {
    check_seed(758);
    // Whether they would depends on the arrivals.
    let mut scenario = generate_scenario(758);
    for seed in 0..6 {
        scenario.workload.seed = seed;
        let report = run_simulation(&scenario, &|| {}).unwrap();
        check_fault_run(&scenario, &report).unwrap();
    }
}

/// A role switch must not take a zone's only decode worker.
#[test]
fn five_workers_in_two_zones_recover_from_a_role_switch() {
    check_seed(110);
}

/// A decode worker's backlog from another zone must not keep its own zone's requests away.
#[test]
fn small_zones_recover_beside_the_backlog_of_a_saturated_link() {
    for seed in [22_001_293, 22_007_127, 22_009_659] {
        check_seed(seed);
    }
}
