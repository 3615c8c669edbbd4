//! A worker's share of the pool: its store, and every transfer into and out of it.
//!
//! A request states the blocks that it needs as an acquisition, and learns from [`BlockEvent`]s
//! which have arrived and which it must compute. Nothing here knows of requests or of the engine.

mod acquirer;
mod acquisition;
mod adoption;
mod command;
mod copies;
mod deferred_reservation;
mod fetch_meters;
mod inbound;
mod outbound;
mod outbound_stream;
mod put;
mod root_index;
mod settings;
mod ssd_reads;
mod storage;
mod stream_ranges;
#[cfg(test)]
mod tests;

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AbortReason, BlockOwner, BlockRange, CacheScope, Chain, FetchReply, FetchRequest, FetchSample,
    FlowMessage, HandoverOffer, NetworkCommand, NodeId, Payload, PoolOrder, RateEstimates,
    RequestId, Retention, Role, Tier, Timestamp, WorkerCounters, WorkerLoad, WorkerState,
};
use kvfleet_store::{SsdErasure, SsdWrite, Store};

use acquirer::Acquirer;
pub(crate) use acquirer::Shortfall;
use acquisition::Acquisition;
pub(crate) use acquisition::{AcquisitionOptions, AcquisitionStatus, Fallback};
pub(crate) use command::AcquisitionId;
use command::SsdReader;
pub use command::{BlockCommand, FetchId, OutboundId, SsdReadJob};
use copies::Copies;
use deferred_reservation::DeferredReservation;
pub(crate) use inbound::RecomputeTime;
use outbound::OutboundStreams;
pub use put::{Put, PutError};
pub(crate) use root_index::is_within_chain;
use settings::Settings;
use storage::Storage;

use crate::link::RemotePaths;
use crate::range_set::RangeSet;

/// How long another worker's fetch waits for a reservation that it may have overtaken.
const RESERVATION_GRACE: Duration = Duration::from_millis(15);

/// News of a started acquisition of a request.
pub(crate) enum BlockEvent {
    /// Its status may have changed.
    Changed(AcquisitionId),
    /// It cannot complete, and its owner must release it.
    Failed(AcquisitionId, AbortReason),
}

pub(crate) struct BlockManager<P: Payload> {
    settings: Settings,
    storage: Storage<P>,
    acquirer: Acquirer<P>,
    outbound: OutboundStreams<P>,
    copies: Copies,
    deferred_reservation: Option<DeferredReservation>,
    /// Only the fields that no part counts itself.
    counters: WorkerCounters,
}

/// Acquisitions of requests.
impl<P: Payload> BlockManager<P> {
    /// Pins the blocks that the store holds. Nothing else happens before [`Self::start_acquisition`].
    pub fn open_acquisition(
        &mut self,
        now: Timestamp,
        options: AcquisitionOptions,
    ) -> (AcquisitionId, Shortfall) {
        (self.acquirer).insert_entry(now, &mut self.storage, options, true)
    }

    /// Reserves DRAM for `block_count` blocks, and returns whether it is available now or after the
    /// outstanding SSD writes.
    pub fn reserve_dram(&mut self, now: Timestamp, id: AcquisitionId, block_count: u32) -> bool {
        let byte_count = self.settings.get_byte_count(block_count);
        if self.deferred_reservation.is_some() {
            return byte_count == 0;
        }
        (self.acquirer).reserve_dram(now, &mut self.storage, id, byte_count)
            || self.defer_reservation(now, id, byte_count)
    }

    /// Counts the blocks that an accepted request has found in DRAM.
    pub fn record_dram_hits(&mut self, id: AcquisitionId) {
        let entry = self.get_entry(id);
        let hit_count =
            entry.get_options().blocks.len() as u32 - entry.get_missing().count_blocks();
        self.counters.dram_hit_blocks += u64::from(hit_count);
    }

