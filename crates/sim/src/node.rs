//! The life cycle of a node's process, and the drivers of schedulers and gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_gateway::requests::{LeaseTask, Output, RequestCounters, RequestManager};
use kvfleet_model::mix;
use kvfleet_protocol::{
    DeletionRequest, Message, NetworkCommand, NetworkEvent, PlanReply, Role, Timestamp,
    TrafficRules,
};
use kvfleet_scheduler::Scheduler;
use kvfleet_scheduler::deletion::{DurableLog, SchedulerMetadata};
use kvfleet_store::{SavedLog, TornWrite};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::clients::GatewayStatus;
use crate::devices::Devices;
use crate::drives::Drives;
use crate::event::{ClientInput, Event, Input, Packet};
use crate::network::PeerLink;
use crate::payload_mode::PayloadMode;
use crate::queue::KeySource;
use crate::shard::Shard;
use crate::topology::{NodeIndex, to_node_id};
use crate::worker::{SimulatedWorker, WorkerProcess};
use crate::{PlantedBug, Scenario};

pub(crate) enum Process<E: PayloadMode> {
    Scheduler(Box<Scheduler>),
    Gateway(Box<RequestManager<()>>),
    Worker(Box<WorkerProcess<E>>),
}

/// How a gateway's HTTP side shuts down. Its state machine takes no part in that.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DrainPhase {
    Serving,
    /// `/health` fails, but requests are served for `gateway.drain_delay`.
    Delaying,
    /// The listener is closed, and the process exits with its last request.
    Closed,
}

/// A machine, which outlives its processes. `repr(C)` keeps what every event reads at the start.
#[repr(C)]
pub(crate) struct Node<E: PayloadMode> {
    pub process: Option<Process<E>>,
    pub incarnation: u32,
    pub dial_count: u32,
    pub keys: KeySource,
    pub devices: Devices,
    /// By peer index.
    pub links: Vec<PeerLink>,
    /// By sender: what has arrived while the node was paused or cut off.
    pub held_packets: BTreeMap<NodeIndex, Vec<Packet<E::Payload>>>,
    pub is_corrupting: bool,
    /// By receiver. It keeps packets in order under latency jitter.
    pub last_arrivals: BTreeMap<NodeIndex, Timestamp>,
    pub random: Xoshiro256PlusPlus,
    pub name: String,
    pub speed_factor: f64,
    /// The role that an elastic worker starts in, or `Role::Auto` for none.
    pub saved_role: Role,
    pub drives: Drives<E::Payload>,
    /// The process crashes in its next SSD write, of which this part reaches the disk.
    pub next_torn_write: Option<TornWrite>,
    /// The disk of a scheduler.
    pub saved_log: SavedLog<SchedulerMetadata>,
    saved_rules: TrafficRules,
    /// Those of a gateway's processes that have ended.
    pub past_counters: Vec<RequestCounters>,
    drain_phase: DrainPhase,
    /// What became due while the process was paused.
    deferred_inputs: Vec<Input<E::Payload>>,
}

impl<E: PayloadMode> Node<E> {
    pub fn new(scenario: &Scenario, node: NodeIndex) -> Self {
        let topology = scenario.topology;
        // Stragglers are spread evenly over the workers of each role.
        let position = (node - topology.get_nodes(topology.get_role(node)).start) as f64;
        let count_stragglers = |node_count: f64| (node_count * scenario.straggler_share).round();
        let is_straggler = count_stragglers(position + 1.0) > count_stragglers(position);
        Self {
            process: None,
            incarnation: 0,
            dial_count: 0,
            keys: KeySource::new(node),
            devices: Devices::default(),
            links: Vec::new(),
            held_packets: BTreeMap::new(),
            is_corrupting: false,
            last_arrivals: BTreeMap::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(mix(scenario.workload.seed) ^ node as u64),
            name: topology.get_name(node),
            speed_factor: if is_straggler {
                scenario.straggler_speed
            } else {
                1.0
            },
            saved_role: topology.get_role(node),
            drives: Drives::default(),
            next_torn_write: None,
            saved_log: SavedLog::default(),
            saved_rules: TrafficRules::default(),
            past_counters: Vec::new(),
            drain_phase: DrainPhase::Serving,
            deferred_inputs: Vec::new(),
        }
    }

    pub fn get_worker(&self) -> Option<&SimulatedWorker<E::Payload>> {
        match &self.process {
            Some(Process::Worker(process)) => Some(&process.worker),
            _ => None,
        }
    }
}

