//! Rebuilds extents from the records of the drives' slots, and one deletion log from theirs.

use std::cmp::Reverse;

use kvfleet_protocol::{BlockKey, BlockOwner, DataDirectory, DeletionLog, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use super::format::SlotRecord;
use crate::SsdWrite;
use crate::coverage::OutvotedLogs;
use crate::drives::DriveIndex;
use crate::extent::MAX_EXTENDABLE_SPANS;
use crate::log::{LogIdentity, SavedLog};
use crate::slots::SlotRange;
use crate::ssd_space::SizedSlots;
use crate::wear::WearHistory;

#[derive(Clone, Debug)]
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
    pub(super) records: Vec<WrittenSlot>,
    /// The slots that may hold bytes, whether of an extent or not.
    pub(crate) written_slots: Vec<SizedSlots>,
    /// A record may describe other bytes than its slot holds.
    pub needs_scrub: bool,
    pub(crate) saved: SavedLog<LogIdentity>,
    pub(crate) directory: DataDirectory,
    pub(crate) wear_history: WearHistory,
    /// What the disk writes for each slot besides its payload.
    pub(crate) record_bytes: u64,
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

#[derive(Clone, Debug)]
pub(crate) struct RecoveredRun {
    pub drive: DriveIndex,
    pub slot_bytes: u32,
    pub slots: SlotRange,
    /// Never before that of the extent's later runs.
    pub last_use: Timestamp,
}

/// Consecutive blocks of one chain. Their bytes are checked when they are read.
#[derive(Clone, Debug)]
pub(crate) struct RecoveredExtent {
    pub root: u32,
    pub first_index: u32,
    pub keys: Vec<BlockKey>,
    pub owner: Option<BlockOwner>,
    /// The slots of `keys` in order.
    pub runs: Vec<RecoveredRun>,
    /// [`crate::extent::Extent::is_released`].
    pub is_released: bool,
    write_order: u64,
}

impl RecoveredExtent {
    /// Applies [`DeletionLog::convert_released_owner`] if release 0.3.0 may have written the extent.
    fn convert_released_owner(&mut self, log: &DeletionLog, block_bytes: u64) {
        // Later releases give every value a salt. Their slots of another size with salt 0 are another
        // deployment's blocks.
        if self.is_released {
            let has_values = (self.runs.iter()).any(|run| u64::from(run.slot_bytes) != block_bytes);
            self.owner = (self.owner).map(|owner| log.convert_released_owner(owner, has_values));
        }
    }
}

/// Returns the union of the logs of the cluster that most `disks` belong to, and the same for each other
/// cluster. A disk of another cluster, or one that lacks a truncated record, loses its blocks, because
/// any may be deleted.
pub(crate) fn merge_logs(disks: &mut [RecoveredDisk]) -> (SavedLog<LogIdentity>, OutvotedLogs) {
    let clusters = || disks.iter().filter_map(|disk| disk.saved.metadata.cluster);
    let cluster =
        clusters().min_by_key(|&id| Reverse(clusters().filter(|&other| other == id).count()));
    let (mut log, mut outvoted_logs) = (DeletionLog::default(), OutvotedLogs::new());
    let mut metadata = LogIdentity {
        cluster,
        is_decommissioned: cluster.is_some(),
        ..LogIdentity::default()
    };
    let merge_log = |union: &mut DeletionLog, log: &DeletionLog| {
        for segment in log.list_segments_after(union.get_bounds()) {
            union.merge(&segment);
        }
    };
    for RecoveredDisk { saved, records, .. } in disks.iter_mut() {
        let identity = &saved.metadata;
        if identity.cluster == cluster {
            metadata.is_decommissioned &= identity.is_decommissioned;
            metadata.roster_version.merge(&identity.roster_version);
        } else if let Some(other_cluster) = identity.cluster {
            let outvoted = outvoted_logs.entry(other_cluster).or_default();
            merge_log(&mut outvoted.log, &saved.log);
            (outvoted.metadata.roster_version).merge(&identity.roster_version);
            (saved.log, *records) = Default::default();
        }
        metadata.is_converted |= identity.is_converted;
        metadata
            .released_roster
            .extend_from_slice(&identity.released_roster);
        merge_log(&mut log, &saved.log);
    }
    for disk in disks {
        if !disk
            .saved
            .log
            .get_version()
            .includes(&log.get_bounds().start)
        {
            disk.records.clear();
        }
    }
    (SavedLog { log, metadata }, outvoted_logs)
}

/// Returns the extents of `disks`, from least to most recently written. `log` is from [`merge_logs`].
pub(crate) fn rebuild_extents(
    disks: &[RecoveredDisk],
    log: &DeletionLog,
    block_bytes: u64,
) -> Vec<RecoveredExtent> {
    let is_behind = Vec::from_iter(
        disks
            .iter()
            .map(|disk| disk.saved.log.get_version() != log.get_version()),
    );
    let mut extents = link_extents(disks);
    extents.retain_mut(|extent| {
        let mut latest_use = Timestamp::ZERO;
        for run in extent.runs.iter_mut().rev() {
            latest_use = latest_use.max(run.last_use);
            run.last_use = latest_use;
        }
        extent.convert_released_owner(log, block_bytes);
        // The store compares blocks with new records only, and with the others at its verification.
        // By then a record that only another disk had may be truncated.
        !(log.is_covered(extent.owner) && extent.runs.iter().any(|run| is_behind[run.drive]))
    });
    extents.sort_by_key(|extent| extent.write_order);
    extents
}

/// An evicted record stays until its slot is erased or reused, so a key may have several; the newest is used.
fn link_extents(disks: &[RecoveredDisk]) -> Vec<RecoveredExtent> {
    // Sequence numbers order the writes of one disk only.
    let get_write_order = |record: &SlotRecord| match disks {
        [_] => record.sequence_number,
        _ => record.last_use.0,
    };
    let mut positions = Vec::new();
    for (drive, disk) in disks.iter().enumerate() {
        positions.extend(disk.records.iter().enumerate().map(
            |(index, WrittenSlot { record, .. })| {
                (
                    record.block_index,
                    Reverse(get_write_order(record)),
                    drive as u32,
                    index,
                )
            },
        ));
    }
    positions.sort_unstable();
    let mut seen_keys = FxHashSet::with_capacity_and_hasher(positions.len(), Default::default());
    let mut extents = Vec::<RecoveredExtent>::new();
    let mut extent_by_last_key = FxHashMap::<u64, usize>::default();
    for (_, Reverse(write_order), drive, index) in positions {
        let drive = drive as DriveIndex;
        let WrittenSlot {
            slot_bytes,
            slot,
            record,
        } = disks[drive].records[index];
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
                is_released: true,
                write_order: 0,
            });
            extents.len() - 1
        });
        extent_by_last_key.insert(fingerprint, extent_index);
        let extent = &mut extents[extent_index];
        extent.keys.push(record.key);
        extent.write_order = extent.write_order.max(write_order);
        extent.is_released &= (disks[drive].saved.metadata.first_sequence_number)
            .is_none_or(|first| record.sequence_number < first);
        match extent.runs.last_mut() {
            Some(run)
                if (run.drive, run.slot_bytes, run.slots.end, run.last_use)
                    == (drive, slot_bytes, slot, record.last_use) =>
            {
                run.slots.end += 1
            }
            _ => extent.runs.push(RecoveredRun {
                drive,
                slot_bytes,
                slots: slot..slot + 1,
                last_use: record.last_use,
            }),
        }
    }
    extents
}
