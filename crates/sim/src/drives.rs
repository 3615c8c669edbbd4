//! The drives of a simulated worker, which outlive its processes.

use kvfleet_protocol::{BlockKey, BlockOwner, Payload, Timestamp, WorkerId};
use kvfleet_store::{DriveIndex, MemoryDisk, RecoveredDisk};

#[derive(Clone, Default)]
pub(crate) struct DriveHistory {
    /// Its first start, which all of its copies share.
    pub origin: Option<WorkerId>,
    last_start: Option<WorkerId>,
    /// The starts that were verified on it, or on the drive that it is a copy of.
    /// One appears again for each recorded write that separates the drive from its earlier copies.
    starts: Vec<WorkerId>,
    /// `MAX` from when a copy is put in until a scheduler has verified it.
    pub current_since: Timestamp,
}

impl DriveHistory {
    pub fn record_start(&mut self, id: WorkerId) {
        self.origin.get_or_insert(id);
        self.last_start = Some(id);
    }

    /// Makes this the history of a copy that is made now.
    pub fn record_copy(&mut self, is_worker_running: bool) {
        if is_worker_running {
            self.record_verification(Timestamp::MAX);
        }
        self.current_since = Timestamp::MAX;
    }

    pub fn record_verification(&mut self, now: Timestamp) {
        self.current_since = self.current_since.min(now);
        if self.starts.last() != self.last_start.as_ref() {
            self.starts.extend(self.last_start);
        }
    }

    pub fn record_divergence(&mut self) {
        self.starts.extend(self.starts.last().copied());
    }

    pub fn is_backup_of(&self, other: &Self) -> bool {
        other.starts.starts_with(&self.starts)
    }
}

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
