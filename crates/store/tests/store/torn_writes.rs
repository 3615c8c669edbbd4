//! Deletions after a crash or a power loss during a write.

use std::fs;
use std::path::Path;
use std::time::Duration;

use kvfleet_protocol::{Block, BlockKey, CacheScope, DeletionLog, LogBatch, Retention};
use kvfleet_store::{MemoryDisk, Store, TornWrite};
use tempfile::tempdir;

use crate::disk::{DATA_FILE_NAME, Tiers};
use crate::purge::{delete_scope, is_on_disk, write_scope};
use crate::support::*;

const FILE_NAMES: [&str; 2] = ["kvfleet-v2-256.blocks", "kvfleet-v2-256.records"];
const SLOT_COUNT: usize = 3;

fn create_scopes() -> [CacheScope; 2] {
    ["old", "new"].map(|tenant| CacheScope::new(tenant, None))
}

/// Returns the contents of `FILE_NAMES` for a tier that holds only `chain`.
fn create_files(scope: CacheScope, chain: &[BlockKey], value_bytes: u64) -> [Vec<u8>; 2] {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
    tiers.owner = DeletionLog::default().get_owner(scope);
    let values = Vec::from_iter(chain.iter().map(|&key| create_block(key, value_bytes)));
    tiers.write_values(chain, &values);
    FILE_NAMES.map(|name| fs::read(directory.path().join(name)).unwrap())
}

/// The directories have no other files than release 0.3.0 leaves.
#[test]
fn a_deletion_erases_its_bytes_wherever_an_overwrite_was_interrupted() {
    let (scopes, chains) = (
        create_scopes(),
        [1, 2].map(|seed| extend_chain(&[], seed, SLOT_COUNT)),
    );
    let old_files = create_files(scopes[0], &chains[0], 256);
    // Half of each new slot is padding, so a write can end between a value and its padding.
    let new_files = create_files(scopes[1], &chains[1], 128);
    let step_count = 2 * SLOT_COUNT;
    for data_step in 0..=step_count {
        for record_step in [0, 2, 3, step_count] {
            for (&scope, chain) in scopes.iter().zip(&chains) {
                let directory = tempdir().unwrap();
                for (index, step) in [data_step, record_step].into_iter().enumerate() {
                    let offset = old_files[index].len() * step / step_count;
                    let bytes = [&new_files[index][..offset], &old_files[index][offset..]].concat();
                    fs::write(directory.path().join(FILE_NAMES[index]), bytes).unwrap();
                }
                let mut tiers = Tiers::open(directory.path(), create_options(100, 100));
                let mut log = DeletionLog::default();
                delete_scope(&mut tiers, &mut log, scope);
                assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
                assert!(
                    !is_on_disk(directory.path(), chain),
                    "{data_step}, {record_step}"
                );
                let expected_count = match scope == scopes[0] {
                    true => data_step.min(record_step) / 2,
                    false => (step_count - data_step.max(record_step)) / 2,
                };
                assert_eq!(
                    tiers.store.get_digest().ssd.block_count,
                    expected_count as u64
                );
            }
        }
    }
}

/// Returns the data file's path once a change would get a later time.
fn close_before_change(tiers: Tiers, directory: &Path) -> std::path::PathBuf {
    tiers.disk.close().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(50));
    directory.join(DATA_FILE_NAME)
}

