//! A request's limits on the caching of its blocks.

use serde::{Deserialize, Serialize};

/// The default sets no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CachePolicy {
    /// No block of the request is written to an SSD.
    pub is_memory_only: bool,
    /// Only the blocks that end within this many tokens are read from the cache or stay in it.
    /// It is at most the length of the client's prompt, and so excludes the answer.
    pub max_cached_tokens: Option<u32>,
}
