//! Brings the missing blocks of all acquisitions into DRAM.
//!
//! Each missing block is claimed by one acquisition, which takes it from the first source that has
//! not failed. An arriving block goes to every acquisition that misses it, whichever claimed it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{BlockRange, Chain, FetchReply, Payload, Timestamp};
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::acquisition::{Acquisition, AcquisitionOptions, Fallback, SourceContext};
use super::command::{AcquisitionId, FetchId, SsdReader};
use super::inbound::{InboundStream, InboundStreams, RecomputeTime, ReplyEffect, StreamUrgency};
use super::root_index::{RootIndex, find_shared_blocks};
use super::settings::Settings;
use super::storage::Storage;
use crate::range_set::RangeSet;

/// A lost provider has this many waiters find sources at once. The first usually replaces it for all, so the others
/// wait for the next tick. That bounds the work when the waiters of one block are released one after another.
const MAX_NOTIFIED_WAITERS: usize = 16;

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
    /// They find sources at the next tick. See [`Self::defer_imports`] and [`MAX_NOTIFIED_WAITERS`].
    deferred: BTreeSet<AcquisitionId>,
    /// Chains whose expected blocks or whose sources have changed, with those blocks.
    changed_chains: Vec<(Chain, RangeSet)>,
    pub streams: InboundStreams<P>,
    failed_fetch_count: u64,
}

