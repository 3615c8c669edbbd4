//! Begins and ends SSD reads and demotions.

use std::time::Duration;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{BlockKey, BlockRange, Payload, Timestamp};
use smallvec::SmallVec;

use super::{ReservedBytes, Store};
use crate::StoreOptions;
use crate::drives::DriveIndex;
use crate::extent::{DramState, Span, SsdState, count_blocks};
use crate::jobs::{MAX_JOB_BYTES, SsdRead, SsdWrite};
use crate::pin::Pin;
use crate::queues::{Candidate, Queue};
use crate::ssd_space::{SsdSpace, compute_slot_bytes, count_slots};
use crate::table::ExtentRange;
use crate::wear::WritePriority;

/// Demotion keeps this fraction of DRAM free or evictable without loss, surplus copies included.
const HEADROOM_SHARE: f64 = 0.05;
/// The headroom is at least a few long prompts, which arrive far faster than the SSD writes.
const MIN_HEADROOM_BLOCKS: u64 = 1000;
/// Multiplies the headroom once a burst has outrun the SSD.
const OVERFLOW_HEADROOM_FACTOR: u64 = 3;
/// The headroom is also on the SSD, so without this bound a small SSD would only duplicate DRAM.
const SSD_BYTES_PER_HEADROOM_BYTE: u64 = 4;
/// A home copy whose write is not urgent is written once it has been idle this long.
const IDLE_DEMOTION_DELAY: Duration = Duration::from_millis(500);
/// One slot in this many stays free, so that freed ranges merge and runs stay contiguous.
const SLOTS_PER_SPARE_SLOT: u64 = 512;
/// The pause of demotion after a failed write.
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long the slots that were free at a failed write stay unused.
const QUARANTINE_DURATION: Duration = Duration::from_secs(30);

/// Admission selects what is written while more than this share of the home copies is lost unwritten.
const MAX_UNSELECTED_LOSS_SHARE: f64 = 0.1;
/// A selected block leaves DRAM early, so the SSD must also keep blocks this many times as long as DRAM.
const MIN_SELECTIVE_RETENTION_RATIO: f64 = 4.0;

/// The home copies that leave DRAM before they are written.
#[derive(Default)]
pub(super) struct WriteOverflow {
    /// Their share of the last copies that were written or lost, over about as many bytes as DRAM holds.
    loss_share: f64,
    pub evicted_age: Duration,
}

impl WriteOverflow {
    fn needs_selection(&self, options: &StoreOptions) -> bool {
        let bytes_per_dram_turnover = options.dram_bytes as f64 * (1.0 - self.loss_share);
        self.loss_share > MAX_UNSELECTED_LOSS_SHARE
            && options.ssd_bytes as f64 >= MIN_SELECTIVE_RETENTION_RATIO * bytes_per_dram_turnover
    }

    pub fn record_bytes(&mut self, byte_count: u64, is_lost: bool, options: &StoreOptions) {
        let weight = (byte_count as f64 / options.dram_bytes as f64).min(1.0);
        self.loss_share += weight * (f64::from(is_lost) - self.loss_share);
    }
}

impl<P: Payload> Store<P> {
    /// Starts to read a leading part of `blocks`, or returns `None` if the first is not on SSD.
    pub fn begin_ssd_read(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: BlockRange,
    ) -> Option<SsdRead> {
        let extent_ranges = self.use_extent_ranges(now, chain, &blocks);
        let extent_range = extent_ranges.first()?;
        let extent = self.table.get(extent_range.id);
        let mut spans = extent.iter_spans_in(extent_range.blocks.clone());
        let (first_blocks, first_span) = spans.next()?;
        if first_blocks.start != blocks.start || !first_span.is_on_ssd() {
            return None;
        }
        let end = spans
            .take_while(|(_, span)| {
                span.is_on_ssd()
                    && span.slot_offset == first_span.slot_offset
                    && span.slot_class_index == first_span.slot_class_index
            })
            .last()
            .map_or(first_blocks.end, |(blocks, _)| blocks.end);
        let extent_range = ExtentRange {
            blocks: blocks.start..end,
            ..*extent_range
        };
        Some(self.create_ssd_read(Some(now), extent_range, *first_span))
    }

