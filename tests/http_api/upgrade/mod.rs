//! Starts this build on the directories of a stopped cluster of release 0.4.0, which
//! `create_fixture.py` has archived. Three of its four workers lack a pending deletion.

use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use kvfleet_client::{PoolClient, PoolClientOptions, PoolSalt};
use serde_json::Value;
use tempfile::TempDir;

use crate::client::fetch_admin_page;
use crate::common::{BINARY, TestCluster, spawn_up, wait_until};
use crate::documents::*;

/// A tenant and a salt.
type Scope = (&'static str, Option<&'static str>);

const DELETED_SCOPE: Scope = ("a", Some("x"));
const KEPT_SCOPES: [Scope; 3] = [("a", Some("y")), ("a", None), ("b", Some("x"))];
const KEPT_BLOCKS: u64 = KEPT_SCOPES.len() as u64 * DOCUMENT_BLOCKS;
/// In each scope.
const VALUE_COUNT: usize = 16;
const SCHEDULERS: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];
/// With a slower SSD, the planner may prefer to recompute a part of a stored document.
const FLAGS: [&str; 6] = [
    "--prefill=2",
    "--decode=2",
    "--set=gateway.drain_delay=0s",
    "--set=hardware.ssd_read_rate=1TB",
    "--set",
    API_KEYS,
];

fn extract_fixture() -> TempDir {
    let directory = TempDir::new().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/http_api/upgrade/0.4.0.tar.xz"
    );
    let mut command = Command::new("tar");
    command.args(["--no-same-owner", "-xf", archive]);
    assert!(command.current_dir(&directory).status().unwrap().success());
    // Dates the stop to now, or the blocks would have exceeded `pool.max_idle_age`.
    let unix_time = UNIX_EPOCH.elapsed().unwrap().as_nanos();
    for name in ["prefill-0", "prefill-1", "decode-0", "decode-1"] {
        let path = directory.path().join(name).join("clock");
        let text = std::fs::read_to_string(&path).unwrap();
        let own_time = text.split_once(' ').unwrap().0;
        std::fs::write(path, format!("{own_time} {unix_time}")).unwrap();
    }
    directory
}

fn format_value((tenant, salt): Scope, index: usize) -> Vec<u8> {
    format!("value of {tenant}/{}/{index}", salt.unwrap_or_default()).into_bytes()
}

/// Returns the number of hits, and verifies each.
fn read_values(cluster: &TestCluster, scope: Scope) -> usize {
    let addresses = SCHEDULERS.map(|name| cluster.get_process(name)["address"].as_str().unwrap());
    let options = PoolClientOptions {
        api_key: Some(scope.0.to_owned()),
        timeout: Duration::from_secs(30),
        ..PoolClientOptions::new(addresses)
    };
    let mut client = PoolClient::connect(options).unwrap();
    if scope.1.is_some() {
        let open_scope = || client.open_scope(PoolSalt::new(scope.1)).ok();
        client = client.with_scope(wait_until("a scheduler opens the scope", open_scope));
    }
    let hits = (0..VALUE_COUNT).filter_map(|index| {
        let mut buffers = [[0; 64]];
        let length = client.get(&[index.to_string()], 0, &mut buffers).unwrap()[0]?;
        assert_eq!(buffers[0][..length], format_value(scope, index));
        Some(index)
    });
    hits.count()
}

fn count_disk_values(cluster: &TestCluster, scope: Scope) -> usize {
    let files =
        list_workers(cluster).flat_map(|worker| get_data_directory(worker).read_dir().unwrap());
    // A running worker can rename a temporary file meanwhile.
    let files = Vec::from_iter(files.filter_map(|file| std::fs::read(file.unwrap().path()).ok()));
    let is_on_disk = |value: &Vec<u8>| {
        (files.iter()).any(|bytes| bytes.windows(value.len()).any(|window| window == value))
    };
    let values = (0..VALUE_COUNT).map(|index| format_value(scope, index));
    values.filter(is_on_disk).count()
}

