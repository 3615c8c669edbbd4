//! A hashed prompt and the limits on its answer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BlockKey, BlockOwner, CacheHints, CachePolicy, Chain, LogPosition};

/// Binds storage keys to a model, its geometry, a tenant and a cache salt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Namespace(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// Everything the simulated engine needs of a prompt: 24 bytes for each full block, where its
/// tokens take 2 KB. A gateway keeps this for the life of a request, to be able to replan it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prompt {
    pub namespace: Namespace,
    /// Set before admission, which binds the keys to it.
    pub cache_policy: CachePolicy,
    #[serde(default, skip_serializing_if = "CacheHints::is_empty")]
    pub cache_hints: CacheHints,
    /// Set at admission, by [`Self::bind_cache_policy`].
    pub request_nonce: u64,
    /// Set at admission, by [`Self::set_owner`].
    pub owner: BlockOwner,
    /// Where the epoch of `owner` was current. `None` for a random epoch, which no node fences.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_position: Option<Arc<LogPosition>>,
    /// One key for each full block.
    pub chain: Chain,
    /// The first 8 bytes of each full block's prefix hash.
    pub block_seeds: Vec<u64>,
    /// The prefix hash of the last full block, or the root hash.
    #[serde(with = "serde_bytes")]
    pub last_prefix_hash: [u8; 32],
    /// The tokens after the last full block.
    pub tail: Vec<u32>,
    /// `None` for the simulated engine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub engine_input: Option<Box<EngineInput>>,
}

/// What a real engine needs beyond the hashes of a prompt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct EngineInput {
    /// The client's prompt and, after a migration, the answer so far.
    pub token_ids: Vec<u32>,
    /// The length of the client's prompt.
    pub prompt_token_count: u32,
    pub sampling: SamplingParameters,
    /// A JSON object with further fields of the request, such as its tools. With it, the engine formats
    /// the answer, and the worker sends [`crate::AnswerDeltas`].
    pub answer_format: Option<String>,
    /// The name of the LoRA adapter that computes the blocks and the answer. The keys cover its contents.
    pub adapter: Option<String>,
}

/// The request fields of these names, validated by the gateway. `None` selects the model's default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SamplingParameters {
    pub temperature: Option<f32>,
    pub top_p: Option<f32>,
    /// 0 keeps all tokens.
    pub top_k: Option<u32>,
    pub min_p: Option<f32>,
    pub seed: Option<i64>,
    pub presence_penalty: Option<f32>,
    pub frequency_penalty: Option<f32>,
    pub repetition_penalty: Option<f32>,
    pub logit_bias: Vec<(u32, f32)>,
    /// Empty allows all tokens.
    pub allowed_token_ids: Vec<u32>,
    /// The gateway ends the answer at these. An engine must avoid them before `min_tokens`.
    pub stop_token_ids: Vec<u32>,
}

impl Prompt {
    /// Gives the keys the classes of `cache_policy`. Call it once. Only prompts with the same
    /// `request_nonce` share a transient key.
    pub fn bind_cache_policy(&mut self, request_nonce: u64, block_tokens: u32) {
        let policy = self.cache_policy;
        self.request_nonce = request_nonce;
        if policy != CachePolicy::default() {
            self.chain = (self.chain.iter().zip(1..))
                .map(|(&key, count)| policy.bind_key(key, count * block_tokens, request_nonce))
                .collect();
        }
    }

    /// Binds the keys to the owner's epoch, so that no request can name a block from before a
    /// deletion that it knew of. Epoch 0 leaves them as they were hashed.
    pub fn set_owner(&mut self, owner: BlockOwner) {
        let difference = u128::from(std::mem::replace(&mut self.owner, owner).epoch ^ owner.epoch);
        if difference != 0 {
            let mask = difference << 64 | difference;
            let bind_key = |key: &BlockKey| key.apply_mask(mask);
            self.chain = self.chain.iter().map(bind_key).collect();
        }
    }

    pub fn get_block_count(&self) -> u32 {
        self.chain.len() as u32
    }

    pub fn get_token_count(&self, block_tokens: u32) -> u32 {
        self.get_block_count() * block_tokens + self.tail.len() as u32
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLimits {
    /// At least 1.
    pub max_tokens: u32,
    pub min_tokens: u32,
    pub ignore_eos: bool,
}

impl OutputLimits {
    /// Returns the limits that predict the answer's length. A stop condition ends it despite `ignore_eos`.
    pub fn apply_stop_condition(self, has_stop_condition: bool) -> Self {
        Self {
            ignore_eos: self.ignore_eos && !has_stop_condition,
            ..self
        }
    }

    /// Returns the limits that continue an answer after `token_count` tokens.
    pub fn subtract_tokens(self, token_count: u32) -> Self {
        Self {
            max_tokens: self.max_tokens.saturating_sub(token_count),
            min_tokens: self.min_tokens.saturating_sub(token_count),
            ignore_eos: self.ignore_eos,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FinishReason {
    Length,
    #[serde(other)]
    Stop,
}
