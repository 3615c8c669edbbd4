//! Tokenizes text in segments whose ids, joined, equal those of the whole text.

use tokenizers::{EncodeOptions, Token};

use crate::error::ApiError;

pub(super) const SEGMENT_BYTES: usize = 8 << 10;
/// One segment is tokenized without interruption, in about 25 bytes of memory for each of its own.
pub(super) const MAX_SEGMENT_BYTES: usize = 8 << 20;

/// Text on which segmenting must not change the ids, or the tokenizer is never given segments.
const PROBE_TEXT: &str = "It is 1 or 22 and 4444 of the same  words, isn't it? A (b) c 'd e 's f\n\
    g \n h \t i   j été 日本 x \u{301}y Z .5 - k <l> m";

pub(super) struct Encoder {
    tokenizer: tokenizers::Tokenizer,
    is_segmentable: bool,
}

impl Encoder {
    pub fn new(tokenizer: tokenizers::Tokenizer) -> Self {
        let mut encoder = Self {
            tokenizer,
            is_segmentable: false,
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
        Ok(segments?.concat() == self.encode_segment(&text)?)
    }

    /// Returns the ids that the tokenizer puts before a text, and those after it.
    pub fn get_special_tokens(&self) -> [Vec<u32>; 2] {
        let template = self.tokenizer.get_post_processor().single();
        [&template.prefix, &template.suffix]
            .map(|tokens| tokens.iter().map(|(token, _)| token.id()).collect())
    }

    pub fn split_text<'a>(&self, text: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        split_segments(
            text,
            if self.is_segmentable {
                SEGMENT_BYTES
            } else {
                text.len()
            },
        )
    }

    pub fn encode_segment(&self, segment: &str) -> Result<Vec<u32>, ApiError> {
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
        Ok(tokens.iter().copied().map(Token::id).collect())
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
