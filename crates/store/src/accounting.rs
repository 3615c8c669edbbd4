//! Totals that follow every change to a span.

use kvfleet_protocol::{BlockClass, BlockKey, StoreDigest, TierDigest};

use crate::bookkeeping::Bookkeeping;
use crate::extent::{DramState, Span, SsdState};

/// Totals since the store was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreCounters {
    pub evicted_dram_blocks: u64,
    pub evicted_ssd_blocks: u64,
    /// These two are those of `WorkerCounters`.
    pub unwritten_evicted_bytes: u64,
    pub marginal_hit_bytes: u64,
    /// Blocks that left a tier while pinned, other than by a failed read. Must stay zero.
    pub pin_violation_count: u64,
}

#[derive(Default)]
pub(crate) struct Accounting {
    pub dram_bytes: u64,
    pub bookkeeping: Bookkeeping,
    /// Free memory between small values, which only values of the same size can use.
    pub fragmented_bytes: u64,
    pub home_bytes: u64,
    pub flex_bytes: u64,
    /// Home bytes in DRAM that have no SSD copy, and may get one.
    pub dirty_bytes: u64,
    pub memory_only_home_bytes: u64,
    pub transient_bytes: u64,
    pub lifetime_bytes: u64,
    pub dirty_lifetime_bytes: u64,
    pub pinned_bytes: u64,
    pub reserved_bytes: u64,
    pub unscrubbed_bytes: u64,
    pub pin_count: u64,
    pub digest: StoreDigest,
    pub counters: StoreCounters,
}

impl Accounting {
    /// Accounts for the blocks of `keys` changing from `before` to `after`.
    pub fn record_change(&mut self, keys: &[BlockKey], before: &Span, after: &Span) {
        let block_count = keys.len() as u64;
        let adjust_total = |total: &mut u64, is_counted: fn(&Span) -> bool| {
            let count_bytes = |span: &Span| {
                u64::from(is_counted(span)) * u64::from(span.block_bytes) * block_count
            };
            *total = *total + count_bytes(after) - count_bytes(before);
        };
        adjust_total(&mut self.dram_bytes, Span::is_in_dram);
        adjust_total(&mut self.home_bytes, |span| span.dram == DramState::Home);
        adjust_total(&mut self.dirty_bytes, Span::is_dirty);
        adjust_total(&mut self.flex_bytes, |span| {
            span.is_flex && span.dram == DramState::Surplus
        });
        adjust_total(&mut self.lifetime_bytes, Span::has_lifetime);
        adjust_total(&mut self.dirty_lifetime_bytes, |span| {
            span.has_lifetime() && span.is_dirty()
        });
        adjust_total(&mut self.memory_only_home_bytes, Span::is_memory_only_home);
        adjust_total(&mut self.transient_bytes, |span| {
            span.is_in_dram() && span.class == BlockClass::Transient
        });
        adjust_total(&mut self.pinned_bytes, |span| {
            span.is_in_dram() && span.pin_count > 0
        });
        adjust_total(&mut self.unscrubbed_bytes, |span| span.needs_scrub);
        if before.is_in_dram() != after.is_in_dram() {
            adjust_digest(&mut self.digest.dram, keys, after.is_in_dram());
        }
        if before.is_on_ssd() != after.is_on_ssd() {
            adjust_digest(&mut self.digest.ssd, keys, after.is_on_ssd());
        }
        let has_left_tier = (before.is_in_dram() && !after.is_in_dram())
            || (before.is_on_ssd() && after.ssd == SsdState::Absent);
        if has_left_tier && after.pin_count > 0 {
            self.counters.pin_violation_count += block_count;
        }
    }

    /// Returns the DRAM that the stored blocks take, with their overhead.
    pub fn get_charged_bytes(&self) -> u64 {
        self.dram_bytes + self.get_overhead_bytes()
    }

    pub fn get_overhead_bytes(&self) -> u64 {
        self.bookkeeping.total_bytes + self.fragmented_bytes
    }

    pub fn get_surplus_bytes(&self) -> u64 {
        self.dram_bytes - self.home_bytes - self.flex_bytes
    }
}

fn adjust_digest(digest: &mut TierDigest, keys: &[BlockKey], is_added: bool) {
    let sum: u64 = keys.iter().map(|key| u64::from(key.to_fingerprint())).sum();
    if is_added {
        digest.block_count += keys.len() as u64;
        digest.fingerprint_sum += sum;
    } else {
        digest.block_count -= keys.len() as u64;
        digest.fingerprint_sum -= sum;
    }
}