impl<P: Payload> Acquirer<P> {
    pub fn new(settings: &Settings, seed: u64) -> Self {
        Self {
            entries: SlotMap::default(),
            incomplete: RootIndex::default(),
            updates: VecDeque::new(),
            deferred: BTreeSet::new(),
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

    /// Returns the incomplete acquisitions that may miss any of the `blocks` of `chain`.
    pub fn list_related<'a>(
        &'a self,
        chain: &'a Chain,
        blocks: &RangeSet,
    ) -> impl Iterator<Item = (AcquisitionId, &'a Acquisition)> + use<'a, P> {
        (self.incomplete.find_related(chain, blocks)).map(|id| (id, &self.entries[id]))
    }

    pub fn list_streams(&self, entry: &Acquisition) -> impl Iterator<Item = &InboundStream> {
        (entry.get_fetches().iter()).filter_map(|&id| self.streams.get_stream(id))
    }

    /// Returns the other acquisitions that miss blocks that `id` misses, with those blocks.
    pub fn list_overlapping(
        &self,
        id: AcquisitionId,
    ) -> impl Iterator<Item = (AcquisitionId, RangeSet)> {
        let entry = &self.entries[id];
        let chain = &entry.get_options().chain;
        (self.list_related(chain, entry.get_missing()))
            .filter(move |(other_id, _)| *other_id != id)
            .map(|(other_id, other)| {
                (
                    other_id,
                    other
                        .find_shared_missing(chain)
                        .intersect(entry.get_missing()),
                )
            })
            .filter(|(_, blocks)| !blocks.is_empty())
    }

    /// Removes from `blocks` those that `id` may leave to other acquisitions, and returns these with their blocks.
    pub fn find_providers(
        &self,
        id: AcquisitionId,
        blocks: &mut RangeSet,
    ) -> SmallVec<[(AcquisitionId, RangeSet); 2]> {
        let (entry, mut providers) = (&self.entries[id], SmallVec::new());
        (self.incomplete).subtract_related(
            &entry.get_options().chain,
            blocks,
            |other_id, blocks| {
                let is_earlier = self.incomplete.get_sequence_number(other_id)
                    < self.incomplete.get_sequence_number(id);
                let provided = (self.entries[other_id].find_provided_blocks(entry, is_earlier))
                    .intersect(blocks);
                if other_id != id && !provided.is_empty() {
                    blocks.remove_all(&provided);
                    providers.push((other_id, provided));
                }
            },
        );
        providers
    }

    /// Returns the part of `blocks` that no acquisition will bring into DRAM.
    pub fn find_unexpected_blocks(&self, chain: &Chain, blocks: &RangeSet) -> RangeSet {
        let mut unexpected = blocks.clone();
        (self.incomplete).subtract_related(chain, &mut unexpected, |id, unexpected| {
            unexpected.remove_all(&self.entries[id].find_shared_missing(chain));
        });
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
        let on_ssd = entry.pin_stored_blocks(now, &mut storage.store, needs_dram);
        let unexpected =
            self.find_unexpected_blocks(&entry.get_options().chain, entry.get_missing());
        let id = self.entries.insert(entry);
        let entry = &self.entries[id];
        (self.incomplete).update(id, &entry.get_options().chain, entry.get_missing());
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
        self.entries[id].reserve_dram(now, &mut storage.store, byte_count)
    }

    /// With `is_prefill_finished`, the handoff source holds every block.
    pub fn start_entry(&mut self, id: AcquisitionId, is_prefill_finished: bool) {
        self.entries[id].start(is_prefill_finished);
        self.queue_update(id);
    }

    /// An inherited priority lasts only while an acquisition with that priority waits, so that the
    /// rest of a long prompt does not overtake other requests.
    fn expire_inherited_priority(&mut self, id: AcquisitionId) {
        let entry = &self.entries[id];
        if entry.get_options().fallback == Fallback::Compute
            && entry.get_status().is_priority_inherited
        {
            let waiters = self
                .list_overlapping(id)
                .map(|(other, _)| self.entries[other].get_options().priority);
            let priority = waiters.min();
            self.entries[id].lower_priority(priority);
        }
    }

    /// Frees all that the acquisition holds. Those that waited for it find other sources.
    pub fn remove_entry(&mut self, now: Timestamp, storage: &mut Storage<P>, id: AcquisitionId) {
        let mut entry = self.entries.remove(id).expect("the acquisition is live");
        entry.close_fetches(&mut self.streams);
        if !entry.get_missing().is_empty() {
            self.incomplete.remove(id);
            let (chain, blocks) = (entry.get_options().chain.clone(), entry.get_missing());
            // A rejected reservation has neither waiters nor providers.
            if entry.has_waiters || entry.is_started() {
                self.notify_waiters_of_loss(&chain, blocks, entry.has_waiters);
            }
            self.changed_chains.push((chain, blocks.clone()));
        }
        entry.release(now, storage, id);
    }

    /// An acquisition no longer misses `blocks` of `chain`. Its waiters need other sources, and its
    /// providers may lose the priority that they have inherited.
    fn notify_waiters_of_loss(&mut self, chain: &Chain, blocks: &RangeSet, has_waiters: bool) {
        let (mut updated, mut waiter_count) = (SmallVec::<[_; 8]>::new(), 0);
        for id in self.incomplete.find_related(chain, blocks) {
            let entry = &mut self.entries[id];
            let is_priority_inherited =
                entry.has_waiters && entry.get_status().is_priority_inherited;
            if !(has_waiters || is_priority_inherited) || !entry.misses_any(chain, blocks) {
                continue;
            }
            waiter_count += usize::from(has_waiters);
            if is_priority_inherited || waiter_count <= MAX_NOTIFIED_WAITERS {
                entry.request_sources();
                updated.push(id);
            } else {
                self.deferred.insert(id);
            }
        }
        updated.into_iter().for_each(|id| self.queue_update(id));
    }

    pub fn queue_update(&mut self, id: AcquisitionId) {
        if self.entries[id].mark_update_queued() {
            self.updates.push_back(id);
        }
    }

    /// Updates the acquisitions that miss any of the `blocks` of `chain`.
    pub fn queue_related_updates(&mut self, chain: &Chain, blocks: &RangeSet) {
        let related =
            (self.list_related(chain, blocks)).filter(|(_, entry)| entry.misses_any(chain, blocks));
        for id in SmallVec::<[_; 8]>::from_iter(related.map(|(id, _)| id)) {
            self.queue_update(id);
        }
    }

    #[inline]
    pub fn poll_changed_chain(&mut self) -> Option<(Chain, RangeSet)> {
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
            if self
                .entries
                .get_mut(id)
                .is_some_and(Acquisition::begin_update)
            {
                self.expire_inherited_priority(id);
                self.update_sources(now, settings, storage, id);
                return Some(id);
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
        let mut unclaimed = self.entries[id].take_unclaimed_blocks();
        if !unclaimed.is_empty() {
            self.share_claims(storage, id, &mut unclaimed);
        }
        let mut relayed = self.defer_imports(now, id, &mut unclaimed);
        let (entry, streams) = (&mut self.entries[id], &mut self.streams);
        let mut context = SourceContext {
            now,
            id,
            settings,
            storage,
            streams,
        };
        let (fetch_count, mut claimed) = (entry.get_fetches().len(), unclaimed.clone());
        claimed.insert_all(&relayed);
        if !relayed.is_empty() {
            // The steps may name workers that wait for this one, while the handoff source has the blocks.
            entry.claim_from_handoff_source(&mut context, &mut relayed);
            unclaimed.insert_all(&relayed);
        }
        if !unclaimed.is_empty() {
            unclaimed = entry.claim_blocks(&mut context, unclaimed);
        }
        if entry.get_fetches().len() > fetch_count {
            self.changed_chains
                .push((entry.get_options().chain.clone(), claimed));
        }
        if !entry.queue_ssd_reads(&mut context) {
            self.queue_update(id);
        }
        if !unclaimed.is_empty() {
            self.abandon_blocks(storage, id, &unclaimed);
        }
    }

    /// Keeps a decode request from fetching blocks over a shared link that another request brings here,
    /// by removing them from `unclaimed` until the next tick. If its handoff source is near, this removes
    /// and returns the blocks that another request awaits from a chain of workers.
    fn defer_imports(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
        unclaimed: &mut RangeSet,
    ) -> RangeSet {
        let (entry, mut blocks) = (&self.entries[id], RangeSet::default());
        let Fallback::Handoff(Some(source)) = entry.get_options().fallback else {
            return blocks;
        };
        if unclaimed.is_empty() {
            return blocks;
        }
        let (chain, is_remote) = (&entry.get_options().chain, self.streams.is_remote(source));
        for (_, other) in self.list_related(chain, unclaimed) {
            let shared = find_shared_blocks(chain, &other.get_options().chain);
            for stream in self.list_streams(other) {
                let is_relayed = stream.hop_count > 0 || self.streams.is_remote(stream.source);
                if is_remote && now < stream.delivers_until || !is_remote && is_relayed {
                    blocks.insert_all(&stream.unanswered.intersect_range(shared.clone()));
                }
            }
        }
        let entry = &mut self.entries[id];
        if is_remote {
            blocks.insert_all(&entry.find_unreserved_blocks(now));
        }
        blocks = blocks.intersect(unclaimed);
        unclaimed.remove_all(&blocks);
        if is_remote && !std::mem::take(&mut blocks).is_empty() {
            self.deferred.insert(id);
        }
        blocks
    }

    /// Finds sources again for the acquisitions that may have been left without.
    pub fn retry_deferred_imports(&mut self) {
        for id in std::mem::take(&mut self.deferred) {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.request_sources();
                self.queue_update(id);
            }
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
        entry.remove_missing(&mut storage.store, blocks);
        let (chain, has_waiters) = (entry.get_options().chain.clone(), entry.has_waiters);
        self.finish_if_complete(id);
        self.notify_waiters_of_loss(&chain, blocks, has_waiters);
        self.changed_chains.push((chain, blocks.clone()));
    }

    /// Removes from `unclaimed` the blocks that other acquisitions bring in. Those inherit its priority.
    fn share_claims(
        &mut self,
        storage: &mut Storage<P>,
        id: AcquisitionId,
        unclaimed: &mut RangeSet,
    ) {
        let priority = self.entries[id].get_options().priority;
        for (provider_id, _) in self.find_providers(id, unclaimed) {
            let provider = &mut self.entries[provider_id];
            provider.has_waiters = true;
            if provider.inherit_priority(&mut self.streams, priority) {
                storage.set_read_priority(SsdReader::Acquisition(provider_id), priority);
                self.queue_update(provider_id);
            }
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
        let related = self.incomplete.find_related(chain, &blocks.clone().into());
        for id in SmallVec::<[_; 8]>::from_iter(related) {
            if self.entries[id].pin_arrived_blocks(now, &mut storage.store, chain, blocks.clone()) {
                self.finish_if_complete(id);
                self.queue_update(id);
            }
        }
    }

    fn finish_if_complete(&mut self, id: AcquisitionId) {
        let entry = &mut self.entries[id];
        (self.incomplete).update(id, &entry.get_options().chain, entry.get_missing());
        if entry.get_missing().is_empty() {
            entry.close_fetches(&mut self.streams);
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
            entry.remove_fetch(fetch);
        }
        match effect {
            ReplyEffect::None => {}
            ReplyEffect::Missing(blocks) => {
                entry.record_failure(source, &blocks);
                self.failed_fetch_count += 1;
                self.queue_update(owner);
            }
            ReplyEffect::HopCountChanged => {
                let blocks = self
                    .streams
                    .get_stream(fetch)
                    .map(|stream| stream.unanswered.clone());
                (self.changed_chains).push((
                    entry.get_options().chain.clone(),
                    blocks.unwrap_or_default(),
                ))
            }
            ReplyEffect::StreamFailed => self.fail_fetch(fetch),
        }
    }

    pub fn fail_fetch(&mut self, fetch: FetchId) {
        let Some(stream) = self.streams.close_stream(fetch) else {
            return;
        };
        let entry = &mut self.entries[stream.owner];
        let request_id = entry.get_options().request.map(tracing::field::display);
        tracing::debug!(request_id, source = %stream.source, blocks = ?stream.unanswered, "fetch failed");
        entry.record_failure(stream.source, &stream.unanswered);
        entry.remove_fetch(fetch);
        self.failed_fetch_count += 1;
        (self.changed_chains).push((entry.get_options().chain.clone(), stream.unanswered));
        self.queue_update(stream.owner);
    }

    /// Fails the streams of silent and far too slow sources.
    pub fn check_fetches(&mut self, now: Timestamp, pause: Duration, recompute: RecomputeTime) {
        let get_urgency = |stream: &InboundStream| {
            let options = self.entries[stream.owner].get_options();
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

    /// Finds other sources for the blocks that requests are reading from SSD, because a drive hangs.
    pub fn abandon_ssd_reads(&mut self, settings: &Settings) {
        for id in Vec::from_iter(self.incomplete.iter()) {
            let entry = &mut self.entries[id];
            if entry.get_options().request.is_some() && entry.abandon_begun_reads(settings.id) {
                entry.cancel_pending_reads(settings.id);
                self.queue_update(id);
            }
        }
    }

    /// Cancels the pending SSD reads of one request, if they would end late and `recompute` is faster.
    /// The next tick sees what that has added to the queue.
    pub fn check_ssd_reads(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        bytes_per_second: f64,
        recompute: RecomputeTime,
    ) {
        let is_too_slow = |entry: &Acquisition| {
            let (options, block_count) = (entry.get_options(), entry.count_unread_blocks());
            let timeout =
                (recompute.get_source_timeout(block_count)).max(options.priority.due_at - now);
            options.request.is_some()
                && settings.get_byte_count(block_count) as f64
                    > bytes_per_second * timeout.as_secs_f64()
        };
        let slow_id = (self.incomplete.iter())
            .filter(|&id| is_too_slow(&self.entries[id]))
            .min_by_key(|&id| self.incomplete.get_sequence_number(id));
        if let Some(id) = slow_id {
            self.entries[id].cancel_pending_reads(settings.id);
            self.queue_update(id);
        }
    }
}
