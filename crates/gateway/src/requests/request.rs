//! The state of one open request.

use std::time::Duration;

use kvfleet_protocol::{
    AttemptId, CacheLifetime, Chain, DeploymentId, NodeId, Precedence, StreamKey, Timestamp,
};
use smallvec::SmallVec;

use super::attempt::Attempt;
use super::cached_tokens::ComputedPrompt;
use super::client_retries::compute_fingerprint;
use super::leases::LeaseState;
use super::playout::Delivery;
use super::rate_limits::Charge;
use super::{
    CachedPrefix, GrantedLifetime, RateStatus, Refusal, Submission, subtract_delivery_margin,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// No attempt is live. The next one starts at `phase_ends_at`.
    Waiting,
    /// No attempt is live. The next one starts when the retry budget allows.
    Queued,
    /// No attempt is live. The flex request waits in its queue, and fails at `phase_ends_at`.
    Deferred,
    /// It looks for the lease of an answer that another request began.
    Attaching,
    /// It has attached to a stopped choice, and waits for the receipt of its charge until `phase_ends_at`.
    AwaitingReceipt,
    Planning,
    Reserving,
    /// The workers hold the reservations of an estimate or a held request, which are renewed at `phase_ends_at`.
    AwaitingPrompt,
    /// Started, with no token from this attempt yet.
    Prefilling,
    Streaming,
    /// The terminal event is queued.
    Finished,
    /// Its queued events are discarded.
    Cancelled,
}

pub(super) enum Admission {
    Pending {
        /// When the gateway stops waiting for the plan and the reservations.
        cutoff_at: Timestamp,
        /// The reason given at the cutoff.
        refusal: Refusal,
        /// It has had a plan, and no scheduler has lacked workers for it since.
        has_had_plan: bool,
        /// A stall of the gateway has postponed a timeout.
        is_extended: bool,
    },
    Admitted,
}

pub(super) enum PromptState {
    /// The submitted prompt is a placeholder of about the right length.
    Estimated { cached_prefix: Option<CachedPrefix> },
    Exact {
        /// The chain of the placeholder that the prompt has replaced.
        estimate_chain: Option<Chain>,
    },
}

/// What earlier attempts mean for the next one.
#[derive(Default)]
pub(super) struct AttemptHistory {
    /// The version of the last plan, or the one that a scheduler preferred when it refused them all.
    pub decided_version: Option<DeploymentId>,
    /// Workers that rejected, aborted or stalled an attempt since the last backoff or token.
    pub avoided_workers: Vec<NodeId>,
    /// Attempts that did not start, since the last one that did.
    pub unplaced_attempt_count: u32,
    /// Backoffs since the last started attempt.
    pub backoff_count: u32,
    /// It has lost its precedence among the resumptions, by a refusal since the last started attempt.
    pub is_refused: bool,
    /// When the last started attempt was abandoned, or a busy scheduler or worker last deferred the request.
    pub unplaced_since: Timestamp,
    pub started_attempt_count: u32,
    pub starts_without_token: u32,
    /// The evidence that the request makes engines fail.
    pub engine_failure_score: u32,
    pub computed_prompt: ComputedPrompt,
    /// That of the last attempt whose prefill has finished.
    pub granted_lifetime: CacheLifetime,
}

pub(super) struct Request<C> {
    pub submission: Submission,
    pub context: C,
    pub precedence: Precedence,
    /// Identifies the repeats of a client that does not announce them.
    pub fingerprint: Option<u64>,
    /// The submitted `request_nonce`, which the choices of a response share. The prompt may not keep it.
    pub response_nonce: u64,
    pub phase: Phase,
    pub phase_ends_at: Timestamp,
    /// The time of the request's valid entry among the timers.
    pub timer_at: Timestamp,
    pub admission: Admission,
    /// The age at its admission, until the `Admitted` event, which names its version.
    pub unannounced_admission: Option<Duration>,
    /// The version that a scheduler has chosen for a new flex request.
    pub flex_version: Option<DeploymentId>,
    /// The credit that it has taken, until it has a plan.
    pub credit_tokens: u64,
    /// It has taken credit, also for the choices that wait for its version.
    pub is_credited: bool,
    pub prompt_state: PromptState,
    /// No attempt may start yet.
    pub is_held: bool,
    /// The live attempt, or else the last one.
    pub attempt: Attempt,
    pub history: AttemptHistory,
    /// Every token that has arrived.
    pub output: Vec<u32>,
    pub delivery: Delivery,
    pub lease: LeaseState,
    /// For its next event.
    pub rate_statuses: Option<Box<[RateStatus]>>,
    /// Present from its outcome on, if its tenant has limits.
    pub settled_charge: Option<Box<Charge>>,
}

