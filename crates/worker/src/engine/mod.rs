//! The boundary between a worker and the engine that computes.
//!
//! The engine owns batching, device memory and time. The worker submits and cancels requests, and
//! the engine answers later with [`EngineEvent`]s. An [`Engine`] does no I/O: it hands jobs to the
//! driver, which returns their results, so the simulator can run it on virtual time.

mod profile;
pub mod simulated;
pub mod vllm;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    AnswerDeltas, AttemptId, BlockOwner, BlockRange, Chain, FinishReason, LogPosition, Payload,
    Reservation, Role, SamplingParameters, Timestamp,
};

pub use profile::{ComputeCost, EngineLoad, EngineProfile, PrefillWork};

use crate::priority::Priority;
use crate::range_set::RangeSet;

slotmap::new_key_type! {
    /// Names a prefill request towards the engine. No id is used twice.
    pub struct PrefillId;
    /// Names a decode request towards the engine. No id is used twice.
    pub struct DecodeId;
}

/// The current state of one prefill request.
pub struct PrefillInput<'a> {
    /// The prompt and the parameters of the request.
    pub reservation: &'a Arc<Reservation>,
    pub priority: Priority,
    /// The needed blocks that the worker does not hold. The set never grows.
    pub missing: &'a RangeSet,
    /// The part of `missing` that the engine must compute. It grows when a fetch fails. The other
    /// missing blocks may depend on these, so the engine must not wait for any that follow them.
    pub assigned: &'a RangeSet,
    /// The tokens after the last full block that the engine must compute.
    pub tail_tokens: u32,
    /// The request has ended and continues for other workers, so no finished block is held back.
    pub is_detached: bool,
    /// The measured rate of the link over which finished blocks leave.
    pub link_bytes_per_second: u64,
}

/// The current state of one decode request.
pub struct DecodeInput<'a> {
    /// The prompt and the parameters of the request.
    pub reservation: &'a Arc<Reservation>,
    /// The order in which requests that wait for device memory join the batch.
    pub priority: Priority,
    /// The prompt blocks that the worker does not hold. The set never grows.
    pub missing: &'a RangeSet,
    /// Prefill has finished, so the sequence may run once `missing` is empty.
    pub is_activated: bool,
}

/// The engine's message, if a request has failed because the engine found it invalid.
pub type Rejection = Option<Box<str>>;

/// The worker ignores an event of a request that it has cancelled.
#[derive(Debug)]
pub enum EngineEvent<P> {
    /// The engine has been computing a chunk with these `blocks` since `started_at`. A request has one
    /// chunk at a time, which may be of any size and may finish with fewer blocks.
    ChunkStarted {
        id: PrefillId,
        blocks: BlockRange,
        started_at: Timestamp,
    },
    /// The compute time of `blocks` and of `tail_tokens` is spent.
    ChunkFinished {
        id: PrefillId,
        blocks: BlockRange,
        tail_tokens: u32,
    },
    /// Consecutive blocks of finished chunks, each sealed for its key. The engine must have had
    /// valid contents for every earlier block of the prompt.
    PromptBlocks {
        id: PrefillId,
        first_index: u32,
        blocks: Vec<P>,
    },
    /// The engine has dropped the request, which may succeed on another worker.
    PrefillFailed { id: PrefillId, rejection: Rejection },
    /// The sequence has joined the batch at `EngineLoad::decode_steps` of `at_step`. Its KV is in
    /// device memory, so the worker unpins its blocks.
    DecodeStarted { id: DecodeId, at_step: u64 },
    /// See [`kvfleet_protocol::AttemptUpdate::FirstStepMeasured`].
    FirstStepMeasured { id: DecodeId, duration: Duration },
    /// Tokens that the worker sends at once: a sequence's first and its last, each after all that
    /// [`Engine::take_tokens`] has not returned. A `finish_reason` needs a token, and ends the request.
    Tokens {
        id: DecodeId,
        tokens: Vec<u32>,
        finish_reason: Option<FinishReason>,
    },
    /// The worker sends them at once. Their tokens follow.
    AnswerDeltas(Box<AnswerDeltas>),
    /// [`Engine::take_tokens`] has new tokens. An engine may omit this if tokens are sent on the
    /// worker's ticks, which `WorkerConfig::get_ticks_per_flush` tells.
    StepFinished,
    /// Consecutive blocks that generated tokens have completed. `chain` has the keys of the prompt
    /// followed by its answer.
    AnswerBlocks {
        owner: BlockOwner,
        /// [`kvfleet_protocol::CacheHints::is_flex`].
        is_flex: bool,
        log_position: Option<Arc<LogPosition>>,
        chain: Chain,
        first_index: u32,
        blocks: Vec<P>,
    },
    /// Device memory is short for the next step of the batch, or else for a waiting sequence. The
    /// worker cancels a sequence in the first case and may in the second, and gets the event again if that is not enough. An
    /// engine that resolves a shortage itself need not send this.
    MemoryShort { is_batch_too_large: bool },
    /// The engine has dropped the sequence after these last
    /// valid `tokens`. It may continue on another worker.
    DecodeFailed {
        id: DecodeId,
        tokens: Vec<u32>,
        rejection: Rejection,
    },
    /// The work of [`Engine::probe_speed`] took `slowdown` times its nominal time.
    SpeedProbed { role: Role, slowdown: f64 },
    /// This attempt is making the engine crash, and would crash any other. `Unavailable` follows.
    CrashCause(AttemptId),
    /// The engine can take the work of the role of [`Engine::switch_role`].
    RoleSwitched,
    /// The engine has died or failed, for the given reason. The worker returns its requests,
    /// takes no new ones, and keeps serving its blocks.
    Unavailable(String),
    /// The engine works again, after `Unavailable` or [`Engine::probe_health`].
    Available,
}

