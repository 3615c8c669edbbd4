//! A deletion stays in force through restarts, and through old, empty and lost disks.

mod drives;
mod members;
mod rollbacks;
mod roster;
mod stalls;

use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::{BINARY, TestCluster, wait_until};
use crate::documents::*;

const SALT: Option<&str> = Some("doc");
const QUERY: &str = "?cache_salt=doc";
const WORKERS: [&str; 2] = ["decode-0", "prefill-0"];
const SCHEDULERS: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];

fn list_flags(flags: &str) -> Vec<&str> {
    // With a slower SSD, the planner may prefer to recompute a part of a stored document.
    let settings = [
        "gateway.drain_delay=0s",
        "hardware.ssd_read_rate=1TB",
        API_KEYS,
    ];
    let settings = settings.into_iter().flat_map(|setting| ["--set", setting]);
    flags.split(' ').chain(settings).collect()
}

/// Starts two workers, and stores document 0 under `SALT` and document 1 without a salt.
fn start_with_documents(flags: &str) -> (TestCluster, Client) {
    let cluster = TestCluster::start(&list_flags(&format!("--prefill 1 --decode 1 {flags}")));
    let client = create_client(&cluster, "a");
    assert_eq!(list_hits(&client), [0, 0]);
    wait_for_disk_blocks(&cluster, 2 * DOCUMENT_BLOCKS);
    (cluster, client)
}

fn list_hits(client: &Client) -> [u64; 2] {
    [
        complete_document(client, 0, SALT),
        complete_document(client, 1, None),
    ]
}

fn restart_cluster(cluster: &mut TestCluster, flags: &str) -> Client {
    cluster.restart(&list_flags(flags));
    create_client(cluster, "a")
}

fn get_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    get_data_directory(cluster.get_process(name)).to_owned()
}

fn copy_directory(source: &Path, target: &Path) {
    _ = std::fs::remove_dir_all(target);
    let status = Command::new("cp").arg("-r").args([source, target]).status();
    assert!(status.unwrap().success());
}

/// Removes a node's ids and log, and keeps the files of its blocks.
fn remove_log_files(directory: &Path) {
    for entry in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        if !entry
            .file_name()
            .to_string_lossy()
            .starts_with("kvfleet-v2")
        {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
}

fn save_disk(cluster: &TestCluster, name: &str) {
    let directory = get_directory(cluster, name);
    copy_directory(&directory, &directory.with_extension("old"));
}

fn restore_disk(cluster: &TestCluster, name: &str) {
    let directory = get_directory(cluster, name);
    copy_directory(&directory.with_extension("old"), &directory);
}

/// Overwrites the log in place, so that the files keep their inodes as in a volume's rollback.
fn restore_snapshot(cluster: &TestCluster, name: &str) {
    let directory = get_directory(cluster, name);
    let [source, target] =
        [directory.with_extension("old"), directory].map(|path| path.join("kvfleet-v3.log"));
    std::fs::copy(source, target).unwrap();
}

fn restart_with_flag(cluster: &TestCluster, name: &str, flag: &str, value: &str) -> RestartedNode {
    restart_node_with(cluster, name, |argv| {
        remove_flag(argv, flag);
        argv.extend([flag, value].map(String::from));
    })
}

fn wait_for_status(cluster: &TestCluster, scheduler: &str, is_expected: impl Fn(&Value) -> bool) {
    let admin_url = cluster.get_process(scheduler)["admin_url"]
        .as_str()
        .unwrap();
    wait_until("the scheduler has the expected status", || {
        let response = ureq::get(format!("{admin_url}/status")).call().ok()?;
        is_expected(&serde_json::from_reader(response.into_body().into_reader()).ok()?)
            .then_some(())
    });
}

/// Waits until the scheduler accepts deletions, and its index has the document that is not deleted.
fn wait_for_verification(cluster: &TestCluster, scheduler: &str) {
    wait_for_status(cluster, scheduler, |status| {
        status["deletions"]["obstacle"].is_null()
            && status["deletions"]["unverified_worker_count"] == 0
            && status["overview"]["index"]["block_count"].as_u64() >= Some(DOCUMENT_BLOCKS)
    });
}

fn wait_for_answer(client: &Client, method: &str, is_expected: impl Fn(&Value) -> bool) {
    wait_until("/v1/cache gives the expected answer", || {
        let reply = client.send(method, &format!("/v1/cache{QUERY}"), "").ok()?;
        let status = reply.status;
        is_expected(&reply.read_json(status)).then_some(())
    });
}

/// Also works after `up` has stopped.
fn require_success(cluster: &TestCluster, arguments: &[&str]) {
    let processes = cluster.manifest["processes"].as_array().unwrap().iter();
    let schedulers = processes.filter(|process| process["role"] == "scheduler");
    let urls = schedulers.flat_map(|process| ["--url", process["admin_url"].as_str().unwrap()]);
    let status = Command::new(BINARY).args(arguments).args(urls).status();
    assert!(status.unwrap().success());
}

/// Waits until the gateway asks for `confirm-roster`, and runs that.
fn confirm_roster(cluster: &TestCluster, client: &Client) {
    wait_for_answer(client, "GET", |answer| {
        answer["required_action"]
            .to_string()
            .contains("kvfleet confirm-roster")
    });
    require_success(cluster, &["confirm-roster"]);
}

fn require_failure(cluster: &TestCluster, arguments: &[&str], expected_text: &str) {
    let output = run_command(cluster, arguments);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && message.contains(expected_text),
        "{message}"
    );
}

