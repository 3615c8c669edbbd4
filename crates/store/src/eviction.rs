//! The order in which blocks are evicted and demoted.

use std::collections::BTreeSet;

use kvfleet_protocol::{Payload, Timestamp};

use crate::extent::{DramState, Extent, Span, SsdState, count_blocks};
use crate::store::{Store, StoreFull};
use crate::table::{ExtentId, Piece};

/// Unexpired surplus copies beyond this share of DRAM are evicted before any home copy.
const SURPLUS_PERCENT: u64 = 15;

#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// Unpinned surplus copies, by expiry. The other queues are by last use.
    Surplus,
    /// Unpinned home copies in DRAM with an SSD copy.
    CleanHome,
    /// Unpinned home copies in DRAM without one.
    DirtyHome,
    /// Home copies that can be written to SSD.
    Demotion,
    /// Unpinned SSD copies.
    Ssd,
}

const QUEUES: [Queue; 5] = [
    Queue::Surplus,
    Queue::CleanHome,
    Queue::DirtyHome,
    Queue::Demotion,
    Queue::Ssd,
];

const NOT_QUEUED: Timestamp = Timestamp::MAX;

impl Queue {
    #[inline]
    fn get_time(self, span: &Span, slot_bytes: u64) -> Timestamp {
        let is_unpinned = span.pin_count == 0;
        let is_home = span.dram == DramState::Home;
        let is_member = match self {
            Self::Surplus if is_unpinned && span.dram == DramState::Surplus => {
                return span.get_expiry();
            }
            Self::Surplus => false,
            Self::CleanHome => is_unpinned && is_home && span.is_on_ssd(),
            Self::DirtyHome => is_unpinned && is_home && !span.is_on_ssd(),
            Self::Demotion => {
                is_home && span.ssd == SsdState::Absent && u64::from(span.block_bytes) == slot_bytes
            }
            Self::Ssd => is_unpinned && span.is_on_ssd(),
        };
        if is_member { span.last_use } else { NOT_QUEUED }
    }
}

/// An extent's entries in the queues.
pub(crate) struct QueuePositions {
    times: [Timestamp; QUEUES.len()],
    /// Among equal times, the extent further down its chain goes first.
    rank: u32,
}

impl QueuePositions {
    pub fn new(start: u32) -> Self {
        Self {
            times: [NOT_QUEUED; QUEUES.len()],
            rank: !start,
        }
    }
}

/// Invariant: an extent's entry is no later than its earliest span. A use or a pin only makes
/// spans later, so it leaves the entry, which is corrected when it reaches the front.
#[derive(Default)]
pub(crate) struct Queues([BTreeSet<(Timestamp, u32, ExtentId)>; QUEUES.len()]);

impl Queues {
    fn move_entry(
        &mut self,
        queue: Queue,
        id: ExtentId,
        positions: &mut QueuePositions,
        time: Timestamp,
    ) {
        let entries = &mut self.0[queue as usize];
        let old_time = std::mem::replace(&mut positions.times[queue as usize], time);
        if old_time != NOT_QUEUED {
            entries.remove(&(old_time, positions.rank, id));
        }
        if time != NOT_QUEUED {
            entries.insert((time, positions.rank, id));
        }
    }

    /// Restores the invariant after a change to the extent's spans.
    pub fn enqueue_extent<P>(&mut self, id: ExtentId, extent: &mut Extent<P>, slot_bytes: u64) {
        for queue in QUEUES {
            let times = extent.spans.iter();
            let time = times.map(|span| queue.get_time(span, slot_bytes)).min();
            let positions = &mut extent.queue_positions;
            if let Some(time) = time.filter(|&time| time < positions.times[queue as usize]) {
                self.move_entry(queue, id, positions, time);
            }
        }
    }

    pub fn remove_extent(&mut self, id: ExtentId, positions: &mut QueuePositions) {
        for queue in QUEUES {
            self.move_entry(queue, id, positions, NOT_QUEUED);
        }
    }
}

/// The span at the front of a queue.
pub(crate) struct Candidate {
    pub piece: Piece,
    pub time: Timestamp,
    pub block_bytes: u32,
}

