//! Software prefetching, for loads whose addresses are known well before their use.

/// Starts loading the cache line at `address`, which need not be valid.
#[inline]
pub(crate) fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and SSE is part of the x86-64 baseline.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts loading every cache line of `value`.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for offset in (0..size).step_by(64).chain(size.checked_sub(1)) {
        prefetch_line(start.wrapping_add(offset));
    }
}
