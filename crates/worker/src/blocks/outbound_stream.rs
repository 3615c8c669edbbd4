//! One fetch stream on which this worker sends: its slices and its window.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{Chain, Payload, Timestamp};
use kvfleet_store::{Pin, ReservedBytes};

use super::command::OutboundId;
use super::limiter::Limiter;
use super::settings::Settings;
use super::storage::SsdReads;
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// The first tick after this much silence sends `Pending`.
const PENDING_INTERVAL: Duration = Duration::from_millis(70);
/// The silence before a `Pending` on a background stream, whose reader has a longer timeout.
const BACKGROUND_PENDING_INTERVAL: Duration = Duration::from_millis(500);
/// A reader that takes no slice for this long, plus the slice's time at
/// `MIN_READER_BYTES_PER_SECOND`, is disconnected.
const READER_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest reader that stays connected.
const MIN_READER_BYTES_PER_SECOND: u64 = 10_000_000;
/// The slices that a stream may always have under way, and the most from SSD.
pub(super) const MIN_WINDOW_SLICES: usize = 2;
/// Further slices from DRAM start while fewer bytes than this are under way.
const WINDOW_BYTES: u64 = 12 << 20;
/// The most slices of a stream that are under way.
const MAX_WINDOW_SLICES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockOrigin {
    Dram,
    /// The blocks have just entered DRAM from the link or the SSD.
    Forwarded,
    Ssd,
}

/// Consecutive blocks that travel in one reply.
pub(super) struct Slice<P> {
    pub stream: OutboundId,
    pub first_index: u32,
    pub blocks: Vec<P>,
    pub byte_count: u64,
    pub origin: BlockOrigin,
}

pub(super) struct OutboundStream<P> {
    id: OutboundId,
    pub chain: Chain,
    pub priority: Priority,
    pub ssd_reads: SsdReads,
    /// Held until the driver has flushed every block or closed the stream.
    pub pin: Pin,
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
    ready: VecDeque<Slice<P>>,
    /// The sizes of the slices in the egress limiter and the driver, oldest first.
    window: VecDeque<u64>,
    /// How many of those are in the driver.
    unflushed_count: usize,
    last_flushed_at: Timestamp,
    last_sent_at: Timestamp,
}

impl<P: Payload> OutboundStream<P> {
    pub fn new(
        now: Timestamp,
        id: OutboundId,
        chain: Chain,
        priority: Priority,
        grace: Duration,
    ) -> Self {
        Self {
            id,
            chain,
            priority,
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            reserved_bytes: ReservedBytes::default(),
            awaited: RangeSet::default(),
            on_ssd: RangeSet::default(),
            grace_until: now + grace,
            sent_hop_count: 0,
            has_unsent_hop_count: false,
            is_aborted: false,
            opened_at: now,
            ready: VecDeque::new(),
            window: VecDeque::new(),
            unflushed_count: 0,
            last_flushed_at: now,
            last_sent_at: now,
        }
    }

    /// Divides `blocks` into slices, which wait for the window.
    pub fn queue_blocks(
        &mut self,
        settings: &Settings,
        mut first_index: u32,
        blocks: Vec<P>,
        origin: BlockOrigin,
    ) {
        let mut remaining = blocks.into_iter();
        while !remaining.as_slice().is_empty() {
            let (mut block_count, mut byte_count) = (0, 0);
            for block in remaining.as_slice() {
                let block_bytes = block.get_byte_count(settings.block_bytes);
                if block_count > 0 && byte_count + block_bytes > settings.slice_bytes {
                    break;
                }
                block_count += 1;
                byte_count += block_bytes;
            }
            self.ready.push_back(Slice {
                stream: self.id,
                first_index,
                blocks: remaining.by_ref().take(block_count).collect(),
                byte_count,
                origin,
            });
            first_index += block_count as u32;
        }
    }

    /// Moves slices to `limiter`, and returns whether none is left waiting for the window.
    pub fn fill_window(&mut self, now: Timestamp, limiter: &mut Limiter<Slice<P>>) -> bool {
        while let Some(slice) = self.ready.pop_front_if(|slice| {
            self.window.len() < MIN_WINDOW_SLICES
                || (slice.origin != BlockOrigin::Ssd
                    && self.window.len() < MAX_WINDOW_SLICES
                    && self.window.iter().sum::<u64>() < WINDOW_BYTES)
        }) {
            self.window.push_back(slice.byte_count);
            let requested_at = match slice.origin {
                BlockOrigin::Dram => now,
                _ => self.opened_at,
            };
            limiter.push_streamed(now, requested_at, self.priority, slice.byte_count, slice);
        }
        self.ready.is_empty()
    }

    pub fn count_waiting_bytes(&self) -> u64 {
        self.ready.iter().map(|slice| slice.byte_count).sum()
    }

    /// Returns whether every block is answered and flushed.
    pub fn is_finished(&self) -> bool {
        self.window.is_empty()
            && self.ready.is_empty()
            && self.awaited.is_empty()
            && self.ssd_reads.is_finished()
    }

    pub fn record_sent_slice(&mut self, now: Timestamp) {
        if self.unflushed_count == 0 {
            self.last_flushed_at = now;
        }
        self.unflushed_count += 1;
        (self.last_sent_at, self.has_unsent_hop_count) = (now, false);
    }

    pub fn record_sent_hop_count(&mut self, now: Timestamp, hop_count: u32) {
        (self.last_sent_at, self.has_unsent_hop_count) = (now, false);
        self.sent_hop_count = hop_count;
    }

    /// Returns false if the driver has no slice of the stream.
    pub fn record_flush(&mut self, now: Timestamp) -> bool {
        let has_slice = self.unflushed_count > 0;
        if has_slice {
            self.unflushed_count -= 1;
            self.window.pop_front();
            self.last_flushed_at = now;
        }
        has_slice
    }

    pub fn is_pending_due(&self, now: Timestamp) -> bool {
        let interval = match self.priority.is_background {
            true => BACKGROUND_PENDING_INTERVAL,
            false => PENDING_INTERVAL,
        };
        self.unflushed_count == 0
            && (now - self.last_sent_at >= interval || self.has_unsent_hop_count)
    }

    /// `pause` is the time for which this process has not run, which does not count against the reader.
    pub fn check_reader_stall(&mut self, now: Timestamp, pause: Duration) -> bool {
        self.last_flushed_at = now.min(self.last_flushed_at + pause);
        self.unflushed_count > 0
            && now - self.last_flushed_at
                > READER_TIMEOUT
                    + Duration::from_millis(self.window[0] * 1000 / MIN_READER_BYTES_PER_SECOND)
    }
}
