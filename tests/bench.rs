//! `kvfleet bench` against real processes. A busy machine makes requests slow, so these tests
//! assert answers and outcomes, not latency.

mod common;

use std::path::Path;
use std::process::{Command, Output};
use std::time::{SystemTime, UNIX_EPOCH};

use common::{BINARY, TestCluster};
use kvfleet_bench::{Report, ViolationKind};
use tempfile::TempDir;

/// Short answers keep the runs short.
const SHORT_ANSWERS: &str = "--set model.mean_output_tokens=10";

fn run_bench(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(BINARY);
    command
        .current_dir(directory)
        .arg("bench")
        .args(arguments.split_whitespace())
        .output()
        .unwrap()
}

fn run_for_report(directory: &Path, arguments: &str) -> Report {
    let output = run_bench(directory, &format!("{arguments} --json report.json"));
    let json = std::fs::read(directory.join("report.json"));
    let report: Report =
        serde_json::from_slice(&json.unwrap_or_else(|_| panic!("{output:?}"))).unwrap();
    std::fs::remove_file(directory.join("report.json")).unwrap();
    assert_eq!(
        output.status.success(),
        report.check.violations.is_empty(),
        "{output:?}"
    );
    report
}

#[track_caller]
fn assert_answers_verified(report: &Report) {
    let timing_kinds = [ViolationKind::LateRefusal];
    assert!(
        report
            .check
            .violations
            .0
            .keys()
            .all(|kind| timing_kinds.contains(kind)),
        "{report}"
    );
    let completed_count = report.total.counts.completed;
    assert!(
        completed_count > 0 && report.check.verified_answer_count >= completed_count,
        "{report}"
    );
}

#[test]
fn own_cluster_serves_tenants_through_several_generator_processes() {
    let directory = TempDir::new().unwrap();
    let arguments =
        "--prefill 2 --load 0.5 --duration 3s --tenants a:1,b:1:-1 --processes 2 --http2";
    let report = run_for_report(directory.path(), &format!("{arguments} {SHORT_ANSWERS}"));
    assert_answers_verified(&report);
    assert_eq!(report.by_tenant.len(), 2);
    assert!(report.check.is_state_checked && report.check.is_prefill_audited);
    let computed_tokens =
        report.total.counts.completed_input_tokens - report.total.counts.cached_tokens;
    assert!(report.usage.unwrap().prefill_tokens >= computed_tokens.max(1));
    let decode = report
        .processes
        .iter()
        .find(|usage| usage.kind == "decode")
        .unwrap();
    assert!(decode.process_count == 3 && decode.total_resident_bytes > 0);
}

#[test]
fn running_cluster_takes_attached_and_sharded_load_and_wrong_answers_fail() {
    let cluster = TestCluster::start(&SHORT_ANSWERS.split(' ').collect::<Vec<_>>());
    let directory = cluster.state_directory.path();
    let workload = "--rate 6 --duration 2s";
    let attached = run_for_report(directory, &format!("--attach . {workload}"));
    assert_answers_verified(&attached);

    let target = format!(
        "--url {} --prefill 2 {SHORT_ANSWERS} {workload}",
        cluster.get_gateway_url(0)
    );
    let start_at = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap()
        .as_secs()
        + 3;
    std::thread::scope(|scope| {
        for index in 0..2 {
            let arguments =
                format!("{target} --shard {index}/2 --start-at {start_at} --history {index}.jsonl");
            scope.spawn(move || run_bench(directory, &arguments));
        }
    });
    let merged = run_for_report(directory, "--check 0.jsonl 1.jsonl");
    assert_answers_verified(&merged);
    assert_eq!(
        merged.total.counts.offered_input_tokens,
        attached.total.counts.offered_input_tokens
    );

    // Other block bytes give other answers.
    let mismatched = run_for_report(directory, &format!("{target} --bytes-per-token 8"));
    assert!(
        mismatched
            .check
            .violations
            .0
            .contains_key(&ViolationKind::WrongToken),
        "{mismatched}"
    );
}

#[test]
fn bad_input_is_rejected_with_its_cause() {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("bad.jsonl"), "\n{\"timestamp\": 0}\n").unwrap();
    for (arguments, cause) in [
        (
            "--trace bad.jsonl",
            "bad.jsonl, line 2: missing field `input_length`",
        ),
        ("--url localhost:8000", "http:// or https://"),
        ("--duration 0s", "nothing is scored"),
        ("--tenants a", "NAME:SHARE"),
    ] {
        let output = run_bench(directory.path(), arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(cause),
            "{arguments}: {message}"
        );
    }
}

#[test]
fn retries_complete_a_burst_that_exceeds_the_gateways_limit() {
    let directory = TempDir::new().unwrap();
    let arguments = "--prefill 1 --gateways 1 --load 0 --duration 1s --burst 12 --burst-tokens 100 \
                     --burst-output-tokens 50 --set gateway.max_connections=4 --http2 --retries 200 \
                     --history history.jsonl";
    let report = run_for_report(directory.path(), arguments);
    assert_answers_verified(&report);
    assert_eq!(report.total.counts.completed, 12, "{report}");
    assert!(report.attempts.unwrap().retries.completed > 0, "{report}");
    let checked = run_for_report(directory.path(), "--check history.jsonl");
    assert_eq!(checked.attempts, report.attempts);
}

#[test]
fn a_report_counts_the_handoffs_between_domains() {
    let directory = TempDir::new().unwrap();
    let flags = "--prefill 1 --decode 1 --single-role-domains --load 0.5 --duration 4s";
    let report = run_for_report(directory.path(), &format!("{flags} {SHORT_ANSWERS}"));
    assert_answers_verified(&report);
    assert!(
        report.cross_domain_bytes_per_prompt_byte > Some(0.0),
        "{report}"
    );
    assert_eq!(report.cross_zone_bytes_per_prompt_byte, None);
}

#[test]
fn a_rollout_and_a_rollback_of_two_models_give_each_answer_from_the_version_that_it_names() {
    let directory = TempDir::new().unwrap();
    let report = run_for_report(
        directory.path(),
        &format!(
            "--prefill 4 --decode 4 --schedulers 1 --load 0.3 --duration 14s {SHORT_ANSWERS} \
             --models a:1,b@v1:1:274 --rollout 0s:6s --rollback 7s --rollout-downtime 200ms \
             --history history.jsonl"
        ),
    );
    assert_answers_verified(&report);
    let history = std::fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    for version in ["next", "v1", "v1-next"] {
        assert!(
            history.contains(&format!(r#""version":"{version}"}}"#)),
            "no answer of {version}"
        );
    }
}

#[test]
fn attached_load_asks_for_the_clusters_models_and_verifies_each_versions_block_size() {
    let flags = format!("--models m@v1:1:256,m@v2:1:512 {SHORT_ANSWERS}");
    let cluster = TestCluster::start(&flags.split(' ').collect::<Vec<_>>());
    let arguments = "--attach . --workload tight-deadlines --rate 15 --duration 2s";
    assert_answers_verified(&run_for_report(cluster.state_directory.path(), arguments));
}
