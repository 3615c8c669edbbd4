//! The length of the outage after workers are lost.

mod common;
mod frozen_scenarios;

use common::{create_scenario, run_scenario};
use frozen_scenarios::load_scenario;
use kvfleet_sim::check_fault_run;

fn check_seed(seed: u64) {
    check_histories(seed, 1);
}

/// Runs the scenario with `variant_count` latencies, 1 us apart. Any change of the nodes' timing
/// gives a scenario another history, so one run cannot show that a rare failure is gone.
fn check_histories(seed: u64, variant_count: u64) {
    for variant in 0..variant_count {
        let mut scenario = load_scenario(seed);
        scenario.network.latency += std::time::Duration::from_micros(variant);
        let result = check_fault_run(&scenario, &run_scenario(&scenario));
        assert!(result.is_ok(), "seed {seed}, variant {variant}: {result:?}");
    }
}

/// One seed for each cause: a pause of the whole fleet, a backlog of stalled streams, an empty pool, a
/// restarted scheduler's estimate of output lengths, a slow link, a queue at the deadline, and
/// (the last three) a prefill pool that cold prompts saturate.
#[test]
fn the_fleet_recovers_from_the_seeds_with_known_causes_of_a_slow_recovery() {
    for seed in [
        700_527, 702_193, 305_533, 306_933, 803_672, 919_519, 919_264, 800_247, 1_000_275,
    ] {
        check_seed(seed);
    }
}

/// A backlog of resumed requests under a baseline (the first three), a switch that waited for such a
/// backlog, and a refill that was not reversed.
#[test]
fn the_fleet_recovers_from_a_backlog_and_from_a_refill() {
    for seed in [5_105_515, 5_105_587, 5_306_748, 5_101_514, 5_101_275] {
        check_seed(seed);
    }
}

#[test]
fn an_overloaded_fleet_recovers_from_a_partition_between_the_pools() {
    check_seed(4_350_043);
}

#[test]
fn a_baseline_recovers_from_a_backlog_with_short_deadlines() {
    for seed in [5_101_154, 6_105_789, 8_860_293] {
        check_seed(seed);
    }
}

#[test]
fn a_fleet_of_three_elastic_workers_recovers_from_overlapping_faults() {
    check_histories(6_107_516, 1);
}

#[test]
fn an_elastic_fleet_replaces_a_lost_pool_in_one_switch_time_and_fails_no_stream() {
    for fault in ["15s:kill:worker-0..4:40s", "15s:kill:worker-4..10:40s"] {
        let mut scenario = create_scenario(4, 50, &[fault]);
        scenario.topology.elastic_workers = 10;
        scenario.has_real_payloads = false;
        scenario.workload.load = 0.05;
        scenario.config.model.mean_output_tokens = 100_000;
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert_eq!(report.total.counts.get_failed_count(), 0, "{fault}");
        let last_refusal_second =
            (report.by_second.iter()).rposition(|second| second.counts.refused > 0);
        assert!(
            matches!(last_refusal_second, Some(24..=27)),
            "{fault}: {last_refusal_second:?}"
        );
    }
}

#[test]
fn default_settings_hide_the_crash_of_a_decode_worker_from_its_streams() {
    let faults: Vec<_> = (0..8)
        .map(|index| format!("{}s:kill:decode-{index}:2s", 15 + 5 * index))
        .collect();
    let mut scenario = create_scenario(8, 55, &Vec::from_iter(faults.iter().map(String::as_str)));
    scenario.has_real_payloads = false;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let recovery = report.recovery.unwrap();
    // A request without a token has no stream to stall, and is held to the first-token target.
    assert!(
        recovery.affected.ttft.max.unwrap() < 2.0,
        "{:?}",
        recovery.affected
    );
    let stall = recovery.stream_stall;
    assert!(stall.p99.unwrap() < 0.25, "{stall:?}");
}

