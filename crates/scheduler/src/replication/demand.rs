//! Request rates of cached prefixes.

use std::time::Duration;

use kvfleet_protocol::{BlockKey, Timestamp};

use crate::average::RecentSamples;
use crate::index::ChainLookup;
use crate::table::ShardedTable;

/// Time constants of the two averages, in seconds. Their difference is the trend.
const FAST_TIME_CONSTANT: f64 = 0.25;
const SLOW_TIME_CONSTANT: f64 = 2.0;
/// This request, and what remains of another one after about three seconds.
const BRANCH_REQUEST_COUNT: f64 = 1.2;
const ENTRY_LIFETIME: Duration = Duration::from_secs(6);
/// Far below any retention time.
const HOME_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Request counts that decay exponentially.
#[derive(Clone, Copy, Default)]
struct Counts {
    fast: f64,
    slow: f64,
    updated_at: Timestamp,
    refresh_due_at: Timestamp,
}

/// The demand for the longest cached prefix of one request, that request included.
#[derive(Default)]
pub(super) struct Demand {
    pub block_count: u32,
    pub block_bytes: f64,
    /// About the number of requests in the last `SLOW_TIME_CONSTANT` seconds.
    pub recent_request_count: f64,
    /// The time that one link takes to send the prefix. Zero while no link rate is known.
    pub transfer_time: Duration,
    /// The links that the forecast request rate would fill, at one transfer for each request.
    pub forecast_link_count: f64,
    /// Another recent request continued from the same block.
    pub is_branch: bool,
    pub is_refresh_due: bool,
}

#[derive(Default)]
pub(super) struct DemandTracker {
    /// By the hash of the prefix's last key. A collision only adds two prefixes' counts.
    counts: ShardedTable<Counts, 10>,
    link_rates: RecentSamples,
}

/// Returns the block count of the longest cached prefix, and its key in the table.
fn find_cached_prefix(chain: &[BlockKey], lookup: &ChainLookup) -> Option<(u32, u64)> {
    let holdings = lookup.get_holdings().iter();
    let block_count = holdings.map(|holding| holding.blocks.end).max()?;
    Some((
        block_count,
        chain[block_count as usize - 1].to_head_fingerprint(),
    ))
}

impl DemandTracker {
    /// Forecasts assume the mean of the link rates that workers have recently reported.
    pub fn record_link_rate(&mut self, bytes_per_second: Option<f64>) {
        if let Some(rate) = bytes_per_second.filter(|&rate| rate >= 1.0) {
            self.link_rates.add_sample(rate);
        }
    }

    pub fn record_request(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        lookup: &ChainLookup,
        block_bytes: f64,
    ) -> Demand {
        let Some((block_count, key)) = find_cached_prefix(chain, lookup) else {
            return Demand::default();
        };
        let mut counts = self.counts.remove(key, |_| true).unwrap_or_default();
        let elapsed_seconds = (now - counts.updated_at).as_secs_f64();
        counts.fast = counts.fast * (-elapsed_seconds / FAST_TIME_CONSTANT).exp() + 1.0;
        counts.slow = counts.slow * (-elapsed_seconds / SLOW_TIME_CONSTANT).exp() + 1.0;
        counts.updated_at = now;
        let is_refresh_due = now >= counts.refresh_due_at;
        if is_refresh_due {
            counts.refresh_due_at = now + HOME_REFRESH_INTERVAL;
        }
        let is_expired = |other: &Counts| other.updated_at + ENTRY_LIFETIME < now;
        self.counts.insert_expiring(key, counts, is_expired);

        let slow_rate = counts.slow / SLOW_TIME_CONSTANT;
        // The fast count includes this request, which says nothing about the rate.
        let fast_rate = (counts.fast - 1.0) / FAST_TIME_CONSTANT;
        let forecast_rate = slow_rate.max(2.0 * fast_rate - slow_rate);
        let transfer_seconds = (self.link_rates.get_mean())
            .map_or(0.0, |rate| f64::from(block_count) * block_bytes / rate);
        Demand {
            block_count,
            block_bytes,
            recent_request_count: counts.slow,
            transfer_time: Duration::from_secs_f64(transfer_seconds),
            forecast_link_count: forecast_rate * transfer_seconds,
            is_branch: counts.slow > BRANCH_REQUEST_COUNT,
            is_refresh_due,
        }
    }
}
