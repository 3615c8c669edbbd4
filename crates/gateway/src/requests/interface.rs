//! The inputs and outputs of [`super::RequestManager`].

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    CacheScope, FinishReason, NetworkCommand, OutputLimits, Prompt, RefusalReason, RequestId,
    Timestamp,
};

/// The longest wait for a plan, from arrival. It leaves time to deliver a refusal in 50 ms.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_millis(40);

/// A valid, hashed request.
#[derive(Clone, Debug)]
pub struct Submission {
    pub id: RequestId,
    /// When the request's last byte arrived. The admission window and the deadline start here.
    pub arrived_at: Timestamp,
    pub prompt: Arc<Prompt>,
    pub limits: OutputLimits,
    pub scope: CacheScope,
    /// Lower goes first.
    pub priority: i64,
    /// The deadline, from `arrived_at`.
    pub timeout: Duration,
}

/// Why a request was not admitted. No prefill work was done for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// A scheduler refused it. Never [`RefusalReason::Unavailable`].
    Scheduler(RefusalReason),
    /// The planned workers rejected their reservations.
    WorkersBusy,
    /// It was submitted too long after its arrival to be admitted in time.
    GatewayOverload,
    /// No scheduler or no worker answered in time.
    Unavailable,
    Draining,
}

impl Refusal {
    /// Returns whether the HTTP status is 429. Otherwise it is 503.
    pub fn is_overload(self) -> bool {
        !matches!(self, Self::Unavailable | Self::Draining)
    }

    /// Returns the `error.code` and metric label.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Scheduler(reason) => reason.as_str(),
            Self::Unavailable => "unavailable",
            Self::WorkersBusy => "workers_busy",
            Self::GatewayOverload => "gateway_overload",
            Self::Draining => "draining",
        }
    }
}

/// Why an admitted request did not complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The answer cannot end before the deadline (HTTP 504).
    DeadlineExceeded,
    /// Its workers failed, and the bounded retries found no others (HTTP 502).
    RetriesExhausted,
    /// Engines failed repeatedly while they ran it, so it may be the cause (HTTP 502).
    EngineFailed,
    /// An engine found it invalid, for the given cause (HTTP 400).
    EngineRejected(Box<str>),
}

impl Failure {
    /// Returns the `error.code` and metric label.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::DeadlineExceeded => "deadline_exceeded",
            Self::RetriesExhausted => "retries_exhausted",
            Self::EngineFailed => "engine_failed",
            Self::EngineRejected(_) => "engine_rejected",
        }
    }
}

/// A request yields `Refused`, or `Admitted`, any number of `Tokens`, then `Completed` or `Failed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestEvent<'a> {
    /// `after` runs from arrival. It exceeds [`ADMISSION_TIMEOUT`] only if the gateway stalled.
    Admitted {
        after: Duration,
    },
    /// At least one token, and not the last.
    Tokens(&'a [u32]),
    Completed {
        /// Ends with the last token. Empty only after `complete_early`.
        tokens: &'a [u32],
        finish_reason: FinishReason,
        /// Prompt tokens minus those computed for this request.
        cached_tokens: u32,
        /// More than 1 if the request moved to other workers after admission.
        started_attempt_count: u32,
    },
    Refused(Refusal),
    Failed(Failure),
}

impl RequestEvent<'_> {
    pub fn is_terminal(&self) -> bool {
        !matches!(self, Self::Admitted { .. } | Self::Tokens(_))
    }
}

#[derive(Debug)]
pub enum Output<'a, C> {
    Network(NetworkCommand),
    /// `context` is the value given to `submit`. It is dropped after the terminal event, by the
    /// next `poll_output`.
    Request {
        id: RequestId,
        context: &'a mut C,
        event: RequestEvent<'a>,
    },
}

/// Totals since the start, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestCounters {
    /// Plan requests repeated to another scheduler because the first was silent.
    pub hedge_count: u64,
    /// Requests that were admitted on credit.
    pub credited_count: u64,
    /// Reservations that a worker rejected or did not answer in time.
    pub failed_reservation_count: u64,
    /// Started attempts that were abandoned for a new plan.
    pub migration_count: u64,
    /// Workers that went silent or disconnected while they had attempts.
    pub worker_failure_count: u64,
}
