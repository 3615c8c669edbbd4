//! Routes a worker's inputs to its parts, and the events of each part to the others.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AbortReason, AttemptId, CacheScope, Chain, DataDirectory, DeletionMessage, DirectoryStart,
    FetchReply, FetchRequest, FlowMessage, HandoverMessage, Message, NetworkCommand, NetworkEvent,
    NodeId, RequestId, Role, Timestamp, WorkerCounters, WorkerLoad, WorkerState,
};
use kvfleet_store::{DriveIndex, SsdErasure, SsdWrite, Store};

use crate::blocks::{BlockCommand, BlockManager, FetchId, OutboundId, Put, PutError, SsdReadJob};
use crate::decommission::Decommission;
use crate::deletion_relay::DeletionRelay;
use crate::deletion_sync::DeletionSync;
use crate::engine::{Engine, EngineEvent};
use crate::lifecycle::{EngineProgress, Lifecycle};
use crate::reports::{ALL_STREAMS, ReportContents, Reporter};
use crate::requests::{Context, RequestOutput, Requests};
use crate::role::{ProposalOutcome, RoleState, SwitchAction};
use crate::startup::Startup;
use crate::ticks::Ticks;

/// The settings that differ from worker to worker.
#[derive(Clone, Copy, Debug)]
pub struct WorkerOptions {
    pub id: NodeId,
    /// The first role. An elastic worker with `Role::Auto` waits to be assigned one.
    pub role: Role,
    /// The worker changes its role when a scheduler proposes it.
    pub is_elastic: bool,
    /// Sets the phase of reports and the limit on chains of waiting workers.
    pub seed: u64,
}

/// What a worker asks its driver to do.
pub enum Output<E: Engine> {
    Network(NetworkCommand),
    Blocks(BlockCommand<E::Payload>),
    /// The driver passes any result to [`Worker::handle_engine_result`].
    EngineJob(E::Job),
    /// The first prefill chunk of the attempt has started. For the audit of refused requests.
    PrefillStarted(AttemptId),
    /// An elastic worker has a new role, which the driver saves for the next start.
    RoleChanged(Role),
    /// The drain has finished, and the process may exit.
    Drained,
}

/// One worker, without I/O. After each input, the driver drains [`Self::poll_output`] and reads
/// [`Self::poll_timeout`] again.
pub struct Worker<E: Engine> {
    engine: E,
    blocks: BlockManager<E::Payload>,
    requests: Requests,
    reporter: Reporter,
    startup: Startup,
    lifecycle: Lifecycle,
    deletion_sync: DeletionSync,
    deletion_relay: DeletionRelay,
    decommission: Decommission,
    ticks: Ticks,
    role: RoleState,
    /// The outputs that no part holds.
    outputs: VecDeque<Output<E>>,
}

