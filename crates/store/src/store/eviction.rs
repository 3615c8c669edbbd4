//! Frees DRAM and SSD space.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use kvfleet_protocol::{FLEX_DRAM_SHARE, Payload, Timestamp};

use super::{Store, StoreFull, UnindexedSlots};
use crate::drives::DriveIndex;
use crate::extent::{DramState, Span, SsdState, count_blocks};
use crate::queues::{Candidate, Queue};
use crate::ssd_space::{PAGE_BYTES, SizedSlots};
use crate::table::{ExtentId, ExtentRange};

/// Unexpired surplus copies beyond this share of DRAM are evicted before any home copy.
pub(super) const SURPLUS_PERCENT: u64 = 15;
/// The share of DRAM that the bookkeeping of values which are only on SSD may take.
const SSD_BOOKKEEPING_PERCENT: u64 = 50;
/// A smaller slot may share most of its pages with its neighbors.
const MIN_SEPARATE_SLOT_BYTES: u32 = 4 * PAGE_BYTES;

impl<P: Payload> Store<P> {
    pub(super) fn peek_queue(&mut self, queue: Queue) -> Option<Candidate> {
        self.queues.peek(&mut self.table, queue)
    }

    /// Returns the next span to evict, and how many of the `excess_bytes` it should provide.
    fn select_dram_victim(
        &mut self,
        now: Timestamp,
        excess_bytes: u64,
    ) -> Option<(Candidate, u64)> {
        let surplus_limit = self.options.dram_bytes * SURPLUS_PERCENT / 100;
        let over_share_bytes = self
            .accounting
            .get_surplus_bytes()
            .saturating_sub(surplus_limit);
        // Reserved and new bytes may become flex copies too.
        let over_flex_share_bytes =
            (self.accounting.flex_bytes + self.accounting.reserved_bytes + excess_bytes)
                .saturating_sub((self.options.dram_bytes as f64 * FLEX_DRAM_SHARE) as u64);
        let flex = (self.accounting.flex_bytes > 0)
            .then(|| self.peek_queue(Queue::Flex))
            .flatten();
        let victim = match (self.peek_queue(Queue::Surplus), flex) {
            (Some(expired), _) | (_, Some(expired)) if expired.time <= now => expired,
            (_, Some(flex)) if over_flex_share_bytes > 0 => {
                return Some((flex, excess_bytes.min(over_flex_share_bytes)));
            }
            (Some(surplus), _) if over_share_bytes > 0 => {
                return Some((surplus, excess_bytes.min(over_share_bytes)));
            }
            (surplus, flex) => (self.find_oldest_memory_only_home())
                .or_else(|| self.peek_queue(Queue::CleanHome))
                .or(surplus)
                .or_else(|| self.peek_queue(Queue::DirtyHome))
                .or(flex)?,
        };
        Some((victim, excess_bytes))
    }

    /// Returns the least recently used home copy in DRAM if it is memory-only. If those were evicted
    /// after the copies that the SSD can take, they would fill DRAM.
    fn find_oldest_memory_only_home(&mut self) -> Option<Candidate> {
        self.peek_queue(Queue::MemoryOnlyHome).filter(|candidate| {
            (self.peek_queue(Queue::CleanHome))
                .or_else(|| self.peek_queue(Queue::DirtyHome))
                .is_none_or(|other| candidate.time <= other.time)
        })
    }

    /// Evicts until `byte_count` more bytes fit in DRAM. Evicts nothing if they cannot fit.
    /// The present overhead and `new_overhead_bytes` displace blocks too, but cause no error.
    pub(super) fn evict_dram(
        &mut self,
        now: Timestamp,
        byte_count: u64,
        new_overhead_bytes: u64,
    ) -> Result<(), StoreFull> {
        let limit = self.options.dram_bytes - self.accounting.reserved_bytes;
        let error = StoreFull {
            requested_bytes: byte_count,
            available_bytes: limit - self.accounting.pinned_bytes,
        };
        if byte_count > error.available_bytes {
            return Err(error);
        }
        while let excess_bytes @ 1.. =
            (self.accounting.get_charged_bytes() + byte_count + new_overhead_bytes)
                .saturating_sub(limit)
            && let Some((victim, victim_bytes)) = self.select_dram_victim(now, excess_bytes)
        {
            let span = victim.span;
            let extent_range = victim.take_tail(victim_bytes.div_ceil(span.block_bytes.into()));
            let block_count = u64::from(count_blocks(&extent_range.blocks));
            let counters = &mut self.accounting.counters;
            counters.evicted_dram_blocks += block_count;
            if span.is_dirty() {
                match self.ssd_space.get_usable_bytes() {
                    0 => self.evicted_last_use = Some(span.last_use),
                    _ => {
                        let byte_count = span.count_bytes(&extent_range.blocks);
                        counters.unwritten_evicted_bytes += byte_count;
                        self.overflow.evicted_age = now - span.last_use;
                        self.overflow.record_bytes(byte_count, true, &self.options);
                    }
                }
            }
            self.update_spans(&extent_range, |span| span.dram = DramState::Absent);
        }
        match self.accounting.dram_bytes + byte_count <= limit {
            true => Ok(()),
            false => Err(error),
        }
    }

