//! The gateway's state machine: admission, token relay, migration and the one terminal outcome.
//!
//! Invariants: a request has at most one live attempt, and messages about any other are dropped.
//! No `Start` precedes admission. Only `finish_request` closes a request, after which no lookup
//! finds it.
//!
//! A request's transitions are in `admission`, `placement`, `execution`, `recovery` and `leases`. The other
//! modules are parts with private state.

mod admission;
mod answer_lengths;
mod attempt;
mod cached_tokens;
mod client_retries;
mod credit;
mod deletions;
mod deployments;
mod epochs;
mod execution;
mod flex;
mod flex_queue;
mod interface;
mod lease_probes;
mod lease_search;
mod leases;
mod output_exposure;
mod placement;
mod playout;
mod rate_limits;
mod readiness;
mod recovery;
mod request;
mod resumption_queue;
mod retry;
mod round_trip;
mod schedulers;
mod silence;
mod summary;
mod table;
#[cfg(test)]
mod tests;
mod workers;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, RequestsConfig, TenantConfig};
use kvfleet_protocol::{
    BlockKey, BlockOwner, CacheScope, DeletionRequest, DeploymentId, DeploymentState, FinishReason,
    GatewayState, Message, Namespace, NetworkCommand, NetworkEvent, NodeId, OutputLimits, Prompt,
    RequestId, TenantId, Timestamp, TrafficRules,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub(crate) use admission::REFUSAL_TIME_LIMIT;
use client_retries::ClientRetries;
pub(crate) use client_retries::draw_base_retry_delay;
use credit::CreditAccount;
use deletions::Deletions;
pub use deletions::{DeletedScopes, DeletionOutcome};
use flex_queue::FlexQueue;
pub use interface::*;
use lease_probes::LeaseProbes;
pub use lease_probes::{LeasePresence, ProbeResult};
use lease_search::LeaseSearch;
pub use leases::{Claim, LeaseTask, Replacement};
use playout::Playout;
use rate_limits::RateLimiter;
pub use rate_limits::RateStatus;
use readiness::Readiness;
use request::{Phase, PromptState};
use retry::RetryBudget;
pub(crate) use round_trip::MAX_REFUSAL_CUTOFF;
use round_trip::RoundTripEstimate;
use schedulers::SchedulerSet;
use summary::OutcomeSummary;
use table::{QueuedEvent, RequestTable};
use workers::WorkerLinks;

type CommandQueue = VecDeque<NetworkCommand>;

fn list_weights(tenants: &BTreeMap<String, TenantConfig>) -> BTreeMap<TenantId, NonZeroU16> {
    (tenants.iter())
        .filter_map(|(name, config)| Some((TenantId::from_name(name), config.weight?)))
        .collect()
}

/// Owns every open request. `C` is the driver's per-request context.
pub struct RequestManager<C> {
    config: RequestsConfig,
    own_deployment: DeploymentId,
    deployments: Arc<[DeploymentState]>,
    /// Those of `deployments`.
    deployment_ids: Vec<DeploymentId>,
    traffic_rules: TrafficRules,
    unreachable_count: u64,
    stream_interval: Duration,
    /// The least time for which the deletion log keeps a record.
    log_retention: Duration,
    random: Xoshiro256PlusPlus,
    requests: RequestTable<C>,
    schedulers: SchedulerSet,
    workers: WorkerLinks,
    readiness: Readiness,
    round_trip: RoundTripEstimate,
    credits: BTreeMap<DeploymentId, CreditAccount>,
    rate_limiter: RateLimiter,
    deletions: Deletions,
    retry_budget: RetryBudget,
    client_retries: ClientRetries,
    flex_queues: BTreeMap<DeploymentId, FlexQueue>,
    max_waiting_flex_requests: usize,
    tenant_weights: BTreeMap<TenantId, NonZeroU16>,
    /// When a scheduler last said that a worker is switching to an empty pool.
    last_refill_notice_at: Timestamp,
    lease_probes: LeaseProbes,
    lease_search: LeaseSearch,
    lease_tasks: VecDeque<LeaseTask>,
    playout: Playout,
    summary: OutcomeSummary,
    counters: RequestCounters,
    commands: CommandQueue,
}

impl<C> RequestManager<C> {
    /// `seed` must differ from that of every other process.
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            config: config.requests.clone(),
            own_deployment: config.get_deployment().get_id(),
            deployments: Arc::default(),
            deployment_ids: Vec::new(),
            traffic_rules: TrafficRules::default(),
            unreachable_count: 0,
            stream_interval: config.worker.stream_interval,
            log_retention: config.pool.max_idle_age,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            requests: RequestTable::new(),
            schedulers: SchedulerSet::default(),
            workers: WorkerLinks::default(),
            readiness: Readiness::default(),
            round_trip: RoundTripEstimate::default(),
            credits: BTreeMap::new(),
            rate_limiter: RateLimiter::new(seed, &config.tenants),
            deletions: Deletions::default(),
            retry_budget: RetryBudget::default(),
            client_retries: ClientRetries::new(!seed),
            tenant_weights: list_weights(&config.tenants),
            flex_queues: BTreeMap::new(),
            max_waiting_flex_requests: config
                .gateway
                .max_connections
                .div_ceil(flex::CONNECTION_DIVISOR),
            last_refill_notice_at: Timestamp::ZERO,
            lease_probes: LeaseProbes::default(),
            lease_search: LeaseSearch::default(),
            lease_tasks: VecDeque::new(),
            playout: Playout::default(),
            summary: OutcomeSummary::default(),
            counters: RequestCounters::default(),
            commands: CommandQueue::new(),
        }
    }

    /// Opens a request. `submission.id` must differ from that of every open request.
    pub fn submit(&mut self, now: Timestamp, submission: Submission, context: C) {
        let prompt_state = PromptState::Exact {
            estimate_chain: None,
        };
        self.open_request(now, submission, prompt_state, context);
    }

    /// Like [`Self::submit`], but no work starts before [`Self::release_hold`].
    pub fn submit_held(&mut self, now: Timestamp, submission: Submission, context: C) {
        let id = submission.id;
        self.submit(now, submission, context);
        if let Some(slot) = self.requests.find_slot(id) {
            self.requests[slot].is_held = true;
        }
    }

    /// `limits` and `timeout` are those of the admitted version. Workers that reserved for others are asked again.
    pub fn release_hold(
        &mut self,
        now: Timestamp,
        id: RequestId,
        limits: OutputLimits,
        timeout: Duration,
    ) {
        let Some(slot) = self.requests.find_slot(id) else {
            return;
        };
        let request = &mut self.requests[slot];
        if !std::mem::take(&mut request.is_held) {
            return;
        }
        let submission = &mut request.submission;
        let has_changed = (submission.limits, submission.timeout) != (limits, timeout);
        (submission.limits, submission.timeout) = (limits, timeout);
        if has_changed && request.is_admitted() {
            self.replace_estimate(now, slot);
        } else if request.phase == Phase::AwaitingPrompt {
            self.start_attempt(now, slot);
        }
    }

    /// Opens a request whose prompt is still being tokenized. It is admitted or refused as an
    /// uncached prompt of `token_count` tokens, except that estimates share the blocks for which
    /// `submission.prompt.chain` has equal keys. No work starts before [`Self::provide_prompt`].
    pub fn submit_estimate(
        &mut self,
        now: Timestamp,
        submission: Submission,
        token_count: u32,
        context: C,
    ) {
        self.submit_follow_up(now, submission, token_count, None, context);
    }

    /// Like [`Self::submit_estimate`], but `cached_prefix` counts as cached if its first block is.
    pub fn submit_follow_up(
        &mut self,
        now: Timestamp,
        mut submission: Submission,
        token_count: u32,
        cached_prefix: Option<CachedPrefix>,
        context: C,
    ) {
        let others = submission
            .other_versions
            .iter()
            .map(|other| other.deployment);
        let deployments = Vec::from_iter(std::iter::once(submission.deployment).chain(others));
        for ((prompt, block_tokens), deployment) in submission.iter_prompts_mut().zip(deployments) {
            let block_count = token_count / block_tokens;
            // An estimate computes nothing. Its keys are inverted, so that no prompt waits for its blocks.
            let keys = (prompt.chain.iter())
                .map(|key| !u128::from_le_bytes(key.0))
                .chain(std::iter::repeat_with(|| self.random.random()))
                .take(block_count as usize)
                .map(BlockKey::from_bits)
                .enumerate()
                .map(|(index, key)| {
                    cached_prefix
                        .filter(|prefix| index == 0 && prefix.deployment_tag == deployment.to_tag())
                        .map_or(key, |prefix| prefix.first_key)
                });
            *prompt = Arc::new(Prompt {
                namespace: Namespace::default(),
                cache_policy: prompt.cache_policy,
                cache_hints: Default::default(),
                request_nonce: prompt.request_nonce,
                owner: Default::default(),
                log_position: None,
                chain: keys.collect(),
                block_seeds: vec![0; block_count as usize],
                last_prefix_hash: [0; 32],
                tail: vec![0; (token_count % block_tokens) as usize],
                engine_input: None,
            });
        }
        self.open_request(
            now,
            submission,
            PromptState::Estimated { cached_prefix },
            context,
        );
    }

    /// Replaces the estimate of an open request by its prompt and the limits and timeout that fit it.
    /// A request with several versions must have been admitted, and `prompt` is for the admitted one.
    pub fn provide_prompt(
        &mut self,
        now: Timestamp,
        id: RequestId,
        mut prompt: Arc<Prompt>,
        limits: OutputLimits,
        timeout: Duration,
    ) {
        let Some(slot) = self.requests.find_slot(id) else {
            return;
        };
        let request = &mut self.requests[slot];
        if request.is_estimate() {
            let (estimate, exact) = (&request.submission.prompt, Arc::make_mut(&mut prompt));
            epochs::bind_cache_policy(exact, &mut self.random, request.submission.block_tokens);
            exact.set_owner(estimate.owner);
            exact.log_position.clone_from(&estimate.log_position);
            request.prompt_state = PromptState::Exact {
                estimate_chain: Some(estimate.chain.clone()),
            };
            request.submission.prompt = prompt;
            request.submission.assign_choice_seed();
            request.submission.limits = limits;
            request.submission.timeout = timeout;
            if request.is_admitted() {
                self.replace_estimate(now, slot);
            }
        }
    }

    /// Returns the context with which an open request was submitted.
    pub fn find_context_mut(&mut self, id: RequestId) -> Option<&mut C> {
        let slot = self.requests.find_slot(id)?;
        Some(&mut self.requests[slot].context)
    }

    /// Stops a request whose client has gone. No further event is returned for it.
    pub fn cancel(&mut self, now: Timestamp, id: RequestId) {
        if let Some(slot) = self.requests.find_slot(id) {
            self.finish_request(now, slot, QueuedEvent::Cancelled);
            self.resume_queued_requests(now);
        }
    }

    /// Cancels the work on an answer that has met the client's stop condition. Unless it has ended
    /// already, the request yields `Completed` without tokens.
    pub fn complete_early(&mut self, now: Timestamp, id: RequestId) {
        if let Some(slot) = self.requests.find_slot(id) {
            let request = &self.requests[slot];
            let end = request.output.len();
            if let Some(decode) = request.attempt.participants.first() {
                self.send_to_worker(now, decode.worker, Message::StopMatched(request.attempt.id));
            }
            self.finish_request(now, slot, QueuedEvent::Completed(end, FinishReason::Stop));
            self.resume_queued_requests(now);
        }
    }

    /// Applies reloaded limits and weights. What the tenants have used still counts.
    pub fn set_tenants(&mut self, tenants: &BTreeMap<String, TenantConfig>) {
        self.rate_limiter.set_limits(tenants);
        self.tenant_weights = list_weights(tenants);
    }

    /// Sets the length of the configured list of schedulers.
    pub fn set_scheduler_count(&mut self, scheduler_count: usize) {
        self.deletions.set_scheduler_count(scheduler_count);
    }

    /// Sends `request` to a scheduler. [`Self::poll_deletion_outcome`] returns the outcome with `id`.
    pub fn request_deletion(
        &mut self,
        now: Timestamp,
        id: u64,
        tenant: TenantId,
        request: DeletionRequest,
    ) {
        self.deletions.open_request(now, id, tenant, request);
    }

    /// Returns the owner of the blocks of a request of `scope` that is submitted now.
    pub fn get_owner(&self, scope: CacheScope) -> BlockOwner {
        self.deletions.get_owner(scope)
    }

    pub fn poll_deletion_outcome(&mut self) -> Option<(u64, DeletionOutcome)> {
        self.deletions.poll_outcome()
    }

    /// Returns the scopes whose deletion, through any gateway, is new since the last call.
    pub fn take_deleted_scopes(&mut self) -> DeletedScopes {
        self.deletions.take_deleted_scopes()
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        match event {
            NetworkEvent::Received(peer, message) if self.workers.record_message(now, peer) => {
                self.handle_worker_message(now, peer, message);
                return self.resume_queued_requests(now);
            }
            NetworkEvent::Received(peer, message) => {
                if let Some(silence) = self.schedulers.measure_silence(now, peer) {
                    self.rate_limiter.handle_scheduler_silence(now, silence);
                }
                if self.schedulers.record_message(now, peer, &message) {
                    self.handle_scheduler_message(now, peer, message);
                }
            }
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            } => match scheduler_rank {
                Some(rank) => {
                    self.schedulers.insert(now, peer.id, rank);
                    if !self.traffic_rules.is_empty() {
                        let message = Message::TrafficRules(self.traffic_rules.clone().into());
                        self.commands
                            .push_back(NetworkCommand::Send(peer.id, message));
                    }
                    (self.commands).extend(self.rate_limiter.create_snapshot(now, peer.id));
                    self.deletions.add_scheduler(peer.id);
                }
                None => {
                    self.workers.handle_connection(peer.id);
                    self.repeat_fences(now, peer.id);
                    self.deletions.announce_version(peer.id);
                }
            },
            NetworkEvent::SchedulerRankChanged { peer, rank } => {
                self.schedulers.set_rank(peer, rank);
            }
            NetworkEvent::Disconnected(peer) if self.schedulers.remove(peer) => {
                self.credits
                    .values_mut()
                    .for_each(|credit| credit.revoke_grant(peer));
                self.deletions.remove_scheduler(now, peer);
                self.workers.remove_scheduler(peer, &mut self.commands);
            }
            NetworkEvent::Disconnected(peer) => self.handle_worker_lost(now, peer),
        }
        self.update_readiness(now);
        self.resume_queued_requests(now);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if let Some(due_at) = self.poll_timeout() {
            self.workers.grace_period.record_timer(now, due_at);
        }
        let (timeout, commands) = (self.config.worker_timeout, &mut self.commands);
        let can_replan = self.schedulers.find_active_worker_count() > Some(0);
        for worker in (self.workers).check_liveness(now, timeout, can_replan, commands) {
            self.handle_worker_lost(now, worker);
        }
        self.update_readiness(now);
        if self.playout.start_due_scan(now) {
            self.requests.deliver_tokens(now, |request| {
                (self.playout).select_stalled_end(now, &request.delivery, request.output.len())
            });
        }
        if let Some(summary) = self.summary.take_due_summary(now) {
            let message = Message::TrafficSummary(Box::new(summary));
            (self.schedulers).broadcast_message(now, message, &mut self.commands);
        }
        self.schedulers.handle_timeout(now, &mut self.commands);
        self.send_due_rate_report(now);
        self.advance_lease_search(now);
        self.deletions.handle_timeout(now);
        (self.deletions).announce_new_records(now, self.workers.iter_connected_workers());
        while let Some(slot) = self.requests.pop_due_timer(now) {
            self.handle_request_timer(now, slot);
        }
        self.resume_queued_requests(now);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timeouts = [
            self.requests.poll_timeout(),
            self.workers.poll_timeout(),
            self.lease_search.poll_timeout(),
            self.playout.poll_timeout(),
            self.summary.poll_timeout(),
            self.rate_limiter.poll_timeout(),
            self.schedulers.poll_timeout(),
            self.retry_budget.poll_timeout(),
            self.deletions.poll_timeout(),
            (self
                .flex_queues
                .values()
                .filter_map(FlexQueue::poll_timeout))
            .min(),
        ];
        timeouts.into_iter().flatten().min()
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output<'_, C>> {
        match (self.commands.pop_front()).or_else(|| self.deletions.poll_command()) {
            Some(command) => Some(Output::Network(command)),
            None => self.requests.poll_event(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.readiness.is_ready() && !self.workers.is_partitioned()
    }

    pub fn get_status(&self, now: Timestamp) -> ManagerStatus {
        ManagerStatus {
            is_ready: self.is_ready(),
            has_credit: self.credits.values().any(|credit| credit.has_balance(now))
                && self.is_ready(),
            max_context_tokens: self
                .find_deployment(self.own_deployment)
                .map_or(0, |state| state.max_context_tokens),
            waiting_flex_count: self.count_waiting_flex_requests(),
            gateway_count: match self.schedulers.iter_ids().next() {
                Some(_) => self.schedulers.estimate_gateway_count(),
                None => 0,
            },
            state: self.get_state(),
            counters: self.counters,
        }
    }

    pub fn get_state(&self) -> GatewayState {
        GatewayState {
            open_request_count: self.requests.get_open_count() as u64,
            connected_worker_count: self.workers.get_responsive_count() as u64,
        }
    }

    pub fn get_counters(&self) -> RequestCounters {
        self.counters
    }

    fn update_readiness(&mut self, now: Timestamp) {
        let active_count = self.schedulers.find_active_worker_count();
        (self.readiness).update(now, self.workers.get_connected_count(), active_count);
    }

    fn handle_scheduler_message(&mut self, now: Timestamp, scheduler: NodeId, message: Message) {
        match message {
            Message::Membership(update) => {
                (self.workers).apply_membership(scheduler, update, &mut self.commands);
            }
            Message::Deletion(message) => self.deletions.handle_message(now, scheduler, *message),
            Message::PlanReply(reply) => self.handle_plan_reply(now, scheduler, reply),
            Message::ObsoleteEpoch(attempt) => self.handle_obsolete_epoch(now, attempt),
            Message::Deployments(_) | Message::SchedulerHeartbeat(_) => self.update_deployments(),
            Message::TrafficRules(rules) => self.relay_traffic_rules(&rules),
            Message::RateUpdates(updates) => self.rate_limiter.merge_updates(now, &updates),
            Message::RateReceipt(attempt, totals) => {
                self.handle_rate_receipt(now, scheduler, attempt, *totals)
            }
            Message::PoolRefilling => self.last_refill_notice_at = now,
            Message::Credit(credit) if self.schedulers.can_grant_credit(now, scheduler) => {
                self.credits
                    .entry(credit.deployment)
                    .or_default()
                    .accept_grant(now, scheduler, *credit);
            }
            _ => {}
        }
    }

    fn handle_worker_message(&mut self, now: Timestamp, worker: NodeId, message: Message) {
        match message {
            Message::Tokens(batch) => {
                for &progress in &batch.prefills {
                    self.record_prefill_progress(now, worker, progress);
                }
                self.handle_token_batch(now, &batch);
            }
            Message::ReserveReply(attempt, result) => {
                self.handle_reserve_reply(now, worker, attempt, result);
            }
            Message::PrefillFinished {
                attempt,
                computed_tokens,
            } => self.handle_prefill_finished(now, worker, attempt, computed_tokens),
            Message::Deletion(message) => self.deletions.handle_worker_message(worker, &message),
            Message::Lease(message) => self.handle_lease_message(now, worker, *message),
            Message::Aborted(attempt, reason) => self.handle_aborted(now, worker, attempt, reason),
            Message::EngineRejected { attempt, cause } => {
                self.handle_engine_rejection(now, attempt, cause);
            }
            _ => {}
        }
    }

    fn handle_request_timer(&mut self, now: Timestamp, slot: usize) {
        if self.extend_after_stall(now, slot) {
            return;
        }
        let request = &mut self.requests[slot];
        if now >= request.get_expiry_time() {
            return match request.is_admitted() {
                true => self.fail_request(now, slot, Failure::DeadlineExceeded),
                false => self.handle_cutoff(now, slot),
            };
        }
        let (phase, mut ends_at) = (request.phase, request.phase_ends_at);
        let grace_end = self.workers.grace_period.ends_at;
        match phase {
            _ if grace_end == Timestamp::ZERO => {}
            Phase::Prefilling | Phase::Streaming => {
                ends_at = ends_at.max(grace_end + self.config.worker_timeout);
            }
            Phase::Reserving if grace_end > request.attempt.asked_at => {
                ends_at = ends_at.max(grace_end + self.round_trip.get_admitted_reply_timeout());
            }
            _ => {}
        }
        match phase {
            _ if now < ends_at => self.requests.enter_phase(now, slot, phase, ends_at),
            Phase::Deferred => self.fail_request(now, slot, Failure::DeadlineExceeded),
            Phase::Attaching => self.fail_request(now, slot, Failure::StreamLost),
            Phase::AwaitingReceipt => {
                if !self.refuse_without_receipt(now, slot) {
                    self.end_restart_wait(now, slot);
                }
            }
            Phase::Waiting => self.start_next_attempt(now, slot),
            Phase::Planning => self.handle_planning_timeout(now, slot),
            Phase::Reserving => self.handle_reservation_timeout(now, slot),
            Phase::AwaitingPrompt => self.replace_estimate(now, slot),
            Phase::Prefilling | Phase::Streaming => {
                // Avoid the participants that made no progress.
                let stalled = request
                    .attempt
                    .participants
                    .iter()
                    .map(|entry| entry.worker);
                request.history.avoided_workers.extend(stalled);
                self.migrate_request(now, slot);
            }
            Phase::Queued | Phase::Finished | Phase::Cancelled => {}
        }
    }

    fn fail_request(&mut self, now: Timestamp, slot: usize, failure: Failure) {
        let request = &mut self.requests[slot];
        let reserve = request.delivery.advance(now, request.output.len());
        if !reserve.is_empty() {
            self.requests.push_event(slot, QueuedEvent::Tokens(reserve));
        }
        self.finish_request(now, slot, QueuedEvent::Failed(failure));
    }

    /// The one terminal transition.
    fn finish_request(&mut self, now: Timestamp, slot: usize, event: QueuedEvent) {
        self.announce_admission(now, slot);
        self.summarize_outcome(now, slot, &event);
        self.settle_credit(slot);
        self.settle_rate_charge(now, slot, &event);
        self.abandon_attempt(now, slot);
        self.requests.close_request(slot, event);
    }

    fn send_to_worker(&mut self, now: Timestamp, worker: NodeId, message: Message) {
        (self.workers).send_message(now, worker, message, &mut self.commands);
    }
}
