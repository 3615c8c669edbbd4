//! The SSD tier on real files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use bytes::BytesMut;
use kvfleet_protocol::{
    Block, BlockKey, BlockOwner, CacheScope, DeletionLog, Retention, Tier, Timestamp,
};
use kvfleet_store::{DiskError, FileDisk, Insertion, ReservedBytes, Store, StoreOptions};
use tempfile::tempdir;

use crate::support::*;

pub const RECORD_FILE_NAME: &str = "kvfleet-v2-64.records";
pub const LOG_FILE_NAME: &str = "kvfleet-v3.deletions";
pub const RELEASED_LOG_FILE_NAME: &str = "kvfleet-v2.deletions";
pub const DATA_FILE_NAME: &str = "kvfleet-v2-64.blocks";

pub struct Tiers {
    pub store: Store<Block>,
    pub disk: FileDisk,
    block_bytes: u64,
    pub now: Timestamp,
    pub owner: BlockOwner,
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
        Self::open_at(directory, options, convert_seconds(1000))
    }

    pub fn open_at(directory: &Path, options: StoreOptions, now: Timestamp) -> Self {
        let (disk, recovered) = FileDisk::open(directory, options, now).unwrap();
        Self {
            store: Store::new(options, recovered),
            disk,
            block_bytes: options.block_bytes,
            now,
            owner: BlockOwner::default(),
        }
    }

    pub fn write_chain(&mut self, chain: &[BlockKey]) {
        let create_payload = |&key: &BlockKey| {
            let mut buffer = allocate_aligned(self.block_bytes as usize);
            buffer.copy_from_slice(&create_block(key, self.block_bytes).bytes);
            Block::seal(key, buffer.freeze())
        };
        let payloads: Vec<_> = chain.iter().map(create_payload).collect();
        self.write_values(chain, &payloads);
    }

    pub fn write_values(&mut self, chain: &[BlockKey], payloads: &[Block]) {
        self.now += std::time::Duration::from_secs(1);
        let (now, mut reserved) = (self.now, ReservedBytes::default());
        self.store
            .insert(
                now,
                Insertion {
                    chain,
                    first_index: 0,
                    payloads,
                    owner: Some(self.owner),
                    retention: Retention::Home,
                },
                &mut reserved,
            )
            .unwrap();
        while let Some(job) = self.store.begin_demotion(now, 4, true) {
            self.disk.write(&job).unwrap();
            self.store.finish_demotion(now, job, true);
        }
    }

    /// Finishes the scrub, and runs deletion, expiry and erasure a second later.
    pub fn purge(&mut self) {
        while let Some(job) = self.store.begin_scrub_read(self.now, 1) {
            let blocks = self.disk.read(&job, allocate_aligned);
            self.store
                .finish_ssd_read(job, blocks.iter().map(Option::is_some));
        }
        self.run_erasure();
    }

    pub fn run_erasure(&mut self) {
        self.run_erasure_after(std::time::Duration::from_secs(1));
    }

    pub fn run_erasure_after(&mut self, delay: std::time::Duration) {
        self.now += delay;
        self.store.apply_deletions();
        self.store.expire_blocks(self.now);
        if let Some(job) = self.store.begin_erasure(self.now) {
            self.disk.erase(&job).unwrap();
            self.store.finish_erasure(self.now, job, true);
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
                assert!(
                    payload
                        .iter()
                        .all(|payload| *payload == create_block(key, self.block_bytes))
                );
            }
            if let Some(cached) = self.disk.read_cached(&job) {
                assert!(
                    cached == payloads && cached.iter().flatten().count() == job.get_blocks().len()
                );
            }
            start = job.get_blocks().end;
            read_count += payloads.iter().flatten().count();
            self.store
                .finish_ssd_read(job, payloads.iter().map(Option::is_some));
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
            ..create_options(0, 0)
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

const VERSION_1_FILE_NAMES: [&str; 2] = ["kvfleet-v1.records", "kvfleet-v1.blocks"];

pub fn read_fixture(name: &str) -> Vec<u8> {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/fixtures");
    fs::read(fixture_directory.join(name)).unwrap()
}

pub fn copy_version_1_fixture(directory: &Path) {
    for name in VERSION_1_FILE_NAMES {
        fs::write(directory.join(name), read_fixture(name)).unwrap();
    }
}

pub fn create_fixture_chains() -> [Vec<BlockKey>; 2] {
    let first = extend_chain(&[], 1, 6);
    [first.clone(), extend_chain(&first[..2], 2, 5)]
}

#[test]
fn version_1_fixture_opens_whole_after_a_crash_at_any_step_of_its_migration() {
    type Crash = fn(&Path);
    let crashes: [Crash; 3] = [
        |_| {},
        |path| fs::write(path.join(RECORD_FILE_NAME), [0xA5; 100]).unwrap(),
        |path| {
            drop(Tiers::open(path, create_options(20, 20)));
            let name = VERSION_1_FILE_NAMES[0];
            fs::write(path.join(name), read_fixture(name)).unwrap();
        },
    ];
    for crash in crashes {
        let directory = tempdir().unwrap();
        copy_version_1_fixture(directory.path());
        crash(directory.path());
        for _ in 0..2 {
            let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
            tiers.purge();
            assert_eq!(
                create_fixture_chains().map(|chain| tiers.read_chain(&chain)),
                [6, 5]
            );
        }
        assert!(
            !VERSION_1_FILE_NAMES
                .iter()
                .any(|name| directory.path().join(name).exists())
        );
    }
}

#[test]
fn version_2_fixture_is_read_and_written_byte_for_byte() {
    let (written, copied) = (tempdir().unwrap(), tempdir().unwrap());
    let mut tiers = Tiers::open(written.path(), create_options(20, 20));
    let mut log = DeletionLog::default();
    let scope = CacheScope::new("tenant", Some("salt"));
    tiers.store.merge_log_batch(&kvfleet_protocol::LogBatch {
        segments: vec![log.append(7, scope)],
        ..Default::default()
    });
    tiers.purge();
    tiers.owner = log.get_owner(scope);
    create_fixture_chains()
        .iter()
        .for_each(|chain| tiers.write_chain(chain));
    for name in [RECORD_FILE_NAME, DATA_FILE_NAME] {
        assert_eq!(
            fs::read(written.path().join(name)).unwrap(),
            read_fixture(name)
        );
        fs::write(copied.path().join(name), read_fixture(name)).unwrap();
    }
    let released_log = read_fixture(RELEASED_LOG_FILE_NAME);
    // The second opening follows a crash before the released log was removed.
    for has_released_log in [true, true, false] {
        if has_released_log {
            fs::write(copied.path().join(RELEASED_LOG_FILE_NAME), &released_log).unwrap();
        }
        let mut tiers = Tiers::open(copied.path(), create_options(20, 20));
        tiers.store.mark_verified();
        tiers.purge();
        assert_eq!(tiers.store.get_confirmed_version(), log.get_version());
        assert_eq!(
            tiers.store.get_identity().released_roster,
            [("prefill-0".into(), 2)]
        );
        assert_eq!(
            create_fixture_chains().map(|chain| tiers.read_chain(&chain)),
            [6, 5]
        );
    }
}

#[test]
fn values_of_any_size_survive_a_restart() {
    let sizes = [
        0, 1, 63, 64, 255, 257, 257, 4096, 70_000, 131_072, 2_949_120,
    ];
    let chain = extend_chain(&[], 1, sizes.len());
    let values: Vec<_> = (chain.iter().zip(sizes))
        .map(|(&key, size)| create_block(key, size))
        .collect();
    let (directory, options) = (tempdir().unwrap(), create_options(1 << 17, 1 << 17));
    Tiers::open(directory.path(), options).write_values(&chain, &values);

    let mut tiers = Tiers::open(directory.path(), options);
    let mut read_values = Vec::new();
    let end = chain.len() as u32;
    while let Some(job) =
        (tiers.store).begin_ssd_read(tiers.now, &chain, read_values.len() as u32..end)
    {
        read_values.extend(
            tiers
                .disk
                .read(&job, allocate_aligned)
                .into_iter()
                .flatten(),
        );
        assert_eq!(read_values.len() as u32, job.get_blocks().end);
        tiers.store.cancel_ssd_read(job);
    }
    assert!(read_values == values);
}

#[test]
fn slot_sizes_share_the_capacity_of_the_disk() {
    let (directory, options) = (tempdir().unwrap(), create_options(1 << 14, 1 << 17));
    let mut tiers = Tiers::open(directory.path(), options);
    for seed in 0..400 {
        let chain = extend_chain(&[], seed, 1);
        tiers.write_values(
            &chain,
            &[create_block(chain[0], 40_000 + seed / 50 * 30_000)],
        );
        assert_eq!(locate_tier(&tiers.store, &chain, Tier::Dram), [(0, 1)]);
        tiers.purge();
    }
    let entries = fs::read_dir(directory.path()).unwrap();
    let allocated_bytes: u64 = entries
        .map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512)
        .sum();
    assert!(
        allocated_bytes.abs_diff(options.ssd_bytes) < options.ssd_bytes / 20,
        "{allocated_bytes}"
    );
}

