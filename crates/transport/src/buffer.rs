//! Reusable memory for blocks.
//!
//! A fresh page costs a fault and zeroing, which together exceed the cost of receiving into it.
//! Large buffers therefore are slots of huge-page slabs that return to the pool when dropped.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};

use bytes::{Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::region::{Arena, HUGE_PAGE_BYTES, Region, discard_pages, get_bytes};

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
    arena: Arena,
    faulted_bytes: u64,
}

struct MappedSlab {
    region: Region,
    slot_bytes: usize,
    free_addresses: Vec<usize>,
    /// Slots in use whose pages must not be written again.
    retired_addresses: BTreeSet<usize>,
}

/// Private, writable bytes with unspecified contents. From 64 KiB, they are page-aligned.
pub struct Buffer(Storage);

enum Storage {
    Heap(BytesMut),
    Slot(Slot),
}

/// Has exclusive access to the bytes at `addresses`, like a `Box<[u8]>`.
struct Slot {
    pool: BufferPool,
    slab_index: usize,
    addresses: Range<usize>,
}

/// A thread that gives retired slots new pages, so that their next owners take no fault.
static PAGE_REPLACER: LazyLock<mpsc::Sender<Buffer>> = LazyLock::new(|| {
    let (sender, retired_buffers) = mpsc::channel::<Buffer>();
    std::thread::spawn(move || {
        for mut buffer in retired_buffers {
            match discard_pages(buffer.as_mut()) {
                Ok(()) => touch_pages(buffer.as_mut(), get_page_bytes()),
                // The slot stays out of use.
                Err(_) => std::mem::forget(buffer),
            }
        }
    });
    sender
});

