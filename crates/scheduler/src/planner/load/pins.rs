//! Bookings of the DRAM that requests pin until their first token.

use smallvec::SmallVec;

use crate::prefetch::prefetch_element;

#[derive(Clone, Debug, Default)]
pub struct PinnedBlocks {
    capacity_blocks: f64,
    /// Each booking's end time and block count, the earliest end first.
    bookings: SmallVec<[(f64, u32); 6]>,
    /// The sum over `bookings`, so that a prediction reads only those that have ended.
    block_count: u64,
}

impl PinnedBlocks {
    pub fn new(capacity_blocks: u64) -> Self {
        Self {
            capacity_blocks: capacity_blocks.max(1) as f64,
            bookings: SmallVec::new(),
            block_count: 0,
        }
    }

    pub fn get_capacity_blocks(&self) -> f64 {
        self.capacity_blocks
    }

    /// Returns the pinned share of the DRAM with `block_count` further blocks.
    pub fn predict_share(&self, now: f64, block_count: u32) -> f64 {
        (self.count_pinned_blocks(now) + u64::from(block_count)) as f64 / self.capacity_blocks
    }

    fn count_pinned_blocks(&self, now: f64) -> u64 {
        let ended = self.bookings.iter().take_while(|booking| booking.0 <= now);
        self.block_count - ended.map(|booking| u64::from(booking.1)).sum::<u64>()
    }

    pub fn prefetch_first_booking(&self) {
        prefetch_element(&self.bookings, 0);
    }

    pub fn book_blocks(&mut self, now: f64, end_time: f64, block_count: u32) {
        self.block_count = self.count_pinned_blocks(now) + u64::from(block_count);
        self.bookings.retain(|(end_time, _)| *end_time > now);
        if block_count > 0 {
            let index = (self.bookings).partition_point(|booking| booking.0 <= end_time);
            self.bookings.insert(index, (end_time, block_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bookings_end_in_any_order() {
        let mut pins = PinnedBlocks::new(16);
        for (end_time, block_count) in [(3.0, 1), (1.0, 2), (2.0, 4)] {
            pins.book_blocks(0.0, end_time, block_count);
        }
        let count_blocks = |pins: &PinnedBlocks, now| pins.predict_share(now, 0) * 16.0;
        assert_eq!(
            [0.5, 1.0, 2.5, 3.0].map(|now| count_blocks(&pins, now)),
            [7.0, 5.0, 1.0, 0.0]
        );
        pins.book_blocks(1.5, 1.75, 8);
        assert_eq!([1.5, 1.75].map(|now| count_blocks(&pins, now)), [13.0, 5.0]);
    }
}
