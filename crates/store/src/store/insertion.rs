//! Adds blocks: new ones to DRAM, and those of a recovered disk to the SSD tier.

use kvfleet_protocol::{
    BlockClass, BlockKey, BlockOwner, BlockRange, CacheScope, NO_POOL_SALT, Payload, Retention,
    Timestamp,
};
use smallvec::SmallVec;

use super::{ReservedBytes, Store, StoreFull, clip_extent_ranges, push_extent_range};
use crate::bookkeeping::Bookkeeping;
use crate::disk::RecoveredExtent;
use crate::extent::{MAX_EXTENDABLE_SPANS, SsdState, count_blocks};
use crate::pin::Pin;
use crate::ssd_space::compute_slot_bytes;
use crate::table::{ExtentRange, ExtentRanges};

/// Consecutive blocks of one chain, and how to keep them.
#[derive(Clone, Copy, Debug)]
pub struct Insertion<'a, P> {
    /// Has a key for every payload.
    pub chain: &'a [BlockKey],
    pub first_index: u32,
    pub payloads: &'a [P],
    /// Unknown only for blocks of SSD format 1 that are handed over.
    pub owner: Option<BlockOwner>,
    pub retention: Retention,
}

impl<P: Payload> Store<P> {
    /// Stores all of the payloads in DRAM, or none. A block that is already there keeps its payload
    /// and only gains the retention. Covered blocks stay only while they are pinned.
    ///
    /// The new bytes are taken from `reserved`, and any shortfall is evicted.
    pub fn insert(
        &mut self,
        now: Timestamp,
        insertion: Insertion<'_, P>,
        reserved: &mut ReservedBytes,
    ) -> Result<(), StoreFull> {
        let Insertion {
            chain,
            first_index,
            payloads,
            owner,
            retention,
        } = insertion;
        // The worker leaves the roster after its erasure, so no deletion would wait for these blocks.
        if self.emptying_round.is_some() {
            return Err(StoreFull {
                requested_bytes: self.sum_bytes(payloads),
                available_bytes: 0,
            });
        }
        let blocks = first_index..first_index + payloads.len() as u32;
        let slice_payloads = |range: &BlockRange| {
            &payloads[(range.start - first_index) as usize..(range.end - first_index) as usize]
        };
        let mut inherited_lifetimes = Vec::new();
        if !self.is_verified || !self.coverage.get_covered_ids().is_empty() {
            // The new payloads replace hidden copies, and take over their lifetimes.
            for extent_range in self.find_extent_ranges_in(chain, &blocks) {
                let spans =
                    (self.table.get(extent_range.id)).iter_spans_in(extent_range.blocks.clone());
                inherited_lifetimes.extend(
                    spans
                        .filter(|(_, span)| span.is_unverified && span.has_lifetime())
                        .map(|(blocks, span)| (blocks, span.lifetime_end)),
                );
                self.update_spans(&extent_range, |span| {
                    if std::mem::take(&mut span.is_unverified) {
                        span.remove_unless_pinned();
                    }
                });
            }
        }
        let mut new_bytes = self.sum_bytes(payloads);
        let mut resident_extent_ranges = ExtentRanges::new();
        // An answer extends its chain seconds after its request has counted the hits on the prefix.
        for ExtentRange { id, blocks } in
            self.refresh_extent_ranges(now, chain, &blocks, first_index)
        {
            for (blocks, span) in self.table.get(id).iter_spans_in(blocks) {
                if span.is_in_dram() {
                    new_bytes -= self.sum_bytes(slice_payloads(&blocks));
                    push_extent_range(&mut resident_extent_ranges, ExtentRange { id, blocks });
                }
            }
        }
        let model_bytes = self.options.block_bytes;
        let is_value = |payload: &&P| {
            self.options.charges_bookkeeping
                && self
                    .options
                    .is_pool_value(owner, payload.get_byte_count(model_bytes))
        };
        let overhead_bytes =
            Bookkeeping::estimate_bytes::<P>(payloads.iter().filter(is_value).count());
        if new_bytes > reserved.0 || (new_bytes > 0 && overhead_bytes > 0) {
            // Evicting a block of this range would add to the shortfall.
            let mut pin = Pin::default();
            for extent_range in resident_extent_ranges {
                self.pin_extent_range(extent_range, &mut pin);
            }
            let shortfall = new_bytes.saturating_sub(reserved.0);
            let result = (self.evict_dram(now, shortfall, overhead_bytes))
                .and_then(|()| self.reserve(now, shortfall, reserved));
            self.unpin_without_use(pin);
            result?;
        }
        // A copy keeps its age, so it may be older than every block of the last scan.
        self.schedule_idle_scan(now);
        reserved.0 -= new_bytes;
        self.accounting.reserved_bytes -= new_bytes;
        for start in blocks.clone().step_by(MAX_EXTENDABLE_SPANS) {
            let end = blocks.end.min(start + MAX_EXTENDABLE_SPANS as u32);
            for extent_range in self.cover_range(chain, start..end, owner) {
                // Values that a client of release 0.3.0 stored have the keys of unsalted ones.
                let salts = [self.table.get(extent_range.id).owner, owner]
                    .map(|owner| Some(owner?.scope.salt));
                if matches!(
                    salts,
                    [None, _] | [Some(NO_POOL_SALT), Some(CacheScope::UNKNOWN_SALT)]
                ) {
                    self.set_owner(extent_range.id, owner);
                }
                if !self.can_cache() {
                    self.coverage.invalidate_extent(extent_range.id);
                    self.update_coverage(extent_range.id);
                }
                self.fill_extent_range(
                    now,
                    &extent_range,
                    slice_payloads(&extent_range.blocks),
                    retention,
                );
            }
        }
        for (blocks, lifetime_end) in inherited_lifetimes {
            for extent_range in self.find_extent_ranges_in(chain, &blocks) {
                self.update_spans(&extent_range, |span| {
                    span.apply_retention(Retention::Home);
                    span.lifetime_end = lifetime_end;
                });
            }
        }
        Ok(())
    }

