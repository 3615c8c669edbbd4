//! A worker's DRAM and SSD tiers.
//!
//! [`Store`] does the bookkeeping of both tiers and no I/O. It hands out [`SsdRead`],
//! [`SsdWrite`] and [`SsdErasure`] jobs, which a driver executes on a [`FileDisk`] and the simulator on a
//! [`MemoryDisk`]. Each job names one of the worker's drives.

mod accounting;
mod bisection;
mod bookkeeping;
mod coverage;
mod disk;
mod drives;
mod events;
mod extent;
mod jobs;
mod log;
mod options;
mod pin;
mod purge;
mod queues;
mod regular_file;
mod reuse;
mod slots;
mod ssd_space;
mod start_revision;
mod store;
mod table;
mod wear;

pub use accounting::StoreCounters;
pub use disk::{
    DiskError, FileDisk, MemoryDisk, RecoveredDisk, TornWrite, check_locked_directory,
    is_drive_failure, list_starts, lock_directory,
};
pub use drives::{DriveIndex, DriveStatus};
pub use events::SnapshotCursor;
pub use jobs::{MAX_JOB_BYTES, SsdErasure, SsdRead, SsdWrite};
pub use log::{LogFile, LogIdentity, LogMetadata, LogWrite, SavedLog, read_log_identity};
pub use options::StoreOptions;
pub use pin::{Pin, ReservedBytes};
pub use regular_file::open_regular_file;
pub use store::{Insertion, Location, Locations, PendingRun, Store, StoreFull};
pub use table::count_common_keys;
