//! Disks that execute SSD jobs: real files, and memory for the simulator.

mod file;
mod format;
mod log_file;
mod memory;
mod migration;
mod open;
mod recovery;
mod slot_files;

pub use file::{DiskError, FileDisk};
pub use memory::MemoryDisk;
pub use recovery::RecoveredDisk;
pub(crate) use recovery::RecoveredExtent;
