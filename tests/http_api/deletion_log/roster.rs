//! The roster through restored backups, wrong lists of schedulers and ambiguous names.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;

use super::*;

#[test]
fn workers_remember_a_join_that_the_restored_schedulers_lack() {
    let (mut cluster, _) = start_with_documents("--schedulers 3");
    cluster.stop();
    SCHEDULERS.iter().for_each(|name| save_disk(&cluster, name));
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 2");
    assert_eq!(client.get("/v1/cache").read_json(200)["pending"], false);
    // In this run, the verification itself brings the join, and SSD writes follow the saved log.
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    complete_document(&client, 2, None);
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);
    cluster.stop();
    SCHEDULERS
        .iter()
        .for_each(|name| restore_disk(&cluster, name));

    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    assert_eq!(
        delete_cache(&client, QUERY, 202)["is_roster_unconfirmed"],
        true
    );
    assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
    assert!(run_command(&cluster, &["confirm-roster"]).status.success());
    delete_cache(&client, QUERY, 200);
    // The workers do not report the same loss again.
    restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["has_majority_restarted"] == true
    });
}

/// Takes a backup, lets two more workers join, restores the schedulers, and deletes without those
/// workers. `save` and `restore` get the name of each scheduler.
fn check_deletion_after_restore(
    scheduler_count: usize,
    save: fn(&TestCluster, &str),
    restore: fn(&TestCluster, &str),
) {
    let (names, flag) = (
        &SCHEDULERS[..scheduler_count],
        format!("--schedulers {scheduler_count}"),
    );
    let (mut cluster, _) = start_with_documents(&flag);
    cluster.stop();
    names.iter().for_each(|name| save(&cluster, name));
    list_hits(&restart_cluster(
        &mut cluster,
        &format!("--workers 2 {flag}"),
    ));
    cluster.stop();
    names.iter().for_each(|name| restore(&cluster, name));
    let client = restart_cluster(&mut cluster, &format!("--prefill 1 --decode 1 {flag}"));
    let status = client.send("DELETE", "/v1/cache", "").unwrap().status;
    assert_ne!(status, 200, "the restored roster passes for a complete one");
    require_success(&cluster, &["confirm-roster"]);
    delete_cache(&client, QUERY, 200);
}

#[test]
fn a_restore_is_noticed_although_only_stopped_workers_knew_the_later_roster() {
    for scheduler_count in [1, 3] {
        check_deletion_after_restore(scheduler_count, save_disk, restore_disk);
    }
}

#[test]
fn a_snapshot_is_noticed_although_only_stopped_workers_knew_the_later_roster() {
    check_deletion_after_restore(1, save_disk, restore_snapshot);
}

#[test]
fn workers_that_a_snapshot_lacks_erase_and_report_the_loss_when_they_return() {
    let (mut cluster, _) = start_with_documents("--schedulers 1");
    cluster.stop();
    save_disk(&cluster, "scheduler-0");
    list_hits(&restart_cluster(&mut cluster, "--workers 2 --schedulers 1"));
    wait_for_disk_blocks(&cluster, 2 * DOCUMENT_BLOCKS);
    cluster.stop();
    restore_snapshot(&cluster, "scheduler-0");
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 1");
    wait_for_answer(&client, "DELETE", |answer| {
        answer["confirmed_worker_count"] == 2
    });

    let client = restart_cluster(&mut cluster, "--workers 2 --schedulers 1");
    wait_for_answer(&client, "GET", |answer| {
        answer["is_roster_unconfirmed"] == true
    });
    wait_for_disk_blocks(&cluster, DOCUMENT_BLOCKS);
    assert_eq!(complete_document(&client, 0, SALT), 0);
}

#[test]
fn up_needs_no_confirmation_for_copied_logs_that_have_all_of_its_workers() {
    let (mut cluster, _) = start_with_documents("--schedulers 3");
    cluster.stop();
    for name in SCHEDULERS {
        save_disk(&cluster, name);
        restore_disk(&cluster, name);
    }
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    delete_cache(&client, QUERY, 200);
}

#[test]
fn a_new_log_stays_unconfirmed_although_no_running_node_knew_the_lost_one() {
    let (mut cluster, _) = start_with_documents("--schedulers 1");
    cluster.stop();
    std::fs::remove_dir_all(get_directory(&cluster, "scheduler-0")).unwrap();
    let client = restart_cluster(&mut cluster, "--workers 2 --schedulers 1");
    assert_eq!(
        delete_cache(&client, QUERY, 202)["is_roster_unconfirmed"],
        true
    );
}