/// An inference engine as a state machine. After each call, the worker drains
/// [`Self::poll_event`] and [`Self::poll_job`], and reads [`Self::poll_timeout`] again.
pub trait Engine {
    type Payload: Payload;
    /// I/O or long work for the driver, such as a command to another process.
    type Job;
    /// What the driver returns. It need not answer a job, and may come in any order.
    type JobResult;

    /// Returns the geometry, memory and nominal speeds. They never change.
    fn get_profile(&self) -> EngineProfile;

    /// Returns false if the engine would reject the answer, which is then not worth its prefill.
    fn supports_sampling(&self, _sampling: &SamplingParameters) -> bool {
        true
    }

    /// The worker takes an engine for hung if it has work and this stays the same, without an
    /// event, for `worker.engine_timeout`.
    fn get_load(&self) -> EngineLoad;

    /// Counts the responses of an engine in another process. Only they show its progress, because
    /// submissions and cancellations change its load and cause events without it.
    fn get_response_count(&self) -> Option<u64> {
        None
    }

    /// Adds the request, or replaces its input. `read_blocks` returns prompt blocks that are not
    /// missing.
    fn submit_prefill(
        &mut self,
        now: Timestamp,
        id: PrefillId,
        input: PrefillInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Self::Payload>,
    );

    /// Forgets the request, whether or not it is finished or known.
    fn cancel_prefill(&mut self, id: PrefillId);

    /// Like [`Self::submit_prefill`], and not called after [`EngineEvent::DecodeStarted`].
    fn submit_decode(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Self::Payload>,
    );

    /// Forgets the request, whether or not it is known, and returns the tokens that
    /// [`Self::take_tokens`] would. It returns none while an event of the request is queued.
    fn cancel_decode(&mut self, id: DecodeId) -> Vec<u32>;

    /// Passes each running sequence's new tokens to `visit`. Called only when no event is queued.
    fn take_tokens(&mut self, visit: impl FnMut(DecodeId, &[u32]));

    /// Prepares the engine, which has no request, for `role`. Ends with [`EngineEvent::RoleSwitched`].
    fn switch_role(&mut self, now: Timestamp, role: Role);

    /// The worker has taken the engine for hung, and has cancelled every request. The engine sends
    /// [`EngineEvent::Available`] once it responds.
    fn probe_health(&mut self);

    /// Runs a little synthetic work of `role` on the engine, which has no request. That work does not
    /// count in [`Self::get_load`], and ends with [`EngineEvent::SpeedProbed`] unless it fails.
    fn probe_speed(&mut self, now: Timestamp, role: Role);

    fn handle_job_result(&mut self, now: Timestamp, result: Self::JobResult);

    /// Called before every input of the worker, and at [`Self::poll_timeout`].
    fn advance_time(&mut self, _now: Timestamp) {}

    /// Returns `Timestamp::MAX` if only a job result can cause an event.
    fn poll_timeout(&self) -> Timestamp {
        Timestamp::MAX
    }

    /// The worker has reacted to each event before it asks for the next.
    fn poll_event(&mut self, now: Timestamp) -> Option<EngineEvent<Self::Payload>>;

    fn poll_job(&mut self) -> Option<Self::Job>;
}