/// Inputs.
impl<E: Engine> Worker<E> {
    /// # Panics
    ///
    /// If the blocks of `engine` do not have the geometry of `config.model`.
    pub fn new(
        now: Timestamp,
        config: &Config,
        options: WorkerOptions,
        mut store: Store<E::Payload>,
        engine: E,
    ) -> Self {
        let WorkerOptions {
            id,
            role,
            is_elastic,
            seed,
        } = options;
        let profile = engine.get_profile();
        assert_eq!(
            (profile.block_tokens, profile.block_bytes),
            (config.model.block_tokens, config.model.get_block_bytes()),
            "the engine's block tokens and block bytes differ from those of [model]"
        );
        store.expire_blocks(now);
        let deletion_sync = DeletionSync::new(&mut store);
        Self {
            engine,
            blocks: BlockManager::new(config, id, role, seed, store),
            requests: Requests::new(config, id, role, &profile),
            reporter: Reporter::new(now, &config.worker, profile.to_worker_profile(config)),
            startup: Startup::default(),
            lifecycle: Lifecycle::new(now, config),
            deletion_sync,
            deletion_relay: DeletionRelay::default(),
            decommission: Decommission::new(
                id,
                config.pool.get_stripe_blocks(config.model.block_tokens),
            ),
            ticks: Ticks::new(now, &config.worker, seed),
            role: RoleState::new(config, role, is_elastic),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        self.apply_input(now, |worker| match event {
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            } => match peer.role {
                Role::Scheduler => worker.add_scheduler(now, peer.id, scheduler_rank),
                Role::Gateway => {
                    let (requests, mut context) = worker.borrow_requests(now);
                    requests.add_gateway(&mut context, peer.id, peer.incarnation);
                }
                _ => {}
            },
            NetworkEvent::Received(node, Message::Deletion(message)) => {
                worker.handle_deletion_message(now, node, *message)
            }
            NetworkEvent::Received(_, Message::DescriptionLoaded) => {
                worker.startup.is_description_loaded = true
            }
            NetworkEvent::Received(node, message) => match worker.requests.find_gateway(node) {
                Some(gateway) => {
                    let is_accepting =
                        worker.lifecycle.is_accepting() && worker.role.can_take_work();
                    let (requests, mut context) = worker.borrow_requests(now);
                    requests.handle_message(&mut context, gateway, message, is_accepting);
                }
                None => worker.handle_scheduler_message(now, node, message),
            },
            NetworkEvent::SchedulerRankChanged { peer, rank } => {
                worker.role.set_scheduler_rank(now, peer, rank)
            }
            NetworkEvent::Disconnected(node) => worker.remove_peer(now, node),
        });
    }

