//! The reading side of fetch streams.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    BlockRange, FetchReply, FetchRequest, FetchSample, FlowDemand, FlowId, FlowMessage,
    MAX_PROBE_BYTES, NodeId, Payload, Tier, Timestamp,
};
use slotmap::SecondaryMap;

use super::acquisition::AcquisitionOptions;
use super::command::{AcquisitionId, BlockCommand, FetchId};
use super::fetch_meters::FetchMeters;
use super::settings::Settings;
use super::stream_ranges::split_into_streams;
use crate::link::{Ingress, RemotePaths};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// A source that sends nothing for this long has failed. A live one sends every 120 ms at least.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The silence after which a decode request's last source has failed, which costs a new plan.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_millis(400);
/// The silence after which the source of a copy has failed. A live one sends every 600 ms at least.
const BACKGROUND_SOURCE_TIMEOUT: Duration = Duration::from_millis(800);
/// A probe takes this long on its reader's link, so that probes never saturate a link.
const PROBE_TIME: Duration = Duration::from_millis(8);
/// A probe of a link's rate lasts this long, which gives both ends several samples.
const LINK_PROBE_TIME: Duration = Duration::from_millis(250);
/// A probe that is unanswered for this long has failed.
const PROBE_TIMEOUT: Duration = Duration::from_millis(400);
/// These timeouts allow for this network delay. On a slower network, they grow by the rest of it.
const INCLUDED_DELAY: Duration = Duration::from_millis(80);
/// The longest network delay is taken as this multiple of the mean, and as at most the limit.
const MEAN_DELAY_FACTOR: u32 = 3;
const MAX_MEASURED_DELAY: Duration = Duration::from_secs(1);

/// What it would take to compute blocks instead of fetching them.
#[derive(Clone, Copy)]
pub(crate) struct RecomputeTime {
    pub queue_time: Duration,
    pub time_per_block: Duration,
}

impl RecomputeTime {
    /// Returns the time that a source gets for `block_count` blocks before it counts as too slow.
    pub(super) fn get_source_timeout(&self, block_count: u32) -> Duration {
        (self.time_per_block.saturating_mul(block_count)).max(SOURCE_TIMEOUT) + self.queue_time
    }
}

/// What the reader of a stream can do without it.
pub(super) struct StreamUrgency {
    pub priority: Priority,
    pub is_last_source: bool,
    /// The reader has a deadline and another way to get the blocks.
    pub is_replaceable: bool,
}

pub(super) struct InboundStream {
    pub owner: AcquisitionId,
    pub source: NodeId,
    pub unanswered: RangeSet,
    /// The source's last `Pending` value.
    pub hop_count: u32,
    flow: FlowId,
    /// The bytes of its complete replies, and of the one that is arriving.
    replied_bytes: u64,
    partial_bytes: u64,
    last_received_at: Timestamp,
    /// It counts as delivering blocks until this time.
    pub delivers_until: Timestamp,
    /// The start of the interval over which the source's throughput is measured.
    measured_since: Timestamp,
    measured_blocks: u32,
}

struct Probe {
    flow: FlowId,
    byte_count: u64,
    received_bytes: u64,
    /// The source has sent a part, or has announced that the probe waits for its link.
    is_answered: bool,
    expires_at: Timestamp,
}

impl Probe {
    /// Such a probe waits behind requests and is cut short, so it is no evidence of a worker's health.
    fn measures_link(&self) -> bool {
        self.byte_count > MAX_PROBE_BYTES.into()
    }
}

/// Verified blocks that are not stored yet.
pub(super) struct ReceivedSlice<P> {
    pub owner: AcquisitionId,
    pub first_index: u32,
    pub blocks: Vec<P>,
    pub byte_count: u64,
    pub tier: Tier,
}

/// What a reply means for the stream's owner.
pub(super) enum ReplyEffect {
    None,
    Missing(RangeSet),
    HopCountChanged,
    /// The reply is invalid, or shows a cycle of waits.
    StreamFailed,
}

pub(super) struct InboundStreams<P> {
    streams: SecondaryMap<FetchId, InboundStream>,
    probes: Vec<(FetchId, Probe)>,
    /// Has an entry for each stream and each probe.
    meters: FetchMeters,
    link: Ingress<FetchId>,
    received_slices: VecDeque<ReceivedSlice<P>>,
    commands: VecDeque<BlockCommand<P>>,
}

