//! The schedule of a store's erasures.
//!
//! Deletions are confirmed in rounds. A round takes the log's version and the extents that are
//! covered, waits for their pins for a limited time, and ends with a job that erases every freed slot
//! and those of the extents that are still pinned, and saves the log. So the saved log never has a
//! record whose blocks are still on the disk. Those extents, and the blocks that a covered request
//! stores later, are never announced or written, and leave DRAM with their last pin.
//! While a scrub runs, rounds erase and save as usual, but confirm nothing.
//!
//! An erasure has a job for each drive with work, and succeeds only if all of them do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{BlockOwner, CacheScope, DirectoryStart, LogBounds, LogVersion, Timestamp};

use crate::coverage::Coverage;
use crate::drives::{Drive, DriveIndex, Drives};
use crate::extent::SsdState;
use crate::jobs::SsdErasure;
use crate::log::{LogIdentity, LogWrite};
use crate::ssd_space::{SizedSlots, SsdSpace};
use crate::start_revision::StartRevision;
use crate::table::ExtentId;

/// The longest time for which the bytes of an evicted block stay in a free slot.
const ERASURE_INTERVAL: Duration = Duration::from_secs(60);
/// The shortest pause between two erasures, in which demotion runs.
const MIN_ERASURE_PAUSE: Duration = Duration::from_millis(50);
/// The pause after an erasure that the disk has failed.
const ERASURE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a round waits for pins. Rounds are serial, so this is what one tenant's request can add
/// to another's deletion. A request that has not read its blocks from SSD by then computes them.
const PIN_TIMEOUT: Duration = Duration::from_secs(1);
/// At the end of a drain, an erasure job that has run for this long counts as stalled.
const FINAL_ERASURE_TIMEOUT: Duration = Duration::from_millis(500);

struct DeletionRound {
    bounds: LogBounds,
    log_writes: BTreeMap<DriveIndex, LogWrite<LogIdentity>>,
    awaited_ids: BTreeSet<ExtentId>,
    /// `None` until the first [`PurgeState::take_overdue_ids`].
    pin_deadline: Option<Timestamp>,
    block_counts: BTreeMap<CacheScope, u64>,
}

struct RunningErasure {
    /// The jobs that the driver has not received.
    queued_jobs: Vec<SsdErasure>,
    unfinished_drives: BTreeSet<DriveIndex>,
    has_failed: bool,
    ends_round: bool,
    revision: Option<u64>,
    started_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct PurgeState {
    pub start_revision: StartRevision,
    pub has_last_erasure_failed: bool,
    confirmed_version: LogVersion,
    is_round_requested: bool,
    started_round_count: u64,
    last_finished_round: u64,
    /// The first round whose job starts after the scrub. `None` while that runs.
    first_confirming_round: Option<u64>,
    /// Extents whose records on the disk lack their owner.
    revealed_ids: BTreeSet<ExtentId>,
    /// Covered extents whose pins have outlasted a round's wait.
    overdue_ids: BTreeSet<ExtentId>,
    /// By the scope of their deletion: the blocks that the next round erases.
    covered_block_counts: BTreeMap<CacheScope, u64>,
    /// The same for finished rounds.
    erased_block_counts: Vec<(CacheScope, u64)>,
    round: Option<DeletionRound>,
    erasure_due_at: Timestamp,
    erasure_allowed_at: Timestamp,
    erasure: Option<RunningErasure>,
}

impl PurgeState {
    /// Nothing is confirmed before the first round, which erases the slots that a crash left.
    pub fn new(needs_scrub: bool) -> Self {
        Self {
            first_confirming_round: (!needs_scrub).then_some(0),
            is_round_requested: true,
            ..Self::default()
        }
    }

    /// Returns false during an erasure, and while a deletion waits only for the earlier writes.
    pub fn allows_write(&self, now: Timestamp) -> bool {
        let is_confirmation_due = now >= self.erasure_allowed_at
            && (self.round.as_ref()).is_some_and(|round| round.awaited_ids.is_empty());
        !self.is_erasing() && !is_confirmation_due
    }

    pub fn record_write_end(&mut self) {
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
            let is_job_waiting = self.round.is_some() && !self.is_erasing();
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
        self.is_scrub_finished() && !self.is_erasure_pending(ssd_space)
    }

