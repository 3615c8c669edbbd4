//! Keeps the DRAM tier within the memory that the process may use.

use anyhow::Result;
use bytesize::ByteSize;
use kvfleet_config::Config;
use kvfleet_protocol::MAX_POOL_VALUE_BYTES;
use kvfleet_transport::MIN_SLOT_BYTES;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The remainder is for the index, socket buffers, freed buffers and the page cache.
const MAX_DRAM_SHARE: f64 = 0.8;
/// The bound on the capacity together with its rounding and the blocks in transit.
const MAX_BLOCK_MEMORY_SHARE: f64 = 0.9;

/// Returns the memory limit of this process's cgroup, or else the machine's memory.
pub fn read_memory_limit() -> Result<ByteSize> {
    Ok(ByteSize(read_memory_budgets()?.cgroup.total_bytes))
}

#[derive(Clone, Copy)]
pub(super) struct MemoryBudget {
    pub total_bytes: u64,
    /// The page cache counts as available.
    pub available_bytes: u64,
}

/// Slabs round sizes up, so blocks need up to one part in this many beyond their capacity.
const ROUNDING_DIVISOR: u64 = 16;
/// The plaintext blocks on their way between encrypted DRAM and the engine or the SSD.
const TRANSIT_BLOCK_COUNT: u64 = 12;
/// Smaller blocks move in batches of about this size.
const MIN_TRANSIT_BLOCK_BYTES: u64 = 16 << 20;
/// Memory in transit is at most one part in this many of the capacity.
pub(super) const TRANSIT_DIVISOR: u64 = 8;

/// A model at a reduced scale keeps its small blocks on the heap, and fills it slowly.
pub(super) fn is_prefaulted(config: &Config) -> bool {
    config.model.bytes_per_token >= config.hardware.full_bytes_per_token
        || config.model.get_block_bytes() >= MIN_SLOT_BYTES as u64
}

/// Returns the sizes of the pools of stored blocks and of blocks in transit.
pub(super) fn compute_pool_bytes(config: &Config, dram_bytes: u64) -> (u64, u64) {
    let block_bytes = config.model.get_block_bytes();
    let transit_bytes = TRANSIT_BLOCK_COUNT * block_bytes.max(MIN_TRANSIT_BLOCK_BYTES);
    let stored_bytes = dram_bytes + dram_bytes / ROUNDING_DIVISOR + 2 * MIN_TRANSIT_BLOCK_BYTES;
    (
        stored_bytes,
        transit_bytes.min(dram_bytes / TRANSIT_DIVISOR),
    )
}

/// Returns the most block memory that a capacity of `dram_bytes` takes.
pub(super) fn compute_peak_bytes(config: &Config, dram_bytes: u64) -> u64 {
    let (stored_bytes, transit_bytes) = compute_pool_bytes(config, dram_bytes);
    match config.encrypts_blocks() {
        // The largest value passes to and from the SSD as a whole.
        true => stored_bytes + transit_bytes.max(dram_bytes.min(MAX_POOL_VALUE_BYTES as u64)),
        false => stored_bytes,
    }
}

/// Other workers and other programs may share either budget.
#[derive(Clone, Copy)]
pub(super) struct MemoryBudgets {
    pub machine: MemoryBudget,
    /// Equal to `machine` if the process has no cgroup.
    pub cgroup: MemoryBudget,
}

pub(super) fn read_memory_budgets() -> Result<MemoryBudgets> {
    let (mut system, pid) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system
        .process(pid)
        .and_then(|process| process.cgroup_limits());
    let machine = MemoryBudget {
        total_bytes: system.total_memory(),
        available_bytes: system.available_memory(),
    };
    let cgroup = limits.map_or(machine, |limits| MemoryBudget {
        total_bytes: limits.total_memory,
        available_bytes: limits.total_memory.saturating_sub(limits.rss),
    });
    Ok(MemoryBudgets { machine, cgroup })
}

fn compute_max_capacity(config: &Config, limit_bytes: u64) -> f64 {
    let get_capacity = |percent| limit_bytes as f64 * MAX_DRAM_SHARE * (f64::from(percent) / 100.0);
    let is_within_limit = |&percent: &u32| {
        compute_peak_bytes(config, get_capacity(percent) as u64) as f64
            <= limit_bytes as f64 * MAX_BLOCK_MEMORY_SHARE
    };
    get_capacity((1..=100).rfind(is_within_limit).unwrap_or(1))
}

/// Lowers `hardware.dram_capacity` if a full tier would get the process killed. A smaller cache
/// costs only recomputation.
pub fn limit_dram_capacity(config: &mut Config, memory_limit: ByteSize) {
    let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
    let max_bytes = compute_max_capacity(config, memory_limit.as_u64());
    if dram_bytes as f64 > max_bytes {
        tracing::warn!(
            "hardware.dram_capacity needs {}, but the memory limit is {memory_limit}; caching at most {}",
            ByteSize(dram_bytes),
            ByteSize(max_bytes as u64),
        );
        let capacity = &mut config.hardware.dram_capacity;
        *capacity = ByteSize((capacity.as_u64() as f64 * max_bytes / dram_bytes as f64) as u64);
    }
}

/// Lowers `hardware.dram_capacity` if `worker_count` workers on one machine cannot all have it. They
/// then get half of what would fit, because they take all of it at their start.
pub fn share_memory(config: &mut Config, memory_limit: ByteSize, worker_count: u32) {
    let worker_limit = memory_limit.as_u64() / u64::from(worker_count.max(1));
    let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
    if dram_bytes as f64 > compute_max_capacity(config, worker_limit) && is_prefaulted(config) {
        limit_dram_capacity(config, ByteSize(worker_limit / 2));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_with_large_blocks_share_a_machine_that_is_too_small() {
        for (bytes_per_token, worker_count, expected_gigabytes) in
            [(35_840, 4, 20), (35_840, 5, 8), (64, 10_000, 20)]
        {
            let mut config = Config::default();
            config.model.bytes_per_token = bytes_per_token;
            config.hardware.dram_capacity = ByteSize::gb(20);
            share_memory(&mut config, ByteSize::gb(100), worker_count);
            assert_eq!(
                config.hardware.dram_capacity,
                ByteSize::gb(expected_gigabytes)
            );
        }
    }

    #[test]
    fn encrypted_block_memory_fits_in_a_small_limit() {
        let (mut config, memory_limit) = (Config::default(), ByteSize::mib(128));
        config.model.bytes_per_token = 35_840;
        config.security.certificate_directory = Some("certificates".into());
        limit_dram_capacity(&mut config, memory_limit);
        let memory = super::super::memory::create_block_memory(&mut config, memory_limit);
        assert!(memory.get_mapped_bytes() as u64 <= memory_limit.as_u64() * 9 / 10);
    }

    #[test]
    fn the_scaled_capacity_is_lowered_only_above_the_limit() {
        for (bytes_per_token, expected_megabytes) in [(35, 500), (3584, 800), (35_840, 800)] {
            let mut config = Config::default();
            config.model.bytes_per_token = bytes_per_token;
            limit_dram_capacity(&mut config, ByteSize::gb(1));
            let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
            assert_eq!(dram_bytes.div_ceil(1_000_000), expected_megabytes);
        }
    }
}
