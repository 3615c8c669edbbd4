//! Connections with latency and FIFO order, and the faults that hold or break them.
//!
//! Bandwidth is not modelled here: the workers' own limiters pace every block.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    Chain, FetchReply, FetchRequest, Message, NetworkCommand, NetworkEvent, NodeInfo, Role,
    Timestamp,
};
use kvfleet_worker::{FetchId, ServeId};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use slotmap::SlotMap;

use crate::event::{Event, Input};
use crate::queue::{EventQueue, Lane};
use crate::topology::{NodeIndex, Topology, to_node_id, to_node_index};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);

/// The side of a channel that opened it: a dialer, or the reader of a fetch stream.
pub(crate) const OPENER: usize = 0;
pub(crate) const ACCEPTOR: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// One way.
    pub latency: Duration,
    /// The most that a random extra adds to `latency`.
    pub latency_jitter: Duration,
    /// Added to everything that a worker sends to a scheduler.
    pub report_delay: Duration,
}

slotmap::new_key_type! { pub(crate) struct ChannelKey; }

pub(crate) enum Packet<P> {
    Hello,
    Control(Message),
    FetchRequest(FetchRequest),
    FetchReply(FetchReply<P>),
    /// Blocks that stay in the holder's memory until the reader takes them.
    UnflushedBlocks(FetchReply<P>),
    Close,
}

pub(crate) struct Stream {
    pub fetch: FetchId,
    pub serve: Option<ServeId>,
    pub chain: Chain,
    /// The holder closed its side before it had finished, so unflushed blocks never leave it.
    pub is_cut: bool,
}

pub(crate) struct Channel<P> {
    pub nodes: [NodeIndex; 2],
    is_open: [bool; 2],
    /// By receiving side, like `held_packets`.
    last_arrival: [Timestamp; 2],
    /// What has arrived while the receiver was paused or cut off.
    held_packets: [VecDeque<Packet<P>>; 2],
    /// `None` for a control connection.
    pub stream: Option<Stream>,
}

/// One node's side of its control connection to one peer.
#[derive(Clone, Copy, Default)]
struct PeerLink {
    channel: Option<ChannelKey>,
    is_connected: bool,
    is_dialing: bool,
    failed_dial_count: u8,
}

#[derive(Clone, Default)]
pub(crate) struct Host {
    pub is_running: bool,
    pub is_paused: bool,
    pub incarnation: u64,
    /// By peer index.
    links: Vec<PeerLink>,
}

/// Packets from a member of `senders` to a member of `receivers` do not pass.
pub(crate) struct Partition {
    pub fault_index: usize,
    pub senders: Vec<bool>,
    pub receivers: Vec<bool>,
}

pub(crate) struct Network<P> {
    pub queue: EventQueue<Event<P>>,
    /// Inputs that are due at once.
    pub ready_inputs: VecDeque<(NodeIndex, Input<P>)>,
    pub hosts: Vec<Host>,
    pub partitions: Vec<Partition>,
    pub channels: SlotMap<ChannelKey, Channel<P>>,
    topology: Topology,
    conditions: NetworkConditions,
    random: Xoshiro256PlusPlus,
}

