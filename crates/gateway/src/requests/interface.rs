//! The inputs and outputs of [`super::RequestManager`].

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, CacheScope, DeploymentId, FinishReason, GatewayState, LeaseTerms, NetworkCommand,
    OutputLimits, Prompt, RateKind, RefusalReason, RequestId, ServiceTier, Timestamp,
};
use strum::IntoEnumIterator;

use super::RateStatus;

/// The time from a request's arrival until it is admitted or refused, wherever in the gateway it then
/// waits. It leaves 20 of a refusal's 50 ms for being scheduled and for delivery.
pub const REFUSAL_CUTOFF: Duration = Duration::from_millis(30);

/// The least time left for the final error to reach the client, which is 1% of the timeout.
const MIN_DELIVERY_MARGIN: Duration = Duration::from_millis(25);
/// The most time left for the final error to reach the client.
const MAX_DELIVERY_MARGIN: Duration = Duration::from_millis(100);

/// Returns the time after which a request with `timeout` fails, so that its error still arrives.
pub(crate) fn subtract_delivery_margin(timeout: Duration) -> Duration {
    timeout.saturating_sub((timeout / 100).clamp(MIN_DELIVERY_MARGIN, MAX_DELIVERY_MARGIN))
}

/// A valid, hashed request.
#[derive(Clone, Debug)]
pub struct Submission {
    pub id: RequestId,
    /// Among the choices of one response. Only the first is charged for the request and its prompt.
    pub choice_index: u32,
    pub choice_count: u32,
    /// When the request's last byte arrived. The refusal cutoff and the deadline start here.
    pub arrived_at: Timestamp,
    /// The version for which `prompt` is hashed, and its block size.
    pub deployment: DeploymentId,
    pub block_tokens: u32,
    pub prompt: Arc<Prompt>,
    /// The scheduler chooses among these and `deployment`. Without any, that one serves at any share.
    pub other_versions: Vec<PromptVersion>,
    pub limits: OutputLimits,
    /// A stop string or stop token can end the answer.
    pub has_stop_condition: bool,
    pub scope: CacheScope,
    /// Lower goes first.
    pub priority: i64,
    pub service_tier: ServiceTier,

    /// The deadline, from `arrived_at`.
    pub timeout: Duration,
    /// The client reads the tokens as they come, so they pass through the playout buffer.
    pub is_streaming: bool,
    /// Present if the request continues one that another gateway may have admitted.
    pub resumption: Option<Resumption>,
    /// Present if another gateway may attach to the answer, or revoke it.
    pub lease: Option<LeaseTerms>,
    /// It is a background response, whose `lease` follows the choice of its version.
    pub expects_background_lease: bool,
    /// How often the client has sent the request before, if it says so.
    pub retry_count: Option<u32>,
}

/// The fields of a [`Submission`] that differ between the versions of a model.
#[derive(Clone, Debug)]
pub struct PromptVersion {
    pub deployment: DeploymentId,
    pub block_tokens: u32,
    pub prompt: Arc<Prompt>,
}

impl Submission {
    /// Yields each version's prompt and block size.
    pub(super) fn iter_prompts_mut(&mut self) -> impl Iterator<Item = (&mut Arc<Prompt>, u32)> {
        let others = self
            .other_versions
            .iter_mut()
            .map(|other| (&mut other.prompt, other.block_tokens));
        std::iter::once((&mut self.prompt, self.block_tokens)).chain(others)
    }

    pub(super) fn is_background(&self) -> bool {
        self.expects_background_lease || self.lease.as_ref().is_some_and(LeaseTerms::is_background)
    }

    /// Returns how many further choices wait for this one's version, and may be admitted by its admission.
    pub(super) fn count_dependent_choices(&self) -> u32 {
        match self.other_versions.is_empty() || self.service_tier.is_flex() {
            true => 0,
            false => self.choice_count.saturating_sub(1),
        }
    }

    pub(super) fn count_prompt_tokens(&self) -> u32 {
        self.prompt.get_token_count(self.block_tokens)
    }
}

/// The prompt of the previous turn of a conversation, as far as a response id has room for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CachedPrefix {
    /// [`DeploymentId::to_tag`] of the version that has `first_key`.
    pub deployment_tag: u16,
    pub first_key: BlockKey,
    pub token_count: u32,
}

/// What a client knows of the first attempt of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resumption {
    /// [`super::RequestManager::get_epoch_token`] at that attempt.
    WithToken(Option<u64>),
    /// The same for a choice of a response that has been admitted, as for a version that has since stopped. It is
    /// never refused.
    Resubmitted(Option<u64>),
    /// Like `Resubmitted`, for a background response whose first gateway has charged its request and its prompt.
    Restarted(Option<u64>),
    /// The attempt began `elapsed` ago.
    WithoutResponse { elapsed: Duration },
}

/// Why a request was not admitted. No prefill work was done for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::EnumIter)]
pub enum Refusal {
    /// A scheduler refused it. Never [`RefusalReason::Unavailable`].
    #[strum(disabled)]
    Scheduler(RefusalReason),
    /// It does not fit into this limit of its tenant.
    RateLimit(RateKind),
    /// The planned workers rejected their reservations.
    WorkersBusy,
    /// It was submitted too long after its arrival to be admitted in time.
    GatewayOverload,
    /// No scheduler or no worker answered in time.
    Unavailable,
    /// Only `/health` returns it.
    #[strum(disabled)]
    Draining,
}

