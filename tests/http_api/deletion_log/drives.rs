//! Workers with several data directories.

use super::*;

const FLAGS: &str = "--schedulers 1 --set hardware.ssd_count=2";

/// Returns a worker whose second directory has blocks, the other worker, and that directory.
fn find_holder(cluster: &TestCluster) -> (&'static str, &'static str, PathBuf) {
    let get_second = |name| {
        PathBuf::from(
            cluster.get_process(name)["other_data_dirs"][0]
                .as_str()
                .unwrap(),
        )
    };
    let mut names = WORKERS;
    names.sort_by_key(|name| list_directory_blocks(&get_second(name)).len());
    assert!(!list_directory_blocks(&get_second(names[1])).is_empty());
    (names[1], names[0], get_second(names[1]))
}

fn wait_for_lost_drive(cluster: &TestCluster, name: &str) {
    wait_for_status(cluster, "scheduler-0", |status| {
        status["deletions"]["lost_drive_workers"] == json!([name])
    });
    let metrics = fetch_admin_page(cluster, name, "/metrics");
    for line in [
        r#"kvfleet_drive_up{drive="0"} 1"#,
        r#"kvfleet_drive_up{drive="1"} 0"#,
    ] {
        assert!(metrics.contains(line), "{metrics}");
    }
}

#[test]
fn a_deletion_waits_for_a_drive_that_fails_and_then_moves_to_another_worker() {
    let (cluster, client) = start_with_documents(FLAGS);
    let (holder, other_worker, directory) = find_holder(&cluster);
    std::fs::rename(&directory, directory.with_extension("old")).unwrap();
    wait_for_lost_drive(&cluster, holder);
    let text = String::from_utf8(run_command(&cluster, &["status"]).stdout).unwrap();
    assert!(text.contains(&format!("lost drive: {holder}")), "{text}");
    wait_for_hit(&client, 1);
    assert_eq!(
        delete_cache(&client, "", 202)["unconfirmed_workers"],
        json!([holder])
    );

    std::fs::rename(directory.with_extension("old"), &directory).unwrap();
    assert_eq!(
        count_fleet_disk_blocks(&cluster),
        list_directory_blocks(&directory).len() as u64
    );
    kill_node(&cluster, other_worker);
    let _worker = restart_node_with(&cluster, other_worker, |argv| {
        argv.splice(
            2..2,
            ["--data-dir".to_owned(), directory.display().to_string()],
        );
    });
    wait_for_answer(&client, "GET", |answer| answer["pending"] == false);
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
}

#[test]
fn a_worker_starts_without_a_broken_drive_and_is_decommissioned_once_that_is_declared_destroyed() {
    let (cluster, client) = start_with_documents("--schedulers 1 --set hardware.ssd_count=3");
    let (holder, other_worker, directory) = find_holder(&cluster);
    kill_node(&cluster, holder);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::write(&directory, "").unwrap();
    let _worker = restart_node(&cluster, holder);
    wait_for_lost_drive(&cluster, holder);
    delete_cache(&client, QUERY, 202);
    require_failure(
        &cluster,
        &["decommission", holder, "--force"],
        "absent disk",
    );
    require_success(&cluster, &["decommission", holder, "--absent"]);
    delete_cache(&client, QUERY, 200);
    require_success(&cluster, &["decommission", holder, "--force"]);
    for name in [holder.to_owned(), format!("{holder}-drive-2")] {
        assert!(list_directory_blocks(&directory.with_file_name(name)).is_empty());
    }
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"] == json!(vec![other_worker; 3])
    });
}

#[test]
fn a_copy_from_before_the_loss_of_a_drive_does_not_replace_it() {
    let (cluster, client) = start_with_documents(FLAGS);
    let (holder, _, directory) = find_holder(&cluster);
    let [copy, unmounted] = ["copy", "unmounted"].map(|name| directory.with_extension(name));
    // While the worker is paused, the copy gets its latest revision.
    cluster.send_signal(holder, Signal::SIGSTOP);
    copy_directory(&directory, &copy);
    std::fs::rename(&directory, &unmounted).unwrap();
    cluster.send_signal(holder, Signal::SIGCONT);
    wait_for_lost_drive(&cluster, holder);
    wait_until("the lost drive has saved a later revision", || {
        let [old, new] = [&copy, &unmounted].map(|path| kvfleet_store::list_starts(path).unwrap());
        (old != new).then_some(())
    });
    cluster.send_signal(holder, Signal::SIGTERM);
    wait_for_exit(&cluster, holder);
    std::fs::rename(&copy, &directory).unwrap();
    let _worker = restart_node(&cluster, holder);
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["absent_workers"] == json!([holder])
    });
    assert_eq!(
        delete_cache(&client, QUERY, 202)["unconfirmed_workers"],
        json!([holder])
    );
}

#[test]
fn a_new_roster_is_not_confirmed_beside_a_lost_drive() {
    let (cluster, client) = start_with_documents(FLAGS);
    let (holder, _, directory) = find_holder(&cluster);
    std::fs::rename(&directory, directory.with_extension("unmounted")).unwrap();
    wait_for_lost_drive(&cluster, holder);
    kill_node(&cluster, "scheduler-0");
    std::fs::remove_dir_all(get_directory(&cluster, "scheduler-0")).unwrap();
    let _scheduler = restart_node(&cluster, "scheduler-0");
    wait_for_status(&cluster, "scheduler-0", |status| {
        let status = &status["deletions"];
        status["lost_drive_workers"] == json!([holder]) && status["obstacle"].is_null()
    });
    require_failure(&cluster, &["confirm-roster"], "lacks a lost drive");
    require_failure(
        &cluster,
        &["decommission", holder, "--force"],
        "absent disk",
    );
    require_success(&cluster, &["decommission", holder, "--absent"]);
    confirm_roster(&cluster, &client);
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
}

#[test]
fn several_lost_drives_of_a_running_worker_leave_the_roster_only_with_force() {
    let (cluster, client) = start_with_documents("--schedulers 1 --set hardware.ssd_count=3");
    let (holder, _, directory) = find_holder(&cluster);
    std::fs::rename(&directory, directory.with_extension("unmounted")).unwrap();
    std::fs::remove_dir_all(directory.with_file_name(format!("{holder}-drive-2"))).unwrap();
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["absent_workers"] == json!([holder, holder])
    });
    require_failure(&cluster, &["decommission", holder, "--absent"], "2 disks");
    delete_cache(&client, QUERY, 202);
    require_success(&cluster, &["decommission", holder, "--absent", "--force"]);
    delete_cache(&client, QUERY, 200);
}

#[test]
fn up_keeps_every_block_when_drives_are_added_and_waits_for_removed_ones() {
    let (mut cluster, _) = start_with_documents("--schedulers 1");
    for _ in 0..2 {
        let client = restart_cluster(&mut cluster, &format!("--prefill 1 --decode 1 {FLAGS}"));
        assert_eq!(list_hits(&client), [DOCUMENT_BLOCKS; 2]);
        delete_cache(&client, "?cache_salt=other", 200);
    }
    let client = restart_cluster(&mut cluster, "--prefill 1 --decode 1 --schedulers 1");
    assert_eq!(
        delete_cache(&client, QUERY, 202)["unconfirmed_workers"],
        json!(WORKERS)
    );
}

#[test]
fn a_repeated_directory_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new(BINARY);
    command.args([
        "worker",
        "--role=decode",
        "--data-dir=a",
        "--data-dir=./a/",
        "--schedulers",
    ]);
    command
        .arg(listener.local_addr().unwrap().to_string())
        .current_dir(&directory);
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains("more than once"), "{message}");
}
