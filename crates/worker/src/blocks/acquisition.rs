//! The blocks that one request or copy order needs in DRAM, and where each comes from.

use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, BlockOwner, BlockRange, Chain, ChainHistory, FetchStep, NodeId, Payload,
    RequestId, Retention, Tier, Timestamp,
};
use kvfleet_store::{Insertion, Pin, ReservedBytes, Store};
use smallvec::SmallVec;

use super::adoption::Adoption;
use super::command::{AcquisitionId, FetchId, SsdReader};
use super::inbound::InboundStreams;
use super::root_index::find_shared_blocks;
use super::settings::Settings;
use super::storage::{SsdReads, Storage};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// A gateway reserves its workers within its cutoff, so a later plan overtakes an earlier one by at most this.
const MAX_RESERVATION_SKEW: Duration = Duration::from_millis(40);

/// What happens to a block that no planned source and no local tier delivers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fallback {
    /// The owner computes it.
    Compute,
    /// It comes from the worker that computes the end of the prompt, or the acquisition fails.
    Handoff(Option<NodeId>),
    /// It is no longer needed.
    Abandon,
}

/// What the owner of an acquisition asks for.
pub(crate) struct AcquisitionOptions {
    /// `None` for a copy order.
    pub request: Option<RequestId>,
    pub chain: Chain,
    pub blocks: BlockRange,
    pub steps: Vec<FetchStep>,
    pub fallback: Fallback,
    pub priority: Priority,
    pub retention: Retention,
    pub history: ChainHistory,
    /// Unknown only for an adoption of blocks of SSD format 1.
    pub owner: Option<BlockOwner>,
    /// When a request last used the blocks of a copy, which keep their age.
    pub used_at: Option<Timestamp>,
    /// Present if the blocks come from a worker that leaves.
    pub adoption: Option<Box<Adoption>>,
    /// Present for a copy order, whose blocks may be those of another deployment.
    pub ordered_block_bytes: Option<u64>,
}

impl AcquisitionOptions {
    /// Returns `None` for an adoption, which may bring a pool client's values.
    pub(super) fn get_block_bytes(&self, settings: &Settings) -> Option<u64> {
        (self.adoption.is_none()).then(|| self.ordered_block_bytes.unwrap_or(settings.block_bytes))
    }

    /// Returns the time of the use that this acquisition makes of its blocks.
    pub(super) fn get_use_time(&self, now: Timestamp) -> Timestamp {
        self.used_at.unwrap_or(now)
    }
}

/// What the owner of an acquisition sees of it.
pub(crate) struct AcquisitionStatus<'a> {
    /// The blocks that are not yet pinned in DRAM.
    pub missing: &'a RangeSet,
    /// The part of `missing` that the owner must compute.
    pub to_compute: &'a RangeSet,
    /// The earliest of its own priority and those of the acquisitions that wait for its blocks.
    pub priority: Priority,
    pub is_priority_inherited: bool,
}

pub(super) struct Acquisition {
    /// `priority` is the current one, which may be inherited.
    options: AcquisitionOptions,
    /// No work happens before the start.
    is_started: bool,
    /// Its handoff source is still computing.
    awaits_prefill: bool,
    is_update_queued: bool,
    /// Another acquisition has left blocks to this one, and must learn if they no longer come.
    pub has_waiters: bool,
    failure: Option<AbortReason>,
    own_priority: Priority,
    missing: RangeSet,
    /// The part of `missing` that this acquisition fetches, reads or computes itself. Once it has
    /// started, every other missing block is left to another.
    claimed: RangeSet,
    to_compute: RangeSet,
    /// Some missing blocks may have no claim.
    needs_sources: bool,
    /// Set if the handoff source is in another domain.
    first_claim_at: Option<Timestamp>,
    failed_sources: Vec<(NodeId, BlockRange)>,
    fetches: SmallVec<[FetchId; 2]>,
    ssd_reads: SsdReads,
    pin: Pin,
    reserved_bytes: ReservedBytes,
}

