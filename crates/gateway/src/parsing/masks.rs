//! Classifies 64 bytes at a time.

use std::ops::RangeInclusive;

use wide::u8x16;

pub(super) const WINDOW_BYTES: usize = 64;

/// Returns a mask whose bit `i` is set if `window[i]` is in `range`, for the first `WINDOW_BYTES`.
#[inline(always)]
pub(super) fn find_bytes(window: &[u8], range: RangeInclusive<u8>) -> u64 {
    let (first, last) = range.into_inner();
    let (vectors, _) = window[..WINDOW_BYTES].as_chunks::<16>();
    let mut mask = 0;
    for (index, &vector) in vectors.iter().enumerate() {
        let offsets = u8x16::from_array(vector) - u8x16::splat(first);
        let matches = offsets.min(u8x16::splat(last - first)).simd_eq(offsets);
        mask |= u64::from(matches.to_bitmask()) << (16 * index);
    }
    mask
}
