//! Names of the model versions that a cluster serves. See `journal/deployments.md`.

use std::fmt;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub const DEFAULT_MODEL_NAME: &str = "kvfleet-sim";

/// One version of one model.
///
/// Invariant: two nodes with a control connection and equal deployments compute equal blocks and
/// answers. The handshake refuses any other pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    pub name: String,
    pub version: Option<String>,
}

/// A hash of a [`Deployment`], for the messages of each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeploymentId(u64);

impl Deployment {
    pub fn get_id(&self) -> DeploymentId {
        let version = self.version.as_deref().unwrap_or_default();
        let name_hash = XxHash3_64::oneshot(self.name.as_bytes());
        DeploymentId(XxHash3_64::oneshot_with_seed(name_hash, version.as_bytes()))
    }
}

impl Default for Deployment {
    fn default() -> Self {
        Self {
            name: DEFAULT_MODEL_NAME.to_owned(),
            version: None,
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
