//! A lower bound on the number of tokens in a text, for a small fraction of the time that tokenizing
//! takes and none of its memory.

use rustc_hash::FxHashMap;

const PREFIX_BYTES: usize = 4;

/// Valid for a tokenizer whose tokens spell out ASCII text unchanged.
#[derive(Default)]
pub(super) struct LengthBound {
    /// The length of the longest token that starts with these bytes.
    max_lengths: FxHashMap<[u8; PREFIX_BYTES], u32>,
}

impl LengthBound {
    pub fn new<'a>(token_texts: impl Iterator<Item = &'a str>) -> Self {
        let mut bound = Self::default();
        for text in token_texts {
            if let Some(&prefix) = text.as_bytes().first_chunk() {
                let max_length = bound.max_lengths.entry(prefix).or_default();
                *max_length = (text.len() as u32).max(*max_length);
            }
        }
        bound
    }

    /// Counts the fewest tokens that could cover `text`, and stops above `limit`. Other characters
    /// than ASCII may be normalized or split, so the positions near them count as covered.
    pub fn count_min_tokens(&self, text: &str, limit: usize) -> usize {
        // `token_count` tokens cover at most `covered_bytes`, and one more at most `next_bytes`.
        let (mut token_count, mut covered_bytes, mut next_bytes) = (0, 0, 0);
        for (index, prefix) in text.as_bytes().array_windows::<PREFIX_BYTES>().enumerate() {
            if !prefix.is_ascii() {
                covered_bytes = covered_bytes.max(next_bytes).max(index + PREFIX_BYTES);
                continue;
            }
            let max_length =
                (self.max_lengths.get(prefix)).map_or(PREFIX_BYTES - 1, |&length| length as usize);
            next_bytes = next_bytes.max(index + max_length);
            if index >= covered_bytes {
                (token_count, covered_bytes) = (token_count + 1, next_bytes);
                if token_count > limit {
                    break;
                }
            }
        }
        token_count
    }
}
