//! Sources of blocks, and work that requests share.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::assert_milliseconds;
use crate::cluster::*;

const DOCUMENT_BLOCKS: u32 = 100;
const DOCUMENT_TOKENS: u64 = 51_200;

/// Returns a request for document 1, with a question of 100 tokens. Without `sources`, its plan has no
/// step for the document.
pub fn create_reader(prefill: usize, sources: &[usize], decode: usize) -> Request {
    let step = (!sources.is_empty()).then_some((0..DOCUMENT_BLOCKS, sources));
    Request::new(create_tokens(1, 51_300), prefill, step.as_slice(), decode)
}

fn order_copy(cluster: &mut Cluster, worker: usize, blocks: BlockRange, source: usize) {
    order_delayed_copy(cluster, worker, blocks, source, Duration::ZERO);
}

fn order_delayed_copy(
    cluster: &mut Cluster,
    worker: usize,
    blocks: BlockRange,
    source: usize,
    ready_after: Duration,
) {
    let middle = blocks.start.midpoint(blocks.end);
    let [step, second_step] = [blocks.start..middle, middle..blocks.end].map(|blocks| FetchStep {
        blocks,
        sources: [to_node_id(source)].into_iter().collect(),
    });
    let order = PoolOrder::Copy {
        block_bytes: 2048,
        history: Default::default(),
        owner: BlockOwner::default(),
        idle_for: Default::default(),
        ready_after,
        chain: cluster.build_prompt(&create_tokens(1, 51_300)).chain,
        step,
        further_steps: vec![second_step],
        retention: Retention::Home,
    };
    cluster.send_message(SCHEDULER, worker, Message::PoolOrder(Box::new(order)));
}

#[test]
fn transfers_use_the_whole_link_in_both_directions() {
    let mut cluster = Cluster::new(Config::default(), 3, 1);
    cluster.complete_request(create_reader(0, &[], 3));
    // The document takes 36.7 ms on a link, of which 5 ms are the burst. A step takes 12.2 ms.
    let readers = [1, 2].map(|prefill| cluster.submit_request(create_reader(prefill, &[0], 3)));
    assert_milliseconds(cluster.expect_answer(readers[1]).run_times[0], 80..94);

    cluster.restart_worker(0);
    let request = Request::new(
        create_tokens(1, 51_300),
        0,
        &[(0..50, &[1]), (50..100, &[2])],
        3,
    );
    cluster.run_for(milliseconds(100));
    assert_milliseconds(cluster.complete_request(request).run_times[0], 43..46);
    assert_eq!(cluster.get_counters(0).remote_dram_hit_blocks, 100);
}

#[test]
fn small_fetch_overtakes_bulk_ones() {
    let mut cluster = Cluster::new(Config::default(), 10, 2);
    cluster.complete_request(create_reader(0, &[], 10));
    (1..9).for_each(|prefill| _ = cluster.submit_request(create_reader(prefill, &[0], 10)));
    cluster.run_for(milliseconds(10));
    let record =
        cluster.complete_request(Request::new(create_tokens(1, 1030), 9, &[(0..2, &[0])], 11));
    assert_milliseconds(record.run_times[0], 12..18);
}

#[test]
fn gap_in_a_chain_recomputes_only_its_blocks() {
    let mut cluster = Cluster::new(Config::default(), 3, 1);
    cluster.complete_request(create_reader(0, &[], 3));
    order_copy(&mut cluster, 1, 0..40, 0);
    order_copy(&mut cluster, 1, 50..100, 0);
    cluster.run_for(milliseconds(100));
    assert_eq!(
        cluster
            .complete_request(create_reader(2, &[1], 3))
            .computed_tokens,
        10 * 512 + 100
    );
    cluster.expect_idle();
}

