//! Deletion and expiry on real files.

use std::fs;
use std::path::Path;
use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, CacheScope, ClusterId, DeletionLog, LogBatch, LogBounds, NO_POOL_SALT, Retention,
};
use kvfleet_store::{
    Insertion, LogFile, LogIdentity, LogWrite, Pin, RecoveredDisk, ReservedBytes, Store,
    StoreOptions,
};
use tempfile::tempdir;

use crate::disk::{LOG_FILE_NAME, Tiers, copy_version_1_fixture, create_fixture_chains};
use crate::support::*;

/// A test block repeats its key, so this finds payloads as well as records.
pub fn is_on_disk(directory: &Path, chain: &[BlockKey]) -> bool {
    fs::read_dir(directory).unwrap().any(|entry| {
        let bytes = fs::read(entry.unwrap().path()).unwrap();
        (bytes.windows(16)).any(|window| chain.iter().any(|key| key.0 == window))
    })
}

pub fn delete_scope(tiers: &mut Tiers, log: &mut DeletionLog, scope: CacheScope) {
    log.append(1, scope);
    send_log(tiers, log, 1);
}

pub fn send_log(tiers: &mut Tiers, log: &DeletionLog, cluster: u64) {
    assert!(tiers.store.merge_log_batch(&LogBatch {
        cluster: Some(ClusterId(cluster)),
        segments: log.list_segments_after(&LogBounds::default()),
        version: log.get_version().clone(),
        is_complete: true,
        verified_generation: Some(0),
        ..LogBatch::default()
    }));
    tiers.purge();
}

pub fn write_scope(
    tiers: &mut Tiers,
    log: &DeletionLog,
    scope: CacheScope,
    seed: u64,
) -> Vec<BlockKey> {
    let chain = extend_chain(&[], seed, 5);
    tiers.owner = log.get_owner(scope);
    tiers.write_chain(&chain);
    chain
}

#[test]
fn values_without_a_recorded_salt_are_covered_by_any_salt() {
    let (directory, options) = (tempdir().unwrap(), create_options(1000, 1000));
    let mut tiers = Tiers::open(directory.path(), options);
    let mut log = DeletionLog::default();
    delete_scope(&mut tiers, &mut log, CacheScope::new("a", None));
    let request_chain = write_scope(&mut tiers, &log, CacheScope::new("a", None), 1);
    let [unrecorded_chain, unsalted_chain] = [CacheScope::UNKNOWN_SALT, NO_POOL_SALT].map(|salt| {
        let chain = extend_chain(&[], 2 + salt, 1);
        tiers.owner = log.get_owner(tiers.owner.with_salt(salt).scope);
        tiers.write_values(&chain, &[create_block(chain[0], 5000)]);
        chain
    });
    let chains = [request_chain, unrecorded_chain, unsalted_chain];
    let list_stored = || {
        chains
            .each_ref()
            .map(|chain| is_on_disk(directory.path(), chain))
    };
    drop(tiers);

    let mut tiers = Tiers::open(directory.path(), options);
    tiers.store.mark_verified();
    delete_scope(&mut tiers, &mut log, CacheScope::new("b", Some("x")));
    assert_eq!(list_stored(), [true; 3]);
    delete_scope(&mut tiers, &mut log, CacheScope::new("a", Some("x")));
    assert_eq!(list_stored(), [true, false, true]);
}

