//! Pool values while the log truncates the record of a deleted salt.

use std::path::Path;

use kvfleet_protocol::{BlockKey, BlockOwner, CacheScope, DeletionLog, Retention};
use kvfleet_store::{Insertion, ReservedBytes};
use tempfile::tempdir;

use crate::disk::Tiers;
use crate::purge::{is_on_disk, send_log};
use crate::support::*;

fn open_tiers(directory: &Path) -> Tiers {
    let mut tiers = Tiers::open(directory, create_options(100, 100));
    tiers.store.mark_verified();
    tiers.purge();
    tiers
}

fn write_value(tiers: &mut Tiers, scope: CacheScope, seed: u64) -> Vec<BlockKey> {
    let (chain, store) = (extend_chain(&[], seed, 2), &mut tiers.store);
    let insertion = Insertion {
        chain: &chain,
        first_index: 0,
        payloads: &create_blocks(&chain),
        owner: Some(BlockOwner {
            is_salted_value: scope.has_salt(),
            ..store.get_deletion_log().get_owner(scope)
        }),
        retention: Retention::Home,
    };
    (store.insert(tiers.now, insertion, &mut ReservedBytes::default())).unwrap();
    tiers.now += std::time::Duration::from_secs(1);
    while let Some(job) = store.begin_demotion(tiers.now, 2, true) {
        tiers.disk.write(&job).unwrap();
        store.finish_demotion(tiers.now, job, true);
    }
    chain
}

fn list_scopes() -> [CacheScope; 2] {
    let scope = CacheScope::new("a", Some("x"));
    [scope.salt, CacheScope::UNKNOWN_SALT].map(|salt| CacheScope { salt, ..scope })
}

#[test]
fn later_values_outlast_the_truncation_and_a_restart_but_no_deletion() {
    for scope in list_scopes() {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        let (directory, deleted) = (directory.path(), list_scopes()[0]);
        let mut tiers = open_tiers(directory);
        send_log(&mut tiers, &log, 1);
        let earlier = write_value(&mut tiers, scope, 1);
        log.append(1, deleted);
        log.append(2, deleted);
        send_log(&mut tiers, &log, 1);
        let later = write_value(&mut tiers, scope, 2);
        for _ in 0..2 {
            log.truncate(&log.get_version().clone(), 1);
            send_log(&mut tiers, &log, 1);
            tiers.purge();
            drop(tiers);
            tiers = open_tiers(directory);
            assert_eq!(
                [&earlier, &later].map(|chain| tiers.read_chain(chain)),
                [0, 2]
            );
        }
        log.append(1, deleted);
        send_log(&mut tiers, &log, 1);
        tiers.purge();
        assert!(!is_on_disk(directory, &later));
    }
}

#[test]
fn a_deletion_covers_the_values_whichever_issuer_truncates_in_its_batch() {
    for (scope, issuer) in list_scopes()
        .into_iter()
        .flat_map(|scope| (1..4).map(move |issuer| (scope, issuer)))
    {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        let mut tiers = open_tiers(directory.path());
        log.append(2, list_scopes()[0]);
        send_log(&mut tiers, &log, 1);
        let value = write_value(&mut tiers, scope, 1);
        assert!(is_on_disk(directory.path(), &value));
        log.truncate(&log.get_version().clone(), 1);
        log.append(issuer, list_scopes()[0]);
        send_log(&mut tiers, &log, 1);
        assert_eq!(tiers.read_chain(&value), 0);
        tiers.purge();
        assert!(!is_on_disk(directory.path(), &value));
    }
}

/// An open bug: journal/bugs/truncation-erases-later-values.md.
#[test]
#[should_panic(expected = "the keys of the salt's requests have changed")]
fn a_truncation_keeps_the_keys_of_the_requests_that_reuse_a_salt() {
    let (mut log, scope) = (DeletionLog::default(), list_scopes()[0]);
    log.append(1, scope);
    let owner = log.get_owner(scope);
    log.truncate(&log.get_version().clone(), 1);
    assert!(
        log.get_owner(scope) == owner,
        "the keys of the salt's requests have changed"
    );
}
