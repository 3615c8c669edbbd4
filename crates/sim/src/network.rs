//! A node's connections: latency, FIFO order, and the faults that hold or break them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use kvfleet_protocol::{NetworkCommand, NetworkEvent, NodeInfo, RedialSchedule, Role, Timestamp};
use rand::Rng;

use crate::FaultKind;
use crate::degradation::Degradation;
use crate::event::{ConnectionId, Event, Input, Packet};
use crate::node::Process;
use crate::payload_mode::PayloadMode;
use crate::shard::Shard;
use crate::topology::{NodeIndex, Topology, to_node_id, to_node_index};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// One way, and positive.
    pub latency: Duration,
    /// The most that a random extra adds to `latency`.
    pub latency_jitter: Duration,
    /// Added to everything that a worker sends to a scheduler.
    pub report_delay: Duration,
    /// The total link rate of a domain's workers, over the rate of its uplink.
    pub oversubscription: f64,
    /// The rate of a zone's link, as a share of the total link rate of its workers.
    pub zone_link_share: f64,
}

impl NetworkConditions {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            !self.get_fabric_delay().is_zero(),
            "--latency must be positive, and at least 2ns"
        );
        ensure!(
            (1.0..=10_000.0).contains(&self.oversubscription),
            "--oversubscription is {}, but must be from 1 to 10000",
            self.oversubscription
        );
        ensure!(
            self.zone_link_share >= 0.0001,
            "--zone-link-share is {}, but must be at least 0.01%",
            self.zone_link_share
        );
        Ok(())
    }

    /// Returns the least delay of a packet to the shared links, and from them.
    #[inline]
    pub(crate) fn get_fabric_delay(&self) -> Duration {
        self.latency / 2
    }

    /// Returns the delay of a packet without jitter.
    #[inline]
    pub(crate) fn get_least_delay(
        &self,
        topology: Topology,
        sender: NodeIndex,
        receiver: NodeIndex,
    ) -> Duration {
        if receiver < topology.schedulers as usize && sender >= topology.get_workers().start {
            self.latency + self.report_delay
        } else {
            self.latency
        }
    }
}

/// Packets from a member of `senders` to a member of `receivers` do not pass.
#[derive(Clone)]
pub(crate) struct Partition {
    pub fault_index: usize,
    pub senders: Vec<bool>,
    pub receivers: Vec<bool>,
}

/// The faults that every shard must know of.
#[derive(Clone, Default)]
pub(crate) struct NetworkFaults {
    pub partitions: Vec<Partition>,
    pub paused_nodes: Vec<NodeIndex>,
    pub unreachable_nodes: Vec<NodeIndex>,
    /// By node, kind and fault index. A slow uplink has the index of its link in place of a node.
    pub degradations: BTreeMap<(NodeIndex, FaultKind, usize), Degradation>,
}

impl NetworkFaults {
    /// Returns the first active degradation of `kind` on `node`.
    #[inline]
    pub fn find_degradation(&self, node: NodeIndex, kind: FaultKind) -> Option<Degradation> {
        if self.degradations.is_empty() {
            return None;
        }
        let mut matches = (self.degradations).range((node, kind, 0)..=(node, kind, usize::MAX));
        matches.next().map(|(_, &degradation)| degradation)
    }

    #[inline]
    pub fn is_partitioned(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        let mut partitions = self.partitions.iter();
        partitions.any(|partition| partition.senders[sender] && partition.receivers[receiver])
    }

    #[inline]
    pub fn is_blocked(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        self.paused_nodes.contains(&receiver) || self.is_partitioned(sender, receiver)
    }
}

/// One node's side of its control connection to one peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct PeerLink {
    connection: Option<ConnectionId>,
    pub is_connected: bool,
    is_dialing: bool,
    dialed_at: Timestamp,
    redial_schedule: RedialSchedule,
}

impl<E: PayloadMode> Shard<E> {
    #[inline]
    pub(crate) fn execute_command(&mut self, node: NodeIndex, command: NetworkCommand) {
        match command {
            NetworkCommand::Send(peer, message) => {
                let peer = to_node_index(peer);
                if let PeerLink {
                    connection: Some(connection),
                    is_connected: true,
                    ..
                } = *self.get_link(node, peer)
                {
                    self.send_packet(node, peer, Packet::Control(connection, message));
                }
            }
            NetworkCommand::Dial(peer) => {
                self.get_link(node, to_node_index(peer)).is_dialing = true;
                self.dial_peer(node, to_node_index(peer));
            }
            NetworkCommand::Forget(peer) => {
                self.get_link(node, to_node_index(peer)).is_dialing = false;
                self.close_link(node, to_node_index(peer));
            }
            NetworkCommand::Reset(peer) => self.close_link(node, to_node_index(peer)),
        }
    }

