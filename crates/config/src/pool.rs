//! The `[pool]` section: home copies, expiry and tenants' shares.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolConfig {
    /// The most consecutive blocks of a chain with one home. Smaller stripes spread a document
    /// over more SSDs, which shortens its read, and cost more fetch streams.
    pub stripe_blocks: u32,
    /// A worker removes a block that has not been used for this long, from DRAM and from its disk.
    #[serde(with = "kvfleet_model::duration")]
    pub max_idle_age: Duration,
    /// The blocks of a tenant within its cache share count as used this much later than they were,
    /// so others' blocks are evicted first. Zero gives plain LRU.
    #[serde(with = "kvfleet_model::duration")]
    pub share_protection: Duration,
}

impl Default for PoolConfig {
    fn default() -> Self {
        Self {
            stripe_blocks: 24,
            max_idle_age: Duration::from_hours(24),
            share_protection: Duration::from_mins(30),
        }
    }
}

impl PoolConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.stripe_blocks > 0,
            "pool.stripe_blocks",
            self.stripe_blocks,
            "positive",
        )?;
        require(
            !self.max_idle_age.is_zero(),
            "pool.max_idle_age",
            self.max_idle_age,
            "positive",
        )
    }
}
