//! SSD reads and demotions, as jobs that a disk executes.
//!
//! A job covers consecutive blocks in consecutive slots. It pins them, so its owner must return
//! it to the store whatever the outcome.

use std::time::Duration;

use kvfleet_protocol::{BlockKey, BlockRange, Payload, Timestamp};

use crate::disk::RecoveredExtent;
use crate::eviction::Queue;
use crate::extent::{SsdState, count_blocks};
use crate::slots::SlotAllocator;
use crate::store::{Pin, Store};
use crate::table::Piece;

/// Demotion keeps this fraction of DRAM free or evictable without loss, surplus copies included.
const HEADROOM_SHARE: f64 = 0.05;
/// The headroom is at least a few long prompts, which arrive far faster than the SSD writes.
const MIN_HEADROOM_BLOCKS: u64 = 1000;
/// The headroom is also on the SSD, so without this bound a small SSD would only duplicate DRAM.
const SSD_BYTES_PER_HEADROOM_BYTE: u64 = 4;
/// While the SSD has free space, a home copy is written once it has been idle this long.
const IDLE_DEMOTION_DELAY: Duration = Duration::from_millis(500);
/// One slot in this many stays free, so that freed ranges merge and runs stay contiguous.
const SLOTS_PER_SPARE_SLOT: u32 = 512;
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
const QUARANTINE_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct SsdRead {
    pub(crate) keys: Vec<BlockKey>,
    pub(crate) first_slot: u32,
    piece: Piece,
    byte_count: u64,
    pin: Pin,
}

impl SsdRead {
    pub fn get_blocks(&self) -> BlockRange {
        self.piece.blocks.clone()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }
}

#[derive(Debug)]
pub struct SsdWrite<P> {
    pub(crate) keys: Vec<BlockKey>,
    pub(crate) payloads: Vec<P>,
    pub(crate) first_slot: u32,
    pub(crate) root: u32,
    /// The key before `keys` in the same extent.
    pub(crate) parent: Option<BlockKey>,
    piece: Piece,
    byte_count: u64,
    pin: Pin,
}

impl<P> SsdWrite<P> {
    pub fn get_blocks(&self) -> BlockRange {
        self.piece.blocks.clone()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }
}

/// After a failed write every free slot is set aside for a time: on a full file system only slots
/// that already hold data can be written, and demotion continues within those.
#[derive(Default)]
pub(crate) struct WriteBackoff {
    quarantined_slots: SlotAllocator,
    retry_at: Timestamp,
    quarantine_ends_at: Timestamp,
}

impl<P: Payload> Store<P> {
    /// Starts to read a leading part of `blocks`, or returns `None` if the first is not on SSD.
    pub fn begin_ssd_read(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: BlockRange,
    ) -> Option<SsdRead> {
        let pieces = self.use_pieces(now, chain, &blocks);
        let piece = pieces.first()?;
        let extent = self.table.get(piece.id);
        let mut spans = extent.iter_spans_in(piece.blocks.clone());
        let (first_blocks, first_span) = spans.next()?;
        if first_blocks.start != blocks.start || !first_span.is_on_ssd() {
            return None;
        }
        let end = spans
            .take_while(|(_, span)| span.is_on_ssd() && span.slot_offset == first_span.slot_offset)
            .last()
            .map_or(first_blocks.end, |(blocks, _)| blocks.end);
        let blocks = blocks.start..end;
        let mut job = SsdRead {
            keys: extent.get_keys(&blocks).to_vec(),
            first_slot: first_span.get_slot(blocks.start),
            byte_count: u64::from(count_blocks(&blocks)) * self.options.block_bytes,
            piece: Piece { blocks, ..*piece },
            pin: Pin::default(),
        };
        self.pin_piece(job.piece.clone(), &mut job.pin);
        Some(job)
    }

    /// Ends a read whose first `verified_count` blocks passed their checksums. The others leave
    /// the SSD tier.
    pub fn finish_ssd_read(&mut self, job: SsdRead, verified_count: u32) {
        let mut failed = job.piece;
        failed.blocks.start += verified_count;
        if !failed.blocks.is_empty() {
            self.update_spans(&failed, |span| span.ssd = SsdState::Damaged);
        }
        self.unpin_without_use(job.pin);
    }

    /// Ends a read that was not executed.
    pub fn cancel_ssd_read(&mut self, job: SsdRead) {
        self.unpin_without_use(job.pin);
    }

