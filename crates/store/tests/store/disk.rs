//! The SSD tier on real files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use bytes::BytesMut;
use kvfleet_protocol::{Block, BlockKey, Retention, Tier, Timestamp};
use kvfleet_store::{DiskError, FileDisk, ReservedBytes, Store, StoreOptions};
use tempfile::tempdir;

use crate::support::*;

pub const RECORD_FILE_NAME: &str = "kvfleet-v1.records";
pub const DATA_FILE_NAME: &str = "kvfleet-v1.blocks";

pub struct Tiers {
    pub store: Store<Block>,
    disk: FileDisk,
    block_bytes: u64,
    now: Timestamp,
}

/// Returns a buffer that starts on a page boundary.
fn allocate_aligned(length: usize) -> BytesMut {
    let mut buffer = BytesMut::zeroed(length + 4096);
    let mut buffer = buffer.split_off(buffer.as_ptr().align_offset(4096));
    buffer.truncate(length);
    buffer
}

impl Tiers {
    pub fn open(directory: &Path, options: StoreOptions) -> Self {
        let (disk, recovered) = FileDisk::open(directory, options).unwrap();
        Self {
            store: Store::new(options, recovered),
            disk,
            block_bytes: options.block_bytes,
            now: Timestamp::ZERO,
        }
    }

    pub fn write_chain(&mut self, chain: &[BlockKey]) {
        let create_payload = |&key: &BlockKey| {
            let mut buffer = allocate_aligned(self.block_bytes as usize);
            buffer.copy_from_slice(&create_block(key, self.block_bytes).bytes);
            Block::seal(key, buffer.freeze())
        };
        let payloads: Vec<_> = chain.iter().map(create_payload).collect();
        self.now += std::time::Duration::from_secs(1);
        let (now, mut reserved) = (self.now, ReservedBytes::default());
        self.store
            .insert(now, chain, 0, &payloads, Retention::Home, &mut reserved)
            .unwrap();
        while let Some(job) = self.store.begin_demotion(now, 4, true) {
            self.disk.write(&job).unwrap();
            self.store.finish_demotion(now, job, true);
        }
    }

    /// Reads what the SSD has of `chain`, checks it, and returns the number of blocks.
    pub fn read_chain(&mut self, chain: &[BlockKey]) -> usize {
        let (mut start, mut read_count) = (0, 0);
        while (start as usize) < chain.len() {
            let Some(job) = self.store.begin_ssd_read(self.now, chain, start..start + 4) else {
                start += 1;
                continue;
            };
            let payloads = self.disk.read(&job, allocate_aligned);
            for (payload, &key) in payloads.iter().zip(slice_chain(chain, &job.get_blocks())) {
                assert!(*payload == create_block(key, self.block_bytes));
            }
            if let Some(cached) = self.disk.read_cached(&job) {
                assert!(cached == payloads && cached.len() == job.get_blocks().len());
            }
            start = job.get_blocks().end;
            read_count += payloads.len();
            self.store.finish_ssd_read(job, payloads.len() as u32);
        }
        read_count
    }
}

fn open_for_writing(directory: &Path, name: &str) -> fs::File {
    fs::File::options()
        .write(true)
        .open(directory.join(name))
        .unwrap()
}

#[test]
fn restart_recovers_chains_and_branches_at_every_block_size() {
    for block_bytes in [8, 512, 65_536, 65_544, 6 << 20] {
        let directory = tempdir().unwrap();
        let options = StoreOptions {
            block_bytes,
            dram_bytes: 20 * block_bytes,
            ssd_bytes: 20 * block_bytes,
        };
        let first = extend_chain(&[], 1, 10);
        let branch = extend_chain(&first[..5], 2, 9);
        let mut tiers = Tiers::open(directory.path(), options);
        tiers.write_chain(&first);
        tiers.write_chain(&branch);
        let digest = tiers.store.get_digest().ssd;
        drop(tiers);

        let mut tiers = Tiers::open(directory.path(), options);
        assert_eq!(tiers.store.get_digest().ssd, digest);
        assert_eq!(
            (tiers.read_chain(&first), tiers.read_chain(&branch)),
            (10, 9)
        );
    }
}

#[test]
fn version_1_fixture_is_read_and_written_byte_for_byte() {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/fixtures");
    let first = extend_chain(&[], 1, 6);
    let branch = extend_chain(&first[..2], 2, 5);
    let (written, copied) = (tempdir().unwrap(), tempdir().unwrap());
    let mut tiers = Tiers::open(written.path(), create_options(20, 20));
    tiers.write_chain(&first);
    tiers.write_chain(&branch);
    for name in [RECORD_FILE_NAME, DATA_FILE_NAME] {
        let expected = fs::read(fixture_directory.join(name)).unwrap();
        assert_eq!(fs::read(written.path().join(name)).unwrap(), expected);
        fs::write(copied.path().join(name), expected).unwrap();
    }
    let mut tiers = Tiers::open(copied.path(), create_options(20, 20));
    assert_eq!(
        (tiers.read_chain(&first), tiers.read_chain(&branch)),
        (6, 5)
    );
}

