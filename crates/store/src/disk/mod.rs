//! Disks that execute SSD jobs: real files, and memory for the simulator.

mod clean_stop;
mod file;
mod format;
mod log_file;
mod memory;
mod migration;
mod open;
mod recovery;
mod released_log;
mod reserve;
mod slot_files;
mod starts;
mod wear_file;
mod worker_log;

pub use file::{DiskError, FileDisk, is_drive_failure, lock_directory};
pub(crate) use format::RECORD_BYTES;
pub use log_file::{LogFile, LogMetadata, LogWrite, SavedLog};
pub use memory::{MemoryDisk, TornWrite};
pub use open::open_regular_file;
pub use recovery::RecoveredDisk;
pub(crate) use recovery::{RecoveredExtent, merge_logs, rebuild_extents};
pub use worker_log::LogIdentity;
