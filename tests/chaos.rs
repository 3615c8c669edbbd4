//! The drain check of `kvfleet chaos`.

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
