//! The wear budget.

use std::path::Path;
use std::time::Duration;

use kvfleet_protocol::{Block, Retention, Timestamp, WorkerLoad};
use kvfleet_store::{FileDisk, MemoryDisk, Store, StoreOptions};

use crate::support::*;

const DAY_SECONDS: u64 = 960;
const BUDGET_BLOCKS: u64 = 3000;

fn create_budget_options() -> StoreOptions {
    StoreOptions {
        wear_budget_bytes: Some(BUDGET_BLOCKS * BLOCK_BYTES),
        wear_period: Duration::from_secs(DAY_SECONDS),
        ..create_options(200, 1000)
    }
}

/// Inserts `count_blocks(second)` new blocks in each second of three days, and returns the blocks
/// that were written in each. The store crashes after every `crash_interval` seconds.
fn count_writes(crash_interval: u64, count_blocks: impl Fn(u64) -> usize) -> Vec<u64> {
    count_fleet_writes(crash_interval, count_blocks, |_| 0)
}

/// The same, with schedulers that report a demand of `count_fleet_blocks(second)`.
fn count_fleet_writes(
    crash_interval: u64,
    count_blocks: impl Fn(u64) -> usize,
    count_fleet_blocks: impl Fn(u64) -> u64,
) -> Vec<u64> {
    let mut disk = MemoryDisk::default();
    let mut store = Store::new(create_budget_options(), disk.recover());
    let run_second = |second| {
        let (now, mut written_count) = (convert_seconds(second), 0);
        if second % crash_interval == 0 {
            store = Store::new(create_budget_options(), disk.recover());
        }
        let chain = extend_chain(&[], second, count_blocks(second));
        insert_chain(&mut store, now, &chain, Retention::Home);
        store.record_fleet_demand(count_fleet_blocks(second) * BLOCK_BYTES);
        let is_draining = (second + 1) % crash_interval == 0;
        while let Some(job) = store.begin_demotion(now, 8, is_draining) {
            disk.write(&job).unwrap();
            written_count += job.get_byte_count() / BLOCK_BYTES;
            store.finish_demotion(now, job, true);
        }
        written_count
    };
    (0..3 * DAY_SECONDS).map(run_second).collect()
}

#[test]
fn no_day_exceeds_the_budget_despite_drains_and_restarts_and_the_last_uses_most() {
    let demands: [fn(u64) -> usize; 3] = [
        |_| 20,
        |second| 1 + second as usize / 30,
        |second| 1 + (second % 400 / 300) as usize * 60,
    ];
    for count_blocks in demands {
        for crash_interval in [7, 500, u64::MAX] {
            let writes = count_writes(crash_interval, count_blocks);
            let days: Vec<u64> = (writes
                .windows(DAY_SECONDS as usize)
                .map(|day| day.iter().sum()))
            .collect();
            assert!(days.iter().all(|&count| count <= BUDGET_BLOCKS));
            assert!(
                days.last() > Some(&(BUDGET_BLOCKS * 2 / 3)),
                "{crash_interval}, {}: {:?}",
                count_blocks(60),
                days.last()
            );
        }
    }
}

#[test]
fn the_budget_goes_to_the_busiest_hours_and_does_not_limit_light_traffic() {
    let is_peak = |second| (400..600).contains(&(second % DAY_SECONDS));
    let writes = count_writes(u64::MAX, |second| if is_peak(second) { 60 } else { 10 });
    let peak_count: u64 = writes[2 * DAY_SECONDS as usize..][400..600].iter().sum();
    assert!(peak_count > BUDGET_BLOCKS * 8 / 10, "{peak_count}");
    let light_count: u64 = count_writes(u64::MAX, |_| 2).iter().sum();
    assert!(light_count >= 2 * 3 * DAY_SECONDS - 200, "{light_count}");
}

#[test]
fn writes_precede_the_peak_of_the_fleet_demand_whatever_the_local_one() {
    let count_fleet_blocks = |second: u64| 80 - (second % DAY_SECONDS).abs_diff(480) / 8;
    let writes = count_fleet_writes(u64::MAX, |_| 30, count_fleet_blocks);
    let [rising_count, falling_count] = [280..480, 480..680].map(|seconds| {
        writes[2 * DAY_SECONDS as usize..][seconds]
            .iter()
            .sum::<u64>()
    });
    assert!(
        rising_count + falling_count > BUDGET_BLOCKS * 8 / 10
            && rising_count > falling_count * 5 / 4,
        "{rising_count}, {falling_count}"
    );
}

