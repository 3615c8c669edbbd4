//! The wait before an admitted request is planned again.

use std::time::Duration;

use kvfleet_protocol::Timestamp;
use rand::Rng;

use super::RequestManager;
use super::request::Phase;

/// Bounds of the wait after a refusal, which grows with the time spent without workers.
const MIN_REFUSAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_REFUSAL_BACKOFF: Duration = Duration::from_millis(500);
/// The wait after the second started attempt that yields no token. It doubles with each later one,
/// so that reports can correct the scheduler's view before the attempts run out.
const RESTART_BACKOFF: Duration = Duration::from_millis(100);
/// A gateway that has lost much of a large fleet replans thousands of streams, each with the list
/// of lost workers, and must still refuse new requests in time. So each further excluded worker
/// spreads the retries by `PACING_PER_EXCLUSION`.
const MAX_UNPACED_EXCLUSIONS: usize = 100;
const PACING_PER_EXCLUSION: Duration = Duration::from_millis(3);

pub(super) enum RetryCause {
    /// A started attempt was abandoned.
    Migration,
    /// The last attempt got no plan or no reservations.
    Refusal,
}

impl<C> RequestManager<C> {
    /// Starts or schedules the next attempt of an admitted request that has no live one.
    pub(super) fn schedule_retry(&mut self, now: Timestamp, slot: usize, cause: RetryCause) {
        match self.draw_retry_delay(now, slot, cause) {
            Duration::ZERO => self.request_plan(now, slot),
            delay => self.enter_phase(now, slot, Phase::Waiting, now + delay),
        }
    }

    fn draw_retry_delay(&mut self, now: Timestamp, slot: usize, cause: RetryCause) -> Duration {
        let request = &self.requests[slot];
        let backoff = match cause {
            RetryCause::Migration => (request.starts_without_token.checked_sub(2))
                .map_or(Duration::ZERO, |exponent| RESTART_BACKOFF * (1 << exponent)),
            RetryCause::Refusal => (now - request.unplaced_since)
                .clamp(MIN_REFUSAL_BACKOFF, MAX_REFUSAL_BACKOFF)
                .mul_f64(self.random.random_range(0.5..1.0)),
        };
        let paced_count = (self.excluded_workers.len()).saturating_sub(MAX_UNPACED_EXCLUSIONS);
        backoff + (PACING_PER_EXCLUSION * paced_count as u32).mul_f64(self.random.random())
    }
}
