//! The time that the accelerator spends on prefill chunks and decode steps.

use std::time::Duration;

use kvfleet_model::mix;
use kvfleet_protocol::{Timestamp, WorkerProfile};

/// Back-to-back work makes up for a timer that is late by up to this much. Longer delays are
/// pauses, during which nothing is computed.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);

/// Runs one chunk or step at a time.
pub(crate) struct Accelerator {
    prefill_seconds_per_token: f64,
    step_base_seconds: f64,
    step_seconds_per_token: f64,
    jitter: f64,
    /// Seeds the jitter of the next work, and counts up.
    jitter_seed: u64,
    /// When the current or the last work ends.
    busy_until: Timestamp,
    /// The duration of the current work.
    running_for: Option<Duration>,
}

impl Accelerator {
    pub fn new(profile: &WorkerProfile, speed_factor: f64, jitter: f64, seed: u64) -> Self {
        Self {
            prefill_seconds_per_token: 1.0 / profile.prefill_tokens_per_second / speed_factor,
            step_base_seconds: profile.decode_step_base.as_secs_f64() / speed_factor,
            step_seconds_per_token: profile.decode_step_seconds_per_token / speed_factor,
            jitter,
            jitter_seed: mix(seed),
            busy_until: Timestamp::ZERO,
            running_for: None,
        }
    }

    pub fn estimate_prefill_time(&self, charged_tokens: u32) -> Duration {
        convert_to_duration(f64::from(charged_tokens) * self.prefill_seconds_per_token)
    }

    /// Returns the charged tokens that are left of the current prefill chunk.
    pub fn estimate_remaining_tokens(&self, now: Timestamp) -> u32 {
        ((self.busy_until - now).as_secs_f64() / self.prefill_seconds_per_token) as u32
    }

    pub fn estimate_step_time(&self, context_tokens: u64) -> Duration {
        convert_to_duration(
            self.step_base_seconds + context_tokens as f64 * self.step_seconds_per_token,
        )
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
        let mut finish_at = self.busy_until;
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
        convert_to_duration(duration.as_secs_f64() * (1.0 + self.jitter * uniform))
    }

    /// Starts work of nominal `duration` that has been runnable since `runnable_at`.
    pub fn start_work(&mut self, now: Timestamp, runnable_at: Timestamp, duration: Duration) {
        let duration = self.apply_jitter(duration, 0);
        self.jitter_seed = self.jitter_seed.wrapping_add(1);
        let started_at = self
            .busy_until
            .max(runnable_at)
            .max(now - MAX_TIMER_LATENESS);
        self.busy_until = started_at + duration;
        self.running_for = Some(duration);
    }

    /// Ends the current work if its time is spent, and returns its duration.
    #[inline]
    pub fn poll_finished(&mut self, now: Timestamp) -> Option<Duration> {
        self.running_for.take_if(|_| self.busy_until <= now)
    }
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}
