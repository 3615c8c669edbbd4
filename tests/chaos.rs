//! The checks of drains and of resumed streams in `kvfleet chaos`.

mod common;

use std::io::Read;
use std::process::{Command, Stdio};

use common::{BINARY, TestCluster, wait_until};
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;

#[test]
fn a_drain_that_hangs_fails_the_run() {
    let state_directory = TempDir::new().unwrap();
    let flags = "chaos --prefill 1 --decode 2 --gateways 1 --schedulers 1 --load 0.1 --duration 90s \
                 --set worker.drain_timeout=100ms --fault 3s:drain:decode-0:100ms --state-dir";
    let mut command = Command::new(BINARY);
    command
        .args(flags.split_whitespace())
        .arg(state_directory.path());
    let mut cluster = TestCluster {
        up: command.stderr(Stdio::piped()).spawn().unwrap(),
        state_directory,
        manifest: Value::Null,
        reserved_sockets: Vec::new(),
    };
    cluster.manifest = wait_until("cluster.json exists", || cluster.read_manifest());
    // A stopped process leaves SIGTERM pending.
    cluster.send_signal("decode-0", Signal::SIGSTOP);
    let mut output = String::new();
    let mut stderr = cluster.up.stderr.take().unwrap();
    stderr.read_to_string(&mut output).unwrap();
    assert!(!cluster.up.wait().unwrap().success(), "{output}");
    assert!(output.contains("the drain of decode-0 hangs"), "{output}");
}

/// In each round the lookup of the leases waits for a paused worker, while another worker's tokens are late.
#[test]
fn no_resumed_choice_takes_a_late_token_of_an_earlier_attempt() {
    let directory = TempDir::new().unwrap();
    let report_path = directory.path().join("report.json");
    let flags = "chaos --prefill 1 --decode 3 --gateways 1 --schedulers 1 --bytes-per-token 1 \
                 --load 0.05 --warm-up 0s --duration 5s --resuming-clients 1 --json";
    let mut command = Command::new(BINARY);
    command.args(flags.split_whitespace()).arg(&report_path);
    for round in 0..8 {
        let (start, paused, delayed) = (1000 + round * 2500, round % 3, (round + 1) % 3);
        command.arg(format!("--fault={start}ms:pause:decode-{paused}:1s"));
        let start = start + 300;
        command.arg(format!(
            "--fault={start}ms:partition-outbound:decode-{delayed}/gateways:280ms"
        ));
    }
    // The exit status also depends on speed.
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    let report: Value =
        serde_json::from_slice(&std::fs::read(report_path).expect(&errors)).unwrap();
    for kind in ["wrong_token", "lost_token"] {
        assert_eq!(report["check"]["violations"][kind], Value::Null);
    }
    assert!(report["figures"]["completed_resumed_streams"].as_f64() > Some(0.0));
}
