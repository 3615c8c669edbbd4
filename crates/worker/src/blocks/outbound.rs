//! The sending side of fetch streams.
//!
//! A block that is not in DRAM is read from SSD, forwarded when an acquisition brings it in, or
//! answered with `Missing`.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    BlockRange, Chain, FetchReply, FetchRequest, FlowGrant, FlowMessage, MAX_PROBE_BYTES, Payload,
    Tier, Timestamp,
};
use kvfleet_store::StoreFull;
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::acquirer::Acquirer;
use super::command::{BlockCommand, OutboundId, SsdReader};
use super::outbound_stream::{MAX_WAITING_READS, OutboundStream, get_pending_interval};
use super::root_index::{RootIndex, find_shared_blocks, is_within_chain};
use super::settings::Settings;
use super::ssd_reads::count_job_blocks;
use super::storage::{MAX_OUTSTANDING_READS, ReadResult, Storage};
use crate::link::{Egress, EgressAction};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// A copy usually waits for a decode worker, a prefill worker and a holder. Up to this hop count,
/// a change is no sign of a cycle and waits for the next periodic `Pending`.
const MAX_USUAL_COPY_HOP_COUNT: u32 = 3;
/// A probe is sized for its reader's link. One that takes longer than this on the source's link is
/// due after every request, or repeated probes would leave no time for those.
const MAX_URGENT_PROBE_SECONDS: f64 = 0.04;
const LONG_PROBE_DUE_AFTER: Duration = Duration::from_secs(3600);
/// A get that finds no DRAM for its SSD reads in this time is answered with `Missing`.
const DRAM_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct OutboundStreams<P> {
    streams: SlotMap<OutboundId, OutboundStream<P>>,
    /// The streams with awaited blocks.
    awaiting: RootIndex<OutboundId>,
    /// Streams whose awaited blocks may no longer be expected.
    updates: Vec<OutboundId>,
    /// Gets that wait for the SSD read buffers of other streams or the pins of gets, oldest first.
    waiting_for_dram: Vec<OutboundId>,
    /// The earliest `grace_until` that delays a `Missing`.
    grace_timeout_at: Timestamp,
    link: Egress<OutboundId>,
    commands: VecDeque<BlockCommand<P>>,
    sent_bytes: u64,
}

