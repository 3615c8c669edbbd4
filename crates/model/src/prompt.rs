//! Prefix hashes and storage keys.

use kvfleet_protocol::{BlockKey, BlockOwner, CacheHints, CachePolicy, Namespace, Prompt};
use sha2::{Digest, Sha256};

use crate::{EngineKind, ModelConfig};

/// Returns the namespace of the serving path. Every field has a length prefix, so no two
/// inputs serialize alike.
pub fn derive_namespace(model: &ModelConfig, tenant: &str, cache_salt: Option<&str>) -> Namespace {
    let fields: [&[u8]; 7] = [
        match model.engine {
            EngineKind::Simulated => b"kvfleet-serving-v1",
            // Up to release 0.3.0, a worker could store the blocks of an engine with other weights.
            EngineKind::Vllm => b"kvfleet-serving-v2",
        },
        model.name.as_bytes(),
        &model.block_tokens.to_le_bytes(),
        &model.bytes_per_token.to_le_bytes(),
        tenant.as_bytes(),
        &[u8::from(cache_salt.is_some())],
        cache_salt.unwrap_or_default().as_bytes(),
    ];
    let fingerprint = Some(model.fingerprint.as_bytes()).filter(|bytes| !bytes.is_empty());
    let weights_digest = model.weights_digest.as_deref().map(str::as_bytes);
    let namespace = hash_fields(fields.into_iter().chain(fingerprint).chain(weights_digest));
    // As one more optional field, a version could equal another model's fingerprint.
    model.version.as_ref().map_or(namespace, |version| {
        hash_fields([&b"kvfleet-version-v1"[..], &namespace.0, version.as_bytes()])
    })
}

fn hash_fields<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> Namespace {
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
    if cfg!(target_endian = "little") {
        hasher.update(bytemuck::cast_slice::<u32, u8>(tokens));
    } else {
        (tokens.iter()).for_each(|token| hasher.update(token.to_le_bytes()));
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

/// Passes each full block of `tail` followed by `tokens` to `visit`, and leaves the rest in `tail`.
pub fn split_blocks(
    tail: &mut Vec<u32>,
    mut tokens: &[u32],
    block_tokens: usize,
    mut visit: impl FnMut(&[u32]),
) {
    while tail.len() + tokens.len() >= block_tokens {
        let mut block;
        (block, tokens) = tokens.split_at(block_tokens - tail.len());
        if !tail.is_empty() {
            tail.extend_from_slice(block);
            block = tail;
        }
        visit(block);
        tail.clear();
    }
    tail.extend_from_slice(tokens);
}

/// Hashes tokens as they arrive. Prefix hashes do not depend on the namespace, so it can be given last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrefixHasher {
    block_tokens: usize,
    /// The prefix hash that precedes the first block.
    parent_hash: [u8; 32],
    prefix_hashes: Vec<[u8; 32]>,
    tail: Vec<u32>,
}

impl PrefixHasher {
    pub fn new(block_tokens: u32) -> Self {
        Self {
            block_tokens: block_tokens as usize,
            parent_hash: [0; 32],
            prefix_hashes: Vec::new(),
            tail: Vec::new(),
        }
    }

    /// Continues after `prompt`. The result lists only the blocks that the new tokens complete.
    pub fn resume(prompt: &Prompt, block_tokens: u32) -> Self {
        Self {
            parent_hash: prompt.last_prefix_hash,
            tail: prompt.tail.clone(),
            ..Self::new(block_tokens)
        }
    }

    pub fn get_block_tokens(&self) -> u32 {
        self.block_tokens as u32
    }

    pub fn get_token_count(&self) -> usize {
        self.prefix_hashes.len() * self.block_tokens + self.tail.len()
    }

    pub fn append_tokens(&mut self, tokens: &[u32]) {
        split_blocks(&mut self.tail, tokens, self.block_tokens, |block| {
            let parent_hash = self.prefix_hashes.last().unwrap_or(&self.parent_hash);
            self.prefix_hashes.push(hash_prefix(parent_hash, block));
        });
    }

    pub fn into_prompt(self, namespace: Namespace) -> Prompt {
        let hashes = self.prefix_hashes.iter();
        Prompt {
            engine_input: None,
            namespace,
            cache_policy: CachePolicy::default(),
            cache_hints: CacheHints::default(),
            request_nonce: 0,
            owner: BlockOwner::default(),
            chain: (hashes.clone().map(|hash| derive_key(&namespace, hash))).collect(),
            log_position: None,
            block_seeds: hashes.map(get_block_seed).collect(),
            last_prefix_hash: *self.prefix_hashes.last().unwrap_or(&self.parent_hash),
            // Without the spare capacity, since prompts are kept.
            tail: self.tail.to_vec(),
        }
    }
}

pub fn build_prompt(namespace: Namespace, tokens: &[u32], block_tokens: u32) -> Prompt {
    let mut hasher = PrefixHasher::new(block_tokens);
    hasher.append_tokens(tokens);
    hasher.into_prompt(namespace)
}

/// Returns `prompt` followed by `tokens`.
pub fn extend_prompt(prompt: &Prompt, tokens: &[u32], block_tokens: u32) -> Prompt {
    let mut hasher = PrefixHasher::resume(prompt, block_tokens);
    hasher.append_tokens(tokens);
    let mut extension = hasher.into_prompt(prompt.namespace);
    extension.cache_policy = prompt.cache_policy;
    if let Some(limit) = &mut extension.cache_policy.max_cached_tokens {
        *limit = limit.saturating_sub(prompt.get_block_count() * block_tokens);
    }
    extension.bind_cache_policy(prompt.request_nonce, block_tokens);
    extension.set_owner(prompt.owner);
    let mut engine_input = prompt.engine_input.clone();
    if let Some(input) = &mut engine_input {
        input.token_ids.extend_from_slice(tokens);
    }
    Prompt {
        engine_input,
        cache_policy: prompt.cache_policy,
        cache_hints: prompt.cache_hints,
        log_position: prompt.log_position.clone(),
        chain: [&prompt.chain[..], &extension.chain[..]].concat().into(),
        block_seeds: [&prompt.block_seeds[..], &extension.block_seeds[..]].concat(),
        ..extension
    }
}
