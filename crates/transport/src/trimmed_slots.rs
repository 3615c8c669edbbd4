//! The free slots of a slab whose whole pages have been returned to the kernel.
//!
//! A single slot in use keeps its slab from passing to another slot size. Trimming frees the rest.

use std::ops::Range;

use crate::region::{FreeRegions, discard_pages, get_bytes, get_page_bytes, intersect_ranges};

/// Invariant: the slots are all zeros.
#[derive(Default)]
pub(crate) struct TrimmedSlots {
    runs: FreeRegions,
    pub total_bytes: usize,
    /// The part of `total_bytes` that is not resident. The rest shares pages with other slots.
    pub discarded_bytes: usize,
}

/// Returns the pages that overlap `addresses` and lie wholly in `run`.
fn find_whole_pages(run: &Range<usize>, addresses: &Range<usize>) -> Range<usize> {
    let page_bytes = get_page_bytes();
    let round_down = |address| address - address % page_bytes;
    intersect_ranges(
        &(run.start.next_multiple_of(page_bytes)..round_down(run.end)),
        &(round_down(addresses.start)..addresses.end.next_multiple_of(page_bytes)),
    )
}

impl TrimmedSlots {
    /// # Safety
    ///
    /// `addresses` must stay mapped, and unused until [`Self::take_slot`] returns them.
    pub unsafe fn add_slots(&mut self, addresses: Range<usize>) {
        let pages = find_whole_pages(&self.runs.insert_region(addresses.clone()), &addresses);
        self.total_bytes += addresses.len();
        self.discarded_bytes += pages.len();
        // SAFETY: all of these ranges lie in `runs`, which nothing else refers to.
        unsafe {
            if pages.is_empty() || discard_pages(&mut *get_bytes(&pages)).is_err() {
                (*get_bytes(&addresses)).fill(0);
            } else {
                (*get_bytes(&(addresses.start..pages.start))).fill(0);
                (*get_bytes(&(pages.end..addresses.end))).fill(0);
            }
        }
    }

    pub fn take_slot(&mut self, slot_bytes: usize) -> Option<usize> {
        let run = self.runs.take_region(slot_bytes, usize::MAX)?;
        let slot = run.start..run.start + slot_bytes;
        if slot != run {
            self.runs.insert_region(slot.end..run.end);
        }
        self.total_bytes -= slot_bytes;
        self.discarded_bytes -= find_whole_pages(&run, &slot).len();
        Some(slot.start)
    }

    /// The kernel's `khugepaged` slowly fills the gaps of huge pages in again.
    pub fn repeat_discards(&mut self) {
        for run in self.runs.list_regions() {
            let pages = find_whole_pages(&run, &run);
            if !pages.is_empty() {
                // SAFETY: as in `add_slots`.
                _ = discard_pages(unsafe { &mut *get_bytes(&pages) });
            }
        }
    }
}
