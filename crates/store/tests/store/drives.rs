//! A store with several drives.

use std::time::Duration;

use kvfleet_protocol::{
    Block, BlockKey, CacheScope, ClusterId, DeletionLog, LogBatch, LogBounds, Retention, Tier,
    Timestamp,
};
use kvfleet_store::{FileDisk, MemoryDisk, Store, StoreOptions};

use crate::disk::*;
use crate::support::*;

const DRIVE_BLOCKS: u64 = 100;

struct Worker {
    store: Store<Block>,
    disks: Vec<MemoryDisk<Block>>,
    now: Timestamp,
}

impl Worker {
    fn start(disks: Vec<MemoryDisk<Block>>) -> Self {
        Self::start_with_budget(disks, None)
    }

    fn start_with_budget(disks: Vec<MemoryDisk<Block>>, wear_budget_bytes: Option<u64>) -> Self {
        let options = StoreOptions {
            drive_count: disks.len(),
            wear_budget_bytes,
            ..create_options(50, DRIVE_BLOCKS * disks.len() as u64)
        };
        let store = Store::with_drives(options, disks.iter().map(MemoryDisk::recover).collect());
        Self {
            store,
            disks,
            now: convert_seconds(1000),
        }
    }

    fn write_chain(&mut self, seed: u64) -> Vec<BlockKey> {
        let chain = extend_chain(&[], seed, 12);
        self.now = self.now.max(convert_seconds(1000 + seed));
        let owner = DeletionLog::default().get_owner(create_scope(seed));
        insert_owned_chain(&mut self.store, self.now, &chain, Retention::Home, owner);
        while let Some(job) = self.store.begin_demotion(self.now, 1, true) {
            self.disks[job.get_drive()].write(&job).unwrap();
            self.store.finish_demotion(self.now, job, true);
        }
        chain
    }

    fn merge_log(&mut self, cluster: u64, log: &DeletionLog) {
        self.now += Duration::from_secs(1);
        self.store.merge_log_batch(&LogBatch {
            cluster: Some(ClusterId(cluster)),
            segments: log.list_segments_after(&LogBounds::default()),
            verified_generation: Some(0),
            ..LogBatch::default()
        });
    }

    fn save_log(&mut self, cluster: u64, log: &DeletionLog) {
        self.merge_log(cluster, log);
        while let Some(job) = self.store.begin_erasure(self.now) {
            self.disks[job.get_drive()].erase(&job);
            self.store.finish_erasure(self.now, job, true);
        }
    }

    fn count_blocks_by_disk(&self) -> Vec<usize> {
        self.disks
            .iter()
            .map(|disk| disk.list_keys().count())
            .collect()
    }
}

fn create_scope(seed: u64) -> CacheScope {
    CacheScope::new("a", Some(&seed.to_string()))
}

#[test]
fn a_striped_chain_is_recovered_as_one_extent_in_any_order_of_the_drives() {
    let mut worker = Worker::start(vec![MemoryDisk::default(); 3]);
    let chain = worker.write_chain(1);
    assert_eq!(worker.count_blocks_by_disk(), [4; 3]);
    worker.disks.reverse();
    let worker = Worker::start(worker.disks);
    assert_eq!(locate_tier(&worker.store, &chain, Tier::Ssd), [(0, 12)]);
    assert_eq!(worker.store.list_owners().count(), 1);
}

#[test]
fn a_returning_drive_loses_deleted_blocks_whenever_the_record_is_truncated() {
    for (is_truncated_while_absent, expected_counts) in [(false, [6, 6]), (true, [6, 0])] {
        let (mut worker, mut log) = (
            Worker::start(vec![MemoryDisk::default(); 2]),
            DeletionLog::default(),
        );
        worker.save_log(1, &log);
        _ = [1, 2].map(|seed| worker.write_chain(seed));
        let absent_disk = worker.disks.pop();
        let mut worker = Worker::start(worker.disks);
        log.append(1, create_scope(1));
        worker.save_log(1, &log);
        log.truncate(&log.get_version().clone(), 1);
        if is_truncated_while_absent {
            worker.save_log(1, &log);
        }
        worker.disks.extend(absent_disk);
        let mut worker = Worker::start(worker.disks);
        worker.save_log(1, &log);
        assert_eq!(worker.count_blocks_by_disk(), expected_counts);
    }
}

/// Returns a worker with two drives, whose blocks are newer than its revision.
fn start_with_unannounced_writes() -> Worker {
    let mut disks = vec![MemoryDisk::default(); 2];
    for (id, disk) in (1..).zip(&mut disks) {
        disk.record_start(kvfleet_protocol::WorkerId(id));
    }
    let mut worker = Worker::start(disks);
    worker.save_log(1, &DeletionLog::default());
    worker.write_chain(5);
    worker
}

