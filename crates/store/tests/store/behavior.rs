//! Extent shapes, demotion timing and failing disks.

use kvfleet_protocol::{
    Block, BlockKey, BlockOwner, ExtentEvent, MAX_POOL_KEYS, Retention, Tier, Timestamp, WorkerLoad,
};
use kvfleet_store::{Insertion, MemoryDisk, Pin, ReservedBytes, Store, StoreFull, StoreOptions};

use crate::support::*;

fn demote_due_blocks(
    store: &mut Store<Block>,
    disk: &mut MemoryDisk<Block>,
    now: Timestamp,
) -> usize {
    let mut block_count = 0;
    while let Some(job) = store.begin_demotion(now, 8, false) {
        let is_written = disk.write(&job).is_ok();
        block_count += usize::from(is_written) * job.get_blocks().len();
        store.finish_demotion(now, job, is_written);
    }
    block_count
}

fn insert_values(store: &mut Store<Block>, chain: &[BlockKey], values: &[Block]) {
    let mut reserved = ReservedBytes::default();
    store
        .insert(
            Timestamp::ZERO,
            Insertion {
                chain,
                first_index: 0,
                payloads: values,
                owner: Some(BlockOwner::default()),
                retention: Retention::Home,
            },
            &mut reserved,
        )
        .unwrap();
}

#[test]
fn follow_up_extends_the_extent() {
    let mut store = Store::new(create_options(100, 0), Default::default());
    let chain = extend_chain(&[], 1, 11);
    insert_chain(&mut store, Timestamp::ZERO, &chain[..10], Retention::Home);
    store.take_events();
    insert_chain(&mut store, Timestamp::ZERO, &chain, Retention::Home);
    let expected = ExtentEvent::Stored {
        tier: Tier::Dram,
        head: chain[0].to_head_fingerprint(),
        root: chain[0].to_fingerprint(),
        first_index: 0,
        offset: 10,
        fingerprints: vec![chain[10].to_fingerprint()],
        is_home: true,
        has_lifetime: false,
    };
    assert_eq!(store.take_events(), [expected]);
}

#[test]
fn blocks_inserted_and_removed_between_reports_cause_no_event() {
    let mut store = Store::new(create_options(100, 0), Default::default());
    let chain = extend_chain(&[], 1, 10);
    insert_chain(&mut store, Timestamp::ZERO, &chain, create_surplus(1));
    store.remove(&chain, 0..10, false);
    assert_eq!(store.take_events(), []);
}

#[test]
fn thousands_of_branches_share_one_prefix() {
    let mut store = Store::new(create_options(10_000, 0), Default::default());
    let prefix = extend_chain(&[], 0, 20);
    let chains: Vec<_> = (1..=3000)
        .map(|seed| extend_chain(&prefix, seed, 22))
        .collect();
    for chain in &chains {
        insert_chain(&mut store, Timestamp::ZERO, chain, Retention::Home);
    }
    assert_eq!(store.get_digest().dram.block_count, 20 + 2 * 3000);
    assert!(
        chains
            .iter()
            .all(|chain| locate_tier(&store, chain, Tier::Dram) == [(0, 22)])
    );
}

#[test]
fn pinned_store_refuses_a_reservation_without_evicting() {
    let mut store = Store::new(create_options(10, 0), Default::default());
    let chain = extend_chain(&[], 1, 10);
    insert_chain(&mut store, Timestamp::ZERO, &chain, Retention::Home);
    let (mut pin, mut reserved) = (Pin::default(), ReservedBytes::default());
    store.pin(Timestamp::ZERO, &chain, 0..8, &mut pin);
    let expected = StoreFull {
        requested_bytes: 3 * BLOCK_BYTES,
        available_bytes: 2 * BLOCK_BYTES,
    };
    assert_eq!(
        store.reserve(Timestamp::ZERO, 3 * BLOCK_BYTES, &mut reserved),
        Err(expected)
    );
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 10)]);
    assert_eq!(store.get_pin_count(), 1);

    store.unpin(Timestamp::ZERO, pin);
    store
        .reserve(Timestamp::ZERO, 3 * BLOCK_BYTES, &mut reserved)
        .unwrap();
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 7)]);
    store.release(reserved);
    assert_eq!((store.get_pin_count(), store.get_reserved_bytes()), (0, 0));
}

#[test]
fn releasing_a_pin_counts_as_a_use() {
    let mut store = Store::new(create_options(10, 0), Default::default());
    let [first, second, third] = [1, 2, 3].map(|seed| extend_chain(&[], seed, 5));
    insert_chain(&mut store, convert_seconds(0), &first, Retention::Home);
    let mut pin = Pin::default();
    store.pin(convert_seconds(0), &first, 0..5, &mut pin);
    insert_chain(&mut store, convert_seconds(1), &second, Retention::Home);
    store.unpin(convert_seconds(2), pin);
    insert_chain(&mut store, convert_seconds(3), &third, Retention::Home);
    assert_eq!(locate_tier(&store, &first, Tier::Dram), [(0, 5)]);
    assert_eq!(locate_tier(&store, &second, Tier::Dram), []);
}

