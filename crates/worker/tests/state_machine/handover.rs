//! The blocks that a decommissioned worker gives to another.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::*;
use kvfleet_worker::Output;

use crate::cluster::*;

pub fn create_chain(seed: u8, key_count: u8) -> Chain {
    let create_key = |index| BlockKey(std::array::from_fn(|offset| [seed, index][offset % 2]));
    (0..key_count).map(create_key).collect()
}

/// Stores `value` under each key of `chain`, as a pool client does.
pub fn put_values(cluster: &mut Cluster, worker: usize, chain: &Chain, value: Vec<u8>) {
    let (worker, value) = (&mut cluster.nodes[worker].worker, bytes::Bytes::from(value));
    let byte_count = (chain.len() * value.len()) as u64;
    let put = worker.begin_put(cluster.now, CacheScope::default(), byte_count);
    let blocks = chain.iter().map(|&key| Block::seal(key, value.clone()));
    (worker.handle_put(cluster.now, put.unwrap(), chain, 0, blocks.collect())).unwrap();
}

/// Leaves the worker's blocks only on its SSD.
pub fn demote_and_restart(cluster: &mut Cluster, worker: usize) {
    cluster.run_for(milliseconds(2000));
    cluster.restart_worker(worker);
    cluster.run_for(milliseconds(1000));
}

/// Offers all blocks of worker 0 to worker 1.
pub fn offer_blocks(cluster: &mut Cluster) {
    let runs = cluster.nodes[0].worker.get_store().list_home_runs(24);
    for (run, offer_id) in runs.into_iter().zip(0..) {
        let offer = HandoverMessage::Offer(HandoverOffer {
            source: to_node_id(0),
            offer_id,
            attempt_index: 0,
            requires_room: true,
            run: run.build_run(),
            idle_for: cluster.now - run.last_use,
        });
        cluster.send_message(SCHEDULER, 1, Message::Handover(Box::new(offer)));
    }
}

#[test]
fn a_handover_does_not_renew_the_age_of_its_source() {
    let mut config = Config::default();
    config.pool.max_idle_age = Duration::from_secs(40);
    let mut cluster = Cluster::new(config, 1, 1);
    put_values(&mut cluster, 0, &create_chain(1, 4), vec![1; 1000]);
    demote_and_restart(&mut cluster, 0);
    cluster.run_for(Duration::from_secs(20));
    offer_blocks(&mut cluster);
    let count_keys =
        |cluster: &Cluster| [0, 1].map(|index| cluster.nodes[index].disk.list_keys().count());
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(count_keys(&cluster), [4, 4]);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(count_keys(&cluster), [0, 0]);
}

#[test]
fn deleted_values_that_arrive_late_are_not_served() {
    let (mut cluster, chain) = (Cluster::new(Config::default(), 1, 1), create_chain(1, 2));
    put_values(&mut cluster, 0, &chain, vec![1; 1000]);
    cluster.nodes[0].is_paused = true;
    offer_blocks(&mut cluster);
    let batch = LogBatch {
        segments: vec![DeletionLog::default().append(1, CacheScope::default())],
        ..LogBatch::default()
    };
    let deletion = Message::Deletion(Box::new(DeletionMessage::Records(batch)));
    cluster.send_message(SCHEDULER, 1, deletion);
    cluster.run_for(milliseconds(100));

    cluster.start_get(1, chain);
    cluster.nodes[0].is_paused = false;
    cluster.run_for(milliseconds(500));
    assert_eq!(
        [0, 1].map(|index| cluster.get_counters(index).sent_bytes),
        [2000, 0]
    );
}