    /// Sets the length of the configured list of schedulers.
    pub fn set_scheduler_count(&mut self, scheduler_count: usize) {
        (self.deletion_sync).set_scheduler_count(scheduler_count, self.blocks.get_store());
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_timeout(now);
            if now >= worker.ticks.get_next_time() {
                worker.run_tick(now);
            }
        });
    }

    pub fn handle_engine_result(&mut self, now: Timestamp, result: E::JobResult) {
        self.apply_input(now, |worker| worker.engine.handle_job_result(now, result));
    }

    /// Rejects new work, and writes dirty home copies to SSD. Attempts that have not ended after
    /// `worker.drain_timeout` are returned to their gateways. Ends with [`Output::Drained`].
    pub fn start_drain(&mut self, now: Timestamp) {
        self.apply_input(now, |worker| worker.start_due_drain(now));
    }

    fn start_due_drain(&mut self, now: Timestamp) {
        if self.lifecycle.start_drain(now) {
            self.blocks.start_drain(now);
            self.send_reports(now, ALL_STREAMS);
        }
    }

    /// A deferred drain counts.
    pub fn is_draining(&self) -> bool {
        self.lifecycle.is_draining() || self.lifecycle.is_drain_deferred()
    }

    pub fn handle_fetch_reply(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        reply: FetchReply<E::Payload>,
    ) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_fetch_reply(now, fetch, reply)
        });
    }

    /// The stream has failed, or has ended with unanswered blocks.
    pub fn handle_fetch_closed(&mut self, now: Timestamp, fetch: FetchId) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_fetch_failure(fetch, false)
        });
    }

    /// Counts a block that failed its checksum, and fails the stream.
    pub fn handle_fetch_corrupted(&mut self, now: Timestamp, fetch: FetchId) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_fetch_failure(fetch, true)
        });
    }

    /// Another `byte_count` block bytes of the stream's next reply have arrived.
    pub fn handle_fetch_progress(&mut self, now: Timestamp, fetch: FetchId, byte_count: u64) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_fetch_progress(now, fetch, byte_count)
        });
    }

    pub fn handle_flow_message(&mut self, now: Timestamp, message: FlowMessage) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_flow_message(now, message)
        });
    }

    /// Opens a stream to another worker.
    pub fn handle_fetch_request(&mut self, now: Timestamp, request: FetchRequest) -> OutboundId {
        self.apply_input(now, |worker| {
            worker.blocks.open_outbound(now, request, true)
        })
    }

    /// Opens a stream to a pool client, which gets `Missing` at once for blocks that are not expected.
    pub fn handle_get(&mut self, now: Timestamp, request: FetchRequest) -> OutboundId {
        self.apply_input(now, |worker| {
            worker.blocks.open_outbound(now, request, false)
        })
    }

    /// The oldest unconfirmed `Blocks` reply of the stream has left the process.
    pub fn handle_outbound_flushed(&mut self, now: Timestamp, id: OutboundId) {
        self.apply_input(now, |worker| worker.blocks.handle_outbound_flushed(now, id));
    }

    /// The stream is closed, and the driver no longer reads its blocks.
    pub fn handle_outbound_closed(&mut self, now: Timestamp, id: OutboundId) {
        self.apply_input(now, |worker| worker.blocks.handle_outbound_closed(now, id));
    }

    /// `blocks` are those of the read. One that failed its checksum is `None`, or beyond their end.
    pub fn handle_ssd_read(
        &mut self,
        now: Timestamp,
        job: SsdReadJob,
        blocks: Vec<Option<E::Payload>>,
    ) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_ssd_read(now, job, blocks)
        });
    }

    pub fn handle_ssd_write(
        &mut self,
        now: Timestamp,
        job: SsdWrite<E::Payload>,
        is_written: bool,
    ) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_ssd_write(now, job, is_written)
        });
    }

    pub fn handle_ssd_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        self.apply_input(now, |worker| {
            worker.blocks.handle_ssd_erasure(now, job, is_executed)
        });
    }

    /// See [`Store::set_fragmented_bytes`].
    pub fn set_fragmented_bytes(&mut self, byte_count: u64) {
        self.blocks.get_store_mut().set_fragmented_bytes(byte_count);
    }

    /// The drive has failed. See [`Store::lose_drive`].
    pub fn handle_drive_failure(&mut self, now: Timestamp, drive: DriveIndex) {
        self.apply_input(now, |worker| {
            worker.blocks.get_store_mut().lose_drive(drive)
        });
    }

    /// See [`Store::begin_final_start`].
    pub fn begin_final_start(&mut self, drive: DriveIndex) -> Option<DirectoryStart> {
        self.blocks.get_store_mut().begin_final_start(drive)
    }

    pub fn finish_final_start(&mut self, drive: DriveIndex, saved: Option<DirectoryStart>) {
        self.blocks.get_store_mut().finish_final_start(drive, saved);
    }

    /// The volume of `drive` lacks `byte_count` bytes of its reserve.
    pub fn handle_volume_shortfall(&mut self, now: Timestamp, drive: DriveIndex, byte_count: u64) {
        self.apply_input(now, |worker| {
            (worker.blocks.get_store_mut()).shrink_ssd_tier(now, drive, byte_count)
        });
    }

    /// The drive has written `byte_count` bytes other than payloads.
    pub fn handle_metadata_writes(&mut self, drive: DriveIndex, byte_count: u64) {
        (self.blocks.get_store_mut()).record_metadata_writes(drive, byte_count);
    }

    pub fn begin_put(
        &mut self,
        now: Timestamp,
        scope: CacheScope,
        byte_count: u64,
    ) -> Result<Put, PutError> {
        self.blocks.begin_put(now, scope, byte_count)
    }

    /// Stores a pool client's verified blocks as home copies.
    pub fn handle_put(
        &mut self,
        now: Timestamp,
        put: Put,
        chain: &Chain,
        first_index: u32,
        blocks: Vec<E::Payload>,
    ) -> Result<(), PutError> {
        self.apply_input(now, |worker| {
            worker
                .blocks
                .handle_put(now, put, chain, first_index, &blocks)
        })
    }

    pub fn cancel_put(&mut self, put: Put) {
        self.blocks.cancel_put(put);
    }
}