    /// With `is_prefill_finished`, the handoff source holds every block.
    pub fn start_acquisition(&mut self, id: AcquisitionId, is_prefill_finished: bool) {
        if !self.defer_start(id, is_prefill_finished) {
            self.acquirer.start_entry(id, is_prefill_finished);
        }
    }

    pub fn release_acquisition(&mut self, now: Timestamp, id: AcquisitionId) {
        self.end_deferral(id);
        self.acquirer.remove_entry(now, &mut self.storage, id);
    }

    fn get_entry(&self, id: AcquisitionId) -> &Acquisition {
        let entry = self.acquirer.get_entry(id);
        entry.expect("the owner of an acquisition has not released it")
    }

    pub fn get_status(&self, id: AcquisitionId) -> AcquisitionStatus<'_> {
        self.get_entry(id).get_status()
    }

    /// Returns the other acquisitions that miss blocks that `id` misses, with those blocks.
    pub fn list_overlapping(
        &self,
        id: AcquisitionId,
    ) -> impl Iterator<Item = (AcquisitionId, RangeSet)> {
        self.acquirer.list_overlapping(id)
    }

    /// Returns the acquisitions that `id` would wait for, with those blocks.
    pub fn list_providers(
        &self,
        id: AcquisitionId,
    ) -> impl Iterator<Item = (AcquisitionId, RangeSet)> {
        let mut blocks = self.get_entry(id).get_missing().clone();
        self.acquirer.find_providers(id, &mut blocks).into_iter()
    }

    /// Returns blocks of the acquisition that are not missing.
    pub fn read_blocks(&self, id: AcquisitionId, blocks: BlockRange) -> Vec<P> {
        (self.storage.store).get_blocks(&self.get_entry(id).get_options().chain, blocks)
    }

    pub fn store_computed_blocks(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
        first_index: u32,
        blocks: &[P],
    ) {
        self.store_acquired_blocks(now, id, first_index, blocks);
    }

    /// Stores blocks that no acquisition has asked for, if DRAM can take them.
    pub fn store_answer_blocks(
        &mut self,
        now: Timestamp,
        owner: BlockOwner,
        chain: &Chain,
        first_index: u32,
        blocks: &[P],
        retention: Retention,
    ) {
        _ = self.insert_put_blocks(now, Put::new(owner), chain, first_index, blocks, retention);
    }

    /// Keeps the acquisition's blocks under its retention, including those that it did not insert
    /// itself, and `home_ranges` as home copies.
    pub fn apply_retention(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
        home_ranges: &[BlockRange],
    ) {
        if let Some(entry) = self.acquirer.get_entry(id) {
            entry.apply_retention(now, &mut self.storage.store, home_ranges);
        }
    }

    /// For an acquisition whose request has ended: keeps only the `finished` blocks and those up
    /// to the last that another worker awaits. Returns false if none is left.
    pub fn trim_acquisition(&mut self, id: AcquisitionId, finished: &RangeSet) -> bool {
        let entry = self.get_entry(id);
        let awaited =
            (self.outbound).find_awaited_blocks(&entry.get_options().chain, entry.get_missing());
        let mut unneeded =
            (entry.get_missing()).intersect_range(awaited.get_end().unwrap_or(0)..u32::MAX);
        unneeded.remove_all(finished);
        let is_needed = unneeded != *entry.get_missing();
        if is_needed && !unneeded.is_empty() {
            (self.acquirer).abandon_blocks(&mut self.storage, id, &unneeded);
        }
        is_needed
    }

    fn store_acquired_blocks(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
        first_index: u32,
        blocks: &[P],
    ) {
        let Some(entry) = self.acquirer.get_entry_mut(id) else {
            return;
        };
        if (entry.insert_blocks(now, &mut self.storage.store, first_index, blocks)).is_ok() {
            let chain = entry.get_options().chain.clone();
            self.distribute_blocks(now, &chain, first_index, blocks);
        } else {
            self.acquirer.queue_update(id);
        }
    }

    fn insert_put_blocks(
        &mut self,
        now: Timestamp,
        put: Put,
        chain: &Chain,
        first_index: u32,
        blocks: &[P],
        retention: Retention,
    ) -> Result<(), PutError> {
        put.insert_blocks(
            now,
            &mut self.storage.store,
            chain,
            first_index,
            blocks,
            retention,
        )?;
        self.distribute_blocks(now, chain, first_index, blocks);
        Ok(())
    }

    /// Pins `blocks`, which have just entered DRAM, for every acquisition and stream that waits.
    fn distribute_blocks(&mut self, now: Timestamp, chain: &Chain, first_index: u32, blocks: &[P]) {
        let (settings, storage) = (&self.settings, &mut self.storage);
        let range = first_index..first_index + blocks.len() as u32;
        (self.acquirer).distribute_blocks(now, storage, chain, range.clone());
        (self.outbound).forward_blocks(now, settings, storage, chain, range);
    }
}

