//! What a pool client's values are charged.

use std::time::Duration;

use kvfleet_protocol::{Block, Retention, Timestamp, WorkerLoad};
use kvfleet_store::{Insertion, MAX_JOB_BYTES, MemoryDisk, ReservedBytes, Store, StoreOptions};
use tempfile::tempdir;

use crate::disk::Tiers;
use crate::support::*;

#[test]
fn the_bookkeeping_of_small_values_in_both_tiers_fits_in_dram() {
    let (directory, mut options) = (tempdir().unwrap(), create_options(1000, 1 << 20));
    options.charges_bookkeeping = true;
    let mut tiers = Tiers::open(directory.path(), options);
    let mut load = WorkerLoad::default();
    for key in extend_chain(&[], 1, 500) {
        tiers.write_values(&[key], &[create_block(key, 256)]);
        tiers.purge();
        tiers.store.fill_load(tiers.now, &mut load);
        assert!(load.dram_used_bytes <= options.dram_bytes);
    }
    let chain_count = tiers.store.list_owners().count();
    assert!((50..80).contains(&chain_count), "{chain_count}");
    assert!(tiers.store.get_digest().dram.block_count > 20);
}

#[test]
fn a_smaller_value_does_not_hide_the_ssd_copy_that_it_replaces() {
    let (directory, options) = (tempdir().unwrap(), create_options(1000, 1000));
    let key = extend_chain(&[], 1, 1)[0];
    Tiers::open(directory.path(), options).write_values(&[key], &[create_block(key, 8192)]);
    let mut tiers = Tiers::open(directory.path(), options);
    tiers.write_values(&[key], &[create_block(key, 256)]);
    let mut load = WorkerLoad::default();
    tiers.store.fill_load(tiers.now, &mut load);
    let charged_bytes: u64 = tiers.store.list_tenant_bytes().map(|entry| entry.1).sum();
    assert_eq!((charged_bytes, load.ssd_used_bytes), (256, 256));
}

#[test]
fn the_scrub_of_a_large_value_waits_for_dram_and_a_probe_skips_it() {
    let (directory, options) = (tempdir().unwrap(), create_options(1 << 19, 1 << 19));
    let (key, byte_count) = (extend_chain(&[], 1, 1)[0], MAX_JOB_BYTES / 8 * 9);
    Tiers::open(directory.path(), options).write_values(&[key], &[create_block(key, byte_count)]);
    let Tiers { mut store, now, .. } = Tiers::open(directory.path(), options);
    assert!(store.begin_probe_read(0, 1).is_none());
    let mut reserved = ReservedBytes::default();
    store.reserve(now, byte_count, &mut reserved).unwrap();
    assert!(store.begin_scrub_read(now, 1).is_none());
    store.release(reserved);
    let job = store.begin_scrub_read(now, 1).unwrap();
    assert_eq!(store.get_reserved_bytes(), byte_count);
    store.finish_ssd_read(job, [true]);
    assert_eq!(
        (store.get_reserved_bytes(), store.get_unscrubbed_bytes()),
        (0, 0)
    );
}

/// Returns a disk to which `value_count` chains of one value of 256 bytes were written.
fn write_small_values(options: StoreOptions, value_count: usize) -> MemoryDisk<Block> {
    let mut disk = MemoryDisk::default();
    let mut store = Store::new(options, disk.recover());
    for (key, seconds) in extend_chain(&[], 1, value_count).into_iter().zip(1..) {
        let insertion = Insertion {
            chain: &[key],
            first_index: 0,
            payloads: &[create_block(key, 256)],
            owner: None,
            retention: Retention::Home,
        };
        let now = convert_seconds(seconds);
        store
            .insert(now, insertion, &mut ReservedBytes::default())
            .unwrap();
        let job = store.begin_demotion(now, 1, true).unwrap();
        disk.write(&job).unwrap();
        store.finish_demotion(now, job, true);
    }
    disk
}

#[test]
fn the_records_of_small_values_count_toward_the_ssd_capacity() {
    let mut options = create_options(100, 1100);
    options.charges_bookkeeping = true;
    let key_count = write_small_values(options, 1000).list_keys().count() as u64;
    // One slot stays spare.
    assert_eq!(key_count, options.ssd_bytes / (256 + 96) - 1);
}

