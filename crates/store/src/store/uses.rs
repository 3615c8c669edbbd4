//! What the store learns from the uses of its blocks.

use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, BlockRange, ChainHistory, MARGINAL_AGE_SHARE, Payload, Timestamp,
};

use super::Store;
use crate::reuse::MIN_REUSE_AGE;
use crate::table::{ExtentId, ExtentRange};

/// The extents whose ranks one call of [`Store::update_ranks`] renews.
const RANKED_EXTENTS_PER_CALL: usize = 16;

impl<P: Payload> Store<P> {
    /// Counts the hits on the blocks of `extent_range`, which are about to be used.
    pub(super) fn count_hits(&mut self, now: Timestamp, extent_range: &ExtentRange) {
        let marginal_age = (self.evicted_last_use).map_or(Duration::MAX, |last_use| {
            (now - last_use).mul_f64(MARGINAL_AGE_SHARE)
        });
        let (extent, mut reused_bytes) = (self.table.get(extent_range.id), 0);
        let mut marginal_bytes = 0;
        for (blocks, span) in extent.iter_spans_in(extent_range.blocks.clone()) {
            let (age, byte_count) = (now - span.last_use, span.count_bytes(&blocks));
            if span.get_tier().is_some() && age > marginal_age {
                marginal_bytes += byte_count;
            }
            if span.is_home() && age >= MIN_REUSE_AGE {
                reused_bytes += byte_count;
            }
        }
        self.accounting.counters.marginal_hit_bytes += marginal_bytes;
        if self.evicted_last_use.is_some() {
            self.overlap_cost.record_hits(reused_bytes, marginal_bytes);
        }
        self.drives.record_demand(0, reused_bytes);
        let Some(model) = self.reuse.as_mut().filter(|_| reused_bytes > 0) else {
            return;
        };
        let extent = self.table.get_mut(extent_range.id);
        for (blocks, span) in extent.split_home_spans(&extent_range.blocks) {
            if now - span.last_use >= MIN_REUSE_AGE {
                model.end_period(span.reuse, now - span.last_use, span.count_bytes(&blocks));
                span.reuse.use_count = span.reuse.use_count.saturating_add(1);
                (span.reuse.is_reused, span.last_use) = (true, now);
                model.start_period(span.reuse, span.count_bytes(&blocks));
            }
        }
        self.assign_ranks(extent_range.id);
        self.normalize_extent(extent_range.id);
    }

    /// Gives the home copies among `blocks`, which a request has just used, the earlier uses that
    /// this store has not seen.
    pub fn apply_history(&mut self, chain: &[BlockKey], blocks: BlockRange, history: ChainHistory) {
        if history.use_count == 0 && history.session_hash.is_none() {
            return;
        }
        let middle = history.reused_block_count.max(blocks.start).min(blocks.end);
        for (blocks, is_reused) in [(blocks.start..middle, true), (middle..blocks.end, false)] {
            for ExtentRange { id, blocks } in self.find_extent_ranges_in(chain, &blocks) {
                let Some(model) = &mut self.reuse else {
                    return;
                };
                let spans = self.table.get_mut(id).split_home_spans(&blocks);
                for (blocks, span) in spans {
                    span.reuse.session_hash = span.reuse.session_hash.or(history.session_hash);
                    if span.reuse.use_count >= history.use_count {
                        continue;
                    }
                    let (mut earlier, byte_count) = (span.reuse, span.count_bytes(&blocks));
                    span.reuse.use_count = history.use_count;
                    span.reuse.is_reused |= is_reused;
                    model.move_period(earlier, span.reuse, byte_count);
                    if is_reused && earlier.use_count == 0 && history.idle_for >= MIN_REUSE_AGE {
                        // A miss. Another worker evicted the blocks, but workers hold similar samples.
                        (earlier.use_count, earlier.is_reused) =
                            (history.use_count - 1, history.use_count > 1);
                        model.end_period(earlier, history.idle_for, byte_count);
                    }
                }
                self.assign_ranks(id);
                self.normalize_extent(id);
            }
        }
    }

    /// Updates the learned values if that is due, and applies them to a few more extents.
    pub fn update_ranks(&mut self, now: Timestamp) {
        let Some(model) = &mut self.reuse else {
            return;
        };
        if model.update_values(now, self.overflow.evicted_age) {
            self.queues.max_retention_time = model.get_max_retention_time();
            if self.unranked_ids.is_empty() {
                self.unranked_ids = 0..self.table.extents.capacity() as ExtentId;
            }
        }
        for id in self.unranked_ids.clone().take(RANKED_EXTENTS_PER_CALL) {
            self.unranked_ids.start += 1;
            if self.table.extents.contains(id as usize) && self.assign_ranks(id) {
                self.normalize_extent(id);
            }
        }
    }

    /// Returns whether a rank has changed, in which case `normalize_extent` must follow.
    fn assign_ranks(&mut self, id: ExtentId) -> bool {
        let Some(model) = &self.reuse else {
            return false;
        };
        let (extent, mut is_changed) = (self.table.get_mut(id), false);
        for span in extent.spans.iter_mut().filter(|span| span.is_home()) {
            let before = span.reuse;
            model.assign_ranks(&mut span.reuse, extent.keys[0]);
            is_changed |= before != span.reuse;
        }
        is_changed
    }
}
