//! The decode memory and step time that flex sequences may use, and which of them yields. The worker
//! decides this itself, so that schedulers can plan other requests as if there were no flex sequence.
//! See journal/flex-tier.md.

use kvfleet_protocol::{FlexLoad, Timestamp};

use super::{DecodeRequest, DecodeRequests, Stage};
use crate::engine::{DecodeId, EngineLoad};
use crate::requests::estimator::Estimator;

/// The share of the memory that flex sequences leave free. It covers what an engine keeps for growth.
const FREE_MEMORY_SHARE: f64 = 0.01;
/// The share of an allowed step time up to which flex sequences may slow a batch.
const STEP_TIME_SHARE: f64 = 0.9;
/// The steps of an answer that has not ended stay short enough for this many further mean lengths.
const PROTECTED_MEAN_LENGTHS: f64 = 2.0;

impl DecodeRequest {
    fn count_output_tokens(&self, step_count: u64) -> u64 {
        match self.stage {
            Stage::Running { at_step } => step_count.saturating_sub(at_step),
            Stage::Waiting { .. } => 0,
        }
    }

    fn count_context_tokens(&self, step_count: u64) -> u64 {
        u64::from(self.attempt.prompt_tokens) + self.count_output_tokens(step_count)
    }

    /// Returns the tokens to come, if an answer that may end has `assumed_tokens` more.
    fn predict_remaining_tokens(&self, step_count: u64, assumed_tokens: f64) -> f64 {
        let reservation = &self.attempt.reservation;
        let limits = (reservation
            .limits
            .apply_stop_condition(reservation.has_stop_condition))
        .subtract_tokens(self.count_output_tokens(step_count) as u32);
        match limits.ignore_eos {
            true => limits.max_tokens.into(),
            false => assumed_tokens
                .max(limits.min_tokens.into())
                .min(limits.max_tokens.into()),
        }
    }

    /// Returns whether the engine has the sequence, or will as soon as its blocks are there.
    fn is_activated(&self) -> bool {
        !matches!(
            self.stage,
            Stage::Waiting {
                is_activated: false,
                ..
            }
        )
    }
}

impl DecodeRequests {
    fn iter_flex(&self) -> impl Iterator<Item = (DecodeId, &DecodeRequest)> {
        self.flex_ids.iter().map(|&id| (id, &self.requests[id]))
    }

    pub fn get_flex_load(&self, step_count: u64) -> FlexLoad {
        let mut load = FlexLoad::default();
        for (_, request) in self.iter_flex() {
            *match request.stage {
                Stage::Running { .. } => &mut load.running_tokens,
                Stage::Waiting { .. } => &mut load.pinned_tokens,
            } += request.count_context_tokens(step_count);
        }
        load
    }

    /// Returns the context that the other requests leave of the memory and of their step time.
    fn compute_max_flex_tokens(
        &self,
        now: Timestamp,
        estimator: &Estimator,
        step_count: u64,
    ) -> f64 {
        let assumed_tokens = PROTECTED_MEAN_LENGTHS * estimator.get_mean_output_tokens();
        let (mut other_tokens, mut step_seconds) = (0, f64::INFINITY);
        for request in self
            .requests
            .values()
            .filter(|request| !request.attempt.is_flex())
        {
            other_tokens += request.count_context_tokens(step_count);
            let remaining_tokens = request.predict_remaining_tokens(step_count, assumed_tokens);
            step_seconds = step_seconds
                .min((request.attempt.deadline_at - now).as_secs_f64() / remaining_tokens.max(1.0));
        }
        // Flex sequences alone have no target, but the next request would make most of them yield.
        let step_seconds =
            STEP_TIME_SHARE * step_seconds.min(self.token_interval_target.as_secs_f64());
        let cost = estimator.get_decode_cost();
        let attended_tokens = (step_seconds - cost.step_base_seconds) / cost.step_seconds_per_token;
        let shared_tokens = self.get_shared_tokens() + self.flex_prefixes.get_shared_tokens();
        let resident_tokens =
            self.memory_tokens as f64 * (1.0 - FREE_MEMORY_SHARE) + shared_tokens as f64;
        attended_tokens.min(resident_tokens) - other_tokens as f64
    }

    /// Returns [`kvfleet_protocol::WorkerLoad::spare_decode_tokens`].
    pub fn predict_spare_tokens(
        &self,
        now: Timestamp,
        estimator: &Estimator,
        step_count: u64,
    ) -> u64 {
        if self.requests.len() >= self.max_sequences {
            return 0;
        }
        // Sequences end at different times, so a batch grows by about half of their remaining tokens.
        // Others end during a prefill too, so a sequence counts half until its own has finished.
        let flex_tokens = self.iter_flex().map(|(_, request)| {
            request.count_context_tokens(step_count) as f64
                / f64::from(2 - u8::from(request.is_activated()))
                + request.predict_remaining_tokens(step_count, estimator.get_mean_output_tokens())
                    / 2.0
        });
        (self.compute_max_flex_tokens(now, estimator, step_count) - flex_tokens.sum::<f64>()) as u64
    }

    /// Returns the flex sequences that must leave the batch now. One that is alone on the worker stays.
    pub fn select_preempted_sequences(
        &self,
        now: Timestamp,
        estimator: &Estimator,
        load: &EngineLoad,
    ) -> Vec<DecodeId> {
        if self.flex_ids.is_empty() || self.requests.len() == 1 {
            return Vec::new();
        }
        let other_count = self.requests.len() - self.flex_ids.len();
        let mut available_tokens = self.compute_max_flex_tokens(now, estimator, load.decode_steps);
        let mut victims = self.list_activated_flex();
        let kept = (victims
            .iter()
            .enumerate()
            .take(self.max_sequences.saturating_sub(other_count)))
        .take_while(|&(index, &id)| {
            available_tokens -= self.requests[id].count_context_tokens(load.decode_steps) as f64;
            available_tokens >= 0.0 || index + other_count == 0
        });
        let kept_count = kept.count();
        victims.split_off(kept_count)
    }

    /// Returns the flex sequence that yields if the engine finds its memory short.
    pub fn select_flex_victim(&self, is_batch_too_large: bool) -> Option<DecodeId> {
        let is_needed = is_batch_too_large && self.count_running() > 1
            || self
                .list_ready_requests()
                .any(|request| !request.attempt.is_flex());
        (self.list_activated_flex().into_iter()).rfind(|&id| is_needed && self.is_running(id))
    }

    /// The last has started last. It yields first, because its blocks are the most likely to be in the pool.
    fn list_activated_flex(&self) -> Vec<DecodeId> {
        let activated = self
            .iter_flex()
            .filter(|(_, request)| request.is_activated());
        let mut ids = Vec::from_iter(activated.map(|(id, _)| id));
        ids.sort_by_key(|&id| match self.requests[id].stage {
            Stage::Running { at_step } => at_step,
            Stage::Waiting { .. } => u64::MAX,
        });
        ids
    }

    /// Without `includes_running`, only the flex requests that pin blocks in DRAM.
    pub fn list_flex_requests(&self, includes_running: bool) -> Vec<DecodeId> {
        (self.flex_ids.iter().copied())
            .filter(|&id| includes_running || !self.is_running(id))
            .collect()
    }
}
