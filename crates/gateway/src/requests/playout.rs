//! The playout buffer: a stream keeps a few tokens in reserve, and delivers them at the target rate
//! while its worker stalls or is replaced. See `journal/playout-buffer.md`.

use std::ops::Range;
use std::time::Duration;

use kvfleet_protocol::{LatencyTargets, Timestamp};

/// The time between searches for stalled streams.
const SCAN_INTERVAL: Duration = Duration::from_millis(25);
/// After a pause of this process, another one is expected for this long.
const JITTER_WINDOW: Duration = Duration::from_secs(2);

/// The gap between tokens, beyond the stream interval, after which a request leaves a worker that
/// still sends heartbeats, as a multiple of `requests.token_interval_target`.
const PROGRESS_TIMEOUT_TOKENS: u32 = 20;
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// What follows from the targets and the stream interval of one answer's deployment.
#[derive(Default)]
pub(super) struct StreamTiming {
    /// An attempt that has sent no token for this long is replaced.
    pub progress_timeout: Duration,
    token_interval: Duration,
    reserve_tokens: usize,
    /// A stream that has delivered nothing for this long has missed a chunk.
    stall_time: Duration,
    /// A request that is older than this at its first token has no time to spare for a late start.
    max_late_start_age: Duration,
}

impl StreamTiming {
    pub fn new(targets: LatencyTargets, stream_interval: Duration, reserve_time: Duration) -> Self {
        let token_interval = targets.token_interval;
        Self {
            progress_timeout: stream_interval
                + MIN_PROGRESS_TIMEOUT.max(token_interval * PROGRESS_TIMEOUT_TOKENS),
            token_interval,
            reserve_tokens: match stream_interval {
                Duration::ZERO => 0,
                _ => reserve_time.div_duration_f64(token_interval) as usize,
            },
            stall_time: stream_interval + token_interval,
            max_late_start_age: targets.first_token / 4,
        }
    }
}

/// What one stream has passed to its client.
#[derive(Default)]
pub(super) struct Delivery {
    /// Set whenever an attempt starts to stream.
    pub timing: StreamTiming,
    pub token_count: usize,
    pub first_at: Timestamp,
    pub last_at: Timestamp,
    /// The longest time between two deliveries.
    pub max_gap: Duration,
}

impl Delivery {
    /// Returns the indices of the tokens that are delivered now, the last of which is before `end`.
    pub fn advance(&mut self, now: Timestamp, end: usize) -> Range<usize> {
        match self.token_count {
            0 => self.first_at = now,
            _ => self.max_gap = self.max_gap.max(now - self.last_at),
        }
        self.last_at = now;
        std::mem::replace(&mut self.token_count, end)..end
    }
}

/// The reserve fills only from tokens that come faster than `requests.token_interval_target`, so it
/// does not delay the last token, and never slows a stream below that rate.
///
/// No reserve covers a pause of the gateway itself, and one pause takes a short answer past that
/// target. So after a pause, new streams start up to one token interval late.
#[derive(Default)]
pub(super) struct Playout {
    next_scan_at: Option<Timestamp>,
    jitter_ends_at: Timestamp,
}

impl Playout {
    /// Returns whether the first tokens of a request from `arrived_at` must wait for its next ones,
    /// or for [`Self::select_stalled_end`].
    pub fn defer_start(
        &mut self,
        now: Timestamp,
        delivery: &mut Delivery,
        arrived_at: Timestamp,
    ) -> bool {
        let is_deferred =
            now < self.jitter_ends_at && now - arrived_at < delivery.timing.max_late_start_age;
        if is_deferred {
            delivery.last_at = now;
            self.next_scan_at.get_or_insert(now + SCAN_INTERVAL);
        }
        is_deferred
    }

    /// Returns the end of the tokens to deliver now, of the `received_count` that have arrived. It is
    /// at least one more than before.
    #[inline]
    pub fn select_end(
        &mut self,
        now: Timestamp,
        delivery: &Delivery,
        received_count: usize,
    ) -> usize {
        if delivery.timing.reserve_tokens == 0 || delivery.token_count == 0 {
            return received_count;
        }
        let due_count = (now - delivery.last_at)
            .div_duration_f64(delivery.timing.token_interval)
            .ceil();
        let end = (delivery.token_count + due_count.max(1.0) as usize).clamp(
            received_count.saturating_sub(delivery.timing.reserve_tokens),
            received_count,
        );
        if end < received_count {
            self.next_scan_at.get_or_insert(now + SCAN_INTERVAL);
        }
        end
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_scan_at
    }

    /// Returns whether the caller must now pass every open stream to [`Self::select_stalled_end`].
    pub fn start_due_scan(&mut self, now: Timestamp) -> bool {
        let due_at = self.next_scan_at.take_if(|at| *at <= now);
        if due_at.is_some_and(|at| now - at > SCAN_INTERVAL) {
            self.jitter_ends_at = now + JITTER_WINDOW;
        }
        due_at.is_some()
    }

    /// Returns the end of the tokens that a stream must take from its reserve, if any.
    #[inline]
    pub fn select_stalled_end(
        &mut self,
        now: Timestamp,
        delivery: &Delivery,
        received_count: usize,
    ) -> Option<usize> {
        if delivery.token_count == received_count {
            return None;
        }
        self.next_scan_at.get_or_insert(now + SCAN_INTERVAL);
        let waited = now - delivery.last_at;
        let due_count = waited.div_duration_f64(delivery.timing.token_interval) as usize;
        let timeout = match delivery.token_count {
            0 => delivery.timing.token_interval,
            _ => delivery.timing.stall_time,
        };
        (waited >= timeout).then(|| received_count.min(delivery.token_count + due_count))
    }
}
