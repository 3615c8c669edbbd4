//! The state machine behind a lock, and the execution of its outputs.
//!
//! Any task calls the state machine directly through [`Node::apply_input`], which saves a thread switch
//! for each slice of a transfer. Nothing under the lock touches the bytes of a large block.

use std::fs::File;
use std::future::poll_fn;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll};
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Block, Clock, DescriptionPart, EncodedDescription, FetchReply, Message, NetworkCommand,
    NetworkEvent, RequestId, Role, Timestamp,
};
use kvfleet_store::{DriveIndex, FileDisk, MAX_JOB_BYTES, SsdErasure, Store};
use kvfleet_transport::{BlockMemory, DataClient, Endpoint, FetchMesh};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::{AbortHandle, yield_now};
use tokio_util::sync::CancellationToken;

use super::drives::Drive;
use super::emulation::EmulatedDevices;
use super::engine::{EngineResources, JobRunner, ProcessEngine};
use super::executors::Executors;
use super::fetch_traces::FetchTraces;
use super::large_copy_lock::{LargeCopyGuard, LargeCopyLock};
use super::options::DriverOptions;
use super::ssd_writes::UnfinishedWrites;
use super::timer::Timer;
use super::{inbound, outbound, role_file, shared_fetches};
use crate::ticks::PAUSE_THRESHOLD;
use crate::{BlockCommand, FetchId, OutboundId, Output, SsdReadJob, Worker, WorkerOptions};

pub(super) struct Node<E: ProcessEngine> {
    core: Mutex<Core<E>>,
    clock: Clock,
    /// Has each role that the worker takes, for the role file.
    roles: watch::Sender<Role>,
    pub drives: Vec<Drive>,
    pub ssd_writes: UnfinishedWrites,
    large_copy_lock: LargeCopyLock,

    description: EncodedDescription,
    audit_log: Option<File>,
    pub executors: Arc<Executors>,
    pub memory: BlockMemory,
    /// Freed bookkeeping that the heap has not returned to the kernel.
    pub fragmented_heap_bytes: AtomicU64,
    /// Bulk fetches have their own connections, which stay on the holders' bulk threads.
    pub bulk_fetch_client: DataClient,
    pub fetch_client: DataClient,
    pub mesh: Arc<FetchMesh>,
    pub block_bytes: u64,
    pub ignores_checksums: bool,
    pub is_zero_copy: bool,
    pub fetch_durations: Histogram,
    pub drained: Notify,
    /// Ends the tasks of incoming data connections.
    pub stopped: CancellationToken,
}

type DelayedInput<E> = Box<dyn FnOnce(&mut Worker<E>, Timestamp) + Send>;

struct Core<E: ProcessEngine> {
    worker: Worker<E>,
    /// `None` once the node is closed.
    endpoint: Option<Endpoint>,
    timer: Timer,
    devices: EmulatedDevices<DelayedInput<E>>,
    run_job: JobRunner<E>,
    job_results: mpsc::UnboundedReceiver<E::JobResult>,
    /// The task of each fetch. An entry of a finished fetch stays until its slot is reused.
    fetches: SecondaryMap<FetchId, AbortHandle>,
    fetch_traces: FetchTraces,
    /// The last [`Message::PromptFormat`] is not that of the description.
    has_wrong_prompt_format: bool,
    /// Ends the event loop.
    fatal_error: Option<anyhow::Error>,
    /// A new stream can have the slot of one whose last replies are still queued.
    outbound_streams: FxHashMap<OutboundId, OutboundSender>,
}

struct OutboundSender {
    replies: mpsc::UnboundedSender<FetchReply<Block>>,
    send_limit: watch::Sender<u64>,
    abort: oneshot::Sender<()>,
}

pub(super) struct OutboundReceiver {
    pub id: OutboundId,
    /// Bounded by the state machine's window, and closed when the stream is finished.
    pub replies: mpsc::UnboundedReceiver<FetchReply<Block>>,
    /// The block bytes of the stream that may be sent.
    pub send_limit: watch::Receiver<u64>,
    pub abort: oneshot::Receiver<()>,
}

