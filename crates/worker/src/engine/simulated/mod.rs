//! The engine of `docs/internals/model.md`: compute is a delay, and blocks derive from their
//! prefix hashes.
//!
//! A wake-up costs a process far more than the bookkeeping of a step or a chunk. So one whose end
//! sends nothing sets no timer, and the next input replays it at its own time.

mod block_model;
mod decode;
mod device;
mod job;
mod prefill;
mod sequence;

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{BlockRange, Payload, Role, Timestamp};

pub use block_model::{BlockModel, PlaceholderBlocks, RealBlocks};
use decode::DecodeBatch;
use device::Device;
pub use job::{Job, JobResult};
use job::{Outbox, WorkResult};
use prefill::PrefillQueue;

use super::{
    ComputeCost, DecodeId, DecodeInput, Engine, EngineEvent, EngineLoad, EngineProfile, PrefillId,
    PrefillInput,
};

/// Work runs without a timer for this long and one more step or chunk, which bounds what a paused
/// process can gain. The worker's ticks are no further apart, so this adds no wake-up.
const MAX_TIMERLESS_TIME: Duration = Duration::from_millis(100);

/// Its jobs run on a [`BlockModel`] with the payload `P`.
pub struct SimulatedEngine<P> {
    profile: EngineProfile,
    /// The real speeds, which the worker does not see.
    cost: ComputeCost,
    is_step_event_needed: bool,
    role_switch_time: Duration,
    /// `Timestamp::MAX` unless a role switch is in progress.
    role_switched_at: Timestamp,
    device: Device,
    /// The role and the nominal time of the probe that `device` runs.
    probe: Option<(Role, Duration)>,
    busy_time: Duration,
    /// The end of the first work that has a timer.
    timeout_at: Timestamp,
    /// The work has changed since `timeout_at` was computed.
    is_timeout_stale: bool,
    outbox: Outbox<P>,
    prefill: PrefillQueue,
    decode: DecodeBatch,
}

impl<P> SimulatedEngine<P> {
    /// Compute runs at `speed_factor` times the speed of `[hardware]`, and `seed` sets the jitter.
    pub fn new(config: &Config, speed_factor: f64, seed: u64) -> Self {
        let profile = EngineProfile::from_config(config);
        Self {
            profile,
            cost: profile.cost.multiply_by(1.0 / speed_factor),
            is_step_event_needed: config.worker.get_ticks_per_flush() == 0,
            role_switch_time: config.hardware.role_switch_time,
            role_switched_at: Timestamp::MAX,
            device: Device::new(config.worker.jitter, seed),
            probe: None,
            busy_time: Duration::ZERO,
            timeout_at: Timestamp::MAX,
            is_timeout_stale: false,
            outbox: Outbox::new(profile.block_bytes),
            prefill: PrefillQueue::new(config),
            decode: DecodeBatch::new(&profile),
        }
    }

    /// Later work runs at `speed_factor` times the speed of `[hardware]`.
    pub fn set_speed_factor(&mut self, speed_factor: f64) {
        let cost = self.profile.cost.multiply_by(1.0 / speed_factor);
        self.is_timeout_stale |= std::mem::replace(&mut self.cost, cost) != cost;
    }

    fn start_work(&mut self, now: Timestamp) {
        let (device, cost) = (&mut self.device, &self.cost);
        if self.prefill.has_work() {
            self.prefill.start_chunk(
                |work, runnable_at| {
                    device.start_work(now, runnable_at, cost.get_prefill_time(work))
                },
                &mut self.outbox,
            );
        } else if self.decode.has_work()
            && let Some((context_tokens, runnable_at)) =
                self.decode.start_step(now, &mut self.outbox)
        {
            device.start_work(now, runnable_at, cost.get_decode_time(1, context_tokens));
        }
    }

    fn finish_work(&mut self) {
        let duration = self.device.finish_work();
        self.is_timeout_stale = true;
        if let Some((role, nominal_time)) = self.probe.take() {
            let slowdown = duration.div_duration_f64(nominal_time);
            return (self.outbox.events).push_back(EngineEvent::SpeedProbed { role, slowdown });
        }
        self.busy_time += duration;
        if self.prefill.is_running() {
            return self.prefill.finish_chunk(&mut self.outbox);
        }
        self.decode.finish_step(&mut self.outbox);
        if self.is_step_event_needed {
            self.outbox.events.push_back(EngineEvent::StepFinished);
        }
    }

