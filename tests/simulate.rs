//! `kvfleet simulate` as a user runs it.

use std::process::{Command, Output};

fn run_simulate(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    command
        .arg("simulate")
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn read_report(arguments: &str) -> serde_json::Value {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new-directory/report.json");
    let output = run_simulate(&format!("{arguments} --json {}", path.display()));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_sweep_reports_each_policy_at_each_load() {
    let reports =
        read_report("--prefill 2 --duration 5s --loads 0.2,0.4 --policies kvfleet,mooncake");
    let get_run = |report: &serde_json::Value| {
        format!("{} {}", report["plan"]["policy"], report["plan"]["load"])
    };
    let runs: Vec<_> = reports.as_array().unwrap().iter().map(get_run).collect();
    assert_eq!(
        runs,
        [
            r#""kvfleet" 0.2"#,
            r#""kvfleet" 0.4"#,
            r#""mooncake" 0.2"#,
            r#""mooncake" 0.4"#
        ]
    );
}

#[test]
fn the_hot_prefix_returns_after_its_holders_are_killed() {
    let report = read_report(
        "--prefill 2 --load 0.5 --workload hot-prefix --duration 12s --hot-start 6s --hot-end 12s --fault 4s:kill-empty-disk:hot-holder:1s",
    );
    let get_copies = |second: usize| report["hot_prefix_copies"][second].as_f64().unwrap();
    assert!(
        get_copies(3) >= 1.0 && get_copies(5) < get_copies(3) && get_copies(12) >= 1.0,
        "{}",
        report["hot_prefix_copies"]
    );
}

#[test]
fn bad_flags_name_their_cause() {
    for (arguments, expected) in [
        ("--fault 1s:kill:decode-99", "decode-99"),
        ("--fault 1s:kill:hot-holder", "--workload hot-prefix"),
        (
            "--duration 5s --fault 6s:kill:decode-0",
            "after the last arrival",
        ),
        ("--fault 1s:kill:decode-0:2h", "longer than the limit"),
        ("--fault 1s:corrupt:gateway-0", "not a worker"),
        (
            "--prefill 1 --duration 1s --fault frame-99999999:kill:decode-0",
            "never started",
        ),
        ("--duration 500000000000y", "--duration is"),
        ("--duration 5s --burst 2 --burst-at 6s", "--burst-at is"),
        ("--burst 4000000000", "--burst"),
        ("--burst 1 --burst-tokens 1048000", "model.context_limit"),
        ("--seeds 0..3 --svg plot.svg", "single seed"),
        ("--faults --duration 5s", "--duration over"),
        ("--latency 0s", "--latency"),
        ("--stragglers 120%", "not a share"),
        ("--duration 100h", "39 hours"),
        ("--seeds 5..5", "empty"),
        ("--seeds 0..3 --load 2", "cannot be used with"),
        ("--seeds 0..3 --json report.json", "single seed"),
    ] {
        let output = run_simulate(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{arguments}: {message}"
        );
    }
}