#[test]
fn idle_home_copies_reach_an_empty_ssd_and_surplus_copies_do_not() {
    let (mut store, mut disk) = (
        Store::new(create_options(10_000, 100), Default::default()),
        MemoryDisk::default(),
    );
    insert_chain(
        &mut store,
        convert_seconds(0),
        &extend_chain(&[], 1, 10),
        Retention::Home,
    );
    insert_chain(
        &mut store,
        convert_seconds(0),
        &extend_chain(&[], 2, 20),
        create_surplus(100),
    );
    assert_eq!(
        demote_due_blocks(&mut store, &mut disk, convert_seconds(0)),
        0
    );
    assert_eq!(
        demote_due_blocks(&mut store, &mut disk, convert_seconds(1)),
        10
    );
}

#[test]
fn full_tiers_hold_mostly_different_blocks_and_lose_the_oldest() {
    let (mut store, mut disk) = (
        Store::new(create_options(10_000, 20_000), Default::default()),
        MemoryDisk::default(),
    );
    let chains: Vec<_> = (0..600).map(|seed| extend_chain(&[], seed, 100)).collect();
    for (seconds, chain) in (0..).zip(&chains) {
        insert_chain(&mut store, convert_seconds(seconds), chain, Retention::Home);
        demote_due_blocks(&mut store, &mut disk, convert_seconds(seconds));
    }
    let is_whole = |chain: &&Vec<_>| {
        let locations = store.locate(chain, 0..100);
        locations
            .iter()
            .map(|location| location.blocks.len())
            .sum::<usize>()
            == 100
    };
    // The SSD, and the 90% of DRAM that is not yet due for demotion.
    assert!((287..=290).contains(&chains.iter().rev().take_while(is_whole).count()));
    let mut load = WorkerLoad::default();
    store.fill_load(convert_seconds(599), &mut load);
    assert!((287..=290).contains(&load.oldest_home_age.as_secs()));
}

/// Stores a chain of 100 blocks in each second, and uses it again after `reuse_seconds`. Returns the
/// number of the last 20 idle chains that are on the SSD, which is full after 200 s.
fn count_recent_ssd_chains(reuse_seconds: impl Fn(usize) -> usize) -> usize {
    let mut store = Store::new(create_options(4000, 20_000), Default::default());
    let mut disk = MemoryDisk::default();
    let chains: Vec<_> = (0..600).map(|seed| extend_chain(&[], seed, 100)).collect();
    for (index, chain) in chains.iter().enumerate() {
        let now = convert_seconds(index as u64);
        insert_chain(&mut store, now, chain, Retention::Home);
        if let Some(reused_index) = index.checked_sub(reuse_seconds(index)) {
            store.retain(now, &chains[reused_index], 0..100, Retention::Home);
        }
        demote_due_blocks(&mut store, &mut disk, now);
    }
    let is_on_ssd = |chain: &&Vec<_>| {
        let job = store.begin_ssd_read(convert_seconds(600), chain, 0..100);
        job.map(|job| store.cancel_ssd_read(job)).is_some()
    };
    chains[579..599].iter().filter(is_on_ssd).count()
}

#[test]
fn a_full_ssd_takes_new_copies_at_once_unless_its_oldest_ones_get_hits() {
    assert_eq!(count_recent_ssd_chains(|_| 5), 20);
    let with_late_hits = |index: usize| if index.is_multiple_of(10) { 190 } else { 5 };
    assert_eq!(count_recent_ssd_chains(with_late_hits), 0);
}

#[test]
fn only_hits_near_the_eviction_age_are_marginal() {
    let mut store = Store::new(create_options(100, 0), Default::default());
    let chains: Vec<_> = (0..20).map(|seed| extend_chain(&[], seed, 10)).collect();
    for (seconds, chain) in (0..).zip(&chains) {
        insert_chain(&mut store, convert_seconds(seconds), chain, Retention::Home);
    }
    for index in [11, 11, 15] {
        store.retain(convert_seconds(20), &chains[index], 0..10, Retention::Home);
    }
    let counters = store.get_counters();
    assert_eq!(
        (
            counters.marginal_hit_bytes,
            counters.unwritten_evicted_bytes
        ),
        (10 * BLOCK_BYTES, 0)
    );
}

#[test]
fn losing_an_unwritten_home_copy_is_counted_and_raises_the_headroom() {
    let mut store = Store::new(create_options(10_000, 20_000), Default::default());
    let chains: Vec<_> = (0..101).map(|seed| extend_chain(&[], seed, 100)).collect();
    for (seconds, chain) in (0..).zip(&chains) {
        assert_eq!(store.is_headroom_low(), seconds > 90);
        insert_chain(&mut store, convert_seconds(seconds), chain, Retention::Home);
    }
    assert_eq!(
        store.get_counters().unwritten_evicted_bytes,
        100 * BLOCK_BYTES
    );
    (chains[88..].iter()).for_each(|chain| store.remove(chain, 0..100, true));
    assert!(store.is_headroom_low());
}