    /// Starts to read up to `max_blocks` of any blocks on `drive`, to measure it. That is no use of them.
    pub fn begin_probe_read(&mut self, drive: DriveIndex, max_blocks: u32) -> Option<SsdRead> {
        if self.get_drive_used_bytes(drive) == 0 {
            return None;
        }
        let oldest = self.peek_queue(Queue::Ssd)?;
        let (mut extent_range, span) =
            match self.ssd_space.get_drive(oldest.span.slot_class_index) == drive {
                true => (oldest.extent_range, oldest.span),
                false => self
                    .iter_drive_spans(drive)
                    .next()
                    .map(|(range, &span)| (range, span))?,
            };
        // Successive probes would keep a deleted block pinned.
        if !span.is_on_ssd()
            || self.has_oversized_slots(&span)
            || self.table.get(extent_range.id).is_covered
        {
            return None;
        }
        let blocks = &mut extent_range.blocks;
        blocks.start = blocks.end
            - self
                .count_read_slots(&span, max_blocks)
                .min(count_blocks(blocks));
        Some(self.create_ssd_read(None, extent_range, span))
    }

    /// Returns whether one slot of `span` exceeds the usual SSD job, for which a worker has spare memory.
    pub(super) fn has_oversized_slots(&self, span: &Span) -> bool {
        let slot_bytes = self.ssd_space.get_slot_bytes(span.slot_class_index);
        u64::from(slot_bytes) > MAX_JOB_BYTES.max(self.options.block_bytes)
    }

    /// Returns the slot size and the number of each run of `blocks` that is on SSD.
    pub fn list_slot_sizes(
        &self,
        chain: &[BlockKey],
        blocks: BlockRange,
    ) -> impl Iterator<Item = (u64, u32)> {
        (self.find_extent_ranges_in(chain, &blocks).into_iter())
            .flat_map(|ExtentRange { id, blocks }| self.table.get(id).iter_spans_in(blocks))
            .filter(|(_, span)| span.is_on_ssd())
            .map(|(blocks, span)| {
                let slot_bytes = self.ssd_space.get_slot_bytes(span.slot_class_index);
                (slot_bytes.into(), count_blocks(&blocks))
            })
    }

    /// Returns how many slots of `span` take the bytes of `max_blocks` model blocks, or 1.
    pub(super) fn count_read_slots(&self, span: &Span, max_blocks: u32) -> u32 {
        let slot_bytes = self.ssd_space.get_slot_bytes(span.slot_class_index);
        count_slots(u64::from(max_blocks) * self.options.block_bytes, slot_bytes).max(1)
    }

    /// The blocks of `extent_range` are in consecutive slots, from one of `first_span`.
    pub(super) fn create_ssd_read(
        &mut self,
        used_at: Option<Timestamp>,
        extent_range: ExtentRange,
        first_span: Span,
    ) -> SsdRead {
        let slot_bytes = self.ssd_space.get_slot_bytes(first_span.slot_class_index);
        let blocks = &extent_range.blocks;
        let mut job = SsdRead {
            drive: self.ssd_space.get_drive(first_span.slot_class_index),
            slot_bytes,
            used_at,
            reserved: ReservedBytes::default(),
            keys: self.table.get(extent_range.id).get_keys(blocks).to_vec(),
            first_slot: first_span.get_slot(blocks.start),
            byte_count: u64::from(count_blocks(blocks)) * u64::from(slot_bytes),
            extent_range,
            pin: Pin::default(),
        };
        self.pin_extent_range(job.extent_range.clone(), &mut job.pin);
        job
    }

    /// Ends a read. `are_verified` says for each block whether it passed its checksum. Those that
    /// did not, or are beyond its end, leave the SSD tier.
    pub fn finish_ssd_read(&mut self, job: SsdRead, are_verified: impl IntoIterator<Item = bool>) {
        let ExtentRange { id, blocks } = job.extent_range;
        let mut results = (are_verified.into_iter().chain(std::iter::repeat(false)))
            .take(blocks.len())
            .peekable();
        let mut end = blocks.start;
        while let Some(&is_verified) = results.peek() {
            let start = end;
            while results.next_if_eq(&is_verified).is_some() {
                end += 1;
            }
            let blocks = start..end;
            let run = ExtentRange { id, blocks };
            if !is_verified {
                self.update_spans(&run, |span| span.ssd = SsdState::Damaged);
            } else if self.accounting.unscrubbed_bytes > 0 {
                self.update_spans(&run, |span| span.needs_scrub = false);
            }
        }
        self.release(job.reserved);
        self.unpin_without_use(job.pin);
    }

    /// Returns whether the job's drive is lost, or a deletion erases its slots despite its pin. Its
    /// failure is then no sign of corruption.
    pub fn is_read_invalidated(&self, job: &SsdRead) -> bool {
        self.is_drive_lost(job.drive) || self.purge.is_overdue(job.extent_range.id)
    }

