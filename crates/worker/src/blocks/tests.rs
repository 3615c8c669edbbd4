//! The work that requests with a common prefix cause each other.

use kvfleet_model::mix;
use kvfleet_protocol::{BlockKey, ChainHistory, PlaceholderBlock};
use kvfleet_store::{MemoryDisk, StoreOptions};

use super::*;
use crate::priority::Priority;

const NOW: Timestamp = Timestamp::ZERO;
const PREFIX_BLOCKS: u32 = 4;
const REQUEST_COUNT: usize = 400;

/// Starts requests that have the same prefix, and one block of their own.
fn start_requests() -> (BlockManager<PlaceholderBlock>, Vec<AcquisitionId>) {
    let config = Config::default();
    let options = StoreOptions::new(&config.hardware.scale_to(&config.model), &config);
    let disk = MemoryDisk::<PlaceholderBlock>::default().recover();
    let mut blocks = BlockManager::new(
        &config,
        std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(),
        Role::Prefill,
        1,
        Store::new(options, disk),
    );
    let start_request = |index| {
        let hashes = (0..PREFIX_BLOCKS.into()).chain([1000 + index]).map(mix);
        let keys =
            hashes.map(|hash| BlockKey::from_bits(u128::from(mix(hash)) << 64 | u128::from(hash)));
        let options = AcquisitionOptions {
            request: Some(RequestId(index)),
            chain: keys.collect(),
            blocks: 0..PREFIX_BLOCKS + 1,
            steps: Vec::new(),
            fallback: Fallback::Compute,
            priority: Priority::new(NOW, Some(Duration::from_secs(1))),
            retention: Retention::Home,
            history: ChainHistory::default(),
            owner: Some(BlockOwner::default()),
            used_at: None,
            adoption: None,
            ordered_block_bytes: None,
        };
        let (id, _) = blocks.open_acquisition(NOW, options);
        blocks.start_acquisition(id, false);
        count_events(&mut blocks);
        id
    };
    let ids = (0..REQUEST_COUNT as u64).map(start_request).collect();
    (blocks, ids)
}

fn count_events(blocks: &mut BlockManager<PlaceholderBlock>) -> usize {
    std::iter::from_fn(|| blocks.poll_event(NOW)).count()
}

#[test]
fn requests_are_unrelated_once_their_common_prefix_has_arrived() {
    let (mut blocks, ids) = start_requests();
    blocks.store_computed_blocks(NOW, ids[0], 0, &[PlaceholderBlock; PREFIX_BLOCKS as usize]);
    assert_eq!(count_events(&mut blocks), REQUEST_COUNT);
    for id in ids {
        let chain = &blocks.get_entry(id).get_options().chain;
        assert_eq!(
            blocks
                .acquirer
                .list_related(chain, &(0..PREFIX_BLOCKS + 1).into())
                .count(),
            1
        );
        blocks.release_acquisition(NOW, id);
        assert_eq!(count_events(&mut blocks), 0);
    }
}

#[test]
fn a_release_updates_few_waiters_and_one_of_them_computes_the_prefix() {
    let (mut blocks, ids) = start_requests();
    blocks.release_acquisition(NOW, ids[REQUEST_COUNT - 1]);
    assert_eq!(count_events(&mut blocks), 0);
    for pair in ids[..REQUEST_COUNT - 1].windows(2) {
        blocks.release_acquisition(NOW, pair[0]);
        assert!(count_events(&mut blocks) <= 16);
        let to_compute = blocks.get_status(pair[1]).to_compute;
        assert_eq!(to_compute.count_blocks(), PREFIX_BLOCKS + 1);
    }
}

#[test]
fn a_waiter_that_was_not_notified_finds_a_source_at_the_next_tick() {
    let (mut blocks, ids) = start_requests();
    let (last, others) = ids.split_last().unwrap();
    for &id in others {
        blocks.release_acquisition(NOW, id);
    }
    blocks.run_tick(NOW, Duration::ZERO, || unreachable!("nothing is fetched"));
    count_events(&mut blocks);
    assert_eq!(
        blocks.get_status(*last).to_compute.count_blocks(),
        PREFIX_BLOCKS + 1
    );
}

#[test]
fn a_lookup_of_own_blocks_skips_the_requests_that_wait_for_the_common_prefix() {
    let (blocks, ids) = start_requests();
    for id in ids {
        let chain = &blocks.get_entry(id).get_options().chain;
        let find_ids = |range: BlockRange| {
            Vec::from_iter(
                blocks
                    .acquirer
                    .list_related(chain, &range.into())
                    .map(|(id, _)| id),
            )
        };
        assert_eq!(find_ids(PREFIX_BLOCKS..PREFIX_BLOCKS + 1), [id]);
        assert_eq!(find_ids(1..2).len(), REQUEST_COUNT);
    }
}
