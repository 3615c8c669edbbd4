//! The worker's state and its event loop.

use std::collections::VecDeque;

use kvfleet_config::Config;
use kvfleet_model::mix;
use kvfleet_protocol::{
    AttemptId, NetworkEvent, Payload, Role, Timestamp, WorkerCounters, WorkerState,
};
use kvfleet_store::Store;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use crate::accelerator::Accelerator;
use crate::attempts::AttemptEntry;
use crate::batch::Batch;
use crate::decode::DecodeQueue;
use crate::drain::Drain;
use crate::fetch::{Arrival, Fetch};
use crate::gateways::Gateways;
use crate::job::WorkResult;
use crate::limiter::Limiter;
use crate::prefill::PrefillQueue;
use crate::prefix::RootIndex;
use crate::reports::Reporter;
use crate::serve::{Origin, Serve, Slice};
use crate::settings::Settings;
use crate::ssd::Ssd;
use crate::task::{Task, TaskId};
use crate::{Engine, EngineResult, FetchId, Output, ServeId, WorkerOptions};

/// One prefill or decode worker, without I/O. After each `handle_*` call, the driver drains
/// [`Self::poll_output`] and reads [`Self::poll_timeout`] again.
pub struct Worker<E: Engine> {
    pub(crate) settings: Settings,
    pub(crate) store: Store<E::Payload>,
    pub(crate) outputs: VecDeque<Output<E::Payload>>,
    pub(crate) counters: WorkerCounters,
    pub(crate) reporter: Reporter,
    pub(crate) gateways: Gateways,
    pub(crate) attempts: FxHashMap<AttemptId, AttemptEntry>,

    pub(crate) tasks: SlotMap<TaskId, Task>,
    /// The tasks with missing blocks.
    pub(crate) acquiring: RootIndex<TaskId>,
    pub(crate) task_updates: VecDeque<TaskId>,
    pub(crate) copy_task_count: u32,
    pub(crate) fetches: SlotMap<FetchId, Fetch>,

    pub(crate) serves: SlotMap<ServeId, Serve<E::Payload>>,
    /// The serves with awaited blocks.
    pub(crate) awaiting_serves: RootIndex<ServeId>,
    pub(crate) serve_updates: Vec<ServeId>,

    pub(crate) egress: Limiter<Slice<E::Payload>>,
    pub(crate) ingress: Limiter<Arrival<E::Payload>>,
    pub(crate) ssd: Ssd<E::Payload>,

    pub(crate) accelerator: Accelerator,
    pub(crate) prefill: PrefillQueue,
    pub(crate) decode: DecodeQueue,
    pub(crate) batch: Batch,

    pub(crate) drain: Option<Drain>,
    /// No task or sequence expires before this time.
    pub(crate) next_expiry_at: Timestamp,
    pub(crate) grace_timeout_at: Timestamp,
    pub(crate) compute_timeout_at: Timestamp,
    pub(crate) next_tick_at: Timestamp,
    /// The number of the next tick.
    tick_index: u64,
}