    /// Ends a read that was not executed.
    pub fn cancel_ssd_read(&mut self, job: SsdRead) {
        self.unpin_without_use(job.pin);
    }

    /// Starts to write the least recently used home copies, if any are due: one, or as many as
    /// take the bytes of `max_blocks` model blocks.
    ///
    /// Every idle home copy is due while the SSD has free space, or its oldest blocks get almost no
    /// hits. Otherwise copies are due only shortly before DRAM needs their space, so that the tiers
    /// hold different blocks, or when the worker `is_draining`. Copies with a lifetime are due at
    /// once, and go first. No write exceeds the wear budget.
    pub fn begin_demotion(
        &mut self,
        now: Timestamp,
        max_blocks: u32,
        is_draining: bool,
    ) -> Option<SsdWrite<P>> {
        (self.drives.all.iter_mut()).for_each(|drive| drive.wear.advance_time(now));
        if !self.is_verified
            || self.purge.start_revision.has_ended_demotions
            || !self.purge.allows_write(now)
            || self.drives.iter_writable(now).next().is_none()
        {
            return None;
        }
        for (index, drive) in self.drives.all.iter_mut().enumerate() {
            if !drive.is_lost
                && drive
                    .quarantine_ends_at
                    .take_if(|ends_at| now >= *ends_at)
                    .is_some()
            {
                self.ssd_space.end_quarantine(index);
            }
        }
        let model_bytes = self.options.block_bytes;
        let spare_bytes =
            self.ssd_space.get_usable_bytes() / (model_bytes * SLOTS_PER_SPARE_SLOT) * model_bytes;
        if is_draining {
            self.skip_outranked_copies(spare_bytes);
        }
        let lifetime_candidate = self.find_unwritten_lifetime();
        let priority = match lifetime_candidate {
            _ if is_draining => WritePriority::Drain,
            Some(_) => WritePriority::Lifetime,
            None => WritePriority::Normal,
        };
        let is_urgent = priority != WritePriority::Normal || self.is_headroom_low();
        let free_bytes = self.ssd_space.get_free_bytes();
        let may_displace = is_urgent || self.overlap_cost.is_negligible(&self.options);
        if !may_displace && free_bytes <= 2 * spare_bytes {
            return None;
        }
        let is_selective = self.options.ssd_admission == BlockOrder::Learned
            && self.overflow.needs_selection(&self.options)
            && is_urgent;
        let queue = match is_selective {
            true => Queue::Admission,
            false => Queue::Demotion,
        };
        let candidate = lifetime_candidate.or_else(|| self.peek_queue(queue))?;
        let slot_bytes = compute_slot_bytes(candidate.span.block_bytes, model_bytes);
        let charged_bytes = self.options.get_charged_slot_bytes(slot_bytes);
        let has_free_slot = free_bytes >= 2 * spare_bytes + charged_bytes;
        if !may_displace && !has_free_slot
            || !is_urgent && now < candidate.time + IDLE_DEMOTION_DELAY
        {
            return None;
        }
        let mut extent_range = candidate.extent_range.clone();
        let block_count = (u64::from(max_blocks) * model_bytes / u64::from(slot_bytes))
            .clamp(1, count_blocks(&extent_range.blocks).into());
        let limits = self.drives.iter_writable(now).filter_map(|(index, drive)| {
            let written_bytes = u64::from(slot_bytes) + drive.record_bytes;
            let byte_count = (drive.wear).limit_write(now, block_count * written_bytes, priority);
            Some((index, byte_count / written_bytes * charged_bytes)).filter(|limit| limit.1 > 0)
        });
        let limits = SmallVec::<[_; 8]>::from_iter(limits);
        let required_bytes = limits.first()?.1 + spare_bytes;
        let max_used_bytes = (self.ssd_space.get_usable_bytes()).saturating_sub(required_bytes);
        self.evict_ssd(Some(&candidate), max_used_bytes, spare_bytes);
        let (drive, max_bytes) =
            self.select_drive(now, &limits, may_displace.then_some(&candidate))?;
        let slots = (self.ssd_space).find_free_slots(
            drive,
            slot_bytes,
            (max_bytes / charged_bytes) as u32,
        )?;
        let (class_index, empty_slot_count) = self.ssd_space.occupy(drive, slot_bytes, &slots);
        extent_range.blocks.end = extent_range.blocks.start + count_blocks(&slots);
        self.change_spans(&extent_range, |span| {
            span.ssd = SsdState::Writing;
            span.slot_class_index = class_index;
            span.slot_offset = slots.start.wrapping_sub(extent_range.blocks.start);
        });

        let byte_count = u64::from(count_blocks(&slots)) * u64::from(slot_bytes);
        self.drives
            .record_write_start(drive, count_blocks(&slots), slot_bytes);
        self.overflow.record_bytes(byte_count, false, &self.options);
        if self.evicted_last_use.is_some() {
            self.overlap_cost.record_write(byte_count, &self.options);
        }
        let mut pin = Pin::default();
        self.pin_extent_range(extent_range.clone(), &mut pin);
        let extent = self.table.get(extent_range.id);
        let offsets = extent.to_offsets(&extent_range.blocks);
        Some(SsdWrite {
            drive,
            keys: extent.keys[offsets.clone()].to_vec(),
            parent: extent.keys[..offsets.start].last().copied(),
            payloads: extent.payloads[offsets].iter().flatten().cloned().collect(),
            first_slot: slots.start,
            slot_bytes,
            empty_slot_count,
            root: extent.root,
            owner: extent.owner,
            last_use: candidate.span.last_use,
            wear_history: self.drives.all[drive].wear.take_unsaved_history(),
            byte_count,
            extent_range,
            pin,
        })
    }

