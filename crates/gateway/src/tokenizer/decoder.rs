//! Turns generated ids into text. A table gives each token's bytes, which is all that a byte-level
//! decoder needs. With any other, the library decodes each token after the ones before it.

use std::char::REPLACEMENT_CHARACTER;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Context, bail};
use smallvec::SmallVec;
use tokenizers::{DecodeOptions, decoders};

use crate::tokenizer::TextOptions;

/// The ordinary tokens at the end of a prompt that can affect the answer's text: those of an
/// incomplete character or the end of a word.
pub(crate) const PROMPT_CONTEXT_TOKENS: usize = 8;
const MAX_INCOMPLETE_BYTES: usize = 3;

enum TokenText {
    Whole(Box<str>),
    Special(Box<str>),
    /// A token of a byte-level vocabulary that holds part of a character.
    Partial(Box<[u8]>),
    /// A token such as `<0xF0>`, which a vocabulary of characters has for the ones that it lacks.
    FallbackByte(u8),
}

impl TokenText {
    fn is_skipped(&self, skips_special_tokens: bool) -> bool {
        matches!(self, Self::Special(text) if skips_special_tokens || text.is_empty())
    }

    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Whole(text) | Self::Special(text) => text.as_bytes(),
            Self::Partial(bytes) => bytes,
            Self::FallbackByte(byte) => std::slice::from_ref(byte),
        }
    }
}

pub(crate) struct Decoder {
    /// By id, as decoded after a token of letters.
    texts: Vec<TokenText>,
    /// `None` if a token's text is the same in every context.
    tokenizer: Option<tokenizers::Tokenizer>,
}

/// The state of decoding one answer.
#[derive(Default)]
pub(crate) struct DecoderState {
    /// The start of an incomplete character.
    pending_bytes: SmallVec<[u8; 4]>,
    /// How many of them have no text unless the answer completes them: a real engine's prompt bytes.
    prompt_byte_count: usize,
    fallback_run: FallbackRun,
    /// [`Decoder::select_context`] of the ids so far. Empty without [`Decoder::tokenizer`].
    context_ids: Vec<u32>,
}

/// The latest consecutive `FallbackByte` tokens. The library writes U+FFFD for every byte of a run
/// that is not UTF-8, and otherwise one for each invalid sequence.
#[derive(Clone, Copy, Default, PartialEq)]
enum FallbackRun {
    #[default]
    Empty,
    Valid,
    Invalid,
}

impl DecoderState {
    pub fn has_incomplete_character(&self) -> bool {
        !self.pending_bytes.is_empty()
    }

    /// Returns whether every further `FallbackByte` becomes U+FFFD.
    pub fn has_invalid_run(&self) -> bool {
        self.fallback_run == FallbackRun::Invalid
    }

    fn append_byte(&mut self, byte: u8, output: &mut String) {
        if self.fallback_run == FallbackRun::Invalid {
            return output.push(REPLACEMENT_CHARACTER);
        }
        self.pending_bytes.push(byte);
        if let Ok(character) = str::from_utf8(&self.pending_bytes) {
            output.push_str(character);
            self.pending_bytes.clear();
            self.prompt_byte_count = 0;
        } else if !is_incomplete_character(&self.pending_bytes) {
            // A byte that ends an invalid sequence may start the next character.
            let next_byte = (self.pending_bytes.len() > 1).then(|| self.pending_bytes.pop());
            self.replace_pending_bytes(output);
            if self.fallback_run == FallbackRun::Valid {
                self.fallback_run = FallbackRun::Invalid;
            }
            if next_byte.is_some() {
                self.append_byte(byte, output);
            }
        }
    }

    fn replace_pending_bytes(&mut self, output: &mut String) {
        let byte_count = self.pending_bytes.len() - std::mem::take(&mut self.prompt_byte_count);
        self.pending_bytes.clear();
        let character_count = match self.fallback_run {
            FallbackRun::Empty => byte_count.min(1),
            _ => byte_count,
        };
        output.extend(std::iter::repeat_n(REPLACEMENT_CHARACTER, character_count));
    }
}

