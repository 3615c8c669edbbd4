//! The recorder's figures, and the checker on planted violations.

mod accounting;
mod checker;
mod figures;
mod files;

use std::time::Duration;

use kvfleet_bench::{
    Comparison, Fault, FleetObservations, FleetSize, FleetState, HistoryWriter, LoadJob,
    MissedTarget, Outcome, Recorder, Report, ReportOptions, RequestClass, RequestRecord, RunPlan,
    RunSummary, ScheduledRequest, Shard, UsageMeter, Verdict, ViolationKind, Workload,
    WorkloadName, WorkloadOptions, check_histories,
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
    // In the first minute of a run, many follow-ups would share the memory of their parents.
    let mut config = Config::default();
    config.hardware.decode_prefix_sharing = false;
    Workload::new(&WorkloadOptions::default(), &config, FLEET).unwrap()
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

/// Refuses the arrivals from 20 s to 22 s.
fn create_record_with_outage(arrival: ScheduledRequest) -> RequestRecord {
    match arrival.at.as_secs() {
        20 | 21 => create_refused_record(&arrival, 3),
        _ => create_good_record(&arrival),
    }
}