    /// Makes the oldest unwritten copies surplus while a full SSD has only better ones. They would block
    /// the queue until DRAM evicts them, which it never does in a drain.
    fn skip_outranked_copies(&mut self, spare_bytes: u64) {
        while let Some(candidate) = self.peek_queue(Queue::Demotion)
            && let Some(victim) = self.peek_queue(Queue::Ssd)
            && !candidate.span.has_lifetime()
            && !self.can_displace(&candidate, &victim)
            && let slot_bytes =
                compute_slot_bytes(candidate.span.block_bytes, self.options.block_bytes)
            && self.ssd_space.get_free_bytes()
                < spare_bytes + self.options.get_charged_slot_bytes(slot_bytes)
        {
            self.update_spans(&candidate.extent_range, |span| {
                span.dram = DramState::Surplus
            });
        }
    }

    /// Begins no further write, so that the final revision can follow the running ones.
    pub fn end_demotions(&mut self) {
        self.purge.start_revision.has_ended_demotions = true;
    }

    /// Returns whether an exit would interrupt no write of a working drive, and omit no erasure or revision.
    pub fn is_disk_idle(&self) -> bool {
        !self.drives.is_writing()
            && !self.is_erasure_pending()
            && !self
                .drives
                .all
                .iter()
                .any(|drive| drive.is_saving_final_start)
    }

    /// Returns the first of `limits`, each a drive and the bytes of its write, that has space for
    /// them, or else the one with the most space.
    ///
    /// The free space may be on drives that are busy or out of budget, as after one was added. Then
    /// `replacement` displaces up to one write on each drive.
    fn select_drive(
        &mut self,
        now: Timestamp,
        limits: &[(DriveIndex, u64)],
        replacement: Option<&Candidate>,
    ) -> Option<(DriveIndex, u64)> {
        let find_best = |space: &SsdSpace| {
            let limits = limits.iter().map(|&(drive, byte_count)| {
                (
                    byte_count.saturating_sub(space.get_drive_free_bytes(drive)),
                    drive,
                    byte_count,
                )
            });
            limits.min_by_key(|&(missing_bytes, ..)| missing_bytes)
        };
        let (missing_bytes, drive, byte_count) = find_best(&self.ssd_space)?;
        let drive_count = u64::from(self.count_working_drives());
        if missing_bytes == 0
            || drive_count == 1
            || replacement.is_none()
            || now < self.drives.all[drive].eviction_retry_at
        {
            return Some((drive, byte_count));
        }
        let max_used_bytes = self
            .ssd_space
            .get_used_bytes()
            .saturating_sub(drive_count * byte_count);
        self.evict_ssd(replacement, max_used_bytes, 0);
        let (remaining_bytes, drive, byte_count) = find_best(&self.ssd_space)?;
        if remaining_bytes == missing_bytes {
            // Its copies may all outrank those of the other drives, which further attempts would evict.
            self.drives.all[drive].eviction_retry_at = now + WRITE_RETRY_DELAY;
        }
        Some((drive, byte_count))
    }

    /// Returns whether only the job, whose drive is lost, keeps deleted blocks in DRAM.
    /// [`Self::finish_demotion`] then drops them at once, so its driver may overwrite their payloads.
    pub fn is_write_abandoned(&self, job: &SsdWrite<P>) -> bool {
        let ExtentRange { id, blocks } = job.extent_range.clone();
        self.is_drive_lost(job.drive)
            && self.purge.is_overdue(id)
            && (self.table.get(id).iter_spans_in(blocks)).all(|(_, span)| span.pin_count == 1)
    }