/// Outputs and state.
impl<E: Engine> Worker<E> {
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timeout = self.blocks.poll_timeout().min(self.engine.poll_timeout());
        Some(timeout.min(self.ticks.get_next_time()))
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output<E>> {
        match self.requests.poll_output() {
            Some(RequestOutput::Send(node, message)) => {
                Some(Output::Network(NetworkCommand::Send(node, message)))
            }
            Some(RequestOutput::PrefillStarted(attempt)) => Some(Output::PrefillStarted(attempt)),
            None => (self.blocks.poll_command().map(Output::Blocks))
                .or_else(|| self.engine.poll_job().map(Output::EngineJob))
                .or_else(|| self.poll_scheduler_command().map(Output::Network))
                .or_else(|| self.outputs.pop_front()),
        }
    }

    /// Returns whether the worker is connected to a scheduler, is not draining and has a working engine.
    pub fn is_ready(&self) -> bool {
        self.reporter.is_connected() && self.lifecycle.is_accepting()
    }

    /// Returns whether the worker is ready and the gateways can use it, so that the next may restart.
    pub fn check_health(&mut self, now: Timestamp) -> bool {
        self.is_ready() && (self.startup).check_gateways(now, self.requests.count_gateways())
    }

    /// For a simulator that changes the engine's speed.
    pub fn get_engine_mut(&mut self) -> &mut E {
        &mut self.engine
    }

    pub fn get_role(&self) -> Role {
        self.role.get_role()
    }

    /// Returns the size of the stream's blocks. Those of a worker that leaves may have any size.
    pub fn get_fetched_block_bytes(&self, fetch: FetchId) -> Option<u64> {
        self.blocks.get_fetched_block_bytes(fetch)
    }

    /// Returns the request for which the stream fetches, while it is open.
    pub fn find_fetch_request(&self, fetch: FetchId) -> Option<RequestId> {
        self.blocks.find_fetch_request(fetch)
    }

    pub fn get_store(&self) -> &Store<E::Payload> {
        self.blocks.get_store()
    }

    pub fn get_state(&self) -> WorkerState {
        let mut state = self.blocks.get_state();
        state.running_sequence_count = self.requests.count_running_sequences() as u64;
        state.reservation_count += state.running_sequence_count;
        state
    }

    pub fn get_counters(&self) -> WorkerCounters {
        let mut counters = self.blocks.get_counters();
        self.engine.get_load().fill_counters(&mut counters);
        counters
    }

    pub fn get_load(&mut self, now: Timestamp) -> WorkerLoad {
        let engine_load = self.engine.get_load();
        let mut load = WorkerLoad {
            is_draining: !self.lifecycle.is_accepting(),
            has_engine_failed: self.lifecycle.has_engine_failed(),
            is_leaving: self.lifecycle.is_drain_deferred(),
            running_sequences: engine_load.running_sequences,
            running_context_tokens: engine_load.running_context_tokens,
            ..WorkerLoad::default()
        };
        self.requests
            .fill_load(now, engine_load.decode_steps, &mut load);
        self.blocks.fill_load(now, &mut load);
        // Flex attempts with a common prefix pin it once.
        let profile = self.engine.get_profile();
        let pinned_tokens =
            load.dram_pinned_bytes / profile.block_bytes * u64::from(profile.block_tokens);
        load.flex.pinned_tokens = load.flex.pinned_tokens.min(pinned_tokens);
        load
    }
}

/// Routing.
impl<E: Engine> Worker<E> {
    #[inline]
    fn borrow_requests(&mut self, now: Timestamp) -> (&mut Requests, Context<'_, E>) {
        let context = Context {
            now,
            blocks: &mut self.blocks,
            engine: &mut self.engine,
        };
        (&mut self.requests, context)
    }

