//! The process management of `kvfleet up`.

mod common;

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use common::{BINARY, TestCluster, wait_until};
use kvfleet_admin::AdminClient;
use kvfleet_config::Config;
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

const SMALL_CLUSTER: [&str; 6] = ["--prefill", "1", "--decode", "1", "--schedulers", "1"];

fn list_pids(manifest: &Value) -> Vec<u64> {
    let processes = manifest["processes"].as_array().unwrap();
    processes
        .iter()
        .map(|process| process["pid"].as_u64().unwrap())
        .collect()
}

fn is_running(pid: u64) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !status.contains("zombie"))
}

#[tokio::main(flavor = "current_thread")]
async fn get_admin_text(process: &Value, path: &str) -> Option<String> {
    AdminClient::new(None)
        .get_text(process["admin_url"].as_str().unwrap(), path)
        .await
        .ok()
}

#[test]
fn every_node_serves_health_and_metrics_and_stops_with_up() {
    let mut cluster = TestCluster::start(&["--distinct-addresses"]);
    let processes = cluster.manifest["processes"].as_array().unwrap();
    let hosts: std::collections::HashSet<_> = processes.iter().map(|node| &node["host"]).collect();
    assert_eq!((processes.len(), hosts.len()), (9, 9));
    for process in processes {
        assert!(get_admin_text(process, "/health").is_some(), "{process}");
        assert!(
            get_admin_text(process, "/metrics")
                .unwrap()
                .contains("kvfleet_"),
            "{process}"
        );
    }
    let metrics = get_admin_text(cluster.get_process("decode-0"), "/metrics").unwrap();
    for name in ["prefill_tokens", "transfer_sent_bytes", "evicted_blocks"] {
        assert!(
            metrics.contains(&format!("\nkvfleet_{name}_total")),
            "{name}"
        );
    }
    cluster.send_signal("decode-1", Signal::SIGSTOP);
    assert!(cluster.stop().success());
    assert!(!list_pids(&cluster.manifest).into_iter().any(is_running));
    assert!(cluster.read_manifest().is_none());
}

#[test]
fn killing_up_leaves_no_child() {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    let pids = list_pids(&cluster.manifest);
    assert!(pids.iter().copied().all(is_running));
    cluster.up.kill().unwrap();
    wait_until("every child has exited", || {
        (!pids.iter().copied().any(is_running)).then_some(())
    });
}

#[test]
fn argv_restarts_a_node_at_the_same_addresses() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let process = cluster.get_process("prefill-0");
    assert!(Path::new(process["data_dir"].as_str().unwrap()).is_dir());
    cluster.send_signal("prefill-0", Signal::SIGKILL);
    let pid = process["pid"].as_u64().unwrap();
    wait_until("the node has exited", || {
        (!Path::new(&format!("/proc/{pid}")).exists()).then_some(())
    });
    let argv: Vec<String> = serde_json::from_value(process["argv"].clone()).unwrap();
    let mut child = Command::new(&argv[0])
        .args(&argv[1..])
        .current_dir("/")
        .spawn()
        .unwrap();
    wait_until("the node is healthy", || get_admin_text(process, "/health"));
    assert_eq!(child.try_wait().unwrap(), None);
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn restart_flag_replaces_a_dead_node() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &["--restart"]].concat());
    cluster.send_signal("decode-0", Signal::SIGKILL);
    let old_pids = list_pids(&cluster.manifest);
    wait_until("cluster.json has a new pid", || {
        cluster
            .read_manifest()
            .filter(|manifest| list_pids(manifest) != old_pids)
    });
    wait_until("the node is healthy", || {
        get_admin_text(cluster.get_process("decode-0"), "/health")
    });
}