    pub fn finish_demotion(&mut self, now: Timestamp, job: SsdWrite<P>, is_written: bool) {
        let is_abandoned = self.is_write_abandoned(&job);
        self.purge.record_write_end();
        self.drives.all[job.drive].write_count -= 1;
        let is_overdue = self.purge.is_overdue(job.extent_range.id);
        let state = if is_written && !self.is_drive_lost(job.drive) && !is_overdue {
            SsdState::Stored
        } else {
            SsdState::Absent
        };
        self.change_spans(&job.extent_range, |span| span.ssd = state);
        if job.owner != self.table.get(job.extent_range.id).owner {
            self.purge.record_revealed_owner(job.extent_range.id);
        }
        self.unpin_without_use(job.pin);
        let id = job.extent_range.id;
        if is_abandoned && self.table.extents.contains(id as usize) {
            self.update_spans(&self.table.get_whole_range(id), Span::remove_unless_pinned);
        }
        if !is_written && self.purge.start_revision.has_ended_demotions {
            // No write follows, so the other free slots need no quarantine.
            self.purge.request_erasure();
        } else if !is_written {
            self.drives.all[job.drive].write_retry_at = now + WRITE_RETRY_DELAY;
            self.quarantine_free_slots(now, job.drive);
        }
    }

    /// `byte_count` is this worker's share of the prompts that a scheduler was newly offered.
    pub fn record_fleet_demand(&mut self, byte_count: u64) {
        let drive_count = u64::from(self.count_working_drives()).max(1);
        for drive in &mut self.drives.all {
            drive.wear.record_fleet_demand(byte_count / drive_count);
        }
    }

    /// Charges the wear budget for writes that no [`SsdWrite`] counts. They never wait for it.
    pub fn record_metadata_writes(&mut self, drive: DriveIndex, byte_count: u64) {
        self.drives.all[drive].wear.record_write(byte_count);
    }

    /// Returns `byte_count` bytes of the least recently used copies, and all free slots, to the
    /// volume. Does nothing during an erasure, which may already be freeing that space.
    pub fn shrink_ssd_tier(&mut self, now: Timestamp, drive: DriveIndex, byte_count: u64) {
        if !self.purge.is_erasing() {
            // Not relative to the capacity, which may be a mistake until the worker is verified.
            let max_used_bytes = self.get_drive_used_bytes(drive).saturating_sub(byte_count);
            match self.options.drive_count {
                1 => self.evict_adjacent_values(max_used_bytes),
                _ => self.evict_from_drive(drive, max_used_bytes),
            }
            self.quarantine_free_slots(now, drive);
        }
    }

    fn quarantine_free_slots(&mut self, now: Timestamp, drive: DriveIndex) {
        self.ssd_space.begin_quarantine(drive);
        self.drives.all[drive].quarantine_ends_at = Some(now + QUARANTINE_DURATION);
        self.purge.request_erasure();
    }

    /// Returns whether demotion is behind, so that an insertion may soon lose a home copy.
    pub fn is_headroom_low(&self) -> bool {
        self.get_committed_bytes() > self.options.dram_bytes
    }

    /// Returns whether a sender that can wait should let demotion catch up. The headroom of a small
    /// DRAM tier can be all of it, and is then always low.
    pub fn is_demotion_behind(&self) -> bool {
        self.is_headroom_low()
            && self.accounting.dirty_bytes > 0
            && self.get_unevictable_bytes() > self.options.dram_bytes / 2
    }

    /// Returns the DRAM that cannot be freed without loss.
    fn get_unevictable_bytes(&self) -> u64 {
        let accounting = &self.accounting;
        accounting.dirty_bytes
            + accounting.memory_only_home_bytes
            + accounting.pinned_bytes
            + accounting.reserved_bytes
            + accounting.get_overhead_bytes()
    }

    /// Returns [`Self::get_unevictable_bytes`] plus the headroom.
    pub(super) fn get_committed_bytes(&self) -> u64 {
        let headroom_bytes = (self.options.dram_bytes as f64 * HEADROOM_SHARE) as u64;
        let mut headroom_bytes = headroom_bytes.max(MIN_HEADROOM_BLOCKS * self.options.block_bytes);
        if self.accounting.counters.unwritten_evicted_bytes > 0 {
            headroom_bytes *= OVERFLOW_HEADROOM_FACTOR;
        }
        let headroom_bytes =
            headroom_bytes.min(self.options.ssd_bytes / SSD_BYTES_PER_HEADROOM_BYTE);
        self.get_unevictable_bytes() + headroom_bytes
    }
}
