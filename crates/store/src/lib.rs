//! A worker's DRAM and SSD tiers.
//!
//! [`Store`] does the bookkeeping of both tiers and no I/O. It hands out [`SsdRead`] and
//! [`SsdWrite`] jobs, which a driver executes on a [`FileDisk`] and the simulator on a
//! [`MemoryDisk`].

mod accounting;
mod disk;
mod events;
mod eviction;
mod extent;
mod insertion;
mod jobs;
mod slots;
mod store;
mod table;

pub use accounting::StoreCounters;
pub use disk::{DiskError, FileDisk, MemoryDisk, RecoveredExtent};
pub use events::SnapshotCursor;
pub use jobs::{SsdRead, SsdWrite};
pub use store::{Location, Locations, Pin, ReservedBytes, Store, StoreFull, StoreOptions};
pub use table::count_common_keys;
