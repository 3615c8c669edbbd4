//! The two levels of detail at which blocks and prompts are simulated.

use std::sync::LazyLock;

use kvfleet_bench::{Corpus, PromptContent};
use kvfleet_model::{ModelConfig, build_prompt};
use kvfleet_protocol::{Block, BlockKey, Namespace, PlaceholderBlock, Prompt};
use kvfleet_worker::engine::simulated::{BlockModel, PlaceholderBlocks, RealBlocks};

/// Any token is valid in a prompt, so one corpus serves every vocabulary size.
static CORPUS: LazyLock<Corpus> = LazyLock::new(|| Corpus::new(ModelConfig::default().vocab_size));

pub(crate) trait PayloadMode: BlockModel<Payload: Sync> + Clone {
    const HAS_BYTES: bool;

    fn create_engine(model: &ModelConfig) -> Self;

    fn build_prompt(content: &PromptContent, namespace: Namespace, model: &ModelConfig) -> Prompt;

    fn corrupt_block(block: &mut Self::Payload);

    fn verify_block(block: &Self::Payload, key: BlockKey) -> bool;
}

impl PayloadMode for RealBlocks {
    const HAS_BYTES: bool = true;

    fn create_engine(model: &ModelConfig) -> Self {
        Self::new(model)
    }

    fn build_prompt(content: &PromptContent, namespace: Namespace, model: &ModelConfig) -> Prompt {
        build_prompt(
            namespace,
            &CORPUS.create_tokens(content),
            model.block_tokens,
        )
    }

    fn corrupt_block(block: &mut Block) {
        let mut bytes = block.bytes.to_vec();
        bytes[0] ^= 1;
        block.bytes = bytes.into();
    }

    fn verify_block(block: &Block, key: BlockKey) -> bool {
        block.verify_checksum(key)
    }
}

impl PayloadMode for PlaceholderBlocks {
    const HAS_BYTES: bool = false;

    fn create_engine(model: &ModelConfig) -> Self {
        Self::new(model)
    }

    fn build_prompt(content: &PromptContent, namespace: Namespace, model: &ModelConfig) -> Prompt {
        content.build_synthetic_prompt(namespace, model.block_tokens)
    }

    fn corrupt_block(_block: &mut PlaceholderBlock) {}

    fn verify_block(_block: &PlaceholderBlock, _key: BlockKey) -> bool {
        true
    }
}