/// Returns whether `message` belongs to one request's exchange with a gateway.
fn is_frame(message: &Message) -> bool {
    matches!(
        message,
        Message::PlanReply(_)
            | Message::ReserveReply(..)
            | Message::PrefillFinished { .. }
            | Message::Tokens(_)
            | Message::Aborted(..)
    )
}

impl<E: PayloadMode> Shard<E> {
    pub(crate) fn restart_node(&mut self, node: NodeIndex) {
        self.stop_node(node);
        let ssd_count = self.setup.config.hardware.ssd_count;
        let host = self.get_node_mut(node);
        host.incarnation += 1;
        // A paused node without a process collects the results of its last process's jobs.
        host.deferred_inputs.clear();
        host.next_torn_write = None;
        host.drain_phase = DrainPhase::Serving;
        let seed = host.random.random();
        host.drives.record_start(seed, ssd_count);
        self.setup
            .deployments
            .assign_version(node, self.now - self.setup.origin);
        let (config, topology) = (&self.setup.config, self.setup.scenario.topology);
        let role = topology.get_role(node);
        self.get_node_mut(node).process = Some(match role {
            Role::Scheduler => Process::Scheduler(Box::new(self.create_scheduler(node, seed))),
            Role::Gateway => Process::Gateway(Box::new(RequestManager::new(config, seed))),
            role => Process::Worker(Box::new(self.create_worker(node, role, seed))),
        });
        // Two schedulers share one connection, which the later one dials.
        let schedulers = 0..node.min(topology.schedulers as usize);
        for scheduler in self.setup.scenario.list_fleet_nodes(node, schedulers) {
            self.execute_command(node, NetworkCommand::Dial(to_node_id(scheduler)));
        }
        self.ready_inputs.push_back((node, Input::Timeout));
    }

    fn create_scheduler(&self, node: NodeIndex, seed: u64) -> Scheduler {
        let host = self.get_node(node);
        let log = DurableLog {
            name: host.name.clone(),
            incarnation: host.incarnation.into(),
            saved: host.saved_log.clone(),
        };
        let mut scheduler = Scheduler::new(&self.setup.config, seed, self.now, Some(log));
        scheduler.merge_traffic_rules(&host.saved_rules);
        let scenario = &self.setup.scenario;
        let schedulers =
            scenario.list_fleet_nodes(node, scenario.topology.get_nodes(Role::Scheduler));
        let scheduler_count = schedulers.len() - self.unlisted_schedulers.len();
        scheduler
            .get_deletions_mut()
            .set_scheduler_count(scheduler_count);
        scheduler.handle_network_event(self.now, self.describe_connection(node, host.incarnation));
        scheduler
    }

    pub(crate) fn stop_node(&mut self, node: NodeIndex) {
        let host = self.get_node_mut(node);
        let Some(process) = host.process.take() else {
            return;
        };
        host.deferred_inputs.clear();
        host.links.clear();
        self.ready_inputs.retain(|(receiver, _)| *receiver != node);
        self.set_timeout(node, None);
        for peer in (0..self.setup.shard_indices.len()).filter(|&peer| peer != node) {
            self.send_packet(node, peer, Packet::ProcessExit);
        }
        match process {
            Process::Scheduler(scheduler) => self
                .get_node_mut(node)
                .saved_rules
                .clone_from(scheduler.get_traffic_rules()),
            Process::Gateway(gateway) => {
                self.get_node_mut(node)
                    .past_counters
                    .push(gateway.get_counters());
                self.set_gateway_status(node, GatewayStatus::Unreachable);
            }
            Process::Worker(process) => self.check_stopped_worker(node, &process),
        }
    }

    /// A real process may see its timer or its sockets first, so both orders occur.
    pub(crate) fn resume_node(&mut self, node: NodeIndex) {
        let host = self.get_node_mut(node);
        let (inputs, delay_factor) = (
            std::mem::take(&mut host.deferred_inputs),
            host.random.random_range(0.0..2.0),
        );
        self.ready_inputs
            .extend(inputs.into_iter().map(|input| (node, input)));
        self.delay_input(
            node,
            self.setup.scenario.network.latency.mul_f64(delay_factor),
            Input::Timeout,
        );
    }

    pub(crate) fn delay_input(
        &mut self,
        node: NodeIndex,
        delay: Duration,
        input: Input<E::Payload>,
    ) {
        let incarnation = self.get_node(node).incarnation;
        self.schedule_event(
            node,
            delay,
            Event::DelayedInput {
                node,
                incarnation,
                input: Box::new(input),
            },
        );
    }

