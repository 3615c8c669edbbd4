//! Measures the SSD tier's throughput through its jobs, with checksums verified on every read.

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytesize::ByteSize;
use clap::Parser;
use kvfleet_config::BlockOrder;
use kvfleet_model::{fill_block, mix};
use kvfleet_protocol::{Block, BlockKey, BlockOwner, Retention, Timestamp};
use kvfleet_store::{FileDisk, Insertion, ReservedBytes, Store, StoreOptions};
use kvfleet_transport::BufferPool;

#[derive(Parser)]
struct Args {
    /// A directory on the disk to measure. A temporary subdirectory holds the files
    directory: PathBuf,
    #[arg(long, default_value_t = 18_350_080)]
    block_bytes: u64,
    #[arg(long, default_value = "4GiB")]
    total_size: ByteSize,
    #[arg(long, default_value_t = 1)]
    blocks_per_job: u32,
    #[arg(long, default_value_t = 12)]
    threads: usize,
}

/// Runs every job on `args.threads` threads and prints the throughput.
fn measure_jobs<J: Sync>(args: &Args, name: &str, jobs: &[J], execute: impl Fn(&J) + Sync) {
    let (next_index, started_at) = (AtomicUsize::new(0), Instant::now());
    std::thread::scope(|scope| {
        for _ in 0..args.threads {
            scope.spawn(|| {
                while let Some(job) = jobs.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                    execute(job);
                }
            });
        }
    });
    let byte_count = args.total_size.as_u64() / args.block_bytes * args.block_bytes;
    let gigabytes_per_second = byte_count as f64 / 1e9 / started_at.elapsed().as_secs_f64();
    println!("{name}: {gigabytes_per_second:.2} GB/s");
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let options = StoreOptions {
        block_bytes: args.block_bytes,
        dram_bytes: args.total_size.as_u64(),
        charges_bookkeeping: true,
        ssd_bytes: args.total_size.as_u64(),
        drive_count: 1,
        max_outstanding_writes: u32::MAX,
        max_idle_age: std::time::Duration::MAX,
        share_protection: std::time::Duration::ZERO,
        eviction: BlockOrder::Lru,
        ssd_admission: BlockOrder::Lru,
        wear_budget_bytes: None,
        wear_period: std::time::Duration::from_hours(24),
    };
    let directory = tempfile::tempdir_in(&args.directory)?;
    let (disk, recovered) = FileDisk::open(directory.path(), options, Timestamp::ZERO)?;
    let mut store = Store::new(options, recovered);

    let buffers = BufferPool::new(usize::MAX);
    let block_count = (options.ssd_bytes / args.block_bytes) as u32;
    let create_key = |index: u32| BlockKey::from_bits(mix(index.into()).into());
    let chain: Vec<_> = (0..block_count).map(create_key).collect();
    let create_block = |&key: &BlockKey| {
        let mut buffer = buffers.allocate(args.block_bytes as usize);
        fill_block(key.to_head_fingerprint(), buffer.as_mut());
        Block::seal(key, buffer.freeze())
    };
    let blocks: Vec<_> = chain.iter().map(create_block).collect();
    let (now, mut reserved) = (Timestamp::ZERO, ReservedBytes::default());
    store.insert(
        now,
        Insertion {
            chain: &chain,
            first_index: 0,
            payloads: &blocks,
            owner: Some(BlockOwner::default()),
            retention: Retention::Home,
        },
        &mut reserved,
    )?;

    let writes: Vec<_> =
        std::iter::from_fn(|| store.begin_demotion(now, args.blocks_per_job, true)).collect();
    for name in ["first write", "overwrite"] {
        measure_jobs(&args, name, &writes, |job| {
            disk.write(job).expect("the write succeeds")
        });
    }
    let ranges: Vec<_> = writes.iter().map(|job| job.get_blocks()).collect();
    for job in writes {
        store.finish_demotion(now, job, true);
    }
    let begin_read = |blocks| store.begin_ssd_read(now, &chain, blocks);
    let reads: Vec<_> = ranges.into_iter().filter_map(begin_read).collect();
    // The first pass also pays for the page faults of new buffers.
    for name in ["first read", "read"] {
        measure_jobs(&args, name, &reads, |job| {
            let blocks = disk.read(job, |length| buffers.allocate(length));
            assert_eq!(
                blocks.iter().flatten().count(),
                job.get_blocks().len(),
                "a block failed its checksum"
            );
        });
    }
    Ok(())
}