/// Inputs from the driver and the schedulers. `Worker` documents them.
impl<P: Payload> BlockManager<P> {
    pub fn handle_fetch_reply(&mut self, now: Timestamp, fetch: FetchId, reply: FetchReply<P>) {
        (self.acquirer).handle_fetch_reply(now, &self.settings, fetch, reply);
    }

    pub fn handle_fetch_failure(&mut self, fetch: FetchId, is_corrupted: bool) {
        self.counters.checksum_failures += u64::from(is_corrupted);
        self.acquirer.streams.report_failure(fetch);
        self.acquirer.fail_fetch(fetch);
    }

    pub fn start_probe(&mut self, now: Timestamp, source: NodeId, is_remote: bool) {
        self.acquirer.streams.open_probe(now, source, is_remote);
    }

    pub fn start_link_probe(&mut self, now: Timestamp, source: NodeId) {
        self.acquirer.streams.open_link_probe(now, source);
    }

    pub fn get_paths_mut(&mut self) -> &mut RemotePaths {
        self.acquirer.streams.get_paths_mut()
    }

    pub fn take_fetch_samples(&mut self) -> Vec<FetchSample> {
        self.acquirer.streams.take_samples()
    }

    pub fn handle_fetch_progress(&mut self, now: Timestamp, fetch: FetchId, byte_count: u64) {
        (self.acquirer.streams).record_progress(now, fetch, byte_count);
    }

    pub fn handle_flow_message(&mut self, now: Timestamp, message: FlowMessage) {
        match message {
            FlowMessage::Demand(demand) => self.acquirer.streams.handle_demand(now, demand),
            FlowMessage::Grant(grant) => self.outbound.handle_grant(now, grant),
        }
    }

    pub fn open_outbound(
        &mut self,
        now: Timestamp,
        mut request: FetchRequest,
        is_worker: bool,
    ) -> OutboundId {
        let grace = if is_worker {
            RESERVATION_GRACE
        } else {
            Duration::ZERO
        };
        // Requests name covered blocks only if they were admitted before the deletion, but a pool
        // client's keys stay the same.
        if !is_worker && self.get_store().has_covered_blocks(&request.chain) {
            // Every block of a request without keys is answered as missing.
            request.chain = Chain::default();
        }
        (self.outbound).open_stream(now, &self.settings, &mut self.storage, request, grace)
    }

    pub fn handle_outbound_flushed(&mut self, now: Timestamp, id: OutboundId) {
        (self.outbound).handle_flush(now, &self.settings, &mut self.storage, id);
    }

    pub fn handle_outbound_closed(&mut self, now: Timestamp, id: OutboundId) {
        // An acquisition may have continued only for this reader.
        if let Some((chain, awaited)) = self.outbound.close_stream(now, &mut self.storage, id) {
            self.acquirer.queue_related_updates(&chain, &awaited);
        }
    }

