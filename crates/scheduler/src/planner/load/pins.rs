//! Bookings of the DRAM that requests pin until their first token.

use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub struct PinnedBlocks {
    capacity_blocks: f64,
    /// Each booking's end time and block count.
    bookings: SmallVec<[(f64, u32); 6]>,
}

impl PinnedBlocks {
    pub fn new(capacity_blocks: u64) -> Self {
        Self {
            capacity_blocks: capacity_blocks.max(1) as f64,
            bookings: SmallVec::new(),
        }
    }

    pub fn get_capacity_blocks(&self) -> f64 {
        self.capacity_blocks
    }

    /// Returns the pinned share of the DRAM with `block_count` further blocks.
    pub fn predict_share(&self, now: f64, block_count: u32) -> f64 {
        let current = self.bookings.iter().filter(|(end_time, _)| *end_time > now);
        (current.map(|&(_, blocks)| f64::from(blocks)).sum::<f64>() + f64::from(block_count))
            / self.capacity_blocks
    }

    pub fn book_blocks(&mut self, now: f64, end_time: f64, block_count: u32) {
        self.bookings.retain(|(end_time, _)| *end_time > now);
        if block_count > 0 {
            self.bookings.push((end_time, block_count));
        }
    }
}
