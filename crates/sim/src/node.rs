//! The life cycle of a node's process, and the drivers of schedulers and gateways.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_gateway::requests::{Output, RequestManager};
use kvfleet_protocol::{Message, NetworkCommand, NetworkEvent, Role};
use kvfleet_scheduler::Scheduler;
use kvfleet_store::MemoryDisk;
use rand::Rng;

use crate::PlantedBug;
use crate::event::{Event, Input};
use crate::fidelity::Fidelity;
use crate::simulation::Simulation;
use crate::topology::NodeIndex;
use crate::worker::WorkerProcess;

pub(crate) enum Process<E: Fidelity> {
    Scheduler(Box<Scheduler>),
    Gateway(Box<RequestManager<()>>),
    Worker(Box<WorkerProcess<E>>),
}

/// A machine, which outlives its processes.
pub(crate) struct Node<E: Fidelity> {
    pub process: Option<Process<E>>,
    pub name: String,
    pub speed_factor: f64,
    pub disk: MemoryDisk<E::Payload>,
    pub is_corrupting: bool,
    /// Clients have noticed that the gateway is paused.
    pub is_known_silent: bool,
    /// What became due while the process was paused.
    deferred_inputs: VecDeque<Input<E::Payload>>,
}

impl<E: Fidelity> Node<E> {
    pub fn new(name: String, speed_factor: f64) -> Self {
        Self {
            process: None,
            name,
            speed_factor,
            disk: MemoryDisk::default(),
            is_corrupting: false,
            is_known_silent: false,
            deferred_inputs: VecDeque::new(),
        }
    }

    /// Returns what a client's health check of a gateway would find.
    pub fn is_healthy(&self) -> bool {
        matches!(&self.process, Some(Process::Gateway(gateway)) if gateway.is_ready())
            && !self.is_known_silent
    }
}

/// Returns whether `message` belongs to one request's exchange with a gateway.
fn is_frame(message: &Message) -> bool {
    !matches!(
        message,
        Message::Heartbeat | Message::SchedulerHeartbeat(_) | Message::Membership(_)
    )
}

impl<E: Fidelity> Simulation<E> {
    pub(crate) fn restart_node(&mut self, node: NodeIndex) {
        self.stop_node(node);
        let seed = self.random.random();
        self.nodes[node].process = Some(match self.scenario.topology.get_role(node) {
            Role::Scheduler => {
                Process::Scheduler(Box::new(Scheduler::new(&self.config, seed, self.now)))
            }
            Role::Gateway => Process::Gateway(Box::new(RequestManager::new(&self.config, seed))),
            role => Process::Worker(Box::new(self.create_worker(node, role, seed))),
        });
        self.network.start_host(self.now, node);
        self.timers.set_timeout(node, Some(self.now));
    }

    pub(crate) fn stop_node(&mut self, node: NodeIndex) {
        let Some(process) = self.nodes[node].process.take() else {
            return;
        };
        self.nodes[node].deferred_inputs.clear();
        self.nodes[node].is_known_silent = false;
        self.timers.set_timeout(node, None);
        self.network.stop_host(self.now, node);
        match process {
            Process::Scheduler(_) => {}
            Process::Gateway(gateway) => {
                self.monitor.add_gateway_counters(gateway.get_counters());
                self.interrupt_clients(node);
            }
            Process::Worker(process) => self.check_stopped_worker(node, &process),
        }
    }

    pub(crate) fn pause_node(&mut self, node: NodeIndex) {
        self.network.hosts[node].is_paused = self.network.hosts[node].is_running;
        self.timers.set_timeout(node, None);
    }

    /// The caller releases the held packets. A real process may see its timer or its sockets
    /// first, so both orders occur.
    pub(crate) fn resume_node(&mut self, node: NodeIndex) {
        self.network.hosts[node].is_paused = false;
        self.nodes[node].is_known_silent = false;
        let inputs = self.nodes[node].deferred_inputs.drain(..);
        self.network
            .ready_inputs
            .extend(inputs.map(|input| (node, input)));
        let delay = self
            .scenario
            .network
            .latency
            .mul_f64(self.random.random_range(0.0..2.0));
        self.delay_input(node, delay, Input::Timeout);
    }

