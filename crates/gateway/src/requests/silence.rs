//! When a worker's silence is evidence of its failure: only while the gateway runs and hears most
//! other workers. See `journal/relative-suspicion.md`.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// A timer that fires this late shows that the gateway itself was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(100);
/// A silence of most workers that lasts this long is an outage, and their requests move.
const MAX_COMMON_SILENCE: Duration = Duration::from_secs(2);
/// The same while no scheduler has other workers. Moving a request would then only discard its state.
const MAX_FLEET_SILENCE: Duration = Duration::from_secs(10);
/// Fewer silent workers than this say nothing about the network, unless they are most of the fleet.
const MIN_COMMON_SILENCE_WORKERS: usize = 3;

/// The workers that were heard recently, and those that should have been.
#[derive(Clone, Copy, Default)]
pub(super) struct SilenceCounts {
    pub responsive_count: usize,
    pub silent_count: usize,
    pub fleet_size: usize,
}

#[derive(Default)]
pub(super) struct GracePeriod {
    /// No timeout on a worker starts before this time.
    pub ends_at: Timestamp,
    common_silence_since: Option<Timestamp>,
}

impl GracePeriod {
    /// After the gateway's own pause, messages may be waiting in its sockets.
    pub fn record_timer(&mut self, now: Timestamp, due_at: Timestamp) {
        if now - due_at > PAUSE_THRESHOLD {
            self.ends_at = now;
        }
    }

    pub fn record_silence(&mut self, now: Timestamp, counts: SilenceCounts, can_replan: bool) {
        let is_common = counts.silent_count > counts.responsive_count
            && (counts.silent_count >= MIN_COMMON_SILENCE_WORKERS
                || 2 * counts.silent_count > counts.fleet_size);
        let max_silence = match can_replan {
            true => MAX_COMMON_SILENCE,
            false => MAX_FLEET_SILENCE,
        };
        if !is_common {
            self.common_silence_since = None;
        } else if now - *self.common_silence_since.get_or_insert(now) < max_silence {
            self.ends_at = now;
        }
    }
}
