//! Tokenizes and hashes text, segment by segment. Each segment's result is cached under the whole
//! prefix that it ends, so a follow-up pays only for its new text. See `journal/tokenizer.md`.

use std::sync::Arc;

use kvfleet_model::{PrefixHasher, build_prompt};
use kvfleet_protocol::{Namespace, Prompt};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use twox_hash::XxHash3_128;

use super::encoder::{Encoder, SEGMENT_BYTES};
use crate::error::ApiError;

/// The share of the cache for segments that were used again. The rest holds new ones until their first
/// follow-up, which the library's default of 3% is too small for.
const REUSED_SHARE: f64 = 0.5;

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
        let mut hasher = PrefixHasher::resume(previous, block_tokens);
        hasher.append_tokens(&ids);
        Self {
            prompt: hasher.into_prompt(previous.namespace),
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

/// A text, and the result for its first `encoded_bytes`.
pub(crate) struct TextPrompt {
    text: String,
    encoded_bytes: usize,
    /// The first holds the special tokens that precede the text.
    segments: Vec<Arc<Segment>>,
    id_count: usize,
    /// The special tokens that follow the text.
    suffix: Vec<u32>,
    /// The cache key of the last segment.
    key: PrefixKey,
}

impl TextPrompt {
    pub fn get_total_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.text.len() - self.encoded_bytes
    }

    pub fn get_token_ids(&self) -> impl Iterator<Item = u32> {
        self.segments
            .iter()
            .flat_map(|segment| segment.ids.iter().copied())
    }

    fn get_last_prompt(&self) -> &Prompt {
        &self.segments[self.segments.len() - 1].prompt
    }

    fn append_segment(&mut self, segment: Arc<Segment>, byte_count: usize) {
        self.encoded_bytes += byte_count;
        self.id_count += segment.ids.len();
        self.segments.push(segment);
    }

    fn join_segments(&self) -> Prompt {
        let prompts = || self.segments.iter().map(|segment| &segment.prompt);
        let last = self.get_last_prompt();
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
        let options = OptionsBuilder::new()
            .estimated_items_capacity(entry_count)
            .weight_capacity(cache_bytes)
            .hot_allocation(REUSED_SHARE)
            .build()
            .expect("the capacities are set");
        let cache = Cache::with_options(
            options,
            SegmentWeighter,
            Default::default(),
            Default::default(),
        );
        Self {
            encoder,
            block_tokens,
            cache,
            hash_seed: rand::random(),
        }
    }

    /// Takes the longest prefix of `text` from the cache, without tokenizing.
    pub fn start_prompt(
        &self,
        text: String,
        adds_special_tokens: bool,
        namespace: Namespace,
    ) -> TextPrompt {
        let [prefix, suffix] = match adds_special_tokens {
            true => self.encoder.get_special_tokens(),
            false => Default::default(),
        };
        let mut prompt = TextPrompt {
            text,
            encoded_bytes: 0,
            id_count: prefix.len(),
            suffix,
            key: PrefixKey {
                namespace,
                hash: prefix.len() as u128,
            },
            segments: vec![Arc::new(Segment {
                prompt: build_prompt(namespace, &prefix, self.block_tokens),
                ids: prefix,
            })],
        };
        while let (text, Some(key)) = self.find_next_segment(&prompt)
            && let Some(segment) = self.cache.get(&key)
        {
            prompt.append_segment(segment, text.len());
            prompt.key = key;
        }
        prompt
    }

    /// Tokenizes the rest of `prompt`. After each segment, `check_progress` receives the numbers of
    /// bytes and ids so far, and can end the work with an error.
    pub fn finish_prompt(
        &self,
        prompt: &mut TextPrompt,
        mut check_progress: impl FnMut(usize, usize) -> Result<(), ApiError>,
    ) -> Result<Prompt, ApiError> {
        while prompt.get_remaining_bytes() > 0 {
            let (text, key) = self.find_next_segment(prompt);
            let compute_segment = || {
                let ids = self.encoder.encode_segment(text)?;
                let previous = prompt.get_last_prompt();
                Ok(Arc::new(Segment::new(previous, ids, self.block_tokens)))
            };
            let segment = match &key {
                Some(key) => {
                    (self.cache).get_or_insert_with::<_, ApiError>(key, compute_segment)?
                }
                None => compute_segment()?,
            };
            prompt.append_segment(segment, text.len());
            prompt.key = key.unwrap_or(prompt.key);
            check_progress(prompt.encoded_bytes, prompt.id_count)?;
        }
        let suffix = std::mem::take(&mut prompt.suffix);
        let suffix = Segment::new(prompt.get_last_prompt(), suffix, self.block_tokens);
        prompt.append_segment(Arc::new(suffix), 0);
        Ok(prompt.join_segments())
    }

    /// Returns the first segment that is not encoded, and its cache key. Only the last segment of a
    /// text can be short, and it has no key because it seldom recurs.
    fn find_next_segment<'a>(&self, prompt: &'a TextPrompt) -> (&'a str, Option<PrefixKey>) {
        let rest = &prompt.text[prompt.encoded_bytes..];
        let text = self.encoder.find_first_segment(rest);
        let key = (text.len() >= SEGMENT_BYTES).then(|| {
            let hashes = [prompt.key.hash, self.hash_bytes(text.as_bytes())];
            PrefixKey {
                hash: self.hash_bytes(hashes.map(u128::to_le_bytes).as_flattened()),
                ..prompt.key
            }
        });
        (text, key)
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u128 {
        XxHash3_128::oneshot_with_seed(self.hash_seed, bytes)
    }

    #[cfg(test)]
    pub fn get_cached_segment_count(&self) -> usize {
        self.cache.len()
    }
}