/// Requests each document only once, because a miss would store it again.
fn check_hits(cluster: &TestCluster) {
    wait_for_health(&create_client(cluster, "a"));
    for name in SCHEDULERS {
        wait_until("the scheduler has indexed the blocks and values", || {
            let status: Value =
                serde_json::from_str(&fetch_admin_page(cluster, name, "/status")).unwrap();
            let expected_count = KEPT_BLOCKS + (KEPT_SCOPES.len() * VALUE_COUNT) as u64;
            (status["deletions"]["unverified_worker_count"] == 0
                && status["overview"]["index"]["block_count"].as_u64() >= Some(expected_count))
            .then_some(())
        });
    }
    for scope in KEPT_SCOPES {
        wait_until("every value hits", || {
            (read_values(cluster, scope) == VALUE_COUNT).then_some(())
        });
    }
    assert_eq!(read_values(cluster, DELETED_SCOPE), 0);
    wait_for_disk_blocks(cluster, KEPT_BLOCKS);
    let count_hits =
        |(tenant, salt): Scope| complete_document(&create_client(cluster, tenant), 0, salt);
    assert_eq!(count_hits(DELETED_SCOPE), 0);
    assert_eq!(KEPT_SCOPES.map(count_hits), [DOCUMENT_BLOCKS; 3]);
}

fn check_deletion_completes(cluster: &TestCluster) {
    let client = create_client(cluster, DELETED_SCOPE.0);
    wait_until("no deletion is pending", || {
        let reply = Some(client.get("/v1/cache")).filter(|reply| reply.status == 200)?;
        (reply.read_json(200)["pending"] == false).then_some(())
    });
    assert_eq!(count_disk_values(cluster, DELETED_SCOPE), 0);
}

#[test]
fn up_keeps_the_cache_and_completes_the_deletion_of_release_0_4_0() {
    let directory = extract_fixture();
    let cluster = TestCluster::from_process(spawn_up(&directory, &FLAGS), directory);
    check_hits(&cluster);
    check_deletion_completes(&cluster);
}

#[test]
fn directories_of_release_0_4_0_open_as_one_of_several() {
    let (directory, flags) = (
        extract_fixture(),
        [&FLAGS[..], &["--set=hardware.ssd_count=2"]].concat(),
    );
    let cluster = TestCluster::from_process(spawn_up(&directory, &flags), directory);
    check_hits(&cluster);
    check_deletion_completes(&cluster);
}

#[test]
fn separate_nodes_keep_the_cache_and_complete_the_deletion_of_release_0_4_0() {
    // `up` only provides the nodes' addresses and command lines.
    let mut cluster = TestCluster::start(&FLAGS);
    cluster.stop();
    let fixture = extract_fixture();
    let processes = cluster.manifest["processes"].as_array().unwrap();
    let names = processes
        .iter()
        .map(|process| process["name"].as_str().unwrap());
    for name in names.clone().filter(|name| !name.starts_with("gateway")) {
        let directory = get_data_directory(cluster.get_process(name));
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(fixture.path().join(name), directory).unwrap();
    }
    assert!(count_fleet_disk_blocks(&cluster) > KEPT_BLOCKS);
    assert!(count_disk_values(&cluster, DELETED_SCOPE) > 0);

    let _nodes = Vec::from_iter(names.map(|name| restart_node(&cluster, name)));
    let urls = SCHEDULERS.map(|name| cluster.get_process(name)["admin_url"].as_str().unwrap());
    for url in urls {
        wait_until("the scheduler is healthy", || {
            ureq::get(format!("{url}/health")).call().ok()
        });
    }
    check_hits(&cluster);
    let mut command = Command::new(BINARY);
    command.args(["confirm-roster", "--url", urls[0]]);
    assert!(command.stdout(Stdio::null()).status().unwrap().success());
    check_deletion_completes(&cluster);
}