#[test]
fn cluster_json_gets_the_pid_of_a_restarted_node_when_space_returns() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &["--restart"]].concat());
    let temporary_path = cluster.state_directory.path().join("cluster.json.tmp");
    std::os::unix::fs::symlink("/dev/full", &temporary_path).unwrap();
    let old_pids = list_pids(&cluster.manifest);
    cluster.send_signal("decode-0", Signal::SIGKILL);
    let new_pid = wait_until("`up` has restarted the node", || {
        let mut pids = list_child_pids(&cluster).into_iter().map(u64::from);
        pids.find(|pid| !old_pids.contains(pid))
    });
    wait_until("the node is healthy", || {
        get_admin_text(cluster.get_process("decode-0"), "/health")
    });
    assert_eq!(list_pids(&cluster.read_manifest().unwrap()), old_pids);

    std::fs::remove_file(temporary_path).unwrap();
    wait_until("cluster.json has the new pid", || {
        cluster
            .read_manifest()
            .filter(|manifest| list_pids(manifest).contains(&new_pid))
    });
}

#[test]
fn a_state_directory_holds_one_cluster() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let state_directory = cluster.state_directory.path();
    let output = Command::new(BINARY)
        .args(["up", "--state-dir"])
        .arg(state_directory)
        .output()
        .unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("another cluster uses"));
    assert_eq!(cluster.read_manifest().as_ref(), Some(&cluster.manifest));
}

#[test]
fn gateway_starts_with_a_descriptor_table_for_all_of_its_connections() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let pid = &cluster.get_process("gateway-0")["pid"];
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:"));
    let table_size: u64 = table_size.unwrap().trim().parse().unwrap();
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    let max_connections = Config::default().gateway.max_connections as u64;
    assert!(table_size >= max_connections.min(limit), "{table_size}");
}

#[test]
fn hangup_does_not_end_up() {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    let pid = nix::unistd::Pid::from_raw(cluster.up.id() as i32);
    nix::sys::signal::kill(pid, Signal::SIGHUP).unwrap();
    assert!(get_admin_text(cluster.get_process("decode-0"), "/health").is_some());
    assert!(cluster.stop().success());
}

#[test]
fn commands_refuse_the_manifest_of_a_cluster_that_was_killed() {
    let mut killed_cluster = TestCluster::start(&SMALL_CLUSTER);
    killed_cluster.up.kill().unwrap();
    killed_cluster.up.wait().unwrap();
    // Another cluster now has the addresses that the stale file lists.
    let other_cluster = TestCluster::start(&SMALL_CLUSTER);
    let state_directory = killed_cluster.state_directory.path();
    let manifest = other_cluster.manifest.to_string();
    std::fs::write(state_directory.join("cluster.json"), manifest).unwrap();
    for arguments in [&["delete-cache"][..], &["status"], &["confirm-roster"]] {
        let mut command = Command::new(BINARY);
        command.args(arguments).arg("--state-dir");
        let output = command.arg(state_directory).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{arguments:?}");
        assert!(error.contains("no running cluster"), "{error}");
    }
}

