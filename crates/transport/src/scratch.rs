//! Buffers that a thread reuses, so that they stay in its core's cache.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

pub(crate) const SCRATCH_BYTES: usize = 256 << 10;
const MAX_SPARE_BUFFERS: usize = 4;

/// Vector instructions are slower across cache lines.
#[repr(align(64))]
struct AlignedBytes([u8; SCRATCH_BYTES]);

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Box<AlignedBytes>>> = RefCell::default();
}

/// [`SCRATCH_BYTES`] with unspecified contents.
pub(crate) struct ScratchBuffer(Option<Box<AlignedBytes>>);

impl Default for ScratchBuffer {
    fn default() -> Self {
        let spare = SPARE_BUFFERS.with_borrow_mut(Vec::pop);
        // SAFETY: zeros are valid bytes.
        Self(spare.or_else(|| Some(unsafe { Box::new_zeroed().assume_init() })))
    }
}

impl Drop for ScratchBuffer {
    fn drop(&mut self) {
        // Fails only while the thread exits.
        let _ = SPARE_BUFFERS.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARE_BUFFERS {
                spares.extend(self.0.take());
            }
        });
    }
}

impl Deref for ScratchBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0.as_ref().expect("only `drop` takes it").0
    }
}

impl DerefMut for ScratchBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0.as_mut().expect("only `drop` takes it").0
    }
}
