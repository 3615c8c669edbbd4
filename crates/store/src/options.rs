//! The capacities and time limits of a store.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::WorkerProfile;

/// Capacities count payload bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// The size of a model block, whose SSD slots have no padding.
    pub block_bytes: u64,
    pub dram_bytes: u64,
    pub ssd_bytes: u64,
    pub max_idle_age: Duration,
    /// How much longer than plain LRU the blocks of a tenant within its share are kept.
    pub share_protection: Duration,
}

impl StoreOptions {
    pub fn new(profile: &WorkerProfile, config: &Config) -> Self {
        Self {
            block_bytes: config.model.get_block_bytes(),
            max_idle_age: config.pool.max_idle_age,
            share_protection: config.pool.share_protection,
            dram_bytes: profile.dram_bytes,
            ssd_bytes: profile.ssd_bytes,
        }
    }
}