#[test]
fn an_edited_api_key_lasts_until_the_given_keys_change() {
    let settings = ["first", "second", "third"]
        .map(|key| format!("--set=security.api_keys=[{{ key = '{key}-key', tenant = 'a' }}]"));
    let build_flags = |index: usize| [&SMALL_CLUSTER[..], &[&settings[index]]].concat();
    let is_accepted = |cluster: &TestCluster, key: &str| {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let request = agent.get(format!("{}/v1/models", cluster.get_gateway_url(0)));
        (request
            .header("authorization", format!("Bearer {key}"))
            .call())
        .is_ok()
    };
    let mut cluster = TestCluster::start(&build_flags(0));
    let path = cluster.state_directory.path().join("generated-config.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("first-key", "second-key")).unwrap();
    cluster.restart(&build_flags(0));
    assert!(is_accepted(&cluster, "second-key") && !is_accepted(&cluster, "first-key"));

    cluster.stop();
    let mut command = Command::new(BINARY);
    command
        .args(["up", "--state-dir"])
        .arg(cluster.state_directory.path());
    command.args(build_flags(2));
    // Release 0.3.0 wrote no digest.
    for has_digest in [true, false] {
        if !has_digest {
            std::fs::remove_file(path.with_file_name("security.sha256")).unwrap();
        }
        let mut up = command
            .stderr(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        wait_until("`up` has exited or started", || {
            (up.try_wait().unwrap().is_some() || cluster.read_manifest().is_some()).then_some(())
        });
        up.kill().unwrap();
        let output = up.wait_with_output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("make them equal"));
    }
    cluster.restart(&build_flags(1));
    cluster.restart(&build_flags(2));
    assert!(is_accepted(&cluster, "third-key") && !is_accepted(&cluster, "second-key"));
}

#[test]
fn a_usage_error_quotes_no_secret() {
    for (arguments, expected) in [
        ("up --set security.admin_token 7654321", "argument 4"),
        (
            "gateway --set security.admin_token= --7654321",
            "argument 4",
        ),
        ("worker security.admin_token=7654321", "argument 2"),
        ("security.admin_token=7654321 up", "argument 1"),
        (
            "up --set security.api_keys=[{tenant='a', key='7654321'}]",
            "argument 4",
        ),
        (
            "up --prefil 1 --set security.admin_token=7654321",
            "'--prefil'",
        ),
    ] {
        let output = Command::new(BINARY).args(arguments.split(' ')).output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(
            error.contains(expected) && !error.contains("7654321"),
            "{error}"
        );
    }
}

#[test]
fn an_invalid_value_is_quoted_unless_it_may_hold_a_secret() {
    for (arguments, expected) in [
        (
            "up|--port|8000 --set security.admin_token=7654321",
            "argument 3",
        ),
        (
            "simulate|--set|worker.jitter=0 --set=security.admin_token=7654321",
            "argument 3",
        ),
        (
            "status|--state-dir=absent --admin-token 7654321",
            "argument 2",
        ),
        (
            "simulate|--set|worker.jitter=0,security.admin_token=7654321",
            "argument 3",
        ),
        (
            "simulate|--set|worker.jitter=0;security.admin_token=7654321",
            "argument 3",
        ),
        (
            "simulate|--config|security.admin_token=7654321",
            "argument 3",
        ),
        (
            "simulate|--config=security.admin_token=7654321",
            "argument 2",
        ),
        ("up|--port|security.admin_token=7654321", "--port"),
        ("up|--port|admin_token=7654321", "may hold a secret"),
        (
            "up|--log-format=security.admin_token=7654321",
            "--log-format",
        ),
        (
            "up|--dram-capacity|security.admin_token=7654321",
            "--dram-capacity",
        ),
        (
            "up|--distinct-addresses=security.admin_token=7654321",
            "--distinct-addresses",
        ),
        ("up|--set|security.admin_token=x7654321|--port|x", "'x'"),
    ] {
        let output = Command::new(BINARY)
            .args(arguments.split('|'))
            .output()
            .unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!error.contains("7654321"), "{error}");
        assert!(
            output.status.code() == Some(2) && error.contains(expected),
            "{error}"
        );
    }
}

