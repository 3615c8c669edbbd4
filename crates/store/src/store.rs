//! Lookups, pins, reservations and removal.

use kvfleet_protocol::{
    BlockKey, BlockRange, Payload, Retention, StoreDigest, Tier, Timestamp, WorkerLoad,
    WorkerProfile,
};
use smallvec::SmallVec;

use crate::accounting::{Accounting, StoreCounters};
use crate::disk::RecoveredExtent;
use crate::events::ChangeLog;
use crate::eviction::{Queue, QueuePositions, Queues};
use crate::extent::{DramState, Span, SsdState, count_blocks, intersect_ranges};
use crate::jobs::WriteBackoff;
use crate::slots::SlotAllocator;
use crate::table::{ExtentId, ExtentTable, Piece, Pieces};

/// Capacities count payload bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// The size of a model block and of an SSD slot. Values of other sizes stay in DRAM.
    pub block_bytes: u64,
    pub dram_bytes: u64,
    pub ssd_bytes: u64,
}

impl StoreOptions {
    pub fn new(profile: &WorkerProfile, block_bytes: u64) -> Self {
        Self {
            block_bytes,
            dram_bytes: profile.dram_bytes,
            ssd_bytes: profile.ssd_bytes,
        }
    }

    pub(crate) fn get_slot_count(&self) -> u32 {
        (self.ssd_bytes / self.block_bytes).min(i32::MAX as u64) as u32
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub blocks: BlockRange,
    /// The fastest tier that holds the blocks.
    pub tier: Tier,
}

/// Sorted and disjoint. Adjacent locations have different tiers.
pub type Locations = SmallVec<[Location; 4]>;

/// Keeps blocks in every tier that holds them, until it is passed to [`Store::unpin`].
#[derive(Debug, Default)]
pub struct Pin(SmallVec<[Piece; 2]>);

impl Pin {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// DRAM that is set aside for blocks in flight, until they are inserted or it is passed to
/// [`Store::release`].
#[derive(Debug, Default)]
pub struct ReservedBytes(pub(crate) u64);

impl ReservedBytes {
    pub fn get_byte_count(&self) -> u64 {
        self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{requested_bytes} bytes were requested, but only {available_bytes} bytes of DRAM are neither pinned nor reserved"
)]
pub struct StoreFull {
    pub requested_bytes: u64,
    pub available_bytes: u64,
}

/// The blocks of one worker, in DRAM and on SSD.
///
/// `chain` parameters hold keys from block 0; indices beyond their end are not held. Using a
/// block is also a use of the held blocks before it, so a chain is evicted from its tail.
pub struct Store<P> {
    pub(crate) options: StoreOptions,
    pub(crate) table: ExtentTable<P>,
    pub(crate) queues: Queues,
    pub(crate) accounting: Accounting,
    pub(crate) changes: ChangeLog,
    pub(crate) free_slots: SlotAllocator,
    pub(crate) write_backoff: WriteBackoff,
}

impl<P: Payload> Store<P> {
    /// `recovered` comes from the disk that executes this store's jobs. Those extents appear in
    /// snapshots, not in events.
    pub fn new(options: StoreOptions, recovered: Vec<RecoveredExtent>) -> Self {
        let mut store = Self {
            options,
            table: ExtentTable::new(),
            queues: Queues::default(),
            accounting: Accounting::default(),
            changes: ChangeLog::default(),
            free_slots: SlotAllocator::default(),
            write_backoff: WriteBackoff::default(),
        };
        store.restore_extents(recovered);
        store.take_events();
        store
    }

    /// Returns the held parts of `blocks`.
    pub fn locate(&self, chain: &[BlockKey], blocks: BlockRange) -> Locations {
        let mut locations = Locations::new();
        for piece in self.find_pieces_in(chain, &blocks) {
            for (range, span) in self.table.get(piece.id).iter_spans_in(piece.blocks) {
                push_location(&mut locations, range, span);
            }
        }
        locations
    }

    /// Adds the held parts of `blocks` to `pin`, records their use, and returns them.
    pub fn pin(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: BlockRange,
        pin: &mut Pin,
    ) -> Locations {
        let mut locations = Locations::new();
        for Piece { id, blocks } in self.use_pieces(now, chain, &blocks) {
            let mut held_pieces = Pieces::new();
            for (blocks, span) in self.table.get(id).iter_spans_in(blocks) {
                if span.get_tier().is_some() {
                    push_location(&mut locations, blocks.clone(), span);
                    push_piece(&mut held_pieces, Piece { id, blocks });
                }
            }
            for piece in held_pieces {
                self.pin_piece(piece, pin);
            }
        }
        locations
    }

