//! Slow links, packet loss and slow disks. They delay what they touch, and lose nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{FetchReply, Timestamp};
use rand::Rng;

use crate::FaultKind;
use crate::event::{Event, Packet, StreamId};
use crate::payload_mode::PayloadMode;
use crate::shard::Shard;
use crate::topology::NodeIndex;

/// Linux's least retransmission timeout. It doubles each time that the packet is lost again.
pub const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The most doublings of the retransmission timeout.
const MAX_RETRANSMISSION_EXPONENT: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Degradation {
    /// Of the device's speed, or of the packets that are lost.
    pub share: f64,
    pub ends_at: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    Egress,
    Ingress,
}

/// The packets that wait for one direction of a slow link. Fetch streams take turns block by
/// block, and other packets wait only for the block that is being transmitted.
struct LinkQueue<P> {
    /// With their peers. They pass when the current transmission ends.
    ready_packets: Vec<(NodeIndex, Packet<P>)>,
    streams: VecDeque<QueuedStream<P>>,
}

struct QueuedStream<P> {
    peer: NodeIndex,
    id: StreamId,
    /// Each has at most one block.
    replies: VecDeque<FetchReply<P>>,
}

/// A lost packet, and those that follow it on its connection.
struct Retransmission<P> {
    packets: Vec<Packet<P>>,
    due_at: Timestamp,
    loss_count: u32,
}

/// What the degraded nodes of one shard have delayed.
pub(crate) struct DelayedWork<P> {
    link_queues: BTreeMap<(NodeIndex, Direction), LinkQueue<P>>,
    /// By sender and receiver.
    retransmissions: BTreeMap<(NodeIndex, NodeIndex), Retransmission<P>>,
    disk_idle_times: BTreeMap<NodeIndex, Timestamp>,
}

impl<P> Default for DelayedWork<P> {
    fn default() -> Self {
        Self {
            link_queues: BTreeMap::new(),
            retransmissions: BTreeMap::new(),
            disk_idle_times: BTreeMap::new(),
        }
    }
}

impl<P> LinkQueue<P> {
    fn push_packet(&mut self, peer: NodeIndex, packet: Packet<P>) {
        let Packet::FetchReply(id, reply) = packet else {
            return self.ready_packets.push((peer, packet));
        };
        let index = (self.streams.iter())
            .position(|stream| (stream.peer, stream.id) == (peer, id))
            .unwrap_or_else(|| {
                let replies = VecDeque::new();
                self.streams.push_back(QueuedStream { peer, id, replies });
                self.streams.len() - 1
            });
        let replies = &mut self.streams[index].replies;
        match reply {
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
                elapsed,
            } => replies.extend((first_index..).zip(blocks).map(|(first_index, block)| {
                FetchReply::Blocks {
                    first_index,
                    blocks: vec![block],
                    tier,
                    elapsed,
                }
            })),
            reply => replies.push_back(reply),
        }
    }

    /// Starts to transmit the next reply. Returns whether it has a block, or `None` without one.
    fn start_transmission(&mut self, block_bytes: u32) -> Option<bool> {
        let mut stream = self.streams.pop_front()?;
        if let FetchReply::Padding { byte_count } = stream.replies.front_mut()?
            && *byte_count > block_bytes
        {
            *byte_count -= block_bytes;
            self.streams.push_back(stream);
            return Some(true);
        }
        let reply = stream.replies.pop_front()?;
        let has_block = matches!(
            reply,
            FetchReply::Blocks { .. } | FetchReply::Padding { .. }
        );
        (self.ready_packets).push((stream.peer, Packet::FetchReply(stream.id, reply)));
        if !stream.replies.is_empty() {
            self.streams.push_back(stream);
        }
        Some(has_block)
    }
}

impl<E: PayloadMode> Shard<E> {
    /// Queues `packet` if the link of `node` is slow or has a backlog. Otherwise returns it.
    #[inline]
    pub(crate) fn queue_on_link(
        &mut self,
        node: NodeIndex,
        direction: Direction,
        peer: NodeIndex,
        packet: Packet<E::Payload>,
    ) -> Option<Packet<E::Payload>> {
        let queues = &mut self.delayed_work.link_queues;
        if queues.is_empty() && self.faults.degradations.is_empty() {
            return Some(packet);
        }
        // A reader that closes its stream discards the replies that are on their way.
        let reverse = match direction {
            Direction::Egress => Direction::Ingress,
            Direction::Ingress => Direction::Egress,
        };
        if let Packet::CloseFetch(id) = packet
            && let Some(queue) = queues.get_mut(&(node, reverse))
        {
            (queue.streams).retain(|stream| (stream.peer, stream.id) != (peer, id));
        }
        if let Some(queue) = queues.get_mut(&(node, direction)) {
            queue.push_packet(peer, packet);
        } else if self
            .faults
            .find_degradation(node, FaultKind::SlowLink)
            .is_some()
        {
            let mut queue = LinkQueue {
                ready_packets: Vec::new(),
                streams: VecDeque::new(),
            };
            queue.push_packet(peer, packet);
            queues.insert((node, direction), queue);
            self.schedule_event(node, Duration::ZERO, Event::Transmit { node, direction });
        } else {
            return Some(packet);
        }
        None
    }