    /// Evicts until the SSD tier is within its capacity, and its bookkeeping within its share of DRAM.
    pub(super) fn enforce_ssd_limits(&mut self) {
        for unindexed in std::mem::take(&mut self.unindexed_slots) {
            self.ssd_space.free(unindexed.class_index, unindexed.slots);
        }
        self.evict_ssd(None, self.ssd_space.get_usable_bytes(), 0);
        for drive in 0..self.options.drive_count {
            self.evict_from_drive(drive, self.options.get_drive_bytes());
        }
        while self.evict_excess_value(0).is_some() {}
    }

    /// Yields the unpinned SSD copies on `drive`. It visits every span, because the queues cover all drives.
    pub(super) fn iter_drive_spans(
        &self,
        drive: DriveIndex,
    ) -> impl Iterator<Item = (ExtentRange, &Span)> {
        (self.table.extents.iter())
            .flat_map(|(id, extent)| {
                let id = id as ExtentId;
                extent
                    .iter_spans()
                    .map(move |(blocks, span)| (ExtentRange { id, blocks }, span))
            })
            .filter(move |(_, span)| {
                span.is_on_ssd()
                    && span.pin_count == 0
                    && self.ssd_space.get_drive(span.slot_class_index) == drive
            })
    }

    /// Evicts whole spans until at most `max_used_bytes` of `drive` are used.
    pub(super) fn evict_from_drive(&mut self, drive: DriveIndex, max_used_bytes: u64) {
        if self.get_drive_used_bytes(drive) <= max_used_bytes {
            return;
        }
        let mut victims =
            BinaryHeap::from_iter(self.iter_drive_spans(drive).map(|(range, span)| {
                (
                    Reverse(span.get_eviction_time(self.options.eviction)),
                    range.id,
                    range.blocks.start,
                    range.blocks.end,
                )
            }));
        while self.get_drive_used_bytes(drive) > max_used_bytes
            && let Some((_, id, start, end)) = victims.pop()
        {
            self.accounting.counters.evicted_ssd_blocks += u64::from(end - start);
            let blocks = start..end;
            self.update_spans(&ExtentRange { id, blocks }, |span| {
                span.ssd = SsdState::Absent
            });
        }
    }

    /// Evicts one SSD-only value if their bookkeeping exceeds both its share of DRAM and
    /// `min_bytes`, and returns the freed slot.
    pub(super) fn evict_excess_value(&mut self, min_bytes: u64) -> Option<UnindexedSlots> {
        let max_bytes = min_bytes.max(self.options.dram_bytes * SSD_BOOKKEEPING_PERCENT / 100);
        if self.accounting.bookkeeping.ssd_only_bytes <= max_bytes {
            return None;
        }
        let victim = self.peek_queue(Queue::SsdOnlyValue)?;
        let span = victim.span;
        let slot = span.get_slot(victim.extent_range.blocks.end - 1);
        self.evict_ssd_tail(victim, 1);
        Some(UnindexedSlots {
            class_index: span.slot_class_index,
            slots: slot..slot + 1,
            last_use: span.last_use,
        })
    }

    /// Evicts copies that `replacement` may displace until at most `max_used_bytes` are used, if it can.
    /// It frees up to `overshoot_bytes` more where that takes a span whole.
    pub(super) fn evict_ssd(
        &mut self,
        replacement: Option<&Candidate>,
        max_used_bytes: u64,
        overshoot_bytes: u64,
    ) {
        while let excess_bytes @ 1.. = self
            .ssd_space
            .get_used_bytes()
            .saturating_sub(max_used_bytes)
            && let Some(victim) = self.peek_queue(Queue::Ssd)
            && replacement.is_none_or(|replacement| self.can_displace(replacement, &victim))
        {
            let victim_bytes = excess_bytes + overshoot_bytes;
            let slot_bytes = self.ssd_space.get_slot_bytes(victim.span.slot_class_index);
            self.evict_ssd_tail(victim, victim_bytes.div_ceil(slot_bytes.into()));
        }
    }

