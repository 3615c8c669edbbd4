//! Block bytes. Only engines and checkers may derive them.

use std::hash::Hasher;

use twox_hash::XxHash3_64;

const GAMMA: u64 = 0x9E37_79B9_7F4A_7C15;

/// Returns one SplitMix64 output for the state `value`.
#[inline]
pub fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(GAMMA);
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Fills `buffer`, whose length is a multiple of 8, with the SplitMix64 stream of `seed`.
/// Baseline x86-64 has no 64-bit vector multiplication, so the CPU's features select the code.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn fill_block(seed: u64, buffer: &mut [u8]) {
    let mut state = seed;
    for word in buffer.as_chunks_mut::<8>().0 {
        *word = mix(state).to_le_bytes();
        state = state.wrapping_add(GAMMA);
    }
}

/// Like [`fill_block`], for the part of a block from `offset`, which is a multiple of 8.
pub fn fill_block_part(seed: u64, offset: usize, buffer: &mut [u8]) {
    fill_block(
        seed.wrapping_add(GAMMA.wrapping_mul(offset as u64 / 8)),
        buffer,
    );
}

/// Computes [`compute_digest`] in parts.
pub type DigestHasher = XxHash3_64;

/// Returns what the model state folds in for a block with these bytes.
pub fn compute_digest(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// Derives the block of `seed` and returns its digest, without keeping the bytes.
pub fn derive_digest(seed: u64, block_bytes: u64) -> u64 {
    const PART_BYTES: usize = 16 << 10;
    let block_bytes = block_bytes as usize;
    let mut buffer = vec![0; block_bytes.min(PART_BYTES)];
    if block_bytes <= PART_BYTES {
        fill_block(seed, &mut buffer);
        return compute_digest(&buffer);
    }
    let mut hasher = DigestHasher::default();
    for offset in (0..block_bytes).step_by(PART_BYTES) {
        let part = &mut buffer[..PART_BYTES.min(block_bytes - offset)];
        fill_block_part(seed, offset, part);
        hasher.write(part);
    }
    hasher.finish()
}
