//! The clock on which a worker's silence is measured. See `journal/relative-suspicion.md`.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// A longer gap between two ticks means that this process did not run. Reports may be waiting in
/// its sockets, so the excess does not count as any worker's silence.
const MAX_TICK_GAP: Duration = Duration::from_millis(50);
/// While this process or its network is the likelier cause of a silence, that silence counts this
/// many times slower.
const SELF_SUSPICION_DIVISOR: u32 = 8;

/// Advances only while this process would have noticed a report.
#[derive(Default)]
pub(super) struct SilenceClock {
    time: Timestamp,
    is_input_backlogged: bool,
    is_majority_quiet: bool,
}

impl SilenceClock {
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.is_input_backlogged = is_backlogged;
    }

    /// Suspending most workers at once would only refuse requests and start repairs.
    pub fn set_majority_quiet(&mut self, is_quiet: bool) {
        self.is_majority_quiet = is_quiet;
    }

    pub fn is_majority_quiet(&self) -> bool {
        self.is_majority_quiet
    }

    pub fn advance(&mut self, tick_gap: Duration) {
        let divisor = match self.is_input_backlogged || self.is_majority_quiet {
            true => SELF_SUSPICION_DIVISOR,
            false => 1,
        };
        self.time += tick_gap.min(MAX_TICK_GAP) / divisor;
    }
}