    /// Releases `pin` and records a use of its blocks.
    pub fn unpin(&mut self, now: Timestamp, pin: Pin) {
        for piece in &pin.0 {
            let extent = self.table.get_mut(piece.id);
            extent.refresh_prefix(now, piece.blocks.end);
        }
        self.unpin_without_use(pin);
    }

    /// Returns the payloads of `blocks`, up to the first block that is not in DRAM.
    pub fn get_blocks(&self, chain: &[BlockKey], blocks: BlockRange) -> Vec<P> {
        let mut payloads = Vec::new();
        for piece in self.find_pieces_in(chain, &blocks) {
            if piece.blocks.start != blocks.start + payloads.len() as u32 {
                break;
            }
            let extent = self.table.get(piece.id);
            let offsets = extent.to_offsets(&piece.blocks);
            payloads.reserve(offsets.len());
            let entries = extent.payloads.iter().take(offsets.end).skip(offsets.start);
            payloads.extend(entries.map_while(Clone::clone));
        }
        payloads
    }

    /// Evicts as needed and adds `byte_count` bytes to `reserved`.
    pub fn reserve(
        &mut self,
        now: Timestamp,
        byte_count: u64,
        reserved: &mut ReservedBytes,
    ) -> Result<(), StoreFull> {
        self.evict_dram(now, byte_count)?;
        self.accounting.reserved_bytes += byte_count;
        reserved.0 += byte_count;
        Ok(())
    }

    pub fn release(&mut self, reserved: ReservedBytes) {
        self.accounting.reserved_bytes -= reserved.0;
    }

    /// Records a use of the held parts of `blocks`, and applies `retention` to those in DRAM.
    pub fn retain(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: BlockRange,
        retention: Retention,
    ) {
        for piece in self.use_pieces(now, chain, &blocks) {
            self.update_spans(&piece, |span| {
                if span.is_in_dram() {
                    span.apply_retention(retention);
                }
            });
        }
    }

    /// Removes unpinned copies: surplus ones, and with `includes_home` those of every tier.
    pub fn remove(&mut self, chain: &[BlockKey], blocks: BlockRange, includes_home: bool) {
        for piece in self.find_pieces_in(chain, &blocks) {
            self.update_spans(&piece, |span| {
                if span.pin_count == 0 && includes_home {
                    (span.dram, span.ssd) = (DramState::Absent, SsdState::Absent);
                } else if span.pin_count == 0 && span.dram == DramState::Surplus {
                    span.dram = DramState::Absent;
                }
            });
        }
    }

    /// Sets the fields of `load` that describe the tiers.
    pub fn fill_load(&mut self, now: Timestamp, load: &mut WorkerLoad) {
        let oldest_home = self
            .peek_queue(Queue::Ssd)
            .or_else(|| self.peek_queue(Queue::DirtyHome));
        load.oldest_home_age = now - oldest_home.map_or(now, |candidate| candidate.time);
        load.dram_used_bytes = self.accounting.dram_bytes + self.accounting.reserved_bytes;
        load.dram_home_bytes = self.accounting.home_bytes;
        load.dram_dirty_bytes = self.accounting.dirty_bytes;
        load.dram_pinned_bytes = self.accounting.pinned_bytes + self.accounting.reserved_bytes;
        load.ssd_used_bytes = self.accounting.digest.ssd.block_count * self.options.block_bytes;
        load.ssd_usable_bytes = u64::from(self.get_usable_slot_count()) * self.options.block_bytes;
    }

    pub fn get_counters(&self) -> StoreCounters {
        self.accounting.counters
    }

    /// Returns the number of non-empty pins, those of SSD jobs included.
    pub fn get_pin_count(&self) -> u64 {
        self.accounting.pin_count
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.accounting.reserved_bytes
    }

    pub fn get_digest(&self) -> StoreDigest {
        self.accounting.digest
    }

    pub(crate) fn find_pieces_in(&self, chain: &[BlockKey], blocks: &BlockRange) -> Pieces {
        clip_pieces(self.table.find_pieces(chain, blocks.end), blocks)
    }

    /// Records a use of every held block before the end of `blocks`, and returns its pieces.
    pub(crate) fn use_pieces(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: &BlockRange,
    ) -> Pieces {
        let pieces = self.table.find_pieces(chain, blocks.end);
        for piece in &pieces {
            let extent = self.table.get_mut(piece.id);
            extent.refresh_prefix(now, piece.blocks.end);
        }
        clip_pieces(pieces, blocks)
    }

