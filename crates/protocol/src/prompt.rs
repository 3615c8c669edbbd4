//! A hashed prompt and the limits on its answer.

use serde::{Deserialize, Serialize};

use crate::Chain;

/// Binds storage keys to a model, its geometry, a tenant and a cache salt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Namespace(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// Everything the simulated engine needs of a prompt: 24 bytes for each full block, where its
/// tokens take 2 KB. A gateway keeps this for the life of a request, to be able to replan it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prompt {
    pub namespace: Namespace,
    /// One key for each full block.
    pub chain: Chain,
    /// The first 8 bytes of each full block's prefix hash.
    pub block_seeds: Vec<u64>,
    /// The prefix hash of the last full block, or the root hash.
    #[serde(with = "serde_bytes")]
    pub last_prefix_hash: [u8; 32],
    /// The tokens after the last full block.
    pub tail: Vec<u32>,
}

impl Prompt {
    pub fn get_block_count(&self) -> u32 {
        self.chain.len() as u32
    }

    pub fn get_token_count(&self, block_tokens: u32) -> u32 {
        self.get_block_count() * block_tokens + self.tail.len() as u32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLimits {
    /// At least 1.
    pub max_tokens: u32,
    pub min_tokens: u32,
    pub ignore_eos: bool,
}

impl OutputLimits {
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
