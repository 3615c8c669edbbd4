//! Everything that travels on a control connection.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lease::DELTA_PART_BYTES;
use crate::{
    AbortReason, AdmissionCredit, AnswerDeltas, AttemptId, DeletionMessage, DeploymentId,
    DeploymentState, DescriptionPart, FetchTrace, GatewayReport, HandoverMessage, LeaseMessage,
    LookupMessage, MembershipUpdate, NodeId, Plan, PlanReply, PlanRequest, PoolOrder, RateAmounts,
    RateUpdate, RejectionReason, RemoteSource, RequestId, Reservation, RoleAuthority, RoleProposal,
    RuleSync, SchedulerHeartbeat, StreamKey, TenantId, TokenBatch, TrafficRules, TrafficSummary,
    WorkerReport, count_delta_bytes,
};

/// The blocks of a snapshot that the first report of a stream carries.
pub const INITIAL_SNAPSHOT_BLOCKS: u32 = 512;

/// A node ignores a message that its sender's role does not send.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    // Gateway to scheduler.
    PlanRequest(Arc<PlanRequest>),
    /// To the scheduler that made the plan: every worker accepted it.
    PlanAdmitted(AttemptId),
    /// To the other schedulers, which book the plan in place of any of their own for the attempt.
    PlanShared(Arc<PlanRequest>, Arc<Plan>),
    /// The attempt lost a hedge, was rejected or was abandoned before its first token.
    PlanCancelled(AttemptId),
    /// A rate limit has refused the planned request, so it is no demand. `PlanCancelled` follows.
    DemandWithdrawn(RequestId),
    /// To every scheduler, once a second.
    TrafficSummary(Box<TrafficSummary>),
    GatewayReport(Box<GatewayReport>),
    /// It follows the `RateUpdates` with the attempt's charge, and asks for a `RateReceipt`.
    RateQuery(AttemptId, TenantId),

    // Scheduler to gateway.
    PlanReply(PlanReply),
    /// In place of the reply to a request with a log position: a deletion that the position lacks
    /// may cover the request.
    ObsoleteEpoch(AttemptId),
    SchedulerHeartbeat(SchedulerHeartbeat),
    Membership(MembershipUpdate),
    /// Sent when it changes, ahead of the heartbeat.
    Deployments(Arc<[DeploymentState]>),
    Credit(Box<AdmissionCredit>),
    /// The tenant's totals when the scheduler read the query. That orders concurrent charges of gateways.
    RateReceipt(AttemptId, Box<RateAmounts>),
    /// A pool has no worker that serves, and one is switching to it. Sent each second, so that
    /// admitted requests wait for the switch.
    PoolRefilling,
    /// Whether an overloaded gateway may fail `/health`. Sent when it changes.
    WithdrawalPermit {
        is_granted: bool,
    },

    /// Between a gateway and a scheduler.
    Lookup(Box<LookupMessage>),
    /// The same. Gateways relay the newest rules between the schedulers.
    TrafficRules(Box<TrafficRules>),
    /// The same. Schedulers relay what is new to them to the gateways.
    RateUpdates(Arc<[RateUpdate]>),

    /// Between two schedulers.
    RuleSync(Box<RuleSync>),

    // Gateway to worker.
    Reserve(Box<Reservation>),
    /// The request is admitted: fetch and compute. This and `Activate` name the deployment with which
    /// it was admitted, and a worker of another one aborts the attempt.
    Start(AttemptId, DeploymentId),
    /// To the decode worker: every prefill segment has finished, so the sequence may run as soon
    /// as the worker holds every block.
    Activate(AttemptId, DeploymentId),
    /// Frees all that the attempt holds. A prefill worker gets it at the first token, and keeps
    /// its blocks pinned for the handoff until then.
    Release(AttemptId),
    /// To the decode worker, ahead of `Release`: the answer has met a stop string. The worker reports
    /// that as an end of sequence, from which schedulers learn the lengths of answers.
    StopMatched(AttemptId),
    /// Ahead of `Start`: asks for a `FetchTrace` of each fetch of the attempt.
    TraceFetches(AttemptId),
    /// To the former decode worker of an answer that has a lease on another one: drops the lease of that attempt.
    LeaseMoved(AttemptId, StreamKey),
    /// Asks for a `DescriptionPart`.
    DescriptionRequest {
        offset: usize,
    },
    /// Ahead of `DescriptionLoaded`: the digest of the tokenizer and the chat template that the worker's label is bound to.
    PromptFormat(u64),
    /// The gateway can serve the worker's deployment.
    DescriptionLoaded,

    // Worker to gateway.
    ReserveReply(AttemptId, Result<(), RejectionReason>),
    /// `computed_tokens` excludes the split overhead.
    PrefillFinished {
        attempt: AttemptId,
        computed_tokens: u32,
    },
    Tokens(TokenBatch),
    /// The worker has dropped the attempt. Tokens that it sent earlier remain valid.
    Aborted(AttemptId, AbortReason),
    /// The engine found the request invalid, so no other worker would serve it. `Aborted` follows.
    EngineRejected {
        attempt: AttemptId,
        cause: Box<str>,
    },
    DescriptionPart(Box<DescriptionPart>),
    FetchTrace(Box<FetchTrace>),

    /// Between a gateway and a worker that share attempts, when nothing else was sent.
    Heartbeat,
    /// From a decode worker, and from a gateway as part of a lease.
    AnswerDeltas(Box<AnswerDeltas>),
    /// Between a gateway and a worker.
    Lease(Box<LeaseMessage>),

    // Worker to scheduler.
    Report(Box<WorkerReport>),

    // Scheduler to worker.
    /// A clock value for the worker to echo.
    Ping(u64),
    /// The scheduler ignores the worker for this reason.
    JoinRefused(Box<str>),
    /// The scheduler's active workers, for [`WorkerReport::peer_worker_count`]. Sent with each ping.
    FleetSize {
        worker_count: u32,
        /// The scheduler's gateways, each of which dials the worker.
        gateway_count: usize,
        authority: RoleAuthority,
        /// A drain that has requests lasts at least this long, because a rollout leaves them no other worker.
        min_drain_timeout: Duration,
        /// The prefill and decode workers that the deployment had before some left whose replacements are
        /// expected, or 0 for a role without those. Workers keep this across a restart of the schedulers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expected_role_counts: Option<[u32; 2]>,
    },
    /// Ahead of `FleetSize`, while admitted answers wait for workers of a version in a rollout. A worker
    /// that is told to exit goes on serving until these messages stop.
    DeferDrain,
    /// Ahead of `FleetSize`, while the worker's version needs a worker of the other role before a
    /// rollout may stop the next worker of this one.
    AwaitOtherRole,
    /// The prompt bytes that the scheduler was offered since its last ping, for each active worker.
    /// Sent only with a wear budget, which follows them.
    FleetDemand(u64),
    /// The shortest time between the stream's reports, once its snapshot is complete.
    ReportInterval(Duration),
    /// Asks for a new stream of reports.
    Resync,
    /// Lets the next report carry about this many more blocks of the stream's snapshot. The first
    /// report needs no credit for [`INITIAL_SNAPSHOT_BLOCKS`]. Credits do not add up.
    SnapshotCredit(u32),
    PoolOrder(Box<PoolOrder>),
    ProposeRole(Box<RoleProposal>),
    /// Workers to open fetch connections to, ahead of their first use.
    Preconnect {
        workers: Vec<NodeId>,
    },
    /// Asks for a fetch of padding from `source`, which the worker reports like any fetch.
    Probe {
        source: NodeId,
        /// The source is in another domain. The probe then has one byte, because padding that suits
        /// the workers' own links would fill a shared one.
        is_remote: bool,
    },
    /// Asks for a short fetch of padding from `source` that fills both links, so that they are measured.
    ProbeLink {
        source: NodeId,
    },
    /// The same for the shared links from a source in another domain.
    ProbePath(Box<RemoteSource>),
    /// Asks a worker without requests to measure the speed of its engine.
    ProbeEngine,

    // Between a scheduler and a gateway or a worker.
    Deletion(Box<DeletionMessage>),
    Handover(Box<HandoverMessage>),
}

impl Message {
    /// Returns whether the message may be lost on a connection that stays open. Nothing waits for
    /// such a message, so a backlogged connection drops it to keep room for the others.
    pub fn is_droppable(&self) -> bool {
        match self {
            Self::PlanShared(request, _) => request.new_excluded_workers.is_none(),
            Self::PoolOrder(order) => {
                !matches!(&**order, PoolOrder::Copy { history, .. } if history.lifetime.is_some())
            }
            Self::Preconnect { .. }
            | Self::Probe { .. }
            | Self::ProbeLink { .. }
            | Self::ProbePath(_)
            | Self::ProbeEngine => true,
            _ => false,
        }
    }

    /// Returns whether the message carries the history of an answer. Many of these can be due at once, so
    /// each waits until its connection has written the earlier ones.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Lease(message) => match &**message {
                LeaseMessage::Open(_, lease) => lease.prompt.is_some(),
                LeaseMessage::Attached(_, attachment) => attachment.is_some(),
                _ => false,
            },
            Self::AnswerDeltas(message) => count_delta_bytes(&message.deltas) >= DELTA_PART_BYTES,
            _ => false,
        }
    }
}
