//! Disks that execute SSD jobs: real files, and memory for the simulator.

mod clean_stop;
mod file;
mod format;
mod memory;
mod migration;
mod recovery;
mod reserve;
mod scan;
mod slot_files;
mod starts;
mod wear_file;

pub use file::{DiskError, FileDisk, check_locked_directory, is_drive_failure, lock_directory};
pub use memory::{MemoryDisk, TornWrite};
pub use recovery::RecoveredDisk;
pub(crate) use recovery::{RecoveredExtent, merge_logs, rebuild_extents};
pub use starts::list_starts;
