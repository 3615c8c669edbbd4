//! The store: lookups, pins, reservations and removal.
//!
//! Every other operation that changes spans is in a submodule, as it must pass through
//! `change_spans`. The parts in the fields are private to this module, and none of them uses it.

mod deletion;
mod drive_loss;
mod eviction;
mod handover;
mod insertion;
mod lifetimes;
mod overlap_cost;
mod removal;
mod scrub;
mod ssd_transfers;
mod uses;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{
    BlockKey, BlockOwner, BlockRange, DataDirectory, ExtentEvent, Payload, Retention, StoreDigest,
    TenantId, Tier, Timestamp, WorkerLoad,
};
use smallvec::SmallVec;

pub use handover::PendingRun;
pub use insertion::Insertion;
use overlap_cost::OverlapCost;
use ssd_transfers::WriteOverflow;

use crate::accounting::{Accounting, StoreCounters};
use crate::bookkeeping::Bookkeeping;
use crate::coverage::Coverage;
use crate::disk::{RecoveredDisk, merge_logs, rebuild_extents};
use crate::drives::Drives;
use crate::events::{ChangeLog, SnapshotCursor};
use crate::extent::{DramState, Span, SsdState, count_blocks, intersect_ranges};
use crate::options::StoreOptions;
use crate::pin::{Pin, ReservedBytes};
use crate::purge::PurgeState;
use crate::queues::{Queue, Queues};
use crate::reuse::ReuseModel;
use crate::slots::SlotRange;
use crate::ssd_space::{SlotClassIndex, SsdSpace};
use crate::table::{ExtentId, ExtentRange, ExtentRanges, ExtentTable};

/// Recovery keeps this much whatever the DRAM capacity, which may be a mistake.
const MIN_RECOVERED_BOOKKEEPING_BYTES: u64 = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub blocks: BlockRange,
    /// The fastest tier that holds the blocks.
    pub tier: Tier,
}

/// Sorted and disjoint. Adjacent locations have different tiers.
pub type Locations = SmallVec<[Location; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{requested_bytes} bytes were requested, but only {available_bytes} bytes of DRAM are neither pinned nor reserved"
)]
pub struct StoreFull {
    pub requested_bytes: u64,
    pub available_bytes: u64,
}

/// The slots of values that recovery had no DRAM to index. They stay occupied until they expire or
/// the store is verified, so that a start with wrong options does not erase them.
struct UnindexedSlots {
    class_index: SlotClassIndex,
    slots: SlotRange,
    last_use: Timestamp,
}

/// The blocks of one worker, in DRAM and on SSD.
///
/// `chain` parameters hold keys from block 0; indices beyond their end are not held. Using a
/// block is also a use of the held blocks before it, so a chain is evicted from its tail.
pub struct Store<P> {
    options: StoreOptions,
    table: ExtentTable<P>,
    queues: Queues,
    accounting: Accounting,
    changes: ChangeLog,
    ssd_space: SsdSpace,
    purge: PurgeState,
    coverage: Coverage,
    is_verified: bool,
    /// Recovered blocks for which the scrub has begun no read. Their extents may be gone.
    unscrubbed_ranges: Vec<ExtentRange>,
    unindexed_slots: Vec<UnindexedSlots>,
    /// The round of `purge` that erases the last block of a worker that leaves.
    emptying_round: Option<u64>,
    has_unusable_directory: bool,
    drives: Drives,
    overflow: WriteOverflow,
    overlap_cost: OverlapCost,
    /// `None` if both orders are LRU.
    reuse: Option<ReuseModel>,
    /// The extents that may have ranks from before the last update of `reuse`.
    unranked_ids: std::ops::Range<ExtentId>,
    /// The last use of the home copy that was last evicted for lack of space.
    evicted_last_use: Option<Timestamp>,
    next_idle_scan_at: Timestamp,
    idle_scan_allowed_at: Timestamp,
}

impl<P: Payload> Store<P> {
    /// `recovered` comes from the disk that executes this store's jobs. Those extents appear in
    /// snapshots, not in events.
    pub fn new(options: StoreOptions, recovered: RecoveredDisk) -> Self {
        Self::with_drives(options, vec![recovered])
    }