/// The life cycle and the blocks.
impl Acquisition {
    pub fn new(options: AcquisitionOptions) -> Self {
        Self {
            is_started: false,
            awaits_prefill: matches!(options.fallback, Fallback::Handoff(_)),
            is_update_queued: false,
            has_waiters: false,
            failure: None,
            own_priority: options.priority,
            missing: options.blocks.clone().into(),
            claimed: RangeSet::default(),
            to_compute: RangeSet::default(),
            needs_sources: true,
            first_claim_at: None,
            failed_sources: Vec::new(),
            fetches: SmallVec::new(),
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            reserved_bytes: ReservedBytes::default(),
            options,
        }
    }

    /// Pins the blocks that the store holds, and returns the missing ones that are on SSD. Without
    /// `needs_dram`, those count as held.
    pub fn pin_stored_blocks<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        needs_dram: bool,
    ) -> RangeSet {
        let (chain, blocks) = (&self.options.chain, self.options.blocks.clone());
        let mut on_ssd = RangeSet::default();
        if !blocks.is_empty() {
            store.resolve_ambiguous_owner(chain, self.options.owner);
            store.resolve_unknown_owner(chain, self.options.owner);
            for location in store.pin(self.options.get_use_time(now), chain, blocks, &mut self.pin)
            {
                match location.tier {
                    Tier::Ssd if needs_dram => on_ssd.insert(location.blocks),
                    _ => self.missing.remove(location.blocks),
                }
            }
        }
        on_ssd
    }

    /// Returns whether `byte_count` bytes of DRAM were available.
    pub fn reserve_dram<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        byte_count: u64,
    ) -> bool {
        store
            .reserve(now, byte_count, &mut self.reserved_bytes)
            .is_ok()
    }

    /// With `is_prefill_finished`, the handoff source holds every block.
    pub fn start(&mut self, is_prefill_finished: bool) {
        self.is_started = true;
        if is_prefill_finished {
            (self.awaits_prefill, self.needs_sources) = (false, true);
        }
    }

    /// Frees its pins, its DRAM and its SSD reads. Its fetches must be closed.
    pub fn release<P: Payload>(self, now: Timestamp, storage: &mut Storage<P>, id: AcquisitionId) {
        storage
            .store
            .unpin(self.options.get_use_time(now), self.pin);
        storage.store.release(self.reserved_bytes);
        storage.cancel_reads(SsdReader::Acquisition(id), &self.ssd_reads);
    }

    pub fn get_options(&self) -> &AcquisitionOptions {
        &self.options
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn get_missing(&self) -> &RangeSet {
        &self.missing
    }

    pub fn get_failure(&self) -> Option<AbortReason> {
        self.failure
    }

    /// Returns false if an update was queued already.
    pub fn mark_update_queued(&mut self) -> bool {
        !std::mem::replace(&mut self.is_update_queued, true)
    }

    /// Returns false if there is nothing to update, because the acquisition has not started.
    pub fn begin_update(&mut self) -> bool {
        self.is_update_queued = false;
        self.is_started
    }

    pub fn get_status(&self) -> AcquisitionStatus<'_> {
        AcquisitionStatus {
            missing: &self.missing,
            to_compute: &self.to_compute,
            priority: self.options.priority,
            is_priority_inherited: self.options.priority < self.own_priority,
        }
    }

    /// Stores `blocks` from the reserved DRAM. They are not yet pinned. An error fails the acquisition.
    pub fn insert_blocks<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        first_index: u32,
        blocks: &[P],
    ) -> Result<(), AbortReason> {
        let options = &self.options;
        if (options.adoption.as_ref()).is_some_and(|adoption| store.is_run_obsolete(&adoption.run))
        {
            return Err(*self.failure.insert(AbortReason::BlocksUnavailable));
        }
        let completed_chain =
            (options.adoption.as_ref()).map(|adoption| store.complete_chain(&adoption.run));
        let insertion = Insertion {
            chain: completed_chain.as_deref().unwrap_or(&options.chain),
            first_index,
            payloads: blocks,
            owner: options.owner,
            retention: options.retention,
        };
        store
            .insert(
                options.get_use_time(now),
                insertion,
                &mut self.reserved_bytes,
            )
            .map_err(|_| *self.failure.insert(AbortReason::OutOfMemory))
    }

    pub fn apply_retention<P: Payload>(
        &self,
        now: Timestamp,
        store: &mut Store<P>,
        home_ranges: &[BlockRange],
    ) {
        let options = &self.options;
        let (used_at, chain) = (options.get_use_time(now), &options.chain);
        store.retain(used_at, chain, options.blocks.clone(), options.retention);
        for range in home_ranges {
            store.retain(used_at, chain, range.clone(), Retention::Home);
        }
        store.apply_history(chain, options.blocks.clone(), options.history);
        // A request's worker may have further home copies, for which its grant was not charged.
        let granted_ranges = match options.request {
            Some(_) => home_ranges,
            None => std::slice::from_ref(&options.blocks),
        };
        for range in granted_ranges {
            store.extend_lifetime(now, chain, range.clone(), options.history.lifetime);
        }
    }

    /// Returns the missing blocks that `chain` has too.
    pub fn find_shared_missing(&self, chain: &Chain) -> RangeSet {
        (self.missing).intersect_range(find_shared_blocks(chain, &self.options.chain))
    }

    pub fn misses_any(&self, chain: &Chain, blocks: &RangeSet) -> bool {
        !self.find_shared_missing(chain).intersect(blocks).is_empty()
    }

    /// Pins those of `blocks`, which have just entered DRAM, that it misses. Returns whether there were any.
    pub fn pin_arrived_blocks<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        chain: &Chain,
        blocks: BlockRange,
    ) -> bool {
        let arrived = self.find_shared_missing(chain).intersect_range(blocks);
        for range in arrived.iter() {
            store.pin(self.options.get_use_time(now), chain, range, &mut self.pin);
        }
        self.remove_missing(store, &arrived);
        !arrived.is_empty()
    }

    /// Removes `blocks`, which are now pinned or no longer needed.
    pub fn remove_missing<P: Payload>(&mut self, store: &mut Store<P>, blocks: &RangeSet) {
        self.claimed.remove_all(blocks);
        self.ssd_reads.pending.remove_all(blocks);
        self.to_compute.remove_all(blocks);
        self.missing.remove_all(blocks);
        if self.missing.is_empty() {
            store.release(std::mem::take(&mut self.reserved_bytes));
        }
    }
}

