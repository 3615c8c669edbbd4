//! Tokenizes text in segments whose ids, joined, equal those of the whole text.

use tokenizers::pipeline::PreTokenize;
use tokenizers::{DecodeOptions, Token};

use super::control_tokens::{ControlTokens, TextSegment};
use super::pipeline::{Pipeline, WordCache};
use crate::error::ApiError;

pub(super) const SEGMENT_BYTES: usize = 8 << 10;
/// One segment is tokenized without interruption, in about 25 bytes of memory for each of its own.
pub(super) const MAX_SEGMENT_BYTES: usize = 8 << 20;

/// The characters before which a segment may end. The punctuation serves text that has no spaces:
/// Chinese, Japanese, CSV and compact JSON.
const SEPARATORS: [char; 6] = [' ', ',', '"', '，', '。', '、'];
/// Text on which ending segments at a separator must not change the ids, or the tokenizer is never
/// given such segments. Each `_` stands for the separator.
const PROBE_TEXT: &str = "It_is 1_or_22_and_4444_of the same__words,_isn't_it?_A_(b)_c_'d_e_'s_f\n\
    g_\n h_\t i_ _j_été_日本_語_かな_カナ_한글_1_000_x_\u{301}y_Z_.5_-_k_<l>_m";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TextKind {
    /// A completion's prompt, where the client writes the control tokens.
    Raw,
    /// A rendered chat, where the client's control tokens are marked as text.
    Chat,
}

pub(super) struct Encoder {
    control_tokens: ControlTokens,
    tokenizer: tokenizers::Tokenizer,
    /// Those of `SEPARATORS` that are safe for this tokenizer.
    separators: Vec<char>,
}

impl Encoder {
    pub fn new(tokenizer: tokenizers::Tokenizer, control_tokens: ControlTokens) -> Self {
        let mut encoder = Self {
            control_tokens,
            tokenizer,
            separators: Vec::new(),
        };
        let is_safe = |&separator: &char| {
            (separator == ' ' || encoder.splits_words_at(separator))
                && encoder.probe_segmenting(separator) == Ok(true)
        };
        encoder.separators = SEPARATORS.into_iter().filter(is_safe).collect();
        encoder
    }

    /// A probe of ids alone would miss a rare token that ends with punctuation.
    fn splits_words_at(&self, separator: char) -> bool {
        let text = PROBE_TEXT.replace('_', &separator.to_string());
        let mut words = Vec::new();
        let pre_tokenizer = self.tokenizer.get_pre_tokenizer();
        let result = pre_tokenizer.pre_tokenize(&text, &mut Default::default(), &mut words);
        let mut end = 0;
        result.is_ok()
            && split_segments(&text, 1, &[separator]).all(|segment| {
                end += segment.len();
                words.iter().any(|word| word.end as usize == end)
            })
    }

    fn build_probe_text(&self, separator: char) -> String {
        let mut text = PROBE_TEXT.replace('_', &separator.to_string());
        for (_, token) in self
            .tokenizer
            .get_added_vocabulary()
            .get_added_tokens_decoder()
        {
            text += &format!("{1}a{1}{0}{1}a{0}a", token.content, separator);
        }
        text
    }

    /// Returns whether the tokens of ASCII text spell it out, with its case and all its whitespace.
    pub fn preserves_ascii_text(&self) -> bool {
        let ascii_text: String = (0..128).flat_map(|byte| [char::from(byte); 3]).collect();
        let text = self.build_probe_text(' ').replace(' ', "   ") + &ascii_text;
        let keep_ascii = |text: &str| text.replace(|character: char| !character.is_ascii(), "");
        (self.create_request_encoder().encode_text(&text, false).ok())
            .and_then(|ids| {
                self.tokenizer
                    .decode(&ids, &DecodeOptions::keep_specials())
                    .ok()
            })
            .is_some_and(|decoded| keep_ascii(&decoded).ends_with(&keep_ascii(&text)))
    }

    fn probe_segmenting(&self, separator: char) -> Result<bool, ApiError> {
        let text = self.build_probe_text(separator);
        let mut encoder = self.create_request_encoder();
        let segments: Result<Vec<_>, _> = split_segments(&text, 1, &[separator])
            .map(|segment| encoder.encode_text(segment, false))
            .collect();
        Ok(segments?.concat() == encoder.encode_text(&text, false)?)
    }

    /// Returns the ids that the tokenizer puts before a text, and those after it.
    pub fn get_special_tokens(&self) -> [Vec<u32>; 2] {
        let template = self.tokenizer.get_post_processor().single();
        [&template.prefix, &template.suffix]
            .map(|tokens| tokens.iter().map(|(token, _)| token.id()).collect())
    }