    pub(crate) fn delay_input(
        &mut self,
        node: NodeIndex,
        delay: Duration,
        input: Input<E::Payload>,
    ) {
        let incarnation = self.network.hosts[node].incarnation;
        let event = Event::DelayedInput {
            node,
            incarnation,
            input: Box::new(input),
        };
        self.network.queue.push(self.now + delay, None, event);
    }

    /// Passes `input` to the node's state machine and executes its outputs.
    #[inline]
    pub(crate) fn dispatch_input(&mut self, node: NodeIndex, input: Input<E::Payload>) {
        if self.network.hosts[node].is_paused {
            return self.nodes[node].deferred_inputs.push_back(input);
        }
        // The process leaves its node for the call, so that its driver can use the simulation.
        let Some(mut process) = self.nodes[node].process.take() else {
            return;
        };
        if let Input::Network(event) = &input {
            tracing::trace!(time = ?self.now - self.origin, node = self.nodes[node].name, ?event);
        }
        let (timeout, has_exited) = match &mut process {
            Process::Scheduler(scheduler) => {
                self.drive_scheduler(node, scheduler, input);
                (scheduler.poll_timeout(), false)
            }
            Process::Gateway(gateway) => {
                self.drive_gateway(node, gateway, input);
                (gateway.poll_timeout(), gateway.is_drained())
            }
            Process::Worker(process) => {
                let has_exited = self.drive_worker(node, process, input);
                (process.worker.poll_timeout(), has_exited)
            }
        };
        self.nodes[node].process = Some(process);
        self.timers
            .set_timeout(node, timeout.map(|at| at.max(self.now)));
        if has_exited {
            self.stop_node(node);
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
            _ => {}
        }
        while let Some(command) = scheduler.poll_output() {
            self.network.execute_command(self.now, node, command);
        }
    }

    fn drive_gateway(
        &mut self,
        node: NodeIndex,
        gateway: &mut RequestManager<()>,
        input: Input<E::Payload>,
    ) {
        let now = self.now;
        match input {
            Input::Network(event) => {
                if matches!(&event, NetworkEvent::Received(_, message) if is_frame(message)) {
                    self.count_frame();
                }
                gateway.handle_network_event(now, event);
            }
            Input::Timeout => gateway.handle_timeout(now),
            Input::Drain => gateway.start_drain(),
            // A paused gateway reads the request only when it resumes.
            Input::Submit(mut submission) => {
                submission.arrived_at = now;
                gateway.submit(now, *submission, ());
            }
            Input::SubmitEstimate(mut submission, token_count) => {
                submission.arrived_at = now;
                gateway.submit_estimate(now, *submission, token_count, ());
            }
            Input::ProvidePrompt(id, prompt, limits) => {
                gateway.provide_prompt(now, id, prompt, limits)
            }
            Input::Cancel(id) => gateway.cancel(now, id),
            _ => {}
        }
        while let Some(output) = gateway.poll_output() {
            match output {
                Output::Request { id, event, .. } => self.handle_request_event(id, event),
                Output::Network(NetworkCommand::Send(peer, Message::Reserve(reservation))) => {
                    self.observe_reservation(peer, &reservation);
                    let start = NetworkCommand::Send(peer, Message::Start(reservation.attempt));
                    self.network.execute_command(
                        now,
                        node,
                        NetworkCommand::Send(peer, Message::Reserve(reservation)),
                    );
                    if self.scenario.planted_bug == Some(PlantedBug::StartBeforeAdmission) {
                        self.network.execute_command(now, node, start);
                    }
                }
                Output::Network(command) => self.network.execute_command(now, node, command),
            }
        }
    }
}