#[test]
fn a_small_ssd_adds_to_the_capacity() {
    let mut store = Store::new(create_options(400, 200), Default::default());
    let mut disk = MemoryDisk::default();
    let chains: Vec<_> = (0..100).map(|seed| extend_chain(&[], seed, 10)).collect();
    for (seconds, chain) in (0..).zip(&chains) {
        insert_chain(&mut store, convert_seconds(seconds), chain, Retention::Home);
        demote_due_blocks(&mut store, &mut disk, convert_seconds(seconds));
    }
    let locations = chains.iter().flat_map(|chain| store.locate(chain, 0..10));
    let block_count: usize = locations.map(|location| location.blocks.len()).sum();
    // Both tiers, less the quarter of the SSD that duplicates DRAM.
    assert_eq!(block_count, 550);
}

#[test]
fn demotion_stops_when_the_ssd_is_smaller_than_dram() {
    let mut store = Store::new(create_options(100, 10), Default::default());
    for seed in 0..10 {
        insert_chain(
            &mut store,
            convert_seconds(seed),
            &extend_chain(&[], seed, 10),
            Retention::Home,
        );
    }
    let now = convert_seconds(10);
    let jobs = std::iter::from_fn(|| {
        let job = store.begin_demotion(now, 10, false)?;
        store.finish_demotion(now, job, true);
        Some(())
    });
    assert!(jobs.take(100).count() <= 10);
}

#[test]
fn full_file_system_keeps_its_written_slots_in_use() {
    let (mut store, mut disk) = (
        Store::new(create_options(20, 1000), Default::default()),
        MemoryDisk::default(),
    );
    let mut load = WorkerLoad::default();
    let mut written_counts = Vec::new();
    for seconds in 0..70 {
        let now = convert_seconds(seconds);
        disk.set_full((11..25).contains(&seconds));
        insert_chain(
            &mut store,
            now,
            &extend_chain(&[], seconds, 10),
            Retention::Home,
        );
        written_counts.push(demote_due_blocks(&mut store, &mut disk, now));
        store.fill_load(now, &mut load);
        if (11..25).contains(&seconds) {
            assert_eq!(load.ssd_usable_bytes, 110 * BLOCK_BYTES);
        }
    }
    assert!(
        written_counts[12..25]
            .iter()
            .all(|&block_count| block_count > 0)
    );
    assert_eq!(load.ssd_usable_bytes, 1000 * BLOCK_BYTES);
    assert!(load.ssd_used_bytes > 300 * BLOCK_BYTES);
}

#[test]
fn damaged_memory_disk_returns_only_right_blocks() {
    let options = create_options(200, 200);
    let (mut store, mut disk) = (
        Store::new(options, Default::default()),
        MemoryDisk::default(),
    );
    let chain = extend_chain(&[], 1, 200);
    insert_chain(&mut store, convert_seconds(0), &chain, Retention::Home);
    demote_due_blocks(&mut store, &mut disk, convert_seconds(1));
    disk.damage(7, 0.2);

    let mut store = Store::<Block>::new(options, disk.recover());
    let recovered_count = store.get_digest().ssd.block_count;
    for block_index in 0..200 {
        let blocks = block_index..block_index + 1;
        if let Some(job) = store.begin_ssd_read(Timestamp::ZERO, &chain, blocks.clone()) {
            let payloads = disk.read(&job);
            let expected = create_blocks(slice_chain(&chain, &blocks)).pop();
            assert!(payloads == [None] || payloads == [expected]);
            store.finish_ssd_read(job, payloads.iter().map(Option::is_some));
        }
    }
    let verified_count = store.get_digest().ssd.block_count;
    assert!(140 < verified_count && verified_count < recovered_count && recovered_count < 200);
}

#[test]
fn longest_chain_of_unequal_values_is_stored_and_evicted_from_its_tail() {
    let chain = extend_chain(&[], 1, MAX_POOL_KEYS);
    let sizes = [260, 340].into_iter().cycle();
    let payloads: Vec<_> = chain
        .iter()
        .zip(sizes)
        .map(|(&key, size)| create_block(key, size))
        .collect();
    let options = StoreOptions {
        dram_bytes: 300 * MAX_POOL_KEYS as u64,
        ..create_options(0, 0)
    };
    let (mut store, mut reserved) = (
        Store::new(options, Default::default()),
        ReservedBytes::default(),
    );
    insert_values(&mut store, &chain, &payloads);
    assert!(store.get_blocks(&chain, 0..u32::MAX) == payloads);
    store
        .reserve(Timestamp::ZERO, options.dram_bytes - 6000, &mut reserved)
        .unwrap();
    assert_eq!(locate_tier(&store, &chain, Tier::Dram), [(0, 20)]);
}

#[test]
fn empty_values_count_against_the_capacity() {
    let mut store = Store::new(create_options(10, 0), Default::default());
    for seed in 0..100 {
        let chain = extend_chain(&[], seed, 1);
        let payloads = [create_block(chain[0], 0)];
        insert_values(&mut store, &chain, &payloads);
    }
    assert_eq!(store.get_digest().dram.block_count, 2);
}
