//! Reusable memory for blocks.
//!
//! A fresh page costs a fault and zeroing, which together exceed the cost of receiving into it.
//! Large buffers therefore are slots of huge-page slabs that return to the pool when dropped.

use std::collections::BTreeSet;
use std::ptr::NonNull;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::region::{HUGE_PAGE_BYTES, Region, VacantRegions};

/// Smaller buffers come from the heap.
pub const MIN_SLOT_BYTES: usize = 64 << 10;
/// Slot sizes and slab sizes each waste at most one part in this many.
const WASTE_DIVISOR: usize = 32;

/// Clones share the pool.
#[derive(Clone, Default)]
pub struct BufferPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    slabs: Slab<MappedSlab>,
    /// By slot size, the slabs with a free slot. The lowest index is used first, so that the
    /// others drain.
    available: FxHashMap<usize, BTreeSet<usize>>,
    empty: BTreeSet<usize>,
    mapped_bytes: usize,
    retained_bytes: usize,
    /// Used without the pool's lock, because its system calls are slow.
    vacant_regions: Arc<VacantRegions>,
}

struct MappedSlab {
    memory: Region,
    slot_bytes: usize,
    free_offsets: Vec<usize>,
    /// Slots in use whose pages must not be written again.
    retired_offsets: BTreeSet<usize>,
}

/// Private, writable bytes with unspecified contents. From 64 KiB, they are page-aligned.
pub struct Buffer(Storage);

enum Storage {
    Heap(BytesMut),
    Slot(Slot),
}

struct Slot {
    pool: BufferPool,
    slab_index: usize,
    offset: usize,
    bytes: NonNull<[u8]>,
}

// SAFETY: a slot has exclusive access to its bytes, like a `Box<[u8]>`.
unsafe impl Send for Slot {}

impl BufferPool {
    /// Returns a pool that keeps unused memory for as long as its total is within `retained_bytes`.
    pub fn new(retained_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState {
            retained_bytes,
            ..Default::default()
        })))
    }

    /// Returns the bytes of all slabs, in use or not.
    pub fn get_mapped_bytes(&self) -> usize {
        self.0.lock().mapped_bytes
    }

    pub fn allocate(&self, length: usize) -> Buffer {
        if length < MIN_SLOT_BYTES {
            return Buffer(Storage::Heap(BytesMut::zeroed(length)));
        }
        let granularity = ((1 << length.ilog2()) / WASTE_DIVISOR).max(get_page_bytes());
        let slot_bytes = length.next_multiple_of(granularity);
        let mut state = self.0.lock();
        let (slab_index, offset) = loop {
            if let Some(slot) = state.take_slot(slot_bytes) {
                break slot;
            }
            let regions = state.vacant_regions.clone();
            let slab = MutexGuard::unlocked(&mut state, || MappedSlab::new(slot_bytes, &regions));
            state.add_slab(slab);
        };
        let start = state.slabs[slab_index]
            .memory
            .get_start()
            .wrapping_add(offset);
        let start = NonNull::new(start).expect("a mapping is not null");
        Self::release_excess(state);
        Buffer(Storage::Slot(Slot {
            pool: self.clone(),
            slab_index,
            offset,
            bytes: NonNull::slice_from_raw_parts(start, length),
        }))
    }

    /// Like [`Self::allocate`], with the page faults taken by the caller's thread.
    pub fn allocate_resident(&self, length: usize) -> Buffer {
        let mut buffer = self.allocate(length);
        touch_pages(buffer.as_mut(), get_page_bytes());
        buffer
    }

    /// Returns a buffer for each length. Small ones share allocations of at most 64 KiB.
    pub fn allocate_run(&self, lengths: &[u32]) -> Vec<Buffer> {
        let mut shared = BytesMut::new();
        let allocate_next = |index: usize| {
            let length = lengths[index] as usize;
            if length >= MIN_SLOT_BYTES {
                return self.allocate(length);
            }
            if shared.len() < length {
                let totals = lengths[index..].iter().scan(0, |total, &length| {
                    *total += length as usize;
                    Some(*total).filter(|&total| total <= MIN_SLOT_BYTES)
                });
                shared = BytesMut::zeroed(totals.last().unwrap_or(length));
            }
            Buffer(Storage::Heap(shared.split_to(length)))
        };
        (0..lengths.len()).map(allocate_next).collect()
    }

    /// Gives the pages of the buffer that contains `bytes` back to the kernel when it is dropped,
    /// instead of reusing them. After an aborted zero-copy send they may still be queued in the
    /// reader's socket, which must never see the bytes of their next owner.
    pub fn retire_pages(&self, bytes: &[u8]) {
        for (_, slab) in &mut self.0.lock().slabs {
            let offset = bytes
                .as_ptr()
                .addr()
                .wrapping_sub(slab.memory.get_start().addr());
            if offset < slab.memory.length {
                slab.retired_offsets
                    .insert(offset - offset % slab.slot_bytes);
                return;
            }
        }
    }

    fn release_excess(mut state: MutexGuard<'_, PoolState>) {
        let mut excess = Vec::new();
        while state.mapped_bytes > state.retained_bytes
            && let Some(slab_index) = state.empty.pop_last()
        {
            let slab = state.slabs.remove(slab_index);
            state
                .available
                .entry(slab.slot_bytes)
                .or_default()
                .remove(&slab_index);
            state.mapped_bytes -= slab.memory.length;
            excess.push(slab);
        }
        if !excess.is_empty() {
            let regions = state.vacant_regions.clone();
            drop(state);
            for slab in excess {
                // SAFETY: the slab is empty, so no slot refers to it.
                unsafe { regions.return_region(slab.memory) };
            }
        }
    }
}

