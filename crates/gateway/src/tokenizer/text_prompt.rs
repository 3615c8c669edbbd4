//! Tokenizes and hashes text, segment by segment. Each segment's result is cached under the whole
//! prefix that it ends, so a follow-up pays only for its new text. See `journal/tokenizer.md`.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use kvfleet_model::{PrefixHasher, build_prompt};
use kvfleet_protocol::{CacheScope, Namespace, Prompt};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use twox_hash::XxHash3_128;

use super::deletion_history::DeletionHistory;
use super::encoder::{Encoder, RequestEncoder, SEGMENT_BYTES, TextKind};
use super::text_estimate::{TextEstimate, estimate_text};
use super::word_caches::WordCaches;
use crate::error::ApiError;
use crate::requests::Resumption;

/// The share of the cache for segments that were used again. The rest holds new ones until their first
/// follow-up, which the library's default of 3% is too small for.
const REUSED_SHARE: f64 = 0.5;
/// A shorter text does not repay the allocation of a word cache for later requests.
const MIN_WORD_CACHE_TEXT_BYTES: usize = 32 << 10;

/// The namespace keeps one tenant from observing, or colliding with, the text of another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PrefixKey {
    namespace: Namespace,
    scope: CacheScope,
    kind: TextKind,
    hash: u128,
}

struct Segment {
    ids: Vec<u32>,
    /// The prompt up to the end of this segment, listing only the blocks that it completes.
    prompt: Prompt,
    /// The expiry scans since the segment's last use.
    idle_scan_count: AtomicU32,
}

impl Segment {
    fn new(previous: &Prompt, ids: Vec<u32>, block_tokens: u32) -> Self {
        let mut hasher = PrefixHasher::resume(previous, block_tokens);
        hasher.append_tokens(&ids);
        Self {
            prompt: hasher.into_prompt(previous.namespace),
            ids,
            idle_scan_count: AtomicU32::new(0),
        }
    }
}

#[derive(Clone)]
struct SegmentWeighter;

impl Weighter<PrefixKey, Arc<Segment>> for SegmentWeighter {
    fn weight(&self, _key: &PrefixKey, segment: &Arc<Segment>) -> u64 {
        let Segment { ids, prompt, .. } = &**segment;
        const ENTRY_OVERHEAD_BYTES: usize = 384;
        let buffer_bytes = [
            4 * ids.capacity(),
            4 * prompt.tail.capacity(),
            32 * prompt.chain.len(),
        ];
        (buffer_bytes.map(round_to_size_class).iter().sum::<usize>() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// Returns what an allocation of `byte_count` takes. mimalloc has four sizes for each power of two.
fn round_to_size_class(byte_count: usize) -> usize {
    byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(1))
}

/// A text, and how to tokenize it.
pub(crate) struct TextInput {
    pub text: String,
    pub kind: TextKind,
    pub adds_special_tokens: bool,
    /// No text after this many bytes is cached, here or as blocks.
    pub max_cached_bytes: Option<usize>,
}

impl TextInput {
    pub fn new(text: String, kind: TextKind, adds_special_tokens: bool) -> Self {
        Self {
            text,
            kind,
            adds_special_tokens,
            max_cached_bytes: None,
        }
    }
}

/// A text, and the result for its first `encoded_bytes`.
pub(crate) struct TextPrompt {
    text: String,
    encoded_bytes: usize,
    /// The length of the segment that starts at `encoded_bytes`.
    next_segment_bytes: usize,
    /// The first holds the special tokens that precede the text.
    segments: Vec<Arc<Segment>>,
    id_count: usize,
    /// The special tokens that follow the text.
    suffix: Vec<u32>,
    max_cached_bytes: Option<usize>,
    /// The ids so far that end within `max_cached_bytes`.
    cacheable_id_count: usize,
    /// The cache key of the last segment.
    key: PrefixKey,
    /// [`TextPromptBuilder::count_deletion_batches`] when the request arrived.
    pub deletion_batch_count: u64,
    /// Set by [`TextPromptBuilder::estimate_prompt`].
    pub estimate: Option<Box<TextEstimate>>,
}

impl TextPrompt {
    pub fn get_total_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.text.len() - self.encoded_bytes
    }

    pub fn get_id_count(&self) -> usize {
        self.id_count
    }

    /// Predicts the number of ids of the whole text, once a part of it is encoded.
    pub fn extrapolate_id_count(&self) -> Option<usize> {
        (self.id_count * self.text.len()).checked_div(self.encoded_bytes)
    }

    /// Returns the share of the text that may be cached, if that is limited.
    pub fn get_cacheable_share(&self) -> Option<f64> {
        Some(self.max_cached_bytes? as f64 / self.text.len().max(1) as f64)
    }

    /// Returns [`kvfleet_protocol::CachePolicy::max_cached_tokens`], once the text is finished.
    pub fn get_max_cached_tokens(&self) -> Option<u32> {
        self.max_cached_bytes
            .map(|_| self.cacheable_id_count as u32)
    }

    /// Returns the start of the next segment that lies within `max_cached_bytes`.
    fn get_cacheable_text(&self) -> &str {
        let segment = self.get_next_segment();
        let max_bytes = self.max_cached_bytes.unwrap_or(usize::MAX);
        &segment[..segment
            .len()
            .min(max_bytes.saturating_sub(self.encoded_bytes))]
    }

    pub fn get_next_segment(&self) -> &str {
        &self.text[self.encoded_bytes..][..self.next_segment_bytes]
    }

    pub fn get_token_ids(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.segments
            .iter()
            .flat_map(|segment| segment.ids.iter().copied())
    }

    fn get_last_prompt(&self) -> &Prompt {
        &self.segments[self.segments.len() - 1].prompt
    }

    fn append_segment(&mut self, segment: Arc<Segment>, encoder: &Encoder) {
        if self.next_segment_bytes > 0 && self.get_cacheable_text().len() == self.next_segment_bytes
        {
            self.cacheable_id_count = self.id_count + segment.ids.len();
        }
        self.encoded_bytes += self.next_segment_bytes;
        self.next_segment_bytes = encoder
            .find_first_segment(&self.text[self.encoded_bytes..])
            .len();
        segment.idle_scan_count.store(0, Ordering::Relaxed);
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
            ..last.clone()
        }
    }
}

