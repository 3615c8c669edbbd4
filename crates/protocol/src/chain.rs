//! Storage keys.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The storage key of one block: 128 uniformly distributed bits.
///
/// Invariant: a key commits to every earlier key of its chain. Two chains with an equal key at
/// one index are equal up to that index, and a key occurs at only one index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockKey(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl BlockKey {
    #[inline]
    pub fn from_bits(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }

    /// Identifies the first block of an extent in the scheduler's index.
    #[inline]
    pub fn to_head_fingerprint(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }

    /// Identifies a block inside an extent. A collision costs a failed fetch, never an answer.
    #[inline]
    pub fn to_fingerprint(self) -> u32 {
        (u128::from_le_bytes(self.0) >> 64) as u32
    }
}

impl std::hash::Hash for BlockKey {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(self.to_head_fingerprint());
    }
}

/// The keys of consecutive blocks, from block 0.
pub type Chain = Arc<[BlockKey]>;

/// Returns the length of the common prefix. A key commits to all earlier ones, so it bisects.
pub fn count_common_blocks(first: &[BlockKey], second: &[BlockKey]) -> usize {
    let length = first.len().min(second.len());
    if length == 0 || first[0] != second[0] {
        return 0;
    }
    // One chain often continues the other, and each step of the search is a cache miss.
    if first[length - 1] == second[length - 1] {
        return length;
    }
    find_partition_point(length, |index| first[index] == second[index])
}

/// Returns how many indices below `length` match. The matching ones must come first.
pub fn find_partition_point(length: usize, is_match: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, length);
    while low < high {
        let middle = low.midpoint(high);
        if is_match(middle) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}

/// Block indices within a [`Chain`].
pub type BlockRange = Range<u32>;
