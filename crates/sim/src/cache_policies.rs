//! Gives requests cache policies, and checks them without reading the classes of their keys.

use std::sync::Arc;

use kvfleet_protocol::{BlockKey, CachePolicy, Prompt};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;

use crate::random::choose_value;

const MEMORY_ONLY_SHARE: f64 = 0.3;
const EXPLICIT_SHARE: f64 = 0.15;

pub(crate) struct CachePolicies {
    random: Xoshiro256PlusPlus,
    block_tokens: u32,
    /// The keys that no SSD may get.
    restricted_keys: FxHashSet<BlockKey>,
}

impl CachePolicies {
    pub fn new(seed: u64, block_tokens: u32) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            block_tokens,
            restricted_keys: FxHashSet::default(),
        }
    }

    /// Draws for each request, so that requests with different policies share prefixes.
    pub fn draw_policy(&mut self, prompt: &mut Arc<Prompt>) {
        let random = &mut self.random;
        let breakpoint = random.random_range(0..=prompt.get_token_count(self.block_tokens));
        Arc::make_mut(prompt).cache_policy = CachePolicy {
            is_memory_only: random.random_bool(MEMORY_ONLY_SHARE),
            max_cached_tokens: (random.random_bool(EXPLICIT_SHARE))
                .then(|| choose_value(random, &[0, breakpoint, breakpoint])),
        };
    }

    /// `chain` is that of an attempt of a request whose client has sent `policy`.
    pub fn record_attempt(&mut self, policy: CachePolicy, chain: &[BlockKey], block_tokens: u32) {
        let first_index = match (policy.is_memory_only, policy.max_cached_tokens) {
            (true, _) => 0,
            (false, Some(token_count)) => token_count / block_tokens,
            (false, None) => return,
        };
        (self.restricted_keys).extend(chain.iter().skip(first_index as usize));
    }

    pub fn allows_write(&self, keys: &[BlockKey]) -> bool {
        keys.iter().all(|key| !self.restricted_keys.contains(key))
    }
}
