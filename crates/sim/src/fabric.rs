//! The links that nodes share: each domain's uplink, and each zone's link to the other zones.
//!
//! Each direction of a link is one FIFO queue for blocks and control messages. One shard owns all
//! of them. A packet takes half of the network latency to reach that shard and half to leave it,
//! which gives the shards their lookahead.

use std::time::Duration;

use kvfleet_bench::{SharedLinkUsage, UplinkUsage};
use kvfleet_model::FifoDevice;
use kvfleet_protocol::{Timestamp, encode_frame};

use crate::FaultKind;
use crate::event::{Event, Packet};
use crate::locations::Area;
use crate::network::NetworkFaults;
use crate::payload_mode::PayloadMode;
use crate::queue::KeySource;
use crate::shard::{Setup, Shard};
use crate::topology::{NodeIndex, Topology};

/// Added to each packet between two zones.
const ZONE_LATENCY: Duration = Duration::from_millis(1);
/// The Ethernet, IP, TCP and TLS headers of one message.
const HEADER_BYTES: u64 = 100;
const OUTBOUND: usize = 0;
const INBOUND: usize = 1;

/// A packet between two domains.
pub(crate) struct Transit<P> {
    sender: NodeIndex,
    receiver: NodeIndex,
    packet: Packet<P>,
    full_size_bytes: u64,
    passed_link_count: usize,
    /// The packet's time on its slowest link so far, over which it arrives at the next one.
    arrival_duration: Duration,
}

/// One direction of a link.
#[derive(Default)]
struct Queue {
    device: FifoDevice,
    /// Of the packets that have reached the end of their path since the last sample.
    recent_bytes: u64,
    /// From the last sample until the queue is empty.
    recent_busy_time: Duration,
    scored_bytes: u64,
    scored_busy_time: Duration,
    max_utilization: f64,
}

struct Link {
    area: Area,
    full_size_rate: f64,
    queues: [Queue; 2],
}

/// Every shard has one, but only the queues in the shard of [`get_fabric_node`] are used.
pub(crate) struct Fabric {
    /// The domains' uplinks, followed by the zones' links.
    links: Vec<Link>,
    /// By node: the indices of its domain's and of its zone's link.
    link_indices: Vec<[usize; 2]>,
    keys: KeySource,
    frame_buffer: Vec<u8>,
    scored_duration: Duration,
}

/// Returns the node whose shard owns the links. A standby scheduler's shard has the least work.
pub(crate) fn get_fabric_node(topology: Topology) -> NodeIndex {
    topology.schedulers as usize - 1
}

pub(crate) fn get_link_index(topology: Topology, area: Area) -> usize {
    match area {
        Area::Domain(index) => index,
        Area::Zone(index) => topology.get_domain_count() + index,
    }
}

impl Fabric {
    pub fn new<E>(setup: &Setup<E>) -> Self {
        let (topology, network) = (setup.scenario.topology, setup.scenario.network);
        let (domain_count, node_count) = (topology.get_domain_count(), topology.get_node_count());
        let link_indices: Vec<_> = (0..node_count)
            .map(|node| {
                topology
                    .locate_node(node)
                    .map(|area| get_link_index(topology, area))
            })
            .collect();
        let mut worker_counts =
            vec![0; domain_count + topology.locations.get_zone_count() as usize];
        for &index in link_indices[topology.get_workers()].as_flattened() {
            worker_counts[index] += 1;
        }
        let worker_rate = setup.config.hardware.link_rate.as_u64() as f64;
        let create_link = |(index, worker_count): (usize, u32)| {
            let (area, share) = match index.checked_sub(domain_count) {
                None => (Area::Domain(index), network.oversubscription.recip()),
                Some(zone) => (Area::Zone(zone), network.zone_link_share),
            };
            Link {
                area,
                // A domain of a very small fleet can hold only a gateway.
                full_size_rate: share * f64::from(worker_count.max(1)) * worker_rate,
                queues: Default::default(),
            }
        };
        Self {
            links: worker_counts
                .into_iter()
                .enumerate()
                .map(create_link)
                .collect(),
            link_indices,
            // The clients' keys follow those of the nodes.
            keys: KeySource::new(node_count + 1),
            frame_buffer: Vec::new(),
            scored_duration: Duration::ZERO,
        }
    }

    #[inline]
    pub fn is_cross_domain(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        self.has_several_domains() && self.link_indices[sender] != self.link_indices[receiver]
    }

    #[inline]
    fn has_several_domains(&self) -> bool {
        self.links.len() > 2
    }

    /// Ends a sample of the links' traffic. `scored_duration` is its length, or zero to discard it.
    pub fn finish_sample(&mut self, now: Timestamp, scored_duration: Duration) {
        self.scored_duration += scored_duration;
        for queue in self.links.iter_mut().flat_map(|link| &mut link.queues) {
            let byte_count = std::mem::take(&mut queue.recent_bytes);
            let backlog = queue.device.get_busy_until() - now;
            let busy_time = std::mem::replace(&mut queue.recent_busy_time, backlog) - backlog;
            if !scored_duration.is_zero() {
                queue.scored_bytes += byte_count;
                queue.scored_busy_time += busy_time;
                let utilization = busy_time.div_duration_f64(scored_duration).min(1.0);
                queue.max_utilization = queue.max_utilization.max(utilization);
            }
        }
    }