/// Decommissions a worker with 250 runs, within 40 s. Returns how many receivers took, which decline
/// every offer for the first `outage_seconds`.
fn count_stored_runs(outage_seconds: u64) -> u32 {
    let mut stored_count = 0;
    let mut config = Config::default();
    config.hardware.ssd_capacity.0 = 0;
    let mut cluster = Cluster::new(config, 1, 0);
    (0..250).for_each(|seed| put_values(&mut cluster, 0, &create_chain(seed, 1), vec![1]));
    let (worker, mut now) = (&mut cluster.nodes[0].worker, cluster.now);
    let create_event = |message| {
        NetworkEvent::Received(to_node_id(SCHEDULER), Message::Handover(Box::new(message)))
    };
    for tick_index in 0..400 {
        now += milliseconds(100);
        worker.handle_network_event(now, create_event(HandoverMessage::Decommission));
        worker.handle_timeout(now);
        while let Some(output) = worker.poll_output() {
            if let Output::Network(NetworkCommand::Send(_, Message::Handover(message))) = output
                && let HandoverMessage::Offer(offer) = *message
            {
                let is_stored = tick_index >= 10 * outage_seconds;
                stored_count += u32::from(is_stored);
                let reply = HandoverMessage::Reply(HandoverReply {
                    source: offer.source,
                    offer_id: offer.offer_id,
                    result: match is_stored {
                        true => HandoverResult::Stored,
                        false => HandoverResult::Declined,
                    },
                });
                worker.handle_network_event(now, create_event(reply));
            }
        }
    }
    assert_eq!(worker.get_store().list_owners().count(), 0);
    stored_count
}

#[test]
fn a_decommission_without_a_receiver_ends_whatever_the_number_of_runs() {
    assert_eq!(count_stored_runs(1000), 0);
}

#[test]
fn a_decommission_loses_no_run_in_a_short_outage() {
    assert_eq!(count_stored_runs(15), 250);
}

#[test]
fn a_salted_value_of_the_models_block_size_is_charged_its_bookkeeping_on_each_holder() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    let (chain, worker) = (create_chain(1, 1), &mut cluster.nodes[0].worker);
    let byte_count = Config::default().model.get_block_bytes();
    let put = worker.begin_put(cluster.now, CacheScope::new("a", Some("salt")), byte_count);
    let blocks = vec![Block::seal(chain[0], vec![1; byte_count as usize].into())];
    (worker.handle_put(cluster.now, put.unwrap(), &chain, 0, blocks)).unwrap();
    assert!(worker.get_store().get_bookkeeping_bytes() > 0);
    offer_blocks(&mut cluster);
    cluster.run_for(milliseconds(1000));
    assert!(cluster.nodes[1].worker.get_store().get_bookkeeping_bytes() > 0);
}

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: every call is passed on to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn a_decommission_of_the_longest_chain_copies_few_keys_at_a_time() {
    // Half of the unsent bytes at which a control connection is closed.
    const MAX_OPEN_KEY_BYTES: usize = 8 << 20;
    let mut config = Config::default();
    config.hardware.ssd_capacity.0 = 0;
    let mut cluster = Cluster::new(config, 1, 0);
    let create_key = |index: u32| BlockKey(std::array::from_fn(|i| index.to_le_bytes()[i % 4]));
    let chain = Chain::from_iter((1..=MAX_POOL_KEYS as u32).map(create_key));
    put_values(&mut cluster, 0, &chain, vec![1]);
    let (worker, mut now) = (&mut cluster.nodes[0].worker, cluster.now);
    let (mut messages, mut offered_count) = (vec![HandoverMessage::Decommission], 0);
    for _ in 0..2000 {
        now += milliseconds(100);
        ALLOCATED_BYTES.set(0);
        for message in messages.drain(..) {
            let message = Message::Handover(Box::new(message));
            worker
                .handle_network_event(now, NetworkEvent::Received(to_node_id(SCHEDULER), message));
        }
        worker.handle_timeout(now);
        let allocated_bytes = ALLOCATED_BYTES.get();
        assert!(allocated_bytes < 64 << 20, "{allocated_bytes} bytes");
        let mut open_key_bytes = 0;
        while let Some(output) = worker.poll_output() {
            if let Output::Network(NetworkCommand::Send(_, Message::Handover(message))) = output
                && let HandoverMessage::Offer(offer) = *message
            {
                offered_count += offer.run.block_count as usize;
                assert!(offer.run.keys == chain[..offered_count]);
                open_key_bytes += size_of_val(&offer.run.keys[..]);
                messages.push(HandoverMessage::Reply(HandoverReply {
                    source: offer.source,
                    offer_id: offer.offer_id,
                    result: HandoverResult::Stored,
                }));
            }
        }
        assert!(open_key_bytes <= MAX_OPEN_KEY_BYTES, "{open_key_bytes}");
    }
    assert_eq!(offered_count, chain.len());
}
