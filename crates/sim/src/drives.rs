//! The drives of a simulated worker, which outlive its processes.

use kvfleet_protocol::{BlockKey, BlockOwner, Payload, WorkerId};
use kvfleet_store::{DriveIndex, MemoryDisk, RecoveredDisk};

use crate::deletion::DriveHistory;

#[derive(Clone)]
pub(crate) struct Drive<P> {
    pub disk: MemoryDisk<P>,
    /// It keeps its contents, but cannot be opened, read or written.
    pub has_failed: bool,
    pub history: DriveHistory,
}

impl<P> Default for Drive<P> {
    fn default() -> Self {
        Self {
            disk: MemoryDisk::default(),
            has_failed: false,
            history: DriveHistory::default(),
        }
    }
}

/// Without a drive, it gets empty ones at the next start.
#[derive(Clone)]
pub(crate) struct Drives<P>(pub Vec<Drive<P>>);

impl<P> Default for Drives<P> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<P: Payload> Drives<P> {
    pub fn record_start(&mut self, seed: u64, default_count: usize) {
        if self.0.is_empty() {
            self.0.resize_with(default_count, Drive::default);
        }
        for (drive, index) in self
            .0
            .iter_mut()
            .zip(0..)
            .filter(|(drive, _)| !drive.has_failed)
        {
            drive.disk.record_start(WorkerId(seed ^ index));
            drive.history.record_start(WorkerId(seed ^ index));
        }
    }

    pub fn recover(&self) -> Vec<RecoveredDisk> {
        let recover_drive = |drive: &Drive<P>| match drive.has_failed {
            true => RecoveredDisk::create_unusable(),
            false => drive.disk.recover(),
        };
        self.0.iter().map(recover_drive).collect()
    }

    pub fn get_working_disk(&mut self, index: DriveIndex) -> Option<&mut MemoryDisk<P>> {
        let drive = &mut self.0[index];
        (!drive.has_failed).then_some(&mut drive.disk)
    }

    pub fn fail_drive(&mut self, seed: u64) {
        if let Some(index) = (seed as usize).checked_rem(self.0.len()) {
            self.0[index].has_failed = true;
        }
    }

    pub fn repair_drives(&mut self) {
        self.0.iter_mut().for_each(|drive| drive.has_failed = false);
    }

    pub fn set_full(&mut self, is_full: bool) {
        self.0
            .iter_mut()
            .for_each(|drive| drive.disk.set_full(is_full));
    }

    pub fn damage(&mut self, seed: u64, fraction: f64) {
        self.0
            .iter_mut()
            .for_each(|drive| drive.disk.damage(seed, fraction));
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &BlockKey> {
        self.0.iter().flat_map(|drive| drive.disk.list_keys())
    }

    pub fn list_owners(&self) -> impl Iterator<Item = Option<BlockOwner>> {
        self.0.iter().flat_map(|drive| drive.disk.list_owners())
    }
}
