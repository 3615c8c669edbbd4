//! Completion client and pool client.

mod completion;
mod pool;

pub use completion::*;
pub use pool::{PoolClient, PoolClientOptions, PoolError, PoolSalt, PoolScope};
