//! Completion client and pool client.

mod completion;
mod pool;

pub use completion::*;
pub use pool::{
    Location, LocationName, PoolClient, PoolClientOptions, PoolError, PoolSalt, PoolScope,
};
