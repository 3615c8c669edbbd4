//! Turns generated ids into JSON string content, with one table lookup for most tokens.

use anyhow::Context;
use tokenizers::DecodeOptions;

/// With its length and tag, a short text fills 16 bytes.
const SHORT_TEXT_BYTES: usize = 14;

/// The JSON-escaped text of a token. Generated ids are spread over the whole table, so each costs a
/// cache miss, and a pointer to the text would cost a second one.
#[derive(Clone, Copy)]
#[repr(align(16))]
enum TokenText {
    Empty,
    Short([u8; SHORT_TEXT_BYTES], u8),
    /// An index in `Decoder::long_texts`.
    Long(u32),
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
    long_texts: Vec<Vec<u8>>,
}

/// The tokens of one answer that wait for the rest of their character.
#[derive(Default)]
pub(crate) struct DecoderState {
    pending_ids: Vec<u32>,
}

impl Decoder {
    /// Covers the ids below `vocab_size`. Special tokens and ids that the tokenizer lacks have no text.
    pub(super) fn new(tokenizer: tokenizers::Tokenizer, vocab_size: u32) -> anyhow::Result<Self> {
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
            long_texts: Vec::new(),
        };
        for id in 0..id_count.min(vocab_size) {
            let text = decoder.decode_continuation(&[id]);
            let mut escaped = Vec::new();
            write_escaped(&text, &mut escaped);
            decoder.texts.push(match escaped.len() {
                _ if text.contains(char::REPLACEMENT_CHARACTER) => TokenText::Partial,
                0 => TokenText::Empty,
                length @ ..=SHORT_TEXT_BYTES => {
                    let mut bytes = [0; SHORT_TEXT_BYTES];
                    bytes[..length].copy_from_slice(&escaped);
                    TokenText::Short(bytes, length as u8)
                }
                _ => {
                    decoder.long_texts.push(escaped);
                    TokenText::Long(decoder.long_texts.len() as u32 - 1)
                }
            });
        }
        Ok(decoder)
    }

    fn decode_continuation(&self, ids: &[u32]) -> String {
        let (anchor_id, anchor_text) = &self.anchor;
        let text = self
            .tokenizer
            .decode(&[&[*anchor_id], ids].concat(), &DecodeOptions::default());
        let text = text.unwrap_or_else(|_| char::REPLACEMENT_CHARACTER.into());
        text.strip_prefix(anchor_text).unwrap_or(&text).to_owned()
    }

    /// Appends the text of `ids` to `output`. The text of an answer does not depend on how its
    /// ids are divided among calls.
    pub fn write_text(
        &self,
        state: &mut DecoderState,
        ids: &[u32],
        is_last: bool,
        output: &mut Vec<u8>,
    ) {
        for &id in ids {
            match self.texts.get(id as usize) {
                Some(TokenText::Short(bytes, length)) => {
                    self.flush_pending(state, output);
                    // A copy of fixed length does not branch on the entry, so the misses overlap.
                    let output_length = output.len() + usize::from(*length);
                    output.extend_from_slice(bytes);
                    output.truncate(output_length);
                }
                Some(&TokenText::Long(index)) => {
                    self.flush_pending(state, output);
                    output.extend_from_slice(&self.long_texts[index as usize]);
                }
                Some(TokenText::Partial) => state.pending_ids.push(id),
                Some(TokenText::Empty) | None => {}
            }
        }
        if is_last {
            self.flush_pending(state, output);
        }
    }

    #[inline]
    fn flush_pending(&self, state: &mut DecoderState, output: &mut Vec<u8>) {
        if !state.pending_ids.is_empty() {
            write_escaped(&self.decode_continuation(&state.pending_ids), output);
            state.pending_ids.clear();
        }
    }
}

/// Appends `text` as the content of a JSON string, without the quotes.
fn write_escaped(text: &str, output: &mut Vec<u8>) {
    let quoted = serde_json::Value::from(text).to_string();
    output.extend_from_slice(&quoted.as_bytes()[1..quoted.len() - 1]);
}
