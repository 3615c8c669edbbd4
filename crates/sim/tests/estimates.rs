//! Requests that are admitted on an estimate of their length, as long texts are.

mod common;

use common::{create_scenario, run_scenario};

#[test]
fn an_idle_cluster_admits_simultaneous_readers_of_one_new_text() {
    for estimate_share in [0.0, 1.0] {
        let mut scenario = create_scenario(2, 5, &[]);
        scenario.estimate_share = estimate_share;
        let workload = &mut scenario.workload;
        (workload.load, workload.burst, workload.burst_tokens) = (0.0, 16, 139_000);
        let refused_count = run_scenario(&scenario).total.counts.refused;
        assert_eq!(
            refused_count, 0,
            "readers were refused with estimate_share {estimate_share}"
        );
    }
}