/// Shedding the cached follow-ups too, which need almost no prefill, leaves a third of the requests good.
#[test]
fn a_small_fleet_at_three_times_its_load_serves_its_cached_requests() {
    let mut scenario = create_scenario(2, 60, &[]);
    scenario.has_real_payloads = false;
    scenario.workload.load = 3.0;
    scenario.workload.short_run = true;
    scenario.workload.warm_up = Some(std::time::Duration::from_secs(25));
    let total = run_scenario(&scenario).total;
    assert!(total.good_share > 0.42, "{total:?}");
}

/// Refusing requests for the predicted lengths of those answers would stop admissions for seconds.
#[test]
fn new_requests_are_served_while_resumed_answers_near_their_deadlines() {
    check_seed(5_505_181);
}

#[test]
fn a_small_fixed_fleet_recovers_from_faults_in_overload() {
    check_seed(7_300_926);
}

/// The prefill pool refuses requests until a decode worker with a few long answers has joined it.
#[test]
fn a_small_elastic_fleet_recovers_under_a_baseline() {
    check_seed(7_301_187);
}

/// A partition leaves one prefill worker, so role switches must not wait for running answers.
#[test]
fn an_elastic_fleet_regains_its_prefill_workers_after_a_partition() {
    check_seed(9_505_044);
}

/// Interrupted answers that will time out must not take the prefill time of new requests.
#[test]
fn a_fleet_of_four_fixed_workers_recovers_with_tight_deadlines() {
    check_histories(8_119_152, 13);
}

/// The prefill of interrupted answers must not keep a worker in the prefill pool.
#[test]
fn a_small_fleet_recovers_from_a_refill_with_tight_deadlines() {
    check_histories(9_320_012, 4);
}

/// Known issue: a baseline reserves no DRAM, so its workers abort admitted requests in overload.
#[test]
#[should_panic(expected = "admitted requests failed after healing")]
fn a_baseline_with_small_dram_fails_no_request_after_healing() {
    let report = run_scenario(&kvfleet_sim::generate_scenario(1_000_728));
    report.require_no_violations().unwrap();
    let count = report.recovery.unwrap().healed.counts.get_failed_count();
    assert_eq!(count, 0, "admitted requests failed after healing");
}

/// A paused worker counts a deadline from when it reads the request.
#[test]
fn an_attached_answer_ends_by_its_deadline_after_a_pause_of_its_worker() {
    let report = run_scenario(&kvfleet_sim::generate_scenario(32_000_545));
    report.require_no_violations().unwrap();
}

#[test]
fn an_elastic_fleet_recovers_from_deletions_in_overload() {
    check_histories(8_118_821, 12);
}

/// Interrupted answers must not take the idle time between refusals.
#[test]
fn a_baseline_with_one_prefill_worker_recovers_from_faults_in_overload() {
    check_histories(12_107_892, 8);
}

/// Passes without a fix: see `journal/bugs/seed-15103569-refuses-after-faults.md`.
#[test]
fn seed_15103569_recovers_from_its_faults() {
    check_seed(15_103_569);
}

#[test]
fn clients_retry_through_an_outage_of_the_schedulers() {
    let run_clients = |retries, interval_milliseconds: Option<u64>| {
        let mut scenario = create_scenario(4, 30, &["5s:kill:schedulers:3s"]);
        scenario.workload.load = 0.3;
        scenario.workload.retries = retries;
        scenario.workload.retry_interval =
            interval_milliseconds.map(std::time::Duration::from_millis);
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        report
    };
    let limited = run_clients(2, None);
    assert!(limited.total.counts.refused > 0, "{limited}");
    assert_eq!(limited.attempts.unwrap().max_per_request, 3);
    let [sdk_count, fixed_count] = [None, Some(100)].map(|interval| {
        let report = run_clients(200, interval);
        let (counts, attempts) = (report.total.counts, report.attempts.unwrap());
        assert!(
            counts.good < counts.offered && attempts.first.refused > 0,
            "{report}"
        );
        assert_eq!(
            attempts.first.completed + attempts.retries.completed,
            counts.offered
        );
        let sent_count = report
            .by_second
            .iter()
            .map(|second| second.sent_retries)
            .sum();
        assert_eq!([counts.retries, sent_count], [attempts.retries.sent; 2]);
        assert!(report.recovery.unwrap().faults[0].backlog_seconds > 0.0);
        counts.retries
    });
    assert!(fixed_count > 3 * sdk_count, "{fixed_count} and {sdk_count}");
}

