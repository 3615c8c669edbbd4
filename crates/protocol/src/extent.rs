//! Changes to a worker's store, as the scheduler's index receives them.
//!
//! An extent is a run of consecutive blocks of one chain in one tier of one worker, named by the
//! head fingerprint of its first block. A block is in at most one extent of a tier.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tier {
    Dram,
    #[serde(other)]
    Ssd,
}

/// The share of a full DRAM tier for the blocks of flex requests.
pub const FLEX_DRAM_SHARE: f64 = 0.05;

/// How long a worker keeps blocks that no request pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    /// Never written to SSD, and evicted before any home copy once `keep_for` has passed since
    /// its last use. It does not downgrade a block that is already a home copy.
    Surplus { keep_for: Duration },
    /// A surplus copy for flex requests. In a full DRAM tier, such copies have at most [`FLEX_DRAM_SHARE`].
    Flex,
    /// LRU order, and demoted to SSD ahead of eviction.
    #[serde(other)]
    Home,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentEvent {
    /// The extent keeps its first `offset` blocks (0 creates it), followed by `fingerprints`.
    /// With no fingerprints, only the flags change. SSD extents are always home copies.
    Stored {
        tier: Tier,
        head: u64,
        /// The fingerprint of block 0 of the chain.
        root: u32,
        /// The index in the chain of the extent's first block.
        first_index: u32,
        offset: u32,
        #[serde(with = "packed_fingerprints")]
        fingerprints: Vec<u32>,
        is_home: bool,
        /// The blocks are home copies with a [`crate::CacheLifetime`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_lifetime: bool,
    },
    /// The extent keeps its first `block_count` blocks; 0 removes it.
    Truncated {
        tier: Tier,
        head: u64,
        block_count: u32,
    },
}

/// One string of little-endian bytes. As integers, uniform values are larger and slower.
mod packed_fingerprints {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(values: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let chunks: Vec<[u8; 4]> = values.iter().map(|value| value.to_le_bytes()).collect();
        serializer.serialize_bytes(chunks.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        match bytes.as_chunks() {
            (chunks, []) => Ok(chunks.iter().copied().map(u32::from_le_bytes).collect()),
            _ => Err(D::Error::invalid_length(bytes.len(), &"a multiple of 4")),
        }
    }
}

/// An order-independent summary of a set of blocks, to compare an index with a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierDigest {
    pub block_count: u64,
    /// The sum of the blocks' 32-bit fingerprints.
    pub fingerprint_sum: u64,
}
