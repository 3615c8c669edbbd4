//! The heap memory that the store needs for a pool client's values, besides their bytes.
//!
//! It exceeds the bytes of a small value several times over. For model blocks it is negligible at
//! full size, and a scaled model must hold as many blocks as a full-size one, so they are exempt.
//! So are an earlier release's values while they are only on SSD. That release had the same memory
//! for them beyond its capacity, and its directory must open whole.

use kvfleet_protocol::BlockKey;

use crate::StoreOptions;
use crate::extent::{Extent, MAX_EXTENDABLE_SPANS, Span, count_blocks};

/// An extent, and its entries in the tables and queues.
const EXTENT_BYTES: u64 = 768;
/// The reference count and the handle of a value's buffer.
const BUFFER_BYTES: u64 = 64;

#[derive(Clone, Copy, Default)]
pub(crate) struct Bookkeeping {
    pub total_bytes: u64,
    /// The part that no eviction from DRAM frees.
    pub ssd_only_bytes: u64,
}

impl Bookkeeping {
    pub fn measure_extent<P>(extent: &Extent<P>, options: &StoreOptions) -> Self {
        let is_value = |span: &Span| {
            !span.is_vacant() && options.is_pool_value(extent.owner, span.block_bytes.into())
        };
        if !options.charges_bookkeeping || !extent.spans.iter().any(is_value) {
            return Self::default();
        }
        let buffer_count: u32 = (extent.iter_spans())
            .filter(|(_, span)| span.is_in_dram())
            .map(|(blocks, _)| count_blocks(&blocks))
            .sum();
        if extent.is_released && buffer_count == 0 {
            return Self::default();
        }
        let vector_bytes = extent.keys.capacity() * size_of::<BlockKey>()
            + extent.spans.len() * size_of::<Span>()
            + extent.payloads.capacity() * size_of::<Option<P>>();
        let total_bytes =
            EXTENT_BYTES + vector_bytes as u64 + u64::from(buffer_count) * BUFFER_BYTES;
        Self {
            total_bytes,
            ssd_only_bytes: total_bytes * u64::from(buffer_count == 0),
        }
    }

    /// Returns the bytes for `value_count` new values of one chain, if all differ in size.
    pub fn estimate_bytes<P>(value_count: usize) -> u64 {
        let vector_bytes = size_of::<BlockKey>() + size_of::<Span>() + size_of::<Option<P>>();
        value_count.div_ceil(MAX_EXTENDABLE_SPANS) as u64 * EXTENT_BYTES
            + value_count as u64 * (vector_bytes as u64 + BUFFER_BYTES)
    }

    /// Accounts for one extent's share changing from `before` to `after`.
    pub fn record_change(&mut self, before: Self, after: Self) {
        self.total_bytes = self.total_bytes + after.total_bytes - before.total_bytes;
        self.ssd_only_bytes = self.ssd_only_bytes + after.ssd_only_bytes - before.ssd_only_bytes;
    }
}
