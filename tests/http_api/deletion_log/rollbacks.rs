//! Rollbacks, clones and restarts of nodes that run without `up`, which would confirm the roster.

use std::collections::BTreeMap;

use super::*;

const GATEWAY: [&str; 1] = ["gateway-0"];
const LATE_WORKERS: [&str; 2] = ["decode-1", "prefill-1"];

struct Deployment {
    nodes: BTreeMap<&'static str, RestartedNode>,
    client: Client,
    /// Is stopped, and provides the command lines.
    cluster: TestCluster,
}

impl Deployment {
    /// Starts a new cluster without `LATE_WORKERS`, and confirms its roster.
    fn start() -> Self {
        let mut cluster = TestCluster::start(&list_flags("--prefill 2 --decode 2"));
        cluster.stop();
        for name in SCHEDULERS.iter().chain(&WORKERS).chain(&LATE_WORKERS) {
            remove_log_files(&get_directory(&cluster, name));
        }
        let mut deployment = Self {
            nodes: BTreeMap::new(),
            client: create_client(&cluster, "a"),
            cluster,
        };
        deployment.start_nodes(&[&SCHEDULERS[..], &GATEWAY, &WORKERS].concat());
        deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
        confirm_roster(&deployment.cluster, &deployment.client);
        delete_cache(&deployment.client, QUERY, 200);
        deployment
    }

