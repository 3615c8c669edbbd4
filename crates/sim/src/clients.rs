//! Simulated clients. Each resumes on another gateway with the real client's [`CompletionState`].

use std::sync::Arc;
use std::time::Duration;

use kvfleet_bench::{Arrival, Outcome, RequestRecord, ViolationKind};
use kvfleet_client::{CompletionError, CompletionState};
use kvfleet_gateway::requests::{RequestEvent, Submission};
use kvfleet_model::extend_prompt;
use kvfleet_protocol::{
    FinishReason, OutputLimits, Plan, Prompt, RequestId, Role, TenantId, Timestamp,
};
use rand::Rng;

use crate::PlantedBug;
use crate::event::{ClientEvent, Event, Input};
use crate::fidelity::Fidelity;
use crate::pipeline::Answer;
use crate::simulation::Simulation;
use crate::topology::NodeIndex;

/// A request id is a serial number followed by its client's slot in this many bits.
const SLOT_BITS: u32 = 24;
const MAX_TOKENIZING_TIME: Duration = Duration::from_millis(60);
const MAX_TIME_TO_DISCONNECT: Duration = Duration::from_secs(2);

/// A client's slot, and a serial number that tells it from later clients in that slot.
#[derive(Clone, Copy)]
pub(crate) struct ClientKey {
    slot: usize,
    serial_number: u64,
}

pub(crate) struct Client {
    /// The request that is open on `gateway`.
    pub request_id: Option<RequestId>,
    pub record: RequestRecord,
    state: CompletionState,
    gateway: NodeIndex,
    serial_number: u64,
    prompt: Arc<Prompt>,
    limits: OutputLimits,
    is_scored: bool,
    /// The plan of the latest attempt that started.
    pub plan: Option<Arc<Plan>>,
}

pub(crate) fn get_client_slot(id: RequestId) -> usize {
    (id.0 & ((1 << SLOT_BITS) - 1)) as usize
}

impl<E: Fidelity> Simulation<E> {
    pub(crate) fn schedule_next_arrival(&mut self) {
        self.next_arrival = self.arrivals.next();
        if let Some((arrival, _)) = &self.next_arrival {
            self.network
                .queue
                .push(self.origin + arrival.at, None, Event::Arrival);
        }
    }

    pub(crate) fn handle_arrival(&mut self) {
        let Some((arrival, prompt)) = self.next_arrival.take() else {
            return;
        };
        if self.random.random_bool(self.scenario.disconnect_share) {
            let key = self.open_client(&arrival, prompt.clone(), false);
            let delay = MAX_TIME_TO_DISCONNECT.mul_f64(self.random.random::<f64>().powi(4));
            self.schedule_client_event(self.now + delay, key, ClientEvent::Disconnect);
        }
        self.open_client(&arrival, prompt, true);
        self.schedule_next_arrival();
    }

    pub(crate) fn handle_client_event(&mut self, key: ClientKey, event: ClientEvent) {
        let Some(client) = self.clients.get(key.slot) else {
            return;
        };
        match event {
            _ if client.serial_number != key.serial_number => {}
            ClientEvent::Retry => self.start_client_attempt(key.slot),
            ClientEvent::Expiry if self.now < client.state.get_expiry() => {}
            ClientEvent::Expiry | ClientEvent::Disconnect => {
                self.close_connection(key.slot);
                self.fail_client(key.slot, CompletionError::TimedOut);
            }
        }
    }

    /// Gives an exact timer to each client that expires before `limit`. A timer for every client
    /// would fill the event heap with entries that never fire.
    pub(crate) fn schedule_client_expiries(&mut self, limit: Timestamp) {
        for (slot, client) in &self.clients {
            let expiry = client.state.get_expiry();
            if expiry <= limit {
                let key = ClientKey {
                    slot,
                    serial_number: client.serial_number,
                };
                let event = Event::Client(key, ClientEvent::Expiry);
                self.network.queue.push(expiry.max(self.now), None, event);
            }
        }
    }

    /// The clients of `gateway` have lost their connections, or have given up on its silence.
    pub(crate) fn interrupt_clients(&mut self, gateway: NodeIndex) {
        let is_open = |client: &Client| client.gateway == gateway && client.request_id.is_some();
        let clients = self.clients.iter().filter(|(_, client)| is_open(client));
        for slot in clients.map(|(slot, _)| slot).collect::<Vec<_>>() {
            self.interrupt_client(slot);
        }
    }

    #[inline]
    pub(crate) fn handle_request_event(&mut self, id: RequestId, event: RequestEvent) {
        let (slot, elapsed) = (get_client_slot(id), self.now - self.origin);
        let Some(client) = self
            .clients
            .get_mut(slot)
            .filter(|client| client.request_id == Some(id))
        else {
            if !self.abandoned_requests.contains(&id) {
                let describe = || format!("request {id} had {event:?} after its outcome");
                self.violations
                    .add_violation(ViolationKind::DuplicateOutcome, describe);
            }
            return;
        };
        let error = match event {
            RequestEvent::Admitted { after } => {
                return client.record.record_response(Some(id), Some(after), false);
            }
            RequestEvent::Tokens(tokens) => {
                client.state.handle_tokens(tokens);
                return client.record.record_tokens(elapsed, tokens.len());
            }
            RequestEvent::Completed {
                started_attempt_count: 2..,
                ..
            } if self.scenario.planted_bug == Some(PlantedBug::DropMigratedOutcome) => return,
            RequestEvent::Completed {
                tokens,
                finish_reason,
                cached_tokens,
                ..
            } => {
                client.state.handle_tokens(tokens);
                client.record.record_tokens(elapsed, tokens.len());
                client.record.cached_tokens = cached_tokens.min(client.record.prompt_tokens);
                return self.finish_client(slot, Outcome::Completed, Some(finish_reason));
            }
            RequestEvent::Refused(refusal) => {
                client.record.record_response(Some(id), None, true);
                *self
                    .monitor
                    .error_counts
                    .entry(refusal.as_str())
                    .or_default() += 1;
                CompletionError::Refused {
                    message: refusal.as_str().to_owned(),
                    retry_after: None,
                }
            }
            RequestEvent::Failed(failure) => {
                *self
                    .monitor
                    .error_counts
                    .entry(failure.as_str())
                    .or_default() += 1;
                CompletionError::Failed {
                    message: failure.as_str().to_owned(),
                }
            }
        };
        let error = client.state.handle_error(error);
        self.fail_client(slot, error);
    }

