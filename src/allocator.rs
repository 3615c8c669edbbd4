//! The memory allocator.
//!
//! Nodes allocate a message on one thread and free it on another, which mimalloc does without
//! locks (journal/scheduler-driver.md). Its heap uses small pages by default, so that an idle
//! worker takes a few megabytes.

mod prefault;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

pub use prefault::spawn_prefault_thread;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The name and value of the environment variable that gives a new process a heap in huge pages.
pub const HUGE_PAGE_HEAP_VARIABLE: (&str, &str) = ("MIMALLOC_ALLOW_THP", "2");
/// A thread takes back at most this many of its full pages of one size when it frees a block in
/// them. mimalloc periodically visits all pages that a thread has, which takes milliseconds after
/// frees throughout a large heap (journal/scheduler-resync-pauses.md).
const MAX_RECLAIMED_PAGES: &str = "16";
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
/// (journal/soak.md). A heap in huge pages is left alone, because faulting them in again is slow.
pub async fn collect_heap_periodically() {
    while std::env::var_os(HUGE_PAGE_HEAP_VARIABLE.0).is_none() {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        mimalloc::collect(true);
    }
}

/// Moves the heap to huge pages that stay resident, for a command that reads much of it at random.
/// mimalloc reads the options before `main`, so this executes the command line again. Call it
/// before any side effect.
pub fn restart_with_huge_pages() {
    let Ok(executable) = std::env::current_exe() else {
        return;
    };
    if cfg!(target_os = "linux") && std::env::var_os(HUGE_PAGE_HEAP_VARIABLE.0).is_none() {
        let mut arguments = std::env::args_os();
        let error = Command::new(executable)
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .envs([HUGE_PAGE_HEAP_VARIABLE])
            .env("MIMALLOC_PURGE_DELAY", "-1")
            .env("MIMALLOC_PAGE_MAX_RECLAIM", MAX_RECLAIMED_PAGES)
            .exec();
        tracing::debug!(%error, "cannot restart with huge pages");
    }
}
