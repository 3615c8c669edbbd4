//! Deletion and expiry: removes blocks from both tiers, and their bytes from the disk.
//!
//! Deletions are confirmed in rounds. A round takes the log's version and the extents that are
//! covered, waits for their pins, and ends with a job that erases every freed slot and saves the
//! log. Blocks that a covered request stores later are never announced or written, and leave with
//! their last pin.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, BlockOwner, DeletionLog, LogRecord, LogSegment, LogVersion, Payload, Timestamp,
};

use crate::extent::Span;
use crate::ssd_space::SizedSlots;
use crate::store::Store;
use crate::table::ExtentId;

/// The longest time for which the bytes of an evicted block stay in a free slot.
const ERASURE_INTERVAL: Duration = Duration::from_secs(60);
/// The shortest pause between two erasures, in which demotion runs.
const MIN_ERASURE_PAUSE: Duration = Duration::from_millis(50);
/// The pause after an erasure that the disk has failed.
const ERASURE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A scan for idle blocks reads every extent, so there are at most this many in one
/// `max_idle_age`. A block may outlive that age by the same fraction of it.
const SCANS_PER_IDLE_AGE: u32 = 100;

/// Erases freed slots and saves new records of the deletion log.
#[derive(Debug)]
pub struct SsdErasure {
    pub(crate) slots: Vec<SizedSlots>,
    pub(crate) log_segments: Vec<LogSegment>,
    /// The job confirms a deletion, so every erased and replaced block must stay so after a power loss.
    pub(crate) is_durable: bool,
    /// The version that this job confirms.
    version: Option<LogVersion>,
    started_at: Timestamp,
}

struct DeletionRound {
    version: LogVersion,
    awaited_ids: BTreeSet<ExtentId>,
    has_deletions: bool,
}

#[derive(Default)]
pub(crate) struct PurgeState {
    log: DeletionLog,
    saved_version: LogVersion,
    confirmed_version: LogVersion,
    covered_ids: BTreeSet<ExtentId>,
    /// A deletion has arrived since the extents were last compared with the log.
    is_coverage_stale: bool,
    /// A deletion has arrived since the last round began.
    has_new_deletions: bool,
    round: Option<DeletionRound>,
    next_idle_scan_at: Timestamp,
    erasure_due_at: Timestamp,
    erasure_allowed_at: Timestamp,
    is_erasing: bool,
}

impl PurgeState {
    /// A saved log is confirmed only after a round, as a crash may have interrupted the last one.
    pub fn new(log: DeletionLog) -> Self {
        Self {
            is_coverage_stale: true,
            has_new_deletions: log.has_deletions(),
            saved_version: log.get_version().clone(),
            log,
            ..Self::default()
        }
    }

    pub fn is_erasing(&self) -> bool {
        self.is_erasing
    }

    pub fn request_erasure(&mut self) {
        self.erasure_due_at = Timestamp::ZERO;
    }

    pub fn forget_extent(&mut self, id: ExtentId) {
        self.covered_ids.remove(&id);
        if let Some(round) = &mut self.round {
            round.awaited_ids.remove(&id);
        }
    }
}

impl<P: Payload> Store<P> {
    pub fn get_deletion_log(&self) -> &DeletionLog {
        &self.purge.log
    }

    /// Returns the version of the log whose covered blocks have left both tiers and the disk.
    pub fn get_confirmed_version(&self) -> &LogVersion {
        &self.purge.confirmed_version
    }

    /// Adds records to the log. They take effect in [`Self::apply_deletions`].
    pub fn merge_log_segments(&mut self, segments: &[LogSegment]) {
        for segment in segments {
            let mut new_records = self.purge.log.merge(segment).iter();
            if new_records.any(|record| matches!(record, LogRecord::Deletion(_))) {
                self.purge.is_coverage_stale = true;
                self.purge.has_new_deletions = true;
            }
        }
    }

    /// Withdraws the covered blocks from events and snapshots, and removes those without a pin.
    pub fn apply_deletions(&mut self) {
        if std::mem::take(&mut self.purge.is_coverage_stale) {
            let extents = self.table.extents.iter();
            let changed_ids: Vec<_> = extents
                .filter(|(_, extent)| extent.is_covered != self.purge.log.is_covered(extent.owner))
                .map(|(id, _)| id as ExtentId)
                .collect();
            for id in changed_ids {
                self.update_coverage(id);
                self.normalize_extent(id);
            }
        }
        for id in Vec::from_iter(self.purge.covered_ids.iter().copied()) {
            self.update_spans(&self.table.get_whole_range(id), Span::remove_unless_pinned);
        }
        let purge = &mut self.purge;
        if purge.round.is_none() && *purge.log.get_version() != purge.confirmed_version {
            purge.round = Some(DeletionRound {
                version: purge.log.get_version().clone(),
                awaited_ids: purge.covered_ids.clone(),
                has_deletions: std::mem::take(&mut purge.has_new_deletions),
            });
        }
    }