impl<C> Request<C> {
    pub fn new(
        submission: Submission,
        prompt_state: PromptState,
        admission: Admission,
        context: C,
    ) -> Self {
        Self {
            context,
            precedence: match submission.service_tier.is_flex() {
                true => Precedence::Flex,
                false => Precedence::default(),
            },
            fingerprint: compute_fingerprint(&submission),
            response_nonce: submission.prompt.request_nonce,
            phase: Phase::Waiting,
            phase_ends_at: Timestamp::MAX,
            timer_at: Timestamp::MAX,
            admission,
            unannounced_admission: None,
            flex_version: None,
            credit_tokens: 0,
            is_credited: false,
            prompt_state,
            is_held: false,
            attempt: Attempt {
                id: AttemptId {
                    request: submission.id,
                    number: 0,
                },
                offset: 0,
                asked_at: submission.arrived_at,
                is_resuming: false,
                is_planning_resumption: false,
                is_awaiting_engine_report: false,
                placement: None,
                participants: SmallVec::new(),
            },
            history: AttemptHistory {
                unplaced_since: submission.arrived_at,
                ..AttemptHistory::default()
            },
            output: Vec::new(),
            delivery: Delivery::default(),
            lease: LeaseState::default(),
            rate_statuses: None,
            settled_charge: None,
            submission,
        }
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.admission, Admission::Admitted)
    }

    pub fn get_stream(&self) -> Option<StreamKey> {
        self.submission.lease.as_ref().map(|terms| terms.stream)
    }

    pub fn is_estimate(&self) -> bool {
        matches!(self.prompt_state, PromptState::Estimated { .. })
    }

    pub fn set_has_had_plan(&mut self, value: bool) {
        if let Admission::Pending { has_had_plan, .. } = &mut self.admission {
            *has_had_plan = value;
        }
    }

    /// Returns why the request has no workers, unless a scheduler gives a reason.
    pub fn get_refusal(&self) -> Refusal {
        match self.admission {
            Admission::Pending { refusal, .. } => refusal,
            Admission::Admitted => Refusal::Unavailable,
        }
    }

    /// Returns when the request fails, which is early enough for the error to arrive.
    pub fn get_failure_time(&self) -> Timestamp {
        self.submission.arrived_at + subtract_delivery_margin(self.submission.timeout)
    }

    /// Returns when the request is admitted or refused or, once it is admitted, when it fails.
    pub fn get_expiry_time(&self) -> Timestamp {
        match self.admission {
            Admission::Pending { cutoff_at, .. } => cutoff_at.min(self.get_failure_time()),
            Admission::Admitted => self.get_failure_time(),
        }
    }

    /// Returns whether the live attempt is for an estimate, although the prompt has arrived.
    pub fn has_obsolete_estimate(&self) -> bool {
        !self.is_estimate()
            && (self.attempt.placement.as_ref()).is_some_and(|placement| placement.is_estimate)
    }

    /// Unless the plan `is_booked` by a connected scheduler, its copies may never have been ordered.
    pub fn record_granted_lifetime(&mut self, is_booked: bool) {
        let plan = (self.attempt.placement.as_ref()).and_then(|placement| placement.plan.as_ref());
        let granted = plan.and_then(|plan| {
            let mut lifetime = plan.history.lifetime?;
            for (_, blocks) in plan.lifetime_copies.iter().filter(|_| !is_booked) {
                lifetime.block_count = lifetime.block_count.min(blocks.start);
            }
            (lifetime.block_count > 0).then_some(lifetime)
        });
        self.history.granted_lifetime = granted.unwrap_or_default();
    }

    /// Returns `None` unless the request asked for a lifetime.
    pub fn get_granted_lifetime(&self) -> Option<GrantedLifetime> {
        let granted = self.history.granted_lifetime;
        // The lease of a finished answer has no prompt.
        let is_requested =
            self.submission.prompt.cache_hints.lifetime.is_some() || granted.block_count > 0;
        is_requested.then(|| GrantedLifetime {
            tokens: granted
                .block_count
                .saturating_mul(self.submission.block_tokens),
            seconds: granted.duration.as_secs() as u32,
        })
    }

    /// Returns whether `worker` computes for the live attempt: a prefill segment that has not
    /// finished or, once all have, the sequence.
    pub fn has_engine_task(&self, worker: NodeId) -> bool {
        self.attempt
            .find_participant(worker)
            .is_some_and(|index| match index {
                0 => !self.attempt.has_pending_participant(),
                _ => self.phase == Phase::Prefilling && self.attempt.participants[index].is_pending,
            })
    }
}