    pub fn is_erasing(&self) -> bool {
        self.erasure.is_some()
    }

    pub fn is_erasure_stalled(&self, now: Timestamp, drive: DriveIndex) -> bool {
        self.erasure.as_ref().is_some_and(|erasure| {
            erasure.unfinished_drives.contains(&drive)
                && now - erasure.started_at >= FINAL_ERASURE_TIMEOUT
        })
    }

    /// Has the next erasure save the owner of the extent.
    pub fn record_revealed_owner(&mut self, id: ExtentId) {
        self.revealed_ids.insert(id);
    }

    pub fn forget_extent(&mut self, id: ExtentId) {
        if let Some(round) = &mut self.round {
            round.awaited_ids.remove(&id);
        }
        // The driver zeroes the freed memory at the end of a round.
        self.is_round_requested |= self.overdue_ids.remove(&id);
    }

    /// Ends the round's wait for pins at its deadline, and returns the extents that still have some.
    /// The caller must withdraw their SSD copies, whose slots the round erases.
    pub fn take_overdue_ids(&mut self, now: Timestamp) -> BTreeSet<ExtentId> {
        let Some(round) = &mut self.round else {
            return BTreeSet::new();
        };
        if now < *round.pin_deadline.get_or_insert(now + PIN_TIMEOUT) {
            return BTreeSet::new();
        }
        self.overdue_ids.extend(&round.awaited_ids);
        std::mem::take(&mut round.awaited_ids)
    }

    pub fn is_overdue(&self, id: ExtentId) -> bool {
        self.overdue_ids.contains(&id)
    }

    /// Stops waiting for the drive's erasure job. [`Self::begin_erasure`] must follow.
    pub fn forget_drive(&mut self, drive: DriveIndex) {
        if let Some(erasure) = &mut self.erasure {
            erasure.queued_jobs.retain(|job| job.drive != drive);
            if erasure.unfinished_drives.remove(&drive) {
                // The time for which the job has hung must not become the pause before the next erasure.
                erasure.started_at = Timestamp::MAX;
            }
        }
    }