    /// Starts to write up to `max_blocks` of the least recently used home copies, if any are due.
    ///
    /// While the SSD has free space every idle home copy is due. After that copies are due only
    /// shortly before DRAM needs their space, so that the tiers hold different blocks, or when
    /// the worker `is_draining`.
    pub fn begin_demotion(
        &mut self,
        now: Timestamp,
        max_blocks: u32,
        is_draining: bool,
    ) -> Option<SsdWrite<P>> {
        let backoff = &mut self.write_backoff;
        if now < backoff.retry_at {
            return None;
        }
        if now >= backoff.quarantine_ends_at && backoff.quarantined_slots.get_free_count() > 0 {
            backoff.quarantined_slots.move_all_to(&mut self.free_slots);
        }
        let spare_count = self.get_usable_slot_count() / SLOTS_PER_SPARE_SLOT;
        let is_urgent = is_draining || self.is_headroom_low();
        if !is_urgent && self.free_slots.get_free_count() <= 2 * spare_count {
            return None;
        }
        let candidate = self.peek_queue(Queue::Demotion)?;
        if !is_urgent && now < candidate.time + IDLE_DEMOTION_DELAY {
            return None;
        }
        let mut piece = candidate.piece;
        let block_count = count_blocks(&piece.blocks).min(max_blocks.max(1));
        // An evicted copy that is also in DRAM becomes due again. Displacing only older copies keeps
        // two such blocks from replacing each other forever.
        self.evict_ssd(candidate.time, block_count + spare_count, spare_count);
        let slots = self.free_slots.allocate(block_count)?;
        piece.blocks.end = piece.blocks.start + count_blocks(&slots);
        self.change_spans(&piece, |span| {
            span.ssd = SsdState::Writing;
            span.slot_offset = slots.start.wrapping_sub(piece.blocks.start);
        });
        let mut pin = Pin::default();
        self.pin_piece(piece.clone(), &mut pin);
        let extent = self.table.get(piece.id);
        let offsets = extent.to_offsets(&piece.blocks);
        Some(SsdWrite {
            keys: extent.keys[offsets.clone()].to_vec(),
            parent: extent.keys[..offsets.start].last().copied(),
            payloads: extent.payloads[offsets].iter().flatten().cloned().collect(),
            first_slot: slots.start,
            root: extent.root,
            byte_count: u64::from(count_blocks(&slots)) * self.options.block_bytes,
            piece,
            pin,
        })
    }

    pub fn finish_demotion(&mut self, now: Timestamp, job: SsdWrite<P>, is_written: bool) {
        let state = if is_written {
            SsdState::Stored
        } else {
            SsdState::Absent
        };
        self.change_spans(&job.piece, |span| span.ssd = state);
        self.unpin_without_use(job.pin);
        if !is_written {
            let backoff = &mut self.write_backoff;
            self.free_slots.move_all_to(&mut backoff.quarantined_slots);
            backoff.retry_at = now + WRITE_RETRY_DELAY;
            backoff.quarantine_ends_at = now + QUARANTINE_DURATION;
        }
    }

    pub(crate) fn get_usable_slot_count(&self) -> u32 {
        self.options.get_slot_count() - self.write_backoff.quarantined_slots.get_free_count()
    }

    fn is_headroom_low(&self) -> bool {
        let accounting = &self.accounting;
        let committed_bytes =
            accounting.dirty_bytes + accounting.pinned_bytes + accounting.reserved_bytes;
        let headroom_bytes = (self.options.dram_bytes as f64 * HEADROOM_SHARE) as u64;
        let headroom_bytes = headroom_bytes.max(MIN_HEADROOM_BLOCKS * self.options.block_bytes);
        let headroom_bytes =
            headroom_bytes.min(self.options.ssd_bytes / SSD_BYTES_PER_HEADROOM_BYTE);
        committed_bytes + headroom_bytes > self.options.dram_bytes
    }

    /// Adds `recovered`, which is ordered from least to most recently written, and frees the other
    /// slots.
    pub(crate) fn restore_extents(&mut self, recovered: Vec<RecoveredExtent>) {
        let mut used_slots = Vec::new();
        let block_bytes = self.options.block_bytes as u32;
        for (rank, extent) in recovered.into_iter().enumerate() {
            let id = self
                .table
                .create_extent(extent.root, extent.first_index, &extent.keys);
            self.table.get_mut(id).is_recovered = true;
            let mut start = extent.first_index;
            for slots in extent.slots {
                let blocks = start..start + count_blocks(&slots);
                let slot_offset = slots.start.wrapping_sub(start);
                start = blocks.end;
                self.change_spans(&Piece { id, blocks }, |span| {
                    span.ssd = SsdState::Stored;
                    span.slot_offset = slot_offset;
                    span.block_bytes = block_bytes;
                    span.last_use = Timestamp(rank as u64);
                });
                used_slots.push(slots);
            }
            self.normalize_extent(id);
        }
        let slot_count = self.options.get_slot_count();
        used_slots.push(slot_count..slot_count);
        used_slots.sort_unstable_by_key(|slots| slots.start);
        let mut free_start = 0;
        for slots in used_slots {
            self.free_slots.free(free_start..slots.start);
            free_start = slots.end;
        }
    }
}