#[test]
fn any_salt_covers_an_unsalted_value_that_a_released_client_has_overwritten() {
    let (directory, options) = (tempdir().unwrap(), create_options(1000, 1000));
    let chain = extend_chain(&[], 1, 1);
    for salt in [NO_POOL_SALT, CacheScope::UNKNOWN_SALT] {
        let mut tiers = Tiers::open(directory.path(), options);
        tiers.owner.scope = CacheScope {
            salt,
            ..CacheScope::new("a", None)
        };
        tiers.write_values(&chain, &[create_block(chain[0], 5000)]);
        tiers.purge();
    }
    let mut tiers = Tiers::open(directory.path(), options);
    assert!(is_on_disk(directory.path(), &chain));
    delete_scope(
        &mut tiers,
        &mut DeletionLog::default(),
        CacheScope::new("a", Some("x")),
    );
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn a_deletion_covers_its_scope_and_no_later_block() {
    let (directory, options) = (tempdir().unwrap(), create_options(100, 100));
    let (mut tiers, mut log) = (
        Tiers::open(directory.path(), options),
        DeletionLog::default(),
    );
    let scopes = [
        ("a", None),
        ("a", Some("")),
        ("a", Some("x")),
        ("b", Some("x")),
    ];
    let scopes = scopes.map(|(tenant, salt)| CacheScope::new(tenant, salt));
    let chains = [0, 1, 2, 3].map(|seed| write_scope(&mut tiers, &log, scopes[seed], seed as u64));
    let list_stored = || {
        chains
            .each_ref()
            .map(|chain| is_on_disk(directory.path(), chain))
    };

    delete_scope(&mut tiers, &mut log, scopes[2]);
    assert_eq!(list_stored(), [true, true, false, true]);
    delete_scope(&mut tiers, &mut log, scopes[0]);
    assert_eq!(list_stored(), [false, false, false, true]);
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
    assert_eq!(tiers.store.get_digest().dram.block_count, 5);

    let later_chain = write_scope(&mut tiers, &log, scopes[2], 4);
    drop(tiers);
    let mut tiers = Tiers::open(directory.path(), options);
    tiers.purge();
    assert_eq!(tiers.store.get_digest().ssd.block_count, 10);
    assert_eq!(tiers.read_chain(&later_chain), 5);
}

#[test]
fn a_deletion_erases_blocks_that_were_evicted_earlier() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let (mut log, scope) = (DeletionLog::default(), CacheScope::new("a", None));
    let chain = write_scope(&mut tiers, &log, scope, 1);
    tiers.store.remove(&chain, 0..5, true);
    assert!(is_on_disk(directory.path(), &chain));
    delete_scope(&mut tiers, &mut log, scope);
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn a_pin_delays_the_confirmation_and_covered_blocks_are_never_announced_or_written() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let (mut log, scope) = (DeletionLog::default(), CacheScope::new("a", None));
    let chain = write_scope(&mut tiers, &log, scope, 1);
    let (mut pin, mut mirror) = (Pin::default(), Mirror::default());
    tiers.store.pin(tiers.now, &chain, 0..5, &mut pin);
    mirror.apply_events(&tiers.store.take_events());

    delete_scope(&mut tiers, &mut log, scope);
    assert_eq!(tiers.read_chain(&chain), 5);
    assert!(
        !tiers
            .store
            .get_confirmed_version()
            .includes(log.get_version())
    );
    let late_chain = extend_chain(&[], 2, 5);
    tiers.write_chain(&late_chain);
    assert!(!is_on_disk(directory.path(), &late_chain));
    mirror.apply_events(&tiers.store.take_events());
    assert!(mirror.list_copies().is_empty());

    tiers.store.unpin(tiers.now, pin);
    tiers.purge();
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
    assert_eq!(tiers.store.get_digest(), Default::default());
    assert_eq!(tiers.store.get_counters().pin_violation_count, 0);
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn a_lasting_pin_keeps_only_its_dram_and_delays_no_later_deletion() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let (mut log, scopes) = (
        DeletionLog::default(),
        ["a", "b"].map(|tenant| CacheScope::new(tenant, None)),
    );
    let chains = [0, 1].map(|index| write_scope(&mut tiers, &log, scopes[index], index as u64));
    let mut pin = Pin::default();
    tiers.store.pin(tiers.now, &chains[0], 0..5, &mut pin);
    let hung_read = (tiers.store.begin_ssd_read(tiers.now, &chains[0], 0..2)).unwrap();

    delete_scope(&mut tiers, &mut log, scopes[0]);
    assert!(!tiers.store.is_read_invalidated(&hung_read));
    tiers.purge();
    assert!(tiers.store.is_read_invalidated(&hung_read));
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
    assert!(!is_on_disk(directory.path(), &chains[0]));
    assert_eq!(tiers.store.get_blocks(&chains[0], 0..5).len(), 5);
    assert_eq!(tiers.read_chain(&chains[1]), 5);
    delete_scope(&mut tiers, &mut log, scopes[1]);
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());

    tiers.store.finish_ssd_read(hung_read, []);
    tiers.store.unpin(tiers.now, pin);
    tiers.store.apply_deletions();
    assert_eq!(tiers.store.get_digest(), Default::default());
    assert_eq!(tiers.store.get_drive_used_bytes(0), 0);
    // The driver zeroes the freed memory in such a job.
    let job = tiers
        .store
        .begin_erasure(tiers.now + Duration::from_secs(1));
    assert!(job.unwrap().confirms_deletions());
}

