//! The worker's block memory, of which a part is touched before it joins the cluster.
//!
//! In a virtual machine whose host backs memory on demand, the first touch is about 20 times
//! slower than a transfer, so a new worker would miss the deadlines that it accepts
//! (journal/first-touch.md).

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use kvfleet_config::Config;
use kvfleet_transport::{BufferPool, MIN_SLOT_BYTES};
use procfs::{Current, Meminfo};

/// Unused buffers are kept while all buffers stay within the DRAM capacity plus these.
const SPARE_BUFFER_FRACTION: f64 = 0.04;
const SPARE_BUFFER_BYTES: usize = 32 << 20;
/// Bounds the delay of a start.
const PREFAULT_TIMEOUT: Duration = Duration::from_secs(20);
/// A thread's share is at least this, and it checks the machine's memory after each such amount.
const STEP_BYTES: usize = 64 << 20;
/// Prefaulting stops when less than one part in this many of the machine's memory is available.
const AVAILABLE_MEMORY_DIVISOR: u64 = 4;

/// Blocks until the memory for `transport.prefault_tokens` is resident.
pub(super) fn create_buffer_pool(config: &Config) -> BufferPool {
    let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
    let pool = BufferPool::new(
        (dram_bytes as f64 * (1.0 + SPARE_BUFFER_FRACTION)) as usize + SPARE_BUFFER_BYTES,
    );
    let block_bytes = config.model.get_block_bytes();
    let block_count = (config.transport.prefault_tokens / u64::from(config.model.block_tokens))
        .min(dram_bytes / block_bytes);
    prefault_blocks(
        &pool,
        block_bytes as usize,
        block_count as usize,
        has_available_memory,
    );
    pool
}

/// Leaves up to `block_count` resident, unused buffers of `block_bytes` in `pool`.
fn prefault_blocks(
    pool: &BufferPool,
    block_bytes: usize,
    block_count: usize,
    has_available_memory: fn() -> bool,
) {
    if block_bytes < MIN_SLOT_BYTES || block_count == 0 {
        return;
    }
    let start_time = Instant::now();
    let step_blocks = STEP_BYTES.div_ceil(block_bytes);
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = core_count.min(block_count.div_ceil(step_blocks));
    let allocate_share = |thread_index| {
        let share = (thread_index..block_count)
            .step_by(thread_count)
            .enumerate();
        let buffers = share.map_while(|(index, _)| {
            let is_allowed = index % step_blocks != 0
                || (start_time.elapsed() < PREFAULT_TIMEOUT && has_available_memory());
            is_allowed.then(|| pool.allocate_resident(block_bytes))
        });
        buffers.collect::<Vec<_>>()
    };
    // All buffers are held until the end, or the threads would reuse each other's.
    let buffers: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| scope.spawn(move || allocate_share(index)))
            .collect();
        let shares = threads.into_iter().map(|thread| thread.join());
        shares
            .flat_map(|share| share.expect("a prefault thread panicked"))
            .collect()
    });
    tracing::info!(
        requested_bytes = block_count * block_bytes,
        resident_bytes = buffers.len() * block_bytes,
        elapsed = ?start_time.elapsed(),
        "prefaulted block memory"
    );
}

/// Workers that share a machine may have more capacity in total than it has memory.
fn has_available_memory() -> bool {
    Meminfo::current().is_ok_and(|memory| {
        memory.mem_available.unwrap_or(memory.mem_free)
            >= memory.mem_total / AVAILABLE_MEMORY_DIVISOR
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefaults_reusable_buffers_unless_they_are_small_or_memory_is_short() {
        const BLOCK_BYTES: usize = 2 << 20;
        let pool = BufferPool::new(usize::MAX);
        prefault_blocks(&pool, MIN_SLOT_BYTES - 1, 40, || true);
        prefault_blocks(&pool, BLOCK_BYTES, 40, || false);
        assert_eq!(pool.get_mapped_bytes(), 0);
        prefault_blocks(&pool, BLOCK_BYTES, 40, || true);
        assert_eq!(pool.get_mapped_bytes(), 40 * BLOCK_BYTES);
        let _buffers: Vec<_> = (0..40).map(|_| pool.allocate(BLOCK_BYTES)).collect();
        assert_eq!(pool.get_mapped_bytes(), 40 * BLOCK_BYTES);
    }
}
