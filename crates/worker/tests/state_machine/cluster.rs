//! Real workers on virtual time, with a scripted gateway and scheduler.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::{FifoDevice, build_prompt, generate_reference};
use kvfleet_protocol::*;
use kvfleet_store::{MemoryDisk, SsdWrite, Store, StoreOptions};
use kvfleet_worker::engine::simulated::{RealBlocks, SimulatedEngine};
use kvfleet_worker::{
    BlockCommand, FetchId, OutboundId, Output, SsdReadJob, Worker, WorkerOptions,
};

pub use crate::requests::*;

const LATENCY: Duration = Duration::from_micros(50);

enum Input {
    Message(usize, Message),
    Open(FetchId, usize, FetchRequest),
    Close(FetchId, usize),
    Reply(FetchId, FetchReply<Block>),
    Closed(FetchId),
    Flow(FlowMessage),
    /// An input that has yet to pass its receiver's link, which takes this long.
    Arrival(Duration, Box<Input>),
    SsdRead(SsdReadJob),
    SsdWrite(SsdWrite<Block>),
    AbortedSsdWrite(SsdWrite<Block>),
}

struct Stream {
    holder: usize,
    outbound: OutboundId,
    reader: usize,
    fetch: FetchId,
}

pub struct Node {
    pub worker: Worker<SimulatedEngine<Block>>,
    pub disk: MemoryDisk<Block>,
    /// A paused worker handles nothing and confirms no flush.
    pub is_paused: bool,
    /// Flips a byte in each block that this worker sends.
    pub corrupts_blocks: bool,
    pub drops_engine_jobs: bool,
    pub saved_role: Option<Role>,
    pub is_drained: bool,
    pub reports: Vec<WorkerReport>,
    /// With their receivers.
    pub deletion_messages: Vec<(usize, DeletionMessage)>,
    pub longest_ingress_wait: Duration,
    /// By time.
    inbox: VecDeque<(Timestamp, Input)>,
    egress: FifoDevice,
    ingress: FifoDevice,
    ssd_reads: FifoDevice,
    ssd_writes: FifoDevice,
}

pub struct Cluster {
    pub config: Config,
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    pub verifies_checksums: bool,
    pub is_gateway_paused: bool,
    /// Large blocks and their flow messages use different connections, which can fail separately.
    pub drops_flow_messages: bool,
    pub drops_fetch_replies: bool,
    /// Added to every timer of every worker.
    pub timer_lateness: Duration,
    /// Of the workers that start from now on.
    pub speed_factor: f64,
    pub handover_message_count: usize,
    /// Those to the gateway that no record has.
    pub other_messages: Vec<Message>,
    /// What the gateway's `Start` and `Activate` name.
    pub admitted_deployment: DeploymentId,
    model: RealBlocks,
    prefill_count: usize,
    requests: BTreeMap<AttemptId, (Request, Record)>,
    streams: Vec<Stream>,
    fetched_chains: BTreeMap<(usize, FetchId), Chain>,
    next_heartbeat_at: Timestamp,
}

impl Cluster {
    /// Workers `0..prefill_count` prefill, and the next `decode_count` decode.
    pub fn new(config: Config, prefill_count: usize, decode_count: usize) -> Self {
        let mut cluster = Self {
            model: RealBlocks::new(&config.model),
            admitted_deployment: config.get_deployment().get_id(),
            config,
            now: Timestamp(1_000_000_000),
            nodes: Vec::new(),
            verifies_checksums: true,
            is_gateway_paused: false,
            drops_flow_messages: false,
            drops_fetch_replies: false,
            timer_lateness: Duration::ZERO,
            speed_factor: 1.0,
            handover_message_count: 0,
            other_messages: Vec::new(),
            prefill_count,
            requests: BTreeMap::new(),
            streams: Vec::new(),
            fetched_chains: BTreeMap::new(),
            next_heartbeat_at: Timestamp::ZERO,
        };
        for index in 0..prefill_count + decode_count {
            let node = cluster.create_node(
                index,
                MemoryDisk::default(),
                cluster.get_first_role(index),
                true,
            );
            cluster.nodes.push(node);
        }
        cluster
    }