    /// Brings the parts up to `now`, applies `input`, and does all the work that it makes possible.
    #[inline]
    fn apply_input<T>(&mut self, now: Timestamp, input: impl FnOnce(&mut Self) -> T) -> T {
        if let Some(pause) = self.ticks.take_pause(now) {
            self.requests.extend_limits(pause);
            self.role.extend_timeouts(now, pause);
        }
        self.engine.advance_time(now);
        if let Some(event) = self.engine.poll_event(now) {
            self.route_engine_event(now, event);
            self.route_events(now);
        }
        let result = input(self);
        self.route_events(now);
        self.requests.send_tokens(now, &mut self.engine);
        self.blocks.schedule_transfers(now);
        result
    }

    /// Block events come first, so that the engine chooses its next work with every input known.
    fn route_events(&mut self, now: Timestamp) {
        loop {
            if let Some(event) = self.blocks.poll_event(now) {
                let (requests, mut context) = self.borrow_requests(now);
                requests.handle_block_event(&mut context, event);
            } else if let Some(event) = self.engine.poll_event(now) {
                self.route_engine_event(now, event);
            } else {
                return;
            }
        }
    }

    fn route_engine_event(&mut self, now: Timestamp, event: EngineEvent<E::Payload>) {
        if self.engine.get_response_count().is_none() {
            self.lifecycle.record_engine_progress(now);
        }
        match event {
            EngineEvent::Unavailable(reason) => self.handle_engine_failure(now, &reason),
            EngineEvent::Available => {
                if self.lifecycle.set_engine_available(true) {
                    tracing::info!("the engine is available again");
                    // A restarted engine has forgotten its switch.
                    if let Some(role) = self.role.get_engine_target() {
                        self.engine.switch_role(now, role);
                    }
                }
            }
            EngineEvent::RoleSwitched => {
                if let Some(role) = self.role.finish_switch(now) {
                    self.apply_role(now, role);
                }
            }
            event => {
                let (requests, mut context) = self.borrow_requests(now);
                requests.handle_engine_event(&mut context, event);
            }
        }
    }

    fn handle_engine_failure(&mut self, now: Timestamp, reason: &str) {
        if self.lifecycle.set_engine_available(false) {
            tracing::error!(
                reason,
                "the engine is unavailable, so the worker takes no requests"
            );
            let (requests, mut context) = self.borrow_requests(now);
            requests.return_requests(&mut context, AbortReason::EngineFailed);
            self.send_reports(now, ALL_STREAMS);
        }
    }

    fn return_requests(&mut self, now: Timestamp) {
        let (requests, mut context) = self.borrow_requests(now);
        requests.return_requests(&mut context, AbortReason::Draining);
    }

    fn add_scheduler(&mut self, now: Timestamp, scheduler: NodeId, rank: Option<u32>) {
        self.startup.record_scheduler_connection(now);
        (self.role).set_scheduler_rank(now, scheduler, rank.unwrap_or(u32::MAX));
        (self.deletion_sync).add_scheduler(now, scheduler, self.blocks.get_store_mut());
    }

    fn remove_peer(&mut self, now: Timestamp, node: NodeId) {
        self.reporter.remove_stream(node);
        self.role.remove_scheduler(node);
        self.deletion_sync.remove_scheduler(node);
        self.deletion_relay.remove_gateway(node);
        self.decommission.remove_scheduler(node);
        if let Some(gateway) = self.requests.find_gateway(node) {
            let (requests, mut context) = self.borrow_requests(now);
            requests.remove_gateway(&mut context, gateway);
        }
    }

    fn handle_deletion_message(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        message: DeletionMessage,
    ) {
        let store = self.blocks.get_store_mut();
        if self.requests.find_gateway(sender).is_some() {
            (self.deletion_relay).handle_message(now, sender, message, store);
        } else {
            self.role.record_receipt(now, sender);
            self.deletion_sync.handle_message(sender, message, store);
            self.start_due_streams(now);
        }
        let (requests, mut context) = self.borrow_requests(now);
        requests.fence_attempts(&mut context);
    }

