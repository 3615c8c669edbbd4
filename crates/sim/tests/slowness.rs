//! Goodput while nodes and the network are slow rather than dead.

mod common;

use std::time::Duration;

use common::{create_scenario, run_scenario};
use kvfleet_bench::{LoadStep, Report};
use kvfleet_sim::Scenario;

/// Runs 8+12 workers for 20 s, and checks the promises.
fn run_faults(faults: &[&str], adjust: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = create_scenario(8, 20, faults);
    scenario.has_real_payloads = false;
    adjust(&mut scenario);
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    report
}

#[test]
fn short_stalls_and_a_long_round_trip_refuse_nothing() {
    let reports = [
        run_faults(&["0s:stalls:schedulers:20s"], |_| {}),
        run_faults(&["0s:stalls:gateways:20s"], |_| {}),
        run_faults(&[], |scenario| {
            scenario.network.latency = Duration::from_millis(16)
        }),
    ];
    for report in reports {
        assert!(report.total.good_share >= 0.999, "{:?}", report.total);
    }
}

#[test]
fn a_pause_of_all_workers_costs_little_more_than_its_length() {
    let single = run_faults(&["10s:pause:workers:400ms"], |_| {});
    assert!(single.recovery.unwrap().stall.max.unwrap() < 0.7);
    let repeated = run_faults(&["2s:stalls=400ms/2s:workers:18s"], |_| {});
    assert_eq!(repeated.total.counts.get_failed_count(), 0);
    assert!(repeated.chunk_gap.max.unwrap() < 0.7);
}

#[test]
fn a_pause_of_all_workers_at_rated_load_refuses_few_of_its_arrivals() {
    let report = run_faults(&["15s:pause:workers:450ms"], |scenario| {
        scenario.workload.load = 1.0
    });
    let counts = report.total.counts;
    // About 27 requests arrive during the pause.
    assert!(counts.completed + 3 >= counts.offered, "{counts:?}");
}

#[test]
fn credit_does_not_admit_an_overload() {
    let report = run_faults(&["0s:stalls:schedulers:20s"], |scenario| {
        scenario.workload.load = 0.5;
        let at = Duration::from_secs(5);
        scenario.workload.load_steps = vec![LoadStep { at, load: 3.0 }];
    });
    assert!(report.total.counts.refused > 0);
    assert!(report.admitted_good_share >= 0.995);
    assert!(report.wasted_prefill_share.unwrap() <= 0.005);
}

/// The follow-ups of a doubled load fill the decode memory before their documents become rare.
#[test]
fn an_overload_of_decode_memory_keeps_the_prefill_workers_busy() {
    let (prefill_workers, scored_seconds) = (16, 12);
    let mut scenario = create_scenario(prefill_workers, scored_seconds, &[]);
    scenario.has_real_payloads = false;
    scenario.workload.short_run = true;
    scenario.workload.load = 1.1;
    let at = Duration::from_secs(40);
    scenario.workload.load_steps = vec![LoadStep { at, load: 2.0 }];
    scenario.workload.warm_up = Some(Duration::from_secs(50));
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let counts = report.total.counts;
    let busy_share = (counts.completed_input_tokens - counts.cached_tokens) as f64
        / scenario.config.hardware.prefill_tokens_per_second
        / (u64::from(prefill_workers) * scored_seconds) as f64;
    assert!(busy_share > 0.8, "{busy_share} of the prefill time is used");
}

/// Every plan arrives after the refusal cutoff.
fn run_on_slow_network(load: f64) -> Report {
    run_faults(&[], |scenario| {
        scenario.workload.load = load;
        scenario.network.latency = Duration::from_millis(25);
    })
}

/// Known issue: credit cannot prefer cached prompts, so the hit ratio falls in overload.
#[test]
#[should_panic(expected = "overload lowers goodput")]
fn overload_costs_no_goodput_where_only_credit_admits() {
    let [rated, overloaded] =
        [1.0, 3.0].map(|load| run_on_slow_network(load).good_requests_per_second);
    assert!(
        overloaded > 0.9 * rated,
        "overload lowers goodput from {rated} to {overloaded}"
    );
}

#[test]
fn overload_keeps_the_workers_busy_where_only_credit_admits() {
    let report = run_on_slow_network(2.0);
    let goodput = report.good_requests_per_second;
    // Busy prefill workers compute 20 of these prompts a second without any hit.
    assert!(goodput > 20.0, "{goodput} requests/s");
    assert_eq!(report.total.counts.get_failed_count(), 0);
}

#[test]
fn dead_schedulers_fail_at_most_half_a_second_of_arrivals() {
    let report = run_faults(&["5s:power-loss:schedulers:15s"], |_| {});
    let failed_count = report.total.counts.get_failed_count();
    assert!(failed_count as f64 <= 0.5 * report.offered_requests_per_second);
}

#[test]
fn an_unreachable_worker_costs_no_more_hits_than_a_dead_one() {
    let measure_hit_ratio = |fault| {
        let report = run_faults(&[fault], |scenario| {
            scenario.workload.short_run = true;
            scenario.workload.warm_up = Some(Duration::from_secs(25));
        });
        report.total.hit_ratio
    };
    let unreachable = measure_hit_ratio("1s:unreachable:decode-0..3:44s");
    let dead = measure_hit_ratio("1s:kill:decode-0..3:44s");
    assert!(unreachable > dead - 0.005, "{unreachable} against {dead}");
}

#[test]
fn each_degradation_delays_the_requests_that_it_touches() {
    let run_kind = |kind: &str| {
        let fault = format!("0s:{kind}:workers:20s");
        let faults = [fault.as_str()];
        run_faults(&faults[..usize::from(!kind.is_empty())], |scenario| {
            scenario.workload.short_run = true;
            scenario.workload.warm_up = Some(Duration::ZERO);
            scenario.workload.load = 0.4;
            scenario.config.hardware.dram_capacity = bytesize::ByteSize::gb(160);
        })
    };
    let is_delayed =
        |degraded: Option<f64>, healthy: Option<f64>| degraded.unwrap() > 1.2 * healthy.unwrap();
    let healthy = run_kind("");
    let healthy_ttft = healthy.total.completed_ttft;
    for kind in ["slow-link=10%", "packet-loss=20%"] {
        let ttft = run_kind(kind).total.completed_ttft;
        assert!(is_delayed(ttft.p99, healthy_ttft.p99), "{kind}");
    }
    // Plans soon recompute the blocks of a slow SSD, which keeps the p99 low. So the fault must delay
    // the requests that still read an SSD, and cost the others hits.
    let slow_disk = run_kind("slow-disk=1%");
    let get_ssd_median = |report: &Report| report.ssd_follow_ups.completed_ttft.p50;
    assert!(is_delayed(
        get_ssd_median(&slow_disk),
        get_ssd_median(&healthy)
    ));
    assert!(is_delayed(
        slow_disk.total.completed_ttft.max,
        healthy_ttft.max
    ));
    assert!(slow_disk.total.hit_ratio < healthy.total.hit_ratio - 0.01);
}