#[test]
fn concurrent_deletions_cover_the_blocks_of_both_sides() {
    let scope = CacheScope::new("a", None);
    let (mut left, mut right) = (DeletionLog::default(), DeletionLog::default());
    left.append(1, scope);
    left.append(1, scope);
    right.append(2, scope);
    let owners = [left.get_owner(scope), right.get_owner(scope)];
    for segment in left.list_segments_after(right.get_bounds()) {
        right.merge(&segment);
    }
    for segment in right.list_segments_after(left.get_bounds()) {
        left.merge(&segment);
    }
    assert_eq!(left.get_owner(scope), right.get_owner(scope));
    assert!(owners.iter().all(|&owner| left.is_covered(Some(owner))));
}

#[test]
fn a_directory_drops_only_the_starts_that_a_verified_one_has_replaced() {
    let (directory, options) = (tempdir().unwrap(), create_options(20, 20));
    let start_worker = |is_verified| {
        let mut tiers = Tiers::open(directory.path(), options);
        if is_verified {
            tiers.purge();
        }
        Vec::from_iter(tiers.store.iter_directory_starts().flatten().copied())
    };
    let first_id = start_worker(true)[0].id;
    let [unverified, verified] =
        [false, true].map(|is_verified| (0..40).fold(Vec::new(), |_, _| start_worker(is_verified)));
    assert_eq!((unverified.len(), unverified[0].id), (41, first_id));
    assert_eq!(verified.len(), 33);
    let names = fs::read_dir(directory.path())
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    assert_eq!(
        names
            .filter(|name| name.to_string_lossy().contains(".open-"))
            .count(),
        33
    );
}

#[test]
fn a_copy_replaces_only_a_start_that_has_stopped_cleanly_and_a_restart_replaces_any() {
    let options = create_options(20, 20);
    for is_closed in [false, true] {
        let root = tempdir().unwrap();
        let [original, copy, moved] =
            ["original", "copy", "moved"].map(|name| root.path().join(name));
        let mut tiers = Tiers::open(&original, options);
        tiers.write_chain(&extend_chain(&[], 1, 2));
        tiers.purge();
        let start = kvfleet_store::list_starts(&original).unwrap()[0];
        if is_closed {
            tiers.disk.close().unwrap();
        }
        drop(tiers);
        // Until its `exec`, a child process such as `cp` would hold the other tests' directory locks.
        fs::create_dir(&copy).unwrap();
        for entry in fs::read_dir(&original).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
        }
        fs::rename(&original, &moved).unwrap();
        let is_replaced_by = |directory| {
            let mut tiers = Tiers::open(directory, options);
            tiers.purge();
            tiers.disk.close().unwrap();
            tiers
                .store
                .iter_directory_starts()
                .any(|starts| starts.contains(&start))
        };
        assert!(is_replaced_by(&moved));
        assert_eq!(
            [&copy, &copy].map(|path| is_replaced_by(path)),
            [is_closed; 2]
        );
    }
}

#[test]
fn an_aborted_write_leaves_no_block_and_is_no_failure_of_the_drive() {
    let (directory, options) = (tempdir().unwrap(), create_options(20, 20));
    let mut tiers = Tiers::open(directory.path(), options);
    let (now, chain) = (convert_seconds(1000), extend_chain(&[], 1, 2));
    insert_owned_chain(
        &mut tiers.store,
        now,
        &chain,
        Retention::Home,
        kvfleet_protocol::BlockOwner::default(),
    );
    let job = tiers.store.begin_demotion(now, 2, true).unwrap();
    tiers.store.end_demotions();
    tiers.disk.abort_writes();
    assert!(!kvfleet_store::is_drive_failure(
        &tiers.disk.write(&job).unwrap_err()
    ));
    tiers.store.finish_demotion(now, job, false);
    assert!(!tiers.store.is_disk_consistent());
    tiers.purge();
    assert!(tiers.store.is_disk_consistent());
    drop(tiers);
    assert_eq!(
        Tiers::open(directory.path(), options)
            .store
            .list_owners()
            .count(),
        0
    );
}

#[test]
fn a_drain_saves_a_revision_after_its_last_write() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    tiers.store.request_final_revision();
    for seed in 1..3 {
        tiers.write_chain(&extend_chain(&[], seed, 2));
        assert!(tiers.store.is_erasure_pending());
        tiers.purge();
        assert_eq!(
            (
                tiers.store.get_start_revision(),
                tiers.store.is_erasure_pending()
            ),
            (seed, false)
        );
    }
}

