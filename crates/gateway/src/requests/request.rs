//! The state of one open request.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{AttemptId, Chain, NodeId, Plan, PlanRequest, Prompt, Timestamp};
use smallvec::SmallVec;

use super::playout::Delivery;
use super::{Refusal, Submission};

/// The least time left for the final error to reach the client, which is 1% of the timeout.
const MIN_DELIVERY_MARGIN: Duration = Duration::from_millis(25);
/// The most time left for the final error to reach the client.
const MAX_DELIVERY_MARGIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// No attempt is live. The next one starts at `phase_ends_at`.
    Waiting,
    /// No attempt is live. The next one starts when the retry budget allows.
    Queued,
    Planning,
    Reserving,
    /// The workers hold the reservations of an estimate, which is renewed at `phase_ends_at`.
    AwaitingPrompt,
    /// Started, with no token from this attempt yet.
    Prefilling,
    Streaming,
    /// The terminal event is queued.
    Finished,
    /// Its queued events are discarded.
    Cancelled,
}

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
    pub plan: Option<Arc<Plan>>,
    /// The part of the planned tokens that prefill workers have reported as computed.
    pub reported_tokens: u32,
}

impl Placement {
    /// Returns the length of the suffix of `prompt` that the plan did not find cached.
    fn count_planned_tokens(&self, block_tokens: u32) -> u32 {
        let cached_blocks = self.plan.as_ref().map_or(0, |plan| plan.cached_blocks);
        (self.plan_request.prompt_tokens).saturating_sub(cached_blocks.saturating_mul(block_tokens))
    }
}

pub(super) struct Request<C> {
    pub attempt: AttemptId,
    pub phase: Phase,
    /// The length of `output` when the attempt began.
    pub attempt_offset: u32,
    pub phase_ends_at: Timestamp,
    pub delivery: Delivery,
    /// Every token that has arrived.
    pub output: Vec<u32>,
    pub context: C,
    pub submission: Submission,
    /// `submission.prompt` is a placeholder of about the right length.
    pub is_estimate: bool,
    /// The chain of the placeholder that `submission.prompt` has replaced.
    pub estimate_chain: Option<Chain>,
    pub is_admitted: bool,
    /// What it was charged for its admission on credit, until it has a plan.
    pub charged_tokens: u32,
    /// It counts against the retry budget.
    pub is_resuming: bool,
    /// The time of the request's valid entry among the timers.
    pub timer_at: Timestamp,
    pub placement: Option<Box<Placement>>,
    /// The decode worker, then the prefill workers that have not been released.
    pub participants: SmallVec<[Participant; 2]>,
    /// Workers that rejected, aborted or stalled an attempt since the last backoff or token.
    pub avoided_workers: Vec<NodeId>,
    /// When the gateway stops waiting for the plan and the reservations of a new request.
    pub cutoff_at: Timestamp,
    /// The reason given at the cutoff.
    pub refusal: Refusal,
    /// Attempts that did not start, since the last one that did.
    pub unplaced_attempt_count: u32,
    /// Backoffs since the last started attempt.
    pub backoff_count: u32,
    /// When the last started attempt was abandoned, or a busy scheduler or worker last deferred the request.
    pub unplaced_since: Timestamp,
    /// When the live attempt asked for its plan or, later, for its reservations.
    pub asked_at: Timestamp,
    pub started_attempt_count: u32,
    pub starts_without_token: u32,
    /// The evidence that the request makes engines fail.
    pub engine_failure_score: u32,
    /// The longest suffix of the client's prompt that an attempt has computed as planned.
    computed_tokens: u32,
    /// What attempts have computed beyond their plans, because fetches failed.
    unplanned_tokens: u32,
}