#[test]
fn second_worker_cannot_open_the_directory() {
    let directory = tempdir().unwrap();
    let first = Tiers::open(directory.path(), create_options(1, 1));
    let second = FileDisk::open(directory.path(), create_options(1, 1), Timestamp::ZERO);
    assert!(matches!(second, Err(DiskError::Locked(_))));
    drop(first);
    FileDisk::open(directory.path(), create_options(1, 1), Timestamp::ZERO).unwrap();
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

    // The capacity may be a mistake until the store is verified, and 25 blocks need 25 slots.
    drop(Tiers::open(directory.path(), create_options(10, 10)));
    let tiers = Tiers::open(directory.path(), create_options(10, 25));
    assert_eq!(tiers.store.get_digest().ssd.block_count, 25);
    drop(tiers);

    let mut tiers = Tiers::open(directory.path(), create_options(10, 10));
    tiers.run_erasure();
    let bytes = fs::read(directory.path().join(DATA_FILE_NAME)).unwrap();
    let slots = bytes.chunks(BLOCK_BYTES as usize);
    assert_eq!(slots.filter(|slot| *slot != [0; 64]).count(), 10);
    assert!(
        !bytes.ends_with(&[0; 64]),
        "the file ends after its last block"
    );
    assert_eq!(tiers.store.get_digest().ssd.block_count, 10);

    // The most recently used blocks have stayed in their slots, until new ones displace them.
    (20..23).for_each(|seed| tiers.write_chain(&extend_chain(&[], seed, 7)));
    tiers.run_erasure();
    assert_eq!(get_metadata(DATA_FILE_NAME).len(), 10 * BLOCK_BYTES);
    assert_eq!(get_metadata(RECORD_FILE_NAME).len(), 10 * 96);
    assert_eq!(tiers.store.get_digest().ssd.block_count, 10);
}