#[test]
fn a_damaged_log_keeps_its_leading_records_and_takes_the_others_again() {
    let (directory, options) = (tempdir().unwrap(), create_options(100, 100));
    let (mut tiers, mut log) = (
        Tiers::open(directory.path(), options),
        DeletionLog::default(),
    );
    for salt in ["x", "y", "z"] {
        delete_scope(&mut tiers, &mut log, CacheScope::new("a", Some(salt)));
    }
    let mut last_start = tiers.store.iter_directory_starts().next().unwrap()[0];
    drop(tiers);
    let path = directory.path().join(LOG_FILE_NAME);
    let intact_bytes = fs::read(&path).unwrap();
    for offset in 0..intact_bytes.len() {
        let mut bytes = intact_bytes.clone();
        bytes[offset] ^= 0x80;
        fs::write(&path, bytes).unwrap();
        let mut tiers = Tiers::open(directory.path(), options);
        let record_count = tiers.store.get_deletion_log().count_retained_records();
        assert_eq!(record_count as usize, offset * 3 / intact_bytes.len());
        assert!(
            tiers
                .store
                .iter_directory_starts()
                .next()
                .unwrap()
                .contains(&last_start)
        );
        send_log(&mut tiers, &log, 1);
        drop(tiers);
        let store = Tiers::open(directory.path(), options).store;
        last_start = *store
            .iter_directory_starts()
            .next()
            .unwrap()
            .last()
            .unwrap();
        assert_eq!(store.get_deletion_log().get_version(), log.get_version());
    }
}

#[test]
fn truncation_bounds_the_file_and_keeps_the_keys_of_a_deleted_tenant() {
    let (directory, options) = (tempdir().unwrap(), create_options(100, 100));
    let mut tiers = Tiers::open(directory.path(), options);
    let (mut log, tenant) = (DeletionLog::default(), CacheScope::new("a", None));
    delete_scope(&mut tiers, &mut log, tenant);
    let chain = write_scope(&mut tiers, &log, tenant, 1);
    for batch_index in 0..100 {
        log.truncate(&log.get_version().clone(), u64::MAX);
        for index in 0..500 {
            log.append(
                1,
                CacheScope::new("a", Some(&format!("{batch_index}-{index}"))),
            );
        }
        send_log(&mut tiers, &log, 1);
        let file_bytes = fs::metadata(directory.path().join(LOG_FILE_NAME))
            .unwrap()
            .len();
        assert!(file_bytes < 100_000, "{file_bytes}");
    }
    let owner = tiers.owner;
    drop(tiers);
    let mut tiers = Tiers::open(directory.path(), options);
    tiers.store.mark_verified();
    let saved_log = tiers.store.get_deletion_log();
    assert_eq!(saved_log.get_bounds(), log.get_bounds());
    assert_eq!(saved_log.get_owner(tenant), owner);
    assert_eq!(tiers.read_chain(&chain), 5);
}

#[test]
fn missed_records_or_another_cluster_erase_every_block() {
    for (is_truncated, cluster) in [(true, 1), (false, 2), (false, 1)] {
        let directory = tempdir().unwrap();
        let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
        let mut log = DeletionLog::default();
        send_log(&mut tiers, &log, 1);
        let chain = write_scope(&mut tiers, &log, CacheScope::new("a", None), 1);
        log.append(1, CacheScope::new("b", Some("x")));
        log.truncate(&log.get_version().clone(), is_truncated.into());
        send_log(&mut tiers, &log, cluster);
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
        assert_eq!(
            is_on_disk(directory.path(), &chain),
            !is_truncated && cluster == 1
        );
    }
}

#[test]
fn erasing_all_blocks_ends_while_deletions_keep_arriving() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let mut log = DeletionLog::default();
    let chain = write_scope(&mut tiers, &log, CacheScope::new("a", None), 1);
    assert!(!tiers.store.erase_all_blocks());
    tiers.purge();
    tiers.store.merge_log_batch(&LogBatch {
        segments: vec![log.append(1, CacheScope::new("b", None))],
        ..LogBatch::default()
    });
    assert!(tiers.store.erase_all_blocks());
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn a_pinned_block_that_was_deleted_meanwhile_stays_hidden_after_the_verification() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let (mut log, scope) = (DeletionLog::default(), CacheScope::new("a", None));
    let chain = write_scope(&mut tiers, &log, scope, 1);
    tiers
        .store
        .pin(tiers.now, &chain, 0..5, &mut Pin::default());
    tiers.store.mark_unverified();
    delete_scope(&mut tiers, &mut log, scope);
    tiers.store.mark_verified();
    assert!(tiers.store.locate(&chain, 0..5).is_empty());
}

