//! A range of nodes with its own clock and event queue.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_bench::{RunPlan, Violations};
use kvfleet_config::Config;
use kvfleet_gateway::requests::DeletionOutcome;
use kvfleet_protocol::{BlockOwner, RequestId, Timestamp};

use crate::Scenario;
use crate::clients::{ClientAction, Clients};
use crate::degradation::DelayedWork;
use crate::deletion::Response;
use crate::deployments::Deployments;
use crate::event::{Event, Input};
use crate::fabric::Fabric;
use crate::network::NetworkFaults;
use crate::node::Node;
use crate::payload_mode::PayloadMode;
use crate::queue::{Entry, EventKey, EventQueue, KeySource, NodeTimers};
use crate::topology::NodeIndex;

/// More events than this at one instant mean that a state machine makes no progress.
const MAX_EVENTS_PER_INSTANT: u64 = 10_000_000;

/// What stays the same throughout a simulation.
pub(crate) struct Setup<E> {
    pub scenario: Scenario,
    /// The scenario's, adjusted for the workload.
    pub config: Config,
    pub plan: RunPlan,
    pub deployments: Arc<Deployments<E>>,
    /// When the workload starts. Reports and faults count time from here.
    pub origin: Timestamp,
    /// The index of each node's shard.
    pub shard_indices: Vec<u8>,
}

pub(crate) type Mailbox<P> = Vec<Entry<Event<P>>>;

/// Aligned so that no two threads write to one cache line.
#[repr(align(128))]
pub(crate) struct Shard<E: PayloadMode> {
    pub setup: Arc<Setup<E>>,
    pub index: usize,
    pub now: Timestamp,
    pub faults: NetworkFaults,
    pub fabric: Fabric,
    /// The schedulers that run, but are not in the configured list.
    pub unlisted_schedulers: BTreeSet<NodeIndex>,
    pub delayed_work: DelayedWork<E::Payload>,
    pub queue: EventQueue<Event<E::Payload>>,
    /// Inputs that are due at once.
    pub ready_inputs: VecDeque<(NodeIndex, Input<E::Payload>)>,
    /// The events of this step for each other shard.
    pub outboxes: Vec<Mailbox<E::Payload>>,
    /// Present in the shard of the gateways, except in a deletion seed.
    pub clients: Option<Box<Clients>>,
    /// In place of `clients` in a deletion seed, by request id.
    pub responses: Vec<Response>,
    /// The messages about requests that its gateways have received.
    pub frame_count: u64,
    /// `run_events` returns early when `frame_count` reaches this.
    pub frame_limit: u64,
    pub event_count: u64,
    /// For each deletion, the owner whose epoch it ends, and its outcome.
    pub deletions: Vec<(BlockOwner, Option<DeletionOutcome>)>,
    pub prefilled_requests: Vec<RequestId>,
    /// Those that no client's record shows.
    pub violations: Violations,
    first_node: NodeIndex,
    nodes: Vec<Node<E>>,
    timers: NodeTimers,
    client_keys: KeySource,
}

impl<E: PayloadMode> Shard<E> {
    pub fn new(setup: Arc<Setup<E>>, nodes: Range<NodeIndex>, shard_count: usize) -> Self {
        Self {
            index: setup.shard_indices[nodes.start].into(),
            now: Timestamp::ZERO,
            faults: NetworkFaults::default(),
            fabric: Fabric::new(&setup),
            unlisted_schedulers: BTreeSet::new(),
            delayed_work: DelayedWork::default(),
            queue: EventQueue::default(),
            ready_inputs: VecDeque::new(),
            outboxes: (0..shard_count).map(|_| Vec::new()).collect(),
            clients: None,
            responses: Vec::new(),
            frame_count: 0,
            frame_limit: u64::MAX,
            event_count: 0,
            deletions: Vec::new(),
            prefilled_requests: Vec::new(),
            violations: Violations::default(),
            first_node: nodes.start,
            timers: NodeTimers::new(nodes.len()),
            nodes: nodes.map(|node| Node::new(&setup.scenario, node)).collect(),
            client_keys: KeySource::new(setup.shard_indices.len()),
            setup,
        }
    }

    #[inline]
    pub fn get_node(&self, node: NodeIndex) -> &Node<E> {
        &self.nodes[node - self.first_node]
    }

    #[inline]
    pub fn get_node_mut(&mut self, node: NodeIndex) -> &mut Node<E> {
        &mut self.nodes[node - self.first_node]
    }

    #[inline]
    pub fn set_timeout(&mut self, node: NodeIndex, at: Option<Timestamp>) {
        self.timers
            .set_timeout(node - self.first_node, at.map(|at| at.max(self.now)));
    }