#[test]
fn recovery_bounds_the_bookkeeping_that_a_larger_capacity_left() {
    let mut options = create_options(100, 1 << 20);
    let disk = write_small_values(options, 200_000);
    options.charges_bookkeeping = true;
    let store = Store::<Block>::new(options, disk.recover());
    assert_eq!(store.get_bookkeeping_bytes().div_ceil(1 << 20), 128);
}

fn run_erasure(store: &mut Store<Block>, disk: &mut MemoryDisk<Block>, now: Timestamp) {
    store.apply_deletions();
    store.expire_blocks(now);
    if let Some(job) = store.begin_erasure(now) {
        disk.erase(&job);
        store.finish_erasure(now, job, true);
    }
}

#[test]
fn values_that_recovery_evicts_stay_on_disk_until_their_expiry_or_the_verification() {
    let mut options = create_options(100, 1 << 20);
    let mut disk = write_small_values(options, 200_000);
    options.charges_bookkeeping = true;
    options.max_idle_age = Duration::from_secs(300_000);
    let mut store = Store::new(options, disk.recover());
    store.mark_unverified();
    assert!(store.get_digest().ssd.block_count < 180_000);
    for (seconds, expected_count) in [(200_000, 200_000), (310_000, 190_000)] {
        run_erasure(&mut store, &mut disk, convert_seconds(seconds));
        assert_eq!(disk.list_keys().count(), expected_count);
    }
    store.mark_verified();
    run_erasure(&mut store, &mut disk, convert_seconds(310_001));
    let block_count = store.get_digest().ssd.block_count;
    assert_eq!(disk.list_keys().count() as u64, block_count);
}

#[test]
fn a_full_tier_of_model_blocks_from_an_earlier_release_opens_whole() {
    let mut options = create_options(100, 4 * 220_000);
    options.block_bytes = 256;
    let disk = write_small_values(options, 219_000);
    options.charges_bookkeeping = true;
    let mut store = Store::<Block>::new(options, disk.recover());
    store.mark_verified();
    assert_eq!(store.get_digest().ssd.block_count, 219_000);
}

#[test]
fn the_bookkeeping_of_small_values_evicts_no_model_block_from_ssd() {
    let (directory, mut options) = (tempdir().unwrap(), create_options(1000, 1 << 20));
    options.charges_bookkeeping = true;
    let mut tiers = Tiers::open(directory.path(), options);
    let chain = extend_chain(&[], 2, 10);
    tiers.write_chain(&chain);
    for key in extend_chain(&[], 1, 200) {
        tiers.write_values(&[key], &[create_block(key, 256)]);
        tiers.purge();
    }
    assert!(tiers.store.get_counters().evicted_ssd_blocks > 0);
    assert_eq!(tiers.read_chain(&chain), 10);
}

#[test]
fn a_shortfall_frees_whole_pages_of_small_values_that_were_used_in_any_order() {
    let (directory, keys) = (tempdir().unwrap(), extend_chain(&[], 1, 1000));
    let mut tiers = Tiers::open(directory.path(), create_charged_options(1 << 20, 1 << 20));
    (keys.iter()).for_each(|&key| tiers.write_values(&[key], &[create_block(key, 256)]));
    for index in 0..keys.len() {
        tiers.now += Duration::from_secs(1);
        let job = tiers
            .store
            .begin_ssd_read(tiers.now, &[keys[index * 617 % 1000]], 0..1);
        tiers.store.finish_ssd_read(job.unwrap(), [true]);
    }
    tiers.store.shrink_ssd_tier(tiers.now, 0, 160 * (256 + 96));
    tiers.purge();
    assert_eq!(tiers.store.get_counters().evicted_ssd_blocks, 160);
    let bytes = std::fs::read(directory.path().join("kvfleet-v2-256.blocks")).unwrap();
    assert!(
        bytes
            .chunks(4096)
            .filter(|page| **page == [0; 4096])
            .count()
            >= 9
    );
}