#[test]
fn a_secret_is_recognized_after_any_character() {
    let get_error = |path: &str| {
        let output = Command::new(BINARY)
            .args(["simulate", "--config", path])
            .output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let secrets = [
        "security.admin_token=7654321",
        "security.api_keys:[{key='7654321'}]",
        "[security] \"admin_token\" = '7654321'",
        "--admin-token,7654321",
        "--api-key=7654321",
        "KVFLEET_ADMIN_TOKEN=7654321",
        "KVFLEET_API_KEY=7654321",
    ];
    for (separator, secret) in ('\t'..='\u{a0}').zip(secrets.iter().cycle()) {
        let error = get_error(&format!("absent.toml{separator}{secret}"));
        assert!(
            error.contains("argument 3") && !error.contains("7654321"),
            "{error}"
        );
    }
    for path in ["absent/security.api_keys.toml", "absent/admin_token/a=b"] {
        assert!(get_error(path).contains(path));
    }
}

#[test]
fn a_secret_is_recognized_by_a_misspelled_key() {
    for key in [
        "security.admin-token",
        "security.adminToken",
        "security.api_key",
        "security.token",
        "apiKeys",
        "\n[security]\ntoken ",
    ] {
        let assignment = format!("hardware.dram_capacity=1GB,{key}=7654321");
        for flag in ["--set", "--config"] {
            let output = Command::new(BINARY)
                .args(["simulate", flag, &assignment])
                .output();
            let error = String::from_utf8(output.unwrap().stderr).unwrap();
            assert!(
                error.contains("argument 3") && !error.contains("7654321"),
                "{error}"
            );
        }
    }
}

#[test]
fn up_starts_again_on_a_volume_without_a_free_block() {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    cluster.stop();
    let temporary_path = cluster.state_directory.path().join("cluster.json.tmp");
    std::os::unix::fs::symlink("/dev/full", temporary_path).unwrap();
    cluster.restart(&SMALL_CLUSTER);
}

#[test]
fn a_restart_reuses_the_inode_of_cluster_json() {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    let path = cluster.state_directory.path().join("cluster.json");
    // While this file is open, a new one cannot get its inode number.
    let file = std::fs::File::open(&path).unwrap();
    cluster.restart(&SMALL_CLUSTER);
    assert_eq!(
        path.metadata().unwrap().ino(),
        file.metadata().unwrap().ino()
    );
}

/// Runs `up` with a file size limit of 0, so that every write fails, as on a full volume.
fn build_up_without_space(state_directory: &Path) -> Command {
    let mut command = Command::new("sh");
    command
        .args(["-c", r#"trap "" XFSZ; ulimit -S -f 0; exec "$@""#, "sh"])
        .args([BINARY, "up", "--port", "0", "--state-dir"])
        .arg(state_directory)
        .args(SMALL_CLUSTER);
    command
}

/// Returns a ready cluster that has `flags` and a file size limit of 0, and its first API URL.
fn restart_without_space(flags: &[&str]) -> (TestCluster, String) {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    cluster.stop();
    // The next log is new, so `up` must also confirm its roster.
    for name in ["scheduler-0", "prefill-0", "decode-0"] {
        std::fs::remove_dir_all(cluster.state_directory.path().join(name)).unwrap();
    }
    let mut command = build_up_without_space(cluster.state_directory.path());
    cluster.up = command.args(flags).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(cluster.up.stdout.take().unwrap()).lines();
    let api_url = lines
        .find_map(|line| Some(line.ok()?.strip_prefix("  API")?.trim().to_owned()))
        .expect("`up` exited");
    (cluster, api_url)
}

fn list_child_pids(cluster: &TestCluster) -> Vec<u32> {
    let path = format!("/proc/{0}/task/{0}/children", cluster.up.id());
    let text = std::fs::read_to_string(path).unwrap();
    Vec::from_iter(text.split_whitespace().map(|pid| pid.parse().unwrap()))
}

fn remove_file_size_limits(cluster: &TestCluster) {
    for pid in list_child_pids(cluster)
        .into_iter()
        .chain([cluster.up.id()])
    {
        let arguments = ["--fsize=unlimited:", "--pid", &pid.to_string()];
        let status = Command::new("prlimit").args(arguments).status();
        assert!(status.unwrap().success());
    }
}

#[test]
fn up_serves_while_no_file_can_be_written_and_accepts_deletions_afterwards() {
    let (cluster, api_url) = restart_without_space(&[]);
    let body = format!(
        r#"{{"model": {}, "prompt": [1, 2, 3], "max_tokens": 2}}"#,
        cluster.manifest["model"]["name"]
    );
    wait_until("a completion gets 200", || {
        let request = ureq::post(format!("{api_url}/completions"));
        request.content_type("application/json").send(&body).ok()
    });
    let delete_cache = || ureq::delete(format!("{api_url}/cache")).call();
    assert!(matches!(delete_cache(), Err(ureq::Error::StatusCode(503))));

    remove_file_size_limits(&cluster);
    wait_until("cluster.json exists", || cluster.read_manifest());
    wait_until("a deletion gets 200", || {
        delete_cache().ok().filter(|reply| reply.status() == 200)
    });
}

#[test]
fn a_first_start_without_space_names_the_file_that_it_cannot_write() {
    let directory = tempfile::tempdir().unwrap();
    let output = build_up_without_space(directory.path()).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success());
    assert!(error.contains("generated-config.toml"), "{error}");
}

/// Returns once `up` has written `cluster.json`.
fn kill_gateway_before_space_returns() -> TestCluster {
    let (mut cluster, _) = restart_without_space(&["--gateways", "2"]);
    let is_gateway = |pid: &u32| {
        let command_line = std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
        command_line.unwrap().contains("gateway-1")
    };
    let pid = list_child_pids(&cluster)
        .into_iter()
        .find(is_gateway)
        .unwrap();
    kill(Pid::from_raw(pid as i32), Signal::SIGKILL).unwrap();
    wait_until("`up` has collected the exit", || {
        (!list_child_pids(&cluster).contains(&pid)).then_some(())
    });
    remove_file_size_limits(&cluster);
    cluster.manifest = wait_until("cluster.json exists", || cluster.read_manifest());
    cluster
}

#[test]
fn cluster_json_is_written_when_space_returns_although_a_node_has_exited() {
    kill_gateway_before_space_returns();
}

#[test]
fn a_new_roster_is_confirmed_when_space_returns_although_a_node_has_exited() {
    let cluster = kill_gateway_before_space_returns();
    let is_confirmed = (0..50).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        get_admin_text(cluster.get_process("scheduler-0"), "/deletions").is_some_and(|text| {
            serde_json::from_str::<Value>(&text).unwrap()["is_roster_new"] != true
        })
    });
    assert!(is_confirmed, "the new roster is unconfirmed");
}

