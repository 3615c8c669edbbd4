//! The extension module `kvfleet._native`. `kvfleet/_native.pyi` has its types and documentation.

#![cfg(feature = "extension")]

mod client;
mod memory;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use super::client::{NotStoredError, PoolClient, PoolError, RejectedError, UnavailableError};
}