    pub(super) fn restore_extent(
        &mut self,
        recovered: RecoveredExtent,
        needs_scrub_by_drive: &[bool],
    ) {
        let needs_scrub = recovered
            .runs
            .iter()
            .any(|run| needs_scrub_by_drive[run.drive]);
        let mut start = recovered.first_index;
        let id = (self.table).create_extent(recovered.root, start, &recovered.keys);
        let extent = self.table.get_mut(id);
        (extent.is_recovered, extent.owner) = (true, recovered.owner);
        extent.is_released = recovered.is_released;
        self.coverage.add_extent(id, extent.get_scope());
        for run in recovered.runs {
            let blocks = start..start + count_blocks(&run.slots);
            let slot_offset = run.slots.start.wrapping_sub(start);
            let (class_index, _) = self.ssd_space.occupy(run.drive, run.slot_bytes, &run.slots);
            start = blocks.end;
            self.change_spans(&ExtentRange { id, blocks }, |span| {
                span.ssd = SsdState::Stored;
                span.slot_class_index = class_index;
                span.slot_offset = slot_offset;
                span.block_bytes = run.slot_bytes;
                span.last_use = run.last_use;
                span.needs_scrub = needs_scrub_by_drive[run.drive];
            });
        }
        (self.unscrubbed_ranges).extend(needs_scrub.then(|| self.table.get_whole_range(id)));
        self.normalize_extent(id);
    }

    fn sum_bytes(&self, payloads: &[P]) -> u64 {
        let sizes = payloads.iter();
        sizes
            .map(|payload| payload.get_byte_count(self.options.block_bytes))
            .sum()
    }

    /// Adds the keys of `blocks` that no extent has, and returns extent ranges that cover `blocks`.
    fn cover_range(
        &mut self,
        chain: &[BlockKey],
        blocks: BlockRange,
        owner: Option<BlockOwner>,
    ) -> ExtentRanges {
        let mut covering = ExtentRanges::new();
        let mut previous: Option<ExtentRange> = None;
        let extent_ranges = self.table.find_extent_ranges(chain, blocks.end);
        for next in extent_ranges.into_iter().map(Some).chain([None]) {
            let previous_end = previous
                .as_ref()
                .map_or(0, |extent_range| extent_range.blocks.end);
            let next_start = next
                .as_ref()
                .map_or(blocks.end, |extent_range| extent_range.blocks.start);
            let gap = previous_end.max(blocks.start)..next_start;
            if !gap.is_empty() {
                let keys = &chain[gap.start as usize..gap.end as usize];
                let extendable = previous.filter(|extent_range| {
                    let extent = self.table.get(extent_range.id);
                    previous_end == gap.start
                        && extent.owner == owner
                        && extent.get_end() == gap.start
                        && extent.spans.len() < MAX_EXTENDABLE_SPANS
                });
                let id = if let Some(ExtentRange { id, .. }) = extendable {
                    self.table.get_mut(id).append_keys(keys);
                    id
                } else {
                    let root = chain[0].to_fingerprint();
                    self.table.create_extent(root, gap.start, keys)
                };
                push_extent_range(&mut covering, ExtentRange { id, blocks: gap });
            }
            covering.extend(next.clone());
            previous = next;
        }
        clip_extent_ranges(covering, &blocks)
    }

    fn fill_extent_range(
        &mut self,
        now: Timestamp,
        extent_range: &ExtentRange,
        payloads: &[P],
        retention: Retention,
    ) {
        let extent = self.table.get_mut(extent_range.id);
        let offsets = extent.to_offsets(&extent_range.blocks);
        if extent.payloads.is_empty() {
            extent.payloads.reserve_exact(offsets.end);
        }
        if extent.payloads.len() < offsets.end {
            extent.payloads.resize(offsets.end, None);
        }
        for (entry, payload) in extent.payloads[offsets].iter_mut().zip(payloads) {
            entry.get_or_insert_with(|| payload.clone());
        }
        let model_bytes = self.options.block_bytes;
        let mut groups = SmallVec::<[((u64, BlockClass), u32); 2]>::new();
        for (payload, key) in payloads.iter().zip(extent.get_keys(&extent_range.blocks)) {
            let size_and_class = (payload.get_byte_count(model_bytes), key.get_class());
            match groups.last_mut() {
                Some((last, block_count)) if *last == size_and_class => *block_count += 1,
                _ => groups.push((size_and_class, 1)),
            }
        }
        let mut start = extent_range.blocks.start;
        for ((byte_count, class), block_count) in groups {
            let block_bytes =
                u32::try_from(byte_count).expect("frame size limits keep a value below 4 GiB");
            let blocks = start..start + block_count;
            start = blocks.end;
            self.change_spans(
                &ExtentRange {
                    blocks,
                    ..*extent_range
                },
                |span| {
                    if !span.is_in_dram() {
                        // A span has one size for both tiers, and its tenant is charged for that.
                        let get_slot_bytes = |bytes| compute_slot_bytes(bytes, model_bytes);
                        if span.is_on_ssd()
                            && get_slot_bytes(span.block_bytes) != get_slot_bytes(block_bytes)
                        {
                            span.ssd = SsdState::Damaged;
                        }
                        span.block_bytes = block_bytes;
                    }
                    span.last_use = span.last_use.max(now);
                    span.class = class;
                    span.apply_retention(retention);
                },
            );
        }
        self.normalize_extent(extent_range.id);
    }
}