    /// Passes on what the link has transmitted, and starts its next transmission.
    pub(crate) fn handle_transmission_end(&mut self, node: NodeIndex, direction: Direction) {
        let queues = &mut self.delayed_work.link_queues;
        let Some(queue) = queues.get_mut(&(node, direction)) else {
            return;
        };
        let packets = std::mem::take(&mut queue.ready_packets);
        let block_bytes = self.setup.config.model.get_block_bytes() as u32;
        if let Some(has_block) = queue.start_transmission(block_bytes) {
            let fault = self.faults.find_degradation(node, FaultKind::SlowLink);
            let rate = self.setup.config.hardware.link_rate.as_u64() as f64;
            let delay = (fault.filter(|_| has_block)).map_or(Duration::ZERO, |fault| {
                self.get_block_time(rate * fault.share)
            });
            self.schedule_event(node, delay, Event::Transmit { node, direction });
        } else {
            queues.remove(&(node, direction));
        }
        for (peer, packet) in packets {
            match direction {
                Direction::Egress => self.send_over_lossy_link(node, peer, packet),
                Direction::Ingress => self.hold_or_deliver_packet(peer, node, packet),
            }
            self.dispatch_ready_inputs();
        }
    }

    /// As in TCP, a lost packet is sent again after its timeout, or one round trip after the next
    /// packet of its connection, which waits for it.
    #[inline]
    pub(crate) fn send_over_lossy_link(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        let round_trip = 2 * self.setup.scenario.network.latency;
        let retransmissions = &mut self.delayed_work.retransmissions;
        if let Some(retransmission) = retransmissions.get_mut(&(sender, receiver)) {
            retransmission.packets.push(packet);
            if self.now + round_trip < retransmission.due_at {
                retransmission.due_at = self.now + round_trip;
                self.schedule_event(sender, round_trip, Event::Retransmit { sender, receiver });
            }
        } else {
            self.transmit_packets(sender, receiver, [packet], 0);
        }
    }

    pub(crate) fn retransmit_packets(&mut self, sender: NodeIndex, receiver: NodeIndex) {
        let retransmissions = &mut self.delayed_work.retransmissions;
        if (retransmissions.get(&(sender, receiver))).is_some_and(|entry| entry.due_at <= self.now)
            && let Some(entry) = retransmissions.remove(&(sender, receiver))
        {
            self.transmit_packets(sender, receiver, entry.packets, entry.loss_count);
        }
    }

    /// The first of `packets` has been lost `loss_count` times.
    #[inline]
    fn transmit_packets(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packets: impl IntoIterator<Item = Packet<E::Payload>>,
        loss_count: u32,
    ) {
        let fault = self.faults.find_degradation(sender, FaultKind::PacketLoss);
        if fault.is_some_and(|fault| self.get_node_mut(sender).random.random_bool(fault.share)) {
            let delay = RETRANSMISSION_TIMEOUT * (1 << loss_count.min(MAX_RETRANSMISSION_EXPONENT));
            let retransmission = Retransmission {
                packets: packets.into_iter().collect(),
                due_at: self.now + delay,
                loss_count: loss_count + 1,
            };
            (self.delayed_work.retransmissions).insert((sender, receiver), retransmission);
            self.schedule_event(sender, delay, Event::Retransmit { sender, receiver });
        } else {
            for packet in packets {
                self.post_packet(sender, receiver, packet);
            }
        }
    }

    /// Queues an access of `byte_count` bytes if the disk of `node` is slow, and returns the time
    /// until it ends. A disk that has healed completes its backlog at once.
    pub(crate) fn queue_disk_access(&mut self, node: NodeIndex, byte_count: u64) -> Duration {
        let Some(Degradation { share, ends_at }) =
            self.faults.find_degradation(node, FaultKind::SlowDisk)
        else {
            return Duration::ZERO;
        };
        let config = &self.setup.config;
        let block_time = self.get_block_time(config.hardware.ssd_read_rate.as_u64() as f64 * share);
        let block_count = byte_count as f64 / config.model.get_block_bytes() as f64;
        let idle_at = self.delayed_work.disk_idle_times.entry(node).or_default();
        *idle_at = (self.now.max(*idle_at) + block_time.mul_f64(block_count)).min(ends_at);
        *idle_at - self.now
    }

    fn get_block_time(&self, full_size_bytes_per_second: f64) -> Duration {
        let config = &self.setup.config;
        let token_bytes = f64::from(config.hardware.full_bytes_per_token);
        let block_bytes = f64::from(config.model.block_tokens) * token_bytes;
        Duration::from_secs_f64(block_bytes / full_size_bytes_per_second)
    }
}
