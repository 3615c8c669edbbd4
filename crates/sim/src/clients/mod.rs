//! Simulated clients. Each resumes on another gateway with the real client's [`CompletionState`]
//! and [`ResumePacer`], and retries with the load generator's [`kvfleet_bench::RetryPolicy`].

mod attempts;
mod checks;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_bench::{Outcome, RequestRecord, RunPlan, ScheduledRequest, ViolationKind, Violations};
use kvfleet_client::{CompletionError, CompletionState, ResumePacer};
use kvfleet_gateway::requests::{Failure, PromptVersion, RequestEvent};
use kvfleet_model::mix;
use kvfleet_protocol::{
    BlockKey, DeploymentId, LeaseTerms, NodeId, OutputLimits, Plan, RequestId, Role, Timestamp,
    TokenBatch,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;
use slab::Slab;

use crate::cache_hints::HintChecker;
use crate::cache_policies::CachePolicies;
use crate::domain_router::DomainRouter;
use crate::event::ClientInput;
use crate::pipeline::{AnswerChecker, Arrivals};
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

    /// Overlaps the cache misses that the events of `batch` would take one after another.
    pub fn preload_request_ids(&self, batch: &TokenBatch) {
        for run in &batch.runs {
            std::hint::black_box(self.request_ids[get_slot(run.attempt.request)].is_some());
        }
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
}