    pub fn handle_ssd_read(&mut self, now: Timestamp, job: SsdReadJob, blocks: Vec<Option<P>>) {
        let reader = job.reader;
        let result = self.storage.finish_read(now, job, blocks);
        match reader {
            SsdReader::Acquisition(id) => {
                let Some(entry) = self.acquirer.get_entry_mut(id) else {
                    return;
                };
                entry.finish_ssd_read(self.settings.id, &result.failed);
                let is_request = entry.get_options().request.is_some();
                self.acquirer.queue_update(id);
                for (first_index, blocks) in result.verified {
                    self.counters.ssd_hit_blocks += u64::from(is_request) * blocks.len() as u64;
                    self.store_acquired_blocks(now, id, first_index, &blocks);
                }
            }
            SsdReader::Probe => {}
            SsdReader::Outbound(id) => {
                let (settings, storage) = (&self.settings, &mut self.storage);
                (self.outbound).handle_ssd_read(now, settings, storage, id, result);
            }
        }
    }

    pub fn handle_ssd_write(&mut self, now: Timestamp, job: SsdWrite<P>, is_written: bool) {
        self.storage.finish_write(now, job, is_written);
        self.retry_reservation(now);
    }

    pub fn handle_ssd_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        self.storage.finish_erasure(now, job, is_executed);
    }

    pub fn begin_put(
        &mut self,
        now: Timestamp,
        scope: CacheScope,
        byte_count: u64,
    ) -> Result<Put, PutError> {
        if self.storage.is_closed() {
            return Err(PutError::Draining);
        }
        Put::reserve(now, &mut self.storage.store, scope, byte_count)
    }

    pub fn handle_put(
        &mut self,
        now: Timestamp,
        mut put: Put,
        chain: &Chain,
        first_index: u32,
        blocks: &[P],
    ) -> Result<(), PutError> {
        let end_index = first_index as usize + blocks.len();
        // A closed store may already have offered its blocks and erased its disk.
        let result = match self.storage.is_closed() {
            true => Err(PutError::Draining),
            false => put.check_blocks(self.get_store(), chain, end_index),
        };
        if let Err(error) = result {
            self.cancel_put(put);
            return Err(error);
        }
        self.insert_put_blocks(now, put, chain, first_index, blocks, Retention::Home)?;
        self.counters.received_bytes += self.settings.count_payload_bytes(blocks);
        Ok(())
    }

    pub fn cancel_put(&mut self, put: Put) {
        put.release(&mut self.storage.store);
    }

    pub fn handle_pool_order(&mut self, now: Timestamp, order: PoolOrder) {
        let (storage, acquirer) = (&mut self.storage, &mut self.acquirer);
        (self.copies).handle_order(now, &self.settings, storage, acquirer, order);
    }

    /// `relay` is the scheduler through which the offer came.
    pub fn handle_offer(&mut self, now: Timestamp, relay: NodeId, offer: HandoverOffer) {
        (self.copies).handle_offer(now, &mut self.storage, &mut self.acquirer, relay, offer);
    }
}

/// The life cycle, the event loop and the load.
impl<P: Payload> BlockManager<P> {
    pub fn new(config: &Config, id: NodeId, role: Role, seed: u64, store: Store<P>) -> Self {
        let block_bytes = config.model.get_block_bytes();
        let settings = Settings::new(config, id, role, block_bytes, seed);
        Self {
            settings,
            storage: Storage::new(config, block_bytes, store),
            acquirer: Acquirer::new(&settings, seed),
            outbound: OutboundStreams::new(&settings),
            copies: Copies::default(),
            deferred_reservation: None,
            counters: WorkerCounters::default(),
        }
    }

    pub fn set_role(&mut self, role: Role) {
        self.settings.can_compute = role == Role::Prefill;
    }

    /// Refuses new copies and puts.
    pub fn close(&mut self) {
        self.storage.close();
    }

    pub fn has_copies(&self) -> bool {
        !self.copies.is_empty()
    }

    /// Closes the store, and writes every home copy to SSD.
    pub fn start_drain(&mut self, now: Timestamp) {
        self.storage.start_drain(now);
    }

    pub fn abort_ssd_writes(&mut self) {
        self.storage.abort_writes();
    }

