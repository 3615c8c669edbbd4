//! Measures the time of store operations and the memory for each block.
//!
//! Requests go to stores at random, so with many stores each operation misses the CPU caches, as
//! in a simulation of a large fleet.

use std::time::{Duration, Instant};

use clap::Parser;
use kvfleet_model::{HardwareProfile, ModelConfig, mix};
use kvfleet_protocol::{BlockKey, BlockOwner, PlaceholderBlock, Retention, Timestamp};
use kvfleet_store::{Insertion, Pin, ReservedBytes, Store, StoreOptions};

const CHAIN_BLOCKS: u32 = 117;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 100)]
    stores: u64,
    /// Blocks that each store keeps of a chain
    #[arg(long, default_value_t = 48)]
    stripe_blocks: u32,
}

fn create_chain(seed: u64) -> Vec<BlockKey> {
    let hashes = (0..u64::from(CHAIN_BLOCKS)).map(|index| mix(seed << 8 | index));
    hashes
        .map(|hash| BlockKey::from_bits(u128::from(mix(hash)) << 64 | u128::from(hash)))
        .collect()
}

fn read_resident_bytes() -> anyhow::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "VmRSS:");
    Ok(words.nth(1).unwrap_or_default().parse::<u64>()? * 1024)
}

fn measure_call<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = std::hint::black_box(call());
    *total += started_at.elapsed();
    result
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let model = ModelConfig::default();
    let options = StoreOptions::new(
        &HardwareProfile::default().scale_to(&model),
        &kvfleet_config::Config::default(),
    );
    let initial_bytes = read_resident_bytes()?;
    let mut stores: Vec<_> = (0..args.stores)
        .map(|_| Store::new(options, Default::default()))
        .collect();
    let select_store = |seed: u64| (mix(!seed) % args.stores) as usize;
    let stripe = CHAIN_BLOCKS - args.stripe_blocks..CHAIN_BLOCKS;
    let payloads = vec![PlaceholderBlock; stripe.len()];
    // Fills both tiers twice, then measures a third pass.
    let pass_requests = args.stores * (options.dram_bytes + options.ssd_bytes)
        / options.block_bytes
        / u64::from(args.stripe_blocks);
    let mut totals = [Duration::ZERO; 6];
    for seed in 0..3 * pass_requests {
        if seed == 2 * pass_requests {
            totals = Default::default();
        }
        let [miss, insert, demote, report, pin_time, unpin] = &mut totals;
        let now = Timestamp::ZERO + Duration::from_millis(seed);
        let (chain, store) = (create_chain(seed), &mut stores[select_store(seed)]);
        measure_call(miss, || store.locate(&chain, 0..CHAIN_BLOCKS));
        let mut reserved = ReservedBytes::default();
        measure_call(insert, || {
            store.insert(
                now,
                Insertion {
                    chain: &chain,
                    first_index: stripe.start,
                    payloads: &payloads,
                    owner: Some(BlockOwner::default()),
                    retention: Retention::Home,
                },
                &mut reserved,
            )
        })?;
        measure_call(demote, || {
            while let Some(job) = store.begin_demotion(now, args.stripe_blocks, false) {
                store.finish_demotion(now, job, true);
            }
        });
        measure_call(report, || store.take_events());

        let earlier_seed = seed.saturating_sub(mix(seed) % (pass_requests / 4));
        let (chain, store) = (
            create_chain(earlier_seed),
            &mut stores[select_store(earlier_seed)],
        );
        let mut pin = Pin::default();
        measure_call(pin_time, || {
            store.pin(now, &chain, 0..CHAIN_BLOCKS, &mut pin)
        });
        measure_call(unpin, || store.unpin(now, pin));
    }
    let names = [
        "lookup of an absent chain",
        "insert with eviction",
        "demotion with eviction",
        "events",
        "lookup and pin",
        "unpin",
    ];
    for (name, total) in names.into_iter().zip(totals) {
        println!(
            "{name}: {} ns",
            total.as_nanos() / u128::from(pass_requests)
        );
    }
    let digests = stores.iter().map(Store::get_digest);
    let block_count: u64 = digests
        .map(|digest| digest.dram.block_count + digest.ssd.block_count)
        .sum();
    let bytes_per_block = (read_resident_bytes()? - initial_bytes) as f64 / block_count as f64;
    println!("memory: {bytes_per_block:.1} bytes for each of {block_count} blocks");
    Ok(())
}
