//! Expected failures for the README's known issues.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Block, BlockOwner, CacheScope, ClusterId, DeletionLog, LogBatch, LogBounds, Retention, Tier,
    Timestamp,
};
use kvfleet_store::{FileDisk, Insertion, MemoryDisk, ReservedBytes, Store, StoreOptions};
use tempfile::{TempDir, tempdir};

use crate::support::*;

fn create_verified_store(options: StoreOptions) -> Store<Block> {
    let mut store = Store::new(options, MemoryDisk::<Block>::default().recover());
    store.mark_verified();
    store
}

fn merge_log(store: &mut Store<Block>, log: &DeletionLog) {
    assert!(store.merge_log_batch(&LogBatch {
        cluster: Some(ClusterId(1)),
        segments: log.list_segments_after(&LogBounds::default()),
        version: log.get_version().clone(),
        is_complete: true,
        verified_generation: Some(0),
        ..LogBatch::default()
    }));
}

/// Known issue: journal/bugs/review-truncation-stalls-workers.md. The count stands for the time of the call.
#[test]
#[should_panic(expected = "values were updated in one step")]
fn a_truncation_updates_a_bounded_number_of_values_in_one_step() {
    const VALUE_COUNT: u64 = 100_000;
    let mut store = create_verified_store(create_options(2 * VALUE_COUNT, 0));
    let (mut log, deleted) = (DeletionLog::default(), CacheScope::new("a", Some("x")));
    log.append(1, deleted);
    merge_log(&mut store, &log);
    let owner = log.get_owner(CacheScope {
        salt: CacheScope::UNKNOWN_SALT,
        ..deleted
    });
    for seed in 0..VALUE_COUNT {
        let chain = extend_chain(&[], seed, 1);
        insert_owned_chain(&mut store, Timestamp::ZERO, &chain, Retention::Home, owner);
    }
    log.truncate(&log.get_version().clone(), 1);
    merge_log(&mut store, &log);
    assert_eq!(store.get_digest().dram.block_count, VALUE_COUNT);
    let updated_count = (store.list_owners().filter(|&other| other != Some(owner))).count() as u64;
    assert!(
        updated_count <= VALUE_COUNT / 2,
        "{updated_count} values were updated in one step"
    );
}

/// Known issue: "Eviction still ignores the curve" in journal/prefill-curve.md.
#[test]
#[should_panic(expected = "the late blocks were evicted first")]
fn the_late_blocks_of_a_prompt_outlast_early_ones_of_the_same_age() {
    const STRIPE_BLOCKS: u32 = 10;
    let mut config = Config::default();
    config.hardware.prefill_context_tokens = 47_000;
    let mut store = create_verified_store(StoreOptions {
        block_bytes: BLOCK_BYTES,
        dram_bytes: u64::from(5 * STRIPE_BLOCKS / 2) * BLOCK_BYTES,
        ssd_bytes: 0,
        charges_bookkeeping: false,
        ..StoreOptions::new(&config.hardware.scale_to(&config.model), &config)
    });
    // A block at index 190 takes three times as long to compute as one at index 0.
    let chains = [(1, 190), (2, 0), (3, 0)].map(|(seed, first_index)| {
        let chain = extend_chain(&[], seed, (first_index + STRIPE_BLOCKS) as usize);
        let insertion = Insertion {
            chain: &chain,
            first_index,
            payloads: &create_blocks(&chain[first_index as usize..]),
            owner: Some(BlockOwner::default()),
            retention: Retention::Home,
        };
        let now = convert_seconds(600) + Duration::from_millis(seed);
        (store.insert(now, insertion, &mut ReservedBytes::default())).unwrap();
        chain
    });
    let [late_count, early_count, last_count] = chains.map(|chain| {
        let locations = store.locate(&chain, 0..u32::MAX).into_iter();
        locations
            .map(|location| location.blocks.len())
            .sum::<usize>()
    });
    assert!(last_count == 10 && late_count + early_count < 20);
    assert!(
        late_count >= early_count,
        "the late blocks were evicted first: {late_count} remain, and {early_count} early ones"
    );
}

/// Starts a store on `directories`, and saves each of `logs` there.
fn start_store(directories: &[TempDir], logs: &[&DeletionLog]) -> (Store<Block>, Vec<FileDisk>) {
    let options = StoreOptions {
        drive_count: directories.len(),
        ..create_options(50, 100 * directories.len() as u64)
    };
    let mut now = convert_seconds(1000);
    let (disks, recovered): (Vec<_>, _) = (directories.iter())
        .map(|directory| FileDisk::open(directory.path(), options, now).unwrap())
        .unzip();
    let mut store = Store::with_drives(options, recovered);
    for log in logs {
        merge_log(&mut store, log);
        store.mark_verified();
        now += Duration::from_secs(1);
        while let Some(job) = store.begin_erasure(now) {
            disks[job.get_drive()].erase(&job).unwrap();
            store.finish_erasure(now, job, true);
        }
    }
    (store, disks)
}

/// Known issue: journal/bugs/pool-absent-drive-loses-values-at-truncation.md.
#[test]
#[should_panic(expected = "the returning drive has lost its values")]
fn a_returning_drive_keeps_the_values_that_followed_a_truncated_deletion() {
    let (mut log, scope) = (DeletionLog::default(), CacheScope::new("a", Some("x")));
    log.append(1, scope);
    let mut truncated_log = log.clone();
    truncated_log.truncate(log.get_version(), 1);
    let owner = BlockOwner {
        is_salted_value: true,
        ..log.get_owner(scope)
    };
    let count_kept_blocks = |present_count: usize| {
        let directories = [(); 2].map(|()| tempdir().unwrap());
        let (mut store, disks) = start_store(&directories, &[&log]);
        let (chain, now) = (extend_chain(&[], 1, 12), convert_seconds(1002));
        insert_owned_chain(&mut store, now, &chain, Retention::Home, owner);
        while let Some(job) = store.begin_demotion(now, 1, true) {
            disks[job.get_drive()].write(&job).unwrap();
            store.finish_demotion(now, job, true);
        }
        drop(disks);
        start_store(&directories[..present_count], &[&log, &truncated_log]);
        let (store, _) = start_store(&directories, &[&truncated_log]);
        let ranges = locate_tier(&store, &chain, Tier::Ssd).into_iter();
        ranges.map(|(start, end)| end - start).sum::<u32>()
    };
    assert_eq!(count_kept_blocks(2), 12);
    let block_count = count_kept_blocks(1);
    assert!(block_count >= 6, "block_count is {block_count}");
    assert_eq!(block_count, 12, "the returning drive has lost its values");
}