pub(crate) struct TextPromptBuilder {
    encoder: Encoder,
    block_tokens: u32,
    cache: Cache<PrefixKey, Arc<Segment>, SegmentWeighter>,
    word_caches: WordCaches,
    deletions: Arc<DeletionHistory>,
    hash_seed: u64,
}

impl TextPromptBuilder {
    pub(super) fn new(
        encoder: Encoder,
        block_tokens: u32,
        cache_bytes: u64,
        deletions: Arc<DeletionHistory>,
    ) -> Self {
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
            word_caches: WordCaches::new(cache_bytes, deletions.clone()),
            deletions,
            hash_seed: rand::random(),
        }
    }

    /// Takes the longest prefix of `input` from the cache, without tokenizing.
    pub fn start_prompt(
        &self,
        input: TextInput,
        namespace: Namespace,
        scope: CacheScope,
    ) -> TextPrompt {
        let TextInput {
            text,
            kind,
            adds_special_tokens,
            max_cached_bytes,
        } = input;
        let [prefix, suffix] = match adds_special_tokens {
            true => self.encoder.get_special_tokens(),
            false => Default::default(),
        };
        let mut prompt = TextPrompt {
            next_segment_bytes: self.encoder.find_first_segment(&text).len(),
            text,
            encoded_bytes: 0,
            id_count: prefix.len(),
            suffix,
            max_cached_bytes,
            cacheable_id_count: 0,
            estimate: None,
            deletion_batch_count: self.count_deletion_batches(),
            key: PrefixKey {
                namespace,
                scope,
                kind,
                hash: prefix.len() as u128,
            },
            segments: vec![Arc::new(Segment {
                prompt: build_prompt(namespace, &prefix, self.block_tokens),
                ids: prefix,
                idle_scan_count: AtomicU32::new(0),
            })],
        };
        while let Some(key) = self.compute_next_key(&prompt)
            && let Some(segment) = self.cache.get(&key)
        {
            prompt.append_segment(segment, &self.encoder);
            prompt.key = key;
        }
        prompt
    }

    /// Samples the text of `prompt`, up to about `max_tokens` tokens.
    pub fn estimate_prompt(&self, prompt: &mut TextPrompt, max_tokens: usize) {
        let (text, namespace) = (&prompt.text, prompt.key.namespace);
        let estimate = estimate_text(
            &self.encoder,
            text,
            namespace,
            self.block_tokens,
            max_tokens,
        );
        prompt.estimate = Some(estimate.into());
    }

    /// Tokenizes the next segment of `prompt`, and further ones up to `max_bytes` in all. Returns
    /// the result if the text is finished.
    pub fn advance_prompt(
        &self,
        prompt: &mut TextPrompt,
        max_bytes: usize,
    ) -> Result<Option<Prompt>, ApiError> {
        let owner = (prompt.key.namespace, prompt.key.scope);
        // Text after a cache breakpoint must leave nothing behind.
        if prompt.max_cached_bytes.is_none() && self.word_caches.is_enabled() {
            let (label, cache) = (self.word_caches).take_cache(owner, prompt.deletion_batch_count);
            let is_long = prompt.get_remaining_bytes() >= MIN_WORD_CACHE_TEXT_BYTES;
            if let Some(cache) =
                cache.or_else(|| is_long.then(|| self.encoder.create_large_word_cache()))
            {
                let mut encoder = self.encoder.create_cached_encoder(cache);
                let result = self.encode_segments(&mut encoder, prompt, max_bytes);
                (self.word_caches).return_cache(label, encoder.into_word_cache());
                return result;
            }
        }
        self.encode_segments(
            &mut self.encoder.create_request_encoder(),
            prompt,
            max_bytes,
        )
    }

    fn encode_segments(
        &self,
        encoder: &mut RequestEncoder<'_>,
        prompt: &mut TextPrompt,
        max_bytes: usize,
    ) -> Result<Option<Prompt>, ApiError> {
        let start = prompt.encoded_bytes;
        while prompt.get_remaining_bytes() > 0 {
            let step_bytes = prompt.encoded_bytes - start;
            if step_bytes > 0 && step_bytes + prompt.next_segment_bytes > max_bytes {
                return Ok(None);
            }
            let key = self.compute_next_key(prompt);
            let mut compute_segment = || {
                let ids = encoder.encode_segment(prompt.get_next_segment(), prompt.key.kind)?;
                let previous = prompt.get_last_prompt();
                Ok(Arc::new(Segment::new(previous, ids, self.block_tokens)))
            };
            let segment = match &key {
                Some(key) => {
                    (self.cache).get_or_insert_with::<_, ApiError>(key, compute_segment)?
                }
                None => compute_segment()?,
            };
            // This follows the insertion, and a deletion is recorded before its scan of the cache,
            // so one of the two removes the segment.
            if let Some(key) = &key
                && (self.deletions).is_deleted_after(prompt.deletion_batch_count, key.scope)
            {
                self.cache.remove(key);
            }
            let cacheable_text = prompt.get_cacheable_text();
            if (1..prompt.next_segment_bytes).contains(&cacheable_text.len()) {
                // A token that spans the breakpoint differs from that of the shorter text.
                let ids = encoder.encode_segment(cacheable_text, prompt.key.kind)?;
                let common_ids = ids
                    .iter()
                    .zip(&segment.ids)
                    .take_while(|(left, right)| left == right);
                prompt.cacheable_id_count = prompt.id_count + common_ids.count();
            }
            prompt.append_segment(segment, &self.encoder);
            prompt.key = key.unwrap_or(prompt.key);
        }
        let suffix = std::mem::take(&mut prompt.suffix);
        let suffix = Segment::new(prompt.get_last_prompt(), suffix, self.block_tokens);
        prompt.append_segment(Arc::new(suffix), &self.encoder);
        Ok(Some(prompt.join_segments()))
    }

    pub fn count_deletion_batches(&self) -> u64 {
        self.deletions.get_batch_count()
    }

    /// See [`DeletionHistory::count_excluded_batches`].
    pub fn count_excluded_batches(&self, scope: CacheScope, resumption: Resumption) -> u64 {
        self.deletions.count_excluded_batches(scope, resumption)
    }

    pub fn forget_all_scopes(&self) {
        self.deletions.record_all_scopes();
        self.word_caches.remove_deleted();
        self.cache.retain(|_, _| false);
    }

    /// Removes the cached token ids that deletions of `scopes` cover, and keeps the requests that
    /// have arrived from caching more.
    pub fn forget_scopes(&self, scopes: Vec<CacheScope>) {
        self.deletions.record_scopes(&scopes);
        self.word_caches.remove_deleted();
        let scopes = HashSet::<_>::from_iter(scopes);
        self.cache.retain(|&PrefixKey { scope, .. }, _| {
            !scopes.contains(&scope) && !scopes.contains(&CacheScope { salt: 0, ..scope })
        });
    }

    /// Removes the segments that no prompt has used during the last `max_scan_count` calls, and all words.
    pub fn expire_segments(&self, max_scan_count: u32) {
        self.word_caches.clear();
        (self.cache).retain(|_, segment| {
            segment.idle_scan_count.fetch_add(1, Ordering::Relaxed) < max_scan_count
        });
    }

    /// Returns the cache key of the next segment. Only the last segment of a text can be short, and
    /// it has no key because it seldom recurs. Nor has one that ends after `max_cached_bytes`.
    fn compute_next_key(&self, prompt: &TextPrompt) -> Option<PrefixKey> {
        let text = prompt.get_next_segment();
        (text.len() >= SEGMENT_BYTES && prompt.get_cacheable_text().len() == text.len()).then(
            || {
                let hashes = [prompt.key.hash, self.hash_bytes(text.as_bytes())];
                PrefixKey {
                    hash: self.hash_bytes(hashes.map(u128::to_le_bytes).as_flattened()),
                    ..prompt.key
                }
            },
        )
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u128 {
        XxHash3_128::oneshot_with_seed(self.hash_seed, bytes)
    }

    #[cfg(test)]
    pub fn count_word_caches(&self) -> usize {
        self.word_caches.count_idle_caches()
    }

    #[cfg(test)]
    pub fn get_cached_segment_count(&self) -> usize {
        self.cache.len()
    }
}