    fn handle_scheduler_message(&mut self, now: Timestamp, scheduler: NodeId, message: Message) {
        self.role.record_receipt(now, scheduler);
        if let Message::FleetSize {
            gateway_count,
            authority,
            min_drain_timeout,
            ..
        } = message
        {
            (self.lifecycle).set_min_drain_timeout(min_drain_timeout, self.requests.has_attempts());
            self.startup.record_gateway_count(now, gateway_count);
            self.role.set_scheduler_authority(scheduler, authority);
        }
        match message {
            Message::DeferDrain => self.lifecycle.defer_drain(now),
            Message::AwaitOtherRole => self.startup.await_other_role(now),
            _ if !self.reporter.has_stream(scheduler) => {}
            Message::FleetDemand(byte_count) => {
                self.blocks.get_store_mut().record_fleet_demand(byte_count)
            }
            Message::Handover(message) => match *message {
                HandoverMessage::Decommission => {
                    self.lifecycle.start_decommission(now);
                    self.blocks.close();
                    self.decommission.start(scheduler);
                }
                HandoverMessage::Offer(offer) => self.blocks.handle_offer(now, scheduler, offer),
                HandoverMessage::Reply(reply) => self.decommission.handle_reply(now, reply),
            },
            Message::Resync => self.start_report_stream(now, scheduler),
            Message::Probe { source, is_remote } => self.blocks.start_probe(now, source, is_remote),
            Message::ProbeLink { source } => self.blocks.start_link_probe(now, source),
            Message::ProbePath(source) => {
                self.blocks.get_paths_mut().add_probed_source(now, *source);
                self.blocks.start_link_probe(now, source.worker);
            }
            Message::ProbeEngine => {
                if self.lifecycle.is_accepting()
                    && self.role.can_take_work()
                    && self.requests.is_empty()
                {
                    self.engine.probe_speed(now, self.role.get_role());
                }
            }
            Message::PoolOrder(order) => self.blocks.handle_pool_order(now, *order),
            Message::ProposeRole(proposal) if self.lifecycle.is_accepting() => {
                match self.role.handle_proposal(now, scheduler, *proposal) {
                    ProposalOutcome::Ignored | ProposalOutcome::Repeated => {}
                    ProposalOutcome::Assigned(role) => self.apply_role(now, role),
                    ProposalOutcome::SwitchChanged => self.send_reports(now, ALL_STREAMS),
                }
            }
            message => self.reporter.handle_message(now, scheduler, message),
        }
    }

    fn apply_role(&mut self, now: Timestamp, role: Role) {
        self.requests.set_role(role);
        self.blocks.set_role(role);
        self.outputs.push_back(Output::RoleChanged(role));
        self.send_reports(now, ALL_STREAMS);
    }

    fn advance_role_switch(&mut self, now: Timestamp) {
        if self.role.is_emptying() {
            let (requests, mut context) = self.borrow_requests(now);
            requests.preempt_flex_attempts(&mut context, true);
        }
        match self.role.poll_switch(now, self.requests.is_empty()) {
            None => {}
            Some(SwitchAction::MigrateSequences) => {
                let (requests, mut context) = self.borrow_requests(now);
                requests.migrate_sequences(&mut context);
            }
            Some(SwitchAction::ReturnRequests) => self.return_requests(now),
            Some(SwitchAction::SwitchEngine(role)) => self.engine.switch_role(now, role),
        }
    }

    #[inline]
    fn poll_scheduler_command(&mut self) -> Option<NetworkCommand> {
        (self.reporter.poll_command())
            .or_else(|| self.deletion_sync.poll_command())
            .or_else(|| self.decommission.poll_command())
            .or_else(|| self.blocks.poll_network_command())
    }

    fn start_report_stream(&mut self, now: Timestamp, scheduler: NodeId) {
        self.reporter.start_stream(scheduler);
        self.send_reports(now, ALL_STREAMS);
    }

    fn start_due_streams(&mut self, now: Timestamp) {
        let schedulers = std::iter::from_fn(|| self.deletion_sync.poll_stream_start(now));
        if schedulers
            .map(|id| self.reporter.start_stream(id))
            .last()
            .is_some()
        {
            self.send_reports(now, ALL_STREAMS);
        }
    }

