//! Pool values whose size is far from that of a model block.

use kvfleet_config::Config;
use kvfleet_protocol::{Block, CacheScope};

use crate::cluster::*;
use crate::handover::*;

/// Returns two workers whose capacities are not scaled.
fn create_cluster(bytes_per_token: u32, dram_bytes: u64, ssd_bytes: u64) -> Cluster {
    let mut config = Config::default();
    config.model.bytes_per_token = bytes_per_token;
    config.hardware.full_bytes_per_token = bytes_per_token;
    config.hardware.dram_capacity.0 = dram_bytes;
    config.hardware.ssd_capacity.0 = ssd_bytes;
    Cluster::new(config, 1, 1)
}

#[test]
fn concurrent_gets_from_ssd_reserve_their_real_bytes_and_all_hit() {
    const DRAM_BYTES: u64 = 32 << 20;
    for (bytes_per_token, value_bytes) in [(35_840, 4096), (4, 4 << 20)] {
        let mut cluster = create_cluster(bytes_per_token, DRAM_BYTES, 1 << 30);
        let chains = Vec::from_iter((0..8).map(|seed| create_chain(seed, 2)));
        for chain in &chains {
            put_values(&mut cluster, 0, chain, vec![1; value_bytes]);
            demote_and_restart(&mut cluster, 0);
        }
        chains
            .into_iter()
            .for_each(|chain| cluster.start_get(0, chain));
        let total_bytes = 16 * value_bytes as u64;
        let reserved_bytes = cluster.nodes[0].worker.get_store().get_reserved_bytes();
        assert_eq!(reserved_bytes, total_bytes.min(DRAM_BYTES));
        cluster.expect_idle();
        assert_eq!(cluster.get_counters(0).sent_bytes, total_bytes);
    }
}

#[test]
fn a_get_from_ssd_hits_if_each_value_fits_in_dram() {
    const VALUE_BYTES: usize = 8 << 20;
    let mut cluster = create_cluster(4, 4 * VALUE_BYTES as u64, 1 << 30);
    let (chain, value) = (create_chain(1, 5), bytes::Bytes::from(vec![1; VALUE_BYTES]));
    for (&key, index) in chain.iter().zip(0..) {
        let worker = &mut cluster.nodes[0].worker;
        let put = worker.begin_put(cluster.now, CacheScope::default(), VALUE_BYTES as u64);
        let blocks = vec![Block::seal(key, value.clone())];
        (worker.handle_put(cluster.now, put.unwrap(), &chain, index, blocks)).unwrap();
        demote_and_restart(&mut cluster, 0);
    }
    assert_eq!(cluster.nodes[0].disk.list_keys().count(), 5);
    cluster.start_get(0, chain);
    // The stream and its only read each have a pin, and the reservation covers that read.
    let store = cluster.nodes[0].worker.get_store();
    assert_eq!(
        (store.get_pin_count(), store.get_reserved_bytes()),
        (2, VALUE_BYTES as u64)
    );
    cluster.expect_idle();
    let sent_bytes = cluster.get_counters(0).sent_bytes;
    assert_eq!(
        sent_bytes,
        5 * VALUE_BYTES as u64,
        "the get missed values on SSD"
    );
}

#[test]
fn gets_hit_on_ssd_although_their_other_values_fill_the_dram() {
    const VALUE_BYTES: u64 = 8 << 20;
    for get_count in 1..=3 {
        let mut cluster = create_cluster(4, 5 * VALUE_BYTES / 2, 1 << 30);
        let (chain, value) = (create_chain(1, 3), vec![1; VALUE_BYTES as usize]);
        let worker = &mut cluster.nodes[0].worker;
        let put = worker.begin_put(cluster.now, CacheScope::default(), VALUE_BYTES);
        let blocks = vec![Block::seal(chain[2], value.clone().into())];
        (worker.handle_put(cluster.now, put.unwrap(), &chain, 2, blocks)).unwrap();
        demote_and_restart(&mut cluster, 0);
        put_values(&mut cluster, 0, &create_chain(1, 2), value);
        (0..get_count).for_each(|_| cluster.start_get(0, chain.clone()));
        cluster.expect_idle();
        assert_eq!(
            cluster.get_counters(0).sent_bytes,
            get_count * 3 * VALUE_BYTES
        );
    }
}

#[test]
fn a_receiver_with_capacity_for_the_offered_values_evicts_nothing() {
    let mut cluster = create_cluster(35_840, 2 * 512 * 35_840, 0);
    for worker in [0, 1] {
        put_values(
            &mut cluster,
            worker,
            &create_chain(worker as u8, 2),
            vec![1; 4096],
        );
    }
    offer_blocks(&mut cluster);
    cluster.run_for(milliseconds(1000));
    assert_eq!(
        cluster.nodes[1].worker.get_state().store.dram.block_count,
        4
    );
}

#[test]
fn large_values_are_offered_one_at_a_time() {
    let mut cluster = create_cluster(35_840, 1 << 30, 0);
    put_values(&mut cluster, 0, &create_chain(1, 3), vec![1; 10 << 20]);
    assert_eq!(
        cluster.nodes[0].worker.get_store().list_home_runs(24).len(),
        3
    );
}

#[test]
fn a_nearly_empty_receiver_replies_at_once_although_its_headroom_is_all_of_dram() {
    let mut cluster = create_cluster(35_840, 2 << 30, 8 << 30);
    put_values(&mut cluster, 0, &create_chain(1, 1), vec![1; 100_000]);
    offer_blocks(&mut cluster);
    cluster.run_for(milliseconds(500));
    assert_eq!(cluster.handover_message_count, 1);
}
