//! Software prefetching, for loads whose addresses are known well before their use.

pub(crate) use kvfleet_protocol::prefetch::{prefetch_bytes, prefetch_line, prefetch_value};

/// One pass over a batch. Each pass reads what the one before loaded, and starts the loads that
/// depend on it, so that the batch waits for memory once for each level of pointers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PrefetchStage {
    First,
    Second,
    Third,
}

impl PrefetchStage {
    pub const ALL: [Self; 3] = [Self::First, Self::Second, Self::Third];
}

/// Starts loading `slice[index]`, which need not exist.
#[inline]
pub(crate) fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_bytes(slice.as_ptr().wrapping_add(index).cast(), size_of::<T>());
}
