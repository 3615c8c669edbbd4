//! Granted lifetimes.

use std::ops::Range;
use std::time::Duration;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{
    Block, BlockKey, CacheLifetime, ClusterId, ExtentEvent, LogBatch, Retention, Tier, WorkerLoad,
};
use kvfleet_store::{MemoryDisk, ReservedBytes, Store, StoreOptions};

use crate::support::*;

/// Returns a store with a chain of 20 blocks, the first 12 of which have a lifetime of 100 s.
fn create_store(options: StoreOptions) -> (Store<Block>, Vec<BlockKey>) {
    let mut store = Store::new(options, MemoryDisk::<Block>::default().recover());
    let (now, chain) = (convert_seconds(1), extend_chain(&[], 0, 20));
    insert_chain(&mut store, now, &chain, Retention::Home);
    for seconds in [99, 5] {
        let lifetime = CacheLifetime {
            block_count: 12,
            duration: Duration::from_secs(seconds),
        };
        store.extend_lifetime(now, &chain, 0..20, Some(lifetime));
    }
    (store, chain)
}

/// Inserts 20 new blocks in each of `seconds`, and returns the number of written blocks.
fn run_traffic(store: &mut Store<Block>, seconds: Range<u64>) -> u64 {
    let mut written_count = 0;
    for second in seconds {
        let now = convert_seconds(second);
        store.expire_blocks(now);
        store.update_ranks(now);
        insert_chain(store, now, &extend_chain(&[], second, 20), Retention::Home);
        while let Some(job) = store.begin_demotion(now, 4, false) {
            written_count += job.get_byte_count() / BLOCK_BYTES;
            store.finish_demotion(now, job, true);
        }
    }
    written_count
}

/// Returns the reported blocks with a lifetime, and those of them that are unwritten.
fn count_reported_blocks(store: &mut Store<Block>) -> Option<[u64; 2]> {
    let mut load = WorkerLoad::default();
    store.fill_load(convert_seconds(1), &mut load);
    let usage = load.lifetimes?;
    assert_eq!(
        usage.tenant_bytes,
        [(Default::default(), usage.total_bytes)]
    );
    Some([usage.total_bytes, usage.unwritten_bytes].map(|bytes| bytes / BLOCK_BYTES))
}

#[test]
fn a_lifetime_outlasts_evictions_and_drop_orders_until_its_end() {
    for order in [BlockOrder::Lru, BlockOrder::Learned] {
        let (mut store, chain) = create_store(StoreOptions {
            eviction: order,
            ssd_admission: order,
            ..create_options(60, 100)
        });
        run_traffic(&mut store, 2..100);
        store.remove(&chain, 0..20, true);
        assert_eq!(locate_tier(&store, &chain, Tier::Ssd), [(0, 12)]);
        assert_eq!(count_reported_blocks(&mut store), Some([12, 0]));
        run_traffic(&mut store, 100..130);
        assert!(store.locate(&chain, 0..20).is_empty());
        assert_eq!(count_reported_blocks(&mut store), None);
    }
}

#[test]
fn a_lifetime_holds_in_dram_without_an_ssd_or_a_remaining_wear_budget() {
    for (ssd_blocks, wear_budget_bytes) in [(0, None), (100, Some(BLOCK_BYTES))] {
        let (mut store, chain) = create_store(StoreOptions {
            wear_budget_bytes,
            ..create_options(60, ssd_blocks)
        });
        assert_eq!(run_traffic(&mut store, 2..100), 0);
        assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 12)]);
        assert_eq!(count_reported_blocks(&mut store), Some([12, 12]));
    }
}

#[test]
fn max_idle_age_overrides_a_lifetime() {
    let (mut store, chain) = create_store(StoreOptions {
        max_idle_age: Duration::from_secs(10),
        ..create_options(60, 1000)
    });
    run_traffic(&mut store, 2..13);
    assert!(store.locate(&chain, 0..20).is_empty());
}

#[test]
fn a_copy_that_replaces_a_hidden_one_takes_over_its_lifetime() {
    let mut store = Store::new(
        create_options(60, 100),
        MemoryDisk::<Block>::default().recover(),
    );
    let chain = extend_chain(&[], 0, 20);
    // A worker that no cluster has on its roster caches nothing.
    store.merge_log_batch(&LogBatch {
        cluster: Some(ClusterId(1)),
        ..LogBatch::default()
    });
    insert_chain(&mut store, convert_seconds(1), &chain, Retention::Home);
    let lifetime = CacheLifetime {
        block_count: 12,
        duration: Duration::from_secs(99),
    };
    store.extend_lifetime(convert_seconds(1), &chain, 0..20, Some(lifetime));
    store.mark_unverified();
    let surplus = Retention::Surplus {
        keep_for: Duration::ZERO,
    };
    insert_chain(&mut store, convert_seconds(2), &chain, surplus);
    store.mark_verified();
    run_traffic(&mut store, 3..100);
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 12)]);
}

#[test]
fn events_report_the_start_and_the_end_of_a_lifetime() {
    let (mut store, _) = create_store(create_options(40, 40));
    let list_stored_runs = |store: &mut Store<Block>| {
        Vec::from_iter(
            store
                .take_events()
                .into_iter()
                .filter_map(|event| match event {
                    ExtentEvent::Stored {
                        first_index,
                        has_lifetime,
                        ..
                    } => Some((first_index, has_lifetime)),
                    ExtentEvent::Truncated { .. } => None,
                }),
        )
    };
    assert_eq!(list_stored_runs(&mut store), [(0, true), (12, false)]);
    store.expire_blocks(convert_seconds(100));
    assert_eq!(list_stored_runs(&mut store), [(0, false)]);
}

/// An open bug: journal/bugs/lifetime-ends-early.md.
#[test]
#[should_panic(expected = "the lifetime has ended with the restart")]
fn a_lifetime_outlasts_a_restart() {
    let (options, mut disk) = (create_options(40, 40), MemoryDisk::default());
    let (mut store, _) = create_store(options);
    while let Some(job) = store.begin_demotion(convert_seconds(2), 4, false) {
        disk.write(&job).unwrap();
        store.finish_demotion(convert_seconds(2), job, true);
    }
    let mut store = Store::<Block>::new(options, disk.recover());
    assert!(store.get_digest().ssd.block_count >= 12);
    assert!(
        count_reported_blocks(&mut store).is_some(),
        "the lifetime has ended with the restart"
    );
}

/// An open bug: journal/bugs/lifetime-ends-early.md.
#[test]
#[should_panic(expected = "a request has evicted unwritten blocks with a lifetime")]
fn a_lifetime_outlasts_a_request_that_needs_all_dram() {
    let (mut store, _) = create_store(create_options(40, 40));
    let mut reserved = ReservedBytes::default();
    _ = store.reserve(convert_seconds(1), 40 * BLOCK_BYTES, &mut reserved);
    assert!(
        count_reported_blocks(&mut store) == Some([12, 12]),
        "a request has evicted unwritten blocks with a lifetime"
    );
}
