//! Operations on chains and on ranges of their blocks.

use kvfleet_protocol::{BlockKey, FetchStep};

/// Returns the length of the common prefix. A key commits to all earlier ones, so it bisects.
pub(crate) fn count_common_blocks(first: &[BlockKey], second: &[BlockKey]) -> usize {
    if first.first() != second.first() {
        return 0;
    }
    let (mut low, mut high) = (0, first.len().min(second.len()));
    while low < high {
        let middle = low.midpoint(high);
        if first[middle] == second[middle] {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}

/// Appends `step`, or extends the last step if it is adjacent and has the same sources.
pub(crate) fn append_fetch_step(steps: &mut Vec<FetchStep>, step: FetchStep) {
    match steps.last_mut() {
        Some(last) if last.blocks.end == step.blocks.start && last.sources == step.sources => {
            last.blocks.end = step.blocks.end;
        }
        _ => steps.push(step),
    }
}