impl<P: Payload> OutboundStreams<P> {
    pub fn new(settings: &Settings) -> Self {
        Self {
            streams: SlotMap::default(),
            awaiting: RootIndex::default(),
            updates: Vec::new(),
            waiting_for_dram: Vec::new(),
            grace_timeout_at: Timestamp::MAX,
            link: Egress::new(settings.link),
            commands: VecDeque::new(),
            sent_bytes: 0,
        }
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn get_link_rate(&self) -> f64 {
        self.link.get_rate()
    }

    fn list_foreground_streams(&self) -> impl Iterator<Item = &OutboundStream<P>> {
        // A scan reads every slot that was ever used.
        let streams = self.streams.values().take(self.streams.len());
        streams.filter(|stream| !stream.priority.is_background)
    }

    pub fn has_foreground_streams(&self) -> bool {
        self.list_foreground_streams().next().is_some()
    }

    /// Returns the foreground bytes that wait for the link, and the blocks that wait for the SSD.
    pub fn measure_backlogs(&self) -> (u64, u32) {
        let (mut link_bytes, mut ssd_blocks) = (0, 0);
        for stream in self.list_foreground_streams() {
            link_bytes += stream.count_waiting_bytes();
            ssd_blocks += stream.ssd_reads.pending.count_blocks();
        }
        (link_bytes, ssd_blocks)
    }

    /// Returns those of the `blocks` of `chain` that other workers wait for.
    pub fn find_awaited_blocks(&self, chain: &Chain, blocks: &RangeSet) -> RangeSet {
        let mut awaited = RangeSet::default();
        for id in self.awaiting.find_related(chain, blocks) {
            let stream = &self.streams[id];
            awaited.insert_all(
                &(stream.awaited).intersect_range(find_shared_blocks(chain, &stream.chain)),
            );
        }
        awaited.intersect(blocks)
    }

    /// For `grace`, a block that the worker does not expect is not answered with `Missing`.
    pub fn open_stream(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        request: FetchRequest,
        grace: Duration,
    ) -> OutboundId {
        let FetchRequest {
            chain,
            blocks,
            due_after,
            is_partial,
            probe_bytes,
            flow,
            owner,
        } = request;
        let priority = match probe_bytes {
            Some(byte_count) if byte_count > MAX_PROBE_BYTES => Priority::new(now, None),
            Some(byte_count)
                if f64::from(byte_count) > self.link.get_rate() * MAX_URGENT_PROBE_SECONDS =>
            {
                Priority::new(now, Some(LONG_PROBE_DUE_AFTER))
            }
            Some(_) => Priority::HIGHEST,
            None if is_partial => Priority::new(now, due_after),
            None => settings.get_link_priority(
                Priority::new(now, due_after),
                blocks.len() as u32,
                self.link.get_rate(),
            ),
        };
        let is_valid = is_within_chain(&blocks, &chain);
        let id = self
            .streams
            .insert(OutboundStream::new(now, chain, priority, grace));
        if let Some(opening) = flow
            && self.link.open_flow(now, id, *opening, priority)
        {
            self.streams[id].flow = Some(opening.flow);
        }
        if let Some(byte_count) = probe_bytes {
            match self.streams[id].flow {
                Some(_) => self.streams[id].queue_padding(byte_count),
                None => {
                    let reply = FetchReply::Padding {
                        byte_count: byte_count.min(MAX_PROBE_BYTES),
                        elapsed: Duration::ZERO,
                    };
                    self.commands.push_back(BlockCommand::SendReply(id, reply));
                }
            }
        } else if is_valid {
            self.streams[id].read_priority = Priority::new(now, due_after);
            // A pool client's get has no flow, and a copy or a handover is in the background.
            if self.streams[id].flow.is_some() && due_after.is_some() {
                let chain = &self.streams[id].chain;
                storage.store.resolve_fetched_owner(chain);
                storage.store.resolve_unknown_owner(chain, owner);
            }
            self.streams[id].on_ssd = self.locate_blocks(now, settings, storage, id, blocks);
        } else {
            (self.commands).push_back(BlockCommand::SendReply(id, FetchReply::Missing(blocks)));
        }
        self.updates.push(id);
        id
    }

    /// Returns the chain of the stream and its awaited blocks, if it was open.
    pub fn close_stream(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        id: OutboundId,
    ) -> Option<(Chain, RangeSet)> {
        let stream = self.streams.remove(id)?;
        self.awaiting.remove(id);
        if let Some(flow) = stream.flow {
            self.link.close_flow(flow, stream.is_finished());
        }
        if stream.count_releasable_bytes() > 0 {
            self.updates.extend(self.waiting_for_dram.drain(..).rev());
        }
        storage.store.unpin(stream.get_use_time(now), stream.pin);
        storage.store.release(stream.reserved_bytes);
        storage.cancel_reads(SsdReader::Outbound(id), &stream.ssd_reads);
        Some((stream.chain, stream.awaited))
    }

    pub fn handle_flush(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
    ) {
        if (self.streams.get_mut(id)).is_some_and(|stream| stream.record_flush(now)) {
            self.advance_stream(now, settings, storage, id);
        }
    }

    pub fn handle_grant(&mut self, now: Timestamp, grant: FlowGrant) {
        if let Some(id) = self.link.handle_grant(now, grant) {
            self.streams[id].record_reader_activity(now);
        }
    }

    pub fn handle_ssd_read(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
        result: ReadResult<P>,
    ) {
        if let Some(stream) = self.streams.get_mut(id) {
            stream.ssd_reads.outstanding_count -= 1;
            for (first_index, blocks) in result.verified {
                stream.queue_blocks(now, settings, first_index, blocks, Tier::Ssd);
            }
            self.relocate_blocks(now, settings, storage, id, &result.failed);
            self.advance_stream(now, settings, storage, id);
        }
    }

    /// Pins `blocks`, queues those in DRAM and awaits the rest. Returns those that are only on SSD.
    fn locate_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
        blocks: BlockRange,
    ) -> RangeSet {
        let stream = &mut self.streams[id];
        let (mut awaited, mut on_ssd) = (RangeSet::from(blocks.clone()), RangeSet::default());
        let used_at = stream.get_use_time(now);
        for location in (storage.store).pin(used_at, &stream.chain, blocks, &mut stream.pin) {
            match location.tier {
                Tier::Dram => {
                    awaited.remove(location.blocks.clone());
                    queue_dram_blocks(now, settings, storage, stream, location.blocks);
                }
                Tier::Ssd => on_ssd.insert(location.blocks),
            }
        }
        stream.awaited.insert_all(&awaited);
        self.awaiting.update(id, &stream.chain, &stream.awaited);
        on_ssd
    }