    fn get_first_role(&self, index: usize) -> Role {
        match index < self.prefill_count {
            true => Role::Prefill,
            false => Role::Decode,
        }
    }

    pub fn create_node(
        &self,
        index: usize,
        disk: MemoryDisk<Block>,
        role: Role,
        is_elastic: bool,
    ) -> Node {
        let model = &self.config.model;
        let store_options = StoreOptions::new(&self.config.hardware.scale_to(model), &self.config);
        let options = WorkerOptions {
            id: to_node_id(index),
            role,
            is_elastic,
            seed: index as u64,
        };
        let mut worker = Worker::new(
            self.now,
            &self.config,
            options,
            Store::new(store_options, disk.recover()),
            SimulatedEngine::new(&self.config, self.speed_factor, options.seed),
        );
        for (peer, role) in [(GATEWAY, Role::Gateway), (SCHEDULER, Role::Scheduler)] {
            let rank = (role == Role::Scheduler).then_some(0);
            worker.handle_network_event(self.now, create_connection(peer, role, rank));
        }
        worker.handle_network_event(self.now, create_empty_log(SCHEDULER));
        Node {
            worker,
            disk,
            is_paused: false,
            corrupts_blocks: false,
            drops_engine_jobs: false,
            saved_role: None,
            is_drained: false,
            reports: Vec::new(),
            deletion_messages: Vec::new(),
            longest_ingress_wait: Duration::ZERO,
            inbox: VecDeque::new(),
            egress: FifoDevice::default(),
            ingress: FifoDevice::default(),
            ssd_reads: FifoDevice::default(),
            ssd_writes: FifoDevice::default(),
        }
    }

    /// Replaces the worker with a new process on the same disk.
    pub fn restart_worker(&mut self, index: usize) {
        self.nodes[index] = self.create_node(
            index,
            self.nodes[index].disk.clone(),
            self.get_first_role(index),
            true,
        );
        let is_affected = |stream: &mut Stream| stream.holder == index || stream.reader == index;
        for stream in self.streams.extract_if(.., is_affected).collect::<Vec<_>>() {
            if stream.holder == index {
                self.deliver_input(stream.reader, Input::Closed(stream.fetch));
            } else {
                self.nodes[stream.holder]
                    .worker
                    .handle_outbound_closed(self.now, stream.outbound);
            }
        }
    }

    pub fn build_prompt(&self, tokens: &[u32]) -> Prompt {
        build_prompt(Namespace::default(), tokens, self.config.model.block_tokens)
    }

    pub fn submit_request(&mut self, request: Request) -> AttemptId {
        let attempt = AttemptId {
            request: RequestId(self.requests.len() as u64),
            number: 0,
        };
        let mut prompt = self.build_prompt(&request.tokens);
        prompt.set_owner(request.owner);
        prompt.log_position = request.log_position.clone().map(Arc::new);
        let reservation = Reservation {
            attempt,
            tenant: request.tenant,
            prompt: Arc::new(prompt),
            plan: Arc::new(request.plan.clone()),
            limits: request.limits,
            has_stop_condition: false,
            deadline_after: request.deadline_after,
            is_admitted: false,
            deployment: request
                .deployment
                .unwrap_or(self.config.model.get_deployment().get_id()),
        };
        for worker in request.list_workers() {
            self.send_message(
                GATEWAY,
                worker,
                Message::Reserve(Box::new(reservation.clone())),
            );
        }
        self.requests.insert(
            attempt,
            (
                request,
                Record {
                    submitted_at: self.now,
                    ..Record::default()
                },
            ),
        );
        attempt
    }