    /// Like [`Self::new`], with `options.drive_count` disks. Those that are unusable count as lost.
    pub fn with_drives(options: StoreOptions, mut disks: Vec<RecoveredDisk>) -> Self {
        assert_eq!(disks.len(), options.drive_count, "each drive needs a disk");
        let (saved, outvoted_logs) = merge_logs(&mut disks);
        let extents = rebuild_extents(&disks, &saved.log, options.block_bytes);
        let needs_scrub = disks.iter().any(|disk| disk.needs_scrub) && !extents.is_empty();
        let ranked_bytes = match options.ssd_bytes {
            0 => options.dram_bytes / 100 * (100 - eviction::SURPLUS_PERCENT),
            ssd_bytes => ssd_bytes,
        };
        let is_learning = [options.eviction, options.ssd_admission].contains(&BlockOrder::Learned);
        let mut store = Self {
            options,
            table: ExtentTable::new(),
            queues: Queues::new(options),
            accounting: Accounting::default(),
            changes: ChangeLog::default(),
            ssd_space: SsdSpace::new(options),
            purge: PurgeState::new(needs_scrub),
            coverage: Coverage::new(saved, outvoted_logs),
            is_verified: true,
            unscrubbed_ranges: Vec::new(),
            unindexed_slots: Vec::new(),
            emptying_round: None,
            has_unusable_directory: false,
            drives: Drives::new(&options, &disks),
            overflow: WriteOverflow::default(),
            overlap_cost: OverlapCost::default(),
            reuse: is_learning.then(|| ReuseModel::new(ranked_bytes)),
            unranked_ids: 0..0,
            evicted_last_use: None,
            next_idle_scan_at: Timestamp::ZERO,
            idle_scan_allowed_at: Timestamp::ZERO,
        };
        let needs_scrub_by_drive = Vec::from_iter(disks.iter().map(|disk| disk.needs_scrub));
        for (drive, disk) in disks.into_iter().enumerate() {
            (disk.written_slots.into_iter())
                .for_each(|slots| store.ssd_space.mark_unerased(drive, slots));
            if disk.directory == DataDirectory::Unusable {
                store.has_unusable_directory = true;
                store.lose_drive(drive);
            }
        }
        for extent in extents {
            store.restore_extent(extent, &needs_scrub_by_drive);
            while let Some(evicted) = store.evict_excess_value(MIN_RECOVERED_BOOKKEEPING_BYTES) {
                let slot_bytes = store.ssd_space.get_slot_bytes(evicted.class_index);
                let drive = store.ssd_space.get_drive(evicted.class_index);
                store.ssd_space.occupy(drive, slot_bytes, &evicted.slots);
                store.unindexed_slots.push(evicted);
            }
        }
        store.take_events();
        store
    }

