//! What the handshake of a control connection compares of two nodes' `[model]` sections. Fetch
//! connections compare nothing, because block keys cover the weights and the geometry.

use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::{DEFAULT_MODEL_NAME, NodeInfo};
use serde::{Deserialize, Serialize};

/// The settings that change blocks or answers. All nodes with one name and version share them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelIdentity {
    block_tokens: u32,
    bytes_per_token: u32,
    vocab_size: u32,
    mean_output_tokens: u32,
    engine: EngineKind,
    fingerprint: String,
    weights_digest: Option<String>,
}

impl From<&ModelConfig> for ModelIdentity {
    fn from(model: &ModelConfig) -> Self {
        Self {
            block_tokens: model.block_tokens,
            bytes_per_token: model.bytes_per_token,
            vocab_size: model.vocab_size,
            mean_output_tokens: model.mean_output_tokens,
            engine: model.engine,
            fingerprint: model.fingerprint.clone(),
            weights_digest: model.weights_digest.clone(),
        }
    }
}

impl ModelIdentity {
    /// Returns why `listener`, which has this identity, refuses `dialer`, which has `dialer_model`.
    pub(crate) fn check_dialer(
        &self,
        listener: &NodeInfo,
        dialer_model: &Self,
        dialer: &NodeInfo,
    ) -> Result<(), String> {
        let (name, deployment, other) = (&listener.name, &listener.deployment, &dialer.deployment);
        // Once accepted, a worker without its config file would evict down to the default capacities.
        if dialer.role.is_worker()
            && (other.name.as_str(), &other.version) == (DEFAULT_MODEL_NAME, &None)
            && other.name != deployment.name
        {
            return Err(format!(
                "the [model] sections differ: {name} has the name {:?}, but the connecting worker has \
                 the default, {:?}; give it its --config, or a model.version",
                deployment.name, other.name
            ));
        }
        if (&other.name, &other.version) == (&deployment.name, &deployment.version)
            && self != dialer_model
        {
            return Err(format!(
                "the [model] sections of {deployment} differ: {name} has {self:?}, but the connecting \
                 node has {dialer_model:?}; other weights need another model.version"
            ));
        }
        Ok(())
    }
}