    /// Passes `input` to the node's state machine and executes its outputs.
    pub(crate) fn dispatch_input(&mut self, node: NodeIndex, input: Input<E::Payload>) {
        if self.faults.paused_nodes.contains(&node) {
            self.set_timeout(node, None);
            if !matches!(input, Input::Timeout) {
                self.get_node_mut(node).deferred_inputs.push(input);
            }
            return;
        }
        // The process leaves its node for the call, so that its driver can use the shard.
        let Some(mut process) = self.get_node_mut(node).process.take() else {
            return;
        };
        if let Input::Network(event) = &input {
            tracing::trace!(time = ?self.now - self.setup.origin, node = self.get_node(node).name, ?event);
        }
        let (timeout, has_exited) = match &mut process {
            Process::Scheduler(scheduler) => {
                self.drive_scheduler(node, scheduler, input);
                (scheduler.poll_timeout(), false)
            }
            Process::Gateway(gateway) => {
                self.drive_gateway(node, gateway, input);
                let is_drained = self.get_node(node).drain_phase == DrainPhase::Closed
                    && gateway.get_state().open_request_count == 0;
                (gateway.poll_timeout(), is_drained)
            }
            Process::Worker(process) => {
                let has_exited = self.drive_worker(node, process, input);
                (process.worker.poll_timeout(), has_exited)
            }
        };
        self.get_node_mut(node).process = Some(process);
        self.set_timeout(node, timeout);
        if has_exited {
            self.stop_node(node);
        }
    }

    /// Lets the traffic of `node` move that an ended fault has held.
    pub(crate) fn unblock_node(&mut self, node: NodeIndex) {
        self.schedule_held_packets(node);
        if self.get_node(node).get_worker().is_some() {
            self.ready_inputs.push_back((node, Input::FlushOutbound));
        }
    }

    fn drive_scheduler(
        &mut self,
        node: NodeIndex,
        scheduler: &mut Scheduler,
        input: Input<E::Payload>,
    ) {
        match input {
            Input::Network(event) => scheduler.handle_network_event(self.now, event),
            Input::Timeout => scheduler.handle_timeout(self.now),
            Input::SetRules(rules) => scheduler.merge_traffic_rules(&rules),
            Input::Decommission(worker) => {
                scheduler.decommission_worker(&self.setup.scenario.topology.get_name(worker))
            }
            Input::LogWrite(write) => {
                self.get_node_mut(node).saved_log.apply_write(&write);
                scheduler.get_deletions_mut().finish_write(self.now);
            }
            _ => {}
        }
        if let Some(write) = scheduler.get_deletions_mut().poll_write() {
            let delay = self.setup.scenario.max_job_delay;
            self.delay_input(node, delay, Input::LogWrite(Box::new(write)));
        }
        while let Some(command) = scheduler.poll_output() {
            if let NetworkCommand::Send(
                _,
                Message::PlanReply(PlanReply {
                    attempt,
                    result: Err(_),
                    ..
                }),
            ) = &command
            {
                tracing::debug!(
                    time = ?self.now - self.setup.origin,
                    node = self.get_node(node).name,
                    decision = ?scheduler.find_decisions(attempt.request).last(),
                    "refused"
                );
            }
            self.execute_command(node, command);
        }
    }

    fn set_gateway_status(&mut self, node: NodeIndex, status: GatewayStatus) {
        if let Some(clients) = &mut self.clients {
            clients.set_gateway_status(self.now, node, status);
        }
    }

