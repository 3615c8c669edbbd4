//! The handle of pinned blocks.

use smallvec::SmallVec;

use crate::table::ExtentRange;

/// Keeps blocks in every tier that holds them, until it is passed to [`crate::Store::unpin`].
#[derive(Debug, Default)]
pub struct Pin(pub(crate) SmallVec<[ExtentRange; 2]>);

impl Pin {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// DRAM that is set aside for blocks in flight, until they are inserted or it is passed to
/// [`crate::Store::release`].
#[derive(Debug, Default)]
pub struct ReservedBytes(pub(crate) u64);

impl ReservedBytes {
    pub fn get_byte_count(&self) -> u64 {
        self.0
    }
}