/// Claims and priorities that acquisitions share.
impl Acquisition {
    /// Returns the blocks that `waiter` leaves to this acquisition: its claims, or all that it misses
    /// if it `is_earlier` and the waiter's start has overtaken its own.
    pub fn find_provided_blocks(&self, waiter: &Self, is_earlier: bool) -> RangeSet {
        // The blocks of a finished prefill all exist, so its reader waits for no other prefill.
        let is_prefill_finished =
            matches!(waiter.options.fallback, Fallback::Handoff(_)) && !waiter.awaits_prefill;
        // An inherited priority would not reach the workers that a flex request waits for.
        let would_wait_for_flex = self.options.retention == Retention::Flex
            && waiter.options.retention != Retention::Flex;
        if is_prefill_finished && self.awaits_prefill || would_wait_for_flex {
            return RangeSet::default();
        }
        let blocks = match is_earlier && !self.is_started {
            true => &self.missing,
            false => &self.claimed,
        };
        blocks.intersect_range(find_shared_blocks(
            &waiter.options.chain,
            &self.options.chain,
        ))
    }

    /// Takes the `priority` of a waiter if that is higher, and returns whether it was.
    pub fn inherit_priority<P: Payload>(
        &mut self,
        streams: &mut InboundStreams<P>,
        priority: Priority,
    ) -> bool {
        if priority >= self.options.priority {
            return false;
        }
        if self.options.priority.is_background && !priority.is_background {
            // The source serves a stream at the priority that it was opened with.
            self.close_fetches(streams);
        }
        for &fetch in &self.fetches {
            streams.raise_priority(fetch, priority);
        }
        (self.options.priority, self.needs_sources) = (priority, true);
        true
    }