    pub(crate) fn dial_peer(&mut self, node: NodeIndex, peer: NodeIndex) {
        if let PeerLink {
            is_dialing: true,
            connection: None,
            ..
        } = *self.get_link(node, peer)
        {
            let host = self.get_node_mut(node);
            host.dial_count += 1;
            let (connection, incarnation) = (host.dial_count, host.incarnation);
            let now = self.now;
            let link = self.get_link(node, peer);
            (link.connection, link.dialed_at) = (Some(connection), now);
            let timeout = Event::DialTimeout {
                node,
                peer,
                connection,
            };
            self.schedule_event(node, RedialSchedule::ATTEMPT_TIMEOUT, timeout);
            self.send_packet(
                node,
                peer,
                Packet::Dial {
                    connection,
                    incarnation,
                },
            );
        }
    }

    pub(crate) fn expire_dial(
        &mut self,
        node: NodeIndex,
        peer: NodeIndex,
        connection: ConnectionId,
    ) {
        let link = self.get_link(node, peer);
        if link.connection == Some(connection) && !link.is_connected {
            self.close_link(node, peer);
        }
    }

    /// Schedules the arrival of a packet that is not lost.
    #[inline]
    pub(crate) fn post_packet(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        let (conditions, topology) = (self.setup.scenario.network, self.setup.scenario.topology);
        let sent_at = self.queue_on_egress(sender, receiver, &packet);
        let is_cross_domain = self.fabric.is_cross_domain(sender, receiver);
        let mut at = match is_cross_domain {
            true => sent_at + conditions.get_fabric_delay(),
            false => sent_at + conditions.get_least_delay(topology, sender, receiver),
        };
        let host = self.get_node_mut(sender);
        if !conditions.latency_jitter.is_zero() {
            // The cube keeps most packets quick and a few slow.
            at += conditions
                .latency_jitter
                .mul_f64(host.random.random::<f64>().powi(3));
            let last_arrival = host.last_arrivals.entry(receiver).or_default();
            at = at.max(*last_arrival);
            *last_arrival = at;
        }
        if is_cross_domain {
            return self.post_transit(at, sender, receiver, packet);
        }
        let key = host.keys.create_key(at);
        self.post_event(
            receiver,
            key,
            Event::Packet {
                sender: sender as u16,
                receiver: receiver as u16,
                was_queued: sent_at > self.now,
                packet,
            },
        );
    }

    #[inline]
    pub(crate) fn hold_or_deliver_packet(
        &mut self,
        sender: NodeIndex,
        node: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        if self.faults.is_blocked(sender, node)
            || self.get_node(node).held_packets.contains_key(&sender)
        {
            self.get_node_mut(node)
                .held_packets
                .entry(sender)
                .or_default()
                .push(packet);
        } else {
            self.deliver_packet(sender, node, packet);
        }
    }

    /// Schedules the held packets of `node`, after a fault has ended.
    pub(crate) fn schedule_held_packets(&mut self, node: NodeIndex) {
        let senders: Vec<_> = self.get_node(node).held_packets.keys().copied().collect();
        for sender in senders {
            let delay = self
                .setup
                .scenario
                .network
                .latency
                .mul_f64(self.get_node_mut(node).random.random());
            self.schedule_event(
                node,
                delay,
                Event::ReleasePackets {
                    sender,
                    receiver: node,
                },
            );
        }
    }

    pub(crate) fn release_packets(&mut self, sender: NodeIndex, node: NodeIndex) {
        if !self.faults.is_blocked(sender, node) {
            for packet in self
                .get_node_mut(node)
                .held_packets
                .remove(&sender)
                .unwrap_or_default()
            {
                self.deliver_packet(sender, node, packet);
                self.dispatch_ready_inputs();
            }
        }
    }

    /// Closes the node's side of every connection with `peer`. What is in flight is lost.
    pub(crate) fn break_connections(&mut self, node: NodeIndex, peer: NodeIndex) {
        if peer < self.get_node(node).links.len() {
            self.close_link(node, peer);
        }
        self.break_streams(node, peer);
    }

