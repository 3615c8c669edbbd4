//! Applies the deletion log, and hides the blocks that have not been checked against a current one.

use kvfleet_protocol::{
    BatchAction, BlockKey, BlockOwner, CacheScope, ClusterId, DataDirectory, DeletionLog,
    DirectoryStart, LogBatch, LogSegment, LogVersion, LogView, Payload,
};

use super::Store;
use crate::extent::{Span, count_blocks};
use crate::log::LogIdentity;
use crate::table::ExtentId;

impl<P: Payload> Store<P> {
    pub fn get_deletion_log(&self) -> &DeletionLog {
        &self.coverage.log
    }

    pub fn get_log_view(&self) -> LogView<'_> {
        LogView {
            cluster: self.coverage.identity.cluster,
            log: &self.coverage.log,
        }
    }

    pub fn get_identity(&self) -> &LogIdentity {
        &self.coverage.identity
    }

    /// Returns the other clusters that some drives belong to, until the store is verified.
    pub fn list_outvoted_clusters(&self) -> Vec<ClusterId> {
        self.coverage.outvoted_logs.keys().copied().collect()
    }

    /// Returns the [`kvfleet_protocol::DirectoryStart::revision`] that schedulers may know.
    pub fn get_start_revision(&self) -> u64 {
        self.purge.start_revision.announced
    }

    /// Makes that revision at least `min_revision` at once, and saves a higher one.
    pub fn raise_start_revision(&mut self, min_revision: u64) {
        let revision = &mut self.purge.start_revision;
        revision.announced = revision.announced.max(min_revision);
        revision.is_requested = self.drives.has_starts();
    }

    /// Has a revision follow the last write, so that no earlier copy replaces this start on the roster.
    pub fn request_final_revision(&mut self) {
        self.purge.start_revision.is_draining = self.drives.has_starts();
    }

    /// Returns whether the disk has failed the last erasure.
    pub fn has_disk_error(&self) -> bool {
        self.purge.has_last_erasure_failed
    }

    /// Returns the first directory that is not lost.
    pub fn get_data_directory(&self) -> DataDirectory {
        match self.iter_directory_starts().find_map(<[_]>::last) {
            Some(start) => DataDirectory::Open(start.id),
            None if self.has_unusable_directory => DataDirectory::Unusable,
            None => DataDirectory::Absent,
        }
    }

    /// Yields the starts of each directory that is not lost. The last is that of this process.
    pub fn iter_directory_starts(&self) -> impl Iterator<Item = &[DirectoryStart]> {
        self.drives
            .iter_working()
            .map(|(_, drive)| &drive.starts[..])
    }

    /// Returns the version of the log whose covered blocks have left both tiers and the disk.
    pub fn get_confirmed_version(&self) -> &LogVersion {
        self.purge.get_confirmed_version()
    }

    /// Returns the blocks that the deletions which were confirmed since the last call have
    /// covered, by the scope of the deletion.
    pub fn take_erased_block_counts(&mut self) -> Vec<(CacheScope, u64)> {
        self.purge.take_erased_block_counts()
    }

    /// Applies the records of `batch`, and returns whether the log now has all of its sender's.
    ///
    /// If the batch replaces another cluster's log, or skips truncated records, any block may be
    /// deleted, so all are covered.
    pub fn merge_log_batch(&mut self, batch: &LogBatch) -> bool {
        let action = batch.select_action(self.coverage.identity.cluster);
        let log = &mut self.coverage.log;
        let truncated_count = log.get_bounds().start.count_records();
        match action {
            BatchAction::Ignore => return false,
            BatchAction::Replace => {
                *log = DeletionLog::default();
                self.purge.forget_log(&mut self.drives);
                self.invalidate_blocks(self.list_extent_ids());
            }
            BatchAction::Merge => {
                if (batch.segments.iter()).any(|segment| log.ends_before(segment)) {
                    self.invalidate_blocks(self.list_extent_ids());
                }
            }
        }
        if let Some(cluster) = batch.cluster
            && batch.cluster != self.coverage.identity.cluster
        {
            self.invalidate_unwritten_blocks();
            self.coverage.set_cluster(cluster);
            self.purge.request_round();
        }
        let roster_version = &mut self.coverage.identity.roster_version;
        if batch.cluster.is_some() && !roster_version.includes(&batch.roster_version) {
            roster_version.merge(&batch.roster_version);
            self.purge.request_round();
        }
        for segment in &batch.segments {
            self.truncate_log(segment);
            self.coverage.merge_segment(segment);
        }
        // The next batch may already truncate these records.
        self.apply_deletions();
        let log = &self.coverage.log;
        if log.get_bounds().start.count_records() != truncated_count {
            // A truncation gives new requests the keys of the covered blocks that are still pinned.
            let ids = self.coverage.get_covered_ids().iter().copied();
            let ids = ids.filter(|&id| !log.is_covered(self.table.get(id).owner));
            self.invalidate_blocks(ids.collect());
        }
        self.coverage.log.get_version().includes(&batch.version)
    }

    /// Drops the records that `segment` truncates. That changes the epochs of their salts, so the pool
    /// values that no deletion covers get the new ones. If a crash separates the writes of their
    /// records from that of the log, the epochs differ, and the values count as covered.
    fn truncate_log(&mut self, segment: &LogSegment) {
        let mut ids = self.coverage.list_truncated_ids(segment);
        ids.retain(|&id| {
            let extent = self.table.get(id);
            // The keys of a request's blocks contain their epoch, so no later request finds them.
            let has_values = (extent.owner).is_some_and(|owner| {
                owner.is_salted_value || owner.scope.salt == CacheScope::UNKNOWN_SALT
            });
            has_values && !extent.is_covered && !self.coverage.log.is_covered(extent.owner)
        });
        self.coverage.log.merge_truncation(segment);
        for id in ids {
            // The scope and the coverage stay the same, so no queue, index or event changes.
            let extent = self.table.get_mut(id);
            if let Some(owner) = &mut extent.owner {
                owner.epoch = self.coverage.log.get_epoch(owner.scope);
            }
            if extent.spans.iter().any(Span::is_on_ssd) {
                self.purge.record_revealed_owner(id);
            }
        }
    }

    /// Covers what a store has cached before it joined a cluster, and so has not written to its
    /// disk. The deletions of those blocks may be in a log that this store will never receive.
    pub fn invalidate_unwritten_blocks(&mut self) {
        let is_unwritten = |span: &Span| span.is_in_dram() && !span.is_on_ssd();
        for id in self.list_extent_ids() {
            self.update_spans(&self.table.get_whole_range(id), |span| {
                if is_unwritten(span) {
                    span.remove_unless_pinned();
                }
            });
        }
        // Only a whole extent can wait for its pins.
        let mut ids = self.list_extent_ids();
        ids.retain(|&id| self.table.get(id).spans.iter().any(is_unwritten));
        self.invalidate_blocks(ids);
    }

    /// Withdraws the covered blocks from events and snapshots, and removes those without a pin.
    pub fn apply_deletions(&mut self) {
        for (id, scope) in self.coverage.take_unchecked_ids() {
            let was_covered = self.table.get(id).is_covered;
            self.update_coverage(id);
            let extent = self.table.get(id);
            if extent.is_covered && !was_covered {
                let spans = extent.iter_spans().filter(|(_, span)| !span.is_vacant());
                let block_count = spans.map(|(blocks, _)| u64::from(count_blocks(&blocks)));
                self.purge.count_covered_blocks(scope, block_count.sum());
            }
            self.normalize_extent(id);
        }
        for id in Vec::from_iter(self.coverage.get_covered_ids().iter().copied()) {
            self.change_spans(&self.table.get_whole_range(id), Span::remove_unless_pinned);
            // An invalidated extent keeps its keys, so new requests may pin it without a gap. The
            // spans that are not hidden were inserted after the invalidation.
            let has_hidden_span = (self.table.get(id).spans.iter()).any(|span| span.is_unverified);
            if !has_hidden_span && self.can_cache() && self.coverage.revalidate_extent(id) {
                self.update_coverage(id);
            }
            self.normalize_extent(id);
        }
        if self.accounting.unscrubbed_bytes == 0 {
            self.purge.finish_scrub();
        }
        if self.is_verified {
            // The disk may exceed a capacity that was lowered. A worker that the cluster refuses
            // for a wrong configuration is never verified, and so loses nothing.
            self.enforce_ssd_limits();
            self.purge.start_round(&self.coverage, &self.drives);
        }
    }

    /// Returns whether any of the held blocks of `chain` is covered, and only waits for its pins.
    pub fn has_covered_blocks(&self, chain: &[BlockKey]) -> bool {
        !self.coverage.get_covered_ids().is_empty()
            && (self.table.find_extent_ranges(chain, u32::MAX).iter())
                .any(|extent_range| self.table.get(extent_range.id).is_covered)
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Returns whether blocks may outlive their pins, which requires that deletions wait for this
    /// worker. It learns the cluster's id only once a majority has it on the roster, and that entry
    /// stays until a later start replaces it.
    pub fn can_cache(&self) -> bool {
        let identity = &self.coverage.identity;
        // The roster is unconfirmed until the directories of release 0.2.0 have joined.
        self.is_verified
            || identity.is_converted
            || (identity.cluster.is_some() && !identity.is_decommissioned)
    }

    /// For a log that may lack deletions: the present blocks are misses for new readers, and
    /// nothing is written to the disk, until [`Self::mark_verified`]. New blocks are served from DRAM.
    ///
    /// Both functions discard the store's events, so readers must take new snapshots.
    pub fn mark_unverified(&mut self) {
        self.is_verified = false;
        self.set_span_verification();
    }

    /// Compares every block with the log, which is current, and serves those that it does not cover.
    pub fn mark_verified(&mut self) {
        for id in self.list_extent_ids() {
            self.update_coverage(id);
        }
        self.is_verified = true;
        self.coverage.outvoted_logs.clear();
        let identity = &mut self.coverage.identity;
        identity.is_decommissioned = self.emptying_round.is_some();
        if identity.cluster.is_some() {
            // One of several directories may be from release 0.2.0.
            (identity.is_converted, identity.released_roster) = Default::default();
        }
        self.set_span_verification();
        self.apply_deletions();
    }

    /// Gives the blocks of `chain` with [`CacheScope::AMBIGUOUS_SALT`] to `owner` if that is a
    /// request without a salt, whose keys no pool value has.
    pub fn resolve_ambiguous_owner(&mut self, chain: &[BlockKey], owner: Option<BlockOwner>) {
        let scope = (owner.filter(|owner| owner.scope.salt == 0))
            .map(|owner| owner.with_salt(CacheScope::AMBIGUOUS_SALT).scope);
        if scope.is_some() && self.coverage.has_scope(scope) {
            for extent_range in self.table.find_extent_ranges(chain, u32::MAX) {
                if self.table.get(extent_range.id).get_scope() == scope {
                    self.set_owner(extent_range.id, owner);
                    self.normalize_extent(extent_range.id);
                }
            }
        }
    }

    /// Like [`Self::resolve_ambiguous_owner`], for a request on another worker. Its keys contain its
    /// salt and epoch, so it has those of the blocks that it finds.
    pub fn resolve_fetched_owner(&mut self, chain: &[BlockKey]) {
        for extent_range in self.table.find_extent_ranges(chain, u32::MAX) {
            let extent = self.table.get(extent_range.id);
            if let Some(owner) = extent.owner
                && owner.scope.salt == CacheScope::AMBIGUOUS_SALT
                && !extent.is_covered
            {
                self.set_owner(extent_range.id, Some(owner.with_salt(0)));
                self.normalize_extent(extent_range.id);
            }
        }
    }

    /// Gives the blocks of `chain` that have no owner, because they are from SSD format 1, to the
    /// `owner` of a request with those keys. Covered blocks stay covered.
    pub fn resolve_unknown_owner(&mut self, chain: &[BlockKey], owner: Option<BlockOwner>) {
        if owner.is_some() && self.coverage.has_scope(None) {
            for extent_range in self.table.find_extent_ranges(chain, u32::MAX) {
                let extent = self.table.get(extent_range.id);
                if extent.owner.is_none() && !extent.is_covered {
                    self.set_owner(extent_range.id, owner);
                    self.normalize_extent(extent_range.id);
                }
            }
        }
    }

    /// Replaces the owner, also on the disk. A key determines an unknown or ambiguous one, so a use by
    /// a request reveals it.
    pub(super) fn set_owner(&mut self, id: ExtentId, owner: Option<BlockOwner>) {
        let extent = self.table.get_mut(id);
        self.queues.remove_extent(id, &mut extent.queue_positions);
        let previous_scope = extent.get_scope();
        extent.owner = owner;
        if owner.is_some() && extent.spans.iter().any(Span::is_on_ssd) {
            self.purge.record_revealed_owner(id);
        }
        self.coverage
            .set_scope(id, previous_scope, extent.get_scope());
        self.update_coverage(id);
    }

    pub(super) fn list_extent_ids(&self) -> Vec<ExtentId> {
        (self.table.extents.iter().map(|(id, _)| id as ExtentId)).collect()
    }

    fn set_span_verification(&mut self) {
        for id in self.list_extent_ids() {
            // A pin may keep a covered extent beyond the verification.
            let is_covered = self.table.get(id).is_covered;
            if is_covered {
                self.coverage.invalidate_extent(id);
            }
            let is_unverified = !self.is_verified || is_covered;
            let extent = self.table.get_mut(id);
            // No tier changes, so this bypasses `change_spans`, which is slow for millions of spans.
            for span in extent.spans.iter_mut().filter(|span| !span.is_vacant()) {
                span.is_unverified = is_unverified;
            }
            self.changes.record_change(id, extent);
            self.normalize_extent(id);
        }
        self.take_events();
    }

    fn invalidate_blocks(&mut self, ids: Vec<ExtentId>) {
        for id in ids {
            self.coverage.invalidate_extent(id);
            self.update_coverage(id);
            self.update_spans(&self.table.get_whole_range(id), |span| {
                span.is_unverified = true;
                span.remove_unless_pinned();
            });
        }
    }

    /// Compares the extent's owner with the log. `normalize_extent` must follow.
    pub(super) fn update_coverage(&mut self, id: ExtentId) {
        let extent = self.table.get_mut(id);
        let is_covered_by_log = self.coverage.log.is_covered(extent.owner);
        extent.is_covered = self.coverage.set_covered(id, is_covered_by_log);
        self.changes.record_change(id, extent);
        if !extent.is_covered {
            self.purge.forget_extent(id);
        }
    }
}
