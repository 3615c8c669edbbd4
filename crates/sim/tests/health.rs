//! A degraded machine costs no more than a dead one.

mod common;

use common::{create_scenario, run_scenario};

#[test]
fn schedulers_keep_requests_off_a_machine_that_its_peers_cannot_use() {
    const START_SECOND: usize = 5;
    const DETECTION_SECONDS: usize = 2;
    for kind in ["slow-link=2%", "partition-workers", "packet-loss=5%"] {
        let fault = format!("{START_SECOND}s:{kind}:prefill-0..2+decode-0..3:20s");
        let mut scenario = create_scenario(16, 25, &[&fault]);
        scenario.has_real_payloads = false;
        scenario.workload.load = 0.7;
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert_eq!(report.total.counts.get_failed_count(), 0, "{kind}");
        let seconds = &report.by_second[START_SECOND + DETECTION_SECONDS..];
        let offered: u64 = seconds.iter().map(|second| second.counts.offered).sum();
        let good: u64 = seconds.iter().map(|second| second.counts.good).sum();
        assert!(1000 * good >= 995 * offered, "{kind}: {good} of {offered}");
    }
}

#[test]
fn requests_are_refused_while_the_pools_are_cut_off_from_each_other() {
    let mut scenario = create_scenario(4, 45, &["5s:partition-workers:decode:25s"]);
    scenario.has_real_payloads = false;
    scenario.workload.load = 0.3;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    for counts in report.by_second[9..29].iter().map(|second| &second.counts) {
        assert_eq!(counts.refused, counts.offered, "{counts:?}");
    }
    for counts in report.by_second[34..].iter().map(|second| &second.counts) {
        assert_eq!(counts.refused + counts.get_failed_count(), 0, "{counts:?}");
    }
}

/// Known issue: only failed fetches show the cut, so their requests have been admitted.
#[test]
#[should_panic(expected = "admitted requests have failed")]
fn the_first_requests_after_a_cut_between_the_pools_are_refused_or_served() {
    let mut scenario = create_scenario(4, 10, &["5s:partition-workers:decode:120s"]);
    (scenario.has_real_payloads, scenario.workload.load) = (false, 0.3);
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let failed_count = report.total.counts.get_failed_count();
    assert_eq!(failed_count, 0, "admitted requests have failed");
}

#[test]
fn plans_use_the_pairs_that_a_partial_partition_has_left() {
    let racks = [
        "5s:partition-workers:prefill-0..2+decode-0..3:25s",
        "5s:partition-workers:prefill-2..4+decode-3..6:25s",
        "5s:partition-workers:prefill-4..6+decode-6..9:25s",
    ];
    for faults in [&racks[..], &["5s:partition-workers:decode-0..10:25s"]] {
        let mut scenario = create_scenario(8, 45, faults);
        (scenario.has_real_payloads, scenario.workload.load) = (false, 0.3);
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert_eq!(report.total.counts.get_failed_count(), 0, "{faults:?}");
        assert!(report.total.good_share > 0.8, "{:?}", report.total);
        for counts in report.by_second[36..].iter().map(|second| &second.counts) {
            assert_eq!(counts.refused, 0, "{faults:?}");
        }
    }
}
