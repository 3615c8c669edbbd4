//! Faults in the heap's next pages before the allocator uses them.

use std::collections::BTreeSet;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc assigns address space to a class of sizes in aligned chunks, the lowest free one first.
const CHUNK_BYTES: usize = 32 << 20;
/// Allocations of these sizes locate the current chunk of each class.
const CLASS_PROBE_SIZES: [usize; 4] = [4 << 10, 64 << 10, 256 << 10, 1 << 20];
/// Each of these takes all of an unused chunk that follows its metadata.
const SPARE_PROBE_SIZES: [usize; 2] = [31 << 20; 2];
/// Chunks that are further apart are taken to be in different arenas.
const MAX_GAP_BYTES: usize = 512 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Keeps the chunks that are in use and the next unused ones resident, once the process has
/// `threshold_bytes` resident. A virtual machine can take 10 ms to fault in a huge page, which
/// would otherwise stall the allocating thread (journal/huge-page-heap.md).
pub fn spawn_prefault_thread(threshold_bytes: i64) {
    let first_chunks = locate_chunks(CLASS_PROBE_SIZES);
    std::thread::spawn(move || {
        let get_peak_bytes = || getrusage(UsageWho::RUSAGE_SELF).map(|usage| usage.max_rss() << 10);
        while get_peak_bytes().is_ok_and(|bytes| bytes < threshold_bytes) {
            std::thread::sleep(5 * POLL_INTERVAL);
        }
        let mut populated_chunks = BTreeSet::new();
        loop {
            let next_chunk = (locate_chunks(CLASS_PROBE_SIZES).into_iter())
                .chain(locate_chunks(SPARE_PROBE_SIZES))
                .chain(first_chunks)
                .find(|chunk| !populated_chunks.contains(chunk))
                .or_else(|| find_skipped_chunk(&populated_chunks));
            match next_chunk {
                Some(chunk) => {
                    populate_chunk(chunk);
                    populated_chunks.insert(chunk);
                }
                None => std::thread::sleep(POLL_INTERVAL),
            }
        }
    });
}

/// Returns the addresses of the chunks that serve allocations of `sizes`.
fn locate_chunks<const N: usize>(sizes: [usize; N]) -> [usize; N] {
    let probes = sizes.map(Vec::<u8>::with_capacity);
    (probes.each_ref()).map(|probe| probe.as_ptr().addr() & !(CHUNK_BYTES - 1))
}

/// A chunk that was filled between two probes can have pages that are allocated but untouched.
fn find_skipped_chunk(chunks: &BTreeSet<usize>) -> Option<usize> {
    std::iter::zip(chunks, chunks.iter().skip(1))
        .map(|(lower, &upper)| lower + CHUNK_BYTES..upper)
        .find(|gap| (1..=MAX_GAP_BYTES).contains(&gap.len()))
        .map(|gap| gap.start)
}

/// Each call of `madvise` blocks changes to the address space, so it covers one page.
fn populate_chunk(chunk: usize) {
    for address in (chunk..chunk + CHUNK_BYTES).step_by(HUGE_PAGE_BYTES) {
        let page = std::ptr::without_provenance_mut(address);
        // SAFETY: this advice changes no contents, and fails for a range that is not writable. After
        // a failure, the first access faults the page in.
        let _ = unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_gaps_within_an_arena_are_populated() {
        let find = |indices: &[usize]| {
            let chunks = indices.iter().map(|index| index * CHUNK_BYTES).collect();
            find_skipped_chunk(&chunks).map(|chunk| chunk / CHUNK_BYTES)
        };
        assert_eq!(find(&[1, 2, 3]), None);
        assert_eq!(find(&[1, 2, 1000, 1001]), None);
        assert_eq!(find(&[1, 2, 1000, 1003]), Some(1001));
    }
}
