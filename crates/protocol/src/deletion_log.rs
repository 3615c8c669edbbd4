//! Who owns a block, and the replicated log that decides whether it is deleted.
//!
//! The log only grows, and any two copies merge to their union, so it needs no clock and no leader.
//! A block carries a digest of the deletions of its scope that its request's gateway knew. It is
//! covered once that differs from the digest of the deletions that its worker knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::TenantId;

/// A tenant, or one `cache_salt` of a tenant.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CacheScope {
    pub tenant: TenantId,
    /// An odd hash of the salt, or 0 without one. A deletion with 0 covers every salt.
    pub salt: u64,
}

impl CacheScope {
    pub fn new(tenant: &str, cache_salt: Option<&str>) -> Self {
        Self {
            tenant: TenantId::from_name(tenant),
            salt: Self::hash_salt(cache_salt),
        }
    }

    pub fn hash_salt(cache_salt: Option<&str>) -> u64 {
        cache_salt.map_or(0, |salt| XxHash3_64::oneshot(salt.as_bytes()) | 1)
    }
}

/// What decides a block's deletion and its tenant's cache share. Copies inherit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockOwner {
    pub scope: CacheScope,
    /// [`DeletionLog::get_epoch`] when the block's request was admitted.
    pub epoch: u64,
}

/// Whether a worker must confirm deletions. Of a name's records the greatest holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterChange {
    pub worker_name: Arc<str>,
    /// Even for a worker that joined, odd for one that was decommissioned.
    pub generation: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    Deletion(CacheScope),
    Roster(RosterChange),
}

/// Consecutive records of one issuer, which is a process's incarnation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSegment {
    pub issuer: u64,
    pub first_index: u32,
    pub records: Vec<LogRecord>,
}

/// The number of records that a log has of each issuer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogVersion(pub BTreeMap<u64, u32>);

impl LogVersion {
    pub fn get_record_count(&self, issuer: u64) -> u32 {
        self.0.get(&issuer).copied().unwrap_or(0)
    }

    /// Returns whether this version has every record of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        (other.0.iter()).all(|(&issuer, &count)| self.get_record_count(issuer) >= count)
    }

    /// Adds the records of `other`.
    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(&issuer, &count)| self.raise_count(issuer, count));
    }

    /// Adds the records of `segments`, which continue this version.
    pub fn advance(&mut self, segments: &[LogSegment]) {
        for segment in segments {
            let count = (segment.first_index).saturating_add(segment.records.len() as u32);
            self.raise_count(segment.issuer, count);
        }
    }

    fn raise_count(&mut self, issuer: u64, count: u32) {
        self.0
            .insert(issuer, count.max(self.get_record_count(issuer)));
    }
}

/// Every deletion, and the roster of the workers that must confirm them. No record is ever
/// dropped, since a disk with covered blocks may return at any time.
#[derive(Clone, Debug, Default)]
pub struct DeletionLog {
    records_by_issuer: BTreeMap<u64, Vec<LogRecord>>,
    version: LogVersion,
    /// The wrapping sum of the hashes of the deletions that name exactly this scope.
    digests: BTreeMap<CacheScope, u64>,
}

impl DeletionLog {
    pub fn get_version(&self) -> &LogVersion {
        &self.version
    }

    pub fn has_deletions(&self) -> bool {
        !self.digests.is_empty()
    }

    /// Adds a new record of this process, and returns it as a segment.
    pub fn append(&mut self, issuer: u64, record: LogRecord) -> LogSegment {
        let segment = LogSegment {
            issuer,
            first_index: self.version.get_record_count(issuer),
            records: vec![record],
        };
        self.merge(&segment);
        segment
    }

    /// Adds the records of `segment` that directly continue this log, and returns them.
    pub fn merge<'a>(&mut self, segment: &'a LogSegment) -> &'a [LogRecord] {
        let issuer = segment.issuer;
        let first_new_index = self.version.get_record_count(issuer);
        let new_records = (first_new_index.checked_sub(segment.first_index))
            .and_then(|known_count| segment.records.get(known_count as usize..))
            .unwrap_or_default();
        if new_records.is_empty() {
            return new_records;
        }
        for (record, index) in new_records.iter().zip(first_new_index..) {
            if let LogRecord::Deletion(scope) = record {
                let digest = self.digests.entry(*scope).or_default();
                let hash = XxHash3_64::oneshot_with_seed(issuer, &index.to_le_bytes());
                *digest = digest.wrapping_add(hash);
            }
        }
        let records = self.records_by_issuer.entry(issuer).or_default();
        records.extend_from_slice(new_records);
        self.version.0.insert(issuer, records.len() as u32);
        new_records
    }

    /// Returns up to `max_records` of the records that `version` lacks.
    pub fn list_segments_after(&self, version: &LogVersion, max_records: usize) -> Vec<LogSegment> {
        let mut remaining_count = max_records;
        let mut segments = Vec::new();
        for (&issuer, records) in &self.records_by_issuer {
            let first_index = version.get_record_count(issuer);
            let records = records.get(first_index as usize..).unwrap_or_default();
            let records = records[..records.len().min(remaining_count)].to_vec();
            remaining_count -= records.len();
            if !records.is_empty() {
                segments.push(LogSegment {
                    issuer,
                    first_index,
                    records,
                });
            }
        }
        segments
    }

    /// Returns a digest of the deletions that cover `scope`, which is 0 if there is none.
    pub fn get_epoch(&self, scope: CacheScope) -> u64 {
        let get_digest = |salt| self.digests.get(&CacheScope { salt, ..scope }).copied();
        let salt_digest = get_digest(scope.salt).filter(|_| scope.salt != 0);
        (get_digest(0).unwrap_or(0)).wrapping_add(salt_digest.unwrap_or(0))
    }

    /// Returns the owner of the blocks of a request of `scope` that is admitted now.
    pub fn get_owner(&self, scope: CacheScope) -> BlockOwner {
        let epoch = self.get_epoch(scope);
        BlockOwner { scope, epoch }
    }

    /// Returns whether a deletion covers the blocks of `owner`. Any deletion covers an unknown one.
    ///
    /// Blocks whose gateway knew more deletions than this log count as covered until it catches up.
    pub fn is_covered(&self, owner: Option<BlockOwner>) -> bool {
        self.has_deletions()
            && owner.is_none_or(|owner| ![0, owner.epoch].contains(&self.get_epoch(owner.scope)))
    }
}
