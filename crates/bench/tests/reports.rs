//! The recorder's figures, and the checker on planted violations.

use std::time::Duration;

use kvfleet_bench::{
    Comparison, Fault, FleetObservations, FleetSize, FleetState, HistoryWriter, LoadJob,
    MissedTarget, Outcome, Recorder, Report, ReportOptions, RequestRecord, RunPlan, RunSummary,
    ScheduledRequest, Shard, UsageMeter, Verdict, ViolationKind, Workload, WorkloadOptions,
    check_histories,
};
use kvfleet_client::ClientOptions;
use kvfleet_config::Config;
use kvfleet_protocol::{
    FinishReason, RequestId, Role, SchedulerState, WorkerCounters, WorkerState,
};

const FLEET: FleetSize = FleetSize {
    prefill_workers: 400,
    decode_workers: 600,
    is_elastic: false,
};
const ANSWER: [u32; 6] = [10, 11, 12, 13, 14, 15];

fn create_workload() -> Workload {
    Workload::new(&WorkloadOptions::default(), &Config::default(), FLEET).unwrap()
}

fn start_record(arrival: &ScheduledRequest) -> RequestRecord {
    let mut record = RequestRecord::new(arrival);
    record.record_attempt(arrival.at, 0);
    record.record_sent(arrival.at);
    record
}

/// Returns a request with its first token after 500 ms and its last 100 ms later.
fn create_good_record(arrival: &ScheduledRequest) -> RequestRecord {
    let at = |milliseconds| arrival.at + Duration::from_millis(milliseconds);
    let mut record = start_record(arrival);
    record.record_response(
        Some(RequestId(arrival.index)),
        Some(Duration::from_millis(2)),
        false,
    );
    record.record_tokens(at(500), 1);
    record.record_tokens(at(600), 5);
    record.record_outcome(at(600), Outcome::Completed);
    record.cached_tokens = arrival.reference_cached_tokens;
    record.verdict = Verdict::Correct;
    record
}

fn create_refused_record(arrival: &ScheduledRequest, latency_milliseconds: u64) -> RequestRecord {
    let mut record = start_record(arrival);
    record.record_response(Some(RequestId(arrival.index)), None, true);
    record.record_outcome(
        arrival.at + Duration::from_millis(latency_milliseconds),
        Outcome::Refused,
    );
    record
}

fn create_report(
    records: impl IntoIterator<Item = RequestRecord>,
    faults: Vec<Fault>,
    observations: FleetObservations,
) -> Report {
    let mut recorder = Recorder::new(create_workload().get_plan().clone(), faults, true);
    records
        .into_iter()
        .for_each(|record| recorder.add_record(&record));
    recorder.create_report(observations)
}

fn find_violations(
    record: RequestRecord,
    faults: Vec<Fault>,
    observations: FleetObservations,
) -> Vec<ViolationKind> {
    let report = create_report([record], faults, observations);
    assert_eq!(
        report.require_no_violations().is_ok(),
        !report.to_string().contains("VIOLATED")
    );
    report.check.violations.0.into_keys().collect()
}

fn modify_good_record(modify: impl FnOnce(&mut RequestRecord)) -> RequestRecord {
    let mut record = create_good_record(&create_workload().next().unwrap());
    modify(&mut record);
    record
}

#[track_caller]
fn assert_violations(record: RequestRecord, expected: &[ViolationKind]) {
    assert_eq!(
        find_violations(record, Vec::new(), FleetObservations::default()),
        expected
    );
}

#[test]
fn wrong_answers_break_p1() {
    let stop = Some(FinishReason::Stop);
    let cases: [(&[u32], _, &[_]); 8] = [
        (&ANSWER, stop, &[]),
        (
            &[10, 11, 99, 13, 14, 15],
            stop,
            &[ViolationKind::WrongToken],
        ),
        (
            &[10, 11, 12, 13, 14, 15, 99],
            stop,
            &[ViolationKind::WrongToken],
        ),
        (&[10, 11, 13, 14, 15], stop, &[ViolationKind::LostToken]),
        (&[10, 11, 12], stop, &[ViolationKind::LostToken]),
        (
            &[10, 11, 11, 12, 13, 14, 15],
            stop,
            &[ViolationKind::RepeatedToken],
        ),
        (
            &ANSWER,
            Some(FinishReason::Length),
            &[ViolationKind::WrongFinishReason],
        ),
        (&ANSWER, None, &[ViolationKind::WrongFinishReason]),
    ];
    let expected_answer = (ANSWER.to_vec(), FinishReason::Stop);
    for (tokens, finish_reason, expected) in cases {
        assert_violations(
            modify_good_record(|record| {
                record.check_answer(tokens, finish_reason, &expected_answer)
            }),
            expected,
        );
    }
    for (tokens, expected) in [
        ([10, 11], &[][..]),
        ([10, 99], &[ViolationKind::WrongToken]),
    ] {
        let failed = modify_good_record(|record| {
            record.outcome = Some(Outcome::Failed);
            record.check_answer(&tokens, None, &expected_answer);
        });
        assert_violations(failed, expected);
    }
    assert_violations(
        modify_good_record(|record| record.verdict = Verdict::Unchecked),
        &[ViolationKind::UncheckedAnswer],
    );
}

