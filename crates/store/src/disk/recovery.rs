//! Rebuilds extents from the records of a disk's slots.

use std::cmp::Reverse;

use kvfleet_protocol::{BlockKey, BlockOwner, DataDirectory, DeletionLog, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{LogIdentity, SavedLog};
use crate::SsdWrite;
use crate::extent::MAX_EXTENDABLE_SPANS;
use crate::ssd_space::SizedSlots;
use crate::wear::WearHistory;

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
    pub owner: Option<BlockOwner>,
    pub last_use: Timestamp,
}

pub(super) struct WrittenSlot {
    pub slot_bytes: u32,
    pub slot: u32,
    pub record: SlotRecord,
}

impl<P> SsdWrite<P> {
    pub(super) fn build_first_record(&self, sequence_number: u64) -> SlotRecord {
        SlotRecord {
            key: self.keys[0],
            parent: self.parent.map_or(0, BlockKey::to_head_fingerprint),
            sequence_number,
            root: self.root,
            block_index: self.get_blocks().start,
            owner: self.owner,
            last_use: self.last_use,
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

/// What a disk held at startup. The default is for a worker without one.
#[derive(Clone, Debug, Default)]
pub struct RecoveredDisk {
    pub(crate) extents: Vec<RecoveredExtent>,
    /// The slots that may hold bytes, whether of an extent or not.
    pub(crate) written_slots: Vec<SizedSlots>,
    /// A record may describe other bytes than its slot holds.
    pub needs_scrub: bool,
    pub(crate) saved: SavedLog<LogIdentity>,
    pub(crate) directory: DataDirectory,
    pub(crate) wear_history: WearHistory,
}

impl RecoveredDisk {
    /// Returns the value for a data directory that cannot be opened.
    pub fn create_unusable() -> Self {
        Self {
            directory: DataDirectory::Unusable,
            ..Self::default()
        }
    }
}

/// Consecutive blocks of one chain. Their bytes are checked when they are read.
#[derive(Clone, Debug)]
pub(crate) struct RecoveredExtent {
    pub root: u32,
    pub first_index: u32,
    pub keys: Vec<BlockKey>,
    pub owner: Option<BlockOwner>,
    /// The slots of `keys` in order, with their last use, which is never before that of later keys.
    pub runs: Vec<(SizedSlots, Timestamp)>,
    /// [`crate::extent::Extent::is_released`].
    pub is_released: bool,
    sequence_number: u64,
}

impl RecoveredExtent {
    /// Applies [`DeletionLog::convert_released_owner`] if release 0.3.0 may have written the extent.
    /// `first_sequence_number` is the saved [`LogIdentity::first_sequence_number`].
    pub(super) fn convert_released_owner(
        &mut self,
        log: &DeletionLog,
        first_sequence_number: Option<u64>,
        block_bytes: u64,
    ) {
        let has_values =
            (self.runs.iter()).any(|(run, _)| u64::from(run.slot_bytes) != block_bytes);
        self.is_released = first_sequence_number.is_none_or(|first| self.sequence_number < first);
        if has_values || self.is_released {
            self.owner = (self.owner)
                .map(|owner| log.convert_released_owner(owner, has_values, self.is_released));
        }
    }
}

/// Links the records of distinct slots into extents, ordered from least to most recently written.
///
/// An evicted record stays until its slot is erased or reused, so a key may have several; the newest is used.
pub(super) fn rebuild_extents(mut records: Vec<WrittenSlot>) -> Vec<RecoveredExtent> {
    records.sort_by_key(|WrittenSlot { record, .. }| {
        (record.block_index, Reverse(record.sequence_number))
    });
    let mut seen_keys = FxHashSet::default();
    let mut extents = Vec::<RecoveredExtent>::new();
    let mut extent_by_last_key = FxHashMap::<u64, usize>::default();
    for WrittenSlot {
        slot_bytes,
        slot,
        record,
    } in records
    {
        let fingerprint = record.key.to_head_fingerprint();
        if record.block_index == u32::MAX || !seen_keys.insert(fingerprint) {
            continue;
        }
        let parent_extent_index =
            extent_by_last_key
                .remove(&record.parent)
                .filter(|&extent_index| {
                    let extent = &extents[extent_index];
                    (extent.root, extent.owner) == (record.root, record.owner)
                        && extent.runs.len() < MAX_EXTENDABLE_SPANS
                        && extent.first_index + extent.keys.len() as u32 == record.block_index
                });
        let extent_index = parent_extent_index.unwrap_or_else(|| {
            extents.push(RecoveredExtent {
                root: record.root,
                first_index: record.block_index,
                keys: Vec::new(),
                owner: record.owner,
                runs: Vec::new(),
                is_released: false,
                sequence_number: 0,
            });
            extents.len() - 1
        });
        extent_by_last_key.insert(fingerprint, extent_index);
        let extent = &mut extents[extent_index];
        extent.keys.push(record.key);
        extent.sequence_number = extent.sequence_number.max(record.sequence_number);
        match extent.runs.last_mut() {
            Some((run, last_use))
                if (run.slot_bytes, run.slots.end, *last_use)
                    == (slot_bytes, slot, record.last_use) =>
            {
                run.slots.end += 1;
            }
            _ => {
                let slots = slot..slot + 1;
                (extent.runs).push((SizedSlots { slot_bytes, slots }, record.last_use));
            }
        }
    }
    for extent in &mut extents {
        let mut latest_use = Timestamp::ZERO;
        for (_, last_use) in extent.runs.iter_mut().rev() {
            latest_use = latest_use.max(*last_use);
            *last_use = latest_use;
        }
    }
    extents.sort_by_key(|extent| extent.sequence_number);
    extents
}
