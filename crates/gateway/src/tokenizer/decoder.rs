//! Turns generated ids into text, with one table lookup for each token.

use std::char::REPLACEMENT_CHARACTER;

use anyhow::{Context, ensure};
use smallvec::SmallVec;
use tokenizers::{DecodeOptions, decoders};

use crate::parsing::TextOptions;

/// The ordinary tokens at the end of a prompt that can affect the answer's text: those of an
/// incomplete character or the end of a word.
pub(crate) const PROMPT_CONTEXT_TOKENS: usize = 8;
const MAX_INCOMPLETE_BYTES: usize = 3;

enum TokenText {
    Whole(Box<str>),
    /// A space follows the text if another token does.
    WordEnd(Box<str>),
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
            Self::Whole(text) | Self::WordEnd(text) | Self::Special(text) => text.as_bytes(),
            Self::Partial(bytes) => bytes,
            Self::FallbackByte(byte) => std::slice::from_ref(byte),
        }
    }
}

pub(crate) struct Decoder {
    /// By id.
    texts: Vec<TokenText>,
    /// The first token of a text loses its leading space.
    strips_first_space: bool,
}

/// The state of decoding one answer.
#[derive(Default)]
pub(crate) struct DecoderState {
    /// The start of an incomplete character.
    pending_bytes: SmallVec<[u8; 4]>,
    /// How many of them have no text unless the answer completes them: a real engine's prompt bytes.
    prompt_byte_count: usize,
    fallback_run: FallbackRun,
    is_after_word_end: bool,
    strips_next_space: bool,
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
        ensure!(
            !matches!(tokenizer.get_decoder(), Some(decoders::Decoder::CTC(_))),
            "the CTC decoder is not supported"
        );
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
        // Decoding after an ordinary token keeps the leading space that some tokenizers strip at
        // the start of a text.
        let (anchor_id, anchor_text) = (0..id_count)
            .filter(|&id| parse_fallback_byte(&get_token(id)).is_none() && !is_word_end(id))
            .filter(|&id| {
                !tokenizer
                    .decode_tokens(&[id], &DecodeOptions::default())
                    .is_empty()
            })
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
            if text.is_empty() {
                TokenText::Special(decode_continuation(id, DecodeOptions::keep_specials()))
            } else if let Some(byte) = parse_fallback_byte(&token)
                && !text.contains(&token)
            {
                TokenText::FallbackByte(byte)
            } else if text.contains(REPLACEMENT_CHARACTER)
                && let Some(bytes) = token.chars().map(decode_byte_symbol).collect()
            {
                TokenText::Partial(bytes)
            } else if is_word_end(id) {
                TokenText::WordEnd(text)
            } else {
                TokenText::Whole(text)
            }
        });
        let texts: Vec<_> = texts.collect();
        let first_text = (texts.iter().zip(0..))
            .find(|(text, _)| matches!(text.as_bytes(), [b' ', next, ..] if next.is_ascii_alphabetic()))
            .and_then(|(_, id)| tokenizer.decode(&[id], &DecodeOptions::default()).ok());
        Ok(Self {
            strips_first_space: first_text.is_some_and(|text| !text.starts_with(' ')),
            texts,
        })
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
            // With fewer ids than the context has, these are the whole prompt.
            strips_next_space: self.strips_first_space
                && (1..PROMPT_CONTEXT_TOKENS).contains(&last_ids.len())
                && bytes.is_empty(),
            is_after_word_end: matches!(texts().next_back(), Some(TokenText::WordEnd(_))),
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
        let Some(token) = self.texts.get(id as usize) else {
            return;
        };
        let strips_space = std::mem::take(&mut state.strips_next_space);
        match token {
            _ if token.is_skipped(skips_special_tokens) => state.strips_next_space = strips_space,
            TokenText::Whole(text) | TokenText::WordEnd(text) | TokenText::Special(text) => {
                self.flush_pending(state, output);
                output.extend(state.is_after_word_end.then_some(' '));
                let stripped_text = text.strip_prefix(' ').filter(|_| strips_space);
                output.push_str(stripped_text.unwrap_or(text));
                state.is_after_word_end = matches!(token, TokenText::WordEnd(_));
            }
            TokenText::Partial(bytes) => {
                (bytes.iter()).for_each(|&byte| state.append_byte(byte, output))
            }
            TokenText::FallbackByte(b' ') if strips_space => {}
            &TokenText::FallbackByte(byte) => {
                if state.fallback_run == FallbackRun::Empty {
                    state.fallback_run = FallbackRun::Valid;
                }
                state.append_byte(byte, output);
            }
        }
    }

    /// Appends U+FFFD for an incomplete character.
    pub fn flush_pending(&self, state: &mut DecoderState, output: &mut String) {
        state.replace_pending_bytes(output);
        state.fallback_run = FallbackRun::Empty;
    }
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
