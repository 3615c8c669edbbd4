//! What gateways and workers exchange.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AttemptId, DeploymentId, FinishReason, NodeId, OutputLimits, Plan, Prompt, TenantId};

/// The longest silence of a gateway towards a worker that holds its attempts.
pub const GATEWAY_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Asks a worker to hold capacity for its assignment in `plan`. No work starts before `Start`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reservation {
    pub attempt: AttemptId,
    /// That of the prompt's keys. A worker of another one would store wrong blocks under them.
    pub deployment: DeploymentId,
    pub tenant: TenantId,
    pub prompt: Arc<Prompt>,
    pub plan: Arc<Plan>,
    pub limits: OutputLimits,
    /// A stop string or stop token can end the answer.
    pub has_stop_condition: bool,
    /// Everything that the attempt holds on the worker expires after this time.
    pub deadline_after: Duration,
    /// The request was admitted earlier, so the worker takes it if it fits at all.
    pub is_admitted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RejectionReason {
    OutOfMemory,
    /// The worker is shutting down or changing its role, or its engine is unavailable.
    Draining,
    /// The plan has no valid assignment for this worker, or is for another deployment.
    InvalidPlan,
    /// The prompt's keys may name blocks that a deletion covers.
    ObsoleteEpoch,
    /// The decode engine verifies drafts, and so has no `min_p` or `logit_bias`.
    UnsupportedSampling,
    #[serde(other)]
    WouldBeLate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbortReason {
    /// No source delivered some blocks to the decode worker.
    BlocksUnavailable,
    OutOfMemory,
    Draining,
    /// The first token would come after the plan's `first_token_limit`.
    TooLate,
    /// The engine died, or returned an error, while it had the attempt.
    EngineFailed,
    /// The engine has named the attempt as the cause of its crash.
    CrashedEngine,
    /// A deletion covers the attempt, and the log no longer has its record.
    ObsoleteEpoch,
    /// The flex attempt has yielded its memory to other requests.
    Preempted,
    /// The request was admitted with another deployment than the worker's.
    WrongDeployment,
    /// The reservation was not started, the gateway went silent, or the deadline passed.
    #[serde(other)]
    Expired,
}

/// New tokens of one sequence. It is the most frequent value on the wire, so its keys are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRun {
    #[serde(rename = "a")]
    pub attempt: AttemptId,
    /// The number of tokens that this attempt sent earlier.
    #[serde(rename = "o")]
    pub offset: u32,
    /// At least 1: the finish reason travels with the last token.
    #[serde(rename = "n")]
    pub token_count: u32,
    #[serde(rename = "f", default, skip_serializing_if = "Option::is_none")]
    pub finish_reason: Option<FinishReason>,
}

/// One decode worker's new tokens for one gateway. `tokens` holds the runs' tokens in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TokenBatch {
    pub runs: Vec<TokenRun>,
    pub tokens: Vec<u32>,
    /// A prefill worker sends a batch with only these in place of a heartbeat.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub prefills: Vec<PrefillProgress>,
}

/// Bounds what a prefill has computed, in case its worker is lost before it finishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefillProgress {
    pub attempt: AttemptId,
    /// Includes the running chunk.
    pub started_tokens: u32,
    /// The least time of one block.
    pub time_per_block: Duration,
    /// The attempt has ended, and its prefill has stopped before the end of its segment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
}

/// What consecutive tokens add to an answer that the engine formats. It precedes those tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerDeltas {
    pub attempt: AttemptId,
    /// The index of the first token in the answer, which includes the tokens of earlier attempts.
    pub first_index: u32,
    /// For each token, a JSON object with fields of an OpenAI choice.
    pub deltas: Vec<String>,
}

/// A fetch that has just ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchTrace {
    pub attempt: AttemptId,
    pub source: NodeId,
    /// The blocks that it asked for.
    pub block_count: u32,
    pub duration: Duration,
    /// It ended before the source had answered for every block.
    pub is_abandoned: bool,
}

impl AbortReason {
    /// After any other reason, a started prefill continues while other requests wait for its blocks.
    pub fn stops_prefill(self) -> bool {
        matches!(
            self,
            Self::OutOfMemory
                | Self::Draining
                | Self::Preempted
                | Self::EngineFailed
                | Self::ObsoleteEpoch
        )
    }
}
