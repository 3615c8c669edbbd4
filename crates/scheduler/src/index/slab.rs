//! A slab that grows in small steps, so that no insertion pauses the scheduler.

use std::ops::{Index, IndexMut};

/// The list of chunks stays in the cache, and a chunk of runs is a whole number of allocator slices.
const CHUNK_BITS: u32 = 14;
const VACANT_CHUNK_SLOTS: usize = 1024;

/// A slab in fixed-size chunks: growing it moves no element. A vacant slot holds `T::default()`.
#[derive(Default)]
pub(super) struct ChunkedSlab<T> {
    chunks: Vec<Vec<T>>,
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
                self.chunks.push(Vec::with_capacity(1 << CHUNK_BITS));
            }
            self.chunks[(self.slot_count >> CHUNK_BITS) as usize].push(T::default());
            self.slot_count += 1;
            self.slot_count - 1
        });
        self[slot] = value;
        slot
    }

    pub fn remove(&mut self, slot: u32) -> T {
        self.occupied_count -= 1;
        match self.vacant_slots.last_mut() {
            Some(chunk) if chunk.len() < VACANT_CHUNK_SLOTS => chunk.push(slot),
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
