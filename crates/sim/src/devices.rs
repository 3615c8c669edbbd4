//! Each node's link and SSD: FIFO queues at the hardware profile's rates, or at a fault's share of them.
//!
//! Only blocks and probes take time on a link, but every packet waits for those ahead of it. What is
//! queued during a fault is complete by the end of the fault.

use std::time::Duration;

use kvfleet_model::FifoDevice;
use kvfleet_protocol::Timestamp;
use kvfleet_store::DriveIndex;

use crate::FaultKind;
use crate::event::{Event, Packet};
use crate::payload_mode::PayloadMode;
use crate::shard::Shard;
use crate::topology::NodeIndex;

#[derive(Default)]
pub(crate) struct Devices {
    egress: FifoDevice,
    ingress: FifoDevice,
    /// The packets in `ingress`. A packet that arrives as one of them leaves must not overtake it.
    ingress_packet_count: u32,
    /// By drive and [`SsdAccess`].
    ssds: Vec<[FifoDevice; 2]>,
}

impl Devices {
    /// Returns when the queued SSD jobs end.
    pub fn get_ssd_idle_time(&self) -> Timestamp {
        (self.ssds.as_flattened().iter())
            .map(FifoDevice::get_busy_until)
            .fold(Timestamp::ZERO, Ord::max)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum SsdAccess {
    Read,
    Write,
}

impl<E: PayloadMode> Shard<E> {
    /// Returns when `packet` has left the link of `sender`.
    #[inline]
    pub(crate) fn queue_on_egress(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: &Packet<E::Payload>,
    ) -> Timestamp {
        let (now, duration) = (self.now, self.compute_link_time(sender, packet));
        let deadline = self.get_fault_end(sender, FaultKind::SlowLink);
        let egress = &mut self.get_node_mut(sender).devices.egress;
        let ends_at = egress.queue_egress(now, duration.min(egress.get_spare_time(now, deadline)));
        now + self.scale_queue_time(ends_at - now, [sender, receiver])
    }

    /// Returns how long a packet between `ends` waits for a link that is busy for `queue_time`.
    ///
    /// A worker cuts full-size blocks into slices of one `worker.transfer_quantum`, and keeps a few
    /// slices in flight. Simulated blocks are indivisible, so where one takes longer than a quantum,
    /// the queue is too long by that ratio. Fetches keep their order in it, but packets of gateways and
    /// schedulers wait only as long as they would behind slices.
    #[inline]
    fn scale_queue_time(&self, queue_time: Duration, ends: [NodeIndex; 2]) -> Duration {
        let (config, topology) = (&self.setup.config, &self.setup.scenario.topology);
        if queue_time.is_zero() || ends.iter().all(|end| topology.get_workers().contains(end)) {
            return queue_time;
        }
        let block_time = self.compute_block_time();
        match config.worker.transfer_quantum {
            quantum if quantum < block_time => {
                queue_time.mul_f64(quantum.div_duration_f64(block_time))
            }
            _ => queue_time,
        }
    }

    /// Delivers `packet` once it has passed the link of `receiver`.
    #[inline]
    pub(crate) fn queue_on_ingress(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        let now = self.now;
        let [duration, sender_duration] =
            [receiver, sender].map(|node| self.compute_link_time(node, &packet));
        // A small packet must not use up the time in which a block is still arriving.
        let sender_duration = sender_duration.max(self.compute_block_time());
        let deadline = self.get_fault_end(receiver, FaultKind::SlowLink);
        let devices = &mut self.get_node_mut(receiver).devices;
        let duration = duration.min(devices.ingress.get_spare_time(now, deadline));
        let ends_at = (devices.ingress).queue_ingress(now, duration, sender_duration);
        if ends_at == now && devices.ingress_packet_count == 0 {
            return self.hold_or_deliver_packet(sender, receiver, packet);
        }
        devices.ingress_packet_count += 1;
        let event = Event::IngressEnd {
            sender: sender as u16,
            receiver: receiver as u16,
            packet,
        };
        let delay = self.scale_queue_time(ends_at - now, [sender, receiver]);
        self.schedule_event(receiver, delay, event);
    }

    pub(crate) fn finish_ingress(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        self.get_node_mut(receiver).devices.ingress_packet_count -= 1;
        self.hold_or_deliver_packet(sender, receiver, packet);
    }

    /// Returns the time until the access ends. On a slow disk, reads and writes share one queue.
    pub(crate) fn queue_ssd_access(
        &mut self,
        node: NodeIndex,
        drive: DriveIndex,
        access: SsdAccess,
        byte_count: u64,
    ) -> Duration {
        let (now, hardware) = (self.now, &self.setup.config.hardware);
        let fault = self.faults.find_degradation(node, FaultKind::SlowDisk);
        let access = fault.map_or(access, |_| SsdAccess::Read);
        let rate = match access {
            SsdAccess::Read => hardware.ssd_read_rate,
            SsdAccess::Write => hardware.ssd_write_rate,
        };
        let share = fault.map(|fault| fault.share);
        let duration = self.compute_device_time(byte_count, rate.as_u64(), share);
        let devices = &mut self.get_node_mut(node).devices;
        devices
            .ssds
            .resize(devices.ssds.len().max(drive + 1), Default::default());
        let device = &mut devices.ssds[drive][access as usize];
        let deadline = fault.map_or(Timestamp::MAX, |fault| fault.ends_at);
        device.queue_ssd_access(now, duration.min(device.get_spare_time(now, deadline))) - now
    }

    #[inline]
    fn get_fault_end(&self, node: NodeIndex, kind: FaultKind) -> Timestamp {
        (self.faults.find_degradation(node, kind)).map_or(Timestamp::MAX, |fault| fault.ends_at)
    }

    #[inline]
    fn compute_link_time(&self, node: NodeIndex, packet: &Packet<E::Payload>) -> Duration {
        let Packet::FetchReply(_, reply) = packet else {
            return Duration::ZERO;
        };
        let config = &self.setup.config;
        let fault = self.faults.find_degradation(node, FaultKind::SlowLink);
        self.compute_device_time(
            reply.count_bytes(config.model.get_block_bytes()),
            config.hardware.link_rate.as_u64(),
            fault.map(|fault| fault.share),
        )
    }

    /// Returns the time of one block on a link without a fault.
    #[inline]
    fn compute_block_time(&self) -> Duration {
        let config = &self.setup.config;
        let rate = config.hardware.link_rate.as_u64();
        self.compute_device_time(config.model.get_block_bytes(), rate, None)
    }

    /// Without `hardware.rate_limiters`, only a device with a `fault_share` takes time.
    #[inline]
    fn compute_device_time(
        &self,
        byte_count: u64,
        full_size_rate: u64,
        fault_share: Option<f64>,
    ) -> Duration {
        let (hardware, model) = (&self.setup.config.hardware, &self.setup.config.model);
        let share = fault_share.or(hardware.rate_limiters.then_some(1.0));
        share.map_or(Duration::ZERO, |share| {
            let rate = share * full_size_rate as f64 * hardware.get_scale(model);
            Duration::from_nanos((1e9 * byte_count as f64 / rate) as u64)
        })
    }
}
