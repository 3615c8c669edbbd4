//! A run of consecutive keys of one chain, and the state of its blocks in both tiers.

use std::time::Duration;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{
    BlockClass, BlockKey, BlockOwner, BlockRange, CacheScope, Retention, Tier, Timestamp,
};
use smallvec::SmallVec;

use crate::bookkeeping::Bookkeeping;
use crate::events::ReportedRun;
use crate::queues::QueuePositions;
use crate::reuse::ReuseState;
use crate::ssd_space::SlotClassIndex;

/// An extent with this many spans is not extended. Values of unequal sizes take a span each, and an
/// operation on an extent takes time in proportion to its spans.
pub(crate) const MAX_EXTENDABLE_SPANS: usize = 64;
/// Flex copies give up their share of DRAM once they have been idle for this long.
const FLEX_KEEP_FOR_MILLISECONDS: u32 = 600_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum DramState {
    #[default]
    Absent,
    Surplus,
    Home,
}

/// Every state but `Absent` owns slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum SsdState {
    #[default]
    Absent,
    Writing,
    Stored,
    /// A read failed, a deletion erases the slots, or a value of another size has replaced the block.
    /// The slots are freed with the last pin.
    Damaged,
}

/// Orders the blocks with a lifetime after all others.
const LIFETIME_EVICTION_OFFSET: Duration = Duration::from_nanos(1 << 62);

/// The state that consecutive blocks share. A span starts where the previous one ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub end: u32,
    pub block_bytes: u32,
    pub pin_count: u32,
    pub keep_for_milliseconds: u32,
    /// A block's slot minus its index, wrapping, so that consecutive slots share a span.
    pub slot_offset: u32,
    pub slot_class_index: SlotClassIndex,
    pub last_use: Timestamp,
    /// The end of a lifetime that a scheduler has granted, or zero. Only home copies have one.
    pub lifetime_end: Timestamp,
    pub reuse: ReuseState,
    /// That of the keys. Transient blocks are never home copies.
    pub class: BlockClass,
    pub dram: DramState,
    /// The surplus copies have only been kept for flex requests.
    pub is_flex: bool,
    pub ssd: SsdState,
    /// A deletion that the store does not know of may cover the blocks, so they take no new pin.
    pub is_unverified: bool,
    /// No read has shown yet that the slots hold these blocks, and not those of a torn write.
    pub needs_scrub: bool,
}

impl Span {
    /// Returns the time by which the last tier orders its evictions.
    pub(crate) fn get_eviction_time(&self, order: BlockOrder) -> Timestamp {
        match order {
            _ if self.has_lifetime() => self.lifetime_end + LIFETIME_EVICTION_OFFSET,
            BlockOrder::Lru => self.last_use,
            BlockOrder::Learned => self.last_use + self.reuse.get_retention_time(),
        }
    }

    /// Returns the fastest tier that holds the blocks. Unverified ones count as absent.
    pub fn get_tier(&self) -> Option<Tier> {
        if self.is_unverified {
            None
        } else if self.is_in_dram() {
            Some(Tier::Dram)
        } else {
            self.is_on_ssd().then_some(Tier::Ssd)
        }
    }

    pub fn is_in_dram(&self) -> bool {
        self.dram != DramState::Absent
    }

    pub fn is_on_ssd(&self) -> bool {
        self.ssd == SsdState::Stored
    }

    /// Returns whether these are home copies, in either tier.
    pub fn is_home(&self) -> bool {
        self.dram == DramState::Home || self.is_on_ssd()
    }

    pub fn count_bytes(&self, blocks: &BlockRange) -> u64 {
        u64::from(count_blocks(blocks)) * u64::from(self.block_bytes)
    }

    /// Returns whether only the keys are left.
    pub fn is_vacant(&self) -> bool {
        !self.is_in_dram() && self.ssd == SsdState::Absent && self.pin_count == 0
    }

    pub fn get_slot(&self, block_index: u32) -> u32 {
        block_index.wrapping_add(self.slot_offset)
    }

    pub fn get_expiry(&self) -> Timestamp {
        match self.class {
            BlockClass::Transient => Timestamp::ZERO,
            _ => self.last_use + Duration::from_millis(self.keep_for_milliseconds.into()),
        }
    }