    fn drive_gateway(
        &mut self,
        node: NodeIndex,
        gateway: &mut RequestManager<()>,
        input: Input<E::Payload>,
    ) {
        let now = self.now;
        if (self.setup.scenario.rate_limits_end).is_some_and(|end| now - self.setup.origin >= end) {
            gateway.set_tenants(&BTreeMap::new());
        }
        match input {
            Input::Network(event) => {
                self.frame_count += u64::from(
                    matches!(&event, NetworkEvent::Received(_, message) if is_frame(message)),
                );
                if let NetworkEvent::Received(_, Message::Tokens(batch)) = &event
                    && let Some(clients) = &mut self.clients
                {
                    clients.preload_request_ids(batch);
                }
                gateway.handle_network_event(now, event);
            }
            Input::Timeout => gateway.handle_timeout(now),
            Input::Drain if self.get_node(node).drain_phase == DrainPhase::Serving => {
                self.get_node_mut(node).drain_phase = DrainPhase::Delaying;
                self.delay_input(
                    node,
                    self.setup.config.gateway.drain_delay,
                    Input::CloseListener,
                );
            }
            Input::CloseListener => self.get_node_mut(node).drain_phase = DrainPhase::Closed,
            Input::Client(input) => apply_client_input(now, gateway, input),
            Input::Delete(scope) => {
                let id = self.deletions.len() as u64;
                self.deletions.push((gateway.get_owner(scope), None));
                gateway.request_deletion(now, id, scope.tenant, DeletionRequest::Delete(scope));
            }
            _ => {}
        }
        while let Some((task, clients)) = gateway.poll_lease_task().zip(self.clients.as_mut()) {
            match task {
                LeaseTask::Claim(id, terms, claim) => {
                    let mut result = clients.streams.write_claim(terms.stream, id, claim);
                    if self.setup.scenario.planted_bug == Some(PlantedBug::GrantEveryClaim) {
                        result = result.or(Ok(0));
                    }
                    let input = Input::Client(ClientInput::FinishClaim(id, result));
                    self.delay_input(node, self.setup.scenario.max_job_delay, input);
                }
                // Its client attaches by itself.
                LeaseTask::Adopt(_, terms) if clients.streams.is_pending(terms.stream) => {}
                LeaseTask::Adopt(worker, terms) => gateway.decline_offer(now, worker, terms.stream),
                LeaseTask::SaveCachedTokens(..) => {}
            }
        }
        while let Some((id, outcome)) = gateway.poll_deletion_outcome() {
            self.deletions[id as usize].1 = Some(outcome);
        }
        let status = match self.get_node(node).drain_phase {
            DrainPhase::Serving if gateway.is_ready() => GatewayStatus::Healthy,
            DrainPhase::Serving | DrainPhase::Delaying => GatewayStatus::Unhealthy,
            DrainPhase::Closed => GatewayStatus::Closed,
        };
        self.set_gateway_status(node, status);
        while let Some(output) = gateway.poll_output() {
            match output {
                Output::Network(NetworkCommand::Send(_, Message::RateUpdates(_)))
                    if self.setup.scenario.planted_bug == Some(PlantedBug::DropRateUpdates) => {}
                Output::CacheUsage { .. } => {}
                Output::Request {
                    id,
                    event,
                    received_tokens,
                    ..
                } => match &mut self.clients {
                    Some(clients) => {
                        clients.check_rate_limits(now, id, &event, received_tokens.len());
                        clients.handle_request_event(now, id, event)
                    }
                    None => self.responses[id.0 as usize].record_event(&event),
                },
                Output::Network(NetworkCommand::Send(peer, Message::Reserve(reservation))) => {
                    if let Some(clients) = &mut self.clients {
                        clients.record_plan(&reservation);
                    }
                    let (attempt, deployment) = (reservation.attempt, reservation.deployment);
                    self.execute_command(
                        node,
                        NetworkCommand::Send(peer, Message::Reserve(reservation)),
                    );
                    if self.setup.scenario.planted_bug == Some(PlantedBug::StartBeforeAdmission) {
                        self.execute_command(
                            node,
                            NetworkCommand::Send(peer, Message::Start(attempt, deployment)),
                        );
                    }
                }
                Output::Network(command) => {
                    if let (
                        NetworkCommand::Send(_, Message::Start(attempt, deployment)),
                        Some(clients),
                    ) = (&command, &mut self.clients)
                    {
                        clients.check_start(attempt.request, *deployment);
                    }
                    self.execute_command(node, command);
                }
            }
        }
    }
}

fn apply_client_input(now: Timestamp, gateway: &mut RequestManager<()>, input: ClientInput) {
    match input {
        ClientInput::Submit(submission) => gateway.submit(now, *submission, ()),
        ClientInput::SubmitEstimate(submission, token_count) => {
            gateway.submit_estimate(now, *submission, token_count, ());
        }
        ClientInput::ProvidePrompt(id, prompt, limits, timeout) => {
            gateway.provide_prompt(now, id, prompt, limits, timeout)
        }
        ClientInput::Attach(submission, condition) => {
            let timeout = submission.timeout;
            gateway.attach_stream(now, *submission, condition, timeout, ())
        }
        ClientInput::FinishClaim(id, result) => gateway.finish_claim(now, id, result),
        ClientInput::Cancel(id) => gateway.cancel(now, id),
    }
}
