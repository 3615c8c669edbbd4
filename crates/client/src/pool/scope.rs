//! Ties values to a `cache_salt`, and to the start of the request that computes them.

use std::time::{Duration, Instant};

use kvfleet_protocol::{CacheScope, NO_POOL_SALT, PoolScope};
use parking_lot::Mutex;

use super::{PoolClient, PoolError};

/// A scope can be refused once the log drops records that followed it, which takes `pool.max_idle_age`.
const MAX_DEFAULT_SCOPE_AGE: Duration = Duration::from_secs(1);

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

/// The scope that was last opened for a put without one, and when. Later puts reuse it, which saves
/// each a query: every deletion that follows their start follows that scope too.
#[derive(Default)]
pub(super) struct DefaultScope(Mutex<Option<(Instant, PoolScope)>>);

impl DefaultScope {
    pub fn get_recent_scope(&self) -> Option<PoolScope> {
        let (opened_at, scope) = self.0.lock().clone()?;
        (opened_at.elapsed() < MAX_DEFAULT_SCOPE_AGE).then_some(scope)
    }

    pub fn set_scope(&self, scope: PoolScope) {
        *self.0.lock() = Some((Instant::now(), scope));
    }

    pub fn clear_scope(&self) {
        *self.0.lock() = None;
    }
}

impl PoolClient {
    /// Asks a scheduler for the scope of a request with `salt` that starts now.
    pub fn open_scope(&self, salt: PoolSalt) -> Result<PoolScope, PoolError> {
        self.open_scope_since(salt, Instant::now())
    }

    /// Like [`open_scope`](Self::open_scope), for a request that started at `start_time`. If a
    /// deletion of `salt` may have followed that time, every put in the scope fails.
    pub fn open_scope_since(
        &self,
        salt: PoolSalt,
        start_time: Instant,
    ) -> Result<PoolScope, PoolError> {
        let state = (self.interactive_threads).run_call(self.is_interrupted, |threads| {
            threads.run_operation(async |client| {
                self.directory.fetch_scope(client, salt.0, start_time).await
            })
        })?;
        Ok(state.into_scope_since(start_time))
    }

    /// Returns the tenant of the latest answer. A reload can assign the API key to another one.
    pub fn get_tenant(&self) -> String {
        self.directory.get_tenant()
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
            default_scope: self.default_scope.clone(),
            ..*self
        }
    }
}
