//! The jobs that a disk executes.
//!
//! A read or write covers consecutive blocks in consecutive slots, and pins them. The owner of any
//! job must return it to the store whatever the outcome.

use kvfleet_protocol::{BlockKey, BlockOwner, BlockRange, DirectoryStart, Timestamp};

use crate::drives::DriveIndex;
use crate::log::{LogIdentity, LogWrite};
use crate::pin::{Pin, ReservedBytes};
use crate::ssd_space::SizedSlots;
use crate::table::ExtentRange;
use crate::wear::WearHistory;

/// The most bytes of one SSD job, unless one block is larger.
pub const MAX_JOB_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub struct SsdRead {
    pub(crate) drive: DriveIndex,
    pub(crate) keys: Vec<BlockKey>,
    pub(crate) slot_bytes: u32,
    pub(crate) first_slot: u32,
    /// `None` for a probe, which is no use of the blocks and must not delay their expiry.
    pub(crate) used_at: Option<Timestamp>,
    /// DRAM for a buffer that no reader has reserved.
    pub(crate) reserved: ReservedBytes,
    pub(crate) extent_range: ExtentRange,
    pub(crate) byte_count: u64,
    pub(crate) pin: Pin,
}

impl SsdRead {
    pub fn get_drive(&self) -> DriveIndex {
        self.drive
    }

    /// Returns a copy for a thread that may never return it. It holds no pin and no DRAM, so only
    /// the original goes back to the store.
    pub fn clone_without_pin(&self) -> Self {
        Self {
            keys: self.keys.clone(),
            extent_range: self.extent_range.clone(),
            reserved: ReservedBytes::default(),
            pin: Pin::default(),
            ..*self
        }
    }

    pub fn get_keys(&self) -> &[BlockKey] {
        &self.keys
    }

    pub fn get_blocks(&self) -> BlockRange {
        self.extent_range.blocks.clone()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }
}

#[derive(Debug)]
pub struct SsdWrite<P> {
    pub(crate) drive: DriveIndex,
    pub(crate) keys: Vec<BlockKey>,
    pub(crate) payloads: Vec<P>,
    pub(crate) slot_bytes: u32,
    pub(crate) first_slot: u32,
    /// The slots that hold no bytes, and so take new space on the volume.
    pub(crate) empty_slot_count: u32,
    pub(crate) root: u32,
    pub(crate) owner: Option<BlockOwner>,
    pub(crate) last_use: Timestamp,
    /// The key before `keys` in the same extent.
    pub(crate) parent: Option<BlockKey>,
    /// Saved before the blocks.
    pub(crate) wear_history: Option<Box<WearHistory>>,
    pub(crate) extent_range: ExtentRange,
    pub(crate) byte_count: u64,
    pub(crate) pin: Pin,
}

impl<P> SsdWrite<P> {
    pub fn get_drive(&self) -> DriveIndex {
        self.drive
    }

    pub fn get_keys(&self) -> &[BlockKey] {
        &self.keys
    }

    /// Lets a driver convert the payloads to the form that its disk holds.
    pub fn get_payloads_mut(&mut self) -> &mut [P] {
        &mut self.payloads
    }

    pub fn get_payloads(&self) -> &[P] {
        &self.payloads
    }

    /// Returns what a disk needs, for a thread that may never return it. The pin stays in this job,
    /// which goes back to the store.
    pub fn detach_payloads(&mut self) -> Self {
        Self {
            keys: self.keys.clone(),
            payloads: std::mem::take(&mut self.payloads),
            wear_history: self.wear_history.take(),
            extent_range: self.extent_range.clone(),
            pin: Pin::default(),
            ..*self
        }
    }

    pub fn get_blocks(&self) -> BlockRange {
        self.extent_range.blocks.clone()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }
}

/// Erases freed slots and saves new records of the deletion log.
#[derive(Debug)]
pub struct SsdErasure {
    pub(crate) drive: DriveIndex,
    pub(crate) slots: Vec<SizedSlots>,
    /// The slots of covered blocks, which stay occupied because a read may still use them.
    pub(crate) pinned_slots: Vec<SizedSlots>,
    /// Occupied slots whose records lack their current owner.
    pub(crate) revealed_owners: Vec<(SizedSlots, BlockOwner)>,
    /// With this, the job confirms deletions, so every erased and replaced block must stay so after
    /// a power loss.
    pub(crate) log_write: Option<LogWrite<LogIdentity>>,
    /// A new revision to save.
    pub(crate) start: Option<DirectoryStart>,
}

impl SsdErasure {
    pub fn get_drive(&self) -> DriveIndex {
        self.drive
    }

    pub(crate) fn iter_erased_slots(&self) -> impl Iterator<Item = &SizedSlots> {
        self.slots.iter().chain(&self.pinned_slots)
    }

    pub fn confirms_deletions(&self) -> bool {
        self.log_write.is_some()
    }
}