    pub(crate) fn pin_piece(&mut self, piece: Piece, pin: &mut Pin) {
        self.update_spans(&piece, |span| span.pin_count += 1);
        self.accounting.pin_count += u64::from(pin.is_empty());
        push_piece(&mut pin.0, piece);
    }

    pub(crate) fn unpin_without_use(&mut self, pin: Pin) {
        self.accounting.pin_count -= u64::from(!pin.is_empty());
        for piece in &pin.0 {
            self.update_spans(piece, |span| span.pin_count -= 1);
        }
    }

    /// Applies `change` to the spans of `piece`. The extent is removed if nothing is left of it.
    pub(crate) fn update_spans(&mut self, piece: &Piece, change: impl FnMut(&mut Span)) {
        self.change_spans(piece, change);
        self.normalize_extent(piece.id);
    }

    /// The only function that changes which tiers hold a block, so totals, payloads, slots and
    /// events cannot diverge from the spans. `normalize_extent` must follow.
    pub(crate) fn change_spans(&mut self, piece: &Piece, mut change: impl FnMut(&mut Span)) {
        let extent = self.table.get_mut(piece.id);
        let first_span_index = extent.split_spans_at(piece.blocks.start);
        let mut start = piece.blocks.start;
        for span_index in first_span_index..extent.split_spans_at(piece.blocks.end) {
            let before = extent.spans[span_index];
            let mut after = before;
            change(&mut after);
            after.normalize();
            extent.spans[span_index] = after;
            let blocks = std::mem::replace(&mut start, before.end)..before.end;
            self.accounting
                .record_change(extent.get_keys(&blocks), &before, &after);
            if before.is_in_dram() && !after.is_in_dram() {
                let offsets = extent.to_offsets(&blocks);
                extent.payloads[offsets].fill(None);
                if !extent.spans.iter().any(Span::is_in_dram) {
                    extent.payloads = Vec::new();
                }
            }
            if before.ssd != SsdState::Absent && after.ssd == SsdState::Absent {
                let first_slot = before.get_slot(blocks.start);
                self.free_slots
                    .free(first_slot..first_slot + count_blocks(&blocks));
            }
            if (before.dram, before.is_on_ssd()) != (after.dram, after.is_on_ssd()) {
                self.changes.record_change(piece.id, extent);
            }
        }
    }

    /// Restores the invariants of the extent and of the queues.
    pub(crate) fn normalize_extent(&mut self, id: ExtentId) {
        let extent = self.table.get_mut(id);
        extent.coalesce_spans();
        let occupied = extent
            .iter_spans()
            .filter(|(_, span)| !span.is_vacant())
            .map(|(blocks, _)| blocks)
            .reduce(|first, last| first.start..last.end);
        let Some(occupied) = occupied else {
            let mut extent = self.table.remove_extent(id);
            self.queues.remove_extent(id, &mut extent.queue_positions);
            self.changes.record_removal(&extent);
            return;
        };
        if occupied.start != extent.start {
            self.queues.remove_extent(id, &mut extent.queue_positions);
            extent.queue_positions = QueuePositions::new(occupied.start);
        }
        self.queues
            .enqueue_extent(id, extent, self.options.block_bytes);
        if occupied != (extent.start..extent.get_end()) {
            self.table.trim_extent(id, occupied);
        }
    }
}

pub(crate) fn clip_pieces(mut pieces: Pieces, blocks: &BlockRange) -> Pieces {
    pieces.retain(|piece| {
        piece.blocks = intersect_ranges(&piece.blocks, blocks);
        !piece.blocks.is_empty()
    });
    pieces
}

pub(crate) fn push_piece<A: smallvec::Array<Item = Piece>>(pieces: &mut SmallVec<A>, piece: Piece) {
    match pieces.last_mut() {
        Some(last) if last.id == piece.id && last.blocks.end == piece.blocks.start => {
            last.blocks.end = piece.blocks.end;
        }
        _ => pieces.push(piece),
    }
}

fn push_location(locations: &mut Locations, blocks: BlockRange, span: &Span) {
    let Some(tier) = span.get_tier() else { return };
    match locations.last_mut() {
        Some(last) if last.tier == tier && last.blocks.end == blocks.start => {
            last.blocks.end = blocks.end;
        }
        _ => locations.push(Location { blocks, tier }),
    }
}