impl BufferPool {
    /// Returns a pool that keeps unused memory for as long as its total is within `retained_bytes`.
    pub fn new(retained_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState {
            arena: Arena::new(retained_bytes),
            ..Default::default()
        })))
    }

    /// Returns the bytes that the pool holds, in use or not.
    pub fn get_mapped_bytes(&self) -> usize {
        self.0.lock().arena.committed_bytes
    }

    /// Returns the total size of the slabs for which no resident memory was free.
    pub fn get_faulted_bytes(&self) -> u64 {
        self.0.lock().faulted_bytes
    }

    /// Adds at least `byte_count` bytes of resident memory, for buffers of any size.
    pub fn prefault_memory(&self, byte_count: usize) {
        let length = byte_count.next_multiple_of(HUGE_PAGE_BYTES);
        let region = self.0.lock().arena.take_vacant_region(length);
        // SAFETY: the region is mapped, and nothing else refers to it until it is returned.
        touch_pages(unsafe { &mut *get_bytes(&region) }, get_page_bytes());
        self.0.lock().arena.return_resident_region(region);
    }

    pub fn allocate(&self, length: usize) -> Buffer {
        if length < MIN_SLOT_BYTES {
            return Buffer(Storage::Heap(BytesMut::zeroed(length)));
        }
        let granularity = ((1 << length.ilog2()) / WASTE_DIVISOR).max(get_page_bytes());
        let slot_bytes = length.next_multiple_of(granularity);
        let mut state = self.0.lock();
        let (slab_index, address) = state.take_slot(slot_bytes);
        Self::release_excess(state);
        Buffer(Storage::Slot(Slot {
            pool: self.clone(),
            slab_index,
            addresses: address..address + length,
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
        let address = bytes.as_ptr().addr();
        for (_, slab) in &mut self.0.lock().slabs {
            if slab.region.contains(&address) {
                let offset = (address - slab.region.start) % slab.slot_bytes;
                slab.retired_addresses.insert(address - offset);
                return;
            }
        }
    }

    fn release_excess(mut state: MutexGuard<'_, PoolState>) {
        while let Some(region) = state.arena.take_excess_region() {
            // SAFETY: the region is mapped, and nothing else refers to it until it is returned.
            let bytes = unsafe { &mut *get_bytes(&region) };
            // Pages that stay resident are merely reused later.
            let _ = MutexGuard::unlocked(&mut state, || discard_pages(bytes));
            state.arena.return_vacant_region(region);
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
    /// Returns a slab's index and the address of a slot in it.
    fn take_slot(&mut self, slot_bytes: usize) -> (usize, usize) {
        let available = self.available.entry(slot_bytes).or_default();
        let slab_index = available.first().copied().unwrap_or_else(|| {
            let length = select_slab_length(slot_bytes);
            let region = self.arena.take_resident_region(length).unwrap_or_else(|| {
                self.faulted_bytes += length as u64;
                self.arena.take_vacant_region(length)
            });
            let slab_index = self.slabs.insert(MappedSlab::new(region, slot_bytes));
            available.insert(slab_index);
            slab_index
        });
        let free_addresses = &mut self.slabs[slab_index].free_addresses;
        let address = (free_addresses.pop()).expect("an available slab has a free slot");
        if free_addresses.is_empty() {
            available.remove(&slab_index);
        }
        (slab_index, address)
    }
}

fn select_slab_length(slot_bytes: usize) -> usize {
    (1..)
        .map(|slot_count| (slot_count * slot_bytes).next_multiple_of(HUGE_PAGE_BYTES))
        .find(|length| length % slot_bytes <= length / WASTE_DIVISOR)
        .expect("the waste is below one slot, so a long enough slab exists")
}

impl MappedSlab {
    fn new(region: Region, slot_bytes: usize) -> Self {
        let indexes = (0..region.len() / slot_bytes).rev();
        Self {
            free_addresses: (indexes.map(|index| region.start + index * slot_bytes)).collect(),
            region,
            slot_bytes,
            retired_addresses: BTreeSet::new(),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let address = self.addresses.start;
        let mut guard = self.pool.0.lock();
        let state = &mut *guard;
        let slab = &mut state.slabs[self.slab_index];
        if slab.retired_addresses.remove(&address) {
            let whole_slot = Slot {
                pool: self.pool.clone(),
                slab_index: self.slab_index,
                addresses: address..address + slab.slot_bytes,
            };
            drop(guard);
            (PAGE_REPLACER.send(Buffer(Storage::Slot(whole_slot)))).expect("the thread never ends");
            return;
        }
        slab.free_addresses.push(address);
        let available = state.available.entry(slab.slot_bytes).or_default();
        if slab.free_addresses.len() < slab.region.len() / slab.slot_bytes {
            available.insert(self.slab_index);
        } else {
            available.remove(&self.slab_index);
            let region = state.slabs.remove(self.slab_index).region;
            state.arena.return_resident_region(region);
            BufferPool::release_excess(guard);
        }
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
            Storage::Slot(slot) => unsafe { &*get_bytes(&slot.addresses) },
        }
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Storage::Heap(bytes) => bytes,
            // SAFETY: as in `as_ref`, and `self` is borrowed exclusively.
            Storage::Slot(slot) => unsafe { &mut *get_bytes(&slot.addresses) },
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
    fn prefaulted_memory_serves_every_size_in_turn() {
        const POOL_BYTES: usize = 24 << 20;
        let pool = BufferPool::new(POOL_BYTES);
        (0..3).for_each(|_| pool.prefault_memory(POOL_BYTES / 3));
        let fill_pool = |length| -> Vec<_> {
            let buffers = (0..POOL_BYTES / length).map(|_| pool.allocate(length));
            buffers.collect()
        };
        for length in [64 << 10, 12 << 20, 1 << 20, POOL_BYTES] {
            fill_pool(length);
        }
        assert_eq!(pool.get_faulted_bytes(), 0);
        drop((fill_pool(1 << 20), pool.allocate(4 << 20)));
        assert_eq!(pool.get_faulted_bytes(), 4 << 20);
        assert_eq!(pool.get_mapped_bytes(), POOL_BYTES);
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