    /// Returns whether no reader and no SSD write would lose by an exit.
    pub fn is_idle(&self) -> bool {
        self.outbound.count_streams() == 0 && self.storage.is_idle()
    }

    /// Returns whether a request depends on the timeouts of a stream.
    pub fn has_foreground_streams(&self) -> bool {
        let is_fetching = |entry: &Acquisition| {
            !entry.get_options().priority.is_background && !entry.get_fetches().is_empty()
        };
        self.acquirer.list_incomplete().any(is_fetching) || self.outbound.has_foreground_streams()
    }

    /// Runs the periodic checks. `pause` is the time for which this process has not run.
    pub fn run_tick(
        &mut self,
        now: Timestamp,
        pause: Duration,
        estimate_recompute_time: impl FnOnce() -> RecomputeTime,
    ) {
        let is_reading = self.storage.has_outstanding_reads();
        if is_reading || self.acquirer.streams.count_streams() > 0 {
            let recompute = estimate_recompute_time();
            self.acquirer.check_fetches(now, pause, recompute);
            if self.storage.has_stalled_drive() {
                self.acquirer.abandon_ssd_reads(&self.settings);
            }
            if is_reading {
                let read_rate = self.storage.get_read_rate();
                (self.acquirer).check_ssd_reads(now, &self.settings, read_rate, recompute);
            }
        }
        self.acquirer.retry_deferred_imports();
        self.acquirer.streams.run_tick(now, pause);
        (self.outbound).check_streams(now, pause, &self.settings, &self.acquirer);
        while let Some(id) = self.copies.find_expired(now) {
            self.end_copy(now, id);
        }
        self.retry_reservation(now);
        let (storage, acquirer) = (&mut self.storage, &mut self.acquirer);
        (self.copies).start_due_retries(now, &self.settings, storage, acquirer);
        self.storage.run_tick(now);
    }

    fn end_copy(&mut self, now: Timestamp, id: AcquisitionId) {
        (self.copies).end_copy(now, &mut self.storage, &mut self.acquirer, id);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.outbound.handle_timeout(now);
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        (self.outbound.poll_timeout()).min(self.acquirer.streams.poll_timeout())
    }

    /// Does the work that has become possible, up to the next event. Other calls only queue
    /// follow-up work, so nothing recurses.
    #[inline]
    pub fn poll_event(&mut self, now: Timestamp) -> Option<BlockEvent> {
        loop {
            let (settings, storage) = (&self.settings, &mut self.storage);
            if let Some(id) = self.acquirer.poll_updated(now, settings, storage) {
                if let Some(event) = self.handle_updated_acquisition(now, id) {
                    return Some(event);
                }
            } else if let Some((chain, blocks)) = self.acquirer.poll_changed_chain() {
                self.outbound.queue_related_updates(&chain, &blocks);
            } else if !(self.outbound).run_update(now, settings, storage, &self.acquirer) {
                let slice = self.acquirer.streams.poll_slice()?;
                let (id, block_count) = (slice.owner, slice.blocks.len() as u64);
                self.counters.received_bytes += slice.byte_count;
                if (self.acquirer.get_entry(id))
                    .is_some_and(|entry| entry.get_options().request.is_some())
                {
                    *match slice.tier {
                        Tier::Dram => &mut self.counters.remote_dram_hit_blocks,
                        Tier::Ssd => &mut self.counters.remote_ssd_hit_blocks,
                    } += block_count;
                }
                self.store_acquired_blocks(now, id, slice.first_index, &slice.blocks);
            }
        }
    }

    fn handle_updated_acquisition(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
    ) -> Option<BlockEvent> {
        let entry = self.get_entry(id);
        match (entry.get_options().request, entry.get_failure()) {
            (Some(_), Some(reason)) => return Some(BlockEvent::Failed(id, reason)),
            (Some(_), None) => return Some(BlockEvent::Changed(id)),
            (None, Some(_)) => self.end_copy(now, id),
            (None, None) if entry.get_missing().is_empty() => {
                self.apply_retention(now, id, &[]);
                self.end_copy(now, id);
            }
            (None, None) => {}
        }
        None
    }

