//! Allocation of the SSD's block-sized slots.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::extent::count_blocks;

pub(crate) type SlotRange = Range<u32>;

/// A best-fit allocator of consecutive slots, so that a job is one contiguous transfer.
#[derive(Default)]
pub(crate) struct SlotAllocator {
    end_by_start: BTreeMap<u32, u32>,
    /// The length and start of each free range.
    by_length: BTreeSet<(u32, u32)>,
    free_count: u32,
}

impl SlotAllocator {
    pub fn get_free_count(&self) -> u32 {
        self.free_count
    }

    /// Returns `slot_count` slots, or the longest free range if that is shorter.
    pub fn allocate(&mut self, slot_count: u32) -> Option<SlotRange> {
        let best_fit = self.by_length.range((slot_count, 0)..).next();
        let &(length, start) = best_fit.or(self.by_length.last())?;
        let split = start + length.min(slot_count);
        self.remove_range(start..start + length);
        self.insert_range(split..start + length);
        Some(start..split)
    }

    pub fn free(&mut self, mut slots: SlotRange) {
        if let Some((&start, &end)) = self.end_by_start.range(..slots.start).next_back()
            && end == slots.start
        {
            self.remove_range(start..end);
            slots.start = start;
        }
        if let Some(&end) = self.end_by_start.get(&slots.end) {
            self.remove_range(slots.end..end);
            slots.end = end;
        }
        self.insert_range(slots);
    }

    pub fn move_all_to(&mut self, destination: &mut Self) {
        for (start, end) in std::mem::take(self).end_by_start {
            destination.free(start..end);
        }
    }

    fn insert_range(&mut self, slots: SlotRange) {
        if !slots.is_empty() {
            self.end_by_start.insert(slots.start, slots.end);
            self.by_length.insert((count_blocks(&slots), slots.start));
            self.free_count += count_blocks(&slots);
        }
    }

    fn remove_range(&mut self, slots: SlotRange) {
        self.end_by_start.remove(&slots.start);
        self.by_length.remove(&(count_blocks(&slots), slots.start));
        self.free_count -= count_blocks(&slots);
    }
}