impl<E: ProcessEngine> Node<E> {
    pub fn start(
        config: &Config,
        options: &DriverOptions,
        (endpoint, description): (Endpoint, EncodedDescription),
        (store, drives, clock, saved_role): (Store<Block>, Vec<Drive>, Clock, Option<Role>),
        memory: BlockMemory,
        audit_log: Option<File>,
        create_engine: impl FnOnce(EngineResources<E::JobResult>) -> (E, JobRunner<E>),
    ) -> std::io::Result<Arc<Self>> {
        let seed = endpoint.get_info().incarnation;
        let mut timer = Timer::new(clock)?;
        timer.set_deadline(Timestamp::ZERO);
        let worker_options = WorkerOptions {
            id: endpoint.get_info().id,
            role: options.select_first_role(saved_role),
            is_elastic: options.role == Role::Auto,
            seed,
        };
        let (roles, role_changes) = watch::channel(worker_options.role);
        for drive in drives.iter().filter(|drive| drive.get_disk().is_some()) {
            tokio::spawn(role_file::save_roles(
                drive.directory.clone(),
                role_changes.clone(),
            ));
        }
        let block_bytes = config.model.get_block_bytes();
        let executors = Arc::new(Executors::new(
            block_bytes,
            config.transport.deprioritize_bulk,
        ));
        let (results, job_results) = mpsc::unbounded_channel();
        let (engine, run_job) = create_engine(EngineResources {
            results,
            memory: memory.clone(),
            seed,
            executors: executors.clone(),
        });
        let fetch_client = endpoint.create_fetch_client();
        let bulk_fetch_client = endpoint.create_fetch_client();
        let mesh = endpoint.start_fetch_mesh();
        Ok(Arc::new_cyclic(|node: &std::sync::Weak<Self>| {
            let (node, mesh_node, flow_node) = (node.clone(), node.clone(), node.clone());
            mesh.set_flow_handler(move |message| {
                if let Some(node) = flow_node.upgrade() {
                    node.receive_from_link(0, move |worker, now| {
                        worker.handle_flow_message(now, message)
                    });
                }
            });
            mesh.set_fetch_handler(move |fetch| {
                if let Some(node) = mesh_node.upgrade() {
                    shared_fetches::spawn_shared_outbound(&node, fetch);
                }
            });
            endpoint.set_data_handler(move |connection| {
                if let Some(node) = node.upgrade() {
                    outbound::spawn_connection_task(&node, connection);
                }
            });
            Self {
                core: Mutex::new(Core {
                    worker: Worker::new(clock.now(), config, worker_options, store, engine),
                    endpoint: Some(endpoint),
                    timer,
                    devices: EmulatedDevices::new(config),
                    run_job,
                    job_results,
                    fetches: SecondaryMap::new(),
                    fetch_traces: FetchTraces::default(),
                    has_wrong_prompt_format: false,
                    fatal_error: None,
                    outbound_streams: FxHashMap::default(),
                }),
                clock,
                roles,
                drives,
                ssd_writes: UnfinishedWrites::default(),
                large_copy_lock: LargeCopyLock::default(),

                description,
                audit_log,
                executors,
                memory,
                fragmented_heap_bytes: 0.into(),
                bulk_fetch_client,
                fetch_client,
                mesh,
                block_bytes,
                ignores_checksums: options.ignores_checksums,
                is_zero_copy: config.transport.zero_copy,
                fetch_durations: Histogram::new(exponential_buckets(0.001, 2.0, 13)),
                drained: Notify::new(),
                stopped: CancellationToken::new(),
            }
        }))
    }

    pub fn inspect_worker<T>(&self, read: impl FnOnce(&mut Worker<E>, Timestamp) -> T) -> T {
        read(&mut self.core.lock().worker, self.clock.now())
    }

