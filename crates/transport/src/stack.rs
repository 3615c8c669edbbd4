//! Zeroes the stack memory in which a cipher has left plaintext, where no deletion reaches it.

/// Exceeds the stack depth of a cipher call, and of a read or write through rustls.
const WIPED_BYTES: usize = 16 << 10;

/// Calls `operation`, and then zeroes its stack frames.
pub(crate) fn call_and_wipe_stack<T>(operation: impl FnOnce() -> T) -> T {
    let result = call_in_new_frame(operation);
    zeroize::zeroize_stack::<WIPED_BYTES>();
    result
}

#[inline(never)]
fn call_in_new_frame<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}
