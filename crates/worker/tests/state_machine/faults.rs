//! Worker behavior under reader, disk, holder and gateway faults.

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::assert_milliseconds;
use crate::cluster::*;

/// DRAM holds 150 blocks.
fn create_small_config() -> Config {
    let mut config = Config::default();
    config.hardware.dram_capacity = "2753MB".parse().unwrap();
    config.hardware.ssd_capacity = "0B".parse().unwrap();
    config
}

/// Leaves document 1 on the SSD of worker 0 only.
fn create_cluster_with_ssd_document(mut config: Config) -> Cluster {
    config.hardware.ssd_capacity = "100GB".parse().unwrap();
    let mut cluster = Cluster::new(config, 2, 1);
    cluster.complete_request(create_reader(0, &[], 2));
    cluster.nodes[0].worker.start_drain(cluster.now);
    cluster.run_until(|cluster| cluster.nodes[0].is_drained);
    cluster.restart_worker(0);
    cluster.nodes[2].disk = Default::default();
    cluster.restart_worker(2);
    cluster
}

fn count_held_blocks(cluster: &Cluster, worker: usize) -> usize {
    let chain = cluster.build_prompt(&create_tokens(1, 51_300)).chain;
    let locations = cluster.nodes[worker]
        .worker
        .get_store()
        .locate(&chain, 0..100);
    locations.iter().map(|location| location.blocks.len()).sum()
}

#[test]
fn slow_read_keeps_its_blocks_until_the_reader_is_disconnected() {
    let mut cluster = Cluster::new(create_small_config(), 2, 2);
    cluster.complete_request(create_reader(0, &[], 2));
    cluster.submit_request(create_reader(1, &[0], 2));
    cluster.run_for(milliseconds(10));
    cluster.nodes[1].is_paused = true;

    let evictor = cluster.submit_request(Request::new(create_tokens(2, 51_300), 0, &[], 3));
    assert_eq!(
        cluster.wait_for_outcome(evictor).rejection,
        Some(RejectionReason::OutOfMemory)
    );
    cluster.run_for(milliseconds(1900));
    assert_eq!(
        (
            count_held_blocks(&cluster, 0),
            cluster.nodes[0].worker.get_state().pin_count
        ),
        (100, 1)
    );

    cluster.run_for(milliseconds(200));
    cluster.complete_request(Request::new(create_tokens(2, 51_300), 0, &[], 3));
    assert!(count_held_blocks(&cluster, 0) <= 50);
}

#[test]
fn ssd_path_checks_blocks_like_the_dram_path() {
    for (prefill, sources) in [(0, [].as_slice()), (1, &[0])] {
        let mut cluster = create_cluster_with_ssd_document(Config::default());
        cluster.nodes[0].disk.damage(1, 0.25);
        let computed_tokens = cluster
            .complete_request(create_reader(prefill, sources, 2))
            .computed_tokens;
        assert!(
            (612..51_300).contains(&computed_tokens),
            "{computed_tokens}"
        );
        assert!(cluster.get_counters(0).checksum_failures > 0);
        cluster.expect_idle();
    }
}

#[test]
fn a_request_computes_only_the_damaged_blocks_of_an_ssd_read() {
    for (prefill, sources) in [(0, [].as_slice()), (1, &[0])] {
        let mut cluster = create_cluster_with_ssd_document(Config::default());
        cluster.nodes[0].disk.damage(1, 0.25);
        let chain = cluster.build_prompt(&create_tokens(1, 51_300)).chain;
        let (disk, options) = (
            &cluster.nodes[0].disk,
            cluster.nodes[0].worker.get_store().get_options(),
        );
        let mut store = kvfleet_store::Store::<Block>::new(*options, disk.recover());
        let is_damaged = |&index: &u32| {
            let job = store.begin_ssd_read(cluster.now, &chain, index..index + 1);
            job.is_none_or(|job| disk.read(&job)[0].is_none())
        };
        let damaged_count = (0..100).filter(is_damaged).count() as u32;
        assert!(damaged_count > 0);
        let record = cluster.complete_request(create_reader(prefill, sources, 2));
        assert_eq!(record.computed_tokens, damaged_count * 512 + 100);
        cluster.expect_idle();
    }
}

#[test]
fn handoff_from_a_damaged_ssd_waits_for_the_prefill_workers_blocks() {
    let mut cluster = create_cluster_with_ssd_document(Config::default());
    cluster.nodes[0].disk.damage(1, 1.0);
    cluster.nodes[1].is_paused = true;
    assert_eq!(
        cluster
            .complete_request(create_reader(0, &[1], 2))
            .computed_tokens,
        51_300
    );
    cluster.expect_idle();
}

#[test]
fn cancelled_requests_late_transfer_does_not_reach_the_next_request() {
    let mut cluster = Cluster::new(Config::default(), 2, 2);
    cluster.complete_request(create_reader(0, &[], 2));
    let cancelled = cluster.submit_request(create_reader(1, &[0], 3));
    cluster.run_for(milliseconds(5));
    // The worker finds the release and the next request ahead of the old stream's blocks.
    cluster.nodes[1].is_paused = true;
    cluster.cancel_attempt(cancelled);
    let next = cluster.submit_request(Request::new(
        create_tokens(2, 51_300),
        1,
        &[(0..100, &[0])],
        3,
    ));
    cluster.run_for(milliseconds(50));
    cluster.nodes[1].is_paused = false;
    assert_eq!(cluster.expect_answer(next).computed_tokens, 51_300);
    cluster.expect_idle();
}