impl<C> Request<C> {
    pub fn new(submission: Submission, is_estimate: bool, context: C) -> Self {
        Self {
            attempt: AttemptId {
                request: submission.id,
                number: 0,
            },
            phase: Phase::Waiting,
            attempt_offset: 0,
            phase_ends_at: Timestamp::MAX,
            delivery: Delivery::default(),
            output: Vec::new(),
            context,
            is_estimate,
            estimate_chain: None,
            is_admitted: false,
            charged_tokens: 0,
            is_resuming: false,
            timer_at: Timestamp::MAX,
            placement: None,
            participants: SmallVec::new(),
            avoided_workers: Vec::new(),
            cutoff_at: Timestamp::MAX,
            refusal: Refusal::Unavailable,
            unplaced_attempt_count: 0,
            backoff_count: 0,
            unplaced_since: submission.arrived_at,
            asked_at: submission.arrived_at,
            started_attempt_count: 0,
            starts_without_token: 0,
            engine_failure_score: 0,
            computed_tokens: 0,
            unplanned_tokens: 0,
            submission,
        }
    }

    /// Returns when the request fails, which is early enough for the error to arrive.
    pub fn get_failure_time(&self) -> Timestamp {
        let timeout = self.submission.timeout;
        let margin = (timeout / 100).clamp(MIN_DELIVERY_MARGIN, MAX_DELIVERY_MARGIN);
        self.submission.arrived_at + timeout.saturating_sub(margin)
    }

    /// Returns when the request is admitted or refused or, once it is admitted, when it fails.
    pub fn get_expiry_time(&self) -> Timestamp {
        if self.is_admitted {
            return self.get_failure_time();
        }
        self.cutoff_at.min(self.get_failure_time())
    }

    /// Returns whether the live attempt is for an estimate, although the prompt has arrived.
    pub fn has_obsolete_estimate(&self) -> bool {
        !self.is_estimate
            && (self.placement.as_ref()).is_some_and(|placement| placement.is_estimate)
    }

    pub fn get_cached_tokens(&self, block_tokens: u32) -> u32 {
        let prompt_tokens = self.submission.prompt.get_token_count(block_tokens);
        prompt_tokens.saturating_sub(self.computed_tokens.saturating_add(self.unplanned_tokens))
    }

    /// Accounts for the `token_count` tokens that one prefill worker of the live attempt has computed.
    pub fn count_reported_prefill(&mut self, token_count: u32, block_tokens: u32) {
        let Some(placement) = &mut self.placement else {
            return;
        };
        let planned_count = token_count
            .min(placement.count_planned_tokens(block_tokens) - placement.reported_tokens);
        placement.reported_tokens += planned_count;
        let suffix_tokens = placement.reported_tokens;
        self.unplanned_tokens = (self.unplanned_tokens).saturating_add(token_count - planned_count);
        self.count_computed_suffix(suffix_tokens);
    }

    /// An attempt's prompt ends with the answer so far, which is no part of the client's prompt.
    fn count_computed_suffix(&mut self, token_count: u32) {
        let prompt_tokens = token_count.saturating_sub(self.attempt_offset);
        self.computed_tokens = self.computed_tokens.max(prompt_tokens);
    }

    /// Accounts for a started attempt that ends before its prefill workers have all reported.
    /// The next attempt may find their blocks cached, although they were computed for this
    /// request, so every token that the plan did not find cached counts as computed.
    pub fn count_unreported_prefill(&mut self, block_tokens: u32) {
        if let Some(placement) = &self.placement {
            self.count_computed_suffix(placement.count_planned_tokens(block_tokens));
        }
    }

    pub fn find_participant(&self, worker: NodeId) -> Option<usize> {
        self.participants
            .iter()
            .position(|participant| participant.worker == worker)
    }

    /// Returns whether `worker` computes for the live attempt: a prefill segment that has not
    /// finished or, once all have, the sequence.
    pub fn has_engine_task(&self, worker: NodeId) -> bool {
        self.find_participant(worker)
            .is_some_and(|index| match index {
                0 => !self.has_pending_participant(),
                _ => self.phase == Phase::Prefilling && self.participants[index].is_pending,
            })
    }

    pub fn has_pending_participant(&self) -> bool {
        self.participants
            .iter()
            .any(|participant| participant.is_pending)
    }
}
