//! The promises under seeded and scripted faults, and the checker under planted bugs.

mod common;

use std::time::Duration;

use bytesize::ByteSize;
use common::{create_scenario, run_scenario};
use kvfleet_bench::ViolationKind;
use kvfleet_config::PolicyName;
use kvfleet_sim::{PlantedBug, Scenario, add_random_faults, check_fault_run, generate_scenario};

#[test]
fn a_fixed_sample_of_seeds_keeps_every_promise() {
    (0..24).for_each(check_seed);
}

fn check_seed(seed: u64) {
    let scenario = generate_scenario(seed);
    let report = run_scenario(&scenario);
    check_fault_run(&scenario, &report).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
}

#[test]
fn requests_that_are_refused_beside_a_backlog_enlarge_the_prefill_pool() {
    check_seed(32_000_825);
}

#[test]
fn seed_32002865_recovers_from_its_faults() {
    check_seed(32_002_865);
}

/// A known issue: see README.md.
#[test]
#[should_panic(expected = "after healing")]
fn seed_32000719_recovers_from_its_faults() {
    check_seed(32_000_719);
}

/// A known issue: see README.md.
#[test]
#[should_panic(expected = "after healing")]
fn seed_32007819_recovers_from_its_faults() {
    check_seed(32_007_819);
}

/// A known issue: see README.md.
#[test]
#[should_panic(expected = "after healing")]
fn seed_26009573_recovers_from_its_faults() {
    check_seed(26_009_573);
}

#[test]
fn no_request_is_refused_below_its_rate_limit() {
    // Whether two requests meet at the limit depends on the whole history of a run.
    for seed in [26_008_850, 26_010_795, 26_010_301, 32_006_767, 32_009_985] {
        check_seed(seed);
    }
}

