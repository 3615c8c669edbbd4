//! Allocation of the SSD tier. On each drive, each slot size has its own slots, and all share one capacity.

use crate::StoreOptions;
use crate::drives::DriveIndex;
use crate::extent::count_blocks;
use crate::slots::{SlotRange, SlotSet};

/// An index into the pairs of a drive and a slot size in use. There are a few hundred sizes at most.
pub(crate) type SlotClassIndex = u16;

/// The smallest slot for a value that is not a model block.
const MIN_SLOT_BYTES: u32 = 256;
/// Slot sizes keep this many leading bits of a value's size, which wastes at most an eighth.
const SLOT_SIZE_BITS: u32 = 4;
/// The unit in which file systems allocate space.
pub(crate) const PAGE_BYTES: u32 = 4096;
/// The erasure of a range that ends here truncates the files.
pub(crate) const FILE_END_SLOT: u32 = u32::MAX;

/// Returns the size of the slots that hold values of `value_bytes`.
pub(crate) fn compute_slot_bytes(value_bytes: u32, model_block_bytes: u64) -> u32 {
    if u64::from(value_bytes) == model_block_bytes {
        return value_bytes;
    }
    let value_bytes = value_bytes.max(MIN_SLOT_BYTES);
    value_bytes.next_multiple_of(1 << (value_bytes.ilog2() + 1 - SLOT_SIZE_BITS))
}

/// Consecutive slots of one size on one drive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SizedSlots {
    pub slot_bytes: u32,
    pub slots: SlotRange,
}

struct SlotClass {
    drive: DriveIndex,
    slot_bytes: u32,
    free_slots: SlotSet,
    quarantined_slots: SlotSet,
    /// The unoccupied slots beyond the capacity.
    excess_slots: SlotSet,
    /// The free and quarantined slots that may still hold bytes of an earlier block.
    unerased_slots: SlotSet,
}

impl SlotClass {
    /// Adds the unoccupied neighbors that share a page with `slots`. A file system frees a page only
    /// if one hole covers all of it.
    fn extend_to_pages(&self, slots: SlotRange) -> SlotRange {
        if self.slot_bytes.is_multiple_of(PAGE_BYTES) {
            return slots;
        }
        let find_range = |slot| {
            [
                &self.free_slots,
                &self.quarantined_slots,
                &self.excess_slots,
            ]
            .iter()
            .find_map(|set| set.find_range(slot))
        };
        let margin = PAGE_BYTES.div_ceil(self.slot_bytes);
        let before = slots.start.checked_sub(1).and_then(find_range);
        let start = before.map_or(slots.start, |range| range.start);
        let end = find_range(slots.end).map_or(slots.end, |range| range.end);
        start.max(slots.start.saturating_sub(margin))..end.min(slots.end.saturating_add(margin))
    }
}

#[derive(Clone, Default)]
struct DriveSpace {
    used_bytes: u64,
    /// The capacity without what is quarantined.
    usable_bytes: u64,
    is_lost: bool,
}

pub(crate) struct SsdSpace {
    classes: Vec<SlotClass>,
    options: StoreOptions,
    drives: Vec<DriveSpace>,
}

impl SsdSpace {
    pub fn new(options: StoreOptions) -> Self {
        let drive = DriveSpace {
            usable_bytes: options.get_drive_bytes(),
            ..DriveSpace::default()
        };
        Self {
            classes: Vec::new(),
            options,
            drives: vec![drive; options.drive_count],
        }
    }

    pub fn get_drive(&self, class_index: SlotClassIndex) -> DriveIndex {
        self.classes[usize::from(class_index)].drive
    }

    pub fn get_slot_bytes(&self, class_index: SlotClassIndex) -> u32 {
        self.classes[usize::from(class_index)].slot_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.drives
            .iter()
            .filter(|drive| !drive.is_lost)
            .map(|drive| drive.used_bytes)
            .sum()
    }

    pub fn get_usable_bytes(&self) -> u64 {
        self.drives.iter().map(|drive| drive.usable_bytes).sum()
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.get_usable_bytes()
            .saturating_sub(self.get_used_bytes())
    }

    pub fn get_drive_used_bytes(&self, drive: DriveIndex) -> u64 {
        self.drives[drive].used_bytes
    }

    pub fn get_drive_free_bytes(&self, drive: DriveIndex) -> u64 {
        (self.drives[drive].usable_bytes).saturating_sub(self.drives[drive].used_bytes)
    }

    /// Ends the use and the erasure of the drive's slots, and returns their classes.
    pub fn lose_drive(&mut self, drive: DriveIndex) -> Vec<SlotClassIndex> {
        (self.drives[drive].usable_bytes, self.drives[drive].is_lost) = (0, true);
        let class_indices = 0..self.classes.len() as SlotClassIndex;
        class_indices
            .filter(|&index| self.get_drive(index) == drive)
            .collect()
    }

    /// Returns up to `slot_count` consecutive free slots that fit in the capacity, if any do.
    pub fn find_free_slots(
        &mut self,
        drive: DriveIndex,
        slot_bytes: u32,
        slot_count: u32,
    ) -> Option<SlotRange> {
        let fitting_count = (self.get_drive_free_bytes(drive)
            / self.options.get_charged_slot_bytes(slot_bytes))
        .min(slot_count.into());
        if fitting_count == 0 {
            return None;
        }
        let class = self.get_or_create_class(drive, slot_bytes);
        class.free_slots.find_best_fit(fitting_count as u32)
    }