    /// Lowers an inherited priority to the highest of its remaining waiters'.
    pub fn lower_priority(&mut self, waiter_priority: Option<Priority>) {
        let priority =
            waiter_priority.map_or(self.own_priority, |other| other.min(self.own_priority));
        self.options.priority = self.options.priority.max(priority);
    }

    /// Returns the blocks that the plan leaves to an earlier request, while the reservation of that one
    /// may still be on its way from another gateway.
    pub fn find_unreserved_blocks(&mut self, now: Timestamp) -> RangeSet {
        let mut blocks = RangeSet::default();
        if self.awaits_prefill
            && now < *self.first_claim_at.get_or_insert(now) + MAX_RESERVATION_SKEW
        {
            blocks.insert(self.options.blocks.clone());
            (self.options.steps.iter()).for_each(|step| blocks.remove(step.blocks.clone()));
        }
        blocks
    }

    /// Another acquisition no longer brings in blocks that this one may have left to it.
    pub fn request_sources(&mut self) {
        self.needs_sources = true;
    }

    /// Returns the missing blocks without a claim, if they may have changed since the last call.
    pub fn take_unclaimed_blocks(&mut self) -> RangeSet {
        if self.failure.is_some() || !std::mem::take(&mut self.needs_sources) {
            return RangeSet::default();
        }
        let mut blocks = self.missing.clone();
        blocks.remove_all(&self.claimed);
        blocks
    }
}

/// What an acquisition needs to start transfers.
pub(super) struct SourceContext<'a, P: Payload> {
    pub now: Timestamp,
    pub id: AcquisitionId,
    pub settings: &'a Settings,
    pub storage: &'a mut Storage<P>,
    pub streams: &'a mut InboundStreams<P>,
}

/// Sources.
impl Acquisition {
    /// Claims `blocks` from the first source of each that has not failed. Returns those to abandon.
    pub fn claim_blocks<P: Payload>(
        &mut self,
        context: &mut SourceContext<P>,
        mut blocks: RangeSet,
    ) -> RangeSet {
        for step_index in 0..self.options.steps.len() {
            let step = self.options.steps[step_index].clone();
            let mut step_blocks = blocks.take_range(step.blocks);
            if step.sources.is_empty() && self.options.fallback == Fallback::Compute {
                self.claim_for_compute(&step_blocks);
                continue;
            }
            for source in step.sources {
                self.claim_from_source(context, source, &mut step_blocks);
            }
            blocks.insert_all(&step_blocks);
        }
        self.claim_from_source(context, context.settings.id, &mut blocks);
        match self.options.fallback {
            Fallback::Compute => self.claim_for_compute(&blocks),
            Fallback::Handoff(_) => {
                self.claim_from_handoff_source(context, &mut blocks);
                if !blocks.is_empty() {
                    self.failure = Some(AbortReason::BlocksUnavailable);
                }
            }
            Fallback::Abandon => return blocks,
        }
        RangeSet::default()
    }

    /// As `claim_from_source`. That worker pins every block until the first token.
    pub fn claim_from_handoff_source<P: Payload>(
        &mut self,
        context: &mut SourceContext<P>,
        blocks: &mut RangeSet,
    ) {
        if let Fallback::Handoff(Some(source)) = self.options.fallback {
            self.claim_from_source(context, source, blocks);
        }
    }

    fn claim_for_compute(&mut self, blocks: &RangeSet) {
        self.claimed.insert_all(blocks);
        self.to_compute.insert_all(blocks);
    }

