//! The pool's behavior in simulated fleets whose reports arrive 300 ms late.

use std::process::Command;

use serde_json::Value;

/// Runs `kvfleet simulate`, which also checks the promises, and returns its report.
fn run_simulation(flags: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let report_path = directory.path().join("report.json");
    let output = Command::new(env!("CARGO_BIN_EXE_kvfleet"))
        .args("simulate --policy kvfleet --report-delay 300ms".split(' '))
        .args(flags.split(' '))
        .arg("--json")
        .arg(&report_path)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap()
}

fn get_number(report: &Value, pointer: &str) -> f64 {
    report
        .pointer(pointer)
        .and_then(Value::as_f64)
        .expect(pointer)
}

/// Returns the hit ratio as a share of that of one perfect LRU cache.
fn get_relative_hit_ratio(report: &Value) -> f64 {
    get_number(report, "/total/hit_ratio") / get_number(report, "/reference_hit_ratio")
}

#[test]
fn full_tiers_hit_like_one_cache() {
    let report = run_simulation("--prefill 6 --short-run --load 0.8 --warm-up 300s --duration 60s");
    assert!(get_number(&report, "/usage/evicted_ssd_blocks") > 0.0);
    assert!(get_relative_hit_ratio(&report) >= 0.98);
    assert!(get_number(&report, "/ssd_follow_ups/ttft/p99") < 0.7);
}

#[test]
fn hot_prefix_is_replicated_and_then_dropped() {
    let report = run_simulation(
        "--prefill 20 --workload hot-prefix --hot-start 6s --hot-end 12s --duration 30s --load-steps 12s:0.1",
    );
    assert!(get_number(&report, "/total/good_share") >= 0.999);
    assert!(get_number(&report, "/hot_prefix_copies/11") >= 8.0);
    assert!(get_number(&report, "/hot_prefix_copies/29") <= 2.0);
}

#[test]
fn simultaneous_first_readers_share_one_prefill() {
    let report =
        run_simulation("--prefill 20 --load 0 --burst 100 --burst-tokens 80000 --duration 1s");
    assert_eq!(get_number(&report, "/total/completed"), 100.0);
    assert!(get_number(&report, "/usage/prefill_tokens") <= 1.2 * 80_000.0 + 100.0 * 500.0);
}

#[test]
fn ssd_copies_hit_after_every_worker_restarts() {
    let measure_hits = |fault_kind: &str| {
        let workers = "prefill-0+prefill-1+decode-0+decode-1+decode-2";
        get_relative_hit_ratio(&run_simulation(&format!(
            "--prefill 2 --load 0.3 --warm-up 63s --duration 10s --fault 60s:{fault_kind}:{workers}:1s"
        )))
    };
    assert!(measure_hits("kill") > 0.9);
    assert!(measure_hits("kill-empty-disk") < 0.3);
}