impl Decoder {
    pub(super) fn new(tokenizer: tokenizers::Tokenizer) -> anyhow::Result<Self> {
        tokenizer.get_decoder().map_or(Ok(()), validate_decoder)?;
        let word_suffix = match tokenizer.get_decoder() {
            Some(decoders::Decoder::BPE(decoder)) => Some(decoder.suffix.as_str()),
            _ => None,
        };
        let id_count = tokenizer
            .get_vocab(true)
            .map(|(_, id)| id + 1)
            .max()
            .unwrap_or(0);
        let get_token = |id| tokenizer.id_to_token(id).unwrap_or_default();
        let is_word_end = |id| word_suffix.is_some_and(|suffix| get_token(id).ends_with(suffix));
        let is_ordinary = |id| {
            !tokenizer
                .decode_tokens(&[id], &DecodeOptions::default())
                .is_empty()
        };
        // Decoding after an ordinary token keeps the leading space that some tokenizers strip at
        // the start of a text.
        let (anchor_id, anchor_text) = (0..id_count)
            .filter(|&id| parse_fallback_byte(&get_token(id)).is_none() && !is_word_end(id))
            .filter(|&id| is_ordinary(id))
            .filter_map(|id| Some((id, tokenizer.decode(&[id], &DecodeOptions::default()).ok()?)))
            .find(|(_, text)| !text.is_empty() && text.chars().all(char::is_alphabetic))
            .context("the vocabulary has no token that consists of letters")?;
        let decode_continuation = |id, options| -> Box<str> {
            let text = tokenizer.decode(&[anchor_id, id], &options);
            let text = text.unwrap_or_else(|_| REPLACEMENT_CHARACTER.into());
            text.strip_prefix(&anchor_text).unwrap_or(&text).into()
        };
        let texts = (0..id_count).map(|id| {
            let (token, text) = (
                get_token(id),
                decode_continuation(id, DecodeOptions::default()),
            );
            if text.is_empty() && !is_ordinary(id) {
                TokenText::Special(decode_continuation(id, DecodeOptions::keep_specials()))
            } else if let Some(byte) = parse_fallback_byte(&token)
                && !text.contains(&token)
            {
                TokenText::FallbackByte(byte)
            } else if text.contains(REPLACEMENT_CHARACTER)
                && let Some(bytes) = token.chars().map(decode_byte_symbol).collect()
            {
                TokenText::Partial(bytes)
            } else {
                TokenText::Whole(text)
            }
        });
        let is_byte_level = matches!(
            tokenizer.get_decoder(),
            Some(decoders::Decoder::ByteLevel(_))
        );
        Ok(Self {
            texts: texts.collect(),
            tokenizer: (!is_byte_level).then_some(tokenizer),
        })
    }

    /// Equal for two decoders of this process whose ids have the same bytes.
    pub fn compute_vocabulary_digest(&self) -> u64 {
        let texts = Vec::from_iter(self.texts.iter().map(TokenText::as_bytes));
        BuildHasherDefault::<DefaultHasher>::default().hash_one(texts)
    }

    /// Returns the text of every token, with U+FFFD for a part of a character.
    pub(super) fn list_token_texts(&self) -> Vec<String> {
        let texts = self.texts.iter().map(TokenText::as_bytes);
        texts
            .map(|bytes| String::from_utf8_lossy(bytes).into())
            .collect()
    }

