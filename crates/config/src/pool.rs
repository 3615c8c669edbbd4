//! The `[pool]` section: home copies, striping and replication.

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolConfig {
    /// The most consecutive blocks of a chain with one home. Smaller stripes spread a document
    /// over more SSDs, which shortens its read, and cost more fetch streams.
    pub stripe_blocks: u32,
}

impl Default for PoolConfig {
    fn default() -> Self {
        Self { stripe_blocks: 24 }
    }
}

impl PoolConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.stripe_blocks > 0,
            "pool.stripe_blocks",
            self.stripe_blocks,
            "positive",
        )
    }
}