    fn send_reports(&mut self, now: Timestamp, tick_index: u64) {
        let contents = ReportContents {
            load: self.get_load(now),
            counters: self.get_counters(),
            role: self.role.get_status(now),
            updates: self.requests.take_updates(),
            fetches: self.blocks.take_fetch_samples(),
            path_deliveries: self.blocks.get_paths_mut().take_deliveries(),
        };
        let (store, requests) = (self.blocks.get_store_mut(), &self.requests);
        (self.reporter).send_reports(now, tick_index, contents, store, || {
            requests.replay_attempts()
        });
    }

    fn run_tick(&mut self, now: Timestamp) {
        let index = self.ticks.get_next_index();
        // Unless a request depends on a stream's timeouts, a tick that sends nothing is skipped.
        let skips_next = !self.reporter.is_due(index + 1)
            && !self.ticks.is_flush_tick(index + 1)
            && !self.role.is_emptying()
            && !self.blocks.has_foreground_streams();
        let pause = self.ticks.advance(now, skips_next);
        if self.ticks.is_flush_tick(index) {
            self.requests.request_flush();
            self.requests.send_tokens(now, &mut self.engine);
        }
        (self.blocks).run_tick(now, pause, || self.requests.estimate_recompute_time(now));
        let next_tick_at = self.ticks.get_next_time();
        let (requests, mut context) = self.borrow_requests(now);
        requests.run_tick(&mut context, pause, next_tick_at);

        self.check_engine_hang(now, pause);
        self.advance_role_switch(now);
        self.start_due_streams(now);
        let pull = (self.deletion_relay).poll_pull(now, self.blocks.get_store_mut());
        self.outputs.extend(pull.map(Output::Network));
        self.advance_decommission(now);
        if self.lifecycle.is_drain_deferred() {
            self.start_due_drain(now);
        }
        if self.lifecycle.is_request_return_due(now) {
            if self.lifecycle.is_draining() {
                self.blocks.get_store_mut().end_demotions();
            }
            self.return_requests(now);
        }
        if self.lifecycle.is_write_abort_due() {
            self.blocks.abort_ssd_writes();
        }
        if self.lifecycle.is_drive_loss_due(now) {
            self.blocks.get_store_mut().lose_stalled_drives(now);
        }
        if (self.lifecycle).check_drain(
            now,
            || !self.requests.has_attempts() && self.blocks.is_idle(),
            || self.blocks.get_store().is_disk_idle(),
        ) {
            // The blocks of a worker without a disk end with its process.
            let store = self.blocks.get_store_mut();
            store.end_demotions();
            let has_no_disk = store.get_data_directory() == DataDirectory::Absent;
            self.deletion_sync.announce_state(store, has_no_disk);
            self.outputs.push_back(Output::Drained);
            self.send_reports(now, ALL_STREAMS);
        } else if self.reporter.is_due(index) {
            self.send_reports(now, index);
        }
    }

    fn check_engine_hang(&mut self, now: Timestamp, pause: Duration) {
        let progress = match self.engine.get_response_count() {
            Some(count) => EngineProgress::ResponseCount(count),
            None => EngineProgress::Load(self.engine.get_load()),
        };
        let requests = &self.requests;
        if (self.lifecycle)
            .check_engine_hang(now, pause, progress, || requests.estimate_engine_silence())
        {
            self.handle_engine_failure(now, "it showed no progress for worker.engine_timeout");
            self.engine.probe_health();
        }
    }

    fn advance_decommission(&mut self, now: Timestamp) {
        let is_busy = self.requests.has_attempts() || self.blocks.has_copies();
        let (store, schedulers) = (
            self.blocks.get_store_mut(),
            self.role.iter_reachable_schedulers(now),
        );
        self.decommission.run_tick(now, store, schedulers, is_busy);
        (self.deletion_sync).announce_state(store, self.decommission.is_finished());
    }
}
