//! The schedule of a store's erasures.
//!
//! Deletions are confirmed in rounds. A round takes the log's version and the extents that are
//! covered, waits for their pins, and ends with a job that erases every freed slot and saves the
//! log. So the saved log never has a record whose blocks are still on the disk. Blocks that a
//! covered request stores later are never announced or written, and leave with their last pin.
//! While a scrub runs, rounds erase and save as usual, but confirm nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{CacheScope, DirectoryStart, LogBounds, LogVersion, Timestamp};

use crate::coverage::Coverage;
use crate::disk::{LogIdentity, LogWrite};
use crate::jobs::SsdErasure;
use crate::ssd_space::SsdSpace;
use crate::start_revision::StartRevision;
use crate::table::ExtentId;

/// The longest time for which the bytes of an evicted block stay in a free slot.
const ERASURE_INTERVAL: Duration = Duration::from_secs(60);
/// The shortest pause between two erasures, in which demotion runs.
const MIN_ERASURE_PAUSE: Duration = Duration::from_millis(50);
/// The pause after an erasure that the disk has failed.
const ERASURE_RETRY_DELAY: Duration = Duration::from_secs(1);

struct DeletionRound {
    bounds: LogBounds,
    log_write: LogWrite<LogIdentity>,
    awaited_ids: BTreeSet<ExtentId>,
    block_counts: BTreeMap<CacheScope, u64>,
}

#[derive(Default)]
pub(crate) struct PurgeState {
    pub start_revision: StartRevision,
    pub has_last_erasure_failed: bool,
    saved_bounds: LogBounds,
    confirmed_version: LogVersion,
    is_round_requested: bool,
    started_round_count: u64,
    last_finished_round: u64,
    /// The first round whose job starts after the scrub. `None` while that runs.
    first_confirming_round: Option<u64>,
    /// Extents whose records on the disk lack their owner.
    revealed_ids: BTreeSet<ExtentId>,
    /// By the scope of their deletion: the blocks that the next round erases.
    covered_block_counts: BTreeMap<CacheScope, u64>,
    /// The same for finished rounds.
    erased_block_counts: Vec<(CacheScope, u64)>,
    round: Option<DeletionRound>,
    erasure_due_at: Timestamp,
    erasure_allowed_at: Timestamp,
    is_erasing: bool,
    /// Unfinished writes. Their slots may hold covered bytes until they end.
    write_count: u32,
}

impl PurgeState {
    /// Nothing is confirmed before the first round, which erases the slots that a crash left.
    pub fn new(saved_bounds: LogBounds, needs_scrub: bool) -> Self {
        Self {
            first_confirming_round: (!needs_scrub).then_some(0),
            saved_bounds,
            is_round_requested: true,
            ..Self::default()
        }
    }

    /// Returns false during an erasure, and while a deletion waits only for the earlier writes.
    pub fn allows_write(&self, now: Timestamp) -> bool {
        let is_confirmation_due = now >= self.erasure_allowed_at
            && (self.round.as_ref()).is_some_and(|round| round.awaited_ids.is_empty());
        !self.is_erasing && !is_confirmation_due
    }

    pub fn record_write_start(&mut self) {
        self.write_count += 1;
    }

    pub fn record_write_end(&mut self) {
        self.write_count -= 1;
        self.start_revision.has_new_writes = true;
    }

    pub fn request_erasure(&mut self) {
        self.erasure_due_at = Timestamp::ZERO;
    }

    /// Returns the number of a round that starts after this call.
    pub fn request_round(&mut self) -> u64 {
        self.is_round_requested = true;
        self.started_round_count + 1
    }

    pub fn finish_scrub(&mut self) {
        if self.first_confirming_round.is_none() {
            let is_job_waiting = self.round.is_some() && !self.is_erasing;
            self.first_confirming_round = Some(match is_job_waiting {
                true => self.started_round_count,
                false => self.request_round(),
            });
        }
    }

    /// Returns whether the slots that the scrub has freed are erased.
    fn is_scrub_finished(&self) -> bool {
        (self.first_confirming_round).is_some_and(|round| self.is_round_finished(round))
    }

    pub fn is_disk_consistent(&self, ssd_space: &SsdSpace) -> bool {
        self.is_scrub_finished() && self.write_count == 0 && !self.is_erasure_pending(ssd_space)
    }

    pub fn is_erasing(&self) -> bool {
        self.is_erasing
    }

    /// Has the next erasure save the owner of the extent.
    pub fn record_revealed_owner(&mut self, id: ExtentId) {
        self.revealed_ids.insert(id);
    }

