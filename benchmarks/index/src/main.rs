//! Times one indexer on disjoint chains plus one hot prefix, and checks every lookup.
//!
//! One process measures one indexer, so that resident memory is that indexer's alone.

mod indexers;

use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use indexers::{Dynamo, Indexer, Kvfleet};
use kvfleet_protocol::BlockKey;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const WORKER_COUNT: u32 = 1000;
const CHAIN_BLOCKS: usize = 117;
const PARTIAL_BLOCKS: usize = 82;
const HOT_BLOCKS: usize = 156;
const HOT_HOLDER_COUNT: u32 = 400;
const BATCH_EVENTS: usize = 1000;
const LOOKUP_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum IndexerName {
    Kvfleet,
    DynamoRadixTree,
    DynamoConcurrentTree,
}

#[derive(Parser)]
struct Args {
    indexer: IndexerName,
    /// Chains of 117 blocks; 2103000 make 246 million blocks
    #[arg(long, default_value_t = 100_000)]
    chains: u64,
}

fn create_chain(seed: u64, block_count: usize) -> Vec<BlockKey> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    (0..block_count)
        .map(|_| BlockKey::from_bits(random.random()))
        .collect()
}

fn read_resident_bytes() -> f64 {
    memory_stats::memory_stats().unwrap().physical_mem as f64
}

/// Returns events per second.
fn time_events<I: Indexer>(
    indexer: &mut I,
    chain_count: u64,
    create_event: fn(u32, &[BlockKey]) -> I::Event,
) -> f64 {
    let mut elapsed = Duration::ZERO;
    for first in (0..chain_count).step_by(BATCH_EVENTS) {
        let events = (first..chain_count).take(BATCH_EVENTS).map(|seed| {
            create_event(
                seed as u32 % WORKER_COUNT,
                &create_chain(seed, CHAIN_BLOCKS),
            )
        });
        let events = events.collect();
        let started_at = Instant::now();
        indexer.apply_events(events);
        elapsed += started_at.elapsed();
    }
    chain_count as f64 / elapsed.as_secs_f64()
}

fn time_lookups<I: Indexer>(
    indexer: &mut I,
    label: &str,
    expected: (usize, u32),
    mut create_chain: impl FnMut() -> Vec<BlockKey>,
) {
    let mut nanoseconds: Vec<_> = (0..LOOKUP_COUNT)
        .map(|_| {
            let mut query = I::create_query(create_chain());
            let started_at = Instant::now();
            let actual = indexer.find_matches(&mut query);
            let elapsed = started_at.elapsed();
            assert_eq!(actual, expected, "{label}");
            elapsed.as_nanos()
        })
        .collect();
    nanoseconds.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| nanoseconds[LOOKUP_COUNT * percent / 100]);
    print!(" {label}_ns={p50}/{p99}");
}

fn run_benchmark<I: Indexer>(mut indexer: I, chain_count: u64) {
    let resident_bytes = read_resident_bytes();
    let stored_rate = time_events(&mut indexer, chain_count, I::create_stored_event);
    let block_count = chain_count as f64 * CHAIN_BLOCKS as f64;
    let bytes_per_block = (read_resident_bytes() - resident_bytes) / block_count;
    print!(" stored_per_s={stored_rate:.0} bytes_per_block={bytes_per_block:.1}");

    let hot_chain = create_chain(u64::MAX, HOT_BLOCKS);
    let events = (0..HOT_HOLDER_COUNT).map(|worker| I::create_stored_event(worker, &hot_chain));
    indexer.apply_events(events.collect());

    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    time_lookups(&mut indexer, "full", (1, CHAIN_BLOCKS as u32), || {
        create_chain(random.random_range(0..chain_count), CHAIN_BLOCKS)
    });
    time_lookups(&mut indexer, "partial", (1, PARTIAL_BLOCKS as u32), || {
        let mut chain = create_chain(random.random_range(0..chain_count), PARTIAL_BLOCKS);
        chain.extend(create_chain(random.random(), CHAIN_BLOCKS - PARTIAL_BLOCKS));
        chain
    });
    time_lookups(&mut indexer, "miss", (0, 0), || {
        create_chain(random.random(), CHAIN_BLOCKS)
    });
    let expected = (HOT_HOLDER_COUNT as usize, HOT_BLOCKS as u32);
    time_lookups(&mut indexer, "hot", expected, || hot_chain.clone());

    let removed_rate = time_events(&mut indexer, chain_count, I::create_removed_event);
    let mut query = I::create_query(create_chain(0, CHAIN_BLOCKS));
    assert_eq!(indexer.find_matches(&mut query), (0, 0));
    println!(" removed_per_s={removed_rate:.0}");
}

fn main() {
    let Args { indexer, chains } = Args::parse();
    print!("{indexer:?} (lookups: p50/p99)");
    match indexer {
        IndexerName::Kvfleet => run_benchmark(Kvfleet::new(), chains),
        IndexerName::DynamoRadixTree => run_benchmark(Dynamo::create_radix_tree(), chains),
        IndexerName::DynamoConcurrentTree => {
            run_benchmark(Dynamo::create_concurrent_tree(), chains)
        }
    }
}
