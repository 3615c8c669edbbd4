//! Huge pages for a scheduler's heap, without their page faults.

use std::collections::HashSet;
use std::mem::MaybeUninit;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc assigns address space to a class of sizes in chunks of 32 MiB, which begin with
/// metadata. An allocation of this size takes the rest of an unused chunk.
const CHUNK_BYTES: usize = 31 << 20;
const SPARE_CHUNK_COUNT: usize = 2;
/// A smaller heap gains little, and the spare chunks would be much of it.
const MIN_RESIDENT_KIB: i64 = 128 << 10;

/// Makes a large heap grow into huge pages that are already resident, so that a thread with a
/// latency target neither faults them in nor returns memory to the kernel.
///
/// Only ranges that this thread holds are eligible for huge pages. If the heap grows faster than
/// they are prepared, it gets small ones, whose faults are short (journal/scheduler-budget.md).
pub fn spawn_huge_page_thread() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    std::thread::spawn(|| {
        while getrusage(UsageWho::RUSAGE_SELF).is_ok_and(|usage| usage.max_rss() < MIN_RESIDENT_KIB)
        {
            std::thread::sleep(Duration::from_millis(100));
        }
        let mut prepared_addresses = HashSet::new();
        loop {
            // The allocator serves the lowest free chunk, which is also the next that it uses.
            let chunks = [(); SPARE_CHUNK_COUNT].map(|()| Vec::<u8>::with_capacity(CHUNK_BYTES));
            let new_chunk =
                (chunks.into_iter()).find(|chunk| prepared_addresses.insert(chunk.as_ptr()));
            match new_chunk {
                Some(mut chunk) => populate_huge_pages(chunk.spare_capacity_mut()),
                None => std::thread::sleep(Duration::from_millis(20)),
            }
        }
    });
}

fn populate_huge_pages(bytes: &mut [MaybeUninit<u8>]) {
    let first_page = bytes.as_ptr().align_offset(HUGE_PAGE_BYTES);
    for page in bytes[first_page..].chunks_exact_mut(HUGE_PAGE_BYTES) {
        let address = page.as_mut_ptr();
        let advise = |advice| {
            // SAFETY: `page` is borrowed exclusively, and its contents are unspecified. After a
            // failure, it has small pages.
            let _ = unsafe { madvise(address.cast(), HUGE_PAGE_BYTES, advice) };
        };
        advise(Advice::LinuxDontNeed);
        advise(Advice::LinuxHugepage);
        // SAFETY: `address` is the start of `page`.
        unsafe { address.write_volatile(MaybeUninit::new(0)) };
        // Otherwise `khugepaged` would later merge small pages while it locks the address space.
        advise(Advice::LinuxNoHugepage);
    }
}
