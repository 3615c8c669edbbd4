//! Rebuilds extents from the records of a disk's slots.

use std::cmp::Reverse;

use kvfleet_protocol::BlockKey;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::SsdWrite;
use crate::slots::SlotRange;

/// The chain position of the block in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotRecord {
    pub key: BlockKey,
    /// The head fingerprint of the previous key, or 0 for the first block of an extent.
    pub parent: u64,
    /// Grows with each write to the disk.
    pub sequence_number: u64,
    pub root: u32,
    pub block_index: u32,
}

impl<P> SsdWrite<P> {
    pub(super) fn build_first_record(&self, sequence_number: u64) -> SlotRecord {
        SlotRecord {
            key: self.keys[0],
            parent: self.parent.map_or(0, BlockKey::to_head_fingerprint),
            sequence_number,
            root: self.root,
            block_index: self.get_blocks().start,
        }
    }
}

/// Returns the records of consecutive `keys`, given the record of the first.
pub(super) fn link_records(
    first: SlotRecord,
    keys: &[BlockKey],
) -> impl Iterator<Item = SlotRecord> {
    let mut parent = first.parent;
    let keys = keys.iter().zip(first.block_index..);
    keys.map(move |(&key, block_index)| SlotRecord {
        key,
        parent: std::mem::replace(&mut parent, key.to_head_fingerprint()),
        block_index,
        ..first
    })
}

/// Consecutive blocks of one chain that a disk held at startup. Their bytes are checked when they
/// are read.
#[derive(Clone, Debug)]
pub struct RecoveredExtent {
    pub(crate) root: u32,
    pub(crate) first_index: u32,
    pub(crate) keys: Vec<BlockKey>,
    /// The slots of `keys`, in order.
    pub(crate) slots: Vec<SlotRange>,
    sequence_number: u64,
}

/// Links the records of distinct slots into extents, ordered from least to most recently written.
///
/// Eviction leaves a record in place, so a key may have several; the newest is used.
pub(super) fn rebuild_extents(mut records: Vec<(u32, SlotRecord)>) -> Vec<RecoveredExtent> {
    records.sort_by_key(|(_, record)| (record.block_index, Reverse(record.sequence_number)));
    let mut seen_keys = FxHashSet::default();
    let mut extents = Vec::<RecoveredExtent>::new();
    let mut extent_by_last_key = FxHashMap::<u64, usize>::default();
    for (slot, record) in records {
        let fingerprint = record.key.to_head_fingerprint();
        if record.block_index == u32::MAX || !seen_keys.insert(fingerprint) {
            continue;
        }
        let parent_extent_index =
            extent_by_last_key
                .remove(&record.parent)
                .filter(|&extent_index| {
                    let extent = &extents[extent_index];
                    extent.root == record.root
                        && extent.first_index + extent.keys.len() as u32 == record.block_index
                });
        let extent_index = parent_extent_index.unwrap_or_else(|| {
            extents.push(RecoveredExtent {
                root: record.root,
                first_index: record.block_index,
                keys: Vec::new(),
                slots: Vec::new(),
                sequence_number: 0,
            });
            extents.len() - 1
        });
        extent_by_last_key.insert(fingerprint, extent_index);
        let extent = &mut extents[extent_index];
        extent.keys.push(record.key);
        extent.sequence_number = extent.sequence_number.max(record.sequence_number);
        match extent.slots.last_mut() {
            Some(slots) if slots.end == slot => slots.end += 1,
            _ => extent.slots.push(slot..slot + 1),
        }
    }
    extents.sort_by_key(|extent| extent.sequence_number);
    extents
}
