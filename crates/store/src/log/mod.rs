//! The deletion log on disk, for workers and schedulers.

mod file;
mod released;
mod worker;

pub use file::{LogFile, LogMetadata, LogWrite, SavedLog};
pub(crate) use worker::open_worker_log;
pub use worker::{LogIdentity, read_log_identity};
