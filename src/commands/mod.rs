//! One module for each subcommand, with its `Args` and its `run`.

pub mod bench;
pub mod bench_pool;
pub mod certs;
pub mod chaos;
pub mod confirm_roster;
pub mod decommission;
pub mod delete_cache;
pub mod demo;
pub mod describe_engine;
pub mod gateway;
pub mod scheduler;
mod scheduler_target;
pub mod simulate;
pub mod status;
pub mod traffic;
pub mod up;
pub mod usage;
pub mod worker;
