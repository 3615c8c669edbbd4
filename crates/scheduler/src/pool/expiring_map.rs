//! A map that forgets old entries without timers.

use std::collections::hash_map::IntoIter;
use std::hash::Hash;
use std::time::Duration;

use kvfleet_protocol::Timestamp;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Two generations. An entry lasts at least `lifetime`, and the map never holds more than the
/// insertions of three such periods.
pub(super) struct ExpiringMap<K, V> {
    current: FxHashMap<K, V>,
    previous: FxHashMap<K, V>,
    /// Freed a few at a time, so that no call stalls a decision.
    expired: IntoIter<K, V>,
    lifetime: Duration,
    rotates_at: Timestamp,
}

impl<K: Hash + Eq, V> ExpiringMap<K, V> {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            current: FxHashMap::default(),
            previous: FxHashMap::default(),
            expired: FxHashMap::default().into_iter(),
            lifetime,
            rotates_at: Timestamp::ZERO,
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn insert(&mut self, now: Timestamp, key: K, value: V) {
        if now >= self.rotates_at {
            let capacity = self.current.len() + self.current.len() / 4;
            let next = FxHashMap::with_capacity_and_hasher(capacity, FxBuildHasher);
            let current = std::mem::replace(&mut self.current, next);
            self.expired = std::mem::replace(&mut self.previous, current).into_iter();
            self.rotates_at = now + self.lifetime;
        }
        self.expired.nth(3);
        self.current.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let previous = self.previous.remove(key);
        self.current.remove(key).or(previous)
    }
}
