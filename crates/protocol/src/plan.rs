//! What gateways and schedulers exchange.

use std::num::{NonZeroU16, NonZeroU32};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    AttemptId, BlockOwner, BlockRange, CacheHints, CacheLifetime, CacheScope, Chain, DeploymentId,
    LogPosition, NodeId, OutputLimits, RemoteSource, Retention, TenantId,
};

/// The most prefill workers that compute one prompt.
pub const MAX_PREFILL_SEGMENTS: usize = 8;
/// The longest retry delay that the OpenAI and Anthropic SDKs obey.
pub const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);
/// The `due_after` of every flex assignment. Workers serve the earliest due time first, so equal values keep
/// the order of the gateways' queues. It is so long that no rule for overdue work applies.
pub const FLEX_DUE_AFTER: Duration = Duration::from_secs(24 * 60 * 60);

/// A request's `service_tier`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceTier {
    /// It has no latency targets, and gets only the capacity that other requests leave spare.
    Flex,
    /// Any other tier of OpenAI or Anthropic, which keep adding names.
    #[default]
    #[serde(other)]
    Default,
}

impl ServiceTier {
    pub fn is_flex(self) -> bool {
        self == Self::Flex
    }

    pub fn is_default(&self) -> bool {
        *self == Self::Default
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Default => "default",
            Self::Flex => "flex",
        }
    }
}

/// The order in which new requests get capacity. Each variant after the first gets what the earlier ones
/// leave spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precedence {
    #[default]
    FirstAttempt,
    /// Its client has sent it before, and it was refused or failed.
    Retry,
    /// It has [`ServiceTier::Flex`], on any attempt.
    Flex,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanRequest {
    pub attempt: AttemptId,
    pub deployment: DeploymentId,
    pub tenant: TenantId,
    /// With `tenant`, the fields of the blocks' [`BlockOwner`].
    pub salt: u64,
    pub deletion_epoch: u64,
    /// As in [`crate::Prompt`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_position: Option<Arc<LogPosition>>,
    /// The tenant's fair share is in proportion to this, or to 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant_weight: Option<NonZeroU16>,
    /// Lower goes first.
    pub priority: i64,
    #[serde(default)]
    pub precedence: Precedence,
    pub chain: Chain,
    /// The chain of the estimate on which the request was admitted. Later estimates of the same text
    /// have these keys, and none of `chain`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub estimate_chain: Option<Chain>,
    /// Set for the estimate of a follow-up, whose only real key is the first. The holders of that block are
    /// assumed to have this many blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assumed_cached_blocks: Option<u32>,
    pub prompt_tokens: u32,
    pub limits: OutputLimits,
    #[serde(default, skip_serializing_if = "CacheHints::is_empty")]
    pub cache_hints: CacheHints,
    /// What is left of the time-to-first-token target.
    pub first_token_budget: Duration,
    /// What is left of the request's deadline.
    pub deadline_after: Duration,
    /// The request was admitted earlier, so load shedding does not apply to it.
    pub is_admitted: bool,
    /// The request was admitted before it had workers. It is never refused, and is placed like a
    /// new one.
    pub is_credited: bool,
    /// Set in a flex request while its gateway has a preempted answer of `deployment`, this one or another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_preempted_answer: bool,
    /// The gateway's mean round trip to schedulers and workers.
    pub round_trip: Duration,
    /// Workers that this attempt must not use, as participants or as sources. They are sorted. Most
    /// requests repeat them, so a scheduler restores them from the last `new_excluded_workers`.
    #[serde(skip)]
    pub excluded_workers: Arc<[NodeId]>,
    /// `excluded_workers`, if they differ from those of the previous request on the connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_excluded_workers: Option<Arc<[NodeId]>>,
    /// Workers that rejected or aborted an earlier attempt: sources, but not participants.
    pub busy_workers: Vec<NodeId>,
    /// The other versions of the model, among which the scheduler chooses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_versions: Vec<RequestVersion>,
}

/// The fields of a [`PlanRequest`] that differ between the versions of a model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestVersion {
    pub deployment: DeploymentId,
    pub chain: Chain,
    pub prompt_tokens: u32,
}

impl PlanRequest {
    /// Yields the request for each version alone, beginning with that of `deployment`.
    pub fn iter_versions(&self) -> impl Iterator<Item = Self> {
        let first = Self {
            other_versions: Vec::new(),
            ..self.clone()
        };
        std::iter::once(first.clone()).chain(self.other_versions.iter().map(move |version| Self {
            deployment: version.deployment,
            chain: version.chain.clone(),
            prompt_tokens: version.prompt_tokens,
            ..first.clone()
        }))
    }