#[test]
fn only_a_closed_and_unchanged_disk_confirms_a_deletion_without_a_scrub() {
    type Stop = fn(Tiers, &Path);
    let stops: [(Stop, bool); 6] = [
        (
            |tiers, path| {
                let path = close_before_change(tiers, path);
                fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
            },
            true,
        ),
        (
            |tiers, path| {
                let path = close_before_change(tiers, path);
                fs::write(&path, fs::read(&path).unwrap()).unwrap();
            },
            false,
        ),
        (|tiers, _| tiers.disk.close().unwrap(), true),
        (|_, _| {}, false),
        (
            |tiers, path| {
                tiers.disk.close().unwrap();
                drop(tiers);
                Tiers::open(path, create_options(20, 20));
            },
            false,
        ),
        (
            |tiers, path| {
                tiers.disk.close().unwrap();
                let bytes = fs::read(path.join(DATA_FILE_NAME)).unwrap();
                fs::write(path.join(DATA_FILE_NAME), bytes.repeat(2)).unwrap();
            },
            false,
        ),
    ];
    for (stop_tiers, is_clean) in stops {
        let (directory, mut log) = (tempdir().unwrap(), DeletionLog::default());
        let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
        let [kept_scope, deleted_scope] = create_scopes();
        let kept_chain = write_scope(&mut tiers, &log, kept_scope, 1);
        let deleted_chain = write_scope(&mut tiers, &log, deleted_scope, 2);
        stop_tiers(tiers, directory.path());

        let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
        tiers.store.merge_log_batch(&LogBatch {
            segments: vec![log.append(1, deleted_scope)],
            ..LogBatch::default()
        });
        tiers.run_erasure();
        assert!(!is_on_disk(directory.path(), &deleted_chain));
        assert_eq!(
            tiers.store.get_confirmed_version() == log.get_version(),
            is_clean
        );
        assert_eq!(tiers.store.is_disk_consistent(), is_clean);
        tiers.purge();
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
        assert!(tiers.store.is_disk_consistent());
        assert_eq!(tiers.read_chain(&kept_chain), 5);
    }
}

#[test]
fn deletion_expiry_and_eviction_erase_blocks_at_every_stage_of_a_scrub() {
    type Removal = fn(&mut Tiers, &[BlockKey]);
    let removals: [Removal; 3] = [
        |tiers, _| {
            tiers.store.merge_log_batch(&LogBatch {
                segments: vec![DeletionLog::default().append(1, create_scopes()[0])],
                ..LogBatch::default()
            });
        },
        |tiers, _| tiers.now += Duration::from_hours(13),
        |tiers, chain| {
            tiers.store.remove(chain, 0..5, true);
            tiers.now += Duration::from_mins(1);
        },
    ];
    for (removal_index, remove_chain) in removals.into_iter().enumerate() {
        for scrubbed_count in 0..10 {
            let (directory, log) = (tempdir().unwrap(), DeletionLog::default());
            let (directory, options) = (directory.path(), create_options(20, 20));
            let mut tiers = Tiers::open(directory, options);
            let removed_chain = write_scope(&mut tiers, &log, create_scopes()[0], 1);
            tiers.now += Duration::from_hours(12);
            let kept_chain = write_scope(&mut tiers, &log, create_scopes()[1], 2);
            let now = tiers.now;
            drop(tiers);

            let mut tiers = Tiers::open_at(directory, options, now);
            for _ in 0..scrubbed_count {
                let job = tiers.store.begin_scrub_read(now, 1).unwrap();
                tiers.store.finish_ssd_read(job, [true]);
            }
            tiers.run_erasure();
            assert!(
                tiers.store.get_unscrubbed_bytes() > 0 && is_on_disk(directory, &removed_chain)
            );
            remove_chain(&mut tiers, &removed_chain);
            tiers.run_erasure();
            assert!(
                !is_on_disk(directory, &removed_chain),
                "{removal_index}, {scrubbed_count}"
            );
            tiers.purge();
            assert!(tiers.store.is_disk_consistent());
            assert_eq!(tiers.read_chain(&kept_chain), 5);
        }
    }
}

#[test]
fn a_scrub_removes_the_torn_writes_of_a_memory_disk() {
    for written_part in [TornWrite::PayloadsOnly, TornWrite::RecordsOnly] {
        let (mut disk, options) = (MemoryDisk::<Block>::default(), create_options(8, 4));
        let mut store = Store::new(options, disk.recover());
        for seconds in [1, 2] {
            let now = convert_seconds(seconds);
            insert_chain(
                &mut store,
                now,
                &extend_chain(&[], seconds, 4),
                Retention::Home,
            );
            let job = store.begin_demotion(now, 4, true).unwrap();
            match seconds {
                1 => disk.write(&job).unwrap(),
                _ => disk.tear_write(&job, written_part),
            }
            store.finish_demotion(now, job, true);
        }
        assert_eq!(disk.list_keys().count(), 8);

        let mut store = Store::<Block>::new(options, disk.recover());
        while let Some(job) = store.begin_scrub_read(convert_seconds(3), 4) {
            let blocks = disk.read(&job);
            store.finish_ssd_read(job, blocks.iter().map(Option::is_some));
        }
        store.apply_deletions();
        disk.erase(&store.begin_erasure(convert_seconds(3)).unwrap());
        assert_eq!(disk.list_keys().count(), 0);
    }
}
