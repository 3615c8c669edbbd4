//! A request's limits on the caching of its blocks, and what it asks of the cache.
//!
//! The limits are part of each block's key. No node can copy, forward or store a block without its
//! key, so no path between nodes can lose them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::BlockKey;

/// The bits of a key from this one on hold its class. No fingerprint includes them.
const CLASS_SHIFT: u32 = 96;
const MEMORY_ONLY_TAG: u128 = 0x6d65_6d6f;
const TRANSIENT_TAG: u128 = 0x7472_616e;
/// Gives a memory-only block other fingerprints than the persistent block of the same tokens.
const MEMORY_ONLY_MASK: u128 = 0x243f_6a88_85a3_08d3_1319_8a2e;

/// The default sets no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CachePolicy {
    /// No block of the request is written to an SSD.
    pub is_memory_only: bool,
    /// Only the blocks that end within this many tokens are read from the cache or stay in it.
    /// It is at most the length of the client's prompt, and so excludes the answer.
    pub max_cached_tokens: Option<u32>,
}

/// What a request asks of the cache. Unlike a [`CachePolicy`], it changes no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheHints {
    pub lifetime: Option<CacheLifetime>,
    /// The request ends with its prefill. Its decode worker fetches and computes nothing.
    pub is_prewarm: bool,
    /// Set by a decode worker for a flex plan: the answer's blocks get [`crate::Retention::Flex`].
    #[serde(default)]
    pub is_flex: bool,
}

impl CacheHints {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The home copies of a chain's first `block_count` blocks are not evicted for `duration`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheLifetime {
    pub block_count: u32,
    pub duration: Duration,
}

/// Where a block may be kept.
///
/// Two in 2^32 hashed keys have a tag by chance. That restricts the block, which costs a miss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BlockClass {
    #[default]
    Persistent,
    /// Cached in DRAM only.
    MemoryOnly,
    /// In DRAM only while it is pinned. No other request has its key.
    Transient,
}

impl CachePolicy {
    /// Returns the key under this policy of the block that ends at token `end_token`.
    /// `request_nonce` is random.
    pub(crate) fn bind_key(self, key: BlockKey, end_token: u32, request_nonce: u64) -> BlockKey {
        let (tag, mask) = if (self.max_cached_tokens).is_some_and(|limit| end_token > limit) {
            let nonce = u128::from(request_nonce);
            (TRANSIENT_TAG, nonce << 32 ^ nonce)
        } else if self.is_memory_only {
            (MEMORY_ONLY_TAG, MEMORY_ONLY_MASK)
        } else {
            return key;
        };
        tag_key(tag, u128::from_le_bytes(key.0) ^ mask)
    }
}

fn tag_key(tag: u128, bits: u128) -> BlockKey {
    BlockKey::from_bits(tag << CLASS_SHIFT | bits & ((1 << CLASS_SHIFT) - 1))
}

impl BlockKey {
    #[inline]
    pub fn get_class(self) -> BlockClass {
        match u128::from_le_bytes(self.0) >> CLASS_SHIFT {
            MEMORY_ONLY_TAG => BlockClass::MemoryOnly,
            TRANSIENT_TAG => BlockClass::Transient,
            _ => BlockClass::Persistent,
        }
    }

    /// Inverts the bits of `mask`, except those of a tag.
    pub(crate) fn apply_mask(self, mask: u128) -> Self {
        let bits = u128::from_le_bytes(self.0);
        match self.get_class() {
            BlockClass::Persistent => Self::from_bits(bits ^ mask),
            _ => tag_key(bits >> CLASS_SHIFT, bits ^ mask),
        }
    }
}

/// Returns `chain` without its transient blocks, which are its last.
pub fn strip_transient_keys(chain: &[BlockKey]) -> &[BlockKey] {
    let last_index = (chain.iter()).rposition(|key| key.get_class() != BlockClass::Transient);
    &chain[..last_index.map_or(0, |index| index + 1)]
}
