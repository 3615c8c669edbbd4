//! One fetch stream on which this worker sends: the blocks that wait, and its replies.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{Chain, FetchReply, FlowId, Payload, Tier, Timestamp};
use kvfleet_store::{Pin, ReservedBytes};

use super::settings::Settings;
use super::storage::SsdReads;
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// The first tick after this much silence sends `Pending`.
const PENDING_INTERVAL: Duration = Duration::from_millis(70);
/// The silence before a `Pending` on a background stream, whose reader has a longer timeout.
const BACKGROUND_PENDING_INTERVAL: Duration = Duration::from_millis(500);
/// A reader that takes no reply and sends no grant for this long, plus the reply's time at
/// `MIN_READER_BYTES_PER_SECOND`, is disconnected.
const READER_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest reader without a flow that stays connected.
const MIN_READER_BYTES_PER_SECOND: u64 = 10_000_000;
/// No SSD read begins while the blocks of more reads than this, for each drive, wait for the link.
pub(super) const MAX_WAITING_READS: u32 = 2;
/// Without a flow, a stream keeps the bytes of this many full replies in the driver.
const UNFLUSHED_SLICES: u64 = 3;
/// The bounds on the number of those replies.
const UNFLUSHED_REPLIES: std::ops::Range<usize> = 2..16;

/// Returns the longest silence of a holder whose reader waits.
pub(super) fn get_pending_interval(priority: Priority) -> Duration {
    match priority.is_background {
        true => BACKGROUND_PENDING_INTERVAL,
        false => PENDING_INTERVAL,
    }
}

/// Consecutive blocks that wait for the link.
struct Run<P> {
    first_index: u32,
    blocks: std::vec::IntoIter<P>,
    tier: Tier,
}

pub(super) struct OutboundStream<P> {
    pub flow: Option<FlowId>,
    pub chain: Chain,
    pub priority: Priority,
    /// A small fetch goes first on the link only. The SSD is slower, and plans count on its order.
    pub read_priority: Priority,
    pub ssd_reads: SsdReads,
    /// Held until the driver has flushed every block or closed the stream. A get that lacks DRAM
    /// releases its flushed blocks earlier.
    pub pin: Pin,
    /// The bytes of the blocks in `pin` that were queued from DRAM.
    pub pinned_dram_bytes: u64,
    /// Covers the buffers of SSD reads, which do not enter the store.
    pub reserved_bytes: ReservedBytes,
    /// Blocks that an acquisition of this worker will bring into DRAM.
    pub awaited: RangeSet,
    /// Blocks that were only on SSD when the stream opened.
    pub on_ssd: RangeSet,
    /// No block is answered with `Missing` before this time.
    pub grace_until: Timestamp,
    pub sent_hop_count: u32,
    pub has_unsent_hop_count: bool,
    pub is_aborted: bool,
    pub opened_at: Timestamp,
    waiting: VecDeque<Run<P>>,
    /// What remains of the answer to a probe.
    padding_bytes: u32,
    /// The bytes of all blocks that were ever queued.
    ready_bytes: u64,
    /// The part of those that is in replies.
    replied_bytes: u64,
    /// What the driver may send of the replies, if that is not all.
    send_limit: u64,
    /// The sizes of the replies in the driver, oldest first.
    unflushed: VecDeque<u64>,
    /// When the reader last showed that it is alive, or got a reason to.
    reader_active_at: Timestamp,
    last_sent_at: Timestamp,
}

impl<P: Payload> OutboundStream<P> {
    pub fn new(now: Timestamp, chain: Chain, priority: Priority, grace: Duration) -> Self {
        Self {
            flow: None,
            chain,
            priority,
            read_priority: priority,
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            pinned_dram_bytes: 0,
            reserved_bytes: ReservedBytes::default(),
            awaited: RangeSet::default(),
            on_ssd: RangeSet::default(),
            grace_until: now + grace,
            sent_hop_count: 0,
            has_unsent_hop_count: false,
            is_aborted: false,
            opened_at: now,
            waiting: VecDeque::new(),
            padding_bytes: 0,
            ready_bytes: 0,
            replied_bytes: 0,
            send_limit: u64::MAX,
            unflushed: VecDeque::new(),
            reader_active_at: now,
            last_sent_at: now,
        }
    }

    /// Returns the time of the use that the stream makes of its blocks. A background stream serves
    /// a copy or a handover, which leaves their age unchanged.
    pub fn get_use_time(&self, now: Timestamp) -> Timestamp {
        match self.priority.is_background {
            true => Timestamp::ZERO,
            false => now,
        }
    }

    pub fn queue_blocks(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        first_index: u32,
        blocks: Vec<P>,
        tier: Tier,
    ) {
        if blocks.is_empty() {
            return;
        }
        if !self.has_unsent_bytes() {
            self.reader_active_at = now;
        }
        let byte_count = settings.count_payload_bytes(&blocks);
        self.ready_bytes += byte_count;
        if tier == Tier::Dram {
            self.pinned_dram_bytes += byte_count;
        }
        self.waiting.push_back(Run {
            first_index,
            blocks: blocks.into_iter(),
            tier,
        });
    }

    pub fn queue_padding(&mut self, byte_count: u32) {
        (self.padding_bytes, self.ready_bytes) = (byte_count, byte_count.into());
    }

    pub fn get_ready_bytes(&self) -> u64 {
        self.ready_bytes
    }

    pub fn count_waiting_bytes(&self) -> u64 {
        self.ready_bytes - self.replied_bytes.min(self.send_limit)
    }

