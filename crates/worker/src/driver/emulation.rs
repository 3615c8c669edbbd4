//! The link and the SSD that `hardware.rate_limiters` emulates: FIFO queues between the state
//! machine and the real devices. The state machine measures them as it would real ones.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::FifoDevice;
use kvfleet_protocol::{Block, Timestamp};
use slotmap::SecondaryMap;

use crate::link::LinkSettings;
use crate::{BlockCommand, OutboundId};

struct DeviceQueue<T> {
    /// Zero is unlimited.
    nanoseconds_per_byte: f64,
    device: FifoDevice,
    /// With their end times.
    items: VecDeque<(Timestamp, T)>,
}

impl<T> DeviceQueue<T> {
    fn new(bytes_per_second: Option<f64>) -> Self {
        Self {
            nanoseconds_per_byte: bytes_per_second.map_or(0.0, |rate| 1e9 / rate),
            device: FifoDevice::default(),
            items: VecDeque::new(),
        }
    }

    fn compute_duration(&self, byte_count: u64) -> Duration {
        Duration::from_nanos((byte_count as f64 * self.nanoseconds_per_byte) as u64)
    }

    fn get_next_time(&self) -> Timestamp {
        self.items.front().map_or(Timestamp::MAX, |item| item.0)
    }

    fn pop_finished(&mut self, now: Timestamp) -> Option<T> {
        Some(self.items.pop_front_if(|item| item.0 <= now)?.1)
    }
}

#[derive(Clone, Copy)]
struct SendPosition {
    replied_bytes: u64,
    send_limit: u64,
}

impl SendPosition {
    const START: Self = Self {
        replied_bytes: 0,
        send_limit: u64::MAX,
    };

    fn get_sent_bytes(self) -> u64 {
        self.replied_bytes.min(self.send_limit)
    }
}

/// `I` is an input of the state machine that has come from the network.
pub(super) struct EmulatedDevices<I> {
    block_bytes: u64,
    /// The smallest part of a transfer.
    unit_bytes: u64,
    egress: DeviceQueue<BlockCommand<Block>>,
    ingress: DeviceQueue<I>,
    /// The reads and the writes of each drive.
    ssds: Vec<[DeviceQueue<BlockCommand<Block>>; 2]>,
    /// The entry of a closed stream stays until its slot is reused.
    send_positions: SecondaryMap<OutboundId, SendPosition>,
}

impl<I> EmulatedDevices<I> {
    pub fn new(config: &Config) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        let ssd_count = config.hardware.ssd_count;
        let ssd_rates = [
            profile.ssd_read_bytes_per_second,
            profile.ssd_write_bytes_per_second,
        ]
        .map(|total| Some(total? / ssd_count as f64));
        Self {
            block_bytes: config.model.get_block_bytes(),
            unit_bytes: LinkSettings::new(config).unit_bytes,
            egress: DeviceQueue::new(profile.link_bytes_per_second),
            ingress: DeviceQueue::new(profile.link_bytes_per_second),
            ssds: (0..ssd_count)
                .map(|_| ssd_rates.map(DeviceQueue::new))
                .collect(),
            send_positions: SecondaryMap::new(),
        }
    }

    /// Returns `command` if it does not have to wait.
    pub fn queue_command(
        &mut self,
        now: Timestamp,
        command: BlockCommand<Block>,
    ) -> Option<BlockCommand<Block>> {
        type QueueTransfer = fn(&mut FifoDevice, Timestamp, Duration) -> Timestamp;
        let (byte_count, queue, queue_transfer): (_, _, QueueTransfer) = match &command {
            BlockCommand::EraseSsd(_) | BlockCommand::AbortOutbound(_) => return Some(command),
            BlockCommand::AbortSsdWrites => {
                let writes = self
                    .ssds
                    .iter_mut()
                    .flat_map(|[_, writes]| &mut writes.items);
                writes.for_each(|(ends_at, _)| *ends_at = now);
                return Some(command);
            }
            // A stream ends together with its last reply, after which its connection may be reused.
            BlockCommand::FinishOutbound(id) => {
                let items = &mut self.egress.items;
                let is_reply = |item: &(_, _)| matches!(item.1, BlockCommand::SendReply(other, _) if other == *id);
                let Some(index) = items.iter().rposition(is_reply) else {
                    return Some(command);
                };
                items.insert(index + 1, (items[index].0, command));
                return None;
            }
            BlockCommand::ReadSsd(job) => (
                job.read.get_byte_count(),
                &mut self.ssds[job.read.get_drive()][0],
                FifoDevice::queue_ssd_access,
            ),
            BlockCommand::WriteSsd(job) => (
                job.get_byte_count(),
                &mut self.ssds[job.get_drive()][1],
                FifoDevice::queue_ssd_access,
            ),
            command => (
                self.count_link_bytes(command),
                &mut self.egress,
                FifoDevice::queue_egress,
            ),
        };
        let duration = queue.compute_duration(byte_count);
        let ends_at = queue_transfer(&mut queue.device, now, duration);
        if ends_at == now && queue.items.is_empty() {
            return Some(command);
        }
        queue.items.push_back((ends_at, command));
        None
    }

    /// Returns when an input of `byte_count` block bytes has passed the link, if it has to wait.
    /// The caller then passes it to [`Self::delay_input`].
    pub fn queue_arrival(&mut self, now: Timestamp, byte_count: u64) -> Option<Timestamp> {
        let duration = self.ingress.compute_duration(byte_count);
        // A small message must not use up the time in which a unit is still arriving.
        let sender_duration = (self.ingress).compute_duration(byte_count.max(self.unit_bytes));
        let ends_at = self
            .ingress
            .device
            .queue_ingress(now, duration, sender_duration);
        (ends_at > now || !self.ingress.items.is_empty()).then_some(ends_at)
    }

    pub fn delay_input(&mut self, ends_at: Timestamp, input: I) {
        self.ingress.items.push_back((ends_at, input));
    }

    pub fn poll_timeout(&self) -> Timestamp {
        let queues = [&self.egress].into_iter().chain(self.ssds.as_flattened());
        (queues.map(DeviceQueue::get_next_time)).fold(self.ingress.get_next_time(), Ord::min)
    }

    pub fn poll_command(&mut self, now: Timestamp) -> Option<BlockCommand<Block>> {
        let mut queues = [&mut self.egress]
            .into_iter()
            .chain(self.ssds.as_flattened_mut());
        queues.find_map(|queue| queue.pop_finished(now))
    }

    pub fn poll_input(&mut self, now: Timestamp) -> Option<I> {
        self.ingress.pop_finished(now)
    }

    /// Returns the block bytes that `command` lets the driver send.
    fn count_link_bytes(&mut self, command: &BlockCommand<Block>) -> u64 {
        let (id, reply_bytes, send_limit) = match command {
            BlockCommand::SendReply(id, reply) => (*id, reply.count_bytes(self.block_bytes), None),
            BlockCommand::SetSendLimit(id, limit) => (*id, 0, Some(*limit)),
            _ => return 0,
        };
        let previous = *self.send_positions.get(id).unwrap_or(&SendPosition::START);
        let position = SendPosition {
            replied_bytes: previous.replied_bytes + reply_bytes,
            send_limit: send_limit.unwrap_or(previous.send_limit),
        };
        self.send_positions.insert(id, position);
        position
            .get_sent_bytes()
            .saturating_sub(previous.get_sent_bytes())
    }
}