    /// Returns the held parts of `blocks`.
    pub fn locate(&self, chain: &[BlockKey], blocks: BlockRange) -> Locations {
        let mut locations = Locations::new();
        for extent_range in self.find_extent_ranges_in(chain, &blocks) {
            for (range, span) in self
                .table
                .get(extent_range.id)
                .iter_spans_in(extent_range.blocks)
            {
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
        for ExtentRange { id, blocks } in self.use_extent_ranges(now, chain, &blocks) {
            let mut held_extent_ranges = ExtentRanges::new();
            for (blocks, span) in self.table.get(id).iter_spans_in(blocks) {
                if span.get_tier().is_some() {
                    push_location(&mut locations, blocks.clone(), span);
                    push_extent_range(&mut held_extent_ranges, ExtentRange { id, blocks });
                }
            }
            for extent_range in held_extent_ranges {
                self.pin_extent_range(extent_range, pin);
            }
        }
        locations
    }

    /// Releases `pin` and records a use of its blocks.
    pub fn unpin(&mut self, now: Timestamp, pin: Pin) {
        for extent_range in &pin.0 {
            let extent = self.table.get_mut(extent_range.id);
            extent.refresh_prefix(now, extent_range.blocks.end);
        }
        self.unpin_without_use(pin);
    }

    /// Returns the payloads of `blocks`, up to the first block that is not in DRAM.
    pub fn get_blocks(&self, chain: &[BlockKey], blocks: BlockRange) -> Vec<P> {
        let mut payloads = Vec::new();
        for extent_range in self.find_extent_ranges_in(chain, &blocks) {
            if extent_range.blocks.start != blocks.start + payloads.len() as u32 {
                break;
            }
            let extent = self.table.get(extent_range.id);
            let offsets = extent.to_offsets(&extent_range.blocks);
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
        self.evict_dram(now, byte_count, 0)?;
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
        for extent_range in self.use_extent_ranges(now, chain, &blocks) {
            self.update_spans(&extent_range, |span| {
                if span.is_in_dram() {
                    span.apply_retention(retention);
                }
            });
        }
    }

    /// Removes unpinned copies: surplus ones, and with `includes_home` those of every tier that
    /// have no lifetime.
    pub fn remove(&mut self, chain: &[BlockKey], blocks: BlockRange, includes_home: bool) {
        let used_bytes = self.ssd_space.get_used_bytes();
        for extent_range in self.find_extent_ranges_in(chain, &blocks) {
            self.update_spans(&extent_range, |span| {
                if includes_home && !span.has_lifetime() {
                    span.remove_unless_pinned();
                } else if span.pin_count == 0 && span.dram == DramState::Surplus {
                    span.dram = DramState::Absent;
                }
            });
        }
        if self.ssd_space.get_used_bytes() < used_bytes {
            self.purge.request_erasure();
        }
    }

    /// Returns the changes since the last call: every `Truncated`, then every `Stored`.
    pub fn take_events(&mut self) -> Vec<ExtentEvent> {
        self.changes.take_events(&mut self.table)
    }

    /// Appends the next extents to `events`, stopping once it has added `max_blocks` blocks, and
    /// returns whether the snapshot is complete.
    ///
    /// The events belong after those of the last [`Store::take_events`]. Call this directly after
    /// that, because a snapshot does not advance while there are unreported changes.
    pub fn read_snapshot(
        &self,
        cursor: &mut SnapshotCursor,
        max_blocks: u32,
        events: &mut Vec<ExtentEvent>,
    ) -> bool {
        (self.changes).read_snapshot(&self.table, cursor, max_blocks, events)
    }

    /// Returns the bytes of each tenant's home and SSD copies. `None` is for unknown owners.
    pub fn list_tenant_bytes(&self) -> impl Iterator<Item = (Option<TenantId>, u64)> {
        self.queues.list_held_bytes()
    }

    /// Returns the owner of each extent.
    pub fn list_owners(&self) -> impl Iterator<Item = Option<BlockOwner>> {
        self.table.extents.iter().map(|(_, extent)| extent.owner)
    }

    /// Returns the DRAM that a reservation can have.
    pub fn count_unpinned_bytes(&self) -> u64 {
        self.options.dram_bytes - self.accounting.reserved_bytes - self.accounting.pinned_bytes
    }

    /// Sets the fields of `load` that describe the tiers.
    pub fn fill_load(&mut self, now: Timestamp, load: &mut WorkerLoad) {
        let oldest_home = self
            .peek_queue(Queue::Ssd)
            .or_else(|| self.peek_queue(Queue::DirtyHome));
        load.oldest_home_age = now - oldest_home.map_or(now, |candidate| candidate.span.last_use);
        load.dram_used_bytes = self.accounting.get_charged_bytes() + self.accounting.reserved_bytes;
        load.dram_home_bytes = self.accounting.home_bytes;
        load.dram_flex_bytes = self.accounting.flex_bytes;
        load.dram_dirty_bytes = self.accounting.dirty_bytes;
        load.dram_pinned_bytes = self.accounting.pinned_bytes + self.accounting.reserved_bytes;
        load.ssd_drive_writes_per_day = (self.iter_drive_statuses(now))
            .map(|drive| drive.drive_writes_per_day as f32)
            .fold(0.0, f32::max);
        load.lifetimes = self.measure_lifetime_usage();
        load.ssd_used_bytes = self.ssd_space.get_used_bytes();
        load.ssd_usable_bytes = self.ssd_space.get_usable_bytes();
    }

    pub fn get_counters(&self) -> StoreCounters {
        self.accounting.counters
    }

    /// Returns the number of non-empty pins, those of SSD jobs included.
    pub fn get_pin_count(&self) -> u64 {
        self.accounting.pin_count
    }

    /// Returns the heap memory that is charged for pool clients' values, besides their bytes.
    pub fn get_bookkeeping_bytes(&self) -> u64 {
        self.accounting.bookkeeping.total_bytes
    }

    /// Charges `byte_count` bytes that the allocator of the payloads can neither release nor use.
    pub fn set_fragmented_bytes(&mut self, byte_count: u64) {
        self.accounting.fragmented_bytes = byte_count;
    }

    pub fn get_options(&self) -> &StoreOptions {
        &self.options
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.accounting.reserved_bytes
    }

    pub fn get_digest(&self) -> StoreDigest {
        self.accounting.digest
    }

    fn find_extent_ranges_in(&self, chain: &[BlockKey], blocks: &BlockRange) -> ExtentRanges {
        clip_extent_ranges(self.table.find_extent_ranges(chain, blocks.end), blocks)
    }

    /// Records a use of every held block before the end of `blocks`, and returns its extent ranges.
    fn use_extent_ranges(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: &BlockRange,
    ) -> ExtentRanges {
        self.refresh_extent_ranges(now, chain, blocks, 0)
    }

    /// The same, but only the uses from `first_hit_index` on count as hits.
    fn refresh_extent_ranges(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: &BlockRange,
        first_hit_index: u32,
    ) -> ExtentRanges {
        let extent_ranges = self.table.find_extent_ranges(chain, blocks.end);
        for extent_range in &extent_ranges {
            let blocks = extent_range.blocks.start.max(first_hit_index)..extent_range.blocks.end;
            self.count_hits(
                now,
                &ExtentRange {
                    blocks,
                    ..*extent_range
                },
            );
            let extent = self.table.get_mut(extent_range.id);
            extent.refresh_prefix(now, extent_range.blocks.end);
        }
        clip_extent_ranges(extent_ranges, blocks)
    }

    fn pin_extent_range(&mut self, extent_range: ExtentRange, pin: &mut Pin) {
        self.update_spans(&extent_range, |span| span.pin_count += 1);
        self.accounting.pin_count += u64::from(pin.is_empty());
        push_extent_range(&mut pin.0, extent_range);
    }

    fn unpin_without_use(&mut self, pin: Pin) {
        self.accounting.pin_count -= u64::from(!pin.is_empty());
        for extent_range in &pin.0 {
            self.update_spans(extent_range, |span| span.pin_count -= 1);
        }
    }

    /// Applies `change` to the spans of `extent_range`. The extent is removed if nothing is left of it.
    fn update_spans(&mut self, extent_range: &ExtentRange, change: impl FnMut(&mut Span)) {
        self.change_spans(extent_range, change);
        self.normalize_extent(extent_range.id);
    }

    /// The only function that changes which tiers hold a block, so totals, payloads, slots and
    /// events cannot diverge from the spans. `normalize_extent` must follow.
    fn change_spans(&mut self, extent_range: &ExtentRange, mut change: impl FnMut(&mut Span)) {
        let extent = self.table.get_mut(extent_range.id);
        let first_span_index = extent.split_spans_at(extent_range.blocks.start);
        let mut start = extent_range.blocks.start;
        for span_index in first_span_index..extent.split_spans_at(extent_range.blocks.end) {
            let before = extent.spans[span_index];
            let mut after = before;
            change(&mut after);
            after.normalize();
            let blocks = std::mem::replace(&mut start, before.end)..before.end;
            if !before.is_home() && after.dram == DramState::Home {
                self.drives.record_demand(after.count_bytes(&blocks), 0);
                if let Some(model) = &mut self.reuse {
                    model.start_period(after.reuse, after.count_bytes(&blocks));
                    model.assign_ranks(&mut after.reuse, extent.keys[0]);
                }
            }
            extent.spans[span_index] = after;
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
                self.ssd_space.free(
                    before.slot_class_index,
                    first_slot..first_slot + count_blocks(&blocks),
                );
            }
            let get_reported_state =
                |span: &Span| (span.dram, span.is_on_ssd(), span.has_lifetime());
            if get_reported_state(&before) != get_reported_state(&after) {
                self.changes.record_change(extent_range.id, extent);
            }
        }
    }

    /// Restores the invariants of the extent and of the queues.
    fn normalize_extent(&mut self, id: ExtentId) {
        let extent = self.table.get_mut(id);
        extent.coalesce_spans();
        let occupied = extent
            .iter_spans()
            .filter(|(_, span)| !span.is_vacant())
            .map(|(blocks, _)| blocks)
            .reduce(|first, last| first.start..last.end);
        let bookkeeping = Bookkeeping::measure_extent(extent, &self.options);
        let previous = std::mem::replace(&mut extent.bookkeeping, bookkeeping);
        self.accounting
            .bookkeeping
            .record_change(previous, bookkeeping);
        let Some(occupied) = occupied else {
            let mut extent = self.table.remove_extent(id);
            self.queues.remove_extent(id, &mut extent.queue_positions);
            self.changes.record_removal(&extent);
            self.purge.forget_extent(id);
            self.coverage.remove_extent(id, extent.get_scope());
            return;
        };
        if occupied.start != extent.start {
            self.queues.remove_extent(id, &mut extent.queue_positions);
        }
        if occupied != (extent.start..extent.get_end()) {
            self.table.trim_extent(id, occupied);
        }
        self.queues.enqueue_extent(id, self.table.get_mut(id));
    }
}

fn clip_extent_ranges(mut extent_ranges: ExtentRanges, blocks: &BlockRange) -> ExtentRanges {
    extent_ranges.retain(|extent_range| {
        extent_range.blocks = intersect_ranges(&extent_range.blocks, blocks);
        !extent_range.blocks.is_empty()
    });
    extent_ranges
}

fn push_extent_range<A: smallvec::Array<Item = ExtentRange>>(
    extent_ranges: &mut SmallVec<A>,
    extent_range: ExtentRange,
) {
    match extent_ranges.last_mut() {
        Some(last)
            if last.id == extent_range.id && last.blocks.end == extent_range.blocks.start =>
        {
            last.blocks.end = extent_range.blocks.end;
        }
        _ => extent_ranges.push(extent_range),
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
