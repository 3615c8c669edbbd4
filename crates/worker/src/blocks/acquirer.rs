//! Brings the missing blocks of all acquisitions into DRAM.
//!
//! Each missing block is claimed by one acquisition, which takes it from the first source that has
//! not failed. An arriving block goes to every acquisition that misses it, whichever claimed it.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, BlockRange, Chain, FetchReply, NodeId, Payload, Tier, Timestamp,
};
use slotmap::SlotMap;

use super::acquisition::{Acquisition, AcquisitionOptions, Fallback};
use super::command::{AcquisitionId, FetchId, SsdReader};
use super::inbound::{InboundStream, InboundStreams, RecomputeTime, ReplyEffect, StreamUrgency};
use super::root_index::{RootIndex, find_shared_blocks};
use super::settings::Settings;
use super::storage::Storage;
use crate::range_set::RangeSet;

/// What a new acquisition lacks.
pub(crate) struct Shortfall {
    /// The blocks that the worker neither has in DRAM nor expects there.
    pub unexpected: RangeSet,
    /// The missing blocks that are on the local SSD.
    pub on_ssd: RangeSet,
}

pub(super) struct Acquirer<P> {
    entries: SlotMap<AcquisitionId, Acquisition>,
    /// The acquisitions with missing blocks.
    incomplete: RootIndex<AcquisitionId>,
    updates: VecDeque<AcquisitionId>,
    /// Chains whose expected blocks or whose sources have changed.
    changed_chains: Vec<Chain>,
    pub streams: InboundStreams<P>,
    failed_fetch_count: u64,
}

