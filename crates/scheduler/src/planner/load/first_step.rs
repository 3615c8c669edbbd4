//! The time from when a decode worker has a sequence's blocks and memory to its first token.

use kvfleet_protocol::WorkerProfile;

use super::speed::PrefillSpeed;
use crate::average::RecentMedian;

/// Two sequences delay each other's first tokens if they start within this many steps.
const OVERLAP_STEPS: f64 = 4.0;

/// What else an engine does while it starts a sequence.
#[derive(Clone, Copy, Debug)]
pub enum Contention {
    Idle,
    Running,
    /// It also starts another sequence.
    Starting,
}

impl Contention {
    /// A sequence that joins a batch waits for half a step, on average.
    pub fn count_steps(self) -> f64 {
        match self {
            Self::Idle => 1.0,
            Self::Running | Self::Starting => 1.5,
        }
    }
}

/// A real engine also loads the blocks and computes the prompt's tail. All but the tail is learned as a
/// number of decode steps (journal/first-token-on-vllm.md).
#[derive(Clone, Debug)]
pub struct FirstStepCost {
    block_tokens: u32,
    /// Nominal, because a decode worker reports no prefill work.
    tail_speed: PrefillSpeed,
    /// One for each `Contention`.
    step_counts: [RecentMedian; 3],
    /// Those of the last bookings.
    start_times: [f64; 4],
}

impl FirstStepCost {
    /// Returns `None` for an engine whose first step is like any other.
    pub fn new(profile: &WorkerProfile, block_tokens: u32, window_seconds: f64) -> Option<Self> {
        profile.engine.decodes_tail.then(|| Self {
            block_tokens,
            tail_speed: PrefillSpeed::new(
                profile.prefill_tokens_per_second,
                profile.prefill_context_tokens,
                window_seconds,
            ),
            step_counts: [Contention::Idle, Contention::Running, Contention::Starting]
                .map(|contention| RecentMedian::new(contention.count_steps())),
            start_times: [f64::NEG_INFINITY; 4],
        })
    }

    pub fn book_start(&mut self, start_time: f64) {
        self.start_times.rotate_right(1);
        self.start_times[0] = start_time;
    }

    pub fn has_start_near(&self, time: f64, step_seconds: f64) -> bool {
        (self.start_times.iter()).any(|other| (time - other).abs() < OVERLAP_STEPS * step_seconds)
    }

    pub fn predict_seconds(
        &self,
        contention: Contention,
        prompt_tokens: u32,
        step_seconds: f64,
    ) -> f64 {
        self.step_counts[contention as usize].get_median() * step_seconds
            + self.predict_tail_seconds(prompt_tokens)
    }

    pub fn record_measurement(
        &mut self,
        contention: Contention,
        prompt_tokens: u32,
        step_seconds: f64,
        measured_seconds: f64,
    ) {
        let step_count =
            (measured_seconds - self.predict_tail_seconds(prompt_tokens)) / step_seconds;
        if step_count.is_finite() {
            self.step_counts[contention as usize].add_sample(step_count.max(0.0));
        }
    }

    fn predict_tail_seconds(&self, prompt_tokens: u32) -> f64 {
        let tail_tokens = prompt_tokens % self.block_tokens;
        (self.tail_speed).predict_seconds(tail_tokens.into(), prompt_tokens.into())
    }
}