fn open_with_unwritten_chain(
    directory: &Path,
    now: Timestamp,
    seed: u64,
) -> (FileDisk, Store<Block>) {
    let (disk, recovered) = FileDisk::open(directory, create_budget_options(), now).unwrap();
    let mut store = Store::new(create_budget_options(), recovered);
    insert_chain(
        &mut store,
        now,
        &extend_chain(&[], seed, 100),
        Retention::Home,
    );
    (disk, store)
}

#[test]
fn a_directory_keeps_its_used_budget_which_delays_no_erasure() {
    let (directory, now) = (tempfile::tempdir().unwrap(), convert_seconds(1));
    for (seed, expected_count) in [
        (0, BUDGET_BLOCKS * BLOCK_BYTES / 97 / (BLOCK_BYTES + 96)),
        (1, 0),
    ] {
        let (disk, mut store) = open_with_unwritten_chain(directory.path(), now, seed);
        let mut written_count = 0;
        while let Some(job) = store.begin_demotion(now, 8, true) {
            disk.write(&job).unwrap();
            written_count += job.get_byte_count() / BLOCK_BYTES;
            store.finish_demotion(now, job, true);
        }
        assert_eq!(written_count, expected_count);
        // The wear file counts in pages. The budget has the records already, so they do not count.
        let metadata_bytes = disk.take_metadata_bytes();
        assert!(
            metadata_bytes.is_multiple_of(4096) && (metadata_bytes > 0 || written_count == 0),
            "{metadata_bytes}"
        );
        let mut load = WorkerLoad::default();
        store.fill_load(now, &mut load);
        assert!(
            (2.8..3.3).contains(&load.ssd_drive_writes_per_day),
            "{load:?}"
        );
        store.remove(&extend_chain(&[], 0, 100), 0..100, true);
        let erasure = store.begin_erasure(now).unwrap();
        disk.take_metadata_bytes();
        disk.erase(&erasure).unwrap();
        assert!(disk.take_metadata_bytes() > 0);
    }
}

#[test]
fn a_drain_writes_copies_that_are_older_than_those_of_an_ssd_with_space() {
    let (directory, options) = (tempfile::tempdir().unwrap(), create_options(100, 100));
    let (disk, recovered) = FileDisk::open(directory.path(), options, Timestamp::ZERO).unwrap();
    let mut store = Store::<Block>::new(options, recovered);
    let chains = [0, 1].map(|seed| extend_chain(&[], seed, 8));
    let drain_store = |store: &mut Store<Block>, now| {
        while let Some(job) = store.begin_demotion(now, 8, true) {
            disk.write(&job).unwrap();
            store.finish_demotion(now, job, true);
        }
    };
    insert_chain(&mut store, convert_seconds(1), &chains[0], Retention::Home);
    drain_store(&mut store, convert_seconds(1));
    insert_chain(&mut store, convert_seconds(2), &chains[1], Retention::Home);
    // This use makes the SSD's copies newer than the unwritten ones.
    insert_chain(&mut store, convert_seconds(3), &chains[0], Retention::Home);
    let used_bytes = store.get_drive_used_bytes(0);
    drain_store(&mut store, convert_seconds(4));
    assert!(used_bytes > 0 && store.get_drive_used_bytes(0) == 2 * used_bytes);
}

#[test]
fn writes_that_end_out_of_order_keep_the_latest_history() {
    let (directory, now) = (tempfile::tempdir().unwrap(), convert_seconds(1));
    let write_counts = [0, 1].map(|seed| {
        let (disk, mut store) = open_with_unwritten_chain(directory.path(), now, seed);
        let jobs = Vec::from_iter(std::iter::from_fn(|| store.begin_demotion(now, 4, true)));
        jobs.iter().rev().for_each(|job| disk.write(job).unwrap());
        jobs.len()
    });
    assert!(
        write_counts[0] > 1 && write_counts[1] == 0,
        "{write_counts:?}"
    );
}
