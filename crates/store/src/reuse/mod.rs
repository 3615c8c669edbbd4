//! Learns when blocks are reused, and derives from that their order of eviction and of SSD admission.
//!
//! Each use of a home copy starts an idle period, which the next use ends. Periods are classed by the
//! number of earlier uses. A scheduler reports the uses that missed, so what is learned does not depend
//! on what was evicted. See journal/learned-value.md.

mod statistics;
mod values;

use std::time::Duration;

use kvfleet_protocol::{BlockKey, Timestamp};

use statistics::ReuseStatistics;
use values::ClassValue;

/// One request uses a block several times within this time, so only a later use ends an idle period.
pub(crate) const MIN_REUSE_AGE: Duration = Duration::from_secs(2);
/// The least `use_count` of each pair of classes.
const CLASS_USE_COUNTS: [u8; 8] = [0, 1, 2, 3, 4, 6, 9, 13];
const CLASS_COUNT: usize = 2 * CLASS_USE_COUNTS.len();
/// Two for each doubling of the age, up to 36 hours.
const BIN_COUNT: usize = 32;
/// The values are updated this many times while as many bytes are used as the store holds.
const UPDATES_PER_CAPACITY: u64 = 32;

type ByClass<T> = [T; CLASS_COUNT];
type ByAge = [f64; BIN_COUNT];

/// Returns the least age of a bin: 2 s, 3 s, 4 s, 6 s and so on.
fn get_bin_start(bin_index: usize) -> Duration {
    Duration::from_secs((2 + bin_index as u64 % 2) << (bin_index / 2))
}

/// The class of a span's present idle period, and the ranks that [`ReuseModel`] has given it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReuseState {
    /// The earlier uses of the blocks or, if they are new, of their chain.
    pub use_count: u8,
    /// The blocks themselves have had an earlier use.
    pub is_reused: bool,
    /// [`kvfleet_protocol::ChainHistory::session_hash`] of the first request that had one.
    pub session_hash: Option<u8>,
    kept_bin_count: u8,
    /// Lower is written first.
    pub admission_rank: u8,
}

impl ReuseState {
    /// Returns how long after their last use the blocks are worth their space.
    pub fn get_retention_time(self) -> Duration {
        get_bin_start(self.kept_bin_count.into())
    }

    fn get_class(self) -> usize {
        let index = CLASS_USE_COUNTS.partition_point(|&count| count <= self.use_count) - 1;
        2 * index + usize::from(self.is_reused)
    }
}

pub(crate) struct ReuseModel {
    capacity_bytes: u64,
    bytes_until_update: u64,
    statistics: Box<ReuseStatistics>,
    values: ByClass<ClassValue>,
}

impl ReuseModel {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            bytes_until_update: 0,
            statistics: Box::default(),
            values: ByClass::default(),
        }
    }

    pub fn start_period(&mut self, state: ReuseState, byte_count: u64) {
        self.bytes_until_update = self.bytes_until_update.saturating_sub(byte_count);
        (self.statistics).add_periods(state.get_class(), byte_count as f64);
    }

    /// Moves a period that has just started to another class.
    pub fn move_period(&mut self, from: ReuseState, to: ReuseState, byte_count: u64) {
        (self.statistics).add_periods(from.get_class(), -(byte_count as f64));
        (self.statistics).add_periods(to.get_class(), byte_count as f64);
    }

    pub fn end_period(&mut self, state: ReuseState, age: Duration, byte_count: u64) {
        (self.statistics).add_reuse(state.get_class(), age, byte_count as f64);
    }

    /// Returns whether an update was due. DRAM holds a block for `dram_age` without a write.
    pub fn update_values(&mut self, now: Timestamp, dram_age: Duration) -> bool {
        if self.bytes_until_update > 0 {
            return false;
        }
        self.bytes_until_update = self.capacity_bytes / UPDATES_PER_CAPACITY + 1;
        self.statistics.advance_time(now);
        let capacity_bytes = self.capacity_bytes as f64;
        let probabilities = self.statistics.estimate_probabilities(capacity_bytes);
        let rates = self.statistics.measure_rates();
        let reuse_ages = self.statistics.measure_reuse_ages();
        self.values = values::compute_values(
            &probabilities,
            &reuse_ages,
            &rates,
            capacity_bytes,
            dram_age,
        );
        true
    }

    /// Sets the ranks of `state`, which is that of a span in the extent that starts with `head`.
    pub fn assign_ranks(&self, state: &mut ReuseState, head: BlockKey) {
        let value = &self.values[state.get_class()];
        state.kept_bin_count =
            value.count_kept_bins(state.session_hash.unwrap_or(head.to_fingerprint() as u8));
        state.admission_rank = value.admission_rank;
    }

    pub fn get_max_retention_time(&self) -> Duration {
        let bin_counts = self.values.iter().map(|value| value.count_kept_bins(0));
        get_bin_start(bin_counts.max().unwrap_or(0).into())
    }
}
