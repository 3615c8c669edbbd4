//! What a deletion covers, and what workers and disks still have of it.

use std::collections::BTreeSet;

use kvfleet_protocol::{BlockKey, CacheScope, PlaceholderBlock};
use kvfleet_store::MemoryDisk;

use crate::worker::SimulatedWorker;

/// The documented rule: a deletion without a salt covers its tenant, and any other only its salt.
pub(super) fn is_scope_covered(deleted: CacheScope, stored: CacheScope) -> bool {
    deleted == stored || deleted == CacheScope { salt: 0, ..stored }
}

/// Returns the same value for a block under any epoch, which changes both halves of its key alike.
pub(super) fn get_content_id(key: BlockKey) -> u64 {
    let bits = u128::from_le_bytes(key.0);
    (bits ^ bits >> 64) as u64
}

pub(super) fn is_served(worker: &SimulatedWorker<PlaceholderBlock>, key: BlockKey) -> bool {
    !worker.get_store().locate(&[key], 0..1).is_empty()
}

pub(super) fn list_content_ids(disk: &MemoryDisk<PlaceholderBlock>) -> BTreeSet<u64> {
    disk.list_keys().copied().map(get_content_id).collect()
}