    /// Runs `request` to its end, and checks its answer.
    pub fn complete_request(&mut self, request: Request) -> &Record {
        let attempt = self.submit_request(request);
        self.expect_answer(attempt)
    }

    /// Gets all values of `chain` as a pool client. The holder stands in for it, and ignores the replies.
    pub fn start_get(&mut self, holder: usize, chain: Chain) {
        let (reader, fetch) = (holder, FetchId::default());
        self.verifies_checksums = false;
        self.fetched_chains.insert((reader, fetch), chain.clone());
        let request = FetchRequest {
            blocks: 0..chain.len() as u32,
            chain,
            due_after: Some(Duration::ZERO),
            ..FetchRequest::default()
        };
        let outbound = self.nodes[holder].worker.handle_get(self.now, request);
        self.streams.push(Stream {
            holder,
            outbound,
            reader,
            fetch,
        });
    }

    pub fn cancel_attempt(&mut self, attempt: AttemptId) {
        for worker in self.requests[&attempt].0.list_workers() {
            self.send_message(GATEWAY, worker, Message::Release(attempt));
        }
    }

    pub fn send_message(&mut self, sender: usize, worker: usize, message: Message) {
        self.deliver_input(worker, Input::Message(sender, message));
    }

    pub fn get_record(&self, attempt: AttemptId) -> &Record {
        &self.requests[&attempt].1
    }

    pub fn generate_expected_tokens(&self, attempt: AttemptId) -> Vec<u32> {
        let request = &self.requests[&attempt].0;
        generate_reference(&request.tokens, request.limits, &self.config.model).0
    }

    pub fn wait_for_outcome(&mut self, attempt: AttemptId) -> &Record {
        self.run_until(|cluster| {
            let record = cluster.get_record(attempt);
            record.finish_reason.is_some() || record.abort.is_some() || record.rejection.is_some()
        });
        self.get_record(attempt)
    }

    #[track_caller]
    pub fn expect_answer(&mut self, attempt: AttemptId) -> &Record {
        let record = self.wait_for_outcome(attempt);
        assert_eq!((record.rejection, record.abort), (None, None));
        assert_eq!(
            self.get_record(attempt).tokens,
            self.generate_expected_tokens(attempt)
        );
        self.get_record(attempt)
    }

    /// Checks that every running worker frees all that it holds.
    #[track_caller]
    pub fn expect_idle(&mut self) {
        self.run_until(|cluster| {
            cluster
                .nodes
                .iter()
                .filter(|node| !node.is_paused)
                .all(|node| {
                    let state = node.worker.get_state();
                    state
                        == WorkerState {
                            store: state.store,
                            ..WorkerState::default()
                        }
                })
        });
    }

    pub fn get_counters(&self, worker: usize) -> WorkerCounters {
        self.nodes[worker].worker.get_counters()
    }

    pub fn sum_prefill_tokens(&self) -> u64 {
        (0..self.nodes.len())
            .map(|worker| self.get_counters(worker).prefill_tokens)
            .sum()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step(end);
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        let end = self.now + Duration::from_secs(150);
        while !is_done(self) {
            assert!(
                self.now < end,
                "the condition did not hold within 150 s of virtual time"
            );
            self.run_step(end);
        }
    }

    fn deliver_input(&mut self, worker: usize, input: Input) {
        self.queue_input(worker, self.now + LATENCY, input);
    }

    fn queue_input(&mut self, worker: usize, at: Timestamp, input: Input) {
        let inbox = &mut self.nodes[worker].inbox;
        inbox.insert(inbox.partition_point(|entry| entry.0 <= at), (at, input));
    }

    fn send_over_link(&mut self, sender: usize, receiver: usize, input: Input) {
        let byte_count = match &input {
            Input::Flow(_) if self.drops_flow_messages => return,
            Input::Reply(..) if self.drops_fetch_replies => return,
            Input::Reply(_, reply) => reply.count_bytes(self.config.model.get_block_bytes()),
            _ => 0,
        };
        let duration =
            self.compute_device_time(byte_count, |profile| profile.link_bytes_per_second);
        let sent_at = self.nodes[sender].egress.queue_egress(self.now, duration);
        self.queue_input(
            receiver,
            sent_at + LATENCY,
            Input::Arrival(duration, Box::new(input)),
        );
    }

