//! Who owns a block, and the log that decides whether it is deleted.
//!
//! Records are numbered by issuer, the scheduler process that accepted them. Deletions commute, so
//! two copies of the log merge to their union. A block carries a digest of the deletions of its
//! scope that its request's gateway knew, and is covered once its worker's digest differs.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::TenantId;

/// See [`DeletionLog::has_record_after`].
pub const MAX_SEARCHED_RECORDS: usize = 4096;
/// The truncated records of one issuer that stay in memory for [`DeletionLog::advance_epoch`].
const MAX_REMEMBERED_RECORDS: usize = 1024;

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
    /// For pool values whose salt is not recorded. Every deletion of their tenant covers them.
    pub const UNKNOWN_SALT: u64 = 2;
    /// For blocks of release 0.3.0 that are either such values or the blocks of requests without a
    /// salt. See [`crate::deletion_upgrade`].
    pub const AMBIGUOUS_SALT: u64 = 6;

    pub fn new(tenant: &str, cache_salt: Option<&str>) -> Self {
        Self {
            tenant: TenantId::from_name(tenant),
            salt: Self::hash_salt(cache_salt),
        }
    }

    pub fn hash_salt(cache_salt: Option<&str>) -> u64 {
        cache_salt.map_or(0, |salt| XxHash3_64::oneshot(salt.as_bytes()) | 1)
    }

    /// Returns whether `salt` is the hash of a salt. The constants for other cases are even.
    pub fn has_salt(self) -> bool {
        self.salt % 2 == 1
    }

    /// Returns whether a deletion of this scope covers the blocks of `scope`.
    pub fn covers(self, scope: Self) -> bool {
        self.tenant == scope.tenant
            && (self.salt == 0 || [self.salt, Self::UNKNOWN_SALT].contains(&scope.salt))
    }

    /// Returns the scopes whose digests a deletion of this scope is part of.
    fn iter_digest_scopes(self) -> impl Iterator<Item = Self> {
        let salts = [self.salt, Self::UNKNOWN_SALT, Self::AMBIGUOUS_SALT].into_iter();
        (salts.filter(move |&salt| self.salt != 0 || salt == 0))
            .map(move |salt| Self { salt, ..self })
    }
}

/// What decides a block's deletion and its tenant's cache share. Copies inherit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockOwner {
    pub scope: CacheScope,
    /// [`DeletionLog::get_epoch`] when the block's request was admitted, or a random value for a
    /// request that a deletion covers.
    pub epoch: u64,
    /// Distinguishes a pool client's values from the blocks of requests with their salt. It affects
    /// only the memory that they are charged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_salted_value: bool,
}

/// An index into the records of each issuer. An absent issuer has 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogVersion(BTreeMap<u64, u64>);

impl LogVersion {
    pub fn get_index(&self, issuer: u64) -> u64 {
        self.0.get(&issuer).copied().unwrap_or(0)
    }

    /// Counts the records before this version, truncated or not.
    pub fn count_records(&self) -> u64 {
        (self.0.values()).fold(0, |sum, &index| sum.saturating_add(index))
    }

    /// Returns whether this version has every record of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        (other.0.iter()).all(|(&issuer, &index)| self.get_index(issuer) >= index)
    }

    /// Adds the records of `other`.
    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(&issuer, &index)| self.raise_index(issuer, index));
    }

    /// Returns each issuer with its index.
    pub(crate) fn iter_indices(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|(&issuer, &index)| (issuer, index))
    }

    pub fn raise_index(&mut self, issuer: u64, index: u64) {
        if index > self.get_index(issuer) {
            self.0.insert(issuer, index);
        }
    }
}

/// The records that a log holds. Those before `start` are truncated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBounds {
    pub start: LogVersion,
    pub end: LogVersion,
}

impl LogBounds {
    pub fn merge(&mut self, other: &Self) {
        self.start.merge(&other.start);
        self.end.merge(&other.end);
    }

    /// Changes the bounds as merging `segments`, which were listed for them, changes the log.
    pub fn advance(&mut self, segments: &[LogSegment]) {
        for segment in segments {
            let end = segment.first_index + segment.scopes.len() as u64;
            self.start.raise_index(segment.issuer, segment.start);
            self.end.raise_index(segment.issuer, end);
        }
    }
}

