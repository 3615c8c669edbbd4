//! Tokenizes text in segments, and caches each segment's ids so that a follow-up pays only for its
//! new text. See `journal/tokenizer.md`.

use std::sync::Arc;

use kvfleet_protocol::Namespace;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokenizers::{EncodeOptions, Token};
use twox_hash::XxHash3_128;

use crate::error::ApiError;

const SEGMENT_BYTES: usize = 8 << 10;
/// One segment is tokenized without interruption, in about 25 bytes of memory for each of its own.
pub(super) const MAX_SEGMENT_BYTES: usize = 8 << 20;

/// Text on which segmenting must not change the ids, or the tokenizer is never given segments.
const PROBE_TEXT: &str = "It is 1 or 22 and 4444 of the same  words, isn't it? A (b) c 'd e 's f\n\
    g \n h \t i   j été 日本 x \u{301}y Z .5 - k <l> m";

/// The namespace keeps one tenant from observing, or colliding with, the text of another.
type SegmentKey = (Namespace, u128);

#[derive(Clone)]
struct SegmentWeighter;

impl Weighter<SegmentKey, Arc<[u32]>> for SegmentWeighter {
    fn weight(&self, _key: &SegmentKey, ids: &Arc<[u32]>) -> u64 {
        const ENTRY_OVERHEAD_BYTES: usize = 128;
        (size_of_val(&**ids) + ENTRY_OVERHEAD_BYTES) as u64
    }
}

pub(crate) struct Encoder {
    tokenizer: tokenizers::Tokenizer,
    is_segmentable: bool,
    cache: Cache<SegmentKey, Arc<[u32]>, SegmentWeighter>,
    hash_seed: u64,
}

impl Encoder {
    pub(super) fn new(tokenizer: tokenizers::Tokenizer, cache_bytes: u64) -> Self {
        let entry_count = (cache_bytes as usize / SEGMENT_BYTES).max(1);
        let mut encoder = Self {
            tokenizer,
            is_segmentable: false,
            cache: Cache::with_weighter(entry_count, cache_bytes, SegmentWeighter),
            hash_seed: rand::random(),
        };
        encoder.is_segmentable = encoder.probe_segmenting() == Ok(true);
        encoder
    }

    fn probe_segmenting(&self) -> Result<bool, ApiError> {
        let mut text = PROBE_TEXT.to_owned();
        for (_, token) in self
            .tokenizer
            .get_added_vocabulary()
            .get_added_tokens_decoder()
        {
            text += &format!(" a {0} a{0}a", token.content);
        }
        let segments: Result<Vec<_>, _> = split_segments(&text, 1)
            .map(|segment| self.encode_segment(segment))
            .collect();
        Ok(segments?.concat() == *self.encode_segment(&text)?)
    }

    /// Returns the ids of `text`. After each segment, `check_progress` receives the numbers of
    /// bytes and ids so far, and can end the work with an error.
    pub fn encode(
        &self,
        text: &str,
        adds_special_tokens: bool,
        namespace: Namespace,
        mut check_progress: impl FnMut(usize, usize) -> Result<(), ApiError>,
    ) -> Result<Vec<u32>, ApiError> {
        let template = self.tokenizer.get_post_processor().single();
        let append_special_tokens = |ids: &mut Vec<u32>, tokens: &[(Token, u8)]| {
            if adds_special_tokens {
                ids.extend(tokens.iter().map(|(token, _)| token.id()));
            }
        };
        let mut ids = Vec::with_capacity(text.len() / 3);
        append_special_tokens(&mut ids, &template.prefix);
        let mut byte_count = 0;
        let min_bytes = if self.is_segmentable {
            SEGMENT_BYTES
        } else {
            text.len()
        };
        for segment in split_segments(text, min_bytes) {
            ids.extend_from_slice(&self.encode_cached_segment(segment, namespace)?);
            byte_count += segment.len();
            check_progress(byte_count, ids.len())?;
        }
        append_special_tokens(&mut ids, &template.suffix);
        Ok(ids)
    }

    fn encode_cached_segment(
        &self,
        segment: &str,
        namespace: Namespace,
    ) -> Result<Arc<[u32]>, ApiError> {
        // The last segment is shorter, and seldom recurs.
        if segment.len() < SEGMENT_BYTES {
            return self.encode_segment(segment);
        }
        let key = (
            namespace,
            XxHash3_128::oneshot_with_seed(self.hash_seed, segment.as_bytes()),
        );
        self.cache
            .get_or_insert_with(&key, || self.encode_segment(segment))
    }

    fn encode_segment(&self, segment: &str) -> Result<Arc<[u32]>, ApiError> {
        if segment.len() > MAX_SEGMENT_BYTES {
            return Err(ApiError::reject_length(format!(
                "the prompt has {} bytes of text without a word boundary, but the limit is \
                 {MAX_SEGMENT_BYTES}",
                segment.len()
            )));
        }
        let options = EncodeOptions::no_specials()
            .without_truncation()
            .without_padding();
        let mut tokens = Vec::with_capacity(segment.len() / 3);
        self.tokenizer
            .encode_into(segment, &options, &mut tokens)
            .map_err(|error| {
                ApiError::reject_value(format!("the tokenizer rejects the prompt: {error}"))
            })?;
        Ok(tokens.into_iter().map(Token::id).collect())
    }

    #[cfg(test)]
    pub fn get_cached_segment_count(&self) -> usize {
        self.cache.len()
    }
}

/// Ends each segment at the first word end after `min_bytes`: a letter or digit before a space.
/// Texts with a common prefix therefore have the same segments within that prefix.
fn split_segments(mut text: &str, min_bytes: usize) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let candidates = text.as_bytes().get(min_bytes..).unwrap_or_default();
        let end = memchr::memchr_iter(b' ', candidates)
            .map(|offset| min_bytes + offset)
            .find(|&index| text[..index].ends_with(char::is_alphanumeric));
        let segment;
        (segment, text) = text.split_at(end.unwrap_or(text.len()));
        Some(segment).filter(|segment| !segment.is_empty())
    })
}
