//! The sending side of fetch streams.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{BlockRange, Chain, FetchReply, FetchRequest, Payload, Tier, Timestamp};
use kvfleet_store::{Pin, ReservedBytes};
use smallvec::SmallVec;

use crate::acquisition::is_within_chain;
use crate::limiter::Priority;
use crate::range_set::RangeSet;
use crate::ssd::{SsdReader, SsdReads};
use crate::{Engine, Output, ServeId, Worker};

/// How long a fetch waits for a reservation that it may have overtaken.
const RESERVATION_GRACE: Duration = Duration::from_millis(15);
/// The next tick after this much silence sends `Pending`.
const PENDING_INTERVAL: Duration = Duration::from_millis(70);
/// The same for a background stream, whose reader has a longer timeout.
const BACKGROUND_PENDING_INTERVAL: Duration = Duration::from_millis(500);
/// A reader that takes no slice for this long, plus the slice's time at the minimum rate, is
/// disconnected.
const READER_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_READER_BYTES_PER_SECOND: u64 = 10_000_000;
/// A stream has two slices under way, and more from DRAM while they stay below both limits. Its
/// reservation covers only two from SSD.
const WINDOW_BYTES: u64 = 12 << 20;
const WINDOW_SLICES: usize = 16;

/// Consecutive blocks that travel in one reply.
pub(crate) struct Slice<P> {
    serve: ServeId,
    first_index: u32,
    blocks: Vec<P>,
    byte_count: u64,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Dram,
    /// The blocks have just entered DRAM from the link or the SSD.
    Forwarded,
    Ssd,
}

pub(crate) struct Serve<P> {
    pub chain: Chain,
    pub priority: Priority,
    pub ssd_reads: SsdReads,
    /// Held until the driver has flushed every block or closed the stream.
    pub pin: Pin,
    /// Covers the buffers of SSD reads, which do not enter the store.
    pub reserved_bytes: ReservedBytes,
    /// Blocks that a task of this worker will bring into DRAM.
    pub awaited: RangeSet,
    /// Blocks that were only on SSD when the stream opened.
    pub on_ssd: RangeSet,
    opened_at: Timestamp,
    pub grace_until: Timestamp,
    ready: VecDeque<Slice<P>>,
    /// The sizes of the slices in the egress limiter and the driver, oldest first.
    window: VecDeque<u64>,
    /// How many of those are in the driver.
    unflushed_count: usize,
    last_flushed_at: Timestamp,
    last_sent_at: Timestamp,
    pub sent_hop_count: u32,
    pub has_unsent_hop_count: bool,
    pub is_aborted: bool,
}

impl<E: Engine> Worker<E> {
    /// Serves another worker.
    pub fn handle_serve_request(&mut self, now: Timestamp, request: FetchRequest) -> ServeId {
        self.open_serve(now, request, RESERVATION_GRACE)
    }

    /// Serves a pool client, which gets `Missing` at once for blocks that are not stored.
    pub fn handle_get(&mut self, now: Timestamp, request: FetchRequest) -> ServeId {
        self.open_serve(now, request, Duration::ZERO)
    }

    /// The oldest unconfirmed `Blocks` reply of the stream has left the process.
    pub fn handle_serve_flushed(&mut self, now: Timestamp, serve_id: ServeId) {
        let Some(serve) = self
            .serves
            .get_mut(serve_id)
            .filter(|serve| serve.unflushed_count > 0)
        else {
            return;
        };
        serve.unflushed_count -= 1;
        serve.window.pop_front();
        serve.last_flushed_at = now;
        self.update_serve(now, serve_id);
        self.run_pending_work(now);
    }

    /// The stream is closed, and the driver no longer reads its blocks.
    pub fn handle_serve_closed(&mut self, now: Timestamp, serve_id: ServeId) {
        // Closing the last serve ends a detached prefill task, which changes the queue.
        self.replay_accelerator_work(now);
        if let Some(chain) = self.remove_serve(now, serve_id) {
            self.egress.cancel(now, |slice| slice.serve == serve_id);
            for task_id in self.acquiring.find_related(&chain) {
                self.queue_task_update(task_id);
            }
            self.run_pending_work(now);
        }
    }

