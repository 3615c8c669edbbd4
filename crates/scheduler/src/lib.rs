//! Block index, bookings, forecast and policies.

mod chain;
mod driver;
pub mod index;
mod machine;
pub mod monitor;
mod planner;
mod pool;
mod prefetch;
pub mod status;
mod table;

pub use driver::run_scheduler;
pub use machine::Scheduler;

/// A worker's position in the scheduler's tables. Indices are dense, and reused after removal.
pub type WorkerIndex = u32;
