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