    pub fn take_revealed_ids(&mut self) -> BTreeSet<ExtentId> {
        std::mem::take(&mut self.revealed_ids)
    }

    pub fn forget_extent(&mut self, id: ExtentId) {
        if let Some(round) = &mut self.round {
            round.awaited_ids.remove(&id);
        }
    }

    /// Drops the progress in a log that another one replaces.
    pub fn forget_log(&mut self) {
        (self.saved_bounds, self.confirmed_version, self.round) = Default::default();
    }

    pub fn get_confirmed_version(&self) -> &LogVersion {
        &self.confirmed_version
    }

    pub fn count_covered_blocks(&mut self, scope: CacheScope, block_count: u64) {
        *self.covered_block_counts.entry(scope).or_default() += block_count;
    }

    pub fn take_erased_block_counts(&mut self) -> Vec<(CacheScope, u64)> {
        std::mem::take(&mut self.erased_block_counts)
    }

    /// Starts a round, unless one is running or the whole log is saved.
    pub fn start_round(&mut self, coverage: &Coverage) {
        let (log, identity) = (&coverage.log, &coverage.identity);
        // An unfinished job may belong to a round that `forget_log` has dropped.
        if self.round.is_some() || self.is_erasing {
            return;
        }
        if std::mem::take(&mut self.is_round_requested) || *log.get_bounds() != self.saved_bounds {
            self.started_round_count += 1;
            self.round = Some(DeletionRound {
                bounds: log.get_bounds().clone(),
                log_write: LogWrite::new(log, &self.saved_bounds, identity.clone()),
                awaited_ids: coverage.get_covered_ids().clone(),
                block_counts: std::mem::take(&mut self.covered_block_counts),
            });
        }
    }

    pub fn is_round_finished(&self, round_number: u64) -> bool {
        self.last_finished_round >= round_number
    }

    pub fn is_erasure_pending(&self, ssd_space: &SsdSpace) -> bool {
        self.is_erasing
            || self.start_revision.is_pending()
            || !self.revealed_ids.is_empty()
            || (self.erasure_due_at == Timestamp::ZERO && ssd_space.has_unerased_slots())
    }

    pub fn begin_erasure(
        &mut self,
        now: Timestamp,
        ssd_space: &mut SsdSpace,
        start: Option<&DirectoryStart>,
    ) -> Option<SsdErasure> {
        if self.is_erasing || now < self.erasure_allowed_at {
            return None;
        }
        let round = self.round.as_ref();
        let round = round.filter(|round| round.awaited_ids.is_empty());
        if round.is_some() && self.write_count > 0 {
            return None;
        }
        let is_due = round.is_some() || now >= self.erasure_due_at || ssd_space.is_overcommitted();
        let mut slots = Vec::new();
        if is_due {
            slots = ssd_space.take_unerased_slots();
            self.erasure_due_at = now + ERASURE_INTERVAL;
        }
        let start = start.and_then(|&start| {
            let revision = self
                .start_revision
                .poll_revision(now, self.write_count > 0)?;
            Some(DirectoryStart { revision, ..start })
        });
        if slots.is_empty() && start.is_none() && round.is_none() && self.revealed_ids.is_empty() {
            return None;
        }
        self.is_erasing = true;
        Some(SsdErasure {
            slots,
            revealed_owners: Vec::new(),
            log_write: round.map(|round| round.log_write.clone()),
            start,
            started_at: now,
        })
    }

    pub fn finish_erasure(
        &mut self,
        now: Timestamp,
        ssd_space: &mut SsdSpace,
        job: SsdErasure,
        is_executed: bool,
    ) {
        (self.is_erasing, self.has_last_erasure_failed) = (false, !is_executed);
        if let Some(start) = job.start {
            (self.start_revision).finish_revision(start.revision, is_executed);
        }
        if !is_executed {
            (job.slots.into_iter()).for_each(|slots| ssd_space.mark_unerased(slots));
            self.erasure_allowed_at = now + ERASURE_RETRY_DELAY;
            self.request_erasure();
            return;
        }
        self.erasure_allowed_at = now + (now - job.started_at).max(MIN_ERASURE_PAUSE);
        if let Some(round) = self.round.take_if(|_| job.log_write.is_some()) {
            self.last_finished_round = self.started_round_count;
            if self.is_scrub_finished() {
                self.confirmed_version = round.bounds.end.clone();
            }
            self.saved_bounds = round.bounds;
            self.erased_block_counts.extend(round.block_counts);
        }
    }
}
