//! Ties values to a `cache_salt`, and to the start of the request that computes them.

use kvfleet_protocol::{CacheScope, NO_POOL_SALT, PoolScope};

use super::{PoolClient, PoolError};

/// The hash of a `cache_salt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PoolSalt(pub u64);

impl PoolSalt {
    /// For values that may belong to any salt. Every deletion of their tenant covers them.
    pub const UNKNOWN: Self = Self(CacheScope::UNKNOWN_SALT);

    pub fn new(cache_salt: Option<&str>) -> Self {
        Self(cache_salt.map_or(NO_POOL_SALT, |_| CacheScope::hash_salt(cache_salt)))
    }
}

impl PoolClient {
    /// Asks a scheduler for the scope of a request with `salt` that starts now.
    pub fn open_scope(&self, salt: PoolSalt) -> Result<PoolScope, PoolError> {
        (self.interactive_threads).run_call(self.is_interrupted, |threads| {
            threads.run_operation(async |client| self.directory.fetch_scope(client, salt.0).await)
        })
    }

    /// Returns a client for the values of the salt of `scope`, which shares this one's threads and
    /// connections. A deletion of that salt erases the values, and fails later puts in `scope`.
    pub fn with_scope(&self, scope: PoolScope) -> Self {
        Self {
            interactive_threads: self.interactive_threads.clone(),
            bulk_threads: self.bulk_threads.clone(),
            directory: self.directory.clone(),
            congestion: self.congestion.clone(),
            scope: Some(scope),
            ..*self
        }
    }
}
