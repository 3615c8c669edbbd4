//! Fills data directories with chains, to measure a worker's start and scrub.

use std::path::PathBuf;
use std::time::SystemTime;

use clap::Parser;
use kvfleet_config::Config;
use kvfleet_model::mix;
use kvfleet_protocol::{Block, BlockKey, CacheScope, DeletionLog, Retention, Timestamp};
use kvfleet_store::{FileDisk, Insertion, ReservedBytes, Store, StoreOptions};

#[derive(Parser)]
struct Args {
    #[arg(required = true)]
    directories: Vec<PathBuf>,
    #[arg(long, default_value_t = 512)]
    block_bytes: u64,
    #[arg(long, default_value_t = 3_300_000)]
    blocks: u64,
    #[arg(long, default_value_t = 117)]
    blocks_per_chain: u64,
}

fn main() -> anyhow::Result<()> {
    let (args, config) = (Args::parse(), Config::default());
    let options = StoreOptions {
        block_bytes: args.block_bytes,
        ssd_bytes: 2 * args.blocks * args.block_bytes,
        drive_count: args.directories.len(),
        ..StoreOptions::new(&config.hardware.scale_to(&config.model), &config)
    };
    let now = Timestamp::ZERO + SystemTime::UNIX_EPOCH.elapsed()?;
    let results = args
        .directories
        .iter()
        .map(|directory| FileDisk::open(directory, options, now));
    let (disks, recovered): (Vec<_>, Vec<_>) = results.collect::<Result<_, _>>()?;
    let mut store = Store::with_drives(options, recovered);
    let owner = DeletionLog::default().get_owner(CacheScope::new("example", Some("salt")));
    for first_index in (0..args.blocks).step_by(args.blocks_per_chain as usize) {
        let create_key = |index: u64| {
            BlockKey::from_bits(u128::from(mix(!index)) << 64 | u128::from(mix(index)))
        };
        let chain =
            Vec::from_iter((first_index..first_index + args.blocks_per_chain).map(create_key));
        let create_block = |&key| Block::seal(key, vec![1; args.block_bytes as usize].into());
        let insertion = Insertion {
            chain: &chain,
            first_index: 0,
            payloads: &Vec::from_iter(chain.iter().map(create_block)),
            owner: Some(owner),
            retention: Retention::Home,
        };
        store.insert(now, insertion, &mut ReservedBytes::default())?;
        // A job of full-size blocks has only one.
        while let Some(job) = store.begin_demotion(now, 1, true) {
            disks[job.get_drive()].write(&job)?;
            store.finish_demotion(now, job, true);
        }
    }
    Ok(disks.iter().try_for_each(FileDisk::close)?)
}