    /// Returns whether any of the held blocks of `chain` is covered, and only waits for its pins.
    pub fn has_covered_blocks(&self, chain: &[BlockKey]) -> bool {
        !self.purge.covered_ids.is_empty()
            && (self.table.find_extent_ranges(chain, u32::MAX).iter())
                .any(|extent_range| self.table.get(extent_range.id).is_covered)
    }

    /// Removes the unpinned blocks that have been idle for `max_idle_age`. The first call also
    /// corrects the times of a disk whose clock was ahead.
    pub fn expire_blocks(&mut self, now: Timestamp) {
        if now < self.purge.next_idle_scan_at {
            return;
        }
        let max_idle_age = self.options.max_idle_age;
        // A time that far ahead is damaged, and would otherwise be renewed by every restart.
        let is_expired =
            |span: &Span| (now - span.last_use).max(span.last_use - now) >= max_idle_age;
        let mut oldest_use = now;
        let mut changed_ids = Vec::new();
        for (id, extent) in &self.table.extents {
            let mut is_changed = false;
            for span in extent.spans.iter().filter(|span| !span.is_vacant()) {
                is_changed |= is_expired(span) || span.last_use > now;
                oldest_use = oldest_use.min(span.last_use);
            }
            changed_ids.extend(is_changed.then_some(id as ExtentId));
        }
        for id in changed_ids {
            self.update_spans(&self.table.get_whole_range(id), |span| {
                if is_expired(span) {
                    span.remove_unless_pinned();
                }
                span.last_use = span.last_use.min(now);
            });
            self.purge.request_erasure();
        }
        self.purge.next_idle_scan_at =
            (oldest_use + max_idle_age).max(now + max_idle_age / SCANS_PER_IDLE_AGE);
    }

    /// Returns whether removed blocks, as opposed to evicted ones, are still on the disk.
    pub fn is_erasure_pending(&self) -> bool {
        self.purge.is_erasing
            || (self.purge.erasure_due_at == Timestamp::ZERO && self.ssd_space.has_unerased_slots())
    }

    /// Starts an erasure if one is due.
    /// Demotion pauses until it is passed to [`Self::finish_erasure`].
    pub fn begin_erasure(&mut self, now: Timestamp) -> Option<SsdErasure> {
        let purge = &mut self.purge;
        if purge.is_erasing || now < purge.erasure_allowed_at {
            return None;
        }
        let round = purge.round.as_ref();
        let round = round.filter(|round| round.awaited_ids.is_empty());
        let is_durable = round.is_some_and(|round| round.has_deletions);
        let is_due = is_durable || now >= purge.erasure_due_at || self.ssd_space.is_overcommitted();
        let mut slots = Vec::new();
        if is_due {
            slots = self.ssd_space.take_unerased_slots();
            purge.erasure_due_at = now + ERASURE_INTERVAL;
        }
        if slots.is_empty() && round.is_none() {
            return None;
        }
        purge.is_erasing = true;
        Some(SsdErasure {
            slots,
            log_segments: round.map_or_else(Vec::new, |_| {
                (purge.log).list_segments_after(&purge.saved_version, usize::MAX)
            }),
            version: round.map(|round| round.version.clone()),
            is_durable,
            started_at: now,
        })
    }

    pub fn finish_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        let purge = &mut self.purge;
        purge.is_erasing = false;
        if !is_executed {
            (job.slots.into_iter()).for_each(|slots| self.ssd_space.mark_unerased(slots));
            purge.erasure_allowed_at = now + ERASURE_RETRY_DELAY;
            purge.request_erasure();
            return;
        }
        purge.erasure_allowed_at = now + (now - job.started_at).max(MIN_ERASURE_PAUSE);
        purge.saved_version.advance(&job.log_segments);
        if let Some(version) = job.version {
            purge.confirmed_version = version;
            purge.round = None;
        }
    }

    /// Gives the extent an owner, which a key determines, so a use by a request reveals it.
    pub(crate) fn set_owner(&mut self, id: ExtentId, owner: Option<BlockOwner>) {
        let extent = self.table.get_mut(id);
        self.queues.remove_extent(id, &mut extent.queue_positions);
        extent.owner = owner;
        self.update_coverage(id);
    }

    /// Compares the extent's owner with the log. `normalize_extent` must follow.
    fn update_coverage(&mut self, id: ExtentId) {
        let extent = self.table.get_mut(id);
        extent.is_covered = self.purge.log.is_covered(extent.owner);
        self.changes.record_change(id, extent);
        match extent.is_covered {
            true => _ = self.purge.covered_ids.insert(id),
            false => self.purge.forget_extent(id),
        }
    }
}