    /// `scale` is the real bytes for one full-size byte.
    pub fn get_usage(&self, scale: f64) -> SharedLinkUsage {
        let summarize_links = |links: &[Link]| {
            let sent_bytes = links.iter().map(|link| link.queues[OUTBOUND].scored_bytes);
            let queues =
                (links.iter()).flat_map(|link| link.queues.iter().map(|queue| (link.area, queue)));
            let (area, queue) = queues.max_by_key(|(_, queue)| queue.scored_busy_time)?;
            let busiest = UplinkUsage {
                name: area.to_string(),
                mean_utilization: (queue.scored_busy_time).div_duration_f64(self.scored_duration),
                max_utilization: queue.max_utilization,
            };
            (links.len() > 1 && !self.scored_duration.is_zero())
                .then(|| ((sent_bytes.sum::<u64>() as f64 * scale) as u64, busiest))
        };
        let domain_count =
            (self.links).partition_point(|link| matches!(link.area, Area::Domain(_)));
        let (uplinks, zone_links) = self.links.split_at(domain_count);
        let (cross_domain_bytes, busiest_uplink) = summarize_links(uplinks).unzip();
        let (cross_zone_bytes, busiest_zone_link) = summarize_links(zone_links).unzip();
        SharedLinkUsage {
            cross_domain_bytes,
            cross_zone_bytes,
            busiest_uplink,
            busiest_zone_link,
        }
    }

    /// Queues `transit` on its next links, and returns when it has passed the first that delays it.
    fn advance_transit<P>(
        &mut self,
        now: Timestamp,
        faults: &NetworkFaults,
        transit: &mut Transit<P>,
    ) -> Option<Timestamp> {
        let [source_domain, source_zone] = self.link_indices[transit.sender];
        let [target_domain, target_zone] = self.link_indices[transit.receiver];
        let path: &[_] = match source_zone == target_zone {
            true => &[(source_domain, OUTBOUND), (target_domain, INBOUND)],
            false => &[
                (source_domain, OUTBOUND),
                (source_zone, OUTBOUND),
                (target_zone, INBOUND),
                (target_domain, INBOUND),
            ],
        };
        for &(link_index, direction) in &path[transit.passed_link_count..] {
            let link = &mut self.links[link_index];
            let queue = &mut link.queues[direction];
            let (share, deadline) = (faults.find_degradation(link_index, FaultKind::SlowUplink))
                .map_or((1.0, Timestamp::MAX), |fault| (fault.share, fault.ends_at));
            let nanoseconds = 1e9 * transit.full_size_bytes as f64 / (share * link.full_size_rate);
            // A packet that took no time could overtake one that leaves the link at this instant.
            let duration = Duration::from_nanos(nanoseconds as u64)
                .min(queue.device.get_spare_time(now, deadline))
                .max(Duration::from_nanos(1));
            let ends_at = (queue.device).queue_ingress(now, duration, transit.arrival_duration);
            queue.recent_busy_time += duration;
            transit.passed_link_count += 1;
            transit.arrival_duration = transit.arrival_duration.max(duration);
            if ends_at > now {
                return Some(ends_at);
            }
        }
        for &(link_index, direction) in path {
            self.links[link_index].queues[direction].recent_bytes += transit.full_size_bytes;
        }
        None
    }
}

impl<E: PayloadMode> Shard<E> {
    /// Schedules the arrival of a packet at the uplink of its sender's domain.
    pub(crate) fn post_transit(
        &mut self,
        at: Timestamp,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: Packet<E::Payload>,
    ) {
        let transit = Transit {
            sender,
            receiver,
            full_size_bytes: HEADER_BYTES + self.count_full_size_bytes(&packet),
            packet,
            passed_link_count: 0,
            arrival_duration: Duration::ZERO,
        };
        let key = self.get_node_mut(sender).keys.create_key(at);
        let owner = get_fabric_node(self.setup.scenario.topology);
        self.post_event(owner, key, Event::Transit(Box::new(transit)));
    }

    pub(crate) fn forward_transit(&mut self, mut transit: Box<Transit<E::Payload>>) {
        let fabric = &mut self.fabric;
        if let Some(at) = fabric.advance_transit(self.now, &self.faults, &mut transit) {
            return (self.queue).push(fabric.keys.create_key(at), Event::Transit(transit));
        }
        let (network, topology) = (self.setup.scenario.network, self.setup.scenario.topology);
        let Transit {
            sender,
            receiver,
            packet,
            ..
        } = *transit;
        let is_cross_zone = fabric.link_indices[sender][1] != fabric.link_indices[receiver][1];
        let delay = network.get_least_delay(topology, sender, receiver)
            - network.get_fabric_delay()
            + ZONE_LATENCY * u32::from(is_cross_zone);
        let key = fabric.keys.create_key(self.now + delay);
        let event = Event::Packet {
            sender: sender as u16,
            receiver: receiver as u16,
            was_queued: true,
            packet,
        };
        self.post_event(receiver, key, event);
    }

    /// Blocks shrink with `model.bytes_per_token`, and other messages do not.
    fn count_full_size_bytes(&mut self, packet: &Packet<E::Payload>) -> u64 {
        let (config, buffer) = (&self.setup.config, &mut self.fabric.frame_buffer);
        buffer.clear();
        let result = match packet {
            Packet::FetchReply(_, reply) => {
                let byte_count = reply.count_bytes(config.model.get_block_bytes());
                return (byte_count as f64 / config.hardware.get_scale(&config.model)) as u64;
            }
            Packet::Control(_, message) => encode_frame(message, buffer),
            Packet::FetchRequest(_, request) => encode_frame(request, buffer),
            Packet::Flow(message) => encode_frame(message, buffer),
            _ => Ok(()),
        };
        result.expect("nodes send only messages that fit in a frame");
        buffer.len() as u64
    }
}