    fn predict_timeout(&self, now: Timestamp) -> Timestamp {
        let limit = now + MAX_TIMERLESS_TIME;
        if self.prefill.is_running() {
            let chunks = self.prefill.list_timerless_chunks();
            let durations = chunks.map(|work| self.cost.get_prefill_time(work));
            self.device.predict_finish_time(durations, limit)
        } else if self.is_step_event_needed || self.device.is_idle() || self.probe.is_some() {
            self.device.get_finish_time()
        } else {
            let steps = self.decode.list_timerless_steps();
            let durations =
                steps.map(|context_tokens| self.cost.get_decode_time(1, context_tokens));
            self.device.predict_finish_time(durations, limit)
        }
    }
}

impl<P: Payload> Engine for SimulatedEngine<P> {
    type Payload = P;
    type Job = Job<P>;
    type JobResult = JobResult<P>;

    fn get_profile(&self) -> EngineProfile {
        self.profile
    }

    fn get_load(&self) -> EngineLoad {
        let mut load = EngineLoad {
            busy_time: self.busy_time,
            ..EngineLoad::default()
        };
        self.prefill.fill_load(&mut load);
        self.decode.fill_load(&mut load);
        load
    }

    fn submit_prefill(
        &mut self,
        now: Timestamp,
        id: PrefillId,
        input: PrefillInput<'_>,
        _read_blocks: impl Fn(BlockRange) -> Vec<P>,
    ) {
        self.is_timeout_stale = true;
        self.prefill.set_link_rate(input.link_bytes_per_second);
        (self.prefill).submit_request(now, id, input, &mut self.outbox);
    }

    fn cancel_prefill(&mut self, id: PrefillId) {
        self.is_timeout_stale = true;
        self.prefill.cancel_request(id);
    }

    fn submit_decode(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<P>,
    ) {
        self.is_timeout_stale |= input.missing.is_empty();
        (self.decode).submit_sequence(now, id, input, read_blocks, &mut self.outbox);
    }

    fn cancel_decode(&mut self, id: DecodeId) -> Vec<u32> {
        self.is_timeout_stale = true;
        self.decode.cancel_sequence(id, &mut self.outbox)
    }

    fn take_tokens(&mut self, visit: impl FnMut(DecodeId, &[u32])) {
        self.decode.take_tokens(visit);
    }

    fn switch_role(&mut self, now: Timestamp, _role: Role) {
        self.role_switched_at = now + self.role_switch_time;
    }

    fn probe_health(&mut self) {
        self.outbox.events.push_back(EngineEvent::Available);
    }

    fn probe_speed(&mut self, now: Timestamp, role: Role) {
        if self.device.is_idle() {
            // One factor scales all costs, so a step of an empty batch measures either role.
            self.probe = Some((role, self.profile.cost.get_decode_time(1, 0)));
            (self.device).start_work(now, now, self.cost.get_decode_time(1, 0));
            self.is_timeout_stale = true;
        }
    }

    fn handle_job_result(&mut self, now: Timestamp, result: JobResult<P>) {
        match result.0 {
            WorkResult::Computed(event) => self.outbox.events.push_back(event),
            WorkResult::Digested {
                id,
                first_index,
                digests,
            } => (self.decode).store_digests(now, id, first_index, digests, &mut self.outbox),
            WorkResult::Generated { id, generation } => {
                self.is_timeout_stale = true;
                (self.decode).store_generation(now, id, generation, &mut self.outbox);
            }
        }
    }

    #[inline]
    fn advance_time(&mut self, now: Timestamp) {
        while self.device.get_finish_time() <= now {
            let finished_at = self.device.get_finish_time();
            self.finish_work();
            if finished_at >= self.timeout_at {
                // The worker reacts to this work's events before `poll_event` starts the next.
                break;
            }
            self.start_work(finished_at);
        }
        if now >= self.role_switched_at {
            self.role_switched_at = Timestamp::MAX;
            self.outbox.events.push_back(EngineEvent::RoleSwitched);
        }
    }

    #[inline]
    fn poll_timeout(&self) -> Timestamp {
        self.timeout_at.min(self.role_switched_at)
    }

    #[inline]
    fn poll_event(&mut self, now: Timestamp) -> Option<EngineEvent<P>> {
        if self.outbox.events.is_empty() && self.is_timeout_stale {
            if self.device.is_idle() {
                self.start_work(now);
            }
            self.timeout_at = self.predict_timeout(now);
            // Work that has not started may start once the worker has reacted to an event.
            self.is_timeout_stale = self.device.is_idle() && !self.outbox.events.is_empty();
        }
        self.outbox.events.pop_front()
    }

    #[inline]
    fn poll_job(&mut self) -> Option<Job<P>> {
        self.outbox.jobs.pop_front()
    }
}
