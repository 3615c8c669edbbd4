//! One attempt of a request: its plan and its workers.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use kvfleet_protocol::{AttemptId, NodeId, Plan, PlanRequest, PrefillProgress, Prompt, Timestamp};
use smallvec::SmallVec;

pub(super) struct Participant {
    pub worker: NodeId,
    /// Its `ReserveReply` is outstanding while reserving, and its `PrefillFinished` while prefilling.
    pub is_pending: bool,
}

/// What an attempt needs until its first token.
pub(super) struct Placement {
    /// The request's prompt followed by the tokens of earlier attempts.
    pub prompt: Arc<Prompt>,
    pub is_estimate: bool,
    pub plan_request: Arc<PlanRequest>,
    pub asked_schedulers: SmallVec<[NodeId; 3]>,
    /// The schedulers that hold a booking for the attempt, or may be about to make one.
    pub booking_schedulers: SmallVec<[NodeId; 3]>,
    /// Its schedulers have been recorded as overdue.
    pub has_timed_out: bool,
    pub plan: Option<Arc<Plan>>,
    /// The part of the planned tokens that prefill workers have reported as computed.
    pub reported_tokens: u32,
    /// The last report of each prefill worker that has sent one, with the time of its arrival.
    pub progress: Vec<(NodeId, Timestamp, PrefillProgress)>,
    /// Its unfinished prefill has been added to the request's computed tokens.
    pub is_counted: bool,
}

impl Placement {
    /// Returns the token indices that the plan counts as cached although they were not computed yet.
    pub fn get_in_flight_range(&self, block_tokens: u32) -> Range<u32> {
        self.plan.as_ref().map_or(0..0, |plan| {
            let block_count = plan.in_flight_blocks.map_or(0, NonZeroU32::get);
            let start = plan.cached_blocks.saturating_sub(block_count);
            start.saturating_mul(block_tokens)..plan.cached_blocks.saturating_mul(block_tokens)
        })
    }

    /// Returns the length of the suffix of `prompt` that the plan did not find cached.
    pub fn count_planned_tokens(&self, block_tokens: u32) -> u32 {
        let cached_blocks = self.plan.as_ref().map_or(0, |plan| plan.cached_blocks);
        (self.plan_request.prompt_tokens).saturating_sub(cached_blocks.saturating_mul(block_tokens))
    }
}

pub(super) struct Attempt {
    pub id: AttemptId,
    /// The length of the request's output when the attempt began.
    pub offset: u32,
    /// When it asked for its plan or, later, for its reservations.
    pub asked_at: Timestamp,
    /// It counts against the retry budget.
    pub is_resuming: bool,
    /// It is resuming, and has no plan yet.
    pub is_planning_resumption: bool,
    /// Its handoff failed during a prefill on a real engine, whose worker may yet report the cause.
    pub is_awaiting_engine_report: bool,
    pub placement: Option<Box<Placement>>,
    /// The decode worker, then the prefill workers that have not been released.
    pub participants: SmallVec<[Participant; 2]>,
}

impl Attempt {
    pub fn find_participant(&self, worker: NodeId) -> Option<usize> {
        self.participants
            .iter()
            .position(|participant| participant.worker == worker)
    }

    pub fn has_pending_participant(&self) -> bool {
        self.participants
            .iter()
            .any(|participant| participant.is_pending)
    }
}
