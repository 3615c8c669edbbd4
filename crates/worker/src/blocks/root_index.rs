//! Finds the unfinished work that shares blocks with a chain.

use kvfleet_protocol::{BlockKey, BlockRange};
use kvfleet_store::count_common_keys;
use smallvec::SmallVec;

/// Acquisitions or outbound streams by the first key of their chains. They are few, so a scan is
/// cheaper than an index with an entry for each block.
#[derive(Default)]
pub(super) struct RootIndex<Id>(Vec<(u64, Id)>);

impl<Id: Copy + PartialEq> RootIndex<Id> {
    pub fn insert(&mut self, chain: &[BlockKey], id: Id) {
        self.0.push((get_root_fingerprint(chain), id));
    }

    pub fn remove(&mut self, id: Id) {
        self.0.retain(|entry| entry.1 != id);
    }

    pub fn iter(&self) -> impl Iterator<Item = Id> {
        self.0.iter().map(|entry| entry.1)
    }

    /// Returns the entries whose chains may share a prefix with `chain`, oldest first.
    pub fn find_related(&self, chain: &[BlockKey]) -> SmallVec<[Id; 8]> {
        let related = self
            .0
            .iter()
            .filter(|entry| entry.0 == get_root_fingerprint(chain));
        related.map(|entry| entry.1).collect()
    }
}

fn get_root_fingerprint(chain: &[BlockKey]) -> u64 {
    chain.first().map_or(0, |key| key.to_head_fingerprint())
}

/// Returns the block indices at which the two chains have equal keys.
pub(super) fn find_shared_blocks(left: &[BlockKey], right: &[BlockKey]) -> BlockRange {
    if std::ptr::eq(left, right) {
        return 0..left.len() as u32;
    }
    0..count_common_keys(left, right)
}

pub(crate) fn is_within_chain(blocks: &BlockRange, chain: &[BlockKey]) -> bool {
    blocks.start <= blocks.end && blocks.end as usize <= chain.len()
}