#[test]
fn an_unverified_store_serves_only_new_blocks_and_writes_none() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    let chains = [1, 2, 3].map(|seed| extend_chain(&[], seed, 5));
    let list_held = |tiers: &Tiers| {
        chains
            .each_ref()
            .map(|chain| !tiers.store.locate(chain, 0..5).is_empty())
    };
    chains[..2]
        .iter()
        .for_each(|chain| tiers.write_chain(chain));
    send_log(&mut tiers, &DeletionLog::default(), 1);
    tiers.store.mark_unverified();
    chains[1..]
        .iter()
        .for_each(|chain| tiers.write_chain(chain));
    assert_eq!(list_held(&tiers), [false, true, true]);
    assert!(!is_on_disk(directory.path(), &chains[2]));
    tiers.store.mark_verified();
    assert_eq!(list_held(&tiers), [true; 3]);
}

#[test]
fn any_deletion_covers_version_1_blocks_unless_a_request_has_revealed_their_owner() {
    let directory = tempdir().unwrap();
    copy_version_1_fixture(directory.path());
    let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
    let [first, branch] = create_fixture_chains();
    insert_chain(&mut tiers.store, tiers.now, &first[..1], Retention::Home);
    let is_known = |tiers: &mut Tiers, chain: &[BlockKey]| tiers.read_chain(chain) == chain.len();

    delete_scope(
        &mut tiers,
        &mut DeletionLog::default(),
        CacheScope::new("other", None),
    );
    // The common prefix is in the extent of the first chain.
    let known = [&first, &branch].map(|chain| is_known(&mut tiers, chain));
    assert_eq!(known, [true, false]);
    assert!(!is_on_disk(directory.path(), &branch[2..]));
}

#[test]
fn idle_blocks_expire_while_running_and_at_start() {
    let directory = tempdir().unwrap();
    let options = StoreOptions {
        max_idle_age: Duration::from_secs(100),
        ..create_options(100, 100)
    };
    let mut tiers = Tiers::open_at(directory.path(), options, convert_seconds(1000));
    let chains = [1, 2, 3].map(|seed| extend_chain(&[], seed, 5));
    chains.iter().for_each(|chain| tiers.write_chain(chain));
    let list_stored = || {
        chains
            .each_ref()
            .map(|chain| is_on_disk(directory.path(), chain))
    };
    for (seconds, chain) in [(1030, &chains[1]), (1060, &chains[2])] {
        tiers.now = convert_seconds(seconds);
        tiers.read_chain(chain);
        tiers.purge();
    }
    assert_eq!(list_stored(), [true, true, true]);
    tiers.now = convert_seconds(1101);
    tiers.purge();
    assert_eq!(list_stored(), [false, true, true]);
    assert_eq!(tiers.store.get_digest().dram.block_count, 10);
    drop(tiers);

    Tiers::open_at(directory.path(), options, convert_seconds(1140)).purge();
    assert_eq!(list_stored(), [false, false, true]);
    // A clock that has jumped back does not extend the retention without bound.
    Tiers::open_at(directory.path(), options, convert_seconds(10)).purge();
    assert_eq!(list_stored(), [false, false, false]);
}

#[test]
fn a_block_that_arrives_with_an_age_expires_at_that_age() {
    let options = StoreOptions {
        max_idle_age: Duration::from_secs(100),
        ..create_options(100, 100)
    };
    let mut store = Store::new(options, RecoveredDisk::default());
    store.expire_blocks(convert_seconds(1000));
    let chain = extend_chain(&[], 1, 5);
    insert_chain(&mut store, convert_seconds(910), &chain, Retention::Home);
    for (seconds, expected_block_count) in [(1009, 5), (1011, 0)] {
        store.expire_blocks(convert_seconds(seconds));
        assert_eq!(store.get_digest().dram.block_count, expected_block_count);
    }
}

