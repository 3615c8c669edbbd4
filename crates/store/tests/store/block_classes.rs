//! Memory-only and transient blocks.

use kvfleet_model::build_prompt;
use kvfleet_protocol::{Block, CachePolicy, Chain, Namespace, Retention, Tier, Timestamp};
use kvfleet_store::{Pin, RecoveredDisk, Store};

use crate::support::*;

fn create_chain(seed: u64, is_memory_only: bool, max_cached_tokens: Option<u32>) -> Chain {
    let mut prompt = build_prompt(Namespace::default(), &[seed as u32; 10], 1);
    prompt.cache_policy = CachePolicy {
        is_memory_only,
        max_cached_tokens,
    };
    prompt.bind_cache_policy(7, 1);
    prompt.chain
}

fn demote_blocks(store: &mut Store<Block>, now: Timestamp, is_draining: bool) {
    while let Some(job) = store.begin_demotion(now, 10, is_draining) {
        store.finish_demotion(now, job, true);
    }
}

#[test]
fn transient_blocks_are_never_reported_written_or_offered_and_leave_with_their_pin() {
    let mut store = Store::new(create_options(100, 100), RecoveredDisk::default());
    let (chain, now, mut pin) = (
        create_chain(0, false, Some(4)),
        convert_seconds(1),
        Pin::default(),
    );
    insert_chain(&mut store, now, &chain, Retention::Home);
    store.pin(now, &chain, 0..10, &mut pin);
    store.retain(now, &chain, 0..10, Retention::Home);
    store.expire_blocks(now);
    demote_blocks(&mut store, now, true);
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 10)]);
    assert_eq!(store.get_digest().ssd.block_count, 4);
    let runs = store.list_home_runs(10);
    assert_eq!(
        runs.iter().map(|run| run.byte_count).sum::<u64>(),
        4 * BLOCK_BYTES
    );
    let mut mirror = Mirror::default();
    mirror.apply_events(&store.take_events());

    store.unpin(now, pin);
    store.expire_blocks(now);
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 4)]);
    assert_eq!(mirror.compute_digest(), store.get_digest());
}

#[test]
fn memory_only_blocks_share_dram_in_lru_order_and_cost_no_other_block_its_write() {
    for ssd_blocks in [0, 200, 10_000] {
        let mut store = Store::new(create_options(100, ssd_blocks), RecoveredDisk::default());
        let chains = Vec::from_iter((0..100).map(|seed| create_chain(seed, seed % 2 == 0, None)));
        for (chain, seconds) in chains.iter().zip(1..) {
            insert_chain(&mut store, convert_seconds(seconds), chain, Retention::Home);
            demote_blocks(&mut store, convert_seconds(seconds), seconds == 100);
        }
        for (index, chain) in chains.iter().enumerate() {
            assert_eq!(
                locate_tier(&store, chain, Tier::Dram).is_empty(),
                index < 90,
                "{index}"
            );
            if index % 2 == 0 {
                assert_eq!(store.list_slot_sizes(chain, 0..10).count(), 0);
            }
        }
        assert_eq!(store.get_counters().unwritten_evicted_bytes, 0);
    }
}
