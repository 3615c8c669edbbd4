//! A disk in memory, with the job semantics and the faults of a real one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use kvfleet_protocol::{
    BlockKey, BlockOwner, DataDirectory, DeletionLog, DirectoryStart, Payload, WorkerId,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;

use super::format::SlotRecord;
use super::recovery::{RecoveredDisk, WrittenSlot, link_records};
use crate::log::{LogIdentity, SavedLog};
use crate::ssd_space::SizedSlots;
use crate::wear::WearHistory;
use crate::{SsdErasure, SsdRead, SsdWrite};

/// A slot size in the upper half and a slot in the lower, so that one map holds every size.
type SlotAddress = u64;

fn compute_address(slot_bytes: u32, slot: u32) -> SlotAddress {
    u64::from(slot_bytes) << 32 | u64::from(slot)
}

/// What one job wrote.
struct WrittenRun<P> {
    first_slot: SlotAddress,
    first_record: SlotRecord,
    keys: Box<[BlockKey]>,
    payloads: Box<[P]>,
}

/// The slots of a run that no later write has replaced.
#[derive(Clone)]
struct LiveRange<P> {
    end_slot: SlotAddress,
    run: Arc<WrittenRun<P>>,
}

/// The part of an interrupted write that reaches the disk.
#[derive(Clone, Copy, Debug)]
pub enum TornWrite {
    PayloadsOnly,
    RecordsOnly,
}

/// A clone is a snapshot: restarting from an earlier one simulates an old disk.
#[derive(Clone)]
pub struct MemoryDisk<P> {
    /// By first slot.
    ranges: BTreeMap<SlotAddress, LiveRange<P>>,
    /// Slots whose payload fails its checksum.
    damaged_slots: FxHashSet<SlotAddress>,
    /// The blocks whose bytes torn writes have left under another record, or under none.
    hidden_blocks: Vec<(SlotAddress, BlockKey, Option<BlockOwner>)>,
    /// The starts that a directory has files for, the latest last.
    starts: Vec<DirectoryStart>,
    saved: SavedLog<LogIdentity>,
    wear_history: WearHistory,
    next_sequence_number: u64,
    is_full: bool,
}

impl<P> Default for MemoryDisk<P> {
    fn default() -> Self {
        Self {
            ranges: BTreeMap::new(),
            damaged_slots: FxHashSet::default(),
            hidden_blocks: Vec::new(),
            starts: Vec::new(),
            saved: SavedLog::default(),
            wear_history: WearHistory::default(),
            next_sequence_number: 0,
            is_full: false,
        }
    }
}

impl<P: Payload> MemoryDisk<P> {
    /// Records the start of a worker. A disk without one stands for no data directory.
    pub fn record_start(&mut self, id: WorkerId) {
        self.saved.metadata.evict_starts(&mut self.starts);
        self.starts.push(DirectoryStart { id, revision: 0 });
    }

    /// Returns the contents for a new store with the options of the one that wrote them.
    pub fn recover(&self) -> RecoveredDisk {
        let (mut records, mut written_slots) = (Vec::new(), Vec::new());
        for (&start_slot, LiveRange { end_slot, run }) in &self.ranges {
            let (slot_bytes, slots) = (
                (start_slot >> 32) as u32,
                start_slot as u32..*end_slot as u32,
            );
            let run_records = link_records(run.first_record, &run.keys);
            let live_records = run_records.skip((start_slot - run.first_slot) as usize);
            records.extend(
                slots
                    .clone()
                    .zip(live_records)
                    .map(|(slot, record)| WrittenSlot {
                        slot_bytes,
                        slot,
                        record,
                    }),
            );
            written_slots.push(SizedSlots { slot_bytes, slots });
        }
        written_slots.extend(self.hidden_blocks.iter().map(|&(slot, ..)| SizedSlots {
            slot_bytes: (slot >> 32) as u32,
            slots: slot as u32..slot as u32 + 1,
        }));
        let mut saved = self.saved.clone();
        saved.metadata.starts.clone_from(&self.starts);
        saved.metadata.first_sequence_number = Some(0);
        RecoveredDisk {
            needs_scrub: !self.hidden_blocks.is_empty(),
            records,
            written_slots,
            saved,
            directory: (self.starts.last())
                .map_or(DataDirectory::Absent, |start| DataDirectory::Open(start.id)),
            wear_history: self.wear_history.clone(),
            record_bytes: 0,
        }
    }

    /// Returns the job's blocks, with `None` for each whose slot is damaged or holds another key.
    pub fn read(&self, job: &SsdRead) -> Vec<Option<P>> {
        let mut payloads = Vec::with_capacity(job.keys.len());
        let mut current_range = None;
        for (key, slot) in job
            .keys
            .iter()
            .zip(compute_address(job.slot_bytes, job.first_slot)..)
        {
            current_range = current_range
                .filter(|range: &&LiveRange<P>| slot < range.end_slot)
                .or_else(|| self.find_range(slot));
            payloads.push(current_range.and_then(|LiveRange { run, .. }| {
                let offset = (slot - run.first_slot) as usize;
                (run.keys[offset] == *key && !self.damaged_slots.contains(&slot))
                    .then(|| run.payloads[offset].clone())
            }));
        }
        payloads
    }

