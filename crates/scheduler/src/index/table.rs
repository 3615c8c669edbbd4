//! Containers that grow in small steps, so that no insertion pauses the scheduler.

use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch_line;

/// At 12 million entries, a shard rehashes 12,000 of them.
const SHARD_BITS: u32 = 10;
const CHUNK_BITS: u32 = 10;
/// Most probes end within this distance of their first slot.
const PROBED_BYTES: usize = 48;

/// Folds a 128-bit product, so that each input bit affects both ends of the result.
#[inline]
pub(super) fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// 32 bits of the key's hash, which are enough to rehash without the key. Zero marks a vacancy.
#[derive(Clone, Copy, Default)]
struct Slot<T> {
    hash: u32,
    value: T,
}

/// Linear probing, at most 70% full.
#[derive(Default)]
struct Shard<T> {
    slots: Box<[Slot<T>]>,
    entry_count: usize,
}

impl<T: Copy + Default> Shard<T> {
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
    }

    fn grow(&mut self) {
        let slots = vec![Slot::default(); self.slots.len() * 3 / 2 + 4].into();
        for slot in std::mem::replace(&mut self.slots, slots) {
            if slot.hash != 0 {
                self.insert_slot(slot);
            }
        }
    }

    /// Moves later entries of the cluster back, so that no tombstone is needed.
    fn remove_at(&mut self, mut vacancy: usize) {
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
                self.slots[vacancy] = self.slots[position];
                vacancy = position;
            }
            position = self.get_next_position(position);
        }
        self.slots[vacancy] = Slot::default();
        self.entry_count -= 1;
    }
}

/// A hash table that stores no keys: callers confirm a match with `is_match`.
///
/// Unlike a `HashMap`, a probe reads one cache line whose address is known in advance, so callers
/// can overlap the misses of many probes (journal/block-index.md).
pub(super) struct ShardedTable<T> {
    shards: Box<[Shard<T>]>,
}

impl<T: Default> Default for ShardedTable<T> {
    fn default() -> Self {
        Self {
            shards: (0..1 << SHARD_BITS).map(|_| Shard::default()).collect(),
        }
    }
}

/// Returns the shard index and the stored hash of `key`.
#[inline]
fn split_hash(key: u64) -> (usize, u32) {
    let hash = mix_bits(key);
    ((hash >> (64 - SHARD_BITS)) as usize, (hash as u32).max(1))
}

impl<T: Copy + Default> ShardedTable<T> {
    #[inline]
    pub fn prefetch(&self, key: u64) {
        let (shard, hash) = split_hash(key);
        let shard = &self.shards[shard];
        let home = shard
            .slots
            .as_ptr()
            .wrapping_add(shard.get_home_position(hash));
        prefetch_line(home);
        prefetch_line(home.wrapping_byte_add(PROBED_BYTES));
    }

    #[inline]
    pub fn find(&self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let (shard, hash) = split_hash(key);
        let shard = &self.shards[shard];
        Some(shard.slots[shard.find_position(hash, is_match)?].value)
    }

    #[inline]
    pub fn find_mut(&mut self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
        let (shard, hash) = split_hash(key);
        let shard = &mut self.shards[shard];
        Some(&mut shard.slots[shard.find_position(hash, is_match)?].value)
    }

    /// `key` must be absent.
    pub fn insert(&mut self, key: u64, value: T) {
        let (shard, hash) = split_hash(key);
        let shard = &mut self.shards[shard];
        shard.entry_count += 1;
        if shard.entry_count * 10 > shard.slots.len() * 7 {
            shard.grow();
        }
        shard.insert_slot(Slot { hash, value });
    }

    pub fn remove(&mut self, key: u64, is_match: impl Fn(&T) -> bool) {
        let (shard, hash) = split_hash(key);
        let shard = &mut self.shards[shard];
        if let Some(position) = shard.find_position(hash, is_match) {
            shard.remove_at(position);
        }
    }

    pub fn count_entries(&self) -> usize {
        self.shards.iter().map(|shard| shard.entry_count).sum()
    }
}

/// A slab in fixed-size chunks: growing it moves no element. A vacant slot holds `T::default()`.
#[derive(Default)]
pub(super) struct ChunkedSlab<T> {
    chunks: Vec<Box<[T; 1 << CHUNK_BITS]>>,
    slot_count: u32,
    occupied_count: usize,
    /// A stack in non-empty chunks: one `Vec` would copy megabytes after the loss of many workers.
    vacant_slots: Vec<Vec<u32>>,
}

impl<T: Default> ChunkedSlab<T> {
    pub fn insert(&mut self, value: T) -> u32 {
        self.occupied_count += 1;
        let vacant_slot = self.vacant_slots.last_mut().and_then(Vec::pop);
        self.vacant_slots.pop_if(|chunk| chunk.is_empty());
        let slot = vacant_slot.unwrap_or_else(|| {
            if self.slot_count as usize == self.chunks.len() << CHUNK_BITS {
                let chunk = Box::new(std::array::from_fn(|_| T::default()));
                self.chunks.push(chunk);
            }
            self.slot_count += 1;
            self.slot_count - 1
        });
        self[slot] = value;
        slot
    }

    pub fn remove(&mut self, slot: u32) -> T {
        self.occupied_count -= 1;
        match self.vacant_slots.last_mut() {
            Some(chunk) if chunk.len() < 1 << CHUNK_BITS => chunk.push(slot),
            _ => self.vacant_slots.push(vec![slot]),
        }
        std::mem::take(&mut self[slot])
    }

    /// Counts occupied and vacant slots.
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    pub fn get_occupied_count(&self) -> usize {
        self.occupied_count
    }
}

impl<T> Index<u32> for ChunkedSlab<T> {
    type Output = T;
    #[inline]
    fn index(&self, slot: u32) -> &T {
        &self.chunks[(slot >> CHUNK_BITS) as usize][slot as usize % (1 << CHUNK_BITS)]
    }
}

impl<T> IndexMut<u32> for ChunkedSlab<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        &mut self.chunks[(slot >> CHUNK_BITS) as usize][slot as usize % (1 << CHUNK_BITS)]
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
        let (mut table, mut expected) = (ShardedTable::<u64>::default(), BTreeSet::new());
        for _ in 0..600_000 {
            let value = random.random_range(0..60_000);
            // Three values share each key, as if their hashes had collided.
            let (key, is_match) = (value / 3, |other: &u64| *other == value);
            assert_eq!(table.find(key, is_match), expected.get(&value).copied());
            if expected.remove(&value) {
                table.remove(key, is_match);
            } else {
                expected.insert(value);
                table.insert(key, value);
            }
        }
        assert_eq!(table.count_entries(), expected.len());
    }
}
