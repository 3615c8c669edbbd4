//! The contents of the simulated model's blocks.

use kvfleet_model::{ModelConfig, compute_digest, fill_block, mix};
use kvfleet_protocol::{Block, BlockKey, Payload, PlaceholderBlock};
use kvfleet_transport::{Buffer, BufferPool};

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
    buffers: BufferPool,
}

impl RealBlocks {
    pub fn new(model: &ModelConfig) -> Self {
        Self::with_buffers(model, BufferPool::default())
    }

    pub fn with_buffers(model: &ModelConfig, buffers: BufferPool) -> Self {
        Self {
            model: model.clone(),
            buffers,
        }
    }

    fn derive_block(&self, seed: u64) -> Buffer {
        let mut buffer = self.buffers.allocate(self.model.get_block_bytes() as usize);
        fill_block(seed, buffer.as_mut());
        buffer
    }
}

impl BlockModel for RealBlocks {
    type Payload = Block;

    fn get_model(&self) -> &ModelConfig {
        &self.model
    }

    fn compute_block(&self, key: BlockKey, seed: u64) -> Block {
        Block::seal(key, self.derive_block(seed).freeze())
    }

    fn digest_block(&self, block: &Block, _seed: u64) -> u64 {
        compute_digest(&block.bytes)
    }

    fn digest_generated_block(&self, seed: u64) -> u64 {
        compute_digest(self.derive_block(seed).as_mut())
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
