//! The model's name and geometry.

use std::collections::BTreeMap;

use kvfleet_protocol::{DEFAULT_MODEL_NAME, Deployment};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::derive_digest;

/// The largest `context_limit`.
pub const MAX_CONTEXT_TOKENS: u32 = 1 << 24;

/// The `[model]` section, which describes the node's deployment. Nodes with equal `name` and `version`
/// must have the same one, except for `aliases` and `context_limit`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// The `model` of requests.
    pub name: String,
    /// More names that requests may use.
    pub aliases: Vec<String>,
    /// A label for these weights. Nodes with another label are another
    /// [deployment](deployments.md), whose blocks have other keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// Tokens in a cache block.
    pub block_tokens: u32,
    /// Real bytes stored for each token. Capacities and rates scale with it.
    pub bytes_per_token: u32,
    /// Bounds generated tokens only.
    pub vocab_size: u32,
    /// The mean of the geometric distribution of answer lengths.
    pub mean_output_tokens: u32,
    /// The most prompt and output tokens of one request.
    pub context_limit: u32,
    /// `simulated`, or `vllm` for [real engines](vllm.md).
    pub engine: EngineKind,
    /// A real engine's fingerprint of everything else that shapes a block's bytes, such as the
    /// weights and their type. Blocks of different fingerprints have different keys.
    pub fingerprint: String,
    /// A real engine's digest of the tensors that it loaded from a local model, and of a few
    /// settings that the fingerprint lacks. Keys cover it too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weights_digest: Option<String>,
    /// A real engine's [LoRA adapters](vllm.md#lora-adapters): each name, with a digest of its files.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub adapters: BTreeMap<String, String>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
pub enum EngineKind {
    #[default]
    Simulated,
    Vllm,
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self {
            name: DEFAULT_MODEL_NAME.to_owned(),
            aliases: Vec::new(),
            version: None,
            block_tokens: 512,
            bytes_per_token: 4,
            vocab_size: 50_000,
            mean_output_tokens: 400,
            context_limit: 1_048_576,
            engine: EngineKind::Simulated,
            fingerprint: String::new(),
            weights_digest: None,
            adapters: BTreeMap::new(),
        }
    }
}

impl ModelConfig {
    pub fn get_deployment(&self) -> Deployment {
        Deployment {
            name: self.name.clone(),
            version: self.version.clone(),
            block_tokens: self.block_tokens,
            bytes_per_token: self.bytes_per_token,
            digest: self.hash_weights() ^ Self::default().hash_weights(),
            targets: None,
            stream_interval: None,
        }
    }

    fn hash_weights(&self) -> u64 {
        let numbers =
            [self.vocab_size, self.mean_output_tokens, self.engine as u32].map(u32::to_le_bytes);
        let weights_digest = self.weights_digest.as_deref().unwrap_or_default();
        [
            numbers.as_flattened(),
            self.fingerprint.as_bytes(),
            weights_digest.as_bytes(),
        ]
        .into_iter()
        .fold(0, XxHash3_64::oneshot_with_seed)
    }

    /// Yields `name`, and then the aliases.
    pub fn iter_served_names(&self) -> impl Iterator<Item = &str> {
        (std::iter::once(&self.name).chain(&self.aliases)).map(String::as_str)
    }

    pub fn has_served_name(&self, name: &str) -> bool {
        self.iter_served_names()
            .any(|served_name| served_name == name)
    }

    /// Yields each adapter as a model of its own, whose keys cover the base weights and its digest.
    pub fn iter_adapter_models(&self) -> impl Iterator<Item = Self> {
        self.adapters.iter().map(|(name, digest)| Self {
            name: name.clone(),
            aliases: Vec::new(),
            fingerprint: format!("{}+{digest}", self.fingerprint),
            adapters: BTreeMap::new(),
            ..self.clone()
        })
    }

    /// Returns the simulated weights. They change each block's bytes and each token, so that a
    /// checker notices any mix of two versions.
    #[inline]
    pub fn get_weights_seed(&self) -> u64 {
        (self.version.as_ref()).map_or(0, |version| XxHash3_64::oneshot(version.as_bytes()))
    }

    /// Returns the digest of the simulated block whose prefix has `seed`.
    pub fn derive_block_digest(&self, seed: u64) -> u64 {
        derive_digest(seed ^ self.get_weights_seed(), self.get_block_bytes())
    }

    pub fn get_block_bytes(&self) -> u64 {
        u64::from(self.block_tokens) * u64::from(self.bytes_per_token)
    }
}
