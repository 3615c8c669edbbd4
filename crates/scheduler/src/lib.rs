//! Block index, bookings, forecast and policies.

mod average;
mod chain;
mod chain_history;
pub mod deletion;
mod driver;
mod health;
pub mod index;
mod planner;
mod prefetch;
mod prices;
mod replication;
mod roles;
mod state_machine;
pub mod status;
mod table;
pub mod telemetry;
mod topology;
mod workers;

pub use driver::{release_saved_labels, run_scheduler};
pub use state_machine::Scheduler;

/// No gateway takes this long to receive a plan and to admit or cancel it.
const PLAN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// The least time between two slices of one kind of background work.
const SLICE_INTERVAL: std::time::Duration = std::time::Duration::from_millis(1);

/// A worker's position in the scheduler's tables. Indices are dense, and reused after removal.
pub type WorkerIndex = u32;
/// The same for a deployment.
pub type DeploymentIndex = u16;