    /// Returns whether the request continues after the loss of an attempt that had started.
    pub fn is_resumed(&self) -> bool {
        self.is_admitted && !self.is_credited
    }

    pub fn get_owner(&self) -> BlockOwner {
        let (tenant, salt) = (self.tenant, self.salt);
        BlockOwner {
            scope: CacheScope { tenant, salt },
            epoch: self.deletion_epoch,
            is_salted_value: false,
        }
    }
}

/// What a scheduler tells the homes of a request's blocks about their value: the requests before it,
/// even if their blocks were evicted, and any lifetime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHistory {
    /// The earlier turns of the request's session, or 0 if none is known.
    pub use_count: u8,
    /// The last of them had at least this many of the request's blocks.
    pub reused_block_count: u32,
    /// The time since that one.
    pub idle_for: Duration,
    /// The same for all turns and homes of the session, so that workers that keep only some of several
    /// equally valuable sessions keep the same ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session_hash: Option<u8>,
    /// What was granted of [`CacheHints::lifetime`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lifetime: Option<CacheLifetime>,
}

/// Where the blocks of one range come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FetchStep {
    pub blocks: BlockRange,
    /// Tried in order. The worker's own id means its own SSD. When all fail, or with none, a
    /// prefill worker computes the blocks and a decode worker aborts the attempt.
    #[serde(deserialize_with = "deserialize_sources")]
    pub sources: SmallVec<[NodeId; 2]>,
}

/// `SmallVec` allocates whatever length the input declares; `Vec` bounds that allocation.
fn deserialize_sources<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<SmallVec<[NodeId; 2]>, D::Error> {
    Vec::deserialize(deserializer).map(SmallVec::from_iter)
}

/// How one worker obtains blocks `0..block_count` of a chain, and how it keeps them.
///
/// Blocks in its DRAM, or on their way there for another request, are used first. The rest
/// follow `fetches`. A block in no step comes from the local SSD, or else is computed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub worker: NodeId,
    pub block_count: u32,
    /// Sorted and disjoint.
    pub fetches: Vec<FetchStep>,
    /// The sources in `fetches` that are in other domains.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remote_sources: Vec<RemoteSource>,
    pub retention: Retention,
    /// Ranges kept as home copies whatever `retention` says.
    pub home_ranges: Vec<BlockRange>,
    /// When the worker is predicted to hold every block and, for decode, the memory. Only
    /// schedulers use it.
    pub ready_after: Duration,
    /// Compute, link and SSD queues serve the earliest due time first. Zero gives FIFO order.
    pub due_after: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// One assignment for each segment, on distinct workers, with growing `block_count`. The last
    /// covers every full block and also computes the tail. With more than one, the prompt is
    /// split and each computed token costs the split overhead.
    pub prefill: Vec<Assignment>,
    pub decode: Assignment,
    /// The blocks that prefill holds or fetches, and so does not compute.
    pub cached_blocks: u32,
    /// How many of `cached_blocks` other attempts have yet to compute. If those end, this one computes them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_flight_blocks: Option<NonZeroU32>,
    pub history: ChainHistory,
    /// The homes of granted blocks that need a [`PoolOrder::Copy`]. Every scheduler that learns of
    /// the admission sends those orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lifetime_copies: Vec<(NodeId, BlockRange)>,
    /// Workers serve a flex plan after all others, and leave it out of the load that those are planned on.
    #[serde(default, skip_serializing_if = "ServiceTier::is_default")]
    pub service_tier: ServiceTier,
    /// Whether a worker rejects a reservation that would be late or make accepted work late.
    pub is_admission_checked: bool,
    /// If the sequence does not fit its decode worker, that worker aborts sequences of this tenant,
    /// which holds more than its share of the decode memory.
    pub preempted_tenant: Option<TenantId>,
    pub predicted_first_token_after: Duration,
    /// Workers stop an attempt that cannot produce its first token in this time.
    pub first_token_limit: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumIter)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The scheduler does not know the load yet, or reaches no worker of one role. The gateway
    /// tries the next scheduler.
    Unavailable,
    DecodeOverload,
    /// The tenant, priority or prompt length is over its share of an overloaded fleet. For a flex request,
    /// another tenant may find spare capacity.
    OverFairShare,
    /// The answer cannot end before the deadline.
    DeadlineTooShort,
    /// Plan requests arrive faster than the scheduler decides them, or this one has expired.
    SchedulerOverload,
    /// No flex request can start now. A gateway queues the request if it is likely to start in time.
    NoSpareCapacity,
    #[serde(other)]
    PrefillOverload,
}

