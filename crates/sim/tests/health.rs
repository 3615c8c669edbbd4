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
