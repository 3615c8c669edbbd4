//! The decode requests of a worker, from their reservation to their last token.

mod flex;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_model::PrefixSet;
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, FinishReason, RejectionReason, Timestamp, TokenRun,
};
use slotmap::{SecondaryMap, SlotMap};

use super::attempt::{Attempt, Phase};
use super::context::Context;
use super::decode_memory::{SequenceSize, select_overflow_victim};
use super::estimator::Estimator;
use super::gateways::{AttemptEnd, GatewayId, Gateways, RequestKey};
use crate::blocks::AcquisitionId;
use crate::engine::{DecodeId, DecodeInput, Engine, EngineProfile};

#[derive(Clone, Copy)]
enum Stage {
    Waiting {
        acquisition: AcquisitionId,
        is_activated: bool,
        has_all_blocks: bool,
    },
    /// In the batch since the engine's step count was `at_step`.
    Running { at_step: u64 },
}

/// Each flush of tokens reads every running request, so the rarely used part is boxed.
struct DecodeRequest {
    attempt_id: AttemptId,
    gateway: GatewayId,
    sent_count: u32,
    stage: Stage,
    attempt: Box<Attempt>,
}

impl DecodeRequest {
    #[inline]
    fn send_tokens(
        &mut self,
        gateways: &mut Gateways,
        tokens: &[u32],
        finish_reason: Option<FinishReason>,
    ) {
        if !tokens.is_empty() {
            let run = TokenRun {
                attempt: self.attempt_id,
                offset: self.sent_count,
                token_count: tokens.len() as u32,
                finish_reason,
            };
            gateways.queue_tokens(self.gateway, run, tokens);
            self.sent_count += run.token_count;
        }
    }
}

pub(super) struct DecodeRequests {
    memory_tokens: u64,
    max_sequences: usize,
    token_interval_target: Duration,
    requests: SlotMap<DecodeId, DecodeRequest>,
    /// Has the waiting requests only.
    owners: SecondaryMap<AcquisitionId, DecodeId>,
    /// The prompt tokens of the waiting requests.
    reserved_tokens: u64,
    /// The flex requests. `reserved_tokens` excludes them.
    flex_ids: Vec<DecodeId>,
    /// The prompts of the others. Flex requests yield, so they hold no block for those.
    prefixes: PrefixSet<DecodeId>,
    /// The prompts of the flex requests, which share blocks with each other.
    flex_prefixes: PrefixSet<DecodeId>,
    /// No request expires before this time.
    next_expiry_at: Timestamp,
}

impl DecodeRequests {
    pub fn new(profile: &EngineProfile, token_interval_target: Duration) -> Self {
        Self {
            memory_tokens: profile.memory_tokens,
            token_interval_target,
            max_sequences: (profile.capabilities.max_sequences)
                .map_or(usize::MAX, |count| count as usize),
            requests: SlotMap::default(),
            owners: SecondaryMap::new(),
            reserved_tokens: 0,
            flex_ids: Vec::new(),
            prefixes: PrefixSet::new(profile.block_tokens, profile.capabilities.shares_prefixes),
            flex_prefixes: PrefixSet::new(
                profile.block_tokens,
                profile.capabilities.shares_prefixes,
            ),
            next_expiry_at: Timestamp::MAX,
        }
    }

    pub fn find_owner(&self, acquisition: AcquisitionId) -> Option<DecodeId> {
        self.owners.get(acquisition).copied()
    }

    pub fn get_attempt_id(&self, id: DecodeId) -> Option<AttemptId> {
        Some(self.requests.get(id)?.attempt_id)
    }

    pub fn get_attempt(&self, id: DecodeId) -> &Attempt {
        &self.requests[id].attempt
    }

    pub fn is_running(&self, id: DecodeId) -> bool {
        matches!(self.requests[id].stage, Stage::Running { .. })
    }

    /// Continues a sequence as `attempt` of `gateway`. Returns false if it is not running.
    pub fn transfer_sequence(
        &mut self,
        gateways: &mut Gateways,
        id: DecodeId,
        gateway: GatewayId,
        attempt: AttemptId,
    ) -> bool {
        let request = &mut self.requests[id];
        let Stage::Running { at_step } = request.stage else {
            return false;
        };
        // The length of the answer is reported once, at its end.
        gateways.remove_attempt_id(request.attempt_id, 0, AttemptEnd::Released);
        (request.gateway, request.attempt_id) = (gateway, attempt);
        Arc::make_mut(&mut request.attempt.reservation).attempt = attempt;
        gateways.register_attempt(
            gateway,
            RequestKey::Decode(id),
            request.attempt.create_reserved_update(),
        );
        gateways.record_update(AttemptUpdate::DecodeStarted { attempt, at_step });
        true
    }

