//! The attempts on a worker: admission, time limits, and all that gateways send and receive.
//!
//! A request gets its blocks from the block manager and its compute from the engine, and reacts to
//! the events of both. It sees no true speed and no answer's length, only what the engine reports.

mod attempt;
mod context;
mod decode;
mod decode_memory;
mod estimator;
mod fence;
mod gateways;
mod lease_memory;
mod lease_table;
mod leases;
mod prefill;
mod prefill_order;
mod prefill_request;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AbortReason, AttemptUpdate, FinishReason, Message, NodeId, RejectionReason, Reservation,
    Retention, Role, Timestamp, WorkerLoad,
};

use attempt::{Attempt, AttemptSettings};
pub(crate) use context::Context;
use decode::DecodeRequests;
use decode_memory::MigrationPacer;
use estimator::Estimator;
use fence::EpochFence;
use gateways::{AttemptEnd, Gateways, RequestKey};
pub(crate) use gateways::{GatewayId, RequestOutput};
use lease_table::LeaseTable;
use prefill::PrefillRequests;

use crate::blocks::{BlockEvent, RecomputeTime};
use crate::engine::{Engine, EngineEvent, EngineProfile};

pub(crate) struct Requests {
    settings: AttemptSettings,
    /// The most blocks of one assignment that fit in DRAM.
    max_block_count: u64,
    heartbeat_interval: Duration,
    /// The least time between two flushes of tokens at the end of a step, or `None` if ticks flush.
    step_flush_interval: Option<Duration>,
    next_step_flush_at: Timestamp,
    is_flush_due: bool,
    next_lease_scan_at: Timestamp,
    gateways: Gateways,
    estimator: Estimator,
    migration_pacer: MigrationPacer,
    prefill: PrefillRequests,
    decode: DecodeRequests,
}

impl Requests {
    pub fn new(config: &Config, worker: NodeId, role: Role, engine: &EngineProfile) -> Self {
        let first_token_target = config.requests.first_token_target;
        let dram_bytes = config.hardware.scale_to(&config.model).dram_bytes;
        Self {
            settings: AttemptSettings {
                worker,
                deployment: config.get_deployment().get_id(),
                role,
                block_tokens: engine.block_tokens,
                first_token_target,
            },
            max_block_count: dram_bytes / engine.block_bytes,
            heartbeat_interval: config.worker.heartbeat_interval,
            step_flush_interval: (config.worker.get_ticks_per_flush() == 0)
                .then_some(config.worker.stream_interval),
            next_step_flush_at: Timestamp::ZERO,
            is_flush_due: false,
            next_lease_scan_at: Timestamp::ZERO,
            gateways: Gateways::new(LeaseTable::new(dram_bytes)),
            migration_pacer: MigrationPacer::new(config),
            estimator: Estimator::new(engine.cost),
            prefill: PrefillRequests::new(engine.block_tokens, first_token_target, engine.cost),
            decode: DecodeRequests::new(engine, config.requests.token_interval_target),
        }
    }

