//! Sequences that share a prefix in decode memory.

mod common;

use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_bench::WorkloadName;

#[test]
fn parallel_questions_are_served_beyond_the_ceiling_of_unshared_memory() {
    let [shared, unshared] = [true, false].map(|is_shared| {
        let mut scenario = create_scenario(4, 120, &[]);
        scenario.has_real_payloads = false;
        scenario.config.hardware.decode_prefix_sharing = is_shared;
        scenario.workload.workload = WorkloadName::ParallelQuestions;
        scenario.workload.warm_up = Some(Duration::from_secs(60));
        scenario.workload.load = 2.0;
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert!(report.admitted_good_share > 0.995, "{is_shared}");
        report.good_input_tokens_per_second
    });
    assert!(shared > 1.15 * unshared, "{shared} {unshared}");
}

#[test]
fn the_readers_of_a_killed_worker_continue_at_once_on_the_others() {
    let mut scenario = create_scenario(2, 10, &["3s:kill:decode-0:60s"]);
    let workload = &mut scenario.workload;
    (workload.load, workload.burst, workload.burst_output_tokens) = (0.0, 400, Some(400));
    workload.burst_at = Some(Duration::from_secs(1));
    scenario.has_real_payloads = false;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let counts = &report.total.counts;
    // Three workers hold 147 unshared prompts.
    assert!(
        counts.admitted > 200 && counts.completed == counts.admitted,
        "{counts:?}"
    );
    assert!(report.chunk_gap.p99 < Some(2.0), "{:?}", report.chunk_gap);
}
