//! Slow engines and links, in a fleet whose only requests need the nominal speed.

mod common;

use std::io::Write;
use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_sim::Scenario;

/// Sends a prompt of 300,000 tokens with a deadline of 8 s every 5 s, so that no request measures a
/// device that is known to be slow. `fault` must last from 1 s to 151 s.
fn run_fault(fault: &str, configure: impl Fn(&mut Scenario)) -> kvfleet_bench::Report {
    let mut trace = tempfile::Builder::new()
        .suffix(".jsonl")
        .tempfile()
        .unwrap();
    for index in 0..40 {
        let (timestamp, ids) = (5000 * index, Vec::from_iter(586 * index..586 * (index + 1)));
        writeln!(trace, r#"{{"timestamp": {timestamp}, "input_length": 300000, "output_length": 4, "hash_ids": {ids:?}}}"#).unwrap();
    }
    let mut scenario = create_scenario(1, 200, &[fault]);
    scenario.has_real_payloads = false;
    scenario.workload.trace = Some(trace.path().into());
    scenario.workload.load = 1.0;
    scenario.config.requests.base_timeout = Duration::from_secs(8);
    configure(&mut scenario);
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    report
}

fn check_recovery(fault: &str, configure: impl Fn(&mut Scenario)) {
    let report = run_fault(fault, configure);
    for (seconds, expected) in [(30..150, (24, 0)), (165..196, (0, 7))] {
        let counts = report.by_second[seconds.clone()]
            .iter()
            .map(|second| second.counts);
        let refused_count: u64 = counts.clone().map(|counts| counts.refused).sum();
        let completed_count: u64 = counts.map(|counts| counts.completed).sum();
        assert_eq!(
            (refused_count, completed_count),
            expected,
            "{fault} in seconds {seconds:?}"
        );
    }
}

#[test]
fn a_slow_engine_causes_refusals_until_it_recovers_and_no_longer() {
    check_recovery("1s:slow-engine=10%:prefill:150s", |_| {});
}

#[test]
fn a_slow_link_causes_refusals_until_it_recovers_and_no_longer() {
    check_recovery("1s:slow-link=1%:prefill:150s", |_| {});
    check_recovery("1s:slow-link=1%:decode:150s", |_| {});
}

#[test]
fn a_slow_uplink_causes_refusals_until_it_recovers_and_no_longer() {
    check_recovery("1s:slow-uplink=1%:domain-1:150s", |scenario| {
        scenario.topology.locations.domain_size = Some(1);
        scenario.network.oversubscription = 1.0;
    });
}

fn assert_no_failures(fault: &str) {
    let failed_count = run_fault(fault, |_| {}).total.counts.get_failed_count();
    assert_eq!(failed_count, 0, "admitted requests have failed");
}

/// Known issue: only a request or a probe measures a device, and only slow devices get probes.
#[test]
#[should_panic(expected = "admitted requests have failed")]
fn the_first_request_on_a_slow_engine_is_refused_or_served() {
    assert_no_failures("1s:slow-engine=10%:prefill:150s");
}

/// Known issue: see the previous test.
#[test]
#[should_panic(expected = "admitted requests have failed")]
fn the_first_request_on_a_slow_link_is_refused_or_served() {
    assert_no_failures("1s:slow-link=1%:prefill:150s");
}
