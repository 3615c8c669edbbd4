//! The roster through restored backups, wrong lists of schedulers and ambiguous names.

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
    let namesake = restart_with_flag(&cluster, "decode-1", "--name", "decode-0");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["roster"][1] == "decode-0"
    });
    require_failure(&cluster, &command, "several connected workers");

    drop(namesake);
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
fn a_failed_decommission_of_a_paused_worker_says_that_it_may_still_take_effect() {
    let flags = "--prefill 1 --decode 2 --schedulers 1 --set scheduler.worker_removal_timeout=5s";
    let cluster = TestCluster::start(&list_flags(flags));
    cluster.send_signal("decode-1", Signal::SIGSTOP);
    require_failure(
        &cluster,
        &["decommission", "decode-1", "--force"],
        "may still hand over",
    );
}

fn restart_with_flag(cluster: &TestCluster, name: &str, flag: &str, value: &str) -> RestartedNode {
    restart_node_with(cluster, name, |argv| {
        remove_flag(argv, flag);
        argv.extend([flag, value].map(String::from));
    })
}