#[test]
fn up_starts_with_fewer_schedulers_although_the_others_directories_are_lost() {
    for (kept_count, expected_status) in [(2, 200), (1, 202)] {
        let (mut cluster, _) = start_with_documents("--schedulers 3");
        cluster.stop();
        for name in &SCHEDULERS[kept_count..] {
            std::fs::remove_dir_all(get_directory(&cluster, name)).unwrap();
        }
        let flags = format!("--prefill 1 --decode 1 --schedulers {kept_count}");
        let client = restart_cluster(&mut cluster, &flags);
        delete_cache(&client, QUERY, expected_status);
        assert_eq!(list_hits(&client), [0, DOCUMENT_BLOCKS]);
    }
}

#[test]
fn schedulers_that_list_only_themselves_create_no_logs_and_erase_no_block() {
    let (mut cluster, client) = start_with_documents("--schedulers 3");
    cluster.stop();
    let schedulers = SCHEDULERS.map(|name| {
        save_disk(&cluster, name);
        std::fs::remove_dir_all(get_directory(&cluster, name)).unwrap();
        let address = cluster.get_process(name)["address"].as_str().unwrap();
        restart_with_flag(&cluster, name, "--schedulers", address)
    });
    let followers = ["prefill-0", "decode-0", "gateway-0"].map(|name| restart_node(&cluster, name));
    wait_for_health(&client);
    for name in SCHEDULERS {
        wait_for_status(&cluster, name, |status| {
            status["overview"]["is_ready"] == true && status["overview"]["gateway_count"] == 1
        });
    }
    let error = delete_cache(&client, QUERY, 503).to_string();
    assert!(error.contains("the same list of schedulers"), "{error}");
    drop((schedulers, followers));

    SCHEDULERS
        .iter()
        .for_each(|name| restore_disk(&cluster, name));
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1");
    assert_eq!(list_hits(&client), [DOCUMENT_BLOCKS; 2]);
}

#[test]
fn decommission_refuses_a_name_that_several_directories_have() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 2 --schedulers 1"));
    let command = ["decommission", "decode-0", "--force"];
    kill_node(&cluster, "decode-1");
    let same_name_peer = restart_with_flag(&cluster, "decode-1", "--name", "decode-0");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"][1] == "decode-0"
    });
    require_failure(&cluster, &command, "several connected workers");

    drop(same_name_peer);
    delete_cache(&create_client(&cluster, "a"), QUERY, 202);
    require_failure(&cluster, &command, "and to an absent disk");
    assert!(
        run_command(&cluster, &["decommission", "decode-0", "--absent"])
            .status
            .success()
    );
    assert!(run_command(&cluster, &command).status.success());
}

#[test]
fn a_failed_decommission_of_a_paused_worker_has_no_effect() {
    let (cluster, client) =
        start_with_documents("--schedulers 1 --set scheduler.worker_removal_timeout=5s");
    cluster.send_signal("decode-0", Signal::SIGSTOP);
    require_failure(
        &cluster,
        &["decommission", "decode-0", "--force"],
        "was disconnected before it had finished. If it had begun to hand over its blocks",
    );
    cluster.send_signal("decode-0", Signal::SIGCONT);
    wait_for_roster_state(&cluster, "connected");
    // A command that had waited in the worker's socket would take effect in this time.
    std::thread::sleep(std::time::Duration::from_secs(3));
    wait_for_roster_state(&cluster, "connected");
    wait_for_health(&client);
    wait_for_hit(&client, 1);
}

#[test]
fn decommission_waits_for_a_paused_scheduler_only_once() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 2"));
    cluster.send_signal("scheduler-0", Signal::SIGSTOP);
    // Like the paused scheduler's admin port, this one leaves every request in its accept queue.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let paused_url = format!("http://{}", listener.local_addr().unwrap());
    let mut command = Command::new(BINARY);
    command.args(["decommission", "decode-1", "--url", &paused_url]);
    for name in &SCHEDULERS[1..] {
        command.args([
            "--url",
            cluster.get_process(name)["admin_url"].as_str().unwrap(),
        ]);
    }
    assert!(command.status().unwrap().success());
    listener.set_nonblocking(true).unwrap();
    let (probes, queries): (Vec<_>, Vec<_>) = (listener.incoming().map_while(Result::ok))
        .filter_map(|socket| BufReader::new(socket).lines().next())
        .map(Result::unwrap)
        .partition(|line| line == "GET /deletions?probe HTTP/1.1");
    // Each query waits for the whole timeout of 5 s. A unit test covers the timeout of a probe.
    assert_eq!(queries, ["GET /roster/decode%2D1 HTTP/1.1"]);
    assert!(!probes.is_empty());
    cluster.send_signal("scheduler-0", Signal::SIGCONT);
}

