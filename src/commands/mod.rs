//! One module for each subcommand, with its `Args` and its `run`.

pub mod bench;
pub mod bench_pool;
pub mod certs;
pub mod chaos;
pub mod demo;
pub mod gateway;
pub mod scheduler;
pub mod simulate;
pub mod status;
pub mod up;
pub mod worker;