    pub fn get_reserved_tokens(&self) -> u64 {
        self.reserved_tokens
    }

    pub fn get_shared_tokens(&self) -> u64 {
        self.prefixes.get_shared_tokens()
    }

    pub fn count_running(&self) -> usize {
        self.requests.len() - self.owners.len()
    }

    pub fn iter_waiting_attempts_mut(&mut self) -> impl Iterator<Item = (DecodeId, &mut Attempt)> {
        (self.requests.iter_mut())
            .filter(|(_, request)| matches!(request.stage, Stage::Waiting { .. }))
            .map(|(id, request)| (id, &mut *request.attempt))
    }

    /// Returns the requests that wait only for the engine.
    fn list_ready_requests(&self) -> impl Iterator<Item = &DecodeRequest> {
        let waiting = self.owners.values().map(|&id| &self.requests[id]);
        waiting.filter(|request| {
            matches!(
                request.stage,
                Stage::Waiting {
                    is_activated: true,
                    has_all_blocks: true,
                    ..
                }
            )
        })
    }

    /// Returns whether the engine has a sequence that it can run.
    pub fn has_runnable_requests(&self) -> bool {
        self.count_running() > 0 || self.list_ready_requests().next().is_some()
    }

    /// Reservations may exceed the memory by what running sequences are expected to free before
    /// the new one is late, or by what a plan preempts. An idle worker takes any prompt that fits.
    fn check_admission(
        &self,
        now: Timestamp,
        estimator: &Estimator,
        running_tokens: u64,
        preempted_tokens: u64,
        attempt: &Attempt,
    ) -> Result<(), RejectionReason> {
        let prompt_tokens = u64::from(attempt.prompt_tokens);
        if prompt_tokens >= self.memory_tokens {
            return Err(RejectionReason::OutOfMemory);
        }
        let committed_tokens = running_tokens + self.reserved_tokens;
        if !attempt.is_rejectable() || committed_tokens == 0 {
            return Ok(());
        }
        let chain = &attempt.reservation.prompt.chain;
        let shared_tokens =
            self.prefixes.get_shared_tokens() + u64::from(self.prefixes.count_shared_tokens(chain));
        let demand_tokens = (committed_tokens + prompt_tokens).saturating_sub(shared_tokens);
        let attended_tokens = demand_tokens.min(self.memory_tokens) + shared_tokens;
        let step_time = (estimator.get_decode_cost()).get_decode_time(1, attended_tokens);
        if step_time > self.token_interval_target
            && !self.is_idle_and_slow(estimator, running_tokens, attempt)
        {
            return Err(RejectionReason::WouldBeLate);
        }
        let step_count = (attempt.late_at - now).div_duration_f64(step_time);
        let freed_share = step_count / estimator.get_mean_output_tokens();
        let resident_tokens = committed_tokens.saturating_sub(self.prefixes.get_shared_tokens());
        let freed_tokens = (resident_tokens.min(self.memory_tokens) as f64 * freed_share) as u64;
        if demand_tokens
            > self
                .memory_tokens
                .saturating_add(freed_tokens)
                .saturating_add(preempted_tokens)
        {
            return Err(RejectionReason::OutOfMemory);
        }
        Ok(())
    }

    /// Returns whether the worker has only other choices of the response of `attempt`, and misses the token
    /// interval target even with one of them. A rejection would then protect no answer, and would recur for ever.
    fn is_idle_and_slow(
        &self,
        estimator: &Estimator,
        running_tokens: u64,
        attempt: &Attempt,
    ) -> bool {
        let prompt = &attempt.reservation.prompt;
        let is_sibling = |request: &DecodeRequest| {
            let other = &request.attempt.reservation.prompt;
            (&other.chain, &other.tail) == (&prompt.chain, &prompt.tail)
        };
        let cost = estimator.get_decode_cost();
        running_tokens == 0
            && cost.get_decode_time(1, attempt.prompt_tokens.into()) > self.token_interval_target
            && (self.requests.values())
                .all(|request| request.attempt.is_flex() || is_sibling(request))
    }