#[test]
fn a_deletion_is_not_confirmed_before_a_queued_write_replaces_covered_bytes() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 5));
    let (mut log, scope) = (DeletionLog::default(), CacheScope::new("a", None));
    let chain = write_scope(&mut tiers, &log, scope, 1);
    tiers.store.remove(&chain, 0..5, true);
    insert_chain(
        &mut tiers.store,
        tiers.now,
        &extend_chain(&[], 2, 5),
        Retention::Home,
    );
    let job = tiers.store.begin_demotion(tiers.now, 5, true).unwrap();

    delete_scope(&mut tiers, &mut log, scope);
    assert!(is_on_disk(directory.path(), &chain));
    assert_ne!(tiers.store.get_confirmed_version(), log.get_version());
    tiers.disk.write(&job).unwrap();
    tiers.store.finish_demotion(tiers.now, job, true);
    tiers.purge();
    assert!(!is_on_disk(directory.path(), &chain));
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
}

#[test]
fn a_probe_read_does_not_delay_expiry() {
    let directory = tempdir().unwrap();
    let options = StoreOptions {
        max_idle_age: Duration::from_secs(100),
        ..create_options(100, 100)
    };
    let open_tiers = |seconds| Tiers::open_at(directory.path(), options, convert_seconds(seconds));
    let chain = extend_chain(&[], 1, 5);
    open_tiers(1000).write_chain(&chain);

    let mut tiers = open_tiers(1090);
    let job = tiers.store.begin_probe_read(0, 5).unwrap();
    let blocks = tiers.disk.read(&job, |length| vec![0; length]);
    assert_eq!(blocks.iter().flatten().count(), 5);
    drop(tiers);
    open_tiers(1110).purge();
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn an_erased_store_refuses_late_blocks() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    tiers.store.erase_all_blocks();
    tiers.purge();
    assert!(tiers.store.erase_all_blocks());
    let chain = extend_chain(&[], 1, 5);
    let insertion = Insertion {
        chain: &chain,
        first_index: 0,
        payloads: &create_blocks(&chain),
        owner: Some(tiers.owner),
        retention: Retention::Home,
    };
    let result = (tiers.store).insert(tiers.now, insertion, &mut ReservedBytes::default());
    assert!(result.is_err());
    assert_eq!(tiers.store.get_digest(), Default::default());
}

#[test]
fn revealing_an_owner_does_not_keep_blocks_that_missed_a_deletion() {
    let directory = tempdir().unwrap();
    copy_version_1_fixture(directory.path());
    let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
    let [chain, _] = create_fixture_chains();
    let (mut log, mut pin) = (DeletionLog::default(), Pin::default());
    let scope = CacheScope::new("a", Some("x"));
    log.append(1, scope);
    log.truncate(&log.get_version().clone(), 1);
    tiers.store.pin(tiers.now, &chain, 0..2, &mut pin);
    send_log(&mut tiers, &log, 1);

    tiers.owner = log.get_owner(scope);
    tiers.write_chain(&chain[..1]);
    tiers.store.unpin(tiers.now, pin);
    tiers.purge();
    assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
    assert!(!is_on_disk(directory.path(), &chain[1..]));
}

#[test]
fn retries_of_a_write_do_not_grow_a_log_that_cannot_be_compacted() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(LOG_FILE_NAME);
    let (mut file, _) = LogFile::open(path.clone()).unwrap();
    let identity = LogIdentity {
        released_roster: vec![("x".repeat(100_000).into(), 0)],
        ..LogIdentity::default()
    };
    let write = LogWrite::new(&DeletionLog::default(), &LogBounds::default(), identity);
    let temporary_path = path.with_added_extension("tmp");
    fs::create_dir(&temporary_path).unwrap();
    let lengths = [(); 2].map(|()| {
        file.append(&write).unwrap_err();
        fs::metadata(&path).unwrap().len()
    });
    assert_eq!(lengths[0], lengths[1]);

    fs::remove_dir(temporary_path).unwrap();
    file.append(&write).unwrap();
    let (_, saved) = LogFile::<LogIdentity>::open(path).unwrap();
    assert_eq!(saved.metadata.released_roster.len(), 1);
}