#[test]
fn missing_dead_and_silent_sources_are_skipped() {
    let mut cluster = Cluster::new(Config::default(), 5, 1);
    for prefill in 1..4 {
        cluster.complete_request(create_reader(prefill, &[], 5));
    }
    cluster.nodes[2].is_paused = true;
    let attempt = cluster.submit_request(create_reader(4, &[0, 1, 2, 3], 5));
    cluster.run_for(milliseconds(25));
    cluster.restart_worker(1);
    let record = cluster.expect_answer(attempt);
    assert_eq!(record.computed_tokens, 100);
    assert_milliseconds(record.run_times[0], 225..330);
}

#[test]
fn far_too_slow_source_is_replaced_by_recomputation() {
    let mut config = Config::default();
    config.hardware.link_rate = "200MB".parse().unwrap();
    let mut cluster = Cluster::new(config, 2, 1);
    cluster.complete_request(create_reader(0, &[], 2));
    let mut request = create_reader(1, &[0], 2);
    request.plan.prefill[0].due_after = milliseconds(200);
    assert_milliseconds(cluster.complete_request(request).run_times[0], 500..950);
}

#[test]
fn hundred_first_readers_compute_the_document_once() {
    let mut cluster = Cluster::new(Config::default(), 8, 4);
    let attempts: Vec<_> = (0..100)
        .map(|index| match index % 8 {
            0 => create_reader(0, &[], 8 + index % 4),
            prefill => create_reader(prefill, &[prefill / 2], 8 + index % 4),
        })
        .map(|request| cluster.submit_request(request))
        .collect();
    for attempt in attempts {
        cluster.expect_answer(attempt);
    }
    assert_eq!(cluster.sum_prefill_tokens(), DOCUMENT_TOKENS + 100 * 100);
    assert_eq!(
        cluster.get_counters(8).received_bytes,
        u64::from(DOCUMENT_BLOCKS) * 2048
    );
    cluster.expect_idle();
}

#[test]
fn shared_work_is_cancelled_only_with_its_last_waiter() {
    for cancels_waiters in [false, true] {
        let mut cluster = Cluster::new(Config::default(), 3, 1);
        let first = cluster.submit_request(create_reader(0, &[], 3));
        let waiters = [1, 2].map(|prefill| cluster.submit_request(create_reader(prefill, &[0], 3)));
        cluster.run_for(milliseconds(50));
        cluster.cancel_attempt(first);
        cluster.run_for(milliseconds(50));
        cluster.cancel_attempt(waiters[0]);
        if cancels_waiters {
            cluster.cancel_attempt(waiters[1]);
        } else {
            assert_eq!(cluster.expect_answer(waiters[1]).computed_tokens, 100);
        }
        cluster.expect_idle();
        cluster.run_for(milliseconds(500));
        let expected_tokens = if cancels_waiters {
            8 * 2048
        } else {
            DOCUMENT_TOKENS
        };
        assert_eq!(cluster.get_counters(0).prefill_tokens, expected_tokens);
    }
}

#[test]
fn local_waiter_takes_over_from_a_cancelled_request() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let [first, second] = [(); 2].map(|()| cluster.submit_request(create_reader(0, &[], 1)));
    cluster.run_for(milliseconds(100));
    cluster.cancel_attempt(first);
    cluster.expect_answer(second);
    assert!(cluster.sum_prefill_tokens() <= DOCUMENT_TOKENS + 2048 + 100);
}

#[test]
fn chain_of_waiters_behind_a_paused_root_recomputes_once() {
    let mut cluster = Cluster::new(Config::default(), 6, 1);
    cluster.submit_request(create_reader(0, &[], 6));
    let waiters: Vec<_> = (1..6)
        .map(|prefill| cluster.submit_request(create_reader(prefill, &[prefill - 1], 6)))
        .collect();
    cluster.run_for(milliseconds(100));
    cluster.nodes[0].is_paused = true;
    for attempt in waiters {
        assert_milliseconds(cluster.expect_answer(attempt).run_times[0], 500..700);
    }
    let count_tokens = |worker| cluster.get_counters(worker).prefill_tokens;
    assert_eq!(
        count_tokens(1),
        DOCUMENT_TOKENS + 100 - cluster.get_counters(1).remote_dram_hit_blocks * 512
    );
    assert_eq!([2, 3, 4, 5].map(count_tokens), [100; 4]);
}