impl<P: Payload> Acquirer<P> {
    pub fn new(settings: &Settings, seed: u64) -> Self {
        Self {
            entries: SlotMap::default(),
            incomplete: RootIndex::default(),
            updates: VecDeque::new(),
            changed_chains: Vec::new(),
            streams: InboundStreams::new(settings, seed),
            failed_fetch_count: 0,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_failed_fetch_count(&self) -> u64 {
        self.failed_fetch_count
    }

    pub fn get_entry(&self, id: AcquisitionId) -> Option<&Acquisition> {
        self.entries.get(id)
    }

    pub fn get_entry_mut(&mut self, id: AcquisitionId) -> Option<&mut Acquisition> {
        self.entries.get_mut(id)
    }

    pub fn list_incomplete(&self) -> impl Iterator<Item = &Acquisition> {
        self.incomplete.iter().map(|id| &self.entries[id])
    }

    /// Returns the incomplete acquisitions that may share blocks with `chain`, oldest first.
    pub fn list_related(
        &self,
        chain: &Chain,
    ) -> impl Iterator<Item = (AcquisitionId, &Acquisition)> {
        (self.incomplete.find_related(chain).into_iter()).map(|id| (id, &self.entries[id]))
    }

    pub fn list_streams(&self, entry: &Acquisition) -> impl Iterator<Item = &InboundStream> {
        (entry.fetches.iter()).filter_map(|&id| self.streams.get_stream(id))
    }

    /// Returns the other acquisitions that miss blocks that `id` misses, with those blocks.
    pub fn list_overlapping(
        &self,
        id: AcquisitionId,
    ) -> impl Iterator<Item = (AcquisitionId, RangeSet)> {
        let entry = &self.entries[id];
        let chain = &entry.options.chain;
        (self.list_related(chain))
            .filter(move |(other_id, _)| *other_id != id)
            .map(|(other_id, other)| {
                (
                    other_id,
                    other.find_shared_missing(chain).intersect(&entry.missing),
                )
            })
            .filter(|(_, blocks)| !blocks.is_empty())
    }

    /// Returns the part of `blocks` that no acquisition will bring into DRAM.
    pub fn find_unexpected_blocks(&self, chain: &Chain, blocks: &RangeSet) -> RangeSet {
        let mut unexpected = blocks.clone();
        for (_, other) in self.list_related(chain) {
            unexpected.remove_all(&other.find_shared_missing(chain));
        }
        unexpected
    }

    /// Pins the blocks that the store holds. Without `needs_dram`, those on SSD count as held.
    pub fn insert_entry(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        options: AcquisitionOptions,
        needs_dram: bool,
    ) -> (AcquisitionId, Shortfall) {
        let mut entry = Acquisition::new(options);
        let (chain, blocks) = (&entry.options.chain, entry.options.blocks.clone());
        let mut on_ssd = RangeSet::default();
        if !blocks.is_empty() {
            let used_at = entry.options.get_use_time(now);
            for location in storage.store.pin(used_at, chain, blocks, &mut entry.pin) {
                match location.tier {
                    Tier::Ssd if needs_dram => on_ssd.insert(location.blocks),
                    _ => entry.missing.remove(location.blocks),
                }
            }
        }
        let unexpected = self.find_unexpected_blocks(chain, &entry.missing);
        let id = self.entries.insert(entry);
        let entry = &self.entries[id];
        if !entry.missing.is_empty() {
            self.incomplete.insert(&entry.options.chain, id);
        }
        (id, Shortfall { unexpected, on_ssd })
    }

    /// Returns whether `byte_count` bytes of DRAM were available.
    pub fn reserve_dram(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        id: AcquisitionId,
        byte_count: u64,
    ) -> bool {
        let reserved = &mut self.entries[id].reserved_bytes;
        storage.store.reserve(now, byte_count, reserved).is_ok()
    }

    /// With `is_prefill_finished`, the handoff source holds every block.
    pub fn start_entry(&mut self, id: AcquisitionId, is_prefill_finished: bool) {
        let entry = &mut self.entries[id];
        entry.is_started = true;
        if is_prefill_finished {
            (entry.awaits_prefill, entry.needs_sources) = (false, true);
        }
        self.queue_update(id);
    }

    /// An inherited priority lasts only while an acquisition with that priority waits, so that the
    /// rest of a long prompt does not overtake other requests.
    fn expire_inherited_priority(&mut self, id: AcquisitionId) {
        let entry = &self.entries[id];
        if entry.options.fallback == Fallback::Compute
            && entry.options.priority < entry.own_priority
        {
            let waiters = self
                .list_overlapping(id)
                .map(|(other, _)| self.entries[other].options.priority);
            let priority = waiters
                .fold(entry.own_priority, Ord::min)
                .max(entry.options.priority);
            self.entries[id].options.priority = priority;
        }
    }

    /// Frees all that the acquisition holds. Those that waited for it find other sources.
    pub fn remove_entry(&mut self, now: Timestamp, storage: &mut Storage<P>, id: AcquisitionId) {
        self.close_fetches(id);
        let entry = self.entries.remove(id).expect("the acquisition is live");
        let used_at = entry.options.get_use_time(now);
        if !entry.missing.is_empty() {
            self.incomplete.remove(id);
            self.notify_waiters_of_loss(entry.options.chain);
        }
        storage.store.unpin(used_at, entry.pin);
        storage.store.release(entry.reserved_bytes);
        storage.cancel_reads(SsdReader::Acquisition(id), &entry.ssd_reads);
    }

    /// Tells the waiters for `chain` that an acquisition no longer brings in some blocks.
    fn notify_waiters_of_loss(&mut self, chain: Chain) {
        for id in self.incomplete.find_related(&chain) {
            self.entries[id].needs_sources = true;
            self.queue_update(id);
        }
        self.changed_chains.push(chain);
    }

    pub fn queue_update(&mut self, id: AcquisitionId) {
        if !std::mem::replace(&mut self.entries[id].is_update_queued, true) {
            self.updates.push_back(id);
        }
    }

    pub fn queue_related_updates(&mut self, chain: &Chain) {
        for id in self.incomplete.find_related(chain) {
            self.queue_update(id);
        }
    }

    #[inline]
    pub fn poll_changed_chain(&mut self) -> Option<Chain> {
        self.changed_chains.pop()
    }

    /// Finds sources for the next started acquisition that has changed, and returns it.
    #[inline]
    pub fn poll_updated(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
    ) -> Option<AcquisitionId> {
        while let Some(id) = self.updates.pop_front() {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.is_update_queued = false;
                if entry.is_started {
                    self.expire_inherited_priority(id);
                    self.update_sources(now, settings, storage, id);
                    return Some(id);
                }
            }
        }
        None
    }

    fn update_sources(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: AcquisitionId,
    ) {
        let entry = &mut self.entries[id];
        if entry.failure.is_none() && std::mem::take(&mut entry.needs_sources) {
            self.assign_sources(now, settings, storage, id);
        }
        let entry = &mut self.entries[id];
        if entry.failure.is_none() && !entry.ssd_reads.pending.is_empty() {
            let (reader, options) = (SsdReader::Acquisition(id), &entry.options);
            let reads = &mut entry.ssd_reads;
            let unreadable =
                storage.queue_reads(now, reader, &options.chain, options.priority, reads);
            if !unreadable.is_empty() {
                entry.record_failure(settings.id, &unreadable);
                self.queue_update(id);
            }
        }
    }

    /// Gives every unclaimed missing block a source.
    fn assign_sources(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: AcquisitionId,
    ) {
        let entry = &self.entries[id];
        let mut unassigned = entry.missing.clone();
        unassigned.remove_all(&entry.claimed);
        if unassigned.is_empty() {
            return;
        }
        self.share_claims(id, &mut unassigned);
        for step_index in 0..self.entries[id].options.steps.len() {
            let step = self.entries[id].options.steps[step_index].clone();
            let mut blocks = unassigned.take_range(step.blocks);
            for source in step.sources {
                self.claim_from_source(now, settings, storage, id, source, &mut blocks);
            }
            unassigned.insert_all(&blocks);
        }
        self.claim_from_source(now, settings, storage, id, settings.id, &mut unassigned);
        if unassigned.is_empty() {
            return;
        }

        let entry = &mut self.entries[id];
        match entry.options.fallback {
            Fallback::Compute => {
                entry.claimed.insert_all(&unassigned);
                entry.to_compute.insert_all(&unassigned);
            }
            Fallback::Handoff(source) => {
                // That worker pins every block until the first token.
                if let Some(source) = source {
                    self.claim_from_source(now, settings, storage, id, source, &mut unassigned);
                }
                if !unassigned.is_empty() {
                    self.entries[id].failure = Some(AbortReason::BlocksUnavailable);
                }
            }
            Fallback::Abandon => self.abandon_blocks(storage, id, &unassigned),
        }
    }

    /// Stops waiting for `blocks`.
    pub fn abandon_blocks(
        &mut self,
        storage: &mut Storage<P>,
        id: AcquisitionId,
        blocks: &RangeSet,
    ) {
        let entry = &mut self.entries[id];
        blocks.iter().for_each(|range| entry.remove_missing(range));
        let chain = entry.options.chain.clone();
        self.finish_if_complete(storage, id);
        self.notify_waiters_of_loss(chain);
    }

    /// Removes from `unassigned` the blocks that others have claimed, and those of earlier
    /// acquisitions whose start this one's has overtaken. Those others inherit its priority.
    fn share_claims(&mut self, id: AcquisitionId, unassigned: &mut RangeSet) {
        let entry = &self.entries[id];
        let (chain, priority) = (entry.options.chain.clone(), entry.options.priority);
        // The blocks of a finished prefill all exist, so its reader waits for no other prefill.
        let is_prefill_finished =
            matches!(entry.options.fallback, Fallback::Handoff(_)) && !entry.awaits_prefill;
        let mut is_earlier = true;
        for other_id in self.incomplete.find_related(&chain) {
            is_earlier &= other_id != id;
            let other = &mut self.entries[other_id];
            if other_id == id || (is_prefill_finished && other.awaits_prefill) {
                continue;
            }
            let claimed = if is_earlier && !other.is_started {
                &other.missing
            } else {
                &other.claimed
            };
            let claimed = claimed.intersect_range(find_shared_blocks(&chain, &other.options.chain));
            if unassigned.intersect(&claimed).is_empty() {
                continue;
            }
            if priority < other.options.priority {
                let previous = std::mem::replace(&mut other.options.priority, priority);
                other.needs_sources = true;
                for &fetch in &other.fetches {
                    self.streams.raise_priority(fetch, priority);
                }
                if previous.is_background && !priority.is_background {
                    // The source serves a stream at the priority that it was opened with.
                    self.close_fetches(other_id);
                }
                self.queue_update(other_id);
            }
            unassigned.remove_all(&claimed);
        }
    }

    /// Claims the part of `blocks` that `source` may deliver, and leaves the rest in `blocks`.
    fn claim_from_source(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        id: AcquisitionId,
        source: NodeId,
        blocks: &mut RangeSet,
    ) {
        if blocks.is_empty() {
            return;
        }
        let entry = &mut self.entries[id];
        let candidates = entry.exclude_failures(source, blocks);
        let (chain, priority) = (&entry.options.chain, entry.options.priority);
        if source == settings.id {
            for range in candidates.iter() {
                // A block in DRAM is never missing, so every location is on SSD.
                for location in storage.store.locate(chain, range) {
                    entry.claimed.insert(location.blocks.clone());
                    entry.ssd_reads.pending.insert(location.blocks.clone());
                    blocks.remove(location.blocks);
                }
            }
        } else if !candidates.is_empty() {
            entry.claimed.insert_all(&candidates);
            blocks.remove_all(&candidates);
            // Bytes in flight count against DRAM. If it is full, their insertion fails.
            let shortfall = (settings.get_byte_count(entry.claimed.count_blocks()))
                .saturating_sub(entry.reserved_bytes.get_byte_count());
            if shortfall > 0 {
                _ = (storage.store).reserve(now, shortfall, &mut entry.reserved_bytes);
            }
            for range in candidates.iter() {
                for range in InboundStreams::<P>::split_range(settings, range) {
                    let fetch = (self.streams).open_stream(
                        now,
                        settings,
                        id,
                        source,
                        (chain.clone(), range),
                        priority,
                    );
                    entry.fetches.push(fetch);
                }
            }
            self.changed_chains.push(chain.clone());
        }
    }

    /// Pins `blocks`, which have just entered DRAM, for every acquisition that misses them.
    pub fn distribute_blocks(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        chain: &Chain,
        blocks: BlockRange,
    ) {
        for id in self.incomplete.find_related(chain) {
            let entry = &mut self.entries[id];
            let arrived = (entry.find_shared_missing(chain)).intersect_range(blocks.clone());
            if arrived.is_empty() {
                continue;
            }
            let used_at = entry.options.get_use_time(now);
            for range in arrived.iter() {
                storage
                    .store
                    .pin(used_at, chain, range.clone(), &mut entry.pin);
                entry.remove_missing(range);
            }
            self.finish_if_complete(storage, id);
            self.queue_update(id);
        }
    }

    fn finish_if_complete(&mut self, storage: &mut Storage<P>, id: AcquisitionId) {
        let entry = &mut self.entries[id];
        if entry.missing.is_empty() {
            (storage.store).release(std::mem::take(&mut entry.reserved_bytes));
            self.incomplete.remove(id);
            self.close_fetches(id);
        }
    }

    /// Closes the acquisition's streams, and releases their claims.
    fn close_fetches(&mut self, id: AcquisitionId) {
        let entry = &mut self.entries[id];
        for fetch in std::mem::take(&mut entry.fetches) {
            if let Some(stream) = self.streams.close_stream(fetch) {
                entry.release_claim(&stream.unanswered);
            }
        }
    }

    pub fn handle_fetch_reply(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        fetch: FetchId,
        reply: FetchReply<P>,
    ) {
        let Some(&InboundStream { owner, source, .. }) = self.streams.get_stream(fetch) else {
            return self.streams.handle_probe_reply(now, fetch, &reply);
        };
        let entry = &mut self.entries[owner];
        let effect = (self.streams).handle_reply(now, settings, fetch, reply);
        if self.streams.get_stream(fetch).is_none() {
            entry.fetches.retain(|other| *other != fetch);
        }
        match effect {
            ReplyEffect::None => {}
            ReplyEffect::Missing(blocks) => {
                entry.record_failure(source, &blocks);
                self.failed_fetch_count += 1;
                self.queue_update(owner);
            }
            ReplyEffect::HopCountChanged => self.changed_chains.push(entry.options.chain.clone()),
            ReplyEffect::StreamFailed => self.fail_fetch(fetch),
        }
    }

    pub fn fail_fetch(&mut self, fetch: FetchId) {
        let Some(stream) = self.streams.close_stream(fetch) else {
            return;
        };
        let entry = &mut self.entries[stream.owner];
        let request_id = entry.options.request.map(tracing::field::display);
        tracing::debug!(request_id, source = %stream.source, blocks = ?stream.unanswered, "fetch failed");
        entry.record_failure(stream.source, &stream.unanswered);
        entry.fetches.retain(|other| *other != fetch);
        self.failed_fetch_count += 1;
        self.changed_chains.push(entry.options.chain.clone());
        self.queue_update(stream.owner);
    }

    /// Fails the streams of silent and far too slow sources.
    pub fn check_fetches(&mut self, now: Timestamp, pause: Duration, recompute: RecomputeTime) {
        let get_urgency = |stream: &InboundStream| {
            let options = &self.entries[stream.owner].options;
            let is_last_source = options.fallback == Fallback::Handoff(Some(stream.source));
            StreamUrgency {
                priority: options.priority,
                is_last_source,
                is_replaceable: !is_last_source && options.request.is_some(),
            }
        };
        for fetch in (self.streams).find_failed_streams(now, pause, recompute, get_urgency) {
            self.fail_fetch(fetch);
        }
    }
}
