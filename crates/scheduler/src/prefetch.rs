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
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts loading a vector's elements, and the slot that its next one will take.
#[inline]
pub(crate) fn prefetch_vector<T>(elements: &[T]) {
    prefetch_bytes(
        elements.as_ptr().cast(),
        size_of_val(elements) + size_of::<T>(),
    );
}

#[inline]
fn prefetch_bytes(start: *const u8, byte_count: usize) {
    if byte_count == 0 {
        return;
    }
    let end = start.wrapping_add(byte_count);
    let mut line = start.map_addr(|address| address & !63);
    while line < end {
        prefetch_line(line);
        line = line.wrapping_add(64);
    }
}

/// One level of pointers. Each stage reads what the one before loaded, and starts the loads that depend on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PrefetchStage {
    First,
    Second,
    Third,
    Fourth,
}

impl PrefetchStage {
    pub const ALL: [Self; 4] = [Self::First, Self::Second, Self::Third, Self::Fourth];
}

/// Starts loading `slice[index]`, which need not exist.
#[inline]
pub(crate) fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_bytes(slice.as_ptr().wrapping_add(index).cast(), size_of::<T>());
}