#[test]
fn bad_outcomes_break_p2() {
    let cases: [(fn(&mut RequestRecord), _); 7] = [
        (
            |record| record.outcome = None,
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.outcome = Some(Outcome::Abandoned),
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.record_interruption(),
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.record_outcome(Duration::from_secs(1), Outcome::Failed),
            ViolationKind::DuplicateOutcome,
        ),
        (
            |record| record.record_tokens(Duration::from_secs(1), 1),
            ViolationKind::DuplicateOutcome,
        ),
        (
            |record| record.ended_at = record.get_deadline() + 0.001,
            ViolationKind::LateOutcome,
        ),
        (
            |record| record.outcome = Some(Outcome::Invalid),
            ViolationKind::InvalidRequest,
        ),
    ];
    for (modify, expected) in cases {
        assert_violations(modify_good_record(modify), &[expected]);
    }
}

#[test]
fn late_decisions_and_work_for_refused_requests_break_p3() {
    let arrival = create_workload().next().unwrap();
    assert_violations(create_refused_record(&arrival, 49), &[]);
    assert_violations(
        create_refused_record(&arrival, 51),
        &[ViolationKind::LateRefusal],
    );
    for (admitted_after, expected) in [
        (Some(0.3), None),
        (None, Some(ViolationKind::LateAdmission)),
    ] {
        let record =
            modify_good_record(|record| record.attempts[0].admitted_after = admitted_after);
        assert_violations(record, expected.as_slice());
    }
    let mut failed = start_record(&arrival);
    failed.record_outcome(arrival.at, Outcome::Failed);
    assert_violations(failed, &[ViolationKind::LateRefusal]);
    let observations = FleetObservations {
        prefilled_requests: [RequestId(0)].into_iter().collect(),
        ..Default::default()
    };
    let violations = find_violations(create_refused_record(&arrival, 1), Vec::new(), observations);
    assert_eq!(violations, [ViolationKind::PrefillForRefusedRequest]);
}

#[test]
fn unclean_state_breaks_p4_and_the_cleanup_checks() {
    type ModifyState = fn(&mut WorkerState, &mut SchedulerState);
    let cases: [(ModifyState, &[_]); 6] = [
        (|_, _| {}, &[]),
        (
            |worker, _| worker.pin_violation_count = 1,
            &[ViolationKind::PinViolation],
        ),
        (|worker, _| worker.pin_count = 1, &[ViolationKind::Leak]),
        (
            |_, scheduler| scheduler.booking_count = 1,
            &[ViolationKind::Leak],
        ),
        (
            |worker, _| worker.store.ssd.block_count = 1,
            &[ViolationKind::IndexMismatch],
        ),
        (
            |_, scheduler| {
                scheduler
                    .index
                    .entry("gone".to_owned())
                    .or_default()
                    .dram
                    .block_count = 1
            },
            &[ViolationKind::IndexMismatch],
        ),
    ];
    for (modify, expected) in cases {
        let mut state = FleetState::default();
        modify(
            state.workers.entry("decode-0".to_owned()).or_default(),
            state
                .schedulers
                .entry("scheduler-0".to_owned())
                .or_default(),
        );
        assert_eq!(state.is_clean(), expected.is_empty());
        let observations = FleetObservations {
            state: Some(state),
            ..Default::default()
        };
        assert_eq!(
            find_violations(modify_good_record(|_| {}), Vec::new(), observations),
            expected
        );
    }
}