    pub fn reserve_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        estimator: &Estimator,
        gateway: GatewayId,
        attempt: Attempt,
    ) -> Result<DecodeId, RejectionReason> {
        let (now, blocks) = (context.now, &mut *context.blocks);
        let load = context.engine.get_load();
        let preempted_tokens = attempt
            .reservation
            .plan
            .preempted_tenant
            .map_or(0, |tenant| {
                let sequences = self.list_sequences(load.decode_steps, false).into_iter();
                let preempted = sequences.filter(|sequence| sequence.tenant == tenant);
                preempted.map(|sequence| sequence.context_tokens).sum()
            });
        let running_tokens = load
            .running_context_tokens
            .saturating_sub(self.get_flex_load(load.decode_steps).running_tokens);
        self.check_admission(now, estimator, running_tokens, preempted_tokens, &attempt)?;
        (blocks.get_paths_mut()).add_sources(now, &attempt.get_assignment().remote_sources);
        let (acquisition, shortfall) =
            blocks.open_acquisition(now, attempt.create_acquisition_options(now));
        if attempt.is_admission_checked()
            && !blocks.reserve_dram(now, acquisition, shortfall.unexpected.count_blocks())
        {
            blocks.release_acquisition(now, acquisition);
            return Err(RejectionReason::OutOfMemory);
        }
        blocks.record_dram_hits(acquisition);
        let is_flex = attempt.is_flex();
        self.reserved_tokens += u64::from(!is_flex) * u64::from(attempt.prompt_tokens);
        self.next_expiry_at = self.next_expiry_at.min(attempt.get_expiry_time());
        let id = self.requests.insert(DecodeRequest {
            attempt_id: attempt.get_id(),
            gateway,
            sent_count: 0,
            stage: Stage::Waiting {
                acquisition,
                is_activated: false,
                has_all_blocks: false,
            },
            attempt: Box::new(attempt),
        });
        self.owners.insert(acquisition, id);
        self.flex_ids.extend(is_flex.then_some(id));
        let prefixes = match is_flex {
            true => &mut self.flex_prefixes,
            false => &mut self.prefixes,
        };
        prefixes.insert(id, &self.requests[id].attempt.reservation.prompt.chain);
        Ok(id)
    }

    /// With `is_activation`, every prefill segment has finished.
    pub fn start_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        id: DecodeId,
        is_activation: bool,
    ) {
        let request = &mut self.requests[id];
        if let Stage::Waiting {
            acquisition,
            is_activated,
            ..
        } = &mut request.stage
        {
            *is_activated |= is_activation;
            request.attempt.phase = Phase::Started;
            self.next_expiry_at = self.next_expiry_at.min(request.attempt.get_expiry_time());
            context
                .blocks
                .start_acquisition(*acquisition, is_activation);
        }
    }

    /// Passes the state of the request's blocks to the engine.
    pub fn update_request<E: Engine>(&mut self, context: &mut Context<E>, id: DecodeId) {
        let request = &mut self.requests[id];
        let Stage::Waiting {
            acquisition,
            is_activated,
            ref mut has_all_blocks,
        } = request.stage
        else {
            return;
        };
        if request.attempt.is_unused_decode() {
            return;
        }
        let blocks = &*context.blocks;
        let status = blocks.get_status(acquisition);
        let input = DecodeInput {
            reservation: &request.attempt.reservation,
            priority: status.priority,
            missing: status.missing,
            is_activated,
        };
        let read_blocks = |range| blocks.read_blocks(acquisition, range);
        (context.engine).submit_decode(context.now, id, input, read_blocks);
        if status.missing.is_empty() && !std::mem::replace(has_all_blocks, true) {
            let home_ranges = &request.attempt.get_assignment().home_ranges;
            (context.blocks).apply_retention(context.now, acquisition, home_ranges);
        }
    }

    pub fn handle_decode_start<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: DecodeId,
        at_step: u64,
    ) {
        if self.requests.contains_key(id) {
            self.release_blocks(context, id);
            let request = &mut self.requests[id];
            (request.stage, request.attempt.phase) =
                (Stage::Running { at_step }, Phase::PastFirstToken);
            let attempt = request.attempt_id;
            gateways.record_update(AttemptUpdate::DecodeStarted { attempt, at_step });
        }
    }

    fn release_blocks<E: Engine>(&mut self, context: &mut Context<E>, id: DecodeId) {
        let request = &self.requests[id];
        if let Stage::Waiting { acquisition, .. } = request.stage {
            self.owners.remove(acquisition);
            self.reserved_tokens -=
                u64::from(!request.attempt.is_flex()) * u64::from(request.attempt.prompt_tokens);
            context.blocks.release_acquisition(context.now, acquisition);
        }
    }

    pub fn send_tokens(&mut self, gateways: &mut Gateways, id: DecodeId, tokens: &[u32]) {
        if let Some(request) = self.requests.get_mut(id) {
            request.send_tokens(gateways, tokens, None);
        }
    }

    /// Ends a request that the engine no longer has, after its last `tokens`. Returns the length of its
    /// answer.
    pub fn end_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: DecodeId,
        tokens: &[u32],
        end: AttemptEnd,
    ) -> Option<u32> {
        let request = self.requests.get_mut(id)?;
        let (attempt, output_tokens) =
            (request.attempt_id, request.sent_count + tokens.len() as u32);
        match end {
            AttemptEnd::Finished(reason) => request.send_tokens(gateways, tokens, Some(reason)),
            AttemptEnd::Aborted(_) => request.send_tokens(gateways, tokens, None),
            AttemptEnd::Released => {}
        }
        self.release_blocks(context, id);
        self.requests.remove(id);
        self.flex_ids.retain(|&other| other != id);
        self.prefixes.remove(id);
        self.flex_prefixes.remove(id);
        gateways.unregister_attempt(context.now, attempt, output_tokens, end);
        Some(output_tokens)
    }

    pub fn cancel_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: DecodeId,
        end: AttemptEnd,
    ) {
        let tokens = context.engine.cancel_decode(id);
        self.end_request(context, gateways, id, &tokens, end);
    }

    /// Returns the running sequences, at the engine's `step_count`. With `needs_first_token`,
    /// only those that have sent a token.
    pub fn list_sequences(&self, step_count: u64, needs_first_token: bool) -> Vec<SequenceSize> {
        let describe = |(id, request): (DecodeId, &DecodeRequest)| match request.stage {
            Stage::Running { at_step } if request.sent_count > 0 || !needs_first_token => {
                Some(SequenceSize {
                    id,
                    tenant: request.attempt.reservation.tenant,
                    context_tokens: u64::from(request.attempt.prompt_tokens)
                        + step_count.saturating_sub(at_step),
                })
            }
            _ => None,
        };
        self.requests.iter().filter_map(describe).collect()
    }

    /// Returns the sequence to move when the batch has outgrown the memory, or else the largest
    /// of a tenant that the plan of a waiting request preempts.
    pub fn select_victim(&self, step_count: u64, is_batch_too_large: bool) -> Option<DecodeId> {
        if is_batch_too_large {
            return select_overflow_victim(&self.list_sequences(step_count, false));
        }
        self.list_ready_requests().find_map(|request| {
            let tenant = request.attempt.reservation.plan.preempted_tenant?;
            let sequences = self.list_sequences(step_count, false).into_iter();
            let preempted = sequences.filter(|sequence| sequence.tenant == tenant);
            preempted
                .max_by_key(|sequence| sequence.context_tokens)
                .map(|sequence| sequence.id)
        })
    }

    pub fn expire_requests<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
    ) {
        if context.now < self.next_expiry_at {
            return;
        }
        let mut expired = Vec::new();
        self.next_expiry_at = Timestamp::MAX;
        for (id, request) in &self.requests {
            match request.attempt.check_expiry(context.now) {
                Some(reason) => expired.push((id, reason)),
                None => {
                    self.next_expiry_at = self.next_expiry_at.min(request.attempt.get_expiry_time())
                }
            }
        }
        for (id, reason) in expired {
            self.cancel_request(context, gateways, id, AttemptEnd::Aborted(reason));
        }
    }

    pub fn extend_limits(&mut self, pause: Duration) {
        for request in self.requests.values_mut() {
            request.attempt.extend_limits(pause);
        }
    }

    /// Appends the updates that describe the live attempts.
    pub fn replay_attempts(&self, updates: &mut Vec<AttemptUpdate>) {
        for request in self.requests.values() {
            updates.push(request.attempt.create_reserved_update());
            if let Stage::Running { at_step } = request.stage {
                let attempt = request.attempt_id;
                updates.push(AttemptUpdate::DecodeStarted { attempt, at_step });
            }
        }
    }
}
