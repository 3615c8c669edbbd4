//! The workers' drives that a 200 must cover, attached or not.
//!
//! A drive whose latest start is also in the history of another drive that has started since is a
//! backup of that one, and outside the promise. All other drives have diverged.

use kvfleet_protocol::PlaceholderBlock;

use crate::NodeIndex;
use crate::drives::Drives;

/// Drives that were taken out of their worker, and that no operator has declared destroyed.
pub(super) struct DetachedDrives {
    pub node: NodeIndex,
    pub drives: Drives<PlaceholderBlock>,
}