/// Returns tiers that were filled with 500 chains of one block, and reopened with capacity for 64.
fn open_with_lowered_capacity(directory: &Path, block_bytes: u64) -> Tiers {
    let [old_options, new_options] = [512, 64].map(|slot_count| StoreOptions {
        block_bytes,
        dram_bytes: 10 * block_bytes,
        ssd_bytes: slot_count * block_bytes,
        max_idle_age: std::time::Duration::from_secs(100),
        ..create_options(0, 0)
    });
    let mut tiers = Tiers::open(directory, old_options);
    (0..500).for_each(|seed| tiers.write_chain(&extend_chain(&[], seed, 1)));
    let now = tiers.now;
    drop(tiers);
    Tiers::open_at(directory, new_options, now)
}

#[test]
fn a_lowered_capacity_frees_the_allocated_space() {
    for block_bytes in [1024, 4096, 65_536] {
        let directory = tempdir().unwrap();
        let path = (directory.path()).join(format!("kvfleet-v2-{block_bytes}.blocks"));
        let assert_allocated_slots = |slot_count: u64| {
            let allocated_bytes = fs::metadata(&path).unwrap().blocks() * 512;
            // A partial page at each end, and one for the file system's metadata.
            let max_bytes = slot_count * block_bytes + 3 * 4096;
            assert!(
                allocated_bytes <= max_bytes,
                "{allocated_bytes} > {max_bytes}"
            );
        };
        let mut tiers = open_with_lowered_capacity(directory.path(), block_bytes);
        // The first job after the start frees the space, without waiting for the scrub.
        tiers.run_erasure();
        assert_eq!(tiers.store.get_digest().ssd.block_count, 64);
        assert_allocated_slots(64);
        // The remaining blocks are in slots beyond the capacity, and expire one in each erasure.
        (0..100).for_each(|_| tiers.purge());
        assert_allocated_slots(0);
        assert_eq!(fs::metadata(&path).unwrap().len(), 64 * block_bytes);
    }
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
                    .write_all_at(b"xx", 100)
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
                    .set_len(3 * 96 + 9)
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
fn version_1_files_of_another_block_size_recover_nothing() {
    let directory = tempdir().unwrap();
    copy_version_1_fixture(directory.path());
    let options = StoreOptions {
        block_bytes: BLOCK_BYTES / 2,
        ..create_options(20, 20)
    };
    let tiers = Tiers::open(directory.path(), options);
    assert_eq!(tiers.store.get_digest().ssd.block_count, 0);
}

#[test]
fn other_files_and_link_targets_are_untouched() {
    let directory = tempdir().unwrap();
    let other_path = directory.path().join("notes.txt");
    fs::write(&other_path, [7; 5000]).unwrap();
    Tiers::open(directory.path(), create_options(20, 20)).write_chain(&extend_chain(&[], 1, 8));

    fs::remove_file(directory.path().join(DATA_FILE_NAME)).unwrap();
    std::os::unix::fs::symlink(&other_path, directory.path().join(DATA_FILE_NAME)).unwrap();
    let error = FileDisk::open(directory.path(), create_options(20, 20), Timestamp::ZERO)
        .err()
        .unwrap();
    assert!(error.to_string().contains(DATA_FILE_NAME));
    assert_eq!(fs::read(other_path).unwrap(), [7; 5000]);
}

#[test]
fn a_start_with_wrong_options_loses_no_block_before_the_verification() {
    let write_version_2: fn(&Path) = |path| {
        let mut tiers = Tiers::open(path, create_options(20, 20));
        (create_fixture_chains().iter()).for_each(|chain| tiers.write_chain(chain));
    };
    for fill_directory in [copy_version_1_fixture, write_version_2] {
        for block_bytes in [BLOCK_BYTES, BLOCK_BYTES / 2] {
            let directory = tempdir().unwrap();
            fill_directory(directory.path());
            let wrong_options = StoreOptions {
                block_bytes,
                ..create_options(2, 2)
            };
            let mut tiers = Tiers::open(directory.path(), wrong_options);
            tiers.store.mark_unverified();
            tiers.purge();
            drop(tiers);

            let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
            let read_counts = create_fixture_chains().map(|chain| tiers.read_chain(&chain));
            assert_eq!(read_counts, [6, 5]);
        }
    }
}

#[test]
fn a_full_volume_costs_a_start_with_a_wrong_capacity_only_the_shortfall() {
    let directory = tempdir().unwrap();
    let mut tiers = open_with_lowered_capacity(directory.path(), 4096);
    tiers.store.mark_unverified();
    tiers.store.shrink_ssd_tier(tiers.now, 0, 3 * 4096);
    assert_eq!(tiers.store.get_counters().evicted_ssd_blocks, 3);
}

#[test]
fn each_block_of_a_read_has_its_own_buffer() {
    let directory = tempdir().unwrap();
    let mut tiers = Tiers::open(directory.path(), create_options(20, 20));
    let chain = extend_chain(&[], 1, 4);
    tiers.write_chain(&chain);
    let job = tiers.store.begin_ssd_read(tiers.now, &chain, 0..4).unwrap();
    let mut lengths = Vec::new();
    let blocks = tiers.disk.read(&job, |length| {
        lengths.push(length as u64);
        vec![0; length]
    });
    assert_eq!(
        (blocks.iter().flatten().count(), lengths),
        (4, vec![BLOCK_BYTES; 4])
    );
}

/// Inverts one byte of the second of 4 blocks on the SSD, which one read job covers.
fn create_chain_with_damaged_block(directory: &Path) -> (Tiers, Vec<BlockKey>) {
    let chain = extend_chain(&[], 1, 4);
    let mut tiers = Tiers::open(directory, create_options(20, 20));
    tiers.write_chain(&chain);
    // After a restart, the blocks are only on the SSD.
    drop(tiers);
    let mut tiers = Tiers::open(directory, create_options(20, 20));
    assert_eq!(tiers.read_chain(&chain), 4);
    assert_eq!(locate_tier(&tiers.store, &chain, Tier::Ssd), [(0, 4)]);
    let data = fs::read(directory.join(DATA_FILE_NAME)).unwrap();
    let bytes = create_block(chain[1], BLOCK_BYTES).bytes;
    let offset = data
        .windows(bytes.len())
        .position(|window| window == &bytes[..])
        .unwrap();
    open_for_writing(directory, DATA_FILE_NAME)
        .write_all_at(&[!data[offset]], offset as u64)
        .unwrap();
    (tiers, chain)
}

#[test]
fn a_read_discards_only_the_damaged_block() {
    let directory = tempdir().unwrap();
    let (mut tiers, chain) = create_chain_with_damaged_block(directory.path());
    assert_eq!(tiers.read_chain(&chain), 3);
    let ranges = locate_tier(&tiers.store, &chain, Tier::Ssd);
    assert!(
        ranges == [(0, 1), (2, 4)],
        "intact blocks have left the SSD tier, which has {ranges:?}"
    );
}

#[test]
fn a_read_keeps_and_renews_the_records_after_a_damaged_one() {
    let (directory, options) = (tempdir().unwrap(), create_options(20, 20));
    let chain = extend_chain(&[], 1, 4);
    Tiers::open(directory.path(), options).write_chain(&chain);
    let mut tiers = Tiers::open(directory.path(), options);
    let read_records = || fs::read(directory.path().join(RECORD_FILE_NAME)).unwrap();
    let file = open_for_writing(directory.path(), RECORD_FILE_NAME);
    file.write_all_at(&[0; 96], 96).unwrap();
    let old_records = read_records();
    tiers.now += options.max_idle_age / 2;
    assert_eq!(tiers.read_chain(&chain), 3);
    let records = read_records();
    let pairs = records.chunks(96).zip(old_records.chunks(96));
    let are_renewed = Vec::from_iter(pairs.map(|(new, old)| new != old));
    assert_eq!(are_renewed, [true, false, true, true]);
    drop(tiers);
    assert_eq!(Tiers::open(directory.path(), options).read_chain(&chain), 3);
}
