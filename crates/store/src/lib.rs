//! A worker's DRAM and SSD tiers.
//!
//! [`Store`] does the bookkeeping of both tiers and no I/O. It hands out [`SsdRead`],
//! [`SsdWrite`] and [`SsdErasure`] jobs, which a driver executes on a [`FileDisk`] and the simulator on a
//! [`MemoryDisk`].

mod accounting;
mod disk;
mod events;
mod eviction;
mod extent;
mod handover;
mod insertion;
mod jobs;
mod purge;
mod queues;
mod slots;
mod ssd_space;
mod store;
mod table;

pub use accounting::StoreCounters;
pub use disk::{DiskError, FileDisk, MemoryDisk, RecoveredDisk};
pub use events::SnapshotCursor;
pub use insertion::Insertion;
pub use jobs::{SsdRead, SsdWrite};
pub use purge::SsdErasure;
pub use store::{Location, Locations, Pin, ReservedBytes, Store, StoreFull, StoreOptions};
pub use table::count_common_keys;