impl<P> Network<P> {
    pub fn new(topology: Topology, conditions: NetworkConditions, seed: u64) -> Self {
        Self {
            queue: EventQueue::default(),
            ready_inputs: VecDeque::new(),
            hosts: vec![Host::default(); topology.get_node_count()],
            partitions: Vec::new(),
            channels: SlotMap::with_key(),
            topology,
            conditions,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    pub fn start_host(&mut self, now: Timestamp, node: NodeIndex) {
        self.hosts[node].is_running = true;
        self.hosts[node].incarnation = self.random.random();
        if self.topology.get_role(node) != Role::Scheduler {
            for scheduler in self.topology.get_nodes(Role::Scheduler) {
                self.execute_command(now, node, NetworkCommand::Dial(to_node_id(scheduler)));
            }
        }
    }

    /// Closes the node's side of every channel, as its kernel would.
    pub fn stop_host(&mut self, now: Timestamp, node: NodeIndex) {
        self.hosts[node] = Host::default();
        self.ready_inputs.retain(|(receiver, _)| *receiver != node);
        for key in self.find_channels(|_, channel| channel.nodes.contains(&node)) {
            for side in [OPENER, ACCEPTOR] {
                if self
                    .channels
                    .get(key)
                    .is_some_and(|channel| channel.nodes[side] == node)
                {
                    self.cut_side(now, key, side);
                }
            }
        }
        self.release_held_packets(now);
    }

    #[inline]
    pub fn execute_command(&mut self, now: Timestamp, node: NodeIndex, command: NetworkCommand) {
        match command {
            NetworkCommand::Send(peer, message) => {
                let link = *self.get_link(node, to_node_index(peer));
                if let Some(key) = link.channel.filter(|_| link.is_connected) {
                    let side = usize::from(self.channels[key].nodes[ACCEPTOR] == node);
                    self.send_packet(now, key, side, Packet::Control(message));
                }
            }
            NetworkCommand::Dial(peer) => {
                self.get_link(node, to_node_index(peer)).is_dialing = true;
                self.dial_peer(now, node, to_node_index(peer));
            }
            NetworkCommand::Forget(peer) => {
                self.get_link(node, to_node_index(peer)).is_dialing = false;
                self.reset_link(now, node, to_node_index(peer));
            }
            NetworkCommand::Reset(peer) => self.reset_link(now, node, to_node_index(peer)),
        }
    }

    pub fn dial_peer(&mut self, now: Timestamp, node: NodeIndex, peer: NodeIndex) {
        let link = *self.get_link(node, peer);
        if link.is_dialing && link.channel.is_none() {
            let key = self.open_channel(now, [node, peer], None, Packet::Hello);
            self.get_link(node, peer).channel = Some(key);
        }
    }

    pub fn open_channel(
        &mut self,
        now: Timestamp,
        nodes: [NodeIndex; 2],
        stream: Option<Stream>,
        first_packet: Packet<P>,
    ) -> ChannelKey {
        let key = self.channels.insert(Channel {
            nodes,
            is_open: [true; 2],
            last_arrival: [now; 2],
            held_packets: Default::default(),
            stream,
        });
        self.send_packet(now, key, OPENER, first_packet);
        key
    }

    #[inline]
    pub fn send_packet(&mut self, now: Timestamp, key: ChannelKey, from: usize, packet: Packet<P>) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let side = 1 - from;
        let mut at = now + self.conditions.latency;
        if !self.conditions.latency_jitter.is_zero() {
            // The cube keeps most packets quick and a few slow.
            at += self
                .conditions
                .latency_jitter
                .mul_f64(self.random.random::<f64>().powi(3));
        }
        let mut lane = Lane::Network;
        if channel.nodes[side] < self.topology.schedulers as usize
            && self.topology.get_workers().contains(&channel.nodes[from])
            && !matches!(packet, Packet::Hello)
        {
            at += self.conditions.report_delay;
            lane = Lane::Reports;
        }
        channel.last_arrival[side] = at.max(channel.last_arrival[side]);
        let event = Event::Packet { key, side, packet };
        self.queue
            .push(channel.last_arrival[side], Some(lane), event);
    }

    /// Returns whether a packet that reached `side` of the channel now would be held.
    #[inline]
    pub fn is_blocked(&self, channel: &Channel<P>, side: usize) -> bool {
        !channel.held_packets[side].is_empty() || self.is_path_blocked(channel, side)
    }

    #[inline]
    fn is_path_blocked(&self, channel: &Channel<P>, side: usize) -> bool {
        self.hosts[channel.nodes[side]].is_paused || self.is_partitioned(channel, side)
    }

    #[inline]
    pub fn is_partitioned(&self, channel: &Channel<P>, side: usize) -> bool {
        let (sender, receiver) = (channel.nodes[1 - side], channel.nodes[side]);
        let mut partitions = self.partitions.iter();
        partitions.any(|partition| partition.senders[sender] && partition.receivers[receiver])
    }

    /// Handles a packet's arrival, and returns the input that it causes.
    #[inline]
    pub fn receive_packet(
        &mut self,
        now: Timestamp,
        key: ChannelKey,
        side: usize,
        packet: Packet<P>,
    ) -> Option<(NodeIndex, Input<P>)> {
        let channel = self
            .channels
            .get(key)
            .filter(|channel| channel.is_open[side])?;
        if self.is_blocked(channel, side) {
            self.channels[key].held_packets[side].push_back(packet);
            return None;
        }
        self.deliver_packet(now, key, side, packet)
    }

    /// Returns the input for the oldest held packet, if it may now pass.
    pub fn receive_held_packet(
        &mut self,
        now: Timestamp,
        key: ChannelKey,
        side: usize,
    ) -> Option<(NodeIndex, Input<P>)> {
        self.channels
            .get(key)
            .filter(|channel| !self.is_path_blocked(channel, side))?;
        let packet = self.channels[key].held_packets[side].pop_front()?;
        self.queue.push(now, None, Event::HeldPacket { key, side });
        self.deliver_packet(now, key, side, packet)
    }

    /// Schedules the held packets, after a fault that blocked some has ended.
    pub fn release_held_packets(&mut self, now: Timestamp) {
        for (key, channel) in &self.channels {
            for side in [OPENER, ACCEPTOR] {
                if !channel.held_packets[side].is_empty() {
                    let delay = self.conditions.latency.mul_f64(self.random.random());
                    self.queue
                        .push(now + delay, None, Event::HeldPacket { key, side });
                }
            }
        }
    }

    /// Ends the channels that match at both sides at once. What is in flight is lost.
    pub fn break_channels(
        &mut self,
        now: Timestamp,
        is_match: impl Fn(&Self, &Channel<P>) -> bool,
    ) {
        for key in self.find_channels(is_match) {
            for side in [OPENER, ACCEPTOR] {
                if self
                    .channels
                    .get(key)
                    .is_some_and(|channel| channel.is_open[side])
                {
                    self.close_and_notify(now, key, side);
                }
            }
        }
    }

    /// Closes one side, after what it has already sent.
    pub fn close_side(&mut self, now: Timestamp, key: ChannelKey, side: usize) {
        let Some(channel) = self
            .channels
            .get_mut(key)
            .filter(|channel| channel.is_open[side])
        else {
            return;
        };
        channel.is_open[side] = false;
        channel.held_packets[side].clear();
        if channel.is_open[1 - side] {
            self.send_packet(now, key, side, Packet::Close);
        } else {
            self.channels.remove(key);
        }
    }

    /// Closes one side and discards the blocks that it has not flushed.
    pub fn cut_side(&mut self, now: Timestamp, key: ChannelKey, side: usize) {
        if let Some(stream) = self
            .channels
            .get_mut(key)
            .and_then(|channel| channel.stream.as_mut())
        {
            stream.is_cut |= side == ACCEPTOR;
        }
        self.close_side(now, key, side);
    }

    #[inline]
    fn deliver_packet(
        &mut self,
        now: Timestamp,
        key: ChannelKey,
        side: usize,
        packet: Packet<P>,
    ) -> Option<(NodeIndex, Input<P>)> {
        let channel = &self.channels[key];
        let (node, peer) = (channel.nodes[side], channel.nodes[1 - side]);
        let input = match packet {
            Packet::Control(message) => {
                Input::Network(NetworkEvent::Received(to_node_id(peer), message))
            }
            Packet::FetchReply(reply) => Input::FetchReply(key, reply),
            Packet::UnflushedBlocks(reply) => Input::UnflushedBlocks(key, reply),
            _ if !self.hosts[node].is_running => {
                self.close_side(now, key, side);
                return None;
            }
            Packet::FetchRequest(request) => Input::ServeRequest(key, request),
            Packet::Hello => self.complete_handshake(now, key, side),
            Packet::Close => {
                self.close_and_notify(now, key, side);
                return None;
            }
        };
        Some((node, input))
    }

    fn complete_handshake(&mut self, now: Timestamp, key: ChannelKey, side: usize) -> Input<P> {
        let (node, peer) = (
            self.channels[key].nodes[side],
            self.channels[key].nodes[1 - side],
        );
        if side == ACCEPTOR {
            // The `Disconnected` of an older connection is a ready input, so it comes first.
            self.reset_link(now, node, peer);
            self.send_packet(now, key, ACCEPTOR, Packet::Hello);
        }
        let link = self.get_link(node, peer);
        (link.channel, link.is_connected, link.failed_dial_count) = (Some(key), true, 0);
        let role = self.topology.get_role(peer);
        Input::Network(NetworkEvent::Connected {
            peer: Box::new(NodeInfo {
                id: to_node_id(peer),
                role,
                name: self.topology.get_name(peer),
                incarnation: self.hosts[peer].incarnation,
            }),
            scheduler_rank: (role == Role::Scheduler).then_some(peer as u32),
        })
    }

    fn reset_link(&mut self, now: Timestamp, node: NodeIndex, peer: NodeIndex) {
        if let Some(key) = self.get_link(node, peer).channel {
            let side = usize::from(self.channels[key].nodes[ACCEPTOR] == node);
            self.close_and_notify(now, key, side);
        }
    }

    fn close_and_notify(&mut self, now: Timestamp, key: ChannelKey, side: usize) {
        let channel = &self.channels[key];
        let (node, peer) = (channel.nodes[side], channel.nodes[1 - side]);
        let input = match &channel.stream {
            Some(stream) if side == OPENER => Some(Input::FetchClosed(stream.fetch)),
            Some(stream) => stream.serve.map(Input::ServeClosed),
            None => self.clear_link(now, node, peer, key),
        };
        self.ready_inputs.extend(input.map(|input| (node, input)));
        self.cut_side(now, key, side);
    }

    fn clear_link(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        peer: NodeIndex,
        key: ChannelKey,
    ) -> Option<Input<P>> {
        let link = self.get_link(node, peer);
        link.channel.take_if(|channel| *channel == key)?;
        let was_connected = std::mem::take(&mut link.is_connected);
        if link.is_dialing {
            let delay = (MIN_REDIAL_DELAY * (1 << link.failed_dial_count)).min(MAX_REDIAL_DELAY);
            link.failed_dial_count = (link.failed_dial_count + 1).min(8);
            self.queue
                .push(now + delay, None, Event::Redial { node, peer });
        }
        was_connected.then_some(Input::Network(NetworkEvent::Disconnected(to_node_id(peer))))
    }

    fn find_channels(&self, is_match: impl Fn(&Self, &Channel<P>) -> bool) -> Vec<ChannelKey> {
        let channels = self
            .channels
            .iter()
            .filter(|(_, channel)| is_match(self, channel));
        channels.map(|(key, _)| key).collect()
    }

    #[inline]
    fn get_link(&mut self, node: NodeIndex, peer: NodeIndex) -> &mut PeerLink {
        let links = &mut self.hosts[node].links;
        if links.len() <= peer {
            links.resize(peer + 1, PeerLink::default());
        }
        &mut links[peer]
    }
}
