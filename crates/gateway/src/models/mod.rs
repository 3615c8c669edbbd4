//! The models that a gateway serves. It learns them from its workers. See `journal/served-models.md`.

mod catalog;
mod description;
mod discovery;
mod tokenizers;

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_model::EngineKind;
use kvfleet_protocol::DeploymentId;
use twox_hash::XxHash3_64;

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
    /// A digest of the tokenizer, the chat template and their settings.
    prompt_format: u64,
    /// The name of the base model, if this is an adapter.
    pub parent: Option<String>,
}

impl ServedModel {
    /// Equal for versions that prepare each request alike, apart from its block keys.
    pub fn compute_preparation_digest(&self) -> u64 {
        let Config { model, api, .. } = &self.config;
        let sizes = (model.block_tokens, model.context_limit);
        let inputs = (self.prompt_format, &model.name, model.engine, sizes, api);
        XxHash3_64::oneshot(&serde_json::to_vec(&inputs).expect("the fields are plain data"))
    }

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
    prompt_format: u64,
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
            prompt_format,
            parent,
        })
    };
    (std::iter::once((base.clone(), None)).chain(adapters))
        .map(create_model)
        .collect()
}