    pub fn find_first_segment<'a>(&self, text: &'a str) -> &'a str {
        (split_segments(text, SEGMENT_BYTES, &self.separators).next()).unwrap_or_default()
    }

    pub fn create_request_encoder(&self) -> RequestEncoder<'_> {
        self.create_cached_encoder(WordCache::new(&self.tokenizer, false))
    }

    pub fn create_large_word_cache(&self) -> WordCache {
        WordCache::new(&self.tokenizer, true)
    }

    /// `word_cache` must have come from this encoder.
    pub fn create_cached_encoder(&self, word_cache: WordCache) -> RequestEncoder<'_> {
        RequestEncoder {
            encoder: self,
            pipeline: Pipeline::new(&self.tokenizer, word_cache),
        }
    }
}

/// Encodes the text of one request.
pub(super) struct RequestEncoder<'a> {
    encoder: &'a Encoder,
    pipeline: Pipeline<'a>,
}

impl RequestEncoder<'_> {
    pub fn into_word_cache(self) -> WordCache {
        self.pipeline.word_cache
    }

    pub fn encode_segment(&mut self, segment: &str, kind: TextKind) -> Result<Vec<u32>, ApiError> {
        if segment.len() > MAX_SEGMENT_BYTES {
            return Err(ApiError::reject_length(format!(
                "the prompt has {} bytes of text without a word boundary, but the limit is \
                 {MAX_SEGMENT_BYTES}",
                segment.len()
            )));
        }
        if kind == TextKind::Raw {
            return self.encode_text(segment, false);
        }
        let pieces = self
            .encoder
            .control_tokens
            .split_pieces(segment)
            .into_iter()
            .enumerate();
        let ids = pieces.map(|(index, piece)| match piece {
            TextSegment::Unmarked(text) if index == 0 || text.is_empty() => {
                self.encode_text(text, false)
            }
            TextSegment::Unmarked(text) => self.encode_continuation(text, false),
            TextSegment::Marked(token) => self.encode_marked_token(token),
        });
        Ok(ids.collect::<Result<Vec<_>, _>>()?.concat())
    }

    fn encode_marked_token(&mut self, token: &str) -> Result<Vec<u32>, ApiError> {
        let ids = self.encode_continuation(token, true)?;
        match self.encoder.tokenizer.token_to_id(token) {
            Some(id) if ids.contains(&id) => Err(ApiError::reject_value(format!(
                "`messages` contains {token:?}, which this tokenizer cannot encode as text"
            ))),
            _ => Ok(ids),
        }
    }

    /// Encodes after a line break, which takes the space that some tokenizers put before a text.
    fn encode_continuation(&mut self, text: &str, is_plain: bool) -> Result<Vec<u32>, ApiError> {
        let ids = self.encode_text(&format!("\n{text}"), is_plain)?;
        match ids.strip_prefix(self.encode_text("\n", false)?.as_slice()) {
            Some(ids) => Ok(ids.to_vec()),
            None => self.encode_text(text, is_plain),
        }
    }

    /// With `is_plain`, control tokens are encoded like any other text.
    fn encode_text(&mut self, text: &str, is_plain: bool) -> Result<Vec<u32>, ApiError> {
        let tokens = self.pipeline.encode_text(text, is_plain).map_err(|error| {
            ApiError::reject_value(format!("the tokenizer rejects the prompt: {error}"))
        })?;
        // A copy without spare capacity, since the ids are cached.
        Ok(tokens.iter().copied().map(Token::id).collect())
    }
}

/// Ends each segment at the first word end after `min_bytes`: a letter or digit before one of
/// `separators`. Texts with a common prefix therefore have the same segments within that prefix.
fn split_segments<'a>(
    mut text: &'a str,
    min_bytes: usize,
    separators: &[char],
) -> impl Iterator<Item = &'a str> {
    let mut is_first_byte = [false; 256];
    for separator in separators {
        is_first_byte[usize::from(separator.encode_utf8(&mut [0; 4]).as_bytes()[0])] = true;
    }
    std::iter::from_fn(move || {
        let start = match separators {
            [] => text.len(),
            _ => text.ceil_char_boundary(min_bytes),
        };
        let is_word_end = |index: usize| {
            let (before, after) = text.split_at(index);
            after.starts_with(separators)
                && before.ends_with(match after.starts_with(' ') {
                    true => char::is_alphanumeric,
                    false => is_unambiguous_letter,
                })
        };
        let end = (text.as_bytes()[start..].iter().zip(start..))
            .find(|&(&byte, index)| is_first_byte[usize::from(byte)] && is_word_end(index))
            .map(|(_, index)| index);
        let segment;
        (segment, text) = text.split_at(end.unwrap_or(text.len()));
        Some(segment).filter(|segment| !segment.is_empty())
    })
}

/// `char::is_alphanumeric` includes marks and symbols that pre-tokenizers join to punctuation.
fn is_unambiguous_letter(character: char) -> bool {
    character.is_ascii_alphanumeric()
        || matches!(character, 'ぁ'..='ゖ' | 'ァ'..='ヺ' | '一'..='龥' | '가'..='힣')
}