impl Refusal {
    /// Returns each `error.code` with which a completion request can be refused, at least once.
    pub(crate) fn iter_codes() -> impl Iterator<Item = &'static str> {
        (Self::iter().map(Self::as_str)).chain(RefusalReason::iter().map(RefusalReason::as_str))
    }

    /// Returns whether the HTTP status is 429. Otherwise it is 503.
    pub fn is_overload(self) -> bool {
        !matches!(self, Self::Unavailable | Self::Draining)
    }

    /// Returns the `error.code` and metric label.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Scheduler(reason) => reason.as_str(),
            Self::Unavailable => "unavailable",
            Self::RateLimit(_) => kvfleet_protocol::RATE_LIMIT_CODE,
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
    /// Its workers or every scheduler failed, and the bounded retries found no others (HTTP 502).
    RetriesExhausted,
    /// The same for a flex request of which no attempt has started. Clients see no difference.
    NeverStarted,
    /// Engines failed repeatedly while they ran it, so it may be the cause (HTTP 502).
    EngineFailed,
    /// An engine found it invalid, for the given cause (HTTP 400).
    EngineRejected(Box<str>),
    /// No reachable worker has the answer that it resumes (HTTP 502).
    StreamLost,
    /// Another request has attached to its answer (HTTP 502).
    Superseded,
    /// Its response was cancelled or deleted (HTTP 410).
    Revoked,
    /// The response store failed or did not answer in time (HTTP 502).
    StoreFailed,
}

impl Failure {
    /// Returns the `error.code` and metric label.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::DeadlineExceeded => "deadline_exceeded",
            Self::RetriesExhausted | Self::NeverStarted => "retries_exhausted",
            Self::EngineFailed => "engine_failed",
            Self::EngineRejected(_) => "engine_rejected",
            Self::StreamLost => "stream_lost",
            Self::Superseded => "stream_superseded",
            Self::Revoked => "response_cancelled",
            Self::StoreFailed => "store_failed",
        }
    }
}

/// The prompt's first `tokens` stay cached for `seconds`. Responses have it as `usage.cache_lifetime`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct GrantedLifetime {
    pub tokens: u32,
    pub seconds: u32,
}

/// A request yields `Refused`, or `Admitted`, any number of `Tokens`, then `Completed` or `Failed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestEvent<'a> {
    /// `after` runs from arrival.
    Admitted {
        after: Duration,
        /// The version that computes the whole answer.
        deployment: DeploymentId,
    },
    /// At least one token, and not the last.
    Tokens(&'a [u32]),
    Completed {
        /// Ends with the last token. Empty only after `complete_early`.
        tokens: &'a [u32],
        finish_reason: FinishReason,
        /// Prompt tokens minus those computed for this request.
        cached_tokens: u32,
        /// Present if the request asked for a lifetime.
        lifetime: Option<GrantedLifetime>,
        /// More than 1 if the request moved to other workers after admission.
        started_attempt_count: u32,
    },
    Refused {
        refusal: Refusal,
        retry_after: Duration,
    },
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
        /// The answer so far, with the tokens that the playout buffer holds back.
        received_tokens: &'a [u32],
        /// Present with the first token and with a terminal event, also a failure. An admission has the count
        /// of its plan.
        cached_tokens: Option<u32>,
        /// Present with the first token, if the request asked for a lifetime.
        lifetime: Option<GrantedLifetime>,
        /// Present with an admission or a refusal, if the tenant has limits.
        rate_statuses: Option<Box<[RateStatus]>>,
        /// The deadline without the delivery margin. An attached request has that of its lease.
        failure_time: Timestamp,
        /// The request has taken admission credit, which covers the choices that wait for its version.
        is_credited: bool,
    },
    /// One of several choices has started or finished a prefill. Another choice may get its first token earlier.
    CacheUsage {
        context: &'a mut C,
        cached_tokens: u32,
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
    /// Those of them that were flex attempts, and yielded.
    pub preemption_count: u64,
    /// What the plans of started attempts left to compute for answers that had tokens.
    pub resumed_prefill_tokens: u64,
    /// Requests that attached to the lease of an answer.
    pub attachment_count: u64,
    /// Workers that went silent or disconnected while they had attempts.
    pub worker_failure_count: u64,
}

/// What the rest of a gateway needs to know of its state machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct ManagerStatus {
    /// A scheduler is ready, most of its workers are connected, and they answer.
    pub is_ready: bool,
    /// A request that is submitted after its refusal cutoff may still be admitted.
    pub has_credit: bool,
    /// The most tokens, prompt and answer together, that the workers can hold for one request, or 0
    /// until a scheduler knows.
    pub max_context_tokens: u32,
    pub waiting_flex_count: usize,
    /// The gateways of the cluster: 2 if the schedulers do not count them, and 0 without a scheduler.
    pub gateway_count: u32,
    pub state: GatewayState,
    pub counters: RequestCounters,
}