    /// Schedules an event of `node`, which is in this shard.
    pub fn schedule_event(&mut self, node: NodeIndex, delay: Duration, event: Event<E::Payload>) {
        let at = self.now + delay;
        let key = self.get_node_mut(node).keys.create_key(at);
        self.queue.push(key, event);
    }

    /// Schedules an event for the shard of any node, at least one network latency from now.
    #[inline]
    pub fn post_event(&mut self, node: NodeIndex, key: EventKey, event: Event<E::Payload>) {
        let (index, entry) = (
            usize::from(self.setup.shard_indices[node]),
            Entry { key, event },
        );
        if index == self.index {
            self.queue_packet(entry);
        } else {
            self.outboxes[index].push(entry);
        }
    }

    /// Empties `entries`, which other shards have posted.
    pub fn receive_events(&mut self, entries: &mut Mailbox<E::Payload>) {
        entries.sort_by_key(|entry| entry.key);
        entries.drain(..).for_each(|entry| self.queue_packet(entry));
    }

    #[inline]
    fn queue_packet(&mut self, entry: Entry<Event<E::Payload>>) {
        if let Event::Packet {
            was_queued: true, ..
        } = entry.event
        {
            return self.queue.push(entry.key, entry.event);
        }
        let is_far = entry.key.at >= self.now + 4 * self.setup.scenario.network.latency;
        self.queue.push_to_lane(is_far, entry);
    }

    /// Handles every event before `end`.
    pub fn run_events(&mut self, end: Timestamp) {
        let last = Timestamp(end.0 - 1);
        let mut first_event_of_instant = self.event_count;
        while self.frame_count < self.frame_limit {
            let (timer_at, timer_index) = self.timers.get_first();
            let entry = self.queue.pop_until(timer_at.min(last));
            let at = entry.as_ref().map_or(timer_at, |entry| entry.key.at);
            if at > last {
                return;
            } else if at > self.now {
                (self.now, first_event_of_instant) = (at, self.event_count);
            }
            self.event_count += 1;
            assert!(
                self.event_count - first_event_of_instant < MAX_EVENTS_PER_INSTANT,
                "virtual time does not advance beyond {:?}",
                self.now - self.setup.origin
            );
            match entry {
                Some(entry) => self.handle_event(entry.event),
                None => self.dispatch_input(self.first_node + timer_index, Input::Timeout),
            }
            self.dispatch_ready_inputs();
        }
    }

    /// Executes what is due at once: the clients' actions and the ready inputs.
    #[inline]
    pub fn dispatch_ready_inputs(&mut self) {
        loop {
            if let Some((node, input)) = self.ready_inputs.pop_front() {
                self.dispatch_input(node, input);
                continue;
            }
            match self
                .clients
                .as_mut()
                .and_then(|clients| clients.actions.pop_front())
            {
                Some(ClientAction::Send(gateway, Duration::ZERO, input)) => {
                    self.dispatch_input(gateway, Input::Client(input))
                }
                Some(ClientAction::Send(gateway, delay, input)) => {
                    self.delay_input(gateway, delay, Input::Client(input))
                }
                Some(ClientAction::Schedule(at, event)) => self
                    .queue
                    .push(self.client_keys.create_key(at), Event::Client(event)),
                None => return,
            }
        }
    }

    #[inline]
    fn handle_event(&mut self, event: Event<E::Payload>) {
        match event {
            Event::Packet {
                sender,
                receiver,
                packet,
                ..
            } => self.queue_on_ingress(sender.into(), receiver.into(), packet),
            Event::Transit(transit) => self.forward_transit(transit),
            Event::ReleasePackets { sender, receiver } => self.release_packets(sender, receiver),
            Event::IngressEnd {
                sender,
                receiver,
                packet,
            } => self.finish_ingress(sender.into(), receiver.into(), packet),
            Event::Retransmit { sender, receiver } => self.retransmit_packets(sender, receiver),
            Event::DialTimeout {
                node,
                peer,
                connection,
            } => self.expire_dial(node, peer, connection),
            Event::Redial { node, peer } => self.dial_peer(node, peer),
            Event::DelayedInput {
                node,
                incarnation,
                input,
            } => {
                if self.get_node(node).incarnation == incarnation {
                    self.dispatch_input(node, *input);
                }
            }
            Event::Client(event) => {
                let now = self.now;
                self.get_clients().handle_event(now, event);
            }
            Event::SsdHit(key) => {
                if let Some(clients) = &mut self.clients {
                    clients.record_ssd_hit(key);
                }
            }
        }
    }

    #[inline]
    pub fn get_clients(&mut self) -> &mut Clients {
        self.clients
            .as_mut()
            .expect("only the gateways' shard handles clients")
    }
}
