//! The recorder's figures.

use super::*;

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
        (record.prompt_tokens, record.reference_cached_tokens) = (1_000_000, cached_tokens);
        // The policy missed what the reference cache holds.
        record.cached_tokens = 0;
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
fn good_and_offered_input_are_capped_by_the_ceiling_in_each_window() {
    let mut report = create_outage_report();
    report.ceiling.input_tokens_per_second = 10.0;
    report.by_second.truncate(4);
    for (second, (offered, good)) in
        report
            .by_second
            .iter_mut()
            .zip([(90, 32), (10, 6), (4, 4), (6, 5)])
    {
        (
            second.counts.offered_input_tokens,
            second.counts.good_input_tokens,
        ) = (offered, good);
    }
    assert_eq!(report.compute_attainable_share(), Some(29.0 / 30.0));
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

#[test]
fn seeds_with_an_infinite_p99_count_against_the_latency_criterion() {
    let base = RunSummary::new(&create_outage_report(), 0.85, String::new());
    for (own, baseline, expected) in [
        ([Some(0.4), None], [Some(1.0); 2], "MISSED"),
        ([None; 2], [Some(1.0); 2], "MISSED"),
        ([Some(0.4), None], [Some(1.0), None], "met"),
    ] {
        let mut runs = Vec::new();
        for (policy, percentiles) in [("kvfleet", own), ("mooncake", baseline)] {
            runs.extend((0..).zip(percentiles).map(|(seed, p99_ttft)| RunSummary {
                seed,
                policy: policy.to_owned(),
                p99_ttft,
                ..base.clone()
            }));
        }
        let text = Comparison::new(runs).to_string();
        let row = text.lines().find(|line| line.contains("p99 TTFT, offered"));
        assert!(row.is_some_and(|row| row.contains(expected)), "{text}");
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
    recovery.require_targets().unwrap();
}

#[test]
fn the_error_and_the_json_name_every_failed_check() {
    let late_refusal = create_refused_record(&create_workload().next().unwrap(), 60);
    let faults = vec![Fault::default()];
    let mut report = create_report([late_refusal], faults, FleetObservations::default());
    let mut recovery = report.recovery.clone().unwrap();
    (recovery.completed_share, recovery.healed.good_share) = (0.96, 0.985);
    let results = [report.require_no_violations(), recovery.require_targets()];
    let error = report.record_checks(results).unwrap_err();
    let expected = [
        "the run has violations: 1 late refusal (P3)",
        "98.50% of the requests from 10 s after healing were good, against a target of 99%",
    ];
    assert_eq!(error.to_string(), expected.join("; "));
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["failed_checks"], serde_json::json!(expected));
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
            sent_bytes: 1000 * prefill_tokens,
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
    let link = usage.busiest_link.clone().unwrap();
    assert_eq!(
        (usage.prefill_tokens, usage.windows.len(), link.at),
        (130, 2, 1.0)
    );
    assert!((link.utilization - 0.5).abs() < 1e-6);
    assert!((usage.prefill_devices.ingress - 0.375).abs() < 1e-6);

    let record = modify_good_record(|record| record.prompt_tokens = 65_000);
    let observations = FleetObservations {
        usage: Some(usage),
        ..Default::default()
    };
    let report = create_report([record], Vec::new(), observations);
    assert_eq!(report.network_bytes_per_prompt_byte, Some(0.5));
}

#[test]
fn refusals_do_not_change_the_unlimited_hit_ratio() {
    let [expected, actual] = [None, Some(RequestClass::Upload)].map(|refused_class| {
        let records = create_workload().take(1000).map(|arrival| {
            match Some(arrival.class) == refused_class {
                true => create_refused_record(&arrival, 3),
                false => create_good_record(&arrival),
            }
        });
        create_report(records, Vec::new(), FleetObservations::default()).unlimited_hit_ratio
    });
    assert!((0.6..0.8).contains(&expected), "{expected}");
    assert_eq!(actual, expected);
}

#[test]
fn daily_reports_the_requests_of_the_peak_hour_and_the_wear_of_the_day() {
    let options = WorkloadOptions {
        workload: WorkloadName::Daily,
        rate: Some(2.0),
        short_run: true,
        ..WorkloadOptions::default()
    };
    let mut config = Config::default();
    options.adjust_config(&mut config);
    let workload = Workload::new(&options, &config, FLEET).unwrap();
    let plan = workload.get_plan().clone();
    let ssd_bytes = plan.hardware.scale_to(&plan.model).ssd_bytes;
    let mut meter = UsageMeter::new(&plan);
    // No write is in the peak hour.
    for (second, drive_write_counts) in [
        (0, [0, 0]),
        (8640, [50, 50]),
        (9000, [52, 60]),
        (17_280, [52, 60]),
    ] {
        for (index, count) in drive_write_counts.into_iter().enumerate() {
            let counters = WorkerCounters {
                ssd_written_bytes: count * ssd_bytes,
                ..Default::default()
            };
            meter.add_sample(
                Duration::from_secs(second),
                index,
                "worker",
                Role::Prefill,
                &counters,
            );
        }
    }
    let peak_hour = plan.get_scored_arrival_time();
    let mut recorder = Recorder::new(plan, Vec::new(), false);
    for arrival in workload {
        recorder.add_record(&match peak_hour.contains(&arrival.at) {
            true => create_refused_record(&arrival, 3),
            false => create_good_record(&arrival),
        });
    }
    let report = recorder.create_report(FleetObservations {
        usage: Some(meter.into_usage()),
        ..Default::default()
    });
    assert_eq!(report.total.good_share, 0.0);
    assert!((1.6..2.4).contains(&report.offered_requests_per_second));
    assert!((0.91..0.95).contains(&report.whole_day.as_ref().unwrap().good_share));
    assert_eq!(
        (report.drive_writes_per_day, report.drive_life_years),
        (Some(6.0), Some(1.5))
    );
    let text = report.to_string();
    assert!(
        text.contains("6.00 drive writes a day, at most 10.00; life 1.50 years"),
        "{text}"
    );
}
