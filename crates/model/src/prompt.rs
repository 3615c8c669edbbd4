//! Prefix hashes and storage keys.

use kvfleet_protocol::{BlockKey, Namespace, Prompt};
use sha2::{Digest, Sha256};

use crate::ModelConfig;

/// Returns the namespace of the serving path. Every field has a length prefix, so no two
/// inputs serialize alike.
pub fn derive_namespace(model: &ModelConfig, tenant: &str, cache_salt: Option<&str>) -> Namespace {
    let fields: [&[u8]; 7] = [
        b"kvfleet-serving-v1",
        model.name.as_bytes(),
        &model.block_tokens.to_le_bytes(),
        &model.bytes_per_token.to_le_bytes(),
        tenant.as_bytes(),
        &[u8::from(cache_salt.is_some())],
        cache_salt.unwrap_or_default().as_bytes(),
    ];
    let mut hasher = Sha256::new();
    for field in fields {
        hasher.update((field.len() as u64).to_le_bytes());
        hasher.update(field);
    }
    Namespace(hasher.finalize().into())
}

pub(crate) fn hash_prefix(parent_hash: &[u8; 32], tokens: &[u32]) -> [u8; 32] {
    let mut hasher = Sha256::new();
    hasher.update(parent_hash);
    let mut buffer = [[0; 4]; 512];
    for chunk in tokens.chunks(buffer.len()) {
        for (bytes, token) in buffer.iter_mut().zip(chunk) {
            *bytes = token.to_le_bytes();
        }
        hasher.update(buffer[..chunk.len()].as_flattened());
    }
    hasher.finalize().into()
}

pub(crate) fn get_block_seed(prefix_hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(prefix_hash.as_chunks::<8>().0[0])
}

fn derive_key(namespace: &Namespace, prefix_hash: &[u8; 32]) -> BlockKey {
    let hash: [u8; 32] = Sha256::new()
        .chain_update(namespace.0)
        .chain_update(prefix_hash)
        .finalize()
        .into();
    BlockKey(hash.as_chunks::<16>().0[0])
}

pub fn build_prompt(namespace: Namespace, tokens: &[u32], block_tokens: u32) -> Prompt {
    let empty = Prompt {
        namespace,
        chain: [].into(),
        block_seeds: Vec::new(),
        last_prefix_hash: [0; 32],
        tail: Vec::new(),
    };
    extend_prompt(&empty, tokens, block_tokens)
}

/// Returns `prompt` followed by `tokens`.
pub fn extend_prompt(prompt: &Prompt, tokens: &[u32], block_tokens: u32) -> Prompt {
    let joined;
    let tokens = if prompt.tail.is_empty() {
        tokens
    } else {
        joined = [&prompt.tail, tokens].concat();
        &joined
    };
    let mut chain = prompt.chain.to_vec();
    let mut block_seeds = prompt.block_seeds.clone();
    let mut last_prefix_hash = prompt.last_prefix_hash;
    let mut blocks = tokens.chunks_exact(block_tokens as usize);
    for block in &mut blocks {
        last_prefix_hash = hash_prefix(&last_prefix_hash, block);
        chain.push(derive_key(&prompt.namespace, &last_prefix_hash));
        block_seeds.push(get_block_seed(&last_prefix_hash));
    }
    Prompt {
        namespace: prompt.namespace,
        chain: chain.into(),
        block_seeds,
        last_prefix_hash,
        tail: blocks.remainder().to_vec(),
    }
}
