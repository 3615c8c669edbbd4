//! The recent fetches that one worker took part in, and how unusual their outcomes are.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::Timestamp;

use crate::WorkerIndex;

/// The resolution of the evidence. One stall or one lost packet delays all concurrent fetches, so
/// the bad fetches of one slot are not independent.
pub(super) const SLOT_DURATION: Duration = Duration::from_millis(100);
/// Evidence expires after this many slots.
pub(super) const MAX_SLOT_COUNT: u64 = 80;

/// The index of an interval of [`SLOT_DURATION`] on the scheduler's clock.
pub(super) type Slot = u64;

pub(super) fn to_slot(time: Timestamp) -> Slot {
    time.0 / SLOT_DURATION.as_nanos() as u64
}

/// A worker's part in a fetch, which is also the direction of its link that the fetch loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchEnd {
    Source,
    Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FetchOutcome {
    Normal,
    /// Not bad, but too slow to show a recovery.
    Marginal,
    Slow,
    Failed,
}

impl FetchOutcome {
    pub fn is_bad(self) -> bool {
        matches!(self, Self::Slow | Self::Failed)
    }
}

/// Totals since the evidence was created, by [`FetchEnd`].
#[derive(Clone, Copy, Default)]
struct Totals {
    marginal_count: u64,
    fetch_counts: [u64; 2],
    byte_counts: [u64; 2],
}

pub(super) struct BadFetch {
    pub slot: Slot,
    pub peer: WorkerIndex,
    pub end: FetchEnd,
    pub is_failed: bool,
}

#[derive(Default)]
pub(super) struct Evidence {
    totals: Totals,
    last_slot: Option<Slot>,
    /// `totals` at the start of each slot that has a fetch, oldest first.
    slot_starts: VecDeque<(Slot, Totals)>,
    /// Oldest first.
    bad_fetches: VecDeque<BadFetch>,
}

/// The fetches of the last few slots. Arrays are indexed by [`FetchEnd`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Summary {
    pub fetch_counts: [u64; 2],
    pub byte_counts: [u64; 2],
    /// Slow or failed.
    pub bad_counts: [u64; 2],
    pub failed_count: u64,
    pub marginal_count: u64,
    /// The slots that have a bad fetch.
    pub bad_slot_count: u64,
    /// From the first such slot to the last.
    pub bad_span_slots: u64,
    /// The bad fetches were with more than one peer, so no single peer explains them.
    pub has_several_bad_peers: bool,
}

impl Summary {
    pub fn get_fetch_count(&self) -> u64 {
        self.fetch_counts.iter().sum()
    }

    pub fn get_bad_count(&self) -> u64 {
        self.bad_counts.iter().sum()
    }

    /// Returns the end at which more fetches were bad.
    pub fn get_worse_end(&self) -> FetchEnd {
        let [as_source, as_reader] = self.bad_counts;
        match as_source >= as_reader {
            true => FetchEnd::Source,
            false => FetchEnd::Reader,
        }
    }
}

impl Evidence {
    pub fn record_fetch(
        &mut self,
        slot: Slot,
        end: FetchEnd,
        outcome: FetchOutcome,
        byte_count: u64,
    ) {
        if self.last_slot.replace(slot) != Some(slot) {
            // Removal reads memory that is not in the cache, so it is done in batches.
            if self.slot_starts.len() == self.slot_starts.capacity() {
                self.remove_expired(slot);
            }
            self.slot_starts.push_back((slot, self.totals));
        }
        self.totals.fetch_counts[end as usize] += 1;
        self.totals.byte_counts[end as usize] += byte_count;
        self.totals.marginal_count += u64::from(outcome == FetchOutcome::Marginal);
    }

    /// Adds the details of a recorded fetch. Returns whether it is the first bad one in its slot.
    pub fn record_bad_fetch(&mut self, bad: BadFetch) -> bool {
        let is_first = (self.bad_fetches.back()).is_none_or(|last| last.slot != bad.slot);
        self.bad_fetches.push_back(bad);
        is_first
    }

    fn remove_expired(&mut self, slot: Slot) {
        let is_expired = |start: Slot| start + MAX_SLOT_COUNT <= slot;
        while (self.slot_starts.pop_front_if(|entry| is_expired(entry.0))).is_some() {}
        while (self.bad_fetches.pop_front_if(|bad| is_expired(bad.slot))).is_some() {}
    }

    /// Summarizes the `slot_count` slots up to `slot`. A bad fetch for which
    /// `is_explained` holds counts as normal.
    pub fn summarize(
        &self,
        slot: Slot,
        slot_count: u64,
        is_explained: impl Fn(&BadFetch) -> bool,
    ) -> Summary {
        let first_slot = (slot + 1).saturating_sub(slot_count);
        let index = (self.slot_starts).partition_point(|(start, _)| *start < first_slot);
        let start = (self.slot_starts.get(index)).map_or(self.totals, |(_, totals)| *totals);
        let subtract = |end: [u64; 2], start: [u64; 2]| [end[0] - start[0], end[1] - start[1]];
        let mut summary = Summary {
            fetch_counts: subtract(self.totals.fetch_counts, start.fetch_counts),
            byte_counts: subtract(self.totals.byte_counts, start.byte_counts),
            marginal_count: self.totals.marginal_count - start.marginal_count,
            ..Summary::default()
        };
        let recent = (self.bad_fetches.iter().rev()).take_while(|bad| bad.slot >= first_slot);
        let (mut newest, mut previous_slot) = (None, None);
        for bad in recent.filter(|bad| !is_explained(bad)) {
            let newest: &BadFetch = newest.get_or_insert(bad);
            summary.bad_counts[bad.end as usize] += 1;
            summary.failed_count += u64::from(bad.is_failed);
            summary.bad_slot_count += u64::from(previous_slot.replace(bad.slot) != Some(bad.slot));
            summary.bad_span_slots = newest.slot - bad.slot;
            summary.has_several_bad_peers |= bad.peer != newest.peer;
        }
        summary
    }
}

/// Returns the log-likelihood ratio of `bad_count` in `fetch_count` at their own ratio against
/// `expected_ratio`, or 0 if they are no worse. Chance exceeds a score `s` with probability `e^-s`.
pub(super) fn compute_outlier_score(bad_count: u64, fetch_count: u64, expected_ratio: f64) -> f64 {
    let ratio = bad_count as f64 / fetch_count.max(1) as f64;
    if ratio <= expected_ratio {
        return 0.0;
    }
    let compute_term = |observed: f64, expected: f64| match observed > 0.0 {
        true => observed * (observed / expected).ln(),
        false => 0.0,
    };
    let divergence =
        compute_term(ratio, expected_ratio) + compute_term(1.0 - ratio, 1.0 - expected_ratio);
    fetch_count as f64 * divergence
}