#[test]
fn only_an_overlapping_fault_of_the_own_gateway_excuses_an_interruption() {
    let resumed = modify_good_record(|record| {
        let mut resumed_attempt = record.attempts[0].clone();
        (resumed_attempt.gateway_index, resumed_attempt.started_at) = (1, 0.55);
        record.record_interruption();
        record.attempts.push(resumed_attempt);
    });
    let find_with_fault = |record: &RequestRecord, gateway_index, start| {
        let fault = Fault {
            start,
            end: 2.0,
            gateway_index,
            ..Fault::default()
        };
        find_violations(record.clone(), vec![fault], FleetObservations::default())
    };
    assert_eq!(find_with_fault(&resumed, Some(0), 0.5), []);
    for (gateway_index, start) in [(Some(1), 0.5), (None, 0.5), (Some(0), 0.58)] {
        assert_eq!(
            find_with_fault(&resumed, gateway_index, start),
            [ViolationKind::MissingOutcome]
        );
    }
    let late = RequestRecord {
        ended_at: 200.0,
        ..resumed
    };
    assert_eq!(
        find_with_fault(&late, Some(0), 0.5),
        [ViolationKind::LateOutcome]
    );
}

#[test]
fn each_target_bounds_a_good_request() {
    let cases: [(fn(&mut RequestRecord), _); 5] = [
        (|_| {}, None),
        (
            |record| record.scheduled_at -= 1.51,
            Some(MissedTarget::FirstToken),
        ),
        (
            |record| record.max_gap = 0.251,
            Some(MissedTarget::ChunkGap),
        ),
        (
            |record| record.output_tokens = 2,
            Some(MissedTarget::TokenInterval),
        ),
        (|record| record.timeout = 0.59, Some(MissedTarget::Deadline)),
    ];
    for (modify, expected) in cases {
        assert_eq!(
            modify_good_record(modify).find_missed_target(create_workload().get_plan()),
            expected
        );
    }
}

#[test]
fn an_unavoidable_time_over_the_target_extends_the_budget() {
    let mut plan = create_workload().get_plan().clone();
    let get_budget = |plan: &RunPlan, cached_tokens| {
        let mut record = modify_good_record(|_| {});
        (record.prompt_tokens, record.cached_tokens) = (1_000_000, cached_tokens);
        (record.get_first_token_budget(plan) * 100.0).round() / 100.0
    };
    // The link takes 0.72 s. Eight workers compute in 0.86 s, and two in 3.44 s.
    assert_eq!(get_budget(&plan, 0), 2.0);
    plan.fleet.prefill_workers = 2;
    assert_eq!(
        (get_budget(&plan, 0), get_budget(&plan, 900_000)),
        (6.15, 2.0)
    );
}

fn create_outage_report() -> Report {
    let records = create_workload().map(create_record_with_outage);
    create_report(records, Vec::new(), FleetObservations::default())
}

#[test]
fn the_attainable_input_is_capped_by_the_ceiling_in_each_window() {
    let mut report = create_outage_report();
    report.ceiling.input_tokens_per_second = 10.0;
    report.by_second.truncate(4);
    for (second, (offered, good)) in
        report
            .by_second
            .iter_mut()
            .zip([(90, 12), (10, 6), (4, 4), (6, 5)])
    {
        (
            second.counts.offered_input_tokens,
            second.counts.good_input_tokens,
        ) = (offered, good);
    }
    assert_eq!(report.compute_attainable_share(), Some(27.0 / 30.0));
}

#[test]
fn the_prediction_error_covers_admitted_requests() {
    let records = create_workload().take(100).map(|arrival| {
        let mut record = create_good_record(&arrival);
        let delay = [0.3, -0.3].get(arrival.index as usize).unwrap_or(&0.04);
        record.predicted_first_token_at = record.first_token_at.map(|time| time - delay);
        record
    });
    let prediction = create_report(records, Vec::new(), FleetObservations::default())
        .prediction
        .unwrap();
    assert_eq!(prediction.late_share, 0.01);
    assert!((prediction.absolute_error.p50.unwrap() - 0.04).abs() < 1e-4);
}