/// Consecutive records of one issuer, and its truncation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSegment {
    issuer: u64,
    /// The issuer's records before this index are truncated.
    start: u64,
    /// [`IssuerRecords::truncated_digests`], for a receiver whose log ends before `start`.
    truncated_digests: Option<BTreeMap<TenantId, u64>>,
    /// For the same receiver, up to `start`. Release 0.5.0 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    truncated_tenants: Option<TenantIndex>,
    first_index: u64,
    /// Each record's tenant and salt.
    pub(crate) scopes: Vec<(TenantId, u64)>,
}

/// Which tenants the records of one issuer are of, truncated or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TenantIndex {
    /// The records before this index may be of any tenant.
    unknown_end: u64,
    /// No record of the tenant is at or after this index.
    ends: BTreeMap<TenantId, u64>,
}

impl TenantIndex {
    fn get_end(&self, tenant: TenantId) -> u64 {
        (self.ends.get(&tenant).copied().unwrap_or(0)).max(self.unknown_end)
    }

    fn copy_before(&self, max_end: u64) -> Self {
        let ends = self.ends.iter();
        Self {
            unknown_end: self.unknown_end,
            ends: (ends.map(|(&tenant, &end)| (tenant, end.min(max_end)))).collect(),
        }
    }
}

#[derive(Clone, Debug, Default)]
struct IssuerRecords {
    scopes: VecDeque<CacheScope>,
    /// The last of the records before `scopes`.
    truncated_scopes: VecDeque<CacheScope>,
    tenants: TenantIndex,
    /// The digests of the truncated deletions of whole tenants. Without them a truncation would
    /// change every key of such a tenant.
    truncated_digests: BTreeMap<TenantId, u64>,
}

/// The epochs in SSD format 2 depend on this function.
fn hash_record(issuer: u64, index: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(issuer, &(index as u32).to_le_bytes())
}

/// Adds `hash` to the digest of `key`, wrapping. A digest of 0 has no entry.
fn add_to_digest<K: Ord + Copy>(digests: &mut BTreeMap<K, u64>, key: K, hash: u64) {
    let digest = digests.entry(key).or_default();
    *digest = digest.wrapping_add(hash);
    if *digest == 0 {
        digests.remove(&key);
    }
}

#[derive(Clone, Debug, Default)]
pub struct DeletionLog {
    records_by_issuer: BTreeMap<u64, IssuerRecords>,
    bounds: LogBounds,
    /// The sum of the hashes of the deletions that name exactly this scope. That of
    /// [`CacheScope::UNKNOWN_SALT`] has those of all salts of its tenant.
    digests: BTreeMap<CacheScope, u64>,
}

impl DeletionLog {
    pub fn get_bounds(&self) -> &LogBounds {
        &self.bounds
    }

    pub fn get_version(&self) -> &LogVersion {
        &self.bounds.end
    }

    /// Returns the least version with every record that may be of `tenant`.
    pub fn get_tenant_version(&self, tenant: TenantId) -> LogVersion {
        let mut version = LogVersion::default();
        for (&issuer, records) in &self.records_by_issuer {
            version.raise_index(issuer, records.tenants.get_end(tenant));
        }
        version
    }

    /// Yields the issuer, the index and the scope of each retained record.
    pub fn iter_records(&self) -> impl Iterator<Item = (u64, u64, CacheScope)> {
        self.records_by_issuer
            .iter()
            .flat_map(|(&issuer, records)| {
                (records
                    .scopes
                    .iter()
                    .zip(self.bounds.start.get_index(issuer)..))
                .map(move |(&scope, index)| (issuer, index, scope))
            })
    }

    pub fn count_retained_records(&self) -> u64 {
        self.bounds.end.count_records() - self.bounds.start.count_records()
    }

    /// Adds the next record of `issuer`, and returns it as a segment.
    pub fn append(&mut self, issuer: u64, scope: CacheScope) -> LogSegment {
        let segment = LogSegment {
            issuer,
            first_index: self.bounds.end.get_index(issuer),
            scopes: vec![(scope.tenant, scope.salt)],
            ..LogSegment::default()
        };
        self.merge(&segment);
        segment
    }

