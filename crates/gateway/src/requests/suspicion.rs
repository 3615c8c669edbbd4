//! How much a worker's silence means. It is evidence of failure only while the gateway runs and
//! hears most other workers. See `journal/relative-suspicion.md`.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// The timeout of a streaming worker, as a multiple of the longest recent gap between tokens.
const GAP_FACTOR: u32 = 3;
/// The least timeout, as a share of `requests.worker_timeout`. With the defaults it exceeds
/// `worker.heartbeat_interval`, so a worker that runs but has no token to send is not silent.
const MIN_TIMEOUT_SHARE: f64 = 0.6;
/// A gap between tokens is remembered for one to two periods of this length.
const GAP_PERIOD: Duration = Duration::from_secs(15);
/// A timer that fires this late shows that the gateway itself was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(100);
/// A silence of most workers that lasts this long is an outage, and their requests move.
const MAX_COMMON_SILENCE: Duration = Duration::from_secs(2);
/// Fewer quiet workers than this say nothing about the network, unless they are most of the fleet.
const MIN_COMMON_SILENCE_WORKERS: usize = 3;

/// The workers that should have been heard within [`Suspicion::get_quiet_time`].
#[derive(Clone, Copy, Default)]
pub(super) struct SilenceCounts {
    pub watched_count: usize,
    pub quiet_count: usize,
    pub fleet_size: usize,
}

pub(super) struct Suspicion {
    worker_timeout: Duration,
    /// The longest gap between two token runs of any stream, in this period.
    current_max_gap: Duration,
    previous_max_gap: Duration,
    period_ends_at: Timestamp,
    excused_until: Timestamp,
    common_silence_since: Option<Timestamp>,
}

impl Suspicion {
    pub fn new(worker_timeout: Duration) -> Self {
        Self {
            worker_timeout,
            current_max_gap: Duration::ZERO,
            previous_max_gap: Duration::ZERO,
            period_ends_at: Timestamp::ZERO,
            excused_until: Timestamp::ZERO,
            common_silence_since: None,
        }
    }

    #[inline]
    pub fn record_token_gap(&mut self, gap: Duration) {
        self.current_max_gap = self.current_max_gap.max(gap);
    }

    /// After the gateway's own pause, messages may be waiting in its sockets.
    pub fn record_timer(&mut self, now: Timestamp, due_at: Timestamp) {
        if now - due_at > PAUSE_THRESHOLD {
            self.excused_until = now;
        }
    }

    pub fn record_silence(&mut self, now: Timestamp, counts: SilenceCounts) {
        if now >= self.period_ends_at {
            self.period_ends_at = now + GAP_PERIOD;
            self.previous_max_gap = std::mem::take(&mut self.current_max_gap);
        }
        let is_common = 2 * counts.quiet_count > counts.watched_count
            && (counts.quiet_count >= MIN_COMMON_SILENCE_WORKERS
                || 2 * counts.quiet_count > counts.fleet_size);
        if !is_common {
            self.common_silence_since = None;
        } else if now - *self.common_silence_since.get_or_insert(now) < MAX_COMMON_SILENCE {
            self.excused_until = now;
        }
    }

    /// Returns the time before which no silence counts.
    pub fn get_excused_until(&self) -> Timestamp {
        self.excused_until
    }

    pub fn get_worker_timeout(&self) -> Duration {
        self.worker_timeout
    }

    /// A decode worker sends tokens far more often than heartbeats, so its failure shows early.
    /// Gaps on an overloaded machine or network, or a stream interval, raise this timeout.
    pub fn get_streaming_timeout(&self) -> Duration {
        let min_timeout = self.worker_timeout.mul_f64(MIN_TIMEOUT_SHARE);
        (self.current_max_gap.max(self.previous_max_gap) * GAP_FACTOR)
            .clamp(min_timeout, self.worker_timeout)
    }

    /// Returns the silence from which a worker counts as quiet. It is below every timeout, so that
    /// a common silence is noticed before any worker is suspected.
    pub fn get_quiet_time(&self) -> Duration {
        self.get_streaming_timeout() * 2 / 3
    }
}