#[test]
fn a_shortfall_keeps_recent_small_values_that_share_no_page_with_an_old_one() {
    for value_bytes in [256, 3000, 8000] {
        let directory = tempdir().unwrap();
        let mut tiers = Tiers::open(directory.path(), create_charged_options(1 << 20, 1 << 20));
        let [old_keys, _, recent_keys] =
            [(1, 16, value_bytes), (2, 8, 100_000), (3, 32, value_bytes)].map(
                |(seed, value_count, byte_count)| {
                    let keys = extend_chain(&[], seed, value_count);
                    for &key in &keys {
                        tiers.write_values(&[key], &[create_block(key, byte_count)]);
                    }
                    keys
                },
            );
        tiers.store.shrink_ssd_tier(tiers.now, 0, 400_000);
        let counts = [old_keys, recent_keys].map(|keys| {
            (keys.into_iter())
                .filter_map(|key| tiers.store.begin_ssd_read(tiers.now, &[key], 0..1))
                .count()
        });
        assert_eq!(counts, [0, 32], "values of {value_bytes} bytes");
    }
}

#[test]
fn a_shortfall_evicts_only_the_shared_pages_of_adjacent_chains() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_charged_options(1 << 20, 1 << 20));
    for seed in 1..=4 {
        let chain = extend_chain(&[], seed, 40);
        let values = Vec::from_iter(chain.iter().map(|&key| create_block(key, 256)));
        tiers.write_values(&chain, &values);
    }
    drop(tiers);
    let mut tiers = Tiers::open(directory.path(), create_charged_options(1 << 20, 1 << 20));
    tiers.purge();
    tiers.store.shrink_ssd_tier(tiers.now, 0, 64 * (256 + 96));
    assert_eq!(tiers.store.get_digest().ssd.block_count, 160 - 64);
}

fn check_bookkeeping_of_model_sized_values(salt: u64) {
    let (directory, options) = (tempdir().unwrap(), create_charged_options(1000, 1000));
    let mut tiers = Tiers::open(directory.path(), options);
    tiers.owner.scope.salt = salt;
    tiers.owner.is_salted_value = tiers.owner.scope.has_salt();
    for key in extend_chain(&[], 1, 500) {
        tiers.write_chain(&[key]);
        tiers.purge();
    }
    let extent_count = tiers.store.list_owners().count() as u64;
    assert!(
        (1..options.dram_bytes / 768).contains(&extent_count),
        "the bookkeeping of {extent_count} extents is not within DRAM"
    );
    let expected_owner = Some(tiers.owner);
    drop(tiers);
    let tiers = Tiers::open(directory.path(), options);
    assert_eq!(tiers.store.list_owners().next(), Some(expected_owner));
}

#[test]
fn unsalted_values_of_the_models_block_size_are_charged_their_bookkeeping() {
    check_bookkeeping_of_model_sized_values(kvfleet_protocol::NO_POOL_SALT);
}

#[test]
fn salted_values_of_the_models_block_size_are_charged_their_bookkeeping() {
    check_bookkeeping_of_model_sized_values(1);
}

#[test]
fn excess_bookkeeping_evicts_the_values_of_the_tenant_that_causes_it() {
    // With the larger size, the protected tenant holds the most bytes.
    for value_bytes in [256, 20_000] {
        let directory = tempdir().unwrap();
        let mut tiers = Tiers::open(directory.path(), create_charged_options(2000, 1 << 20));
        let tenants = [("a", 5, value_bytes), ("b", 500, 256)];
        let keys = tenants.map(|(tenant, value_count, byte_count)| {
            tiers.owner.scope = kvfleet_protocol::CacheScope::new(tenant, None);
            let keys = extend_chain(&[], tiers.owner.scope.tenant.0, value_count);
            (keys.iter())
                .for_each(|&key| tiers.write_values(&[key], &[create_block(key, byte_count)]));
            tiers.purge();
            keys
        });
        let is_held = |key: &&_| !tiers.store.locate(&[**key], 0..1).is_empty();
        let counts = keys.map(|keys| keys.iter().filter(is_held).count());
        assert!(
            counts[0] == 5 && (1..200).contains(&counts[1]),
            "{counts:?}"
        );
    }
}
