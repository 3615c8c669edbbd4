//! The log moves to other schedulers.

use super::*;

fn set_scheduler_list(cluster: &TestCluster, names: &[&str]) {
    let addresses = names
        .iter()
        .map(|name| cluster.get_process(name)["address"].as_str().unwrap());
    crate::reload::edit_config(cluster, |config| {
        config.scheduler.addresses = addresses.map(String::from).collect();
    });
}

#[test]
fn the_only_scheduler_moves_to_another_address_under_its_name() {
    // The second gateway only provides a free address.
    let (cluster, client) = start_with_documents("--schedulers 1 --gateways 2");
    delete_cache(&client, QUERY, 200);
    kill_node(&cluster, "gateway-1");
    set_scheduler_list(&cluster, &["scheduler-0", "gateway-1"]);
    let new_scheduler = restart_node_with(&cluster, "gateway-1", |argv| {
        argv[1] = "scheduler".to_owned();
        ["--name", "--http-listen"]
            .iter()
            .for_each(|flag| remove_flag(argv, flag));
        let directory = cluster.state_directory.path().join("moved");
        argv.extend(
            [
                "--name",
                "scheduler-0",
                "--data-dir",
                directory.to_str().unwrap(),
            ]
            .map(String::from),
        );
    });
    let reload_old_nodes = || {
        for name in ["scheduler-0", "gateway-0"].iter().chain(&WORKERS) {
            cluster.send_signal(name, Signal::SIGHUP);
        }
    };
    reload_old_nodes();
    wait_for_status(&cluster, "gateway-1", |status| {
        status["overview"]["is_ready"] == true && status["deletions"]["accepted_count"] == 1
    });
    set_scheduler_list(&cluster, &["gateway-1"]);
    new_scheduler.send_signal(Signal::SIGHUP);
    reload_old_nodes();
    kill_node(&cluster, "scheduler-0");
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
    assert_eq!(count_fleet_disk_blocks(&cluster), DOCUMENT_BLOCKS);
}

#[test]
fn a_restarted_scheduler_says_how_to_go_on_without_a_removed_member() {
    let (cluster, client) = start_with_documents("--schedulers 3");
    SCHEDULERS[1..]
        .iter()
        .for_each(|name| kill_node(&cluster, name));
    set_scheduler_list(&cluster, &SCHEDULERS[..2]);
    cluster.send_signal("scheduler-0", Signal::SIGHUP);
    let _scheduler = restart_node(&cluster, "scheduler-1");
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["obstacle"]
            .to_string()
            .contains("confirm-roster")
    });
    require_success(&cluster, &["confirm-roster"]);
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
}

#[test]
fn a_dead_member_is_removed_after_another_has_been_stopped_and_started() {
    let (cluster, client) = start_with_documents("--schedulers 3");
    kill_node(&cluster, "scheduler-2");
    delete_cache(&client, QUERY, 202);
    cluster.send_signal("scheduler-1", Signal::SIGTERM);
    wait_for_exit(&cluster, "scheduler-1");
    let scheduler = restart_node(&cluster, "scheduler-1");
    wait_for_answer(&client, "DELETE", |answer| {
        answer["unconfirmed_schedulers"] == json!(["scheduler-2"])
    });
    set_scheduler_list(&cluster, &SCHEDULERS[..2]);
    cluster.send_signal("scheduler-0", Signal::SIGHUP);
    scheduler.send_signal(Signal::SIGHUP);
    wait_for_answer(&client, "DELETE", |answer| answer["pending"] == false);
}

#[test]
fn a_stopped_scheduler_counts_again_while_another_is_paused() {
    let (cluster, client) = start_with_documents("--schedulers 3");
    delete_cache(&client, QUERY, 200);
    // Among peers with equal answers, the one with the highest address becomes the witness.
    let paused_name = std::cmp::max_by_key("scheduler-0", "scheduler-2", |name| {
        let address = cluster.get_process(name)["address"].as_str().unwrap();
        address.parse::<std::net::SocketAddr>().unwrap()
    });
    cluster.send_signal(paused_name, Signal::SIGSTOP);
    cluster.send_signal("scheduler-1", Signal::SIGTERM);
    wait_for_exit(&cluster, "scheduler-1");
    kill_node(&cluster, paused_name);
    let _scheduler = restart_node(&cluster, "scheduler-1");
    wait_for_answer(&client, "DELETE", |answer| {
        answer["unconfirmed_schedulers"] == json!([paused_name])
    });
}
