//! Names of the model versions that a cluster serves. See `journal/deployments.md`.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub const DEFAULT_MODEL_NAME: &str = "kvfleet-sim";

/// One version of one model.
///
/// Invariant: nodes with equal [`DeploymentId`]s compute equal blocks and answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    pub name: String,
    pub version: Option<String>,
    pub block_tokens: u32,
    pub bytes_per_token: u32,
    /// A hash of the other settings that change blocks or answers. It is 0 for the default settings.
    pub digest: u64,
    /// No part of its identity. With `None`, a scheduler uses its own.
    pub targets: Option<LatencyTargets>,
    /// Its workers' `worker.stream_interval`, and no part of its identity. With `None`, a gateway uses its own.
    #[serde(default)]
    pub stream_interval: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyTargets {
    pub first_token: Duration,
    pub token_interval: Duration,
}

/// The most choices of one request.
pub const MAX_CHOICE_COUNT: u32 = 16;

/// What a scheduler tells gateways of a deployment that has workers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeploymentState {
    pub deployment: Deployment,
    /// It has an active worker of each role.
    pub is_ready: bool,
    /// It has an active worker of any role. Release 0.5.0 omits it.
    #[serde(default)]
    pub has_workers: bool,
    /// Its share of the new sessions of its model, from 0 to 1.
    pub share: f32,
    /// The most tokens of one request that a worker of each role can hold, or 0 if unknown.
    pub max_context_tokens: u32,
    /// The memory in tokens of the largest [`MAX_CHOICE_COUNT`] decode workers.
    pub decode_memories: Vec<u64>,
    /// None of those workers holds a common prefix only once. Release 0.5.0 omits it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_prefix_sharing: bool,
}

/// A hash of a [`Deployment`], for the messages of each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeploymentId(u64);

impl DeploymentId {
    /// Tells the versions of one name apart where a collision costs only a cache miss.
    pub fn to_tag(self) -> u16 {
        self.0 as u16
    }
}

impl Deployment {
    pub fn get_id(&self) -> DeploymentId {
        let version = self.version.as_deref().unwrap_or_default();
        let name_hash = XxHash3_64::oneshot(self.name.as_bytes());
        let label_hash = XxHash3_64::oneshot_with_seed(name_hash, version.as_bytes());
        let fields = [
            self.block_tokens.into(),
            self.bytes_per_token.into(),
            self.digest,
        ]
        .map(u64::to_le_bytes);
        DeploymentId(XxHash3_64::oneshot_with_seed(
            label_hash,
            fields.as_flattened(),
        ))
    }

    pub fn get_block_bytes(&self) -> u64 {
        u64::from(self.block_tokens) * u64::from(self.bytes_per_token)
    }
}

impl Default for Deployment {
    fn default() -> Self {
        Self {
            name: DEFAULT_MODEL_NAME.to_owned(),
            version: None,
            block_tokens: 512,
            bytes_per_token: 4,
            digest: 0,
            targets: None,
            stream_interval: None,
        }
    }
}

impl Default for DeploymentId {
    fn default() -> Self {
        Deployment::default().get_id()
    }
}

impl fmt::Display for Deployment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.version {
            Some(version) => write!(formatter, "{}@{version}", self.name),
            None => self.name.fmt(formatter),
        }
    }
}

impl fmt::Display for DeploymentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
