//! A store's copy of the deletion log, and which extents it covers.

use std::collections::{BTreeMap, BTreeSet};

use kvfleet_protocol::{CacheScope, ClusterId, DeletionLog, LogSegment};

use crate::log::{LogIdentity, SavedLog};
use crate::table::ExtentId;

/// `None` is for the blocks of SSD format 1, whose owner is unknown.
type IndexedScope = Option<CacheScope>;

/// The logs of the drives that belong to another cluster than most.
pub(crate) type OutvotedLogs = BTreeMap<ClusterId, SavedLog<LogIdentity>>;

#[derive(Default)]
pub(crate) struct Coverage {
    pub log: DeletionLog,
    /// Without the fields that differ between drives.
    pub identity: LogIdentity,
    /// Kept until the verification, because one may be the schedulers' log and have the only copy of a
    /// record. No round rewrites a drive's log before then.
    pub outvoted_logs: OutvotedLogs,
    /// Lets a deletion visit only the extents of its scope.
    ids_by_scope: BTreeSet<(IndexedScope, ExtentId)>,
    covered_ids: BTreeSet<ExtentId>,
    /// Covered whatever their epochs, because deletions that applied to them are unknown.
    invalidated_ids: BTreeSet<ExtentId>,
    /// To compare with the log, each with the scope of the first deletion that may cover it.
    unchecked_ids: BTreeMap<ExtentId, CacheScope>,
}

impl Coverage {
    pub fn new(saved: SavedLog<LogIdentity>, outvoted_logs: OutvotedLogs) -> Self {
        Self {
            outvoted_logs,
            log: saved.log,
            identity: saved.metadata,
            ..Self::default()
        }
    }

    pub fn add_extent(&mut self, id: ExtentId, scope: IndexedScope) {
        self.ids_by_scope.insert((scope, id));
    }

    pub fn has_scope(&self, scope: IndexedScope) -> bool {
        let mut entries = self.ids_by_scope.range((scope, 0)..=(scope, ExtentId::MAX));
        entries.next().is_some()
    }

    /// Returns the extents whose epochs contain a record of a salt that `segment` truncates.
    pub fn list_truncated_ids(&self, segment: &LogSegment) -> Vec<ExtentId> {
        let deleted = (self.log.iter_truncated_scopes(segment)).filter(|scope| scope.salt != 0);
        let scopes = BTreeSet::from_iter(deleted.flat_map(|scope| {
            [scope.salt, CacheScope::UNKNOWN_SALT].map(|salt| Some(CacheScope { salt, ..scope }))
        }));
        (scopes.into_iter())
            .flat_map(|scope| self.ids_by_scope.range((scope, 0)..=(scope, ExtentId::MAX)))
            .map(|&(_, id)| id)
            .collect()
    }

    /// Moves an extent from `previous` to `scope` in the index. It stays invalidated if it is.
    pub fn set_scope(&mut self, id: ExtentId, previous: IndexedScope, scope: IndexedScope) {
        self.ids_by_scope.remove(&(previous, id));
        self.add_extent(id, scope);
    }

    pub fn remove_extent(&mut self, id: ExtentId, scope: IndexedScope) {
        self.ids_by_scope.remove(&(scope, id));
        self.covered_ids.remove(&id);
        self.invalidated_ids.remove(&id);
        self.unchecked_ids.remove(&id);
    }

    /// Records whether the log covers the extent, and returns whether it counts as covered.
    pub fn set_covered(&mut self, id: ExtentId, is_covered_by_log: bool) -> bool {
        let is_covered = is_covered_by_log || self.invalidated_ids.contains(&id);
        match is_covered {
            true => self.covered_ids.insert(id),
            false => self.covered_ids.remove(&id),
        };
        is_covered
    }

    pub fn invalidate_extent(&mut self, id: ExtentId) {
        self.invalidated_ids.insert(id);
    }

    /// Leaves the extent's coverage to the log again, and returns whether it was invalidated.
    pub fn revalidate_extent(&mut self, id: ExtentId) -> bool {
        self.invalidated_ids.remove(&id)
    }

    pub fn get_covered_ids(&self) -> &BTreeSet<ExtentId> {
        &self.covered_ids
    }

    pub fn set_cluster(&mut self, cluster: ClusterId) {
        self.identity = LogIdentity {
            cluster: Some(cluster),
            ..LogIdentity::default()
        };
        if let Some(outvoted) = self.outvoted_logs.remove(&cluster) {
            self.log = outvoted.log;
            self.identity.roster_version = outvoted.metadata.roster_version;
        }
    }

    pub fn merge_segment(&mut self, segment: &LogSegment) {
        let scopes = self.log.merge(segment);
        let ranges = scopes.iter().map(|&scope| {
            let salt = if scope.salt == 0 { !0 } else { scope.salt };
            (scope, Some(scope), Some(CacheScope { salt, ..scope }))
        });
        let unknown_salts = scopes.iter().flat_map(|&scope| {
            [CacheScope::UNKNOWN_SALT, CacheScope::AMBIGUOUS_SALT].map(|salt| {
                let unknown = Some(CacheScope { salt, ..scope });
                (unknown, (scope, unknown, unknown))
            })
        });
        // Two ranges for each tenant, with its first deletion.
        let ranges = ranges.chain(BTreeMap::from_iter(unknown_salts.rev()).into_values());
        let unknown_owners = scopes.first().map(|&scope| (scope, None, None));
        for (scope, first, last) in ranges.chain(unknown_owners) {
            for &(_, id) in self.ids_by_scope.range((first, 0)..=(last, ExtentId::MAX)) {
                self.unchecked_ids.entry(id).or_insert(scope);
            }
        }
    }

    pub fn take_unchecked_ids(&mut self) -> BTreeMap<ExtentId, CacheScope> {
        std::mem::take(&mut self.unchecked_ids)
    }
}
