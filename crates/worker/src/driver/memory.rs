//! The worker's block memory, which is resident before the worker joins the cluster.
//!
//! In a virtual machine whose host backs memory on demand, the first touch of a page is about 20
//! times slower than a transfer into it. A worker that took those faults under load would miss the
//! deadlines that it accepts (journal/first-touch.md).

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use kvfleet_config::Config;
use kvfleet_transport::{BlockMemory, BufferPool};

use super::engine::ProcessEngine;
use super::memory_limit::{
    MemoryBudgets, TRANSIT_DIVISOR, compute_pool_bytes, is_prefaulted, read_memory_budgets,
};
use super::node::Node;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A thread checks the available memory at least after each such amount.
const MAX_STEP_BYTES: u64 = 64 << 20;
/// A pool rounds each step up to huge pages.
const STEP_UNIT_BYTES: u64 = 2 << 20;
/// The steps in progress take at most one part in this many of the memory limit, because the checks
/// of other workers cannot see them yet.
const UNCHECKED_MEMORY_DIVISOR: u64 = 128;
/// A worker that is short of memory still takes this much, or a third of the reserve if that is less.
const MIN_RESIDENT_BYTES: u64 = 1 << 30;
/// Prefaulting leaves a reserve of one part in this many of the machine's and the cgroup's memory.
const AVAILABLE_MEMORY_DIVISOR: u64 = 10;

/// Blocks until the memory for large blocks is resident. If the machine or the cgroup runs short of
/// memory first, lowers `hardware.dram_capacity` to the resident part.
pub(super) fn create_block_memory(config: &mut Config, memory_limit: ByteSize) -> BlockMemory {
    let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
    let (stored_bytes, transit_bytes) = compute_pool_bytes(config, dram_bytes);
    let stored = BufferPool::for_storage(stored_bytes as usize);
    let transit = config
        .encrypts_blocks()
        .then(|| BufferPool::for_storage(transit_bytes as usize));
    if is_prefaulted(config) {
        let start_time = Instant::now();
        let is_allowed = |offset| {
            read_memory_budgets().is_ok_and(|budgets| has_available_memory(offset, budgets))
        };
        if let Some(pool) = &transit {
            prefault_pool(pool, transit_bytes, memory_limit, |offset| {
                is_allowed(offset * TRANSIT_DIVISOR)
            });
        }
        let resident_bytes = prefault_pool(&stored, stored_bytes, memory_limit, is_allowed);
        tracing::info!(resident_bytes, elapsed = ?start_time.elapsed(), "block memory is resident");
        if resident_bytes < stored_bytes {
            let capacity = &mut config.hardware.dram_capacity;
            let share = resident_bytes as f64 / stored_bytes as f64;
            *capacity = ByteSize((capacity.as_u64() as f64 * share) as u64);
            tracing::warn!(
                "the machine or the cgroup is short of memory, so hardware.dram_capacity is lowered to {capacity}"
            );
        }
    }
    match transit {
        Some(transit) => BlockMemory::new(transit, Some(stored)),
        None => BlockMemory::new(stored, None),
    }
}

/// Has the store and the pools each reserve memory for the overhead of the other. Returns the bytes of
/// the store's bookkeeping.
pub(super) fn balance_memory(node: &Node<impl ProcessEngine>) -> u64 {
    let bookkeeping_bytes =
        node.inspect_worker(|worker, _| worker.get_store().get_bookkeeping_bytes());
    let heap_bytes = node.fragmented_heap_bytes.load(Ordering::Relaxed);
    let slab_bytes = node
        .memory
        .balance_pools((bookkeeping_bytes + heap_bytes) as usize);
    node.inspect_worker(|worker, _| worker.set_fragmented_bytes(heap_bytes + slab_bytes as u64));
    bookkeeping_bytes
}

/// Returns the anonymous resident memory outside the pools.
fn measure_heap_bytes(memory: &BlockMemory) -> procfs::ProcResult<u64> {
    let pages = procfs::process::Process::myself()?.statm()?;
    let anonymous_bytes = pages.resident.saturating_sub(pages.shared) * procfs::page_size();
    Ok(anonymous_bytes.saturating_sub(memory.get_mapped_bytes() as u64))
}

/// Ends the growth of a DRAM tier that is not prefaulted, once the machine or the cgroup is short of memory.
struct GrowthLimit {
    capacity_bytes: u64,
    /// The growth between two checks. A small tier so never reads the budgets.
    step_bytes: u64,
    checked_bytes: u64,
    /// The part of `capacity_bytes` that the tier may not use.
    withheld_bytes: u64,
}

