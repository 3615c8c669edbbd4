//! The clock on which a worker's silence is measured.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// A longer gap between two ticks means that this process did not run. Reports may be waiting in
/// its sockets, so the excess does not count as any worker's silence.
const MAX_TICK_GAP: Duration = Duration::from_millis(50);
/// While reports queue up for this process, its workers' silence counts this many times slower.
const BACKLOG_SILENCE_DIVISOR: u32 = 8;

/// Advances only while this process would have noticed a report.
#[derive(Default)]
pub(super) struct SilenceClock {
    time: Timestamp,
    is_input_backlogged: bool,
}

impl SilenceClock {
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    pub fn set_input_backlogged(&mut self, is_backlogged: bool) {
        self.is_input_backlogged = is_backlogged;
    }

    pub fn advance(&mut self, tick_gap: Duration) {
        let divisor = match self.is_input_backlogged {
            true => BACKLOG_SILENCE_DIVISOR,
            false => 1,
        };
        self.time += tick_gap.min(MAX_TICK_GAP) / divisor;
    }
}