#[test]
fn a_comparison_lists_the_seeds_that_miss_each_criterion() {
    let base = RunSummary::new(&create_outage_report(), 0.85, String::new());
    let create_run = |seed, policy: &str, modify: fn(&mut RunSummary)| {
        let mut run = base.clone();
        (run.seed, run.policy, run.good_share) = (seed, policy.to_owned(), 0.999);
        (run.attainable_share, run.p99_ttft) = (Some(1.0), Some(1.0));
        modify(&mut run);
        run
    };
    let runs = vec![
        create_run(1, "kvfleet", |run| run.admitted_good_share = 0.5),
        create_run(1, "kvfleet", |run| run.p99_ttft = Some(0.16)),
        create_run(1, "mooncake", |run| run.good_share = 0.9995),
        create_run(2, "kvfleet", |run| run.good_share = 0.9975),
        create_run(2, "mooncake", |_| {}),
        create_run(3, "kvfleet", |run| run.admitted_good_share = 0.99),
        create_run(4, "kvfleet", |run| run.wasted_prefill_share = Some(0.006)),
        create_run(5, "kvfleet", |run| {
            (run.load, run.attainable_share) = (2.0, Some(0.94))
        }),
        create_run(6, "kvfleet", |run| {
            (run.load, run.by_length) = (2.0, [("long".to_owned(), (9, 0.49))].into())
        }),
    ];
    let text = Comparison::new(runs).to_string();
    for (heading, seed) in [
        ("Missed: within 0.1 point", 2),
        ("A baseline wins\n", 2),
        ("Missed: 99.5% of admitted", 3),
        ("Missed: at most 0.5%", 4),
        ("Missed: overload: 95%", 5),
        ("Missed: overload: each length", 6),
    ] {
        let section = text
            .split("\n\n")
            .find(|section| section.starts_with(heading))
            .expect(heading);
        assert!(
            section.matches("seed").count() == 1 && section.contains(&format!("seed {seed},")),
            "{section}"
        );
    }
    assert!(text.contains("0.400 over 2 seeds"), "{text}");
}

/// Refuses the arrivals from 20 s to 22 s.
fn create_record_with_outage(arrival: ScheduledRequest) -> RequestRecord {
    match arrival.at.as_secs() {
        20 | 21 => create_refused_record(&arrival, 3),
        _ => create_good_record(&arrival),
    }
}

#[test]
fn report_gives_shares_percentiles_the_ceiling_and_fault_windows() {
    let fault = Fault {
        description: "outage".to_owned(),
        start: 20.0,
        end: 22.0,
        ..Fault::default()
    };
    let report = create_report(
        create_workload().map(create_record_with_outage),
        vec![fault],
        FleetObservations::default(),
    );
    let is_near = |actual: f64, expected: f64| (actual / expected - 1.0).abs() < 0.01;
    assert!(is_near(report.total.good_share, 58.0 / 60.0) && report.admitted_good_share == 1.0);
    assert_eq!(
        (report.total.ttft.p99, report.find_worst_second()),
        (None, Some((20, 0.0)))
    );
    assert!(
        is_near(report.total.ttft.p50.unwrap(), 0.5)
            && is_near(report.total.completed_ttft.p99.unwrap(), 0.5)
    );
    assert!(is_near(report.refusal_latency.max.unwrap(), 0.003));
    assert_eq!(report.total.hit_ratio, report.reference_hit_ratio);
    assert_eq!(
        report
            .by_length
            .iter()
            .map(|group| group.report.counts.offered)
            .sum::<u64>(),
        report.total.counts.offered
    );
    // 64 million tokens/s over 0.3 x 60,000 + 0.7 x (500 + half a block) tokens.
    assert!(
        is_near(report.ceiling.prefill_requests_per_second, 3454.0),
        "{:?}",
        report.ceiling
    );
    // 600 x 4 million / 28 ms over 397.6 steps of 61,550 tokens.
    assert!(
        is_near(report.ceiling.decode_requests_per_second, 3502.0),
        "{:?}",
        report.ceiling
    );
    let recovery = report.recovery.unwrap();
    let fault = &recovery.faults[0];
    assert_eq!(
        [&fault.before, &fault.during, &fault.after].map(|window| window.good_share),
        [1.0, 0.0, 1.0]
    );
    assert!(
        (1700..1900).contains(&fault.affected.counts.offered)
            && is_near(fault.stall.max.unwrap(), 0.5)
    );
    assert!(recovery.meets_targets());
}

