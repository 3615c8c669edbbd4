//! The memory allocator.
//!
//! Nodes allocate a message on one thread and free it on another, which mimalloc does without
//! locks (journal/scheduler-driver.md). Its heap uses small pages, so that an idle
//! worker takes a few megabytes.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {
    wipes_freed_memory: AtomicBool::new(false),
};

struct Allocator {
    wipes_freed_memory: AtomicBool,
}

// SAFETY: each call passes its caller's guarantees on to mimalloc, and writes only to an allocation
// that the caller has given up or not yet received.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe {
            if self.wipes_freed_memory.load(Ordering::Relaxed) {
                pointer.write_bytes(0, layout.size());
                // The compiler could otherwise remove a write to memory that is about to be freed.
                std::hint::black_box(pointer);
            }
            MiMalloc.dealloc(pointer, layout);
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: see above.
        unsafe {
            if !self.wipes_freed_memory.load(Ordering::Relaxed) {
                return MiMalloc.realloc(pointer, layout, new_size);
            }
            let new_pointer =
                self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_pointer.is_null() {
                new_pointer.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}

/// Zeroes each allocation when it is freed, so that the heap keeps no bytes of a deleted block.
pub fn wipe_freed_memory() {
    ALLOCATOR.wipes_freed_memory.store(true, Ordering::Relaxed);
}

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

/// Like [`keep_freed_memory`], but [`purge_freed_memory`] still has an effect.
pub fn keep_freed_memory_until_purge() {
    // Only with a delay does mimalloc record the freed ranges. These are 24 days and 2 TiB.
    for option in [
        mimalloc::sys::mi_option_purge_delay,
        mimalloc::sys::mi_option_arena_purge_immediate_size,
    ] {
        mimalloc::option_set(option, i32::MAX.into());
    }
}

/// Returns the free ranges of the process to the kernel, but not the pages that a thread still owns.
pub fn purge_freed_memory() {
    // SAFETY: any thread may call it at any time.
    unsafe { mimalloc::sys::mi_arenas_purge() }
}

/// The unused part of an arena that is committed in advance would count against `RLIMIT_DATA`.
pub fn commit_arenas_on_demand() {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_eager_commit, 0);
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