#[test]
fn a_salt_is_read_in_one_way_or_refused() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let delete = |query: &str, body: &str, expected_status| {
        let reply = client.send("DELETE", &format!("/v1/cache{query}"), body);
        reply.unwrap().read_json(expected_status)
    };
    for salt in ["a+b/c=", "100%", "%ff", "a&b"] {
        delete(&format!("?cache_salt={salt}"), "", 400);
    }
    for body in [
        "cache_salt=doc",
        "{}",
        " ",
        r#"["doc"]"#,
        r#"{"salt": "doc"}"#,
        r#"{"cache_salt": null}"#,
        r#"{"cache_salt": ""}"#,
        r#"{"cache_salt": 1}"#,
        r#"{"cache_salt": "a", "cache_salt": "b"}"#,
    ] {
        delete("", body, 400);
    }
    delete(QUERY, r#"{"cache_salt": "other"}"#, 400);
    let answer = delete("?cache_salt=a%2Bb/c=", "", 200);
    assert_eq!(
        (&answer["cache_salt"], &answer["erased_block_count"]),
        (&json!("a+b/c="), &json!(0))
    );
    assert_eq!(count_fleet_disk_blocks(&cluster), 2 * DOCUMENT_BLOCKS);

    let answer = delete("", r#"{"cache_salt": "doc"}"#, 200);
    assert_eq!(answer["cache_salt"], "doc");
    let erased_count = answer["erased_block_count"].as_u64().unwrap();
    assert!(
        (DOCUMENT_BLOCKS..=2 * DOCUMENT_BLOCKS).contains(&erased_count),
        "{answer}"
    );
    assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
}

#[test]
fn the_roster_and_deletions_survive_other_workers_and_scheduler_counts_under_up() {
    let (mut cluster, _) = start_with_documents("--schedulers 3");
    let client = restart_cluster(&mut cluster, "--workers 2 --schedulers 1");
    let answer = delete_cache(&client, QUERY, 202);
    assert_eq!(answer["unconfirmed_workers"], json!(WORKERS));

    let progress = client.get("/v1/cache").read_json(200);
    assert_eq!(
        (&progress["pending"], &progress["unconfirmed_workers"]),
        (&json!(true), &json!(WORKERS))
    );
    let text = String::from_utf8(run_command(&cluster, &["status"]).stdout).unwrap();
    assert!(
        text.contains("Pending deletions (1) wait for: decode-0"),
        "{text}"
    );
    wait_until("the metrics show the deletion", || {
        let metrics = fetch_admin_page(&cluster, "scheduler-0", "/metrics");
        metrics
            .contains("kvfleet_scheduler_pending_deletions 1\n")
            .then_some(())
    });

    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 2");
    // This run does not start the directories of the elastic workers.
    confirm_roster(&cluster, &client);
    assert_eq!(client.get("/v1/cache").read_json(200)["pending"], false);
    assert_eq!(count_fleet_disk_blocks(&cluster), DOCUMENT_BLOCKS);
    assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
    wait_for_status(&cluster, "scheduler-1", |status| {
        status["deletions"]["members"] == json!(SCHEDULERS[..2])
    });
}

#[test]
fn old_disks_that_start_first_serve_no_deleted_block() {
    let (mut cluster, client) = start_with_documents("--schedulers 3");
    let old_nodes = ["scheduler-0", "prefill-0", "decode-0"];
    old_nodes.iter().for_each(|name| save_disk(&cluster, name));
    kill_node(&cluster, "scheduler-1");
    let answer = delete_cache(&client, QUERY, 202);
    assert_eq!(answer["unconfirmed_schedulers"], json!(["scheduler-1"]));
    cluster.stop();
    old_nodes
        .iter()
        .for_each(|name| restore_disk(&cluster, name));

    // Two of three schedulers run, and no running node knows of the deletion.
    let _old_nodes = old_nodes.map(|name| restart_node(&cluster, name));
    let _nodes = ["scheduler-1", "gateway-0"].map(|name| restart_node(&cluster, name));
    wait_for_health(&client);
    assert_eq!(complete_document(&client, 0, SALT), 0);
    assert_eq!(complete_document(&client, 2, None), 0);
    wait_for_hit(&client, 2);

    let _scheduler = restart_node(&cluster, "scheduler-2");
    confirm_roster(&cluster, &client);
    wait_for_answer(&client, "GET", |answer| answer["pending"] == false);
    assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
}

#[test]
fn a_disk_from_before_the_truncation_is_erased() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let short_retention = |argv: &mut Vec<String>| {
        argv.extend(["--set", "pool.max_idle_age=500ms"].map(String::from))
    };
    for name in ["scheduler-0", "prefill-0", "decode-0"] {
        kill_node(&cluster, name);
    }
    let _scheduler = restart_node_with(&cluster, "scheduler-0", short_retention);
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == true);
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["retained_count"] == 0
    });
    let _workers = WORKERS.map(|name| restart_node(&cluster, name));
    wait_for_disk_blocks(&cluster, 0);
    assert_eq!(list_hits(&client), [0, 0]);
}

