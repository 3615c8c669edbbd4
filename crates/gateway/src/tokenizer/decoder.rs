//! Turns generated ids into JSON string content, with one table lookup for most tokens.

use std::ops::Range;

use anyhow::Context;
use tokenizers::DecodeOptions;

pub(crate) struct Decoder {
    tokenizer: tokenizers::Tokenizer,
    /// An ordinary token and its text. Decoding after it keeps the leading space that some
    /// tokenizers strip at the start of a text.
    anchor: (u32, String),
    /// The JSON-escaped text of all tokens.
    escaped_text: Vec<u8>,
    /// For each id, its range in `escaped_text`, or `None` if it holds part of a character.
    ranges: Vec<Option<Range<u32>>>,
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
            escaped_text: Vec::new(),
            ranges: Vec::new(),
        };
        for id in 0..id_count.min(vocab_size) {
            let text = decoder.decode_continuation(&[id]);
            let start = decoder.escaped_text.len() as u32;
            write_escaped(&text, &mut decoder.escaped_text);
            let range = start..decoder.escaped_text.len() as u32;
            decoder
                .ranges
                .push((!text.contains(char::REPLACEMENT_CHARACTER)).then_some(range));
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
            match self.ranges.get(id as usize) {
                Some(Some(range)) if !range.is_empty() => {
                    self.flush_pending(state, output);
                    output.extend_from_slice(
                        &self.escaped_text[range.start as usize..range.end as usize],
                    );
                }
                Some(None) => state.pending_ids.push(id),
                _ => {}
            }
        }
        if is_last {
            self.flush_pending(state, output);
        }
    }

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