/// Takes the huge page faults of `bytes` in user mode, before a system call writes to them.
///
/// A fault inside a system call holds the lock of the whole address space, for 10 ms or more in a
/// virtual machine, and so blocks every thread that maps memory (journal/first-touch.md). A fault
/// in user mode locks only its own mapping.
pub(crate) fn touch_huge_pages(bytes: &mut [u8]) {
    touch_pages(bytes, HUGE_PAGE_BYTES);
}

/// Overwrites one byte of each page.
fn touch_pages(bytes: &mut [u8], page_bytes: usize) {
    let last_index = bytes.len().checked_sub(1);
    for index in (0..bytes.len()).step_by(page_bytes).chain(last_index) {
        // SAFETY: the pointer comes from a mutable reference.
        unsafe { std::ptr::write_volatile(&mut bytes[index], 0) };
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

impl PoolState {
    fn add_slab(&mut self, slab: MappedSlab) {
        self.mapped_bytes += slab.memory.length;
        let available = self.available.entry(slab.slot_bytes).or_default();
        let slab_index = self.slabs.insert(slab);
        available.insert(slab_index);
        self.empty.insert(slab_index);
    }

    /// Returns a slab's index and an offset in it.
    fn take_slot(&mut self, slot_bytes: usize) -> Option<(usize, usize)> {
        let available = self.available.get_mut(&slot_bytes)?;
        let slab_index = *available.first()?;
        let free_offsets = &mut self.slabs[slab_index].free_offsets;
        let offset = free_offsets
            .pop()
            .expect("an available slab has a free slot");
        if free_offsets.is_empty() {
            available.remove(&slab_index);
        }
        self.empty.remove(&slab_index);
        Some((slab_index, offset))
    }
}

impl MappedSlab {
    fn new(slot_bytes: usize, regions: &VacantRegions) -> Self {
        let length = (1..)
            .map(|slot_count| (slot_count * slot_bytes).next_multiple_of(HUGE_PAGE_BYTES))
            .find(|length| length % slot_bytes <= length / WASTE_DIVISOR)
            .expect("the waste is below one slot, so a long enough slab exists");
        Self {
            memory: regions.take_region(length),
            retired_offsets: BTreeSet::new(),
            slot_bytes,
            free_offsets: (0..length / slot_bytes)
                .rev()
                .map(|index| index * slot_bytes)
                .collect(),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        let slab = &mut state.slabs[self.slab_index];
        if slab.retired_offsets.remove(&self.offset) {
            // SAFETY: the range is this slot, to which no reference remains.
            let result = unsafe {
                slab.memory
                    .discard_pages(self.offset..self.offset + slab.slot_bytes)
            };
            if result.is_err() {
                // The slot stays out of use.
                return;
            }
        }
        slab.free_offsets.push(self.offset);
        let slot_bytes = slab.slot_bytes;
        if slab.free_offsets.len() == slab.memory.length / slot_bytes {
            state.empty.insert(self.slab_index);
        }
        state
            .available
            .entry(slot_bytes)
            .or_default()
            .insert(self.slab_index);
        BufferPool::release_excess(state);
    }
}

impl Buffer {
    pub fn freeze(self) -> Bytes {
        match self.0 {
            Storage::Heap(bytes) => bytes.freeze(),
            Storage::Slot(_) => Bytes::from_owner(self),
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        match &self.0 {
            Storage::Heap(bytes) => bytes,
            // SAFETY: the slab stays mapped while a slot is out, its pages are initialized, and
            // no other slot overlaps this one.
            Storage::Slot(slot) => unsafe { slot.bytes.as_ref() },
        }
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Storage::Heap(bytes) => bytes,
            // SAFETY: as in `as_ref`, and `self` is borrowed exclusively.
            Storage::Slot(slot) => unsafe { slot.bytes.as_mut() },
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn reuses_memory_within_the_limit_and_releases_the_rest() {
        let block_bytes = 512 * 35_840;
        let slab_bytes = 18 << 20;
        let pool = BufferPool::new(2 * slab_bytes);
        let buffers: Vec<_> = (0..4).map(|_| pool.allocate(block_bytes)).collect();
        assert_eq!(pool.get_mapped_bytes(), 4 * slab_bytes);
        drop(buffers);
        assert_eq!(pool.get_mapped_bytes(), 2 * slab_bytes);
        let _reused = [pool.allocate(block_bytes), pool.allocate(block_bytes)];
        assert_eq!(pool.get_mapped_bytes(), 2 * slab_bytes);
    }

    #[test]
    fn a_new_size_displaces_unused_slabs() {
        let pool = BufferPool::new(4 << 20);
        drop(pool.allocate(4 << 20));
        let _buffer = pool.allocate(1 << 20);
        assert_eq!(pool.get_mapped_bytes(), 2 << 20);
    }

    #[test]
    fn live_buffers_never_overlap() {
        let mut random = StdRng::seed_from_u64(1);
        let pool = BufferPool::new(0);
        let mut live: Vec<(u8, Bytes)> = Vec::new();
        for value in (0..=255).cycle().take(600) {
            let lengths =
                [(); 3].map(|()| [0, 9, 40_000, 65_536, 300_001][random.random_range(0..5)]);
            for (mut buffer, length) in pool.allocate_run(&lengths).into_iter().zip(lengths) {
                assert_eq!(buffer.as_ref().len(), length as usize);
                buffer.as_mut().fill(value);
                live.push((value, buffer.freeze()));
            }
            while live.len() > 60 {
                let (expected, bytes) = live.swap_remove(random.random_range(0..live.len()));
                assert!(bytes.iter().all(|&byte| byte == expected));
            }
        }
        drop(live);
        assert_eq!(pool.get_mapped_bytes(), 0);
    }
}