#[test]
fn a_backlog_of_retries_takes_under_3_points_from_new_arrivals() {
    let [expected_share, share] = [0, 40].map(|retries| {
        let mut scenario = create_scenario(8, 50, &["15s:kill:schedulers:10s"]);
        scenario.has_real_payloads = false;
        (scenario.workload.load, scenario.workload.retries) = (1.0, retries);
        run_scenario(&scenario).recovery.unwrap().healed.good_share
    });
    assert!(
        share > expected_share - 0.03,
        "{share}, against {expected_share} without retries"
    );
}

/// Follow-ups compute most of the backlog's prompts, and overload prefill while decode memory is free.
#[test]
fn a_backlog_of_retries_ends_within_1_5_times_what_spare_capacity_allows() {
    let mut scenario = create_scenario(12, 130, &["15s:kill:schedulers:10s"]);
    scenario.has_real_payloads = false;
    scenario.workload.short_run = true;
    scenario.workload.warm_up = Some(std::time::Duration::ZERO);
    (scenario.workload.load, scenario.workload.retries) = (1.0, 40);
    let report = run_scenario(&scenario);
    let offered_rate = report.offered_requests_per_second;
    let min_seconds = 10.0 * offered_rate / (report.ceiling.requests_per_second - offered_rate);
    let seconds = report.recovery.unwrap().faults[0].backlog_seconds;
    assert!(
        seconds > 0.0 && seconds < 1.5 * min_seconds,
        "{seconds} s, {min_seconds} s"
    );
}

#[test]
fn interrupted_answers_resume_before_a_lost_third_of_the_workers_returns() {
    let mut scenario = create_scenario(
        6,
        65,
        &["20s:power-loss:prefill-0+prefill-3+decode-0+decode-3+decode-6:45s"],
    );
    scenario.topology.locations.zones = Some(3);
    (scenario.has_real_payloads, scenario.workload.load) = (false, 1.0);
    let report = run_scenario(&scenario);
    assert_eq!(report.total.counts.get_failed_count(), 0, "{report}");
    let stall = report.recovery.unwrap().stream_stall;
    assert!(stall.max.unwrap() < 35.0, "{stall:?}");
}

#[test]
fn admitted_requests_meet_short_deadlines_at_rated_load() {
    for (natural_lengths, max_missed_share) in [(false, 0.01), (true, 0.1)] {
        let mut scenario = create_scenario(8, 40, &[]);
        scenario.has_real_payloads = false;
        let workload = &mut scenario.workload;
        (
            workload.load,
            workload.short_deadlines,
            workload.natural_lengths,
        ) = (1.0, 0.3, natural_lengths);
        workload.warm_up = Some(std::time::Duration::from_secs(10));
        if natural_lengths {
            scenario.config.model.mean_output_tokens = 100;
        }
        let groups = run_scenario(&scenario).by_deadline;
        let admitted_count: u64 = groups.iter().map(|group| group.admitted).sum();
        let missed_count: u64 = groups.iter().map(|group| group.missed).sum();
        assert!(
            admitted_count > 100
                && (missed_count as f64) < max_missed_share * admitted_count as f64,
            "{groups:?}"
        );
    }
}

/// Known issue: the follow-ups of refused uploads are uncached, and overload prefill for 25 s.
#[test]
#[should_panic(expected = "of the new arrivals are good")]
fn new_arrivals_are_good_10_s_after_an_outage_at_rated_load_with_retries() {
    let mut scenario = create_scenario(12, 50, &["15s:kill:schedulers:10s"]);
    scenario.has_real_payloads = false;
    (scenario.workload.load, scenario.workload.retries) = (1.0, 40);
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let share = report.recovery.unwrap().healed.good_share;
    assert!(share >= 0.97, "{share} of the new arrivals are good");
}

#[test]
fn a_small_elastic_fleet_in_two_zones_recovers_from_its_faults() {
    check_histories(7_200_150, 3);
}