    /// Blocks that the SSD did not deliver may be in DRAM by now, or a request may recompute them.
    fn relocate_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
        blocks: &RangeSet,
    ) {
        if !blocks.is_empty() && !self.streams[id].is_aborted {
            self.streams[id].on_ssd.remove_all(blocks);
            for range in blocks.iter() {
                self.locate_blocks(now, settings, storage, id, range);
            }
            self.updates.push(id);
        }
    }

    /// Queues `blocks`, which have just entered DRAM, on the streams that await them.
    pub fn forward_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        chain: &Chain,
        blocks: BlockRange,
    ) {
        let related = self.awaiting.find_related(chain, &blocks.clone().into());
        for id in SmallVec::<[_; 8]>::from_iter(related) {
            let stream = &mut self.streams[id];
            let shared_end = find_shared_blocks(chain, &stream.chain).end;
            let arrived = (stream.awaited).take_range(blocks.start..blocks.end.min(shared_end));
            if arrived.is_empty() {
                continue;
            }
            self.awaiting.update(id, &stream.chain, &stream.awaited);
            for range in arrived.iter() {
                storage.store.pin(
                    stream.get_use_time(now),
                    chain,
                    range.clone(),
                    &mut stream.pin,
                );
                queue_dram_blocks(now, settings, storage, stream, range);
            }
            self.advance_stream(now, settings, storage, id);
        }
    }

    /// Offers the stream's blocks to the link, and ends the stream once everything is answered and flushed.
    fn advance_stream(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
    ) {
        let stream = &mut self.streams[id];
        if stream.is_aborted {
            return;
        }
        match stream.flow {
            Some(flow) => self.link.set_ready_bytes(flow, stream.get_ready_bytes()),
            None => {
                while let Some(reply) = stream.take_unpaced_reply(now, settings) {
                    self.sent_bytes += reply.count_bytes(settings.block_bytes);
                    self.commands.push_back(BlockCommand::SendReply(id, reply));
                }
            }
        }
        if !stream.ssd_reads.is_finished()
            && stream.can_begin_reads(storage.store.count_working_drives())
        {
            let used_at = stream.get_use_time(now);
            let (reader, reads) = (SsdReader::Outbound(id), &mut stream.ssd_reads);
            let unreadable =
                storage.queue_reads(used_at, reader, &stream.chain, stream.read_priority, reads);
            self.relocate_blocks(now, settings, storage, id, &unreadable);
        }
        if self.streams[id].is_finished() {
            self.close_stream(now, storage, id);
            self.commands.push_back(BlockCommand::FinishOutbound(id));
        } else if self.streams[id].has_flushed_dram_blocks() && self.waiting_for_dram.contains(&id)
        {
            self.unpin_flushed_blocks(now, settings, storage, id);
        }
    }

    /// Replaces the stream's pin with one of its awaited blocks, and retries the waiting gets.
    fn unpin_flushed_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: OutboundId,
    ) {
        let stream = &mut self.streams[id];
        let (pin, used_at) = (std::mem::take(&mut stream.pin), stream.get_use_time(now));
        let awaited = std::mem::take(&mut stream.awaited);
        (stream.on_ssd, stream.pinned_dram_bytes) = (RangeSet::default(), 0);
        self.awaiting.remove(id);
        for range in awaited.iter() {
            let on_ssd = self.locate_blocks(now, settings, storage, id, range);
            self.streams[id].on_ssd.insert_all(&on_ssd);
        }
        storage.store.unpin(used_at, pin);
        self.updates.extend(self.waiting_for_dram.drain(..).rev());
    }

    /// What the worker expects of the `blocks` of `chain`, or from where, has changed.
    pub fn queue_related_updates(&mut self, chain: &Chain, blocks: &RangeSet) {
        self.updates
            .extend(self.awaiting.find_related(chain, blocks));
    }

    /// Updates one stream that needs it, and returns false if none does.
    #[inline]
    pub fn run_update(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        acquirer: &Acquirer<P>,
    ) -> bool {
        let Some(id) = self.updates.pop() else {
            return false;
        };
        if let Some(stream) = self.streams.get_mut(id) {
            if !stream.awaited.is_empty() {
                let is_waiting = !stream.on_ssd.is_empty()
                    && claim_ssd_blocks(now, settings, storage, acquirer, stream)
                        .is_err_and(|error| self.wait_for_dram(now, id, error));
                if !is_waiting {
                    self.resolve_awaited_blocks(now, settings, acquirer, id);
                }
            }
            self.advance_stream(now, settings, storage, id);
        }
        true
    }

    /// Returns whether the stream waits for itself or other streams to release the DRAM that it lacks.
    /// Another worker's stream, which has a flow, does not, because it has other sources.
    fn wait_for_dram(&mut self, now: Timestamp, id: OutboundId, error: StoreFull) -> bool {
        let releasable_bytes = self
            .streams
            .values()
            .map(OutboundStream::count_releasable_bytes);
        let stream = &self.streams[id];
        let timeout_at = stream.opened_at + DRAM_WAIT_TIMEOUT;
        let is_waiting = stream.flow.is_none()
            && now < timeout_at
            && error.available_bytes + releasable_bytes.sum::<u64>() >= error.requested_bytes;
        if is_waiting {
            self.grace_timeout_at = self.grace_timeout_at.min(timeout_at);
            if !self.waiting_for_dram.contains(&id) {
                self.waiting_for_dram.push(id);
            }
        }
        is_waiting
    }

    /// Answers `Missing` for awaited blocks that will not come, and passes on a grown hop count.
    /// In a cycle of waits the count grows at network speed until it passes a worker's limit.
    fn resolve_awaited_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        acquirer: &Acquirer<P>,
        id: OutboundId,
    ) {
        let stream = &mut self.streams[id];
        let mut missing = acquirer.find_unexpected_blocks(&stream.chain, &stream.awaited);
        if !missing.is_empty() && now < stream.grace_until {
            self.grace_timeout_at = self.grace_timeout_at.min(stream.grace_until);
            missing = RangeSet::default();
        }
        let (hop_count, cyclic) = measure_hop_count(settings, acquirer, stream);
        missing.insert_all(&cyclic);
        stream.awaited.remove_all(&missing);
        self.awaiting.update(id, &stream.chain, &stream.awaited);
        if !stream.awaited.is_empty()
            && hop_count != stream.sent_hop_count
            && !(stream.priority.is_background && hop_count <= MAX_USUAL_COPY_HOP_COUNT)
        {
            // Only growth is sent at once, which bounds the replies between two ticks by the
            // limit. A prefill worker that forwards one fetch is the usual case, and waits too.
            stream.has_unsent_hop_count = true;
            if hop_count > stream.sent_hop_count.max(settings.can_compute.into()) {
                stream.record_sent_hop_count(now, hop_count);
                let reply = FetchReply::Pending { hop_count };
                self.commands.push_back(BlockCommand::SendReply(id, reply));
            }
        }
        let replies = missing.iter().map(FetchReply::Missing);
        (self.commands).extend(replies.map(|reply| BlockCommand::SendReply(id, reply)));
    }

    /// Keeps waiting readers from timing out, and disconnects stalled ones.
    pub fn check_streams(
        &mut self,
        now: Timestamp,
        pause: Duration,
        settings: &Settings,
        acquirer: &Acquirer<P>,
    ) {
        self.link.run_tick(now, pause, get_pending_interval);
        let stream_count = self.streams.len();
        let queue_time = settings.link.compute_queue_time(self.link.get_rate());
        for (id, stream) in self.streams.iter_mut().take(stream_count) {
            if stream.is_aborted {
                continue;
            }
            if stream.check_reader_stall(now, pause, queue_time) {
                stream.is_aborted = true;
                stream.awaited = RangeSet::default();
                self.awaiting.remove(id);
                if let Some(flow) = stream.flow.take() {
                    self.link.close_flow(flow, false);
                }
                self.commands.push_back(BlockCommand::AbortOutbound(id));
            } else if stream.is_pending_due(now) {
                let (hop_count, _) = measure_hop_count(settings, acquirer, stream);
                stream.record_sent_hop_count(now, hop_count);
                let reply = FetchReply::Pending { hop_count };
                self.commands.push_back(BlockCommand::SendReply(id, reply));
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.grace_timeout_at {
            let timeout_at = std::mem::replace(&mut self.grace_timeout_at, Timestamp::MAX);
            // A stream without a flow may wait for DRAM.
            let may_be_due = |stream: &OutboundStream<P>| {
                stream.grace_until >= timeout_at || stream.flow.is_none()
            };
            (self.updates).extend(
                self.awaiting
                    .iter()
                    .filter(|&id| may_be_due(&self.streams[id])),
            );
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.grace_timeout_at.min(self.link.poll_timeout())
    }

    /// Sends what the link has capacity and grants for.
    #[inline]
    pub fn send_ready_bytes(&mut self, now: Timestamp, settings: &Settings) {
        while let Some(action) = self.link.poll_action(now) {
            match action {
                EgressAction::Send { stream, end_offset } => {
                    self.send_bytes(now, settings, stream, end_offset)
                }
                EgressAction::Announce(reader, demand) => {
                    let message = FlowMessage::Demand(demand);
                    (self.commands).push_back(BlockCommand::SendFlowMessage(reader, message));
                }
            }
        }
    }

    fn send_bytes(&mut self, now: Timestamp, settings: &Settings, id: OutboundId, end_offset: u64) {
        let (stream, first_index) = (&mut self.streams[id], self.commands.len());
        while let Some(reply) = stream.take_reply_before(now, settings, end_offset) {
            self.sent_bytes += reply.count_bytes(settings.block_bytes);
            self.commands.push_back(BlockCommand::SendReply(id, reply));
        }
        if let Some(limit) = stream.update_send_limit(end_offset) {
            (self.commands).insert(first_index, BlockCommand::SetSendLimit(id, limit));
        }
        // No flush follows the padding of a probe.
        self.updates.extend(stream.is_finished().then_some(id));
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        self.commands.pop_front()
    }
}

fn queue_dram_blocks<P: Payload>(
    now: Timestamp,
    settings: &Settings,
    storage: &Storage<P>,
    stream: &mut OutboundStream<P>,
    range: BlockRange,
) {
    let blocks = storage.store.get_blocks(&stream.chain, range.clone());
    debug_assert_eq!(blocks.len(), range.len(), "pinned blocks stay in DRAM");
    stream.queue_blocks(now, settings, range.start, blocks, Tier::Dram);
}

/// Reads the awaited blocks that are on SSD, except those that a request will read anyway.
fn claim_ssd_blocks<P: Payload>(
    now: Timestamp,
    settings: &Settings,
    storage: &mut Storage<P>,
    acquirer: &Acquirer<P>,
    stream: &mut OutboundStream<P>,
) -> Result<(), StoreFull> {
    let mut blocks = stream.awaited.intersect(&stream.on_ssd);
    for (_, entry) in acquirer.list_related(&stream.chain, &blocks) {
        if !entry.get_options().priority.is_background {
            let mut read_by_request = entry.find_shared_missing(&stream.chain);
            for fetch in acquirer.list_streams(entry) {
                read_by_request.remove_all(&fetch.unanswered);
            }
            blocks.remove_all(&read_by_request);
        }
    }
    let (mut total_bytes, mut max_slot_bytes) = (0, 1);
    for (slot_bytes, count) in
        (blocks.iter()).flat_map(|range| storage.store.list_slot_sizes(&stream.chain, range))
    {
        total_bytes += slot_bytes * u64::from(count);
        max_slot_bytes = slot_bytes.max(max_slot_bytes);
    }
    let read_blocks = count_job_blocks(
        settings.get_byte_count(storage.get_read_blocks()),
        max_slot_bytes,
    );
    let buffer_blocks = (MAX_OUTSTANDING_READS + MAX_WAITING_READS)
        * read_blocks
        * storage.store.count_working_drives();
    let mut reserve_buffers = |block_count: u32| {
        let shortfall = (total_bytes.min(u64::from(block_count) * max_slot_bytes))
            .saturating_sub(stream.reserved_bytes.get_byte_count());
        (storage.store).reserve(now, shortfall, &mut stream.reserved_bytes)
    };
    match reserve_buffers(buffer_blocks) {
        // A get has no other source, so it reads one value at a time.
        Err(_) if stream.flow.is_none() => {
            reserve_buffers(1)?;
            (stream.ssd_reads.is_serial, stream.ssd_reads.max_read_blocks) = (true, Some(1));
        }
        result => result?,
    }
    if total_bytes > 0 && max_slot_bytes != settings.block_bytes {
        let limit = stream.ssd_reads.max_read_blocks.get_or_insert(read_blocks);
        *limit = read_blocks.min(*limit);
    }
    stream.awaited.remove_all(&blocks);
    stream.ssd_reads.pending.insert_all(&blocks);
    Ok(())
}

/// Returns the longest chain of fetches that the stream waits for, and the awaited blocks whose
/// chain is over the limit.
fn measure_hop_count<P: Payload>(
    settings: &Settings,
    acquirer: &Acquirer<P>,
    stream: &OutboundStream<P>,
) -> (u32, RangeSet) {
    let (mut hop_count, mut cyclic) = (0, RangeSet::default());
    for (_, entry) in acquirer.list_related(&stream.chain, &stream.awaited) {
        if entry.get_fetches().is_empty() {
            continue;
        }
        let shared = find_shared_blocks(&stream.chain, &entry.get_options().chain);
        let awaited = stream.awaited.intersect_range(shared);
        for fetch in acquirer.list_streams(entry) {
            let blocks = awaited.intersect(&fetch.unanswered);
            if fetch.hop_count >= settings.get_max_hop_count() {
                cyclic.insert_all(&blocks);
            } else if !blocks.is_empty() {
                hop_count = hop_count.max(fetch.hop_count + 1);
            }
        }
    }
    (hop_count, cyclic)
}