    /// An evicted copy that is also in DRAM becomes due again. Displacing only copies that rank lower
    /// keeps two such blocks from replacing each other forever.
    pub(super) fn can_displace(&self, replacement: &Candidate, victim: &Candidate) -> bool {
        if victim.span.has_lifetime() {
            return false;
        }
        let ranks_lower = |time: Timestamp, other: Timestamp| {
            time + victim.protection < other + replacement.protection
        };
        ranks_lower(
            victim.time,
            replacement.span.get_eviction_time(self.options.eviction),
        ) || (!victim.span.is_in_dram()
            && ranks_lower(victim.span.last_use, replacement.span.last_use))
    }

    /// Evicts in the order of [`Self::evict_ssd`] until at most `max_used_bytes` are used. A small value
    /// is evicted with its slot group, because scattered slots would free no page of the volume.
    pub(super) fn evict_adjacent_values(&mut self, max_used_bytes: u64) {
        let mut grouped_spans = None;
        while let excess_bytes @ 1.. =
            (self.ssd_space.get_used_bytes()).saturating_sub(max_used_bytes)
            && let Some(victim) = self.peek_queue(Queue::Ssd)
        {
            let class_index = victim.span.slot_class_index;
            let slot_bytes = self.ssd_space.get_slot_bytes(class_index);
            let slot_count = self.count_group_slots(slot_bytes);
            if slot_count == 1 {
                self.evict_ssd_tail(victim, excess_bytes.div_ceil(slot_bytes.into()));
                continue;
            }
            let last_slot = victim.span.get_slot(victim.extent_range.blocks.end - 1);
            let start = last_slot - last_slot % slot_count;
            let end = start.saturating_add(slot_count);
            // Groups are disjoint and evicted whole, so the list stays valid for the remaining ones.
            let spans = grouped_spans.get_or_insert_with(|| self.list_grouped_spans());
            let first_index = spans.partition_point(|(sized, _)| {
                (sized.slot_bytes, sized.slots.end) <= (slot_bytes, start)
            });
            let end_index = spans.partition_point(|(sized, _)| {
                (sized.slot_bytes, sized.slots.start) < (slot_bytes, end)
            });
            for (SizedSlots { slots, .. }, ExtentRange { id, blocks }) in
                &spans[first_index..end_index]
            {
                let blocks = blocks.start + start.saturating_sub(slots.start)
                    ..blocks.end - slots.end.saturating_sub(end);
                let extent_range = ExtentRange { id: *id, blocks };
                self.evict_ssd_tail(
                    Candidate {
                        extent_range,
                        ..victim
                    },
                    slot_count.into(),
                );
            }
        }
    }

    /// Returns the size of a slot group: for small values, the fewest slots that fill whole pages.
    fn count_group_slots(&self, slot_bytes: u32) -> u32 {
        if slot_bytes >= MIN_SEPARATE_SLOT_BYTES
            || u64::from(slot_bytes) == self.options.block_bytes
        {
            return 1;
        }
        (PAGE_BYTES >> slot_bytes.trailing_zeros()).max(1)
    }

    /// Returns the unpinned SSD copies in groups of several slots, by slot size and slot.
    fn list_grouped_spans(&self) -> Vec<(SizedSlots, ExtentRange)> {
        let mut spans = Vec::new();
        for id in self.list_extent_ids() {
            for (blocks, span) in (self.table.get(id).iter_spans())
                .filter(|(_, span)| span.is_on_ssd() && span.pin_count == 0)
            {
                let slot_bytes = self.ssd_space.get_slot_bytes(span.slot_class_index);
                if self.count_group_slots(slot_bytes) > 1 {
                    let slots = span.get_slot(blocks.start)..span.get_slot(blocks.end - 1) + 1;
                    spans.push((SizedSlots { slot_bytes, slots }, ExtentRange { id, blocks }));
                }
            }
        }
        spans.sort_unstable_by_key(|(sized, _)| (sized.slot_bytes, sized.slots.start));
        spans
    }

    fn evict_ssd_tail(&mut self, victim: Candidate, block_count: u64) {
        self.evicted_last_use = Some(victim.span.last_use);
        let extent_range = victim.take_tail(block_count);
        self.accounting.counters.evicted_ssd_blocks +=
            u64::from(count_blocks(&extent_range.blocks));
        self.update_spans(&extent_range, |span| span.ssd = SsdState::Absent);
    }
}
