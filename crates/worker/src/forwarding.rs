//! The blocks of a serve that are not in DRAM: which to wait for, to read from SSD or to answer with `Missing`.

use kvfleet_protocol::{BlockRange, Chain, FetchReply, Role, Tier, Timestamp};

use crate::prefix::find_shared_blocks;
use crate::range_set::RangeSet;
use crate::serve::{Origin, Serve};
use crate::ssd::SsdReads;
use crate::{Engine, Output, ServeId, Worker};

/// A copy usually waits for a decode worker, a prefill worker and a holder. Up to this count, a
/// change is no sign of a cycle and waits for the next periodic `Pending`.
const MAX_USUAL_COPY_HOP_COUNT: u32 = 3;

impl<E: Engine> Worker<E> {
    /// Pins `blocks`, queues those in DRAM and awaits the rest. Returns those that are only on SSD.
    pub(crate) fn locate_served_blocks(
        &mut self,
        now: Timestamp,
        serve_id: ServeId,
        blocks: BlockRange,
    ) -> RangeSet {
        let serve = &mut self.serves[serve_id];
        let chain = serve.chain.clone();
        let (mut awaited, mut on_ssd) = (RangeSet::from(blocks.clone()), RangeSet::default());
        for location in self.store.pin(now, &chain, blocks, &mut serve.pin) {
            match location.tier {
                Tier::Dram => {
                    awaited.remove(location.blocks.clone());
                    self.queue_dram_blocks(serve_id, location.blocks, Origin::Dram);
                }
                Tier::Ssd => on_ssd.insert(location.blocks),
            }
        }
        let serve = &mut self.serves[serve_id];
        if serve.awaited.is_empty() && !awaited.is_empty() {
            self.awaiting_serves.insert(&chain, serve_id);
        }
        serve.awaited.insert_all(&awaited);
        on_ssd
    }

    /// Blocks that the SSD did not deliver may be in DRAM by now, or a task may recompute them.
    pub(crate) fn relocate_served_blocks(
        &mut self,
        now: Timestamp,
        serve_id: ServeId,
        blocks: &RangeSet,
    ) {
        if !blocks.is_empty() && !self.serves[serve_id].is_aborted {
            self.serves[serve_id].on_ssd.remove_all(blocks);
            blocks
                .iter()
                .for_each(|range| _ = self.locate_served_blocks(now, serve_id, range));
            self.serve_updates.push(serve_id);
        }
    }

    /// Reads the awaited blocks that are on SSD, except those that a task will read anyway.
    fn claim_served_ssd_blocks(&mut self, now: Timestamp, serve_id: ServeId) {
        let serve = &self.serves[serve_id];
        let mut blocks = serve.awaited.intersect(&serve.on_ssd);
        for task in self
            .acquiring
            .find_related(&serve.chain)
            .into_iter()
            .map(|id| &self.tasks[id])
        {
            if !task.priority.is_background {
                let mut read_by_task = task
                    .missing
                    .intersect_range(find_shared_blocks(&serve.chain, &task.chain));
                task.fetches
                    .iter()
                    .for_each(|&id| read_by_task.remove_all(&self.fetches[id].unanswered));
                blocks.remove_all(&read_by_task);
            }
        }
        let serve = &mut self.serves[serve_id];
        let buffer_blocks = blocks
            .count_blocks()
            .min(SsdReads::MAX_BUFFERED_JOBS * self.settings.ssd_read_blocks);
        let shortfall = self
            .settings
            .get_byte_count(buffer_blocks)
            .saturating_sub(serve.reserved_bytes.get_byte_count());
        if self
            .store
            .reserve(now, shortfall, &mut serve.reserved_bytes)
            .is_ok()
        {
            serve.awaited.remove_all(&blocks);
            serve.ssd_reads.pending.insert_all(&blocks);
        }
    }

