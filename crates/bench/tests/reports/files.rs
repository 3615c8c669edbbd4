//! Report and history files.

use super::*;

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

#[test]
fn audit_logs_must_list_a_request_of_the_run() {
    let options = WorkloadOptions {
        duration: Some(Duration::from_secs(1)),
        ..WorkloadOptions::default()
    };
    let (config, directory) = (Config::default(), tempfile::tempdir().unwrap());
    let client = ClientOptions::new(vec!["http://gateway".to_owned()]);
    let shard = Shard { index: 0, count: 1 };
    let job = LoadJob::new_shard(&options, &config, FLEET, client, shard).unwrap();
    let paths = [directory.path().join("history.jsonl")];
    let mut writer = HistoryWriter::create(&paths[0], &job).unwrap();
    for arrival in Workload::new(&options, &config, FLEET).unwrap() {
        writer.write_record(&match arrival.index {
            1 => create_refused_record(&arrival, 3),
            _ => create_good_record(&arrival),
        });
    }
    writer.finish_history().unwrap();
    let check_audit = |request_ids: &[u64]| {
        let observations = FleetObservations {
            prefilled_requests: request_ids.iter().copied().map(RequestId).collect(),
            ..FleetObservations::default()
        };
        check_histories(&paths, Vec::new(), observations, true).map(|report| report.check)
    };
    for request_ids in [&[][..], &[u64::MAX]] {
        let message = check_audit(request_ids).unwrap_err().to_string();
        assert!(message.contains("--audit-logs list none"), "{message}");
    }
    // A worker appends to its log, so the log may also have earlier runs.
    let check = check_audit(&[u64::MAX, 2]).unwrap();
    assert!(check.is_prefill_audited && check.violations.is_empty());
    let kinds = Vec::from_iter(check_audit(&[1]).unwrap().violations.0.into_keys());
    assert_eq!(kinds, [ViolationKind::PrefillForRefusedRequest]);
}
