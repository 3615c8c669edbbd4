//! What the handshake compares of two nodes' `[model]` sections.

use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::NodeInfo;
use serde::{Deserialize, Serialize};

/// All nodes of a cluster share it, because any worker may hold the blocks of any deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct BlockGeometry {
    block_tokens: u32,
    bytes_per_token: u32,
}

/// The other settings that change blocks or answers. All nodes of a deployment share them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Weights {
    vocab_size: u32,
    mean_output_tokens: u32,
    engine: EngineKind,
    fingerprint: String,
    weights_digest: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelIdentity {
    geometry: BlockGeometry,
    weights: Weights,
}

impl From<&ModelConfig> for ModelIdentity {
    fn from(model: &ModelConfig) -> Self {
        Self {
            geometry: BlockGeometry {
                block_tokens: model.block_tokens,
                bytes_per_token: model.bytes_per_token,
            },
            weights: Weights {
                vocab_size: model.vocab_size,
                mean_output_tokens: model.mean_output_tokens,
                engine: model.engine,
                fingerprint: model.fingerprint.clone(),
                weights_digest: model.weights_digest.clone(),
            },
        }
    }
}

impl ModelIdentity {
    /// Returns why `listener`, which has this identity, refuses a dialer with `dialer_model`.
    /// `dialer` is absent on a fetch connection, whose block keys already cover the weights.
    pub(crate) fn check_dialer(
        &self,
        listener: &NodeInfo,
        dialer_model: &Self,
        dialer: Option<&NodeInfo>,
    ) -> Result<(), String> {
        let NodeInfo {
            name, deployment, ..
        } = listener;
        if self.geometry != dialer_model.geometry {
            return Err(format!(
                "the [model] sections differ: {name} has {:?}, but the connecting node has {:?}",
                self.geometry, dialer_model.geometry
            ));
        }
        let Some(other) = dialer.map(|dialer| &dialer.deployment) else {
            return Ok(());
        };
        // Without labels, another name is more likely a mistake than a second model.
        if other.name != deployment.name
            && (other.version.is_none() || deployment.version.is_none())
        {
            return Err(format!(
                "the [model] sections differ: {name} has the name {:?}, but the connecting node has \
                 {:?}; two models in one cluster each need a model.version",
                deployment.name, other.name
            ));
        }
        if other == deployment && self.weights != dialer_model.weights {
            return Err(format!(
                "the [model] sections of {deployment} differ: {name} has {:?}, but the connecting \
                 node has {:?}; other weights need another model.version",
                self.weights, dialer_model.weights
            ));
        }
        Ok(())
    }
}
