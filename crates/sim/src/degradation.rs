//! Packet loss, which TCP turns into delays.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::Timestamp;
use rand::Rng;

use crate::FaultKind;
use crate::event::{Event, Packet};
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

/// A lost packet, and those that follow it on its connection.
struct Retransmission<P> {
    packets: Vec<Packet<P>>,
    due_at: Timestamp,
    loss_count: u32,
}

/// What the degraded nodes of one shard have delayed.
pub(crate) struct DelayedWork<P> {
    /// By sender and receiver.
    retransmissions: BTreeMap<(NodeIndex, NodeIndex), Retransmission<P>>,
}

impl<P> Default for DelayedWork<P> {
    fn default() -> Self {
        Self {
            retransmissions: BTreeMap::new(),
        }
    }
}

impl<E: PayloadMode> Shard<E> {
    /// As in TCP, a lost packet is sent again after its timeout, or one round trip after the next
    /// packet of its connection, which waits for it.
    #[inline]
    pub(crate) fn send_packet(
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
}