impl<E: Engine> Worker<E> {
    pub fn new(
        now: Timestamp,
        config: &Config,
        options: WorkerOptions,
        store: Store<E::Payload>,
    ) -> Self {
        let settings = Settings::new(config, &options);
        let profile = &settings.profile;

        Self {
            store,
            outputs: VecDeque::new(),
            counters: WorkerCounters::default(),
            reporter: Reporter::default(),
            gateways: Gateways::default(),
            attempts: FxHashMap::default(),
            tasks: SlotMap::default(),
            acquiring: RootIndex::default(),
            task_updates: VecDeque::new(),
            copy_task_count: 0,
            fetches: SlotMap::default(),
            serves: SlotMap::default(),
            awaiting_serves: RootIndex::default(),
            serve_updates: Vec::new(),

            egress: Limiter::new(profile.link_bytes_per_second),
            ingress: Limiter::new(profile.link_bytes_per_second),
            ssd: Ssd::new(profile),
            accelerator: Accelerator::new(
                profile,
                options.speed_factor,
                config.worker.jitter,
                options.seed,
            ),
            prefill: PrefillQueue::default(),
            decode: DecodeQueue::new(config),
            batch: Batch::default(),
            drain: None,
            next_expiry_at: Timestamp::MAX,
            grace_timeout_at: Timestamp::MAX,
            next_tick_at: Timestamp(
                now.0 + mix(options.seed) % settings.tick_interval.as_nanos() as u64,
            ),
            tick_index: 0,
            compute_timeout_at: Timestamp::MAX,
            settings,
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        self.replay_accelerator_work(now);
        match event {
            NetworkEvent::Connected { peer, .. } => match peer.role {
                Role::Scheduler => self.start_report_stream(now, peer.id),
                Role::Gateway => self.gateways.insert(now, peer.id),
                Role::Prefill | Role::Decode => {}
            },
            NetworkEvent::Received(node, message) => {
                if let Some(gateway) = self.gateways.find(node) {
                    self.handle_gateway_message(now, gateway, message);
                } else {
                    self.handle_scheduler_message(now, node, message);
                }
            }
            NetworkEvent::SchedulerRankChanged { .. } => {}
            NetworkEvent::Disconnected(node) => {
                if let Some(gateway) = self.gateways.find(node) {
                    self.end_attempts(now, |id| id == gateway, None);
                    self.gateways.remove(node);
                }
                self.reporter.remove_stream(node);
            }
        }
        self.run_pending_work(now);
    }

    pub fn handle_engine_result(&mut self, now: Timestamp, result: EngineResult<E::Payload>) {
        self.replay_accelerator_work(now);
        match result.0 {
            WorkResult::Computed {
                task,
                first_index,
                blocks,
            } => self.store_task_blocks(now, task, first_index, &blocks, Origin::Dram),
            WorkResult::Digested {
                task,
                first_index,
                digests,
            } => self.store_digests(task, first_index, digests),
            WorkResult::Generated {
                attempt,
                generation,
            } => self.store_generation(now, attempt, generation),
        }
        self.run_pending_work(now);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.replay_accelerator_work(now);
        self.finish_accelerator_work(now);
        if now >= self.grace_timeout_at {
            self.handle_grace_timeout();
        }
        if now >= self.next_tick_at {
            self.run_tick(now);
        }
        self.run_pending_work(now);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        [
            self.next_tick_at,
            self.grace_timeout_at,
            self.compute_timeout_at,
            self.egress.get_ready_time(),
            self.ingress.get_ready_time(),
            self.ssd.reads.get_ready_time(),
            self.ssd.writes.get_ready_time(),
        ]
        .into_iter()
        .min()
    }

    pub fn poll_output(&mut self) -> Option<Output<E::Payload>> {
        self.outputs.pop_front()
    }

    /// Returns whether the worker is connected to a scheduler and is not draining.
    pub fn is_ready(&self) -> bool {
        self.reporter.is_connected() && self.drain.is_none()
    }

    /// Returns a number that changes with each round of periodic checks.
    pub fn get_tick_index(&self) -> u64 {
        self.tick_index
    }

    pub fn get_store(&self) -> &Store<E::Payload> {
        &self.store
    }

    pub fn get_state(&self) -> WorkerState {
        let has_leaked_bytes =
            self.tasks.is_empty() && self.serves.is_empty() && self.store.get_reserved_bytes() > 0;
        WorkerState {
            reservation_count: (self.tasks.len() + self.batch.sequences.len()) as u64
                + u64::from(has_leaked_bytes),
            // Demotion continues on an idle worker.
            pin_count: self.store.get_pin_count() - u64::from(self.ssd.outstanding_write_count),
            transfer_count: (self.fetches.len() + self.serves.len()) as u64,
            pin_violation_count: self.store.get_counters().pin_violation_count,
            store: self.store.get_digest(),
        }
    }

    pub(crate) fn count_payload_bytes(&self, blocks: &[E::Payload]) -> u64 {
        blocks
            .iter()
            .map(|block| block.get_byte_count(self.settings.block_bytes))
            .sum()
    }

    /// Runs the periodic checks, whose cost is linear in the open streams and connected gateways.
    fn run_tick(&mut self, now: Timestamp) {
        let Settings {
            tick_interval,
            ticks_per_report,
            ticks_per_flush,
            ..
        } = self.settings;
        let is_report_tick =
            |index: u64| index.is_multiple_of(ticks_per_report) && self.reporter.is_due(index);
        let is_flush_tick =
            |index: u64| ticks_per_flush > 0 && index.is_multiple_of(ticks_per_flush);
        let index = self.tick_index;
        // Unless a request depends on a stream's timeouts, a tick that sends nothing is skipped.
        let is_next_skipped = !is_report_tick(index + 1)
            && !is_flush_tick(index + 1)
            && !self.has_foreground_fetches()
            && (self.serves.values()).all(|serve| serve.priority.is_background);
        let is_reporting = is_report_tick(index);
        let tick_count = 1 + u32::from(is_next_skipped);
        self.tick_index += u64::from(tick_count);
        // Time for which this process did not run is excluded from its peers' timeouts.
        let pause = now - self.next_tick_at;
        self.next_tick_at =
            (self.next_tick_at + tick_count * tick_interval).max(now + tick_interval / 2);
        if is_flush_tick(index) {
            self.flush_tokens(now);
        }
        // A scan reads every slot that was ever used.
        if !self.fetches.is_empty() {
            self.check_fetches(now, pause);
        }
        if !self.serves.is_empty() {
            self.check_serves(now, pause);
        }
        self.expire_attempts(now);
        self.check_gateways(now, pause);
        self.queue_demotions(now);
        self.check_drain(now);
        if is_reporting {
            self.send_reports(now, index);
        }
    }

    /// Does all the work that has become possible. Handlers queue follow-up work and end here, so
    /// nothing recurses.
    pub(crate) fn run_pending_work(&mut self, now: Timestamp) {
        loop {
            if let Some(task_id) = self.task_updates.pop_front() {
                self.update_task(now, task_id);
            } else if let Some(serve_id) = self.serve_updates.pop() {
                self.resolve_awaited_blocks(now, serve_id);
            } else if let Some(arrival) = self.ingress.pop_ready(now) {
                self.accept_arrival(now, arrival);
            } else if !self.accelerator.is_idle() {
                break;
            } else if self.prefill.may_have_work {
                self.start_prefill_chunk(now);
            } else if !self.batch.is_starved
                && (!self.batch.sequences.is_empty() || self.decode.has_ready_tasks())
            {
                self.start_decode_step(now);
            } else {
                break;
            }
        }
        while let Some(slice) = self.egress.pop_ready(now) {
            self.send_slice(now, slice);
        }
        self.issue_ssd_jobs(now);
        self.compute_timeout_at = self.predict_compute_timeout();
    }
}