    /// Starts what the link and the SSD have capacity for. It comes after all events of an input, so
    /// that the most urgent of the input's transfers goes first.
    #[inline]
    pub fn schedule_transfers(&mut self, now: Timestamp) {
        self.acquirer.streams.send_grants(now);
        self.outbound.send_ready_bytes(now, &self.settings);
        self.copies.release_replies(now, &self.storage);
        self.storage.start_reads(now);
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        (self.acquirer.streams.poll_command())
            .or_else(|| self.outbound.poll_command())
            .or_else(|| self.storage.poll_command())
    }

    #[inline]
    pub fn poll_network_command(&mut self) -> Option<NetworkCommand> {
        self.copies.poll_command()
    }

    pub fn get_fetched_block_bytes(&self, fetch: FetchId) -> Option<u64> {
        (self.acquirer.streams.get_stream(fetch))
            .and_then(|stream| self.acquirer.get_entry(stream.owner))
            .map_or(Some(self.settings.block_bytes), |entry| {
                entry.get_options().get_block_bytes(&self.settings)
            })
    }

    pub fn find_fetch_request(&self, fetch: FetchId) -> Option<RequestId> {
        let stream = self.acquirer.streams.get_stream(fetch)?;
        self.acquirer.get_entry(stream.owner)?.get_options().request
    }

    pub fn get_store(&self) -> &Store<P> {
        &self.storage.store
    }

    /// For reading the store's events and snapshots.
    pub fn get_store_mut(&mut self) -> &mut Store<P> {
        &mut self.storage.store
    }

    /// Returns the counters of transfers and tiers. Those of compute are zero.
    pub fn get_counters(&self) -> WorkerCounters {
        let mut counters = WorkerCounters {
            sent_bytes: self.outbound.get_sent_bytes(),
            failed_fetches: self.acquirer.get_failed_fetch_count(),
            ..self.counters
        };
        self.storage.fill_counters(&mut counters);
        counters
    }

    pub fn get_rates(&self) -> RateEstimates {
        RateEstimates {
            egress: self.outbound.get_link_rate() as u64,
            ingress: self.acquirer.streams.get_link_rate() as u64,
            ssd_read: self.storage.get_read_rate() as u64,
        }
    }

    pub fn fill_load(&mut self, now: Timestamp, load: &mut WorkerLoad) {
        let (egress_bytes, mut ssd_blocks) = self.outbound.measure_backlogs();
        for entry in self.acquirer.list_incomplete() {
            if !entry.get_options().priority.is_background {
                ssd_blocks += entry.count_unread_blocks();
            }
        }
        load.egress_backlog_bytes = egress_bytes;
        (load.ingress_backlog_bytes, load.path_backlog) = self.acquirer.streams.measure_backlog();
        load.ssd_read_backlog_bytes =
            self.storage.get_read_backlog_bytes() + self.settings.get_byte_count(ssd_blocks);
        load.rates = Some(self.get_rates());
        self.storage.store.fill_load(now, load);
    }

    /// Its `reservation_count` counts acquisitions, and DRAM that is reserved for nothing.
    pub fn get_state(&self) -> WorkerState {
        let (store, acquisition_count) = (&self.storage.store, self.acquirer.count_entries());
        let outbound_count = self.outbound.count_streams();
        let has_leaked_bytes =
            acquisition_count + outbound_count == 0 && store.get_reserved_bytes() > 0;
        WorkerState {
            reservation_count: acquisition_count as u64 + u64::from(has_leaked_bytes),
            running_sequence_count: 0,
            // Demotions and probes continue on an idle worker.
            pin_count: store.get_pin_count() - u64::from(self.storage.count_own_jobs()),
            transfer_count: (self.acquirer.streams.count_streams() + outbound_count) as u64,
            pin_violation_count: store.get_counters().pin_violation_count,
            store: store.get_digest(),
        }
    }
}