    fn compute_device_time(
        &self,
        byte_count: u64,
        get_rate: fn(WorkerProfile) -> Option<f64>,
    ) -> Duration {
        let rate = get_rate(self.config.hardware.scale_to(&self.config.model));
        Duration::from_secs_f64(rate.map_or(0.0, |rate| byte_count as f64 / rate))
    }

    fn run_step(&mut self, end: Timestamp) {
        let get_timeout = |node: &Node, lateness| node.worker.poll_timeout().unwrap() + lateness;
        let running = self.nodes.iter().filter(|node| !node.is_paused);
        let times = running.flat_map(|node| {
            [
                Some(get_timeout(node, self.timer_lateness)),
                node.inbox.front().map(|entry| entry.0),
            ]
        });
        self.now = times.flatten().fold(end, Timestamp::min).max(self.now);
        let is_heartbeat_due = self.now >= self.next_heartbeat_at && !self.is_gateway_paused;
        if is_heartbeat_due {
            self.next_heartbeat_at = self.now + milliseconds(100);
        }
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_paused {
                continue;
            }
            if is_heartbeat_due {
                self.handle_input(index, Input::Message(GATEWAY, Message::Heartbeat));
            }
            while let Some((_, input)) = self.nodes[index]
                .inbox
                .pop_front_if(|entry| entry.0 <= self.now)
            {
                self.handle_input(index, input);
            }
            if get_timeout(&self.nodes[index], self.timer_lateness) <= self.now {
                self.nodes[index].worker.handle_timeout(self.now);
            }
            while let Some(output) = self.nodes[index].worker.poll_output() {
                self.handle_output(index, output);
            }
        }
    }

    fn handle_input(&mut self, index: usize, input: Input) {
        let (now, Node { worker, disk, .. }) = (self.now, &mut self.nodes[index]);
        match input {
            Input::Message(sender, message) => worker
                .handle_network_event(now, NetworkEvent::Received(to_node_id(sender), message)),
            Input::Open(fetch, reader, request) => {
                let outbound = worker.handle_fetch_request(now, request);
                self.streams.push(Stream {
                    holder: index,
                    outbound,
                    reader,
                    fetch,
                });
            }
            Input::Close(fetch, reader) => {
                for stream in self.streams.extract_if(.., |stream| {
                    (stream.fetch, stream.reader) == (fetch, reader)
                }) {
                    worker.handle_outbound_closed(now, stream.outbound);
                }
            }
            Input::Reply(fetch, reply) => {
                let chain = &self.fetched_chains[&(index, fetch)];
                if let FetchReply::Blocks {
                    first_index,
                    blocks,
                    ..
                } = &reply
                    && self.verifies_checksums
                    && !blocks
                        .iter()
                        .zip(&chain[*first_index as usize..])
                        .all(|(block, &key)| block.verify_checksum(key))
                {
                    return worker.handle_fetch_corrupted(now, fetch);
                }
                worker.handle_fetch_reply(now, fetch, reply);
            }
            Input::Closed(fetch) => worker.handle_fetch_closed(now, fetch),
            Input::Arrival(duration, input) => {
                let at = self.nodes[index]
                    .ingress
                    .queue_ingress(now, duration, duration);
                let longest_wait = &mut self.nodes[index].longest_ingress_wait;
                *longest_wait = (at - now).max(*longest_wait);
                self.queue_input(index, at, *input);
            }
            Input::Flow(message) => worker.handle_flow_message(now, message),
            Input::SsdRead(job) => {
                let blocks = disk.read(&job.read);
                worker.handle_ssd_read(now, job, blocks);
            }
            Input::AbortedSsdWrite(job) => worker.handle_ssd_write(now, job, false),
            Input::SsdWrite(job) => {
                let is_written = disk.write(&job).is_ok();
                worker.handle_ssd_write(now, job, is_written);
            }
        }
    }

    fn handle_output(&mut self, index: usize, output: Output<SimulatedEngine<Block>>) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        match output {
            Output::Network(NetworkCommand::Send(_, Message::Report(report))) => {
                node.reports.push(*report)
            }
            Output::Network(NetworkCommand::Send(_, Message::Handover(_))) => {
                self.handover_message_count += 1
            }
            Output::Network(NetworkCommand::Send(receiver, Message::Deletion(message))) => {
                node.deletion_messages.push((to_index(receiver), *message))
            }
            Output::Network(NetworkCommand::Send(_, message)) if !self.is_gateway_paused => {
                self.handle_gateway_message(message)
            }
            Output::Network(_) => {}
            Output::Blocks(command) => self.handle_block_command(index, command),
            Output::EngineJob(_) if node.drops_engine_jobs => {}
            Output::EngineJob(job) => node.worker.handle_engine_result(now, job.run(&self.model)),
            Output::PrefillStarted(attempt) => {
                self.requests
                    .get_mut(&attempt)
                    .unwrap()
                    .1
                    .has_prefill_started = true
            }
            Output::RoleChanged(role) => node.saved_role = Some(role),
            Output::Drained => node.is_drained = true,
        }
    }

    fn handle_block_command(&mut self, index: usize, command: BlockCommand<Block>) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let find_stream = |outbound| {
            self.streams
                .iter()
                .position(|stream| (stream.holder, stream.outbound) == (index, outbound))
        };
        match command {
            BlockCommand::OpenFetch {
                fetch,
                source,
                request,
            } => {
                self.fetched_chains
                    .insert((index, fetch), request.chain.clone());
                self.deliver_input(to_index(source), Input::Open(fetch, index, request));
            }
            BlockCommand::CloseFetch(fetch) => {
                let is_opened = |node: &Node| {
                    node.inbox.iter().any(|entry| matches!(entry.1, Input::Open(id, reader, _) if (id, reader) == (fetch, index)))
                };
                let stream = self
                    .streams
                    .iter()
                    .find(|stream| (stream.reader, stream.fetch) == (index, fetch));
                if let Some(holder) = stream
                    .map(|stream| stream.holder)
                    .or(self.nodes.iter().position(is_opened))
                {
                    self.deliver_input(holder, Input::Close(fetch, index));
                }
            }
            BlockCommand::SendReply(outbound, mut reply) => {
                let Some(&Stream { reader, fetch, .. }) =
                    find_stream(outbound).map(|stream| &self.streams[stream])
                else {
                    return;
                };
                if let FetchReply::Blocks { blocks, .. } = &mut reply {
                    if node.corrupts_blocks {
                        let mut bytes = blocks[0].bytes.to_vec();
                        bytes[7] ^= 1;
                        blocks[0].bytes = bytes.into();
                    }
                    if !self.nodes[reader].is_paused {
                        self.nodes[index]
                            .worker
                            .handle_outbound_flushed(now, outbound);
                    }
                }
                self.send_over_link(index, reader, Input::Reply(fetch, reply));
            }
            BlockCommand::FinishOutbound(outbound) | BlockCommand::AbortOutbound(outbound) => {
                node.worker.handle_outbound_closed(now, outbound);
                if let Some(stream) = find_stream(outbound) {
                    let stream = self.streams.remove(stream);
                    self.send_over_link(index, stream.reader, Input::Closed(stream.fetch));
                }
            }
            BlockCommand::SetSendLimit(..) => {}
            BlockCommand::SendFlowMessage(peer, message) => {
                self.send_over_link(index, to_index(peer), Input::Flow(message))
            }
            BlockCommand::ReadSsd(job) => {
                let duration = self.compute_device_time(job.read.get_byte_count(), |profile| {
                    profile.ssd_read_bytes_per_second
                });
                let at = self.nodes[index].ssd_reads.queue_ssd_access(now, duration);
                self.queue_input(index, at, Input::SsdRead(job));
            }
            BlockCommand::WriteSsd(job) => {
                let duration = self.compute_device_time(job.get_byte_count(), |profile| {
                    profile.ssd_write_bytes_per_second
                });
                let at = self.nodes[index].ssd_writes.queue_ssd_access(now, duration);
                self.queue_input(index, at, Input::SsdWrite(job));
            }
            BlockCommand::AbortSsdWrites => {
                let inputs = std::mem::take(&mut node.inbox);
                // A system call cannot be interrupted.
                let scale = self.config.hardware.get_scale(&self.config.model);
                let batch_bytes = (kvfleet_store::MAX_JOB_BYTES as f64 * scale) as u64;
                let aborted_at = now
                    + self.compute_device_time(batch_bytes, |profile| {
                        profile.ssd_write_bytes_per_second
                    });
                for (at, input) in inputs {
                    match input {
                        Input::SsdWrite(job) if at > aborted_at => {
                            self.queue_input(index, aborted_at, Input::AbortedSsdWrite(job))
                        }
                        input => self.queue_input(index, at, input),
                    }
                }
            }
            BlockCommand::EraseSsd(job) => {
                node.disk.erase(&job);
                node.worker.handle_ssd_erasure(now, *job, true);
            }
        }
    }

    fn handle_gateway_message(&mut self, message: Message) {
        let deployment = self.admitted_deployment;
        match message {
            Message::ReserveReply(attempt, result) => {
                let (request, record) = self.requests.get_mut(&attempt).unwrap();
                let workers = request.list_workers();
                record.accepted_count += usize::from(result.is_ok());
                if let Err(reason) = result {
                    record.rejection = Some(reason);
                    self.cancel_attempt(attempt);
                } else if record.accepted_count == workers.len() {
                    workers.into_iter().for_each(|worker| {
                        self.send_message(GATEWAY, worker, Message::Start(attempt, deployment))
                    });
                }
            }
            Message::PrefillFinished {
                attempt,
                computed_tokens,
            } => {
                let (request, record) = self.requests.get_mut(&attempt).unwrap();
                record.computed_tokens += computed_tokens;
                record.finished_segment_count += 1;
                if record.finished_segment_count == request.plan.prefill.len() {
                    let decode = to_index(request.plan.decode.worker);
                    self.send_message(GATEWAY, decode, Message::Activate(attempt, deployment));
                }
            }
            Message::Tokens(batch) if batch.prefills.is_empty() => {
                let mut tokens = batch.tokens.into_iter();
                for run in batch.runs {
                    let (request, record) = self.requests.get_mut(&run.attempt).unwrap();
                    assert_eq!(
                        (run.offset as usize, record.finish_reason),
                        (record.tokens.len(), None)
                    );
                    assert!(run.token_count > 0);
                    record
                        .tokens
                        .extend(tokens.by_ref().take(run.token_count as usize));
                    record.run_times.push(self.now - record.submitted_at);
                    record.finish_reason = run.finish_reason;
                    for segment in request
                        .plan
                        .prefill
                        .clone()
                        .iter()
                        .filter(|_| run.offset == 0)
                    {
                        self.send_message(
                            GATEWAY,
                            to_index(segment.worker),
                            Message::Release(run.attempt),
                        );
                    }
                }
            }
            Message::Aborted(attempt, reason) => {
                self.requests
                    .get_mut(&attempt)
                    .unwrap()
                    .1
                    .abort
                    .get_or_insert(reason);
                self.cancel_attempt(attempt);
            }
            Message::Heartbeat => {}
            message => self.other_messages.push(message),
        }
    }
}