#[test]
fn wait_cycle_breaks_at_network_speed() {
    for length in 2..6 {
        let mut cluster = Cluster::new(Config::default(), length, 1);
        let attempts: Vec<_> = (0..length)
            .map(|prefill| {
                cluster.submit_request(create_reader(prefill, &[(prefill + 1) % length], length))
            })
            .collect();
        for attempt in attempts {
            assert_milliseconds(cluster.expect_answer(attempt).run_times[0], 330..380);
        }
        assert!(cluster.sum_prefill_tokens() < length as u64 * DOCUMENT_TOKENS);
    }
}

#[test]
fn fetch_from_the_requests_own_empty_decode_worker_recomputes() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut request = create_reader(0, &[1], 1);
    request.plan.decode.fetches.clear();
    assert_milliseconds(cluster.complete_request(request).run_times[0], 330..345);
}

#[test]
fn fetch_that_overtakes_the_holders_reservation_waits_for_it() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    let early = cluster.submit_request(create_reader(1, &[0], 2));
    cluster.run_for(milliseconds(5));
    cluster.submit_request(create_reader(0, &[], 2));
    assert_eq!(cluster.expect_answer(early).computed_tokens, 100);
}

#[test]
fn request_raises_the_priority_of_a_copy_that_it_waits_for() {
    let mut cluster = Cluster::new(Config::default(), 10, 1);
    cluster.complete_request(create_reader(0, &[], 10));
    (2..10).for_each(|prefill| _ = cluster.submit_request(create_reader(prefill, &[0], 10)));
    cluster.run_for(milliseconds(10));
    order_copy(&mut cluster, 1, 0..DOCUMENT_BLOCKS, 0);
    cluster.run_for(milliseconds(10));
    let mut request = create_reader(1, &[], 10);
    request.plan.prefill[0].due_after = milliseconds(100);
    let record = cluster.complete_request(request);
    assert_eq!(record.computed_tokens, 100);
    assert_milliseconds(record.run_times[0], 40..70);
}

#[test]
fn flipped_byte_changes_the_answer_unless_checksums_are_verified() {
    for verifies_checksums in [false, true] {
        let mut cluster = Cluster::new(Config::default(), 2, 2);
        cluster.verifies_checksums = verifies_checksums;
        cluster.complete_request(create_reader(0, &[], 2));
        cluster.nodes[0].corrupts_blocks = true;
        let attempt = cluster.submit_request(create_reader(1, &[0], 3));
        let tokens = cluster.wait_for_outcome(attempt).tokens.clone();
        assert_eq!(tokens.len(), 5);
        assert_eq!(
            tokens == cluster.generate_expected_tokens(attempt),
            verifies_checksums
        );
        assert_eq!(
            cluster.get_counters(1).checksum_failures > 0,
            verifies_checksums
        );
    }
}

#[test]
fn a_forwarding_chain_adds_one_slice_for_each_hop() {
    let mut cluster = Cluster::new(Config::default(), 6, 6);
    cluster.complete_request(create_reader(0, &[], 6));
    let readers: Vec<_> = (1..6)
        .map(|prefill| cluster.submit_request(create_reader(prefill, &[prefill - 1], 6)))
        .collect();
    // The document takes 36.7 ms on a link, a slice 5 ms and a step 12.2 ms.
    assert_milliseconds(cluster.expect_answer(readers[4]).run_times[0], 43..69);
}

#[test]
fn wait_cycle_between_prefill_workers_aborts_no_decode_worker() {
    let mut cluster = Cluster::new(Config::default(), 2, 2);
    let attempts = [0, 1]
        .map(|prefill| cluster.submit_request(create_reader(prefill, &[1 - prefill], 2 + prefill)));
    for attempt in attempts {
        cluster.expect_answer(attempt);
    }
    assert_eq!(cluster.sum_prefill_tokens(), DOCUMENT_TOKENS + 2 * 100);
}

