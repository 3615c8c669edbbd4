//! The capacities and time limits of a store.

use std::time::Duration;

use kvfleet_config::{BlockOrder, Config};
use kvfleet_protocol::{BlockOwner, CacheScope, NO_POOL_SALT, WorkerProfile};

/// The size of a slot's record in the current SSD format.
pub(crate) const RECORD_BYTES: usize = 96;

/// Capacities count payload bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// The size of a model block, whose SSD slots have no padding.
    pub block_bytes: u64,
    pub dram_bytes: u64,
    /// Whether the capacities also cover the bookkeeping of a pool client's values, as in a worker.
    pub charges_bookkeeping: bool,
    /// The total of all drives, which have equal parts of it.
    pub ssd_bytes: u64,
    pub drive_count: usize,
    /// For each drive.
    pub max_outstanding_writes: u32,
    pub max_idle_age: Duration,
    /// How much longer than plain LRU the blocks of a tenant within its share are kept.
    pub share_protection: Duration,
    /// The most bytes that are written to each drive in any `wear_period`.
    pub wear_budget_bytes: Option<u64>,
    pub wear_period: Duration,
    pub eviction: BlockOrder,
    pub ssd_admission: BlockOrder,
}

impl StoreOptions {
    pub fn new(profile: &WorkerProfile, config: &Config) -> Self {
        let drive_count = config.hardware.ssd_count;
        Self {
            eviction: config.get_eviction_order(),
            ssd_admission: config.get_admission_order(),
            block_bytes: config.model.get_block_bytes(),
            max_idle_age: config.pool.max_idle_age,
            share_protection: config.pool.share_protection,
            dram_bytes: profile.dram_bytes,
            charges_bookkeeping: true,
            ssd_bytes: profile.ssd_bytes,
            drive_count,
            // The second keeps the device busy while the first completes.
            max_outstanding_writes: 2,
            wear_budget_bytes: (config.hardware.ssd_drive_writes_per_day).map(|drive_writes| {
                (drive_writes * profile.ssd_bytes as f64 / drive_count as f64) as u64
            }),
            wear_period: config.hardware.ssd_wear_period,
        }
    }

    pub(crate) fn get_drive_bytes(&self) -> u64 {
        self.ssd_bytes / self.drive_count as u64
    }

    pub(crate) fn is_pool_value(&self, owner: Option<BlockOwner>, byte_count: u64) -> bool {
        byte_count != self.block_bytes
            || owner.is_some_and(|owner| {
                owner.is_salted_value
                    || matches!(owner.scope.salt, NO_POOL_SALT | CacheScope::UNKNOWN_SALT)
            })
    }

    /// Returns what one slot takes of `ssd_bytes`: with its record, unless it is a model block's.
    pub(crate) fn get_charged_slot_bytes(&self, slot_bytes: u32) -> u64 {
        let is_record_charged =
            self.charges_bookkeeping && u64::from(slot_bytes) != self.block_bytes;
        u64::from(slot_bytes) + u64::from(is_record_charged) * RECORD_BYTES as u64
    }
}