    /// Returns the ids at the end of `prompt_ids` that determine [`Self::create_state`]: the last id,
    /// the last ordinary ones, and between these one special token of each run. The result may
    /// replace the start of a longer prompt.
    pub fn select_context(&self, prompt_ids: impl DoubleEndedIterator<Item = u32>) -> Vec<u32> {
        let mut ids = Vec::with_capacity(PROMPT_CONTEXT_TOKENS);
        let (mut ordinary_count, mut is_before_special) = (0, false);
        for id in prompt_ids.rev() {
            match self
                .texts
                .get(id as usize)
                .filter(|text| !text.is_skipped(false))
            {
                None if ids.is_empty() => {}
                None => continue,
                Some(TokenText::Special(_)) if is_before_special => continue,
                Some(TokenText::Special(_)) => is_before_special = true,
                Some(_) => (ordinary_count, is_before_special) = (ordinary_count + 1, false),
            }
            ids.push(id);
            if ordinary_count == PROMPT_CONTEXT_TOKENS {
                break;
            }
        }
        ids.reverse();
        ids
    }

    /// Returns the state after a prompt that ends with `last_prompt_ids`, perhaps inside a character.
    pub fn create_state(&self, options: &TextOptions) -> DecoderState {
        let last_ids = &options.last_prompt_ids;
        let texts = || {
            last_ids
                .iter()
                .filter_map(|&id| self.texts.get(id as usize))
        };
        let texts = || texts().filter(|text| !text.is_skipped(options.skips_special_tokens));
        let bytes: SmallVec<[u8; 64]> = texts().flat_map(TokenText::as_bytes).copied().collect();
        let pending_bytes = (bytes.len().saturating_sub(MAX_INCOMPLETE_BYTES)..bytes.len())
            .map(|start| &bytes[start..])
            .find(|suffix| is_incomplete_character(suffix))
            .unwrap_or_default();
        DecoderState {
            pending_bytes: pending_bytes.into(),
            // The simulated engine's stream can end with these bytes, before it has their text.
            prompt_byte_count: match options.waits_for_complete_text {
                true => pending_bytes.len(),
                false => 0,
            },
            fallback_run: match texts().next_back() {
                Some(TokenText::FallbackByte(_)) => FallbackRun::Valid,
                _ => FallbackRun::Empty,
            },
            context_ids: match self.tokenizer {
                Some(_) => last_ids.clone(),
                None => Vec::new(),
            },
        }
    }

    /// Appends the characters that `id` completes. An id that the tokenizer lacks has no text.
    pub fn append_token(
        &self,
        state: &mut DecoderState,
        id: u32,
        skips_special_tokens: bool,
        output: &mut String,
    ) {
        let Some(token) = self.find_text(id, skips_special_tokens) else {
            return;
        };
        let mut start = output.len();
        match token {
            TokenText::Whole(text) | TokenText::Special(text) => {
                self.flush_pending(state, output);
                start = output.len();
                output.push_str(text);
            }
            TokenText::Partial(bytes) => {
                (bytes.iter()).for_each(|&byte| state.append_byte(byte, output))
            }
            &TokenText::FallbackByte(byte) => {
                if state.fallback_run == FallbackRun::Empty {
                    state.fallback_run = FallbackRun::Valid;
                }
                state.append_byte(byte, output);
            }
        }
        let Some(tokenizer) = &self.tokenizer else {
            return;
        };
        let context_ids = state.context_ids.iter().copied().chain([id]);
        let ids: SmallVec<[u32; 2 * PROMPT_CONTEXT_TOKENS]> = (context_ids.clone())
            .filter(|&id| self.find_text(id, skips_special_tokens).is_some())
            .collect();
        // With fewer ids than a context has, these are the whole prompt.
        let is_whole_prompt = (1..PROMPT_CONTEXT_TOKENS).contains(&state.context_ids.len());
        if (ids.len() > 1 || is_whole_prompt)
            && let Some(text) = self.decode_last_token(tokenizer, &ids, &output[start..])
        {
            output.replace_range(start.., &text);
        }
        state.context_ids = self.select_context(context_ids);
    }

    fn find_text(&self, id: u32, skips_special_tokens: bool) -> Option<&TokenText> {
        (self.texts.get(id as usize)).filter(|text| !text.is_skipped(skips_special_tokens))
    }