#[test]
fn reader_that_starts_first_leaves_the_blocks_to_an_earlier_reservation() {
    let mut cluster = Cluster::new(Config::default(), 1, 2);
    cluster.nodes[1].is_paused = true;
    let first = cluster.submit_request(create_reader(0, &[], 1));
    let second = cluster.submit_request(create_reader(0, &[], 2));
    cluster.run_for(milliseconds(5));
    cluster.nodes[1].is_paused = false;
    assert_eq!(cluster.expect_answer(second).computed_tokens, 100);
    assert_eq!(cluster.expect_answer(first).computed_tokens, 51_300);
}

#[test]
fn copy_waits_for_a_prefill_that_outlasts_the_copy_timeout() {
    let mut config = Config::default();
    config.hardware.prefill_tokens_per_second = 1000.0;
    let mut cluster = Cluster::new(config, 2, 1);
    let mut request = create_reader(0, &[], 2);
    request.plan.first_token_limit = Duration::from_secs(55);
    cluster.submit_request(request);
    cluster.run_for(milliseconds(10));
    order_delayed_copy(
        &mut cluster,
        1,
        0..DOCUMENT_BLOCKS,
        0,
        Duration::from_secs(55),
    );
    cluster.run_for(Duration::from_secs(55));
    let store = cluster.nodes[1].worker.get_state().store;
    assert_eq!(store.dram.block_count, u64::from(DOCUMENT_BLOCKS));
}

#[test]
fn copy_order_does_not_renew_the_idle_age() {
    let mut config = Config::default();
    config.pool.max_idle_age = milliseconds(5000);
    let mut cluster = Cluster::new(config, 1, 1);
    let tokens = create_tokens(1, 5000);
    let chain = cluster.build_prompt(&tokens).chain;
    cluster.complete_request(Request::new(tokens, 0, &[], 1));
    cluster.run_for(milliseconds(3000));
    let order = PoolOrder::Copy {
        block_bytes: 2048,
        history: Default::default(),
        further_steps: Vec::new(),
        step: FetchStep {
            blocks: 0..chain.len() as u32,
            sources: Default::default(),
        },
        chain,
        retention: Retention::Home,
        owner: BlockOwner::default(),
        idle_for: milliseconds(3000),
        ready_after: Default::default(),
    };
    cluster.send_message(SCHEDULER, 0, Message::PoolOrder(Box::new(order)));
    let count_blocks =
        |cluster: &Cluster| cluster.nodes[0].worker.get_state().store.dram.block_count;
    assert!(count_blocks(&cluster) > 0);
    cluster.run_for(milliseconds(2500));
    assert_eq!(count_blocks(&cluster), 0);
}

#[test]
fn queued_ssd_reads_of_a_copy_inherit_the_priority_of_a_request() {
    let mut config = Config::default();
    config.hardware.dram_capacity.0 = 250_000 * 35_840;
    let mut cluster = Cluster::new(config, 1, 2);
    for (document, token_count) in (1..).zip([51_300, 150_000, 150_000, 150_000]) {
        let tokens = create_tokens(document, token_count);
        cluster.complete_request(Request::new(tokens, 0, &[], 1));
        cluster.run_for(milliseconds(5000));
    }
    let submit_request = |cluster: &mut Cluster, tokens, due_milliseconds| {
        let mut request = Request::new(tokens, 0, &[], 2);
        request.plan.prefill[0].due_after = milliseconds(due_milliseconds);
        cluster.submit_request(request)
    };
    let later = submit_request(&mut cluster, create_tokens(2, 150_000), 1800);
    cluster.run_for(milliseconds(20));
    order_copy(&mut cluster, 0, 0..100, 0);
    let urgent = submit_request(&mut cluster, create_tokens(1, 51_300), 600);
    // The SSD reads the first document in 260 ms, and the second in 770 ms.
    assert_milliseconds(cluster.expect_answer(urgent).run_times[0], 260..600);
    cluster.expect_answer(later);
    cluster.expect_idle();
}
