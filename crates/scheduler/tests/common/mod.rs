//! Builders of chains and events.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod harness;

use kvfleet_protocol::{BlockKey, BlockRange, ExtentEvent, Tier};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

/// Appends `block_count` keys that depend on `content` and on every earlier key.
pub fn extend_chain(prefix: &[BlockKey], content: u64, block_count: usize) -> Vec<BlockKey> {
    let mut chain = prefix.to_vec();
    for _ in 0..block_count {
        let parent = chain.last().map_or(0, |key| key.to_head_fingerprint());
        let mut random = Xoshiro256PlusPlus::seed_from_u64(parent ^ content);
        chain.push(BlockKey::from_bits(random.random()));
    }
    chain
}

/// Stores `blocks` of `chain` in the extent that starts at block `head_index`.
pub fn create_stored_event(
    chain: &[BlockKey],
    head_index: u32,
    blocks: BlockRange,
    tier: Tier,
    is_home: bool,
) -> ExtentEvent {
    let keys = &chain[blocks.start as usize..blocks.end as usize];
    ExtentEvent::Stored {
        tier,
        head: chain[head_index as usize].to_head_fingerprint(),
        root: chain[0].to_fingerprint(),
        first_index: head_index,
        offset: blocks.start - head_index,
        fingerprints: keys.iter().map(|key| key.to_fingerprint()).collect(),
        is_home,
        has_lifetime: false,
    }
}