    /// Queues `blocks`, which have just entered DRAM, on the serves that await them.
    pub(crate) fn forward_blocks(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        blocks: BlockRange,
        origin: Origin,
    ) {
        for serve_id in self.awaiting_serves.find_related(chain) {
            let serve = &mut self.serves[serve_id];
            let shared_end = find_shared_blocks(chain, &serve.chain).end;
            let arrived = serve
                .awaited
                .take_range(blocks.start..blocks.end.min(shared_end));
            if arrived.is_empty() {
                continue;
            }
            if serve.awaited.is_empty() {
                self.awaiting_serves.remove(serve_id);
            }
            for range in arrived.iter() {
                self.store
                    .pin(now, chain, range.clone(), &mut self.serves[serve_id].pin);
                self.queue_dram_blocks(serve_id, range, origin);
            }
            self.update_serve(now, serve_id);
        }
    }

    /// Returns the blocks of `chain` that other workers wait for.
    pub(crate) fn find_awaited_blocks(&self, chain: &Chain) -> RangeSet {
        let mut awaited = RangeSet::default();
        for serve_id in self.awaiting_serves.find_related(chain) {
            let serve = &self.serves[serve_id];
            awaited.insert_all(
                &serve
                    .awaited
                    .intersect_range(find_shared_blocks(chain, &serve.chain)),
            );
        }
        awaited
    }

    pub(crate) fn queue_awaiting_serve_updates(&mut self, chain: &Chain) {
        self.serve_updates
            .extend(self.awaiting_serves.find_related(chain));
    }

    pub(crate) fn handle_grace_timeout(&mut self) {
        self.grace_timeout_at = Timestamp::MAX;
        self.serve_updates.extend(self.awaiting_serves.iter());
    }

    /// Answers `Missing` for awaited blocks that will not come, and passes on a grown hop count.
    /// In a cycle of waits the count grows at network speed until it passes a worker's limit.
    pub(crate) fn resolve_awaited_blocks(&mut self, now: Timestamp, serve_id: ServeId) {
        let Some(serve) = self.serves.get(serve_id) else {
            return;
        };
        if !serve.awaited.is_empty() {
            if !serve.on_ssd.is_empty() {
                self.claim_served_ssd_blocks(now, serve_id);
            }
            let serve = &self.serves[serve_id];
            let mut missing = self.find_unexpected_blocks(&serve.chain, &serve.awaited);
            if !missing.is_empty() && now < serve.grace_until {
                self.grace_timeout_at = self.grace_timeout_at.min(serve.grace_until);
                missing = RangeSet::default();
            }
            let (hop_count, cyclic) = self.measure_hop_count(serve);
            missing.insert_all(&cyclic);
            let serve = &mut self.serves[serve_id];
            serve.awaited.remove_all(&missing);
            if serve.awaited.is_empty() {
                self.awaiting_serves.remove(serve_id);
            } else if hop_count != serve.sent_hop_count
                && !(serve.priority.is_background && hop_count <= MAX_USUAL_COPY_HOP_COUNT)
            {
                // Only growth is sent at once, which bounds the replies between two ticks by the
                // limit. A prefill worker that forwards one fetch is the usual case, and waits too.
                serve.has_unsent_hop_count = true;
                if hop_count
                    > serve
                        .sent_hop_count
                        .max(u32::from(self.settings.role == Role::Prefill))
                {
                    self.send_pending(now, serve_id, hop_count);
                }
            }
            let replies = missing
                .iter()
                .map(|range| Output::ServeReply(serve_id, FetchReply::Missing(range)));
            self.outputs.extend(replies);
        }
        self.update_serve(now, serve_id);
    }

    /// Returns the longest chain of fetches that the serve waits for, and the awaited blocks whose
    /// chain is over the limit.
    pub(crate) fn measure_hop_count(&self, serve: &Serve<E::Payload>) -> (u32, RangeSet) {
        let (mut hop_count, mut cyclic) = (0, RangeSet::default());
        for task_id in self.acquiring.find_related(&serve.chain) {
            let task = &self.tasks[task_id];
            let awaited = serve
                .awaited
                .intersect_range(find_shared_blocks(&serve.chain, &task.chain));
            for fetch in task.fetches.iter().map(|&fetch_id| &self.fetches[fetch_id]) {
                let blocks = awaited.intersect(&fetch.unanswered);
                if fetch.hop_count >= self.settings.max_hop_count {
                    cyclic.insert_all(&blocks);
                } else if !blocks.is_empty() {
                    hop_count = hop_count.max(fetch.hop_count + 1);
                }
            }
        }
        (hop_count, cyclic)
    }
}