    /// Applies the part of `segment` that directly continues this log, and returns the scopes of
    /// the new records.
    pub fn merge(&mut self, segment: &LogSegment) -> Vec<CacheScope> {
        let issuer = segment.issuer;
        match &segment.truncated_digests {
            Some(digests) if self.ends_before(segment) => {
                self.skip_records(segment, digests);
            }
            _ => self.merge_truncation(segment),
        }
        let end = self.bounds.end.get_index(issuer);
        let new_scopes = (end.checked_sub(segment.first_index))
            .and_then(|known_count| segment.scopes.get(known_count as usize..))
            .unwrap_or_default();
        let new_scopes: Vec<_> = (new_scopes.iter())
            .map(|&(tenant, salt)| CacheScope { tenant, salt })
            .collect();
        for (&scope, index) in new_scopes.iter().zip(end..u64::MAX) {
            for scope in scope.iter_digest_scopes() {
                add_to_digest(&mut self.digests, scope, hash_record(issuer, index));
            }
            let records = self.records_by_issuer.entry(issuer).or_default();
            records.scopes.push_back(scope);
            records.tenants.ends.insert(scope.tenant, index + 1);
            self.bounds.end.raise_index(issuer, index + 1);
        }
        new_scopes
    }

    /// Yields the scopes of the retained records that `segment` truncates.
    pub fn iter_truncated_scopes(&self, segment: &LogSegment) -> impl Iterator<Item = CacheScope> {
        let count = (segment.start).saturating_sub(self.bounds.start.get_index(segment.issuer));
        let records = self.records_by_issuer.get(&segment.issuer).into_iter();
        (records.flat_map(|records| records.scopes.iter().copied())).take(count as usize)
    }

    /// Drops those records, and adds none.
    pub fn merge_truncation(&mut self, segment: &LogSegment) {
        self.truncate_issuer(segment.issuer, segment.start);
    }

    /// Returns whether records that this log lacks are truncated in the log that `segment` is from.
    pub fn ends_before(&self, segment: &LogSegment) -> bool {
        self.bounds.end.get_index(segment.issuer) < segment.start
    }

    /// Drops up to `max_records` of the records before `start`.
    pub fn truncate(&mut self, start: &LogVersion, max_records: u64) {
        let mut remaining_count = max_records;
        for (&issuer, &index) in &start.0 {
            let limit = (self.bounds.start.get_index(issuer)).saturating_add(remaining_count);
            remaining_count -= self.truncate_issuer(issuer, index.min(limit));
        }
    }

    /// Returns what a log with the bounds `known` lacks: truncations, and up to `max_records` of the
    /// records before `end`.
    pub fn list_segments(
        &self,
        known: &LogBounds,
        end: &LogVersion,
        max_records: usize,
    ) -> Vec<LogSegment> {
        let mut remaining_count = max_records;
        let mut segments = Vec::new();
        for (&issuer, records) in &self.records_by_issuer {
            let start = self.bounds.start.get_index(issuer);
            let known_end = known.end.get_index(issuer);
            let first_index = known_end.max(start);
            let missing_count = end.get_index(issuer).saturating_sub(first_index) as usize;
            let scopes: Vec<_> = (records.scopes.iter())
                .skip((first_index - start) as usize)
                .take(missing_count.min(remaining_count))
                .map(|scope| (scope.tenant, scope.salt))
                .collect();
            remaining_count -= scopes.len();
            if !scopes.is_empty() || known.start.get_index(issuer) < start {
                segments.push(LogSegment {
                    issuer,
                    start,
                    truncated_digests: (known_end < start)
                        .then(|| records.truncated_digests.clone()),
                    truncated_tenants: (known_end < start)
                        .then(|| records.tenants.copy_before(start)),
                    first_index,
                    scopes,
                });
            }
        }
        segments
    }

    /// Returns all that a log with the bounds `known` lacks.
    pub fn list_segments_after(&self, known: &LogBounds) -> Vec<LogSegment> {
        self.list_segments(known, &self.bounds.end, usize::MAX)
    }

    /// Returns a digest of the deletions that cover `scope`, which is 0 if there is none.
    pub fn get_epoch(&self, scope: CacheScope) -> u64 {
        let get_digest = |salt| self.digests.get(&CacheScope { salt, ..scope }).copied();
        let salt_digest = get_digest(scope.salt).filter(|_| scope.salt != 0);
        (get_digest(0).unwrap_or(0)).wrapping_add(salt_digest.unwrap_or(0))
    }