    pub fn add_gateway<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        node: NodeId,
        incarnation: u64,
    ) {
        self.gateways.insert_gateway(context.now, node, incarnation);
        self.stop_abandoned_answers(context, (node, incarnation));
    }

    pub fn count_gateways(&self) -> usize {
        self.gateways.get_count()
    }

    pub fn find_gateway(&self, node: NodeId) -> Option<GatewayId> {
        self.gateways.find_gateway(node)
    }

    pub fn remove_gateway<E: Engine>(&mut self, context: &mut Context<E>, gateway: GatewayId) {
        self.end_unleased_attempts(context, gateway, AttemptEnd::Released);
        self.gateways.remove_gateway(context.now, gateway);
    }

    /// Without `is_accepting`, every reservation is rejected.
    pub fn handle_message<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        message: Message,
        is_accepting: bool,
    ) {
        let now = context.now;
        self.gateways.record_receipt(now, gateway);
        match message {
            Message::Reserve(reservation) => {
                let attempt = reservation.attempt;
                let result = match is_accepting {
                    true => self.reserve_or_preempt(context, gateway, reservation.into()),
                    false => Err(RejectionReason::Draining),
                };
                if let Err(reason) = result {
                    tracing::debug!(request_id = %attempt.request, ?reason, "rejected a reservation");
                }
                (self.gateways).send_message(now, gateway, Message::ReserveReply(attempt, result));
            }
            Message::Start(attempt, deployment) | Message::Activate(attempt, deployment) => {
                let is_activation = matches!(message, Message::Activate(..));
                match self.gateways.find_attempt(attempt) {
                    Some(key) if deployment != self.settings.deployment => {
                        tracing::error!(request_id = %attempt.request, %deployment, "a gateway started an attempt for another deployment");
                        let end = AttemptEnd::Aborted(AbortReason::WrongDeployment);
                        self.cancel_request(context, key, end);
                    }
                    Some(RequestKey::Prefill(id)) => self.prefill.start_request(context, id),
                    Some(RequestKey::Decode(id)) => {
                        self.decode.start_request(context, id, is_activation);
                        self.preempt_excess_sequences(context);
                    }
                    None => {
                        let message = Message::Aborted(attempt, AbortReason::Expired);
                        self.gateways.send_message(now, gateway, message);
                    }
                }
            }
            Message::Lease(message) => self.handle_lease_message(context, gateway, *message),
            Message::AnswerDeltas(mut deltas) => self.gateways.leases.record_deltas(&mut deltas),
            Message::LeaseMoved(attempt, stream) => {
                self.gateways.leases.remove_stopped_answer(attempt, stream)
            }
            Message::StopMatched(attempt) => {
                if let Some(key @ RequestKey::Decode(_)) = self.gateways.find_attempt(attempt) {
                    self.cancel_request(context, key, AttemptEnd::Finished(FinishReason::Stop));
                }
            }
            Message::Release(attempt) => {
                if let Some(key) = self.gateways.find_attempt(attempt) {
                    self.cancel_request(context, key, AttemptEnd::Released);
                }
            }
            _ => {}
        }
    }

    /// Flex attempts give up the DRAM that they pin if another attempt needs it.
    fn reserve_or_preempt<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        mut reservation: Arc<Reservation>,
    ) -> Result<(), RejectionReason> {
        if reservation.plan.service_tier.is_flex() {
            Arc::make_mut(&mut Arc::make_mut(&mut reservation).prompt)
                .cache_hints
                .is_flex = true;
        }
        let view = context.blocks.get_store().get_log_view();
        let fence = EpochFence::admit_prompt(&mut Arc::make_mut(&mut reservation).prompt, view)?;
        let result = self.reserve_attempt(context, gateway, reservation.clone(), fence.clone());
        let lacks_dram = || {
            let free_bytes = context.blocks.get_store().count_unpinned_bytes();
            reservation.prompt.chain.len() as u64 * context.engine.get_profile().block_bytes
                > free_bytes
        };
        if result == Err(RejectionReason::OutOfMemory)
            && !reservation.plan.service_tier.is_flex()
            && lacks_dram()
            && self.preempt_flex_attempts(context, false)
        {
            return self.reserve_attempt(context, gateway, reservation, fence);
        }
        result
    }

    /// Returns the flex attempts to their gateways, and whether there was one. Without `includes_running`,
    /// the sequences in the batch stay.
    pub fn preempt_flex_attempts<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        includes_running: bool,
    ) -> bool {
        let prefills = (self.prefill.iter_attempts_mut())
            .filter_map(|(id, attempt)| attempt.is_flex().then_some(RequestKey::Prefill(id)));
        let sequences = self.decode.list_flex_requests(includes_running);
        let keys = Vec::from_iter(prefills.chain(sequences.into_iter().map(RequestKey::Decode)));
        for &key in &keys {
            self.cancel_request(context, key, AttemptEnd::Aborted(AbortReason::Preempted));
        }
        !keys.is_empty()
    }

    fn preempt_excess_sequences<E: Engine>(&mut self, context: &mut Context<E>) {
        let load = context.engine.get_load();
        for id in (self.decode).select_preempted_sequences(context.now, &self.estimator, &load) {
            self.cancel_request(
                context,
                RequestKey::Decode(id),
                AttemptEnd::Aborted(AbortReason::Preempted),
            );
        }
    }

    fn reserve_attempt<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        reservation: Arc<Reservation>,
        fence: EpochFence,
    ) -> Result<(), RejectionReason> {
        if self.settings.role != Role::Prefill
            && let Some(input) = &reservation.prompt.engine_input
            && !context.engine.supports_sampling(&input.sampling)
        {
            return Err(RejectionReason::UnsupportedSampling);
        }
        let min_step_time = self.estimator.get_decode_cost().get_decode_time(1, 0);
        let attempt = Attempt::parse(
            context.now,
            &self.settings,
            min_step_time,
            reservation,
            fence,
        )
        .filter(|attempt| self.gateways.find_attempt(attempt.get_id()).is_none())
        .ok_or(RejectionReason::InvalidPlan)?;
        if u64::from(attempt.get_assignment().block_count) > self.max_block_count {
            return Err(RejectionReason::OutOfMemory);
        }
        let update = attempt.create_reserved_update();
        let key = match self.settings.role {
            Role::Prefill => {
                RequestKey::Prefill(self.prefill.reserve_request(context, gateway, attempt)?)
            }
            _ => RequestKey::Decode((self.decode).reserve_request(
                context,
                &self.estimator,
                gateway,
                attempt,
            )?),
        };
        self.gateways.register_attempt(gateway, key, update);
        Ok(())
    }

    fn cancel_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        key: RequestKey,
        end: AttemptEnd,
    ) {
        match key {
            RequestKey::Prefill(id) => {
                self.prefill
                    .end_request(context, &mut self.gateways, id, end)
            }
            RequestKey::Decode(id) => {
                self.decode
                    .cancel_request(context, &mut self.gateways, id, end)
            }
        }
    }

    /// The worker must have no request.
    pub fn set_role(&mut self, role: Role) {
        self.settings.role = role;
    }

    /// Hands a few running sequences back to their gateways, which resume them elsewhere. Attempts
    /// in an unbounded backlog go too if their first token is still seconds away, or that queue would
    /// delay the switch that relieves it. Any other attempt stays until its first token, because an abort
    /// loses its position in the prefill queue, and the scheduler may then defer it behind new requests.
    pub fn migrate_sequences<E: Engine>(&mut self, context: &mut Context<E>) {
        let wait_limit_at = context.now + 2 * self.settings.first_token_target;
        let queued = Vec::from_iter(
            (self.decode.iter_waiting_attempts_mut())
                .filter(|(_, attempt)| attempt.has_unbounded_wait())
                .filter_map(|(id, attempt)| (attempt.late_at > wait_limit_at).then_some(id)),
        );
        let sequences = self
            .decode
            .list_sequences(context.engine.get_load().decode_steps, true);
        let running = self.migration_pacer.select_sequences(
            context.now,
            context.blocks.get_rates().egress,
            sequences,
        );
        for id in queued.into_iter().chain(running) {
            let end = AttemptEnd::Aborted(AbortReason::Draining);
            self.cancel_request(context, RequestKey::Decode(id), end);
        }
    }

    /// Returns every attempt to its gateway, and ends the work that has outlived its attempt.
    pub fn return_requests<E: Engine>(&mut self, context: &mut Context<E>, reason: AbortReason) {
        let end = AttemptEnd::Aborted(reason);
        for key in self.gateways.list_attempts(|_| true) {
            self.cancel_request(context, key, end);
        }
        for id in self.prefill.list_requests() {
            self.cancel_request(context, RequestKey::Prefill(id), end);
        }
    }

    #[inline]
    pub fn handle_block_event<E: Engine>(&mut self, context: &mut Context<E>, event: BlockEvent) {
        let (BlockEvent::Changed(acquisition) | BlockEvent::Failed(acquisition, _)) = event;
        let prefill_key = self
            .prefill
            .find_owner(acquisition)
            .map(RequestKey::Prefill);
        let key =
            prefill_key.or_else(|| self.decode.find_owner(acquisition).map(RequestKey::Decode));
        match (
            key.expect("a request releases its acquisition when it ends"),
            event,
        ) {
            (key, BlockEvent::Failed(_, reason)) => {
                self.cancel_request(context, key, AttemptEnd::Aborted(reason))
            }
            (RequestKey::Prefill(id), _) => {
                self.prefill.update_request(context, &mut self.gateways, id)
            }
            (RequestKey::Decode(id), _) => self.decode.update_request(context, id),
        }
    }

    /// Ignores the events that concern the engine as a whole.
    #[inline]
    pub fn handle_engine_event<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        event: EngineEvent<E::Payload>,
    ) {
        let (now, gateways) = (context.now, &mut self.gateways);
        let failure = AttemptEnd::Aborted(AbortReason::EngineFailed);
        match event {
            EngineEvent::ChunkStarted {
                id,
                blocks,
                started_at,
            } => (self.prefill).handle_chunk_start(gateways, id, blocks, started_at),
            EngineEvent::ChunkFinished {
                id,
                blocks,
                tail_tokens,
            } => (self.prefill).handle_chunk_end(context, gateways, id, blocks, tail_tokens),
            EngineEvent::PromptBlocks {
                id,
                first_index,
                blocks,
            } => self.prefill.store_blocks(context, id, first_index, &blocks),
            EngineEvent::PrefillFailed { id, rejection } => {
                gateways.send_rejection(now, self.prefill.get_attempt_id(id), rejection);
                self.prefill.end_request(context, gateways, id, failure)
            }
            EngineEvent::FirstStepMeasured { id, duration } => {
                if let Some(attempt) = self.decode.get_attempt_id(id) {
                    gateways.record_update(AttemptUpdate::FirstStepMeasured { attempt, duration });
                }
            }
            EngineEvent::DecodeStarted { id, at_step } => {
                (self.decode).handle_decode_start(context, gateways, id, at_step)
            }
            EngineEvent::Tokens {
                id,
                tokens,
                finish_reason: None,
            } => self.decode.send_tokens(gateways, id, &tokens),
            EngineEvent::Tokens {
                id,
                tokens,
                finish_reason: Some(reason),
            } => {
                let end = AttemptEnd::Finished(reason);
                if let Some(length) = self.decode.end_request(context, gateways, id, &tokens, end) {
                    self.estimator.record_finished_answer(length);
                }
            }
            EngineEvent::MemoryShort { is_batch_too_large } => {
                let step_count = context.engine.get_load().decode_steps;
                if let Some(id) = self.decode.select_flex_victim(is_batch_too_large) {
                    let end = AttemptEnd::Aborted(AbortReason::Preempted);
                    self.decode.cancel_request(context, gateways, id, end);
                } else if let Some(id) = self.decode.select_victim(step_count, is_batch_too_large) {
                    let end = AttemptEnd::Aborted(AbortReason::OutOfMemory);
                    self.decode.cancel_request(context, gateways, id, end);
                }
            }
            EngineEvent::StepFinished => {
                if let Some(interval) = self
                    .step_flush_interval
                    .filter(|_| now >= self.next_step_flush_at)
                {
                    (self.next_step_flush_at, self.is_flush_due) = (now + interval, true);
                }
            }
            EngineEvent::AnswerBlocks {
                owner,
                is_flex,
                log_position,
                chain,
                first_index,
                blocks,
            } => {
                let view = context.blocks.get_store().get_log_view();
                if !log_position.is_some_and(|position| view.is_obsolete(owner, &position)) {
                    let retention = if is_flex {
                        Retention::Flex
                    } else {
                        Retention::Home
                    };
                    (context.blocks).store_answer_blocks(
                        now,
                        owner,
                        &chain,
                        first_index,
                        &blocks,
                        retention,
                    );
                }
            }
            EngineEvent::AnswerDeltas(mut deltas) => {
                gateways.leases.record_deltas(&mut deltas);
                gateways.send_attempt_message(now, deltas.attempt, Message::AnswerDeltas(deltas))
            }
            EngineEvent::DecodeFailed {
                id,
                tokens,
                rejection,
            } => {
                gateways.send_rejection(now, self.decode.get_attempt_id(id), rejection);
                (self.decode).end_request(context, gateways, id, &tokens, failure);
            }
            EngineEvent::SpeedProbed { role, slowdown } => {
                self.estimator.record_probe(role, slowdown)
            }
            EngineEvent::CrashCause(attempt) => {
                if let Some(key) = gateways.find_attempt(attempt) {
                    let end = AttemptEnd::Aborted(AbortReason::CrashedEngine);
                    self.cancel_request(context, key, end);
                }
            }
            EngineEvent::RoleSwitched | EngineEvent::Unavailable(_) | EngineEvent::Available => {}
        }
    }

    /// Makes the next [`Self::send_tokens`] send those of every sequence.
    pub fn request_flush(&mut self) {
        self.is_flush_due = true;
    }

    /// Sends one message to each gateway that has new tokens. The engine must have no event.
    #[inline]
    pub fn send_tokens(&mut self, now: Timestamp, engine: &mut impl Engine) {
        if std::mem::take(&mut self.is_flush_due) {
            engine
                .take_tokens(|id, tokens| self.decode.send_tokens(&mut self.gateways, id, tokens));
        }
        self.gateways.send_token_batches(now);
    }

    /// Learns, ends expired attempts and sends the heartbeats that cannot wait for `next_tick_at`.
    /// `pause` is the time for which this process has not run.
    pub fn run_tick<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        pause: Duration,
        next_tick_at: Timestamp,
    ) {
        self.estimator.record_load(context.engine.get_load());
        self.prefill.cost = self.estimator.get_prefill_cost();
        self.prefill.run_tick(context, &mut self.gateways);
        self.decode.expire_requests(context, &mut self.gateways);
        self.preempt_excess_sequences(context);
        let sent_since = next_tick_at - self.heartbeat_interval;
        let list_progress = |gateway| self.prefill.list_progress(gateway);
        for gateway in (self.gateways).check_liveness(context.now, pause, sent_since, list_progress)
        {
            self.end_unleased_attempts(context, gateway, AttemptEnd::Aborted(AbortReason::Expired));
        }
        self.scan_leases(context);
    }

    /// Excludes a `pause` of this process from every time limit but the deadlines.
    pub fn extend_limits(&mut self, pause: Duration) {
        self.prefill.extend_limits(pause);
        self.decode.extend_limits(pause);
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<RequestOutput> {
        self.gateways.poll_output()
    }

    pub fn has_attempts(&self) -> bool {
        self.gateways.has_attempts()
    }

    /// Also counts work that has outlived its attempt.
    pub fn is_empty(&self) -> bool {
        !self.has_attempts() && self.prefill.is_empty()
    }

    pub fn count_running_sequences(&self) -> usize {
        self.decode.count_running()
    }

    pub fn estimate_recompute_time(&self, now: Timestamp) -> RecomputeTime {
        self.prefill.estimate_recompute_time(now)
    }

    /// Returns how long the engine is expected to show no progress, or `None` if it has no work.
    pub fn estimate_engine_silence(&self) -> Option<Duration> {
        let decode_silence = (self.decode.has_runnable_requests())
            .then(|| self.estimator.get_decode_cost().get_decode_time(1, 0));
        decode_silence.or_else(|| self.prefill.estimate_engine_silence())
    }

    pub fn fill_load(&self, now: Timestamp, step_count: u64, load: &mut WorkerLoad) {
        self.estimator.fill_load(self.settings.role, load);
        load.prefill_queue = self.prefill.list_queued(now);
        load.flex = self.decode.get_flex_load(step_count);
        self.prefill.add_flex_load(now, &mut load.flex);
        load.spare_decode_tokens =
            (self.decode).predict_spare_tokens(now, &self.estimator, step_count);
        load.reserved_context_tokens = self.decode.get_reserved_tokens();
        load.shared_context_tokens = self.decode.get_shared_tokens();
    }

    /// Returns the changes to the attempts since the last call.
    pub fn take_updates(&mut self) -> Vec<AttemptUpdate> {
        self.gateways.take_updates()
    }

    /// Returns the updates that describe the live attempts.
    pub fn replay_attempts(&self) -> Vec<AttemptUpdate> {
        let mut updates = Vec::new();
        self.prefill.replay_attempts(&mut updates);
        self.decode.replay_attempts(&mut updates);
        updates
    }
}
