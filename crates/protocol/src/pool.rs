//! What pool clients exchange with schedulers and workers.
//!
//! A client names blocks by [`PoolKey`]s. Every node derives the storage keys itself, from those
//! and the authenticated tenant, so a client cannot name a block of another tenant or of the
//! serving path.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{BlockKey, BlockRange, Chain, FetchStep, Location, LogPosition, NodeId};

/// The most keys in a pool client's chain.
pub const MAX_POOL_KEYS: usize = 1 << 16;
/// The largest value that a pool client stores.
pub const MAX_POOL_VALUE_BYTES: usize = 256 << 20;
/// The largest frame from a pool client: its keys, a length for each, and a header.
pub const MAX_POOL_FRAME_BYTES: usize = MAX_POOL_KEYS * (18 + 5) + 4096;

/// The [`crate::CacheScope::salt`] of values that have no salt. On disks of release 0.3.0, all have 0.
pub const NO_POOL_SALT: u64 = 4;

/// A salt, and the deletions that preceded a pool client's request. It is valid for every client of
/// the tenant, in any process, and holds no resource.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolScope {
    pub salt: u64,
    pub epoch: u64,
    pub position: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeAnswer {
    /// For a request that starts at the time of the answer.
    pub scope: PoolScope,
    /// The scheduler has had every deletion that may cover the salt for at least this long. `None`
    /// if there is none.
    pub deletion_age: Option<Duration>,
    /// Those of the query's `workers` that may lack such a deletion.
    pub lagging_workers: Vec<NodeId>,
}

/// A hash of one of a client's opaque keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolKey(#[serde(with = "serde_bytes")] pub [u8; 16]);

fn hash_fields(fields: &[&[u8]]) -> [u8; 16] {
    let mut hasher = Sha256::new();
    fields.iter().for_each(|field| hasher.update(field));
    hasher.finalize().as_chunks().0[0]
}

impl PoolKey {
    pub fn from_bytes(key: &[u8]) -> Self {
        Self(hash_fields(&[key]))
    }

    /// Returns the first key of a chain in a scope with `salt`. A stored value has one owner, so two
    /// salts must not share a key.
    pub fn bind_salt(self, salt: u64) -> Self {
        Self(hash_fields(&[
            b"kvfleet-salt-v01",
            &salt.to_le_bytes(),
            &self.0,
        ]))
    }
}

/// Returns the storage keys of `keys` for `tenant`. Each hashes 48 bytes, where a key of the
/// serving path hashes 64, so the two kinds never have the same input.
pub fn derive_pool_chain(tenant: &str, keys: &[PoolKey]) -> Chain {
    let mut parent = hash_fields(&[b"kvfleet-tenant-1", tenant.as_bytes()]);
    let derive_key = |key: &PoolKey| {
        parent = hash_fields(&[b"kvfleet-pool-v01", &parent, &key.0]);
        BlockKey(parent)
    };
    keys.iter().map(derive_key).collect()
}

/// A client's question to a scheduler: with its [`PoolKey`]s on the wire, then with a [`Chain`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PoolQuery<K = Chain> {
    /// The answer lists the holders of every indexed block, best first.
    Locate {
        chain: K,
        salt: u64,
        /// That of the client.
        location: Location,
    },
    /// The answer names one worker for each of `blocks`, which have `byte_count` bytes in all. A
    /// block that already has a home goes to that home.
    Place {
        chain: K,
        blocks: BlockRange,
        byte_count: u64,
        /// If a deletion may have covered it, the answer is one step without blocks, which names
        /// the first block's worker.
        scope: Option<PoolScope>,
        location: Location,
    },
    /// Answered by a [`ScopeAnswer`], if the scheduler is ready.
    Scope {
        salt: u64,
        /// At most [`MAX_POOL_KEYS`]. See [`ScopeAnswer::lagging_workers`].
        workers: Vec<NodeId>,
    },
}

/// Sorted and disjoint steps, or `None` from a scheduler that is not ready.
pub type PoolAnswer = Option<Vec<FetchStep>>;

/// A client's request to a worker. `keys` starts at block 0 and ends at the last block concerned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PoolRequest {
    /// Answered like a fetch of the blocks from `first_index`.
    Get {
        keys: Vec<PoolKey>,
        first_index: u32,
    },
    /// Followed by one run of blocks with these `lengths`, and answered by a [`PutReply`].
    Put {
        keys: Vec<PoolKey>,
        lengths: Vec<u32>,
        /// The put fails if a deletion has covered the scope since it was opened. Only clients of
        /// release 0.5.0 omit it. Their values have [`NO_POOL_SALT`], and count as sent when the worker
        /// reads this. The tenant is always the authenticated one.
        scope: Option<PoolScope>,
    },
}

/// The worker's reason for not storing the blocks, if any.
pub type PutReply = Result<(), String>;
