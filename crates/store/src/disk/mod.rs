//! Disks that execute SSD jobs: real files, and memory for the simulator.

mod file;
mod format;
mod memory;
mod recovery;

pub use file::{DiskError, FileDisk};
pub use memory::MemoryDisk;
pub use recovery::RecoveredExtent;