    fn open_client(
        &mut self,
        arrival: &Arrival,
        prompt: Arc<Prompt>,
        is_scored: bool,
    ) -> ClientKey {
        let gateway_count = self.scenario.topology.gateways as usize;
        let first_gateway = arrival.index as usize % gateway_count;
        self.serial_number += 1;
        let serial_number = self.serial_number;
        let slot = self.clients.insert(Client {
            request_id: None,
            record: RequestRecord::new(arrival),
            state: CompletionState::new(
                self.now,
                arrival.limits,
                arrival.timeout,
                first_gateway,
                gateway_count,
            ),
            gateway: 0,
            serial_number,
            prompt,
            limits: arrival.limits,
            is_scored,
            plan: None,
        });
        self.start_client_attempt(slot);
        ClientKey {
            slot,
            serial_number,
        }
    }

    fn start_client_attempt(&mut self, slot: usize) {
        let (now, elapsed) = (self.now, self.now - self.origin);
        let first_gateway = self.scenario.topology.get_nodes(Role::Gateway).start;
        let client = &mut self.clients[slot];
        let attempt = client
            .state
            .start_attempt(now, |index| self.nodes[first_gateway + index].is_healthy());
        client.gateway = first_gateway + attempt.gateway_index;
        client.record.record_attempt(elapsed, attempt.gateway_index);
        if !self.network.hosts[client.gateway].is_running
            || self.nodes[client.gateway].is_known_silent
        {
            return self.interrupt_client(slot);
        }
        self.serial_number += 1;
        let id = RequestId(self.serial_number << SLOT_BITS | slot as u64);
        client.request_id = Some(id);
        client.plan = None;
        client.state.handle_sent(now);
        client.record.record_sent(elapsed);
        let prompt = match client.state.get_tokens() {
            [] => client.prompt.clone(),
            tokens => Arc::new(extend_prompt(
                &client.prompt,
                tokens,
                self.config.model.block_tokens,
            )),
        };
        let tenant = &self.plan.tenants[usize::from(client.record.tenant_index)];
        let submission = Box::new(Submission {
            id,
            arrived_at: now,
            prompt,
            limits: attempt.limits,
            tenant: TenantId::from_name(&tenant.name),
            priority: tenant.priority.into(),
            timeout: attempt.timeout,
        });
        let (gateway, prompt_tokens) = (client.gateway, client.record.prompt_tokens);
        let input = if self.random.random_bool(self.scenario.estimate_share) {
            let prompt = Input::ProvidePrompt(id, submission.prompt.clone(), submission.limits);
            let delay = MAX_TOKENIZING_TIME.mul_f64(self.random.random::<f64>().powi(3));
            self.delay_input(gateway, delay, prompt);
            Input::SubmitEstimate(submission, prompt_tokens)
        } else {
            Input::Submit(submission)
        };
        self.network.ready_inputs.push_back((gateway, input));
    }

    fn interrupt_client(&mut self, slot: usize) {
        self.close_connection(slot);
        let client = &mut self.clients[slot];
        client.record.record_interruption();
        let key = ClientKey {
            slot,
            serial_number: client.serial_number,
        };
        match client
            .state
            .handle_interruption("the gateway is down or silent")
        {
            Ok(delay) => self.schedule_client_event(self.now + delay, key, ClientEvent::Retry),
            Err(error) => self.fail_client(slot, error),
        }
    }

    fn close_connection(&mut self, slot: usize) {
        let client = &mut self.clients[slot];
        if let Some(id) = client.request_id.take() {
            self.abandoned_requests.insert(id);
            self.network
                .ready_inputs
                .push_back((client.gateway, Input::Cancel(id)));
        }
    }

    fn fail_client(&mut self, slot: usize, error: CompletionError) {
        if !matches!(error, CompletionError::Refused { .. }) {
            tracing::debug!(time = ?self.now - self.origin, index = self.clients[slot].record.index, %error);
            self.clients[slot].record.message = Some(error.to_string());
        }
        self.finish_client(slot, Outcome::from(&error), None);
    }

    fn finish_client(
        &mut self,
        slot: usize,
        outcome: Outcome,
        finish_reason: Option<FinishReason>,
    ) {
        let Client {
            mut record,
            state,
            prompt,
            limits,
            is_scored,
            ..
        } = self.clients.remove(slot);
        if is_scored {
            record.record_outcome(self.now - self.origin, outcome);
            let tokens = state.into_tokens();
            self.checker.add_answer(Answer {
                record,
                prompt,
                limits,
                tokens,
                finish_reason,
            });
        }
    }

    fn schedule_client_event(&mut self, at: Timestamp, key: ClientKey, event: ClientEvent) {
        self.network.queue.push(at, None, Event::Client(key, event));
    }
}
