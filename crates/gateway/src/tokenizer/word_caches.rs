//! The word caches that outlast a request. Like a cached segment, each serves one namespace and scope,
//! and ends with a deletion that covers it. See `journal/word-cache.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfleet_protocol::{CacheScope, Namespace};
use parking_lot::Mutex;

use super::deletion_history::DeletionHistory;
use super::pipeline::WordCache;

/// There is one word cache for this much of `gateway.tokenizer_cache_size`.
const CACHE_BYTES_PER_WORD_CACHE: u64 = 8 << 20;
const MAX_WORD_CACHE_COUNT: u64 = 16;

/// What decides whether a word cache may be kept.
#[derive(Clone, Copy)]
pub(super) struct WordCacheLabel {
    owner: (Namespace, CacheScope),
    /// The least [`DeletionHistory::get_batch_count`] at the arrival of a request that has used it.
    deletion_batch_count: u64,
    /// The calls of [`WordCaches::clear`] before its creation.
    generation: u64,
}

#[derive(Default)]
struct IdleCaches {
    /// The least recently used is first.
    entries: VecDeque<(WordCacheLabel, WordCache)>,
    generation: u64,
}

pub(super) struct WordCaches {
    idle: Mutex<IdleCaches>,
    max_count: usize,
    deletions: Arc<DeletionHistory>,
}

impl WordCaches {
    pub fn new(cache_bytes: u64, deletions: Arc<DeletionHistory>) -> Self {
        Self {
            idle: Mutex::default(),
            max_count: (cache_bytes / CACHE_BYTES_PER_WORD_CACHE).min(MAX_WORD_CACHE_COUNT)
                as usize,
            deletions,
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.max_count > 0
    }

    /// Returns an idle cache of `owner` if there is one, and the label for it or for a new one.
    /// `deletion_batch_count` is that of the request.
    pub fn take_cache(
        &self,
        owner: (Namespace, CacheScope),
        deletion_batch_count: u64,
    ) -> (WordCacheLabel, Option<WordCache>) {
        let mut idle = self.idle.lock();
        let mut label = WordCacheLabel {
            owner,
            deletion_batch_count,
            generation: idle.generation,
        };
        let entry = (idle.entries.iter())
            .rposition(|(label, _)| label.owner == owner && !self.is_deleted(label))
            .and_then(|index| idle.entries.remove(index));
        let cache = entry.map(|(old_label, cache)| {
            label.deletion_batch_count = deletion_batch_count.min(old_label.deletion_batch_count);
            cache
        });
        (label, cache)
    }

    pub fn return_cache(&self, label: WordCacheLabel, cache: WordCache) {
        let mut idle = self.idle.lock();
        // A deletion is recorded before `remove_deleted` takes the lock, so one of the two sees it.
        if label.generation == idle.generation && !self.is_deleted(&label) {
            idle.entries.push_back((label, cache));
            if idle.entries.len() > self.max_count {
                idle.entries.pop_front();
            }
        }
    }

    /// Call it after each deletion is recorded.
    pub fn remove_deleted(&self) {
        (self.idle.lock().entries).retain(|(label, _)| !self.is_deleted(label));
    }

    /// Ends every cache, also those in use. A cache does not know the age of its words.
    pub fn clear(&self) {
        let mut idle = self.idle.lock();
        idle.entries.clear();
        idle.generation += 1;
    }

    fn is_deleted(&self, label: &WordCacheLabel) -> bool {
        (self.deletions).is_deleted_after(label.deletion_batch_count, label.owner.1)
    }

    #[cfg(test)]
    pub fn count_idle_caches(&self) -> usize {
        self.idle.lock().entries.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMESPACE: Namespace = Namespace([1; 32]);

    fn create_cache() -> WordCache {
        let model = r#"{"type": "BPE", "vocab": {"a": 0}, "merges": []}"#;
        let definition = format!(r#"{{"version": "1.0", "added_tokens": [], "model": {model}}}"#);
        WordCache::new(&tokenizers::from_str(&definition).unwrap(), false)
    }

    /// Returns caches with an idle one for `scope`.
    fn create_caches(scope: CacheScope) -> WordCaches {
        let caches = WordCaches::new(2 * CACHE_BYTES_PER_WORD_CACHE, Arc::default());
        caches.return_cache(caches.take_cache((NAMESPACE, scope), 1).0, create_cache());
        caches
    }

    #[test]
    fn a_cache_serves_only_its_owner_and_the_oldest_is_evicted() {
        let scope = CacheScope::new("a", Some("x"));
        let caches = create_caches(scope);
        let other_owners = [
            (Namespace([2; 32]), scope),
            (NAMESPACE, CacheScope::new("b", Some("x"))),
            (NAMESPACE, CacheScope::new("a", None)),
        ];
        for owner in other_owners {
            let (label, cache) = caches.take_cache(owner, 1);
            assert!(cache.is_none());
            caches.return_cache(label, create_cache());
        }
        let has_cache = |owner| caches.take_cache(owner, 1).1.is_some();
        assert_eq!(other_owners.map(has_cache), [false, true, true]);
    }

    #[test]
    fn a_deletion_ends_idle_caches_and_those_in_use() {
        let scope = CacheScope::new("a", Some("x"));
        for (deleted, is_kept) in [
            (scope, false),
            (CacheScope::new("a", None), false),
            (CacheScope::new("a", Some("y")), true),
        ] {
            let caches = create_caches(scope);
            let (label, cache) = caches.take_cache((NAMESPACE, scope), 1);
            caches.return_cache(label, create_cache());
            caches.deletions.record_scopes(&[deleted]);
            caches.remove_deleted();
            caches.return_cache(label, cache.unwrap());
            assert_eq!(caches.count_idle_caches(), 2 * usize::from(is_kept));
        }
    }

    #[test]
    fn a_cache_is_unusable_from_the_record_of_its_deletion_on() {
        let scope = CacheScope::new("a", None);
        let caches = create_caches(scope);
        caches.deletions.record_scopes(&[scope]);
        assert!(caches.take_cache((NAMESPACE, scope), 2).1.is_none());
    }

    #[test]
    fn a_request_from_before_a_deletion_leaves_no_words_in_a_later_cache() {
        let owner = (NAMESPACE, CacheScope::new("a", None));
        let caches = create_caches(CacheScope::new("b", None));
        caches.deletions.record_scopes(&[owner.1]);
        caches.return_cache(caches.take_cache(owner, 2).0, create_cache());
        let (label, cache) = caches.take_cache(owner, 1);
        caches.return_cache(label, cache.unwrap());
        assert!(caches.take_cache(owner, 2).1.is_none());
    }

    #[test]
    fn clearing_ends_a_cache_in_use() {
        let scope = CacheScope::new("a", None);
        let caches = create_caches(scope);
        let (label, cache) = caches.take_cache((NAMESPACE, scope), 1);
        caches.clear();
        caches.return_cache(label, cache.unwrap());
        assert_eq!(caches.count_idle_caches(), 0);
    }
}