    fn open_serve(&mut self, now: Timestamp, request: FetchRequest, grace: Duration) -> ServeId {
        let FetchRequest {
            chain,
            blocks,
            due_after,
        } = request;
        let mut priority = Priority::new(now, due_after);
        if self.settings.get_byte_count(blocks.len() as u32) <= self.settings.small_fetch_bytes {
            // A small fetch delays a bulk transfer far less than the reverse.
            priority.due_at = Timestamp::ZERO;
        }
        let serve_id = self.serves.insert(Serve {
            chain: chain.clone(),
            priority,
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            reserved_bytes: ReservedBytes::default(),
            awaited: RangeSet::default(),
            on_ssd: RangeSet::default(),
            opened_at: now,
            grace_until: now + grace,
            ready: VecDeque::new(),
            window: VecDeque::new(),
            unflushed_count: 0,
            last_flushed_at: now,
            last_sent_at: now,
            sent_hop_count: 0,
            has_unsent_hop_count: false,
            is_aborted: false,
        });
        if is_within_chain(&blocks, &chain) {
            self.serves[serve_id].on_ssd = self.locate_served_blocks(now, serve_id, blocks);
        } else {
            self.outputs
                .push_back(Output::ServeReply(serve_id, FetchReply::Missing(blocks)));
        }
        self.resolve_awaited_blocks(now, serve_id);
        self.run_pending_work(now);
        serve_id
    }

    fn remove_serve(&mut self, now: Timestamp, serve_id: ServeId) -> Option<Chain> {
        let serve = self.serves.remove(serve_id)?;
        if !serve.awaited.is_empty() {
            self.awaiting_serves.remove(serve_id);
        }
        self.store.unpin(now, serve.pin);
        self.store.release(serve.reserved_bytes);
        self.cancel_ssd_reads(now, SsdReader::Serve(serve_id), &serve.ssd_reads);
        Some(serve.chain)
    }

    pub(crate) fn queue_dram_blocks(
        &mut self,
        serve_id: ServeId,
        range: BlockRange,
        origin: Origin,
    ) {
        let blocks = self
            .store
            .get_blocks(&self.serves[serve_id].chain, range.clone());
        debug_assert_eq!(blocks.len(), range.len(), "pinned blocks stay in DRAM");
        self.queue_served_blocks(serve_id, range.start, blocks, origin);
    }

    pub(crate) fn queue_served_blocks(
        &mut self,
        serve_id: ServeId,
        mut first_index: u32,
        blocks: Vec<E::Payload>,
        origin: Origin,
    ) {
        let ready = &mut self.serves[serve_id].ready;
        let mut remaining = blocks.into_iter();
        while !remaining.as_slice().is_empty() {
            let (mut block_count, mut byte_count) = (0, 0);
            for block in remaining.as_slice() {
                let block_bytes = block.get_byte_count(self.settings.block_bytes);
                if block_count > 0 && byte_count + block_bytes > self.settings.slice_bytes {
                    break;
                }
                block_count += 1;
                byte_count += block_bytes;
            }
            let blocks = remaining.by_ref().take(block_count).collect();
            ready.push_back(Slice {
                serve: serve_id,
                first_index,
                blocks,
                byte_count,
                origin,
            });
            first_index += block_count as u32;
        }
    }

    pub(crate) fn send_pending(&mut self, now: Timestamp, serve_id: ServeId, hop_count: u32) {
        let serve = &mut self.serves[serve_id];
        (serve.last_sent_at, serve.sent_hop_count) = (now, hop_count);
        serve.has_unsent_hop_count = false;
        self.outputs.push_back(Output::ServeReply(
            serve_id,
            FetchReply::Pending { hop_count },
        ));
    }