/// An open bug: journal/bugs/volume-up-full-volume-remaining-cases.md.
#[test]
#[should_panic(expected = "generated-config.toml")]
fn up_starts_vllm_again_without_space() {
    // A start with vLLM leaves the engine's model in the generated config file.
    let flags = [&SMALL_CLUSTER[..], &["--set", "model.name=engine-model"]].concat();
    let mut cluster = TestCluster::start(&flags);
    cluster.stop();
    let mut command = build_up_without_space(cluster.state_directory.path());
    command.args(["--engine", "vllm", "--model", "engine-model"]);
    // `up` exits after the message, because this path has no `vllm`.
    let output = command.env("PATH", "/usr/bin:/bin").output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.contains("starting vLLM"), "{error}");
}

/// An open bug: journal/bugs/volume-up-full-volume-remaining-cases.md.
#[test]
#[should_panic(expected = "security.sha256")]
fn up_starts_without_space_in_a_directory_without_a_security_digest() {
    let mut cluster = TestCluster::start(&SMALL_CLUSTER);
    cluster.stop();
    // Release 0.3.0 does not write this file.
    std::fs::remove_file(cluster.state_directory.path().join("security.sha256")).unwrap();
    let mut command = build_up_without_space(cluster.state_directory.path());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    cluster.up = command.spawn().unwrap();
    let mut lines = BufReader::new(cluster.up.stdout.take().unwrap()).lines();
    assert!(
        lines.any(|line| line.unwrap().starts_with("ready: ")),
        "{}",
        std::io::read_to_string(cluster.up.stderr.take().unwrap()).unwrap()
    );
}