#[test]
fn overlapping_pins_do_not_delay_the_confirmation_after_missed_records() {
    // Two delays of 400 ms end before the pin timeout of 1 s, so only the unpin can end that round.
    for (cluster, delay_milliseconds) in [(1, 400), (2, 400), (1, 1000), (2, 1000)] {
        let delay = Duration::from_millis(delay_milliseconds);
        let directory = tempdir().unwrap();
        let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
        let (mut log, mut pin) = (DeletionLog::default(), Pin::default());
        send_log(&mut tiers, &log, 1);
        let chain = write_scope(&mut tiers, &log, CacheScope::new("a", None), 1);
        tiers.store.pin(tiers.now, &chain, 0..5, &mut pin);
        log.append(1, CacheScope::new("b", Some("x")));
        log.truncate(&log.get_version().clone(), 1);
        send_log(&mut tiers, &log, cluster);
        assert_ne!(tiers.store.get_confirmed_version(), log.get_version());

        // A later request computes the first two blocks again. `write_chain` would advance the time by 1 s.
        tiers.now = tiers.now - Duration::from_secs(1);
        tiers.write_chain(&chain[..2]);
        (tiers.store).pin(tiers.now, &chain, 0..2, &mut Pin::default());
        tiers.run_erasure_after(delay);
        let is_confirmed = tiers.store.get_confirmed_version() == log.get_version();
        assert_eq!(is_confirmed, delay_milliseconds == 1000);
        assert_eq!(is_on_disk(directory.path(), &chain[2..]), !is_confirmed);
        assert!(tiers.store.has_covered_blocks(&chain));
        let old_locations = tiers.store.locate(&chain, 2..5);

        tiers.store.unpin(tiers.now, pin);
        tiers.run_erasure_after(delay);
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
        assert!(old_locations.is_empty() && !tiers.store.has_covered_blocks(&chain));
        assert!(!is_on_disk(directory.path(), &chain[2..]));
        assert_eq!(tiers.store.get_blocks(&chain, 0..5).len(), 2);
    }
}

#[test]
fn a_running_store_repairs_a_corrupted_or_truncated_log_file() {
    let damages: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[10] ^= 1, Vec::clear];
    for damage_bytes in damages {
        let (directory, options) = (tempdir().unwrap(), create_options(100, 100));
        let mut tiers = Tiers::open(directory.path(), options);
        let (mut log, tenant) = (DeletionLog::default(), CacheScope::new("a", None));
        delete_scope(&mut tiers, &mut log, tenant);
        let path = directory.path().join(LOG_FILE_NAME);
        let mut bytes = fs::read(&path).unwrap();
        damage_bytes(&mut bytes);
        fs::write(&path, bytes).unwrap();

        // These are enough records for a compaction.
        for _ in 0..20 {
            log.truncate(&log.get_version().clone(), u64::MAX);
            (0..500).for_each(|_| _ = log.append(1, CacheScope::new("b", Some("x"))));
            send_log(&mut tiers, &log, 1);
        }
        drop(tiers);
        let store = Tiers::open(directory.path(), options).store;
        let saved_log = store.get_deletion_log();
        assert_eq!(saved_log.get_bounds(), log.get_bounds());
        assert_eq!(saved_log.get_owner(tenant), log.get_owner(tenant));
    }
}

#[test]
fn a_revealed_owner_survives_a_restart() {
    let (directory, options) = (tempdir().unwrap(), create_options(20, 20));
    copy_version_1_fixture(directory.path());
    let mut tiers = Tiers::open(directory.path(), options);
    let ([chain, _], mut log) = (create_fixture_chains(), DeletionLog::default());
    insert_chain(&mut tiers.store, tiers.now, &chain[..1], Retention::Home);
    delete_scope(&mut tiers, &mut log, CacheScope::new("other", None));
    drop(tiers);

    let mut tiers = Tiers::open(directory.path(), options);
    tiers.store.mark_verified();
    assert_eq!(tiers.read_chain(&chain), chain.len());
    delete_scope(&mut tiers, &mut log, CacheScope::default());
    assert!(!is_on_disk(directory.path(), &chain));
}

#[test]
fn a_deletion_erases_version_1_files_of_another_block_size() {
    let directory = tempdir().unwrap();
    copy_version_1_fixture(directory.path());
    let mut options = create_options(20, 20);
    options.block_bytes /= 2;
    let mut tiers = Tiers::open(directory.path(), options);
    delete_scope(
        &mut tiers,
        &mut DeletionLog::default(),
        CacheScope::default(),
    );
    assert!(!is_on_disk(
        directory.path(),
        &create_fixture_chains().concat()
    ));
}