/// A known issue: see README.md.
#[test]
#[should_panic(expected = "was refused after only 29 others")]
fn one_of_two_requests_that_are_planned_again_gets_the_rest_of_a_rate_limit() {
    let report = run_scenario(&generate_scenario(62_003_615));
    let violations = report.check.violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn a_rate_limit_holds_on_saturated_zone_links() {
    check_seed(21_004_208);
}

#[test]
fn a_shortfall_after_healing_fails_the_run_under_every_policy() {
    for (policy, completed_percent) in [(PolicyName::Kvfleet, 75), (PolicyName::LeastLoaded, 45)] {
        let mut scenario = create_scenario(2, 24, &["1s:kill:decode-0:1s"]);
        (scenario.config.policy.name, scenario.workload.load) = (policy, 0.2);
        let report = run_scenario(&scenario);
        check_fault_run(&scenario, &report).unwrap();
        let get_error = |scenario: &Scenario, completed_percent: u64, failed_count: u64| {
            let mut report = report.clone();
            let counts = &mut report.recovery.as_mut().unwrap().healed.counts;
            counts.completed = counts.offered * completed_percent / 100;
            counts.refused = counts.offered - counts.completed - failed_count;
            format!("{:#}", check_fault_run(scenario, &report).unwrap_err())
        };
        let error = get_error(&scenario, completed_percent, 0);
        assert!(error.contains("without faults"), "{policy:?}: {error}");
        // This fault outlasts the light-load run, which therefore shows no recovery.
        scenario.faults = vec!["1s:kill:decode-0:60s".parse().unwrap()];
        let error = get_error(&scenario, 95, 1);
        let has_light_load_run = error.contains("with the same faults at load");
        assert_eq!(
            has_light_load_run,
            policy == PolicyName::LeastLoaded,
            "{error}"
        );
    }
}

#[test]
fn the_history_depends_on_the_seed_but_not_on_the_threads() {
    let get_digest = |seed, thread_count| {
        let mut scenario = create_scenario(
            2,
            2,
            &["500ms:pause:decode-1:600ms", "1s:kill:gateway-0:300ms"],
        );
        scenario.config.model.mean_output_tokens = 10;
        scenario.network.latency = Duration::from_millis(2);
        scenario.network.latency_jitter = Duration::from_millis(1);
        scenario.network.report_delay = Duration::from_millis(20);
        (scenario.workload.seed, scenario.thread_count) = (seed, thread_count);
        run_scenario(&scenario).figures["history_digest"]
    };
    let expected = get_digest(1, 1);
    assert_eq!(
        [get_digest(1, 1), get_digest(1, 2), get_digest(1, 5)],
        [expected; 3]
    );
    assert_ne!(get_digest(2, 1), expected);
}

/// Asserts that `scenario` is clean as it is, and has a violation of `kind` with `bug`.
fn assert_detected(mut scenario: Scenario, bug: PlantedBug, kind: ViolationKind) {
    run_scenario(&scenario).require_no_violations().unwrap();
    scenario.planted_bug = Some(bug);
    let violations = run_scenario(&scenario).check.violations;
    assert!(violations.0.contains_key(&kind), "{violations:?}");
}

#[test]
fn the_checker_detects_a_skipped_checksum() {
    let scenario = create_scenario(2, 3, &["1s:corrupt:prefill-0:1s"]);
    assert_detected(
        scenario,
        PlantedBug::SkipChecksum,
        ViolationKind::WrongToken,
    );
}

#[test]
fn the_checker_detects_a_dropped_outcome() {
    let scenario = create_scenario(2, 3, &["2s:kill:decode-0:1s"]);
    assert_detected(
        scenario,
        PlantedBug::DropMigratedOutcome,
        ViolationKind::MissingOutcome,
    );
}

#[test]
fn streams_attach_to_their_workers_when_their_gateway_is_lost() {
    for fault in ["6s:kill:gateway-0:2s", "6s:pause:gateway-0:4s"] {
        let mut scenario = create_scenario(2, 8, &[fault]);
        scenario.has_stream_leases = true;
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        assert!(
            report.figures["attachments"] >= 10.0,
            "{fault}: {:?}",
            report.figures
        );
        assert_eq!(report.figures["migrations"], 0.0, "{fault}");
    }
}

#[test]
fn the_checker_detects_an_attempt_of_a_superseded_gateway() {
    let mut scenario = create_scenario(2, 8, &["6s:partition:gateway-0:4s", "8s:reset:gateway-0"]);
    scenario.has_stream_leases = true;
    assert_detected(
        scenario,
        PlantedBug::GrantEveryClaim,
        ViolationKind::DuplicateOutcome,
    );
}

#[test]
fn the_checker_detects_prefill_for_a_refused_request() {
    let scenario = create_scenario(
        2,
        8,
        &[
            "2s:pause:decode-0+decode-1+decode-2:1s",
            "6s:pause:decode-0+decode-1+decode-2:1s",
        ],
    );
    assert_detected(
        scenario,
        PlantedBug::StartBeforeAdmission,
        ViolationKind::PrefillForRefusedRequest,
    );
}

#[test]
fn the_checker_detects_an_eviction_during_a_read() {
    let faults: Vec<_> = (1..8)
        .map(|index| format!("{}s:pause:decode-{}:1900ms", 2 * index, index % 3))
        .collect();
    let mut scenario = create_scenario(
        2,
        16,
        &faults.iter().map(String::as_str).collect::<Vec<_>>(),
    );
    scenario.config.hardware.dram_capacity = ByteSize::gb(16);
    assert_detected(
        scenario,
        PlantedBug::UnpinBeforeFlush,
        ViolationKind::PinViolation,
    );
}

#[test]
fn the_checker_detects_deleted_blocks_on_the_disk_of_a_worker_that_was_away() {
    let faults = [
        "6s:kill-old-disk:decode-0:3s",
        "7s:delete:gateway-0",
        "8s:kill:scheduler-0:1s",
    ];
    let mut scenario = create_scenario(2, 10, &faults);
    scenario.workload.load_steps = vec![kvfleet_bench::LoadStep {
        at: Duration::from_secs(7),
        load: 0.0,
    }];
    assert_detected(scenario, PlantedBug::SkipErasure, ViolationKind::Leak);
}

#[test]
fn the_checker_detects_writes_and_hits_against_a_cache_policy() {
    let faults = [
        "2s:kill:decode-0:1s",
        "3s:drain:prefill-0:3s",
        "4s:kill:scheduler-0:1s",
    ];
    let mut scenario = create_scenario(2, 8, &faults);
    scenario.has_cache_policies = true;
    run_scenario(&scenario).require_no_violations().unwrap();
    scenario.planted_bug = Some(PlantedBug::DropCachePolicy);
    for (ssd_capacity, expected) in [
        (ByteSize::tb(4), "to its SSD"),
        (ByteSize(0), "max_cached_tokens"),
    ] {
        scenario.config.hardware.ssd_capacity = ssd_capacity;
        let violations = format!("{:?}", run_scenario(&scenario).check.violations);
        assert!(violations.contains(expected), "{violations}");
    }
}

#[test]
fn granted_prefixes_hit_while_small_caches_turn_over_with_and_without_a_wear_budget() {
    for drive_writes_per_day in [None, Some(100.0)] {
        let mut scenario = create_scenario(2, 100, &[]);
        scenario.config.hardware.dram_capacity = ByteSize::gb(48);
        scenario.config.hardware.ssd_capacity = ByteSize::gb(100);
        // A plan computes blocks again if that is faster than their SSD.
        scenario.config.hardware.ssd_read_rate = ByteSize::gb(70);
        scenario.config.hardware.ssd_drive_writes_per_day = drive_writes_per_day;
        (scenario.has_cache_hints, scenario.requires_granted_hits) = (true, true);
        scenario.has_real_payloads = false;
        let violations = run_scenario(&scenario).check.violations;
        assert!(violations.is_empty(), "{violations:?}");
        assert_detected(scenario, PlantedBug::DropLifetime, ViolationKind::Leak);
    }
}

/// One request, whose answer crosses a block boundary, loses a node after each of its frames.
#[test]
fn an_answer_survives_a_kill_at_every_frame_boundary() {
    let create_single_request = |faults: &[&str]| {
        let mut scenario = create_scenario(2, 1, faults);
        scenario.config.worker.stream_interval = Duration::ZERO;
        scenario.config.model.mean_output_tokens = 40;
        scenario.topology.decode_workers = 1;
        (
            scenario.workload.load,
            scenario.workload.burst,
            scenario.workload.burst_tokens,
        ) = (0.0, 1, 1020);
        scenario
    };
    let frame_count = run_scenario(&create_single_request(&[])).figures["frames"] as u64;
    assert!(
        frame_count > 12,
        "the answer has too few tokens to cross a block boundary: {frame_count} frames"
    );
    // The first three frames are the plan and the two reservations, before which a refusal is valid.
    for frame in 1..=frame_count {
        for (fault, may_be_refused) in [
            ("kill:decode-0:50ms", frame <= 3),
            ("kill:gateway-0:2s", false),
            ("pause:gateway-0:2s", false),
        ] {
            let report = run_scenario(&create_single_request(&[&format!("frame-{frame}:{fault}")]));
            report.require_no_violations().unwrap();
            let counts = report.total.counts;
            assert_eq!(report.recovery.unwrap().faults.len(), 1);
            assert!(
                counts.completed == 1 || may_be_refused && counts.refused == 1,
                "frame {frame}, {fault}: {counts:?}"
            );
        }
    }
}

#[test]
fn requests_leave_a_killed_or_paused_worker_within_a_second() {
    let faults = [
        "8s:kill:decode-0:2s",
        "11s:pause:decode-1:2s",
        "14s:kill:prefill-0:1s",
        "16s:pause:prefill-1:1s",
    ];
    let mut scenario = create_scenario(8, 18, &faults);
    scenario.has_real_payloads = false;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    let recovery = report.recovery.unwrap();
    assert!(recovery.affected.counts.offered > 20);
    assert_eq!(
        recovery.affected.counts.completed,
        recovery.affected.counts.offered
    );
    for fault in &recovery.faults[..2] {
        assert!(
            fault.stall.p99.unwrap() < 1.0,
            "{}: {:?}",
            fault.description,
            fault.stall
        );
    }
}

#[test]
fn losing_the_active_scheduler_fails_nothing_and_keeps_the_hit_ratio() {
    let run_with = |faults: &[&str]| {
        let mut scenario = create_scenario(8, 12, faults);
        (scenario.has_real_payloads, scenario.workload.load) = (false, 0.6);
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        report
    };
    let baseline = run_with(&[]);
    for fault in [
        "5s:kill:scheduler-0:3s",
        "5s:pause:scheduler-0:3s",
        "5s:partition-inbound:scheduler-0:3s",
    ] {
        let total = run_with(&[fault]).total;
        assert_eq!(total.counts.get_failed_count(), 0, "{fault}");
        let extra_refusals = total
            .counts
            .refused
            .saturating_sub(baseline.total.counts.refused);
        assert!(
            (extra_refusals as f64) < 0.1 * baseline.offered_requests_per_second,
            "{fault}"
        );
        assert!(total.hit_ratio > 0.98 * baseline.total.hit_ratio, "{fault}");
    }
}

#[test]
fn streams_finish_and_refusals_stay_quick_with_every_scheduler_down() {
    for kind in ["kill", "pause"] {
        let report = run_scenario(&create_scenario(
            2,
            6,
            &[&format!("3s:{kind}:scheduler-0+scheduler-1+scheduler-2:2s")],
        ));
        report.require_no_violations().unwrap();
        assert!(report.total.counts.refused > 10);
        assert_eq!(report.total.counts.get_failed_count(), 0);
    }
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let names = [
        "prefill-0",
        "prefill-1",
        "decode-0",
        "decode-1",
        "decode-2",
        "gateway-0",
        "gateway-1",
    ];
    let faults: Vec<_> = names
        .iter()
        .zip(0..)
        .map(|(name, index)| format!("{}s:drain:{name}:7s", 2 + 8 * index))
        .collect();
    let mut scenario = create_scenario(
        2,
        58,
        &faults.iter().map(String::as_str).collect::<Vec<_>>(),
    );
    scenario.workload.load = 0.3;
    let report = run_scenario(&scenario);
    report.require_no_violations().unwrap();
    assert_eq!(report.total.counts.get_failed_count(), 0);
}

#[test]
fn random_faults_with_restarts_end_in_a_healed_phase() {
    let mut scenario = create_scenario(2, 24, &[]);
    (scenario.workload.load, scenario.restart_share_per_minute) = (0.3, 6.0);
    add_random_faults(&mut scenario).unwrap();
    let report = run_scenario(&scenario);
    check_fault_run(&scenario, &report).unwrap();
    assert!(report.recovery.unwrap().faults.len() >= scenario.faults.len() + 2);
}