    /// Gives the state machine one input and executes the outputs.
    pub fn apply_input<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut Worker<E>, Timestamp) -> T,
    ) -> T {
        self.update_core(|core, now| input(&mut core.worker, now))
    }

    /// Like [`Self::apply_input`] for what a fetch has brought, which passes the emulated link first.
    pub fn receive_from_link(
        self: &Arc<Self>,
        byte_count: u64,
        input: impl FnOnce(&mut Worker<E>, Timestamp) + Send + 'static,
    ) {
        self.update_core(
            |core, now| match core.devices.queue_arrival(now, byte_count) {
                Some(ends_at) => core.devices.delay_input(ends_at, Box::new(input)),
                None => input(&mut core.worker, now),
            },
        );
    }

    /// Like [`Self::apply_input`] for an input that opens an outbound stream.
    pub fn open_outbound(
        self: &Arc<Self>,
        input: impl FnOnce(&mut Worker<E>, Timestamp) -> OutboundId,
    ) -> OutboundReceiver {
        let (replies, reply_receiver) = mpsc::unbounded_channel();
        let (send_limit, limit_receiver) = watch::channel(u64::MAX);
        let (abort, abort_receiver) = oneshot::channel();
        let id = self.update_core(|core, now| {
            let id = input(&mut core.worker, now);
            core.outbound_streams.insert(
                id,
                OutboundSender {
                    replies,
                    send_limit,
                    abort,
                },
            );
            id
        });
        OutboundReceiver {
            id,
            replies: reply_receiver,
            send_limit: limit_receiver,
            abort: abort_receiver,
        }
    }

    /// Ends an outbound stream that the state machine has not finished.
    pub fn close_outbound(self: &Arc<Self>, id: OutboundId) {
        self.update_core(|core, now| {
            core.outbound_streams.remove(&id);
            core.worker.handle_outbound_closed(now, id);
        });
    }

    /// Feeds network events and timeouts to the state machine until the node is closed.
    pub async fn run_event_loop(self: Arc<Self>) -> anyhow::Result<()> {
        while let Some(lateness) = poll_fn(|context| self.poll_events(context)).await {
            if lateness > PAUSE_THRESHOLD {
                // What arrived during the pause comes first, or live peers would time out. One
                // yield polls the sockets, and the next lets their tasks finish.
                yield_now().await;
                yield_now().await;
                poll_fn(|context| Poll::Ready(self.poll_events(context).is_ready())).await;
            }
            self.update_core(|core, now| self.handle_timeout(core, now));
            // A timer that is always due must not keep the sockets from being polled.
            tokio::task::coop::consume_budget().await;
        }
        self.core.lock().fatal_error.take().map_or(Ok(()), Err)
    }

    /// Delivers the queued control messages and closes the connections.
    pub async fn close(&self) {
        let endpoint = {
            let mut core = self.core.lock();
            core.fetches.drain().for_each(|(_, task)| task.abort());
            core.endpoint.take()
        };
        self.stopped.cancel();
        self.mesh.close();
        if let Some(endpoint) = endpoint {
            endpoint.close().await;
        }
    }

    /// Handles the waiting network events and job results. Returns how late the timer is once it
    /// has fired, or `None` if the node is closed or has failed.
    fn poll_events(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<Option<Duration>> {
        let core = &mut *self.core.lock();
        if let Some(endpoint) = &core.endpoint {
            core.worker.set_scheduler_count(endpoint.count_schedulers());
        }
        loop {
            let (Some(endpoint), None) = (&mut core.endpoint, &core.fatal_error) else {
                return Poll::Ready(None);
            };
            let Poll::Ready(event) = endpoint.poll_receive(context) else {
                break;
            };
            if let (Role::Decode, NetworkEvent::Received(_, Message::Start(attempt, _))) =
                (core.worker.get_role(), &event)
            {
                self.append_audit_line(attempt.request);
            }
            if let NetworkEvent::Received(scheduler, Message::JoinRefused(reason)) = &event {
                tracing::warn!(%scheduler, reason, "a scheduler has refused this worker");
            }
            if let NetworkEvent::Received(_, Message::PromptFormat(bound_format)) = event {
                core.has_wrong_prompt_format =
                    (self.description.prompt_format).is_some_and(|format| format != bound_format);
                continue;
            }
            // A gateway that restarts could not load the label from such workers, so their restart must stop.
            if core.has_wrong_prompt_format
                && let NetworkEvent::Received(gateway, Message::DescriptionLoaded) = event
            {
                tracing::error!(%gateway, "this worker's tokenizer or chat template differs from the first one of its label, so it fails /health; give it another model.version");
                continue;
            }
            if let NetworkEvent::Received(peer, Message::DescriptionRequest { offset }) = event {
                let part = DescriptionPart::new(&self.description.bytes, offset);
                endpoint.execute(NetworkCommand::Send(
                    peer,
                    Message::DescriptionPart(part.into()),
                ));
                continue;
            }
            if let NetworkEvent::Received(gateway, Message::TraceFetches(attempt)) = event {
                core.fetch_traces.add_attempt(attempt, gateway);
                continue;
            }
            if let NetworkEvent::Received(_, Message::Preconnect { workers }) = event {
                self.mesh.preconnect_peers(workers);
                continue;
            }
            core.worker.handle_network_event(self.clock.now(), event);
            self.execute_outputs(core);
        }
        while let Poll::Ready(Some(result)) = core.job_results.poll_recv(context) {
            core.worker.handle_engine_result(self.clock.now(), result);
            self.execute_outputs(core);
        }
        core.timer.poll_expiry(context).map(Some)
    }

    fn handle_timeout(self: &Arc<Self>, core: &mut Core<E>, now: Timestamp) {
        while let Some(input) = core.devices.poll_input(now) {
            input(&mut core.worker, now);
        }
        core.worker.handle_timeout(now);
        while let Some(command) = core.devices.poll_command(now) {
            self.execute_block_command(core, command);
        }
    }

    fn update_core<T>(self: &Arc<Self>, update: impl FnOnce(&mut Core<E>, Timestamp) -> T) -> T {
        let core = &mut *self.core.lock();
        let result = update(core, self.clock.now());
        self.execute_outputs(core);
        result
    }

    fn execute_outputs(self: &Arc<Self>, core: &mut Core<E>) {
        while let Some(output) = core.worker.poll_output() {
            let Some(endpoint) = &mut core.endpoint else {
                continue;
            };
            match output {
                Output::Network(command) => endpoint.execute(command),
                Output::Blocks(command) => {
                    let now = self.clock.now();
                    (core.fetch_traces).observe_command(now, &core.worker, &command);
                    if let Some(command) = core.devices.queue_command(now, command) {
                        self.execute_block_command(core, command);
                    }
                }
                Output::EngineJob(job) => {
                    if let Some(result) = (core.run_job)(job) {
                        core.worker.handle_engine_result(self.clock.now(), result);
                    }
                }
                Output::PrefillStarted(attempt) => self.append_audit_line(attempt.request),
                Output::RoleChanged(role) => _ = self.roles.send_replace(role),
                Output::Drained => self.drained.notify_one(),
            }
        }
        if let Some(endpoint) = &mut core.endpoint {
            (core.fetch_traces.take_reports(self.clock, &core.worker))
                .for_each(|command| endpoint.execute(command));
        }
        let timeout = core.worker.poll_timeout().unwrap_or(Timestamp::MAX);
        (core.timer).set_deadline(timeout.min(core.devices.poll_timeout()));
    }

    fn execute_block_command(self: &Arc<Self>, core: &mut Core<E>, command: BlockCommand<Block>) {
        match command {
            BlockCommand::OpenFetch {
                fetch,
                source,
                request,
            } => {
                let block_bytes = core.worker.get_fetched_block_bytes(fetch);
                let task = inbound::spawn_fetch_task(self, fetch, source, request, block_bytes);
                core.fetches.insert(fetch, task);
            }
            BlockCommand::CloseFetch(fetch) => {
                if let Some(task) = core.fetches.remove(fetch) {
                    task.abort();
                }
            }
            BlockCommand::SendReply(id, reply) => {
                if let Some(sender) = core.outbound_streams.get(&id) {
                    let _ = sender.replies.send(reply);
                }
            }
            BlockCommand::SetSendLimit(id, limit) => {
                if let Some(sender) = core.outbound_streams.get(&id) {
                    sender.send_limit.send_replace(limit);
                }
            }
            BlockCommand::SendFlowMessage(peer, message) => {
                self.mesh.send_flow_message(peer, message)
            }
            BlockCommand::FinishOutbound(id) => drop(core.outbound_streams.remove(&id)),
            BlockCommand::AbortOutbound(id) => {
                if let Some(sender) = core.outbound_streams.remove(&id) {
                    let _ = sender.abort.send(());
                }
            }
            BlockCommand::ReadSsd(job) => self.run_ssd_read(core, job),
            BlockCommand::WriteSsd(job) => self.spawn_ssd_write(job),
            BlockCommand::AbortSsdWrites => (self.drives.iter().filter_map(Drive::get_disk))
                .for_each(|disk| disk.abort_writes()),
            BlockCommand::EraseSsd(job) => {
                self.spawn_ssd_job(job.get_drive(), |node, disk| node.run_erasure(disk, *job));
            }
        }
    }

    fn run_erasure(self: &Arc<Self>, disk: Option<&FileDisk>, job: SsdErasure) {
        let is_executed = match disk {
            Some(disk) => self.modify_drive(job.get_drive(), || disk.erase(&job)),
            // A directory that could not be opened may still hold covered blocks.
            None => self.drives.is_empty(),
        };
        if job.confirms_deletions() {
            self.erase_abandoned_writes();
            self.memory.wipe_free_memory();
        }
        self.complete_ssd_job(move |worker, now| worker.handle_ssd_erasure(now, job, is_executed));
    }

    /// Returns a guard for the uncharged plaintext copy of an encrypted value that exceeds the
    /// usual SSD job, so that only one exists at a time. Returns `None` if `drive` was lost meanwhile.
    pub fn lock_large_copy(
        &self,
        drive: DriveIndex,
        byte_count: u64,
    ) -> Option<Option<LargeCopyGuard<'_>>> {
        if !self.memory.encrypts_blocks() || byte_count <= MAX_JOB_BYTES.max(self.block_bytes) {
            return Some(None);
        }
        let is_lost = |index: DriveIndex| self.drives[index].get_disk().is_none();
        self.large_copy_lock.acquire(drive, is_lost).map(Some)
    }

    /// A small read from the page cache costs less than the two thread switches of a job.
    fn run_ssd_read(self: &Arc<Self>, core: &mut Core<E>, job: SsdReadJob) {
        let drive = job.read.get_drive();
        if let Some(blocks) =
            (self.drives[drive].get_disk()).and_then(|disk| disk.read_cached(&job.read))
        {
            return core.worker.handle_ssd_read(self.clock.now(), job, blocks);
        }
        self.spawn_ssd_job(drive, move |node, disk| {
            let guard = node.lock_large_copy(drive, job.read.get_byte_count());
            let blocks = disk
                .filter(|_| guard.is_some())
                .map_or_else(Vec::new, |disk| {
                    node.drives[drive].run_read(|| {
                        disk.read(&job.read, |length| node.memory.allocate_plaintext(length))
                    })
                });
            let blocks = (job.read.get_keys().iter().zip(blocks))
                .map(|(&key, block)| Some(node.memory.encrypt_block(key, block?)))
                .collect();
            node.complete_ssd_job(move |worker, now| worker.handle_ssd_read(now, job, blocks));
        });
    }

    /// With small blocks, `input` runs on the control thread. What the state machine allocates
    /// outlives the job, and would pin pages in the heap of each SSD thread (journal/soak.md).
    pub fn complete_ssd_job(
        self: &Arc<Self>,
        input: impl FnOnce(&mut Worker<E>, Timestamp) + Send + 'static,
    ) {
        if self.executors.has_large_blocks {
            return self.apply_input(input);
        }
        let node = self.clone();
        (self.executors.control).spawn(async move { node.apply_input(input) });
    }

    fn append_audit_line(&self, request: RequestId) {
        if let Some(mut file) = self.audit_log.as_ref()
            && let Err(error) = file.write_all(format!("{request}\n").as_bytes())
        {
            tracing::error!(%request, %error, "cannot append to the audit log");
        }
    }
}
