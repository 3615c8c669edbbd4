//! Estimates the hits that a full SSD loses if it also holds the home copies of DRAM.
//!
//! Every home copy is written once either way. Writing it early shortens the retention by DRAM's
//! share of both tiers, but lets it outlive the process. See journal/demotion-headroom.md.

use kvfleet_config::BlockOrder;
use kvfleet_protocol::MARGINAL_AGE_SHARE;

use crate::StoreOptions;

/// The most lost hits, as a share both of all hits and of the new bytes. The latter bounds the added compute.
const MAX_LOSS_SHARE: f64 = 0.005;

/// Sums since the first eviction, which decay with the turnover of the SSD.
#[derive(Default)]
pub(super) struct OverlapCost {
    written_bytes: f64,
    hit_bytes: f64,
    marginal_hit_bytes: f64,
}

impl OverlapCost {
    pub fn record_hits(&mut self, byte_count: u64, marginal_bytes: u64) {
        self.hit_bytes += byte_count as f64;
        self.marginal_hit_bytes += marginal_bytes as f64;
    }

    pub fn record_write(&mut self, byte_count: u64, options: &StoreOptions) {
        let retained_share = (1.0 - byte_count as f64 / options.ssd_bytes as f64).max(0.0);
        self.written_bytes = self.written_bytes * retained_share + byte_count as f64;
        self.hit_bytes *= retained_share;
        self.marginal_hit_bytes *= retained_share;
    }

    /// Returns false until a DRAM's worth of writes shows otherwise, and for traffic without hits.
    pub fn is_negligible(&self, options: &StoreOptions) -> bool {
        // These two write only some of the copies, and choose them when DRAM needs their space.
        if options.wear_budget_bytes.is_some() || options.ssd_admission == BlockOrder::Learned {
            return false;
        }
        let (dram_bytes, ssd_bytes) = (options.dram_bytes as f64, options.ssd_bytes as f64);
        // The part of the marginal ages that would be lost. No hits are counted beyond them.
        let lost_share = (ssd_bytes / (dram_bytes + ssd_bytes)).log(MARGINAL_AGE_SHARE);
        lost_share <= 1.0
            && self.written_bytes >= dram_bytes
            && self.marginal_hit_bytes * lost_share
                < MAX_LOSS_SHARE * self.hit_bytes.min(self.written_bytes)
    }
}
