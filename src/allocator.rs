//! The memory allocator.
//!
//! Nodes allocate a message on one thread and free it on another, which mimalloc does without
//! locks (journal/scheduler-driver.md). Its heap uses small pages, so that an idle
//! worker takes a few megabytes.

use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COLLECTION_INTERVAL: Duration = Duration::from_secs(10);

/// mimalloc disables transparent huge pages for the whole process when its own heap has none,
/// but block buffers ask for them.
pub fn allow_requested_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_thp_disable(false) {
        tracing::debug!(%error, "cannot enable transparent huge pages");
    }
}

/// Stops the allocator from returning memory to the kernel. On a virtual machine, faulting it in
/// again can stall a thread for tens of milliseconds. See `journal/late-refusals.md`.
pub fn keep_freed_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
}

/// Returns the current thread's empty pages to the kernel at intervals. mimalloc's own schedule
/// counts allocations, so on a thread with few it keeps each size class near its peak
/// (journal/soak.md).
pub async fn collect_heap_periodically() {
    loop {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        mimalloc::collect(true);
    }
}

/// Moves a large heap into huge pages, at intervals. With a large fleet, most of a scheduler's
/// loads miss the TLB. Unlike huge pages at each page fault, this leaves a small heap alone, and
/// compacts memory on no thread that serves requests. See `journal/scheduler-saturation.md`.
#[cfg(target_os = "linux")]
pub fn collapse_heap_periodically() -> anyhow::Result<()> {
    const MIN_RESIDENT_BYTES: u64 = 256 << 20;
    /// Of all mappings, only the allocator's arenas are this large.
    const MIN_ARENA_BYTES: u64 = 512 << 20;
    let process = procfs::process::Process::myself()?;
    loop {
        std::thread::sleep(Duration::from_secs(2));
        if process.statm()?.resident * procfs::page_size() < MIN_RESIDENT_BYTES {
            continue;
        }
        let ranges = process.maps()?.into_iter().map(|map| map.address);
        for (start, end) in ranges.filter(|(start, end)| end - start >= MIN_ARENA_BYTES) {
            // SAFETY: this advice changes no contents. It fails harmlessly before Linux 6.1.
            unsafe { nix::libc::madvise(start as _, (end - start) as _, nix::libc::MADV_COLLAPSE) };
        }
    }
}
