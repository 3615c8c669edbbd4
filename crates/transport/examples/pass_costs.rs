//! Prints the CPU time of each kind of pass over a block's bytes, on one core.
//!
//! `cargo run --release -p kvfleet-transport --example pass_costs`

use std::hint::black_box;
use std::time::Instant;

use kvfleet_model::fill_block_part;
use kvfleet_protocol::{Block, BlockKey, ChecksumHasher};
use kvfleet_transport::{BlockMemory, BufferPool, PlaintextReader};

const KEY: BlockKey = BlockKey([0; 16]);
const BYTES_PER_PASS: usize = 4 << 30;

fn read_block(block: &Block, mut consume_chunk: impl FnMut(&[u8])) {
    let mut reader = PlaintextReader::new(block, 0..block.bytes.len());
    while let Some(chunk) = reader.read_chunk() {
        consume_chunk(black_box(chunk));
    }
}

fn measure_passes(name: &str, memory: &BlockMemory, block_bytes: usize, block_count: usize) {
    let create_block = || {
        memory.create_block(KEY, block_bytes, |offset, part| {
            fill_block_part(1, offset, part)
        })
    };
    let mut blocks: Vec<_> = (0..block_count).map(|_| create_block()).collect();
    let mut outputs: Vec<_> = (0..block_count)
        .map(|_| memory.allocate_plaintext(block_bytes))
        .collect();
    let mut measure_pass = |pass: &str, run_pass: &mut dyn FnMut(&mut Block, &mut [u8])| {
        let (start_time, round_count) = (Instant::now(), BYTES_PER_PASS / block_bytes);
        for index in (0..block_count).cycle().take(round_count) {
            run_pass(&mut blocks[index], outputs[index].as_mut());
        }
        let cost = start_time.elapsed().as_secs_f64() * 1e9 / (round_count * block_bytes) as f64;
        println!("{name}, {pass}: {cost:.3} CPU-s/GB");
    };
    measure_pass("compute and seal", &mut |block, _| *block = create_block());
    measure_pass("hash", &mut |block, _| {
        let mut hasher = ChecksumHasher::default();
        read_block(block, |chunk| hasher.update(chunk));
        black_box(hasher.finish(KEY));
    });
    measure_pass("copy out", &mut |block, mut output| {
        read_block(block, |chunk| {
            let part = output
                .split_off_mut(..chunk.len())
                .expect("the lengths are equal");
            part.copy_from_slice(chunk);
        });
    });
    if create_block().encryption.is_some() {
        measure_pass("decrypt only", &mut |block, _| read_block(block, |_| {}));
        measure_pass("encrypt only", &mut |block, _| {
            *block = memory.seal_block(KEY, block.bytes.clone())
        });
    }
}

fn main() {
    let create_pool = || BufferPool::new(2 << 30);
    for (location, block_bytes, block_count) in
        [("cache", 256 << 10, 1), ("DRAM", 512 * 35_840, 32)]
    {
        for (form, ciphertext) in [("plaintext", None), ("ciphertext", Some(create_pool()))] {
            let memory = BlockMemory::new(create_pool(), ciphertext);
            measure_passes(
                &format!("{form} in {location}"),
                &memory,
                block_bytes,
                block_count,
            );
        }
    }
}