#[test]
fn decode_never_runs_on_a_partial_handoff() {
    for is_killed in [true, false] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let attempt = cluster.submit_request(create_reader(0, &[], 1));
        cluster.run_for(milliseconds(300));
        cluster.send_message(GATEWAY, 1, Message::Activate(attempt, Default::default()));
        if is_killed {
            cluster.restart_worker(0);
        } else {
            cluster.nodes[0].is_paused = true;
        }
        let record = cluster.wait_for_outcome(attempt);
        assert_eq!(
            (record.abort, record.tokens.len()),
            (Some(AbortReason::BlocksUnavailable), 0)
        );
        cluster.expect_idle();
    }
}

#[test]
fn blocks_that_are_gone_at_use_are_recomputed() {
    let mut cluster = Cluster::new(create_small_config(), 2, 1);
    cluster.complete_request(create_reader(0, &[], 2));
    cluster.complete_request(Request::new(create_tokens(2, 76_000), 0, &[], 2));
    let mut request = create_reader(1, &[0], 2);
    request.plan.decode.fetches.clear();
    assert!(cluster.complete_request(request).computed_tokens > 50_000);
}

#[test]
fn gateway_disconnect_leaks_no_load() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.submit_request(Request::new(create_tokens(2, 1000), 0, &[], 1).with_max_tokens(5000));
    cluster.submit_request(create_reader(0, &[], 1));
    cluster.run_for(milliseconds(100));
    for node in &mut cluster.nodes {
        node.worker
            .handle_network_event(cluster.now, NetworkEvent::Disconnected(to_node_id(GATEWAY)));
    }
    let disconnected_at = cluster.now;
    cluster.expect_idle();
    assert_milliseconds(cluster.now - disconnected_at, 0..50);
    for node in &mut cluster.nodes {
        let load = node.worker.get_load(cluster.now);
        assert_eq!(
            (
                load.prefill_queue.len(),
                load.running_context_tokens,
                load.reserved_context_tokens,
                load.dram_pinned_bytes
            ),
            (0, 0, 0, 0)
        );
    }
}

#[test]
fn worker_does_not_wait_forever_for_a_silent_gateways_release() {
    // An unstarted reservation expires first.
    for (pause_after, expected) in [(0, 900..1110), (100, 2390..2560), (1000, 2390..2560)] {
        let mut cluster = Cluster::new(create_small_config(), 1, 1);
        cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(5000));
        cluster.run_for(milliseconds(pause_after));
        cluster.is_gateway_paused = true;
        cluster.run_for(milliseconds(10));
        let paused_at = cluster.now;
        cluster.expect_idle();
        assert_milliseconds(cluster.now - paused_at, expected);
    }
}

#[test]
fn ssd_data_that_survived_a_restart_is_used_at_the_ssd_rate() {
    for (prefill, sources) in [(0, [].as_slice()), (1, &[0])] {
        let mut cluster = create_cluster_with_ssd_document(Config::default());
        let record = cluster.complete_request(create_reader(prefill, sources, 2));
        assert_eq!(record.computed_tokens, 100);
        assert_milliseconds(record.run_times[0], 269..280);
        let counters = cluster.get_counters(prefill);
        assert_eq!(
            counters.ssd_hit_blocks + counters.remote_ssd_hit_blocks,
            100
        );
        cluster.expect_idle();
    }
}

#[test]
fn serve_from_ssd_reads_no_more_than_it_has_reserved_for_a_stalled_reader() {
    let mut cluster = create_cluster_with_ssd_document(Config::default());
    cluster.submit_request(create_reader(1, &[0], 2));
    cluster.run_until(|cluster| cluster.nodes[0].worker.get_state().transfer_count > 0);
    cluster.nodes[1].is_paused = true;
    cluster.nodes[2].is_paused = true;
    cluster.run_for(milliseconds(500));
    let reserved_bytes = cluster.nodes[0].worker.get_store().get_reserved_bytes();
    let read_bytes = cluster.get_counters(0).ssd_read_bytes;
    assert!(
        (1..=reserved_bytes).contains(&read_bytes),
        "{read_bytes} bytes read, {reserved_bytes} reserved"
    );
}

#[test]
fn ssd_load_does_not_wait_forever_for_memory() {
    for is_checked in [true, false] {
        let mut cluster = create_cluster_with_ssd_document(create_small_config());
        let put = cluster.nodes[0]
            .worker
            .begin_put(cluster.now, CacheScope::default(), 100 * 2048)
            .unwrap();
        let mut request = create_reader(0, &[], 2);
        request.plan.is_admission_checked = is_checked;
        let attempt = cluster.submit_request(request);
        let record = cluster.wait_for_outcome(attempt);
        assert_eq!(
            record.rejection,
            is_checked.then_some(RejectionReason::OutOfMemory)
        );
        assert_eq!(
            record.abort,
            (!is_checked).then_some(AbortReason::OutOfMemory)
        );
        cluster.nodes[0].worker.cancel_put(put);
        cluster.expect_idle();
    }
}
