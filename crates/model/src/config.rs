//! The model's name and geometry.

use serde::{Deserialize, Serialize};

/// The largest `context_limit`.
pub const MAX_CONTEXT_TOKENS: u32 = 1 << 24;

/// The `[model]` section. Every node of a cluster must have the same one, except for
/// `context_limit`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// The `model` of requests.
    pub name: String,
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
            name: "kvfleet-sim".to_owned(),
            block_tokens: 512,
            bytes_per_token: 4,
            vocab_size: 50_000,
            mean_output_tokens: 400,
            context_limit: 1_048_576,
            engine: EngineKind::Simulated,
            fingerprint: String::new(),
            weights_digest: None,
        }
    }
}

impl ModelConfig {
    pub fn get_block_bytes(&self) -> u64 {
        u64::from(self.block_tokens) * u64::from(self.bytes_per_token)
    }
}