    /// Claims the part of `blocks` that `source` may deliver, and leaves the rest in `blocks`.
    fn claim_from_source<P: Payload>(
        &mut self,
        context: &mut SourceContext<P>,
        source: NodeId,
        blocks: &mut RangeSet,
    ) {
        let (now, settings, store) = (context.now, context.settings, &mut context.storage.store);
        let candidates = self.exclude_failures(source, blocks);
        if source == settings.id {
            for range in candidates.iter() {
                // A block in DRAM is never missing, so every location is on SSD.
                for location in store.locate(&self.options.chain, range) {
                    self.claimed.insert(location.blocks.clone());
                    self.ssd_reads.pending.insert(location.blocks.clone());
                    blocks.remove(location.blocks);
                }
            }
        } else if !candidates.is_empty() {
            self.claimed.insert_all(&candidates);
            blocks.remove_all(&candidates);
            // Bytes in flight count against DRAM. If it is full, their insertion fails.
            // An adoption has reserved the size of its run.
            let block_bytes = self.options.get_block_bytes(settings).unwrap_or(0);
            let shortfall = (block_bytes.saturating_mul(self.claimed.count_blocks().into()))
                .saturating_sub(self.reserved_bytes.get_byte_count());
            if shortfall > 0 {
                self.reserve_dram(now, store, shortfall);
            }
            for range in candidates.iter() {
                let (streams, options) = (&mut *context.streams, &self.options);
                (self.fetches).extend(
                    streams.open_streams(now, settings, context.id, options, source, range),
                );
            }
        }
    }

    /// Begins its next SSD reads. Returns false if blocks have left the SSD, and need another source.
    pub fn queue_ssd_reads<P: Payload>(&mut self, context: &mut SourceContext<P>) -> bool {
        if self.failure.is_some() || self.ssd_reads.pending.is_empty() {
            return true;
        }
        let (reader, options) = (SsdReader::Acquisition(context.id), &self.options);
        let unreadable = context.storage.queue_reads(
            options.get_use_time(context.now),
            reader,
            &options.chain,
            options.priority,
            &mut self.ssd_reads,
        );
        self.record_failure(context.settings.id, &unreadable);
        unreadable.is_empty()
    }

    /// The blocks `failed` of a read on this `worker` did not pass their checksums.
    pub fn finish_ssd_read(&mut self, worker: NodeId, failed: &RangeSet) {
        self.ssd_reads.outstanding_count -= 1;
        self.record_failure(worker, failed);
    }

    /// Finds another source for the blocks whose read from the SSD of this `worker` has not begun.
    pub fn cancel_pending_reads(&mut self, worker: NodeId) {
        let blocks = std::mem::take(&mut self.ssd_reads.pending);
        self.record_failure(worker, &blocks);
    }

    /// The same for the blocks whose read has begun and not ended. Returns whether there were any.
    pub fn abandon_begun_reads(&mut self, worker: NodeId) -> bool {
        let blocks = std::mem::take(&mut self.ssd_reads.begun).intersect(&self.claimed);
        // A block whose read has failed may be claimed from another source.
        let blocks = self.exclude_failures(worker, &blocks);
        self.record_failure(worker, &blocks);
        !blocks.is_empty()
    }

    pub fn count_unread_blocks(&self) -> u32 {
        self.ssd_reads.pending.count_blocks()
    }

    pub fn get_fetches(&self) -> &[FetchId] {
        &self.fetches
    }

    pub fn remove_fetch(&mut self, fetch: FetchId) {
        self.fetches.retain(|other| *other != fetch);
    }

    /// Closes its streams, and releases their claims.
    pub fn close_fetches<P: Payload>(&mut self, streams: &mut InboundStreams<P>) {
        for fetch in std::mem::take(&mut self.fetches) {
            if let Some(stream) = streams.close_stream(fetch) {
                self.release_claim(&stream.unanswered);
            }
        }
    }

    /// Releases the claim on `blocks`, so that they get a source again.
    fn release_claim(&mut self, blocks: &RangeSet) {
        self.claimed.remove_all(blocks);
        self.needs_sources |= !blocks.is_empty();
    }

    pub fn record_failure(&mut self, source: NodeId, blocks: &RangeSet) {
        self.failed_sources
            .extend(blocks.iter().map(|range| (source, range)));
        self.release_claim(blocks);
    }

    /// Returns the part of `blocks` for which `source` has not failed.
    fn exclude_failures(&self, source: NodeId, blocks: &RangeSet) -> RangeSet {
        let mut candidates = blocks.clone();
        for (_, range) in (self.failed_sources.iter()).filter(|failure| failure.0 == source) {
            candidates.remove(range.clone());
        }
        candidates
    }
}
