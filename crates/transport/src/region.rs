//! Address space for slabs, reserved in large mappings that last as long as their pool.
//!
//! `mmap` and `munmap` lock the whole address space, and then wait for the page faults of each
//! mapping that they change. With a call for each slab, a worker that is filling its DRAM would
//! stall its own control thread (journal/first-touch.md).

use std::ops::Range;
use std::sync::Arc;

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAPPING_BYTES: usize = 1 << 30;

/// A part of a mapping that overlaps no other region.
pub(crate) struct Region {
    mapping: Arc<MmapRaw>,
    offset: usize,
    pub length: usize,
}

impl Region {
    pub fn get_start(&self) -> *mut u8 {
        self.mapping.as_mut_ptr().wrapping_add(self.offset)
    }

    /// Returns the pages of `range` to the kernel. The next access gets new ones.
    ///
    /// # Safety
    ///
    /// No reference to those bytes may exist.
    pub unsafe fn discard_pages(&self, range: Range<usize>) -> std::io::Result<()> {
        // SAFETY: the caller guarantees that nothing observes the change.
        unsafe {
            self.mapping.unchecked_advise_range(
                UncheckedAdvice::DontNeed,
                self.offset + range.start,
                range.len(),
            )
        }
    }
}

/// Regions without pages, by length.
#[derive(Default)]
pub(crate) struct VacantRegions(Mutex<FxHashMap<usize, Vec<Region>>>);

impl VacantRegions {
    /// `length` is a multiple of the huge page size, so Linux aligns the mapping to huge pages.
    pub fn take_region(&self, length: usize) -> Region {
        let mut regions_by_length = self.0.lock();
        let regions = regions_by_length.entry(length).or_default();
        if regions.is_empty() {
            let region_count = MAPPING_BYTES.div_ceil(length);
            // The unadvised tail keeps the kernel from merging this mapping with the previous one,
            // which would wait for the page faults of that.
            let mapping = MmapOptions::new()
                .len(region_count * length + HUGE_PAGE_BYTES)
                .no_reserve_swap()
                .map_anon();
            let mapping = mapping.unwrap_or_else(|error| {
                panic!("cannot map {region_count} x {length} bytes for blocks: {error}")
            });
            // Fails only on kernels without transparent huge pages.
            let _ = mapping.advise_range(Advice::HugePage, 0, region_count * length);
            let mapping = Arc::new(MmapRaw::from(mapping));
            let create_region = |index| Region {
                mapping: mapping.clone(),
                offset: index * length,
                length,
            };
            regions.extend((0..region_count).rev().map(create_region));
        }
        regions.pop().expect("a mapping has at least one region")
    }

    /// # Safety
    ///
    /// No reference to the region's bytes may exist.
    pub unsafe fn return_region(&self, region: Region) {
        // SAFETY: the caller guarantees it. Pages that stay resident are merely reused later.
        let _ = unsafe { region.discard_pages(0..region.length) };
        self.0.lock().entry(region.length).or_default().push(region);
    }
}
