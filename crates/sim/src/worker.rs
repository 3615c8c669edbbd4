//! The driver of a simulated worker: fetch streams, engine jobs and its disk.

use kvfleet_bench::ViolationKind;
use kvfleet_protocol::{
    BlockKey, Chain, FetchReply, Message, NetworkEvent, Reservation, Role, Tier, Timestamp,
};
use kvfleet_store::{Store, StoreOptions};
use kvfleet_worker::engine::simulated::SimulatedEngine;
use kvfleet_worker::{BlockCommand, FetchId, OutboundId, Output, Worker, WorkerOptions};
use rand::Rng;
use slotmap::SecondaryMap;

use crate::FaultKind;
use crate::PlantedBug;
use crate::devices::SsdAccess;
use crate::event::{Event, Input, Packet, StreamId};
use crate::node::Process;
use crate::payload_mode::PayloadMode;
use crate::shard::Shard;
use crate::topology::{NodeIndex, to_node_id, to_node_index};

/// The share of a corrupting node's replies that have a flipped bit.
const CORRUPTED_REPLY_SHARE: f64 = 0.2;

pub(crate) type SimulatedWorker<P> = Worker<SimulatedEngine<P>>;

/// The reader's side of a stream. It stays after the stream's end, until its slot is reused.
struct FetchEnd {
    source: NodeIndex,
    chain: Chain,
    /// It fetches for a request, and has delivered nothing from an SSD yet.
    may_record_ssd_hit: bool,
}

/// The holder's side of a stream.
#[derive(Clone)]
struct OutboundEnd {
    reader: NodeIndex,
    stream: StreamId,
    chain: Chain,
}

pub(crate) struct WorkerProcess<E: PayloadMode> {
    pub worker: SimulatedWorker<E::Payload>,
    fetches: SecondaryMap<FetchId, FetchEnd>,
    outbound_streams: SecondaryMap<OutboundId, OutboundEnd>,
    /// Replies that stay in this process while their readers are paused or cut off.
    blocked_replies: Vec<(OutboundId, OutboundEnd, FetchReply<E::Payload>)>,
    has_crashed: bool,
}

impl<E: PayloadMode> WorkerProcess<E> {
    pub fn find_outbound(&self, reader: NodeIndex, stream: StreamId) -> Option<OutboundId> {
        let mut outbound_streams = self.outbound_streams.iter();
        outbound_streams
            .find(|(_, end)| end.reader == reader && end.stream == stream)
            .map(|(outbound, _)| outbound)
    }

    fn close_outbound(&mut self, now: Timestamp, outbound: OutboundId) {
        self.outbound_streams.remove(outbound);
        self.blocked_replies
            .retain(|(other, ..)| *other != outbound);
        self.worker.handle_outbound_closed(now, outbound);
    }
}

