//! Hash tables whose probes can be prefetched.
//!
//! Unlike in a `HashMap`, a probe starts at an address that follows from the key alone, so callers
//! can overlap the cache misses of many probes (journal/block-index.md). The tables store 32 bits
//! of each key's hash and no keys: callers confirm a match with `is_match`.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

use crate::prefetch::prefetch_line;

/// Folds a 128-bit product, so that each input bit affects both ends of the result.
#[inline]
pub(crate) fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// Reduces an identifier to a table's key.
#[inline]
pub(crate) fn hash_identifier(identifier: impl Hash) -> u64 {
    FxBuildHasher.hash_one(identifier)
}

/// The hash is enough to rehash without the key. Zero marks a vacancy.
#[derive(Debug, Default)]
struct Slot<T> {
    hash: u32,
    value: T,
}

/// Linear probing.
#[derive(Debug, Default)]
struct Shard<T> {
    slots: Box<[Slot<T>]>,
    entry_count: usize,
}

impl<T: Default> Shard<T> {
    /// Large slots need shorter probes to stay within the prefetched cache lines.
    const MAX_LOAD_PERCENT: usize = if size_of::<Slot<T>>() > 16 { 50 } else { 70 };

    #[inline]
    fn get_home_position(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_position(&self, position: usize) -> usize {
        if position + 1 == self.slots.len() {
            0
        } else {
            position + 1
        }
    }

    #[inline]
    fn find_position(&self, hash: u32, is_match: impl Fn(&T) -> bool) -> Option<usize> {
        let mut position = self.get_home_position(hash);
        loop {
            let slot = self.slots.get(position).filter(|slot| slot.hash != 0)?;
            if slot.hash == hash && is_match(&slot.value) {
                return Some(position);
            }
            position = self.get_next_position(position);
        }
    }

    fn insert_slot(&mut self, slot: Slot<T>) {
        let mut position = self.get_home_position(slot.hash);
        while self.slots[position].hash != 0 {
            position = self.get_next_position(position);
        }
        self.slots[position] = slot;
        self.entry_count += 1;
    }

    /// Keeps the entries that are not expired, in slots for half as many again and `spare_count` more.
    #[cold]
    fn rebuild(&mut self, spare_count: usize, is_expired: impl Fn(&T) -> bool) {
        let is_kept = |slot: &Slot<T>| slot.hash != 0 && !is_expired(&slot.value);
        let kept_count = self.slots.iter().filter(|slot| is_kept(slot)).count();
        let slot_count = kept_count * 150 / Self::MAX_LOAD_PERCENT + spare_count;
        // The compiler would otherwise allocate zeroed pages. A probe reads such a page before it
        // writes it, which costs two page faults and a TLB flush on every core of the process.
        let mut slots = std::hint::black_box(Vec::with_capacity(slot_count));
        slots.resize_with(slot_count, Slot::default);
        self.entry_count = 0;
        for slot in std::mem::replace(&mut self.slots, slots.into()) {
            if is_kept(&slot) {
                self.insert_slot(slot);
            }
        }
    }

    /// Moves later entries of the cluster back, so that no tombstone is needed.
    fn remove_at(&mut self, mut vacancy: usize) -> T {
        let slot_count = self.slots.len();
        let get_distance = |from, to| {
            if to >= from {
                to - from
            } else {
                to + slot_count - from
            }
        };
        let mut position = self.get_next_position(vacancy);
        while self.slots[position].hash != 0 {
            let home = self.get_home_position(self.slots[position].hash);
            if get_distance(home, position) >= get_distance(vacancy, position) {
                self.slots.swap(vacancy, position);
                vacancy = position;
            }
            position = self.get_next_position(position);
        }
        self.entry_count -= 1;
        std::mem::take(&mut self.slots[vacancy]).value
    }
}

/// A table of `2^SHARD_BITS` shards. They grow one at a time, so that no insertion pauses the
/// scheduler.
#[derive(Debug)]
pub(crate) struct ShardedTable<T, const SHARD_BITS: u32> {
    shards: Box<[Shard<T>]>,
}

impl<T: Default, const SHARD_BITS: u32> Default for ShardedTable<T, SHARD_BITS> {
    fn default() -> Self {
        Self {
            shards: (0..1 << SHARD_BITS).map(|_| Shard::default()).collect(),
        }
    }
}

impl<T: Default, const SHARD_BITS: u32> ShardedTable<T, SHARD_BITS> {
    /// Returns the shard index and the stored hash of `key`.
    #[inline]
    fn split_hash(key: u64) -> (usize, u32) {
        let hash = mix_bits(key);
        ((hash >> (64 - SHARD_BITS)) as usize, (hash as u32).max(1))
    }

