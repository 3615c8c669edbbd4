//! Address space for slabs, reserved in large mappings that last as long as their pool.
//!
//! `mmap` and `munmap` lock the whole address space, and then wait for the page faults of each
//! mapping that they change. With a call for each slab, a worker would stall its own control
//! thread (journal/first-touch.md).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use memmap2::{Advice, MmapOptions, MmapRaw};

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_MAPPING_BYTES: usize = 1 << 30;

/// The addresses of whole huge pages in one mapping. Regions never overlap.
pub(crate) type Region = Range<usize>;

/// Unused regions. Adjacent ones are merged, so that memory can pass between slab sizes.
#[derive(Default)]
pub(crate) struct FreeRegions {
    ends_by_start: BTreeMap<usize, usize>,
    lengths_and_starts: BTreeSet<(usize, usize)>,
}

impl FreeRegions {
    /// Returns `region` with the neighbors that it was merged with.
    pub fn insert_region(&mut self, mut region: Region) -> Region {
        if let Some((&start, &end)) = self.ends_by_start.range(..region.start).next_back()
            && end == region.start
        {
            region.start = self.remove_region(start).start;
        }
        if self.ends_by_start.contains_key(&region.end) {
            region.end = self.remove_region(region.end).end;
        }
        self.ends_by_start.insert(region.start, region.end);
        self.lengths_and_starts.insert((region.len(), region.start));
        region
    }

    pub fn list_regions(&self) -> impl Iterator<Item = Region> {
        self.ends_by_start.iter().map(|(&start, &end)| start..end)
    }

    fn remove_region(&mut self, start: usize) -> Region {
        let end = (self.ends_by_start.remove(&start)).expect("a free region begins at `start`");
        self.lengths_and_starts.remove(&(end - start, start));
        start..end
    }

    /// Takes at most `max_length` bytes from the smallest region that has `min_length`.
    pub fn take_region(&mut self, min_length: usize, max_length: usize) -> Option<Region> {
        let &(length, start) = self.lengths_and_starts.range((min_length, 0)..).next()?;
        let end = self.remove_region(start).end;
        if length > max_length {
            self.insert_region(start + max_length..end);
        }
        Some(start..start + length.min(max_length))
    }
}

/// Hands out regions, and prefers those whose pages are resident.
#[derive(Default)]
pub(crate) struct Arena {
    mappings: Vec<MmapRaw>,
    resident: FreeRegions,
    vacant: FreeRegions,
    /// The bytes of the regions that are in use or in `resident`.
    pub committed_bytes: usize,
    /// Memory outside the arena that counts toward `retained_bytes`.
    pub external_bytes: usize,
    /// The part of `committed_bytes` that counts toward another arena's limit instead.
    pub exempt_bytes: usize,
    /// Free regions stay resident while `committed_bytes` is within this.
    retained_bytes: usize,
}

impl Arena {
    pub fn new(retained_bytes: usize) -> Self {
        Self {
            retained_bytes: retained_bytes.next_multiple_of(HUGE_PAGE_BYTES),
            ..Self::default()
        }
    }

    pub fn take_resident_region(&mut self, length: usize) -> Option<Region> {
        self.resident.take_region(length, length)
    }

    /// `length` is a multiple of the huge page size, so Linux aligns the mappings to huge pages.
    pub fn take_vacant_region(&mut self, length: usize) -> Region {
        self.committed_bytes += length;
        loop {
            if let Some(region) = self.vacant.take_region(length, length) {
                return region;
            }
            let missing_bytes = self.retained_bytes.saturating_sub(self.committed_bytes);
            self.add_mapping((length + missing_bytes).max(MIN_MAPPING_BYTES));
        }
    }

    fn add_mapping(&mut self, length: usize) {
        // The unadvised tail keeps the kernel from merging this mapping with the previous one,
        // which would wait for the page faults of that. It also keeps their regions apart.
        let mapping = MmapOptions::new()
            .len(length + HUGE_PAGE_BYTES)
            .no_reserve_swap()
            .map_anon()
            .unwrap_or_else(|error| panic!("cannot map {length} bytes for blocks: {error}"));
        // Fails only on kernels without transparent huge pages.
        let _ = mapping.advise_range(Advice::HugePage, 0, length);
        let mapping = MmapRaw::from(mapping);
        let start = mapping.as_mut_ptr().expose_provenance();
        self.vacant.insert_region(start..start + length);
        self.mappings.push(mapping);
    }

    pub fn return_resident_region(&mut self, region: Region) {
        self.resident.insert_region(region);
    }

    /// Returns how much memory the arena should release.
    pub fn get_excess_bytes(&self) -> usize {
        self.get_overflow_bytes().saturating_sub(self.exempt_bytes)
    }

    /// Returns all memory beyond `retained_bytes`, exempt or not.
    pub fn get_overflow_bytes(&self) -> usize {
        (self.committed_bytes + self.external_bytes).saturating_sub(self.retained_bytes)
    }

    pub fn is_free_and_resident(&self, address: usize) -> bool {
        (self.resident.ends_by_start.range(..=address).next_back())
            .is_some_and(|(_, &end)| address < end)
    }

    /// Takes free memory beyond the retained amount, smallest fragment first. The caller discards
    /// its pages and passes it to [`Self::return_vacant_region`].
    pub fn take_excess_region(&mut self) -> Option<Region> {
        let excess_bytes = self.get_excess_bytes().next_multiple_of(HUGE_PAGE_BYTES);
        if excess_bytes == 0 {
            return None;
        }
        let region = self.resident.take_region(0, excess_bytes)?;
        self.committed_bytes -= region.len();
        Some(region)
    }

    pub fn return_vacant_region(&mut self, region: Region) {
        self.vacant.insert_region(region);
    }
}

pub(crate) fn intersect_ranges(left: &Range<usize>, right: &Range<usize>) -> Range<usize> {
    left.start.max(right.start)..left.end.min(right.end)
}

pub(crate) fn get_page_bytes() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Returns the bytes at `addresses`, which lie in a region.
pub(crate) fn get_bytes(addresses: &Range<usize>) -> *mut [u8] {
    let start = std::ptr::with_exposed_provenance_mut(addresses.start);
    std::ptr::slice_from_raw_parts_mut(start, addresses.len())
}

/// Returns `bytes` to the kernel, or fails if they are not whole pages. The next access gets new ones.
pub(crate) fn discard_pages(bytes: &mut [u8]) -> std::io::Result<()> {
    // The kernel rejects an unaligned start, but rounds the length up.
    if !bytes.len().is_multiple_of(get_page_bytes()) {
        return Err(std::io::ErrorKind::InvalidInput.into());
    }
    let advice = rustix::mm::Advice::LinuxDontNeed;
    // SAFETY: for anonymous memory this equals writing zeros, which the reference allows.
    Ok(unsafe { rustix::mm::madvise(bytes.as_mut_ptr().cast(), bytes.len(), advice) }?)
}