    /// Returns what the epoch of `owner` becomes if a log with `bounds` truncates what this one has.
    ///
    /// Returns `None` if a truncated record that `bounds` lacks covers `owner`, or if this log no
    /// longer remembers all the records between the two truncations.
    pub(crate) fn advance_epoch(&self, owner: BlockOwner, bounds: &LogBounds) -> Option<u64> {
        let mut epoch = owner.epoch;
        for (issuer, start) in self.bounds.start.iter_indices() {
            let indices = bounds.start.get_index(issuer)..start;
            let scopes = &self.records_by_issuer.get(&issuer)?.truncated_scopes;
            if start.saturating_sub(indices.start) > scopes.len() as u64 {
                return None;
            }
            let known_end = bounds.end.get_index(issuer);
            for (index, deleted) in indices.rev().zip(scopes.iter().rev()) {
                if index >= known_end && deleted.covers(owner.scope) {
                    return None;
                }
                // The deletions of a whole tenant stay in its epochs.
                if deleted.salt != 0 && deleted.covers(owner.scope) {
                    epoch = epoch.wrapping_sub(hash_record(issuer, index));
                }
            }
        }
        Some(epoch)
    }

    /// Returns the owner of the blocks of a request of `scope` that is admitted now.
    pub fn get_owner(&self, scope: CacheScope) -> BlockOwner {
        let epoch = self.get_epoch(scope);
        BlockOwner {
            scope,
            epoch,
            is_salted_value: false,
        }
    }

    /// Returns whether a deletion covers the blocks of `owner`. Any deletion covers an unknown one.
    ///
    /// Blocks whose gateway knew more deletions than this log count as covered until it catches up.
    pub fn is_covered(&self, owner: Option<BlockOwner>) -> bool {
        owner.map_or(!self.records_by_issuer.is_empty(), |owner| {
            owner.epoch != self.get_epoch(owner.scope)
        })
    }

    /// Returns whether a record that `version` lacks may cover `scope`. A truncated one may. So
    /// does a backlog of over [`MAX_SEARCHED_RECORDS`] records of one issuer, which bounds the time.
    pub fn has_record_after(&self, version: &LogVersion, scope: CacheScope) -> bool {
        let has_record = |(&issuer, records): (&u64, &IssuerRecords)| {
            let known_count = version.get_index(issuer) - self.bounds.start.get_index(issuer);
            let mut scopes = records.scopes.iter().skip(known_count as usize);
            scopes.len() > MAX_SEARCHED_RECORDS || scopes.any(|deleted| deleted.covers(scope))
        };
        !version.includes(&self.bounds.start)
            || (self.get_epoch(scope) != 0 && self.records_by_issuer.iter().any(has_record))
    }

    /// Drops the held records of `issuer` before `start`, and returns their number.
    fn truncate_issuer(&mut self, issuer: u64, start: u64) -> u64 {
        let Some(records) = self.records_by_issuer.get_mut(&issuer) else {
            return 0;
        };
        let old_start = self.bounds.start.get_index(issuer);
        let count = (start.saturating_sub(old_start)).min(records.scopes.len() as u64);
        for (scope, index) in records.scopes.drain(..count as usize).zip(old_start..) {
            if records.truncated_scopes.len() == MAX_REMEMBERED_RECORDS {
                records.truncated_scopes.pop_front();
            }
            records.truncated_scopes.push_back(scope);
            let hash = hash_record(issuer, index);
            match scope.salt {
                0 => add_to_digest(&mut records.truncated_digests, scope.tenant, hash),
                _ => (scope.iter_digest_scopes())
                    .for_each(|scope| add_to_digest(&mut self.digests, scope, hash.wrapping_neg())),
            }
        }
        if records.scopes.capacity() > 4 * records.scopes.len() {
            records.scopes.shrink_to_fit();
        }
        self.bounds.start.raise_index(issuer, old_start + count);
        count
    }

    /// Continues the records of the segment's issuer at its start, which is beyond their end.
    fn skip_records(&mut self, segment: &LogSegment, digests: &BTreeMap<TenantId, u64>) {
        let LogSegment { issuer, start, .. } = *segment;
        self.truncate_issuer(issuer, start);
        let records = self.records_by_issuer.entry(issuer).or_default();
        records.truncated_scopes.clear();
        records.tenants = segment.truncated_tenants.clone().unwrap_or(TenantIndex {
            unknown_end: start,
            ends: BTreeMap::new(),
        });
        for (&tenant, &digest) in digests {
            let old_digest = records.truncated_digests.insert(tenant, digest);
            let difference = digest.wrapping_sub(old_digest.unwrap_or(0));
            let scope = CacheScope { tenant, salt: 0 };
            add_to_digest(&mut self.digests, scope, difference);
        }
        self.bounds.start.raise_index(issuer, start);
        self.bounds.end.raise_index(issuer, start);
    }
}