    #[inline]
    fn deliver_packet(&mut self, peer: NodeIndex, node: NodeIndex, packet: Packet<E::Payload>) {
        let host = self.get_node(node);
        let is_listening = host.process.is_some() && !self.faults.unreachable_nodes.contains(&node);
        let own_incarnation = host.incarnation;
        let open_connection = |shard: &mut Self| shard.get_link(node, peer).connection;
        match packet {
            Packet::Control(connection, message) if open_connection(self) == Some(connection) => {
                let event = NetworkEvent::Received(to_node_id(peer), message);
                self.dispatch_input(node, Input::Network(event));
            }
            Packet::FetchReply(stream, reply) if stream.reader_incarnation == own_incarnation => {
                self.dispatch_input(node, Input::FetchReply(stream.fetch, reply));
            }
            Packet::Flow(message) => self.dispatch_input(node, Input::Flow(message)),
            Packet::FetchRequest(stream, request) if is_listening => {
                self.dispatch_input(node, Input::OutboundRequest(peer, stream, request));
            }
            Packet::FetchRequest(stream, _) => {
                self.send_packet(node, peer, Packet::CloseOutbound(stream))
            }
            Packet::CloseOutbound(stream) if stream.reader_incarnation == own_incarnation => {
                self.dispatch_input(node, Input::FetchClosed(stream.fetch));
            }
            Packet::CloseFetch(stream) => {
                if let Some(Process::Worker(process)) = &self.get_node(node).process
                    && let Some(outbound) = process.find_outbound(peer, stream)
                {
                    self.dispatch_input(node, Input::OutboundClosed(outbound));
                }
            }
            Packet::Dial {
                connection,
                incarnation,
            } if is_listening => {
                self.close_link(node, peer);
                self.send_packet(
                    node,
                    peer,
                    Packet::Accept {
                        connection,
                        incarnation: own_incarnation,
                    },
                );
                self.establish_link(node, peer, connection, incarnation);
            }
            Packet::Dial { connection, .. } => {
                self.send_packet(node, peer, Packet::CloseControl(connection))
            }
            Packet::Accept {
                connection,
                incarnation,
            } if open_connection(self) == Some(connection) => {
                self.establish_link(node, peer, connection, incarnation);
            }
            Packet::CloseControl(connection) if open_connection(self) == Some(connection) => {
                self.close_link(node, peer)
            }
            Packet::ProcessExit => self.break_connections(node, peer),
            // The rest belong to connections that this side has closed.
            _ => {}
        }
    }

    fn establish_link(
        &mut self,
        node: NodeIndex,
        peer: NodeIndex,
        connection: ConnectionId,
        incarnation: u32,
    ) {
        let link = self.get_link(node, peer);
        (link.connection, link.is_connected) = (Some(connection), true);
        let event = self.describe_connection(peer, incarnation);
        self.ready_inputs.push_back((node, Input::Network(event)));
    }

    pub(crate) fn describe_connection(&self, peer: NodeIndex, incarnation: u32) -> NetworkEvent {
        let topology = self.setup.scenario.topology;
        let role = topology.get_role(peer);
        let info = NodeInfo {
            id: to_node_id(peer),
            role,
            name: topology.get_name(peer),
            incarnation: incarnation.into(),
            location: topology.get_location(peer),
            deployment: self
                .setup
                .deployments
                .get_node_entry(peer)
                .deployment
                .clone(),
        };
        let is_listed = role == Role::Scheduler && !self.unlisted_schedulers.contains(&peer);
        let scheduler_rank =
            is_listed.then(|| self.setup.scenario.list_fleet_nodes(peer, 0..peer).len() as u32);
        NetworkEvent::Connected {
            peer: Box::new(info),
            scheduler_rank,
        }
    }

    fn close_link(&mut self, node: NodeIndex, peer: NodeIndex) {
        let link = self.get_link(node, peer);
        let Some(connection) = link.connection.take() else {
            return;
        };
        let was_connected = std::mem::take(&mut link.is_connected);
        if link.is_dialing {
            let (now, jitter) = (self.now, self.get_node_mut(node).random.random());
            let link = self.get_link(node, peer);
            if was_connected {
                link.redial_schedule.record_connection(now - link.dialed_at);
            }
            let delay = (link.dialed_at + link.redial_schedule.take_interval(jitter)) - now;
            self.schedule_event(node, delay, Event::Redial { node, peer });
        }
        self.send_packet(node, peer, Packet::CloseControl(connection));
        if was_connected {
            let event = NetworkEvent::Disconnected(to_node_id(peer));
            self.ready_inputs.push_back((node, Input::Network(event)));
        }
    }

    #[inline]
    fn get_link(&mut self, node: NodeIndex, peer: NodeIndex) -> &mut PeerLink {
        let links = &mut self.get_node_mut(node).links;
        if links.len() <= peer {
            links.resize(peer + 1, PeerLink::default());
        }
        &mut links[peer]
    }
}
