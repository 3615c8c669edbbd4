//! Classifies 64 bytes at a time.

use std::ops::RangeInclusive;

use wide::u8x16;

pub(super) const WINDOW_BYTES: usize = 64;

/// Returns a mask whose bit `i` is set if `window[i]` is in `range`, for the first `WINDOW_BYTES`.
#[inline(always)]
pub(super) fn find_bytes(window: &[u8], range: RangeInclusive<u8>) -> u64 {
    let (first, last) = range.into_inner();
    let (vectors, _) = window[..WINDOW_BYTES].as_chunks::<16>();
    vectors.iter().rev().fold(0, |mask, &vector| {
        let offsets = u8x16::from_array(vector) - u8x16::splat(first);
        let matches = offsets.min(u8x16::splat(last - first)).simd_eq(offsets);
        mask << 16 | u64::from(matches.to_bitmask())
    })
}