    /// Returns the next reply that has bytes before `end_offset`.
    pub fn take_reply_before(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        end_offset: u64,
    ) -> Option<FetchReply<P>> {
        let max_bytes = (end_offset.checked_sub(self.replied_bytes)).filter(|&count| count > 0)?;
        if self.padding_bytes > 0 {
            let byte_count = max_bytes.min(self.padding_bytes.into()) as u32;
            self.padding_bytes -= byte_count;
            self.replied_bytes += u64::from(byte_count);
            self.last_sent_at = now;
            return Some(FetchReply::Padding {
                byte_count,
                elapsed: now - self.opened_at,
            });
        }
        self.take_reply(now, settings, max_bytes)
    }

    /// Lets the driver send the bytes before `end_offset`. Returns its limit if that has changed.
    pub fn update_send_limit(&mut self, end_offset: u64) -> Option<u64> {
        let limit = match end_offset < self.replied_bytes {
            true => end_offset,
            false => u64::MAX,
        };
        (std::mem::replace(&mut self.send_limit, limit) != limit).then_some(limit)
    }

    /// Returns the next reply of a stream without a flow, unless the driver has enough.
    pub fn take_unpaced_reply(
        &mut self,
        now: Timestamp,
        settings: &Settings,
    ) -> Option<FetchReply<P>> {
        let has_capacity = self.unflushed.len() < UNFLUSHED_REPLIES.start
            || (self.waiting.front()?.tier == Tier::Dram
                && self.unflushed.len() < UNFLUSHED_REPLIES.end
                && self.unflushed.iter().sum::<u64>() < UNFLUSHED_SLICES * settings.slice_bytes);
        has_capacity.then(|| self.take_reply(now, settings, settings.slice_bytes))?
    }

    /// Returns a reply of at most `max_bytes`, or of one block.
    fn take_reply(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        max_bytes: u64,
    ) -> Option<FetchReply<P>> {
        let run = self.waiting.front_mut()?;
        let (mut block_count, mut byte_count) = (0, 0);
        for block in run.blocks.as_slice() {
            let block_bytes = block.get_byte_count(settings.block_bytes);
            if block_count > 0 && byte_count + block_bytes > max_bytes {
                break;
            }
            block_count += 1;
            byte_count += block_bytes;
        }
        let (first_index, tier) = (run.first_index, run.tier);
        run.first_index += block_count as u32;
        let blocks = match block_count < run.blocks.len() {
            true => run.blocks.by_ref().take(block_count).collect(),
            false => self.waiting.pop_front()?.blocks.collect(),
        };
        self.replied_bytes += byte_count;
        self.unflushed.push_back(byte_count);
        (self.last_sent_at, self.has_unsent_hop_count) = (now, false);
        Some(FetchReply::Blocks {
            first_index,
            blocks,
            tier,
            elapsed: now - self.opened_at,
        })
    }

    pub fn can_begin_reads(&self, drive_count: u32) -> bool {
        match self.ssd_reads.is_serial {
            true => !self.has_unsent_bytes(),
            false => {
                self.waiting.len() + self.unflushed.len()
                    <= (MAX_WAITING_READS * drive_count) as usize
            }
        }
    }

    /// Returns the DRAM that a get may wait for. A stream with a flow may keep its pin for a whole prefill.
    pub fn count_releasable_bytes(&self) -> u64 {
        self.reserved_bytes.get_byte_count() + self.flow.map_or(self.pinned_dram_bytes, |_| 0)
    }

    /// Returns whether `pin` has blocks in DRAM, and only the awaited blocks still need it.
    pub fn has_flushed_dram_blocks(&self) -> bool {
        self.pinned_dram_bytes > 0 && !self.has_unsent_bytes() && self.ssd_reads.is_finished()
    }

    fn has_unsent_bytes(&self) -> bool {
        !self.waiting.is_empty() || !self.unflushed.is_empty() || self.padding_bytes > 0
    }

    /// Returns whether every block is answered and flushed.
    pub fn is_finished(&self) -> bool {
        !self.has_unsent_bytes() && self.awaited.is_empty() && self.ssd_reads.is_finished()
    }

    pub fn record_sent_hop_count(&mut self, now: Timestamp, hop_count: u32) {
        (self.last_sent_at, self.has_unsent_hop_count) = (now, false);
        self.sent_hop_count = hop_count;
    }

    pub fn record_reader_activity(&mut self, now: Timestamp) {
        self.reader_active_at = now;
    }

    /// Returns false if the driver has no reply of the stream.
    pub fn record_flush(&mut self, now: Timestamp) -> bool {
        self.record_reader_activity(now);
        self.unflushed.pop_front().is_some()
    }

    pub fn is_pending_due(&self, now: Timestamp) -> bool {
        self.unflushed.is_empty()
            && (now - self.last_sent_at >= get_pending_interval(self.priority)
                || self.has_unsent_hop_count)
    }

    /// `pause` is the time for which this process has not run, which does not count against the reader.
    /// Neither does `queue_time`, for which a flow's messages may wait behind blocks.
    pub fn check_reader_stall(
        &mut self,
        now: Timestamp,
        pause: Duration,
        queue_time: Duration,
    ) -> bool {
        self.reader_active_at = now.min(self.reader_active_at + pause);
        let reply_bytes = self.unflushed.front().unwrap_or(&0);
        self.has_unsent_bytes()
            && now - self.reader_active_at
                > READER_TIMEOUT
                    + self.flow.map_or(Duration::ZERO, |_| queue_time)
                    + Duration::from_millis(reply_bytes * 1000 / MIN_READER_BYTES_PER_SECOND)
    }
}