#[test]
fn after_the_loss_of_every_log_deletions_stay_pending_until_the_roster_is_confirmed() {
    let (mut cluster, _) = start_with_documents("--schedulers 3");
    cluster.stop();
    for name in SCHEDULERS {
        std::fs::remove_dir_all(get_directory(&cluster, name)).unwrap();
    }
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    assert_eq!(
        delete_cache(&client, QUERY, 202)["is_roster_unconfirmed"],
        true
    );
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
    assert!(run_command(&cluster, &["confirm-roster"]).status.success());
    delete_cache(&client, QUERY, 200);
}

#[test]
fn a_majority_removes_a_dead_scheduler_and_a_minority_needs_an_operator() {
    let (cluster, client) = start_with_documents("--schedulers 3");
    let set_schedulers = |names: &[&str]| {
        let get_address = |name: &&str| {
            cluster.get_process(name)["address"]
                .as_str()
                .unwrap()
                .to_owned()
        };
        crate::reload::edit_config(&cluster, |config| {
            config.scheduler.addresses = names.iter().map(get_address).collect();
        });
        for name in names.iter().chain(&WORKERS).chain(&["gateway-0"]) {
            cluster.send_signal(name, Signal::SIGHUP);
        }
    };
    kill_node(&cluster, "scheduler-2");
    set_schedulers(&SCHEDULERS[..2]);
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);

    kill_node(&cluster, "scheduler-1");
    set_schedulers(&SCHEDULERS[..1]);
    assert!(
        delete_cache(&client, QUERY, 503)
            .to_string()
            .contains("scheduler-1")
    );
    assert!(run_command(&cluster, &["confirm-roster"]).status.success());
    delete_cache(&client, QUERY, 200);
    assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
}

