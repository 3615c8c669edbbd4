//! Fetches from other domains.

use kvfleet_config::Config;
use kvfleet_protocol::{Distance, RemoteSource};

use crate::acquisition::create_reader;
use crate::cluster::*;

const DECODE: usize = 3;

/// Returns a cluster whose prefill workers 0 and 1 hold document 1, which takes 0.4 s on a link.
fn create_cluster() -> Cluster {
    let mut config = Config::default();
    config.hardware.link_rate = "5GB".parse().unwrap();
    let mut cluster = Cluster::new(config, 2, 2);
    for prefill in 0..2 {
        cluster.complete_request(create_reader(prefill, &[], 2));
    }
    cluster
}

/// Puts the prefill worker of `request` in another zone than its decode worker.
fn add_remote_path(mut request: Request) -> Request {
    request.plan.decode.remote_sources = vec![RemoteSource {
        worker: request.plan.prefill[0].worker,
        distance: Distance::OtherZone,
        bytes_per_second: 500_000,
    }];
    request
}

/// Returns a request for document 1 whose plan expects another request to bring that to `DECODE`.
fn create_follower(prefill: usize) -> Request {
    let mut request = add_remote_path(create_reader(prefill, &[], DECODE));
    request.plan.decode.fetches.clear();
    request
}

#[test]
fn a_finished_prefill_does_not_repeat_an_import_that_is_delivering() {
    let mut cluster = create_cluster();
    let sent_bytes = cluster.get_counters(1).sent_bytes;
    // Its own prefill continues for 0.9 s.
    let first = cluster.submit_request(add_remote_path(Request::new(
        create_tokens(1, 200_000),
        0,
        &[],
        DECODE,
    )));
    cluster.run_for(milliseconds(10));
    let second = cluster.submit_request(create_follower(1));
    for attempt in [first, second] {
        cluster.expect_answer(attempt);
    }
    assert_eq!(cluster.get_counters(1).sent_bytes, sent_bytes);
    cluster.expect_idle();
}

#[test]
fn a_finished_prefill_replaces_an_import_that_has_stopped() {
    let mut cluster = create_cluster();
    cluster.submit_request(add_remote_path(Request::new(
        create_tokens(1, 200_000),
        0,
        &[],
        DECODE,
    )));
    cluster.run_for(milliseconds(10));
    let second = cluster.submit_request(create_follower(1));
    cluster.run_for(milliseconds(10));
    cluster.nodes[0].is_paused = true;
    assert!(cluster.expect_answer(second).run_times[0] < milliseconds(900));
}

#[test]
fn a_request_that_overtakes_the_reservation_of_an_import_waits_for_it() {
    let mut cluster = create_cluster();
    let sent_bytes = cluster.get_counters(1).sent_bytes;
    let mut follower = add_remote_path(Request::new(
        create_tokens(1, 200_000),
        1,
        &[(0..100, &[1])],
        DECODE,
    ));
    follower.plan.decode.fetches[0].blocks.start = 100;
    let follower = cluster.submit_request(follower);
    cluster.run_for(milliseconds(10));
    let importer = cluster.submit_request(add_remote_path(create_reader(0, &[], DECODE)));
    for attempt in [follower, importer] {
        cluster.expect_answer(attempt);
    }
    let block_bytes = Config::default().model.get_block_bytes();
    assert_eq!(
        cluster.get_counters(1).sent_bytes - sent_bytes,
        290 * block_bytes
    );
}

#[test]
fn reports_have_the_time_that_a_backlog_from_other_domains_needs() {
    for is_remote in [false, true] {
        let mut cluster = create_cluster();
        let mut request = create_reader(0, &[], DECODE);
        if is_remote {
            request = add_remote_path(request);
        }
        cluster.complete_request(request);
        let backlogs =
            (cluster.nodes[DECODE].reports.iter()).map(|report| report.load.path_backlog);
        assert_eq!(backlogs.max().unwrap() > milliseconds(200), is_remote);
    }
}
