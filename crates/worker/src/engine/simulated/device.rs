//! The time that the simulated device spends on prefill chunks and decode steps.

use std::time::Duration;

use kvfleet_model::mix;
use kvfleet_protocol::Timestamp;

/// Back-to-back work makes up for a timer that is late by up to this much. Longer delays are
/// pauses, during which nothing is computed.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);

/// Runs one chunk or step at a time.
pub(super) struct Device {
    jitter: f64,
    /// Seeds the jitter of the next work, and counts up.
    jitter_seed: u64,
    /// When the current or the last work ends.
    busy_until: Timestamp,
    /// The duration of the current work.
    running_for: Option<Duration>,
}

impl Device {
    pub fn new(jitter: f64, seed: u64) -> Self {
        Self {
            jitter,
            jitter_seed: mix(seed),
            busy_until: Timestamp::ZERO,
            running_for: None,
        }
    }

    /// Returns when the current work ends, or `Timestamp::MAX` when idle.
    #[inline]
    pub fn get_finish_time(&self) -> Timestamp {
        if self.is_idle() {
            Timestamp::MAX
        } else {
            self.busy_until
        }
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.running_for.is_none()
    }

    /// Returns when work of the nominal `durations` would end after the current work, or the first
    /// end after `limit`.
    pub fn predict_finish_time(
        &self,
        durations: impl Iterator<Item = Duration>,
        limit: Timestamp,
    ) -> Timestamp {
        let mut finish_at = self.get_finish_time();
        for (offset, duration) in (0..).zip(durations) {
            if finish_at > limit {
                break;
            }
            finish_at += self.apply_jitter(duration, offset);
        }
        finish_at
    }

    fn apply_jitter(&self, duration: Duration, offset: u64) -> Duration {
        if self.jitter == 0.0 {
            return duration;
        }
        let uniform = mix(self.jitter_seed.wrapping_add(offset)) as i64 as f64 / i64::MAX as f64;
        Duration::from_nanos((duration.as_secs_f64() * (1.0 + self.jitter * uniform) * 1e9) as u64)
    }

    /// Starts work of nominal `duration` that has been runnable since `runnable_at`, and returns
    /// its start time.
    pub fn start_work(
        &mut self,
        now: Timestamp,
        runnable_at: Timestamp,
        duration: Duration,
    ) -> Timestamp {
        let duration = self.apply_jitter(duration, 0);
        self.jitter_seed = self.jitter_seed.wrapping_add(1);
        let started_at = self
            .busy_until
            .max(runnable_at)
            .max(now - MAX_TIMER_LATENESS);
        self.busy_until = started_at + duration;
        self.running_for = Some(duration);
        started_at
    }

    /// Ends the current work, and returns its duration.
    #[inline]
    pub fn finish_work(&mut self) -> Duration {
        self.running_for.take().unwrap_or_default()
    }
}