    /// Returns whether these are home copies that have no SSD copy, and may get one.
    pub fn is_dirty(&self) -> bool {
        self.dram == DramState::Home && self.class == BlockClass::Persistent && !self.is_on_ssd()
    }

    pub fn has_lifetime(&self) -> bool {
        self.lifetime_end != Timestamp::ZERO
    }

    pub fn is_memory_only_home(&self) -> bool {
        self.dram == DramState::Home && self.class == BlockClass::MemoryOnly
    }

    /// Keeps the blocks in DRAM at least as long as `retention` says.
    pub fn apply_retention(&mut self, retention: Retention) {
        if retention == Retention::Flex && self.dram == DramState::Absent {
            self.is_flex = self.class != BlockClass::Transient;
        } else if retention != Retention::Flex && std::mem::take(&mut self.is_flex) {
            self.keep_for_milliseconds = 0;
        }
        match retention {
            _ if self.class == BlockClass::Transient => self.dram = DramState::Surplus,
            Retention::Home => self.dram = DramState::Home,
            Retention::Surplus { .. } if self.dram == DramState::Home => {}
            Retention::Flex if self.is_in_dram() => {}
            Retention::Flex => {
                (self.dram, self.keep_for_milliseconds) =
                    (DramState::Surplus, FLEX_KEEP_FOR_MILLISECONDS)
            }
            Retention::Surplus { keep_for } => {
                let milliseconds = u32::try_from(keep_for.as_millis()).unwrap_or(u32::MAX);
                self.dram = DramState::Surplus;
                self.keep_for_milliseconds = self.keep_for_milliseconds.max(milliseconds);
            }
        }
    }

    pub fn remove_unless_pinned(&mut self) {
        if self.pin_count == 0 {
            (self.dram, self.ssd) = (DramState::Absent, SsdState::Absent);
        }
    }

    /// Resets the fields that the state does not use, so that equal states compare equal.
    pub fn normalize(&mut self) {
        if self.ssd == SsdState::Damaged && self.pin_count == 0 {
            self.ssd = SsdState::Absent;
        }
        if self.dram != DramState::Surplus {
            (self.keep_for_milliseconds, self.is_flex) = (0, false);
        }
        if self.ssd == SsdState::Absent {
            (self.slot_offset, self.slot_class_index, self.needs_scrub) = (0, 0, false);
        }
        if !self.is_home() {
            self.reuse = ReuseState::default();
            self.lifetime_end = Timestamp::ZERO;
        }
        if self.is_vacant() {
            self.block_bytes = 0;
            self.class = BlockClass::default();
            self.is_unverified = false;
            self.last_use = Timestamp::ZERO;
        }
    }
}

/// Invariants: `spans` cover `keys` exactly, and the first and last span are not vacant. An extent
/// is never split or merged, so its id and a block range identify pinned blocks.
pub(crate) struct Extent<P> {
    /// The fingerprint of block 0 of the chain.
    pub root: u32,
    pub start: u32,
    pub keys: Vec<BlockKey>,
    /// Unknown for blocks of SSD format 1.
    pub owner: Option<BlockOwner>,
    /// A deletion covers the blocks, which stay only for their pins.
    pub is_covered: bool,
    /// The keys came from a disk, which is not trusted to have chained them correctly.
    pub is_recovered: bool,
    /// Release 0.3.0 or an earlier one wrote its records.
    pub is_released: bool,
    /// Parallel to a prefix of `keys`, and empty when no block is in DRAM.
    pub payloads: Vec<Option<P>>,
    pub spans: SmallVec<[Span; 2]>,
    pub queue_positions: QueuePositions,
    /// What the store has charged for the extent.
    pub bookkeeping: Bookkeeping,
    /// The runs in the last report to the schedulers.
    pub reported_runs: SmallVec<[ReportedRun; 1]>,
    /// Keys from this index on may differ from the reported ones.
    pub reported_keys_end: u32,
    pub has_unreported_changes: bool,
}

impl<P> Extent<P> {
    pub fn new(root: u32, start: u32) -> Self {
        Self {
            root,
            start,
            keys: Vec::new(),
            owner: None,
            is_covered: false,
            is_recovered: false,
            is_released: false,
            payloads: Vec::new(),
            spans: SmallVec::new(),
            queue_positions: QueuePositions::default(),
            bookkeeping: Bookkeeping::default(),
            reported_runs: SmallVec::new(),
            reported_keys_end: start,
            has_unreported_changes: false,
        }
    }

