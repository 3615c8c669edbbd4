//! Reusable memory for blocks.
//!
//! A fresh page costs a fault and zeroing, which together exceed the cost of receiving into it.
//! Large buffers therefore are slots of huge-page slabs that return to the pool when dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};

use bytes::{Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use crate::region::{
    Arena, HUGE_PAGE_BYTES, Region, discard_pages, get_bytes, get_page_bytes, intersect_ranges,
};
use crate::trimmed_slots::TrimmedSlots;

/// Smaller buffers come from the heap, except those of a run in a storage pool.
pub const MIN_SLOT_BYTES: usize = 64 << 10;
/// Slot sizes and slab sizes each waste at most one part in this many.
const WASTE_DIVISOR: usize = 32;
const SMALL_SLOT_GRANULARITY: usize = 32;
/// The slabs that one call of `repeat_trimming` visits. `khugepaged` visits one a second by default.
const RETRIMMED_SLAB_COUNT: usize = 64;

/// Clones share the pool.
#[derive(Clone, Default)]
pub struct BufferPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    slabs: Slab<MappedSlab>,
    /// By slot size, the slabs with a free slot. The lowest index is used first, so that the
    /// others drain.
    available: FxHashMap<usize, BTreeSet<usize>>,
    /// The slabs with a free slot that is not trimmed.
    trimmable: BTreeSet<usize>,
    slab_by_start: BTreeMap<usize, usize>,
    arena: Arena,
    faulted_bytes: u64,
    is_storage: bool,
    are_small_buffers_exempt: bool,
    /// The resident bytes of trimmed slots.
    fragmented_bytes: usize,
    /// The starts of the huge pages in which a buffer was dropped since the last wipe.
    unwiped_pages: FxHashSet<usize>,
    next_retrimmed_address: usize,
}

struct MappedSlab {
    region: Region,
    slot_bytes: usize,
    free_addresses: Vec<usize>,
    /// Further free slots.
    trimmed: TrimmedSlots,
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
    // After an error, each `send` returns its buffer.
    _ = std::thread::Builder::new().spawn(move || retired_buffers.iter().for_each(replace_pages));
    sender
});

fn replace_pages(mut buffer: Buffer) {
    match discard_pages(buffer.as_mut()) {
        Ok(()) => touch_pages(buffer.as_mut(), get_page_bytes()),
        // The slot stays out of use.
        Err(_) => std::mem::forget(buffer),
    }
}

