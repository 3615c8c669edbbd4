//! Perfect LRU caches of blocks: the reference for the fleet's hit ratio and for its ceiling.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use kvfleet_config::Config;
use kvfleet_model::mix;
use rustc_hash::FxHashMap;

use crate::{FleetSize, PromptContent, ScheduledRequest};

/// One cache with the fleet's DRAM, and one with its DRAM and SSD.
pub(super) struct ReferenceTiers {
    dram: ReferenceCache,
    total: ReferenceCache,
}

impl ReferenceTiers {
    pub fn new(config: &Config, fleet: FleetSize) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        let create_cache = |worker_bytes: u64| {
            let worker_blocks = worker_bytes / config.model.get_block_bytes();
            let capacity_blocks = worker_blocks * u64::from(fleet.get_worker_count());
            ReferenceCache::new(capacity_blocks, config.model.block_tokens)
        };
        Self {
            dram: create_cache(profile.dram_bytes),
            total: create_cache(profile.dram_bytes + profile.ssd_bytes),
        }
    }

    /// Caches the prompt, sets the reference hits of `arrival` and rounds its `reusable_tokens`.
    pub fn record_hits(&mut self, namespace_index: u16, arrival: &mut ScheduledRequest) {
        let block_tokens = self.total.block_tokens;
        // A request computes at least one token.
        let max_cached_tokens = arrival.prompt.get_token_count() - 1;
        let count_tokens = |block_count: u32| (block_count * block_tokens).min(max_cached_tokens);
        let [dram_tokens, total_tokens] = [&mut self.dram, &mut self.total]
            .map(|cache| count_tokens(cache.access_prompt(namespace_index, &arrival.prompt)));
        arrival.reference_cached_tokens = total_tokens;
        arrival.reference_ssd_tokens = total_tokens.saturating_sub(dram_tokens);
        arrival.reusable_tokens = count_tokens(arrival.reusable_tokens / block_tokens);
    }
}

/// The cached leading blocks of one segment. Workloads never read a segment with fewer blocks
/// than before, so its blocks share one position in the LRU order.
struct CachedSegment {
    block_count: u32,
    /// The segment's entries in `accesses`. All but the last are stale.
    access_count: u32,
}

struct ReferenceCache {
    capacity_blocks: u64,
    used_blocks: u64,
    block_tokens: u32,
    segments: FxHashMap<u64, CachedSegment>,
    /// Segment keys, oldest access first.
    accesses: VecDeque<u64>,
}

impl ReferenceCache {
    fn new(capacity_blocks: u64, block_tokens: u32) -> Self {
        Self {
            capacity_blocks,
            used_blocks: 0,
            block_tokens,
            segments: FxHashMap::default(),
            accesses: VecDeque::new(),
        }
    }

    /// Returns how many blocks of `prompt` were cached, and caches all of them.
    fn access_prompt(&mut self, namespace_index: u16, prompt: &PromptContent) -> u32 {
        let mut hit_blocks = 0;
        let mut end = prompt.get_token_count();
        // Last segment first, so that a prefix outlives its extensions.
        for segment in prompt.segments.iter().rev() {
            let start = end - segment.token_count;
            let block_count = end / self.block_tokens - start / self.block_tokens;
            end = start;
            if block_count == 0 {
                continue;
            }
            let key = segment.content_id ^ mix(namespace_index.into());
            let cached = (self.segments.entry(key)).or_insert(CachedSegment {
                block_count: 0,
                access_count: 0,
            });
            hit_blocks += cached.block_count.min(block_count);
            self.used_blocks += u64::from(block_count.saturating_sub(cached.block_count));
            cached.block_count = cached.block_count.max(block_count);
            cached.access_count += 1;
            self.accesses.push_back(key);
        }
        self.evict_excess_blocks();
        hit_blocks
    }

    fn evict_excess_blocks(&mut self) {
        while self.used_blocks > self.capacity_blocks
            && let Some(&key) = self.accesses.front()
            && let Entry::Occupied(mut entry) = self.segments.entry(key)
        {
            let cached = entry.get_mut();
            if cached.access_count > 1 {
                cached.access_count -= 1;
            } else {
                let evicted_blocks =
                    (self.used_blocks - self.capacity_blocks).min(cached.block_count.into());
                self.used_blocks -= evicted_blocks;
                cached.block_count -= evicted_blocks as u32;
                if cached.block_count > 0 {
                    return;
                }
                entry.remove();
            }
            self.accesses.pop_front();
        }
    }
}
