//! Autoregressive generation.

use kvfleet_protocol::{FinishReason, Namespace, OutputLimits, Prompt};

use crate::prompt::{get_block_seed, hash_prefix};
use crate::{ModelConfig, build_prompt, mix};

/// The model state after a whole number of blocks. The default is that of the empty prefix.
#[derive(Clone, Copy, Debug, Default)]
pub struct PrefixState {
    block_state: u64,
    prefix_hash: [u8; 32],
}

impl PrefixState {
    /// `tokens` is one full block, and `digest_block` maps its seed to its digest.
    #[inline]
    pub fn append_block(&mut self, tokens: &[u32], digest_block: impl FnOnce(u64) -> u64) {
        self.prefix_hash = hash_prefix(&self.prefix_hash, tokens);
        let digest = digest_block(get_block_seed(&self.prefix_hash));
        self.block_state = mix(self.block_state ^ digest);
    }
}

/// The model state of one running sequence.
#[derive(Clone, Debug)]
pub struct Sequence {
    state: u64,
    output_tokens: u32,
    limits: OutputLimits,
    tail: Vec<u32>,
    prefix: PrefixState,
}

impl Sequence {
    /// `block_digests` holds the digest of each full block of `prompt`, in order.
    pub fn new(
        prompt: &Prompt,
        block_digests: impl IntoIterator<Item = u64>,
        limits: OutputLimits,
    ) -> Self {
        let prefix = PrefixState {
            block_state: (block_digests.into_iter()).fold(0, |state, digest| mix(state ^ digest)),
            prefix_hash: prompt.last_prefix_hash,
        };
        Self::from_prefix(prefix, &prompt.tail, limits)
    }

    /// The prompt is the blocks of `prefix`, then `tail`, which is shorter than a block.
    pub fn from_prefix(prefix: PrefixState, tail: &[u32], limits: OutputLimits) -> Self {
        let fold_token = |state, &token| mix(state ^ u64::from(token));
        Self {
            state: tail.iter().fold(prefix.block_state, fold_token),
            output_tokens: 0,
            limits,
            tail: tail.to_vec(),
            prefix,
        }
    }

    pub fn get_output_tokens(&self) -> u32 {
        self.output_tokens
    }

    /// Returns the next token, with the finish reason if it is the last. `digest_block` maps the
    /// seed of a block that this token completes to the block's digest.
    #[inline]
    pub fn generate_token(
        &mut self,
        model: &ModelConfig,
        digest_block: impl FnOnce(u64) -> u64,
    ) -> (u32, Option<FinishReason>) {
        let token = ((self.state ^ model.get_weights_seed()) >> 32) as u32 % model.vocab_size;
        self.tail.push(token);
        self.state = mix(self.state ^ u64::from(token));
        if self.tail.len() == model.block_tokens as usize {
            self.prefix.append_block(&self.tail, digest_block);
            self.state = self.prefix.block_state;
            self.tail.clear();
        }
        self.output_tokens += 1;
        let may_stop = !self.limits.ignore_eos && self.output_tokens >= self.limits.min_tokens;
        if may_stop && (self.state as u32).is_multiple_of(model.mean_output_tokens) {
            return (token, Some(FinishReason::Stop));
        }
        (
            token,
            (self.output_tokens >= self.limits.max_tokens).then_some(FinishReason::Length),
        )
    }

    /// Returns all remaining tokens, where `digest_block` maps a block's seed to its digest.
    pub fn generate_to_end(
        mut self,
        model: &ModelConfig,
        digest_block: impl Fn(u64) -> u64,
    ) -> (Vec<u32>, FinishReason) {
        let mut output = Vec::new();
        loop {
            let (token, finish_reason) = self.generate_token(model, &digest_block);
            output.push(token);
            if let Some(finish_reason) = finish_reason {
                return (output, finish_reason);
            }
        }
    }
}

/// Returns the whole answer to `prompt`, where `digest_block` maps a block's seed to its digest.
pub fn generate_answer(
    prompt: &Prompt,
    limits: OutputLimits,
    model: &ModelConfig,
    digest_block: impl Fn(u64) -> u64,
) -> (Vec<u32>, FinishReason) {
    let digests = prompt.block_seeds.iter().map(|&seed| digest_block(seed));
    Sequence::new(prompt, digests, limits).generate_to_end(model, &digest_block)
}

/// Returns the answer to `tokens` computed from scratch, for checkers.
pub fn generate_reference(
    tokens: &[u32],
    limits: OutputLimits,
    model: &ModelConfig,
) -> (Vec<u32>, FinishReason) {
    let prompt = build_prompt(Namespace::default(), tokens, model.block_tokens);
    generate_answer(&prompt, limits, model, |seed| {
        model.derive_block_digest(seed)
    })
}