    /// Drops the progress in a log that another one replaces.
    pub fn forget_log(&mut self, drives: &mut Drives) {
        (self.confirmed_version, self.round) = Default::default();
        (drives.all.iter_mut()).for_each(|drive| drive.saved_bounds = LogBounds::default());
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
    pub fn start_round(&mut self, coverage: &Coverage, drives: &Drives) {
        let (log, identity) = (&coverage.log, &coverage.identity);
        // An unfinished job may belong to a round that `forget_log` has dropped.
        if self.round.is_some() || self.is_erasing() {
            return;
        }
        if std::mem::take(&mut self.is_round_requested)
            || drives
                .iter_working()
                .any(|(_, drive)| *log.get_bounds() != drive.saved_bounds)
        {
            let create_write = |(index, drive): (_, &Drive)| {
                let identity = LogIdentity {
                    starts: drive.starts.clone(),
                    first_sequence_number: drive.first_sequence_number,
                    ..identity.clone()
                };
                (index, LogWrite::new(log, &drive.saved_bounds, identity))
            };
            self.started_round_count += 1;
            self.round = Some(DeletionRound {
                bounds: log.get_bounds().clone(),
                log_writes: drives.iter_working().map(create_write).collect(),
                awaited_ids: coverage.get_covered_ids() - &self.overdue_ids,
                pin_deadline: None,
                block_counts: std::mem::take(&mut self.covered_block_counts),
            });
        }
    }

    pub fn is_round_finished(&self, round_number: u64) -> bool {
        self.last_finished_round >= round_number
    }

    pub fn is_erasure_pending(&self, ssd_space: &SsdSpace) -> bool {
        self.is_erasing()
            || self.start_revision.is_pending()
            || !self.revealed_ids.is_empty()
            || (self.erasure_due_at == Timestamp::ZERO && ssd_space.has_unerased_slots())
    }

    /// Returns the next job of the running erasure, or of one that is due. `list_slots` returns
    /// the slots of an extent on a drive that have the given state, with its owner.
    pub fn begin_erasure(
        &mut self,
        now: Timestamp,
        ssd_space: &mut SsdSpace,
        drives: &mut Drives,
        list_slots: impl Fn(
            &SsdSpace,
            ExtentId,
            DriveIndex,
            SsdState,
        ) -> Vec<(SizedSlots, Option<BlockOwner>)>,
    ) -> Option<SsdErasure> {
        self.end_finished_erasure(now, drives);
        if let Some(erasure) = &mut self.erasure {
            return erasure.queued_jobs.pop();
        }
        let round = self.round.as_ref();
        let round = round.filter(|round| round.awaited_ids.is_empty());
        // After a successful erasure, the pause is only for demotions.
        let is_paused = now < self.erasure_allowed_at
            && (self.has_last_erasure_failed || !self.start_revision.has_ended_demotions);
        if is_paused || (round.is_some() && drives.is_writing()) {
            return None;
        }
        let is_due = round.is_some()
            || now >= self.erasure_due_at
            || drives
                .iter_working()
                .any(|(index, _)| ssd_space.is_overcommitted(index));
        if is_due {
            self.erasure_due_at = now + ERASURE_INTERVAL;
        }
        let revision = (drives.has_starts())
            .then(|| self.start_revision.poll_revision(now, drives.is_writing()))
            .flatten();
        let revealed_ids = std::mem::take(&mut self.revealed_ids);
        let mut queued_jobs = Vec::new();
        for (index, drive) in drives.iter_working() {
            let slots = match is_due {
                true => ssd_space.take_unerased_slots(index),
                false => Vec::new(),
            };
            if !slots.is_empty()
                || revision.is_some()
                || round.is_some()
                || !revealed_ids.is_empty()
            {
                queued_jobs.push(SsdErasure {
                    drive: index,
                    slots,
                    // No write begins during the job, so none of these slots can get another block.
                    revealed_owners: (revealed_ids.iter())
                        .flat_map(|&id| list_slots(ssd_space, id, index, SsdState::Stored))
                        .filter_map(|(slots, owner)| Some((slots, owner?)))
                        .collect(),
                    pinned_slots: (round.iter().flat_map(|_| &self.overdue_ids))
                        .flat_map(|&id| list_slots(ssd_space, id, index, SsdState::Damaged))
                        .map(|(slots, _)| slots)
                        .collect(),
                    log_write: round.map(|round| round.log_writes[&index].clone()),
                    start: (drive.starts.last().zip(revision))
                        .map(|(&start, revision)| DirectoryStart { revision, ..start }),
                });
            }
        }
        let unfinished_drives = queued_jobs.iter().map(|job| job.drive).collect();
        let job = queued_jobs.pop()?;
        self.erasure = Some(RunningErasure {
            queued_jobs,
            unfinished_drives,
            has_failed: false,
            ends_round: round.is_some(),
            revision,
            started_at: now,
        });
        Some(job)
    }

    pub fn finish_erasure(
        &mut self,
        now: Timestamp,
        ssd_space: &mut SsdSpace,
        drives: &mut Drives,
        job: SsdErasure,
        is_executed: bool,
    ) {
        if let Some(erasure) = &mut self.erasure
            && erasure.unfinished_drives.remove(&job.drive)
            && !is_executed
        {
            erasure.has_failed = true;
            (job.slots.into_iter()).for_each(|slots| ssd_space.mark_unerased(job.drive, slots));
        }
        self.end_finished_erasure(now, drives);
    }

    fn end_finished_erasure(&mut self, now: Timestamp, drives: &mut Drives) {
        let Some(erasure) = self
            .erasure
            .take_if(|erasure| erasure.unfinished_drives.is_empty())
        else {
            return;
        };
        self.has_last_erasure_failed = erasure.has_failed;
        if let Some(revision) = erasure.revision {
            (self.start_revision).finish_revision(revision, !erasure.has_failed);
        }
        if erasure.has_failed {
            self.erasure_allowed_at = now + ERASURE_RETRY_DELAY;
            return self.request_erasure();
        }
        self.erasure_allowed_at = now + (now - erasure.started_at).max(MIN_ERASURE_PAUSE);
        if let Some(round) = self.round.take_if(|_| erasure.ends_round) {
            self.last_finished_round = self.started_round_count;
            if self.is_scrub_finished() {
                self.confirmed_version = round.bounds.end.clone();
            }
            (drives.all.iter_mut()).for_each(|drive| drive.saved_bounds.clone_from(&round.bounds));
            self.erased_block_counts.extend(round.block_counts);
        }
    }
}