impl GrowthLimit {
    fn record_usage(
        &mut self,
        used_bytes: u64,
        read_budgets: impl FnOnce() -> Option<MemoryBudgets>,
    ) {
        if self.withheld_bytes > 0 || used_bytes < self.checked_bytes + self.step_bytes {
            return;
        }
        self.checked_bytes = used_bytes;
        if read_budgets().is_some_and(|budgets| !has_available_memory(used_bytes, budgets)) {
            self.withheld_bytes = self.capacity_bytes.saturating_sub(used_bytes);
            tracing::warn!(
                "the machine or the cgroup is short of memory, so the DRAM tier stays at {}",
                ByteSize(used_bytes)
            );
        }
    }
}

pub(super) async fn maintain_memory(
    node: Arc<Node<impl ProcessEngine>>,
    config: Config,
    memory_limit: ByteSize,
) {
    let mut peak_bookkeeping_bytes: u64 = 0;
    let mut growth_limit = GrowthLimit {
        capacity_bytes: config.hardware.scale_to(&config.model).dram_bytes,
        step_bytes: memory_limit.as_u64() / UNCHECKED_MEMORY_DIVISOR,
        checked_bytes: 0,
        withheld_bytes: 0,
    };
    loop {
        if !is_prefaulted(&config) {
            let load = node.inspect_worker(|worker, now| worker.get_load(now));
            growth_limit.record_usage(load.dram_used_bytes, || read_memory_budgets().ok());
        }
        let withheld_bytes = growth_limit.withheld_bytes;
        if peak_bookkeeping_bytes + withheld_bytes > 0 || node.memory.get_mapped_bytes() > 0 {
            let node = node.clone();
            let job = tokio::task::spawn_blocking(move || {
                node.memory.repeat_trimming();
                let bookkeeping_bytes = balance_memory(&node);
                // A few surviving values keep the heap pages of many evicted ones resident.
                let heap_bytes = measure_heap_bytes(&node.memory).unwrap_or(0);
                let fragmented_bytes =
                    (heap_bytes.min(peak_bookkeeping_bytes)).saturating_sub(bookkeeping_bytes);
                node.fragmented_heap_bytes
                    .store(fragmented_bytes + withheld_bytes, Ordering::Relaxed);
                bookkeeping_bytes
            });
            peak_bookkeeping_bytes = peak_bookkeeping_bytes.max(job.await.unwrap_or(0));
        }
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Makes up to `byte_count` bytes of `pool` resident on several cores, and returns how many.
/// `is_allowed` gets the offset of each step.
fn prefault_pool(
    pool: &BufferPool,
    byte_count: u64,
    memory_limit: ByteSize,
    is_allowed: impl Fn(u64) -> bool + Sync,
) -> u64 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let unchecked_bytes = (memory_limit.as_u64().div_ceil(UNCHECKED_MEMORY_DIVISOR))
        .next_multiple_of(STEP_UNIT_BYTES);
    let max_step_bytes = MAX_STEP_BYTES.min(unchecked_bytes);
    let thread_count = (unchecked_bytes / max_step_bytes).min(core_count as u64);
    let (next_offset, resident_bytes) = (AtomicU64::new(0), AtomicU64::new(0));
    let run_steps = || {
        while let offset = next_offset.fetch_add(max_step_bytes, Ordering::Relaxed)
            && offset < byte_count
            && is_allowed(offset)
        {
            let step_bytes = max_step_bytes.min(byte_count - offset);
            pool.prefault_memory(step_bytes as usize);
            resident_bytes.fetch_add(step_bytes, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_steps)));
    resident_bytes.into_inner()
}

/// Returns whether a worker that has `resident_bytes` of block memory may take more.
fn has_available_memory(resident_bytes: u64, budgets: MemoryBudgets) -> bool {
    [budgets.machine, budgets.cgroup].iter().all(|budget| {
        let reserved_bytes = budget.total_bytes / AVAILABLE_MEMORY_DIVISOR;
        budget.available_bytes >= reserved_bytes
            || resident_bytes < MIN_RESIDENT_BYTES.min(reserved_bytes / 3)
    })
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::BlockKey;

    use super::super::memory_limit::MemoryBudget;
    use super::*;

    #[test]
    fn two_growing_tiers_stay_within_a_shared_limit() {
        let total_bytes = 2 << 30;
        let mut tiers = [0, 0].map(|used_bytes: u64| {
            let limit = GrowthLimit {
                capacity_bytes: total_bytes * 4 / 5,
                step_bytes: total_bytes / UNCHECKED_MEMORY_DIVISOR,
                checked_bytes: 0,
                withheld_bytes: 0,
            };
            (used_bytes, limit)
        });
        for index in (0..2).cycle().take(200) {
            let available_bytes = total_bytes.saturating_sub(tiers[0].0 + tiers[1].0);
            let cgroup = MemoryBudget {
                total_bytes,
                available_bytes,
            };
            let (used_bytes, limit) = &mut tiers[index];
            limit.record_usage(*used_bytes, || {
                Some(MemoryBudgets {
                    machine: cgroup,
                    cgroup,
                })
            });
            *used_bytes =
                (*used_bytes + (50 << 20)).min(limit.capacity_bytes - limit.withheld_bytes);
        }
        let used_bytes = tiers[0].0 + tiers[1].0;
        assert!(
            (total_bytes * 4 / 5..total_bytes).contains(&used_bytes),
            "{used_bytes}"
        );
    }

    /// Known issue: a tier may take its whole capacity between two checks.
    #[test]
    #[should_panic(expected = "exceeds the available memory")]
    fn a_tier_cannot_outgrow_the_available_memory_between_two_checks() {
        let (total_bytes, used_bytes) = (2 << 30, 100 << 20);
        let mut limit = GrowthLimit {
            capacity_bytes: total_bytes * 4 / 5,
            step_bytes: total_bytes / UNCHECKED_MEMORY_DIVISOR,
            checked_bytes: 0,
            withheld_bytes: 0,
        };
        let cgroup = MemoryBudget {
            total_bytes,
            available_bytes: total_bytes / 5,
        };
        limit.record_usage(used_bytes, || {
            Some(MemoryBudgets {
                machine: cgroup,
                cgroup,
            })
        });
        let allowed_bytes = limit.capacity_bytes - limit.withheld_bytes - used_bytes;
        assert!(
            allowed_bytes <= cgroup.available_bytes,
            "a growth of {allowed_bytes} bytes exceeds the available memory"
        );
    }

    #[test]
    fn prefaulting_stops_when_memory_is_short() {
        let pool = BufferPool::new(4 * MAX_STEP_BYTES as usize);
        let resident_bytes = prefault_pool(&pool, 4 * MAX_STEP_BYTES, ByteSize::tb(1), |offset| {
            offset == 0
        });
        assert_eq!(resident_bytes, MAX_STEP_BYTES);
        assert_eq!(pool.get_mapped_bytes() as u64, MAX_STEP_BYTES);
    }

    #[test]
    fn simultaneous_and_later_workers_fit_in_one_cgroup() {
        let total_bytes: u64 = 256 << 20;
        let pools = [(); 3].map(|()| BufferPool::new(total_bytes as usize));
        let sum_mapped_bytes = || {
            pools
                .iter()
                .map(BufferPool::get_mapped_bytes)
                .sum::<usize>() as u64
        };
        let is_allowed = |offset| {
            let machine = MemoryBudget {
                total_bytes: 1 << 40,
                available_bytes: 1 << 40,
            };
            let cgroup = MemoryBudget {
                total_bytes,
                available_bytes: total_bytes.saturating_sub(sum_mapped_bytes()),
            };
            has_available_memory(offset, MemoryBudgets { machine, cgroup })
        };
        let start_worker = |index: usize| {
            prefault_pool(
                &pools[index],
                total_bytes * 9 / 10,
                ByteSize(total_bytes),
                is_allowed,
            )
        };
        std::thread::scope(|scope| {
            scope.spawn(|| start_worker(0));
            start_worker(1);
        });
        assert!(start_worker(2) > 0);
        assert!((total_bytes * 9 / 10..=total_bytes).contains(&sum_mapped_bytes()));
    }

    #[test]
    fn a_full_tier_needs_only_resident_memory() {
        for certificate_directory in [None, Some("certificates".into())] {
            let mut config = Config::default();
            config.model.bytes_per_token = config.hardware.full_bytes_per_token;
            let block_bytes = config.model.get_block_bytes();
            config.hardware.dram_capacity = ByteSize(4 * block_bytes);
            let has_certificates = certificate_directory.is_some();
            config.security.certificate_directory = certificate_directory;
            let memory = create_block_memory(&mut config, ByteSize::tb(1));
            let create_block =
                |()| memory.create_block(BlockKey([0; 16]), block_bytes as usize, |_, _| {});
            for block in [(); 4].map(create_block) {
                assert_eq!(block.encryption.is_some(), has_certificates);
            }
            assert_eq!(memory.get_faulted_bytes(), 0);
        }
    }
}
