//! The SSD tier on a file system that is smaller than its capacity.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use kvfleet_protocol::Retention;
use kvfleet_store::{Insertion, ReservedBytes, StoreOptions};
use tempfile::{NamedTempFile, TempDir, tempdir};

use crate::disk::Tiers;
use crate::support::*;

/// A mounted ext4 image. Unlike tmpfs, ext4 keeps what a failed `fallocate` has allocated.
struct Volume(TempDir);

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

impl Volume {
    fn mount(byte_count: u64) -> Self {
        let (image, directory) = (NamedTempFile::new().unwrap(), tempdir().unwrap());
        File::set_len(image.as_file(), byte_count).unwrap();
        run_command(Command::new("mkfs.ext4").arg("-q").arg(image.path()));
        run_command(Command::new("mount").args([image.path(), directory.path()]));
        Self(directory)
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
