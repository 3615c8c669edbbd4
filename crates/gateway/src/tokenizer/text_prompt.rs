//! Tokenizes and hashes text, segment by segment. Each segment's result is cached under the whole
//! prefix that it ends, so a follow-up pays only for its new text. See `journal/tokenizer.md`.

use std::sync::Arc;

use kvfleet_model::{build_prompt, extend_prompt};
use kvfleet_protocol::{Namespace, Prompt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use twox_hash::XxHash3_128;

use super::encoder::{Encoder, SEGMENT_BYTES};
use crate::error::ApiError;

/// The namespace keeps one tenant from observing, or colliding with, the text of another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PrefixKey {
    namespace: Namespace,
    hash: u128,
}

struct Segment {
    ids: Vec<u32>,
    /// The prompt up to the end of this segment, listing only the blocks that it completes.
    prompt: Prompt,
}

impl Segment {
    fn new(previous: &Prompt, ids: Vec<u32>, block_tokens: u32) -> Self {
        let start = Prompt {
            chain: [].into(),
            block_seeds: Vec::new(),
            tail: previous.tail.clone(),
            ..*previous
        };
        Self {
            prompt: extend_prompt(&start, &ids, block_tokens),
            ids,
        }
    }
}

#[derive(Clone)]
struct SegmentWeighter;

impl Weighter<PrefixKey, Arc<Segment>> for SegmentWeighter {
    fn weight(&self, _key: &PrefixKey, segment: &Arc<Segment>) -> u64 {
        let Segment { ids, prompt } = &**segment;
        const ENTRY_OVERHEAD_BYTES: usize = 384;
        (4 * (ids.len() + prompt.tail.len()) + 32 * prompt.chain.len() + ENTRY_OVERHEAD_BYTES)
            as u64
    }
}

pub(crate) struct TextPrompt {
    segments: Vec<Arc<Segment>>,
}

impl TextPrompt {
    pub fn get_token_ids(&self) -> impl Iterator<Item = u32> {
        self.segments
            .iter()
            .flat_map(|segment| segment.ids.iter().copied())
    }

    pub fn to_prompt(&self) -> Prompt {
        let prompts = || self.segments.iter().map(|segment| &segment.prompt);
        let last = prompts()
            .next_back()
            .expect("the suffix is always a segment");
        Prompt {
            chain: prompts()
                .flat_map(|prompt| prompt.chain.iter().copied())
                .collect(),
            block_seeds: prompts()
                .flat_map(|prompt| prompt.block_seeds.iter().copied())
                .collect(),
            tail: last.tail.clone(),
            ..*last
        }
    }
}

pub(crate) struct TextPromptBuilder {
    encoder: Encoder,
    block_tokens: u32,
    cache: Cache<PrefixKey, Arc<Segment>, SegmentWeighter>,
    hash_seed: u64,
}

impl TextPromptBuilder {
    pub(super) fn new(encoder: Encoder, block_tokens: u32, cache_bytes: u64) -> Self {
        let entry_count = (cache_bytes as usize / SEGMENT_BYTES).max(1);
        let cache = Cache::with_weighter(entry_count, cache_bytes, SegmentWeighter);
        Self {
            encoder,
            block_tokens,
            cache,
            hash_seed: rand::random(),
        }
    }

    /// After each segment, `check_progress` receives the numbers of bytes and ids so far, and can
    /// end the work with an error.
    pub fn build_prompt(
        &self,
        text: &str,
        adds_special_tokens: bool,
        namespace: Namespace,
        mut check_progress: impl FnMut(usize, usize) -> Result<(), ApiError>,
    ) -> Result<TextPrompt, ApiError> {
        let [prefix, suffix] = match adds_special_tokens {
            true => self.encoder.get_special_tokens(),
            false => Default::default(),
        };
        let mut key = PrefixKey {
            namespace,
            hash: prefix.len() as u128,
        };
        let (mut byte_count, mut id_count) = (0, prefix.len());
        let prompt = build_prompt(namespace, &prefix, self.block_tokens);
        let mut segments = vec![Arc::new(Segment {
            ids: prefix,
            prompt,
        })];
        for text in self.encoder.split_text(text) {
            let previous = &segments[segments.len() - 1].prompt;
            let compute_segment = || {
                let ids = self.encoder.encode_segment(text)?;
                Ok(Arc::new(Segment::new(previous, ids, self.block_tokens)))
            };
            // Only the last segment can be shorter, and it seldom recurs.
            let segment = if text.len() < SEGMENT_BYTES {
                compute_segment()?
            } else {
                let hashes = [key.hash, self.hash_bytes(text.as_bytes())];
                key.hash = self.hash_bytes(hashes.map(u128::to_le_bytes).as_flattened());
                self.cache
                    .get_or_insert_with::<_, ApiError>(&key, compute_segment)?
            };
            byte_count += text.len();
            id_count += segment.ids.len();
            segments.push(segment);
            check_progress(byte_count, id_count)?;
        }
        let previous = &segments[segments.len() - 1].prompt;
        segments.push(Arc::new(Segment::new(previous, suffix, self.block_tokens)));
        Ok(TextPrompt { segments })
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u128 {
        XxHash3_128::oneshot_with_seed(self.hash_seed, bytes)
    }

    #[cfg(test)]
    pub fn get_cached_segment_count(&self) -> usize {
        self.cache.len()
    }
}