    /// Takes `slots`, which no block occupies. Returns their class, and how many hold no bytes.
    pub fn occupy(
        &mut self,
        drive: DriveIndex,
        slot_bytes: u32,
        slots: &SlotRange,
    ) -> (SlotClassIndex, u32) {
        self.drives[drive].used_bytes +=
            u64::from(count_blocks(slots)) * self.options.get_charged_slot_bytes(slot_bytes);
        let class = self.get_or_create_class(drive, slot_bytes);
        let unerased_count = class.unerased_slots.get_slot_count();
        class.free_slots.remove(slots);
        class.excess_slots.remove(slots);
        class.unerased_slots.remove(slots);
        let overwritten_count = unerased_count - class.unerased_slots.get_slot_count();
        let class_index = self.find_class_index(drive, slot_bytes).unwrap_or_default();
        (
            class_index as SlotClassIndex,
            count_blocks(slots) - overwritten_count,
        )
    }

    /// Slots beyond a capacity that was lowered are not used again.
    pub fn free(&mut self, class_index: SlotClassIndex, slots: SlotRange) {
        let class = &mut self.classes[usize::from(class_index)];
        self.drives[class.drive].used_bytes -=
            u64::from(count_blocks(&slots)) * self.options.get_charged_slot_bytes(class.slot_bytes);
        if self.drives[class.drive].is_lost {
            return;
        }
        let end = (slots.end).min(count_slots(
            self.options.get_drive_bytes(),
            class.slot_bytes,
        ));
        if slots.start < end {
            class.free_slots.insert(slots.start..end);
        }
        if end < slots.end {
            class.excess_slots.insert(slots.start.max(end)..slots.end);
        }
        class.unerased_slots.insert(slots);
    }

    /// Sets the drive's free slots aside. On a full file system only slots that hold data can be written,
    /// and demotion continues within those.
    pub fn begin_quarantine(&mut self, drive: DriveIndex) {
        self.drives[drive].usable_bytes -= self.get_drive_free_bytes(drive);
        for class in self.iter_classes_mut(drive) {
            class.free_slots.move_all_to(&mut class.quarantined_slots);
        }
    }

    pub fn end_quarantine(&mut self, drive: DriveIndex) {
        self.drives[drive].usable_bytes = self.options.get_drive_bytes();
        for class in self.iter_classes_mut(drive) {
            class.quarantined_slots.move_all_to(&mut class.free_slots);
        }
    }

    /// Records that `slots`, which no block occupies, may hold bytes.
    pub fn mark_unerased(
        &mut self,
        drive: DriveIndex,
        SizedSlots { slot_bytes, slots }: SizedSlots,
    ) {
        let unerased_slots = &mut self.get_or_create_class(drive, slot_bytes).unerased_slots;
        unerased_slots.remove(&slots);
        unerased_slots.insert(slots);
    }

    /// Returns whether the files take more than the capacity. Slots that one size has freed stay
    /// allocated in its file until they are erased, while another size grows.
    pub fn is_overcommitted(&self, drive: DriveIndex) -> bool {
        let count_bytes = |class: &SlotClass| {
            u64::from(class.unerased_slots.get_slot_count())
                * self.options.get_charged_slot_bytes(class.slot_bytes)
        };
        let classes = self.classes.iter().filter(|class| class.drive == drive);
        self.drives[drive].used_bytes + classes.map(count_bytes).sum::<u64>()
            > self.options.get_drive_bytes()
    }

    pub fn has_unerased_slots(&self) -> bool {
        (self.classes.iter()).any(|class| {
            class.unerased_slots.get_slot_count() > 0 && !self.drives[class.drive].is_lost
        })
    }

    /// Returns the slots to erase. None may be allocated before the erasure ends.
    pub fn take_unerased_slots(&mut self, drive: DriveIndex) -> Vec<SizedSlots> {
        let mut ranges = Vec::new();
        for class in self.iter_classes_mut(drive) {
            let slot_bytes = class.slot_bytes;
            let slots = Vec::from_iter(std::mem::take(&mut class.unerased_slots).into_ranges());
            // The files shrink as the blocks beyond a lowered capacity leave.
            let tail = (class.excess_slots.find_range(FILE_END_SLOT - 1))
                .filter(|tail| slots.last().is_some_and(|last| last.end > tail.start));
            let slots = slots.into_iter().map(|slots| class.extend_to_pages(slots));
            ranges.extend(
                slots
                    .chain(tail)
                    .map(|slots| SizedSlots { slot_bytes, slots }),
            );
        }
        ranges
    }

    fn iter_classes_mut(&mut self, drive: DriveIndex) -> impl Iterator<Item = &mut SlotClass> {
        self.classes
            .iter_mut()
            .filter(move |class| class.drive == drive)
    }

    fn find_class_index(&self, drive: DriveIndex, slot_bytes: u32) -> Option<usize> {
        (self.classes.iter())
            .position(|class| (class.drive, class.slot_bytes) == (drive, slot_bytes))
    }

    fn get_or_create_class(&mut self, drive: DriveIndex, slot_bytes: u32) -> &mut SlotClass {
        let class_index = self.find_class_index(drive, slot_bytes).unwrap_or_else(|| {
            let slot_count = count_slots(self.options.get_drive_bytes(), slot_bytes);
            let (mut free_slots, mut excess_slots) = (SlotSet::default(), SlotSet::default());
            free_slots.insert(0..slot_count);
            excess_slots.insert(slot_count..FILE_END_SLOT);
            self.classes.push(SlotClass {
                drive,
                slot_bytes,
                free_slots,
                excess_slots,
                quarantined_slots: SlotSet::default(),
                unerased_slots: SlotSet::default(),
            });
            self.classes.len() - 1
        });
        &mut self.classes[class_index]
    }
}

/// Returns how many slots of `slot_bytes` a tier of `capacity_bytes` can address.
pub(crate) fn count_slots(capacity_bytes: u64, slot_bytes: u32) -> u32 {
    (capacity_bytes / u64::from(slot_bytes)).min(i32::MAX as u64) as u32
}
