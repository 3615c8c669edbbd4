//! One perfect LRU cache of blocks: the reference for the fleet's hit ratio.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use kvfleet_model::mix;
use rustc_hash::FxHashMap;

use crate::PromptContent;

/// The cached leading blocks of one segment. Workloads never read a segment with fewer blocks
/// than before, so its blocks share one position in the LRU order.
struct CachedSegment {
    block_count: u32,
    /// The segment's entries in `accesses`. All but the last are stale.
    access_count: u32,
}

pub(super) struct ReferenceCache {
    capacity_blocks: u64,
    used_blocks: u64,
    block_tokens: u32,
    segments: FxHashMap<u64, CachedSegment>,
    /// Segment keys, oldest access first.
    accesses: VecDeque<u64>,
}

impl ReferenceCache {
    pub fn new(capacity_blocks: u64, block_tokens: u32) -> Self {
        Self {
            capacity_blocks,
            used_blocks: 0,
            block_tokens,
            segments: FxHashMap::default(),
            accesses: VecDeque::new(),
        }
    }

    /// Returns how many blocks of `prompt` were cached, and caches all of them.
    pub fn access_prompt(&mut self, namespace_index: u16, prompt: &PromptContent) -> u32 {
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
