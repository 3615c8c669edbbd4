//! The `[pool]` section: home copies, expiry and tenants' shares.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, PolicyName, require};

/// The default stripe, and the block size for which it was measured.
const STRIPE_BLOCKS: u32 = 24;
const STRIPE_BLOCK_TOKENS: u32 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HomePlacement {
    Priced,
    /// Every stripe goes to a worker chosen by hash. It gives the fastest SSD reads, and is off because
    /// it moves twice the bytes. Use it to compare. See journal/priced-homes.md.
    Striped,
    /// New blocks stay whole on their prefill or their decode worker. It needs the fewest streams, and
    /// is off because one SSD must then read a long document. Use it to compare. See the same entry.
    Whole,
    /// New blocks are divided between those two workers, with no second copy. It writes the least to
    /// SSDs, and is off because it is slower on fast links and moves more on slow ones. Use it where
    /// SSD wear matters most. See the same entry.
    Divided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BlockOrder {
    Lru,
    Learned,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolConfig {
    /// Where `kvfleet` keeps new blocks: `striped` over all workers, `whole` on their prefill or their
    /// decode worker, `divided` between the two, or `priced`, the cheapest mix of those and of a copy
    /// on both.
    pub placement: HomePlacement,
    /// The blocks in a stripe, which has one home. Smaller stripes spread a document
    /// over more SSDs, which shortens its read, and cost more fetch streams. The default is 24, or about
    /// 12,288 tokens for a deployment whose blocks have under 512.
    pub stripe_blocks: Option<u32>,
    /// A worker removes a block that has not been used for this long, from DRAM and from its disk.
    #[serde(with = "kvfleet_model::duration")]
    pub max_idle_age: Duration,
    /// The blocks of a tenant within its cache share count as used this much later than they were,
    /// so others' blocks are evicted first. Zero gives plain LRU.
    #[serde(with = "kvfleet_model::duration")]
    pub share_protection: Duration,
    /// The share of each worker's cache that blocks with a requested lifetime may take. A tenant gets no
    /// more of it than it leaves free. Zero grants no lifetime.
    pub lifetime_share: f64,
    /// Which blocks leave a full worker first: `lru`, or `learned`, those with the fewest expected hits
    /// for their space. That keeps hits through scans and loops, and is off because the learned orders
    /// lost up to 1.5 points of hits on a public trace. Use it for such traffic. See journal/learned-value.md.
    pub eviction: BlockOrder,
    /// Which blocks are written if the SSD cannot take all: `lru`, the next to leave DRAM, or `learned`,
    /// those with the most expected hits, which saves about 7% of prefill. The default is `learned` with a
    /// wear budget, and otherwise `lru`, because `learned` gains nothing on an SSD that keeps up.
    /// Use it for slow SSDs too. See the same entry.
    pub ssd_admission: Option<BlockOrder>,
}

impl Default for PoolConfig {
    fn default() -> Self {
        Self {
            placement: HomePlacement::Priced,
            stripe_blocks: None,
            max_idle_age: Duration::from_hours(24),
            share_protection: Duration::from_mins(30),
            lifetime_share: 0.25,
            eviction: BlockOrder::Lru,
            ssd_admission: None,
        }
    }
}

/// The baseline policies always use LRU.
impl Config {
    pub fn get_eviction_order(&self) -> BlockOrder {
        match self.policy.name {
            PolicyName::Kvfleet => self.pool.eviction,
            _ => BlockOrder::Lru,
        }
    }

    pub fn get_admission_order(&self) -> BlockOrder {
        let has_budget = self.hardware.ssd_drive_writes_per_day.is_some();
        match (self.policy.name, self.pool.ssd_admission) {
            (PolicyName::Kvfleet, Some(order)) => order,
            (PolicyName::Kvfleet, None) if has_budget => BlockOrder::Learned,
            _ => BlockOrder::Lru,
        }
    }
}

impl PoolConfig {
    /// Each stripe's fetch carries the whole chain, so small blocks must not multiply the stripes.
    pub fn get_stripe_blocks(&self, block_tokens: u32) -> u32 {
        (self.stripe_blocks).unwrap_or(STRIPE_BLOCKS * (STRIPE_BLOCK_TOKENS / block_tokens).max(1))
    }

    /// The stripe of a pool client's values, whose size in tokens is unknown. It divides that of every deployment.
    pub fn get_min_stripe_blocks(&self) -> u32 {
        self.stripe_blocks.unwrap_or(STRIPE_BLOCKS)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.get_min_stripe_blocks() > 0,
            "pool.stripe_blocks",
            self.get_min_stripe_blocks(),
            "positive",
        )?;
        require(
            (0.0..=0.9).contains(&self.lifetime_share),
            "pool.lifetime_share",
            self.lifetime_share,
            "from 0 to 0.9",
        )?;
        require(
            !self.max_idle_age.is_zero(),
            "pool.max_idle_age",
            self.max_idle_age,
            "positive",
        )
    }
}