    /// Loads the first few slots, in which most probes end.
    #[inline]
    pub fn prefetch(&self, key: u64) {
        let (shard, hash) = Self::split_hash(key);
        let shard = &self.shards[shard];
        let position = shard.get_home_position(hash);
        let home = shard.slots.as_ptr().wrapping_add(position);
        let last_offset = (3 * size_of::<Slot<T>>()).max(64) - 1;
        for offset in (0..last_offset).step_by(64).chain([last_offset]) {
            prefetch_line(home.wrapping_byte_add(offset));
        }
    }

    #[inline]
    pub fn find(&self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        let (shard, hash) = Self::split_hash(key);
        let shard = &self.shards[shard];
        Some(&shard.slots[shard.find_position(hash, is_match)?].value)
    }

    #[inline]
    pub fn find_mut(&mut self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
        let (shard, hash) = Self::split_hash(key);
        let shard = &mut self.shards[shard];
        Some(&mut shard.slots[shard.find_position(hash, is_match)?].value)
    }

    /// `key` must be absent.
    pub fn insert(&mut self, key: u64, value: T) {
        self.insert_expiring(key, value, |_| false);
    }

    /// Like `insert`, but a full shard drops its expired entries. The table's size then follows
    /// the number of live entries without timers.
    pub fn insert_expiring(&mut self, key: u64, value: T, is_expired: impl Fn(&T) -> bool) {
        let (shard, hash) = Self::split_hash(key);
        // Shards fill evenly, so with equal sizes all would grow within the same second.
        let spare_count = 4 + shard % 16;
        let shard = &mut self.shards[shard];
        if (shard.entry_count + 1) * 100 > shard.slots.len() * Shard::<T>::MAX_LOAD_PERCENT {
            shard.rebuild(spare_count, is_expired);
        }
        shard.insert_slot(Slot { hash, value });
    }

    pub fn remove(&mut self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let (shard, hash) = Self::split_hash(key);
        let shard = &mut self.shards[shard];
        Some(shard.remove_at(shard.find_position(hash, is_match)?))
    }

    pub fn count_entries(&self) -> usize {
        self.shards.iter().map(|shard| shard.entry_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_table_matches_a_set_through_growth_and_removals() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut table, mut expected) = (ShardedTable::<u64, 10>::default(), BTreeSet::new());
        for _ in 0..600_000 {
            let value = random.random_range(0..60_000);
            // Three values share each key, as if their hashes had collided.
            let (key, is_match) = (value / 3, |other: &u64| *other == value);
            assert_eq!(table.find(key, is_match), expected.get(&value));
            if expected.remove(&value) {
                assert_eq!(table.remove(key, is_match), Some(value));
            } else {
                expected.insert(value);
                table.insert(key, value);
            }
        }
        assert_eq!(table.count_entries(), expected.len());
    }

    #[test]
    fn expired_entries_are_dropped_and_live_ones_are_kept() {
        let mut table = ShardedTable::<u64, 4>::default();
        for time in 0..100_000 {
            table.insert_expiring(time, time, |&other| other + 1000 < time);
        }
        assert!((99_000..100_000).all(|time| table.find(time, |_| true) == Some(&time)));
        assert!(table.count_entries() < 2000);
    }
}
