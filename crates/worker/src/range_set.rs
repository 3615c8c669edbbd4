//! Sets of block indices.

use kvfleet_protocol::BlockRange;
use smallvec::SmallVec;

/// Sorted, non-empty ranges that neither overlap nor touch. They are nearly always one or two, and
/// are stored inline: a tree-based set costs simulations a fifth more CPU (journal/link-scheduling.md).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet(SmallVec<[BlockRange; 2]>);

impl From<BlockRange> for RangeSet {
    fn from(range: BlockRange) -> Self {
        let mut set = Self::default();
        set.insert(range);
        set
    }
}

impl RangeSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = BlockRange> {
        self.0.iter().cloned()
    }

    pub fn count_blocks(&self) -> u32 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    pub fn get_start(&self) -> Option<u32> {
        self.0.first().map(|range| range.start)
    }

    pub fn get_end(&self) -> Option<u32> {
        self.0.last().map(|range| range.end)
    }

    /// Returns up to `max_blocks` consecutive blocks from the lowest index.
    pub fn get_front(&self, max_blocks: u32) -> Option<BlockRange> {
        let first = self.0.first()?;
        Some(first.start..first.end.min(first.start.saturating_add(max_blocks)))
    }

    pub fn contains_range(&self, range: &BlockRange) -> bool {
        self.iter()
            .any(|own| own.start <= range.start && range.end <= own.end)
    }

    pub fn insert(&mut self, range: BlockRange) {
        if range.is_empty() {
            return;
        }
        let index = self.0.partition_point(|own| own.end < range.start);
        if self.0.get(index).is_none_or(|own| range.end < own.start) {
            return self.0.insert(index, range);
        }
        let mut end = self.0[index].end.max(range.end);
        while self.0.get(index + 1).is_some_and(|next| next.start <= end) {
            end = end.max(self.0.remove(index + 1).end);
        }
        self.0[index] = self.0[index].start.min(range.start)..end;
    }

    pub fn remove(&mut self, range: BlockRange) {
        if range.is_empty() {
            return;
        }
        let mut index = self.0.partition_point(|own| own.end <= range.start);
        while let Some(own) = self.0.get_mut(index).filter(|own| own.start < range.end) {
            if own.start < range.start {
                let suffix = range.end..own.end;
                own.end = range.start;
                index += 1;
                if !suffix.is_empty() {
                    return self.0.insert(index, suffix);
                }
            } else if range.end < own.end {
                own.start = range.end;
                return;
            } else {
                self.0.remove(index);
            }
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.insert(range));
    }

    pub fn remove_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.remove(range));
    }

    pub fn intersect_range(&self, range: BlockRange) -> Self {
        let clamped = self
            .iter()
            .map(|own| own.start.max(range.start)..own.end.min(range.end));
        Self(clamped.filter(|part| !part.is_empty()).collect())
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self(
            other
                .iter()
                .flat_map(|range| self.intersect_range(range).0)
                .collect(),
        )
    }

    /// Removes and returns the blocks within `range`.
    pub fn take_range(&mut self, range: BlockRange) -> Self {
        let taken = self.intersect_range(range.clone());
        self.remove(range);
        taken
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    fn convert_to_mask(set: &RangeSet) -> u64 {
        assert!(set.0.iter().all(|range| !range.is_empty()));
        assert!(set.0.windows(2).all(|pair| pair[0].end < pair[1].start));
        set.iter().flatten().map(|index| 1 << index).sum()
    }

    #[test]
    fn operations_match_a_bit_mask() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut sets = [RangeSet::default(), RangeSet::default()];
        for _ in 0..20_000 {
            sets.swap(0, 1);
            let [set, other] = &mut sets;
            let start = random.random_range(0..48);
            let range = start..start + random.random_range(0..16);
            let range_mask: u64 = range.clone().map(|index| 1 << index).sum();
            let mask = convert_to_mask(set);
            assert_eq!(
                convert_to_mask(&set.intersect(other)),
                mask & convert_to_mask(other)
            );
            if random.random() {
                set.insert(range);
                assert_eq!(convert_to_mask(set), mask | range_mask);
            } else {
                assert_eq!(convert_to_mask(&set.take_range(range)), mask & range_mask);
                assert_eq!(convert_to_mask(set), mask & !range_mask);
            }
        }
    }
}