impl BufferPool {
    /// Returns a pool that keeps unused memory for as long as its total is within `retained_bytes`.
    pub fn new(retained_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState {
            arena: Arena::new(retained_bytes),
            ..Default::default()
        })))
    }

    /// Returns a pool for stored values of any size. To stay within `retained_bytes`, it also
    /// releases the free slots of slabs that are in use. Its free memory can be wiped.
    pub fn for_storage(retained_bytes: usize) -> Self {
        let pool = Self::new(retained_bytes);
        pool.0.lock().is_storage = true;
        pool
    }

    /// Counts `byte_count` bytes of other memory toward `retained_bytes`.
    pub(crate) fn set_external_bytes(&self, byte_count: usize) {
        let mut state = self.0.lock();
        state.arena.external_bytes = byte_count;
        Self::release_excess(state);
    }

    /// Stops counting buffers under [`MIN_SLOT_BYTES`] toward `retained_bytes`, for a pool that has
    /// none yet. The caller must count [`Self::get_overflow_bytes`] toward another pool's limit.
    pub(crate) fn exempt_small_buffers(&self) {
        self.0.lock().are_small_buffers_exempt = true;
    }

    pub(crate) fn get_overflow_bytes(&self) -> usize {
        self.0.lock().arena.get_overflow_bytes()
    }

    /// Returns the free bytes that the pool has failed to release, as they share pages with buffers.
    pub(crate) fn get_fragmented_bytes(&self) -> usize {
        self.0.lock().fragmented_bytes
    }

    /// Zeroes what is left of every buffer that was dropped before the call.
    pub(crate) fn wipe_free_memory(&self) {
        let pages = std::mem::take(&mut self.0.lock().unwiped_pages);
        for start in pages {
            let mut state = self.0.lock();
            state.wipe_page(start);
            MutexGuard::unlock_fair(state);
        }
    }

    /// Keeps trimmed slots from becoming resident, if it is called about once a second.
    pub(crate) fn repeat_trimming(&self) {
        for _ in 0..RETRIMMED_SLAB_COUNT {
            let state = &mut *self.0.lock();
            let address = std::mem::take(&mut state.next_retrimmed_address);
            let Some((&start, &slab_index)) = state.slab_by_start.range(address..).next() else {
                return;
            };
            state.slabs[slab_index].trimmed.repeat_discards();
            state.next_retrimmed_address = start + 1;
        }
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
        self.allocate_slot(length)
    }

    fn allocate_slot(&self, length: usize) -> Buffer {
        let min_granularity = match length < MIN_SLOT_BYTES {
            true => SMALL_SLOT_GRANULARITY,
            false => get_page_bytes(),
        };
        let granularity = ((1 << length.ilog2()) / WASTE_DIVISOR).max(min_granularity);
        let slot_bytes = length.next_multiple_of(granularity);
        let mut state = self.0.lock();
        let (slab_index, address) = state.take_slot(slot_bytes);
        if state.is_exempt_length(length) {
            state.arena.exempt_bytes += slot_bytes;
        }
        let (is_storage, has_excess) = (state.is_storage, state.arena.get_excess_bytes() > 0);
        drop(state);
        let mut buffer = Buffer(Storage::Slot(Slot {
            pool: self.clone(),
            slab_index,
            addresses: address..address + length,
        }));
        if is_storage {
            // The end of a longer value would otherwise outlast every wipe.
            // SAFETY: these bytes are in the slot that was just taken, and outside `buffer`.
            unsafe { (*get_bytes(&(address + length..address + slot_bytes))).fill(0) };
        }
        if has_excess {
            // A huge page that is first touched after its trimming would be resident as a whole.
            touch_pages(buffer.as_mut(), length);
            Self::release_excess(self.0.lock());
        }
        buffer
    }

    /// Like [`Self::allocate`], with the page faults taken by the caller's thread.
    pub fn allocate_resident(&self, length: usize) -> Buffer {
        let mut buffer = self.allocate(length);
        touch_pages(buffer.as_mut(), get_page_bytes());
        buffer
    }

    /// Returns a buffer for each length. Small ones share allocations of at most 64 KiB, except in
    /// a storage pool, where one value must not keep the others in memory.
    pub fn allocate_run(&self, lengths: &[u32]) -> Vec<Buffer> {
        let (mut shared, is_storage) = (BytesMut::new(), self.0.lock().is_storage);
        let allocate_next = |index: usize| {
            let length = lengths[index] as usize;
            if length >= MIN_SLOT_BYTES || (is_storage && length > 0) {
                return self.allocate_slot(length);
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
        // A send copies shorter buffers, and their slots share pages with others.
        if bytes.len() < MIN_SLOT_BYTES {
            return;
        }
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
        while state.is_storage
            && state.arena.get_excess_bytes() > 0
            && let Some(&slab_index) = state.trimmable.last()
        {
            state.change_slab(slab_index, MappedSlab::trim_free_slots);
            MutexGuard::bump(&mut state);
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

impl PoolState {
    fn is_exempt_length(&self, length: usize) -> bool {
        self.are_small_buffers_exempt && length < MIN_SLOT_BYTES
    }

    /// Returns a slab's index and the address of a slot in it.
    fn take_slot(&mut self, slot_bytes: usize) -> (usize, usize) {
        let available_index = (self.available.get(&slot_bytes))
            .and_then(BTreeSet::first)
            .copied();
        let slab_index = available_index.unwrap_or_else(|| {
            let length = select_slab_length(slot_bytes);
            let region = self.arena.take_resident_region(length).unwrap_or_else(|| {
                self.faulted_bytes += length as u64;
                self.arena.take_vacant_region(length)
            });
            self.slab_by_start
                .insert(region.start, self.slabs.vacant_key());
            self.slabs.insert(MappedSlab::new(region, slot_bytes))
        });
        let address = self.change_slab(slab_index, |slab| {
            (slab.free_addresses.pop()).or_else(|| slab.trimmed.take_slot(slot_bytes))
        });
        (
            slab_index,
            address.expect("an available slab has a free slot"),
        )
    }

    /// Applies `change` to the free slots of a slab, and updates the totals and the sets of slabs.
    fn change_slab<T>(
        &mut self,
        slab_index: usize,
        change: impl FnOnce(&mut MappedSlab) -> T,
    ) -> T {
        let slab = &mut self.slabs[slab_index];
        self.arena.committed_bytes += slab.trimmed.discarded_bytes;
        self.fragmented_bytes -= slab.trimmed.total_bytes - slab.trimmed.discarded_bytes;
        let result = change(slab);
        self.arena.committed_bytes -= slab.trimmed.discarded_bytes;
        self.fragmented_bytes += slab.trimmed.total_bytes - slab.trimmed.discarded_bytes;
        let is_trimmable = !slab.free_addresses.is_empty();
        let is_available = is_trimmable || slab.trimmed.total_bytes > 0;
        let available = self.available.entry(slab.slot_bytes).or_default();
        for (indexes, is_member) in [
            (available, is_available),
            (&mut self.trimmable, is_trimmable),
        ] {
            match is_member {
                true => indexes.insert(slab_index),
                false => indexes.remove(&slab_index),
            };
        }
        result
    }

    /// Returns the region of a slab without a slot in use to the arena.
    fn remove_slab(&mut self, slab_index: usize) {
        let was_trimmed = self.slabs[slab_index].trimmed.discarded_bytes > 0;
        self.change_slab(slab_index, |slab| {
            (slab.free_addresses, slab.trimmed) = Default::default();
        });
        let region = self.slabs.remove(slab_index).region;
        self.slab_by_start.remove(&region.start);
        // SAFETY: the region is mapped, and nothing refers to it.
        if was_trimmed && discard_pages(unsafe { &mut *get_bytes(&region) }).is_ok() {
            self.arena.committed_bytes -= region.len();
            self.arena.return_vacant_region(region);
        } else {
            self.arena.return_resident_region(region);
        }
    }

    /// Zeroes the bytes of the huge page at `start` that are in no buffer.
    fn wipe_page(&mut self, start: usize) {
        let page = start..start + HUGE_PAGE_BYTES;
        // SAFETY: the callers pass mapped addresses that nothing refers to, and `self` is locked.
        let wipe =
            |addresses| unsafe { (*get_bytes(&intersect_ranges(&addresses, &page))).fill(0) };
        let preceding = self.slab_by_start.range(..=start).next_back();
        if let Some(slab) = preceding.map(|(_, &slab_index)| &self.slabs[slab_index])
            && slab.region.contains(&start)
        {
            (slab.free_addresses.iter())
                .for_each(|&address| wipe(address..address + slab.slot_bytes));
            wipe(slab.region.end - slab.region.len() % slab.slot_bytes..slab.region.end);
        } else if self.arena.is_free_and_resident(start) {
            wipe(page.clone());
        }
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
            trimmed: TrimmedSlots::default(),
            retired_addresses: BTreeSet::new(),
        }
    }

    fn trim_free_slots(&mut self) {
        let mut addresses = std::mem::take(&mut self.free_addresses);
        addresses.sort_unstable();
        for run in addresses.chunk_by(|left, right| left + self.slot_bytes == *right) {
            // SAFETY: the slots are free, and only `trimmed` can hand them out again.
            unsafe {
                self.trimmed
                    .add_slots(run[0]..run[0] + run.len() * self.slot_bytes)
            };
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let address = self.addresses.start;
        let mut guard = self.pool.0.lock();
        let state = &mut *guard;
        if state.is_exempt_length(self.addresses.len()) {
            state.arena.exempt_bytes -= state.slabs[self.slab_index].slot_bytes;
        }
        let slab = &mut state.slabs[self.slab_index];
        if slab.retired_addresses.remove(&address) {
            let whole_slot = Slot {
                pool: self.pool.clone(),
                slab_index: self.slab_index,
                addresses: address..address + slab.slot_bytes,
            };
            drop(guard);
            if let Err(error) = PAGE_REPLACER.send(Buffer(Storage::Slot(whole_slot))) {
                replace_pages(error.0);
            }
            return;
        }
        let free_count = slab.free_addresses.len() + slab.trimmed.total_bytes / slab.slot_bytes + 1;
        let is_slab_unused = free_count == slab.region.len() / slab.slot_bytes;
        if state.is_storage {
            let pages =
                address - (address - slab.region.start) % HUGE_PAGE_BYTES..self.addresses.end;
            state.unwiped_pages.extend(pages.step_by(HUGE_PAGE_BYTES));
        }
        if is_slab_unused {
            state.remove_slab(self.slab_index);
            BufferPool::release_excess(guard);
        } else {
            state.change_slab(self.slab_index, |slab| slab.free_addresses.push(address));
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
    fn a_storage_pool_trims_and_wipes_only_its_free_memory() {
        const POOL_BYTES: usize = 16 << 20;
        let (mut random, pool) = (
            StdRng::seed_from_u64(1),
            BufferPool::for_storage(POOL_BYTES),
        );
        let (mut live, mut addresses) = (Vec::<Bytes>::new(), BTreeSet::new());
        for length in [66_000, 100, 3000, 700_000, 65_537, 5000, 3 << 20, 2990] {
            // A few old values stay, scattered over the slabs.
            live.retain(|_| random.random_ratio(1, 8));
            let lengths = vec![length; (POOL_BYTES * 3 / 4) / length as usize];
            for mut buffer in pool.allocate_run(&lengths) {
                buffer.as_mut().fill(1);
                let range = buffer.as_ref().as_ptr_range();
                addresses.extend([range.start.addr(), range.end.addr()]);
                live.push(buffer.freeze());
            }
            let live_bytes: usize = live.iter().map(Bytes::len).sum();
            let max_bytes = POOL_BYTES.max(live_bytes * 4 / 3 + pool.get_fragmented_bytes());
            assert!(pool.get_mapped_bytes() <= max_bytes, "{length}");
            pool.wipe_free_memory();
            pool.repeat_trimming();
            assert!(live.iter().all(|bytes| !bytes.contains(&0)));
            let all_addresses = *addresses.first().unwrap()..*addresses.last().unwrap();
            // SAFETY: the pool has one mapping, and nothing writes to it now.
            let all_bytes = unsafe { &*get_bytes(&all_addresses) };
            assert_eq!(
                all_bytes.iter().filter(|&&byte| byte != 0).count(),
                live_bytes
            );
        }
        drop(live);
        pool.set_external_bytes(POOL_BYTES);
        assert_eq!(
            (pool.get_mapped_bytes(), pool.get_fragmented_bytes()),
            (0, 0)
        );
    }

    #[test]
    fn a_retired_small_value_is_freed_and_leaves_its_neighbors_unchanged() {
        // Only the first slot starts on a page boundary.
        for (length, retired_index) in [(2048, 0), (2048, 1), (5000, 0), (5000, 1)] {
            let pool = BufferPool::for_storage(HUGE_PAGE_BYTES);
            let mut buffers = pool.allocate_run(&[length; 4]);
            (buffers.iter_mut()).for_each(|buffer| buffer.as_mut().fill(1));
            let retired = buffers.remove(retired_index);
            let address = retired.as_ref().as_ptr().addr();
            pool.retire_pages(retired.as_ref());
            drop(retired);
            pool.wipe_free_memory();
            let reused = pool.allocate_run(&[length]).remove(0);
            assert_eq!(reused.as_ref().as_ptr().addr(), address);
            assert!(!reused.as_ref().contains(&1));
            assert!(buffers.iter().all(|buffer| !buffer.as_ref().contains(&0)));
        }
    }

    #[test]
    fn a_partial_page_is_not_discarded() {
        let mut buffer = BufferPool::new(0).allocate(MIN_SLOT_BYTES);
        buffer.as_mut().fill(1);
        let result = discard_pages(&mut buffer.as_mut()[..2048]);
        assert!(!buffer.as_ref().contains(&0));
        assert!(result.is_err());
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
