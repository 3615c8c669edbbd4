//! A map that forgets old entries without timers.

use std::hash::Hash;
use std::time::Duration;

use kvfleet_protocol::Timestamp;
use rustc_hash::FxHashMap;

/// Two generations. An entry lasts at least `lifetime`, and the map never holds more than the
/// insertions of two such periods.
pub(super) struct ExpiringMap<K, V> {
    current: FxHashMap<K, V>,
    previous: FxHashMap<K, V>,
    lifetime: Duration,
    rotates_at: Timestamp,
}

impl<K: Hash + Eq, V> ExpiringMap<K, V> {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            current: FxHashMap::default(),
            previous: FxHashMap::default(),
            lifetime,
            rotates_at: Timestamp::ZERO,
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn insert(&mut self, now: Timestamp, key: K, value: V) {
        if now >= self.rotates_at {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.rotates_at = now + self.lifetime;
        }
        self.current.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let previous = self.previous.remove(key);
        self.current.remove(key).or(previous)
    }
}
