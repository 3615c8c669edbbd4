//! What the store learns from the uses of its blocks.

use std::time::Duration;

use kvfleet_protocol::{MARGINAL_AGE_SHARE, Payload, Timestamp};

use super::Store;
use crate::table::ExtentRange;

/// One request uses a block several times within this time, so only a later use is another hit.
const MIN_REUSE_AGE: Duration = Duration::from_secs(2);

impl<P: Payload> Store<P> {
    /// Counts the hits on the blocks of `extent_range`, which are about to be used.
    pub(super) fn count_hits(&mut self, now: Timestamp, extent_range: &ExtentRange) {
        let marginal_age = (self.evicted_last_use).map_or(Duration::MAX, |last_use| {
            (now - last_use).mul_f64(MARGINAL_AGE_SHARE)
        });
        let extent = self.table.get(extent_range.id);
        for (blocks, span) in extent.iter_spans_in(extent_range.blocks.clone()) {
            let (age, byte_count) = (now - span.last_use, span.count_bytes(&blocks));
            if span.get_tier().is_some() && age > marginal_age {
                self.accounting.counters.marginal_hit_bytes += byte_count;
            }
            if span.is_home() && age >= MIN_REUSE_AGE {
                self.wear.record_demand(0, byte_count);
            }
        }
    }
}
