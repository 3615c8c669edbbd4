//! Containers that grow in small steps, so that no insertion pauses the scheduler.

use std::ops::{Index, IndexMut};

use hashbrown::HashTable;

/// At 12 million entries, a shard rehashes 12,000 of them.
const SHARD_BITS: u32 = 10;
const CHUNK_BITS: u32 = 10;

/// Folds a 128-bit product, so that each input bit affects both ends of the result.
#[inline]
pub(super) fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// A hash table whose entries store 32 bits of their key's hash, which is enough to rehash a
/// shard without reading the keys. Callers confirm a match with `is_match`.
pub(super) struct ShardedTable<T> {
    shards: Box<[HashTable<(u32, T)>]>,
}

impl<T> Default for ShardedTable<T> {
    fn default() -> Self {
        Self {
            shards: (0..1 << SHARD_BITS).map(|_| HashTable::new()).collect(),
        }
    }
}

/// Returns the shard index and the stored hash of `key`.
#[inline]
fn split_hash(key: u64) -> (usize, u32) {
    let hash = mix_bits(key);
    ((hash >> (64 - SHARD_BITS)) as usize, hash as u32)
}

/// hashbrown takes its bucket from the low bits and its control byte from the high bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<T> ShardedTable<T> {
    #[inline]
    pub fn find(&self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        let (shard, hash) = split_hash(key);
        self.shards[shard]
            .find(widen_hash(hash), |entry| {
                entry.0 == hash && is_match(&entry.1)
            })
            .map(|entry| &entry.1)
    }

    #[inline]
    pub fn find_mut(&mut self, key: u64, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
        let (shard, hash) = split_hash(key);
        self.shards[shard]
            .find_mut(widen_hash(hash), |entry| {
                entry.0 == hash && is_match(&entry.1)
            })
            .map(|entry| &mut entry.1)
    }

    /// `key` must be absent.
    pub fn insert(&mut self, key: u64, value: T) {
        let (shard, hash) = split_hash(key);
        self.shards[shard]
            .insert_unique(widen_hash(hash), (hash, value), |entry| widen_hash(entry.0));
    }

    pub fn remove(&mut self, key: u64, is_match: impl Fn(&T) -> bool) {
        let (shard, hash) = split_hash(key);
        let found = self.shards[shard].find_entry(widen_hash(hash), |entry| {
            entry.0 == hash && is_match(&entry.1)
        });
        if let Ok(entry) = found {
            entry.remove();
        }
    }

    pub fn count_entries(&self) -> usize {
        self.shards.iter().map(HashTable::len).sum()
    }
}

/// A slab in fixed-size chunks: growing it moves no element. A vacant slot holds `T::default()`.
#[derive(Default)]
pub(super) struct ChunkedSlab<T> {
    chunks: Vec<Box<[T; 1 << CHUNK_BITS]>>,
    slot_count: u32,
    vacant_slots: Vec<u32>,
}

impl<T: Default> ChunkedSlab<T> {
    pub fn insert(&mut self, value: T) -> u32 {
        let slot = self.vacant_slots.pop().unwrap_or_else(|| {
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
        self.vacant_slots.push(slot);
        std::mem::take(&mut self[slot])
    }

    /// Counts occupied and vacant slots.
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    pub fn get_occupied_count(&self) -> usize {
        self.slot_count as usize - self.vacant_slots.len()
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