#[test]
fn a_scheduler_without_the_running_workers_connection_does_not_remove_it() {
    let (cluster, client) = start_with_documents("--schedulers 3");
    let command = ["decommission", "decode-0", "--absent"];
    kill_node(&cluster, "decode-0");
    std::fs::remove_dir_all(get_directory(&cluster, "decode-0")).unwrap();
    let start_worker = || {
        let address = cluster.get_process("scheduler-0")["address"]
            .as_str()
            .unwrap();
        let worker = restart_with_flag(&cluster, "decode-0", "--schedulers", address);
        wait_for_roster_state(&cluster, "connected");
        worker
    };
    drop(start_worker());
    wait_for_roster_state(&cluster, "absent");
    require_failure(&cluster, &command, "2 disks have the name");

    // A paused worker cannot have its entry restored.
    let worker = start_worker();
    worker.send_signal(Signal::SIGSTOP);
    require_success(&cluster, &command);
    drop(worker);
    assert_eq!(
        delete_cache(&client, QUERY, 202)["unconfirmed_workers"],
        json!(["decode-0"])
    );
}

fn wait_for_roster_state(cluster: &TestCluster, state: &str) {
    wait_until(&format!("decode-0 is {state}"), || {
        fetch_admin_page(cluster, "scheduler-0", "/roster/decode-0")
            .contains(state)
            .then_some(())
    });
}

#[test]
fn concurrent_decommissions_leave_a_worker_of_the_role() {
    let cluster = &TestCluster::start(&list_flags("--prefill 1 --decode 2"));
    let results = std::thread::scope(|scope| {
        ["decode-0", "decode-1"]
            .map(|name| scope.spawn(move || run_command(cluster, &["decommission", name])))
            .map(|thread| thread.join().unwrap().status.success())
    });
    assert_ne!(results[0], results[1]);
}

#[test]
fn a_gateway_returns_a_deletion_that_all_restored_disks_lack() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let names = ["scheduler-0", "prefill-0", "decode-0"];
    names.iter().for_each(|name| save_disk(&cluster, name));
    delete_cache(&client, QUERY, 200);
    names.iter().for_each(|name| kill_node(&cluster, name));
    names.iter().for_each(|name| restore_disk(&cluster, name));
    let _nodes = names.map(|name| restart_node(&cluster, name));
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["accepted_count"] == 1
            && status["deletions"]["is_roster_unconfirmed"] == true
    });
    wait_for_disk_blocks(&cluster, DOCUMENT_BLOCKS);
}

#[test]
fn the_status_shows_a_tenant_only_its_own_deletions() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let other_client = create_client(&cluster, "b");
    delete_cache(&other_client, QUERY, 200);
    kill_node(&cluster, "decode-0");
    delete_cache(&client, QUERY, 202);
    for (client, expected_workers) in [(client, json!(["decode-0"])), (other_client, json!([]))] {
        assert_eq!(
            client.get("/v1/cache").read_json(200)["unconfirmed_workers"],
            expected_workers
        );
    }
}

#[test]
fn the_status_hides_another_tenants_pending_deletion_after_its_record_is_dropped() {
    let flags = "--prefill 1 --decode 1 --schedulers 1 --set pool.max_idle_age=2s";
    let cluster = TestCluster::start(&list_flags(flags));
    kill_node(&cluster, "decode-0");
    delete_cache(&create_client(&cluster, "a"), QUERY, 202);
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["retained_count"] == 0
    });
    let answer = create_client(&cluster, "b").get("/v1/cache").read_json(200);
    assert_eq!(
        answer["pending"], false,
        "the status shows the other tenant's deletion"
    );
    let answer = create_client(&cluster, "a").get("/v1/cache").read_json(200);
    assert_eq!(answer["pending"], true);
}

/// A known issue: see README.md.
#[test]
#[should_panic(expected = "a tenant sees the name of a worker")]
fn the_status_hides_the_names_of_workers() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 1 --schedulers 1"));
    kill_node(&cluster, "decode-0");
    let answer = delete_cache(&create_client(&cluster, "a"), QUERY, 202);
    assert!(
        !answer.to_string().contains("decode-0"),
        "a tenant sees the name of a worker"
    );
}

