//! Processes whose standard error fails or blocks.

mod common;

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};

use common::{BINARY, KillOnDrop, TestCluster, wait_until};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

const SMALL_CLUSTER: [&str; 6] = ["--prefill", "1", "--decode", "1", "--schedulers", "1"];

fn open_full_device() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

fn get_admin_text(process: &Value, path: &str) -> Option<String> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let url = process["admin_url"].as_str().unwrap();
    let request = async {
        kvfleet_admin::AdminClient::new(None)
            .get_text(url, path)
            .await
    };
    runtime.block_on(request).ok()
}

/// Restarts each kind of node with the given standard error. A start and a drain both log.
fn check_nodes_serve_and_drain(open_stderr: impl Fn() -> Stdio) {
    for name in ["scheduler-0", "gateway-0", "prefill-0"] {
        let cluster = TestCluster::start(&SMALL_CLUSTER);
        let process = cluster.get_process(name);
        cluster.send_signal(name, Signal::SIGKILL);
        wait_until("the node has exited", || {
            std::fs::metadata(format!("/proc/{}", process["pid"])).err()
        });
        let argv: Vec<String> = serde_json::from_value(process["argv"].clone()).unwrap();
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stderr(open_stderr());
        let KillOnDrop(child) = &mut KillOnDrop(command.spawn().unwrap());
        wait_until("the node is healthy", || {
            assert_eq!(child.try_wait().unwrap(), None, "{name}");
            get_admin_text(process, "/health")
        });
        kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM).unwrap();
        let status = wait_until("the node has drained", || child.try_wait().unwrap());
        assert!(status.success(), "{name}: {status}");
    }
}

#[test]
fn nodes_run_with_a_full_log_volume() {
    check_nodes_serve_and_drain(open_full_device);
}

#[test]
fn nodes_run_with_a_log_pipe_that_is_not_read() {
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![0; capacity as usize]).unwrap();
    check_nodes_serve_and_drain(|| writer.try_clone().unwrap().into());
}

#[test]
fn up_restarts_a_node_when_it_can_write_neither_its_output_nor_its_manifest() {
    let state_directory = tempfile::TempDir::new().unwrap();
    let up = Command::new(BINARY)
        .args(["up", "--restart", "--port", "0", "--state-dir"])
        .arg(state_directory.path())
        .args(SMALL_CLUSTER)
        .stdout(open_full_device())
        .stderr(open_full_device())
        .spawn();
    let cluster = TestCluster::from_process(up.unwrap(), state_directory);
    let temporary_path = cluster.state_directory.path().join("cluster.json.tmp");
    std::os::unix::fs::symlink("/dev/full", temporary_path).unwrap();
    for name in ["decode-0", "prefill-0"] {
        let process = cluster.get_process(name);
        cluster.send_signal(name, Signal::SIGKILL);
        wait_until("the node has restarted", || {
            std::fs::metadata(format!("/proc/{}", process["pid"])).err()?;
            get_admin_text(process, "/health")
        });
    }
}