    pub fn get_scope(&self) -> Option<CacheScope> {
        self.owner.map(|owner| owner.scope)
    }

    pub fn get_end(&self) -> u32 {
        self.start + self.keys.len() as u32
    }

    /// Converts block indices to indices into `keys` and `payloads`.
    pub fn to_offsets(&self, blocks: &BlockRange) -> std::ops::Range<usize> {
        (blocks.start - self.start) as usize..(blocks.end - self.start) as usize
    }

    pub fn get_keys(&self, blocks: &BlockRange) -> &[BlockKey] {
        &self.keys[self.to_offsets(blocks)]
    }

    /// Appends vacant blocks, which the caller must fill.
    pub fn append_keys(&mut self, keys: &[BlockKey]) {
        // Exact growth: keys are most of a large store's memory.
        self.keys.reserve_exact(keys.len());
        self.keys.extend_from_slice(keys);
        self.spans.push(Span {
            end: self.get_end(),
            ..Span::default()
        });
    }

    pub fn iter_spans(&self) -> impl Iterator<Item = (BlockRange, &Span)> {
        let mut start = self.start;
        self.spans
            .iter()
            .map(move |span| (std::mem::replace(&mut start, span.end)..span.end, span))
    }

    /// Returns the spans that overlap `blocks`, clipped to it.
    pub fn iter_spans_in(&self, blocks: BlockRange) -> impl Iterator<Item = (BlockRange, &Span)> {
        self.iter_spans()
            .map(move |(range, span)| (intersect_ranges(&range, &blocks), span))
            .filter(|(range, _)| !range.is_empty())
    }

    /// Makes `block_index` a span boundary and returns the number of spans before it.
    pub fn split_spans_at(&mut self, block_index: u32) -> usize {
        if block_index == self.start {
            return 0;
        }
        let span_index = self.spans.partition_point(|span| span.end < block_index);
        if self.spans[span_index].end > block_index {
            let mut head = self.spans[span_index];
            head.end = block_index;
            self.spans.insert(span_index, head);
        }
        span_index + 1
    }

    /// Makes the ends of `blocks` span boundaries, and returns the spans of home copies between them.
    pub fn split_home_spans(
        &mut self,
        blocks: &BlockRange,
    ) -> impl Iterator<Item = (BlockRange, &mut Span)> {
        let (indices, mut start) = (
            self.split_spans_at(blocks.start)..self.split_spans_at(blocks.end),
            blocks.start,
        );
        (self.spans[indices].iter_mut())
            .map(move |span| (std::mem::replace(&mut start, span.end)..span.end, span))
            .filter(|(_, span)| span.is_home())
    }

    pub fn coalesce_spans(&mut self) {
        self.spans.dedup_by(|next, previous| {
            let merged = Span {
                end: next.end,
                ..*previous
            };
            let is_equal = merged == *next;
            if is_equal {
                *previous = merged;
            }
            is_equal
        });
        if self.spans.spilled() && self.spans.len() <= self.spans.inline_size() {
            self.spans.shrink_to_fit();
        }
    }

    /// Records a use of the blocks before `end`.
    pub fn refresh_prefix(&mut self, now: Timestamp, end: u32) {
        let span_count = self.split_spans_at(end);
        for span in &mut self.spans[..span_count] {
            if !span.is_vacant() {
                span.last_use = span.last_use.max(now);
            }
        }
        self.coalesce_spans();
    }

    /// Removes the blocks outside `blocks`, which are vacant.
    pub fn trim_to(&mut self, blocks: BlockRange) {
        let offsets = self.to_offsets(&blocks);
        self.keys.truncate(offsets.end);
        self.keys.drain(..offsets.start);
        self.keys.shrink_to_fit();
        self.payloads.truncate(offsets.end);
        self.payloads
            .drain(..offsets.start.min(self.payloads.len()));
        self.spans
            .retain(|span| blocks.start < span.end && span.end <= blocks.end);
        self.start = blocks.start;
        self.reported_keys_end = self.reported_keys_end.min(blocks.end);
    }
}

pub(crate) fn intersect_ranges(left: &BlockRange, right: &BlockRange) -> BlockRange {
    left.start.max(right.start)..left.end.min(right.end)
}

pub(crate) fn count_blocks(blocks: &BlockRange) -> u32 {
    blocks.end - blocks.start
}