#[test]
fn a_worker_is_known_by_its_directory_and_not_by_its_name() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    require_failure(
        &cluster,
        &["decommission", "decode-0"],
        "last available decode worker",
    );
    kill_node(&cluster, "decode-0");
    let unnamed_worker = restart_node_with(&cluster, "decode-0", |argv| {
        ["--name", "--listen"]
            .iter()
            .for_each(|flag| remove_flag(argv, flag));
    });
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
    drop(unnamed_worker);
    let worker = restart_node(&cluster, "decode-0");
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
    drop(worker);

    let directory = get_directory(&cluster, "decode-0");
    std::fs::create_dir(directory.join("kvfleet-v2-512.blocks")).unwrap();
    let worker = restart_node(&cluster, "decode-0");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"][1] == "decode-0"
    });
    require_failure(
        &cluster,
        &["decommission", "decode-0", "--force"],
        "cannot open its data directory",
    );
    delete_cache(&client, QUERY, 202);
    drop(worker);

    std::fs::remove_dir_all(directory).unwrap();
    let _worker = restart_node(&cluster, "decode-0");
    wait_for_answer(&client, "DELETE", |answer| {
        answer["confirmed_worker_count"] == 2
            && answer["unconfirmed_workers"] == json!(["decode-0"])
    });
    assert!(
        run_command(&cluster, &["decommission", "decode-0", "--absent"])
            .status
            .success()
    );
    delete_cache(&client, QUERY, 200);
    require_failure(
        &cluster,
        &["decommission", "decode-0", "--absent"],
        "is connected",
    );
}

/// Like [`start_with_documents`], and stores document 2 under another salt.
fn start_with_salted_documents() -> (TestCluster, Client) {
    let (cluster, client) = start_with_documents("--schedulers 1");
    complete_document(&client, 2, Some("other"));
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);
    (cluster, client)
}

/// The unsalted blocks of release 0.2.0 may be pool values of the deleted salt.
fn check_hits_after_conversion(client: &Client) {
    assert_eq!(list_hits(client), [0, 0]);
    assert_eq!(complete_document(client, 2, Some("other")), DOCUMENT_BLOCKS);
}

fn encode_released_deletion(index: u32, salt: Option<&str>) -> Vec<u8> {
    let scope = kvfleet_protocol::CacheScope::new("a", salt);
    let (tenant, salt) = (scope.tenant.0.to_le_bytes(), scope.salt.to_le_bytes());
    [&[1; 8][..], &index.to_le_bytes(), &[0], &tenant, &salt].concat()
}

/// Replaces the worker's id and log with a log of release 0.2.0, which has these entries.
fn write_released_log(directory: &Path, entries: &[Vec<u8>]) {
    remove_log_files(directory);
    let mut bytes = Vec::new();
    for fields in entries {
        bytes.extend((fields.len() as u32).to_le_bytes());
        bytes.extend(fields);
        bytes.extend(twox_hash::XxHash3_64::oneshot(fields).to_le_bytes());
    }
    std::fs::write(directory.join("kvfleet-v2.deletions"), bytes).unwrap();
}

