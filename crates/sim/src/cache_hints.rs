//! Gives requests lifetimes and prewarms, and checks what is granted.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_gateway::requests::{GrantedLifetime, PromptVersion};
use kvfleet_protocol::{BlockKey, CacheLifetime, CachePolicy, Timestamp};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use crate::random::choose_value;

const LIFETIME_SHARE: f64 = 0.3;
const LIFETIME_SECONDS: [u64; 3] = [3, 30, 300];
const PREWARM_SHARE: f64 = 0.1;
/// The time for a granted prefix to reach its homes and the index.
const REPORT_DELAY: Duration = Duration::from_secs(3);

pub(crate) struct HintChecker {
    random: Xoshiro256PlusPlus,
    /// The last key of each granted prefix, with the time in which it must hit.
    grants: FxHashMap<BlockKey, Range<Timestamp>>,
}

impl HintChecker {
    pub fn new(seed: u64) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed ^ u64::from_le_bytes(*b"lifetime")),
            grants: FxHashMap::default(),
        }
    }

    /// May give a request's `versions` a lifetime. Returns those of any prewarm to send along with it.
    pub fn draw_hints(&mut self, versions: &mut [PromptVersion]) -> Option<Vec<PromptVersion>> {
        if self.random.random_bool(LIFETIME_SHARE) {
            let duration = Duration::from_secs(choose_value(&mut self.random, &LIFETIME_SECONDS));
            for PromptVersion { prompt, .. } in &mut *versions {
                let block_count = prompt.get_block_count();
                Arc::make_mut(prompt).cache_hints.lifetime = Some(CacheLifetime {
                    block_count,
                    duration,
                });
            }
        }
        self.random.random_bool(PREWARM_SHARE).then(|| {
            let mut versions = versions.to_vec();
            for version in &mut versions {
                Arc::make_mut(&mut version.prompt).cache_hints.is_prewarm = true;
            }
            versions
        })
    }

    /// Returns whether `granted` is within what `prompt` asked for and its policy allows. The
    /// request ran during `times`.
    pub fn record_grant(
        &mut self,
        times: &Range<Timestamp>,
        PromptVersion {
            prompt,
            block_tokens,
            ..
        }: &PromptVersion,
        granted: GrantedLifetime,
    ) -> bool {
        let (requested, policy) = (
            prompt.cache_hints.lifetime.unwrap_or_default(),
            prompt.cache_policy,
        );
        let (block_count, duration) = (
            granted.tokens / block_tokens,
            Duration::from_secs(granted.seconds.into()),
        );
        if block_count == 0 {
            return true;
        }
        if let Some(&key) = prompt.chain.get(block_count as usize - 1) {
            self.grants
                .insert(key, times.end + REPORT_DELAY..times.start + duration);
        }
        !policy.is_memory_only
            && policy
                .max_cached_tokens
                .is_none_or(|limit| granted.tokens <= limit)
            && block_count <= requested.block_count
            && duration <= requested.duration
    }

    /// Returns the tokens of `prompt` that had a lifetime throughout `times`.
    pub fn count_promised_tokens(
        &self,
        times: &Range<Timestamp>,
        PromptVersion {
            prompt,
            block_tokens,
            ..
        }: &PromptVersion,
    ) -> u32 {
        let is_promised = |key| {
            (self.grants.get(key))
                .is_some_and(|grant| grant.start <= times.start && times.end <= grant.end)
        };
        (prompt.chain.iter().rposition(is_promised))
            .filter(|_| prompt.cache_policy == CachePolicy::default())
            .map_or(0, |index| (index as u32 + 1) * block_tokens)
    }
}