    pub fn write(&mut self, job: &SsdWrite<P>) -> io::Result<()> {
        let first_slot = compute_address(job.slot_bytes, job.first_slot);
        let slots = first_slot..first_slot + job.keys.len() as u64;
        if self.is_full && slots.clone().any(|slot| self.find_range(slot).is_none()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.erase_slots(slots.clone());
        if let Some(history) = &job.wear_history {
            self.wear_history.clone_from(history);
        }
        self.next_sequence_number += 1;
        let run = Arc::new(WrittenRun {
            first_slot: slots.start,
            first_record: job.build_first_record(self.next_sequence_number),
            keys: job.keys.as_slice().into(),
            payloads: job.payloads.as_slice().into(),
        });
        let end_slot = slots.end;
        self.ranges.insert(slots.start, LiveRange { end_slot, run });
        Ok(())
    }

    /// Executes a part of `job`, as a crash or a power loss does.
    pub fn tear_write(&mut self, job: &SsdWrite<P>, written_part: TornWrite) {
        let first_slot = compute_address(job.slot_bytes, job.first_slot);
        let slots = first_slot..first_slot + job.keys.len() as u64;
        let find_hidden_block = |slot| match written_part {
            TornWrite::PayloadsOnly => {
                Some((slot, job.keys[(slot - first_slot) as usize], job.owner))
            }
            TornWrite::RecordsOnly => {
                let run = &self.find_range(slot)?.run;
                Some((
                    slot,
                    run.keys[(slot - run.first_slot) as usize],
                    run.first_record.owner,
                ))
            }
        };
        let mut hidden_blocks = self.hidden_blocks.clone();
        hidden_blocks.extend(slots.clone().filter_map(find_hidden_block));
        if matches!(written_part, TornWrite::PayloadsOnly) || self.write(job).is_ok() {
            self.hidden_blocks = hidden_blocks;
            self.damaged_slots.extend(slots);
        }
    }

    pub fn erase(&mut self, job: &SsdErasure) {
        for SizedSlots { slot_bytes, slots } in job.iter_erased_slots() {
            let get_address = |slot| compute_address(*slot_bytes, slot);
            self.erase_slots(get_address(slots.start)..get_address(slots.end));
        }
        if let Some((saved, start)) = self.starts.last_mut().zip(job.start) {
            *saved = start;
        }
        if let Some(write) = &job.log_write {
            self.saved.apply_write(write);
        }
    }

    pub fn get_deletion_log(&self) -> &DeletionLog {
        &self.saved.log
    }

    /// Returns the owners of all bytes on the disk, those of evicted blocks included.
    pub fn list_owners(&self) -> impl Iterator<Item = Option<BlockOwner>> {
        (self.ranges.values())
            .map(|range| range.run.first_record.owner)
            .chain(self.hidden_blocks.iter().map(|&(.., owner)| owner))
    }

    /// Returns the keys of all bytes on the disk, those of evicted blocks included.
    pub fn list_keys(&self) -> impl Iterator<Item = &BlockKey> {
        (self.ranges.iter())
            .flat_map(|(start_slot, LiveRange { end_slot, run })| {
                &run.keys
                    [(start_slot - run.first_slot) as usize..(end_slot - run.first_slot) as usize]
            })
            .chain(self.hidden_blocks.iter().map(|(_, key, _)| key))
    }

    /// Damages about `fraction` of the written slots: half lose their record, and half keep it but
    /// fail their checksum when read.
    pub fn damage(&mut self, seed: u64, fraction: f64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let ranges = self.ranges.iter();
        let slots: Vec<SlotAddress> = ranges
            .flat_map(|(&start_slot, range)| start_slot..range.end_slot)
            .filter(|_| random.random_bool(fraction))
            .collect();
        for slot in slots {
            if random.random() {
                self.erase_slots(slot..slot + 1);
            } else {
                self.damaged_slots.insert(slot);
            }
        }
    }

    /// While the file system is full, only slots that already hold data can be written.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    fn find_range(&self, slot: SlotAddress) -> Option<&LiveRange<P>> {
        let (_, range) = self.ranges.range(..=slot).next_back()?;
        (slot < range.end_slot).then_some(range)
    }

    fn erase_slots(&mut self, slots: std::ops::Range<SlotAddress>) {
        while let Some((&start_slot, range)) = self.ranges.range_mut(..slots.end).next_back()
            && range.end_slot > slots.start
        {
            let remainder = (range.end_slot > slots.end).then(|| range.clone());
            if start_slot < slots.start {
                range.end_slot = slots.start;
            } else {
                self.ranges.remove(&start_slot);
            }
            self.ranges
                .extend(remainder.map(|range| (slots.end, range)));
        }
        if !self.damaged_slots.is_empty() {
            self.damaged_slots.retain(|slot| !slots.contains(slot));
            self.hidden_blocks
                .retain(|(slot, ..)| !slots.contains(slot));
        }
    }
}