#[test]
fn a_drain_announces_the_revision_of_a_healthy_drive_beside_a_stalled_one() {
    let mut worker = start_with_unannounced_writes();
    let earlier_revision = worker.store.get_start_revision();
    worker.store.request_final_revision();
    worker.store.end_demotions();
    let [healthy_job, stalled_job] =
        [(); 2].map(|()| worker.store.begin_erasure(worker.now).unwrap());
    let later = worker.now + Duration::from_secs(1);
    worker.store.lose_stalled_drives(later);
    assert_eq!(worker.store.count_working_drives(), 2, "both are stalled");
    worker.store.finish_erasure(worker.now, healthy_job, true);
    worker.store.lose_stalled_drives(worker.now);
    assert_eq!(
        worker.store.count_working_drives(),
        2,
        "the job has just begun"
    );

    worker.store.lose_stalled_drives(later);
    assert!(worker.store.begin_erasure(later).is_none());
    assert!(worker.store.is_drive_lost(stalled_job.get_drive()));
    assert!(
        worker.store.get_start_revision() > earlier_revision,
        "a copy would replace the healthy drive"
    );
    assert!(worker.store.is_disk_consistent());
}

#[test]
fn a_stalled_write_before_a_deletion_does_not_cost_a_healthy_drive_its_last_revision() {
    let (mut worker, mut log) = (start_with_unannounced_writes(), DeletionLog::default());
    let earlier_revision = worker.store.get_start_revision();
    let (chain, owner) = (extend_chain(&[], 6, 1), log.get_owner(create_scope(6)));
    insert_owned_chain(
        &mut worker.store,
        worker.now,
        &chain,
        Retention::Home,
        owner,
    );
    let _stalled_job = worker.store.begin_demotion(worker.now, 1, true).unwrap();
    worker.store.request_final_revision();
    worker.store.end_demotions();
    log.append(1, create_scope(7));
    worker.save_log(1, &log);
    assert_eq!(worker.store.get_start_revision(), earlier_revision);

    worker.store.lose_stalled_drives(worker.now);
    worker.save_log(1, &log);
    assert!(worker.store.get_start_revision() > earlier_revision);
    assert!(worker.store.is_disk_consistent());
}

#[test]
fn only_the_drive_of_another_cluster_is_erased() {
    let disks = [(2, 1), (1, 2), (1, 3)].map(|(cluster, seed)| {
        let mut worker = Worker::start(vec![MemoryDisk::default()]);
        worker.save_log(cluster, &DeletionLog::default());
        worker.write_chain(seed);
        worker.disks
    });
    let mut worker = Worker::start(disks.concat());
    worker.save_log(1, &DeletionLog::default());
    assert_eq!(worker.count_blocks_by_disk(), [0, 12, 12]);
}

#[test]
fn a_record_on_an_outvoted_drive_survives_crashes_until_its_cluster_verifies_the_worker() {
    let mut log = DeletionLog::default();
    log.append(1, create_scope(1));
    let empty_log = DeletionLog::default();
    let disks = [(1, &empty_log), (2, &log), (1, &empty_log)].map(|(cluster, log)| {
        let mut worker = Worker::start(vec![MemoryDisk::default()]);
        worker.save_log(cluster, log);
        worker.disks
    });
    let mut worker = Worker::start(disks.concat());
    assert_eq!(worker.store.list_outvoted_clusters(), [ClusterId(2)]);
    for _ in 0..2 {
        worker.save_log(2, &empty_log);
        assert_eq!(
            worker.store.get_deletion_log().get_version(),
            log.get_version()
        );
        worker = Worker::start(worker.disks);
    }
}

#[test]
fn a_write_that_never_returns_delays_no_deletion_once_its_drive_is_lost() {
    let (mut worker, mut log) = (
        Worker::start(vec![MemoryDisk::default(); 2]),
        DeletionLog::default(),
    );
    worker.save_log(1, &log);
    let (chain, owner) = (extend_chain(&[], 1, 4), log.get_owner(create_scope(1)));
    insert_owned_chain(
        &mut worker.store,
        worker.now,
        &chain,
        Retention::Home,
        owner,
    );
    let hung_write = worker.store.begin_demotion(worker.now, 1, true).unwrap();
    log.append(1, create_scope(1));
    (0..3).for_each(|_| worker.save_log(1, &log));
    assert_ne!(worker.store.get_confirmed_version(), log.get_version());
    assert!(!worker.store.is_write_abandoned(&hung_write));
    worker.store.lose_drive(hung_write.get_drive());
    worker.save_log(1, &log);
    assert_eq!(worker.store.get_confirmed_version(), log.get_version());

    // Its payload may be overwritten only while no request has it, and none can get it afterwards.
    let mut pin = kvfleet_store::Pin::default();
    worker.store.pin(worker.now, &chain, 0..4, &mut pin);
    assert!(!worker.store.is_write_abandoned(&hung_write));
    worker.store.unpin(worker.now, pin);
    assert!(worker.store.is_write_abandoned(&hung_write));
    worker.store.finish_demotion(worker.now, hung_write, false);
    assert!(worker.store.get_blocks(&chain, 0..1).is_empty());
}

