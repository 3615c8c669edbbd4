//! Directories of release 0.3.0, whose pool values have salt 0 like the blocks of unsalted requests.

use std::path::Path;

use kvfleet_protocol::{BlockKey, CacheScope, ClusterId, DeletionLog, LogBounds};
use kvfleet_store::{LogFile, LogIdentity, LogWrite};
use tempfile::tempdir;

use crate::disk::{LOG_FILE_NAME, Tiers};
use crate::purge::{is_on_disk, send_log, write_scope};
use crate::support::*;

fn open_tiers(directory: &Path) -> Tiers {
    let mut tiers = Tiers::open(directory, create_options(1000, 1000));
    tiers.store.mark_verified();
    tiers.purge();
    tiers
}

/// Returns model-sized blocks of tenant `a`, a larger value of it, and model-sized blocks of `b`.
/// `log` is saved without an erasure, as that release does for the records of salts.
fn create_released_directory(directory: &Path, log: &DeletionLog) -> [Vec<BlockKey>; 3] {
    let mut tiers = open_tiers(directory);
    let blocks = write_scope(&mut tiers, log, CacheScope::new("a", None), 1);
    let value = extend_chain(&[], 2, 1);
    tiers.write_values(&value, &[create_block(value[0], 5000)]);
    let other_blocks = write_scope(&mut tiers, log, CacheScope::new("b", None), 3);
    save_released_log(directory, log);
    [blocks, value, other_blocks]
}

fn save_released_log(directory: &Path, log: &DeletionLog) {
    let identity = LogIdentity {
        cluster: Some(ClusterId(1)),
        ..LogIdentity::default()
    };
    let (mut file, _) = LogFile::open(directory.join(LOG_FILE_NAME)).unwrap();
    (file.append(&LogWrite::new(log, &LogBounds::default(), identity))).unwrap();
}

#[test]
fn small_values_open_whole_although_their_bookkeeping_exceeds_dram() {
    let (directory, keys) = (tempdir().unwrap(), extend_chain(&[], 1, 200));
    let mut tiers = Tiers::open(directory.path(), create_options(1000, 10_000));
    for &key in &keys {
        tiers.write_values(&[key], &[create_block(key, 256)]);
    }
    save_released_log(directory.path(), &DeletionLog::default());
    drop(tiers);
    for start_count in 1..3 {
        let mut tiers = Tiers::open(directory.path(), create_charged_options(1000, 10_000));
        tiers.store.mark_verified();
        tiers.purge();
        for key in extend_chain(&[], 1 + start_count, 5) {
            tiers.write_values(&[key], &[create_block(key, 256)]);
        }
        tiers.purge();
        let digest = tiers.store.get_digest();
        assert_eq!(
            (digest.dram.block_count, digest.ssd.block_count),
            (5, 200 + 5 * start_count)
        );
    }
}

#[test]
fn a_salts_deletion_covers_model_sized_blocks_until_a_request_uses_them() {
    for is_requested in [false, true] {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        let (directory, unsalted) = (directory.path(), CacheScope::new("a", None));
        let [blocks, value, other_blocks] = create_released_directory(directory, &log);
        let mut tiers = open_tiers(directory);
        let new_blocks = write_scope(&mut tiers, &log, unsalted, 4);
        if is_requested {
            (tiers.store).resolve_ambiguous_owner(&blocks, Some(log.get_owner(unsalted)));
            tiers.purge();
        }
        drop(tiers);

        log.append(1, CacheScope::new("a", Some("x")));
        send_log(&mut open_tiers(directory), &log, 1);
        assert_eq!(
            [blocks, value, other_blocks, new_blocks].map(|chain| is_on_disk(directory, &chain)),
            [is_requested, false, true, true]
        );
    }
}

#[test]
fn a_salts_deletion_spares_the_unsalted_blocks_of_another_deployment_after_a_restart() {
    let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
    let (mut tiers, chain) = (open_tiers(directory.path()), extend_chain(&[], 2, 1));
    write_scope(&mut tiers, &log, CacheScope::new("a", None), 1);
    tiers.write_values(&chain, &[create_block(chain[0], 5000)]);
    tiers.purge();
    drop(tiers);
    for (salt, expected) in [(Some("x"), true), (None, false)] {
        log.append(1, CacheScope::new("a", salt));
        send_log(&mut open_tiers(directory.path()), &log, 1);
        assert_eq!(is_on_disk(directory.path(), &chain), expected);
    }
}

#[test]
fn an_upgrade_applies_the_records_that_the_old_worker_has_saved() {
    for (is_truncated, expected) in [(false, [false, false, true]), (true, [false; 3])] {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        log.append(1, CacheScope::new("a", Some("x")));
        log.truncate(&log.get_version().clone(), is_truncated.into());
        let chains = create_released_directory(directory.path(), &log);
        let tiers = open_tiers(directory.path());
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
        assert_eq!(
            chains.map(|chain| is_on_disk(directory.path(), &chain)),
            expected
        );
    }
}