impl RefusalReason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::PrefillOverload => "prefill_overload",
            Self::DecodeOverload => "decode_overload",
            Self::OverFairShare => "over_fair_share",
            Self::DeadlineTooShort => "deadline_too_short",
            Self::SchedulerOverload => "scheduler_overload",
            Self::NoSpareCapacity => "no_spare_capacity",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanReply {
    pub attempt: AttemptId,
    /// The version that `result` is for. If all of them refuse, it is the preferred one.
    pub deployment: DeploymentId,
    pub result: Result<Arc<Plan>, RefusalReason>,
    /// For a shed request, the forecast time until there is room for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<NonZeroU16>,
    #[serde(default, skip_serializing_if = "FlexHints::is_empty")]
    pub flex_hints: FlexHints,
}

/// What a gateway needs to queue a refused flex request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FlexHints {
    /// The version that the request's session belongs on, if it has a session and several versions.
    pub session_deployment: Option<DeploymentId>,
    /// The longest prompt that would fit if all flex sequences ended. Present if decode memory is the cause.
    pub max_prompt_tokens: Option<u32>,
}

impl FlexHints {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A scheduler's heartbeat to a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SchedulerHeartbeat {
    /// It knows the workers' load and can decide.
    pub is_ready: bool,
    /// It has finished the first resync of its workers. Gateways prefer such a scheduler.
    pub is_index_complete: bool,
    /// Workers that it can plan with now.
    pub active_worker_count: u32,
    /// The connected gateways, or 0 if it does not say.
    pub gateway_count: u32,
    /// It has started without [`crate::TrafficRules`], and has not yet read those of a majority.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_rules: bool,
}

/// A gateway's share of a deployment's headroom, within which it admits requests whose plans are late.
/// It replaces the gateway's earlier credit for that deployment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AdmissionCredit {
    pub deployment: DeploymentId,
    /// Uncached tokens, each with the time of a prompt's first.
    pub prefill_tokens: u64,
    /// As in [`crate::WorkerProfile`], but measured.
    pub prefill_context_tokens: u32,
    /// The mean rate of a prefill worker at the start of a prompt, or 0 if it is unknown.
    pub worker_tokens_per_second: u64,
    /// Context tokens.
    pub decode_tokens: u64,
    /// The tenants that are over their share, and may not use the credit.
    pub shed_tenants: Vec<TenantId>,
    /// From receipt.
    pub valid_for: Duration,
}

impl AdmissionCredit {
    /// The longest stall of a gateway or of its schedulers that credit covers. It also bounds what a
    /// gateway admits after its schedulers have died.
    pub const MAX_STALL: Duration = Duration::from_millis(400);
    /// Covers the 100 ms between two grants, [`Self::MAX_STALL`] and the wait for a plan.
    pub const LIFETIME: Duration = Duration::from_millis(550);
}

/// Changes to the set of workers that a gateway keeps connections to. The first one on a
/// connection lists every worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MembershipUpdate {
    pub added: Vec<NodeId>,
    pub removed: Vec<NodeId>,
}

/// A scheduler's order to a worker, outside any request. Orders are hints and get no reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all orders are copies")]
pub enum PoolOrder {
    /// Fetch the blocks that are not held, at background priority, and keep all of them as
    /// `retention` says. With no sources, this only promotes or refreshes held blocks.
    Copy {
        chain: Chain,
        step: FetchStep,
        /// More steps of the same kind. They share the order because a chain can have megabytes.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        further_steps: Vec<FetchStep>,
        retention: Retention,
        owner: BlockOwner,
        /// The size of each block, which can be of another deployment than the worker.
        block_bytes: u64,
        /// The time since a request used the blocks. The order itself is no use of them.
        idle_for: Duration,
        /// The sources may compute the blocks for this long, which the copy's timeout excludes.
        #[serde(default, skip_serializing_if = "Duration::is_zero")]
        ready_after: Duration,
        /// That of the request whose blocks get a home.
        history: ChainHistory,
    },
    /// Remove unpinned copies: surplus ones, and with `includes_home` those of every tier.
    Drop {
        chain: Chain,
        blocks: BlockRange,
        includes_home: bool,
    },
}
