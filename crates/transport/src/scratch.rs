//! Buffers that a thread reuses, so that they stay in its core's cache.
//!
//! A spare buffer has only zeros, because no deletion would reach the bytes of its last block.

use std::cell::RefCell;
use std::ops::Deref;

use tokio::io::ReadBuf;

pub(crate) const SCRATCH_BYTES: usize = 256 << 10;
const MAX_SPARE_BUFFERS: usize = 4;

/// Vector instructions are slower across cache lines.
#[repr(align(64))]
struct AlignedBytes([u8; SCRATCH_BYTES]);

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Box<AlignedBytes>>> = RefCell::default();
}

/// [`SCRATCH_BYTES`], which are zeroed when it is dropped.
pub(crate) struct ScratchBuffer {
    bytes: Option<Box<AlignedBytes>>,
    /// The length of the prefix that may have been written.
    used_bytes: usize,
}

impl ScratchBuffer {
    pub fn get_prefix_mut(&mut self, byte_count: usize) -> &mut [u8] {
        self.used_bytes = self.used_bytes.max(byte_count);
        &mut self.bytes.as_mut().expect("only `drop` takes it").0[..byte_count]
    }

    /// Lets `read` fill the bytes from `offset` on. Returns its result and the number of new bytes.
    pub fn read_at<T>(
        &mut self,
        offset: usize,
        read: impl FnOnce(&mut ReadBuf<'_>) -> T,
    ) -> (T, usize) {
        let bytes = &mut self.bytes.as_mut().expect("only `drop` takes it").0;
        let mut free_space = ReadBuf::new(&mut bytes[offset..]);
        let (result, byte_count) = (read(&mut free_space), free_space.filled().len());
        self.used_bytes = self.used_bytes.max(offset + byte_count);
        (result, byte_count)
    }
}

impl Default for ScratchBuffer {
    fn default() -> Self {
        let spare = SPARE_BUFFERS.with_borrow_mut(Vec::pop);
        Self {
            // SAFETY: zeros are valid bytes.
            bytes: spare.or_else(|| Some(unsafe { Box::new_zeroed().assume_init() })),
            used_bytes: 0,
        }
    }
}

impl Drop for ScratchBuffer {
    fn drop(&mut self) {
        self.get_prefix_mut(self.used_bytes).fill(0);
        // Fails only while the thread exits.
        let _ = SPARE_BUFFERS.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARE_BUFFERS {
                spares.extend(self.bytes.take());
            }
        });
    }
}

impl Deref for ScratchBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes.as_ref().expect("only `drop` takes it").0
    }
}