#[test]
fn released_directories_are_hidden_until_the_roster_is_confirmed() {
    let (mut cluster, client) = start_with_salted_documents();
    // A request exempts the unsalted blocks that it uses, so each of the two checks has its own document.
    complete_document(&client, 3, None);
    wait_for_disk_blocks(&cluster, 4 * DOCUMENT_BLOCKS);
    cluster.stop();
    std::fs::remove_dir_all(get_directory(&cluster, "scheduler-0")).unwrap();
    let encode_join = |name: &[u8]| [&[2; 8][..], &[0; 4], &[1], &[0; 4], name].concat();
    write_released_log(
        &get_directory(&cluster, "prefill-0"),
        &[
            encode_released_deletion(0, SALT),
            encode_join(b"decode-0"),
            encode_join(b"decode-7"),
        ],
    );
    write_released_log(&get_directory(&cluster, "decode-0"), &[]);

    let scheduler = restart_node_with(&cluster, "scheduler-0", |argv| {
        remove_flag(argv, "--data-dir")
    });
    let _nodes = ["decode-0", "prefill-0", "gateway-0"].map(|name| restart_node(&cluster, name));
    wait_for_health(&client);
    assert!(
        delete_cache(&client, QUERY, 503)
            .to_string()
            .contains("--data-dir")
    );
    assert_eq!(complete_document(&client, 0, SALT), 0);
    assert_eq!(complete_document(&client, 3, None), 0);

    drop(scheduler);
    let _scheduler = restart_node(&cluster, "scheduler-0");
    // The directory of decode-7 may have a deletion that no other has.
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["unconverted_workers"][1].is_string()
    });
    require_success(&cluster, &["confirm-roster"]);
    wait_for_verification(&cluster, "scheduler-0");
    wait_for_answer(&client, "GET", |answer| {
        answer["confirmed_worker_count"] == 2
            && answer["unconfirmed_workers"] == json!(["decode-7"])
    });
    check_hits_after_conversion(&client);
}

#[test]
fn up_with_fewer_workers_waits_for_the_deletions_in_a_released_directory() {
    let (mut cluster, _) = start_with_salted_documents();
    cluster.stop();
    std::fs::remove_dir_all(get_directory(&cluster, "scheduler-0")).unwrap();
    let directories = WORKERS.map(|name| get_directory(&cluster, name));
    let stopped_directory = directories[0].with_file_name("decode-1");
    copy_directory(&directories[0], &stopped_directory);
    let encode_join = |name: &str| [&[2; 8][..], &[0; 4], &[1], &[0; 4], name.as_bytes()].concat();
    let mut entries = Vec::from(["decode-0", "decode-1", "prefill-0"].map(encode_join));
    (directories.iter()).for_each(|directory| write_released_log(directory, &entries));
    entries.push(encode_released_deletion(0, SALT));
    write_released_log(&stopped_directory, &entries);

    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 1");
    let progress = client.get("/v1/cache").read_json(200);
    assert_eq!(progress["is_roster_unconfirmed"], true);
    assert_eq!(complete_document(&client, 0, SALT), 0);

    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 2 --schedulers 1");
    wait_for_answer(&client, "GET", |answer| answer["pending"] == false);
    check_hits_after_conversion(&client);
}

#[test]
fn no_deleted_block_is_served_while_restarted_nodes_load_a_long_log() {
    const RECORD_COUNT: u32 = 1_000_000;
    let (mut cluster, client) = start_with_documents("--schedulers 1");
    WORKERS.iter().for_each(|name| save_disk(&cluster, name));
    cluster.stop();
    let entries = (0..RECORD_COUNT).map(|index| {
        encode_released_deletion(
            index,
            SALT.filter(|_| index + 1 == RECORD_COUNT).or(Some("other")),
        )
    });
    write_released_log(
        &get_directory(&cluster, "decode-0"),
        &Vec::from_iter(entries),
    );
    let nodes = ["scheduler-0", "decode-0"].map(|name| restart_node(&cluster, name));
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["accepted_count"] == RECORD_COUNT
    });
    drop(nodes);

    WORKERS.iter().for_each(|name| restore_disk(&cluster, name));
    let _nodes = ["decode-0", "prefill-0", "gateway-0", "scheduler-0"]
        .map(|name| restart_node(&cluster, name));
    wait_for_health(&client);
    assert_eq!(complete_document(&client, 0, SALT), 0);
}

