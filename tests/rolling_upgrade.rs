//! Upgrades a loaded cluster, one node at a time, to a build with added fields and a new message.

mod common;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use common::{BINARY, TestCluster, wait_until};
use kvfleet_admin::AdminClient;
use kvfleet_bench::{Report, ViolationKind};
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;

/// Short answers keep drains short.
const CLUSTER_FLAGS: &str = "--prefill 3 --decode 3 --set model.mean_output_tokens=60";
/// Files, and the text in each that the next release replaces. `serde(tag)` adds a field to a
/// struct's frames without a change to the code that builds it.
const NEXT_RELEASE_EDITS: [(&str, &str, &str); 9] = [
    (
        "Cargo.toml",
        concat!("version = \"", env!("CARGO_PKG_VERSION"), "\""),
        "version = \"99.0.0\"",
    ),
    (
        "Cargo.toml",
        "[package]\nname = \"kvfleet\"",
        "[package]\nname = \"kvfleet-next\"",
    ),
    (
        "crates/protocol/src/report.rs",
        "pub struct WorkerReport {",
        "pub struct WorkerReport { #[serde(default)] pub added: WorkerLoad,",
    ),
    (
        "crates/protocol/src/plan.rs",
        "pub struct Plan {",
        "#[serde(tag = \"added\")] pub struct Plan {",
    ),
    (
        "crates/protocol/src/prompt.rs",
        "pub struct Prompt {",
        "#[serde(tag = \"added\")] pub struct Prompt {",
    ),
    (
        "crates/protocol/src/transfer.rs",
        "pub struct FetchRequest {",
        "#[serde(tag = \"added\")] pub struct FetchRequest {",
    ),
    (
        "crates/protocol/src/identifiers.rs",
        "pub struct NodeInfo {",
        "#[serde(tag = \"added\")] pub struct NodeInfo {",
    ),
    (
        "crates/protocol/src/message.rs",
        "pub enum Message {",
        "pub enum Message { Added { values: Vec<u64> },",
    ),
    (
        "crates/transport/src/control.rs",
        "for message in batch.drain(..) {",
        "for message in batch.drain(..).chain([Message::Added { values: vec![1, 2] }]) {",
    ),
];

/// Builds an edited copy of the source. It shares this build's compiled dependencies.
fn build_next_release() -> PathBuf {
    let source_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("next-release");
    let _ = std::fs::remove_dir_all(&source_directory);
    std::fs::create_dir_all(&source_directory).unwrap();
    let status = Command::new("cp")
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .args(["-r", "Cargo.toml", "Cargo.lock", "crates", "python", "src"])
        .arg(&source_directory)
        .status();
    assert!(status.unwrap().success());
    for (file, old_text, new_text) in NEXT_RELEASE_EDITS {
        let path = source_directory.join(file);
        let text = std::fs::read_to_string(&path).unwrap();
        assert!(text.contains(old_text), "{file} lacks {old_text:?}");
        std::fs::write(path, text.replace(old_text, new_text)).unwrap();
    }
    let target_directory = Path::new(BINARY).ancestors().nth(2).unwrap();
    let status = Command::new(env!("CARGO"))
        .current_dir(&source_directory)
        .args(["build", "--offline", "--quiet", "--target-dir"])
        .arg(target_directory)
        .status();
    assert!(status.unwrap().success());
    target_directory.join("debug/kvfleet-next")
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::main(flavor = "current_thread")]
async fn is_healthy(process: &Value) -> bool {
    let url = process["admin_url"].as_str().unwrap();
    AdminClient::new(None)
        .get_text(url, "/health")
        .await
        .is_ok()
}

/// Drains the node, and starts `binary` with its command line.
fn upgrade_node(cluster: &TestCluster, process: &Value, binary: &Path, log: File) -> KillOnDrop {
    cluster.send_signal(process["name"].as_str().unwrap(), Signal::SIGTERM);
    wait_until("the old process has exited", || {
        (!Path::new(&format!("/proc/{}", process["pid"])).exists()).then_some(())
    });
    let argv: Vec<String> = serde_json::from_value(process["argv"].clone()).unwrap();
    let child = Command::new(binary).args(&argv[1..]).stderr(log).spawn();
    let child = KillOnDrop(child.unwrap());
    wait_until("the new process is healthy", || {
        is_healthy(process).then_some(())
    });
    child
}

#[test]
#[ignore = "builds the workspace a second time"]
fn a_loaded_cluster_is_upgraded_without_a_failed_request() {
    let next_binary = build_next_release();
    let flags = format!("{CLUSTER_FLAGS} --schedulers 2 --gateways 2");
    let cluster = TestCluster::start(&Vec::from_iter(flags.split_whitespace()));
    let directory = TempDir::new().unwrap();
    let report_path = directory.path().join("report.json");
    let urls = format!(
        "{},{}",
        cluster.get_gateway_url(0),
        cluster.get_gateway_url(1)
    );
    let mut processes = Vec::from_iter(cluster.manifest["processes"].as_array().unwrap());
    // The roles alternate, so every pair of roles meets with either one the newer.
    processes.sort_by_key(|process| process["name"].as_str().unwrap().chars().last());
    let mut upgraded_nodes = Vec::new();
    for (seed, process) in processes.into_iter().enumerate() {
        let name = process["name"].as_str().unwrap();
        let bench = Command::new(BINARY)
            .args(["bench", "--url", &urls, "--load", "0.4", "--duration", "6s"])
            .args(CLUSTER_FLAGS.split_whitespace())
            .args(["--seed", &seed.to_string(), "--json"])
            .arg(&report_path)
            .stdout(Stdio::null())
            .spawn();
        let mut bench = KillOnDrop(bench.unwrap());
        std::thread::sleep(Duration::from_secs(1));
        let log = File::create(directory.path().join(name)).unwrap();
        upgraded_nodes.push(upgrade_node(&cluster, process, &next_binary, log));
        bench.0.wait().unwrap();

        let report: Report = serde_json::from_slice(&std::fs::read(&report_path).unwrap()).unwrap();
        std::fs::remove_file(&report_path).unwrap();
        let (total, violations) = (&report.total.counts, &report.check.violations.0);
        println!("{name}: {} of {} completed", total.completed, total.offered);
        // A starved machine may refuse a few requests, and refuse them late.
        assert_eq!(total.completed, total.admitted, "{name}: {total:?}");
        assert!(10 * total.admitted > 9 * total.offered, "{name}: {total:?}");
        let is_timing = |kind| kind == &ViolationKind::LateRefusal;
        assert!(violations.keys().all(is_timing), "{name}: {violations:?}");
    }
}
