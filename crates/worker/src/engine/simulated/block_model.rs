//! The contents of the simulated model's blocks.

use std::hash::Hasher;

use kvfleet_model::{DigestHasher, ModelConfig, compute_digest, fill_block_part, mix};
use kvfleet_protocol::{Block, BlockKey, Payload, PlaceholderBlock};
use kvfleet_transport::{BlockMemory, PlaintextReader};

/// Produces and consumes block payloads. Only jobs call it, after their compute time has passed.
pub trait BlockModel: Send + Sync + 'static {
    type Payload: Payload;

    fn get_model(&self) -> &ModelConfig;

    /// Computes the prompt block of `seed`, sealed for `key`.
    fn compute_block(&self, key: BlockKey, seed: u64) -> Self::Payload;

    /// Returns what the model state folds in for `block`, which was received for `seed`.
    fn digest_block(&self, block: &Self::Payload, seed: u64) -> u64;

    /// Returns the digest of a block that generation has completed.
    fn digest_generated_block(&self, seed: u64) -> u64;
}

/// The simulated model on real bytes.
#[derive(Clone)]
pub struct RealBlocks {
    model: ModelConfig,
    memory: BlockMemory,
}

impl RealBlocks {
    pub fn new(model: &ModelConfig) -> Self {
        Self::with_memory(model, BlockMemory::default())
    }

    pub fn with_memory(model: &ModelConfig, memory: BlockMemory) -> Self {
        Self {
            model: model.clone(),
            memory,
        }
    }
}

impl BlockModel for RealBlocks {
    type Payload = Block;

    fn get_model(&self) -> &ModelConfig {
        &self.model
    }

    fn compute_block(&self, key: BlockKey, seed: u64) -> Block {
        let length = self.model.get_block_bytes() as usize;
        let seed = seed ^ self.model.get_weights_seed();
        (self.memory).create_block(key, length, |offset, part| {
            fill_block_part(seed, offset, part)
        })
    }

    fn digest_block(&self, block: &Block, _seed: u64) -> u64 {
        if block.encryption.is_none() {
            return compute_digest(&block.bytes);
        }
        let mut reader = PlaintextReader::new(block, 0..block.bytes.len());
        let mut hasher = DigestHasher::default();
        while let Some(chunk) = reader.read_chunk() {
            hasher.write(chunk);
        }
        hasher.finish()
    }

    fn digest_generated_block(&self, seed: u64) -> u64 {
        self.model.derive_block_digest(seed)
    }
}

/// The simulated model without bytes, for large simulations. A block's digest is `mix(seed)`.
#[derive(Clone, Debug)]
pub struct PlaceholderBlocks {
    model: ModelConfig,
}

impl PlaceholderBlocks {
    pub fn new(model: &ModelConfig) -> Self {
        Self {
            model: model.clone(),
        }
    }
}

impl BlockModel for PlaceholderBlocks {
    type Payload = PlaceholderBlock;

    fn get_model(&self) -> &ModelConfig {
        &self.model
    }

    #[inline]
    fn compute_block(&self, _key: BlockKey, _seed: u64) -> PlaceholderBlock {
        PlaceholderBlock
    }

    #[inline]
    fn digest_block(&self, _block: &PlaceholderBlock, seed: u64) -> u64 {
        mix(seed)
    }

    #[inline]
    fn digest_generated_block(&self, seed: u64) -> u64 {
        mix(seed)
    }
}
