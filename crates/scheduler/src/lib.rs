//! Block index, bookings, forecast and policies.

pub mod index;
pub mod pool;
pub mod planner;

/// A worker's position in the scheduler's tables. Indices are dense, and reused after removal.
pub type WorkerIndex = u32;
