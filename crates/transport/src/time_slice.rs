//! The scheduling of threads that move large blocks.

use std::cell::Cell;

/// Above the kernel's default of at most 3 ms.
const BULK_TIME_SLICE_NANOSECONDS: u64 = 4_000_000;

thread_local! {
    static IS_BULK_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Lengthens the calling thread's time slice. From Linux 6.12, a waking thread with a shorter slice
/// preempts it at once, so heartbeats and small fetches do not wait for the slice to end. Its share
/// of the CPU is unchanged, and older kernels ignore the value (journal/bulk-transfer.md).
pub(crate) fn mark_bulk_thread() {
    if IS_BULK_THREAD.replace(true) {
        return;
    }
    // SAFETY: all zeros is a valid `sched_attr`, and both calls get its address and its size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = BULK_TIME_SLICE_NANOSECONDS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