#[test]
fn a_clock_that_is_two_days_behind_and_then_corrected_expires_no_block() {
    let (mut cluster, client) = start_with_documents("--schedulers 1");
    let library = cluster.state_directory.path().join("late_clock.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/http_api/late_clock.c");
    let mut compiler = Command::new("cc");
    compiler
        .args(["-shared", "-fPIC", source, "-o"])
        .arg(&library);
    assert!(compiler.status().unwrap().success());
    cluster.stop();
    let other_nodes = ["scheduler-0", "gateway-0"].map(|name| restart_node(&cluster, name));
    let workers = WORKERS.map(|name| {
        restart_node_with(&cluster, name, |argv| {
            argv.splice(
                ..0,
                [
                    "env".to_owned(),
                    format!("LD_PRELOAD={}", library.display()),
                ],
            );
        })
    });
    wait_for_health(&client);
    complete_document(&client, 2, None);
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);

    let read_clock = |name| std::fs::read(get_directory(&cluster, name).join("clock")).unwrap();
    let late_readings = WORKERS.map(read_clock);
    std::fs::remove_file(&library).unwrap();
    for (name, late_reading) in WORKERS.into_iter().zip(late_readings) {
        wait_until("the correction is saved", || {
            (read_clock(name) != late_reading).then_some(())
        });
    }
    drop((workers, other_nodes));
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 1");
    assert_eq!(list_hits(&client), [DOCUMENT_BLOCKS; 2]);
    assert_eq!(complete_document(&client, 2, None), DOCUMENT_BLOCKS);
}

#[test]
fn puts_succeed_after_a_deletion_once_the_scheduler_restarts_without_its_directory() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let connect_client = || crate::retention::connect_pool_client(&cluster);
    let earlier_client = connect_client();
    let salt = kvfleet_client::PoolSalt::new(SALT);
    let deleted_scope = earlier_client.open_scope(salt).unwrap();
    for query in ["", QUERY] {
        delete_cache(&client, query, 200);
    }
    kill_node(&cluster, "scheduler-0");
    let _scheduler = restart_node_with(&cluster, "scheduler-0", |argv| {
        remove_flag(argv, "--data-dir")
    });
    for salt in [None, Some(salt)] {
        wait_until("a put succeeds and its value is read", || {
            let scope = salt
                .map(|salt| earlier_client.open_scope(salt))
                .transpose()
                .ok()?;
            let scoped_client = scope.map(|scope| earlier_client.with_scope(scope));
            let writer = scoped_client.as_ref().unwrap_or(&earlier_client);
            writer.put(&["key"], 0, &[[7; 5000]]).ok()?;
            (writer.get(&["key"], 0, &mut [[0; 5000]]).ok()? == [Some(5000)]).then_some(())
        });
    }
    // This client has no recent put, so only the scheduler can name the holder.
    let later_client = connect_client();
    wait_until("another client finds the value", || {
        (later_client.lookup(&["key"]).ok()? == 1).then_some(())
    });
    assert!(matches!(
        (later_client.with_scope(deleted_scope)).put(&["old"], 0, &[[7; 5000]]),
        Err(kvfleet_client::PoolError::NotStored { .. })
    ));
    complete_document(&client, 0, SALT);
    wait_for_hit(&client, 1);
}

#[test]
fn a_deletion_waits_for_a_killed_worker_whose_copy_has_its_last_revision() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let directory = get_directory(&cluster, "decode-0");
    let original = directory.with_extension("original");
    kill_node(&cluster, "decode-0");
    std::fs::rename(&directory, &original).unwrap();
    copy_directory(&original, &directory);
    let _worker = restart_node(&cluster, "decode-0");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"] == json!(["decode-0", "decode-0", "prefill-0"])
    });
    assert_eq!(
        delete_cache(&client, "", 202)["unconfirmed_workers"],
        json!(["decode-0"])
    );
    require_success(&cluster, &["decommission", "decode-0", "--absent"]);
    delete_cache(&client, "", 200);
}