#[test]
fn a_drain_replaces_the_oldest_blocks_of_an_ssd_that_is_smaller_than_dram() {
    let mut store = Store::<Block>::new(create_options(100, 20), Default::default());
    let chains = Vec::from_iter((0..8).map(|seed| extend_chain(&[], seed, 10)));
    for (second, chain) in (0..).zip(&chains) {
        insert_chain(&mut store, convert_seconds(second), chain, Retention::Home);
    }
    while let Some(job) = store.begin_demotion(convert_seconds(10), 4, true) {
        store.finish_demotion(convert_seconds(10), job, true);
    }
    let newest_chains = &chains[6..];
    for chain in newest_chains {
        assert!(
            store
                .begin_ssd_read(convert_seconds(10), chain, 0..1)
                .is_some()
        );
    }
}

#[test]
fn a_deletion_waits_for_each_drive_until_that_is_lost() {
    let (mut worker, mut log) = (
        Worker::start(vec![MemoryDisk::default(); 2]),
        DeletionLog::default(),
    );
    worker.save_log(1, &log);
    worker.write_chain(2);
    log.append(1, create_scope(1));
    worker.merge_log(1, &log);
    let (store, now) = (&mut worker.store, worker.now);
    let [job, hung_job] = [(); 2].map(|()| store.begin_erasure(now).unwrap());
    let working_drive = job.get_drive();
    store.finish_erasure(now, job, true);
    assert_ne!(store.get_confirmed_version(), log.get_version());
    store.lose_drive(hung_job.get_drive());
    store.lose_drive(working_drive);
    let now = now + Duration::from_secs(30);
    assert!(store.begin_erasure(now).is_none());
    assert_eq!(store.get_confirmed_version(), log.get_version());
    assert_eq!(store.get_digest().ssd.block_count, 6);
    worker.now = now;
    log.append(1, create_scope(2));
    worker.save_log(1, &log);
    assert_eq!(worker.store.get_confirmed_version(), log.get_version());
}

#[test]
fn an_added_drive_takes_the_writes_that_its_own_budget_allows() {
    let mut worker = Worker::start(vec![MemoryDisk::default()]);
    (0..10).for_each(|seed| _ = worker.write_chain(seed));
    worker.disks.push(MemoryDisk::default());
    // A day's window has 97 intervals, and a drive without a history gets the budget of one.
    let mut worker = Worker::start_with_budget(worker.disks, Some(97 * 24 * BLOCK_BYTES));
    let new_keys = Vec::from_iter((10..20).flat_map(|seed| worker.write_chain(seed)));
    for disk in &worker.disks {
        assert_eq!(
            disk.list_keys()
                .filter(|key| new_keys.contains(key))
                .count(),
            24
        );
    }
}

#[test]
fn a_full_volume_shrinks_only_its_own_drive() {
    let mut worker = Worker::start(vec![MemoryDisk::default(); 2]);
    worker.write_chain(1);
    worker.store.shrink_ssd_tier(worker.now, 1, 2 * BLOCK_BYTES);
    worker.write_chain(2);
    assert_eq!(
        [0, 1].map(|drive| worker.store.get_drive_used_bytes(drive) / BLOCK_BYTES),
        [20, 4]
    );
}

#[test]
fn directories_of_earlier_formats_open_whole_beside_a_new_one() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    copy_version_1_fixture(directories[1].path());
    for name in [RECORD_FILE_NAME, DATA_FILE_NAME, RELEASED_LOG_FILE_NAME] {
        std::fs::write(directories[2].path().join(name), read_fixture(name)).unwrap();
    }
    let options = StoreOptions {
        drive_count: 2,
        ..create_options(20, 40)
    };
    for version in [1, 2] {
        let disks = [0, version].map(|index| {
            FileDisk::open(directories[index].path(), options, convert_seconds(1000))
                .unwrap()
                .1
        });
        let mut store = Store::<Block>::with_drives(options, disks.into());
        assert_eq!(store.get_identity().is_converted, version == 2);
        store.mark_verified();
        assert_eq!(
            create_fixture_chains().map(|chain| locate_tier(&store, &chain, Tier::Ssd)),
            [[(0, 6)], [(0, 5)]]
        );
    }
}
