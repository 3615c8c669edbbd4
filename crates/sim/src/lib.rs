//! Virtual time, a network and faults around the real scheduler, gateway and worker logic.
//!
//! [`run_simulation`] turns a [`Scenario`] into the report that `kvfleet bench` gives for real
//! processes. The same scenario always gives the same history, on any number of threads.

mod cache_hints;
mod cache_policies;
mod clients;
mod degradation;
mod deletion;
mod deployments;
mod devices;
mod domain_router;
mod drives;
mod event;
mod fabric;
mod faults;
mod locations;
mod monitor;
mod network;
mod node;
mod parallel;
mod payload_mode;
mod pipeline;
mod queue;
mod random;
mod rate_limits;
mod recovery;
mod scenario;
mod script;
mod search;
mod seeds;
mod sessions;
mod shard;
mod simulation;
mod streams;
mod topology;
mod worker;

pub use degradation::RETRANSMISSION_TIMEOUT;
pub use deletion::{DeletionCounts, run_deletion_seed};
pub use domain_router::DomainRouting;
pub use locations::{Area, LocationOptions};
pub use network::NetworkConditions;
pub use parallel::choose_thread_count;
pub use recovery::check_fault_run;
pub use scenario::{PlantedBug, Scenario};
pub use script::{FaultKind, FaultLevel, FaultTarget, FaultTrigger, ScriptedFault, select_nodes};
pub use search::{Objective, RunScenario, Search, estimate_busy_workers};
pub use seeds::{FIRST_DEPLOYMENT_SEED, FLEX_SEEDS, add_random_faults, generate_scenario};
pub use simulation::run_simulation;
pub use topology::{NodeIndex, Topology};
