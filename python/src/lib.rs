//! The extension module `kvfleet._native`. `kvfleet/_native.pyi` has its types and documentation.

#![cfg(feature = "extension")]

mod client;
mod memory;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use super::client::{
        NotStoredError, PoolClient, PoolError, RejectedError, UnavailableError, hash_salt,
    };

    #[pymodule_export]
    const MAX_KEYS: usize = kvfleet_protocol::MAX_POOL_KEYS;
    #[pymodule_export]
    const UNKNOWN_SALT: u64 = kvfleet_client::PoolSalt::UNKNOWN.0;
}