#[test]
fn second_worker_cannot_open_the_directory() {
    let directory = tempdir().unwrap();
    let first = Tiers::open(directory.path(), create_options(1, 1));
    let second = FileDisk::open(directory.path(), create_options(1, 1));
    assert!(matches!(second, Err(DiskError::Locked(_))));
    drop(first);
    FileDisk::open(directory.path(), create_options(1, 1)).unwrap();
}

#[test]
fn files_are_sparse_and_stay_within_the_capacity() {
    let directory = tempdir().unwrap();
    let get_metadata = |name| fs::metadata(directory.path().join(name)).unwrap();
    drop(Tiers::open(directory.path(), create_options(10, 1 << 24)));
    assert_eq!(get_metadata(DATA_FILE_NAME).blocks(), 0);

    let mut tiers = Tiers::open(directory.path(), create_options(10, 25));
    (0..20).for_each(|seed| tiers.write_chain(&extend_chain(&[], seed, 7)));
    assert_eq!(get_metadata(DATA_FILE_NAME).len(), 25 * BLOCK_BYTES);
    drop(tiers);

    let tiers = Tiers::open(directory.path(), create_options(10, 10));
    assert_eq!(get_metadata(DATA_FILE_NAME).len(), 10 * BLOCK_BYTES);
    assert_eq!(tiers.store.get_digest().ssd.block_count, 10);
}

#[test]
fn faulty_files_cost_only_their_blocks() {
    type Fault = fn(&Path);
    let faults: [(Fault, usize); 6] = [
        (
            |path| {
                open_for_writing(path, DATA_FILE_NAME)
                    .write_all_at(b"x", 7 * BLOCK_BYTES + 1)
                    .unwrap()
            },
            11,
        ),
        (
            |path| {
                open_for_writing(path, RECORD_FILE_NAME)
                    .write_all_at(b"xx", 60)
                    .unwrap()
            },
            11,
        ),
        (
            |path| {
                open_for_writing(path, DATA_FILE_NAME)
                    .set_len(5 * BLOCK_BYTES + 9)
                    .unwrap()
            },
            5,
        ),
        (
            |path| {
                open_for_writing(path, RECORD_FILE_NAME)
                    .set_len(3 * 56 + 9)
                    .unwrap()
            },
            3,
        ),
        (
            |path| fs::remove_file(path.join(DATA_FILE_NAME)).unwrap(),
            0,
        ),
        (
            |path| fs::write(path.join(RECORD_FILE_NAME), [0xA5; 5000]).unwrap(),
            0,
        ),
    ];
    for (inject_fault, expected_count) in faults {
        let directory = tempdir().unwrap();
        let chain = extend_chain(&[], 1, 12);
        Tiers::open(directory.path(), create_options(20, 20)).write_chain(&chain);
        inject_fault(directory.path());

        let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
        assert_eq!(tiers.read_chain(&chain), expected_count);
        assert_eq!(
            tiers.store.get_digest().ssd.block_count,
            expected_count as u64
        );
        tiers.write_chain(&chain);
        assert_eq!(tiers.read_chain(&chain), 12);
    }
}

#[test]
fn slots_that_change_under_a_running_store_are_never_served() {
    let (directory, other_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let chain = extend_chain(&[], 1, 8);
    let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
    tiers.write_chain(&chain);
    Tiers::open(other_directory.path(), create_options(20, 20)).write_chain(&extend_chain(
        &[],
        2,
        8,
    ));
    for name in [RECORD_FILE_NAME, DATA_FILE_NAME] {
        fs::copy(
            other_directory.path().join(name),
            directory.path().join(name),
        )
        .unwrap();
    }
    assert_eq!(tiers.read_chain(&chain), 0);
}

#[test]
fn files_of_another_block_size_recover_nothing() {
    let directory = tempdir().unwrap();
    let chain = extend_chain(&[], 1, 8);
    Tiers::open(directory.path(), create_options(20, 20)).write_chain(&chain);
    let options = StoreOptions {
        block_bytes: BLOCK_BYTES / 2,
        ..create_options(20, 20)
    };
    assert_eq!(
        locate_tier(
            &Tiers::open(directory.path(), options).store,
            &chain,
            Tier::Ssd
        ),
        []
    );
}

#[test]
fn other_files_and_link_targets_are_untouched() {
    let directory = tempdir().unwrap();
    let other_path = directory.path().join("notes.txt");
    fs::write(&other_path, [7; 5000]).unwrap();
    Tiers::open(directory.path(), create_options(20, 20)).write_chain(&extend_chain(&[], 1, 8));

    fs::remove_file(directory.path().join(DATA_FILE_NAME)).unwrap();
    std::os::unix::fs::symlink(&other_path, directory.path().join(DATA_FILE_NAME)).unwrap();
    let error = FileDisk::open(directory.path(), create_options(20, 20))
        .err()
        .unwrap();
    assert!(error.to_string().contains(DATA_FILE_NAME));
    assert_eq!(fs::read(other_path).unwrap(), [7; 5000]);
}
