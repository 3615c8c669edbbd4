//! The driver of a simulated worker: fetch streams, engine jobs and its disk.

use kvfleet_bench::ViolationKind;
use kvfleet_protocol::{
    BlockKey, Chain, FetchReply, Message, NetworkEvent, Reservation, Role, Tier, Timestamp,
};
use kvfleet_store::{Store, StoreOptions};
use kvfleet_worker::{FetchId, Output, ServeId, Worker, WorkerOptions};
use rand::Rng;
use slotmap::SecondaryMap;

use crate::PlantedBug;
use crate::event::{Event, Input, Packet, StreamId};
use crate::node::Process;
use crate::payload_mode::PayloadMode;
use crate::shard::Shard;
use crate::topology::{NodeIndex, to_node_id, to_node_index};

/// The share of a corrupting node's replies that have a flipped bit.
const CORRUPTED_REPLY_SHARE: f64 = 0.2;

/// The reader's side of a stream. It stays after the stream's end, until its slot is reused.
struct FetchEnd {
    source: NodeIndex,
    chain: Chain,
    /// It serves a request, and has delivered nothing from an SSD yet.
    may_record_ssd_hit: bool,
}

/// The holder's side of a stream.
#[derive(Clone)]
struct ServeEnd {
    reader: NodeIndex,
    stream: StreamId,
    chain: Chain,
}

pub(crate) struct WorkerProcess<E: PayloadMode> {
    pub worker: Worker<E>,
    fetches: SecondaryMap<FetchId, FetchEnd>,
    serves: SecondaryMap<ServeId, ServeEnd>,
    /// Replies that stay in this process while their readers are paused or cut off.
    blocked_replies: Vec<(ServeId, ServeEnd, FetchReply<E::Payload>)>,
}

impl<E: PayloadMode> WorkerProcess<E> {
    pub fn find_serve(&self, reader: NodeIndex, stream: StreamId) -> Option<ServeId> {
        let mut serves = self.serves.iter();
        serves
            .find(|(_, end)| end.reader == reader && end.stream == stream)
            .map(|(serve, _)| serve)
    }

    fn close_serve(&mut self, now: Timestamp, serve: ServeId) {
        self.serves.remove(serve);
        self.blocked_replies.retain(|(other, ..)| *other != serve);
        self.worker.handle_serve_closed(now, serve);
    }
}

impl<E: PayloadMode> Shard<E> {
    pub(crate) fn create_worker(&self, node: NodeIndex, role: Role, seed: u64) -> WorkerProcess<E> {
        let (config, host) = (&self.setup.config, self.get_node(node));
        let store_options = StoreOptions::new(
            &config.hardware.scale_to(&config.model),
            config.model.get_block_bytes(),
        );
        let store = Store::new(store_options, host.disk.recover());
        let options = WorkerOptions {
            id: to_node_id(node),
            role,
            speed_factor: host.speed_factor,
            seed,
        };
        WorkerProcess {
            worker: Worker::new(self.now, config, options, store),
            fetches: SecondaryMap::new(),
            serves: SecondaryMap::new(),
            blocked_replies: Vec::new(),
        }
    }

    /// The final check of the fleet's state would miss what a stopped process had counted.
    pub(crate) fn check_stopped_worker(&mut self, node: NodeIndex, process: &WorkerProcess<E>) {
        let count = process.worker.get_state().pin_violation_count;
        if count > 0 {
            self.add_violation(
                node,
                ViolationKind::PinViolation,
                &format!("had pin_violation_count {count}"),
            );
        }
    }

    pub(crate) fn break_streams(&mut self, node: NodeIndex, peer: NodeIndex) {
        let host = self.get_node(node);
        let Some(Process::Worker(process)) = &host.process else {
            return;
        };
        let fetches = process
            .fetches
            .iter()
            .filter(|(_, end)| end.source == peer)
            .map(|(fetch, _)| {
                let stream = StreamId {
                    reader_incarnation: host.incarnation,
                    fetch,
                };
                (Packet::CloseFetch(stream), Input::FetchClosed(fetch))
            });
        let serves = process.serves.iter().filter(|(_, end)| end.reader == peer);
        let serves =
            serves.map(|(serve, end)| (Packet::CloseServe(end.stream), Input::ServeClosed(serve)));
        for (packet, input) in fetches.chain(serves).collect::<Vec<_>>() {
            self.send_packet(node, peer, packet);
            self.ready_inputs.push_back((node, input));
        }
    }

