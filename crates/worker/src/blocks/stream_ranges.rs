//! Divides a fetch among streams, because one connection is no faster than one core.

use kvfleet_protocol::BlockRange;

/// Only the last stream of a range may be shorter.
const MIN_STREAM_BYTES: u64 = 16 << 20;
/// A longer stream has at most one part in this many of its range.
const PARALLEL_STREAM_COUNT: u32 = 16;
/// It also has at most one part in this many of the rest of the range. The first token waits for the
/// last blocks of a handoff, which are computed together, so they must not share one stream.
const FINAL_STREAM_COUNT: u32 = 4;

/// Returns the ranges of the streams that fetch `blocks` from one source.
pub(super) fn split_into_streams(
    mut blocks: BlockRange,
    block_bytes: u64,
) -> impl Iterator<Item = BlockRange> {
    let min_blocks = MIN_STREAM_BYTES.div_ceil(block_bytes) as u32;
    let max_blocks = (blocks.len() as u32).div_ceil(PARALLEL_STREAM_COUNT);
    std::iter::from_fn(move || {
        let remaining_blocks = blocks.len() as u32;
        let block_count = (remaining_blocks / FINAL_STREAM_COUNT)
            .min(max_blocks)
            .max(min_blocks)
            .min(remaining_blocks);
        blocks.start += block_count;
        (block_count > 0).then(|| blocks.start - block_count..blocks.start)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_cover_the_range_and_the_last_large_blocks_have_one_each() {
        for end in 8..2100 {
            let streams = Vec::from_iter(split_into_streams(7..end, 512 * 35_840));
            assert!(streams.iter().cloned().flatten().eq(7..end), "{streams:?}");
            let mut last_streams = streams.iter().rev().take(4);
            assert!(last_streams.all(|blocks| blocks.len() == 1), "{streams:?}");
            assert!(streams.len() <= 36, "{streams:?}");
            assert_eq!(split_into_streams(7..end, 512 * 4).next(), Some(7..end));
        }
    }
}