impl<E: PayloadMode> Shard<E> {
    pub(crate) fn create_worker(&self, node: NodeIndex, role: Role, seed: u64) -> WorkerProcess<E> {
        let host = self.get_node(node);
        let config = &mut self.setup.deployments.get_node_entry(node).config.clone();
        config.hardware.ssd_count = host.drives.0.len();
        let store_options = StoreOptions::new(&config.hardware.scale_to(&config.model), config);
        let mut recovered = host.drives.recover();
        for disk in &mut recovered {
            disk.needs_scrub &= !self.is_planted(PlantedBug::SkipScrub);
        }
        let store = Store::with_drives(store_options, recovered);
        let is_elastic = self.setup.scenario.topology.is_elastic(node);
        let options = WorkerOptions {
            id: to_node_id(node),
            role: if is_elastic { host.saved_role } else { role },
            is_elastic,
            seed,
        };
        let engine = SimulatedEngine::new(config, host.speed_factor, seed);
        WorkerProcess {
            worker: Worker::new(self.now, config, options, store, engine),
            fetches: SecondaryMap::new(),
            outbound_streams: SecondaryMap::new(),
            blocked_replies: Vec::new(),
            has_crashed: false,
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
        let outbound_streams = process
            .outbound_streams
            .iter()
            .filter(|(_, end)| end.reader == peer);
        let outbound_streams = outbound_streams.map(|(outbound, end)| {
            (
                Packet::CloseOutbound(end.stream),
                Input::OutboundClosed(outbound),
            )
        });
        for (packet, input) in fetches.chain(outbound_streams).collect::<Vec<_>>() {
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
        while !process.has_crashed
            && let Some(output) = process.worker.poll_output()
        {
            match output {
                Output::Network(command) => self.execute_command(node, command),
                Output::Blocks(command) => self.execute_block_command(node, process, command),
                Output::PrefillStarted(attempt) => self.prefilled_requests.push(attempt.request),
                Output::RoleChanged(role) => self.get_node_mut(node).saved_role = role,
                Output::Drained => return true,
                Output::EngineJob(job) => {
                    let result = job.run(&self.setup.deployments.get_node_entry(node).engine);
                    self.finish_job(node, process, Input::EngineResult(result));
                }
            }
        }
        process.has_crashed
    }

    #[inline]
    fn execute_block_command(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        command: BlockCommand<E::Payload>,
    ) {
        match command {
            BlockCommand::OpenFetch {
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
            BlockCommand::CloseFetch(fetch) => self.close_fetch(node, process, fetch),
            BlockCommand::SendReply(outbound, reply) => {
                let Some(end) = process.outbound_streams.get(outbound) else {
                    return;
                };
                let is_blocked = self.faults.is_blocked(node, end.reader)
                    || process
                        .blocked_replies
                        .iter()
                        .any(|(other, ..)| *other == outbound);
                let is_flushed = !is_blocked || self.is_planted(PlantedBug::UnpinBeforeFlush);
                if is_flushed && matches!(reply, FetchReply::Blocks { .. }) {
                    process.worker.handle_outbound_flushed(self.now, outbound);
                }
                if is_blocked {
                    process.blocked_replies.push((outbound, end.clone(), reply));
                } else {
                    self.send_reply(node, end, reply);
                }
            }
            BlockCommand::SetSendLimit(..) | BlockCommand::AbortSsdWrites => {}
            BlockCommand::SendFlowMessage(peer, message) => {
                self.send_packet(node, to_node_index(peer), Packet::Flow(message))
            }
            BlockCommand::FinishOutbound(outbound) => {
                drop(process.outbound_streams.remove(outbound))
            }
            BlockCommand::AbortOutbound(outbound) => {
                if let Some(end) = process.outbound_streams.get(outbound) {
                    self.send_packet(node, end.reader, Packet::CloseOutbound(end.stream));
                }
                process.close_outbound(self.now, outbound);
            }
            BlockCommand::ReadSsd(job) => {
                self.finish_job(node, process, Input::SsdRead(Box::new(job)))
            }
            BlockCommand::WriteSsd(job) => {
                if (self.clients.as_ref())
                    .is_some_and(|clients| !clients.cache_policies.allows_write(job.get_keys()))
                {
                    let description = "wrote a block to its SSD against a cache policy";
                    self.add_violation(node, ViolationKind::Leak, description);
                }
                self.finish_job(node, process, Input::SsdWrite(Box::new(job)))
            }
            BlockCommand::EraseSsd(job) => self.finish_job(node, process, Input::SsdErasure(job)),
        }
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
            Input::SsdRead(job) => self.queue_ssd_access(
                node,
                job.read.get_drive(),
                SsdAccess::Read,
                job.read.get_byte_count(),
            ),
            Input::SsdWrite(job) => self.queue_ssd_access(
                node,
                job.get_drive(),
                SsdAccess::Write,
                job.get_byte_count(),
            ),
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
        let fault = self.faults.find_degradation(node, FaultKind::SlowEngine);
        let speed_factor =
            self.get_node(node).speed_factor * fault.map_or(1.0, |fault| fault.share);
        worker.get_engine_mut().set_speed_factor(speed_factor);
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
            Input::Flow(message) => worker.handle_flow_message(now, message),
            Input::FetchClosed(fetch) => worker.handle_fetch_closed(now, fetch),
            Input::OutboundRequest(reader, stream, request) => {
                let end = OutboundEnd {
                    reader,
                    stream,
                    chain: request.chain.clone(),
                };
                process
                    .outbound_streams
                    .insert(worker.handle_fetch_request(now, request), end);
            }
            Input::OutboundClosed(outbound) => process.close_outbound(now, outbound),
            Input::FlushOutbound => self.flush_blocked_replies(node, process),
            Input::EngineResult(result) => worker.handle_engine_result(now, result),
            Input::SsdRead(job) => {
                let disk = self
                    .get_node_mut(node)
                    .drives
                    .get_working_disk(job.read.get_drive());
                let blocks = disk.map_or_else(Vec::new, |disk| disk.read(&job.read));
                worker.handle_ssd_read(now, *job, blocks);
            }
            Input::SsdWrite(job) => {
                let host = self.get_node_mut(node);
                let Some(disk) = host.drives.get_working_disk(job.get_drive()) else {
                    worker.handle_drive_failure(now, job.get_drive());
                    return worker.handle_ssd_write(now, *job, false);
                };
                if let Some(written_part) = host.next_torn_write {
                    process.has_crashed = true;
                    return disk.tear_write(&job, written_part);
                }
                let is_written = disk.write(&job).is_ok();
                worker.handle_ssd_write(now, *job, is_written);
            }
            Input::SsdErasure(job) => {
                let is_skipped = self.is_planted(PlantedBug::SkipErasure);
                let Some(disk) = self
                    .get_node_mut(node)
                    .drives
                    .get_working_disk(job.get_drive())
                else {
                    worker.handle_drive_failure(now, job.get_drive());
                    return worker.handle_ssd_erasure(now, *job, false);
                };
                if !is_skipped {
                    disk.erase(&job);
                }
                worker.handle_ssd_erasure(now, *job, true);
            }
            Input::Client(_)
            | Input::CloseListener
            | Input::Delete(_)
            | Input::SetRules(_)
            | Input::LogWrite(_)
            | Input::Decommission(_) => {}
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
    fn send_reply(
        &mut self,
        node: NodeIndex,
        end: &OutboundEnd,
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
        for (outbound, end, reply) in std::mem::take(&mut process.blocked_replies) {
            if self.faults.is_blocked(node, end.reader) {
                process.blocked_replies.push((outbound, end, reply));
                continue;
            }
            if let FetchReply::Blocks {
                first_index,
                ref blocks,
                tier,
                ..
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
                    process.worker.handle_outbound_flushed(self.now, outbound);
                }
            }
            self.send_reply(node, &end, reply);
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
            ..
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
        worker: &SimulatedWorker<E::Payload>,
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