#[test]
fn usage_meter_finds_the_busiest_link_and_survives_a_restart() {
    let plan = create_workload().get_plan().clone();
    let link_rate = plan
        .hardware
        .scale_to(&plan.model)
        .link_bytes_per_second
        .unwrap();
    let mut meter = UsageMeter::new(&plan);
    for (second, prefill_tokens, link_seconds) in [(0, 50, 7.0), (1, 150, 7.25), (2, 30, 0.5)] {
        let counters = WorkerCounters {
            prefill_tokens,
            received_bytes: (link_seconds * link_rate) as u64,
            ..Default::default()
        };
        meter.add_sample(
            Duration::from_secs(second),
            3,
            "prefill-3",
            Role::Prefill,
            &counters,
        );
        meter.finish_round(Duration::from_secs(second));
    }
    let usage = meter.into_usage();
    let link = usage.busiest_link.unwrap();
    assert_eq!(
        (usage.prefill_tokens, usage.windows.len(), link.at),
        (130, 2, 1.0)
    );
    assert!((link.utilization - 0.5).abs() < 1e-6);
}

#[test]
fn files_round_trip_and_names_stay_text() {
    let fault = Fault {
        description: "<script>x</script>".to_owned(),
        start: 1.0,
        end: 2.0,
        ..Fault::default()
    };
    let report = create_report(
        create_workload().take(9000).map(create_record_with_outage),
        vec![fault],
        FleetObservations::default(),
    );
    let directory = tempfile::tempdir().unwrap();
    let (json_path, html_path) = (
        directory.path().join("report.json"),
        directory.path().join("report.html"),
    );
    let options = ReportOptions {
        json: Some(json_path.clone()),
        html: Some(html_path.clone()),
        svg: None,
    };
    options.write_report(&report).unwrap();
    assert_eq!(
        serde_json::from_slice::<Report>(&std::fs::read(json_path).unwrap()).unwrap(),
        report
    );
    let html = std::fs::read_to_string(&html_path).unwrap();
    assert!(
        html.contains("&lt;script&gt;") && !html.contains("<script") && html.contains("<polyline")
    );
    options
        .write_sweep(&[
            report,
            create_report([], Vec::new(), FleetObservations::default()),
        ])
        .unwrap();
    assert_eq!(
        std::fs::read_to_string(html_path)
            .unwrap()
            .matches("<svg")
            .count(),
        4
    );
}

#[test]
fn shard_histories_merge_and_faults_align_by_wall_clock() {
    let options = WorkloadOptions {
        duration: Some(Duration::from_secs(2)),
        ..WorkloadOptions::default()
    };
    let (config, directory) = (Config::default(), tempfile::tempdir().unwrap());
    let create_arrivals = || Workload::new(&options, &config, FLEET).unwrap();
    let paths = [0, 1].map(|index| {
        let shard = Shard { index, count: 2 };
        let mut job = LoadJob::new_shard(
            &options,
            &config,
            FLEET,
            ClientOptions::new(vec![format!("http://gateway-{index}")]),
            shard,
        )
        .unwrap();
        job.started_at = std::time::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        let path = directory.path().join(format!("{index}.jsonl"));
        let mut writer = HistoryWriter::create(&path, &job).unwrap();
        for arrival in create_arrivals().filter(|arrival| shard.contains_arrival(arrival)) {
            writer.write_record(&create_good_record(&arrival));
        }
        writer.finish_history().unwrap();
        path
    });
    let check = |paths: &[_]| {
        let fault = Fault {
            start: 1_800_000_001.0,
            end: 1_800_000_001.5,
            gateway_index: Some(1),
            ..Fault::default()
        };
        check_histories(paths, vec![fault], FleetObservations::default(), false)
    };
    let report = check(&paths).unwrap();
    assert_eq!(report.total.counts.good, create_arrivals().count() as u64);
    let fault = &report.recovery.unwrap().faults[0];
    assert_eq!(fault.start, 1.0);
    // The second file's only URL is gateway 1.
    let open_on_second_gateway = create_arrivals()
        .filter(|arrival| Shard { index: 1, count: 2 }.contains_arrival(arrival))
        .filter(|arrival| (0.4..=1.0).contains(&arrival.at.as_secs_f64()));
    assert_eq!(
        fault.affected.counts.good,
        open_on_second_gateway.count() as u64
    );
    assert!(
        check(&paths[..1])
            .unwrap_err()
            .to_string()
            .contains("shard 1/2")
    );
    let text = std::fs::read_to_string(&paths[1]).unwrap();
    std::fs::write(&paths[1], text.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    assert!(
        check(&paths)
            .unwrap_err()
            .to_string()
            .contains("1.jsonl has ")
    );
}
