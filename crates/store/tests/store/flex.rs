//! The blocks of flex requests.

use kvfleet_protocol::{Block, BlockKey, Retention, Tier};
use kvfleet_store::Store;

use crate::support::*;

/// Inserts a chain of two blocks for each of `seeds`, a second apart.
fn insert_chains(
    store: &mut Store<Block>,
    seeds: std::ops::Range<u64>,
    retention: Retention,
) -> Vec<Vec<BlockKey>> {
    Vec::from_iter(seeds.map(|seed| {
        let chain = extend_chain(&[], seed, 2);
        insert_chain(store, convert_seconds(seed), &chain, retention);
        chain
    }))
}

fn count_blocks(store: &Store<Block>, chains: &[Vec<BlockKey>]) -> u32 {
    let ranges = chains
        .iter()
        .flat_map(|chain| locate_tier(store, chain, Tier::Dram));
    ranges.map(|(start, end)| end - start).sum()
}

#[test]
fn flex_copies_fill_free_dram_and_keep_a_twentieth_of_full_dram_until_they_expire() {
    let mut store = Store::new(create_options(200, 0), Default::default());
    let flex = insert_chains(&mut store, 0..100, Retention::Flex);
    assert_eq!(count_blocks(&store, &flex), 200);
    let homes = insert_chains(&mut store, 100..300, Retention::Home);
    assert_eq!(
        (count_blocks(&store, &flex), count_blocks(&store, &homes)),
        (8, 192)
    );

    let flex = insert_chains(&mut store, 300..500, Retention::Flex);
    assert!((8..=10).contains(&count_blocks(&store, &flex)));
    assert_eq!(count_blocks(&store, &flex[199..]), 2);
    assert!(count_blocks(&store, &homes) >= 190);

    insert_chains(&mut store, 1100..1105, Retention::Home);
    assert_eq!(count_blocks(&store, &flex), 0);
}

#[test]
fn a_block_that_other_requests_use_too_is_no_flex_copy() {
    for retentions in [
        [Retention::Flex, Retention::Home],
        [Retention::Home, Retention::Flex],
    ] {
        let mut store = Store::new(create_options(200, 0), Default::default());
        let [_, shared] = retentions.map(|retention| insert_chains(&mut store, 0..20, retention));
        insert_chains(&mut store, 20..400, Retention::Flex);
        assert_eq!(count_blocks(&store, &shared), 40);
    }
}
