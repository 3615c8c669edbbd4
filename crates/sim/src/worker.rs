//! The driver of a simulated worker: fetch streams, engine jobs and its disk.

use kvfleet_bench::ViolationKind;
use kvfleet_protocol::{BlockKey, FetchReply, Role, Tier};
use kvfleet_store::{Store, StoreOptions};
use kvfleet_worker::{FetchId, Output, ServeId, Worker, WorkerOptions};
use rand::Rng;
use slotmap::SecondaryMap;

use crate::PlantedBug;
use crate::event::Input;
use crate::fidelity::Fidelity;
use crate::network::{ACCEPTOR, ChannelKey, OPENER, Packet, Stream};
use crate::node::Process;
use crate::simulation::Simulation;
use crate::topology::{NodeIndex, to_node_id, to_node_index};

/// The share of a corrupting node's replies that have a flipped bit.
const CORRUPTED_REPLY_SHARE: f64 = 0.2;

pub(crate) struct WorkerProcess<E: Fidelity> {
    pub worker: Worker<E>,
    fetch_channels: SecondaryMap<FetchId, ChannelKey>,
    serve_channels: SecondaryMap<ServeId, ChannelKey>,
}

impl<E: Fidelity> Simulation<E> {
    pub(crate) fn create_worker(&self, node: NodeIndex, role: Role, seed: u64) -> WorkerProcess<E> {
        let model = &self.config.model;
        let store_options = StoreOptions::new(
            &self.config.hardware.scale_to(model),
            model.get_block_bytes(),
        );
        let store = Store::new(store_options, self.nodes[node].disk.recover());
        let options = WorkerOptions {
            id: to_node_id(node),
            role,
            speed_factor: self.nodes[node].speed_factor,
            seed,
        };
        WorkerProcess {
            worker: Worker::new(self.now, &self.config, options, store),
            fetch_channels: SecondaryMap::new(),
            serve_channels: SecondaryMap::new(),
        }
    }

    pub(crate) fn get_worker(&self, node: NodeIndex) -> Option<&Worker<E>> {
        match &self.nodes[node].process {
            Some(Process::Worker(process)) => Some(&process.worker),
            _ => None,
        }
    }

    /// The final check of the fleet's state would miss what a stopped process had counted.
    pub(crate) fn check_stopped_worker(&mut self, node: NodeIndex, process: &WorkerProcess<E>) {
        let count = process.worker.get_state().pin_violation_count;
        if count > 0 {
            let describe = || format!("{} had pin_violation_count {count}", self.nodes[node].name);
            self.violations
                .add_violation(ViolationKind::PinViolation, describe);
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
        let now = self.now;
        while let Some(output) = process.worker.poll_output() {
            let job_input = match output {
                Output::Network(command) => {
                    self.network.execute_command(now, node, command);
                    continue;
                }
                Output::OpenFetch {
                    fetch,
                    source,
                    request,
                } => {
                    let stream = Stream {
                        fetch,
                        serve: None,
                        chain: request.chain.clone(),
                        is_cut: false,
                    };
                    let nodes = [node, to_node_index(source)];
                    let key = self.network.open_channel(
                        now,
                        nodes,
                        Some(stream),
                        Packet::FetchRequest(request),
                    );
                    process.fetch_channels.insert(fetch, key);
                    continue;
                }
                Output::CloseFetch(fetch) => {
                    if let Some(key) = process.fetch_channels.remove(fetch) {
                        self.network.close_side(now, key, OPENER);
                    }
                    continue;
                }
                Output::ServeReply(serve, reply) => {
                    self.send_serve_reply(node, process, serve, reply);
                    continue;
                }
                Output::FinishServe(serve) => {
                    if let Some(key) = process.serve_channels.remove(serve) {
                        self.network.close_side(now, key, ACCEPTOR);
                    }
                    continue;
                }
                Output::AbortServe(serve) => {
                    if let Some(key) = process.serve_channels.remove(serve) {
                        self.network.cut_side(now, key, ACCEPTOR);
                    }
                    process.worker.handle_serve_closed(now, serve);
                    continue;
                }
                Output::PrefillStarted(attempt) => {
                    self.prefilled_requests.insert(attempt.request);
                    continue;
                }
                Output::Drained => return true,
                Output::EngineJob(job) => Input::EngineResult(job.run(&self.engine)),
                Output::SsdRead(job) => Input::SsdRead(Box::new(job)),
                Output::SsdWrite(job) => Input::SsdWrite(Box::new(job)),
            };
            if self.scenario.max_job_delay.is_zero() {
                self.apply_worker_input(node, process, job_input);
            } else {
                let delay = self
                    .scenario
                    .max_job_delay
                    .mul_f64(self.random.random::<f64>().powi(3));
                self.delay_input(node, delay, job_input);
            }
        }
        false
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
            Input::Network(event) => worker.handle_network_event(now, event),
            Input::Drain => worker.start_drain(now),
            Input::FetchReply(key, reply) => self.receive_fetch_reply(worker, key, reply),
            Input::UnflushedBlocks(key, reply) => self.receive_unflushed_blocks(worker, key, reply),
            Input::FetchClosed(fetch) => worker.handle_fetch_closed(now, fetch),
            Input::ServeRequest(key, request) => {
                let serve = worker.handle_serve_request(now, request);
                process.serve_channels.insert(serve, key);
                if let Some(stream) = &mut self.network.channels[key].stream {
                    stream.serve = Some(serve);
                }
            }
            Input::ServeFlushed(serve) => worker.handle_serve_flushed(now, serve),
            Input::ServeClosed(serve) => worker.handle_serve_closed(now, serve),
            Input::EngineResult(result) => worker.handle_engine_result(now, result),
            Input::SsdRead(job) => {
                let blocks = self.nodes[node].disk.read(&job.read);
                worker.handle_ssd_read(now, *job, blocks);
            }
            Input::SsdWrite(job) => {
                let is_written = self.nodes[node].disk.write(&job).is_ok();
                worker.handle_ssd_write(now, *job, is_written);
            }
            Input::Submit(_)
            | Input::SubmitEstimate(..)
            | Input::ProvidePrompt(..)
            | Input::Cancel(_) => {}
        }
    }