    /// Returns whether the process has exited.
    #[inline]
    pub(crate) fn drive_worker(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        input: Input<E::Payload>,
    ) -> bool {
        self.apply_worker_input(node, process, input);
        while let Some(output) = process.worker.poll_output() {
            match output {
                Output::Network(command) => self.execute_command(node, command),
                Output::OpenFetch {
                    fetch,
                    source,
                    request,
                } => {
                    let (source, chain) = (to_node_index(source), request.chain.clone());
                    process.fetches.insert(
                        fetch,
                        FetchEnd {
                            source,
                            chain,
                            may_record_ssd_hit: request.due_after.is_some(),
                        },
                    );
                    let stream = StreamId {
                        reader_incarnation: self.get_node(node).incarnation,
                        fetch,
                    };
                    self.send_packet(node, source, Packet::FetchRequest(stream, request));
                }
                Output::CloseFetch(fetch) => self.close_fetch(node, process, fetch),
                Output::ServeReply(serve, reply) => {
                    let Some(end) = process.serves.get(serve) else {
                        continue;
                    };
                    let is_blocked = self.faults.is_blocked(node, end.reader)
                        || process
                            .blocked_replies
                            .iter()
                            .any(|(other, ..)| *other == serve);
                    let is_flushed = !is_blocked || self.is_planted(PlantedBug::UnpinBeforeFlush);
                    if is_flushed && matches!(reply, FetchReply::Blocks { .. }) {
                        process.worker.handle_serve_flushed(self.now, serve);
                    }
                    if is_blocked {
                        process.blocked_replies.push((serve, end.clone(), reply));
                    } else {
                        self.send_serve_reply(node, end, reply);
                    }
                }
                Output::FinishServe(serve) => drop(process.serves.remove(serve)),
                Output::AbortServe(serve) => {
                    if let Some(end) = process.serves.get(serve) {
                        self.send_packet(node, end.reader, Packet::CloseServe(end.stream));
                    }
                    process.close_serve(self.now, serve);
                }
                Output::PrefillStarted(attempt) => self.prefilled_requests.push(attempt.request),
                Output::Drained => return true,
                Output::EngineJob(job) => {
                    let result = job.run(&self.setup.engine);
                    self.finish_job(node, process, Input::EngineResult(result));
                }
                Output::SsdRead(job) => {
                    self.finish_job(node, process, Input::SsdRead(Box::new(job)))
                }
                Output::SsdWrite(job) => {
                    self.finish_job(node, process, Input::SsdWrite(Box::new(job)))
                }
            }
        }
        false
    }

    #[inline]
    fn finish_job(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        input: Input<E::Payload>,
    ) {
        let max_delay = self.setup.scenario.max_job_delay;
        let disk_delay = match &input {
            Input::SsdRead(job) => self.queue_disk_access(node, job.read.get_byte_count()),
            Input::SsdWrite(job) => self.queue_disk_access(node, job.get_byte_count()),
            _ => Default::default(),
        };
        if max_delay.is_zero() && disk_delay.is_zero() {
            self.apply_worker_input(node, process, input);
        } else {
            let delay = max_delay.mul_f64(self.get_node_mut(node).random.random::<f64>().powi(3));
            self.delay_input(node, disk_delay + delay, input);
        }
    }

    fn apply_worker_input(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        input: Input<E::Payload>,
    ) {
        let (now, worker) = (self.now, &mut process.worker);
        match input {
            Input::Timeout => worker.handle_timeout(now),
            Input::Network(event) => {
                if let NetworkEvent::Received(_, Message::Reserve(reservation)) = &event {
                    self.detect_local_ssd_hit(node, worker, reservation);
                }
                worker.handle_network_event(now, event);
            }
            Input::Drain => worker.start_drain(now),
            Input::FetchReply(fetch, reply) => {
                self.receive_fetch_reply(node, process, fetch, reply)
            }
            Input::FetchClosed(fetch) => worker.handle_fetch_closed(now, fetch),
            Input::ServeRequest(reader, stream, request) => {
                let end = ServeEnd {
                    reader,
                    stream,
                    chain: request.chain.clone(),
                };
                process
                    .serves
                    .insert(worker.handle_serve_request(now, request), end);
            }
            Input::ServeClosed(serve) => process.close_serve(now, serve),
            Input::FlushServes => self.flush_blocked_replies(node, process),
            Input::EngineResult(result) => worker.handle_engine_result(now, result),
            Input::SsdRead(job) => {
                let blocks = self.get_node(node).disk.read(&job.read);
                worker.handle_ssd_read(now, *job, blocks);
            }
            Input::SsdWrite(job) => {
                let is_written = self.get_node_mut(node).disk.write(&job).is_ok();
                worker.handle_ssd_write(now, *job, is_written);
            }
            Input::Client(_) | Input::CloseListener => {}
        }
    }

    fn close_fetch(&mut self, node: NodeIndex, process: &mut WorkerProcess<E>, fetch: FetchId) {
        if let Some(end) = process.fetches.remove(fetch) {
            let stream = StreamId {
                reader_incarnation: self.get_node(node).incarnation,
                fetch,
            };
            self.send_packet(node, end.source, Packet::CloseFetch(stream));
        }
    }