#[test]
fn an_upgrade_applies_a_saved_record_that_the_first_batch_truncates() {
    let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
    log.append(1, CacheScope::new("a", Some("x")));
    let chains = create_released_directory(directory.path(), &log);
    let mut tiers = Tiers::open(directory.path(), create_options(1000, 1000));
    tiers.store.mark_unverified();
    log.truncate(&log.get_version().clone(), 1);
    send_log(&mut tiers, &log, 1);
    tiers.store.mark_verified();
    tiers.purge();
    assert_eq!(
        chains.map(|chain| is_on_disk(directory.path(), &chain)),
        [false, false, true]
    );
}

/// Deletes a salt through a scheduler of release 0.3.0 after the worker's upgrade. Returns whether
/// the disk has an old model-sized value, an old value of another size, and a new value of the salt.
fn delete_through_released_scheduler() -> [bool; 3] {
    let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
    let [blocks, value, _] = create_released_directory(directory.path(), &log);
    let (mut tiers, scope) = (
        open_tiers(directory.path()),
        CacheScope::new("a", Some("x")),
    );
    let new_blocks = write_scope(&mut tiers, &log, scope, 4);
    log.append(1, scope);
    send_log(&mut tiers, &log, 1);
    [blocks, value, new_blocks].map(|chain| is_on_disk(directory.path(), &chain))
}

#[test]
fn a_released_schedulers_deletion_covers_new_values_and_old_ones_of_other_sizes() {
    assert_eq!(delete_through_released_scheduler()[1..], [false; 2]);
}

#[test]
fn a_released_schedulers_deletion_covers_old_values_of_the_models_size() {
    assert!(
        !delete_through_released_scheduler()[0],
        "a model-sized value has survived"
    );
}

#[test]
fn a_released_schedulers_deletion_survives_a_crash_and_spares_requested_blocks_and_other_tenants() {
    for is_requested in [false, true] {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        let chains = create_released_directory(directory.path(), &log);
        let mut tiers = open_tiers(directory.path());
        if is_requested {
            tiers.store.resolve_fetched_owner(&chains[0]);
            tiers.purge();
        }
        tiers.store.merge_log_batch(&kvfleet_protocol::LogBatch {
            cluster: Some(ClusterId(1)),
            segments: vec![log.append(1, CacheScope::new("a", Some("x")))],
            ..Default::default()
        });
        assert_eq!(
            tiers.store.locate(&chains[0], 0..5).is_empty(),
            !is_requested
        );
        drop(tiers);
        send_log(&mut open_tiers(directory.path()), &log, 1);
        assert_eq!(
            chains.map(|chain| is_on_disk(directory.path(), &chain)),
            [is_requested, false, true]
        );
    }
}

#[test]
fn a_released_schedulers_deletion_covers_the_handover_of_a_worker_that_lacks_it() {
    let ([source, target], mut log) =
        ([(); 2].map(|()| tempdir().unwrap()), DeletionLog::default());
    let [.., other_blocks] = create_released_directory(source.path(), &log);
    let runs = open_tiers(source.path()).store.list_home_runs(5);
    let mut runs = Vec::from_iter(runs.iter().map(|run| run.build_run()));
    assert_eq!(runs.len(), 3);
    let mut receiver = open_tiers(target.path());
    log.append(1, CacheScope::new("a", Some("x")));
    send_log(&mut receiver, &log, 1);
    runs.retain(|run| !receiver.store.is_run_obsolete(run));
    assert_eq!(
        Vec::from_iter(runs.into_iter().map(|run| run.keys)),
        [other_blocks]
    );
}

#[test]
fn an_upgrade_erases_the_values_of_a_deletion_that_release_0_3_0_has_confirmed() {
    let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
    let [_, value, _] = create_released_directory(directory.path(), &log);
    log.append(1, CacheScope::new("a", Some("x")));
    save_released_log(directory.path(), &log);
    send_log(&mut open_tiers(directory.path()), &log, 1);
    assert!(
        !is_on_disk(directory.path(), &value),
        "the deleted value is on the disk"
    );
}

#[test]
fn truncating_a_salts_record_keeps_the_values_that_were_stored_after_it() {
    let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
    log.append(1, CacheScope::new("a", Some("x")));
    let mut tiers = open_tiers(directory.path());
    send_log(&mut tiers, &log, 1);
    let scope = CacheScope {
        salt: CacheScope::UNKNOWN_SALT,
        ..CacheScope::new("a", None)
    };
    let value = write_scope(&mut tiers, &log, scope, 1);
    assert!(is_on_disk(directory.path(), &value));
    log.truncate(&log.get_version().clone(), 1);
    send_log(&mut tiers, &log, 1);
    tiers.store.mark_unverified();
    tiers.store.mark_verified();
    tiers.purge();
    assert!(
        !tiers.store.locate(&value, 0..1).is_empty(),
        "the truncation has erased a later value"
    );
}
