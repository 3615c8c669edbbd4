//! Operations on chains and on ranges of their blocks.

use kvfleet_protocol::{BlockRange, FetchStep};
use smallvec::SmallVec;

/// Appends `step`, or extends the last step if it is adjacent and has the same sources.
pub(crate) fn append_fetch_step(steps: &mut Vec<FetchStep>, step: FetchStep) {
    match steps.last_mut() {
        Some(last) if last.blocks.end == step.blocks.start && last.sources == step.sources => {
            last.blocks.end = step.blocks.end;
        }
        _ => steps.push(step),
    }
}

/// Splits `blocks` at every boundary of `items`, which are sorted by their first block. Visits each
/// subrange with the items that cover it, and their ends.
pub(crate) fn visit_subranges<T>(
    items: impl Iterator<Item = (T, BlockRange)>,
    blocks: BlockRange,
    mut visit: impl FnMut(BlockRange, &mut [(T, u32)]),
) {
    let (mut upcoming, mut covering) = (items.peekable(), SmallVec::<[_; 8]>::new());
    let mut start = blocks.start;
    while start < blocks.end {
        while let Some((item, range)) = upcoming.next_if(|(_, range)| range.start <= start) {
            covering.push((item, range.end));
        }
        covering.retain(|&mut (_, end)| end > start);
        let next_start = upcoming.peek().map(|(_, range)| range.start);
        let ends = covering.iter().map(|&(_, end)| end);
        let end = ends.chain(next_start).fold(blocks.end, u32::min);
        visit(start..end, &mut covering);
        start = end;
    }
}