    /// Blocks leave the process at once, unless the reader is paused or cut off.
    fn send_serve_reply(
        &mut self,
        node: NodeIndex,
        process: &mut WorkerProcess<E>,
        serve: ServeId,
        mut reply: FetchReply<E::Payload>,
    ) {
        let Some(&key) = process.serve_channels.get(serve) else {
            return;
        };
        let Some(channel) = self.network.channels.get(key) else {
            return;
        };
        let mut is_unflushed = false;
        if let FetchReply::Blocks {
            first_index,
            blocks,
            ..
        } = &mut reply
        {
            is_unflushed = self.network.is_blocked(channel, OPENER);
            if E::HAS_BYTES
                && let Some(stream) = &channel.stream
            {
                if !verify_blocks::<E>(&stream.chain, *first_index, blocks)
                    && self.scenario.planted_bug.is_none()
                {
                    let describe = || {
                        format!(
                            "{} served a block that does not match its key",
                            self.nodes[node].name
                        )
                    };
                    self.violations
                        .add_violation(ViolationKind::WrongToken, describe);
                }
                if self.nodes[node].is_corrupting && self.random.random_bool(CORRUPTED_REPLY_SHARE)
                {
                    let index = self.random.random_range(0..blocks.len());
                    E::corrupt_block(&mut blocks[index]);
                }
            }
            if !is_unflushed || self.scenario.planted_bug == Some(PlantedBug::UnpinBeforeFlush) {
                process.worker.handle_serve_flushed(self.now, serve);
            }
        }
        let packet = if is_unflushed {
            Packet::UnflushedBlocks(reply)
        } else {
            Packet::FetchReply(reply)
        };
        self.network.send_packet(self.now, key, ACCEPTOR, packet);
    }

    /// The reader takes blocks that have waited in the holder's memory, so P4 requires that the
    /// holder still stores them.
    fn receive_unflushed_blocks(
        &mut self,
        worker: &mut Worker<E>,
        key: ChannelKey,
        reply: FetchReply<E::Payload>,
    ) {
        let channel = &self.network.channels[key];
        let holder = channel.nodes[ACCEPTOR];
        let Some(stream) = channel.stream.as_ref().filter(|stream| !stream.is_cut) else {
            return;
        };
        if let FetchReply::Blocks {
            first_index,
            ref blocks,
            tier: Tier::Dram,
        } = reply
            && let Some(source) = self.get_worker(holder)
        {
            let range = first_index..first_index + blocks.len() as u32;
            if source
                .get_store()
                .get_blocks(&stream.chain, range.clone())
                .len()
                < blocks.len()
            {
                let describe = || {
                    format!(
                        "{} evicted blocks {range:?} during a read",
                        self.nodes[holder].name
                    )
                };
                self.violations
                    .add_violation(ViolationKind::PinViolation, describe);
            }
        }
        if self.scenario.planted_bug != Some(PlantedBug::UnpinBeforeFlush) {
            let flushed = stream
                .serve
                .map(|serve| (holder, Input::ServeFlushed(serve)));
            self.network.ready_inputs.extend(flushed);
        }
        self.receive_fetch_reply(worker, key, reply);
    }

    #[inline]
    fn receive_fetch_reply(
        &mut self,
        worker: &mut Worker<E>,
        key: ChannelKey,
        reply: FetchReply<E::Payload>,
    ) {
        let Some(Stream { fetch, chain, .. }) = &self.network.channels[key].stream else {
            return;
        };
        if E::HAS_BYTES
            && let FetchReply::Blocks {
                first_index,
                blocks,
                ..
            } = &reply
            && self.scenario.planted_bug != Some(PlantedBug::SkipChecksum)
            && !verify_blocks::<E>(chain, *first_index, blocks)
        {
            worker.handle_fetch_corrupted(self.now, *fetch);
            return self.network.close_side(self.now, key, OPENER);
        }
        worker.handle_fetch_reply(self.now, *fetch, reply);
    }
}

fn verify_blocks<E: Fidelity>(chain: &[BlockKey], first_index: u32, blocks: &[E::Payload]) -> bool {
    let keys = &chain[first_index as usize..][..blocks.len()];
    blocks
        .iter()
        .zip(keys)
        .all(|(block, &key)| E::verify_block(block, key))
}
