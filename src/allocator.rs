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
