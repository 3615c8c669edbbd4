//! Prompts as content descriptions, which cost no time or memory per token.

use kvfleet_model::mix;
use kvfleet_protocol::{BlockKey, Namespace, Prompt};
use smallvec::SmallVec;

/// The first `token_count` tokens of the endless token stream that `content_id` names.
///
/// Invariant: a `content_id` always follows the same segments, so it identifies its whole prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    pub content_id: u64,
    pub token_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PromptContent {
    pub segments: SmallVec<[Segment; 2]>,
}

impl FromIterator<Segment> for PromptContent {
    fn from_iter<I: IntoIterator<Item = Segment>>(segments: I) -> Self {
        Self {
            segments: segments.into_iter().collect(),
        }
    }
}

impl PromptContent {
    pub fn get_token_count(&self) -> u32 {
        self.segments
            .iter()
            .map(|segment| segment.token_count)
            .sum()
    }

    /// Returns a hashed prompt without making its tokens, for the simulator. Equal prefixes get
    /// equal keys, which differ from the keys of the real tokens.
    pub fn build_synthetic_prompt(&self, namespace: Namespace, block_tokens: u32) -> Prompt {
        let token_count = self.get_token_count();
        let block_count = token_count / block_tokens;
        let tail_start = block_count * block_tokens;
        let mut block_seeds = Vec::with_capacity(block_count as usize);
        let mut tail = Vec::with_capacity((token_count - tail_start) as usize);
        let mut start = 0;
        for segment in &self.segments {
            let end = start + segment.token_count;
            let base = mix(segment.content_id);
            // A block belongs to the segment that holds its last token.
            let blocks = start / block_tokens..end / block_tokens;
            block_seeds.extend(blocks.map(|index| mix(base.wrapping_add(index.into()))));
            tail.extend((start.max(tail_start)..end).map(|index| index.wrapping_add(base as u32)));
            start = end;
        }
        let salt = u64::from_le_bytes(namespace.0.as_chunks::<8>().0[0]);
        let derive_key = |&seed: &u64| {
            BlockKey::from_bits(u128::from(mix(seed ^ salt)) << 64 | u128::from(seed ^ salt))
        };
        let mut last_prefix_hash = [0; 32];
        last_prefix_hash[..8].copy_from_slice(&block_seeds.last().unwrap_or(&0).to_le_bytes());
        Prompt {
            log_position: None,
            namespace,
            cache_policy: Default::default(),
            cache_hints: Default::default(),
            request_nonce: 0,
            owner: Default::default(),
            chain: block_seeds.iter().map(derive_key).collect(),
            block_seeds,
            last_prefix_hash,
            tail,
            engine_input: None,
        }
    }
}
