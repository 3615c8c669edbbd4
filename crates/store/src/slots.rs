//! A set of slots as ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::extent::count_blocks;

pub(crate) type SlotRange = Range<u32>;

/// Finds consecutive slots by best fit, so that a job is one contiguous transfer.
#[derive(Default)]
pub(crate) struct SlotSet {
    end_by_start: BTreeMap<u32, u32>,
    /// The length and start of each range.
    by_length: BTreeSet<(u32, u32)>,
    slot_count: u32,
}

impl SlotSet {
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    /// Returns `slot_count` slots, or the longest range if that is shorter.
    pub fn find_best_fit(&self, slot_count: u32) -> Option<SlotRange> {
        let best_fit = self.by_length.range((slot_count, 0)..).next();
        let &(length, start) = best_fit.or(self.by_length.last())?;
        Some(start..start + length.min(slot_count))
    }

    /// Returns the range that contains `slot`.
    pub fn find_range(&self, slot: u32) -> Option<SlotRange> {
        let (&start, &end) = self.end_by_start.range(..=slot).next_back()?;
        (slot < end).then_some(start..end)
    }

    /// Adds `slots`, none of which is in the set.
    pub fn insert(&mut self, mut slots: SlotRange) {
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

    /// Removes those of `slots` that are in the set.
    pub fn remove(&mut self, slots: &SlotRange) {
        while let Some((&start, &end)) = self.end_by_start.range(..slots.end).next_back()
            && end > slots.start
        {
            self.remove_range(start..end);
            self.insert_range(start..slots.start);
            self.insert_range(slots.end..end);
        }
    }

    pub fn move_all_to(&mut self, destination: &mut Self) {
        (std::mem::take(self).into_ranges()).for_each(|slots| destination.insert(slots));
    }

    pub fn into_ranges(self) -> impl Iterator<Item = SlotRange> {
        self.end_by_start.into_iter().map(|(start, end)| start..end)
    }

    fn insert_range(&mut self, slots: SlotRange) {
        if !slots.is_empty() {
            self.end_by_start.insert(slots.start, slots.end);
            self.by_length.insert((count_blocks(&slots), slots.start));
            self.slot_count += count_blocks(&slots);
        }
    }

    fn remove_range(&mut self, slots: SlotRange) {
        self.end_by_start.remove(&slots.start);
        self.by_length.remove(&(count_blocks(&slots), slots.start));
        self.slot_count -= count_blocks(&slots);
    }
}
