//! Turns generated ids into text, with one table lookup for most tokens.

use anyhow::Context;
use tokenizers::DecodeOptions;

/// A run of tokens with parts of characters is decoded after each token. At this length its first
/// half is dropped, so that invalid UTF-8 takes linear time.
const MAX_RUN_TOKENS: usize = 32;
/// An incomplete character has up to three bytes, and a decoder may write U+FFFD for each.
const MAX_INCOMPLETE_BYTES: usize = 3 * char::REPLACEMENT_CHARACTER.len_utf8();

enum TokenText {
    Whole(Box<str>),
    Special(Box<str>),
    /// The token holds part of a character.
    Partial,
}

pub(crate) struct Decoder {
    tokenizer: tokenizers::Tokenizer,
    /// An ordinary token and its text. Decoding after it keeps the leading space that some
    /// tokenizers strip at the start of a text.
    anchor: (u32, String),
    /// By id.
    texts: Vec<TokenText>,
}

/// The state of decoding one answer.
#[derive(Default)]
pub(crate) struct DecoderState {
    /// The tokens whose text ends in an incomplete character.
    pending_ids: Vec<u32>,
    /// The length of the start of that text which is in the output already.
    written_bytes: usize,
}

impl Decoder {
    pub(super) fn new(tokenizer: tokenizers::Tokenizer) -> anyhow::Result<Self> {
        let id_count = tokenizer
            .get_vocab(true)
            .map(|(_, id)| id + 1)
            .max()
            .unwrap_or(0);
        let anchor = (0..id_count)
            .filter_map(|id| Some((id, tokenizer.decode(&[id], &DecodeOptions::default()).ok()?)))
            .find(|(_, text)| !text.is_empty() && text.chars().all(char::is_alphabetic))
            .context("the vocabulary has no token that consists of letters")?;
        let mut decoder = Self {
            tokenizer,
            anchor,
            texts: Vec::new(),
        };
        let texts = (0..id_count).map(|id| {
            match decoder.decode_continuation(&[id], &DecodeOptions::default()) {
                text if text.contains(char::REPLACEMENT_CHARACTER) => TokenText::Partial,
                text if text.is_empty() => TokenText::Special(
                    decoder
                        .decode_continuation(&[id], &DecodeOptions::keep_specials())
                        .into(),
                ),
                text => TokenText::Whole(text.into()),
            }
        });
        decoder.texts = texts.collect();
        Ok(decoder)
    }

    fn decode_continuation(&self, ids: &[u32], options: &DecodeOptions) -> String {
        let (anchor_id, anchor_text) = &self.anchor;
        let text = self
            .tokenizer
            .decode(&[&[*anchor_id], ids].concat(), options);
        let text = text.unwrap_or_else(|_| char::REPLACEMENT_CHARACTER.into());
        text.strip_prefix(anchor_text).unwrap_or(&text).to_owned()
    }

    /// Returns the text of every token, with U+FFFD for a part of a character.
    pub(super) fn list_token_texts(&self) -> Vec<String> {
        let texts = self.texts.iter().zip(0..).map(|(text, id)| match text {
            TokenText::Whole(text) | TokenText::Special(text) => text.to_string(),
            TokenText::Partial => self.decode_continuation(&[id], &DecodeOptions::default()),
        });
        texts.collect()
    }

    /// Appends the characters that `id` completes. An id that the tokenizer lacks has no text.
    pub fn append_token(
        &self,
        state: &mut DecoderState,
        id: u32,
        skips_special_tokens: bool,
        output: &mut String,
    ) {
        match self.texts.get(id as usize) {
            Some(TokenText::Special(_)) if skips_special_tokens => {}
            Some(TokenText::Whole(text) | TokenText::Special(text)) => {
                self.flush_pending(state, output);
                output.push_str(text);
            }
            Some(TokenText::Partial) => self.append_partial_token(state, id, output),
            None => {}
        }
    }

    /// The complete characters of such a token may end a stop string, so they cannot wait.
    fn append_partial_token(&self, state: &mut DecoderState, id: u32, output: &mut String) {
        state.pending_ids.push(id);
        let text = self.decode_unwritten_text(state);
        let complete_text = text.trim_end_matches(char::REPLACEMENT_CHARACTER);
        let incomplete_bytes = (text.len() - complete_text.len()).min(MAX_INCOMPLETE_BYTES);
        output.push_str(&text[..text.len() - incomplete_bytes]);
        state.written_bytes += text.len() - incomplete_bytes;
        if incomplete_bytes == 0 {
            *state = DecoderState::default();
        } else if state.pending_ids.len() == MAX_RUN_TOKENS {
            state.pending_ids.drain(..MAX_RUN_TOKENS / 2);
            let text = self.decode_continuation(&state.pending_ids, &DecodeOptions::default());
            state.written_bytes = text.len().saturating_sub(incomplete_bytes);
        }
    }

    fn decode_unwritten_text(&self, state: &DecoderState) -> String {
        let mut text = self.decode_continuation(&state.pending_ids, &DecodeOptions::default());
        text.split_off(text.ceil_char_boundary(state.written_bytes))
    }

    /// Appends the tokens that still wait, with U+FFFD for an incomplete character.
    pub fn flush_pending(&self, state: &mut DecoderState, output: &mut String) {
        if !state.pending_ids.is_empty() {
            output.push_str(&self.decode_unwritten_text(&std::mem::take(state)));
        }
    }
}