    /// Fills the stream's window, and ends the stream once everything is answered and flushed.
    pub(crate) fn update_serve(&mut self, now: Timestamp, serve_id: ServeId) {
        let serve = &mut self.serves[serve_id];
        if serve.is_aborted {
            return;
        }
        while let Some(slice) = serve.ready.pop_front_if(|slice| {
            serve.window.len() < 2
                || (slice.origin != Origin::Ssd
                    && serve.window.len() < WINDOW_SLICES
                    && serve.window.iter().sum::<u64>() < WINDOW_BYTES)
        }) {
            serve.window.push_back(slice.byte_count);
            let requested_at = if slice.origin == Origin::Dram {
                now
            } else {
                serve.opened_at
            };
            self.egress
                .push_streamed(now, requested_at, serve.priority, slice.byte_count, slice);
        }
        if !serve.ready.is_empty() {
            return;
        }
        if !serve.ssd_reads.is_finished() {
            let unreadable = self.queue_ssd_reads(now, SsdReader::Serve(serve_id));
            self.relocate_served_blocks(now, serve_id, &unreadable);
        }
        let serve = &self.serves[serve_id];
        if serve.window.is_empty()
            && serve.ready.is_empty()
            && serve.awaited.is_empty()
            && serve.ssd_reads.is_finished()
        {
            self.remove_serve(now, serve_id);
            self.outputs.push_back(Output::FinishServe(serve_id));
        }
    }

    pub(crate) fn send_slice(&mut self, now: Timestamp, slice: Slice<E::Payload>) {
        let Slice {
            serve: serve_id,
            first_index,
            blocks,
            byte_count,
            origin,
        } = slice;
        let tier = if origin == Origin::Ssd {
            Tier::Ssd
        } else {
            Tier::Dram
        };
        let serve = &mut self.serves[serve_id];
        if serve.unflushed_count == 0 {
            serve.last_flushed_at = now;
        }
        serve.unflushed_count += 1;
        serve.has_unsent_hop_count = false;
        serve.last_sent_at = now;
        self.counters.sent_bytes += byte_count;
        self.outputs.push_back(Output::ServeReply(
            serve_id,
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
            },
        ));
    }

    /// Keeps waiting readers from timing out, and disconnects stalled ones.
    pub(crate) fn check_serves(&mut self, now: Timestamp, pause: Duration) {
        let mut idle: SmallVec<[ServeId; 8]> = SmallVec::new();
        for (serve_id, serve) in self
            .serves
            .iter_mut()
            .filter(|(_, serve)| !serve.is_aborted)
        {
            serve.last_flushed_at = now.min(serve.last_flushed_at + pause);
            if serve.unflushed_count == 0 {
                let interval = match serve.priority.is_background {
                    true => BACKGROUND_PENDING_INTERVAL,
                    false => PENDING_INTERVAL,
                };
                if now - serve.last_sent_at >= interval || serve.has_unsent_hop_count {
                    idle.push(serve_id);
                }
            } else if now - serve.last_flushed_at
                > READER_TIMEOUT
                    + Duration::from_millis(serve.window[0] * 1000 / MIN_READER_BYTES_PER_SECOND)
            {
                serve.is_aborted = true;
                serve.awaited = RangeSet::default();
                self.awaiting_serves.remove(serve_id);
                self.egress.cancel(now, |slice| slice.serve == serve_id);
                self.outputs.push_back(Output::AbortServe(serve_id));
            }
        }
        for serve_id in idle {
            let (hop_count, _) = self.measure_hop_count(&self.serves[serve_id]);
            self.send_pending(now, serve_id, hop_count);
        }
    }

    /// Returns the foreground bytes that wait for the link and for the SSD.
    pub(crate) fn measure_serve_backlogs(&self) -> (u64, u64) {
        let (mut egress_bytes, mut ssd_blocks) = (self.egress.get_foreground_bytes(), 0);
        for serve in self
            .serves
            .values()
            .filter(|serve| !serve.priority.is_background)
        {
            egress_bytes += serve
                .ready
                .iter()
                .map(|slice| slice.byte_count)
                .sum::<u64>();
            ssd_blocks += serve.ssd_reads.pending.count_blocks();
        }
        (egress_bytes, self.settings.get_byte_count(ssd_blocks))
    }
}