#[test]
fn the_status_names_the_disk_error_of_a_worker_whose_directory_was_removed() {
    let (cluster, client) = start_with_documents("--schedulers 1");
    let directory = get_directory(&cluster, "prefill-0");
    std::fs::rename(&directory, directory.with_extension("old")).unwrap();
    delete_cache(&client, QUERY, 202);
    let text = String::from_utf8(run_command(&cluster, &["status"]).stdout).unwrap();
    assert!(
        text.contains("prefill-0 (disk error)") && !text.contains("--absent"),
        "{text}"
    );
    require_failure(
        &cluster,
        &["decommission", "prefill-0", "--force"],
        "cannot write",
    );
    std::fs::create_dir(directory).unwrap();
    wait_for_answer(&client, "GET", |answer| answer["pending"] == false);

    // The moved directory has the blocks, so the new one must not replace it on the roster.
    complete_document(&client, 2, None);
    cluster.send_signal("prefill-0", Signal::SIGTERM);
    wait_for_exit(&cluster, "prefill-0");
    let _worker = restart_node(&cluster, "prefill-0");
    wait_for_answer(&client, "DELETE", |answer| {
        answer["confirmed_worker_count"] == 2
            && answer["unconfirmed_workers"] == json!(["prefill-0"])
    });
}

#[test]
fn up_follows_a_rotated_admin_token_and_takes_a_refused_poll_for_an_external_worker() {
    let (cluster, _) = start_with_documents(r#"--schedulers 1 --set security.admin_token="first""#);
    let [config_path, record_path] = ["generated-config.toml", "external-workers"]
        .map(|name| cluster.state_directory.path().join(name));
    let text = std::fs::read_to_string(&config_path).unwrap();
    let write_token =
        |token| std::fs::write(&config_path, text.replace("\"first\"", token)).unwrap();
    let send_to_up = |signal| crate::common::signal_process(cluster.up.id(), signal);
    // The scheduler gets a token that `up` never reads.
    send_to_up(Signal::SIGSTOP);
    write_token("\"second\"");
    cluster.send_signal("scheduler-0", Signal::SIGHUP);
    let url = format!(
        "{}/deletions",
        cluster.get_process("scheduler-0")["admin_url"]
            .as_str()
            .unwrap()
    );
    wait_until("the scheduler has the second token", || {
        ureq::get(&url)
            .header("authorization", "Bearer second")
            .call()
            .ok()
    });
    write_token("\"first\"");
    send_to_up(Signal::SIGCONT);
    wait_until("the file exists", || record_path.exists().then_some(()));
    write_token("\"second\"");
    wait_until("the file is removed", || {
        (!record_path.exists()).then_some(())
    });
}

#[test]
fn up_confirms_no_roster_after_an_external_worker_has_joined() {
    let (mut cluster, _) = start_with_documents("--schedulers 1");
    // No other directory of the cluster learns of the join.
    WORKERS.iter().for_each(|name| kill_node(&cluster, name));
    save_disk(&cluster, "scheduler-0");
    let directory = tempfile::tempdir().unwrap();
    let worker = restart_with_flag(
        &cluster,
        "decode-0",
        "--data-dir",
        directory.path().to_str().unwrap(),
    );
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"][1] == "decode-0"
    });
    drop(worker);
    cluster.stop();
    restore_snapshot(&cluster, "scheduler-0");
    let flags = "--prefill 1 --decode 1 --schedulers 1";
    let client = restart_cluster(&mut cluster, flags);
    assert_eq!(
        delete_cache(&client, QUERY, 202)["is_roster_unconfirmed"],
        true
    );
    confirm_roster(&cluster, &client);
    delete_cache(&restart_cluster(&mut cluster, flags), QUERY, 200);
}

#[test]
fn up_records_a_local_worker_whose_directory_has_left_the_state_directory() {
    let (mut cluster, _) = start_with_documents("--schedulers 1");
    kill_node(&cluster, "decode-0");
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("moved");
    std::fs::rename(get_directory(&cluster, "decode-0"), &directory).unwrap();
    let _worker = restart_with_flag(
        &cluster,
        "decode-0",
        "--data-dir",
        directory.to_str().unwrap(),
    );
    cluster.stop();
    assert!(
        cluster
            .state_directory
            .path()
            .join("external-workers")
            .exists()
    );
}

#[test]
fn up_confirms_the_roster_beside_a_decommissioned_directory() {
    let mut cluster = TestCluster::start(&list_flags("--prefill 1 --decode 2 --schedulers 1"));
    require_success(&cluster, &["decommission", "decode-1"]);
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 1");
    delete_cache(&client, QUERY, 200);
}
