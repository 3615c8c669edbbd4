//! The SSD tier on a file system that is smaller than its capacity.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use kvfleet_protocol::{CacheScope, DeletionLog, Retention};
use kvfleet_store::{Insertion, ReservedBytes, StoreOptions};
use tempfile::{NamedTempFile, TempDir, tempdir};

use crate::disk::{
    DATA_FILE_NAME, RECORD_FILE_NAME, RELEASED_LOG_FILE_NAME, Tiers, copy_version_1_fixture,
    create_fixture_chains, read_fixture,
};
use crate::purge::delete_scope;
use crate::support::*;

/// A mounted ext4 image. Unlike tmpfs, ext4 keeps what a failed `fallocate` has allocated.
struct Volume(TempDir, #[expect(dead_code)] MutexGuard<'static, ()>);

/// The child processes of one test would inherit the file locks of another.
static VOLUME_LOCK: Mutex<()> = Mutex::new(());

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

impl Volume {
    fn mount(byte_count: u64) -> Self {
        let guard = VOLUME_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let (image, directory) = (NamedTempFile::new().unwrap(), tempdir().unwrap());
        File::set_len(image.as_file(), byte_count).unwrap();
        run_command(Command::new("mkfs.ext4").arg("-q").arg(image.path()));
        run_command(Command::new("mount").args([image.path(), directory.path()]));
        Self(directory, guard)
    }

    fn mount_tmpfs(byte_count: u64) -> Self {
        let guard = VOLUME_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let (directory, size) = (tempdir().unwrap(), format!("size={byte_count}"));
        let arguments = ["-t", "tmpfs", "-o", &size, "tmpfs"];
        run_command(Command::new("mount").args(arguments).arg(directory.path()));
        Self(directory, guard)
    }

    /// Appends to the file `name` until the volume is full.
    fn fill_with_file(&self, name: &str) {
        let path = self.0.path().join(name);
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        std::io::copy(&mut std::io::repeat(1), &mut file).unwrap_err();
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        run_command(Command::new("umount").arg(self.0.path()));
    }
}

#[test]
#[ignore = "needs root, and must run alone: its child processes inherit other tests' file locks"]
fn the_tier_fills_a_volume_that_is_smaller_than_one_preallocation() {
    const BLOCK_BYTES: u64 = 4 << 20;
    let volume = Volume::mount(16 * BLOCK_BYTES);
    let options = StoreOptions {
        block_bytes: BLOCK_BYTES,
        dram_bytes: 30 * BLOCK_BYTES,
        ssd_bytes: 1000 * BLOCK_BYTES,
        ..create_options(0, 0)
    };
    let mut tiers = Tiers::open(volume.0.path(), options);
    let chain = extend_chain(&[], 1, 20);
    let insertion = Insertion {
        chain: &chain,
        first_index: 0,
        payloads: &Vec::from_iter(chain.iter().map(|&key| create_block(key, BLOCK_BYTES))),
        owner: Some(tiers.owner),
        retention: Retention::Home,
    };
    (tiers
        .store
        .insert(tiers.now, insertion, &mut ReservedBytes::default()))
    .unwrap();
    let now = tiers.now + Duration::from_secs(1);
    while let Some(job) = tiers.store.begin_demotion(now, 1, true) {
        let is_written = tiers.disk.write(&job).is_ok();
        tiers.store.finish_demotion(now, job, is_written);
    }
    drop(tiers);
    let stored_count = Tiers::open(volume.0.path(), options).read_chain(&chain);
    assert!((12..16).contains(&stored_count), "{stored_count}");
}

#[test]
#[ignore = "needs root, and must run alone"]
fn a_full_tier_leaves_a_reserve_and_restores_it() {
    let volume = Volume::mount_tmpfs(1 << 20);
    let mut tiers = Tiers::open(volume.0.path(), create_options(100, 1 << 20));
    let write_next_chain = |tiers: &mut Tiers, seed| {
        tiers.now += Duration::from_millis(1);
        insert_chain(
            &mut tiers.store,
            tiers.now,
            &extend_chain(&[], seed, 10),
            Retention::Home,
        );
        let job = tiers.store.begin_demotion(tiers.now, 10, true).unwrap();
        let is_written = tiers.disk.write(&job).is_ok();
        tiers.store.finish_demotion(tiers.now, job, is_written);
        is_written
    };
    let chain_count = (0..)
        .take_while(|&seed| write_next_chain(&mut tiers, seed))
        .count() as u64;
    tiers.purge();
    assert!((10_000..10_100).all(|seed| write_next_chain(&mut tiers, seed)));
    assert_eq!(tiers.disk.measure_volume_shortfall().unwrap(), 0);

    let mut log = DeletionLog::default();
    for index in 0..3 {
        let name = format!("other-log-{index}");
        fs::write(volume.0.path().join(&name), [1; 50_000]).unwrap();
        volume.fill_with_file(&name);
        while let byte_count @ 1.. = tiers.disk.measure_volume_shortfall().unwrap() {
            tiers
                .store
                .shrink_ssd_tier(tiers.now, 0, byte_count.min(1000));
            tiers.purge();
            assert!(tiers.store.get_digest().ssd.block_count > 3 * chain_count);
        }
        for _ in 0..50 {
            delete_scope(&mut tiers, &mut log, CacheScope::new("other", Some(&name)));
        }
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
    }
}

#[test]
#[ignore = "needs root, and must run alone"]
fn a_directory_opens_on_a_volume_that_an_earlier_release_has_filled() {
    let copy_version_2_fixture: fn(&Path) = |path| {
        for name in [RECORD_FILE_NAME, DATA_FILE_NAME, RELEASED_LOG_FILE_NAME] {
            fs::write(path.join(name), read_fixture(name)).unwrap();
        }
    };
    for (copy_fixture, data_file_name, deletion_count) in [
        (copy_version_2_fixture, DATA_FILE_NAME, 1),
        (copy_version_1_fixture, "kvfleet-v1.blocks", 0),
    ] {
        let volume = Volume::mount_tmpfs(1 << 20);
        copy_fixture(volume.0.path());
        volume.fill_with_file(data_file_name);
        let mut tiers = Tiers::open(volume.0.path(), create_options(20, 1 << 20));
        tiers.purge();
        assert_eq!(
            tiers.store.get_deletion_log().count_retained_records(),
            deletion_count
        );
        assert_eq!(
            create_fixture_chains().map(|chain| tiers.read_chain(&chain)),
            [6, 5]
        );
    }
}

#[test]
#[ignore = "needs root, and must run alone"]
fn preallocated_space_is_freed_for_values_of_another_size() {
    let volume = Volume::mount(64 << 20);
    let mut options = create_options(1 << 17, 1 << 17);
    options.block_bytes = 1 << 20;
    let mut tiers = Tiers::open(volume.0.path(), options);
    let chain = extend_chain(&[], 0, 1);
    tiers.write_chain(&chain);
    for key in extend_chain(&[], 1, 14) {
        tiers.write_values(&[key], &[create_block(key, 512 << 10)]);
    }
    let entries = fs::read_dir(volume.0.path()).unwrap().map(Result::unwrap);
    let sector_count: u64 = entries
        .map(|entry| entry.metadata().unwrap().blocks())
        .sum();
    assert!(
        sector_count * 512 < options.ssd_bytes * 21 / 20,
        "{sector_count}"
    );
    assert_eq!(tiers.read_chain(&chain), 1);
}
