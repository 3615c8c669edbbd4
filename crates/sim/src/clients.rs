//! Simulated clients. Each resumes on another gateway with the real client's [`CompletionState`]
//! and [`ResumePacer`], and retries with the load generator's [`kvfleet_bench::RetryPolicy`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_bench::{Outcome, RequestRecord, RunPlan, ScheduledRequest, ViolationKind, Violations};
use kvfleet_client::{CompletionError, CompletionState, ResumePacer};
use kvfleet_gateway::requests::{
    Failure, GrantedLifetime, PromptVersion, RequestEvent, Submission,
};
use kvfleet_model::{extend_prompt, mix};
use kvfleet_protocol::{
    AttachCondition, BlockKey, CacheScope, DeploymentId, FinishReason, LeaseTerms, NodeId,
    OutputLimits, Plan, RequestId, Reservation, Role, StreamPosition, Timestamp, TokenBatch,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;
use slab::Slab;

use crate::cache_hints::HintChecker;
use crate::cache_policies::CachePolicies;
use crate::domain_router::DomainRouter;
use crate::event::ClientInput;
use crate::pipeline::{AnswerChecker, Arrivals, EndedRequest};
use crate::rate_limits::RateChecker;
use crate::streams::Streams;
use crate::topology::NodeIndex;
use crate::{PlantedBug, Scenario};

/// A request id is a serial number followed by its client's slot in this many bits.
const SLOT_BITS: u32 = 24;
const MAX_TOKENIZING_TIME: Duration = Duration::from_millis(60);
const MAX_TIME_TO_DISCONNECT: Duration = Duration::from_secs(2);
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// At load 1, the requests of this many workers are about those of one load generator process.
const PREFILL_WORKERS_PER_PACER: u32 = 64;

/// A client's slot, and a serial number that tells it from later clients in that slot.
#[derive(Clone, Copy)]
pub(crate) struct ClientKey {
    slot: usize,
    serial_number: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum ClientEvent {
    Arrival,
    /// Gives a timer to each client that expires before the next scan. A timer for every client
    /// would fill the event heap with entries that never fire.
    ExpiryScan,
    Retry(ClientKey),
    /// The client has expired, or leaves by its own choice.
    Leave(ClientKey),
}

pub(crate) enum ClientAction {
    /// To a gateway, after a delay.
    Send(NodeIndex, Duration, ClientInput),
    Schedule(Timestamp, ClientEvent),
}

/// What a client's health check finds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GatewayStatus {
    Healthy,
    Unhealthy,
    /// It refuses connections, and finishes its open requests.
    Closed,
    /// Stopped, or silent for longer than clients wait.
    Unreachable,
}

struct Client {
    session_id: u64,
    record: RequestRecord,
    state: CompletionState,
    gateway_index: usize,
    serial_number: u64,
    /// The first is the one that was admitted last. It stays from the first token on.
    versions: Vec<PromptVersion>,
    limits: OutputLimits,
    is_scored: bool,
    opened_at: Timestamp,
    /// The plan of the latest attempt.
    plan: Option<Arc<Plan>>,
    /// That of the workers in `plan`.
    reserved_deployment: DeploymentId,
    lease: Option<LeaseTerms>,
    /// The request that began the answer.
    first_id: RequestId,
    /// The tokens of the attempt's stream that the client already has, until an attachment repeats them.
    replayed_count: usize,
    /// The tokenizing time, limits and timeout of a prompt that waits for the choice of its version.
    pending_prompt: Option<(Duration, OutputLimits, Duration)>,
}

pub(crate) struct Clients {
    pub actions: VecDeque<ClientAction>,
    pub checker: AnswerChecker,
    /// Refusals and failures by their code.
    pub error_counts: BTreeMap<&'static str, u64>,
    pub violations: Violations,
    /// The requests that had prefill work and did not complete.
    pub prefilled_requests: FxHashSet<RequestId>,
    /// Since the last call of `record_prefills`.
    completed_requests: Vec<RequestId>,
    pub cache_policies: CachePolicies,
    pub streams: Streams,
    /// Present if the first tenant has rate limits.
    pub rate_checker: Option<RateChecker>,
    cache_hints: HintChecker,
    clients: Slab<Client>,
    /// By slot: the request that is open on a gateway. It is apart from `clients` so that it stays
    /// in the cache.
    request_ids: Vec<Option<RequestId>>,
    scenario: Scenario,
    plan: RunPlan,
    origin: Timestamp,
    random: Xoshiro256PlusPlus,
    /// Apart from `random`, so that a refusal changes no other draw.
    retry_random: Xoshiro256PlusPlus,
    arrivals: Arrivals,
    next_arrival: Option<(ScheduledRequest, Vec<PromptVersion>)>,
    serial_number: u64,
    first_gateway: NodeIndex,
    domain_router: Option<DomainRouter>,
    gateway_statuses: Vec<GatewayStatus>,
    /// One for each client process. Requests are spread over them.
    resume_pacers: Vec<ResumePacer>,
    /// Requests whose clients have left, so that their events mean nothing.
    abandoned_requests: FxHashSet<RequestId>,
    /// The last keys of the open prompts that needed an SSD read.
    ssd_hits: FxHashSet<BlockKey>,
}

fn get_slot(id: RequestId) -> usize {
    (id.0 & ((1 << SLOT_BITS) - 1)) as usize
}

impl Clients {
    pub fn new(
        scenario: &Scenario,
        plan: &RunPlan,
        origin: Timestamp,
        arrivals: Arrivals,
        checker: AnswerChecker,
    ) -> Self {
        let gateways = scenario.topology.get_nodes(Role::Gateway);
        let pacer_count = (scenario.topology.prefill_workers).div_ceil(PREFILL_WORKERS_PER_PACER);
        let mut clients = Self {
            actions: [ClientAction::Schedule(origin, ClientEvent::ExpiryScan)].into(),
            checker,
            error_counts: BTreeMap::new(),
            violations: Violations::default(),
            prefilled_requests: FxHashSet::default(),
            completed_requests: Vec::new(),
            cache_policies: CachePolicies::new(plan.seed, plan.model.block_tokens),
            streams: Streams::default(),
            rate_checker: RateChecker::new(scenario.config.tenants.get(&plan.tenants[0].name)),
            cache_hints: HintChecker::new(plan.seed),
            clients: Slab::new(),
            request_ids: Vec::new(),
            scenario: scenario.clone(),
            plan: plan.clone(),
            origin,
            random: Xoshiro256PlusPlus::seed_from_u64(!plan.seed),
            retry_random: Xoshiro256PlusPlus::seed_from_u64(mix(!plan.seed)),
            arrivals,
            next_arrival: None,
            serial_number: 0,
            first_gateway: gateways.start,
            domain_router: (scenario.domain_routing)
                .map(|routing| DomainRouter::new(scenario.topology, routing)),
            gateway_statuses: vec![GatewayStatus::Unreachable; gateways.len()],
            resume_pacers: (0..pacer_count).map(|_| ResumePacer::default()).collect(),
            abandoned_requests: FxHashSet::default(),
            ssd_hits: FxHashSet::default(),
        };
        clients.schedule_next_arrival();
        clients
    }

    pub fn is_finished(&self) -> bool {
        self.clients.is_empty() && self.next_arrival.is_none()
    }

    pub fn handle_event(&mut self, now: Timestamp, event: ClientEvent) {
        let is_live = |key: ClientKey| {
            self.clients
                .get(key.slot)
                .is_some_and(|client| client.serial_number == key.serial_number)
        };
        match event {
            ClientEvent::Arrival => self.handle_arrival(now),
            ClientEvent::ExpiryScan => {
                let next_scan_at = now + EXPIRY_SCAN_INTERVAL;
                for (slot, client) in self
                    .clients
                    .iter()
                    .filter(|(_, client)| client.state.get_expiry() < next_scan_at)
                {
                    let event = ClientEvent::Leave(ClientKey {
                        slot,
                        serial_number: client.serial_number,
                    });
                    self.actions.push_back(ClientAction::Schedule(
                        client.state.get_expiry().max(now),
                        event,
                    ));
                }
                self.actions.push_back(ClientAction::Schedule(
                    next_scan_at,
                    ClientEvent::ExpiryScan,
                ));
            }
            ClientEvent::Retry(key) if is_live(key) => self.start_attempt(now, key.slot),
            ClientEvent::Leave(key) if is_live(key) => {
                self.close_connection(key.slot);
                self.handle_error(now, key.slot, CompletionError::TimedOut, false);
            }
            ClientEvent::Retry(_) | ClientEvent::Leave(_) => {}
        }
    }

    #[inline]
    pub fn set_gateway_status(
        &mut self,
        now: Timestamp,
        gateway: NodeIndex,
        status: GatewayStatus,
    ) {
        let gateway_index = gateway - self.first_gateway;
        let old_status = std::mem::replace(&mut self.gateway_statuses[gateway_index], status);
        if (old_status, status) == (GatewayStatus::Healthy, GatewayStatus::Unhealthy)
            && self.gateway_statuses.contains(&GatewayStatus::Healthy)
        {
            self.move_background_clients(now, gateway_index);
        }
        if status == GatewayStatus::Unreachable {
            let clients = self.clients.iter().filter(|(slot, client)| {
                client.gateway_index == gateway_index && self.request_ids[*slot].is_some()
            });
            let slots = clients.map(|(slot, _)| slot);
            for slot in slots.collect::<Vec<_>>() {
                self.interrupt_client(now, slot);
            }
        }
    }

    #[inline]
    pub fn handle_request_event(&mut self, now: Timestamp, id: RequestId, mut event: RequestEvent) {
        let (slot, elapsed) = (get_slot(id), now - self.origin);
        if self.request_ids[slot] != Some(id) {
            if !self.abandoned_requests.contains(&id) {
                let describe = || format!("request {id} had {event:?} after its outcome");
                self.violations
                    .add_violation(ViolationKind::DuplicateOutcome, describe);
            } else if matches!(event, RequestEvent::Admitted { .. })
                && let Some(stream) = self.streams.find_detached_stream(id)
            {
                self.streams.record_attachment(stream, id);
            }
            return;
        }
        if self.scenario.has_stream_leases && !self.apply_stream_event(now, slot, &mut event) {
            return;
        }
        if let RequestEvent::Tokens(tokens) = event {
            // A client needs its tokens only to resume, and to decide on a retry. With a lease, it
            // also leaves a gateway that is unhealthy without a fault.
            if !self.scenario.faults.is_empty()
                || self.scenario.has_stream_leases
                || self.plan.retry_policy.max_retries > 0
            {
                self.clients[slot].state.handle_tokens(tokens);
            }
            return self.checker.add_chunk(slot, elapsed, tokens);
        }
        let client = &mut self.clients[slot];
        let is_retry_forbidden = matches!(
            event,
            RequestEvent::Failed(Failure::EngineFailed | Failure::EngineRejected(_))
        );
        let error = match event {
            RequestEvent::Admitted { after, deployment } => {
                if client.state.get_tokens().is_empty() {
                    client
                        .versions
                        .sort_by_key(|version| version.deployment != deployment);
                }
                if let Some((delay, limits, timeout)) = client.pending_prompt.take() {
                    let input = ClientInput::ProvidePrompt(
                        id,
                        client.versions[0].prompt.clone(),
                        limits,
                        timeout,
                    );
                    self.actions.push_back(ClientAction::Send(
                        self.first_gateway + client.gateway_index,
                        delay,
                        input,
                    ));
                }
                return client.record.record_response(Some(id), Some(after), false);
            }
            RequestEvent::Tokens(_) => return,
            RequestEvent::Completed {
                started_attempt_count: 2..,
                ..
            } if self.scenario.planted_bug == Some(PlantedBug::DropMigratedOutcome) => return,
            RequestEvent::Completed {
                tokens,
                finish_reason,
                cached_tokens,
                lifetime,
                ..
            } => {
                self.checker.add_chunk(slot, elapsed, tokens);
                self.completed_requests.push(id);
                client.record.cached_tokens = cached_tokens.min(client.record.prompt_tokens);
                if let Some(limit) = client.versions[0].prompt.cache_policy.max_cached_tokens
                    && cached_tokens > limit
                {
                    self.violations.add_violation(ViolationKind::Leak, || {
                        format!(
                            "request {id} hit {cached_tokens} tokens with max_cached_tokens {limit}"
                        )
                    });
                }
                if self.scenario.has_cache_hints {
                    self.check_hints(now, id, tokens, cached_tokens, lifetime);
                }
                return self.finish_client(now, slot, Outcome::Completed, Some(finish_reason));
            }
            RequestEvent::Refused {
                refusal,
                retry_after,
            } => {
                client.record.record_response(Some(id), None, true);
                *self.error_counts.entry(refusal.as_str()).or_default() += 1;
                CompletionError::Refused {
                    message: refusal.as_str().to_owned(),
                    retry_after: Some(retry_after),
                }
            }
            RequestEvent::Failed(failure) => {
                *self.error_counts.entry(failure.as_str()).or_default() += 1;
                CompletionError::Failed {
                    message: failure.as_str().to_owned(),
                }
            }
        };
        let error = client.state.handle_error(error);
        self.handle_error(now, slot, error, is_retry_forbidden);
    }

    /// Their requests stay open on that gateway, and compete with the attachments.
    fn move_background_clients(&mut self, now: Timestamp, gateway_index: usize) {
        let clients = self.clients.iter().filter(|(slot, client)| {
            client.gateway_index == gateway_index
                && self.request_ids[*slot].is_some()
                && client.state.can_attach()
                && client.lease.as_ref().is_some_and(LeaseTerms::is_background)
        });
        for slot in Vec::from_iter(clients.map(|(slot, _)| slot)) {
            if self.clients[slot]
                .state
                .handle_interruption("the gateway is unhealthy")
                .is_ok()
            {
                self.close_connection(slot);
                self.start_attempt(now, slot);
            }
        }
    }

    /// Removes the tokens that an attachment repeats. Returns whether anything is left of `event`.
    fn apply_stream_event(
        &mut self,
        now: Timestamp,
        slot: usize,
        event: &mut RequestEvent,
    ) -> bool {
        let client = &mut self.clients[slot];
        match event {
            RequestEvent::Admitted { .. } => {
                if let Some((terms, id)) = client.lease.as_ref().zip(self.request_ids[slot]) {
                    self.streams.record_attachment(terms.stream, id);
                }
            }
            RequestEvent::Tokens(tokens) | RequestEvent::Completed { tokens, .. } => {
                client.state.handle_event_id();
                // With a lease that lacks some, the answer's check finds a repeated token.
                *tokens = tokens
                    .get(std::mem::take(&mut client.replayed_count)..)
                    .unwrap_or_default();
            }
            _ if client.replayed_count > 0 && client.state.handle_failed_attachment() => {
                self.request_ids[slot] = None;
                self.start_attempt(now, slot);
                return false;
            }
            _ => {}
        }
        !matches!(event, RequestEvent::Tokens([]))
    }

    #[inline]
    pub fn check_rate_limits(
        &mut self,
        now: Timestamp,
        id: RequestId,
        event: &RequestEvent,
        output_tokens: usize,
    ) {
        if let Some(checker) = &mut self.rate_checker
            && self.request_ids[get_slot(id)] == Some(id)
        {
            let prompt_tokens = self.clients[get_slot(id)].record.prompt_tokens;
            let token_counts = [prompt_tokens.into(), output_tokens as u64];
            checker.record_event(now - self.origin, id, event, token_counts);
        }
    }

    pub fn check_start(&mut self, id: RequestId, deployment: DeploymentId) {
        // The workers abort such an attempt, so no answer would show the gateway's defect.
        if self.request_ids[get_slot(id)] == Some(id)
            && self.clients[get_slot(id)].reserved_deployment != deployment
        {
            self.violations
                .add_violation(ViolationKind::WrongToken, || {
                    format!(
                        "request {id} started on workers of another deployment than {deployment}"
                    )
                });
        }
        let stream = match self.request_ids[get_slot(id)] == Some(id) {
            true => self.clients[get_slot(id)]
                .lease
                .as_ref()
                .map(|terms| terms.stream),
            false => self.streams.find_detached_stream(id),
        };
        if stream.is_some_and(|stream| self.streams.is_superseded(stream, id)) {
            let describe = || {
                format!("request {id} started an attempt after another had attached to its answer")
            };
            self.violations
                .add_violation(ViolationKind::DuplicateOutcome, describe);
        }
    }

    /// `tokens` are the last of the completed request `id`.
    fn check_hints(
        &mut self,
        now: Timestamp,
        id: RequestId,
        tokens: &[u32],
        cached_tokens: u32,
        mut lifetime: Option<GrantedLifetime>,
    ) {
        let Client {
            versions,
            opened_at,
            ..
        } = &self.clients[get_slot(id)];
        let version = &versions[0];
        let (times, hints) = (*opened_at..now, version.prompt.cache_hints);
        if self.scenario.planted_bug == Some(PlantedBug::DropLifetime) {
            lifetime = hints.lifetime.map(|lifetime| GrantedLifetime {
                tokens: lifetime.block_count * version.block_tokens,
                seconds: lifetime.duration.as_secs() as u32,
            });
        }
        let promised_tokens = self.cache_hints.count_promised_tokens(&times, version);
        if (self.scenario.requires_granted_hits && cached_tokens < promised_tokens)
            || !(self.cache_hints).record_grant(&times, version, lifetime.unwrap_or_default())
            || lifetime.is_some() != hints.lifetime.is_some()
            || (hints.is_prewarm && !tokens.is_empty())
        {
            self.violations.add_violation(ViolationKind::Leak, || {
                format!(
                    "request {id} with {hints:?} hit {cached_tokens} of {promised_tokens} promised tokens, \
                     was granted {lifetime:?} and ended with {tokens:?}"
                )
            });
        }
    }

    /// Overlaps the cache misses that the events of `batch` would take one after another.
    pub fn preload_request_ids(&self, batch: &TokenBatch) {
        for run in &batch.runs {
            std::hint::black_box(self.request_ids[get_slot(run.attempt.request)].is_some());
        }
    }

    pub fn record_plan(&mut self, reservation: &Reservation) {
        let id = reservation.attempt.request;
        if self.request_ids[get_slot(id)] == Some(id) {
            let Client {
                record,
                plan,
                reserved_deployment,
                versions,
                ..
            } = &mut self.clients[get_slot(id)];
            for version in versions
                .iter()
                .filter(|version| version.deployment == reservation.deployment)
            {
                (self.cache_policies).record_attempt(
                    version.prompt.cache_policy,
                    &reservation.prompt.chain,
                    version.block_tokens,
                );
            }
            // A later plan is a migration, which admission did not promise.
            let call = record.get_last_call();
            if !call.is_admitted() || record.predicted_first_token_at.is_none() {
                let predicted_seconds = reservation.plan.predicted_first_token_after.as_secs_f64();
                record.predicted_first_token_at = Some(call.get_start() + predicted_seconds);
            }
            *plan = Some(reservation.plan.clone());
            *reserved_deployment = reservation.deployment;
        }
    }

    /// `request_ids` had prefill work since the last call. The audit concerns only refusals, so
    /// completed requests are dropped, and memory does not grow with them.
    pub fn record_prefills(&mut self, request_ids: Vec<RequestId>) {
        self.prefilled_requests.extend(request_ids);
        for id in self.completed_requests.drain(..) {
            self.prefilled_requests.remove(&id);
        }
    }

    pub fn record_ssd_hit(&mut self, last_key: BlockKey) {
        self.ssd_hits.insert(last_key);
    }

    /// Returns the open requests whose latest plan includes `worker`.
    pub fn find_requests_on(&self, worker: NodeId) -> FxHashSet<RequestId> {
        let is_on_worker = |client: &Client| {
            let mut assignments = client
                .plan
                .iter()
                .flat_map(|plan| plan.prefill.iter().chain([&plan.decode]));
            assignments.any(|assignment| assignment.worker == worker)
        };
        let clients = self
            .clients
            .iter()
            .filter(|(_, client)| is_on_worker(client));
        clients
            .filter_map(|(slot, _)| self.request_ids[slot])
            .collect()
    }

    fn schedule_next_arrival(&mut self) {
        self.next_arrival = self.arrivals.next();
        if let Some((arrival, _)) = &self.next_arrival {
            self.actions.push_back(ClientAction::Schedule(
                self.origin + arrival.at,
                ClientEvent::Arrival,
            ));
        }
    }

    fn handle_arrival(&mut self, now: Timestamp) {
        let Some((arrival, mut versions)) = self.next_arrival.take() else {
            return;
        };
        if self.scenario.has_cache_policies {
            self.cache_policies.draw_policy(&mut versions[0].prompt);
        }
        let cache_policy = versions[0].prompt.cache_policy;
        for version in &mut versions[1..] {
            Arc::make_mut(&mut version.prompt).cache_policy = cache_policy;
        }
        if self.scenario.has_cache_hints
            && let Some(prewarm) = self.cache_hints.draw_hints(&mut versions)
        {
            let limits = OutputLimits {
                max_tokens: 1,
                min_tokens: 0,
                ignore_eos: false,
            };
            self.open_client(
                now,
                &ScheduledRequest {
                    limits,
                    ..arrival.clone()
                },
                prewarm,
                false,
            );
        }
        if self.random.random_bool(self.scenario.disconnect_share) {
            let key = self.open_client(now, &arrival, versions.clone(), false);
            let delay = MAX_TIME_TO_DISCONNECT.mul_f64(self.random.random::<f64>().powi(4));
            self.actions
                .push_back(ClientAction::Schedule(now + delay, ClientEvent::Leave(key)));
        }
        self.open_client(now, &arrival, versions, true);
        self.schedule_next_arrival();
    }

    fn open_client(
        &mut self,
        now: Timestamp,
        arrival: &ScheduledRequest,
        versions: Vec<PromptVersion>,
        is_scored: bool,
    ) -> ClientKey {
        let gateway_count = self.gateway_statuses.len();
        let is_healthy = |index: usize| self.gateway_statuses[index] == GatewayStatus::Healthy;
        let gateway_index = match &mut self.domain_router {
            Some(router) => router.route_prompt(&arrival.prompt, is_healthy),
            None => arrival.index as usize % gateway_count,
        };
        self.serial_number += 1;
        let serial_number = self.serial_number;
        let slot = self.clients.insert(Client {
            session_id: arrival
                .prompt
                .segments
                .last()
                .map_or(0, |segment| segment.content_id),
            record: RequestRecord::new(arrival),
            state: CompletionState::new(
                now,
                arrival.limits,
                arrival.timeout,
                gateway_index,
                gateway_count,
            ),
            gateway_index,
            serial_number,
            versions,
            limits: arrival.limits,
            is_scored,
            plan: None,
            reserved_deployment: DeploymentId::default(),
            lease: None,
            first_id: RequestId(0),
            replayed_count: 0,
            pending_prompt: None,
            opened_at: now,
        });
        self.request_ids
            .resize(self.request_ids.len().max(slot + 1), None);
        self.start_attempt(now, slot);
        ClientKey {
            slot,
            serial_number,
        }
    }

    fn start_attempt(&mut self, now: Timestamp, slot: usize) {
        let client = &mut self.clients[slot];
        let attempt = client.state.start_attempt(now, |index| {
            self.gateway_statuses[index] == GatewayStatus::Healthy
        });
        if !attempt.is_attaching {
            self.close_stream(slot);
            self.clients[slot].lease = self
                .scenario
                .has_stream_leases
                .then(|| self.streams.open_stream());
        }
        let client = &mut self.clients[slot];
        client.gateway_index = attempt.gateway_index;
        client
            .record
            .record_attempt(now - self.origin, attempt.gateway_index);
        if matches!(
            self.gateway_statuses[attempt.gateway_index],
            GatewayStatus::Closed | GatewayStatus::Unreachable
        ) {
            return self.interrupt_client(now, slot);
        }
        self.serial_number += 1;
        let id = RequestId(self.serial_number << SLOT_BITS | slot as u64);
        (self.request_ids[slot], client.plan, client.pending_prompt) = (Some(id), None, None);
        if let Some(checker) = &mut self.rate_checker
            && client.record.tenant_index == 0
        {
            if attempt.is_attaching {
                checker.record_attachment(id, client.first_id);
            } else {
                client.first_id = id;
                checker.record_submission(id);
            }
        }
        client.state.handle_sent(now);
        client.record.record_sent(now - self.origin);
        let (continued_tokens, replayed_tokens) =
            client.state.get_tokens().split_at(attempt.continued_count);
        client.replayed_count = replayed_tokens.len();
        let is_pinned = attempt.is_attaching || !continued_tokens.is_empty();
        let has_version_bug =
            self.scenario.planted_bug == Some(PlantedBug::ResumeOnOtherVersion) && is_pinned;
        let version = &client.versions[usize::from(has_version_bug) % client.versions.len()];
        let mut prompt = match continued_tokens {
            [] => version.prompt.clone(),
            tokens => Arc::new(extend_prompt(&version.prompt, tokens, version.block_tokens)),
        };
        if self.scenario.planted_bug == Some(PlantedBug::DropCachePolicy) {
            Arc::make_mut(&mut prompt).cache_policy = Default::default();
        }
        if self.scenario.planted_bug == Some(PlantedBug::DropLifetime) {
            Arc::make_mut(&mut prompt).cache_hints.lifetime = None;
        }
        let tenant = &self.plan.tenants[usize::from(client.record.tenant_index)];
        let submission = Box::new(Submission {
            id,
            choice_index: 0,
            arrived_at: now,
            deployment: version.deployment,
            block_tokens: version.block_tokens,
            other_versions: if is_pinned {
                Vec::new()
            } else {
                client.versions[1..].to_vec()
            },
            prompt,
            limits: attempt.limits,
            scope: CacheScope::new(&tenant.name, None),
            priority: tenant.priority.into(),
            service_tier: tenant.service_tier,

            timeout: attempt.timeout,
            has_stop_condition: false,
            is_streaming: true,
            resumption: None,
            lease: client.lease.clone(),
            retry_count: match client.state.get_resumed_after(now) {
                Some(_) => Some(0),
                None => (self.plan.retry_policy).get_announced_count(client.record.count_retries()),
            },
        });
        let mut send = |delay, input| {
            self.actions.push_back(ClientAction::Send(
                self.first_gateway + attempt.gateway_index,
                delay,
                input,
            ));
        };
        if attempt.is_attaching {
            // The client of a background response cannot name its tokens.
            let position = match client.lease.as_ref().is_some_and(LeaseTerms::is_background) {
                true => StreamPosition::default(),
                false => StreamPosition::from_tokens(replayed_tokens),
            };
            send(
                Duration::ZERO,
                ClientInput::Attach(submission, AttachCondition::HasPrefix(position)),
            );
        } else if self.random.random_bool(self.scenario.estimate_share) {
            let prompt = ClientInput::ProvidePrompt(
                id,
                submission.prompt.clone(),
                submission.limits,
                submission.timeout,
            );
            send(
                Duration::ZERO,
                ClientInput::SubmitEstimate(submission, client.record.prompt_tokens),
            );
            let delay = MAX_TOKENIZING_TIME.mul_f64(self.random.random::<f64>().powi(3));
            match is_pinned || client.versions.len() == 1 {
                true => send(delay, prompt),
                false => client.pending_prompt = Some((delay, attempt.limits, attempt.timeout)),
            }
        } else {
            send(Duration::ZERO, ClientInput::Submit(submission));
        }
    }

    fn interrupt_client(&mut self, now: Timestamp, slot: usize) {
        self.close_connection(slot);
        let client = &mut self.clients[slot];
        client.record.record_interruption();
        let retry = ClientEvent::Retry(ClientKey {
            slot,
            serial_number: client.serial_number,
        });
        let pacer_index = slot % self.resume_pacers.len();
        let cause = "the gateway is down or silent";
        match self.resume_pacers[pacer_index].schedule_retry(now, &mut client.state, cause) {
            Ok(at) => self.actions.push_back(ClientAction::Schedule(at, retry)),
            Err(error) => self.handle_error(now, slot, error, false),
        }
    }

    fn close_connection(&mut self, slot: usize) {
        let client = &mut self.clients[slot];
        if let Some(id) = self.request_ids[slot].take() {
            self.abandoned_requests.insert(id);
            let gateway = self.first_gateway + client.gateway_index;
            if let Some(terms) = &client.lease
                && self.streams.detach_request(terms.stream, gateway, id)
            {
                return;
            }
            self.actions.push_back(ClientAction::Send(
                gateway,
                Duration::ZERO,
                ClientInput::Cancel(id),
            ));
        }
    }

    /// Cancels the requests that have outlived the client's connections.
    fn close_stream(&mut self, slot: usize) {
        let Some(terms) = self.clients[slot].lease.take() else {
            return;
        };
        for (gateway, id) in self.streams.close_stream(terms.stream) {
            self.actions.push_back(ClientAction::Send(
                gateway,
                Duration::ZERO,
                ClientInput::Cancel(id),
            ));
        }
    }

    /// Retries the request, or ends it with `error`.
    fn handle_error(
        &mut self,
        now: Timestamp,
        slot: usize,
        error: CompletionError,
        is_retry_forbidden: bool,
    ) {
        let client = &mut self.clients[slot];
        if client.is_scored && !matches!(error, CompletionError::Refused { .. }) {
            tracing::debug!(time = ?now - self.origin, request_id = ?self.request_ids[slot], %error);
            client.record.message = Some(error.to_string());
        }
        let is_repeatable =
            client.is_scored && client.state.get_tokens().is_empty() && !is_retry_forbidden;
        let (retry_count, outcome) = (client.record.count_retries(), Outcome::from(&error));
        let Some(delay) = self.plan.retry_policy.draw_delay(
            retry_count,
            &error,
            is_repeatable,
            &mut self.retry_random,
        ) else {
            return self.finish_client(now, slot, outcome, None);
        };
        client
            .record
            .record_retried_error(now - self.origin, outcome);
        client.state = CompletionState::new(
            now + delay,
            client.limits,
            Duration::from_secs_f64(client.record.timeout),
            client.gateway_index + 1,
            self.gateway_statuses.len(),
        );
        // A new serial number cancels the timer of the previous deadline.
        self.serial_number += 1;
        (client.serial_number, self.request_ids[slot]) = (self.serial_number, None);
        let retry = ClientEvent::Retry(ClientKey {
            slot,
            serial_number: self.serial_number,
        });
        self.actions
            .push_back(ClientAction::Schedule(now + delay, retry));
    }

    fn finish_client(
        &mut self,
        now: Timestamp,
        slot: usize,
        outcome: Outcome,
        finish_reason: Option<FinishReason>,
    ) {
        self.close_stream(slot);
        let Client {
            mut record,
            mut versions,
            session_id,
            limits,
            is_scored,
            ..
        } = self.clients.remove(slot);
        self.request_ids[slot] = None;
        let request = is_scored.then(|| {
            let version = versions.swap_remove(0);
            record.is_served_from_ssd = version
                .prompt
                .chain
                .last()
                .is_some_and(|key| self.ssd_hits.remove(key));
            EndedRequest {
                record,
                version,
                session_id,
                limits,
                outcome,
                ended_at: now - self.origin,
                finish_reason,
            }
        });
        self.checker.add_end(slot, request);
    }
}