    #[inline]
    fn send_serve_reply(
        &mut self,
        node: NodeIndex,
        end: &ServeEnd,
        mut reply: FetchReply<E::Payload>,
    ) {
        if E::HAS_BYTES
            && let FetchReply::Blocks {
                first_index,
                blocks,
                ..
            } = &mut reply
        {
            if !verify_blocks::<E>(&end.chain, *first_index, blocks)
                && !self.is_planted(PlantedBug::SkipChecksum)
            {
                self.add_violation(
                    node,
                    ViolationKind::WrongToken,
                    "served a block that does not match its key",
                );
            }
            let host = self.get_node_mut(node);
            if host.is_corrupting && host.random.random_bool(CORRUPTED_REPLY_SHARE) {
                let index = host.random.random_range(0..blocks.len());
                E::corrupt_block(&mut blocks[index]);
            }
        }
        self.send_packet(node, end.reader, Packet::FetchReply(end.stream, reply));
    }

    /// Blocks that have waited for their reader were being read all that time, so P4 requires
    /// that the store still has them.
    fn flush_blocked_replies(&mut self, node: NodeIndex, process: &mut WorkerProcess<E>) {
        for (serve, end, reply) in std::mem::take(&mut process.blocked_replies) {
            if self.faults.is_blocked(node, end.reader) {
                process.blocked_replies.push((serve, end, reply));
                continue;
            }
            if let FetchReply::Blocks {
                first_index,
                ref blocks,
                tier,
            } = reply
            {
                let range = first_index..first_index + blocks.len() as u32;
                if tier == Tier::Dram
                    && process
                        .worker
                        .get_store()
                        .get_blocks(&end.chain, range.clone())
                        .len()
                        < blocks.len()
                {
                    self.add_violation(
                        node,
                        ViolationKind::PinViolation,
                        &format!("evicted blocks {range:?} during a read"),
                    );
                }
                if !self.is_planted(PlantedBug::UnpinBeforeFlush) {
                    process.worker.handle_serve_flushed(self.now, serve);
                }
            }
            self.send_serve_reply(node, &end, reply);
        }
    }

    #[inline]
    fn receive_fetch_reply(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        fetch: FetchId,
        reply: FetchReply<E::Payload>,
    ) {
        if let FetchReply::Blocks {
            first_index,
            ref blocks,
            tier,
        } = reply
            && (E::HAS_BYTES || tier == Tier::Ssd)
            && let Some(end) = process.fetches.get_mut(fetch)
        {
            if tier == Tier::Ssd && std::mem::take(&mut end.may_record_ssd_hit) {
                self.post_ssd_hit(node, &end.chain);
            }
            if !self.is_planted(PlantedBug::SkipChecksum)
                && !verify_blocks::<E>(&end.chain, first_index, blocks)
            {
                process.worker.handle_fetch_corrupted(self.now, fetch);
                return self.close_fetch(node, process, fetch);
            }
        }
        process.worker.handle_fetch_reply(self.now, fetch, reply);
    }

    fn detect_local_ssd_hit(
        &mut self,
        node: NodeIndex,
        worker: &Worker<E>,
        reservation: &Reservation,
    ) {
        let chain = &reservation.prompt.chain;
        let locations = worker.get_store().locate(chain, 0..chain.len() as u32);
        if locations.iter().any(|location| location.tier == Tier::Ssd) {
            self.post_ssd_hit(node, chain);
        }
    }

    fn post_ssd_hit(&mut self, node: NodeIndex, chain: &Chain) {
        let scenario = &self.setup.scenario;
        let (gateway, at) = (
            scenario.topology.get_nodes(Role::Gateway).start,
            self.now + scenario.network.latency,
        );
        if let Some(&last_key) = chain.last() {
            let key = self.get_node_mut(node).keys.create_key(at);
            self.post_event(gateway, key, Event::SsdHit(last_key));
        }
    }

    fn is_planted(&self, bug: PlantedBug) -> bool {
        self.setup.scenario.planted_bug == Some(bug)
    }

    fn add_violation(&mut self, node: NodeIndex, kind: ViolationKind, description: &str) {
        let (name, time) = (
            self.get_node(node).name.clone(),
            self.now - self.setup.origin,
        );
        self.violations
            .add_violation(kind, || format!("{name} {description} at {time:.3?}"));
    }
}

fn verify_blocks<E: PayloadMode>(
    chain: &[BlockKey],
    first_index: u32,
    blocks: &[E::Payload],
) -> bool {
    let keys = &chain[first_index as usize..][..blocks.len()];
    blocks
        .iter()
        .zip(keys)
        .all(|(block, &key)| E::verify_block(block, key))
}