impl Candidate {
    fn take_tail(mut self, block_count: u64) -> Piece {
        let blocks = &mut self.piece.blocks;
        blocks.start = blocks.end - block_count.min(count_blocks(blocks).into()) as u32;
        self.piece
    }
}

impl<P: Payload> Store<P> {
    /// Among an extent's equally old spans, evictions take the last and demotions the first.
    pub(crate) fn peek_queue(&mut self, queue: Queue) -> Option<Candidate> {
        loop {
            let &(queued_time, _, id) = self.queues.0[queue as usize].first()?;
            let extent = self.table.get_mut(id);
            let (time, blocks, block_bytes) = extent
                .iter_spans()
                .map(|(blocks, span)| {
                    let time = queue.get_time(span, self.options.block_bytes);
                    (time, blocks, span.block_bytes)
                })
                .min_by_key(|(time, blocks, _)| match queue {
                    Queue::Demotion => (*time, blocks.start),
                    _ => (*time, !blocks.start),
                })?;
            if time == queued_time {
                return Some(Candidate {
                    piece: Piece { id, blocks },
                    time,
                    block_bytes,
                });
            }
            self.queues
                .move_entry(queue, id, &mut extent.queue_positions, time);
        }
    }

    /// Returns the next span to evict, and how many of the `excess_bytes` it should provide.
    fn select_dram_victim(
        &mut self,
        now: Timestamp,
        excess_bytes: u64,
    ) -> Option<(Candidate, u64)> {
        let surplus_limit = self.options.dram_bytes * SURPLUS_PERCENT / 100;
        let over_share_bytes = self
            .accounting
            .get_surplus_bytes()
            .saturating_sub(surplus_limit);
        let victim = match self.peek_queue(Queue::Surplus) {
            Some(surplus) if surplus.time <= now => surplus,
            Some(surplus) if over_share_bytes > 0 => {
                return Some((surplus, excess_bytes.min(over_share_bytes)));
            }
            surplus => self
                .peek_queue(Queue::CleanHome)
                .or(surplus)
                .or_else(|| self.peek_queue(Queue::DirtyHome))?,
        };
        Some((victim, excess_bytes))
    }

    /// Evicts until `byte_count` more bytes fit in DRAM. Evicts nothing if they cannot fit.
    pub(crate) fn evict_dram(&mut self, now: Timestamp, byte_count: u64) -> Result<(), StoreFull> {
        let limit = self.options.dram_bytes - self.accounting.reserved_bytes;
        let error = StoreFull {
            requested_bytes: byte_count,
            available_bytes: limit - self.accounting.pinned_bytes,
        };
        if byte_count > error.available_bytes {
            return Err(error);
        }
        while self.accounting.dram_bytes + byte_count > limit {
            let excess_bytes = self.accounting.dram_bytes + byte_count - limit;
            let (victim, victim_bytes) = self.select_dram_victim(now, excess_bytes).ok_or(error)?;
            let block_count = victim_bytes.div_ceil(victim.block_bytes.into());
            let piece = victim.take_tail(block_count);
            self.accounting.counters.evicted_dram_blocks += u64::from(count_blocks(&piece.blocks));
            self.update_spans(&piece, |span| span.dram = DramState::Absent);
        }
        Ok(())
    }

    /// Evicts copies last used before `used_before` until `slot_count` slots are free, if it can.
    /// It frees up to `overshoot_count` more where that takes a span whole.
    pub(crate) fn evict_ssd(
        &mut self,
        used_before: Timestamp,
        slot_count: u32,
        overshoot_count: u32,
    ) {
        while self.free_slots.get_free_count() < slot_count
            && let Some(victim) = self.peek_queue(Queue::Ssd)
            && victim.time < used_before
        {
            let missing_count = slot_count - self.free_slots.get_free_count();
            let piece = victim.take_tail((missing_count + overshoot_count).into());
            self.accounting.counters.evicted_ssd_blocks += u64::from(count_blocks(&piece.blocks));
            self.update_spans(&piece, |span| span.ssd = SsdState::Absent);
        }
    }
}
