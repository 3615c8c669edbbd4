//! The deletion log of a store, and the schedule of its erasures.
//!
//! Deletions are confirmed in rounds. A round takes the log's version and the extents that are
//! covered, waits for their pins, and ends with a job that erases every freed slot and saves the
//! log. Blocks that a covered request stores later are never announced or written, and leave with
//! their last pin.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfleet_protocol::{DeletionLog, LogRecord, LogSegment, LogVersion, Timestamp};

use crate::jobs::SsdErasure;
use crate::ssd_space::SsdSpace;
use crate::table::ExtentId;

/// The longest time for which the bytes of an evicted block stay in a free slot.
const ERASURE_INTERVAL: Duration = Duration::from_secs(60);
/// The shortest pause between two erasures, in which demotion runs.
const MIN_ERASURE_PAUSE: Duration = Duration::from_millis(50);
/// The pause after an erasure that the disk has failed.
const ERASURE_RETRY_DELAY: Duration = Duration::from_secs(1);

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
    erasure_due_at: Timestamp,
    erasure_allowed_at: Timestamp,
    is_erasing: bool,
    /// Unfinished writes. Their slots may hold covered bytes until they end.
    write_count: u32,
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

    /// Returns false during an erasure, and while a deletion waits only for the earlier writes.
    pub fn allows_write(&self, now: Timestamp) -> bool {
        let is_confirmation_due = now >= self.erasure_allowed_at
            && (self.round.as_ref())
                .is_some_and(|round| round.has_deletions && round.awaited_ids.is_empty());
        !self.is_erasing && !is_confirmation_due
    }

    pub fn record_write_start(&mut self) {
        self.write_count += 1;
    }

    pub fn record_write_end(&mut self) {
        self.write_count -= 1;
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

    pub fn get_log(&self) -> &DeletionLog {
        &self.log
    }

    pub fn get_confirmed_version(&self) -> &LogVersion {
        &self.confirmed_version
    }

    pub fn add_covered_extent(&mut self, id: ExtentId) {
        self.covered_ids.insert(id);
    }

    pub fn get_covered_ids(&self) -> &BTreeSet<ExtentId> {
        &self.covered_ids
    }

    /// Returns whether the extents must be compared with the log, which the caller then does.
    pub fn take_stale_coverage(&mut self) -> bool {
        std::mem::take(&mut self.is_coverage_stale)
    }

    pub fn merge_segments(&mut self, segments: &[LogSegment]) {
        for segment in segments {
            let mut new_records = self.log.merge(segment).iter();
            if new_records.any(|record| matches!(record, LogRecord::Deletion(_))) {
                self.is_coverage_stale = true;
                self.has_new_deletions = true;
            }
        }
    }

    /// Starts a round, unless one is running or the whole log is confirmed.
    pub fn start_round(&mut self) {
        if self.round.is_none() && *self.log.get_version() != self.confirmed_version {
            self.round = Some(DeletionRound {
                version: self.log.get_version().clone(),
                awaited_ids: self.covered_ids.clone(),
                has_deletions: std::mem::take(&mut self.has_new_deletions),
            });
        }
    }

    pub fn is_erasure_pending(&self, ssd_space: &SsdSpace) -> bool {
        self.is_erasing
            || (self.erasure_due_at == Timestamp::ZERO && ssd_space.has_unerased_slots())
    }

    pub fn begin_erasure(
        &mut self,
        now: Timestamp,
        ssd_space: &mut SsdSpace,
    ) -> Option<SsdErasure> {
        if self.is_erasing || now < self.erasure_allowed_at {
            return None;
        }
        let round = self.round.as_ref();
        let round = round.filter(|round| round.awaited_ids.is_empty());
        let is_durable = round.is_some_and(|round| round.has_deletions);
        if is_durable && self.write_count > 0 {
            return None;
        }
        let is_due = is_durable || now >= self.erasure_due_at || ssd_space.is_overcommitted();
        let mut slots = Vec::new();
        if is_due {
            slots = ssd_space.take_unerased_slots();
            self.erasure_due_at = now + ERASURE_INTERVAL;
        }
        if slots.is_empty() && round.is_none() {
            return None;
        }
        self.is_erasing = true;
        Some(SsdErasure {
            slots,
            log_segments: round.map_or_else(Vec::new, |_| {
                (self.log).list_segments_after(&self.saved_version, usize::MAX)
            }),
            version: round.map(|round| round.version.clone()),
            is_durable,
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
        self.is_erasing = false;
        if !is_executed {
            (job.slots.into_iter()).for_each(|slots| ssd_space.mark_unerased(slots));
            self.erasure_allowed_at = now + ERASURE_RETRY_DELAY;
            self.request_erasure();
            return;
        }
        self.erasure_allowed_at = now + (now - job.started_at).max(MIN_ERASURE_PAUSE);
        self.saved_version.advance(&job.log_segments);
        if let Some(version) = job.version {
            self.confirmed_version = version;
            self.round = None;
        }
    }
}