    fn start_nodes(&mut self, names: &[&'static str]) {
        (self.nodes).extend(
            names
                .iter()
                .map(|&name| (name, restart_node(&self.cluster, name))),
        );
    }

    fn stop_nodes(&mut self, names: &[&str], signal: Signal) {
        names
            .iter()
            .for_each(|name| self.nodes[name].send_signal(signal));
        for name in names {
            self.nodes.remove(*name).unwrap().wait_for_exit();
        }
    }

    /// Waits until `schedulers` accept deletions, and have verified exactly `connected_workers`.
    fn wait_for_roster(&self, schedulers: &[&str], connected_workers: &[&str]) {
        for name in schedulers {
            wait_for_status(&self.cluster, name, |status| {
                let status = &status["deletions"];
                let [roster, absent] =
                    ["roster", "absent_workers"].map(|key| status[key].as_array().unwrap());
                status["obstacle"].is_null()
                    && status["unverified_worker_count"] == 0
                    && (roster.iter().filter(|name| !absent.contains(name))).eq(connected_workers)
            });
        }
    }

    /// Stores a document while only `workers` run, and stops them.
    fn store_document_and_stop(&mut self, schedulers: &[&str], workers: &[&str]) {
        self.wait_for_roster(schedulers, workers);
        wait_for_health(&self.client);
        complete_document(&self.client, 0, SALT);
        wait_for_disk_blocks(&self.cluster, DOCUMENT_BLOCKS);
        self.stop_nodes(workers, Signal::SIGTERM);
    }

    fn clone_workers(&self) {
        for names in WORKERS.into_iter().zip(LATE_WORKERS) {
            let [source, target] =
                <[_; 2]>::from(names).map(|name| get_directory(&self.cluster, name));
            copy_directory(&source, &target);
        }
    }

    /// Expects a deletion to wait for `stopped_workers`, and to complete once they return.
    fn check_deletion_awaits(&mut self, stopped_workers: [&'static str; 2]) {
        let answer = delete_cache(&self.client, QUERY, 202);
        assert_eq!(answer["unconfirmed_workers"], json!(stopped_workers));
        self.start_nodes(&stopped_workers);
        self.check_completion();
    }

    fn check_completion(&self) {
        wait_for_answer(&self.client, "GET", |answer| answer["pending"] == false);
        assert_eq!(count_fleet_disk_blocks(&self.cluster), 0);
    }
}

/// Only the first `restored_count` schedulers learn of the late workers, and are then rolled back.
fn check_rollback(restored_count: usize) {
    let (restored, other_schedulers) = SCHEDULERS.split_at(restored_count);
    let mut deployment = Deployment::start();
    deployment.stop_nodes(&WORKERS, Signal::SIGTERM);
    deployment.stop_nodes(other_schedulers, Signal::SIGKILL);
    restored
        .iter()
        .for_each(|name| save_disk(&deployment.cluster, name));
    deployment.start_nodes(&LATE_WORKERS);
    deployment.store_document_and_stop(restored, &LATE_WORKERS);
    deployment.stop_nodes(&[&GATEWAY, restored].concat(), Signal::SIGTERM);
    restored
        .iter()
        .for_each(|name| restore_snapshot(&deployment.cluster, name));
    deployment.start_nodes(&[&SCHEDULERS[..], &GATEWAY, &WORKERS].concat());
    deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
    wait_for_health(&deployment.client);
    let answer = delete_cache(&deployment.client, QUERY, 202);
    assert_eq!(answer["is_roster_unconfirmed"], true);

    deployment.start_nodes(&LATE_WORKERS);
    deployment.wait_for_roster(
        &SCHEDULERS,
        &["decode-0", "decode-1", "prefill-0", "prefill-1"],
    );
    confirm_roster(&deployment.cluster, &deployment.client);
    deployment.check_completion();
}

#[test]
fn a_rollback_of_most_schedulers_completes_no_deletion() {
    check_rollback(2);
}

#[test]
fn a_rollback_of_all_schedulers_completes_no_deletion() {
    check_rollback(3);
}

#[test]
fn a_deletion_waits_for_a_clone_that_has_run() {
    let mut deployment = Deployment::start();
    deployment.stop_nodes(&WORKERS, Signal::SIGTERM);
    deployment.clone_workers();
    deployment.start_nodes(&LATE_WORKERS);
    deployment.store_document_and_stop(&SCHEDULERS, &LATE_WORKERS);
    deployment.start_nodes(&WORKERS);
    deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
    deployment.check_deletion_awaits(LATE_WORKERS);
}

#[test]
fn a_deletion_waits_for_an_original_that_was_cloned_while_it_ran() {
    let mut deployment = Deployment::start();
    deployment.clone_workers();
    deployment.store_document_and_stop(&SCHEDULERS, &WORKERS);
    deployment.start_nodes(&LATE_WORKERS);
    deployment.wait_for_roster(&SCHEDULERS, &LATE_WORKERS);
    deployment.check_deletion_awaits(WORKERS);
}

#[test]
fn starts_that_crash_before_they_join_leave_no_deletion_pending() {
    let mut deployment = Deployment::start();
    deployment.stop_nodes(&WORKERS, Signal::SIGKILL);
    // It never answers, so a worker saves its start and reaches no scheduler.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let worker = restart_with_flag(&deployment.cluster, WORKERS[0], "--schedulers", &address);
    listener.accept().unwrap();
    drop(worker);
    deployment.start_nodes(&WORKERS);
    deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
    delete_cache(&deployment.client, QUERY, 200);
}

#[test]
fn rolling_restarts_and_crashes_need_no_confirmation() {
    let mut deployment = Deployment::start();
    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        for name in SCHEDULERS {
            deployment.stop_nodes(&[name], signal);
            deployment.start_nodes(&[name]);
            deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
        }
        wait_for_answer(&deployment.client, "DELETE", |answer| {
            answer["pending"] == false
        });
    }
}

#[test]
fn hits_and_erasures_do_not_wait_for_the_confirmation_after_a_full_restart() {
    let mut deployment = Deployment::start();
    deployment.store_document_and_stop(&SCHEDULERS, &WORKERS);
    deployment.stop_nodes(&SCHEDULERS, Signal::SIGTERM);
    deployment.start_nodes(&[&SCHEDULERS[..], &WORKERS].concat());
    deployment.wait_for_roster(&SCHEDULERS, &WORKERS);
    let Deployment {
        cluster, client, ..
    } = &deployment;
    SCHEDULERS
        .iter()
        .for_each(|name| wait_for_verification(cluster, name));
    assert_eq!(complete_document(client, 0, SALT), DOCUMENT_BLOCKS);
    assert_eq!(
        delete_cache(client, QUERY, 202)["confirmed_worker_count"],
        2
    );
    assert_eq!(count_fleet_disk_blocks(cluster), 0);
    assert!(fetch_admin_page(cluster, SCHEDULERS[0], "/status").contains("kvfleet confirm-roster"));
    wait_until("the gauge asks for a confirmation", || {
        let metrics = fetch_admin_page(cluster, SCHEDULERS[0], "/metrics");
        metrics
            .contains("kvfleet_scheduler_roster_unconfirmed 1\n")
            .then_some(())
    });
    confirm_roster(cluster, client);
    delete_cache(client, QUERY, 200);
}

#[test]
fn without_a_majority_only_workers_on_the_roster_cache() {
    let mut deployment = Deployment::start();
    deployment.start_nodes(&["prefill-1"]);
    deployment.wait_for_roster(&SCHEDULERS, &["decode-0", "prefill-0", "prefill-1"]);
    require_success(&deployment.cluster, &["decommission", "prefill-1"]);
    deployment.stop_nodes(
        &[&WORKERS[..], &["prefill-1"], &SCHEDULERS[1..]].concat(),
        Signal::SIGKILL,
    );

    // One is new, and the other has left the roster.
    deployment.start_nodes(&LATE_WORKERS);
    wait_for_completion(&deployment.client);
    for _ in 0..2 {
        assert_eq!(complete_document(&deployment.client, 0, None), 0);
        for name in LATE_WORKERS {
            wait_until("the worker has dropped the request's blocks", || {
                let metrics = fetch_admin_page(&deployment.cluster, name, "/metrics");
                metrics
                    .contains("kvfleet_dram_used_bytes 0\n")
                    .then_some(())
            });
        }
    }
    deployment.stop_nodes(&LATE_WORKERS, Signal::SIGKILL);
    deployment.start_nodes(&WORKERS);
    wait_for_completion(&deployment.client);
    wait_for_hit(&deployment.client, 0);
}

/// The gateway's health may still describe workers that were just killed.
fn wait_for_completion(client: &Client) {
    wait_until("a request completes", || {
        let reply = client.post(COMPLETIONS, &json!({"prompt": [1], "max_tokens": 2}));
        (reply.status == 200).then_some(())
    });
}
