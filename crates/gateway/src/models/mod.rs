//! The models that a gateway serves. It learns them from its workers. See `journal/served-models.md`.

mod catalog;
mod description;
mod discovery;
mod tokenizers;

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_model::EngineKind;
use kvfleet_protocol::DeploymentId;

pub(crate) use self::catalog::{ModelCatalog, Versions};
pub use self::description::describe_deployment;
pub(crate) use self::discovery::ModelDiscovery;
pub(crate) use self::tokenizers::Tokenizers;
use crate::tokenizer::Tokenizer;

/// The base model of a deployment, or one of its LoRA adapters.
pub(crate) struct ServedModel {
    pub deployment: DeploymentId,
    /// The gateway's configuration, with the deployment's `[model]`, `[api]` and `[requests]`. For an
    /// adapter, `[model]` is the result of [`kvfleet_model::ModelConfig::iter_adapter_models`].
    pub config: Config,
    pub tokenizer: Arc<Tokenizer>,
    /// Equal for models in which each token id has the same text.
    pub vocabulary_digest: u64,
    /// The name of the base model, if this is an adapter.
    pub parent: Option<String>,
}

impl ServedModel {
    /// Returns whether the hashes of token ids that were scanned for `other` suffice for this model.
    pub fn scans_like(&self, other: &Self) -> bool {
        self.config.model.engine == EngineKind::Simulated
            && self.config.model.block_tokens == other.config.model.block_tokens
            && Arc::ptr_eq(&self.tokenizer, &other.tokenizer)
    }
}

/// Returns the base model of `config`, followed by its adapters.
fn list_served_models(
    deployment: DeploymentId,
    config: &Config,
    tokenizer: &Arc<Tokenizer>,
) -> Vec<Arc<ServedModel>> {
    let base = &config.model;
    let adapters = (base.iter_adapter_models()).map(|model| (model, Some(base.name.clone())));
    let vocabulary_digest = tokenizer.decoder.compute_vocabulary_digest();
    let create_model = |(model, parent)| {
        Arc::new(ServedModel {
            deployment,
            config: Config {
                model,
                ..config.clone()
            },
            tokenizer: tokenizer.clone(),
            vocabulary_digest,
            parent,
        })
    };
    (std::iter::once((base.clone(), None)).chain(adapters))
        .map(create_model)
        .collect()
}