impl<P: Payload> InboundStreams<P> {
    pub fn new(settings: &Settings, seed: u64) -> Self {
        Self {
            streams: SecondaryMap::new(),
            probes: Vec::new(),
            meters: FetchMeters::new(settings.link),
            link: Ingress::new(settings.link, settings.id, seed),
            received_slices: VecDeque::new(),
            commands: VecDeque::new(),
        }
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub fn get_stream(&self, id: FetchId) -> Option<&InboundStream> {
        self.streams.get(id)
    }

    /// See [`Ingress::measure_backlog`].
    pub fn measure_backlog(&mut self) -> (u64, Duration) {
        self.link.measure_backlog()
    }

    /// Returns whether `source` is in another domain.
    pub fn is_remote(&self, source: NodeId) -> bool {
        self.link.estimate_path_throughput(source).is_some()
    }

    pub fn get_link_rate(&self) -> f64 {
        self.link.get_rate()
    }

    pub fn get_paths_mut(&mut self) -> &mut RemotePaths {
        &mut self.link.paths
    }

    fn compute_timeout_extension(&self) -> Duration {
        (MEAN_DELAY_FACTOR * self.meters.get_mean_delay())
            .min(MAX_MEASURED_DELAY)
            .saturating_add(self.link.compute_queue_time())
            .saturating_sub(INCLUDED_DELAY)
    }

    pub fn raise_priority(&mut self, id: FetchId, priority: Priority) {
        self.link.raise_priority(self.streams[id].flow, priority);
    }

    /// Opens the streams that fetch `range` from `source`.
    pub fn open_streams(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        owner: AcquisitionId,
        options: &AcquisitionOptions,
        source: NodeId,
        range: BlockRange,
    ) -> impl Iterator<Item = FetchId> {
        let block_count = range.len() as u32;
        let link_priority = match self.link.estimate_path_throughput(source) {
            // Otherwise single blocks could fill a slow path, and starve a prefix that their requests need too.
            Some(rate) if !settings.is_fetch_small(block_count, rate) => options.priority,
            _ => settings.get_link_priority(options.priority, block_count, self.link.get_rate()),
        };
        let block_bytes = options.ordered_block_bytes.unwrap_or(settings.block_bytes);
        split_into_streams(range.clone(), block_bytes).map(move |blocks| {
            let fetch = self.meters.open_meter(now, source);
            let opening = self.link.open_flow(now, fetch, source, link_priority);
            let stream = InboundStream {
                owner,
                source,
                unanswered: blocks.clone().into(),
                hop_count: 0,
                flow: opening.flow,
                replied_bytes: 0,
                partial_bytes: 0,
                last_received_at: now,
                delivers_until: Timestamp::ZERO,
                measured_since: now,
                measured_blocks: 0,
            };
            self.streams.insert(fetch, stream);
            let request = FetchRequest {
                chain: options.chain.clone(),
                is_partial: blocks != range,
                blocks,
                due_after: options.priority.get_due_after(now),
                probe_bytes: None,
                flow: Some(Box::new(opening)),
                owner: options.owner,
            };
            self.commands.push_back(BlockCommand::OpenFetch {
                fetch,
                source,
                request,
            });
            fetch
        })
    }

    pub fn open_probe(&mut self, now: Timestamp, source: NodeId, is_remote: bool) {
        let link_bytes = (self.link.get_rate() * PROBE_TIME.as_secs_f64()) as u64;
        let byte_count = (u64::from(!is_remote) * link_bytes).clamp(1, MAX_PROBE_BYTES.into());
        self.fetch_padding(now, source, byte_count, Priority::HIGHEST, PROBE_TIMEOUT);
    }

    /// Fills the links from `source` with padding, so that the rate estimators of both ends see a backlog.
    pub fn open_link_probe(&mut self, now: Timestamp, source: NodeId) {
        if !self.probes.iter().any(|entry| entry.1.measures_link()) {
            let priority = Priority::new(now, None);
            self.fetch_padding(now, source, u32::MAX.into(), priority, LINK_PROBE_TIME);
        }
    }

    fn fetch_padding(
        &mut self,
        now: Timestamp,
        source: NodeId,
        byte_count: u64,
        priority: Priority,
        timeout: Duration,
    ) {
        let fetch = self.meters.open_meter(now, source);
        let opening = self.link.open_flow(now, fetch, source, priority);
        let probe = Probe {
            flow: opening.flow,
            byte_count,
            received_bytes: 0,
            is_answered: false,
            expires_at: now + timeout + self.compute_timeout_extension(),
        };
        self.probes.push((fetch, probe));
        let request = FetchRequest {
            probe_bytes: Some(byte_count as u32),
            flow: Some(Box::new(opening)),
            ..FetchRequest::default()
        };
        self.commands.push_back(BlockCommand::OpenFetch {
            fetch,
            source,
            request,
        });
    }

    /// Ignores an `id` that is not an open probe's.
    pub fn handle_probe_reply(&mut self, now: Timestamp, id: FetchId, reply: &FetchReply<P>) {
        if let FetchReply::Padding {
            byte_count,
            elapsed,
        } = *reply
            && let Some((_, probe)) = self.probes.iter_mut().find(|entry| entry.0 == id)
        {
            probe.received_bytes += u64::from(byte_count);
            probe.is_answered = true;
            if !probe.measures_link() {
                (self.meters).record_bytes(now, id, byte_count.into(), elapsed);
            }
            self.link
                .record_arrival(now, probe.flow, probe.received_bytes, true);
            if probe.received_bytes >= probe.byte_count {
                self.close_probe(id, false);
            }
        }
    }

    /// Ends the meter `id`, and its probe if it has one.
    fn close_probe(&mut self, id: FetchId, is_failed: bool) {
        self.meters.close_meter(id, is_failed);
        for (_, probe) in self.probes.extract_if(.., |entry| entry.0 == id) {
            self.link.close_flow(probe.flow);
        }
    }

    pub fn run_tick(&mut self, now: Timestamp, pause: Duration) {
        self.link.run_tick(now, pause);
        while let Some((id, probe)) = self.probes.iter().find(|entry| entry.1.expires_at <= now) {
            let (id, is_answered, is_metered) = (*id, probe.is_answered, !probe.measures_link());
            // Failures are evidence of a partition. A source that answers is only slow, so the whole
            // time counts as the delay of a last byte.
            if is_metered && is_answered {
                self.meters.record_bytes(now, id, 1, Duration::ZERO);
            }
            self.close_probe(id, is_metered && !is_answered);
            self.commands.push_back(BlockCommand::CloseFetch(id));
        }
    }

    /// Reports that the network or the source has failed the stream or probe `id`.
    pub fn report_failure(&mut self, id: FetchId) {
        self.close_probe(id, true);
    }

    pub fn take_samples(&mut self) -> Vec<FetchSample> {
        self.meters.take_samples()
    }

    pub fn close_stream(&mut self, id: FetchId) -> Option<InboundStream> {
        let stream = self.remove_stream(id)?;
        self.commands.push_back(BlockCommand::CloseFetch(id));
        Some(stream)
    }

    fn remove_stream(&mut self, id: FetchId) -> Option<InboundStream> {
        let stream = self.streams.remove(id)?;
        self.meters.close_meter(id, false);
        self.link.close_flow(stream.flow);
        Some(stream)
    }

    /// Another `byte_count` bytes of a reply have arrived.
    pub fn record_progress(&mut self, now: Timestamp, id: FetchId, byte_count: u64) {
        if let Some(stream) = self.streams.get_mut(id) {
            stream.last_received_at = now;
            stream.partial_bytes += byte_count;
            let received_bytes = stream.replied_bytes + stream.partial_bytes;
            (self.link).record_arrival(now, stream.flow, received_bytes, false);
        }
    }

    pub fn handle_demand(&mut self, now: Timestamp, demand: FlowDemand) {
        let Some(id) = self.link.handle_demand(now, demand) else {
            return;
        };
        if let Some(stream) = self.streams.get_mut(id) {
            stream.last_received_at = now;
        } else if let Some((_, probe)) = self.probes.iter_mut().find(|entry| entry.0 == id) {
            probe.is_answered |= demand.sent_bytes == 0;
        }
    }

    /// Applies a reply to the open stream `id`, which ends if every block is then answered.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        id: FetchId,
        reply: FetchReply<P>,
    ) -> ReplyEffect {
        let stream = &mut self.streams[id];
        stream.last_received_at = now;
        let effect = match reply {
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
                elapsed,
            } => {
                let range = first_index..first_index.saturating_add(blocks.len() as u32);
                if !stream.unanswered.contains_range(&range) {
                    return ReplyEffect::StreamFailed;
                }
                stream.unanswered.remove(range);
                stream.delivers_until = now + SOURCE_TIMEOUT;
                stream.measured_blocks += blocks.len() as u32;
                let byte_count = settings.count_payload_bytes(&blocks);
                self.meters.record_bytes(now, id, byte_count, elapsed);
                let slice = ReceivedSlice {
                    owner: stream.owner,
                    first_index,
                    blocks,
                    byte_count,
                    tier,
                };
                self.received_slices.push_back(slice);
                (stream.replied_bytes, stream.partial_bytes) =
                    (stream.replied_bytes + byte_count, 0);
                (self.link).record_arrival(now, stream.flow, stream.replied_bytes, true);
                ReplyEffect::None
            }
            FetchReply::Padding { .. } => return ReplyEffect::StreamFailed,
            FetchReply::Missing(range) => ReplyEffect::Missing(stream.unanswered.take_range(range)),
            FetchReply::Pending { hop_count } => {
                if settings.can_compute && hop_count >= settings.get_max_hop_count() {
                    return ReplyEffect::StreamFailed;
                }
                if hop_count < stream.hop_count {
                    // A worker upstream has changed its source, so the measurement restarts.
                    (stream.measured_since, stream.measured_blocks) = (now, 0);
                }
                match std::mem::replace(&mut stream.hop_count, hop_count) == hop_count {
                    true => ReplyEffect::None,
                    false => ReplyEffect::HopCountChanged,
                }
            }
        };
        if stream.unanswered.is_empty() {
            self.remove_stream(id);
        }
        effect
    }

    /// Returns the streams of silent and far too slow sources. `pause` is the time for which this
    /// process has not run, which does not count against them.
    pub fn find_failed_streams(
        &mut self,
        now: Timestamp,
        pause: Duration,
        recompute: RecomputeTime,
        get_urgency: impl Fn(&InboundStream) -> StreamUrgency,
    ) -> Vec<FetchId> {
        let (mut failed, extension) = (Vec::new(), self.compute_timeout_extension());
        for (id, stream) in &mut self.streams {
            stream.last_received_at = now.min(stream.last_received_at + pause);
            stream.measured_since = now.min(stream.measured_since + pause);
            let urgency = get_urgency(stream);
            let timeout = if urgency.priority.is_background {
                BACKGROUND_SOURCE_TIMEOUT
            } else if urgency.is_last_source {
                LAST_SOURCE_TIMEOUT
            } else {
                SOURCE_TIMEOUT
            };
            if now - stream.last_received_at >= timeout + extension {
                self.meters.close_meter(id, true);
                failed.push(id);
                continue;
            }
            if !urgency.is_replaceable {
                continue;
            }
            // An overdue source gets as long as recomputation would take, queue included, and must
            // deliver a third of the blocks in that time. A worker nearer to the cause decides first,
            // and the next tick sees what one decision has added to the queue.
            if now <= urgency.priority.due_at {
                (stream.measured_since, stream.measured_blocks) = (now, 0);
                continue;
            }
            let block_count = stream.unanswered.count_blocks() + stream.measured_blocks;
            let interval = recompute.get_source_timeout(block_count)
                + SOURCE_TIMEOUT.saturating_mul(stream.hop_count);
            if now - stream.measured_since >= interval && failed.is_empty() {
                if 3 * stream.measured_blocks < block_count {
                    failed.push(id);
                }
                (stream.measured_since, stream.measured_blocks) = (now, 0);
            }
        }
        failed
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.link.poll_timeout()
    }

    #[inline]
    pub fn poll_slice(&mut self) -> Option<ReceivedSlice<P>> {
        self.received_slices.pop_front()
    }

    #[inline]
    pub fn send_grants(&mut self, now: Timestamp) {
        while let Some((holder, grant)) = self.link.poll_grant(now) {
            let message = FlowMessage::Grant(grant);
            (self.commands).push_back(BlockCommand::SendFlowMessage(holder, message));
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        self.commands.pop_front()
    }
}