    /// Returns what the last of `ids` adds to the library's text of the others. `table_text` is what
    /// it adds by the table, and applies if the result is `None`: the library would change text
    /// that a stream has sent, as it does to a run of bytes that turns out not to be UTF-8.
    fn decode_last_token(
        &self,
        tokenizer: &tokenizers::Tokenizer,
        ids: &[u32],
        table_text: &str,
    ) -> Option<String> {
        let get_text = |id: &u32| &self.texts[*id as usize];
        let (new_id_count, is_whole) = match get_text(ids.last()?) {
            TokenText::Whole(_) | TokenText::Special(_) => (1, true),
            _ if table_text.is_empty() || table_text.contains(REPLACEMENT_CHARACTER) => {
                return None;
            }
            TokenText::Partial(_) => (1, false),
            TokenText::FallbackByte(_) => (table_text.len(), false),
        };
        let old_ids = &ids[..ids.len().checked_sub(new_id_count)?];
        // No decoder's effect reaches across a token with a letter or digit.
        let word_index = old_ids.iter().rposition(
            |id| matches!(get_text(id), TokenText::Whole(text) if text.contains(is_word_character)),
        );
        // The context may start inside a character.
        let start = word_index.unwrap_or_else(|| {
            (old_ids.iter().take(MAX_INCOMPLETE_BYTES))
                .take_while(|id| {
                    !is_whole && matches!(get_text(id), TokenText::FallbackByte(0x80..=0xBF))
                })
                .count()
        });
        let is_partial = matches!(get_text(ids.last()?), TokenText::Partial(_));
        let decode_ids = |ids: &[u32]| {
            let mut text = match ids {
                [] => String::new(),
                _ => tokenizer
                    .decode(ids, &DecodeOptions::keep_specials())
                    .ok()?,
            };
            if is_partial {
                text.truncate(text.trim_end_matches(REPLACEMENT_CHARACTER).len());
            }
            Some(text)
        };
        let (old_text, text) = (decode_ids(&old_ids[start..])?, decode_ids(&ids[start..])?);
        (text.strip_prefix(&old_text))
            .filter(|text| is_whole || !text.contains(REPLACEMENT_CHARACTER))
            .map(String::from)
    }

    /// Appends U+FFFD for an incomplete character.
    pub fn flush_pending(&self, state: &mut DecoderState, output: &mut String) {
        state.replace_pending_bytes(output);
        state.fallback_run = FallbackRun::Empty;
    }
}

fn validate_decoder(decoder: &decoders::Decoder) -> anyhow::Result<()> {
    match decoder {
        decoders::Decoder::Sequence(members) => members.iter().try_for_each(validate_decoder),
        decoders::Decoder::CTC(_) => bail!("the CTC decoder is not supported"),
        // The library panics on a text that such a decoder strips to nothing.
        decoders::Decoder::Strip(strip) if strip.stop > 0 => {
            bail!(
                "a Strip decoder with stop = {} is not supported",
                strip.stop
            )
        }
        _ => Ok(()),
    }
}

/// A letter such as `Ġ` can stand for a space.
fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() && (character.is_ascii() || decode_byte_symbol(character).is_none())
}

fn is_incomplete_character(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_err_and(|error| (error.valid_up_to(), error.error_len()) == (0, None))
}

fn parse_fallback_byte(token: &str) -> Option<u8> {
    u8::from_str_radix(token.strip_prefix("<0x")?.strip_suffix('>')?, 16).ok()
}

/// A byte-level vocabulary writes a byte that is printable in Latin-1 as that character, and the
/// others, in their order, as the characters from U+0100.
fn decode_byte_symbol(symbol: char) -> Option<u8> {
    let mut unprintable_bytes = (0..=0x20).chain(0x7F..=0xA0).chain([0xAD]);
    (u8::try_from(symbol).ok()).or_else(|| unprintable_bytes.nth(symbol as usize - 0x100))
}
